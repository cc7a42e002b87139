//! Reads a Kafka key in a given format.
//!
//! The record's Kafka key is turned into JSON that has a field for each input of the key's columns. That is then read like
//! any event, so the columns' `format` and `as` apply.

use crate::{
    Decoder, Schemas,
    avro::{AvroDecoder, folded},
    kafka_key::parse::json_of,
    rejection::{Rejection, Result},
    schema::{self, Schema, record_as_json},
};
use baton_types::{
    KeyFormat, KeyFormats, RecordFormat, SpecError, TableSpec,
    shaping::{DeclaredColumn, Origin, PathStep},
};
use serde_json::{Map, Value};

pub struct KafkaKeyReader {
    /// The formats that the source's keys can have.
    pub formats: KeyFormats,
    like_values: Option<Box<dyn Decoder>>,
    avro_fields: Option<AvroDecoder>,
    /// For each input of the key's columns that is read from a record's value, the paths at which a Kafka key may have it.
    inputs: Vec<Vec<Vec<PathStep>>>,
    /// Whether the key has one column, so that a Kafka key may be just its value.
    takes_scalars: bool,
    /// Set if Protobuf's keys are read as the values' message: the fields of an empty one.
    defaults: Option<Value>,
}

impl KafkaKeyReader {
    /// Also returns the definition that makes a row of what [`Self::record_of`] gives.
    pub fn new(spec: &TableSpec, schemas: &Schemas) -> std::result::Result<(Self, TableSpec), SpecError> {
        let mut of_keys = spec.reading_only(&spec.key.iter().cloned().collect());
        let (mut columns, mut inputs) = (of_keys.columns.declared().to_vec(), Vec::new());
        let mut origins = Vec::new();
        for column in columns.iter_mut().filter(|it| of_keys.reads_input_of(it)) {
            let Origin::Value(path) = of_keys.origin_of(column)? else { continue };
            let is_made_of_it = |key: &&String| spec.needed_for(&[(*key).clone()].into()).contains(&*column.name);
            let made_of_it = spec.key.iter().filter(is_made_of_it).filter_map(|key| spec.columns.owner_of(key));
            let by_name = |column: &DeclaredColumn| vec![PathStep::Member(column.name.clone())];
            // Debezium's key has `id` where its value has `after.id`.
            let ends = (0..path.len()).map(|start| path[start..].to_vec());
            let paths = ends.chain([by_name(column)]).chain(made_of_it.map(by_name)).collect();
            column.from = Some(field_of(inputs.len()));
            inputs.push(paths);
            origins.push(path);
        }
        of_keys.columns = columns.into();
        of_keys.source = Default::default();
        let like_values =
            (!spec.source.format.is_json()).then(|| schema::decoder(&spec.source, schemas, spec.decoding));
        let avro_fields = match schemas.of_table_file(&spec.source) {
            Some(Ok(Schema::Avro(schema))) => Some(AvroDecoder::new(schema.only_fields_at(&origins).into())),
            _ => None,
        };
        let mut reader = Self {
            formats: spec.source.possible_key_formats(),
            like_values: like_values.transpose()?,
            avro_fields,
            inputs,
            takes_scalars: spec.key.len() == 1,
            defaults: None,
        };
        if spec.source.format == RecordFormat::Protobuf && spec.source.registry.is_none() {
            reader.defaults = reader.like_values.as_mut().map(|it| decode(it.as_mut(), &[]).unwrap_or_default());
        }
        Ok((reader, of_keys))
    }

    /// Whether the table's key comes from Kafka's envelope alone, so that no format matters.
    pub fn reads_nothing(&self) -> bool {
        self.inputs.is_empty()
    }

    pub fn record_of(&mut self, kafka_key: &[u8], format: KeyFormat) -> Result<Vec<u8>> {
        let key = self.parse(kafka_key, format).map_err(|rejection| rejection.within("$kafka.key"));
        let mut record = Map::new();
        for (input, paths) in self.inputs.iter().enumerate() {
            let key = key.as_ref().map_err(Rejection::clone)?;
            // Kafka Connect wraps a key together with its schema.
            let key = key.get("payload").filter(|_| key.get("schema").is_some()).unwrap_or(key);
            let value = match key {
                Value::Object(_) => paths.iter().find_map(|path| path.iter().try_fold(key, follow)),
                scalar => self.takes_scalars.then_some(scalar),
            };
            record.extend(value.map(|value| (field_of(input), value.clone())));
        }
        Ok(Value::Object(record).to_string().into_bytes())
    }

    fn parse(&mut self, key: &[u8], format: KeyFormat) -> Result<Value> {
        let parsed = match format {
            KeyFormat::Text => str::from_utf8(key).ok().filter(|text| !text.contains('\0')).map(Value::from),
            KeyFormat::Json => parse_json(key),
            KeyFormat::Integer => {
                let long = key.try_into().map(|bytes| i64::from_be_bytes(bytes).into());
                long.or_else(|_| key.try_into().map(|bytes| i32::from_be_bytes(bytes).into())).ok()
            }
            KeyFormat::AvroFields => self.avro_fields.as_mut().map(|it| decode(it, key)).transpose()?,
            KeyFormat::LikeValues => {
                let key = self.like_values.as_mut().map(|it| decode(it.as_mut(), key)).transpose()?;
                if key.as_ref().is_some_and(|key| self.has_other_fields(key)) {
                    return Err(Rejection::expected("the values' message, with only the key's fields"));
                }
                key
            }
        };
        parsed.ok_or_else(|| Rejection::new(format_args!("expected {format}")))
    }

    /// Almost any bytes are some message of Protobuf's. Those of another message show by setting fields beside the key's.
    fn has_other_fields(&self, key: &Value) -> bool {
        let Some((defaults, fields)) = self.defaults.as_ref().zip(key.as_object()) else { return false };
        let read: Vec<_> = self.inputs.iter().flatten().filter_map(|path| follow(key, path.first()?)).collect();
        fields.iter().any(|(name, value)| defaults[name] != *value && !read.iter().any(|it| std::ptr::eq(*it, value)))
    }
}

fn parse_json(key: &[u8]) -> Option<Value> {
    let text = str::from_utf8(json_of(key)).ok()?;
    // A number stays text, which keeps all its digits.
    serde_json::from_str(text).ok().map(|json: Value| if json.is_number() { text.trim().into() } else { json })
}

fn decode(decoder: &mut dyn Decoder, key: &[u8]) -> Result<Value> {
    serde_json::from_str(&record_as_json(decoder, key)?).map_err(Rejection::new)
}

fn field_of(input: usize) -> String {
    format!("input{input}")
}

fn follow<'a>(value: &'a Value, step: &PathStep) -> Option<&'a Value> {
    match step {
        PathStep::Element(index) => value.get(*index as usize),
        PathStep::Member(name) => {
            let spelled_otherwise = || value.as_object()?.iter().find(|(it, _)| folded(it) == folded(name));
            value.get(name).or_else(|| Some(spelled_otherwise()?.1))
        }
    }
}

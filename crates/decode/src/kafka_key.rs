//! Finds the key that a Kafka record without a value deletes, in a table with a `key`.
//!
//! The record's Kafka key is turned into JSON that has a field for each input of the key's columns. That is then read like
//! any event, so the columns' `format` and `as` apply.

use crate::{
    Decoder, Schemas,
    rejection::{Rejection, Result},
    schema::{self, record_as_json, without_schema_id},
};
use baton_types::{
    RecordFormat, SpecError, TableSpec,
    shaping::{DeclaredColumn, Origin, PathStep, fold_name},
};
use serde_json::{Map, Value};

pub struct KafkaKeyReader {
    /// `None` for JSON.
    decoder: Option<Box<dyn Decoder>>,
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
        }
        of_keys.columns = columns.into();
        of_keys.source = Default::default();
        let decoder = (!spec.source.format.is_json()).then(|| schema::decoder(&spec.source, schemas, spec.decoding));
        let mut reader =
            Self { decoder: decoder.transpose()?, inputs, takes_scalars: spec.key.len() == 1, defaults: None };
        if spec.source.format == RecordFormat::Protobuf && spec.source.registry.is_none() {
            reader.defaults = reader.decoder.as_mut().map(|it| decode(it.as_mut(), &[]).unwrap_or_default());
        }
        Ok((reader, of_keys))
    }

    pub fn record_of(&mut self, kafka_key: Option<&[u8]>) -> Result<Vec<u8>> {
        let kafka_key = kafka_key.ok_or_else(|| Rejection::new("the record has neither a value nor a key"))?;
        let key = self.parse(kafka_key);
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

    fn parse(&mut self, key: &[u8]) -> Result<Value> {
        let is_plain = str::from_utf8(key).is_ok_and(|text| !text.contains(char::is_control));
        if let Some(decoder) = self.decoder.as_mut().filter(|_| !is_plain) {
            let key = decode(decoder.as_mut(), key)?;
            let other_message =
                || Rejection::expected("the values' message, with only the key's fields").within("$kafka.key");
            return Some(key).filter(|key| !self.has_other_fields(key)).ok_or_else(other_message);
        }
        // A binary number can start as a schema's id does.
        let key = Some(without_schema_id(key))
            .filter(|rest| matches!(rest, [b'{', .., b'}'] | [b'"', .., b'"']))
            .unwrap_or(key);
        let text = str::from_utf8(key).ok().filter(|text| !text.contains('\0'));
        let text = text.ok_or_else(|| Rejection::expected("text or JSON").within("$kafka.key"))?;
        // A number stays text, which keeps all its digits.
        let json = text.starts_with(['{', '"']).then(|| serde_json::from_str(text).ok());
        Ok(json.flatten().unwrap_or_else(|| text.into()))
    }

    /// Almost any bytes are some message of Protobuf's. Those of another message show by setting fields beside the key's.
    fn has_other_fields(&self, key: &Value) -> bool {
        let Some((defaults, fields)) = self.defaults.as_ref().zip(key.as_object()) else { return false };
        let read: Vec<_> = self.inputs.iter().flatten().filter_map(|path| follow(key, path.first()?)).collect();
        fields.iter().any(|(name, value)| defaults[name] != *value && !read.iter().any(|it| std::ptr::eq(*it, value)))
    }
}

fn decode(decoder: &mut dyn Decoder, key: &[u8]) -> Result<Value> {
    let json = record_as_json(decoder, key).map_err(|rejection| rejection.within("$kafka.key"))?;
    serde_json::from_str(&json).map_err(Rejection::new)
}

fn field_of(input: usize) -> String {
    format!("input{input}")
}

fn follow<'a>(value: &'a Value, step: &PathStep) -> Option<&'a Value> {
    match step {
        PathStep::Element(index) => value.get(*index as usize),
        PathStep::Member(name) => {
            let folded = |name: &str| {
                let mut folded = Vec::new();
                fold_name(name.as_bytes(), &mut folded);
                folded
            };
            let spelled_otherwise = || value.as_object()?.iter().find(|(it, _)| folded(it) == folded(name));
            value.get(name).or_else(|| Some(spelled_otherwise()?.1))
        }
    }
}

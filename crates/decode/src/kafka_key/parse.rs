//! Reads a Kafka key into the same values that a record's value is read into, so that both convert to the same cells.

use crate::{
    Decoder, Schemas,
    avro::AvroDecoder,
    json::JsonDecoder,
    rejection::{Rejection, Result},
    schema::{self, Schema, record_as_json, without_schema_id},
    selection::Selection,
    value::{Text, Value, members, write_json},
    writer::Writer,
};
use baton_types::{ColumnType, KeyFormat, RecordFormat, SpecError, TableSpec, shaping::PathStep};

pub struct KeyParser {
    everything: Selection,
    json: JsonDecoder,
    like_values: Option<Box<dyn Decoder>>,
    avro_fields: Option<AvroDecoder>,
    /// Set if Protobuf's keys are read as the values' message: the fields of an empty one.
    defaults: Option<serde_json::Value>,
}

impl KeyParser {
    /// The key's fields are at `origins` in a record's value.
    pub fn new(spec: &TableSpec, schemas: &Schemas, origins: &[Vec<PathStep>]) -> std::result::Result<Self, SpecError> {
        let source = &spec.source;
        let mut like_values =
            (!source.format.is_json()).then(|| schema::decoder(source, schemas, spec.decoding)).transpose()?;
        let avro_fields = match schemas.of_table_file(source) {
            Some(Ok(Schema::Avro(schema))) => Some(AvroDecoder::new(schema.only_fields_at(origins).into())),
            _ => None,
        };
        let one_message =
            like_values.as_mut().filter(|_| source.format == RecordFormat::Protobuf && source.registry.is_none());
        let defaults = one_message
            .map(|it| serde_json::from_str(&record_as_json(it.as_mut(), &[]).unwrap_or_default()).unwrap_or_default());
        let mut everything = Selection::everything();
        everything.decoding = spec.decoding;
        Ok(Self { everything, json: JsonDecoder::default(), like_values, avro_fields, defaults })
    }

    /// The tokens of the Kafka key that is the writer's record. See [`Selection::scalars_for`].
    pub fn tokens(
        &mut self,
        format: KeyFormat,
        scalars_for: Option<ColumnType>,
        to: &mut Writer,
    ) -> Result<Vec<Value>> {
        self.everything.scalars_for = scalars_for;
        let (key, expected) = (to.record, || Rejection::new(format_args!("expected {format}")));
        let whole = &mut Writer { selection: &self.everything, inputs: &[], stage: to.stage, ..*to };
        match format {
            KeyFormat::Text => {
                str::from_utf8(key).ok().filter(|text| !text.contains('\0')).ok_or_else(expected)?;
                whole.stage.tokens.push(Value::String(Text::in_record(0..key.len())));
            }
            KeyFormat::Integer => {
                let long = key.try_into().map(i64::from_be_bytes);
                let long = long.or_else(|_| key.try_into().map(|bytes| i32::from_be_bytes(bytes).into()));
                whole.stage.tokens.push(Value::Long(long.map_err(|_| expected())?));
            }
            KeyFormat::Json => self.json.any_value(key.len() - json_of(key).len(), whole).map_err(|_| expected())?,
            KeyFormat::AvroFields => self.avro_fields.as_mut().ok_or_else(expected)?.decode(0, whole)?,
            KeyFormat::LikeValues => self.like_values.as_mut().ok_or_else(expected)?.decode(0, whole)?,
        }
        Ok(to.stage.tokens.split_off(0))
    }

    /// Almost any bytes are some message of Protobuf's. Those of another message show by setting fields beside those that are `read`.
    pub fn check_message(
        &self,
        format: KeyFormat,
        key: &[Value],
        read: &[Option<&[Value]>],
        to: &Writer,
    ) -> Result<()> {
        let Some(defaults) = self.defaults.as_ref().filter(|_| format == KeyFormat::LikeValues) else { return Ok(()) };
        let is_read = |field: &[Value]| read.iter().flatten().any(|it| field.as_ptr_range().contains(&it.as_ptr()));
        for (name, field) in members(key).filter(|(_, field)| !is_read(field)) {
            let mut json = Vec::new();
            write_json(field, to.record, &to.stage.scratch, &mut json);
            if serde_json::from_slice(&json).ok().as_ref() != Some(&defaults[name.as_str(to.record, &to.stage.scratch)])
            {
                return Err(Rejection::expected("the values' message, with only the key's fields"));
            }
        }
        Ok(())
    }
}

/// A key in JSON without the id of its schema. A binary number can start as such an id does, so a bare number keeps it.
pub fn json_of(key: &[u8]) -> &[u8] {
    Some(without_schema_id(key)).filter(|rest| matches!(rest, [b'{', .., b'}'] | [b'"', .., b'"'])).unwrap_or(key)
}

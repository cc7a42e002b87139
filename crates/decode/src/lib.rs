//! Turns records into rows, as a table file says. docs/guides/ingesting.md describes it for users.
//!
//! ```text
//! record ─► Decoder ───────► Writer ─────► Stage ────► formulas ─► Rows
//!           json, avro,      converts to   explodes    `as` and    all of a record's rows,
//!           protobuf, arrow  cells                     `where`     or none
//! ```
//!
//! A [`Shaper`] runs these steps. A decoder knows only its format: it asks the `selection` which values some column wants,
//! hands those to a `Writer`, and skips the rest. Nothing here does I/O but [`Registry`], and the same record always
//! gives the same rows, whichever records come with it. A checkpoint can therefore be rebuilt from the log. The one exception is
//! a record without a value, which also goes by [`KeyEvidence`].

mod annotation;
mod arrow;
mod avro;
mod binary;
mod cell;
mod formulas;
mod ids;
mod json;
mod kafka_key;
mod key_values;
mod nanos;
mod numbers;
mod protobuf;
mod references;
mod registry;
mod rejection;
mod route;
mod schema;
mod selection;
mod shaper;
mod stage;
mod unread;
mod value;
mod writer;

pub use annotation::Annotation;
pub use avro::with_any_avro_names;
pub use ids::{EachId, RowGate};
pub use json::is_meant_as_json;
pub use kafka_key::{Doubt, KeyEvidence, UnclearKey, keys_that_name_schemas};
pub use key_values::Wrapper;
pub use numbers::{
    MAX_EXACT_WHOLE, double_of_float, is_changed_amount, is_changed_as_double, loses_digits_as_double,
    needs_no_time_format,
};
pub use registry::{Registry, RegistryError};
pub use rejection::Rejection;
pub use route::route;
pub use schema::{
    MAP_MARK, NULL_MARK, NUMBER_MARK, SchemaText, Schemas, TypeOfNull, read_schema_file, records_as_json,
    records_for_inference, validate_schema, without_schema_id,
};
pub use shaper::{Numbering, Outcome, Record, Shaper, push_json};
pub use unread::{MAX_UNREAD_NAMES, OTHER_UNREAD_NAMES};
pub use value::most_memory;

/// The size limit of one record. A larger record is rejected.
pub const MAX_RECORD_BYTES: usize = 1 << 20;

/// Reads records of one format and schema.
trait Decoder: Send {
    /// Gives the writer the wanted values of its record, which begins at the byte `start`.
    fn decode(&mut self, start: usize, to: &mut writer::Writer) -> rejection::Result<()>;
}

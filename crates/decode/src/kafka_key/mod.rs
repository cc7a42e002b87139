//! Finds the key that a Kafka record without a value deletes, in a table with a `key`.
//!
//! A Kafka key's bytes do not say how they were written: `2` is the text of 2, and also 25 in Avro. Nor need they be the table's
//! key at all. But a record with a value has its key in both places, so each of those is checked, and a deletion goes only by
//! a reading that none of them has disproved. That follows from the log alone, however it is divided into checkpoints.

mod checked;
mod choice;
mod fields;
mod parse;
mod v0_4;

pub use checked::keys_that_name_schemas;

use crate::{Decoder, Outcome, Record, RowGate, Schemas, shaper::Table};
use baton_segment::Rows;
use baton_types::{KeyFormat, KeyFormats, KeysShown, Partition, SpecError, TableSpec, Tombstones, shaping::Decoding};

/// A record without a value whose Kafka key could be read in a way that deletes the wrong row. It must wait until more is known.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("a record without a value cannot delete its row, since {doubt}; {}", advice(*.readable))]
pub struct UnclearKey {
    pub doubt: Doubt,
    /// The formats in which its Kafka key gives a key of the table, and which no record has disproved.
    pub readable: KeyFormats,
}

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Doubt {
    #[error("no record with a value has shown yet how the topic's Kafka keys are written")]
    NothingShown,
    #[error("its Kafka key gives different keys in different formats")]
    SeveralKeys,
    #[error("the Kafka keys of some records with values do not name those records' own rows")]
    OtherKeys,
}

fn advice(formats: KeyFormats) -> String {
    match Vec::from_iter(formats.iter().map(KeyFormat::name)).join(" or ") {
        names if names.is_empty() => {
            "if the topic is keyed by something else than the table, set source.tombstones to ignored; \
            if those records were strays, give source.key_format and set source.tombstones to unchecked"
                .into()
        }
        names => format!("set source.key_format to {names}"),
    }
}

/// Some records that all have a value, or all have none, and what becomes of them.
pub(crate) struct Run<'a, 'r> {
    pub records: &'a [Record<'r>],
    pub is_late: &'a dyn Fn() -> bool,
    pub report: &'a mut dyn FnMut(usize, Outcome),
}

/// What makes rows of the records with values.
pub(crate) struct Values<'a, 'g> {
    pub table: &'a mut Table,
    pub decoder: &'a mut dyn Decoder,
    pub gate: Option<&'a mut (dyn RowGate + 'g)>,
}

/// Makes rows of the records without a value, by what those with values show. Pushing returns how many records were taken in time.
pub(crate) trait Deletions: Send {
    /// Rows have their partitions from [`Decoding::V0_4_1`] on.
    fn set_partition(&mut self, _partition: Partition) {}
    fn go_on_from(&mut self, shown: KeysShown);
    fn evidence(&self) -> KeyEvidence;
    fn push_values(&mut self, rows: &mut Rows, run: Run, values: Values) -> usize;
    fn push_deletions(&mut self, rows: &mut Rows, run: Run) -> usize;
}

/// `None` if records without a value delete nothing in this table.
pub(crate) fn deletions(
    spec: &TableSpec,
    rows: &Rows,
    schemas: &Schemas,
) -> Result<Option<Box<dyn Deletions>>, SpecError> {
    Ok(if !spec.has_key() || spec.source.tombstones == Tombstones::Ignored {
        None
    } else if spec.decoding < Decoding::V0_4_1 {
        Some(Box::new(v0_4::ByLastRecord::new(spec, rows, schemas)?))
    } else {
        Some(Box::new(checked::Checked::new(spec, rows, schemas)?))
    })
}

/// What records with values have shown of their Kafka keys.
#[derive(Clone, Debug, Default)]
pub struct KeyEvidence {
    /// What was known when anything first was. Deletions before a partition's first value go by it.
    pub first: KeysShown,
    pub last: KeysShown,
    /// Whether some deletion had only [`KeysShown::of_topic`] to be checked against.
    pub relies_on_topic: bool,
    /// The first record that was rejected only for want of evidence.
    pub unclear: Option<UnclearKey>,
}

fn kafka_key<'a>(record: &Record<'a>) -> Option<&'a [u8]> {
    record.envelope?.key.as_deref()
}

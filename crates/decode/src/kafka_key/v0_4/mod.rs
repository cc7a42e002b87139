//! How [`Decoding::V0_4`](baton_types::shaping::Decoding::V0_4) finds the key that a record without a value deletes. It is kept since
//! the checkpoints that were made by it must be rebuilt by it, and must never change.
//!
//! Unless the table declares the format, a deletion goes by the formats in which the last stored record's Kafka key gave that
//! record's own key.

mod reader;

use super::{Deletions, Doubt, KeyEvidence, Run, UnclearKey, Values, kafka_key};
use crate::{
    Decoder, Outcome, Record, Schemas,
    json::JsonDecoder,
    rejection::{Rejection, Result},
    schema::schema_id,
    shaper::{Table, decode_value},
    writer::Writer,
};
use baton_segment::Rows;
use baton_types::{KeyFormat, KeyFormats, KeysShown, Millis, Offset, SpecError, TableSpec, dedupe::EventId};
use reader::KafkaKeyReader;

/// A Kafka key in one format.
struct Reading {
    format: KeyFormat,
    /// See [`KafkaKeyReader::record_of`].
    record: Result<Vec<u8>>,
    /// The hash of the table's key that it gives, if any.
    key: Option<EventId>,
}

/// Makes rows of the records without a value.
pub struct ByLastRecord {
    reader: KafkaKeyReader,
    json: JsonDecoder,
    table: Table,
    /// Set if no evidence is needed.
    declared: Option<KeyFormat>,
    has_registry: bool,
    evidence: KeyEvidence,
}

impl ByLastRecord {
    pub fn new(spec: &TableSpec, rows: &Rows, schemas: &Schemas) -> std::result::Result<Self, SpecError> {
        let (reader, of_keys) = KafkaKeyReader::new(spec, schemas)?;
        Ok(Self {
            declared: spec.source.key_format.or(reader.reads_nothing().then_some(KeyFormat::Text)),
            reader,
            json: JsonDecoder::default(),
            table: Table::of_kafka_keys(spec, &of_keys, rows)?,
            has_registry: spec.source.registry.is_some(),
            evidence: KeyEvidence::default(),
        })
    }

    /// Learns from a record with a value, whose rows have the `keys`.
    fn learn(&mut self, rows: &mut Rows, record: &Record, keys: impl FnOnce(&mut Rows) -> Vec<EventId>) {
        let formats = match kafka_key(record).filter(|key| !key.is_empty()) {
            // Only deletions have Kafka keys here. Those are plain text, or in the source's format.
            None => self.reader.formats.iter().filter(|format| *format != KeyFormat::Integer).collect(),
            Some(kafka_key) => {
                let keys = keys(rows);
                // The registry is asked only for the schemas of deletions, since any binary number can seem to name one.
                let is_tried = |format: &KeyFormat| !(self.has_registry && *format == KeyFormat::LikeValues);
                let readings = self.read(rows, record, self.reader.formats.iter().filter(is_tried).collect());
                let fitting = readings.iter().filter(|it| it.key.is_some_and(|key| keys.contains(&key)));
                let fitting: KeyFormats = fitting.map(|it| it.format).collect();
                let is_by_registry = fitting.is_empty() && self.has_registry && schema_id(kafka_key) > Some(0);
                // A bare number is JSON too, but does not show that strings are quoted.
                let is_shown = |format: &KeyFormat| *format != KeyFormat::Json || !fitting.contains(KeyFormat::Text);
                fitting.iter().filter(is_shown).chain(is_by_registry.then_some(KeyFormat::LikeValues)).collect()
            }
        };
        self.evidence.first.formats.get_or_insert(formats);
        self.evidence.last.formats = Some(formats);
    }

    fn record_of(&mut self, rows: &mut Rows, record: &Record) -> Result<Vec<u8>> {
        let kafka_key = kafka_key(record).ok_or_else(|| Rejection::new("the record has neither a value nor a key"))?;
        if let Some(format) = self.declared {
            return self.reader.record_of(kafka_key, format);
        }
        choose(&self.read(rows, record, self.reader.formats), self.evidence.last.formats).unwrap_or_else(|unclear| {
            let rejection = Rejection::new(&unclear);
            self.evidence.unclear.get_or_insert(unclear);
            Err(rejection)
        })
    }

    /// Reads the record's Kafka key in each of the `formats`.
    fn read(&mut self, rows: &mut Rows, of: &Record, formats: KeyFormats) -> Vec<Reading> {
        let kafka_key = kafka_key(of).unwrap_or_default();
        let reading = |format| Reading { format, record: self.reader.record_of(kafka_key, format), key: None };
        let mut readings: Vec<_> = formats.iter().map(reading).collect();
        let numbered = |(it, number): (&'_ Reading, _)| (it.record.clone(), Offset(number));
        let parsed: Vec<_> = readings.iter().zip(0..).filter(|(it, _)| it.record.is_ok()).map(numbered).collect();
        let records = parsed.iter().map(|(key, offset)| Record {
            offset: *offset,
            accepted_from: Millis::MIN,
            ..with_value(of, key)
        });
        for (number, key) in self.table.keys_of(rows, &Vec::from_iter(records), &mut |_, to| self.json.decode(0, to)) {
            readings[number.0 as usize].key = Some(key);
        }
        readings
    }
}

impl Deletions for ByLastRecord {
    fn go_on_from(&mut self, shown: KeysShown) {
        self.evidence.last = shown;
    }

    fn evidence(&self) -> KeyEvidence {
        self.evidence.clone()
    }

    fn push_values(
        &mut self,
        rows: &mut Rows,
        Run { records, is_late, report }: Run,
        Values { table, decoder, gate }: Values,
    ) -> usize {
        let (mut stored, mut decode) = (Vec::new(), |_, to: &mut Writer| decode_value(decoder, to));
        let mut report = |position: usize, outcome| {
            if matches!(outcome, Outcome::Kept { rows: 1.., .. }) {
                stored.truncate(1);
                stored.push(position);
            }
            report(position, outcome);
        };
        let taken = table.push_all(rows, records, None, is_late, gate, &mut decode, &mut report);
        // Of a run's stored records only the last counts, and the very first.
        let first = stored.first().filter(|_| self.evidence.first.formats.is_none());
        for record in first.into_iter().chain(stored.last()).map(|position| &records[*position]) {
            let keys =
                |rows: &mut Rows| table.keys_of(rows, &[*record], &mut decode).into_iter().map(|it| it.1).collect();
            self.learn(rows, record, keys);
        }
        taken
    }

    fn push_deletions(&mut self, rows: &mut Rows, Run { records, is_late, report }: Run) -> usize {
        let in_time = records.iter().take_while(|_| !is_late());
        let keys: Vec<_> = in_time.map(|record| self.record_of(rows, record)).collect();
        let records: Vec<_> = records.iter().zip(&keys).map(|(record, key)| with_value(record, key)).collect();
        let mut decode = |position: usize, to: &mut Writer| match &keys[position] {
            Ok(_) => self.json.decode(0, to),
            Err(rejection) => Err(rejection.clone()),
        };
        let taken = self.table.push_all(rows, &records, None, is_late, None, &mut decode, report);
        self.table.flush(rows);
        taken
    }
}

/// The reading that a deletion goes by, after a record whose Kafka key has `shown` these formats.
fn choose(readings: &[Reading], shown: Option<KeyFormats>) -> std::result::Result<Result<Vec<u8>>, UnclearKey> {
    let readable: Vec<_> = readings.iter().filter(|it| it.key.is_some()).collect();
    let unclear = |doubt| UnclearKey { doubt, readable: readable.iter().map(|it| it.format).collect() };
    let agree = |some: &[&Reading]| some.iter().all(|it| it.key == some[0].key);
    let is_shown = |it: &&Reading| shown.is_some_and(|shown| shown.contains(it.format));
    // Nearly any bytes of the right length are a binary number, so those formats need evidence.
    let is_evident = |it: &&Reading| !matches!(it.format, KeyFormat::Integer | KeyFormat::AvroFields);
    let fitting: Vec<_> = readable.iter().copied().filter(is_shown).collect();
    if let Some(first) = fitting.first() {
        return if agree(&fitting) { Ok(first.record.clone()) } else { Err(unclear(Doubt::SeveralKeys)) };
    }
    match (readable.first(), shown) {
        (Some(_), Some(shown)) if shown.is_empty() => Err(unclear(Doubt::OtherKeys)),
        (Some(first), _) if agree(&readable) && readable.iter().any(is_evident) => Ok(first.record.clone()),
        (Some(_), None) => Err(unclear(Doubt::NothingShown)),
        _ => {
            let is_expected = |it: &&Reading| is_shown(it) || shown.is_none_or(KeyFormats::is_empty);
            Ok(to_reject(&Vec::from_iter(readings.iter().filter(is_expected))))
        }
    }
}

/// Of readings that give no key, the one whose rejection says most.
fn to_reject(expected: &[&Reading]) -> Result<Vec<u8>> {
    let parsed = expected.iter().rfind(|it| it.record.is_ok() || it.format == KeyFormat::LikeValues);
    parsed.map_or_else(
        || {
            let formats: Vec<_> = expected.iter().map(|it| it.format.to_string()).collect();
            Err(Rejection::new(format_args!("expected {}", formats.join(" or "))).within("$kafka.key"))
        },
        |it| it.record.clone(),
    )
}

fn with_value<'a>(record: &Record<'a>, value: &'a Result<Vec<u8>>) -> Record<'a> {
    Record { payload: value.as_deref().unwrap_or_default(), has_value: true, ..*record }
}

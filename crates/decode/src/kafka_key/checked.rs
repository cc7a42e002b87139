//! Compares the Kafka key of every record that has a value with that record's own key, and makes rows of the records without one.

use super::{
    Deletions, KeyEvidence, Run, Values,
    choice::{Declared, ReadKey},
    fields::{KeyFields, without_formulas},
    kafka_key,
};
use crate::{
    Outcome, Record, Schemas,
    rejection::{Rejection, Result},
    schema::schema_id,
    shaper::{Table, decode_value},
    writer::Writer,
};
use baton_segment::Rows;
use baton_types::{
    KeyFindings, KeyFormat, KeyFormats, KeyReading, KeyReadings, KeysShown, Millis, Offset, Partition, SpecError,
    TableSpec, Tombstones, shaping::Decoding,
};
use std::collections::BTreeMap;

pub struct Checked {
    /// By [`KeyReading::has_results`].
    readers: Vec<(KeyFields, Table)>,
    possible: KeyReadings,
    declared: Declared,
    has_registry: bool,
    /// Whether a record that `where` leaves out can have the key of a row that it keeps.
    filters_within_keys: bool,
    evidence: KeyEvidence,
}

/// Whether the Kafka key of a record with a value is read by the registry. Any large number of eight bytes seems to name a schema,
/// and asking for each would hold the partition up.
fn is_for_registry(key: &[u8], findings: Option<KeyFindings>) -> bool {
    let KeyFindings { fit_all, fit_some, .. } = findings.unwrap_or_default();
    key.len() != size_of::<i64>() || fit_all.is_none() || fit_some.iter().any(|it| it.format == KeyFormat::LikeValues)
}

/// Those of the next records' Kafka `keys` whose schemas a shaper may need. Each comes with whether its record has a value.
pub fn keys_that_name_schemas<'a>(
    spec: &TableSpec,
    shown: KeysShown,
    keys: impl Iterator<Item = (&'a [u8], bool)>,
) -> Vec<&'a [u8]> {
    let is_read = spec.has_key()
        && spec.source.tombstones != Tombstones::Ignored
        && spec.source.key_format.is_none_or(|format| format == KeyFormat::LikeValues);
    // A small binary number seems to name the schema 0, which no registry has.
    let naming: Vec<_> = keys.take_while(|_| is_read).filter(|(key, _)| schema_id(key) > Some(0)).collect();
    // One key that the registry reads rightly has all later ones read by it.
    let checks_values = spec.decoding >= Decoding::V0_4_1
        && naming
            .iter()
            .any(|(key, has_value)| *has_value && is_for_registry(key, shown.as_findings(spec.source.key_format)));
    naming.into_iter().filter(|(_, has_value)| checks_values || !has_value).map(|(key, _)| key).collect()
}

/// The record with its Kafka key in the place of its value.
fn as_value<'a>(record: &Record<'a>) -> Record<'a> {
    Record { payload: kafka_key(record).unwrap_or_default(), has_value: true, ..*record }
}

/// See [`ReadKey::is_plain`].
fn is_plain(key: &[u8]) -> bool {
    !matches!(key.trim_ascii_start(), [] | [b'{' | b'[' | b'"', ..]) && !key.iter().any(u8::is_ascii_control)
}

impl Checked {
    pub fn new(spec: &TableSpec, rows: &Rows, schemas: &Schemas) -> std::result::Result<Self, SpecError> {
        let mut readers = Vec::new();
        for spec in [spec].into_iter().chain(&without_formulas(spec)) {
            let (fields, of_keys) = KeyFields::new(spec, schemas)?;
            readers.push((fields, Table::of_kafka_keys(spec, &of_keys, rows)?));
        }
        let formats = spec.source.possible_key_formats();
        let is_possible = |it: &KeyReading| formats.contains(it.format) && usize::from(it.has_results) < readers.len();
        Ok(Self {
            possible: KeyReading::all().filter(is_possible).collect(),
            declared: match readers[0].0.reads_nothing() {
                true => Declared { format: Some(KeyFormat::Text), is_trusted: true },
                false => Declared {
                    format: spec.source.key_format,
                    is_trusted: spec.source.tombstones == Tombstones::Unchecked,
                },
            },
            readers,
            has_registry: spec.source.registry.is_some(),
            filters_within_keys: spec.check_where_with_key().is_err(),
            evidence: KeyEvidence::default(),
        })
    }

    /// Reads each record's Kafka key in one way, and stores nothing.
    fn read(&mut self, rows: &mut Rows, records: &[Record], reading: KeyReading) -> Vec<ReadKey> {
        let (fields, table) = &mut self.readers[usize::from(reading.has_results)];
        let numbered =
            |(record, number)| Record { offset: Offset(number), accepted_from: Millis::MIN, ..as_value(record) };
        let (keys, mut read) =
            (Vec::from_iter(records.iter().zip(0..).map(numbered)), vec![ReadKey::default(); records.len()]);
        let mut decode = |position: usize, to: &mut Writer| {
            let is_plain = reading.format == KeyFormat::Text && is_plain(to.record);
            read[position] =
                ReadKey { is_spread: fields.write(reading.format, to)?, is_parsed: true, is_plain, key: None };
            Ok(())
        };
        for (number, key) in table.keys_of(rows, &keys, &mut decode) {
            read[number.0 as usize].key = Some(key);
        }
        read
    }

    /// The findings after a record with a value. `names_its_row` is `None` for a reading in which its Kafka key gives no key at all.
    fn check(
        &mut self,
        key: Option<&[u8]>,
        mut names_its_row: impl FnMut(&mut Self, KeyReading) -> Option<bool>,
    ) -> KeyFindings {
        let (before, declared) = (self.evidence.last.findings, self.declared);
        let Some(key) = key.filter(|key| !key.is_empty()) else { return before.unwrap_or_default() };
        let has_schemas = |it: KeyReading| !self.has_registry || declared.allows(it) && is_for_registry(key, before);
        let possible = self.possible.filter(|it| it.format != KeyFormat::LikeValues || has_schemas(it));
        let expected = declared.expected(before.filter(|it| it.fit_all.is_some()));
        let (mut fit, mut disproved) = (KeyReadings::default(), KeyReadings::default());
        // Most keys are written as those before them, and so are read only once.
        for is_expected in [true, false] {
            for reading in possible.filter(|it| fit.is_empty() && expected.contains(it) == is_expected).iter() {
                match names_its_row(self, reading) {
                    Some(true) => fit.insert(reading),
                    Some(false) => disproved.insert(reading),
                    None => {}
                }
            }
        }
        // A bare number is JSON too, but does not show that strings are quoted.
        let is_bare =
            |it: KeyReading| it.format == KeyFormat::Json && fit.contains(KeyReading { format: KeyFormat::Text, ..it });
        before.unwrap_or_default().after(fit.filter(|it| !is_bare(it) || declared.format == Some(it.format)), disproved)
    }

    /// The reading that makes a row of a record without a value, or else says best why it gives none.
    fn reading_of(&mut self, record: &Record, read: impl Fn(KeyReading) -> ReadKey) -> Result<KeyReading> {
        kafka_key(record).ok_or_else(|| Rejection::new("the record has neither a value nor a key"))?;
        let KeysShown { mut findings, of_topic, .. } = self.evidence.last;
        // A key that was typed by hand may mean another row than it would in the producers' format.
        let may_be_typed = |theirs: KeyReading| {
            let differs = |ours: ReadKey| ours.is_plain && ours.key.is_some() && ours.key != read(theirs).key;
            theirs.format != KeyFormat::Text && KeyReading::all().map(&read).any(differs)
        };
        // A partition that cannot tell by itself begins with the topic's findings. Its checkpoint keeps them for a rebuild.
        if findings.is_none()
            && of_topic.fit_all.is_some_and(|all| all.iter().any(|it| !may_be_typed(it)))
            && self.declared.choose(None, &read).is_err()
        {
            findings = Some(of_topic);
            (self.evidence.first.findings, self.evidence.last.findings) = (findings, findings);
            self.evidence.relies_on_topic = true;
        }
        let chosen = if self.declared.is_trusted || findings.is_some_and(|it| it.fit_all.is_some()) {
            self.declared.choose(findings, &read)
        } else {
            self.evidence.relies_on_topic = true;
            self.declared.choose_in_topic(findings, of_topic, &read)
        };
        let chosen = chosen.map_err(|unclear| {
            let rejection = Rejection::new(&unclear);
            self.evidence.unclear.get_or_insert(unclear);
            rejection
        })?;
        let shown = self.declared.expected(findings);
        let expected = self.possible.filter(|it| self.declared.allows(it) && (shown.is_empty() || shown.contains(it)));
        let explains =
            |it: &KeyReading| read(*it).key.is_none() && (read(*it).is_parsed || it.format == KeyFormat::LikeValues);
        chosen.or_else(|| expected.iter().filter(explains).last()).ok_or_else(|| {
            let formats: KeyFormats = expected.iter().map(|it| it.format).collect();
            let names: Vec<_> = formats.iter().map(|format| format.to_string()).collect();
            Rejection::new(format_args!("expected {}", names.join(" or "))).within("$kafka.key")
        })
    }
}

impl Deletions for Checked {
    fn set_partition(&mut self, partition: Partition) {
        self.readers.iter_mut().for_each(|(_, table)| table.set_partition(partition));
    }

    fn go_on_from(&mut self, shown: KeysShown) {
        self.evidence.last = KeysShown { formats: None, findings: shown.as_findings(self.declared.format), ..shown };
        self.evidence.first = self.evidence.last;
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
        let (mut checked, reads_keys) = (Vec::new(), !self.readers[0].0.reads_nothing());
        let mut report = |position, outcome| {
            let has_rows = matches!(outcome, Outcome::Kept { rows: 1.., .. });
            if reads_keys && (has_rows || self.filters_within_keys && outcome == Outcome::Filtered) {
                checked.push(position);
            }
            report(position, outcome);
        };
        table.noted_keys = reads_keys.then(Vec::new);
        let taken =
            table.push_all(rows, records, None, is_late, gate, &mut |_, to| decode_value(decoder, to), &mut report);
        let (own_keys, mut read) = (table.noted_keys.take().unwrap_or_default(), BTreeMap::new());
        for position in checked {
            let own = &own_keys[own_keys.partition_point(|it| it.0 < position)..];
            let findings = self.check(kafka_key(&records[position]), |this, reading| {
                let key =
                    read.entry(reading).or_insert_with(|| this.read(rows, &records[..taken], reading))[position].key?;
                Some(own.iter().take_while(|it| it.0 == position).any(|it| it.1 == key))
            });
            self.evidence.first.findings.get_or_insert(findings);
            self.evidence.last.findings = Some(findings);
        }
        taken
    }

    fn push_deletions(&mut self, rows: &mut Rows, Run { records, is_late, report }: Run) -> usize {
        let read: BTreeMap<_, _> = self.possible.iter().map(|it| (it, self.read(rows, records, it))).collect();
        let choose = |(position, record)| {
            (
                as_value(record),
                self.reading_of(record, |it| {
                    read.get(&it).map_or_else(ReadKey::default, |all: &Vec<ReadKey>| all[position])
                }),
            )
        };
        let chosen: Vec<(_, Result<KeyReading>)> = records.iter().enumerate().map(choose).collect();
        let reader_of = |reading: &Result<KeyReading>| usize::from(reading.as_ref().is_ok_and(|it| it.has_results));
        let mut taken = 0;
        for alike in chosen.chunk_by(|a, b| reader_of(&a.1) == reader_of(&b.1)) {
            let ((fields, table), keys) =
                (&mut self.readers[reader_of(&alike[0].1)], Vec::from_iter(alike.iter().map(|it| it.0)));
            let mut decode = |position: usize, to: &mut Writer| {
                fields.write(alike[position].1.clone()?.format, to).map(drop).map_err(|it| it.within("$kafka.key"))
            };
            let more =
                table.push_all(rows, &keys, None, is_late, None, &mut decode, &mut |at, it| report(taken + at, it));
            table.flush(rows);
            taken += more;
            if more < alike.len() {
                break;
            }
        }
        taken
    }
}

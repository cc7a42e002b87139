//! Finds the columns that a topic's Kafka keys name, and their format, by the check that ingesters make.

use baton_decode::{EachId, Record, Schemas, Shaper};
use baton_segment::Rows;
use baton_types::{
    ColumnType, KeyFormat, Offset, TableSpec,
    dedupe::IdKey,
    shaping::{DeclaredColumn, Decoding, Envelope, Origin},
};
use bytes::Bytes;
use serde_json::json;
use std::{cmp::Reverse, collections::BTreeSet};

/// Some of a topic's records, and the table that was inferred from them.
pub struct KeyedRecords<'a> {
    pub spec: &'a TableSpec,
    pub schemas: &'a Schemas,
    pub records: &'a [(Bytes, Envelope)],
}

/// How some columns do as the table's key, if every Kafka key has its record's values of them.
struct Fit {
    formats: Vec<KeyFormat>,
    rows: usize,
    /// No two Kafka keys give the same key.
    is_whole: bool,
}

impl KeyedRecords<'_> {
    /// Proposes a key. It is only a note, since the records may as well be events that Kafka's keys only assign to partitions.
    pub fn note(&self) -> Option<String> {
        self.records.iter().find(|(_, envelope)| envelope.key.is_some())?;
        let field = |it: &DeclaredColumn| match self.spec.origin_of(it) {
            Ok(Origin::Value(mut path)) if it.kind != ColumnType::Double && !it.kind.is_nested() => path.pop(),
            _ => None,
        };
        let columns = self.spec.columns.declared().iter().filter(|it| field(it).is_some());
        let mut named: Vec<_> = columns.filter_map(|it| Some((it, self.fit(&[it])?.rows))).collect();
        named.sort_by_key(|(_, rows)| Reverse(*rows));
        // Debezium's `before.id` and `after.id` are the same field of the key.
        let mut key = Vec::<&DeclaredColumn>::new();
        for (column, _) in named {
            key.extend(key.iter().all(|it| field(it) != field(column)).then_some(column));
        }
        let (key, fit) = [&key[..], key.get(..1)?].into_iter().find_map(|key| Some((key, self.fit(key)?)))?;
        let formats: Vec<_> = fit.formats.iter().map(|it| json!(it).to_string()).collect();
        let lacking = match self.records.len().saturating_sub(fit.rows) {
            0 => String::new(),
            count => format!(
                " {count} of the records lack those fields, and would be rejected without an \"as\" that fills them."
            ),
        };
        fit.is_whole.then(|| {
            format!(
                "If each record replaces the row of its Kafka key, add \"key\": {}, and in the source \"key_format\": {}.{lacking}",
                json!(Vec::from_iter(key.iter().map(|it| &it.name))),
                formats.join(" or "),
            )
        })
    }

    fn fit(&self, key: &[&DeclaredColumn]) -> Option<Fit> {
        let spec = TableSpec {
            key: key.iter().map(|it| it.name.clone()).collect(),
            columns: key.iter().copied().cloned().collect(),
            decoding: Decoding::NEWEST,
            ..self.spec.clone()
        };
        let mut rows = Rows::with_offsets(&spec);
        let mut shaper = Shaper::new(&spec, &rows, self.schemas).ok()?.identifying(&spec, key, IdKey::default());
        let records = self.records.iter().zip(0..).map(|((payload, envelope), number)| Record {
            offset: Offset(number),
            envelope: Some(envelope),
            ..Record::of(payload)
        });
        let mut pairs = Vec::new();
        let mut note = EachId(|Offset(number), id| pairs.push((&self.records[number as usize].1.key, id)));
        shaper.push_buffered_until(&mut rows, &Vec::from_iter(records), &|| false, Some(&mut note), |_, _| {});
        let readings = shaper.key_evidence().last.findings?.fit_all.filter(|it| !it.is_empty())?;
        let (theirs, ours): (BTreeSet<_>, BTreeSet<_>) = pairs.iter().copied().filter(|it| it.0.is_some()).unzip();
        Some(Fit {
            formats: readings.iter().map(|it| it.format).collect(),
            rows: pairs.len(),
            is_whole: theirs.len() == ours.len(),
        })
    }
}

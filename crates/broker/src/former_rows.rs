//! Tells whether a replay's rule would have covered a record, had the record been stored when it came.
//!
//! A replay reads records by the present definition, in which the person whom a deletion erased may be somebody else. So
//! each part of a rule is also tested on the values that its columns got from the definition that rejected the record. If that
//! could not read them, which may be why it rejected the record, the first later definition that could takes its place.
//!
//! Definitions that explode the same array are compared element by element. Otherwise a row may stand for any former row of
//! its record, and the verdict on it is certain only if they all agree.

use crate::replay::{BatchError, RowId, judge_rows, shaping};
use baton_catalog::{FormerReading, RejectedRecord, ReplayRule};
use baton_decode::{Numbering, Outcome, Schemas};
use baton_segment::{Rows, Segment, Split};
use baton_types::{HiddenRows, Interval, Millis, TIME, TableSpec, Version, scan::Filter};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Some records, and the definitions that have been in force since they were rejected.
pub(crate) struct FormerRows<'a> {
    formers: &'a [FormerReading],
    present: &'a TableSpec,
    /// Those of the present definition.
    schemas: &'a Schemas,
    records: Vec<&'a RejectedRecord>,
    /// The rows that the present definition makes of them, in order.
    rows: Vec<RowId>,
    /// By the stored columns that were read.
    readings: BTreeMap<BTreeSet<String>, Vec<Reading>>,
}

/// The rows that one definition makes of some records, with only some columns.
struct Reading {
    files: Vec<Segment>,
    has_present_elements: bool,
    /// Whether the present definition would read them otherwise.
    is_different: bool,
    /// The positions of the present rows that these stand for.
    stands_for: Vec<usize>,
}

impl Reading {
    /// A present row and the former ones that stand for it have the same key.
    fn key_of(&self, row: RowId) -> RowId {
        if self.has_present_elements { row } else { RowId::first_of(row.record) }
    }
}

/// What a condition says of the former rows that stand for a present one.
#[derive(Clone, Copy, Default)]
pub(crate) struct Verdict {
    may_match: bool,
    may_miss: bool,
    is_read_otherwise: bool,
}

impl Verdict {
    fn certain(matches: bool) -> Self {
        Self { may_match: matches, may_miss: !matches, is_read_otherwise: false }
    }

    /// Whether the condition may have had this value.
    pub fn may_be(self, matches: bool) -> bool {
        if matches { self.may_match } else { self.may_miss }
    }

    /// Adds the verdict on further former rows.
    fn add(&mut self, other: Self) {
        self.may_match |= other.may_match;
        self.may_miss |= other.may_miss;
        self.is_read_otherwise |= other.is_read_otherwise;
    }
}

impl<'a> FormerRows<'a> {
    /// `shaped` has the rows that the present definition makes of the records.
    pub fn new(
        formers: &'a [FormerReading],
        present: &'a TableSpec,
        schemas: &'a Schemas,
        records: Vec<&'a RejectedRecord>,
        shaped: &[Segment],
    ) -> Result<Self, BatchError> {
        let mut rows = Vec::new();
        for file in shaped {
            rows.extend(RowId::all_in(file)?);
        }
        rows.sort_unstable();
        Ok(Self { formers, present, schemas, records, rows, readings: BTreeMap::new() })
    }

    /// The rule's verdicts on the rows of the records from before it, where its columns are now read otherwise.
    pub fn judge(&mut self, rule: &ReplayRule) -> Result<BTreeMap<RowId, Verdict>, BatchError> {
        if self.formers.is_empty() {
            return Ok(BTreeMap::new());
        }
        let mut verdicts = self.of_filter(&rule.filter)?;
        if rule.interval != Interval::ALL {
            combine(&mut verdicts, self.of_part([TIME.into()].into(), rule.interval, &Filter::TRUE)?, true);
        }
        let is_concerned = |(row, verdict): &(RowId, Verdict)| {
            verdict.is_read_otherwise && self.records[row.record].rejected_at <= rule.covers
        };
        Ok(self.rows.iter().copied().zip(verdicts).filter(is_concerned).collect())
    }

    fn of_filter(&mut self, filter: &Filter) -> Result<Vec<Verdict>, BatchError> {
        let columns = self.columns_of(filter);
        match filter {
            // A value that could not be read must not keep the others from being tested.
            Filter::All(parts) | Filter::Any(parts)
                if parts.is_empty() || parts.iter().any(|it| self.columns_of(it) != columns) =>
            {
                let needs_all = matches!(filter, Filter::All(_));
                let mut verdicts = vec![Verdict::certain(needs_all); self.rows.len()];
                for part in parts {
                    combine(&mut verdicts, self.of_filter(part)?, needs_all);
                }
                Ok(verdicts)
            }
            _ if columns.is_empty() => self.of_part([TIME.into()].into(), Interval::ALL, filter),
            _ => self.of_part(columns, Interval::ALL, filter),
        }
    }

    /// The stored columns that the filter reads, and the others of the same declared columns.
    fn columns_of(&self, filter: &Filter) -> BTreeSet<String> {
        let mut columns = BTreeSet::new();
        filter.for_each_input(&mut |input| {
            let name = input.as_column().map_or(TIME, |it| &it.name);
            let siblings = self.present.columns.owner_of(name).into_iter().flat_map(|it| it.stored_columns());
            columns.extend(siblings.map(|it| it.name).chain([name.into()]));
        });
        columns
    }

    fn of_part(
        &mut self,
        columns: BTreeSet<String>,
        interval: Interval,
        filter: &Filter,
    ) -> Result<Vec<Verdict>, BatchError> {
        if !self.readings.contains_key(&columns) {
            self.readings.insert(columns.clone(), self.read(&columns)?);
        }
        let mut verdicts = vec![Verdict::default(); self.rows.len()];
        let hidden = HiddenRows { interval, below: None, filter: Arc::new(filter.clone()), blank: Vec::new() };
        for reading in &self.readings[&columns] {
            let mut by_key = BTreeMap::<_, Verdict>::new();
            for file in &reading.files {
                for (row, matches) in judge_rows(file, vec![hidden.clone()])? {
                    let verdict = Verdict { is_read_otherwise: reading.is_different, ..Verdict::certain(matches) };
                    by_key.entry(reading.key_of(row)).or_default().add(verdict);
                }
            }
            for &position in &reading.stands_for {
                verdicts[position].add(by_key[&reading.key_of(self.rows[position])]);
            }
        }
        Ok(verdicts)
    }

    /// Reads the columns of each row by the first definition since its record's rejection that can.
    fn read(&self, columns: &BTreeSet<String>) -> Result<Vec<Reading>, BatchError> {
        let present = self.present.reading_only(columns);
        let formers = self.formers.iter().filter_map(|it| Some((it.until, it.spec.as_ref()?.reading_only(columns)?)));
        let (mut readings, mut unread) = (Vec::new(), Vec::from_iter(0..self.rows.len()));
        for (until, spec) in formers.chain(present.clone().map(|it| (Version(u64::MAX), it))) {
            let is_different = present.as_ref().is_none_or(|present| spec.is_reshaped_by(present));
            // A registry's ids mean the same under each definition. A table file's own schema is compiled anew.
            let schemas = if spec.source.registry.is_some() { self.schemas } else { &Schemas::default() };
            let mut rows = Rows::with_offsets(&spec);
            let mut shape = shaping(&spec, &rows, schemas, Millis::MIN, Numbering::ReadableElements)?;
            let mut records: BTreeSet<_> = unread.iter().map(|&it| self.rows[it].record).collect();
            records.retain(|&it| self.records[it].rejected_at <= until);
            let is_read_whole = |&it: &usize| matches!(shape(&mut rows, it, self.records[it]), Outcome::Kept { .. });
            let read_whole: BTreeSet<_> = records.into_iter().filter(is_read_whole).collect();
            if rows.is_empty() {
                continue;
            }
            let has_present_elements = spec.exploded_path()? == self.present.exploded_path()?
                && spec.source.key_value_lists == self.present.source.key_value_lists;
            let files = rows.write(&Split::default())?;
            let mut reading = Reading { files, has_present_elements, is_different, stands_for: Vec::new() };
            let mut keys = BTreeSet::new();
            for file in &reading.files {
                keys.extend(RowId::all_in(file)?.into_iter().map(|it| reading.key_of(it)));
            }
            unread.retain(|&position| {
                let row = self.rows[position];
                let is_read = keys.contains(&reading.key_of(row));
                reading.stands_for.extend(is_read.then_some(position));
                // Among other elements, the row may also stand for one that could not be read.
                !(is_read && (has_present_elements || read_whole.contains(&row.record)))
            });
            readings.push(reading);
        }
        Ok(readings)
    }
}

/// Joins the verdicts of a further part of a condition to those of the others.
fn combine(verdicts: &mut [Verdict], of_part: Vec<Verdict>, needs_all: bool) {
    for (verdict, part) in verdicts.iter_mut().zip(of_part) {
        (verdict.may_match, verdict.may_miss) = match needs_all {
            true => (verdict.may_match && part.may_match, verdict.may_miss || part.may_miss),
            false => (verdict.may_match || part.may_match, verdict.may_miss && part.may_miss),
        };
        verdict.is_read_otherwise |= part.is_read_otherwise;
    }
}

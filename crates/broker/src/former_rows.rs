//! Tells whether a replay's rule would have covered a record, had the record been stored when it came.
//!
//! A replay reads records by the present definition, in which the person whom a deletion erased may be somebody else. So
//! each part of a rule is also tested on the values that its columns got from the definition that rejected the record. If that
//! could not read them, which may be why it rejected the record, the first later definition that could takes its place.

use crate::replay::{BatchError, judge_rows, shaping};
use baton_catalog::{FormerReading, RejectedRecord, ReplayRule};
use baton_decode::{Outcome, Schemas};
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
    /// By the stored columns that were read.
    readings: BTreeMap<BTreeSet<String>, Reading>,
}

/// The records' rows with only some columns. A row's offset is the position of its record.
#[derive(Default)]
struct Reading {
    files: Vec<Segment>,
    /// The records that were read otherwise than the present definition would.
    differing: Vec<usize>,
}

/// What a condition says of one record.
#[derive(Clone, Copy, Default)]
struct Verdict {
    matches: bool,
    is_read_otherwise: bool,
}

impl<'a> FormerRows<'a> {
    pub fn new(
        formers: &'a [FormerReading],
        present: &'a TableSpec,
        schemas: &'a Schemas,
        records: Vec<&'a RejectedRecord>,
    ) -> Self {
        Self { formers, present, schemas, records, readings: BTreeMap::new() }
    }

    /// By position, the records from before the rule in which its columns are now read otherwise, and whether it matches a
    /// row that each would have given.
    pub fn judge(&mut self, rule: &ReplayRule) -> Result<BTreeMap<usize, bool>, BatchError> {
        if self.formers.is_empty() {
            return Ok(BTreeMap::new());
        }
        let mut verdicts = self.of_filter(&rule.filter)?;
        if rule.interval != Interval::ALL {
            combine(&mut verdicts, self.of_part([TIME.into()].into(), rule.interval, &Filter::TRUE)?, true);
        }
        let is_concerned = |(position, verdict): &(usize, Verdict)| {
            verdict.is_read_otherwise && self.records[*position].rejected_at <= rule.covers
        };
        Ok(verdicts.into_iter().enumerate().filter(is_concerned).map(|(position, it)| (position, it.matches)).collect())
    }

    fn of_filter(&mut self, filter: &Filter) -> Result<Vec<Verdict>, BatchError> {
        let columns = self.columns_of(filter);
        match filter {
            // A value that could not be read must not keep the others from being tested.
            Filter::All(parts) | Filter::Any(parts)
                if parts.is_empty() || parts.iter().any(|it| self.columns_of(it) != columns) =>
            {
                let needs_all = matches!(filter, Filter::All(_));
                let mut verdicts = vec![Verdict { matches: needs_all, is_read_otherwise: false }; self.records.len()];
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
        let (reading, mut verdicts) = (&self.readings[&columns], vec![Verdict::default(); self.records.len()]);
        let hidden = HiddenRows { interval, below: None, filter: Arc::new(filter.clone()), blank: Vec::new() };
        for file in &reading.files {
            for (position, matches) in judge_rows(file, vec![hidden.clone()])? {
                verdicts[position].matches |= matches;
            }
        }
        for &position in &reading.differing {
            verdicts[position].is_read_otherwise = true;
        }
        Ok(verdicts)
    }

    /// Reads the columns of each record by the first definition since its rejection that can.
    fn read(&self, columns: &BTreeSet<String>) -> Result<Reading, BatchError> {
        let present = self.present.reading_only(columns);
        let formers = self.formers.iter().filter_map(|it| Some((it.until, it.spec.as_ref()?.reading_only(columns)?)));
        let (mut reading, mut unread) = (Reading::default(), Vec::from_iter(0..self.records.len()));
        for (until, spec) in formers.chain(present.clone().map(|it| (Version(u64::MAX), it))) {
            let is_different = present.as_ref().is_none_or(|present| spec.is_reshaped_by(present));
            // A registry's ids mean the same under each definition. A table file's own schema is compiled anew.
            let schemas = if spec.source.registry.is_some() { self.schemas } else { &Schemas::default() };
            let mut rows = Rows::with_offsets(&spec);
            let mut shape = shaping(&spec, &rows, schemas, Millis::MIN)?;
            unread.retain(|&position| {
                let record = self.records[position];
                let is_read =
                    record.rejected_at <= until && matches!(shape(&mut rows, position, record), Outcome::Kept { .. });
                if is_read && is_different {
                    reading.differing.push(position);
                }
                !is_read
            });
            if !rows.is_empty() {
                reading.files.extend(rows.write(&Split::default())?);
            }
        }
        Ok(reading)
    }
}

/// Joins the verdicts of a further part of a condition to those of the others.
fn combine(verdicts: &mut [Verdict], of_part: Vec<Verdict>, needs_all: bool) {
    for (verdict, part) in verdicts.iter_mut().zip(of_part) {
        verdict.matches = if needs_all { verdict.matches && part.matches } else { verdict.matches || part.matches };
        verdict.is_read_otherwise |= part.is_read_otherwise;
    }
}

//! Tells whether a replay's rule may have covered a record, had the record been stored.
//!
//! A replay reads records by the present definition, in which the person whom a deletion erased may be somebody else. So **a row
//! is stored only if the rule misses it by every definition that was in force between the record's rejection and the rule, and it
//! is left out only if the rule covers it by the definition that rejected it.** The present one must say the same. Every other
//! record is held back.
//!
//! A definition that lacks a column has null in it, as have the rows that it stored. To be safe, it also counts as unable to read it.
//!
//! A definition may be unable to read what a part of the rule tests, which may be why it rejected the record. A later one then
//! stands in for it, but only one that changes none of the values that could be read, whether they are tested or go into an `as`.
//! Nor may it replace an `as` with an operand that could not be read, since nothing would tell what that `as` makes of the operand.
//! Without such a definition the part may have had either answer.
//!
//! Definitions that explode the same array are compared element by element. Otherwise a row may stand for any former row of
//! its record, and the verdict on it is certain only if they all agree.

use crate::replay::{BatchError, RowId, judge_rows, shaping};
use baton_catalog::{FormerReading, RejectedRecord, ReplayRule};
use baton_decode::{Numbering, Outcome, Schemas};
use baton_segment::{Rows, Segment, Split};
use baton_types::{
    HiddenRows, Interval, Millis, TIME, TableSpec, Value, Version,
    scan::Filter,
    shaping::{DeclaredColumn, ValueOf},
};
use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
};

/// Some records, and the definitions that have been in force since they were rejected.
pub(crate) struct FormerRows<'a> {
    /// Each with the version that replaced it, oldest first. The last is the present one.
    definitions: Vec<(Version, &'a TableSpec)>,
    /// Those of the present definition.
    schemas: &'a Schemas,
    records: Vec<&'a RejectedRecord>,
    /// The rows that the present definition makes of them, in order.
    rows: Vec<RowId>,
    readings: RefCell<Vec<Rc<Reading>>>,
    /// By the stored columns that are tested, and the number of definitions that had come into force by the rule.
    evidence: BTreeMap<(BTreeSet<String>, usize), Evidence>,
}

/// The rows that one definition makes of the records, with only some columns.
struct Reading {
    spec: TableSpec,
    files: Vec<Segment>,
    has_present_elements: bool,
    keys: BTreeSet<RowId>,
    /// The records of which it could read all elements.
    read_whole: BTreeSet<usize>,
}

impl Reading {
    /// A present row and the former ones that stand for it have the same key.
    fn key_of(&self, row: RowId) -> RowId {
        if self.has_present_elements { row } else { RowId::first_of(row.record) }
    }

    fn has(&self, row: RowId) -> bool {
        self.keys.contains(&self.key_of(row))
    }

    /// Among other elements than the present ones, a row may also stand for one that could not be read.
    fn has_all_of(&self, row: RowId) -> bool {
        self.has(row) && (self.has_present_elements || self.read_whole.contains(&row.record))
    }

    /// For each of these rows, the values of the column that could be read, as text so that a widening changes none.
    fn texts(&self, column: &str, of: &[RowId]) -> Result<Vec<Texts>, BatchError> {
        let mut by_key = BTreeMap::<_, Texts>::new();
        for file in &self.files {
            let column = file.sections()[0].column(column)?;
            for (position, row) in RowId::all_in(file)?.into_iter().enumerate() {
                let text = match column.and_then(|it| Some(it.value(it.get(position)?))) {
                    None | Some(Value::Null) => None,
                    Some(Value::String(text)) => Some(text),
                    Some(value) => Some(value.to_string()),
                };
                by_key.entry(self.key_of(row)).or_default().insert(text);
            }
        }
        Ok(of.iter().map(|row| by_key.get(&self.key_of(*row)).cloned().unwrap_or_default()).collect())
    }
}

/// `None` is null.
type Texts = BTreeSet<Option<String>>;

/// Some present rows by their positions, and for each whether it is asked for on behalf of the definition that rejected it.
type Asked = BTreeMap<usize, bool>;

fn ask(asked: &mut Asked, rows: impl IntoIterator<Item = (usize, bool)>) {
    rows.into_iter().for_each(|(row, is_first)| *asked.entry(row).or_default() |= is_first);
}

/// All that is known of the values which some columns had.
#[derive(Default)]
struct Evidence {
    readings: Vec<(Rc<Reading>, Asked)>,
    /// A definition could not read these, and none can stand in for it.
    unknown: Asked,
}

impl Evidence {
    fn add(&mut self, reading: Rc<Reading>, rows: Asked) {
        match self.readings.iter_mut().find(|(known, _)| Rc::ptr_eq(known, &reading)) {
            Some((_, asked)) => ask(asked, rows),
            None => self.readings.push((reading, rows)),
        }
    }
}

/// What a condition says of the former rows that stand for a present one.
#[derive(Clone, Copy, Default)]
pub(crate) struct Verdict {
    /// By any definition.
    may_match: bool,
    /// By the one that rejected the record.
    may_miss: bool,
}

impl Verdict {
    const UNKNOWN: Self = Self { may_match: true, may_miss: true };

    fn certain(matches: bool) -> Self {
        Self { may_match: matches, may_miss: !matches }
    }

    /// Whether the condition may have had this value.
    pub fn may_be(self, matches: bool) -> bool {
        if matches { self.may_match } else { self.may_miss }
    }

    /// Adds the verdict on further former rows.
    fn add(&mut self, other: Self, is_first: bool) {
        self.may_match |= other.may_match;
        self.may_miss |= other.may_miss && is_first;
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
        let formers = formers.iter().filter_map(|it| Some((it.until, it.spec.as_deref()?)));
        let definitions = formers.chain([(Version(u64::MAX), present)]).collect();
        Ok(Self { definitions, schemas, records, rows, readings: RefCell::default(), evidence: BTreeMap::new() })
    }

    /// The rule's verdicts on the rows of the records from before it. There are none if the table has had one definition.
    pub fn judge(&mut self, rule: &ReplayRule) -> Result<BTreeMap<RowId, Verdict>, BatchError> {
        if self.definitions.len() == 1 {
            return Ok(BTreeMap::new());
        }
        let begun = self.in_force_at(rule.covers) + 1;
        let mut verdicts = self.of_filter(&rule.filter, begun)?;
        if rule.interval != Interval::ALL {
            combine(&mut verdicts, self.of_part([TIME.into()].into(), rule.interval, &Filter::TRUE, begun)?, true);
        }
        let is_concerned = |(row, _): &(RowId, Verdict)| self.records[row.record].rejected_at <= rule.covers;
        Ok(self.rows.iter().copied().zip(verdicts).filter(is_concerned).collect())
    }

    fn present(&self) -> &'a TableSpec {
        self.definitions[self.definitions.len() - 1].1
    }

    fn in_force_at(&self, version: Version) -> usize {
        self.definitions.partition_point(|(until, _)| *until < version)
    }

    /// `begun` is how many of the definitions had come into force by the rule.
    fn of_filter(&mut self, filter: &Filter, begun: usize) -> Result<Vec<Verdict>, BatchError> {
        let columns = self.columns_of(filter);
        match filter {
            // A value that could not be read must not keep the others from being tested.
            Filter::All(parts) | Filter::Any(parts)
                if parts.is_empty() || parts.iter().any(|it| self.columns_of(it) != columns) =>
            {
                let needs_all = matches!(filter, Filter::All(_));
                let mut verdicts = vec![Verdict::certain(needs_all); self.rows.len()];
                for part in parts {
                    combine(&mut verdicts, self.of_filter(part, begun)?, needs_all);
                }
                Ok(verdicts)
            }
            _ if columns.is_empty() => self.of_part([TIME.into()].into(), Interval::ALL, filter, begun),
            _ => self.of_part(columns, Interval::ALL, filter, begun),
        }
    }

    /// The stored columns that the filter reads, and the others of the same declared columns.
    fn columns_of(&self, filter: &Filter) -> BTreeSet<String> {
        let mut columns = BTreeSet::new();
        filter.for_each_input(&mut |input| {
            let name = input.as_column().map_or(TIME, |it| &it.name);
            let siblings = self.present().columns.owner_of(name).into_iter().flat_map(|it| it.stored_columns());
            columns.extend(siblings.map(|it| it.name).chain([name.into()]));
        });
        columns
    }

    fn of_part(
        &mut self,
        columns: BTreeSet<String>,
        interval: Interval,
        filter: &Filter,
        begun: usize,
    ) -> Result<Vec<Verdict>, BatchError> {
        let key = (columns, begun);
        if !self.evidence.contains_key(&key) {
            self.evidence.insert(key.clone(), self.gather(&key.0, begun)?);
        }
        let Evidence { readings, unknown } = &self.evidence[&key];
        let mut verdicts = vec![Verdict::default(); self.rows.len()];
        unknown.iter().for_each(|(&row, &is_first)| verdicts[row].add(Verdict::UNKNOWN, is_first));
        for (reading, asked) in readings {
            let filter = Arc::new(reading.spec.columns.may_hold(filter));
            let hidden = HiddenRows { interval, below: None, filter, blank: Vec::new() };
            let mut by_key = BTreeMap::<_, Verdict>::new();
            for file in &reading.files {
                for (row, matches) in judge_rows(file, vec![hidden.clone()])? {
                    by_key.entry(reading.key_of(row)).or_default().add(Verdict::certain(matches), true);
                }
            }
            for (&row, &is_first) in asked {
                verdicts[row].add(by_key[&reading.key_of(self.rows[row])], is_first);
            }
        }
        Ok(verdicts)
    }

    /// Reads the columns of each row by each definition from its record's rejection to the rule, or by one that stands in.
    fn gather(&self, columns: &BTreeSet<String>, begun: usize) -> Result<Evidence, BatchError> {
        let mut asked_of = vec![Asked::new(); self.definitions.len()];
        for (position, row) in self.rows.iter().enumerate() {
            let first = self.in_force_at(self.records[row.record].rejected_at);
            (first..begun).for_each(|definition| ask(&mut asked_of[definition], [(position, definition == first)]));
        }
        let mut evidence = Evidence::default();
        for (definition, (_, spec)) in self.definitions.iter().enumerate() {
            let mut unread = std::mem::take(&mut asked_of[definition]);
            if !unread.is_empty() {
                let (has_columns, spec) = (!spec.needed_for(columns).is_empty(), spec.reading_only(columns));
                let reading = self.read(spec)?;
                let read = unread.iter().filter(|(row, _)| reading.has(self.rows[**row]));
                evidence.add(reading.clone(), read.map(|(row, is_first)| (*row, *is_first)).collect());
                unread.retain(|row, _| !(has_columns && reading.has_all_of(self.rows[*row])));
            }
            for (later, asked) in asked_of.iter_mut().enumerate().skip(definition + 1) {
                let spec = self.definitions[later].1;
                if unread.is_empty() || spec.needed_for(columns).is_empty() {
                    continue;
                }
                let rows: Vec<_> = unread.keys().map(|it| self.rows[*it]).collect();
                let changed = self.changed_rows(definition, later, columns, &rows)?;
                let reading = self.read(spec.reading_only(columns))?;
                let is_unchanged = |row: usize| !changed.contains(&self.rows[row]);
                ask(
                    asked,
                    unread.iter().map(|(row, is_first)| (*row, *is_first)).filter(|(row, _)| is_unchanged(*row)),
                );
                unread.retain(|row, _| !(is_unchanged(*row) && reading.has_all_of(self.rows[*row])));
            }
            ask(&mut evidence.unknown, unread);
        }
        Ok(evidence)
    }

    /// The rows in which the `later` definition changes a value that the columns depend on, and that could be read before,
    /// or replaces an `as` that had no value for lack of an operand.
    fn changed_rows(
        &self,
        definition: usize,
        later: usize,
        columns: &BTreeSet<String>,
        rows: &[RowId],
    ) -> Result<BTreeSet<RowId>, BatchError> {
        let (spec, later_spec) = (self.definitions[definition].1, self.definitions[later].1);
        let (needed, needed_later) = (spec.needed_for(columns), later_spec.needed_for(columns));
        let inputs = spec.columns.declared().iter().filter(|it| needed.contains(&*it.name) && spec.reads_input_of(it));
        let has_one_input = inputs.count() == 1;
        let mut changed = BTreeSet::new();
        for (column, operands) in replaced_formulas(spec, later_spec).filter(|(it, _)| needed.contains(&*it.name)) {
            let result = self.read(spec.reading_value(&column.name, ValueOf::Column))?;
            for operand in operands {
                let value = if operand == column.name { ValueOf::Input } else { ValueOf::Column };
                let reading = self.read(spec.reading_value(operand, value))?;
                changed.extend(rows.iter().filter(|row| !reading.has_all_of(**row) && !result.has_all_of(**row)));
            }
        }
        // A tested column that has been added since was null. That matters if it is tested together with earlier ones.
        let is_added =
            |it: &&DeclaredColumn| it.stored_columns().iter().all(|it| spec.columns.owner_of(&it.name).is_none());
        let tested = columns.iter().filter_map(|it| later_spec.columns.owner_of(it));
        for added in tested.filter(|it| !needed.is_empty() && is_added(it)) {
            let after = self.texts(later_spec, Some(added), ValueOf::Column, rows)?;
            changed
                .extend(rows.iter().zip(after).filter(|(_, texts)| texts.iter().any(Option::is_some)).map(|it| *it.0));
        }
        for column in spec.columns.declared() {
            let is_needed = needed.contains(&*column.name);
            let successor = later_spec.columns.successor_of(column).filter(|it| needed_later.contains(&*it.name));
            if !is_needed && successor.is_none() {
                continue;
            }
            let is_computed = column.sql.is_some();
            let own_input = (is_computed && spec.reads_input_of(column)).then_some(ValueOf::Input);
            for value in [ValueOf::Column].into_iter().chain(own_input) {
                let is_input = !is_computed || value == ValueOf::Input;
                // If all comes from one value of the record, then that is the one which could not be read.
                let is_tested = value == ValueOf::Column && columns.contains(column.stored_name());
                if is_needed && is_input && has_one_input && (!is_tested || needed.len() == 1) {
                    continue;
                }
                // An input that could not be read counts as the first definition reads it that can.
                let mut before = self.texts(spec, Some(column), value, rows)?;
                for (_, between) in self.definitions[definition + 1..later].iter().filter(|_| is_input) {
                    let texts = self.texts(between, between.columns.successor_of(column), value, rows)?;
                    before.iter_mut().zip(texts).filter(|(it, _)| it.is_empty()).for_each(|(it, texts)| *it = texts);
                }
                let after = self.texts(later_spec, successor, value, rows)?;
                for ((row, before), after) in rows.iter().zip(before).zip(after) {
                    // A null tells something only if both definitions use it.
                    let matters = |text: &Option<String>| text.is_some() || (is_needed && successor.is_some());
                    changed.extend((before.iter().any(matters) && before != after).then_some(*row));
                }
            }
        }
        Ok(changed)
    }

    /// For each of these rows, what a definition can read of one value, if it has that column.
    fn texts(
        &self,
        spec: &TableSpec,
        column: Option<&DeclaredColumn>,
        value: ValueOf,
        rows: &[RowId],
    ) -> Result<Vec<Texts>, BatchError> {
        let Some(column) = column else { return Ok(vec![Texts::new(); rows.len()]) };
        self.read(spec.reading_value(&column.name, value))?.texts(&column.name, rows)
    }

    /// Definitions that read these columns alike share one reading.
    fn read(&self, spec: TableSpec) -> Result<Rc<Reading>, BatchError> {
        let is_same = |it: &&Rc<Reading>| {
            (&it.spec.columns, &it.spec.formulas) == (&spec.columns, &spec.formulas) && !it.spec.is_reshaped_by(&spec)
        };
        if let Some(known) = self.readings.borrow().iter().find(is_same) {
            return Ok(known.clone());
        }
        // A registry's ids mean the same under each definition. A table file's own schema is compiled anew.
        let schemas = if spec.source.registry.is_some() { self.schemas } else { &Schemas::default() };
        let mut rows = Rows::with_offsets(&spec);
        let mut shape = shaping(&spec, &rows, schemas, Millis::MIN, Numbering::ReadableElements)?;
        let mut records: BTreeSet<_> = self.rows.iter().map(|it| it.record).collect();
        records.retain(|&it| matches!(shape(&mut rows, it, self.records[it]), Outcome::Kept { .. }));
        let has_present_elements = spec.exploded_path()? == self.present().exploded_path()?
            && spec.source.key_value_lists == self.present().source.key_value_lists;
        let files = if rows.is_empty() { Vec::new() } else { rows.write(&Split::default())? };
        let mut reading = Reading { spec, files, has_present_elements, keys: BTreeSet::new(), read_whole: records };
        let all = reading.files.iter().map(RowId::all_in).collect::<Result<Vec<_>, _>>()?;
        reading.keys = all.into_iter().flatten().map(|it| reading.key_of(it)).collect();
        let reading = Rc::new(reading);
        self.readings.borrow_mut().push(reading.clone());
        Ok(reading)
    }
}

/// The computed columns whose `as` the `later` definition does not keep, each with the names of its operands.
fn replaced_formulas<'a>(
    spec: &'a TableSpec,
    later: &'a TableSpec,
) -> impl Iterator<Item = (&'a DeclaredColumn, Vec<&'a str>)> {
    let declared = |name: &str| spec.columns.declared().iter().find(|it| it.name == name);
    spec.formulas.iter().filter_map(move |formula| {
        let (column, operands) = (declared(formula.column.as_deref()?)?, formula.operands());
        let successor = |name| later.columns.successor_of(declared(name)?);
        // The texts are compared, since a widened operand changes the expression that is made of one.
        let is_kept = successor(&column.name).is_some_and(|it| it.sql == column.sql)
            && operands.iter().all(|name| successor(name).is_some_and(|it| it.name == *name));
        (!is_kept).then_some((column, operands))
    })
}

/// Joins the verdicts of a further part of a condition to those of the others.
fn combine(verdicts: &mut [Verdict], of_part: Vec<Verdict>, needs_all: bool) {
    for (verdict, part) in verdicts.iter_mut().zip(of_part) {
        (verdict.may_match, verdict.may_miss) = match needs_all {
            true => (verdict.may_match && part.may_match, verdict.may_miss || part.may_miss),
            false => (verdict.may_match || part.may_match, verdict.may_miss && part.may_miss),
        };
    }
}

//! Which of a section's columns a part of a scan reads.

use crate::{Input, summary};
use baton_segment::{Column, Section};
use baton_types::{
    Grain, OFFSET, TIME,
    scan::{Expr, Filter, Output, Scan},
    time::Period,
};
use smallvec::SmallVec;

/// The names of some columns, in order.
#[derive(Default)]
pub(crate) struct ColumnsRead<'a> {
    names: SmallVec<[&'a str; 8]>,
    /// Whether the columns in which a summary keeps counts, and its aggregates of these columns, are read too.
    has_states: bool,
    /// The grains by which the time is read, and whether it is also read as it is.
    grains: SmallVec<[&'a Grain; 1]>,
    has_plain_time: bool,
}

/// Whether all times within these bounds are plainly in one bucket. Such a block's times are never read for that grain.
#[inline]
pub(crate) fn is_one_bucket(grain: &Grain, (min, max): (i64, i64)) -> bool {
    let Grain { period: Period::Fixed { length, origin }, zone: None } = *grain else { return false };
    max.wrapping_sub(min) < length - min.wrapping_sub(origin).rem_euclid(length)
}

impl<'a> ColumnsRead<'a> {
    pub fn of_filter(filter: &'a Filter) -> Self {
        let mut columns = Self::default();
        columns.add_filter(filter);
        columns
    }

    pub fn of_output(output: &'a Output) -> Self {
        let mut columns = Self { has_states: true, ..Self::default() };
        output.for_each_input(&mut |input| columns.add_input(input));
        columns
    }

    /// Those that may be read to find the rows of an input that pass a filter.
    pub fn to_select(input: &'a Input, filter: &'a Filter) -> Self {
        let mut columns = Self::of_filter(filter);
        columns.add(TIME);
        input.hidden.iter().for_each(|hidden| columns.add_filter(&hidden.filter));
        if input.offsets.is_some() || input.hidden.iter().any(|hidden| hidden.below.is_some()) {
            columns.add(OFFSET);
        }
        columns
    }

    /// All that a scan may read of an input.
    pub fn of_scan(input: &'a Input, scan: &'a Scan) -> Self {
        let scan = input.rewritten.as_deref().unwrap_or(scan);
        let mut columns = Self::to_select(input, &scan.filter);
        columns.extend(&Self::of_output(&scan.output));
        columns
    }

    /// Those whose values a filter reads. Comparing a column with constants takes only a search of its dictionary.
    pub fn by_value(filter: &'a Filter) -> Self {
        let mut columns = Self::default();
        match filter {
            Filter::All(parts) | Filter::Any(parts) => parts.iter().for_each(|it| columns.extend(&Self::by_value(it))),
            Filter::Not(inner) => return Self::by_value(inner),
            Filter::In(Expr::Column(_), _) | Filter::Range(Expr::Column(_), ..) | Filter::IsNull(Expr::Column(_)) => {}
            _ => columns.add_filter(filter),
        }
        columns
    }

    pub fn add_filter(&mut self, filter: &'a Filter) {
        filter.for_each_input(&mut |input| self.add_input(input));
    }

    fn add_input(&mut self, input: &'a Expr) {
        match input {
            Expr::TimeFloor(grain) if self.grains.contains(&grain) => {}
            Expr::TimeFloor(grain) => {
                self.grains.push(grain);
                self.add_name(TIME);
            }
            _ => self.add(input.as_column().map_or(TIME, |column| &column.name)),
        }
    }

    /// Whether the times of a block with these bounds are read.
    pub fn reads_times(&self, bounds: (i64, i64)) -> bool {
        self.has_plain_time || !self.grains.iter().all(|grain| is_one_bucket(grain, bounds))
    }

    pub fn add(&mut self, name: &'a str) {
        self.has_plain_time |= name == TIME;
        self.add_name(name);
    }

    /// As [`Self::add`], without a change to [`Self::reads_times`].
    pub fn add_name(&mut self, name: &'a str) {
        if let Err(position) = self.names.binary_search(&name) {
            self.names.insert(position, name);
        }
    }

    pub fn extend(&mut self, other: &Self) {
        other.names.iter().for_each(|name| self.add_name(name));
        self.grains.extend_from_slice(&other.grains);
        self.has_plain_time |= other.has_plain_time;
        self.has_states |= other.has_states;
    }

    /// Their names in this section, which may lack some of them.
    pub fn names_in<'s>(&'s self, section: &'s Section) -> impl Iterator<Item = &'s str> {
        let of_summary = section.summary().map(|_| section.stored_names().filter(|name| self.has(name)));
        self.names.iter().copied().filter(|_| section.summary().is_none()).chain(of_summary.into_iter().flatten())
    }

    /// Those of the columns that have been opened in this section.
    pub fn open_in<'r, 's: 'r>(&'r self, section: &'s Section) -> impl Iterator<Item = &'s Column> {
        self.names_in(section).filter_map(|name| section.open_column(name))
    }

    pub fn has(&self, name: &str) -> bool {
        let is_named = |name: &str| self.names.binary_search(&name).is_ok();
        is_named(name) || self.has_states && (name == summary::ROWS || summary::state_of(name).is_some_and(is_named))
    }
}

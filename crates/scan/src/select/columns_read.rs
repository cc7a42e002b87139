//! Which of a section's columns a part of a scan reads.

use crate::summary;
use baton_segment::{Column, Section};
use baton_types::{
    TIME,
    scan::{Expr, Filter, Output},
};
use smallvec::SmallVec;

/// The names of some columns, in order.
#[derive(Default)]
pub(crate) struct ColumnsRead<'a> {
    names: SmallVec<[&'a str; 8]>,
    /// Whether the columns in which a summary keeps counts, and its aggregates of these columns, are read too.
    has_states: bool,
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

    pub fn add_filter(&mut self, filter: &'a Filter) {
        filter.for_each_input(&mut |input| self.add_input(input));
    }

    fn add_input(&mut self, input: &'a Expr) {
        self.add(input.as_column().map_or(TIME, |column| &column.name));
    }

    pub fn add(&mut self, name: &'a str) {
        if let Err(position) = self.names.binary_search(&name) {
            self.names.insert(position, name);
        }
    }

    pub fn extend(&mut self, other: &Self) {
        other.names.iter().for_each(|name| self.add(name));
        self.has_states |= other.has_states;
    }

    /// Those of the columns that have been opened in this section.
    pub fn open_in<'s>(&self, section: &'s Section) -> impl Iterator<Item = &'s Column> {
        let of_summary =
            section.summary().map(|_| section.columns().map(|(name, _)| name).filter(|name| self.has(name)));
        let named =
            self.names.iter().filter(|_| section.summary().is_none()).filter_map(|name| section.open_column(name));
        named.chain(of_summary.into_iter().flatten().filter_map(|name| section.open_column(name)))
    }

    pub fn has(&self, name: &str) -> bool {
        let is_named = |name: &str| self.names.binary_search(&name).is_ok();
        is_named(name) || self.has_states && (name == summary::ROWS || summary::state_of(name).is_some_and(is_named))
    }
}

//! What a table's rows, summaries and grants require of a change to its columns. See `baton_types::shaping` for the change.

use crate::{
    Catalog, Refusal, Table, TableOp,
    commit::{Step, require},
};
use baton_types::{
    Column, ColumnType, Format, TableSpec,
    scan::{Expr, Filter},
    shaping::DeclaredColumn,
};
use std::{collections::BTreeSet, sync::Arc};

/// Every long of a smaller magnitude is a double too.
const FIRST_INEXACT_DOUBLE: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

impl Catalog {
    /// A row filter that read a column which is no longer filled would find nulls in all new rows, and might show them.
    pub(crate) fn check_row_filters(&self, next: &TableSpec) -> Result<(), Refusal> {
        // A table's admin gets this refusal, and may learn neither the user nor the filter.
        require!(
            self.row_filters(&next.name).all(|filter| next.columns.are_current(&filter.columns())),
            Invalid,
            "columns: a user's row filter reads a column that this drops or widens; an admin of the cluster must first \
             revoke that grant, which `baton user list` shows"
        );
        Ok(())
    }

    /// The table's definition in which no column reads as both `5` and `5.0`. It is for the columns that
    /// [`Table::cast_in_steps`] had to leave. Their rolled-up days then answer only the text that `rows_gone` quotes.
    pub fn with_one_text_for_each_number(&self, table: &Table) -> Result<Arc<TableSpec>, Refusal> {
        let has_two_texts = |column: &DeclaredColumn| {
            let numbers =
                column.stored_as.iter().filter(|it| it.kind.is_number() && table.ranges.of(&it.name).is_some());
            column.kind == ColumnType::String && !column.cast_in_steps && numbers.count() == 2
        };
        // A grant keeps its expression, but its text would mean other rows when it is given again.
        for column in table.spec.columns.queryable().filter(|it| has_two_texts(it)) {
            let mut filtered = self.row_filters(&table.spec.name).flat_map(|filter| filter.columns());
            require!(
                !filtered.any(|it| column.stored_as.contains(it)),
                Stale,
                "{:?} reads as 5 in its oldest rows and as 5.0 in later ones, which cannot be mended while a row filter reads \
                 it; first revoke that grant, which `baton user list` shows, and afterwards give it with texts such as '5.0'",
                column.name
            );
        }
        Ok(table.spec.with_casts_in_steps(has_two_texts).map_or_else(|| table.spec.clone(), Arc::new))
    }
}

impl Table {
    /// Refuses a filter that was compiled before one of its columns was dropped or widened.
    pub(crate) fn require_current(&self, filter: &Filter) -> Result<(), Refusal> {
        let is_current = self.spec.columns.are_current(&filter.columns());
        require!(is_current, Stale, "a column of the condition has just been dropped or widened; send it again");
        Ok(())
    }

    /// Refuses to widen a column if that would change a value, or leave rolled-up days without an answer about it.
    pub(crate) fn check_widening(&self, next: &TableSpec) -> Result<(), Refusal> {
        for column in self.spec.columns.queryable() {
            let (name, stored) = (&column.name, column.stored_name());
            let Some(widened) = next.columns.owner_of(stored).filter(|it| it.kind != column.kind) else { continue };
            let is_exact = |(low, high): (f64, f64)| low.abs().max(high.abs()) < FIRST_INEXACT_DOUBLE;
            require!(
                widened.kind != ColumnType::Double || self.ranges.of(stored).is_none_or(is_exact),
                Invalid,
                "columns: {name:?} has had values too large for a double to hold exactly; widen it to a string instead"
            );
            require!(
                !self.is_rolled_up_by(column),
                Invalid,
                "columns: rolled-up days have {name:?} only in summaries, which cannot be widened; add a column instead"
            );
        }
        Ok(())
    }

    /// Whether a summary of the days that have lost their raw rows, or are about to, reads the column.
    fn is_rolled_up_by(&self, column: &DeclaredColumn) -> bool {
        self.closing.summaries().any(|kept| kept.definition.depends_on(column.stored_name()))
    }

    /// Gives one text to each number of the columns that an earlier release widened to a double and then to a string. Like a
    /// widening, this is not done to a column that rolled-up days use, or that is among the `filtered` of row filters.
    pub(crate) fn cast_in_steps(&mut self, filtered: &[Column], step: &mut Step) -> Result<(), Refusal> {
        let is_filtered = |column: &DeclaredColumn| column.stored_as.iter().any(|it| filtered.contains(it));
        match self.spec.with_casts_in_steps(|column| !self.is_rolled_up_by(column) && !is_filtered(column)) {
            Some(next) if step.format >= Format::V0_3_1 => self.perform(TableOp::Update(next.into()), step),
            _ => Ok(()),
        }
    }

    /// Refuses to begin rolling up by a widened column. Its key is computed from several stored columns, so no deletion
    /// could tell which cells it matches.
    pub(crate) fn check_widened_keys(&self, next: &TableSpec) -> Result<(), Refusal> {
        let widened_keys = |spec: &TableSpec| {
            let kept = spec.summaries.iter().filter(|_| spec.keep.raw.is_some());
            let definitions: Vec<_> = kept.filter_map(|it| it.definition(spec).ok().flatten()).collect();
            let declared: Vec<_> = definitions.iter().filter_map(|it| spec.columns.declared_summary(it)).collect();
            let keys = declared.iter().flat_map(|it| it.keys()).filter_map(Expr::as_column);
            let is_widened =
                |key: &&Column| spec.columns.find(&key.name).is_some_and(|it| it.stored_columns().len() > 1);
            keys.filter(is_widened).map(|key| key.name.clone()).collect::<BTreeSet<_>>()
        };
        match widened_keys(next).difference(&widened_keys(&self.spec)).next() {
            None => Ok(()),
            Some(name) => Err(Refusal::Invalid(format!(
                "summaries: {name:?} has been widened, so rolled-up days could not delete or forget rows by it; with \
                 keep.raw, group by a column that has never been widened"
            ))),
        }
    }

    /// The dropped columns that compaction leaves out. A column stays for as long as a summary, a sample or a deletion
    /// depends on it, since those must agree with the raw rows.
    pub fn purgeable_columns(&self) -> Vec<&Column> {
        let is_needed = |column: &Column| {
            let mut kept = self.physical.summaries_and_samples().chain(self.closing.summaries());
            self.physical.current_layout().1.has(&column.name)
                || kept.any(|it| it.definition.depends_on(&column.name))
                || self.tombstones.iter().any(|tombstone| tombstone.filter.columns().contains(&column))
        };
        self.spec.columns.dropped().iter().filter(|it| !is_needed(it)).collect()
    }
}

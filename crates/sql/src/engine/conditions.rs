//! Compiles a condition or a value over one table, outside any query.

use super::Engine;
use crate::{
    definitions::widened::judged_as_columns,
    parse,
    pushdown::{FormatGuard, format_of},
    typing::fine_times::spell_out_cuts,
};
use baton_types::{
    QueryError, TableSpec,
    scan::{Expr, Filter},
};
use std::sync::Arc;

impl Engine {
    /// Translates a trusted `WHERE` clause into a filter that a scan can evaluate. Conditions on time stay in the
    /// filter.
    pub fn filter(&self, text: &str, table: &TableSpec) -> Result<Filter, QueryError> {
        crate::run::workers::with_deep_stack(|| {
            for_table(table, || self.plans.planner.filter(text, table).map(|it| judged_as_columns(it, table)))
        })
    }

    /// [`Self::filter`] for a client's text, within the limits of a query.
    pub async fn untrusted_filter(&self, text: &str, table: &Arc<TableSpec>) -> Result<Filter, QueryError> {
        match &self.processes {
            Some(processes) => processes.filter(text, table).await,
            None => self.filter(text, table),
        }
    }

    /// [`Self::filter`] for a grant, whose condition may have claims. See [`crate::bind_claims`].
    pub fn row_filter(&self, text: &str, table: &TableSpec) -> Result<Filter, QueryError> {
        crate::run::workers::with_deep_stack(|| {
            for_table(table, || {
                crate::definitions::claims::compile(&self.plans.planner, text, table)
                    .map(|it| judged_as_columns(it, table))
            })
        })
    }

    /// [`Self::row_filter`] for a client's text, within the limits of a query.
    pub async fn untrusted_row_filter(&self, text: &str, table: &Arc<TableSpec>) -> Result<Filter, QueryError> {
        match &self.processes {
            Some(processes) => processes.row_filter(text, table).await,
            None => self.row_filter(text, table),
        }
    }

    /// An expression over one of the table's rows, as a scan would compute it.
    pub(crate) fn value(&self, text: &str, table: &TableSpec) -> Result<Expr, QueryError> {
        crate::run::workers::with_deep_stack(|| {
            for_table(table, || {
                let mut value = parse::expression(text)?;
                // A key or a version would see its field's finer digits through the cast alone.
                spell_out_cuts(&mut value);
                self.plans.planner.parsed_value(value, table)
            })
        })
    }

    /// [`Self::value`] for a client's text, within the limits of a query.
    pub(crate) async fn untrusted_value(&self, text: &str, table: &Arc<TableSpec>) -> Result<Expr, QueryError> {
        match &self.processes {
            Some(processes) => processes.value(text, table).await,
            None => self.value(text, table),
        }
    }
}

/// Compiles for the format of the table's cluster.
fn for_table<T>(table: &TableSpec, compile: impl FnOnce() -> T) -> T {
    let _format = FormatGuard::new(format_of(table));
    compile()
}

//! The steps of a deletion that its route and SQL's `DELETE` share.

use crate::{ApiError, Credential, Query, Service};
use arrow_array::{cast::AsArray, types::Int64Type};
use baton_broker::QueryOptions;
use baton_catalog::{Catalog, Table, check_stored_filter};
use baton_types::{
    Interval, Intervals, TableId, TableScan, Version,
    scan::{Filter, Scan},
};
use baton_wire::CallError;
use std::sync::Arc;

/// The commit makes the final checks. Making them early too lets a dry run report the refusal, and saves probing for a deletion that
/// would be refused. These hold for one that names columns to forget as well.
pub fn check_any(catalog: &Catalog, table: &Table, interval: Interval, filter: &Filter) -> Result<(), CallError> {
    catalog.require_own_rows(table)?;
    check_stored_filter(filter)?;
    Ok(table.require_time_for(interval)?)
}

/// The further checks for a deletion that must take its rows out of rolled-up days too.
pub fn check_rolled_up_days(table: &Table, interval: Interval, filter: &Filter) -> Result<(), CallError> {
    table.require_applicable(interval, filter)?;
    table.choices_lost_to(interval, filter, false)?;
    Ok(())
}

impl Service {
    /// Counts the table's stored rows in `time` that match `filter`. `sys.queries` lists that as `what`.
    pub(crate) async fn count_stored(
        &self,
        (by, what): (&Credential, &str),
        table: &Table,
        time: Intervals,
        filter: Filter,
    ) -> Result<i64, ApiError> {
        let scan = Arc::new(Scan::count(filter));
        let scan =
            &TableScan { table: table.spec.name.clone(), intervals: time, scan, stages: Vec::new(), planned: None };
        let mut query = Query::new(by, what);
        query.options.timeout = QueryOptions::LONGEST;
        query.options.is_of_stored_rows = true;
        // Its condition may name the very value that is about to be erased.
        query.options.is_logged = false;
        let counted = self.run(&query, |snapshot| async move { snapshot.scan(scan).await }).await?;
        Ok(counted.value.column(0).as_primitive::<Int64Type>().value(0))
    }

    /// The client need not wait for this, since the probe only saves later work.
    pub(crate) fn finish_probe_in_background(&self, table: TableId, deletion: Version) {
        let broker = self.broker.clone();
        tokio::spawn(async move { broker.finish_probe(table, deletion).await });
    }
}

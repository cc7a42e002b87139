//! What a broker does for materialized views, beside running their queries and telling [their age](crate::freshness).

use crate::{
    Broker, QueryOptions,
    system::{Columns, per_table},
};
use arrow_array::RecordBatch;
use baton_catalog::{Catalog, MaterializedView, Refresh, Table};
use baton_scan::summary;
use baton_types::{
    Interval, Intervals, QueryError, Snapshot, TableScan,
    scan::{Filter, Scan},
};
use std::sync::Arc;

/// Whether the scan can still be answered once `keep.raw` has rolled up the table's days.
pub fn outlasts_roll_up(table: &Table, scan: &TableScan) -> bool {
    let hours = baton_catalog::Closing::LEVELS[0];
    let answers = |it: &Arc<_>| table.declares(it) && summary::answers(it, &scan.scan);
    let day = Interval::new(0, baton_types::time::DAY);
    table.spec.keep.raw.is_none()
        || table.kept_summaries().iter().any(answers) && baton_catalog::has_buckets_made_of(&scan.scan, hours, day)
}

impl Broker {
    /// Waits as a query of these tables would until they meet its `max_lag`, and reads no rows.
    pub async fn await_freshness(self: &Arc<Self>, tables: &[String], options: QueryOptions) -> Result<(), QueryError> {
        let wait = async |snapshot: Arc<dyn Snapshot>| {
            for table in tables.iter().cloned() {
                let (intervals, scan) = (Intervals::all(), Arc::new(Scan::count(Filter::TRUE)));
                snapshot.scan(&TableScan { table, intervals, scan, stages: Vec::new(), planned: None }).await?;
            }
            Ok(())
        };
        self.query(QueryOptions { only_waits: true, is_logged: false, ..options }, wait).await.map(drop)
    }
}

/// `sys.materialized_views`. `catalog` lacks the tables that its reader may not read whole. Such a reader is told nothing that
/// depends on their rows or names them.
pub(crate) fn table(catalog: &Catalog) -> RecordBatch {
    type Row<'a> = (&'a Table, (&'a MaterializedView, &'a Refresh));
    let rows: Columns<Row> = per_table(catalog, |table| {
        catalog.materialized_view(table.id).and_then(|view| Some((&**view, view.last_refresh.as_deref()?)))
    });
    let is_open = |view: &MaterializedView| view.sources().all(|id| catalog.tables.contains_key(&id));
    let offsets = |refresh: &Refresh| {
        let sources = refresh.basis.sources.iter();
        let named = sources.filter_map(|(id, source)| Some((catalog.tables.get(id)?.spec.name.clone(), &source.fence)));
        serde_json::to_string(&named.collect::<std::collections::BTreeMap<_, _>>()).ok()
    };
    rows.long("version", |(_, (_, refresh))| refresh.basis.read_at.0)
        .flag("is_level", |(_, (view, _))| is_open(view) && catalog.is_level(view))
        .time("refreshed_at", |(_, (view, _))| view.refreshed_at)
        .interval(|(_, (_, refresh))| if refresh.time.is_empty() { Interval::new(0, 0) } else { refresh.time.hull() })
        .long("computed_ms", |(_, (_, refresh))| refresh.time.length() as u64)
        .long("rows", |(_, (_, refresh))| refresh.rows)
        .text("offsets", |(_, (_, refresh))| offsets(refresh))
        .text("error", |(_, (view, _))| view.failure.clone().filter(|_| is_open(view)).map(|(_, reason)| reason))
        .text("every", |(_, (view, _))| view.definition.every.to_string())
        .text("lookback", |(_, (view, _))| view.definition.lookback.to_string())
        .text("query", |(_, (view, _))| is_open(view).then(|| view.definition.query.sql.clone()))
        .done()
}

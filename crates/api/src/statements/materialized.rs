//! `CREATE MATERIALIZED VIEW` and `REFRESH MATERIALIZED VIEW`.

use super::{Changed, Prepared, Statement, columns, invalid, syntax::ViewOptions, write::OpenLoad};
use crate::{ApiError, Caller, Code, refresh};
use baton_broker::QueryOptions;
use baton_catalog::{Catalog, Op, Table, ViewDefinition, ViewOp};
use baton_sql::Inspection;
use baton_types::{Env, Format, QueryId, SystemEnv, TableId};
use baton_wire::CallError;
use std::time::Duration;
use tokio::time::sleep;

/// How often `REFRESH` looks whether the refresh that it waits for has ended.
const REFRESH_CHECK_INTERVAL: Duration = Duration::from_millis(50);

impl Statement<'_> {
    pub(super) async fn create_materialized_view(
        &self,
        caller: &Caller,
        &ViewOptions { every, lookback }: &ViewOptions,
    ) -> Result<Prepared, ApiError> {
        let Self { service, change, query, .. } = self;
        if caller.catalog.format < Format::V0_5 {
            return Err(Code::Unsupported.because("materialized views work only after `baton upgrade finish`"));
        }
        caller.catalog.require_free_name(&change.name).map_err(CallError::from)?;
        let view = self.view(caller.catalog.format).await?;
        self.refuse_intervals(&view.columns).await?;
        let spec =
            service.engine.compile_formulas_after(columns::new_table(&change.name, &view.columns)?, None).await?;
        let (zone, is_druids) = (query.time_zone, query.dialect.is_druids);
        let definition = ViewDefinition { query: view, zone, is_druids, every, lookback };

        let options = baton_sql::Options { dialect: query.dialect, ..refresh::options(&definition) };
        let inspect = |snapshot| service.engine.inspect(&definition.query.sql, &[], options, snapshot);
        let inspection = service.run(query, inspect).await?.value;
        refresh::require_repeatable(&inspection)?;
        require_lasting_rows(&inspection, &caller.catalog)?;
        let sources = inspection.scans.iter().filter_map(|scan| caller.catalog.table(&scan.table));
        self.await_streams(&caller.catalog, sources.map(|table| table.id)).await?;

        let (spec, definition, statement) = (spec.into(), definition.into(), service.registry.insert_of(query));
        let load = self.begin_load(|load| Op::View(ViewOp::Create { spec, definition, load, statement })).await?;
        let (finish, rows) = refresh::compute(service, &load).await?;
        Ok(Prepared { op: Some(finish), changed: Changed { rows, ..Changed::default() }, load: Some(load) })
    }

    /// Waits until the view has all that its tables had when the statement came. The views below it go first.
    pub(super) async fn refresh(&self, caller: &Caller, table: &Table) -> Result<Prepared, ApiError> {
        let below = caller.catalog.materialized_view(table.id).map(|view| caller.catalog.tables_below(view));
        let tables: Vec<_> = below.into_iter().flatten().chain([table.id]).collect();
        // An error can quote a name or a row of the tables below.
        let may_know_why = caller.reads_everything();
        let concealed = |error: ApiError| match error.code {
            _ if may_know_why => error,
            code => code.because("the view could not be refreshed; an admin of the cluster is told why"),
        };
        self.await_streams(&caller.catalog, tables.iter().copied()).await.map_err(concealed)?;
        let mut rows = 0;
        for id in tables.into_iter().filter(|id| caller.catalog.materialized_view(*id).is_some()) {
            rows = self.make_level(id).await.map_err(concealed)?;
        }
        Ok(Prepared { op: None, changed: Changed { rows, has_no_effect: true, ..Changed::default() }, load: None })
    }

    /// Returns how many rows it has written.
    async fn make_level(&self, id: TableId) -> Result<u64, ApiError> {
        let mut catalog = self.service.broker.head().await?;
        let wanted = catalog.version;
        loop {
            let view =
                catalog.materialized_view(id).ok_or_else(|| Code::NotFound.because("the view has been dropped"))?;
            if catalog.is_level(view) || view.basis().is_some_and(|basis| basis.read_at >= wanted) {
                return Ok(0);
            }
            if catalog.tables[&id].loads.is_empty()
                && let Some(load) = OpenLoad::begin_refresh(self.service, &self.query, id).await?
            {
                return refresh::run(self.service, load).await;
            }
            sleep(REFRESH_CHECK_INTERVAL).await;
            catalog = self.service.broker.current().await?;
        }
    }

    /// Waits a moment for these tables to save what their logs have. It fails only if the statement has a limit on the lag.
    async fn await_streams(&self, catalog: &Catalog, tables: impl Iterator<Item = TableId>) -> Result<(), ApiError> {
        let streams = tables.filter(|id| catalog.materialized_view(*id).is_none());
        let names: Vec<_> = streams.filter_map(|id| Some(catalog.tables.get(&id)?.spec.name.clone())).collect();
        let limit = self.query.options.max_lag;
        let options =
            QueryOptions { max_lag: limit.or(Some(Duration::ZERO)), ..QueryOptions::new(QueryId(SystemEnv.random())) };
        match self.service.broker.await_freshness(&names, options).await {
            Err(error) if limit.is_some() => Err(error.into()),
            _ => Ok(()),
        }
    }
}

/// Refuses a query that will fail once `keep.raw` has rolled up a table's days. The view could then take no change there.
fn require_lasting_rows(inspection: &Inspection, catalog: &Catalog) -> Result<(), ApiError> {
    let needs_raw_rows = |scan: &&baton_types::TableScan| {
        catalog.table(&scan.table).is_some_and(|table| !baton_broker::outlasts_roll_up(table, scan))
    };
    let Some(scan) = inspection.scans.iter().find(needs_raw_rows) else { return Ok(()) };
    Err(invalid(format!(
        "the view could not be kept right, since keep.raw deletes the rows of {} and no summary that it declares answers the \
         query; declare one, or copy the rows with INSERT",
        scan.table
    )))
}

//! Tells what a query would read, without running it. `DELETE` and `REPLACE` learn from that which rows a condition means, and
//! a materialized view which of its rows a change can reach.

use super::{Attempt, has_placeholders, sources};
use crate::{
    Engine, Options, Parameter, Statement,
    definitions::widened::judged_as_columns,
    estimate::marks,
    parse::{
        self, bounds,
        shape::{Argument, Shape},
    },
    plan::cache::PlanCache,
    resolve::catalog::SourceKind,
};
use baton_types::{Intervals, QueryError, Snapshot, TableScan, scan::Filter};
use datafusion::{error::Result, logical_expr::Expr};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// What the plan of a query shows.
#[derive(Debug, Serialize, Deserialize)]
pub struct Inspection {
    /// The answer depends on no row of a user's table that these do not select.
    pub scans: Vec<TableScan>,
    /// Set if the result has one row for each row of one table that lies in this time and passes this filter.
    pub selection: Option<(Intervals, Filter)>,
    pub variation: Option<Variation>,
}

/// Why two runs of a query on the same rows can give different answers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Variation {
    #[error("it depends on the current time")]
    Now,
    #[error("it calls a function that gives another value each time")]
    Volatile,
    #[error("it reads a system table")]
    SystemTable,
    #[error("it allows an estimate")]
    Estimate,
}

impl PlanCache {
    fn inspect(&self, statement: &Statement, snapshot: &dyn Snapshot) -> Result<Inspection> {
        let bound = self.plan_uncached(statement, Attempt::Shortcuts, snapshot)?;
        let selection = match &bound.scans[..] {
            [] => Some((Intervals::default(), Filter::FALSE)),
            [Some(scan)] if bound.plan.is_projection && scan.is_plain_rows() => snapshot
                .table(&scan.table)
                .map(|table| (scan.intervals.clone(), judged_as_columns(scan.scan.filter.clone(), &table))),
            _ => None,
        };
        let scans = bound.scans.into_iter().flatten().collect();
        Ok(Inspection { scans, selection, variation: self.variation(statement, snapshot)? })
    }

    /// It looks at the plan before that is optimized, while the current time is still a placeholder.
    fn variation(&self, statement: &Statement, snapshot: &dyn Snapshot) -> Result<Option<Variation>> {
        let Statement { sql, parameters, options } = statement;
        let query = Shape {
            text: sql.to_string(),
            parameters: parameters.iter().cloned().map(Argument::Known).collect(),
            zone: options.time_zone,
            allows_estimate: false,
            row_limit: None,
            dialect: options.dialect,
            join_rewrites: false,
        };
        let _format = crate::pushdown::FormatGuard::new(snapshot.format());
        let resolve = |parsed: parse::Parsed| self.planner.resolve_parsed(parsed, &query, None, snapshot);
        let plan = super::parse_and(sql, false, resolve)?.logical;
        let mut is_volatile = false;
        bounds::for_each_term(&plan, |term| is_volatile |= Expr::is_volatile_node(term))?;
        let reads_system = sources(&plan)?.iter().any(|source| !matches!(source.origin, SourceKind::Table(_)));
        let found = [
            (has_placeholders(&plan)?, Variation::Now),
            (is_volatile, Variation::Volatile),
            (reads_system, Variation::SystemTable),
            (marks::are_in(&plan)?, Variation::Estimate),
        ];
        Ok(found.into_iter().find_map(|(applies, variation)| applies.then_some(variation)))
    }
}

impl Engine {
    /// Plans a query, within the limits of one, and reads no rows.
    pub async fn inspect(
        &self,
        sql: &str,
        parameters: &[Parameter],
        options: Options,
        snapshot: Arc<dyn Snapshot>,
    ) -> Result<Inspection, QueryError> {
        let statement = Statement::new(sql, parameters, options, snapshot.format());
        if let Some(processes) = &self.processes {
            return processes.inspect(&statement, &snapshot).await;
        }
        let (plans, statement) = (self.plans.clone(), statement.to_static());
        self.workers.plan(move || plans.inspect(&statement, &*snapshot)).await
    }
}

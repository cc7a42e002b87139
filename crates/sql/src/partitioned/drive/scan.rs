//! Reads the sources of an outline: the small ones as any query does, and the large ones into partitions.

use super::{
    Demand, Driver, Result, Stop,
    estimate::{Estimate, GROUPS_PER_ROW},
    flow::Flow,
};
use crate::{
    execute,
    partitioned::{Cut, gate::count, outline::Operator},
};
use baton_types::{
    QueryError, TIME, TableScan,
    scan::{Expr, Function, Output},
    shuffle::{Split, StageRows},
};
use datafusion::arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt, stream};

/// Rows that a broker has read go to each server with its request, so only this many bytes of them do.
const MAX_INLINE_BYTES: usize = 4 << 20;
/// A scan of more rows than this would mostly pass that limit.
const MAX_INLINE_ROWS: u64 = 1 << 15;
const CONCURRENT_SCANS: usize = 4;
/// Grouping below a join pays only if a group has at least this many rows.
const LEAST_GROUP_ROWS: u64 = 8;

/// What is known of a source before any stage runs.
pub struct Source {
    pub estimate: Estimate,
    columns: usize,
    /// All its rows, if they are few.
    inline: Option<StageRows>,
}

impl Driver<'_> {
    /// Has an entry for each node.
    pub(super) async fn survey(&self) -> std::result::Result<Vec<Option<Source>>, Stop> {
        let survey = async |operator: &Operator| match operator {
            Operator::Scan { scan, is_below_joins } => self.survey_scan(scan, *is_below_joins).await.map(Some),
            Operator::SystemTable(name) => Ok(Some(self.inline(&self.snapshot.system_table(name).await?, 1.0)?)),
            _ => Ok(None),
        };
        let surveys: Vec<_> = self.outline.nodes.iter().map(|node| survey(&node.operator)).collect();
        stream::iter(surveys).buffered(CONCURRENT_SCANS).try_collect().await
    }

    fn inline(&self, rows: &RecordBatch, share: f64) -> Result<Source> {
        let estimate = Estimate { rows: rows.num_rows() as f64, share };
        Ok(Source { estimate, columns: rows.num_columns(), inline: Some(self.stages.inline(rows)?) })
    }

    async fn survey_scan(&self, scan: &TableScan, is_below_joins: bool) -> std::result::Result<Source, Stop> {
        let all = self.snapshot.rough_rows(&scan.table);
        let selected = count(scan, vec![Function::Rows], self.snapshot).await.map(|counts| counts[0]);
        let share = selected.zip(all).map_or(1.0, |(selected, all)| (selected as f64 / all as f64).min(1.0));
        if !scan.is_plain_rows() && !scan.is_divisible() {
            return Ok(self.inline(&self.snapshot.scan(scan).await?, share)?);
        }
        let rows = selected.or(all).unwrap_or(0);
        if !self.is_costly && (scan.is_divisible() || rows <= MAX_INLINE_ROWS) {
            match self.snapshot.scan_if_few_groups(scan).await {
                Ok(Some(rows)) if execute::bytes(&rows) <= MAX_INLINE_BYTES => return Ok(self.inline(&rows, share)?),
                Ok(_) | Err(QueryError::TooLarge(_)) => {}
                Err(error) => return Err(error.into()),
            }
            if is_below_joins && self.is_grouping_futile(scan, rows).await {
                return Err(Stop::GroupingIsFutile);
            }
        }
        let rows = rows as f64 * if scan.is_divisible() { GROUPS_PER_ROW } else { 1.0 };
        Ok(Source { estimate: Estimate { rows, share }, columns: scan.last().kinds().len(), inline: None })
    }

    async fn is_grouping_futile(&self, scan: &TableScan, rows: u64) -> bool {
        let Output::Groups { keys, .. } = &scan.scan.output else { return false };
        if self.snapshot.table(&scan.table).is_none_or(|table| table.keep.raw.is_some()) {
            return false;
        }
        if keys.iter().any(|key| matches!(key, Expr::Column(column) if column.name == TIME)) {
            return true;
        }
        let values = count(scan, keys.iter().cloned().map(Function::ApproxDistinct).collect(), self.snapshot).await;
        values.is_some_and(|values| values.into_iter().fold(LEAST_GROUP_ROWS, u64::saturating_mul) > rows)
    }

    pub(super) async fn source(&self, number: usize, demand: Demand) -> Result<Flow> {
        let Source { columns, inline, estimate } = self.sources[number].as_ref().expect("every source was surveyed");
        let cut = Cut::Above(number);
        let flow = match (inline, &self.outline.nodes[number].operator) {
            (Some(rows), _) => Flow::of_partitions(cut, rows.clone(), Split::default()).into_single(),
            (None, Operator::Scan { scan, .. }) => {
                let demand = demand.through(&Vec::from_iter((0..*columns).map(Some)));
                let (mut scan, mut partners, split) = (scan.clone(), Vec::new(), Split::by(&demand.keys));
                for narrowing in &demand.narrowings {
                    narrowing.apply(self.stages, (&mut scan, estimate.rows), &mut partners).await?;
                }
                let rows = self.snapshot.scan_into_partitions(&scan, partners, split).await?;
                if self.outline.explanation.is_some() {
                    self.note_stage(&format!("a scan of {}", scan.table), &rows);
                    self.history.lock().extend(self.snapshot.explain(&scan).iter().map(|line| format!("  {line}")));
                }
                Flow::of_partitions(cut, rows, split)
            }
            (None, _) => unreachable!("only a scan is read into partitions"),
        };
        Ok(flow.with_width(*columns))
    }
}

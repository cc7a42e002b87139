//! Finds the exact `MIN` and `MAX` of an estimate's groups without reading most rows. See journal/analysts-on-a-cluster.md.
//!
//! The sample gives each group a value that some row has. Only a row beyond that value can change it, and a scan for rows beyond
//! a threshold skips the blocks that have none. Invariant: once all rows beyond a threshold have been read, a group whose value
//! has reached the threshold has its exact value. So how thresholds are chosen decides only what that costs.

use super::{finish::join, reading::Reading};
use crate::{error::classify, pushdown::template, typing::values};
use baton_types::{
    ColumnType, QueryError, Snapshot, TableScan, Value,
    scan::{Aggregate, Expr, Filter, Function, Output},
};
use datafusion::{
    arrow::{
        array::{ArrayRef, RecordBatch},
        datatypes::Int64Type,
    },
    common::{ScalarValue, cast::as_primitive_array},
    error::Result,
};
use std::{
    cmp::Ordering,
    collections::BTreeSet,
    ops::Bound::{Excluded, Included, Unbounded},
};

/// Among more groups than this, some are so small that their thresholds would spare nothing.
const MAX_GROUPS: usize = 4_096;
/// The first threshold should leave about so many rows of the smallest group beyond it.
const ROWS_OF_SMALLEST_GROUP: f64 = 8.0;
/// The first threshold leaves so many further groups' values beyond it, since the very best value varies most by chance.
const SPARE_RANKS: usize = 1;

/// The exact extremes of an estimate. Each `usize` is the index of a column in the joined results of the estimate's scans.
pub struct Extremes {
    /// The scan that gives them without any threshold. Its aggregates are the texts of its keys, and then the extremes.
    pub whole: TableScan,
    /// The same scan, of only the time that summaries do not answer.
    pub rest: TableScan,
    /// Where the same aggregates begin, in each scan that has read some of the rows.
    pub seeds: Vec<usize>,
    /// The number of each group's rows in the sample.
    pub sampled_rows: usize,
    /// How many rows a sampled one stands for.
    pub one_in: f64,
}

/// The column whose extreme this is, and how a better value compares with a worse. `None` if blocks' bounds cannot prune for it.
pub fn extreme_of(aggregate: &Aggregate) -> Option<(&Expr, Ordering)> {
    let (value, better) = match &aggregate.function {
        Function::Min(value) => (value, Ordering::Less),
        Function::Max(value) => (value, Ordering::Greater),
        _ => return None,
    };
    let kind = value.as_column()?.kind;
    (kind.is_number() || kind == ColumnType::Timestamp).then_some((value, better))
}

/// What is known of one extreme.
struct Search<'a> {
    value: &'a Expr,
    better: Ordering,
    /// For each group, the best value so far.
    best: Vec<ScalarValue>,
    /// The groups that may still have a better one.
    open: Vec<usize>,
}

impl Search<'_> {
    /// Null is worse than any value.
    fn compare(&self, left: &ScalarValue, right: &ScalarValue) -> Ordering {
        match (left.is_null(), right.is_null(), left.partial_cmp(right).expect("they are of one type")) {
            (false, false, order) if self.better == Ordering::Less => order.reverse(),
            (false, false, order) => order,
            (left_is_null, right_is_null, _) => right_is_null.cmp(&left_is_null),
        }
    }

    fn take_in(&mut self, column: &ArrayRef) -> Result<()> {
        for group in 0..self.best.len() {
            let found = ScalarValue::try_from_array(column, group)?;
            if self.compare(&found, &self.best[group]).is_gt() {
                self.best[group] = found;
            }
        }
        Ok(())
    }

    /// The value that so many of the open groups' values are better than, or else their worst.
    fn threshold(&self, rank: usize) -> Option<ScalarValue> {
        let mut values: Vec<_> = self.open.iter().map(|group| &self.best[*group]).collect();
        values.sort_by(|left, right| self.compare(right, left));
        values.get(rank).or(values.last()).copied().cloned()
    }

    /// Holds for the rows that are beyond the threshold, among those that pass `filter`.
    fn beyond(&self, threshold: &ScalarValue, filter: &Filter) -> Filter {
        let Some(bound) = values::value(threshold).filter(|it| *it != Value::Null) else {
            return template::not_null(self.value);
        };
        // Pruning takes each condition by itself, so it would not see that no long is both above 57 and below 58.
        let not_beyond = match bound {
            Value::Long(long) if let Some(next) = long.checked_add(self.better as i64) => Excluded(Value::Long(next)),
            _ => Included(bound.clone()),
        };
        let (beyond, within) = match self.better {
            Ordering::Less => ((Unbounded, Excluded(bound)), (not_beyond, Unbounded)),
            _ => ((Excluded(bound), Unbounded), (Unbounded, not_beyond)),
        };
        let range = |(from, to)| Filter::Range(self.value.clone(), from, to);
        if filter.implies(&range(within)) { template::constant(false) } else { range(beyond) }
    }

    /// Notes that the open groups' rows beyond the threshold have been taken in.
    fn close_at(&mut self, threshold: &ScalarValue) {
        let open = std::mem::take(&mut self.open);
        self.open = open.into_iter().filter(|group| self.compare(&self.best[*group], threshold).is_lt()).collect();
    }
}

impl Extremes {
    /// The exact extremes of at least the groups that are in `results`, with the columns of [`Self::whole`].
    pub async fn find(
        &self,
        reading: &Reading,
        results: &[RecordBatch],
        snapshot: &dyn Snapshot,
    ) -> Result<RecordBatch, QueryError> {
        if results.iter().all(|rows| rows.num_rows() <= MAX_GROUPS) {
            match self.search(reading, results, snapshot).await {
                // Summaries may have the extremes of those rows.
                Err(QueryError::RowsGone(_)) => {}
                found => return found,
            }
        }
        snapshot.scan(&self.whole).await
    }

    async fn search(
        &self,
        reading: &Reading,
        results: &[RecordBatch],
        snapshot: &dyn Snapshot,
    ) -> Result<RecordBatch, QueryError> {
        let (keys, shared) = (reading.query.keys.len(), reading.query.shared_columns());
        let (found, schema) = (join(results, keys, shared).map_err(classify)?, self.whole.scan.schema().into());
        if found[0].is_empty() {
            return Ok(RecordBatch::new_empty(schema));
        }
        let mut searches = self.seeded(&found, shared - keys).map_err(classify)?;
        let mut known = self.batch(&found[..shared], &searches).map_err(classify)?;
        // The second scan goes by the worst value of all that are open, and so leaves none.
        for rank in [self.first_rank(&found).map_err(classify)?, usize::MAX] {
            let thresholds: Vec<_> = searches.iter().map(|search| search.threshold(rank)).collect();
            if let Some(scan) = self.scan_beyond(&searches, &thresholds, &found[..keys]) {
                // The known groups come first in the join, and the columns of this scan last.
                let joined = join(&[known, snapshot.scan(&scan).await?], keys, shared).map_err(classify)?;
                let columns = &joined[joined.len() - searches.len()..];
                searches.iter_mut().zip(columns).try_for_each(|(it, column)| it.take_in(column)).map_err(classify)?;
                known = self.batch(&found[..shared], &searches).map_err(classify)?;
            }
            for (search, threshold) in searches.iter_mut().zip(&thresholds) {
                threshold.iter().for_each(|threshold| search.close_at(threshold));
            }
        }
        assert!(searches.iter().all(|search| search.open.is_empty()), "the last threshold is the worst value");
        Ok(known)
    }

    fn seeded(&self, found: &[ArrayRef], key_texts: usize) -> Result<Vec<Search<'_>>> {
        let Output::Groups { aggregates, .. } = &self.whole.scan.output else { unreachable!("it has extremes") };
        let groups = found[0].len();
        let search = |(position, aggregate): (usize, _)| {
            let (value, better) = extreme_of(aggregate).expect("it has no other aggregates");
            let null = ScalarValue::try_from(found[self.seeds[0] + position].data_type())?;
            let mut search = Search { value, better, best: vec![null; groups], open: (0..groups).collect() };
            self.seeds.iter().try_for_each(|first| search.take_in(&found[first + position]))?;
            Ok(search)
        };
        aggregates[key_texts..].iter().enumerate().map(search).collect()
    }

    fn batch(&self, shared: &[ArrayRef], searches: &[Search]) -> Result<RecordBatch> {
        let extremes = searches.iter().map(|search| ScalarValue::iter_to_array(search.best.iter().cloned()));
        let columns = shared.iter().cloned().map(Ok).chain(extremes).collect::<Result<_>>()?;
        Ok(RecordBatch::try_new(self.whole.scan.schema().into(), columns)?)
    }

    /// The rank of the first threshold among the groups' values. If the groups are alike but for their sizes, then each sampled
    /// row beyond the threshold stands for `one_in` rows, of which the smallest group has its share.
    fn first_rank(&self, found: &[ArrayRef]) -> Result<usize> {
        let sizes = as_primitive_array::<Int64Type>(&found[self.sampled_rows])?.iter().flatten();
        let (all, smallest) = sizes.fold((0, i64::MAX), |(all, smallest), rows| (all + rows, smallest.min(rows)));
        Ok(SPARE_RANKS + (ROWS_OF_SMALLEST_GROUP * all as f64 / (smallest.max(1) as f64 * self.one_in)) as usize)
    }

    /// The scan of the open groups' rows beyond the thresholds, unless there can be none.
    fn scan_beyond(
        &self,
        searches: &[Search],
        thresholds: &[Option<ScalarValue>],
        keys: &[ArrayRef],
    ) -> Option<TableScan> {
        let filter = &self.rest.scan.filter;
        let beyond = searches.iter().zip(thresholds).filter_map(|(it, bound)| Some(it.beyond(bound.as_ref()?, filter)));
        let beyond = Some(template::any(beyond)).filter(|it| *it != template::constant(false))?;
        let Output::Groups { keys: grouped_by, .. } = &self.rest.scan.output else { unreachable!("it has extremes") };
        let open = BTreeSet::from_iter(searches.iter().flat_map(|search| &search.open));
        let of_open_groups = |(key, column): (&Expr, &ArrayRef)| {
            key.as_column()
                .filter(|it| open.len() < column.len() && matches!(it.kind, ColumnType::Long | ColumnType::String))?;
            let value = |group: &&usize| values::value(&ScalarValue::try_from_array(column, **group).ok()?);
            let values: Vec<_> = open.iter().map(value).collect::<Option<_>>()?;
            (!values.contains(&Value::Null)).then(|| template::one_of(key.clone(), values))
        };
        let conditions = grouped_by.iter().zip(keys).filter_map(of_open_groups);
        let mut scan = self.rest.clone();
        scan.for_stored_values().filter = template::all([filter.clone(), beyond].into_iter().chain(conditions));
        Some(scan)
    }
}

//! Decides whether a query is estimated, and which scans it then takes.
//!
//! The decision follows from the query and the pinned version alone, so every broker and every retry makes the same.

use super::{
    SampleRead,
    estimator::{Estimator, Estimators, SampleScan, totals_of},
    extremes::{Extremes, extreme_of},
    query::{Estimable, Obstacle},
};
use crate::{plan::cache::BoundPlan, pushdown::template};
use baton_types::{
    DRAW, EstimateBasis, QueryError, Snapshot, TableScan,
    sample::{Need, Sampling},
    scan::{Aggregate, Filter, Function, Order, Output, Scan, Top},
};
use datafusion::{common::tree_node::TreeNodeRecursion, logical_expr::LogicalPlan};
use std::sync::Arc;

pub enum Decision {
    /// The exact answer is within the budget.
    Exact,
    /// The exact answer is computed whatever it costs, because an obstacle rules out an estimate.
    NotEstimated(Obstacle),
    Estimated(Arc<Reading>),
}

/// The scans of an estimate: one for each kind of sample, and those for what is computed exactly beside them.
pub struct Reading {
    pub query: Arc<Estimable>,
    pub row_budget: u64,
    /// The scans, each with its sample if it reads one. All start with the same [`Estimable::shared_columns`]. Their
    /// results are joined on the keys, with the other aggregates in this order.
    pub scans: Vec<(TableScan, Option<SampleRead>)>,
    /// Set if `MIN` or `MAX` are to be found after those scans. Their result is joined last.
    pub extremes: Option<Extremes>,
    pub estimators: Estimators,
    /// Whether every group is known, because one of the scans reads all rows.
    pub sees_all_groups: bool,
}

impl Reading {
    /// The column that the first aggregate of a further scan would have in the joined results.
    fn next_column(&self) -> usize {
        let shared = self.query.shared_columns();
        shared + self.scans.iter().map(|(scan, _)| scan.scan.kinds().len() - shared).sum::<usize>()
    }
}

/// Decides between the exact answer and an estimate. `row_limit` is the row budget, if the request set one. A query
/// that is over that budget and cannot be estimated is then an error.
pub async fn decide(
    exact: &BoundPlan,
    row_limit: Option<u64>,
    snapshot: &dyn Snapshot,
) -> Result<Decision, QueryError> {
    let Some(query) = &exact.plan.estimable else { return Ok(Decision::Exact) };
    for scan in exact.scans.iter().flatten() {
        let is_small = |limit| row_limit.is_none_or(|budget| limit <= budget);
        let has_first_rows =
            scan.scan.top.as_ref().is_some_and(|top| top.order.is_empty() && top.limit.is_some_and(is_small));
        if matches!(scan.scan.output, Output::Rows(_)) && (has_first_rows || only_lists_rows(&exact.plan.logical)) {
            continue;
        }
        let Some(basis) = snapshot.estimate_basis(&scan.table) else {
            return Ok(Decision::NotEstimated(Obstacle::RowFilter));
        };
        let row_budget = row_limit.unwrap_or(basis.default_rows);
        let sets = query.as_ref().map(|query| AggregateSet::all_of(query)).unwrap_or_default();
        let need = if let [only] = &sets[..] { only.need_or_rows() } else { &Need::Rows };
        let Some(sampling) = snapshot.sampling(scan, need, row_budget).await? else { continue };
        let mut reads_draws = false;
        scan.scan.for_each_input(&mut |input| reads_draws |= input.as_column().is_some_and(|it| it.name == DRAW));
        let reading = match query {
            Ok(_) if reads_draws => Err(Obstacle::Draws),
            Ok(_) if matches!(scan.scan.output, Output::Rows(_)) => Err(Obstacle::Grouping),
            Ok(query) => {
                let chooser =
                    Chooser { query, exact: scan, basis, row_budget, is_strict: row_limit.is_some(), snapshot };
                chooser.reading(&sets, sampling).await?
            }
            Err(obstacle) => Err(*obstacle),
        };
        return match (reading, row_limit) {
            (Ok(reading), _) => Ok(Decision::Estimated(Arc::new(reading))),
            (Err(obstacle), None) => Ok(Decision::NotEstimated(obstacle)),
            (Err(obstacle), Some(rows)) => Err(QueryError::NotEstimable(format!(
                "{obstacle}. The exact answer reads more than the {rows} rows of estimate_rows: raise that, or leave it out"
            ))),
        };
    }
    Ok(Decision::Exact)
}

/// Whether the plan returns its scans' rows without combining them.
fn only_lists_rows(plan: &LogicalPlan) -> bool {
    use LogicalPlan::{Aggregate, Distinct, Join, Subquery, Window};
    let find = |node: &LogicalPlan| match node {
        Aggregate(_) | Distinct(_) | Join(_) | Subquery(_) | Window(_) => Ok(TreeNodeRecursion::Stop),
        _ => Ok(TreeNodeRecursion::Continue),
    };
    plan.apply_with_subqueries(find).is_ok_and(|end| end != TreeNodeRecursion::Stop)
}

/// Those of a query's aggregates that need the same kind of sample, or that cannot be estimated from any.
struct AggregateSet<'a> {
    need: Result<&'a Need, Obstacle>,
    /// The aggregates, each with its index among all of the query's.
    aggregates: Vec<(usize, &'a Aggregate)>,
}

impl<'a> AggregateSet<'a> {
    /// Divides the query's aggregates into sets. The set that must be exact comes first, since it may rule an estimate
    /// out.
    fn all_of(query: &'a Estimable) -> Vec<Self> {
        let mut sets = Vec::<Self>::new();
        let all = query.aggregates.iter().enumerate();
        for (place, (aggregate, need)) in all.filter(|(place, _)| !query.key_texts.contains(place)) {
            let need = need.as_ref().map_err(|obstacle| *obstacle);
            match sets.iter_mut().find(|set| set.need.ok() == need.ok()) {
                Some(set) => set.aggregates.push((place, aggregate)),
                None => sets.push(Self { need, aggregates: vec![(place, aggregate)] }),
            }
        }
        sets.sort_by_key(|set| set.need.is_ok());
        sets
    }

    fn need_or_rows(&self) -> &'a Need {
        self.need.unwrap_or(&Need::Rows)
    }
}

/// Chooses the scans of one estimate.
struct Chooser<'a> {
    query: &'a Arc<Estimable>,
    /// The scan of the exact answer. Every scan of the estimate has its filter, and all or some of its intervals.
    exact: &'a TableScan,
    basis: EstimateBasis,
    row_budget: u64,
    /// Whether the request has set the budget, and so would rather fail than go beyond it.
    is_strict: bool,
    snapshot: &'a dyn Snapshot,
}

/// How the rows for one [`AggregateSet`] are read.
enum Access {
    All,
    /// Summaries give the totals of the time that the sample does not stand for, if there is such time.
    Sample(SampleRead, Option<(TableScan, Vec<Aggregate>)>),
}

impl Chooser<'_> {
    fn scan(&self, aggregates: Vec<Aggregate>, sample: Option<&SampleRead>) -> TableScan {
        let kept = sample.map_or(Filter::TRUE, |sample| sample.sampling.filter());
        let filter = template::all([self.exact.scan.filter.clone(), kept]);
        let texts = self.query.key_texts.iter().map(|place| self.query.aggregates[*place].0.clone());
        let output = Output::Groups { keys: self.query.keys.clone(), aggregates: texts.chain(aggregates).collect() };
        TableScan {
            table: self.exact.table.clone(),
            intervals: sample.and_then(|it| it.intervals.as_ref()).unwrap_or(&self.exact.intervals).clone(),
            scan: Arc::new(Scan::new(filter, output)),
            stages: Vec::new(),
            planned: self.exact.planned.clone(),
        }
    }

    /// Chooses how to read each set of aggregates. `of_whole` is the sample for the exact scan, which is reused if
    /// there is only one set.
    async fn reading(
        &self,
        sets: &[AggregateSet<'_>],
        of_whole: Sampling,
    ) -> Result<Result<Reading, Obstacle>, QueryError> {
        let (query, row_budget, estimators) = (self.query.clone(), self.row_budget, Estimators::default());
        let mut reading =
            Reading { query, row_budget, scans: Vec::new(), extremes: None, estimators, sees_all_groups: false };
        // Extremes that are too costly to be read plainly, until the sample of rows takes them on.
        let mut costly_extremes = None;
        let texts = (self.query.keys.len()..).map(Estimator::Exact);
        reading.estimators.each.extend(self.query.key_texts.iter().copied().zip(texts));
        for set in sets {
            let exact = self.scan(set.aggregates.iter().map(|(_, it)| Aggregate::clone(it)).collect(), None);
            let sampling = match sets {
                [_] => Some(of_whole.clone()),
                _ => self.snapshot.sampling(&exact, set.need_or_rows(), row_budget).await?,
            };
            let access = match (sampling, set.need) {
                (None, _) => Access::All,
                (Some(_), Err(_)) if self.can_search_for(set) => {
                    costly_extremes = Some(set);
                    continue;
                }
                (Some(_), Err(obstacle)) => return Ok(Err(obstacle)),
                (Some(sampling), Ok(Need::Rows)) if costly_extremes.is_some() => {
                    Access::Sample(SampleRead { sampling, intervals: None }, None)
                }
                (Some(sampling), Ok(_)) => {
                    self.mix(set).await?.unwrap_or(Access::Sample(SampleRead { sampling, intervals: None }, None))
                }
            };
            if let Access::Sample(sample, summarised) = access {
                let extremes = costly_extremes.filter(|_| matches!(set.need, Ok(Need::Rows)));
                if let Err(obstacle) = self.add_sample(set, sample, summarised, extremes, &mut reading) {
                    return Ok(Err(obstacle));
                }
            } else {
                let columns = (reading.next_column()..).map(Estimator::Exact);
                reading.estimators.each.extend(set.aggregates.iter().map(|(place, _)| *place).zip(columns));
                reading.scans.push((exact, None));
                reading.sees_all_groups = true;
            }
        }
        if let Some(set) = costly_extremes {
            if reading.extremes.is_none() {
                return Ok(Err(Obstacle::Extreme));
            }
            let columns = (reading.next_column()..).map(Estimator::Exact);
            reading.estimators.each.extend(set.aggregates.iter().map(|(place, _)| *place).zip(columns));
        }
        match &mut reading.scans[..] {
            [] => return Ok(Err(Obstacle::Grouping)),
            [(only, _)] if reading.extremes.is_none() => {
                Arc::make_mut(&mut only.scan).top = self.top(&reading.estimators)
            }
            _ => {}
        }
        Ok(Ok(reading))
    }

    /// Whether the set has only extremes that [`Extremes`] may find. How many rows that reads is not known beforehand. And a top-N
    /// may be ordered by them, which would favour the small groups that a sample misses.
    fn can_search_for(&self, set: &AggregateSet<'_>) -> bool {
        !self.is_strict && !self.is_top() && set.aggregates.iter().all(|(_, it)| extreme_of(it).is_some())
    }

    fn is_top(&self) -> bool {
        self.query.limit.is_some() && !self.query.keys.is_empty()
    }

    /// Has the scan of a sample give the first values for the set's extremes. Returns how to find the exact ones, and a scan of the
    /// time that summaries answer, which is to follow that of the sample.
    fn seed_extremes(&self, set: &AggregateSet<'_>, sample: &mut SampleScan) -> (Extremes, Option<TableScan>) {
        let aggregates: Vec<_> = set.aggregates.iter().map(|(_, it)| Aggregate::clone(it)).collect();
        let sampled_rows = sample.column(Function::Rows, Filter::TRUE);
        let mut seeds = vec![sample.first_column + sample.aggregates.len()];
        sample.aggregates.extend(aggregates.iter().cloned());
        let whole = self.scan(aggregates, None);
        let intervals = self.snapshot.summarised(&whole, self.row_budget / 2);
        let rest = TableScan { intervals: whole.intervals.subtract(&intervals), ..whole.clone() };
        let summarised = (!intervals.is_empty()).then(|| TableScan { intervals, ..whole.clone() });
        seeds.extend(summarised.is_some().then_some(sample.first_column + sample.aggregates.len()));
        (Extremes { whole, rest, seeds, sampled_rows, one_in: sample.sampling.max_inverse_probability() }, summarised)
    }

    /// Tries to read most of the time exactly from summaries, and to sample only the rest. Often the exact answer is
    /// costly only because of a window's unaligned start and its newest rows, and then only those need have an error.
    async fn mix(&self, set: &AggregateSet<'_>) -> Result<Option<Access>, QueryError> {
        let totals = set.aggregates.iter().map(|(_, aggregate)| totals_of(aggregate)).collect::<Option<Vec<_>>>();
        // Two scans cannot leave a top-N to the data nodes, and bringing all groups here can cost more than reading them.
        let Some(totals) = totals.filter(|_| !self.is_top()).map(|each| each.concat()) else { return Ok(None) };
        let whole = self.scan(totals.clone(), None);
        let intervals = self.snapshot.summarised(&whole, self.row_budget / 2);
        if intervals.is_empty() {
            return Ok(None);
        }
        let rest = TableScan { intervals: whole.intervals.subtract(&intervals), ..whole.clone() };
        let Some(sampling) = self.snapshot.sampling(&rest, &Need::Rows, self.row_budget).await? else {
            return Ok(Some(Access::All));
        };
        let remainder = SampleRead { sampling, intervals: Some(rest.intervals) };
        Ok(Some(Access::Sample(remainder, Some((TableScan { intervals, ..whole }, totals)))))
    }

    fn add_sample(
        &self,
        set: &AggregateSet,
        sample: SampleRead,
        summarised: Option<(TableScan, Vec<Aggregate>)>,
        extremes: Option<&AggregateSet>,
        to: &mut Reading,
    ) -> Result<(), Obstacle> {
        let (exact, totals) = summarised.unzip();
        let summarised = totals.into_iter().flatten().zip(to.next_column()..).collect();
        to.scans.extend(exact.map(|scan| (scan, None)));
        let (sampling, ranges, first_column) = (&sample.sampling, &self.basis.ranges, to.next_column());
        let mut scan = SampleScan { sampling, ranges, summarised, first_column, aggregates: Vec::new() };
        let Estimators { each, ratios } = &mut to.estimators;
        for (place, aggregate) in &set.aggregates {
            each.insert(*place, scan.estimator(aggregate)?);
        }
        let total =
            |wanted: usize| match set.aggregates.iter().any(|(place, _)| *place == wanted).then(|| &each[&wanted])? {
                Estimator::Total(total) => Some(total),
                _ => None,
            };
        for pair in self.query.ratios() {
            if let (Some(dividend), Some(divisor)) = (total(pair.0), total(pair.1)) {
                ratios.insert(pair, scan.ratio(dividend, divisor));
            }
        }
        let (extremes, summarised) = extremes.map(|set| self.seed_extremes(set, &mut scan)).unzip();
        to.scans.push((self.scan(scan.aggregates, Some(&sample)), Some(sample)));
        to.scans.extend(summarised.flatten().map(|scan| (scan, None)));
        to.extremes = extremes.or(to.extremes.take());
        Ok(())
    }

    /// The query's `ORDER BY` and `LIMIT`, for its only scan. The limit is one row higher, because the bounds depend on
    /// how close the first row beyond the limit is.
    fn top(&self, estimators: &Estimators) -> Option<Top> {
        let keys = self.query.keys.len();
        let order = self.query.order.iter().map(|key| {
            let (column, null_is_zero) = match key.column?.checked_sub(keys) {
                Some(aggregate) => estimators.each[&aggregate].ranking_column()?,
                None => (key.column?, false),
            };
            let descending = key.options.descending;
            Some(Order {
                column,
                descending,
                nulls_first: if null_is_zero { !descending } else { key.options.nulls_first },
            })
        });
        Some(Top { order: order.collect::<Option<_>>()?, limit: Some((self.query.limit? as u64).saturating_add(1)) })
    }
}

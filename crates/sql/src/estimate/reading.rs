//! Decides whether a query is estimated, and which scans it then takes.
//!
//! The decision follows from the query and the pinned version alone, so every broker and every retry makes the same.

use super::{
    estimator::{Estimator, Estimators, SampleScan},
    query::{Estimable, Obstacle},
};
use crate::{cache::Bound, pushdown::place_in, template};
use baton_types::{
    EstimateBasis, QueryError, Snapshot, TableScan,
    sample::{Need, Sampling},
    scan::{Aggregate, Filter, Order, Output, Scan, Top},
};
use std::sync::Arc;

pub enum Decision {
    /// The exact answer is within the budget.
    Exact,
    /// It is not, but there can be no estimate.
    NotEstimated(Obstacle),
    Estimated(Arc<Reading>),
}

/// The scans of an estimate: one for each kind of sample, and one for the aggregates that are computed exactly beside them.
pub struct Reading {
    pub query: Arc<Estimable>,
    pub row_budget: u64,
    /// All have the same keys. Their results are joined on those, with the aggregates in this order.
    pub scans: Vec<(TableScan, Option<Sampling>)>,
    pub estimators: Estimators,
}

impl Reading {
    /// Whether every group is known, because one of the scans reads all rows.
    pub fn sees_all_groups(&self) -> bool {
        self.scans.iter().any(|(_, sampling)| sampling.is_none())
    }
}

/// `row_limit` is the budget if the request set one.
pub async fn decide(exact: &Bound, row_limit: Option<u64>, snapshot: &dyn Snapshot) -> Result<Decision, QueryError> {
    let Some(query) = &exact.plan.estimable else { return Ok(Decision::Exact) };
    for scan in exact.scans.iter().flatten() {
        if matches!(scan.scan.output, Output::Rows(_)) {
            continue;
        }
        let Some(basis) = snapshot.estimate_basis(&scan.table) else {
            return Ok(Decision::NotEstimated(Obstacle::RowFilter));
        };
        let row_budget = row_limit.unwrap_or(basis.default_rows);
        if snapshot.sampling(scan, &Need::Rows, row_budget).await?.is_none() {
            continue;
        }
        let reading = match query {
            Ok(query) => Chooser { query, exact: scan, basis, row_budget, snapshot }.reading().await?,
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

struct Chooser<'a> {
    query: &'a Arc<Estimable>,
    /// Its intervals and its filter are those of every scan.
    exact: &'a TableScan,
    basis: EstimateBasis,
    row_budget: u64,
    snapshot: &'a dyn Snapshot,
}

impl Chooser<'_> {
    fn scan(&self, aggregates: Vec<Aggregate>, sampling: Option<&Sampling>) -> TableScan {
        let filter = template::all([self.exact.scan.filter.clone(), sampling.map_or(Filter::TRUE, Sampling::filter)]);
        let scan = Scan {
            filter,
            output: Output::Groups { keys: self.query.keys.clone(), aggregates },
            top: None,
            sieve: None,
        };
        TableScan { scan: Arc::new(scan), stages: Vec::new(), ..self.exact.clone() }
    }

    /// The places of the aggregates, by the kind of sample that they need. Those that need none come first.
    fn by_need(&self) -> Vec<(Result<&Need, Obstacle>, Vec<usize>)> {
        let mut parts: Vec<(Result<&Need, Obstacle>, Vec<usize>)> = Vec::new();
        for (place, (_, need)) in self.query.aggregates.iter().enumerate() {
            let need = need.as_ref().map_err(|obstacle| *obstacle);
            match parts.iter_mut().find(|(other, _)| other.ok() == need.ok()) {
                Some((_, places)) => places.push(place),
                None => parts.push((need, vec![place])),
            }
        }
        parts.sort_by_key(|(need, _)| need.is_ok());
        parts
    }

    async fn reading(&self) -> Result<Result<Reading, Obstacle>, QueryError> {
        let mut reading = Reading {
            query: self.query.clone(),
            row_budget: self.row_budget,
            scans: Vec::new(),
            estimators: Estimators::default(),
        };
        let mut first_column = self.query.keys.len();
        for (need, places) in self.by_need() {
            let mut aggregates = Vec::new();
            let columns: Vec<_> =
                places.iter().map(|it| place_in(&mut aggregates, self.query.aggregates[*it].0.clone())).collect();
            let exact = self.scan(aggregates.clone(), None);
            let sampling = self.snapshot.sampling(&exact, need.unwrap_or(&Need::Rows), self.row_budget).await?;
            match (&sampling, need) {
                (None, _) => {
                    let exact = columns.iter().map(|column| Estimator::Exact(first_column + column));
                    reading.estimators.each.extend(places.iter().copied().zip(exact));
                }
                (Some(_), Err(obstacle)) => return Ok(Err(obstacle)),
                (Some(sampling), Ok(_)) => {
                    let mut scan =
                        SampleScan { sampling, ranges: &self.basis.ranges, first_column, aggregates: Vec::new() };
                    if let Err(obstacle) = self.add_estimators(&places, &mut scan, &mut reading.estimators) {
                        return Ok(Err(obstacle));
                    }
                    aggregates = scan.aggregates;
                }
            }
            first_column += aggregates.len();
            reading.scans.push((self.scan(aggregates, sampling.as_ref()), sampling));
        }
        match &mut reading.scans[..] {
            [] => return Ok(Err(Obstacle::Grouping)),
            [(only, _)] => Arc::make_mut(&mut only.scan).top = self.top(&reading.estimators),
            _ => {}
        }
        Ok(Ok(reading))
    }

    fn add_estimators(&self, places: &[usize], scan: &mut SampleScan, to: &mut Estimators) -> Result<(), Obstacle> {
        for place in places {
            to.each.insert(*place, scan.estimator(&self.query.aggregates[*place].0)?);
        }
        for pair in self.query.ratios().into_iter().filter(|pair| places.contains(&pair.0) && places.contains(&pair.1))
        {
            if let (Estimator::Total(dividend), Estimator::Total(divisor)) = (&to.each[&pair.0], &to.each[&pair.1]) {
                to.ratios.insert(pair, scan.ratio(dividend, divisor));
            }
        }
        Ok(())
    }

    /// The query's `ORDER BY` and `LIMIT` for its only scan, with one row more: bounds depend on how close the first loser is.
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

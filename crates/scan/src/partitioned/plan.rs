//! Plans a partitioned group-by: turns a scan and its later stages into the steps that nodes run.
//!
//! An *exchange* is the partitioned groups of one group-by, on however many nodes. Each step reads the table or an
//! earlier exchange, and adds to a later one. The last step reads an exchange and gives rows.
//!
//! No step keeps sets of values. `COUNT(DISTINCT x)` becomes a group-by of the keys and `x`, whose groups are then
//! counted by the keys. So one key with very many values is spread over all partitions like any others.

use super::{PARTITION_BITS, PARTITIONS, Runs};
use crate::{
    Input, Limits, Partial, Pool, Reduction, ScanError,
    partial::state::{operand, share_a_sketch},
};
use baton_types::{
    Value,
    scan::{
        Aggregate, ChunkForm, Expr, Filter, FingerprintedKeys, Function, Grouping, Order, Output, Scan, Sieve, Top,
    },
};
use std::{ops::Range, sync::Arc};

/// One scan of an [`ExchangePlan`], whose groups go into the exchange `output`.
#[derive(Clone, Debug)]
pub struct Step {
    /// The exchange whose finished groups it reads, or `None` for the table.
    pub input: Option<usize>,
    pub scan: Arc<Scan>,
    pub output: usize,
    pub fingerprinted: Option<FingerprintedKeys>,
}

impl Step {
    fn new(input: Option<usize>, scan: Arc<Scan>, output: usize) -> Self {
        Self { input, scan, output, fingerprinted: None }
    }

    /// How its groups are to be kept, if without fingerprints they would be kept by `grouping`.
    pub fn grouping(&self, grouping: Grouping) -> Grouping {
        let (Grouping::Partitioned { table_groups, form }, Some(keys)) = (grouping, self.fingerprinted) else {
            return grouping;
        };
        let form = ChunkForm::Fingerprinted { keys, but_last: form == ChunkForm::ColumnsButLast };
        Grouping::Partitioned { table_groups, form }
    }
}

/// The steps of a partitioned query, and the exchanges between them.
#[derive(Clone, Debug)]
pub struct ExchangePlan {
    /// For each exchange, a scan with the keys and aggregates of its groups. All steps into one exchange have keys and
    /// aggregates of the same types.
    pub exchanges: Vec<Arc<Scan>>,
    /// Every step into an exchange comes before any that reads it.
    pub steps: Vec<Step>,
    /// Makes the result's rows from the groups of the last exchange.
    pub last: Arc<Scan>,
}

fn groups(filter: Filter, keys: Vec<Expr>, aggregates: Vec<Aggregate>) -> Arc<Scan> {
    Arc::new(Scan::new(filter, Output::Groups { keys, aggregates }))
}

fn not(filter: Filter) -> Filter {
    Filter::Not(Box::new(filter))
}

/// The values that an aggregate counts distinctly, if it does.
fn distinct_value(aggregate: &Aggregate) -> Option<&Expr> {
    if let Function::CountDistinct(value, _) = &aggregate.function { Some(value) } else { None }
}

/// Aggregates that no row goes into, whose states can be merged with those of `aggregates` if those have filters.
fn empty_like(aggregates: &[Aggregate]) -> Vec<Aggregate> {
    // Neighbours must share a sketch exactly where the originals do. Two ways to write "never" keep the others apart.
    let never = [Filter::FALSE, not(Filter::TRUE)];
    let mut empty = Vec::with_capacity(aggregates.len());
    for (sharing, filter) in aggregates.chunk_by(share_a_sketch).zip(never.iter().cycle()) {
        empty.extend(sharing.iter().map(|it| Aggregate { function: of_null(&it.function), filter: filter.clone() }));
    }
    empty
}

/// The same function of a null, which reads no column.
fn of_null(original: &Function) -> Function {
    let mut function = original.clone();
    for argument in function.arguments_mut() {
        let fed = operand(original).unwrap_or(argument).kind();
        let null = Expr::Literal(Value::Null, fed);
        *argument = if fed == argument.kind() { null } else { Expr::ToDouble(Box::new(null)) };
    }
    function
}

impl ExchangePlan {
    /// Returns `None` unless the scan is a group-by, and every stage before the last, the scan included, is a group-by
    /// without a `top`.
    pub fn new(scan: &Arc<Scan>, stages: &[Arc<Scan>]) -> Option<Self> {
        let mut all: Vec<&Arc<Scan>> = std::iter::once(scan).chain(stages).collect();
        let last = *all.last()?;
        let last = match last.output {
            Output::Rows(_) => all.pop()?.clone(),
            Output::Groups { .. } => {
                let output = Output::Rows(last.result_columns().into_iter().map(Expr::Column).collect());
                Arc::new(Scan { top: last.top.clone(), ..Scan::new(Filter::TRUE, output) })
            }
        };
        let without_top = all.len().min(stages.len());
        if all.is_empty() || all[..without_top].iter().any(|scan| scan.top.is_some()) {
            return None;
        }
        let mut plan = Self { exchanges: Vec::new(), steps: Vec::new(), last };
        for scan in all {
            let Output::Groups { keys, aggregates } = &scan.output else { return None };
            plan.add_group_by(scan, keys, aggregates);
        }
        Some(plan)
    }

    fn add_exchange(&mut self, groups: &Arc<Scan>) -> usize {
        self.exchanges.push(groups.clone());
        self.exchanges.len() - 1
    }

    /// Adds the steps of a group-by that reads the last exchange so far, or the table if there is none. The group-by's
    /// own exchange becomes the last.
    fn add_group_by(&mut self, Scan { filter, is_exact, .. }: &Scan, keys: &[Expr], aggregates: &[Aggregate]) {
        let input = self.exchanges.len().checked_sub(1);
        let is_only_distinct = matches!(aggregates, [only] if distinct_value(only).is_some() && only.filter.is_true());

        // An aggregate without a filter relies on its group's count of rows, which the counting steps would inflate. So
        // next to a distinct count every aggregate gets a filter, even if it is one that always holds.
        let has_distinct = aggregates.iter().any(|it| distinct_value(it).is_some());
        let without_sets = |aggregate: &Aggregate| match distinct_value(aggregate) {
            Some(_) => Aggregate { function: Function::Rows, filter: Filter::FALSE },
            None if has_distinct && aggregate.filter.is_true() => {
                Aggregate { filter: not(Filter::FALSE), ..aggregate.clone() }
            }
            None => aggregate.clone(),
        };
        let plain: Vec<_> = aggregates.iter().map(without_sets).collect();

        let mut counting = Vec::new();
        for (position, aggregate) in aggregates.iter().enumerate() {
            let Some(value) = distinct_value(aggregate) else { continue };
            let wanted = filter.clone().and(aggregate.filter.clone());
            let pairs = groups(wanted, keys.iter().chain([value]).cloned().collect(), Vec::new());
            let output = self.add_exchange(&pairs);
            let mut columns: Vec<_> = pairs.result_columns().into_iter().map(Expr::Column).collect();
            self.steps.push(Step::new(input, pairs, output));

            let value = columns.pop().expect("the value is the last key");
            let mut counts = empty_like(&plain);
            counts[position].filter = not(Filter::IsNull(value));
            counting.push((Some(output), groups(Filter::TRUE, columns, counts)));
        }

        let output = Output::Groups { keys: keys.to_vec(), aggregates: plain };
        let whole = Arc::new(Scan { is_exact: *is_exact, ..Scan::new(filter.clone(), output) });
        let output = self.add_exchange(&whole);
        self.steps.extend(counting.into_iter().map(|(input, scan)| Step::new(input, scan, output)));
        // If the only aggregate is a distinct count, its steps have already produced every group, even those whose
        // values are all null.
        if !is_only_distinct {
            self.steps.push(Step::new(input, whole, output));
        }
    }

    /// Runs the whole plan on one pool, as a broker would on many nodes. This is for tests and measurements. Returns a
    /// partial of the last stage for each of `shares`, which are ranges of partitions.
    pub async fn run_on(
        &self,
        pool: &Pool,
        inputs: &[Input],
        limits: Limits,
        shares: &[Range<usize>],
    ) -> Result<Vec<Partial>, ScanError> {
        let mut exchanges = vec![Runs::default(); self.exchanges.len()];
        let reduction = |exchanges: &[Runs], input: usize, partitions, next: &Arc<Scan>| {
            let (groups, runs) = (self.exchanges[input].clone(), exchanges[input].clone());
            Reduction { groups, runs, partitions, next: next.clone() }
        };
        for step @ Step { input, scan, output, .. } in &self.steps {
            let limits = Limits { grouping: step.grouping(limits.grouping), ..limits };
            let partial = match *input {
                None => pool.run(scan.clone(), inputs.to_vec(), limits).await?.0,
                Some(input) => pool.reduce(reduction(&exchanges, input, 0..PARTITIONS, scan), limits).await?,
            };
            exchanges[*output].append(&partial.into_runs());
        }
        let mut partials = Vec::new();
        for share in shares {
            let reduction = reduction(&exchanges, exchanges.len() - 1, share.clone(), &self.last);
            partials.push(pool.reduce(reduction, Limits::of(limits.memory_bytes)).await?);
        }
        Ok(partials)
    }

    /// If the step pairs a table's keys with values that are then counted, a scan whose [ceilings](crate::sieve::ceilings) are
    /// the rows of each partition, should those keys alone decide it.
    pub fn pilot(&self, step: &Step) -> Option<Arc<Scan>> {
        let keys_of = |scan: &Scan| if let Output::Groups { keys, .. } = &scan.output { keys.len() } else { 0 };
        let Output::Groups { keys, aggregates } = &step.scan.output else { return None };
        let counted_by = keys_of(&self.steps.iter().find(|it| it.input == Some(step.output))?.scan);
        if step.input.is_some() || !aggregates.is_empty() || counted_by == 0 || counted_by + 1 != keys.len() {
            return None;
        }
        let aggregates = vec![Aggregate { function: Function::Rows, filter: Filter::TRUE }];
        let order = vec![Order { column: counted_by, descending: true, nulls_first: false }];
        Some(Arc::new(Scan {
            top: Some(Top { order, limit: Some(1) }),
            sieve: Some(Sieve { bits: PARTITION_BITS as u8, open: Vec::new() }),
            ..Scan::new(step.scan.filter.clone(), Output::Groups { keys: keys[..counted_by].to_vec(), aggregates })
        }))
    }

    /// Whether a step from `first_step` on reads the exchange, or else the result does.
    pub fn is_needed(&self, exchange: usize, first_step: usize) -> bool {
        exchange + 1 == self.exchanges.len() || self.steps[first_step..].iter().any(|it| it.input == Some(exchange))
    }
}

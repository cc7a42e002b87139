//! Any group-by, top-N or COUNT(DISTINCT), one share of the groups or values after another.
//!
//! Split by keys, each group is whole in one share, so the winners of all are among the shares' winners. Split by the
//! counted values, each value is in one share, so the shares' counts add up.

use super::{
    Source,
    cuts::{Cuts, HASH_BITS, STEPS},
    finish, hash, limit, within,
};
use crate::{
    Partial,
    partial::{Body, Rows},
};
use arrow_array::{RecordBatch, cast::AsArray, types::Int64Type};
use baton_types::{
    ColumnType, QueryError, Value,
    scan::{Aggregate, Expr, Filter, Function, Output, Scan},
};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{ops::Range, sync::Arc};
use tokio::sync::mpsc::Sender;

/// Each reads all the rows again, so with more the query would not end in time.
const MAX_SHARES: usize = 256;
const FOR_FEWER_SHARES: &str = "filter, group by less, or use APPROX_COUNT_DISTINCT";
/// They divide the memory. Unlike lanes they have no groups in common, so nothing is merged twice.
const AT_ONCE: usize = 4;
/// Guesses, with room for tables that have just doubled. A share that is too large all the same is halved.
const BYTES_PER_KEY: usize = 56;
const BYTES_PER_AGGREGATE: usize = 16;
/// The most groups or rows that are kept from one share to the next.
const MAX_KEPT: u64 = 1 << 20;

/// The values that an aggregate keeps a set of.
pub(super) fn set_of(aggregate: &Aggregate) -> Option<&Expr> {
    if let Function::CountDistinct(value) = &aggregate.function { Some(value) } else { None }
}

struct Plan {
    scan: Scan,
    /// See [`census`].
    counts: Vec<usize>,
    /// A first guess.
    shares: usize,
    /// For each share, on each node.
    memory: usize,
    by_keys: bool,
    /// For the keys, or else for each aggregate that has a set.
    cuts: Vec<Cuts>,
    /// What the shares so far have given: finished rows if split by keys, else groups whose sets have become counts.
    total: Mutex<Option<Partial>>,
}

impl Plan {
    fn share(&self, steps: &Range<usize>) -> Scan {
        let narrow = |filter: &mut Filter, cuts: &Cuts| *filter = Filter::All(vec![filter.clone(), cuts.filter(steps)]);
        let mut share = self.scan.clone();
        let Output::Groups { aggregates, .. } = &mut share.output else { unreachable!("rows are not split") };
        if self.by_keys {
            narrow(&mut share.filter, &self.cuts[0]);
        } else {
            let sets = aggregates.iter_mut().filter(|it| set_of(it).is_some());
            sets.zip(&self.cuts).for_each(|(aggregate, cuts)| narrow(&mut aggregate.filter, cuts));
        }
        share
    }

    /// The scan that `total` is a partial of.
    fn total_scan(&self) -> Scan {
        if !self.by_keys {
            return self.share(&(0..STEPS));
        }
        let columns = self.scan.kinds().into_iter().map(|kind| Expr::Literal(Value::Null, kind));
        Scan { output: Output::Rows(columns.collect()), ..self.scan.clone() }
    }

    fn add(&self, share: &Scan, mut partial: Partial) -> Result<(), QueryError> {
        let (Body::Groups(groups), Output::Groups { aggregates, .. }) = (&mut partial.0, &share.output) else {
            unreachable!("rows are not split");
        };
        if self.by_keys {
            let columns = groups.finish(share, aggregates, &within(self.memory))?;
            let (scan, mut rows) = (self.total_scan(), Rows { len: columns[0].len(), columns });
            rows.prune(&scan);
            self.total.lock().get_or_insert_with(|| Partial::empty(&scan)).absorb(&scan, Partial(Body::Rows(rows)));
            return Ok(());
        }
        groups.states.iter_mut().for_each(|state| state.count_sets());
        match &mut *self.total.lock() {
            // Every share has every group, with the same values for the other aggregates.
            Some(Partial(Body::Groups(total))) => {
                let (targets, len) = (total.keys.merge(&groups.keys), total.grow());
                for (i, _) in aggregates.iter().enumerate().filter(|(_, it)| set_of(it).is_some()) {
                    total.states[i].merge(len, &groups.states[i], &targets);
                }
            }
            first => *first = Some(partial),
        }
        Ok(())
    }
}

/// Estimates how many groups there are, and how many values each set has in all groups.
async fn census(source: &impl Source, scan: &Scan, memory: usize) -> Result<Vec<usize>, QueryError> {
    let Output::Groups { keys, aggregates } = &scan.output else { unreachable!("rows are not split") };
    let count = |value: Option<&Expr>, filter: &Filter| Aggregate {
        function: Function::ApproxDistinct(hash(keys.iter().chain(value), HASH_BITS)),
        filter: filter.clone(),
    };
    let sets = aggregates.iter().filter_map(|it| Some(count(Some(set_of(it)?), &it.filter)));
    let aggregates = [count(None, &Filter::TRUE)].into_iter().chain(sets).collect();
    let output = Output::Groups { keys: Vec::new(), aggregates };
    let counts = finish(source, Scan { filter: scan.filter.clone(), output, top: None, sieve: None }, memory).await?;
    Ok(counts.columns().iter().map(|it| it.as_primitive::<Int64Type>().value(0) as usize).collect())
}

fn too_large(counts: &[usize], remedy: &str) -> QueryError {
    let (groups, values) = (counts[0], counts[1..].iter().sum::<usize>());
    QueryError::TooLarge(format!("the query has about {groups} groups and {values} distinct values; {remedy}"))
}

/// Unless it `has_total`, nothing is kept from one share to the next, so each must have whole groups.
async fn plan(source: &impl Source, scan: &Scan, memory: usize, has_total: bool) -> Result<Plan, QueryError> {
    let Output::Groups { keys, aggregates } = &scan.output else { unreachable!("rows are not split") };
    let (counts, memory) = (census(source, scan, memory).await?, memory / AT_ONCE);
    let bytes_of = |key: &Expr| BYTES_PER_KEY * if key.kind() == ColumnType::String { 2 } else { 1 };
    let group_bytes = counts[0] * (keys.iter().map(bytes_of).sum::<usize>() + aggregates.len() * BYTES_PER_AGGREGATE);
    let sets = aggregates.iter().filter_map(set_of).zip(&counts[1..]);
    let set_bytes: usize = sets.map(|(value, count)| count * (BYTES_PER_KEY + bytes_of(value))).sum();
    let by_keys =
        !has_total || set_bytes == 0 && !keys.is_empty() || group_bytes > memory / 2 || counts[0] as u64 > MAX_KEPT;
    if has_total && by_keys && limit(scan).unwrap_or(u64::MAX).min(counts[0] as u64) > MAX_KEPT {
        return Err(too_large(&counts, "add a LIMIT, filter, or group by less"));
    }
    let shares =
        if by_keys { (group_bytes + set_bytes) / memory.max(1) } else { set_bytes / (memory - group_bytes).max(1) };
    if shares >= MAX_SHARES {
        return Err(too_large(&counts, FOR_FEWER_SHARES));
    }

    let mut cuts = Vec::new();
    if by_keys {
        cuts.push(Cuts::sample(source, (scan.filter.clone(), keys.clone(), 0), counts[0], memory).await?);
    }
    let sets: Vec<_> =
        aggregates.iter().filter_map(|it| Some((set_of(it).filter(|_| !by_keys)?, &it.filter))).collect();
    for ((value, filter), &count) in sets.into_iter().zip(&counts[1..]) {
        let filter = Filter::All(vec![scan.filter.clone(), filter.clone()]);
        let parts = keys.iter().chain([value]).cloned().collect();
        cuts.push(Cuts::sample(source, (filter, parts, keys.len()), count, memory).await?);
    }
    Ok(Plan { scan: scan.clone(), counts, shares: shares + 1, memory, by_keys, cuts, total: Mutex::default() })
}

pub(super) async fn answer(source: &impl Source, scan: &Scan, memory: usize) -> Result<RecordBatch, QueryError> {
    let plan = Arc::new(plan(source, scan, memory, true).await?);
    let add = |share: Scan| {
        let (plan, share) = (plan.clone(), Arc::new(share));
        source.read(share.clone(), plan.memory, move |partial| plan.add(&share, partial))
    };
    read_all(&plan, add).await?;
    let (total, scan) = (plan.total.lock().take().expect("there is at least one share"), plan.total_scan());
    source.work(move || total.finish_within(&scan, &within(memory))).await
}

/// Sends the result of a scan that [`Scan::is_divisible`] a share at a time, within `memory` on each node, until all is
/// sent or the receiver has gone. A share that waits to be received keeps the next from being read.
pub async fn stream(
    source: &impl Source,
    scan: &Scan,
    memory: usize,
    to: &Sender<RecordBatch>,
) -> Result<(), QueryError> {
    let all = async {
        let plan = &plan(source, scan, memory, false).await?;
        let send = |share| async move {
            _ = to.send(finish(source, share, plan.memory).await?).await;
            Ok(())
        };
        read_all(plan, send).await
    };
    tokio::select! {
        biased;
        () = to.closed() => Ok(()),
        outcome = all => outcome,
    }
}

/// Has `read` succeed for shares that together have each step once. When it fails it must have had no effect.
async fn read_all<F>(plan: &Plan, read: impl Fn(Scan) -> F) -> Result<(), QueryError>
where
    F: Future<Output = Result<(), QueryError>>,
{
    // Invariant: every step is in `left`, in a share that is running, or in one that has been read.
    let (mut left, mut running) = (Vec::from_iter(Some(0..STEPS)), FuturesUnordered::new());
    let (mut width, mut at_once) = (STEPS / plan.shares, AT_ONCE);
    while width >= STEPS / MAX_SHARES {
        while running.len() < at_once
            && let Some(Range { start, end }) = left.pop()
        {
            let middle = end.min(start + width);
            left.extend(Some(middle..end).filter(|rest| !rest.is_empty()));
            running.push(read(plan.share(&(start..middle))).map(move |outcome| (start..middle, outcome)));
        }
        let Some((steps, outcome)) = running.next().await else { return Ok(()) };
        match outcome {
            Ok(()) => continue,
            Err(QueryError::TooLarge(_)) => width = width.min(steps.len() / 2),
            // Its own siblings may be what fills a node.
            Err(QueryError::Overloaded(_)) if at_once > 1 || !running.is_empty() => at_once = running.len().max(1),
            Err(error) => return Err(error),
        }
        left.push(steps);
    }
    Err(too_large(&plan.counts, FOR_FEWER_SHARES))
}

//! Exact top-N without making the groups that cannot win. See journal/sieve.md.
//!
//! Groups fall into buckets by hash. A scan through a [`Sieve`] makes only the groups of its open buckets, and for every
//! bucket a ceiling that none of its groups exceeds. If the last winner beats all closed ceilings, the winners are those
//! of all groups. [`conclude`] checks that, and is all that the answer rests on: the rest only guesses what to open.
//!
//! ```text
//! trial ── few groups ──────────────────────────────────────────────► result
//!   └─ many: a sample's ceilings ─► sieve ── the winners stand out ─► result
//!                                     └─ else a wider sieve, or none
//! ```

use crate::{
    Input, Partial, Reserve,
    partial::{Body, ceilings::Ceilings},
    select::time_column,
};
use arrow_array::{
    Array, RecordBatch,
    cast::AsArray,
    types::{Float64Type, Int64Type},
};
use baton_types::{
    Interval, Intervals, QueryError,
    scan::{Expr, Filter, Function, Output, Scan, Sieve, Trial},
};

/// A bucket is opened if it comes within this factor of the last winner, so that a sieve lasts while a window slides.
const MARGIN: f32 = 3.0;
/// A sample's winners must beat the closed buckets by this factor, or a sieve is not tried.
const LEAST_MARGIN: f32 = 1.4;
/// At most one bucket in this many is opened, and at most so many for each winner.
const RAREST_OPEN: usize = 16;
const OPEN_PER_WINNER: usize = 64;
/// A sample is this many stretches of time, spread over the rows.
const STRETCHES: usize = 4;

/// How a scan that can be sifted orders its groups: downwards by a count or a sum.
#[derive(Clone, Copy)]
pub(crate) struct Ranking<'a> {
    pub keys: &'a [Expr],
    /// What bounds the column, when given only values above zero.
    pub function: &'a Function,
    pub filter: &'a Filter,
    column: usize,
    limit: usize,
}

impl<'a> Ranking<'a> {
    pub fn of(scan: &'a Scan) -> Option<Self> {
        let (Output::Groups { keys, aggregates }, Some(top)) = (&scan.output, &scan.top) else { return None };
        let (order, limit) = (top.order.first().filter(|it| it.descending)?, top.limit.filter(|&it| it > 0)?);
        let aggregate = aggregates.get(order.column.checked_sub(keys.len()).filter(|_| !keys.is_empty())?)?;
        let function = match &aggregate.function {
            Function::CountDistinct(_) => &Function::Rows,
            function @ (Function::Rows | Function::Count(_)) => function,
            // No ceiling would hold a null that comes first.
            function @ Function::Sum(_) if !order.nulls_first => function,
            _ => return None,
        };
        Some(Self { keys, function, filter: &aggregate.filter, column: order.column, limit: limit.try_into().ok()? })
    }

    pub fn sums(&self) -> bool {
        matches!(self.function, Function::Sum(_))
    }

    /// The last winner's value, if there are enough winners and it has one.
    fn last(&self, result: &RecordBatch) -> Option<f64> {
        let (array, row) = (result.column(self.column), self.limit - 1);
        (row < array.len() && array.is_valid(row)).then(|| match array.as_primitive_opt::<Int64Type>() {
            Some(longs) => longs.value(row) as f64,
            None => array.as_primitive::<Float64Type>().value(row),
        })
    }
}

/// How large trials and sieves are. The simulation makes them tiny.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    pub sampled_rows_per_winner: u64,
    pub buckets_per_winner: u64,
    /// A node sends this many groups, at least, rather than a sample.
    pub few_groups: u64,
}

impl Default for Sizes {
    fn default() -> Self {
        Self { sampled_rows_per_winner: 3_000, buckets_per_winner: 256, few_groups: 2_048 }
    }
}

impl Sizes {
    /// For one of `nodes`, which reads this `share` of the rows. `None` if the scan cannot be sifted.
    pub fn trial(&self, scan: &Scan, nodes: usize, share: f64) -> Option<Trial> {
        // Fewer winners stand out no more than about this many do.
        const FEWEST_WINNERS: u64 = 16;
        let winners = (Ranking::of(scan)?.limit as u64).max(FEWEST_WINNERS);
        let bits = winners.checked_mul(self.buckets_per_winner)?.checked_next_power_of_two()?.ilog2();
        let sampled = winners.saturating_mul(self.sampled_rows_per_winner);
        let sample_rows = (sampled as f64 * share) as u64 + 1;
        // The same for all, since one node's sample makes all read their rows again.
        let most_groups = self.few_groups.max(sampled / 6 / nodes.max(1) as u64);
        (bits <= Sieve::MAX_BITS.into()).then_some(Trial { most_groups, sample_rows, bits: bits as u8 })
    }
}

pub enum Verdict {
    Exact(RecordBatch),
    /// Scan all the rows again, through this sieve or none.
    Again(Option<Sieve>),
}

/// The scan's result if the partial proves it, whichever way its rows were read.
pub fn conclude(partial: &Partial, scan: &Scan, reserve: Reserve) -> Result<Verdict, QueryError> {
    let Some(ceilings) = partial.ceilings() else { return partial.finish_within(scan, reserve).map(Verdict::Exact) };
    let ranking = Ranking::of(scan).ok_or_else(|| QueryError::Internal("a scan was sifted that cannot be".into()))?;
    let Some(sieve) = scan.sieve.as_ref().filter(|sieve| ceilings.went_through(sieve)) else {
        return Ok(Verdict::Again(choose(&ceilings.totals, ranking.limit, 0.0, LEAST_MARGIN)));
    };
    let result = partial.finish_groups(scan, reserve)?;
    let mut closed = ceilings.totals.clone();
    sieve.open.iter().for_each(|&bucket| closed[bucket as usize] = 0.0);
    // Floats that are not negative order as their bits do.
    let highest = f32::from_bits(closed.iter().fold(0, |highest, total| highest.max(total.to_bits())));
    Ok(match ranking.last(&result) {
        Some(last) if last > highest.into() => Verdict::Exact(result),
        last => Verdict::Again(choose(&ceilings.totals, ranking.limit, last.unwrap_or(0.0) as f32, 1.0)),
    })
}

/// Opens the buckets that may hold a winner, unless those are too many. The last winner has at least `known`.
fn choose(totals: &[f32], limit: usize, known: f32, least_margin: f32) -> Option<Sieve> {
    let most = (totals.len() / RAREST_OPEN).min(limit.saturating_mul(OPEN_PER_WINNER)).max(limit.saturating_mul(2));
    let mut ranked: Vec<_> = totals.iter().map(|total| std::cmp::Reverse(total.to_bits())).collect();
    let mut ranks = [totals.len() / 2, most, limit - 1];
    if most > totals.len() / 2 {
        return None;
    }
    // Each selection leaves the higher totals before it, for the next.
    let mut rest = ranked.as_mut_slice();
    for rank in &mut ranks {
        let total = rest.select_nth_unstable(*rank).1.0;
        (rest, *rank) = (&mut rest[..=*rank], total as usize);
    }
    let [usual, first_closed, last] = ranks.map(|bits| f32::from_bits(bits as u32));
    // A winner's bucket also has about as much from other groups as the usual bucket has.
    let bar = known.max(last - usual);
    let cut = first_closed.max(bar / MARGIN);
    let open = (0..).zip(totals).filter(|(_, total)| **total > cut).map(|(bucket, _)| bucket).collect();
    (cut * least_margin < bar).then_some(Sieve { bits: totals.len().ilog2() as u8, open })
}

/// Turns the partial of a `share` of the rows, sifted with nothing open, into a guess at the ceilings of all.
pub(crate) fn extrapolate(partial: &mut Partial, trial: Trial, share: f64) {
    if let Body::Groups(groups) = &mut partial.0 {
        // Even a sample without rows must say that it is one.
        let none = || Ceilings::new(&closed(trial), (0..1 << trial.bits).map(|_| 0.0));
        groups.ceilings.get_or_insert_with(none).extrapolate(1.0 / share as f32);
    }
}

pub(crate) fn closed(trial: Trial) -> Sieve {
    Sieve { bits: trial.bits, open: Vec::new() }
}

/// About `share` of the inputs' rows, each with the position of its input. Files are sorted by key within hours or days, so neighbouring rows are much alike,
/// and a fair sample is a stretch of time rather than of blocks.
pub(crate) fn sample(inputs: &[Input], share: f64) -> Vec<(usize, Input)> {
    let measure = |input: &Input| {
        let time = time_column(input.section().ok()?).ok()?;
        let all = Interval::new(time.min(), time.max() + 1);
        let wanted = input.intervals.intersect(&all.into());
        Some((time.rows() as f64 * wanted.length() as f64 / all.length() as f64, wanted))
    };
    let measured: Vec<_> = inputs.iter().enumerate().filter_map(|it| Some((it, measure(it.1)?))).collect();
    let period = measured.iter().map(|(_, (rows, _))| rows).sum::<f64>() / STRETCHES as f64;
    let (mut before, mut sample) = (0.0, Vec::new());
    for ((position, input), (rows, wanted)) in measured.into_iter().filter(|(_, (rows, _))| *rows > 0.0) {
        let hull = wanted.hull();
        let time = |stretch: usize, side: f64| {
            let row = period * (stretch as f64 + 0.5 + side * share / 2.0);
            hull.length() as f64 * ((row - before) / rows).clamp(0.0, 1.0)
        };
        let stretches =
            (0..STRETCHES).map(|stretch| (time(stretch, -1.0), time(stretch, 1.0))).filter(|it| it.0 < it.1);
        let stretches =
            stretches.map(|(from, to)| Interval::new(hull.from + from as i64, hull.from + to.ceil() as i64));
        let intervals = wanted.intersect(&Intervals::from_iter(stretches));
        sample.extend((!intervals.is_empty()).then(|| (position, Input { intervals, ..input.clone() })));
        before += rows;
    }
    sample
}

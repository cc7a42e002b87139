//! Computes an exact top-N without building the groups that cannot win. See journal/sieve.md.
//!
//! Groups fall into buckets by hash. A scan through a [`Sieve`] builds only the groups of the sieve's *open* buckets.
//! For every bucket it also computes a *ceiling*: an upper bound on the value of each group in it. If the last of the N
//! winners beats the ceilings of all closed buckets, no group that was left out could have won. [`conclude`] checks
//! that, and the answer's correctness rests on that check alone. The rest of this module guesses which buckets to open.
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
    Grain, Interval, Intervals, Level, QueryError,
    scan::{Expr, Filter, Function, Output, Scan, Sieve, Trial},
};

/// A bucket is opened if it comes within this factor of the last winner, so that a sieve lasts while a window slides.
const MARGIN: f32 = 3.0;
/// A sample's winners must beat the closed buckets by this factor, or a sieve is not tried.
const LEAST_MARGIN: f32 = 1.4;
/// A sieve opens at most one bucket in this many, since it saves little if it opens more.
const RAREST_OPEN: usize = 16;
/// A sieve also opens at most this many buckets for each winner.
const OPEN_PER_WINNER: usize = 64;
/// A sample consists of this many intervals of time, spread evenly over the rows.
const SAMPLE_INTERVALS: usize = 4;

/// The order of a top-N that can use a sieve. It must be descending, by a count or a sum.
#[derive(Clone, Copy)]
pub(crate) struct Ranking<'a> {
    pub keys: &'a [Expr],
    /// The aggregate whose total over a bucket, counting only positive values, is a ceiling for the ordering column.
    pub function: &'a Function,
    pub filter: &'a Filter,
    column: usize,
    limit: usize,
}

impl<'a> Ranking<'a> {
    /// Returns `None` if the scan cannot use a sieve.
    pub fn of(scan: &'a Scan) -> Option<Self> {
        let (Output::Groups { keys, aggregates }, Some(top)) = (&scan.output, &scan.top) else { return None };
        let (order, limit) = (top.order.first().filter(|it| it.descending)?, top.limit.filter(|&it| it > 0)?);
        let aggregate = aggregates.get(order.column.checked_sub(keys.len()).filter(|_| !keys.is_empty())?)?;
        let function = match &aggregate.function {
            Function::CountDistinct(..) => &Function::Rows,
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
    /// A node always may send this many groups as they are. Only with more does it fall back to a sample.
    pub few_groups: u64,
}

impl Default for Sizes {
    fn default() -> Self {
        Self { sampled_rows_per_winner: 3_000, buckets_per_winner: 256, few_groups: 2_048 }
    }
}

impl Sizes {
    /// Sizes the first attempt at a top-N for one of `nodes`, which reads this `share` of the rows. Returns `None` if
    /// the scan cannot use a sieve.
    pub fn trial(&self, scan: &Scan, nodes: usize, share: f64) -> Option<Trial> {
        // A smaller limit is sized like this one, since fewer winners do not stand out any more clearly.
        const FEWEST_WINNERS: u64 = 16;
        let winners = (Ranking::of(scan)?.limit as u64).max(FEWEST_WINNERS);
        let bits = winners.checked_mul(self.buckets_per_winner)?.checked_next_power_of_two()?.ilog2();
        let sampled = winners.saturating_mul(self.sampled_rows_per_winner);
        let sample_rows = (sampled as f64 * share) as u64 + 1;
        // The limit is the same for all nodes, since one node that falls back to a sample makes all of them read their
        // rows again.
        let most_groups = self.few_groups.max(sampled / 6 / nodes.max(1) as u64);
        (bits <= Sieve::MAX_BITS.into()).then_some(Trial { most_groups, sample_rows, bits: bits as u8 })
    }
}

/// What [`conclude`] makes of a top-N's merged partial.
pub enum Verdict {
    /// The partial proves that this is the result.
    Exact(RecordBatch),
    /// Scan all the rows again, through this sieve or none.
    Again(Option<Sieve>),
}

/// Finishes the scan if the partial proves who the winners are, and otherwise says how to scan again. The partial may
/// come from a plain scan, from a sample or from a sieve.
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

/// Each bucket's ceiling, or nothing if no row went through a sieve.
pub fn ceilings(partial: &Partial) -> &[f32] {
    partial.ceilings().map_or(&[], |ceilings| &ceilings.totals)
}

/// Chooses a sieve that opens the buckets that may hold a winner, or `None` if those are too many. `totals` has each
/// bucket's ceiling, and the last winner's value is known to be at least `known`.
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
    let threshold = known.max(last - usual);
    let cut = first_closed.max(threshold / MARGIN);
    let open = (0..).zip(totals).filter(|(_, total)| **total > cut).map(|(bucket, _)| bucket).collect();
    (cut * least_margin < threshold).then_some(Sieve { bits: totals.len().ilog2() as u8, open })
}

/// Scales up the ceilings of a sample, which had this `share` of the rows and no open bucket, into an estimate of the
/// ceilings of all rows.
pub(crate) fn extrapolate(partial: &mut Partial, trial: Trial, share: f64) {
    if let Body::Groups(groups) = &mut partial.0 {
        // A sample without rows still needs ceilings, since they are what marks a partial as a sample.
        let none = || Ceilings::new(&closed(trial), (0..1 << trial.bits).map(|_| 0.0));
        groups.ceilings.get_or_insert_with(none).extrapolate(1.0 / share as f32);
    }
}

/// A sieve with no open bucket. A scan through it builds no groups, and computes only ceilings.
pub(crate) fn closed(trial: Trial) -> Sieve {
    Sieve { bits: trial.bits, open: Vec::new() }
}

/// Picks about `share` of the inputs' rows. Returns narrowed inputs, each with the position of its original.
///
/// Segments are sorted by key within hours or days, so neighbouring rows are much alike. A fair sample therefore takes
/// intervals of time, and not ranges of blocks.
pub(crate) fn sample(inputs: &[Input], share: f64) -> Vec<(usize, Input)> {
    let measure = |input: &Input| {
        let time = time_column(input.section().ok()?).ok()?;
        let all = Interval::new(time.min(), time.max() + 1);
        let wanted = input.intervals.intersect(&all.into());
        // A window between two rounded times would have no rows, so it is taken back to the earlier one.
        let is_rounded_to = |grain: &Grain| [time.min(), time.max()].iter().all(|&it| grain.floor(it) == it);
        let rounded_to = [Level::Day, Level::Hour, Level::Minute].map(Level::grain).into_iter().find(is_rounded_to);
        Some((time.rows() as f64 * wanted.length() as f64 / all.length() as f64, (wanted, rounded_to)))
    };
    let measured: Vec<_> = inputs.iter().enumerate().filter_map(|it| Some((it, measure(it.1)?))).collect();
    let period = measured.iter().map(|(_, (rows, _))| rows).sum::<f64>() / SAMPLE_INTERVALS as f64;
    let (mut before, mut sample) = (0.0, Vec::new());
    for ((position, input), (rows, (wanted, rounded_to))) in measured.into_iter().filter(|(_, (rows, _))| *rows > 0.0) {
        let hull = wanted.hull();
        let time = |nth: usize, side: f64| {
            let row = period * (nth as f64 + 0.5 + side * share / 2.0);
            hull.length() as f64 * ((row - before) / rows).clamp(0.0, 1.0)
        };
        let windows = (0..SAMPLE_INTERVALS).map(|nth| (time(nth, -1.0), time(nth, 1.0))).filter(|it| it.0 < it.1);
        let start =
            |from: f64| rounded_to.as_ref().map_or(hull.from + from as i64, |it| it.floor(hull.from + from as i64));
        let windows = windows.map(|(from, to)| Interval::new(start(from), hull.from + to.ceil() as i64));
        let intervals = wanted.intersect(&Intervals::from_iter(windows));
        if !intervals.is_empty() {
            sample.push((position, Input { intervals, ..input.clone() }));
        }
        before += rows;
    }
    sample
}

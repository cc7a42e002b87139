//! The state of one aggregate, for all groups: how it accumulates values, merges, is encoded, and is finished into a
//! value.

mod encoding;
mod exact;
mod merging;

use super::{
    dictionary::{Dictionary, Pairs},
    first_rows::FirstRows,
    funnels::Funnels,
    rowwise::{add_to_exact_moments, add_to_moments, add_to_picked, add_to_sets, finish_moments, finish_picked},
    totals::{Counts, Sums, Targets, add_doubles, lowest, raise},
};
use crate::{
    codec::{Malformed, Writer},
    sketch::{
        Apache, Distinct, Exact, ExactMoments, ExtremeText, Moments, Picked, Quantiles, Sketch, Sketches, WordSet,
        hash_of_entry, hash_text, hash_word, quantile_key,
    },
    vector::{Cell, Vector, to_double, to_word},
};
use baton_segment::{BLOCK, vectorized};
use baton_types::{
    ColumnType, QueryError,
    datasketch::Sketching,
    scan::{Aggregate, Expr, Function, Precision, SetForm},
};

/// The values that an aggregate of one argument is fed. Sums of longs cast to doubles take the longs, and so stay exact.
pub(crate) fn operand(function: &Function) -> Option<&Expr> {
    match function {
        Function::Sum(Expr::ToDouble(long)) | Function::Avg(Expr::ToDouble(long)) => Some(long),
        Function::FirstRow(..) => None,
        _ => {
            if let [only] = function.arguments() {
                Some(only)
            } else {
                None
            }
        }
    }
}

/// One aggregate's accumulator for every group of a partial.
#[derive(Clone, Debug)]
pub(crate) struct AggregateState {
    /// How many values each group has had. If the aggregate has no filter of its own, this is relative to the group's
    /// count of rows: it is minus the number of nulls, and stays empty if there are none.
    pub counted: Counts,
    accumulator: Accumulator,
}

/// What an aggregate accumulates, besides its count of values.
#[derive(Clone, Debug)]
enum Accumulator {
    Nothing,
    LongSum(Sums),
    DoubleSum(Vec<f64>),
    /// The greatest `word ^ flip`. Flipping all bits turns it into the least.
    Extreme {
        words: Vec<i64>,
        flip: i64,
    },
    LeastText(Sketches<ExtremeText<false>>),
    GreatestText(Sketches<ExtremeText<true>>),
    /// For `COUNT(DISTINCT)`: all values, and the pairs of a group and a value that have occurred.
    Values(Box<(Dictionary, Pairs)>),
    /// The same in [`SetForm::Bitmaps`], with the sum of the sets' weights.
    Words(Sketches<WordSet>, usize),
    Distinct(Sketches<Distinct>),
    /// With whether its argument is a double.
    Apache(Sketches<Apache>, Sketching, bool),
    Quantiles {
        sketches: Sketches<Quantiles>,
        of_doubles: bool,
        precision: Precision,
    },
    /// With whether each argument is a double.
    Moments(Sketches<Moments<1>>, [bool; 1]),
    Comoments(Sketches<Moments<2>>, [bool; 2]),
    /// What the accumulators that round become in an [`exact`] scan.
    ExactSum(Sketches<Exact>),
    ExactMoments(Sketches<ExactMoments<1>>, [bool; 1]),
    ExactComoments(Sketches<ExactMoments<2>>, [bool; 2]),
    Earliest(Sketches<Picked<false>>),
    Latest(Sketches<Picked<true>>),
    Funnels(Box<Funnels>),
    FirstRows(Box<FirstRows>),
    /// Nothing, since the state at this position serves this aggregate too.
    SameAs(usize),
}

/// Evaluates `$then` with the sketches of any variant that has some, and matches the other arms as usual.
macro_rules! match_accumulator {
    ($accumulator:expr, $sketches:ident => $then:expr, $($arms:tt)*) => {
        match $accumulator {
            Accumulator::LeastText($sketches) => $then,
            Accumulator::GreatestText($sketches) => $then,
            Accumulator::Words($sketches, _) => $then,
            Accumulator::Distinct($sketches) => $then,
            Accumulator::Apache($sketches, ..) => $then,
            Accumulator::Quantiles { sketches: $sketches, .. } => $then,
            Accumulator::Moments($sketches, _) => $then,
            Accumulator::Comoments($sketches, _) => $then,
            Accumulator::ExactSum($sketches) => $then,
            Accumulator::ExactMoments($sketches, _) => $then,
            Accumulator::ExactComoments($sketches, _) => $then,
            Accumulator::Earliest($sketches) => $then,
            Accumulator::Latest($sketches) => $then,
            $($arms)*
        }
    };
}
use match_accumulator;

fn set_sizes(members: &Pairs) -> Counts {
    let mut sizes = Counts::default();
    members.as_slice().chunk_by(|a, b| a[0] == b[0]).for_each(|run| sizes.add(run[0][0], run.len() as i64));
    sizes
}

/// Adds the `hash` of each of up to [`BLOCK`] `items` to the sketches of an `ApproxDistinct`.
#[inline(always)]
fn add_hashes<T: Copy>(each: &mut Sketches<Distinct>, targets: Targets, items: &[T], hash: impl Fn(T) -> u64) {
    vectorized(
        #[inline(always)]
        || {
            let hashes = &mut [0; BLOCK][..items.len()];
            hashes.iter_mut().zip(items).for_each(|(to, &item)| *to = hash(item));
            if let Targets::Same { group, .. } = targets {
                return each.change(group, |it| it.add_all(hashes));
            }
            targets.for_each(
                #[inline(always)]
                |row, group| each.change_quickly(group, |it| it.add_if_dense(hashes[row]), |it| it.add(hashes[row])),
            );
        },
    );
}

/// Adds up to [`BLOCK`] values to the sketches of an `ApproxQuantile`.
fn add_to_quantiles(
    each: &mut Sketches<Quantiles>,
    targets: Targets,
    (words, value): (&[i64], impl Fn(i64) -> f64),
    weights: Option<&[i64]>,
    precision: Precision,
) {
    let keys = &mut [0; BLOCK][..words.len()];
    vectorized(
        #[inline(always)]
        || keys.iter_mut().zip(words).for_each(|(to, &word)| *to = quantile_key(value(word))),
    );
    targets.for_each(
        #[inline(always)]
        |row, group| {
            let (key, times) = (keys[row], weights.map_or(1, |weights| weights[row] as u64));
            each.change_quickly(
                group,
                |it| it.count_in_window(key, times, precision),
                |it| it.count(key, times, precision),
            );
        },
    );
}

/// Whether two aggregates are quantiles of the same values, or columns of the same row, so that one state serves both.
pub(crate) fn share_a_sketch(first: &Aggregate, second: &Aggregate) -> bool {
    match (&first.function, &second.function) {
        (Function::ApproxQuantile(a, _, of_a), Function::ApproxQuantile(b, _, of_b)) => {
            (a, of_a) == (b, of_b) && first.filter == second.filter
        }
        (a, b) => is_of_same_row(a, b) && first.filter == second.filter,
    }
}

pub(crate) fn is_of_same_row(first: &Function, second: &Function) -> bool {
    matches!((first, second), (Function::FirstRow(a, _), Function::FirstRow(b, _)) if a == b)
}

impl AggregateState {
    /// An empty state for each aggregate. Neighbours share one if they can.
    pub fn for_all(aggregates: &[Aggregate]) -> Vec<Self> {
        let mut states = Vec::with_capacity(aggregates.len());
        for sharing in aggregates.chunk_by(share_a_sketch) {
            let owner = states.len();
            states.push(Self::new(&sharing[0].function));
            states.resize(
                owner + sharing.len(),
                Self { counted: Counts::default(), accumulator: Accumulator::SameAs(owner) },
            );
        }
        states
    }

    /// If this aggregate shares another's state, the position of that state. This one is then never fed.
    pub fn owner(&self) -> Option<usize> {
        if let Accumulator::SameAs(owner) = self.accumulator { Some(owner) } else { None }
    }

    pub fn new(function: &Function) -> Self {
        let kind = operand(function).map_or(ColumnType::Long, Expr::kind);
        let accumulator = match (function, kind) {
            (Function::Rows | Function::Count(_), _) => Accumulator::Nothing,
            (Function::Sum(_) | Function::Avg(_), ColumnType::Double) => Accumulator::DoubleSum(Vec::new()),
            (Function::Sum(_) | Function::Avg(_), _) => Accumulator::LongSum(Sums::default()),
            (Function::Min(_), ColumnType::String) => Accumulator::LeastText(Sketches::default()),
            (Function::Max(_), ColumnType::String) => Accumulator::GreatestText(Sketches::default()),
            (Function::Min(_), _) => Accumulator::Extreme { words: Vec::new(), flip: !0 },
            (Function::Max(_), _) => Accumulator::Extreme { words: Vec::new(), flip: 0 },
            (Function::CountDistinct(_, SetForm::Bitmaps), _) if kind != ColumnType::String => {
                Accumulator::Words(Sketches::default(), 0)
            }
            (Function::CountDistinct(..), _) => {
                Accumulator::Values(Box::new((Dictionary::new(kind), Pairs::default())))
            }
            (Function::ApproxDistinct(_), _) => Accumulator::Distinct(Sketches::default()),
            (&Function::Sketch(_, how), _) => Accumulator::Apache(Sketches::default(), how, kind == ColumnType::Double),
            (Function::Moments(..), _) => Accumulator::Moments(Sketches::default(), [kind == ColumnType::Double]),
            (Function::Comoments(pair, _), _) => {
                Accumulator::Comoments(Sketches::default(), pair.each_ref().map(|it| it.kind() == ColumnType::Double))
            }
            (Function::Earliest(_), _) => Accumulator::Earliest(Sketches::default()),
            (Function::Latest(_), _) => Accumulator::Latest(Sketches::default()),
            (&Function::Funnel(_, funnel), _) => Accumulator::Funnels(Box::new(Funnels::new(funnel))),
            (Function::FirstRow(order, _), _) => Accumulator::FirstRows(Box::new(FirstRows::new(order))),
            (&Function::ApproxQuantile(.., precision), _) => Accumulator::Quantiles {
                sketches: Sketches::default(),
                of_doubles: kind == ColumnType::Double,
                precision,
            },
        };
        Self { counted: Counts::default(), accumulator }
    }

    pub fn grow(&mut self, groups: usize) {
        match_accumulator!(&mut self.accumulator, sketches => sketches.grow(groups),
            Accumulator::Nothing | Accumulator::SameAs(_) | Accumulator::LongSum(_) | Accumulator::Values(_) => {}
            Accumulator::DoubleSum(sums) => sums.resize(groups, 0.0),
            Accumulator::Extreme { words, .. } => words.resize(groups, i64::MIN),
            Accumulator::Funnels(it) => it.grow(groups),
            Accumulator::FirstRows(it) => it.grow(groups),
        );
    }

    /// For `MIN` or `MAX`: returns a function that says whether words within some bounds could change any of these
    /// groups.
    pub fn may_change(&self, targets: Targets) -> impl Fn((i64, i64)) -> bool + use<> {
        let Accumulator::Extreme { words, flip } = &self.accumulator else { unreachable!("it keeps an extreme") };
        let (lowest, flip) = (lowest(words, targets), *flip);
        move |(min, max)| (min ^ flip).max(max ^ flip) > lowest
    }

    /// Adds up to [`BLOCK`] values, none of them null, each as often as its weight says. The caller updates `counted`.
    pub fn add(&mut self, groups: usize, targets: Targets, values: &Vector, weights: Option<&[i64]>) {
        let words = values.words.as_slice();
        let weight = |row: usize| weights.map_or(1, |weights| weights[row]);
        match &mut self.accumulator {
            Accumulator::Nothing | Accumulator::SameAs(_) => {}
            Accumulator::LongSum(sums) if weights.is_none() => sums.add_rows(groups, targets, words),
            Accumulator::LongSum(sums) => {
                targets.for_each(|row, group| sums.add(group, i128::from(words[row]) * i128::from(weight(row))));
            }
            Accumulator::DoubleSum(sums) if weights.is_none() => add_doubles(sums, targets, words, to_double),
            Accumulator::DoubleSum(sums) => {
                targets.for_each(|row, group| sums[group as usize] += to_double(words[row]) * weight(row) as f64);
            }
            Accumulator::Extreme { words: best, flip } => raise(best, targets, words, *flip),
            Accumulator::LeastText(each) => {
                targets.for_each(|row, group| each.change(group, |it| it.add(values.text(row))))
            }
            Accumulator::GreatestText(each) => {
                targets.for_each(|row, group| each.change(group, |it| it.add(values.text(row))))
            }
            Accumulator::Values(accumulator) => {
                let mut ids = Vec::new();
                accumulator.0.intern(values, &mut ids);
                self.add_members(groups, targets, &ids);
            }
            Accumulator::Words(each, weights) => add_to_sets(each, weights, targets, words),
            Accumulator::Distinct(each) if values.is_text => {
                let hashes: Vec<_> = (0..values.len()).map(|row| hash_text(values.text(row))).collect();
                add_hashes(each, targets, &hashes, |hash| hash);
            }
            Accumulator::Distinct(each) => add_hashes(each, targets, words, hash_word),
            Accumulator::Apache(each, how, is_double) => {
                targets.for_each(|row, group| each.change(group, |it| it.add(*how, values.get(row), *is_double)));
            }
            Accumulator::Quantiles { sketches, of_doubles: true, precision } => {
                add_to_quantiles(sketches, targets, (words, to_double), weights, *precision);
            }
            Accumulator::Quantiles { sketches, of_doubles: false, precision } => {
                add_to_quantiles(sketches, targets, (words, |word| word as f64), weights, *precision);
            }
            Accumulator::Moments(each, of_doubles) => add_to_moments(each, targets, ([values], *of_doubles), weights),
            Accumulator::ExactSum(each) => targets.for_each(|row, group| {
                let value = Exact::from(to_double(words[row]));
                let all = if weights.is_some() { value.times(&i128::from(weight(row)).into()) } else { value };
                each.change(group, |it| it.add(&all));
            }),
            Accumulator::ExactMoments(each, of_doubles) => {
                add_to_exact_moments(each, targets, ([values], *of_doubles), weights);
            }
            Accumulator::Comoments(..)
            | Accumulator::ExactComoments(..)
            | Accumulator::Earliest(_)
            | Accumulator::Latest(_) => {
                unreachable!("it takes pairs")
            }
            Accumulator::Funnels(_) | Accumulator::FirstRows(_) => unreachable!("it takes several values"),
        }
    }

    /// For a distinct count in [`SetForm::Pairs`]: the values of all its sets. It may have others too.
    pub fn members(&mut self) -> &mut Dictionary {
        let Accumulator::Values(accumulator) = &mut self.accumulator else { unreachable!("it keeps pairs") };
        &mut accumulator.0
    }

    /// As [`Self::add`], given the values' ids among the [`Self::members`].
    pub fn add_members(&mut self, groups: usize, targets: Targets, ids: &[u32]) {
        let Accumulator::Values(accumulator) = &mut self.accumulator else { unreachable!("it keeps pairs") };
        let mut owners = vec![0; ids.len()];
        targets.for_each(|row, group| owners[row] = group);
        accumulator.1.intern(&mut owners, ids, [groups, accumulator.0.len()]);
    }

    /// As [`Self::add`] for a function of two arguments, which may be null. Such a function makes no use of `counted`.
    pub fn add_pairs(&mut self, targets: Targets, pairs: [&Vector; 2], weights: Option<&[i64]>) {
        match &mut self.accumulator {
            Accumulator::Comoments(each, of_doubles) => add_to_moments(each, targets, (pairs, *of_doubles), weights),
            Accumulator::ExactComoments(each, of_doubles) => {
                add_to_exact_moments(each, targets, (pairs, *of_doubles), weights);
            }
            Accumulator::Earliest(each) => add_to_picked(each, targets, pairs),
            Accumulator::Latest(each) => add_to_picked(each, targets, pairs),
            Accumulator::Funnels(it) => it.add(targets, pairs),
            _ => unreachable!("it takes single values"),
        }
    }

    /// As [`Self::add`] for a sum, given the bits of [`Numbers`](crate::select::numbers::Numbers).
    pub fn add_numbers(&mut self, groups: usize, targets: Targets, bits: &[i64]) {
        match &mut self.accumulator {
            Accumulator::LongSum(sums) => sums.add_rows(groups, targets, bits),
            Accumulator::DoubleSum(sums) => add_doubles(sums, targets, bits, crate::select::numbers::double_of),
            _ => unreachable!("it keeps a sum"),
        }
    }

    /// As [`Self::add_pairs`], for all the arguments of a [`Function::FirstRow`].
    pub fn add_rows(&mut self, targets: Targets, columns: &[Vector]) {
        let Accumulator::FirstRows(rows) = &mut self.accumulator else { unreachable!("it keeps rows") };
        rows.add(targets, columns);
    }

    /// As [`Self::add`] for a sum of longs, given the total of some values in one group.
    pub fn add_to_sum(&mut self, group: u32, total: i128) {
        let Accumulator::LongSum(sums) = &mut self.accumulator else { unreachable!("it keeps a sum of longs") };
        sums.add(group, total);
    }

    /// Takes parts out of each sum of longs until it fits 64 bits, and returns them with their groups.
    pub fn take_excess(&mut self, groups: usize) -> Vec<(u32, i64)> {
        let Accumulator::LongSum(sums) = &mut self.accumulator else { return Vec::new() };
        let mut parts = Vec::new();
        for group in 0..groups as u32 {
            while i64::try_from(sums.get(group)).is_err() {
                let part = if sums.get(group) > 0 { i64::MAX } else { i64::MIN };
                sums.add(group, -i128::from(part));
                parts.push((group, part));
            }
        }
        parts
    }

    /// As [`Self::add`] for `ApproxDistinct`, given the values' [`sparse_entry`](crate::sketch::sparse_entry).
    pub fn add_sparse_entries(&mut self, targets: Targets, entries: &[u32]) {
        let Accumulator::Distinct(each) = &mut self.accumulator else {
            unreachable!("it keeps a sketch of distinct values")
        };
        add_hashes(each, targets, entries, hash_of_entry);
    }

    /// Merges states that [`Self::stored`] made, none of which is null. The caller updates `counted`.
    pub fn add_stored(&mut self, groups: usize, targets: Targets, stored: &Vector) -> Result<(), Malformed> {
        fn merge<S: Sketch>(
            each: &mut Sketches<S>,
            targets: Targets,
            stored: &Vector,
            adapt: impl Fn(&mut S),
        ) -> Result<(), Malformed> {
            let mut outcome = Ok(());
            targets.for_each(|row, group| outcome = outcome.and(each.merge_stored(group, stored.text(row), &adapt)));
            outcome
        }
        match &mut self.accumulator {
            Accumulator::Distinct(each) => merge(each, targets, stored, |_| ()),
            Accumulator::Apache(each, ..) => {
                let mut outcome = Ok(());
                targets.for_each(|row, group| {
                    each.change(group, |it| outcome = outcome.and(it.add_stored(stored.text(row))))
                });
                outcome
            }
            Accumulator::Quantiles { sketches, precision, .. } => {
                merge(sketches, targets, stored, |it| it.limit_to(*precision))
            }
            Accumulator::Moments(each, _) => merge(each, targets, stored, |_| ()),
            Accumulator::Comoments(each, _) => merge(each, targets, stored, |_| ()),
            Accumulator::ExactMoments(each, _) => exact::add_stored_moments(each, targets, stored),
            Accumulator::ExactComoments(each, _) => exact::add_stored_moments(each, targets, stored),
            Accumulator::Earliest(each) => merge(each, targets, stored, |_| ()),
            Accumulator::Latest(each) => merge(each, targets, stored, |_| ()),
            _ => {
                self.add(groups, targets, stored, None);
                Ok(())
            }
        }
    }

    /// What a summary keeps for these groups: a sketch's bytes, or else the final value.
    pub fn stored(&self, aggregate: &Aggregate, rows: &Counts, groups: &[u32]) -> Result<Vector, QueryError> {
        fn encoded<S: Sketch>(each: &Sketches<S>, groups: &[u32]) -> Vector {
            let (mut to, mut vector) = (Writer::default(), Vector::new(ColumnType::String));
            for &group in groups {
                each.get(group).write(&mut to);
                vector.words.push(to.0.len() as i64);
            }
            Vector { bytes: to.0, ..vector }
        }
        match &self.accumulator {
            Accumulator::Distinct(each) => Ok(encoded(each, groups)),
            Accumulator::Apache(each, ..) => Ok(encoded(each, groups)),
            Accumulator::Quantiles { sketches, .. } => Ok(encoded(sketches, groups)),
            Accumulator::Moments(each, _) => Ok(encoded(each, groups)),
            Accumulator::Comoments(each, _) => Ok(encoded(each, groups)),
            Accumulator::Earliest(each) => Ok(encoded(each, groups)),
            Accumulator::Latest(each) => Ok(encoded(each, groups)),
            _ => self.finish(aggregate, rows, groups.iter().copied()),
        }
    }

    /// The final values of some groups. Fails if any group's sum overflows, even one that is not asked for.
    pub fn finish(
        &self,
        aggregate: &Aggregate,
        rows: &Counts,
        groups: impl ExactSizeIterator<Item = u32>,
    ) -> Result<Vector, QueryError> {
        let function = &aggregate.function;
        let base = aggregate.filter.is_true().then_some(rows);
        let count = |group| self.counted.get(group).wrapping_add(base.map_or(0, |rows| rows.get(group)));
        let or_null = |group, word| if count(group) == 0 { Cell::Null } else { Cell::Word(word) };
        let double = |group, sum: f64| {
            let divisor = if matches!(function, Function::Avg(_)) { count(group) as f64 } else { 1.0 };
            or_null(group, to_word(sum / divisor))
        };
        let mut out = Vector::new(function.kind());
        out.words.reserve(groups.len());
        match &self.accumulator {
            Accumulator::Nothing => out.words.extend(groups.map(count)),
            Accumulator::SameAs(_) => unreachable!("`Groups::state` gives the state that is shared"),
            Accumulator::LongSum(_) if function.kind() == ColumnType::Double => {
                groups.for_each(|group| out.push(double(group, self.sum(group))));
            }
            Accumulator::LongSum(sums) if !sums.all_fit_a_long() => {
                return Err(QueryError::Invalid("a SUM overflows 64 bits; cast its argument to DOUBLE".into()));
            }
            Accumulator::LongSum(sums) if base.is_some() && self.counted.is_zero() && rows.get(0) != 0 => {
                out.words.extend(groups.map(|group| sums.get(group) as i64));
            }
            Accumulator::LongSum(sums) => groups.for_each(|group| out.push(or_null(group, sums.get(group) as i64))),
            Accumulator::DoubleSum(sums) => groups.for_each(|group| out.push(double(group, sums[group as usize]))),
            Accumulator::Extreme { words, flip } => {
                groups.for_each(|it| out.push(or_null(it, words[it as usize] ^ flip)))
            }
            Accumulator::LeastText(each) => {
                groups.for_each(|it| out.push(each.get(it).0.as_deref().map_or(Cell::Null, Cell::Text)))
            }
            Accumulator::GreatestText(each) => {
                groups.for_each(|it| out.push(each.get(it).0.as_deref().map_or(Cell::Null, Cell::Text)));
            }
            Accumulator::Values(accumulator) => {
                let distinct = set_sizes(&accumulator.1);
                out.words.extend(groups.map(|group| distinct.get(group)));
            }
            Accumulator::Words(each, _) => out.words.extend(groups.map(|group| each.get(group).len() as i64)),
            Accumulator::Distinct(each) => out.words.extend(groups.map(|group| each.get(group).estimate())),
            Accumulator::Apache(each, ..) => {
                let &Function::Sketch(_, how) = function else { panic!("finished with another scan") };
                groups.into_iter().try_for_each(|group| each.get(group).finish(how, &mut out))?;
            }
            Accumulator::Quantiles { sketches, .. } => {
                let &Function::ApproxQuantile(_, fraction, _) = function else { panic!("finished with another scan") };
                let estimate = |group| sketches.get(group).estimate(fraction).map(to_word);
                groups.for_each(|group| out.push(estimate(group).map_or(Cell::Null, Cell::Word)));
            }
            Accumulator::Moments(each, _) => finish_moments(groups.map(|it| *each.get(it)), function, &mut out),
            Accumulator::Comoments(each, _) => finish_moments(groups.map(|it| *each.get(it)), function, &mut out),
            Accumulator::ExactSum(each) => groups.for_each(|group| out.push(double(group, each.get(group).round()))),
            Accumulator::ExactMoments(each, _) => {
                finish_moments(groups.map(|it| each.get(it).round()), function, &mut out)
            }
            Accumulator::ExactComoments(each, _) => {
                finish_moments(groups.map(|it| each.get(it).round()), function, &mut out)
            }
            Accumulator::Earliest(each) => finish_picked(each, groups, &mut out)?,
            Accumulator::Latest(each) => finish_picked(each, groups, &mut out)?,
            Accumulator::Funnels(it) => out.words.extend(groups.map(|group| it.steps_taken(group))),
            Accumulator::FirstRows(it) => {
                let &Function::FirstRow(_, column) = function else { panic!("finished with another scan") };
                it.finish(column, groups, &mut out);
            }
        }
        Ok(out)
    }

    /// A group's sum, if it keeps sums.
    #[inline]
    pub fn sum(&self, group: u32) -> f64 {
        match &self.accumulator {
            Accumulator::LongSum(sums) => {
                i64::try_from(sums.get(group)).map_or_else(|_| sums.get(group) as f64, |it| it as f64)
            }
            Accumulator::DoubleSum(sums) => sums[group as usize],
            _ => f64::NAN,
        }
    }

    /// How many values its sets have, in all groups together. A bitmap counts by its [weight](WordSet::weight).
    pub fn set_members(&self) -> usize {
        match &self.accumulator {
            Accumulator::Values(accumulator) => accumulator.1.as_slice().len(),
            Accumulator::Words(_, weights) => *weights,
            Accumulator::Funnels(it) => it.weight(),
            _ => 0,
        }
    }

    pub fn heap_bytes(&self) -> usize {
        let accumulator = match_accumulator!(&self.accumulator, sketches => sketches.heap_bytes(),
            Accumulator::Nothing | Accumulator::SameAs(_) => 0,
            Accumulator::LongSum(sums) => sums.heap_bytes(),
            Accumulator::DoubleSum(sums) => sums.capacity() * 8,
            Accumulator::Extreme { words, .. } => words.capacity() * 8,
            Accumulator::Funnels(it) => it.heap_bytes(),
            Accumulator::FirstRows(it) => it.heap_bytes(),
            Accumulator::Values(accumulator) => accumulator.0.heap_bytes() + accumulator.1.heap_bytes(),
        );
        size_of::<Self>() + self.counted.heap_bytes() + accumulator
    }
}

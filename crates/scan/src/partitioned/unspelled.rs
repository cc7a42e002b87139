//! Rewrites a plan so that its runs have [fingerprints](crate::fingerprint) in place of strings. See journal/fingerprints.md.
//!
//! A string that no later stage reads is never spelled. A top-N first ranks all groups without their strings, and is then
//! run as it was written, on the rows of the groups that may win.

use super::{ExchangePlan, Step};
use crate::values_of;
use arrow_array::{RecordBatch, cast::AsArray, types::Int64Type};
use baton_types::{
    ColumnType, Value,
    dedupe::IdKey,
    scan::{Aggregate, Expr, Filter, Fingerprint, FingerprintedKeys, Order, Output, Scan, Top},
};
use std::{collections::BTreeSet, sync::Arc};

/// With a higher limit, so many strings are spelled anyway that a second pass does not pay.
const MAX_WINNERS: usize = 50_000;
/// Strings break ties, so every group that ties with the last winner is a candidate. A ranking has room for so many, and
/// for half as many as there are winners.
const SPARE_CANDIDATES: usize = 2_048;
/// The second pass compares so few bits of a fingerprint that it also makes one in about so many of the other groups. Its test
/// then stays in the processor's cache.
const GROUPS_PER_STRAY: usize = 128;

/// What becomes of the result columns of a group-by, when some keys give way to their fingerprint and some aggregates are
/// dropped.
struct Renumbering {
    fingerprinted: FingerprintedKeys,
    /// Each column's new position, if it stays.
    positions: Vec<Option<usize>>,
    /// The position of the fingerprint's first half.
    first_half: usize,
    /// The group-by as it is scanned, and as it is merged.
    scanned: Arc<Scan>,
    merged: Arc<Scan>,
}

impl Renumbering {
    fn new(scan: &Scan, fingerprinted: FingerprintedKeys, keeps: impl Fn(usize) -> bool) -> Option<Self> {
        let Output::Groups { keys, aggregates } = &scan.output else { return None };
        let (mut positions, mut new_keys, mut kept) = (Vec::new(), Vec::new(), Vec::<Aggregate>::new());
        for (position, key) in keys.iter().enumerate() {
            positions.push((!fingerprinted.has(position)).then_some(new_keys.len()));
            new_keys.extend((!fingerprinted.has(position)).then(|| key.clone()));
        }
        let first_half = new_keys.len();
        new_keys.extend([(); 2].map(|()| Expr::Literal(Value::Long(0), ColumnType::Long)));
        for (aggregate, position) in aggregates.iter().zip(keys.len()..) {
            positions.push(keeps(position).then_some(new_keys.len() + kept.len()));
            kept.extend(keeps(position).then(|| aggregate.clone()));
        }
        let with = |keys| {
            let output = Output::Groups { keys, aggregates: kept.clone() };
            Arc::new(Scan { output, top: None, ..scan.clone() })
        };
        let (scanned, merged) = (with(keys.clone()), with(new_keys));
        (fingerprinted.positions != 0).then_some(Self { fingerprinted, positions, first_half, scanned, merged })
    }

    fn half(&self, nth: usize) -> Expr {
        Expr::Column(Scan::result_column(self.first_half + nth, ColumnType::Long))
    }

    /// `None` if it reads a column that is gone.
    fn expr(&self, value: &Expr) -> Option<Expr> {
        let Expr::Column(column) = value else {
            return value.map_children(&mut |it| self.expr(it), &mut |it| self.filter(it));
        };
        let position = (*self.positions.get(Scan::result_position(&column.name)?)?)?;
        Some(Expr::Column(Scan::result_column(position, column.kind)))
    }

    fn filter(&self, filter: &Filter) -> Option<Filter> {
        if let Filter::IsNull(Expr::Column(column)) = filter
            && self.fingerprinted.positions.is_power_of_two()
            && self.fingerprinted.has(Scan::result_position(&column.name)?)
        {
            return Some(Filter::All([0, 1].map(|nth| Filter::In(self.half(nth), vec![Value::Long(0)])).into()));
        }
        filter.map_children(&mut |it| self.expr(it), &mut |it| self.filter(it))
    }

    fn stage(&self, stage: &Scan) -> Option<Arc<Scan>> {
        stage.map_children(&mut |it| self.expr(it), &mut |it| self.filter(it)).map(Arc::new)
    }
}

/// A bit for each of the keys that are strings.
fn strings_among(keys: &[Expr]) -> impl Iterator<Item = u64> {
    keys.iter().zip(0..u64::BITS).filter(|(key, _)| key.kind() == ColumnType::String).map(|(_, nth)| 1 << nth)
}

/// The first pass of a top-N.
pub struct Ranking {
    /// Its rows are the best groups in order: the values that rank each, and then the first half of its fingerprint.
    pub plan: ExchangePlan,
    /// The plan as it was, and the keys that have the fingerprint there.
    whole: ExchangePlan,
    strings: Vec<Expr>,
    secret: IdKey,
    winners: usize,
    most_candidates: usize,
}

impl ExchangePlan {
    /// A plan with the same result, which spells none of the table's strings that it only has to tell apart.
    #[must_use]
    pub fn without_unread_strings(&self, secret: IdKey) -> Self {
        (0..self.steps.len())
            .fold(self.clone(), |plan, step| plan.without_unread_strings_of(step, secret).unwrap_or(plan))
    }

    fn without_unread_strings_of(&self, step: usize, secret: IdKey) -> Option<Self> {
        let keys = self.keys_to_fingerprint(step)?;
        let without = |positions| self.with_fingerprints(step, FingerprintedKeys { secret, positions });
        let unread: Vec<_> = strings_among(keys).filter(|&key| without(key).is_some()).collect();
        // A test for null needs a fingerprint of that key alone.
        without(unread.iter().sum()).or_else(|| without(*unread.last()?))
    }

    /// The keys of a step, if it alone fills its exchange, and from the table. Under a row filter each row's string is spelled
    /// anyway.
    fn keys_to_fingerprint(&self, step: usize) -> Option<&[Expr]> {
        let Step { input: None, scan, output, fingerprinted: None } = &self.steps[step] else { return None };
        let Output::Groups { keys, .. } = &scan.output else { return None };
        let is_alone = self.steps.iter().filter(|it| it.output == *output).count() == 1;
        (is_alone && scan.filter.as_restricted().is_none()).then_some(keys)
    }

    /// `None` if a later step reads one of these keys.
    fn with_fingerprints(&self, step: usize, fingerprinted: FingerprintedKeys) -> Option<Self> {
        let (mut plan, Step { scan, output, .. }) = (self.clone(), &self.steps[step]);
        let renumbering = Renumbering::new(scan, fingerprinted, |_| true)?;
        let last = (output + 1 == self.exchanges.len()).then_some(&mut plan.last);
        for reader in plan.steps.iter_mut().filter(|it| it.input == Some(*output)).map(|it| &mut it.scan).chain(last) {
            *reader = renumbering.stage(reader)?;
        }
        plan.steps[step].fingerprinted = Some(fingerprinted);
        plan.exchanges[*output] = renumbering.merged;
        Some(plan)
    }

    /// The first pass, if the plan is a top-N that can be ranked without its strings.
    ///
    /// Beside a key that is a number, the strings may well be few, and would then rule out hardly any row in the second pass.
    pub fn ranking(&self, secret: IdKey) -> Option<Ranking> {
        let ([step], Output::Rows(values), Some(top)) = (&self.steps[..], &self.last.output, &self.last.top) else {
            return None;
        };
        let winners = usize::try_from(top.limit?).ok().filter(|limit| (1..=MAX_WINNERS).contains(limit))?;
        let keys = self.keys_to_fingerprint(0)?;
        let strings: Vec<_> = keys.iter().filter(|key| !matches!(key, Expr::TimeFloor(_))).cloned().collect();
        if strings_among(keys).count() < strings.len() || strings.iter().any(|key| key.as_column().is_none()) {
            return None;
        }
        let fingerprinted = FingerprintedKeys { secret, positions: strings_among(keys).sum() };
        let with_all = Renumbering::new(&step.scan, fingerprinted, |_| true)?;
        let order: Vec<_> = top.order.iter().take_while(|it| with_all.expr(&values[it.column]).is_some()).collect();
        order.first()?;

        let most_candidates = winners + winners / 2 + SPARE_CANDIDATES;
        let ranked_by = Output::Rows(order.iter().map(|it| values[it.column].clone()).collect());
        let mut last = Scan { output: ranked_by, ..Scan::clone(&self.last) };
        let mut read = BTreeSet::new();
        last.for_each_input(&mut |input| read.extend(input.as_column().and_then(|it| Scan::result_position(&it.name))));
        let order = order.iter().enumerate().map(|(column, &&it)| Order { column, ..it }).collect();
        last.top = Some(Top { order, limit: Some(most_candidates as u64) });

        let renumbering = Renumbering::new(&step.scan, fingerprinted, |position| read.contains(&position))?;
        let mut last = Arc::unwrap_or_clone(renumbering.stage(&last)?);
        if let Output::Rows(values) = &mut last.output {
            values.push(renumbering.half(0));
        }
        let step = Step { scan: renumbering.scanned, fingerprinted: Some(fingerprinted), ..step.clone() };
        Some(Ranking {
            plan: Self { exchanges: vec![renumbering.merged], steps: vec![step], last: Arc::new(last) },
            whole: self.clone(),
            strings,
            secret,
            winners,
            most_candidates,
        })
    }
}

impl Ranking {
    /// The plan that gives the result, from the `ranked` rows of the first pass. It reads only the groups that may win, unless too
    /// many tie with the last winner.
    pub fn second_pass(self, ranked: &RecordBatch) -> ExchangePlan {
        let Self { plan, mut whole, strings, secret, winners, most_candidates } = self;
        let mut columns: Vec<_> =
            ranked.columns().iter().zip(plan.last.kinds()).map(|(column, kind)| values_of(column, kind)).collect();
        columns.pop();
        let (mut halves, rows) =
            (&ranked.column(columns.len()).as_primitive::<Int64Type>().values()[..], ranked.num_rows());
        match (winners..rows).find(|&row| columns.iter().any(|column| column[row] != column[winners - 1])) {
            None if rows == most_candidates => return whole,
            // A sum of doubles may come out a little different in the second pass, so the runners-up stay.
            Some(beaten) if !plan.steps[0].scan.rounds() => halves = &halves[..beaten],
            _ => {}
        }
        let bits = ((halves.len() * GROUPS_PER_STRAY).next_power_of_two().ilog2() as u8).min(Fingerprint::MAX_BITS);
        let wanted: BTreeSet<_> = halves.iter().map(|half| Value::Long(half & ((1 << bits) - 1))).collect();
        let fingerprint = Expr::Fingerprint(Box::new(Fingerprint { secret, strings, bits }));
        let is_candidate = if rows == 0 { Filter::FALSE } else { Filter::In(fingerprint, Vec::from_iter(wanted)) };
        let scan = Arc::make_mut(&mut whole.steps[0].scan);
        scan.filter = scan.filter.clone().and(is_candidate);
        whole
    }
}

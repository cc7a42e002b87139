//! Hands the keys that one side of a join has to the scan of the other side, as a filter.
//!
//! The join itself stays. So the keys need only include those that reach it, and they are taken straight from a scan's
//! result, or from a subquery that has [run first](crate::optimizer::subqueries_first). Leaving a filter out changes no answer.

use super::{Sizes, blanks, lookups::LookupJoin, template_of};
use crate::{
    pushdown::template::{self, Template},
    resolve::catalog::{PlanSource, SourceKind},
    typing::values,
};
use baton_types::{
    QueryError, TIME, TableScan, Value,
    in_flight::Reservation,
    scan::{self, KeyClasses, Output},
};
use datafusion::{
    arrow::array::{Array, RecordBatch},
    common::{NullEquality, ScalarValue, tree_node::TreeNodeRecursion},
    error::Result,
    logical_expr::{Aggregate, Expr, Join, JoinType, LogicalPlan},
};
use std::sync::Arc;

/// A filter is sent to every node and is part of a cache's key, so one with more keys is not used.
const MAX_KEYS: usize = KeyClasses::MAX_LISTED;
/// A plan's filters are made on a thread that serves other clients too, so they share this many keys.
const MAX_KEYS_IN_PLAN: usize = 1 << 17;
/// A filter may have so many bytes for each key that it may have.
const KEY_BYTES: usize = 16;
/// The scans that give keys may all run at once.
const MAX_FILTERS: usize = 12;

/// Says that one scan needs only the rows whose `key` is in a column of another scan's result.
pub struct KeyFilter {
    /// The places of the two scans among the plan's sources.
    pub from: usize,
    pub to: usize,
    pub column: usize,
    pub key: scan::Expr,
    /// The place of `key` in its own scan's result.
    key_column: usize,
    max_keys: usize,
    pub unmatched: Unmatched,
}

/// What a scan does with the rows whose key is not listed.
#[derive(Clone, Copy, PartialEq)]
pub enum Unmatched {
    Dropped,
    /// It gives their key as null. See [`blanks`].
    Blanked,
}

impl KeyFilter {
    /// Adds the filter to `scan`, given the other scan's `rows`, and its memory to `held`.
    pub fn apply(&self, rows: &RecordBatch, scan: &mut TableScan, held: &mut Reservation) -> Result<(), QueryError> {
        let column = rows.column(self.column);
        let bytes = column.to_data().get_slice_memory_size().unwrap_or(usize::MAX);
        if self.has_room(column.len(), bytes, held)? {
            let value = |row| values::value(&ScalarValue::try_from_array(column, row).ok()?);
            let keys: Option<Vec<Value>> = (0..column.len()).filter(|row| column.is_valid(*row)).map(value).collect();
            keys.into_iter().for_each(|keys| self.add(keys, scan));
        }
        Ok(())
    }

    /// As [`Self::apply`], given the keys. Returns whether they were few enough.
    pub fn apply_list(&self, keys: &[Value], scan: &mut TableScan, held: &mut Reservation) -> Result<bool, QueryError> {
        let fits = self.has_room(keys.len(), keys.iter().map(Value::text_bytes).sum(), held)?;
        if fits {
            self.add(keys.to_vec(), scan);
        }
        Ok(fits)
    }

    /// Whether it hands the keys of that join's dimension to its facts.
    pub fn is_of(&self, join: &LookupJoin) -> bool {
        let LookupJoin { facts, dimension, .. } = join;
        (self.from, self.column, self.to, self.key_column)
            == (dimension.source, dimension.column, facts.source, facts.column)
    }

    /// Whether so many keys are few enough. If so, their memory is added to `held`.
    fn has_room(&self, keys: usize, bytes: usize, held: &mut Reservation) -> Result<bool, QueryError> {
        let fits = keys <= self.max_keys && bytes <= self.max_keys * KEY_BYTES;
        if fits {
            held.grow(bytes + keys * size_of::<Value>())?;
        }
        Ok(fits)
    }

    fn add(&self, keys: Vec<Value>, scan: &mut TableScan) {
        let scan::Scan { filter, output, .. } = scan.for_stored_values();
        if self.unmatched == Unmatched::Blanked {
            let (Output::Groups { keys: values, .. } | Output::Rows(values)) = output;
            let (listed, null) =
                (template::one_of(self.key.clone(), keys), scan::Expr::Literal(Value::Null, self.key.kind()));
            values[self.key_column] = scan::Expr::Case(vec![(listed, self.key.clone())], Box::new(null));
            return;
        }
        // A condition guards those after it.
        let is_guard = filter.can_fail() && !self.key.can_fail();
        let (others, listed) =
            (std::mem::replace(filter, scan::Filter::TRUE), template::one_of(self.key.clone(), keys));
        *filter = template::all(if is_guard { [listed, others] } else { [others, listed] });
    }
}

/// What filters are chosen for.
#[derive(Clone, Copy, PartialEq)]
pub enum Use {
    Speed,
    /// An earlier plan has failed, perhaps on a row without a partner. So they also guard the scans that can fail.
    SpeedAndGuards,
}

/// A filter that would change no answer.
struct Candidate<'a> {
    filter: KeyFilter,
    /// `None` for a subquery that has run first.
    from: Option<&'a Template>,
    to: &'a Template,
    is_from_right: bool,
    /// Whether the join only tests for partners.
    is_test: bool,
}

/// Says whether a filter is of use beside those that have been chosen.
type Reason<'a> = &'a dyn Fn(&Candidate, &[KeyFilter]) -> bool;

/// The filters worth having in a plan whose tables have become `sources`. No scan waits for itself through them.
pub fn choose_key_filters(
    plan: &LogicalPlan,
    sources: &[Arc<PlanSource>],
    sizes: &Sizes,
    purpose: Use,
) -> Result<Vec<KeyFilter>> {
    let mut candidates = Vec::new();
    plan.apply_with_subqueries(|node| {
        match node {
            LogicalPlan::Join(join) => add_candidates(join, sources, &mut candidates),
            LogicalPlan::Aggregate(it) => add_blanking_candidates(it, &it.input, sources, &mut candidates),
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    // A filter would keep a scan from sharing its result with an equal one, which may round its sums differently.
    let copies = |scan: &Template| {
        sources.iter().filter_map(|it| template_of(it, sources)).filter(|(_, it)| it.rounds_like(scan)).count()
    };
    candidates.retain(|it| copies(it.to) < 2 || purpose == Use::SpeedAndGuards && it.to.can_fail());
    let weight = |it: &Template| sizes.weight_of_table(it.table(), it.has_window());
    let is_narrowed = |it: &Candidate, chosen: &[KeyFilter]| {
        let narrows = |c: &KeyFilter| c.to == it.filter.from && c.unmatched == Unmatched::Dropped;
        it.from.is_some_and(Template::has_condition) || chosen.iter().any(narrows)
    };
    let guards =
        |it: &Candidate, _: &[KeyFilter]| purpose == Use::SpeedAndGuards && !it.is_from_right && it.to.can_fail();
    let narrows_large_side = |it: &Candidate, chosen: &[KeyFilter]| {
        let Some(from) = it.from.filter(|from| !from.has_limit()) else { return true };
        // Between two aggregates of one size, such as this week's and last week's, the keys would only keep changing the scan.
        let is_small_by_role = it.is_test && it.is_from_right || matches!(from.first().output, Output::Rows(_));
        let (from, to) = (weight(from), weight(it.to));
        is_narrowed(it, chosen) && (from < to || from == to && is_small_by_role)
    };
    let narrows_large_dimension = |it: &Candidate, chosen: &[KeyFilter]| {
        is_narrowed(it, chosen) && Some(weight(it.to)) < it.from.map(weight) && sizes.is_large(it.to.table())
    };
    let mut chosen = Vec::new();
    let reasons: [Reason; 3] = [&guards, &narrows_large_side, &narrows_large_dimension];
    for is_useful in reasons {
        while chosen.len() < MAX_FILTERS
            && let Some(place) = candidates
                .iter()
                .position(|it| is_useful(it, &chosen) && !waits_for(it.filter.from, it.filter.to, &chosen))
        {
            chosen.push(candidates.remove(place).filter);
        }
    }
    let share = MAX_KEYS_IN_PLAN / chosen.len().max(1);
    Ok(chosen.into_iter().map(|it| KeyFilter { max_keys: it.max_keys.min(share), ..it }).collect())
}

pub(super) fn waits_for(scan: usize, other: usize, filters: &[KeyFilter]) -> bool {
    let (mut awaited, mut next) = (vec![scan], 0);
    while let Some(&scan) = awaited.get(next) {
        for filter in filters.iter().filter(|it| it.to == scan) {
            crate::pushdown::place_in(&mut awaited, filter.from);
        }
        next += 1;
    }
    awaited.contains(&other)
}

/// Whether the left and the right side may be filtered. That is so only if their rows without a partner leave no trace.
pub(super) fn filtered_sides(join: &Join) -> [bool; 2] {
    use JoinType::*;
    // `NOT IN` also asks whether the subquery has a null, or any row at all.
    if join.null_equality != NullEquality::NullEqualsNothing || join.null_aware {
        return [false; 2];
    }
    [
        matches!(join.join_type, Inner | Right | LeftSemi | RightSemi),
        matches!(join.join_type, Inner | Left | LeftSemi | RightSemi | LeftAnti | LeftMark),
    ]
}

fn add_candidates<'a>(join: &Join, sources: &'a [Arc<PlanSource>], found: &mut Vec<Candidate<'a>>) {
    use JoinType::*;
    let [filters_left, filters_right] = filtered_sides(join);
    let is_test = !matches!(join.join_type, Inner | Left | Right);
    for (left, right) in &join.on {
        let (left, right) = ((&*join.left, left), (&*join.right, right));
        for (is_allowed, giver, taker, is_right) in
            [(filters_left, right, left, true), (filters_right, left, right, false)]
        {
            // Pushdown turns a semi join round, so that its subquery is on the left.
            let is_from_right = is_right != (join.join_type == RightSemi);
            let candidates = if is_allowed { between(giver, taker, sources) } else { Vec::new() };
            found.extend(candidates.into_iter().map(|it| Candidate { is_from_right, is_test, ..it }));
        }
    }
}

/// Adds those of the joins in `plan` that keep the rows without a partner among a few picked keys. `plan` is below `aggregate`.
fn add_blanking_candidates<'a>(
    aggregate: &Aggregate,
    plan: &LogicalPlan,
    sources: &'a [Arc<PlanSource>],
    found: &mut Vec<Candidate<'a>>,
) {
    use LogicalPlan::{Filter, Join, Projection, SubqueryAlias};
    if matches!(plan, Filter(_) | Join(_) | Projection(_) | SubqueryAlias(_)) {
        plan.inputs().into_iter().for_each(|input| add_blanking_candidates(aggregate, input, sources, found));
    }
    let Join(join) = plan else { return };
    for (pair, (left, right)) in join.on.iter().enumerate() {
        let (left, right) = ((&*join.left, left), (&*join.right, right));
        let candidates = match join.join_type {
            _ if join.null_equality != NullEquality::NullEqualsNothing => return,
            JoinType::Left | JoinType::LeftMark => between(right, left, sources),
            JoinType::Right => between(left, right, sources),
            _ => return,
        };
        for mut it in candidates {
            // Groups that are not aggregated again must stay apart.
            let may_merge = it.to.is_below_joins || matches!(it.to.first().output, Output::Rows(_));
            let key = blanks::Key { source: &sources[it.filter.to], column: it.filter.key_column, join, pair };
            if it.from.is_none_or(Template::has_limit) && may_merge && key.may_be_blanked_below(aggregate) {
                it.filter.unmatched = Unmatched::Blanked;
                found.push(it);
            }
        }
    }
}

/// The ways to hand the keys of one side of a join to the other. Each side is a plan and its key.
fn between<'a>(
    giver: (&LogicalPlan, &Expr),
    taker: (&LogicalPlan, &Expr),
    sources: &'a [Arc<PlanSource>],
) -> Vec<Candidate<'a>> {
    let Some((source, column)) = origins(giver.0, giver.1, Role::Gives).pop() else { return Vec::new() };
    let candidate = |(taker, key_column): (Arc<PlanSource>, usize)| {
        let (from, from_template) = match source.origin {
            SourceKind::Subquery(_) => (sources.iter().position(|it| Arc::ptr_eq(it, &source))?, None),
            _ => template_of(&source, sources).map(|(place, it)| (place, Some(it)))?,
        };
        let (to, template) = template_of(&taker, sources)?;
        let key = template.filterable_output(key_column).filter(|key| !reads_time(key))?.clone();
        let filter = KeyFilter { from, to, column, key, key_column, max_keys: MAX_KEYS, unmatched: Unmatched::Dropped };
        Some(Candidate { filter, from: from_template, to: template, is_from_right: true, is_test: false })
    };
    origins(taker.0, taker.1, Role::Takes).into_iter().filter_map(candidate).collect()
}

/// A scan's time must stay one interval, or its cached result could not be brought up to date.
fn reads_time(value: &scan::Expr) -> bool {
    let mut found = false;
    value.for_each_input(&mut |input| found |= input.as_column().is_none_or(|it| it.name == TIME));
    found
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role {
    /// The scan's column has every value that the key can have, other than null.
    Gives,
    /// Taking the rows with some value out of the scan changes only the rows of the plan whose key is that value, or null.
    Takes,
}

/// The columns of scans that `key`, a column of `plan`, is a copy of.
fn origins(plan: &LogicalPlan, key: &Expr, role: Role) -> Vec<(Arc<PlanSource>, usize)> {
    let key = key.clone().unalias();
    let place = key.try_as_col().and_then(|column| plan.schema().maybe_index_of_column(column));
    place.map(|place| origins_at(plan, place, role)).unwrap_or_default()
}

pub(super) fn origins_at(plan: &LogicalPlan, place: usize, role: Role) -> Vec<(Arc<PlanSource>, usize)> {
    let width = |input: &LogicalPlan| input.schema().fields().len();
    let passed_on = |input| origins_at(input, place, role);
    match plan {
        LogicalPlan::TableScan(it) if it.projection.is_none() => Vec::from_iter(PlanSource::of(it).zip(Some(place))),
        LogicalPlan::Projection(it) => origins(&it.input, &it.expr[place], role),
        LogicalPlan::SubqueryAlias(it) => passed_on(&it.input),
        LogicalPlan::Filter(it) => passed_on(&it.input),
        LogicalPlan::Sort(it) if role == Role::Gives || it.fetch.is_none() => passed_on(&it.input),
        LogicalPlan::Limit(it) if role == Role::Gives => passed_on(&it.input),
        LogicalPlan::Aggregate(it) if it.group_expr.len() + it.aggr_expr.len() == width(plan) => {
            it.group_expr.get(place).map(|key| origins(&it.input, key, role)).unwrap_or_default()
        }
        LogicalPlan::Window(it) if place < width(&it.input) => {
            let is_key =
                |key: &Expr| key.try_as_col().and_then(|key| it.schema.maybe_index_of_column(key)) == Some(place);
            let is_by_key = |call: &Expr| matches!(call.clone().unalias(), Expr::WindowFunction(call) if call.params.partition_by.iter().any(is_key));
            if role == Role::Gives || it.window_expr.iter().all(is_by_key) { passed_on(&it.input) } else { Vec::new() }
        }
        LogicalPlan::Union(it) if role == Role::Takes => it.inputs.iter().flat_map(|it| passed_on(it)).collect(),
        LogicalPlan::Join(it) => match (it.join_type, place.checked_sub(width(&it.left))) {
            (JoinType::RightSemi, _) => passed_on(&it.right),
            (JoinType::RightAnti | JoinType::RightMark, _) | (JoinType::LeftMark, Some(_)) => Vec::new(),
            (_, None) => passed_on(&it.left),
            (_, Some(place)) => origins_at(&it.right, place, role),
        },
        _ => Vec::new(),
    }
}

//! Scan templates. A template is a scan whose filter has *holes*: placeholders for the values that it compares with.
//! Binding fills the holes, and moves the conditions on time from the filter into the scan's intervals.
//!
//! Literals and lifted values take the same path through this module, so a cached plan binds to the scan that planning
//! without the cache would give, or to one that selects the same rows.

use crate::{
    functions::{Scalar, kernel, time},
    parse::shape::CutOff,
    pushdown::buckets,
    typing::values,
};
use baton_types::{
    ColumnType, Grain, Interval, Intervals, Millis, TIME, TableScan, Value, Zone, json,
    scan::{Expr, Filter, Output, Scan},
    time::DAY,
};
use datafusion::error::Result;
use std::{
    borrow::Cow,
    ops::{
        Bound::{self, Excluded, Included, Unbounded},
        RangeBounds,
    },
    sync::Arc,
};

/// A scan of one table, before the values in its filter are known.
pub struct Template {
    table: String,
    condition: Condition,
    /// Has the filter that the condition gives if only times change, so that binding can return this very `Arc`.
    scan: Arc<Scan>,
    /// Stands in for `scan` where the window allows. See [`buckets`].
    since_1970: Option<Arc<Scan>>,
    /// The later stages, each of which reads the result of the one before. They have no holes.
    stages: Vec<Arc<Scan>>,
    /// Whether its groups are joined in the place of its rows.
    pub is_below_joins: bool,
    /// Whether binding must also close some [open](super::open_times) comparisons.
    pub has_open_times: bool,
    pub distinct_counts: Vec<crate::pushdown::DistinctCount>,
}

/// A value that is known once the query's literals, parameters and time are.
#[derive(Clone, PartialEq)]
pub enum Hole {
    Literal(Value),
    Slot(usize),
    Call(Scalar, Vec<Hole>),
    Cast(Box<Hole>, ColumnType, ColumnType),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Comparison {
    Less,
    AtMost,
    AtLeast,
    Greater,
}

/// A [`Filter`] with holes. Like a filter, a condition is true or false for each row, and never null.
#[derive(Clone, PartialEq)]
pub enum Condition {
    Fixed(Filter),
    All(Vec<Condition>),
    Any(Vec<Condition>),
    Not(Box<Condition>),
    Compare(Expr, Comparison, Hole),
    /// SQL's `IN`, or its `NOT IN`, is true.
    In {
        value: Expr,
        list: Vec<Hole>,
        negated: bool,
    },
    /// The hole has this value.
    Is(Hole, Value),
}

impl Template {
    /// Whether both are the same scan, and that aggregates doubles.
    pub fn rounds_like(&self, other: &Self) -> bool {
        let Output::Groups { keys, .. } = &self.scan.output else { return false };
        (&self.table, &self.condition, &self.scan, &self.stages)
            == (&other.table, &other.condition, &other.scan, &other.stages)
            && self.scan.result_columns()[keys.len()..].iter().any(|column| column.kind == ColumnType::Double)
    }

    pub fn new(table: String, condition: Condition, mut scan: Scan, stages: Vec<Arc<Scan>>) -> Self {
        let parts = if let Condition::All(parts) = &condition { &parts[..] } else { &[] };
        scan.filter = split(all(parts.iter().filter_map(|part| part.bind(&[]).ok()))).1;
        let since_1970 = buckets::coarser_since_1970(&scan).map(Arc::new);
        Self {
            table,
            has_open_times: super::open_times::are_in(&scan, &condition),
            condition,
            since_1970,
            scan: Arc::new(scan),
            stages,
            is_below_joins: false,
            distinct_counts: Vec::new(),
        }
    }

    pub fn table(&self) -> &str {
        &self.table
    }

    /// The first stage, with only those conditions that have no holes.
    pub fn first(&self) -> &Scan {
        &self.scan
    }

    pub fn has_condition(&self) -> bool {
        !matches!(&self.condition, Condition::All(parts) if parts.is_empty())
            || self.stages.iter().any(|it| !it.filter.is_true())
    }

    /// Whether a condition bounds its time.
    pub fn has_window(&self) -> bool {
        self.condition.compares_time()
    }

    pub fn has_limit(&self) -> bool {
        self.stages.last().unwrap_or(&self.scan).top.as_ref().is_some_and(|it| it.limit.is_some())
    }

    pub fn can_fail(&self) -> bool {
        let mut found = false;
        self.scan.walk(&mut |part| found = found || part.can_fail());
        found
    }

    /// What a column of the result is computed from, if a filter of the table's rows by that only takes rows out of the result.
    pub fn filterable_output(&self, place: usize) -> Option<&Expr> {
        let (Output::Groups { keys: values, .. } | Output::Rows(values)) = &self.scan.output;
        values.get(place).filter(|_| self.stages.is_empty() && !self.has_limit())
    }

    /// Fills the holes from `slots`, and returns the scan to run.
    pub fn bind(&self, slots: &[Value], cut_off: &[CutOff]) -> Result<TableScan> {
        self.bind_with(Cow::Borrowed(&self.condition), slots, cut_off)
    }

    /// Whether a hole needs the slot `first`, or one after it.
    pub fn needs_later_slots(&self, first: usize) -> bool {
        self.condition.reads(&(first..))
    }

    /// As [`Self::bind`], but leaves out the conditions that need more than these `slots`.
    pub fn bind_without_later_slots(&self, slots: &[Value], cut_off: &[CutOff]) -> Result<TableScan> {
        let parts = if let Condition::All(parts) = &self.condition { &parts[..] } else { &[] };
        let known = parts.iter().filter(|it| !it.reads(&(slots.len()..))).cloned().collect();
        self.bind_with(Cow::Owned(Condition::All(known)), slots, cut_off)
    }

    fn bind_with(&self, mut condition: Cow<Condition>, slots: &[Value], cut_off: &[CutOff]) -> Result<TableScan> {
        cut_off.iter().try_for_each(|cut| condition.to_mut().extend_lists(cut))?;
        let (intervals, filter) = split(condition.bind(slots)?);
        let known = self.since_1970.as_ref().filter(|_| intervals.hull().from >= 0).unwrap_or(&self.scan);
        let scan = if filter == known.filter {
            known.clone()
        } else {
            Arc::new(Scan { top: known.top.clone(), ..Scan::new(filter, known.output.clone()) })
        };
        let scan = match self.has_open_times {
            true => Arc::new(
                super::open_times::bind(&scan, slots).ok_or_else(|| crate::error::invalid("a time is unknown"))?,
            ),
            false => scan,
        };
        Ok(TableScan { table: self.table.clone(), intervals, scan, stages: self.stages.clone(), planned: None })
    }
}

impl Hole {
    /// Whether it needs any of these slots.
    pub(super) fn reads(&self, slots: &impl RangeBounds<usize>) -> bool {
        match self {
            Self::Literal(_) => false,
            Self::Slot(own) => slots.contains(own),
            Self::Call(_, arguments) => arguments.iter().any(|it| it.reads(slots)),
            Self::Cast(inner, ..) => inner.reads(slots),
        }
    }

    pub fn fill(&self, slots: &[Value]) -> Result<Value> {
        let unknown = || crate::error::invalid("a parameter has no value");
        match self {
            Self::Literal(value) => copy(value),
            Self::Slot(slot) => copy(slots.get(*slot).ok_or_else(unknown)?),
            Self::Call(function, arguments) => {
                let arguments = arguments.iter().map(|it| it.fill(slots)).collect::<Result<Vec<_>>>()?;
                function.evaluate(&function.with(&arguments))
            }
            Self::Cast(hole, from, to) => {
                values::value(&values::scalar(hole.fill(slots)?, *from).cast_to(&to.arrow())?).ok_or_else(unknown)
            }
        }
    }
}

/// Clones a value and charges the work budget for it, since one value can fill any number of holes.
fn copy(value: &Value) -> Result<Value> {
    crate::error::spend(size_of::<Value>() + value.text_bytes()).map(|()| value.clone())
}

impl Condition {
    /// Calls `visit` with every expression in it, however deep.
    pub(super) fn walk(&self, visit: &mut impl FnMut(&Expr)) {
        match self {
            Self::Fixed(filter) => filter.walk(visit),
            Self::All(parts) | Self::Any(parts) => parts.iter().for_each(|part| part.walk(visit)),
            Self::Not(inner) => inner.walk(visit),
            Self::Compare(value, ..) | Self::In { value, .. } => value.walk(visit),
            Self::Is(..) => {}
        }
    }

    fn reads(&self, slots: &impl RangeBounds<usize>) -> bool {
        match self {
            Self::Fixed(_) => false,
            Self::All(parts) | Self::Any(parts) => parts.iter().any(|part| part.reads(slots)),
            Self::Not(inner) => inner.reads(slots),
            Self::Compare(_, _, hole) | Self::Is(hole, _) => hole.reads(slots),
            Self::In { list, .. } => list.iter().any(|hole| hole.reads(slots)),
        }
    }

    fn compares_time(&self) -> bool {
        match self {
            Self::All(parts) => parts.iter().any(Self::compares_time),
            Self::Compare(value, ..) => grain(value).is_some(),
            _ => false,
        }
    }

    pub fn bind(&self, slots: &[Value]) -> Result<Filter> {
        let each = |parts: &[Self]| parts.iter().map(|part| part.bind(slots)).collect::<Result<Vec<_>>>();
        Ok(match self {
            Self::Fixed(filter) => filter.clone(),
            Self::All(parts) => all(each(parts)?),
            Self::Any(parts) => any(each(parts)?),
            Self::Not(inner) => not(inner.bind(slots)?),
            Self::Is(hole, value) => constant(hole.fill(slots)? == *value),
            Self::Compare(value, comparison, hole) => compare(value, *comparison, hole.fill(slots)?),
            Self::In { value, list, negated } => {
                let mut list = list.iter().map(|hole| hole.fill(slots)).collect::<Result<Vec<_>>>()?;
                let count = list.len();
                list.retain(|it| !matches!(it, Value::Null));
                match (negated, list.len() < count) {
                    (false, _) => one_of(value.clone(), list),
                    (true, true) => constant(false),
                    (true, false) if let Expr::Literal(known, _) = value => {
                        all([constant(*known != Value::Null), not(one_of(value.clone(), list))])
                    }
                    (true, false) => all([not_null(value), not(one_of(value.clone(), list))]),
                }
            }
        })
    }
}

pub fn constant(holds: bool) -> Filter {
    if holds { Filter::TRUE } else { Filter::Any(Vec::new()) }
}

pub fn is_null(value: &Expr) -> Filter {
    Filter::IsNull(kernel::null_source(value).clone())
}

pub fn not_null(value: &Expr) -> Filter {
    not(is_null(value))
}

pub fn not(filter: Filter) -> Filter {
    match filter {
        Filter::Not(inner) => *inner,
        Filter::All(parts) if parts.is_empty() => constant(false),
        Filter::Any(parts) if parts.is_empty() => constant(true),
        other => Filter::Not(Box::new(other)),
    }
}

/// The conjunction of `parts`, flattened. Their order is kept, since an earlier condition may guard a later one's
/// division.
pub fn all(parts: impl IntoIterator<Item = Filter>) -> Filter {
    let mut flat = Vec::new();
    for part in parts {
        match part {
            Filter::Any(none) if none.is_empty() => return constant(false),
            Filter::All(inner) => flat.extend(inner),
            other => flat.push(other),
        }
    }
    if flat.len() == 1 { flat.remove(0) } else { Filter::All(flat) }
}

/// The disjunction of `parts`, flattened. Neighbouring lists on the same value are merged, because DataFusion rewrites
/// a short `IN` as a chain of `OR`s.
pub fn any(parts: impl IntoIterator<Item = Filter>) -> Filter {
    let mut flat = Vec::new();
    for part in parts {
        match (part, flat.last_mut()) {
            (part, _) if part.is_true() => return part,
            (Filter::Any(inner), _) => flat.extend(inner),
            (Filter::In(value, more), Some(Filter::In(same, list))) if value == *same => list.extend(more),
            (other, _) => flat.push(other),
        }
    }
    for part in &mut flat {
        if let Filter::In(_, list) = part {
            list.sort();
            list.dedup();
        }
    }
    if flat.len() == 1 { flat.remove(0) } else { Filter::Any(flat) }
}

/// In SQL the two zeros are equal, but a scan orders doubles by their bits.
fn zeros(value: &Value) -> Option<[Value; 2]> {
    matches!(value, Value::Double(double) if *double == 0.0).then_some([Value::Double(-0.0), Value::Double(0.0)])
}

/// Tests JSON for each spelling of the listed values instead of for their keys, if those are few. Indexes and earlier
/// releases know the text alone.
fn one_of_json(key: &Expr, list: &[Value]) -> Option<Filter> {
    /// The most spellings of one value, and the most bytes that they may have together.
    const MAX_SPELLINGS: usize = 16;
    const MAX_BYTES: usize = 1024;
    let (value, mut texts) = (kernel::keyed_json(key)?, Vec::new());
    for item in list {
        let Value::String(text) = item else { return None };
        let most = (MAX_BYTES / text.len().max(1)).clamp(1, MAX_SPELLINGS);
        // A text that is no key equals none.
        if json::equality_key(text) == *text {
            texts.extend(json::spellings(text, most)?.into_iter().map(Value::String));
        }
    }
    Some(one_of(value.clone(), texts))
}

pub fn one_of(value: Expr, mut list: Vec<Value>) -> Filter {
    if let Some(of_texts) = one_of_json(&value, &list) {
        return of_texts;
    }
    list.extend(list.iter().find_map(zeros).into_iter().flatten());
    list.sort_unstable();
    list.dedup();
    match value {
        // Tools write `'All' = 'All' OR ...` and `1 = 0`, of which a cached plan knows only the left side.
        Expr::Literal(known, _) => constant(known != Value::Null && list.binary_search(&known).is_ok()),
        _ if list.is_empty() => constant(false),
        _ => Filter::In(value, list),
    }
}

pub fn compare(value: &Expr, comparison: Comparison, bound: Value) -> Filter {
    if bound == Value::Null {
        return constant(false);
    }
    let lower = matches!(comparison, Comparison::Less | Comparison::AtLeast);
    let bound = zeros(&bound).map_or(bound, |[negative, positive]| if lower { negative } else { positive });
    let (from, to) = match comparison {
        Comparison::Less => (Unbounded, Excluded(bound)),
        Comparison::AtMost => (Unbounded, Included(bound)),
        Comparison::AtLeast => (Included(bound), Unbounded),
        Comparison::Greater => (Excluded(bound), Unbounded),
    };
    Filter::Range(value.clone(), from, to)
}

/// The times at which the filter can hold, and what is left to check at those times.
fn split(filter: Filter) -> (Intervals, Filter) {
    let mut parts = if let Filter::All(parts) = filter { parts } else { vec![filter] };
    let mut intervals = Intervals::all();
    parts.retain(|part| {
        let Some((times, exact)) = times(part) else { return true };
        intervals = intervals.intersect(&times);
        !exact
    });
    (intervals, all(parts))
}

/// The times at which the filter can hold, and whether it holds for every row at those times. Returns `None` if no
/// restriction on time can be derived.
fn times(filter: &Filter) -> Option<(Intervals, bool)> {
    match filter {
        Filter::All(parts) => {
            Some(parts.iter().fold((Intervals::all(), true), |(common, exact), part| match times(part) {
                Some((times, also_exact)) => (common.intersect(&times), exact && also_exact),
                None => (common, false),
            }))
        }
        Filter::Any(parts) => {
            let parts = parts.iter().map(times).collect::<Option<Vec<_>>>()?;
            Some((parts.iter().flat_map(|(times, _)| times.iter()).collect(), parts.iter().all(|(_, exact)| *exact)))
        }
        Filter::Not(inner) => {
            times(inner).filter(|(_, exact)| *exact).map(|(it, _)| (Intervals::all().subtract(&it), true))
        }
        Filter::IsNull(value) => grain(value).map(|_| (Intervals::default(), true)),
        Filter::Range(value, from, to) => Some((span(&grain(value)?, from.as_ref(), to.as_ref())?.into(), true)),
        Filter::In(value, list) => {
            let grain = grain(value)?;
            Some((list.iter().map(|it| span(&grain, Included(it), Included(it))).collect::<Option<_>>()?, true))
        }
        _ => None,
    }
}

/// How a value counts time.
#[derive(Clone, Copy)]
enum Scale {
    /// In units of so many milliseconds since 1970.
    Units(Millis),
    /// As the date in this zone.
    Dates(Zone),
}

/// If `value` is the start of the row's time bucket, returns the buckets' grain and how `value` counts.
fn grain(value: &Expr) -> Option<(Grain, Scale)> {
    match value {
        Expr::Column(column) if column.name == TIME => Some((Grain::every(1), Scale::Units(1))),
        Expr::TimeFloor(grain) => Some((grain.clone(), Scale::Units(1))),
        Expr::Call(call) if call.name == time::CALENDAR_DAY => {
            let days = Grain { zone: call.zone, ..Grain::every(DAY) };
            (call.arguments == [Expr::TimeFloor(days.clone())]).then_some((days, Scale::Dates(call.zone?)))
        }
        _ => buckets::floor_since_1970(value).map(|(grain, unit)| (grain.clone(), Scale::Units(unit))),
    }
}

/// The times whose floor lies between the bounds. Floors never decrease, so that is one interval.
fn span((grain, scale): &(Grain, Scale), from: Bound<&Value>, to: Bound<&Value>) -> Option<Interval> {
    let Interval { from: first, to: end } = Interval::ALL;
    let reaching = |value: &Value, more: i64| {
        let Value::Long(count) = value else { return None };
        let time = match scale {
            Scale::Units(unit) => count.saturating_mul(*unit).saturating_add(more),
            Scale::Dates(zone) => {
                let wall = count.saturating_add(more).clamp(first - DAY, end + DAY);
                grain.floor(zone.instant(time::ceil(Grain::every(DAY).bucket(wall), wall)))
            }
        };
        Some(if time <= grain.floor(first) { first } else { time::ceil(grain.bucket(time.min(end)), time.min(end)) })
    };
    let edge = |bound, unbounded, past_included: i64| match bound {
        Unbounded => Some(unbounded),
        Included(value) => reaching(value, past_included),
        Excluded(value) => reaching(value, 1 - past_included),
    };
    Some(Interval::new(edge(from, first, 0)?, edge(to, end, 1)?))
}

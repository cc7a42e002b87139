//! Limits pushdown during a rolling upgrade. What the previous release cannot compute is not pushed down, and the
//! broker computes it above the scan.
//!
//! Comparisons of a string with a long are too common for that. The previous release reads the string through a double,
//! which is right for nearly all strings. So scans use its functions as substitutes, and fail on any other string. The query
//! is then planned again without substitutes.

use crate::{bounds, conversions::STAND_INS, functions::kernel, template};
use baton_types::{
    ColumnType, Format, Value, format,
    functions::{
        DIGITS_TO_WHOLE, DIGITS_TO_WHOLE_PART, TEXT_TO_EQUAL_DOUBLE, TEXT_TO_LONG_CEIL, TEXT_TO_LONG_FLOOR,
        through_doubles,
    },
    scan::{Call, Expr, Filter, Precision},
};
use datafusion::{
    error::Result,
    logical_expr::{self, LogicalPlan},
};
use serde::{Deserialize, Serialize};
use std::{
    cell::Cell,
    hash::{DefaultHasher, Hash, Hasher},
    ops::Bound::Excluded,
};

/// The calls that the first stage of a scan may have although the nodes lack them, since a summary's stored expressions will
/// [take their places](crate::earlier). All else is pushed down only if the nodes know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BeyondNodes {
    nodes: Format,
    /// A Bloom filter. A call that it lets in wrongly is refused before it reaches a node.
    calls: [u64; 4],
}

impl BeyondNodes {
    pub(crate) fn new(nodes: Format) -> Self {
        Self { nodes, calls: [0; 4] }
    }

    fn bits(table: &str, call: &Expr) -> [u64; 4] {
        let mut hasher = DefaultHasher::new();
        (table, format::encode(call)).hash(&mut hasher);
        [0, 16, 32, 48].map(|shift| 1 << ((hasher.finish() >> shift) % 64))
    }

    pub(crate) fn allow(&mut self, table: &str, part: &Expr) {
        if matches!(part, Expr::Call(_)) && self.nodes.check(part).is_err() {
            self.calls.iter_mut().zip(Self::bits(table, part)).for_each(|(word, bit)| *word |= bit);
        }
    }

    fn allows(self, table: &str, part: &Expr) -> bool {
        matches!(part, Expr::Call(_))
            && self.calls.iter().zip(Self::bits(table, part)).all(|(word, bit)| word & bit != 0)
    }

    /// The value with nulls in the places of the allowed calls.
    fn masked(self, table: &str, value: &Expr) -> Option<Expr> {
        match self.allows(table, value) {
            true => Some(Expr::Literal(Value::Null, value.kind())),
            false => value.map_children(&mut |it| self.masked(table, it), &mut |it| self.masked_filter(table, it)),
        }
    }

    fn masked_filter(self, table: &str, filter: &Filter) -> Option<Filter> {
        filter.map_children(&mut |it| self.masked(table, it), &mut |it| self.masked_filter(table, it))
    }
}

/// What a thread is planning for.
#[derive(Clone, Copy)]
struct Target {
    format: Format,
    beyond_nodes: Option<BeyondNodes>,
    may_substitute: bool,
}

thread_local! {
    /// Like the work budget, it is thread-local.
    static TARGET: Cell<Target> = const { Cell::new(Target { format: Format::NEWEST, beyond_nodes: None, may_substitute: false }) };
}

/// While this guard lives, the thread pushes down only what the given format can express. The guard holds the previous
/// target, and restores it when dropped.
pub struct FormatGuard(Target);

impl FormatGuard {
    pub fn new(format: Format, beyond_nodes: Option<BeyondNodes>, may_substitute: bool) -> Self {
        Self(TARGET.replace(Target { format, beyond_nodes, may_substitute: may_substitute && format < Format::V0_3_1 }))
    }

    pub(super) fn for_later_stage() -> Self {
        let target = TARGET.get();
        Self(TARGET.replace(Target {
            format: target.beyond_nodes.map_or(target.format, |it| it.nodes),
            beyond_nodes: None,
            ..target
        }))
    }
}

impl Drop for FormatGuard {
    fn drop(&mut self) {
        TARGET.set(self.0);
    }
}

pub(super) fn is_at_least(format: Format) -> bool {
    TARGET.get().format >= format
}

/// The precision of the quantiles in the plan that this thread is making.
pub fn precision() -> Precision {
    let target = TARGET.get();
    Precision::of(target.beyond_nodes.map_or(target.format, |it| it.nodes))
}

/// Whether the format that this thread is planning for can express `part_of_scan`.
pub(super) fn is_known_to_all_nodes(part_of_scan: &impl Serialize) -> bool {
    TARGET.get().format.check(part_of_scan).is_ok()
}

/// Whether a scan of `table` may have `value`.
pub(super) fn may_push(table: &str, value: &Expr) -> bool {
    let is_replaced =
        |beyond: BeyondNodes| beyond.masked(table, value).is_some_and(|rest| beyond.nodes.check(&rest).is_ok());
    is_known_to_all_nodes(value) && TARGET.get().beyond_nodes.is_none_or(is_replaced)
}

/// Whether scans are to call a function of the previous release in the place of this one.
pub(super) fn has_substitute(name: &str) -> bool {
    through_doubles(name) != name && TARGET.get().may_substitute
}

/// Whether the scans of this plan may get a substitute.
pub fn may_substitute_in(plan: &LogicalPlan) -> Result<bool> {
    let mut found = false;
    if TARGET.get().may_substitute {
        bounds::for_each_term(plan, |term| {
            found |= matches!(term, logical_expr::Expr::ScalarFunction(it) if has_substitute(it.name()));
        })?;
    }
    Ok(found)
}

/// Reads a string as a long with the substitute for the function `name`, and fails if that could give another result.
pub(super) fn read_or_fail(name: &str, text: Expr) -> Expr {
    /// Two numbers with at most so many digits are never the same double.
    const SAFE_DIGITS: usize = 15;
    /// All numbers from this magnitude on are read as the least or the greatest long.
    const BEYOND_LONGS: f64 = 1e19;

    let read = |name, kind| kernel::call(name, vec![text.clone()], kind, None);
    let with = |name, literal: &str| {
        let literal = Expr::Literal(Value::String(literal.into()), ColumnType::String);
        kernel::call(name, vec![text.clone(), literal], ColumnType::String, None)
    };
    let like =
        |value: &Expr, pattern: &str| Filter::Like { value: value.clone(), pattern: pattern.into(), ignore_case: true };
    let is_below = |magnitude: f64| {
        let [from, to] = [-magnitude, magnitude].map(|it| Excluded(Value::Double(it)));
        Filter::Range(read(TEXT_TO_EQUAL_DOUBLE, ColumnType::Double), from, to)
    };
    let may_lose_digits = Filter::All(vec![
        // Plain digits are read as a long, and a double with a fraction lies between the same longs as its string.
        Filter::Any(vec![like(&text, "%.%"), like(&text, "%e%")]),
        Filter::Equal(read(TEXT_TO_LONG_FLOOR, ColumnType::Long), read(TEXT_TO_LONG_CEIL, ColumnType::Long)),
        is_below(BEYOND_LONGS),
        Filter::Any(vec![
            template::not(is_below(10_f64.powi(SAFE_DIGITS as i32))),
            like(&with("rtrim", "0"), &format!("{}%", "_".repeat(SAFE_DIGITS + 1))),
            // It may be too small for any double but zero.
            like(&text, "%e-___%"),
        ]),
    ]);
    // The previous release has no function that only fails, but its cast quotes the string that it cannot read.
    let reason = with("concat", " cannot be read as a long in a scan until `baton upgrade finish` has been run");
    let failure = kernel::call(Call::CAST, vec![reason], ColumnType::Long, None);
    let mut doubts = vec![may_lose_digits];
    if [DIGITS_TO_WHOLE, DIGITS_TO_WHOLE_PART].contains(&name) {
        let [floor, ceiling] = [TEXT_TO_LONG_FLOOR, TEXT_TO_LONG_CEIL].map(|it| read(it, ColumnType::Long));
        doubts.push(Filter::In(floor.clone(), STAND_INS.map(Value::Long).into()));
        doubts.extend((name == DIGITS_TO_WHOLE).then_some(Filter::Less(floor, ceiling)));
    }
    let branches = doubts.into_iter().map(|doubt| (doubt, failure.clone())).collect();
    Expr::Case(branches, Box::new(read(through_doubles(name), ColumnType::Long)))
}

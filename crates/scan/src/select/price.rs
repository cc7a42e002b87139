//! What a row of a scan can cost under a row filter, judged from the scan alone.
//!
//! A [`RowCost`](super::cost::RowCost) goes by a file's longest values, which may be hidden ones. This goes by a fixed
//! length instead, and holds only for rows whose own values are no longer.

use super::{
    blind,
    cost::{RowCost, StepBudget},
    like::{Case, Pattern},
};
use crate::LookupTable;
use baton_segment::Kind;
use baton_types::{
    ColumnType, Value, functions,
    scan::{Aggregate, Expr, Filter, Output},
};

/// The lengths that strings may be taken to have, longest first, each with the fewest rows that a step must then afford.
/// They are few and fixed, since the time that a scan takes shows whether any value in a column is longer.
const LENGTHS: [(usize, usize); 2] = [(1_024, 2_048), (SHORT_BYTES, 64)];
pub(crate) const SHORT_BYTES: usize = 128;
/// A summary's sketches may be so many times longer than strings.
const SKETCH_FACTOR: usize = 128;
/// The worst case of any expression, condition or aggregate, apart from its text and its function.
const PART_NANOS: usize = 40;
const PART_BYTES: usize = 48;

/// The bytes that a value in a column of this kind may have, where a string may have `longest`.
pub(crate) fn longest_of(kind: Kind, longest: usize) -> usize {
    if kind == Kind::Binary { SKETCH_FACTOR * longest } else { longest }
}

/// The worst case of a row whose strings have at most `longest` bytes.
#[derive(Clone, Copy)]
pub(crate) struct Price {
    pub longest: usize,
    pub cost: RowCost,
}

impl Price {
    /// The price of what `add` adds, for the longest strings of which a step can afford enough. `None` if there are none,
    /// or if it cannot be run on [shared](super::Columns::Shared) columns at all.
    pub fn within(budget: StepBudget, add: impl Fn(&mut Self) -> Option<()>) -> Option<Self> {
        LENGTHS
            .into_iter()
            .find_map(|(longest, rows)| Self::at(longest, &add).filter(|price| price.cost.rows_within(budget) >= rows))
    }

    pub fn at(longest: usize, add: impl Fn(&mut Self) -> Option<()>) -> Option<Self> {
        let mut price = Self { longest, cost: RowCost::default() };
        add(&mut price).map(|()| price)
    }

    pub fn add_output(&mut self, output: &Output, is_of_summary: bool) -> Option<()> {
        let (values, aggregates) = match output {
            Output::Groups { keys, aggregates } => (keys, &aggregates[..]),
            Output::Rows(values) => (values, &[][..]),
        };
        for Aggregate { function, filter } in aggregates {
            self.add_filter(filter)?;
            if is_of_summary && function.has_large_state() {
                self.cost.add_text(longest_of(Kind::Binary, self.longest));
            }
        }
        for value in values.iter().chain(aggregates.iter().flat_map(|it| it.function.arguments())) {
            // The partial may keep a copy.
            let longest = self.add_value(value)?;
            self.cost.add_text(longest);
        }
        Some(())
    }

    /// A condition that can fail has no price. A column without any value in a file settles the conditions on it, and so
    /// may spare a row from those beside them.
    pub fn add_filter(&mut self, filter: &Filter) -> Option<()> {
        self.cost.add(PART_NANOS, 0);
        let (value, passes) = match filter {
            Filter::All(parts) | Filter::Any(parts) => return parts.iter().try_for_each(|part| self.add_filter(part)),
            Filter::Not(inner) => return self.add_filter(inner),
            _ if blind::covers(filter) => return Some(()),
            _ if filter.can_fail() => return None,
            Filter::Restricted { .. } => return None,
            Filter::IsNull(value) | Filter::Range(value, ..) => (value, 2),
            Filter::In(value, values) => (value, values.len().max(2).ilog2() as usize),
            Filter::Like { value, pattern, ignore_case } => {
                (value, Pattern::new(pattern, Case::ignored_if(*ignore_case)).passes())
            }
            Filter::Equal(left, right) | Filter::Less(left, right) => self.add_value(left).map(|_| (right, 1))?,
        };
        let longest = self.add_value(value)?;
        self.cost.add_search(longest, passes);
        Some(())
    }

    /// Returns the bytes of the longest string that the expression can give.
    fn add_value(&mut self, value: &Expr) -> Option<usize> {
        let longest = match value {
            Expr::Column(_) if value.kind() == ColumnType::String => self.longest,
            Expr::Literal(Value::String(text), _) => text.len(),
            Expr::Column(_) | Expr::Literal(..) | Expr::TimeFloor(_) => 0,
            Expr::ToDouble(inner) => self.add_value(inner)?,
            Expr::Arithmetic(left, _, right) => self.add_value(left).and(self.add_value(right))?,
            Expr::Case(branches, otherwise) => {
                branches.iter().try_fold(self.add_value(otherwise)?, |longest, (when, then)| {
                    self.add_filter(when)?;
                    Some(self.add_value(then)?.max(longest))
                })?
            }
            Expr::Call(call) => {
                let columns = call.arguments.iter().filter(|argument| !matches!(argument, Expr::Literal(..)));
                let lengths = columns.map(|column| self.add_value(column)).collect::<Option<Vec<_>>>()?;
                let worst = functions::kernel(call).ok()?.worst_case(&lengths);
                self.cost.add(worst.nanos, worst.longest.saturating_mul(2));
                worst.longest
            }
            Expr::Lookup(lookup) => self.add_value(&lookup.key)?.max(LookupTable::find(lookup.table)?.longest()),
            Expr::Sample(_) | Expr::Fingerprint(_) => return None,
        };
        self.cost.add(PART_NANOS, PART_BYTES);
        self.cost.add_text(longest);
        Some(longest)
    }
}

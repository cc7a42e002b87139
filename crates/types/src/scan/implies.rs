//! Whether one filter passes only rows that another passes.

use super::{Expr, Filter};
use crate::{Value, sample::is_weighted_level_of};
use std::ops::{Bound, RangeBounds};

impl Filter {
    /// Whether `other` holds for every row for which this holds. It may miss an implication, but never invents one.
    /// The time that it takes is at most the product of the two sizes.
    pub fn implies(&self, other: &Self) -> bool {
        self.implies_given(other, |_, _| false)
    }

    /// The same, but it also looks into patterns of `LIKE`, which nodes of 0.4.0 do not.
    pub(crate) fn implies_by_patterns(&self, other: &Self) -> bool {
        self.implies_given(other, Self::is_within_pattern)
    }

    /// Whether `other` asks for a beginning, an end or a part that every text has for which this holds.
    fn is_within_pattern(&self, other: &Self) -> bool {
        let Self::Like { value, pattern, ignore_case } = other else { return false };
        let part = pattern.trim_matches('%');
        let has_part = |text: &str| match (pattern.starts_with('%'), pattern.ends_with('%')) {
            (true, true) => text.contains(part),
            (true, false) => text.ends_with(part),
            (false, true) => text.starts_with(part),
            (false, false) => text == part,
        };
        match self {
            _ if self.compared_value() != Some(value) || part.contains(['%', '_', '\\']) => false,
            Self::In(_, list) => list.iter().all(|it| matches!(it, Value::String(text) if has_part(text))),
            Self::Like { pattern, ignore_case: ours, .. } => (*ignore_case || !ours) && has_part(pattern),
            _ => false,
        }
    }

    fn implies_given(&self, other: &Self, known: fn(&Self, &Self) -> bool) -> bool {
        match (self, other) {
            _ if self == other || known(self, other) => true,
            (_, Self::All(parts)) => parts.iter().all(|part| self.implies_given(part, known)),
            (Self::Restricted { .. }, _) => {
                Self::All(self.conjuncts().into_iter().cloned().collect()).implies_given(other, known)
            }
            (Self::Any(parts), _) => parts.iter().all(|part| part.implies_given(other, known)),
            (Self::All(_), Self::Any(options)) if options.contains(self) => true,
            (Self::All(parts), _) => parts.iter().any(|part| part.implies_given(other, known)),
            (_, Self::Any(options)) => options.iter().any(|option| self.implies_given(option, known)),
            (_, Self::Not(excluded)) => self.excludes(excluded),
            (Self::In(value, few), Self::In(same, many)) => {
                value == same && few.iter().all(|it| many.binary_search(it).is_ok())
            }
            (Self::In(value, list), Self::Range(same, from, to)) => {
                value == same && list.iter().all(|it| (from.as_ref(), to.as_ref()).contains(it))
            }
            (Self::Range(draw, from, _), Self::Range(level, outer_from, Bound::Unbounded))
                if is_weighted_level_of(level, draw) =>
            {
                is_inside(from, outer_from, Value::gt)
            }
            (Self::Range(value, from, to), Self::Range(same, outer_from, outer_to)) => {
                value == same && is_inside(from, outer_from, Value::gt) && is_inside(to, outer_to, Value::lt)
            }
            _ => false,
        }
    }

    /// Whether `other` holds for no row for which this holds. It may miss an exclusion, but never invents one.
    fn excludes(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::In(value, list), Self::In(same, others)) => {
                value == same && list.iter().all(|it| others.binary_search(it).is_err())
            }
            (_, Self::IsNull(value)) => self.compared_value() == Some(value),
            _ => false,
        }
    }

    /// The expression that this filter compares with constants. Such a comparison does not hold for null.
    fn compared_value(&self) -> Option<&Expr> {
        match self {
            Self::In(value, _) | Self::Range(value, ..) | Self::Like { value, .. } => Some(value),
            _ => None,
        }
    }
}

/// Whether one end of a range lets in nothing that the same end of an outer range keeps out.
fn is_inside(inner: &Bound<Value>, outer: &Bound<Value>, is_further_in: fn(&Value, &Value) -> bool) -> bool {
    match (inner, outer) {
        (_, Bound::Unbounded) => true,
        (Bound::Unbounded, _) => false,
        (Bound::Included(inner), Bound::Excluded(outer)) => is_further_in(inner, outer),
        (Bound::Included(inner) | Bound::Excluded(inner), Bound::Included(outer) | Bound::Excluded(outer)) => {
            inner == outer || is_further_in(inner, outer)
        }
    }
}

//! The places in a grant's row filter that a signed token's claims fill.
//!
//! A claim stands as a call of a function that no node has. So a row filter that was not bound to a token fails its scan,
//! and shows no row.

use super::{Call, Expr, Filter};
use crate::{ColumnType, Value, ZoneRules};

const CLAIM: &str = "claim";
const ANY: &str = "any";

/// `CLAIM('name')`, or `ANY(CLAIM('name'))`. It stands only on the right of [`Filter::Equal`], or in [`Filter::Less`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Claim<'a> {
    pub name: &'a str,
    pub is_list: bool,
}

impl Claim<'_> {
    /// The calls that claims are stored as. They are no functions of SQL.
    pub(crate) const CALLS: [&'static str; 2] = [CLAIM, ANY];

    /// The claim as an expression whose values are of this type.
    pub fn to_expr(self, kind: ColumnType) -> Expr {
        let call = |name: &str, argument| {
            let (arguments, rules) = (vec![argument], ZoneRules::default());
            Expr::Call(Box::new(Call { name: name.into(), arguments, kind, zone: None, can_fail: false, rules }))
        };
        let claim = call(CLAIM, Expr::Literal(Value::String(self.name.into()), ColumnType::String));
        if self.is_list { call(ANY, claim) } else { claim }
    }
}

impl Expr {
    pub fn as_claim(&self) -> Option<Claim<'_>> {
        let Self::Call(call) = self else { return None };
        match (call.name.as_str(), &call.arguments[..]) {
            (CLAIM, [Self::Literal(Value::String(name), _)]) => Some(Claim { name, is_list: false }),
            (ANY, [claim]) => Some(Claim { is_list: true, ..claim.as_claim()? }),
            _ => None,
        }
    }
}

impl Filter {
    /// Whether this is a row filter that must be bound to a token's claims before it can run.
    pub fn has_claims(&self) -> bool {
        let mut found = false;
        self.walk(&mut |part| found |= part.as_claim().is_some());
        found
    }

    /// For how many values of `column` this row filter can hold at most, whatever the token. `None` if it lists none.
    pub fn most_values_of(&self, column: &str) -> Option<usize> {
        match self {
            Self::All(parts) => parts.iter().filter_map(|part| part.most_values_of(column)).min(),
            Self::Equal(Expr::Column(it), claim) if it.name == column => {
                claim.as_claim().map(|claim| if claim.is_list { usize::MAX } else { 1 })
            }
            other => other.values_of(column).map(<[_]>::len),
        }
    }
}

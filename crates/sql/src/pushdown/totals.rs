//! Takes apart a sum that mixes the sides of a join, as `SUM(e.cost * r.rate)` does. The scan can then add up its side's part,
//! and need not make a group of each cost.

use super::{OperatorChain, Translator, joined::sides};
use crate::functions::{self, canonical};
use baton_types::scan::{self, Filter, Function};
use datafusion::{
    arrow::datatypes::DataType::{self, Float64, Int64},
    error::Result,
    logical_expr::{BinaryExpr, Case, Expr, Operator, cast, lit, when},
};

const MULTIPLY: &str = "multiply";

/// How to get the sum of a value over the rows of one of the scan's groups.
pub enum Total {
    /// The scan adds it up.
    Scanned(scan::Expr),
    /// It is the same in all those rows.
    Repeated(Expr),
    /// A total, times a factor that is the same in all those rows.
    Scaled(Box<Total>, Expr),
    /// A `CASE` whose conditions are the same in all those rows.
    Chosen(Vec<(Expr, Total)>, Option<Box<Total>>),
}

impl Total {
    /// Adds what must be the same in a group to the scan's keys.
    pub fn of(value: Expr, chain: &mut OperatorChain) -> Result<Self> {
        let (reads_joined, reads_own) = sides(&value);
        if reads_own
            && !reads_joined
            && !chain.joins.is_empty()
            && chain.may_precede_joins(&value)
            && let Some(value) = Translator(&chain.table).value(&value)
        {
            return Ok(Self::Scanned(value));
        }
        let factors = match &value {
            _ if !(reads_own && reads_joined) => None,
            Expr::ScalarFunction(call) if call.name() == canonical::NAME => {
                return Self::of(call.args[0].clone(), chain);
            }
            Expr::ScalarFunction(call) if call.name() == MULTIPLY => Some([&call.args[0], &call.args[1]]),
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Multiply, right }) => Some([&**left, &**right]),
            Expr::Case(Case { expr: None, when_then_expr, else_expr }) => {
                let mut branches = Vec::new();
                for (when, then) in when_then_expr.clone() {
                    branches.push((chain.inputs_of(*when)?, Self::of(*then, chain)?));
                }
                let otherwise = else_expr.clone().map(|it| Self::of(*it, chain).map(Box::new));
                return Ok(Self::Chosen(branches, otherwise.transpose()?));
            }
            _ => None,
        };
        let orders = factors.into_iter().flat_map(|[a, b]| [(a, b), (b, a)]);
        Ok(match orders.into_iter().find(|(_, factor)| !sides(factor).1) {
            Some((rest, factor)) => Self::Scaled(Box::new(Self::of(rest.clone(), chain)?), factor.clone()),
            None => Self::Repeated(chain.inputs_of(value.clone())?),
        })
    }

    /// The total, of the type `kind`, in terms of the joined groups. All keys must have been added to the scan.
    pub fn into_expr(self, kind: &DataType, chain: &mut OperatorChain) -> Result<Expr> {
        let may_be_scaled = *kind == Float64 && matches!(self, Self::Scaled(..) | Self::Chosen(..));
        let total = self.in_group(kind, chain)?;
        if may_be_scaled { finite_or_error(total) } else { Ok(total) }
    }

    fn in_group(self, kind: &DataType, chain: &mut OperatorChain) -> Result<Expr> {
        let product =
            |a, b| if *kind == Int64 { functions::call(MULTIPLY, None, vec![a, b]) } else { a * cast(b, Float64) };
        Ok(match self {
            Self::Scanned(value) => chain.outputs.simplest(Function::Sum(value), Filter::TRUE).unwrap_or_default(),
            Self::Repeated(value) => product(value, chain.rows_in_group()?),
            Self::Scaled(total, factor) => product(total.in_group(kind, chain)?, factor),
            Self::Chosen(branches, otherwise) => {
                let branch = |(when, then): (Expr, Self)| Ok((Box::new(when), Box::new(then.in_group(kind, chain)?)));
                let branches = branches.into_iter().map(branch).collect::<Result<_>>()?;
                let otherwise = otherwise.map(|it| it.in_group(kind, chain).map(Box::new));
                Expr::Case(Case::new(None, branches, otherwise.transpose()?))
            }
        })
    }
}

/// Beyond the finite numbers, a product of a sum is not the sum of the products. The cast fails there, and the query is
/// planned again without shortcuts.
fn finite_or_error(double: Expr) -> Result<Expr> {
    let is_beyond = functions::library_call("isnan", vec![double.clone() * lit(0.0)]);
    when(is_beyond, cast(cast(double.clone(), Int64), Float64)).otherwise(double)
}

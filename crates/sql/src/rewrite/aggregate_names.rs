//! DataFusion names an aggregate's column after the call's text, in which it leaves out subqueries and the brackets of
//! `AND` and `OR`. Two calls that differ only in those would be refused as duplicates, so those parts get a label.

use crate::{
    functions::{self, NAMED},
    parse::{grammar, walk},
};
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Value, VisitMut, VisitorMut};
use std::{collections::HashMap, mem, ops::ControlFlow};

/// Functions must have DataFusion's names by now.
pub fn keep_apart(tree: &mut impl VisitMut) {
    let _ = walk::visit_mut(tree, &mut Labeller::default());
}

#[derive(Default)]
struct Labeller {
    /// How many aggregates and window functions enclose the place that is being visited.
    calls: usize,
    /// For each enclosing expression, whether it is an `ANY` or an `ALL`, whose subquery is not a value of its own.
    quantifiers: Vec<bool>,
    /// Equal subqueries get equal labels, so that a call which the query repeats is still computed once.
    labels: HashMap<String, usize>,
}

fn is_call(expr: &Expr) -> bool {
    matches!(expr, Expr::Function(it) if it.over.is_some() || functions::is_aggregate(&it.name.to_string().to_ascii_lowercase()))
}

fn label(expr: &mut Expr, text: String) {
    let value = mem::replace(expr, Expr::value(Value::Null));
    *expr = grammar::call(NAMED, [value, Expr::value(Value::SingleQuotedString(text))]);
}

impl VisitorMut for Labeller {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        self.calls += usize::from(is_call(expr));
        self.quantifiers.push(matches!(expr, Expr::AnyOp { .. } | Expr::AllOp { .. }));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        self.calls -= usize::from(is_call(expr));
        self.quantifiers.pop();
        match expr {
            _ if self.calls == 0 => {}
            Expr::Subquery(_) if self.quantifiers.last() == Some(&true) => {}
            Expr::Subquery(_)
            | Expr::InSubquery { .. }
            | Expr::Exists { .. }
            | Expr::AnyOp { .. }
            | Expr::AllOp { .. } => {
                let next = self.labels.len();
                let number = *self.labels.entry(expr.to_string()).or_insert(next);
                label(expr, number.to_string());
            }
            Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
                for side in [left, right] {
                    if matches!(**side, Expr::BinaryOp { op: BinaryOperator::Or, .. }) {
                        label(side, String::new());
                    }
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

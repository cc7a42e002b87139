//! SQL's types, and the conversions between them.
//!
//! A query has more [`Type`]s than are stored. Each has an Arrow type of its own while the query is planned, so DataFusion carries it
//! through joins, subqueries and aggregates, and nothing has to search the plan for what a value was.
//!
//! 1. DataFusion needs each expression's type as soon as it is planned. So [`operands`] chooses then what an operator or a call
//!    means for the types of its operands, with [`dates`], [`intervals`] and [`strings`]. [`comparisons`] does so for `IN` and its like.
//!    [`notes`] tells it which columns of a subquery come from a `JSON_VALUE`. Over PostgreSQL's protocol, [`numerics`] comes first.
//! 2. DataFusion's analyzer puts a cast wherever two types meet.
//! 3. The typing [`pass`] carries the [`subtypes`] that Arrow has no type for, such as a JSON scalar, and converts by those.
//! 4. [`lower`] leaves only the stored types. What a cast means is in one table, [`casts`].

pub mod casts;
pub mod comparisons;
pub mod copies;
mod dates;
pub mod decimals;
pub mod fine_times;
pub mod frames;
pub mod intervals;
pub mod json_numbers;
pub mod json_order;
mod json_scalars;
pub mod literals;
pub mod local_times;
pub mod lower;
pub mod named_numbers;
pub mod nested;
pub mod notes;
pub mod numerics;
pub mod operands;
pub mod parameters;
pub mod pass;
pub mod ratios;
mod series;
mod sketches;
pub mod stored;
pub mod strings;
pub mod subtypes;
mod types;
pub mod untyped;
pub mod values;
mod whole_numbers;

pub use types::*;

use crate::functions;
use baton_types::Zone;
use datafusion::{
    common::tree_node::{Transformed, TreeNode},
    error::Result,
    logical_expr::{Expr, LogicalPlan, expr_rewriter::NamePreserver, lit},
};

/// How a query counts days.
#[derive(Clone, Copy, Debug)]
pub struct Calendar {
    pub zone: Option<Zone>,
    /// In Druid, a date is a time like any other, and an interval's day has 24 hours.
    pub is_druids: bool,
    /// See [`crate::Dialect::is_postgres`].
    pub is_postgres: bool,
}

impl Calendar {
    pub const UTC: Self = Self { zone: None, is_druids: false, is_postgres: false };

    /// Whether a day may have another length than 24 hours.
    pub fn has_uneven_days(self) -> bool {
        self.zone.is_some() && !self.is_druids
    }

    pub fn call(self, name: &str, arguments: Vec<Expr>) -> Expr {
        functions::call(name, self.zone, arguments)
    }
}

/// The text of a string literal.
pub fn spelled(expr: &Expr) -> Option<&str> {
    expr.as_literal()?.try_as_str()?
}

pub fn labelled(expr: Expr, label: &str) -> Expr {
    functions::library_call(functions::NAMED, vec![expr, lit(label)])
}

/// What `expr` has inside, if it was [`labelled`] so.
pub fn under_label<'a>(expr: &'a Expr, label: &str) -> Option<&'a Expr> {
    let Expr::ScalarFunction(call) = expr else { return None };
    (call.name() == functions::NAMED && spelled(call.args.get(1)?) == Some(label)).then(|| &call.args[0])
}

/// Whether `expr` is a literal, or a placeholder for one.
pub fn is_spelled_out(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(..) | Expr::Placeholder(_))
}

/// Rewrites the expressions of one node, whose columns keep their names.
pub fn map_keeping_names(
    node: LogicalPlan,
    map: &mut dyn FnMut(Expr) -> Result<Transformed<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    let names = NamePreserver::new(&node);
    let mut rewrite = |expr: Expr| {
        let (name, new) = (names.save(&expr), map(expr)?);
        Ok(if new.transformed { new.update_data(|expr| name.restore(expr)) } else { new })
    };
    node.map_expressions(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(&mut rewrite),
        _ => rewrite(expr),
    })
}

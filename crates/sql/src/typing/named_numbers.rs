//! A number in quotes that a subquery or `VALUES` names is a string. Where that string is used as a number, and so would give
//! another result than the literal in its place, the query is refused.

use super::{
    labelled,
    literals::spells_number,
    map_keeping_names,
    pass::{self, Scope},
    spelled,
    subtypes::{self, PICKING},
    under_label,
};
use crate::{
    error::invalid,
    functions::{NAMED, conversion::*},
    parse::bounds,
};
use baton_types::functions::{TEXT_TO_NUMBER, through_doubles};
use datafusion::{
    common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    error::Result,
    logical_expr::{Expr, LogicalPlan},
};

/// The label of a value that is an ordinary string, although it is written as a number in quotes.
const PLAIN_STRING: &str = "a plain string";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Misreading {
    /// Beside a long, a string loses its fraction.
    Fraction,
    /// It has been picked by the order of strings, in which 10 is less than 2.
    Order,
}

/// Whether these are literals that have one order as strings and as numbers.
fn have_one_order(values: &[Expr]) -> bool {
    let read = |value| spelled(value).and_then(|text| Some((text, number(text)?)));
    let Some(mut values) = values.iter().map(read).collect::<Option<Vec<_>>>() else { return false };
    values.sort_by_key(|(text, _)| *text);
    values.is_sorted_by_key(|(_, number)| *number)
}

impl Scope<'_> {
    /// What would go wrong if `expr`, which comes from numbers in quotes alone, were read as a column of strings is.
    pub fn misreading(self, expr: &Expr) -> Option<Misreading> {
        let (name, operands) = match expr {
            _ if under_label(expr, PLAIN_STRING).is_some() || !self.subtype(expr).is_quoted_number() => return None,
            _ if let Some(facts) = self.look_up(expr) => return facts.misreading,
            _ if let Some(number) = spelled(expr).and_then(number) => {
                return (number.fract() != 0.0).then_some(Misreading::Fraction);
            }
            Expr::Alias(it) => return self.misreading(&it.expr),
            Expr::ScalarFunction(call) => (call.name(), &call.args[..]),
            Expr::AggregateFunction(call) => (call.func.name(), &call.params.args[..]),
            Expr::WindowFunction(call) => (call.fun.name(), &call.params.args[..]),
            _ => return subtypes::choices(expr).into_iter().filter_map(|it| self.misreading(it)).max(),
        };
        match name {
            "greatest" | "least" | "min" | "max" if !have_one_order(operands) => Some(Misreading::Order),
            _ if name == NAMED || PICKING.contains(&name) => self.misreading(operands.first()?),
            _ => operands.iter().filter_map(|it| self.misreading(it)).max(),
        }
    }
}

fn has_quoted_numbers(plan: &LogicalPlan) -> Result<bool> {
    let mut has_any = false;
    bounds::for_each_term(plan, |term| has_any |= spells_number(term)).map(|()| has_any)
}

/// Checks a plan in which each string that meets a number has got its conversion.
pub fn refuse_misread(plan: &LogicalPlan) -> Result<()> {
    if !has_quoted_numbers(plan)? {
        return Ok(());
    }
    let checked = pass::walk(plan.clone(), &mut |node, scope| {
        let mut check = |term: &Expr| {
            let Expr::ScalarFunction(call) = term else { return Ok(TreeNodeRecursion::Continue) };
            let reads_number = call.name() == TEXT_TO_DOUBLE || TEXT_TO_NUMBER.contains(&through_doubles(call.name()));
            let why = match call.args.first().filter(|_| reads_number).and_then(|it| scope.misreading(it)) {
                Some(Misreading::Fraction) if call.name() == DIGITS_TO_WHOLE_PART => "would lose its fraction",
                Some(Misreading::Order) => "has been ordered as a string",
                _ => return Ok(TreeNodeRecursion::Continue),
            };
            Err(invalid(format!(
                "a number in quotes that a subquery or VALUES names {why}; leave out the quotes, or CAST it"
            )))
        };
        node.apply_expressions(|expr| expr.apply(&mut check))?;
        Ok(node)
    });
    checked.map(drop)
}

/// Lets the numbers in quotes of a view pass, which was made when they were read as any other strings.
pub fn keep_as_strings(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !has_quoted_numbers(&plan)? {
        return Ok(plan);
    }
    pass::walk(plan, &mut |node, scope| {
        if !matches!(node, LogicalPlan::Projection(_) | LogicalPlan::Values(_)) {
            return Ok(node);
        }
        let mut label = |value: Expr| match scope.misreading(&value) {
            Some(_) => Ok(Transformed::yes(labelled(value.unalias(), PLAIN_STRING))),
            None => Ok(Transformed::no(value)),
        };
        map_keeping_names(node, &mut label).data()
    })
}

//! The types of parameters that PostgreSQL would infer otherwise than DataFusion does.
//!
//! A driver converts its value to the type that it is told, without a word. To DataFusion a date is an instant, so a
//! driver would send the midnight of its own zone. A sum of longs is a long, so a driver would cut 0.5 to 0.

use crate::{
    nested::dates::{self, Dates},
    origins::{self, Origin},
};
use baton_pg_catalog::Type;
use datafusion::{
    arrow::datatypes::DataType,
    common::{
        Column,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator},
};
use std::collections::{BTreeMap, BTreeSet};

/// The functions and aggregates that return one of their arguments, or one value of their first.
const PICKING: &str = "coalesce nullif greatest least min max first_value last_value nth_value lag lead";
/// The functions that round or shift a time.
const MOVING: &str = "date_trunc date_ceil time_floor time_ceil time_shift timestampadd";

/// For each placeholder that meets another value, by its id: `DATE`, `TIMESTAMP` or `NUMERIC` if that is PostgreSQL's type
/// for the first such value, the type of a sum that it is added to or stands in for, and otherwise `None`.
pub fn finer_types(plan: &LogicalPlan) -> Result<BTreeMap<String, Option<Type>>> {
    let mut walk = Walk::default();
    walk.columns(plan)?;
    Ok(walk.placeholders)
}

/// The ids of the placeholders that may sensibly have a fraction even beside a long: all but a `LIMIT` or an `OFFSET`.
pub fn quantities(plan: &LogicalPlan) -> Result<BTreeSet<String>> {
    let mut ids = BTreeSet::new();
    let mut note = |expr: &Expr| {
        if let Expr::Placeholder(placeholder) = expr {
            ids.insert(placeholder.id.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(|node| match node {
        LogicalPlan::Limit(_) => Ok(TreeNodeRecursion::Continue),
        _ => node.apply_expressions(|expr| expr.apply(&mut note)),
    })?;
    Ok(ids)
}

#[derive(Default)]
struct Walk<'a> {
    /// The inputs of the node that is being visited and of those around its subquery, with their columns' types.
    scopes: Vec<(&'a LogicalPlan, Vec<Option<Type>>)>,
    placeholders: BTreeMap<String, Option<Type>>,
}

impl<'a> Walk<'a> {
    /// Visits a plan from the bottom up, and returns the finer types of its columns.
    fn columns(&mut self, plan: &'a LogicalPlan) -> Result<Vec<Option<Type>>> {
        let inputs = plan.inputs().into_iter().map(|input| Ok((input, self.columns(input)?)));
        let (inputs, outer) = (inputs.collect::<Result<Vec<_>>>()?, self.scopes.len());
        self.scopes.extend(inputs);
        let mut computed = BTreeMap::new();
        plan.apply_expressions(|expr| {
            // The expressions are lent only for this call, so the scopes are too.
            let mut inner = Walk { scopes: self.scopes.clone(), placeholders: std::mem::take(&mut self.placeholders) };
            computed.insert(expr.qualified_name(), inner.visit(expr)?);
            self.placeholders = inner.placeholders;
            Ok(TreeNodeRecursion::Continue)
        })?;
        let column = |(place, column): (usize, Column)| match plan {
            LogicalPlan::TableScan(_) => dates::is_date(plan, place).then_some(Type::DATE),
            LogicalPlan::Values(_) => {
                Dates { with_casts: true, with_moved: false, rows: &[] }.are_in(plan, place).then_some(Type::DATE)
            }
            LogicalPlan::SubqueryAlias(_) => self.scopes[outer].1[place],
            LogicalPlan::Union(_) => {
                let typed =
                    self.scopes[outer..].iter().filter(|(it, _)| origins::of_place(it, place, &[]) != Origin::Null);
                agreed(typed.map(|(_, types)| types[place]))
            }
            _ => match computed.get(&(column.relation.clone(), column.name.clone())) {
                Some(kind) => *kind,
                None => self.column(&column),
            },
        };
        let columns = plan.schema().columns().into_iter().enumerate().map(column).collect();
        self.scopes.truncate(outer);
        Ok(columns)
    }

    fn column(&self, column: &Column) -> Option<Type> {
        let mut scopes = self.scopes.iter().rev();
        scopes.find_map(|(plan, types)| Some(types[plan.schema().maybe_index_of_column(column)?]))?
    }

    /// Notes the placeholders in an expression, and returns its finer type.
    fn visit(&mut self, expr: &'a Expr) -> Result<Option<Type>> {
        let mut operands = Vec::new();
        expr.apply_children(|operand| {
            operands.push((operand, self.visit(operand)?));
            Ok(TreeNodeRecursion::Continue)
        })?;
        let subquery = match expr {
            Expr::ScalarSubquery(it) => Some(it),
            Expr::Exists(it) => Some(&it.subquery),
            Expr::InSubquery(it) => Some(&it.subquery),
            Expr::SetComparison(it) => Some(&it.subquery),
            _ => None,
        };
        let selected = subquery.map(|it| self.columns(&it.subquery)).transpose()?.and_then(|it| *it.first()?);
        let first = operands.first().and_then(|(_, kind)| *kind);
        let name = match expr {
            Expr::ScalarFunction(call) => call.name(),
            Expr::AggregateFunction(call) => call.func.name(),
            Expr::WindowFunction(call) => call.fun.name(),
            _ => "",
        };
        Ok(match expr {
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => self.column(column),
            Expr::ScalarSubquery(_) => selected,
            Expr::Alias(_) | Expr::Negative(_) => first,
            Expr::Cast(_) | Expr::TryCast(_) => {
                (is_on_wall_clock(first) && self.is_time(expr)).then_some(Type::TIMESTAMP)
            }
            Expr::BinaryExpr(BinaryExpr { op, .. }) if op.is_numerical_operators() => {
                let is_shift = matches!(op, Operator::Plus | Operator::Minus) && self.is_time(expr);
                match () {
                    () if is_shift => {
                        operands.iter().any(|(_, kind)| is_on_wall_clock(*kind)).then_some(Type::TIMESTAMP)
                    }
                    () if matches!(op, Operator::Multiply | Operator::Divide) => {
                        self.unify(&operands).filter(|kind| *kind == Type::NUMERIC)
                    }
                    () => self.unify_keeping_digits(&operands).filter(|kind| *kind == Type::NUMERIC),
                }
            }
            Expr::BinaryExpr(_) | Expr::Between(_) | Expr::InList(_) => {
                operands[1..].iter().for_each(|other| _ = self.unify(&[operands[0], *other]));
                None
            }
            Expr::InSubquery(_) | Expr::SetComparison(_) => {
                operands.push((expr, selected));
                self.unify(&operands).and(None)
            }
            Expr::Case(case) => {
                let is_among = |list: &[&Expr], it: &Expr| list.iter().any(|other| std::ptr::eq(*other, it));
                let results: Vec<_> =
                    case.when_then_expr.iter().map(|(_, then)| &**then).chain(case.else_expr.as_deref()).collect();
                let (results, tests): (Vec<_>, Vec<_>) = operands.into_iter().partition(|it| is_among(&results, it.0));
                if case.expr.is_some() {
                    self.unify(&tests);
                }
                self.unify_keeping_digits(&results)
            }
            _ if name == "sum" => Some(Type::NUMERIC),
            _ if let Some(value) = dates::cast_to_date(expr) => {
                if let Expr::Placeholder(placeholder) = value {
                    self.placeholders.entry(placeholder.id.clone()).or_insert(Some(Type::DATE));
                }
                Some(Type::DATE)
            }
            // A bucket of a date starts on the wall clock, in whichever zone the client is.
            _ if MOVING.split(' ').any(|it| it == name) => {
                operands.iter().any(|(_, kind)| is_on_wall_clock(*kind)).then_some(Type::TIMESTAMP)
            }
            _ if name == crate::functions::NAMED => first,
            Expr::ScalarFunction(_) if PICKING.split(' ').any(|it| it == name) => self.unify_keeping_digits(&operands),
            _ if PICKING.split(' ').any(|it| it == name) => first,
            Expr::ScalarFunction(_) => {
                first.filter(|kind| *kind == Type::NUMERIC && self.type_of(expr).is_some_and(|own| own.is_numeric()))
            }
            _ => None,
        })
    }

    fn is_time(&self, expr: &Expr) -> bool {
        matches!(self.type_of(expr), Some(DataType::Timestamp(..)))
    }

    fn type_of(&self, expr: &Expr) -> Option<DataType> {
        self.scopes.iter().rev().find_map(|(plan, _)| expr.get_type(plan.schema()).ok())
    }

    /// As [`Self::unify`], where a sum comes out with all its digits. A `numeric` would turn it into a double, so the
    /// placeholders beside it get its own type.
    fn unify_keeping_digits(&mut self, values: &[(&Expr, Option<Type>)]) -> Option<Type> {
        if !values.iter().any(|(_, kind)| *kind == Some(Type::NUMERIC)) {
            return self.unify(values);
        }
        let has_double = values.iter().any(|(value, _)| self.type_of(value).is_some_and(|kind| kind.is_floating()));
        let own = Some(if has_double { Type::FLOAT8 } else { Type::INT8 });
        self.unify(&values.iter().map(|(value, _)| (*value, own)).collect::<Vec<_>>());
        Some(Type::NUMERIC)
    }

    /// Gives the placeholders among values of one type the finer type of the others, and returns that.
    fn unify(&mut self, values: &[(&Expr, Option<Type>)]) -> Option<Type> {
        let is_typed = |value: &Expr| match value {
            // `COALESCE` and its like have cast their strings already. The query's own casts are inside a call.
            Expr::Cast(it) => !(it.field.data_type().is_temporal() && matches!(*it.expr, Expr::Literal(..))),
            other => !matches!(other, Expr::Placeholder(_) | Expr::Literal(..)),
        };
        let types: Vec<_> = values.iter().filter(|(value, _)| is_typed(value)).map(|(_, kind)| *kind).collect();
        let kind = agreed(types.iter().copied());
        for (value, _) in values {
            if let (Expr::Placeholder(placeholder), false) = (value, types.is_empty()) {
                self.placeholders.entry(placeholder.id.clone()).or_insert(kind);
            }
        }
        kind
    }
}

fn is_on_wall_clock(kind: Option<Type>) -> bool {
    matches!(kind, Some(Type::DATE | Type::TIMESTAMP))
}

/// The type that holds values of all these types. An instant holds a date, and `numeric` holds a long.
fn agreed(types: impl Iterator<Item = Option<Type>>) -> Option<Type> {
    let widest_first = [Some(Type::NUMERIC), None, Some(Type::TIMESTAMP), Some(Type::DATE)];
    types.min_by_key(|kind| widest_first.iter().position(|it| it == kind)).flatten()
}

//! The typing pass. It goes through a plan once, from the leaves up, and tells each node what is known of the columns that it reads.

use super::{
    Type, json_order, json_scalars, map_keeping_names, notes,
    subtypes::{self, Facts, Subtype},
    whole_numbers,
};
use crate::{
    Dialect,
    functions::{self, NAMED},
    parse::bounds,
    pushdown::has_functions_of_0_5,
    typing::nested::typed::read_scalar,
};
use baton_types::{
    functions::{DIGITS_TO_WHOLE, DIGITS_TO_WHOLE_PART, TEXT_TO_NUMBER, through_doubles},
    json,
};
use datafusion::{
    common::{
        Column, DFSchema, DFSchemaRef,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Cast, Distinct, Expr, LogicalPlan, Subquery, TryCast,
        utils::{grouping_set_to_exprlist, merge_schema},
    },
};
use std::{mem, sync::Arc};

/// The columns of a node that has been visited.
#[derive(Clone)]
pub struct Columns {
    schema: DFSchemaRef,
    pub facts: Vec<Facts>,
}

/// What is known of the columns that one node's expressions read.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    pub schema: &'a DFSchema,
    pub inputs: &'a [Columns],
    /// The rows around a correlated or `LATERAL` subquery, from the outermost on.
    outer: &'a [Columns],
    /// The node's subqueries, each with its first column.
    subqueries: &'a [(Arc<LogicalPlan>, Facts)],
    knows_names: bool,
}

impl<'a> Scope<'a> {
    /// For an expression that is not in a plan yet. Only the [notes](notes) tell anything of its columns.
    pub fn of_schema(schema: &'a DFSchema) -> Self {
        Self { schema, inputs: &[], outer: &[], subqueries: &[], knows_names: true }
    }

    /// A scope that knows nothing of any column or subquery.
    pub fn without_notes(self) -> Self {
        Self { knows_names: false, ..self }
    }

    /// The part of this scope that one of the node's inputs gives.
    pub fn of_input(self, place: usize) -> Self {
        Self { schema: &self.inputs[place].schema, inputs: &self.inputs[place..=place], ..self }
    }

    /// What is known of `expr`, if it is a column or a subquery's value.
    pub fn look_up(self, expr: &Expr) -> Option<Facts> {
        Some(match expr {
            Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarSubquery(_) if !self.knows_names => {
                Facts::default()
            }
            Expr::Column(column) => find(column, self.inputs.iter())
                .or_else(|| Some(notes::facts_of(self.schema.field(self.schema.maybe_index_of_column(column)?))))
                .unwrap_or_default(),
            Expr::OuterReferenceColumn(field, column) => {
                find(column, self.outer.iter().rev()).unwrap_or_else(|| notes::facts_of(field))
            }
            Expr::ScalarSubquery(subquery) => self.selected_by(subquery),
            _ => return None,
        })
    }

    pub fn selected_by(self, subquery: &Subquery) -> Facts {
        let found = self.subqueries.iter().find(|(plan, _)| Arc::ptr_eq(plan, &subquery.subquery));
        found.map_or_else(|| notes::facts_of_subquery(&subquery.subquery), |(_, facts)| *facts)
    }

    /// What is known of each column of the node whose scope this is.
    fn columns_of(self, node: &LogicalPlan) -> Result<Vec<Facts>> {
        let (of, places) = (|expr| self.facts(expr), 0..node.schema().fields().len());
        let at = |place: usize| Facts::of_any(self.inputs.iter().filter_map(|it| it.facts.get(place).copied()));
        Ok(match node {
            LogicalPlan::Projection(it) => it.expr.iter().map(of).collect(),
            LogicalPlan::Distinct(Distinct::On(it)) => it.select_expr.iter().map(of).collect(),
            LogicalPlan::Aggregate(it) => {
                let mut keys: Vec<_> = grouping_set_to_exprlist(&it.group_expr)?.into_iter().map(of).collect();
                // Grouping sets have one more column after the keys, which says what is grouped.
                keys.resize(places.len() - it.aggr_expr.len(), Facts::default());
                keys.into_iter().chain(it.aggr_expr.iter().map(of)).collect()
            }
            LogicalPlan::Window(it) => {
                self.inputs[0].facts.iter().copied().chain(it.window_expr.iter().map(of)).collect()
            }
            LogicalPlan::Values(it) => {
                places.map(|place| Facts::of_any(it.values.iter().map(|row| of(&row[place])))).collect()
            }
            LogicalPlan::Unnest(it) => it.dependency_indices.iter().copied().map(at).collect(),
            LogicalPlan::Subquery(_)
            | LogicalPlan::SubqueryAlias(_)
            | LogicalPlan::Union(_)
            | LogicalPlan::TableScan(_)
            | LogicalPlan::Distinct(Distinct::All(_)) => places.map(at).collect(),
            _ => node.schema().columns().iter().map(|it| find(it, self.inputs.iter()).unwrap_or_default()).collect(),
        })
    }
}

fn find<'a>(column: &Column, mut among: impl Iterator<Item = &'a Columns>) -> Option<Facts> {
    among.find_map(|it| it.facts.get(it.schema.maybe_index_of_column(column)?).copied())
}

type Visit<'a> = dyn FnMut(LogicalPlan, Scope) -> Result<LogicalPlan> + 'a;

/// Calls `visit` with each node after its inputs and its subqueries.
pub fn walk(plan: LogicalPlan, visit: &mut Visit) -> Result<LogicalPlan> {
    Ok(walk_within(plan, &[], visit)?.0)
}

/// What is known of each column of a plan's result.
pub fn facts_of_columns(plan: &LogicalPlan) -> Result<Vec<Facts>> {
    Ok(walk_within(plan.clone(), &[], &mut |node, _| Ok(node))?.1.facts)
}

fn walk_within(node: LogicalPlan, outer: &[Columns], visit: &mut Visit) -> Result<(LogicalPlan, Columns)> {
    let (is_join, mut visible) = (matches!(node, LogicalPlan::Join(_)), outer.to_vec());
    let node = node.map_children(|input| {
        // The right side of a `LATERAL` join reads the row of the left.
        let (input, columns) = walk_within(input, if is_join { &visible } else { outer }, visit)?;
        visible.push(columns);
        Ok(Transformed::yes(input))
    })?;
    let mut subqueries = Vec::new();
    let node = node.data.map_subqueries(|subquery| {
        let (subquery, columns) = walk_within(subquery, &visible, visit)?;
        if let (LogicalPlan::Subquery(it), Some(first)) = (&subquery, columns.facts.first()) {
            subqueries.push((it.subquery.clone(), *first));
        }
        Ok(Transformed::yes(subquery))
    })?;
    let schema = merge_schema(&node.data.inputs());
    let scope =
        Scope { schema: &schema, inputs: &visible[outer.len()..], outer, subqueries: &subqueries, knows_names: true };
    let node = visit(node.data, scope)?;
    let columns = Columns { schema: node.schema().clone(), facts: scope.columns_of(&node)? };
    Ok((node, columns))
}

/// Makes the conversions that go by a [`Subtype`], in a plan whose types are resolved. The totals that a summary keeps are not shown,
/// and so are not checked.
pub fn convert(plan: LogicalPlan, dialect: Dialect) -> Result<LogicalPlan> {
    if !reads_text(&plan)? {
        return Ok(plan);
    }
    let converted = walk(plan, &mut |node, scope| {
        let shows_totals = matches!(node, LogicalPlan::Projection(_)) && !dialect.is_summary;
        let guard = |term| Ok(Transformed::yes(whole_numbers::guard_term(term, scope, shows_totals)));
        let read = |term| Ok(Transformed::yes(read_json_scalar(term, scope)));
        let node = whole_numbers::guard_union(node, scope);
        let node = if dialect.is_druids { node } else { json_scalars::compare_join_keys(node, scope) };
        let compare = |term| match dialect.is_druids {
            true => Ok(Transformed::no(term)),
            false => json_scalars::compare(term, scope).map(Transformed::yes),
        };
        let mut convert = |expr: Expr| expr.transform_up(guard)?.data.transform_up(compare)?.data.transform_down(read);
        map_keeping_names(node, &mut convert).data()
    })?;
    if dialect.is_druids || !has_functions_of_0_5() { Ok(converted) } else { json_order::apply(converted) }
}

/// Whether a plan has a JSON path, or reads a string as a double.
pub fn reads_text(plan: &LogicalPlan) -> Result<bool> {
    let mut found = false;
    bounds::for_each_term(plan, |term| {
        found |= subtypes::follows_json_path(term)
            || matches!(term, Expr::TryCast(it) if it.field.data_type().is_floating());
    })?;
    Ok(found)
}

/// If `term` reads a JSON scalar as a number or a boolean, makes it do so by JSON's rules.
fn read_json_scalar(mut term: Expr, scope: Scope) -> Expr {
    let is_json = |value: &Expr| scope.subtype(value) == Subtype::JsonScalar;
    let read_as = |cast: &mut Expr, kinds: &[Type]| {
        if let Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field }) = cast
            && kinds.contains(&Type::of(field.data_type()))
            && is_json(value)
        {
            *cast = read_scalar(mem::take(value), field.data_type());
        }
    };
    let Expr::ScalarFunction(call) = &mut term else {
        read_as(&mut term, &[Type::Double]);
        return term;
    };
    let reads_number =
        call.name() == functions::conversion::TEXT_TO_DOUBLE || TEXT_TO_NUMBER.contains(&through_doubles(call.name()));
    match (call.func.name(), &mut call.args[..]) {
        // Only a cast that the query wrote may drop a fraction.
        (NAMED, [cast, _]) => read_as(cast, &[Type::Long, Type::Boolean]),
        // A string loses its fraction beside a long, but a number from JSON must not.
        (DIGITS_TO_WHOLE_PART, [text]) if scope.may_be_from_json(text) => {
            return read_json_scalar(functions::call(DIGITS_TO_WHOLE, None, vec![mem::take(text)]), scope);
        }
        // As in Druid, a JSON boolean is 1 or 0 beside a number.
        (_, [text]) if reads_number && is_json(text) => {
            *text = functions::call(json::BOOLEAN_DIGIT_FUNCTION, None, vec![mem::take(text)]);
        }
        _ => {}
    }
    term
}

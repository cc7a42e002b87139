//! Finds where a string comes from: from `JSON_VALUE`, or from numbers in quotes. Its type does not tell. The search goes
//! through every kind of plan, and through each expression that picks one of its operands.

use crate::{
    functions::{NAMED, conversion::*},
    nested::{
        calls::{FLATTEN, MAKE_ARRAY, OF_LIST, SORTED_SET, TO_ARRAY, UNNESTED},
        element_of,
    },
};
use baton_types::json;
use datafusion::{
    common::{
        Column, DFSchema,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        Distinct, Expr, ExprSchemable, LogicalPlan,
        utils::{grouping_set_to_exprlist, merge_schema},
    },
};
use std::collections::BTreeSet;

/// Where a value comes from. One that has several origins has the last of them in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// A null date, or a null for which the query names no type.
    Null,
    /// A number in quotes, for which the query names no type.
    QuotedLong,
    QuotedDouble,
    /// Any other constant, a number or an array of numbers. It may stand in for a JSON value.
    Fallback,
    /// A double that was read from a string although the query has no cast. See [`crate::whole_numbers`].
    ReadDouble,
    /// A `SUM` of such doubles that is still to be checked.
    ReadTotal,
    Json,
    Other,
}

impl Origin {
    pub fn is_quoted_number(self) -> bool {
        matches!(self, Self::QuotedLong | Self::QuotedDouble)
    }

    pub fn is_read_double(self) -> bool {
        matches!(self, Self::ReadDouble | Self::ReadTotal)
    }
}

/// The label with which [`NAMED`] marks an [`Origin::ReadDouble`].
pub const READ_DOUBLE: &str = "read as a double";

pub fn is_marked(expr: &Expr) -> bool {
    let label = |it: &Expr| it.as_literal().and_then(|it| it.try_as_str()?) == Some(READ_DOUBLE);
    matches!(expr, Expr::ScalarFunction(call) if call.name() == NAMED && call.args.get(1).is_some_and(label))
}

const CHOOSING: [&str; 5] = ["coalesce", "greatest", "least", "nullif", MAKE_ARRAY];

/// The functions that make one array of the elements of their arguments.
pub const JOINING: [&str; 6] =
    ["array_append", "array_concat", "array_prepend", "mv_append", "mv_concat", "mv_prepend"];

/// The functions that give all or some of the elements of their first argument.
const PASSING_ELEMENTS: [&str; 14] = [
    "array_agg",
    "array_offset",
    "array_ordinal",
    "array_slice",
    "mv_filter_none",
    "mv_filter_only",
    "mv_offset",
    "mv_ordinal",
    "mv_slice",
    FLATTEN,
    OF_LIST,
    SORTED_SET,
    TO_ARRAY,
    UNNESTED,
];

/// What is known of the columns that an expression reads.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    pub schema: &'a DFSchema,
    /// The plans that give the columns of `schema`.
    pub inputs: &'a [&'a LogicalPlan],
    /// What [`outer_columns`] gave.
    pub outer: &'a [(Column, Origin)],
}

/// The columns of a known origin that a correlated or `LATERAL` subquery of `plan` reads from outside itself.
pub fn outer_columns(plan: &LogicalPlan) -> Result<Vec<(Column, Origin)>> {
    let mut found = Vec::new();
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::Join(join) = node {
            note_outer_columns(&join.right, &[&join.left], &mut found)?;
        }
        node.apply_subqueries(|subquery| note_outer_columns(subquery, &node.inputs(), &mut found))
    })?;
    Ok(found)
}

/// Adds the columns of a known origin that `subquery` reads from `inputs` to `found`.
pub fn note_outer_columns(
    subquery: &LogicalPlan,
    inputs: &[&LogicalPlan],
    found: &mut Vec<(Column, Origin)>,
) -> Result<TreeNodeRecursion> {
    let mut note = |term: &Expr| {
        if let Expr::OuterReferenceColumn(_, column) = term
            && let origin = of_column(column, inputs, found)
            && origin != Origin::Other
        {
            found.push((column.clone(), origin));
        }
        Ok(TreeNodeRecursion::Continue)
    };
    subquery.apply_with_subqueries(|node| node.apply_expressions(|expr| expr.apply(&mut note)))
}

/// The values among which `expr` chooses, and which so must have one type.
pub fn choices(expr: &Expr) -> Vec<&Expr> {
    match expr {
        Expr::Case(it) => it.when_then_expr.iter().map(|(_, then)| &**then).chain(it.else_expr.as_deref()).collect(),
        Expr::ScalarFunction(call) if CHOOSING.contains(&call.name()) => call.args.iter().collect(),
        _ => Vec::new(),
    }
}

pub fn choices_mut(expr: &mut Expr) -> Vec<&mut Expr> {
    match expr {
        Expr::Case(it) => {
            it.when_then_expr.iter_mut().map(|(_, then)| &mut **then).chain(it.else_expr.as_deref_mut()).collect()
        }
        Expr::ScalarFunction(call) if CHOOSING.contains(&call.name()) => call.args.iter_mut().collect(),
        _ => Vec::new(),
    }
}

impl Scope<'_> {
    /// Whether `expr` is what a `JSON_VALUE` gave, or a constant or a number in its place.
    pub fn is_json_text(self, expr: &Expr) -> bool {
        self.origin(expr) == Origin::Json
    }

    /// Whether any `JSON_VALUE` or `JSON_QUERY` may have a part in `expr`. It errs only towards yes.
    pub fn may_read_json(self, expr: &Expr) -> bool {
        may_read_json(self.inputs, vec![Source::Value(expr)])
    }

    pub fn origin(self, expr: &Expr) -> Origin {
        let of = |expr| self.origin(expr);
        let chosen = || choices(expr).into_iter().map(of).max().unwrap_or(Origin::Other);
        // An array has the origin of its elements. No array is checked as a total is.
        let of_elements = |name: &str, origin: Origin| match origin {
            _ if origin.is_read_double() => Origin::ReadDouble,
            _ if origin.is_quoted_number() && [MAKE_ARRAY, TO_ARRAY, UNNESTED].contains(&name) => origin,
            _ => Origin::Other,
        };
        let picked = |name: &str, arguments: &[Expr]| match (name, arguments) {
            (MAKE_ARRAY, _) => of_elements(name, chosen()),
            (_, [first, ..]) if PASSING_ELEMENTS.contains(&name) => of_elements(name, self.origin(first)),
            _ if JOINING.contains(&name) && arguments.iter().any(|it| self.origin(it).is_read_double()) => {
                Origin::ReadDouble
            }
            // A cast that the query writes names a type.
            (NAMED, [cast @ Expr::Cast(_), ..]) => self.origin(cast).max(Origin::Fallback),
            (
                "min" | "max" | "first_value" | "last_value" | "nth_value" | "lag" | "lead" | "nullif" | NAMED,
                [first, ..],
            ) => self.origin(first),
            // The sum of a bare `JSON_VALUE` is one of doubles.
            ("sum", [value]) if is_marked(value) => Origin::ReadDouble,
            ("sum", [value]) if self.origin(value).is_read_double() => Origin::ReadTotal,
            _ => Origin::Other,
        };
        let origin = match expr {
            Expr::Literal(value, _) => match value.try_as_str().flatten().filter(|it| number(it).is_some()) {
                Some(digits) if digits.contains(['.', 'e', 'E']) => Origin::QuotedDouble,
                Some(_) => Origin::QuotedLong,
                None if value.is_null() => Origin::Null,
                None => Origin::Fallback,
            },
            Expr::Placeholder(_) => Origin::Fallback,
            Expr::Cast(it) if it.field.data_type().is_numeric() => Origin::Fallback,
            Expr::Cast(it) => match of(&it.expr) {
                Origin::Json | Origin::Other => Origin::Other,
                origin => origin.min(Origin::Fallback),
            },
            Expr::Negative(it) => Some(of(it)).filter(|it| it.is_read_double()).unwrap_or(Origin::Other),
            _ if is_marked(expr) => Origin::ReadDouble,
            Expr::Alias(it) => of(&it.expr),
            Expr::Column(column) => of_column(column, self.inputs, self.outer),
            Expr::OuterReferenceColumn(_, column) => {
                self.outer.iter().filter(|it| it.0 == *column).map(|it| it.1).max().unwrap_or(Origin::Other)
            }
            // Its results have been asked for their types. To ask each of nested ones again would take very long.
            Expr::Case(_) => return chosen(),
            Expr::ScalarFunction(call) => match call.name() {
                json::VALUE_FUNCTION => Origin::Json,
                EXACT_DIGITS => of(&call.args[0]),
                EXACT_SUM | EXACT_DIFFERENCE | EXACT_PRODUCT | EXACT_TOTAL => Origin::ReadDouble,
                "coalesce" => return chosen(),
                // This is how `CAST(NULL AS DATE)` is rewritten.
                "date_trunc" if call.args.get(1).is_some_and(|it| of(it) == Origin::Null) => Origin::Null,
                "greatest" | "least" => Some(chosen()).filter(|it| *it != Origin::Json).unwrap_or(Origin::Other),
                name => picked(name, &call.args),
            },
            Expr::AggregateFunction(call) => picked(call.func.name(), &call.params.args),
            Expr::WindowFunction(call) => picked(call.fun.name(), &call.params.args),
            Expr::ScalarSubquery(it) => of_place(&it.subquery, 0, self.outer),
            _ => Origin::Other,
        };
        match origin {
            Origin::Other if expr.get_type(self.schema).is_ok_and(|it| element_of(&it).unwrap_or(&it).is_numeric()) => {
                Origin::Fallback
            }
            _ => origin,
        }
    }
}

pub fn is_json_value(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.name() == json::VALUE_FUNCTION)
}

fn follows_json_path(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if crate::nested::syntax::PATH_FUNCTIONS.contains(&call.name()))
}

/// Follows all the columns that `sources` read at once, since the paths to one column can be very many.
fn may_read_json(inputs: &[&LogicalPlan], mut sources: Vec<Source>) -> bool {
    let may_give_json = |plan: &LogicalPlan, places: BTreeSet<usize>| {
        let sources: Vec<_> = places.into_iter().flat_map(|place| sources_of(plan, place)).collect();
        !sources.is_empty() && may_read_json(&plan.inputs(), sources)
    };
    let may_read = |term: &Expr| {
        Ok(match term {
            Expr::ScalarSubquery(it) => may_give_json(&it.subquery, [0].into()),
            Expr::OuterReferenceColumn(..) => true,
            other => follows_json_path(other),
        })
    };
    let mut read = vec![BTreeSet::new(); inputs.len()];
    while let Some(source) = sources.pop() {
        match source {
            Source::Value(value) if value.exists(may_read).unwrap_or(true) => return true,
            Source::Value(value) => sources.extend(value.column_refs().into_iter().cloned().map(Source::Column)),
            Source::Column(column) => {
                let found = inputs.iter().map(|input| input.schema().maybe_index_of_column(&column));
                read.iter_mut().zip(found).for_each(|(places, place)| places.extend(place));
            }
            Source::Place(place) => read.iter_mut().for_each(|places| _ = places.insert(place)),
        }
    }
    inputs.iter().zip(read).any(|(input, places)| may_give_json(input, places))
}

fn of_column(column: &Column, inputs: &[&LogicalPlan], outer: &[(Column, Origin)]) -> Origin {
    let of = |input: &&LogicalPlan| Some(of_place(input, input.schema().maybe_index_of_column(column)?, outer));
    inputs.iter().find_map(of).unwrap_or(Origin::Other)
}

pub fn of_place(plan: &LogicalPlan, place: usize, outer: &[(Column, Origin)]) -> Origin {
    let inputs = plan.inputs();
    let origin = |source| match source {
        Source::Value(value) => Some(Scope { schema: &merge_schema(&inputs), inputs: &inputs, outer }.origin(value)),
        Source::Column(column) => Some(of_column(&column, &inputs, outer)),
        Source::Place(place) => inputs.iter().map(|input| of_place(input, place, outer)).max(),
    };
    sources_of(plan, place).into_iter().filter_map(origin).max().unwrap_or(Origin::Other)
}

/// What gives a column of a plan its values.
enum Source<'a> {
    /// An expression over the plan's inputs.
    Value(&'a Expr),
    /// The inputs' column of this name.
    Column(Column),
    /// The column at this place of each input.
    Place(usize),
}

fn sources_of<'a>(plan: &'a LogicalPlan, place: usize) -> Vec<Source<'a>> {
    let of = |expr: Option<&'a Expr>| Vec::from_iter(expr.map(Source::Value));
    match plan {
        LogicalPlan::Projection(it) => of(it.expr.get(place)),
        // Grouping sets have one more column between the keys and the aggregates, which says what is grouped.
        LogicalPlan::Aggregate(it) => match place.checked_sub(it.schema.fields().len() - it.aggr_expr.len()) {
            Some(call) => of(it.aggr_expr.get(call)),
            None => of(grouping_set_to_exprlist(&it.group_expr).unwrap_or_default().get(place).copied()),
        },
        LogicalPlan::Values(it) => it.values.iter().flat_map(|row| of(row.get(place))).collect(),
        LogicalPlan::Window(it) if let Some(own) = place.checked_sub(it.input.schema().fields().len()) => {
            of(it.window_expr.get(own))
        }
        LogicalPlan::Unnest(it) => Vec::from_iter(it.dependency_indices.get(place).copied().map(Source::Place)),
        LogicalPlan::Subquery(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Union(_)
        | LogicalPlan::Distinct(Distinct::All(_)) => vec![Source::Place(place)],
        _ => vec![Source::Column(plan.schema().qualified_field(place).into())],
    }
}

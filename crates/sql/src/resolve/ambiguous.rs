//! A name that several columns of a subquery share finds none of them.
//!
//! The later columns have other names while a query is planned, so the name would silently mean the first. That one therefore
//! gets a mark. It is still under a `*`, and the result does not show the mark.

use crate::{optimizer::needed::column_at, resolve::scopes, rewrite::REPEATED};
use datafusion::{
    common::{Column, SchemaError},
    error::{DataFusionError, Result},
    logical_expr::{Distinct, Expr, LogicalPlan, LogicalPlanBuilder},
};
use std::collections::{HashMap, HashSet};

/// It starts with [`REPEATED`].
const MARK: &str = "\0ambiguous";

/// The name that a column has lost, if it has the mark.
pub fn lost_name(column: &str) -> Option<&str> {
    column.strip_suffix(MARK)
}

pub fn message(name: &str) -> String {
    format!(
        "the column {name} is ambiguous, since a subquery has it twice; select only one there, or give them aliases"
    )
}

/// The error that DataFusion gives when it misses the name itself.
pub fn error(name: &str) -> DataFusionError {
    let (field, valid_fields) = (Column::from_name(name).into(), vec![Column::from_name(format!("{name}{MARK}"))]);
    DataFusionError::SchemaError(SchemaError::FieldNotFound { field, valid_fields }.into(), Box::default())
}

/// Marks the ambiguous columns of a relation after `FROM`.
pub fn mark(relation: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::SubqueryAlias(subquery) = &relation else { return Ok(relation) };
    let (rows, fields) = (&*subquery.input, subquery.input.schema().fields());
    let places: HashMap<_, _> = fields.iter().map(|field| field.name().as_str()).zip(0..).collect();
    let differing_first = |later| {
        let first = *places.get(repeated_name(rows, later)?)?;
        (origin(rows, first) != origin(rows, later)).then_some(first)
    };
    let ambiguous: HashSet<_> = (0..fields.len()).filter_map(differing_first).collect();
    if ambiguous.is_empty() {
        return Ok(relation);
    }
    let columns = fields.iter().enumerate().map(|(place, field)| match ambiguous.contains(&place) {
        true => column_at(rows, place).alias(format!("{}{MARK}", field.name())),
        // Without an alias, the result shows the later ones under the same name too.
        false if let Some(name) = repeated_name(rows, place).filter(|_| scopes::is_private(subquery.alias.table())) => {
            column_at(rows, place).alias(format!("{name}{REPEATED}{place}"))
        }
        false => column_at(rows, place),
    });
    LogicalPlanBuilder::from(rows.clone()).project(columns)?.alias(subquery.alias.clone())?.build()
}

/// The name that a column would have, if it has got another to keep it apart. For that, DataFusion appends a colon and a number.
fn repeated_name(rows: &LogicalPlan, place: usize) -> Option<&str> {
    let name = rows.schema().field(place).name();
    if let LogicalPlan::Projection(it) = rows
        && let Expr::Alias(alias) = &it.expr[place]
        && let Expr::Column(column) = &*alias.expr
        && name.rsplit_once(':').is_some_and(|(start, number)| start == column.name && number.parse::<usize>().is_ok())
    {
        return Some(&column.name);
    }
    name.split_once(REPEATED).filter(|_| lost_name(name).is_none()).map(|(start, _)| start)
}

/// What a column is selected as. A name is not ambiguous if the same value is selected twice.
fn origin(rows: &LogicalPlan, place: usize) -> Expr {
    match rows {
        LogicalPlan::Projection(it) => {
            let value = it.expr[place].clone().unalias();
            let passed_on = value.try_as_col().and_then(|column| it.input.schema().maybe_index_of_column(column));
            passed_on.map_or(value, |place| origin(&it.input, place))
        }
        LogicalPlan::Sort(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Distinct(Distinct::All(_)) => origin(rows.inputs()[0], place),
        _ => column_at(rows, place),
    }
}

//! Converts between our errors and DataFusion's. A [`QueryError`] tells the client what to do next, so [`classify`]
//! sorts DataFusion's errors into its kinds.

use crate::resolve::{ambiguous, scopes::as_written};
use baton_types::{QueryError, work_budget};
use datafusion::{
    arrow::error::ArrowError,
    common::{SchemaError, utils::datafusion_strsim::levenshtein},
    error::DataFusionError,
    sql::sqlparser::parser::ParserError,
};
use std::{any::Any, ops::ControlFlow};

/// Carries an error of ours through DataFusion unchanged.
pub fn carry(error: QueryError) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

pub fn invalid(message: impl Into<String>) -> DataFusionError {
    carry(QueryError::Invalid(message.into()))
}

pub fn unsupported(message: impl Into<String>) -> DataFusionError {
    carry(QueryError::Unsupported(message.into()))
}

pub fn too_large(message: impl Into<String>) -> DataFusionError {
    carry(QueryError::TooLarge(message.into()))
}

/// Charges the thread's [`work_budget`], if it has one.
pub fn spend(steps: usize) -> Result<(), DataFusionError> {
    work_budget::spend(steps).map_err(|exhausted| carry(exhausted.into()))
}

/// Stops a walk over a syntax tree at an error.
pub fn flow(result: Result<(), DataFusionError>) -> ControlFlow<DataFusionError> {
    result.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

pub fn out_of_memory() -> QueryError {
    out_of_memory_for("the query")
}

pub fn out_of_memory_for(operator: &str) -> QueryError {
    QueryError::TooLarge(format!(
        "{operator} needs more memory than --query-memory allows; select fewer rows or columns"
    ))
}

/// DataFusion names the operator that was refused memory only in its message.
fn exhausted(message: &str) -> QueryError {
    let operators = [("Join", "a join"), ("Agg", "an aggregate"), ("Sort", "a sort"), ("TopK", "a sort")];
    operators
        .iter()
        .find(|(theirs, _)| message.contains(theirs))
        .map_or_else(out_of_memory, |it| out_of_memory_for(it.1))
}

/// Arrow has no error for a column with over 2 GiB of strings. It panics, and only the words of the panic tell why.
pub fn is_column_too_large(panic_message: Option<&str>) -> bool {
    panic_message.is_some_and(|message| message.contains("offset overflow"))
}

/// The error to report for a caught panic.
pub fn panicked(cause: Box<dyn Any + Send>) -> QueryError {
    let message = cause.downcast_ref::<String>().map(String::as_str).or(cause.downcast_ref::<&str>().copied());
    if is_column_too_large(message) {
        return out_of_memory();
    }
    QueryError::Internal(message.unwrap_or("the SQL engine panicked").into())
}

/// The column that a query names but does not have, if that is the error.
pub fn missing_column(error: &DataFusionError) -> Option<&str> {
    let DataFusionError::SchemaError(error, _) = error.find_root() else { return None };
    if let SchemaError::FieldNotFound { field, .. } = &**error { Some(&field.name) } else { None }
}

/// Recovers an error of ours that was [carried](carry) through DataFusion, or else translates DataFusion's own.
pub fn classify(error: DataFusionError) -> QueryError {
    if let Some(ours) = ours_in(&error) {
        return ours.clone();
    }
    match error.find_root() {
        DataFusionError::SQL(error, _) => match &**error {
            ParserError::TokenizerError(message) | ParserError::ParserError(message) => {
                QueryError::Syntax(message.clone())
            }
            ParserError::RecursionLimitExceeded => QueryError::TooLarge("the query is nested too deeply".into()),
        },
        DataFusionError::SchemaError(error, _) => QueryError::Invalid(match &**error {
            SchemaError::FieldNotFound { field, valid_fields }
                if valid_fields.iter().any(|it| ambiguous::lost_name(&it.name) == Some(&field.name)) =>
            {
                ambiguous::message(&field.name)
            }
            SchemaError::FieldNotFound { field, valid_fields } => {
                let near = valid_fields.iter().find(|it| it.name.eq_ignore_ascii_case(&field.name));
                let hint = near.map_or(String::new(), |it| format!("; did you mean {}?", as_written(&it.flat_name())));
                format!("there is no column {}{hint}", as_written(&field.flat_name()))
            }
            other => other.to_string(),
        }),
        DataFusionError::ArrowError(error, _) => QueryError::Invalid(match &**error {
            ArrowError::CastError(message) if message.ends_with("is out of range Int64") => {
                "a sum overflows a 64-bit integer; sum CAST(... AS DOUBLE) instead".into()
            }
            ArrowError::CastError(message) if message.starts_with("Cannot cast string") => {
                format!("{message}; TRY_CAST gives null instead")
            }
            other => other.to_string(),
        }),
        DataFusionError::Plan(message) | DataFusionError::NotImplemented(message)
            if message.starts_with("Unnest should be rewritten") =>
        {
            QueryError::Unsupported(
                "UNNEST and GENERATE_SERIES may stand only after FROM, or among the columns outside an aggregate"
                    .into(),
            )
        }
        DataFusionError::ResourcesExhausted(message) => exhausted(message),
        DataFusionError::NotImplemented(message) if message.contains("sliding") => QueryError::Unsupported(
            "this aggregate needs a frame that starts at UNBOUNDED PRECEDING; see docs/reference/sql.md".into(),
        ),
        DataFusionError::NotImplemented(message) => QueryError::Unsupported(message.clone()),
        // DataFusion also calls it internal when a function or an operator meets the wrong types.
        DataFusionError::Internal(message) => QueryError::Invalid(message.clone()),
        other => {
            let message = other.message();
            QueryError::Invalid(
                wrong_arguments(&message)
                    .or_else(|| unknown_function(&message))
                    .or_else(|| ungrouped(&message))
                    .unwrap_or_else(|| message.into()),
            )
        }
    }
}

/// The error of ours that caused this one.
pub fn ours_in(error: &DataFusionError) -> Option<&QueryError> {
    let first: &(dyn std::error::Error + 'static) = error;
    std::iter::successors(Some(first), |it| it.source()).find_map(|it| it.downcast_ref())
}

/// DataFusion suggests the nearest name, however far that is. This keeps the suggestion only for what may be a slip of the finger.
fn unknown_function(message: &str) -> Option<String> {
    let (written, nearest) = message.strip_prefix("Invalid function '")?.split_once("'.\nDid you mean '")?;
    let nearest = nearest.split('\'').next()?;
    let is_near = levenshtein(written, nearest) <= written.len().div_ceil(3) && written.len() > 3;
    let advice = if is_near {
        format!("did you mean {}?", nearest.to_uppercase())
    } else {
        "docs/reference/sql.md lists them".into()
    };
    Some(format!("there is no function {written}; {advice}"))
}

/// Rewords DataFusion's message about a column that is neither grouped by nor aggregated.
fn ungrouped(message: &str) -> Option<String> {
    let column = message.split_once("\" must appear in the GROUP BY clause")?.0.split_once("column \"")?.1;
    Some(format!("the column {} must be in GROUP BY, or inside an aggregate such as MAX", as_written(column)))
}

/// Shortens DataFusion's long message about a call that fits no signature to one line, with our names for the types.
fn wrong_arguments(message: &str) -> Option<String> {
    let (reasons, rest) = message.split_once(". No function matches the given name and argument types '")?;
    let call = rest.split_once('\'')?.0;
    let call = [
        ("Int64", "long"),
        ("Float64", "double"),
        ("Utf8", "string"),
        ("LargeBinary", "json"),
        ("BinaryView", "hll"),
        ("Binary", "theta"),
        ("Timestamp(ms)", "timestamp"),
        ("Date32", "date"),
        ("Date64", "timestamp"),
        ("Int16", "long"),
        ("Duration(s)", "interval"),
        ("Duration(ms)", "interval"),
    ]
    .iter()
    .fold(call.to_owned(), |call, (theirs, ours)| call.replace(theirs, ours));
    let remedy = reasons.split_once("External error: ").map_or("cast its arguments", |(_, ours)| ours);
    // The query wrote that call in another way.
    let is_rewritten = call.starts_with(crate::functions::funnel::NAME);
    Some(if is_rewritten { remedy.into() } else { format!("there is no function {call}; {remedy}") })
}

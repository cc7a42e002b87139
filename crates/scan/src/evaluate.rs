//! Evaluates one expression over columns in memory, as ingestion does for a table's `as` and `where`.

use crate::{Partial, fold::Aggregator, frame::Frame, select::cost::StepBudget};
use arrow_array::ArrayRef;
use baton_types::{
    ColumnType, QueryError,
    scan::{Expr, Filter, Output, Scan},
    work_budget::{self, Exhausted},
};

/// None of these reads a clock, so whether an evaluation is within them depends on its input alone.
#[derive(Clone, Copy)]
pub struct EvaluationLimits {
    /// For the worst case that the expression and the longest strings allow.
    pub worst_nanos: usize,
    /// For the functions that count their work as they go. See [`work_budget`].
    pub steps: u64,
    /// For the result.
    pub bytes: usize,
}

/// The value of `expr` in each of the `rows`. It names the `columns` as [`Scan::result_column`] does.
pub fn evaluate(
    expr: &Expr,
    columns: &[(ColumnType, ArrayRef)],
    rows: usize,
    limits: EvaluationLimits,
) -> Result<ArrayRef, QueryError> {
    let scan = Scan { filter: Filter::TRUE, output: Output::Rows(vec![expr.clone()]), top: None, sieve: None };
    let (frame, hashes) =
        (Frame::of_arrays(columns.iter().map(|(kind, array)| (*kind, array)), rows), Default::default());
    let mut aggregator = Aggregator::new(&scan, &hashes, StepBudget::of(0), limits.bytes);
    let mut reading = aggregator.open_frame(&frame)?;
    if reading.worst_nanos > limits.worst_nanos {
        return Err(Exhausted.into());
    }
    work_budget::within(limits.steps, || {
        while !reading.is_done() {
            aggregator.fold_frame(&mut reading)?;
            if aggregator.heap_bytes() > limits.bytes {
                return Err(QueryError::from(Exhausted));
            }
        }
        Ok(())
    })??;
    let (partial, _): (Partial, _) = aggregator.end()?;
    Ok(partial.finish_within(&scan, &|_| Ok(()))?.column(0).clone())
}

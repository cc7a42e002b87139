//! Estimates with bounds (promise 9). docs/reference/estimates.md is the reference.
//!
//! An estimate is an exact scan over a fixed subset of the rows, so nothing below this module estimates anything.
//!
//! ```text
//! plan ─ query ─► reading ── within the budget, or an obstacle ──► the exact answer
//!                    └─ a sample: estimator ─► scans ─► extremes ─► finish ─ formula ─ statistics ─► rows and bounds
//! ```

mod estimator;
mod extremes;
mod finish;
mod formula;
pub mod marks;
mod query;
mod ranges;
mod reading;
mod span;
mod statistics;

pub use finish::rows as finish;
pub use query::{Estimable, Obstacle};
pub use reading::{Decision, Reading, decide};
pub use statistics::CONFIDENCE;

use baton_types::{Intervals, Value, sample::Sampling};
use datafusion::{
    arrow::{
        array::{Array, ArrayRef, AsArray, Float64Array, RecordBatch},
        compute::cast,
        datatypes::DataType,
    },
    common::DFSchema,
    error::Result,
    logical_expr::{Expr, execution_props::ExecutionProps},
    physical_expr::{PhysicalExpr, create_physical_expr},
};
use serde::{Deserialize, Serialize};
use span::Span;
use std::sync::Arc;

/// Whether a result is exact.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Accuracy {
    #[default]
    Exact,
    /// The result is exact, although an estimate was allowed and the exact answer may have been costly. The string says
    /// why.
    NotEstimated(String),
    Estimated(Box<Estimate>),
}

/// What is known about the errors of an estimated result. Such a result is a single batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Estimate {
    pub row_budget: u64,
    pub samples: Vec<SampleRead>,
    /// The indexes of the columns that have bounds.
    pub estimated_columns: Vec<usize>,
    /// For each estimated column, a column of its bounds' low ends and one of their high ends. Between processes these
    /// columns travel with the rows.
    #[serde(skip)]
    pub ends: Vec<ArrayRef>,
    /// For each column, the bounds for any group that the samples have no row of. `None` if there can be no such group.
    pub unseen: Option<Vec<Option<[Value; 2]>>>,
    /// For a top-N that is ordered by an estimate, how many of its first rows are among the true top N.
    pub certain_rows: Option<usize>,
}

/// A sample that an estimate reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SampleRead {
    pub sampling: Sampling,
    /// Set if the sample stands for only this part of the query's time. The rest is counted exactly.
    pub intervals: Option<Intervals>,
}

impl Accuracy {
    pub fn estimate(&self) -> Option<&Estimate> {
        if let Self::Estimated(estimate) = self { Some(estimate) } else { None }
    }
}

impl Estimate {
    /// The low ends and the high ends of a column, if it is an estimate.
    pub fn ends_of(&self, column: usize) -> Option<&[ArrayRef; 2]> {
        self.ends.as_chunks().0.get(self.estimated_columns.iter().position(|it| *it == column)?)
    }
}

fn compile(expr: &Expr, schema: &DFSchema) -> Result<Arc<dyn PhysicalExpr>> {
    create_physical_expr(expr, schema, &ExecutionProps::new(), &Default::default())
}

fn evaluate(expr: &Arc<dyn PhysicalExpr>, rows: &RecordBatch) -> Result<ArrayRef> {
    expr.evaluate(rows)?.into_array(rows.num_rows())
}

fn doubles(values: &ArrayRef) -> Result<Float64Array> {
    Ok(cast(values, &DataType::Float64)?.as_primitive().clone())
}

fn span_at(values: &Float64Array, row: usize) -> Span {
    if values.is_valid(row) { Span::point(values.value(row)) } else { Span::EMPTY }
}

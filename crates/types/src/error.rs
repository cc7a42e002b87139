//! Why a query has no answer, sorted by what its client should do next.

use crate::Interval;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum QueryError {
    /// The text is not SQL.
    #[error("{0}")]
    Syntax(String),
    /// It is SQL, but names what does not exist, mixes types, overflows or divides by zero.
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    Unsupported(String),
    #[error("{0}")]
    Forbidden(String),
    /// It needs more memory than one query may have. Asking again will not help.
    #[error("{0}")]
    TooLarge(String),
    /// Ask again later.
    #[error("{0}")]
    Overloaded(String),
    /// No node could answer for these intervals. Never empty.
    #[error("data is unavailable for {}", describe(.0))]
    Missing(Vec<Missing>),
    /// The catalog's head could not be learned, so no answer could be vouched for.
    #[error("{0}")]
    Unavailable(String),
    #[error("the query ran past its deadline; narrow it, or raise its timeout")]
    Deadline,
    #[error("the query was cancelled")]
    Cancelled,
    /// A bug of ours.
    #[error("internal error: {0}")]
    Internal(String),
    /// It needs raw rows in these intervals, which have been rolled up or were never loaded. Never empty. Asking again will not help.
    #[error("the query needs raw rows that the table does not have, in {}", describe(.0))]
    RowsGone(Vec<Missing>),
    /// It limits the rows that it may read, and there is neither an exact answer nor an estimate within that limit.
    #[error("{0}")]
    NotEstimable(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Missing {
    pub table: String,
    pub interval: Interval,
    pub reason: String,
}

fn describe(missing: &[Missing]) -> String {
    let shown: Vec<_> = missing.iter().take(3).map(|it| format!("{} ({})", it.interval, it.reason)).collect();
    shown.join(", ") + if missing.len() > shown.len() { ", and more" } else { "" }
}

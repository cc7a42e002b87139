//! Why a query has no answer, sorted by what its client should do next.

use crate::Interval;
use serde::{Deserialize, Serialize};

/// Why a query failed. The API maps each variant to a status and a code.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum QueryError {
    /// The text is not SQL.
    #[error("{0}")]
    Syntax(String),
    /// The text is SQL, but names what does not exist, mixes types, overflows or divides by zero.
    #[error("{0}")]
    Invalid(String),
    /// The query is valid SQL that Baton cannot run.
    #[error("{0}")]
    Unsupported(String),
    /// The user lacks a right that the query needs.
    #[error("{0}")]
    Forbidden(String),
    /// The query needs more memory than one query may have. Asking again will not help.
    #[error("{0}")]
    TooLarge(String),
    /// The cluster is too busy now, so the client should ask again later.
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
    /// The query needs raw rows in these intervals, which have been rolled up or were never loaded. The list is never
    /// empty. Asking again will not help.
    #[error("the query needs raw rows that the table does not have, in {}", describe(.0))]
    RowsGone(Vec<Missing>),
    /// The query limits the rows that it may read, and there is neither an exact answer nor an estimate within that
    /// limit.
    #[error("{0}")]
    NotEstimable(String),
    /// A table is further behind its log than the query allows.
    #[error("{0}")]
    Stale(String),
}

/// An interval of a table that a query could not read, and why.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Missing {
    pub table: String,
    pub interval: Interval,
    pub reason: String,
}

/// How many missing intervals an error's message names. The error itself has all of them.
const MISSING_SHOWN: usize = 3;

fn describe(missing: &[Missing]) -> String {
    let shown: Vec<_> =
        missing.iter().take(MISSING_SHOWN).map(|it| format!("{} ({})", it.interval, it.reason)).collect();
    shown.join(", ") + if missing.len() > shown.len() { ", and more" } else { "" }
}

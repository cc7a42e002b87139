//! The errors of a scan, and how they map to the errors of a query.

use baton_types::{QueryError, work_budget::Exhausted};

/// Why a scan has no result, sorted by what the caller does next.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ScanError {
    /// The input at position `input` is damaged. The caller should drop that copy, and scan again without it or with
    /// another copy.
    #[error("{reason}")]
    Corrupt { input: usize, reason: String },
    /// The query is at fault, for example because it overflows or divides by zero. It would fail on any node.
    #[error("{0}")]
    Invalid(String),
    /// The scan needs more memory than one query may have.
    #[error("{0}")]
    TooLarge(String),
    /// The scan would be faster [partitioned](crate::partitioned), and no sieve would help.
    #[error("the query has too many groups for one table")]
    NeedsPartitions,
    /// A single row could take more time or memory than a scan may, so no other way of running it would help.
    #[error("the query could take too much time or memory for a single row; use shorter strings or patterns, or fewer")]
    TooCostly,
    /// A function refused a row as too large, as it would however the scan was run.
    #[error("{0}")]
    Refused(String),
    /// This node is too busy. The caller should ask another node, or try again later.
    #[error("{0}")]
    Overloaded(String),
    /// This node's disk is full or failing, so it cannot keep the scan's groups. The caller should ask another node.
    #[error("it cannot keep the query's groups on its disk: {0}")]
    Disk(String),
    /// The scan panicked, and the panic has not been reported yet. It is a bug, unless an input's bytes changed during
    /// the scan. See [`baton_types::panics`].
    #[error("{0}")]
    Panicked(String),
    /// A bug: the scan is ill-typed, or does not fit its inputs.
    #[error("{0}")]
    Internal(String),
}

impl ScanError {
    /// Records which input was being read, if the error is about a damaged input.
    pub(crate) fn at(self, input: usize) -> Self {
        match self {
            Self::Corrupt { reason, .. } => Self::Corrupt { input, reason },
            other => other,
        }
    }
}

impl From<baton_segment::Error> for ScanError {
    fn from(error: baton_segment::Error) -> Self {
        Self::Corrupt { input: 0, reason: error.to_string() }
    }
}

impl From<Exhausted> for ScanError {
    fn from(error: Exhausted) -> Self {
        QueryError::from(error).into()
    }
}

/// The errors of a scalar function.
impl From<QueryError> for ScanError {
    fn from(error: QueryError) -> Self {
        match error {
            QueryError::Invalid(message) | QueryError::Unsupported(message) => Self::Invalid(message),
            QueryError::TooLarge(message) => Self::Refused(message),
            other => Self::Internal(other.to_string()),
        }
    }
}

impl From<ScanError> for QueryError {
    fn from(error: ScanError) -> Self {
        match error {
            ScanError::Invalid(message) => Self::Invalid(message),
            ScanError::TooLarge(message) | ScanError::Refused(message) => Self::TooLarge(message),
            ScanError::TooCostly | ScanError::NeedsPartitions => Self::TooLarge(error.to_string()),
            ScanError::Overloaded(message) => Self::Overloaded(message),
            ScanError::Disk(_) => Self::Unavailable(error.to_string()),
            ScanError::Corrupt { reason: message, .. }
            | ScanError::Panicked(message)
            | ScanError::Internal(message) => Self::Internal(message),
        }
    }
}

pub(crate) type Result<T, E = ScanError> = std::result::Result<T, E>;

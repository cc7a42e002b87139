use baton_types::QueryError;

/// Why a scan has no result, sorted by what the caller does next.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ScanError {
    /// This input, by position, is damaged: drop the copy, and scan again without it or with another.
    #[error("{reason}")]
    Corrupt { input: usize, reason: String },
    /// The query overflows or divides by zero. It would on any node.
    #[error("{0}")]
    Invalid(String),
    /// It needs more memory than one query may have.
    #[error("{0}")]
    TooLarge(String),
    /// It would be faster [partitioned](crate::partitioned), and no sieve would help.
    #[error("the query has too many groups for one table")]
    NeedsPartitions,
    /// A single row could take more time or memory than a scan may, so no other way of running it would help.
    #[error("the query could take too much time or memory for a single row; use shorter strings or patterns, or fewer")]
    TooCostly,
    /// A function refused a row as too large, as it would however the scan was run.
    #[error("{0}")]
    Refused(String),
    /// Ask another node, or again later.
    #[error("{0}")]
    Overloaded(String),
    /// A bug, which nobody has reported yet, unless an input changed under the scan. See [`baton_types::panics`].
    #[error("{0}")]
    Panicked(String),
    /// A bug: the scan is ill-typed, or does not fit its inputs.
    #[error("{0}")]
    Internal(String),
}

impl ScanError {
    /// Says which input was being read.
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
            ScanError::Corrupt { reason: message, .. }
            | ScanError::Panicked(message)
            | ScanError::Internal(message) => Self::Internal(message),
        }
    }
}

pub(crate) type Result<T, E = ScanError> = std::result::Result<T, E>;

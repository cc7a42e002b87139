//! Every failure that a client can be told of, with its stable code.

use baton_catalog::Refusal;
use baton_log::LogError;
use baton_types::{Missing, QueryError, SpecError};
use baton_wire::CallError;

/// An error as a client sees it: a stable code, a message for people, and the intervals that are missing, if any.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub code: Code,
    pub message: String,
    pub missing: Vec<Missing>,
}

macro_rules! codes {
    ($($variant:ident = $status:literal $name:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Code {
            $($variant,)*
        }

        impl Code {
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }

            pub fn named(name: &str) -> Option<Self> {
                [$(Self::$variant,)*].into_iter().find(|code| code.name() == name)
            }

            pub fn http_status(self) -> u16 {
                match self {
                    $(Self::$variant => $status,)*
                }
            }
        }
    };
}

codes! {
    BadRequest = 400 "bad_request",
    Syntax = 400 "syntax",
    InvalidQuery = 400 "invalid_query",
    Unsupported = 400 "unsupported",
    TooLarge = 400 "too_large",
    RowsGone = 400 "rows_gone",
    NotEstimable = 400 "not_estimable",
    Cancelled = 400 "cancelled",
    Unauthenticated = 401 "unauthenticated",
    Forbidden = 403 "forbidden",
    NotFound = 404 "not_found",
    WrongMethod = 405 "wrong_method",
    Conflict = 409 "conflict",
    Overloaded = 429 "overloaded",
    Internal = 500 "internal",
    MissingData = 503 "missing_data",
    Stale = 503 "stale",
    Unavailable = 503 "unavailable",
    OutcomeUnknown = 503 "outcome_unknown",
    Deadline = 504 "deadline",
}

impl Code {
    /// Makes an error with this code and `message`.
    pub fn because(self, message: impl ToString) -> ApiError {
        ApiError { code: self, message: message.to_string(), missing: Vec::new() }
    }
}

impl From<QueryError> for ApiError {
    fn from(error: QueryError) -> Self {
        let message = error.to_string();
        let code = match error {
            QueryError::Syntax(_) => Code::Syntax,
            QueryError::Invalid(_) => Code::InvalidQuery,
            QueryError::Unsupported(_) => Code::Unsupported,
            QueryError::Forbidden(_) => Code::Forbidden,
            QueryError::TooLarge(_) => Code::TooLarge,
            QueryError::NotEstimable(_) => Code::NotEstimable,
            QueryError::Overloaded(_) => Code::Overloaded,
            QueryError::Missing(missing) => return Self { code: Code::MissingData, message, missing },
            QueryError::RowsGone(missing) => return Self { code: Code::RowsGone, message, missing },
            QueryError::Unavailable(_) => Code::Unavailable,
            QueryError::Stale(_) => Code::Stale,
            QueryError::Deadline => Code::Deadline,
            QueryError::Cancelled => Code::Cancelled,
            QueryError::Internal(_) => Code::Internal,
        };
        Self { code, message, missing: Vec::new() }
    }
}

/// Ends the message of a change whose outcome is unknown.
pub const MAY_YET_HAPPEN: &str = "; the change may yet take effect, so repeat it only with the same Idempotency-Key";

/// The same, for a client that has no key to send again.
pub const LOOK_FIRST: &str = "; the change may yet take effect, so look before you repeat it";

/// Converts the error of a call that changes the catalog. If the call failed without a clear answer, the change may
/// still have been committed, so the client is told that the outcome is unknown.
impl From<CallError> for ApiError {
    fn from(error: CallError) -> Self {
        match error {
            CallError::Refused(Refusal::NotFound(why)) => Code::NotFound.because(why),
            CallError::Refused(Refusal::Invalid(why)) => Code::BadRequest.because(why),
            CallError::Refused(refusal) => Code::Conflict.because(refusal),
            CallError::Query(error) => error.into(),
            CallError::Unreachable(_)
            | CallError::NotLeader
            | CallError::Failed(_)
            | CallError::Outdated(_)
            | CallError::LacksLookup(_) => Code::OutcomeUnknown.because(format!("{error}{MAY_YET_HAPPEN}")),
        }
    }
}

impl From<LogError> for ApiError {
    fn from(error: LogError) -> Self {
        match error {
            LogError::Invalid(why) => Code::BadRequest.because(why),
            other => Code::OutcomeUnknown.because(format!(
                "{other}; send the events again with the same producer and sequence, or Idempotency-Key"
            )),
        }
    }
}

impl From<SpecError> for ApiError {
    fn from(error: SpecError) -> Self {
        Code::BadRequest.because(error)
    }
}

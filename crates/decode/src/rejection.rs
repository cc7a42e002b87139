//! Why a record was not stored.

use baton_types::convert::Expected;
use std::fmt;

/// A reason keeps this many characters of a field's path, and of its problem. Both can come from the record.
const PATH_CHARS: usize = 128;
const PROBLEM_CHARS: usize = 300;

pub type Result<T> = std::result::Result<T, Rejection>;

/// Why a record was rejected. `sys.rejected` shows it as text, as in `imp.bidfloor: expected a number`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rejection(Box<Reason>);

#[derive(Clone, Debug, PartialEq, Eq)]
struct Reason {
    path: String,
    problem: String,
}

impl Rejection {
    #[cold]
    pub(crate) fn new(problem: impl fmt::Display) -> Self {
        Self(Box::new(Reason { path: String::new(), problem: format!("{:.PROBLEM_CHARS$}", problem.to_string()) }))
    }

    #[cold]
    pub(crate) fn expected(what: Expected) -> Self {
        Self::new(format_args!("expected {what}"))
    }

    /// Puts `field` in front of the path of the field that is at fault.
    #[cold]
    pub(crate) fn within(mut self, field: &str) -> Self {
        let dot = if self.0.path.is_empty() { "" } else { "." };
        self.0.path = format!("{:.PATH_CHARS$}", format!("{field:.PATH_CHARS$}{dot}{}", self.0.path));
        self
    }

    /// The path of the field that is at fault. It is empty if the record as a whole is.
    pub fn field(&self) -> &str {
        &self.0.path
    }
}

impl fmt::Display for Rejection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Reason { path, problem } = &*self.0;
        if path.is_empty() { f.write_str(problem) } else { write!(f, "{path}: {problem}") }
    }
}

impl std::error::Error for Rejection {}

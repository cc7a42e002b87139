//! The work on clients' files and schemas that a broker leaves to its worker processes. Third-party libraries read
//! those, and a crafted one could make them take any amount of memory, time or stack.

use super::{infer, table_file};
use crate::{ApiError, Code, Service, buffer::off_network_thread};
use baton_sql::Rows;
use baton_types::{QueryError, panics};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::timeout;

/// For one task, with the wait for a worker. An ordinary file of the largest size takes a second.
const TIMEOUT: Duration = Duration::from_secs(60);
const DAMAGED: &str = "the input is damaged";

/// A task's reply, and its rows if it has any.
pub(super) type Done = (Vec<u8>, Option<Rows>);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Task {
    ReadFile,
    CheckSchema,
}

/// Runs `work`, and reports a panic as damaged input, on which those libraries may panic.
pub(super) fn contained<T>(work: impl FnOnce() -> anyhow::Result<T>) -> Result<T, QueryError> {
    let done = panics::contain(work).map_err(|_| QueryError::Invalid(DAMAGED.into()))?;
    done.map_err(|error| QueryError::Invalid(format!("{error:#}")))
}

/// Reports invalid input as a bad request, where it would otherwise count as invalid SQL.
pub(super) fn bad_input(error: QueryError) -> ApiError {
    match error {
        QueryError::Invalid(why) => Code::BadRequest.because(why),
        other => other.into(),
    }
}

/// The [`baton_sql::process::Handler`] of a broker's workers.
pub fn perform_in_worker(request: &[u8]) -> Result<Done, QueryError> {
    contained(|| match postcard::take_from_bytes(request)? {
        (Task::ReadFile, input) => infer::read_file(postcard::from_bytes(input)?),
        (Task::CheckSchema, input) => table_file::check_schema(&postcard::from_bytes(input)?),
    })
}

impl Task {
    /// Has a worker perform the task on `input`, which has about so many `bytes`.
    pub(super) async fn run(
        self,
        service: &Service,
        input: &(impl Serialize + Sync),
        bytes: usize,
    ) -> Result<Done, QueryError> {
        let request = off_network_thread(bytes, || postcard::to_extend(&(self, input), Vec::new()));
        let request = request.map_err(|error| QueryError::Internal(error.to_string()))?;
        match timeout(TIMEOUT, service.engine.handle_in_worker(&request)).await {
            Err(_) | Ok(Err(QueryError::TooLarge(_))) => Err(QueryError::TooLarge(self.too_large().into())),
            // The worker has died, as it does when the input's nesting overflows its stack.
            Ok(Err(QueryError::Internal(why))) => Err(QueryError::Invalid(format!("{DAMAGED} ({why})"))),
            Ok(done) => done,
        }
    }

    fn too_large(self) -> &'static str {
        match self {
            Self::ReadFile => {
                "reading the file takes more memory or time than a broker allows; run `baton infer` on it"
            }
            Self::CheckSchema => {
                "source.schema: compiling it takes more memory or time than a broker allows; nest its types less deeply"
            }
        }
    }
}

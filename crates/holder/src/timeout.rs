//! The timeout of calls to deep storage, which grows with the size of the file.

use baton_storage::StoreError;
use std::time::Duration;
use tokio::time::timeout;

/// A call times out after this long, plus a second for each [`SLOWEST_BYTES_PER_SECOND`] of its file.
const TIMEOUT: Duration = Duration::from_secs(10);
const SLOWEST_BYTES_PER_SECOND: u64 = 1 << 20;

/// Gives a call to deep storage the timeout that suits a file of `size` bytes.
pub(crate) async fn with_timeout<T>(
    size: u64,
    call: impl Future<Output = Result<T, StoreError>>,
) -> Result<T, StoreError> {
    let time_limit = TIMEOUT + Duration::from_secs(size / SLOWEST_BYTES_PER_SECOND);
    let late = |_| StoreError::Failed(format!("storage did not answer within {} s", time_limit.as_secs()));
    timeout(time_limit, call).await.map_err(late)?
}

//! Noticing that work is slow without giving it up.

use std::time::Duration;
use tokio::time::timeout;

/// Awaits `work`, and calls `note` if it takes longer than `delay`.
pub async fn noting_delay_after<T>(delay: Duration, work: impl Future<Output = T>, note: impl FnOnce()) -> T {
    let mut work = std::pin::pin!(work);
    match timeout(delay, &mut work).await {
        Ok(done) => done,
        Err(_) => {
            note();
            work.await
        }
    }
}

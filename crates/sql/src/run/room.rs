//! Lets a query whose rows are streamed wait for the broker's memory. It was admitted long ago, and a refusal would cost all its work.

use baton_types::{QueryError, in_flight::Reservation};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Such queries hold some memory while they wait, so they might wait for each other. One of them then gives up after this long.
const LONGEST_WAIT: Duration = Duration::from_secs(180);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Repeats `attempt` while it is refused as overload.
pub async fn despite_overload<T, F>(attempt: impl Fn() -> F) -> Result<T, QueryError>
where
    F: Future<Output = Result<T, QueryError>>,
{
    let give_up = Instant::now() + LONGEST_WAIT;
    loop {
        let refusal = match attempt().await {
            Err(refusal @ QueryError::Overloaded(_)) => refusal,
            outcome => return outcome,
        };
        if Instant::now() >= give_up {
            return Err(refusal);
        }
        sleep(RETRY_INTERVAL).await;
    }
}

pub async fn wait_for_room(bytes: usize) -> Result<Reservation, QueryError> {
    despite_overload(|| std::future::ready(Reservation::new(bytes))).await
}

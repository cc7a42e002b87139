//! Throttles cache misses, so that the refreshes of cached windows do not queue behind them.
//!
//! A window that is not cached, as when a dashboard is first opened, costs many times what a refresh does, and its user
//! accepts ten times the wait. When hundreds of misses arrive at once, the nodes would serve them and the refreshes in
//! turn. So misses are let through a few at a time, which still keeps the cores busy. The two timeouts below make sure
//! that this only delays a read: it refuses nothing, and caps no rate.

use std::time::Duration;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

/// How many misses have a turn at once.
const CONCURRENT_MISSES: usize = 16;
/// A read that takes longer gives up its turn, and goes on.
const LONGEST_TURN: Duration = Duration::from_millis(10);
/// A miss that has waited this long for a turn is read without one.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

pub(crate) struct MissThrottle(Semaphore);

impl Default for MissThrottle {
    fn default() -> Self {
        Self(Semaphore::new(CONCURRENT_MISSES))
    }
}

impl MissThrottle {
    /// Runs `read`. A cache miss waits for its turn first.
    pub async fn pace<T>(&self, is_miss: bool, read: impl Future<Output = T>) -> T {
        let mut read = std::pin::pin!(read);
        if is_miss {
            let _turn = timeout(LONGEST_WAIT, self.0.acquire()).await;
            tokio::select! {
                biased;
                done = &mut read => return done,
                () = sleep(LONGEST_TURN) => {}
            }
        }
        read.await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use tokio::time::Instant;

    #[tokio::test(start_paused = true)]
    async fn openings_take_turns_for_a_bounded_time_and_refreshes_pass() {
        let (miss_throttle, start) = (MissThrottle::default(), Instant::now());
        let slow = async || {
            let began = start.elapsed();
            sleep(Duration::from_secs(60)).await;
            began
        };
        let began = join_all((0..=2_000).map(|nth| miss_throttle.pace(nth < 2_000, slow()))).await;
        assert_eq!((began[CONCURRENT_MISSES - 1], began[CONCURRENT_MISSES]), (Duration::ZERO, LONGEST_TURN));
        assert_eq!((began[1_999], began[2_000]), (LONGEST_WAIT, Duration::ZERO));
    }
}

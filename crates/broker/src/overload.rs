//! Refuses new work while old work is overdue.
//!
//! Data nodes admit scans by their estimated cost, which says nothing when the cores are taken by something else. So the
//! broker also goes by what it sees: how many reads have been under way for too long. That count falls as soon as they
//! end, so overload does not outlast its cause.

use baton_types::QueryError;
use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};
use tokio::time::sleep;

/// Longer than any failover, so that the loss of a node refuses nothing.
const OVERDUE: Duration = Duration::from_secs(1);
const MOST_LIGHT_OVERDUE: usize = 128;
const MOST_HEAVY_OVERDUE: usize = 64;
/// Heavy reads are refused first: as soon as this many light ones suffer.
const LIGHT_OVERDUE_THAT_STOP_HEAVY: usize = 32;

#[derive(Default)]
pub(crate) struct Overdue {
    light: AtomicUsize,
    heavy: AtomicUsize,
}

struct Counted<'a>(&'a AtomicUsize);

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Overdue {
    /// Runs `read`, or refuses it at once. Heavy reads never get a light one refused.
    pub async fn admit<T>(
        &self,
        heavy: bool,
        read: impl Future<Output = Result<T, QueryError>>,
    ) -> Result<T, QueryError> {
        let light = self.light.load(Relaxed);
        let (refused, count) = match heavy {
            true => {
                (light >= LIGHT_OVERDUE_THAT_STOP_HEAVY || self.heavy.load(Relaxed) >= MOST_HEAVY_OVERDUE, &self.heavy)
            }
            false => (light >= MOST_LIGHT_OVERDUE, &self.light),
        };
        if refused {
            return Err(QueryError::Overloaded("the cluster is behind with the queries that it has; try again".into()));
        }
        let mut read = std::pin::pin!(read);
        tokio::select! {
            biased;
            done = &mut read => return done,
            () = sleep(OVERDUE) => {}
        }
        count.fetch_add(1, Relaxed);
        let _until_done = Counted(count);
        read.await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::{join_all, pending};
    use tokio::time::timeout;

    #[tokio::test(start_paused = true)]
    async fn heavy_reads_go_first_and_all_is_admitted_again_at_once() {
        let overdue = Overdue::default();
        let admits = async |heavy| overdue.admit(heavy, async { Ok(()) }).await.is_ok();
        for (heavy, count, expected) in
            [(true, 500, (true, false)), (false, 40, (true, false)), (false, 200, (false, false))]
        {
            let stuck = join_all((0..count).map(|_| overdue.admit::<()>(heavy, pending())));
            let probe = async {
                sleep(2 * OVERDUE).await;
                (admits(false).await, admits(true).await)
            };
            assert_eq!(tokio::join!(timeout(3 * OVERDUE, stuck), probe).1, expected);
            assert!(admits(false).await && admits(true).await);
        }
    }
}

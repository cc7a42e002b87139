//! Bounds the scans that read the ingesters' tails because no holder of a live shard could answer.
//!
//! Such a scan asks every ingester. If all refreshes did so whenever slices are late, they would take the ingesters' cores and the
//! network, and make the slices later still. See journal/what-a-panel-costs.md.

use parking_lot::Mutex;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout},
};

/// So many scans of one broker fall back at a time.
const AT_ONCE: usize = 8;
/// One may go without a turn if none has begun for this long, so that eight which hang cannot hold up all others.
const ONE_AT_LEAST_EVERY: Duration = Duration::from_millis(100);
/// A scan that has waited this long for its turn asks the holders again.
const HOLDERS_ASKED_EVERY: Duration = Duration::from_millis(500);

/// A broker's turns for falling back.
pub(crate) struct Fallbacks {
    turns: Arc<Semaphore>,
    last_begun: Mutex<Option<Instant>>,
}

impl Default for Fallbacks {
    fn default() -> Self {
        Self { turns: Semaphore::new(AT_ONCE).into(), last_begun: Mutex::default() }
    }
}

impl Fallbacks {
    /// `None` if the scan must not fall back yet. Otherwise its turn, if it has got one.
    async fn begin(&self) -> Option<Option<OwnedSemaphorePermit>> {
        let is_overdue = |last: &Option<Instant>| last.is_none_or(|at| at.elapsed() >= ONE_AT_LEAST_EVERY);
        let may_go_at_once = is_overdue(&self.last_begun.lock());
        let turn = match may_go_at_once {
            true => self.turns.clone().try_acquire_owned().ok(),
            false => timeout(HOLDERS_ASKED_EVERY, self.turns.clone().acquire_owned()).await.ok().and_then(Result::ok),
        };
        let mut last = self.last_begun.lock();
        (turn.is_some() || is_overdue(&last)).then(|| {
            *last = Some(Instant::now());
            turn
        })
    }
}

/// Whether one scan has given up live shards.
#[derive(Default)]
pub(super) struct LostLive {
    is_lost: AtomicBool,
    noted: Notify,
    turn: Mutex<Option<OwnedSemaphorePermit>>,
}

impl LostLive {
    pub fn is_lost(&self) -> bool {
        self.is_lost.load(SeqCst)
    }

    /// Returns whether that is new.
    pub fn note(&self) -> bool {
        let was_lost = self.is_lost.swap(true, SeqCst);
        self.noted.notify_waiters();
        !was_lost
    }

    pub async fn until_lost(&self) {
        let noted = self.noted.notified();
        if !self.is_lost() {
            noted.await;
        }
    }

    /// Waits for a turn, which it then keeps. If none comes soon, the shards no longer count as lost, and this returns false.
    pub async fn take_turn(&self, fallbacks: &Fallbacks) -> bool {
        if self.turn.lock().is_some() {
            return true;
        }
        let begun = fallbacks.begin().await;
        self.is_lost.store(begun.is_some(), SeqCst);
        *self.turn.lock() = begun.flatten();
        self.is_lost()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn most_scans_without_a_turn_go_back_to_the_holders() {
        let fallbacks = Fallbacks::default();
        let fall_back = async |scan: &LostLive| {
            scan.note();
            let may = scan.take_turn(&fallbacks).await;
            assert_eq!(may, scan.is_lost());
            usize::from(may)
        };
        let mut scans = Vec::from_iter((0..30).map(|_| LostLive::default()));
        let begun: usize = futures::future::join_all(scans.iter().map(&fall_back)).await.into_iter().sum();
        assert_eq!(begun, AT_ONCE + 1, "one more goes on although the others hang");
        scans.drain(..3);
        let waiting = scans.iter().filter(|scan| !scan.is_lost());
        assert_eq!(futures::future::join_all(waiting.map(&fall_back)).await.into_iter().sum::<usize>(), 3 + 1);
    }
}

//! Lets a query whose guess has missed keep what it is reading.
//!
//! A window that has been read at the guessed version is in the cache, and the next run adds only what the newer version has
//! appended in its time. So the reads of windows that are under way are finished, and all else is dropped.

use baton_catalog::Catalog;
use baton_types::{Interval, Millis, TableId, Version};
use parking_lot::Mutex;
use smallvec::SmallVec;
use std::sync::OnceLock;
use tokio::sync::Notify;

/// What the runs of one query share.
#[derive(Default)]
pub(crate) struct Runs {
    /// All have the same `NOW()`, so that they ask for the same windows.
    pub now: OnceLock<Millis>,
    state: Mutex<State>,
    has_ended: Notify,
}

#[derive(Default)]
struct State {
    has_missed: bool,
    under_way: SmallVec<[(TableId, Interval); 2]>,
}

/// Held while a window is being read.
pub(crate) struct WindowRead<'a>(&'a Runs, (TableId, Interval));

impl Drop for WindowRead<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        if let Some(position) = state.under_way.iter().position(|it| *it == self.1) {
            state.under_way.swap_remove(position);
        }
        if state.has_missed {
            self.0.has_ended.notify_one();
        }
    }
}

impl Runs {
    /// Never returns to a run whose guess has missed.
    pub async fn begin_read(&self, table: TableId, time: Interval) -> WindowRead<'_> {
        if self.has_missed() {
            return std::future::pending().await;
        }
        self.state.lock().under_way.push((table, time));
        WindowRead(self, (table, time))
    }

    /// Whether another run is about to need what this one reads.
    pub fn has_missed(&self) -> bool {
        self.state.lock().has_missed
    }

    /// Lets the run on `guess` go on while it reads a window that can be brought to the `pinned` version.
    pub(super) async fn finish_reads(&self, run: impl Future<Output = ()>, guess: Version, pinned: &Catalog) {
        let is_of_use = |&(table, time): &(TableId, Interval)| {
            pinned.tables.get(&table).is_some_and(|table| {
                let (mut changes, complete_after) = table.changes_after(guess);
                complete_after == guess && changes.all(|it| it.appended.is_some() || !it.spans.overlaps(time))
            })
        };
        self.state.lock().has_missed = true;
        let until_ended = async {
            while self.state.lock().under_way.iter().any(is_of_use) {
                self.has_ended.notified().await;
            }
        };
        tokio::select! {
            biased;
            () = until_ended => {}
            () = run => {}
        }
        self.state.lock().has_missed = false;
    }
}

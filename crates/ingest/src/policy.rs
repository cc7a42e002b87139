//! When to seal, what to merge, and when memory is short. Pure. None of it can change an answer.

use crate::{Config, held::Batch};
use baton_types::Millis;
use std::sync::Arc;

/// So many batches are merged at a time.
const MERGE_WIDTH: usize = 8;
/// Beyond this many rows, what a scan spends on opening a batch no longer matters.
const MERGED_ROWS: u64 = 400_000;

/// The first of the unsealed batches, if it is time to seal them.
pub fn seal<'a>(
    config: &Config,
    chunk: Millis,
    unsealed: &'a [Arc<Batch>],
    now: Millis,
    pressed: bool,
) -> Option<&'a [Arc<Batch>]> {
    let lag = (config.seal_lag.as_millis() as Millis).min(chunk / 2);
    let ripe = unsealed.iter().take_while(|batch| pressed || now - batch.born >= lag).count();
    let mut rows = 0;
    let full = unsealed[..ripe].iter().position(|batch| {
        rows += batch.rows;
        rows >= config.seal_rows
    });
    let overdue = ripe > 0 && (pressed || now - unsealed[0].born >= chunk);
    full.map(|last| last + 1).or(overdue.then_some(ripe)).map(|count| &unsealed[..count])
}

/// Small neighbours. None has over a third of their rows, so a row is rewritten only a few times.
pub fn merge(batches: &[Arc<Batch>]) -> Option<&[Arc<Batch>]> {
    batches.windows(MERGE_WIDTH).find(|run| {
        let rows: u64 = run.iter().map(|batch| batch.rows).sum();
        rows <= MERGED_ROWS && run.iter().all(|batch| batch.finer.is_empty() && batch.rows * 3 <= rows.max(3))
    })
}

/// A node's memory. Followed tails get half at most, and led ones all that those leave. So a leader never waits for
/// memory that only another node's seal could free.
#[derive(Clone, Copy, Debug)]
pub struct Usage {
    pub limit: usize,
    pub led: usize,
    pub followed: usize,
}

impl Usage {
    fn room_to_lead(self) -> usize {
        self.limit - self.followed.min(self.limit / 2)
    }

    pub fn may_read(self) -> bool {
        self.led < self.room_to_lead()
    }

    pub fn may_follow(self) -> bool {
        self.followed < self.limit / 2 && self.led + self.followed < self.limit
    }

    /// Seal at once. It holds whenever reading has had to stop, so reading starts again.
    pub fn is_pressed(self) -> bool {
        self.led >= self.room_to_lead() / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_catalog::{Node, Role};
    use baton_types::{
        Intervals, Offset,
        time::{MINUTE, SECOND},
    };

    /// One a second, from time 0.
    fn batches(rows: impl IntoIterator<Item = u64>) -> Vec<Arc<Batch>> {
        let batch = |(i, rows)| {
            let (offsets, born) = (Offset(i)..Offset(i + 1), i as Millis * SECOND);
            Arc::new(Batch {
                offsets,
                segments: Vec::new(),
                spans: Intervals::default(),
                rows,
                born,
                finer: Vec::new(),
            })
        };
        (0..).zip(rows).map(batch).collect()
    }

    #[test]
    fn seals_leave_the_newest_rows_unless_memory_is_short() {
        let node = Node { name: "a".into(), role: Role::Ingester, address: "a".into(), zone: String::new() };
        let config = Config::new(node, Vec::new());
        let sealed = |rows, seconds: usize, chunk, pressed| {
            let unsealed = batches(vec![rows; seconds + 1]);
            seal(&config, chunk, &unsealed, seconds as Millis * SECOND, pressed).map(<[_]>::len)
        };
        assert_eq!(sealed(10_000, 78, 10 * MINUTE, false), None);
        assert_eq!(sealed(10_000, 79, 10 * MINUTE, false), Some(50));
        assert_eq!(sealed(10_000, 300, 10 * MINUTE, false), Some(50));
        assert_eq!(sealed(1, 599, 10 * MINUTE, false), None);
        assert_eq!(sealed(1, 600, 10 * MINUTE, false), Some(571));
        assert_eq!(sealed(1, 2, 2 * SECOND, false), Some(2));
        assert_eq!(sealed(1, 5, 10 * MINUTE, true), Some(6));
        assert!(seal(&config, MINUTE, &[], 0, true).is_none());
    }

    #[test]
    fn only_small_batches_of_like_size_merge() {
        let first = |batches: &[Arc<Batch>]| merge(batches).map(|run| run[0].offsets.start.0);
        assert_eq!(first(&batches([12_000; 9])), Some(0));
        assert_eq!(first(&batches([100; 7])), None);
        assert_eq!(first(&batches([96_000; 9])), None);
        assert_eq!(first(&batches([800].into_iter().chain([100; 8]))), Some(1));
    }

    #[test]
    fn a_leader_that_cannot_read_is_sealing_and_followers_cannot_starve_it() {
        for (led, followed) in (0..120).flat_map(|led| (0..120).map(move |followed| (led, followed))) {
            let usage = Usage { limit: 100, led, followed };
            assert!(usage.may_read() || usage.is_pressed());
            assert!(usage.may_read() || led >= 50);
        }
    }
}

//! When to seal, and when memory is short. Pure. None of it can change an answer.

use crate::Config;
use baton_holder::tail::Batch;
use baton_types::{FileLimits, Millis};
use std::sync::Arc;

/// The most that one event adds to a checkpoint beside its own bytes, if the table has so many columns. A column with a
/// few values in a block of 1,024 rows can take 768 bytes there.
pub fn sparse_bytes(columns: usize) -> usize {
    columns * 3 / 4
}

/// The first of the unsealed batches, if it is time to seal them. They end with the one that reaches a limit.
pub fn seal<'a>(
    config: &Config,
    limits: FileLimits,
    chunk: Millis,
    unsealed: &'a [Arc<Batch>],
    now: Millis,
    pressed: bool,
) -> Option<&'a [Arc<Batch>]> {
    let lag = (config.seal_lag.as_millis() as Millis).min(chunk / 2);
    let ripe = unsealed.iter().take_while(|batch| pressed || now - batch.born >= lag).count();
    let (mut rows, mut bytes) = (0, 0);
    let full = unsealed[..ripe].iter().position(|batch| {
        rows += batch.rows;
        bytes += batch.decoded_bytes();
        rows >= limits.rows || bytes >= limits.bytes
    });
    let overdue = ripe > 0 && (pressed || now - unsealed[0].born >= chunk);
    full.map(|last| last + 1).or(overdue.then_some(ripe)).map(|count| &unsealed[..count])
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

    /// A leader that has inherited more than fits goes a little over its limit, to have something to seal.
    pub fn may_fetch_to_seal(self) -> bool {
        self.led < self.room_to_lead() + self.limit / 8
    }

    /// Bundles and second copies of seals are done without when memory is wanted for rows.
    pub fn has_room_for_copies(self) -> bool {
        self.led + self.followed < self.limit / 4 * 3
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

    fn config() -> Config {
        let node = Node { name: "a".into(), role: Role::Ingester, address: "a".into(), zone: String::new() };
        Config::new(node, Vec::new())
    }

    /// One a second, from time 0.
    fn batches(rows: impl IntoIterator<Item = u64>) -> Vec<Arc<Batch>> {
        let batch = |(i, rows)| {
            let (offsets, born) = (Offset(i)..Offset(i + 1), i as Millis * SECOND);
            Arc::new(Batch { offsets, segments: Vec::new(), spans: Intervals::default(), rows, born, place: None })
        };
        (0..).zip(rows).map(batch).collect()
    }

    #[test]
    fn seals_leave_the_newest_rows_unless_memory_is_short() {
        let config = config();
        let limits = FileLimits { rows: config.seal_rows, bytes: u64::MAX };
        let sealed = |rows, seconds: usize, chunk, pressed| {
            let unsealed = batches(vec![rows; seconds + 1]);
            seal(&config, limits, chunk, &unsealed, seconds as Millis * SECOND, pressed).map(<[_]>::len)
        };
        assert_eq!(sealed(10_000, 78, 10 * MINUTE, false), None);
        assert_eq!(sealed(10_000, 79, 10 * MINUTE, false), Some(50));
        assert_eq!(sealed(10_000, 300, 10 * MINUTE, false), Some(50));
        assert_eq!(sealed(1, 599, 10 * MINUTE, false), None);
        assert_eq!(sealed(1, 600, 10 * MINUTE, false), Some(571));
        assert_eq!(sealed(1, 2, 2 * SECOND, false), Some(2));
        assert_eq!(sealed(1, 5, 10 * MINUTE, true), Some(6));
        assert!(seal(&config, limits, MINUTE, &[], 0, true).is_none());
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

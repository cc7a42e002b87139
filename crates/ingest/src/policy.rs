//! Decides when to seal or merge, and when memory is short. This module does no I/O, and cannot change an answer.

use crate::config::Config;
use baton_holder::tail::TailBatch;
use baton_types::{FileLimits, Millis, Offset, Partition, TableId};
use std::sync::Arc;

/// A checkpoint is *thin* up to this size: keeping track of it costs about as much as its rows do.
pub const THIN: FileLimits = FileLimits { rows: 1_000, bytes: 128 << 10 };
/// A merge ends with the checkpoint that reaches this size.
const MERGED: FileLimits = FileLimits { rows: 100_000, bytes: 4 << 20 };

/// The most bytes that one event adds to a checkpoint beside its own, in a table with this many columns. A column with
/// only a few values in a block of 1,024 rows can take 768 bytes there.
pub fn sparse_bytes(columns: usize) -> usize {
    columns * 3 / 4
}

/// Partitions that start together and get events at one rate would always seal together, and take the cores from queries
/// all at once. So a leader's first seal is made at this share of the usual size and wait, which differs by partition.
///
/// Multiples of the golden ratio lie about evenly between 0 and 1, however many of them there are.
pub fn first_seal_share(table: TableId, partition: Partition) -> f64 {
    const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;
    /// Sets a table's partitions apart from those of the next table.
    const TABLE_STEP: f64 = std::f64::consts::SQRT_2;
    let turn = table.0.saturating_sub(1) % baton_catalog::TABLE_TURNS;
    1.0 - (f64::from(partition.0) * GOLDEN_RATIO + turn as f64 * TABLE_STEP).fract()
}

/// How long a table's rows stay in the tail, if memory allows.
pub fn seal_lag(config: &Config, chunk: Millis) -> Millis {
    (config.seal_lag.as_millis() as Millis).min(chunk / 2)
}

/// The oldest of the unsealed batches, if it is time to seal them. They end with the batch that reaches one of `limits`.
/// The limits, and the wait beyond the lag, are multiplied by `share`. The batches before `until` are due at any age.
pub fn seal<'a>(
    config: &Config,
    limits: FileLimits,
    chunk: Millis,
    share: f64,
    unsealed: &'a [Arc<TailBatch>],
    now: Millis,
    until: Offset,
) -> Option<&'a [Arc<TailBatch>]> {
    let lag = seal_lag(config, chunk);
    let is_early = unsealed.first()?.offsets.start < until;
    let is_due =
        |batch: &&Arc<TailBatch>| if is_early { batch.offsets.start < until } else { now - batch.saved_at >= lag };
    let old_enough = unsealed.iter().take_while(is_due).count();
    let (mut rows, mut bytes) = (0, 0);
    let full = unsealed[..old_enough].iter().position(|batch| {
        // A checkpoint without rows keeps the log from releasing its records too.
        rows += batch.rows.max(1);
        bytes += batch.decoded_bytes();
        rows as f64 >= limits.rows as f64 * share || bytes as f64 >= limits.bytes as f64 * share
    });
    let longest_wait = lag + ((chunk - lag) as f64 * share) as Millis;
    let overdue = old_enough > 0 && (is_early || now - unsealed[0].saved_at >= longest_wait);
    full.map(|last| last + 1).or(overdue.then_some(old_enough)).map(|count| &unsealed[..count])
}

/// A checkpoint that has been neither sealed nor chosen for a seal.
#[derive(Clone, Copy, Debug)]
pub struct Unsealed {
    pub end: Offset,
    /// The age of its newest row.
    pub age: Millis,
    /// What it takes in memory, or would take if it were fetched.
    pub bytes: u64,
}

/// A checkpoint that is in memory.
pub struct HeldCheckpoint<'a> {
    pub batch: &'a Arc<TailBatch>,
    pub is_packed: bool,
}

/// How a file is written to deep storage.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Packing {
    /// The file is an object of its own.
    Alone,
    /// The file goes into a pack, as soon as the other checkpoints of this tick are ready.
    ThisTick,
    /// The file goes into whichever pack is written next, since no query waits for it.
    NextPack,
    /// The file is written as promptly as a checkpoint, in a pack that has only rejected events.
    WithRejects,
    /// As [`Self::ThisTick`] and [`Self::NextPack`], in a pack that has only ids.
    WithIds,
    WithNextIds,
}

/// Consecutive checkpoints that are to become one.
pub struct PlannedMerge {
    pub batches: Vec<Arc<TailBatch>>,
    pub packing: Packing,
}

/// The merge that is due, if any. Checkpoints that are older than a pack's lifetime go first. Thin ones wait for half
/// of `seal_lag`, because cached results are updated from them until then.
pub fn merge(config: &Config, checkpoints: &[HeldCheckpoint], now: Millis) -> Option<PlannedMerge> {
    let is_older = |it: &HeldCheckpoint, age: std::time::Duration| now - it.batch.saved_at >= age.as_millis() as Millis;
    let is_expired = |it: &HeldCheckpoint| is_older(it, config.pack_lifetime);
    let is_old_enough = |it: &HeldCheckpoint| is_older(it, config.seal_lag / 2) || is_expired(it);
    let follows = |one: &HeldCheckpoint, next: &HeldCheckpoint| one.batch.offsets.end == next.batch.offsets.start;
    let merging = |run: &[HeldCheckpoint], packing| {
        let (mut rows, mut bytes) = (0, 0);
        let batches = run.iter().map(|it| it.batch.clone()).take_while(|batch| {
            let has_room = rows < MERGED.rows && bytes < MERGED.bytes;
            rows += batch.rows;
            bytes += batch.decoded_bytes();
            has_room
        });
        PlannedMerge { batches: batches.collect(), packing }
    };
    if let Some(first) = checkpoints.iter().position(|it| it.is_packed && is_expired(it)) {
        let mut runs =
            checkpoints[first..].chunk_by(|one, next| follows(one, next) && next.is_packed && is_old_enough(next));
        return runs.next().map(|run| merging(run, Packing::Alone));
    }
    let is_thin = |it: &HeldCheckpoint| it.batch.rows <= THIN.rows && it.batch.decoded_bytes() <= THIN.bytes;
    let may_merge = |it: &HeldCheckpoint| is_thin(it) && is_old_enough(it) && !is_expired(it);
    let mut runs = checkpoints.chunk_by(|one, next| follows(one, next) && may_merge(one) && may_merge(next));
    runs.find(|run| run.len() >= config.merged_checkpoints.max(2)).map(|run| merging(run, Packing::NextPack))
}

/// A node's use of memory, in bytes. Followed tails get half of the limit at most, and led tails get all the rest. So a
/// leader never waits for memory that only another node's seal could free.
#[derive(Clone, Copy, Debug)]
pub struct MemoryUsage {
    pub limit: usize,
    pub led: usize,
    pub followed: usize,
    /// The part of `led` that is being fetched, or that lies before rows which are not in memory.
    pub backlog: usize,
}

impl MemoryUsage {
    fn room_to_lead(self) -> usize {
        self.limit - self.followed.min(self.limit / 2)
    }

    /// A backlog takes at most half of the room from reading, even if each partition's next checkpoint alone makes it larger.
    pub fn may_read(self) -> bool {
        self.led.saturating_sub(self.backlog) + self.backlog.min(self.room_to_lead() / 2) < self.room_to_lead()
    }

    /// A leader that has inherited more than fits goes a little over its limit, to have something to seal.
    pub fn may_fetch_to_seal(self) -> bool {
        self.led < self.room_to_lead() + self.limit / 8
    }

    /// Whether there is memory to spare for bundles and extra copies of seals. Rows come first.
    pub fn has_room_for_copies(self) -> bool {
        self.led + self.followed < self.limit / 4 * 3
    }

    pub fn may_follow(self) -> bool {
        self.followed < self.limit / 2 && self.led + self.followed < self.limit
    }

    /// An inherited tail that does not fit is fetched and sealed in turns. Those leave half of the room for new events.
    pub fn may_fetch_backlog(self) -> bool {
        self.backlog <= self.room_to_lead() / 2
    }

    /// How many bytes may stay unsealed: half of the room, since sealed rows stay until after their handoff. When those
    /// pile up, it falls with the free memory. It is zero whenever reading has had to stop, so reading always starts again.
    pub fn room_for_unsealed(self) -> usize {
        let free = self.room_to_lead().saturating_sub(self.led);
        (self.room_to_lead() / 2).min(free.saturating_mul(2))
    }

    /// Whether some rows may have to be sealed early.
    pub fn is_under_pressure(self) -> bool {
        self.led >= self.room_for_unsealed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_catalog::{Node, Role};
    use baton_types::{
        Intervals,
        time::{MINUTE, SECOND},
    };

    fn config() -> Config {
        let node = Node { name: "a".into(), role: Role::Ingester, address: "a".into(), zone: String::new() };
        Config::new(node, Vec::new())
    }

    /// One batch a second from time 0, with these numbers of rows.
    fn batches(rows: impl IntoIterator<Item = u64>) -> Vec<Arc<TailBatch>> {
        let batch = |(i, rows)| {
            let (offsets, saved_at) = (Offset(i)..Offset(i + 1), i as Millis * SECOND);
            Arc::new(TailBatch {
                offsets,
                segments: Vec::new(),
                spans: Intervals::default(),
                rows,
                saved_at,
                place: None,
            })
        };
        (0..).zip(rows).map(batch).collect()
    }

    #[test]
    fn seals_leave_the_newest_rows_unless_memory_is_short() {
        let config = config();
        let limits = FileLimits { rows: config.seal_rows, bytes: u64::MAX };
        let sealed = |rows, seconds: usize, chunk, under_pressure| {
            let until = Offset(if under_pressure { u64::MAX } else { 0 });
            let unsealed = batches(vec![rows; seconds + 1]);
            seal(&config, limits, chunk, 1.0, &unsealed, seconds as Millis * SECOND, until).map(<[_]>::len)
        };
        assert_eq!(sealed(10_000, 78, 10 * MINUTE, false), None);
        assert_eq!(sealed(10_000, 79, 10 * MINUTE, false), Some(50));
        assert_eq!(sealed(10_000, 300, 10 * MINUTE, false), Some(50));
        assert_eq!(sealed(1, 599, 10 * MINUTE, false), None);
        assert_eq!(sealed(1, 600, 10 * MINUTE, false), Some(571));
        assert_eq!(sealed(1, 2, 2 * SECOND, false), Some(2));
        assert_eq!(sealed(1, 5, 10 * MINUTE, true), Some(6));
        assert!(seal(&config, limits, MINUTE, 1.0, &[], 0, Offset(1)).is_none());
    }

    #[test]
    fn partitions_that_start_together_seal_at_different_times() {
        let config = config();
        let limits = FileLimits { rows: config.seal_rows, bytes: u64::MAX };
        // The first is sealed for its rows every 34 s, and the second for its age every 31 s.
        for (rows_a_second, chunk) in [(15_000, 10 * MINUTE), (100, MINUTE)] {
            let (all, mut seals) = (batches([rows_a_second; 600]), [0; 600]);
            for partition in 0..40 {
                let (mut share, mut sealed) = (first_seal_share(TableId(1), Partition(partition)), 0);
                for second in 0..all.len() {
                    let now = second as Millis * SECOND;
                    if let Some(due) = seal(&config, limits, chunk, share, &all[sealed..=second], now, Offset(0)) {
                        (share, sealed) = (1.0, sealed + due.len());
                        seals[second] += 1;
                    }
                }
            }
            assert!(seals.iter().all(|at_once| *at_once <= 3), "{seals:?}");
        }
    }

    #[test]
    fn thin_checkpoints_are_merged_and_old_ones_leave_their_packs() {
        let due = |batches: &[Arc<TailBatch>], unpacked: usize, seconds: Millis| {
            let unsealed =
                batches.iter().enumerate().map(|(i, batch)| HeldCheckpoint { batch, is_packed: i >= unpacked });
            let PlannedMerge { batches, packing } = merge(&config(), &unsealed.collect::<Vec<_>>(), seconds * SECOND)?;
            Some((batches[0].offsets.start.0, batches.len(), packing))
        };
        let mut thin = batches([1; 40]);
        assert_eq!(due(&thin, 0, 29), None);
        assert_eq!(due(&thin, 0, 30), Some((0, 16, Packing::NextPack)));
        assert_eq!(due(&batches([5_000; 40]), 0, 899), None);
        assert_eq!(due(&batches([5_000; 40]), 3, 903), Some((3, 20, Packing::Alone)));
        assert_eq!(due(&thin[..1], 0, 900), Some((0, 1, Packing::Alone)));
        assert_eq!(due(&thin, 40, 2_000), None, "what has left its pack does not go back into one");
        thin.remove(10);
        assert_eq!(due(&thin, 0, 100), Some((11, 29, Packing::NextPack)), "no merge spans a gap");
    }

    #[test]
    fn a_leader_that_cannot_read_is_sealing_and_followers_cannot_starve_it() {
        for (led, followed) in (0..120).flat_map(|led| (0..120).map(move |followed| (led, followed))) {
            let usage = MemoryUsage { limit: 100, led, followed, backlog: 0 };
            assert!(usage.may_read() || usage.is_under_pressure() && usage.room_for_unsealed() == 0);
            assert!(usage.may_read() || led >= 50);
            assert!(MemoryUsage { backlog: led, ..usage }.may_read());
        }
    }
}

//! When to seal, what to bundle, and when memory is short. Pure. None of it can change an answer.

use crate::{Config, held::Batch};
use baton_types::{FileLimits, Millis};
use std::{collections::BTreeMap, sync::Arc};

/// Beyond this many rows, what a scan spends on opening a batch matters little.
const SMALL_BATCH_ROWS: u64 = 50_000;
const SMALL_BATCH_BYTES: u64 = 4 << 20;
const BUNDLE_ROWS: u64 = 1_000_000;
const BUNDLE_BATCHES: usize = 4_096;
/// So many bundles are merged at a time, if they have at most `MERGED_ROWS`.
const MERGE_WIDTH: usize = 8;
const MERGED_ROWS: u64 = 200_000;
/// A bundle is given up once it has this many times the rows that are still held, or a slow partition could keep all
/// its neighbours' rows in memory.
const MOST_WASTE: u64 = 3;

/// The most that one event adds to a checkpoint beside its own bytes, if the table has so many columns. A column with a
/// few values in a block of 1,024 rows can take 768 bytes there.
pub fn sparse_bytes(columns: usize) -> usize {
    columns * 3 / 4
}

pub fn size_of(batches: &[Arc<Batch>]) -> FileLimits {
    let sum = |size: fn(&Batch) -> u64| batches.iter().map(|batch| size(batch)).sum();
    FileLimits { rows: sum(|batch| batch.rows), bytes: sum(Batch::decoded_bytes) }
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

/// A batch of one of the partitions that are bundled together.
pub struct Member<T> {
    pub batch: Arc<Batch>,
    /// It will soon be dropped.
    pub sealed: bool,
    pub owner: T,
}

pub struct Bundling<T> {
    /// They leave their bundles.
    pub dissolve: Vec<Member<T>>,
    /// They make one new bundle, oldest first. Each has one segment.
    pub gather: Vec<Member<T>>,
}

fn rows_of<T>(members: &[Member<T>]) -> u64 {
    members.iter().map(|member| member.batch.rows).sum()
}

fn bytes_of<T>(members: &[Member<T>]) -> u64 {
    members.iter().map(|member| member.batch.decoded_bytes()).sum()
}

/// The next step for all the batches of some partitions. A new bundle is made of at most `most_bytes`.
pub fn bundle<T>(
    config: &Config,
    most_bytes: u64,
    partitions: usize,
    mut members: Vec<Member<T>>,
    now: Millis,
) -> Bundling<T> {
    members.sort_by_key(|member| member.batch.born);
    // In the order of their oldest batches.
    let (mut bundles, mut positions, mut loose) = (Vec::<(u64, Vec<_>)>::new(), BTreeMap::new(), Vec::new());
    for member in members {
        let Batch { place, segments, rows, .. } = &*member.batch;
        if let Some(place) = place {
            let position = *positions.entry(Arc::as_ptr(&place.bundle)).or_insert(bundles.len());
            bundles.extend((position == bundles.len()).then(|| (place.bundle.rows, Vec::new())));
            bundles[position].1.push(member);
        } else if !member.sealed
            && segments.len() == 1
            && *rows <= SMALL_BATCH_ROWS
            && member.batch.decoded_bytes() <= SMALL_BATCH_BYTES.min(most_bytes / 2)
        {
            loose.push(member);
        }
    }
    let wasteful = bundles.extract_if(.., |(rows, members)| rows_of(members) * MOST_WASTE < *rows);
    let dissolve = wasteful.flat_map(|(_, members)| members).collect();

    // Checkpoints come in rounds, one from each partition. Half an interval is long enough to wait for the last.
    let is_older = |member: &Member<T>, age: std::time::Duration| now - member.batch.born >= age.as_millis() as Millis;
    if loose.len() > 1 && (loose.len() >= partitions || is_older(&loose[0], config.checkpoint_interval / 2)) {
        let (mut rows, mut bytes) = (0, 0);
        let newest = loose.iter().rev().take(BUNDLE_BATCHES).take_while(|member| {
            rows += member.batch.rows;
            bytes += member.batch.decoded_bytes();
            rows <= BUNDLE_ROWS && bytes <= most_bytes
        });
        return Bundling { dissolve, gather: loose.split_off(loose.len() - newest.count()) };
    }

    // Small neighbours. None has over a third of their rows, so a row is rewritten only a few times.
    bundles.retain(|(_, members)| members.iter().all(|it| !it.sealed && is_older(it, config.merge_after)));
    let first = bundles.windows(MERGE_WIDTH).position(|run| {
        let (rows, batches) = run.iter().fold((0, 0), |sum, (rows, members)| (sum.0 + rows, sum.1 + members.len()));
        rows <= MERGED_ROWS
            && batches <= BUNDLE_BATCHES
            && run.iter().all(|(own, _)| own * 3 <= rows)
            && run.iter().map(|(_, members)| bytes_of(members)).sum::<u64>() <= most_bytes
    });
    let merged = bundles.drain(first.map_or(0..0, |first| first..first + MERGE_WIDTH));
    Bundling { dissolve, gather: merged.flat_map(|(_, members)| members).collect() }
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
    use crate::bundle::{Bundle, Place};
    use baton_catalog::{Node, Role};
    use baton_segment::{Rows, Split};
    use baton_types::{
        Intervals, Offset, TableSpec,
        time::{MINUTE, SECOND},
    };
    use std::ops::Range;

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

    /// A round of checkpoints at each of `seconds`, bundled if `bundled` says of how many rows.
    fn rounds(seconds: Range<Millis>, partitions: usize, rows: u64, bundled: Option<u64>) -> Vec<Member<Millis>> {
        let spec = TableSpec::from_json(r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}]}"#);
        let mut one = Rows::with_offsets(&spec.unwrap());
        one.push_json(br#"{"__time": 0}"#, Offset(0)).unwrap();
        let segment = one.write(&Split::default()).unwrap().remove(0);
        let round = |second: Millis| {
            let bundle = |rows| Bundle { segment: segment.clone(), spans: Intervals::all(), batches: partitions, rows };
            let place = bundled.map(|rows| Place { bundle: Arc::new(bundle(rows)), label: 0 });
            let (segments, born) = (vec![segment.clone()], second * SECOND);
            let batch = Arc::new(Batch { segments, born, place, ..(*batches([rows])[0]).clone() });
            (0..partitions).map(move |_| Member { batch: batch.clone(), sealed: false, owner: second })
        };
        seconds.flat_map(round).collect()
    }

    #[test]
    fn a_round_is_bundled_when_it_is_whole_and_small_bundles_merge() {
        let step = |members, now| {
            let Bundling { dissolve, gather } = bundle(&config(), u64::MAX, 4, members, now);
            (dissolve.len(), gather.len(), gather.first().map(|it| it.owner))
        };
        assert_eq!(step(rounds(0..1, 4, 100, None), 0), (0, 4, Some(0)));
        assert_eq!(step(rounds(0..1, 3, 100, None), 100), (0, 0, None));
        assert_eq!(step(rounds(0..1, 3, 100, None), 500), (0, 3, Some(0)));
        assert_eq!(step(rounds(0..1, 4, 100_000, None), 500), (0, 0, None), "large ones are read as they are");
        assert_eq!(step(rounds(0..9, 4, 50_000, None), 9_000), (0, 20, Some(4)), "the newest first");
        assert_eq!(step(rounds(0..9, 4, 100, Some(400)), 8_000), (0, 0, None));
        assert_eq!(step(rounds(0..9, 4, 100, Some(400)), 9_000), (0, 32, Some(0)));
        assert_eq!(step(rounds(0..9, 4, 10_000, Some(40_000)), 20_000), (0, 0, None));
        assert_eq!(step(rounds(0..2, 1, 100, Some(400)), 9_000), (2, 0, None));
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

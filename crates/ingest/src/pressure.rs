//! Chooses the rows that are sealed early, because the tails would otherwise outgrow the node's memory.
//!
//! A cached result is updated from the rows that were saved since its last query, which works only while all of them are
//! in the tail. So one partition that seals its newest rows voids every cached result of its table. The choice is therefore
//! made for all partitions together: old rows first, and no more than must go. See journal/tail-pressure.md.

use crate::{
    context::Context,
    policy::{self, Unsealed},
};
use baton_types::{Millis, Offset};
use std::{cmp::Reverse, sync::Arc, time::Duration};
use tokio::time::sleep;

/// How often the choice is made. While memory is full, reading waits for it.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Rows that are younger than their seal lag may take this much of the memory for unsealed rows. Older ones gather in
/// the rest until they are worth a seal. Otherwise every checkpoint would be sealed alone.
const RECENT_PERCENT: u64 = 75;

/// What a partition could seal.
#[derive(Clone, Debug)]
struct Candidate {
    lag: Millis,
    /// Oldest first.
    checkpoints: Vec<Unsealed>,
}

/// Tells the partitions that this node leads how far to seal, for as long as the node runs.
pub async fn run(context: Arc<Context>) {
    loop {
        sleep(POLL_INTERVAL).await;
        let usage = context.memory.usage();
        if !usage.is_under_pressure() {
            continue;
        }
        let (mut led, mut candidates) = (Vec::new(), Vec::new());
        for state in context.partitions.read().values() {
            let held = state.held.borrow();
            if held.epoch_led().is_some() {
                let checkpoints = held.unsealed_from(*state.seal_until.borrow(), context.clock());
                candidates.push(Candidate { lag: policy::seal_lag(&context.config, held.spec.chunk.0), checkpoints });
                led.push(state.clone());
            }
        }
        for (position, until) in choose(&candidates, usage.room_for_unsealed() as u64) {
            led[position].seal_until.send_replace(until);
        }
    }
}

/// The seals that leave at most `room` bytes unsealed, each as its candidate's position and the offset at which it ends.
/// The partitions with the most old rows go first, so that seals are few and large.
fn choose(candidates: &[Candidate], room: u64) -> Vec<(usize, Offset)> {
    let bytes_of = |checkpoints: &[Unsealed]| checkpoints.iter().map(|it| it.bytes).sum::<u64>();
    let longest_lag = longest_lag(candidates, room.saturating_mul(RECENT_PERCENT) / 100);
    let mut seals = Vec::new();
    for (position, Candidate { lag, checkpoints }) in candidates.iter().enumerate() {
        if let Some(last) = checkpoints.iter().rposition(|it| it.age >= longest_lag.min(*lag)) {
            seals.push((Reverse(bytes_of(&checkpoints[..=last])), position, checkpoints[last].end));
        }
    }
    seals.sort_unstable();
    let mut unsealed: u64 = candidates.iter().map(|it| bytes_of(&it.checkpoints)).sum();
    let needed = seals.into_iter().take_while(|(Reverse(bytes), ..)| {
        let is_needed = unsealed > room;
        unsealed -= bytes;
        is_needed
    });
    needed.map(|(_, position, end)| (position, end)).collect()
}

/// The longest lag with which the recent rows of all partitions fit in `room` bytes.
fn longest_lag(candidates: &[Candidate], room: u64) -> Millis {
    let recent = candidates.iter().flat_map(|it| it.checkpoints.iter().filter(|checkpoint| checkpoint.age < it.lag));
    let mut recent: Vec<_> = recent.collect();
    recent.sort_unstable_by_key(|it| it.age);
    let mut bytes = 0;
    let first_beyond = recent.into_iter().find(|it| {
        bytes += it.bytes;
        bytes > room
    });
    first_beyond.map_or(Millis::MAX, |it| it.age)
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_types::time::SECOND;

    const LAG: Millis = 30 * SECOND;

    struct Seal {
        second: u64,
        partition: usize,
        bytes: u64,
        youngest: Millis,
    }

    /// The seals of ten minutes in which each partition saves its rate of bytes every second.
    fn seals(rates: &[u64], room: u64) -> Vec<Seal> {
        let mut candidates = vec![Candidate { lag: LAG, checkpoints: Vec::new() }; rates.len()];
        let mut seals = Vec::new();
        for second in 1..600 {
            for (candidate, &bytes) in candidates.iter_mut().zip(rates) {
                candidate.checkpoints.iter_mut().for_each(|it| it.age += SECOND);
                candidate.checkpoints.push(Unsealed { end: Offset(second), age: 0, bytes });
            }
            for (partition, end) in choose(&candidates, room) {
                let sealed: Vec<_> = candidates[partition].checkpoints.extract_if(.., |it| it.end <= end).collect();
                let (bytes, youngest) = (sealed.iter().map(|it| it.bytes).sum(), sealed[sealed.len() - 1].age);
                seals.push(Seal { second, partition, bytes, youngest });
            }
            assert!(candidates.iter().flat_map(|it| &it.checkpoints).map(|it| it.bytes).sum::<u64>() <= room);
        }
        assert!(!seals.is_empty());
        seals
    }

    #[test]
    fn partitions_seal_one_at_a_time_and_keep_their_recent_rows() {
        let seals = seals(&[1_000; 20], 2_000_000);
        assert!(seals.is_sorted_by(|one, next| one.second < next.second));
        assert!(seals.iter().all(|it| it.youngest == LAG && it.bytes >= 70_000));
    }

    #[test]
    fn busy_partitions_make_the_room_and_thin_ones_wait() {
        assert!(seals(&[1, 10_000, 1, 3_000, 1], 1_000_000).iter().all(|it| [1, 3].contains(&it.partition)));
    }

    #[test]
    fn a_lag_that_does_not_fit_is_shortened_for_all_alike() {
        assert!(seals(&[1_000; 20], 400_000).iter().all(|it| it.youngest == 15 * SECOND && it.bytes >= 5_000));
        assert!(seals(&[1_000; 20], 0).iter().all(|it| it.youngest == 0));
    }
}

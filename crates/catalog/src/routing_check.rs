//! Notices when producers send one id to several partitions, where its repeats cannot be dropped.
//!
//! Every partition reports its lowest ids. Ids are hashes, so those are a random sample, and the same one in each partition.

use crate::{IdWindow, Table, id_expiry::FAR_AHEAD};
use baton_types::{
    Millis, Partition,
    dedupe::EventId,
    time::{self, MINUTE},
};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// A finding is shown for the table's `within`, but at least this long.
const SHOWN_FOR: Millis = 10 * MINUTE;

/// A sample of the ids that a table has stored lately.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoutingCheck {
    #[serde(deserialize_with = "crate::codec::map")]
    sample: OrdMap<EventId, (Partition, Millis)>,
    /// The last two partitions that stored the same id, and when the second was committed.
    finding: Option<(Partition, Partition, Millis)>,
    /// The last new partition whose first events were older than the others' ids, and when they were committed.
    unchecked: Option<(Partition, Millis)>,
}

impl RoutingCheck {
    /// The sample keeps this many ids, and up to twice as many. If one event in a hundred has a stray repeat, the chance
    /// that none of them shows it is under 1% in each window.
    pub const SAMPLED_IDS: usize = 512;

    pub(crate) fn note_unchecked(&mut self, partition: Partition, now: Millis) {
        self.unchecked = Some((partition, now));
    }

    pub(crate) fn forget(&mut self, partition: Partition) {
        self.sample =
            self.sample.iter().filter(|(_, seen)| seen.0 != partition).map(|(id, seen)| (*id, *seen)).collect();
    }

    /// `window` is the partition's from before the checkpoint that has stored `ids`.
    pub(crate) fn add(&mut self, partition: Partition, ids: &[(EventId, Millis)], window: &IdWindow, now: Millis) {
        for &(id, time) in ids {
            if let Some((other, then)) = self.sample.insert(id, (partition, time))
                && other != partition
                && then >= window.horizon
                && time.abs_diff(then) <= window.within as u64
            {
                self.finding = Some((other, partition, now));
            }
            if self.sample.len() > 2 * Self::SAMPLED_IDS {
                let recent = self.sample.iter().filter(|(_, (_, then))| *then >= time.saturating_sub(window.within));
                self.sample = recent.take(Self::SAMPLED_IDS).map(|(id, seen)| (*id, *seen)).collect();
            }
        }
    }
}

impl Table {
    /// What operators should know of how producers defeat the table's `dedupe`.
    pub fn dedupe_problems(&self, now: Millis) -> Vec<String> {
        let Some(within) = self.spec.dedupe.as_ref().map(|it| it.within.0) else { return Vec::new() };
        let is_shown = |at: Millis| now.saturating_sub(at) < within.max(SHOWN_FOR);
        let unchecked = self.routing_check.unchecked.filter(|(_, at)| is_shown(*at)).map(|(partition, _)| {
            format!(
                "partition {partition} came with events from before the other partitions' dedupe windows, so any that \
                 those had stored count twice"
            )
        });
        let finding = self.routing_check.finding.filter(|(.., at)| is_shown(*at));
        let unrouted = finding.map(|(one, other, _)| {
            let columns: Vec<_> = self.spec.id_columns().iter().map(|it| &*it.name).collect();
            let remedy = match self.spec.source.kafka {
                Some(_) => format!("make {} the records' key", columns.join(" and ")),
                None => "append without naming a partition".into(),
            };
            format!(
                "the producer does not route events by dedupe's ids: partitions {one} and {other} have stored the same \
                 id, so such duplicates count twice; {remedy}"
            )
        });
        // The built-in log's time goes on, however far ahead it is.
        let of_kafka = self.partitions().skip(self.builtin_partitions().unwrap_or(0) as usize);
        let clocks = of_kafka.filter_map(|(partition, tail)| Some((tail.ids.as_ref()?.clock, partition)));
        let ahead = clocks.max().filter(|(clock, _)| clock.saturating_sub(now) > within.max(FAR_AHEAD));
        let ahead = ahead.map(|(clock, partition)| {
            format!(
                "the time of partition {partition} has leapt to {}, so dedupe has forgotten its earlier ids, and forgets no later one \
                 until then; correct the clocks, and then remove dedupe and add it again",
                time::format(clock)
            )
        });
        let odd_stamps = || {
            self.partitions().filter_map(|(partition, tail)| {
                let window = tail.ids.as_ref()?;
                let former = window.doubts.map(|it| (it.far_ahead, it.unstamped_at));
                Some((partition, window.expiry.map(|it| (it.far_ahead, it.unstamped_at)).or(former)?))
            })
        };
        let stamped_ahead = odd_stamps().find_map(|(partition, (far_ahead, _))| {
            let (stamp, _) = far_ahead.filter(|(_, at)| is_shown(*at))?;
            Some(format!(
                "partition {partition} has a record that was logged at {}, and dedupe cannot tell whether such records repeat \
                 those of other clocks; correct the clock that stamped it",
                time::format(stamp)
            ))
        });
        let unstamped = odd_stamps().find(|(_, (_, at))| at.is_some_and(is_shown)).map(|(partition, _)| {
            format!(
                "partition {partition} has records without timestamps, so dedupe goes by when they are read, and in a backlog \
                 drops ids that recur after more than `within`; give the topic message.timestamp.type=LogAppendTime"
            )
        });
        [unrouted, unchecked, ahead, stamped_ahead, unstamped].into_iter().flatten().collect()
    }
}

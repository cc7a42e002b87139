//! The state of `FUNNEL`. See journal/funnels.md.
//!
//! Rows come in any order, and any row may turn out to link two others. So the state is a log of the rows that meet a step, and the
//! work is done once they are sorted. Only a group that has taken all steps can forget its rows.

use super::totals::Targets;
use crate::{
    codec::{Malformed, Reader, Writer},
    vector::Vector,
};
use baton_segment::prefetch;
use baton_types::{Millis, scan::Funnel};
use std::sync::OnceLock;

/// From so many events on, it pays to find out whether a group has taken all steps.
const MANY_EVENTS: usize = 2 * Funnel::MAX_STEPS as usize;
/// A shorter log is never compacted.
const SHORT_LOG: usize = 1 << 14;
/// So many events count as one group where a scan decides whether to be partitioned.
const EVENTS_PER_GROUP: usize = 4;

#[derive(Clone, Copy, Debug, Default)]
struct Event {
    time: Millis,
    group: u32,
    /// A bit for each step whose condition the row meets.
    steps: u32,
}

/// A funnel for each group.
#[derive(Debug)]
pub struct Funnels {
    funnel: Funnel,
    groups: usize,
    log: Vec<Event>,
    /// The log's length after it was last compacted.
    compacted: usize,
    /// Made when it is first needed, and dropped by any change.
    sorted: OnceLock<Sorted>,
}

/// The events that matter, by group and then by time.
#[derive(Debug)]
struct Sorted {
    events: Vec<Event>,
    /// Where each group's events start, and then where the last ones end.
    starts: Vec<usize>,
}

impl Clone for Funnels {
    fn clone(&self) -> Self {
        Self { log: self.log.clone(), sorted: OnceLock::new(), ..*self }
    }
}

/// The most steps that one group's events take. They must be in order of time.
fn steps_taken(events: &[Event], Funnel { steps, within_ms }: Funnel) -> u32 {
    // For each step that has been taken, the latest start of a chain that ends with it. No earlier start can lead further.
    let (mut starts, mut taken) = ([0; Funnel::MAX_STEPS as usize], 0);
    for simultaneous in events.chunk_by(|a, b| a.time == b.time) {
        let time = simultaneous[0].time;
        let mut met = simultaneous.iter().fold(0, |all, it| all | it.steps) & u32::MAX >> (u32::BITS - 1 - taken);
        // Later steps go first, so that no chain takes two steps at one time.
        while let Some(step) = met.checked_ilog2() {
            met ^= 1 << step;
            let start = if step == 0 { time } else { starts[step as usize - 1] };
            if time.abs_diff(start) < within_ms {
                starts[step as usize] = start;
                taken = taken.max(step + 1);
            }
        }
        if taken == steps {
            break;
        }
    }
    taken
}

impl Sorted {
    fn new(Funnels { funnel, groups, log, .. }: &Funnels) -> Self {
        // `starts[group + 1]` is first the group's count, then its next free place, and so at last its end.
        let (mut starts, mut before) = (vec![0; groups + 1], 0);
        log.iter().for_each(|event| starts[event.group as usize + 1] += 1);
        for place in &mut starts {
            before += std::mem::replace(place, before);
        }
        let mut events = vec![Event::default(); log.len()];
        for event in log {
            let place = &mut starts[event.group as usize + 1];
            events[*place] = *event;
            *place += 1;
        }
        let (mut start, mut kept) = (0, 0);
        for end in &mut starts[1..] {
            let count = Self::sort_group(&mut events[start..*end], *funnel);
            if kept < start {
                events.copy_within(start..start + count, kept);
            }
            kept += count;
            start = std::mem::replace(end, kept);
        }
        events.truncate(kept);
        Self { events, starts }
    }

    /// Returns how many of the events are still needed. If they take all steps, one chain that does so stands for them.
    fn sort_group(events: &mut [Event], funnel: Funnel) -> usize {
        if !events.is_sorted_by_key(|it| it.time) {
            events.sort_by_key(|it| it.time);
        }
        if events.len() < MANY_EVENTS || steps_taken(events, funnel) < funnel.steps {
            return events.len();
        }
        let Event { time, group, .. } = events[0];
        for (event, step) in events.iter_mut().zip(0..funnel.steps) {
            *event = Event { time: time + Millis::from(step), group, steps: 1 << step };
        }
        funnel.steps as usize
    }

    fn of(&self, group: u32) -> &[Event] {
        &self.events[self.starts[group as usize]..self.starts[group as usize + 1]]
    }
}

impl Funnels {
    /// The funnel must be [valid](Funnel::is_valid).
    pub fn new(funnel: Funnel) -> Self {
        Self { funnel, groups: 0, log: Vec::new(), compacted: 0, sorted: OnceLock::new() }
    }

    pub fn grow(&mut self, groups: usize) {
        self.groups = groups;
        self.sorted.take();
    }

    /// Adds rows, each as its group, its time, and a bit for each step whose condition it meets.
    pub fn extend(&mut self, rows: impl Iterator<Item = (u32, Millis, u32)>) {
        self.log.reserve(rows.size_hint().0);
        self.log.extend(rows.map(|(group, time, steps)| Event { time, group, steps }).filter(|it| it.steps != 0));
        self.after_adding();
    }

    fn after_adding(&mut self) {
        self.sorted.take();
        if self.log.len() > SHORT_LOG.max(2 * self.compacted).max(MANY_EVENTS * self.groups) {
            self.log = Sorted::new(self).events;
            self.compacted = self.log.len();
        }
    }

    /// The rows that it still needs, as [`Self::extend`] takes them.
    pub fn rows(&self, group: u32) -> impl Iterator<Item = (u32, Millis, u32)> {
        self.sorted().of(group).iter().map(|it| (it.group, it.time, it.steps))
    }

    pub fn steps_taken(&self, group: u32) -> i64 {
        steps_taken(self.sorted().of(group), self.funnel).into()
    }

    /// With the room that sorting takes.
    pub fn heap_bytes(&self) -> usize {
        (self.log.capacity() + self.log.len()) * size_of::<Event>() + self.groups * size_of::<usize>()
    }

    fn sorted(&self) -> &Sorted {
        self.sorted.get_or_init(|| Sorted::new(self))
    }

    pub(super) fn add(&mut self, targets: Targets, [times, steps]: [&Vector; 2]) {
        self.log.reserve(times.len());
        targets.for_each(|row, group| {
            if steps.words[row] as u32 != 0 && !times.is_null(row) && !steps.is_null(row) {
                self.log.push(Event { time: times.words[row], group, steps: steps.words[row] as u32 });
            }
        });
        self.after_adding();
    }

    pub(super) fn merge(&mut self, other: &Self, targets: &[u32]) {
        self.extend(other.log.iter().map(|it| (targets[it.group as usize], it.time, it.steps)));
    }

    pub(super) fn weight(&self) -> usize {
        self.log.len() / EVENTS_PER_GROUP
    }

    pub(super) fn write(&self, to: &mut Writer) {
        self.write_groups(&Vec::from_iter(0..self.groups as u32), to);
    }

    pub(super) fn write_groups(&self, groups: &[u32], to: &mut Writer) {
        let sorted = self.sorted();
        // In short loops without branches, the cache misses of many groups overlap.
        let each: Vec<_> = groups.iter().map(|&group| sorted.of(group)).collect();
        each.iter().for_each(|events| prefetch(events, 0));
        to.words(each.iter().map(|events| events.len() as i64));
        let mut events = Vec::with_capacity(each.iter().map(|events| events.len()).sum());
        each.into_iter().flatten().for_each(|event| events.push(*event));
        to.words(events.iter().map(|it| it.time));
        to.words(events.iter().map(|it| it.steps.into()));
    }

    /// Fills an empty state.
    pub(super) fn read(&mut self, groups: usize, from: &mut Reader) -> Result<(), Malformed> {
        let (counts, times, steps) = (from.words()?, from.array()?, from.array()?);
        let total = counts.iter().try_fold(0_usize, |total, &count| total.checked_add(count.try_into().ok()?));
        Malformed::unless(counts.len() == groups && total == Some(times.len()) && steps.len() == times.len())?;
        self.groups = groups;
        self.log.reserve_exact(times.len());
        for (group, count) in (0..).zip(counts) {
            (0..count).for_each(|_| self.log.push(Event { group, ..Event::default() }));
        }
        times.copy_to(&mut self.log, |event, time| event.time = time);
        steps.copy_to(&mut self.log, |event, steps| event.steps = steps as u32);
        Ok(())
    }
}

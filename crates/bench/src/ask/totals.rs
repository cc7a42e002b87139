//! A query's groups, worked out from the ledger. This shares no code with what answers queries.
//!
//! Events repeat in a [`Cycle`](crate::generate::Cycle), so any number of them take one pass over it. The ends of the
//! query's buckets of time cut the cycle into stretches, and each bucket holds each stretch a whole number of times.

use super::query::{Aggregate, Key, Query, Test};
use crate::{
    generate::{Event, Field, Market, Stream, labels},
    ledger::{Ledger, Offsets},
};
use baton_types::{Interval, Millis};
use foldhash::HashMap;
use parking_lot::Mutex;
use rayon::prelude::*;
use std::{
    ops::Range,
    sync::{Arc, LazyLock},
};

/// The most events that one thread takes at a time.
const LONGEST_STRETCH: u64 = 1 << 23;

/// The start of a bucket of time, or the code of a value, for each of the query's keys.
pub type Codes = [i64; 2];

#[derive(Clone, Default)]
pub struct Group {
    pub rows: u64,
    /// For each aggregate: its sum, its count or its extreme.
    pub values: [u64; 5],
    /// A bit for each value of the column that is counted distinctly.
    seen: Vec<u64>,
}

pub type Groups = HashMap<Codes, Group>;

/// One query's groups, when the labels have one revision.
#[derive(Clone, Copy)]
pub struct Totals<'a> {
    pub ledger: &'a Ledger,
    pub query: &'a Query,
    pub revision: u64,
}

/// The events of the history or of a stream.
struct Source<'a> {
    seed: u64,
    market: Market,
    /// The numbers that are due in each bucket, by the bucket's start.
    buckets: Vec<(Millis, Range<u64>)>,
    /// Those, and all others that may be late into the window.
    numbers: Range<u64>,
    stream: Option<&'a Stream>,
}

impl Totals<'_> {
    /// Of the log up to `offsets`, and of the history unless that is sampled.
    pub fn below(self, offsets: &Offsets) -> Groups {
        let (history, window) = (&self.ledger.history, self.query.window);
        let time = window.intersect(Interval::new(self.ledger.complete_from().max(history.from), history.to));
        let buckets = self.buckets(time, |time| history.count_before(time));
        let numbers = history.count_before(time.from)..history.count_before(time.to);
        let mut groups =
            self.of(&Source { seed: history.seed, market: history.market, buckets, numbers, stream: None });
        for (i, stream) in self.ledger.streams.iter().enumerate() {
            let counts = self.ledger.counts_below(i, offsets);
            // Every event below this number is in, whatever its partition.
            let whole = counts.iter().enumerate().map(|(it, count)| stream.number(it, *count)).min().unwrap_or(0);
            let before = |time| stream.count_before(time).min(whole);
            let buckets = self.buckets(window.intersect(Interval::new(stream.start, stream.end)), before);
            let numbers = before(window.from)..before(window.to + stream.late_by);
            let source = Source { seed: stream.seed, market: stream.market, buckets, numbers, stream: Some(stream) };
            groups = self.merge(groups, self.of(&source));
            let rest = counts.iter().enumerate().map(|(partition, count)| stream.index_of(partition, whole)..*count);
            groups = self.merge(groups, self.one_by_one(stream, rest.collect()));
        }
        if self.query.panel.keys.is_empty() {
            groups.entry([0; 2]).or_default();
        }
        groups
    }

    /// Adds the events from `early` up to `late` to the groups below `early`.
    pub fn advance(self, mut groups: Groups, [early, late]: &[Offsets; 2]) -> Groups {
        for (i, stream) in self.ledger.streams.iter().enumerate() {
            let [early, late] = [early, late].map(|offsets| self.ledger.counts_below(i, offsets));
            let between = early.into_iter().zip(late).map(|(early, late)| early..late);
            groups = self.merge(groups, self.one_by_one(stream, between.collect()));
        }
        groups
    }

    fn buckets(self, time: Interval, count_before: impl Fn(Millis) -> u64) -> Vec<(Millis, Range<u64>)> {
        let (mut buckets, mut from) = (Vec::new(), time.from);
        while from < time.to {
            let start = self.bucket(from);
            let to = if self.has_time() { time.to.min(start + self.query.grain()) } else { time.to };
            buckets.push((start, count_before(from)..count_before(to)));
            from = to;
        }
        buckets
    }

    fn has_time(self) -> bool {
        self.query.panel.keys.first().is_some_and(|key| key.is_time())
    }

    /// Zero, if the query has no key of time.
    fn bucket(self, time: Millis) -> Millis {
        if self.has_time() { time - time.rem_euclid(self.query.grain()) } else { 0 }
    }

    fn of(self, source: &Source) -> Groups {
        let Source { market, buckets, numbers, .. } = source;
        let cycle = market.cycle();
        let length = cycle.events().min(numbers.end);
        let edges = buckets.iter().map(|it| &it.1).chain([numbers]).flat_map(|it| [it.start, it.end]);
        let mut cuts = Vec::from_iter(edges.map(|edge| edge % cycle.events()).chain([length]));
        cuts.extend((0..length).step_by(LONGEST_STRETCH as usize));
        cuts.sort_unstable();
        cuts.dedup();
        let is_needed = |stretch: &Range<u64>| times_in(numbers, stretch.start, cycle.events()) > 0;
        let stretches = Vec::from_iter(cuts.windows(2).map(|cuts| cuts[0]..cuts[1]).filter(is_needed));

        let places = self.own_places(source);
        let add = |mut groups: Groups, stretch: Range<u64>| {
            let mut once = Groups::default();
            let mut visit = |place: u64| self.visit(source, place, &mut once, &mut groups);
            match &places {
                None => stretch.clone().for_each(visit),
                Some(places) => {
                    for first in
                        (stretch.start / cycle.round..stretch.end.div_ceil(cycle.round)).map(|it| it * cycle.round)
                    {
                        let [from, to] =
                            [stretch.start, stretch.end].map(|end| places.partition_point(|it| first + it < end));
                        places[from..to].iter().for_each(|place| visit(first + place));
                    }
                }
            }
            for (start, numbers) in buckets {
                let times = times_in(numbers, stretch.start, cycle.events());
                for ([first, second], group) in once.iter().take(if times > 0 { usize::MAX } else { 0 }) {
                    groups.entry([start + first, *second]).or_default().absorb(
                        self.query.panel.aggregates,
                        group,
                        times,
                    );
                }
            }
            groups
        };
        stretches.into_par_iter().fold(Groups::default, add).reduce(Groups::default, |a, b| self.merge(a, b))
    }

    /// Where in a round the query's advertiser has its events, unless the source has too few for that to be worth knowing.
    fn own_places(self, source: &Source) -> Option<Vec<u64>> {
        let own = self.query.tests.iter().find(|test| matches!(test, Test::Is(Field::Advertiser, _)))?;
        let is_long = source.numbers.end > source.market.cycle().round / 16;
        let advertisers = is_long.then(|| advertisers_of_round(source.seed, source.market))?;
        Some((0..).zip(&*advertisers).filter(|(_, rank)| own.holds_for(**rank)).map(|(place, _)| place).collect())
    }

    /// Adds the event at this place of the cycle to `once`. If it may be late or left out, it goes to `groups` instead,
    /// cycle by cycle.
    #[inline]
    fn visit(self, source: &Source, place: u64, once: &mut Groups, groups: &mut Groups) {
        let event = source.market.event(source.seed, place);
        let Some(codes) = self.codes(event) else { return };
        match source.stream.filter(|stream| !stream.is_regular(event)) {
            None => once.entry(codes).or_default().add(self.query.panel.aggregates, event),
            Some(stream) => {
                let (period, Range { start, end }) = (source.market.cycle().events(), source.numbers.clone());
                let first = place + times_in(&(0..start), place, period) * period;
                (first..end).step_by(period as usize).for_each(|number| self.add(stream, number, codes, groups));
            }
        }
    }

    /// `indexes` has some of each partition's events.
    fn one_by_one(self, stream: &Stream, indexes: Vec<Range<u64>>) -> Groups {
        let window = self.query.window;
        let add = |mut groups: Groups, (partition, indexes): (usize, Range<u64>)| {
            let [from, to] = [window.from, window.to + stream.late_by].map(|time| stream.due_before(partition, time));
            for number in (indexes.start.max(from)..indexes.end.min(to)).map(|index| stream.number(partition, index)) {
                if let Some(codes) = self.codes(stream.event(number)) {
                    self.add(stream, number, codes, &mut groups);
                }
            }
            groups
        };
        indexes.into_par_iter().enumerate().fold(Groups::default, add).reduce(Groups::default, |a, b| self.merge(a, b))
    }

    fn add(self, stream: &Stream, number: u64, [first, second]: Codes, groups: &mut Groups) {
        let time = stream.time(number);
        if self.query.window.contains(time) && stream.repeated(number).is_none() {
            let group = groups.entry([self.bucket(time) + first, second]).or_default();
            group.add(self.query.panel.aggregates, stream.event(number));
        }
    }

    /// The event's keys, with zero for its time, if it passes the query's filters.
    #[inline]
    fn codes(self, event: Event) -> Option<Codes> {
        let panel = self.query.panel;
        self.query.tests.iter().all(|test| test.passes(event)).then_some(())?;
        let label = panel.joined.map(|field| labels::label(field, event.get(field), self.revision));
        (label.is_none() || label != panel.excluded_label()).then_some(())?;
        Some([0, 1].map(|i| match panel.keys.get(i) {
            Some(Key::Of(field)) => event.get(*field).into(),
            Some(Key::Label) => label.unwrap_or(0).into(),
            Some(Key::Time | Key::Hour | Key::Epoch) | None => 0,
        }))
    }

    fn merge(self, one: Groups, other: Groups) -> Groups {
        let (mut larger, smaller) = if one.len() < other.len() { (other, one) } else { (one, other) };
        for (codes, group) in smaller {
            larger.entry(codes).or_default().absorb(self.query.panel.aggregates, &group, 1);
        }
        larger
    }
}

/// Each is worked out once, for all the answers that this process judges.
fn advertisers_of_round(seed: u64, market: Market) -> Arc<[u32]> {
    type Known = HashMap<(u64, Market), Arc<[u32]>>;
    static KNOWN: LazyLock<Mutex<Known>> = LazyLock::new(Mutex::default);
    let all = || (0..market.cycle().round).map(|place| market.event(seed, place).get(Field::Advertiser)).collect();
    KNOWN.lock().entry((seed, market)).or_insert_with(all).clone()
}

/// How many of `numbers` are at this place of a cycle.
fn times_in(numbers: &Range<u64>, place: u64, period: u64) -> u64 {
    let below = |number: u64| number.saturating_sub(place).div_ceil(period);
    below(numbers.end).saturating_sub(below(numbers.start))
}

impl Group {
    pub fn add(&mut self, aggregates: &[Aggregate], event: Event) {
        for (aggregate, value) in aggregates.iter().zip(&mut self.values) {
            let get = |field| u64::from(event.get(field));
            match *aggregate {
                Aggregate::Count => *value += 1,
                Aggregate::CountWhere(test) | Aggregate::Share(test) => *value += u64::from(test.passes(event)),
                Aggregate::Sum(field) | Aggregate::Avg(field) => *value += get(field),
                Aggregate::Min(field) if self.rows == 0 => *value = get(field),
                Aggregate::Min(field) => *value = get(field).min(*value),
                Aggregate::Max(field) => *value = get(field).max(*value),
                Aggregate::Distinct(field) | Aggregate::ApproxDistinct(field) => {
                    let (word, bit) = (get(field) as usize / 64, 1 << (get(field) % 64));
                    self.seen.resize(self.seen.len().max(word + 1), 0);
                    self.seen[word] |= bit;
                }
            }
        }
        self.rows += 1;
    }

    /// Adds `other`'s rows so many `times`, which is at least once.
    fn absorb(&mut self, aggregates: &[Aggregate], other: &Self, times: u64) {
        self.seen.resize(self.seen.len().max(other.seen.len()), 0);
        self.seen.iter_mut().zip(&other.seen).for_each(|(word, more)| *word |= more);
        for ((aggregate, value), more) in aggregates.iter().zip(&mut self.values).zip(other.values) {
            *value = match aggregate {
                Aggregate::Min(_) if self.rows == 0 => more,
                Aggregate::Min(_) => more.min(*value),
                Aggregate::Max(_) => more.max(*value),
                _ => *value + more * times,
            };
        }
        self.rows += other.rows * times;
    }

    pub fn distinct(&self) -> u64 {
        self.seen.iter().map(|word| u64::from(word.count_ones())).sum()
    }
}

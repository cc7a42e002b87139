//! Finds the brokers that are far worse than their peers, and are to leave their clients to those. This module does no I/O. See
//! journal/overload-and-sick-nodes.md.

use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

/// A broker is strained if so many percent of its checks find it late. It is starved if that is so many times its peers' share.
const STRAINED_PERCENT: u32 = 50;
const STARVED_FACTOR: u32 = 3;
/// A broker that gets so many times its peers' queries is busy, and its clients would strain any other. Nor do peers with fewer than
/// so many a second show that they would do better.
const BUSY_FACTOR: u32 = 2;
const FEWEST_QUERIES_PER_S: u32 = 10;
/// Signs count once they have lasted this long. A broker that returns from a cut needs a moment to reach everybody again.
const CONFIRMED_AFTER: Duration = Duration::from_secs(1);
/// One in so many brokers may stand back, or else one of two.
const BROKERS_PER_SICK_ONE: usize = 3;
/// A broker that falls ill again within so many times its last rest has one of twice the length, up to the longest.
const RELAPSE_FACTOR: u32 = 4;
const LONGEST_REST: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Illness {
    Starved,
    CutOff,
}

impl Illness {
    /// The least time for which the broker stands back. Pings show when a cut has ended, but only clients show that cores are back.
    fn first_rest(self) -> Duration {
        Duration::from_secs(if self == Self::Starved { 15 } else { 3 })
    }

    pub fn problem(self) -> &'static str {
        match self {
            Self::Starved => {
                "it is far slower than the other brokers, and leaves its clients to them; check what takes its cores"
            }
            Self::CutOff => {
                "it cannot reach most servers and ingesters, and leaves its clients to other brokers; check its network"
            }
        }
    }
}

/// What a broker's heartbeat says. See [`baton_wire::Vitals`].
#[derive(Clone, Copy, Default)]
pub(crate) struct Signs {
    pub late_percent: u32,
    pub queries_per_s: u32,
    /// The share of the data nodes that are up, and that it cannot reach.
    pub unreached_percent: u32,
}

impl Signs {
    /// The upper medians, so that it takes most brokers to show that one is worse.
    fn typical(all: &[Self]) -> Option<Self> {
        let median = |of: fn(&Self) -> u32| {
            let mut values: Vec<_> = all.iter().map(of).collect();
            values.sort_unstable();
            values.get(values.len() / 2).copied()
        };
        Some(Self {
            late_percent: median(|it| it.late_percent)?,
            queries_per_s: median(|it| it.queries_per_s)?,
            unreached_percent: median(|it| it.unreached_percent)?,
        })
    }

    fn illness(self, peers: Self) -> Option<Illness> {
        let is_busy =
            self.queries_per_s > BUSY_FACTOR * peers.queries_per_s || peers.queries_per_s < FEWEST_QUERIES_PER_S;
        if self.unreached_percent >= 50 && self.unreached_percent > 2 * peers.unreached_percent {
            Some(Illness::CutOff)
        } else {
            (self.late_percent >= STRAINED_PERCENT.max(STARVED_FACTOR * peers.late_percent) && !is_busy)
                .then_some(Illness::Starved)
        }
    }
}

#[derive(Default)]
struct Record {
    suspected_since: Option<Instant>,
    /// While it stands back.
    illness: Option<Illness>,
    /// When its latest rest was to end, or ended if that was later, and its least length.
    rest: Option<(Instant, Duration)>,
}

#[derive(Default)]
pub(crate) struct SickBrokers(BTreeMap<String, Record>);

impl SickBrokers {
    pub fn illness(&self, broker: &str) -> Option<Illness> {
        self.0.get(broker)?.illness
    }

    /// Takes the signs of the brokers that are `heard`. `is_registered` says which others are to be remembered.
    pub fn observe(&mut self, heard: &[(String, Signs)], is_registered: impl Fn(&str) -> bool, now: Instant) {
        self.0.retain(|name, _| is_registered(name));
        for (name, signs) in heard {
            let serving = heard.iter().filter(|(other, _)| other != name && self.illness(other).is_none());
            let peers: Vec<_> = serving.map(|(_, signs)| *signs).collect();
            let has_room = heard.len() - peers.len() <= (heard.len() / BROKERS_PER_SICK_ONE).max(1);
            let record = self.0.entry(name.clone()).or_default();
            match Signs::typical(&peers).filter(|_| has_room) {
                Some(peers) => record.observe(*signs, peers, now),
                None => (record.illness, record.suspected_since) = (None, None),
            }
        }
    }
}

impl Record {
    fn observe(&mut self, signs: Signs, peers: Signs, now: Instant) {
        let found = signs.illness(peers);
        self.suspected_since = found.map(|_| self.suspected_since.unwrap_or(now));
        let is_resting = self.rest.is_some_and(|(end, _)| now < end);
        // It must be clearly better than when it fell ill, or chance would bring it back.
        let is_at_ease = signs.late_percent <= (STRAINED_PERCENT / 2).max(2 * peers.late_percent);
        match (self.illness, found) {
            // The others cannot do without it. It then stays for the remainder of its rest, or they would take turns.
            (Some(Illness::Starved), None) if peers.late_percent >= STRAINED_PERCENT => self.illness = None,
            (Some(illness), None) if !is_resting && (is_at_ease || illness == Illness::CutOff) => {
                (self.illness, self.rest) = (None, self.rest.map(|(_, length)| (now, length)));
            }
            (None, Some(Illness::Starved)) if is_resting => {}
            (None, Some(illness)) if self.suspected_since.is_some_and(|since| now - since >= CONFIRMED_AFTER) => {
                let relapse = self.rest.filter(|(end, length)| now < *end + *length * RELAPSE_FACTOR);
                let length =
                    relapse.map_or(Duration::ZERO, |(_, length)| 2 * length).clamp(illness.first_rest(), LONGEST_REST);
                (self.illness, self.rest) = (found, Some((now + length, length)));
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WELL: Signs = Signs { late_percent: 5, queries_per_s: 300, unreached_percent: 0 };
    const STARVED: Signs = Signs { late_percent: 90, ..WELL };
    const CUT_OFF: Signs = Signs { unreached_percent: 100, ..WELL };

    /// For each second of ten minutes, which brokers stand back. `signs` is given a broker's number, and that of the last second.
    fn play(brokers: usize, signs: impl Fn(usize, &[bool]) -> Signs) -> Vec<Vec<bool>> {
        let (mut sick, start, mut seconds) = (SickBrokers::default(), Instant::now(), vec![vec![false; brokers]]);
        for second in 0..600 {
            let heard: Vec<_> = (0..brokers).map(|nth| (nth.to_string(), signs(nth, &seconds[second]))).collect();
            sick.observe(&heard, |_| true, start + Duration::from_secs(second as u64));
            seconds.push(heard.iter().map(|(name, _)| sick.illness(name).is_some()).collect());
        }
        seconds
    }

    fn returns(seconds: &[Vec<bool>]) -> usize {
        seconds.windows(2).filter(|pair| pair[0][0] && !pair[1][0]).count()
    }

    #[test]
    fn a_few_that_are_far_worse_stand_back_and_never_most() {
        for ill in [STARVED, CUT_OFF] {
            for (brokers, sick, expected) in
                [(1, 1, 0), (2, 1, 1), (2, 2, 0), (3, 2, 0), (6, 2, 2), (7, 3, 2), (6, 6, 0)]
            {
                let seconds = play(brokers, |nth, _| if nth < sick { ill } else { WELL });
                let standing_back = |second: &Vec<bool>| second.iter().filter(|it| **it).count();
                assert!(seconds[2..].iter().all(|it| standing_back(it) == expected), "{sick} of {brokers}");
            }
        }
        let flooded = play(3, |nth, _| if nth == 0 { Signs { queries_per_s: 9_000, ..STARVED } } else { WELL });
        assert!(flooded.iter().all(|second| !second[0]));
    }

    #[test]
    fn one_that_seems_well_without_clients_is_tried_ever_more_seldom() {
        let seconds = play(3, |nth, back| if nth == 0 && !back[0] { STARVED } else { WELL });
        assert_eq!(returns(&seconds), 5);
        assert!(seconds.iter().filter(|second| second[0]).count() >= 580);
    }

    #[test]
    fn one_that_the_others_need_comes_back_at_once() {
        let seconds = play(2, |nth, back| if (nth == 0) != back[0] { STARVED } else { WELL });
        assert!(seconds.iter().filter(|second| second[0]).count() <= 6 && seconds.iter().all(|second| !second[1]));
    }
}

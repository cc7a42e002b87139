//! Evens out the bytes on the servers' disks. Each move narrows a gap between two servers, so balancing always ends.
//! It leaves the files of divided tables to `homes`.

use super::{
    Cause, Move, Placement, SegmentKey, Server,
    moves::{CHECKS_AT_ONCE, PASSES_AT_ONCE},
};
use baton_types::NodeId;
use std::{collections::BinaryHeap, ops::Bound, time::Duration};
use tokio::time::Instant;

/// Balancing starts when a server is this far from the mean.
const UNEVEN: Distance = Distance { share: 0.07, files: 6.0 };
/// Balancing goes on until all servers are this close to the mean. The gap between the two keeps it from starting again.
const EVEN: Distance = Distance { share: 0.03, files: 1.0 };
/// After a change of the servers, one with less than this share of the mean is filled up, however few files that takes.
const NEWCOMERS_SHARE: f64 = 0.5;
/// A server gives up every 97th segment, wrapping round at the end, so that what leaves it is an even slice of all time.
const STRIDE: usize = 97;
/// How many of a server's segments are tried, beside its share of `CHECKS_AT_ONCE`, before concluding that none can move.
const TRIES: usize = 16;
/// How long it is before balancing tries again after that, unless the membership changes.
const RETRY_AFTER: Duration = Duration::from_secs(30);

/// A distance from the mean: the greater of a share of the mean and a number of typical files. Every compaction takes a few
/// files off some servers, and the next new files go to those, so a difference of a few files evens out by itself.
#[derive(Clone, Copy)]
struct Distance {
    share: f64,
    files: f64,
}

/// How far balancing has got.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Balance {
    /// Something has changed since the servers were last compared.
    Unknown,
    /// The servers themselves have changed since then.
    NewServers,
    /// Segments are being moved to a server that had far less than its share.
    Filling,
    /// Segments are being moved.
    InProgress,
    Even,
    /// The servers are as even as the zones and the sizes of the segments allow.
    GivenUp {
        until: Instant,
    },
}

impl Balance {
    /// Notes that the servers' loads have changed, so that they must be compared again.
    pub fn disturb(&mut self) {
        if *self == Self::Even {
            *self = Self::Unknown;
        }
    }
}

impl Placement {
    /// Adds the next moves that even out the servers to `moves`.
    pub(super) fn even_out(&mut self, moves: &mut Vec<Move>) {
        match self.balance {
            Balance::Even => return,
            Balance::GivenUp { until } if self.now < until => return,
            // While a server is away or has only just come back, nobody knows what the mean will be.
            _ if self.servers.iter().any(|it| it.counts_as_replica() && !it.steady) => {
                self.balance = Balance::Even;
                return;
            }
            _ => {}
        }
        let mut balance = self.even_among(|_| true, moves);
        // Zones of unequal size may be unable to meet at one mean. Each can still be even within itself.
        if matches!(balance, Balance::GivenUp { .. }) && self.usable_zones.len() > 1 {
            for zone in self.usable_zones.clone() {
                if let moving @ (Balance::InProgress | Balance::Filling) = self.even_among(|it| it.zone == zone, moves)
                {
                    balance = moving;
                }
            }
        }
        self.balance = balance;
    }

    /// Moves segments from the fullest of these servers to those below their mean.
    fn even_among(&mut self, among: impl Fn(&Server) -> bool, moves: &mut Vec<Move>) -> Balance {
        let among = |it: &Server| it.counts_as_replica() && among(it);
        let mut donors: BinaryHeap<_> =
            self.servers.iter().filter(|it| among(it)).map(|it| (it.load(), it.id)).collect();
        let mean = donors.iter().map(|(load, _)| load).sum::<u64>() as f64 / donors.len().max(1) as f64;
        if self.balance == Balance::NewServers {
            for server in self.servers.iter_mut().filter(|it| among(it)) {
                server.is_newcomer = (server.load() as f64) < NEWCOMERS_SHARE * mean;
            }
        }
        let held = || self.servers.iter().filter(|it| among(it));
        // The size of a typical file: the one that the average byte is in.
        let file =
            held().map(|it| it.squares).sum::<u128>() as f64 / held().map(|it| it.bytes).sum::<u64>().max(1) as f64;
        let is_off = |load: u64, by: Distance| (load as f64 - mean).abs() > (by.share * mean).max(by.files * file);
        let (within, moving) = match self.balance {
            Balance::NewServers | Balance::Filling if held().any(|it| it.is_newcomer) => (EVEN, Balance::Filling),
            Balance::InProgress => (EVEN, Balance::InProgress),
            _ => (UNEVEN, Balance::InProgress),
        };
        let is_filling = |it: &Server| {
            moving == Balance::Filling && it.is_newcomer && (it.load() as f64) < (1.0 - EVEN.share) * mean
        };
        if !donors.iter().any(|(load, _)| is_off(*load, within)) && !held().any(is_filling) {
            return Balance::Even;
        }
        let mut goes_on = false;
        // How many segments could have moved, if their new servers had not been out of budget.
        let mut passed = 0;
        while let Some((load, donor)) = donors.pop().filter(|(load, _)| *load as f64 > mean) {
            let is_taker = |it: &Server| {
                among(it)
                    && (it.load() as f64) < mean
                    && (is_off(load, EVEN) || is_off(it.load(), EVEN) || is_filling(it))
            };
            let Some(lightest) = self.servers.iter().filter(|it| is_taker(it)).map(Server::load).min() else { break };
            if passed >= PASSES_AT_ONCE
                || !self.has_budget()
                || !self.servers.iter().any(|it| is_taker(it) && self.can_take_move(it))
            {
                return moving;
            }
            for attempt in 0..(TRIES + CHECKS_AT_ONCE / self.servers.len()).min(self.holding(donor).segments as usize) {
                let Some(key) = self.next_segment(donor, if attempt == 0 { STRIDE } else { 1 }) else { break };
                let Some((_, segment)) = self.segment(key).filter(|_| !self.reserved.contains_key(&key.id)) else {
                    continue;
                };
                if key.tenants.is_some() || self.awaits_division(key.table, &segment.file) {
                    continue;
                }
                let bytes = segment.file.file.bytes;
                let mut staying = segment.holders.clone();
                staying.retain(|it| *it != donor);
                let narrows = |taker: u64| taker + bytes + bytes / 2 < load;
                if !narrows(lightest) {
                    continue;
                }
                let gains = |it: &Server| is_taker(it) && narrows(it.load());
                if let Some(to) = self.choose(&segment.file, &staying, |it| gains(it) && self.can_take_move(it)) {
                    moves.push(self.start(key, Cause::Balance, Some(to), Some(donor)));
                    donors.push((load.saturating_sub(bytes), donor));
                    goes_on = true;
                    break;
                }
                if self.choose(&segment.file, &staying, gains).is_some() {
                    goes_on = true;
                    passed += 1;
                    break;
                }
            }
        }
        if goes_on { moving } else { Balance::GivenUp { until: self.now + RETRY_AFTER } }
    }

    /// Moves the server's cursor on by `stride` segments, and returns the segment that it reaches.
    fn next_segment(&mut self, id: NodeId, stride: usize) -> Option<SegmentKey> {
        let server = self.server_mut(id);
        let after = server.cursor.map_or(Bound::Unbounded, Bound::Excluded);
        let mut round = server.segments.range((after, Bound::Unbounded)).chain(server.segments.iter().cycle());
        server.cursor = round.nth(stride - 1).copied();
        server.cursor
    }
}

//! Picks a server for a copy of a segment: one in another zone, that is not full and holds few segments of a similar time.
//! For the file of one shard, `homes` chooses instead.

use super::{Placement, SegmentKey, Server};
use baton_types::{FileId, NodeId, SegmentMeta, TableId};
use std::cmp::Reverse;
use xxhash_rust::xxh3::xxh3_64;

/// Only so many servers are compared. That keeps a choice cheap, gives each server many different partners, and stops
/// an empty newcomer from drawing all the newest data, which is the most queried.
const SAMPLE: usize = 8;
/// A segment's neighbours in time are counted on each server up to this many, which keeps the count cheap.
const MAX_NEIGHBOURS: usize = 16;

/// Yields each number below `count` once, in an order that depends on `seed`. The stride varies too, since a fixed one
/// would fall in step with the servers' zones.
fn shuffled(count: usize, seed: u64) -> impl Iterator<Item = usize> {
    fn gcd(a: usize, b: usize) -> usize {
        if b == 0 { a } else { gcd(b, a % b) }
    }
    let mixed = xxh3_64(&seed.to_le_bytes());
    let (start, stride) = ((mixed >> 40) as usize, usize::from(mixed as u16));
    let stride = (stride..).find(|stride| count == 0 || gcd(count, *stride) == 1).expect("there are primes");
    (0..count).map(move |step| (start + step * stride) % count)
}

impl Placement {
    /// Whether a copy on `server` would be as far from those on `others` as the zones allow.
    pub(super) fn apart<'a>(&'a self, others: &'a [NodeId]) -> impl Fn(&Server) -> bool + 'a {
        let used: Vec<_> = others.iter().filter_map(|id| Some(self.server(*id)?.zone)).collect();
        let zone_is_free = self.usable_zones.iter().any(|zone| !used.contains(zone));
        move |server| !(others.contains(&server.id) || zone_is_free && used.contains(&server.zone))
    }

    /// Whether a server is among those that `may` take a copy beside those on `others`, and is able to.
    pub(super) fn can_hold<'a>(
        &'a self,
        others: &'a [NodeId],
        may: impl Fn(&Server) -> bool + 'a,
    ) -> impl Fn(&&Server) -> bool + 'a {
        let apart = self.apart(others);
        move |it| it.is_available() && !it.is_full() && apart(it) && may(it)
    }

    /// Chooses a server for one more copy of `file`, beside those on `others`, from the servers that `may` take it.
    pub(super) fn choose(
        &self,
        file: &SegmentMeta,
        others: &[NodeId],
        may: impl Fn(&Server) -> bool,
    ) -> Option<NodeId> {
        let can_hold = self.can_hold(others, may);
        if let Some(shard) = file.tenants {
            return self.choose_home(shard, file.file.bytes, others, self.servers.iter().filter(can_hold));
        }
        let walk = shuffled(self.servers.len(), file.file.id.nonce ^ others.len() as u64).map(|it| &self.servers[it]);
        let mut sample: Vec<_> = walk.filter(can_hold).take(SAMPLE).collect();
        sample.sort_by_key(|server| server.load());
        let middling = sample.get(sample.len().checked_sub(1)? / 2)?.load();
        let full = middling + middling / 32 + file.file.bytes;

        let span = file.spans.hull();
        let key = |end| SegmentKey { end: Reverse(end), table: TableId(0), id: FileId::default(), tenants: None };
        let near = key(span.to + span.length())..key(span.from - 1);
        let crowd = |it: &Server| {
            it.segments.range(near.clone()).chain(it.incoming.range(near.clone())).take(MAX_NEIGHBOURS).count()
        };
        sample.into_iter().filter(|it| it.load() <= full).min_by_key(|it| crowd(it)).map(|it| it.id)
    }
}

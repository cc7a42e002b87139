//! Decides how many live shards each table has, who holds them, and when ticks are forgotten. It does no I/O, and cannot
//! change an answer.

use crate::members::{Liveness, Member};
use baton_catalog::{Catalog, LiveOp, Table};
use baton_types::{
    Millis, NodeId, ShardKey, TableId,
    live::{Shard, Sharding, ShardingId, TickNumber, TickRange},
};
use std::{cell::LazyCell, collections::BTreeMap, time::Duration};

/// Each shard has so many holders, if there are as many servers.
const COPIES: usize = 2;
/// Every tick has a slice for each shard, so more than these would make slices too small to be worth their requests.
const MAX_SHARDS: u64 = 64;
/// The rate is measured over this share of the retention. Until it is known, too few holders may take the stream.
const MEASURED_OVER_ONE_IN: Millis = 30;
/// A new number of shards makes every window read its new rows from ingesters once. So they become fewer only after this share
/// of the retention, and only as far as would do for twice the highest rate.
const SHRINKS_AFTER_ONE_IN: Millis = 3;
/// Old ticks are forgotten so many times in each retention.
const FORGETTINGS_PER_RETENTION: Millis = 10;

/// The settings of live shards.
#[derive(Clone, Debug)]
pub struct LivePolicy {
    /// How long ticks are remembered and held. A window that is refreshed less often reads the tails.
    pub retention: Duration,
    /// The most rows a second that one shard should take. So many take each holder about a tenth of a core.
    pub rows_per_second: u64,
}

impl Default for LivePolicy {
    fn default() -> Self {
        Self { retention: Duration::from_secs(300), rows_per_second: 50_000 }
    }
}

/// What should change now. Files have at most `file_rows`.
pub(super) fn changes(
    policy: &LivePolicy,
    catalog: &Catalog,
    servers: &[Member],
    (now, file_rows): (Millis, u64),
    new_id: impl Fn() -> ShardingId,
) -> Vec<(TableId, LiveOp)> {
    let (mut changes, mut servers) = (Vec::new(), Servers::new(catalog, servers));
    // A table that is only loaded has no new rows to hold.
    for table in catalog.tables.values().filter(|it| it.keyed.is_none() && it.next_tick() > TickNumber(0)) {
        let of_files = catalog.division(table, 0, file_rows).map_or(1, |division| division.shards());
        let (key, shards) = policy.division(table, servers.usable(), of_files);
        let live = table.live().filter(|it| it.sharding.key == key && it.sharding.shards == shards);
        servers.of_table = live.iter().flat_map(|it| it.held()).flat_map(|(_, it)| it).map(|it| it.node).collect();
        let Some(live) = live else {
            if servers.usable() > 0 {
                let sharding = Sharding { id: new_id(), key, shards };
                let holders =
                    sharding.all().map(|it| servers.choose(Vec::new(), || homes(table, &sharding, it))).collect();
                changes.push((table.id, LiveOp::Begin(sharding.into(), holders)));
            }
            continue;
        };
        // One shard is on one node as it is.
        for (shard, holders) in live.held().filter(|(shard, _)| *shard != Shard::DIGEST || shards > 1) {
            let former: Vec<_> = holders.iter().map(|it| it.node).collect();
            let holders = servers.choose(former.clone(), || homes(table, &live.sharding, shard));
            if holders != former {
                changes.push((table.id, LiveOp::Hold { sharding: live.sharding.id, shard, holders }));
            }
        }
        changes.extend(policy.first_to_keep(table, now).map(|first| (table.id, LiveOp::Forget(first))));
    }
    changes
}

/// The servers that have the shard's files. A tenant's query asks those anyway.
fn homes(table: &Table, sharding: &Sharding, shard: Shard) -> Vec<NodeId> {
    let division = sharding.division().filter(|_| shard != Shard::DIGEST);
    division.map_or_else(Vec::new, |division| table.homes(division.range(shard.0)))
}

impl LivePolicy {
    /// The key and the number of shards that the table should have, if its files are cut into so many.
    fn division(&self, table: &Table, servers: usize, of_files: u16) -> (Option<ShardKey>, u16) {
        let key = table.physical.spec.sort_by.first().and_then(|name| table.shard_key_of(name));
        // A large table's stream is likely to be fast from its first second.
        let now = table.live().map_or(of_files.min(MAX_SHARDS as u16), |live| live.sharding.shards);
        let TickRange { start, end } = table.remembered_ticks();
        let ticks = (start.0..end.0).rev().filter_map(|number| table.saved_tick(TickNumber(number)));
        let period = self.retention.as_millis() as Millis / MEASURED_OVER_ONE_IN;
        let rate = peak_rate(ticks.map(|tick| (tick.at, tick.rows())), period);
        let shards = rate.map_or(now, |rate| self.shards(now, rate, servers, of_files));
        key.filter(|_| shards > 1).map_or((None, 1), |key| (Some(key), shards))
    }

    /// How many shards should follow on those that there are `now`, if the rate has been at most this for so long.
    fn shards(&self, now: u16, (rate, known_for): (u64, Millis), servers: usize, of_files: u16) -> u16 {
        let needed =
            |rate: u64, most: u64| match rate.div_ceil(self.rows_per_second.max(1)).min(most).next_power_of_two() {
                1 => 1,
                // Seals of wider shards than the files' would have to be cut again.
                shards => shards.max(of_files.into()).min(MAX_SHARDS) as u16,
            };
        // More shards than pairs of servers would spread no load. A lost server does not make them fewer.
        let pairs = 1 << servers.div_ceil(COPIES).max(1).ilog2();
        let may_shrink = known_for > self.retention.as_millis() as Millis / SHRINKS_AFTER_ONE_IN;
        let most = if may_shrink { needed(rate.saturating_mul(2), MAX_SHARDS) } else { now };
        now.min(most).max(needed(rate, pairs))
    }

    /// The first tick that is not too old, if it is time to forget those before it. A tick from the future is old too, since
    /// the clock has then been set back.
    fn first_to_keep(&self, table: &Table, now: Millis) -> Option<TickNumber> {
        let (retention, remembered) = (self.retention.as_millis() as Millis, table.remembered_ticks());
        let is_due =
            (now - table.saved_tick(remembered.start)?.at).abs() > retention + retention / FORGETTINGS_PER_RETENTION;
        let mut kept = table.saved_ticks(&remembered).filter(|(_, tick)| (now - tick.at).abs() <= retention);
        is_due.then(|| kept.next().map_or(remembered.end, |(number, _)| number))
    }
}

/// The highest rows a second in any `period` of these ticks, and the time that they span. Each is its time and its rows, newest first.
fn peak_rate(mut ticks: impl Iterator<Item = (Millis, u64)>, period: Millis) -> Option<(u64, Millis)> {
    let (newest, mut rows) = ticks.next()?;
    let (mut end, mut peak) = (newest, None);
    for (at, its_rows) in ticks {
        if end - at > period {
            peak = peak.max(Some(rows.saturating_mul(1_000) / (end - at) as u64));
            (end, rows) = (at, 0);
        }
        rows = rows.saturating_add(its_rows);
    }
    Some((peak?, newest - end))
}

/// The servers, with how many shards each holds.
struct Servers<'a> {
    members: BTreeMap<NodeId, &'a Member>,
    held: BTreeMap<NodeId, usize>,
    /// The holders of the table that is being reviewed, once for each of their shards.
    of_table: Vec<NodeId>,
}

impl<'a> Servers<'a> {
    fn new(catalog: &Catalog, members: &'a [Member]) -> Self {
        let mut held = BTreeMap::new();
        for holder in catalog.tables.values().filter_map(|it| it.live()).flat_map(|it| it.held()).flat_map(|(_, it)| it)
        {
            *held.entry(holder.node).or_default() += 1;
        }
        Self { members: members.iter().map(|it| (it.id, it)).collect(), held, of_table: Vec::new() }
    }

    fn candidates(&self) -> impl Iterator<Item = &'a Member> {
        self.members.values().copied().filter(|it| it.is_available())
    }

    fn usable(&self) -> usize {
        self.candidates().count()
    }

    /// The holders that a shard should have. A new holder starts with nothing, so one that is only away keeps its place while
    /// its partner answers, and none is moved for balance.
    fn choose(&mut self, former: Vec<NodeId>, homes: impl FnOnce() -> Vec<NodeId>) -> Vec<NodeId> {
        let may_stay = |it: &&Member| it.liveness != Liveness::Lost && !it.draining;
        let mut holders: Vec<_> =
            former.iter().filter_map(|id| self.members.get(id).copied()).filter(may_stay).collect();
        if let [first, second] = holders[..] {
            let is_unanswered = first.liveness == Liveness::Away && second.liveness == Liveness::Away;
            let is_better = |it: &Member| {
                let adds_zone = first.node.zone == second.node.zone && it.node.zone != first.node.zone;
                is_unanswered || adds_zone && it.steady && first.liveness == Liveness::Up
            };
            if self.candidates().any(is_better) {
                holders.pop();
            }
        }
        let homes = LazyCell::new(homes);
        while holders.len() < COPIES {
            let shares_zone = |it: &Member| holders.iter().any(|other| other.node.zone == it.node.zone);
            let free = self.candidates().filter(|it| holders.iter().all(|other| other.id != it.id));
            let demerit = |it: &&Member| {
                let as_home = homes.iter().position(|home| *home == it.id).unwrap_or(usize::MAX);
                let other_shards = self.of_table.iter().filter(|holder| **holder == it.id).count();
                (shares_zone(it), !it.steady, other_shards, as_home, self.held.get(&it.id))
            };
            let Some(new) = free.min_by_key(demerit) else { break };
            self.of_table.push(new.id);
            *self.held.entry(new.id).or_default() += 1;
            holders.push(new);
        }
        holders.iter().map(|it| it.id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_catalog::{Node, Role};

    /// Servers are numbered from 0, and each letter is the zone of one.
    fn chosen(zones: &str, states: &[(u32, Liveness)], former: &[u32]) -> Vec<u32> {
        chosen_among(zones, states, former, &[], &[])
    }

    /// The `busy` servers hold other shards of the table.
    fn chosen_among(zones: &str, states: &[(u32, Liveness)], former: &[u32], homes: &[u32], busy: &[u32]) -> Vec<u32> {
        let member = |(id, zone): (u32, char)| Member {
            id: NodeId(id),
            node: Node { name: id.to_string(), role: Role::Server, address: String::new(), zone: zone.into() }.into(),
            liveness: states.iter().find(|it| it.0 == id).map_or(Liveness::Up, |it| it.1),
            draining: false,
            steady: true,
            repair_slowdown: 1,
            incarnation: 0,
            threads: 1,
            job_bytes: 0,
            capacity_bytes: 0,
            deep_storage: Default::default(),
        };
        let members: Vec<_> = (0..).zip(zones.chars()).map(member).collect();
        let nodes = |ids: &[u32]| ids.iter().copied().map(NodeId).collect();
        let mut servers = Servers { of_table: nodes(busy), ..Servers::new(&Catalog::default(), &members) };
        let holders = servers.choose(nodes(former), || nodes(homes));
        holders.iter().map(|it| it.0).collect()
    }

    #[test]
    fn holders_are_in_two_zones_and_change_only_when_they_must() {
        use Liveness::*;
        assert_eq!(chosen("aab", &[], &[]), [0, 2]);
        assert_eq!(chosen("a", &[], &[]), [0]);
        assert_eq!(chosen("aaa", &[], &[2, 1]), [2, 1]);
        assert_eq!(chosen("aab", &[], &[0, 1]), [0, 2], "a second zone has come");
        assert_eq!(chosen("abab", &[(1, Away)], &[0, 1]), [0, 1], "its partner answers meanwhile");
        assert_eq!(chosen("abab", &[(1, Lost)], &[0, 1]), [0, 3]);
        assert_eq!(chosen("abab", &[(0, Away), (1, Away)], &[0, 1]), [0, 3]);
        assert_eq!(chosen("ab", &[(0, Away), (1, Away)], &[0, 1]), [0, 1]);
    }

    #[test]
    fn holders_are_the_homes_of_their_shard_unless_those_hold_another() {
        assert_eq!(chosen_among("ababab", &[], &[], &[4, 2, 3], &[]), [4, 3]);
        assert_eq!(chosen_among("ababab", &[], &[], &[4, 2, 3], &[4, 3]), [2, 1]);
    }

    #[test]
    fn the_shards_follow_the_rate_the_servers_and_the_files() {
        let shards = |now, rate, seconds: Millis, servers, of_files| {
            LivePolicy::default().shards(now, (rate, seconds * 1_000), servers, of_files)
        };
        assert_eq!(shards(1, 600_000, 11, 120, 1), 16);
        assert_eq!([2, 3, 8, 120].map(|servers| shards(1, 10_000_000, 11, servers, 1)), [1, 2, 4, 32]);
        assert_eq!(
            [50_000, 60_000].map(|rate| shards(1, rate, 11, 120, 32)),
            [1, 32],
            "a thin stream would seal tiny files"
        );
        assert_eq!(shards(16, 600_000, 300, 4, 1), 16, "servers have been lost");
        assert_eq!([210_000, 190_000, 20_000].map(|rate| shards(16, rate, 101, 120, 1)), [16, 8, 1]);
        assert_eq!(shards(16, 0, 99, 120, 1), 16);
    }

    #[test]
    fn a_rise_of_the_rate_shows_at_once_and_a_burst_is_remembered() {
        let peak = |rows: &[u64]| peak_rate((0..).map(|age: Millis| -1_000 * age).zip(rows.iter().copied()), 9_500);
        assert_eq!(peak(&[100; 10]), None);
        assert_eq!(peak(&[100; 31]), Some((100, 30_000)));
        assert_eq!(peak(&[[10_100].as_slice(), &[100; 300]].concat()), Some((1_100, 300_000)));
        assert_eq!(peak(&[[100; 200].as_slice(), &[10_100], &[100; 100]].concat()), Some((1_100, 300_000)));
    }
}

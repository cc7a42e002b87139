//! Decides how many live shards each table has, who holds them, and when ticks are forgotten. It does no I/O, and cannot
//! change an answer.

use crate::members::{Liveness, Member};
use baton_catalog::{Catalog, LiveOp, Table};
use baton_types::{
    Millis, NodeId, ShardKey, TableId,
    live::{Sharding, ShardingId, TickNumber},
};
use std::{collections::BTreeMap, time::Duration};

/// Each shard has so many holders, if there are as many servers.
const COPIES: usize = 2;
/// Every tick has a slice for each shard, so more than these would make slices too small to be worth their requests.
const MAX_SHARDS: u64 = 64;
/// A new number of shards makes every window read its new rows from ingesters once. So they become fewer only when the rate has
/// fallen to so small a share of what they are made for.
const SHRINKS_AT_ONE_IN: u64 = 4;
/// The rate is not judged before the remembered ticks span this share of the retention, since a backlog comes in a burst.
const JUDGED_AFTER_ONE_IN: Millis = 5;
/// Old ticks are forgotten so many times in each retention.
const FORGETTINGS_PER_RETENTION: Millis = 10;

/// The settings of live shards.
#[derive(Clone, Debug)]
pub struct LivePolicy {
    /// How long ticks are remembered and held. A window that is refreshed less often reads the tails.
    pub retention: Duration,
    /// The most rows a second that one shard should take. With the default retention, that is about 8 GB on each holder.
    pub rows_per_second: u64,
}

impl Default for LivePolicy {
    fn default() -> Self {
        Self { retention: Duration::from_secs(300), rows_per_second: 650_000 }
    }
}

/// What should change now.
pub(super) fn changes(
    policy: &LivePolicy,
    catalog: &Catalog,
    servers: &[Member],
    now: Millis,
    new_id: impl Fn() -> ShardingId,
) -> Vec<(TableId, LiveOp)> {
    let (mut changes, mut servers) = (Vec::new(), Servers::new(catalog, servers));
    // A table that is only loaded has no new rows to hold.
    for table in catalog.tables.values().filter(|it| it.keyed.is_none() && it.next_tick() > TickNumber(0)) {
        let (key, shards) = policy.division(table, servers.usable());
        let Some(live) = table.live().filter(|it| it.sharding.key == key && it.sharding.shards == shards) else {
            if servers.usable() > 0 {
                let holders = (0..shards).map(|_| servers.choose(Vec::new())).collect();
                changes.push((table.id, LiveOp::Begin(Sharding { id: new_id(), key, shards }.into(), holders)));
            }
            continue;
        };
        for (shard, holders) in live.sharding.all().zip(live.holders.iter()) {
            let former: Vec<_> = holders.iter().map(|it| it.node).collect();
            let holders = servers.choose(former.clone());
            if holders != former {
                changes.push((table.id, LiveOp::Hold { sharding: live.sharding.id, shard, holders }));
            }
        }
        changes.extend(policy.first_to_keep(table, now).map(|first| (table.id, LiveOp::Forget(first))));
    }
    changes
}

impl LivePolicy {
    /// The key and the number of shards that the table should have.
    fn division(&self, table: &Table, servers: usize) -> (Option<ShardKey>, u16) {
        let key = table.physical.spec.sort_by.first().and_then(|name| table.shard_key_of(name));
        let now = table.live().map_or(1, |live| u64::from(live.sharding.shards));
        let needed = |rate: u64| rate.div_ceil(self.rows_per_second.max(1)).next_power_of_two();
        // More shards than pairs of servers would spread no load. A lost server does not make them fewer.
        let most = servers.div_ceil(COPIES).next_power_of_two() as u64;
        let shards = match self.rate(table) {
            Some(rate) if needed(rate) > now => needed(rate).min(most).min(MAX_SHARDS).max(now),
            Some(rate) if needed(rate * SHRINKS_AT_ONE_IN) <= now => needed(2 * rate).min(now),
            _ => now,
        };
        key.filter(|_| shards > 1).map_or((None, 1), |key| (Some(key), shards as u16))
    }

    /// The rows that the table has lately saved in a second, if that is known.
    fn rate(&self, table: &Table) -> Option<u64> {
        let rows = table.remembered_rows();
        let (first, last) = (table.saved_tick(rows.ticks.start)?, table.saved_tick(TickNumber(rows.ticks.end.0 - 1))?);
        let elapsed = last.at - first.at;
        let is_known = elapsed > self.retention.as_millis() as Millis / JUDGED_AFTER_ONE_IN;
        is_known.then(|| (rows.rows() - first.rows()).saturating_mul(1_000) / elapsed as u64)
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

/// The servers, with how many shards each holds.
struct Servers<'a> {
    members: BTreeMap<NodeId, &'a Member>,
    held: BTreeMap<NodeId, usize>,
}

impl<'a> Servers<'a> {
    fn new(catalog: &Catalog, members: &'a [Member]) -> Self {
        let mut held = BTreeMap::new();
        for holder in catalog.tables.values().filter_map(|it| it.live()).flat_map(|it| it.holders.iter().flatten()) {
            *held.entry(holder.node).or_default() += 1;
        }
        Self { members: members.iter().map(|it| (it.id, it)).collect(), held }
    }

    fn candidates(&self) -> impl Iterator<Item = &'a Member> {
        self.members.values().copied().filter(|it| it.is_available())
    }

    fn usable(&self) -> usize {
        self.candidates().count()
    }

    /// The holders that a shard should have. A new holder starts with nothing, so one that is only away keeps its place while
    /// its partner answers, and none is moved for balance.
    fn choose(&mut self, former: Vec<NodeId>) -> Vec<NodeId> {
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
        while holders.len() < COPIES {
            let shares_zone = |it: &Member| holders.iter().any(|other| other.node.zone == it.node.zone);
            let free = self.candidates().filter(|it| holders.iter().all(|other| other.id != it.id));
            let Some(new) = free.min_by_key(|it| (shares_zone(it), !it.steady, self.held.get(&it.id))) else { break };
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
        let holders = Servers::new(&Catalog::default(), &members).choose(former.iter().copied().map(NodeId).collect());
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
}

//! Works out from the ingesters' heartbeats how each partition is doing. It does no I/O.

use super::{balance::Assignment, laggards::Laggards, stalls::Stalls};
use crate::members::Member;
use baton_catalog::Catalog;
use baton_types::{NodeId, Offset, Partition, TableId};
use baton_wire::{Heartbeat, Ingestion, Reach};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::time::Instant;

/// An ingester is up to date with a partition if it holds what was saved between this long ago and twice that. Heartbeats
/// are always a little behind the newest commit, so by that commit no ingester would ever be up to date.
const UP_TO_DATE_WITHIN: Duration = Duration::from_secs(1);

/// How all partitions are doing.
pub(super) struct Survey {
    /// The assignment of each partition of each table.
    pub assignments: Vec<Assignment>,
    /// The ingesters that are up to date with all their partitions, each with its incarnation.
    pub up_to_date: BTreeMap<NodeId, u64>,
}

/// What one survey must remember of the earlier ones.
pub(super) struct Surveyor {
    /// The version that ingesters are compared with.
    reference: Arc<Catalog>,
    /// The version that becomes the reference next, and when it was the newest.
    next_reference: (Arc<Catalog>, Instant),
    stalls: Stalls,
    laggards: Laggards,
}

impl Surveyor {
    pub fn new(catalog: Arc<Catalog>, now: Instant) -> Self {
        Self {
            reference: catalog.clone(),
            next_reference: (catalog, now),
            stalls: Stalls::default(),
            laggards: Laggards::default(),
        }
    }

    /// Surveys all partitions. This also marks the `ingesters` that have stalled or fallen behind, or have trouble with deep storage, as unsteady.
    pub fn survey<'a>(
        &mut self,
        catalog: &Arc<Catalog>,
        ingesters: &mut [Member],
        heartbeats: impl Iterator<Item = (NodeId, &'a Heartbeat)>,
        now: Instant,
    ) -> Survey {
        if now - self.next_reference.1 >= UP_TO_DATE_WITHIN {
            self.reference = std::mem::replace(&mut self.next_reference, (catalog.clone(), now)).0;
        }
        let mut held = BTreeMap::new();
        let mut troubled = BTreeSet::new();
        let mut lags = BTreeMap::new();
        for (ingester, heartbeat) in heartbeats {
            for report in &heartbeat.report.partitions {
                held.insert((ingester, report.table, report.partition), report.held);
                if matches!(report.state, Ingestion::Reading | Ingestion::Slowed(_)) {
                    lags.insert((ingester, report.table, report.partition), report.lag);
                }
                if heartbeat.unled || matches!(report.state, Ingestion::Slowed(_)) {
                    troubled.insert((ingester, report.table, report.partition));
                }
            }
        }
        self.stalls.observe(catalog, &troubled, now);
        self.laggards.observe(catalog, &lags, now);
        for ingester in ingesters.iter_mut() {
            ingester.steady &= !self.laggards.has_lagged(ingester.id, now);
            ingester.steady &= !self.stalls.has_stalled(ingester.id) && ingester.deep_storage == Reach::Fine;
        }
        let cut_off: BTreeSet<_> =
            ingesters.iter().filter(|it| it.deep_storage == Reach::CutOff).map(|it| it.id).collect();
        let is_up_to_date = |node: NodeId, table: TableId, partition: Partition| {
            let tail = self.reference.tables.get(&table).and_then(|table| table.tails.get(partition.0 as usize));
            held.get(&(node, table, partition)).is_some_and(|held| *held >= tail.map_or(Offset(0), |it| it.saved))
        };

        let mut up_to_date: BTreeMap<_, _> = ingesters.iter().map(|it| (it.id, it.incarnation)).collect();
        let mut assignments = Vec::new();
        for table in catalog.tables.values() {
            for (partition, tail) in table.partitions() {
                let (table, leader, follower) = (table.id, tail.leader, tail.follower);
                for node in leader.into_iter().chain(follower).filter(|node| !is_up_to_date(*node, table, partition)) {
                    up_to_date.remove(&node);
                }
                let follower_up_to_date = follower.is_some_and(|node| is_up_to_date(node, table, partition));
                let stalled = leader.is_some_and(|node| {
                    let leadership = (node, table, partition);
                    let suffers = || troubled.contains(&leadership) || !is_up_to_date(node, table, partition);
                    self.stalls.is_stalled(leadership, now)
                        || self.laggards.is_lagging(node, table)
                        || cut_off.contains(&node) && suffers()
                });
                assignments.push(Assignment { table, partition, leader, follower, follower_up_to_date, stalled });
            }
        }
        Survey { assignments, up_to_date }
    }
}

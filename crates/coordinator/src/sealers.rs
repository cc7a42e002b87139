//! Remembers which ingesters have tried each partition's next seal, so that a seal which killed one is made smaller by the next.

use baton_types::{Offset, Partition, TableId};
use baton_wire::Heartbeat;
use std::collections::BTreeMap;

/// At most this many attempts at one seal are remembered. Ingesters treat any more like this many.
const MAX_REMEMBERED: usize = 8;

/// For each partition: where its latest seal starts, and the incarnations that have begun to encode it.
#[derive(Default)]
pub struct Sealers(BTreeMap<(TableId, Partition), (Offset, Vec<u64>)>);

impl Sealers {
    pub fn hear(&mut self, beat: &Heartbeat) {
        for &(table, partition, from) in &beat.report.sealing {
            let (start, sealers) = self.0.entry((table, partition)).or_default();
            if *start < from {
                *start = from;
                sealers.clear();
            }
            if *start == from && sealers.len() < MAX_REMEMBERED && !sealers.contains(&beat.incarnation) {
                sealers.push(beat.incarnation);
            }
        }
    }

    /// The incarnations that have begun the seal which starts at `sealed`.
    pub fn of(&self, table: TableId, partition: Partition, sealed: Offset) -> Vec<u64> {
        let latest = self.0.get(&(table, partition)).filter(|(start, _)| *start == sealed);
        latest.map(|(_, sealers)| sealers.clone()).unwrap_or_default()
    }
}

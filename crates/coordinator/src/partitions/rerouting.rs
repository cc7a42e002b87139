//! Follows each [`baton_catalog::Rerouting`]: it lets ids expire that no partition can still need, and ends it.
//!
//! A partition that is behind may yet read a repeat of an old id, and a quiet one says nothing of how far it has come. So the
//! logs' ends are noted now and then. Once all is saved up to them, every partition has passed that moment.

use super::DISCOVER_TIMEOUT;
use crate::term::Term;
use baton_catalog::{Table, TableOp};
use baton_log::Stream;
use baton_types::{Millis, Offset, Partition, TableId};
use std::collections::BTreeMap;
use tokio::time::{Instant, timeout};

/// The ends are looked at this many times in each `rerouting_grace`.
const LOOKS_PER_GRACE: u32 = 20;
/// A record may be stamped this share of `rerouting_grace` before one that reached Kafka earlier, by a producer that is slow.
const DELAYS_PER_GRACE: Millis = 10;

/// Where a table's logs ended at one moment.
struct Ends {
    at: Millis,
    /// The highest timestamp that any partition had saved before.
    clock: Millis,
    offsets: BTreeMap<Partition, Offset>,
}

/// For each table, the ends that it has yet to reach, and when to look again.
#[derive(Default)]
pub(super) struct Reroutings(BTreeMap<TableId, (Option<Ends>, Instant)>);

impl Reroutings {
    pub async fn advance(&mut self, term: &Term) {
        let (catalog, grace) = (term.catalog(), term.config.rerouting_grace);
        self.0.retain(|id, _| catalog.tables.get(id).is_some_and(|table| table.rerouting.is_some()));
        for (table, rerouting) in catalog.tables.values().filter_map(|table| Some((table, table.rerouting?))) {
            let (noted, next_look) = self.0.entry(table.id).or_insert((None, Instant::now()));
            if Instant::now() < *next_look {
                continue;
            }
            *next_look = Instant::now() + grace / LOOKS_PER_GRACE;
            let Some(now) = Ends::of(term, table).await else { continue };
            if noted.as_ref().is_some_and(|ends| !ends.are_saved(table, &now)) {
                continue;
            }
            let Some(passed) = noted.replace(now) else { continue };
            let (within, grace) = (table.spec.dedupe.as_ref().map_or(0, |it| it.within.0), grace.as_millis() as Millis);
            // Nothing tells when producers will move to a topic that is still empty.
            let has_records = |topic: &String| table.tails_of(topic).any(|(_, tail)| tail.saved > Offset(0));
            let is_over = passed.at - rerouting.since >= grace + within && table.spec.topics().iter().all(has_records);
            let from = (!is_over).then(|| passed.clock.min(passed.at) - within - grace / DELAYS_PER_GRACE);
            _ = term.commit(table.id, vec![TableOp::AdvanceRerouting { since: rerouting.since, from }]).await;
        }
    }
}

impl Ends {
    async fn of(term: &Term, table: &Table) -> Option<Self> {
        let clock = table.tails.iter().filter_map(|tail| Some(tail.ids.as_ref()?.clock)).max()?;
        let (at, mut offsets) = (term.env.now(), BTreeMap::new());
        for topic in table.spec.topics().iter() {
            let stream = Stream::of_topic(&table.spec, topic);
            let (_, ends) = timeout(DISCOVER_TIMEOUT, term.log.written_ends(&stream)).await.ok()?.ok()?;
            offsets.extend(table.tails_of(topic).map(|(partition, _)| partition).zip(ends));
        }
        Some(Self { at, clock, offsets })
    }

    /// A log that has lost records since need only be saved as far as it reaches `now`.
    fn are_saved(&self, table: &Table, now: &Self) -> bool {
        table.partitions().all(|(partition, tail)| {
            Some(&tail.log_offset(tail.saved)) >= self.offsets.get(&partition).min(now.offsets.get(&partition))
        })
    }
}

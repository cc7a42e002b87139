//! Follows each [`baton_catalog::Rerouting`]: it lets ids expire that no partition can still need, and ends it.
//!
//! A partition that is behind may yet read a repeat of an old id, and a quiet one says nothing of how far it has come. So the
//! logs' ends are noted now and then. Once all is saved up to them, every partition has passed that moment.

use super::DISCOVER_TIMEOUT;
use crate::term::Term;
use baton_catalog::{Rerouting, Table, TableOp};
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
    measured_at: Instant,
    /// The highest timestamp that any partition had saved before, unless ids expire by the times of their commits.
    clock: Millis,
    offsets: BTreeMap<Partition, Offset>,
}

/// What this coordinator knows of one rerouting.
struct Watch {
    /// The ends that the table has yet to reach.
    noted: Option<Ends>,
    next_look: Instant,
    /// The rerouting as it was when this coordinator first saw its present `since`, and when that was.
    first_seen: (Rerouting, Instant),
}

#[derive(Default)]
pub(super) struct Reroutings(BTreeMap<TableId, Watch>);

impl Reroutings {
    pub async fn advance(&mut self, term: &Term) {
        let (catalog, grace) = (term.catalog(), term.config.rerouting_grace);
        self.0.retain(|id, _| catalog.tables.get(id).is_some_and(|table| table.rerouting.is_some()));
        for (table, rerouting) in catalog.tables.values().filter_map(|table| Some((table, table.rerouting?))) {
            let seen = (rerouting, Instant::now());
            let Watch { noted, next_look, first_seen } =
                self.0.entry(table.id).or_insert(Watch { noted: None, next_look: seen.1, first_seen: seen });
            if first_seen.0.since != rerouting.since {
                *first_seen = seen;
            }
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
            let measured = passed.measured_at.saturating_duration_since(first_seen.1).as_millis() as Millis;
            let (since, lasted) = (rerouting.since, first_seen.0.lasted + measured);
            // Until enough time has been measured, a clock that leaps neither ends the rerouting nor expires an id.
            let at = if lasted < grace + within { passed.at.min(since + lasted) } else { passed.at };
            let is_over = at - since >= grace + within && table.spec.topics().iter().all(has_records);
            let from = (!is_over).then(|| passed.clock.min(at) - within - grace / DELAYS_PER_GRACE);
            _ = term.commit(table.id, vec![TableOp::AdvanceRerouting { since, lasted, from }]).await;
        }
    }
}

impl Ends {
    async fn of(term: &Term, table: &Table) -> Option<Self> {
        let windows = table.tails.iter().filter_map(|tail| tail.ids.as_deref());
        let clock = windows.map(|it| if it.expiry.is_some() { Millis::MAX } else { it.clock }).max()?;
        let (at, measured_at, mut offsets) = (term.env.now(), Instant::now(), BTreeMap::new());
        for topic in table.spec.topics().iter() {
            let stream = Stream::of_topic(&table.spec, topic);
            let (_, ends) = timeout(DISCOVER_TIMEOUT, term.log.written_ends(&stream)).await.ok()?.ok()?;
            offsets.extend(table.tails_of(topic).map(|(partition, _)| partition).zip(ends));
        }
        Some(Self { at, measured_at, clock, offsets })
    }

    /// A log that has lost records since need only be saved as far as it reaches `now`.
    fn are_saved(&self, table: &Table, now: &Self) -> bool {
        table.partitions().all(|(partition, tail)| {
            Some(&tail.log_offset(tail.saved)) >= self.offsets.get(&partition).min(now.offsets.get(&partition))
        })
    }
}

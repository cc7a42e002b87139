//! Finds where a restored table must begin to compare ids across partitions, if its topic gained some while the cluster was down.
//!
//! That is where the former cluster stopped reading, which only the offsets of its consumer groups tell. If those show that it read a new
//! partition, it has logged where it began to compare. See journal/disasters.md.

use super::{DISCOVER_TIMEOUT, topics::FoundTopic};
use crate::term::Term;
use baton_catalog::{Table, TableOp};
use baton_log::Stream;
use baton_types::{Format, Offset};
use std::time::Duration;
use tokio::time::timeout;

/// There is a group for each ingester that has run within a week, and each takes a connection to read.
const GROUPS_TIMEOUT: Duration = Duration::from_secs(300);

/// The op that must be committed together with the partitions that `found` adds, if any.
pub(super) async fn delay(term: &Term, table: &Table, found: &FoundTopic<'_>) -> Result<Option<TableOp>, String> {
    let had = table.partitions_of(found.name);
    let begins_rerouting =
        table.spec.dedupe.is_some() && table.rerouting.is_none() && (1..found.count(table)).contains(&had);
    if !begins_rerouting || !term.replica.has_taken_over() || term.catalog().format < Format::V0_5 {
        return Ok(None);
    }
    let unknown = |why: String| {
        format!("the topic has new partitions, but how far it was read before the restore is unknown: {why}")
    };
    let restored = timeout(DISCOVER_TIMEOUT, baton_storage::was_just_restored(&*term.deep, term.env.now())).await;
    if !restored.map_err(|it| unknown(it.to_string()))?.map_err(|it| unknown(it.to_string()))? {
        return Ok(None);
    }
    let mut ends = vec![Offset(0); table.tails.len()];
    for topic in table.spec.topics().iter() {
        let known = table.partitions_of(topic);
        let (stream, all) =
            (Stream::of_topic(&table.spec, topic), if topic == found.name { found.partitions } else { known });
        let read = timeout(GROUPS_TIMEOUT, term.log.furthest_committed(&stream, all)).await;
        let read = read.map_err(|it| unknown(it.to_string()))?.map_err(|it| unknown(it.to_string()))?;
        if read.iter().skip(known as usize).any(|offset| *offset > Offset(0)) {
            return Ok(None);
        }
        table.tails_of(topic).zip(read).for_each(|((partition, _), offset)| ends[partition.0 as usize] = offset);
    }
    let is_behind = table.tails.iter().zip(&ends).any(|(tail, end)| tail.log_offset(tail.saved) < *end);
    Ok(is_behind.then_some(TableOp::DelayRerouting(Some(ends))))
}

/// Begins the table's delayed rerouting if it is due, and otherwise says what it waits for.
pub(super) async fn end_delay(term: &Term, table: &Table) {
    let is_held = table.is_held_for_rerouting();
    let is_due = is_held && table.tails.iter().all(|tail| tail.has_reached_hold());
    let waits = "its topic gained partitions while the cluster was down, so it is held until it has been read as far as before the \
                 restore. That hold ends by itself";
    term.report(table.id, "delayed rerouting", (is_held && !is_due).then(|| waits.into()));
    if is_due {
        _ = term.commit(table.id, vec![TableOp::DelayRerouting(None)]).await;
    }
}

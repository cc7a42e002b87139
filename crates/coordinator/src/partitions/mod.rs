//! The log's partitions: finding them, giving each a leader and a follower, and telling the ingesters.

mod balance;
mod laggards;
mod rerouting;
mod restored;
mod stalls;
mod survey;
mod topics;

use crate::{
    caught_up::CaughtUp,
    members::{Liveness, Member},
    sealers::Sealers,
    term::{TICK, Term},
};
use balance::Assignment;
use baton_catalog::{Catalog, Op, Role, Table, TableOp};
use baton_log::{LogError, Stream};
use baton_types::{Format, NodeId, Offset, Partition, Start, TableId, TableSpec, shaping::Decoding};
use baton_wire::{
    AssignedPartition, AssignedTable, AssignmentChanges, Assignments, CallError, LogContents, ReleaseLogLater,
    WatchTails,
};
use futures::future::join_all;
use parking_lot::Mutex;
use rerouting::Reroutings;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use survey::{Survey, Surveyor};
use tokio::time::{Instant, sleep, timeout};
use topics::FoundTopic;

/// How often Kafka is asked whether a topic has gained partitions.
const DISCOVER_EVERY: Duration = Duration::from_secs(1);
/// The timeout of one such question, and of releasing a dropped table's log.
const DISCOVER_TIMEOUT: Duration = Duration::from_secs(5);
/// How often the log of a dropped table is released again.
const RELEASE_EVERY: Duration = Duration::from_secs(60);
/// The built-in log is searched for unknown tables this many times in each `release_after`.
const LISTINGS_PER_DELAY: u32 = 8;
/// The longest pause between two of those searches. Each term begins with one, and one that fails is repeated soon.
const LONGEST_LISTING_PAUSE: Duration = Duration::from_secs(15);
/// How long an ingester's request for its assignments is kept if nothing changes. It is well below the request's timeout.
const LONG_POLL: Duration = Duration::from_secs(1);
/// The most assignments in one commit, which keeps the commit small. The rest follow at once.
const CHANGES_AT_ONCE: usize = 4_096;

/// Keeps each partition with a leader and a follower. `survey` and `balance` decide; this only listens and commits.
pub(crate) async fn assign(term: Arc<Term>, caught_up: Arc<CaughtUp>) {
    let mut surveyor = Surveyor::new(term.catalog(), Instant::now());
    loop {
        let catalog = term.catalog();
        let mut ingesters = term.members(Role::Ingester);
        let heartbeat = |it: &Member| Some((it.id, term.members.lock().beat(&it.node.name)?.clone()));
        let heartbeats: Vec<_> = ingesters.iter().filter_map(heartbeat).collect();
        let heartbeats = heartbeats.iter().map(|(id, heartbeat)| (*id, &**heartbeat));
        let Survey { assignments, mut up_to_date } =
            surveyor.survey(&catalog, &mut ingesters, heartbeats, Instant::now());
        let changes = balance::changes(&assignments, &ingesters);
        // An ingester that has lost its partitions by being away holds all of none. It has yet to get those that it is due.
        let is_up = |id: &NodeId| ingesters.iter().any(|it| it.id == *id && it.liveness == Liveness::Up);
        let is_named = |id: &NodeId| changes.iter().any(|it| [it.leader, it.follower].contains(&Some(*id)));
        up_to_date.retain(|id, _| is_up(id) && !is_named(id));
        caught_up.add(up_to_date);

        let ops: Vec<_> = changes
            .into_iter()
            .take(CHANGES_AT_ONCE)
            .map(|Assignment { table, partition, leader, follower, .. }| {
                tracing::debug!(%table, %partition, ?leader, ?follower, "assigning a partition");
                Op::Table(table, TableOp::Assign { partition, leader, follower })
            })
            .collect();
        if ops.is_empty() {
            sleep(TICK).await;
        } else {
            metrics::counter!("baton_partition_assignments_total").increment(ops.len() as u64);
            _ = term.committer.commit(ops).await;
        }
    }
}

/// Gives tables the partitions that their Kafka topics have gained.
pub(crate) async fn discover(term: Arc<Term>) {
    let mut reroutings = Reroutings::default();
    loop {
        let catalog = term.catalog();
        term.problems.lock().retain(|(table, _), _| catalog.tables.contains_key(table));
        let on_kafka = catalog.tables.values().filter(|table| table.spec.source.kafka.is_some());
        join_all(on_kafka.map(|table| recount(&term, table))).await;
        reroutings.advance(&term).await;
        sleep(DISCOVER_EVERY).await;
    }
}

/// Gives the table a partition for each that its topics have gained.
async fn recount(term: &Term, table: &Table) {
    let mut problem = None;
    for found in join_all(table.spec.topics().iter().map(|topic| find_topic(term, table, topic))).await {
        // New partitions are numbered after those of the topic before, so each topic goes by the newest catalog.
        let catalog = term.catalog();
        let Some(now) = catalog.tables.get(&table.id).filter(|now| now.declared_at == table.declared_at) else {
            return;
        };
        let failure = match found.map(|found| (found.changes(now), found)) {
            Ok((ops, _)) if ops.is_empty() => None,
            Ok((mut ops, found)) => match restored::delay(term, now, &found).await {
                Ok(delay) => {
                    ops.extend(delay);
                    term.commit(table.id, ops).await.err().map(|error| error.to_string())
                }
                Err(why) => Some(why),
            },
            Err(why) => Some(format!("cannot learn the topic's partitions: {why}")),
        };
        problem = problem.or(failure);
    }
    term.report(table.id, "source", problem);
    restored::end_delay(term, table).await;
}

async fn find_topic<'a>(term: &Term, table: &Table, name: &'a str) -> Result<FoundTopic<'a>, LogError> {
    let stream = Stream::of_topic(&table.spec, name);
    let described = timeout(DISCOVER_TIMEOUT, term.log.describe(&stream)).await;
    let (log, partitions) = described.map_err(|_| LogError::Unavailable("Kafka does not answer".into()))??;
    let mut found = FoundTopic { name, log, partitions, starts: None };
    if found.needs_starts(table) {
        let starts = timeout(DISCOVER_TIMEOUT, term.log.offsets_at(&stream, Start::Earliest)).await;
        found.starts = starts.ok().and_then(Result::ok);
    }
    Ok(found)
}

/// Tells the built-in log to delete the events of dropped tables, since no ingester is left to do so. The log forgets
/// releases when it starts again, so they are repeated. A mistaken drop is undone by a restore, which needs those events, so
/// they stay for `release_after`. [`reconcile_log`] has the log itself keep that time, in case leaders change more often.
pub(crate) async fn release_dropped(term: Arc<Term>) {
    let mut due = BTreeMap::<TableId, Instant>::new();
    loop {
        let dropped = term.catalog().dropped_logs.clone();
        due.retain(|table, _| dropped.contains_key(table));
        for (table, partitions) in dropped {
            let due = due.entry(table).or_insert_with(|| Instant::now() + term.config.release_after);
            if *due <= Instant::now() {
                let stream = Stream::Builtin(table);
                let all = (0..partitions).map(|it| term.log.release(&stream, Partition(it), Offset(u64::MAX), None));
                _ = timeout(DISCOVER_TIMEOUT, join_all(all)).await;
                *due = Instant::now() + RELEASE_EVERY;
            }
        }
        sleep(DISCOVER_EVERY).await;
    }
}

/// Has the built-in log delete the events of tables that the catalog does not know, as after a restore. They stay for
/// `release_after`, like all events that only another backup could need. Known tables get back the partitions that they
/// have lost in this way.
pub(crate) async fn reconcile_log(term: Arc<Term>) {
    let pause = (term.config.release_after / LISTINGS_PER_DELAY).clamp(DISCOVER_EVERY, LONGEST_LISTING_PAUSE);
    let mut reported = BTreeSet::new();
    loop {
        sleep(if reconcile_log_once(&term, &mut reported).await { pause } else { DISCOVER_EVERY }).await;
    }
}

/// Returns whether the log could be listed, and every table got its partitions back. `reported` are the unknown tables
/// that this term has logged.
async fn reconcile_log_once(term: &Term, reported: &mut BTreeSet<TableId>) -> bool {
    let Ok(LogContents { log: expected, mut ends, partitions }) = term.log.builtin_contents().await else {
        return false;
    };
    let (catalog, delay) = (term.catalog(), term.config.release_after);
    let regained =
        partitions.into_iter().filter_map(|(id, count)| Some((id, regain(catalog.tables.get(&id)?, count)?)));
    let commits = join_all(regained.map(|(table, ops)| term.commit(table, ops))).await;
    ends.retain(|(table, ..)| !catalog.tables.contains_key(table));
    if !ends.is_empty() {
        // Another leader may have created a table. A head that is read after the listing has each one that took an append.
        let Ok(head) = term.replica.head().await else { return false };
        ends.retain(|(table, ..)| !head.tables.contains_key(table));
        for (id, ..) in ends.iter().filter(|(id, ..)| !head.dropped_logs.contains_key(id) && reported.insert(*id)) {
            let own = ends.iter().filter(|(table, ..)| table == id);
            let ends = own.map(|(_, partition, end)| format!("{partition}:{end}")).collect::<Vec<_>>().join(",");
            // This is all that is left of a table that has no line in `change_log`, since an earlier release created it.
            let is_old = head.format < Format::V0_4_1;
            let identity = baton_catalog::TableIdentity { id: *id, secret: term.env.random(), is_old };
            tracing::warn!(%identity, %ends, "the built-in log has events of a table that the catalog lacks");
        }
        let release = |(table, partition, before)| ReleaseLogLater { table, partition, before, expected, delay };
        join_all(ends.into_iter().map(|end| term.log.release_later(release(end)))).await;
    }
    commits.iter().all(Result::is_ok)
}

/// The updates that give a table the `count` partitions that the built-in log has for it, if it has fewer.
fn regain(table: &Table, count: u32) -> Option<Vec<TableOp>> {
    table.spec.source.builtin_partitions().filter(|_| table.tails.len() < count as usize)?;
    let mut spec = TableSpec::clone(&table.spec);
    spec.source.partitions = Some(count);
    let update = |spec: TableSpec| TableOp::UpdateIfUnchanged { spec: spec.into(), declared_at: table.declared_at };
    if spec.routing_columns() == spec.id_columns() {
        return Some(vec![update(spec)]);
    }
    // The ids of exploded elements cannot follow their records, so this goes the way by which the table first got the partitions.
    Some(vec![update(TableSpec { dedupe: None, ..spec.clone() }), TableOp::Update(spec.into())])
}

/// See [`baton_wire::ListLeaders`].
pub(crate) fn leaders(catalog: &Catalog, table: TableId) -> (u32, Vec<String>) {
    let tails = catalog.tables.get(&table).map_or(&[][..], |table| &table.tails);
    let leaders: BTreeSet<_> = tails.iter().filter_map(|tail| tail.leader).collect();
    (tails.len() as u32, leaders.iter().filter_map(|id| Some(catalog.nodes.get(id)?.address.clone())).collect())
}

/// What each ingester was told last, so that it is not woken by commits about other partitions.
#[derive(Default)]
pub(crate) struct Watchers(Mutex<BTreeMap<NodeId, Assignments>>);

/// The partitions that `node` leads or follows. A node that is not registered yet has none.
fn assignments(catalog: &Catalog, node: Option<NodeId>, sealers: &Sealers) -> Assignments {
    let tables = catalog.tables.values().filter_map(|table| {
        let own = table.partitions().filter(|(_, tail)| node.is_some() && [tail.leader, tail.follower].contains(&node));
        let assigned = own.map(|(partition, it)| AssignedPartition {
            partition,
            leads: it.leader == node,
            tail: it.clone(),
            sealers: sealers.of(table.id, partition, it.sealed),
        });
        let partitions: Vec<_> = assigned.collect();
        let checks_keys = table.spec.has_key() && table.spec.decoding >= Decoding::V0_4_1;
        (!partitions.is_empty()).then(|| AssignedTable {
            id: table.id,
            spec: table.physical.spec.clone(),
            layouts: table.physical.layouts.clone(),
            earlier_definitions: table.earlier_definitions.clone(),
            accepted_from: table.accepts_events_from(),
            partitions,
            slicing: crate::live::slicing(catalog, table),
            key_findings: table
                .spec
                .topics()
                .iter()
                .filter(|_| checks_keys)
                .map(|topic| table.key_findings_of(topic))
                .collect(),
        })
    });
    Assignments { version: catalog.version, tables: tables.collect() }
}

/// Whether two assignments have the very same tables and tails, whatever their versions. Pointers are compared, for speed.
fn says_the_same(one: &Assignments, other: &Assignments) -> bool {
    let identities = |assignments: &Assignments| -> Vec<_> {
        let of = |table: &AssignedTable, it: &AssignedPartition| {
            (table.id, Arc::as_ptr(&table.spec), table.accepted_from, it.partition, Arc::as_ptr(&it.tail))
        };
        assignments.tables.iter().flat_map(|table| table.partitions.iter().map(move |it| of(table, it))).collect()
    };
    identities(one) == identities(other)
        && one.tables.iter().zip(&other.tables).all(|(a, b)| a.key_findings == b.key_findings && a.slicing == b.slicing)
}

/// As [`watch`], but leaves out what the ingester has from the last reply, if it got that.
pub(crate) async fn watch_changes(
    term: &Term,
    watchers: &Watchers,
    request: WatchTails,
) -> Result<AssignmentChanges, CallError> {
    let told = term.catalog().node(&request.node).and_then(|(id, _)| watchers.0.lock().get(&id).cloned());
    let known = told.filter(|told| told.version == request.after).unwrap_or_default();
    Ok(watch(term, watchers, request).await?.changes_since(&known))
}

/// Answers an ingester's long poll, as soon as its assignments have changed or after [`LONG_POLL`].
pub(crate) async fn watch(
    term: &Term,
    watchers: &Watchers,
    WatchTails { node, after }: WatchTails,
) -> Result<Assignments, CallError> {
    let deadline = Instant::now() + LONG_POLL;
    loop {
        let catalog = term.catalog();
        let id = catalog.node(&node).map(|(id, _)| id);
        let now = assignments(&catalog, id, &term.members.lock().sealers);
        let is_known = |told: &Assignments| told.version == after && says_the_same(told, &now);
        let is_news = now.version > after && !id.is_some_and(|id| watchers.0.lock().get(&id).is_some_and(is_known));
        if is_news || Instant::now() >= deadline {
            if let Some(id) = id {
                watchers.0.lock().insert(id, now.clone());
            }
            return Ok(now);
        }
        term.during(term.wait_for_version_after(catalog.version, deadline - Instant::now())).await?;
    }
}

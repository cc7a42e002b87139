//! Tells each holder of live shards which ticks have been committed. Servers have no catalog, and those that hold no shard
//! hear nothing.

use crate::term::Term;
use baton_catalog::{Catalog, Table};
use baton_types::{
    NodeId, Version,
    live::{TickNumber, TickRange},
};
use baton_wire::{HeldShard, ListTicks, ListedTick, LiveTable};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

/// A holder gets a list this often even if nothing has changed, by which it is found out that it has started again.
const REPEAT_EVERY: Duration = Duration::from_secs(1);
/// The timeout of one list. Queries wait for it, so a lost one is soon repeated.
const LIST_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// Runs [`list_for`] for each server that holds a shard. Each has a task of its own, since a commit wakes them in a random order,
/// which the simulation can replay only between tasks.
pub(crate) async fn keep_listing(term: Arc<Term>) {
    let (mut busy, (end, mut ended)) = (BTreeSet::new(), mpsc::unbounded_channel());
    loop {
        let catalog = term.catalog();
        let holders =
            catalog.tables.values().filter_map(|table| table.live()).flat_map(|it| it.held()).flat_map(|(_, it)| it);
        for holder in holders.filter(|it| catalog.nodes.contains_key(&it.node) && busy.insert(it.node)) {
            let (its_term, server, end) = (term.clone(), holder.node, end.clone());
            term.spawn(async move { _ = end.send(list_for(&its_term, server).await) });
        }
        tokio::select! {
            biased;
            Some(done) = ended.recv() => {
                busy.remove(&done);
            }
            () = term.wait_for_version_after(catalog.version, Duration::MAX) => {}
        }
    }
}

/// Keeps one server informed. Returns it once it holds nothing, and has been sent a list that says so.
async fn list_for(term: &Term, server: NodeId) -> NodeId {
    let (mut told, mut repeat_at) = (Arc::<Catalog>::default(), Instant::now());
    let mut tables_told = 0;
    loop {
        let catalog = term.catalog();
        let list = list(&told, &catalog, server);
        let tables = list.tables.len() + list.unchanged.len();
        if list.tables.is_empty() && tables == tables_told && tables > 0 && Instant::now() < repeat_at {
            term.wait_for_version_after(catalog.version, repeat_at - Instant::now()).await;
            continue;
        }
        let reply = term.call(server, list, LIST_TIMEOUT).await;
        if tables == 0 || !catalog.nodes.contains_key(&server) {
            return server;
        }
        match reply {
            Ok(known) if known >= catalog.version => {
                (told, tables_told, repeat_at) = (catalog, tables, Instant::now() + REPEAT_EVERY);
            }
            Ok(_) if told.version > Version::default() => told = Arc::default(),
            _ => sleep(RETRY_PAUSE).await,
        }
    }
}

/// What a server that knows the version `told` must hear to know `now`.
fn list(told: &Catalog, now: &Catalog, server: NodeId) -> ListTicks {
    let (mut tables, mut unchanged) = (Vec::new(), Vec::new());
    for table in now.tables.values() {
        let (Some(live), shards) = (table.live(), held_by(table, server)) else { continue };
        let Some(since) = shards.iter().map(|it| it.since).min() else { continue };
        let has_same_shards = |was: &&Arc<Table>| {
            was.live().is_some_and(|it| it.sharding.id == live.sharding.id) && held_by(was, server) == shards
        };
        let (was, remembered) = (told.tables.get(&table.id).filter(has_same_shards), table.remembered_ticks());
        if was.is_some_and(|was| was.remembered_ticks() == remembered && Arc::ptr_eq(&was.physical, &table.physical)) {
            unchanged.push(table.id);
            continue;
        }
        let new: TickRange = was.map_or(TickNumber(0), |was| was.next_tick()).max(since)..remembered.end;
        let ticks = table.saved_ticks(&new).map(|(number, tick)| ListedTick {
            number,
            id: tick.id,
            spans: tick.spans.clone(),
            ingester: tick.ingester.and_then(|id| Some(now.nodes.get(&id)?.address.clone())),
            slices: shards.iter().map(|held| tick.slice(held.shard)).collect(),
        });
        let (ticks, spec) = (ticks.collect(), table.physical.spec.clone());
        tables.push(LiveTable { id: table.id, spec, sharding: live.sharding.id, shards, remembered, ticks });
    }
    ListTicks { after: told.version, version: now.version, tables, unchanged }
}

fn held_by(table: &Table, server: NodeId) -> Vec<HeldShard> {
    let shards = table.live().into_iter().flat_map(|live| live.held());
    let held = |(shard, holders): (_, &[baton_catalog::LiveHolder])| {
        Some(HeldShard { shard, since: holders.iter().find(|it| it.node == server)?.since })
    };
    shards.filter_map(held).collect()
}

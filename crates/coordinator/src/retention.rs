//! What the passing of time asks of the catalog: expiry, the end of rollback windows, tidying, and snapshots.

use crate::term::Term;
use baton_catalog::{Table, TableOp};
use baton_types::{EnvExt, Interval, Intervals, Millis, Version};
use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};

const PAUSE: Duration = Duration::from_millis(500);
const SNAPSHOT_PATIENCE: Duration = Duration::from_secs(120);
/// Each this many parts add `snapshot_every` commits between snapshots.
const PARTS_A_STEP: u64 = 500_000;
/// A snapshot is also due when replaying would touch this many parts, and a twentieth of all.
const REPLAY_PARTS: u64 = 20_000;

/// Whole chunks expire, and only when there is something in them, so that an idle table commits nothing.
pub(crate) fn expiry(table: &Table, now: Millis) -> Option<TableOp> {
    let horizon = now.saturating_sub(table.spec.retention?.0).max(Interval::ALL.from);
    let old = Interval::new(table.expired_before, horizon - horizon.rem_euclid(table.spec.chunk.0));
    let mut stretches = table.tails.iter().flat_map(|tail| &tail.stretches);
    let occupied = table.timeline.children(None, old).next().is_some()
        || stretches.any(|stretch| stretch.touches(&Intervals::from(old)));
    occupied.then_some(TableOp::Expire(old.to))
}

fn due(table: &Table, now: Option<Millis>, rollback_window: Duration) -> Vec<TableOp> {
    let mut ops = Vec::new();
    if let Some(now) = now {
        let restorable = table.masks.iter().filter(|mask| mask.is_restorable());
        let ripe = restorable.filter(|mask| now.saturating_sub(mask.at) >= rollback_window.as_millis() as Millis);
        ops.extend(ripe.map(|mask| TableOp::Finalise(mask.version)));
        ops.extend(expiry(table, now));
    }
    if table.is_untidy() {
        ops.push(TableOp::Tidy);
    }
    ops
}

pub(crate) async fn expire(term: Arc<Term>) {
    loop {
        let started = Instant::now();
        for table in term.catalog().tables.values() {
            let (looked_at, now, window) = (table.clone(), term.agreed_time(), term.config.rollback_window);
            let ops = term.env.compute(move || due(&looked_at, now, window)).await;
            // Not on the strength of a retention that has been changed meanwhile.
            let unchanged = term.catalog().tables.get(&table.id).is_some_and(|it| it.spec == table.spec);
            if unchanged && !ops.is_empty() {
                tracing::debug!(table = table.spec.name, ?ops, "upkeep");
                _ = term.commit(table.id, ops).await;
            }
        }
        sleep(PAUSE.max(4 * started.elapsed()).min(20 * PAUSE)).await;
    }
}

/// Harmless after the term has ended: a snapshot is of a committed version, and only what snapshots cover is trimmed.
pub(crate) async fn snapshot(term: Arc<Term>) {
    let mut last = term.replica.snapshots().await.ok().and_then(|mut it| it.pop()).unwrap_or(Version(0));
    loop {
        sleep(PAUSE).await;
        let (catalog, replay) = (term.catalog(), term.unsnapshotted.load(Ordering::Relaxed));
        let (version, parts) =
            (catalog.version, catalog.tables.values().map(|it| it.timeline.len() as u64).sum::<u64>());
        let commits = term.config.snapshot_every.max(1).saturating_mul(1 + parts / PARTS_A_STEP);
        // The first is made at once. It marks deep storage as this catalog's, so that no empty one can adopt it and
        // take all its files for garbage.
        if last > Version(0) && version.0.saturating_sub(last.0) < commits && replay < REPLAY_PARTS + parts / 20 {
            continue;
        }
        match timeout(SNAPSHOT_PATIENCE, term.replica.snapshot(catalog)).await {
            Ok(Ok(bytes)) => {
                last = version;
                term.unsnapshotted.fetch_sub(replay, Ordering::Relaxed);
                metrics::gauge!("baton_catalog_snapshot_bytes").set(bytes as f64);
            }
            failed => {
                tracing::warn!(%version, ?failed, "cannot store a snapshot of the catalog");
                sleep(10 * PAUSE).await;
            }
        }
    }
}

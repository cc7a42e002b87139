//! Loads a new file onto servers before the commit that adds it to the timeline. No rate limit applies to this.

use crate::{placement::SegmentKey, placer::Placer};
use baton_catalog::{Holders, TableOp};
use baton_types::{FileRef, NodeId, SegmentMeta, TableId};
use baton_wire::{CallError, Hold};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::time::{Instant, timeout_at};

/// How many servers may fail to load one file before it is committed with the copies that it has.
const SPARE_TRIES: usize = 3;
/// Once one server has the file, the others get this long, and as long again as the first took. Repair does the rest.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(2);
/// While no server has the file, one more is asked after this long, and after twice as long again, and so on. A server
/// whose disk hangs says nothing. The time for reading the file at [`USUAL_BYTES_PER_SECOND`] is added.
const HEDGE_AFTER: Duration = Duration::from_secs(3);
const USUAL_BYTES_PER_SECOND: u64 = 16 << 20;

/// A file that is in deep storage and not yet in the catalog.
#[derive(Clone)]
pub(crate) struct NewFile {
    pub file: SegmentMeta,
    /// The server whose job has written it. That may still have its bytes, and then loads it without reading deep storage.
    pub writer: Option<NodeId>,
}

impl NewFile {
    pub fn all(files: impl IntoIterator<Item = SegmentMeta>, writer: Option<NodeId>) -> Vec<Self> {
        files.into_iter().map(|file| Self { file, writer }).collect()
    }
}

/// The copies of a new file. Until this is dropped, their servers are not told to release them.
pub(crate) struct Copies {
    placer: Weak<Placer>,
    key: SegmentKey,
    bytes: u64,
    /// The servers that have been asked to load the file, each of which has a reservation.
    asked: Holders,
    /// The servers that have loaded it.
    holders: Holders,
}

impl Copies {
    /// Makes as many copies as the table asks for and the servers allow, and at least one.
    pub async fn make(placer: &Arc<Placer>, table: TableId, file: &SegmentMeta) -> Result<Self, CallError> {
        Self::make_in_place_of(placer, table, file, None, None).await
    }

    /// With the `former` holders of what the file replaces, one copy is made even if all servers are full.
    async fn make_in_place_of(
        placer: &Arc<Placer>,
        table: TableId,
        file: &SegmentMeta,
        writer: Option<NodeId>,
        former: Option<&[NodeId]>,
    ) -> Result<Self, CallError> {
        let reserve = |have: &[NodeId], tried: &[NodeId]| {
            let mut placement = placer.placement();
            let on_writer =
                writer.filter(|it| tried.is_empty() && placement.reserve_at_home(table, file, *it, Instant::now()));
            let with_room = on_writer.or_else(|| placement.reserve(table, file, have, tried, Instant::now()));
            with_room.or_else(|| placement.reserve_in_place_of(table, file, former.filter(|_| have.is_empty())?, tried))
        };
        let started = Instant::now();
        let mut copies = Self {
            placer: Arc::downgrade(placer),
            key: SegmentKey::of(table, file),
            bytes: file.file.bytes,
            asked: Holders::new(),
            holders: Holders::new(),
        };
        // A cold file is loaded too, and released after the commit: that checks what deep storage has of it.
        let wanted = placer.term.catalog().tables.get(&table).map_or(1, |table| table.copies_wanted(file).max(1));
        let mut loading = FuturesUnordered::new();
        // The servers that are loading the file, or have loaded it.
        let mut candidates = Holders::new();
        let mut deadline = started + time_limit(file.file.bytes);
        let mut failure = CallError::Failed("no server is up, or all are full".into());
        let reading_time = Duration::from_secs(file.file.bytes / USUAL_BYTES_PER_SECOND);
        let (mut hedges, mut patience) = (0, HEDGE_AFTER + reading_time);
        while copies.holders.len() < wanted {
            while candidates.len() < wanted + hedges
                && copies.asked.len() < wanted + SPARE_TRIES
                && let Some(server) = reserve(&candidates, &copies.asked)
            {
                copies.asked.push(server);
                candidates.push(server);
                loading.push(async move { (server, hold(placer, server, file.file).await) });
            }
            let hedge_at = Some(started + patience).filter(|at| copies.holders.is_empty() && *at < deadline);
            match timeout_at(hedge_at.unwrap_or(deadline), loading.next()).await {
                Ok(Some((server, Ok(())))) => {
                    copies.holders.push(server);
                    // The writer's time does not show how long it takes to read the file.
                    let unread = if Some(server) == writer { 2 * reading_time } else { Duration::ZERO };
                    deadline = deadline.min(Instant::now() + STRAGGLER_TIMEOUT + started.elapsed() + unread);
                }
                Ok(Some((server, Err(error)))) => {
                    candidates.retain(|it| *it != server);
                    failure = error;
                }
                Ok(None) => break,
                Err(_) if hedge_at.is_some() => (hedges, patience) = (hedges + 1, patience * 3),
                Err(_) => {
                    failure = CallError::Failed(format!("no server loaded {} in time", file.file.id));
                    break;
                }
            }
        }
        for late in candidates.iter().filter(|it| !copies.holders.contains(it)) {
            placer.placement().avoid(*late, Instant::now());
        }
        // The holders are listed in the order in which they were chosen, not that in which they finished.
        copies.holders = copies.asked.iter().copied().filter(|it| copies.holders.contains(it)).collect();
        if copies.holders.is_empty() {
            return Err(failure);
        }
        // Nobody may have read deep storage's copy yet. A server that is asked for a file that it holds checks that, and mends it.
        if let [only] = copies.holders[..]
            && Some(only) == writer
        {
            hold(placer, only, file.file).await?;
        }
        placer.copy_ahead(table, file, &copies.holders).await;
        Ok(copies)
    }

    /// The op that records these copies in the catalog.
    pub fn place(&self) -> TableOp {
        TableOp::Place { segment: self.key.id, holders: self.holders.clone() }
    }
}

impl Drop for Copies {
    fn drop(&mut self) {
        let Some(placer) = self.placer.upgrade().filter(|placer| !placer.term.is_over()) else { return };
        let mut placement = placer.placement();
        self.asked.iter().for_each(|server| placement.unreserve(self.key, self.bytes, *server, Instant::now()));
    }
}

/// The timeout for loading a file. It allows for a server that reads only a megabyte a second.
pub(crate) fn time_limit(bytes: u64) -> Duration {
    Duration::from_secs(20 + (bytes >> 20))
}

/// Has a server load a file. A server that fails is avoided for a while.
pub(crate) async fn hold(placer: &Placer, server: NodeId, file: FileRef) -> Result<(), CallError> {
    let term = &placer.term;
    let held = term
        .call(server, Hold { turn: placer.next_turn(), epoch: term.epoch, files: vec![file] }, time_limit(file.bytes))
        .await;
    if let Err(error) = &held {
        tracing::debug!(%server, file = %file.id, %error, "a server could not load a file");
        metrics::counter!("baton_failed_holds_total").increment(1);
        placer.placement().avoid(server, Instant::now());
    }
    held
}

/// Has `files` loaded, and then commits `ops` together with where they are. See [`Copies::make_in_place_of`] for `former`.
pub(crate) async fn load_and_commit(
    placer: &Arc<Placer>,
    table: TableId,
    files: &[NewFile],
    former: Option<&[NodeId]>,
    ops: Vec<TableOp>,
) -> Result<(), CallError> {
    let making = files.iter().map(|new| Copies::make_in_place_of(placer, table, &new.file, new.writer, former));
    let copies = futures::future::try_join_all(making).await?;
    placer.term.commit(table, ops.into_iter().chain(copies.iter().map(Copies::place)).collect()).await.map(drop)
}

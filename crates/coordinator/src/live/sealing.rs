//! Has the holders of a table's live shards seal its tails, and falls back on its ingesters. See journal/sealing-by-shard.md.
//!
//! ```text
//! shards seal ── fails ──► ingesters seal up to a new border ──► shards seal
//!                  └─ again and again ──► ingesters seal by their own rules for a while ─┘
//! ```
//!
//! The catalog checks every seal, so nothing here can change an answer.

use crate::{
    copies::{NewFile, load_and_commit},
    placer::Placer,
    term::Term,
};
use baton_catalog::{Catalog, LiveOp, Refusal, Role, ShardSeal, Table, TableOp};
use baton_types::{
    TableId,
    live::{LivePiece, ShardingId},
    scan::Precision,
};
use baton_wire::{CallError, Job, RunJob};
use futures::{StreamExt, TryFutureExt, future::try_join_all, stream::FuturesUnordered};
use metrics::{counter, histogram};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

/// How often a table is looked at. A deletion waits so long for the seals that let it be purged.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Shards seal so many times in each retention, so that holders still have the ticks when a seal is slow.
const SEALS_PER_RETENTION: u32 = 10;
/// Holders and ingesters get this share of the retention for their seals, and at least [`LEAST_PATIENCE`].
const PATIENCE_ONE_IN: u32 = 4;
const LEAST_PATIENCE: Duration = Duration::from_secs(5);
/// After so many failures in a row, ingesters are left to their own rules. A seal at each border would make small files.
const FAILURES_BEFORE_PAUSE: u32 = 3;
/// Each failure that follows on another halves the interval, at most so often, since holders or ingesters may lack memory.
const MAX_HALVINGS: u32 = 2;
/// A halved interval doubles again after each so many seals.
const SEALS_PER_DOUBLING: usize = 16;
/// The pause of [`FAILURES_BEFORE_PAUSE`] lasts one interval at first, and doubles at most so often.
const MAX_PAUSE_DOUBLINGS: u32 = 3;

/// Seals each table that has several shards.
pub(crate) async fn keep_sealing(placer: Arc<Placer>) {
    let (mut busy, mut running) = (BTreeSet::new(), FuturesUnordered::new());
    loop {
        for table in placer.term.catalog().tables.values().filter(|it| it.is_sealed_by_shard() && busy.insert(it.id)) {
            running.push(TableSealer { placer: &placer, term: &placer.term, id: table.id }.run());
        }
        tokio::select! {
            biased;
            Some(done) = running.next() => {
                busy.remove(&done);
            }
            () = sleep(POLL_INTERVAL) => {}
        }
    }
}

struct TableSealer<'a> {
    placer: &'a Arc<Placer>,
    term: &'a Term,
    id: TableId,
}

impl TableSealer<'_> {
    /// Returns the table once it has gone, or has only one shard.
    async fn run(self) -> TableId {
        let (mut failures, mut halvings, mut seals, mut border_at) = (0u32, 0u32, 0, Instant::now());
        let mut failed_with = None;
        while let Ok((_, table)) = self.table() {
            let interval = self.interval(&table);
            let Err(error) = self.seal_when_due(&mut border_at, interval / (1 << halvings), seals).await else {
                (failures, seals) = (0, seals + 1);
                halvings = halvings.saturating_sub(seals.is_multiple_of(SEALS_PER_DOUBLING).into());
                continue;
            };
            tracing::info!(table = %self.id, %error, "ingesters seal in place of the live shards");
            counter!("baton_shard_seals_total", "result" => "left to ingesters").increment(1);
            // New shards begin without a border, which says nothing of whether they can seal.
            if std::mem::replace(&mut failed_with, self.sharding()) != failed_with {
                (failures, halvings) = (0, 0);
            }
            halvings = MAX_HALVINGS.min(halvings + u32::from(failures > 0));
            failures += 1;
            if let Some(doublings) = failures.checked_sub(FAILURES_BEFORE_PAUSE) {
                self.order(LiveOp::SealFreely).await;
                sleep(interval * (1 << doublings.min(MAX_PAUSE_DOUBLINGS))).await;
            }
            border_at = Instant::now();
            self.seal_to_border().await;
        }
        self.id
    }

    /// Has the ingesters seal up to a border, and waits until they have, or have taken too long.
    async fn seal_to_border(&self) {
        let (began, mut ordered_at) = (Instant::now(), None);
        while let Ok((_, table)) = self.table() {
            // Ticks that were on their way when the shards changed have no slices, so the border must lie after them.
            let is_spoilt = |tick| tick < table.remembered_ticks().start && began.elapsed() < LEAST_PATIENCE;
            if ordered_at.is_none_or(is_spoilt) {
                ordered_at = Some(table.next_tick());
                self.order(LiveOp::SealToBorder).await;
            } else if !table.tails.iter().any(|tail| tail.is_being_sealed()) || began.elapsed() >= self.patience() {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn sharding(&self) -> Option<ShardingId> {
        self.table().ok().and_then(|(_, table)| Some(table.live()?.sharding.id))
    }

    fn table(&self) -> Result<(Arc<Catalog>, Arc<Table>), Refusal> {
        let catalog = self.term.catalog();
        let table = catalog.tables.get(&self.id).filter(|it| it.is_sealed_by_shard()).cloned();
        Ok((catalog, table.ok_or_else(|| Refusal::Stale("the table's live shards have changed".into()))?))
    }

    fn interval(&self, table: &Table) -> Duration {
        (self.term.config.live.retention / SEALS_PER_RETENTION).min(Duration::from_millis(table.spec.chunk.0 as u64))
    }

    fn patience(&self) -> Duration {
        (self.term.config.live.retention / PATIENCE_ONE_IN).max(LEAST_PATIENCE)
    }

    /// If the commit fails, the next seal does too, and gives the order again.
    async fn order(&self, order: fn(ShardingId) -> LiveOp) {
        if let Some(sharding) = self.sharding() {
            _ = self.term.commit(self.id, vec![TableOp::Live(order(sharding))]).await;
        }
    }

    /// Seals all ticks, once `interval` has passed since the last border. It fails as soon as the catalog would refuse that.
    async fn seal_when_due(&self, border_at: &mut Instant, interval: Duration, turn: usize) -> Result<(), CallError> {
        let (catalog, table) = loop {
            sleep(POLL_INTERVAL.min(interval)).await;
            let (catalog, table) = self.table()?;
            table.sealable_before(table.next_tick())?;
            if border_at.elapsed() >= interval && table.tails.iter().any(|tail| tail.cut < tail.saved) {
                break (catalog, table);
            }
        };
        *border_at = Instant::now();
        let until_refused = async {
            loop {
                sleep(POLL_INTERVAL).await;
                self.table()?.1.sealable_before(table.next_tick())?;
            }
        };
        let (seal, files) = tokio::select! {
            biased;
            written = self.write(&catalog, &table, turn) => written?,
            Err::<(), Refusal>(refusal) = until_refused => return Err(refusal.into()),
        };
        let commit = load_and_commit(self.placer, self.id, &files, None, vec![TableOp::SealShards(seal)]);
        timeout(self.patience(), commit).await.map_err(|_| too_slow())??;
        counter!("baton_shard_seals_total", "result" => "done").increment(1);
        histogram!("baton_shard_seal_seconds").record(border_at.elapsed());
        Ok(())
    }

    /// Has the files of all shards written to deep storage. Those of a seal that fails are left for the sweep for garbage.
    async fn write(
        &self,
        catalog: &Catalog,
        table: &Table,
        turn: usize,
    ) -> Result<(ShardSeal, Vec<NewFile>), CallError> {
        let rows = table.sealable_before(table.next_tick())?;
        let sharding = &table.live().expect("it has ticks to seal").sharding;
        let files = sharding.all().map(|shard| {
            let piece = rows.piece(shard).filter(|_| table.rows_of_shard(&rows.ticks, shard) > 0);
            async move {
                let Some(piece) = piece else { return Ok(Vec::new()) };
                self.write_shard(catalog, table, piece, turn).await
            }
        });
        let files = timeout(self.patience(), try_join_all(files)).await.map_err(|_| too_slow())??;
        let by_shard = files.iter().map(|of_shard| of_shard.iter().map(|new| new.file.clone()).collect()).collect();
        Ok((ShardSeal { sharding: sharding.id, ticks: rows.ticks, files: by_shard }, files.concat()))
    }

    /// The holders take turns. The next is asked too if one fails, or takes longer than a whole interval.
    async fn write_shard(
        &self,
        catalog: &Catalog,
        table: &Table,
        piece: LivePiece,
        turn: usize,
    ) -> Result<Vec<NewFile>, CallError> {
        let holders = table.live().into_iter().flat_map(|live| live.holders_of(piece.shard));
        let mut holders: Vec<_> = holders.filter(|it| it.since <= piece.ticks.start).map(|it| it.node).collect();
        let first = turn % holders.len().max(1);
        holders.rotate_left(first);
        let job = RunJob {
            limits: self.term.config.policy.fitted_to(&self.term.members(Role::Server)).file,
            memory_bytes: u64::MAX,
            read_at: catalog.version,
            spec: table.physical.spec.clone(),
            job: Job::SealShard(piece),
            samples: Vec::new(),
            filters: Default::default(),
            precision: Precision::of(catalog.format),
            division: table
                .live()
                .and_then(|it| it.sharding.division())
                .filter(|it| table.shard_key().as_ref() == Some(&it.key)),
        };
        let (mut untried, mut running) = (holders.into_iter(), FuturesUnordered::new());
        let mut failure = CallError::Failed("no holder has all ticks of a shard".into());
        loop {
            running.extend(
                untried.next().map(|holder| {
                    self.term.call(holder, job.clone(), self.patience()).map_ok(move |done| (holder, done))
                }),
            );
            match timeout(self.interval(table).max(LEAST_PATIENCE / 2), running.next()).await {
                Ok(Some(Ok((holder, done)))) => {
                    counter!("baton_job_cpu_milliseconds_total", "kind" => "seal")
                        .increment(done.cpu.as_millis() as u64);
                    counter!("baton_job_bytes_total", "kind" => "seal")
                        .increment(done.files.iter().map(|it| it.file.bytes).sum());
                    return Ok(NewFile::all(done.files, Some(holder)));
                }
                Ok(Some(Err(error))) => failure = error,
                Ok(None) => return Err(failure),
                Err(_) => {}
            }
        }
    }
}

fn too_slow() -> CallError {
    CallError::Failed("it has taken too long".into())
}

//! What a leader does for its partition's files of ids between checkpoints: it merges them, writes damaged ones again,
//! hands ids on to new partitions, and lets those of a quiet partition expire.

use super::{
    claims::Claims,
    gate,
    list::IdList,
    reader::{IdError, IdReader},
};
use crate::{
    config::Config, context::Context, held::WriteKind, pack::UnwrittenFile, partition::PartitionState, policy::Packing,
    save::Saver, source::LogSource,
};
use baton_catalog::{IdChange, IdFile, IdWindow, LogPartition, NewIds, SharedWindow, TableOp, Tail};
use baton_holder::FetchError;
use baton_log::{AppendOptions, LogError, RoutedRecords};
use baton_types::{EnvExt, Epoch, Millis, Offset, Partition, dedupe::EventId, shaping::Decoding};
use baton_wire::RoutedReply;
use std::{error::Error, sync::Arc, time::Duration};
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

/// How often each partition looks for work here.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// No merge makes a larger file, since it is fetched whole.
const MAX_FILE_BYTES: u64 = 16 << 20;
/// A merged file up to this size goes into a pack again, since a request would cost more than its bytes.
const MAX_REPACKED_BYTES: u64 = 128 << 10;
/// A file of this size is worth its request and its place in the list, so it is merged again only among [`MANY_FILES`].
const LARGE_FILE_BYTES: u64 = 1 << 20;
/// A file is deleted only when its newest id has expired, so no merge spans more than this share of the window.
const MERGES_PER_WINDOW: Millis = 4;
/// With more files than this, those of unlike size are merged too, since the list is sent with every tail.
const MANY_FILES: usize = 64;
/// All files are checked at most once in so many scrub intervals, since a file that cannot be repaired is found again and again.
const SCRUBS_PER_FULL_CHECK: u32 = 12;

type Failure = Box<dyn Error + Send + Sync>;

/// Keeps the files of ids of all the partitions that this node leads.
pub struct IdKeeper {
    pub context: Arc<Context>,
    pub source: Arc<LogSource>,
    pub saver: Arc<Saver>,
    pub reader: Arc<IdReader>,
    /// Lets one partition at a time check a file, so that the cost does not grow with their number.
    pub scrub_turns: Semaphore,
}

impl IdKeeper {
    /// Does whatever is due, until it is cancelled at the end of `epoch`. Any change of `dedupe` ends that.
    pub async fn run(&self, state: &PartitionState, epoch: Epoch) {
        if state.held.borrow().tail.ids.is_some() {
            tokio::join!(
                self.keep_merging(state, epoch),
                self.serve_heirs(state, epoch),
                self.scrub(state),
                self.check_after_losses(state),
                self.expire_when_quiet(state, epoch),
                self.keep_answering(state, epoch)
            );
        }
    }

    /// Keeps the partition able to answer the others during a rerouting. That begins and ends with an epoch.
    async fn keep_answering(&self, state: &PartitionState, epoch: Epoch) {
        *state.claims.lock() = Claims::default();
        loop {
            let (tail, spec) = (state.held.borrow().tail.clone(), state.held.borrow().spec.clone());
            let Some(SharedWindow { token: former, .. }) = tail.ids.as_ref().and_then(|it| it.shared) else { return };
            let needs_token = {
                let mut claims = state.claims.lock();
                claims.settle(tail.saved);
                former.is_none() || claims.token != former || claims.are_a_burden()
            };
            if needs_token {
                let token = self.context.env.random();
                *state.claims.lock() = Claims { token: Some(token), ..Claims::default() };
                let is_over = |now: &IdWindow| now.shared.is_none_or(|it| it.token != former);
                _ = self.commit(state, epoch, IdChange::Token { former, token }, is_over).await;
            }
            // Any other partition holds its ids in order to read.
            let is_idle = tail.stop.is_some()
                || tail.has_reached_hold()
                || !tail.log_partition(&spec, state.partition).is_read_by(&spec);
            if is_idle && let Err(error @ IdError::Lost(..)) = self.reader.hold(state, tail.ids.as_deref()).await {
                state.status.lock().note_lost_ids(error.to_string());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Only records move a partition's time, so the ids of one that gets none expire by measured time.
    async fn expire_when_quiet(&self, state: &PartitionState, epoch: Epoch) {
        while state.held.borrow().spec.decoding >= Decoding::V0_4_1 {
            let expirable =
                |tail: &Tail| tail.ids.as_ref().filter(|it| it.may_expire_whole()).map(|it| (tail.saved, it.within));
            let (saved, within) = state.until(|held| expirable(&held.tail)).await;
            // The log's time may lose a little at a restart, so this waits as long as the guide to erasure allows.
            let wait =
                Duration::from_millis((within + within / MERGES_PER_WINDOW) as u64) + self.context.config.pack_lifetime;
            let has_record = state.until(|held| (held.tail.saved != saved).then_some(()));
            if timeout(wait, has_record).await.is_err() && self.has_read_the_past(state, saved).await {
                _ = self.commit(state, epoch, IdChange::Expire { saved }, |now| !now.may_expire_whole()).await;
            }
        }
    }

    /// Whether every record that the partition may yet read after `saved` will be stamped from now on. That cannot be known of a topic
    /// that is read, since a producer may send a batch again with its first stamps at any time.
    async fn has_read_the_past(&self, state: &PartitionState, saved: Offset) -> bool {
        let (tail, spec) = (state.held.borrow().tail.clone(), state.held.borrow().spec.clone());
        let log = tail.log_partition(&spec, state.partition);
        if log != LogPartition::Builtin {
            return !log.is_read_by(&spec);
        }
        tail.stop.is_none() && self.settled_end(state, &tail).await == Some(tail.log_offset(saved))
    }

    /// Where the built-in log's partition ends after all appends that have been stamped, however long those wait for its disk.
    async fn settled_end(&self, state: &PartitionState, tail: &Tail) -> Option<Offset> {
        let options = AppendOptions { saved: tail.saved_in_log(), in_saved_run: true, ..AppendOptions::default() };
        match self.source.log.append(state.table, state.partition, options, &[]).await {
            // The log has started again, and has taken no append for the partition since.
            Err(LogError::NewRun(_)) => {
                let ends = self.source.log.builtin_contents().await.ok()?.ends;
                let end = ends.into_iter().find(|it| (it.0, it.1) == (state.table, state.partition));
                Some(end.map_or(tail.log_offset(tail.saved), |(.., end)| end))
            }
            empty => Some(empty.ok()?.end),
        }
    }

    async fn keep_merging(&self, state: &PartitionState, epoch: Epoch) {
        loop {
            sleep(POLL_INTERVAL).await;
            // This also makes a quiet partition give up memory that others need.
            let Some((_, window)) = self.reader.lock(state).await else { continue };
            let damaged = {
                let mut status = state.status.lock();
                status.damaged_ids.retain(|id| window.files.iter().any(|it| it.file.id == *id));
                window.files.chunks(1).find(|it| status.damaged_ids.contains(&it[0].file.id))
            };
            let due = || due_merge(&self.context.config, &window, self.context.env.now());
            if let Some((inputs, packing)) = damaged.map(|file| (file, Packing::Alone)).or_else(due)
                && let Err(why) = self.merge(state, epoch, &window, inputs, packing).await
            {
                tracing::warn!(table = %state.table, partition = %state.partition, why = why.to_string(), "ids not merged");
                sleep(self.context.config.scrub_interval).await;
            }
        }
    }

    async fn merge(
        &self,
        state: &PartitionState,
        epoch: Epoch,
        window: &IdWindow,
        inputs: &[IdFile],
        packing: Packing,
    ) -> Result<(), Failure> {
        let bytes: u64 = inputs.iter().map(|it| it.file.bytes).sum();
        let _until_saved = self.context.memory.budgets.id_merges.reserve(2 * bytes).await;
        let mut list = IdList::default();
        for file in inputs {
            list = self.add_from(state, window, file, list, |_| true).await?;
        }
        // Without any ids, the inputs have just expired.
        let Some(output) = self.store(state, list, packing).await else { return Ok(()) };
        let change = IdChange::Merge { inputs: inputs.iter().map(|it| it.file.id).collect(), output: output.file };
        self.commit(state, epoch, change, |now| now.files.iter().all(|it| it.file != inputs[0].file)).await
    }

    async fn serve_heirs(&self, state: &PartitionState, epoch: Epoch) {
        while let Some(heir) = window_of(state).and_then(|window| window.heirs.first().copied()) {
            if let Err(why) = self.bequeath(state, epoch, heir).await {
                tracing::warn!(table = %state.table, partition = %state.partition, why = why.to_string(), "ids not handed on");
                sleep(4 * POLL_INTERVAL).await;
            }
        }
    }

    /// Gives a new partition the ids that are routed to it, once none of them can come to this partition any more.
    async fn bequeath(&self, state: &PartitionState, epoch: Epoch, heir: Partition) -> Result<(), Failure> {
        let partitions = heir.0 + 1;
        let end = self.end_routing_over_fewer(state, partitions).await?;
        let has_all = |tail: &Tail| {
            let is_due = tail.has_reached_hold() && tail.ids.iter().any(|it| it.heir_due_at_hold >= Some(heir));
            (is_due || tail.log_offset(tail.saved) >= end) && tail.ids.iter().all(|it| !it.awaits_ids)
        };
        let tail = state.until(|held| has_all(&held.tail).then(|| held.tail.clone())).await;
        let Some(window) = &tail.ids else { return Ok(()) };
        let _until_saved = self.context.memory.budgets.id_merges.reserve(3 * MAX_FILE_BYTES).await;
        let (routing, mut files, mut list) = (window.routing, Vec::new(), IdList::default());
        for file in &window.files {
            list = self
                .add_from(state, window, file, list, move |id| routing.partition_of(id, partitions) == heir)
                .await?;
            if list.count() * EventId::BYTES as u64 >= MAX_FILE_BYTES / 2 {
                files.extend(self.store(state, std::mem::take(&mut list), Packing::Alone).await);
            }
        }
        files.extend(self.store(state, list, Packing::Alone).await);
        self.commit(state, epoch, IdChange::Bequeath { heir, files }, |now| !now.heirs.contains(&heir)).await
    }

    /// Has the log refuse appends that are routed over fewer than so many partitions, and returns where this partition ends.
    async fn end_routing_over_fewer(&self, state: &PartitionState, partitions: u32) -> Result<Offset, Failure> {
        let saved = state.held.borrow().tail.saved_in_log();
        let parts = vec![RoutedRecords { partition: state.partition, saved, records: Vec::new() }];
        match self.source.log.append_routed(state.table, partitions, AppendOptions::default(), parts).await? {
            RoutedReply::Appended { ranges, .. } if ranges.len() == 1 => Ok(ranges[0].1.end),
            other => Err(format!("the log has replied {other:?}").into()),
        }
    }

    /// Adds the `wanted` ids of one of the window's files to `list`.
    async fn add_from(
        &self,
        state: &PartitionState,
        window: &IdWindow,
        file: &IdFile,
        mut list: IdList,
        wanted: impl Fn(EventId) -> bool + Send + 'static,
    ) -> Result<IdList, Failure> {
        let read = self.reader.read(state, window.key, file).await?;
        let add = move || {
            list.extend(read.iter().filter(|(id, _)| wanted(*id)));
            list
        };
        Ok(self.context.env.compute(add).await)
    }

    /// Writes a file, unless the list is empty.
    async fn store(&self, state: &PartitionState, list: IdList, packing: Packing) -> Option<NewIds> {
        let (new, bytes) = self.context.env.compute(move || gate::encode(&list)).await?;
        let unwritten = UnwrittenFile { bytes, checksum: new.file.checksum };
        let file = self.saver.store(state, WriteKind::Merge, packing, unwritten).await;
        state.status.lock().note_saving(WriteKind::Merge, None);
        Some(NewIds { file, ..new })
    }

    async fn commit(
        &self,
        state: &PartitionState,
        epoch: Epoch,
        change: IdChange,
        is_over: impl Fn(&IdWindow) -> bool,
    ) -> Result<(), Failure> {
        let op = TableOp::ChangeIds { partition: state.partition, epoch, change };
        let has_moved_on = |tail: &Tail| tail.ids.as_deref().is_none_or(&is_over);
        self.saver.commit(state, op, has_moved_on).await.map_or(Ok(()), |refusal| Err(refusal.into()))
    }

    /// Checks all the files whenever this node has found any file lost, since only its memory may still have their ids.
    async fn check_after_losses(&self, state: &PartitionState) {
        let mut losses = self.reader.repairer.losses.subscribe();
        while losses.changed().await.is_ok() {
            for file in window_of(state).map(|window| window.files).unwrap_or_default() {
                let _memory = self.context.memory.budgets.id_files.reserve(2 * file.file.bytes).await;
                _ = self.reader.fetch(state, &file).await;
            }
            sleep(SCRUBS_PER_FULL_CHECK * self.context.config.scrub_interval).await;
        }
    }

    /// Checks the files in deep storage in turn, so that damage is found while this node can still mend it.
    async fn scrub(&self, state: &PartitionState) {
        let mut checked_before = 0;
        loop {
            state.until(|held| held.tail.ids.as_ref()?.files.first().map(drop)).await;
            let _turn = self.scrub_turns.acquire().await;
            sleep(self.context.config.scrub_interval).await;
            let Some(window) = window_of(state) else { return };
            if let Some(file) = window.files.iter().find(|it| it.numbers.end > checked_before).or(window.files.first())
            {
                if let Err(FetchError::Damaged(_)) = self.reader.fetch(state, file).await {
                    self.reader.repairer.losses.send_replace(());
                }
                checked_before = file.numbers.end;
            }
        }
    }
}

fn window_of(state: &PartitionState) -> Option<Box<IdWindow>> {
    state.held.borrow().tail.ids.clone()
}

/// The files that should become one: those that have kept a pack for too long, or else enough of like size.
fn due_merge<'a>(config: &Config, window: &'a IdWindow, now: Millis) -> Option<(&'a [IdFile], Packing)> {
    let bytes = |files: &[IdFile]| files.iter().map(|it| it.file.bytes).sum::<u64>();
    let fitting =
        |run: &'a [IdFile]| &run[..1 + (2..=run.len()).take_while(|it| bytes(&run[..*it]) <= MAX_FILE_BYTES).count()];
    let is_packed = |it: &IdFile| it.file.packed.is_some();
    let is_overdue = |it: &IdFile| is_packed(it) && u128::from(now.abs_diff(it.at)) >= config.pack_lifetime.as_millis();
    if let Some(run) =
        window.files.chunk_by(|one, next| is_packed(one) == is_packed(next)).find(|it| is_overdue(&it[0]))
    {
        return Some((fitting(run), Packing::Alone));
    }
    let fan_in = config.merged_checkpoints.max(2);
    let level = |it: &IdFile| it.checkpoints.ilog(fan_in as u64);
    let runs = window.files.chunk_by(|one, next| level(one) == level(next));
    let longest = window.within / MERGES_PER_WINDOW;
    // If producers' clocks disagree, every file spans more than that, and files must be merged all the same.
    let start = |it: &IdFile| if it.newest - it.oldest > longest { it.newest } else { it.oldest };
    let is_short = |run: &[IdFile]| match run[run.len() - 1].saved {
        Some(saved) => saved.last - run[0].saved.unwrap_or_default().first <= longest,
        None => run.iter().all(|it| it.newest - start(&run[0]) <= longest),
    };
    let is_large = |it: &IdFile| it.checkpoints > 1 && it.file.bytes >= LARGE_FILE_BYTES;
    let is_worth_it = |run: &[IdFile]| window.files.len() > MANY_FILES || !run.iter().any(is_large);
    let may_merge = |run: &&[IdFile]| run.len() > 1 && is_short(run) && is_worth_it(run);
    // Uneven traffic mixes the levels. No file is then written again unless that at least doubles it.
    let mixed = || {
        let runs = window.files.windows(fan_in).take(window.files.len().saturating_sub(MANY_FILES)).map(fitting);
        runs.filter(may_merge).find(|run| run.iter().all(|it| 2 * it.file.bytes <= bytes(run)))
    };
    let inputs = runs.flat_map(|run| run.windows(fan_in)).map(fitting).find(may_merge).or_else(mixed)?;
    let is_thin = bytes(inputs) <= MAX_REPACKED_BYTES && inputs.iter().all(is_packed);
    Some((inputs, if is_thin { Packing::WithNextIds } else { Packing::Alone }))
}

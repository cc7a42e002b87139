//! Reads a partition's files of ids: all that fit in memory when a node begins to lead it, and the spilled ones for each
//! checkpoint. No event is saved while an id that it could repeat is out of reach.

use super::{
    claims::{Claim, Standing},
    compare::IdComparer,
    gate::{Deduplicator, LockedIds},
    list::IdList,
    queue::{ANY_TIME, IdQueue},
    times::{Reach, RecordTimes},
    window::{BYTES_PER_ID, HeldIds},
};
use crate::{
    config::RETRY_PAUSE,
    context::Context,
    memory::IdCharge,
    partition::PartitionState,
    repair::{RepairError, Repairer},
    save::noting_delay,
};
use baton_catalog::{IdFile, IdWindow};
use baton_holder::FetchError;
use baton_log::Fetched;
use baton_types::{
    EnvExt, Reservation,
    dedupe::{EventId, IdKey},
};
use baton_wire::Ingestion;
use futures::{StreamExt, stream};
use std::{collections::VecDeque, sync::Arc};
use tokio::{
    sync::OwnedMutexGuard,
    time::{Instant, sleep},
};
use xxhash_rust::xxh3::xxh3_64;

/// How many files one partition fetches at a time, to hide the latency of deep storage.
const FETCHES_AT_ONCE: usize = 16;

/// Why a partition's ids cannot be had.
#[derive(Debug, thiserror::Error)]
pub enum IdError {
    #[error(
        "it cannot tell which events are repeats, since {0}, and those ids cannot be rebuilt: {1}; restore the file, or \
         give its ids up by removing the table's dedupe and adding it again"
    )]
    Lost(String, RepairError),
    #[error("it must fetch its ids again")]
    Changed,
}

/// Reads the ids of all the partitions that this node leads.
pub struct IdReader {
    pub context: Arc<Context>,
    pub repairer: Arc<Repairer>,
    pub comparer: IdComparer,
}

impl IdReader {
    /// Makes the partition's ids in memory those of `window`, from which it is about to read on.
    pub async fn hold(&self, state: &PartitionState, window: Option<&IdWindow>) -> Result<(), IdError> {
        state.claims.lock().abandon_all();
        self.comparer.forget_leaders(state.table);
        let mut held = state.ids.lock().await;
        if held
            .as_mut()
            .zip(window)
            .is_some_and(|(held, window)| held.rewind_to(window) && !held.has_spilled_needlessly(window))
        {
            return Ok(());
        }
        *held = None;
        let Some(window) = window else { return Ok(()) };
        let mut charge = IdCharge::new(self.context.memory.ids.clone());
        let (end, kept_from, free_bytes) = (window.end.ids, window.kept_from, charge.free_bytes());
        let bytes_from = |file: &IdFile| (end - file.numbers.start) * BYTES_PER_ID;
        let (spilled, fitting) = window.files.split_at(window.files.partition_point(|it| bytes_from(it) > free_bytes));
        charge.set(fitting.first().map_or(0, bytes_from));
        let add = move |queue: &mut IdQueue, list: &IdList| {
            let is_first = queue.count() == 0;
            let kept = list.iter().skip_while(|(_, time)| is_first && *time < kept_from);
            kept.for_each(|(id, time)| queue.push_unindexed(id, time));
        };
        let mut queue = self.fold(state, window.key, fitting, IdQueue::default(), add).await?;
        let indexed = self.context.env.compute(move || {
            queue.finish_at(end);
            queue
        });
        *held = Some(HeldIds::new(window, indexed.await, spilled.last().map_or(0, |it| it.numbers.end), charge));
        state.status.lock().lost_ids = None;
        Ok(())
    }

    /// Locks the partition's ids, if they follow on from the newest window that has been committed.
    pub async fn lock(&self, state: &PartitionState) -> Option<(LockedIds, Box<IdWindow>)> {
        let mut held = OwnedMutexGuard::try_map(state.ids.clone().lock_owned().await, Option::as_mut).ok()?;
        let window = state.held.borrow().tail.ids.clone()?;
        held.follow(&window).then_some((held, window))
    }

    /// The gate for a checkpoint of the `fetches`, whose records have these `times`. `their_ids` is called only
    /// if some of the window is spilled, or during a rerouting.
    pub async fn deduplicator<F: Future<Output = Vec<EventId>>>(
        &self,
        state: &PartitionState,
        times: RecordTimes,
        fetches: &VecDeque<Fetched>,
        their_ids: impl Fn(IdKey) -> F,
    ) -> Result<Deduplicator, IdError> {
        let shared_key = state.held.borrow().tail.ids.as_ref().and_then(|window| window.shared.and(Some(window.key)));
        let mut elsewhere = None;
        if let Some(key) = shared_key {
            let (start, rank) =
                (fetches[0].offsets.start, state.claims.lock().next_rank(self.context.env.now(), state.partition));
            let claim = Claim { start, ids: their_ids(key).await.into(), rank, standing: Standing::Asking };
            // A partition with outdated ids answers no others, so two such would wait for each other for ever.
            let is_outdated = async {
                while self.lock(state).await.is_some() {
                    sleep(RETRY_PAUSE).await;
                }
            };
            elsewhere = tokio::select! {
                biased;
                () = is_outdated => return Err(IdError::Changed),
                stored = self.comparer.compare(state, claim) => Some(stored),
            };
        }
        let locked = self.lock(state).await.filter(|(held, window)| !held.has_spilled_needlessly(window));
        let (held, window) = locked.ok_or(IdError::Changed)?;
        let spilled = Reach::new(&window, &times).files_for(&times, held.spilled_files(&window));
        let mut found = IdQueue::default();
        if !spilled.is_empty() {
            state.status.lock().spilled_at = Some(Instant::now());
            let ids = their_ids(window.key).await;
            let sought = self.context.env.compute(move || {
                let mut sought = IdQueue::default();
                ids.into_iter().for_each(|id| sought.push_unindexed(id, 0));
                sought.finish_at(sought.count());
                sought
            });
            let search = |(sought, found): &mut (IdQueue, IdQueue), list: &IdList| {
                list.iter().filter(|(id, _)| sought.has(*id, &ANY_TIME)).for_each(|(id, time)| found.push(id, time));
            };
            (_, found) = self.fold(state, window.key, &spilled, (sought.await, found), search).await?;
            metrics::counter!("baton_ingest_spilled_id_files_read_total").increment(spilled.len() as u64);
        }
        state.status.lock().lost_ids = None;
        Ok(Deduplicator::new(held, found, elsewhere, &window, times, fetches))
    }

    /// Fetches the files, and gives each to `add` in their order, off the network's threads.
    pub(super) async fn fold<T: Send + 'static>(
        &self,
        state: &PartitionState,
        key: IdKey,
        files: &[IdFile],
        mut result: T,
        add: impl Fn(&mut T, &IdList) + Copy + Send + 'static,
    ) -> Result<T, IdError> {
        let reads: Vec<_> = files.iter().map(|file| self.valid_ids(state, key, file)).collect();
        let mut reads = stream::iter(reads).buffered(FETCHES_AT_ONCE);
        while let Some(read) = reads.next().await {
            let (list, _memory) = read?;
            // Another leader would have to begin again, so this must not look like a fault as long as files arrive.
            state.status.lock().reading = Some(Ingestion::Full("it is fetching the ids of its dedupe window".into()));
            let added = self.context.env.compute(move || {
                add(&mut result, &list);
                result
            });
            result = added.await;
        }
        Ok(result)
    }

    /// The ids of one of the files under this key, from wherever they are cheapest to get.
    pub async fn read(&self, state: &PartitionState, key: IdKey, file: &IdFile) -> Result<IdList, IdError> {
        if let Some((held, _)) = self.lock(state).await.filter(|(_, window)| window.key == key)
            && let wanted = file.clone()
            && let Some(list) = self.context.env.compute(move || held.copy_of(&wanted)).await
        {
            return Ok(list);
        }
        Ok(self.valid_ids(state, key, file).await?.0)
    }

    /// A file's ids, with blanks for those that were given up.
    async fn valid_ids(
        &self,
        state: &PartitionState,
        key: IdKey,
        file: &IdFile,
    ) -> Result<(IdList, Reservation), IdError> {
        let (mut list, memory) = self.fetch_or_rebuild(state, key, file).await?;
        let tail = state.held.borrow().tail.clone();
        tail.ids.iter().flat_map(|window| &window.given_up).for_each(|numbers| list.blank(numbers, file.numbers.end));
        Ok((list, memory))
    }

    async fn fetch_or_rebuild(
        &self,
        state: &PartitionState,
        key: IdKey,
        file: &IdFile,
    ) -> Result<(IdList, Reservation), IdError> {
        let memory = self.context.memory.budgets.id_files.reserve(2 * file.file.bytes).await;
        let note_delay = || state.status.lock().cannot_read("deep storage is slow to give its ids".into());
        let damage = loop {
            match noting_delay(self.fetch(state, file), note_delay).await {
                Ok(list) => return Ok((list, memory)),
                Err(FetchError::Damaged(damage)) => break damage,
                // Giving up would lose all the files that have been read so far.
                Err(FetchError::Unavailable(why)) => {
                    state.status.lock().cannot_read(format!("its ids cannot be fetched: {why}"))
                }
            }
            sleep(RETRY_PAUSE).await;
        };
        let is_listed =
            || state.held.borrow().tail.ids.iter().any(|window| window.files.iter().any(|it| it.file == file.file));
        let rebuilt = self.repairer.rebuild_ids(state, key, file).await;
        let list = rebuilt.map_err(|why| if is_listed() { IdError::Lost(damage, why) } else { IdError::Changed })?;
        Ok((list, memory))
    }

    /// Fetches a file from deep storage. If it is damaged there, that is noted, so that it is written again.
    pub async fn fetch(&self, state: &PartitionState, &IdFile { file, .. }: &IdFile) -> Result<IdList, FetchError> {
        let fetched = async {
            let bytes = match file.packed {
                Some(_) => self.context.deep.fetch_unchecked(file).await?,
                None => self.context.deep.fetch_range(file.id, 0..file.bytes).await?,
            };
            let decode = move || IdList::decode(&bytes).filter(|_| xxh3_64(&bytes) == file.checksum);
            let damaged = || FetchError::Damaged(format!("{} fails its checksum", file.object().path()));
            self.context.env.compute(decode).await.ok_or_else(damaged)
        };
        let fetched = fetched.await;
        if matches!(fetched, Err(FetchError::Damaged(_))) {
            state.status.lock().damaged_ids.insert(file.id);
        }
        fetched
    }
}

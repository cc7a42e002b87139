//! A server's or ingester's share of a large group-by, which is shuffled between nodes.
//!
//! A scan leaves its groups here as *runs*, which are split into partitions by the hash of the key. The exchange keeps them
//! for as long as their query lasts, hands out their partitions, and merges the partitions that a broker assigns to this
//! node. It also encodes the reply to every scan.

use crate::{lookups::Lookups, refusal};
use baton_scan::{
    Held, Limits, Partial, Pool, Reduction,
    partitioned::{PARTITIONS, Runs, Slice},
};
use baton_types::{Env, EnvExt, scan::Grouping};
use baton_wire::{
    Call, CallError, FetchRuns, FetchedRuns, GetProgress, GetUptime, GetUsage, KeepLookup, KeepRuns, Produced, Reduce,
    Request, RunsId, SummariseKeys, Transport, TransportExt, answer,
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// Runs that no broker has asked to keep within this time are dropped. Nobody ever asks for those of a hedge that lost.
const UNCLAIMED_TIMEOUT: Duration = Duration::from_secs(1);
/// A reply to a fetch ends with the run that takes it past this many bytes.
const FETCH_BYTES: u64 = 1 << 20;
/// How many other nodes one reduction fetches from at a time.
const FETCHES_AT_ONCE: usize = 8;
/// The timeout of one fetch. It is only a backstop: the broker notices a silent node far sooner, and cancels the reduction.
const FETCH_TIMEOUT: Duration = Duration::from_secs(60);
/// A partial larger than this is encoded off the threads that answer requests, and counts in the pool's memory meanwhile.
const LARGE_BYTES: usize = 1 << 20;

/// Keeps this node's runs, and answers the requests that fetch or reduce them.
pub struct Exchange {
    pub(crate) env: Arc<dyn Env>,
    pub(crate) pool: Arc<Pool>,
    transport: Arc<dyn Transport>,
    kept: Mutex<BTreeMap<RunsId, Kept>>,
    pub(crate) lookups: Lookups,
    started: Instant,
}

struct Kept {
    runs: Runs,
    /// Whether a [`KeepRuns`] call has come. The runs are then dropped when that call ends.
    is_claimed: bool,
}

/// Drops the runs when the call that keeps them ends or is cancelled.
struct Claim<'a>(&'a Exchange, RunsId);

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let kept = self.0.kept.lock().remove(&self.1);
        if let Some(kept) = kept {
            // Giving gigabytes back to the system takes too long for a thread that answers requests.
            self.0.env.spawn_compute(false, Box::new(|| drop(kept)));
        }
    }
}

fn gone() -> CallError {
    CallError::Failed("a node no longer has its part of the query's groups".into())
}

/// A range of partitions from a request, or an error if it is empty or out of bounds.
pub(crate) fn checked(partitions: &Range<u16>) -> Result<Range<usize>, CallError> {
    let partitions = usize::from(partitions.start)..usize::from(partitions.end);
    if partitions.is_empty() || partitions.end > PARTITIONS {
        return Err(CallError::Failed(format!("there are no partitions {partitions:?}")));
    }
    Ok(partitions)
}

impl Exchange {
    pub fn new(env: Arc<dyn Env>, pool: Arc<Pool>, transport: Arc<dyn Transport>) -> Arc<Self> {
        let lookups = Lookups::new(&pool);
        Arc::new(Self { env, pool, lookups, transport, kept: Mutex::default(), started: Instant::now() })
    }

    /// Answers the requests of an exchange, and refuses all others.
    pub async fn handle(self: &Arc<Self>, request: Request) -> Result<Bytes, CallError> {
        match request {
            Request::KeepRuns(keep) => answer::<KeepRuns>(self.keep(keep).await?),
            Request::KeepLookup(table) => answer::<KeepLookup>(self.lookups.keep(&*self.env, &self.pool, table).await?),
            Request::FetchRuns(fetch) => self.hand_out(fetch).await,
            Request::Reduce(reduce) => self.reduce(reduce).await,
            Request::SummariseKeys(request) => answer::<SummariseKeys>(self.summarise(request).await?),
            Request::GetUsage(request) => answer::<GetUsage>(request.cpu_usage()),
            Request::GetUnreportedCpu(request) => answer::<baton_wire::GetUnreportedCpu>(request.reply()),
            Request::GetUptime(_) => answer::<GetUptime>(self.started.elapsed()),
            Request::GetProgress(GetProgress(query)) => answer::<GetProgress>(self.pool.progress(query).await),
            other => Err(other.misdirected()),
        }
    }

    /// Encodes the reply that `wrap` makes of a scan's result. A large reply counts in the pool's memory until it has been sent.
    pub(crate) async fn reply<C: Call>(
        self: &Arc<Self>,
        partial: Partial,
        grouping: Grouping,
        wrap: impl FnOnce(Produced) -> C::Reply + Send + 'static,
    ) -> Result<Bytes, CallError> {
        if matches!(grouping, Grouping::Partitioned { .. }) {
            return answer::<C>(wrap(self.offer(partial.into_runs())));
        }
        if matches!(grouping, Grouping::Split(_)) {
            return answer::<C>(wrap(self.offer_rows(partial.into_runs())));
        }
        let (heap_bytes, decoded_bytes) = (partial.heap_bytes(), partial.decoded_bytes());
        let encode = move || {
            let encoded = partial.encode();
            drop(partial);
            answer::<C>(wrap(Produced::Partial { encoded, decoded_bytes: decoded_bytes as u64 }))
        };
        if heap_bytes <= LARGE_BYTES {
            return encode();
        }
        // For a moment the partial, its encoding and the reply are all in memory.
        let held = self.pool.hold(heap_bytes + decoded_bytes);
        let _awaited = held.awaited();
        let (bytes, _held) = self.env.compute(move || (encode(), held)).await;
        Ok(self.unsent(bytes?))
    }

    /// Makes `bytes` count in the pool's memory until the transport drops them.
    fn unsent(&self, bytes: Bytes) -> Bytes {
        Bytes::from_owner(Unsent { _held: self.pool.hold(bytes.len()), bytes })
    }

    /// Keeps a scan's runs until a broker claims them or [`UNCLAIMED_TIMEOUT`] has passed, and describes them.
    fn offer(self: &Arc<Self>, runs: Runs) -> Produced {
        let id = RunsId(self.env.random());
        let (bytes, bytes_on_disk) = (runs.bytes(&(0..PARTITIONS)), runs.bytes_on_disk());
        if bytes > 0 {
            metrics::counter!("baton_scan_spilled_bytes_total").increment(bytes_on_disk);
            self.kept.lock().insert(id, Kept { runs, is_claimed: false });
            let this = self.clone();
            self.env.start(async move {
                sleep(UNCLAIMED_TIMEOUT).await;
                if this.kept.lock().get(&id).is_some_and(|kept| !kept.is_claimed) {
                    drop(Claim(&this, id));
                }
            });
        }
        Produced::Runs { id, bytes, bytes_on_disk }
    }

    /// As [`Self::offer`], for runs of rows.
    pub fn offer_rows(self: &Arc<Self>, runs: Runs) -> Produced {
        let partition_bytes = (0..PARTITIONS).map(|partition| runs.bytes(&(partition..partition + 1))).collect();
        match self.offer(runs) {
            Produced::Runs { id, bytes_on_disk, .. } => Produced::Rows { id, partition_bytes, bytes_on_disk },
            other => other,
        }
    }

    /// Keeps the runs for as long as this call lasts. The broker cancels it when the query ends.
    async fn keep(&self, KeepRuns { id, at_most }: KeepRuns) -> Result<(), CallError> {
        let was_claimed = self.kept.lock().get_mut(&id).map(|kept| std::mem::replace(&mut kept.is_claimed, true));
        // A repeat of the request must not end what the first one keeps.
        let _claim = if was_claimed.ok_or_else(gone)? { None } else { Some(Claim(self, id)) };
        sleep(at_most).await;
        Ok(())
    }

    /// The runs that this node keeps under `id`.
    pub fn runs(&self, id: RunsId) -> Result<Runs, CallError> {
        self.kept.lock().get(&id).map(|kept| kept.runs.clone()).ok_or_else(gone)
    }

    /// Replies with some partitions of as many runs as fit in [`FETCH_BYTES`], and with where to go on.
    async fn hand_out(&self, FetchRuns { id, partitions, first_run }: FetchRuns) -> Result<Bytes, CallError> {
        let (runs, partitions) = (self.runs(id)?, checked(&partitions)?);
        let read = move || {
            let mut slices = Vec::new();
            let mut bytes = 0;
            let mut run = first_run as usize;
            while run < runs.len() && bytes < FETCH_BYTES {
                let Slice { chunk_bytes, chunks } = runs.slice(run, &partitions).map_err(refusal)?;
                bytes += chunks.len() as u64;
                slices.push((chunk_bytes, chunks));
                run += 1;
            }
            answer::<FetchRuns>(FetchedRuns { slices, next_run: (run < runs.len()).then_some(run as u32) })
        };
        Ok(self.unsent(self.env.compute(read).await?))
    }

    pub(crate) async fn fetch_some(&self, address: &str, request: FetchRuns) -> Result<FetchedRuns, CallError> {
        // The broker must not take this for a failure to reach the node that it asked.
        self.transport.call(address, request, FETCH_TIMEOUT).await.map_err(|error| match error {
            CallError::Unreachable(why) => CallError::Failed(format!("it cannot fetch groups: {why}")),
            other => other,
        })
    }

    /// Copies another node's chunks of some partitions into this node's memory, or onto its disk.
    pub async fn fetch(&self, address: &str, id: RunsId, partitions: Range<u16>) -> Result<Runs, CallError> {
        let mut copier = self.pool.run_copier();
        let mut next_run = Some(0);
        while let Some(first_run) = next_run {
            let request = FetchRuns { id, partitions: partitions.clone(), first_run };
            let fetched = self.fetch_some(address, request).await?;
            let (first, slices) = (usize::from(partitions.start), fetched.slices);
            let copy = move || {
                for (chunk_bytes, chunks) in slices {
                    copier.copy(first, Slice { chunk_bytes, chunks })?;
                }
                Ok(copier)
            };
            copier = self.env.compute(copy).await.map_err(refusal)?;
            next_run = fetched.next_run;
        }
        Ok(copier.finish())
    }

    /// Fetches some partitions of the runs from every source, and merges their groups.
    async fn reduce(self: &Arc<Self>, request: Reduce) -> Result<Bytes, CallError> {
        let Reduce { query, groups, sources, partitions: asked, next, grouping, memory_bytes, priority, .. } = request;
        let partitions = checked(&asked)?;
        let get = |(address, id): (Option<String>, RunsId)| {
            let asked = asked.clone();
            async move {
                match address {
                    Some(address) => self.fetch(&address, id, asked).await,
                    None => self.runs(id),
                }
            }
        };
        let mut runs = Runs::default();
        let mut arriving = stream::iter(sources).map(get).buffered(FETCHES_AT_ONCE);
        while let Some(more) = arriving.try_next().await? {
            runs.append(&more);
        }
        tracing::debug!(%query, ?partitions, bytes = runs.bytes(&partitions), "reducing");
        let limits = Limits {
            grouping,
            priority,
            query: Some(query),
            ..Limits::of(usize::try_from(memory_bytes).unwrap_or(usize::MAX))
        };
        let _until_reduced = self.pool.scanning(query);
        let partial = self.pool.reduce(Reduction { groups, runs, partitions, next }, limits).await.map_err(refusal)?;
        self.reply::<Reduce>(partial, grouping, |produced| produced).await
    }
}

/// A reply that counts in the pool's memory until it is dropped.
struct Unsent {
    bytes: Bytes,
    _held: Held,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

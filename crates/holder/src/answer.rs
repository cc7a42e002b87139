//! Builds the reply to a scan request, from one or more rounds of scanning.

use crate::{Exchange, lookups::KeptLookup};
use baton_scan::{Held, Input, Limits, Partial, Pool, ScanError, Stats};
use baton_types::{Env, EnvExt, QueryId, scan::Scan};
use baton_wire::{CallError, FileReuse, RowsRead, RunScan, Scanned};
use bytes::Bytes;
use metrics::{Histogram, counter, histogram};
use std::sync::{Arc, LazyLock};
use tokio::time::Instant;

/// A request's time on this node, its CPU time, and by how much the first is more: it was queued, or waited for a disk.
static PHASES: LazyLock<[Histogram; 3]> =
    LazyLock::new(|| ["all", "cpu", "queued"].map(|phase| histogram!("baton_scan_phase_seconds", "phase" => phase)));

/// The answer to one [`RunScan`]. For each piece, the caller must either add all its rows, or add none and decline it.
pub struct ScanAnswer {
    query: QueryId,
    scan: Arc<Scan>,
    /// How many pieces the request has.
    asked: usize,
    limits: Limits,
    reuse: FileReuse,
    /// What the rounds so far have given. It counts in the pool's memory while the next ones wait or run.
    partial: Option<(Partial, Held)>,
    stats: Stats,
    declined: Vec<(u32, String)>,
    partners: Vec<baton_types::shuffle::PartnerFilter>,
    _lookups: Vec<Arc<KeptLookup>>,
    began: Instant,
}

impl ScanAnswer {
    /// Fails if the node lacks one of the scan's look-up tables.
    pub fn new(request: &RunScan, exchange: &Exchange) -> Result<Self, CallError> {
        let memory_bytes = usize::try_from(request.memory_bytes).unwrap_or(usize::MAX);
        let limits = Limits {
            memory_bytes,
            trial: request.trial,
            priority: request.priority,
            grouping: request.grouping,
            query: Some(request.query),
            nodes: request.other_nodes.saturating_add(1),
        };
        Ok(Self {
            query: request.query,
            scan: request.scan.clone(),
            asked: request.pieces.len(),
            limits,
            reuse: if request.partners.is_empty() { request.file_reuse } else { FileReuse::Never },
            partial: None,
            stats: Stats::default(),
            declined: Vec::new(),
            partners: request.partners.clone(),
            _lookups: exchange.lookups.of(&request.scan)?,
            began: Instant::now(),
        })
    }

    pub fn asked(&self) -> (&Scan, Limits) {
        (&self.scan, self.limits)
    }

    pub(crate) fn reuse(&self) -> FileReuse {
        self.reuse
    }

    /// Tells the broker that the piece at this position of the request is not in the answer, and why.
    pub fn decline(&mut self, position: usize, why: String) {
        tracing::debug!(query = %self.query, why, "declined a piece");
        counter!("baton_pieces_declined_total").increment(1);
        self.declined.push((position as u32, why));
    }

    /// Scans one round of inputs. The result counts only once it is given to [`Self::add`].
    pub async fn scan(&self, pool: &Pool, mut inputs: Vec<Input>) -> Result<(Partial, Stats), ScanError> {
        inputs.iter_mut().for_each(|input| input.partners.clone_from(&self.partners));
        let limits = self.partial.as_ref().map_or(self.limits, |(_, held)| pool.limits_beside(held, self.limits));
        let _until_scanned = pool.scanning(self.query);
        let scanned = pool.run(self.scan.clone(), inputs, limits).await;
        scanned.inspect_err(|error| tracing::debug!(query = %self.query, %error, "a scan failed"))
    }

    /// Adds a round's result. This fails if the rounds together need too much memory, and the answer must then be dropped.
    pub async fn add(&mut self, env: &dyn Env, pool: &Pool, scanned: (Partial, Stats)) -> Result<(), CallError> {
        let (mut partial, stats) = scanned;
        self.stats += stats;
        self.limits.priority = self.limits.priority.continued();
        if let Some((earlier, held)) = self.partial.take() {
            let bytes = partial.heap_bytes() + earlier.heap_bytes();
            let (pool, scan, limits) = (pool.clone(), self.scan.clone(), self.limits);
            let merge = move || {
                let _both = (held, pool.hold(partial.heap_bytes()));
                pool.merge_rounds(&scan, partial, earlier, limits)
            };
            partial = merging(env, bytes, merge).await?;
        }
        let held = pool.hold(partial.heap_bytes());
        self.partial = Some((partial, held));
        Ok(())
    }

    /// The encoded reply.
    pub async fn finish(self, exchange: &Arc<Exchange>) -> Result<Bytes, CallError> {
        let Self { query, scan, asked, limits, partial, stats, mut declined, began, .. } = self;
        let (took, cpu) = (began.elapsed(), stats.cpu);
        PHASES.iter().zip([took, cpu, took.saturating_sub(cpu)]).for_each(|(phase, time)| phase.record(time));
        let partial = partial.map_or_else(|| Partial::empty(&scan), |(partial, _)| partial);
        tracing::debug!(%query, pieces = asked, rows = stats.raw + stats.summarised, "scanned");
        declined.sort_by_key(|(position, _)| *position);
        let covered = (asked - declined.len()) as u32;
        let read = rows_read(stats);
        baton_types::cpu_usage::with_meter(|meter| meter.note_reported(cpu));
        let wrap = move |produced| Scanned { produced, covered, declined, read, vacant: Default::default() };
        exchange.reply::<RunScan>(partial, limits.grouping, wrap).await
    }
}

/// Runs a merge of partials that have so many bytes: here if that is quicker than handing them over.
pub(crate) async fn merging(
    env: &dyn Env,
    bytes: usize,
    merge: impl FnOnce() -> Result<Partial, ScanError> + Send + 'static,
) -> Result<Partial, CallError> {
    const LIGHT_BYTES: usize = 128 << 10;
    if bytes < LIGHT_BYTES { merge() } else { env.compute(merge).await }.map_err(refusal)
}

/// A scan's statistics in the form in which they are sent.
pub fn rows_read(Stats { raw, summarised, indexed, selected, cpu, .. }: Stats) -> RowsRead {
    RowsRead { raw, summarised, indexed, selected, cpu_us: cpu.as_micros() as u64 }
}

/// Converts a scan's error for the broker. Damaged data and a bad disk are this node's own problems, so the broker tries
/// another node. Any other error is the query's, and fails it.
///
/// Use this only for a scan whose inputs are known not to have changed under it.
pub fn refusal(error: ScanError) -> CallError {
    match error {
        ScanError::Corrupt { .. } | ScanError::Disk(_) => CallError::Failed(error.to_string()),
        ScanError::Panicked(message) => panic!("a scan {message}"),
        other => CallError::Query(other.into()),
    }
}

//! The reply to a scan, while it is put together.

use crate::Exchange;
use baton_scan::{Held, Input, Limits, Partial, Pool, ScanError, Stats};
use baton_types::{Env, EnvExt, QueryId, scan::Scan};
use baton_wire::{CallError, RecheckId, RowsRead, RunScan, Scanned};
use bytes::Bytes;
use metrics::counter;
use std::sync::Arc;

/// Its user either adds all the rows of a piece, or none and declines it.
pub struct ScanAnswer {
    query: QueryId,
    scan: Arc<Scan>,
    asked: usize,
    limits: Limits,
    verify: bool,
    /// What the rounds so far have given. It counts in the pool's memory while the next ones wait or run.
    partial: Option<(Partial, Held)>,
    stats: Stats,
    declined: Vec<(u32, String)>,
}

impl ScanAnswer {
    pub fn new(request: &RunScan) -> Self {
        let (query, scan, asked) = (request.query, request.scan.clone(), request.pieces.len());
        let memory_bytes = usize::try_from(request.memory_bytes).unwrap_or(usize::MAX);
        let limits =
            Limits { memory_bytes, trial: request.trial, priority: request.priority, grouping: request.grouping };
        Self {
            query,
            scan,
            asked,
            limits,
            verify: request.verify,
            partial: None,
            stats: Stats::default(),
            declined: Vec::new(),
        }
    }

    /// The scan, if what it has read must be checked again before it counts.
    pub fn scan_to_verify(&self) -> Option<&Scan> {
        self.verify.then_some(&self.scan)
    }

    pub fn decline(&mut self, position: usize, why: String) {
        tracing::debug!(query = %self.query, why, "declined a piece");
        counter!("baton_pieces_declined_total").increment(1);
        self.declined.push((position as u32, why));
    }

    /// The result counts only once it is given to [`Self::add`].
    pub async fn scan(&self, pool: &Pool, inputs: Vec<Input>) -> Result<(Partial, Stats), ScanError> {
        let limits = self.partial.as_ref().map_or(self.limits, |(_, held)| pool.limits_beside(held, self.limits));
        let scanned = pool.run(self.scan.clone(), inputs, limits).await;
        scanned.inspect_err(|error| tracing::debug!(query = %self.query, %error, "a scan failed"))
    }

    /// Fails if the rounds together are too large. The answer must then be dropped.
    pub async fn add(&mut self, env: &dyn Env, pool: &Pool, scanned: (Partial, Stats)) -> Result<(), CallError> {
        let (mut partial, stats) = scanned;
        self.stats += stats;
        self.limits.priority = self.limits.priority.continued();
        if let Some((earlier, held)) = self.partial.take() {
            let (pool, scan, limits) = (pool.clone(), self.scan.clone(), self.limits);
            let merge = move || {
                let _both = (held, pool.hold(partial.heap_bytes()));
                pool.merge_rounds(&scan, partial, earlier, limits)
            };
            partial = env.compute(merge).await.map_err(refusal)?;
        }
        let held = pool.hold(partial.heap_bytes());
        self.partial = Some((partial, held));
        Ok(())
    }

    /// The encoded reply. See [`Scanned::recheck`].
    pub async fn finish(self, exchange: &Arc<Exchange>, recheck: Option<RecheckId>) -> Result<Bytes, CallError> {
        let Self { query, scan, asked, limits, partial, stats, mut declined, .. } = self;
        let partial = partial.map_or_else(|| Partial::empty(&scan), |(partial, _)| partial);
        tracing::debug!(%query, pieces = asked, rows = stats.raw + stats.summarised, "scanned");
        declined.sort_by_key(|(position, _)| *position);
        let covered = (asked - declined.len()) as u32;
        let read = rows_read(stats);
        exchange
            .reply::<RunScan>(partial, limits.grouping, move |produced| Scanned {
                produced,
                covered,
                declined,
                read,
                recheck,
            })
            .await
    }
}

pub fn rows_read(Stats { raw, summarised, indexed, selected, cpu, .. }: Stats) -> RowsRead {
    RowsRead { raw, summarised, indexed, selected, cpu_us: cpu.as_micros() as u64 }
}

/// Damage is this node's own trouble, so another may do better. The rest is the query's.
///
/// Only for a scan whose inputs are known not to have changed.
pub fn refusal(error: ScanError) -> CallError {
    match error {
        ScanError::Corrupt { .. } => CallError::Failed(error.to_string()),
        ScanError::Panicked(message) => panic!("a scan {message}"),
        other => CallError::Query(other.into()),
    }
}

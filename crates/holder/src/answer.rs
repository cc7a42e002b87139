//! The reply to a scan, while it is put together.

use crate::Exchange;
use baton_scan::{Input, Limits, Partial, Pool, ScanError, Stats};
use baton_types::{Env, EnvExt, QueryId, scan::Scan};
use baton_wire::{CallError, RecheckId, RowsRead, RunScan, Scanned};
use bytes::Bytes;
use metrics::counter;
use std::sync::Arc;

/// Its user either adds all the rows of a piece, or none and declines it.
pub struct Answer {
    query: QueryId,
    scan: Arc<Scan>,
    asked: usize,
    limits: Limits,
    verify: bool,
    partial: Option<Partial>,
    stats: Stats,
    declined: Vec<(u32, String)>,
}

impl Answer {
    pub fn new(request: &RunScan) -> Self {
        let (query, scan, asked) = (request.query, request.scan.clone(), request.pieces.len());
        let memory_bytes = usize::try_from(request.memory_bytes).unwrap_or(usize::MAX);
        let limits =
            Limits { memory_bytes, trial: request.trial, standing: request.standing, grouping: request.grouping };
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
        let scanned = pool.run(self.scan.clone(), inputs, self.limits).await;
        scanned.inspect_err(|error| tracing::debug!(query = %self.query, %error, "a scan failed"))
    }

    pub async fn add(&mut self, env: &dyn Env, (mut partial, stats): (Partial, Stats)) {
        self.stats += stats;
        self.limits.standing = self.limits.standing.continued();
        if let Some(earlier) = self.partial.take() {
            let scan = self.scan.clone();
            let merge = move || {
                partial.absorb(&scan, earlier);
                partial
            };
            partial = env.compute(merge).await;
        }
        self.partial = Some(partial);
    }

    /// The encoded reply. See [`Scanned::recheck`].
    pub async fn finish(self, exchange: &Arc<Exchange>, recheck: Option<RecheckId>) -> Result<Bytes, CallError> {
        let Self { query, scan, asked, limits, partial, stats, mut declined, .. } = self;
        let partial = partial.unwrap_or_else(|| Partial::empty(&scan));
        tracing::debug!(%query, pieces = asked, rows = stats.raw + stats.summarised, "scanned");
        declined.sort_by_key(|(position, _)| *position);
        let covered = (asked - declined.len()) as u32;
        let Stats { raw, summarised, indexed, selected, cpu, .. } = stats;
        let read = RowsRead { raw, summarised, indexed, selected, cpu_us: cpu.as_micros() as u64 };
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

//! Exact results for scans whose groups, or whose distinct values, do not fit in memory at once.
//!
//! Such a scan is answered by several smaller ones, each for some of the groups or values. They are ordinary scans, so nodes keep
//! nothing between them, and each is retried and hedged like any other. See journal/top-n.md.

mod cuts;
mod shares;

pub use shares::stream;

use crate::{
    Partial,
    sieve::{self, Ranking, Verdict},
};
use arrow_array::RecordBatch;
use baton_types::{
    QueryError,
    scan::{Expr, Output, Scan, Sieve},
};
use std::sync::Arc;

/// The rows that a split scan reads. They must be the same each time.
pub trait Source: Sync {
    /// Scans all the rows, within `memory_bytes` on each node. Then, and only if that succeeded, runs `reduce` once,
    /// on a thread where it may take a while.
    fn read<T: Send + 'static>(
        &self,
        scan: Arc<Scan>,
        memory_bytes: usize,
        reduce: impl FnOnce(Partial) -> Result<T, QueryError> + Send + 'static,
    ) -> impl Future<Output = Result<T, QueryError>> + Send;

    /// Runs work on such a thread.
    fn work<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> impl Future<Output = T> + Send;
}

/// Whether [`answer`] may help. It cannot make a result smaller: for that there is [`stream`].
pub fn applies(scan: &Scan) -> bool {
    let Output::Groups { keys, aggregates } = &scan.output else { return false };
    !keys.is_empty() && limit(scan).is_some() || aggregates.iter().any(|it| shares::set_of(it).is_some())
}

/// The result of a scan that this [`applies`] to, within `memory_bytes` on each node, or why it is too large even so.
pub async fn answer(source: &impl Source, scan: &Scan, memory_bytes: usize) -> Result<RecordBatch, QueryError> {
    match sift(source, scan, memory_bytes).await {
        Ok(Some(result)) => Ok(result),
        Ok(None) | Err(QueryError::TooLarge(_)) => shares::answer(source, scan, memory_bytes).await,
        Err(error) => Err(error),
    }
}

/// Through the finest sieve that fits, chosen from all the rows. `None` if the winners do not stand out even then.
async fn sift(source: &impl Source, scan: &Scan, memory_bytes: usize) -> Result<Option<RecordBatch>, QueryError> {
    /// Leaves room for several lanes.
    const BYTES_PER_BUCKET: usize = 256;
    let bits = ((memory_bytes / BYTES_PER_BUCKET).max(2).ilog2() as u8).min(Sieve::MAX_BITS);
    let mut next = Ranking::of(scan).map(|_| Sieve { bits, open: Vec::new() });
    for _ in 0..2 {
        let Some(sieve) = next else { break };
        let scan = Arc::new(Scan { sieve: Some(sieve), ..scan.clone() });
        next = match source
            .read(scan.clone(), memory_bytes, move |partial| sieve::conclude(&partial, &scan, &within(memory_bytes)))
            .await?
        {
            Verdict::Exact(result) => return Ok(Some(result)),
            Verdict::Again(sieve) => sieve,
        };
    }
    Ok(None)
}

fn limit(scan: &Scan) -> Option<u64> {
    scan.top.as_ref()?.limit
}

async fn finish(source: &impl Source, scan: Scan, memory_bytes: usize) -> Result<RecordBatch, QueryError> {
    let scan = Arc::new(scan);
    source.read(scan.clone(), memory_bytes, move |partial| partial.finish_within(&scan, &within(memory_bytes))).await
}

/// Lets a result take up to `memory_bytes`.
fn within(memory_bytes: usize) -> impl Fn(usize) -> Result<(), QueryError> {
    let left = std::cell::Cell::new(memory_bytes);
    move |bytes| {
        let too_large = || QueryError::TooLarge("the strings of the query's result are too large".into());
        left.set(left.get().checked_sub(bytes).ok_or_else(too_large)?);
        Ok(())
    }
}

fn hash<'a>(values: impl IntoIterator<Item = &'a Expr>, bits: u32) -> Expr {
    Expr::Hash(values.into_iter().cloned().collect(), bits as u8)
}

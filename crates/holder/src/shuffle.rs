//! Reads the rows that the stages of a large join or window have left on this node or on others.

use crate::{Exchange, exchange::checked, refusal};
use baton_scan::{
    Malformed,
    partitioned::{PARTITIONS, Runs, Slice},
    shuffle::{KeySummariser, append_to_page},
};
use baton_types::{EnvExt, shuffle::KeySummary};
use baton_wire::{CallError, FetchRuns, FetchedRuns, RunsId, SummariseKeys};
use bytes::Bytes;
use futures::{
    StreamExt,
    future::try_join_all,
    stream::{self, BoxStream},
};
use std::{ops::Range, sync::Arc};

/// A page ends with the run that takes it past this many bytes. It should stay in a core's cache.
const PAGE_BYTES: usize = 256 << 10;
/// One thread sums up the keys of about this many bytes, unless that takes over [`MAX_SUMMARISERS`].
const BYTES_PER_SUMMARISER: u64 = 4 << 20;
const MAX_SUMMARISERS: usize = 8;

pub type Pages<'a> = BoxStream<'a, Result<Bytes, CallError>>;

fn damaged(_: Malformed) -> CallError {
    CallError::Failed("some of the query's rows were damaged on their way".into())
}

/// The page of a reply's rows.
pub fn page_of(slices: Vec<(Vec<u32>, Bytes)>) -> Result<Bytes, CallError> {
    let mut page = Vec::with_capacity(slices.iter().map(|(lengths, it)| size_of_val(&lengths[..]) + it.len()).sum());
    for (chunk_bytes, chunks) in slices {
        append_to_page(&mut page, &Slice { chunk_bytes, chunks }).map_err(damaged)?;
    }
    Ok(page.into())
}

/// The page that starts with run `next`, and the first run after it.
fn read_page(runs: &Runs, partitions: &Range<usize>, mut next: usize) -> Result<Option<(Bytes, usize)>, CallError> {
    let mut page = Vec::new();
    while next < runs.len() && page.len() < PAGE_BYTES {
        append_to_page(&mut page, &runs.slice(next, partitions).map_err(refusal)?).map_err(damaged)?;
        next += 1;
    }
    Ok((!page.is_empty()).then(|| (page.into(), next)))
}

impl Exchange {
    /// Some partitions of runs on this node.
    pub fn pages(&self, runs: Runs, partitions: Range<u16>) -> Pages<'_> {
        let (is_on_disk, runs) = (runs.bytes_on_disk() > 0, Arc::new(runs));
        let page = move |next| {
            let (runs, partitions) = (runs.clone(), checked(&partitions));
            let read = move || read_page(&runs, &partitions?, next);
            async move { if is_on_disk { self.env.compute(read).await } else { read() } }
        };
        stream::try_unfold(0, page).boxed()
    }

    /// Some partitions of runs on another node.
    pub fn pages_from<'a>(&'a self, address: &'a str, id: RunsId, partitions: Range<u16>) -> Pages<'a> {
        let page = move |next: Option<u32>| {
            let partitions = partitions.clone();
            async move {
                let Some(first_run) = next else { return Ok(None) };
                let FetchedRuns { slices, next_run } =
                    self.fetch_some(address, FetchRuns { id, partitions, first_run }).await?;
                Ok(Some((page_of(slices)?, next_run)))
            }
        };
        stream::try_unfold(Some(0), page).boxed()
    }

    pub(crate) async fn summarise(&self, request: SummariseKeys) -> Result<KeySummary, CallError> {
        let runs = self.runs(request.id)?;
        let threads = MAX_SUMMARISERS.min(1 + (runs.bytes(&(0..PARTITIONS)) / BYTES_PER_SUMMARISER) as usize);
        let _held = self.pool.hold((2 * threads + 1) * request.question.bloom_words as usize * size_of::<u64>());
        let summarise = |thread: usize| {
            let (runs, question) = (runs.clone(), request.question.clone());
            let partitions = PARTITIONS * thread / threads..PARTITIONS * (thread + 1) / threads;
            self.env.background(move || {
                let (mut summariser, mut next) = (KeySummariser::new(question), 0);
                while let Some((page, after)) = read_page(&runs, &partitions, next)? {
                    summariser.add_page(&page).map_err(damaged)?;
                    next = after;
                }
                summariser.finish_with(&[]).map_err(damaged)
            })
        };
        let parts = try_join_all((0..threads).map(summarise)).await?;
        let merge = move || KeySummariser::new(request.question).finish_with(&parts).map_err(damaged);
        self.env.compute(merge).await
    }
}

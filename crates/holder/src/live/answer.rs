//! Answers for exactly the ticks that are asked for (rule 3 of ARCHITECTURE.md), or declines (rules 4 and 5).

use super::{
    LiveShards, State,
    run::{Punctual, Run},
    shard::Lack,
};
use crate::{ScanAnswer, refusal};
use baton_scan::{Input, Pool, ScanError, SharedScan, needed_blocks};
use baton_segment::BLOCK;
use baton_types::live::LivePiece;
use baton_wire::CallError;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};

/// A scan waits this long for a tick to be listed, since a broker can hear of a commit a moment before a holder does. A slice
/// is waited for until this long after its listing. That is short, since the other holder may have it. If neither has, the broker
/// asks again with more patience.
const ARRIVAL_TIMEOUT: Duration = Duration::from_millis(50);
/// Lists come each second at least. After this long without one, no scan waits for the next.
const LISTS_OVERDUE_AFTER: Duration = Duration::from_secs(3);

type Selected = Vec<(Arc<Run>, Input)>;

impl State {
    /// The piece's rows. Otherwise why they are not here, and until when they may be waited for.
    fn select(&self, piece: &LivePiece, asked_at: Instant) -> Result<Selected, (String, Option<Instant>)> {
        let (number, is_listed_lately) =
            (piece.shard.0, self.listed_at.is_some_and(|it| it.elapsed() < LISTS_OVERDUE_AFTER));
        let table = self.tables.get(&piece.table).filter(|table| table.sharding == piece.sharding);
        let held = table.and_then(|table| table.shards.get(&piece.shard));
        let held = held.ok_or_else(|| (format!("it does not hold live shard {number}"), None))?;
        held.select(piece).map_err(|lack| match lack {
            Lack::Dropped(end) => (format!("it has no ticks of live shard {number} before {}", end.0), None),
            Lack::Unlisted(tick) => {
                (format!("it has not heard of tick {}", tick.0), is_listed_lately.then_some(asked_at + ARRIVAL_TIMEOUT))
            }
            Lack::Hole(tick, listed_at) => {
                let why = format!("it lacks tick {} of live shard {number}", tick.0);
                (why, Some(listed_at.min(asked_at) + ARRIVAL_TIMEOUT))
            }
            Lack::OtherHistory => ("it knows other ticks by those numbers".into(), None),
        })
    }
}

impl LiveShards {
    /// Adds to the answer the pieces that are here in full, and declines the others. They come with their positions in the request.
    pub async fn scan(
        &self,
        answer: &mut ScanAnswer,
        pool: &Pool,
        pieces: &[(usize, &LivePiece)],
        patience: Option<Duration>,
    ) -> Result<(), CallError> {
        let patience = patience.unwrap_or_default().min(LISTS_OVERDUE_AFTER);
        let (asked_at, mut sources, mut inputs) = (Instant::now(), Vec::new(), Vec::new());
        for &(position, piece) in pieces {
            match self.select(piece, asked_at, patience).await {
                Ok(selected) => {
                    for (run, input) in selected {
                        sources.push((piece, run));
                        inputs.push(input);
                    }
                }
                Err(why) => {
                    metrics::counter!("baton_server_live_declined_total").increment(1);
                    answer.decline(position, why);
                }
            }
        }
        if inputs.is_empty() {
            return Ok(());
        }
        if self.partials.may_serve(answer) {
            let runs = Vec::from_iter(sources.iter().map(|(_, run)| &**run));
            self.add_repeated(answer, pool, &runs, &mut inputs).await?;
        }
        let scanned = answer.scan(pool, inputs).await;
        if let Err(ScanError::Corrupt { input, reason }) = &scanned {
            let (piece, run) = &sources[*input];
            tracing::error!(table = %piece.table, reason, "a live run is damaged in memory, and is dropped");
            self.state
                .write()
                .shard_mut(piece.table, piece.shard)
                .into_iter()
                .for_each(|it| it.drop_before(run.range.end));
        }
        answer.add(&*self.env, pool, scanned.map_err(refusal)?).await
    }

    /// Adds to the answer the punctual rows of the runs whose partials are kept, or are to be, and takes those out of their inputs.
    async fn add_repeated(
        &self,
        answer: &mut ScanAnswer,
        pool: &Pool,
        runs: &[&Run],
        inputs: &mut [Input],
    ) -> Result<(), CallError> {
        let (scan, least_rows) = (answer.asked().0, self.partials.least_rows);
        let has_all = |position: usize| {
            let (Input { hidden, intervals, .. }, run) = (&inputs[position], runs[position]);
            let punctual = run.punctual.filter(|it| hidden.is_empty() && intervals.covers(it.time))?;
            (run.rows() >= least_rows).then_some((position, punctual))
        };
        let whole = Vec::from_iter((0..runs.len()).filter_map(has_all));
        let Some(&(largest, _)) = whole.iter().max_by_key(|(position, _)| runs[*position].rows()) else {
            return Ok(());
        };
        // Most tenants have far too few rows, which one run is enough to tell.
        let read = needed_blocks(scan, inputs[largest].clone()).map_or(0, |blocks| (blocks.len() * BLOCK) as u64);
        if read < least_rows {
            return Ok(());
        }
        let shared = SharedScan::of(scan).without_parts();
        let is_worthwhile = |(position, punctual): &&(usize, Punctual)| {
            punctual.time.from >= shared.since && read * runs[*position].rows() >= least_rows * runs[largest].rows()
        };
        let named = whole.iter().filter(is_worthwhile).map(|&(position, Punctual { number, time })| {
            (position, number, Input { intervals: time.into(), ..inputs[position].clone() })
        });
        let named = named.collect();
        for position in self.partials.add_repeated(answer, (pool, shared), named, &|_| true).await? {
            let added = runs[position].punctual.expect("it has been named").time;
            inputs[position].intervals = inputs[position].intervals.subtract(&added.into());
        }
        Ok(())
    }

    /// Inputs with exactly the rows of the piece, or why they are not all here. It is for a seal, whose failure would hand the whole
    /// table to its ingesters, so it waits for as long as a push may take.
    pub async fn inputs(&self, piece: &LivePiece) -> Result<Vec<Input>, String> {
        const SEAL_PATIENCE: Duration = Duration::from_secs(8);
        Ok(self.select(piece, Instant::now(), SEAL_PATIENCE).await?.into_iter().map(|(_, input)| input).collect())
    }

    /// It may wait for a list or a slice, so much `further` than a scan does, but never for a merge, whose length depends on other tenants' rows.
    async fn select(&self, piece: &LivePiece, asked_at: Instant, further: Duration) -> Result<Selected, String> {
        loop {
            let arrival = self.arrivals.notified();
            let (why, deadline) = match self.state.read().select(piece, asked_at) {
                Ok(selected) => return Ok(selected),
                Err(lack) => lack,
            };
            match deadline.map(|deadline| deadline + further).filter(|deadline| Instant::now() < *deadline) {
                Some(deadline) => _ = timeout_at(deadline, arrival).await,
                None => return Err(why),
            }
        }
    }
}

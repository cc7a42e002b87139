//! Answers scans of the tails, and gives copies of them to servers and to brokers of 0.4.1. It answers for exactly the offsets that are
//! asked for (rule 3 of ARCHITECTURE.md), or declines (rules 4 and 5).

use crate::{
    context::Context,
    held::{HeldTail, MissingRows},
};
use baton_catalog::TailPiece;
use baton_holder::{
    Exchange, ScanAnswer, refusal,
    tail::{TailBatch, TailInputs},
};
use baton_scan::{Input, Pool};
use baton_types::{Partition, TableId};
use baton_wire::{CallError, CopiedBatch, CopyTail, Piece, RunScan};
use bytes::Bytes;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};

/// How long one request waits, in all, for offsets that have not arrived. A broker can hear of a commit a moment before
/// an ingester does.
const ARRIVAL_TIMEOUT: Duration = Duration::from_millis(100);
/// Rows that are still missing this long after their commit, as after a restart without deep storage, are not waited for.
const OVERDUE_AFTER: baton_types::Millis = 1_000;

fn is_same_table((_, one): &(usize, &TailPiece), (_, other): &(usize, &TailPiece)) -> bool {
    one.table == other.table
}

/// Answers the requests that read this node's tails.
pub struct Responder {
    pub context: Arc<Context>,
    pub pool: Arc<Pool>,
    pub exchange: Arc<Exchange>,
}

impl Responder {
    /// Scans the pieces that this node holds in full, and declines the others.
    pub async fn run_scan(&self, request: RunScan) -> Result<Bytes, CallError> {
        let mut answer = ScanAnswer::new(&request, &self.exchange)?;
        let mut pieces = Vec::with_capacity(request.pieces.len());
        for (position, piece) in request.pieces.iter().enumerate() {
            match piece {
                Piece::Tail(piece) => pieces.push((position, piece)),
                Piece::File(_) | Piece::Keys(_) | Piece::Live(_) => {
                    answer.decline(position, "an ingester holds only tails".into());
                }
            }
        }
        let (mut inputs, mut deadline) = (Vec::new(), None);
        for of_table in pieces.chunk_by(is_same_table) {
            inputs.extend(self.find(of_table, &mut answer, &mut deadline).await);
        }
        let scanned = answer.scan(&self.pool, inputs).await.map_err(refusal)?;
        answer.add(&*self.context.env, &self.pool, scanned).await?;
        answer.finish(&self.exchange).await
    }

    /// The inputs that have the rows of one table's pieces, which come with their positions in the request. A piece that
    /// is not here in full is declined, and the inputs have none of its rows.
    async fn find(
        &self,
        pieces: &[(usize, &TailPiece)],
        answer: &mut ScanAnswer,
        deadline: &mut Option<Instant>,
    ) -> Vec<Input> {
        crate::bundle::note_scan(&self.context, pieces[0].1, pieces.len());
        let mut inputs = TailInputs::default();
        for &(position, piece) in pieces {
            let add = |held: &HeldTail| held.select(&piece.offsets).map(|batches| inputs.add(piece, batches));
            if let Err(why) = self.look_up(piece.table, piece.partition, deadline, add).await {
                answer.decline(position, why);
            }
        }
        inputs.finish()
    }

    /// The newest of the wanted batches that fit in `most_bytes`, for a server with keys or a broker of 0.4.1.
    pub async fn copy_tail(&self, request: CopyTail) -> Result<Vec<CopiedBatch>, CallError> {
        let CopyTail { table, partition, offsets, most_bytes } = request;
        let now = self.context.clock().steady;
        let copy = |batch: &Arc<TailBatch>| CopiedBatch {
            offsets: batch.offsets.clone(),
            spans: batch.spans.clone(),
            age: now - batch.saved_at,
            segments: batch.segments.iter().map(|segment| segment.bytes().clone()).collect(),
        };
        let last_that_fit = |held: &HeldTail| {
            let batches = held.select(&offsets)?;
            let mut bytes = 0;
            let too_large = batches.iter().rposition(|batch| {
                bytes += batch.decoded_bytes();
                bytes > most_bytes
            });
            Ok(batches[too_large.map_or(0, |position| position + 1)..].iter().map(copy).collect())
        };
        self.look_up(table, partition, &mut None, last_that_fit).await.map_err(CallError::Failed)
    }

    /// What `look` finds in a partition's tail. While offsets have not arrived yet, it looks again until the deadline.
    async fn look_up<T>(
        &self,
        table: TableId,
        partition: Partition,
        deadline: &mut Option<Instant>,
        mut look: impl FnMut(&HeldTail) -> Result<T, MissingRows>,
    ) -> Result<T, String> {
        let name = &self.context.config.node.name;
        let state = self.context.partitions.read().get(&(table, partition)).cloned();
        let state = state.ok_or_else(|| format!("{name} does not have partition {partition}"))?;
        let mut found = look(&state.held.borrow());
        if let Err(MissingRows::NotYet(from)) = found
            && state.held.borrow().age_at(from, self.context.clock()).is_none_or(|age| age < OVERDUE_AFTER)
        {
            let settled = state.until(|held| {
                found = look(held);
                (!matches!(found, Err(MissingRows::NotYet(_)))).then_some(())
            });
            _ = timeout_at(*deadline.get_or_insert_with(|| Instant::now() + ARRIVAL_TIMEOUT), settled).await;
        }
        found.map_err(|lack| match lack {
            MissingRows::Dropped(end) => format!("{name} has dropped partition {partition} up to offset {end}"),
            MissingRows::NotYet(from) => format!("{name} does not have partition {partition} from offset {from} yet"),
        })
    }
}

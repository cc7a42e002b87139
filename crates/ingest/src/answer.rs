//! Answers scans of the tails, and gives copies of them to brokers' mirrors. It answers for exactly the offsets that are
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
use baton_scan::Pool;
use baton_types::{Partition, TableId};
use baton_wire::{CallError, CopiedBatch, CopyTail, CopyUnsaved, Piece, RunScan};
use bytes::Bytes;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout, timeout_at};

/// How long one request waits, in all, for offsets that have not arrived. A broker can hear of a commit a moment before
/// an ingester does.
const ARRIVAL_TIMEOUT: Duration = Duration::from_millis(100);

/// How long a mirror's request for the next checkpoint is kept. A partition with fewer checkpoints is cheap to copy later.
const NEXT_CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(5);

/// Adds the inputs that have the piece's rows: all of them, or none.
fn collect<'a>(held: &HeldTail, piece: &'a TailPiece, inputs: &mut TailInputs<'a>) -> Result<(), MissingRows> {
    held.select(&piece.offsets).map(|batches| inputs.add(piece, batches))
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
        let mut inputs = TailInputs::default();
        let mut deadline = None;
        for (position, piece) in request.pieces.iter().enumerate() {
            if let Err(why) = self.find(piece, &mut inputs, &mut deadline).await {
                answer.decline(position, why);
            }
        }
        let scanned = answer.scan(&self.pool, inputs.finish()).await.map_err(refusal)?;
        answer.add(&*self.context.env, &self.pool, scanned).await?;
        answer.finish(&self.exchange).await
    }

    /// Adds the piece's rows to `inputs`, or gives the reason for declining it, which is sent to the broker.
    async fn find<'a>(
        &self,
        piece: &'a Piece,
        inputs: &mut TailInputs<'a>,
        deadline: &mut Option<Instant>,
    ) -> Result<(), String> {
        let Piece::Tail(piece) = piece else { return Err("an ingester holds no files".into()) };
        self.look_up(piece.table, piece.partition, deadline, |held| collect(held, piece, inputs)).await
    }

    /// The newest of the wanted batches that fit in `most_bytes`, for a broker's mirror of the tail.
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

    /// The next checkpoint's file, so that a mirror can have it by the time of its commit.
    pub async fn copy_unsaved(&self, request: CopyUnsaved) -> Option<Bytes> {
        let CopyUnsaved { table, partition, from, most_bytes } = request;
        let state = self.context.partitions.read().get(&(table, partition)).cloned()?;
        let encoded = state.until(|held| match &held.unsaved {
            Some((offsets, file)) if offsets.start == from => Some(file.clone()),
            Some((offsets, _)) if offsets.start > from => Some(None),
            _ => (held.tail.saved > from).then_some(None),
        });
        let file = timeout(NEXT_CHECKPOINT_TIMEOUT, encoded).await.ok()??;
        (file.decoded_bytes() <= most_bytes).then(|| file.bytes().clone())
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
        if let Err(MissingRows::NotYet(_)) = found {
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

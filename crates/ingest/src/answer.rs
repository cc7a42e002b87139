//! Answers for exactly the offsets that are asked for (rule 3), or declines (rules 4 and 5).

use crate::{
    Ingester,
    held::{Held, Lack},
};
use baton_catalog::TailPiece;
use baton_holder::{Answer, refusal, tail::Inputs};
use baton_wire::{CallError, Piece, RunScan};
use bytes::Bytes;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// A broker can hear of a commit a moment before an ingester does. One request waits this long in all.
const BRIEFLY: Duration = Duration::from_millis(100);

/// Adds the inputs that have the piece's rows: all of them, or none.
fn collect<'a>(held: &Held, piece: &'a TailPiece, inputs: &mut Inputs<'a>) -> Result<(), Lack> {
    held.select(&piece.offsets).map(|batches| inputs.add(piece, batches))
}

impl Ingester {
    pub(crate) async fn run_scan(&self, request: RunScan) -> Result<Bytes, CallError> {
        let (mut answer, mut inputs, mut deadline) = (Answer::new(&request), Inputs::default(), None);
        for (position, piece) in request.pieces.iter().enumerate() {
            if let Err(why) = self.find(piece, &mut inputs, &mut deadline).await {
                answer.decline(position, why);
            }
        }
        let scanned = answer.scan(&self.pool, inputs.finish()).await.map_err(refusal)?;
        answer.add(&*self.env, &self.pool, scanned).await?;
        answer.finish(&self.exchange, None).await
    }

    async fn find<'a>(
        &self,
        piece: &'a Piece,
        inputs: &mut Inputs<'a>,
        deadline: &mut Option<Instant>,
    ) -> Result<(), String> {
        let Piece::Tail(piece) = piece else { return Err("an ingester holds no files".into()) };
        let slot = self.slots.read().get(&(piece.table, piece.partition)).cloned();
        let slot =
            slot.ok_or_else(|| format!("{} does not have partition {}", self.config.node.name, piece.partition))?;
        let mut found = collect(&slot.held.borrow(), piece, inputs);
        if let Err(Lack::NotYet(_)) = found {
            let settled = slot.until(|held| {
                found = collect(held, piece, inputs);
                (!matches!(found, Err(Lack::NotYet(_)))).then_some(())
            });
            _ = timeout_at(*deadline.get_or_insert_with(|| Instant::now() + BRIEFLY), settled).await;
        }
        found.map_err(|lack| {
            let (name, partition) = (&self.config.node.name, piece.partition);
            match lack {
                Lack::Dropped(end) => format!("{name} has dropped partition {partition} up to offset {end}"),
                Lack::NotYet(from) => format!("{name} does not have partition {partition} from offset {from} yet"),
            }
        })
    }
}

//! Writes some ticks of a live shard as files, from the runs in this server's memory. See journal/sealing-by-shard.md.

use crate::{
    Server,
    compact::{Selection, memory_to_select},
    job::{JobContext, failed},
};
use baton_segment::Split;
use baton_types::{Division, SegmentMeta, live::LivePiece};
use baton_wire::{CallError, Cut};
use std::sync::Arc;

impl Server {
    /// Fails unless the server has all of the piece. Late rows get a file of their own, so that the others cover a short time.
    pub(crate) async fn seal_shard(
        &self,
        run: &JobContext,
        piece: &LivePiece,
        division: Option<Division>,
    ) -> Result<Vec<SegmentMeta>, CallError> {
        let inputs = self.live.inputs(piece).await.map_err(failed)?;
        let selection =
            self.scan_step(run, memory_to_select(&inputs), &inputs, Selection::of).await?.map_err(failed)?;
        let split = Split { strays_apart: true, division, ..Split::default() };
        self.write_split(run, &run.spec, Arc::new(selection), (Cut::Time, split), |_| ()).await
    }
}

//! Folds the rows of a [`Frame`], for the later stages of a scan.

use super::{Aggregator, Outputs};
use crate::{
    error::Result,
    frame::Frame,
    select::{Columns, STEP_ROWS, batch::Picked, cost::RowCost, predicate::Predicate},
};
use baton_segment::BLOCK;
use std::ops::Range;

/// A stage bound to a frame, and how far it has got.
pub(crate) struct BoundStage<'a> {
    predicate: Predicate<'a>,
    outputs: Outputs<'a>,
    rest: Range<usize>,
    step: usize,
    /// The memory that is held between steps.
    pub held_bytes: usize,
    /// The worst-case time for all the frame's rows.
    pub worst_nanos: usize,
    /// Set if `worst_nanos` holds only for ordinary rows.
    pub may_overrun: bool,
}

impl BoundStage<'_> {
    pub fn is_done(&self) -> bool {
        self.rest.is_empty()
    }
}

impl<'a> Aggregator<'a> {
    pub fn open_frame<'f>(&mut self, frame: &'f Frame) -> Result<BoundStage<'f>>
    where
        'a: 'f,
    {
        let columns = Columns::Frame(frame);
        let mut predicate = Predicate::bind(&self.scan.filter, columns)?;
        let mut outputs = Outputs::bind(self.scan, columns)?;
        self.expect_keys(&outputs);
        let mut cost = RowCost::within(self.budget);
        predicate.add_cost(&mut cost);
        outputs.add_cost(self.scan, columns, &mut cost)?;
        cost.check(self.memory_bytes)?;
        Ok(BoundStage {
            predicate,
            outputs,
            rest: 0..frame.rows(),
            step: 1 << cost.rows_within(self.budget).min(STEP_ROWS).ilog2(),
            held_bytes: cost.held_bytes(self.budget),
            worst_nanos: cost.nanos.saturating_mul(frame.rows()),
            may_overrun: cost.may_overrun,
        })
    }

    /// Takes one step.
    pub fn fold_frame(&mut self, bound_stage: &mut BoundStage) -> Result<()> {
        let rows = bound_stage.rest.start..bound_stage.rest.end.min(bound_stage.rest.start + bound_stage.step);
        bound_stage.rest.start = rows.end;
        let blocks = rows.start / BLOCK..rows.end.div_ceil(BLOCK);
        let mut picked: Vec<_> = blocks.map(|block| Picked::among(block, &rows)).collect();
        bound_stage.predicate.narrow(&mut picked)?;
        self.batch.select(&picked);
        self.add_batches(&mut bound_stage.outputs)?;
        if self.is_table_full() {
            self.write_run()?;
            bound_stage.outputs.forget_ids();
        }
        Ok(())
    }
}

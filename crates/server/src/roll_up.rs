//! Keeps a roll-up to consecutive days that all have rows.
//!
//! Every day from a leaf's first to its last keeps the leaf's list of summaries for good. That must not happen to a day
//! without rows, which may be loaded after further summaries have been declared. The catalog knows a file's time too
//! roughly to tell those days, so the job looks at the rows.

use crate::{
    Server,
    job::{JobContext, failed, largest_bytes},
    source::with_private_copy,
};
use baton_catalog::SegmentPiece;
use baton_scan::{Input, ScanError, visible_rows};
use baton_types::{Interval, Intervals, Level, time::DAY};
use baton_wire::{CallError, Job, SampleSource};
use std::collections::BTreeSet;

impl Server {
    /// Narrows a roll-up of raw rows to its first consecutive days with rows. The later rows stay raw, for the next job.
    pub(crate) async fn keep_to_first_days(
        &self,
        run: &JobContext,
        job: &mut Job,
        samples: &mut [SampleSource],
    ) -> Result<(), CallError> {
        let Job::RollUp { summaries, spans, stay_raw } = job else { return Ok(()) };
        // All summaries of raw rows are built from the same pieces.
        let pieces = summaries.first().map_or(Vec::new(), |source| source.inputs.clone());
        let inputs = run.opened.inputs(&pieces);
        let is_raw = |input: &Input| input.segment.sections()[input.section].summary().is_none();
        if !inputs.iter().all(is_raw) || spans.widen(&Level::Day.grain()).hull().length() <= DAY {
            return Ok(());
        }
        let rows = inputs.iter().map(|input| input.segment.sections()[input.section].rows()).max().unwrap_or(0);
        let memory = largest_bytes(&inputs) + (rows * size_of::<u32>()) as u64;
        let days = self.scan_step(run, memory, &inputs, days_with_rows).await?.map_err(failed)?;
        let Some(first) = days.iter().next().map(Intervals::from) else { return Ok(()) };

        let within =
            |piece: &SegmentPiece, time| SegmentPiece { intervals: piece.intervals.intersect(time), ..piece.clone() };
        let later = days.subtract(&first);
        if !later.is_empty() {
            stay_raw.extend(pieces.iter().map(|piece| within(piece, &later)));
        }
        let sources = summaries.iter_mut().map(|it| &mut it.inputs).chain(samples.iter_mut().map(|it| &mut it.inputs));
        sources.flatten().for_each(|piece| *piece = within(piece, &first));
        *spans = spans.intersect(&first);
        Ok(())
    }
}

/// The whole days in which the inputs have visible rows.
fn days_with_rows(inputs: &[Input]) -> Result<Intervals, ScanError> {
    let mut days = BTreeSet::new();
    for input in inputs.iter().map(with_private_copy) {
        let section = &input.segment.sections()[input.section];
        let times = section.times()?;
        let mut last = None;
        let mut note = |row: usize| {
            let day = times.get(row).map(|time| time.div_euclid(DAY));
            if std::mem::replace(&mut last, day) != day {
                days.extend(day);
            }
        };
        match visible_rows(&input)? {
            Some(rows) => rows.into_iter().for_each(|row| note(row as usize)),
            None => (0..section.rows()).for_each(note),
        }
    }
    Ok(days.into_iter().map(|day| Interval::new(day * DAY, (day + 1) * DAY)).collect())
}

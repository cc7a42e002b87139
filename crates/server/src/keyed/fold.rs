//! Writes a new base: the winners of some buckets, sorted by their key, and the deletions that must be remembered.

use super::{Sources, segments_of};
use crate::{
    Server,
    compact::Selection,
    job::{JobContext, failed},
};
use baton_scan::{
    Input, ScanError,
    winners::{OpenFiles, Replay},
};
use baton_segment::Split;
use baton_types::{
    Interval, Millis, SegmentMeta,
    keyed::{Base, History},
};
use baton_wire::{CallError, Cut};
use std::sync::Arc;

impl Server {
    /// As [`Self::fold`], for a base that is read in [parts](Self::parts_of). Each gives files of its own.
    pub(crate) async fn fold_parts(
        &self,
        run: &JobContext,
        (parts, history): (&[Base], &Arc<History>),
        kept: Interval,
        now: Millis,
    ) -> Result<Vec<SegmentMeta>, CallError> {
        let mut files = Vec::new();
        for part in parts {
            let mut sources = Sources::new();
            let _until_folded = self.open_part(part, history, &mut sources).await.map_err(failed)?;
            let folded = self.fold(run, segments_of(&sources), (part.clone(), history.clone()), kept, now).await;
            if let Some(why) = self.find_damage(history, &sources, folded.is_err()).await {
                return Err(failed(why));
            }
            files.extend(folded?);
        }
        Ok(files)
    }

    /// Winners whose time is not in `kept` become deletions. New deletions get the time `now`.
    pub(crate) async fn fold(
        &self,
        run: &JobContext,
        open: OpenFiles,
        (base, history): (Base, Arc<History>),
        kept: Interval,
        now: Millis,
    ) -> Result<Vec<SegmentMeta>, CallError> {
        let rows_in = |files: &[_]| files.iter().map(|file| open[file].sections()[0].rows() as u64).sum::<u64>();
        let memory = (history.changes_after(&base) + base.share_of_files(rows_in(&base.deletions)))
            * Replay::BYTES_PER_CHANGE
            + rows_in(&base.rows) * size_of::<u32>() as u64;
        let split = Split { most_rows: run.limits.rows as usize, time_buckets: false, ..Split::default() };
        let select = move || {
            let (replay, winners) = Replay::new(&base, &history.rules, &open)?.advance(&history, &open)?;
            let deletions = replay.deletions(&history.rules, &open, kept, now)?;
            drop(replay);
            let input = |(file, rows)| Input {
                intervals: kept.into(),
                only: Some(rows),
                ..Input::whole(open[&file].clone(), 0)
            };
            let inputs: Vec<_> = winners.after(&history).into_iter().map(input).collect();
            Ok::<_, ScanError>((Selection::of(&inputs)?, deletions.write(&split)?))
        };
        let (selection, deletions) = self.step(run, memory, select).await?.0.map_err(failed)?;
        let deletions = self.store(run.read_at, deletions).await?;
        Ok([self.write_slices(run, &run.spec, Arc::new(selection), Cut::Nowhere, |_| ()).await?, deletions].concat())
    }
}

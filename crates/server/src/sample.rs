//! Writes samples. Each is a compaction of the rows that it keeps, sorted by its key across all their time.

use crate::{
    Server,
    compact::Selection,
    job::{JobContext, failed, largest_bytes},
    source::with_private_copy,
};
use baton_scan::{Input, ScanError, visible_rows};
use baton_segment::{Rows, Split};
use baton_types::{HiddenRows, SegmentMeta, SummaryShape, TableSpec};
use baton_wire::{CallError, Cut, SampleSource};
use std::sync::Arc;

impl Server {
    /// Writes and stores the source's samples. Only the first sample reads the source's inputs. Each of the others
    /// reads the one before it.
    pub(crate) async fn write_samples(
        &self,
        run: &JobContext,
        source: &SampleSource,
    ) -> Result<Vec<SegmentMeta>, CallError> {
        let (mut inputs, mut files) = (run.opened.inputs(&source.inputs), Vec::new());
        if inputs.iter().flat_map(|input| &input.hidden).any(|hidden| !hidden.blank.is_empty()) {
            let spec = run.spec.clone();
            let blank =
                move |inputs: &[Input]| inputs.iter().map(|it| blanked(&spec, it)).collect::<Result<Vec<_>, _>>();
            inputs = self.scan_step(run, run.memory, &inputs, blank).await?.map_err(failed)?.concat();
        }
        for sample in &source.samples {
            let SummaryShape::Sample { layout, .. } = &sample.shape else {
                return Err(failed(format!("the {sample} is not a sample")));
            };
            inputs.iter_mut().for_each(|input| input.hidden.push(HiddenRows::all_but(&sample.filter)));
            // Finding the rows takes a copy of one input at a time, and a number for each row that is kept.
            let selecting = largest_bytes(&inputs) + run.limits.rows * size_of::<u32>() as u64;
            let selection = self.scan_step(run, selecting, &inputs, Selection::of).await?.map_err(failed)?;

            inputs = Vec::new();
            let spec = Arc::new(run.spec.with_layout(layout.clone()));
            let keep = |segment: &_| inputs.push(Input::whole(Clone::clone(segment), 0));
            let written = self.write_slices(run, &spec, Arc::new(selection), Cut::Nowhere, keep).await?;
            files.extend(written.into_iter().map(|file| file.into_section_of(sample.id())));
        }
        Ok(files)
    }
}

/// Inputs with the same rows, in which the values that are to be forgotten are null. The rows that have such values are
/// written anew, without those columns.
fn blanked(spec: &TableSpec, input: &Input) -> Result<Vec<Input>, ScanError> {
    let (blanking, hidden): (Vec<_>, Vec<_>) = input.hidden.iter().cloned().partition(|it| !it.blank.is_empty());
    let mut inputs = vec![Input { hidden, ..input.clone() }];
    for forgotten in blanking {
        let columns = spec.columns.iter().filter(|it| !forgotten.blank.contains(&it.name)).cloned().collect();
        let mut rewritten = Rows::new(&TableSpec { columns, ..spec.with_layout(Default::default()) });
        for input in &mut inputs {
            let mut matching = with_private_copy(input);
            matching.intervals = matching.intervals.intersect(&forgotten.interval.into());
            matching.hidden.push(HiddenRows::all_but(&forgotten.filter));
            rewritten.push_section(&input.segment, input.section, visible_rows(&matching)?)?;
            input.hidden.push(HiddenRows { blank: Vec::new(), ..forgotten.clone() });
        }
        inputs.extend(rewritten.write(&Split::default())?.into_iter().map(|segment| Input::whole(segment, 0)));
    }
    Ok(inputs)
}

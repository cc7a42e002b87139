//! Writes samples. Each is a compaction of the rows that it keeps, sorted by its key across all their time.

use crate::{
    Server,
    compact::Selection,
    job::{Run, failed, largest_bytes},
};
use baton_scan::Input;
use baton_types::{Hidden, Interval, PartFile, SummaryShape, scan::Filter};
use baton_wire::{CallError, Cut, SampleSource};
use std::sync::Arc;

impl Server {
    /// Only the first sample reads the source's inputs. Each of the others reads the one before it.
    pub(crate) async fn write_samples(&self, run: &Run, source: &SampleSource) -> Result<Vec<PartFile>, CallError> {
        let (mut inputs, mut files) = (run.opened.inputs(&source.inputs), Vec::new());
        for sample in &source.samples {
            let SummaryShape::Sample { layout, .. } = &sample.shape else {
                return Err(failed(format!("the {sample} is not a sample")));
            };
            let others = Hidden {
                blank: Vec::new(),
                interval: Interval::ALL,
                below: None,
                filter: Filter::Not(Box::new(sample.filter.clone())),
            };
            inputs.iter_mut().for_each(|input| input.hidden.push(others.clone()));
            // Finding the rows takes a copy of one input at a time, and a number for each row that is kept.
            let selecting = largest_bytes(&inputs) + run.limits.rows * size_of::<u32>() as u64;
            let selection = self.step(run, selecting, move || Selection::of(&inputs)).await?.0.map_err(failed)?;

            inputs = Vec::new();
            let spec = Arc::new(run.spec.with_layout(layout.clone()));
            let keep = |segment: &_| inputs.push(Input::whole(Clone::clone(segment), 0));
            let written = self.write_slices(run, &spec, Arc::new(selection), Cut::Nowhere, keep).await?;
            files.extend(written.into_iter().map(|file| file.into_section_of(sample.id())));
        }
        Ok(files)
    }
}

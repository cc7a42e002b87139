//! Sends a tombstone's filter once for a whole request, and not once for each of its pieces.

use crate::{CallError, Job, Piece, Request, RunJob, RunScan};
use baton_types::{HiddenRows, scan::Filter};
use serde::{Deserialize, Serialize};
use std::{collections::HashMap, sync::Arc};

/// The filters that have been taken out of a request's pieces. They are put back when the request is decoded, so a
/// handler always finds this empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SharedFilters {
    filters: Vec<Arc<Filter>>,
    /// For each of the request's [`HiddenRows`], in order, the position of its filter.
    uses: Vec<u32>,
}

impl SharedFilters {
    fn take_from<'a>(hidden: impl Iterator<Item = &'a mut HiddenRows>) -> Self {
        let (mut shared, mut positions, placeholder) = (Self::default(), HashMap::new(), Arc::new(Filter::TRUE));
        for hidden in hidden {
            let filter = std::mem::replace(&mut hidden.filter, placeholder.clone());
            shared.uses.push(*positions.entry(Arc::as_ptr(&filter)).or_insert_with(|| {
                shared.filters.push(filter);
                shared.filters.len() as u32 - 1
            }));
        }
        shared
    }

    fn put_back<'a>(self, hidden: impl Iterator<Item = &'a mut HiddenRows>) -> Result<(), CallError> {
        let mut uses = self.uses.iter();
        for hidden in hidden.take_while(|_| !self.uses.is_empty()) {
            let filter = uses.next().and_then(|position| self.filters.get(*position as usize));
            hidden.filter =
                filter.ok_or_else(|| CallError::Failed("a request lacks one of its filters".into()))?.clone();
        }
        Ok(())
    }
}

impl RunScan {
    /// This request with each filter only once. It is only fit to be sent.
    #[must_use]
    pub fn sharing_filters(mut self) -> Self {
        self.filters = SharedFilters::take_from(self.hidden_rows());
        self
    }

    fn hidden_rows(&mut self) -> impl Iterator<Item = &mut HiddenRows> {
        self.pieces.iter_mut().flat_map(|piece| match piece {
            Piece::File(piece) => &mut piece.hidden[..],
            Piece::Tail(piece) => &mut piece.hidden,
            Piece::Keys(_) | Piece::Live(_) => &mut [],
        })
    }
}

impl RunJob {
    /// As [`RunScan::sharing_filters`].
    #[must_use]
    pub fn sharing_filters(mut self) -> Self {
        self.filters = SharedFilters::take_from(self.hidden_rows());
        self
    }

    fn hidden_rows(&mut self) -> impl Iterator<Item = &mut HiddenRows> {
        let mut lists = match &mut self.job {
            Job::OnlySamples | Job::Fold { .. } | Job::SealShard(_) => Vec::new(),
            Job::Compact { inputs, .. } | Job::Cluster { inputs, .. } | Job::Repack { sections: inputs, .. } => {
                vec![inputs]
            }
            Job::Summarise { sections, .. } => sections.iter_mut().map(|it| &mut it.inputs).collect(),
            Job::RollUp { summaries, stay_raw, .. } => {
                summaries.iter_mut().map(|it| &mut it.inputs).chain([stay_raw]).collect()
            }
            Job::SplitLeaf { parts } => {
                parts.iter_mut().flat_map(|(summaries, _)| summaries).map(|it| &mut it.inputs).collect()
            }
        };
        lists.extend(self.samples.iter_mut().map(|it| &mut it.inputs));
        lists.into_iter().flatten().flat_map(|piece| &mut piece.hidden)
    }
}

/// Gives the pieces of a request that has arrived their filters again, and spells out those that were sent as one.
pub(crate) fn restore(request: &mut Request) -> Result<(), CallError> {
    match request {
        Request::RunScan(scan) => {
            std::mem::take(&mut scan.filters).put_back(scan.hidden_rows()).map(|()| scan.spell_out_tails())
        }
        Request::RunJob(job) => std::mem::take(&mut job.filters).put_back(job.hidden_rows()),
        _ => Ok(()),
    }
}

//! The nodes' replies to one read, until they are merged.

use crate::{exchange::KeptRuns, memory::Reservation};
use baton_scan::Partial;
use baton_types::{QueryError, scan::Scan};
use bytes::Bytes;

/// Replies that together hold each row of a plan once. They are encoded partials or, if the scan was partitioned, runs
/// that nodes keep.
#[derive(Default)]
pub(crate) struct Replies {
    partials: Vec<Bytes>,
    runs: Vec<KeptRuns>,
}

impl Replies {
    pub fn of_partial(encoded: Bytes) -> Self {
        Self { partials: vec![encoded], ..Self::default() }
    }

    pub fn of_runs(runs: KeptRuns) -> Self {
        Self { runs: vec![runs], ..Self::default() }
    }

    /// Combines the replies for two disjoint sets of pieces.
    pub fn with(mut self, other: Self) -> Self {
        self.partials.extend(other.partials);
        self.runs.extend(other.runs);
        self
    }

    pub fn is_empty(&self) -> bool {
        self.partials.is_empty() && self.runs.is_empty()
    }

    /// The encoded size of the partials.
    pub fn bytes(&self) -> usize {
        self.partials.iter().map(Bytes::len).sum()
    }

    pub fn into_runs(self) -> Vec<KeptRuns> {
        assert!(self.partials.is_empty(), "the rows of a partial would be lost");
        self.runs
    }

    /// Decodes the partials and merges them into `total`, or into an empty partial if there is none.
    pub fn merge_into(
        self,
        mut total: Option<Partial>,
        scan: &Scan,
        reserved: &Reservation,
    ) -> Result<Partial, QueryError> {
        assert!(self.runs.is_empty(), "the rows of runs would be lost");
        for reply in self.partials {
            // The replies' memory was reserved as they arrived, so this only stops a scan that has been cancelled.
            reserved.grow(0)?;
            let partial = Partial::decode(scan, reply).map_err(|error| QueryError::Internal(error.to_string()))?;
            match &mut total {
                Some(total) => total.absorb(scan, partial),
                None => total = Some(partial),
            }
        }
        Ok(total.unwrap_or_else(|| Partial::empty(scan)))
    }
}

//! Where the rows of one stage are, and how to make them again.

use super::tasks::InputSize;
use crate::exchange::KeptRuns;
use baton_scan::partitioned::PARTITIONS;
use baton_types::{
    NodeId, TableScan,
    in_flight::Reservation,
    scan,
    shuffle::{KeyQuestion, KeySummary, PartnerFilter, Share, Split, Stage, StageRows},
};
use baton_wire::FragmentInput;
use bytes::Bytes;
use parking_lot::Mutex;
use std::{ops::Range, sync::Arc};

pub enum Recipe {
    Inline { page: Bytes, rows: u64, _held: Reservation },
    Scan { scan: TableScan, partners: Vec<PartnerFilter>, split: Split },
    Stage(Stage),
}

/// The rows of one stage.
pub struct Output {
    pub recipe: Recipe,
    /// Invariant: no two have a partition in common.
    pub parts: Mutex<Vec<Arc<Part>>>,
    /// What other scans have been narrowed by, without the Bloom filter.
    pub summary: Mutex<Option<(KeyQuestion, KeySummary)>>,
}

/// The rows that were made from some partitions of a stage's inputs. A scan has one part, which stands for all partitions.
pub struct Part {
    pub from: Vec<Range<u16>>,
    pub rows: u64,
    pub runs: Vec<KeptRuns>,
}

impl Output {
    pub fn new(recipe: Recipe) -> Arc<Self> {
        Arc::new(Self { recipe, parts: Mutex::default(), summary: Mutex::default() })
    }

    pub fn of(rows: &StageRows) -> &Self {
        rows.handle.downcast_ref().expect("a broker made it")
    }

    pub fn parts(&self) -> Vec<Arc<Part>> {
        self.parts.lock().clone()
    }

    /// How many sets of runs nodes keep of it.
    pub fn places(&self) -> usize {
        self.parts().iter().map(|part| part.runs.len()).sum()
    }

    /// For each partition, whether its rows are still to be made.
    pub fn missing(&self) -> Vec<bool> {
        let mut missing = vec![!matches!(self.recipe, Recipe::Inline { .. }); PARTITIONS];
        for partition in self.parts().iter().flat_map(|part| part.from.iter().cloned().flatten()) {
            assert!(std::mem::take(&mut missing[usize::from(partition)]), "a partition would count twice");
        }
        missing
    }

    /// Whether tasks that read it before and after it was made again add up to a right result.
    pub fn is_repeatable(&self, share: Share) -> bool {
        let Recipe::Scan { scan, split, .. } = &self.recipe else { return false };
        let keys = split.keys();
        match (&scan.scan.output, share) {
            (scan::Output::Rows(_), _) => share == Share::Whole || !keys.is_empty(),
            (scan::Output::Groups { keys: grouped, .. }, Share::Partitions) => {
                scan.stages.is_empty() && !keys.is_empty() && keys.iter().all(|key| *key < grouped.len())
            }
            (scan::Output::Groups { .. }, Share::Whole) => false,
        }
    }

    pub fn size(&self, share: Share) -> InputSize {
        let mut size = InputSize { share, has_keys: false, rows: 0, partition_bytes: vec![0; PARTITIONS] };
        match &self.recipe {
            Recipe::Inline { page, rows, .. } => (size.rows, size.partition_bytes[0]) = (*rows, page.len() as u64),
            Recipe::Scan { split, .. } | Recipe::Stage(Stage { split, .. }) => size.has_keys = !split.keys().is_empty(),
        }
        for part in self.parts() {
            size.rows += part.rows;
            for runs in &part.runs {
                size.partition_bytes.iter_mut().zip(&runs.partition_bytes).for_each(|(sum, bytes)| *sum += bytes);
            }
        }
        size
    }

    pub fn into_rows(self: Arc<Self>) -> StageRows {
        let InputSize { rows, partition_bytes, .. } = self.size(Share::Whole);
        StageRows { rows, bytes: partition_bytes.iter().sum(), handle: self }
    }

    /// How `reader` finds it.
    pub fn as_input(&self, share: Share, reader: NodeId) -> FragmentInput {
        if let Recipe::Inline { page, .. } = &self.recipe {
            assert_eq!(share, Share::Whole, "every task would count these rows");
            return FragmentInput::Inline(page.clone());
        }
        let source = |runs: &KeptRuns| ((runs.node != reader).then(|| runs.peer.address.clone()), runs.id);
        FragmentInput::Kept { sources: self.parts().iter().flat_map(|part| &part.runs).map(source).collect(), share }
    }
}

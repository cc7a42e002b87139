//! What tuning remembers of its own decisions. It is in the catalog, so that any broker can carry on from it.

use crate::{Layout, Millis, SummaryId, sample::Ladder};
use serde::{Deserialize, Serialize};

/// One thing that tuning can choose.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChoiceId {
    SortKey,
    Index(String),
    /// A summary or a second copy.
    Summary(SummaryId),
    /// This variant and the next two are entries of the ladder of samples. Each names its column.
    SampleWeight(String),
    SampleValues(String),
    /// The samples are sorted by the column, or have an index on it.
    SampleOrder(String),
}

impl ChoiceId {
    pub fn is_sample(&self) -> bool {
        matches!(self, Self::SampleWeight(_) | Self::SampleValues(_) | Self::SampleOrder(_))
    }

    pub fn of_samples(ladder: &Ladder) -> Vec<Self> {
        let weights = ladder.weights.iter().map(|it| Self::SampleWeight(it.column.clone()));
        let orders = ladder.orders.iter().flat_map(Layout::seekable_columns).cloned().map(Self::SampleOrder);
        weights.chain(ladder.distinct.iter().cloned().map(Self::SampleValues)).chain(orders).collect()
    }
}

/// Why something was chosen.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChoiceNote {
    pub id: ChoiceId,
    pub since: Millis,
    pub reason: String,
    /// What the scans that it was chosen for had cost until then, as measured, in percent of what the model said.
    pub measured_percent: u32,
}

/// A choice that was dropped because it was not worthwhile. It is not made again for a while.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rejection {
    pub id: ChoiceId,
    pub definition: String,
    pub at: Millis,
    pub reason: String,
}

/// Tuning's record of what it has chosen and rejected for one table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TuningNotes {
    pub chosen: Vec<ChoiceNote>,
    pub rejected: Vec<Rejection>,
    /// When the traffic last called for a large change. Small ones may follow for some minutes after that.
    pub learning_since: Option<Millis>,
    /// When a choice was last given up for a better one, and how many times in a row that has happened.
    pub last_replacement: Option<(Millis, u8)>,
    /// As `last_replacement`, for the last change of the samples.
    pub last_sample_change: Option<(Millis, u8)>,
}

impl TuningNotes {
    pub fn note(&self, id: &ChoiceId) -> Option<&ChoiceNote> {
        self.chosen.iter().find(|note| note.id == *id)
    }
}

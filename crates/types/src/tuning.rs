//! What tuning remembers of its own decisions. It is in the catalog, so that any broker can carry on from it.

use crate::{Millis, SummaryId};
use serde::{Deserialize, Serialize};

/// One thing that tuning can choose.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChoiceId {
    SortKey,
    Index(String),
    /// A summary or a second copy.
    Summary(SummaryId),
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

/// A choice that was dropped because it did not pay. It is not made again for a while.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rejection {
    pub id: ChoiceId,
    pub definition: String,
    pub at: Millis,
    pub reason: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TuningNotes {
    pub chosen: Vec<ChoiceNote>,
    pub rejected: Vec<Rejection>,
    /// When the traffic last called for a large change. Small ones may follow for some minutes after that.
    pub learning_since: Option<Millis>,
    /// When a choice was last given up for a better one, and how many times in a row that has happened.
    pub last_replacement: Option<(Millis, u8)>,
}

impl TuningNotes {
    pub fn note(&self, id: &ChoiceId) -> Option<&ChoiceNote> {
        self.chosen.iter().find(|note| note.id == *id)
    }
}

//! What format 10 stores of a Kafka partition's time, by which its `dedupe` forgot ids.
//!
//! Its commits must still lead to the same catalog, and its ingesters read this until an upgrade is finished. From then on
//! [`crate::id_expiry`] takes its place. See journal/dedupe-time.md.

use baton_types::{Millis, Offset};
use serde::{Deserialize, Serialize};

const MOST_GAPS: usize = 5;

/// A partition's time after some record.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogClock {
    /// It never goes back.
    pub now: Millis,
    /// `None` if every stamp is believed, as the built-in log's are, and Kafka's before format 10.
    pub doubts: Option<StampDoubts>,
}

/// The reader's wall clock and the table's `within` at one checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReaderClock {
    /// The checkpoint's first offset.
    pub from: Offset,
    pub read_at: Millis,
    pub within: Millis,
}

/// The evidence by which 0.4.1 chose which of a partition's stamps to believe. Most fields only keep their places in the format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StampDoubts {
    pub read_at: Millis,
    within: Millis,
    live_from: Millis,
    newest_live: Millis,
    live_run: Option<(u8, Millis)>,
    surely_live: Millis,
    crept_to: Millis,
    leapt_to: Millis,
    unproven: Millis,
    gaps: [Gap; MOST_GAPS],
    last: Millis,
    neighbour: Millis,
    candidate: Option<Candidate>,
    /// A file of ids from before this offset expires even if it has a stamp from the future.
    pub set_by: Offset,
    pub(crate) unstamped_at: Option<Millis>,
    pub(crate) far_ahead: Option<(Millis, Millis)>,
}

/// The ids from the time `from` on are kept for as long as those from `to`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Gap {
    from: Millis,
    to: Millis,
    late: Millis,
}

/// The stamp that was to become the partition's time next.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Candidate {
    stamp: Millis,
    offset: Offset,
    votes: u8,
    reached: Millis,
    highest: Millis,
}

impl StampDoubts {
    /// For records that are read when the wall clock shows `read_at`.
    pub fn reading(self, read_at: Millis, within: Millis) -> Self {
        const LIVE_FOR: Millis = 10_000;
        Self { read_at, within, live_from: read_at.saturating_sub(within.min(LIVE_FOR)), ..self }
    }

    pub(crate) fn reader_from(&self, from: Offset) -> ReaderClock {
        ReaderClock { from, read_at: self.read_at, within: self.within }
    }
}

impl LogClock {
    /// The time from which the id of a late record would be kept. After a pause it is ahead of `now`.
    pub fn recent(&self) -> Millis {
        let borne_out = |it: Candidate| if it.reached > 0 { it.highest.max(it.stamp) } else { 0 };
        self.doubts.map_or(0, |doubts| doubts.newest_live.max(doubts.candidate.map_or(0, borne_out))).max(self.now)
    }

    /// No later record is compared with an id that is kept from before this time.
    pub(crate) fn horizon(&self, within: Millis) -> Millis {
        let since = self.now.saturating_sub(within);
        let open_gaps = self.doubts.iter().flat_map(|it| it.gaps).filter(|gap| gap.to >= since);
        open_gaps.fold(since, |since, gap| since.min(gap.from))
    }
}

//! The checkers. `ledger` watches commits and deletions as they happen, with `horizons`, `settling` what is left when all is quiet, and
//! `promises` holds every answer against `model`, which has only the log and the clients' requests to go by.

pub mod horizons;
mod ledger;
pub mod model;
pub mod promises;
mod repeats;
pub mod settling;
mod stamps;

pub use ledger::Ledger;

use crate::clients::{
    events::Row,
    queries::{Lines, Shape},
    samples::Sample,
};
use baton_broker::{QueryOptions, Stale};
use baton_catalog::Op;
use baton_types::{Interval, Intervals, Offset, Partition, QueryError, Version, sample::Sampling};
use std::{collections::BTreeMap, time::Duration};

#[derive(Clone, Debug)]
pub struct Violation {
    pub checker: &'static str,
    pub what: String,
}

/// Returns the violation unless the condition holds.
macro_rules! ensure {
    ($holds:expr, $checker:expr, $($message:tt)*) => {
        if !$holds {
            return Err($crate::check::Violation { checker: $checker, what: format!($($message)*) });
        }
    };
}
pub(crate) use ensure;

/// All that the clients sent and got back.
#[derive(Default)]
pub struct History {
    pub log: BTreeMap<Partition, Vec<Logged>>,
    /// The partitions that have lost their tail, and for each time whether a new leader epoch began.
    pub divergences: BTreeMap<Partition, Vec<bool>>,
    /// The rows of each load, by its id less one.
    pub loads: Vec<Vec<Row>>,
    /// When each run of a broker began.
    pub broker_starts: Vec<Duration>,
    /// How many have been asked for, and have not ended.
    pub joins_in_stages: usize,
    pub proposals: Vec<Proposal>,
    /// In the order of their answers.
    pub queries: Vec<Asked>,
}

#[derive(Default)]
pub struct Logged {
    pub offset: Offset,
    /// `None` if it is malformed.
    pub rows: Option<Vec<Row>>,
    /// Its timestamp in the log, if the table has `dedupe`.
    pub timestamp: baton_types::Millis,
    /// When the log acknowledged it.
    pub at: Duration,
    /// Tells it from other records that Kafka has had at this offset. Zero in the built-in log.
    pub fingerprint: u64,
    /// Its key in Kafka.
    pub key: u64,
    /// The position in the history of the record that came before it in the log.
    pub previous: Option<usize>,
    /// Kafka has lost it with its tail. It may have been saved before.
    pub is_lost: bool,
    /// Compaction has removed it. It may have been saved before.
    pub is_compacted: bool,
    /// It took the place of a lost tail, which only a reader of the log can notice.
    pub reuses_offset: bool,
}

pub struct Asked {
    pub shape: Shape,
    pub sample: Option<Sample>,
    pub window: Interval,
    pub options: QueryOptions,
    pub at: Duration,
    /// The head when it was asked. If its broker polled, the newest version that had been witnessed.
    pub head: Version,
    /// How many queries had been answered by then.
    pub answers_before: usize,
    /// How many other joins in stages were under way when it began, or when it ended.
    pub joins_beside: usize,
    pub outcome: Result<Answered, QueryError>,
}

pub struct Answered {
    pub version: Version,
    pub offsets: Vec<Offset>,
    pub missing: Intervals,
    pub stale: Option<Stale>,
    /// The sample that it read in place of all rows.
    pub sampling: Option<Sampling>,
    /// The sample that a complete answer would have read, where the catalog alone tells.
    pub sampling_if_complete: Option<Sampling>,
    pub lines: Lines,
    pub explained: Vec<String>,
}

impl Answered {
    /// Whether it says that it is the exception to promise 6.
    pub fn is_of_old_version(&self) -> bool {
        self.stale.as_ref().is_some_and(|stale| stale.reason == baton_broker::StaleReason::NotCurrent)
    }
}

/// A client's request to change the catalog. Its outcome is unknown if it was neither refused nor acknowledged.
pub struct Proposal {
    pub id: u64,
    pub op: Op,
    pub is_refused: bool,
    pub acknowledged: Option<Version>,
}

//! How a broker has servers run the stages of a large join or window. See [`baton_types::shuffle`].
//!
//! The stages' rows are runs, which are kept and fetched like those of a group-by.

use crate::{Origin, Produced, RunsId};
use baton_types::{
    QueryId,
    shuffle::{KeyQuestion, Share, Split},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Asks a server to run a fragment once for each task, and to keep all their rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunFragment {
    pub query: QueryId,
    pub fragment: Bytes,
    pub inputs: Vec<FragmentInput>,
    /// They are started in this order.
    pub tasks: Vec<FragmentTask>,
    pub split: Split,
    /// Whether the query is an asynchronous one or an export, which gives way to the others.
    pub is_long: bool,
    /// See [`baton_types::shuffle::Stage`], for this field and the next.
    pub most_bytes: u64,
    pub refusal: String,
    pub origin: Origin,
}

/// Pauses a long query's tasks on a server until this call is cancelled, or for `at_most`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PauseTasks {
    pub query: QueryId,
    pub at_most: std::time::Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FragmentInput {
    /// One page, which every task gets.
    Inline(Bytes),
    /// All of a stage's runs, each with the address of its node unless that is this one.
    Kept { sources: Vec<(Option<String>, RunsId)>, share: Share },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FragmentTask {
    pub partitions: Range<u16>,
    /// About how many rows each input has for this task.
    pub input_rows: Vec<u64>,
    /// The encoded size of the rows that its operators may have to hold.
    pub held_bytes: u64,
}

/// The reply to [`RunFragment`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FragmentDone {
    pub produced: Produced,
    pub rows: u64,
    pub cpu_us: u64,
}

/// Asks a node about the keys of the rows that it keeps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SummariseKeys {
    pub id: RunsId,
    pub question: KeyQuestion,
    pub origin: Origin,
}

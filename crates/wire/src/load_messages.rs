//! The requests of a load that runs on servers.

use crate::Owners;
use baton_types::{
    Format, GoneMarks, LoadId, MarkedObject, MetEnds, SegmentMeta, TableId, TableSpec, Version, format::Since0_4_1,
    shaping::OtherCases,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt, sync::Arc};

/// A client's credentials for a bucket, as JSON. No log shows them.
#[derive(Clone, Serialize, Deserialize)]
pub struct LentSecret(pub String);

impl fmt::Debug for LentSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("(hidden)")
    }
}

/// Has a server turn one part of a load into segments in deep storage. They are garbage until the caller stages them.
/// The reply is a refusal if no other attempt could do better.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunLoadPart {
    pub load: LoadId,
    pub part: u32,
    /// The files' ids get this stamp.
    pub read_at: Version,
    pub spec: Arc<TableSpec>,
    pub format: Format,
    /// The most decoded bytes that one segment may have.
    pub file_bytes: u64,
    /// It is 1 unless the rows are a sample.
    pub one_in: u32,
    /// What to read, as the client wrote it. Only a worker process looks inside.
    pub work: Arc<str>,
    pub access: LentSecret,
    /// Only a broker of 0.4.1 sends any. The part then fails, since no rows are compared.
    #[serde(with = "Since0_4_1")]
    pub gone: GoneMarks,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoadPartDone {
    pub files: Vec<SegmentMeta>,
    /// The number of records that gave no row.
    pub filtered: u64,
    /// This and the next two are always empty.
    #[serde(with = "Since0_4_1")]
    pub marked: Vec<MarkedObject>,
    #[serde(with = "Since0_4_1")]
    pub met_ends: BTreeMap<String, MetEnds>,
    #[serde(with = "Since0_4_1")]
    pub other_cases: OtherCases,
}

/// Asks a server how far it has come with the parts of a load.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLoadParts(pub LoadId);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoadParts {
    /// How many parts the server runs at once.
    pub slots: u32,
    /// How much of each running part's input it has read.
    pub read_bytes: BTreeMap<u32, u64>,
}

/// Asks a broker for the loads of a table that it drives, or has lately driven, for these users.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchLoads {
    pub table: TableId,
    pub owners: Owners,
    /// Fresh keys for one of them, since temporary keys may expire before a load ends.
    pub keys: Option<(LoadId, LentSecret)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoadProgress {
    /// The client's name for what it asked, by which it finds the load again.
    pub command: String,
    /// From 0 to 1.
    pub progress: f64,
    pub rows: u64,
    pub filtered: u64,
    /// Whether another broker has run some parts, whose records are not in `filtered`.
    pub is_resumed: bool,
    /// Whether every part is staged, so that `rows` is final.
    pub is_staged: bool,
    /// Why the latest part had to be tried again, unless one has succeeded since.
    pub problem: Option<String>,
    /// Why the load has failed.
    pub error: Option<String>,
}

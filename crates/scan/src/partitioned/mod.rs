//! Exact group-bys with more groups than one table should hold. See journal/many-groups.md and journal/packed-keys.md.
//!
//! ```text
//! rows ─► a small table on each thread ─► runs, split by the keys' hash ─► each partition merged and finished ─► next stage
//!         (fold)                          (runs; in memory or on disk)     (reduce; on any thread of any node)
//! ```
//!
//! A group's key decides its partition, so a partition can be finished alone: `HAVING`, a top-N or a second group-by
//! run there, and a broker gets only what can reach the answer. That hash only places a group. Keys are compared in full,
//! or by a keyed fingerprint of 128 bits where they need not be spelled (`unspelled`).

mod chunk;
mod joined;
mod plan;
pub(crate) mod reduce;
mod runs;
mod storage;
mod table;
mod unspelled;

pub(crate) use chunk::{KeyColumn, RunKey, Strings};
pub use plan::{ExchangePlan, Step};
pub(crate) use runs::RunWriter;
pub use runs::{Runs, Slice};
pub(crate) use storage::Storage;
pub use storage::{Spill, free_bytes};
pub use unspelled::Ranking;

/// How many partitions the groups are split into. A hundred million groups then make tables of some tens of megabytes.
pub const PARTITIONS: usize = 1 << PARTITION_BITS;
const PARTITION_BITS: u32 = 8;

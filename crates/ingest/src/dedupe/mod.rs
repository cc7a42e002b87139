//! Drops the rows of a table with `dedupe` whose ids their partition has stored lately. See journal/deduplication.md.
//!
//! The catalog's [`baton_catalog::IdWindow`] says which ids those are, and a leader's memory is only a copy of its files.
//! `list` has the files' bytes, `queue` finds an id in memory, `window` keeps that copy in step with the catalog, `times`
//! says which ids a record can repeat, and `gate` decides on each row. None of them does I/O. `reader` reads the files, and `upkeep` merges, repairs and bequeaths them.
//! After Kafka has gained partitions, `compare`, `claims` and `answer` find the ids that came by another partition.

mod answer;
pub mod claims;
pub mod compare;
pub mod gate;
pub mod list;
mod queue;
pub mod reader;
pub mod times;
pub mod upkeep;
pub mod window;

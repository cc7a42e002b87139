//! The built-in log: one node with one disk. It survives kills and the loss of power, but not the loss of that disk.
//!
//! The appends that wait together, of all partitions, become one *group*: a file that is written once, so no file is ever
//! left half appended.
//! `format` has the files' bytes, `index` knows what is where, `disk` writes, recovers and deletes files, `compaction`
//! empties the files that are only partly needed, `clock` times the appends, `node` answers requests, and `client` makes them.

mod bookmarks;
pub mod client;
mod clock;
mod compaction;
mod disk;
mod format;
mod index;
pub mod node;
mod packed_ranges;
mod receipts;
mod routed;

pub use index::is_same_disk;

//! Chooses a table's sort key, indexes, summaries, second copies and samples from a log of its queries. It is pure: the broker
//! keeps the log, takes the measurements that are asked for, and commits what is decided. See docs/guides/tuning.md.
//!
//! ```text
//! log ─► workload ─► candidates ─► options ─► select ─► decide ─► Choices
//!          ▲                         ▲ priced by `cost`   ▲ `review` of what was chosen before
//!          └── density, statistics ──┘
//! ```
//!
//! The scans that estimates were made from go to `ladder` instead, which chooses the samples.

mod candidates;
mod clustering;
mod cost;
mod decide;
pub mod density;
mod ladder;
pub mod log;
mod options;
mod review;
mod select;
mod sort_key;
mod statistics;
mod suggest;
mod tenant;
mod workload;

pub use decide::{Inputs, Policy, decide};
pub use statistics::{ENCODED_ROWS, GroupSizes, Magnitudes, Measurement, MeasurementRequest, Statistics};
pub use suggest::suggestions;
pub use tenant::find_tenants;

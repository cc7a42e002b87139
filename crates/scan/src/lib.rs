//! Runs a [`Scan`](baton_types::scan::Scan) over segments into a [`Partial`] that can be merged, sent and finished.
//!
//! `select` finds an [`Input`]'s rows, on packed keys. `fold` gathers their columns and adds them to a `partial`.
//! The [`Pool`] decides where and when that runs. Raw rows and [`summary`] rows fold into the same partial.
//! A top-N of many groups goes through a [`sieve`]. A scan with too many groups even so is [`partitioned`].
//! The later stages of a scan read a `frame`: the result of the stage before.

mod codec;
mod error;
mod evaluate;
mod fold;
mod frame;
mod partial;
pub mod partitioned;
mod pool;
mod select;
pub mod sieve;
mod sketch;
pub mod summary;
mod vector;

pub use codec::Malformed;
pub use error::ScanError;
pub use evaluate::{EvaluationLimits, evaluate};
pub use fold::Stats;
pub use frame::run_stage;
pub use partial::{Partial, Reserve};
pub use pool::{Held, Limits, Pool, Reduction, RunCopier, run_here};
pub use select::{Input, visible_rows};

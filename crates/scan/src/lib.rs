//! Runs a [`Scan`](baton_types::scan::Scan) over segments. The outcome is a [`Partial`]: a partial result that can be
//! merged with others, sent to another node, and finished into rows.
//!
//! A scan of one [`Input`] has two halves. The module `select` finds the rows that pass the filter, mostly without
//! decoding them. The module `fold` then reads the columns of those rows, and aggregates ("folds") them into a
//! `partial`. Raw rows and the rows of a [`summary`] are aggregated into the same partial. The [`Pool`] decides on
//! which threads, and in which order, scans run.
//!
//! A top-N over many groups goes through a [`sieve`], which builds only the groups that may win. A group-by that is too
//! large for one hash table is [`partitioned`]. A scan may have later stages, each of which reads the result of the
//! stage before it as a `frame`.

mod codec;
mod error;
mod evaluate;
mod fingerprint;
mod fold;
mod frame;
mod key_hash;
mod lookup;
mod partial;
pub mod partitioned;
mod periods;
mod pool;
mod select;
pub mod shuffle;
pub mod sieve;
mod sketch;
pub mod summary;
mod vector;
pub mod winners;

pub use baton_segment::vectorized;
pub use codec::Malformed;
pub use error::ScanError;
pub use evaluate::{EvaluationLimits, evaluate};
pub use fold::Stats;
pub use frame::run_stage;
pub use lookup::{Classes, LookupTable, classify};
pub use partial::{
    Partial, Reserve,
    cells::{has_cells, scan_of_cells},
    funnels::Funnels,
    shared_scan::SharedScan,
};
pub use periods::Period;
pub use pool::{Held, Limits, Pool, Reduction, RunCopier, Scanning, run_here};
pub use select::{Input, NeededColumns, RowMask, fold_case, needed_blocks, needed_columns, visible_rows};
pub use sketch::{ExactMoments, ExactSum, Moments, Quantiles, Total};
pub use vector::values_of;

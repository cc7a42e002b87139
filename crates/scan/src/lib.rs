//! Runs a [`Scan`](baton_types::scan::Scan) over segments into a [`Partial`] that can be merged, sent and finished.
//!
//! `select` finds an [`Input`]'s rows, on packed keys. `fold` gathers their columns and adds them to a `partial`.
//! The [`Pool`] decides where and when that runs. Raw rows and [`summary`] rows fold into the same partial.
//! A top-N of many groups goes through a [`sieve`]. A scan with too many groups even so is [`split`] into several.

mod codec;
mod error;
mod fold;
mod partial;
mod pool;
mod select;
pub mod sieve;
mod sketch;
pub mod split;
pub mod summary;
mod vector;

pub use codec::Malformed;
pub use error::ScanError;
pub use fold::Stats;
pub use partial::{Partial, Reserve};
pub use pool::{Held, Limits, Pool, run_here};
pub use select::{Input, visible_rows};

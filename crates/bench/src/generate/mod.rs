//! The events of an ad exchange. Each is a pure function of a seed and its number, in integer arithmetic alone, so
//! that any process on any machine can work out what a query must return.

mod distribution;
mod event;
mod history;
pub mod labels;
mod parquet_file;
mod stream;

pub use event::{ADVERTISERS, Event, Field};
pub use history::History;
pub use stream::Stream;

use baton_types::TableSpec;

/// The table `events`, on the built-in log, with the sort key and the summaries that its dashboards call for.
pub fn table() -> TableSpec {
    TableSpec::from_json(include_str!("table.json")).expect("the table file is valid")
}

//! The events of an ad exchange. Each is a pure function of a seed and its number, in integer arithmetic alone, so
//! that any process on any machine can work out what a query must return.

mod distribution;
mod event;
mod history;
pub mod labels;
mod market;
mod parquet_file;
mod stream;

pub use event::{Event, Field, ID, MICROS};
pub use history::History;
pub use market::{ADVERTISERS, Cycle, Market, Mix};
pub use stream::Stream;

use baton_types::{TIME, TableSpec};
use serde_json::json;

/// The table `events`, on the built-in log. The simple mix declares the sort key and the summaries that its dashboards
/// call for, and the production mix only columns.
pub fn table(mix: Mix) -> TableSpec {
    let file = match mix {
        Mix::Simple => include_str!("table.json").to_owned(),
        Mix::Production => {
            let kind = |field: Field| match field {
                _ if field.is_string() => "string",
                _ if field.is_double() => "double",
                _ => "long",
            };
            let fields = Field::ALL.map(|field| (field.name(), kind(field)));
            let columns = [(TIME, "timestamp")].into_iter().chain(fields).chain([(ID, "long")]);
            let columns = Vec::from_iter(columns.map(|(name, kind)| json!({"name": name, "type": kind})));
            json!({"name": "events", "columns": columns}).to_string()
        }
    };
    TableSpec::from_json(&file).expect("the table file is valid")
}

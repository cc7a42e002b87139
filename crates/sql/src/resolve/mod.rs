//! Finds the table, view, function or column that each name in a query means, as DataFusion makes a plan of the syntax tree.

pub mod ambiguous;
pub mod catalog;
pub mod from_clause;
pub mod implied_time;
mod information;
pub mod input_names;
pub mod pg_catalog;
pub mod scopes;
pub mod views;
pub mod with_names;

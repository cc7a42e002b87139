//! The crate against a table kept as plain rows of values.

mod clustering;
mod excerpts;
mod json;
mod model;
mod reading;
mod sample;
mod uploads;
mod writing;

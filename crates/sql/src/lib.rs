//! SQL over a [`Snapshot`](baton_types::Snapshot). docs/sql.md is the language's reference.
//!
//! ```text
//! text ─ shape ─► plan cache ── hit ──────────────────────────────────────────┐
//!                    │ miss                                                   ▼
//!                    └► parse ─ rewrite ─ DataFusion ─ exact ─ pushdown ─► plan ─ bind ─► scans ─ execute ─► rows
//! ```
//!
//! A plan is a few scan [`template`]s, and whatever must be computed from their results. Most often that is nothing.

mod bounds;
mod catalog;
mod decimals;
mod engine;
mod error;
mod exact;
mod execute;
mod explain;
mod functions;
mod information;
mod parse;
mod pitfalls;
mod plan;
mod pushdown;
mod rewrite;
mod shape;
mod shares;
mod subqueries;
mod template;
mod values;
mod windows;
mod workers;

pub use engine::Engine;
pub use functions::calendar::{parse_grain, parse_interval, parse_time, parse_zone};

use baton_types::{ColumnType, Millis, Value};
use chrono_tz::Tz;
use datafusion::arrow::{array::RecordBatch, datatypes::SchemaRef};

#[derive(Clone, Debug)]
pub struct Limits {
    /// Bytes that one query may hold above its scans, its result included.
    pub query_memory: usize,
    /// Threads for planning and for joins, windows and the like. With 0 the caller's thread does it all.
    pub threads: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { query_memory: 512 << 20, threads: 4 }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// For times written without a zone, and for the calendar. `None` is UTC.
    pub time_zone: Option<Tz>,
    pub plan_cache: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self { time_zone: None, plan_cache: true }
    }
}

/// What a `?` or `$1` stands for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Parameter {
    Value(Value),
    Timestamp(Millis),
}

/// A whole result. Each column has the Arrow type of a [`ColumnType`].
#[derive(Clone, Debug)]
pub struct Rows {
    pub schema: SchemaRef,
    pub batches: Vec<RecordBatch>,
}

#[derive(Clone, Debug)]
pub struct Description {
    pub schema: SchemaRef,
    /// `None` where the query does not tell.
    pub parameters: Vec<Option<ColumnType>>,
}

//! Reads files that others wrote, and infers the table that fits them or a topic's records (docs/guides/loading.md).
//!
//! ```text
//! source ─► input ─► records ─► profile ─► proposal ─► preview
//!                       └─────► load ─► segments
//! ```

pub mod iceberg;
pub mod infer;
pub mod input;
pub mod load;
pub mod sample;

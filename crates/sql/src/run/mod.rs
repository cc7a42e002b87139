//! The ways to compute a query's rows from the results of its scans. The [engine](crate::engine) chooses among them.
//!
//! A few rows go through the [`direct`] operators, and more through DataFusion's ([`execute`]), on the engine's [`workers`] or
//! in a worker [`process`]. The most are [`partitioned`] among the servers. A result too large to hold is a [`stream`].

pub mod direct;
pub mod execute;
pub mod partitioned;
pub mod process;
pub mod refusal;
mod room;
mod shares;
pub mod stream;
mod windows;
pub mod workers;

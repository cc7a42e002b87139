//! What clients talk to.
//!
//! [`Service`] runs queries and knows no protocol. Each protocol is a module beside it: `http` has `/v1` and Druid's
//! routes, and `encode` writes their results. docs/api.md is the reference.

mod encode;
mod error;
pub mod http;
mod running;
mod service;
mod view;

pub use encode::csv_string;
pub use error::{ApiError, Code};
pub use service::{Query, Service};

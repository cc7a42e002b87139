//! A broker's client-facing protocols: HTTP, Druid's query APIs, and PostgreSQL's wire protocol.
//!
//! [`Service`] runs queries and knows no protocol. `access` authenticates callers and looks up their rights, and `view`
//! restricts a query to the tables and rows that its caller may read. `stream` gives results of any size, and
//! `statements` runs the SQL that changes tables and views, and `refresh` keeps materialized views current. Every client's change goes through `commit`.
//! Each protocol is a module beside it: `http` has `/v1` and Druid's routes, `native` turns Druid's JSON queries into
//! SQL, `encode` writes their results, and `postgres` is PostgreSQL's protocol.

mod access;
mod buffer;
mod cancellation;
mod commit;
mod connections;
mod deletion;
mod encode;
mod error;
pub mod export;
pub mod http;
mod leases;
mod native;
pub mod postgres;
mod refresh;
mod running;
mod service;
mod signed;
mod statements;
mod stream;
mod usage;
mod view;

pub use access::{Authenticator, Caller, Credential, new_token};
pub use baton_wire::ADMIN;
pub use encode::csv_string;
pub use error::{ApiError, Code, LOOK_FIRST, MAY_YET_HAPPEN};
pub use native::native_filter_sql;
pub use postgres::tokens::split_script;
pub use service::{Query, Service};
pub use statements::is_change;

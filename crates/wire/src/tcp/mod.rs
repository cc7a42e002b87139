//! The real transport: one TCP connection to each peer, shared by all calls to it.
//!
//! `socket` opens a connection, `frames` cuts messages up and puts them together, `link` moves the frames and notices
//! silence. On top, each connection has one task that owns all of its state: `client` at one end, `server` at the other.
//! Large replies travel only as fast as the caller asks for them (`bulk`).

mod bulk;
mod client;
mod frames;
mod link;
mod server;
mod socket;
mod tls;

pub use client::TcpTransport;
pub use server::{serve, serve_with};
pub use socket::{Credentials, membership_of};
pub use tls::{NODE_NAME, Tls};

/// The most calls that may be in flight on one connection. Further callers wait.
const MAX_CALLS: usize = 4096;

//! What nodes say to each other, and how it travels.
//!
//! Every exchange is one request and one reply. Any request may be lost, repeated or arrive very late.

mod alike_tails;
mod assignment_changes;
mod call;
mod copy_messages;
mod exchange_messages;
mod fragment_messages;
mod holders;
mod id_messages;
mod leader;
mod lend_messages;
mod live_messages;
mod load_messages;
mod log_messages;
mod messages;
mod origin;
mod poll_messages;
mod shared_filters;
mod tcp;
mod unreported;
mod user_messages;

pub use alike_tails::AlikeTails;
pub use assignment_changes::{AssignmentChanges, WatchTailChanges};
pub use call::{AdmitReply, Call, CallError, Handler, Transport, TransportExt, answer, decode_request};
pub use copy_messages::*;
pub use exchange_messages::*;
pub use fragment_messages::*;
pub use holders::VersionHolders;
pub use id_messages::*;
pub use leader::{HEARTBEAT, Leader};
pub use lend_messages::*;
pub use live_messages::*;
pub use load_messages::*;
pub use log_messages::*;
pub use messages::*;
pub use origin::{Origin, Span, TraceContext, set_traced_share};
pub use poll_messages::*;
pub use shared_filters::SharedFilters;
pub use tcp::{Credentials, NODE_NAME, TcpTransport, Tls, membership_of, serve, serve_with};
pub use unreported::{GetUnreportedCpu, UnreportedCpu};
pub use user_messages::*;

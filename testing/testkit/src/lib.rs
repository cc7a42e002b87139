//! Real Baton clusters, and Kafka, etcd and S3 servers, for tests: on free loopback ports, stopped on drop.
//!
//! Every call blocks, and panics if it fails. `scripts/test` installs what they need (a JDK, Maven and etcd).

mod cluster;
mod etcd;
pub mod install;
mod kafka;
mod oauth;
mod process;
mod proxy;
mod registry;
mod s3;
mod s3_router;
mod small_machine;

pub use cluster::Cluster;
pub use etcd::Etcd;
pub use kafka::{Kafka, Producer};
pub use oauth::OAuthIssuer;
pub use process::{Process, cpu_time, free_port, wait_for};
pub use proxy::{Illness, Proxy};
pub use registry::SchemaRegistry;
pub use s3::{ConditionalPuts, S3, S3Fault};
pub use s3_router::S3Router;
pub use small_machine::{MachineLimits, SmallMachine};

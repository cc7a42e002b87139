//! One linearizable sequence of commits: the only consensus that Baton needs.

use crate::StoreError;
use async_trait::async_trait;
use baton_types::Version;
use bytes::Bytes;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Appended {
    Yes,
    /// The position holds, or once held, a commit. It may be ours, from an attempt whose outcome was unknown.
    Taken,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Read {
    /// The commits from the position asked for, without gaps. If `head`, none that was acknowledged before the call is
    /// left out; otherwise there is at least one, and more may follow.
    Commits { commits: Vec<Bytes>, head: bool },
    /// The position is gone: start again from the newest snapshot.
    Trimmed,
}

/// Positions start at 1. An `Err` from [`Self::append`] means that the outcome is unknown.
#[async_trait]
pub trait Sequence: Send + Sync + 'static {
    /// Durably puts `commit` at `position` unless that is taken. The caller has read the position before it.
    async fn append(&self, position: Version, commit: Bytes) -> Result<Appended, StoreError>;

    /// Returns only durable commits. Brokers call this for every query, so it must be cheap when there are none.
    async fn read(&self, from: Version) -> Result<Read, StoreError>;

    /// Lets go of the commits up to and including `through`. The caller has stored a snapshot that covers them.
    async fn trim(&self, through: Version) -> Result<(), StoreError>;
}

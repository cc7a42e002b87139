//! One linearizable sequence of commits: the only consensus that Baton needs.

mod checksum;
pub mod etcd;
pub mod files;
pub mod memory;
mod witness;

use crate::StoreError;
use async_trait::async_trait;
use baton_types::Version;
use bytes::Bytes;

/// One read returns at most this many commits.
const READ_COMMITS: usize = 256;

/// The outcome of [`Sequence::append`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Appended {
    Yes,
    /// The position holds, or once held, a commit. It may be ours, from an attempt whose outcome was unknown.
    Taken,
}

/// The outcome of [`Sequence::read`].
#[derive(Clone, Debug, PartialEq)]
pub enum Read {
    /// The commits from the position asked for, without gaps. If `head`, none that was acknowledged before the call is
    /// left out; otherwise there is at least one, and more may follow.
    Commits { commits: Vec<Bytes>, head: bool },
    /// The position is gone: start again from the newest snapshot.
    Trimmed,
}

/// How full a sequence's store is, in bytes. Once it has `allocated` its `quota`, it takes no more commits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Usage {
    pub used: u64,
    /// That and its free pages, which may be too scattered to use again.
    pub allocated: u64,
    pub quota: u64,
}

/// An append-only list of commits, in which each position is written once. Positions start at 1. An `Err` from
/// [`Self::append`] means that the outcome is unknown.
#[async_trait]
pub trait Sequence: Send + Sync + 'static {
    /// Durably puts `commit` at `position` unless that is taken. The caller has read the position before it.
    async fn append(&self, position: Version, commit: Bytes) -> Result<Appended, StoreError>;

    /// Returns only durable commits. Brokers call this for every query, so it must be cheap when there are none.
    async fn read(&self, from: Version) -> Result<Read, StoreError>;

    /// `None` if the store has no quota of its own, or does not say.
    async fn usage(&self) -> Option<Usage> {
        None
    }

    /// Lets go of the commits up to and including `through`. The caller has stored a snapshot that covers them.
    async fn trim(&self, through: Version) -> Result<(), StoreError>;

    /// Makes sure that the loss of `position` would be noticed. This comes before a client is told of its change.
    async fn confirm(&self, _position: Version) -> Result<(), StoreError> {
        Ok(())
    }

    /// Fails unless any recovery of this catalog is yet to look for the commits that have been made so far. This is the last step
    /// before a client is told of its change. See [`crate::Identity::fence`].
    async fn require_unfenced(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// The highest confirmed position that deep storage has a note of. `None` unless this node has just looked at the notes,
    /// and found nothing wrong.
    fn newest_note(&self) -> Option<Version> {
        None
    }
}

/// The error for a caller that has read more commits than there are. To say "nothing new" would let it go on from a
/// history that is gone.
fn ends_before(from: Version) -> StoreError {
    StoreError::Failed(format!(
        "commit {} was made but is not there: the catalog was wiped, restored or mistaken; see docs/guides/catalog.md",
        from.0 - 1
    ))
}

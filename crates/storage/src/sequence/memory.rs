//! A sequence in memory, for tests and the simulation.

use super::READ_COMMITS;
use crate::{Appended, Read, Sequence, StoreError};
use async_trait::async_trait;
use baton_types::Version;
use bytes::Bytes;
use parking_lot::Mutex;

/// A [`Sequence`] that lasts as long as the process.
#[derive(Default)]
pub struct MemorySequence {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// How many commits have been trimmed from the front.
    trimmed: u64,
    /// The commits from position `trimmed + 1` on.
    commits: Vec<Bytes>,
}

#[async_trait]
impl Sequence for MemorySequence {
    async fn append(&self, position: Version, commit: Bytes) -> Result<Appended, StoreError> {
        let mut state = self.state.lock();
        let next = state.trimmed + state.commits.len() as u64 + 1;
        if position.0 < next {
            return Ok(Appended::Taken);
        }
        assert_eq!(position.0, next, "the caller has read the position before the one that it appends at");
        state.commits.push(commit);
        Ok(Appended::Yes)
    }

    async fn read(&self, from: Version) -> Result<Read, StoreError> {
        let state = self.state.lock();
        let Some(skip) = from.0.checked_sub(state.trimmed + 1) else { return Ok(Read::Trimmed) };
        let rest = state.commits.get(skip as usize..).ok_or_else(|| super::ends_before(from))?;
        Ok(Read::Commits {
            commits: rest.iter().take(READ_COMMITS).cloned().collect(),
            head: rest.len() <= READ_COMMITS,
        })
    }

    async fn trim(&self, through: Version) -> Result<(), StoreError> {
        let mut state = self.state.lock();
        let count = state.commits.len().min(through.0.saturating_sub(state.trimmed) as usize);
        state.commits.drain(..count);
        state.trimmed += count as u64;
        Ok(())
    }
}

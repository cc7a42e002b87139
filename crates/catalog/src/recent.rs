//! The last few commits as they were written, which a replica passes on to one that is behind.

use baton_types::Version;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// At 20 commits a second, this covers a broker that has been paused for 50 s. One that is further behind needs a snapshot.
const MAX_COMMITS: usize = 1_024;
const MAX_BYTES: usize = 4 << 20;

/// A replica's newest version, for another replica.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Newest {
    pub version: Version,
    /// The commits that lead there from the other's version, or none if some of them are no longer kept.
    pub commits: Vec<Bytes>,
}

/// Consecutive commits, of which the last makes the version `last`.
#[derive(Default)]
pub(crate) struct RecentCommits {
    commits: VecDeque<Bytes>,
    last: Version,
    bytes: usize,
}

impl RecentCommits {
    pub fn push(&mut self, version: Version, commit: Bytes) {
        if version <= self.last {
            return;
        }
        if version != self.last.next() {
            *self = Self::default();
        }
        self.last = version;
        self.bytes += commit.len();
        self.commits.push_back(commit);
        while self.commits.len() > MAX_COMMITS || self.bytes > MAX_BYTES {
            self.bytes -= self.commits.pop_front().map_or(0, |oldest| oldest.len());
        }
    }

    /// All commits after `known`, or none.
    pub fn after(&self, known: Version) -> Vec<Bytes> {
        let first = self.commits.len().checked_sub(self.last.0.saturating_sub(known.0) as usize);
        first.map_or_else(Vec::new, |first| self.commits.range(first..).cloned().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commits_are_passed_on_only_without_a_gap() {
        let mut recent = RecentCommits::default();
        for (version, commit) in [(1, "a"), (5, "e"), (6, "f"), (6, "f")] {
            recent.push(Version(version), commit.into());
        }
        let after = |recent: &RecentCommits, known| recent.after(Version(known)).concat();
        assert_eq!([0, 3, 4, 5, 6, 9].map(|it| after(&recent, it)), ["", "", "ef", "f", "", ""].map(str::as_bytes));
        recent.push(Version(7), vec![0; MAX_BYTES].into());
        assert_eq!([5, 6].map(|it| after(&recent, it).len()), [0, MAX_BYTES]);
    }
}

//! The files that are to be deleted from deep storage, and when each may go. `garbage.rs` finds and deletes them.

use baton_catalog::Catalog;
use baton_types::{FileId, FileRef, Version};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};
use tokio::time::Instant;

/// The least time between two sweeps, however short the grace period is.
const MIN_SWEEP_INTERVAL: Duration = Duration::from_millis(500);
/// At most this many files wait for deletion, to bound memory. Any more are left for a later sweep.
const MAX_CONDEMNED: usize = 2_000_000;
/// Each this many files in deep storage add half a grace period between sweeps.
const FILES_PER_STEP: usize = 100_000;
/// So many of the oldest files outlast a restart, which keeps [`SavedGarbage`] at a few megabytes.
const MAX_SAVED: usize = 100_000;

/// A [`Garbage`] for the next process. It has ages in the place of times, so the time between two processes does not count.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedGarbage {
    condemned: Vec<(Duration, FileId, Version)>,
    heads: Vec<(Duration, Version)>,
    until_sweep: Duration,
}

impl SavedGarbage {
    /// Drops what the catalog contradicts, so that no file of a damaged or foreign folder has a say over data that is in use.
    pub fn keep_what_holds_in(&mut self, head: &Catalog) {
        let used: BTreeSet<_> = head.files().flat_map(FileRef::objects).collect();
        self.condemned.retain(|(_, file, unused_since)| *unused_since <= head.version && !used.contains(file));
        self.heads.retain(|(_, version)| *version <= head.version);
    }
}

/// The queue of files to delete, and the record of versions that says how far the floor may rise. It does no I/O.
pub(crate) struct Garbage {
    grace: Duration,
    /// The files in their grace period, with when they were condemned and by which version, oldest first.
    condemned: VecDeque<(Instant, FileId, Version)>,
    /// The files whose grace period is over. A long query may still read them.
    leased: Vec<(FileId, Version)>,
    /// All the files of `condemned` and `leased`.
    known: BTreeSet<FileId>,
    /// Versions and when each was the head, starting with the newest that is at least a grace period old.
    heads: VecDeque<(Instant, Version)>,
    pub next_sweep: Instant,
    started: Instant,
}

impl Garbage {
    pub fn new(grace: Duration, now: Instant) -> Self {
        Self {
            grace,
            condemned: VecDeque::new(),
            leased: Vec::new(),
            known: BTreeSet::new(),
            heads: VecDeque::new(),
            next_sweep: now + grace / 2,
            started: now,
        }
    }

    pub fn save(&self, now: Instant) -> SavedGarbage {
        let leased = self.leased.iter().map(|&(file, unused_since)| (self.grace, file, unused_since));
        let waiting =
            self.condemned.iter().map(|&(at, file, unused_since)| (self.grace.min(now - at), file, unused_since));
        SavedGarbage {
            condemned: leased.chain(waiting).take(MAX_SAVED).collect(),
            heads: self.heads.iter().map(|&(at, version)| (now - at, version)).collect(),
            until_sweep: self.next_sweep.saturating_duration_since(now),
        }
    }

    /// Puts what an earlier process had before all that this one has noted.
    pub fn inherit(&mut self, SavedGarbage { condemned, heads, until_sweep }: SavedGarbage) {
        let started = self.started;
        let time = |age| started.checked_sub(age).unwrap_or(started);
        for (age, file, unused_since) in condemned.into_iter().rev() {
            if self.known.insert(file) {
                self.condemned.push_front((time(age), file, unused_since));
            }
        }
        heads.into_iter().rev().for_each(|(age, version)| self.heads.push_front((time(age), version)));
        self.next_sweep = self.next_sweep.min(started + until_sweep.min(self.grace));
    }

    /// How many files wait to be deleted.
    pub fn count(&self) -> usize {
        self.known.len()
    }

    pub fn contains(&self, file: &FileId) -> bool {
        self.known.contains(file)
    }

    /// Schedules the next sweep, after one that has listed this many files.
    pub fn note_sweep(&mut self, files: usize, now: Instant) {
        self.next_sweep = now + (self.grace / 2).max(MIN_SWEEP_INTERVAL) * (1 + (files / FILES_PER_STEP) as u32);
    }

    /// Queues files for deletion after the grace period. No version from `unused_since` on refers to them.
    pub fn condemn(&mut self, files: impl IntoIterator<Item = FileId>, unused_since: Version, now: Instant) {
        for file in files {
            if self.known.len() < MAX_CONDEMNED && self.known.insert(file) {
                self.condemned.push_back((now, file, unused_since));
            }
        }
    }

    /// Like [`Self::condemn`], for files that have been unused for a grace period already.
    pub fn condemn_at_once(&mut self, files: impl IntoIterator<Item = FileId>, unused_since: Version) {
        let new = files.into_iter().filter(|file| self.known.insert(*file));
        self.leased.extend(new.map(|file| (file, unused_since)));
    }

    /// Removes and returns the files whose grace period is over, and that no long query may still read.
    pub fn take_due(&mut self, catalog: &Catalog, now: Instant) -> Vec<FileId> {
        let due = self.condemned.partition_point(|(since, ..)| now - *since >= self.grace);
        self.leased.extend(self.condemned.drain(..due).map(|(_, file, unused_since)| (file, unused_since)));
        let leases: Vec<_> = catalog.long_queries.values().filter(|query| query.is_running()).collect();
        let is_free = |(file, since): &mut (FileId, Version)| !leases.iter().any(|query| query.may_read(*file, *since));
        let free: Vec<_> = self.leased.extract_if(.., is_free).map(|(file, _)| file).collect();
        for file in &free {
            self.known.remove(file);
        }
        free
    }

    /// Whether a file that `version` may need is half way through its grace period. The newest snapshot is the last resort if
    /// the commits are lost, so another is then stored. Deletions do not wait for it, since they may have to make room for it.
    pub fn soon_deletes_files_of(&self, version: Version, now: Instant) -> bool {
        let half_way = self.condemned.partition_point(|(since, ..)| now - *since >= self.grace / 2);
        self.condemned.range(..half_way).next_back().is_some_and(|(.., unused_since)| *unused_since > version)
    }

    pub fn note_head(&mut self, version: Version, now: Instant) {
        self.heads.push_back((now, version));
        let old = self.heads.partition_point(|(at, _)| now - *at >= self.grace);
        self.heads.drain(..old.saturating_sub(1));
    }

    /// A version that was the head at least a grace period ago. As a floor, it refuses no file that was begun since.
    pub fn head_a_grace_ago(&self, now: Instant) -> Option<Version> {
        self.heads.front().filter(|(at, _)| now - *at >= self.grace).map(|(_, head)| *head)
    }
}

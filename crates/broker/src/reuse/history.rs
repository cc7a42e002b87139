//! A broker's record of the commits that changed one table's rows.
//!
//! The catalog lists each partition's change by itself, and forgets it within seconds if there are many partitions. This
//! record has one entry for a commit, so what it costs to ask does not grow with the partitions. An old commit keeps only
//! the time that it changed, which is enough to know that a cached partial of other time is still right.

use baton_catalog::{Change, Table};
use baton_types::{Interval, Intervals, Millis, Version, time::MINUTE};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::time::Instant;

/// The most intervals by which the time of a commit, or of all rows, is described.
const MAX_SPANS: usize = 64;
/// Time that is older than this is taken to have rows.
const OCCUPIED_AGE: Millis = 5 * MINUTE;
/// A commit is part of a *backlog* if, when it is first seen, newer ones have more than so many events, and more than so many
/// checkpoints for each partition.
const BACKLOG_EVENTS: u64 = 200_000;
const BACKLOG_ROUNDS: usize = 2;

/// All that one version changed in the table's rows.
pub(super) struct Commit {
    pub version: Version,
    pub seen_at: Instant,
    /// No query waits for such a commit to be folded, since it would wait for the whole backlog.
    pub is_backlog: bool,
    /// Includes the spans of all its changes.
    pub spans: Intervals,
    /// Its changes that appended events, newest first.
    pub appends: Vec<Change>,
    /// Its other changes, such as loads and deletions.
    pub others: Vec<Change>,
    /// Includes all time in which the table had rows after it.
    pub occupied: Intervals,
}

impl Commit {
    fn bytes(&self) -> usize {
        let spans = size_of_val(self.spans.as_slice()) + size_of_val(self.occupied.as_slice());
        size_of::<Self>() + spans + self.appends.iter().chain(&self.others).map(Change::bytes).sum::<usize>()
    }

    /// The same commit, with its appends as one change that cannot be caught up with.
    fn without_offsets(&self) -> Self {
        let (version, spans) = (self.version, spans_of(&self.appends));
        let appends = (!spans.is_empty()).then_some(Change { version, spans, appended: None, only_removes: false });
        let others = self.others.iter().cloned().chain(appends).collect();
        Self { appends: Vec::new(), others, spans: self.spans.clone(), occupied: self.occupied.clone(), ..*self }
    }
}

fn spans_of<'a>(changes: impl IntoIterator<Item = &'a Change>) -> Intervals {
    changes.into_iter().flat_map(|change| change.spans.iter()).collect::<Intervals>().coarsen(MAX_SPANS)
}

fn events_of(changes: &[&Change]) -> u64 {
    changes.iter().flat_map(|change| &change.appended).map(|(_, offsets)| offsets.end.0 - offsets.start.0).sum()
}

/// How fast a table is being appended to, by the second.
#[derive(Clone, Copy, Default)]
pub(super) struct Rates {
    pub events: f64,
    pub checkpoints: f64,
}

#[derive(Default)]
pub(super) struct History {
    /// Oldest first. Invariant: they are all that changed rows after `complete_after`, and up to `followed_to`.
    commits: VecDeque<Arc<Commit>>,
    complete_after: Version,
    followed_to: Version,
    /// [`Commit::occupied`] as of `complete_after`.
    occupied_at_first: Intervals,
    /// So many of the oldest commits have lost their offsets.
    without_offsets: usize,
    /// The memory of those, and of the newer ones.
    old_bytes: usize,
    new_bytes: usize,
}

impl History {
    pub fn reaches(&self, version: Version) -> bool {
        version <= self.followed_to
    }

    pub fn bytes(&self) -> usize {
        self.old_bytes + self.new_bytes
    }

    /// Adds the commits up to `version`, which `table` is of.
    pub fn follow(&mut self, table: &Table, version: Version, now: Millis) {
        if self.reaches(version) {
            return;
        }
        let (changes, complete_after) = table.changes_after(self.followed_to);
        let changes: Vec<_> = changes.collect();
        let old_time = Interval::new(Interval::ALL.from, now - OCCUPIED_AGE);
        let starts_over = complete_after > self.followed_to || self.followed_to == Version::default();
        if starts_over {
            let occupied_at_first =
                if changes.is_empty() { table.occupied_time(old_time.to) } else { Intervals::all() };
            *self = Self { complete_after, occupied_at_first, ..Self::default() };
        }
        // A replacement may name all time, so only the table can say where the rows are after it.
        let asks_table = starts_over || changes.iter().any(|it| it.appended.is_none() && !it.only_removes);
        let (mut newer_events, mut newer_changes) = (events_of(&changes), changes.len());
        for of_commit in changes.chunk_by(|a, b| a.version == b.version).rev() {
            newer_events -= events_of(of_commit);
            newer_changes -= of_commit.len();
            let is_backlog = newer_events > BACKLOG_EVENTS && newer_changes > BACKLOG_ROUNDS * table.tails.len();
            let (version, spans) = (of_commit[0].version, spans_of(of_commit.iter().copied()));
            let occupied = if asks_table && version == changes[0].version {
                table.occupied_time(old_time.to)
            } else {
                let added = of_commit.iter().filter(|it| !it.only_removes).flat_map(|it| it.spans.iter());
                self.occupied_at(version).iter().chain(added).chain([old_time]).collect()
            };
            let (appends, others) = of_commit.iter().copied().cloned().partition(|it| it.appended.is_some());
            let occupied = occupied.coarsen(MAX_SPANS);
            let commit = Commit { version, seen_at: Instant::now(), is_backlog, spans, appends, others, occupied };
            self.new_bytes += commit.bytes();
            self.commits.push_back(Arc::new(commit));
        }
        self.followed_to = version;
    }

    /// Whether it has all the commits after `since`, and up to `until`.
    pub fn covers(&self, since: Version, until: Version) -> bool {
        self.complete_after <= since && self.reaches(until)
    }

    /// The commits that it has up to `version`, newest first.
    pub fn up_to(&self, version: Version) -> impl Iterator<Item = &Arc<Commit>> + Clone {
        self.commits.iter().rev().skip_while(move |commit| commit.version > version)
    }

    /// Includes all time in which the table had rows at `version`.
    pub fn occupied_at(&self, version: Version) -> &Intervals {
        self.up_to(version).next().map_or(&self.occupied_at_first, |commit| &commit.occupied)
    }

    /// The latest version up to `version` in which `interval` is known to have had no rows.
    pub fn last_vacant(&self, interval: Interval, version: Version, most_commits: usize) -> Option<Version> {
        let states = self.up_to(version).map(|commit| (commit.version, &commit.occupied));
        let mut states = states.chain([(self.complete_after, &self.occupied_at_first)]).take(most_commits);
        states.find(|(_, occupied)| !occupied.overlaps(interval)).map(|(version, _)| version)
    }

    pub fn rates(&self, period: Duration) -> Rates {
        let (mut rates, now, seconds) = (Rates::default(), Instant::now(), period.as_secs_f64());
        // The commits that were copied first were not made at the moment of the copy.
        let first_seen = self.commits.front().map(|commit| commit.seen_at);
        let is_recent = |commit: &&Arc<Commit>| now - commit.seen_at < period && Some(commit.seen_at) != first_seen;
        let appends = self.commits.iter().rev().take_while(is_recent).flat_map(|commit| &commit.appends);
        for (_, offsets) in appends.flat_map(|change| &change.appended) {
            rates.events += (offsets.end.0 - offsets.start.0) as f64 / seconds;
            rates.checkpoints += 1.0 / seconds;
        }
        rates
    }

    /// Forgets offsets after the first of `ages`, and commits after the second. It does so sooner to fit in `most_bytes`.
    pub fn trim(&mut self, [offsets_age, commits_age]: [Duration; 2], most_bytes: usize) {
        while let Some(commit) = self.commits.get_mut(self.without_offsets)
            && (commit.seen_at.elapsed() > offsets_age || self.new_bytes > most_bytes / 2)
        {
            self.new_bytes -= commit.bytes();
            *commit = Arc::new(commit.without_offsets());
            self.old_bytes += commit.bytes();
            self.without_offsets += 1;
        }
        while self.without_offsets > 0
            && let is_full = self.old_bytes > most_bytes / 2
            && let Some(commit) = self.commits.pop_front_if(|it| is_full || it.seen_at.elapsed() > commits_age)
        {
            self.old_bytes -= commit.bytes();
            self.without_offsets -= 1;
            self.complete_after = commit.version;
            self.occupied_at_first = commit.occupied.clone();
        }
    }
}

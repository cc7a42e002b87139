//! Which files are read often enough to pay for their extra copies. It does no I/O. See journal/extra-copies.md.
//!
//! A file *earns* the requests that its queries would save if its whole stripe had it, and its copies cost their bytes. It is
//! striped only once it has lately earned that cost. So the copies' bytes follow the queries, and not the stream.

use baton_types::FileId;
use std::collections::{BTreeMap, BTreeSet};

/// Earnings fade over about so many seconds. A young file lasts about as long, until it is merged.
const MEMORY_SECONDS: f64 = 60.0;
/// A striped file's earnings count so many times, so that files near the limit do not come and go.
const INCUMBENTS_ADVANTAGE: f64 = 4.0;
/// A server declines the first request for a file, and then fetches it. That costs as much as so many of a copy's bytes.
const BYTES_PER_COPY: u64 = 64_000;
/// A server keeps a bounded number of extra copies, so a stripe has at most so many files.
const MAX_FILES_A_STRIPE: usize = 2_048;
/// The earnings of a file are forgotten once they are less than this share of its cost, and it is no longer read.
const NEGLIGIBLE_SHARE: f64 = 0.01;

#[derive(Clone, Copy)]
pub(super) struct File {
    pub id: FileId,
    pub bytes: u64,
    pub stripe: usize,
}

/// What copies cost, and how many fit.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    pub stripes: usize,
    /// How many further servers copy a striped file.
    pub copies: f64,
    /// The bytes that a stripe's files may take.
    pub room: u64,
    pub bytes_per_request: f64,
}

impl Terms {
    /// In requests.
    fn cost(&self, file: &File) -> f64 {
        self.copies * (file.bytes + BYTES_PER_COPY) as f64 / self.bytes_per_request
    }
}

/// One table's accounts, as of one review.
#[derive(Default)]
pub(super) struct Earnings {
    earned: BTreeMap<FileId, f64>,
    striped: BTreeSet<FileId>,
    /// The files with recent rows, and their ages in seconds. It is `None` before the first review.
    recent: Option<BTreeMap<FileId, f64>>,
    /// What those have earned and cost that were new, and their bytes.
    new_earned: f64,
    new_cost: f64,
    new_bytes: f64,
    /// Whether new files with recent rows have together paid for their copies, and so get them before they are read.
    pub copies_ahead: bool,
}

impl Earnings {
    /// A file that `has_recent_rows` may have come since the review.
    pub fn is_striped(&self, file: FileId, has_recent_rows: bool) -> bool {
        let is_new = || self.recent.as_ref().is_some_and(|recent| !recent.contains_key(&file));
        self.striped.contains(&file) || self.copies_ahead && has_recent_rows && is_new()
    }

    /// The accounts so many `seconds` later, in which files have earned `saved`. `find` gives any file that the table still has.
    pub fn review(
        &self,
        seconds: f64,
        saved: &BTreeMap<FileId, f64>,
        recent: &[File],
        find: impl Fn(FileId) -> Option<File>,
        terms: Terms,
    ) -> Self {
        let kept = (-seconds / MEMORY_SECONDS).exp();
        let mut earned: BTreeMap<_, _> = self.earned.iter().map(|(id, earned)| (*id, earned * kept)).collect();
        let [mut new_earned, mut new_cost, mut new_bytes] =
            [self.new_earned, self.new_cost, self.new_bytes].map(|it| it * kept);
        let (mut ages, mut incumbents) = (BTreeMap::new(), self.striped.clone());
        for file in recent {
            let age = self.recent.as_ref().map_or(Some(MEMORY_SECONDS), |known| Some(known.get(&file.id)? + seconds));
            if age.is_none() {
                (new_cost, new_bytes) = (new_cost + terms.cost(file), new_bytes + file.bytes as f64);
                if self.copies_ahead {
                    earned.insert(file.id, terms.cost(file));
                    incumbents.insert(file.id);
                }
            }
            ages.insert(file.id, age.unwrap_or(0.0));
        }
        for (id, saved) in saved {
            *earned.entry(*id).or_default() += saved;
            new_earned += if ages.get(id).is_some_and(|age| *age < MEMORY_SECONDS) { *saved } else { 0.0 };
        }
        let mut worthwhile = Vec::new();
        earned.retain(|id, earned| {
            let Some(file) = find(*id) else { return false };
            let gain = *earned / terms.cost(&file) * if incumbents.contains(id) { INCUMBENTS_ADVANTAGE } else { 1.0 };
            worthwhile.extend((gain >= 1.0).then_some((gain, file)));
            gain >= NEGLIGIBLE_SHARE || saved.contains_key(id)
        });
        let fits = new_bytes <= (terms.room as f64) * terms.stripes as f64;
        let copies_ahead = new_cost > 0.0 && new_earned >= new_cost && fits;
        Self {
            earned,
            striped: best_that_fit(worthwhile, terms),
            recent: Some(ages),
            new_earned,
            new_cost,
            new_bytes,
            copies_ahead,
        }
    }
}

fn best_that_fit(mut files: Vec<(f64, File)>, terms: Terms) -> BTreeSet<FileId> {
    files.sort_by(|one, other| other.0.total_cmp(&one.0));
    let mut filled = vec![(0, 0); terms.stripes];
    let fits = |(_, file): &(f64, File)| {
        let (bytes, count) = filled[file.stripe];
        let fits = bytes + file.bytes <= terms.room && count < MAX_FILES_A_STRIPE;
        if fits {
            filled[file.stripe] = (bytes + file.bytes, count + 1);
        }
        fits
    };
    files.into_iter().filter(fits).map(|(_, file)| file.id).collect()
}

/// The requests that stripes save a query which reads so many files, for each of them. One that reads a few asks as many servers
/// either way, but the files' holders are spared its work, which is taken to be worth a little.
pub(super) fn requests_saved_per_file(files: usize, servers: usize, stripes: usize) -> f64 {
    const LEAST_SHARE: f64 = 1.0 / 8.0;
    let asked = files.min(servers) as f64;
    (asked - stripes as f64).max(asked * LEAST_SHARE) / files as f64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BusyConfig;

    const MB: u64 = 1 << 20;
    const SERVERS: usize = 120;
    const STREAM_BYTES_PER_S: u64 = 20 * MB;
    const SECONDS: u64 = 1_200;

    fn terms(room: u64) -> Terms {
        Terms { stripes: 8, copies: 13.0, room, bytes_per_request: BusyConfig::default().bytes_per_request }
    }

    fn file(nonce: u64, bytes: u64) -> File {
        File { id: FileId { nonce, ..FileId::default() }, bytes, stripe: (nonce / 3 % 8) as usize }
    }

    /// The files of a stream at that second. Each second has a seal, which lasts a minute, and its small sample. Merges of ten seals
    /// last ten minutes.
    fn files_at(second: u64) -> Vec<File> {
        let seals = (second.saturating_sub(60)..second).map(|it| file(3 * it, STREAM_BYTES_PER_S));
        let samples = (second.saturating_sub(600)..second).map(|it| file(3 * it + 1, STREAM_BYTES_PER_S / 100));
        let merged = (second.saturating_sub(600) / 10..second.saturating_sub(60) / 10)
            .map(|it| file(3 * it + 2, 10 * STREAM_BYTES_PER_S));
        seals.chain(samples).chain(merged).collect()
    }

    /// The bytes that all servers copy, and the share of the reads that go to a stripe. Each query reads the files that `reads` picks.
    fn run(
        room: u64,
        queries_per_s: f64,
        files_at: impl Fn(u64) -> Vec<File>,
        reads: impl Fn(u64, &File) -> bool,
    ) -> (f64, f64) {
        let (terms, mut earnings) = (terms(room), Earnings::default());
        let (mut copied, mut bytes, mut all_reads, mut striped_reads) = (BTreeSet::new(), 0.0, 0.0, 0.0);
        for second in (0..SECONDS).step_by(2) {
            let files = files_at(second);
            let striped: BTreeSet<_> =
                files.iter().map(|it| it.id).filter(|id| earnings.is_striped(*id, true)).collect();
            let new = files.iter().filter(|it| striped.contains(&it.id) && !copied.contains(&it.id));
            bytes += new.map(|it| it.bytes as f64 * terms.copies).sum::<f64>();
            let read: Vec<_> =
                files.iter().map(|it| (it.id, reads(second, it))).filter(|it| it.1).map(|it| it.0).collect();
            all_reads += read.len() as f64;
            striped_reads += read.iter().filter(|id| striped.contains(id)).count() as f64;
            let each = 2.0 * queries_per_s * requests_saved_per_file(read.len(), SERVERS, terms.stripes);
            let by_id: BTreeMap<_, _> = files.iter().map(|it| (it.id, *it)).collect();
            let saved = read.into_iter().map(|id| (id, each)).collect();
            (earnings, copied) = (earnings.review(2.0, &saved, &files, |id| by_id.get(&id).copied(), terms), striped);
        }
        (bytes, striped_reads / all_reads)
    }

    fn times_the_stream(bytes: f64) -> f64 {
        bytes / (SECONDS * STREAM_BYTES_PER_S) as f64
    }

    #[test]
    fn a_stream_that_few_queries_read_is_not_copied() {
        for room in [384 * MB, 48_000 * MB] {
            // Tenants' first openings read a few files each, which are seldom the same.
            let (bytes, _) = run(room, 150.0, files_at, |second, file| (file.id.nonce + 7 * second).is_multiple_of(97));
            assert!(times_the_stream(bytes) < 0.15, "{}", times_the_stream(bytes));
        }
    }

    #[test]
    fn estimates_get_copies_of_their_samples_and_no_others() {
        let is_sample = |_, file: &File| file.id.nonce % 3 == 1;
        let (bytes, striped_share) = run(384 * MB, 75.0, files_at, is_sample);
        assert!(times_the_stream(bytes) < 0.14 && striped_share > 0.95, "{} {striped_share}", times_the_stream(bytes));
        let (bytes, _) = run(384 * MB, 75.0, files_at, |_, _| true);
        assert!(times_the_stream(bytes) < 0.14, "{}", times_the_stream(bytes));
    }

    #[test]
    fn files_that_thousands_of_queries_a_second_read_are_copied_before_that() {
        let (_, striped_share) = run(48_000 * MB, 5_000.0, files_at, |_, file| file.id.nonce.is_multiple_of(3));
        assert!(striped_share > 0.98, "{striped_share}");
    }

    #[test]
    fn with_more_busy_files_than_room_the_room_is_filled_once() {
        let (room, files) = (384 * MB, |_| (0..1_000).map(|it| file(3 * it, 20 * MB)).collect());
        let (bytes, striped_share) =
            run(room, 5_000.0, files, |second, file| (file.id.nonce / 3 + second / 2).is_multiple_of(5));
        assert!(bytes <= 13.0 * 8.0 * room as f64 && striped_share > 0.14, "{bytes} {striped_share}");
    }
}

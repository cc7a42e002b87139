//! Finds the row that wins for each key of a table with a `key`. See docs/concepts/keys.md.
//!
//! The winners are a function of a [`Base`] and a [`History`]. A [`Replay`] applies the history's changes in the order of
//! their saving, and can go on when the history has grown. Its result is a mask for each file, which scans then read.

mod base;
mod changes;
mod deletions;
mod rank;

use crate::{Input, RowMask, ScanError, error::Result, select::matching_rows};
use base::{BaseKeys, own_rows};
use baton_segment::{Section, Segment};
use baton_types::{
    FileRef, Version,
    dedupe::EventId,
    keyed::{Base, Erasure, History, KeyPiece, KeyRules},
};
use changes::{Change, Changes, Effect, bucket_of, rows_in_buckets};
use hashbrown::{HashTable, hash_table::Entry};
use rank::Rank;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};

/// [`Winners`] can go back over at most this many changes of their masks. That serves queries which have pinned a version
/// just before another's, and arrive after it.
const MAX_FLIPS: usize = 1 << 17;

/// The files that a replay reads: those of [`History::files_for`].
pub type OpenFiles = BTreeMap<FileRef, Segment>;

fn section_of<'a>(open: &'a OpenFiles, file: &FileRef) -> &'a Section {
    &open[file].sections()[0]
}

/// A row, in the file at this position of [`Replay::files`].
#[derive(Clone, Copy, PartialEq)]
struct Place {
    file: u32,
    row: u32,
}

impl Place {
    /// That of a deletion which stands for no row of these files.
    const NONE: Self = Self { file: u32::MAX, row: 0 };

    #[inline]
    fn is_in(self, masks: &[(FileRef, Arc<RowMask>)]) -> bool {
        masks.get(self.file as usize).is_some_and(|(_, rows)| rows.contains(self.row))
    }
}

/// The change that has won for a key. The key has a row only while the mask of that change's file has it.
#[derive(Clone, Copy)]
struct Winner {
    id: EventId,
    rank: Rank,
    place: Place,
}

impl Winner {
    /// The winner after one more `change`, or `None` if that has no effect. Each winner comes with whether it has a row.
    ///
    /// Partitions are saved in any order, so a record without a value meets the changes of other partitions as if in the order of their timestamps.
    #[inline]
    fn after(former: Option<(Self, bool)>, change: &Change) -> Option<(Self, bool)> {
        let &Change { id, rank, place, effect, .. } = change;
        if former.is_none() && effect == Effect::DeletesNewest && rank.logged_at == 0 {
            return None;
        }
        let (former, has_row) = former.unwrap_or((Self { id, rank: Rank::lowest(), place: Place::NONE }, false));
        let precedes_row = rank.was_overtaken_by(former.rank);
        if effect == Effect::DeletesNewest {
            return Some((Self { rank: former.rank.deleted_by(rank), ..former }, has_row && precedes_row));
        }
        // What follows a row in its partition also follows the deletion that the row has outlived, whatever its timestamp.
        let follows_row = has_row && former.rank.logged_at != 0 && former.rank.partition == rank.partition;
        let is_deleted = !follows_row && rank.precedes_deletion_of(former.rank);
        let loses_tie = (precedes_row || is_deleted) && former.rank.exact_version() == rank.exact_version();
        if former.rank.outranks(rank) || loses_tie {
            return None;
        }
        Some((Self { id, rank: rank.succeeding(former.rank), place }, effect == Effect::Sets && !is_deleted))
    }
}

/// The rows that win, in some consecutive versions of a table.
pub struct Winners {
    versions: RangeInclusive<Version>,
    /// As of the last of those versions.
    files: BTreeMap<u32, (FileRef, Arc<RowMask>)>,
    /// The rows that each of the versions has added or removed.
    flips: Vec<(Version, Place)>,
    heap_bytes: usize,
}

impl Winners {
    pub fn cover(&self, history: &History) -> bool {
        self.versions.contains(&history.changed_at)
    }

    pub fn are_all_in(&self, open: &OpenFiles) -> bool {
        self.files.values().all(|(file, _)| open.contains_key(file))
    }

    /// The rows that win after a history which they [cover](Self::cover). The files may be those of another version.
    pub fn after(&self, history: &History) -> Vec<(FileRef, Arc<RowMask>)> {
        assert!(self.cover(history), "winners answer only for their own versions");
        let mut files = self.files.clone();
        let flips = if history.changed_at < *self.versions.end() { &self.flips[..] } else { &[] };
        for (_, place) in flips.iter().filter(|(version, _)| *version > history.changed_at) {
            Arc::make_mut(&mut files.get_mut(&place.file).expect("it is one of theirs").1).flip(place.row);
        }
        files.into_values().filter(|(_, rows)| !rows.is_empty()).collect()
    }

    pub fn heap_bytes(&self) -> usize {
        self.heap_bytes
    }
}

/// The rows of one of [`History::files_for`] that are of the base's keys.
pub fn rows_of_base(base: &Base, rules: &KeyRules, file: FileRef, segment: &Segment) -> Result<Vec<u32>> {
    match base.rows.contains(&file) {
        true => Ok(own_rows(base, rules, &segment.sections()[0])?.list()),
        false => rows_in_buckets(segment, &base.buckets),
    }
}

/// Those of a file's winning `rows` that are in the piece's share.
pub fn share_of(
    piece: &KeyPiece,
    rules: &KeyRules,
    file: FileRef,
    segment: &Segment,
    rows: &RowMask,
) -> Result<RowMask> {
    let (section, mut others) = (&segment.sections()[0], RowMask::default());
    if piece.base.rows.contains(&file) {
        let row_at = |point: u32| section.rows() * point as usize / KeyPiece::WHOLE.len();
        others = rows.clone().without(&RowMask::of_range(row_at(piece.share.start)..row_at(piece.share.end)));
    } else {
        // Two servers may read a change from different files, so only its key is sure to be the same.
        section.hash_keys(&rules.key, &rows.list(), |row, hash| {
            if !piece.share.contains(&(hash.0 as u32 % KeyPiece::WHOLE.end)) {
                others.flip(row);
            }
        })?;
    }
    Ok(rows.clone().without(&others))
}

/// The state of a base's keys after a history. Its memory follows the keys that have changed since the base.
pub struct Replay {
    base: Base,
    /// It has all changes up to this version, and no other.
    applied: Version,
    /// Each file that has been read, with its rows that win.
    files: Vec<(FileRef, Arc<RowMask>)>,
    /// The positions of those that the last history had.
    current: BTreeMap<FileRef, u32>,
    /// By bucket, since a bucket's changes are applied together, and its table then stays in the processor's cache.
    changed_keys: Vec<HashTable<Winner>>,
    flips: Vec<(Version, Place)>,
}

impl Replay {
    /// The most that applying a change takes.
    pub const BYTES_PER_CHANGE: u64 = 408;

    pub fn new(base: &Base, rules: &KeyRules, open: &OpenFiles) -> Result<Self> {
        let ((files, current, flips), changed_keys) = (Default::default(), vec![HashTable::new(); base.buckets.len()]);
        let mut replay = Self { base: base.clone(), applied: base.as_of, files, current, changed_keys, flips };
        for file in &base.rows {
            replay.add_file(*file, own_rows(base, rules, section_of(open, file))?);
        }
        Ok(replay)
    }

    pub fn applied(&self) -> Version {
        self.applied
    }

    /// Whether it has no change that the history lacks.
    pub fn can_reach(&self, history: &History) -> bool {
        self.applied <= history.changed_at.max(self.base.as_of)
    }

    pub fn heap_bytes(&self) -> usize {
        let tables = self.changed_keys.iter().map(|table| size_of_val(table) + table.allocation_size());
        tables.sum::<usize>() + 2 * size_of_val(&self.files[..])
    }

    /// Applies the changes that it lacks. It must be able to [reach](Self::can_reach) the history.
    pub fn advance(mut self, history: &History, open: &OpenFiles) -> Result<(Self, Winners)> {
        assert!(self.can_reach(history), "a replay never goes back");
        let replaced = self.drop_replaced_files(history);
        let (base, began_at) = (self.base.clone(), self.applied);
        let (mut changes, mut base_keys) = (Changes::default(), BaseKeys::open(&base, &history.rules, open)?);
        for delta in history.deltas_after(&self.base) {
            if !self.current.contains_key(&delta.file) {
                let position = self.add_file(delta.file, RowMask::default());
                changes.read((&base, &history.rules), (delta, position), &open[&delta.file], |change, keys, key| {
                    let is_needed = change.saved > began_at && !self.has_changed(change.id);
                    is_needed.then(|| base_keys.find(change, keys.get(key)))?
                })?;
            }
        }
        base_keys.check_reads()?;
        changes.sort();
        self.move_winners(changes.saved_in(Version(0)..self.applied.next()), &replaced)?;

        let mut from = began_at.next();
        let erasures = history.erasures.iter().filter(|erasure| erasure.version > began_at);
        for erasure in erasures.map(Some).chain([None]) {
            let until = erasure.map_or(Version(u64::MAX), |erasure| erasure.version);
            for change in changes.saved_in(std::mem::replace(&mut from, until)..until) {
                self.apply(change);
            }
            erasure.map_or(Ok(()), |erasure| self.erase(erasure, open))?;
        }
        self.applied = history.changed_at.max(began_at);
        let winners = self.take_winners(began_at.min(history.changed_at));
        Ok((self, winners))
    }

    fn add_file(&mut self, file: FileRef, rows: RowMask) -> u32 {
        let position = self.files.len() as u32;
        self.files.push((file, Arc::new(rows)));
        self.current.insert(file, position);
        position
    }

    /// Returns the positions of the checkpoints that have been merged or sealed since the last history.
    fn drop_replaced_files(&mut self, history: &History) -> BTreeSet<u32> {
        let kept: BTreeSet<_> = history.files_for(&self.base).collect();
        self.current.extract_if(.., |file, _| !kept.contains(file)).map(|(_, position)| position).collect()
    }

    /// Finds the winners of `replaced` files again, among the `known` changes of the files that have taken their place.
    /// A winner is the last of its key's changes that has its version, timestamp and partition.
    fn move_winners<'a>(
        &mut self,
        known: impl DoubleEndedIterator<Item = &'a Change>,
        replaced: &BTreeSet<u32>,
    ) -> Result<()> {
        for change in known.rev().filter(|change| change.effect != Effect::DeletesNewest) {
            let table = self.table_of(change.id);
            let Some(winner) = self.changed_keys[table].find_mut(change.id.low, |it| it.id == change.id) else {
                continue;
            };
            let [ours, theirs] = [winner.rank, change.rank].map(|it| (it.exact_version(), it.logged_at, it.partition));
            if ours == theirs && replaced.contains(&winner.place.file) {
                let former = std::mem::replace(&mut winner.place, change.place);
                if self.has_row(former) {
                    self.flip(former);
                    self.flip(change.place);
                }
            }
        }
        for position in replaced {
            let (file, rows) = &mut self.files[*position as usize];
            if !std::mem::take(rows).is_empty() {
                return Err(ScanError::Internal(format!("no file has taken the place of {}", file.id)));
            }
        }
        Ok(())
    }

    #[inline]
    fn apply(&mut self, change: &Change) {
        let table = self.table_of(change.id);
        let entry = self.changed_keys[table].entry(change.id.low, |it| it.id == change.id, |it| it.id.low);
        let former = match &entry {
            Entry::Occupied(entry) => Some(*entry.get()),
            Entry::Vacant(_) => change.in_base.map(|(rank, place)| Winner { id: change.id, rank, place }),
        };
        let former = former.map(|it| (it, it.place.is_in(&self.files)));
        let Some((winner, has_row)) = Winner::after(former, change) else { return };
        entry.insert(winner);
        let beaten = former.filter(|(_, has_row)| *has_row).map(|(it, _)| it.place);
        for place in beaten.into_iter().chain(has_row.then_some(winner.place)) {
            self.flip(place);
            self.flips.push((change.saved, place));
        }
    }

    fn erase(&mut self, erasure: &Erasure, open: &OpenFiles) -> Result<()> {
        for (file, position) in self.current.clone() {
            let only = Some(self.files[position as usize].1.clone());
            let input = Input { intervals: erasure.interval.into(), only, ..Input::whole(open[&file].clone(), 0) };
            for row in matching_rows(&input, &erasure.filter)? {
                let place = Place { file: position, row };
                self.flip(place);
                self.flips.push((erasure.version, place));
            }
        }
        Ok(())
    }

    #[inline]
    fn table_of(&self, id: EventId) -> usize {
        (bucket_of(id) - self.base.buckets.start).into()
    }

    #[inline]
    fn has_changed(&self, id: EventId) -> bool {
        self.changed_keys[self.table_of(id)].find(id.low, |it| it.id == id).is_some()
    }

    #[inline]
    fn has_row(&self, place: Place) -> bool {
        place.is_in(&self.files)
    }

    #[inline]
    fn flip(&mut self, place: Place) {
        Arc::make_mut(&mut self.files[place.file as usize].1).flip(place.row);
    }

    /// The winners from the version `first` on, or from a later one if much has changed.
    fn take_winners(&mut self, mut first: Version) -> Winners {
        let mut flips = std::mem::take(&mut self.flips);
        if flips.len() > MAX_FLIPS {
            first = flips.select_nth_unstable_by_key(MAX_FLIPS, |(version, _)| Reverse(*version)).1.0;
        }
        flips.retain(|(version, _)| *version > first);
        flips.shrink_to_fit();
        let files = self.current.values().map(|&position| (position, self.files[position as usize].clone()));
        let files: BTreeMap<_, _> = files.collect();
        let masks: usize = files.values().map(|file| size_of_val(file) + file.1.heap_bytes()).sum();
        Winners { versions: first..=self.applied, files, heap_bytes: masks + size_of_val(&flips[..]), flips }
    }
}

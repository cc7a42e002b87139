//! What decides between a key's changes, beside the order of their saving.

use crate::error::Result;
use baton_segment::Section;
use baton_types::{
    Millis,
    keyed::{RANK_COLUMNS, deletions},
};

/// A change's version, and where and when Kafka logged it. Bases keep it with their rows and deletions.
#[derive(Clone, Copy, Default)]
pub(super) struct Rank {
    pub version: i64,
    pub nanos: u32,
    /// It is 0 if it is unknown.
    pub logged_at: Millis,
    pub partition: u16,
    /// The same two of the key's latest record without a value. They outlast later rows, since an earlier one may still be read.
    pub deleted_at: Millis,
    pub deleted_in: u16,
    /// Whether it is a loaded change whose version was written with only milliseconds, as those of queries and exports are.
    /// As a winner, it has the `nanos` of the change that it tied with, which its own row lacks.
    pub is_rounded: bool,
}

impl Rank {
    /// The columns that it is stored in, if that of the version has this name.
    pub fn columns(version: &str) -> [&str; 4] {
        let [nanos, logged_at, partition] = RANK_COLUMNS;
        [version, nanos, logged_at, partition]
    }

    /// From the values of [`Self::columns`], with 0 for null.
    pub fn of([version, nanos, logged_at, partition]: [i64; 4]) -> Self {
        Self { version, nanos: nanos as u32, logged_at, partition: partition as u16, ..Self::default() }
    }

    /// The columns that it is stored in, in a file of deletions. Kafka's two are there of the record without a value, and then of the winner.
    pub fn columns_of_deletion() -> [&'static str; 6] {
        let [version, nanos, deleted_at, deleted_in] = Self::columns(deletions::VERSION);
        [version, nanos, deleted_at, deleted_in, "__winner_logged_at", "__winner_partition"]
    }

    /// From the values of [`Self::columns_of_deletion`], with 0 for null.
    pub fn of_deletion([version, nanos, deleted_at, deleted_in, logged_at, partition]: [i64; 6]) -> Self {
        Self { deleted_at, deleted_in: deleted_in as u16, ..Self::of([version, nanos, logged_at, partition]) }
    }

    /// Those of `rows` in a file of deletions, which must ascend.
    pub fn read_deletions(section: &Section, rows: &[u32]) -> Result<Vec<Self>> {
        let mut all = vec![[0; 6]; rows.len()];
        for (place, name) in Self::columns_of_deletion().into_iter().enumerate() {
            all.iter_mut()
                .zip(section.read_longs(name, rows)?)
                .for_each(|(row, it)| row[place] = it.unwrap_or_default());
        }
        Ok(all.into_iter().map(Self::of_deletion).collect())
    }

    /// With a record without a value, unless it knows of a later one.
    #[inline]
    pub fn deleted_by(self, record: Self) -> Self {
        match record.precedes_deletion_of(self) {
            true => self,
            false => Self { deleted_at: record.logged_at, deleted_in: record.partition, ..self },
        }
    }

    #[inline]
    fn with_deletion_of(self, other: Self) -> Self {
        Self { deleted_at: other.deleted_at, deleted_in: other.deleted_in, ..self }
    }

    /// As [`Self::with_deletion_of`], for a change that is saved later. If it follows that record in its partition, the record was
    /// not logged after it, whatever its producer's clock said.
    #[inline]
    fn after_deletion_of(self, other: Self) -> Self {
        let follows = self.logged_at > 0 && self.partition == other.deleted_in;
        let deleted_at = if follows { other.deleted_at.min(self.logged_at) } else { other.deleted_at };
        Self { deleted_at, ..self.with_deletion_of(other) }
    }

    /// Its rank once it has beaten `former`.
    #[inline]
    pub fn succeeding(self, former: Self) -> Self {
        let nanos = if self.is_rounded && self.version == former.version { former.nanos } else { self.nanos };
        Self { nanos, ..self.after_deletion_of(former) }
    }

    /// What a winner's row does not tell of it, if anything. A base has that among its deletions, at the lowest version.
    pub fn beside_row(self) -> Option<Self> {
        let nanos = if self.is_rounded { self.nanos } else { 0 };
        (nanos != 0 || self.deleted_at != 0).then(|| Self { nanos, ..Self::lowest().with_deletion_of(self) })
    }

    /// A row's rank, with what [`Self::beside_row`] has given.
    #[inline]
    pub fn with_beside(self, beside: Self) -> Self {
        let rank = self.with_deletion_of(beside);
        let has_nanos = beside.version == Self::lowest().version && beside.nanos != 0;
        if has_nanos { Self { nanos: beside.nanos, is_rounded: true, ..rank } } else { rank }
    }

    /// It outranks nothing.
    pub fn lowest() -> Self {
        Self { version: i64::MIN, ..Self::default() }
    }

    /// The values of [`Self::columns_of_deletion`].
    pub fn as_deletion(self) -> [Option<i64>; 6] {
        let if_logged = |at: Millis, partition: u16| [at, partition.into()].map(|it| (at != 0).then_some(it));
        let [deleted_at, deleted_in] = if_logged(self.deleted_at, self.deleted_in);
        let [logged_at, partition] = if_logged(self.logged_at, self.partition);
        let nanos = Some(self.nanos.into()).filter(|nanos| *nanos != 0);
        [Some(self.version), nanos, deleted_at, deleted_in, logged_at, partition]
    }

    /// Those of `rows`, which must ascend.
    pub fn read(section: &Section, version: &str, rows: &[u32], is_loaded: bool) -> Result<Vec<Self>> {
        let [nanos, times, partitions] = RANK_COLUMNS.map(|name| section.read_longs(name, rows));
        let (versions, nanos, times, partitions) = (section.read_numbers(version, rows)?, nanos?, times?, partitions?);
        let rank = |i: usize| Self {
            is_rounded: is_loaded && nanos[i].is_none(),
            ..Self::of([Some(versions[i]), nanos[i], times[i], partitions[i]].map(Option::unwrap_or_default))
        };
        Ok((0..rows.len()).map(rank).collect())
    }

    #[inline]
    pub fn exact_version(self) -> (i64, u32) {
        (self.version, self.nanos)
    }

    /// Whether a change that is saved `later` loses to it.
    #[inline]
    pub fn outranks(self, later: Self) -> bool {
        if later.is_rounded { self.version > later.version } else { self.exact_version() > later.exact_version() }
    }

    /// Whether it came by another partition, and earlier. Only timestamps tell that, and within a partition they do not count.
    #[inline]
    pub fn was_overtaken_by(self, other: Self) -> bool {
        self.partition != other.partition && (1..other.logged_at).contains(&self.logged_at)
    }

    /// Whether it was overtaken by the record without a value that `other` knows of.
    #[inline]
    pub fn precedes_deletion_of(self, other: Self) -> bool {
        self.was_overtaken_by(Self { logged_at: other.deleted_at, partition: other.deleted_in, ..other })
    }
}

//! Reads the keys of a table with a `key` from its files, and finds them in files that are sorted by them.
//!
//! Whatever is read from a mapped file is checked before it is returned, or by [`SortedKeys::check_reads`].

use crate::{BLOCK, Column, Error, Kind, Result, Section, Segment};
use baton_types::{
    TableSpec,
    keyed::{ALL_BUCKETS, BUCKET, POSITION, RANK_COLUMNS},
};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The value of one of a key's columns.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum KeyPart<'a> {
    Number(i64),
    Text(&'a [u8]),
}

/// A hash of a key that is the same in every cluster. Buckets are stored, so it must never change.
#[derive(Clone, Copy, Debug, Default)]
pub struct KeyHash(pub u64);

impl KeyHash {
    /// The hash of a key that goes on with `part`.
    #[inline]
    pub fn with(self, part: KeyPart) -> Self {
        Self(match part {
            KeyPart::Number(number) => xxh3_64_with_seed(&number.to_le_bytes(), self.0),
            KeyPart::Text(text) => xxh3_64_with_seed(text, self.0),
        })
    }

    #[inline]
    pub fn bucket(self) -> u16 {
        (self.0 >> (u64::BITS - ALL_BUCKETS.end.ilog2())) as u16
    }
}

/// The keys of some rows, in memory.
pub struct KeyBatch(Vec<KeyColumn>);

struct KeyColumn {
    /// For texts, where each ends.
    numbers: Vec<i64>,
    texts: Option<Vec<u8>>,
}

impl KeyBatch {
    /// Reads the key of each of `rows`, which must ascend.
    pub fn read(section: &Section, key: &[String], rows: &[u32]) -> Result<Self> {
        let read = |name: &String| {
            let column = section.full_column(name)?;
            let (mut numbers, mut texts) = (column.read_checked(rows)?, column.kind().is_coded().then(Vec::new));
            if let Some(texts) = &mut texts {
                column.dictionary().gather(&mut numbers, texts);
                column.check_lookups()?;
            }
            Ok(KeyColumn { numbers, texts })
        };
        key.iter().map(read).collect::<Result<_>>().map(Self)
    }

    pub fn heap_bytes(&self) -> usize {
        self.0.iter().map(|it| size_of_val(&it.numbers[..]) + it.texts.as_ref().map_or(0, Vec::len)).sum()
    }

    #[inline]
    pub fn get(&self, position: usize) -> impl Iterator<Item = KeyPart<'_>> + Clone {
        self.0.iter().map(move |KeyColumn { numbers, texts }| match texts {
            None => KeyPart::Number(numbers[position]),
            Some(texts) => {
                let start = position.checked_sub(1).map_or(0, |previous| numbers[previous]);
                KeyPart::Text(&texts[start as usize..numbers[position] as usize])
            }
        })
    }
}

impl Section {
    /// A column that must have a value in every row.
    fn full_column(&self, name: &str) -> Result<&Column> {
        let column = self.column(name)?.filter(|column| !column.has_nulls());
        column.ok_or_else(|| Error::Input(format!("{name}: every row of a table with a key needs a value here")))
    }

    /// For each of `rows`, a number that orders as its value in this column does, in any file. A null gives any number.
    pub fn read_numbers(&self, name: &str, rows: &[u32]) -> Result<Vec<i64>> {
        let Some(column) = self.column(name)? else { return Ok(vec![0; rows.len()]) };
        let mut numbers = column.read_checked(rows)?;
        if column.kind() == Kind::Double {
            column.unscale(&mut numbers);
        }
        Ok(numbers)
    }

    /// The values of `rows` in a column of longs.
    pub fn read_longs(&self, name: &str, rows: &[u32]) -> Result<Vec<Option<i64>>> {
        let Some(column) = self.column(name)? else { return Ok(vec![None; rows.len()]) };
        let are_known =
            Vec::from_iter(rows.iter().map(|row| !column.has_nulls() || column.get(*row as usize).is_some()));
        Ok(column
            .read_checked(rows)?
            .into_iter()
            .zip(are_known)
            .map(|(long, is_known)| is_known.then_some(long))
            .collect())
    }

    /// Visits each of `rows`, which must ascend, with the hash of its key.
    pub fn hash_keys(&self, key: &[String], rows: &[u32], mut visit: impl FnMut(u32, KeyHash)) -> Result<()> {
        /// Bounds the memory for long keys.
        const ROWS_AT_ONCE: usize = 64 * BLOCK;
        for rows in rows.chunks(ROWS_AT_ONCE) {
            let keys = KeyBatch::read(self, key, rows)?;
            for (position, row) in rows.iter().enumerate() {
                visit(*row, keys.get(position).fold(KeyHash::default(), KeyHash::with));
            }
        }
        Ok(())
    }
}

impl Segment {
    /// Checks what a table with a key relies on in a file of changes that a client has written.
    pub fn verify_changes(&self, spec: &TableSpec) -> Result<()> {
        for section in self.sections().iter().filter(|_| spec.has_key()) {
            spec.version.iter().try_for_each(|name| section.full_column(name).map(drop))?;
            let [_, logged_at, _] = RANK_COLUMNS;
            if section.column(logged_at)?.is_some() {
                return Err(Error::Input(format!("only Kafka's records have {logged_at}")));
            }
            let rows: Vec<_> = (0..section.rows() as u32).collect();
            let buckets = section.full_column(BUCKET)?.read_checked(&rows)?;
            let mut is_right = section.full_column(POSITION)?.min() >= 0;
            section.hash_keys(&spec.key, &rows, |row, hash| {
                is_right &= buckets[row as usize] == i64::from(hash.bucket())
            })?;
            if !is_right {
                return Err(Error::Input(format!("its {BUCKET} or {POSITION} is wrong")));
            }
        }
        Ok(())
    }
}

impl Column {
    /// The keys of `rows`, which must ascend.
    fn read_checked(&self, rows: &[u32]) -> Result<Vec<i64>> {
        let by_block = || rows.chunk_by(|&a, &b| a as usize / BLOCK == b as usize / BLOCK);
        let (mut keys, mut within) = (Vec::with_capacity(rows.len()), Vec::new());
        for rows in by_block() {
            within.clear();
            within.extend(rows.iter().map(|&row| (row as usize % BLOCK) as u16));
            let start = keys.len();
            keys.resize(start + rows.len(), 0);
            self.block(rows[0] as usize / BLOCK).gather(&within, &mut keys[start..]);
        }
        self.check_read(&by_block().map(|rows| rows[0] as usize / BLOCK).collect::<Vec<_>>()).map(|()| keys)
    }

    /// Checks these blocks, which ascend, and the entries from the first of them to the last.
    fn check_read(&self, blocks: &[usize]) -> Result<()> {
        let Some((first, last)) = blocks.first().zip(blocks.last()) else { return Ok(()) };
        self.check_entries(*first..last + 1)?;
        self.check_blocks(blocks.iter().copied())
    }
}

/// Finds keys in a section that is sorted by them, and has each at most once. It also gives `N` of a row's numbers.
pub struct SortedKeys<'a, const N: usize> {
    rows: usize,
    columns: Vec<WatchedColumn<'a>>,
    numbers: [Option<WatchedColumn<'a>>; N],
}

/// A column, and which of its blocks are yet to be checked.
struct WatchedColumn<'a> {
    column: &'a Column,
    /// By block.
    was_read: Vec<bool>,
}

impl<'a, const N: usize> SortedKeys<'a, N> {
    /// The columns that `numbers` names are read as by [`Section::read_numbers`].
    pub fn new(section: &'a Section, key: &[String], numbers: [&str; N]) -> Result<Self> {
        let open = |column| WatchedColumn { column, was_read: vec![false; section.blocks()] };
        let columns = key.iter().map(|name| section.full_column(name).map(open)).collect::<Result<_>>()?;
        let mut keys = Self { rows: section.rows(), columns, numbers: [const { None }; N] };
        for (column, name) in keys.numbers.iter_mut().zip(numbers) {
            *column = section.column(name)?.map(open);
        }
        Ok(keys)
    }

    /// The row that has the key. It counts only once [`Self::check_reads`] has passed.
    pub fn find<'k>(&mut self, key: impl Iterator<Item = KeyPart<'k>>) -> Option<(u32, [i64; N])> {
        let (mut rows, last) = (0..self.rows, self.columns.len() - 1);
        for (position, (sorted, part)) in self.columns.iter_mut().zip(key).enumerate() {
            let wanted = match part {
                KeyPart::Number(number) => number,
                KeyPart::Text(text) => sorted.column.dictionary().code(text)?.into(),
            };
            rows.start = sorted.first_from(wanted, rows.clone());
            if rows.is_empty() || sorted.get(rows.start) != Some(wanted) {
                return None;
            }
            if position < last && wanted < i64::MAX {
                rows.end = sorted.first_from(wanted + 1, rows.clone());
            }
        }
        let numbers = self.numbers.each_mut().map(|it| it.as_mut().and_then(|it| it.get(rows.start)).unwrap_or(0));
        Some((rows.start as u32, numbers))
    }

    pub fn check_reads(&self) -> Result<()> {
        for WatchedColumn { column, was_read } in self.columns.iter().chain(self.numbers.iter().flatten()) {
            column.check_entries(0..was_read.len())?;
            column.check_blocks((0..was_read.len()).filter(|block| was_read[*block]))?;
            column.check_lookups()?;
        }
        Ok(())
    }
}

impl WatchedColumn<'_> {
    fn get(&mut self, row: usize) -> Option<i64> {
        self.was_read[row / BLOCK] = true;
        let mut key = [self.column.get(row)?];
        if self.column.kind() == Kind::Double {
            self.column.unscale(&mut key);
        }
        Some(key[0])
    }

    /// The first of `rows` with at least this key, or their end. Their keys must ascend.
    fn first_from(&mut self, key: i64, mut rows: Range<usize>) -> usize {
        // Only the bounds of the blocks that lie wholly within the rows are sure to ascend.
        let inner = rows.start.div_ceil(BLOCK)..rows.end / BLOCK;
        if !inner.is_empty() {
            let block = partition_point(inner.clone(), |block| self.column.block_bounds(block).1 < key);
            rows.start = if block > inner.start { block * BLOCK } else { rows.start };
            rows.end = if block < inner.end { (block + 1) * BLOCK } else { rows.end };
        }
        for number in rows.start / BLOCK..rows.end.div_ceil(BLOCK) {
            let (block, end) = (self.column.block(number), rows.end.min((number + 1) * BLOCK));
            self.was_read[number] = true;
            rows.start = partition_point(rows.start..end, |row| block.get(row % BLOCK) < Some(key));
            if rows.start < end {
                break;
            }
        }
        rows.start
    }
}

#[inline]
fn partition_point(Range { mut start, mut end }: Range<usize>, is_before: impl Fn(usize) -> bool) -> usize {
    while start < end {
        let middle = start.midpoint(end);
        (start, end) = if is_before(middle) { (middle + 1, end) } else { (start, middle) };
    }
    start
}

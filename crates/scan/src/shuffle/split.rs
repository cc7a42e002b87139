//! Makes a run of buffered rows.
//!
//! A block is its numbers of rows and of columns, and then for each column: whether it has strings, its words or the strings'
//! lengths, the strings, and either no bytes or one for each row that says whether it is null.

use super::{RowBuffer, keys::add_to_hashes};
use crate::{
    ScanError,
    codec::Writer,
    partitioned::{PARTITIONS, Slice},
    vector::Vector,
};
use baton_types::shuffle::Split;
use std::ops::Range;

/// The most rows in a block, and so in a batch that operators get.
pub(super) const BLOCK_ROWS: usize = 8_192;
/// A string of at most this many bytes is copied with one move of this size.
const SHORT_BYTES: usize = 16;

/// A column's rows in order of partition.
#[derive(Default)]
struct Scattered {
    is_text: bool,
    /// The values, or the strings' lengths.
    words: Vec<i64>,
    /// Each partition's strings are followed by [`SHORT_BYTES`] that mean nothing.
    bytes: Vec<u8>,
    /// Where the strings that have not been written yet start.
    next_byte: usize,
    nulls: Vec<u8>,
}

/// Where each partition starts, if they have these sizes and `gap` between them.
fn starts(mut sizes: [usize; PARTITIONS], gap: usize) -> [usize; PARTITIONS] {
    let mut before = 0;
    for size in &mut sizes {
        before += std::mem::replace(size, before) + gap;
    }
    sizes
}

impl Scattered {
    /// `places` says where each row goes.
    fn new(column: &Vector, partitions: &[u8], places: &[u32]) -> Self {
        let mut to = Self { is_text: column.is_text, words: vec![0; places.len()], ..Self::default() };
        if !column.nulls.is_empty() {
            to.nulls = vec![0; places.len()];
            column.nulls.iter().zip(places).for_each(|(&null, &place)| to.nulls[place as usize] = null.into());
        }
        if !column.is_text {
            column.words.iter().zip(places).for_each(|(&word, &place)| to.words[place as usize] = word);
            return to;
        }
        let (mut sizes, mut start) = ([0; PARTITIONS], 0);
        for ((&end, &place), &partition) in column.words.iter().zip(places).zip(partitions) {
            to.words[place as usize] = end - start;
            sizes[usize::from(partition)] += (end - start) as usize;
            start = end;
        }
        to.bytes = vec![0; column.bytes.len() + PARTITIONS * SHORT_BYTES];
        let (mut next, mut start) = (starts(sizes, SHORT_BYTES), 0);
        for (&end, &partition) in column.words.iter().zip(partitions) {
            let (length, at) = (end as usize - start, &mut next[usize::from(partition)]);
            match column.bytes[start..].first_chunk::<SHORT_BYTES>() {
                Some(short) if length <= SHORT_BYTES => to.bytes[*at..][..SHORT_BYTES].copy_from_slice(short),
                _ => to.bytes[*at..][..length].copy_from_slice(&column.bytes[start..][..length]),
            }
            *at += length;
            start += length;
        }
        to
    }

    fn write(&mut self, rows: Range<usize>, to: &mut Writer) {
        let words = &self.words[rows.clone()];
        to.number(self.is_text.into());
        to.words(words.iter().copied());
        if self.is_text {
            let bytes = words.iter().sum::<i64>() as usize;
            to.bytes(&self.bytes[self.next_byte..][..bytes]);
            self.next_byte += bytes;
        }
        to.bytes(self.nulls.get(rows).filter(|nulls| nulls.contains(&1)).unwrap_or_default());
    }
}

/// Writes the rows of the next partition.
fn write_blocks(columns: &mut [Scattered], rows: Range<usize>, to: &mut Writer) {
    for start in rows.clone().step_by(BLOCK_ROWS) {
        let block = start..rows.end.min(start + BLOCK_ROWS);
        to.number(block.len() as u64);
        to.number(columns.len() as u64);
        columns.iter_mut().for_each(|column| column.write(block.clone(), to));
    }
    columns.iter_mut().for_each(|column| column.next_byte += SHORT_BYTES);
}

impl RowBuffer {
    fn partitions(&self, keys: &[usize]) -> Vec<u8> {
        if keys.is_empty() {
            let mut partitions = Vec::with_capacity(self.len);
            (0..PARTITIONS).for_each(|it| partitions.resize(self.len * (it + 1) / PARTITIONS, it as u8));
            return partitions;
        }
        let mut hashes = vec![0; self.len];
        keys.iter().for_each(|&key| add_to_hashes(&self.columns[key], &mut hashes));
        hashes.iter().map(|hash| (hash >> (u64::BITS - PARTITIONS.ilog2())) as u8).collect()
    }

    /// The block that every chunk gets. See [`Split::has_witnesses`].
    fn witnesses(&self, key: usize) -> Vec<u8> {
        let null = self.columns[key].nulls.iter().position(|&null| null);
        let rows: Vec<_> = (0..self.len.min(1)).chain(null).map(|row| row as u32).collect();
        let scatter = |column: &Vector| Scattered::new(&column.take(rows.iter().copied()), &[0, 0], &[0, 1]);
        let mut to = Writer::default();
        write_blocks(&mut self.columns.iter().map(scatter).collect::<Vec<_>>(), 0..rows.len(), &mut to);
        to.0
    }

    /// Takes all rows out, as a run with a chunk for each partition. Rows of one partition keep their order.
    pub fn take_run(&mut self, split: Split) -> Result<Slice, ScanError> {
        let keys = split.keys();
        if keys.iter().any(|&key| key >= self.columns.len()) {
            return Err(ScanError::Internal("rows are split by a column that they lack".into()));
        }
        let partitions = self.partitions(&keys);
        let mut counts = [0; PARTITIONS];
        partitions.iter().for_each(|&partition| counts[usize::from(partition)] += 1);
        let mut ends = starts(counts, 0);
        let place = |&partition: &u8| {
            ends[usize::from(partition)] += 1;
            ends[usize::from(partition)] as u32 - 1
        };
        let places: Vec<_> = partitions.iter().map(place).collect();
        let mut columns: Vec<_> = self.columns.iter().map(|it| Scattered::new(it, &partitions, &places)).collect();
        let witnesses =
            keys.first().filter(|_| split.has_witnesses).map(|&key| self.witnesses(key)).unwrap_or_default();

        let (mut to, mut chunk_bytes) = (Writer(Vec::with_capacity(self.bytes() / 2)), Vec::with_capacity(PARTITIONS));
        for (end, count) in ends.into_iter().zip(counts) {
            let start = to.0.len();
            write_blocks(&mut columns, end - count..end, &mut to);
            to.0.extend_from_slice(&witnesses);
            if to.0.len() > start {
                to.checksum_from(start);
            }
            chunk_bytes.push((to.0.len() - start) as u32);
        }
        if u32::try_from(to.0.len()).is_err() {
            return Err(ScanError::TooLarge("a few of the query's rows take gigabytes".into()));
        }
        self.clear();
        to.0.shrink_to_fit();
        Ok(Slice { chunk_bytes, chunks: to.0.into() })
    }

    /// Takes all rows out as a page, in their order.
    pub fn take_page(&mut self) -> Result<Vec<u8>, ScanError> {
        let mut page = Vec::new();
        super::append_to_page(&mut page, &self.take_run(Split::default())?).expect("the run was made here");
        Ok(page)
    }
}

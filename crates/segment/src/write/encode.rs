//! Encodes one column of one section.

use super::{SegmentBuilder, block::BlockWriter, index, sort::bounds_of};
use crate::{
    Compression, Field, Fingerprint, Kind, Lane, Mask, block_filters, bloom, dictionary, double,
    format::{self, BLOCK, BlockEntry, ColumnEntry, Extent},
    rows::{Keys, Loaded, Renumbering, renumbering},
};
use baton_types::{DRAW, sample::DrawGenerator};
use std::{hint::select_unpredictable, ops::Range};

/// What a column gets for finding its values.
#[derive(Clone, Copy, PartialEq)]
pub enum Indexing {
    None,
    Index,
    /// An index, and the [`block_filters`] that tenants use in its place.
    ForTenants,
}

/// Appends the values of `rows` to the file, unless all are null.
pub fn column(
    field: &Field,
    loaded: &Loaded,
    rows: &[u32],
    indexing: Indexing,
    compression: Compression,
    file: &mut SegmentBuilder,
) -> Option<ColumnEntry> {
    let has_filters = indexing == Indexing::ForTenants && rows.len() >= index::LEAST_ROWS;
    let (indexed, mut block_filters) = (indexing != Indexing::None, None);
    match &loaded.keys {
        Keys::Numbers { keys, valid } => {
            let valid = valid.as_ref().map(|valid| pick(valid, rows)).filter(|valid| valid.contains(&false));
            let (mut keys, mut decimals) = (pick(keys, rows), None);
            if let Some(valid) = &valid {
                let some = keys[valid.iter().position(|&valid| valid)?];
                keys.iter_mut().zip(valid).for_each(|(key, &valid)| *key = select_unpredictable(valid, *key, some));
            }
            let has_rare_digits = || double::has_rare_digits(&keys, keys.len(), |row| keys[row]);
            if field.kind == Kind::Double && !(compression == Compression::Full && has_rare_digits()) {
                decimals = double::scale(&mut keys);
            }
            if has_filters && field.kind == Kind::Long {
                let is_valid = |row: usize| valid.as_ref().is_none_or(|valid| valid[row]);
                let value = |row| is_valid(row).then(|| Fingerprint::of_long(keys[row]));
                let (min, max) = bounds_of(&keys);
                let distinct = max.abs_diff(min).saturating_add(1) as usize;
                block_filters = Some(file.extent(|to| block_filters::write(rows.len(), distinct, value, to)));
            }
            Some(ColumnEntry { block_filters, ..self::keys(field, keys, valid, decimals, indexed, compression, file) })
        }
        Keys::Codes(codes) => {
            let mut keys = pick(codes, rows);
            let values: Vec<_> = renumber(&mut keys, loaded.distinct()).iter().map(|&code| loaded.word(code)).collect();
            if values.is_empty() {
                return None;
            }
            let (dictionary, expanded_bytes) = write_dictionary(field, &values, rows.len(), compression, file);
            if has_filters {
                let of_codes: Vec<_> = values.iter().map(|value| Fingerprint::of_bytes(value)).collect();
                let value = |row: usize| (keys[row] as usize).checked_sub(1).map(|position| of_codes[position]);
                block_filters = Some(file.extent(|to| block_filters::write(rows.len(), values.len(), value, to)));
            }
            let entry = self::keys(field, keys, None, None, indexed, compression, file);
            Some(ColumnEntry { dictionary, expanded_bytes, block_filters, ..entry })
        }
    }
}

/// Appends the dictionary of a column of so many `rows`. Also returns its [`ColumnEntry::expanded_bytes`].
pub(super) fn write_dictionary(
    field: &Field,
    values: &[&[u8]],
    rows: usize,
    compression: Compression,
    file: &mut SegmentBuilder,
) -> (Option<Extent>, u64) {
    let mut expanded_bytes = 0;
    let extent = file.extent(|to| expanded_bytes = dictionary::write(values, field.kind, rows, compression, to));
    file.expanded_bytes += expanded_bytes;
    (Some(extent), expanded_bytes)
}

/// Appends all of a column but its dictionary. `valid` is `None` if no row is null, or if the column is coded.
pub fn keys<T: Lane>(
    field: &Field,
    keys: Vec<T>,
    valid: Option<Vec<bool>>,
    decimals: Option<u8>,
    indexed: bool,
    compression: Compression,
    file: &mut SegmentBuilder,
) -> ColumnEntry {
    let constant = Some(keys[0].into()).filter(|&first| valid.is_none() && keys.iter().all(|&key| key.into() == first));
    let mut head_checksum = None;
    let blocks = file.extent(|to| {
        if constant.is_none() {
            let writer = BlockWriter::new(compression, field.kind == Kind::Double && decimals.is_none());
            let fill = |rows: Range<usize>, block: &mut Vec<i64>| {
                block.extend(keys[rows.clone()].iter().map(|&key| key.into()));
                valid.as_ref().map(|valid| Mask::of(&valid[rows], |valid| valid))
            };
            head_checksum = write_blocks(writer, keys.len(), fill, to);
        }
    });
    let indexed = indexed && constant.is_none() && keys.len() >= index::LEAST_ROWS;
    let index = indexed.then(|| file.extent(|to| index::write(&keys, valid.as_deref(), to)));
    let values = || {
        let keys = keys.into_iter().map(T::into);
        match &valid {
            None => keys.collect(),
            Some(valid) => keys.zip(valid).filter_map(|(key, &valid)| valid.then_some(key)).collect(),
        }
    };
    let bloom_filter = write_bloom_filter(field, values, compression, file);
    let Field { name, kind } = field.clone();
    ColumnEntry {
        name,
        kind,
        decimals,
        constant,
        blocks,
        head_checksum,
        dictionary: None,
        index,
        bloom_filter,
        expanded_bytes: 0,
        block_filters: None,
    }
}

/// Appends a column of draws for `rows` rows to the file. It holds only one block of them at a time, since a tiny
/// segment can have millions of rows.
pub fn draws(drawer: DrawGenerator, rows: usize, file: &mut SegmentBuilder) -> ColumnEntry {
    let fill = |rows: Range<usize>, block: &mut Vec<i64>| {
        block.extend(rows.map(|row| drawer.draw(row as u64)));
        None
    };
    let (writer, mut head_checksum) = (BlockWriter::new(Compression::Full, false), None);
    let blocks = file.extent(|to| head_checksum = write_blocks(writer, rows, fill, to));
    ColumnEntry {
        name: DRAW.to_owned(),
        kind: Kind::Long,
        decimals: None,
        constant: None,
        blocks,
        head_checksum,
        dictionary: None,
        index: None,
        bloom_filter: None,
        expanded_bytes: 0,
        block_filters: None,
    }
}

/// Appends a Bloom filter of a column's `values`, if they may be ids.
pub(super) fn write_bloom_filter(
    field: &Field,
    values: impl FnOnce() -> Vec<i64>,
    compression: Compression,
    file: &mut SegmentBuilder,
) -> Option<Extent> {
    let keys = (field.kind == Kind::Long && compression == Compression::Full).then(values)?;
    bloom::is_worthwhile(&keys).then(|| file.extent(|to| bloom::write(&keys, to)))
}

fn pick<T: Copy>(values: &[T], rows: &[u32]) -> Vec<T> {
    rows.iter().map(|&row| values[row as usize]).collect()
}

/// Closes the gaps between the codes that occur, and lists their old numbers.
pub fn renumber<T: Lane + From<u32>>(codes: &mut [T], distinct: usize) -> Vec<u32> {
    let Some(Renumbering { used, numbers }) = renumbering(codes, distinct) else {
        return (1..distinct as u32 + 1).collect();
    };
    codes.iter_mut().for_each(|code| *code = numbers[(*code).into() as usize].into());
    used
}

/// Appends a column's directory and blocks. Returns the checksum of the head, if the column is long enough to have
/// pages. `fill` appends the keys of each block's rows in turn, and returns those that are valid, if some may not be.
pub(super) fn write_blocks(
    mut writer: BlockWriter,
    rows: usize,
    mut fill: impl FnMut(Range<usize>, &mut Vec<i64>) -> Option<Mask>,
    to: &mut Vec<u8>,
) -> Option<u64> {
    let (start, blocks) = (to.len(), rows.div_ceil(BLOCK));
    let has_pages = blocks >= format::LEAST_PAGED_BLOCKS;
    let head_bytes = if has_pages { format::head_bytes(blocks) } else { blocks * BlockEntry::BYTES };
    to.resize(start + head_bytes, 0);
    let mut page_start = to.len();
    let keys = &mut Vec::new();
    for i in 0..blocks {
        keys.clear();
        let valid = fill(i * BLOCK..rows.min((i + 1) * BLOCK), keys);
        let at = (to.len() - start) as u32;
        let entry = writer.write(keys, valid.filter(|valid| *valid != Mask::first(keys.len())).as_ref(), to);
        BlockEntry { at, ..entry }.write(&mut to[start + i * BlockEntry::BYTES..][..BlockEntry::BYTES]);
        let page = i / format::PAGE_BLOCKS;
        if has_pages && i + 1 == format::blocks_of_page(page, blocks).end {
            let checksum = format::checksum(&to[page_start..]).to_le_bytes();
            to[start + format::page_checksum_at(page, blocks)..][..checksum.len()].copy_from_slice(&checksum);
            page_start = to.len();
        }
    }
    has_pages.then(|| format::checksum(&to[start..start + head_bytes]))
}

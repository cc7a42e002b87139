//! Encodes one column of one section.

use super::{SegmentBuilder, block::BlockWriter, index};
use crate::{
    Compression, Field, Fingerprint, Kind, Mask, block_filters, bloom, dictionary, double,
    format::{self, BLOCK, BlockEntry, ColumnEntry, Extent},
    rows::{Keys, Loaded},
};
use baton_types::{DRAW, sample::DrawGenerator};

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
    let (mut decimals, mut dictionary, mut expanded_bytes) = (None, None, 0);
    let (has_filters, mut block_filters) = (indexing == Indexing::ForTenants && rows.len() >= index::LEAST_ROWS, None);
    let (keys, valid) = match &loaded.keys {
        Keys::Numbers { keys, valid } => {
            let valid = valid.as_ref().map(|valid| pick(valid, rows)).filter(|valid| valid.contains(&false));
            let mut keys = pick(keys, rows);
            if let Some(valid) = &valid {
                let some = keys[valid.iter().position(|&valid| valid)?];
                keys.iter_mut().zip(valid).for_each(|(key, &valid)| *key = if valid { *key } else { some });
            }
            if field.kind == Kind::Double && !(compression == Compression::Full && double::has_rare_digits(&keys)) {
                decimals = double::scale(&mut keys);
            }
            if has_filters && field.kind == Kind::Long {
                let is_valid = |row: usize| valid.as_ref().is_none_or(|valid| valid[row]);
                let value = |row| is_valid(row).then(|| Fingerprint::of_long(keys[row]));
                let (min, max) = keys.iter().fold((keys[0], keys[0]), |(min, max), &key| (min.min(key), max.max(key)));
                let distinct = max.abs_diff(min).saturating_add(1) as usize;
                block_filters = Some(file.extent(|to| block_filters::write(rows.len(), distinct, value, to)));
            }
            (keys, valid)
        }
        Keys::Codes(codes) => {
            let mut keys: Vec<_> = rows.iter().map(|&row| i64::from(codes[row as usize])).collect();
            let used = renumber(&mut keys, loaded.distinct());
            if used.is_empty() {
                return None;
            }
            let values: Vec<_> = used.iter().map(|&code| loaded.word(code)).collect();
            let write =
                |to: &mut _| expanded_bytes = dictionary::write(&values, field.kind, rows.len(), compression, to);
            dictionary = Some(file.extent(write));
            file.expanded_bytes += expanded_bytes;
            if has_filters {
                let of_codes: Vec<_> = values.iter().map(|value| Fingerprint::of_bytes(value)).collect();
                let value = |row: usize| (keys[row] as usize).checked_sub(1).map(|position| of_codes[position]);
                block_filters = Some(file.extent(|to| block_filters::write(rows.len(), values.len(), value, to)));
            }
            (keys, None)
        }
    };
    let entry = self::keys(field, keys, valid, decimals, indexing != Indexing::None, compression, file);
    Some(ColumnEntry { dictionary, expanded_bytes, block_filters, ..entry })
}

/// Appends all of a column but its dictionary. `valid` is `None` if no row is null, or if the column is coded.
pub fn keys(
    field: &Field,
    keys: Vec<i64>,
    valid: Option<Vec<bool>>,
    decimals: Option<u8>,
    indexed: bool,
    compression: Compression,
    file: &mut SegmentBuilder,
) -> ColumnEntry {
    let constant = Some(keys[0]).filter(|first| valid.is_none() && keys.iter().all(|key| key == first));
    let mut head_checksum = None;
    let blocks = file.extent(|to| {
        if constant.is_none() {
            let writer = BlockWriter::new(compression, field.kind == Kind::Double && decimals.is_none());
            head_checksum = write_blocks(writer, keys.chunks(BLOCK), valid.as_deref(), to);
        }
    });
    let indexed = indexed && constant.is_none() && keys.len() >= index::LEAST_ROWS;
    let index = indexed.then(|| file.extent(|to| index::write(&keys, valid.as_deref(), to)));
    let may_be_ids = field.kind == Kind::Long && compression == Compression::Full;
    let bloom_filter = may_be_ids.then(|| write_bloom_filter(keys, valid.as_deref(), file)).flatten();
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
    let block = |first: usize| Vec::from_iter((first..rows.min(first + BLOCK)).map(|row| drawer.draw(row as u64)));
    let (writer, mut head_checksum) = (BlockWriter::new(Compression::Full, false), None);
    let blocks = file.extent(|to| head_checksum = write_blocks(writer, (0..rows).step_by(BLOCK).map(block), None, to));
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

fn write_bloom_filter(mut keys: Vec<i64>, valid: Option<&[bool]>, file: &mut SegmentBuilder) -> Option<Extent> {
    if let Some(valid) = valid {
        keys = keys.into_iter().zip(valid).filter_map(|(key, &valid)| valid.then_some(key)).collect();
    }
    bloom::is_worthwhile(&keys).then(|| file.extent(|to| bloom::write(&keys, to)))
}

fn pick<T: Copy>(values: &[T], rows: &[u32]) -> Vec<T> {
    rows.iter().map(|&row| values[row as usize]).collect()
}

/// Closes the gaps between the codes that occur, and lists their old numbers.
pub fn renumber(codes: &mut [i64], distinct: usize) -> Vec<u32> {
    let mut numbers = vec![0; distinct + 1];
    codes.iter().for_each(|&code| numbers[code as usize] = 1);
    let used: Vec<_> = (1..=distinct as u32).filter(|&code| numbers[code as usize] != 0).collect();
    if used.len() < distinct {
        numbers[0] = 0;
        used.iter().zip(1u32..).for_each(|(&code, number)| numbers[code as usize] = number);
        codes.iter_mut().for_each(|code| *code = numbers[*code as usize].into());
    }
    used
}

/// Appends a column's directory and blocks. Returns the checksum of the head, if the column is long enough to have
/// pages.
fn write_blocks(
    mut writer: BlockWriter,
    keys_by_block: impl ExactSizeIterator<Item = impl AsRef<[i64]>>,
    valid: Option<&[bool]>,
    to: &mut Vec<u8>,
) -> Option<u64> {
    let (start, blocks) = (to.len(), keys_by_block.len());
    let has_pages = blocks >= format::LEAST_PAGED_BLOCKS;
    let head_bytes = if has_pages { format::head_bytes(blocks) } else { blocks * BlockEntry::BYTES };
    to.resize(start + head_bytes, 0);
    let mut page_start = to.len();
    for (i, keys) in keys_by_block.enumerate() {
        let keys = keys.as_ref();
        let at = (to.len() - start) as u32;
        let valid = valid.map(|valid| Mask::of(&valid[i * BLOCK..][..keys.len()], |valid| valid));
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

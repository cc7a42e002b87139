//! Encodes one column of one section.

use super::{File, index};
use crate::{
    Field, Kind, Mask, double,
    format::{BLOCK, BlockEntry, ColumnEntry, MASK_BYTES},
    pack::{bytes_for, pack, width_for},
    rows::{Keys, Loaded},
};

/// Appends the values of `rows` to the file, unless all are null.
pub fn column(field: &Field, loaded: &Loaded, rows: &[u32], indexed: bool, file: &mut File) -> Option<ColumnEntry> {
    let (mut decimals, mut dictionary) = (None, None);
    let (keys, valid) = match &loaded.keys {
        Keys::Numbers { keys, valid } => {
            let valid = valid.as_ref().map(|valid| pick(valid, rows)).filter(|valid| valid.contains(&false));
            let mut keys = pick(keys, rows);
            if let Some(valid) = &valid {
                let some = keys[valid.iter().position(|&valid| valid)?];
                keys.iter_mut().zip(valid).for_each(|(key, &valid)| *key = if valid { *key } else { some });
            }
            if field.kind == Kind::Double {
                decimals = double::scale(&mut keys);
            }
            (keys, valid)
        }
        Keys::Codes(codes) => {
            let mut keys: Vec<_> = rows.iter().map(|&row| i64::from(codes[row as usize])).collect();
            let used = renumber(&mut keys, loaded.distinct());
            if used.is_empty() {
                return None;
            }
            dictionary = Some(file.extent(|to| write_dictionary(loaded, &used, to)));
            (keys, None)
        }
    };
    let constant = Some(keys[0]).filter(|first| valid.is_none() && keys.iter().all(|key| key == first));
    let blocks = file.extent(|to| {
        if constant.is_none() {
            write_blocks(&keys, valid.as_deref(), to);
        }
    });
    let indexed = indexed && constant.is_none() && keys.len() >= index::LEAST_ROWS;
    let index = indexed.then(|| file.extent(|to| index::write(&keys, valid.as_deref(), to)));
    Some(ColumnEntry { name: field.name.clone(), kind: field.kind, decimals, constant, blocks, dictionary, index })
}

fn pick<T: Copy>(values: &[T], rows: &[u32]) -> Vec<T> {
    rows.iter().map(|&row| values[row as usize]).collect()
}

/// Closes the gaps between the codes that occur, and lists their old numbers.
fn renumber(codes: &mut [i64], distinct: usize) -> Vec<u32> {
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

fn write_dictionary(loaded: &Loaded, used: &[u32], to: &mut Vec<u8>) {
    let (mut starts, mut end) = (vec![0, 0], 0);
    starts.extend(used.iter().map(|&code| {
        end += loaded.word(code).len() as u64;
        end
    }));
    to.extend_from_slice(&(used.len() as u32).to_le_bytes());
    to.push(width_for(end));
    pack(starts.into_iter(), width_for(end), to);
    used.iter().for_each(|&code| to.extend_from_slice(loaded.word(code)));
}

fn write_blocks(keys: &[i64], valid: Option<&[bool]>, to: &mut Vec<u8>) {
    let start = to.len();
    to.resize(start + keys.len().div_ceil(BLOCK) * BlockEntry::BYTES, 0);
    for (i, keys) in keys.chunks(BLOCK).enumerate() {
        let at = (to.len() - start) as u32;
        let valid = valid.map(|valid| Mask::of(&valid[i * BLOCK..][..keys.len()], |valid| valid));
        let entry = match valid.filter(|valid| *valid != Mask::first(keys.len())) {
            None => write_block(keys, to),
            Some(valid) => write_block_with_nulls(keys, &valid, to),
        };
        BlockEntry { at, ..entry }.write(&mut to[start + i * BlockEntry::BYTES..][..BlockEntry::BYTES]);
    }
}

fn write_block_with_nulls(keys: &[i64], valid: &Mask, to: &mut Vec<u8>) -> BlockEntry {
    if valid.is_empty() {
        return BlockEntry { min: i64::MAX, max: i64::MIN, ..BlockEntry::default() };
    }
    let mut min = i64::MAX;
    valid.for_each(|row| min = min.min(keys[row]));
    let mut filled = [min; BLOCK];
    valid.for_each(|row| filled[row] = keys[row]);
    valid.write(to);
    let entry = write_block(&filled[..keys.len()], to);
    BlockEntry { flags: entry.flags | BlockEntry::NULLS, ..entry }
}

fn write_block(keys: &[i64], to: &mut Vec<u8>) -> BlockEntry {
    let (min, max) = keys.iter().fold((i64::MAX, i64::MIN), |(min, max), &key| (min.min(key), max.max(key)));
    let width = width_for(max.abs_diff(min));
    let entry = BlockEntry { min, max, at: 0, packed: keys.len() as u16, width, flags: 0 };
    let above_min = |key: i64| key.wrapping_sub(min) as u64;
    let dense = bytes_for(keys.len(), width);
    // A sparse block is slower to read, so it must be less than half the size.
    if dense > 4 * MASK_BYTES {
        let present = Mask::of(keys, |key| key != min);
        if 2 * (MASK_BYTES + bytes_for(present.count(), width)) < dense {
            present.write(to);
            pack(present.list(&mut [0; BLOCK]).iter().map(|&row| above_min(keys[usize::from(row)])), width, to);
            return BlockEntry { packed: present.count() as u16, flags: BlockEntry::SPARSE, ..entry };
        }
    }
    pack(keys.iter().map(|&key| above_min(key)), width, to);
    entry
}

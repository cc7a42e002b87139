//! Copies some rows of a section into a small segment in memory, which holds no trace of the other rows.

use super::{SegmentBuilder, encode};
use crate::{
    BLOCK, Column, Compression, Field, Kind, Result, Segment, dictionary,
    format::{ColumnEntry, SectionEntry},
    split_at_ends,
};
use baton_types::TIME;

impl Segment {
    /// A segment of one section, which has these `rows` of `section`, in the columns that are `wanted`. The rows must
    /// ascend, and there must be one at least. Its dictionaries and bounds follow from those rows alone, and it has no
    /// path columns. If `__time` is not wanted, it is 0 in every row.
    ///
    /// Returns `None` if there are several rows, and their values take more than `most_bytes`.
    pub fn copy_rows(
        &self,
        section: usize,
        rows: &[u32],
        wanted: impl Fn(&str) -> bool,
        most_bytes: usize,
    ) -> Result<Option<Self>> {
        let source = &self.sections()[section];
        let mut bytes_left = if rows.len() > 1 { most_bytes } else { usize::MAX };
        let (mut file, mut columns) = (SegmentBuilder::default(), Vec::new());
        for (name, kind) in source.columns() {
            let field = || Field { name: name.to_owned(), kind };
            if !wanted(name) {
                columns.extend((name == TIME).then(|| entry(&field(), vec![0], None, &mut file)));
                continue;
            }
            let column = source.column(name)?.expect("it is listed");
            let (mut keys, valid) = gather(column, rows);
            let is_null = |row: usize| valid.as_ref().map_or(kind.is_coded() && keys[row] == 0, |valid| !valid[row]);
            if (0..rows.len()).all(is_null) {
                continue;
            }
            let Some(left) = bytes_left.checked_sub(size_of_val(&keys[..])) else { return Ok(None) };
            bytes_left = left;
            let mut dictionary = None;
            if kind.is_coded() {
                let Some((bytes, ends)) = own_values(column, &mut keys, bytes_left) else { return Ok(None) };
                bytes_left -= bytes.len();
                let values: Vec<_> = split_at_ends(&bytes, &ends).collect();
                dictionary = Some(file.extent(|to| _ = dictionary::write(&values, kind, 0, Compression::Light, to)));
            }
            columns.push(ColumnEntry { dictionary, ..entry(&field(), keys, valid, &mut file) });
        }
        let (holds, summary) = (self.holds().clone(), source.entry().summary.clone());
        file.sections.push(SectionEntry { summary, rows: rows.len() as u32, columns, by_tenant: false });
        file.finish(holds).map(Some)
    }
}

fn entry(field: &Field, keys: Vec<i64>, valid: Option<Vec<bool>>, file: &mut SegmentBuilder) -> ColumnEntry {
    encode::keys(field, keys, valid, None, false, Compression::Light, file)
}

/// The rows' keys, unscaled if they are of doubles. If some are null and the column is not coded, also which are not.
fn gather(column: &Column, rows: &[u32]) -> (Vec<i64>, Option<Vec<bool>>) {
    let (mut keys, mut valid, mut first) = (vec![0; rows.len()], Vec::new(), 0);
    let (has_mask, mut in_block) = (column.has_nulls() && !column.kind().is_coded(), Vec::new());
    while let Some(&row) = rows.get(first) {
        let number = row as usize / BLOCK;
        let near = &rows[first..rows.len().min(first + BLOCK)];
        let near = &near[..near.partition_point(|&row| row as usize / BLOCK == number)];
        in_block.clear();
        in_block.extend(near.iter().map(|&row| (row as usize % BLOCK) as u16));
        let (block, to) = (column.block(number), &mut keys[first..first + near.len()]);
        match <&mut [i64; BLOCK]>::try_from(&mut *to) {
            Ok(whole) => block.unpack(whole),
            Err(_) => block.gather(&in_block, to),
        }
        if has_mask {
            let mask = block.valid();
            valid.extend(in_block.iter().map(|&row| mask.contains(row.into())));
        }
        first += near.len();
    }
    if column.kind() == Kind::Double {
        column.unscale(&mut keys);
    }
    (keys, Some(valid).filter(|valid| valid.contains(&false)))
}

/// Renumbers `codes` without gaps, and returns their values end to end, with where each ends. `None` if those take more
/// than `most_bytes`.
fn own_values(column: &Column, codes: &mut [i64], most_bytes: usize) -> Option<(Vec<u8>, Vec<i64>)> {
    /// A table of all codes is faster than sorting, unless it has more entries than this for each row.
    const MOST_CODES_PER_ROW: usize = 32;
    let dictionary = column.dictionary();
    let mut used: Vec<i64>;
    if dictionary.len() <= MOST_CODES_PER_ROW * codes.len() {
        used = encode::renumber(codes, dictionary.len()).into_iter().map(i64::from).collect();
    } else {
        used = codes.iter().copied().filter(|&code| code != 0).collect();
        used.sort_unstable();
        used.dedup();
        codes.iter_mut().for_each(|code| *code = used.partition_point(|used| used <= code) as i64);
    }
    let mut bytes = Vec::new();
    for chunk in used.chunks_mut(dictionary.values_per_chunk()) {
        dictionary.gather(chunk, &mut bytes);
        if bytes.len() > most_bytes {
            return None;
        }
    }
    Some((bytes, used))
}

//! Encodes a sparse column by its values: no step takes memory for its nulls, or visits them one by one. It gives the bytes
//! that [`encode::column`] would.

use super::{SegmentBuilder, block::BlockWriter, encode, sort::radix_sort};
use crate::{
    Compression, Field, Kind, Mask, double,
    format::ColumnEntry,
    rows::{Keys, Loaded},
};
use std::ops::Range;

/// A sparse column's values, in the order of the files that are being written.
pub struct SortedValues<'a> {
    loaded: &'a Loaded<'a>,
    /// Each value's place in that order, and below that its position in `loaded`.
    words: Vec<u64>,
}

impl<'a> SortedValues<'a> {
    /// `places` has each row's place, and `rows` are those of the `loaded` values.
    pub fn new(loaded: &'a Loaded, rows: &[u32], places: &[u32]) -> Self {
        let word = |(&row, position): (&u32, u64)| u64::from(places[row as usize]) << u32::BITS | position;
        let mut words = rows.iter().zip(0..).map(word).collect();
        radix_sort(&mut words, u32::BITS..u32::BITS + places.len().next_power_of_two().ilog2());
        Self { loaded, words }
    }

    /// Appends the column of the rows at the places `cut` to the file, unless all are null.
    pub fn write(
        &self,
        field: &Field,
        cut: &Range<usize>,
        compression: Compression,
        file: &mut SegmentBuilder,
    ) -> Option<ColumnEntry> {
        let place = |word: &u64| (word >> u32::BITS) as usize;
        let [from, to] = [cut.start, cut.end].map(|edge| self.words.partition_point(|word| place(word) < edge));
        let words = Some(&self.words[from..to]).filter(|words| !words.is_empty())?;
        let (positions, row) = (words.iter().map(|word| *word as u32), |word: &u64| place(word) - cut.start);
        if words.len() == cut.len() {
            let positions = Vec::from_iter(positions);
            return encode::column(field, self.loaded, &positions, encode::Indexing::None, compression, file);
        }
        let (mut keys, mut decimals, mut dictionary): (Vec<i64>, _, _);
        (decimals, dictionary) = (None, (None, 0));
        match &self.loaded.keys {
            Keys::Numbers { keys: all, .. } => {
                keys = positions.map(|position| all[position as usize]).collect();
                let key_at = |wanted| keys[words.binary_search_by_key(&wanted, row).unwrap_or(0)];
                let has_rare_digits = || double::has_rare_digits(&keys, cut.len(), key_at);
                if field.kind == Kind::Double && !(compression == Compression::Full && has_rare_digits()) {
                    decimals = double::scale(&mut keys);
                }
            }
            Keys::Codes(all) => {
                keys = positions.map(|position| all[position as usize].into()).collect();
                let used = encode::renumber(&mut keys, self.loaded.distinct());
                let values: Vec<_> = used.iter().map(|&code| self.loaded.word(code)).collect();
                dictionary = encode::write_dictionary(field, &values, cut.len(), compression, file);
            }
        }
        let mut rest = words.iter().map(row).zip(&keys).peekable();
        let fill = |rows: Range<usize>, block: &mut Vec<i64>| {
            let mut valid = Mask::NONE;
            block.resize(rows.len(), 0);
            while let Some((row, key)) = rest.next_if(|(row, _)| *row < rows.end) {
                block[row - rows.start] = *key;
                valid.insert(row - rows.start);
            }
            (!field.kind.is_coded()).then_some(valid)
        };
        let writer = BlockWriter::new(compression, field.kind == Kind::Double && decimals.is_none());
        let mut head_checksum = None;
        let blocks = file.extent(|to| head_checksum = encode::write_blocks(writer, cut.len(), fill, to));
        let (Field { name, kind }, (dictionary, expanded_bytes)) = (field.clone(), dictionary);
        Some(ColumnEntry {
            name,
            kind,
            decimals,
            constant: None,
            blocks,
            head_checksum,
            dictionary,
            index: None,
            bloom_filter: encode::write_bloom_filter(field, || keys, compression, file),
            expanded_bytes,
            block_filters: None,
        })
    }
}

/// Each row's place in `order`.
pub fn places_in(order: &[u32]) -> Vec<u32> {
    let mut places = vec![0; order.len()];
    order.iter().zip(0..).for_each(|(&row, place)| places[row as usize] = place);
    places
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{RowBuffer, RowValue, Rows, Split};
    use baton_types::{Offset, TIME, format};
    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

    const FIELDS: [(&str, Kind); 4] = [(TIME, Kind::Long), ("l", Kind::Long), ("d", Kind::Double), ("s", Kind::String)];

    fn empty() -> Rows {
        Rows::with_fields(FIELDS.map(|(name, kind)| Field { name: name.into(), kind }).into())
    }

    fn add_rows(rows: &mut Rows, random: &mut StdRng, share: f64) {
        let (mut buffer, texts) =
            (RowBuffer::for_rows(rows), Vec::from_iter((0..300).map(|it| b'a' + (it * it % 23) as u8)));
        for _ in 0..random.random_range(1..3_000) {
            buffer.set(0, RowValue::Long(random.random_range(0..1_000)));
            let (start, digits) = (random.random_range(0..250), if random.random_bool(0.01) { 1e7 } else { 10.0 });
            let number = random.random_range(-1 << 30..1i64 << 30);
            let values =
                [RowValue::Long(number), RowValue::Double(number as f64 / digits), RowValue::Text(start..start + 4)];
            values
                .into_iter()
                .zip(1..)
                .filter(|_| random.random_bool(share))
                .for_each(|(value, field)| buffer.set(field, value));
            buffer.end_row(Offset(0), 0);
            if buffer.rows() == RowBuffer::ROWS {
                rows.append(&mut buffer, &texts);
            }
        }
        rows.append(&mut buffer, &texts);
    }

    #[test]
    fn it_gives_the_bytes_of_a_column_that_is_encoded_row_by_row() {
        let mut compared = 0;
        for seed in 0..150 {
            let (random, mut rows) = (&mut StdRng::seed_from_u64(seed), empty());
            let share = |random: &mut StdRng| [0.0, 0.002, 0.05, 0.2, 1.0][random.random_range(0..5)];
            for _ in 0..random.random_range(0..3) {
                let (mut source, share) = (empty(), share(random));
                add_rows(&mut source, random, share);
                let selection =
                    random.random_bool(0.5).then(|| (0..source.len() as u32).filter(|_| random.random()).collect());
                rows.push_section(&source.write(&Split::default()).unwrap()[0], 0, selection).unwrap();
            }
            let share = share(random);
            add_rows(&mut rows, random, share);
            let mut order = Vec::from_iter(0..rows.len() as u32);
            _ = order.partial_shuffle(random, if seed % 2 == 0 { rows.len() } else { 0 });
            let compression = [Compression::Light, Compression::Full][random.random_range(0..2)];
            for (i, field) in rows.fields().iter().enumerate() {
                let (all, sparse) = (rows.load(i).unwrap(), rows.load_unless_null(i, true).unwrap());
                let Some(only_rows) = &sparse.only_rows else { continue };
                let sorted = SortedValues::new(&sparse, only_rows, &places_in(&order));
                let edge = random.random_range(0..rows.len());
                for cut in [0..edge + 1, edge..rows.len()] {
                    let [mut one, mut other] = [(); 2].map(|()| SegmentBuilder::default());
                    let wanted =
                        encode::column(field, &all, &order[cut.clone()], encode::Indexing::None, compression, &mut one);
                    let found = sorted.write(field, &cut, compression, &mut other);
                    assert_eq!(format::encode(&found), format::encode(&wanted), "seed {seed}");
                    assert!(one.bytes == other.bytes, "seed {seed}");
                    compared += 1;
                }
            }
        }
        assert!(compared > 500);
    }
}

//! A column of plain values: what expressions yield, what dictionaries hold, and what results are made of.

use crate::codec::{Malformed, Reader, Writer};
use arrow_array::{
    ArrayRef, BooleanArray, Float64Array, Int64Array, StringArray, TimestampMillisecondArray,
    cast::AsArray,
    types::{Float64Type, Int64Type, TimestampMillisecondType},
};
use arrow_buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer};
use baton_segment::{BLOCK, Mask, vectorized};
use baton_types::{ColumnType, QueryError, Value};
use std::{cmp::Ordering, ops::Range, sync::Arc};

/// Maps a double to its *word*. Every value but a string is held as a word: an `i64` that sorts as the value does. As
/// in segments, there is only one zero, and only one NaN, which sorts above all numbers.
#[inline]
pub(crate) fn to_word(double: f64) -> i64 {
    if double.is_nan() { 0x7ff8 << 48 } else { flip((double + 0.0).to_bits() as i64) }
}

#[inline]
pub(crate) fn to_double(word: i64) -> f64 {
    f64::from_bits(flip(word) as u64)
}

#[inline]
fn flip(bits: i64) -> i64 {
    bits ^ ((bits >> 63) as u64 >> 1) as i64
}

/// A reference to one value. Cells of one column sort as their values do, with nulls first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cell<'a> {
    Null,
    Word(i64),
    Text(&'a [u8]),
}

impl Cell<'_> {
    /// Orders two cells of one column.
    #[inline]
    pub fn compare(self, other: Self, descending: bool, nulls_first: bool) -> Ordering {
        let reverse = if self == Cell::Null || other == Cell::Null { !nulls_first } else { descending };
        if reverse { other.cmp(&self) } else { self.cmp(&other) }
    }
}

impl<'a> From<&'a Value> for Cell<'a> {
    fn from(value: &'a Value) -> Self {
        match value {
            Value::Null => Self::Null,
            Value::Boolean(it) => Self::Word((*it).into()),
            Value::Long(it) => Self::Word(*it),
            Value::Double(it) => Self::Word(to_word(*it)),
            Value::String(it) => Self::Text(it.as_bytes()),
        }
    }
}

/// The values in a column of a scan's result.
pub fn values_of(array: &ArrayRef, kind: ColumnType) -> Vec<Value> {
    let vector = Vector::from_arrow(array, kind);
    let value = |row| match (vector.get(row), kind.stored()) {
        (Cell::Null, _) => Value::Null,
        (Cell::Word(word), ColumnType::Double) => Value::Double(to_double(word)),
        (Cell::Word(word), ColumnType::Boolean) => Value::Boolean(word != 0),
        (Cell::Word(word), _) => Value::Long(word),
        (Cell::Text(text), _) => Value::String(String::from_utf8_lossy(text).into()),
    };
    (0..vector.len()).map(value).collect()
}

/// A column of decoded values in memory, which are either all words or all strings.
#[derive(Clone, Debug, Default)]
pub(crate) struct Vector {
    pub is_text: bool,
    /// The values, or for text the offset in `bytes` at which each string ends. The word of a null means nothing.
    pub words: Vec<i64>,
    pub bytes: Vec<u8>,
    /// Which rows are null. This may be shorter than the vector, and usually is empty: the remaining rows are not null.
    pub nulls: Vec<bool>,
}

impl Vector {
    pub fn new(kind: ColumnType) -> Self {
        Self { is_text: kind.stored() == ColumnType::String, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.words.len()
    }

    /// Empties the vector for values of `kind`, and keeps its memory.
    pub fn reset(&mut self, kind: ColumnType) {
        self.clear_text(kind.stored() == ColumnType::String);
        self.words.clear();
    }

    /// Clears all but the words, which the caller is about to overwrite.
    pub fn clear_text(&mut self, is_text: bool) {
        self.is_text = is_text;
        self.bytes.clear();
        self.nulls.clear();
    }

    pub fn reserve(&mut self, more: usize) {
        const USUAL_TEXT_BYTES: usize = 16;
        self.words.reserve(more);
        self.bytes.reserve(if self.is_text { more * USUAL_TEXT_BYTES } else { 0 });
    }

    pub fn heap_bytes(&self) -> usize {
        self.words.capacity() * 8 + self.bytes.capacity() + self.nulls.capacity()
    }

    #[inline]
    pub fn is_null(&self, row: usize) -> bool {
        self.nulls.get(row) == Some(&true)
    }

    pub fn set_null(&mut self, row: usize) {
        if self.nulls.len() <= row {
            self.nulls.resize(row + 1, false);
        }
        self.nulls[row] = true;
    }

    /// Makes null exactly those of the first `rows` that are not `present`.
    pub fn set_nulls(&mut self, present: &Mask, rows: usize) {
        self.nulls.clear();
        if present.count() < rows {
            self.set_null_bits(present.0.into_iter(), rows);
        }
    }

    /// `present` has a bit for each of so many rows.
    fn set_null_bits(&mut self, present: impl Iterator<Item = u64>, rows: usize) {
        /// For each byte, whether each of its bits is 0.
        static ARE_NULL: [[bool; 8]; 256] = {
            let (mut table, mut n) = ([[false; 8]; 256], 0);
            while n < 256 * 8 {
                table[n / 8][n % 8] = (n / 8) >> (n % 8) & 1 == 0;
                n += 1;
            }
            table
        };
        self.nulls.resize(rows.next_multiple_of(64), false);
        for (nulls, word) in self.nulls.as_chunks_mut::<64>().0.iter_mut().zip(present) {
            for (nulls, byte) in nulls.as_chunks_mut::<8>().0.iter_mut().zip(word.to_le_bytes()) {
                *nulls = ARE_NULL[usize::from(byte)];
            }
        }
        self.nulls.truncate(rows);
    }

    #[inline(always)]
    fn map_words(&mut self, change: impl Fn(i64) -> i64) {
        vectorized(
            #[inline(always)]
            || self.words.iter_mut().for_each(|word| *word = change(*word)),
        );
    }

    /// The rows that are not null. The vector must not be longer than a block.
    pub fn present(&self) -> Mask {
        Mask::first(self.len()).without(&Mask::of(&self.nulls, |null| null))
    }

    /// Drops the rows that are null, and returns where the others were. The vector must not be longer than a block.
    pub fn drop_nulls(&mut self, spare: &mut Self) -> Mask {
        let present = self.present();
        if present.count() < self.len() {
            spare.clear_text(self.is_text);
            if self.is_text {
                spare.words.clear();
                present.for_each(|row| spare.push(self.get(row)));
            } else {
                spare.words.resize(present.count(), 0);
                present.compress(&self.words, &mut spare.words);
            }
            std::mem::swap(self, spare);
        }
        self.nulls.clear();
        present
    }

    #[inline]
    pub fn text(&self, row: usize) -> &[u8] {
        &self.bytes[self.start_of(row)..self.words[row] as usize]
    }

    /// Where a row's string starts in `bytes`. The row may be the one after the last.
    #[inline]
    pub fn start_of(&self, row: usize) -> usize {
        if row == 0 { 0 } else { self.words[row - 1] as usize }
    }

    #[inline]
    pub fn get(&self, row: usize) -> Cell<'_> {
        match (self.is_null(row), self.is_text) {
            (true, _) => Cell::Null,
            (false, true) => Cell::Text(self.text(row)),
            (false, false) => Cell::Word(self.words[row]),
        }
    }

    #[inline]
    pub fn push(&mut self, cell: Cell) {
        match cell {
            Cell::Word(word) => return self.words.push(word),
            Cell::Text(text) => self.bytes.extend_from_slice(text),
            Cell::Null => self.set_null(self.len()),
        }
        self.words.push(self.bytes.len() as i64);
    }

    pub fn append(&mut self, other: &Self) {
        if !other.nulls.is_empty() {
            self.nulls.resize(self.len(), false);
            self.nulls.extend_from_slice(&other.nulls);
        }
        let shift = self.bytes.len() as i64;
        self.words.extend(other.words.iter().map(|word| word + shift));
        self.bytes.extend_from_slice(&other.bytes);
    }

    pub fn take(&self, rows: impl ExactSizeIterator<Item = u32>) -> Self {
        let mut taken = Self { is_text: self.is_text, ..Self::default() };
        if !self.is_text && self.nulls.is_empty() {
            return Self { words: rows.map(|row| self.words[row as usize]).collect(), ..taken };
        }
        taken.reserve(rows.len());
        rows.for_each(|row| taken.push(self.get(row as usize)));
        taken
    }

    /// Replaces `to` with its values in some rows.
    pub fn gather(&self, rows: &[u32], to: &mut Self) {
        to.clear_text(self.is_text);
        to.words.clear();
        if self.is_text {
            rows.iter().for_each(|&row| to.push(self.get(row as usize)));
            return;
        }
        to.words.extend(rows.iter().map(|&row| self.words[row as usize]));
        if !self.nulls.is_empty() {
            to.nulls.extend(rows.iter().map(|&row| self.is_null(row as usize)));
        }
    }

    /// Orders two of its rows.
    pub fn compare(&self, a: u32, b: u32, descending: bool, nulls_first: bool) -> Ordering {
        self.get(a as usize).compare(self.get(b as usize), descending, nulls_first)
    }

    /// The bytes of its longest string.
    pub fn longest(&self) -> usize {
        if !self.is_text {
            return 0;
        }
        let first = self.words.first().copied().unwrap_or(0);
        self.words.windows(2).fold(first, |longest, ends| longest.max(ends[1] - ends[0])) as usize
    }

    /// The array must be of the type that [`Self::into_arrow`] gives for `kind`.
    pub fn from_arrow(array: &ArrayRef, kind: ColumnType) -> Self {
        let mut vector = Self::new(kind);
        match kind.stored() {
            ColumnType::Long => vector.words.extend(array.as_primitive::<Int64Type>().values()),
            ColumnType::Timestamp => vector.words.extend(array.as_primitive::<TimestampMillisecondType>().values()),
            ColumnType::Double => {
                vector.words.extend_from_slice(array.as_primitive::<Float64Type>().values().inner().typed_data());
                vector.map_words(|bits| to_word(f64::from_bits(bits as u64)));
            }
            ColumnType::Boolean => vector.words.extend(array.as_boolean().values().iter().map(i64::from)),
            _ => {
                for text in array.as_string::<i32>() {
                    vector.push(Cell::Text(text.unwrap_or_default().as_bytes()));
                }
            }
        }
        if let Some(valid) = array.nulls().filter(|valid| valid.null_count() > 0) {
            vector.set_null_bits(valid.inner().bit_chunks().iter_padded(), valid.len());
        }
        vector
    }

    /// The offsets of a vector of text, in Arrow's form.
    pub fn offsets(&self) -> Result<OffsetBuffer<i32>, QueryError> {
        if i32::try_from(self.bytes.len()).is_err() {
            return Err(QueryError::TooLarge("a column of the result exceeds 2 GiB; add a LIMIT".into()));
        }
        Ok(OffsetBuffer::new(std::iter::once(0).chain(self.words.iter().map(|&end| end as i32)).collect()))
    }

    pub fn into_arrow(mut self, kind: ColumnType) -> Result<ArrayRef, QueryError> {
        let nulls = (!self.nulls.is_empty()).then(|| {
            self.nulls.resize(self.len(), false);
            let words: Vec<_> = self.nulls.chunks(BLOCK).flat_map(|nulls| Mask::of(nulls, |null| !null).0).collect();
            NullBuffer::new(BooleanBuffer::new(words.into(), 0, self.len()))
        });
        Ok(match kind.stored() {
            ColumnType::Long => Arc::new(Int64Array::new(self.words.into(), nulls)),
            ColumnType::Timestamp => Arc::new(TimestampMillisecondArray::new(self.words.into(), nulls)),
            ColumnType::Double => {
                self.map_words(|word| to_double(word).to_bits() as i64);
                Arc::new(Float64Array::new(Buffer::from_vec(self.words).into(), nulls))
            }
            ColumnType::Boolean => Arc::new(BooleanArray::new(self.words.iter().map(|&it| it != 0).collect(), nulls)),
            _ => {
                let strings = StringArray::try_new(self.offsets()?, self.bytes.into(), nulls);
                Arc::new(strings.map_err(|error| QueryError::Internal(error.to_string()))?)
            }
        })
    }

    pub fn write(&self, to: &mut Writer) {
        self.write_values(0..self.len(), to);
        to.words(self.nulls.iter().map(|&null| null.into()));
    }

    /// What [`Self::write`] gives for a vector of only these rows.
    pub fn write_range(&self, rows: Range<usize>, to: &mut Writer) {
        self.write_values(rows.clone(), to);
        let nulls = self.nulls.get(rows.start..rows.end.min(self.nulls.len())).filter(|it| it.contains(&true));
        to.words(nulls.unwrap_or_default().iter().map(|&null| null.into()));
    }

    fn write_values(&self, rows: Range<usize>, to: &mut Writer) {
        let words = &self.words[rows.clone()];
        if !self.is_text {
            return to.words(words.iter().copied());
        }
        let start = self.start_of(rows.start);
        let mut lengths = Vec::with_capacity(words.len());
        lengths.extend(words.first().map(|end| end - start as i64));
        lengths.extend(words.windows(2).map(|ends| ends[1] - ends[0]));
        to.words(lengths.iter().copied());
        to.bytes(&self.bytes[start..self.start_of(rows.end)]);
    }

    pub fn read(kind: ColumnType, from: &mut Reader) -> Result<Self, Malformed> {
        let mut vector = Self { words: from.words()?, ..Self::new(kind) };
        if vector.is_text {
            vector.bytes = from.bytes()?.to_vec();
            let mut end = 0i64;
            for word in &mut vector.words {
                end = end.checked_add(*word).filter(|_| *word >= 0).ok_or(Malformed)?;
                *word = end;
            }
            Malformed::unless(end == vector.bytes.len() as i64)?;
        }
        vector.nulls = from.words()?.iter().map(|&null| null != 0).collect();
        Malformed::unless(vector.nulls.len() <= vector.len())?;
        Ok(vector)
    }
}

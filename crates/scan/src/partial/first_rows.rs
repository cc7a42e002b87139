//! The state of [`Function::FirstRow`](baton_types::scan::Function::FirstRow). See journal/funnels.md.
//!
//! Each group has its best row so far as a few neighbouring words, short strings included. So a row costs one cache miss and no
//! allocation. The first word is 0 if the group has no row. Otherwise it is [`HAS_ROW`], with a higher bit for each value that is null.

use super::totals::Targets;
use crate::{
    codec::{Malformed, Reader, Writer},
    vector::{Cell, Vector},
};
use baton_segment::prefetch;
use baton_types::{
    ColumnType,
    scan::{Direction, RowOrder},
};
use std::ops::Range;

const HAS_ROW: i64 = 1;
/// The long strings of rows that have lost may take this much, besides as much as all else.
const SPARE_BYTES: usize = 1 << 20;
/// A group's row is fetched so many rows before it is needed.
const LOOKAHEAD: usize = 16;

fn null_bit(column: usize) -> i64 {
    2 << column
}

/// A string in two words. The first byte is its length, and the others are its bytes. If they would not fit, the first byte is
/// [`Self::LONG`], the rest of that word is the length, and the second word says where in a buffer the string starts.
#[derive(Clone, Copy)]
struct Text([u8; 16]);

impl Text {
    const MAX_SHORT: usize = 15;
    const LONG: u8 = 16;

    #[inline(always)]
    fn words(buffer: &[u8], Range { start, end }: Range<usize>) -> [i64; 2] {
        let length = end - start;
        if length > Self::MAX_SHORT {
            return [(length as i64) << 8 | i64::from(Self::LONG), start as i64];
        }
        let bytes = match buffer[start..].first_chunk() {
            Some(with_the_next) => u128::from_le_bytes(*with_the_next),
            None => buffer[start..end].iter().rfold(0, |later, &byte| later << 8 | u128::from(byte)),
        };
        let packed = (bytes & ((1 << (8 * length)) - 1)) << 8 | length as u128;
        [packed as i64, (packed >> 64) as i64]
    }

    #[inline(always)]
    fn of(words: &[i64]) -> Self {
        Self((u128::from(words[1] as u64) << 64 | u128::from(words[0] as u64)).to_le_bytes())
    }

    /// Where it is in the buffer, if it is long.
    #[inline(always)]
    fn place(words: &[i64]) -> Option<Range<usize>> {
        let start = words[1] as usize;
        (words[0] as u8 >= Self::LONG).then(|| start..start.saturating_add(words[0] as usize >> 8))
    }

    /// If it is long, copies it to another buffer.
    #[inline(always)]
    fn relocate(words: &mut [i64], from: &[u8], to: &mut Vec<u8>) {
        if let Some(place) = Self::place(words) {
            words[1] = to.len() as i64;
            to.extend_from_slice(&from[place]);
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Field {
    column: usize,
    /// Where in a row its words start.
    offset: usize,
    is_text: bool,
    direction: Direction,
}

impl Field {
    #[inline(always)]
    fn with_cell<T>(&self, row: &[i64], buffer: &[u8], read: impl FnOnce(Cell) -> T) -> T {
        let words = &row[self.offset..];
        let short;
        read(if row[0] & (HAS_ROW | null_bit(self.column)) != HAS_ROW {
            Cell::Null
        } else if !self.is_text {
            Cell::Word(words[0])
        } else if let Some(place) = Text::place(words) {
            Cell::Text(&buffer[place])
        } else {
            short = Text::of(words);
            Cell::Text(&short.0[1..][..short.0[0].into()])
        })
    }
}

/// The first row of each group.
#[derive(Clone, Debug)]
pub(super) struct FirstRows {
    /// There is at least one.
    fields: Vec<Field>,
    /// The words of one row.
    width: usize,
    rows: Vec<i64>,
    long_texts: Vec<u8>,
    /// The length of `long_texts` when those of rows that had lost were last dropped.
    kept_bytes: usize,
}

impl FirstRows {
    pub fn new(RowOrder { values, directions }: &RowOrder) -> Self {
        let (mut fields, mut width) = (Vec::with_capacity(values.len()), 1);
        for (column, (value, &direction)) in values.iter().zip(directions).enumerate() {
            let is_text = value.kind() == ColumnType::String;
            fields.push(Field { column, offset: width, is_text, direction });
            width += 1 + usize::from(is_text);
        }
        Self { fields, width, rows: Vec::new(), long_texts: Vec::new(), kept_bytes: 0 }
    }

    pub fn grow(&mut self, groups: usize) {
        self.rows.resize(groups * self.width, 0);
    }

    pub fn add(&mut self, targets: Targets, columns: &[Vector]) {
        let (count, width) = (columns[0].len(), self.width);
        let (mut rows, mut groups) = (vec![HAS_ROW; count * width], vec![0; count]);
        targets.for_each(|row, group| groups[row] = group);
        for (&Field { column, offset, is_text, .. }, values) in self.fields.iter().zip(columns) {
            let (pairs, mut start) = (rows.chunks_exact_mut(width).zip(&values.words), 0);
            if is_text {
                for (row, &end) in pairs {
                    row[offset..offset + 2].copy_from_slice(&Text::words(&values.bytes, start..end as usize));
                    start = end as usize;
                }
            } else {
                pairs.for_each(|(row, &word)| row[offset] = word);
            }
            let nulls = rows.chunks_exact_mut(width).zip(&values.nulls);
            nulls.for_each(|(row, &is_null)| row[0] |= null_bit(column) * i64::from(is_null));
        }
        self.offer(&rows, &groups, |column| &columns[column].bytes);
    }

    pub fn merge(&mut self, other: &Self, targets: &[u32]) {
        self.offer(&other.rows, targets, |_| &other.long_texts);
    }

    /// `buffer` gives that of each column's long strings.
    fn offer<'a>(&mut self, rows: &[i64], groups: &[u32], buffer: impl Fn(usize) -> &'a [u8]) {
        // A row of a constant width is copied without a call.
        match self.width {
            3 => self.offer_of_width(3, rows, groups, buffer),
            4 => self.offer_of_width(4, rows, groups, buffer),
            5 => self.offer_of_width(5, rows, groups, buffer),
            6 => self.offer_of_width(6, rows, groups, buffer),
            width => self.offer_of_width(width, rows, groups, buffer),
        }
        if self.long_texts.len() > 2 * self.kept_bytes + size_of_val(&self.rows[..]) + SPARE_BYTES {
            self.long_texts = Self::texts_of(&self.fields, self.rows.chunks_exact_mut(self.width), &self.long_texts);
            self.kept_bytes = self.long_texts.len();
        }
    }

    #[inline(always)]
    fn offer_of_width<'a>(&mut self, width: usize, rows: &[i64], groups: &[u32], buffer: impl Fn(usize) -> &'a [u8]) {
        let lead = self.fields[0];
        let is_long =
            |it: &&Field| it.is_text && rows.chunks_exact(width).any(|row| Text::place(&row[it.offset..]).is_some());
        let with_long_texts: Vec<Field> = self.fields.iter().filter(is_long).copied().collect();
        for (nth, (row, &group)) in rows.chunks_exact(width).zip(groups).enumerate() {
            if let Some(&later) = groups.get(nth + LOOKAHEAD) {
                prefetch(&self.rows, later as usize * width);
            }
            let best = &mut self.rows[group as usize * width..][..width];
            let wins = if best[0] & row[0] & HAS_ROW == 0 {
                row[0] != 0
            } else if !lead.is_text && (best[0] | row[0]) & null_bit(0) == 0 && best[1] != row[1] {
                (row[1] > best[1]) == lead.direction.descending
            } else {
                Self::precedes(&self.fields, (row, &buffer), (best, &self.long_texts))
            };
            if wins {
                best.copy_from_slice(row);
                for field in &with_long_texts {
                    Text::relocate(&mut best[field.offset..], buffer(field.column), &mut self.long_texts);
                }
            }
        }
    }

    #[inline(never)]
    fn precedes<'a>(
        fields: &[Field],
        (row, buffer): (&[i64], &dyn Fn(usize) -> &'a [u8]),
        best: (&[i64], &[u8]),
    ) -> bool {
        let compare = |field: &Field| {
            let Direction { descending, nulls_first } = field.direction;
            field.with_cell(row, buffer(field.column), |new| {
                field.with_cell(best.0, best.1, |old| new.compare(old, descending, nulls_first))
            })
        };
        fields.iter().map(compare).find(|it| it.is_ne()).is_some_and(|it| it.is_lt())
    }

    /// Moves the long strings of some rows to a new buffer, and returns that.
    fn texts_of<'a>(fields: &[Field], rows: impl Iterator<Item = &'a mut [i64]>, buffer: &[u8]) -> Vec<u8> {
        let mut texts = Vec::new();
        for row in rows.take_while(|_| !buffer.is_empty()) {
            for field in fields.iter().filter(|it| it.is_text) {
                Text::relocate(&mut row[field.offset..], buffer, &mut texts);
            }
        }
        texts
    }

    fn row(&self, group: u32) -> &[i64] {
        &self.rows[group as usize * self.width..][..self.width]
    }

    pub fn finish(&self, column: usize, groups: impl Iterator<Item = u32>, out: &mut Vector) {
        let field = self.fields[column];
        groups.for_each(|group| field.with_cell(self.row(group), &self.long_texts, |cell| out.push(cell)));
    }

    pub fn heap_bytes(&self) -> usize {
        self.rows.capacity() * size_of::<i64>() + self.long_texts.capacity()
    }

    pub fn write(&self, to: &mut Writer) {
        self.write_groups(&Vec::from_iter(0..(self.rows.len() / self.width) as u32), to);
    }

    /// Writes the long strings, and then an array for each word of a row.
    pub fn write_groups(&self, groups: &[u32], to: &mut Writer) {
        let width = self.width;
        for &group in groups {
            prefetch(&self.rows, group as usize * width);
            prefetch(&self.rows, group as usize * width + width - 1);
        }
        if self.long_texts.is_empty() {
            to.bytes(&[]);
            return (0..width)
                .for_each(|offset| to.words_at(groups, |group| self.rows[group as usize * width + offset]));
        }
        let mut rows = Vec::with_capacity(groups.len() * width);
        groups.iter().for_each(|&group| rows.extend_from_slice(self.row(group)));
        to.bytes(&Self::texts_of(&self.fields, rows.chunks_exact_mut(width), &self.long_texts));
        (0..width).for_each(|offset| to.words(rows.chunks_exact(width).map(|row| row[offset])));
    }

    /// Fills an empty state.
    pub fn read(&mut self, groups: usize, from: &mut Reader) -> Result<(), Malformed> {
        self.long_texts = from.bytes()?.to_vec();
        self.kept_bytes = self.long_texts.len();
        for offset in 0..self.width {
            let words = from.words()?;
            Malformed::unless(words.len() == groups)?;
            self.grow(groups);
            self.rows.chunks_exact_mut(self.width).zip(words).for_each(|(row, word)| row[offset] = word);
        }
        let is_inside = |words: &[i64]| Text::place(words).is_none_or(|place| place.end <= self.long_texts.len());
        let is_sound = |field: &Field| self.rows.chunks_exact(self.width).all(|row| is_inside(&row[field.offset..]));
        Malformed::unless(self.fields.iter().filter(|it| it.is_text).all(is_sound))
    }
}

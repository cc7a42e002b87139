//! Selected rows of one section, gathered over several blocks so that later steps pay their fixed costs seldom.

use crate::vector::{Cell, Vector, to_word};
use baton_segment::{BLOCK, Block, Column, Kind, Mask};

static EVERY_ROW: [u16; BLOCK] = {
    let (mut rows, mut row) = ([0; BLOCK], 0);
    while row < BLOCK {
        rows[row] = row as u16;
        row += 1;
    }
    rows
};

#[derive(Default)]
pub(crate) struct Batch {
    spans: Vec<Span>,
    /// The spans' rows within their blocks, end to end, then leftovers. Whole blocks leave their stretch unwritten.
    rows: Vec<u16>,
    len: usize,
}

/// The rows from one block. Never empty.
struct Span {
    block: usize,
    mask: Mask,
    start: usize,
    len: usize,
}

impl Batch {
    pub fn of(block: usize, mask: &Mask) -> Self {
        let mut batch = Self::default();
        batch.push(block, mask);
        batch
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it is worth passing on.
    pub fn is_full(&self) -> bool {
        self.len >= BLOCK * 3 / 4 || self.spans.len() >= 64
    }

    pub fn clear(&mut self) {
        self.spans.clear();
        self.len = 0;
    }

    pub fn push(&mut self, block: usize, mask: &Mask) {
        let (start, len) = (self.len, mask.count());
        if len == 0 {
            return;
        }
        if self.rows.len() < start + BLOCK {
            self.rows.resize(start + BLOCK + BLOCK / 8, 0);
        }
        if len < BLOCK {
            mask.list(self.rows[start..].first_chunk_mut().expect("just made room"));
        }
        self.spans.push(Span { block, mask: *mask, start, len });
        self.len += len;
    }

    fn rows_of(&self, span: &Span) -> &[u16] {
        if span.len == BLOCK { &EVERY_ROW } else { &self.rows[span.start..][..span.len] }
    }

    /// Each block, its rows, and the position of the first of them in the batch.
    pub fn blocks(&self) -> impl Iterator<Item = (usize, &[u16], usize)> {
        self.spans.iter().map(|span| (span.block, self.rows_of(span), span.start))
    }

    /// Makes `subset` the rows that `narrow` leaves in each block's mask.
    pub fn narrow<E>(
        &self,
        subset: &mut Self,
        mut narrow: impl FnMut(usize, &mut Mask) -> Result<(), E>,
    ) -> Result<(), E> {
        subset.clear();
        for span in &self.spans {
            let mut mask = span.mask;
            narrow(span.block, &mut mask)?;
            subset.push(span.block, &mask);
        }
        Ok(())
    }

    /// Of `items`, one for each row, picks those of a subset's rows.
    pub fn pick<T: Copy + Default>(&self, subset: &Self, items: &[T], picked: &mut Vec<T>) {
        picked.resize(subset.len + 1, T::default());
        let mut spans = self.spans.iter();
        for part in &subset.spans {
            let whole = spans.find(|span| span.block == part.block).expect("it is a subset");
            let (items, picked) = (&items[whole.start..][..whole.len], &mut picked[part.start..]);
            if whole.len == BLOCK {
                subset.rows_of(part).iter().zip(picked).for_each(|(&row, to)| *to = items[usize::from(row)]);
                continue;
            }
            let mut next = 0;
            for (&row, &item) in self.rows_of(whole).iter().zip(items) {
                picked[next] = item;
                next += usize::from(part.mask.contains(row.into()));
            }
        }
        picked.truncate(subset.len);
    }

    /// Lets `read` write an item for each row of each block.
    #[inline]
    pub fn read<T: Copy + Default>(&self, column: &Column, to: &mut Vec<T>, read: impl Fn(Block, &[u16], &mut [T])) {
        to.resize(self.len, T::default());
        for (block, rows, start) in self.blocks() {
            read(column.block(block), rows, &mut to[start..][..rows.len()]);
        }
    }

    /// Each row's key. That of a null means nothing, unless the column is coded.
    pub fn keys(&self, column: &Column, to: &mut Vec<i64>) {
        self.read(column, to, read_keys);
    }

    /// Each row's key less `base`, which must fit.
    pub fn codes(&self, column: &Column, base: i64, to: &mut Vec<u32>) {
        self.read(column, to, |block, rows, to| match to.try_into() {
            Ok(whole) => block.unpack_u32(base, whole),
            Err(_) => block.gather_u32(base, rows, to),
        });
    }

    pub fn mark_nulls(&self, column: &Column, to: &mut Vector) {
        for (block, rows, start) in self.blocks().filter(|it| column.has_nulls() && column.block(it.0).has_nulls()) {
            let valid = column.block(block).valid();
            to.nulls.resize(start, false);
            to.nulls.extend(rows.iter().map(|&row| !valid.contains(row.into())));
        }
    }

    /// Each row's value.
    pub fn values(&self, column: &Column, to: &mut Vector) {
        to.clear_text(column.kind().is_coded());
        self.keys(column, &mut to.words);
        if to.is_text {
            for word in &mut to.words {
                to.bytes.extend_from_slice(column.dictionary().bytes(*word as u32));
                *word = to.bytes.len() as i64;
            }
        } else if column.kind() == Kind::Double {
            to.words.iter_mut().for_each(|word| *word = to_word(column.double(*word)));
        }
        self.mark_nulls(column, to);
    }
}

#[inline]
pub(crate) fn read_keys(block: Block, rows: &[u16], to: &mut [i64]) {
    match to.try_into() {
        Ok(whole) => block.unpack(whole),
        Err(_) => block.gather(rows, to),
    }
}

/// What one of a column's keys stands for.
pub(crate) fn cell(column: &Column, key: i64) -> Cell<'_> {
    match column.kind() {
        Kind::String | Kind::Binary if key == 0 => Cell::Null,
        Kind::String | Kind::Binary => Cell::Text(column.dictionary().bytes(key as u32)),
        Kind::Double => Cell::Word(to_word(column.double(key))),
        Kind::Long | Kind::Boolean => Cell::Word(key),
    }
}

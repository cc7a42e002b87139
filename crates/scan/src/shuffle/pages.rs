//! Puts chunks together as pages, and reads their rows.

use super::{RowBuffer, split::BLOCK_ROWS};
use crate::{Malformed, codec::Reader, partitioned::Slice, vector::Vector};

/// Adds the chunks of `slice` to a page.
pub fn append_to_page(page: &mut Vec<u8>, Slice { chunk_bytes, chunks }: &Slice) -> Result<(), Malformed> {
    let mut from = Reader(chunks);
    for &bytes in chunk_bytes.iter().filter(|bytes| **bytes > 0) {
        page.extend(bytes.to_le_bytes());
        page.extend_from_slice(from.take(bytes.into())?);
    }
    from.end()
}

/// Reads the rows of a page, in their order.
pub struct PageReader<'a> {
    page: Reader<'a>,
    /// What is left of the current chunk.
    blocks: Reader<'a>,
}

fn append_column(from: &mut Reader, to: &mut Vector, rows: usize) -> Result<(), Malformed> {
    let (before, is_text) = (to.len(), from.number()? == 1);
    Malformed::unless(before == 0 || is_text == to.is_text)?;
    to.is_text = is_text;
    let words = from.array()?;
    Malformed::unless(words.len() == rows)?;
    to.words.resize(before + rows, 0);
    words.copy_to(&mut to.words[before..], |to, word| *to = word);
    if is_text {
        let mut end = to.bytes.len() as i64;
        for word in &mut to.words[before..] {
            end += i64::from(*word as u32);
            *word = end;
        }
        to.bytes.extend_from_slice(from.bytes()?);
        Malformed::unless(end == to.bytes.len() as i64)?;
    }
    let nulls = from.bytes()?;
    if !nulls.is_empty() {
        Malformed::unless(nulls.len() == rows)?;
        to.nulls.resize(before, false);
        to.nulls.extend(nulls.iter().map(|&null| null != 0));
    }
    Ok(())
}

impl<'a> PageReader<'a> {
    pub fn new(page: &'a [u8]) -> Self {
        Self { page: Reader(page), blocks: Reader(&[]) }
    }

    /// The next few thousand rows, or `None` at the end.
    pub fn next_rows(&mut self) -> Result<Option<RowBuffer>, Malformed> {
        let mut buffer = RowBuffer::default();
        loop {
            if self.blocks.0.is_empty() {
                let Some((length, rest)) = self.page.0.split_first_chunk() else {
                    Malformed::unless(self.page.0.is_empty())?;
                    break;
                };
                self.page.0 = rest;
                self.blocks = Reader::checked(self.page.take(u32::from_le_bytes(*length).into())?)?;
            }
            let mut block = Reader(self.blocks.0);
            let (rows, columns) = (block.number()? as usize, block.number()? as usize);
            Malformed::unless((1..=BLOCK_ROWS).contains(&rows) && columns <= block.0.len())?;
            if buffer.len + rows > BLOCK_ROWS {
                break;
            }
            if buffer.is_empty() {
                // A value takes at least a byte.
                let most_rows = BLOCK_ROWS.min((block.0.len() + self.page.0.len()) / columns.max(1));
                let column = || Vector { words: Vec::with_capacity(most_rows), ..Vector::default() };
                buffer.columns.resize_with(columns, column);
            }
            Malformed::unless(columns == buffer.columns.len())?;
            buffer.columns.iter_mut().try_for_each(|column| append_column(&mut block, column, rows))?;
            buffer.len += rows;
            self.blocks = block;
        }
        Ok(Some(buffer).filter(|it| !it.is_empty()))
    }
}

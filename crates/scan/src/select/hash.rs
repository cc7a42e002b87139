//! [`baton_types::scan::Expr::Hash`]. All nodes of a cluster must compute it alike, or a split scan would count wrongly.

use super::{batch::Batch, term::Term};
use crate::{
    error::Result,
    sketch::{hash_text, hash_word},
    vector::{Cell, Vector},
};
use baton_segment::vectorized;

const NULL: u32 = 0x9e37_79b9;
/// Hashing this many strings in a dictionary's order costs as much as one out of order.
const STRINGS_PER_ROW: usize = 8;

pub(crate) struct Hash<'a> {
    /// With the number of each code, once enough rows have come for that to pay.
    parts: Vec<(Term<'a>, Vec<u32>)>,
    pub bits: u32,
    rows_seen: usize,
    part: Vector,
}

fn number(cell: Cell) -> i64 {
    match cell {
        Cell::Null => NULL.into(),
        Cell::Word(word) => word,
        Cell::Text(text) => (hash_text(text) as u32).into(),
    }
}

impl<'a> Hash<'a> {
    pub fn new(parts: Vec<Term<'a>>, bits: u8) -> Self {
        let parts = parts.into_iter().map(|term| (term, Vec::new())).collect();
        Self { parts, bits: bits.clamp(1, 63).into(), rows_seen: 0, part: Vector::default() }
    }

    pub fn terms(&mut self) -> impl Iterator<Item = &mut Term<'a>> {
        self.parts.iter_mut().map(|(term, _)| term)
    }

    pub fn eval(&mut self, batch: &Batch, to: &mut Vector) -> Result<()> {
        let Self { parts, bits, rows_seen, part } = self;
        *rows_seen += batch.len();
        to.clear_text(false);
        to.words.clear();
        to.words.resize(batch.len(), 0);
        for (term, by_code) in parts {
            match term {
                Term::Column(column) if (1..=*rows_seen * STRINGS_PER_ROW).contains(&column.dictionary().len()) => {
                    if by_code.is_empty() {
                        by_code.push(number(Cell::Null) as u32);
                        let codes = 1..column.dictionary().len() as u32 + 1;
                        column.dictionary().for_each(codes, |_, text| by_code.push(number(Cell::Text(text)) as u32));
                    }
                    batch.keys(column, &mut part.words);
                    part.words.iter_mut().for_each(|word| *word = by_code[*word as usize].into());
                }
                _ => {
                    term.eval(batch, part)?;
                    if part.is_text || !part.nulls.is_empty() {
                        part.words = (0..part.len()).map(|row| number(part.get(row))).collect();
                    }
                }
            }
            let mix = |(hash, &number): (&mut i64, &i64)| *hash = hash_word(*hash ^ number) as i64;
            vectorized(
                #[inline(always)]
                || to.words.iter_mut().zip(&part.words).for_each(mix),
            );
        }
        to.words.iter_mut().for_each(|hash| *hash = (*hash as u64 >> (64 - *bits)) as i64);
        Ok(())
    }
}

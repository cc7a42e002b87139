//! The state of `DS_THETA` and `DS_HLL`.

use super::Sketch;
use crate::{
    codec::{Malformed, Reader, Writer},
    vector::{Cell, Vector, to_double, to_word},
};
use baton_types::{
    QueryError,
    datasketch::{Item, SketchResult, SketchUnion, Sketching},
};

/// No sketch has only one byte.
const DAMAGED: [u8; 1] = [0];

#[derive(Clone, Debug, Default)]
pub(crate) struct Apache {
    union: SketchUnion,
    /// Whether it was given text that is no sketch of its kind. Columns hold none, but an expression can give some.
    is_damaged: bool,
}

impl Apache {
    #[inline]
    pub fn add(&mut self, how: Sketching, value: Cell, is_double: bool) {
        match value {
            Cell::Null => {}
            Cell::Text(text) if how.of_sketches => self.is_damaged |= self.union.add_text(how.kind, text).is_err(),
            Cell::Text(text) => self.union.add(how.kind, Item::Text(text)),
            Cell::Word(word) if is_double => self.union.add(how.kind, Item::Double(to_double(word))),
            Cell::Word(word) => self.union.add(how.kind, Item::Long(word)),
        }
    }

    /// Merges what [`Sketch::write`] gave, without making a union of that first.
    pub fn add_stored(&mut self, stored: &[u8]) -> Result<(), Malformed> {
        let mut from = Reader(stored);
        self.add_written(from.bytes()?).and_then(|()| from.end())
    }

    fn add_written(&mut self, bytes: &[u8]) -> Result<(), Malformed> {
        if bytes == DAMAGED {
            self.is_damaged = true;
            return Ok(());
        }
        self.union.add_stored(bytes).map_err(|_| Malformed)
    }

    pub fn finish(&self, how: Sketching, to: &mut Vector) -> Result<(), QueryError> {
        if self.is_damaged {
            let name = how.kind.name();
            return Err(QueryError::Invalid(format!(
                "DS_{} met a value that is no {name} sketch",
                name.to_uppercase()
            )));
        }
        match how.result {
            SketchResult::Sketch => to.push(Cell::Text(self.union.to_text(how.kind).as_bytes())),
            SketchResult::Estimate => to.push(Cell::Word(to_word(self.union.estimate()))),
            SketchResult::Count => to.push(Cell::Word(how.kind.count(self.union.estimate()))),
        }
        Ok(())
    }
}

impl Sketch for Apache {
    fn merge(&mut self, other: &Self) {
        self.union.merge(&other.union);
        self.is_damaged |= other.is_damaged;
    }

    #[inline]
    fn heap_bytes(&self) -> usize {
        self.union.heap_bytes()
    }

    fn write(&self, to: &mut Writer) {
        if self.is_damaged { to.bytes(&DAMAGED) } else { to.bytes(&self.union.to_stored()) }
    }

    fn read(from: &mut Reader) -> Result<Self, Malformed> {
        let mut state = Self::default();
        state.add_written(from.bytes()?).map(|()| state)
    }
}

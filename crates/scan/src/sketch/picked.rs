//! The state of `EARLIEST` and `LATEST`.

use super::Sketch;
use crate::{
    codec::{Malformed, Reader, Writer},
    vector::Cell,
};

/// The value of the latest row so far if `LATEST`, and otherwise that of the earliest.
#[derive(Clone, Debug)]
pub(crate) struct Picked<const LATEST: bool> {
    time: i64,
    value: OwnedCell,
}

#[derive(Clone, Debug)]
enum OwnedCell {
    Null,
    Word(i64),
    Text(Vec<u8>),
}

/// No rows are like one that loses to every other.
impl<const LATEST: bool> Default for Picked<LATEST> {
    fn default() -> Self {
        Self { time: if LATEST { i64::MIN } else { i64::MAX }, value: OwnedCell::Null }
    }
}

impl<const LATEST: bool> Picked<LATEST> {
    #[inline(always)]
    pub fn value(&self) -> Cell<'_> {
        match &self.value {
            OwnedCell::Null => Cell::Null,
            OwnedCell::Word(word) => Cell::Word(*word),
            OwnedCell::Text(text) => Cell::Text(text),
        }
    }

    /// Whether a row of this time loses, whatever its value.
    #[inline(always)]
    pub fn beats(&self, time: i64) -> bool {
        if LATEST { self.time > time } else { self.time < time }
    }

    #[inline(always)]
    pub fn add(&mut self, time: i64, value: Cell) {
        if self.beats(time) || time == self.time && self.value().compare(value, LATEST, false).is_le() {
            return;
        }
        self.time = time;
        match (value, &mut self.value) {
            (Cell::Text(text), OwnedCell::Text(kept)) => text.clone_into(kept),
            (Cell::Text(text), kept) => *kept = OwnedCell::Text(text.into()),
            (Cell::Word(word), kept) => *kept = OwnedCell::Word(word),
            (Cell::Null, kept) => *kept = OwnedCell::Null,
        }
    }
}

impl<const LATEST: bool> Sketch for Picked<LATEST> {
    fn merge(&mut self, other: &Self) {
        self.add(other.time, other.value());
    }

    #[inline(always)]
    fn heap_bytes(&self) -> usize {
        if let OwnedCell::Text(text) = &self.value { text.capacity() } else { 0 }
    }

    fn write(&self, to: &mut Writer) {
        to.number(self.time as u64);
        match &self.value {
            OwnedCell::Null => to.number(0),
            OwnedCell::Word(word) => {
                to.number(1);
                to.number(*word as u64);
            }
            OwnedCell::Text(text) => {
                to.number(2);
                to.bytes(text);
            }
        }
    }

    fn read(from: &mut Reader) -> Result<Self, Malformed> {
        let time = from.number()? as i64;
        let value = match from.number()? {
            0 => OwnedCell::Null,
            1 => OwnedCell::Word(from.number()? as i64),
            2 => OwnedCell::Text(from.bytes()?.into()),
            _ => return Err(Malformed),
        };
        Ok(Self { time, value })
    }
}

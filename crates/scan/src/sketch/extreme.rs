//! MIN and MAX of strings.

use super::Sketch;
use crate::codec::{Malformed, Reader, Writer};

/// The greatest string so far if `GREATEST`, and otherwise the least.
#[derive(Clone, Debug, Default)]
pub(crate) struct ExtremeText<const GREATEST: bool>(pub Option<Box<[u8]>>);

impl<const GREATEST: bool> ExtremeText<GREATEST> {
    pub fn add(&mut self, text: &[u8]) {
        if self.0.as_deref().is_none_or(|best| if GREATEST { text > best } else { text < best }) {
            self.0 = Some(text.into());
        }
    }
}

impl<const GREATEST: bool> Sketch for ExtremeText<GREATEST> {
    fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|text| self.add(text));
    }

    fn heap_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |text| text.len())
    }

    fn write(&self, to: &mut Writer) {
        to.number(self.0.is_some().into());
        self.0.iter().for_each(|text| to.bytes(text));
    }

    fn read(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self(if from.number()? == 0 { None } else { Some(from.bytes()?.into()) }))
    }
}

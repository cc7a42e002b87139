//! Aggregates whose state is more than a number. Their bytes are stored in summary files and must never change.
//!
//! Each is a function of the values alone, whatever the order in which they were added and merged, so that replicas,
//! caches and summaries give the very same estimate. The exceptions are a summary's coarse sketch of [`quantiles`], and
//! the last digits of [`moments`].

mod apache;
mod distinct;
mod exact;
mod extreme;
mod moments;
mod picked;
mod quantiles;
mod total;
mod word_set;

pub(crate) use apache::Apache;
pub(crate) use distinct::{Distinct, hash_of_entry, hash_text, hash_word, sparse_entry};
pub(crate) use exact::Exact;
pub(crate) use extreme::ExtremeText;
pub use moments::{ExactMoments, Moments};
pub(crate) use picked::Picked;
pub use quantiles::Quantiles;
pub(crate) use quantiles::key as quantile_key;
pub use total::{ExactSum, Total};
pub(crate) use word_set::WordSet;

use crate::codec::{Malformed, Reader, Writer};

/// An aggregate's state for one group, which can be merged and encoded.
pub(crate) trait Sketch: Clone + Default {
    fn merge(&mut self, other: &Self);

    fn heap_bytes(&self) -> usize;

    fn write(&self, to: &mut Writer);

    fn read(from: &mut Reader) -> Result<Self, Malformed>;
}

/// A sketch for each group.
#[derive(Clone, Debug, Default)]
pub(crate) struct Sketches<S> {
    each: Vec<S>,
    /// The sum of their heap bytes.
    bytes: usize,
}

impl<S: Sketch> Sketches<S> {
    pub fn get(&self, group: u32) -> &S {
        &self.each[group as usize]
    }

    /// For changes that allocate nothing.
    pub fn as_mut_slice(&mut self) -> &mut [S] {
        &mut self.each
    }

    pub fn grow(&mut self, groups: usize) {
        self.each.resize_with(groups, S::default);
    }

    #[inline]
    pub fn change(&mut self, group: u32, change: impl FnOnce(&mut S)) {
        let sketch = &mut self.each[group as usize];
        let before = sketch.heap_bytes();
        change(sketch);
        self.bytes = self.bytes + sketch.heap_bytes() - before;
    }

    /// Like [`Self::change`], but first tries `quick`, which must not allocate and returns whether it was enough.
    #[inline(always)]
    pub fn change_quickly(&mut self, group: u32, quick: impl FnOnce(&mut S) -> bool, slow: impl FnOnce(&mut S)) {
        if !quick(&mut self.each[group as usize]) {
            self.change(group, slow);
        }
    }

    /// Merges each sketch of `other` into the group that `groups` gives for it.
    pub fn merge(&mut self, other: &Self, groups: &[u32]) {
        groups.iter().zip(&other.each).for_each(|(&group, theirs)| self.change(group, |mine| mine.merge(theirs)));
    }

    /// Merges a sketch that a summary keeps, once `adapt` has seen it.
    pub fn merge_stored(&mut self, group: u32, stored: &[u8], adapt: impl FnOnce(&mut S)) -> Result<(), Malformed> {
        let mut from = Reader(stored);
        let mut theirs = S::read(&mut from)?;
        adapt(&mut theirs);
        self.change(group, |mine| mine.merge(&theirs));
        from.end()
    }

    pub fn heap_bytes(&self) -> usize {
        self.each.capacity() * size_of::<S>() + self.bytes
    }

    pub fn write(&self, to: &mut Writer) {
        self.each.iter().for_each(|sketch| sketch.write(to));
    }

    pub fn read(groups: usize, from: &mut Reader) -> Result<Self, Malformed> {
        (0..groups).map(|_| S::read(from)).collect()
    }
}

impl<S: Sketch> FromIterator<S> for Sketches<S> {
    fn from_iter<I: IntoIterator<Item = S>>(sketches: I) -> Self {
        let each = Vec::from_iter(sketches);
        Self { bytes: each.iter().map(S::heap_bytes).sum(), each }
    }
}

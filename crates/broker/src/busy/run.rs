//! What a mirror has of one partition's tail. Pure.

use baton_holder::tail::{BundlePlace, TailBatch};
use baton_types::{Offset, Offsets};
use std::sync::Arc;

/// A *run* of consecutive offsets of one partition, held as batches.
#[derive(Default)]
pub(super) struct MirroredTail {
    /// Each batch starts where the one before it ends.
    batches: Vec<Arc<TailBatch>>,
    /// The memory of the batches, with their shares of bundles.
    bytes: u64,
    /// The newest offsets could not be copied, or not in time, so queries do not wait for them.
    pub is_late: bool,
}

fn bytes_of(batch: &TailBatch) -> u64 {
    batch.decoded_bytes() + batch.bundled_bytes() as u64
}

/// The offsets of some batches, if there are any and each starts where the one before it ends.
fn offsets_of(batches: &[Arc<TailBatch>]) -> Option<Offsets> {
    let is_unbroken = batches.windows(2).all(|pair| pair[0].offsets.end == pair[1].offsets.start);
    Some(batches.first()?.offsets.start..batches.last()?.offsets.end).filter(|_| is_unbroken)
}

impl MirroredTail {
    pub fn batches(&self) -> &[Arc<TailBatch>] {
        &self.batches
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn offsets(&self) -> Option<Offsets> {
        Some(self.batches.first()?.offsets.start..self.batches.last()?.offsets.end)
    }

    /// Puts batches in the place of those that they overlap, as a seal or a merged checkpoint does. Older batches that
    /// then no longer join are dropped. Returns `false`, and changes nothing, if newer ones would not join.
    pub fn add(&mut self, batches: Vec<Arc<TailBatch>>) -> bool {
        let Some(new) = offsets_of(&batches) else { return false };
        let newer = self.batches.partition_point(|batch| batch.offsets.end <= new.end);
        if self.batches.get(newer).is_some_and(|batch| batch.offsets.start != new.end) {
            return false;
        }
        let joining = self.batches[..newer].binary_search_by_key(&new.start, |batch| batch.offsets.end);
        let replaced = joining.map_or(0, |last_kept| last_kept + 1)..newer;
        self.bytes += batches.iter().map(|batch| bytes_of(batch)).sum::<u64>();
        self.bytes -= self.batches.splice(replaced, batches).map(|batch| bytes_of(&batch)).sum::<u64>();
        true
    }

    /// Drops the batches that end at or before `offset`.
    pub fn drop_before(&mut self, offset: Offset) {
        let count = self.batches.partition_point(|batch| batch.offsets.end <= offset);
        self.bytes -= self.batches.drain(..count).map(|batch| bytes_of(&batch)).sum::<u64>();
    }

    /// The offsets of `wanted` that the run has.
    pub fn common(&self, wanted: &Offsets) -> Option<Offsets> {
        let had = self.offsets()?;
        Some(had.start.max(wanted.start)..had.end.min(wanted.end)).filter(|it| !it.is_empty())
    }

    /// Those offsets, and the batches that hold them. The first and the last may hold more.
    pub fn select(&self, wanted: &Offsets) -> Option<(Offsets, &[Arc<TailBatch>])> {
        let common = self.common(wanted)?;
        let rest = &self.batches[self.batches.partition_point(|batch| batch.offsets.end <= common.start)..];
        let count = rest.partition_point(|batch| batch.offsets.start < common.end);
        Some((common, &rest[..count]))
    }

    /// Notes the bundle that has the rows of exactly these offsets, if they are still a batch.
    pub fn place(&mut self, offsets: &Offsets, place: Option<BundlePlace>) {
        let position = self.batches.partition_point(|batch| batch.offsets.end <= offsets.start);
        if let Some(batch) = self.batches.get_mut(position).filter(|batch| batch.offsets == *offsets) {
            self.bytes -= bytes_of(batch);
            Arc::make_mut(batch).place = place;
            self.bytes += bytes_of(batch);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_types::Intervals;

    fn batches(edges: &[u64]) -> Vec<Arc<TailBatch>> {
        let batch = |pair: &[u64]| {
            let (offsets, spans) = (Offset(pair[0])..Offset(pair[1]), Intervals::default());
            Arc::new(TailBatch {
                offsets,
                segments: Vec::new(),
                spans,
                rows: 0,
                saved_at: 0,
                place: None,
                parts: Vec::new(),
            })
        };
        edges.windows(2).map(batch).collect()
    }

    #[test]
    fn a_run_never_has_a_gap_or_an_overlap() {
        let mut run = MirroredTail::default();
        for (edges, expected) in [
            (&[10, 20, 30][..], 10..30),
            (&[30, 40], 10..40),
            (&[5, 10], 5..40),
            (&[0, 3], 5..40),
            (&[0, 25], 5..40),
            (&[0, 20], 0..40),
            (&[20, 50], 0..50),
            (&[25, 55], 25..55),
            (&[60, 70], 60..70),
        ] {
            run.add(batches(edges));
            assert_eq!(offsets_of(run.batches()), Some(Offset(expected.start)..Offset(expected.end)));
        }
        assert!(!run.add([batches(&[70, 80]), batches(&[90, 100])].concat()));
    }

    #[test]
    fn it_answers_only_for_the_offsets_that_it_has() {
        let mut run = MirroredTail::default();
        run.add(batches(&[10, 20, 30, 40]));
        let select =
            |from, to| run.select(&(Offset(from)..Offset(to))).map(|(it, all)| (it.start.0..it.end.0, all.len()));
        assert_eq!(select(0, 100), Some((10..40, 3)));
        assert_eq!(select(20, 30), Some((20..30, 1)));
        assert_eq!(select(25, 35), Some((25..35, 2)));
        assert_eq!([select(0, 10), select(40, 50)], [None, None]);
    }
}

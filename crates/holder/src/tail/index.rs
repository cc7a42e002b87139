//! Finds the bundles that have the rows of many partitions' offsets, without visiting each partition's batches.

use super::{Bundle, TailBatch};
use baton_types::{HiddenRows, Millis, Offsets, Partition};
use parking_lot::Mutex;
use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

/// A search is long if it finds so many batches for each partition.
const LONG_SEARCH_BATCHES: usize = 8;

/// Which offsets of one table were in which bundle, at some moment. The events of saved offsets never change, so an
/// old index is still right. It only finds less.
#[derive(Default)]
pub struct BundleIndex {
    /// Newest first.
    bundles: Vec<(Arc<Bundle>, Vec<Labelled>)>,
    /// All partitions in the index are below this.
    partitions: usize,
    /// The last long search, and its result. All queries of a version that read whole tails ask for the same offsets.
    last_search: Mutex<Option<(Vec<Wanted>, Arc<Cover>)>>,
}

type Wanted = (Partition, Offsets);

/// Where some wanted offsets are. Invariant: each is either in `bundles` or in `rest`, and only once.
#[derive(Default)]
pub(super) struct Cover {
    /// Each comes with what hides its other rows, if it has any.
    pub bundles: Vec<(Arc<Bundle>, Option<HiddenRows>)>,
    /// The rows in those that are not hidden.
    pub rows: u64,
    /// Each comes with the position of the wanted offsets that it is a part of.
    pub rest: Vec<(usize, Offsets)>,
}

/// A saved batch, and the label that its rows have in a bundle.
struct Labelled {
    partition: Partition,
    offsets: Offsets,
    label: u32,
    rows: u32,
}

impl BundleIndex {
    /// Indexes the bundled ones among some partitions' saved batches. `for_each_tail` must pass each partition's batches
    /// to the function that it is given.
    pub fn new(for_each_tail: impl FnOnce(&mut dyn FnMut(Partition, &[Arc<TailBatch>]))) -> Self {
        let mut bundles = Vec::<(Millis, Arc<Bundle>, Vec<Labelled>)>::new();
        let (mut positions, mut partitions) = (BTreeMap::new(), 0);
        for_each_tail(&mut |partition, batches| {
            partitions = partitions.max(partition.0 as usize + 1);
            for batch in batches.iter().flat_map(|batch| batch.parts.iter().chain([batch])) {
                let Some(place) = &batch.place else { continue };
                let position = *positions.entry(Arc::as_ptr(&place.bundle)).or_insert_with(|| {
                    bundles.push((batch.saved_at, place.bundle.clone(), Vec::new()));
                    bundles.len() - 1
                });
                let (oldest, _, members) = &mut bundles[position];
                *oldest = batch.saved_at.min(*oldest);
                let (label, rows) = (place.label as u32, batch.rows as u32);
                members.push(Labelled { partition, offsets: batch.offsets.clone(), label, rows });
            }
        });
        bundles.sort_by_key(|(oldest, ..)| Reverse(*oldest));
        bundles.iter_mut().for_each(|(.., members)| members.sort_unstable_by_key(|member| Reverse(member.label)));
        Self {
            bundles: bundles.into_iter().map(|(_, bundle, members)| (bundle, members)).collect(),
            partitions,
            last_search: Mutex::default(),
        }
    }

    /// Finds the bundled batches that lie wholly within the `wanted` offsets.
    pub(super) fn cover(&self, wanted: Vec<Wanted>) -> Arc<Cover> {
        if let Some((_, cover)) = self.last_search.lock().as_ref().filter(|(last, _)| *last == wanted) {
            return cover.clone();
        }
        let (mut cover, mut batches) = (Cover::default(), 0);
        cover.rest = self.search(&wanted, |bundle, members| {
            batches += members.len();
            cover.rows += members.iter().map(|member| u64::from(member.rows)).sum::<u64>();
            let labels = members.iter().map(|member| member.label as usize).collect();
            cover.bundles.push((bundle.clone(), bundle.all_but(labels)));
        });
        let cover = Arc::new(cover);
        if batches >= LONG_SEARCH_BATCHES * wanted.len() {
            *self.last_search.lock() = Some((wanted, cover.clone()));
        }
        cover
    }

    /// Gives those batches to `choose`, a bundle at a time, and returns [`Cover::rest`].
    fn search(&self, wanted: &[Wanted], mut choose: impl FnMut(&Arc<Bundle>, &[&Labelled])) -> Vec<(usize, Offsets)> {
        let mut rest = Vec::new();
        // What is left of each partition's wanted offsets. They are covered from their end.
        let mut open = vec![(0, Offsets::default()); self.partitions];
        let mut open_count = 0;
        for (position, (partition, offsets)) in wanted.iter().cloned().enumerate() {
            match open.get_mut(partition.0 as usize) {
                Some(slot) if slot.1.is_empty() && !offsets.is_empty() => {
                    *slot = (position, offsets);
                    open_count += 1;
                }
                _ => rest.push((position, offsets)),
            }
        }
        let mut chosen = Vec::new();
        for (bundle, members) in &self.bundles {
            if open_count == 0 {
                break;
            }
            for member in members {
                let (position, left) = &mut open[member.partition.0 as usize];
                if left.is_empty() || member.offsets.end > left.end {
                    continue;
                }
                if member.offsets.start < left.start {
                    rest.push((*position, std::mem::take(left)));
                } else {
                    if member.offsets.end < left.end {
                        rest.push((*position, member.offsets.end..left.end));
                    }
                    left.end = member.offsets.start;
                    chosen.push(member);
                }
                open_count -= usize::from(left.is_empty());
            }
            if !chosen.is_empty() {
                choose(bundle, &chosen);
                chosen.clear();
            }
        }
        rest.extend(open.into_iter().filter(|(_, left)| !left.is_empty()));
        rest
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tail::{BundlePlace, bundle::tests::one_row};
    use baton_types::{Intervals, Offset};

    #[test]
    fn each_wanted_offset_is_chosen_or_returned_once_however_batches_are_bundled() {
        const EDGES: [u64; 5] = [2, 4, 5, 8, 9];
        let bundle = |_| Arc::new(Bundle { segment: one_row(), spans: Intervals::all(), batches: 4, rows: 4 });
        let bundles = [0, 1].map(bundle);
        // Each of four batches is in one of two bundles, or in none.
        for layout in 0..3usize.pow(4) {
            let batch = |label: usize| {
                let bundle = bundles.get(layout / 3usize.pow(label as u32) % 3).cloned();
                Arc::new(TailBatch {
                    offsets: Offset(EDGES[label])..Offset(EDGES[label + 1]),
                    segments: Vec::new(),
                    spans: Intervals::all(),
                    rows: 1,
                    parts: Vec::new(),
                    saved_at: label as Millis,
                    place: bundle.map(|bundle| BundlePlace { bundle, label }),
                })
            };
            let batches = [0, 1, 2, 3].map(batch);
            let index = BundleIndex::new(|add| add(Partition(1), &batches));
            for (from, to) in (0..11).flat_map(|from| (from + 1..11).map(move |to| (from, to))) {
                let wanted = [1, 0, 1, 7].map(|partition| (Partition(partition), Offset(from)..Offset(to)));
                let mut found = Vec::new();
                let rest = index.search(&wanted, |bundle, members| {
                    for member in members {
                        let batch = &batches[member.label as usize];
                        assert!(Arc::ptr_eq(bundle, &batch.place.as_ref().unwrap().bundle));
                        found.push((0, batch.offsets.clone()));
                    }
                });
                assert!(found.len() == 4 || (layout, from, to) != (0, 2, 9), "a whole bundle is found");
                let each_offset = |ranges: Vec<(usize, Offsets)>| {
                    let each = ranges
                        .into_iter()
                        .flat_map(|(position, it)| (it.start.0..it.end.0).map(move |n| (position, n)));
                    let mut each: Vec<_> = each.collect();
                    each.sort_unstable();
                    each
                };
                let expected = each_offset(wanted.into_iter().map(|(_, offsets)| offsets).enumerate().collect());
                assert_eq!(each_offset([found, rest].concat()), expected, "layout {layout}");
            }
        }
    }
}

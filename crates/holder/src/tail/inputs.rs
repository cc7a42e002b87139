//! Turns pieces of tails into the inputs of a scan, with exactly the offsets that were asked for (rule 3 of ARCHITECTURE.md).

use super::{Bundle, BundleIndex, BundlePlace, TailBatch};
use baton_catalog::TailPiece;
use baton_scan::Input;
use baton_segment::Segment;
use baton_types::{HiddenRows, Offsets};
use std::sync::Arc;

/// A search of the index may read all of it. So it is made only for pieces that are alike, and are at least one in so
/// many of their request.
const INDEXED_SHARE: usize = 16;

/// Collects the segments and bundles that have the rows of one request's pieces.
#[derive(Default)]
pub struct TailInputs<'a> {
    /// The batches that are read from their own segments, and the bundles that the index has found.
    ready: Vec<Input>,
    /// The batches that are read from bundles. Each piece here stands for all that differ from it only in partition and offsets.
    bundled: Vec<(&'a TailPiece, Vec<Chosen>)>,
    /// The rows of all the batches so far.
    pub rows: u64,
}

/// The batches of one bundle that are to be read, by their labels.
struct Chosen {
    bundle: Arc<Bundle>,
    labels: Vec<usize>,
}

fn input(segment: &Segment, piece: &TailPiece) -> Input {
    Input { intervals: piece.intervals.clone(), hidden: piece.hidden.clone(), ..Input::whole(segment.clone(), 0) }
}

fn bundle_input(bundle: &Bundle, others: Option<HiddenRows>, piece: &TailPiece) -> Option<Input> {
    let mut input = bundle.spans.meets(&piece.intervals).then(|| input(&bundle.segment, piece))?;
    input.hidden.extend(others);
    Some(input)
}

impl<'a> TailInputs<'a> {
    /// The position in `bundled` of the pieces like this one.
    fn alike(&mut self, piece: &'a TailPiece) -> usize {
        let known =
            self.bundled.iter().position(|(it, _)| it.intervals == piece.intervals && it.hidden == piece.hidden);
        known.unwrap_or_else(|| {
            self.bundled.push((piece, Vec::new()));
            self.bundled.len() - 1
        })
    }

    /// Starts with the rows that `index` finds of these pieces of its table. Also returns the offsets that must still be
    /// [added](Self::add), each with the position of its piece.
    pub fn indexed(index: &BundleIndex, pieces: &[&'a TailPiece]) -> (Self, Vec<(usize, Offsets)>) {
        let (mut inputs, mut groups, mut rest) = (Self::default(), Vec::<Vec<usize>>::new(), Vec::new());
        for (position, piece) in pieces.iter().enumerate() {
            let alike = inputs.alike(piece);
            groups.resize_with(inputs.bundled.len(), Vec::new);
            groups[alike].push(position);
        }
        for group in groups {
            let first = pieces[group[0]];
            if first.is_fenced() || group.len() * INDEXED_SHARE < pieces.len() {
                rest.extend(group.into_iter().map(|position| (position, pieces[position].offsets.clone())));
                continue;
            }
            let cover =
                index.cover(group.iter().map(|&it| (pieces[it].partition, pieces[it].offsets.clone())).collect());
            inputs.rows += cover.rows;
            inputs.ready.extend(
                cover.bundles.iter().filter_map(|(bundle, others)| bundle_input(bundle, others.clone(), first)),
            );
            rest.extend(cover.rest.iter().map(|(number, offsets)| (group[*number], offsets.clone())));
        }
        (inputs, rest)
    }

    /// Adds the `wanted` offsets of a piece. `batches` must have them all, each once. The first and the last may have more.
    pub fn add(&mut self, piece: &'a TailPiece, wanted: &Offsets, batches: &[Arc<TailBatch>]) {
        let alike = self.alike(piece);
        let (ready, chosen) = (&mut self.ready, &mut self.bundled[alike].1);
        let mut last = 0;
        // A bundle's rows have no offsets, so it cannot serve a piece whose tombstones depend on offsets.
        let is_fenced = piece.is_fenced();
        for batch in batches {
            self.rows += batch.rows;
            let offsets = batch.exceeds(wanted).then(|| wanted.clone());
            match &batch.place {
                Some(BundlePlace { bundle, label }) if offsets.is_none() && !is_fenced => {
                    // Partitions meet their bundles in the same order, so the search is short.
                    let known = (last..chosen.len()).chain(0..last).find(|&i| Arc::ptr_eq(&chosen[i].bundle, bundle));
                    last = known.unwrap_or_else(|| {
                        chosen.push(Chosen { bundle: bundle.clone(), labels: Vec::with_capacity(bundle.batches) });
                        chosen.len() - 1
                    });
                    chosen[last].labels.push(*label);
                }
                _ if batch.spans.meets(&piece.intervals) => {
                    let inputs = batch.segments.iter().map(|it| Input { offsets: offsets.clone(), ..input(it, piece) });
                    ready.extend(inputs);
                }
                _ => {}
            }
        }
    }

    /// The scan's inputs. Each bundle is one input, with the batches that were not asked for hidden.
    pub fn finish(mut self) -> Vec<Input> {
        for (piece, chosen) in self.bundled {
            let input = |Chosen { bundle, labels }| bundle_input(&bundle, bundle.all_but(labels), piece);
            self.ready.extend(chosen.into_iter().filter_map(input));
        }
        self.ready
    }
}

//! Turns pieces of tails into the inputs of a scan, with exactly the offsets that were asked for (rule 3 of ARCHITECTURE.md).

use super::{Bundle, BundlePlace, TailBatch};
use baton_catalog::TailPiece;
use baton_scan::Input;
use baton_segment::Segment;
use baton_types::HiddenRows;
use std::sync::Arc;

/// Collects the segments and bundles that have the rows of one request's pieces.
#[derive(Default)]
pub struct TailInputs<'a> {
    /// The batches that are read from their own segments.
    ready: Vec<Input>,
    /// The batches that are read from bundles. Each piece here stands for all that differ from it only in partition and offsets.
    bundled: Vec<(&'a TailPiece, Vec<Chosen>)>,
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

    /// Adds the offsets of a piece. `batches` must have them all, each once. The first and the last may have more.
    pub fn add(&mut self, piece: &'a TailPiece, batches: &[Arc<TailBatch>]) {
        let alike = self.alike(piece);
        let (ready, chosen) = (&mut self.ready, &mut self.bundled[alike].1);
        let mut last = 0;
        // A bundle's rows have no offsets, so it cannot serve a piece whose tombstones depend on offsets.
        let is_fenced = piece.is_fenced();
        for batch in batches {
            let offsets = batch.exceeds(&piece.offsets).then(|| piece.offsets.clone());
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

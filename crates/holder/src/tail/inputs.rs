//! Turns pieces of tails into the inputs of a scan, with exactly the offsets that were asked for (rule 3 of ARCHITECTURE.md).

use super::{Bundle, BundlePlace, TailBatch};
use baton_catalog::TailPiece;
use baton_scan::Input;
use baton_segment::{LABEL, Segment};
use baton_types::{
    Column, ColumnType, HiddenRows, Interval, Value,
    scan::{Expr, Filter},
};
use std::{ops::Bound::Included, sync::Arc};

/// Collects the segments and bundles that have the rows of one request's pieces.
#[derive(Default)]
pub struct TailInputs<'a> {
    /// The batches that are read from their own segments.
    plain: Vec<Input>,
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

impl<'a> TailInputs<'a> {
    /// `batches` must have all of the piece's offsets, each once. The first and the last may have more.
    pub fn add(&mut self, piece: &'a TailPiece, batches: &[Arc<TailBatch>]) {
        let Self { plain, bundled } = self;
        let alike = bundled.iter().position(|(it, _)| it.intervals == piece.intervals && it.hidden == piece.hidden);
        let alike = alike.unwrap_or_else(|| {
            bundled.push((piece, Vec::new()));
            bundled.len() - 1
        });
        let chosen = &mut bundled[alike].1;
        let mut last = 0;
        // A bundle's rows have no offsets, so it cannot serve a piece whose tombstones depend on offsets.
        let is_fenced = piece.hidden.iter().any(|hidden| hidden.below.is_some());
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
                    plain.extend(inputs);
                }
                _ => {}
            }
        }
    }

    /// The scan's inputs. Each bundle is one input, with the batches that were not asked for hidden.
    pub fn finish(mut self) -> Vec<Input> {
        for (piece, chosen) in self.bundled {
            for mut chosen in chosen.into_iter().filter(|it| it.bundle.spans.meets(&piece.intervals)) {
                let mut input = input(&chosen.bundle.segment, piece);
                input.hidden.extend(chosen.others());
                self.plain.push(input);
            }
        }
        self.plain
    }
}

impl Chosen {
    /// A filter that hides the bundle's other batches, if it has any.
    fn others(&mut self) -> Option<HiddenRows> {
        self.labels.sort_unstable();
        self.labels.dedup();
        (self.labels.len() < self.bundle.batches).then(|| {
            let within = |run: &[usize]| {
                let [first, last] = [run[0], run[run.len() - 1]].map(|label| Included(Value::Long(label as i64)));
                Filter::Range(Expr::Column(Column { name: LABEL.into(), kind: ColumnType::Long }), first, last)
            };
            let chosen = Filter::Any(self.labels.chunk_by(|a, b| a + 1 == *b).map(within).collect());
            HiddenRows {
                blank: Vec::new(),
                interval: Interval::ALL,
                below: None,
                filter: Filter::Not(Box::new(chosen)).into(),
            }
        })
    }
}

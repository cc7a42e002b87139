//! From pieces of tails to the inputs of a scan, which have exactly the offsets that were asked for (rule 3).

use super::{Bundle, BundlePlace, TailBatch};
use baton_catalog::TailPiece;
use baton_scan::Input;
use baton_segment::{LABEL, Segment};
use baton_types::{
    Column, ColumnType, HiddenRows, Interval, Value,
    scan::{Expr, Filter},
};
use std::{ops::Bound::Included, sync::Arc};

/// What has the rows of the pieces that have been found so far.
#[derive(Default)]
pub struct TailInputs<'a> {
    plain: Vec<Input>,
    /// A piece stands for all that differ from it only in partition and offsets.
    bundled: Vec<(&'a TailPiece, Vec<Chosen>)>,
}

/// Some batches of a bundle.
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
        let alike = alike.unwrap_or(bundled.len());
        bundled.extend((alike == bundled.len()).then(|| (piece, Vec::new())));
        let (chosen, mut last) = (&mut bundled[alike].1, 0);
        // A bundle's rows have no offsets.
        let is_fenced = piece.hidden.iter().any(|hidden| hidden.below.is_some());
        for batch in batches {
            let offsets = batch.exceeds(&piece.offsets).then(|| piece.offsets.clone());
            match &batch.place {
                Some(BundlePlace { bundle, label }) if offsets.is_none() && !is_fenced => {
                    // Partitions meet their bundles in the same order, so the search is short.
                    let known = (last..chosen.len()).chain(0..last).find(|&i| Arc::ptr_eq(&chosen[i].bundle, bundle));
                    last = known.unwrap_or(chosen.len());
                    let new = || Chosen { bundle: bundle.clone(), labels: Vec::with_capacity(bundle.batches) };
                    chosen.extend(known.is_none().then(new));
                    chosen[last].labels.push(*label);
                }
                _ if batch.spans.meets(&piece.intervals) => {
                    plain
                        .extend(batch.segments.iter().map(|it| Input { offsets: offsets.clone(), ..input(it, piece) }));
                }
                _ => {}
            }
        }
    }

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
    /// The rest of the bundle, if there is any.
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
                filter: Filter::Not(Box::new(chosen)),
            }
        })
    }
}

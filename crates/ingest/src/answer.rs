//! Answers for exactly the offsets that are asked for (rule 3), or declines (rules 4 and 5).

use crate::{
    Ingester,
    bundle::{Bundle, Place},
    held::{Held, Lack},
};
use baton_catalog::TailPiece;
use baton_holder::{Answer, refusal};
use baton_scan::Input;
use baton_segment::{LABEL, Segment};
use baton_types::{
    Column, ColumnType, Hidden, Interval, Value,
    scan::{Expr, Filter},
};
use baton_wire::{CallError, Piece, RunScan};
use bytes::Bytes;
use std::{ops::Bound::Included, sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};

/// A broker can hear of a commit a moment before an ingester does. One request waits this long in all.
const BRIEFLY: Duration = Duration::from_millis(100);

/// What has the rows of the pieces that have been found so far.
#[derive(Default)]
struct Inputs<'a> {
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

/// Adds the inputs that have the piece's rows: all of them, or none.
fn collect<'a>(held: &Held, piece: &'a TailPiece, inputs: &mut Inputs<'a>) -> Result<(), Lack> {
    let batches = held.select(&piece.offsets)?;
    let Inputs { plain, bundled } = inputs;
    let alike = bundled.iter().position(|(it, _)| it.intervals == piece.intervals && it.hidden == piece.hidden);
    let alike = alike.unwrap_or(bundled.len());
    bundled.extend((alike == bundled.len()).then(|| (piece, Vec::new())));
    let (chosen, mut last) = (&mut bundled[alike].1, 0);
    // A bundle's rows have no offsets.
    let is_fenced = piece.hidden.iter().any(|hidden| hidden.below.is_some());
    for batch in batches {
        let offsets = batch.exceeds(&piece.offsets).then(|| piece.offsets.clone());
        match &batch.place {
            Some(Place { bundle, label }) if offsets.is_none() && !is_fenced => {
                // Partitions meet their bundles in the same order, so the search is short.
                let known = (last..chosen.len()).chain(0..last).find(|&i| Arc::ptr_eq(&chosen[i].bundle, bundle));
                last = known.unwrap_or(chosen.len());
                let new = || Chosen { bundle: bundle.clone(), labels: Vec::with_capacity(bundle.batches) };
                chosen.extend(known.is_none().then(new));
                chosen[last].labels.push(*label);
            }
            _ if batch.spans.meets(&piece.intervals) => {
                plain.extend(batch.segments.iter().map(|it| Input { offsets: offsets.clone(), ..input(it, piece) }));
            }
            _ => {}
        }
    }
    Ok(())
}

impl Inputs<'_> {
    fn finish(mut self) -> Vec<Input> {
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
    fn others(&mut self) -> Option<Hidden> {
        self.labels.sort_unstable();
        self.labels.dedup();
        (self.labels.len() < self.bundle.batches).then(|| {
            let within = |run: &[usize]| {
                let [first, last] = [run[0], run[run.len() - 1]].map(|label| Included(Value::Long(label as i64)));
                Filter::Range(Expr::Column(Column { name: LABEL.into(), kind: ColumnType::Long }), first, last)
            };
            let chosen = Filter::Any(self.labels.chunk_by(|a, b| a + 1 == *b).map(within).collect());
            Hidden { interval: Interval::ALL, below: None, filter: Filter::Not(Box::new(chosen)) }
        })
    }
}

impl Ingester {
    pub(crate) async fn run_scan(&self, request: RunScan) -> Result<Bytes, CallError> {
        let (mut answer, mut inputs, mut deadline) = (Answer::new(&request), Inputs::default(), None);
        for (position, piece) in request.pieces.iter().enumerate() {
            if let Err(why) = self.find(piece, &mut inputs, &mut deadline).await {
                answer.decline(position, why);
            }
        }
        let scanned = answer.scan(&self.pool, inputs.finish()).await.map_err(refusal)?;
        answer.add(&*self.env, scanned).await;
        answer.finish(&self.exchange).await
    }

    async fn find<'a>(
        &self,
        piece: &'a Piece,
        inputs: &mut Inputs<'a>,
        deadline: &mut Option<Instant>,
    ) -> Result<(), String> {
        let Piece::Tail(piece) = piece else { return Err("an ingester holds no files".into()) };
        let slot = self.slots.read().get(&(piece.table, piece.partition)).cloned();
        let slot =
            slot.ok_or_else(|| format!("{} does not have partition {}", self.config.node.name, piece.partition))?;
        let mut found = collect(&slot.held.borrow(), piece, inputs);
        if let Err(Lack::NotYet(_)) = found {
            let settled = slot.until(|held| {
                found = collect(held, piece, inputs);
                (!matches!(found, Err(Lack::NotYet(_)))).then_some(())
            });
            _ = timeout_at(*deadline.get_or_insert_with(|| Instant::now() + BRIEFLY), settled).await;
        }
        found.map_err(|lack| {
            let (name, partition) = (&self.config.node.name, piece.partition);
            match lack {
                Lack::Dropped(end) => format!("{name} has dropped partition {partition} up to offset {end}"),
                Lack::NotYet(from) => format!("{name} does not have partition {partition} from offset {from} yet"),
            }
        })
    }
}

//! Guesses how many rows each operator gives. That only decides which side of a join is computed first, and how it is sent.

use super::scan::Source;
use crate::run::partitioned::outline::{Operator, Outline};

/// The share of rows that a condition is taken to keep.
pub const KEPT_BY_FILTER: f64 = 0.5;
/// The groups that an aggregate is taken to make of each row.
pub const GROUPS_PER_ROW: f64 = 0.25;

#[derive(Clone, Copy)]
pub struct Estimate {
    pub rows: f64,
    /// The share of its tables' keys that is left.
    pub share: f64,
}

impl Estimate {
    const ONE_ROW: Self = Self { rows: 1.0, share: 1.0 };

    pub fn narrowed(self, share: f64) -> Self {
        Self { rows: self.rows * share, share: self.share * share }
    }
}

pub fn all(outline: &Outline, sources: &[Option<Source>]) -> Vec<Estimate> {
    let mut all = Vec::<Estimate>::new();
    for (node, source) in outline.nodes.iter().zip(sources) {
        let inputs: Vec<_> = node.inputs.iter().map(|input| all[*input]).collect();
        all.push(match (&node.operator, &inputs[..]) {
            (_, []) => source.as_ref().map_or(Estimate::ONE_ROW, |it| it.estimate),
            (Operator::FilterOrUnnest, [input]) => input.narrowed(KEPT_BY_FILTER),
            (Operator::Aggregate(it), _) if it.is_total => Estimate::ONE_ROW,
            (Operator::Aggregate(_), [input]) => Estimate { rows: input.rows * GROUPS_PER_ROW, ..*input },
            (Operator::Order { limit: Some(rows) }, [input]) => input.narrowed((*rows as f64 / input.rows).min(1.0)),
            (Operator::Join(join), [left, right]) => {
                // Each row is taken to have one partner at most, as with a foreign key.
                let side = |side: usize, own: &Estimate, other: &Estimate| {
                    let is_shown = !node.copies[side].is_empty();
                    is_shown.then(|| if join.may_filter[side] { own.narrowed(other.share) } else { *own })
                };
                match (side(0, left, right), side(1, right, left)) {
                    (Some(_), Some(both)) if join.keys.is_empty() => Estimate { rows: left.rows * right.rows, ..both },
                    (Some(left), Some(right)) if left.rows < right.rows => right,
                    (left, right) => left.or(right).unwrap_or(Estimate::ONE_ROW),
                }
            }
            (_, [first, ..]) => Estimate { rows: inputs.iter().map(|it| it.rows).sum(), ..*first },
        });
    }
    all
}

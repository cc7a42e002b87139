//! Applies a [`crate::sieve`] during a scan: adds every selected row to its bucket's ceiling, and lets only the rows of
//! open buckets go on to be grouped.

use super::{
    feed::{Feed, FeedScratch, Grouped},
    tables::CodeHashes,
};
use crate::{
    error::Result,
    key_hash::{combine, hash_each, hash_of_each_code},
    partial::{
        ceilings::Ceilings,
        dictionary::look_up,
        state::AggregateState,
        totals::{Counts, Targets},
    },
    select::{
        Columns,
        batch::Batch,
        bound_expr::BoundExpr,
        cost::RowCost,
        full_column,
        memo::{Inputs, Memo},
    },
    sieve::Ranking,
    summary,
    vector::Vector,
};
use baton_segment::{Column, Mask, vectorized};
use baton_types::scan::{Expr, Function, Scan, Sieve};
use std::sync::Arc;

/// A dictionary is hashed whole once a scan has met one row for this many of its strings. Later scans gain too.
const STRINGS_PER_ROW: usize = 64;

/// One lane's totals for each bucket of a sieve.
pub(super) struct Sifter<'a> {
    sieve: &'a Sieve,
    ranking: Ranking<'a>,
    hashes: &'a CodeHashes,
    /// A bitmap of the open buckets. Like `rows` and `state`, it is empty until the first row comes.
    open_bits: Vec<u32>,
    rows: Counts,
    state: AggregateState,
    buckets: Vec<u32>,
    scratch: Scratch,
}

#[derive(Default)]
struct Scratch {
    codes: Vec<u32>,
    hashes: Vec<u32>,
    weights: Vec<i64>,
    values: Vector,
    feed: FeedScratch,
}

/// A sifter's columns in one section.
pub(super) struct Sifted<'a> {
    keys: Vec<Hashed<'a>>,
    feed: Feed<'a>,
    weights: Option<&'a Column>,
}

struct Hashed<'a> {
    bound_expr: BoundExpr<'a>,
    by_code: Option<Arc<[u32]>>,
    /// For a computed key with a single input: the hash for each value of that input.
    memo: Option<Box<Memo<'a>>>,
    rows_seen: usize,
}

impl<'a> Hashed<'a> {
    fn bind(key: &'a Expr, columns: Columns<'a>, cost: &mut RowCost) -> Result<Self> {
        let mut bound_expr = BoundExpr::bind(key, columns)?;
        let mut memo = if matches!(key, Expr::Column(_)) { None } else { Memo::of(Inputs::of([key]), columns)? };
        match &mut memo {
            Some(memo) => memo.add_cost(0, cost, |cost| bound_expr.add_cost(cost)),
            None => bound_expr.add_cost(cost),
        }
        Ok(Self { bound_expr, by_code: None, memo, rows_seen: 0 })
    }

    fn read(&mut self, batch: &Batch, tables: &CodeHashes, scratch: &mut Scratch) -> Result<()> {
        self.rows_seen += batch.len();
        if let BoundExpr::Column(column) = self.bound_expr
            && column.kind().is_coded()
        {
            if self.by_code.is_none() {
                let is_worthwhile = column.dictionary().len() <= self.rows_seen * STRINGS_PER_ROW;
                let make = || hash_of_each_code(column);
                self.by_code = if is_worthwhile {
                    Some(tables.of_keys.get_or_make(column, make))
                } else {
                    tables.of_keys.get(column)
                };
            }
            if let Some(by_code) = &self.by_code {
                batch.codes(column, column.min(), &mut scratch.codes);
                scratch.hashes.resize(batch.len(), 0);
                look_up(by_code, &scratch.codes, &mut scratch.hashes);
                return Ok(());
            }
        }
        Memo::look_up_or_compute(&mut self.memo, batch, &mut scratch.hashes, |rows, hashes| {
            self.bound_expr.eval(rows, &mut scratch.values)?;
            *hashes = hash_each(&scratch.values);
            Ok(())
        })
    }
}

impl<'a> Sifter<'a> {
    pub fn new(sieve: &'a Sieve, ranking: Ranking<'a>, hashes: &'a CodeHashes) -> Self {
        let (open_bits, rows, buckets, scratch) = Default::default();
        Self { sieve, ranking, hashes, open_bits, rows, state: AggregateState::new(ranking.function), buckets, scratch }
    }

    pub fn heap_bytes(&self) -> usize {
        self.rows.heap_bytes() + self.state.heap_bytes()
    }

    fn bind<'b>(scan: &'b Scan, columns: Columns<'b>, cost: &mut RowCost) -> Result<Sifted<'b>> {
        let Ranking { keys, function, filter, .. } = Ranking::of(scan).expect("rewriting keeps a scan's order");
        let mut feed = Feed::bind(function, filter, None, columns)?;
        feed.add_cost(function, columns, cost)?;
        Ok(Sifted {
            keys: keys.iter().map(|key| Hashed::bind(key, columns, cost)).collect::<Result<_>>()?,
            feed,
            weights: columns.summary().map(|section| full_column(section, summary::ROWS)).transpose()?,
        })
    }

    /// Counts all the batch's rows in the ceilings, and returns the positions of those in open buckets.
    pub fn sift<'b>(
        &mut self,
        bound: &mut Option<Sifted<'b>>,
        scan: &'b Scan,
        columns: Columns<'b>,
        batch: &Batch,
        cost: &mut RowCost,
    ) -> Result<Mask> {
        let Sifted { keys, feed, weights } = match bound {
            Some(sifted) => sifted,
            None => bound.insert(Self::bind(scan, columns, cost)?),
        };
        let Self { sieve, buckets, scratch, .. } = self;
        let (groups, shift) = (1 << sieve.bits, 32 - u32::from(sieve.bits));
        if self.open_bits.is_empty() {
            self.open_bits = vec![0; usize::div_ceil(groups, 32)];
            sieve.open.iter().for_each(|&bucket| self.open_bits[bucket as usize / 32] |= 1 << (bucket % 32));
            self.state.grow(groups);
        }
        buckets.clear();
        buckets.resize(batch.len(), 0);
        let last = keys.len() - 1;
        for (position, key) in keys.iter_mut().enumerate() {
            key.read(batch, self.hashes, scratch)?;
            let shift = if position == last { shift } else { 0 };
            vectorized(
                #[inline(always)]
                || buckets.iter_mut().zip(&scratch.hashes).for_each(|(all, &key)| *all = combine(*all, key) >> shift),
            );
        }
        let weights = weights.map(|column| {
            batch.keys(column, &mut scratch.weights);
            scratch.weights.as_slice()
        });
        let targets = Targets::Each(buckets);
        if !self.ranking.sums() {
            self.rows.add_rows(groups, targets, weights);
        }
        feed.feed(
            &mut self.state,
            Grouped { batch, targets, weights, groups, hashes: self.hashes, ignores_negatives: true },
            &mut scratch.feed,
        )?;
        Ok(Mask::of_bits(&self.open_bits, buckets))
    }

    /// The ceiling of every bucket, or `None` if no row was sifted.
    pub fn ceilings(self) -> Option<Ceilings> {
        let Self { open_bits, rows, state, ranking, sieve, .. } = self;
        let base = ranking.filter.is_true().then_some(&rows);
        let total = |bucket| match ranking.function {
            Function::Sum(_) => state.sum(bucket),
            _ => (state.counted.get(bucket) + base.map_or(0, |rows| rows.get(bucket))) as f64,
        };
        (!open_bits.is_empty()).then(|| Ceilings::new(sieve, (0..1 << sieve.bits).map(total)))
    }
}

//! The simple conditions of a user who has a row filter, and the blocks that they may skip.
//!
//! What is known of a block tells of all its rows. So the conditions may prune only a block in which the row filter is
//! sure to hold for every row, as it is in most of a large tenant's. Any other block is tested whatever they are.

use super::{
    batch::Picked,
    predicate::{Predicate, passing_bits, within},
};
use crate::error::Result;
use baton_segment::{Column, ZONE};

pub(super) struct OwnBlocks<'a> {
    row_filter: Predicate<'a>,
    conditions: Vec<Predicate<'a>>,
    /// A further condition, which leaves out the rows that cannot be among a top-N.
    pub threshold: Predicate<'a>,
}

impl<'a> OwnBlocks<'a> {
    pub fn new(row_filter: Predicate<'a>) -> Self {
        Self { row_filter, conditions: Vec::new(), threshold: Predicate::Always(true) }
    }

    /// The condition must have been bound to [shared](super::Columns::Shared) columns.
    pub fn add(&mut self, condition: Predicate<'a>) {
        self.conditions.push(condition);
    }

    /// Prunes some blocks of one zone. Each is a bit of `among`, from the block `first` on.
    pub fn may_hold(&self, first: usize, among: u32) -> u32 {
        let (zone, among) = (first / ZONE, among << (first % ZONE));
        let own = holds_throughout(&self.row_filter, zone, among);
        let left = self.conditions.iter().chain([&self.threshold]).fold(own, |left, it| may_hold(it, zone, left));
        (left | among & !own) >> (first % ZONE)
    }

    /// Removes the rows that fail a condition, from some that have passed the row filter.
    pub fn narrow(&mut self, picked: &mut [Picked]) -> Result<()> {
        self.conditions.iter_mut().chain([&mut self.threshold]).try_for_each(|it| it.narrow(picked))
    }
}

/// Those blocks `among` a zone's whose bounds show that every row passes.
fn holds_throughout(row_filter: &Predicate, zone: usize, among: u32) -> u32 {
    let where_all = |column: &Column, pass: &dyn Fn((i64, i64)) -> bool| {
        if !column.has_nulls() && pass(column.zone_bounds(zone)) {
            return among;
        }
        let has_nulls = |block| column.has_nulls() && column.block(block).has_nulls();
        passing_bits(among, |i| pass(column.block_bounds(zone * ZONE + i)) && !has_nulls(zone * ZONE + i))
    };
    match row_filter {
        Predicate::Always(true) => among,
        Predicate::All(parts) => parts.iter().fold(among, |left, part| holds_throughout(part, zone, left)),
        Predicate::Any(parts) => parts.iter().fold(0, |found, part| found | holds_throughout(part, zone, among)),
        Predicate::Not(inner) => among & !inner.may_hold(among, &|column, i| column.block_bounds(zone * ZONE + i)),
        Predicate::Between(column, keys) => where_all(column, &|(min, max)| keys.contains(&min) && keys.contains(&max)),
        Predicate::AnyOf(column, keys, _) => {
            where_all(column, &|(min, max)| min == max && keys.binary_search(&min).is_ok())
        }
        _ => 0,
    }
}

/// Those of a zone's `own` blocks in which a condition may hold for some row.
fn may_hold(condition: &Predicate, zone: usize, own: u32) -> u32 {
    match condition {
        _ if own == 0 => 0,
        Predicate::All(parts) => parts.iter().fold(own, |left, part| may_hold(part, zone, left)),
        Predicate::Any(parts) => parts.iter().fold(0, |found, part| found | may_hold(part, zone, own & !found)),
        Predicate::Blind(test) => test.may_hold(zone, own),
        Predicate::BlindList(column, keys, _) => {
            passing_bits(own, |i| !within(keys, column.block_bounds(zone * ZONE + i)).is_empty())
        }
        Predicate::Always(false) => 0,
        _ => own,
    }
}

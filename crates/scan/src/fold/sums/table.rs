//! Totals that lie side by side for each group, so that one pass over a batch's rows adds four of them.
//!
//! Every total is a double, and its column of values is a *lane*. That is exact for narrow longs too, and one double holds
//! three counts. See journal/fused-aggregates.md.

use crate::select::numbers::{bits_of, double_of};
use baton_segment::{Mask, Quad, add_to_quads, vectorized};
use std::ops::Range;

/// The table must be emptied before a count needs more bits.
const COUNT_BITS: usize = 17;
const COUNTS_PER_LANE: usize = f64::MANTISSA_DIGITS as usize / COUNT_BITS;
/// Longs of so many bits, and a sign, have an exact sum.
const NARROW_BITS: usize = f64::MANTISSA_DIGITS as usize - COUNT_BITS;
/// Emptying the table pays only with so many rows for each group, and so many more.
const ROWS_PER_GROUP: usize = 4;
const LEAST_ROWS: usize = 256;
/// About the most totals that it has.
const MOST_TOTALS: usize = 1 << 17;
/// Neighbouring rows often share a group, and each addition would wait for the one before. So they go to up to so many copies
/// of its totals in turn, as long as all copies together have at most so many places.
const MOST_COPIES: usize = 4;
const COPIED_PLACES: usize = 1_024;
const WIDTH: usize = 4;

/// The totals of some neighbouring groups, since it was last emptied. The lanes of sums come first, and then those of counts.
///
/// Invariant: the totals of all other groups are 0.
#[derive(Default)]
pub(in crate::fold) struct Table {
    /// For each [`WIDTH`] lanes, for each slot, each copy. A group's slot is its number modulo `slots`.
    totals: Vec<Quad>,
    /// Both are powers of two.
    slots: usize,
    copies: usize,
    groups: Range<u32>,
    rows: usize,
    /// For each row of the batch, its slot and copy.
    places: Vec<u32>,
    /// How many lanes the batch has had. The last of them wait here until there are enough for a pass.
    lanes: usize,
    waiting: [Vec<i64>; WIDTH],
}

impl Table {
    /// The groups that may have totals.
    pub fn groups(&self) -> Range<u32> {
        self.groups.clone()
    }

    fn with(&self, groups: &Range<u32>) -> Range<u32> {
        if self.rows == 0 {
            groups.clone()
        } else {
            groups.start.min(self.groups.start)..groups.end.max(self.groups.end)
        }
    }

    /// Whether it must be emptied before so many rows of these groups.
    pub fn is_full(&self, groups: &Range<u32>, rows: usize) -> bool {
        self.rows > 0 && (self.with(groups).len() > self.slots || (self.rows + rows) >> COUNT_BITS > 0)
    }

    /// Begins a batch in which `each` row has one of `groups`, for so many aggregates. Returns false if that would not pay
    /// for the `rows_ahead`, after which it must be emptied.
    pub fn begin(
        &mut self,
        each: &[u32],
        groups: &Range<u32>,
        aggregates: usize,
        rows_ahead: impl Fn() -> usize,
    ) -> bool {
        if self.rows == 0 {
            let most_slots = MOST_TOTALS / aggregates.next_power_of_two().max(WIDTH);
            // If most rows start a group, so will those to come.
            let are_new = groups.len() > each.len() / 2 && each.first() == Some(&groups.start) && groups.start > 0;
            if are_new || groups.len() > most_slots || rows_ahead() < LEAST_ROWS + ROWS_PER_GROUP * groups.len() {
                return false;
            }
            // Later batches may bring further groups.
            self.slots = (groups.len() * 5 / 4 + 16).next_power_of_two().min(most_slots);
            self.copies = (most_slots.min(COPIED_PLACES) / self.slots).clamp(1, MOST_COPIES);
        }
        (self.groups, self.lanes) = (self.with(groups), 0);
        self.rows += each.len();
        self.places.resize(each.len(), 0);
        let (places, last_slot, copies) = (&mut self.places[..], self.slots as u32 - 1, self.copies as u32);
        let place =
            move |row: usize, group: u32| (group & last_slot) << copies.trailing_zeros() | row as u32 & (copies - 1);
        vectorized(
            #[inline(always)]
            move || places.iter_mut().zip(each).enumerate().for_each(|(row, (to, &group))| *to = place(row, group)),
        );
        true
    }

    fn next_lane(&mut self) -> &mut [i64] {
        let lane = &mut self.waiting[self.lanes % WIDTH];
        lane.resize(self.places.len(), 0);
        lane
    }

    fn end_lane(&mut self) {
        self.lanes += 1;
        if self.lanes.is_multiple_of(WIDTH) {
            self.add_waiting();
        }
    }

    fn add_waiting(&mut self) {
        let (size, last) = (self.slots * self.copies, self.lanes - 1);
        let start = last / WIDTH * size;
        if self.totals.len() < start + size {
            self.totals.resize(start + size, Quad::default());
        }
        add_to_quads(&mut self.totals[start..][..size], &self.places, &self.waiting[..=last % WIDTH]);
    }

    /// Adds the doubles of some rows to the next lane. If they are `spare`, it may exchange them for any others.
    pub fn add_doubles(&mut self, bits: &mut Vec<i64>, rows: &Mask, spare: bool) {
        if spare && rows.count() == bits.len() {
            std::mem::swap(&mut self.waiting[self.lanes % WIDTH], bits);
        } else {
            rows.combine(bits, self.next_lane(), |bits, _, ones| bits & ones);
        }
        self.end_lane();
    }

    /// As [`Self::add_doubles`]. If a long is too wide, it adds none of them, and returns false.
    pub fn add_longs(&mut self, longs: &[i64], rows: &Mask) -> bool {
        /// Adding a long to this double's bits adds it to its value. Any vector unit can convert so.
        const WHOLE: f64 = (3u64 << 51) as f64;
        let lane = self.next_lane();
        let magnitude = rows.combine_and_note(longs, lane, |long, _, ones| {
            let long = long & ones;
            (bits_of(double_of(bits_of(WHOLE).wrapping_add(long)) - WHOLE), long.wrapping_add(1 << NARROW_BITS))
        });
        let are_narrow = magnitude >> (NARROW_BITS + 1) == 0;
        if !are_narrow {
            lane.fill(0);
        }
        self.end_lane();
        are_narrow
    }

    /// Counts all rows, and then those of each mask, and ends the batch.
    pub fn end_with_counts(&mut self, masks: &[Mask]) {
        if masks.is_empty() {
            let lane = self.next_lane();
            vectorized(
                #[inline(always)]
                || lane.fill(bits_of(1.0)),
            );
        }
        for (nth, mask) in (1_usize..).zip(masks) {
            let one = bits_of((1u64 << (nth % COUNTS_PER_LANE * COUNT_BITS)) as f64);
            if nth == 1 {
                mask.update(self.next_lane(), move |_, ones| bits_of(1.0 + double_of(one & ones)));
            } else if nth.is_multiple_of(COUNTS_PER_LANE) {
                self.end_lane();
                mask.update(self.next_lane(), move |_, ones| one & ones);
            } else {
                mask.update(self.next_lane(), move |bits, ones| bits_of(double_of(bits) + double_of(one & ones)));
            }
        }
        self.end_lane();
        if !self.lanes.is_multiple_of(WIDTH) {
            self.add_waiting();
        }
    }

    /// Replaces `to` with the total of a lane for each of [`Self::groups`], and clears them.
    pub fn take(&mut self, lane: usize, convert: impl Fn(f64) -> i64, to: &mut Vec<i64>) {
        let (totals, last_slot) = (&mut self.totals[lane / WIDTH * self.slots * self.copies..], self.slots - 1);
        let slots = self.groups.clone().map(|group| group as usize & last_slot);
        let take = |Quad(copy): &mut Quad| std::mem::take(&mut copy[lane % WIDTH]);
        to.clear();
        match self.copies {
            1 => to.extend(slots.map(|slot| convert(take(&mut totals[slot])))),
            copies => {
                to.extend(slots.map(|slot| convert(totals[slot * copies..][..copies].iter_mut().map(take).sum())))
            }
        }
    }

    /// Takes so many counts, which follow so many `sums` that have been taken, and so empties the table.
    pub fn take_counts(&mut self, sums: usize, counts: usize, mut visit: impl FnMut(usize, &[i64])) {
        let [mut packed, mut each] = [0, 1].map(|room| std::mem::take(&mut self.waiting[room]));
        for nth in 0..counts {
            if nth.is_multiple_of(COUNTS_PER_LANE) {
                self.take(sums + nth / COUNTS_PER_LANE, |total| total as i64, &mut packed);
            }
            each.clear();
            each.extend(packed.iter().map(|all| all >> (nth % COUNTS_PER_LANE * COUNT_BITS) & ((1 << COUNT_BITS) - 1)));
            visit(nth, &each);
        }
        (self.waiting[0], self.waiting[1], self.groups, self.rows) = (packed, each, 0..0, 0);
    }
}

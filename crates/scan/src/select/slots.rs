//! Slots: small, dense numbers that stand for the values of a column in one section, so that an array can serve as a
//! map from those values.

use super::{
    batch::{Batch, values_of_keys},
    bound_expr::BoundExpr,
};
use crate::{
    error::Result,
    frame::Frame,
    partial::dictionary::{UNKNOWN, look_up},
    vector::Vector,
};
use baton_segment::{BLOCK, Column, Mask, vectorized};
use baton_types::{
    ColumnType, Grain, Interval, Level, Millis,
    time::{HOUR, MINUTE, Period},
};

/// Marks an entry that an earlier row of the batch is about to fill.
const PENDING: u32 = UNKNOWN - 1;
/// Numbers and times get slots only if they need at most this many. Strings always get them.
const MAX_SLOTS: u64 = 1 << 20;
/// Clearing this many slots costs less than hashing one value.
pub(crate) const SLOTS_PER_ROW: usize = 64;

/// A way to give each row a small number, its slot, that decides its value.
pub(crate) enum Slots<'a> {
    /// The slot is the key less the column's least key.
    Keys(&'a Column),
    /// Like [`Self::Keys`], for numbers with nulls. Null has the slot after the last.
    NullableKeys(&'a Column),
    /// Each slot is a period of `unit` milliseconds, counted from `origin`, that lies within one time bucket.
    Times { time: &'a Column, grain: &'a Grain, origin: Millis, unit: Millis },
    /// The slot is the id of a string, among the values of the frame's column at this position.
    Earlier(&'a Frame, usize, &'a Vector),
}

impl<'a> Slots<'a> {
    /// Returns the slots of an expression and how many there are, if it can have any.
    pub fn of(bound_expr: &BoundExpr<'a>) -> Option<(Self, usize)> {
        let (slots, last) = match *bound_expr {
            BoundExpr::Column(column) if column.kind().is_coded() => {
                return Some((Self::Keys(column), (column.max() - column.min()) as usize + 1));
            }
            BoundExpr::Column(column) if !column.has_nulls() => {
                (Self::Keys(column), column.max().abs_diff(column.min()))
            }
            BoundExpr::Column(column) => {
                (Self::NullableKeys(column), column.max().abs_diff(column.min()).saturating_add(1))
            }
            BoundExpr::TimeFloor(time, grain) => {
                let window = Interval::new(time.min(), time.max() + 1);
                let fits = |&(level, unit): &(Level, Millis)| {
                    window.length() / unit < MAX_SLOTS as i64 && grain.is_made_of(level, window)
                };
                let (origin, unit) = match grain.period {
                    Period::Fixed { length, .. } if grain.zone.is_none() => (grain.floor(window.from), length),
                    _ => {
                        let (level, unit) = [(Level::Hour, HOUR), (Level::Minute, MINUTE)].into_iter().find(fits)?;
                        (level.grain().floor(window.from), unit)
                    }
                };
                (Self::Times { time, grain, origin, unit }, ((time.max() - origin) / unit) as u64)
            }
            BoundExpr::Earlier(frame, position) => {
                return frame.listed_values(position).map(|all| (Self::Earlier(frame, position, all), all.len()));
            }
            _ => return None,
        };
        (last < MAX_SLOTS).then(|| (slots, last as usize + 1))
    }

    pub fn are_strings(&self) -> bool {
        matches!(self, Self::Keys(column) if column.kind().is_coded()) || matches!(self, Self::Earlier(..))
    }

    /// Replaces `to` with each row's slot. `values` is scratch.
    pub fn read(&self, batch: &Batch, values: &mut Vector, to: &mut Vec<u32>) {
        match *self {
            Self::Earlier(frame, position, _) => frame.ids(position, batch, to),
            Self::Keys(column) => batch.codes(column, column.min(), to),
            Self::NullableKeys(column) => {
                batch.codes(column, column.min(), to);
                values.nulls.clear();
                batch.mark_nulls(column, values);
                let null = null_slot(column);
                to.iter_mut()
                    .zip(&values.nulls)
                    .for_each(|(slot, &is_null)| *slot = if is_null { null } else { *slot });
            }
            Self::Times { time, origin, unit, .. } => {
                // Divides in doubles, converting by way of 2^52, which any vector unit can. It is exact: times span
                // less than 2^49 ms, so rounding errs by less than the half that is added.
                const WHOLE: f64 = (1u64 << 52) as f64;
                let inverse = 1.0 / unit as f64;
                let slot = move |time: i64| {
                    let since = f64::from_bits(WHOLE.to_bits() | (time - origin) as u64) - WHOLE;
                    ((since + 0.5) * inverse - 0.5 + 1.5 * WHOLE).to_bits() as u32
                };
                let (min, max) = (time.min(), time.max());
                let (min, max) = if slot(min) == slot(max) { (min, max) } else { batch.bounds(time) };
                to.resize(batch.len(), 0);
                if slot(min) == slot(max) {
                    return to.fill(slot(min));
                }
                let times = &mut values.words;
                batch.keys_or_least(time, |(min, max)| slot(min) != slot(max), times);
                vectorized(
                    #[inline(always)]
                    || to.iter_mut().zip(times).for_each(|(to, time)| *to = slot(*time)),
                );
            }
        }
    }

    /// Replaces `to` with what some slots stand for.
    pub fn values(&self, wanted: &[u32], to: &mut Vector) {
        let slots = wanted.iter().map(|&slot| i64::from(slot));
        to.reset(ColumnType::Long);
        match *self {
            Self::Earlier(.., values) => values.gather(wanted, to),
            Self::Keys(column) => values_of_keys(column, slots.map(|slot| column.min() + slot), to),
            Self::NullableKeys(column) => {
                values_of_keys(
                    column,
                    slots.clone().map(|slot| column.min().saturating_add(slot).min(column.max())),
                    to,
                );
                to.nulls.extend(slots.map(|slot| slot == i64::from(null_slot(column))));
            }
            Self::Times { grain, origin, unit, .. } => {
                to.words.extend(slots.map(|slot| grain.floor(origin + slot * unit)));
            }
        }
    }
}

fn null_slot(column: &Column) -> u32 {
    column.max().abs_diff(column.min()) as u32 + 1
}

/// The slots that a table lacks, each with the position of the first row that has it.
pub(crate) struct NewSlots<'a> {
    pub slots: &'a [u32],
    pub positions: &'a [u16],
}

/// Replaces `entries` with the table's entry for each of a batch's `slots`. `find` computes the entries that are still
/// [`UNKNOWN`], and they are added to the table.
pub(crate) fn look_up_or_find(
    table: &mut [u32],
    slots: &[u32],
    entries: &mut Vec<u32>,
    find: impl FnOnce(NewSlots, &mut Vec<u32>) -> Result<()>,
) -> Result<()> {
    entries.resize(slots.len(), 0);
    if look_up(table, slots, entries) {
        return Ok(());
    }
    let unknown = vectorized(
        #[inline(always)]
        || Mask::of(entries, |entry| entry == UNKNOWN),
    );
    let (room, mut positions, mut count) = (&mut [0; BLOCK], [0; BLOCK], 0);
    let unknown = unknown.list(room);
    for &row in unknown {
        // Without a branch, which would often be mispredicted.
        let entry = &mut table[slots[usize::from(row)] as usize];
        positions[count] = row;
        count += ((u64::from(*entry) + 1) >> 32) as usize;
        *entry = PENDING.min(*entry);
    }
    let positions = &positions[..count];
    let (new, mut found): (Vec<_>, _) = (positions.iter().map(|&row| slots[usize::from(row)]).collect(), Vec::new());
    if let Err(error) = find(NewSlots { slots: &new, positions }, &mut found) {
        new.iter().for_each(|&slot| table[slot as usize] = UNKNOWN);
        return Err(error);
    }
    new.iter().zip(found).for_each(|(&slot, entry)| table[slot as usize] = entry);
    unknown.iter().for_each(|&row| entries[usize::from(row)] = table[slots[usize::from(row)] as usize]);
    Ok(())
}

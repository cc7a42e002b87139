//! Finds each row's id in one key column of the partial, hashing each of a section's values at most once.

use super::vocabulary::Numbering;
use crate::{
    error::Result,
    partial::dictionary::{Dictionary, UNKNOWN, look_up},
    select::{
        Columns,
        batch::{Batch, values_of_keys},
        cost::RowCost,
        term::Term,
    },
    vector::{Cell, Vector},
};
use baton_segment::{BLOCK, Column, Mask, vectorized};
use baton_types::{
    ColumnType, Grain, Interval, Level, Millis,
    scan::Expr,
    time::{HOUR, MINUTE, Period},
};

/// The most that one row takes for each key, apart from its text: if it starts a group, and the tables are large.
const KEY_NANOS: usize = 15;
const KEY_BYTES: usize = 48;
const PENDING: u32 = UNKNOWN - 1;
/// Numbers and times get a table only if it is at most this long. Strings always may.
const MAX_SLOTS: u64 = 1 << 20;
/// Clearing this many slots costs less than hashing one value.
const SLOTS_PER_ROW: usize = 64;
/// With a vocabulary, a table saves only one lookup for each row.
const NUMBERED_ROWS_PER_SLOT: usize = 4;

/// A way to give each row a small number, its slot, that decides its value.
enum Slots<'a> {
    /// The key less the least.
    Keys(&'a Column),
    /// Stretches of time, each within one bucket.
    Times { time: &'a Column, grain: &'a Grain, origin: Millis, unit: Millis },
}

pub(super) struct Key<'a> {
    term: Term<'a>,
    slots: Option<(Slots<'a>, usize)>,
    /// Each slot's id. Empty until enough rows have come for it to pay.
    ids: Vec<u32>,
    has_room_for_ids: bool,
    /// Whether the partial's dictionary gets the codes of its strings, and not the strings.
    gives_codes: bool,
    rows_seen: usize,
}

#[derive(Default)]
pub(super) struct KeyScratch {
    slots: Vec<u32>,
    fresh: Vec<u32>,
    fresh_ids: Vec<u32>,
    values: Vector,
}

impl<'a> Slots<'a> {
    /// With their number.
    fn of(term: &Term<'a>) -> Option<(Self, usize)> {
        let (slots, last) = match *term {
            Term::Column(column) if column.kind().is_coded() => {
                return Some((Self::Keys(column), (column.max() - column.min()) as usize + 1));
            }
            Term::Column(column) if !column.has_nulls() => (Self::Keys(column), column.max().abs_diff(column.min())),
            Term::TimeFloor(time, grain) => {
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
            _ => return None,
        };
        (last < MAX_SLOTS).then(|| (slots, last as usize + 1))
    }

    fn read(&self, batch: &Batch, values: &mut Vector, to: &mut Vec<u32>) {
        match *self {
            Self::Keys(column) => batch.codes(column, column.min(), to),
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
                batch.keys(time, times);
                vectorized(
                    #[inline(always)]
                    || to.iter_mut().zip(times).for_each(|(to, time)| *to = slot(*time)),
                );
            }
        }
    }

    /// Replaces `to` with what some slots stand for.
    fn values(&self, slots: &[u32], to: &mut Vector) {
        let slots = slots.iter().map(|&slot| i64::from(slot));
        to.reset(ColumnType::Long);
        match *self {
            Self::Keys(column) => values_of_keys(column, slots.map(|slot| column.min() + slot), to),
            Self::Times { grain, origin, unit, .. } => {
                to.words.extend(slots.map(|slot| grain.floor(origin + slot * unit)));
            }
        }
    }
}

impl<'a> Key<'a> {
    pub fn bind(expr: &'a Expr, columns: Columns<'a>) -> Result<Self> {
        let term = Term::bind(expr, columns)?;
        Ok(Self {
            slots: Slots::of(&term),
            term,
            ids: Vec::new(),
            has_room_for_ids: true,
            gives_codes: false,
            rows_seen: 0,
        })
    }

    /// The column of strings that it is, if it is one.
    pub fn coded_column(&self) -> Option<&'a Column> {
        if let Term::Column(column) = self.term { Some(column).filter(|it| it.kind().is_coded()) } else { None }
    }

    /// If it is a column of strings, makes it give their codes, and returns the column.
    pub fn group_by_codes(&mut self) -> Option<&'a Column> {
        self.gives_codes = self.coded_column().is_some();
        self.coded_column()
    }

    pub fn longest(&self) -> usize {
        self.term.longest()
    }

    /// For when the partial's dictionary has been emptied.
    pub fn forget_ids(&mut self) {
        self.ids.fill(UNKNOWN);
    }

    /// Adds the most that one row can cost.
    pub fn add_cost(&mut self, cost: &mut RowCost) {
        match &self.slots {
            Some((_, count)) => self.has_room_for_ids = cost.grant_table(count * size_of::<u32>()),
            None => self.term.add_cost(cost),
        }
        cost.add(KEY_NANOS, KEY_BYTES);
        cost.add_text(self.term.longest());
    }

    /// Replaces `ids` with each row's. Only values that a row has enter the dictionary: their numbers, if the
    /// key has a numbering.
    pub fn ids(
        &mut self,
        batch: &Batch,
        (dictionary, mut numbering): (&mut Dictionary, Option<&mut Numbering>),
        scratch: &mut KeyScratch,
        ids: &mut Vec<u32>,
    ) -> Result<()> {
        self.rows_seen += batch.len();
        let KeyScratch { slots: wanted, fresh, fresh_ids, values } = scratch;
        let Some((slots, count)) = &self.slots else {
            self.term.eval(batch, values)?;
            match numbering {
                Some(numbering) => numbering.ids_of_values(values, dictionary, ids),
                None => dictionary.intern(values, ids),
            }
            return Ok(());
        };
        slots.read(batch, values, wanted);
        let rows_needed = if numbering.is_some() { count * NUMBERED_ROWS_PER_SLOT } else { count / SLOTS_PER_ROW };
        let has_table = self.rows_seen >= rows_needed && self.has_room_for_ids;
        if self.gives_codes && has_table && self.ids.is_empty() {
            // From now on the table alone says which codes are new, so it must know those that are not.
            self.ids.resize(*count, UNKNOWN);
            let least = self.coded_column().map_or(0, Column::min);
            (0..).zip(&dictionary.values().words).for_each(|(id, code)| self.ids[(code - least) as usize] = id);
        }
        let mut find = |wanted: &[u32], ids: &mut Vec<u32>| match (&mut numbering, slots) {
            (_, Slots::Keys(column)) if self.gives_codes => {
                let code = |row: usize| column.min() + i64::from(wanted[row]);
                if has_table {
                    ids.clear();
                    ids.extend((0..wanted.len()).map(|row| dictionary.add_new(code(row))));
                } else {
                    dictionary.intern_cells(wanted.len(), |row| Cell::Word(code(row)), ids);
                }
            }
            (Some(numbering), Slots::Keys(column)) => numbering.ids_of_slots(column, wanted, dictionary, ids),
            _ => {
                slots.values(wanted, values);
                dictionary.intern(values, ids);
            }
        };
        if !has_table {
            find(wanted, ids);
            return Ok(());
        }
        self.ids.resize(*count, UNKNOWN);
        ids.resize(wanted.len(), 0);
        if look_up(&self.ids, wanted, ids) {
            return Ok(());
        }
        let unknown = vectorized(
            #[inline(always)]
            || Mask::of(ids, |id| id == UNKNOWN),
        );
        let (room, mut found) = (&mut [0; BLOCK], 0);
        let unknown = unknown.list(room).iter().map(|&row| usize::from(row));
        fresh.resize(unknown.len(), 0);
        for slot in unknown.clone().map(|row| wanted[row]) {
            // Without a branch, which would often be mispredicted.
            let id = &mut self.ids[slot as usize];
            fresh[found] = slot;
            found += ((u64::from(*id) + 1) >> 32) as usize;
            *id = PENDING.min(*id);
        }
        find(&fresh[..found], fresh_ids);
        fresh.iter().zip(fresh_ids).for_each(|(&slot, id)| self.ids[slot as usize] = *id);
        unknown.for_each(|row| ids[row] = self.ids[wanted[row] as usize]);
        Ok(())
    }
}

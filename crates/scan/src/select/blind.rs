//! Compares a [shared](super::Columns::Shared) column with a user's constants, by work that follows from that user's
//! rows alone. See journal/tenants.md.
//!
//! A search of the dictionary would pass through hidden values, and its time would tell of them. So the codes of a string
//! are found among the user's own rows: each row whose code is still in doubt is decoded and compared with the string,
//! which settles all codes to one side of it. As in quickselect, a few rows settle nearly all others.
//!
//! The codes that stay in doubt are those of hidden rows. Nothing here may branch on whether there are any.

use super::{
    batch::{Batch, Picked},
    cost::RowCost,
    find_column,
    like::{Case, Pattern},
    predicate::{Predicate, passing_bits, stream},
};
use crate::error::Result;
use baton_segment::{BLOCK, BlockFilters, Column, Fingerprint, Kind, Mask, Section, ZONE, vectorized};
use baton_types::{
    ColumnType, DRAW, Value,
    scan::{Expr, Filter},
    work_budget,
};
use smallvec::SmallVec;
use std::{
    cell::Cell,
    cmp::Ordering,
    ops::{Bound, RangeInclusive},
};

/// Each value of an `IN` takes a pass over the keys. With more, it is faster to look each row's value up in the list.
const MAX_VALUES: usize = 16;
/// No key at all.
const NO_KEYS: (i64, i64) = (i64::MAX, i64::MIN);

/// Some values that are next to each other in a column's order.
enum Wanted<'a> {
    Equal(&'a Value),
    Between(Bound<&'a Value>, Bound<&'a Value>),
    Prefix(String),
}

impl Wanted<'_> {
    /// Whether a string comes before the wanted values, among them, or after them.
    fn place(&self, text: &[u8]) -> Ordering {
        let order =
            |value: &Value| if let Value::String(it) = value { text.cmp(it.as_bytes()) } else { Ordering::Less };
        let is_beyond = |bound: Bound<&Value>, side: Ordering| match bound {
            Bound::Included(value) => order(value) == side,
            Bound::Excluded(value) => order(value) != side.reverse(),
            Bound::Unbounded => false,
        };
        match self {
            Self::Equal(value) => order(value),
            Self::Between(low, _) if is_beyond(*low, Ordering::Less) => Ordering::Less,
            Self::Between(_, high) if is_beyond(*high, Ordering::Greater) => Ordering::Greater,
            Self::Between(..) => Ordering::Equal,
            Self::Prefix(prefix) => text[..text.len().min(prefix.len())].cmp(prefix.as_bytes()),
        }
    }
}

/// The column of a condition and the values for which it holds, if it is simple enough. `IS NULL` holds for the others.
fn wanted_by(filter: &Filter) -> Option<(&baton_types::Column, SmallVec<[Wanted<'_>; 1]>)> {
    let one = |wanted| SmallVec::from_buf([wanted]);
    let (column, wanted) = match filter {
        Filter::In(Expr::Column(column), values) if values.len() <= MAX_VALUES => {
            (column, values.iter().map(Wanted::Equal).collect())
        }
        Filter::Range(Expr::Column(column), low, high) => (column, one(Wanted::Between(low.as_ref(), high.as_ref()))),
        Filter::IsNull(Expr::Column(column)) => (column, one(Wanted::Between(Bound::Unbounded, Bound::Unbounded))),
        Filter::Like { value: Expr::Column(column), pattern, ignore_case } if column.kind == ColumnType::String => {
            let (prefix, suffices) = Pattern::new(pattern, Case::ignored_if(*ignore_case)).prefix();
            (column, suffices.then(|| one(Wanted::Prefix(prefix)))?)
        }
        _ => return None,
    };
    (column.name != DRAW).then_some((column, wanted))
}

/// The column and the values of an `IN` that lists too many longs for a [`BlindTest`], as those of joins do.
fn long_list(filter: &Filter) -> Option<(&baton_types::Column, &[Value])> {
    let Filter::In(Expr::Column(column), values) = filter else { return None };
    (values.len() > MAX_VALUES && Kind::from(column.kind) == Kind::Long && column.name != DRAW)
        .then_some((column, values))
}

/// Whether [`BlindTest::bind`] takes every condition in a filter. Those cannot fail, and cost little however long the values are.
pub(super) fn covers(filter: &Filter) -> bool {
    match filter {
        Filter::All(parts) | Filter::Any(parts) => parts.iter().all(covers),
        Filter::Not(inner) => covers(inner),
        _ => wanted_by(filter).is_some() || long_list(filter).is_some(),
    }
}

/// Some wanted values, and what is known of their keys so far. Ranges include both ends.
struct Search<'a> {
    wanted: Wanted<'a>,
    /// No key outside of this range is wanted.
    possible: Cell<(i64, i64)>,
    /// Every key in this range is wanted. `None` if all that are possible are known to be.
    certain: Cell<Option<(i64, i64)>>,
    fingerprint: Option<Fingerprint>,
}

impl<'a> Search<'a> {
    fn new(wanted: Wanted<'a>, column: &Column) -> Self {
        let (possible, certain) = match &wanted {
            _ if column.kind().is_coded() => (1..=i64::MAX, Some(NO_KEYS)),
            Wanted::Equal(value) => (column.keys_between(Bound::Included(value), Bound::Included(value)), None),
            Wanted::Between(low, high) => (column.keys_between(*low, *high), None),
            Wanted::Prefix(_) => unreachable!("only strings have prefixes"),
        };
        let fingerprint = if let Wanted::Equal(value) = wanted { Fingerprint::of(value) } else { None };
        Self { wanted, possible: possible.into_inner().into(), certain: certain.into(), fingerprint }
    }

    /// Finds out whether the key of one of the user's rows is wanted, unless that is known.
    fn settle(&self, column: &Column, key: i64) {
        let (low, high) = self.possible.get();
        let Some((first, last)) = self.certain.get() else { return };
        if !(low..=high).contains(&key) || (first..=last).contains(&key) {
            return;
        }
        match column.dictionary().test(key as u32, &mut Vec::new(), |text| self.wanted.place(text)) {
            Ordering::Less => self.possible.set((key + 1, high)),
            Ordering::Greater => self.possible.set((low, key - 1)),
            Ordering::Equal if matches!(self.wanted, Wanted::Equal(_)) => {
                self.possible.set((key, key));
                self.certain.set(None);
            }
            Ordering::Equal => self.certain.set(Some((first.min(key), last.max(key)))),
        }
    }

    /// Whether a wanted value can lie between the keys of two of the user's rows.
    fn may_lie_between(&self, column: &Column, (min, max): (i64, i64)) -> bool {
        self.settle(column, max);
        self.settle(column, min);
        let (low, high) = self.possible.get();
        (low <= max) & (min <= high)
    }

    /// Those of `rows` that have a wanted value. `between` must do the same work whatever keys it is given.
    #[inline(always)]
    fn among(
        &self,
        column: &Column,
        rows: &Mask,
        between: impl Fn(RangeInclusive<i64>) -> Mask,
        key_of: impl Fn(usize) -> i64,
    ) -> Result<Mask> {
        let mut possible = *rows;
        loop {
            let (low, high) = self.possible.get();
            possible &= &between(low..=high);
            let Some((first, last)) = self.certain.get().filter(|_| !possible.is_empty()) else { return Ok(possible) };
            let in_doubt = if first <= last { possible.without(&between(first..=last)) } else { possible };
            let Some(key) = middle(&in_doubt).map(&key_of) else { return Ok(possible) };
            if !(low..=high).contains(&key) || (first..=last).contains(&key) {
                return Err(baton_segment::Error::Corrupt("a block's keys have changed".into()).into());
            }
            self.settle(column, key);
            work_budget::spend(BLOCK)?;
        }
    }
}

/// The middle row, which settles half of them even if they are sorted.
fn middle(rows: &Mask) -> Option<usize> {
    let count = Some(rows.count()).filter(|&count| count > 0)?;
    Some(rows.list(&mut [0; BLOCK])[count / 2].into())
}

/// Holds for the rows in which a column has any of some wanted values.
pub(crate) struct BlindTest<'a> {
    column: &'a Column,
    searches: SmallVec<[Search<'a>; 1]>,
    filters: Option<&'a BlockFilters>,
}

impl<'a> BlindTest<'a> {
    /// `None` unless the filter compares one column with a few constants, or with a list of longs.
    pub fn bind(filter: &'a Filter, section: &'a Section) -> Result<Option<Predicate<'a>>> {
        if let Some((column, values)) = long_list(filter) {
            let keys = values.iter().filter_map(|value| if let Value::Long(key) = value { Some(*key) } else { None });
            let mut keys = Vec::from_iter(keys);
            // A list should be sorted already, but the bitmap's loads are unchecked.
            keys.sort_unstable();
            return Ok(Some(match find_column(section, &column.name, Kind::Long)? {
                Some(column) if !keys.is_empty() => Predicate::BlindList(column, keys, Default::default()),
                _ => Predicate::Always(false),
            }));
        }
        let Some((column, wanted)) = wanted_by(filter) else { return Ok(None) };
        let predicate = match find_column(section, &column.name, column.kind.into())? {
            None => Predicate::Always(false),
            Some(column) => {
                let searches = wanted.into_iter().map(|wanted| Search::new(wanted, column)).collect();
                let filters = if matches!(filter, Filter::In(..)) { column.block_filters()? } else { None };
                Predicate::Blind(Box::new(Self { column, searches, filters }))
            }
        };
        Ok(Some(if matches!(filter, Filter::IsNull(_)) { predicate.not() } else { predicate }))
    }

    /// For some keys of a column that is not coded.
    pub fn between(column: &'a Column, keys: RangeInclusive<i64>) -> Predicate<'a> {
        let search = Search::new(Wanted::Between(Bound::Unbounded, Bound::Unbounded), column);
        search.possible.set(keys.into_inner());
        Predicate::Blind(Box::new(Self { column, searches: [search].into(), filters: None }))
    }

    pub fn add_cost(&self, cost: &mut RowCost) {
        cost.add(2 * self.searches.len(), 0);
    }

    /// Prunes the blocks of a zone, each of which is a bit of `own`. They must have none but the user's rows.
    pub fn may_hold(&self, zone: usize, own: u32) -> u32 {
        self.searches.iter().fold(0, |found, search| {
            let mut left = own & !found;
            if let Some((filters, value)) = self.filters.zip(search.fingerprint) {
                left &= filters.blocks_with(value, zone);
            }
            if left == u32::MAX && !search.may_lie_between(self.column, self.column.zone_bounds(zone)) {
                return found;
            }
            found
                | passing_bits(left, |i| search.may_lie_between(self.column, self.column.block_bounds(zone * ZONE + i)))
        })
    }

    /// Removes the rows for which it does not hold. They must all be the user's.
    pub fn narrow(&self, picked: &mut [Picked]) -> Result<()> {
        let mut outcome = Ok(());
        stream(
            self.column,
            picked,
            |_| true,
            #[inline(always)]
            |block, rows| {
                let block = self.column.block(block);
                let key_of = |row| block.get(row).unwrap_or(0);
                if let Err(error) = self.keep(rows, |keys| block.between_blindly(&keys), key_of) {
                    outcome = Err(error);
                }
            },
        );
        outcome
    }

    /// As [`Self::narrow`], for some positions of a batch.
    pub fn narrow_batch(&self, batch: &Batch, positions: &mut Mask) -> Result<()> {
        let keys = batch.cached_keys(self.column);
        *positions &= &batch.valid(self.column);
        let between = |wanted: RangeInclusive<i64>| {
            let (low, high) = wanted.into_inner();
            vectorized(
                #[inline(always)]
                || Mask::of(&keys, |key| (low <= key) & (key <= high)),
            )
        };
        self.keep(positions, between, |position| keys[position])
    }

    #[inline(always)]
    fn keep(
        &self,
        rows: &mut Mask,
        between: impl Fn(RangeInclusive<i64>) -> Mask,
        key_of: impl Fn(usize) -> i64,
    ) -> Result<()> {
        let mut found = Mask::NONE;
        for search in &self.searches {
            found |= &search.among(self.column, rows, &between, &key_of)?;
        }
        *rows = found;
        Ok(())
    }
}

//! Finds each row's id in one key column of the partial, hashing each of a section's values at most once.

use super::{computed_key::ComputedKey, lookup_key::LookupKey, vocabulary::Numbering};
use crate::{
    error::Result,
    partial::dictionary::{Dictionary, UNKNOWN},
    select::{
        Columns,
        batch::Batch,
        bound_expr::BoundExpr,
        cost::RowCost,
        slots::{SLOTS_PER_ROW, Slots, look_up_or_find},
    },
    vector::Vector,
};
use baton_types::scan::Expr;

/// The worst-case time and memory of one key in one row, apart from its text. That is a row that starts a new group, in
/// large tables.
const KEY_NANOS: usize = 15;
const KEY_BYTES: usize = 48;
/// With a vocabulary, a table of ids saves only one lookup for each row. So it is built only after this many rows for
/// each slot.
const NUMBERED_ROWS_PER_SLOT: usize = 4;

/// One key of a group-by, bound to an input.
pub(super) enum Key<'a> {
    Stored(StoredKey<'a>),
    Computed(ComputedKey<'a>),
    Lookup(LookupKey<'a>),
}

/// A key that is a column or a time bucket.
pub(super) struct StoredKey<'a> {
    bound_expr: BoundExpr<'a>,
    slots: Option<(Slots<'a>, usize)>,
    /// Each slot's id. The table stays empty until enough rows have come to make it worthwhile.
    ids: Vec<u32>,
    has_room_for_ids: bool,
    rows_seen: usize,
}

#[derive(Default)]
pub(super) struct KeyScratch {
    slots: Vec<u32>,
    pub values: Vector,
}

impl<'a> Key<'a> {
    pub fn bind(expr: &'a Expr, columns: Columns<'a>) -> Result<Self> {
        match expr {
            Expr::Column(_) | Expr::TimeFloor(_) => StoredKey::bind(expr, columns).map(Self::Stored),
            Expr::Lookup(lookup) => LookupKey::bind(lookup, columns).map(Self::Lookup),
            _ => ComputedKey::bind(expr, columns).map(Self::Computed),
        }
    }

    /// The key's expression, if it is a column or a time bucket.
    pub fn stored(&self) -> Option<&BoundExpr<'a>> {
        if let Self::Stored(key) = self { Some(&key.bound_expr) } else { None }
    }

    pub fn longest(&self) -> usize {
        match self {
            Self::Stored(key) => key.bound_expr.longest(),
            Self::Computed(key) => key.longest(),
            Self::Lookup(key) => key.longest(),
        }
    }

    /// Drops the cached ids, which are invalid once the partial's dictionary has been emptied.
    pub fn forget_ids(&mut self) {
        match self {
            Self::Stored(key) => key.ids.fill(UNKNOWN),
            Self::Computed(key) => key.forget_ids(),
            Self::Lookup(key) => key.forget_ids(),
        }
    }

    /// Adds the most that one row can cost.
    pub fn add_cost(&mut self, cost: &mut RowCost) {
        cost.add(KEY_NANOS, KEY_BYTES);
        cost.add_text(self.longest());
        match self {
            Self::Stored(StoredKey { slots: Some((_, count)), has_room_for_ids, bound_expr, .. }) => {
                *has_room_for_ids = cost.grant_table(*count * size_of::<u32>());
                if let BoundExpr::Column(column) = bound_expr {
                    cost.add(column.dictionary().decoding_nanos(), 0);
                }
            }
            Self::Stored(key) => key.bound_expr.add_cost(cost),
            Self::Computed(key) => key.add_cost(cost),
            Self::Lookup(key) => key.add_cost(cost),
        }
    }

    /// Replaces `ids` with each row's id in `dictionary`. Only values that some row has enter the dictionary. If the
    /// key has a `numbering`, which only a column can have, their vocabulary numbers enter in their place.
    pub fn ids(
        &mut self,
        batch: &Batch,
        (dictionary, numbering): (&mut Dictionary, Option<&mut Numbering>),
        scratch: &mut KeyScratch,
        ids: &mut Vec<u32>,
    ) -> Result<()> {
        match self {
            Self::Stored(key) => key.ids(batch, (dictionary, numbering), scratch, ids),
            Self::Computed(key) => key.ids(batch, dictionary, scratch, ids),
            Self::Lookup(key) => key.ids(batch, dictionary, scratch, ids),
        }
    }
}

impl<'a> StoredKey<'a> {
    fn bind(expr: &'a Expr, columns: Columns<'a>) -> Result<Self> {
        let bound_expr = BoundExpr::bind(expr, columns)?;
        Ok(Self { slots: Slots::of(&bound_expr), bound_expr, ids: Vec::new(), has_room_for_ids: true, rows_seen: 0 })
    }

    fn ids(
        &mut self,
        batch: &Batch,
        (dictionary, mut numbering): (&mut Dictionary, Option<&mut Numbering>),
        scratch: &mut KeyScratch,
        ids: &mut Vec<u32>,
    ) -> Result<()> {
        self.rows_seen += batch.len();
        let KeyScratch { slots: wanted, values } = scratch;
        let Some((slots, count)) = &self.slots else {
            self.bound_expr.eval(batch, values)?;
            match numbering {
                Some(numbering) => numbering.ids_of_values(values, dictionary, ids),
                None => dictionary.intern(values, ids),
            }
            return Ok(());
        };
        slots.read(batch, values, wanted);
        let rows_needed = if numbering.is_some() { count * NUMBERED_ROWS_PER_SLOT } else { count / SLOTS_PER_ROW };
        let has_table = self.rows_seen >= rows_needed && self.has_room_for_ids;
        let mut find = |wanted: &[u32], ids: &mut Vec<u32>| match (&mut numbering, slots) {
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
        look_up_or_find(&mut self.ids, wanted, ids, |new, ids| {
            find(new.slots, ids);
            Ok(())
        })
    }
}

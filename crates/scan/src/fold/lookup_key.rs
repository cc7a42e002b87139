//! Finds each row's id for a key that is looked up. A string is looked up once for each code of its dictionary.

use super::key::KeyScratch;
use crate::{
    LookupTable, ScanError,
    error::Result,
    partial::dictionary::{Dictionary, UNKNOWN},
    select::{
        Columns,
        batch::Batch,
        bound_expr::BoundExpr,
        cost::RowCost,
        memo::{Inputs, Memo},
        slots::{SLOTS_PER_ROW, look_up_or_find},
    },
};
use baton_types::{ColumnType, scan::Lookup};
use std::sync::Arc;

/// The worst-case time to look one key up, apart from its text: a few cache misses, which overlap.
const LOOKUP_NANOS: usize = 30;

pub(super) struct LookupKey<'a> {
    table: Arc<LookupTable>,
    key: BoundExpr<'a>,
    /// The id for each value of the key's input, if that has few and the table would have to hash them.
    memo: Option<Box<Memo<'a>>>,
    /// Each class's id. It stays empty until enough keys have come to make it worthwhile.
    ids: Vec<u32>,
    has_room_for_ids: bool,
    keys_seen: usize,
    classes: Vec<u32>,
}

impl<'a> LookupKey<'a> {
    pub fn bind(Lookup { table, key }: &'a Lookup, columns: Columns<'a>) -> Result<Self> {
        let fits = |table: &Arc<LookupTable>| table.representatives().is_text == (key.kind() == ColumnType::String);
        let table = LookupTable::find(*table).filter(fits);
        let table = table.ok_or_else(|| ScanError::Internal("a scan's look-up table is not held".into()))?;
        Ok(Self {
            memo: if table.hashes_keys() { Memo::of(Inputs::of([key]), columns)? } else { None },
            table,
            key: BoundExpr::bind(key, columns)?,
            ids: Vec::new(),
            has_room_for_ids: false,
            keys_seen: 0,
            classes: Vec::new(),
        })
    }

    pub fn longest(&self) -> usize {
        self.table.longest()
    }

    pub fn forget_ids(&mut self) {
        self.memo.iter_mut().for_each(|memo| memo.forget());
        self.ids.fill(UNKNOWN);
    }

    pub fn add_cost(&mut self, cost: &mut RowCost) {
        cost.add(LOOKUP_NANOS, size_of::<u32>());
        self.has_room_for_ids = cost.grant_table(self.table.representatives().len() * size_of::<u32>());
        match &mut self.memo {
            Some(memo) => memo.add_cost(0, cost, |cost| self.key.add_cost(cost)),
            None => self.key.add_cost(cost),
        }
    }

    /// As [`super::key::Key::ids`].
    pub fn ids(
        &mut self,
        batch: &Batch,
        dictionary: &mut Dictionary,
        scratch: &mut KeyScratch,
        ids: &mut Vec<u32>,
    ) -> Result<()> {
        let representatives = self.table.representatives();
        Memo::look_up_or_compute(&mut self.memo, batch, ids, |rows, ids| {
            self.key.eval(rows, &mut scratch.values)?;
            self.table.classes_of(&scratch.values, &mut self.classes);
            let mut find = |classes: &[u32], ids: &mut Vec<u32>| {
                dictionary.intern_cells(classes.len(), |row| representatives.get(classes[row] as usize), ids);
                Ok(())
            };
            self.keys_seen += rows.len();
            if !self.has_room_for_ids || self.keys_seen < representatives.len() / SLOTS_PER_ROW {
                return find(&self.classes, ids);
            }
            self.ids.resize(representatives.len(), UNKNOWN);
            look_up_or_find(&mut self.ids, &self.classes, ids, |new, ids| find(new.slots, ids))
        })
    }
}

//! Finds each row's id for a key that is looked up. A string is looked up once for each code of its dictionary,
//! and later scans remember its class.

use super::{key::KeyScratch, tables::CodeHashes};
use crate::{
    LookupTable, ScanError,
    error::Result,
    partial::dictionary::{Dictionary, UNKNOWN},
    select::{
        Columns,
        batch::{Batch, values_of_keys},
        bound_expr::BoundExpr,
        cost::RowCost,
        memo::{Inputs, Memo},
        slots::{SLOTS_PER_ROW, look_up_or_find},
    },
    vector::Vector,
};
use baton_segment::{Column, prefetch};
use baton_types::{ColumnType, scan::Lookup};
use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

/// The worst-case time to look one key up, apart from its text: a few cache misses, which overlap.
const LOOKUP_NANOS: usize = 30;
/// A smaller dictionary is soon looked up again, and mostly that of a file which does not last.
const MIN_SHARED_CODES: usize = 1 << 12;

pub(super) struct LookupKey<'a> {
    table: Arc<LookupTable>,
    key: BoundExpr<'a>,
    /// The id for each value of the key's input, if that has few and the table would have to hash them.
    memo: Option<Box<Memo<'a>>>,
    /// The key's column, if scans may share a table of its codes' classes, and the same with that table.
    large_dictionary: Option<&'a Column>,
    shared: Option<(&'a Column, Arc<[AtomicU32]>)>,
    rows_seen: usize,
    /// Each class's id. It stays empty until enough rows have come to make it worthwhile.
    ids: Vec<u32>,
    has_room_for_ids: bool,
    classes: Vec<u32>,
}

impl<'a> LookupKey<'a> {
    pub fn bind(Lookup { table, key }: &'a Lookup, columns: Columns<'a>) -> Result<Self> {
        let fits = |table: &Arc<LookupTable>| table.representatives().is_text == (key.kind() == ColumnType::String);
        let table = LookupTable::find(*table).filter(fits);
        let table = table.ok_or_else(|| ScanError::Internal("a scan's look-up table is not held".into()))?;
        let bound = BoundExpr::bind(key, columns)?;
        // Under a row filter, the entries that a shared table has would tell of other users' rows.
        let large_dictionary = match (&bound, columns) {
            (BoundExpr::Column(column), Columns::Section(_)) => Some(*column),
            _ => None,
        };
        Ok(Self {
            large_dictionary: large_dictionary.filter(|column| column.dictionary().len() >= MIN_SHARED_CODES),
            shared: None,
            memo: if table.hashes_keys() { Memo::of(Inputs::of([key]), columns)? } else { None },
            table,
            key: bound,
            ids: Vec::new(),
            has_room_for_ids: false,
            rows_seen: 0,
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

    /// Counts the rows of the next batch, and turns to the table that scans share once there is one.
    pub fn expect_rows(&mut self, rows: usize, tables: &CodeHashes) {
        self.rows_seen += rows;
        if let (Some(column), None) = (self.large_dictionary, &self.shared)
            && let is_worthwhile = column.dictionary().len() <= self.rows_seen * SLOTS_PER_ROW
            && let Some(classes) = tables.classes_for(self.table.id(), column, is_worthwhile)
        {
            (self.shared, self.memo) = (Some((column, classes)), None);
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
            if let Some((column, known)) = &self.shared {
                rows.codes(column, 0, &mut self.classes);
                replace_codes(&mut self.classes, column, known, &self.table, &mut scratch.values);
            } else {
                self.key.eval(rows, &mut scratch.values)?;
                self.table.classes_of(&scratch.values, &mut self.classes);
            }
            let mut find = |classes: &[u32], ids: &mut Vec<u32>| {
                dictionary.intern_cells(classes.len(), |row| representatives.get(classes[row] as usize), ids);
                Ok(())
            };
            if !self.has_room_for_ids || self.rows_seen < representatives.len() / SLOTS_PER_ROW {
                return find(&self.classes, ids);
            }
            self.ids.resize(representatives.len(), UNKNOWN);
            look_up_or_find(&mut self.ids, &self.classes, ids, |new, ids| find(new.slots, ids))
        })
    }
}

/// Replaces each of a column's `codes` with its class. `known` has each code's class plus 1, or 0 until a scan has met it.
fn replace_codes(codes: &mut [u32], column: &Column, known: &[AtomicU32], table: &LookupTable, strings: &mut Vector) {
    codes.iter().for_each(|&code| prefetch(known, code as usize));
    let mut new: Vec<_> = codes.iter().copied().filter(|&code| known[code as usize].load(Relaxed) == 0).collect();
    if !new.is_empty() {
        new.dedup();
        let mut classes = Vec::new();
        values_of_keys(column, new.iter().map(|&code| code.into()), strings);
        table.classes_of(strings, &mut classes);
        new.iter().zip(classes).for_each(|(&code, class)| known[code as usize].store(class + 1, Relaxed));
    }
    codes.iter_mut().for_each(|code| *code = known[*code as usize].load(Relaxed) - 1);
}

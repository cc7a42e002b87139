//! Caches of lookup tables that have an entry for each code of a column. A table is kept from scan to scan, for as long
//! as its column is open.

use crate::{key_hash::hash_of_each_code, select::LineChecksums};
use baton_segment::Column;
use baton_types::scan::LookupId;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicU16, AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
};

/// Tables of closed columns are swept out whenever the number of tables is a multiple of this.
const FORGET_EVERY: usize = 16;

/// A table for each open column. The key is [`Column::serial`] and not the file, so that what was read from a damaged
/// copy is never applied to the next copy. A table of classes is of one look-up table too.
#[derive(Default)]
pub(crate) struct CodeTables<T> {
    tables: Mutex<BTreeMap<TableKey, Table<T>>>,
    bytes: AtomicUsize,
}

type TableKey = (u64, Option<LookupId>);

struct Table<T> {
    column: Weak<u64>,
    entries: Arc<[T]>,
}

impl<T> CodeTables<T> {
    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    pub fn get(&self, column: &Column) -> Option<Arc<[T]>> {
        self.get_of(None, column)
    }

    fn get_of(&self, lookup: Option<LookupId>, column: &Column) -> Option<Arc<[T]>> {
        self.tables.lock().get(&(column.serial(), lookup)).map(|table| table.entries.clone())
    }

    pub fn get_or_make(&self, column: &Column, make: impl FnOnce() -> Arc<[T]>) -> Arc<[T]> {
        self.get_or_make_of(None, column, make)
    }

    fn get_or_make_of(&self, lookup: Option<LookupId>, column: &Column, make: impl FnOnce() -> Arc<[T]>) -> Arc<[T]> {
        if let Some(known) = self.get_of(lookup, column) {
            return known;
        }
        let entries = make();
        let mut tables = self.tables.lock();
        // Sweep only now and then, so that the cost for each table is small.
        if tables.len().is_multiple_of(FORGET_EVERY) {
            for (_, gone) in tables.extract_if(.., |_, table| table.column.strong_count() == 0) {
                self.bytes.fetch_sub(size_of_val(&*gone.entries), Relaxed);
            }
        }
        let table = tables.entry((column.serial(), lookup)).or_insert_with(|| {
            self.bytes.fetch_add(size_of_val(&*entries), Relaxed);
            Table { column: column.watch(), entries }
        });
        table.entries.clone()
    }
}

/// The hashes of the strings that codes stand for.
#[derive(Default)]
pub(crate) struct CodeHashes {
    /// The hashes that sieves and partitions use. Each table starts at its column's least code.
    pub of_keys: CodeTables<u32>,
    /// The entries that sketches of distinct values use, and classes plus 1. They are 0 until a scan meets their code.
    pub entries: CodeTables<AtomicU32>,
    lengths: CodeTables<AtomicU16>,
    /// These have an entry for each line of a column, and not for each code.
    line_checksums: CodeTables<AtomicU32>,
    /// Once the tables take this many bytes, no further table of `entries` is cached.
    budget: usize,
}

impl CodeHashes {
    pub fn within(budget: usize) -> Self {
        Self { budget, ..Self::default() }
    }

    pub fn bytes(&self) -> usize {
        self.of_keys.bytes() + self.entries.bytes() + self.lengths.bytes() + self.line_checksums.bytes()
    }

    /// The hashes of a column's strings, if they are known or so many `groups` make them worth keeping.
    pub fn for_partitions(&self, column: &Column, groups: usize) -> Option<Arc<[u32]>> {
        /// Without the table, each group's string is spelled twice. Later scans gain too.
        const STRINGS_PER_GROUP: usize = 16;
        match column.dictionary().len() <= groups * STRINGS_PER_GROUP && self.bytes() < self.budget {
            true => Some(self.of_keys.get_or_make(column, || hash_of_each_code(column))),
            false => self.of_keys.get(column),
        }
    }

    /// The table of the codes' classes that scans share. If there is none, it is made if that `is_worthwhile` and there is room.
    pub fn classes_for(&self, lookup: LookupId, column: &Column, is_worthwhile: bool) -> Option<Arc<[AtomicU32]>> {
        let make = || (0..=column.max()).map(|_| AtomicU32::new(0)).collect();
        match is_worthwhile && self.bytes() < self.budget {
            true => Some(self.entries.get_or_make_of(Some(lookup), column, make)),
            false => self.entries.get_of(Some(lookup), column),
        }
    }

    /// The table of [`Lengths`](super::lengths::Lengths). If there is none and one `is_worthwhile`, it is made, and shared if there is room.
    pub fn lengths_for(&self, column: &Column, is_worthwhile: bool) -> Option<Arc<[AtomicU16]>> {
        let make = || (0..=column.max()).map(|_| AtomicU16::new(0)).collect();
        match is_worthwhile && self.bytes() < self.budget {
            true => Some(self.lengths.get_or_make(column, make)),
            false => self.lengths.get(column).or_else(|| is_worthwhile.then(make)),
        }
    }

    /// The table that scans share, or else one for the caller alone.
    pub fn entries_for(&self, column: &Column) -> Arc<[AtomicU32]> {
        self.cached_entries_for(column).unwrap_or_else(|| no_entries(column))
    }

    /// The table that scans share, if there is one or room for it.
    pub fn cached_entries_for(&self, column: &Column) -> Option<Arc<[AtomicU32]>> {
        match self.bytes() < self.budget {
            true => Some(self.entries.get_or_make(column, || no_entries(column))),
            false => self.entries.get(column),
        }
    }
}

impl LineChecksums for CodeHashes {
    fn of(&self, column: &Column, is_worthwhile: bool) -> Option<Arc<[AtomicU32]>> {
        let make = || (0..column.lines()).map(|_| AtomicU32::new(0)).collect();
        // They leave room for the other tables, which save more time for their size.
        match is_worthwhile && self.bytes() < self.budget / 2 {
            true => Some(self.line_checksums.get_or_make(column, make)),
            false => self.line_checksums.get(column),
        }
    }
}

fn no_entries(column: &Column) -> Arc<[AtomicU32]> {
    (0..=column.max()).map(|_| AtomicU32::new(0)).collect()
}

//! Something for each code of a column, kept from scan to scan for as long as the column is open.

use baton_segment::Column;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
};

const FORGET_EVERY: usize = 16;

/// By [`Column::serial`] rather than by file, so that what was read from a copy that went bad is not believed of the
/// next copy.
#[derive(Default)]
pub(crate) struct CodeTables<T> {
    tables: Mutex<BTreeMap<u64, Table<T>>>,
    bytes: AtomicUsize,
}

struct Table<T> {
    column: Weak<u64>,
    entries: Arc<[T]>,
}

impl<T> CodeTables<T> {
    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    pub fn get(&self, column: &Column) -> Option<Arc<[T]>> {
        self.tables.lock().get(&column.serial()).map(|table| table.entries.clone())
    }

    pub fn get_or_make(&self, column: &Column, make: impl FnOnce() -> Arc<[T]>) -> Arc<[T]> {
        if let Some(known) = self.get(column) {
            return known;
        }
        let (entries, mut tables) = (make(), self.tables.lock());
        // Now and then, so that it costs little for each table, forget the files that have gone.
        if tables.len().is_multiple_of(FORGET_EVERY) {
            for (_, gone) in tables.extract_if(.., |_, table| table.column.strong_count() == 0) {
                self.bytes.fetch_sub(size_of_val(&*gone.entries), Relaxed);
            }
        }
        let table = tables.entry(column.serial()).or_insert_with(|| {
            self.bytes.fetch_add(size_of_val(&*entries), Relaxed);
            Table { column: column.watch(), entries }
        });
        table.entries.clone()
    }
}

/// The hashes of the strings that codes stand for.
#[derive(Default)]
pub(crate) struct CodeHashes {
    /// For a sieve, from the least code that the column has.
    pub for_sieves: CodeTables<u32>,
    /// For sketches of distinct values. They are filled in as scans meet the codes, and are 0 until then.
    pub entries: CodeTables<AtomicU32>,
    /// With more bytes than this, it keeps no further table of entries.
    budget: usize,
}

impl CodeHashes {
    pub fn within(budget: usize) -> Self {
        Self { budget, ..Self::default() }
    }

    pub fn bytes(&self) -> usize {
        self.for_sieves.bytes() + self.entries.bytes()
    }

    /// The table that scans share, or else one for the caller alone.
    pub fn entries_for(&self, column: &Column) -> Arc<[AtomicU32]> {
        let make = || (0..=column.max()).map(|_| AtomicU32::new(0)).collect();
        if self.bytes() < self.budget {
            self.entries.get_or_make(column, make)
        } else {
            self.entries.get(column).unwrap_or_else(make)
        }
    }
}

//! Something for each code of a column, kept from scan to scan for as long as the column is open.

use baton_segment::Column;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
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

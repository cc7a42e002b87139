//! Says which bytes of a mapped section a reader will need, so that they can be [fetched](crate::Missing) beforehand.

use super::Section;
use crate::{Generation, disk, format::ColumnEntry};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// When a section, and each of its columns, was last found to be wholly in memory.
pub(super) struct Residence {
    section: AtomicU32,
    columns: Box<[AtomicU32]>,
}

impl Residence {
    pub fn new(columns: usize) -> Self {
        Self { section: AtomicU32::new(0), columns: (0..columns).map(|_| AtomicU32::new(0)).collect() }
    }
}

impl Section {
    /// Whether it is not mapped, or was found to be wholly in memory in this generation.
    #[inline]
    pub fn seems_in_memory(&self, now: Generation) -> bool {
        self.residence.as_ref().is_none_or(|it| it.section.load(Relaxed) == now.0)
    }

    /// Likewise for one column.
    pub fn column_seems_in_memory(&self, name: &str, now: Generation) -> bool {
        let seen = self.residence.as_ref().zip(self.position(name)).map(|(it, column)| &it.columns[column]);
        seen.is_none_or(|seen| seen.load(Relaxed) == now.0)
    }

    /// Asks the kernel whether these columns are wholly in memory, and if they are, whether the others are too.
    pub fn find_in_memory<'n>(&self, names: impl Iterator<Item = &'n str>, now: Generation) -> bool {
        let Some(residence) = &self.residence else { return true };
        let find = |column: usize| {
            let (seen, entry) = (&residence.columns[column], &self.entry.columns[column]);
            let is_in_memory = |extent| self.body.unchecked(extent).is_ok_and(|bytes| disk::is_in_memory(&bytes));
            if seen.load(Relaxed) != now.0 && entry.extents().all(is_in_memory) {
                seen.store(now.0, Relaxed);
            }
            seen.load(Relaxed) == now.0
        };
        let are_found = names.filter_map(|name| self.position(name)).all(find);
        if are_found && (0..residence.columns.len()).all(find) {
            residence.section.store(now.0, Relaxed);
        }
        are_found
    }

    /// The names of all its columns, path columns included.
    pub fn stored_names(&self) -> impl Iterator<Item = &str> {
        self.entry.columns.iter().map(|column| column.name.as_str())
    }

    fn stored(&self, name: &str, extent: impl Fn(&ColumnEntry) -> Option<crate::Extent>) -> &[u8] {
        let extent = self.position(name).and_then(|column| extent(&self.entry.columns[column]));
        let place = extent.map(|it| it.at as usize..it.at.saturating_add(it.bytes) as usize);
        place.and_then(|place| self.body.bytes.get(place)).unwrap_or_default()
    }

    /// The bytes of a column's head, which any use of the column reads. They have not been checked.
    pub fn head_bytes(&self, name: &str) -> &[u8] {
        self.stored(name, |column| Some(column.head(self.blocks())))
    }

    /// The bytes of a column's dictionary, all of which opening the column reads. They have not been checked.
    pub fn dictionary_bytes(&self, name: &str) -> &[u8] {
        self.stored(name, |column| column.dictionary)
    }
}

//! The fields that a partition's records have had, and that no column takes. They are kept only in memory, since names may be data.

use baton_decode::{MAX_UNREAD_NAMES, OTHER_UNREAD_NAMES, Shaper};
use baton_types::{TableSpec, shaping::Decoding};
use std::{collections::BTreeMap, sync::Arc};

#[derive(Default)]
pub struct UnreadFields {
    /// The definition that left them unread.
    spec: Option<Arc<TableSpec>>,
    counts: BTreeMap<String, u64>,
}

impl UnreadFields {
    fn are_of(&self, spec: &Arc<TableSpec>) -> bool {
        self.spec
            .as_ref()
            .is_some_and(|own| Arc::ptr_eq(own, spec) || own.columns == spec.columns && own.source == spec.source)
    }

    /// Adds those of the records that `shaper` has read by `spec`.
    pub fn add(&mut self, spec: &Arc<TableSpec>, shaper: &Shaper) {
        if !self.are_of(spec) {
            self.counts.clear();
        }
        self.spec = Some(spec.clone());
        for (name, count) in shaper.unread_fields() {
            let has_room = self.counts.len() <= MAX_UNREAD_NAMES || self.counts.contains_key(&name);
            *self.counts.entry(if has_room { name } else { OTHER_UNREAD_NAMES.into() }).or_default() += count;
        }
    }

    /// None, until the coordinators can decode them, and once the table's columns have changed.
    pub fn report(&self, spec: &Arc<TableSpec>) -> BTreeMap<String, u64> {
        if spec.decoding >= Decoding::V0_5 && self.are_of(spec) { self.counts.clone() } else { BTreeMap::new() }
    }
}

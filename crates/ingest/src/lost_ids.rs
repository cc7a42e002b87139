//! Works out which of the log's ids a lost file had, when the tail no longer says which rows were dropped.
//!
//! The rule of `dedupe` is applied again. Its verdicts depend on the records before the file's, so ever more of those are taken in,
//! until the result has the file's checksum. Nothing short of that is accepted. See journal/disasters.md.

use crate::dedupe::{gate, list::IdList};
use baton_catalog::IdFile;
use baton_types::{Millis, dedupe::EventId};
use std::collections::BTreeMap;

/// The ids of all rows at a lost file's offsets, and what is known of them from earlier records.
pub struct Candidates {
    all: IdList,
    /// For each of those ids, the times of its earlier records, the latest first.
    earlier: BTreeMap<EventId, Vec<Millis>>,
    within: Millis,
}

impl Candidates {
    pub fn new(all: IdList, within: Millis) -> Self {
        Self { earlier: all.iter().map(|(id, _)| (id, Vec::new())).collect(), all, within }
    }

    /// Takes in the ids of the records just before all those so far.
    pub fn add_earlier(&mut self, ids: &IdList) {
        for (id, time) in Vec::from_iter(ids.iter()).into_iter().rev() {
            if let Some(times) = self.earlier.get_mut(&id) {
                times.push(time);
            }
        }
    }

    /// The ids that a partition stores which begins with the earliest of those records.
    fn stored(&self) -> IdList {
        let admit = |stored: &mut Vec<Millis>, time: Millis| {
            let is_new = stored.iter().all(|it| it.abs_diff(time) > self.within as u64);
            stored.extend(is_new.then_some(time));
            is_new
        };
        let (mut stored_at, mut list) = (BTreeMap::new(), IdList::default());
        for (id, time) in self.all.iter() {
            let stored = stored_at.entry(id).or_insert_with(|| {
                let mut stored = Vec::new();
                self.earlier[&id].iter().rev().for_each(|time| _ = admit(&mut stored, *time));
                stored
            });
            if admit(stored, time) {
                list.push(id, time);
            }
        }
        list
    }

    /// The file's ids, if what has been taken in gives exactly those.
    pub fn matching(&self, file: &IdFile) -> Option<IdList> {
        Some(self.stored())
            .filter(|list| gate::encode(list).is_some_and(|(new, _)| new.file.checksum == file.file.checksum))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list(ids: &[(u64, Millis)]) -> IdList {
        let mut list = IdList::default();
        list.extend(ids.iter().map(|&(low, time)| (EventId { high: 0, low }, time)));
        list
    }

    #[test]
    fn only_a_stored_record_makes_a_later_one_a_repeat() {
        let mut candidates = Candidates::new(list(&[(1, 100), (2, 100), (2, 105), (2, 111)]), 10);
        let stored = |it: &Candidates| Vec::from_iter(it.stored().iter().map(|(id, time)| (id.low, time)));
        assert_eq!(stored(&candidates), [(1, 100), (2, 100), (2, 111)]);
        candidates.add_earlier(&list(&[(1, 95), (3, 95)]));
        assert_eq!(stored(&candidates), [(2, 100), (2, 111)]);
        candidates.add_earlier(&list(&[(1, 88)]));
        assert_eq!(stored(&candidates), [(1, 100), (2, 100), (2, 111)]);
    }
}

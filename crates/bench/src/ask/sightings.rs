//! What the tables held at some versions of the catalog, as probes saw it.
//!
//! An answer names its version, but not the revision of the labels, and under a row filter not its offsets. Both only grow,
//! so they lie between those of the nearest versions that a probe has seen.

use crate::ledger::Offsets;
use std::{collections::BTreeMap, ops::RangeInclusive};

#[derive(Default)]
pub struct Sightings {
    offsets: BTreeMap<u64, Box<[(usize, u64)]>>,
    revisions: BTreeMap<u64, u64>,
}

impl Sightings {
    pub fn add_offsets(&mut self, version: u64, offsets: &Offsets) {
        self.offsets.entry(version).or_insert_with(|| offsets.clone().into_iter().collect());
    }

    pub fn add_revision(&mut self, version: u64, revision: u64) {
        self.revisions.insert(version, revision);
    }

    pub fn newest_version(&self) -> u64 {
        *self.offsets.keys().next_back().max(self.revisions.keys().next_back()).unwrap_or(&0)
    }

    pub fn offsets_around(&self, version: u64) -> Option<[Offsets; 2]> {
        Some(around(&self.offsets, version)?.map(|offsets| offsets.iter().copied().collect()))
    }

    pub fn revisions_around(&self, version: u64) -> Option<RangeInclusive<u64>> {
        around(&self.revisions, version).map(|[before, after]| *before..=*after)
    }

    /// How often the labels were seen to change.
    pub fn changes(&self) -> u64 {
        let revisions = || self.revisions.values();
        revisions().max().zip(revisions().min()).map_or(0, |(last, first)| last - first)
    }
}

fn around<T>(seen: &BTreeMap<u64, T>, version: u64) -> Option<[&T; 2]> {
    Some([seen.range(..=version).next_back()?.1, seen.range(version..).next()?.1])
}

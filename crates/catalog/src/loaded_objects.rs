//! Which objects of buckets a table has loaded, so that no load appends one of them again.
//!
//! A load is *in force* until all the time of its rows has been replaced or dropped. Expiry alone does not end that, or a
//! folder that is loaded every day would begin to fail for its oldest objects. See docs/guides/lake.md.

use crate::{
    Load, Refusal, Table, Tombstone,
    commit::{Step, require},
};
use baton_types::{Intervals, LoadId, Version};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use std::{cmp::Ordering, collections::BTreeMap, sync::Arc};

/// About the memory that one object takes.
const OBJECT_BYTES: usize = 64;
/// The same for a load, without its objects.
const LOAD_BYTES: usize = 256;
/// A table forgets its expired loads once all its loads take this much, which is half of what they may.
const FORGET_EXPIRED_BYTES: usize = 32 << 20;
/// A load's time is kept as at most this many intervals.
const MAX_SPANS: usize = 64;

/// A hash of an object's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ObjectName(pub [u8; 16]);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ObjectTag {
    /// A hash of the object's ETag.
    pub etag: [u8; 8],
    /// A marker has no rows, so several loads may have it, as long as they agree on its ETag. An Iceberg table has one
    /// that changes when its files are rewritten.
    pub is_marker: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ObjectTags(#[serde(deserialize_with = "crate::codec::map")] pub OrdMap<ObjectName, ObjectTag>);

/// The objects of one finished load.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LoadedObjects {
    version: Version,
    /// The time of its rows. Tombstones may hide some.
    time: Intervals,
    /// In order of their names.
    objects: Arc<Vec<(ObjectName, ObjectTag)>>,
}

/// How an object compares with those of its name in the loads that are in force.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Loaded {
    Same,
    Changed,
}

impl LoadedObjects {
    fn shared_with(&self, asked: &ObjectTags) -> Vec<(ObjectName, ObjectTag)> {
        if self.objects.len() < asked.0.len() {
            return self.objects.iter().filter(|(name, _)| asked.0.contains_key(name)).copied().collect();
        }
        let find = |name| Some(self.objects[self.objects.binary_search_by_key(name, |it| it.0).ok()?]);
        asked.0.keys().filter_map(find).collect()
    }
}

impl Table {
    /// Those of the objects whose names are in a load that is in force.
    pub fn loaded_among(&self, asked: &ObjectTags) -> BTreeMap<ObjectName, Loaded> {
        let mut found = BTreeMap::new();
        for load in &self.loaded_objects {
            let shared = load.shared_with(asked);
            if shared.is_empty() || Tombstone::time_left(&load.time, load.version, &self.tombstones).is_empty() {
                continue;
            }
            for (name, tag) in shared {
                let verdict = if asked.0[&name] == tag { Loaded::Same } else { Loaded::Changed };
                // Rows that were loaded once stay loaded. Of a marker, only the latest state counts.
                if tag.is_marker || found.get(&name) != Some(&Loaded::Same) {
                    found.insert(name, verdict);
                }
            }
        }
        found
    }

    /// Refuses to finish a load that would append objects which another load has brought since this one began.
    pub(crate) fn require_new_objects(&self, load: &Load) -> Result<(), Refusal> {
        let is_shared = |(name, loaded)| loaded == Loaded::Same && load.objects.0[&name].is_marker;
        require!(
            load.replace.is_some() || self.loaded_among(&load.objects).into_iter().all(is_shared),
            Stale,
            "another load has loaded some of these objects meanwhile; run this one again to load the rest"
        );
        Ok(())
    }

    /// Refuses to undo a replacement if that would bring back the rows of objects that have been loaded again since.
    pub(crate) fn require_no_reloaded_objects(&self, replacement: Version) -> Result<(), Refusal> {
        let Some(undone) = self.tombstones.iter().find(|it| it.version == replacement) else { return Ok(()) };
        let others = || self.tombstones.iter().filter(|it| it.version != replacement);
        let time_of = |it: &LoadedObjects| {
            Tombstone::time_left(&it.time, it.version, others()).intersect(&undone.interval.into())
        };
        let loads = |order| {
            self.loaded_objects
                .iter()
                .filter(move |it| it.version.cmp(&replacement) == order && !time_of(it).is_empty())
        };
        let later = loads(Ordering::Greater).flat_map(|load| load.objects.iter().copied());
        let later = ObjectTags(later.filter(|(_, tag)| !tag.is_marker).collect());
        require!(
            loads(Ordering::Less).all(|load| load.shared_with(&later).is_empty()),
            Stale,
            "objects whose rows it replaced have been loaded again since, and would count twice; load the rows that you \
             want with --replace"
        );
        Ok(())
    }

    pub(crate) fn name_objects(&mut self, id: LoadId, objects: ObjectTags, step: &Step) -> Result<(), Refusal> {
        if self.object_bytes() > FORGET_EXPIRED_BYTES {
            let kept = self.kept();
            self.loaded_objects.retain(|load| load.time.overlaps(kept));
        }
        let load = self.open_load(id)?;
        load.at = step.at;
        load.objects.0.extend(objects.0);
        Ok(())
    }

    pub(crate) fn add_loaded_objects(&mut self, load: &Load, version: Version) {
        if !load.objects.0.is_empty() && !load.files.is_empty() {
            let time = Intervals::from_iter(load.files.values().flat_map(|file| file.spans.iter())).coarsen(MAX_SPANS);
            let objects = Arc::new(load.objects.0.clone().into_iter().collect());
            self.loaded_objects.push_back(LoadedObjects { version, time, objects });
        }
    }

    pub(crate) fn roll_back_loaded_objects(&mut self, replacement: Version) {
        self.loaded_objects.retain(|load| load.version != replacement);
    }

    /// Takes out the time that is hidden for good, which must happen before its tombstones go.
    pub(crate) fn tidy_loaded_objects(&mut self) {
        let is_total = |it: &&Arc<Tombstone>| !it.is_restorable() && it.filter.is_true();
        let total: Vec<_> = self.tombstones.iter().filter(is_total).cloned().collect();
        if !total.is_empty() {
            for load in self.loaded_objects.iter_mut() {
                load.time = Tombstone::time_left(&load.time, load.version, &total);
            }
            self.loaded_objects.retain(|load| !load.time.is_empty());
        }
    }

    /// About the memory of the objects of its finished and its open loads.
    pub(crate) fn object_bytes(&self) -> usize {
        let finished = self.loaded_objects.iter().map(|load| LOAD_BYTES + OBJECT_BYTES * load.objects.len());
        finished.chain(self.loads.values().map(|load| OBJECT_BYTES * load.objects.0.len())).sum()
    }
}

//! Which objects of buckets a table has loaded, so that no load appends one of them again.
//!
//! A load is *in force* until the table is emptied or replaced whole, or, without a key, until all the time of its rows has
//! been deleted. Expiry alone does not end that, or a folder that is loaded every day would begin to fail for its oldest
//! objects. See docs/guides/lake.md.

use crate::{
    Cause, Load, Refusal, Table, Tombstone,
    commit::{Step, require},
};
use baton_types::{
    Interval, Intervals, LoadId, RowMark, Version,
    format::{Since0_4_1, Since0_5},
    shaping::Decoding,
};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use std::{cmp::Ordering, collections::BTreeMap, sync::Arc};

/// About the memory that one object takes, without its folders.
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

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ObjectTag {
    /// A hash of the object's ETag.
    pub etag: [u8; 8],
    /// A marker has no rows, so several loads may have it, as long as they agree on its ETag. An Iceberg table has one
    /// that changes when its files are rewritten.
    pub is_marker: bool,
    /// Format 10's hash of the folders that its load listed. The mark beside it is not used.
    #[serde(with = "Since0_4_1")]
    pub first_row: Option<([u8; 4], RowMark)>,
    /// Hashes of the addresses of the folders that it lies in, from its bucket down.
    #[serde(with = "Since0_5")]
    pub folders: Box<[[u8; 8]]>,
    /// The load does not read it. It has left its folder, and the load's user has said that this does no harm.
    #[serde(with = "Since0_5")]
    pub has_gone: bool,
}

impl ObjectTag {
    fn is_same_version(&self, other: &Self) -> bool {
        (self.etag, self.is_marker) == (other.etag, other.is_marker)
    }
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
    /// The interval in which it has replaced the rows of its objects' earlier versions.
    #[serde(with = "Since0_4_1")]
    replaced: Option<Interval>,
    /// The objects of earlier loads that [have gone](ObjectTag::has_gone), and hold up no later load.
    #[serde(with = "Since0_5")]
    gone: Arc<Vec<ObjectName>>,
}

/// How an object compares with the latest of its name in the loads that are in force.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Loaded {
    Same,
    /// It is another version, or a replacement from an older snapshot of its Iceberg table has taken some of its rows.
    Changed,
}

/// What the loads so far say about one object.
struct Finding<'a> {
    verdict: Loaded,
    /// The time that may still have rows of it.
    time: Intervals,
    last_load: &'a LoadedObjects,
}

impl LoadedObjects {
    fn tag_of(&self, name: &ObjectName) -> Option<&ObjectTag> {
        Some(&self.objects[self.objects.binary_search_by_key(name, |it| it.0).ok()?].1)
    }

    fn shared_with(&self, asked: &ObjectTags) -> Vec<(ObjectName, &ObjectTag)> {
        if self.objects.len() < asked.0.len() {
            let shared = self.objects.iter().filter(|(name, _)| asked.0.contains_key(name));
            return shared.map(|(name, tag)| (*name, tag)).collect();
        }
        asked.0.keys().filter_map(|name| Some((*name, self.tag_of(name)?))).collect()
    }
}

impl Table {
    /// Whether objects may be loaded again once this tombstone covers their time. The objects of a corrected interval may
    /// not, since their rows would stand beside the corrections. With a key, they would win over newer rows of another time.
    fn frees_objects(&self, tombstone: &Tombstone) -> bool {
        let is_replacement = matches!(tombstone.cause, Cause::Restorable { .. } | Cause::Replaced);
        tombstone.interval == Interval::ALL || !(is_replacement || self.spec.has_key())
    }

    /// Whether nodes of 0.4.0 may still replay the table's commits. The catalog gives each table its format's decoding.
    fn forgets_as_0_4_0(&self) -> bool {
        self.spec.decoding < Decoding::V0_4_1
    }

    /// The time of a load's rows that keeps it in force.
    fn time_in_force(&self, load: &LoadedObjects) -> Intervals {
        Tombstone::time_left(&load.time, load.version, self.tombstones.iter().filter(|it| self.frees_objects(it)))
    }

    /// The objects that `is_missing` picks among those of the loads in force, each with the time of its load. Left out are those
    /// whose going a later load has accepted, and those whose rows have expired, which no load could bring back.
    pub fn gone_objects(&self, is_missing: impl Fn(&ObjectName, &ObjectTag) -> bool) -> BTreeMap<ObjectName, Interval> {
        let mut gone = BTreeMap::new();
        for load in &self.loaded_objects {
            load.gone.iter().for_each(|name| _ = gone.remove(name));
            let missing = Vec::from_iter(load.objects.iter().filter(|(name, tag)| is_missing(name, tag)));
            let time = if missing.is_empty() { continue } else { self.time_in_force(load) };
            if time.overlaps(if self.spec.has_key() { Interval::ALL } else { self.kept() }) {
                gone.extend(missing.into_iter().map(|(name, _)| (*name, time.hull())));
            }
        }
        gone
    }

    /// Those of the objects whose names are in a load that is in force, in time that no later version of them has replaced.
    pub fn loaded_among(&self, asked: &ObjectTags) -> BTreeMap<ObjectName, Loaded> {
        let mut found = BTreeMap::new();
        for load in &self.loaded_objects {
            Self::withdraw_files_left_out_of(load, asked, &mut found);
            let shared = load.shared_with(asked);
            if shared.is_empty() {
                continue;
            }
            let (own, replaced) = (self.time_in_force(load), Intervals::from_iter(load.replaced));
            for (name, tag) in shared {
                let first = Finding { verdict: Loaded::Same, time: Intervals::default(), last_load: load };
                let Finding { verdict, time, last_load } = found.entry(name).or_insert(first);
                *last_load = load;
                *time = time.subtract(&replaced).union(&own).coarsen(MAX_SPANS);
                if !own.is_empty() {
                    *verdict = if asked.0[&name].is_same_version(tag) { Loaded::Same } else { Loaded::Changed };
                }
            }
        }
        found.into_iter().filter(|(_, it)| !it.time.is_empty()).map(|(name, it)| (name, it.verdict)).collect()
    }

    /// A replacement from an Iceberg table is no correction of the files that its snapshot lacks, and a later snapshot must bring
    /// their rows back. That takes another replacement if some of the rows may be left.
    fn withdraw_files_left_out_of(load: &LoadedObjects, asked: &ObjectTags, found: &mut BTreeMap<ObjectName, Finding>) {
        let Some(replaced) = load.replaced else { return };
        let markers = Vec::from_iter(load.objects.iter().filter(|(_, tag)| tag.is_marker).map(|(name, _)| name));
        for (name, Finding { verdict, time, last_load }) in found {
            let is_left_out = !asked.0[name].is_marker && load.tag_of(name).is_none();
            if is_left_out && time.overlaps(replaced) && markers.iter().any(|it| last_load.tag_of(it).is_some()) {
                (*verdict, *time) = (Loaded::Changed, time.subtract(&replaced.into()));
            }
        }
    }

    /// Refuses to finish a load that would append objects which another load has brought since this one began.
    pub(crate) fn require_new_objects(&self, load: &Load) -> Result<(), Refusal> {
        let is_shared = |(name, loaded)| {
            let tag: &ObjectTag = &load.objects.0[&name];
            tag.has_gone || loaded == Loaded::Same && tag.is_marker
        };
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
        let later = loads(Ordering::Greater).flat_map(|load| load.objects.iter().cloned());
        let later = ObjectTags(later.filter(|(_, tag)| !tag.is_marker).collect());
        require!(
            loads(Ordering::Less).all(|load| load.shared_with(&later).is_empty()),
            Stale,
            "objects whose rows it replaced have been loaded again since, and would count twice; load the rows that you \
             want with --replace"
        );
        // A later load was checked against the replacement's markers, and would go on vouching for the rows that come back.
        let later = self.loaded_objects.iter().filter(|it| it.version > replacement).flat_map(|it| it.objects.iter());
        let markers = ObjectTags(later.filter(|(_, tag)| tag.is_marker).cloned().collect());
        require!(
            loads(Ordering::Less)
                .flat_map(|load| load.shared_with(&markers))
                .all(|(name, tag)| markers.0[&name].is_same_version(tag)),
            Stale,
            "appends to an Iceberg table have been loaded on top of it, and do not fit the rows that it replaced; load the \
             snapshot that you want with --replace"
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
        let mut time = Intervals::from_iter(load.files.values().flat_map(|file| file.spans.iter())).coarsen(MAX_SPANS);
        // The earlier versions of its objects stay in force, so a replacement must outrank them even if it has no rows.
        if let Some(interval) =
            load.replace.filter(|it| time.is_empty() && *it != Interval::ALL && !self.forgets_as_0_4_0())
        {
            time = interval.into();
        }
        if !load.objects.0.is_empty() && !time.is_empty() {
            let (gone, objects): (Vec<_>, Vec<_>) = load.objects.0.clone().into_iter().partition(|it| it.1.has_gone);
            let (gone, objects) = (Arc::new(gone.into_iter().map(|it| it.0).collect()), Arc::new(objects));
            let replaced = load.replace.filter(|it| *it != Interval::ALL && !self.forgets_as_0_4_0());
            self.loaded_objects.push_back(LoadedObjects { version, time, objects, replaced, gone });
        }
    }

    pub(crate) fn roll_back_loaded_objects(&mut self, replacement: Version) {
        self.loaded_objects.retain(|load| load.version != replacement);
    }

    /// Takes out the time that is hidden for good, which must happen before its tombstones go.
    pub(crate) fn tidy_loaded_objects(&mut self) {
        let is_total = |it: &&Arc<Tombstone>| {
            !it.is_restorable() && it.filter.is_true() && (self.frees_objects(it) || self.forgets_as_0_4_0())
        };
        let total: Vec<_> = self.tombstones.iter().filter(is_total).cloned().collect();
        if !total.is_empty() {
            for load in self.loaded_objects.iter_mut() {
                load.time = Tombstone::time_left(&load.time, load.version, &total);
            }
            // A replacement that has lost its own time still says which time its objects' earlier versions have lost.
            let mut earlier = Intervals::default();
            self.loaded_objects.retain(|load| {
                earlier = earlier.union(&load.time).coarsen(MAX_SPANS);
                !load.time.is_empty() || load.replaced.is_some_and(|it| earlier.overlaps(it))
            });
        }
    }

    /// Drops the hashes of rows that 0.4.1 kept, since they could confirm a guess at an erased value.
    pub(crate) fn forget_row_marks(&mut self) {
        self.recipes.clear();
        for load in self.loaded_objects.iter_mut() {
            let marks = Arc::make_mut(&mut load.objects).iter_mut().filter_map(|it| it.1.first_row.as_mut());
            marks.for_each(|it| it.1 = RowMark::default());
        }
    }

    /// About the memory of the objects of its finished and its open loads.
    pub(crate) fn object_bytes(&self) -> usize {
        let finished = self
            .loaded_objects
            .iter()
            .map(|load| LOAD_BYTES + OBJECT_BYTES * load.objects.len() + size_of_val(&load.gone[..]));
        finished.chain(self.loads.values().map(|load| OBJECT_BYTES * load.objects.0.len())).sum()
    }
}

//! The routes by which a load from a bucket avoids the objects that its table has loaded already.

use super::{
    guard::TableWriter,
    loads,
    message::{Json, Name, Reply},
};
use crate::{Code, access::hash};
use baton_catalog::{Loaded, ObjectName, ObjectTag, ObjectTags, Refusal, RowMark, Table, TableOp};
use baton_wire::LeastRows;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};

/// The places that a load has listed. Their owner may have merged loaded objects into new ones, which only their rows show.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Folder {
    /// A hash of their addresses.
    pub name: u64,
    /// The versions of the loads whose objects are all still there. A row that is equal to one of theirs is another event.
    pub whole_loads: BTreeSet<u64>,
    pub allows_repeats: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NamedObjects {
    objects: Vec<NamedObject>,
    #[serde(default)]
    folder: Folder,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NamedObject {
    name: String,
    etag: String,
    /// See [`ObjectTag::is_marker`].
    #[serde(default)]
    marker: bool,
    /// The least hashes of some or all of its rows, once they have been read.
    #[serde(default)]
    least_rows: BTreeSet<u64>,
}

fn short_hash<const BYTES: usize>(text: &str) -> [u8; BYTES] {
    *hash(text).first_chunk().expect("the hash is longer")
}

impl NamedObjects {
    pub(super) fn of(least_rows: LeastRows, folder: Folder) -> Self {
        let object = |((name, etag), least_rows)| NamedObject { name, etag, marker: false, least_rows };
        Self { objects: least_rows.into_iter().map(object).collect(), folder }
    }

    fn marks<'a>(&'a self, object: &'a NamedObject) -> impl Iterator<Item = RowMark> + 'a {
        object.least_rows.iter().map(|row| RowMark { row: row.to_be_bytes(), folder: self.folder.name.to_be_bytes() })
    }

    /// Refuses objects that have a row of one which the table has loaded, and which may have left the folder.
    pub(super) fn checked(&self, table: &Table) -> Result<ObjectTags, Refusal> {
        let objects = self.objects.iter().filter(|_| !self.folder.allows_repeats);
        let names = BTreeMap::from_iter(objects.flat_map(|it| self.marks(it).map(|mark| (mark, &it.name))));
        let mut earlier = table.loaded_rows(|load| !names.is_empty() && !self.folder.whole_loads.contains(&load.0));
        match earlier.find_map(|mark| names.get(&mark)) {
            None => Ok(ObjectTags(self.hashed().collect())),
            Some(name) => Err(Refusal::Invalid(format!(
                "{name} has rows of a loaded object that is gone, as after a compaction or a renaming, so they would count \
                 twice; load it with --replace, or with --allow-repeats if they are other events"
            ))),
        }
    }

    fn hashed(&self) -> impl Iterator<Item = (ObjectName, ObjectTag)> {
        let tag = |it: &NamedObject| ObjectTag {
            etag: short_hash(&it.etag),
            is_marker: it.marker,
            least_row: self.marks(it).next(),
        };
        self.objects.iter().map(move |it| (ObjectName(short_hash(&it.name)), tag(it)))
    }
}

/// Says of each object whether a load that is in force has it.
pub async fn look_up(access: TableWriter, Json(objects): Json<NamedObjects>) -> Reply {
    let asked = ObjectTags(objects.hashed().collect());
    let loaded = access.table.loaded_among(&asked);
    let loads = access.table.loads_among(&asked);
    let loads = Value::from_iter(
        loads.map(|(version, asked, all)| json!({"version": version.0, "asked": asked, "objects": all})),
    );
    let state = |(name, _)| match loaded.get(&name) {
        None => "new",
        Some(Loaded::Same) => "loaded",
        Some(Loaded::Changed) => "changed",
    };
    Ok(json!({"objects": objects.hashed().map(state).collect::<Value>(), "loads": loads}).into())
}

/// Adds to the objects that a load reads.
pub async fn name(access: TableWriter, load: Name, Json(objects): Json<NamedObjects>) -> Reply {
    let load = loads::id(&access, load)?;
    let objects = objects.checked(&access.table).map_err(|why| Code::Conflict.because(why))?;
    access.change("the objects of a load", TableOp::NameObjects { load, objects }).await
}

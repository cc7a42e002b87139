//! The routes by which a load from a bucket avoids the objects that its table has loaded already.

use super::{
    guard::TableWriter,
    loads,
    message::{Json, Name, Reply},
};
use crate::access::hash;
use baton_catalog::{Loaded, ObjectName, ObjectTag, ObjectTags, TableOp};
use serde::Deserialize;
use serde_json::{Value, json};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NamedObjects {
    objects: Vec<NamedObject>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NamedObject {
    name: String,
    etag: String,
    /// See [`ObjectTag::is_marker`].
    #[serde(default)]
    marker: bool,
}

fn short_hash<const BYTES: usize>(text: &str) -> [u8; BYTES] {
    *hash(text).first_chunk().expect("the hash is longer")
}

impl NamedObjects {
    fn hashed(&self) -> impl Iterator<Item = (ObjectName, ObjectTag)> {
        let tag = |it: &NamedObject| ObjectTag { etag: short_hash(&it.etag), is_marker: it.marker };
        self.objects.iter().map(move |it| (ObjectName(short_hash(&it.name)), tag(it)))
    }
}

/// Says of each object whether a load that is in force has it.
pub async fn look_up(access: TableWriter, Json(objects): Json<NamedObjects>) -> Reply {
    let loaded = access.table.loaded_among(&ObjectTags(objects.hashed().collect()));
    let state = |(name, _)| match loaded.get(&name) {
        None => "new",
        Some(Loaded::Same) => "loaded",
        Some(Loaded::Changed) => "changed",
    };
    Ok(json!({"objects": objects.hashed().map(state).collect::<Value>()}).into())
}

/// Adds to the objects that a load reads.
pub async fn name(access: TableWriter, load: Name, Json(objects): Json<NamedObjects>) -> Reply {
    let (load, objects) = (loads::id(&access, load)?, ObjectTags(objects.hashed().collect()));
    access.change("the objects of a load", TableOp::NameObjects { load, objects }).await
}

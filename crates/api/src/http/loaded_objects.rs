//! The routes by which a load from a bucket avoids the objects that its table has loaded already, under their names or others.

use super::{
    guard::TableWriter,
    loads,
    message::{self, Json, Name, Reply},
    server_loads::MAX_PARTS_BYTES,
};
use crate::{Code, access::hash};
use axum::body::Body;
use baton_catalog::{Loaded, ObjectName, ObjectTag, ObjectTags, TableOp};
use baton_types::{Format, Interval, Intervals, RowMark};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::BTreeSet;

/// So many gone objects fit one change of the catalog with room to spare.
const GONE_PER_CHANGE: usize = 5_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NamedObjects {
    objects: Vec<NamedObject>,
    /// See [`ListedFolders::places`].
    places: Option<u64>,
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

/// What a load has seen in the folders that it reads from.
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct ListedFolders {
    /// Their addresses, each with a last slash.
    pub folders: Vec<String>,
    /// The [`listed_name`] of every object under them, whether or not the load reads it.
    pub objects: BTreeSet<u64>,
    /// Hashes of all the load's places together, by which format 10 knows the folder of an object.
    #[serde(default)]
    pub places: Vec<u64>,
    /// The user has said that no row would come twice, even if loaded objects have gone.
    #[serde(default)]
    pub accepts_gone: bool,
}

fn short_hash<const BYTES: usize>(text: &str) -> [u8; BYTES] {
    *hash(text).first_chunk().expect("the hash is longer")
}

/// The start of an [`ObjectName`], so that millions of them fit one request.
pub fn listed_name(address: &str) -> u64 {
    u64::from_be_bytes(short_hash(address))
}

fn id_of_places(places: u64, by: &TableWriter) -> [u8; 4] {
    short_hash(&json!((places, by.credential.name())).to_string())
}

impl NamedObject {
    fn hashed(&self) -> (ObjectName, ObjectTag) {
        let tag = ObjectTag { etag: short_hash(&self.etag), is_marker: self.marker, ..ObjectTag::default() };
        (ObjectName(short_hash(&self.name)), tag)
    }

    /// `s3://b/x/y.json` lies in `s3://b/` and in `s3://b/x/`.
    fn folders(&self) -> Box<[[u8; 8]]> {
        self.name.match_indices('/').skip(2).map(|(end, _)| short_hash(&self.name[..=end])).collect()
    }
}

/// Says of each object whether a load that is in force has it.
pub async fn look_up(access: TableWriter, Json(NamedObjects { objects, .. }): Json<NamedObjects>) -> Reply {
    let asked = Vec::from_iter(objects.iter().map(NamedObject::hashed));
    let loaded = access.table.loaded_among(&ObjectTags(asked.iter().cloned().collect()));
    let state = |(name, _)| match loaded.get(&name) {
        None => "new",
        Some(Loaded::Same) => "loaded",
        Some(Loaded::Changed) => "changed",
    };
    Ok(json!({"objects": asked.into_iter().map(state).collect::<Value>()}).into())
}

/// Adds to the objects that a load reads.
pub async fn name(
    access: TableWriter,
    load: Name,
    Json(NamedObjects { objects, places }): Json<NamedObjects>,
) -> Reply {
    let load = loads::id(&access, load)?;
    let places = places.map(|it| (id_of_places(it, &access), RowMark::default()));
    let with_folders = |object: &NamedObject| {
        let (name, mut tag) = object.hashed();
        match access.caller.catalog.format {
            _ if object.marker => {}
            Format::V0_4_1 => tag.first_row = places,
            format if format >= Format::V0_5 => tag.folders = object.folders(),
            _ => {}
        }
        (name, tag)
    };
    let objects = ObjectTags(objects.iter().map(with_folders).collect());
    access.change("the objects of a load", TableOp::NameObjects { load, objects }).await
}

/// Refuses to append from folders that have lost loaded objects, since the new ones may have their rows. If the user accepts
/// that, or the load replaces their time, those objects hold up no load after this one.
pub async fn check_folders(access: TableWriter, load: Name, body: Body) -> Reply {
    let load = loads::id(&access, load)?;
    let (body, _memory) = message::read_upload(&access, 1, body, MAX_PARTS_BYTES).await?;
    let (ListedFolders { folders, objects, places, accepts_gone }, _held) = message::parse(&body, 1)?;
    let folders = BTreeSet::from_iter(folders.iter().map(|it| short_hash::<8>(it)));
    let places = BTreeSet::from_iter(places.iter().map(|it| id_of_places(*it, &access)));
    let gone = access.table.gone_objects(|ObjectName(name), tag| {
        (tag.folders.iter().any(|it| folders.contains(it)) || tag.first_row.is_some_and(|it| places.contains(&it.0)))
            && !objects.contains(&u64::from_be_bytes(*name.first_chunk().expect("the name is longer")))
    });
    let replaced = access.table.loads.get(&load).and_then(|it| it.replace);
    if !gone.is_empty() && !accepts_gone && replaced.is_none() {
        return Err(Code::Conflict.because(format!(
            "the folder has lost {} of its loaded objects, whose rows lie within {}. If they were compacted or renamed, their rows \
             would count twice, or undo later changes; load with --replace. If the new objects have only new rows, add --allow-repeats",
            gone.len(),
            Intervals::from_iter(gone.values().copied()).hull()
        )));
    }
    let is_settled = |time: &Interval| accepts_gone || replaced.is_some_and(|it| it.covers(*time));
    let can_remember = access.caller.catalog.format >= Format::V0_5;
    let settled = Vec::from_iter(gone.iter().filter(|it| can_remember && is_settled(it.1)).map(|it| *it.0));
    for names in settled.chunks(GONE_PER_CHANGE) {
        let tag = ObjectTag { has_gone: true, ..ObjectTag::default() };
        let objects = ObjectTags(names.iter().map(|name| (*name, tag.clone())).collect());
        _ = access.change("the gone objects of a load", TableOp::NameObjects { load, objects }).await?;
    }
    Ok(json!({}).into())
}

//! Leaves the objects that a table has loaded already out of a load, and tells the table which the load reads.

use super::open::OpenLoad;
use crate::{
    client::{Client, Failure},
    sql::items,
    terminal,
};
use anyhow::{bail, ensure};
use baton_import::input::{Found, Listing};
use reqwest::Method;
use serde::Serialize;
use serde_json::json;
use std::collections::BTreeSet;

/// With names of the greatest length, this many fit the body of one request.
const OBJECTS_PER_REQUEST: usize = 1_000;

#[derive(Serialize)]
pub struct ListedObject {
    name: String,
    etag: String,
    /// Whether it stands for an Iceberg table, and has no rows of its own.
    marker: bool,
}

/// The objects in buckets among the files, and a marker for each Iceberg table. Local files are not remembered.
pub fn of(listing: &Listing) -> Vec<ListedObject> {
    let of_file = |file: &Found| {
        let version = file.source.object_version()?;
        let etag = version.bare_etag().map_or_else(|| version.bytes.to_string(), String::from);
        Some(ListedObject { name: file.name.clone(), etag, marker: false })
    };
    let files: Vec<_> = listing.files.iter().filter_map(of_file).collect();
    let snapshots = if files.is_empty() { &[] } else { &listing.snapshots[..] };
    let markers =
        snapshots.iter().map(|it| ListedObject { name: it.table.clone(), etag: it.lineage.clone(), marker: true });
    markers.chain(files).collect()
}

/// Takes the objects that are loaded already out of the listing, and returns a note on them. It fails if one has
/// changed since it was loaded.
pub async fn leave_out_loaded(client: &Client, table: &str, listing: &mut Listing) -> anyhow::Result<Option<String>> {
    let mut loaded = BTreeSet::new();
    for objects in of(listing).chunks(OBJECTS_PER_REQUEST) {
        let reply = match client.post(&["tables", table, "loads", "look-up"], &json!({"objects": objects})).await {
            // There is no such table yet. Should there be another reason, the load's commit checks again.
            Err(Failure::Refused(_)) => return Ok(None),
            reply => reply?,
        };
        for (ListedObject { name, marker, .. }, state) in objects.iter().zip(items(&reply["objects"])) {
            if state == "changed" {
                ensure!(
                    !marker,
                    "the Iceberg table has changed since it was loaded, and maybe by more than appends, so its new files \
                     could repeat loaded rows; load it with --replace"
                );
                bail!(
                    "{name} has changed since it was loaded; put its rows in the place of the old ones with --replace"
                );
            }
            if state == "loaded" && !marker {
                loaded.insert(name.clone());
            }
        }
    }
    listing.files.retain(|file| !loaded.contains(&file.name));
    let objects = terminal::count(loaded.len() as u64, "object");
    Ok(loaded.first().map(|first| format!("left out {objects} already loaded, such as {first}")))
}

pub async fn name_in(load: &OpenLoad, objects: &[ListedObject]) -> Result<(), Failure> {
    for objects in objects.chunks(OBJECTS_PER_REQUEST) {
        load.client.change(load.request(Method::POST, &["objects"]).json(&json!({"objects": objects}))).await?;
    }
    Ok(())
}

//! Leaves the objects that a table has loaded already out of a load, and tells the table which the load reads.

use super::{Args, open::OpenLoad};
use crate::{
    client::{Client, Failure},
    sql::items,
    terminal,
};
use anyhow::{bail, ensure};
use baton_api::http::{ListedFolders, listed_name};
use baton_import::input::{Found, Listing};
use baton_types::Format;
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
    /// For a part of an Iceberg table: what it means if the table says that it has changed.
    #[serde(skip)]
    change: Option<String>,
    /// See [`baton_import::iceberg::Fact::yields_to`].
    #[serde(skip)]
    yields_to: Option<String>,
}

/// Markers for each Iceberg table, and the files that are remembered: objects in buckets, and all files of Iceberg tables.
pub fn of(listing: &Listing) -> Vec<ListedObject> {
    let of_file = |file: &Found| {
        let (version, etag) = (file.source.object_version(), file.source.tag());
        let change =
            file.iceberg.as_ref().map(|_| "has changed a file, or an older snapshot of it has replaced rows".into());
        let object = ListedObject { name: file.name.clone(), etag, marker: false, change, yields_to: None };
        (version.is_some() || file.iceberg.is_some()).then_some(object)
    };
    let markers = listing.snapshots.iter().flat_map(|it| &it.facts).map(|fact| ListedObject {
        name: fact.name.clone(),
        etag: fact.value.clone(),
        marker: true,
        change: Some(fact.change.clone()),
        yields_to: fact.yields_to.clone(),
    });
    markers.chain(listing.files.iter().filter_map(of_file)).collect()
}

/// What the listing has seen in buckets' folders. A replacement that leaves no object to wildcards settles which have gone.
pub fn folders_of(listing: &Listing, Args { files, allow_repeats, replace, .. }: &Args) -> ListedFolders {
    // Format 10 hashed the places up to their wildcards, or with a key sometimes whole.
    let hash = |shorten: fn(&str) -> &str| {
        let places = BTreeSet::from_iter(files.iter().map(|it| shorten(&it.to_string_lossy()).to_owned()));
        xxhash_rust::xxh3::xxh3_64(json!(places).to_string().as_bytes())
    };
    let has_wildcards = files.iter().any(|it| it.to_string_lossy().contains('*'));
    ListedFolders {
        folders: listing.folders.iter().map(|it| it.address.clone()).collect(),
        objects: listing.folders.iter().flat_map(|it| &it.objects).map(|it| listed_name(it)).collect(),
        places: vec![hash(before_wildcards), hash(|it| it.trim_end_matches(['/', '*']))],
        accepts_gone: *allow_repeats || replace.is_some() && !has_wildcards,
    }
}

/// `s3://b/x` for `s3://b/x/` and for `s3://b/x/2026-*/a`.
fn before_wildcards(place: &str) -> &str {
    place.split_once('*').and_then(|it| it.0.rsplit_once('/')).map_or(place.trim_end_matches('/'), |it| it.0)
}

/// Takes the objects that are loaded already out of the listing, and returns a note on them. It fails if one has
/// changed since it was loaded.
pub async fn leave_out_loaded(client: &Client, table: &str, listing: &mut Listing) -> anyhow::Result<Option<String>> {
    let (mut loaded, mut known_facts) = (BTreeSet::new(), BTreeSet::new());
    for objects in of(listing).chunks(OBJECTS_PER_REQUEST) {
        let reply = match client.post(&["tables", table, "loads", "look-up"], &json!({"objects": objects})).await {
            // There is no such table yet. Should there be another reason, the load's commit checks again.
            Err(Failure::Refused(_)) => return Ok(None),
            reply => reply?,
        };
        for (ListedObject { name, marker, change, yields_to, .. }, state) in
            objects.iter().zip(items(&reply["objects"]))
        {
            if state == "changed" && yields_to.as_ref().is_some_and(|it| known_facts.contains(it)) {
                listing.snapshots.iter_mut().for_each(|it| it.facts.retain(|fact| fact.name != *name));
            } else if state == "changed" {
                if let Some(change) = change {
                    bail!(
                        "since it was loaded, the Iceberg table {change}, so its files may not fit the loaded rows; load \
                         it with --replace"
                    );
                }
                bail!(
                    "{name} has changed since it was loaded; put its rows in the place of the old ones with --replace"
                );
            }
            if state == "loaded" {
                let names = if *marker { &mut known_facts } else { &mut loaded };
                names.insert(name.clone());
            }
        }
    }
    ensure!(
        known_facts.is_empty()
            || listing.files.iter().any(|file| file.iceberg.is_some() && loaded.contains(&file.name)),
        "the Iceberg table was loaded before, but from none of its present files; load it with --replace"
    );
    listing.files.retain(|file| !loaded.contains(&file.name));
    let objects = terminal::count(loaded.len() as u64, "object");
    Ok(loaded.first().map(|first| format!("left out {objects} already loaded, such as {first}")))
}

/// Tells the table which objects the load reads. Fails if their folders have lost loaded ones, and nothing allows that.
pub async fn name_in(
    load: &OpenLoad,
    objects: &[ListedObject],
    folders: &ListedFolders,
    format: Format,
) -> Result<(), Failure> {
    if format >= Format::V0_4_1 && !folders.folders.is_empty() {
        load.client.change(load.request(Method::POST, &["folders"]).json(folders)).await?;
    }
    for objects in objects.chunks(OBJECTS_PER_REQUEST) {
        let mut body = json!({"objects": objects});
        if format == Format::V0_4_1 && !folders.folders.is_empty() {
            body["places"] = json!(folders.places[0]);
        }
        load.client.change(load.request(Method::POST, &["objects"]).json(&body)).await?;
    }
    Ok(())
}

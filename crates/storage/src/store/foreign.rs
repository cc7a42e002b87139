//! Objects in other people's buckets: the files of a load, and that of an export.

use super::bucket::{Bucket, Provider, environment};
use crate::{
    Location, StoreError,
    lake::{PossibleLog, is_hidden, is_unfinished, unfinished_note},
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use glob::{MatchOptions, Pattern};
use object_store::{Error, GetOptions, ObjectMeta, ObjectStoreExt, buffered::BufWriter, path::Path};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::io::{AsyncRead, AsyncWriteExt, BufReader};

/// How many small requests a bucket is sent at a time.
pub const REQUESTS_AT_ONCE: usize = 32;
/// A read is given up after this long, and the time that its bytes take at the slowest rate.
const READ_TIMEOUT: Duration = Duration::from_secs(30);
const SLOWEST_BYTES_PER_SECOND: u64 = 32 << 10;
/// How often a read that gets no reply is sent.
const READ_ATTEMPTS: usize = 2;

/// The buckets that one set of credentials opens.
pub struct ForeignBuckets {
    variables: Vec<(String, String)>,
    /// By their [`Place::root`].
    connected: Mutex<BTreeMap<String, Arc<dyn Bucket>>>,
    had_passing_failure: Arc<AtomicBool>,
}

/// An address, taken apart.
struct Place {
    provider: Provider,
    bucket: Arc<dyn Bucket>,
    /// Like `s3://BUCKET`.
    root: String,
    key: String,
}

impl Place {
    fn failed(&self, verb: &str, error: impl std::fmt::Display) -> StoreError {
        let Self { root, key, provider, .. } = self;
        StoreError::Failed(format!("cannot {verb} {root}/{key}: {error}; check {}", provider.usual_variables()))
    }

    fn path(&self) -> Result<Path, StoreError> {
        Path::parse(&self.key).map_err(|error| StoreError::Failed(error.to_string()))
    }

    fn version_of(&self, meta: ObjectMeta) -> ObjectVersion {
        ObjectVersion { address: format!("{}/{}", self.root, meta.location), bytes: meta.size, etag: meta.e_tag }
    }
}

/// Names one version of an object.
#[derive(Clone, Serialize, Deserialize)]
pub struct ObjectVersion {
    /// Like `s3://BUCKET/KEY`.
    pub address: String,
    pub bytes: u64,
    pub etag: Option<String>,
}

impl ObjectVersion {
    /// The ETag without its quotes, which some stores leave out of listings.
    pub fn bare_etag(&self) -> Option<&str> {
        bare(&self.etag)
    }
}

/// All that was under a folder when it was listed, whether or not wildcards chose it.
pub struct ListedFolder {
    /// It ends with a slash.
    pub address: String,
    pub objects: Vec<String>,
}

fn bare(etag: &Option<String>) -> Option<&str> {
    etag.as_deref().map(|etag| etag.trim_matches('"'))
}

impl ForeignBuckets {
    /// With the credentials of this process.
    pub fn of_environment() -> Self {
        Self::new(environment())
    }

    pub(super) fn new(variables: Vec<(String, String)>) -> Self {
        Self { variables, connected: Mutex::default(), had_passing_failure: Arc::default() }
    }

    /// Whether a read of an object has failed in a way that a later one may not.
    pub fn had_passing_failure(&self) -> bool {
        self.had_passing_failure.load(Relaxed)
    }

    fn place(&self, address: &str) -> Result<Place, StoreError> {
        let Ok(Location::Bucket { provider, bucket: name, prefix: key }) = address.parse() else {
            let schemes = Provider::ALL.map(Provider::scheme).join(", ");
            return Err(StoreError::Failed(format!("{address} is not SCHEME://BUCKET/KEY, with one of {schemes}")));
        };
        // The name becomes a part of the URL, where other characters could lead to another host.
        if name.starts_with('.') || !name.chars().all(|it| it.is_ascii_alphanumeric() || "-._$".contains(it)) {
            return Err(StoreError::Failed(format!("{name:?} is not the name of a bucket")));
        }
        let root = format!("{}://{name}", provider.scheme());
        let unusable =
            |error| StoreError::Failed(format!("cannot use {address}: {error}; check {}", provider.usual_variables()));
        let bucket = match self.connected.lock().entry(root.clone()) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => new.insert(provider.connect(&name, &self.variables).map_err(unusable)?).clone(),
        };
        Ok(Place { provider, bucket, root, key })
    }

    /// The objects at an address such as `s3://BUCKET/KEY`, in order of their keys. The key may be that of a folder, or
    /// have wildcards. [Hidden](is_hidden) names are then left out. The files of a table that has a log are refused.
    /// `notes` gets what the user should know about the choice, and `folders` the folder that was listed for it, if any.
    pub async fn find(
        &self,
        address: &str,
        notes: &mut Vec<String>,
        folders: &mut Vec<ListedFolder>,
    ) -> Result<Vec<ForeignObject>, StoreError> {
        let place = &self.place(address)?;
        let pattern = place.key.contains('*').then(|| Pattern::new(&place.key)).transpose();
        let pattern =
            pattern.map_err(|error| StoreError::Failed(format!("{address} is no valid pattern: {}", error.msg)))?;
        let failed = |error| place.failed("read", error);
        let (found, listing) =
            matching(&*place.bucket, &place.key, pattern, address.ends_with('/')).await.map_err(failed)?;
        if found.is_empty() {
            return Err(StoreError::NotFound(address.into()));
        }
        let keys = || found.iter().map(|it| it.location.as_ref());
        let mut listed = listing.iter().flat_map(|it| &it.objects).map(|it| &it.location);
        notes.extend(listed.find(|it| has_unfinished_name(it.parts())).map(unfinished_note));
        folders.extend(listing.as_ref().map(|Listing { prefix, objects }| ListedFolder {
            address: format!("{}/{prefix}", place.root),
            objects: objects.iter().map(|it| place.version_of(it.clone()).address).collect(),
        }));
        for log in PossibleLog::of(keys()) {
            match unless_forbidden(exists(&*place.bucket, &log, listing.as_ref()).await).map_err(failed)? {
                Some(true) => return Err(StoreError::Failed(format!("{address}: {}", log.refusal()))),
                Some(false) => {}
                None => notes.extend(PossibleLog::forbidden_note(keys())),
            }
        }
        // The listings of some stores have no ETags.
        let with_etag = |meta: ObjectMeta| async move {
            let meta =
                if meta.e_tag.is_some() { meta } else { place.bucket.head(&meta.location).await.map_err(failed)? };
            self.open(place.version_of(meta))
        };
        stream::iter(found).map(with_etag).buffered(REQUESTS_AT_ONCE).try_collect().await
    }

    /// The present version of the object with exactly this address.
    pub async fn object(&self, address: &str) -> Result<ForeignObject, StoreError> {
        let place = self.place(address)?;
        match place.bucket.head(&place.path()?).await {
            Ok(meta) => self.open(place.version_of(meta)),
            Err(Error::NotFound { .. }) => Err(StoreError::NotFound(address.into())),
            Err(error) => Err(place.failed("read", error)),
        }
    }

    /// A version that has been found before, maybe by another process.
    pub fn open(&self, version: ObjectVersion) -> Result<ForeignObject, StoreError> {
        let place = self.place(&version.address)?;
        let had_passing_failure = self.had_passing_failure.clone();
        Ok(ForeignObject { path: place.path()?, bucket: place.bucket, version, had_passing_failure })
    }

    /// The names of the objects that lie directly in a folder. `None` if the credentials may not list it.
    pub async fn names_in(&self, folder: &str) -> Result<Option<Vec<String>>, StoreError> {
        let place = self.place(folder)?;
        let listing = unless_forbidden(place.bucket.list_with_delimiter(Some(&place.path()?)).await);
        let listing = listing.map_err(|error| place.failed("list", error))?;
        Ok(listing.map(|it| it.objects.iter().filter_map(|it| Some(it.location.filename()?.to_owned())).collect()))
    }

    /// Creates or replaces an object, whole or not at all.
    pub async fn write(&self, address: &str, content: impl AsyncRead + Unpin) -> Result<(), StoreError> {
        /// S3 takes 10,000 parts, so an object may have 320 GiB.
        const PART_BYTES: usize = 32 << 20;
        let place = self.place(address)?;
        let mut writer = BufWriter::with_capacity(place.bucket.clone(), place.path()?, PART_BYTES);
        if let Err(error) = tokio::io::copy_buf(&mut BufReader::with_capacity(1 << 20, content), &mut writer).await {
            _ = writer.abort().await;
            return Err(place.failed("write", error));
        }
        writer.shutdown().await.map_err(|error| place.failed("write", error))
    }
}

/// One version of an object in somebody else's bucket.
#[derive(Clone)]
pub struct ForeignObject {
    bucket: Arc<dyn Bucket>,
    path: Path,
    pub version: ObjectVersion,
    had_passing_failure: Arc<AtomicBool>,
}

impl ForeignObject {
    /// Fails if the object has been overwritten since it was found, so that two versions are never read as one.
    pub async fn read(&self, range: Range<u64>) -> Result<Bytes, StoreError> {
        let limit = READ_TIMEOUT + Duration::from_secs((range.end - range.start) / SLOWEST_BYTES_PER_SECOND);
        let options =
            GetOptions { range: Some(range.into()), if_match: self.version.etag.clone(), ..Default::default() };
        let read = || async {
            let reply = self.bucket.get_opts(&self.path, options.clone()).await?;
            // Some stores ignore `If-Match`, and all take `*` for any version.
            let is_that_version = bare(&reply.meta.e_tag) == self.version.bare_etag();
            if is_that_version { reply.bytes().await.map(Some) } else { Ok(None) }
        };
        let attempts = async {
            for _ in 0..READ_ATTEMPTS {
                if let Ok(reply) = tokio::time::timeout(limit, read()).await {
                    return reply;
                }
            }
            Err(Error::Generic { store: "bucket", source: format!("no reply within {limit:?}").into() })
        };
        let why = match attempts.await {
            Ok(Some(bytes)) => return Ok(bytes),
            // One message for all these tells whoever only guessed at the object nothing about it.
            Ok(None)
            | Err(
                Error::NotFound { .. }
                | Error::Precondition { .. }
                | Error::PermissionDenied { .. }
                | Error::Unauthenticated { .. },
            ) => "it has changed or gone since it was listed, or these credentials may not read it".into(),
            Err(error) => {
                self.had_passing_failure.store(true, Relaxed);
                error.to_string()
            }
        };
        Err(StoreError::Failed(format!("cannot read {}: {why}", self.version.address)))
    }
}

fn has_unfinished_name<'a>(names: impl Iterator<Item = object_store::path::PathPart<'a>>) -> bool {
    let names = Vec::from_iter(names);
    (1..).zip(&names).any(|(depth, name)| is_unfinished(name.as_ref(), depth < names.len()))
}

/// All objects under a prefix, in order of their keys.
struct Listing {
    /// It is empty, or ends with a slash.
    prefix: String,
    objects: Vec<ObjectMeta>,
}

/// Credentials often cover only the folder that is loaded. No other failure says anything about what is there.
fn unless_forbidden<T>(looked: Result<T, Error>) -> Result<Option<T>, Error> {
    match looked {
        Err(Error::PermissionDenied { .. } | Error::Unauthenticated { .. }) => Ok(None),
        other => other.map(Some),
    }
}

async fn exists(bucket: &dyn Bucket, log: &PossibleLog, known: Option<&Listing>) -> Result<bool, Error> {
    let shows_it = |it: &ObjectMeta| it.location.filename().is_some_and(|name| log.is_shown_by(name));
    if let Some(Listing { objects, .. }) = known.filter(|it| log.folder.starts_with(&it.prefix)) {
        let first = objects.partition_point(|it| it.location.as_ref() < log.folder.as_str());
        return Ok(objects[first..]
            .iter()
            .take_while(|it| it.location.as_ref().starts_with(&log.folder))
            .any(shows_it));
    }
    bucket.list(Some(&Path::parse(&log.folder)?)).try_any(|it| std::future::ready(shows_it(&it))).await
}

/// The objects that a key stands for, and the listing that they were found in, if that took one.
async fn matching(
    bucket: &dyn Bucket,
    key: &str,
    pattern: Option<Pattern>,
    is_folder: bool,
) -> Result<(Vec<ObjectMeta>, Option<Listing>), Error> {
    let mut empty = None;
    if pattern.is_none() && !key.is_empty() && !is_folder {
        match bucket.head(&Path::parse(key)?).await {
            Err(Error::NotFound { .. }) => {}
            // It may only mark a folder of its name.
            Ok(found) if found.size == 0 => empty = Some(found),
            found => return Ok((vec![found?], None)),
        }
    }
    let folders = key.split('/').take_while(|folder| !folder.contains('*'));
    let folder = Path::parse(folders.collect::<Vec<_>>().join("/"))?;
    let within_names = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
    let is_wanted = |it: &&ObjectMeta| {
        let names = || it.location.prefix_match(&folder).into_iter().flatten();
        // A folder that matches stands for its files, and a last slash matches only folders.
        let key = it.location.as_ref();
        let mut candidates = key.match_indices('/').map(|(at, _)| &key[..at]).chain((!is_folder).then_some(key));
        it.size > 0
            && !names().any(|name| is_hidden(name.as_ref()))
            && !has_unfinished_name(names())
            && pattern.as_ref().is_none_or(|pattern| candidates.any(|it| pattern.matches_with(it, within_names)))
    };
    let listed = bucket.list(Some(&folder)).try_collect::<Vec<_>>().await;
    let mut objects = if empty.is_some() { unless_forbidden(listed)?.unwrap_or_default() } else { listed? };
    if let Some(empty) = empty.filter(|_| !objects.iter().any(|it| is_wanted(&it))) {
        return Ok((vec![empty], None));
    }
    objects.sort_by(|a, b| a.location.cmp(&b.location));
    let prefix = folder.parts().map(|name| name.as_ref().to_owned() + "/").collect();
    Ok((objects.iter().filter(is_wanted).cloned().collect(), Some(Listing { prefix, objects })))
}

//! Objects that others have put into a bucket, such as the files of a load. They are only read.

use super::bucket::{Bucket, Provider, environment};
use crate::{
    Location, StoreError,
    lake::{PossibleLog, is_hidden},
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use glob::{MatchOptions, Pattern};
use object_store::{Error, GetOptions, ObjectMeta, ObjectStoreExt, path::Path};
use std::{ops::Range, sync::Arc};

/// One version of an object in somebody else's bucket.
#[derive(Clone)]
pub struct ForeignObject {
    bucket: Arc<dyn Bucket>,
    meta: ObjectMeta,
    /// Like `s3://BUCKET/KEY`.
    pub address: String,
}

impl ForeignObject {
    /// The objects at an address such as `s3://BUCKET/KEY`, in order of their keys. The key may be that of a folder, or
    /// have wildcards. [Hidden](is_hidden) names are then left out. The files of a table that has a log are refused.
    pub async fn find(address: &str) -> Result<Vec<Self>, StoreError> {
        let Ok(Location::Bucket { provider, bucket: name, prefix: key }) = address.parse() else {
            let schemes = Provider::ALL.map(Provider::scheme).join(", ");
            return Err(StoreError::Failed(format!("{address} is not SCHEME://BUCKET/KEY, with one of {schemes}")));
        };
        let pattern = key.contains('*').then(|| Pattern::new(&key)).transpose();
        let pattern =
            pattern.map_err(|error| StoreError::Failed(format!("{address} is no valid pattern: {}", error.msg)))?;
        let usual = provider.usual_variables();
        let failed = |error: Error| StoreError::Failed(format!("cannot read {address}: {error}; check {usual}"));
        let bucket = provider.connect(&name, &environment()).map_err(failed)?;
        let (found, listing) = matching(&*bucket, &key, pattern, address.ends_with('/')).await.map_err(failed)?;
        if found.is_empty() {
            return Err(StoreError::NotFound(address.into()));
        }
        for log in PossibleLog::of(found.iter().map(|it| it.location.as_ref())) {
            if exists(&*bucket, &log, listing.as_ref()).await {
                return Err(StoreError::Failed(format!("{address}: {}", log.refusal())));
            }
        }
        let object = |meta: ObjectMeta| {
            let address = format!("{}://{name}/{}", provider.scheme(), meta.location);
            Self { bucket: bucket.clone(), meta, address }
        };
        Ok(found.into_iter().map(object).collect())
    }

    pub fn bytes(&self) -> u64 {
        self.meta.size
    }

    /// Fails if the object has been overwritten since it was found, so that two versions are never read as one.
    pub async fn read(&self, range: Range<u64>) -> Result<Bytes, StoreError> {
        let options = GetOptions { range: Some(range.into()), if_match: self.meta.e_tag.clone(), ..Default::default() };
        let read = async { self.bucket.get_opts(&self.meta.location, options).await?.bytes().await };
        read.await.map_err(|error| StoreError::Failed(format!("cannot read {}: {error}", self.address)))
    }
}

/// All objects under a prefix, in order of their keys.
struct Listing {
    /// It is empty, or ends with a slash.
    prefix: String,
    objects: Vec<ObjectMeta>,
}

async fn exists(bucket: &dyn Bucket, log: &PossibleLog, known: Option<&Listing>) -> bool {
    let shows_it = |it: &ObjectMeta| it.location.filename().is_some_and(|name| log.is_shown_by(name));
    if let Some(Listing { objects, .. }) = known.filter(|it| log.folder.starts_with(&it.prefix)) {
        let first = objects.partition_point(|it| it.location.as_ref() < log.folder.as_str());
        return objects[first..].iter().take_while(|it| it.location.as_ref().starts_with(&log.folder)).any(shows_it);
    }
    let Ok(folder) = Path::parse(&log.folder) else { return false };
    let mut objects = bucket.list(Some(&folder));
    // Credentials often cover only the folder that is loaded, so a listing that fails shows no log.
    while let Some(Ok(object)) = objects.next().await {
        if shows_it(&object) {
            return true;
        }
    }
    false
}

/// The objects that a key stands for, and the listing that they were found in, if that took one.
async fn matching(
    bucket: &dyn Bucket,
    key: &str,
    pattern: Option<Pattern>,
    is_folder: bool,
) -> Result<(Vec<ObjectMeta>, Option<Listing>), Error> {
    if pattern.is_none() && !key.is_empty() && !is_folder {
        match bucket.head(&Path::parse(key)?).await {
            Err(Error::NotFound { .. }) => {}
            found => return Ok((vec![found?], None)),
        }
    }
    let folders = key.split('/').take_while(|folder| !folder.contains('*'));
    let folder = Path::parse(folders.collect::<Vec<_>>().join("/"))?;
    let within_names = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
    let is_wanted = |it: &&ObjectMeta| {
        let mut names = it.location.prefix_match(&folder).into_iter().flatten();
        it.size > 0
            && !names.any(|name| is_hidden(name.as_ref()))
            && pattern.as_ref().is_none_or(|pattern| pattern.matches_with(it.location.as_ref(), within_names))
    };
    let mut objects: Vec<_> = bucket.list(Some(&folder)).try_collect().await?;
    objects.sort_by(|a, b| a.location.cmp(&b.location));
    let prefix = folder.parts().map(|name| name.as_ref().to_owned() + "/").collect();
    Ok((objects.iter().filter(is_wanted).cloned().collect(), Some(Listing { prefix, objects })))
}

//! Objects that others have put into a bucket, such as the files of a load. They are only read.

use super::bucket::{Bucket, Provider, environment};
use crate::{Location, StoreError};
use bytes::Bytes;
use futures::TryStreamExt;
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
    /// have wildcards. Names that start with `_` or `.` are then left out, as the markers of Spark and Hadoop have them.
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
        let mut found = matching(&*bucket, &key, pattern, address.ends_with('/')).await.map_err(failed)?;
        if found.is_empty() {
            return Err(StoreError::NotFound(address.into()));
        }
        found.sort_by(|a, b| a.location.cmp(&b.location));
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

async fn matching(
    bucket: &dyn Bucket,
    key: &str,
    pattern: Option<Pattern>,
    is_folder: bool,
) -> Result<Vec<ObjectMeta>, Error> {
    if pattern.is_none() && !key.is_empty() && !is_folder {
        match bucket.head(&Path::parse(key)?).await {
            Err(Error::NotFound { .. }) => {}
            found => return Ok(vec![found?]),
        }
    }
    let folders = key.split('/').take_while(|folder| !folder.contains('*'));
    let folder = Path::parse(folders.collect::<Vec<_>>().join("/"))?;
    let within_names = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
    let is_wanted = |it: &ObjectMeta| {
        let mut names = it.location.prefix_match(&folder).into_iter().flatten();
        it.size > 0
            && !names.any(|name| name.as_ref().starts_with(['_', '.']))
            && pattern.as_ref().is_none_or(|pattern| pattern.matches_with(it.location.as_ref(), within_names))
    };
    let all: Vec<_> = bucket.list(Some(&folder)).try_collect().await?;
    Ok(all.into_iter().filter(is_wanted).collect())
}

//! A store in an S3 bucket. A file is one put, which S3 takes up to 5 GiB; Baton's are far smaller.

use crate::{Store, StoreError};
use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{
    ClientConfigKey, Error, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey},
    path::Path,
    prefix::PrefixStore,
};
use std::{ops::Range, time::Duration};

pub struct S3Store {
    objects: PrefixStore<AmazonS3>,
    name: String,
}

impl S3Store {
    /// Of `variables`, those named `AWS_*` count. Fails if the bucket cannot be listed.
    pub async fn open(bucket: &str, prefix: &str, variables: Vec<(String, String)>) -> Result<Self, StoreError> {
        let name = format!("s3://{bucket}/{prefix}");
        let unusable = |error: &dyn std::error::Error| {
            StoreError::Failed(format!(
                "cannot use {name}: {error}; check that the bucket exists, and AWS_ENDPOINT_URL, AWS_REGION, \
                 AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
            ))
        };
        // Callers have deadlines and retry by themselves, so only hiccups are retried here.
        let retry = RetryConfig { max_retries: 3, retry_timeout: Duration::from_secs(10), ..Default::default() };
        let mut builder = AmazonS3Builder::new()
            .with_retry(retry)
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "10m")
            // Plain HTTP is used only if the endpoint asks for it.
            .with_allow_http(true);
        for (variable, value) in variables.into_iter().filter(|(variable, _)| variable.starts_with("AWS_")) {
            if let Ok(key) = variable.to_ascii_lowercase().parse() {
                builder = builder.with_config(key, value);
            }
        }
        let bucket = builder.with_bucket_name(bucket).build().map_err(|error| unusable(&error))?;
        let objects = PrefixStore::new(bucket, prefix);
        objects.list_with_delimiter(Some(&"probe".into())).await.map_err(|error| unusable(&error))?;
        Ok(Self { objects, name })
    }

    fn failed(&self, verb: &str, path: &str, error: Error) -> StoreError {
        StoreError::Failed(format!("cannot {verb} {path} in {}: {error}", self.name))
    }
}

#[async_trait]
impl Store for S3Store {
    async fn create(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        let object = Path::from(path);
        match self.objects.put_opts(&object, bytes.into(), PutMode::Create.into()).await {
            Ok(_) => Ok(()),
            // S3 also says this to a put that collides with one still under way, which may yet fail.
            Err(Error::AlreadyExists { .. }) if self.objects.head(&object).await.is_ok() => {
                Err(StoreError::Exists(path.into()))
            }
            Err(error) => Err(self.failed("write", path, error)),
        }
    }

    async fn create_unique(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        let put = self.objects.put(&path.into(), bytes.into()).await;
        put.map(drop).map_err(|error| self.failed("write", path, error))
    }

    async fn get(&self, path: &str) -> Result<Bytes, StoreError> {
        match self.objects.get(&path.into()).await {
            Ok(object) => object.bytes().await.map_err(|error| self.failed("read", path, error)),
            Err(Error::NotFound { .. }) => Err(StoreError::NotFound(path.into())),
            Err(error) => Err(self.failed("read", path, error)),
        }
    }

    async fn get_range(&self, path: &str, range: Range<usize>) -> Result<Bytes, StoreError> {
        let object = Path::from(path);
        match self.objects.get_range(&object, range.start as u64..range.end as u64).await {
            Ok(bytes) => Ok(bytes),
            Err(Error::NotFound { .. }) => Err(StoreError::NotFound(path.into())),
            // S3 refuses a range that has none of the object's bytes, and the client has no type for that.
            Err(error) => match self.objects.head(&object).await {
                Ok(found) if range.is_empty() || found.size <= range.start as u64 => Ok(Bytes::new()),
                _ => Err(self.failed("read", path, error)),
            },
        }
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        let listing = self.objects.list_with_delimiter(Some(&folder.into())).await;
        let objects = listing.map_err(|error| self.failed("list", folder, error))?.objects;
        let mut paths: Vec<String> = objects.into_iter().map(|object| object.location.into()).collect();
        paths.sort_unstable();
        Ok(paths)
    }

    async fn list_after(&self, folder: &str, after: &str) -> Result<Vec<String>, StoreError> {
        let objects = self.objects.list_with_offset(Some(&folder.into()), &after.into());
        let paths = objects.map_ok(|object| String::from(object.location)).try_collect::<Vec<_>>().await;
        let mut paths = paths.map_err(|error| self.failed("list", folder, error))?;
        // Some stores ignore where a listing is to start.
        paths.retain(|path| path.as_str() > after);
        paths.sort_unstable();
        Ok(paths)
    }

    async fn delete(&self, path: &str) -> Result<(), StoreError> {
        match self.objects.delete(&path.into()).await {
            Ok(()) | Err(Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(self.failed("delete", path, error)),
        }
    }

    async fn restore(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.create_unique(path, bytes).await
    }
}

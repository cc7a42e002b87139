//! A store in a bucket of S3, of Google Cloud Storage, or of Azure Blob Storage, which calls it a container.
//!
//! A file is one put, which all three take up to about 5 GiB; Baton's are far smaller.

use super::{CLOCK_FILE, listing};
use crate::{OWNERS, Store, StoreError};
use async_trait::async_trait;
use baton_types::{FileId, Millis};
use bytes::Bytes;
use futures::{StreamExt, stream};
use object_store::{
    ClientOptions, Error, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, RetryError,
    aws::AmazonS3Builder,
    azure::MicrosoftAzureBuilder,
    gcp::GoogleCloudStorageBuilder,
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path,
    prefix::PrefixStore,
};
use std::{ops::Range, sync::Arc, time::Duration};

/// The timeout of one request. It is long, since callers have deadlines of their own that follow the size of the file.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);

/// Whose protocol a bucket speaks.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Provider {
    S3,
    Google,
    Azure,
}

impl Provider {
    pub const ALL: [Self; 3] = [Self::S3, Self::Google, Self::Azure];

    pub fn scheme(self) -> &'static str {
        match self {
            Self::S3 => "s3",
            Self::Google => "gs",
            Self::Azure => "az",
        }
    }

    /// The environment variables that most often need correcting.
    pub(super) fn usual_variables(self) -> &'static str {
        match self {
            Self::S3 => "AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
            Self::Google => "GOOGLE_APPLICATION_CREDENTIALS or GOOGLE_SERVICE_ACCOUNT",
            Self::Azure => "AZURE_STORAGE_ACCOUNT_NAME and AZURE_STORAGE_ACCOUNT_KEY",
        }
    }

    pub(super) fn connect(self, bucket: &str, variables: &[(String, String)]) -> Result<Arc<dyn Bucket>, Error> {
        // Callers retry by themselves, so only hiccups are retried here.
        self.connect_retrying(bucket, variables, 3)
    }

    fn connect_retrying(
        self,
        bucket: &str,
        variables: &[(String, String)],
        max_retries: usize,
    ) -> Result<Arc<dyn Bucket>, Error> {
        // The three builders have the same methods, and no trait in common.
        macro_rules! build {
            ($builder:expr, $prefix:literal, $with_bucket:ident) => {{
                let retry = RetryConfig { max_retries, retry_timeout: Duration::from_secs(10), ..Default::default() };
                // Plain HTTP is used only if the endpoint asks for it.
                let client = ClientOptions::new().with_timeout(REQUEST_TIMEOUT).with_allow_http(true);
                let mut builder = $builder.with_retry(retry).with_client_options(client);
                for (variable, value) in variables.iter().filter(|(variable, _)| variable.starts_with($prefix)) {
                    if let Ok(key) = variable.to_ascii_lowercase().parse() {
                        builder = builder.with_config(key, value);
                    }
                }
                Arc::new(builder.$with_bucket(bucket).build()?)
            }};
        }
        Ok(match self {
            Self::S3 => build!(AmazonS3Builder::new(), "AWS_", with_bucket_name),
            Self::Google => build!(GoogleCloudStorageBuilder::new(), "GOOGLE_", with_bucket_name),
            Self::Azure => build!(MicrosoftAzureBuilder::new(), "AZURE_", with_container_name),
        })
    }
}

/// This process's environment variables, among which are a provider's endpoint, region and credentials.
pub(crate) fn environment() -> Vec<(String, String)> {
    std::env::vars_os().filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok())).collect()
}

pub(super) trait Bucket: ObjectStore + PaginatedListStore {}

impl<T: ObjectStore + PaginatedListStore> Bucket for T {}

/// A [`Store`] under one prefix of a bucket.
pub struct BucketStore {
    objects: PrefixStore<Arc<dyn ObjectStore>>,
    /// The same objects, through a client that sends no request twice. The first copy of a deletion could be carried out after
    /// the second was answered, when its announcement is gone (`identity/deletions.rs`).
    deleting: PrefixStore<Arc<dyn ObjectStore>>,
    /// The same bucket without the prefix, for listings that `objects` cannot make.
    bucket: Arc<dyn Bucket>,
    prefix: Path,
    name: String,
}

impl BucketStore {
    /// Connects with the provider's settings among `variables`: `AWS_*`, `GOOGLE_*` or `AZURE_*`. Fails if the bucket
    /// cannot be listed.
    pub async fn open(
        provider: Provider,
        bucket: &str,
        prefix: &str,
        variables: Vec<(String, String)>,
    ) -> Result<Self, StoreError> {
        let name = format!("{}://{bucket}/{prefix}", provider.scheme());
        let usual = provider.usual_variables();
        let unusable = |error| {
            StoreError::Failed(format!("cannot use {name}: {error}; check that the bucket exists, and {usual}"))
        };
        let deleting = provider.connect_retrying(bucket, &variables, 0).map_err(unusable)?;
        let bucket = provider.connect(bucket, &variables).map_err(unusable)?;
        let under = |prefix: Path| Self {
            objects: PrefixStore::new(bucket.clone() as Arc<dyn ObjectStore>, prefix.clone()),
            deleting: PrefixStore::new(deleting.clone() as Arc<dyn ObjectStore>, prefix.clone()),
            bucket: bucket.clone(),
            prefix,
            name: name.clone(),
        };
        let has_files = async |store: &Self, folder: &str| {
            let listing = store.objects.list_with_delimiter(Some(&folder.into())).await;
            listing.map(|it| !it.objects.is_empty()).map_err(unusable)
        };
        // Clusters that were founded before format 9 lie under the percent-encoded form of their prefix.
        let encoded = under(prefix.into());
        if encoded.prefix.as_ref() != prefix
            && (has_files(&encoded, OWNERS).await? || has_files(&encoded, FileId::FOLDER).await?)
        {
            return Ok(encoded);
        }
        let store =
            under(Path::parse(prefix).map_err(|error| StoreError::Failed(format!("cannot use {name}: {error}")))?);
        has_files(&store, "probe").await?;
        Ok(store)
    }

    fn failed(&self, verb: &str, path: &str, error: Error) -> StoreError {
        StoreError::Failed(format!("cannot {verb} {path} in {}: {error}", self.name))
    }

    /// One page of the files directly in `folder`.
    async fn page(&self, folder: &str, from: listing::Position) -> Result<listing::Page, StoreError> {
        let key = |path: &str| String::from(Path::from_iter(self.prefix.parts().chain(Path::from(path).parts())));
        // Without the delimiter, a store that keeps its objects in directories may walk the whole bucket.
        let (offset, page_token) = (from.after.as_deref().map(key), from.token);
        let options = PaginatedListOptions { offset, page_token, delimiter: Some("/".into()), ..Default::default() };
        let page = self.bucket.list_paginated(Some(&(key(folder) + "/")), options).await;
        let page = page.map_err(|error| self.failed("list", folder, error))?;
        let names = page.result.objects.iter().filter_map(|object| object.location.filename());
        Ok(listing::Page { paths: names.map(|name| format!("{folder}/{name}")).collect(), next: page.page_token })
    }

    fn read_failed(&self, path: &str, error: Error) -> StoreError {
        const TOO_MANY_REQUESTS: u16 = 429;
        const UNAVAILABLE: u16 = 503;
        let mut causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
        let status = causes.find_map(|cause| cause.downcast_ref::<RetryError>()?.status());
        match (error, status.map(|status| status.as_u16())) {
            (Error::NotFound { .. }, _) => StoreError::NotFound(path.into()),
            (error, Some(TOO_MANY_REQUESTS | UNAVAILABLE)) => {
                StoreError::SlowDown(self.failed("read", path, error).to_string())
            }
            (error, _) => self.failed("read", path, error),
        }
    }
}

#[async_trait]
impl Store for BucketStore {
    async fn create(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        let object = Path::from(path);
        match self.objects.put_opts(&object, bytes.into(), PutMode::Create.into()).await {
            Ok(_) => Ok(()),
            // S3 also says this to a put that collides with one still under way, which may yet fail.
            Err(Error::AlreadyExists { .. } | Error::Precondition { .. })
                if self.objects.head(&object).await.is_ok() =>
            {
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
            Err(error) => Err(self.read_failed(path, error)),
        }
    }

    async fn get_range(&self, path: &str, range: Range<usize>) -> Result<Bytes, StoreError> {
        let object = Path::from(path);
        let read = self.objects.get_range(&object, range.start as u64..range.end as u64).await;
        match read.map_err(|error| self.read_failed(path, error)) {
            // S3 refuses a range that has none of the object's bytes.
            Err(error @ StoreError::Failed(_)) => match self.objects.head(&object).await {
                Ok(found) if range.is_empty() || found.size <= range.start as u64 => Ok(Bytes::new()),
                _ => Err(error),
            },
            read => read,
        }
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        if folder == FileId::FOLDER {
            return listing::after(None, |from| self.page(folder, from)).await;
        }
        let listing = self.objects.list_with_delimiter(Some(&folder.into())).await;
        let objects = listing.map_err(|error| self.failed("list", folder, error))?.objects;
        let mut paths: Vec<String> = objects.into_iter().map(|object| object.location.into()).collect();
        paths.sort_unstable();
        Ok(paths)
    }

    async fn list_after(&self, folder: &str, after: &str) -> Result<Vec<String>, StoreError> {
        listing::after(Some(after.into()), |from| self.page(folder, from)).await
    }

    async fn delete(&self, path: &str) -> Result<(), StoreError> {
        match self.objects.delete(&path.into()).await {
            Ok(()) | Err(Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(self.failed("delete", path, error)),
        }
    }

    async fn delete_many(&self, paths: &[String]) -> Result<(), StoreError> {
        let objects: Vec<_> = paths.iter().map(|path| Ok(Path::from(path.as_str()))).collect();
        let has_segments = paths.iter().any(|path| path.starts_with(FileId::FOLDER));
        let client = if has_segments { &self.deleting } else { &self.objects };
        let outcomes: Vec<_> = client.delete_stream(stream::iter(objects).boxed()).collect().await;
        match outcomes.into_iter().filter_map(Result::err).find(|error| !matches!(error, Error::NotFound { .. })) {
            Some(error) => Err(self.failed("delete", "files", error)),
            None => Ok(()),
        }
    }

    async fn now(&self) -> Result<Option<Millis>, StoreError> {
        self.restore(CLOCK_FILE, Bytes::new()).await?;
        let written =
            self.objects.head(&CLOCK_FILE.into()).await.map_err(|error| self.failed("read", CLOCK_FILE, error))?;
        // The client gives 1970 if the reply has no time.
        Ok(Some(written.last_modified.timestamp_millis()).filter(|time| *time > 0))
    }

    async fn restore(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.create_unique(path, bytes).await
    }
}

//! Where deep storage is, as an operator writes it.

use crate::{DirStore, FileSequence, S3Store, Sequence, Store, StoreError, require_atomic_create};
use std::{env, fmt, path::PathBuf, str::FromStr, sync::Arc};

/// `DIR` or `s3://BUCKET/PREFIX`.
#[derive(Clone, Debug, PartialEq)]
pub enum Location {
    Dir(PathBuf),
    /// The endpoint, the region and the credentials come from the usual `AWS_*` variables.
    S3 {
        bucket: String,
        prefix: String,
    },
}

impl Location {
    pub async fn open_store(&self) -> Result<Arc<dyn Store>, StoreError> {
        match self {
            Self::Dir(root) => Ok(Arc::new(DirStore::shared(root)?)),
            Self::S3 { bucket, prefix } => {
                let variables = env::vars_os().filter_map(|(k, v)| k.into_string().ok().zip(v.into_string().ok()));
                Ok(Arc::new(S3Store::open(bucket, prefix, variables.collect()).await?))
            }
        }
    }

    /// The catalog's sequence as files in this deep storage, which is refused if it is not fit for that.
    pub async fn open_sequence(&self) -> Result<Arc<dyn Sequence>, StoreError> {
        let store = self.open_store().await?;
        require_atomic_create(&*store).await?;
        Ok(Arc::new(match self {
            Self::Dir(root) => FileSequence::in_dir(root).await?,
            Self::S3 { .. } => FileSequence::in_store(store).await?,
        }))
    }
}

impl FromStr for Location {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once("://") {
            None if !text.is_empty() => Ok(Self::Dir(text.into())),
            Some(("s3", rest)) if !rest.is_empty() && !rest.starts_with('/') => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                Ok(Self::S3 { bucket: bucket.into(), prefix: prefix.trim_matches('/').into() })
            }
            _ => Err(format!("deep storage must be a directory or s3://BUCKET/PREFIX, not `{text}`")),
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Dir(root) => root.display().fmt(f),
            Self::S3 { bucket, prefix } => write!(f, "s3://{bucket}/{prefix}"),
        }
    }
}

//! Where deep storage is, as an operator writes it.

use crate::{
    BucketStore, DirStore, FileSequence, OWNERS, Provider, Sequence, Store, StoreError, require_atomic_create,
    store::bucket::environment,
};
use std::{fmt, path::PathBuf, str::FromStr, sync::Arc};

/// `DIR`, `s3://BUCKET/PREFIX`, `gs://BUCKET/PREFIX` or `az://CONTAINER/PREFIX`.
#[derive(Clone, Debug, PartialEq)]
pub enum Location {
    Dir(PathBuf),
    /// The endpoint, the region and the credentials come from the provider's usual environment variables.
    Bucket {
        provider: Provider,
        bucket: String,
        prefix: String,
    },
}

impl Location {
    pub async fn open_store(&self) -> Result<Arc<dyn Store>, StoreError> {
        match self {
            Self::Dir(root) => Ok(Arc::new(DirStore::shared(root)?)),
            Self::Bucket { provider, bucket, prefix } => {
                Ok(Arc::new(BucketStore::open(*provider, bucket, prefix, environment()).await?))
            }
        }
    }

    /// The catalog's sequence as files in this deep storage, which is refused if it is not fit for that.
    pub async fn open_sequence(&self) -> Result<Arc<dyn Sequence>, StoreError> {
        let store = self.open_store().await?;
        require_atomic_create(&*store).await?;
        Ok(Arc::new(match self {
            Self::Dir(root) => {
                let dir = DirStore::shared(root)?;
                // Only a takeover opens the catalog of a deep storage that has no owner.
                if !dir.list(OWNERS).await?.is_empty() {
                    dir.anchor(OWNERS).await?;
                }
                FileSequence::in_dir_store(dir).await?
            }
            Self::Bucket { .. } => FileSequence::in_store(store).await?,
        }))
    }
}

impl FromStr for Location {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let unknown = || {
            format!(
                "deep storage must be a directory, s3://BUCKET/PREFIX, gs://BUCKET/PREFIX or az://CONTAINER/PREFIX, \
                 not `{text}`"
            )
        };
        match text.split_once("://") {
            None if !text.is_empty() => Ok(Self::Dir(text.into())),
            Some((scheme, rest)) if !rest.is_empty() && !rest.starts_with('/') => {
                let provider = Provider::ALL.into_iter().find(|it| it.scheme() == scheme).ok_or_else(unknown)?;
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                Ok(Self::Bucket { provider, bucket: bucket.into(), prefix: prefix.trim_matches('/').into() })
            }
            _ => Err(unknown()),
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Dir(root) => root.display().fmt(f),
            Self::Bucket { provider, bucket, prefix } => write!(f, "{}://{bucket}/{prefix}", provider.scheme()),
        }
    }
}

//! Where deep storage is, as an operator writes it.

use crate::{DirStore, FileSequence, Sequence, Store, StoreError};
use std::{fmt, path::PathBuf, str::FromStr, sync::Arc};

/// `DIR` or `s3://BUCKET/PREFIX`.
#[derive(Clone, Debug, PartialEq)]
pub enum Location {
    Dir(PathBuf),
}

impl Location {
    pub async fn open_store(&self) -> Result<Arc<dyn Store>, StoreError> {
        match self {
            Self::Dir(root) => Ok(Arc::new(DirStore::shared(root)?)),
        }
    }

    /// The catalog's sequence as files in this deep storage.
    pub async fn open_sequence(&self) -> Result<Arc<dyn Sequence>, StoreError> {
        match self {
            Self::Dir(root) => Ok(Arc::new(FileSequence::in_dir(root).await?)),
        }
    }
}

impl FromStr for Location {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once("://") {
            None if !text.is_empty() => Ok(Self::Dir(text.into())),
            _ => Err(format!("deep storage must be a directory, not `{text}`")),
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Dir(root) => root.display().fmt(f),
        }
    }
}

//! Copies of the commits in deep storage, for a catalog in etcd. With the newest snapshot they replace an etcd that is lost.
//!
//! A copy is a file of consecutive commits, named by the first and the last of their versions. It is written only after
//! they were committed, so copies may overlap but never disagree. See journal/disasters.md.

use crate::{Catalog, CatalogError, codec, replica::apply_stored};
use baton_storage::{Store, StoreError};
use baton_types::Version;
use bytes::Bytes;
use std::{ops::RangeInclusive, sync::Arc};

/// The copies of one owner of deep storage.
pub(crate) struct CommitCopies {
    pub store: Arc<dyn Store>,
    pub folder: String,
}

impl CommitCopies {
    /// The versions in each file, and its path, in the order of their first versions.
    async fn list(&self) -> Result<Vec<(RangeInclusive<Version>, String)>, StoreError> {
        let with_versions = |path: String| {
            let (first, last) = path.rsplit('/').next()?.split_once('-')?;
            Some((Version(first.parse().ok()?)..=Version(last.parse().ok()?), path))
        };
        Ok(self.store.list(&self.folder).await?.into_iter().filter_map(with_versions).collect())
    }

    /// The newest version that has a copy.
    pub async fn last(&self) -> Result<Option<Version>, StoreError> {
        Ok(self.list().await?.iter().map(|(versions, _)| *versions.end()).max())
    }

    /// Stores the commits that follow the version `after`, and returns the version of the last.
    pub async fn store(&self, after: Version, commits: &[Bytes]) -> Result<Version, StoreError> {
        let last = Version(after.0 + commits.len() as u64);
        let path = format!("{}/{:020}-{:020}", self.folder, after.next().0, last.0);
        match self.store.create_unique(&path, codec::encode(&commits)).await {
            Ok(()) | Err(StoreError::Exists(_)) => Ok(last),
            Err(error) => Err(error),
        }
    }

    /// Deletes every file with a commit up to `through`, so that no erased value lasts longer here than in the sequence.
    pub async fn trim(&self, through: Version) -> Result<(), StoreError> {
        let old = self.list().await?.into_iter().filter(|(versions, _)| *versions.start() <= through);
        let paths: Vec<_> = old.map(|(_, path)| path).collect();
        if paths.is_empty() { Ok(()) } else { self.store.delete_many(&paths).await }
    }

    /// Applies the commits that follow `catalog`, up to the first that has no intact copy.
    pub async fn extend(&self, mut catalog: Arc<Catalog>) -> Result<Arc<Catalog>, CatalogError> {
        for (versions, path) in self.list().await? {
            let next = catalog.version.next();
            if !versions.contains(&next) {
                continue;
            }
            let Ok(commits) = codec::decode::<Vec<Bytes>>(&self.store.get_or_damaged(&path).await?) else {
                tracing::error!(path, "a copy of commits is damaged");
                continue;
            };
            for commit in commits.iter().skip((next.0 - versions.start().0) as usize) {
                catalog = apply_stored(&catalog, commit)?;
            }
        }
        Ok(catalog)
    }
}

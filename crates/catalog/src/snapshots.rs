//! Whole versions of the catalog in deep storage, from which a replica starts instead of replaying every commit.

use crate::{Catalog, CatalogError, Damaged, codec, commit_copies::CommitCopies, replica::with_timeout};
use baton_storage::{CatalogAddress, Identity, Store, StoreError};
use baton_types::{Env, EnvExt, Version, format::FormatError};
use bytes::Bytes;
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

/// The snapshot of a large catalog has hundreds of megabytes.
const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// The catalog's snapshots in one folder of deep storage.
pub struct Snapshots {
    env: Arc<dyn Env>,
    store: Arc<dyn Store>,
    folder: String,
    newest_allowed: Version,
    /// The owner of the folder, if it has taken deep storage over.
    successor: Option<Identity>,
    /// `None` if the commits are in deep storage anyway.
    pub(crate) copies: Option<CommitCopies>,
}

impl Snapshots {
    pub fn new(env: Arc<dyn Env>, store: Arc<dyn Store>, folder: &str) -> Self {
        Self { env, store, folder: folder.into(), newest_allowed: Version(u64::MAX), successor: None, copies: None }
    }

    /// The snapshots of the catalog that owns deep storage.
    pub fn of_owner(env: Arc<dyn Env>, store: Arc<dyn Store>, owner: &Identity) -> Self {
        let is_in_etcd = owner.catalog != CatalogAddress::Files;
        let copies = is_in_etcd.then(|| CommitCopies { store: store.clone(), folder: owner.commit_copies_folder() });
        Self {
            successor: (owner.generation > 1).then(|| owner.clone()),
            copies,
            ..Self::new(env, store, &owner.snapshots)
        }
    }

    /// The newest version that deep storage has, as a snapshot and copies of the commits after it.
    pub async fn newest_stored(&self) -> Result<Option<Arc<Catalog>>, CatalogError> {
        match (self.newest_after(Version(0)).await?, &self.copies) {
            (Some(snapshot), Some(copies)) => copies.extend(snapshot).await.map(Some),
            (snapshot, _) => Ok(snapshot),
        }
    }

    pub(crate) fn owner(&self) -> u64 {
        self.successor.as_ref().map_or(0, |owner| owner.membership.token)
    }

    pub(crate) fn has_former_owner(&self) -> bool {
        self.successor.is_some()
    }

    /// Deletes the snapshots of former owners, which may hold erased values.
    pub(crate) async fn delete_former(&self) -> Result<(), StoreError> {
        let Some(owner) = &self.successor else { return Ok(()) };
        owner.delete_former_catalogs(&*self.store).await
    }

    /// Disregards the snapshots after `version`.
    pub fn up_to(self, version: Version) -> Self {
        Self { newest_allowed: version, ..self }
    }

    /// Stores a snapshot of this version, and returns its size in bytes.
    pub async fn store(&self, catalog: Arc<Catalog>) -> Result<usize, CatalogError> {
        let version = catalog.version;
        // A snapshot that the release before cannot read would end the way back to it, once the commits are trimmed.
        let encode =
            move || catalog.format.check(&*catalog).map(|()| codec::encode_at_least(catalog.format, &*catalog));
        let bytes = self.env.compute(encode).await.map_err(|error| CatalogError::Damaged(error.to_string()))?;
        let size = bytes.len();
        self.write(version, bytes).await?;
        Ok(size)
    }

    async fn write(&self, version: Version, bytes: Bytes) -> Result<(), StoreError> {
        match self.store.create_unique(&self.path(version), bytes).await {
            Err(StoreError::Exists(_)) => Ok(()),
            outcome => outcome,
        }
    }

    pub(crate) async fn delete(&self, version: Version) -> Result<(), StoreError> {
        self.store.delete(&self.path(version)).await
    }

    /// Whether the snapshot matches its checksum, and so can be relied on. It is not decoded. A snapshot is listed even if
    /// its writer failed before it was durable, so an intact one is written again.
    pub(crate) async fn secure(&self, version: Version) -> Result<bool, StoreError> {
        let bytes = self.store.get_or_damaged(&self.path(version)).await?;
        let read = bytes.clone();
        let is_intact = self.env.compute(move || codec::decode::<()>(&read).is_ok()).await;
        if is_intact {
            self.write(version, bytes).await?;
        }
        Ok(is_intact)
    }

    /// The versions that have a snapshot, oldest first. It may hang, so the caller sets a deadline.
    pub(crate) async fn versions(&self) -> Result<Vec<Version>, StoreError> {
        let paths = self.store.list(&self.folder).await?;
        let versions = paths.iter().filter_map(|path| path.rsplit('/').next()?.parse().ok().map(Version));
        Ok(versions.filter(|version| *version <= self.newest_allowed).collect())
    }

    /// The newest intact snapshot after `known`.
    pub(crate) async fn newest_after(&self, known: Version) -> Result<Option<Arc<Catalog>>, CatalogError> {
        let mut outcome = Ok(None);
        for version in with_timeout(self.versions()).await?.into_iter().rev().take_while(|version| *version > known) {
            let path = self.path(version);
            let bytes = timeout(READ_TIMEOUT, self.store.get(&path)).await;
            let bytes =
                match bytes.map_err(|_| CatalogError::Unreachable(format!("{path} could not be read in time")))? {
                    Ok(bytes) => bytes,
                    // Storage may report damage as an error, for as long as the file lives.
                    Err(error) => {
                        outcome = Err(error.into());
                        continue;
                    }
                };
            match self.env.compute(move || codec::decode::<Catalog>(&bytes)).await {
                Ok(catalog) if catalog.version == version => return Ok(Some(Arc::new(catalog))),
                Ok(_) => tracing::error!(path, "a snapshot holds another version; trying the one before"),
                Err(Damaged::Format(FormatError::TooNew(format))) => return Err(CatalogError::TooNew(format)),
                Err(error) => tracing::error!(path, %error, "a snapshot is damaged; trying the one before"),
            }
        }
        outcome
    }

    fn path(&self, version: Version) -> String {
        format!("{}/{:020}", self.folder, version.0)
    }
}

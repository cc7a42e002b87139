//! Tells a catalog that has lost a change which a client was told of.
//!
//! Before a client hears that its change is made, the change's version is noted outside the catalog, as the name of an
//! empty file in deep storage and in the coordinator's own folder. No node starts on a catalog that ends before a note.
//! The notes belong to one owner of deep storage, so a takeover is how an operator accepts the loss.

use super::{CatalogAddress, Identity, guard::GuardedStore};
use crate::{Appended, Read, Sequence, Store, StoreError, sequence::files::highest};
use async_trait::async_trait;
use baton_types::Version;
use bytes::Bytes;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::{sync::Mutex, time::timeout};

/// A place that takes longer than this is done without, so that changes can be made while deep storage hangs.
const NOTE_TIMEOUT: Duration = Duration::from_secs(2);
/// Older notes are deleted with one in this many, since that takes a listing.
const NOTES_PER_CLEANUP: u64 = 16;

/// The highest version of this owner's catalog that `place` has a note of, or 0.
pub(super) async fn highest_in(place: &dyn Store, identity: &Identity) -> Result<Version, StoreError> {
    Ok(highest(&place.list(&identity.confirmation_folder()).await?))
}

/// A coordinator's sequence, which notes the positions that are confirmed to clients.
pub struct ConfirmingSequence {
    inner: Arc<dyn Sequence>,
    /// The guard of deep storage, if the commits are files in it. They are then written only while it permits writes.
    guard: Option<Arc<GuardedStore>>,
    folder: String,
    /// The highest position that is to be noted. Changes that wait together share one note.
    wanted: AtomicU64,
    deep: Place,
    own: Place,
}

struct Place {
    store: Arc<dyn Store>,
    /// The last position that this process has noted here, and how many it has. It is locked during a write.
    noted: Mutex<(Version, u64)>,
}

impl ConfirmingSequence {
    /// `own` is the coordinator's folder.
    pub fn new(inner: Arc<dyn Sequence>, identity: &Identity, deep: Arc<GuardedStore>, own: Arc<dyn Store>) -> Self {
        let guard = (identity.catalog == CatalogAddress::Files).then(|| deep.clone());
        let [deep, own] = [deep, own].map(|store| Place { store, noted: Mutex::default() });
        Self { inner, guard, folder: identity.confirmation_folder(), wanted: AtomicU64::default(), deep, own }
    }

    fn require_ownership(&self) -> Result<(), StoreError> {
        self.guard.as_ref().map_or(Ok(()), |guard| guard.require_ownership())
    }

    async fn note(&self, place: &Place, position: Version) -> Result<(), StoreError> {
        let write = async {
            let mut noted = place.noted.lock().await;
            let (last, count) = *noted;
            if last >= position {
                return Ok(());
            }
            let wanted = Version(self.wanted.load(Ordering::Relaxed));
            let path = format!("{}/{:016}", self.folder, wanted.0);
            match place.store.create_unique(&path, Bytes::new()).await {
                Ok(()) | Err(StoreError::Exists(_)) => *noted = (wanted, count + 1),
                Err(error) => return Err(error),
            }
            if count % NOTES_PER_CLEANUP == 0 {
                tokio::spawn(delete_before(place.store.clone(), self.folder.clone(), path));
            }
            Ok(())
        };
        timeout(NOTE_TIMEOUT, write).await.unwrap_or_else(|_| Err(StoreError::Failed("it does not answer".into())))
    }
}

/// A failure only leaves the older notes for the next cleanup.
async fn delete_before(store: Arc<dyn Store>, folder: String, kept: String) {
    let mut older = store.list(&folder).await.unwrap_or_default();
    older.retain(|path| *path < kept);
    _ = store.delete_many(&older).await;
}

#[async_trait]
impl Sequence for ConfirmingSequence {
    async fn append(&self, position: Version, commit: Bytes) -> Result<Appended, StoreError> {
        self.require_ownership()?;
        self.inner.append(position, commit).await
    }

    async fn read(&self, from: Version) -> Result<Read, StoreError> {
        self.inner.read(from).await
    }

    async fn trim(&self, through: Version) -> Result<(), StoreError> {
        self.require_ownership()?;
        self.inner.trim(through).await
    }

    /// One note is enough, or a table could not be dropped to make room in a deep storage that is full.
    async fn confirm(&self, position: Version) -> Result<(), StoreError> {
        self.wanted.fetch_max(position.0, Ordering::Relaxed);
        let (deep, own) = tokio::join!(self.note(&self.deep, position), self.note(&self.own, position));
        deep.or(own)
    }
}

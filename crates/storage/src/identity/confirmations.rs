//! Tells a catalog that has lost a change which a client was told of.
//!
//! Before a client hears that its change is made, the change's version is noted outside the catalog, as the name of an
//! empty file in deep storage and in the coordinator's own folder. No node starts on a catalog that ends before a note.
//! Deep storage may go back together with the catalog, so every node also keeps a copy of the newest note
//! that it has seen there. A deep storage whose notes end before that one has another history, however long it is.
//! A node that finds so *marks* that deep storage as an old copy, which stops the nodes that do not know better. It does not
//! if its own notes are from a location at which that deep storage has never been: it has then run on a copy itself.
//!
//! One lost file must not look like that, so each note has a *twin*: a key in etcd, or a second file if the catalog is in deep
//! storage. Only a history that lacks both is another. A node that does not read etcd leaves a *doubt* among the notes and waits,
//! and a coordinator answers with the note or with the mark. See journal/disasters.md.
//!
//! The notes belong to one owner of deep storage, so a takeover is how an operator accepts the loss.

use super::{
    CatalogAddress, CatalogHome, Identity, LOCATIONS, Mismatch, guard::GuardedStore, join::JoiningNode, vouching,
};
use crate::{Appended, Read, Sequence, Store, StoreError, sequence::files::highest};
use async_trait::async_trait;
use baton_types::Version;
use bytes::Bytes;
use futures::future::BoxFuture;
use std::{
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, timeout},
};
use xxhash_rust::xxh3::xxh3_64;

/// A place that takes longer than this is done without, so that changes take effect while deep storage hangs.
pub(super) const NOTE_TIMEOUT: Duration = Duration::from_secs(2);
/// Older notes are deleted with one in this many, since that takes a listing.
const NOTES_PER_CLEANUP: u64 = 16;
/// The ending of the note that marks an old copy.
const LOST: &str = ".lost";
/// Comes before the version in the name of a doubt.
const DOUBT: &str = "/doubt-";
/// A coordinator passes the newest note on for this long after it has listed the notes, which it does every few seconds.
const LOOK_LIFETIME: Duration = Duration::from_secs(15);
/// The file in a node's folder that names the `--deep-storage` on which it last ran.
const LAST_LOCATION: &str = "confirmations/location";

/// The highest version that each place has a note of, or 0.
#[derive(Clone, Copy, Debug, Default)]
pub struct Notes {
    deep: Version,
    /// `None` if it is in etcd, which this node does not read.
    twin: Option<Version>,
    own: Version,
    copied: Version,
    /// From the mark of an old copy.
    lost: Version,
}

/// The highest versions among deep storage's notes, and among its marks.
fn noted_and_lost(paths: Vec<String>) -> (Version, Version) {
    let (marks, notes): (Vec<_>, Vec<_>) = paths.into_iter().partition(|path| path.ends_with(LOST));
    (highest(&notes), highest(&marks))
}

impl Notes {
    /// Reads this owner's notes.
    pub(super) async fn read(node: &JoiningNode<'_>, identity: &Identity) -> Result<Self, StoreError> {
        let folder = identity.confirmation_folder();
        let copied = highest(&node.folder.list(&copies_folder(&folder)).await?);
        let own = highest(&node.folder.list(&folder).await?);
        let (deep, lost) = noted_and_lost(node.deep.list(&folder).await?);
        let twin = match (&identity.catalog, node.catalog) {
            (CatalogAddress::Files, _) => Some(highest(&node.deep.list(&twins_folder(&folder)).await?)),
            (_, Some(CatalogHome::Etcd(etcd))) => Some(etcd.confirmed().await?),
            _ => None,
        };
        Ok(Self { deep, twin, own, copied, lost })
    }

    /// Whether neither deep storage nor the twins, as far as this node reads them, have the note that it has copied.
    fn lacks_copied(&self) -> bool {
        self.deep.max(self.twin.unwrap_or_default()) < self.copied
    }

    /// Writes a lost note again from its twin. The node has been found to belong to this deep storage.
    pub(super) async fn mend(&self, deep: &dyn Store, identity: &Identity) -> Result<(), StoreError> {
        let Some(twin) = self.twin.filter(|twin| self.deep < self.copied && self.copied <= *twin) else {
            return Ok(());
        };
        tracing::warn!(version = %twin, "deep storage has lost the note of a confirmed change; writing it again");
        deep.restore(&note_path(&identity.confirmation_folder(), twin), Bytes::new()).await
    }

    /// Leaves the judgement to the coordinators if it depends on a twin in etcd. Returns the version that is in doubt.
    pub(super) async fn raise_doubt(
        &self,
        node: &JoiningNode<'_>,
        identity: &Identity,
    ) -> Result<Option<Version>, StoreError> {
        if self.twin.is_some() || self.lost > Version(0) || comes_from_elsewhere(node).await? {
            return Ok(None);
        }
        let path = format!("{}{DOUBT}{}", identity.confirmation_folder(), self.copied);
        node.deep.restore(&path, Bytes::new()).await.map(|()| Some(self.copied))
    }

    /// Takes the copied `note` of a node that has vouched for the cluster for this node's own.
    pub(super) fn inherit(&mut self, note: Version) {
        self.copied = self.copied.max(note);
    }

    /// Writes the copied note to the node's `own` folder.
    pub(super) async fn keep_inherited(&self, own: &dyn Store, identity: &Identity) -> Result<(), StoreError> {
        if self.copied == Version(0) {
            return Ok(());
        }
        own.restore(&note_path(&copies_folder(&identity.confirmation_folder()), self.copied), Bytes::new()).await
    }

    /// Marks the node's deep storage if these notes show that it has gone back, and not only the catalog that ends at `head`.
    pub(super) async fn mark_old_copy(
        &self,
        head: Option<Version>,
        node: &JoiningNode<'_>,
        identity: &Identity,
    ) -> Result<(), StoreError> {
        let lacks_note = self.lacks_copied() && self.lost == Version(0) && self.mismatch(head).is_some();
        if lacks_note && !comes_from_elsewhere(node).await? {
            let path = note_path(&identity.confirmation_folder(), self.copied) + LOST;
            node.deep.create_unique(&path, Bytes::new()).await?;
        }
        Ok(())
    }

    /// Why a catalog that ends at `head` cannot be the one that the notes were made for, if it cannot. Not every role
    /// knows the head.
    pub(super) fn mismatch(&self, head: Option<Version>) -> Option<Mismatch> {
        let confirmed = self.deep.max(self.own).max(self.copied);
        if let Some(head) = head.filter(|head| *head < confirmed) {
            return Some(Mismatch::LostCommits { head, confirmed });
        }
        if self.lost > Version(0) {
            return Some(Mismatch::OtherHistory { confirmed: self.lost });
        }
        // Backups leave the notes out, so a deep storage without any proves nothing.
        (self.deep > Version(0) && self.lacks_copied()).then_some(Mismatch::OtherHistory { confirmed: self.copied })
    }
}

/// The empty file which says that a deep storage, or the one that it was copied from, has been used at this location.
fn location_path(location: &str) -> String {
    format!("{LOCATIONS}/{:016x}", xxh3_64(location.as_bytes()))
}

/// Records in the node's folder, and then in its deep storage, where the notes that it is going to copy are from.
pub(super) async fn record_location(node: &JoiningNode<'_>) -> Result<(), StoreError> {
    let path = location_path(node.location);
    if node.folder.get_if_exists(LAST_LOCATION).await?.is_none_or(|last| last != path) {
        node.folder.restore(LAST_LOCATION, path.clone().into()).await?;
    }
    if !node.deep.list(LOCATIONS).await?.contains(&path) {
        node.deep.restore(&path, Bytes::new()).await?;
    }
    Ok(())
}

/// Whether the node last ran at a location where its present deep storage has never been. This one is then no earlier state
/// of that one, though that one may be a copy of this one.
async fn comes_from_elsewhere(node: &JoiningNode<'_>) -> Result<bool, StoreError> {
    let Some(last) = node.folder.get_if_exists(LAST_LOCATION).await? else { return Ok(false) };
    Ok(last != location_path(node.location) && node.deep.list(LOCATIONS).await?.iter().all(|path| last != *path))
}

fn copies_folder(notes_folder: &str) -> String {
    format!("{notes_folder}-copied")
}

fn twins_folder(notes_folder: &str) -> String {
    format!("{notes_folder}-twins")
}

/// The version that is in doubt, if this is the path of a doubt.
fn doubted(path: &str) -> Option<Version> {
    path.split_once(DOUBT)?.1.parse().ok().map(Version)
}

fn note_path(folder: &str, version: Version) -> String {
    format!("{folder}/{:016}", version.0)
}

/// Keeps a copy of deep storage's newest note in a node's folder, and vouches with it for nodes that have none.
pub struct NoteCopier {
    guard: Arc<GuardedStore>,
    notes_folder: String,
    copied: Place,
    /// When the notes were last listed, and nothing was wrong with them.
    looked_at: parking_lot::Mutex<Option<Instant>>,
    coordinators: OnceLock<AskCoordinators>,
}

/// Gives the highest [`Sequence::newest_note`] of any coordinator.
type AskCoordinators = Box<dyn Fn() -> BoxFuture<'static, Option<Version>> + Send + Sync>;

impl NoteCopier {
    /// `own` is the node's folder.
    pub fn new(identity: &Identity, guard: Arc<GuardedStore>, own: Arc<dyn Store>) -> Arc<Self> {
        let (notes_folder, (looked_at, coordinators)) = (identity.confirmation_folder(), Default::default());
        Arc::new(Self {
            guard,
            copied: Place::new(own, copies_folder(&notes_folder)),
            notes_folder,
            looked_at,
            coordinators,
        })
    }

    /// From now on the notes are listed only while `ask` gives none. A running coordinator obeys marks and vouches for newcomers itself.
    pub fn prefer_coordinators(&self, ask: AskCoordinators) {
        _ = self.coordinators.set(ask);
    }

    /// Looks at the notes in each `interval`, until the node has dropped its deep storage.
    pub async fn run(self: Arc<Self>, interval: Duration) {
        while Arc::strong_count(&self.guard) > 1 {
            self.look().await;
            sleep(interval).await;
        }
    }

    /// The mark of an old copy stops the node. Whatever fails is left for the next look.
    async fn look(&self) {
        if let Some(ask) = self.coordinators.get()
            && let Some(noted) = ask().await
        {
            _ = self.copied.note(noted).await;
            return;
        }
        let Ok(Ok(paths)) = timeout(NOTE_TIMEOUT, self.guard.list(&self.notes_folder)).await else { return };
        match noted_and_lost(paths.clone()) {
            (noted, Version(0)) => {
                _ = self.copied.note(noted).await;
                *self.looked_at.lock() = Some(Instant::now());
                _ = timeout(NOTE_TIMEOUT, self.answer(&paths)).await;
                if let Some(version) = paths.iter().filter_map(|path| doubted(path)).max().filter(|it| *it > noted) {
                    _ = timeout(LOOK_LIFETIME, self.settle_doubt(version)).await;
                }
            }
            (_, confirmed) => self.guard.give_up(Mismatch::OtherHistory { confirmed }),
        }
    }

    /// On a coordinator, writes the note that another node misses if etcd has its twin, and otherwise the mark of an old copy.
    async fn settle_doubt(&self, doubted: Version) -> Result<(), StoreError> {
        let Some(etcd) = &self.guard.etcd else { return Ok(()) };
        let twin = etcd.confirmed().await?;
        self.guard.require_original(etcd).await?;
        if twin < doubted {
            return self.guard.create(&(note_path(&self.notes_folder, doubted) + LOST), Bytes::new()).await;
        }
        tracing::warn!(version = %twin, "deep storage has lost the note of a confirmed change; writing it again");
        self.guard.create(&note_path(&self.notes_folder, twin), Bytes::new()).await
    }

    async fn answer(&self, paths: &[String]) -> Result<(), StoreError> {
        if paths.iter().any(|path| vouching::is_question_or_answer(path)) {
            let note = highest(&self.copied.store.list(&self.copied.folder).await?);
            for answer in vouching::answers_due(paths, note) {
                self.guard.create(&answer, Bytes::new()).await?;
            }
        }
        Ok(())
    }
}

/// The sequence of a coordinator or a broker, which notes the positions that are confirmed to clients.
pub struct ConfirmingSequence {
    inner: Arc<dyn Sequence>,
    /// If the commits are files in deep storage, they are written only while its guard permits writes.
    is_in_files: bool,
    deep: Place,
    /// Used only if the commits are files.
    twins: Place,
    own: Place,
    /// Also in the node's folder, but only for positions that deep storage has a note of.
    pub copier: Arc<NoteCopier>,
}

struct Place {
    store: Arc<dyn Store>,
    folder: String,
    /// The highest position that is to be noted. Changes that wait together share one note.
    wanted: AtomicU64,
    /// The last position that this process has noted here, and how many it has. It is locked during a write.
    noted: Mutex<(Version, u64)>,
}

impl ConfirmingSequence {
    /// `own` is the node's folder.
    pub fn new(inner: Arc<dyn Sequence>, identity: &Identity, deep: Arc<GuardedStore>, own: Arc<dyn Store>) -> Self {
        let (folder, is_in_files) = (identity.confirmation_folder(), identity.catalog == CatalogAddress::Files);
        let copier = NoteCopier::new(identity, deep.clone(), own.clone());
        let twins = Place::new(deep.clone(), twins_folder(&folder));
        Self { inner, is_in_files, deep: Place::new(deep, folder.clone()), twins, own: Place::new(own, folder), copier }
    }

    /// Like [`NoteCopier::run`], until the sequence is dropped.
    pub async fn keep_copying_notes(sequence: Weak<Self>, interval: Duration) {
        while let Some(this) = sequence.upgrade() {
            this.copier.look().await;
            drop(this);
            sleep(interval).await;
        }
    }

    fn require_ownership(&self) -> Result<(), StoreError> {
        if self.is_in_files { self.copier.guard.require_ownership() } else { Ok(()) }
    }
}

impl Place {
    fn new(store: Arc<dyn Store>, folder: String) -> Self {
        Self { store, folder, wanted: AtomicU64::default(), noted: Mutex::default() }
    }

    async fn note(&self, position: Version) -> Result<(), StoreError> {
        self.wanted.fetch_max(position.0, Ordering::Relaxed);
        let write = async {
            let mut noted = self.noted.lock().await;
            let (last, count) = *noted;
            if last >= position {
                return Ok(());
            }
            let wanted = Version(self.wanted.load(Ordering::Relaxed));
            let path = note_path(&self.folder, wanted);
            match self.store.create_unique(&path, Bytes::new()).await {
                Ok(()) | Err(StoreError::Exists(_)) => *noted = (wanted, count + 1),
                Err(error) => return Err(error),
            }
            if count % NOTES_PER_CLEANUP == 0 {
                tokio::spawn(delete_before(self.store.clone(), self.folder.clone(), path));
            }
            Ok(())
        };
        timeout(NOTE_TIMEOUT, write).await.unwrap_or_else(|_| Err(StoreError::Failed("it does not answer".into())))
    }
}

/// A failure only leaves the older notes for the next cleanup. A node that still waits for an answer asks again.
async fn delete_before(store: Arc<dyn Store>, folder: String, kept: String) {
    let mut older = store.list(&folder).await.unwrap_or_default();
    let is_question = |path: &str| vouching::is_question_or_answer(path) || doubted(path).is_some();
    older.retain(|path| (*path < kept && !path.ends_with(LOST)) || is_question(path));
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

    async fn usage(&self) -> Option<crate::Usage> {
        self.inner.usage().await
    }

    async fn trim(&self, through: Version) -> Result<(), StoreError> {
        self.require_ownership()?;
        self.inner.trim(through).await
    }

    /// One note is enough, or a table could not be dropped to make room in a deep storage that is full.
    async fn confirm(&self, position: Version) -> Result<(), StoreError> {
        let twin = async {
            if self.is_in_files { self.twins.note(position).await } else { self.inner.confirm(position).await }
        };
        let (deep, own, _) =
            tokio::join!(self.deep.note(position), self.own.note(position), timeout(NOTE_TIMEOUT, twin));
        if deep.is_ok() && own.is_ok() {
            _ = self.copier.copied.note(position).await;
        }
        deep.or(own)
    }

    async fn require_unfenced(&self) -> Result<(), StoreError> {
        if self.is_in_files { Ok(()) } else { self.copier.guard.require_unfenced().await }
    }

    fn newest_note(&self) -> Option<Version> {
        let has_just_looked = self.copier.looked_at.lock().is_some_and(|at| at.elapsed() < LOOK_LIFETIME);
        let noted = Version(self.copier.copied.wanted.load(Ordering::Relaxed));
        (has_just_looked && self.copier.guard.require_ownership().is_ok()).then_some(noted)
    }
}

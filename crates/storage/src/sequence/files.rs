//! The sequence as create-if-absent files. There is no lock, so a paused process holds up nobody.
//!
//! ```text
//! sequence/commits/N.claim    whoever creates this owns position N
//! sequence/commits/N.commit   a second copy, made once the claim is durable and before the append is acknowledged
//! sequence/floor/N            empty: the positions up to N are trimmed
//! ```
//!
//! - Readers look for `.commit`, so they see only what is durable and seldom wait for a sync. A claim without it is an
//!   append under way, or one whose copy has been lost. Nobody can tell which, so whoever finds it completes it.
//! - An object store may answer 404 for a moment although it has the object. So there the head is found by a listing,
//!   which starts at the reader's last commit. A trim never deletes the newest commit, so a listing that shows nothing
//!   newer proves the head by itself, whatever has been trimmed.
//! - A trim raises the floor *before* it deletes. Everybody looks at the floor *after* touching a position, and
//!   disregards what they found or made at or below it. So a file that a paused writer re-creates there fools nobody,
//!   and neither does the absence of one.

use super::{READ_COMMITS, checksum, witness::Witness};
use crate::{
    Appended, DirStore, Read, Sequence, Store, StoreError,
    store::{WRITE_ADVICE, dir::Dir},
};
use async_trait::async_trait;
use baton_types::Version;
use bytes::Bytes;
use futures::future::{join_all, try_join, try_join_all};
use parking_lot::RwLock;
use std::{
    collections::BTreeSet,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::time::Instant;

const COMMITS: &str = "sequence/commits";
const FLOOR: &str = "sequence/floor";
/// Where a takeover puts the commits that follow a gap.
pub(crate) const AFTER_GAP: &str = "sequence/after-gap";
/// How many of the newest floor markers a trim keeps. A listing that races with a trim may miss the marker that is
/// being made, so the ones before it stay.
const FLOORS_KEPT: usize = 8;
/// One read of an object store fetches at most this many commits, all at once. So it takes a few round trips at most.
const FETCHES_AT_ONCE: usize = 64;
/// One read of a directory returns what it has after this long. The caller's deadline would throw all of it away.
const READ_TIME: Duration = Duration::from_millis(250);

/// A [`Sequence`] in files of a directory or of an object store.
pub struct FileSequence {
    store: Arc<dyn Store>,
    /// The same store, if it is a directory. That needs no listing to find the head, and allows two short cuts.
    dir: Option<DirStore>,
    /// Every position up to this one has been claimed, so a file that is missing there is not the head.
    claimed: AtomicU64,
    witness: RwLock<Option<Witness>>,
}

impl FileSequence {
    pub async fn in_dir(root: impl AsRef<Path>) -> Result<Self, StoreError> {
        Self::in_dir_store(DirStore::shared(root)?).await
    }

    pub(crate) async fn in_dir_store(dir: DirStore) -> Result<Self, StoreError> {
        Ok(Self { dir: Some(dir.clone()), ..Self::in_store(Arc::new(dir)).await? })
    }

    /// `store` must let exactly one of several racing `create`s succeed, and list what it has acknowledged.
    pub async fn in_store(store: Arc<dyn Store>) -> Result<Self, StoreError> {
        let claimed = highest_claim(&*store).await?.0.into();
        Ok(Self { store, dir: None, claimed, witness: RwLock::default() })
    }

    async fn floor(&self) -> Result<Version, StoreError> {
        Ok(highest(&self.store.list(FLOOR).await?))
    }

    fn is_claimed(&self, position: Version) -> bool {
        position.0 <= self.claimed.load(Ordering::Relaxed)
    }

    fn note_claimed(&self, position: Version) {
        self.claimed.fetch_max(position.0, Ordering::Relaxed);
    }

    async fn file(&self, path: &str) -> Result<Option<Bytes>, StoreError> {
        match self.store.get_or_damaged(path).await {
            Err(StoreError::NotFound(_)) => Ok(None),
            bytes => bytes.map(Some),
        }
    }

    /// Shows a durable claim to readers. A directory need not sync this: every process that starts after a loss of
    /// power finds the claim.
    async fn publish(&self, position: Version, stored: Bytes) -> Result<(), StoreError> {
        let (claim, commit) = (claim_path(position), commit_path(position));
        created(match &self.dir {
            Some(dir) => dir.writing(move |dir| dir.copy_unsynced(&claim, &commit, &stored)).await,
            None => self.store.create(&commit, stored).await,
        })
        .map(drop)
    }

    /// Whether the sequence is known to reach `position`, whatever has become of the files there.
    async fn was_passed(&self, position: Version) -> Result<bool, StoreError> {
        Ok(self.is_claimed(position) || self.file(&commit_path(position.next())).await?.is_some())
    }

    /// Whether nobody has claimed a position whose second copy was not found.
    async fn is_empty(&self, position: Version) -> Result<bool, StoreError> {
        Ok(!self.was_passed(position).await? && self.file(&claim_path(position)).await?.is_none())
    }

    /// The commit at `position`, or `None` at the head. Neither means anything at or below the floor. In an object
    /// store the position must be known to be claimed, since a 404 proves nothing there.
    async fn commit(&self, position: Version) -> Result<Option<Bytes>, StoreError> {
        let published = self.file(&commit_path(position)).await?;
        if let Some(commit) = published.as_ref().and_then(|stored| checksum::verify(position, stored)) {
            return Ok(Some(commit));
        }
        if published.is_none() && self.is_empty(position).await? {
            return Ok(None);
        }
        let stored = self.file(&claim_path(position)).await?.unwrap_or_default();
        let commit = checksum::verify(position, &stored).ok_or_else(|| {
            StoreError::Failed(format!(
                "both copies of catalog commit {position} in {COMMITS} are damaged or missing; see docs/guides/catalog.md"
            ))
        })?;
        if published.is_some() {
            let restored = self.store.restore(&commit_path(position), stored).await;
            tracing::warn!(?restored, "{} was damaged; its claim is intact", commit_path(position));
        } else {
            // The claim's writer may have stopped before it synced the folder. Creating it again does that.
            created(self.store.create(&claim_path(position), stored.clone()).await)?;
            self.publish(position, stored).await?;
        }
        Ok(Some(commit))
    }

    /// The short cut for a read that finds nothing new: whether a [`Witness`] proves that `next` is the first empty
    /// position.
    async fn is_surely_head(&self, next: Version) -> bool {
        let Some(dir) = self.dir.as_ref().filter(|_| next.0 > 1 && !self.is_claimed(next)) else { return false };
        if self.witness.read().as_ref().is_some_and(|witness| witness.next == next && witness.still_holds()) {
            return true;
        }
        let find = move |dir: &Dir| {
            let paths =
                [commit_path(Version(next.0 - 1)), claim_path(next), commit_path(next), commit_path(next.next())];
            let paths = paths.map(|path| dir.full_path(&path));
            // No trim has begun that would delete the witness, or has let a paused writer re-create it below the floor.
            Witness::open(next, paths).filter(|_| dir.list(FLOOR).is_ok_and(|floors| highest(&floors) < next))
        };
        let Some(witness) = dir.reading(find).await else { return false };
        *self.witness.write() = Some(witness);
        true
    }

    /// Reads an object store without regard to the floor.
    async fn listed_commits(&self, from: Version) -> Result<Read, StoreError> {
        // A reader that knows itself to be far behind needs no listing to tell it so.
        if !self.is_claimed(Version(from.0 + FETCHES_AT_ONCE as u64)) {
            let last_read = Version(from.0.saturating_sub(1));
            let listed = highest(&self.store.list_after(COMMITS, &format!("{COMMITS}/{:016}", last_read.0)).await?);
            if listed < last_read {
                return Err(super::ends_before(from));
            }
            self.note_claimed(listed);
        }
        let positions = from.0..self.claimed.load(Ordering::Relaxed) + 1;
        let fetches = positions.clone().take(FETCHES_AT_ONCE).map(|position| self.commit(Version(position)));
        let mut commits = Vec::new();
        for fetched in join_all(fetches).await {
            match fetched {
                Ok(commit) => commits.push(commit.expect("a claimed position is not the head")),
                Err(error) if commits.is_empty() => return Err(error),
                // The next read starts at the commit that failed.
                Err(_) => break,
            }
        }
        Ok(Read::Commits { head: from.0 + commits.len() as u64 >= positions.end, commits })
    }

    /// Reads a directory without regard to the floor.
    async fn commits(&self, from: Version) -> Result<Read, StoreError> {
        let (mut commits, started) = (Vec::new(), Instant::now());
        for position in (from.0..).map(Version).take(READ_COMMITS) {
            if !commits.is_empty() && started.elapsed() > READ_TIME {
                break;
            }
            let Some(commit) = self.commit(position).await? else {
                if commits.is_empty() && from.0 > 1 && !self.holds(Version(from.0 - 1)).await? {
                    return Err(super::ends_before(from));
                }
                return Ok(Read::Commits { commits, head: true });
            };
            self.note_claimed(position);
            commits.push(commit);
        }
        Ok(Read::Commits { commits, head: false })
    }

    async fn holds(&self, position: Version) -> Result<bool, StoreError> {
        Ok(self.file(&commit_path(position)).await?.is_some() || self.file(&claim_path(position)).await?.is_some())
    }
}

#[async_trait]
impl Sequence for FileSequence {
    async fn append(&self, position: Version, commit: Bytes) -> Result<Appended, StoreError> {
        let stored = checksum::add(position, &commit);
        // Asking first keeps a stale writer from filling the place of a claim that the disk has lost.
        let is_free = async {
            Ok::<_, StoreError>(!self.was_passed(position).await? && self.file(&commit_path(position)).await?.is_none())
        };
        let follows = async { Ok(position.0 == 1 || self.holds(Version(position.0 - 1)).await?) };
        let (free, follows) = try_join(is_free, follows).await?;
        // After a gap, no node that starts could read this commit. A trim leaves the position at its floor in place.
        if free && !follows {
            return if position <= self.floor().await? {
                Ok(Appended::Taken)
            } else {
                Err(super::ends_before(position))
            };
        }
        let with_advice = |error| StoreError::Failed(format!("{error}. {WRITE_ADVICE}"));
        let ours =
            free && created(self.store.create(&claim_path(position), stored.clone()).await).map_err(with_advice)?;
        self.note_claimed(position);
        // Whoever won, readers must see the commit before the caller hears that the position is filled.
        let published = if ours { self.publish(position, stored).await } else { self.commit(position).await.map(drop) };
        if position <= self.floor().await? {
            return Ok(Appended::Taken);
        }
        published.map(|()| if ours { Appended::Yes } else { Appended::Taken })
    }

    async fn read(&self, from: Version) -> Result<Read, StoreError> {
        if self.is_surely_head(from).await {
            return Ok(Read::Commits { commits: Vec::new(), head: true });
        }
        let read = if self.dir.is_some() { self.commits(from).await } else { self.listed_commits(from).await };
        if self.dir.is_none() && matches!(&read, Ok(Read::Commits { commits, .. }) if commits.is_empty()) {
            return read;
        }
        if from <= self.floor().await? { Ok(Read::Trimmed) } else { read }
    }

    async fn trim(&self, through: Version) -> Result<(), StoreError> {
        created(self.store.create(&format!("{FLOOR}/{:016}", through.0), Bytes::new()).await)?;
        let floors = self.store.list(FLOOR).await?;
        let commits = self.store.list(COMMITS).await?;
        // `through` itself stays, so that a sequence that was ever used is never empty.
        let trimmed = commits.iter().filter(|path| position_of(path).is_some_and(|position| position < through));
        let paths: Vec<_> = trimmed.chain(&floors[..floors.len().saturating_sub(FLOORS_KEPT)]).cloned().collect();
        match &self.dir {
            // Witnesses rely on the order.
            Some(dir) => dir.delete_in_order(&mut paths.into()).await,
            None => self.store.delete_many(&paths).await,
        }
    }
}

/// A position without a commit before others that have one. A copy that is made beside a running cluster can have such a
/// gap, since a listing may miss one new file and find the next. The commits before it are a whole catalog.
pub struct Gap {
    pub at: Version,
    later_paths: Vec<String>,
}

impl Gap {
    /// The first gap that a reader would meet who starts from the newest snapshot in the folder `snapshots`.
    pub async fn find(store: &dyn Store, snapshots: &str) -> Result<Option<Self>, StoreError> {
        let mut paths = store.list(COMMITS).await?;
        let (head, mut snapshots) = (highest(&paths), store.list(snapshots).await?);
        snapshots.retain(|path| position_of(path) <= Some(head));
        let mut at = highest(&snapshots).max(highest(&store.list(FLOOR).await?)).next();
        let positions: BTreeSet<_> = paths.iter().filter_map(|path| position_of(path)).collect();
        // This listing may itself have run beside commits.
        while at < head && (positions.contains(&at) || store.get_if_exists(&claim_path(at)).await?.is_some()) {
            at = at.next();
        }
        paths.retain(|path| position_of(path) > Some(at));
        Ok((at < head).then_some(Self { at, later_paths: paths }))
    }

    /// The commits before the gap, for reading while the later ones are still in place.
    pub async fn commits_before(&self, store: Arc<dyn Store>) -> Result<Arc<dyn Sequence>, StoreError> {
        Ok(Arc::new(BeforeGap { files: FileSequence::in_store(store).await?, gap: self.at }))
    }

    /// Moves the commits after the gap out of the sequence, and returns the folder that has them now.
    pub async fn set_aside(&self, store: &dyn Store) -> Result<&'static str, StoreError> {
        for path in &self.later_paths {
            store.restore(&path.replacen(COMMITS, AFTER_GAP, 1), store.get_or_damaged(path).await?).await?;
        }
        store.delete_many(&self.later_paths).await.map(|()| AFTER_GAP)
    }
}

/// A sequence that ends at a gap, and can only be read.
struct BeforeGap {
    files: FileSequence,
    gap: Version,
}

impl BeforeGap {
    fn refuse_write(&self) -> StoreError {
        StoreError::Failed(format!("catalog commit {} is missing", self.gap))
    }
}

#[async_trait]
impl Sequence for BeforeGap {
    async fn append(&self, _position: Version, _commit: Bytes) -> Result<Appended, StoreError> {
        Err(self.refuse_write())
    }

    async fn read(&self, from: Version) -> Result<Read, StoreError> {
        if from <= self.files.floor().await? {
            return Ok(Read::Trimmed);
        }
        let fetches = (from.0..self.gap.0).take(FETCHES_AT_ONCE).map(|position| self.files.commit(Version(position)));
        let commits = try_join_all(fetches).await?;
        let commits: Vec<_> = commits.into_iter().map(|it| it.expect("a claimed position is not the head")).collect();
        Ok(Read::Commits { head: from.0 + commits.len() as u64 >= self.gap.0, commits })
    }

    async fn trim(&self, _through: Version) -> Result<(), StoreError> {
        Err(self.refuse_write())
    }
}

/// The highest position that has a file, or 0.
pub(crate) async fn highest_claim(store: &dyn Store) -> Result<Version, StoreError> {
    Ok(highest(&store.list(COMMITS).await?))
}

/// Whether it was this call that made the file.
fn created(result: Result<(), StoreError>) -> Result<bool, StoreError> {
    match result {
        Err(StoreError::Exists(_)) => Ok(false),
        result => result.map(|()| true),
    }
}

fn claim_path(position: Version) -> String {
    format!("{COMMITS}/{:016}.claim", position.0)
}

fn commit_path(position: Version) -> String {
    format!("{COMMITS}/{:016}.commit", position.0)
}

fn position_of(path: &str) -> Option<Version> {
    path.rsplit('/').next()?.split('.').next()?.parse().ok().map(Version)
}

pub(crate) fn highest(paths: &[String]) -> Version {
    paths.iter().filter_map(|path| position_of(path)).max().unwrap_or_default()
}

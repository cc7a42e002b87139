//! A node's copy of the catalog: it follows the sequence (rule 2) and, on the leader, extends it.

use crate::{Catalog, Damaged, Draft, Newest, Snapshots, codec, recent::RecentCommits};
use baton_storage::{Appended, FIRST_SNAPSHOTS, Read, Sequence, Store, StoreError};
use baton_types::{Env, EnvExt, Epoch, Format, Version, format::FormatError};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{sleep, timeout},
};

/// The sequence is trimmed only up to the oldest of these, so a damaged snapshot can be rebuilt from the one before.
const SNAPSHOTS_KEPT: usize = 2;
/// A call to the sequence that takes longer than this is given up and made again.
const SEQUENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause after a failed call to the sequence. It is short, since queries and checkpoints wait for the retry.
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// How often an idle replica reads, so that it is never far behind.
const IDLE_READ_INTERVAL: Duration = Duration::from_millis(250);

/// Why the catalog could not be read or extended.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CatalogError {
    #[error("the catalog cannot be reached: {0}")]
    Unreachable(String),
    #[error("the catalog is damaged: {0}; see docs/guides/catalog.md")]
    Damaged(String),
    #[error("this node is too old for the catalog: {}", FormatError::TooNew(*.0))]
    TooNew(Format),
    /// Another coordinator has written. Whether our own commit went in before it is unknown.
    #[error("another coordinator leads now")]
    Superseded,
}

impl From<StoreError> for CatalogError {
    fn from(error: StoreError) -> Self {
        Self::Unreachable(error.to_string())
    }
}

type Head = Result<Arc<Catalog>, CatalogError>;

/// A node's copy of the catalog, which a background task keeps up to date.
pub struct Replica {
    sequence: Arc<dyn Sequence>,
    snapshots: Snapshots,
    newest: watch::Sender<Arc<Catalog>>,
    /// The commits that led to `newest`. It is locked while that is extended, so no commit is applied twice.
    recent: Mutex<RecentCommits>,
    has_read_head: AtomicBool,
    /// The callers of [`Self::head`] that wait for the next read. The requests in flight on this node bound their
    /// number.
    head_requests: mpsc::UnboundedSender<oneshot::Sender<Head>>,
    /// Why the last read of the head failed, if it did.
    read_failure: Mutex<Option<CatalogError>>,
    /// Why the last attempt to commit failed, until anybody's commit succeeds.
    commit_failure: Mutex<Option<CatalogError>>,
    /// The epoch in which this node last copied commits to deep storage, and how far. It is locked during a write.
    copied: tokio::sync::Mutex<Option<(Epoch, Version)>>,
}

impl Replica {
    /// Starts a replica of a catalog that has never taken over from another, and so has its snapshots in the first
    /// folder.
    pub fn start(env: Arc<dyn Env>, sequence: Arc<dyn Sequence>, store: Arc<dyn Store>) -> Arc<Self> {
        Self::start_with(&*env, sequence, Snapshots::new(env.clone(), store, FIRST_SNAPSHOTS))
    }

    /// Starts a replica that begins from one of these snapshots.
    pub fn start_with(env: &dyn Env, sequence: Arc<dyn Sequence>, snapshots: Snapshots) -> Arc<Self> {
        Self::start_from(Arc::default(), env, sequence, snapshots)
    }

    /// Starts a replica that has a version already, such as another node's.
    pub fn start_from(
        first: Arc<Catalog>,
        env: &dyn Env,
        sequence: Arc<dyn Sequence>,
        snapshots: Snapshots,
    ) -> Arc<Self> {
        let (head_requests, asked) = mpsc::unbounded_channel();
        let replica = Arc::new(Self {
            sequence,
            snapshots,
            newest: watch::Sender::new(first),
            recent: Mutex::default(),
            has_read_head: AtomicBool::new(false),
            head_requests,
            read_failure: Mutex::default(),
            commit_failure: Mutex::default(),
            copied: tokio::sync::Mutex::default(),
        });
        env.start(replica.clone().follow(asked));
        replica
    }

    /// A version no older than the head was when this was called. Calls that wait together share one read.
    pub async fn head(&self) -> Head {
        let (answer, answered) = oneshot::channel();
        _ = self.head_requests.send(answer);
        answered.await.unwrap_or_else(|_| Err(CatalogError::Unreachable("this node is stopping".into())))
    }

    /// The newest version seen so far. It may be behind the head, and behind what other nodes have told clients.
    pub fn newest(&self) -> Arc<Catalog> {
        self.newest.borrow().clone()
    }

    /// Whether [`Self::newest`] is known to be as new as every version that this node's earlier runs have seen.
    pub fn has_read_head(&self) -> bool {
        self.has_read_head.load(Ordering::Acquire)
    }

    /// The newest version, for a replica that has `known`. `None` if an earlier run may have seen a newer one.
    pub fn newest_since(&self, known: Version) -> Option<Newest> {
        self.has_read_head().then(|| {
            let version = self.newest.borrow().version;
            Newest { version, commits: if version > known { self.commits_after(known) } else { Vec::new() } }
        })
    }

    /// All the commits after `known`, or none if some of them are no longer kept.
    pub fn commits_after(&self, known: Version) -> Vec<Bytes> {
        self.recent.lock().after(known)
    }

    /// A number that changes when another catalog takes deep storage over.
    pub fn owner(&self) -> u64 {
        self.snapshots.owner()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<Catalog>> {
        self.newest.subscribe()
    }

    /// Why this node cannot read or extend the catalog at the moment, for an operator.
    pub fn problem(&self) -> Option<String> {
        if let Some(error) = &*self.read_failure.lock() {
            return Some(error.to_string());
        }
        self.commit_failure.lock().as_ref().map(|error| match error {
            CatalogError::Unreachable(why) => format!("nothing can be committed to the catalog: {why}"),
            other => other.to_string(),
        })
    }

    async fn follow(self: Arc<Self>, mut asked: mpsc::UnboundedReceiver<oneshot::Sender<Head>>) {
        let mut waiting: Vec<oneshot::Sender<Head>> = Vec::new();
        loop {
            // Callers that ask from here on wait for the next read, since this one may have been sent before they
            // arrived.
            let head = self.catch_up().await;
            if let Err(error) = &head {
                tracing::warn!(%error, "cannot read the catalog");
            }
            *self.read_failure.lock() = head.as_ref().err().cloned();
            for request in waiting.drain(..) {
                _ = request.send(head.clone());
            }
            if head.is_err() {
                sleep(RETRY_PAUSE).await;
            }
            _ = timeout(IDLE_READ_INTERVAL, asked.recv_many(&mut waiting, usize::MAX)).await;
        }
    }

    async fn catch_up(&self) -> Head {
        let mut catalog = self.newest();
        if catalog.version == Version::default() {
            catalog = self.snapshots.newest_after(catalog.version).await?.unwrap_or(catalog);
        }
        loop {
            let Read::Commits { commits, head } = with_timeout(self.sequence.read(catalog.version.next())).await?
            else {
                let lost = || CatalogError::Damaged(format!("no snapshot after version {} is intact", catalog.version));
                catalog = self.snapshots.newest_after(catalog.version).await?.ok_or_else(lost)?;
                continue;
            };
            catalog = self.extend(catalog, commits)?;
            if head {
                self.has_read_head.store(true, Ordering::Release);
                return Ok(catalog);
            }
        }
    }

    /// Applies the commits that follow `base`, unless that has been done meanwhile, and returns the newest version.
    pub fn extend(&self, base: Arc<Catalog>, commits: Vec<Bytes>) -> Head {
        let mut recent = self.recent.lock();
        let newest = self.newest();
        let applied = newest.version.0.checked_sub(base.version.0);
        let mut catalog = if applied.is_some() { newest } else { base };
        for bytes in commits.into_iter().skip(applied.unwrap_or(0) as usize) {
            catalog = apply_stored(&catalog, &bytes)?;
            // A copy, since the bytes may be a small part of a connection's buffer.
            recent.push(catalog.version, Bytes::copy_from_slice(&bytes));
        }
        self.publish(&catalog);
        Ok(catalog)
    }

    /// Makes a committed version the newest, unless there is a newer one.
    pub fn publish(&self, catalog: &Arc<Catalog>) {
        self.newest.send_if_modified(|newest| {
            let newer = catalog.version > newest.version;
            if newer {
                *newest = catalog.clone();
                *self.commit_failure.lock() = None;
            }
            newer
        });
    }

    /// Makes a draft the next version. After a failure it sends the same bytes again, and when the position is taken it
    /// looks at whose they are (rule 1), so it returns only when the outcome is known or no longer ours to act on.
    pub async fn commit(&self, draft: Draft) -> Head {
        let position = draft.commit.version;
        let bytes = codec::encode_at_least(draft.next.format, &draft.commit);
        let outcome = self.append(position, bytes.clone()).await;
        *self.commit_failure.lock() = None;
        outcome?;
        let catalog = Arc::new(draft.next);
        self.recent.lock().push(position, bytes);
        self.publish(&catalog);
        Ok(catalog)
    }

    async fn append(&self, position: Version, bytes: Bytes) -> Result<(), CatalogError> {
        loop {
            let found = match with_timeout(self.sequence.append(position, bytes.clone())).await {
                Ok(Appended::Yes) => return Ok(()),
                Ok(Appended::Taken) => with_timeout(self.sequence.read(position)).await,
                Err(error) => Err(error),
            };
            match found {
                Ok(Read::Commits { commits, .. }) if commits.first() == Some(&bytes) => return Ok(()),
                Ok(Read::Commits { commits, .. }) if commits.is_empty() => {}
                Ok(Read::Commits { commits, .. }) => {
                    let base = self.newest();
                    let unknown =
                        commits.into_iter().skip(base.version.next().0.saturating_sub(position.0) as usize).collect();
                    return self.extend(base, unknown).and(Err(CatalogError::Superseded));
                }
                Ok(Read::Trimmed) => return Err(CatalogError::Superseded),
                Err(error) => {
                    tracing::warn!(%position, %error, "a commit's outcome is unknown; trying again");
                    *self.commit_failure.lock() = Some(error);
                }
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Makes sure that the loss of a committed version would be noticed, before a client is told of it.
    pub async fn confirm(&self, version: Version) -> Result<(), StoreError> {
        self.sequence.confirm(version).await
    }

    /// See [`Sequence::require_unfenced`].
    pub async fn require_unfenced(&self) -> Result<(), StoreError> {
        self.sequence.require_unfenced().await
    }

    /// Makes sure that deep storage has all commits up to this version, should etcd be lost. Calls that wait together share one
    /// write. It may hang, so the caller sets a deadline.
    pub async fn copy_commits(&self, catalog: &Catalog) -> Result<(), CatalogError> {
        // A leader of an earlier release would never delete the copies.
        let Some(copies) = self.snapshots.copies.as_ref().filter(|_| catalog.format >= Format::V0_5) else {
            return Ok(());
        };
        let mut copied = self.copied.lock().await;
        let mut last = match copied.filter(|(epoch, _)| *epoch == catalog.epoch) {
            Some((_, last)) => last,
            None => copies.last().await?.unwrap_or_default(),
        };
        while last < catalog.version {
            let recent = self.commits_after(last);
            let read = match recent.is_empty() {
                true => self.sequence.read(last.next()).await?,
                false => Read::Commits { commits: recent, head: false },
            };
            last = match read {
                Read::Commits { commits, .. } if !commits.is_empty() => copies.store(last, &commits).await?,
                _ => {
                    let covering = self.snapshots.versions().await?.into_iter().find(|version| *version > last);
                    covering.ok_or_else(|| CatalogError::Damaged(format!("commit {} is gone", last.next())))?
                }
            };
            *copied = Some((catalog.epoch, last));
        }
        *copied = Some((catalog.epoch, last));
        Ok(())
    }

    /// See [`Sequence::newest_note`].
    pub fn newest_note(&self) -> Option<Version> {
        self.sequence.newest_note()
    }

    /// Whether this catalog has taken deep storage over, and so given up whatever another had written after it.
    pub fn has_taken_over(&self) -> bool {
        self.snapshots.has_former_owner()
    }

    /// Stores a snapshot of a committed version, and returns its size. It may hang, so the caller sets a deadline.
    pub async fn snapshot(&self, catalog: Arc<Catalog>) -> Result<usize, CatalogError> {
        self.snapshots.store(catalog).await
    }

    /// Lets go of the commits and snapshots that a snapshot in `within` covers, and returns that snapshot's version. The
    /// start of `within` is what the last call returned. A trim may delete thousands of files, so the caller sets a
    /// deadline.
    pub async fn trim(&self, within: Range<Version>) -> Result<Version, CatalogError> {
        let versions = self.snapshots.versions().await?;
        let spare = &versions[..(versions.len() + 1).saturating_sub(SNAPSHOTS_KEPT)];
        let Some((&oldest_kept, older)) = spare[..spare.partition_point(|it| *it < within.end)].split_last() else {
            return Ok(within.start);
        };
        if oldest_kept > within.start {
            // Either of the two may be damaged next, and then the other is all that is left.
            for &version in [oldest_kept].iter().chain(versions.last()) {
                if !self.snapshots.secure(version).await? {
                    return Ok(within.start);
                }
            }
            self.sequence.trim(oldest_kept).await?;
        }
        for version in older {
            self.snapshots.delete(*version).await?;
        }
        if oldest_kept > within.start {
            self.snapshots.delete_former().await?;
            if let Some(copies) = &self.snapshots.copies {
                copies.trim(oldest_kept).await?;
            }
        }
        Ok(oldest_kept)
    }

    /// See [`Sequence::usage`].
    pub async fn usage(&self) -> Option<baton_storage::Usage> {
        self.sequence.usage().await
    }

    /// The versions that have a snapshot, oldest first.
    pub async fn snapshots(&self) -> Result<Vec<Version>, CatalogError> {
        with_timeout(self.snapshots.versions()).await
    }
}

/// The version that an encoded commit makes of the one before it.
pub(crate) fn apply_stored(catalog: &Catalog, commit: &[u8]) -> Head {
    let damaged = |why: String| CatalogError::Damaged(format!("commit {}: {why}", catalog.version.next()));
    let commit = codec::decode(commit).map_err(|error| match error {
        Damaged::Format(FormatError::TooNew(format)) => CatalogError::TooNew(format),
        error => damaged(error.to_string()),
    })?;
    Ok(Arc::new(catalog.apply(commit).map_err(|error| damaged(error.to_string()))?))
}

pub(crate) async fn with_timeout<T>(call: impl Future<Output = Result<T, StoreError>>) -> Result<T, CatalogError> {
    Ok(timeout(SEQUENCE_TIMEOUT, call).await.map_err(|_| CatalogError::Unreachable("it does not answer".into()))??)
}

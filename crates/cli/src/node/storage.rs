//! Opening deep storage and the catalog's sequence, once they are known to be this cluster's.

use crate::security::Security;
use anyhow::Context;
use baton_catalog::{Node, Role};
use baton_storage::{
    CatalogHome, ConfirmingSequence, DirStore, EtcdSequence, GuardedStore, Identity, JoinError, JoiningNode, Location,
    Mismatch, NoteCopier, OWNERS, Sequence, Store, StoreError,
};
use baton_types::FileId;
use std::{
    os::unix::fs::MetadataExt,
    path::{self, Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};

const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How often a node looks whether a coordinator has founded the cluster. All nodes of a new one start together.
const FOUNDING_POLL: Duration = Duration::from_millis(100);
/// How long a node waits for the cluster to be founded before it reports that there is none.
const FOUNDING_TIMEOUT: Duration = Duration::from_secs(5);
/// An attempt to join that takes longer is made again, since a request to a store may hang for minutes.
const JOIN_TIMEOUT: Duration = Duration::from_secs(30);
/// How often a node looks for a newer note of a confirmed change in a directory, and in a bucket, where listings cost money.
/// There it asks the coordinators first.
const NOTE_POLL: Duration = Duration::from_millis(100);
const BUCKET_NOTE_POLL: Duration = Duration::from_secs(5);

/// Where a cluster's data and catalog are. All its nodes must agree, for ever.
#[derive(Clone, clap::Args)]
pub struct Storage {
    /// A directory that all nodes share, or a URL with s3://, gs:// or az://; `up` takes DIR/deep
    #[arg(long, value_name = "DIR|URL")]
    pub deep_storage: Option<Location>,
    // This takes the catalog out of deep storage, where a bucket bills each read of the head: about $52 a month for an
    // idle broker or coordinator. A read from etcd waited 0.75 to 1.1 ms. It is off because one machine needs no
    // further service, and reads the head from files in 2.2 µs of CPU time. Turn it on for a cluster of several
    // machines that stays up. See journal/file-sequence.md.
    /// Keep the catalog in this etcd, instead of in deep storage
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    pub etcd: Vec<String>,
    /// Tells apart the clusters that share an etcd [default: baton]
    #[arg(long, value_name = "PREFIX")]
    pub etcd_prefix: Option<String>,
}

/// What a process does with the catalog.
#[derive(Clone, Copy)]
pub enum CatalogUse<'a> {
    None,
    Read,
    /// The process writes the catalog. If no cluster exists yet, it founds one and is recorded as the founder under
    /// this name.
    Write(&'a str),
}

impl<'a> CatalogUse<'a> {
    pub(super) fn of(node: &'a Node) -> Self {
        match node.role {
            Role::Coordinator => Self::Write(&node.name),
            Role::Broker => Self::Read,
            Role::Ingester | Role::Server | Role::Log => Self::None,
        }
    }
}

/// Whose word a process takes that its deep storage is no old copy, if its own folder does not remember the cluster.
#[derive(Clone, Copy, PartialEq)]
pub enum Vouching {
    /// That of a running node, which it asks through deep storage.
    Needed,
    /// It has that of a coordinator, or only starts nodes that check for themselves.
    Done,
}

/// Storage that belongs to the same cluster as the node's folder.
pub struct Joined {
    pub identity: Identity,
    pub deep: Arc<GuardedStore>,
    /// The catalog's sequence, or `None` if the node does not use the catalog.
    pub catalog: Option<Arc<dyn Sequence>>,
    pub notes: Arc<NoteCopier>,
}

/// A cluster's identity, with the places that are taken to be its own.
pub(super) struct Places {
    pub identity: Identity,
    pub deep: Arc<dyn Store>,
    pub home: Option<CatalogHome>,
}

impl Storage {
    pub fn location(&self) -> anyhow::Result<&Location> {
        self.deep_storage.as_ref().context("say where the cluster's data is, with --deep-storage")
    }

    pub fn has_catalog_in_bucket(&self) -> bool {
        self.etcd.is_empty() && matches!(self.deep_storage, Some(Location::Bucket { .. }))
    }

    /// Refuses a node's own folder of files that is, or holds, this or any other deep storage. A server deletes its
    /// copies as it likes, and they have the names of their originals.
    pub fn require_apart_from(&self, data: &Path) -> anyhow::Result<()> {
        let copies = data.join(FileId::FOLDER);
        let mut overlaps = [data.into(), copies.join("..")].iter().any(|root: &PathBuf| root.join(OWNERS).exists());
        if let Some(Location::Dir(deep)) = &self.deep_storage {
            // Links and mounts give one folder several paths, so those that exist are compared by their inodes.
            let inode = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
            let is_same = |a: &Path, b: &Path| a == b || inode(a).is_some_and(|a| Some(a) == inode(b));
            let (data, deep) = (path::absolute(data)?, deep.canonicalize().or_else(|_| path::absolute(deep))?);
            overlaps |= deep.ancestors().any(|it| is_same(it, &data)) || is_same(&deep.join(FileId::FOLDER), &copies);
        }
        anyhow::ensure!(
            !overlaps,
            "{} is where this node keeps and deletes its own files, but it holds a deep storage; give the node a --dir \
             that is apart from every --deep-storage",
            data.display()
        );
        Ok(())
    }

    /// Opens deep storage without checking which cluster owns it.
    pub async fn open_deep(&self, time_limit: Duration) -> anyhow::Result<Arc<dyn Store>> {
        let location = self.location()?;
        retry_open(time_limit, || location.open_store()).await.context("cannot use --deep-storage")
    }

    pub async fn open_home(&self, security: &Security, time_limit: Duration) -> anyhow::Result<CatalogHome> {
        if self.etcd.is_empty() {
            return Ok(CatalogHome::Files);
        }
        let (prefix, tls) = (self.etcd_prefix.as_deref().unwrap_or("baton"), security.etcd()?);
        let etcd = retry_open(time_limit, || EtcdSequence::connect_with(&self.etcd, prefix, tls.clone())).await;
        Ok(CatalogHome::Etcd(Arc::new(etcd.context("cannot reach etcd; check --etcd")?)))
    }

    pub async fn open_sequence(&self, home: &CatalogHome, time_limit: Duration) -> anyhow::Result<Arc<dyn Sequence>> {
        let location = self.location()?;
        match home {
            CatalogHome::Etcd(etcd) => Ok(etcd.clone()),
            CatalogHome::Files => {
                let files = retry_open(time_limit, || location.open_sequence()).await;
                files.context("cannot keep the catalog in --deep-storage")
            }
        }
    }

    /// Fails at once if the places belong to different clusters, and after `time_limit` if one cannot be reached. A node
    /// that cannot found a cluster waits a few seconds for one.
    pub async fn join(
        &self,
        dir: &Path,
        catalog_use: CatalogUse<'_>,
        vouching: Vouching,
        security: &Security,
        time_limit: Duration,
    ) -> anyhow::Result<Joined> {
        let places = self.verify(dir, catalog_use, vouching, security, time_limit).await?;
        self.guard(places, dir, catalog_use, time_limit).await
    }

    /// The part of [`Self::join`] that opens the places and compares them.
    pub(super) async fn verify(
        &self,
        dir: &Path,
        catalog_use: CatalogUse<'_>,
        vouching: Vouching,
        security: &Security,
        time_limit: Duration,
    ) -> anyhow::Result<Places> {
        let (location, folder, deep) = (self.location()?, DirStore::shared(dir)?, self.open_deep(time_limit).await?);
        let (home, founder) = match catalog_use {
            CatalogUse::None => (None, None),
            CatalogUse::Read => (Some(self.open_home(security, time_limit).await?), None),
            CatalogUse::Write(name) => {
                (Some(self.open_home(security, time_limit).await?), Some(format!("{name} on {location}")))
            }
        };
        let named = location.to_string();
        let applicant = JoiningNode {
            folder: &folder,
            deep: &*deep,
            location: &named,
            catalog: home.as_ref(),
            founder: founder.as_deref(),
        };
        let identity = admit(&applicant, vouching, time_limit).await;
        let identity = identity.with_context(|| format!("cannot use {location} with the folder {}", dir.display()))?;
        retry_open(time_limit, || deep.anchor(OWNERS)).await.context("cannot use --deep-storage")?;
        Ok(Places { identity, deep, home })
    }

    /// The rest of [`Self::join`], which makes no call to deep storage unless the catalog is there.
    pub(super) async fn guard(
        &self,
        Places { identity, deep, home }: Places,
        dir: &Path,
        catalog_use: CatalogUse<'_>,
        time_limit: Duration,
    ) -> anyhow::Result<Joined> {
        let (location, folder) = (self.location()?, DirStore::shared(dir)?);
        let etcd = match (&home, catalog_use) {
            (Some(CatalogHome::Etcd(etcd)), CatalogUse::Write(_)) => Some(etcd.clone()),
            _ => None,
        };
        let deep = GuardedStore::with_etcd(deep, identity.clone(), etcd);
        let interval = if matches!(location, Location::Dir(_)) { NOTE_POLL } else { BUCKET_NOTE_POLL };
        let (catalog, notes) = if let Some(home) = home {
            let sequence = self.open_sequence(&home, time_limit).await?;
            let sequence = Arc::new(ConfirmingSequence::new(sequence, &identity, deep.clone(), Arc::new(folder)));
            tokio::spawn(ConfirmingSequence::keep_copying_notes(Arc::downgrade(&sequence), interval));
            (Some(sequence.clone() as _), sequence.copier.clone())
        } else {
            let notes = NoteCopier::new(&identity, deep.clone(), Arc::new(folder));
            tokio::spawn(notes.clone().run(interval));
            (None, notes)
        };
        Ok(Joined { deep, identity, catalog, notes })
    }

    /// Returns once deep storage is seen to have another owner. This is for a node that started with only the identity
    /// in its own folder.
    pub async fn taken_over(&self, identity: Identity) -> anyhow::Result<Mismatch> {
        Ok(GuardedStore::new(self.open_deep(Duration::MAX).await?, identity).taken_over().await)
    }
}

fn silence() -> StoreError {
    StoreError::Failed("it does not answer".into())
}

async fn admit(applicant: &JoiningNode<'_>, vouching: Vouching, time_limit: Duration) -> Result<Identity, JoinError> {
    let started = Instant::now();
    loop {
        let join = async {
            match vouching {
                Vouching::Needed => applicant.join().await,
                Vouching::Done => applicant.join_vouched().await,
            }
        };
        match timeout(JOIN_TIMEOUT, join).await.unwrap_or_else(|_| Err(silence().into())) {
            Err(JoinError::NotFounded) if started.elapsed() < FOUNDING_TIMEOUT.min(time_limit) => {
                sleep(FOUNDING_POLL).await;
            }
            Err(error @ (JoinError::Store(_) | JoinError::DamagedOwner | JoinError::InDoubt(_)))
                if started.elapsed() < time_limit =>
            {
                tracing::warn!(%error, "cannot start yet; trying again");
                sleep(RETRY_PAUSE).await;
            }
            outcome => return outcome,
        }
    }
}

/// Retries `open` until `time_limit` has passed, since a node may start during an outage of the storage that it needs.
async fn retry_open<T, F>(time_limit: Duration, open: impl Fn() -> F) -> Result<T, StoreError>
where
    F: Future<Output = Result<T, StoreError>>,
{
    let started = Instant::now();
    loop {
        match timeout(JOIN_TIMEOUT, open()).await.unwrap_or_else(|_| Err(silence())) {
            Err(error) if started.elapsed() < time_limit => tracing::warn!(%error, "cannot start yet; trying again"),
            outcome => return outcome,
        }
        sleep(RETRY_PAUSE).await;
    }
}

//! Which cluster a catalog, a deep storage and a node's folder belong to. All three hold the same [`Identity`].
//!
//! ```text
//! deep storage     cluster/owners/N         the record with the highest N names the catalog that owns these files
//!                  cluster/takeovers/TOKEN  the record that a takeover meant to add, whether or not it got that far
//!                  cluster/fences/TOKEN     a recovery has begun to replace this owner, which confirms no more changes
//!                  cluster/pulses/TOKEN/    counts that this catalog has reached, if it is in etcd (`pulse`)
//!                  cluster/deleting/, cluster/spare/   deletions that are under way, and copies against them (`deletions`)
//!                  cluster/locations/       where these files have been used, before they were copied too (`confirmations`)
//!                  cluster/remembered/TOKEN this owner's nodes have run, so a new one needs the word of one (`vouching`)
//!                  confirmations/TOKEN/     versions that clients have been told of (`confirmations`)
//!                  commits/TOKEN/           copies of this catalog's commits, if it is in etcd
//! the catalog      PREFIX/cluster in etcd, or sequence/cluster beside the commits
//! a node's folder  cluster, and confirmations/
//! ```
//!
//! A node that starts compares them (`join` reads and writes, `judge` decides). One that runs reaches deep storage only
//! through a `guard`, which notices when another catalog has taken over.

pub mod confirmations;
mod deletions;
pub mod guard;
pub mod join;
mod judge;
mod pulse;
pub mod vouching;

use crate::{EtcdSequence, Store, StoreError, sequence::files::AFTER_GAP};
use baton_types::{ClusterId, Format, Membership, Version};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{collections::BTreeSet, fmt, sync::Arc};
use xxhash_rust::xxh3::xxh3_64;

/// The folder of the catalog's snapshots in deep storage, until another catalog takes over.
pub const FIRST_SNAPSHOTS: &str = "catalog/snapshots";
/// The folder of the owners' records. It is never replaced, so it is the [anchor](Store::anchor) of deep storage.
pub const OWNERS: &str = "cluster/owners";
const TAKEOVERS: &str = "cluster/takeovers";
const FENCES: &str = "cluster/fences";
const PULSES: &str = "cluster/pulses";
const LOCATIONS: &str = "cluster/locations";
const CONFIRMATIONS: &str = "confirmations";
const COMMIT_COPIES: &str = "commits";
const IN_FILE_CATALOG: &str = "sequence/cluster";
const IN_NODE_FOLDER: &str = "cluster";

/// The record that names a cluster, and the catalog that owns its deep storage.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    pub membership: Membership,
    /// 1 for a new cluster, and one more after each takeover.
    pub generation: u64,
    pub catalog: CatalogAddress,
    /// The folder of this catalog's snapshots. A catalog that takes over gets a new one, so a snapshot that the former
    /// owner writes late is never taken for its own.
    pub snapshots: String,
    /// Who made this record. Only the founder of a cluster may finish a founding that was interrupted.
    pub made_by: String,
    /// The format of this record. Records from before the first release have none.
    #[serde(default)]
    pub format: Format,
}

impl Identity {
    /// Deletes what takeovers have left of this owner's predecessors: their snapshots, and the commits that were copied or set aside.
    /// The snapshots of takeovers that failed go too.
    pub async fn delete_former_catalogs(&self, deep: &dyn Store) -> Result<(), StoreError> {
        let mut folders = BTreeSet::from([FIRST_SNAPSHOTS.to_owned(), AFTER_GAP.to_owned()]);
        for path in [deep.list(OWNERS).await?, deep.list(TAKEOVERS).await?].concat() {
            let owner: Option<Self> = read_checked_line(&deep.get_or_damaged(&path).await?);
            let former = owner.filter(|it| it.generation <= self.generation);
            folders.extend(former.into_iter().flat_map(|it| [it.commit_copies_folder(), it.snapshots]));
        }
        folders.remove(&self.commit_copies_folder());
        folders.remove(&self.snapshots);
        for folder in folders {
            let paths = deep.list(&folder).await?;
            if !paths.is_empty() {
                deep.delete_many(&paths).await?;
            }
        }
        Ok(())
    }
}

/// Where a catalog is. A restored copy has the same contents as its original, but another address.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CatalogAddress {
    /// In the deep storage itself, so the two are moved and copied together.
    Files,
    /// etcd keeps its id when members are replaced, and gets a new one when it is restored with a new token.
    Etcd { id: u64, prefix: String },
}

impl fmt::Display for CatalogAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Files => f.write_str("in deep storage (no --etcd)"),
            Self::Etcd { id, prefix } => write!(f, "in the etcd with the id {id:x}, under --etcd-prefix {prefix}"),
        }
    }
}

/// Why a node must not use the storage that it was given. Each message names the setting to check.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Mismatch {
    #[error(
        "--dir belongs to cluster {folder}, but --deep-storage to cluster {deep}; correct the one that is wrong, or \
         empty --dir to move this node to cluster {deep}"
    )]
    ForeignFolder { folder: ClusterId, deep: ClusterId },
    #[error(
        "--dir belongs to cluster {0}, but --deep-storage holds no cluster; correct --deep-storage or mount it, or \
         empty --dir to start a new cluster"
    )]
    FolderWithoutDeepStorage(ClusterId),
    #[error(
        "the catalog at --etcd and --etcd-prefix is in use, but --deep-storage holds no cluster; correct \
         --deep-storage or mount it, or give a new cluster an --etcd-prefix of its own"
    )]
    CatalogWithoutDeepStorage,
    #[error(
        "the catalog at --etcd and --etcd-prefix belongs to cluster {catalog}, but --deep-storage to cluster {deep}; \
         correct the one that is wrong"
    )]
    ForeignCatalog { catalog: ClusterId, deep: ClusterId },
    #[error(
        "--deep-storage belongs to cluster {cluster}, whose catalog is {owner}, but this node's catalog is {ours} and \
         does not know that cluster; correct --etcd and --etcd-prefix, or give a new cluster a --deep-storage of its \
         own. If the catalog was lost, see docs/guides/catalog.md"
    )]
    UnknownToCatalog { cluster: ClusterId, owner: CatalogAddress, ours: CatalogAddress },
    #[error(
        "the catalog at --etcd is a copy or a former catalog of cluster {cluster}: --deep-storage is owned by the one \
         {owner}. Correct --etcd and --etcd-prefix, or run `baton catalog take-over` if this one is to replace it"
    )]
    NotTheOwner { cluster: ClusterId, owner: CatalogAddress },
    #[error(
        "the catalog at --etcd is an old copy: another etcd with the same id has used --deep-storage since the two \
         parted. Correct --etcd, or run `baton catalog take-over` if this one is to replace it"
    )]
    OldCopy,
    #[error(
        "--deep-storage is an old copy: the catalog at --etcd has been used with another deep storage since the two \
         parted. Correct --deep-storage, or give a copy an --etcd of its own, or run `baton catalog take-over` if this \
         one is to replace the original"
    )]
    OldDeepStorage,
    #[error(
        "--deep-storage is not the one that the coordinators use, but a copy of it, or they use a copy; correct \
         --deep-storage or --coordinators"
    )]
    NotSharedWithCoordinators,
    #[error(
        "the catalog ends at version {head}, but the change of version {confirmed} was confirmed to a client, so it has \
         lost commits or is an old copy. Correct --etcd or --deep-storage, or run `baton catalog take-over` to accept \
         that the later changes are undone (docs/guides/catalog.md)"
    )]
    LostCommits { head: Version, confirmed: Version },
    #[error(
        "the change of version {confirmed} was confirmed to a client on another copy of this deep storage. Correct \
         --deep-storage, or run `baton catalog take-over` to accept that the changes made there are undone \
         (docs/guides/catalog.md)"
    )]
    OtherHistory { confirmed: Version },
    #[error(
        "the catalog is empty, but --deep-storage has snapshots of it, so its commits are lost. Correct --etcd or \
         --deep-storage, or restore the catalog (docs/guides/catalog.md)"
    )]
    EmptyCatalog,
    #[error(
        "--deep-storage holds a cluster's files, but no intact record in {OWNERS} says whose; correct --deep-storage, \
         or run `baton catalog take-over` if they are this catalog's"
    )]
    UnknownOwner,
    #[error(
        "another catalog has taken --deep-storage over, so this node has stopped; start it again only with the --etcd \
         and --coordinators of the cluster that owns it now"
    )]
    TakenOver,
    #[error(
        "{0} holds data from before Baton 0.2, which no release can read; export its tables with the build that wrote \
         them, and load them into a new cluster with empty folders (docs/guides/upgrading.md)"
    )]
    BeforeFirstRelease(&'static str),
}

/// Why a node could not join its cluster.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum JoinError {
    /// Trying again will not help.
    #[error(transparent)]
    Mismatch(#[from] Mismatch),
    #[error("--deep-storage holds no cluster yet; start a coordinator, or correct --deep-storage if one is running")]
    NotFounded,
    #[error(
        "neither --dir nor a running node remembers this cluster, so --deep-storage may be an old copy that lacks \
         confirmed changes. Start any node with the --dir that it last had. If none is left, make sure that this is the \
         latest deep storage, and run `baton catalog take-over` (docs/guides/catalog.md)"
    )]
    Unvouched(Membership),
    #[error(
        "--dir knows that the change of version {0} was confirmed to a client, but --deep-storage has no note of it. A \
         coordinator must look in etcd whether only that note is lost, so start one"
    )]
    InDoubt(Version),
    /// The record may have been damaged only on its way, so it is worth reading again.
    #[error("{}", Mismatch::UnknownOwner)]
    DamagedOwner,
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Encodes a record as a line of JSON for people to read, and a line with its checksum.
fn checked_line(value: &impl Serialize) -> Bytes {
    let json = serde_json::to_string(value).expect("records are serialisable");
    format!("{json}\n{:016x}\n", xxh3_64(json.as_bytes())).into()
}

/// Decodes what [`checked_line`] wrote. `None` if the bytes are damaged.
fn read_checked_line<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (json, checksum) = str::from_utf8(bytes).ok()?.trim_end().split_once('\n')?;
    if u64::from_str_radix(checksum, 16).ok()? != xxh3_64(json.as_bytes()) {
        return None;
    }
    serde_json::from_str(json).ok()
}

impl Identity {
    /// What a node's folder remembers, unless that is missing or damaged.
    pub async fn of_folder(folder: &dyn Store) -> Result<Option<Self>, StoreError> {
        Ok(folder.get_if_exists(IN_NODE_FOLDER).await?.and_then(|bytes| read_checked_line(&bytes)))
    }

    /// The owner that a deep storage names, unless that record is missing or damaged.
    pub async fn of_deep_storage(deep: &dyn Store) -> Result<Option<Self>, StoreError> {
        Ok(Owner::of(deep).await?.identity)
    }

    /// The highest version that deep storage knows to have been confirmed to a client, or 0.
    pub async fn newest_note(&self, deep: &dyn Store) -> Result<Version, StoreError> {
        Ok(crate::sequence::files::highest(&deep.list(&self.confirmation_folder()).await?))
    }

    /// Ends this owner's confirmations for good. Each change that it has confirmed was committed before this call returned.
    pub async fn fence(&self, deep: &dyn Store) -> Result<(), StoreError> {
        deep.restore(&self.fence_path(), Bytes::new()).await
    }

    pub async fn is_fenced(&self, deep: &dyn Store) -> Result<bool, StoreError> {
        Ok(deep.get_if_exists(&self.fence_path()).await?.is_some())
    }

    fn fence_path(&self) -> String {
        format!("{FENCES}/{:016x}", self.membership.token)
    }

    pub fn commit_copies_folder(&self) -> String {
        format!("{COMMIT_COPIES}/{:016x}", self.membership.token)
    }

    fn owner_path(&self) -> String {
        format!("{OWNERS}/{:010}", self.generation)
    }

    fn pulse_folder(&self) -> String {
        format!("{PULSES}/{:016x}", self.membership.token)
    }

    fn confirmation_folder(&self) -> String {
        format!("{CONFIRMATIONS}/{:016x}", self.membership.token)
    }
}

/// The newest record of an owner in a deep storage.
#[derive(Default)]
struct Owner {
    /// 0 if there is no record.
    generation: u64,
    /// `None` if there is no record, or it is damaged.
    identity: Option<Identity>,
}

impl Owner {
    async fn of(deep: &dyn Store) -> Result<Self, StoreError> {
        let paths = deep.list(OWNERS).await?;
        let numbered = paths.iter().filter_map(|path| Some((path.rsplit('/').next()?.parse::<u64>().ok()?, path)));
        let Some((generation, path)) = numbered.max() else { return Ok(Self::default()) };
        Ok(Self { generation, identity: read_checked_line(&deep.get_or_damaged(path).await?) })
    }
}

/// The place where a catalog keeps its identity.
#[derive(Clone)]
pub enum CatalogHome {
    /// In deep storage.
    Files,
    Etcd(Arc<EtcdSequence>),
}

impl CatalogHome {
    pub fn address(&self) -> CatalogAddress {
        match self {
            Self::Files => CatalogAddress::Files,
            Self::Etcd(etcd) => etcd.address(),
        }
    }

    pub async fn identity(&self, deep: &dyn Store) -> Result<Option<Identity>, StoreError> {
        let bytes = match self {
            Self::Files => deep.get_if_exists(IN_FILE_CATALOG).await?,
            Self::Etcd(etcd) => etcd.identity().await?,
        };
        Ok(bytes.and_then(|bytes| read_checked_line(&bytes)))
    }

    async fn set_identity(&self, deep: &dyn Store, identity: &Identity) -> Result<(), StoreError> {
        match self {
            Self::Files => deep.restore(IN_FILE_CATALOG, checked_line(identity)).await,
            Self::Etcd(etcd) => etcd.set_identity(checked_line(identity)).await,
        }
    }

    /// The newest position that holds a commit, or 0.
    pub async fn head(&self, deep: &dyn Store) -> Result<Version, StoreError> {
        match self {
            Self::Files => crate::sequence::files::highest_claim(deep).await,
            Self::Etcd(etcd) => etcd.head().await.map(Version),
        }
    }
}

//! Deep storage, local disks and the commit sequence: everything that outlives a process.

mod identity;
pub mod lake;
mod location;
mod restored;
mod sequence;
mod store;

pub use identity::{
    CatalogAddress, CatalogHome, FIRST_SNAPSHOTS, Identity, JoinError, Mismatch, OWNERS,
    confirmations::{ConfirmingSequence, NoteCopier},
    guard::GuardedStore,
    join::{JoiningNode, Takeover},
    vouching::require_vouching,
};
pub use location::Location;
pub use restored::{note_restore, was_just_restored};
pub use sequence::{
    Appended, Read, Sequence, Usage,
    etcd::{EtcdSequence, etcd_runtime},
    files::{FileSequence, Gap},
    memory::MemorySequence,
};
pub use store::{
    Store, StoreError,
    bucket::{BucketStore, Provider},
    deferred::DeferredStore,
    dir::DirStore,
    foreign::{ForeignBuckets, ForeignObject, ListedFolder, ObjectVersion, REQUESTS_AT_ONCE},
    lent::{S3Access, S3Keys, S3Lender},
    memory::MemoryStore,
    probe::require_atomic_create,
};

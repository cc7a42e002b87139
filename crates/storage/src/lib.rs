//! Deep storage, local disks and the commit sequence: everything that outlives a process.

mod location;
mod sequence;
mod store;

pub use location::Location;
pub use sequence::{Appended, Read, Sequence, files::FileSequence, memory::MemorySequence};
pub use store::{Store, StoreError, dir::DirStore, memory::MemoryStore};

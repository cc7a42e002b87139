//! Deep storage, local disks and the commit sequence: everything that outlives a process.

mod sequence;
mod store;

pub use sequence::{Appended, Read, Sequence};
pub use store::{Store, StoreError};

//! Identifiers and counters, each with a type of its own so that they cannot be confused.

use crate::format::Since0_5;
use serde::{Deserialize, Serialize};
use std::{fmt, ops::Range, str::FromStr};

macro_rules! number {
    ($($(#[$doc:meta])* $name:ident($inner:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

number! {
    /// How many commits the catalog has applied. The first commit has position 1.
    Version(u64);
    /// A term of leadership, of the coordinator or over one partition.
    Epoch(u64);
    /// A position in a partition of the log. Not a count: Kafka leaves holes.
    Offset(u64);
    /// One partition of a table's log.
    Partition(u32);
    /// A table. Never reused, even if its name is.
    TableId(u64);
    /// A node that the catalog has registered. Never reused.
    NodeId(u32);
    /// A load of files, from its beginning to its commit. Drawn at random.
    LoadId(u64);
    /// A summary, by the hash of its definition.
    SummaryId(u64);
    /// A sort order and a set of indexes, by their hash.
    LayoutId(u64);
    /// A query, in the logs of every node that works for it. Drawn at random.
    QueryId(u64);
}

/// Whose work is counted against limits: the hash of a user's name, and that of a signed token's subject or else zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AccountId(pub u64, #[serde(with = "crate::format::Since0_4")] pub u64);

/// A cluster, for all its life. Drawn at random when it is founded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// Which cluster, and which copy of it, a node belongs to. Nodes work together only if they agree on this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub cluster: ClusterId,
    /// Drawn anew when a restored catalog takes over, so it tells a cluster from its restored copies.
    pub token: u64,
}

/// A half-open range of offsets.
pub type Offsets = Range<Offset>;

impl Offset {
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl Version {
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// The name of an immutable file. Each attempt to write draws a new one, so a late write overwrites nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    /// A catalog version that the writer knew. The catalog refuses files stamped below its floor, and that is what
    /// makes it safe to delete those that were never committed (rule 7).
    pub stamp: Version,
    pub nonce: u64,
    /// Whether the name begins with the nonce, which spreads new files over a bucket's ranges of keys. S3 limits the requests
    /// to each range. Before format 11, names began with the stamp.
    #[serde(with = "Since0_5")]
    pub is_spread: bool,
}

impl FileId {
    /// The folder of all such files, in deep storage and on a server's disk.
    pub const FOLDER: &str = "segments";

    pub fn path(self) -> String {
        format!("{}/{self}", Self::FOLDER)
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.is_spread {
            true => write!(f, "{:016x}_{:012}.seg", self.nonce, self.stamp.0),
            false => write!(f, "{:012}-{:016x}.seg", self.stamp.0, self.nonce),
        }
    }
}

impl FromStr for FileId {
    type Err = ();

    /// Parses a file's name or its path.
    fn from_str(path: &str) -> Result<Self, ()> {
        let name = path.rsplit('/').next().and_then(|name| name.strip_suffix(".seg")).ok_or(())?;
        let spread = name.split_once('_').map(|(nonce, stamp)| (stamp, nonce));
        let (stamp, nonce) = spread.or(name.split_once('-')).ok_or(())?;
        let (stamp, nonce) = (stamp.parse().map_err(drop)?, u64::from_str_radix(nonce, 16).map_err(drop)?);
        Ok(Self { stamp: Version(stamp), nonce, is_spread: spread.is_some() })
    }
}

//! A look-up: a key of a group-by that stands for a join's key, and makes far fewer groups. See journal/lookups.md.
//!
//! Two keys of a dimension are in one *class* if their rows are alike in all that a query reads of them. Facts with those keys
//! then have partners that the query cannot tell apart. So the facts may be grouped by the least key of each class, its
//! *representative*, and joined to the rows of the representatives alone.

use super::{Expr, Output, Scan, expression::nested};
use crate::{TableScan, Value};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A digest of a look-up table, and of the scan that it was made from. Nodes keep such tables only in memory, so nothing that is
/// stored may name one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LookupId(pub [u8; 32]);

/// The representative of a row's `key`, or null if the table lacks that key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lookup {
    pub table: LookupId,
    #[serde(deserialize_with = "nested")]
    pub key: Expr,
}

/// The small side of a join, whose keys are to be put into classes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Dimension {
    pub scan: TableScan,
    /// The key's place among the columns of the scan's result.
    pub key: usize,
    pub partners: Partners,
    /// Whether [`KeyClasses::listed`] is wanted.
    pub lists_keys: bool,
}

/// What a join makes of a fact's partners. It decides which keys are alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Partners {
    /// A row for each.
    Joined,
    /// The same, and a fact without one is as if it had one whose columns are all null.
    JoinedOrNull,
    /// It only asks whether there is one, so a repeated row counts once.
    Tested,
}

/// When a dimension is worth reading whole, to find its classes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Demand {
    /// Once its present rows have been asked for several times, if it is also stable.
    IfRepeated,
    /// Unless its classes keep changing, since the facts must be read again after each change.
    IfStable,
    Always,
}

/// What has become of a request for a dimension's classes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Classified<Found> {
    Found(Found),
    /// The [`Demand`] was too low.
    NotNow,
    /// It has so many keys, and nearly as many classes.
    TooVaried(u64),
    /// There can be no look-up, as when the table would be too large.
    Unavailable,
}

impl<T> Classified<T> {
    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Classified<U> {
        match self {
            Self::Found(found) => Classified::Found(change(found)),
            Self::NotNow => Classified::NotNow,
            Self::TooVaried(keys) => Classified::TooVaried(keys),
            Self::Unavailable => Classified::Unavailable,
        }
    }
}

/// What is known of a dimension's classes. The rows of their representatives come with it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyClasses {
    pub table: LookupId,
    pub keys: u64,
    pub classes: u64,
    /// Whether each key has one row. No two classes then have a row in common.
    pub are_keys_unique: bool,
    /// The keys in order, if they were asked for and are at most [`Self::MAX_LISTED`].
    pub listed: Option<Vec<Value>>,
}

impl KeyClasses {
    pub const MAX_LISTED: usize = 1 << 16;
}

impl Scan {
    /// The tables that it looks keys up in.
    pub fn lookup_tables(&self) -> impl Iterator<Item = LookupId> {
        let (Output::Groups { keys: values, .. } | Output::Rows(values)) = &self.output;
        values.iter().filter_map(|key| if let Expr::Lookup(lookup) = key { Some(lookup.table) } else { None })
    }

    /// The scan that groups by the keys themselves. It may be stored, and any summary that answers it answers this one.
    pub fn without_lookups(self: &Arc<Self>) -> Arc<Self> {
        let mut scan = self.clone();
        if self.lookup_tables().next().is_some() {
            let (Output::Groups { keys: values, .. } | Output::Rows(values)) = &mut Arc::make_mut(&mut scan).output;
            for value in values {
                if let Expr::Lookup(lookup) = value {
                    *value = lookup.key.clone();
                }
            }
        }
        scan
    }
}

//! What a table that a restore has lost must get again, to read the events that the built-in log has kept for it.

use crate::{Catalog, Refusal, Table, commit::require};
use baton_types::{Format, TableId, shaping::Decoding};
use serde::{Deserialize, Serialize};
use std::fmt;

/// The log keeps events by the table's id, and `dedupe` has spread them over the partitions by its secret.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TableIdentity {
    pub id: TableId,
    pub secret: u64,
    /// It was created before format 10, so its key and its ids drop a time's digits below a millisecond.
    pub is_old: bool,
}

/// Ends the text of an identity that [is old](TableIdentity::is_old).
const OLD: &str = "-old";

impl fmt::Display for TableIdentity {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:x}-{:x}{}", self.id.0, self.secret, if self.is_old { OLD } else { "" })
    }
}

impl From<TableIdentity> for String {
    fn from(identity: TableIdentity) -> Self {
        identity.to_string()
    }
}

impl TryFrom<String> for TableIdentity {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let number = |part| u64::from_str_radix(part, 16).ok();
        let (text, is_old) = text.strip_suffix(OLD).map_or((&*text, false), |rest| (rest, true));
        let read = |(id, secret)| Some(Self { id: TableId(number(id)?), secret: number(secret)?, is_old });
        text.split_once('-').and_then(read).ok_or("write it as the coordinator has logged it")
    }
}

impl Table {
    /// A key for hashes that no client sees. A table from before format 10 may have none.
    pub fn secret(&self) -> Option<baton_types::dedupe::IdKey> {
        self.id_routing.map(|(key, _)| key)
    }

    /// Before format 10, a table without `dedupe` has no secret yet, so any `random` one will do.
    pub fn identity(&self, random: u64) -> TableIdentity {
        let secret = self.id_routing.map_or(random, |(key, _)| key.0);
        TableIdentity { id: self.id, secret, is_old: self.spec.decoding < Decoding::V0_4_1 }
    }
}

impl Catalog {
    pub(crate) fn check_identity(&self, TableIdentity { id, .. }: TableIdentity) -> Result<(), Refusal> {
        require!(self.format >= Format::V0_4_1, Invalid, "identity: first run `baton upgrade finish`");
        let is_taken = self.tables.contains_key(&id) || self.dropped_logs.contains_key(&id);
        require!(!is_taken, Stale, "identity: it is that of a table which exists, or has been dropped");
        Ok(())
    }
}

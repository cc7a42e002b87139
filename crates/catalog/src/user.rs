//! Who may do what. It is in the catalog, so a change holds for every later request on every broker.

use crate::{Catalog, Refusal, commit::require};
use baton_types::{TableId, scan::Filter};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

const MOST_USERS: usize = 100_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct User {
    /// The SHA-256 of the user's token. Tokens are random and long, so a slower hash would add nothing.
    pub token_hash: [u8; 32],
    /// By table, so a new table of an old name starts with none. `None` is for the tables that have no entry.
    pub grants: BTreeMap<Option<TableId>, Grant>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    pub rights: Vec<Right>,
    /// The only rows that may be read, as written and as run. Invariant: then the only right is [`Right::Read`].
    pub rows: Option<(String, Filter)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    Read,
    /// To add rows.
    Write,
    /// Everything.
    Admin,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum UserOp {
    /// With the hash of its token.
    Create([u8; 32]),
    NewToken([u8; 32]),
    /// Replaces what the user had for that table, or for all others.
    Grant(Option<TableId>, Option<Grant>),
    Drop,
}

impl User {
    pub fn grant(&self, table: TableId) -> Option<&Grant> {
        self.grants.get(&Some(table)).or_else(|| self.grants.get(&None))
    }
}

impl Grant {
    pub fn allows(&self, right: Right) -> bool {
        self.rights.contains(&right) || self.rights.contains(&Right::Admin)
    }
}

impl Catalog {
    pub(crate) fn change_user(&mut self, name: String, op: UserOp) -> Result<(), Refusal> {
        if let UserOp::Create(_) = op {
            require!(self.users.len() < MOST_USERS, Invalid, "there are {MOST_USERS} users already");
            require!(self.users.insert(name.clone(), Default::default()).is_none(), Invalid, "user {name} exists");
        }
        let unknown = || Refusal::NotFound(format!("there is no user {name:?}; see `baton user list`"));
        let user = Arc::make_mut(self.users.get_mut(&name).ok_or_else(unknown)?);
        match op {
            UserOp::Create(hash) | UserOp::NewToken(hash) => user.token_hash = hash,
            UserOp::Grant(table, Some(grant)) => {
                grant.rows.iter().try_for_each(|(_, filter)| crate::sound::filter(filter))?;
                user.grants.insert(table, grant);
            }
            UserOp::Grant(table, None) => drop(user.grants.remove(&table)),
            UserOp::Drop => drop(self.users.remove(&name)),
        }
        Ok(())
    }
}

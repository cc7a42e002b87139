//! Users, their rights and their limits. They are in the catalog, so a change holds for every later request on every
//! broker.

use crate::{Catalog, Refusal, commit::require};
use baton_types::{
    Format, TableId, ZoneRules,
    format::{Since0_3_1, Since0_4, memory_bytes},
    scan::Filter,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZero,
    sync::Arc,
};

/// The catalog counts the dropped users of this many names. A new user of an older one may get the first one's producers.
pub(crate) const DROPPED_NAMES_KEPT: usize = 10_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct User {
    /// The SHA-256 of the user's token. Tokens are random and long, so a slower hash would add nothing.
    pub token_hash: [u8; 32],
    /// The grant on `*`, which holds for the tables that have no entry in `tables`.
    pub wildcard: Option<Grant>,
    /// By the table's name. An entry without rights keeps `wildcard` away from a table, even one that is yet to be
    /// created. Invariant: an entry with rights was granted on the table that has this name now.
    pub tables: BTreeMap<String, Grant>,
    pub limits: UserLimits,
    /// How many users of its name had been dropped when this one was created. It tells those apart, and comes out the same
    /// after a restore, whatever happens to other users.
    #[serde(with = "Since0_3_1")]
    pub generation: u64,
    /// Its [`Self::mark`], once its token has been replaced.
    #[serde(with = "Since0_3_1")]
    pub kept_mark: Option<u32>,
    /// The entries without rights that no admin has asked for: a grant left them when its table was renamed or dropped.
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub left_over: BTreeSet<String>,
}

/// The signed tokens that act as a user.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trust {
    pub issuer: Arc<str>,
    pub audience: Arc<str>,
    /// Where the issuer publishes its keys, unless an admin gave them.
    pub url: Option<String>,
    /// The issuer's public keys, each as the text of a JSON Web Key.
    pub keys: Vec<Arc<str>>,
}

/// What a user, or each subject of its signed tokens, may take of the whole cluster. `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UserLimits {
    /// Queries that run at a time.
    pub queries: Option<NonZero<u32>>,
    /// CPU on average, in thousandths of a core.
    pub millicores: Option<NonZero<u32>>,
    /// The same two for the user and all its subjects together.
    #[serde(with = "Since0_4")]
    pub total_queries: Option<NonZero<u32>>,
    #[serde(with = "Since0_4")]
    pub total_millicores: Option<NonZero<u32>>,
}

/// What a user may do with one table, or with all others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    pub rights: Vec<Right>,
    /// The only rows that may be read, as written and as run. Invariant: then the only right is [`Right::Read`].
    pub rows: Option<(String, Filter)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    Read,
    /// The right to add rows.
    Write,
    /// The right to do everything, which includes the other rights.
    Admin,
}

/// One change to a user.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum UserOp {
    /// Creates the user, with the hash of its token.
    Create([u8; 32]),
    NewToken([u8; 32]),
    /// Replaces what the user had for that table, or for all others. Without a grant it is left with no right there.
    Grant(Option<TableId>, Option<Grant>),
    Drop,
    /// Removes the entry for the table of this name, so that the grant on `*` holds for it.
    Inherit(String),
    Limit(UserLimits),
    Trust(Option<Arc<Trust>>),
    /// Replaces the keys by those that were fetched, unless the trust has changed since the fetch began.
    RenewKeys {
        was: Arc<Trust>,
        keys: Vec<Arc<str>>,
    },
}

impl User {
    /// Tells this user from one of the same name and generation that a restore has forgotten. It comes of the first token.
    pub fn mark(&self) -> u32 {
        let [a, b, c, d, ..] = self.token_hash;
        self.kept_mark.unwrap_or(u32::from_le_bytes([a, b, c, d]))
    }

    pub fn grant(&self, table: &str) -> Option<&Grant> {
        self.tables.get(table).or(self.wildcard.as_ref())
    }

    /// Whether its only grant is `admin` on `*`.
    pub fn is_cluster_admin(&self) -> bool {
        self.tables.is_empty() && self.wildcard.as_ref().is_some_and(|grant| grant.allows(Right::Admin))
    }

    /// Ends the user's rights on a table. Just removing the entry could widen them, since the grant on `*` would take
    /// its place, even one that is given later.
    fn revoke(&mut self, table: &str, format: Format) {
        if self.wildcard.is_some() || format >= Format::V0_4_1 {
            self.tables.insert(table.into(), Grant::default());
        } else {
            self.tables.remove(table);
        }
    }
}

impl Grant {
    pub fn allows(&self, right: Right) -> bool {
        self.rights.contains(&right) || self.rights.contains(&Right::Admin)
    }
}

impl Catalog {
    /// The row filters that users have on a table.
    pub fn row_filters<'a>(&'a self, table: &'a str) -> impl Iterator<Item = &'a Filter> {
        self.users.values().filter_map(move |user| Some(&user.grant(table)?.rows.as_ref()?.1))
    }

    /// Has every row filter go by the rules of time zones that belong to the cluster's format.
    pub(crate) fn upgrade_row_filters(&mut self) {
        self.measured_user_bytes.take();
        for (name, mut user) in self.users.clone() {
            for (_, filter) in Arc::make_mut(&mut user).tables.values_mut().filter_map(|it| it.rows.as_mut()) {
                *filter = filter.under(ZoneRules::of(self.format));
            }
            self.users.insert(name, user);
        }
    }

    /// Ends every user's rights on a table that is being dropped.
    pub(crate) fn revoke_all(&mut self, table: &str) {
        self.measured_user_bytes.take();
        let has_rights = |user: &User| user.tables.get(table).is_some_and(|grant| !grant.rights.is_empty());
        for (name, mut user) in self.users.clone() {
            if has_rights(&user) {
                let changed = Arc::make_mut(&mut user);
                changed.revoke(table, self.format);
                if self.format >= Format::V0_4_1 {
                    changed.left_over.insert(table.into());
                }
                self.users.insert(name, user);
            }
        }
    }

    /// Has a renamed table keep its users' entries, so that nobody gains a right on its rows. An admin's ban from the new
    /// name stays.
    pub(crate) fn move_grants(&mut self, from: &str, to: &str) {
        for (name, mut user) in self.users.clone() {
            if let Some(grant) = user.tables.get(from).cloned() {
                let changed = Arc::make_mut(&mut user);
                if changed.left_over.remove(to) || !changed.tables.contains_key(to) {
                    changed.tables.insert(to.into(), grant);
                    if changed.left_over.contains(from) {
                        changed.left_over.insert(to.into());
                    }
                }
                self.users.insert(name, user);
            }
        }
        self.revoke_all(from);
    }

    /// About the memory that all users take. They are walked once, and then each change of one user adjusts the sum.
    pub(crate) fn user_bytes(&self) -> usize {
        *self.measured_user_bytes.get_or_init(|| self.users.iter().map(|entry| memory_bytes(&entry)).sum())
    }

    pub(crate) fn change_user(&mut self, name: String, op: UserOp) -> Result<(), Refusal> {
        let own_bytes = |it: &Self| it.users.get_key_value(&name).map_or(0, |entry| memory_bytes(&entry));
        let of_others = self.measured_user_bytes.take().map(|all| all - own_bytes(self));
        self.perform_on_user(name.clone(), op)?;
        self.measured_user_bytes = of_others.map(|others| (others + own_bytes(self)).into()).unwrap_or_default();
        Ok(())
    }

    fn perform_on_user(&mut self, name: String, op: UserOp) -> Result<(), Refusal> {
        if let UserOp::Create(_) = op {
            let user = User { generation: self.users_dropped.get(&name).copied().unwrap_or(0), ..User::default() };
            require!(self.users.insert(name.clone(), user.into()).is_none(), Invalid, "user {name} exists");
        }
        let unknown = || Refusal::NotFound(format!("there is no user {name:?}; see `baton user list`"));
        let user = Arc::make_mut(self.users.get_mut(&name).ok_or_else(unknown)?);
        match op {
            UserOp::Create(hash) => user.token_hash = hash,
            UserOp::NewToken(hash) => {
                user.kept_mark = (self.format >= Format::V0_3_1).then(|| user.mark());
                user.token_hash = hash;
            }
            UserOp::Grant(table, grant) => {
                let Some(id) = table else {
                    user.wildcard = grant;
                    return Ok(());
                };
                let dropped = || Refusal::NotFound("the table has been dropped".into());
                let table = &self.tables.get(&id).ok_or_else(dropped)?.spec.name;
                user.left_over.remove(table);
                match grant {
                    Some(grant) => drop(user.tables.insert(table.clone(), grant)),
                    None => user.revoke(table, self.format),
                }
            }
            UserOp::Inherit(table) => {
                user.left_over.remove(&table);
                user.tables.remove(&table);
            }
            UserOp::Limit(limits) => user.limits = limits,
            UserOp::Trust(Some(trust)) => drop(Arc::make_mut(&mut self.trusts).insert(name, trust)),
            UserOp::Trust(None) => drop(Arc::make_mut(&mut self.trusts).remove(&name)),
            UserOp::RenewKeys { was, keys } => {
                require!(self.trusts.get(&name) == Some(&was), Stale, "what {name} trusts has changed meanwhile");
                Arc::make_mut(&mut self.trusts).insert(name, Arc::new(Trust { keys, ..Trust::clone(&was) }));
            }
            UserOp::Drop => {
                Arc::make_mut(&mut self.trusts).remove(&name);
                if let Some(user) = self.users.remove(&name).filter(|_| self.format >= Format::V0_3_1) {
                    self.users_dropped.insert(name, user.generation + 1);
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_moved_entry_replaces_what_a_rename_left_but_no_ban() {
        let read = Grant { rights: vec![Right::Read], rows: None };
        for banned in [None, Some("old")] {
            let mut catalog = Catalog { format: Format::NEWEST, ..Catalog::default() };
            let ban = banned.map(|name| (name.to_owned(), Grant::default()));
            let tables = ban.into_iter().chain([("t".into(), read.clone())]).collect();
            catalog.users.insert("u".into(), User { wildcard: Some(read.clone()), tables, ..User::default() }.into());
            for (from, to) in [("t", "old"), ("old", "t"), ("t", "old")] {
                catalog.move_grants(from, to);
                let may_read = |name| catalog.users["u"].grant(name).unwrap().allows(Right::Read);
                assert_eq!((may_read(from), may_read(to)), (false, banned.is_none()));
            }
        }
    }

    #[test]
    fn a_users_mark_outlasts_its_tokens() {
        let mut catalog = Catalog { format: Format::NEWEST, ..Catalog::default() };
        for op in [UserOp::Create([1; 32]), UserOp::NewToken([2; 32]), UserOp::NewToken([3; 32])] {
            catalog.change_user("loader".into(), op).unwrap();
            assert_eq!(catalog.users["loader"].mark(), 0x0101_0101);
        }
    }

    #[test]
    fn the_size_of_all_users_follows_each_change_without_a_walk() {
        let mut catalog = Catalog { format: Format::NEWEST, ..Catalog::default() };
        assert_eq!(catalog.user_bytes(), 0);
        let (create, read) = (UserOp::Create([0; 32]), Grant { rights: vec![Right::Read], rows: None });
        for (name, op) in
            [("a", create.clone()), ("b", create), ("a", UserOp::Grant(None, Some(read))), ("b", UserOp::Drop)]
        {
            catalog.change_user(name.into(), op).unwrap();
            assert_eq!(catalog.measured_user_bytes.take(), Some(catalog.user_bytes()));
        }
    }

    #[test]
    fn fetched_keys_replace_only_the_trust_that_they_were_fetched_for() {
        let mut catalog = Catalog { format: Format::NEWEST, ..Catalog::default() };
        let was = Arc::new(Trust { issuer: "i".into(), audience: "a".into(), url: None, keys: vec!["1".into()] });
        let renew = |key: &str| UserOp::RenewKeys { was: was.clone(), keys: vec![key.into()] };
        let ops = [UserOp::Create([0; 32]), UserOp::Trust(Some(was.clone())), renew("3"), renew("2")];
        assert_eq!(ops.map(|op| catalog.change_user("u".into(), op).is_ok()), [true, true, true, false]);
        assert_eq!(catalog.trusts["u"].keys, ["3".into()]);
        catalog.change_user("u".into(), UserOp::Drop).unwrap();
        assert!(catalog.trusts.is_empty());
    }

    #[test]
    fn a_users_generation_counts_only_the_dropped_users_of_its_name() {
        let mut catalog = Catalog { format: Format::NEWEST, ..Catalog::default() };
        for (name, generation) in [("guest", 0), ("loader", 0), ("guest", 1), ("guest", 2), ("loader", 1)] {
            catalog.change_user(name.into(), UserOp::Create([0; 32])).unwrap();
            assert_eq!(catalog.users[name].generation, generation);
            catalog.change_user(name.into(), UserOp::Drop).unwrap();
        }
    }
}

//! Authentication and authorization. This module does no I/O: it decides from one version of the catalog.
//!
//! A token is `NAME.SECRET`. Rights are looked up anew for each request, in a version no older than the head was when
//! it arrived, so none outlives its revocation.

use crate::{ApiError, Code};
use aws_lc_rs::{constant_time, digest};
use baton_broker::Quota;
use baton_catalog::{Catalog, Grant, Right, User};
use baton_types::{QueryError, scan::Filter};
use baton_wire::{ADMIN, Owners};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The user name and the token's SHA-256 hash that a client presented. The default value means that it presented none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Credential(Option<(Arc<str>, [u8; 32])>);

impl Credential {
    /// Hashes `token`. `name` is for protocols that send a user name beside the token. Without it, the name is the
    /// token's prefix, or [`ADMIN`] if the token has none.
    pub fn new(name: Option<&str>, token: &str) -> Self {
        let name = name.or_else(|| Some(token.rsplit_once('.')?.0)).unwrap_or(ADMIN);
        Self(Some((name.into(), hash(token))))
    }

    /// The number that identifies this credential in the query log.
    pub fn log_tag(&self) -> u64 {
        self.0.as_ref().map_or(0, |(_, token_hash)| baton_broker::user_tag(token_hash))
    }

    /// Whether `owners` covers the queries that were started with this credential.
    pub fn is_among(&self, owners: &Owners) -> bool {
        match owners {
            Owners::All => true,
            Owners::Token(hash) => self.0.as_ref().is_some_and(|(_, token_hash)| token_hash == hash),
        }
    }

    /// The user name that the client claims. It is not verified here.
    pub fn name(&self) -> Option<&Arc<str>> {
        self.0.as_ref().map(|(name, _)| name)
    }
}

pub fn hash(bytes: impl AsRef<[u8]>) -> [u8; 32] {
    digest::digest(&digest::SHA256, bytes.as_ref()).as_ref().try_into().expect("32 bytes")
}

/// Generates a token of the form `NAME.SECRET`, with a random secret of 256 bits.
pub fn new_token(name: &str) -> String {
    let mut secret = [0; 32];
    aws_lc_rs::rand::fill(&mut secret).expect("the system gives random bytes");
    secret.iter().fold(format!("{name}."), |token, byte| token + &format!("{byte:02x}"))
}

/// Checks credentials. While there is neither an admin's token nor any user, it accepts everyone as an admin.
#[derive(Default)]
pub struct Authenticator {
    admin: Option<[u8; 32]>,
}

impl Authenticator {
    pub fn new(admin_token: Option<&str>) -> Self {
        Self { admin: admin_token.map(hash) }
    }

    pub fn is_open(&self, catalog: &Catalog) -> bool {
        self.admin.is_none() && catalog.users.is_empty()
    }

    /// Whether dropping `user` would leave this broker open to everyone.
    pub fn opens_without(&self, user: &str, catalog: &Catalog) -> bool {
        self.admin.is_none() && catalog.users.len() == 1 && catalog.users.contains_key(user)
    }

    pub fn identify(&self, credential: &Credential, catalog: Arc<Catalog>) -> Result<Caller, ApiError> {
        if self.is_open(&catalog) {
            return Ok(Caller { name: None, user: None, catalog });
        }
        let refusal = || Code::Unauthenticated.because("send a valid token, as a bearer or as the user's password");
        let (name, given) = credential.0.as_ref().ok_or_else(refusal)?;
        let matches = |hash: &[u8; 32]| constant_time::verify_slices_are_equal(hash, given).is_ok();
        if self.admin.as_ref().is_some_and(matches) {
            return Ok(Caller { name: Some(ADMIN.into()), user: None, catalog });
        }
        let user = catalog.users.get(&**name).filter(|user| matches(&user.token_hash)).ok_or_else(refusal)?.clone();
        Ok(Caller { name: Some(name.clone()), user: (!user.is_cluster_admin()).then(|| (name.clone(), user)), catalog })
    }
}

/// An authenticated client, with the catalog version that its rights were read from.
#[derive(Clone)]
pub struct Caller {
    /// Whose token the client has, whatever name it gave. `None` in a cluster without users.
    pub name: Option<Arc<str>>,
    /// The user's name and rights. `None` stands for an admin of the cluster, who may do everything.
    user: Option<(Arc<str>, Arc<User>)>,
    pub catalog: Arc<Catalog>,
}

impl Caller {
    pub fn is_admin(&self) -> bool {
        self.user.is_none()
    }

    pub fn require_admin(&self) -> Result<(), ApiError> {
        self.is_admin().then_some(()).ok_or_else(|| Code::Forbidden.because("only an admin of the cluster may do this"))
    }

    /// Fails unless the caller may still change the cluster and `table` in every way that `earlier` could.
    pub fn require_rights_of(&self, earlier: &Self, table: Option<&str>) -> Result<(), ApiError> {
        if earlier.is_admin() {
            return self.require_admin();
        }
        let Some(table) = table else { return Ok(()) };
        for right in [Right::Write, Right::Admin].into_iter().filter(|right| earlier.rows(table, *right).is_ok()) {
            self.rows(table, right)?;
        }
        Ok(())
    }

    /// The name under which the log keeps this caller's producers. It outlasts a token, but no later user has it.
    pub fn name_in_log(&self) -> String {
        let name = self.name.as_deref().unwrap_or_default();
        match self.catalog.users.get(name).map_or(0, |user| user.generation) {
            0 => name.into(),
            generation => format!("{name}/{generation}"),
        }
    }

    /// See [`User::mark`].
    pub fn mark_in_log(&self) -> u32 {
        self.name.as_ref().and_then(|name| self.catalog.users.get(&**name)).map_or(0, |user| user.mark())
    }

    /// The owners whose queries this caller may see and cancel.
    pub fn oversees(&self) -> Owners {
        self.user.as_ref().map_or(Owners::All, |(_, user)| Owners::Token(user.token_hash))
    }

    /// The caller's resource limits. An admin of the cluster has none.
    pub fn quota(&self) -> Option<Quota> {
        self.user.as_ref().map(|(name, user)| Quota::of(name, user.limits))
    }

    /// A hash of the caller's user record without its limits, which changes whenever the caller's rights do.
    pub fn rights_tag(&self) -> u64 {
        let Some((_, user)) = &self.user else { return 0 };
        let rights = User { limits: Default::default(), ..User::clone(user) };
        u64::from_le_bytes(*hash(baton_catalog::encode(&rights)).first_chunk().expect("a hash has 32 bytes"))
    }

    pub fn has_row_filter(&self) -> bool {
        let Some((_, user)) = &self.user else { return false };
        user.wildcard.iter().chain(user.tables.values()).any(|grant| grant.rows.is_some())
    }

    /// Whether the caller may read every row of `table`, and so may know how the rows are stored and how many a query
    /// read.
    pub fn reads_whole(&self, table: &str) -> bool {
        matches!(self.rows(table, Right::Read), Ok(None))
    }

    /// Whether the caller may read every row of every table.
    pub fn reads_everything(&self) -> bool {
        let Some((_, user)) = &self.user else { return true };
        let is_whole = |grant: &Grant| grant.allows(Right::Read) && grant.rows.is_none();
        user.wildcard.as_ref().is_some_and(is_whole) && user.tables.values().all(is_whole)
    }

    /// The row filter under which the caller has `right` on `table`, or `None` for all rows. A missing table and a
    /// missing right give the same error, so that the error does not reveal which tables exist.
    pub fn rows(&self, table: &str, right: Right) -> Result<Option<&Filter>, QueryError> {
        let Some((name, user)) = &self.user else { return Ok(None) };
        let grant = self.catalog.table(table).and(user.grant(table));
        let refusal = || {
            let right = format!("{right:?}").to_lowercase();
            QueryError::Forbidden(format!("{name} has no {right} right on {table}; an admin can `baton user grant` it"))
        };
        Ok(grant.filter(|grant| grant.allows(right)).ok_or_else(refusal)?.rows.as_ref().map(|(_, filter)| filter))
    }

    /// Whether the caller has any right on `table`, and so may know the table's definition.
    pub fn knows(&self, table: &str) -> bool {
        [Right::Read, Right::Write].into_iter().any(|right| self.rows(table, right).is_ok())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_is_named_by_its_token_and_not_by_its_claim() {
        for claimed in [None, Some(""), Some("root")] {
            let credential = Credential::new(claimed, "a.secret");
            let name = |admin| Authenticator::new(admin).identify(&credential, Arc::default()).unwrap().name;
            assert_eq!(name(Some("a.secret")).as_deref(), Some(ADMIN));
            assert_eq!(name(None), None);
        }
    }
}

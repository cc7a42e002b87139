//! Authentication and authorization. This module does no I/O: it decides from one version of the catalog.
//!
//! A token is `NAME.SECRET`, or is [signed](crate::signed). Rights are looked up anew for each request, in a version no
//! older than the head was when it arrived, so none outlives its revocation.

use crate::{
    ApiError, Code,
    signed::{BadToken, SignedToken, is_signed},
};
use aws_lc_rs::{constant_time, digest};
use baton_broker::Quota;
use baton_catalog::{Catalog, Grant, QueryOwner, Right, User};
use baton_types::{Env, Format, QueryError, SystemEnv, scan::Filter};
use baton_wire::{ADMIN, Owners};
use quick_cache::{Weighter, sync::Cache};
use serde::{Deserialize, Serialize};
use std::{borrow::Cow, sync::Arc};

/// About what a verified token takes in memory, beside its claims.
const VERIFIED_TOKEN_BYTES: usize = 384;

/// The user name and the token's SHA-256 hash that a client presented. The default value means that it presented none.
///
/// For a signed token the hash is that of its [subject](SignedToken::identity), so what it starts belongs to that.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Credential(
    Option<(Arc<str>, [u8; 32])>,
    #[serde(with = "baton_types::format::Since0_4")] Option<Arc<SignedToken>>,
);

impl Credential {
    /// Hashes `token`. `name` is for protocols that send a user name beside the token. Without it, the name is the
    /// token's prefix, or [`ADMIN`] if the token has none.
    pub fn new(name: Option<&str>, token: &str) -> Self {
        let name = name.or_else(|| Some(token.rsplit_once('.')?.0)).unwrap_or(ADMIN);
        Self(Some((name.into(), hash(token))), None)
    }

    /// The `sub` of a signed token.
    pub fn subject(&self) -> Option<&Arc<str>> {
        self.1.as_ref().map(|signed| &signed.subject)
    }

    /// [`Self::name`], made different for each subject of signed tokens.
    pub fn owner(&self) -> Option<Arc<str>> {
        let of_subject = |signed: &Arc<SignedToken>| format!("{}#{:x}", signed.user, self.log_tag()).into();
        self.1.as_ref().map(of_subject).or_else(|| self.name().cloned())
    }

    /// Fails for a signed token that has expired. What it has started by then runs to its end.
    pub fn require_unexpired(&self) -> Result<(), ApiError> {
        Ok(self.1.as_ref().map_or(Ok(()), |signed| signed.require_unexpired(SystemEnv.now()))?)
    }

    /// The account that the work for this credential is charged to, once it has been verified.
    pub fn account(&self) -> Option<baton_types::AccountId> {
        Some(self.quota(Default::default())?.account)
    }

    fn quota(&self, limits: baton_catalog::UserLimits) -> Option<Quota> {
        Some(Quota::of(self.name()?, self.subject().map_or(0, |_| self.log_tag()), limits))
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

    /// The owners that cover nothing but what was started with this credential. Clients without one cannot be told apart.
    pub fn as_sole_owner(&self) -> Owners {
        self.0.as_ref().map_or(Owners::All, |(_, hash)| Owners::Token(*hash))
    }

    /// The user name that the client claims. It is not verified here.
    pub fn name(&self) -> Option<&Arc<str>> {
        self.0.as_ref().map(|(name, _)| name)
    }

    pub fn is_signed(&self) -> bool {
        self.1.is_some()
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
pub struct Authenticator {
    admin: Option<[u8; 32]>,
    /// The signed tokens that were verified lately, by their hashes.
    verified: Cache<[u8; 32], Credential, VerifiedBytes>,
}

#[derive(Clone)]
struct VerifiedBytes;

impl Weighter<[u8; 32], Credential> for VerifiedBytes {
    fn weight(&self, _: &[u8; 32], Credential(_, signed): &Credential) -> u64 {
        (VERIFIED_TOKEN_BYTES + signed.as_ref().map_or(0, |signed| signed.claims.len())) as u64
    }
}

impl Authenticator {
    /// It remembers as many verified tokens as fit in `memory_bytes`.
    pub fn new(admin_token: Option<&str>, memory_bytes: usize) -> Self {
        let verified = Cache::with_weighter(memory_bytes / VERIFIED_TOKEN_BYTES, memory_bytes as u64, VerifiedBytes);
        Self { admin: admin_token.map(hash), verified }
    }

    /// Turns a token into a credential. A signed one is checked here, and any other by [`Self::identify`].
    pub(crate) fn read(&self, name: Option<&str>, token: &str, catalog: &Catalog) -> Result<Credential, BadToken> {
        let token_hash = (is_signed(token) && !self.is_open(catalog)).then(|| hash(token));
        let Some(token_hash) = token_hash.filter(|hash| Some(*hash) != self.admin) else {
            return Ok(Credential::new(name, token));
        };
        let now = SystemEnv.now();
        if let Some(known) = self.verified.get(&token_hash)
            && let Some(signed) = &known.1
            && name.is_none_or(|name| name == &*signed.user)
            && signed.require_trusted(catalog).is_ok()
        {
            return signed.require_unexpired(now).map(|()| known);
        }
        let signed = SignedToken::verify(token, name, catalog, now)?;
        let credential = Credential(Some((signed.user.clone(), hash(signed.identity()))), Some(signed.into()));
        self.verified.insert(token_hash, credential.clone());
        Ok(credential)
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
            return Ok(Caller { name: None, user: None, credential: credential.clone(), catalog });
        }
        let refusal = || Code::Unauthenticated.because("send a valid token, as a bearer or as the user's password");
        let (name, given) = credential.0.as_ref().ok_or_else(refusal)?;
        let matches = |hash: &[u8; 32]| constant_time::verify_slices_are_equal(hash, given).is_ok();
        if self.admin.as_ref().is_some_and(matches) {
            return Ok(Caller { name: Some(ADMIN.into()), user: None, credential: credential.clone(), catalog });
        }
        let is_trusted = credential.1.as_ref().map(|signed| signed.require_trusted(&catalog)).transpose()?.is_some();
        let user = catalog.users.get(&**name).filter(|user| is_trusted || matches(&user.token_hash));
        let user = user.ok_or_else(refusal)?.clone();
        Ok(Caller {
            name: Some(name.clone()),
            user: (!user.is_cluster_admin()).then(|| (name.clone(), user)),
            credential: credential.clone(),
            catalog,
        })
    }
}

/// An authenticated client, with the catalog version that its rights were read from.
#[derive(Clone)]
pub struct Caller {
    /// Whose token the client has, whatever name it gave. `None` in a cluster without users.
    pub name: Option<Arc<str>>,
    /// The user's name and rights. `None` stands for an admin of the cluster, who may do everything.
    user: Option<(Arc<str>, Arc<User>)>,
    pub(crate) credential: Credential,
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
        if let Some(owner) = self.subject_owner() {
            return owner.to_string();
        }
        let name = self.name.as_deref().unwrap_or_default();
        match self.catalog.users.get(name).map_or(0, |user| user.generation) {
            0 => name.into(),
            generation => format!("{name}/{generation}"),
        }
    }

    /// The [`Credential::owner`] of a signed token.
    pub fn subject_owner(&self) -> Option<Arc<str>> {
        self.credential.subject().and_then(|_| self.credential.owner())
    }

    /// See [`User::mark`].
    pub fn mark_in_log(&self) -> u32 {
        self.name.as_ref().and_then(|name| self.catalog.users.get(&**name)).map_or(0, |user| user.mark())
    }

    /// The owners whose queries this caller may see and cancel.
    pub fn oversees(&self) -> Owners {
        if self.is_admin() { Owners::All } else { self.credential.as_sole_owner() }
    }

    /// What the record of a long query keeps of the caller.
    pub fn as_query_owner(&self) -> QueryOwner {
        let user = self.user.as_ref().filter(|_| self.catalog.format >= Format::V0_4_1);
        let (user, limits) =
            user.map(|(name, user)| (baton_broker::user_tag(&hash(&**name)), user.limits)).unwrap_or_default();
        QueryOwner { token: self.credential.log_tag(), rights: self.hash_rights(user != 0), user, limits }
    }

    /// Whether the caller still has the rights that a long query was begun with. The tag in a record that names no user
    /// is that of format 9, which does not outlast the user's own token.
    pub fn has_rights_of(&self, owner: &QueryOwner) -> bool {
        self.hash_rights(owner.user != 0) == owner.rights
    }

    /// Whether the caller is a user who has been dropped in a `later` version, even if another has its name there.
    pub fn is_dropped_in(&self, later: &Catalog) -> bool {
        let mark = |catalog: &Catalog| Some(catalog.users.get(self.name.as_deref()?)?.mark());
        mark(&self.catalog).is_some_and(|own| mark(later) != Some(own))
    }

    /// The caller's resource limits. An admin of the cluster has none.
    pub fn quota(&self) -> Option<Quota> {
        self.user.as_ref().and_then(|(_, user)| self.credential.quota(user.limits))
    }

    /// A hash of the caller's user record without its limits, and of the row filters that its claims give. It changes
    /// whenever the caller's rights do.
    pub fn rights_tag(&self) -> u64 {
        self.hash_rights(true)
    }

    fn hash_rights(&self, outlasts_users_token: bool) -> u64 {
        let Some((_, user)) = &self.user else { return 0 };
        let mut rights = User { limits: Default::default(), ..User::clone(user) };
        // A subject's rights do not come from its user's own token, and outlast that.
        if outlasts_users_token && self.credential.subject().is_some() {
            (rights.token_hash, rights.kept_mark) = (Default::default(), Some(user.mark()));
        }
        let mut encoded = Vec::from(baton_catalog::encode(&rights));
        for (_, filter) in user.tables.values().filter_map(|grant| grant.rows.as_ref()).filter(|it| it.1.has_claims()) {
            encoded.extend(baton_catalog::encode(&self.bind(filter).ok()));
        }
        u64::from_le_bytes(*hash(encoded).first_chunk().expect("a hash has 32 bytes"))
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

    /// The rows of `table` that the caller may read, or `None` for all.
    pub fn row_filter(&self, table: &str) -> Result<Option<Cow<'_, Filter>>, QueryError> {
        let bound = |filter| {
            if Filter::has_claims(filter) { self.bind(filter).map(Cow::Owned) } else { Ok(Cow::Borrowed(filter)) }
        };
        self.rows(table, Right::Read)?.map(bound).transpose()
    }

    fn bind(&self, row_filter: &Filter) -> Result<Filter, QueryError> {
        baton_sql::bind_claims(row_filter, self.credential.1.as_ref().map_or("{}", |signed| &signed.claims))
    }

    /// The row filter under which the caller has `right` on `table`, with its claims unbound, or `None` for all rows.
    /// A missing table and a missing right give the same error, so that the error does not reveal which tables exist.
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
            let name = |admin| Authenticator::new(admin, 0).identify(&credential, Arc::default()).unwrap().name;
            assert_eq!(name(Some("a.secret")).as_deref(), Some(ADMIN));
            assert_eq!(name(None), None);
        }
    }
}

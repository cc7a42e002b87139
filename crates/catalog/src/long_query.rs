//! Queries that may outlast the grace period of files: asynchronous ones, and exports.
//!
//! While one runs, its record is a *lease* on the files of the version that it has pinned (rule 7). Its broker renews
//! the lease, and the leading coordinator ends one that is not renewed. A file that is deleted too early costs the
//! query its answer, but cannot change it.
//!
//! Another broker may take an asynchronous query over, and run it again on the same version. The first broker is not
//! fenced: both would give a right answer, and the first end that is committed is final.

use crate::{Catalog, Refusal, UserLimits, commit::require};
use baton_types::{
    FileId, Format, Millis, QueryId, Version,
    format::{Since0_3_1, Since0_4_1},
};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, collections::BTreeMap, num::NonZero, sync::Arc};

/// Running queries are limited, since each commits a renewal every few seconds and holds a round's rows in its broker.
const MAX_RUNNING: usize = 64;
const MAX_RUNNING_PER_OWNER: usize = 16;
/// All the subjects of one user leave room for another owner.
const MAX_RUNNING_PER_USER: usize = MAX_RUNNING - MAX_RUNNING_PER_OWNER;
/// A query that has missed three renewals has probably lost its broker, and must not keep its owner from starting it again.
const ABANDONED_AFTER_MS: u64 = 6_000;
/// An owner's further query takes the place of its oldest one that has ended.
const MAX_RECORDS_PER_OWNER: usize = 100;
/// The records of all owners are limited, since they are in every snapshot of the catalog. A further query takes the
/// place of the oldest one that has ended, of the user who has the most.
const MAX_RECORDS: usize = 5_000;
/// A query is taken over at most this often, since it may be the query itself that kills its brokers.
const MAX_TAKEOVERS: u8 = 3;
const SAVED_SUFFIX: &str = "query";
/// A failed query's message is cut to this length, since it is stored in the catalog.
const MAX_MESSAGE_BYTES: usize = 1_000;

/// The catalog's record of one asynchronous query or export.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LongQuery {
    pub owner: QueryOwner,
    /// The version that it reads.
    pub pinned: Version,
    /// The commit that added this record.
    pub began: Version,
    /// The commit that last changed it, and the leader's clock then.
    pub changed: Version,
    pub changed_at: Millis,
    pub state: QueryState,
    /// The object at [`Self::saved_path`], once it has been stored. Another broker can run the query from it.
    pub saved: Option<StoredObject>,
    takeovers: u8,
    /// The time that coordinators have measured since it ended, or since its lease was last renewed.
    #[serde(with = "Since0_3_1")]
    pub kept_for: Millis,
}

/// The size and the hash of an object in deep storage.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredObject {
    pub bytes: u64,
    pub sha256: [u8; 32],
}

/// Hashes that stand for whoever started a query.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct QueryOwner {
    pub token: u64,
    /// The hash of the rights that the query ran with.
    pub rights: u64,
    /// The same for a user and all the subjects of its signed tokens. Zero stands for no user in particular.
    #[serde(with = "Since0_4_1")]
    pub user: u64,
    /// That user's limits when the query began.
    #[serde(with = "Since0_4_1")]
    pub limits: UserLimits,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum QueryState {
    /// The query has read this many thousandths of its rows.
    Running(u16),
    /// Its result is at [`LongQuery::result_path`].
    Done(StoredObject),
    /// The query has failed with this error of the API.
    Failed { code: String, message: String },
}

impl QueryState {
    pub fn failed(code: &str, message: &str) -> Self {
        Self::Failed { code: code.into(), message: message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)].into() }
    }
}

/// One change to a [`LongQuery`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum QueryOp {
    Begin {
        owner: QueryOwner,
        pinned: Version,
    },
    /// Renews the lease or ends the query. It is refused once the query has ended, so the first end is final.
    Report(QueryState),
    /// Removes the record, and with it the lease and the result.
    Forget,
    /// Sets [`LongQuery::saved`].
    Save(StoredObject),
    /// Renews the lease for a new broker, if the record is still as it was at the commit `changed`.
    TakeOver {
        changed: Version,
    },
    /// Sets [`LongQuery::kept_for`], unless the record has changed since that version.
    KeptFor {
        changed: Version,
        time: Millis,
    },
}

impl LongQuery {
    pub const RESULTS_FOLDER: &str = "results";

    pub fn is_running(&self) -> bool {
        matches!(self.state, QueryState::Running(_))
    }

    /// Whether it may still read a file that no version from `unused_since` on refers to.
    pub fn may_read(&self, file: FileId, unused_since: Version) -> bool {
        self.is_running() && file.stamp <= self.pinned && self.pinned < unused_since
    }

    pub fn can_be_taken_over(&self) -> bool {
        self.is_running() && self.saved.is_some() && self.takeovers < MAX_TAKEOVERS
    }

    /// Where the result is stored. The path depends on the result's hash, since two brokers may each store one, with
    /// statistics of its own.
    pub fn result_path(&self, id: QueryId, result: &StoredObject) -> String {
        let hash: String = result.sha256[..8].iter().map(|byte| format!("{byte:02x}")).collect();
        self.path(id, &hash)
    }

    /// Where the request, its owner and the pinned catalog are stored, for a broker that takes the query over.
    pub fn saved_path(&self, id: QueryId) -> String {
        self.path(id, SAVED_SUFFIX)
    }

    fn path(&self, id: QueryId, suffix: &str) -> String {
        format!("{}/{}-{id}.{suffix}", Self::RESULTS_FOLDER, self.began)
    }
}

impl Catalog {
    /// Whether `path` is the result of a query that has been forgotten, or was saved for one that has ended. That stays
    /// true in all later versions.
    pub fn is_forgotten_result(&self, path: &str) -> bool {
        let parse = || {
            let (began, rest) = path.strip_prefix(LongQuery::RESULTS_FOLDER)?.strip_prefix('/')?.split_once('-')?;
            let (id, suffix) = rest.split_once('.').unwrap_or((rest, ""));
            Some((Version(began.parse().ok()?), QueryId(id.parse().ok()?), suffix))
        };
        let Some((began, id, suffix)) = parse() else { return false };
        began <= self.version && self.long_queries.get(&id).is_none_or(|it| suffix == SAVED_SUFFIX && !it.is_running())
    }

    /// Refuses if `owner` may not begin another query now.
    pub fn require_room_for_query(&self, owner: QueryOwner, now: Millis) -> Result<(), Refusal> {
        let is_active = |query: &LongQuery| query.is_running() && now.abs_diff(query.changed_at) < ABANDONED_AFTER_MS;
        let running = || self.long_queries.values().filter(|query| is_active(query));
        let within = |limit: Option<NonZero<u32>>, most: usize| limit.map_or(most, |it| most.min(it.get() as usize));
        let most = within(owner.limits.queries, MAX_RUNNING_PER_OWNER);
        require!(
            running().filter(|query| query.owner.token == owner.token).count() < most,
            Stale,
            "you are running {most} asynchronous queries and exports; try again when one has ended"
        );
        let most = within(owner.limits.total_queries, MAX_RUNNING_PER_USER);
        require!(
            owner.user == 0 || running().filter(|query| query.owner.user == owner.user).count() < most,
            Stale,
            "this user's tokens are running {most} asynchronous queries and exports; try again when one has ended"
        );
        let can_make_room = || self.format >= Format::V0_4_1 && self.long_queries.values().any(|it| !it.is_running());
        require!(
            running().count() < MAX_RUNNING && (self.long_queries.len() < MAX_RECORDS || can_make_room()),
            Stale,
            "the cluster has too many asynchronous queries and exports; try again later"
        );
        Ok(())
    }

    pub(crate) fn change_long_query(&mut self, id: QueryId, op: QueryOp) -> Result<(), Refusal> {
        let (changed, changed_at) = (self.version, self.at);
        match op {
            QueryOp::Begin { owner, pinned } => {
                require!(!self.long_queries.contains_key(&id), Invalid, "query {id} has begun already");
                self.require_room_for_query(owner, self.at)?;
                self.forget_oldest_if_many(owner);
                if self.long_queries.len() >= MAX_RECORDS {
                    self.forget_oldest_of_largest_user();
                }
                let state = QueryState::Running(0);
                let query = LongQuery {
                    owner,
                    pinned,
                    began: changed,
                    changed,
                    changed_at,
                    state,
                    saved: None,
                    takeovers: 0,
                    kept_for: 0,
                };
                self.long_queries.insert(id, Arc::new(query));
            }
            QueryOp::Report(state) => self.renew_long_query(id)?.state = state,
            QueryOp::Save(saved) => self.renew_long_query(id)?.saved = Some(saved),
            QueryOp::TakeOver { changed } => {
                let is_abandoned =
                    self.long_queries.get(&id).is_some_and(|it| it.changed == changed && it.can_be_taken_over());
                require!(is_abandoned, Stale, "query {id} has a broker, or cannot be taken over");
                self.renew_long_query(id)?.takeovers += 1;
            }
            QueryOp::KeptFor { changed, time } => {
                if let Some(query) = self.long_queries.get_mut(&id).filter(|query| query.changed == changed) {
                    Arc::make_mut(query).kept_for = time;
                }
            }
            QueryOp::Forget => {
                self.long_queries.remove(&id);
            }
        }
        Ok(())
    }

    /// Renews a query's lease and returns its record. It refuses once the query has ended.
    fn renew_long_query(&mut self, id: QueryId) -> Result<&mut LongQuery, Refusal> {
        let running = self.long_queries.get_mut(&id).filter(|query| query.is_running());
        let query = Arc::make_mut(running.ok_or_else(|| Refusal::NotFound(format!("query {id} has ended")))?);
        query.changed = self.version;
        query.changed_at = self.at;
        query.kept_for = 0;
        Ok(query)
    }

    fn forget_oldest_if_many(&mut self, owner: QueryOwner) {
        let own = || self.long_queries.iter().filter(|(_, query)| query.owner.token == owner.token);
        let oldest = own().filter(|(_, query)| !query.is_running()).min_by_key(|(_, query)| query.changed);
        if let Some(id) = oldest.map(|(id, _)| *id).filter(|_| own().count() >= MAX_RECORDS_PER_OWNER) {
            self.long_queries.remove(&id);
        }
    }

    fn forget_oldest_of_largest_user(&mut self) {
        let ended = || self.long_queries.iter().filter(|(_, query)| !query.is_running());
        let user_of = |LongQuery { owner, .. }: &LongQuery| if owner.user == 0 { owner.token } else { owner.user };
        let mut kept = BTreeMap::<u64, usize>::new();
        ended().for_each(|(_, query)| *kept.entry(user_of(query)).or_default() += 1);
        if let Some((&id, _)) = ended().min_by_key(|(_, query)| (Reverse(kept[&user_of(query)]), query.changed)) {
            self.long_queries.remove(&id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn begin(catalog: &mut Catalog, id: usize, user: u64, token: usize, limits: UserLimits) -> bool {
        let owner = QueryOwner { token: token as u64, user, limits, ..QueryOwner::default() };
        catalog.version.0 += 1;
        catalog.change_long_query(QueryId(id as u64), QueryOp::Begin { owner, pinned: catalog.version }).is_ok()
    }

    #[test]
    fn kept_results_make_room_at_the_cost_of_the_user_who_has_the_most() {
        let mut catalog = Catalog { format: Format::NEWEST, ..Catalog::default() };
        for id in 0..MAX_RECORDS + 2 {
            assert!(begin(&mut catalog, id, if id == 0 { 1 } else { 2 }, id, UserLimits::default()));
            catalog.change_long_query(QueryId(id as u64), QueryOp::Report(QueryState::failed("", ""))).unwrap();
        }
        assert_eq!(catalog.long_queries.len(), MAX_RECORDS);
        assert_eq!([0, 1, 2, 3].map(|id| catalog.long_queries.contains_key(&QueryId(id))), [true, false, false, true]);
    }

    #[test]
    fn a_users_subjects_keep_to_its_limits_and_leave_room_for_others() {
        for (queries, total_queries, subjects, begun) in [(0, 0, 1, 16), (0, 0, 8, 48), (2, 0, 3, 6), (2, 5, 3, 5)] {
            let mut catalog = Catalog { format: Format::NEWEST, ..Catalog::default() };
            let [queries, total_queries] = [queries, total_queries].map(NonZero::new);
            let limits = UserLimits { queries, total_queries, ..UserLimits::default() };
            assert_eq!((0..MAX_RUNNING).filter(|id| begin(&mut catalog, *id, 1, id % subjects, limits)).count(), begun);
            assert!(begin(&mut catalog, MAX_RUNNING, 2, subjects, UserLimits::default()));
        }
    }
}

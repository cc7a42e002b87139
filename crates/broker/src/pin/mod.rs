//! Chooses a query's version (rule 2): one that has every change which was acknowledged, and is no older than any answer
//! which was given, before the query arrived.
//!
//! The catalog's head is such a version. So is the newest that a majority of the quorum has (`poll`). Queries share the
//! *rounds* in which the broker learns one or the other (`rounds`), and begin to read meanwhile (`overlap`). Before a client hears
//! of a version, it must be *held* where every later poll finds it (`baton_catalog::Quorum`).

mod overlap;
mod poll;
mod rounds;
mod runs;

pub(crate) use overlap::is_giving_way;
pub(crate) use rounds::{PinRounds, keep_running};
pub(crate) use runs::Runs;

use crate::{Broker, HEAD_TIMEOUT};
use baton_catalog::Catalog;
use baton_types::QueryError;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

/// When one way to learn a version has taken this long, the other is tried too. Either usually takes under a millisecond.
const HEDGE_AFTER: Duration = Duration::from_millis(20);
/// A query that allows a stale answer gets one when a round has taken this long.
const STALE_ANSWER_AFTER: Duration = Duration::from_millis(150);
/// A broker that has just started may need this long to be made known to the others. That is no outage.
const JOINING_TIME: Duration = Duration::from_secs(1);

/// How a broker pins versions.
#[derive(Clone, Copy, Debug)]
pub struct PinConfig {
    /// Whether the sequence is in etcd or a bucket, where a read costs more than a poll.
    pub is_sequence_remote: bool,
    /// How long a busy broker's queries may then wait for others to share a round with.
    pub linger: Duration,
    /// For how long after its version was last known to be current the broker answers queries that allow a stale answer.
    pub max_stale: Duration,
    /// Whether it does so on a cluster with users too, where such an answer may honour a grant that has been revoked.
    /// Only an operator may choose that, by setting `max_stale`.
    pub allows_stale_rights: bool,
}

impl Default for PinConfig {
    fn default() -> Self {
        // With the longest query, `max_stale` is within the default `--garbage-grace`, so the version still has its files.
        Self {
            is_sequence_remote: false,
            linger: Duration::from_millis(5),
            max_stale: Duration::from_secs(300),
            allows_stale_rights: false,
        }
    }
}

/// A query's version.
#[derive(Clone)]
pub struct PinnedVersion {
    pub catalog: Arc<Catalog>,
    /// Whether it keeps rule 2. If not, it is merely the newest that the broker has, and its answer must say so.
    pub is_current: bool,
}

impl Broker {
    /// A version that keeps rule 2, for a request that is no query. A client may hear of it only after [`Self::until_known`].
    pub async fn current(&self) -> Result<Arc<Catalog>, QueryError> {
        let catalog = self.current_where(|catalog| !catalog.needs_migration());
        timeout(HEAD_TIMEOUT, catalog).await.map_err(|_| self.cannot_pin())
    }

    /// The version for a query that has just arrived. See [`crate::QueryOptions::allow_stale`].
    pub async fn pin(&self, allow_stale: bool) -> Result<PinnedVersion, QueryError> {
        let held = async {
            let catalog = self.current_where(|catalog| self.may_answer_from(catalog)).await;
            self.holders.until_held(&catalog).await;
            catalog
        };
        self.in_time(held, allow_stale, Instant::now() + HEAD_TIMEOUT).await
    }

    /// The version that `current` gives, or if that takes too long an old one or an error.
    async fn in_time(
        &self,
        current: impl Future<Output = Arc<Catalog>>,
        allow_stale: bool,
        give_up: Instant,
    ) -> Result<PinnedVersion, QueryError> {
        tokio::select! {
            biased;
            catalog = timeout_at(give_up, current) => Ok(PinnedVersion { catalog: catalog.map_err(|_| self.cannot_pin())?, is_current: true }),
            Some(catalog) = async { Box::pin(self.newest_once_overdue()).await }, if allow_stale => {
                metrics::counter!("baton_broker_stale_pins_total").increment(1);
                Ok(PinnedVersion { catalog, is_current: false })
            }
        }
    }

    /// Waits until this broker may tell a client of `catalog`, or take an append. The others' polls do not reach a new broker
    /// at once, nor a version that is not held, so their answers could lack what it has shown.
    pub async fn until_known(&self, catalog: &Arc<Catalog>) -> Result<(), QueryError> {
        if self.may_answer_from(catalog) {
            self.until_held(catalog).await
        } else {
            Box::pin(self.pin(false)).await.map(drop)
        }
    }

    pub(crate) async fn until_held(&self, catalog: &Arc<Catalog>) -> Result<(), QueryError> {
        timeout(HEAD_TIMEOUT, self.holders.until_held(catalog)).await.map_err(|_| self.cannot_pin())
    }

    pub(crate) fn may_answer_from(&self, catalog: &Catalog) -> bool {
        !catalog.needs_migration() && catalog.may_be_exposed_by(self.replica.owner(), &self.pins.node)
    }

    /// Waits for a version that keeps rule 2 and is fit for use.
    async fn current_where(&self, is_fit: impl Fn(&Catalog) -> bool) -> Arc<Catalog> {
        // A read of files takes microseconds, which is less than the way through a round.
        let began = Instant::now();
        let has_read = !self.pins.config.is_sequence_remote
            && matches!(timeout_at(began + HEDGE_AFTER, self.replica.head()).await, Ok(Ok(_)));
        if has_read {
            self.pins.note_current(began);
        } else {
            self.pins.next().await;
        }
        let catalog = self.newest();
        if is_fit(&catalog) {
            return catalog;
        }
        let mut versions = self.replica.watch();
        Box::pin(versions.wait_for(|catalog| is_fit(catalog))).await.expect("the replica has the sender").clone()
    }

    /// Waits until rounds take too long, and returns the newest version unless it was last known to be current too long ago.
    async fn newest_once_overdue(&self) -> Option<Arc<Catalog>> {
        let overdue_at = self.pins.under_way_since().unwrap_or_else(Instant::now) + STALE_ANSWER_AFTER;
        sleep_until(overdue_at.max(self.pins.started_at + JOINING_TIME)).await;
        let (age, catalog) = (self.pins.last_current_at()?.elapsed(), self.newest());
        let may_be_stale = self.pins.config.allows_stale_rights || catalog.users.is_empty();
        (may_be_stale && age < self.pins.config.max_stale && !catalog.needs_migration()).then_some(catalog)
    }

    /// Anybody may get this error, even with a wrong token, so only the log names other nodes.
    fn cannot_pin(&self) -> QueryError {
        let catalog = self.newest();
        QueryError::Unavailable(if catalog.needs_migration() {
            crate::NOT_MIGRATED.into()
        } else if !self.may_answer_from(&catalog) && self.replica.problem().is_none() {
            tracing::warn!("{}", catalog.describe_missing_witnesses(self.replica.owner(), &self.pins.node));
            "this broker is new, and has not been made known to the others yet; see `baton status`, and its log".into()
        } else if self.holders.waiting_time() >= STALE_ANSWER_AFTER {
            "this broker reaches neither most coordinators nor every other broker; see `baton status`".into()
        } else {
            let read = self.replica.problem().unwrap_or_else(|| "the catalog does not answer".into());
            if let Some(poll) = self.pins.poll_failure() {
                tracing::warn!("the catalog cannot be read, and {poll}");
            }
            format!("{read}, and another node may have seen a newer version; this broker's log says which")
        })
    }
}

//! Keeps each user within its limits on running queries and on CPU, across the cluster. See docs/guides/sharing.md.
//!
//! Every node counts the CPU time that it spends for each user, and every broker collects those counts and decides
//! for itself. So no query waits for another node, and a node that fails can only make a limit more lenient.

mod accounts;

use crate::Broker;
use accounts::{Accounts, Debt, OverLimit};
use baton_catalog::{Catalog, Role, UserLimits};
use baton_types::{AccountId, NodeId, QueryError, Version};
use baton_wire::{GetUsage, TransportExt, Usage};
use futures::future::join_all;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// How often a broker asks the other nodes, and how long it waits for each. A limit is noticed this much late.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How often a running query looks whether it must stop, and a paused one whether it may go on.
const RECHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The account of a query's user, and its limits. A user without limits has an account too, so that limits which are set
/// later hold for the queries that are running by then.
#[derive(Clone, Copy, Debug)]
pub struct Quota {
    pub account: AccountId,
    limits: UserLimits,
}

impl Quota {
    /// `subject` is a hash that stands for the subject of a signed token, or zero for the user's own token.
    pub fn of(user: &str, subject: u64, limits: UserLimits) -> Self {
        Self { account: AccountId(xxhash_rust::xxh3::xxh3_64(user.as_bytes()), subject), limits }
    }
}

#[derive(Default)]
pub(crate) struct Quotas(Mutex<Accounts>);

/// Counts a query as running until it is dropped.
pub(crate) struct Admitted<'a>(&'a Quotas, AccountId);

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        self.0.0.lock().release(self.1);
    }
}

impl From<OverLimit> for QueryError {
    fn from(limit: OverLimit) -> Self {
        let name = if limit == OverLimit::Cpu { "cpu" } else { "queries" };
        metrics::counter!("baton_user_limit_refusals_total", "limit" => name).increment(1);
        Self::Overloaded(limit.to_string())
    }
}

impl Quotas {
    /// For a query whose client waits. Long queries are limited in number by the catalog, and pause for CPU.
    pub fn admit(&self, quota: Quota) -> Result<Admitted<'_>, QueryError> {
        self.0.lock().admit(quota.account, quota.limits, Instant::now())?;
        Ok(Admitted(self, quota.account))
    }

    /// Returns once the running queries of this account must stop.
    pub async fn far_overdrawn(&self, account: AccountId) -> QueryError {
        while self.0.lock().debt(account, Instant::now()) < Debt::FarOverdrawn {
            sleep(RECHECK_INTERVAL).await;
        }
        OverLimit::Cpu.into()
    }

    /// Returns once a long query of this account may read more.
    pub async fn repaid(&self, account: AccountId) {
        while self.is_overdrawn(account) {
            sleep(RECHECK_INTERVAL).await;
        }
    }

    /// Whether the long queries of this account must pause.
    pub fn is_overdrawn(&self, account: AccountId) -> bool {
        self.0.lock().debt(account, Instant::now()) > Debt::WithinBurst
    }

    /// Returns once they must.
    pub async fn overdrawn(&self, account: AccountId) {
        while !self.is_overdrawn(account) {
            sleep(RECHECK_INTERVAL).await;
        }
    }

    /// This broker's reply to another.
    pub fn usage(&self, request: &GetUsage) -> Usage {
        Usage { running: self.0.lock().running_here(), ..request.cpu_usage() }
    }
}

fn limits(catalog: &Catalog) -> BTreeMap<AccountId, UserLimits> {
    let quotas = catalog.users.iter().filter(|(_, user)| user.limits != UserLimits::default());
    quotas.map(|(name, user)| Quota::of(name, 0, user.limits)).map(|quota| (quota.account, quota.limits)).collect()
}

/// Collects what users have used, for as long as any has limits.
pub(crate) async fn keep_collecting(broker: Arc<Broker>) {
    let mut cursors = BTreeMap::<NodeId, u64>::new();
    let mut nobody_had_limits = false;
    loop {
        sleep(POLL_INTERVAL).await;
        let (catalog, accounts) = (broker.newest(), &broker.quotas.0);
        let limits = limits(&catalog);
        accounts.lock().set_limits(&limits, Instant::now());
        let works_for_queries = |role| matches!(role, Role::Broker | Role::Server | Role::Ingester);
        let asked = catalog.nodes.iter().filter(|(_, node)| !limits.is_empty() && works_for_queries(node.role));
        let replies = asked.map(|(&id, node)| {
            let (request, broker) = (GetUsage { cursor: cursors.get(&id).copied() }, &broker);
            async move {
                let usage = if node.name == broker.name {
                    Some(request.cpu_usage())
                } else {
                    broker.transport.call(&node.address, request, POLL_INTERVAL).await.ok()
                };
                let cursor = usage.as_ref().map(|usage| (id, usage.cursor));
                // Nodes count while nobody asks, and what was used before there was any limit is not owed.
                let usage =
                    usage.map(|usage| if nobody_had_limits { Usage { cpu: Vec::new(), ..usage } } else { usage });
                accounts.lock().record(id, usage, Instant::now());
                cursor
            }
        });
        let advanced = join_all(replies).await;
        nobody_had_limits = limits.is_empty() && catalog.version > Version::default();
        cursors.extend(advanced.into_iter().flatten());
        cursors.retain(|id, _| catalog.nodes.contains_key(id));
        accounts.lock().retain_nodes(|id| !limits.is_empty() && catalog.nodes.contains_key(&id));
    }
}

//! Keeps the catalog's copy of each issuer's keys up to date. A fetch that fails changes nothing.

use super::keys;
use baton_broker::Broker;
use baton_catalog::{Op, UserOp};
use baton_wire::CallError;
use futures::StreamExt;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

/// A key that its issuer has withdrawn is trusted for at most about this long.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);
/// The pause between a broker's fetches from one issuer, since anybody can cause one by sending an unknown key.
const FETCH_PAUSE: Duration = Duration::from_secs(1);
/// The longest that a request waits for new keys.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
const CONCURRENT_RENEWALS: usize = 16;

#[derive(Default)]
struct Renewal {
    /// Those who wait for the next fetch. Dropping it wakes them.
    waiting: watch::Sender<()>,
    /// Whether the last fetch found keys that are not in the catalog yet.
    is_uncommitted: bool,
}

#[derive(Clone, Default)]
pub struct Renewals {
    /// By the user whose keys are being renewed.
    users: Arc<Mutex<BTreeMap<String, Renewal>>>,
    /// Whether every issuer has been asked since this broker started.
    has_asked_all: Arc<AtomicBool>,
}

impl Renewals {
    /// Returns once the keys of `user` have been fetched after this call and committed, or that has failed.
    pub async fn renew(&self, broker: &Arc<Broker>, user: &str) {
        let mut done = {
            let start = || {
                tokio::spawn(self.clone().fetch_while_awaited(broker.clone(), user.into()));
                Renewal::default()
            };
            self.users.lock().entry(user.into()).or_insert_with(start).waiting.subscribe()
        };
        _ = timeout(LONGEST_WAIT, done.changed()).await;
    }

    /// Whether the catalog's keys may be of any age, as after a restore or an outage.
    pub fn is_starting(&self) -> bool {
        !self.has_asked_all.load(Relaxed)
    }

    pub fn has_uncommitted_keys(&self, user: &str) -> bool {
        self.users.lock().get(user).is_some_and(|renewal| renewal.is_uncommitted)
    }

    fn set_uncommitted(&self, user: &str, is_uncommitted: bool) {
        self.users.lock().get_mut(user).expect("only its own task ends an entry").is_uncommitted = is_uncommitted;
    }

    /// Those who wait for the next fetch. If there are none, the user's entry ends.
    fn take_waiting(&self, user: &str) -> Option<watch::Sender<()>> {
        let mut users = self.users.lock();
        let mut renewal = users.remove(user).filter(|renewal| !renewal.waiting.is_closed())?;
        let waiting = std::mem::take(&mut renewal.waiting);
        users.insert(user.into(), renewal);
        Some(waiting)
    }

    async fn fetch_while_awaited(self, broker: Arc<Broker>, user: String) {
        while let Some(waiting) = self.take_waiting(&user) {
            if let Err(error) = fetch_and_commit(&broker, &user, |it| self.set_uncommitted(&user, it)).await {
                metrics::counter!("baton_key_renewal_failures_total").increment(1);
                tracing::warn!(
                    user,
                    error = format!("{error:#}"),
                    "cannot renew an issuer's keys; the known ones stay, unless it has withdrawn them"
                );
            }
            drop(waiting);
            sleep(FETCH_PAUSE).await;
        }
    }

    pub async fn keep_renewing(self, broker: Arc<Broker>) {
        while broker.current().await.is_err() {
            sleep(FETCH_PAUSE).await;
        }
        loop {
            let trusts = broker.newest().trusts.clone();
            let users: Vec<_> = trusts.iter().filter(|(_, trust)| trust.url.is_some()).map(|(user, _)| user).collect();
            futures::stream::iter(users).for_each_concurrent(CONCURRENT_RENEWALS, |it| self.renew(&broker, it)).await;
            self.has_asked_all.store(true, Relaxed);
            sleep(RENEWAL_INTERVAL).await;
        }
    }
}

async fn fetch_and_commit(broker: &Broker, user: &str, set_uncommitted: impl Fn(bool)) -> anyhow::Result<()> {
    let trusted = async || anyhow::Ok(broker.current().await?.trusts.get(user).cloned());
    let Some(was) = trusted().await? else { return Ok(()) };
    let Some(url) = &was.url else { return Ok(()) };
    let keys = keys::fetch(url).await?;
    set_uncommitted(keys != was.keys);
    if keys == was.keys {
        return Ok(());
    }
    let commit = |keys| broker.propose(Op::User(user.into(), UserOp::RenewKeys { was: was.clone(), keys }));
    match commit(keys.clone()).await {
        Ok(version) => tracing::info!(user, %version, "an issuer's keys have changed"),
        // Another broker was first.
        Err(_) if trusted().await?.as_ref() != Some(&was) => {}
        // The catalog will not take the new keys, but those that were withdrawn must end all the same.
        Err(refusal @ CallError::Refused(_)) => {
            let kept: Vec<_> = was.keys.iter().filter(|known| keys::is_among(known, &keys)).cloned().collect();
            if kept != was.keys {
                commit(kept).await?;
            }
            set_uncommitted(false);
            return Err(refusal.into());
        }
        Err(error) => return Err(error.into()),
    }
    set_uncommitted(false);
    Ok(())
}

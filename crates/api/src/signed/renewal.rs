//! Keeps the catalog's copy of each issuer's keys up to date. A fetch that fails changes nothing.

use super::keys;
use baton_broker::Broker;
use baton_catalog::{Op, UserOp};
use futures::StreamExt;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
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

/// For each user whose keys are being renewed, those who wait for the next fetch. Dropping the sender wakes them.
#[derive(Clone, Default)]
pub struct Renewals(Arc<Mutex<BTreeMap<String, watch::Sender<()>>>>);

impl Renewals {
    /// Returns once the keys of `user` have been fetched after this call and committed, or that has failed.
    pub async fn renew(&self, broker: &Arc<Broker>, user: &str) {
        let mut done = {
            let start = || {
                tokio::spawn(self.clone().fetch_while_awaited(broker.clone(), user.into()));
                watch::Sender::default()
            };
            self.0.lock().entry(user.into()).or_insert_with(start).subscribe()
        };
        _ = timeout(LONGEST_WAIT, done.changed()).await;
    }

    /// Those who wait for the next fetch. If there are none, the user's entry ends.
    fn take_waiting(&self, user: &str) -> Option<watch::Sender<()>> {
        let mut users = self.0.lock();
        let waiting = users.remove(user).filter(|waiting| !waiting.is_closed())?;
        users.insert(user.into(), watch::Sender::default());
        Some(waiting)
    }

    async fn fetch_while_awaited(self, broker: Arc<Broker>, user: String) {
        while let Some(waiting) = self.take_waiting(&user) {
            if let Err(error) = fetch_and_commit(&broker, &user).await {
                metrics::counter!("baton_key_renewal_failures_total").increment(1);
                tracing::warn!(
                    user,
                    error = format!("{error:#}"),
                    "cannot renew an issuer's keys; the known ones stay"
                );
            }
            drop(waiting);
            sleep(FETCH_PAUSE).await;
        }
    }

    pub async fn keep_renewing(self, broker: Arc<Broker>) {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let trusts = broker.newest().trusts.clone();
            let users: Vec<_> = trusts.iter().filter(|(_, trust)| trust.url.is_some()).map(|(user, _)| user).collect();
            futures::stream::iter(users).for_each_concurrent(CONCURRENT_RENEWALS, |it| self.renew(&broker, it)).await;
        }
    }
}

async fn fetch_and_commit(broker: &Broker, user: &str) -> anyhow::Result<()> {
    let trusted = async || anyhow::Ok(broker.head().await?.trusts.get(user).cloned());
    let Some(was) = trusted().await? else { return Ok(()) };
    let Some(url) = &was.url else { return Ok(()) };
    let keys = keys::fetch(url).await?;
    if keys == was.keys {
        return Ok(());
    }
    match broker.propose(Op::User(user.into(), UserOp::RenewKeys { was: was.clone(), keys })).await {
        Ok(version) => tracing::info!(user, %version, "an issuer's keys have changed"),
        // Another broker was first.
        Err(_) if trusted().await? != Some(was) => {}
        Err(error) => return Err(error.into()),
    }
    Ok(())
}

//! Keeps etcd well within its quota, however long the grace period is, and warns if something else fills it.
//!
//! Commits usually stay for the grace period, since a backup needs those after the snapshots that it has copied. But each time
//! that etcd has grown by a [`step`], a snapshot is stored, and the commits from before the last such snapshot go. So etcd
//! holds at most two steps of commits, and a backup has the time of one. See journal/names-and-listings.md.

use crate::{retention::SNAPSHOT_TIMEOUT, term::Term};
use baton_catalog::CatalogError;
use baton_storage::Usage;
use baton_types::Version;
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// A step is no more than this, however large the quota is.
const MOST_STEP_BYTES: u64 = 512 << 20;
/// The status warns from this share of the quota on, in percent.
const WARN_PERCENT: u64 = 75;

/// While etcd compacts its history, it can hold one more step, since it copies the pages that it changes.
fn step(usage: Usage) -> u64 {
    MOST_STEP_BYTES.min(usage.quota / 6)
}

pub(crate) async fn watch(term: Arc<Term>) {
    let (mut covered, mut grown, mut growth, mut last_used) = (term.catalog().version, 0, 0, None);
    loop {
        sleep(POLL_INTERVAL).await;
        let usage = term.replica.usage().await;
        *term.etcd_problem.lock() = usage.and_then(problem);
        let Some(usage) = usage else { continue };
        metrics::gauge!("baton_etcd_used_bytes").set(usage.used as f64);
        metrics::gauge!("baton_etcd_allocated_bytes").set(usage.allocated as f64);
        metrics::gauge!("baton_etcd_quota_bytes").set(usage.quota as f64);
        match last_used.replace(usage.used) {
            // Of what an earlier leader has left, one step is due to stay.
            None => grown = usage.used.saturating_sub(step(usage)),
            Some(before) => {
                // A trim hides how much was written meanwhile, which is then taken to be as much as the last time.
                growth = usage.used.checked_sub(before).unwrap_or(growth);
                grown += growth;
            }
        }
        if grown >= step(usage) {
            match timeout(SNAPSHOT_TIMEOUT, snapshot_and_trim(&term, covered)).await {
                Ok(Ok(version)) => (covered, grown, last_used) = (version, grown % step(usage).max(1), Some(u64::MAX)),
                failed => tracing::warn!(?failed, "cannot make room in etcd"),
            }
        }
    }
}

/// Stores a snapshot and returns its version. Lets go of the commits that a snapshot up to the version `covered` has.
async fn snapshot_and_trim(term: &Term, covered: Version) -> Result<Version, CatalogError> {
    let catalog = term.catalog();
    let version = catalog.version;
    term.replica.snapshot(catalog).await?;
    term.replica.trim(Version::default()..covered.next()).await?;
    Ok(version)
}

fn problem(Usage { used, allocated, quota }: Usage) -> Option<String> {
    (allocated >= quota / 100 * WARN_PERCENT).then(|| {
        format!(
            "etcd holds {} MiB of its quota of {} MiB, at which all ingestion and changes stop; `etcdctl defrag --cluster` \
             frees {} MiB, and otherwise raise its --quota-backend-bytes",
            allocated >> 20,
            quota >> 20,
            allocated.saturating_sub(used) >> 20
        )
    })
}

//! Scans that seem to kill the nodes that run them.
//!
//! Scans are bounded, so none should. But if one does, through a bug, retries would carry it from node to node until
//! none is left. So a scan is given up once two nodes in a row have gone while they had it, and is then refused for a
//! while. The second node must have answered a ping after the first had gone: nodes that fail together prove nothing.

use baton_types::QueryError;
use parking_lot::RwLock;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

/// How long a scan is refused the first time. It is short because the failures may be chance. Each further time doubles
/// it.
const FIRST_QUARANTINE: Duration = Duration::from_secs(5);
/// The longest quarantine, and also how long a scan is remembered after its quarantine has ended.
const MAX_QUARANTINE: Duration = Duration::from_secs(3_600);

/// For the hash of each quarantined scan: when its latest quarantine ends, and that quarantine's length.
#[derive(Default)]
pub(crate) struct Quarantine(RwLock<BTreeMap<u64, (Instant, Duration)>>);

fn refusal(left: Duration) -> QueryError {
    let seconds = left.as_secs() + 1;
    QueryError::Unavailable(format!(
        "two nodes in a row failed while they ran this query, so it is not sent to others for {seconds} s"
    ))
}

impl Quarantine {
    /// Fails if the scan with this hash is in quarantine.
    pub fn check(&self, scan: u64) -> Result<(), QueryError> {
        let until = self.0.read().get(&scan).map(|(until, _)| *until);
        match until.and_then(|until| until.checked_duration_since(Instant::now())) {
            Some(left) => Err(refusal(left)),
            None => Ok(()),
        }
    }

    /// Quarantines the scan with this hash. Returns the error for the query that saw the nodes fail.
    pub fn add(&self, scan: u64) -> QueryError {
        let (mut scans, now) = (self.0.write(), Instant::now());
        scans.retain(|_, (until, _)| now < *until + MAX_QUARANTINE);
        let term = match scans.get(&scan) {
            Some((until, _)) if now < *until => return refusal(*until - now),
            Some((_, last)) => MAX_QUARANTINE.min(2 * *last),
            None => FIRST_QUARANTINE,
        };
        scans.insert(scan, (now + term, term));
        metrics::counter!("baton_broker_quarantined_scans_total").increment(1);
        refusal(term)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::sleep;

    #[tokio::test(start_paused = true)]
    async fn only_the_scan_itself_is_refused_and_for_longer_each_time() {
        let quarantine = Quarantine::default();
        for term in [FIRST_QUARANTINE, 2 * FIRST_QUARANTINE, 4 * FIRST_QUARANTINE] {
            // Several queries may find out together.
            _ = [quarantine.add(1), quarantine.add(1)];
            sleep(term - Duration::from_secs(1)).await;
            assert!(quarantine.check(1).is_err() && quarantine.check(2).is_ok());
            sleep(Duration::from_secs(2)).await;
            assert!(quarantine.check(1).is_ok());
        }
    }
}

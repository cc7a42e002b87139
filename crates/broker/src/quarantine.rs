//! Scans that seem to kill the nodes that run them.
//!
//! Scans are bounded, so none should. But if one does, through a bug, retries would carry it from node to node until
//! none is left. So a scan is given up once two nodes have gone while they had the same piece of it, in a row or side by
//! side, and is then refused for a while. The second node must have answered a ping just before it was asked: one that
//! was dead by then proves nothing. Nor does a connection that broke,
//! so the quarantine is lifted if that node turns out to have survived.

use baton_types::{NodeId, QueryError, TableId};
use parking_lot::RwLock;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

/// How long a scan is refused the first time. It is short because the failures may be chance. Each further time doubles
/// it.
const FIRST_QUARANTINE: Duration = Duration::from_secs(5);
/// The longest quarantine, and also how long a scan is remembered after its quarantine has ended.
const MAX_QUARANTINE: Duration = Duration::from_secs(3_600);

/// The second node that went while it had a scan, and when the scan was sent to it.
#[derive(Clone, Copy)]
pub(crate) struct Casualty {
    pub node: NodeId,
    pub asked_at: Instant,
}

/// A scan's table, and its hash, which leaves the table out.
type ScanKey = (TableId, u64);

/// For each quarantined scan: when its latest quarantine ends, that quarantine's length, and its reason.
#[derive(Default)]
pub(crate) struct Quarantine(RwLock<BTreeMap<ScanKey, (Instant, Duration, Casualty)>>);

fn refusal(left: Duration) -> QueryError {
    let seconds = left.as_secs() + 1;
    QueryError::Unavailable(format!(
        "two nodes in a row failed while they ran this query, so it is not sent to others for {seconds} s"
    ))
}

impl Quarantine {
    /// Fails if the scan with this hash is in quarantine, unless its casualty `has_survived`.
    pub async fn check<F: Future<Output = bool>>(
        &self,
        table: TableId,
        scan: u64,
        has_survived: impl FnOnce(Casualty) -> F,
    ) -> Result<(), QueryError> {
        let Some((until, _, casualty)) = self.0.read().get(&(table, scan)).copied() else { return Ok(()) };
        let Some(left) = until.checked_duration_since(Instant::now()) else { return Ok(()) };
        if !Box::pin(has_survived(casualty)).await {
            return Err(refusal(left));
        }
        self.0.write().remove(&(table, scan));
        Ok(())
    }

    /// Quarantines the scan with this hash. Returns the error for the query that saw the nodes fail.
    pub fn add(&self, table: TableId, scan: u64, casualty: Casualty) -> QueryError {
        let (mut scans, now) = (self.0.write(), Instant::now());
        scans.retain(|_, (until, ..)| now < *until + MAX_QUARANTINE);
        let term = match scans.get(&(table, scan)) {
            Some((until, ..)) if now < *until => return refusal(*until - now),
            Some((_, last, _)) => MAX_QUARANTINE.min(2 * *last),
            None => FIRST_QUARANTINE,
        };
        scans.insert((table, scan), (now + term, term, casualty));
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
        let casualty = Casualty { node: NodeId(1), asked_at: Instant::now() };
        let (table, other_table) = (TableId(1), TableId(2));
        let check = |scan| quarantine.check(table, scan, |_| async { false });
        for term in [FIRST_QUARANTINE, 2 * FIRST_QUARANTINE, 4 * FIRST_QUARANTINE] {
            // Several queries may find out together.
            _ = [quarantine.add(table, 1, casualty), quarantine.add(table, 1, casualty)];
            sleep(term - Duration::from_secs(1)).await;
            assert!(check(1).await.is_err() && check(2).await.is_ok());
            assert!(quarantine.check(other_table, 1, |_| async { false }).await.is_ok());
            sleep(Duration::from_secs(2)).await;
            assert!(check(1).await.is_ok());
        }
    }
}

//! Ages the broker's caches out, so that values which have been erased do not live on in them.

use crate::Broker;
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

/// Windows go one by one as they come of age, so that dashboards do not all lose theirs at once.
const LOOKS_PER_AGE: u32 = 24;

impl Broker {
    /// Nothing stays in a broker's caches for much longer than this.
    pub const MAX_CACHE_AGE: Duration = Duration::from_secs(24 * 3_600);

    /// For how long the literals of a query that has ended may be kept.
    pub fn query_log_retention(&self) -> Duration {
        self.tuning.log_retention
    }
}

pub(crate) async fn keep_forgetting(broker: Arc<Broker>) {
    loop {
        for _ in 0..LOOKS_PER_AGE {
            sleep(Broker::MAX_CACHE_AGE / LOOKS_PER_AGE).await;
            broker.windows.forget_old();
        }
        broker.classes.forget();
        broker.erased_rows.forget();
        broker.windows.erased_tenants.forget();
    }
}

//! Limits how many of a broker's ordinary queries run in stages at once. They share the servers, so beyond some number all would
//! pass their deadlines together. That number depends on the queries and the cluster, and so follows how long they take.

use baton_types::QueryError;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

/// An idle broker has at least this many places.
const FIRST_PLACES: usize = 4;
/// Places beyond the limit, so that a quick query waits neither for a few slow ones nor for another tenant's flood.
const SPARE_PLACES: usize = 4;
/// A query stops waiting once it has less than this many times the usual time left. A lost server can double that time.
const TIME_MARGIN: u32 = 3;
/// How often a waiting query looks whether it is to be refused.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Places {
    state: Mutex<State>,
    freed: Notify,
}

#[derive(Default)]
struct State {
    limit: usize,
    /// How long queries have lately taken while all places were taken.
    usual: Duration,
    arrivals: u64,
    /// Both are by the number of arrival, with the query's tenant and since when it has been there.
    waiting: BTreeMap<u64, (u64, Instant)>,
    running: BTreeMap<u64, (u64, Instant)>,
}

/// A query's place, first in the queue and then on the servers, until this is dropped.
pub(crate) struct Place {
    places: Arc<Places>,
    number: u64,
    deadline: Instant,
}

impl State {
    fn try_start(&mut self, number: u64, tenant: u64, time: Duration) -> bool {
        let is_first = self.waiting.keys().next() == Some(&number);
        // A burst, or a steady flood, would take all spare places before anything is known of how long its queries take.
        let is_new = |(other, since): &&(u64, Instant)| *other == tenant && since.elapsed() < time / 4;
        let is_in_burst = self.running.values().filter(is_new).count() > FIRST_PLACES;
        let may_take_spare =
            self.waiting.len() == 1 && !is_in_burst || self.running.values().all(|(other, _)| *other != tenant);
        let places = if may_take_spare { self.limit + SPARE_PLACES } else { self.limit * usize::from(is_first) };
        let starts = self.running.len() < places;
        if starts {
            self.waiting.remove(&number);
            self.running.insert(number, (tenant, Instant::now()));
        }
        starts
    }
}

impl Places {
    /// Waits for up to half of the query's time. A tenant whose backlog has stood for a quarter of that time is refused at once.
    pub(super) async fn enter(self: &Arc<Self>, tenant: u64, time: Duration) -> Result<Place, QueryError> {
        let refusal = || QueryError::Overloaded("too many large joins and windows are running; try again".into());
        let arrived = Instant::now();
        let number = {
            let mut state = self.state.lock();
            if state.waiting.values().any(|(other, since)| *other == tenant && arrived - *since > time / 4) {
                return Err(refusal());
            }
            if state.running.is_empty() && state.waiting.is_empty() {
                (state.limit, state.usual) = (state.limit.max(FIRST_PLACES), Duration::ZERO);
            }
            let number = state.arrivals;
            state.arrivals += 1;
            state.waiting.insert(number, (tenant, arrived));
            number
        };
        let place = Place { places: self.clone(), number, deadline: arrived + time };
        let longest_wait = || time.saturating_sub(self.state.lock().usual * TIME_MARGIN).clamp(time / 4, time / 2);
        while arrived.elapsed() <= longest_wait() {
            let freed = self.freed.notified();
            if self.state.lock().try_start(number, tenant, time) {
                self.freed.notify_waiters();
                return Ok(place);
            }
            _ = timeout(CHECK_INTERVAL, freed).await;
        }
        Err(refusal())
    }
}

impl Drop for Place {
    /// While all places are taken, a query that took over a third of its time halves them, and one that took under an eighth adds one.
    /// That leaves the running ones time to make a lost server's rows again.
    fn drop(&mut self) {
        let mut state = self.places.state.lock();
        state.waiting.remove(&self.number);
        let was_full = state.running.len() >= state.limit;
        if let Some((_, since)) = state.running.remove(&self.number).filter(|_| was_full) {
            let (took, had) = (since.elapsed(), self.deadline - since);
            state.usual = (state.usual * 3 + took) / 4;
            state.limit =
                if took > had / 3 { state.limit.div_ceil(2) } else { state.limit + usize::from(took < had / 8) };
        }
        self.places.freed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use tokio::time::sleep;

    const TIME: Duration = Duration::from_secs(30);

    /// Whether a query is answered that arrives `after` so long, and would take `length` if it had the servers to itself.
    async fn is_answered(places: &Arc<Places>, tenant: u64, after: Duration, mut length: Duration) -> bool {
        sleep(after).await;
        let query = async {
            let _place = places.enter(tenant, TIME).await.ok()?;
            while !length.is_zero() {
                sleep(CHECK_INTERVAL).await;
                length = length.saturating_sub(CHECK_INTERVAL / places.state.lock().running.len() as u32);
            }
            Some(())
        };
        timeout(TIME, query).await == Ok(Some(()))
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_leaves_the_servers_useful_and_other_tenants_served() {
        for length in [500, 2_000, 6_000].map(Duration::from_millis) {
            let places = Arc::default();
            let flood = join_all((0..800).map(|nth| is_answered(&places, 1, length / 4 * nth, length)));
            let (flood, other) = tokio::join!(flood, is_answered(&places, 2, 150 * length, CHECK_INTERVAL));
            let answered = flood.into_iter().filter(|it| *it).count();
            assert!(answered > 100 && other, "{answered} queries of {length:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_query_is_let_in_with_less_time_than_the_last_ones_took() {
        let (places, length) = (&Arc::<Places>::default(), TIME * 2 / 3);
        let _never_idle = places.enter(1, TIME).await;
        let run = |_| async move {
            let _place = places.enter(1, TIME).await.unwrap();
            sleep(length).await;
        };
        join_all((0..SPARE_PLACES).map(run)).await;
        // It could have a place just before half of its time is over.
        let latecomer = async {
            sleep(length - TIME / 2 + Duration::from_secs(1)).await;
            places.enter(1, TIME).await
        };
        assert!(tokio::join!(join_all((0..SPARE_PLACES).map(run)), latecomer).1.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_takes_only_one_spare_place_until_it_proves_slow() {
        let (places, began, mut running) = (Arc::<Places>::default(), Instant::now(), Vec::new());
        for nth in 0..FIRST_PLACES + 2 {
            running.push(places.enter(1, TIME).await.unwrap());
            assert_eq!(began.elapsed() >= TIME / 8, nth > FIRST_PLACES);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_that_drains_in_time_is_not_refused() {
        let places = Arc::default();
        let burst = join_all((0..40).map(|_| is_answered(&places, 1, Duration::ZERO, 3 * CHECK_INTERVAL)));
        assert!(!burst.await.contains(&false));
    }
}

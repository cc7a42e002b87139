//! Tells when queries should wait for each other although learning their version is cheap.
//!
//! Queries that start together find the code and the plans in the processor's caches, and wake the threads once. But a client
//! that waits for each answer before it asks again is only slowed down. So they wait only while that makes no fewer arrive.

use std::time::Duration;
use tokio::time::Instant;

/// The rate of arrivals is measured over periods of this length.
const PERIOD: Duration = Duration::from_millis(500);
/// With fewer queries a second, too few would arrive during a wait.
const LEAST_RATE: f64 = 800.0;
/// The waiting ends if the rate falls below this share of what it was, by more than chance explains.
const LEAST_SHARE: f64 = 0.95;
/// It is then not tried again for this long.
const REST: Duration = Duration::from_secs(3);

pub(super) struct Crowd {
    period_began: Instant,
    arrivals: u32,
    /// While queries wait for each other, the rate that they must keep.
    rate: Option<f64>,
    rests_until: Instant,
}

impl Crowd {
    pub fn new(now: Instant) -> Self {
        Self { period_began: now, arrivals: 0, rate: None, rests_until: now }
    }

    /// Counts a query, and returns whether it should wait for others.
    pub fn arrive(&mut self, now: Instant) -> bool {
        let elapsed = now.saturating_duration_since(self.period_began);
        let (arrivals, seconds) = (f64::from(self.arrivals), elapsed.as_secs_f64());
        let has_fallen = |rate: &mut f64| arrivals < LEAST_SHARE * *rate * seconds - 4.0 * (*rate * seconds).sqrt();
        // A short pause of the broker or of a client is made up for by the arrivals after it.
        if elapsed >= PERIOD / 5 && self.rate.take_if(has_fallen).is_some() {
            self.rests_until = now + REST;
        }
        if elapsed >= PERIOD {
            let rate = Some(arrivals / seconds).filter(|rate| *rate >= LEAST_RATE && now >= self.rests_until);
            (self.period_began, self.arrivals, self.rate) = (now, 0, self.rate.or(rate));
        }
        self.arrivals += 1;
        self.rate.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of a minute in which queries wait, if they come after the first gap while they do not, and else after the second.
    fn share_of_waiting(gaps_us: [u64; 2]) -> f64 {
        let (start, minute) = (Instant::now(), Duration::from_secs(60));
        let (mut crowd, mut now, mut waited) = (Crowd::new(start), start, Duration::ZERO);
        while now < start + minute {
            let waits = crowd.arrive(now);
            let gap = Duration::from_micros(gaps_us[usize::from(waits)]);
            now += gap;
            waited += gap * u32::from(waits);
        }
        waited.div_duration_f64(minute)
    }

    #[test]
    fn queries_wait_only_if_they_are_many_and_keep_coming() {
        assert!(share_of_waiting([250, 250]) > 0.99);
        assert!(share_of_waiting([2_000, 2_000]) == 0.0);
        assert!(share_of_waiting([100, 1_250]) < 0.03, "four clients that wait for their answers");
        assert!(share_of_waiting([250, 330]) < 0.06);
    }
}

//! Finds the sessions that must end: those that hold unused memory while other requests are refused, and those whose token has ended.

use crate::{ApiError, Code, Credential, Service};
use baton_types::in_flight;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// A session may leave much memory unused for this long, whoever else needs it. An export's client has as long.
const IDLE_GRACE: Duration = Duration::from_secs(60);
/// How often such a session then looks whether others are being refused.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const TOKEN_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Watches whether a session's user has been dropped, or its token replaced or distrusted. No session is closed for a new
/// connection, so nothing else would take a broker's connections away from such a client.
pub struct TokenWatch {
    next_check: Instant,
    /// A session ends at the second refusal, so that a client that is at work first gets an ordinary error.
    was_refused: bool,
}

impl TokenWatch {
    pub fn new() -> Self {
        Self { next_check: Instant::now() + TOKEN_CHECK_INTERVAL, was_refused: false }
    }

    pub async fn until_ended(&mut self, service: &Service, credential: &Credential) -> ApiError {
        loop {
            sleep_until(self.next_check).await;
            self.next_check = Instant::now() + TOKEN_CHECK_INTERVAL;
            let refusal = service.authenticator.identify(credential, service.broker.newest()).err();
            match refusal.filter(|it| it.code == Code::Unauthenticated) {
                Some(refusal) if self.was_refused => return refusal,
                refusal => self.was_refused = refusal.is_some(),
            }
        }
    }
}

/// Watches whether a session keeps unused memory from others. It outlives each wait for a message, since a client may send
/// any number of those without using what it holds.
pub struct IdleWatch {
    next_check: Instant,
    /// The count of refused requests when the session was first seen to hold much unused memory, while it still does.
    refusals_before: Option<usize>,
}

impl IdleWatch {
    pub fn new() -> Self {
        Self { next_check: Instant::now() + IDLE_GRACE, refusals_before: None }
    }

    /// Returns once the session must give up what it holds. `held` gives each part's time of last use and its bytes, and
    /// `refusals` counts the requests that got no memory.
    pub async fn until_in_the_way(&mut self, held: impl Fn() -> Vec<(Instant, usize)>, refusals: impl Fn() -> usize) {
        loop {
            sleep_until(self.next_check).await;
            let (now, mut parts, mut bytes) = (Instant::now(), held(), 0);
            parts.sort_unstable();
            let first_beyond = parts.into_iter().find(|(_, more)| {
                bytes += more;
                bytes > in_flight::SMALL_BYTES
            });
            let due = first_beyond.map_or(now, |(used_at, _)| used_at) + IDLE_GRACE;
            if due > now {
                (self.next_check, self.refusals_before) = (due, None);
            } else if *self.refusals_before.get_or_insert_with(&refusals) == refusals() {
                self.next_check = now + IDLE_CHECK_INTERVAL;
            } else {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::timeout;

    #[tokio::test(start_paused = true)]
    async fn an_idle_session_ends_only_if_it_holds_much_and_others_are_refused() {
        let ends_after = async |bytes: usize, refused_from: u64, refused_until: u64| {
            let idle = Instant::now();
            let refusals = || idle.elapsed().as_secs().clamp(refused_from, refused_until) as usize;
            timeout(100 * IDLE_GRACE, IdleWatch::new().until_in_the_way(|| vec![(idle, bytes)], refusals))
                .await
                .ok()
                .map(|()| idle.elapsed().as_secs())
        };
        assert_eq!(ends_after(1 << 20, 0, 1_000).await, Some(61));
        assert_eq!(ends_after(1 << 20, 500, 501).await, Some(501));
        assert_eq!(ends_after(1 << 20, 0, 30).await, None);
        assert_eq!(ends_after(1 << 10, 0, 1_000).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn messages_keep_a_session_only_if_they_use_what_it_holds() {
        for is_used in [false, true] {
            let (start, mut watch) = (Instant::now(), IdleWatch::new());
            let held = || vec![(Instant::now(), 1 << 20), (if is_used { Instant::now() } else { start }, 1 << 20)];
            let refusals = || start.elapsed().as_secs() as usize;
            let between_messages = IDLE_CHECK_INTERVAL / 10;
            while timeout(between_messages, watch.until_in_the_way(held, refusals)).await.is_err()
                && start.elapsed() < 3 * IDLE_GRACE
            {}
            assert_eq!(start.elapsed().as_secs(), if is_used { 180 } else { 61 });
        }
    }
}

//! Refuses scans that would wait too long, at once, so that overload does not outlast its cause.

use super::queue::CHEAP;
use crate::ScanError;
use parking_lot::Mutex;
use std::time::Duration;

/// The longest that a scan may expect to wait for those that run before it.
const CHEAP_WAIT: Duration = Duration::from_millis(250);
const EXPENSIVE_WAIT: Duration = Duration::from_secs(2);

/// The estimated cost of the scans under way, in classes that each cost twice as much as the one before.
#[derive(Default)]
pub(super) struct Backlog(Mutex<[Duration; 32]>);

/// Counts in the backlog until it is dropped.
pub(super) struct Admitted<'a> {
    backlog: &'a Backlog,
    cost: Duration,
}

/// No class holds both cheap and expensive scans.
fn class(cost: Duration) -> usize {
    const CHEAP_CLASSES: u32 = 6;
    let steps = (cost.as_nanos() << CHEAP_CLASSES).div_ceil(CHEAP.as_nanos());
    steps.next_power_of_two().ilog2().min(31) as usize
}

impl Backlog {
    /// Only scans of this class and cheaper ones count against it, since it passes the others.
    pub fn admit(&self, cost: Duration, threads: usize) -> Result<Admitted<'_>, ScanError> {
        let mut classes = self.0.lock();
        let wait = classes[..=class(cost)].iter().sum::<Duration>() / threads as u32;
        if wait > if cost > CHEAP { EXPENSIVE_WAIT } else { CHEAP_WAIT } {
            return Err(ScanError::Overloaded(format!(
                "a node has {} ms of scans waiting; try again",
                wait.as_millis()
            )));
        }
        classes[class(cost)] += cost;
        Ok(Admitted { backlog: self, cost })
    }
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        self.backlog.0.lock()[class(self.cost)] -= self.cost;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expensive_scans_are_refused_and_never_crowd_out_cheap_ones() {
        let backlog = Backlog::default();
        let expensive = CHEAP + Duration::from_nanos(1);
        let admitted: Vec<_> = std::iter::from_fn(|| backlog.admit(expensive, 2).ok()).collect();
        assert_eq!(admitted.len(), 500);
        assert!(backlog.admit(Duration::from_secs(60), 2).is_err());
        assert!(backlog.admit(CHEAP, 2).is_ok());
        drop(admitted);
        assert!(backlog.admit(Duration::from_secs(3600), 2).is_ok());
    }
}

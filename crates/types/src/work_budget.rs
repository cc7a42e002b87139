//! A bound on the work that the current thread does for one query, for code that cannot be interrupted from outside.
//!
//! Work is counted in *steps*. A step is one byte that is read or made, or about a nanosecond, so a budget bounds both
//! time and memory. Code whose cost a user controls calls [`spend`] before it does the work. Outside of [`within`] there
//! is no bound, but within [`watched`] spending fails soon after nobody waits for the result, or once the work has
//! kept its thread from all other queries for too long. Background work sets its own condition, with [`as_long_as`].

use crate::{QueryError, ThreadUsage};
use std::{cell::Cell, time::Duration};

/// Watched work is asked whether it is still wanted after this many steps.
const STEPS_BETWEEN_CHECKS: u64 = 1 << 20;
/// The CPU time that watched work may take. Scans plan their steps for 20 ms at worst, so only a runaway gets here.
const MAX_WATCHED_CPU: Duration = Duration::from_millis(400);

#[derive(Clone, Copy)]
enum Budget {
    Unbounded,
    Left(u64),
    Watched { until_check: u64, is_wanted: *const dyn Fn() -> bool },
    Exhausted,
}

thread_local! {
    static BUDGET: Cell<Budget> = const { Cell::new(Budget::Unbounded) };
}

/// The error of work that has used up its budget, or is no longer wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exhausted;

impl From<Exhausted> for QueryError {
    fn from(_: Exhausted) -> Self {
        Self::TooLarge("the query's expressions are too costly; simplify them, or give them shorter strings".into())
    }
}

/// Puts the outer budget back, after a panic too.
struct Restore(Budget);

impl Drop for Restore {
    fn drop(&mut self) {
        BUDGET.set(self.0);
    }
}

/// Runs `work`, which cannot be put aside halfway. [`spend`] fails once its result is no longer wanted, or once it has
/// taken [`MAX_WATCHED_CPU`].
pub fn watched<T>(is_wanted: &dyn Fn() -> bool, work: impl FnOnce() -> T) -> T {
    // The clock is first read at the first check, so that work without functions never reads it.
    let first_check = Cell::new(None);
    let last_check = Cell::new(None);
    let longest_gap = Cell::new(Duration::ZERO);
    let may_go_on = || {
        let now = ThreadUsage::now().cpu;
        let first = first_check.get().unwrap_or(now);
        first_check.set(Some(first));
        let gap = now - last_check.replace(Some(now)).unwrap_or(now);
        // The longest gap is left out, since it may have been other work, such as growing a large table.
        longest_gap.set(longest_gap.get().max(gap));
        now - first - longest_gap.get() < MAX_WATCHED_CPU && is_wanted()
    };
    watched_by(&may_go_on, work)
}

/// Runs `work`, in which [`spend`] fails soon after `may_go_on` has stopped holding. Its result is then dropped, as in
/// [`within`].
pub fn as_long_as<T>(may_go_on: &dyn Fn() -> bool, work: impl FnOnce() -> T) -> Result<T, Exhausted> {
    watched_by(may_go_on, || {
        let result = work();
        spend(0).map(|()| result)
    })
}

fn watched_by<T>(is_wanted: &dyn Fn() -> bool, work: impl FnOnce() -> T) -> T {
    // SAFETY: this only forgets the lifetime. `Restore` takes the pointer out of the budget before the borrow ends.
    let is_wanted = unsafe { std::mem::transmute::<&dyn Fn() -> bool, *const dyn Fn() -> bool>(is_wanted) };
    let _outer = Restore(BUDGET.replace(Budget::Watched { until_check: STEPS_BETWEEN_CHECKS, is_wanted }));
    work()
}

/// Runs `work` with a budget of `steps`. If it asked for more, its result is dropped: code in between may have swallowed
/// the error of [`spend`] and carried on with something else.
pub fn within<T>(steps: u64, work: impl FnOnce() -> T) -> Result<T, Exhausted> {
    let _outer = Restore(BUDGET.replace(Budget::Left(steps)));
    let result = work();
    spend(0).map(|()| result)
}

/// Takes steps from the thread's budget. Once this has failed, it fails for the rest of the budget.
pub fn spend(steps: usize) -> Result<(), Exhausted> {
    match BUDGET.get() {
        Budget::Unbounded => Ok(()),
        Budget::Left(left) if steps as u64 <= left => {
            BUDGET.set(Budget::Left(left - steps as u64));
            Ok(())
        }
        Budget::Watched { until_check, is_wanted } if steps as u64 <= until_check => {
            BUDGET.set(Budget::Watched { until_check: until_check - steps as u64, is_wanted });
            Ok(())
        }
        // SAFETY: the pointer is in the budget only while `watched_by`, which borrows what it points to, runs here.
        Budget::Watched { is_wanted, .. } if unsafe { (*is_wanted)() } => {
            BUDGET.set(Budget::Watched { until_check: STEPS_BETWEEN_CHECKS, is_wanted });
            Ok(())
        }
        Budget::Left(_) | Budget::Watched { .. } | Budget::Exhausted => {
            BUDGET.set(Budget::Exhausted);
            Err(Exhausted)
        }
    }
}

/// The steps that may still be spent. Two readings tell what the work between them cost.
pub fn left() -> u64 {
    match BUDGET.get() {
        Budget::Unbounded | Budget::Watched { .. } => u64::MAX,
        Budget::Left(left) => left,
        Budget::Exhausted => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_swallowed_error_still_fails_the_work_and_the_budget_ends_with_it() {
        assert_eq!(within(10, || spend(10).is_ok()), Ok(true));
        assert_eq!(within(10, || spend(11).is_ok()), Err(Exhausted));
        assert_eq!(as_long_as(&|| true, || spend(usize::MAX).is_ok()), Ok(true));
        assert_eq!(as_long_as(&|| false, || spend(usize::MAX).is_ok()), Err(Exhausted));
        assert_eq!(spend(usize::MAX), Ok(()));
    }

    #[test]
    fn watched_work_goes_on_for_as_long_as_it_is_wanted() {
        let is_wanted = Cell::new(true);
        watched(&|| is_wanted.get(), || {
            assert_eq!(spend(usize::MAX), Ok(()));
            is_wanted.set(false);
            assert_eq!(spend(STEPS_BETWEEN_CHECKS as usize + 1), Err(Exhausted));
        });
        assert_eq!(spend(usize::MAX), Ok(()));
    }
}

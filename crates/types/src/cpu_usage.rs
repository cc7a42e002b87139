//! Counts the CPU time that this process spends for each user who can be given a limit on it.
//!
//! A future that is run by [`charged_to`] has an *account* while it is polled. Code that hands work to another thread
//! passes the account on with [`inherited`] or [`inherited_call`]. So work is counted where it is done and as it goes,
//! even if its query never gets an answer. Work without an account costs one look at a thread-local variable.

use crate::{AccountId, ThreadUsage};
use parking_lot::Mutex;
use std::{
    cell::Cell,
    collections::{BTreeMap, VecDeque},
    future::poll_fn,
    pin::pin,
    sync::LazyLock,
    time::{Duration, Instant},
};

/// For how long charges can be read. Brokers read them twice a second, so this allows for a long stall.
const CHARGES_KEPT: Duration = Duration::from_secs(30);
/// The longest that a period stays open, so that old charges age out even if nobody reads them.
const LONGEST_PERIOD: Duration = Duration::from_secs(1);

thread_local! {
    static ACCOUNT: Cell<Option<AccountId>> = const { Cell::new(None) };
}

/// This process's charges. The periods are numbered from a random start, so a cursor from before a restart is not taken
/// for a current one.
static LEDGER: LazyLock<Mutex<Ledger>> = LazyLock::new(|| Mutex::new(Ledger::new(rand::random::<u64>() >> 1)));

/// The account of the work that this thread is doing.
pub fn current_account() -> Option<AccountId> {
    ACCOUNT.get()
}

/// Charges CPU time directly, such as time that was spent outside this process's own threads.
pub fn charge(account: AccountId, cpu: Duration) {
    LEDGER.lock().charge(account, cpu, Instant::now());
}

/// What has been charged since the call that returned `cursor`, and the cursor for the next call.
/// Without a cursor, or with one of another process, it gives all recent charges.
pub fn charges_since(cursor: Option<u64>) -> (Vec<(AccountId, Duration)>, u64) {
    LEDGER.lock().read(cursor, Instant::now())
}

/// Runs `work`, and charges the CPU time of each poll.
pub async fn charged_to<F: Future>(account: Option<AccountId>, work: F) -> F::Output {
    let mut work = pin!(work);
    poll_fn(|context| measured(account, || work.as_mut().poll(context))).await
}

/// Wraps `work` so that it is charged to the caller's account, wherever it is run.
pub fn inherited<F: Future>(work: F) -> impl Future<Output = F::Output> {
    charged_to(current_account(), work)
}

/// As [`inherited`], for a closure.
pub fn inherited_call<T>(work: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let account = current_account();
    move || measured(account, work)
}

fn measured<T>(account: Option<AccountId>, work: impl FnOnce() -> T) -> T {
    /// Charges when it is dropped, so after a panic too.
    struct Stopwatch(AccountId, Duration);

    impl Drop for Stopwatch {
        fn drop(&mut self) {
            ACCOUNT.set(None);
            charge(self.0, ThreadUsage::cpu_time().saturating_sub(self.1));
        }
    }

    // If the thread has an account already, an outer call is counting.
    let _stopwatch = account.filter(|_| current_account().is_none()).map(|account| {
        ACCOUNT.set(Some(account));
        Stopwatch(account, ThreadUsage::cpu_time())
    });
    work()
}

/// Recent charges in numbered periods. A read closes the newest, so each reader gets each charge once.
struct Ledger {
    periods: VecDeque<Period>,
    /// The number of the first of `periods`.
    first: u64,
}

struct Period {
    opened: Instant,
    is_closed: bool,
    charges: BTreeMap<AccountId, Duration>,
}

impl Ledger {
    fn new(first: u64) -> Self {
        Self { periods: VecDeque::new(), first }
    }

    fn charge(&mut self, account: AccountId, cpu: Duration, now: Instant) {
        if self.periods.back().is_none_or(|newest| newest.is_closed || now - newest.opened > LONGEST_PERIOD) {
            self.forget_old(now);
            self.periods.push_back(Period { opened: now, is_closed: false, charges: BTreeMap::new() });
        }
        *self.periods.back_mut().expect("one is open").charges.entry(account).or_default() += cpu;
    }

    fn read(&mut self, cursor: Option<u64>, now: Instant) -> (Vec<(AccountId, Duration)>, u64) {
        self.forget_old(now);
        let next = self.first + self.periods.len() as u64;
        let from = cursor.filter(|cursor| (self.first..=next).contains(cursor)).unwrap_or(self.first);
        let mut totals = BTreeMap::<AccountId, Duration>::new();
        for period in self.periods.iter_mut().skip((from - self.first) as usize) {
            period.is_closed = true;
            for (account, cpu) in &period.charges {
                *totals.entry(*account).or_default() += *cpu;
            }
        }
        (totals.into_iter().collect(), next)
    }

    fn forget_old(&mut self, now: Instant) {
        while self.periods.pop_front_if(|oldest| now - oldest.opened > CHARGES_KEPT).is_some() {
            self.first += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn each_reader_gets_each_recent_charge_once() {
        let (mut ledger, start, ann) = (Ledger::new(100), Instant::now(), AccountId(1, 0));
        ledger.charge(ann, SECOND, start);
        let (charges, cursor) = ledger.read(None, start);
        assert_eq!(charges, [(ann, SECOND)]);
        ledger.charge(ann, 2 * SECOND, start);
        let (charges, cursor) = ledger.read(Some(cursor), start);
        assert_eq!(charges, [(ann, 2 * SECOND)]);
        assert_eq!(ledger.read(Some(cursor), start).0, []);
        assert_eq!(ledger.read(Some(7), start).0, [(ann, 3 * SECOND)], "a cursor from before a restart");
        assert_eq!(ledger.read(None, start + 2 * CHARGES_KEPT).0, []);
    }

    #[test]
    fn work_on_another_thread_has_the_account_of_its_caller() {
        let account = Some(AccountId(2, 0));
        let work = measured(account, || inherited_call(current_account));
        assert_eq!(current_account(), None);
        assert_eq!(std::thread::spawn(work).join().unwrap(), account);
    }
}

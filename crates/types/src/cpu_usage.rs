//! Counts the CPU time that this process spends for each query, and for each user who can be given a limit on it.
//!
//! A future that is run by [`charged_to`] or [`Payer::pay_for`] has a [`Payer`] while it is polled. Code that hands work to another
//! thread passes the payer on with [`inherited`] or [`inherited_call`]. So work is counted where it is done and as it goes,
//! even if its query never gets an answer. Work without a payer costs two looks at thread-local variables.

use crate::{AccountId, ThreadUsage};
use parking_lot::Mutex;
use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, VecDeque},
    future::poll_fn,
    pin::pin,
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

/// For how long charges can be read. Brokers read them twice a second, so this allows for a long stall.
const CHARGES_KEPT: Duration = Duration::from_secs(30);
/// The longest that a period stays open, so that old charges age out even if nobody reads them.
const LONGEST_PERIOD: Duration = Duration::from_secs(1);
/// A connection's query also pays for what its thread did since it last read its clock, if that is at most this. So little is the
/// runtime's own work and the reading of the reply that woke it. More would be another task's.
const LONGEST_WAKING: Duration = Duration::from_micros(200);

thread_local! {
    static LAST_READING: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static ACCOUNT: Cell<Option<AccountId>> = const { Cell::new(None) };
    static LAP: RefCell<Option<Lap>> = const { RefCell::new(None) };
}

/// This process's charges.
static LEDGER: LazyLock<Mutex<Ledger<AccountId>>> = LazyLock::new(Mutex::default);

/// Takes the CPU time of one query or request.
pub trait Meter: Send + Sync {
    fn add(&self, cpu: Duration);

    /// Notes that a reply tells its receiver of so much of that time.
    fn note_reported(&self, _cpu: Duration) {}
}

/// Who is charged for some work.
#[derive(Clone, Default)]
pub struct Payer {
    pub account: Option<AccountId>,
    pub meter: Option<Arc<dyn Meter>>,
}

impl Payer {
    /// The payer of the work that this thread is doing.
    pub fn current() -> Self {
        Self { account: current_account(), meter: LAP.with_borrow(|lap| lap.as_ref()?.payer.meter.clone()) }
    }

    pub fn is_nobody(&self) -> bool {
        self.account.is_none() && self.meter.is_none()
    }

    /// Charges CPU time directly, such as time that was spent outside this process's own threads.
    pub fn charge(&self, cpu: Duration) {
        if let Some(account) = self.account {
            LEDGER.lock().charge(account, cpu, Instant::now());
        }
        self.meter.iter().for_each(|meter| meter.add(cpu));
    }

    /// Runs `work`, and charges the CPU time of each poll.
    pub async fn pay_for<F: Future>(self, work: F) -> F::Output {
        let mut work = pin!(work);
        poll_fn(|context| self.measured(|| work.as_mut().poll(context))).await
    }

    fn measured<T>(&self, work: impl FnOnce() -> T) -> T {
        let _scope = (!self.is_nobody()).then(|| Scope::enter(self));
        work()
    }
}

/// Calls `tell` with the meter of the work that this thread is doing, if that has one.
pub fn with_meter(tell: impl FnOnce(&dyn Meter)) {
    LAP.with_borrow(|lap| lap.as_ref()?.payer.meter.as_deref().map(tell));
}

/// The account of the work that this thread is doing.
pub fn current_account() -> Option<AccountId> {
    ACCOUNT.get()
}

/// What has been charged since the call that returned `cursor`, and the cursor for the next call.
/// Without a cursor, or with one of another process, it gives all recent charges.
pub fn charges_since(cursor: Option<u64>) -> (Vec<(AccountId, Duration)>, u64) {
    LEDGER.lock().read(cursor, Instant::now())
}

/// Runs `work` for `account`, and on the meter of the work that first polls it.
pub async fn charged_to<F: Future>(account: Option<AccountId>, work: F) -> F::Output {
    let (payer, mut work) = (Payer { account, ..Payer::current() }, pin!(work));
    poll_fn(|context| payer.measured(|| work.as_mut().poll(context))).await
}

/// Wraps `work` so that it is charged to the caller's payer, wherever it is run.
pub fn inherited<F: Future>(work: F) -> impl Future<Output = F::Output> {
    Payer::current().pay_for(work)
}

/// As [`inherited`], for a closure.
pub fn inherited_call<T>(work: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let payer = Payer::current();
    move || payer.measured(work)
}

/// Runs a client's connection. The whole of each poll is charged to the payer that some work in it has, so a query also pays for
/// being woken, for reading its request and for writing its reply.
pub async fn charged_to_its_work<F: Future>(connection: F) -> F::Output {
    let mut connection = pin!(connection);
    poll_fn(|context| {
        let scope = Scope::enter(&Payer::default());
        LAP.with_borrow_mut(|lap| {
            let is_prompt =
                |lap: &&mut Lap| scope.is_outermost && lap.since.saturating_sub(LAST_READING.get()) <= LONGEST_WAKING;
            lap.as_mut().filter(is_prompt).map(|lap| lap.since = LAST_READING.get())
        });
        connection.as_mut().poll(context)
    })
    .await
}

/// The time since this thread last read its CPU clock, and who will be charged for it.
struct Lap {
    since: Duration,
    payer: Payer,
}

impl Lap {
    /// Gives the lap what its payer lacks. The clock takes a system call, so it is read only if another payer had the lap.
    fn pass_to(&mut self, account: Option<AccountId>, meter: Option<&Arc<dyn Meter>>) {
        let has_other_account = self.payer.account.zip(account).is_some_and(|(old, new)| old != new);
        let has_other_meter = self.payer.meter.as_ref().zip(meter).is_some_and(|(old, new)| !Arc::ptr_eq(old, new));
        if has_other_account || has_other_meter {
            let now = ThreadUsage::cpu_time();
            std::mem::take(&mut self.payer).charge(now.saturating_sub(self.since));
            self.since = now;
        }
        self.payer.account = self.payer.account.or(account);
        self.payer.meter = self.payer.meter.take().or_else(|| meter.cloned());
    }
}

/// The outermost one on a thread charges the lap when it is dropped, so after a panic too.
struct Scope {
    outer_account: Option<AccountId>,
    is_outermost: bool,
}

impl Scope {
    fn enter(payer: &Payer) -> Self {
        let outer_account = ACCOUNT.get();
        ACCOUNT.set(outer_account.or(payer.account));
        LAP.with_borrow_mut(|lap| {
            let is_outermost = lap.is_none();
            let lap = lap.get_or_insert_with(|| Lap { since: ThreadUsage::cpu_time(), payer: Payer::default() });
            lap.pass_to(ACCOUNT.get(), payer.meter.as_ref());
            Self { outer_account, is_outermost }
        })
    }
}

impl Drop for Scope {
    fn drop(&mut self) {
        ACCOUNT.set(self.outer_account);
        if let Some(Lap { since, payer }) = self.is_outermost.then(|| LAP.take()).flatten()
            && !payer.is_nobody()
        {
            LAST_READING.set(ThreadUsage::cpu_time());
            payer.charge(LAST_READING.get().saturating_sub(since));
        }
    }
}

/// Recent charges in numbered periods. A read closes the newest, so each reader gets each charge once.
pub struct Ledger<K> {
    periods: VecDeque<Period<K>>,
    /// The number of the first of `periods`.
    first: u64,
}

struct Period<K> {
    opened: Instant,
    is_closed: bool,
    charges: BTreeMap<K, Duration>,
}

/// The periods are numbered from a random start, so a cursor from before a restart is not taken for a current one.
impl<K: Copy + Ord> Default for Ledger<K> {
    fn default() -> Self {
        Self::new(rand::random::<u64>() >> 1)
    }
}

impl<K: Copy + Ord> Ledger<K> {
    fn new(first: u64) -> Self {
        Self { periods: VecDeque::new(), first }
    }

    pub fn charge(&mut self, account: K, cpu: Duration, now: Instant) {
        if self.periods.back().is_none_or(|newest| newest.is_closed || now - newest.opened > LONGEST_PERIOD) {
            self.forget_old(now);
            self.periods.push_back(Period { opened: now, is_closed: false, charges: BTreeMap::new() });
        }
        *self.periods.back_mut().expect("one is open").charges.entry(account).or_default() += cpu;
    }

    /// See [`charges_since`].
    pub fn read(&mut self, cursor: Option<u64>, now: Instant) -> (Vec<(K, Duration)>, u64) {
        self.forget_old(now);
        let next = self.first + self.periods.len() as u64;
        let from = cursor.filter(|cursor| (self.first..=next).contains(cursor)).unwrap_or(self.first);
        let mut totals = BTreeMap::<K, Duration>::new();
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
        let work = Payer { account, meter: None }.measured(|| inherited_call(current_account));
        assert_eq!(current_account(), None);
        assert_eq!(std::thread::spawn(work).join().unwrap(), account);
    }

    impl Meter for Mutex<Duration> {
        fn add(&self, cpu: Duration) {
            *self.lock() += cpu;
        }
    }

    #[test]
    fn two_queries_in_one_poll_of_a_connection_divide_it_between_them() {
        let ms = Duration::from_millis;
        let spin = |time| {
            let start = ThreadUsage::cpu_time();
            while ThreadUsage::cpu_time() - start < time {}
        };
        let (meters, start) = ([(); 2].map(|()| Arc::new(Mutex::new(Duration::ZERO))), ThreadUsage::cpu_time());
        let query =
            |nth: usize, time| Payer { account: None, meter: Some(meters[nth].clone()) }.measured(|| spin(time));
        let connection = async { (spin(ms(1)), query(0, ms(2)), spin(ms(4)), query(1, ms(8)), spin(ms(16))) };
        futures::FutureExt::now_or_never(charged_to_its_work(connection)).unwrap();
        let [first, second] = meters.each_ref().map(|meter| *meter.lock());
        let most = ThreadUsage::cpu_time() - start + LONGEST_WAKING;
        assert!(first >= ms(7) && second >= ms(24) && first + second <= most);
        assert!(Payer::current().is_nobody());
    }
}

//! Decides whether a user is within its limits. It is told the time and what the nodes have reported.

use baton_catalog::UserLimits;
use baton_types::{AccountId, NodeId};
use baton_wire::Usage;
use std::{collections::BTreeMap, num::NonZero, time::Duration};
use tokio::time::Instant;

/// A user may be ahead of its share of the CPU by this much time, so that a burst of queries is not refused.
const BURST: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub(crate) enum OverLimit {
    #[error("this user may run {0} queries at a time, and does so already; try again when one has ended")]
    Queries(u32),
    #[error("this user has used up its share of the CPU; try again later, or as an asynchronous query, which waits")]
    Cpu,
}

/// How far a user is ahead of its share of the CPU.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Debt {
    WithinBurst,
    /// New queries are refused, and long ones pause.
    Overdrawn,
    /// The user is ahead by more than twice the burst. Running queries are stopped too, so that one of them cannot take
    /// the cluster for minutes.
    FarOverdrawn,
}

/// The usage of every account that owes CPU time or has running queries, as this broker knows it.
#[derive(Default)]
pub(super) struct Accounts {
    accounts: BTreeMap<AccountId, Account>,
    /// Of the users who have any, by [`user_of`].
    limits: BTreeMap<AccountId, UserLimits>,
    running_elsewhere: BTreeMap<NodeId, BTreeMap<AccountId, u32>>,
}

/// The half of a user's limits that holds for one account.
#[derive(Clone, Copy)]
struct Limits {
    queries: Option<NonZero<u32>>,
    millicores: Option<NonZero<u32>>,
}

/// A leaky bucket: the CPU time that is used goes in, and the user's share of it drains away.
struct Account {
    limits: Limits,
    owed: Duration,
    drained_at: Instant,
    running_here: u32,
}

impl Account {
    /// The user's share of so much time.
    fn share_of(&self, time: Duration) -> Duration {
        self.limits.millicores.map_or(Duration::MAX, |limit| time.mul_f64(f64::from(limit.get()) / 1e3))
    }

    fn drain(&mut self, now: Instant) {
        self.owed = self.owed.saturating_sub(self.share_of(now - self.drained_at));
        self.drained_at = now;
    }

    fn set_limits(&mut self, limits: Limits, now: Instant) {
        self.drain(now);
        self.limits = limits;
    }

    fn is_in_use(&self) -> bool {
        self.running_here > 0 || (self.limits.millicores.is_some() && !self.owed.is_zero())
    }

    fn debt(&mut self, now: Instant) -> Debt {
        self.drain(now);
        match self.owed {
            owed if owed > self.share_of(2 * BURST) => Debt::FarOverdrawn,
            owed if owed > self.share_of(BURST) => Debt::Overdrawn,
            _ => Debt::WithinBurst,
        }
    }
}

/// The account of the user's own token.
fn user_of(id: AccountId) -> AccountId {
    AccountId(id.0, 0)
}

/// The account in which a user and all its subjects are counted together.
fn total_of(id: AccountId) -> AccountId {
    AccountId(id.0, u64::MAX)
}

/// The two accounts that the work of `id` counts in, each with its limits.
fn with_total(id: AccountId, limits: UserLimits) -> [(AccountId, Limits); 2] {
    let UserLimits { queries, millicores, total_queries, total_millicores } = limits;
    [
        (id, Limits { queries, millicores }),
        (total_of(id), Limits { queries: total_queries, millicores: total_millicores }),
    ]
}

impl Accounts {
    /// Takes the limits that a version of the catalog has. Users who are not among them have none any more.
    pub fn set_limits(&mut self, limits: &BTreeMap<AccountId, UserLimits>, now: Instant) {
        self.limits = limits.clone();
        self.accounts.retain(|id, account| {
            let [own, total] = with_total(*id, limits.get(&user_of(*id)).copied().unwrap_or_default());
            account.set_limits(if *id == total.0 { total.1 } else { own.1 }, now);
            account.is_in_use()
        });
    }

    /// Creates the account if it is new, and sets its limits.
    fn open(&mut self, id: AccountId, limits: Limits, now: Instant) -> &mut Account {
        let new = Account { limits, owed: Duration::ZERO, drained_at: now, running_here: 0 };
        let account = self.accounts.entry(id).or_insert(new);
        account.set_limits(limits, now);
        account
    }

    /// Counts one more running query, until [`Self::release`].
    pub fn admit(&mut self, id: AccountId, limits: UserLimits, now: Instant) -> Result<(), OverLimit> {
        if limits == UserLimits::default() {
            self.limits.remove(&user_of(id));
        } else {
            self.limits.insert(user_of(id), limits);
            with_total(id, limits).into_iter().try_for_each(|(id, limits)| self.require_room(id, limits, now))?;
        }
        for (id, limits) in with_total(id, limits) {
            self.open(id, limits, now).running_here += 1;
        }
        Ok(())
    }

    fn require_room(&mut self, id: AccountId, limits: Limits, now: Instant) -> Result<(), OverLimit> {
        let elsewhere: u32 = self.running_elsewhere.values().filter_map(|running| running.get(&id)).sum();
        let account = self.open(id, limits, now);
        if let Some(most) = limits.queries.filter(|most| account.running_here + elsewhere >= most.get()) {
            return Err(OverLimit::Queries(most.get()));
        }
        if account.debt(now) > Debt::WithinBurst { Err(OverLimit::Cpu) } else { Ok(()) }
    }

    pub fn release(&mut self, id: AccountId) {
        for id in [id, total_of(id)] {
            let account = self.accounts.get_mut(&id).expect("an account stays while it has queries");
            account.running_here -= 1;
            if !account.is_in_use() {
                self.accounts.remove(&id);
            }
        }
    }

    pub fn debt(&mut self, id: AccountId, now: Instant) -> Debt {
        let mut debt = |id| self.accounts.get_mut(&id).map_or(Debt::WithinBurst, |account| account.debt(now));
        debt(id).max(debt(total_of(id)))
    }

    pub fn running_here(&self) -> Vec<(AccountId, u32)> {
        let running = self.accounts.iter().map(|(id, account)| (*id, account.running_here));
        running.filter(|(_, queries)| *queries > 0).collect()
    }

    /// Takes a node's reply. The queries of a broker that gives none stop counting: it has probably died with them.
    pub fn record(&mut self, node: NodeId, usage: Option<Usage>, now: Instant) {
        self.running_elsewhere.remove(&node);
        let Some(Usage { cpu, running, .. }) = usage else { return };
        if !running.is_empty() {
            self.running_elsewhere.insert(node, running.into_iter().collect());
        }
        for (id, cpu) in cpu {
            let Some(&limits) = self.limits.get(&user_of(id)) else { continue };
            for (id, limits) in with_total(id, limits).into_iter().filter(|(_, limits)| limits.millicores.is_some()) {
                self.open(id, limits, now).owed += cpu;
            }
        }
    }

    /// Forgets the queries of brokers that have left the cluster.
    pub fn retain_nodes(&mut self, exists: impl Fn(NodeId) -> bool) {
        self.running_elsewhere.retain(|node, _| exists(*node));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANN: AccountId = AccountId(1, 0);
    const BOB: AccountId = AccountId(2, 0);

    fn usage(cpu_seconds: u64, running: u32) -> Option<Usage> {
        Some(Usage { cpu: vec![(ANN, Duration::from_secs(cpu_seconds))], cursor: 0, running: vec![(ANN, running)] })
    }

    #[test]
    fn queries_on_other_brokers_count_for_as_long_as_those_answer() {
        let (mut accounts, now) = (Accounts::default(), Instant::now());
        let limits = UserLimits { queries: NonZero::new(3), ..UserLimits::default() };
        accounts.record(NodeId(1), usage(1_000, 2), now);
        assert_eq!(accounts.admit(ANN, limits, now), Ok(()));
        assert_eq!(accounts.admit(ANN, limits, now), Err(OverLimit::Queries(3)));
        assert_eq!(accounts.admit(BOB, limits, now), Ok(()));
        accounts.release(ANN);
        assert_eq!(accounts.admit(ANN, limits, now), Ok(()));
        accounts.record(NodeId(1), None, now);
        assert_eq!(accounts.admit(ANN, limits, now), Ok(()));
    }

    #[test]
    fn cpu_beyond_the_burst_is_repaid_at_the_users_rate_or_forgiven_with_the_limit() {
        let (mut accounts, start) = (Accounts::default(), Instant::now());
        let two_cores = UserLimits { millicores: NonZero::new(2_000), ..UserLimits::default() };
        let after = |seconds| start + Duration::from_secs(seconds);
        assert_eq!(accounts.admit(ANN, two_cores, start), Ok(()));
        accounts.record(NodeId(1), usage(59, 0), start);
        assert_eq!(accounts.debt(ANN, start), Debt::WithinBurst);
        accounts.record(NodeId(2), usage(71, 0), start);
        assert_eq!(accounts.debt(ANN, start), Debt::FarOverdrawn);
        assert_eq!(accounts.admit(ANN, two_cores, after(34)), Err(OverLimit::Cpu));
        assert_eq!(accounts.admit(BOB, two_cores, after(34)), Ok(()));
        assert_eq!(accounts.admit(ANN, two_cores, after(36)), Ok(()));
        accounts.record(NodeId(1), usage(1_000, 0), after(36));
        accounts.set_limits(&BTreeMap::new(), after(36));
        assert_eq!(accounts.debt(ANN, after(36)), Debt::WithinBurst);
        accounts.release(ANN);
    }

    #[test]
    fn each_subject_has_the_users_limits_and_the_totals_cap_them_together() {
        let (mut accounts, now, [a, b, c]) =
            (Accounts::default(), Instant::now(), [1, 2, 3].map(|it| AccountId(1, it)));
        let [queries, total_queries, millicores, total_millicores] = [1, 2, 1_000, 2_000].map(NonZero::new);
        let limits = UserLimits { queries, millicores, total_queries, total_millicores };
        let outcomes = [a, a, b, c].map(|id| accounts.admit(id, limits, now));
        assert_eq!(outcomes, [Ok(()), Err(OverLimit::Queries(1)), Ok(()), Err(OverLimit::Queries(2))]);
        [a, b].into_iter().for_each(|id| accounts.release(id));

        for (spender, overdrawn) in [(a, [true, false, false]), (b, [true; 3])] {
            let usage = Usage { cpu: vec![(spender, Duration::from_secs(31))], cursor: 0, running: Vec::new() };
            accounts.record(NodeId(1), Some(usage), now);
            assert_eq!([a, b, c].map(|id| accounts.debt(id, now) == Debt::Overdrawn), overdrawn);
        }
        accounts.set_limits(&[(ANN, limits)].into(), now + Duration::from_secs(31));
        assert!(accounts.accounts.is_empty(), "an account that owes nothing takes no memory");
    }

    #[test]
    fn a_new_limit_counts_the_queries_that_are_running_but_not_the_cpu_that_they_have_used() {
        let (mut accounts, now) = (Accounts::default(), Instant::now());
        let limits = UserLimits { queries: NonZero::new(2), millicores: NonZero::new(1_000), ..UserLimits::default() };
        (0..2).for_each(|_| accounts.admit(ANN, UserLimits::default(), now).unwrap());
        accounts.set_limits(&BTreeMap::new(), now);
        accounts.record(NodeId(1), usage(1_000, 0), now);
        assert_eq!(accounts.admit(ANN, limits, now), Err(OverLimit::Queries(2)));
        assert_eq!(accounts.debt(ANN, now), Debt::WithinBurst);
    }
}

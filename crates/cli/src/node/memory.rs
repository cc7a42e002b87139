//! Divides a node's `--memory` among its budgets, so that the node fits even when all of them are full at once.
//!
//! Each budget's default is a share of the memory, up to a fixed cap. A small node reaches none of the caps, and there
//! the shares add up to more than it has. They are then all lowered alike. See docs/concepts/memory.md.

use crate::settings::{self, Settings};
use baton_catalog::Role;

/// No budget counts threads' stacks, connections, or heap fragmentation. They are allowed this many bytes, plus
/// `UNCOUNTED_PERCENT` of the memory.
const UNCOUNTED_BYTES: usize = 64 << 20;
const UNCOUNTED_PERCENT: usize = 2;
/// Defaults are never lowered to less than this part of their shares. The node then warns that it may not fit.
const LEAST_SCALE_PERCENT: usize = 35;
/// The shares of a broker's `--memory` that have no setting of their own. docs/reference/sql.md lists them all.
const IN_FLIGHT_PERCENT: usize = 20;
const SQL_WORKERS_PERCENT: usize = 30;
/// The default of `--operator-memory`. A smaller server has too little memory to divide it further.
const OPERATOR_PERCENT: usize = 25;
const LEAST_MEMORY_FOR_OPERATORS: usize = 3 << 30;
/// The allocator keeps at most this part of `--memory` for later use.
const SPARE_PERCENT: usize = 3;
/// A broker holds its own sample of the query log, and up to four times as much while it reads the whole log.
const QUERY_LOG_COPIES: usize = 5;

/// The sizes of one node's memory budgets.
pub struct MemoryPlan<'a> {
    settings: &'a Settings,
    /// The amount that the budgets' shares are computed from: `--memory`, or less if the budgets would not fit
    /// together.
    divided_bytes: usize,
}

impl<'a> MemoryPlan<'a> {
    pub fn new(settings: &'a Settings, role: Role) -> Self {
        let scaled = |percent| Self { settings, divided_bytes: settings.memory() / 100 * percent };
        let mut plans = (LEAST_SCALE_PERCENT..=100).rev().map(scaled);
        plans.find(|plan| plan.peak_bytes(role) <= settings.memory()).unwrap_or_else(|| {
            let least = scaled(LEAST_SCALE_PERCENT);
            let peak_mib = least.peak_bytes(role) >> 20;
            tracing::warn!("this node's memory limits add up to {peak_mib} MiB; lower them, or raise --memory");
            least
        })
    }

    /// What the node holds when every budget is full. A new budget must be added here.
    fn peak_bytes(&self, role: Role) -> usize {
        let scans = baton_scan::Pool::peak_bytes(self.pool_bytes());
        let budgets = match role {
            Role::Ingester => {
                let config = self.ingester(settings::Ingester::defaults());
                scans + self.kafka_bytes() + config.memory_bytes + config.work_bytes as usize
            }
            Role::Server => {
                let config = self.server(settings::Server::defaults());
                // Each of these sizes a cache, and as much again for what scans are using.
                let cached = config.read_through_bytes + config.open_file_bytes;
                scans
                    + (config.live_bytes + config.file_partial_bytes) as usize
                    + self.operator_bytes()
                    + (config.job_bytes + config.fetch_bytes + config.key_bytes + 2 * cached) as usize
            }
            Role::Broker => {
                let config = self.broker(settings::Broker::defaults());
                let partials = config.cache_bytes + config.merge_bytes;
                let query_log = QUERY_LOG_COPIES * config.tuning.log_bytes;
                self.in_flight_bytes() + self.sql_worker_bytes() + query_log + (partials + config.upload_bytes) as usize
            }
            Role::Log | Role::Coordinator => 0,
        };
        budgets + self.spare_bytes() + UNCOUNTED_BYTES + self.settings.memory() / 100 * UNCOUNTED_PERCENT
    }

    pub fn ingester(&self, config: baton_ingest::Config) -> baton_ingest::Config {
        self.settings.ingester.apply(config, self.divided_bytes)
    }

    /// Sizes a server's budgets. The budget of jobs is never scaled down, since it decides how large the cluster's
    /// segments can be.
    pub fn server(&self, config: baton_server::Config) -> baton_server::Config {
        let job_bytes = self.settings.server.apply(config.clone(), self.settings.memory()).job_bytes;
        baton_server::Config { job_bytes, ..self.settings.server.apply(config, self.divided_bytes) }
    }

    pub fn broker(&self, config: baton_broker::Config) -> baton_broker::Config {
        self.settings.broker.apply(config, self.divided_bytes)
    }

    /// The budget for scans' partial results. The other half of `--scan-memory` is for hash tables that double, and for
    /// merges.
    pub fn pool_bytes(&self) -> usize {
        self.settings.scan_memory(self.divided_bytes) / 2
    }

    pub fn operator_bytes(&self) -> usize {
        let percent = if self.settings.memory() < LEAST_MEMORY_FOR_OPERATORS { 0 } else { OPERATOR_PERCENT };
        self.settings.operator_memory.map_or(self.divided_bytes / 100 * percent, |size| size.0)
    }

    pub fn kafka_bytes(&self) -> usize {
        self.settings.kafka_memory(self.divided_bytes)
    }

    pub fn in_flight_bytes(&self) -> usize {
        self.divided_bytes / 100 * IN_FLIGHT_PERCENT
    }

    /// The budget of SQL workers. It is never scaled down, so that it has room for a query of `--query-memory` beside
    /// four light ones.
    pub fn sql_worker_bytes(&self) -> usize {
        self.settings.memory() / 100 * SQL_WORKERS_PERCENT
    }

    pub fn spare_bytes(&self) -> usize {
        self.divided_bytes / 100 * SPARE_PERCENT
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::{Args, Command, FromArgMatches};

    fn settings(flags: &[&str]) -> Settings {
        let command = Settings::augment_args(Command::new("baton").no_binary_name(true));
        Settings::from_arg_matches(&command.get_matches_from(flags)).unwrap()
    }

    #[test]
    fn all_budgets_fit_together_and_jobs_keep_their_share() {
        for gib in [1, 2, 3, 4, 8, 16, 32, 64, 512] {
            let settings = settings(&["--memory", &format!("{gib}GiB")]);
            for role in [Role::Ingester, Role::Server, Role::Broker] {
                assert!(MemoryPlan::new(&settings, role).peak_bytes(role) <= gib << 30, "a {role} of {gib} GiB");
            }
            let job_bytes = MemoryPlan::new(&settings, Role::Server).server(settings::Server::defaults()).job_bytes;
            assert!(job_bytes as usize >= (gib.min(64) << 30) / 100 * 25);
        }
    }

    #[test]
    fn a_limit_that_is_raised_is_kept_and_the_defaults_make_room() {
        let (usual, raised) = (settings(&["--memory=4GiB"]), settings(&["--memory=4GiB", "--fetch-memory=1GiB"]));
        let [usual, raised] = [&usual, &raised].map(|settings| MemoryPlan::new(settings, Role::Server));
        assert_eq!(raised.server(settings::Server::defaults()).fetch_bytes, 1 << 30);
        assert!(raised.pool_bytes() < usual.pool_bytes() && raised.peak_bytes(Role::Server) <= 4 << 30);
    }
}

//! The tuning loop: saves the query log, and on one broker also decides and commits. See docs/guides/tuning.md.
//!
//! The decisions are in `baton_tuning`. All that this loop must remember is in the catalog and in the log, and its
//! commit is a compare-and-set, so it does no harm if two brokers run it at once or if one dies at any point.

mod measure;
mod query_log;
mod recording;
pub(crate) mod report;

pub(crate) use query_log::QueryLog;
pub(crate) use recording::Recording;

use crate::Broker;
use baton_catalog::{Catalog, Op, Role, Table, TableOp, ValueLists};
use baton_tuning::{Inputs, Policy, Statistics, decide, find_tenants, log::LoggedScan};
use baton_types::{Choices, DeclaredSummary, EnvExt, Format, Millis, QueryError, TableId, TableSpec, Version};
use baton_wire::{NodeState, Status};
use measure::Measurer;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// A table's statistics are measured anew after this time, or earlier if its rows have doubled.
const STATISTICS_MAX_AGE: Duration = Duration::from_secs(6 * 3_600);
/// A table's statistics are dropped once they have more measurements than this, which bounds their memory.
const MAX_MEASUREMENTS: usize = 2_000;
/// Only so many tables' statistics are kept between rounds. The others are measured each time that they are needed.
const MAX_TABLES_MEASURED: usize = 64;
/// Each pass of a decision may ask for measurements that depend on those of the last. None needs this many.
const MAX_PASSES: usize = 12;
/// A table's rounds are spaced so that deciding takes at most a hundredth of a core.
const PAUSE_PER_DECIDING: u32 = 100;
/// After failed rounds the wait grows to 2 to the power of this many intervals, which is about an hour and a half.
const MAX_BACKOFF_DOUBLINGS: u32 = 8;
/// How often the query logs of brokers that are gone are looked for and deleted.
const ABANDONED_FILES_INTERVAL: Duration = Duration::from_secs(3_600);
/// A summary counts as built once it covers this share of the rows. The newest never are covered.
const BUILT_COVERAGE: f64 = 0.8;

/// The settings of automatic tuning and of the query log.
#[derive(Clone, Copy, Debug)]
pub struct TuningConfig {
    /// The time between two saves of the query log, and between two rounds of tuning.
    pub interval: Duration,
    /// See [`Policy`] for these five.
    pub settling_time: Duration,
    pub bytes_percent: usize,
    pub sample_bytes_percent: usize,
    pub cpu_percent: usize,
    pub min_rows: u64,
    pub log_bytes: usize,
    pub log_retention: Duration,
}

impl Default for TuningConfig {
    fn default() -> Self {
        Self {
            interval: Duration::from_secs(20),
            settling_time: Duration::from_secs(60),
            bytes_percent: 100,
            sample_bytes_percent: 70,
            cpu_percent: 10,
            min_rows: 1_000_000,
            log_bytes: 8 << 20,
            log_retention: Duration::from_secs(7 * 24 * 3_600),
        }
    }
}

impl TuningConfig {
    fn policy(&self) -> Policy {
        Policy {
            bytes_share: self.bytes_percent as f64 / 100.0,
            sample_bytes_share: self.sample_bytes_percent as f64 / 100.0,
            cpu_share: self.cpu_percent as f64 / 100.0,
            settling_time: self.settling_time.as_millis() as Millis,
            min_rows: self.min_rows,
        }
    }
}

/// What one decision goes by, besides the statistics. It is [`Inputs`] in a form that another thread can own.
struct OwnedInputs {
    table: Arc<Table>,
    log: Vec<LoggedScan>,
    policy: Policy,
    format: Format,
    cores: f64,
    built_at: Option<Millis>,
    is_advice: bool,
}

/// What the loop keeps of a table between rounds. Losing it only delays.
struct TableState {
    statistics: Statistics,
    measured_at: Instant,
    measured_rows: u64,
    /// The [`Table::last_erasure`] before all of the measurements.
    measured_after: Option<(Version, Millis)>,
    /// The revision of the table's design that was seen to be built, and when.
    built: Option<(u64, Millis)>,
    /// The revision, the newest entry of the log and the files' count at the last round. Until one changes, none is due.
    last_seen: Option<(u64, Millis, usize)>,
    next_round: Instant,
    /// How many rounds in a row have failed.
    failures: u32,
}

impl TableState {
    fn new(table: &Table) -> Self {
        let (statistics, now) = (Statistics::default(), Instant::now());
        Self {
            statistics,
            measured_at: now,
            measured_rows: table.stored_rows(),
            measured_after: table.last_erasure,
            built: None,
            last_seen: None,
            next_round: now,
            failures: 0,
        }
    }

    /// A measurement could be what makes nodes fail, so each further failure doubles the wait. Overload is no such sign.
    fn postpone_after(&mut self, error: &QueryError, interval: Duration) {
        if !matches!(error, QueryError::Overloaded(_)) {
            self.next_round = Instant::now() + interval * ((1 << self.failures.min(MAX_BACKOFF_DOUBLINGS)) - 1);
            self.failures += 1;
        }
    }

    fn forget_stale_statistics(&mut self, table: &Table) {
        let has_grown = table.stored_rows() > 2 * self.measured_rows;
        if has_grown
            || self.measured_at.elapsed() > STATISTICS_MAX_AGE
            || self.statistics.measurements() > MAX_MEASUREMENTS
        {
            self.forget_statistics(table);
        }
    }

    fn forget_statistics(&mut self, table: &Table) {
        *self = Self { built: self.built, failures: self.failures, ..Self::new(table) };
    }
}

pub(crate) async fn keep_saving_log(broker: Arc<Broker>) {
    let mut next_cleanup = Instant::now() + ABANDONED_FILES_INTERVAL;
    loop {
        sleep(broker.tuning.interval).await;
        // Entries are dropped with their tables, so the catalog must be no older than any of them.
        if broker.head().await.is_err() {
            continue;
        }
        let mut outcome = broker.query_log.save(&broker).await;
        if Instant::now() >= next_cleanup {
            next_cleanup = Instant::now() + ABANDONED_FILES_INTERVAL;
            outcome = outcome.and(broker.query_log.delete_abandoned(&broker).await);
        }
        if let Err(error) = outcome {
            tracing::debug!(%error, "cannot save the query log");
        }
    }
}

/// Runs a round of tuning at each interval. Only the first live broker in the leader's status looks at queries.
pub(crate) async fn keep_tuning(broker: Arc<Broker>, own_name: String) {
    let mut states = BTreeMap::new();
    loop {
        sleep(broker.tuning.interval).await;
        if let Err(error) = set_tenants(&broker).await {
            tracing::debug!(%error, "cannot set a tenant column");
        }
        if let Err(error) = tune_tables(&broker, &own_name, &mut states).await {
            tracing::debug!(%error, "a round of tuning was given up");
        }
    }
}

/// Gives each table the tenant column that its grants go by, however small it is: where its files are cut depends on that.
async fn set_tenants(broker: &Arc<Broker>) -> Result<(), QueryError> {
    let catalog = broker.newest();
    if catalog.users.is_empty() || catalog.format < Format::V0_4 {
        return Ok(());
    }
    for (table, choices) in broker.env.background(move || find_tenants(&catalog)).await {
        let (column, revision) = (choices.found_tenant.clone(), table.physical.revision);
        broker
            .propose(Op::Table(table.id, TableOp::Tune { revision, choices: choices.into() }))
            .await
            .map_err(unavailable)?;
        tracing::info!(
            table = table.spec.name,
            column,
            "all row filters go by one column, which now leads the sort key"
        );
    }
    Ok(())
}

fn unavailable(error: impl ToString) -> QueryError {
    QueryError::Unavailable(error.to_string())
}

/// Whether tuning may change the table, or may have to take something back.
fn is_tuned(table: &Table, policy: &Policy) -> bool {
    table.spec.is_tuned() && table.stored_rows() >= policy.min_rows
}

/// The servers' cores, and the share of them that is due to each table with a stream.
fn cores(status: &Status, catalog: &Catalog) -> (f64, f64) {
    let streams = catalog.tables.values().filter(|table| table.tails.iter().any(|tail| tail.cut < tail.saved)).count();
    let all = f64::from(status.server_threads.max(1));
    (all, all / streams.max(1) as f64)
}

async fn tune_tables(
    broker: &Arc<Broker>,
    own_name: &str,
    states: &mut BTreeMap<TableId, TableState>,
) -> Result<(), QueryError> {
    let (policy, catalog) = (broker.tuning.policy(), broker.newest());
    states.retain(|id, _| catalog.tables.get(id).is_some_and(|table| is_tuned(table, &policy)));
    // Also those of a table that is no longer queried, since they have its busiest values.
    for (id, state) in states.iter_mut().filter(|(_, state)| state.statistics.measurements() > 0) {
        if state.measured_at.elapsed() > Broker::MAX_CACHE_AGE {
            state.forget_statistics(&catalog.tables[id]);
        }
    }
    if !catalog.tables.values().any(|table| is_tuned(table, &policy)) {
        return Ok(());
    }
    let status = broker.status().await.map_err(unavailable)?;
    let tuner = status.nodes.iter().find(|it| it.node.role == Role::Broker && it.state == NodeState::Up);
    if tuner.is_none_or(|it| it.node.name != own_name) {
        states.clear();
        return Ok(());
    }

    let mut logs = BTreeMap::<TableId, Vec<_>>::new();
    for entry in broker.query_log.read(broker).await.map_err(unavailable)? {
        logs.entry(entry.table).or_default().push(entry);
    }
    for (id, mut log) in logs {
        let Some(table) = broker.newest().tables.get(&id).filter(|table| is_tuned(table, &policy)).cloned() else {
            continue;
        };
        if states.get(&id).is_some_and(|state| Instant::now() < state.next_round) {
            continue;
        }
        log.retain(|entry| can_recur(entry, &table));
        let mut state = states.remove(&id).unwrap_or_else(|| TableState::new(&table));
        match tune_table(broker, table, log, &status, &mut state).await {
            Ok(()) => state.failures = 0,
            Err(error) => {
                tracing::debug!(table = %id, %error, "a round of tuning was given up");
                state.postpone_after(&error, broker.tuning.interval);
            }
        }
        if states.values().filter(|state| state.statistics.measurements() > 0).count() >= MAX_TABLES_MEASURED {
            state.statistics = Statistics::default();
        }
        states.insert(id, state);
    }
    Ok(())
}

async fn tune_table(
    broker: &Arc<Broker>,
    table: Arc<Table>,
    log: Vec<LoggedScan>,
    status: &Status,
    state: &mut TableState,
) -> Result<(), QueryError> {
    let revision = table.physical.revision;
    let seen = (revision, log.iter().map(|entry| entry.at).max().unwrap_or(0), table.timeline.len());
    if state.last_seen == Some(seen) {
        return Ok(());
    }
    // The status of the round in which a revision is first seen may be from before its work became due.
    let is_known = state.last_seen.is_some_and(|(last, ..)| last == revision);
    state.built = state.built.filter(|(built, _)| *built == revision);
    if state.built.is_none() && is_known && is_built(broker, &table, status).await {
        state.built = Some((revision, broker.env.now()));
    }
    state.forget_stale_statistics(&table);

    let (policy, (all_cores, cores)) = (broker.tuning.policy(), cores(status, &broker.newest()));
    let (built_at, format) = (state.built.map(|(_, at)| at), broker.newest().format);
    let owned_inputs = OwnedInputs { table: table.clone(), log, policy, format, cores, built_at, is_advice: false };
    let (owned_inputs, measuring_cores) = (Arc::new(owned_inputs), policy.cpu_share * all_cores);
    let (mut choices, mut deciding) = answer(broker, &owned_inputs, &mut state.statistics, measuring_cores).await?;
    // The busiest values may have been erased since they were measured.
    if lists_new_values(&choices, &table) && state.measured_after != table.last_erasure {
        state.forget_statistics(&table);
        (choices, deciding) = answer(broker, &owned_inputs, &mut state.statistics, measuring_cores).await?;
    }
    state.next_round = Instant::now() + deciding * PAUSE_PER_DECIDING;
    if lists_new_values(&choices, &table)
        && broker.head().await?.tables.get(&table.id).is_none_or(|now| now.last_erasure != table.last_erasure)
    {
        return Ok(());
    }
    if choices != *table.physical.choices {
        let (sort_by, indexes, summaries) =
            (choices.layout.sort_by.join(", "), choices.layout.indexes.join(", "), choices.summaries.len());
        broker
            .propose(Op::Table(table.id, TableOp::Tune { revision, choices: choices.into() }))
            .await
            .map_err(unavailable)?;
        metrics::counter!("baton_tuning_changes_total").increment(1);
        tracing::info!(
            table = table.spec.name,
            sort_by,
            indexes,
            summaries,
            "tuning has changed its choices; see sys.tuning"
        );
    }
    state.last_seen = Some(seen);
    Ok(())
}

/// Whether the choices add a summary whose definition lists values.
fn lists_new_values(choices: &Choices, table: &Table) -> bool {
    let mut new = choices.summaries.iter().filter(|it| table.physical.summary(it.id()).is_none());
    new.any(|summary| ValueLists::of_summary(summary).values().next().is_some())
}

/// Whether the table's current choices have been built, so that their effect can be measured.
async fn is_built(broker: &Broker, table: &Arc<Table>, status: &Status) -> bool {
    let is_idle = status.tables.iter().any(|it| it.id == table.id && it.jobs_due == 0);
    let table = table.clone();
    let is_covered = move || {
        let (coverage, enough) = (table.coverage(), BUILT_COVERAGE * table.stored_rows() as f64);
        let is_covered = |id| coverage.get(id).is_some_and(|it| it.covered_rows as f64 >= enough);
        table.physical.choices.layout.indexes.is_empty() && table.physical.summaries.iter().all(|it| is_covered(&it.id))
    };
    is_idle || broker.env.background(is_covered).await
}

/// Decides, taking measurements on at most `cores` until none is missing. Also gives the time that the last pass took.
async fn answer(
    broker: &Arc<Broker>,
    owned_inputs: &Arc<OwnedInputs>,
    statistics: &mut Statistics,
    cores: f64,
) -> Result<(Choices, Duration), QueryError> {
    let now = broker.env.now();
    let empty =
        || QueryError::Invalid(format!("{} has no rows to measure; load some first", owned_inputs.table.spec.name));
    let measurer = Measurer::new(broker, &owned_inputs.table, cores).ok_or_else(empty)?;
    for _ in 0..MAX_PASSES {
        let (asked, known, started) = (owned_inputs.clone(), std::mem::take(statistics), Instant::now());
        let pass = move || {
            let OwnedInputs { ref table, ref log, policy, format, cores, built_at, is_advice } = *asked;
            let inputs = Inputs { table, log, now, policy, format, cores, built_at, is_advice };
            (decide(&inputs, &known), known)
        };
        let decided;
        (decided, *statistics) = broker.env.background(pass).await;
        match decided {
            Ok(choices) => return Ok((choices, started.elapsed())),
            Err(missing) => {
                for request in missing {
                    let measurement = measurer.measure(&request).await?;
                    statistics.insert(request, measurement);
                }
            }
        }
    }
    Err(QueryError::Internal("tuning keeps asking for further measurements".into()))
}

/// A scan cannot be asked again once one of its columns has been dropped or widened, so nothing is built for it.
fn can_recur(entry: &LoggedScan, table: &Table) -> bool {
    let mut read = Vec::new();
    entry.scan.for_each_input(&mut |input| read.extend(input.as_column()));
    table.spec.columns.are_current(&read)
}

impl Broker {
    /// The table's file with what tuning would choose now, if it did not wait to see whether the traffic lasts.
    /// Nothing is changed. `bytes_share` stands in for the configured budget. Summaries that may show what others asked
    /// are added only for an admin of the cluster.
    pub async fn advise(
        self: &Arc<Self>,
        name: &str,
        bytes_share: Option<f64>,
        to_admin: bool,
    ) -> Result<TableSpec, QueryError> {
        let catalog = self.head().await?;
        let table = catalog.table(name).ok_or_else(|| QueryError::Invalid(format!("there is no table {name:?}")))?;
        if table.spec.has_key() {
            return Err(QueryError::Invalid(format!(
                "{name} has a key, so it is sorted by that, and has no summaries or samples"
            )));
        }
        let mut log = self.query_log.read(self).await.map_err(unavailable)?;
        log.retain(|entry| entry.table == table.id && can_recur(entry, table));
        if log.is_empty() {
            let why = format!("the cluster has seen no queries on {name}; run your dashboards for a minute first");
            return Err(QueryError::Invalid(why));
        }
        let mut policy = self.tuning.policy();
        policy.bytes_share = bytes_share.unwrap_or(policy.bytes_share);
        let (all_cores, cores) = cores(&self.status().await.map_err(unavailable)?, &catalog);
        let owned_inputs = OwnedInputs {
            table: table.clone(),
            log,
            policy,
            format: catalog.format,
            cores,
            built_at: None,
            is_advice: true,
        };
        let (choices, _) = answer(self, &Arc::new(owned_inputs), &mut Statistics::default(), all_cores).await?;

        let mut spec = table.spec.with_layout(choices.fixed_layout(&table.spec).extended_by(&choices.layout));
        let is_declared = |id| table.physical.summary(id).is_some_and(|kept| kept.is_declared);
        let added = choices.summaries.iter().filter(|summary| !is_declared(summary.id()));
        let added = added.filter(|summary| to_admin || !table.is_confidential(summary));
        let added = added.filter_map(|summary| table.spec.columns.declared_summary(summary));
        spec.summaries.extend(added.map(|summary| DeclaredSummary::of(&summary)));
        spec.samples = table.spec.samples.extended_by(&choices.samples);
        Ok(spec.as_file())
    }
}

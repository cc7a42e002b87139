//! Holds the history against the promises. Promise 4 needs a node to be lost, and is in `settling`.

use super::{Answered, Asked, History, Logged, Proposal, Violation, ensure, model::Model};
use crate::{
    clients::{events::Row, joins::Join, queries::Shape, samples::keeps},
    cluster::Cluster,
    outages::Outages,
    scenario::{MAX_STALE, REROUTING_GRACE},
    world::ms,
};
use baton_catalog::{Catalog, Commit, Op, TableOp};
use baton_types::{Interval, Intervals, Level, Millis, Offset, Partition, QueryError, Version};
use std::{collections::BTreeMap, time::Duration};

const EXACTLY_ONCE: &str = "promise 1: every saved event counts exactly once";
const ONE_VERSION: &str = "promise 2: one version of each chunk";
const FRESH: &str = "promise 3: events become visible";
const STALE: &str = "promise 3: an answer says when it is stale";
const HONEST: &str = "promise 5: never silently incomplete";
const FORWARDS: &str = "promise 6: answers never go backwards";
const ACCOUNTED: &str = "promise 7: every record is stored or counted";
const SAMPLED: &str = "promise 9: an estimate reads exactly the rows of its sample";
const OUTLIVES: &str = "summaries outlive the raw rows";
const AVAILABLE: &str = "answers are complete when there is no excuse";
const REQUESTS: &str = "a request is carried out at most once, and surely if acknowledged";

/// This long after the last fault, answers are complete and have all that was logged before.
pub const RECOVERY: Duration = ms(15_000);
/// An answer that does not say that it is stale has all that was logged this long before it was asked for.
const STALE_AFTER: Duration = ms(15_000);
const VISIBLE_WHEN_HEALTHY: Duration = ms(2_500);
/// Ingestion resumes within 5 s of a kill or a pause. An event may have just missed a checkpoint before that.
const VISIBLE_ACROSS_A_FAULT: Duration = ms(6_000);
/// A join in stages is part of a flood if so many others are under way. Two analysts that wait never reach that.
const FLOOD: usize = 2;

/// The faults stopped at `calm`.
pub fn check(cluster: &Cluster, calm: Duration) -> Result<(), Violation> {
    let (history, commits) = (cluster.history.lock(), cluster.ledger.commits());
    let model = Model::new(&history, &cluster.kafka, &commits);
    check_answers(cluster, &history, &model, calm, |version| model.rows_at(version))?;
    counts_every_record(cluster, &model)?;
    model.repeats.stamps.verdict()?;
    reroutings_last_long_enough(&commits)?;
    ids_last_long_enough(cluster, &commits)?;
    check_commits(cluster, &history, &model, &commits)
}

/// `rows_at` gives the table's rows at a version, with those that have expired.
pub fn check_answers<Rows: Iterator<Item = Row>>(
    cluster: &Cluster,
    history: &History,
    model: &Model,
    calm: Duration,
    rows_at: impl Fn(Version) -> Rows,
) -> Result<(), Violation> {
    for asked in &history.queries {
        let in_context = |Violation { checker, what }| {
            let Asked { shape, sample, window, options, at, .. } = asked;
            Violation {
                checker,
                what: format!("{what}\n  asked at {at:?}: {shape:?} of {window}, {sample:?}, {options:?}"),
            }
        };
        let checks = || {
            is_honest(model, asked)?;
            if let Ok(answered) = &asked.outcome {
                goes_forwards(cluster, history, asked, answered)?;
                has_the_right_rows(model, rows_at(answered.version), asked, answered)?;
                is_as_fresh_as_it_says(cluster, history, model, asked, answered)?;
            }
            if let Some(excuse) = excuse_of_flood(history, asked, calm) {
                cluster.world.count(excuse);
                return Ok(());
            }
            match (cluster.scenario.gentle, asked.at >= calm + RECOVERY) {
                (_, true) if asked.at >= calm + RECOVERY + VISIBLE_WHEN_HEALTHY => {
                    is_complete_and_fresh(cluster, history, model, asked, VISIBLE_WHEN_HEALTHY)
                }
                (true, _) if cluster.scenario.zone_cut => {
                    is_complete_and_fresh(cluster, history, model, asked, RECOVERY)
                }
                (true, _) => is_complete_and_fresh(cluster, history, model, asked, VISIBLE_ACROSS_A_FAULT),
                (_, true) => is_complete_and_fresh(cluster, history, model, asked, RECOVERY),
                _ if cluster.scenario.outages == Some(Outages::Alone) => outlasts_the_sequence(model, asked),
                _ => Ok(()),
            }
        };
        checks().map_err(in_context)?;
    }
    floods_are_refused(history, calm)?;
    if cluster.scenario.gentle { floods_are_refused(history, Duration::ZERO) } else { Ok(()) }
}

fn counts_every_record(cluster: &Cluster, model: &Model) -> Result<(), Violation> {
    let rejected = cluster.table().rejected;
    ensure!(rejected == model.rejected, EXACTLY_ONCE, "{rejected} events count as rejected, not {}", model.rejected);
    let filtered = cluster.table().filtered;
    ensure!(filtered == model.filtered, ACCOUNTED, "{filtered} records count as filtered, not {}", model.filtered);
    let too_old = cluster.table().too_old;
    ensure!(too_old == model.too_old, ACCOUNTED, "{too_old} events count as too old, not {}", model.too_old);
    let (counted, dropped) = (cluster.table().duplicates, model.repeats.dropped);
    ensure!(counted == dropped, ACCOUNTED, "{counted} rows count as duplicates, not {dropped}");
    if cluster.scenario.dedupes {
        cluster.world.tally.lock().extend([
            ("repeats dropped", dropped),
            ("late repeats kept", model.repeats.kept_as_late),
            ("repeats of other partitions dropped", model.repeats.dropped_for_another_partition),
        ]);
    }
    Ok(())
}

pub fn check_commits(cluster: &Cluster, history: &History, model: &Model, commits: &[Commit]) -> Result<(), Violation> {
    skips_only_what_was_lost(cluster, history, commits)?;
    misses_nothing_after_a_divergence(cluster, history, model)?;
    requests_happen_once(cluster, history, commits)
}

/// The part of a window that has been due for roll-up.
fn rolled_up(model: &Model, window: Interval) -> Intervals {
    let Some(before) = model.rolled_up_before else { return Intervals::default() };
    window.intersect(Interval::new(Interval::ALL.from, before)).into()
}

/// The time for which a query may be told that its rows are gone.
fn may_be_gone(model: &Model, Asked { shape, sample, window, options, .. }: &Asked) -> Intervals {
    let rolled_up = rolled_up(model, *window);
    if options.summaries && sample.as_ref().is_some_and(|sample| sample.outlives_raw_rows()) {
        return Intervals::default();
    }
    if !(options.summaries && shape.outlives_raw_rows()) || sample.is_some() {
        return rolled_up;
    }
    let cut_hours = Intervals::all().subtract(&(*window).into()).widen(&Level::Hour.grain());
    rolled_up.intersect(&cut_hours)
}

fn is_honest(model: &Model, asked: &Asked) -> Result<(), Violation> {
    use QueryError::*;
    match &asked.outcome {
        Ok(it) => ensure!(it.missing.is_empty() || asked.options.allow_partial, HONEST, "an unwanted partial answer"),
        Err(Missing(missing)) => ensure!(!missing.is_empty(), HONEST, "the error does not say what is missing"),
        Err(RowsGone(missing)) => {
            let gone: Intervals = missing.iter().map(|it| it.interval).collect();
            ensure!(!gone.is_empty(), HONEST, "the error does not say which rows are gone");
            // A partial answer may leave out a part of an hour for another reason, and so cut that hour.
            let excused =
                if asked.options.allow_partial { rolled_up(model, asked.window) } else { may_be_gone(model, asked) };
            ensure!(gone.subtract(&excused).is_empty(), OUTLIVES, "the rows of {gone} are said to be gone");
        }
        Err(Stale(_)) => ensure!(asked.options.max_lag.is_some(), STALE, "it was refused, though any lag would do"),
        Err(error) => ensure!(matches!(error, Unavailable(_) | Deadline | Overloaded(_)), HONEST, "{error:?}"),
    }
    Ok(())
}

fn goes_forwards(cluster: &Cluster, history: &History, asked: &Asked, answered: &Answered) -> Result<(), Violation> {
    let version = answered.version;
    if answered.is_of_old_version() {
        ensure!(asked.options.allow_stale, FORWARDS, "an unwanted answer from an old version");
        // The version was current at most MAX_STALE ago.
        let needed = cluster.ledger.witnessed_before(asked.at.saturating_sub(MAX_STALE));
        ensure!(version >= needed, FORWARDS, "it is of version {version}, though {needed} is older than the bound");
        return Ok(());
    }
    let earlier = history.queries[..asked.answers_before].iter().filter_map(|earlier| earlier.outcome.as_ref().ok());
    if let Some(earlier) = earlier.filter(|earlier| !earlier.is_of_old_version()).max_by_key(|earlier| earlier.version)
    {
        let (theirs, ours) = (&earlier.offsets, &answered.offsets);
        let reaches = theirs.len() <= ours.len() && theirs.iter().zip(ours).all(|(theirs, ours)| theirs <= ours);
        ensure!(reaches, FORWARDS, "it has read {ours:?}, and an earlier answer {theirs:?}");
        ensure!(version >= earlier.version, FORWARDS, "it is of version {version}, after one of {}", earlier.version);
    }
    ensure!(version >= asked.head, FORWARDS, "it is of version {version}, but the head was at {}", asked.head);
    Ok(())
}

/// One comparison keeps three promises. What differs says which is broken.
fn has_the_right_rows(
    model: &Model,
    rows: impl Iterator<Item = Row>,
    asked: &Asked,
    answered: &Answered,
) -> Result<(), Violation> {
    let Answered { version, offsets, missing, sampling, sampling_if_complete, lines, explained, .. } = answered;
    let is_same_choice = sampling_if_complete.is_none() || sampling_if_complete == sampling;
    ensure!(is_same_choice, SAMPLED, "without {missing} it read {sampling:?}, and not {sampling_if_complete:?}");
    for (partition, offset) in (0..).map(Partition).zip(offsets) {
        let saved = model.saved(partition, *version);
        ensure!(*offset == saved, EXACTLY_ONCE, "it claims offset {offset} of partition {partition}, not {saved}");
    }
    let wanted = Intervals::from(asked.window).subtract(missing);
    let expired_before = model.expired_before(*version);
    let rows = rows.filter(|row| row.time >= expired_before && wanted.contains(row.time));
    let expected = asked.shape.expected(rows.filter(|row| sampling.iter().all(|sampling| keeps(sampling, row))));
    if *lines == expected {
        return Ok(());
    }
    let only =
        |these: &'_ [Vec<_>], others: &[_]| these.iter().filter(|it| !others.contains(*it)).take(8).cloned().collect();
    let (wrong, lacking): (Vec<_>, Vec<_>) = (only(lines, &expected), only(&expected, lines));
    let replaced = model.replaced.iter().any(|(since, interval)| since <= version && wanted.overlaps(*interval));
    let checker = if !missing.is_empty() {
        HONEST
    } else if sampling.is_some() {
        SAMPLED
    } else if replaced {
        ONE_VERSION
    } else {
        EXACTLY_ONCE
    };
    let what =
        format!("at version {version} it has {wrong:?} and lacks {lacking:?}\n  missing [{missing}], {explained:?}");
    Err(Violation { checker, what })
}

fn is_in_stages(asked: &Asked) -> bool {
    matches!(asked.shape, Shape::Join(Join::InStages { .. }))
}

fn is_in_flood(asked: &Asked) -> bool {
    is_in_stages(asked) && asked.joins_beside >= FLOOD
}

/// A broker cannot foresee a fault, so a few joins that it lets in may be too late, until the cluster has recovered.
fn floods_are_refused(history: &History, since: Duration) -> Result<(), Violation> {
    let outcomes = || history.queries.iter().filter(|it| is_in_flood(it) && it.at >= since).map(|it| &it.outcome);
    let late = outcomes().filter(|it| matches!(it, Err(QueryError::Deadline))).count();
    let answered = outcomes().flatten().count();
    ensure!(late <= answered, AVAILABLE, "in a flood, {late} joins were too late, and only {answered} were answered");
    Ok(())
}

/// Why the query may have failed, if it was part of a flood. It may be refused only for the sake of others that were answered.
fn excuse_of_flood(history: &History, asked: &Asked, calm: Duration) -> Option<&'static str> {
    let is_rival = |other: &&Asked| is_in_stages(other) && other.at.abs_diff(asked.at) <= asked.options.timeout;
    let has_answered_rival = || history.queries.iter().filter(is_rival).any(|other| other.outcome.is_ok());
    match asked.outcome {
        Err(QueryError::Overloaded(_)) if is_in_flood(asked) && has_answered_rival() => {
            Some("joins refused in a flood")
        }
        Err(QueryError::Deadline) if is_in_flood(asked) && asked.at < calm => {
            Some("joins too late in a flood among faults")
        }
        _ => None,
    }
}

/// Only a lease, or a limit on the lag, needs the sequence.
fn outlasts_the_sequence(model: &Model, asked: &Asked) -> Result<(), Violation> {
    match &asked.outcome {
        Ok(answered) => {
            let lacking = answered.missing.subtract(&may_be_gone(model, asked));
            ensure!(lacking.is_empty() && !answered.is_of_old_version(), AVAILABLE, "it is old, or lacks {lacking}");
        }
        Err(QueryError::RowsGone(_) | QueryError::Stale(_)) => {}
        Err(error) => ensure!(asked.options.is_long, AVAILABLE, "{error}"),
    }
    Ok(())
}

fn is_complete_and_fresh(
    cluster: &Cluster,
    history: &History,
    model: &Model,
    asked: &Asked,
    within: Duration,
) -> Result<(), Violation> {
    if matches!(asked.outcome, Err(QueryError::RowsGone(_))) && !asked.options.allow_partial {
        return Ok(());
    }
    // A broker asks the log once a second, so it may take a table to be that much further behind than it is.
    let seems_within = within + ms(1_000);
    // A query may spend a quarter of its timeout on waiting for a newer version, unless it is a long one.
    let can_wait = !asked.options.is_long && within <= asked.options.timeout / 4;
    // A broker that has just started cannot know how old the records are that it first finds unsaved.
    let has_new_broker = history.broker_starts.iter().any(|at| (*at..*at + seems_within).contains(&asked.at));
    if matches!(asked.outcome, Err(QueryError::Stale(_)))
        && !can_wait
        && (has_new_broker || asked.options.max_lag < Some(seems_within))
    {
        return Ok(());
    }
    let answered = asked.outcome.as_ref().map_err(|error| Violation { checker: AVAILABLE, what: error.to_string() })?;
    let lacking = answered.missing.subtract(&may_be_gone(model, asked));
    ensure!(lacking.is_empty(), AVAILABLE, "it lacks {lacking}");
    for (partition, _, Logged { offset, at, .. }) in beyond(history, model, answered.version) {
        ensure!(*at + within > asked.at, FRESH, "it lacks offset {offset} of partition {partition}, logged at {at:?}");
    }
    let alarm = answered.stale.as_ref().filter(|stale| can_wait || stale.lag.is_some() || !has_new_broker);
    // Nor can any broker know that of a topic's first records, which may be older than the table. Those of an added partition cannot be.
    let has_unread_start = cluster.scenario.kafka
        && beyond(history, model, answered.version)
            .any(|(partition, index, _)| index == 0 && partition.0 < cluster.scenario.partitions);
    let alarm = alarm.filter(|stale| stale.lag.is_some() || !has_unread_start);
    ensure!(alarm.is_none() || seems_within > STALE_AFTER, STALE, "a false alarm: {alarm:?}");
    Ok(())
}

/// Under any faults, an answer counts what was logged before the time that it names, or else before its query's limit.
fn is_as_fresh_as_it_says(
    cluster: &Cluster,
    history: &History,
    model: &Model,
    asked: &Asked,
    answered: &Answered,
) -> Result<(), Violation> {
    let stale = answered.stale.as_ref();
    let admitted = stale.map_or(STALE_AFTER, |stale| stale.lag.unwrap_or(Duration::MAX));
    let lag = asked.options.max_lag.map_or(admitted, |most| most.min(admitted));
    let has_true_clocks = cluster.scenario.has_true_clocks();
    let fresh_to = stale.filter(|_| has_true_clocks).map(|stale| stale.fresh_to - cluster.world.origin);
    for (partition, index, Logged { offset, at, reuses_offset, is_compacted, .. }) in
        beyond(history, model, answered.version)
    {
        // A skip may go back to before records that count already.
        let is_counted = model.first_saved.get(&(partition, index)).is_some_and(|it| *it <= answered.version);
        // Or to before some that compaction had removed when their offsets were first read.
        let was_never_there = *is_compacted && !model.first_saved.contains_key(&(partition, index));
        if is_counted || was_never_there || *reuses_offset {
            continue;
        }
        ensure!(
            asked.at.saturating_sub(*at) <= lag && fresh_to.is_none_or(|to| to < at.as_millis() as i64),
            STALE,
            "it lacks offset {offset} of partition {partition}, logged at {at:?}, and says {stale:?}"
        );
    }
    Ok(())
}

/// The records that lie beyond an answer's offsets, each with its position in the history.
fn beyond<'a>(
    history: &'a History,
    model: &Model,
    version: Version,
) -> impl Iterator<Item = (Partition, usize, &'a Logged)> {
    history.log.iter().flat_map(move |(&partition, log)| {
        let read = Offset(model.saved(partition, version).0.saturating_sub_signed(model.shift(partition, version)));
        let records = log.iter().enumerate().filter(move |(_, logged)| logged.offset >= read && !logged.is_lost);
        records.map(move |(index, logged)| (partition, index, logged))
    })
}

/// Whatever rule moves a partition's time, it must not pass the true one, and a quiet partition must keep its ids for `within`.
fn ids_last_long_enough(cluster: &Cluster, commits: &[Commit]) -> Result<(), Violation> {
    let has_true_clocks = cluster.scenario.has_true_clocks();
    let (table, mut within, mut saved_at) = (cluster.table(), 0, BTreeMap::new());
    for (commit, op) in commits.iter().flat_map(|commit| commit.ops.iter().map(move |op| (commit, op))) {
        match op {
            Op::CreateTable(spec) if spec.name != table.spec.name => {}
            Op::Table(id, _) if *id != table.id => {}
            Op::CreateTable(spec) | Op::Table(_, TableOp::Update(spec) | TableOp::UpdateIfUnchanged { spec, .. }) => {
                within = spec.dedupe.as_ref().map_or(within, |dedupe| dedupe.within.0);
            }
            Op::Table(_, op @ (TableOp::Checkpoint(_) | TableOp::SaveTick(_))) => {
                for checkpoint in op.checkpoints() {
                    saved_at.insert(checkpoint.partition, commit.at);
                    let clock = checkpoint.ids.as_ref().filter(|_| cluster.scenario.kafka).map_or(0, |ids| ids.clock);
                    ensure!(
                        clock <= cluster.world.now(),
                        EXACTLY_ONCE,
                        "commit {} moves dedupe's window into the future",
                        commit.version
                    );
                }
            }
            Op::Table(_, TableOp::ChangeIds { partition, change: baton_catalog::IdChange::Expire { .. }, .. })
                if has_true_clocks =>
            {
                let quiet = commit.at - saved_at.get(partition).unwrap_or(&0);
                ensure!(quiet > within, EXACTLY_ONCE, "partition {partition} forgot its ids after {quiet} ms");
            }
            _ => {}
        }
    }
    Ok(())
}

/// The model of repeats takes from the commits when a rerouting ends and which ids it lets expire. Neither may be early.
fn reroutings_last_long_enough(commits: &[Commit]) -> Result<(), Violation> {
    let (mut shortest, mut now, mut expired_before) = (Millis::MAX, 0, 0);
    for (commit, op) in commits.iter().flat_map(|commit| commit.ops.iter().map(move |op| (commit, op))) {
        // A clock may have jumped back since the coordinator looked at it.
        now = commit.at.max(now);
        match op {
            Op::CreateTable(spec) | Op::Table(_, TableOp::Update(spec) | TableOp::UpdateIfUnchanged { spec, .. }) => {
                shortest = spec.dedupe.as_ref().map_or(shortest, |dedupe| dedupe.within.0.min(shortest));
            }
            Op::Table(_, TableOp::AdvanceRerouting { since, from: None, .. }) => {
                let lasted = now - since;
                ensure!(lasted - REROUTING_GRACE >= shortest, EXACTLY_ONCE, "a rerouting lasted {lasted} ms");
            }
            Op::Table(_, TableOp::AdvanceRerouting { from: Some(from), .. }) => {
                ensure!(now - from >= shortest, EXACTLY_ONCE, "a rerouting let ids expire after {} ms", now - from);
                expired_before = expired_before.max(*from);
            }
            Op::Table(_, op) => {
                for checkpoint in op.checkpoints() {
                    let from = checkpoint.ids.as_ref().and_then(|ids| ids.compared).map_or(0, |it| it.from);
                    ensure!(
                        from <= expired_before,
                        EXACTLY_ONCE,
                        "commit {} ignored ids before {from}",
                        commit.version
                    );
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// A skip passes over what retention has deleted, or goes back in a log that has diverged.
fn skips_only_what_was_lost(cluster: &Cluster, history: &History, commits: &[Commit]) -> Result<(), Violation> {
    // Our offsets less the log's. Several tables may read the one topic.
    let mut shifts = BTreeMap::new();
    for op in commits.iter().flat_map(|commit| &commit.ops) {
        if let Op::Table(table, TableOp::Skip { partition, saved, resume, .. }) = op {
            let shift = shifts.entry((table, partition)).or_insert(0);
            let from = Offset(saved.0 - *shift);
            *shift += from.0.saturating_sub(resume.0);
            let is_justified = if from < *resume {
                cluster.scenario.kafka && *resume <= cluster.kafka.kept()[partition.0 as usize].start
            } else {
                history.divergences.contains_key(partition)
            };
            ensure!(is_justified, EXACTLY_ONCE, "partition {partition} skips from {from} to {resume}");
        }
    }
    Ok(())
}

/// All that the log still has is saved in the end. Only a leader epoch that was used twice excuses saving it twice.
fn misses_nothing_after_a_divergence(cluster: &Cluster, history: &History, model: &Model) -> Result<(), Violation> {
    for (partition, began_new_epochs) in &history.divergences {
        let start = cluster.kafka.kept()[partition.0 as usize].start;
        for (index, logged) in history.log.get(partition).into_iter().flatten().enumerate() {
            let times = model.times_saved.get(&(*partition, index)).copied().unwrap_or(0);
            let is_missed = times == 0 && !logged.is_lost && !logged.is_compacted && logged.offset >= start;
            let is_repeated = times > 1 && !began_new_epochs.contains(&false);
            let offset = logged.offset;
            ensure!(!is_missed && !is_repeated, EXACTLY_ONCE, "offset {offset} of {partition} is saved {times} times");
        }
    }
    Ok(())
}

fn requests_happen_once(cluster: &Cluster, history: &History, commits: &[Commit]) -> Result<(), Violation> {
    for Proposal { id, op, is_refused, acknowledged } in &history.proposals {
        let is_this = |pair: &&[Op]| matches!(pair, [Op::Once { id: its, .. }, next] if its == id && next == op);
        let copies = commits.iter().flat_map(|commit| commit.ops.windows(2).filter(is_this).map(|_| commit.version));
        let versions: Vec<_> = copies.collect();
        let is_allowed = versions.len() <= usize::from(!is_refused);
        ensure!(is_allowed, REQUESTS, "{op:?} was committed at {versions:?}; refused: {is_refused}");
        let kept = acknowledged.is_none_or(|version| {
            versions == [version] || versions.is_empty() && was_aborted_anyway(op, commits, version)
        });
        ensure!(kept, REQUESTS, "{op:?} was acknowledged at {acknowledged:?}, and committed at {versions:?}");

        // Nor may it be committed under another id. Coordinators and ingesters commit aborts and skips of their own.
        if !matches!(op, Op::Table(_, TableOp::AbortLoad(_) | TableOp::Skip { .. })) {
            let alike = || history.proposals.iter().filter(|other| other.op == *op);
            // A broker's own tuning can ask for exactly what a client asks for.
            let by_brokers = cluster.network.tuning_requests(op).saturating_sub(alike().count());
            let sent = alike().filter(|other| !other.is_refused).count() + by_brokers;
            let committed = commits.iter().flat_map(|commit| &commit.ops).filter(|other| *other == op).count();
            ensure!(
                committed <= sent,
                REQUESTS,
                "{op:?} was sent {sent} times unrefused, and committed {committed} times"
            );
        }
    }
    Ok(())
}

/// Whether `op` aborts a load that the commit of `version` had ended without its rows, as a timeout or a rival does.
/// Such an abort is acknowledged with that version, and commits nothing.
fn was_aborted_anyway(op: &Op, commits: &[Commit], version: Version) -> bool {
    let Op::Table(table, TableOp::AbortLoad(load)) = op else { return false };
    let is_open = |catalog: &Catalog| catalog.tables.get(table).is_some_and(|it| it.loads.contains_key(load));
    let apply = |catalog: Catalog, commit: &Commit| catalog.apply(commit.clone()).expect("the ledger has applied it");
    let Some((ending, earlier)) = commits.get(..version.0 as usize).and_then(<[_]>::split_last) else { return false };
    let before = earlier.iter().fold(Catalog::default(), apply);
    let finishes = |op: &Op| matches!(op, Op::Table(_, TableOp::FinishLoad { load: its, .. }) if its == load);
    let begins = |op: &Op| matches!(op, Op::Table(_, TableOp::BeginLoad { load: its, .. }) if its == load);
    let was_open = is_open(&before) || ending.ops.iter().any(begins);
    was_open && !ending.ops.iter().any(finishes) && !is_open(&apply(before, ending))
}

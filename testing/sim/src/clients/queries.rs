//! A few scans over sliding and random windows, with caches, summaries and partial answers on and off.

use super::{
    TABLE,
    comparisons::Comparison,
    dashboards::Panel,
    events::{HAUNT_LENGTH, HAUNTS, Row},
    joins::Join,
    samples::{Sample, any_sample, choice_for},
};
use crate::{
    check::{Answered, Asked},
    cluster::Cluster,
    world::{World, ms},
};
use arrow_array::{Array, RecordBatch, cast::AsArray, types::*};
use baton_broker::{Answer, Broker, Lease, QueryOptions};
use baton_catalog::{Catalog, Op, QueryOp, QueryOwner};
use baton_types::{
    Column, ColumnType, Grain, Interval, Intervals, Millis, QueryError, QueryId, Snapshot, TIME, TableScan, Value,
    sample::Sampling,
    scan::{Aggregate, Expr, Filter, Function, Order, Output, Scan, Top},
    time::{DAY, HOUR, MINUTE, SECOND},
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tokio::{sync::mpsc, time::sleep};

/// Sorted. The first cell of each is the origin.
pub type Lines = Vec<Vec<Option<i64>>>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shape {
    Totals,
    ByKey,
    /// The groups of `ByKey` with the largest sums.
    Top,
    /// Of one key, in buckets of this length.
    Series(Millis),
    /// The sum of the column that is added later.
    Extra,
    EveryRow,
    /// For each origin its rows and its distinct values.
    Distinct,
    /// For each origin how many of its values have one row, and their sum: a group-by of a group-by.
    Singles,
    Panel(Panel),
    Join(Join),
    Comparison(Comparison),
}

/// One query in so many is also asked as a long query. That waits for up to twice the longest grace period before it reads.
const LONG_QUERY_EVERY: u64 = 24;
const LONG_QUERY_MAX_WAIT_MS: u64 = 12_000;
/// One query in so many is asked a second time, with a limit on its lag.
const LIMITED_LAG_EVERY: u64 = 7;
pub const SERIES_KEY: i64 = 1;
const TOP: usize = 2;
/// Of `ByKey`.
const SUM_COLUMN: usize = 3;

pub fn column(name: &str) -> Expr {
    let kind = match name {
        TIME => ColumnType::Timestamp,
        "key" => ColumnType::String,
        _ => ColumnType::Long,
    };
    Expr::Column(Column { name: name.into(), kind })
}

pub fn key_is(key: i64) -> Filter {
    Filter::In(column("key"), vec![Value::String(key.to_string())])
}

pub fn unfiltered(functions: [Function; 2]) -> Vec<Aggregate> {
    functions.map(|function| Aggregate { function, filter: Filter::TRUE }).into()
}

impl Shape {
    fn intervals(self, window: Interval) -> Intervals {
        if let Self::Comparison(comparison) = self { comparison.intervals(window) } else { window.into() }
    }

    fn stages(self) -> Vec<Arc<Scan>> {
        if self != Self::Singles {
            return Vec::new();
        }
        let filter = Filter::In(column("c2"), vec![Value::Long(1)]);
        let aggregates = unfiltered([Function::Rows, Function::Sum(column("c3"))]);
        let output = Output::Groups { keys: vec![column("c0")], aggregates };
        vec![Arc::new(Scan::new(filter, output))]
    }

    pub fn table_scan(self, scan: Scan, window: Interval) -> TableScan {
        TableScan {
            table: TABLE.into(),
            intervals: self.intervals(window),
            scan: Arc::new(scan),
            stages: self.stages(),
            planned: None,
        }
    }

    pub fn scan(self) -> Scan {
        let groups = |key: Option<Expr>, summed| Output::Groups {
            keys: [column("origin")].into_iter().chain(key).collect(),
            aggregates: unfiltered([Function::Rows, Function::Sum(column(summed))]),
        };
        let (filter, output) = match self {
            Self::Totals => (Filter::TRUE, groups(None, "value")),
            Self::ByKey | Self::Top => (Filter::TRUE, groups(Some(column("key")), "value")),
            Self::Series(step) => (key_is(SERIES_KEY), groups(Some(Expr::TimeFloor(Grain::every(step))), "value")),
            Self::Extra => (Filter::TRUE, groups(None, "extra")),
            Self::Distinct => {
                let aggregates =
                    unfiltered([Function::Rows, Function::CountDistinct(column("value"), Default::default())]);
                (Filter::TRUE, Output::Groups { keys: vec![column("origin")], aggregates })
            }
            Self::Singles => (Filter::TRUE, groups(Some(column("value")), "value")),
            Self::EveryRow => (Filter::TRUE, Output::Rows(["origin", TIME, "value"].map(column).into())),
            Self::Panel(panel) => return panel.scan(),
            Self::Join(join) => return join.dimension(),
            Self::Comparison(comparison) => return comparison.scan(),
        };
        let order = vec![Order { column: SUM_COLUMN, descending: true, nulls_first: false }];
        Scan { top: (self == Self::Top).then_some(Top { order, limit: Some(TOP as u64) }), ..Scan::new(filter, output) }
    }

    /// Whether the summary by key and origin, which closed days keep by the hour, can answer it.
    pub fn outlives_raw_rows(self) -> bool {
        match self {
            Self::Panel(panel) => panel.outlives_raw_rows(),
            _ => {
                matches!(self, Self::Totals | Self::ByKey | Self::Top | Self::Series(DAY) | Self::Join(Join::LookUpKey))
            }
        }
    }

    /// The right answer, worked out row by row.
    pub fn expected(self, rows: impl Iterator<Item = Row>) -> Lines {
        match self {
            Self::Panel(panel) => return panel.expected(rows.collect()),
            Self::Join(join) => return join.expected(rows.collect()),
            Self::Comparison(comparison) => return comparison.expected(rows.collect()),
            _ => {}
        }
        let (mut groups, mut lines) = (BTreeMap::<_, (i64, Option<i64>)>::new(), Lines::new());
        for row in rows {
            let (key, summed) = match self {
                Self::Totals => (None, Some(row.value)),
                Self::ByKey | Self::Top => (Some(row.key), Some(row.value)),
                Self::Series(_) if row.key != SERIES_KEY => continue,
                Self::Series(step) => (Some(row.time - row.time.rem_euclid(step)), Some(row.value)),
                Self::Extra => (None, row.extra),
                Self::Distinct | Self::Singles => (Some(row.value), Some(row.value)),
                Self::Panel(_) | Self::Join(_) | Self::Comparison(_) => unreachable!("it has its own"),
                Self::EveryRow => {
                    lines.push([row.origin, row.time, row.value].map(Some).into());
                    continue;
                }
            };
            let (count, sum) = groups.entry((row.origin, key)).or_default();
            (*count, *sum) = (*count + 1, summed.map(|summed| summed + sum.unwrap_or(0)).or(*sum));
        }
        if matches!(self, Self::Distinct | Self::Singles) {
            for ((origin, _), (rows, sum)) in std::mem::take(&mut groups) {
                let (count, amount) = match self {
                    Self::Distinct => (rows, 1),
                    _ if rows == 1 => (1, sum.expect("values are never null")),
                    _ => continue,
                };
                let total = groups.entry((origin, None)).or_default();
                *total = (total.0 + count, Some(total.1.unwrap_or(0) + amount));
            }
        }
        let line =
            |((origin, key), (count, sum))| [origin].into_iter().chain(key).chain([count]).map(Some).chain([sum]);
        lines.extend(groups.into_iter().map(|group| line(group).collect()));
        if self == Self::Top {
            lines.sort_by_key(|line| std::cmp::Reverse(line[SUM_COLUMN]));
            lines.truncate(TOP);
        }
        lines.sort();
        lines
    }
}

pub fn lines(batch: &RecordBatch) -> Lines {
    let cell = |column: &dyn Array, row: usize| match (
        column.as_string_opt::<i32>(),
        column.as_primitive_opt::<Int64Type>(),
    ) {
        _ if column.is_null(row) => None,
        (Some(strings), _) => strings.value(row).parse().ok(),
        (_, Some(longs)) => Some(longs.value(row)),
        _ => Some(column.as_primitive::<TimestampMillisecondType>().value(row)),
    };
    let line = |row| batch.columns().iter().map(|column| cell(column, row)).collect();
    let mut lines: Lines = (0..batch.num_rows()).map(line).collect();
    lines.sort();
    lines
}

#[derive(Clone, Copy)]
pub enum Window {
    Fixed(Interval),
    /// From `length` ago, rounded down to `step`, until now.
    Sliding {
        length: Millis,
        step: Millis,
    },
}

impl Window {
    pub fn draw(world: &World) -> Self {
        let (dice, now) = (&world.dice, world.now());
        let instant = || match dice.chance(0.6) {
            true => now - dice.below(now.abs_diff(world.origin) + 1) as Millis,
            false => world.origin + dice.one_of(HAUNTS) + dice.below(HAUNT_LENGTH as u64) as Millis,
        };
        let (length, step) = dice.one_of([(10 * SECOND, 1), (5 * MINUTE, SECOND), (4 * HOUR, MINUTE), (60 * DAY, 1)]);
        let (one, other) = (instant(), instant());
        match dice.below(10) {
            0..3 => Self::Fixed(Interval::ALL),
            3..8 => Self::Sliding { length, step },
            _ => Self::Fixed(Interval::new(one.min(other), one.max(other) + 1)),
        }
    }

    pub fn at(self, now: Millis) -> Interval {
        match self {
            Self::Fixed(interval) => interval,
            Self::Sliding { length, step } => Interval::new((now - length) / step * step, now),
        }
    }
}

/// Open loop: it does not wait for answers. Runs until it is dropped.
pub async fn keep_asking(cluster: &Arc<Cluster>) {
    let (world, dice) = (&cluster.world, &cluster.world.dice);
    loop {
        let mut shapes = vec![Shape::Totals, Shape::ByKey, Shape::Top, Shape::Series(dice.one_of([MINUTE, DAY]))];
        shapes.push(dice.one_of([Shape::Distinct, Shape::Singles]));
        shapes.extend(cluster.table().spec.column("extra").map(|_| Shape::Extra));
        let (shape, window) =
            (if dice.chance(0.04) { Shape::EveryRow } else { *dice.pick(&shapes) }, Window::draw(world));
        let (cache, summaries) = (dice.chance(0.5), dice.chance(0.7));
        let physical = cluster.table().physical.clone();
        let is_sampled = cluster.scenario.samples && dice.chance(0.7);
        let sample = is_sampled.then(|| any_sample(dice, &physical.spec, &physical.ladder));
        // As a dashboard does, which is what uses the cache.
        for _ in 0..if cache { dice.spread(1, 10) } else { 1 } {
            sleep(dice.duration(4, 1_500)).await;
            let (timeout, allow_partial) = (ms(dice.one_of([2_000, 10_000])), dice.chance(0.5));
            let options =
                QueryOptions { timeout, allow_partial, cache, summaries, ..QueryOptions::new(QueryId(dice.word())) };
            world.start(ask(cluster.clone(), shape, sample.clone(), window.at(world.now()), options));
            if options.id.0.is_multiple_of(LIMITED_LAG_EVERY) {
                let (id, max_lag) = (QueryId(options.id.0 / 2), Some(ms(dice.one_of([0, 1_000, 4_000, 25_000]))));
                let options = QueryOptions { id, max_lag, ..options };
                world.start(ask(cluster.clone(), shape, sample.clone(), window.at(world.now()), options));
            }
            if cluster.scenario.outages.is_some() && dice.chance(0.3) {
                let max_lag = dice.chance(0.2).then(|| ms(dice.one_of([0, 4_000])));
                let options = QueryOptions { id: QueryId(dice.word()), allow_stale: true, max_lag, ..options };
                world.start(ask(cluster.clone(), shape, sample.clone(), window.at(world.now()), options));
            }
            if options.id.0.is_multiple_of(LONG_QUERY_EVERY) {
                let (id, timeout) = (QueryId(!options.id.0), timeout + ms(LONG_QUERY_MAX_WAIT_MS));
                let options = QueryOptions { id, timeout, is_long: true, allow_partial: false, ..options };
                let shape = if id.0 % 5 == 0 { Shape::EveryRow } else { shape };
                world.start(ask(cluster.clone(), shape, sample.clone(), window.at(world.now()), options));
            }
        }
    }
}

/// How long a query waits on purpose before it reads.
fn idle_time(options: QueryOptions) -> std::time::Duration {
    ms(if options.is_long { options.id.0 % LONG_QUERY_MAX_WAIT_MS } else { 0 })
}

/// A line among those that say how a query was read. It had begun on another version, such as a guess that the pin did not confirm.
pub const BEGUN_AGAIN: &str = "begun again";

/// The rows, the sample that they are from, and how they were read.
type Read = (Lines, Option<Sampling>, Vec<String>);

async fn read(
    snapshot: Arc<dyn Snapshot>,
    mut scan: TableScan,
    (sample, join): (Option<Sample>, Option<Join>),
    options: QueryOptions,
) -> Result<Read, QueryError> {
    if options.is_long {
        sleep(idle_time(options)).await;
    }
    if let Some(join) = join {
        return join.run(&*snapshot, scan).await.map(|(lines, explained)| (lines, None, explained));
    }
    let sampling = match sample {
        None => None,
        Some(Sample::Given(sampling)) => Some(sampling),
        Some(Sample::Chosen { need, row_budget }) => snapshot.sampling(&scan, &need, row_budget).await?,
    };
    if let Some(sampling) = &sampling {
        let filter = &mut Arc::make_mut(&mut scan.scan).filter;
        *filter = Filter::All(vec![filter.clone(), sampling.filter()]);
    }
    if !(options.is_long && scan.is_plain_rows()) {
        return Ok((lines(&snapshot.scan(&scan).await?), sampling, snapshot.explain(&scan)));
    }
    let ((to, mut arriving), mut all) = (mpsc::channel(1), Lines::new());
    let collect = async {
        while let Some(share) = arriving.recv().await {
            all.extend(lines(&share));
        }
    };
    tokio::join!(biased; snapshot.scan_in_shares(&scan, to), collect).0?;
    all.sort();
    Ok((all, sampling, snapshot.explain(&scan)))
}

/// As the API does, it takes a lease for a long query, and gives that back at the end.
pub async fn run(
    broker: Arc<Broker>,
    scan: TableScan,
    (sample, join): (Option<Sample>, Option<Join>),
    options: QueryOptions,
) -> Result<Answer<Read>, QueryError> {
    let query = |snapshot| read(snapshot, scan.clone(), (sample.clone(), join), options);
    if !options.is_long {
        let versions = Mutex::new(BTreeSet::new());
        let noting = |snapshot, catalog: Arc<Catalog>| {
            versions.lock().insert(catalog.version);
            query(snapshot)
        };
        let mut answer = broker.query_with_catalog(options, None, |_| None, noting).await?;
        answer.value.2.extend((versions.into_inner().len() > 1).then(|| BEGUN_AGAIN.into()));
        return Ok(answer);
    }
    let catalog = broker.head().await?;
    let begin = Op::Query(options.id, QueryOp::Begin { owner: QueryOwner::default(), pinned: catalog.version });
    broker.propose(begin).await.map_err(|error| QueryError::Unavailable(error.to_string()))?;
    let lease = Lease::new(tokio::time::Instant::now(), options.id, catalog, true);
    let answer = broker.query_with_catalog(options, Some(&lease), |_| None, |snapshot, _| query(snapshot)).await;
    _ = broker.propose(Op::Query(options.id, QueryOp::Forget)).await;
    answer
}

pub async fn ask(cluster: Arc<Cluster>, shape: Shape, sample: Option<Sample>, window: Interval, options: QueryOptions) {
    let world = &cluster.world;
    let has_no_sequence =
        || cluster.with_role(baton_catalog::Role::Broker).all(|it| world.is_cut(it.name, crate::outages::SEQUENCE));
    let had_no_sequence = has_no_sequence();
    let (at, answers_before) = (world.elapsed(), cluster.history.lock().queries.len());
    let mut scan = shape.scan();
    // Under a row filter there are no estimates, and rolled-up time is gone whether it had rows or not.
    if cluster.scenario.has_tenants
        && !cluster.scenario.rolls_up
        && sample.is_none()
        && scan.filter.as_restricted().is_none()
    {
        world.count("queries under a row filter");
        scan.filter = match options.summaries {
            true => Filter::restricted(scan.filter, Filter::TRUE),
            false => Filter::restricted(Filter::TRUE, scan.filter),
        };
    }
    let scan = shape.table_scan(scan, window);
    let is_restricted = scan.scan.filter.as_restricted().is_some();
    let join = if let Shape::Join(join) = shape { Some(join) } else { None };
    let in_stages = usize::from(matches!(join, Some(Join::InStages { .. })));
    let joins_before = cluster.history.lock().joins_in_stages;
    cluster.history.lock().joins_in_stages += in_stages;
    let ended = cluster.query(|broker| run(broker, scan, (sample.clone(), join), options)).await;
    cluster.history.lock().joins_in_stages -= in_stages;
    let joins_beside = cluster.history.lock().joins_in_stages.max(joins_before);
    let Some((answer, head)) = ended else { return };
    tracing::debug!(query = %options.id, ?at, ?shape, error = ?answer.as_ref().err(), "a query has ended");
    let outcome = answer.map(|answer| {
        let (lines, sampling, explained) = answer.value;
        if sampling.is_some() && matches!(sample, Some(Sample::Chosen { .. })) {
            world.count("answers from a sample that the broker chose");
        }
        if answer.stale.iter().any(|stale| stale.reason == baton_broker::StaleReason::NotCurrent) {
            world.count("answers from an old version");
        } else if had_no_sequence && has_no_sequence() {
            world.count("answers without the sequence");
        }
        match join {
            Some(Join::InStages { .. }) => world.count("answers of joins in stages"),
            Some(_) if explained.iter().any(|line| line.starts_with("cache:")) => {
                world.count("joins that used a cache")
            }
            _ => {}
        }
        if options.is_long {
            world.count("answers of long queries");
        }
        for (word, what) in [
            ("cache:", "answers that used a cache"),
            ("cache: a part", "answers that repaired a cached window"),
            ("borrowed:", "answers from another broker's cache"),
            ("overtaken:", "answers that were overtaken"),
            ("periods:", "answers that were cached by period"),
            ("read ahead: the time at the window's start", "answers whose start was read ahead"),
            ("read ahead: the time at the window's end", "answers whose end was read ahead"),
            ("summary by", "answers that used a summary"),
            ("partitioned:", "answers that were partitioned"),
            ("copy sorted by", "answers that used a second copy"),
            ("copy clustered by", "answers that used a clustered copy"),
            ("summary by (CASE", "answers that used a computed key"),
            ("sample of 1 in 8 ", "answers that used a sample of raw files"),
            ("sample of 1 in 64 ", "answers that used a sample of summaries"),
            ("cache corrected:", "cached partials from which erased rows were subtracted"),
            ("corrected:", "answers from which erased rows were subtracted"),
            ("live:", "answers that used live shards"),
            ("digest:", "answers that used a digest"),
            ("live shards given up:", "answers whose live shards had no holder"),
            ("sieve:", "answers that used a sieve"),
        ] {
            explained.iter().find(|line| line.starts_with(word)).inspect(|_| world.count(what));
        }
        if ["live:", "cache corrected:"].iter().all(|word| explained.iter().any(|line| line.starts_with(word))) {
            world.count("answers that took both live rows and a deletion");
        }
        if is_restricted {
            world.count("tenants' answers");
        }
        let table = answer.as_of.catalog.table(TABLE).expect("it was queried");
        let missing: Intervals = answer.missing.iter().map(|missing| missing.interval).collect();
        let answered_for = Intervals::from(window.intersect(table.retained())).subtract(&missing);
        for leaf in table.leaves(window).filter(|leaf| leaf.file.spans.meets(&answered_for)) {
            let has_tombstones = table.tombstones.iter().any(|tombstone| tombstone.over(leaf).is_some());
            if let Some(sample) = leaf.rolled_up_sample().and_then(|id| table.definition_of(id)) {
                let is_read = explained.iter().any(|line| line.starts_with(&sample.to_string()));
                let what = if has_tombstones { "masked sample leaves in answers" } else { "sample leaves in answers" };
                is_read.then(|| world.count(what));
                continue;
            }
            world.count(if has_tombstones { "masked leaves in answers" } else { "leaves in answers" });
        }
        Answered {
            version: answer.as_of.catalog.version,
            offsets: table.tails.iter().map(|tail| tail.saved).collect(),
            missing,
            stale: answer.stale.into_iter().next().inspect(|_| world.count("stale answers")),
            sampling,
            sampling_if_complete: sample
                .as_ref()
                .and_then(|it| choice_for(table, &shape.scan(), window, it, options.summaries)),
            lines,
            explained,
        }
    });
    world.count(match &outcome {
        Ok(answered) if answered.missing.is_empty() => "complete answers",
        Ok(_) => "partial answers",
        Err(QueryError::RowsGone(_)) => "queries whose rows were gone",
        Err(QueryError::Stale(_)) => "queries refused as stale",
        Err(_) => "errors",
    });
    if let Some(current) = outcome.as_ref().ok().filter(|answered| !answered.is_of_old_version()) {
        cluster.ledger.note_witnessed(current.version);
    }
    let asked = Asked { shape, sample, window, options, at, head, answers_before, joins_beside, outcome };
    cluster.history.lock().queries.push(asked);
}

//! Joins the table to itself: by a look-up inside the scan, or in stages on the servers.
//!
//! The brokers and servers do all that they do for SQL. Only the operators are the simulation's own, in [`Operators`].

use super::{
    events::Row,
    queries::{Lines, Shape, Window, ask, column, key_is, lines, unfiltered},
};
use crate::{cluster::Cluster, world::ms};
use arrow_array::{
    ArrayRef, Int64Array,
    cast::AsArray,
    types::{ArrowPrimitiveType, Int64Type},
};
use async_trait::async_trait;
use baton_broker::QueryOptions;
use baton_scan::shuffle::{PageReader, RowBuffer};
use baton_types::{
    QueryError, QueryId, Snapshot, TableScan,
    scan::{Classified, Demand, Dimension, Expr, Filter, Function, Lookup, Output, Partners, Scan},
    shuffle::{FragmentWorkers, KeyQuestion, PartnerFilter, Share, Split, Stage, Task, TaskError, TaskIo},
};
use bytes::Bytes;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::time::sleep;

/// Each row meets the distinct origins of those rows that have its value, or its key, and whose key is not [`UNMATCHED_KEY`].
/// For each pair of origins, the answer has the count and the sum of the values.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Join {
    /// Its classes seldom change, and summaries can answer it.
    LookUpKey,
    /// Its classes change with every event.
    LookUpValue,
    /// On the value. Without `is_split_by_keys`, joined rows that are made again can fall into other partitions.
    InStages { dimension: Share, is_split_by_keys: bool },
}

const UNMATCHED_KEY: i64 = 0;
/// The fragments that [`Operators`] knows.
const JOIN: &[u8] = b"join";
const ADD_UP: &[u8] = b"add up";

type Numbers = Vec<Vec<i64>>;

impl Join {
    fn on(self) -> Expr {
        column(if self == Self::LookUpKey { "key" } else { "value" })
    }

    /// The scan of the small side.
    pub fn dimension(self) -> Scan {
        let output = Output::Groups { keys: vec![self.on(), column("origin")], aggregates: Vec::new() };
        Scan { output, ..Scan::count(Filter::Not(Box::new(key_is(UNMATCHED_KEY)))) }
    }

    pub fn expected(self, rows: Vec<Row>) -> Lines {
        let on = |row: &Row| if self == Self::LookUpKey { row.key } else { row.value };
        let matched = rows.iter().filter(|row| row.key != UNMATCHED_KEY);
        let dimension: BTreeSet<_> = matched.map(|row| (on(row), row.origin)).collect();
        let mut totals = BTreeMap::<_, (i64, i64)>::new();
        for row in &rows {
            for (_, partner) in dimension.range((on(row), i64::MIN)..=(on(row), i64::MAX)) {
                let (count, sum) = totals.entry((row.origin, *partner)).or_default();
                (*count, *sum) = (*count + 1, *sum + row.value);
            }
        }
        totals.into_iter().map(|((own, partner), (count, sum))| [own, partner, count, sum].map(Some).into()).collect()
    }

    /// Runs the join whose small side is `dimension`. Also returns how the large side was read.
    pub async fn run(self, snapshot: &dyn Snapshot, dimension: TableScan) -> Result<(Lines, Vec<String>), QueryError> {
        let (rows, facts) = match self {
            Self::InStages { dimension: share, is_split_by_keys } => {
                let split = Split::by(if is_split_by_keys { &[0, 1] } else { &[] });
                join_in_stages(snapshot, dimension, share, split).await?
            }
            _ => self.look_up(snapshot, dimension).await?,
        };
        let lines = add_up(rows).into_iter().map(|row| row.into_iter().map(Some).collect());
        Ok((lines.collect(), snapshot.explain(&facts)))
    }

    async fn look_up(self, snapshot: &dyn Snapshot, scan: TableScan) -> Result<(Numbers, TableScan), QueryError> {
        let dimension = Dimension { scan, key: 0, partners: Partners::Joined, lists_keys: false };
        let Classified::Found((classes, partners)) = snapshot.key_classes(&dimension, Demand::Always).await? else {
            // As SQL does, it groups by the keys themselves if their table is too large.
            let partners = lines(&snapshot.scan(&dimension.scan).await?);
            return group_and_join(snapshot, dimension.scan, self.on(), partners).await;
        };
        let representative = Expr::Lookup(Box::new(Lookup { table: classes.table, key: self.on() }));
        group_and_join(snapshot, dimension.scan, representative, lines(&partners)).await
    }
}

/// A scan of all rows in the dimension's time, which is under a row filter if that is.
fn facts_beside(dimension: TableScan, output: Output) -> TableScan {
    let is_restricted = dimension.scan.filter.as_restricted().is_some();
    let filter = if is_restricted { Filter::restricted(Filter::TRUE, Filter::TRUE) } else { Filter::TRUE };
    TableScan { scan: Arc::new(Scan { output, ..Scan::count(filter) }), ..dimension }
}

async fn group_and_join(
    snapshot: &dyn Snapshot,
    dimension: TableScan,
    key: Expr,
    partners: Lines,
) -> Result<(Numbers, TableScan), QueryError> {
    let aggregates = unfiltered([Function::Rows, Function::Sum(column("value"))]);
    let facts = facts_beside(dimension, Output::Groups { keys: vec![key, column("origin")], aggregates });
    let without_nulls = |lines: Lines| lines.into_iter().filter_map(|line| line.into_iter().collect()).collect();
    Ok((join(without_nulls(lines(&snapshot.scan(&facts).await?)), without_nulls(partners)), facts))
}

async fn join_in_stages(
    snapshot: &dyn Snapshot,
    dimension: TableScan,
    share: Share,
    split: Split,
) -> Result<(Numbers, TableScan), QueryError> {
    let stages = snapshot.stages().expect("the format is the newest");
    let partners = snapshot.scan_into_partitions(&dimension, Vec::new(), Split::by(&[0])).await?;
    let keys = stages.summarise(&partners, &KeyQuestion { keys: vec![0], bloom_words: 512, ranged: vec![0] }).await?;
    let filter = PartnerFilter { keys: vec![column("value")], bloom: keys.bloom };
    let scan = facts_beside(dimension, Output::Rows(["value", "origin"].map(column).into()));
    let by_value = Split::by(if share == Share::Whole { &[] } else { &[0] });
    let facts = snapshot.scan_into_partitions(&scan, vec![filter], by_value).await?;
    let run = |fragment, inputs, split| {
        let fragment = Bytes::from_static(fragment);
        stages.run(Stage { fragment, inputs, split, is_costly: true, most_bytes: u64::MAX, refusal: String::new() })
    };
    let joined = run(JOIN, vec![(facts, Share::Partitions), (partners, share)], split).await?;
    let totals = run(ADD_UP, vec![(joined, Share::Partitions)], Split::default()).await?;
    Ok((stages.fetch(&totals).await?.iter().flat_map(|page| rows_of(page, 4)).collect(), scan))
}

/// Joins `[key, origin, count, sum]` to `[key, origin]`, which gives `[origin, origin, count, sum]`.
fn join(facts: Numbers, partners: Numbers) -> Numbers {
    let mut origins = BTreeMap::<_, Vec<_>>::new();
    partners.iter().for_each(|row| origins.entry(row[0]).or_default().push(row[1]));
    let partners_of = |key| origins.get(&key).into_iter().flatten();
    facts.iter().flat_map(|row| partners_of(row[0]).map(|partner| vec![row[1], *partner, row[2], row[3]])).collect()
}

fn add_up(rows: Numbers) -> Numbers {
    let mut totals = BTreeMap::new();
    for row in rows {
        let total = totals.entry((row[0], row[1])).or_insert_with(|| vec![row[0], row[1], 0, 0]);
        (total[2], total[3]) = (total[2] + row[2], total[3] + row[3]);
    }
    totals.into_values().collect()
}

fn rows_of(page: &[u8], width: usize) -> Numbers {
    let (mut reader, mut rows) = (PageReader::new(page), Numbers::new());
    while let Some(some) = reader.next_rows().expect("a page is damaged") {
        let (count, kinds) = (some.len(), vec![Int64Type::DATA_TYPE; width]);
        let columns = some.into_arrays(&kinds).expect("a page has other columns");
        rows.extend((0..count).map(|row| columns.iter().map(|it| it.as_primitive::<Int64Type>().value(row)).collect()));
    }
    rows
}

/// Stands in for a server's worker processes.
#[derive(Debug)]
pub struct Operators;

#[async_trait]
impl FragmentWorkers for Operators {
    async fn run(&self, task: &Task, io: &mut dyn TaskIo) -> Result<Duration, TaskError> {
        let mut inputs = Vec::new();
        for input in 0..task.input_rows.len() {
            let mut rows = Numbers::new();
            while let Some(page) = io.read(input, input as u64).await? {
                rows.extend(rows_of(&page, if task.fragment == JOIN { 2 } else { 4 }));
            }
            inputs.push(rows);
        }
        tracing::debug!(?task.input_rows, task.memory_bytes, "a task has read its rows");
        let made = match (inputs.remove(0), inputs.pop()) {
            (facts, Some(partners)) => join(facts.iter().map(|it| vec![it[0], it[1], 1, it[0]]).collect(), partners),
            (rows, None) => add_up(rows),
        };
        for rows in made.chunks(made.len() / 2 + 1) {
            // So that faults meet tasks that have written only some of their rows.
            sleep(ms(rows[0][3].unsigned_abs() % 200)).await;
            let column = |at: usize| Arc::new(Int64Array::from_iter_values(rows.iter().map(|it| it[at]))) as ArrayRef;
            let mut buffer = RowBuffer::default();
            buffer.append(&[0, 1, 2, 3].map(column), rows.len());
            let run = buffer.take_run(task.split).expect("the rows have the keys");
            io.write(rows.len() as u64, run.chunk_bytes, run.chunks).await?;
            if !task.spills && made.len() % 7 == 0 {
                return Err(TaskError::OutOfMemory);
            }
        }
        Ok(Duration::ZERO)
    }
}

/// Runs until it is dropped. In most seeds the analysts do not wait for answers, and so ask for more than the servers can do.
/// In the others there is no flood, which could excuse a failure.
pub async fn keep_joining(cluster: &Arc<Cluster>) {
    let waits = cluster.world.dice.chance(0.4);
    tokio::join!(biased; analyse(cluster, waits), analyse(cluster, waits));
}

async fn analyse(cluster: &Arc<Cluster>, waits: bool) {
    let (world, dice) = (&cluster.world, &cluster.world.dice);
    loop {
        let dimension = dice.one_of([Share::Partitions, Share::Whole]);
        let in_stages = Join::InStages { dimension, is_split_by_keys: dice.chance(0.5) };
        let join = dice.one_of([Join::LookUpKey, Join::LookUpValue, in_stages, in_stages]);
        let (window, cache, summaries) = (Window::draw(world), dice.chance(0.7), dice.chance(0.7));
        for _ in 0..dice.spread(1, 10) {
            sleep(dice.duration(20, 2_000)).await;
            let (timeout, allow_partial) = (ms(20_000), dice.chance(0.3));
            let options =
                QueryOptions { timeout, allow_partial, cache, summaries, ..QueryOptions::new(QueryId(dice.word())) };
            let asking = ask(cluster.clone(), Shape::Join(join), None, window.at(world.now()), options);
            if waits { _ = world.outside().run(asking).await } else { world.start(asking) }
        }
    }
}

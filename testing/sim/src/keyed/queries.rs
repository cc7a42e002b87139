//! Queries of a table with a key, and the checks of their answers.

use super::{
    Clients,
    clients::GROUPS,
    model::{Model, Row},
};
use crate::{
    check::{Violation, ensure, promises::RECOVERY},
    clients::{
        TABLE,
        queries::{Lines, run},
    },
};
use baton_broker::QueryOptions;
use baton_catalog::{Commit, Op, TableOp};
use baton_types::{
    Column, ColumnType, Interval, Intervals, Millis, QueryError, QueryId, TableScan, Value, Version,
    keyed::ALL_BUCKETS,
    scan::{Aggregate, Expr, Filter, Function, Output, Scan},
    time::SECOND,
};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::sleep;

fn long(name: &str) -> Expr {
    Expr::Column(Column { name: name.into(), kind: ColumnType::Long })
}

pub fn is_in_group(group: i64) -> Filter {
    Filter::In(long("origin"), vec![Value::Long(group)])
}

#[derive(Clone, Copy, Debug)]
enum Shape {
    EveryRow,
    /// Could be answered from the files' metadata, if every row counted.
    Count,
    TotalsByGroup,
    /// The rows of one group, by a condition or by a row filter.
    Group {
        group: i64,
        is_row_filter: bool,
    },
}

impl Shape {
    fn scan(self) -> Scan {
        let rows = |filter| Scan { output: Output::Rows(vec![long("id"), long("value")]), ..Scan::count(filter) };
        match self {
            Self::EveryRow => rows(Filter::TRUE),
            Self::Count => Scan::count(Filter::TRUE),
            Self::TotalsByGroup => {
                let aggregates = vec![Aggregate { function: Function::Sum(long("value")), filter: Filter::TRUE }];
                Scan { output: Output::Groups { keys: vec![long("origin")], aggregates }, ..Scan::count(Filter::TRUE) }
            }
            Self::Group { group, is_row_filter: true } => rows(Filter::restricted(is_in_group(group), Filter::TRUE)),
            Self::Group { group, .. } => rows(is_in_group(group)),
        }
    }

    fn expected(self, rows: &[Row]) -> Lines {
        let line = |row: &Row| vec![Some(row.key), Some(row.serial)];
        match self {
            Self::EveryRow => rows.iter().map(line).collect(),
            Self::Count => vec![vec![Some(rows.len() as i64)]],
            Self::TotalsByGroup => {
                let mut totals = BTreeMap::<i64, i64>::new();
                rows.iter().for_each(|row| *totals.entry(row.group).or_default() += row.serial);
                totals.into_iter().map(|(group, total)| vec![Some(group), Some(total)]).collect()
            }
            Self::Group { group, .. } => rows.iter().filter(|row| row.group == group).map(line).collect(),
        }
    }
}

pub struct Asked {
    shape: Shape,
    at: Duration,
    /// The oldest version that it may pin.
    head: Version,
    /// The version, the time that the answer stands for, and its sorted rows.
    outcome: Result<(Version, Intervals, Lines), QueryError>,
}

impl Clients {
    /// Runs until it is dropped.
    pub async fn keep_asking(self: &Arc<Self>) {
        let world = &self.cluster.world;
        loop {
            sleep(world.dice.duration(5, 1_000)).await;
            world.start(self.clone().ask());
        }
    }

    pub async fn ask(self: Arc<Self>) {
        let (world, dice) = (&self.cluster.world, &self.cluster.world.dice);
        let group = Shape::Group { group: dice.below(GROUPS) as i64, is_row_filter: dice.chance(0.5) };
        let shape = dice.one_of([Shape::EveryRow, Shape::Count, Shape::TotalsByGroup, Shape::TotalsByGroup, group]);
        let from = (world.now() / (20 * SECOND) - dice.below(4) as Millis) * 20 * SECOND;
        let window =
            if self.has_time && dice.chance(0.4) { Interval::new(from, from + 40 * SECOND) } else { Interval::ALL };
        let options = QueryOptions {
            cache: dice.chance(0.8),
            is_long: dice.chance(0.1),
            allow_partial: dice.chance(0.2),
            ..QueryOptions::new(QueryId(dice.word()))
        };
        let scan = TableScan {
            table: TABLE.into(),
            intervals: window.into(),
            scan: Arc::new(shape.scan()),
            stages: Vec::new(),
            planned: None,
        };
        let at = world.elapsed();
        let Some((answer, head)) = self.cluster.query(|broker| run(broker, scan, (None, None), options)).await else {
            return;
        };
        tracing::debug!(query = %options.id, ?at, ?shape, error = ?answer.as_ref().err(), "a query has ended");
        let outcome = answer.map(|answer| {
            let ((mut lines, _, explained), catalog) = (answer.value, answer.as_of.catalog);
            if explained.iter().any(|line| line.starts_with("cache:")) {
                world.count("answers that used a cache");
            }
            let retained = catalog.table(TABLE).expect("it was queried").retained();
            let missing: Intervals = answer.missing.iter().map(|missing| missing.interval).collect();
            lines.sort();
            (catalog.version, Intervals::from(window.intersect(retained)).subtract(&missing), lines)
        });
        self.asked.lock().push(Asked { shape, at, head, outcome });
    }

    pub fn check_answers(&self, model: &Model, commits: &[Commit], calm: Duration) -> Result<(), Violation> {
        let (world, scenario) = (&self.cluster.world, &self.cluster.scenario);
        for op in commits.iter().flat_map(|commit| &commit.ops) {
            if let Op::Table(_, TableOp::Fold(fold)) = op {
                world.count(if fold.buckets == ALL_BUCKETS {
                    "ops: folds of all keys"
                } else {
                    "ops: folds of some keys"
                });
            }
        }
        for Asked { shape, at, head, outcome } in &*self.asked.lock() {
            let (version, time, lines) = match outcome {
                Ok(answer) => answer,
                Err(error) => {
                    let is_excused = !scenario.gentle && *at < calm + RECOVERY;
                    ensure!(is_excused, "answers are available", "{shape:?} at {at:?}: {error}");
                    continue;
                }
            };
            world.count("answers of a table with a key");
            ensure!(version >= head, "promise 6: answers never go backwards", "{version} at {at:?}, after {head}");
            let mut rows = model.rows_at(*version);
            rows.retain(|row| time.iter().any(|interval| interval.contains(row.time)));
            let expected = shape.expected(&rows);
            let only_in =
                |one: &Lines, other: &Lines| one.iter().filter(|it| !other.contains(it)).take(5).cloned().collect();
            ensure!(
                *lines == expected,
                "a table with a key shows exactly its winners",
                "{shape:?} at {at:?}, version {version}, has and lacks {:?}",
                [only_in(lines, &expected), only_in(&expected, lines)] as [Lines; 2]
            );
        }
        Ok(())
    }
}

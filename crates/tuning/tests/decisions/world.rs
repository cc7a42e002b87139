//! A table that exists only in the catalog, whose columns are independent and evenly spread, and traffic for it.

use baton_catalog::{Catalog, Draft, Op, Table, TableOp};
use baton_tuning::{
    GroupSizes, Inputs, Magnitudes, Measurement, MeasurementRequest, Policy, Statistics, decide,
    log::{CacheUse, LoggedScan, MeasuredCost, thin, uniform},
};
use baton_types::{
    Choices, Column, ColumnType, Content, FileId, FileRef, Format, Interval, LoadId, Millis, SegmentMeta, TableId,
    TableSpec, Value,
    sample::{Method, Need, Sampling},
    scan::{Aggregate, Expr, Filter, Function, Output, Scan},
    time::{DAY, MINUTE, SECOND},
};
use serde_json::json;
use std::sync::Arc;

const TABLE: TableId = TableId(1);
const START: Millis = 20_000 * DAY;
const DAYS: Millis = 100;
const ROWS_A_DAY: u64 = 5_000_000;
const BYTES_A_ROW: u64 = 20;
const SAMPLED_ROWS: f64 = 2e6;
const ROUND: Millis = 20 * SECOND;
/// Each column, and how many values it has.
const COLUMNS: [(&str, i64); 8] = [
    ("tenant", 300),
    ("site", 400),
    ("country", 50),
    ("device", 4),
    ("stage", 3),
    ("browser", 30),
    ("person", 10_000_000),
    ("amount", 100_000),
];

fn values_of(name: &str) -> i64 {
    COLUMNS.iter().find(|(known, _)| *known == name).expect("a column").1
}

pub fn column(name: &str) -> Expr {
    Expr::Column(Column { name: name.into(), kind: ColumnType::Long })
}

pub fn equals(name: &str, value: i64) -> Filter {
    Filter::In(column(name), vec![Value::Long(value)])
}

/// A panel of a dashboard: a sum by one column, for a value of another that differs each time.
#[derive(Clone)]
pub struct Panel {
    pub picks: &'static str,
    pub groups_by: &'static str,
    pub constant: Option<Filter>,
    pub user: u64,
    pub scans_a_round: u64,
    pub cache: CacheUse,
    /// The sample that it reads, if it is estimated.
    pub estimate: Option<Need>,
}

pub fn panel(picks: &'static str, groups_by: &'static str) -> Panel {
    Panel { picks, groups_by, constant: None, user: 1, scans_a_round: 20, cache: CacheUse::Miss, estimate: None }
}

fn selectivity(filter: &Filter) -> f64 {
    let of_condition = |condition: &Filter| match condition {
        Filter::In(Expr::Column(column), values) => values.len() as f64 / values_of(&column.name) as f64,
        _ => 1.0,
    };
    filter.conjuncts().into_iter().map(of_condition).product()
}

fn measure(request: &MeasurementRequest) -> Measurement {
    match request {
        MeasurementRequest::Groups { filter, keys } => {
            let possible: f64 = keys.iter().map(|key| values_of(&key.as_column().unwrap().name) as f64).product();
            let mean = SAMPLED_ROWS * selectivity(filter) / possible;
            // The sizes of groups follow Poisson's distribution, which is narrow if their mean is large.
            let poisson = |size: u32| (1..=size).fold((-mean).exp(), |chance, n| chance * mean / f64::from(n));
            let sizes = if mean > 30.0 {
                vec![(mean, possible)]
            } else {
                (1..80).map(|size| (size.into(), possible * poisson(size))).collect()
            };
            Measurement::Groups(GroupSizes { sampled_rows: SAMPLED_ROWS, sizes })
        }
        MeasurementRequest::FrequentValues(column) => {
            let values = values_of(&column.name);
            Measurement::FrequentValues((0..values.min(256)).map(|it| (Value::Long(it), 1.0 / values as f64)).collect())
        }
        // Nine amounts in ten are zero, and the others are spread evenly over four orders of magnitude.
        MeasurementRequest::Magnitudes(_) => {
            let amount = |row: u32| row.is_multiple_of(10).then(|| 10f64.powf(1.0 + f64::from(row) / 2_500.0));
            Measurement::Magnitudes(Magnitudes::of((0..10_000).map(amount)))
        }
        MeasurementRequest::CellSize(_) => Measurement::Impossible,
        MeasurementRequest::ClusteredSize(copy) => {
            Measurement::BytesPerRow(2.0 * baton_types::DeclaredSummary::of(copy).columns.len() as f64)
        }
        MeasurementRequest::Size { columns, layout, .. } => {
            Measurement::BytesPerRow(3.0 + 2.0 * (columns.len() + layout.indexes.len()) as f64)
        }
    }
}

pub struct World {
    catalog: Catalog,
    statistics: Statistics,
    log: Vec<LoggedScan>,
    draws: u64,
    pub now: Millis,
    pub policy: Policy,
    pub format: Format,
    /// What every scan is measured to cost, if anything.
    pub cpu_us: Option<u64>,
    /// When the choices were changed.
    pub changes: Vec<Millis>,
}

impl World {
    /// `settings` go into the table file.
    pub fn new(settings: serde_json::Value) -> Self {
        Self::with_rows_a_day(ROWS_A_DAY, settings)
    }

    pub fn with_rows_a_day(rows: u64, settings: serde_json::Value) -> Self {
        let longs = COLUMNS.iter().map(|(name, _)| json!({"name": name, "type": "long"}));
        let columns: Vec<_> = longs.chain([json!({"name": "__time", "type": "timestamp"})]).collect();
        let mut spec = json!({"name": "t", "columns": columns});
        spec.as_object_mut().unwrap().extend(settings.as_object().unwrap().clone());
        let files: Vec<_> = (1..=DAYS)
            .map(|days| {
                let file = FileRef {
                    id: FileId { nonce: days as u64, ..FileId::default() },
                    bytes: rows * BYTES_A_ROW,
                    checksum: 0,
                    packed: None,
                };
                let spans = Interval::new(START - days * DAY, START - (days - 1) * DAY).into();
                let content = Content::Rows { rows, key: None, layout: Default::default() };
                SegmentMeta { file, decoded_bytes: file.bytes, spans, content, ranges: None, tenants: None }
            })
            .collect();
        let mut draft = Draft::new(&Catalog::default(), 0, 0);
        draft.add([Op::CreateTable(TableSpec::from_json(&spec.to_string()).unwrap().into())]).unwrap();
        let policy =
            Policy { bytes_share: 0.5, sample_bytes_share: 0.7, cpu_share: 0.1, settling_time: MINUTE, min_rows: 1 };
        let (statistics, log, changes) = Default::default();
        let mut world = Self {
            catalog: draft.catalog().clone(),
            statistics,
            log,
            draws: 0,
            now: START + DAY,
            policy,
            format: Format::NEWEST,
            cpu_us: None,
            changes,
        };
        let load = LoadId(1);
        world.commit(TableOp::BeginLoad { load, replace: None });
        world.commit(TableOp::Stage { load, files });
        world.commit(TableOp::FinishLoad { load, files: DAYS as u64 });
        world
    }

    fn commit(&mut self, op: TableOp) {
        let mut draft = Draft::new(&self.catalog, 0, 0);
        draft.add([Op::Table(TABLE, op)]).unwrap();
        self.catalog = draft.catalog().clone();
    }

    pub fn table(&self) -> &Table {
        &self.catalog.tables[&TABLE]
    }

    pub fn choices(&self) -> &Choices {
        &self.table().physical.choices
    }

    /// The short names of the chosen summaries and copies, sorted.
    pub fn summaries(&self) -> Vec<String> {
        let mut names: Vec<_> = self.choices().summaries.iter().map(|summary| summary.to_string()).collect();
        names.sort();
        names
    }

    fn below(&mut self, bound: i64) -> i64 {
        self.draws += 1;
        (uniform(1, self.draws) * bound as f64) as i64
    }

    fn ask(&mut self, panel: &Panel) {
        let picked = equals(panel.picks, self.below(values_of(panel.picks)));
        let sampled = panel.estimate.as_ref().map(|need| {
            let method = match need {
                Need::Rows => self.table().physical.ladder.methods(&self.table().spec).remove(0),
                Need::Values(column) => Method::Values { column: column.clone() },
            };
            Sampling { method, level: 6 }.filter()
        });
        let filter = Filter::All([picked].into_iter().chain(panel.constant.clone()).chain(sampled).collect());
        let aggregates = vec![Aggregate { function: Function::Sum(column("amount")), filter: Filter::TRUE }];
        let output = Output::Groups { keys: vec![column(panel.groups_by)], aggregates };
        let window = Interval::new(START - (1 + self.below(DAYS)) * DAY, Interval::ALL.to);
        let entry = LoggedScan {
            at: self.now - self.below(ROUND),
            table: TABLE,
            user: panel.user,
            scan: Arc::new(Scan::new(filter, output)),
            window: window.into(),
            read: if panel.cache == CacheUse::Miss { vec![window] } else { Vec::new() },
            cache: panel.cache,
            summaries: Vec::new(),
            cost: self.cpu_us.map(|cpu_us| MeasuredCost { cpu_us, ..MeasuredCost::default() }),
            count: 1.0,
        };
        self.log.push(entry);
    }

    /// Runs the tuning loop under this traffic. Whatever is chosen counts as built at once.
    pub fn run(&mut self, minutes: Millis, panels: &[Panel]) {
        for _ in 0..minutes * MINUTE / ROUND {
            self.now += ROUND;
            for panel in panels {
                (0..panel.scans_a_round).for_each(|_| self.ask(panel));
            }
            thin(&mut self.log, 400 << 10, self.now, self.draws);
            let choices = self.decide();
            if choices != *self.choices() {
                self.commit(TableOp::Tune { revision: self.table().physical.revision, choices: choices.into() });
                self.changes.push(self.now);
            }
        }
    }

    fn decide(&mut self) -> Choices {
        let (table, built_at) = (&self.catalog.tables[&TABLE], self.changes.last().copied());
        let inputs = Inputs {
            table,
            log: &self.log,
            now: self.now,
            policy: self.policy,
            format: self.format,
            cores: 16.0,
            built_at,
            is_advice: false,
        };
        loop {
            match decide(&inputs, &self.statistics) {
                Ok(choices) => return choices,
                Err(missing) => {
                    missing.into_iter().for_each(|request| self.statistics.insert(request.clone(), measure(&request)))
                }
            }
        }
    }

    pub fn log(&self) -> &[LoggedScan] {
        &self.log
    }
}

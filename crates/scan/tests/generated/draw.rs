//! Random tables and scans that favour the awkward cases.

use crate::reference::{OPERATORS, Row, double};
use arrow_array::{ArrayRef, BooleanArray, Float64Array, Int64Array, RecordBatch, StringArray};
use baton_scan::Input;
use baton_segment::{Compression, Rows, Split};
use baton_types::{
    Column, ColumnType, DRAW, Grain, HiddenRows, Interval, Level, OFFSET, Offset, Summary, TIME, TableSpec, Value,
    datasketch::{SketchKind, SketchResult, Sketching},
    sample::{DrawGenerator, Method, Sampling, Weight},
    scan::{Aggregate, Expr, Filter, Function, Order, Output, Precision, Scan, SetForm, Statistic, Top},
    time::{DAY, HOUR, MINUTE, Period},
};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use std::{ops::Bound, sync::Arc};

const COLUMNS: [(&str, ColumnType); 9] = [
    ("tenant", ColumnType::String),
    ("word", ColumnType::String),
    ("name", ColumnType::String),
    ("small", ColumnType::Long),
    ("large", ColumnType::Long),
    ("price", ColumnType::Double),
    ("ratio", ColumnType::Double),
    ("flag", ColumnType::Boolean),
    (TIME, ColumnType::Timestamp),
];
const WORDS: [&str; 12] =
    ["", "a", "A", "ab", "a%", "a_b", "É", "éa", "日本語", "🦀", "long enough 1", "long enough 2"];
const PATTERNS: [&str; 12] = ["", "%", "a%", "_", "%a", "a\\%", "%\\_%", "é%", "_本%", "n1%5", "%%1_", "ab"];
/// Two days before the clocks change in Berlin, and four before a month ends.
const START: i64 = 1_805_932_800_000;

const OF_VALUES: [Statistic; 4] = [
    Statistic::SampleVariance,
    Statistic::PopulationVariance,
    Statistic::SampleDeviation,
    Statistic::PopulationDeviation,
];
const OF_PAIRS: [Statistic; 3] = [Statistic::SampleVariance, Statistic::PopulationVariance, Statistic::Correlation];

fn time_column() -> Expr {
    Expr::Column(Column { name: TIME.into(), kind: ColumnType::Timestamp })
}

pub fn segment(spec: &TableSpec, rows: &[Row], compression: Compression, split: &Split) -> Input {
    let columns = COLUMNS.into_iter().chain([OFFSET, DRAW].map(|name| (name, ColumnType::Long)));
    let mut writer = Rows::with_offsets(spec);
    writer.set_compression(compression);
    writer.push_batch(&RecordBatch::try_from_iter(columns.map(|it| (it.0, array(rows, it)))).unwrap()).unwrap();
    Input::whole(writer.write(split).unwrap().remove(0), 0)
}

pub struct Draw {
    rng: SmallRng,
    span: i64,
    /// The columns that expressions may read.
    pub columns: Vec<Column>,
    /// Whether sets and chunks have only the forms that are used beside nodes of the last release.
    pub has_released_forms: bool,
}

impl Draw {
    pub fn new(seed: u64) -> Self {
        let columns = COLUMNS.map(|(name, kind)| Column { name: name.into(), kind }).into();
        let span = [HOUR, 9 * DAY, 400 * DAY][seed as usize % 3];
        Self { rng: SmallRng::seed_from_u64(seed), span, columns, has_released_forms: false }
    }

    pub fn count_distinct(&self, value: Expr) -> Function {
        match self.has_released_forms {
            true => Function::CountDistinct(value, SetForm::Pairs),
            false => Function::count_distinct(value),
        }
    }

    pub fn below(&mut self, end: usize) -> usize {
        self.rng.random_range(0..end)
    }

    pub fn pick<T: Clone>(&mut self, from: &[T]) -> T {
        from[self.below(from.len())].clone()
    }

    pub fn several<T>(&mut self, most: usize, mut one: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.below(most + 1)).map(|_| one(self)).collect()
    }

    fn time(&mut self) -> i64 {
        let time = START + self.rng.random_range(0..self.span);
        self.pick(&[time, time, time / HOUR * HOUR, time / HOUR * HOUR - 1])
    }

    fn value(&mut self, column: &str) -> Value {
        let skewed = (self.below(40) * self.below(40) / 40) as i64;
        match column {
            "tenant" => Value::String(format!("t{skewed}")),
            "word" => Value::String(self.pick(&WORDS).into()),
            "name" => Value::String(format!("n{}", self.below(3_000))),
            "small" => Value::Long(skewed - 3),
            "large" if self.below(50) == 0 => Value::Long(self.pick(&[i64::MIN, i64::MAX, i64::MIN + 1, -1])),
            "large" => Value::Long(if self.below(4) == 0 { self.below(1 << 40) as i64 } else { 0 }),
            "price" => double(self.below(2_000) as f64 / 100.0 - 5.0),
            "ratio" if self.below(300) == 0 => double(self.pick(&[f64::NAN, f64::INFINITY, f64::NEG_INFINITY, 1e30])),
            "ratio" => double((skewed - 2) as f64 / 3.0),
            "flag" => Value::Boolean(skewed % 2 == 0),
            _ => Value::Long(self.time()),
        }
    }

    pub fn table(&mut self) -> TableSpec {
        let mut spec = TableSpec::from_json(r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}]}"#);
        let sort_by = self.pick(&[&[][..], &["tenant"], &["small", "word"]]).iter().map(|&it| it.into()).collect();
        let indexes = self.pick(&[&[][..], &["name", "tenant", "small"]]).iter().map(|&it| it.into()).collect();
        spec = spec.map(|spec| TableSpec { columns: self.columns.clone().into(), sort_by, indexes, ..spec });
        spec.unwrap()
    }

    /// A file in which each column has no nulls, some, or only nulls.
    pub fn file(&mut self, spec: &TableSpec, most: usize) -> (Input, Vec<Row>) {
        let nulls = COLUMNS.map(|(name, _)| if name == TIME { 0 } else { self.pick(&[0, 0, 0, 1, 30, 99, 100]) });
        let mut rows = vec![Row::new(); 1 + self.below(most)];
        for (row, offset) in rows.iter_mut().zip(0..) {
            for ((name, _), nulls) in COLUMNS.into_iter().zip(nulls) {
                row.insert(name, if self.below(100) < nulls { Value::Null } else { self.value(name) });
            }
            row.insert(OFFSET, Value::Long(offset));
            row.insert(DRAW, Value::Long(DrawGenerator::of_seed(most as u64).draw(offset as u64)));
        }
        (segment(spec, &rows, Compression::Light, &Split::default()), rows)
    }

    fn interval(&mut self) -> Interval {
        let (a, b) = (self.time(), self.time());
        Interval::new(a.min(b), a.max(b) + self.below(2) as i64)
    }

    pub fn part_of(&mut self, whole: &Input) -> Input {
        let mut input = whole.clone();
        let rows = whole.segment.sections()[0].rows();
        let offset = |draw: &mut Self| Offset(draw.below(rows + 2) as u64);
        if self.below(2) == 0 {
            input.intervals = self.several(3, Self::interval).into_iter().collect();
        }
        input.offsets = (self.below(4) == 0).then(|| Offset(offset(self).0 / 2)..offset(self));
        input.hidden = self.several(2, |draw| HiddenRows {
            blank: Vec::new(),
            interval: draw.interval(),
            below: (draw.below(2) == 0).then(|| offset(draw)),
            filter: if draw.below(3) == 0 { Filter::TRUE } else { draw.filter(0) }.into(),
        });
        input
    }

    pub fn sampling(&mut self) -> Sampling {
        let column = |name| self.columns.iter().find(|it| it.name == name).unwrap().clone();
        let (hashable, numbers) =
            (["name", "small", "large"].map(column), ["small", "large", "price", "ratio"].map(column));
        let weight = |draw: &mut Self| Weight { column: draw.pick(&numbers), scale_log2: draw.pick(&[-2, 0, 3, 36]) };
        let method = match self.below(3) {
            0 => Method::Values { column: self.pick(&hashable) },
            _ => Method::Rows { weights: self.several(3, weight) },
        };
        Sampling { method, level: self.pick(&[3, 3, 6]) }
    }

    pub fn winners_by(&mut self, column: usize) -> Top {
        let order = Order { column, descending: self.below(8) > 0, nulls_first: self.below(2) == 0 };
        Top { order: vec![order], limit: self.pick(&[None, Some(0), Some(1), Some(1), Some(2), Some(4)]) }
    }

    fn grain(&mut self) -> Grain {
        let fixed = |length, origin| Period::Fixed { length, origin };
        let periods =
            [fixed(7, 3), fixed(MINUTE, 0), fixed(HOUR, 0), fixed(DAY, 0), fixed(7 * DAY, 4 * DAY), Period::Months(1)];
        let zone = baton_types::Zone::named(self.pick(&["", "", "Europe/Berlin", "Asia/Kathmandu"]));
        Grain { period: self.pick(&periods), zone }
    }

    /// With the name of a column whose values suit it.
    pub fn expr(&mut self, kinds: &[ColumnType], depth: usize) -> (Expr, String) {
        let suitable: Vec<_> = self.columns.iter().filter(|it| kinds.is_empty() || kinds.contains(&it.kind)).collect();
        if suitable.is_empty() {
            let (name, kind) = *COLUMNS.iter().find(|it| kinds.is_empty() || it.1 == kinds[0]).unwrap();
            return (Expr::Literal(self.value(name), kind), name.into());
        }
        let column = suitable[self.rng.random_range(0..suitable.len())].clone();
        let (kind, name) = (column.kind, column.name.clone());
        let inner = |draw: &mut Self, kind| Box::new(draw.expr(&[kind], depth - 1).0);
        let expr = match if depth == 0 { 99 } else { self.below(16) } {
            0 => Expr::Literal(if self.below(4) == 0 { Value::Null } else { self.value(&name) }, kind),
            1 => Expr::Case(self.several(2, |it| (it.filter(depth - 1), *inner(it, kind))), inner(self, kind)),
            2 | 3 if kind.is_number() => Expr::Arithmetic(inner(self, kind), self.pick(&OPERATORS), inner(self, kind)),
            4 | 5 if kind == ColumnType::Double => Expr::ToDouble(inner(self, ColumnType::Long)),
            6..=8 if kinds.is_empty() || kind == ColumnType::Timestamp => {
                return (Expr::TimeFloor(self.grain()), TIME.into());
            }
            _ => Expr::Column(column),
        };
        (expr, name)
    }

    pub fn filter(&mut self, depth: usize) -> Filter {
        let (expr, like) = self.expr(&[], depth);
        let bound = |draw: &mut Self| match (draw.below(3), draw.value(&like)) {
            (0, _) => Bound::Unbounded,
            (1, value) => Bound::Included(value),
            (_, value) => Bound::Excluded(value),
        };
        match self.below(if depth == 0 { 9 } else { 15 }) {
            0 => Filter::IsNull(expr),
            1..=3 => {
                let mut values: Vec<_> = (0..self.pick(&[1, 1, 2, 5, 300])).map(|_| self.value(&like)).collect();
                values.sort();
                values.dedup();
                Filter::In(expr, values)
            }
            4 | 5 => Filter::Range(expr, bound(self), bound(self)),
            6 => {
                let value = self.expr(&[ColumnType::String], depth).0;
                Filter::Like { value, pattern: self.pick(&PATTERNS).into(), ignore_case: self.below(2) == 0 }
            }
            7 => Filter::Equal(self.expr(&[expr.kind()], depth).0, expr),
            8 => Filter::Less(self.expr(&[expr.kind()], depth).0, expr),
            9 | 10 => Filter::All(self.several(3, |it| it.filter(depth - 1))),
            11 | 12 => Filter::Any(self.several(3, |it| it.filter(depth - 1))),
            _ => Filter::Not(Box::new(self.filter(depth - 1))),
        }
    }

    /// Of expressions, or of one of `measured` as it is.
    fn function(&mut self, measured: &[Column]) -> Function {
        let (mut any, mut number) = (self.expr(&[], 2).0, self.expr(&[ColumnType::Long, ColumnType::Double], 2).0);
        if !measured.is_empty() && self.below(4) > 0 {
            any = Expr::Column(self.pick(measured));
            number = match any.kind() {
                ColumnType::Long if self.below(3) == 0 => Expr::ToDouble(Box::new(any.clone())),
                ColumnType::Long | ColumnType::Double => any.clone(),
                _ => number,
            };
        }
        match self.below(13) {
            0 => Function::Rows,
            1 => Function::Count(any),
            2 => Function::Sum(number),
            3 => Function::Avg(number),
            4 => Function::Min(any),
            5 => Function::Max(any),
            6 => {
                let form = self.pick(&[SetForm::Pairs, SetForm::Bitmaps, SetForm::Bitmaps]);
                Function::CountDistinct(any, if self.has_released_forms { SetForm::Pairs } else { form })
            }
            7 => Function::ApproxDistinct(any),
            8 => Function::Moments(number, self.pick(&OF_VALUES)),
            9 => Function::Comoments(
                Box::new([number, self.expr(&[ColumnType::Long, ColumnType::Double], 1).0]),
                self.pick(&OF_PAIRS),
            ),
            10 | 11 => {
                // A summary may have the value as a key, and the extremes of the time.
                let time = Some(any).filter(|it| it.kind() != ColumnType::String).unwrap_or_else(time_column);
                self.picking(|it| [it.expr(&[], 1).0, time])
            }
            _ => match self.pick(&[0, 250_000, 500_000, 990_000, 1_000_000]) {
                250_000 => Function::ApproxQuantile(number, 250_000, Precision::Coarse),
                fraction => Function::ApproxQuantile(number, fraction, Precision::Fine),
            },
        }
    }

    fn picking(&mut self, arguments: impl FnOnce(&mut Self) -> [Expr; 2]) -> Function {
        self.pick(&[Function::Earliest, Function::Latest])(Box::new(arguments(self)))
    }

    pub fn scan(&mut self, measured: &[Column]) -> Scan {
        let maybe = |draw: &mut Self, odds| if draw.below(odds) == 0 { draw.filter(2) } else { Filter::TRUE };
        let keys = self.several(3, |it| it.expr(&[], 2).0);
        let mut aggregates = self.several(3, |it| Aggregate { function: it.function(measured), filter: maybe(it, 3) });
        if let Some(Aggregate { function, filter }) = aggregates.last().filter(|_| self.below(3) == 0).cloned() {
            aggregates.extend(
                function.arguments().first().map(|it| Aggregate { function: Function::Max(it.clone()), filter }),
            );
        }
        let output = if self.below(5) == 0 { Output::Rows(keys) } else { Output::Groups { keys, aggregates } };
        let mut scan = Scan::new(if self.below(4) == 0 { Filter::TRUE } else { self.filter(2) }, output);
        let columns = scan.kinds().len();
        let order = |it: &mut Self| Order {
            column: it.below(columns),
            descending: it.below(2) == 0,
            nulls_first: it.below(2) == 0,
        };
        let top = Top {
            order: self.several(columns.min(2), order),
            limit: self.pick(&[None, Some(0), Some(1), Some(7), Some(100)]),
        };
        scan.top = (self.below(3) > 0).then_some(top);
        scan
    }

    /// A scan of the kind that the aggregates have shortcuts for: neighbours take the same column, mostly as it is.
    pub fn scan_of_plain_columns(&mut self) -> Scan {
        let mut aggregates = Vec::new();
        for _ in 0..1 + self.below(3) {
            let value = self.expr(&[], 0).0;
            let filter = if self.below(4) == 0 { self.filter(0) } else { Filter::TRUE };
            for _ in 0..1 + self.below(3) {
                let (value, kind) = (value.clone(), value.kind());
                let function = match self.below(9) {
                    0 => Function::Count(value),
                    1 => Function::ApproxDistinct(value),
                    2 | 3 if kind.is_number() => {
                        Function::ApproxQuantile(value, self.below(1_000_000) as u32, Precision::Fine)
                    }
                    4 if kind == ColumnType::Long => {
                        let constant = Box::new(Expr::Literal(self.value("large"), kind));
                        Function::Sum(Expr::Arithmetic(Box::new(value), self.pick(&OPERATORS[..2]), constant))
                    }
                    5 => Function::Min(value),
                    7 if kind.is_number() => Function::Moments(value, self.pick(&OF_VALUES)),
                    8 => self.picking(|_| [value, time_column()]),
                    _ => Function::Max(value),
                };
                if let (Function::ApproxDistinct(value), false) = (&function, self.has_released_forms) {
                    aggregates.extend(SketchKind::ALL.map(|kind| {
                        let how = Sketching { kind, of_sketches: false, result: SketchResult::Count };
                        Aggregate { function: Function::Sketch(value.clone(), how), filter: filter.clone() }
                    }));
                }
                aggregates.push(Aggregate { function, filter: filter.clone() });
            }
        }
        let keys = self.several(1, |it| it.expr(&[], 0).0);
        let filter = if self.below(2) == 0 { Filter::TRUE } else { self.filter(0) };
        Scan::new(filter, Output::Groups { keys, aggregates })
    }

    /// Many counts and sums, which share a few filters and operands.
    pub fn scan_of_sums(&mut self) -> Scan {
        let mut filters = self.several(3, |it| it.filter(1));
        filters.extend(filters.clone().into_iter().map(|it| Filter::Not(Box::new(it))).chain([Filter::TRUE]));
        let numbers = [0, 0, 1, 3].map(|depth| self.expr(&[ColumnType::Long, ColumnType::Double], depth).0);
        let functions: [fn(Expr) -> Function; 4] = [|_| Function::Rows, Function::Count, Function::Avg, Function::Avg];
        let aggregates = self.several(16, |it| Aggregate {
            function: it.pick(&functions)(it.pick(&numbers)),
            filter: it.pick(&filters),
        });
        let keys = self.several(2, |it| it.expr(&[], 1).0);
        Scan::new(self.pick(&filters), Output::Groups { keys, aggregates })
    }

    pub fn summary(&mut self) -> (Summary, Level) {
        let mut by = self.several(3, |it| it.pick(&["tenant", "word", "small", "flag", "ratio"]).to_owned());
        by.sort();
        by.dedup();
        let column = |name: &str| {
            let (_, kind) = COLUMNS.iter().find(|(known, _)| *known == name).unwrap();
            Expr::Column(Column { name: name.into(), kind: *kind })
        };
        let aggregates = self.several(12, |draw| {
            let (name, kind) = draw.pick(&[0, 2, 3, 4, 5, 6, 8].map(|i| COLUMNS[i]));
            let measures: [fn(Expr) -> Function; 8] = [
                Function::Count,
                Function::Min,
                Function::Max,
                Function::ApproxDistinct,
                Function::Sum,
                Function::Avg,
                |value| Function::ApproxQuantile(value, 0, Precision::Fine),
                |value| Function::Moments(value, Statistic::SampleDeviation),
            ];
            let function = draw.pick(&measures[..if kind.is_number() { 8 } else { 4 }])(column(name));
            Aggregate { function, filter: Filter::TRUE }
        });
        let keys = by.iter().map(|name| column(name)).collect();
        (Summary::groups(Filter::TRUE, keys, aggregates), self.pick(&Level::FINE_TO_COARSE))
    }

    /// A summary that answers a scan of groups. Each condition becomes part of its filter, or a key in one of two ways.
    pub fn summary_for(&mut self, scan: &Scan) -> Option<Summary> {
        let Output::Groups { keys, aggregates } = &scan.output else { return None };
        let (mut keys, mut kept, mut own_filter) = (keys.clone(), Vec::new(), Vec::new());
        for condition in scan.filter.conjuncts() {
            match self.below(3) {
                0 => own_filter.push(condition.clone()),
                1 => keys.push(Expr::condition(condition.clone())),
                _ => condition.for_each_input(&mut |input| keys.push(input.clone())),
            }
        }
        for Aggregate { function, filter } in aggregates {
            let is_set = matches!(function, Function::CountDistinct(..));
            if is_set || self.below(3) == 0 {
                keys.push(Expr::condition(filter.clone()));
                kept.push(Aggregate { function: function.clone(), filter: Filter::TRUE });
            } else {
                kept.push(Aggregate { function: function.clone(), filter: filter.clone() });
            }
            keys.extend(function.arguments().first().filter(|_| is_set).cloned());
        }
        kept.retain(|it| !matches!(it.function, Function::CountDistinct(..)));
        let distinct = keys.iter().enumerate().filter(|(i, key)| !keys[..*i].contains(key));
        Some(Summary::groups(Filter::All(own_filter), distinct.map(|(_, key)| key.clone()).collect(), kept))
    }

    /// Like `scan`, but with other conditions and aggregates, which the summary may or may not be able to serve.
    pub fn variation_of(&mut self, scan: &Scan, summary: &Summary) -> Scan {
        let (Output::Groups { keys, aggregates }, other) = (&scan.output, self.scan(&[])) else { unreachable!() };
        let own = aggregates.iter().map(|it| &it.filter).chain([&scan.filter]).flat_map(Filter::conjuncts);
        let mut conditions: Vec<_> = own.chain([&other.filter]).cloned().collect();
        conditions.extend(summary.keys().iter().cloned().map(Filter::IsNull));
        conditions.extend(conditions.clone().into_iter().map(|it| Filter::Not(Box::new(it))));
        conditions.retain(|it| !it.can_fail());
        conditions.push(Filter::TRUE);
        let mut vary = |filter: &Filter| match self.below(6) {
            0 => self.pick(&conditions),
            1 => Filter::All(vec![filter.clone(), self.pick(&conditions)]),
            2 => Filter::Any(vec![filter.clone(), self.pick(&conditions)]),
            _ => filter.clone(),
        };
        let aggregate = |it: &Aggregate| Aggregate { function: it.function.clone(), filter: vary(&it.filter) };
        let output = Output::Groups { keys: keys.clone(), aggregates: aggregates.iter().map(aggregate).collect() };
        Scan { filter: vary(&scan.filter), output, ..scan.clone() }
    }
}

fn array(rows: &[Row], (name, kind): (&str, ColumnType)) -> ArrayRef {
    macro_rules! of {
        ($array:ty, $variant:path) => {
            Arc::new(<$array>::from_iter(
                rows.iter().map(|row| if let $variant(it) = row[name].clone() { Some(it) } else { None }),
            ))
        };
    }
    match kind {
        ColumnType::String => of!(StringArray, Value::String),
        ColumnType::Long | ColumnType::Timestamp => of!(Int64Array, Value::Long),
        ColumnType::Double => of!(Float64Array, Value::Double),
        _ => of!(BooleanArray, Value::Boolean),
    }
}

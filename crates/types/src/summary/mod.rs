//! What a summary holds. A summary is derived from raw rows, so it can be dropped and built again.

mod clustering;
mod declared;

pub use clustering::Clustering;
pub use declared::DeclaredSummary;

use crate::{
    Column, ColumnType, Interval, Intervals, Layout, SpecError, SummaryId, TIME, TableSpec,
    datasketch::{SketchResult, Sketching},
    format,
    sample::Sampling,
    scan::{Aggregate, Expr, Filter, Function, Scan, Statistic},
    table::require,
    time::DAY,
    zone::LAST_NEW_RULE,
};
use serde::{Deserialize, Serialize};
use std::fmt;

/// The definition of a summary, which is also its identity.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Summary {
    /// It holds only the rows that pass this, and so answers only scans whose filter implies it.
    pub filter: Filter,
    pub shape: SummaryShape,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SummaryShape {
    /// A row for each time bucket and combination of keys, sorted by the first key, by time, and by the other keys.
    /// It always counts its rows, so `COUNT(*)` need not be among the aggregates.
    Groups { keys: Vec<Expr>, aggregates: Vec<Aggregate> },
    /// A second copy of some columns, and of `__time`, in an order of its own. It has no time buckets, so it serves any
    /// window. `columns` includes those of `sort_by` and of the filter.
    Copy { columns: Vec<Column>, sort_by: Vec<String> },
    /// All the columns of the rows that a sample keeps. The filter is that sample's, and `level` its level.
    Sample { level: u8, layout: Layout },
    /// A second copy whose blocks each have a narrow range of every column of `cluster_by`, so that a filter on any of them
    /// skips most blocks. `sort_by` orders the rows within a block. `columns` includes those of both, and of the filter.
    ///
    /// It has exact times only if `columns` includes `__time`. Otherwise it serves whole time buckets, as a summary does.
    Clustered { columns: Vec<Column>, cluster_by: Vec<String>, sort_by: Vec<String> },
}

impl Summary {
    /// A level is kept only where it has this many times fewer rows than a query would read without it.
    pub const SHRINK: u64 = 5;
    /// The limit on an encoded definition. Each section of a file carries it, and each query is compared with it.
    pub const MAX_BYTES: usize = 16 << 10;

    /// Takes aggregates as a query has them, and keeps what serves them: see [`Self::stored_form`].
    pub fn groups(filter: Filter, keys: Vec<Expr>, wanted: impl IntoIterator<Item = Aggregate>) -> Self {
        let is_row_count = |it: &Aggregate| it.function == Function::Rows && it.filter.is_true();
        let stored = |it: Aggregate| Aggregate { function: Self::stored_form(&it.function), filter: it.filter };
        let mut aggregates: Vec<_> = wanted.into_iter().map(stored).filter(|it| !is_row_count(it)).collect();
        // Below a join or grouping sets, a scan asks for the time of each picked value too.
        let time_of =
            |it: &Aggregate| Some(Aggregate { function: it.function.picking_extreme()?, filter: it.filter.clone() });
        aggregates.extend(aggregates.iter().filter_map(time_of).collect::<Vec<_>>());
        aggregates.sort_by_cached_key(format::encode);
        aggregates.dedup();
        Self { filter, shape: SummaryShape::Groups { keys, aggregates } }
    }

    /// A second copy of `columns`, to which it adds those of `sort_by` and of the filter.
    pub fn copy(filter: Filter, mut columns: Vec<Column>, sort_by: Vec<Column>) -> Self {
        filter.for_each_input(&mut |input| columns.extend(input.as_column().cloned()));
        columns.extend(sort_by.iter().cloned());
        columns.retain(|column| column.name != TIME);
        columns.sort_by(|a, b| a.name.cmp(&b.name));
        columns.dedup();
        let sort_by = sort_by.into_iter().map(|column| column.name).collect();
        Self { filter, shape: SummaryShape::Copy { columns, sort_by } }
    }

    /// A clustered copy of `columns`, to which it adds those of `cluster_by`, of `sort_by` and of the filter.
    pub fn clustered(filter: Filter, mut columns: Vec<Column>, cluster_by: Vec<Column>, sort_by: Vec<Column>) -> Self {
        filter.for_each_input(&mut |input| columns.extend(input.as_column().cloned()));
        columns.extend(cluster_by.iter().chain(&sort_by).cloned());
        columns.sort_by(|a, b| a.name.cmp(&b.name));
        columns.dedup();
        let [cluster_by, sort_by] = [cluster_by, sort_by].map(|all| all.into_iter().map(|it| it.name).collect());
        Self { filter, shape: SummaryShape::Clustered { columns, cluster_by, sort_by } }
    }

    pub fn sample(sampling: &Sampling, layout: Layout) -> Self {
        Self { filter: sampling.filter(), shape: SummaryShape::Sample { level: sampling.level, layout } }
    }

    pub fn is_sample(&self) -> bool {
        self.sample_level().is_some()
    }

    /// The level of the sample, or `None` if this is not a sample.
    pub fn sample_level(&self) -> Option<u8> {
        if let SummaryShape::Sample { level, .. } = self.shape { Some(level) } else { None }
    }

    /// The function whose state serves `function`. A sum serves averages, and one state every quantile or statistic.
    /// A definition has no say in the precision, so that a summary keeps its id from release to release.
    pub fn stored_form(function: &Function) -> Function {
        const MEDIAN_MILLIONTHS: u32 = 500_000;
        match function {
            Function::Sum(Expr::ToDouble(long)) | Function::Avg(Expr::ToDouble(long)) => {
                Function::Sum((**long).clone())
            }
            Function::Avg(value) => Function::Sum(value.clone()),
            Function::ApproxQuantile(value, ..) => {
                Function::ApproxQuantile(value.clone(), MEDIAN_MILLIONTHS, Default::default())
            }
            Function::Moments(value, _) => Function::Moments(value.clone(), Statistic::SampleVariance),
            Function::Comoments(pair, _) => Function::Comoments(pair.clone(), Statistic::SampleVariance),
            Function::Sketch(value, how) => {
                Function::Sketch(value.clone(), Sketching { result: SketchResult::Sketch, ..*how })
            }
            other => other.clone(),
        }
    }

    /// A hash of the definition. It takes about a microsecond, so the catalog keeps it beside the definition.
    pub fn id(&self) -> SummaryId {
        SummaryId(format::stable_hash(self))
    }

    /// Whether it is a second copy, sorted or clustered.
    pub fn is_copy(&self) -> bool {
        matches!(self.shape, SummaryShape::Copy { .. } | SummaryShape::Clustered { .. })
    }

    /// The columns that it is clustered by. Only a clustered copy has any.
    pub fn cluster_by(&self) -> &[String] {
        if let SummaryShape::Clustered { cluster_by, .. } = &self.shape { cluster_by } else { &[] }
    }

    /// Whether it is a clustered copy that has only the time bucket of each row.
    pub fn has_rounded_times(&self) -> bool {
        matches!(&self.shape, SummaryShape::Clustered { columns, .. } if columns.iter().all(|it| it.name != TIME))
    }

    /// How the rows of a file with these spans are clustered, if this is a clustered copy.
    pub fn clustering(&self, spans: &Intervals) -> Option<Clustering> {
        let SummaryShape::Clustered { cluster_by, .. } = &self.shape else { return None };
        let time_level = self.has_rounded_times().then(|| Clustering::time_level_for(spans));
        Some(Clustering { by: cluster_by.clone(), time_level })
    }

    /// The summary of groups as it is under `keep.grain`, where `__time` is that of its cells. `None` for any other shape.
    pub fn with_time_as_key(&self) -> Option<Self> {
        let SummaryShape::Groups { keys, aggregates } = &self.shape else { return None };
        let keys =
            keys.iter().cloned().chain([Expr::Column(Column { name: TIME.into(), kind: ColumnType::Timestamp })]);
        let shape = SummaryShape::Groups { keys: keys.collect(), aggregates: aggregates.clone() };
        Some(Self { filter: self.filter.clone(), shape })
    }

    /// The keys that it groups by. A copy or a sample has none.
    pub fn keys(&self) -> &[Expr] {
        match &self.shape {
            SummaryShape::Groups { keys, .. } => keys,
            SummaryShape::Copy { .. } | SummaryShape::Sample { .. } | SummaryShape::Clustered { .. } => &[],
        }
    }

    /// The aggregates that it keeps. A copy or a sample has none.
    pub fn aggregates(&self) -> &[Aggregate] {
        match &self.shape {
            SummaryShape::Groups { aggregates, .. } => aggregates,
            SummaryShape::Copy { .. } | SummaryShape::Sample { .. } | SummaryShape::Clustered { .. } => &[],
        }
    }

    /// The column of the table that it is sorted by first, unless that is a computed key.
    pub fn sort_column(&self) -> Option<&str> {
        match &self.shape {
            SummaryShape::Groups { keys, .. } => Some(&keys.first()?.as_column()?.name),
            SummaryShape::Copy { sort_by, .. } => sort_by.first().map(String::as_str),
            SummaryShape::Sample { layout, .. } => layout.sort_by.first().map(String::as_str),
            SummaryShape::Clustered { .. } => None,
        }
    }

    /// How many values the filter lists of what the summary is sorted by first, or of a column that it is clustered by.
    pub fn values_picked_by(&self, filter: &Filter) -> Option<usize> {
        let values = match &self.shape {
            SummaryShape::Groups { keys, .. } => filter.values_of_expr(keys.first()?),
            SummaryShape::Copy { .. } | SummaryShape::Sample { .. } => filter.values_of(self.sort_column()?),
            SummaryShape::Clustered { cluster_by, .. } => cluster_by.iter().find_map(|name| filter.values_of(name)),
        };
        values.map(<[_]>::len)
    }

    /// Whether its keys and aggregates hold a constant or a condition, which came from some query if tuning chose it.
    pub fn has_constants(&self) -> bool {
        let mut found = self.aggregates().iter().any(|it| !it.filter.is_true());
        let values = self.keys().iter().chain(self.aggregates().iter().flat_map(|it| it.function.arguments()));
        values.for_each(|value| value.walk(&mut |part| found |= matches!(part, Expr::Literal(..) | Expr::Case(..))));
        found
    }

    /// Whether the user who asks `scan` could learn what hidden rows hold, or what was asked about them, from whether it
    /// answers. That is so if it covers rows that a row filter hides, and holds any constant but those of that filter. It
    /// is no matter for a summary that the table file declares, since every reader is shown those.
    pub fn is_revealing_to(&self, scan: &Scan) -> bool {
        let Some((row_filter, _)) = scan.filter.as_restricted().filter(|_| !self.is_sample()) else { return false };
        let mut own = self.filter.conjuncts().into_iter().filter(|condition| !row_filter.implies(condition));
        if self.filter.implies(row_filter) {
            // A summary for busy keys lists values that are common among all rows.
            own.any(|condition| matches!(condition, Filter::In(value, _) if self.keys().first() == Some(value)))
        } else {
            self.has_constants() || own.next().is_some()
        }
    }

    /// The name of a key's column in the summary's files. No column of a table has a bracket in its name.
    pub fn key_name(position: usize, key: &Expr) -> String {
        key.as_column().map_or_else(|| format!("KEY({position})"), |column| column.name.clone())
    }

    /// Calls `visit` with every [`Expr::Column`] and [`Expr::TimeFloor`] that its filter, keys and aggregates read.
    pub fn for_each_input<'a>(&'a self, visit: &mut impl FnMut(&'a Expr)) {
        self.walk(&mut |part| {
            if matches!(part, Expr::Column(_) | Expr::TimeFloor(_)) {
                visit(part);
            }
        });
    }

    fn walk<'a>(&'a self, visit: &mut impl FnMut(&'a Expr)) {
        self.filter.walk(visit);
        self.keys().iter().for_each(|key| key.walk(visit));
        for Aggregate { function, filter } in self.aggregates() {
            function.arguments().iter().for_each(|value| value.walk(visit));
            filter.walk(visit);
        }
    }

    /// Whether it may need a zone's summer time after 2099, for rows whose `__time` is in `rows`.
    pub fn may_read_late_summers(&self, rows: Interval) -> bool {
        let mut found = false;
        self.walk(&mut |part| {
            if matches!(part, Expr::Call(call) if call.may_have_summer_time()) {
                found |= rows.to > LAST_NEW_RULE - DAY;
                part.for_each_input(&mut |input| found |= input.as_column().is_some_and(|it| it.name != TIME));
            }
        });
        found
    }

    /// Whether it is defined by the stored column of this name, or sorted or indexed by it.
    pub fn depends_on(&self, name: &str) -> bool {
        let mut is_read = false;
        self.for_each_input(&mut |input| is_read |= input.as_column().is_some_and(|it| it.name == name));
        is_read
            || match &self.shape {
                SummaryShape::Groups { .. } => false,
                SummaryShape::Copy { columns, .. } | SummaryShape::Clustered { columns, .. } => {
                    columns.iter().any(|it| it.name == name)
                }
                SummaryShape::Sample { layout, .. } => layout.has(name),
            }
    }

    pub fn validate(&self, table: &TableSpec) -> Result<(), SpecError> {
        let encoded = format::encode(self);
        require!(encoded.len() <= Self::MAX_BYTES, "its definition is longer than {} bytes", Self::MAX_BYTES);
        require!(format::decode::<Self>(&encoded).is_ok(), "its definition is nested too deeply");
        require!(!self.filter.can_fail(), "its condition could fail on some row; cast the operands to DOUBLE");
        let mut used = Vec::new();
        self.for_each_input(&mut |input| used.extend(input.as_column()));
        match &self.shape {
            SummaryShape::Groups { keys, aggregates } => validate_groups(keys, aggregates)?,
            SummaryShape::Copy { columns, sort_by } => {
                table.validate_dimensions("sort_by", sort_by)?;
                require!(columns.iter().all(|it| it.name != TIME), "leave out __time, which is always included");
                validate_copied(columns, sort_by.iter().chain(used.iter().map(|column| &column.name)))?;
                used.extend(columns);
            }
            SummaryShape::Clustered { columns, cluster_by, sort_by } => {
                table.validate_dimensions("cluster_by", cluster_by)?;
                table.validate_dimensions("sort_by", sort_by)?;
                let most = Clustering::MAX_COLUMNS;
                require!((1..=most).contains(&cluster_by.len()), "cluster_by: list from 1 to {most} columns");
                validate_copied(columns, cluster_by.iter().chain(sort_by).chain(used.iter().map(|it| &it.name)))?;
                used.extend(columns);
            }
            SummaryShape::Sample { .. } => return Err(SpecError("it is a sample; list it under samples".into())),
        }
        for Column { name, kind } in used {
            let is_known = table.column(name).is_some_and(|column| column.kind == *kind);
            require!(is_known, "there is no {kind} column {name:?}; add it to columns");
        }
        Ok(())
    }
}

fn validate_copied<'a>(columns: &[Column], needed: impl Iterator<Item = &'a String>) -> Result<(), SpecError> {
    require!(columns.is_sorted_by(|a, b| a.name < b.name), "its columns are out of order");
    for name in needed {
        require!(name == TIME || columns.iter().any(|it| it.name == *name), "it lacks the column {name:?}");
    }
    Ok(())
}

fn validate_groups(keys: &[Expr], aggregates: &[Aggregate]) -> Result<(), SpecError> {
    for (position, key) in keys.iter().enumerate() {
        require!(key.as_column().is_none_or(|it| it.name != TIME), "leave out __time, which is always included");
        require!(!keys[..position].contains(key), "{key} is there twice; remove one");
    }
    for (position, aggregate) in aggregates.iter().enumerate() {
        require!(!aggregates[..position].contains(aggregate), "{aggregate} is there twice; remove one");
        match &aggregate.function {
            Function::CountDistinct(..) => {
                return Err(SpecError(format!(
                    "{aggregate} cannot be kept; use APPROX_COUNT_DISTINCT, or make its argument a key"
                )));
            }
            Function::Funnel(..) => {
                return Err(SpecError("FUNNEL cannot be kept, since it needs each row's time".into()));
            }
            Function::FirstRow(..) => {
                return Err(SpecError(format!("{aggregate} cannot be kept; order it by a time or a number")));
            }
            Function::Earliest(pair) | Function::Latest(pair) => {
                require!(
                    pair[1].kind() != ColumnType::String,
                    "{aggregate} cannot be kept; order it by a time or a number"
                );
            }
            Function::Sum(_)
            | Function::Avg(_)
            | Function::ApproxQuantile(..)
            | Function::Moments(..)
            | Function::Comoments(..) => {
                let is_number = |value: &Expr| matches!(value.kind(), ColumnType::Long | ColumnType::Double);
                require!(
                    aggregate.function.arguments().iter().all(is_number),
                    "{aggregate} needs a long or double column"
                );
            }
            _ => {}
        }
        require!(Summary::stored_form(&aggregate.function) == aggregate.function, "{aggregate} is not a stored form");
    }
    Ok(())
}

/// A short name for people, such as `summary by (country)`. [`DeclaredSummary::of`] gives the whole definition.
impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.shape {
            SummaryShape::Groups { keys, .. } => {
                write!(f, "summary by ({})", keys.iter().map(Expr::to_string).collect::<Vec<_>>().join(", "))?;
            }
            SummaryShape::Copy { sort_by, .. } => write!(f, "copy sorted by ({})", sort_by.join(", "))?,
            SummaryShape::Clustered { cluster_by, .. } => write!(f, "copy clustered by ({})", cluster_by.join(", "))?,
            SummaryShape::Sample { layout, .. } => {
                let kept = Sampling::of_condition(&self.filter).map(|it| it.to_string()).unwrap_or_default();
                return write!(f, "sample of {kept}, sorted by ({})", layout.sort_by.join(", "));
            }
        }
        if self.filter.is_true() { Ok(()) } else { write!(f, " where {}", self.filter) }
    }
}

//! The part of a query that runs where the data is.
//!
//! Whoever builds a scan has resolved its types: both sides of a comparison or of arithmetic have the same type, with
//! timestamps counting as longs. A column that a file lacks reads as null.

mod claim;
mod expression;
mod fingerprint;
mod function;
mod implies;
mod lookup;
mod text;
mod zone_rules;

pub use claim::Claim;
pub use fingerprint::{Fingerprint, FingerprintedKeys};
pub use function::{Direction, Function, Funnel, Precision, RowOrder, SetForm, Statistic};
pub use lookup::{Classified, Demand, Dimension, KeyClasses, Lookup, LookupId, Partners};
pub use text::Sql;

pub use expression::{Call, Expr, Filter, MAX_DEPTH, Operator, Replace, SampleCall, SampleFunction};

use crate::{Column, ColumnType, TIME};
use arrow_schema::{Field, Schema};
use serde::{Deserialize, Serialize};

/// How a node is getting on with a query's scans.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// It has none that is ready to run. It may still wait for files, or have sent its reply.
    Idle,
    /// Its threads are at work, though perhaps for other queries first.
    Working,
    /// Its threads are stopped, or wait for a disk that does not answer.
    Stuck,
}

/// What to compute from a table's rows: a filter, and then groups or plain rows. The time to scan is given apart from
/// it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scan {
    pub filter: Filter,
    pub output: Output,
    /// Keeps only the first rows of the result, in order. Always exact.
    pub top: Option<Top>,
    /// Limits which groups are built. Only a broker sets this, on its way to a top-N.
    pub sieve: Option<Sieve>,
    /// Whether its sums of doubles and its moments are rounded only once, at the end. Their last digits otherwise depend on
    /// the order of the rows, and on which rows share a file.
    #[serde(default, with = "crate::format::Since0_4_1")]
    pub is_exact: bool,
}

/// Divides groups into `2^bits` buckets by hash. Only the groups of the `open` buckets are built. Of each other bucket,
/// only a bound is kept.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sieve {
    pub bits: u8,
    pub open: Vec<u32>,
}

impl Sieve {
    pub const MAX_BITS: u8 = 20;
}

/// Lets a node that finds very many groups send a sample instead, from which a [`Sieve`] can be chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trial {
    pub most_groups: u64,
    pub sample_rows: u64,
    pub bits: u8,
}

/// How a node keeps a scan's groups. It never changes a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grouping {
    /// The node keeps the groups in one partial, which it sends. A thread that finds over `most_groups` groups and
    /// distinct values early on gives the scan up as too large, since partitioning it is then faster.
    Whole { most_groups: u64 },
    /// The node keeps the groups in partitions for the next stage. A thread writes out about `table_groups` at a time.
    Partitioned {
        table_groups: u64,
        #[serde(with = "crate::format::Since0_4")]
        form: ChunkForm,
    },
    /// The scan gives rows, which the node keeps in partitions for the next stage.
    Split(crate::shuffle::Split),
}

/// How partitioned groups are encoded. It also decides their partitions, so all nodes of a group-by must use the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChunkForm {
    /// A group's keys are joined into one string. This is slower, and only for a cluster that has nodes of release 0.3.
    #[default]
    Joined,
    /// Each key has a column of its own.
    Columns,
    /// The same, but the last of several keys has no say in the partition.
    ColumnsButLast,
    /// As one of the two above, but a fingerprint stands for some of the keys, and counts as the last.
    Fingerprinted { keys: FingerprintedKeys, but_last: bool },
}

/// Decides, together with their cost, which scans are served first when there is more work than cores. It never changes
/// a result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Priority {
    /// A query that none of the other variants describes.
    #[default]
    New,
    /// A further pass of a new query. Refusing it would waste the earlier ones.
    Continued,
    /// One of the table's summaries answers the query, so it is a question that the table's owner expects.
    Foreseen,
    /// The query is for a window that has been answered before.
    Refresh,
    /// The query has the shape of a dashboard's panel, but is not a refresh: a first opening, or a panel that is never
    /// cached.
    Dashboard,
}

impl Priority {
    /// Whether it is served first, and may use the memory that is kept back from other reads.
    pub fn is_protected(self) -> bool {
        matches!(self, Self::Refresh | Self::Dashboard)
    }

    /// The priority of the query's next pass.
    pub fn continued(self) -> Self {
        if self == Self::New { Self::Continued } else { self }
    }
}

/// What a scan makes of the rows that pass its filter.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Output {
    /// A row for each combination of keys that occurs; without keys, exactly one row. Keys come first.
    Groups { keys: Vec<Expr>, aggregates: Vec<Aggregate> },
    /// One row of these values for each input row.
    Rows(Vec<Expr>),
}

/// A scan's `ORDER BY` and `LIMIT`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Top {
    /// The sort order. If it is empty, any rows will do.
    pub order: Vec<Order>,
    /// How many rows to keep. With `None`, the rows are only sorted.
    pub limit: Option<u64>,
}

/// One key of a sort order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Order {
    /// The position of the column in the result.
    pub column: usize,
    pub descending: bool,
    pub nulls_first: bool,
}

/// An aggregate function over the rows that pass its own filter, as in `SUM(x) FILTER (WHERE ...)`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Aggregate {
    pub function: Function,
    pub filter: Filter,
}

impl Output {
    /// Calls `visit` with every [`Expr::Column`] and [`Expr::TimeFloor`] in it.
    pub fn for_each_input<'a>(&'a self, visit: &mut impl FnMut(&'a Expr)) {
        let (values, aggregates) = match self {
            Self::Groups { keys, aggregates } => (keys, &aggregates[..]),
            Self::Rows(values) => (values, &[][..]),
        };
        values.iter().for_each(|value| value.for_each_input(visit));
        for Aggregate { function, filter } in aggregates {
            function.arguments().iter().for_each(|value| value.for_each_input(visit));
            filter.for_each_input(visit);
        }
    }
}

impl Aggregate {
    pub fn is_quantile(&self) -> bool {
        matches!(self.function, Function::ApproxQuantile(..))
    }

    /// Whether its last digits depend on the order of its rows, unless the scan [is exact](Scan::is_exact).
    pub fn rounds(&self) -> bool {
        let is_sum = matches!(self.function, Function::Sum(_) | Function::Avg(_));
        is_sum && !self.function.is_subtractable()
            || matches!(self.function, Function::Moments(..) | Function::Comoments(..))
    }
}

impl Scan {
    /// The scan whose result is all of `output`.
    pub fn new(filter: Filter, output: Output) -> Self {
        Self { filter, output, top: None, sieve: None, is_exact: false }
    }

    /// Whether the last digits of its result depend on the order of its rows.
    pub fn rounds(&self) -> bool {
        !self.is_exact
            && matches!(&self.output, Output::Groups { aggregates, .. } if aggregates.iter().any(Aggregate::rounds))
    }

    /// An order of the result that follows from its values alone, since the other columns break ties. A time leads if there
    /// is one, because most blocks can be skipped by that. `None` if all orders are alike.
    pub fn order_by_values(&self) -> Option<Order> {
        let (Output::Groups { keys: values, .. } | Output::Rows(values)) = &self.output;
        let time = values.iter().position(|it| it.as_column().is_some_and(|column| column.name == TIME));
        (!values.is_empty()).then_some(Order { column: time.unwrap_or(0), descending: false, nulls_first: false })
    }

    /// The same scan with this precision for all its quantiles.
    #[must_use]
    pub fn with_precision(mut self, precision: Precision) -> Self {
        if let Output::Groups { aggregates, .. } = &mut self.output {
            for aggregate in aggregates {
                if let Function::ApproxQuantile(.., its) = &mut aggregate.function {
                    *its = precision;
                }
            }
        }
        self
    }

    /// Counts the rows for which `filter` holds.
    pub fn count(filter: Filter) -> Self {
        let aggregates = vec![Aggregate { function: Function::Rows, filter: Filter::TRUE }];
        Self::new(filter, Output::Groups { keys: Vec::new(), aggregates })
    }

    /// Calls `visit` with every expression in it, however deep.
    pub fn walk<'a>(&'a self, visit: &mut impl FnMut(&'a Expr)) {
        self.filter.walk(visit);
        match &self.output {
            Output::Rows(values) => values.iter().for_each(|value| value.walk(visit)),
            Output::Groups { keys, aggregates } => {
                let arguments = aggregates.iter().flat_map(|it| it.function.arguments());
                keys.iter().chain(arguments).for_each(|value| value.walk(visit));
                aggregates.iter().for_each(|it| it.filter.walk(visit));
            }
        }
    }

    /// A copy with the expressions and filters directly inside it replaced. `None` if any replacement is.
    pub fn map_children(&self, expr: Replace<Expr>, filter: Replace<Filter>) -> Option<Self> {
        let output = match &self.output {
            Output::Rows(values) => Output::Rows(values.iter().map(expr).collect::<Option<_>>()?),
            Output::Groups { keys, aggregates } => {
                let keys = keys.iter().map(&mut *expr).collect::<Option<_>>()?;
                let mut aggregates = aggregates.clone();
                for aggregate in &mut aggregates {
                    aggregate.filter = filter(&aggregate.filter)?;
                    for argument in aggregate.function.arguments_mut() {
                        *argument = expr(argument)?;
                    }
                }
                Output::Groups { keys, aggregates }
            }
        };
        Some(Self { filter: filter(&self.filter)?, output, top: self.top.clone(), sieve: self.sieve.clone(), ..*self })
    }

    /// Whether it has groups, and all its aggregates are [subtractable](Function::is_subtractable).
    pub fn is_subtractable(&self) -> bool {
        let Output::Groups { aggregates, .. } = &self.output else { return false };
        aggregates.iter().all(|it| it.function.is_subtractable())
    }

    /// About how much memory the scan itself takes. A list of values can make that megabytes.
    pub fn estimated_bytes(&self) -> usize {
        crate::format::memory_bytes(self)
    }

    /// Calls `visit` with every [`Expr::Column`] and [`Expr::TimeFloor`] in it.
    pub fn for_each_input<'a>(&'a self, visit: &mut impl FnMut(&'a Expr)) {
        self.filter.for_each_input(visit);
        self.output.for_each_input(visit);
    }

    /// The types of the result's columns.
    pub fn kinds(&self) -> Vec<ColumnType> {
        match &self.output {
            Output::Groups { keys, aggregates } => {
                keys.iter().map(Expr::kind).chain(aggregates.iter().map(|it| it.function.kind())).collect()
            }
            Output::Rows(values) => values.iter().map(Expr::kind).collect(),
        }
    }

    /// The result's columns, as a later stage names them: `c0`, `c1` and so on.
    pub fn result_columns(&self) -> Vec<Column> {
        self.kinds().into_iter().enumerate().map(|(position, kind)| Self::result_column(position, kind)).collect()
    }

    pub fn result_column(position: usize, kind: ColumnType) -> Column {
        Column { name: format!("c{position}"), kind }
    }

    /// Which of [`Self::result_columns`] has this name.
    pub fn result_position(name: &str) -> Option<usize> {
        name.strip_prefix('c')?.parse().ok()
    }

    /// The Arrow schema of [`Self::result_columns`], which are all nullable.
    pub fn schema(&self) -> Schema {
        let field = |Column { name, kind }| Field::new(name, kind.arrow(), true);
        Schema::new(self.result_columns().into_iter().map(field).collect::<Vec<_>>())
    }
}

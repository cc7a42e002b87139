//! SQL over a [`Snapshot`](baton_types::Snapshot). docs/reference/sql.md is the language's reference.
//!
//! ```text
//! text ─ shape ─► plan cache ── hit ────────────────────────────────────────────────────┐
//!                    │ miss                                                             ▼
//!                    └► parse ─ rewrite ─ resolve ─ typing ─ optimizer ─ pushdown ─► plan ─ bind ─► scans ─ run ─► rows
//! ```
//!
//! Each stage is a folder:
//!
//! 1. [`parse`] makes a syntax tree of the text, and refuses what is too large or is not in the language.
//! 2. [`rewrite`] turns our dialect, which is Druid's, into a tree that DataFusion can plan.
//! 3. [`resolve`] finds the table, view or column that each name means.
//! 4. [`typing`] gives each expression its SQL type, and writes out every conversion.
//! 5. [`optimizer`] rewrites the plan, so that it reads and joins less.
//! 6. [`pushdown`] turns each table access, with as much as it can of the operators above, into the template of a scan.
//! 7. [`run`] computes the rows from the results of the scans. Most often there is nothing left to compute.
//!
//! [`plan`] takes a query through the first six, and caches the outcome. [`engine`] is the way in, and decides which steps
//! run in a worker [`process`], where they can be stopped.
//!
//! Beside the stages stand the [`functions`] that a query may call, the [`estimate`]s that read samples in place of scans,
//! and the [`definitions`] that table files and grants write in SQL.

mod definitions;
mod engine;
mod error;
mod estimate;
mod functions;
mod optimizer;
mod parse;
mod plan;
mod pushdown;
mod resolve;
mod rewrite;
mod run;
mod typing;

pub use definitions::{claims::bind_claims, formulas::MAX_FORMULA_BYTES};
pub use engine::Engine;
pub use estimate::{Accuracy, CONFIDENCE, Estimate, SampleRead};
pub use functions::{
    calendar::{parse_grain, parse_interval, parse_time, parse_zone},
    kernel::{install_functions, scan_function_names},
    time::is_field as is_time_field,
};
pub use plan::inspect::{Inspection, Variation};
pub use resolve::{pg_catalog, views::system_tables_in};
pub use run::{process, refusal::ESTIMATE_ADVICE};
pub use typing::{fine_times::FinePlaces, nested::lists::with_arrow_types, values::repeated};

use baton_types::{ColumnType, Millis, Value, Zone, ZoneRules};
use datafusion::arrow::{
    array::RecordBatch,
    compute::cast,
    datatypes::{FieldRef, Schema, SchemaRef},
    error::ArrowError,
};
use run::execute;
use serde::{Deserialize, Serialize};
use std::{borrow::Cow, sync::Arc};

/// The resources that an [`Engine`] may use.
#[derive(Clone, Debug)]
pub struct Limits {
    /// The bytes that one query may hold outside its scans, its result included.
    pub query_memory: usize,
    /// The threads for planning and for operators such as joins and windows. With 0, the caller's thread does that
    /// work.
    pub threads: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { query_memory: 512 << 20, threads: 4 }
    }
}

/// The settings of one query.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Options {
    /// The zone of times that are written without one, and of calendar functions. `None` is UTC.
    pub time_zone: Option<Zone>,
    /// Whether the query may use the plan cache.
    pub plan_cache: bool,
    // Turning this off makes a join read every row of each side, which is far slower and may be refused. It is for checking
    // that a rewrite changes no answer. See journal/joins.md.
    /// Whether [joins may be rewritten](optimizer::joins).
    pub join_rewrites: bool,
    // `true` runs even a few rows in stages, which takes some tens of milliseconds more. `false` keeps all operators on one core
    // of the broker, where they may be refused. Both are for checking that the place changes no answer. See journal/large-joins.md.
    /// Whether joins, windows and aggregates run [on the servers](run::partitioned). `None` leaves that to the sizes of the scans.
    pub partitioned: Option<bool>,
    // This saves CPU time on large scans: at a budget of 20 million rows, an analyst's query took 17.3 ms instead of
    // 22.8 on `adx`, and 26.6 instead of 156 on `shop`. It is off because answers are exact unless the client asks
    // otherwise: the median error was 0.22 to 0.44% for a total, and 1.2 to 4.1% for a group. Turn it on where bounds
    // will do, and for sampled time. See journal/measurements/estimates.md.
    /// Whether any aggregate may be estimated. Those inside `ESTIMATE(...)` always may.
    pub estimate: bool,
    /// About the most rows that a query may read if it allows an estimate. `None` leaves that to the cluster.
    pub estimate_rows: Option<u64>,
    /// The result ends after so many rows, whatever `LIMIT` the query has.
    pub row_limit: Option<usize>,
    pub dialect: Dialect,
    /// Whether the caller streams a result that is too large. [`Engine::run_unless_large`] sets this.
    pub may_stream: bool,
    /// Whether the first plan already keeps all guards. [`Engine::stream`] sets this, since it cannot take back rows to try again.
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub starts_guarded: bool,
    // This lets a materialized view of a join by a range of time compute hours, where it would compute the table. It is off because
    // it acts only on plans that are not cached, so other queries would read more or less by chance. Refreshes turn it on. See
    // journal/materialized-views.md.
    /// Whether a side of a join is read only in the time in which it can have partners.
    #[serde(with = "baton_types::format::Since0_5")]
    pub narrows_joined_times: bool,
}

/// What decides the meaning of a query's text, where that is not the same for all queries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Dialect {
    /// Whether to follow Druid where its clients and PostgreSQL's expect different things. In Druid a backslash in a `LIKE`
    /// without `ESCAPE` is itself, a cast does not heed its type's length or scale, and an interval's day has 24 hours.
    pub is_druids: bool,
    /// Whether the query stands for a summary. That groups JSON by its text, so that it can answer any function of it.
    pub is_summary: bool,
    /// Whether JSON, templates of times, decimals, intervals and patterns mean what they do in the summaries that 0.4.0 has made.
    /// The engine sets this for a query that needs rolled-up days which have no other.
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub reads_summaries_of_0_4: bool,
    /// Whether casts of rows' values to a `DECIMAL` only round, as in a summary whose condition has one. The engine sets this too.
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub has_unchecked_decimals: bool,
    /// Whether an `INSERT` stores the result. See [`typing::stored`].
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub is_inserted: bool,
    /// Whether names are resolved as in 0.4.0. Only a server sets this, to arrive at the plan of that release's broker.
    #[serde(skip)]
    pub has_names_of_0_4: bool,
    /// Where it has times whose digits below a millisecond count.
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub fine_places: FinePlaces,
    /// Whether a `SUM` of longs and `EXTRACT` give [PostgreSQL's numbers](typing::numerics). It counts from format 11 on.
    #[serde(with = "baton_types::format::Since0_5")]
    pub is_postgres: bool,
    // This lets summaries of approximate counts answer the text that Superset writes: one chart took 1.2 ms of CPU instead of
    // 564. It is off because answers are exact unless the client asks otherwise. Turn it on for dashboards that were made
    // for Druid's default. See journal/stored-sketches.md.
    /// Whether `COUNT(DISTINCT x)` means `APPROX_COUNT_DISTINCT(x)`. It counts from format 11 on.
    #[serde(with = "baton_types::format::Since0_5")]
    pub counts_approximately: bool,
    /// Whether theta sketches and HLLs are made even where distinct counts would do. The engine sets this for a query that needs
    /// rolled-up days which keep only those.
    #[serde(with = "baton_types::format::Since0_5")]
    pub combines_sketches: bool,
}

impl Dialect {
    pub const BATON: Self = Self {
        is_druids: false,
        is_summary: false,
        reads_summaries_of_0_4: false,
        has_unchecked_decimals: false,
        is_inserted: false,
        has_names_of_0_4: false,
        fine_places: FinePlaces::NONE,
        is_postgres: false,
        counts_approximately: false,
        combines_sketches: false,
    };
    pub const DRUID: Self = Self { is_druids: true, ..Self::BATON };
    pub const POSTGRES: Self = Self { is_postgres: true, ..Self::BATON };

    /// Until an upgrade is finished, a server may not know the newer dialect, and a view could not keep it.
    fn under(self, format: baton_types::Format) -> Self {
        let is_known = format >= baton_types::Format::V0_5;
        Self {
            is_postgres: self.is_postgres && is_known,
            counts_approximately: self.counts_approximately && is_known,
            ..self
        }
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            time_zone: None,
            plan_cache: true,
            join_rewrites: true,
            partitioned: None,
            estimate: false,
            estimate_rows: None,
            row_limit: None,
            dialect: Dialect::BATON,
            may_stream: false,
            starts_guarded: false,
            narrows_joined_times: false,
        }
    }
}

/// The value of a placeholder, `?` or `$1`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Parameter {
    Value(Value),
    Timestamp(Millis),
    Array(Vec<Value>),
    /// A null whose client has declared its type.
    Null(ColumnType),
    /// A number whose double would not compare with every long as its digits do. See [`Self::decimal`].
    Decimal(String),
    /// The text of a time that has a fraction of a millisecond. See [`Self::time`].
    FineTime(String),
    /// The digits of a number that came without a type. They are a string, except where they are ordered against a `JSON_VALUE`.
    Untyped(String),
    /// A time without a zone: its instant in the query's zone, and its text, which is what counts beside a local time.
    Clock(Millis, String),
    /// A [`Self::FineTime`] that is read as a `TIMESTAMPTZ '...'`, and so is never a local time.
    FineInstant(String),
}

/// A query as its client sent it.
#[derive(Clone, Serialize, Deserialize)]
struct Statement<'a> {
    sql: Cow<'a, str>,
    parameters: Cow<'a, [Parameter]>,
    options: Options,
}

impl<'a> Statement<'a> {
    /// The query's zone goes by the rules of a cluster with this format.
    fn new(sql: &'a str, parameters: &'a [Parameter], options: Options, format: baton_types::Format) -> Self {
        let time_zone = options.time_zone.and_then(Zone::unless_utc).map(|it| it.under(ZoneRules::of(format)));
        let options = Options { time_zone, dialect: options.dialect.under(format), ..options };
        Self { sql: sql.into(), parameters: parameters.into(), options }
    }

    fn borrowed(&self) -> Statement<'_> {
        Statement { sql: Cow::Borrowed(&self.sql), parameters: Cow::Borrowed(&self.parameters), options: self.options }
    }

    fn to_static(&self) -> Statement<'static> {
        Statement {
            sql: self.sql.to_string().into(),
            parameters: self.parameters.to_vec().into(),
            options: self.options,
        }
    }
}

/// A whole result. Each column has the Arrow type of a [`ColumnType`].
#[derive(Clone, Debug)]
pub struct Rows {
    pub schema: SchemaRef,
    pub batches: Vec<RecordBatch>,
    pub accuracy: Accuracy,
}

impl Rows {
    pub fn exact(schema: SchemaRef, batches: Vec<RecordBatch>) -> Self {
        Self { schema, batches, accuracy: Accuracy::Exact }
    }

    /// The same rows, with each column of numbers cast to the type, if any, that `kind` gives for its place.
    pub fn with_numbers_as(self, kind: impl Fn(usize) -> Option<ColumnType>) -> Result<Self, ArrowError> {
        let retype = |(place, field): (usize, &FieldRef)| match kind(place) {
            Some(kind) if field.data_type().is_numeric() && *field.data_type() != kind.arrow() => {
                Arc::new(kind.field(field.name()))
            }
            _ => field.clone(),
        };
        let schema = Arc::new(Schema::new(self.schema.fields().iter().enumerate().map(retype).collect::<Vec<_>>()));
        let convert = |batch: &RecordBatch| {
            let columns = batch.columns().iter().zip(schema.fields()).map(|(it, to)| cast(it, to.data_type()));
            RecordBatch::try_new(schema.clone(), columns.collect::<Result<_, _>>()?)
        };
        Ok(Self { batches: self.batches.iter().map(convert).collect::<Result<_, _>>()?, schema, ..self })
    }

    pub fn count(&self) -> usize {
        self.batches.iter().map(RecordBatch::num_rows).sum()
    }

    /// The bytes that the values take, with the confidence intervals of an estimate. Columns that share a buffer are
    /// each counted.
    pub fn bytes(&self) -> usize {
        let ends = self.accuracy.estimate().map_or(0, |estimate| estimate.ends.len());
        self.batches.iter().map(execute::bytes).sum::<usize>() + ends * self.count() * size_of::<f64>()
    }

    /// The most bytes that the strings of one row can have.
    pub fn widest_row(&self) -> usize {
        self.batches.iter().map(execute::widest_row).max().unwrap_or(0)
    }
}

/// The types of a query's result and parameters, as [`Engine::describe`] finds them without running the query.
#[derive(Clone, Debug)]
pub struct Description {
    pub schema: SchemaRef,
    /// The type of each parameter as PostgreSQL's clients are told it, or `None` where it cannot be inferred.
    pub parameters: Vec<Option<baton_pg_catalog::Type>>,
    /// The places of the parameters that were inferred to be longs, but where a fraction makes sense too, as in `n * $1`.
    pub long_quantities: std::collections::BTreeSet<usize>,
    pub places: Places,
    /// The users' tables and views that the query itself names.
    pub reads: std::collections::BTreeSet<String>,
}

/// The parameters and columns of which a [`Description`] knows more than their types.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Places {
    /// The long quantities that are `numeric` in PostgreSQL, as in `SUM(n) + $1`.
    pub beside_sums: std::collections::BTreeSet<usize>,
    /// The parameters without a type that are ordered against a `JSON_VALUE`. Only its value tells whether one is a number.
    pub beside_json: std::collections::BTreeMap<usize, BesideJson>,
    /// Those that are compared with a local time. As in a literal, an offset does not count in them.
    pub clocks: std::collections::BTreeSet<usize>,
    /// The parameters that have their type only from a `UNION`, or from an array that they are added to. A value that is not of that type is a string, as its literal is.
    pub words: std::collections::BTreeSet<usize>,
    /// The columns that are intervals, which a result has as text.
    pub intervals: Vec<usize>,
}

/// In which of its uses a parameter is ordered against a `JSON_VALUE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BesideJson {
    /// A number can be bound as one, so that its plan is cached.
    Always,
    /// A number must be bound as a [`Parameter::Untyped`].
    Sometimes,
}

/// Whether SQL's parser has a meaning for this word.
pub fn is_keyword(word: &str) -> bool {
    datafusion::sql::sqlparser::keywords::ALL_KEYWORDS.binary_search(&&*word.to_ascii_uppercase()).is_ok()
}

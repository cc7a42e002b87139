//! A table as its owner declares it.

use crate::{
    ColumnType, DeclaredSummary, Format, Layout, Level, Millis, Offset, Source, Summary, TIME, TuningMode,
    dedupe::Dedupe,
    format::{Since0_3, Since0_3_1, Since0_4, Since0_4_1},
    sample::{self, Ladder},
    scan::Filter,
    shaping::{Columns, Conventions, DeclaredColumn, Decoding, Formula},
    time::{DAY, HOUR, MINUTE, SECOND},
};
use arrow_schema::Schema;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    str::FromStr,
    sync::Arc,
};

/// The table file. It travels as JSON in the catalog and between nodes too. An option that is not set is left out, so an
/// older node can read the file unless it uses a new one, and then refuses it rather than ignore the option.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct TableSpec {
    pub name: String,
    pub columns: Columns,
    #[serde(default)]
    pub source: Source,
    // This keeps an event that a producer sends again from counting twice. It is off because only the table's owner
    // knows what identifies an event, and each id takes 20 bytes of an ingester's memory. Set it whenever producers may
    // retry. See journal/deduplication.md.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dedupe: Option<Dedupe>,
    // This lets rows change, as campaigns and orders do. It is empty because such a table has no summaries and no samples,
    // and is read again after each change. Set it for things that have a current state. See journal/keyed-tables.md.
    /// The columns that identify a row. Queries see at most one row for each key.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub key: Vec<String>,
    /// The column whose highest value wins among a key's rows. Among equals, the row that was saved last does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
    /// A condition in SQL. A key whose winning row meets it has no row.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deleted: Option<String>,
    /// The unit of replacement and of missing intervals, and the longest that a row waits to be sealed.
    #[serde(default = "default_chunk")]
    pub chunk: Span,
    /// How many servers hold each segment.
    #[serde(default = "default_replicas")]
    pub replicas: u8,
    // This bounds what a table stores. The gain was not measured. It is off because it deletes rows, for good once
    // --expiry-undo has passed. Set it when old rows are not needed or may not be kept. See journal/expiry.md.
    /// Rows whose time is older than this expire. `None` keeps them for ever.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retention: Option<Span>,
    #[serde(default, skip_serializing_if = "Keep::is_everything")]
    pub keep: Keep,
    /// The column whose values belong to different customers, if the table file names one. One that Baton finds from the
    /// grants is never put here, since a declared one may change which rows are stored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<String>,
    // This speeds up filters on its first column. The entry has no figure for a key alone; with an index and five
    // summaries, a workload took 5.7 s of CPU time instead of 9.2. It is empty because tuning chooses one from the
    // queries. Declare one when tuning is off. See journal/tuning.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sort_by: Vec<String>,
    /// Whether `sort_by` starts with the tenant column, declared or found. Files are then cut between tenants, and their
    /// indexes serve tenants too. The catalog sets this in the definition that writers get, and a table file cannot.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub sorts_by_tenant: bool,
    // In 20 million rows, an index took a filter that matches 27 from 12 ms to 1.1, for 64 MB, and gained nothing for
    // one that matches a fifth. It is empty because tuning chooses indexes from the queries. Declare one for a
    // selective filter that tuning does not serve. See journal/tuning-mechanisms.md.
    /// Columns whose values get a list of their rows, for selective filters that the sort key does not serve.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub indexes: Vec<String>,
    // Summaries took one query over a year from 16.3 ms to 6.9 (docs/performance.md), and a second copy took a
    // selective one from 6.4 ms to 1.8, for 135 MB. It is empty because tuning chooses both from the queries. Declare
    // them when tuning is off, or when a summary must outlive raw rows. See journal/tuning-mechanisms.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub summaries: Vec<DeclaredSummary>,
    // This makes estimates more precise. Further orders took a total's median error from 2.4% to 1.1%, and the samples
    // from 43% of the raw bytes to 66%. It is empty because tuning chooses from the estimates that are asked for.
    // Declare it when tuning is off. See journal/choosing-samples.md.
    #[serde(default, skip_serializing_if = "Ladder::is_empty")]
    pub samples: Ladder,
    // This spares old files the rewrite that a new layout costs. The gain was not measured. It is off so that all rows
    // get the declared layout. Set it when a long history is seldom queried. journal/tuning-mechanisms.md covers what a
    // rewrite costs, but no entry covers this field.
    /// How far back existing files are rewritten to get the declared `sort_by` and `indexes`. `None` is all the way.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rewrite: Option<Span>,
    #[serde(default, skip_serializing_if = "TuningMode::is_auto")]
    pub tuning: TuningMode,
    /// Its `as` and `where`, in the order in which they are evaluated. The broker that takes a table file compiles them.
    #[serde(skip)]
    pub formulas: Vec<Formula>,
    /// Its `deleted`, which that broker compiles too.
    #[serde(skip)]
    pub deleted_filter: Option<Arc<Filter>>,
    /// By topic and its partition: the offset that `source.start` stood for when the topic was added. Any other partition
    /// starts at its beginning.
    #[serde(skip)]
    pub start_offsets: BTreeMap<String, Vec<Offset>>,
    /// The catalog sets this, whatever the sender of a definition has put here.
    #[serde(skip)]
    pub decoding: Decoding,
    /// By topic: the identity of the topic that its `start_offsets` count in.
    #[serde(skip)]
    pub start_topics: BTreeMap<String, u64>,
    /// The catalog sets these too.
    #[serde(skip)]
    pub conventions: Conventions,
}

fn default_chunk() -> Span {
    Span(10 * MINUTE)
}

fn default_replicas() -> u8 {
    2
}

/// Serialises as a plain struct, whatever the serialiser.
#[derive(Serialize)]
struct Fields<'a>(#[serde(serialize_with = "TableSpec::serialize")] &'a TableSpec);

/// What nodes store and send of a table file beside its JSON, and no reply shows.
#[derive(Serialize, Deserialize)]
struct HiddenFields {
    summaries: Vec<Option<Arc<Summary>>>,
    #[serde(with = "Since0_3")]
    formulas: Vec<Formula>,
    #[serde(with = "Since0_3")]
    start_offsets: BTreeMap<String, Vec<Offset>>,
    #[serde(with = "Since0_3")]
    credentials: BTreeMap<String, String>,
    #[serde(with = "Since0_3_1")]
    decoding: Decoding,
    #[serde(with = "Since0_3_1")]
    start_topics: BTreeMap<String, u64>,
    #[serde(with = "Since0_4")]
    deleted_filter: Option<Arc<Filter>>,
    #[serde(with = "Since0_4_1")]
    conventions: Conventions,
}

impl Serialize for TableSpec {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let hidden = HiddenFields {
            summaries: self.summaries.iter().map(|summary| summary.compiled.clone()).collect(),
            formulas: self.formulas.clone(),
            start_offsets: self.start_offsets.clone(),
            credentials: self.source.credentials.reveal().clone(),
            decoding: self.decoding,
            start_topics: self.start_topics.clone(),
            deleted_filter: self.deleted_filter.clone(),
            conventions: self.conventions.clone(),
        };
        if Format::is_being_checked() {
            // Each node works out what a plain summary means from its text, so that meaning is checked too.
            let meanings: Vec<_> = self.summaries.iter().filter_map(|it| it.definition(self).ok()?).collect();
            return (Fields(self), hidden, meanings).serialize(to);
        }
        (serde_json::to_string(self).map_err(serde::ser::Error::custom)?, hidden).serialize(to)
    }
}

impl<'de> Deserialize<'de> for TableSpec {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Self::deserialize(from);
        }
        let (
            text,
            HiddenFields {
                summaries,
                formulas,
                start_offsets,
                credentials,
                decoding,
                start_topics,
                deleted_filter,
                conventions,
            },
        ) = <(String, _)>::deserialize(from)?;
        let mut spec: Self = serde_json::from_str(&text).map_err(serde::de::Error::custom)?;
        for (summary, compiled) in spec.summaries.iter_mut().zip(summaries) {
            summary.compiled = compiled;
        }
        spec.formulas = formulas;
        spec.start_offsets = start_offsets;
        spec.decoding = decoding;
        spec.start_topics = start_topics;
        spec.deleted_filter = deleted_filter;
        spec.conventions = conventions;
        spec.source.credentials = credentials.into();
        Ok(spec)
    }
}

/// What is wrong with a table file, where, and what to do about it.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{0}")]
pub struct SpecError(pub String);

/// Returns a [`SpecError`] with this message unless the condition holds.
macro_rules! require {
    ($holds:expr, $($message:tt)*) => {
        if !$holds {
            return Err($crate::SpecError(format!($($message)*)));
        }
    };
}
pub(crate) use require;

impl TableSpec {
    /// The most declared columns. The definition is in the catalog, and is sent to every ingester of the table.
    pub const MAX_COLUMNS: usize = 2_000;
    /// The most partitions. Each has a tail in the catalog, which every query's plan looks at.
    pub const MAX_PARTITIONS: u32 = 4_096;
    /// The most summaries that may be declared, and the most that may be chosen. Every query is compared with each.
    pub const MAX_SUMMARIES: usize = 64;

    pub fn from_json(text: &str) -> Result<Self, SpecError> {
        let spec: Self = serde_json::from_str(text).map_err(|error| SpecError(error.to_string()))?;
        spec.validate()?;
        Ok(spec)
    }

    /// Its retention, if that would expire rows which `earlier` keeps.
    pub fn retention_if_shorter_than(&self, earlier: &Self) -> Option<Span> {
        self.retention.filter(|kept| earlier.retention.is_none_or(|before| *kept < before))
    }

    /// Its `keep.raw`, if that would delete raw rows which `earlier` keeps.
    pub fn keep_raw_if_shorter_than(&self, earlier: &Self) -> Option<Span> {
        self.keep.raw.filter(|kept| earlier.keep.raw.is_none_or(|before| *kept < before))
    }

    /// Whether the age of its rows, or of its keys' deletions, matters, so that the catalog keeps a clock for it.
    pub fn needs_clock(&self) -> bool {
        self.retention.is_some() || !self.keep.is_everything() || self.version.is_some()
    }

    /// Whether Baton may add to its layout. A table with a key is sorted by that, and has no summaries.
    pub fn is_tuned(&self) -> bool {
        self.tuning.is_auto() && !self.has_key()
    }

    /// The stored column of this name. [`Columns::find`] gives the column that a query means.
    pub fn column(&self, name: &str) -> Option<&Column> {
        self.columns.iter().find(|column| column.name == name)
    }

    /// What events and loaded files call a column.
    pub fn field_of<'a>(&'a self, column: &'a str) -> &'a str {
        self.source.time_field.as_deref().filter(|_| column == TIME).unwrap_or(column)
    }

    /// The column that a field of an event or of a loaded file goes to.
    pub fn column_of(&self, field: &str) -> Option<&Column> {
        self.columns.iter().find(|column| self.field_of(&column.name) == field)
    }

    pub fn layout(&self) -> Layout {
        Layout { sort_by: self.sort_by.clone(), indexes: self.indexes.clone() }
    }

    pub fn with_layout(&self, Layout { sort_by, indexes }: Layout) -> Self {
        let sorts_by_tenant = self.sorts_by_tenant && sort_by.first() == self.sort_by.first();
        Self { sort_by, indexes, sorts_by_tenant, ..self.clone() }
    }

    /// The definitions of the declared summaries, in order. `None` for each whose SQL has not been compiled.
    pub fn summary_definitions(&self) -> Result<Vec<Option<Arc<Summary>>>, SpecError> {
        let mut definitions = Vec::new();
        for (i, declared) in self.summaries.iter().enumerate() {
            let placed = |error| SpecError(format!("summaries[{i}]: {error}"));
            let definition = declared.definition(self).map_err(placed)?;
            if let Some(summary) = &definition {
                summary.validate(self).map_err(placed)?;
                require!(!definitions.contains(&definition), "summaries[{i}]: repeats an earlier one; remove it");
            }
            definitions.push(definition);
        }
        Ok(definitions)
    }

    /// The columns as queries see them.
    pub fn arrow_schema(&self) -> Schema {
        let field = |column: &DeclaredColumn| column.kind.field(&column.name).with_nullable(column.name != TIME);
        Schema::new(self.columns.queryable().map(field).collect::<Vec<_>>())
    }

    /// Checks the name of a table or a view.
    pub fn validate_name(name: &str) -> Result<(), SpecError> {
        let plain = |c: char| c.is_ascii_alphanumeric() || c == '_' || c == '-';
        require!(
            (1..=128).contains(&name.len()) && name.chars().all(plain),
            "name: {name:?} will not do; use 1 to 128 letters, digits, '_' or '-'"
        );
        Ok(())
    }

    /// Checks the definition on its own. [`Self::validate_change`] compares it with the one before.
    pub fn validate(&self) -> Result<(), SpecError> {
        Self::validate_name(&self.name)?;
        self.validate_columns()?;
        self.validate_key()?;
        require!(
            self.chunk.0 >= SECOND && DAY % self.chunk.0 == 0,
            "chunk: {} does not divide a day; use a length from 1s to 1d that does, such as 10m",
            self.chunk
        );
        require!((1..=8).contains(&self.replicas), "replicas: use 1 to 8, not {}", self.replicas);
        require!(
            self.retention.is_none_or(|retention| retention.0 >= self.chunk.0),
            "retention: must be at least one chunk ({})",
            self.chunk
        );
        self.keep.validate()?;
        require!(
            self.keep.raw.zip(self.retention).is_none_or(|(raw, retention)| raw < retention),
            "keep.raw: must be shorter than the retention, which ends summaries too"
        );
        self.source.validate()?;
        self.validate_shaping()?;
        self.validate_dedupe()?;
        let time = self.field_of(TIME);
        require!(
            time == TIME || (1..=128).contains(&time.len()) && self.column(time).is_none(),
            "source.time_field: {time:?} will not do; name a field of the events, and leave it out of columns"
        );
        self.validate_tenant()?;
        self.validate_dimensions("sort_by", &self.sort_by)?;
        self.validate_dimensions("indexes", &self.indexes)?;
        self.samples.validate(self)?;
        require!(self.summaries.len() <= Self::MAX_SUMMARIES, "summaries: keep at most {}", Self::MAX_SUMMARIES);
        self.summary_definitions().map(drop)
    }

    fn validate_columns(&self) -> Result<(), SpecError> {
        require!(self.columns.declared().len() <= Self::MAX_COLUMNS, "columns: keep at most {}", Self::MAX_COLUMNS);
        require!(
            self.columns.len() <= 2 * Self::MAX_COLUMNS,
            "columns: too many have been dropped or widened; make a new table"
        );
        require!(
            self.column(TIME).is_some() || self.has_key(),
            r#"columns: add the event time, as {{"name": "__time", "type": "timestamp"}}"#
        );
        let mut seen = BTreeSet::new();
        for (i, DeclaredColumn { name, kind, .. }) in self.columns.declared().iter().enumerate() {
            require!(seen.insert(name), "columns[{i}]: {name:?} is there twice; remove or rename one");
            require!(
                (1..=128).contains(&name.len()) && !name.contains(['(', ')', '"']) && !name.contains(char::is_control),
                "columns[{i}]: {name:?} will not do; use 1 to 128 bytes without brackets, quotes or control characters"
            );
            require!(name == TIME || !name.starts_with("__"), "columns[{i}]: names that start with __ are reserved");
            require!(name != TIME || *kind == ColumnType::Timestamp, "columns[{i}]: __time has the type timestamp");
        }
        Ok(())
    }

    fn validate_tenant(&self) -> Result<(), SpecError> {
        let Some(name) = &self.tenant else { return Ok(()) };
        self.known("tenant", name)?;
        require!(self.may_be_tenant(name), "tenant: {name:?} will not do; name a column of the type string or long");
        Ok(())
    }

    /// Whether the stored column of this name can tell tenants apart.
    pub fn may_be_tenant(&self, stored: &str) -> bool {
        let column = self.columns.owner_of(stored).filter(|it| it.only_stored_column().is_ok());
        column.is_some_and(|it| matches!(it.kind, ColumnType::String | ColumnType::Long))
    }

    /// Checks that `names` are distinct columns other than `__time`. `place` names their option in an error.
    pub fn validate_dimensions(&self, place: &str, names: &[String]) -> Result<(), SpecError> {
        for (i, name) in names.iter().enumerate() {
            self.known(place, name)?;
            require!(name != TIME, "{place}: leave out __time, which is always included");
            require!(!names[..i].contains(name), "{place}: {name:?} is there twice; remove one");
        }
        Ok(())
    }

    pub(crate) fn known(&self, place: &str, name: &str) -> Result<&Column, SpecError> {
        self.column(name).ok_or_else(|| SpecError(format!("{place}: there is no column {name:?}; add it to columns")))
    }

    /// Refuses a change that would lose or reinterpret data. Columns are changed by [`Self::succeeding`].
    pub fn validate_change(&self, next: &Self) -> Result<(), SpecError> {
        next.validate()?;
        for Column { name, kind } in &self.columns {
            require!(
                next.column(name).is_some_and(|column| column.kind == *kind),
                "columns: the stored column {name:?} must stay a {kind}, since files have it"
            );
        }
        match (self.source.builtin_partitions(), next.source.builtin_partitions()) {
            (None, Some(_)) => {
                return Err(SpecError("source: a table that has read from Kafka cannot use the built-in log".into()));
            }
            (Some(before), Some(after)) => require!(
                after >= before,
                "source.partitions: removing partitions would lose their events; they can only be added"
            ),
            (_, None) => {}
        }
        self.validate_key_change(next)?;
        self.validate_dedupe_change(next)
    }

    /// The Kafka topics. There is one, of the table's name, unless the source names any.
    pub fn topics(&self) -> &[String] {
        match &self.source.topics[..] {
            [] => std::slice::from_ref(self.source.topic.as_ref().unwrap_or(&self.name)),
            topics => topics,
        }
    }

    /// An earlier definition, with the addresses and credentials of the `current` one, since its own may work no more.
    pub fn connected_as(&self, current: &Self) -> Self {
        let mut spec = self.clone();
        let now = current.source.clone();
        spec.source.registry = spec.source.registry.map(|former| now.registry.unwrap_or(former));
        spec.source.kafka = now.kafka;
        spec.source.credentials = now.credentials;
        spec.source.stray_schemas.extend(now.stray_schemas);
        spec
    }

    /// Whether both read the built-in log, or both the same topics.
    pub fn has_same_logs_as(&self, other: &Self) -> bool {
        (self.source.kafka.is_some(), self.topics()) == (other.source.kafka.is_some(), other.topics())
    }

    /// The first of [`Self::topics`].
    pub fn topic(&self) -> &str {
        &self.topics()[0]
    }
}

/// The name and the type of a column.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Column {
    pub name: String,
    #[serde(rename = "type")]
    pub kind: ColumnType,
}

/// How long raw rows stay where, by event time. `None` is until the table's retention.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Keep {
    // This frees the servers' disks: with 8 days of a year, 5.4 GB of 26.2 stayed local. It is off because cold rows
    // are slower: dashboards' p99 rose from about 5 ms to between 16 and 31. Set it when the raw rows outgrow the
    // servers. See journal/cold-reads.md.
    /// Older raw rows leave the servers, and are only in deep storage.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub local: Option<Span>,
    // This frees deep storage too. A dense table's rolled-up days took 0.46 bytes an event, where raw rows took 19.4
    // (journal/large-history.md), but a thin table went only from 554 MB to 350. It is off because those days then
    // answer only what their summaries and samples can. Set it for a dense table whose old time is asked about through
    // summaries. See journal/roll-up.md.
    /// Older raw rows are deleted, which leaves their summaries and samples.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub raw: Option<Span>,
    /// The densest sample that outlives raw rows has one in so many of them. With 0, none does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sample: Option<u64>,
    // This keeps exact answers for rolled-up days where no summary is declared. One such table kept 18 summaries, at
    // 0.044 bytes an event, instead of only a count (journal/large-history.md). It is off because each summary limits
    // which deletions are possible, and tuning could keep a person's id for good (journal/roll-up.md). Turn it on with
    // `raw` for a table that tunes itself, and let its dashboards run before days are rolled up.
    /// The summaries that tuning has chosen outlive raw rows too, and not only the declared ones.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub tuned: bool,
    // This answers windows that slide across rolled-up days, which are otherwise refused. It is off because such an answer
    // counts a row at another time than its own. Set it with `raw` for dashboards whose edges are not whole hours. See
    // journal/roll-up.md.
    /// A rolled-up row's time is the start of its bucket of this length.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub grain: Option<Span>,
}

impl Keep {
    /// By default one row in 512 outlives raw rows. That is the third level, which with the sparser ones is 0.2% of the
    /// rows.
    const DEFAULT_SAMPLE: u64 = 512;

    /// The level of the densest sample that outlives raw rows, if any does.
    pub fn first_sample_level(&self) -> Option<u8> {
        sample::levels().skip(1).find(|level| 1 << level == self.sample.unwrap_or(Self::DEFAULT_SAMPLE))
    }

    /// The finest level that raw rows are rolled up to.
    pub fn finest_level(&self) -> Level {
        self.level_of_grain().unwrap_or(Level::Hour)
    }

    fn level_of_grain(&self) -> Option<Level> {
        let grain = self.grain?;
        Level::GRAINS.into_iter().find(|level| level.length() == Some(grain.0))
    }

    pub fn is_everything(&self) -> bool {
        *self == Self::default()
    }

    fn validate(&self) -> Result<(), SpecError> {
        require!(
            self.local.is_none_or(|local| local.0 >= SECOND),
            "keep.local: must be at least 1s, as in 8d; leave it out to keep all rows on servers"
        );
        require!(
            self.sample == Some(0) || self.first_sample_level().is_some(),
            "keep.sample: use 64, 512, 4096 or a further power of 8 to keep one in so many rows, or 0 to keep none"
        );
        require!(
            self.grain.is_none() || self.level_of_grain().is_some(),
            "keep.grain: use 1m, 5m, 10m, 15m, 30m, 1h or 1d"
        );
        Ok(())
    }
}

/// A length of time, written like `30s`, `10m` or `540d`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Span(pub Millis);

const UNITS: [(&str, Millis); 5] = [("d", DAY), ("h", HOUR), ("m", MINUTE), ("s", SECOND), ("ms", 1)];

impl Span {
    pub fn duration(self) -> std::time::Duration {
        std::time::Duration::from_millis(self.0.max(0) as u64)
    }
}

impl FromStr for Span {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        UNITS
            .iter()
            .find_map(|(unit, length)| Millis::from(text.strip_suffix(unit)?.parse::<u32>().ok()?).checked_mul(*length))
            .map(Self)
            .ok_or_else(|| format!("{text:?} is not a duration; write it like 500ms, 30s, 10m, 6h or 540d"))
    }
}

impl TryFrom<String> for Span {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (unit, length) = UNITS.iter().find(|(_, length)| self.0 % length == 0).expect("1 divides all");
        write!(f, "{}{unit}", self.0 / length)
    }
}

impl From<Span> for String {
    fn from(span: Span) -> Self {
        span.to_string()
    }
}

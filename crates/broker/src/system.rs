//! The tables in the schema `sys`, which show the catalog, the leader's status and the query log through SQL.

use crate::{
    Broker,
    rejects::{self, Rejects},
    tuning::report,
};
use arrow_array::{
    ArrayRef, BooleanArray, Float64Array, Int64Array, RecordBatch, StringArray, TimestampMillisecondArray,
};
use arrow_schema::SchemaRef;
use baton_catalog::{Catalog, SegmentEntry, Table};
use baton_tuning::log::LoggedScan;
use baton_types::{Content, EnvExt, Interval, Level, Millis, NodeId, QueryError, TableId, in_flight::Reservation};
use baton_wire::{Ingestion, Status};
use std::{
    collections::BTreeSet,
    sync::{Arc, LazyLock},
};

/// How a system table is made, which says what it needs beside the catalog.
#[derive(Clone, Copy)]
enum Builder {
    Catalog(fn(&Catalog) -> RecordBatch),
    Status(fn(&Catalog, &Status) -> RecordBatch),
    Rejects(fn(&Catalog, &Rejects) -> RecordBatch),
    /// From the whole log, of which it shows only sums. The flag says whether the reader is an admin.
    LogTotals(fn(&Catalog, &[LoggedScan], bool) -> RecordBatch),
    /// From those entries of the log that the reader may see.
    LogEntries(fn(&Catalog, &[LoggedScan], bool) -> RecordBatch),
}

impl Builder {
    fn make(
        self,
        catalog: &Catalog,
        status: &Status,
        log: &[LoggedScan],
        rejects: &Rejects,
        to_admin: bool,
    ) -> RecordBatch {
        match self {
            Self::Rejects(make) => make(catalog, rejects),
            Self::Catalog(make) => make(catalog),
            Self::Status(make) => make(catalog, status),
            Self::LogTotals(make) | Self::LogEntries(make) => make(catalog, log, to_admin),
        }
    }
}

/// The first column of each system table whose rows are about tables.
pub(crate) const TABLE_NAME: &str = "table_name";

/// Reserved for each row of `sys.segments` before it is made: about twice a usual row, as arrays grow by doubling.
const SEGMENT_ROW_BYTES: usize = 400;
/// A reader of the query log has this broker's sample and that of the others.
const LOG_COPIES: usize = 2;

const TABLES: [(&str, Builder); 11] = [
    ("segments", Builder::Catalog(segments)),
    ("masks", Builder::Catalog(tombstones)),
    ("rejected", Builder::Rejects(rejected)),
    ("ingestion", Builder::Catalog(ingestion)),
    ("skips", Builder::Catalog(skips)),
    ("materialized_views", Builder::Catalog(crate::views::table)),
    ("partitions", Builder::Status(partitions)),
    ("nodes", Builder::Status(nodes)),
    ("jobs", Builder::Status(jobs)),
    ("tuning", Builder::LogTotals(report::tuning)),
    ("query_log", Builder::LogEntries(report::query_log)),
];

pub(crate) fn schemas() -> Vec<(&'static str, SchemaRef)> {
    static SCHEMAS: LazyLock<Vec<(&str, SchemaRef)>> = LazyLock::new(|| {
        let schema = |builder: &Builder| {
            builder.make(&Catalog::default(), &Status::default(), &[], &Rejects::new(), true).schema()
        };
        TABLES.iter().map(|(name, builder)| (*name, schema(builder))).collect()
    });
    SCHEMAS.clone()
}

/// Builds a system table, and returns it with the reservation of its memory. With `only_user`, the scans of other users
/// are left out of the query log.
pub(crate) async fn read(
    name: &str,
    broker: &Broker,
    catalog: Arc<Catalog>,
    only_user: Option<u64>,
) -> Result<(RecordBatch, Reservation), QueryError> {
    let unknown = || QueryError::Invalid(format!("there is no table sys.{name}"));
    let &(_, builder) = TABLES.iter().find(|table| table.0 == name).ok_or_else(unknown)?;
    // The other tables have a bounded number of rows for each table, partition or node.
    let segments: usize = catalog.tables.values().map(|table| table.timeline.len()).sum();
    let mut memory = Reservation::new(match builder {
        Builder::LogTotals(_) | Builder::LogEntries(_) => LOG_COPIES * broker.tuning.log_bytes,
        _ if name == "segments" => segments * SEGMENT_ROW_BYTES,
        _ => 0,
    })?;
    let (mut status, mut log, mut rejects) = (Status::default(), Vec::new(), Rejects::new());
    match builder {
        Builder::Catalog(_) => {}
        Builder::Rejects(_) => rejects = rejects::read(broker, &catalog, &mut memory).await?,
        Builder::Status(_) => {
            status = broker.status().await.map_err(|error| QueryError::Unavailable(error.to_string()))?
        }
        Builder::LogTotals(_) | Builder::LogEntries(_) => {
            log = broker.query_log.read(broker).await.map_err(|error| QueryError::Unavailable(error.to_string()))?;
        }
    }
    if let (Builder::LogEntries(_), Some(user)) = (builder, only_user) {
        log.retain(|entry| entry.user == user);
    }
    let build = move || {
        let rows = builder.make(&catalog, &status, &log, &rejects, only_user.is_none());
        let bytes = rows.get_array_memory_size();
        memory.shrink_to(bytes);
        memory.grow(bytes - memory.bytes())?;
        Ok((rows, memory))
    };
    broker.env.compute(build).await
}

/// Reads a system table from a copy of the catalog that has only `tables`, for a user who is no admin.
pub(crate) async fn read_about(
    name: &str,
    tables: &BTreeSet<String>,
    user: u64,
    broker: &Broker,
    catalog: &Catalog,
) -> Result<(RecordBatch, Reservation), QueryError> {
    if Broker::is_system_table_for_admins(name) {
        return Err(QueryError::Forbidden(format!("only an admin of the cluster may read sys.{name}")));
    }
    let mut visible = catalog.clone();
    for table in catalog.tables.values().filter(|table| !tables.contains(&table.spec.name)) {
        visible.tables.remove(&table.id);
    }
    read(name, broker, Arc::new(visible), Some(user)).await
}

impl Broker {
    /// Whether only an admin may read this table of the schema `sys`, since its rows are not about single tables.
    pub fn is_system_table_for_admins(name: &str) -> bool {
        schemas().iter().any(|(table, schema)| *table == name && schema.column_with_name(TABLE_NAME).is_none())
    }
}

/// Builds a table a column at a time.
pub struct Columns<R> {
    rows: Vec<R>,
    columns: Vec<(&'static str, ArrayRef, bool)>,
}

impl<R> Columns<R> {
    pub fn of(rows: impl IntoIterator<Item = R>) -> Self {
        Self { rows: rows.into_iter().collect(), columns: Vec::new() }
    }

    fn with(mut self, name: &'static str, make: impl FnOnce(&[R]) -> ArrayRef) -> Self {
        self.columns.push((name, make(&self.rows), true));
        self
    }

    pub fn text<T: Into<Option<String>>>(self, name: &'static str, value: impl Fn(&R) -> T) -> Self {
        self.with(name, |rows| Arc::new(StringArray::from_iter(rows.iter().map(|row| value(row).into()))))
    }

    pub fn long<T: Into<Option<u64>>>(self, name: &'static str, value: impl Fn(&R) -> T) -> Self {
        self.with(name, |rows| Arc::new(Int64Array::from_iter(rows.iter().map(|row| Some(value(row).into()? as i64)))))
    }

    pub fn double<T: Into<Option<f64>>>(self, name: &'static str, value: impl Fn(&R) -> T) -> Self {
        self.with(name, |rows| Arc::new(Float64Array::from_iter(rows.iter().map(|row| value(row).into()))))
    }

    pub fn time<T: Into<Option<Millis>>>(self, name: &'static str, value: impl Fn(&R) -> T) -> Self {
        self.with(name, |rows| Arc::new(TimestampMillisecondArray::from_iter(rows.iter().map(|row| value(row).into()))))
    }

    pub fn flag(self, name: &'static str, value: impl Fn(&R) -> bool) -> Self {
        self.with(name, |rows| Arc::new(BooleanArray::from_iter(rows.iter().map(|row| Some(value(row))))))
    }

    /// An open end is shown as the last instant of the year 9999, since drivers can read no later one.
    pub fn interval(self, value: impl Fn(&R) -> Interval) -> Self {
        self.time("start_time", |row| value(row).from).time("end_time", |row| value(row).to.min(Interval::ALL.to - 1))
    }

    pub fn done(self) -> RecordBatch {
        RecordBatch::try_from_iter_with_nullable(self.columns).expect("the columns are equally long")
    }
}

/// A row for each item of each table, with the table's name as the first column.
pub(crate) fn per_table<'a, I: IntoIterator>(
    catalog: &'a Catalog,
    items: impl Fn(&'a Table) -> I,
) -> Columns<(&'a Table, I::Item)> {
    let rows = catalog.tables.values().flat_map(|table| items(table).into_iter().map(|item| (&**table, item)));
    Columns::of(rows).text(TABLE_NAME, |(table, _)| table.spec.name.clone())
}

fn node_name(catalog: &Catalog, id: NodeId) -> Option<String> {
    catalog.nodes.get(&id).map(|node| node.name.clone())
}

fn joined(items: impl Iterator<Item = String>) -> Option<String> {
    items.reduce(|all, item| all + ", " + &item)
}

fn segments(catalog: &Catalog) -> RecordBatch {
    let sections = |table: &Table, segment: &SegmentEntry| {
        let Content::Summaries(sections) = &segment.file.content else { return None };
        joined(sections.iter().filter_map(|section| {
            if let Some(sample) = table.definition_of(section.summary).filter(|it| it.is_sample()) {
                return Some(format!("{sample}: {}", section.rows));
            }
            let index = table.physical.summaries.iter().position(|it| it.id == section.summary)?;
            Some(format!("{index}/{}: {}", section.level.map_or("copy", Level::name), section.rows))
        }))
    };
    per_table(catalog, |table| table.timeline.iter())
        .text("segment", |(_, segment)| segment.id().to_string())
        .text("origin", |(_, segment)| segment.origin.name().to_owned())
        .interval(|(_, segment)| segment.file.spans.hull())
        .long("version", |(_, segment)| segment.as_of.0)
        .long("num_rows", |(_, segment)| segment.file.rows())
        .long("size", |(_, segment)| segment.file.file.bytes)
        .long("rewrites", |(_, segment)| u64::from(segment.rewrites()))
        .text("servers", |(_, segment)| joined(segment.holders.iter().filter_map(|id| node_name(catalog, *id))))
        .text("overshadowed_by", |(table, segment)| {
            joined(
                table
                    .tombstones
                    .iter()
                    .filter(|tombstone| tombstone.over(segment).is_some())
                    .map(|tombstone| tombstone.version.to_string()),
            )
        })
        .text("summarised_in", |(_, segment)| segment.parent.map(|parent| parent.to_string()))
        .text("summary_rows", |(table, segment)| sections(table, segment))
        .done()
}

fn tombstones(catalog: &Catalog) -> RecordBatch {
    per_table(catalog, |table| &table.tombstones)
        .long("version", |(_, tombstone)| tombstone.version.0)
        .time("committed", |(_, tombstone)| tombstone.at)
        .text("cause", |(_, tombstone)| tombstone.cause.name().to_owned())
        .interval(|(_, tombstone)| tombstone.interval)
        .flag("has_filter", |(_, tombstone)| !tombstone.filter.is_true())
        .flag("restorable", |(_, tombstone)| tombstone.is_restorable())
        .text("fence", |(table, tombstone)| {
            joined(tombstone.fence.iter().zip(&table.tails).map(|(end, tail)| tail.read_until(*end).to_string()))
        })
        .done()
}

fn rejected(catalog: &Catalog, rejects: &Rejects) -> RecordBatch {
    per_table(catalog, |table| rejects.get(&table.id).into_iter().flatten())
        .long("log_partition", |(_, reject)| u64::from(reject.partition.0))
        .long("log_offset", |(table, reject)| {
            table.tails.get(reject.partition.0 as usize).map(|tail| tail.read_at(reject.offset).0)
        })
        .text("reason", |(_, reject)| reject.reason.clone())
        .text("event", |(_, reject)| reject.sample.clone())
        .done()
}

fn ingestion(catalog: &Catalog) -> RecordBatch {
    per_table(catalog, |_| [()])
        .long("rejected", |(table, _)| table.rejected)
        .time("last_rejected", |(table, _)| table.last_rejected_at())
        .long("filtered", |(table, _)| table.filtered)
        .long("too_old", |(table, _)| table.too_old)
        .long("duplicates", |(table, _)| table.duplicates)
        .done()
}

fn skips(catalog: &Catalog) -> RecordBatch {
    per_table(catalog, |table| table.partitions().flat_map(|(id, tail)| tail.skips.iter().map(move |skip| (id, skip))))
        .long("log_partition", |(_, (partition, _))| u64::from(partition.0))
        .time("committed", |(_, (_, skip))| skip.at)
        .long("from_offset", |(_, (_, skip))| skip.from.0)
        .long("to_offset", |(_, (_, skip))| skip.to.0)
        .done()
}

fn partitions(catalog: &Catalog, status: &Status) -> RecordBatch {
    let report = |table: TableId, partition| {
        let table = status.tables.iter().find(|status| status.id == table)?;
        table.partitions.iter().find(|report| report.partition == partition)
    };
    let state = |state: &Ingestion| match state {
        Ingestion::Following => "starting".to_owned(),
        Ingestion::Reading => "reading".to_owned(),
        Ingestion::Slowed(reason) | Ingestion::Full(reason) => format!("slowed: {reason}"),
        Ingestion::Stopped { reason, .. } => format!("stopped: {reason}"),
    };
    per_table(catalog, |table| table.partitions())
        .long("log_partition", |(_, (partition, _))| u64::from(partition.0))
        .text("leader", |(_, (_, tail))| node_name(catalog, tail.leader?))
        .text("follower", |(_, (_, tail))| node_name(catalog, tail.follower?))
        .long("epoch", |(_, (_, tail))| tail.epoch.0)
        .long("cut", |(_, (_, tail))| tail.log_offset(tail.cut).0)
        .long("sealed", |(_, (_, tail))| tail.log_offset(tail.sealed).0)
        .long("saved", |(_, (_, tail))| tail.log_offset(tail.saved).0)
        .long("lag", |(table, (partition, _))| report(table.id, *partition).and_then(|report| report.lag))
        .text("state", |(table, (partition, _))| report(table.id, *partition).map(|report| state(&report.state)))
        .done()
}

fn nodes(_: &Catalog, status: &Status) -> RecordBatch {
    Columns::of(&status.nodes)
        .text("node", |it| it.node.name.clone())
        .text("role", |it| it.node.role.to_string())
        .text("address", |it| it.node.address.clone())
        .text("zone", |it| it.node.zone.clone())
        .text("state", |it| serde_json::to_value(it.state).ok()?.as_str().map(str::to_owned))
        .long("segments", |it| it.segments)
        .long("size", |it| it.bytes)
        .text("problem", |it| it.problem.clone())
        .done()
}

fn jobs(catalog: &Catalog, status: &Status) -> RecordBatch {
    per_table(catalog, |table| status.jobs.iter().filter(|job| job.table == table.id))
        .text("kind", |(_, job)| job.kind.clone())
        .interval(|(_, job)| job.interval)
        .text("node", |(_, job)| job.node.clone())
        .long("inputs", |(_, job)| job.inputs)
        .long("num_rows", |(_, job)| job.rows)
        .time("started", |(_, job)| job.started)
        .time("ended", |(_, job)| job.ended)
        .text("error", |(_, job)| job.error.clone())
        .done()
}

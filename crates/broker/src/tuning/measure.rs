//! Takes the measurements that tuning asks for, as ordinary scans of a sample of the table.
//!
//! However wide the table is, each needs little memory: groups are counted where they are made, and only a histogram of
//! their sizes comes back.

use crate::{Broker, QueryOptions, memory::OwnedReservation};
use arrow_array::{Array, ArrayRef, Int64Array, RecordBatch, cast::AsArray, types::*};
use baton_catalog::Table;
use baton_segment::{Rows, Split};
use baton_tuning::{ENCODED_ROWS, GroupSizes, Magnitudes, Measurement, MeasurementRequest, density::sample_window};
use baton_types::{
    Column, ColumnType, EnvExt, Interval, Layout, QueryError, QueryId, Summary, SummaryShape, TIME, TableScan,
    TableSpec, Value,
    scan::{Aggregate, Expr, Filter, Function, Order, Output, Scan, Top},
};
use std::{sync::Arc, time::Duration};
use tokio::{sync::OnceCell, time::sleep};

/// Groups are counted on a sample of about this many rows.
const COUNTED_ROWS: u64 = 2_000_000;
/// If the rows take too much memory, this many times fewer are tried, down to about [`MIN_ENCODED_ROWS`].
const FEWER_ROWS: u64 = 8;
const MIN_ENCODED_ROWS: u64 = 1_000;
/// A summary's size is measured on the groups of this many rows.
const GROUPED_ROWS: u64 = 200_000;
/// With fewer groups than this the size cannot be measured, since the file's footer would outweigh them.
const MIN_ENCODED_CELLS: usize = 300;
/// Encoding takes up to this many times the memory of the rows themselves.
const ENCODING_COPIES: usize = 4;
/// The magnitudes of a column are those of about so many rows.
const WEIGHED_ROWS: u64 = 200_000;
/// How many of a column's most frequent values are kept.
const FREQUENT_VALUES: u64 = 256;
/// A longer value is not kept in memory, and so counts as a rare one.
const MAX_VALUE_BYTES: usize = 128;

/// Measures one table, on a window of its time that is typical of it.
pub(super) struct Measurer<'a> {
    broker: &'a Arc<Broker>,
    table: &'a Table,
    window: Interval,
    sampled_rows: OnceCell<f64>,
    /// After each scan it pauses, so that it takes no more than so many cores on average.
    cores: f64,
}

fn count_by(filter: Filter, keys: Vec<Expr>) -> Scan {
    let aggregates = vec![Aggregate { function: Function::Rows, filter: Filter::TRUE }];
    Scan::new(filter, Output::Groups { keys, aggregates })
}

fn counts(column: &ArrayRef) -> impl Iterator<Item = f64> {
    column.as_primitive::<Int64Type>().values().iter().map(|count| *count as f64)
}

fn value_at(column: &dyn Array, kind: ColumnType, row: usize) -> Value {
    match kind.stored() {
        ColumnType::Long => Value::Long(column.as_primitive::<Int64Type>().value(row)),
        ColumnType::Timestamp => Value::Long(column.as_primitive::<TimestampMillisecondType>().value(row)),
        ColumnType::Double => Value::Double(column.as_primitive::<Float64Type>().value(row)),
        ColumnType::Boolean => Value::Boolean(column.as_boolean().value(row)),
        _ => Value::String(column.as_string::<i32>().value(row).to_owned()),
    }
}

impl<'a> Measurer<'a> {
    /// `None` if the table has no rows.
    pub fn new(broker: &'a Arc<Broker>, table: &'a Table, cores: f64) -> Option<Self> {
        Some(Self { broker, table, window: sample_window(table, COUNTED_ROWS)?, sampled_rows: OnceCell::new(), cores })
    }

    /// Takes one measurement. An error means that the cluster could not answer at the moment.
    pub async fn measure(&self, request: &MeasurementRequest) -> Result<Measurement, QueryError> {
        let measured = match request {
            MeasurementRequest::Groups { filter, keys } => {
                self.group_sizes(filter, keys).await.map(Measurement::Groups)
            }
            MeasurementRequest::FrequentValues(column) => {
                self.frequent_values(column).await.map(Measurement::FrequentValues)
            }
            MeasurementRequest::Magnitudes(column) => self.magnitudes(column).await.map(Measurement::Magnitudes),
            MeasurementRequest::Size { filter, columns, layout } => {
                self.size(filter, columns, layout, Split::default()).await.map(Measurement::BytesPerRow)
            }
            MeasurementRequest::ClusteredSize(copy) => self.clustered_size(copy).await,
            MeasurementRequest::CellSize(summary) => self.cell_size(summary).await,
        };
        match measured {
            Err(
                QueryError::TooLarge(_) | QueryError::Invalid(_) | QueryError::Unsupported(_) | QueryError::Deadline,
            ) => Ok(Measurement::Impossible),
            measured => measured,
        }
    }

    async fn run(&self, window: Interval, scan: Scan, stages: Vec<Arc<Scan>>) -> Result<RecordBatch, QueryError> {
        let scan = &TableScan {
            table: self.table.spec.name.clone(),
            intervals: window.into(),
            scan: scan.into(),
            stages,
            planned: None,
        };
        let id = QueryId(self.broker.env.random());
        let options = QueryOptions {
            cache: false,
            summaries: false,
            is_logged: false,
            is_of_stored_rows: true,
            ..QueryOptions::new(id)
        };
        let answer = self.broker.query(options, |snapshot| async move { snapshot.scan(scan).await }).await?;
        sleep(Duration::from_micros((answer.stats.map_or(0, |stats| stats.cpu_us) as f64 / self.cores) as u64)).await;
        Ok(answer.value)
    }

    async fn sampled_rows(&self) -> Result<f64, QueryError> {
        let count = async || {
            let counted = self.run(self.window, Scan::count(Filter::TRUE), Vec::new()).await?;
            Ok(counts(counted.column(0)).sum::<f64>().max(1.0))
        };
        self.sampled_rows.get_or_try_init(count).await.copied()
    }

    async fn group_sizes(&self, filter: &Filter, keys: &[Expr]) -> Result<GroupSizes, QueryError> {
        let groups = count_by(filter.clone(), keys.to_vec());
        let size = Expr::Column(groups.result_columns().swap_remove(keys.len()));
        let histogram = self.run(self.window, groups, vec![count_by(Filter::TRUE, vec![size]).into()]).await?;
        let mut sizes: Vec<_> = counts(histogram.column(0)).zip(counts(histogram.column(1))).collect();
        sizes.retain(|(size, _)| *size > 0.0);
        sizes.sort_by(|a, b| a.0.total_cmp(&b.0));
        Ok(GroupSizes { sampled_rows: self.sampled_rows().await?, sizes })
    }

    async fn frequent_values(&self, column: &Column) -> Result<Vec<(Value, f64)>, QueryError> {
        let value = Expr::Column(column.clone());
        let order =
            [(1, true), (0, false)].map(|(column, descending)| Order { column, descending, nulls_first: false });
        let top = Some(Top { order: order.into(), limit: Some(FREQUENT_VALUES) });
        let scan = Scan { top, ..count_by(Filter::Not(Box::new(Filter::IsNull(value.clone()))), vec![value]) };
        let (found, all) = (self.run(self.window, scan, Vec::new()).await?, self.sampled_rows().await?);
        let share = |(row, count)| (value_at(found.column(0), column.kind, row), count / all);
        let values = counts(found.column(1)).enumerate().map(share);
        Ok(values.filter(|(value, _)| value.text_bytes() <= MAX_VALUE_BYTES).collect())
    }

    async fn magnitudes(&self, column: &Column) -> Result<Magnitudes, QueryError> {
        let value = Expr::Column(column.clone());
        let value = if column.kind == ColumnType::Long { Expr::ToDouble(value.into()) } else { value };
        let top = Some(Top { order: Vec::new(), limit: Some(2 * WEIGHED_ROWS) });
        let scan = Scan { top, ..Scan::new(Filter::TRUE, Output::Rows(vec![value])) };
        let window = sample_window(self.table, WEIGHED_ROWS).unwrap_or(self.window);
        let values = self.run(window, scan, Vec::new()).await?;
        Ok(Magnitudes::of(values.column(0).as_primitive::<Float64Type>().iter()))
    }

    /// Fetches some rows and writes them as a server would, so the size is right whatever the encodings are.
    async fn size(
        &self,
        filter: &Filter,
        columns: &[Column],
        layout: &Layout,
        split: Split,
    ) -> Result<f64, QueryError> {
        let mut spec = self.table.spec.with_layout(layout.clone());
        spec.columns.retain(|column| column.name == TIME || columns.contains(column));
        let output = Output::Rows(spec.columns.iter().cloned().map(Expr::Column).collect());
        let mut wanted = ENCODED_ROWS;
        let rows = loop {
            // A filter may pass few rows, so it gets the whole sample, and the limit ends the scan.
            let short = sample_window(self.table, wanted).filter(|_| filter.is_true());
            let top = Some(Top { order: Vec::new(), limit: Some(2 * wanted) });
            let scan = Scan { top, ..Scan::new(filter.clone(), output.clone()) };
            match self.run(short.unwrap_or(self.window), scan, Vec::new()).await {
                Err(QueryError::TooLarge(_)) if wanted > MIN_ENCODED_ROWS => wanted /= FEWER_ROWS,
                rows => break rows?,
            }
        };
        self.encode(spec, rows, split).await
    }

    async fn clustered_size(&self, copy: &Summary) -> Result<Measurement, QueryError> {
        let SummaryShape::Clustered { columns, sort_by, .. } = &copy.shape else { return Ok(Measurement::Impossible) };
        let layout = Layout { sort_by: sort_by.clone(), indexes: Vec::new() };
        let split = Split { clustering: copy.clustering(&self.window.into()), ..Split::default() };
        self.size(&copy.filter, columns, &layout, split).await.map(Measurement::BytesPerRow)
    }

    /// Measures the bytes of one row of a summary, by grouping some rows and writing the groups as a server would.
    async fn cell_size(&self, summary: &Summary) -> Result<Measurement, QueryError> {
        let mut scan = count_by(summary.filter.clone(), summary.keys().to_vec());
        if let Output::Groups { aggregates, .. } = &mut scan.output {
            aggregates.extend(summary.aggregates().iter().cloned());
        }
        let mut columns = scan.result_columns();
        let sort_by = columns[..summary.keys().len()].iter().map(|column| column.name.clone()).collect();
        let window = sample_window(self.table, GROUPED_ROWS).unwrap_or(self.window);
        let cells = self.run(window, scan, Vec::new()).await?;
        if cells.num_rows() < MIN_ENCODED_CELLS {
            return Ok(Measurement::Impossible);
        }
        columns.push(Column { name: TIME.into(), kind: ColumnType::Timestamp });
        let times: ArrayRef = Arc::new(Int64Array::from_value(0, cells.num_rows()));
        let named = columns.iter().map(|column| &column.name).zip(cells.columns().iter().cloned().chain([times]));
        let cells = RecordBatch::try_from_iter(named).expect("the columns are equally long");
        let spec = TableSpec {
            columns: columns.into(),
            ..self.table.spec.with_layout(Layout { sort_by, indexes: Vec::new() })
        };
        self.encode(spec, cells, Split::default()).await.map(Measurement::BytesPerRow)
    }

    async fn encode(&self, spec: TableSpec, rows: RecordBatch, split: Split) -> Result<f64, QueryError> {
        let reserved = OwnedReservation::new(&self.broker.merging);
        reserved.0.grow(ENCODING_COPIES * rows.get_array_memory_size())?;
        let encode = move || {
            let _until_done = reserved;
            bytes_per_row(&spec, &rows, &split)
        };
        self.broker.env.background(encode).await.map_err(|error| QueryError::Invalid(error.to_string()))
    }
}

/// The encoded size of a row. `fetched` has the columns of `spec`, in order, under other names.
fn bytes_per_row(spec: &TableSpec, fetched: &RecordBatch, split: &Split) -> baton_segment::Result<f64> {
    let named = spec.columns.iter().map(|column| &column.name).zip(fetched.columns().iter().cloned());
    let mut rows = Rows::new(spec);
    rows.push_batch(&RecordBatch::try_from_iter(named).expect("the columns of one batch"))?;
    let bytes: usize = rows.write(split)?.iter().map(|file| file.bytes().len()).sum();
    Ok(bytes as f64 / fetched.num_rows().max(1) as f64)
}

//! Reads Parquet input for a load. The shaper converts it, as it does every other format.
//!
//! As a shortcut, a batch of scalars is converted a whole column at a time, where that is sure to give the same rows.

use super::{gather::Gatherer, plan::Slice};
use crate::input::{Binding, Input, field_of};
use anyhow::{Context, ensure};
use arrow_array::{
    Array, ArrayRef, Int64Array, RecordBatch, TimestampMillisecondArray,
    cast::AsArray,
    types::{Float32Type, Float64Type, Int64Type, TimestampMillisecondType},
};
use arrow_cast::cast;
use arrow_schema::{DataType, Schema, TimeUnit};
use baton_decode::{Annotation, MAX_EXACT_WHOLE, double_of_float, needs_no_time_format};
use baton_types::{
    Column, ColumnType, Interval, Level, TIME, TableSpec, convert,
    shaping::{DeclaredColumn, Origin},
    time,
};
use parquet::arrow::{
    ProjectionMask,
    arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder, statistics},
};
use parquet::{
    basic::Encoding,
    file::metadata::{ColumnChunkMetaData, RowGroupMetaData},
};
use std::{ops::Range, sync::Arc};

const BATCH_ROWS: usize = 8_192;
/// The approximate size limit of a batch. A batch of long rows has fewer than `BATCH_ROWS`.
const BATCH_BYTES: usize = 16 << 20;
/// Row groups are gathered into slices of about this many rows, so that a footer is not read again for each.
const SLICE_ROWS: u64 = 500_000;

/// Reads a Parquet file's footer, and returns the file's slices. `time` names its column of event times.
pub fn survey(file: &Input, input: usize, time: &str) -> anyhow::Result<Vec<Slice>> {
    let footer = file.parquet_footer()?;
    let (schema, groups) = (footer.schema(), footer.metadata().row_groups());
    let time = schema.fields().iter().find(|it| file.present_name(it) == Some(time)).map_or(time, |it| it.name());
    let starts = statistics::StatisticsConverter::try_new(time, schema, footer.parquet_schema());
    let starts = starts.and_then(|starts| starts.row_group_mins(groups)).ok().and_then(|starts| times(&starts).ok());
    let mut slices: Vec<Slice> = Vec::new();
    for (i, group) in groups.iter().enumerate() {
        let start = starts.as_ref().filter(|starts| starts.is_valid(i)).map(|starts| starts.value(i));
        let month = start.filter(|start| Interval::ALL.contains(*start)).map(|it| Level::Month.grain().floor(it));
        let (i, rows, bytes) = (i as u64, group.num_rows().max(0) as u64, group.compressed_size().max(0) as u64);
        match slices.last_mut() {
            Some(open) if open.month == month && open.rows + rows <= SLICE_ROWS => {
                (open.range.end, open.rows, open.bytes) = (i + 1, open.rows + rows, open.bytes + bytes);
            }
            _ => slices.push(Slice { input, range: i..i + 1, rows, bytes, month }),
        }
    }
    Ok(slices)
}

/// Pairs each stored column that the file fills with the file's name for it, if all can be converted a whole column at
/// a time. Otherwise this returns `None`, and each row is shaped as a record, which is slower.
fn direct_columns(spec: &TableSpec, fields: &Binding, schema: &Schema) -> Option<Vec<(Column, String)>> {
    let is_only_renamed = |it: &DeclaredColumn| {
        let is_top_level = matches!(spec.origin_of(it), Ok(Origin::Value(path)) if path.len() == 1);
        is_top_level && it.stored && it.format.is_none() && it.sql.is_none()
    };
    let needs_nanos = spec.rounded_version().is_some() || spec.has_key() && !spec.conventions.exact_times.is_empty();
    if needs_nanos || spec.source.shapes_records() || !spec.columns.mapped().all(is_only_renamed) {
        return None;
    }
    let mut direct = Vec::new();
    for column in spec.columns.queryable() {
        let name = field_of(spec, column)?;
        if let Some(field) = fields.in_file(&name) {
            // The shaper says why it takes no letter for its other case.
            (field.len() > 1 || field == name).then_some(())?;
            // A field that the schema lacks is a folder's.
            let found = schema.field_with_name(field).map_or(&DataType::Utf8, |it| it.data_type());
            let stored = Column { name: column.stored_name().into(), kind: column.kind };
            direct.push(converts(found, column.kind).then_some((stored, field.into()))?);
        }
    }
    Some(direct)
}

/// The bytes of the file that these row groups lie in.
fn extent(groups: &[RowGroupMetaData]) -> Range<u64> {
    let chunks = || groups.iter().flat_map(RowGroupMetaData::columns).map(ColumnChunkMetaData::byte_range);
    chunks().map(|(start, _)| start).min().unwrap_or(0)..chunks().map(|(start, bytes)| start + bytes).max().unwrap_or(0)
}

fn converts(found: &DataType, kind: ColumnType) -> bool {
    match (found, kind) {
        _ if kind.is_nested() || kind.sketch().is_some() => false,
        (DataType::Dictionary(_, values), _) => converts(values, kind),
        (DataType::Timestamp(..) | DataType::Date32 | DataType::Int64, ColumnType::Timestamp | ColumnType::Date) => {
            true
        }
        (DataType::Null, _) | (DataType::Decimal128(_, 0), ColumnType::Long) => true,
        (_, ColumnType::String | ColumnType::Timestamp | ColumnType::Date) => found.is_string(),
        (_, ColumnType::Long) => found.is_integer() || *found == DataType::Utf8,
        // A cast rounds a longer decimal twice.
        (DataType::Decimal128(..=15, 0..), ColumnType::Double) => true,
        (_, ColumnType::Double) => found.is_integer() || found.is_floating(),
        (_, ColumnType::Boolean) => *found == DataType::Boolean,
        (_, _) => false,
    }
}

pub fn read(file: &Input, slice: &Slice, into: &mut Gatherer) -> anyhow::Result<()> {
    let (mut footer, spec) = (file.parquet_footer()?, into.spec().clone());
    let schema = file.parquet_schema(&footer)?;
    let binding =
        Binding::new(&spec, schema.fields().iter().map(|it| it.name()).chain(file.folder_fields.keys()).cloned());
    let direct = direct_columns(&spec, &binding, &schema);
    let groups = slice.range.start as usize..slice.range.end as usize;
    // Strings are read as views into their pages, without a copy. Dictionary-encoded columns are read as dictionaries,
    // so that each distinct value is looked up only once.
    let view = |field: &arrow_schema::FieldRef| match field.data_type() {
        DataType::Utf8
            if has_only_keys(
                footer.metadata().row_groups().iter().take(groups.end).skip(groups.start),
                field.name(),
            ) =>
        {
            field.as_ref().clone().with_data_type(coded_strings())
        }
        DataType::Utf8 | DataType::LargeUtf8 => field.as_ref().clone().with_data_type(DataType::Utf8View),
        _ => field.as_ref().clone(),
    };
    let viewed = Arc::new(Schema::new(footer.schema().fields().iter().map(view).collect::<Vec<_>>()));
    footer = ArrowReaderMetadata::try_new(footer.metadata().clone(), ArrowReaderOptions::new().with_schema(viewed))?;

    let fields = footer.schema().fields().iter().enumerate();
    let wanted =
        fields.filter(|(_, field)| file.present_name(field).is_some_and(|name| binding.reads(name))).map(|(i, _)| i);
    let wanted = ProjectionMask::roots(footer.parquet_schema(), wanted);
    let earlier = footer.metadata().row_groups().iter().take(groups.start);
    let first: u64 = earlier.map(|group| group.num_rows() as u64).sum();
    let row_bytes = |group: &RowGroupMetaData| group.total_byte_size() / group.num_rows().max(1);
    let longest = footer.metadata().row_groups().iter().take(groups.end).skip(groups.start).map(row_bytes).max();
    let batch_rows = (BATCH_BYTES / longest.unwrap_or(1).max(1) as usize).clamp(1, BATCH_ROWS);
    let read_groups = footer.metadata().row_groups().get(groups.clone()).context("it has changed meanwhile")?;
    let bytes = file.source.prefetch(extent(read_groups), footer.parquet_schema().num_columns())?;
    let reader = ParquetRecordBatchReaderBuilder::new_with_metadata(bytes, footer);
    let reader = reader.with_row_groups(groups.collect()).with_batch_size(batch_rows).with_projection(wanted);
    let live = file.live_rows(first..first + slice.rows);
    let expected = live.as_ref().map_or(slice.rows, |live| live.row_count() as u64);
    let reader = live.into_iter().fold(reader, |reader, live| reader.with_row_selection(live));
    let mut row = first;
    for batch in reader.build()? {
        let batch = batch.with_context(|| format!("it is damaged after row {row}; write it again"))?;
        let batch = file.with_folder_columns(file.with_present_columns(batch)?)?;
        match direct.as_ref().and_then(|direct| convert_all(&batch, direct)) {
            Some(converted) => into.push_batch(&converted)?,
            None => into.push_records(&batch, row)?,
        }
        into.write_if_full()?;
        row += batch.num_rows() as u64;
    }
    ensure!(row - first == expected, "it has {} rows where its footer says {expected}; write it again", row - first);
    Ok(())
}

fn coded_strings() -> DataType {
    DataType::Dictionary(DataType::Int32.into(), DataType::Utf8.into())
}

/// Whether all of a column's pages are dictionary-encoded. Parquet writers abandon a dictionary that grows too large.
fn has_only_keys<'a>(groups: impl Iterator<Item = &'a RowGroupMetaData>, name: &str) -> bool {
    let mut chunks = groups.flat_map(|group| group.columns()).filter(|chunk| chunk.column_path().parts() == [name]);
    chunks.all(|chunk| {
        let encodings = chunk.page_encoding_stats_mask();
        encodings.is_some_and(|it| it.is_only(Encoding::RLE_DICTIONARY) || it.is_only(Encoding::PLAIN_DICTIONARY))
    })
}

/// `None` if a value does not fit. The shaper then decides, and names the row.
fn convert_all(batch: &RecordBatch, columns: &[(Column, String)]) -> Option<RecordBatch> {
    let converted = |(column, field): &(Column, String)| {
        let (position, declared) = batch.schema_ref().fields().find(field)?;
        let converted = convert(batch.column(position), column)?;
        let is_early = |times: TimestampMillisecondArray| {
            times.iter().flatten().any(|it| it < Annotation::FIRST_GREGORIAN_DAY * time::DAY)
        };
        let is_julian = Annotation::of(declared) == Some(Annotation::Julian) && times(&converted).is_ok_and(is_early);
        (!is_julian).then(|| (column.name.clone(), converted))
    };
    RecordBatch::try_from_iter(columns.iter().map(converted).collect::<Option<Vec<_>>>()?).ok()
}

fn convert(array: &ArrayRef, &Column { ref name, kind }: &Column) -> Option<ArrayRef> {
    let found = array.as_any_dictionary_opt().map_or(array, |it| it.values()).data_type();
    let converted: ArrayRef = match kind {
        ColumnType::Timestamp | ColumnType::Date => {
            let times = times(array).ok()?;
            let are_numbers = found.is_integer();
            let is_in_range =
                |time| if are_numbers { needs_no_time_format(time) } else { Interval::ALL.contains(time) };
            let fits = |time| is_in_range(time) && (kind != ColumnType::Date || time::is_date(time));
            times.iter().all(|time| time.map_or(name != TIME, fits)).then(|| Arc::new(times))?
        }
        ColumnType::String if *array.data_type() == coded_strings() => return Some(array.clone()),
        ColumnType::String => cast(array, &DataType::Utf8View).ok()?,
        ColumnType::Long if found.is_string() => {
            let texts = cast(array, &DataType::Utf8View).ok()?;
            Arc::new(Int64Array::from_iter(texts.as_string_view().iter().map(|text| convert::long(text?).ok())))
        }
        ColumnType::Double if *found == DataType::Float32 => {
            Arc::new(cast(array, found).ok()?.as_primitive::<Float32Type>().unary::<_, Float64Type>(double_of_float))
        }
        ColumnType::Double if found.is_integer() => cast(array, &DataType::Float64).ok().filter(|doubles| {
            doubles.as_primitive::<Float64Type>().iter().flatten().all(|it| it.abs() < MAX_EXACT_WHOLE as f64)
        })?,
        _ => cast(array, &kind.arrow()).ok()?,
    };
    (converted.logical_null_count() == array.logical_null_count()).then_some(converted)
}

/// Converts an array to milliseconds. Text that is not a time becomes null, and finer times are rounded down.
fn times(array: &ArrayRef) -> Result<TimestampMillisecondArray, arrow_schema::ArrowError> {
    let (times, over) = match array.data_type() {
        DataType::Dictionary(_, values) => return times(&cast(array, values)?),
        text if text.is_string() => {
            let text = cast(array, &DataType::Utf8View)?;
            return Ok(text.as_string_view().iter().map(|text| convert::time_of_text(text?).ok()).collect());
        }
        DataType::Date32 => (time::DAY, 1),
        DataType::Timestamp(TimeUnit::Second, _) => (1_000, 1),
        DataType::Timestamp(TimeUnit::Microsecond, _) => (1, 1_000),
        DataType::Timestamp(TimeUnit::Nanosecond, _) => (1, 1_000_000),
        _ => (1, 1),
    };
    let ticks = cast(array, &DataType::Int64)?;
    let millis = |ticks: i64| ticks.saturating_mul(times).div_euclid(over);
    Ok(ticks.as_primitive::<Int64Type>().unary::<_, TimestampMillisecondType>(millis))
}

//! Reads the rows of an Arrow batch as records, so that a Parquet file is shaped as a stream would be.

use crate::{
    MAX_RECORD_BYTES,
    numbers::double_of_float,
    rejection::{Rejection, Result},
    selection::{FieldPlaces, Place},
    value::Value,
    writer::Writer,
};
use arrow_array::{
    Array, ArrayRef, BooleanArray, Float64Array, Int64Array, LargeBinaryArray, LargeStringArray, RecordBatch,
    StructArray, cast::AsArray, types::Float32Type,
};
use arrow_cast::{CastOptions, cast_with_options};
use arrow_schema::{ArrowError, DataType};
use baton_types::convert::TimeUnit;

/// The size that an Arrow row counts as for its `Allowance`. A row has no payload to measure, so it may grow as much as
/// the largest record.
pub const ROW_BYTES: usize = MAX_RECORD_BYTES;

/// Reads one batch, which is held as a single struct column with a field for each of the batch's columns.
pub struct BatchReader {
    root: Column,
    places: FieldPlaces,
}

struct Column {
    /// The whole array, which is kept only to tell which values are null.
    array: ArrayRef,
    values: Values,
}

/// A column's values, cast to one Arrow type for each kind of [`Value`].
enum Values {
    Null,
    Booleans(BooleanArray),
    Longs(Int64Array),
    Doubles(Float64Array),
    Decimals(LargeStringArray),
    Strings(LargeStringArray),
    Bytes(LargeBinaryArray),
    Times(Int64Array, TimeUnit),
    Dates(Int64Array),
    /// Arrow reads only a part of each of Parquet's intervals: its months, or all but them.
    Intervals,
    Struct(Vec<(String, Column)>),
    /// The offsets at which each row's items start and end, and the items. `Map` has offsets, keys and values.
    List(Vec<usize>, Box<Column>),
    Map(Vec<usize>, LargeStringArray, Box<Column>),
}

impl BatchReader {
    pub fn new(batch: &RecordBatch) -> std::result::Result<Self, ArrowError> {
        Column::new(&StructArray::from(batch.clone())).map(|root| Self { root, places: FieldPlaces::default() })
    }

    pub fn row(&mut self, row: usize, to: &mut Writer) -> Result<()> {
        self.root.read(row, to.selection.root(), &mut self.places, to)
    }
}

impl Column {
    fn new(array: &dyn Array) -> std::result::Result<Self, ArrowError> {
        use {DataType::*, arrow_schema::TimeUnit as ArrowUnit};
        // By default, a value that cannot be cast would become null.
        let strict = CastOptions { safe: false, ..Default::default() };
        let cast = |array: &dyn Array, to: &DataType| cast_with_options(array, to, &strict);
        let longs = || cast(array, &Int64).map(|it| it.as_primitive().clone());
        let strings = |array: &dyn Array| cast(array, &LargeUtf8).map(|it| it.as_string().clone());
        let values = match array.data_type() {
            Dictionary(_, values) => return Self::new(&cast(array, values)?),
            List(item) | FixedSizeList(item, _) | ListView(item) | LargeListView(item) => {
                return Self::new(&cast(array, &LargeList(item.clone()))?);
            }
            Null => Values::Null,
            Boolean => Values::Booleans(array.as_boolean().clone()),
            UInt64 | Decimal32(..) | Decimal64(..) | Decimal128(..) | Decimal256(..) => {
                Values::Decimals(strings(array)?)
            }
            kind if kind.is_integer() => Values::Longs(longs()?),
            Float32 => Values::Doubles(array.as_primitive::<Float32Type>().unary(double_of_float)),
            kind if kind.is_floating() => Values::Doubles(cast(array, &Float64)?.as_primitive().clone()),
            Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => {
                Values::Bytes(cast(array, &LargeBinary)?.as_binary().clone())
            }
            Timestamp(ArrowUnit::Second, _) => Values::Times(longs()?, TimeUnit::Second),
            Timestamp(ArrowUnit::Millisecond, _) | Date64 => Values::Times(longs()?, TimeUnit::Milli),
            Timestamp(ArrowUnit::Microsecond, _) => Values::Times(longs()?, TimeUnit::Micro),
            Timestamp(ArrowUnit::Nanosecond, _) => Values::Times(longs()?, TimeUnit::Nano),
            Date32 => Values::Dates(longs()?),
            Interval(_) => Values::Intervals,
            Struct(fields) => {
                let columns = fields.iter().zip(array.as_struct().columns());
                let named = columns.map(|(field, array)| Ok((field.name().clone(), Self::new(array)?)));
                Values::Struct(named.collect::<std::result::Result<_, ArrowError>>()?)
            }
            LargeList(_) => {
                let list = array.as_list::<i64>();
                Values::List(list.offsets().iter().map(|it| *it as usize).collect(), Self::new(list.values())?.into())
            }
            Map(..) => {
                let map = array.as_map();
                let starts = map.offsets().iter().map(|it| *it as usize).collect();
                Values::Map(starts, strings(map.keys())?, Self::new(map.values())?.into())
            }
            _ => Values::Strings(strings(array)?),
        };
        Ok(Self { array: array.slice(0, array.len()), values })
    }

    fn read(&self, row: usize, place: Place, places: &mut FieldPlaces, to: &mut Writer) -> Result<()> {
        if !place.is_wanted() {
            return Ok(());
        }
        let value = match &self.values {
            _ if self.array.is_null(row) => Value::Null,
            Values::Null => Value::Null,
            Values::Booleans(values) => Value::Boolean(values.value(row)),
            Values::Longs(values) => Value::Long(values.value(row)),
            Values::Doubles(values) => Value::Double(values.value(row)),
            Values::Decimals(values) => Value::Decimal(to.copy(values.value(row).as_bytes())?),
            Values::Strings(values) => return to.string_or_json(place, values.value(row)),
            Values::Intervals => {
                return Err(Rejection::new(
                    "Parquet's INTERVAL cannot be read; write it as a number or as text, or leave it out",
                ));
            }
            Values::Bytes(values) => Value::Bytes(to.copy(values.value(row))?),
            Values::Times(values, unit) => Value::Time(values.value(row), *unit),
            Values::Dates(values) => Value::Date(values.value(row) as i32),
            Values::Struct(fields) => {
                let open = to.open();
                // The address of its fields tells this struct from the batch's others.
                let first =
                    places.start(to.selection, place.node, fields.as_ptr().addr(), fields.iter().map(|it| &*it.0));
                for (position, (name, field)) in (first..).zip(fields) {
                    to.name(place, name)?;
                    let member = places.get(position).under(place);
                    field.read(row, member, places, to).map_err(|rejection| rejection.within(name))?;
                }
                to.close_object(open, place);
                return Ok(());
            }
            Values::List(starts, items) => {
                let (open, range) = (to.open(), starts[row]..starts[row + 1]);
                for (index, item) in (0..).zip(range.clone()) {
                    to.count_values(1)?;
                    items.read(item, to.selection.element(place, index), places, to)?;
                }
                to.close_array(open, place, range.len() as u32);
                return Ok(());
            }
            Values::Map(starts, keys, values) => {
                let mut open = to.open();
                for entry in starts[row]..starts[row + 1] {
                    let key = to.copy(keys.value(entry).as_bytes())?;
                    let member = to.member(place, key);
                    to.begin_member(&mut open, member)?;
                    values.read(entry, member, places, to)?;
                }
                to.close_object(open, place);
                return Ok(());
            }
        };
        to.scalar(place, value);
        Ok(())
    }
}

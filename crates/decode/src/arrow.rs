//! Reads the rows of an Arrow batch as records, so that a Parquet file is shaped as a stream would be.

use crate::{
    MAX_RECORD_BYTES,
    annotation::{Annotation, julian_shift},
    avro::uuid,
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
use arrow_cast::{CastOptions, cast_with_options, display::array_value_to_string};
use arrow_schema::{ArrowError, DataType, Field};
use base64::prelude::{BASE64_STANDARD, Engine};
use baton_types::{convert::TimeUnit, shaping::Decoding, time::DAY};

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
    annotation: Option<Annotation>,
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
    /// See [`Annotation::Encoded`].
    Encoded,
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
    fn of(field: &Field, array: &dyn Array) -> std::result::Result<Self, ArrowError> {
        let (column, annotation) = (Self::new(array)?, Annotation::of(field));
        let values = if annotation == Some(Annotation::Encoded) { Values::Encoded } else { column.values };
        Ok(Self { array: column.array, values, annotation })
    }

    /// The values as names of an object's members. Bytes that are no text are in Base64, as they are in JSON's values.
    fn as_names(&self) -> std::result::Result<LargeStringArray, ArrowError> {
        let of_bytes = |bytes: &[u8]| match self.annotation {
            Some(Annotation::Uuid) if let Ok(text) = uuid(bytes) => text,
            _ => String::from_utf8(bytes.into()).unwrap_or_else(|_| BASE64_STANDARD.encode(bytes)),
        };
        match &self.values {
            Values::Strings(strings) => Ok(strings.clone()),
            Values::Bytes(bytes) => Ok(bytes.iter().map(|it| it.map(of_bytes)).collect()),
            _ => (0..self.array.len()).map(|row| array_value_to_string(&self.array, row).map(Some)).collect(),
        }
    }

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
            Struct(fields) if fields.iter().any(|it| Annotation::of(it) == Some(Annotation::PartOfEncoded)) => {
                Values::Encoded
            }
            Struct(fields) => {
                let columns = fields.iter().zip(array.as_struct().columns());
                let named = columns.map(|(field, array)| Ok((field.name().clone(), Self::of(field, array)?)));
                Values::Struct(named.collect::<std::result::Result<_, ArrowError>>()?)
            }
            LargeList(item) => {
                let list = array.as_list::<i64>();
                Values::List(
                    list.offsets().iter().map(|it| *it as usize).collect(),
                    Self::of(item, list.values())?.into(),
                )
            }
            Map(..) => {
                let map = array.as_map();
                let starts = map.offsets().iter().map(|it| *it as usize).collect();
                let fields = map.entries().fields();
                Values::Map(
                    starts,
                    Self::of(&fields[0], map.keys())?.as_names()?,
                    Self::of(&fields[1], map.values())?.into(),
                )
            }
            _ => Values::Strings(strings(array)?),
        };
        Ok(Self { array: array.slice(0, array.len()), values, annotation: None })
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
            Values::Encoded => {
                return Err(Rejection::new(
                    "Parquet's VARIANT, BSON and unknown logical types cannot be read; write it as JSON, or leave it out",
                ));
            }
            // A column with the format `hex` or `base64` asks for the bytes. In JSON, 0.4.0 stores their Base64.
            Values::Bytes(values)
                if self.annotation == Some(Annotation::Uuid)
                    && (!place.keeps_all || to.selection.cluster_decoding >= Decoding::V0_4_1)
                    && to.selection.node(place.node).inputs.iter().all(|it| to.inputs[*it].format.is_none()) =>
            {
                Value::String(to.copy(uuid(values.value(row))?.as_bytes())?)
            }
            Values::Times(values, unit) if self.annotation == Some(Annotation::Julian) => {
                let count = values.value(row);
                let per_day = DAY * 1_000_000 / unit.millis(1_000_000);
                Value::Time(count.saturating_add(julian_shift(count.div_euclid(per_day)) * per_day), *unit)
            }
            Values::Dates(values) if self.annotation == Some(Annotation::Julian) => {
                Value::Date((values.value(row) + julian_shift(values.value(row))) as i32)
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

//! Rows from Arrow batches.

use super::{Cells, Field, Rows};
use crate::{Error, Kind, Result, double};
use arrow_array::{
    Array, GenericByteArray, RecordBatch, StringViewArray,
    cast::AsArray,
    types::{ByteArrayType, Float64Type, Int32Type, Int64Type, TimestampMillisecondType},
};
use arrow_buffer::ArrowNativeType;
use arrow_schema::{DataType, Schema, TimeUnit};
use baton_types::{Interval, TIME};

/// String views are copied about this much at a time, which stays in the processor's cache.
const GATHERED_BYTES: usize = 32 << 10;

fn kind_of(arrow: &DataType) -> Option<Kind> {
    Some(match arrow {
        DataType::Int64 | DataType::Timestamp(TimeUnit::Millisecond, _) => Kind::Long,
        DataType::Float64 => Kind::Double,
        DataType::Boolean => Kind::Boolean,
        DataType::Utf8 | DataType::Utf8View => Kind::String,
        DataType::Dictionary(keys, values) if (&**keys, &**values) == (&DataType::Int32, &DataType::Utf8) => {
            Kind::String
        }
        DataType::Binary | DataType::LargeBinary => Kind::Binary,
        _ => return None,
    })
}

fn longs(array: &dyn Array) -> &[i64] {
    match array.as_primitive_opt::<Int64Type>() {
        Some(longs) => longs.values(),
        None => array.as_primitive::<TimestampMillisecondType>().values(),
    }
}

impl Rows {
    /// For a summary's rows, with the columns of `schema`.
    pub fn with_schema(schema: &Schema) -> Result<Self> {
        let field = |field: &arrow_schema::FieldRef| match kind_of(field.data_type()) {
            Some(kind) => Ok(Field { name: field.name().clone(), kind }),
            None => Err(Error::Input(format!("{}: {} cannot be stored", field.name(), field.data_type()))),
        };
        Ok(Self::with_fields(schema.fields().iter().map(field).collect::<Result<_>>()?))
    }

    /// Adds a batch's rows. Columns are matched by name. A date must be a midnight in UTC, and an array or a JSON value
    /// a string that holds its [canonical text](baton_types::json).
    pub fn push_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        self.make_room(batch.num_rows())?;
        let arrays: Vec<_> = self.fields.iter().map(|field| batch.column_by_name(&field.name)).collect();
        for (Field { name, kind }, array) in self.fields.iter().zip(&arrays) {
            if let Some(found) = array.map(|it| it.data_type()).filter(|found| kind_of(found) != Some(*kind)) {
                return Err(Error::Input(format!("{name}: found {found} where {kind:?} is expected")));
            }
        }
        let times = arrays[self.position(TIME)?].filter(|it| kind_of(it.data_type()) == Some(Kind::Long));
        self.check_changes(batch)?;
        let has_time = self.changes.as_ref().is_none_or(|it| it.hidden_time.is_none());
        if has_time
            && !times.is_some_and(|it| it.null_count() == 0 && longs(it).iter().all(|&it| Interval::ALL.contains(it)))
        {
            return Err(Error::Input(super::bad_time()));
        }
        for ((cells, gaps), array) in self.cells.iter_mut().zip(&mut self.gaps).zip(arrays) {
            if let Some(array) = array {
                cells.seek(gaps, self.own_rows);
                cells.extend(array);
            }
        }
        self.complete_changes(batch.num_rows(), std::iter::repeat(0));
        self.own_rows += batch.num_rows();
        Ok(())
    }
}

impl Cells {
    fn extend_bytes<T: ByteArrayType>(&mut self, array: &GenericByteArray<T>) {
        let (Self::Coded { codes, words }, starts) = (self, array.value_offsets()) else {
            unreachable!("its kind was checked")
        };
        let range = |i: usize| array.is_valid(i).then(|| starts[i].as_usize()..starts[i + 1].as_usize());
        words.intern_all(array.value_data(), array.len(), range, codes);
    }

    /// Appends string views. Copying the values end to end first costs far less than looking them up one at a time
    /// where they lie.
    fn extend_views(&mut self, array: &StringViewArray) {
        let Self::Coded { codes, words } = self else { unreachable!("its kind was checked") };
        let (mut buffer, mut starts) = (Vec::new(), vec![0]);
        let mut values = array.iter().enumerate().peekable();
        while let Some(&(first, _)) = values.peek() {
            buffer.clear();
            starts.truncate(1);
            while let Some((_, value)) = values.next_if(|_| buffer.len() < GATHERED_BYTES) {
                buffer.extend_from_slice(value.unwrap_or("").as_bytes());
                starts.push(buffer.len());
            }
            let range = |i: usize| array.is_valid(first + i).then(|| starts[i]..starts[i + 1]);
            words.intern_all(&buffer, starts.len() - 1, range, codes);
        }
    }

    fn extend(&mut self, array: &dyn Array) {
        match array.data_type() {
            DataType::Utf8 => self.extend_bytes(array.as_string::<i32>()),
            DataType::Utf8View => self.extend_views(array.as_string_view()),
            DataType::Dictionary(..) => {
                let Self::Coded { codes, words } = self else { unreachable!("its kind was checked") };
                let array = array.as_dictionary::<Int32Type>();
                words.intern_entries(array.values().as_string(), array.keys(), codes);
            }
            DataType::Binary => self.extend_bytes(array.as_binary::<i32>()),
            DataType::LargeBinary => self.extend_bytes(array.as_binary::<i64>()),
            DataType::Boolean => array.as_boolean().iter().for_each(|it| self.push_number(it.map(i64::from))),
            DataType::Float64 => {
                array.as_primitive::<Float64Type>().iter().for_each(|it| self.push_number(it.map(double::key)));
            }
            _ => match (array.nulls(), &mut *self) {
                (None, Self::Numbers { keys, valid }) => {
                    keys.extend_from_slice(longs(array));
                    valid.resize(keys.len(), true);
                }
                _ => (0..).zip(longs(array)).for_each(|(i, &it)| self.push_number(array.is_valid(i).then_some(it))),
            },
        }
    }
}

//! Reads Avro's binary encoding by the schema that the record was written with. Columns go by the fields' names, so a
//! producer can add, remove and reorder fields.

mod names;
mod schema;

pub use names::with_any_avro_names;
pub use schema::{AvroSchema, folded};

use crate::{
    Decoder, NULL_MARK, NUMBER_MARK, TypeOfNull,
    binary::{Reader, utf8},
    cell::hex,
    numbers::float_value,
    rejection::{Rejection, Result},
    selection::{FieldPlaces, Place},
    value::{Text, Value},
    writer::{Writer, deeper},
};
use baton_types::{ColumnType, shaping::Decoding};
use schema::{Type, TypeId};
use std::{ops::Range, sync::Arc};

/// Decodes records that were all written with one Avro schema.
pub struct AvroDecoder {
    schema: Arc<AvroSchema>,
    places: FieldPlaces,
}

impl AvroDecoder {
    pub fn new(schema: Arc<AvroSchema>) -> Self {
        Self { schema, places: FieldPlaces::default() }
    }
}

impl Decoder for AvroDecoder {
    fn decode(&mut self, start: usize, to: &mut Writer) -> Result<()> {
        let (from, root) = (Reader { bytes: to.record, at: start }, to.selection.root());
        let mut walk = Walk { types: &self.schema.types, places: &mut self.places, from, to, depth_of_elements: None };
        walk.value(self.schema.root, root, 0)?;
        if walk.from.is_done() {
            Ok(())
        } else {
            Err(Rejection::new("the record goes on after its schema's last field"))
        }
    }
}

/// The state of reading one record.
struct Walk<'a, 'w> {
    types: &'a [Type],
    places: &'a mut FieldPlaces,
    from: Reader<'w>,
    to: &'a mut Writer<'w>,
    /// That of the innermost array which is being read. No column of arrays takes a record there as a number.
    depth_of_elements: Option<usize>,
}

impl Walk<'_, '_> {
    /// Avro has no lengths to skip by, so a value that is not wanted is walked too.
    #[inline(always)]
    fn value(&mut self, mut id: TypeId, place: Place, depth: usize) -> Result<()> {
        if let Type::Union(variants) = &self.types[id] {
            id = *self.choose(variants)?.1;
            if self.to.selection.is_for_inference && matches!(self.types[id], Type::Null) {
                return self.typed_null(variants, place);
            }
        }
        let value = match &self.types[id] {
            Type::Null => Value::Null,
            Type::Long => Value::Long(self.from.zigzag()?),
            Type::String => match self.bytes(None)? {
                range if place.is_wanted() => Value::String(utf8(self.to.record, range)?),
                _ => return Ok(()),
            },
            Type::Double => Value::Double(f64::from_le_bytes(self.from.array()?)),
            Type::Boolean => match self.from.array()? {
                [bit @ (0 | 1)] => Value::Boolean(bit == 1),
                _ => return Err(Rejection::expected("true or false")),
            },
            _ => return self.other(id, place, depth),
        };
        if place.is_wanted() {
            self.to.scalar(place, value);
        }
        Ok(())
    }

    /// Writes the null of a union with the type of its one other variant, which may be in no record of a sample.
    #[cold]
    fn typed_null(&mut self, variants: &[TypeId], place: Place) -> Result<()> {
        const LONG_DIGITS: usize = i64::MAX.ilog10() as usize;
        const DOUBLE_DIGITS: usize = f64::DIGITS as usize;
        let kind = match only_variant(self.types, variants) {
            Some(Type::Bytes(_)) => Some(TypeOfNull::Bytes),
            Some(Type::Decimal { scale: 0, precision: Some(..=LONG_DIGITS), .. }) => {
                Some(TypeOfNull::Column(ColumnType::Long))
            }
            Some(Type::Decimal { precision: Some(..=DOUBLE_DIGITS), .. }) => {
                Some(TypeOfNull::Column(ColumnType::Double))
            }
            // Of a wider one, only the values tell whether a long or a double keeps their digits.
            Some(Type::Decimal { .. } | Type::BigDecimal | Type::VariableDecimal(_)) => None,
            other => other.map(|it| TypeOfNull::Column(column_type(self.types, it))),
        };
        let Some(kind) = kind else {
            self.to.scalar(place, Value::Null);
            return Ok(());
        };
        let kind = self.to.copy(serde_json::json!(kind).as_str().unwrap_or_default().as_bytes())?;
        self.marked(NULL_MARK, Value::String(kind), place)
    }

    /// Writes an object whose only name tells the inference what its value is.
    fn marked(&mut self, mark: &str, value: Value, place: Place) -> Result<()> {
        let open = self.to.open();
        self.to.name(place, mark)?;
        self.to.scalar(Place::ALL, value);
        self.to.close_object(open, place);
        Ok(())
    }

    /// Reads a value of a rare or nested type. These are kept out of [`Self::value`], which is inlined.
    fn other(&mut self, id: TypeId, place: Place, depth: usize) -> Result<()> {
        let value = match &self.types[id] {
            Type::VariableDecimal(_)
                if self.to.wants_scalar(place)
                    || self.to.selection.is_for_inference
                    || self.to.selection.scalars_for.is_some() =>
            {
                let scale = self.from.zigzag()?;
                let text = scaled_decimal(&self.to.record[self.bytes(None)?], scale)?;
                let number = Value::Decimal(self.to.copy(text.as_bytes())?);
                if self.to.selection.is_for_inference && self.depth_of_elements == Some(depth) {
                    return self.marked(NUMBER_MARK, number, place);
                }
                number
            }
            Type::Record(fields) | Type::VariableDecimal(fields) => {
                return self.record(id, fields, place, deeper(depth)?);
            }
            Type::Array(items) => return self.array(*items, place, deeper(depth)?),
            Type::Map(values) => return self.map(*values, place, deeper(depth)?),
            Type::Float => float_value(f32::from_le_bytes(self.from.array()?), self.to.selection.decoding),
            Type::MendedDate if self.to.selection.decoding < Decoding::V0_3_1 => Value::Long(self.from.zigzag()?),
            Type::Date | Type::MendedDate => {
                Value::Date(self.from.zigzag()?.try_into().map_err(|_| Rejection::expected("a date"))?)
            }
            Type::Time(unit) => Value::Time(self.from.zigzag()?, *unit),
            Type::ConnectTime(_) if self.to.selection.decoding < Decoding::V0_4_1 => Value::Long(self.from.zigzag()?),
            Type::ConnectTime(unit) => Value::ConnectTime(self.from.zigzag()?, *unit),
            Type::Bytes(size) => Value::Bytes(Text::in_record(self.bytes(*size)?)),
            Type::Decimal { size, earlier_scale: None, .. } if self.to.selection.decoding < Decoding::V0_3_1 => {
                Value::Bytes(Text::in_record(self.bytes(*size)?))
            }
            Type::BigDecimal if !place.is_wanted() || self.to.selection.decoding < Decoding::V0_3_1 => {
                Value::Bytes(Text::in_record(self.bytes(None)?))
            }
            Type::BigDecimal => {
                let text = big_decimal(&self.to.record[self.bytes(None)?])?;
                Value::Decimal(self.to.copy(text.as_bytes())?)
            }
            Type::Decimal { size, .. } | Type::Uuid(size) if !place.is_wanted() => return self.bytes(*size).map(drop),
            Type::Decimal { size, scale, earlier_scale, .. } => {
                let scale = earlier_scale.filter(|_| self.to.selection.decoding < Decoding::V0_3_1).unwrap_or(*scale);
                let text = decimal(&self.to.record[self.bytes(*size)?], scale)?;
                Value::Decimal(self.to.copy(text.as_bytes())?)
            }
            Type::Uuid(size) => {
                let text = uuid(&self.to.record[self.bytes(*size)?])?;
                Value::String(self.to.copy(text.as_bytes())?)
            }
            Type::Enum(symbols) => match self.choose(symbols)? {
                (number, symbol) if place.is_wanted() => Value::Symbol(self.to.copy(symbol.as_bytes())?, number as i32),
                _ => return Ok(()),
            },
            Type::Null | Type::Long | Type::String | Type::Double | Type::Boolean | Type::Union(_) => {
                return Err(Rejection::new("the schema has a union directly within a union"));
            }
        };
        if place.is_wanted() {
            self.to.scalar(place, value);
        }
        Ok(())
    }

    /// Reads a position among a union's variants or an enum's symbols.
    #[inline(always)]
    fn choose<'t, T>(&mut self, choices: &'t [T]) -> Result<(usize, &'t T)> {
        let position = self.from.zigzag()? as usize;
        let unknown = || Rejection::expected("one of the schema's choices; the record may have another schema");
        Ok((position, choices.get(position).ok_or_else(unknown)?))
    }

    #[inline(always)]
    fn bytes(&mut self, size: Option<u64>) -> Result<Range<usize>> {
        let len = match size {
            Some(size) => size,
            None => self.from.zigzag()? as u64,
        };
        self.from.take(len)
    }

    fn record(&mut self, id: TypeId, fields: &[(String, TypeId)], place: Place, depth: usize) -> Result<()> {
        self.to.count_values(fields.len())?;
        let open = self.to.open();
        let first = self.places.start(self.to.selection, place.node, id, fields.iter().map(|it| it.0.as_str()));
        for (position, (name, field)) in fields.iter().enumerate() {
            self.to.name(place, name)?;
            let member = self.places.get(first + position).under(place);
            if !member.is_wanted() {
                self.to.selection.unread.count(member.counter);
            }
            self.value(*field, member, depth).map_err(|rejection| rejection.within(name))?;
        }
        self.to.close_object(open, place);
        Ok(())
    }

    /// Reads the blocks of an array or a map, and returns how many items they had. `item` is given each one's position.
    fn items(&mut self, mut item: impl FnMut(&mut Self, u32) -> Result<()>) -> Result<u32> {
        let mut position = 0;
        loop {
            let count = self.from.zigzag()?;
            if count == 0 {
                return Ok(position);
            }
            if count < 0 {
                // The block's size in bytes follows.
                self.from.zigzag()?;
            }
            for _ in 0..count.unsigned_abs() {
                self.to.count_values(1)?;
                item(self, position)?;
                position += 1;
            }
        }
    }

    fn array(&mut self, items: TypeId, place: Place, depth: usize) -> Result<()> {
        let (open, outer) = (self.to.open(), self.depth_of_elements.replace(depth));
        let count = self.items(|walk, index| walk.value(items, walk.to.selection.element(place, index), depth))?;
        self.depth_of_elements = outer;
        self.to.close_array(open, place, count);
        Ok(())
    }

    fn map(&mut self, values: TypeId, place: Place, depth: usize) -> Result<()> {
        let mut open = self.to.open_map();
        self.items(|walk, _| {
            let key = utf8(walk.to.record, walk.bytes(None)?)?;
            let member = walk.to.member(place, key);
            walk.to.begin_member(&mut open, member)?;
            walk.value(values, member, depth).map_err(|it| it.within(key.as_str(walk.to.record, &[])))
        })?;
        self.to.close_object(open, place);
        Ok(())
    }
}

/// The one variant of a union beside null.
fn only_variant<'a>(types: &'a [Type], variants: &[TypeId]) -> Option<&'a Type> {
    let mut others = variants.iter().map(|id| &types[*id]).filter(|it| !matches!(it, Type::Null));
    others.next().filter(|_| others.next().is_none())
}

/// A type of column that takes the values of this type.
fn column_type(types: &[Type], kind: &Type) -> ColumnType {
    match kind {
        Type::Boolean => ColumnType::Boolean,
        Type::Long => ColumnType::Long,
        Type::Float | Type::Double => ColumnType::Double,
        Type::Date | Type::MendedDate => ColumnType::Date,
        Type::Time(_) | Type::ConnectTime(_) => ColumnType::Timestamp,
        Type::String | Type::Uuid(_) | Type::Enum(_) => ColumnType::String,
        Type::Array(items) => {
            let items =
                if let Type::Union(it) = &types[*items] { only_variant(types, it) } else { Some(&types[*items]) };
            let scalars = items.filter(|it| !matches!(it, Type::Array(_)));
            scalars.and_then(|it| column_type(types, it).array()).unwrap_or(ColumnType::Json)
        }
        Type::Decimal { .. } | Type::BigDecimal | Type::VariableDecimal(_) => ColumnType::Json,
        Type::Null | Type::Bytes(_) | Type::Map(_) | Type::Union(_) | Type::Record(_) => ColumnType::Json,
    }
}

/// Formats a `big-decimal`, whose bytes are those of a decimal and then its scale.
fn big_decimal(bytes: &[u8]) -> Result<String> {
    let mut from = Reader { bytes, at: 0 };
    let length = from.zigzag()? as u64;
    let unscaled = &bytes[from.take(length)?];
    let scale = from.zigzag()?;
    if from.is_done() { scaled_decimal(unscaled, scale) } else { Err(Rejection::expected("a big-decimal")) }
}

/// As [`decimal`], but a negative scale adds zeros.
pub fn scaled_decimal(unscaled: &[u8], scale: i64) -> Result<String> {
    match scale {
        scale @ -38..0 => Ok(match decimal(unscaled, 0)? {
            zero if zero == "0" => zero,
            digits => digits + &"0".repeat(scale.unsigned_abs() as usize),
        }),
        scale => decimal(unscaled, usize::try_from(scale).unwrap_or(usize::MAX)),
    }
}

/// Formats an Avro decimal as text. `bytes` are a big-endian integer in two's complement, whose last `scale` digits
/// follow the decimal point.
fn decimal(mut bytes: &[u8], scale: usize) -> Result<String> {
    /// An `i128` has at most this many digits.
    const DIGITS: usize = 39;
    let sign = if bytes.first().is_some_and(|first| *first >= 0x80) { 0xff } else { 0 };
    while bytes.len() > size_of::<i128>() && bytes[0] == sign && (bytes[1] ^ sign) < 0x80 {
        bytes = &bytes[1..];
    }
    if bytes.len() > size_of::<i128>() || scale > DIGITS {
        return Err(Rejection::expected("a decimal of at most 38 digits"));
    }
    let unscaled = bytes.iter().fold(i128::from(sign as i8), |number, byte| number << 8 | i128::from(*byte));
    let mut text = format!("{:0width$}", unscaled, width = scale + 1 + usize::from(unscaled < 0));
    if scale > 0 {
        text.insert(text.len() - scale, '.');
    }
    Ok(text)
}

pub fn uuid(bytes: &[u8]) -> Result<String> {
    if bytes.len() != 16 {
        return Err(Rejection::expected("a UUID of 16 bytes"));
    }
    Ok([0..4, 4..6, 6..8, 8..10, 10..16].map(|group| hex(&bytes[group])).join("-"))
}

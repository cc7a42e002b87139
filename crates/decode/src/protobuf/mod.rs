//! Reads Protobuf's binary encoding by a compiled schema. Fields that the schema lacks are skipped.
//!
//! A message's fields may come in any order and more than once. So each message is first split into *entries*, one for each
//! time that a field occurs, and these are then read field by field.

mod scalars;
mod schema;
mod versions;

pub use schema::{MessageId, OtherName, ProtobufSchema, imports_of};

use crate::{
    Decoder,
    binary::{Reader, unzigzag, utf8},
    numbers::float_value,
    rejection::{Rejection, Result},
    selection::{FieldPlaces, Place},
    value::{Text, Value},
    writer::{Writer, deeper},
};
use baton_types::{ColumnType, convert::TimeUnit, shaping::Decoding};
use schema::{Doubts, Field, Label, Meaning, Message, Type};
use std::{ops::Range, sync::Arc};

/// How a value is delimited. The numbers are those in a field's tag.
mod wire {
    pub const VARINT: u8 = 0;
    pub const EIGHT_BYTES: u8 = 1;
    pub const LENGTH: u8 = 2;
    pub const GROUP_START: u8 = 3;
    pub const GROUP_END: u8 = 4;
    pub const FOUR_BYTES: u8 = 5;
}

/// Which of a schema's messages a record is.
pub enum Root {
    Known(MessageId),
    /// Each record starts with its message's positions in the schema, as Confluent's serialisers write them.
    InRecord,
}

pub struct ProtobufDecoder {
    schema: Arc<ProtobufSchema>,
    root: Root,
    /// The bytes that last named a message, and that message.
    last_named: Option<(Vec<u8>, MessageId)>,
    places: FieldPlaces,
    /// A stack of the entries of the messages that are being read, the outermost message's first.
    entries: Vec<Entry>,
}

/// One occurrence of a field in a message.
#[derive(Clone, Copy)]
struct Entry {
    /// A position in its message's fields.
    field: u32,
    wire: u8,
    /// Where its value is in the record.
    start: u32,
    end: u32,
    /// The value itself, if it is a number.
    bits: u64,
}

impl Entry {
    /// What an absent field of proto3 stands for: zero, or no bytes.
    const DEFAULT: Self = Self { field: 0, wire: wire::LENGTH, start: 0, end: 0, bits: 0 };

    #[inline(always)]
    fn range(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }

    #[inline(always)]
    fn reader(self, record: &[u8]) -> Reader<'_> {
        Reader { bytes: &record[..self.end as usize], at: self.start as usize }
    }
}

impl ProtobufDecoder {
    pub fn new(schema: Arc<ProtobufSchema>, root: Root) -> Self {
        Self { schema, root, last_named: None, places: FieldPlaces::default(), entries: Vec::new() }
    }

    /// Reads the prefix by which a record names its message: a count, and then that many positions. A count of 0 stands
    /// for the schema's first message.
    fn named_message(&mut self, from: &mut Reader) -> Result<MessageId> {
        let start = from.at;
        if let Some((bytes, message)) = self.last_named.as_ref().filter(|it| from.bytes[start..].starts_with(&it.0)) {
            from.at += bytes.len();
            return Ok(*message);
        }
        let positions: Vec<_> = match from.zigzag()? as u64 {
            0 => vec![0],
            count => (0..count).map(|_| Ok(from.zigzag()? as usize)).collect::<Result<_>>()?,
        };
        let message = self.schema.at(&positions).ok_or_else(|| Rejection::new("its schema has no such message"))?;
        self.last_named = Some((from.bytes[start..from.at].into(), message));
        Ok(message)
    }
}

impl Decoder for ProtobufDecoder {
    fn decode(&mut self, start: usize, to: &mut Writer) -> Result<()> {
        let (mut from, root) = (Reader { bytes: to.record, at: start }, to.selection.root());
        let message = match self.root {
            Root::Known(message) => message,
            Root::InRecord => self.named_message(&mut from)?,
        };
        self.entries.clear();
        self.entries.push(Entry { start: from.at as u32, end: to.record.len() as u32, ..Entry::DEFAULT });
        Walk { schema: &self.schema, places: &mut self.places, entries: &mut self.entries, to }.message(
            message,
            0..1,
            root,
            0,
        )
    }
}

/// Reads a value that is delimited as `wire` says. `number` is its field's, which the end of a group repeats.
#[inline(always)]
fn read_entry(from: &mut Reader, wire: u8, number: u32, depth: usize) -> Result<Entry> {
    let start = from.at;
    let (range, bits) = match wire {
        wire::VARINT => (start..start, from.varint()?),
        wire::LENGTH => {
            let len = from.varint()?;
            (from.take(len)?, 0)
        }
        wire::EIGHT_BYTES => (start..start, u64::from_le_bytes(from.array()?)),
        wire::FOUR_BYTES => (start..start, u32::from_le_bytes(from.array()?).into()),
        wire::GROUP_START => (start..skip_group(from, number, deeper(depth)?)?, 0),
        _ => return Err(malformed(start)),
    };
    Ok(Entry { field: 0, wire, start: range.start as u32, end: range.end as u32, bits })
}

/// Gives a field's number, and how its value is delimited.
#[inline(always)]
fn read_tag(from: &mut Reader) -> Result<(u32, u8)> {
    let start = from.at;
    match u32::try_from(from.varint()?) {
        Ok(tag @ 8..) => Ok((tag >> 3, tag as u8 & 7)),
        _ => Err(malformed(start)),
    }
}

/// Returns where the group's fields end.
#[cold]
fn skip_group(from: &mut Reader, group: u32, depth: usize) -> Result<usize> {
    loop {
        let end = from.at;
        match read_tag(from)? {
            (number, wire::GROUP_END) if number == group => return Ok(end),
            (number, wire) => read_entry(from, wire, number, depth)?,
        };
    }
}

#[cold]
fn malformed(at: usize) -> Rejection {
    Rejection::new(format_args!("malformed Protobuf at byte {at}"))
}

#[cold]
fn disputed() -> Rejection {
    Rejection::new("the schema refers to two versions of a file, which disagree on this field")
}

/// Whether all that is wanted of an enum's value at `place` is its number.
fn takes_only_number(place: Place) -> bool {
    !place.keeps_all && matches!(place.only_input, Some((_, ColumnType::Long)))
}

impl Doubts {
    /// Rejects the record if what `place` gets of the field depends on the version that wrote it.
    #[inline(always)]
    fn check(self, place: Place, is_absent: bool) -> Result<()> {
        let takes_list = || place.only_input.is_some_and(|(_, kind)| kind.element().is_some());
        if self.absence && is_absent || self.names && !takes_only_number(place) || self.repetition && !takes_list() {
            return Err(disputed());
        }
        Ok(())
    }
}

impl Type {
    #[inline(always)]
    fn wire(self) -> u8 {
        match self {
            Self::Fixed32 | Self::Sfixed32 | Self::Float => wire::FOUR_BYTES,
            Self::Fixed64 | Self::Sfixed64 | Self::Double => wire::EIGHT_BYTES,
            Self::String | Self::Bytes | Self::Message(_) => wire::LENGTH,
            Self::Group(_) => wire::GROUP_START,
            _ => wire::VARINT,
        }
    }
}

/// The state of reading one record.
struct Walk<'a, 'w> {
    schema: &'a ProtobufSchema,
    places: &'a mut FieldPlaces,
    entries: &'a mut Vec<Entry>,
    to: &'a mut Writer<'w>,
}

impl Walk<'_, '_> {
    /// Whether the record is read as if its schema declared no extensions, as releases before 0.3.1 did.
    #[inline(always)]
    fn skips_extensions(&self) -> bool {
        self.to.selection.decoding < Decoding::V0_3_1
    }

    /// Splits a message into entries, in the order of its fields, and returns where they start. It is made of the entries
    /// `parts`, since a message that occurs several times is merged.
    #[inline(always)]
    fn split(&mut self, message: &Message, parts: Range<usize>, depth: usize) -> Result<usize> {
        let (first, mut last_field, mut is_sorted) = (self.entries.len(), 0, true);
        let skipped = if self.skips_extensions() { message.extensions } else { 0 };
        let is_read = |position: &usize| skipped == 0 || !message.fields[*position].is_extension;
        self.to.count_values(message.fields.len() - skipped)?;
        for part in parts {
            let mut from = self.entries[part].reader(self.to.record);
            while !from.is_done() {
                let (number, wire) = read_tag(&mut from)?;
                let entry = read_entry(&mut from, wire, number, depth);
                let Some(position) = message.position(number).filter(is_read) else {
                    entry?;
                    continue;
                };
                let field = &message.fields[position];
                let entry = entry.map_err(|rejection| rejection.within(&field.name))?;
                let is_packed = wire == wire::LENGTH && field.label == Label::Repeated;
                if wire != field.kind.wire() && (!is_packed || matches!(field.kind, Type::Group(_))) {
                    return Err(
                        Rejection::expected("another type; the record may have another schema").within(&field.name)
                    );
                }
                if field.oneof.is_some() && self.entries.len() > first {
                    self.drop_rivals(message, position, first)?;
                }
                is_sorted &= last_field <= position;
                last_field = position;
                self.entries.push(Entry { field: position as u32, ..entry });
            }
        }
        if !is_sorted {
            self.entries[first..].sort_by_key(|entry| entry.field);
        }
        Ok(first)
    }

    /// Removes the entries of the other fields in the same `oneof` as the field at `position`, since only the last that
    /// occurs counts. The message's entries start at `first`.
    fn drop_rivals(&mut self, message: &Message, position: usize, first: usize) -> Result<()> {
        self.to.allowance.spend(self.entries.len() - first)?;
        let oneof = message.fields[position].oneof;
        let is_rival =
            |it: &mut Entry| it.field as usize != position && message.fields[it.field as usize].oneof == oneof;
        self.entries.extract_if(first.., is_rival).for_each(drop);
        Ok(())
    }

    /// The entries from `start` on that are of the field at `position`.
    #[inline(always)]
    fn entries_of(&self, position: usize, start: usize) -> Range<usize> {
        start..start + self.entries[start..].iter().take_while(|entry| entry.field as usize == position).count()
    }

    fn message(&mut self, id: MessageId, parts: Range<usize>, place: Place, depth: usize) -> Result<()> {
        let (message, depth) = (&self.schema.messages[id], deeper(depth)?);
        let first = self.split(message, parts, depth)?;
        match message.meaning {
            Meaning::Object
                if let Some(scalar) = message
                    .scalar
                    .filter(|_| self.to.wants_scalar(place) || self.to.selection.scalars_for.is_some()) =>
            {
                let parts = [1, 2, 3].map(|number| {
                    let is_it = |it: &&Entry| message.fields[it.field as usize].number == number;
                    self.entries[first..].iter().rfind(is_it).copied().unwrap_or(Entry::DEFAULT)
                });
                let Writer { record, selection, inputs, .. } = *self.to;
                let value_for = |kind, scratch: &mut _| {
                    scalar.value(kind, parts.map(|it| it.bits as i64), &record[parts[0].range()], scratch)
                };
                if let Some(kind) = selection.scalars_for {
                    let value = value_for(kind, &mut self.to.stage.scratch)?;
                    self.to.scalar(place, value);
                }
                let start = self.to.here();
                for &input in &selection.node(place.node).inputs {
                    let (column, scratch) = (&inputs[input], &mut self.to.stage.scratch);
                    let cell =
                        value_for(column.kind, scratch).and_then(|value| column.convert(&[value], record, scratch));
                    self.to.add_cell(input, cell);
                }
                self.to.end_scope(place.node, start);
            }
            Meaning::Object => self.object(id, first, place, depth)?,
            Meaning::Timestamp => {
                let part = |field| self.entries[first..].iter().rfind(|it| it.field == field).map_or(0, |it| it.bits);
                self.to.scalar(place, timestamp(part(0) as i64, part(1) as i32));
            }
            Meaning::Wrapper => {
                let position = self.entries.get(first).map_or(0, |entry| entry.field as usize);
                self.field(&message.fields[position], self.entries_of(position, first), place, depth)?;
            }
        }
        self.entries.truncate(first);
        Ok(())
    }

    fn object(&mut self, id: MessageId, start: usize, place: Place, depth: usize) -> Result<()> {
        let (message, open, mut next) = (&self.schema.messages[id], self.to.open(), start);
        let Message { fields, other_names, .. } = message;
        let names = fields.iter().map(|it| it.name.as_str()).chain(other_names.iter().map(|it| it.0.as_str()));
        let first = self.places.start(self.to.selection, place.node, id, names);
        for (position, field) in fields.iter().enumerate() {
            let (member, entries) = (self.places.get(first + position).under(place), self.entries_of(position, next));
            next = entries.end;
            if !member.is_wanted() && !entries.is_empty() {
                self.to.selection.unread.count(member.counter);
            }
            self.member(&field.name, field, entries, [place, member], depth)?;
        }
        for (at, (name, meaning)) in (first + fields.len()..).zip(other_names) {
            let by_path = self.places.get(at);
            match *meaning {
                OtherName::Alias(number) if by_path.is_wanted() => {
                    let position = message.position(number).expect("an alias is of a field");
                    // If the table reads both names, nothing says under which the value was written.
                    if self.places.get(first + position).is_wanted() {
                        return Err(disputed().within(name));
                    }
                    let before = self.entries[start..].iter().take_while(|it| (it.field as usize) < position).count();
                    let entries = self.entries_of(position, start + before);
                    self.member(name, &fields[position], entries, [place, by_path.under(place)], depth)?;
                }
                OtherName::Disputed if by_path.under(place).is_wanted() => return Err(disputed().within(name)),
                _ => {}
            }
        }
        self.to.close_object(open, place);
        Ok(())
    }

    /// Reads a field of the object at `place` into `member`, if that is wanted and the field has a value.
    #[inline(always)]
    fn member(
        &mut self,
        name: &str,
        field: &Field,
        entries: Range<usize>,
        [place, member]: [Place; 2],
        depth: usize,
    ) -> Result<()> {
        let is_absent =
            || field.label == Label::Optional || field.is_removed || field.is_extension && self.skips_extensions();
        if member.is_wanted() && (field.doubts.absence || !(entries.is_empty() && is_absent())) {
            self.to.name(place, name)?;
            self.field(field, entries, member, depth).map_err(|rejection| rejection.within(name))?;
        }
        Ok(())
    }

    #[inline(always)]
    fn field(&mut self, field: &Field, entries: Range<usize>, place: Place, depth: usize) -> Result<()> {
        field.doubts.check(place, entries.is_empty())?;
        match (field.label, field.kind) {
            (Label::Repeated, kind) => self.list(kind, entries, place, deeper(depth)?),
            (Label::Map, Type::Message(entry)) => self.map(entry, entries, place, deeper(depth)?),
            (_, Type::Message(id) | Type::Group(id)) => self.message(id, entries, place, depth),
            (_, kind) => {
                let value =
                    self.scalar(kind, self.entries[entries].last().copied().unwrap_or(Entry::DEFAULT), place)?;
                self.to.scalar(place, value);
                Ok(())
            }
        }
    }

    fn list(&mut self, kind: Type, entries: Range<usize>, place: Place, depth: usize) -> Result<()> {
        let (open, mut count) = (self.to.open(), 0);
        let mut element = |walk: &mut Self, at: usize, entry: Entry| {
            let element = walk.to.selection.element(place, count);
            count += 1;
            match kind {
                _ if !element.is_wanted() => Ok(()),
                Type::Message(id) | Type::Group(id) => walk.message(id, at..at + 1, element, depth),
                _ => walk.scalar(kind, entry, element).map(|value| walk.to.scalar(element, value)),
            }
        };
        for at in entries {
            let entry = self.entries[at];
            if entry.wire == kind.wire() {
                element(self, at, entry)?;
                continue;
            }
            let mut packed = entry.reader(self.to.record);
            while !packed.is_done() {
                element(self, at, read_entry(&mut packed, kind.wire(), 0, depth)?)?;
            }
        }
        self.to.close_array(open, place, count);
        Ok(())
    }

    fn map(&mut self, id: MessageId, entries: Range<usize>, place: Place, depth: usize) -> Result<()> {
        let (message, mut open) = (&self.schema.messages[id], self.to.open_map());
        let [key_field, value_field] = &message.fields[..] else { return Err(Rejection::expected("a map")) };
        for at in entries {
            let first = self.split(message, at..at + 1, depth)?;
            let keys = self.entries_of(0, first);
            if !message.other_names.is_empty() {
                return Err(disputed());
            }
            key_field.doubts.check(Place::ALL, keys.is_empty())?;
            let key = match self.scalar(
                key_field.kind,
                self.entries[keys.clone()].last().copied().unwrap_or(Entry::DEFAULT),
                Place::ALL,
            )? {
                Value::String(key) | Value::Decimal(key) => key,
                Value::Long(key) => Text::displayed(key, &mut self.to.stage.scratch),
                other => Text::displayed(matches!(other, Value::Boolean(true)), &mut self.to.stage.scratch),
            };
            let member = self.to.member(place, key);
            self.to.begin_member(&mut open, member)?;
            if member.is_wanted() {
                self.field(value_field, self.entries_of(1, keys.end), member, depth)?;
            }
            self.entries.truncate(first);
        }
        self.to.close_object(open, place);
        Ok(())
    }

    #[inline(always)]
    fn scalar(&mut self, kind: Type, entry: Entry, place: Place) -> Result<Value> {
        let bits = entry.bits;
        Ok(match kind {
            Type::String => Value::String(utf8(self.to.record, entry.range())?),
            Type::Bytes => Value::Bytes(Text::in_record(entry.range())),
            Type::Int32 | Type::Sfixed32 => Value::Long((bits as i32).into()),
            Type::Int64 | Type::Sfixed64 => Value::Long(bits as i64),
            Type::Uint32 | Type::Fixed32 => Value::Long((bits as u32).into()),
            Type::Uint64 | Type::Fixed64 => match bits.try_into() {
                Ok(long) => Value::Long(long),
                Err(_) => Value::Decimal(Text::displayed(bits, &mut self.to.stage.scratch)),
            },
            Type::Sint32 => Value::Long(unzigzag((bits as u32).into())),
            Type::Sint64 => Value::Long(unzigzag(bits)),
            Type::Bool => Value::Boolean(bits != 0),
            Type::Float => float_value(f32::from_bits(bits as u32), self.to.selection.decoding),
            Type::Double => Value::Double(f64::from_bits(bits)),
            Type::Enum(id) => {
                let (symbols, number) = (&self.schema.enums[id], bits as i32);
                match symbols.binary_search_by_key(&number, |(number, _)| *number).map(|found| &symbols[found].1) {
                    Ok(Some(name)) => Value::Symbol(self.to.copy(name.as_bytes())?, number),
                    Ok(None) if !takes_only_number(place) => return Err(disputed()),
                    // A producer's newer schema may have more values.
                    _ => Value::Long(number.into()),
                }
            }
            Type::Null | Type::Message(_) | Type::Group(_) => Value::Null,
        })
    }
}

/// Converts a `google.protobuf.Timestamp` to nanoseconds. Outside the years 1678 to 2261 those overflow, so
/// microseconds are used.
fn timestamp(seconds: i64, nanos: i32) -> Value {
    match seconds.checked_mul(1_000_000_000).and_then(|whole| whole.checked_add(nanos.into())) {
        Some(nanos) => Value::Time(nanos, TimeUnit::Nano),
        None => Value::FarTime(seconds.saturating_mul(1_000_000).saturating_add((nanos / 1_000).into())),
    }
}

//! Reads JSON in one pass. journal/decoders.md compares it with the fastest crates.

mod cursor;
mod excerpt;
mod leads;

pub use excerpt::Excerpter;

use crate::{
    Decoder,
    rejection::{Rejection, Result},
    schema::without_schema_id,
    selection::Place,
    value::{Text, Value},
    writer::{Writer, deeper, too_deep},
};
use baton_segment::Head;
use baton_types::{
    ColumnType, TableSpec,
    shaping::{Decoding, MAX_NESTING},
};
use cursor::{Cursor, Fault, Step};
use leads::{Lead, PaddedRecord};

#[derive(Default)]
pub struct JsonDecoder {
    /// A cache of the members of earlier records, by an object's node and then by a member's position in the object.
    /// Producers rarely change the order of members, so names are rarely parsed or looked up.
    leads: Vec<Vec<Lead>>,
    padded: PaddedRecord,
    folded_name: Vec<u8>,
    /// Whether a record may start with a schema's id, and hold several events.
    takes_batches: bool,
}

impl Decoder for JsonDecoder {
    fn decode(&mut self, start: usize, to: &mut Writer) -> Result<()> {
        let text = if self.takes_batches { without_schema_id(&to.record[start..]) } else { &to.record[start..] };
        let mut cursor = Cursor { record: to.record, at: to.record.len() - text.len() };
        if !text.is_ascii()
            && let Err(error) = str::from_utf8(text)
        {
            return Err(Rejection::new(format_args!("invalid UTF-8 at byte {}", cursor.at + error.valid_up_to())));
        }
        self.padded.set(to.record);
        let (root, mut is_batch) = (to.selection.root(), false);
        loop {
            let event = to.here();
            match cursor.peek() {
                b'{' => self.object(&mut cursor, to, root, 0)?,
                b'[' if root.explodes => self.array(&mut cursor, to, root, 0)?,
                _ => return Err(Rejection::expected("a JSON object")),
            }
            let has_more = matches!(cursor.peek(), b'{' | b'[') && self.takes_batches;
            is_batch |= has_more;
            if is_batch {
                to.end_event(event);
            }
            if !has_more {
                return expect_end(cursor);
            }
        }
    }
}

/// Whether a text in a file whose format has no type for JSON is meant as JSON. It is for a `json` column. Where the table
/// wants an array or looks inside the value, any other text is a lone string.
pub fn is_meant_as_json(text: &str, is_for_json_column: bool) -> bool {
    is_for_json_column || text.trim_start().starts_with(['[', '{', '"']) || text == baton_types::json::NULL
}

impl Writer<'_> {
    /// Writes a string of a file whose format has no type for JSON. It is parsed if the table wants more than a scalar.
    pub fn string_or_json(&mut self, place: Place, text: &str) -> Result<()> {
        let (node, inputs) = (self.selection.node(place.node), self.inputs);
        let kinds = || node.inputs.iter().map(|input| inputs[*input].kind);
        // An exploded array's own elements are what their type says.
        let has_parts = node.has_parts() && (place.explodes || node.explode_depth.is_none() || node.inputs.is_empty());
        let may_be_json = has_parts || kinds().any(ColumnType::is_nested);
        if !may_be_json || !is_meant_as_json(text, kinds().any(|kind| kind == ColumnType::Json)) {
            let string = Value::String(self.copy(text.as_bytes())?);
            self.scalar(place, string);
            return Ok(());
        }
        // The JSON decoder refers to texts by their places in the record, and these rows have no record.
        let (start, first_token, first_cell) =
            (self.stage.scratch.len(), self.stage.tokens.len(), self.stage.cells.len());
        let whole = self.copy(text.as_bytes())?;
        let mut inner = Writer { record: text.as_bytes(), stage: self.stage, ..*self };
        let mut cursor = Cursor { record: text.as_bytes(), at: 0 };
        JsonDecoder::default().value(&mut cursor, &mut inner, Place::ALL, 0)?;
        expect_end(cursor)?;
        let mut tokens = inner.stage.tokens.split_off(first_token);
        for token in &mut tokens {
            if let Value::String(text) | Value::Decimal(text) | Value::Name(text) = token {
                *text = text.moved_to_scratch(start as u32);
            }
        }
        // With the text as their record, its numbers are not taken for declared decimals.
        inner.plain(&tokens, place);
        // A scalar column that reads the same field gets the text.
        for at in (first_cell..self.stage.cells.len()).filter(|_| !place.explodes) {
            let input = self.stage.cells[at].0;
            if node.inputs.contains(&input) && !inputs[input].kind.is_nested() {
                let converted = inputs[input].convert(&[Value::String(whole)], &[], &mut self.stage.scratch);
                self.stage.cells[at].1 = converted.map_err(|rejection| rejection.within(&inputs[input].label))?;
            }
        }
        Ok(())
    }
}

fn expect_end(mut cursor: Cursor) -> Result<()> {
    cursor.peek();
    if cursor.at == cursor.record.len() { Ok(()) } else { Err(rejection(Fault::Malformed, cursor.at)) }
}

#[cold]
fn rejection(fault: Fault, at: usize) -> Rejection {
    match fault {
        Fault::Malformed => Rejection::new(format_args!("malformed JSON at byte {at}")),
        Fault::TooDeep => too_deep(),
    }
}

impl JsonDecoder {
    pub fn for_kafka(decoding: Decoding) -> Self {
        Self { takes_batches: decoding >= Decoding::V0_4, ..Self::default() }
    }

    /// Reads the rest of the writer's record as one value, which need not be an object.
    pub fn any_value(&mut self, start: usize, to: &mut Writer) -> Result<()> {
        str::from_utf8(&to.record[start..]).map_err(Rejection::new)?;
        let mut cursor = Cursor { record: to.record, at: start };
        self.padded.set(to.record);
        self.value(&mut cursor, to, to.selection.root(), 0)?;
        expect_end(cursor)
    }

    #[inline(always)]
    fn value(&mut self, cursor: &mut Cursor, to: &mut Writer, place: Place, depth: usize) -> Result<()> {
        // Each arm hands its own value on, so that the compiler knows its type there.
        let read = match cursor.peek() {
            _ if !place.is_wanted() => {
                to.selection.unread.count(place.counter);
                cursor.on_copy(|it| it.skip(MAX_NESTING + 1 - depth))
            }
            b'"' => cursor
                .string(&mut to.stage.scratch, to.selection.decoding)
                .map(|text| to.scalar(place, Value::String(text))),
            b'-' | b'0'..=b'9' => {
                let start = cursor.at;
                cursor.number().map(|whole| match whole {
                    Some(whole) => to.scalar(place, Value::Long(whole)),
                    None => to.scalar(place, Value::Decimal(Text::in_record(start..cursor.at))),
                })
            }
            b'{' => return cursor.on_copy(|it| self.object(it, to, place, depth)),
            b'[' => return cursor.on_copy(|it| self.array(it, to, place, depth)),
            b't' => cursor.literal(b"true").map(|()| to.scalar(place, Value::Boolean(true))),
            b'f' => cursor.literal(b"false").map(|()| to.scalar(place, Value::Boolean(false))),
            _ => cursor.literal(b"null").map(|()| to.scalar(place, Value::Null)),
        };
        read.map_err(|fault| rejection(fault, cursor.at))
    }

    fn array(&mut self, cursor: &mut Cursor, to: &mut Writer, place: Place, depth: usize) -> Result<()> {
        let (depth, open) = (deeper(depth)?, to.open());
        cursor.at += 1;
        let (mut more, mut count) = (!cursor.take(b']'), 0);
        while more {
            self.value(cursor, to, to.selection.element(place, count), depth)?;
            more = cursor.more(b']').map_err(|fault| rejection(fault, cursor.at))?;
            count += 1;
        }
        to.close_array(open, place, count);
        Ok(())
    }

    fn object(&mut self, cursor: &mut Cursor, to: &mut Writer, place: Place, depth: usize) -> Result<()> {
        cursor.on_copy(
            #[inline(always)]
            |cursor| self.members(cursor, to, place, depth),
        )
    }

    #[inline(always)]
    fn members(&mut self, cursor: &mut Cursor, to: &mut Writer, place: Place, depth: usize) -> Result<()> {
        let (depth, mut open) = (deeper(depth)?, to.open());
        if self.leads.len() <= place.node.index() {
            self.leads.resize_with(place.node.index() + 1, Vec::new);
        }
        // An object that is wanted whole needs its names, so it has no use for leads.
        let mut leads = if place.keeps_all { Vec::new() } else { std::mem::take(&mut self.leads[place.node.index()]) };
        let (object_start, mut has_stand_ins) = (cursor.at, false);
        let mut position = 0;
        loop {
            if let Some(ahead @ [next, ..]) = leads.get(position..)
                && (next.place.only_input.is_some() || !next.place.is_wanted())
            {
                let (count, end) = self.padded.read_plain(ahead, cursor.at, &mut to.stage.cells, &to.selection.unread);
                (position, cursor.at) = (position + count, end);
            }
            let (start, rest) = (cursor.at, &cursor.record[cursor.at..]);
            let member = match leads.get(position).filter(|it| it.starts(rest)) {
                Some(known) => {
                    cursor.at += known.len;
                    known.place
                }
                None if position > 0 && rest.first() == Some(&b'}') => {
                    cursor.at += 1;
                    break;
                }
                None => match learn(cursor, to, place, &mut leads, position, &mut self.folded_name, &mut has_stand_ins)
                {
                    Ok(Some(member)) => member,
                    Ok(None) => break,
                    Err(fault) => return Err(rejection(fault, cursor.at)),
                },
            };
            to.begin_member(&mut open, member)?;
            if let Err(rejection) = self.value(cursor, to, member, depth) {
                return Err(with_name(rejection, Cursor { at: start, ..*cursor }, position, to));
            }
            position += 1;
        }
        if !place.keeps_all {
            self.leads[place.node.index()] = leads;
        }
        if has_stand_ins {
            self.stand_ins(Cursor { at: object_start, ..*cursor }, to, place, depth)?;
        }
        to.close_object(open, place);
        Ok(())
    }

    /// Reads an object again, for the members that are spelled otherwise than the table names them. Whether they count
    /// depends on all of the object's names.
    #[cold]
    fn stand_ins(&mut self, mut cursor: Cursor, to: &mut Writer, object: Place, depth: usize) -> Result<()> {
        let mut members = Vec::new();
        while let Some(name) = name(&mut cursor, members.len(), to).map_err(|fault| rejection(fault, cursor.at))? {
            members.push((name, cursor));
            cursor.skip(MAX_NESTING).map_err(|fault| rejection(fault, cursor.at))?;
        }
        let places = to.selection.fields(object.node, members.iter().map(|(name, _)| to.bytes(*name)));
        let tokens = to.stage.tokens.len();
        for ((name, mut value), place) in members.into_iter().zip(places) {
            if place.is_wanted() && !to.selection.member(object.node, to.bytes(name)).is_wanted() {
                self.value(&mut value, to, place, depth)?;
            }
        }
        // An object that is wanted whole has all its tokens from the first reading.
        to.stage.tokens.truncate(tokens);
        Ok(())
    }
}

/// Parses up to the value of the member at `position`, caches the bytes read in `leads`, and returns the member's
/// place. Returns `None` at the end of the object.
#[inline(always)]
fn learn(
    cursor: &mut Cursor,
    to: &mut Writer,
    object: Place,
    leads: &mut Vec<Lead>,
    position: usize,
    buffer: &mut Vec<u8>,
    has_stand_ins: &mut bool,
) -> Step<Option<Place>> {
    let start = cursor.at;
    let Some(name) = name(cursor, position, to)? else { return Ok(None) };
    to.name_in_record(object, name);
    let found = to.selection.field(object.node, to.bytes(name), buffer);
    let place = found.unwrap_or(Place::UNWANTED).under(object);
    *has_stand_ins |= found.is_none();
    // A member that may stand in is not cached, so that the cached ones need no check for it.
    let len = Some(cursor.at - start).filter(|&len| len <= Head::BYTES && found.is_some()).unwrap_or(0);
    let lead = Lead { bytes: Head::of(&cursor.record[start..], len), len, place };
    match leads.get_mut(position) {
        Some(old) => *old = lead,
        None => leads.extend((!object.keeps_all && position < TableSpec::MAX_COLUMNS).then_some(lead)),
    }
    Ok(Some(place))
}

/// Reads from an object's start, or a value's end, up to the next value.
#[inline(always)]
fn name(cursor: &mut Cursor, position: usize, to: &mut Writer) -> Step<Option<Text>> {
    let more = if position == 0 {
        cursor.expect(b'{')?;
        !cursor.take(b'}')
    } else {
        cursor.more(b'}')?
    };
    more.then(|| cursor.key(&mut to.stage.scratch, to.selection.decoding)).transpose()
}

/// Adds to a rejection the name of the member whose value was refused. The name is parsed here, since a member that
/// matched its [`Lead`] was passed without parsing.
#[cold]
fn with_name(rejection: Rejection, mut cursor: Cursor, position: usize, to: &mut Writer) -> Rejection {
    match name(&mut cursor, position, to) {
        Ok(Some(name)) => rejection.within(name.as_str(cursor.record, &to.stage.scratch)),
        _ => rejection,
    }
}

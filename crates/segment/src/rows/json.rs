//! Rows from JSON events. A record is read in one pass, and reaches the columns only once all of it has been accepted.

use super::{
    Field, Rows,
    cursor::{Cell, Cursor, Fault, Step, Text},
    words::Head,
};
use crate::{Error, Kind, Result};
use baton_types::{ColumnType, DRAW, Millis, OFFSET, Offset, TIME, TableSpec, sample::Drawer};

pub const MAX_RECORD_BYTES: usize = 1 << 20;
/// How deep the fields that are ignored may nest.
const MAX_DEPTH: usize = 64;

pub(super) struct Parser {
    /// The fields that events can set.
    positions: hashbrown::HashMap<Box<[u8]>, usize>,
    /// By field: the type of a column whose values need more than its [`Kind`] tells.
    pub declared: Vec<Option<ColumnType>>,
    time: Option<usize>,
    time_field: String,
    offset: Option<usize>,
    draw: Option<usize>,
    pub drawer: Option<Drawer>,
    /// By position in the record. Producers rarely change their order, so names are rarely parsed or looked up.
    leads: Vec<Lead>,
    /// The current record's values, by field.
    values: Vec<(usize, Cell)>,
    /// The current record's strings that had escapes.
    unescaped: Vec<u8>,
}

/// The bytes that led up to a member's value in an earlier record, such as `,"name":`, and the field that they name.
struct Lead {
    /// Matches nothing if `len` is 0, as it is for long names.
    bytes: Head,
    len: usize,
    field: Option<usize>,
}

impl Rows {
    /// Adds one event. `offset` is kept if these rows have `__offset`. The error's text is the reason to record.
    pub fn push_json(&mut self, record: &[u8], offset: Offset) -> Result<()> {
        self.push_json_from(record, offset, Millis::MIN).map(drop)
    }

    /// Like [`Self::push_json`], but leaves out a valid event whose time is before `from`. Returns whether it was added.
    pub fn push_json_from(&mut self, record: &[u8], offset: Offset, from: Millis) -> Result<bool> {
        self.make_room(1)?;
        let parser = &mut self.parser;
        if parser.parse(record, &self.fields).map_err(Error::Input)? < from {
            return Ok(false);
        }
        parser.values.extend(parser.offset.map(|field| (field, Cell::Number(offset.0 as i64))));
        let draw = parser.draw.zip(parser.drawer);
        parser.values.extend(draw.map(|(field, drawer)| (field, Cell::Number(drawer.draw(offset.0)))));
        for (field, value) in &parser.values {
            let cells = &mut self.cells[*field];
            cells.seek(&mut self.gaps[*field], self.own_rows);
            match value {
                Cell::Null => {}
                Cell::Number(key) => cells.push_number(Some(*key)),
                Cell::Text(text) => {
                    let (buffer, range) = text.locate(record, &parser.unescaped);
                    cells.push_bytes(buffer, Some(range));
                }
            }
        }
        self.own_rows += 1;
        Ok(true)
    }
}

impl Parser {
    pub fn new(fields: &[Field], time_field: &str) -> Self {
        let position = |name| fields.iter().position(|field| field.name == name && field.kind == Kind::Long);
        let settable = fields.iter().zip(0..).filter(|(field, _)| field.name != OFFSET && field.name != DRAW);
        let name = |field: &Field| if field.name == TIME { time_field } else { &field.name }.as_bytes().into();
        Self {
            positions: settable.map(|(field, i)| (name(field), i)).collect(),
            declared: vec![None; fields.len()],
            time: position(TIME),
            time_field: time_field.into(),
            offset: position(OFFSET),
            draw: position(DRAW),
            drawer: None,
            leads: Vec::new(),
            values: Vec::new(),
            unescaped: Vec::new(),
        }
    }

    /// Returns the event's time.
    fn parse(&mut self, record: &[u8], fields: &[Field]) -> Result<Millis, String> {
        if record.len() > MAX_RECORD_BYTES {
            return Err(format!("the record has {} bytes; the limit is {MAX_RECORD_BYTES}", record.len()));
        }
        self.values.clear();
        self.unescaped.clear();
        let mut cursor = Cursor { record, at: 0 };
        if !record.is_ascii()
            && let Err(error) = str::from_utf8(record)
        {
            return Err(format!("invalid UTF-8 at byte {}", error.valid_up_to()));
        }
        let mut lead = None;
        self.object(&mut cursor, fields, &mut lead).map_err(|fault| {
            let name = lead.and_then(|at| self.name(&mut Cursor { record, at }).ok()?);
            let name = name.map(|name| String::from_utf8_lossy(name.get(record, &self.unescaped)));
            let place = name.map_or(String::new(), |name| format!("{name:.128}: "));
            match fault {
                Fault::Malformed => format!("{place}malformed JSON at byte {}", cursor.at),
                Fault::Expected(what) => format!("{place}expected {what}"),
                Fault::TooDeep => format!("{place}nested more than {MAX_DEPTH} deep"),
            }
        })?;
        // Of a field that is given twice, the last value is stored.
        match self.values.iter().rfind(|(field, _)| Some(*field) == self.time) {
            Some((_, Cell::Number(time))) => Ok(*time),
            _ => Err(format!("{}: missing", self.time_field)),
        }
    }

    /// Reads the whole record. While it reads a value, `lead` is where the bytes that lead up to it start.
    #[inline(always)]
    fn object(&mut self, cursor: &mut Cursor<'_>, fields: &[Field], lead: &mut Option<usize>) -> Step<()> {
        for member in 0.. {
            let (start, rest) = (cursor.at, &cursor.record[cursor.at..]);
            let known = self.leads.get(member).filter(|it| (1..=rest.len()).contains(&it.len));
            let field = match known.filter(|it| it.bytes.equals(Head::of(rest, it.len))) {
                Some(known) => {
                    cursor.at += known.len;
                    known.field
                }
                None => match self.learn(cursor, member)? {
                    Some(field) => field,
                    None => break,
                },
            };
            *lead = Some(start);
            match field {
                None => cursor.skip(MAX_DEPTH)?,
                Some(i) if field == self.time => self.values.push((i, Cell::Number(cursor.time(&mut self.unescaped)?))),
                Some(i) if let Some(kind) = self.declared[i] => {
                    self.values.push((i, cursor.declared(kind, MAX_DEPTH, &mut self.unescaped)?));
                }
                Some(i) => self.values.push((i, cursor.value(fields[i].kind, &mut self.unescaped)?)),
            }
            *lead = None;
        }
        cursor.peek();
        if cursor.at == cursor.record.len() { Ok(()) } else { Err(Fault::Malformed) }
    }

    /// Reads up to a member's value, and gives its field if it has one. `None` at the end of the object.
    fn learn(&mut self, cursor: &mut Cursor<'_>, member: usize) -> Step<Option<Option<usize>>> {
        let start = cursor.at;
        let Some(name) = self.name(cursor)? else { return Ok(None) };
        let field = self.positions.get(name.get(cursor.record, &self.unescaped)).copied();
        let len = Some(cursor.at - start).filter(|&len| len <= Head::BYTES).unwrap_or(0);
        let lead = Lead { bytes: Head::of(&cursor.record[start..], len), len, field };
        match self.leads.get_mut(member) {
            Some(old) => *old = lead,
            None => self.leads.extend((member < TableSpec::MAX_COLUMNS).then_some(lead)),
        }
        Ok(Some(field))
    }

    /// Reads from the record's start, or a value's end, up to the next value.
    fn name(&mut self, cursor: &mut Cursor<'_>) -> Step<Option<Text>> {
        let more = if cursor.at == 0 {
            cursor.expect(b'{').map_err(|_| Fault::Expected("a JSON object"))?;
            !cursor.take(b'}')
        } else {
            cursor.more(b'}')?
        };
        more.then(|| cursor.key(&mut self.unescaped)).transpose()
    }
}

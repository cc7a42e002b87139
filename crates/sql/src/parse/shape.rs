//! A query's text with the literals of its `WHERE` clauses lifted out: the key of the plan cache.
//!
//! The shape is itself SQL, with a typed placeholder where each literal stood, and it is the shape that gets planned.
//! The planner never sees a lifted value, so the plan cannot depend on one. Which literals are lifted is therefore
//! only a matter of speed. What must hold is that this lexer and the parser agree on where literals start and end, so
//! it gives up on any text where they might not.

use crate::{
    Dialect, Options, Parameter,
    functions::calendar,
    typing::{
        decimals::{self, Neighbours},
        nested::literals::may_be_array,
        strings::STAND_INS,
    },
};
use baton_types::{
    ColumnType, TIME, Value, Zone,
    time_text::{day_with_foreign_offset, without_offset},
};
use smallvec::SmallVec;
use std::collections::BTreeSet;

/// A statement longer than this, counting its string parameters, gets no shape and so is never cached.
const MAX_TEXT_BYTES: usize = 64 << 10;
/// It may be this long if the rest is in lists that are cut short.
const MAX_BYTES_WITH_LISTS: usize = 512 << 10;
/// A list that is cut short keeps so many values. The planner would turn a few into comparisons.
const LISTED: usize = 5;

/// Which values are lifted, that is, replaced by placeholders in the shape.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lift {
    /// As `Values`, but a long `IN` list is cut short, so that its plan is quick to make and serves any length. Times that
    /// `__time` is compared with are lifted outside `WHERE` too.
    Lists,
    /// Every value that something is compared with, and every parameter.
    Values,
    /// Only times. For queries with a compared value that the plan does depend on.
    Times,
}

/// Everything about a statement that its plan may depend on, other than the tables' definitions and the cluster's
/// format.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Shape {
    pub text: String,
    pub parameters: Vec<Argument>,
    pub zone: Option<Zone>,
    /// See [`crate::Options::estimate`].
    pub allows_estimate: bool,
    /// See [`crate::Options::row_limit`].
    pub row_limit: Option<usize>,
    pub dialect: Dialect,
    /// See [`Options::join_rewrites`].
    pub join_rewrites: bool,
}

/// The values that were cut from the end of an `IN` list.
#[derive(Clone)]
pub struct CutOff {
    /// The slot of the last value that the list has kept.
    pub after: usize,
    pub values: Vec<Value>,
}

/// What [`Lift::Lists`] has done beyond [`Lift::Values`].
#[derive(Default)]
pub struct Further {
    pub cut_off: Vec<CutOff>,
    pub has_times_outside_where: bool,
}

/// What planning is told about a parameter.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Argument {
    Known(Parameter),
    /// Only the parameter's type, if that is known. Its value is supplied when the plan is bound.
    Slot(Option<ColumnType>),
    /// A slot for the text of a [`Parameter::FineTime`].
    TimeText,
    /// A slot for the text of a [`Parameter::FineInstant`].
    InstantText,
}

/// The letters that give a lifted literal's type, as in `$s`. They are numbered in the order of the text.
const TAGS: [(&str, ColumnType); 4] =
    [("$t", ColumnType::Timestamp), ("$s", ColumnType::String), ("$l", ColumnType::Long), ("$d", ColumnType::Double)];

/// The type of the literal that a placeholder such as `$s` stands for.
pub fn lifted_kind(placeholder: &str) -> Option<ColumnType> {
    TAGS.iter().find(|(tag, _)| *tag == placeholder).map(|(_, kind)| *kind)
}

/// Whether a string may stand for another day than that of its instant, so that the planner must see it.
fn may_be_another_day(text: &str, zone: Option<Zone>) -> bool {
    day_with_foreign_offset(text, zone).is_some()
}

/// The bytes of a query together with those of its string parameters.
pub fn text_bytes(sql: &str, parameters: &[Parameter]) -> usize {
    sql.len() + parameters.iter().map(Parameter::text_bytes).sum::<usize>()
}

/// The shape of a statement, or `None` if the text is too long or the lexer gives up on it. The lifted literals are
/// appended to `slots`.
pub fn of(sql: &str, parameters: &[Parameter], options: Options, lift: Lift, slots: &mut Vec<Value>) -> Option<Shape> {
    with_cut_lists(sql, parameters, options, lift, slots).map(|(shape, _)| shape)
}

/// As [`of`], and also returns what [`Lift::Lists`] has done further.
pub fn with_cut_lists(
    sql: &str,
    parameters: &[Parameter],
    options: Options,
    lift: Lift,
    slots: &mut Vec<Value>,
) -> Option<(Shape, Further)> {
    let Options { time_zone: zone, estimate: allows_estimate, row_limit, dialect, .. } = options;
    let is_long = text_bytes(sql, parameters) > MAX_TEXT_BYTES;
    if is_long && (lift != Lift::Lists || sql.len() > MAX_BYTES_WITH_LISTS) {
        return None;
    }
    let (text, inspected, further) = (String::with_capacity(sql.len()), BTreeSet::new(), Further::default());
    let mut lexer = Lexer { sql, zone, lift, slots, text, copied: 0, inspected, has_template: false, further };
    lexer.run()?;
    let kept_bytes = || text_bytes(&lexer.text, parameters) + lexer.slots.iter().map(Value::text_bytes).sum::<usize>();
    if is_long && (lexer.further.cut_off.is_empty() || kept_bytes() > MAX_TEXT_BYTES) {
        return None;
    }
    let argument = |(place, parameter): (usize, &Parameter)| match parameter.kind() {
        Some(ColumnType::Timestamp) => Argument::Slot(Some(ColumnType::Timestamp)),
        _ if matches!(parameter, Parameter::FineTime(_)) => Argument::TimeText,
        _ if matches!(parameter, Parameter::FineInstant(_)) => Argument::InstantText,
        _ if lexer.inspected.contains(&place) => Argument::Known(parameter.clone()),
        _ if matches!(parameter, Parameter::Value(Value::Long(it)) if STAND_INS.contains(it)) => {
            Argument::Known(parameter.clone())
        }
        _ if matches!(parameter, Parameter::Value(Value::Double(it)) if decimals::is_ambiguous(*it) || it.is_nan()) => {
            Argument::Known(parameter.clone())
        }
        _ if matches!(parameter, Parameter::Value(Value::String(it)) if may_be_array(it) || may_be_another_day(it, zone)) => {
            Argument::Known(parameter.clone())
        }
        _ if lexer.has_template
            && matches!(parameter, Parameter::Value(Value::String(it)) if without_offset(it).is_some()) =>
        {
            Argument::Known(parameter.clone())
        }
        Some(kind) if lift != Lift::Times => Argument::Slot(Some(kind)),
        _ => Argument::Known(parameter.clone()),
    };
    let shape = Shape {
        parameters: parameters.iter().enumerate().map(argument).collect(),
        text: lexer.text,
        zone,
        allows_estimate,
        row_limit,
        dialect,
        join_rewrites: options.join_rewrites,
    };
    Some((shape, lexer.further))
}

/// The token before this one, as far as it matters.
#[derive(Clone, Copy, PartialEq)]
enum PreviousToken {
    /// A comparison, `BETWEEN` or `AND`.
    Comparison,
    In,
    /// A function whose first argument is a time to be read.
    TimeParser,
    /// A function whose first argument is a time to be read if it is a string and a template follows.
    TemplateTimeParser,
    InInterval,
    /// A word after which the planner looks at a literal: whether one of several results spells a number, at a path, or for a slip.
    Inspector,
    /// The word `TIMESTAMP` or `DATE`, which started here.
    Timestamp(usize),
    Date(usize),
    Open,
    Comma,
    Other,
}

/// What the lexer knows about one level of brackets.
#[derive(Clone, Copy)]
struct Brackets {
    in_where: bool,
    opened_after: PreviousToken,
}

/// Copies a query's text in one pass, replacing the literals that it lifts.
struct Lexer<'a> {
    sql: &'a str,
    zone: Option<Zone>,
    lift: Lift,
    slots: &'a mut Vec<Value>,
    text: String,
    /// `text` is the shape of `sql[..copied]`.
    copied: usize,
    /// The places of the parameters that stand where planning may look at a literal's value. They must be known to it.
    inspected: BTreeSet<usize>,
    /// Whether a time is read by a template, for which the planner must know if its text has an offset.
    has_template: bool,
    further: Further,
}

fn is_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || byte == b'$'
}

impl Lexer<'_> {
    fn run(&mut self) -> Option<()> {
        let (sql, bytes) = (self.sql, self.sql.as_bytes());
        let mut outer = SmallVec::<[Brackets; 8]>::new();
        let mut here = Brackets { in_where: false, opened_after: PreviousToken::Other };
        let (mut at, mut after, mut about_time) = (0, PreviousToken::Other, false);
        let mut marks = 0..;
        while let Some(&byte) = bytes.get(at) {
            let start = at;
            at += 1;
            after = match byte {
                b' ' | b'\t' | b'\n' | b'\r' => continue,
                b'a'..=b'z' | b'A'..=b'Z' | b'_' => {
                    at += bytes[at..].iter().take_while(|byte| is_word(**byte)).count();
                    if matches!(bytes.get(at), Some(b'\'' | b'"' | b'&')) {
                        return None; // E'...', U&'...' and the like have their own escapes
                    }
                    let word = &sql[start..at];
                    let next = keyword(word, start, after, &mut here.in_where);
                    self.has_template |= next == PreviousToken::TemplateTimeParser;
                    about_time = word == TIME || (about_time && next != PreviousToken::Other);
                    next
                }
                b'"' => {
                    at = self.closing(start)?;
                    about_time = &sql[start + 1..at - 1] == TIME;
                    PreviousToken::Other
                }
                b'\'' | b'0'..=b'9' => {
                    at = if byte == b'\'' { self.closing(start)? } else { self.number_end(start)? };
                    if here.in_where {
                        self.literal(start, at, after, here.opened_after, about_time);
                    } else if self.lift == Lift::Lists && about_time && matches!(after, PreviousToken::Timestamp(_)) {
                        self.literal(start, at, after, here.opened_after, about_time);
                        self.further.has_times_outside_where = true;
                    }
                    PreviousToken::Other
                }
                b'(' => {
                    outer.push(here);
                    here.opened_after = after;
                    PreviousToken::Open
                }
                b')' => {
                    if self.lift == Lift::Lists && here.opened_after == PreviousToken::In {
                        self.cut_list(start);
                    }
                    here = outer.pop()?;
                    PreviousToken::Other
                }
                b'-' | b'/' if matches!(bytes.get(start..=at), Some(b"--" | b"/*")) => {
                    at = self.comment(start)?;
                    continue;
                }
                b'$' | b'?' => {
                    let place = if byte == b'?' {
                        marks.next()?
                    } else {
                        at = self.number_end(at)?;
                        sql[start + 1..at].parse::<usize>().ok()?.checked_sub(1)?
                    };
                    if !here.in_where
                        || after == PreviousToken::Inspector
                        || outer.iter().chain([&here]).any(|it| it.opened_after == PreviousToken::Inspector)
                    {
                        self.inspected.insert(place);
                    }
                    PreviousToken::Other
                }
                b'=' | b'<' | b'>' => PreviousToken::Comparison,
                b',' => PreviousToken::Comma,
                b'*' | b'.' | b'+' | b'-' | b'/' | b'%' | b'!' | b'|' | b':' | b';' | b'~' | b'[' | b']' => {
                    PreviousToken::Other
                }
                _ => return None,
            };
        }
        self.text.push_str(&sql[self.copied..]);
        Some(())
    }

    /// Cuts short the list that closes at `end`, if it has nothing but many lifted literals of one type.
    fn cut_list(&mut self, end: usize) {
        if !self.sql[self.copied..end].trim_ascii_start().is_empty() {
            return;
        }
        let Some((before, list)) = self.text.rsplit_once('(') else { return };
        let items = list.split(',').map(str::trim_ascii);
        let Some((tag, _)) = TAGS.iter().find(|(tag, _)| items.clone().all(|item| item == *tag)) else { return };
        if let Some(cut @ 1..) = items.count().checked_sub(LISTED) {
            let values = self.slots.split_off(self.slots.len() - cut);
            self.further.cut_off.push(CutOff { after: self.slots.len() - 1, values });
            self.text.replace_range(before.len() + 1.., &[*tag; LISTED].join(" , "));
            self.text.push(' ');
        }
    }

    /// The end of the quoted text that opens at `start`.
    fn closing(&self, start: usize) -> Option<usize> {
        let bytes = self.sql.as_bytes();
        let mut at = start;
        while bytes.get(at) == Some(&bytes[start]) {
            at += 2 + bytes[at + 1..].iter().position(|byte| *byte == bytes[start])?;
        }
        Some(at)
    }

    fn number_end(&self, start: usize) -> Option<usize> {
        let bytes = self.sql.as_bytes();
        let end = start + bytes[start..].iter().take_while(|byte| is_word(**byte) || **byte == b'.').count();
        (!matches!(bytes.get(end), Some(b'\'' | b'"' | b'&')) && !bytes[start..end].contains(&b'$')).then_some(end)
    }

    /// Leaves a comment out of the shape, since some clients number their queries in one. Returns its end.
    fn comment(&mut self, start: usize) -> Option<usize> {
        let rest = &self.sql[start + 2..];
        let length = match self.sql.as_bytes()[start] {
            b'-' => rest.find('\n').unwrap_or(rest.len()),
            _ => rest.find("*/")? + 2,
        };
        let apart = self.sql[..start].bytes().next_back().is_none_or(|byte| byte.is_ascii_whitespace());
        let plain = !rest[..length].trim_end().contains('\r') && !rest[..length].contains("/*");
        (apart && plain).then(|| self.replace(start, start + 2 + length, ""))
    }

    /// Lifts the literal at `start..end` if the tokens before it show that it is compared with something or parsed as a
    /// time.
    fn literal(
        &mut self,
        start: usize,
        end: usize,
        after: PreviousToken,
        opened_after: PreviousToken,
        about_time: bool,
    ) {
        let text = &self.sql[start..end];
        let quoted = text.strip_prefix('\'').and_then(|text| text.strip_suffix('\''));
        match (after, opened_after) {
            _ if quoted.is_some_and(may_be_array) => return,
            (PreviousToken::Timestamp(word), _) => {
                if let Some((time, false)) = quoted.and_then(|text| calendar::read_time(text, self.zone)) {
                    self.lift(word, end, Value::Long(time), ColumnType::Timestamp);
                }
                return;
            }
            _ if quoted.is_some_and(|it| may_be_another_day(it, self.zone)) => return,
            (PreviousToken::Date(word), _) if quoted.is_some() => {
                self.replace(word, start, "CAST(");
                self.literal(start, end, PreviousToken::Open, PreviousToken::TimeParser, true);
                self.replace(end, end, "AS DATE)");
                return;
            }
            (PreviousToken::Open, PreviousToken::TimeParser) | (PreviousToken::Comma, PreviousToken::InInterval) => {}
            (PreviousToken::Open, PreviousToken::TemplateTimeParser)
                if quoted.is_some_and(|it| without_offset(it).is_none()) && self.sql[end..].starts_with(',') => {}
            (PreviousToken::Comparison, _) | (PreviousToken::Open | PreviousToken::Comma, PreviousToken::In)
                if about_time || self.lift != Lift::Times => {}
            _ => return,
        }
        if let Some(text) = quoted {
            self.lift(start, end, Value::String(text.replace("''", "'")), ColumnType::String);
        } else if let Ok(long) = text.parse() {
            if !STAND_INS.contains(&long) {
                self.lift(start, end, Value::Long(long), ColumnType::Long);
            }
        } else if let (true, Ok(double)) = (text.contains('.'), text.parse())
            // The double must say all that a comparison needs of the literal.
            && Neighbours::of(text).is_none()
        {
            self.lift(start, end, Value::Double(double), ColumnType::Double);
        }
    }

    fn lift(&mut self, start: usize, end: usize, value: Value, kind: ColumnType) {
        self.slots.push(value);
        self.replace(start, end, TAGS.iter().find(|(_, it)| *it == kind).map_or("", |(tag, _)| tag));
    }

    fn replace(&mut self, start: usize, end: usize, with: &str) -> usize {
        self.text.extend([&self.sql[self.copied..start], " ", with, " "]);
        self.copied = end;
        end
    }
}

/// Classifies a word for the token that follows it, and notes whether a `WHERE` clause starts or ends there.
fn keyword(word: &str, start: usize, after: PreviousToken, in_where: &mut bool) -> PreviousToken {
    let mut upper = [0; 20];
    let Some(upper) = upper.get_mut(..word.len()) else { return PreviousToken::Other };
    upper.copy_from_slice(word.as_bytes());
    upper.make_ascii_uppercase();
    match &*upper {
        b"AND" | b"BETWEEN" => return PreviousToken::Comparison,
        b"IN" => return PreviousToken::In,
        b"TIME_PARSE" | b"MILLIS_TO_TIMESTAMP" | b"CAST" => return PreviousToken::TimeParser,
        b"TO_TIMESTAMP" | b"TO_DATE" => return PreviousToken::TemplateTimeParser,
        b"TIME_IN_INTERVAL" => return PreviousToken::InInterval,
        b"COALESCE" | b"NVL" | b"IFNULL" | b"NULLIF" | b"GREATEST" | b"LEAST" | b"THEN" | b"ELSE" | b"JSON_VALUE"
        | b"JSON_QUERY" | b"JSON_QUERY_ARRAY" | b"JSON_KEYS" | b"REGEXP_REPLACE" | b"CEIL" | b"CEILING" | b"ROUND"
        | b"DATE_PART" => {
            return PreviousToken::Inspector;
        }
        b"TIMESTAMP" => return PreviousToken::Timestamp(start),
        b"DATE" => return PreviousToken::Date(start),
        b"WHERE" => *in_where = after != PreviousToken::Open, // not an aggregate's FILTER (WHERE ...)
        b"SELECT" | b"GROUP" | b"HAVING" | b"ORDER" | b"LIMIT" | b"OFFSET" | b"WINDOW" | b"QUALIFY" => {
            *in_where = false
        }
        _ => {}
    }
    PreviousToken::Other
}

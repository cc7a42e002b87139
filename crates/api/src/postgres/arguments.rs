//! The values that a client binds to parameters, and how arrays and intervals among them are written into the query.
//!
//! Drivers send a list as one parameter, as in `site = ANY($1)`. That becomes `site IN ($1, $2, $3)`, which prunes, is
//! pushed down and has its plan cached like any other list.

use super::{
    tokens::{Token, Tokens},
    values::EPOCH,
};
use crate::{ApiError, Code};
use baton_pg_catalog::{Category, Type, arrays};
use baton_sql::{
    Parameter,
    pg_catalog::{own_type, parameter_type},
};
use baton_types::{
    Value, Zone,
    time::DAY,
    time_text::{parse_time, without_offset},
};
use bytes::Buf;
use chrono::{DateTime, TimeDelta};
use std::collections::{BTreeMap, BTreeSet};

/// Parameters are numbered in 16 bits, and each element of an array becomes one.
const MAX_PARAMETERS: usize = u16::MAX as usize;
/// The size limit of a query after expansion, which is the longest query that the engine accepts.
const MAX_EXPANDED_BYTES: usize = 4 << 20;
const NULL: Parameter = Parameter::Value(Value::Null);

#[derive(Clone)]
pub enum Argument {
    One(Parameter),
    /// The midnight of a date. The engine has no parameters of that type, so a cast is written into the query.
    Date(Parameter),
    /// The text of a JSON value, which gets a cast too.
    Json(Parameter),
    /// Stands for any one value while a query is described.
    Unbound,
    /// An array's elements, and the array's type.
    Array(Vec<Parameter>, Type),
    /// A null of this type of array.
    NullArray(Type),
    /// The text of an `INTERVAL` literal. Our SQL has interval literals but no interval values, so this is written into
    /// the query.
    Interval(String),
}

/// Looks up a parameter's declared type by its OID. Returns `None` if the client left the type for us to infer.
pub fn declared_type(id: u32) -> Result<Option<Type>, ApiError> {
    match Type::with_id(id) {
        _ if id == 0 || id == Type::UNKNOWN.id() => Ok(None),
        Some(kind) if is_readable(kind) => Ok(Some(kind)),
        _ => Err(Code::Unsupported.because(format!("parameters of the type with the id {id} are not supported"))),
    }
}

fn is_readable(kind: Type) -> bool {
    kind != Type::UNKNOWN && kind.element().category() != Category::Other || kind == Type::INTERVAL
}

impl Argument {
    pub fn read(bytes: Option<&[u8]>, kind: Type, is_binary: bool, zone: Option<Zone>) -> Result<Self, ApiError> {
        let Some(bytes) = bytes else {
            return Ok(if kind.is_array() {
                Self::NullArray(kind)
            } else if matches!(kind, Type::JSON | Type::JSONB) {
                Self::Json(NULL)
            } else {
                Self::One(Parameter::null(parameter_type(kind)))
            });
        };
        let reader = Reader { kind: kind.element(), is_binary, zone };
        let argument = match kind {
            Type::INTERVAL => reader.interval(bytes).map(Self::Interval),
            Type::DATE => reader.value(bytes).map(Self::Date),
            Type::JSON | Type::JSONB => reader.value(bytes).map(Self::Json),
            _ if kind.is_array() => reader.array(bytes).map(|elements| Self::Array(elements, kind)),
            _ => reader.value(bytes).map(Self::One),
        };
        argument.ok_or_else(|| {
            let start = String::from_utf8_lossy(&bytes[..bytes.len().min(100)]);
            let limit = if kind.is_array() { " of one dimension and at most 65,535 elements" } else { "" };
            Code::InvalidQuery.because(format!("{start:?} is not a {kind}{limit}"))
        })
    }

    /// For a `timestamptz` in a query that converts zones. The engine reads a time with a fraction of a millisecond as a
    /// `TIMESTAMP '...'`, which would be a local time there.
    pub fn into_instant(self) -> Self {
        match self {
            Self::One(Parameter::FineTime(text)) => Self::One(Parameter::FineInstant(text)),
            other => other,
        }
    }

    /// For a `timestamp` in a query that converts zones. As its text it is a `TIMESTAMP '...'`, and so a local time there.
    pub fn into_clock(self) -> Self {
        match self {
            Self::One(Parameter::Clock(_, text)) => Self::One(Parameter::FineTime(text)),
            // The session's zone is UTC, or the time would have come with its text.
            Self::One(Parameter::Timestamp(time)) if let Some(time) = DateTime::from_timestamp_millis(time) => {
                Self::One(Parameter::FineTime(time.naive_utc().to_string()))
            }
            other => other,
        }
    }

    /// A placeholder argument of the given type, with which a query can be described before it has arguments.
    pub fn example(kind: Option<Type>) -> Self {
        match kind {
            Some(Type::INTERVAL) => Self::Interval("1 day".into()),
            Some(kind) if kind.is_array() => Self::Array(vec![NULL], kind),
            Some(Type::JSON | Type::JSONB) => Self::Json(NULL),
            _ => Self::Unbound,
        }
    }

    pub fn bytes(&self) -> usize {
        let of = |parameter: &Parameter| size_of::<Self>() + parameter.text_bytes();
        match self {
            Self::One(parameter) | Self::Date(parameter) | Self::Json(parameter) => of(parameter),
            Self::Array(elements, _) => elements.iter().map(of).sum(),
            Self::NullArray(_) | Self::Unbound => size_of::<Self>(),
            Self::Interval(text) => size_of::<Self>() + text.len(),
        }
    }
}

/// Collects a message's arguments, and fails as soon as their arrays have too many elements. A decoded element takes
/// many times its size in the message, so the check cannot wait until the end.
pub fn within_limit(arguments: impl Iterator<Item = Result<Argument, ApiError>>) -> Result<Vec<Argument>, ApiError> {
    let mut elements = 0;
    let count = |argument: Result<Argument, ApiError>| {
        if let Ok(Argument::Array(array, _)) = &argument {
            elements += array.len();
        }
        if elements > MAX_PARAMETERS { Err(too_many_elements()) } else { argument }
    };
    arguments.map(count).collect()
}

fn too_many_elements() -> ApiError {
    Code::TooLarge.because("the query's arrays have too many elements")
}

struct Reader {
    kind: Type,
    is_binary: bool,
    zone: Option<Zone>,
}

impl Reader {
    fn value(&self, bytes: &[u8]) -> Option<Parameter> {
        match self.is_binary && self.kind.category() != Category::Text {
            true => self.binary(bytes),
            false => self.text(str::from_utf8(bytes).ok()?),
        }
    }

    fn text(&self, text: &str) -> Option<Parameter> {
        Some(Parameter::Value(match self.kind.category() {
            Category::Time => return self.time(text.trim()),
            Category::Float if self.kind == Type::NUMERIC => return Parameter::decimal(text.trim()),
            Category::Integer => Value::Long(text.trim().parse().ok()?),
            Category::Float => Value::Double(text.trim().parse().ok()?),
            Category::Boolean => match text.trim().to_lowercase().as_str() {
                "t" | "true" | "1" => Value::Boolean(true),
                "f" | "false" | "0" => Value::Boolean(false),
                _ => return None,
            },
            // In its binary form, `jsonb` is its text after a version number.
            _ if self.is_binary && self.kind == Type::JSONB => Value::String(text.strip_prefix('\u{1}')?.into()),
            _ => Value::String(text.into()),
        }))
    }

    /// As in PostgreSQL, a date is the day that is written, whatever time or offset a driver adds to it.
    fn time(&self, text: &str) -> Option<Parameter> {
        let (whole, (day, rest)) = (self.instant(text)?, split_after_day(text));
        let is_day = self.kind == Type::DATE || self.kind == Type::TIMESTAMP && rest.trim().starts_with(['+', '-']);
        if is_day { Parameter::time(day, self.zone) } else { Some(whole) }
    }

    /// A `timestamp` is only its text if its instant would not give that back, as in an hour that the session's zone skips.
    fn instant(&self, text: &str) -> Option<Parameter> {
        let shown = |time| Some(self.zone?.local(time)?.naive_local().and_utc().timestamp_millis());
        Some(match Parameter::time(text, self.zone)? {
            Parameter::Timestamp(time)
                if self.kind == Type::TIMESTAMP
                    && let Some(shown) = shown(time) =>
            {
                let clock = without_offset(text).unwrap_or(text);
                match parse_time(clock, None) == Some(shown) {
                    true => Parameter::Clock(time, clock.into()),
                    false => Parameter::FineTime(text.into()),
                }
            }
            time => time,
        })
    }

    fn binary(&self, bytes: &[u8]) -> Option<Parameter> {
        let time = |since_epoch: TimeDelta, offset: &str| {
            let time = DateTime::from_timestamp_millis(EPOCH)?.checked_add_signed(since_epoch)?;
            self.instant(&format!("{}{offset}", time.format("%Y-%m-%dT%H:%M:%S%.f")))
        };
        Some(Parameter::Value(match self.kind {
            Type::DATE => return time(TimeDelta::try_milliseconds(integer(bytes)?.checked_mul(DAY)?)?, ""),
            Type::TIMESTAMP => return time(TimeDelta::microseconds(integer(bytes)?), ""),
            Type::TIMESTAMPTZ => match integer(bytes)? {
                // The least and the greatest value are PostgreSQL's infinities.
                micros if micros % 1_000 == 0 || micros == i64::MIN || micros == i64::MAX => {
                    return Some(Parameter::Timestamp(micros.div_euclid(1_000) + EPOCH));
                }
                micros => return time(TimeDelta::microseconds(micros), "Z"),
            },
            Type::NUMERIC => return Parameter::decimal(&numeric(bytes)?),
            Type::BOOL => Value::Boolean(integer(bytes)? != 0),
            Type::FLOAT4 => Value::Double(baton_decode::double_of_float(f32::from_be_bytes(bytes.try_into().ok()?))),
            Type::FLOAT8 => Value::Double(f64::from_be_bytes(bytes.try_into().ok()?)),
            _ => Value::Long(integer(bytes)?),
        }))
    }

    fn interval(&self, mut bytes: &[u8]) -> Option<String> {
        if !self.is_binary {
            // Drivers end an interval's text with hours, minutes and seconds, as in `2 days 1:30:00`.
            let text = str::from_utf8(bytes).ok()?.trim();
            let (units, clock) = text.rsplit_once(' ').unwrap_or(("", text));
            let [hours, minutes, seconds] = clock.splitn(4, ':').collect::<Vec<_>>()[..] else {
                return Some(text.into());
            };
            let sign = if hours.starts_with('-') { "-" } else { "" };
            return Some(
                format!("{units} {hours} hours {sign}{minutes} minutes {sign}{seconds} seconds").trim_start().into(),
            );
        }
        let (micros, days, months) = (bytes.try_get_i64().ok()?, bytes.try_get_i32().ok()?, bytes.try_get_i32().ok()?);
        Some(format!("{months} months {days} days {micros} microseconds"))
    }

    fn array(&self, mut bytes: &[u8]) -> Option<Vec<Parameter>> {
        if !self.is_binary {
            let elements = arrays::parse(str::from_utf8(bytes).ok()?, MAX_PARAMETERS)?;
            return elements
                .iter()
                .map(|it| it.as_ref().map_or(Some(NULL), |text| self.value(text.as_bytes())))
                .collect();
        }
        // A binary array starts with its number of dimensions, a flag for nulls, and its elements' type. Unless it is
        // empty, its length and first index follow.
        let mut word = || bytes.try_get_u32().ok();
        let count = match (word()?, word()?, word()?) {
            (0, ..) => 0,
            (1, ..) => (word().filter(|count| *count as usize <= MAX_PARAMETERS)?, word()?).0,
            _ => return None,
        };
        let mut element = || match usize::try_from(bytes.try_get_i32().ok()?) {
            Ok(length) => self.value(bytes.split_off(..length)?),
            Err(_) => Some(NULL),
        };
        (0..count).map(|_| element()).collect()
    }
}

fn integer(bytes: &[u8]) -> Option<i64> {
    let (first, rest) = bytes.split_first().filter(|_| bytes.len() <= 8)?;
    Some(rest.iter().fold(i64::from(*first as i8), |sum, byte| sum << 8 | i64::from(*byte)))
}

/// Writes out a binary `numeric`: a digit count, a weight, a sign, a scale, and then digits in base 10,000.
fn numeric(bytes: &[u8]) -> Option<String> {
    let words: Vec<_> = bytes.chunks(2).map(integer).collect::<Option<_>>()?;
    let ([count, weight, sign @ (0 | 0x4000), _], digits) = words.split_first_chunk()? else { return None };
    let digits: String = digits.iter().map(|digit| format!("{digit:04}")).collect();
    let sign = if *sign == 0 { "" } else { "-" };
    Some(format!("{sign}0{digits}e{}", 4 * (weight + 1 - count)))
}

/// Splits the text of a time after its year, month and day.
fn split_after_day(text: &str) -> (&str, &str) {
    let third_separator = text.match_indices(|it: char| !it.is_ascii_digit()).nth(2);
    text.split_at(third_separator.map_or(text.len(), |(at, _)| at))
}

/// A query whose array and interval arguments have been written out, so that the engine can run it.
#[derive(Default)]
pub struct Expanded {
    pub sql: String,
    /// Each argument, or its first element, keeps its place. The other elements come after all of those.
    pub parameters: Vec<Parameter>,
    /// The places of the parameters that follow `ANY` or `ALL`.
    pub arrays: BTreeSet<usize>,
}

/// Rewrites `sql` so that it needs no array, date, JSON or interval parameters. `needs_expansion` is false if the text is known
/// to have no arrays and no frames.
pub fn expand(sql: &str, needs_expansion: bool, arguments: &[Argument]) -> Result<Expanded, ApiError> {
    let first = |argument: &Argument| match argument {
        Argument::One(parameter) | Argument::Date(parameter) | Argument::Json(parameter) => parameter.clone(),
        Argument::Array(elements, _) => elements.first().cloned().unwrap_or(NULL),
        Argument::NullArray(_) | Argument::Interval(_) | Argument::Unbound => NULL,
    };
    let expanded = Expanded { parameters: arguments.iter().map(first).collect(), ..Expanded::default() };
    if !needs_expansion && arguments.iter().all(|it| matches!(it, Argument::One(_) | Argument::Unbound)) {
        return Ok(Expanded { sql: sql.into(), ..expanded });
    }
    let mut expander = Expander { sql, arguments, expanded, numbers: BTreeMap::new() };
    let (mut tokens, mut copied) = (Tokens::new(sql), 0);
    while let Some(token) = tokens.peek() {
        if expander.skip_typed_dates(&mut tokens) {
            continue;
        }
        let mut ahead = tokens.clone();
        let Some(written) =
            expander.frame_offset(&mut ahead).or_else(|| expander.membership(&mut ahead)).or_else(|| {
                tokens.next();
                ahead = tokens.clone();
                expander.parameter(token, &mut ahead)
            })
        else {
            continue;
        };
        expander.expanded.sql.extend([&sql[copied..token.start], " ", &written]);
        (copied, tokens) = (ahead.offset(), ahead);
        if expander.expanded.sql.len() > MAX_EXPANDED_BYTES || expander.expanded.parameters.len() > MAX_PARAMETERS {
            return Err(too_many_elements());
        }
    }
    let mut expanded = expander.expanded;
    expanded.sql += &sql[copied..];
    // The engine refuses a value for a parameter that the text no longer has.
    let last_used = Tokens::new(&expanded.sql).filter_map(|token| token.parameter()).max();
    expanded.parameters.truncate(last_used.map_or(0, |place| place + 1));
    Ok(expanded)
}

struct Expander<'a> {
    sql: &'a str,
    arguments: &'a [Argument],
    expanded: Expanded,
    /// For each array that has been met, the numbers of the parameters that are its elements.
    numbers: BTreeMap<usize, Vec<usize>>,
}

impl Expander<'_> {
    /// Consumes dates that need no cast: one after a type's name, or the first items of an `IN` list, which casts would make costly.
    fn skip_typed_dates(&self, tokens: &mut Tokens) -> bool {
        let eat_date = |ahead: &mut Tokens| {
            let argument = ahead.next().and_then(|it| self.arguments.get(it.parameter()?));
            matches!(argument, Some(Argument::Date(_)))
        };
        let (start, mut ahead) = (tokens.offset(), tokens.clone());
        if ahead.eat("in (") {
            while eat_date(&mut ahead) && ahead.eat_any(&[",", ")"]) {
                *tokens = ahead.clone();
            }
        } else if ahead.eat_any(&["date", "timestamp", "timestamptz", "time zone"]) && eat_date(&mut ahead) {
            *tokens = ahead;
        }
        tokens.offset() != start
    }

    /// Consumes a parameter that is the offset of a frame, and returns its number, since the engine takes only a literal there.
    fn frame_offset(&self, tokens: &mut Tokens) -> Option<String> {
        let mut ahead = tokens.clone();
        let is_cast = ahead.eat("cast (");
        let place = ahead.next()?.parameter()?;
        let kind = cast(self.sql, if is_cast { "as" } else { ": :" }, &mut ahead);
        if kind.is_some_and(|it| it.category() != Category::Integer)
            || is_cast && !ahead.eat(")")
            || !ends_offset(&ahead)
        {
            return None;
        }
        let number = match self.arguments.get(place) {
            Some(Argument::One(Parameter::Value(Value::Long(number)))) => *number,
            Some(Argument::Unbound) => 0,
            _ => return None,
        };
        *tokens = ahead;
        Some(number.to_string())
    }

    /// Consumes `= ANY (array)` or `<> ALL (array)`, and returns it rewritten with `IN` or `NOT IN`.
    fn membership(&mut self, tokens: &mut Tokens) -> Option<String> {
        let is_after_comparison = self.sql[..tokens.offset()].ends_with(['<', '>', '!']);
        let is_any = !is_after_comparison && tokens.eat("= any (");
        if !is_any && !tokens.eat_any(&["< > all (", "! = all ("]) {
            return None;
        }
        let list = self.list(tokens).filter(|_| tokens.eat(")"))?;
        Some(match (is_any, list.trim().is_empty()) {
            (true, false) => format!("IN ({list})"),
            (false, false) => format!("NOT IN ({list})"),
            // SQL has no empty `IN` list. The first expression is false for every value, including null, and the second
            // is true.
            (true, true) => "IN (NULL) IS TRUE".into(),
            (false, true) => "IN (NULL) IS NOT TRUE".into(),
        })
    }

    /// Consumes a parameter, `'{a,b}'` or `ARRAY[a, b]`, and returns its elements separated by commas.
    fn list(&mut self, tokens: &mut Tokens) -> Option<String> {
        if tokens.eat("array [") {
            return self.items(tokens);
        }
        let (token, cast) = (tokens.next()?, cast(self.sql, ": :", tokens));
        tokens.peek().filter(|next| next.is(")"))?;
        let (elements, kind) = match token.parameter() {
            // The engine reads a string that is cast to an array.
            Some(place) if cast.is_some_and(Type::is_array) && !self.is_list(place) => return None,
            Some(place) => {
                self.expanded.arrays.insert(place);
                self.elements(place)
            }
            None if token.is("null") => (vec!["NULL".into()], None),
            None => {
                let literal = |element: Option<String>| element.map_or(Value::Null, Value::String).to_string();
                (arrays::parse(&token.string()?, MAX_PARAMETERS)?.into_iter().map(literal).collect(), None)
            }
        };
        Some(with_cast(elements, kind, cast))
    }

    /// Consumes the items after `ARRAY[` and its closing bracket, and returns them separated by commas. As in PostgreSQL, an
    /// item that is a list stands for all its elements.
    fn items(&mut self, tokens: &mut Tokens) -> Option<String> {
        let (mut items, mut bytes) = (Vec::new(), 0);
        loop {
            let item = self.listed_item(tokens).or_else(|| self.item(tokens))?;
            bytes += item.len();
            items.extend(Some(item).filter(|it| !it.trim().is_empty()));
            // Written out in the usual way, the query is refused for its length.
            if bytes > MAX_EXPANDED_BYTES {
                return None;
            }
            if tokens.next()?.is("]") {
                return Some(items.join(","));
            }
        }
    }

    /// Consumes an item that is a list, and returns its elements. A null list has none.
    fn listed_item(&mut self, tokens: &mut Tokens) -> Option<String> {
        let mut ahead = tokens.clone();
        let place = ahead.next()?.parameter().filter(|place| self.is_list(*place))?;
        let cast = cast(self.sql, ": :", &mut ahead);
        ahead.peek().filter(|next| next.is(",") || next.is("]"))?;
        *tokens = ahead;
        let (elements, kind) = self.elements(place);
        Some(if kind.is_some() { with_cast(elements, kind, cast) } else { String::new() })
    }

    /// Consumes any other item, unless it has an array inside. Its intervals are written out.
    fn item(&mut self, tokens: &mut Tokens) -> Option<String> {
        let (mut item, mut copied, mut depth) = (String::new(), tokens.offset(), 0);
        loop {
            let token = tokens.peek()?;
            if token.is("[") || token.parameter().is_some_and(|place| self.is_list(place)) {
                return None;
            }
            if token.is("]") || depth == 0 && token.is(",") {
                return Some(item + &self.sql[copied..token.start]);
            }
            // The brackets of a list must be counted.
            if !token.is("in") && self.skip_typed_dates(tokens) {
                continue;
            }
            tokens.next();
            depth += i32::from(token.is("(")) - i32::from(token.is(")"));
            if let Some(written) = self.parameter(token, tokens) {
                item.extend([&self.sql[copied..token.start], " ", &written]);
                copied = tokens.offset();
            }
            if item.len() > MAX_EXPANDED_BYTES {
                return None;
            }
        }
    }

    fn is_list(&self, place: usize) -> bool {
        matches!(self.arguments.get(place), Some(Argument::Array(..) | Argument::NullArray(_)))
    }

    /// The text that replaces the parameter `token` outside `ANY` and `ALL`, or `None` if it stays as it is.
    fn parameter(&mut self, token: Token, after: &mut Tokens) -> Option<String> {
        let place = token.parameter()?;
        match self.arguments.get(place)? {
            Argument::One(_) | Argument::Unbound => None,
            Argument::Json(_) if after.clone().eat_any(&[": : text", ": : varchar", "as text )", "as varchar )"]) => {
                None
            }
            Argument::Json(_) => Some(format!("CAST({} AS JSON)", token.text)),
            Argument::Date(_) => Some(format!("CAST({} AS DATE)", token.text)),
            Argument::Array(..) => Some(format!("ARRAY[{}]", self.elements(place).0.join(", "))),
            Argument::NullArray(kind) => {
                Some(format!("CAST({} AS {}[])", token.text, own_type(kind.element()).sql_name()))
            }
            Argument::Interval(text) => {
                after.eat(": : interval");
                Some(format!("INTERVAL {}", Value::String(text.clone())))
            }
        }
    }

    /// The parameters that are the elements of the argument at `place`, and its type. A null array is one null element.
    fn elements(&mut self, place: usize) -> (Vec<String>, Option<Type>) {
        let Some(Argument::Array(elements, kind)) = self.arguments.get(place) else {
            return (vec![format!("${}", place + 1)], None);
        };
        let parameters = &mut self.expanded.parameters;
        let numbers = self.numbers.entry(place).or_insert_with(|| {
            let second = parameters.len() + 1;
            parameters.extend(elements.iter().skip(1).cloned());
            [place + 1].into_iter().chain(second..).take(elements.len()).collect()
        });
        (numbers.iter().map(|number| format!("${number}")).collect(), Some(*kind))
    }
}

fn ends_offset(tokens: &Tokens) -> bool {
    tokens.peek().is_some_and(|next| next.is("preceding") || next.is("following"))
}

/// Separates the elements of an array of the type `kind` by commas, each with the array's `cast` if that changes its type.
fn with_cast(elements: Vec<String>, kind: Option<Type>, cast: Option<Type>) -> String {
    let cast = cast.filter(|_| kind != cast).map(|it| format!("::{}", it.element())).unwrap_or_default();
    elements.into_iter().map(|it| it + &cast).collect::<Vec<_>>().join(", ")
}

/// The first cast of a parameter.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cast {
    pub kind: Type,
    /// Whether it settles the parameter's type. As in PostgreSQL, an earlier use without a cast has the first say. A type
    /// that is written out cannot be inferred, so its cast always settles it.
    pub is_final: bool,
}

/// The casts of parameters, as in `$1::bigint[]` and `CAST($2 AS date)`. A number of rows in a frame counts as cast.
pub fn casts(sql: &str) -> BTreeMap<usize, Cast> {
    let (mut casts, mut used, mut tokens) = (BTreeMap::new(), BTreeSet::new(), Tokens::new(sql));
    let mut is_in_range = false;
    while let Some(token) = tokens.peek() {
        is_in_range = token.is("range") || is_in_range && !token.is("rows") && !token.is("groups");
        let operator = if tokens.eat("cast (") { "as" } else { ": :" };
        let Some(place) = tokens.clone().next().and_then(|token| token.parameter()) else {
            // After `CAST(`, another cast may start here.
            if operator != "as" {
                tokens.next();
            }
            continue;
        };
        tokens.next();
        let is_first = used.insert(place);
        let written = cast(sql, ": :", &mut tokens).or_else(|| cast(sql, operator, &mut tokens));
        let kind = written.or_else(|| (!is_in_range && ends_offset(&tokens)).then_some(Type::INT8));
        if let Some(kind) = kind.filter(|kind| is_readable(*kind)) {
            casts
                .entry(place)
                .or_insert(Cast { kind, is_final: is_first || kind.is_array() || kind == Type::INTERVAL });
        }
    }
    casts
}

/// The places of the parameters in `SUBSTRING(s FROM $1)`, which may be patterns, and so are text unless they are declared.
pub fn patterns(sql: &str) -> Vec<usize> {
    let (mut tokens, mut are_substrings, mut places) = (Tokens::new(sql), Vec::new(), Vec::new());
    while let Some(token) = tokens.next() {
        if token.is("(") || token.is("substring") && tokens.eat("(") {
            are_substrings.push(!token.is("("));
        } else if token.is(")") {
            are_substrings.pop();
        } else if token.is("from") && are_substrings.last() == Some(&true) {
            let mut ahead = tokens.clone();
            places.extend(ahead.next().and_then(|it| it.parameter()).filter(|_| ahead.eat(")")));
        }
    }
    places
}

/// The places of the parameters that are a whole argument where a function takes an array, without a cast.
pub fn arguments_of_array_functions(sql: &str) -> BTreeSet<usize> {
    let takes_array = |function: Token, argument: usize| {
        let name = function.name();
        match name.strip_prefix("array_").or(name.strip_prefix("mv_")) {
            Some("agg") => false,
            Some("prepend") => argument == 1,
            Some("append" | "offset_of" | "ordinal_of" | "to_string") => argument == 0,
            Some(_) => true,
            None => ["cardinality", "unnest"].contains(&name.as_str()) || name == "scalar_in_array" && argument == 1,
        }
    };
    // For each bracket that is open, the function that it belongs to, and the place of the present argument.
    let (mut brackets, mut places) = (Vec::new(), BTreeSet::new());
    let (mut tokens, mut previous) = (Tokens::new(sql), None::<Token>);
    while let Some(token) = tokens.next() {
        if token.is("(") || token.is("[") {
            brackets.push((previous.filter(|_| token.is("(")), 0));
        } else if token.is(")") || token.is("]") {
            brackets.pop();
        } else if let Some((function, argument)) = brackets.last_mut() {
            *argument += usize::from(token.is(","));
            if let Some(place) = token.parameter()
                && previous.is_some_and(|it| it.is("(") || it.is(","))
                && tokens.peek().is_some_and(|it| it.is(")") || it.is(","))
                && function.is_some_and(|it| takes_array(it, *argument))
            {
                places.insert(place);
            }
        }
        previous = Some(token);
    }
    places
}

/// Consumes `operator` and a type's name if those come next, and returns the type.
fn cast(sql: &str, operator: &str, tokens: &mut Tokens) -> Option<Type> {
    /// The most tokens in a type's name, as in `pg_catalog.timestamp with time zone[]`.
    const MAX_NAME_TOKENS: usize = 8;
    let mut ahead = tokens.clone();
    let start = ahead.eat(operator).then(|| ahead.offset())?;
    let names = std::iter::from_fn(|| {
        let end = ahead.next().filter(|token| !token.is("("))?.end();
        Some(Type::named(&sql[start..end]).map(|kind| (kind, ahead.clone())))
    });
    let (kind, after) = names.take(MAX_NAME_TOKENS).flatten().last()?;
    *tokens = after;
    Some(kind)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn expanded(sql: &str, arrays: &[&str]) -> (String, usize) {
        let read = |text: &&str| Argument::read(Some(text.as_bytes()), Type::INT8.array(), false, None).unwrap();
        let expanded = expand(sql, true, &arrays.iter().map(read).collect::<Vec<_>>()).unwrap();
        (expanded.sql.split_whitespace().collect::<Vec<_>>().join(" "), expanded.parameters.len())
    }

    #[test]
    fn arrays_become_lists() {
        for (sql, arrays, wanted, parameters) in [
            ("a=ANY($1) OR b <> ALL($2)", &["{1,2}", "{3,4}"][..], "a IN ($1, $3) OR b NOT IN ($2, $4)", 4),
            ("a = any($1::int8[]) OR f($1)", &["{1,2}"], "a IN ($1, $2) OR f( ARRAY[$1, $2])", 2),
            ("a = ANY($1::text[])", &["{1}"], "a IN ($1::text)", 1),
            ("a = ANY($1)", &["{}"], "a IN (NULL) IS TRUE", 0),
            ("a != ALL('{it''s,NULL}') AND b = ANY(ARRAY[1, 2])", &[], "a NOT IN ('it''s', NULL) AND b IN (1, 2)", 0),
            ("a >= ANY($1)", &["{1}"], "a >= ANY( ARRAY[$1])", 1),
            (
                "a = ANY(SELECT 1) AND b = ANY(c) AND '= ANY($1)'",
                &[],
                "a = ANY(SELECT 1) AND b = ANY(c) AND '= ANY($1)'",
                0,
            ),
        ] {
            assert_eq!(expanded(sql, arrays), (wanted.into(), parameters));
        }
    }

    #[test]
    fn casts_give_types() {
        let sql =
            "$1::timestamp with time zone AND CAST(CAST($2 AS int8[]) AS text), $3::varchar(9), ($4 AS name), $5::x";
        let types = [(0, Type::TIMESTAMPTZ), (1, Type::INT8.array()), (2, Type::VARCHAR)];
        assert_eq!(casts(sql), types.map(|(place, kind)| (place, Cast { kind, is_final: true })).into());
        let cast = |sql| casts(sql)[&0];
        assert_eq!(cast("$1::timestamptz, $1::date"), Cast { kind: Type::TIMESTAMPTZ, is_final: true });
        assert_eq!(cast("a > $1 AND b = $1::date"), Cast { kind: Type::DATE, is_final: false });
    }

    #[test]
    fn only_whole_arguments_of_array_functions_are_found() {
        let sql = "ARRAY_OVERLAP($1, f($2)) AND mv_contains(a, $3) AND array_append(ARRAY[$4, $5], $6::text) = $7";
        assert_eq!(arguments_of_array_functions(sql), [0, 2].into());
    }

    #[test]
    fn a_short_text_cannot_expand_without_bound() {
        let array = Argument::Array(vec![NULL; 60_000], Type::INT8.array());
        let refusal = expand(&"f($1)".repeat(10_000), true, &[array]).err().unwrap();
        assert_eq!(refusal.code, Code::TooLarge);
    }
}

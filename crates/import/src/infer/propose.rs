//! From what was seen in the fields to a table file, with a note on each choice that its owner should check.

use super::{
    profile::{Field, Profile, Scalar},
    times::TimeFormat,
};
use crate::input::USUAL_MARKERS;
use arrow_schema::DataType;
use baton_decode::TypeOfNull;
use baton_types::{ColumnType, TIME, TableSpec, convert, time};
use serde_json::{Value, json};
use std::collections::BTreeSet;

/// Objects that lie deeper than this in a record, or in an exploded element, become `json` columns.
const MAX_FLATTENED_DEPTH: usize = 3;
/// An object becomes `json` if it has on average under this share of all its names, since more are likely to come.
const FEWEST_MEMBERS_SHARE: f64 = 0.5;
/// A field can be the event time if a format fits this share of its values.
const FEWEST_TIMES_SHARE: f64 = 0.9;
/// A double keeps this many decimal digits.
const DOUBLE_DIGITS: u8 = 15;
/// The length limit of a proposed column name. It leaves room, within the 128 bytes that a name may have, for a number
/// that tells two names apart.
const LONGEST_NAME_BYTES: usize = 120;
/// Words in a field's name that say that its numbers are times.
const TIME_WORDS: [&str; 13] =
    ["time", "timestamp", "ts", "date", "datetime", "dt", "day", "month", "year", "at", "epoch", "created", "when"];

/// What the user has said about the table.
#[derive(Clone, Debug, Default, PartialEq, clap::Args, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hints {
    /// The field that has the event time, or its path [default: the first that holds times]
    #[arg(long, value_name = "FIELD", visible_alias = "time")]
    pub time_column: Option<String>,
    /// How that is written: epoch_s, epoch_ms, epoch_us, epoch_ns, or a pattern such as d/M/yyyy
    #[arg(long, value_name = "FORMAT")]
    pub time_format: Option<String>,
    /// For files that have no times: every row gets this one
    #[arg(long, value_name = "TIME")]
    pub fixed_time: Option<String>,
    /// Make a row of each element of this array
    #[arg(long, value_name = "PATH")]
    pub explode: Option<String>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum InferError {
    #[error("there are no records to infer a table from")]
    Empty,
    #[error("the records have too many different fields; write a table file with those that you need")]
    TooManyFields,
    #[error(
        "no field holds times, and each row needs one; name one of {0} as the time column, or give a fixed time. A spreadsheet must be saved with its dates as text, and its header in line 1"
    )]
    NoTime(String),
    #[error("the time column {0:?} is not among the fields, which are {1}")]
    NoSuchField(String, String),
    #[error("the format of the times in {0} is not known; give it, as a pattern such as d/M/yy H:mm")]
    UnknownFormat(String),
    #[error("the times in {0} could be {1} or {2}; give their format")]
    Ambiguous(String, String, String),
    #[error(
        "all or only some of the times in {0} look like {1}, and could be stored as other times; give their format, or write all alike"
    )]
    MixedUnits(String, &'static str),
    #[error("give the fixed time like 2027-01-04 or 2027-01-04T08:00:00Z, and without a time column or its format")]
    BadFixedTime,
    #[error("{0} is not an array in these records, so it cannot be exploded")]
    NoSuchArray(String),
    #[error(
        "line 1 has the time {0:?} in the place of a name; CSV needs a header, so add a line with the columns' names"
    )]
    NoHeader(String),
}

impl InferError {
    /// Whether [`Hints`] about the event time would resolve this error.
    pub fn is_about_time(&self) -> bool {
        matches!(self, Self::NoTime(_) | Self::UnknownFormat(_) | Self::Ambiguous(..) | Self::MixedUnits(..))
    }
}

pub struct Proposal {
    /// A table file.
    pub table: Value,
    pub notes: Vec<String>,
    /// Some of the records have no event time, as a note says.
    pub lacks_times: bool,
    /// The fields that hold amounts and yet became text. A load creates no such table unasked.
    pub amounts_as_text: Vec<String>,
    /// The fields that became text because a double would round them. The same holds for these.
    pub too_precise: Vec<String>,
    /// Nothing shows that line 1 of CSV is a header, so a load must be told.
    pub may_lack_header: bool,
}

/// A field that becomes a column.
struct Leaf<'a> {
    names: Vec<&'a str>,
    field: &'a Field,
    /// Every row has a value of it.
    is_always_there: bool,
}

impl Leaf<'_> {
    /// The field's path, as a column's `from` spells it.
    fn path(&self) -> String {
        path(&self.names)
    }

    fn is_scalar(&self) -> bool {
        let Field { objects, arrays, declared, .. } = self.field;
        objects + arrays == 0 && !declared.iter().any(DataType::is_nested)
    }

    /// The type that Parquet gives it, if that is a timestamp or a date.
    fn declared_time(&self) -> Option<ColumnType> {
        Some(self.field.scalar_type()).filter(|kind| self.is_scalar() && kind.stored() == ColumnType::Timestamp)
    }

    /// The formats that fit at least this share of its values.
    fn time_formats(&self, share: f64) -> Vec<&'static TimeFormat> {
        let times = &self.field.times;
        let fits = self.is_scalar() && times.best_fits() as f64 >= share * self.field.written_scalars() as f64;
        if fits { times.best() } else { Vec::new() }
    }

    /// The `format` with which it becomes the event time. A guess holds only if it misreads none of the values.
    fn guess_time_format(&self) -> Result<Option<&'static str>, InferError> {
        let (Field { times, is_quoted, is_unquoted, .. }, path) = (self.field, self.path());
        // Without a format, the column takes likely times in milliseconds and in the smaller units.
        let name =
            |format: &&'static TimeFormat| format.name().filter(|name| *name != "epoch_ms" || times.needs_format);
        let (formats, kind) = (self.time_formats(FEWEST_TIMES_SHARE), self.field.scalar_type());
        let guesses: Vec<_> = match &formats[..] {
            [a, b] => {
                let [a, b] = [a, b].map(|format| format.name().unwrap_or_default().to_owned());
                return Err(InferError::Ambiguous(path, a, b));
            }
            [format] => vec![name(format)],
            // Placeholders fit no format, but every unit reads them.
            _ if kind.is_number() => {
                let units = times.best().into_iter().filter(|it| matches!(it, TimeFormat::Epoch(_)));
                units.map(|it| name(&it)).chain([None]).collect()
            }
            _ => vec![None],
        };
        let doubts: Vec<_> = guesses.iter().map(|it| times.misread_by(*it, *is_quoted && !is_unquoted)).collect();
        let Some(safe) = doubts.iter().position(Option::is_none) else {
            return Err(InferError::MixedUnits(path, doubts[0].unwrap_or_default()));
        };
        let is_known = !formats.is_empty() || self.declared_time().is_some() || kind == ColumnType::Long;
        if is_known || path == TIME { Ok(guesses[safe]) } else { Err(InferError::UnknownFormat(path)) }
    }

    /// Whether it is a column of CSV that holds times, and has one of them for its name.
    fn is_named_by_a_record(&self) -> bool {
        self.field.cells > 0 && self.time_rank().is_some() && self.field.times.would_fit(self.names[0].trim())
    }

    /// For a column of CSV that holds other values than text: whether its name cannot be one of them.
    fn shows_header(&self) -> Option<bool> {
        let (Self { field, .. }, name) = (self, self.names[0].trim());
        let is_typed = field.scalar_type() != ColumnType::String || field.spelling.are_surely_amounts();
        let may_be_null = name.starts_with("column_") || USUAL_MARKERS.contains(&name);
        let is_word =
            name.contains(char::is_alphabetic) && matches!(Scalar::of(name), Scalar::Text | Scalar::Letter(_));
        (is_typed && !may_be_null).then_some(is_word)
    }

    /// How well it would do as the event time, the lowest best. `None` if it does not hold times.
    fn time_rank(&self) -> Option<(bool, bool, bool)> {
        if let Some(kind) = self.declared_time() {
            return Some((false, !self.is_always_there, kind == ColumnType::Date));
        }
        // A month such as 202403 must not be preferred to the day beside it.
        let format = *self.time_formats(FEWEST_TIMES_SHARE).first().filter(|it| it.name() != Some("yyyyMM"))?;
        let is_doubtful = format.is_numeric() && !is_named_like_a_time(&self.path());
        // Any number of ten digits could be seconds, and any of four a year. Milliseconds are seldom anything else.
        (!is_doubtful || format.name() == Some("epoch_ms")).then_some(())?;
        let has_gaps = !self.is_always_there || self.field.times.best_fits() < self.field.written_scalars();
        Some((is_doubtful, has_gaps, !self.field.times.has_clock))
    }
}

fn path(names: &[&str]) -> String {
    let step = |(i, name): (usize, &&str)| match name {
        _ if name.is_empty() || name.starts_with('$') || name.contains(['.', '[', ']', '\'', '"', '*']) => {
            if name.contains("']") { format!("[\"{name}\"]") } else { format!("['{name}']") }
        }
        _ if i == 0 => name.to_string(),
        _ => format!(".{name}"),
    };
    names.iter().enumerate().map(step).collect()
}

/// `None` unless these names lead to the array that is to be exploded.
fn rest_of_exploded_path<'a>(names: &[&str], hints: &'a Hints) -> Option<&'a str> {
    let rest = hints.explode.as_ref()?.strip_prefix(&path(names))?;
    (rest.is_empty() || rest.starts_with(['.', '['])).then_some(rest)
}

/// Adds to the elements of each array on the exploded path the values that stood in its place.
fn explode_lone_values(names: &[&str], object: &mut Field, hints: &Hints) {
    for (name, field) in &mut object.members {
        let names = [names, &[name.as_str()]].concat();
        if rest_of_exploded_path(&names, hints).is_some() {
            field.count_lone_values_as_elements();
            match field.elements.as_deref_mut() {
                Some(elements) => explode_lone_values(&names, elements, hints),
                None => explode_lone_values(&names, field, hints),
            }
        }
    }
}

/// Whether an object has a settled set of names, which can each be a column.
fn is_record_like(field: &Field) -> bool {
    let is_struct = field.declared.iter().any(|it| matches!(it, DataType::Struct(_)));
    // Members that are always null are part of the set all the same.
    let seen: Vec<_> = field.members.values().map(Field::values).filter(|values| *values > 0).collect();
    let is_dense = seen.iter().sum::<u64>() as f64 >= FEWEST_MEMBERS_SHARE * (field.objects * seen.len() as u64) as f64;
    field.scalars + field.arrays == 0 && !field.is_open_ended && !field.members.is_empty() && (is_struct || is_dense)
}

struct Proposer<'a> {
    hints: &'a Hints,
    leaves: Vec<Leaf<'a>>,
    is_exploded: bool,
    /// The arrays of keys and values, as OpenTelemetry has them, which are stored as objects.
    key_value_lists: Vec<String>,
    lacks_times: bool,
    amounts_as_text: Vec<String>,
    too_precise: Vec<String>,
    has_semicolons: bool,
    notes: Vec<String>,
}

/// Proposes a table file for the profiled records, with `source` as its source. The records of a Kafka topic that hold
/// no time get Kafka's timestamp.
pub fn propose(name: &str, profile: &Profile, source: Value, hints: &Hints) -> Result<Proposal, InferError> {
    if profile.root.members.is_empty() {
        return Err(InferError::Empty);
    }
    if profile.root.is_open_ended {
        return Err(InferError::TooManyFields);
    }
    let (mut root, mut notes) = (profile.root.clone(), Vec::new());
    root.join_spellings(&mut |name, other| {
        notes.push(format!("{other:?} is read as {name:?}, since no record has both."))
    });
    explode_lone_values(&[], &mut root, hints);
    let mut proposer = Proposer {
        hints,
        leaves: Vec::new(),
        is_exploded: false,
        key_value_lists: Vec::new(),
        lacks_times: false,
        amounts_as_text: Vec::new(),
        too_precise: Vec::new(),
        has_semicolons: profile.has_semicolons,
        notes,
    };
    proposer.flatten(&[], &root, true, 0);
    if let Some(leaf) = proposer.leaves.iter().find(|leaf| leaf.is_named_by_a_record()) {
        return Err(InferError::NoHeader(leaf.names[0].to_owned()));
    }
    // Without times nothing tells a first row from a header such as `country,2023,2024`, or from one above text alone.
    let cells = || proposer.leaves.iter().filter(|leaf| leaf.field.cells > 0);
    let has_times = cells()
        .any(|leaf| leaf.time_rank().is_some() || Some(leaf.path()) == hints.time_column || leaf.names == [TIME]);
    let may_lack_header =
        cells().count() > 0 && !has_times && cells().filter_map(Leaf::shows_header).min() != Some(true);
    if may_lack_header {
        proposer.notes.push("Line 1 could be a row, but is taken for the header. If it is a row, add a header.".into());
    }
    if let Some(explode) = hints.explode.as_ref().filter(|_| !proposer.is_exploded) {
        return Err(InferError::NoSuchArray(explode.clone()));
    }
    let mut columns = vec![match &hints.fixed_time {
        Some(time) => fixed_time_column(time, hints)?,
        None => proposer.take_time(source.get("kafka").is_some())?,
    }];
    // Top-level fields keep their names, so a clash renames the inner one.
    let top_level = proposer.leaves.iter().filter(|leaf| leaf.names.len() == 1);
    let mut taken: BTreeSet<_> = top_level.map(|leaf| leaf.names[0].to_owned()).collect();
    for leaf in std::mem::take(&mut proposer.leaves) {
        let (kind, format) = proposer.type_of(&leaf);
        let name = column_name(without_outer_arrays(&leaf.names, hints), &mut taken);
        let from = (leaf.names != [&name]).then(|| leaf.path());
        columns.push(column(&name, kind, from, format));
    }
    if columns.len() > TableSpec::MAX_COLUMNS {
        return Err(InferError::TooManyFields);
    }
    let (mut table, mut source) = (json!({"name": name, "columns": columns}), source);
    if let Some(explode) = &hints.explode {
        source["explode"] = json!(explode);
    }
    if !proposer.key_value_lists.is_empty() {
        source["key_value_lists"] = json!(proposer.key_value_lists);
    }
    if !source.is_null() {
        table["source"] = source;
    }
    let Proposer { notes, lacks_times, amounts_as_text, too_precise, .. } = proposer;
    Ok(Proposal { table, notes, lacks_times, amounts_as_text, too_precise, may_lack_header })
}

fn column(name: &str, kind: ColumnType, from: Option<String>, format: Option<&str>) -> Value {
    let fields = [("name", Some(name)), ("type", Some(kind.name())), ("from", from.as_deref()), ("format", format)];
    Value::Object(fields.into_iter().filter_map(|(key, value)| Some((key.to_owned(), value?.into()))).collect())
}

fn fixed_time_column(text: &str, hints: &Hints) -> Result<Value, InferError> {
    let is_alone = hints.time_column.is_none() && hints.time_format.is_none();
    let time = convert::time_of_text(text).ok().filter(|_| is_alone).ok_or(InferError::BadFixedTime)?;
    Ok(json!({"name": TIME, "type": ColumnType::Timestamp, "as": format!("TIMESTAMP '{}'", time::format(time))}))
}

/// Leaves out the names that only lead to the exploded array, so that `resource_spans.scope_spans.spans.name` gives the
/// column `spans_name`. Two names always stay, since one alone is taken for a top-level field.
fn without_outer_arrays<'a>(names: &'a [&'a str], hints: &Hints) -> &'a [&'a str] {
    let outer = hints.explode.iter().filter_map(|path| path.rsplit_once('.')).flat_map(|(outer, _)| outer.split('.'));
    let shared = outer.zip(names).take_while(|(outer, name)| outer == *name).count();
    &names[shared.min(names.len().saturating_sub(2))..]
}

/// A top-level field's own name if a column may have it. Otherwise the names of its path, joined and made fit.
fn column_name(names: &[&str], taken: &mut BTreeSet<String>) -> String {
    let is_fit = |letter: char| !matches!(letter, '(' | ')' | '"') && !letter.is_control();
    let joined: String = names.join("_").chars().filter(|letter| is_fit(*letter)).collect();
    let fit = if joined.starts_with("__") { joined.trim_start_matches('_') } else { &joined };
    let fit = if fit.is_empty() { "column" } else { &fit[..fit.floor_char_boundary(LONGEST_NAME_BYTES)] };
    if names == [fit] {
        return fit.to_owned();
    }
    let mut candidates = [fit.to_owned()].into_iter().chain((2..).map(|number| format!("{fit}_{number}")));
    candidates.find(|name| taken.insert(name.clone())).expect("there is no end to the numbers")
}

impl<'a> Proposer<'a> {
    fn flatten(&mut self, names: &[&'a str], object: &'a Field, is_always_there: bool, depth: usize) {
        for (name, field) in &object.members {
            let names = [names, &[name.as_str()]].concat();
            let is_always_there = is_always_there && field.values() >= object.objects;
            let beyond = rest_of_exploded_path(&names, self.hints);
            let leads_to_rows = beyond.is_some();
            match field.elements.as_deref().filter(|_| leads_to_rows) {
                Some(elements) => {
                    self.is_exploded |= beyond == Some("");
                    if elements.members.is_empty() || elements.is_open_ended {
                        self.leaves.push(Leaf { names, field: elements, is_always_there: false });
                    } else {
                        if beyond == Some("") && elements.scalars + elements.arrays > 0 {
                            let path = path(&names);
                            self.notes
                                .push(format!("Not all elements of {path} are objects, so each is also kept as JSON."));
                            self.leaves.push(Leaf { names: names.clone(), field: elements, is_always_there: false });
                        }
                        self.flatten(&names, elements, true, 0);
                    }
                }
                None if leads_to_rows && !field.members.is_empty() => self.flatten(&names, field, true, 0),
                None if depth + 1 < MAX_FLATTENED_DEPTH && is_record_like(field) => {
                    self.flatten(&names, field, is_always_there, depth + 1);
                }
                None => self.leaves.push(Leaf { names, field, is_always_there }),
            }
        }
    }

    /// Removes the event time from the leaves, and gives its column.
    fn take_time(&mut self, is_kafka: bool) -> Result<Value, InferError> {
        const KAFKA_TIME: &str = "$kafka.timestamp";
        let Hints { time_column, time_format, .. } = self.hints;
        let paths = || self.leaves.iter().take(30).map(Leaf::path).collect::<Vec<_>>().join(", ");
        let named = |name: &str| self.leaves.iter().position(|it| it.path() == name || it.names.join(".") == name);
        let ranked = self.leaves.iter().enumerate().filter_map(|(i, leaf)| Some((leaf.time_rank()?, i)));
        let chosen = match time_column.as_deref() {
            Some(KAFKA_TIME) if is_kafka => None,
            Some(name) => Some(named(name).ok_or_else(|| InferError::NoSuchField(name.into(), paths()))?),
            None => named(TIME).or(ranked.min().map(|(_, i)| i)),
        };
        let Some(chosen) = chosen else {
            if !is_kafka {
                return Err(InferError::NoTime(paths()));
            }
            self.notes.push(format!("{TIME} is the time that Kafka gave each record."));
            return Ok(column(TIME, ColumnType::Timestamp, Some(KAFKA_TIME.into()), None));
        };
        let leaf = self.leaves.remove(chosen);
        let (path, formats) = (leaf.path(), leaf.time_formats(FEWEST_TIMES_SHARE));
        let format = match time_format {
            Some(given) => Some(given.as_str()),
            None => leaf.guess_time_format()?,
        };
        if path != TIME {
            let others: Vec<_> = self.leaves.iter().filter(|it| it.time_rank().is_some()).map(Leaf::path).collect();
            let others =
                if others.is_empty() { String::new() } else { format!(" It could also be {}.", others.join(" or ")) };
            self.notes.push(format!("{TIME} is taken from {path}.{others}"));
        }
        let has_misfits = time_format.is_none()
            && formats.first().is_some_and(|it| !it.is_numeric())
            && leaf.field.times.best_fits() < leaf.field.written_scalars();
        self.lacks_times = !leaf.is_always_there;
        if self.lacks_times || has_misfits {
            self.notes.push(format!(
                "Some records have no time in {path}, or one in another form. A stream rejects them, and a load fails."
            ));
        }
        Ok(column(TIME, ColumnType::Timestamp, (path != TIME).then_some(path), format))
    }

    fn note_too_precise(&mut self, path: String) {
        self.notes.push(format!(
            "{path} stays text and will sort as text, since a double would lose some of its digits. To have them \
                 rounded, add a double with \"as\": \"CAST(... AS DOUBLE)\"."
        ));
        self.too_precise.push(path);
    }

    /// A column's type and its format.
    fn type_of(&mut self, leaf: &Leaf) -> (ColumnType, Option<&'static str>) {
        let (field, path) = (leaf.field, leaf.path());
        let kind = if leaf.is_scalar() { field.scalar_type() } else { self.nested_type(leaf) };
        if kind != ColumnType::Json && field.elements.as_deref().unwrap_or(field).is_too_precise_for_a_double() {
            self.note_too_precise(path);
            return (kind, None);
        }
        if !leaf.is_scalar() {
            return (kind, None);
        }
        if field.is_binary {
            return (kind, Some("hex"));
        }
        if field.scalars == 0 && field.declared.is_empty() {
            match field.type_of_nulls {
                Some(TypeOfNull::Bytes) => return (ColumnType::String, Some("hex")),
                Some(TypeOfNull::Column(kind)) => return (kind, None),
                None => {}
            }
            self.notes.push(format!("{path} is always null, so its type is a guess."));
        }
        // A producer that quotes all of a field's values means them as text.
        let is_bare = field.is_unquoted && field.declared.is_empty();
        if is_bare && field.spelling.has_unclear_sign() {
            self.notes.push(format!(
                "{path} stays text, since 1.250 or 1,250 may be a fraction or thousands. Make it a double with the format 1,234.5 \
                 or 1.234,5. If its files differ in that, load each kind apart."
            ));
            self.amounts_as_text.push(path);
            return (ColumnType::String, None);
        }
        let may_be_numbers = is_bare && kind == ColumnType::String;
        if let Some((kind, sign)) =
            field.spelling.formatted(field.scalars, self.has_semicolons).filter(|_| may_be_numbers)
        {
            if kind == ColumnType::Double && field.spelling.has_long_numbers {
                self.note_too_precise(path);
                return (ColumnType::String, None);
            }
            self.notes.push(format!("{path} is read as numbers that are written like {}.", sign.format()));
            return (kind, Some(sign.format()));
        }
        let is_long_decimal = |kind: &DataType| match kind {
            DataType::Decimal64(digits, _) | DataType::Decimal128(digits, _) | DataType::Decimal256(digits, _) => {
                *digits > DOUBLE_DIGITS
            }
            _ => false,
        };
        if kind == ColumnType::Double && field.declared.iter().any(is_long_decimal) {
            self.notes.push(format!("{path} is a decimal, of which a double keeps {DOUBLE_DIGITS} digits. A value that would lose some fails the load."));
        }
        // Only the first rows of Parquet are looked at, so its strings stay strings.
        let formats = if field.declares_only_times() { leaf.time_formats(1.0) } else { Vec::new() };
        match formats[..] {
            [format] if !format.is_numeric() => {
                (if field.times.has_clock { ColumnType::Timestamp } else { ColumnType::Date }, format.name())
            }
            [format, _] if !format.is_numeric() => {
                self.notes.push(format!("{path} stays text, since its dates do not tell the day from the month."));
                (kind, None)
            }
            _ if may_be_numbers && field.spelling.are_mostly_amounts(field.scalars) => {
                self.notes.push(format!(
                    "{path} stays text and will sort as text, since its values are not all clearly numbers. If they are \
                     amounts, make it a double with the format 1,234.5 or 1.234,5, and name any placeholder with --null."
                ));
                if field.spelling.are_surely_amounts() {
                    self.amounts_as_text.push(path);
                }
                (ColumnType::String, None)
            }
            _ => (kind, None),
        }
    }

    fn nested_type(&mut self, leaf: &Leaf<'_>) -> ColumnType {
        let Field { scalars, objects, elements, .. } = leaf.field;
        let Some(elements) = elements.as_deref().filter(|_| scalars + objects == 0) else { return ColumnType::Json };
        let members = &elements.members;
        if leaf.field.pairs_fit_an_object()
            && members.len() == 2
            && ["key", "value"].iter().all(|name| members.contains_key(*name))
        {
            let path = leaf.path();
            self.notes
                .push(format!("{path} is a list of keys and values, kept as an object with one value for each key."));
            self.key_value_lists.push(path);
        } else if elements.objects > 0 && self.hints.explode.is_none() {
            let path = leaf.path();
            self.notes.push(format!("{path} is an array of objects, kept as JSON. Exploding it gives a row for each."));
        }
        // Nothing says what an array that is always empty will hold, and JSON holds anything.
        let is_of_scalars =
            elements.objects + elements.arrays == 0 && elements.scalars + elements.declared.len() as u64 > 0;
        // An array would make elements of several JSON types alike, while JSON keeps them apart.
        let is_mixed = elements.is_unquoted && elements.is_quoted;
        let array =
            elements.scalar_type().array().filter(|_| is_of_scalars && !is_mixed && !elements.has_numbers_as_records);
        // Numbers that neither a long nor a double holds keep their digits as strings, which they would not in JSON.
        let has_booleans = elements.is_unquoted && elements.kinds.contains(&Scalar::Boolean);
        array.filter(|it| *it != ColumnType::StringArray || !has_booleans).unwrap_or(ColumnType::Json)
    }
}

pub(crate) fn is_named_like_a_time(path: &str) -> bool {
    words_of(path).iter().any(|word| TIME_WORDS.contains(&&**word) || word.ends_with("time"))
}

/// In lower case.
fn words_of(path: &str) -> Vec<String> {
    let mut words = String::new();
    for (letter, before) in path.chars().zip(" ".chars().chain(path.chars())) {
        words.extend((letter.is_uppercase() && before.is_lowercase()).then_some(' '));
        words.extend(letter.to_lowercase());
    }
    words.split(|it: char| !it.is_alphabetic()).map(String::from).collect()
}

//! CSV and its relatives: which character separates the cells, and which cells are null.

use super::{
    Input, Layout, OnRecord,
    cells::{Cell, Cells, Quoting, Splitter},
    fields::{is_exported_time, time_field},
};
use crate::infer::is_named_like_a_time;
use anyhow::{Context, bail, ensure};
use baton_decode::is_meant_as_json;
use baton_types::{
    ColumnType, TIME, TableSpec,
    shaping::{DeclaredColumn, Origin, PathStep, parse_path},
};
use serde_json::value::RawValue;
use std::{collections::BTreeSet, io::BufRead, ops::ControlFlow};

/// The delimiters that are detected. The earlier one wins a tie, but see [`delimiter`].
const DELIMITERS: [u8; 4] = *b",\t;|";
/// How R, spreadsheets, databases and Python write a missing value.
pub(super) const USUAL_MARKERS: [&str; 10] = ["NA", "N/A", "n/a", "#N/A", "NULL", "null", "\\N", "NaN", "nan", "None"];
/// How many of each file's first records are searched for markers.
const SEARCHED_RECORDS: usize = 10_000;

/// How MySQL and PostgreSQL write null. Unlike the other markers, it is nobody's name or code.
const ESCAPED_NULL: &str = "\\N";

#[derive(Clone)]
pub struct Csv {
    pub delimiter: u8,
    pub quoting: Option<Quoting>,
    pub names: Vec<String>,
    /// Its first record has its time as `baton export` writes it, or its header has an export's mark.
    pub is_like_an_export: bool,
    /// Its writer puts all text in quotes, as R does, so a marker without them is not text.
    quotes_all_text: bool,
}

/// Returns the delimiter that splits the header into the most cells, or `None` if no delimiter splits it. Names have
/// commas far more often than tabs, so tabs win a tie, and win in any case if the file `is_named_tsv`. Semicolons win
/// a tie if the first record has as many.
pub fn delimiter(start: &[u8], is_named_tsv: bool) -> Option<u8> {
    let header = |delimiter| Splitter::new(&mut &*start, delimiter, Some(Quoting::On)).header().unwrap_or_default();
    let cells = |delimiter: &u8| header(*delimiter).len();
    let best = DELIMITERS.into_iter().rev().max_by_key(cells).filter(|delimiter| cells(delimiter) > 1)?;
    let names = header(best);
    let mut unquoted = names.iter().filter(|name| !name.is_quoted).map(|name| name.text);
    let tabs_win = match is_named_tsv {
        true => unquoted.any(|name| name.contains('\t')),
        // Tabs around a name only align it.
        false => cells(&b'\t') == names.len() && unquoted.any(|name| name.trim().contains('\t')),
    };
    let mut text = start;
    let mut by_semicolons = Splitter::new(&mut text, b';', Some(Quoting::On));
    let semicolons_win = best == b','
        && names.iter().any(|name| !name.is_quoted && !name.text.contains('"') && name.text.contains(';'))
        && (0..2).all(|_| by_semicolons.header().is_ok_and(|it| it.len() == names.len()));
    Some(match () {
        () if tabs_win => b'\t',
        () if semicolons_win => b';',
        () => best,
    })
}

/// What a table does with one of a file's columns. Of several uses, the last in this list counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Use {
    Ignored,
    /// A marker could be a real value here, as `NA` is for Namibia.
    Text,
    Double,
    Typed,
    /// A string column and one of another type both take it, so the text stays as it is.
    TextAndTyped,
    /// The table wants an array, or looks inside the value.
    Nested,
    Json,
}

impl Use {
    fn of(kind: ColumnType) -> Self {
        match kind {
            ColumnType::String => Self::Text,
            ColumnType::Double => Self::Double,
            ColumnType::Json => Self::Json,
            _ if kind.is_nested() => Self::Nested,
            _ => Self::Typed,
        }
    }
}

impl Csv {
    pub fn of(start: &[u8], is_named_tsv: bool, text: &mut dyn BufRead) -> anyhow::Result<Self> {
        let delimiter = delimiter(start, is_named_tsv).unwrap_or(DELIMITERS[0]);
        let mut splitter = Splitter::new(text, delimiter, Some(Quoting::On));
        let (mut names, mut seen) = (Vec::new(), BTreeSet::new());
        let header = splitter.header()?;
        for (number, Cell { text: name, .. }) in (1..).zip(header.iter()) {
            // R and pandas leave the name of their row numbers empty.
            let name = if name.is_empty() { format!("column_{number}") } else { name.to_owned() };
            if !seen.insert(name.clone()) {
                bail!("line 1 names {name:?} twice; rename one");
            }
            names.push(name);
        }
        let mut first = Cells::default();
        let is_the_time =
            |(name, cell): (&String, Cell)| name == TIME && !cell.is_quoted && is_exported_time(cell.text);
        let is_marked = header.iter().any(|it| it.text == TIME && it.is_quoted)
            && header.iter().any(|it| !it.is_quoted && !it.text.is_empty());
        let is_like_an_export =
            splitter.next(&mut first).is_ok() && (is_marked || names.iter().zip(first.iter()).any(is_the_time));
        let quotes_all_text = header.iter().all(|name| name.is_quoted) && quotes_all_text(first, &mut splitter);
        Ok(Self { delimiter, quoting: None, names, is_like_an_export, quotes_all_text })
    }

    /// Reads the records after the header. A blank line is one only in a file of one column, where it is a null.
    /// Without a table, the time is taken to be in the first column that is named like one.
    pub fn read(
        &self,
        text: &mut dyn BufRead,
        spec: Option<&TableSpec>,
        mut each: impl FnMut(&Cells) -> anyhow::Result<ControlFlow<()>>,
    ) -> anyhow::Result<()> {
        let (mut splitter, mut record) = (Splitter::new(text, self.delimiter, self.quoting), Cells::default());
        splitter.header()?;
        let time = spec.map_or(Some(TIME.into()), time_field);
        let guess = || self.names.iter().position(|name| spec.is_none() && is_named_like_a_time(name));
        splitter.time_place = self.names.iter().position(|name| Some(name) == time.as_ref()).or_else(guess);
        while let Some(line) = splitter.next(&mut record)? {
            let (cells, names) = (record.len(), self.names.len());
            if record.is_blank() && names > 1 {
                continue;
            }
            ensure!(cells == names, "line {line}: the header has {names} cells, and this record has {cells}");
            if each(&record).with_context(|| format!("line {line}"))?.is_break() {
                break;
            }
        }
        Ok(())
    }

    /// Returns what the table does with each of the file's columns.
    fn uses(&self, spec: &TableSpec) -> Vec<Use> {
        let mut uses = vec![Use::Ignored; self.names.len()];
        let mut add = |path: &[PathStep], of_whole: Use| {
            for (used, name) in uses.iter_mut().zip(&self.names) {
                *used = (*used).max(match path {
                    [PathStep::Member(field), ..] if field != name => Use::Ignored,
                    [PathStep::Member(_)] => of_whole,
                    [PathStep::Member(_), ..] => Use::Nested,
                    _ => Use::Text,
                });
            }
        };
        for column in spec.columns.declared() {
            match spec.origin_of(column) {
                Ok(Origin::Value(path)) => add(&path, Use::of(column.kind)),
                _ => add(&[PathStep::Member(column.name.clone())], Use::of(column.kind)),
            }
        }
        let arrays = spec.source.explode.iter().chain(&spec.source.key_value_lists);
        arrays.filter_map(|path| parse_path(path).ok()).for_each(|path| add(&path, Use::Nested));
        for (used, _) in uses.iter_mut().zip(self.taken_as_strings(spec)).filter(|(_, is_taken)| *is_taken) {
            if matches!(used, Use::Double | Use::Typed) {
                *used = Use::TextAndTyped;
            }
        }
        uses
    }

    /// Whether a string column takes each of the file's columns as it is, to store it or for its `as`.
    fn taken_as_strings(&self, spec: &TableSpec) -> Vec<bool> {
        let strings = spec.columns.declared().iter().filter(|column| column.kind == ColumnType::String);
        let field = |column: &DeclaredColumn| match spec.origin_of(column).ok()? {
            Origin::Value(path) => match &path[..] {
                [PathStep::Member(field)] => Some(field.clone()),
                _ => None,
            },
            Origin::Envelope(_) => Some(column.name.clone()),
        };
        let fields: Vec<_> = strings.filter(|column| spec.reads_input_of(column)).filter_map(field).collect();
        self.names.iter().map(|name| fields.contains(name)).collect()
    }

    pub fn read_events(
        &self,
        text: &mut dyn BufRead,
        spec: &TableSpec,
        nulls: &NullMarkers,
        each: OnRecord,
    ) -> anyhow::Result<()> {
        let (uses, mut event) = (self.uses(spec), Vec::new());
        let keys: Vec<_> = self.names.iter().map(|name| serde_json::json!(name).to_string() + ":").collect();
        let is_string = self.taken_as_strings(spec);
        let skips_blank_lines = spec.columns.find(TIME).is_some_and(|time| time.sql.is_none());
        self.read(text, Some(spec), |record| {
            if skips_blank_lines && record.is_blank() {
                return Ok(ControlFlow::Continue(()));
            }
            event.clear();
            event.push(b'{');
            for (((used, key), (name, is_string)), cell) in uses.iter().zip(&keys).zip(self.names.iter().zip(&is_string)).zip(record.iter()) {
                if *is_string && *used >= Use::Nested {
                    let as_text = Some(cell.text).filter(|_| !nulls.is_null_as_text(cell, self.quotes_all_text));
                    let as_nested = Some(cell.text.trim()).filter(|_| !nulls.is_null(cell.text));
                    ensure!(
                        as_text == as_nested && !as_text.is_some_and(|it| it.starts_with('"')),
                        "{name}: a string column and one that looks inside the cell would read {:?} differently; compute one from the other with an as",
                        cell.text
                    );
                }
                let text = match used {
                    Use::Ignored => continue,
                    Use::Text | Use::TextAndTyped if nulls.is_null_as_text(cell, self.quotes_all_text) => continue,
                    Use::Text | Use::TextAndTyped => cell.text,
                    // Most writers mean a missing value by it, but an export means the double.
                    Use::Double if cell.text == "NaN" && self.is_like_an_export && !nulls.are_given => cell.text,
                    _ if nulls.is_null(cell.text) => continue,
                    _ => cell.text.trim(),
                };
                event.extend_from_slice(if event.len() > 1 { b"," } else { b"" });
                event.extend_from_slice(key.as_bytes());
                if *used >= Use::Nested && is_meant_as_json(text, *used == Use::Json) {
                    serde_json::from_str::<&RawValue>(text).with_context(|| format!("{name}: expected JSON"))?;
                    event.extend_from_slice(text.as_bytes());
                } else if *used != Use::Text && is_number(text) {
                    event.extend_from_slice(text.as_bytes());
                } else {
                    serde_json::to_writer(&mut event, text)?;
                }
            }
            event.push(b'}');
            each(&event)
        })
    }
}

/// Whether the first records have text in quotes, and none without them that is not a marker or a boolean.
fn quotes_all_text(mut record: Cells, splitter: &mut Splitter) -> bool {
    let is_text = |it: &str| {
        it.starts_with(char::is_alphabetic) && !USUAL_MARKERS.contains(&it) && !["TRUE", "FALSE", "Inf"].contains(&it)
    };
    let mut has_quotes = false;
    for _ in 0..SEARCHED_RECORDS {
        if record.iter().any(|cell| !cell.is_quoted && is_text(cell.text)) {
            return false;
        }
        has_quotes |= record.iter().any(|cell| cell.is_quoted);
        if !matches!(splitter.next(&mut record), Ok(Some(_))) {
            break;
        }
    }
    has_quotes
}

/// Whether a cell is a number as JSON writes them.
fn is_number(cell: &str) -> bool {
    matches!(cell.as_bytes(), [b'-' | b'0'..=b'9', ..])
        && serde_json::from_str::<&RawValue>(cell).is_ok_and(|number| number.get() == cell)
}

/// The cells that mean null. An empty one always does, but among strings `""` is the empty string.
#[derive(Clone)]
pub struct NullMarkers {
    /// The markers that mean null in a column of numbers, booleans or times.
    typed: Vec<String>,
    /// The markers that mean null in a column of strings.
    text: Vec<String>,
    are_given: bool,
}

impl NullMarkers {
    /// The markers that the user has `given` mean null in every column. If none are given, the usual markers mean null,
    /// except in columns of strings.
    pub fn new(given: &[String]) -> Self {
        let typed = if given.is_empty() { USUAL_MARKERS.map(String::from).into() } else { given.to_vec() };
        Self { typed, text: given.to_vec(), are_given: !given.is_empty() }
    }

    pub fn is_null(&self, cell: &str) -> bool {
        let cell = cell.trim();
        cell.is_empty() || self.typed.iter().any(|marker| marker == cell)
    }

    fn is_null_as_text(&self, Cell { text, is_quoted }: Cell, quotes_all_text: bool) -> bool {
        let markers = if quotes_all_text { &self.typed } else { &self.text };
        let is_marker = markers.iter().any(|marker| marker == text);
        if is_quoted { is_marker && self.are_given } else { is_marker || text.is_empty() }
    }

    /// If the files have `\N` among numbers, booleans or times, it becomes null among strings too. Any other marker may be
    /// a real value there, and stays. Gives notes that say what was decided.
    pub fn learn(&mut self, inputs: &[Input], spec: &TableSpec) -> Vec<String> {
        let mut found = BTreeSet::new();
        for input in inputs.iter().filter(|_| !self.are_given) {
            let Layout::Csv(csv) = &input.layout else { continue };
            let (uses, mut records) = (csv.uses(spec), 0);
            let search = |record: &Cells| {
                for ((used, name), cell) in uses.iter().zip(&csv.names).zip(record.iter()) {
                    let is_plainly_null = csv.quotes_all_text && !cell.is_quoted;
                    let marker = USUAL_MARKERS.into_iter().find(|it| *it == cell.text && !is_plainly_null);
                    found.extend(marker.map(|marker| (marker, Use::Typed.min(*used), name)));
                }
                records += 1;
                Ok(if records < SEARCHED_RECORDS { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
            };
            // A damaged file is reported when it is read in earnest.
            _ = input.with_text(|text| csv.read(text, Some(spec), search));
        }
        let column = |marker, used| found.iter().find(|it| (it.0, it.1) == (marker, used)).map(|it| it.2);
        let note = |marker| match (
            column(marker, Use::Typed).or(column(marker, Use::Double)),
            column(marker, Use::Text),
        ) {
            (Some(typed), _) if marker == ESCAPED_NULL => {
                self.text.push(marker.into());
                Some(format!(
                    "{marker} marks missing values in {typed}, so it is null in every column; --null sets other markers."
                ))
            }
            (_, Some(text)) => Some(format!("{marker} is kept as text in {text}; --null '{marker}' makes it null.")),
            (_, None) => None,
        };
        USUAL_MARKERS.into_iter().filter_map(note).collect()
    }
}

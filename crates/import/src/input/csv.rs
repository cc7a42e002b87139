//! CSV and its relatives: which character separates the cells, and which cells are null.

use super::{Input, Layout, OnRecord};
use anyhow::{Context, bail};
use baton_types::{
    ColumnType, TableSpec,
    shaping::{Origin, PathStep},
};
use csv::{ReaderBuilder, StringRecord};
use serde_json::value::RawValue;
use std::{collections::BTreeSet, io::BufRead, ops::ControlFlow};

/// The delimiters that are detected. The earlier one wins a tie.
const DELIMITERS: [u8; 4] = *b",\t;|";
/// How R, spreadsheets, databases and Python write a missing value.
const USUAL_MARKERS: [&str; 10] = ["NA", "N/A", "n/a", "#N/A", "NULL", "null", "\\N", "NaN", "nan", "None"];
/// How many of each file's first records are searched for markers.
const SEARCHED_RECORDS: usize = 10_000;

#[derive(Clone)]
pub struct Csv {
    delimiter: u8,
    pub names: Vec<String>,
}

/// Returns the delimiter that splits the header into the most cells, or `None` if no delimiter splits it.
pub fn delimiter(start: &[u8]) -> Option<u8> {
    let cells = |delimiter: &u8| {
        ReaderBuilder::new().delimiter(*delimiter).from_reader(start).byte_headers().map_or(0, |header| header.len())
    };
    DELIMITERS.into_iter().rev().max_by_key(cells).filter(|delimiter| cells(delimiter) > 1)
}

/// What a table does with one of a file's columns.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Use {
    Ignored,
    /// A marker could be a real value here, as `NA` is for Namibia.
    Text,
    Typed,
}

impl Csv {
    pub fn of(start: &[u8], text: &mut dyn BufRead) -> anyhow::Result<Self> {
        let delimiter = delimiter(start).unwrap_or(DELIMITERS[0]);
        let mut reader = ReaderBuilder::new().delimiter(delimiter).from_reader(text);
        let (mut names, mut seen) = (Vec::new(), BTreeSet::new());
        for (number, name) in (1..).zip(reader.headers().context("line 1")?) {
            // R and pandas leave the name of their row numbers empty.
            let name = if name.is_empty() { format!("column_{number}") } else { name.to_owned() };
            if !seen.insert(name.clone()) {
                bail!("line 1 names {name:?} twice; rename one");
            }
            names.push(name);
        }
        Ok(Self { delimiter, names })
    }

    pub fn read(
        &self,
        text: &mut dyn BufRead,
        mut each: impl FnMut(&StringRecord) -> anyhow::Result<ControlFlow<()>>,
    ) -> anyhow::Result<()> {
        let (mut reader, mut record) =
            (ReaderBuilder::new().delimiter(self.delimiter).from_reader(text), StringRecord::new());
        while reader.read_record(&mut record)? {
            let line = || format!("line {}", record.position().map_or(0, csv::Position::line));
            if each(&record).with_context(line)?.is_break() {
                break;
            }
        }
        Ok(())
    }

    /// Returns what the table does with each of the file's columns.
    fn uses(&self, spec: &TableSpec) -> Vec<Use> {
        let mut uses = vec![Use::Ignored; self.names.len()];
        for column in spec.columns.declared() {
            let (field, is_whole) = match spec.origin_of(column) {
                Ok(Origin::Value(path)) => match &path[..] {
                    [PathStep::Member(field), rest @ ..] => (field.clone(), rest.is_empty()),
                    _ => {
                        uses.iter_mut().for_each(|it| *it = Use::Text.max(*it));
                        continue;
                    }
                },
                _ => (column.name.clone(), true),
            };
            if let Some(position) = self.names.iter().position(|name| *name == field) {
                let wanted = if is_whole && column.kind == ColumnType::String { Use::Text } else { Use::Typed };
                uses[position] = uses[position].max(wanted);
            }
        }
        uses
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
        self.read(text, |record| {
            event.clear();
            event.push(b'{');
            for ((used, key), cell) in uses.iter().zip(&keys).zip(record) {
                let cell = match used {
                    Use::Text if !nulls.is_null_as_text(cell) => cell,
                    Use::Typed if !nulls.is_null(cell) => cell.trim(),
                    _ => continue,
                };
                event.extend_from_slice(if event.len() > 1 { b"," } else { b"" });
                event.extend_from_slice(key.as_bytes());
                if *used == Use::Typed && is_number_or_nested(cell) {
                    event.extend_from_slice(cell.as_bytes());
                } else {
                    serde_json::to_writer(&mut event, cell)?;
                }
            }
            event.push(b'}');
            each(&event)
        })
    }
}

/// Whether a cell is JSON for a number, an array or an object.
fn is_number_or_nested(cell: &str) -> bool {
    matches!(cell.as_bytes(), [b'-' | b'0'..=b'9' | b'[' | b'{', ..]) && serde_json::from_str::<&RawValue>(cell).is_ok()
}

/// The cells that mean null. An empty one always does.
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

    fn is_null_as_text(&self, cell: &str) -> bool {
        cell.is_empty() || self.text.iter().any(|marker| marker == cell)
    }

    /// A marker that the files have among numbers, booleans or times is their way to write null, and so becomes null among
    /// strings too. Gives notes that say what was decided.
    pub fn learn(&mut self, inputs: &[Input], spec: &TableSpec) -> Vec<String> {
        let mut found = BTreeSet::new();
        for input in inputs.iter().filter(|_| !self.are_given) {
            let Layout::Csv(csv) = &input.layout else { continue };
            let (uses, mut records) = (csv.uses(spec), 0);
            let search = |record: &StringRecord| {
                for ((used, name), cell) in uses.iter().zip(&csv.names).zip(record) {
                    found.extend(USUAL_MARKERS.into_iter().find(|it| *it == cell).map(|marker| (marker, *used, name)));
                }
                records += 1;
                Ok(if records < SEARCHED_RECORDS { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
            };
            // A damaged file is reported when it is read in earnest.
            _ = input.with_text(|text| csv.read(text, search));
        }
        let column = |marker, used| found.iter().find(|it| (it.0, it.1) == (marker, used)).map(|it| it.2);
        let note = |marker| match (column(marker, Use::Typed), column(marker, Use::Text)) {
            (Some(typed), _) => {
                self.text.push(marker.into());
                Some(format!(
                    "{marker} marks missing values in {typed}, so it is null in every column; --null sets other markers."
                ))
            }
            (None, Some(text)) => Some(format!("{marker} is kept as text in {text}; --null '{marker}' makes it null.")),
            (None, None) => None,
        };
        USUAL_MARKERS.into_iter().filter_map(note).collect()
    }
}

//! CSV and its relatives: which character separates the cells, and which cells are null.

use super::{
    Input, Layout, OnRecord,
    cells::{Cell, Cells, Padding, Quoting, Splitter},
    fields::{Binding, field_of, path_of, time_field},
    pg_array,
};
use crate::infer::{
    is_named_like_a_time,
    points::{Commas, Points},
};
use anyhow::{Context, bail, ensure};
use baton_decode::is_meant_as_json;
use baton_types::{
    ColumnType, TIME, TableSpec,
    convert::time_of_text,
    number_text::DecimalSign,
    shaping::{DeclaredColumn, PathStep, ValueFormat, parse_path},
    time,
};
use serde_json::value::RawValue;
use std::{collections::BTreeSet, io::BufRead, ops::ControlFlow};

/// The delimiters that are detected. The earlier one wins a tie, but see [`delimiter`].
const DELIMITERS: [u8; 4] = *b",\t;|";
/// How R, spreadsheets, databases and Python write a missing value.
pub(crate) const USUAL_MARKERS: [&str; 10] = ["NA", "N/A", "n/a", "#N/A", "NULL", "null", "\\N", "NaN", "nan", "None"];
/// How many of each file's first records are searched for markers.
const SEARCHED_RECORDS: usize = 10_000;

/// How MySQL and PostgreSQL write null. Unlike the other markers, it is nobody's name or code.
const ESCAPED_NULL: &str = "\\N";

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Csv {
    pub delimiter: u8,
    #[serde(default)]
    padding: Padding,
    pub quoting: Option<Quoting>,
    pub names: Vec<String>,
    /// The user has said that line 1 is the header. Only the command asks.
    #[serde(skip)]
    pub has_sure_header: bool,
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
        let padding = Padding::of_header(start, delimiter);
        splitter.padding = padding;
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
        Ok(Self {
            delimiter,
            padding,
            quoting: None,
            names,
            has_sure_header: false,
            is_like_an_export,
            quotes_all_text,
        })
    }

    /// Reads the records after the header. An empty one counts only if it has as many cells as the header.
    /// Without a table, the time is taken to be in the first column that is named like one.
    pub fn read(
        &self,
        text: &mut dyn BufRead,
        spec: Option<&TableSpec>,
        mut each: impl FnMut(&Cells) -> anyhow::Result<ControlFlow<()>>,
    ) -> anyhow::Result<()> {
        let (mut splitter, mut record) = (Splitter::new(text, self.delimiter, self.quoting), Cells::default());
        splitter.padding = self.padding;
        splitter.header()?;
        let first = |is_it: fn(&str) -> bool| self.names.iter().position(|name| is_it(name));
        splitter.time_place = match spec {
            Some(spec) => time_field(spec).and_then(|time| self.binding(spec).position(&time)),
            None => first(|name| name == TIME).or_else(|| first(is_named_like_a_time)),
        };
        while let Some(line) = splitter.next(&mut record)? {
            let (cells, names) = (record.len(), self.names.len());
            if cells != names && record.is_empty() {
                continue;
            }
            ensure!(
                cells == names,
                "line {line}: the header has {names} cells, and this record has {cells}; remove any title or footer"
            );
            if each(&record).with_context(|| format!("line {line}"))?.is_break() {
                break;
            }
        }
        Ok(())
    }

    /// Fails if a column would be null since the table takes a name's space and quotes for a part of it.
    pub fn refuse_names_with_quotes(&self, spec: &TableSpec) -> anyhow::Result<()> {
        for field in
            spec.columns.declared().iter().filter(|_| self.padding != Padding::None).filter_map(|it| field_of(spec, it))
        {
            let name = field.trim().strip_prefix('"').and_then(|it| it.strip_suffix('"'));
            if let Some(name) = self.names.iter().find(|it| Some(it.as_str()) == name) {
                bail!("the table reads the field {field:?}, which is {name:?} in this file; change that column's from");
            }
        }
        Ok(())
    }

    fn binding<'a>(&self, spec: &'a TableSpec) -> Binding<'a> {
        Binding::new(spec, self.names.iter().cloned())
    }

    /// Returns what the table does with each of the file's columns.
    fn uses(&self, spec: &TableSpec) -> Vec<Use> {
        let (mut uses, binding) = (vec![Use::Ignored; self.names.len()], self.binding(spec));
        let mut add = |path: &[PathStep], of_whole: Use| {
            let (places, new) = match path {
                [PathStep::Member(field), inner @ ..] => (
                    binding.position(field).map_or(0..0, |it| it..it + 1),
                    if inner.is_empty() { of_whole } else { Use::Nested },
                ),
                _ => (0..uses.len(), Use::Text),
            };
            uses[places].iter_mut().for_each(|used| *used = new.max(*used));
        };
        for column in spec.columns.declared().iter().filter(|column| spec.reads_input_of(column)) {
            add(&path_of(spec, column), Use::of(column.kind));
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
        self.taken_by(spec, |column| column.kind == ColumnType::String)
    }

    /// Whether one of the columns that are `chosen` takes each of the file's columns whole.
    fn taken_by(&self, spec: &TableSpec, chosen: impl Fn(&DeclaredColumn) -> bool) -> Vec<bool> {
        let (mut taken, binding) = (vec![false; self.names.len()], self.binding(spec));
        for column in spec.columns.declared().iter().filter(|it| chosen(it) && spec.reads_input_of(it)) {
            if let [PathStep::Member(field)] = &path_of(spec, column)[..]
                && let Some(place) = binding.position(field)
            {
                taken[place] = true;
            }
        }
        taken
    }

    /// Fails if the file has `NaN` for a double, and may be the export of a table that has no time by which to know that.
    pub fn refuse_unclear_nan(&self, input: &Input, spec: &TableSpec) -> anyhow::Result<()> {
        let uses = self.uses(spec);
        let has_own_columns = spec.columns.queryable().map(|it| &it.name).eq(&self.names);
        if spec.columns.find(TIME).is_some() || !has_own_columns || !uses.contains(&Use::Double) {
            return Ok(());
        }
        let check = |record: &Cells| {
            ensure!(
                !record.iter().zip(&uses).any(|(cell, used)| *used == Use::Double && cell.text == "NaN"),
                "it has the columns of an export, and NaN; add --holds rows if that is a double, or --holds events if it is null"
            );
            Ok(ControlFlow::Continue(()))
        };
        input.with_text(|text| self.read(text, Some(spec), check))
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
        // Such a cell stays a string, since `1.250` as a number of JSON would be a fraction.
        let has_separators = self.taken_by(spec, |it| matches!(it.value_format(), Ok(Some(ValueFormat::Number(_)))));
        let is_array = self.taken_by(spec, |it| it.kind.element().is_some());
        let is_other_than_array = self.taken_by(spec, |it| it.kind.element().is_none());
        let has_booleans = self.taken_by(spec, |it| it.kind == ColumnType::BooleanArray);
        // An empty row has no time, so it is a row of nulls only in a table whose time is fixed.
        let has_fixed_time =
            spec.formulas.iter().any(|it| it.column.as_deref() == Some(TIME) && it.operands().is_empty());
        // Without a time, `""` or a space can be a row's key.
        let has_time = spec.columns.find(TIME).is_some();
        let is_bare = |cell: Cell| cell.text.is_empty() && !cell.is_quoted;
        let mut points = self.watched_points(spec);
        let has_commas_between_cells = self.delimiter == b',' && self.names.len() > 1;
        let watches_commas = has_commas_between_cells && points.iter().any(Option::is_some);
        let mut commas = vec![Commas::default(); if watches_commas { self.names.len() } else { 0 }];
        self.read(text, Some(spec), |record| {
            if !has_fixed_time && record.is_empty() && (has_time || record.iter().all(is_bare)) {
                return Ok(ControlFlow::Continue(()));
            }
            commas.iter_mut().zip(record.iter()).for_each(|(commas, cell)| commas.add(cell.text, cell.is_quoted));
            event.clear();
            event.push(b'{');
            for (place, cell) in record.iter().enumerate() {
                let (used, key, name) = (&uses[place], &keys[place], &self.names[place]);
                if is_string[place] && *used >= Use::Nested {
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
                if let Some(points) = &mut points[place] {
                    points.add(text);
                }
                event.extend_from_slice(if event.len() > 1 { b"," } else { b"" });
                event.extend_from_slice(key.as_bytes());
                if is_array[place]
                    && !is_other_than_array[place]
                    && let Some(elements) = pg_array::elements(text, has_booleans[place])
                {
                    serde_json::to_writer(&mut event, &elements)?;
                } else if *used >= Use::Nested && is_meant_as_json(text, *used == Use::Json) {
                    serde_json::from_str::<&RawValue>(text).with_context(|| format!("{name}: expected JSON"))?;
                    event.extend_from_slice(text.as_bytes());
                } else if *used != Use::Text && !has_separators[place] && is_number(text) {
                    event.extend_from_slice(text.as_bytes());
                } else {
                    serde_json::to_writer(&mut event, text)?;
                }
            }
            event.push(b'}');
            each(&event)
        })?;
        let with_commas = self.taken_by(spec, |it| it.format.as_deref() == Some(DecimalSign::Comma.format()));
        if has_commas_between_cells && !with_commas.contains(&true) && !commas.iter().any(Commas::are_decimal) {
            return Ok(());
        }
        for (name, points) in self.names.iter().zip(points) {
            if let Some(Points::Unclear(cell)) = points {
                bail!(
                    "{name}: the point in {cell} may separate thousands; give the column the format 1.234,5 if it does, or \
                     1,234.5 if not"
                );
            }
        }
        Ok(())
    }

    /// A watch for each of the file's columns that is read as numbers whose decimal sign nothing declares.
    fn watched_points(&self, spec: &TableSpec) -> Vec<Option<Points>> {
        let bare = self.taken_by(spec, |it| it.kind.is_number() && it.format.is_none());
        bare.into_iter().map(|it| it.then(Points::default)).collect()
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

fn is_exported_time(text: &str) -> bool {
    time_of_text(text).is_ok_and(|at| time::format(at) == text)
}

/// Whether a cell is a number as JSON writes them.
fn is_number(cell: &str) -> bool {
    matches!(cell.as_bytes(), [b'-' | b'0'..=b'9', ..])
        && serde_json::from_str::<&RawValue>(cell).is_ok_and(|number| number.get() == cell)
}

/// The cells that mean null. An empty one always does, but among strings `""` is the empty string.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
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

    /// Fails if the table reads a folder's `NULL`, and nothing says whether that is null or text.
    pub fn refuse_unclear_folder(&self, input: &Input, spec: &TableSpec) -> anyhow::Result<()> {
        let fields = Binding::new(spec, input.folder_fields.keys().cloned());
        for (field, _) in input.folder_fields.iter().filter(|it| it.1.as_deref() == Some("NULL") && !self.are_given) {
            ensure!(
                !fields.reads(field) || input.writer()?.starts_with("parquet-mr"),
                "its folder {field}=NULL may mean null or that text; add --null NULL for null, or --null __HIVE_DEFAULT_PARTITION__ for the text"
            );
        }
        Ok(())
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
    pub fn learn(&mut self, inputs: &[Input], spec: &TableSpec) -> anyhow::Result<Vec<String>> {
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
            input.source.check_reads().with_context(|| input.name.clone())?;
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
        Ok(USUAL_MARKERS.into_iter().filter_map(note).collect())
    }
}

//! Chooses the frequent paths of a `json` column, and writes their [path columns](path_column).
//!
//! Each distinct JSON value is read once, however many rows have it.

use super::{SegmentBuilder, encode};
use crate::{
    BLOCK, Column, Error, Field, Kind, Result, Rows, Segment, check, double,
    format::{ColumnEntry, SectionEntry},
    rows::{Keys, Loaded, Words},
};
use baton_types::{
    ColumnType,
    json::{self, Path, Step, path_column},
};
use std::{borrow::Cow, cmp::Reverse, ops::Range};

/// Reading the JSON of fewer rows takes a scan less than a millisecond, so their paths get no columns.
const LEAST_ROWS: usize = 1_024;
/// The most paths of one `json` column that get columns. If it has no more than this, all of them do.
const MAX_PATHS: usize = 128;
/// If a `json` column has more than [`MAX_PATHS`] paths, only those with a value in one of so many rows get columns.
const RAREST_ONE_IN: usize = 100;
/// The most path columns of a section, and the most values in them. These bound the work of writing and checking a
/// file.
const MAX_COLUMNS: usize = 512;
const MAX_VALUES: usize = 1 << 30;
/// Paths that are first seen after so many others are not counted. Names that are really ids can make millions.
const MAX_COUNTED_PATHS: usize = 4_096;
const MAX_PATH_STEPS: usize = 8;
const MAX_PATH_BYTES: usize = 256;

/// How many path columns and markers a section of so many rows may have.
pub fn max_columns(rows: usize) -> usize {
    MAX_COLUMNS.min(MAX_VALUES / rows.max(1))
}

/// The scalars at one path.
#[derive(Default)]
struct Found<'a> {
    path: Path,
    /// The code of each JSON value that has one, and its canonical text.
    scalars: Vec<(u32, &'a str)>,
    rows: usize,
}

/// All the paths of members in a column's values.
struct Census<'a> {
    /// The first is the root's.
    found: Vec<Found<'a>>,
    /// By the place of an object's path and a member's name: the place of that member's path.
    places: hashbrown::HashMap<(usize, &'a str), usize>,
    has_missed_some: bool,
}

impl<'a> Census<'a> {
    fn new() -> Self {
        Self { found: vec![Found::default()], places: Default::default(), has_missed_some: false }
    }

    /// `codes` has each row's code among `values`.
    fn count(&mut self, values: &'a Loaded, codes: &[u32]) {
        let mut rows = vec![0; values.distinct() + 1];
        codes.iter().for_each(|&code| rows[code as usize] += 1);
        for (code, &rows) in (0..).zip(&rows).skip(1).filter(|(_, rows)| **rows > 0) {
            self.add(0, str::from_utf8(values.word(code)).unwrap_or_default(), code, rows);
        }
    }

    fn add(&mut self, place: usize, text: &'a str, code: u32, rows: usize) {
        let Some(members) = json::members(text) else {
            if !text.is_empty() && !text.starts_with(['[', 'n']) {
                self.found[place].scalars.push((code, text));
                self.found[place].rows += rows;
            }
            return;
        };
        for (name, value) in members {
            match self.place_of(place, name) {
                Some(member) => self.add(member, value, code, rows),
                None => self.has_missed_some = true,
            }
        }
    }

    /// The place of a member's path, which is added unless that would pass a limit.
    fn place_of(&mut self, object: usize, name: &'a str) -> Option<usize> {
        if let Some(place) = self.places.get(&(object, name)) {
            return Some(*place);
        }
        let (steps, place) = (&self.found[object].path.0, self.found.len());
        if place == MAX_COUNTED_PATHS || steps.len() == MAX_PATH_STEPS || name.len() > MAX_PATH_BYTES {
            return None;
        }
        let path = Path(steps.iter().cloned().chain([Step::Member(name.into())]).collect());
        self.found.push(Found { path, ..Found::default() });
        self.places.insert((object, name), place);
        Some(place)
    }

    /// Chooses the paths that get columns, the most common first. Also returns whether every path was chosen.
    fn choose(self, rows: usize) -> (Vec<(String, Found<'a>)>, bool) {
        let mut found: Vec<_> = self.found.into_iter().filter(|it| it.rows > 0).collect();
        let all = found.len();
        found.sort_by_key(|it| Reverse(it.rows));
        found.retain(|it| all <= MAX_PATHS || it.rows * RAREST_ONE_IN >= rows);
        let named = |it: Found<'a>| Some((it.path.spelling().filter(|path| path.len() <= MAX_PATH_BYTES)?, it));
        let chosen: Vec<_> = found.into_iter().filter_map(named).take(MAX_PATHS).collect();
        let is_complete = chosen.len() == all && !self.has_missed_some;
        (chosen, is_complete)
    }
}

impl Found<'_> {
    /// Numbers get a column of strings too, since `JSON_VALUE` gives those unless it is asked for another type.
    fn kinds(&self) -> &'static [ColumnType] {
        let texts = || self.scalars.iter().map(|(_, text)| *text);
        if texts().all(|text| text.parse::<i64>().is_ok()) {
            &[ColumnType::String, ColumnType::Long, ColumnType::Double]
        } else if texts().all(|text| text.starts_with(|first: char| first == '-' || first.is_ascii_digit())) {
            &[ColumnType::String, ColumnType::Double]
        } else {
            &[ColumnType::String]
        }
    }

    /// Its value in each row, given each row's code among `distinct` JSON values.
    fn load(&self, kind: ColumnType, codes: &[u32], distinct: usize) -> Loaded<'static> {
        let scalars = self.scalars.iter().filter_map(|(code, text)| Some((*code as usize, json::scalar_text(text)?)));
        if kind == ColumnType::String {
            let (mut words, mut numbers) = (Words::default(), vec![0; distinct + 1]);
            scalars.for_each(|(code, text)| numbers[code] = words.intern(text.as_bytes(), 0..text.len()));
            return Loaded::of_words(Cow::Owned(words), codes.iter().map(|&code| numbers[code as usize]).collect());
        }
        let mut keys = vec![None; distinct + 1];
        for (code, text) in scalars {
            keys[code] =
                if kind == ColumnType::Long { json::to_long(&text) } else { json::to_double(&text).map(double::key) };
        }
        Loaded::of_numbers(codes.iter().map(|&code| keys[code as usize]))
    }
}

impl Rows {
    /// Adds path columns to the sections, as far as the limit on the output lets it. Each section has the rows that its
    /// cut of `order` lists, and belongs to the file in the same place.
    pub(super) fn encode_paths(
        &self,
        order: &[u32],
        cuts: &[Range<usize>],
        files: &mut [SegmentBuilder],
        sections: &mut [SectionEntry],
    ) -> Result<()> {
        let mut room = max_columns(cuts.iter().map(Range::len).max().unwrap_or(0));
        for &position in self.json_fields.iter().filter(|&&it| self.len() >= LEAST_ROWS && !self.lacks(it)) {
            let (json_column, values) = (&self.fields()[position].name, self.load(position)?);
            let Keys::Codes(codes) = &values.keys else { unreachable!("JSON is stored as strings") };
            let mut census = Census::new();
            census.count(&values, codes);
            let (chosen, is_complete) = census.choose(self.len());
            for (path, found) in chosen {
                // One place is kept for the marker.
                let kinds = found.kinds();
                if kinds.len() >= room {
                    return Ok(());
                }
                room -= kinds.len();
                let lengths: Vec<_> = files.iter().map(|file| (file.bytes.len(), file.expanded_bytes)).collect();
                let mut entries = Vec::<(usize, ColumnEntry)>::new();
                for &kind in kinds {
                    let field = Field { name: path_column::name(json_column, &path, kind), kind: kind.into() };
                    let loaded = found.load(kind, codes, values.distinct());
                    for (nth, (cut, file)) in cuts.iter().zip(&mut *files).enumerate() {
                        let entry = encode::column(
                            &field,
                            &loaded,
                            &order[cut.clone()],
                            encode::Indexing::None,
                            self.compression,
                            file,
                        );
                        entries.extend(entry.map(|entry| (nth, entry)));
                    }
                }
                let metadata: u64 = sections.iter().map(SectionEntry::metadata_bytes).sum();
                if self
                    .check_output((files.iter().map(SegmentBuilder::decoded_bytes).sum::<u64>() + metadata) as usize)
                    .is_err()
                {
                    for (file, (bytes, expanded_bytes)) in files.iter_mut().zip(lengths) {
                        file.bytes.truncate(bytes);
                        file.expanded_bytes = expanded_bytes;
                    }
                    return Ok(());
                }
                entries.into_iter().for_each(|(nth, entry)| sections[nth].columns.push(entry));
            }
            if is_complete && room > 0 {
                room -= 1;
                let marker = marker(path_column::complete_marker(json_column));
                sections.iter_mut().for_each(|section| section.columns.push(marker.clone()));
            }
        }
        Ok(())
    }
}

/// Checks that these path columns and markers of a file's first section say just what its JSON values do.
pub fn verify(segment: &Segment, json_column: &str, names: &[&str]) -> Result<()> {
    let section = &segment.sections()[0];
    let (complete, mut columns) = (path_column::complete_marker(json_column), Vec::new());
    for &name in names.iter().filter(|name| **name != complete) {
        let path = path_column::parse(name).and_then(|(_, path)| path.parse::<Path>().ok()).unwrap_or_default();
        let is_its_name = |kind: &ColumnType| path_column::name(json_column, &path.to_string(), *kind) == name;
        let kind = [ColumnType::String, ColumnType::Long, ColumnType::Double].into_iter().find(is_its_name);
        columns.push((name, path, kind.ok_or_else(|| Error::Corrupt(format!("{name:?} is no path column")))?));
    }
    let json = section.column(json_column)?;
    check!(json.is_none_or(|it| it.kind() == Kind::String), "{json_column} is no column of JSON");
    let values = used_values(json);
    let mut census = Census::new();
    let Keys::Codes(codes) = &values.keys else { unreachable!("JSON is stored as strings") };
    // Their paths come first, so that they are counted however many others there are.
    let mut places = Vec::new();
    for (_, path, _) in &columns {
        places.push(path.0.iter().try_fold(0, |object, step| match step {
            Step::Member(name) => census.place_of(object, name),
            Step::Element(_) => None,
        }));
    }
    census.count(&values, codes);
    let mut has_column = vec![false; census.found.len()];
    for (&(name, _, kind), place) in columns.iter().zip(places) {
        let place = place.ok_or_else(|| Error::Corrupt(format!("{name:?} is no path column")))?;
        let (found, stored) = (&census.found[place], section.column(name)?.expect("it is listed"));
        let is_right =
            stored.kind() == kind.into() && agrees(stored, json, &found.load(kind, codes, values.distinct()));
        check!(is_right && found.kinds().contains(&kind), "{name:?} differs from its JSON");
        has_column[place] |= kind == ColumnType::String;
    }
    let is_complete =
        !census.has_missed_some && census.found.iter().zip(has_column).all(|(it, has)| has || it.rows == 0);
    check!(is_complete || !names.contains(&complete.as_str()), "{json_column} has paths without columns");
    Ok(())
}

/// The values of a column of JSON that some row has, as if there were one row for each of its codes. So the memory
/// does not grow with the rows, of which a tiny file can have millions.
fn used_values(json: Option<&Column>) -> Loaded<'static> {
    let (mut words, mut numbers) = (Words::default(), vec![0; json.map_or(0, |it| it.dictionary().len()) + 1]);
    if let Some(json) = json {
        let mut codes = [0; BLOCK];
        for block in (0..json.blocks()).map(|i| json.block(i)) {
            block.unpack(&mut codes);
            codes[..block.rows()].iter().for_each(|&code| numbers[code as usize] = u32::from(code != 0));
        }
        json.dictionary().for_each(json.dictionary().codes(), |code, text| {
            if numbers[code as usize] != 0 {
                numbers[code as usize] = words.intern(text, 0..text.len());
            }
        });
    }
    Loaded::of_words(Cow::Owned(words), numbers)
}

/// Whether each row of a path column has the value that is `expected` for the row's code in the column of JSON.
fn agrees(stored: &Column, json: Option<&Column>, expected: &Loaded) -> bool {
    let (dictionary, mut has_same_words) = (stored.dictionary(), true);
    if dictionary.len() != expected.distinct() {
        return false;
    }
    dictionary.for_each(dictionary.codes(), |code, word| has_same_words &= word == expected.word(code));
    let expected = |code: usize| match &expected.keys {
        Keys::Numbers { keys, valid } => valid.as_ref().is_none_or(|valid| valid[code]).then_some(keys[code]),
        Keys::Codes(codes) => Some(i64::from(codes[code])).filter(|&code| code != 0),
    };
    let (mut codes, mut keys) = ([0; BLOCK], [0; BLOCK]);
    let block_agrees = |i: usize| {
        let (block, valid) = (stored.block(i), stored.block(i).valid());
        json.inspect(|json| json.block(i).unpack(&mut codes));
        block.unpack(&mut keys);
        stored.unscale(&mut keys);
        (0..block.rows()).all(|row| valid.contains(row).then_some(keys[row]) == expected(codes[row] as usize))
    };
    has_same_words && (0..stored.blocks()).all(block_agrees)
}

/// A constant column that carries no data. Its name alone tells readers something about the path columns.
pub fn marker(name: String) -> ColumnEntry {
    ColumnEntry {
        name,
        kind: Kind::Boolean,
        decimals: None,
        constant: Some(1),
        blocks: SegmentBuilder::default().extent(|_| {}),
        head_checksum: None,
        dictionary: None,
        index: None,
        bloom_filter: None,
        expanded_bytes: 0,
        block_filters: None,
    }
}

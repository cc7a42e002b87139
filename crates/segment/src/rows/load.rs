//! Brings one column of all the rows into memory, with one sorted dictionary.

use super::{
    Cells, LABEL, Rows, SourceSection, Words,
    runs::{MergedRuns, SortedRuns},
};
use crate::{BLOCK, Block, Column, Error, Kind, Lane, Result};
use baton_types::{Interval, TIME};
use std::{borrow::Cow, ops::Range};

/// A column is *sparse* if at most one of so many rows has a value. It is then loaded and encoded by its values alone.
const ROWS_PER_SPARSE_VALUE: usize = 4;
/// So many blocks of the first source show whether a column is sparse. Either way it gives the same bytes.
const SAMPLED_BLOCKS: usize = 8;

/// One column's value in every row. The rows from other segments come first, and then those that were pushed as events
/// or batches.
pub(crate) struct Loaded<'a> {
    pub keys: Keys,
    /// Set if the column is sparse, and `keys` has only these rows, which ascend. None of them is null.
    pub only_rows: Option<Vec<u32>>,
    bytes: Cow<'a, [u8]>,
    /// For each code from 1, where its value is in `bytes`.
    places: Vec<Range<usize>>,
}

pub(crate) enum Keys {
    /// `valid` is `None` if no row is null. Doubles are held as unscaled keys.
    Numbers { keys: Vec<i64>, valid: Option<Vec<bool>> },
    /// Codes, which order as their values do. Some codes may be unused.
    Codes(Vec<u32>),
}

impl<'a> Loaded<'a> {
    /// `codes` are numbers in `words`, and are renumbered to order as their values do.
    pub fn of_words(words: Cow<'a, Words>, mut codes: Vec<u32>) -> Self {
        let (sorted, mut ranks) = (words.sorted(), vec![0; words.len() + 1]);
        sorted.iter().zip(1..).for_each(|(&number, rank)| ranks[number as usize] = rank);
        codes.iter_mut().for_each(|code| *code = ranks[*code as usize]);
        let places = sorted.iter().map(|&number| words.place_of(number)).collect();
        let bytes = match words {
            Cow::Borrowed(words) => words.bytes().into(),
            Cow::Owned(words) => words.into_bytes().into(),
        };
        Self { keys: Keys::Codes(codes), only_rows: None, bytes, places }
    }

    pub fn of_numbers(keys: impl Iterator<Item = Option<i64>>) -> Self {
        let (keys, valid) = keys.map(|key| (key.unwrap_or(0), key.is_some())).unzip();
        Self::of_keys(Keys::Numbers { keys, valid: Some(valid) })
    }

    fn of_keys(keys: Keys) -> Self {
        Self { keys, only_rows: None, bytes: Cow::default(), places: Vec::new() }
    }

    pub fn distinct(&self) -> usize {
        self.places.len()
    }

    #[inline]
    pub fn word(&self, code: u32) -> &[u8] {
        &self.bytes[self.places[code as usize - 1].clone()]
    }
}

impl Rows {
    pub(crate) fn load(&self, field: usize) -> Result<Loaded<'_>> {
        self.load_unless_null(field, false)
    }

    /// As [`Self::load`], but if it `may_skip_nulls` and the column is sparse, it loads [`Loaded::only_rows`].
    pub(crate) fn load_unless_null(&self, field: usize, may_skip_nulls: bool) -> Result<Loaded<'_>> {
        let mut sources = self.source_sections.iter().map(|it| Ok((it, self.source_column(it, field)?))).peekable();
        let is_sparse = may_skip_nulls
            && self.fields[field].name != LABEL
            && match sources.peek() {
                None => self.cells[field].len() * ROWS_PER_SPARSE_VALUE <= self.own_rows,
                Some(Ok((_, Some(column)))) => seems_sparse(column),
                Some(_) => self.first_column(field)?.is_none_or(|column| seems_sparse(&column)),
            };
        let mut only_rows = is_sparse.then(Vec::new);
        let loaded = match (&self.cells[field], &mut only_rows) {
            (Cells::Numbers { keys, valid }, None) => Loaded::of_keys(self.load_numbers(field, sources, keys, valid)?),
            (Cells::Numbers { keys, valid }, Some(rows)) => {
                Loaded::of_keys(self.load_sparse_numbers(field, sources, keys, valid, rows)?)
            }
            (Cells::Coded { codes, words }, rows) => self.load_codes(field, sources, codes, words, rows.as_mut())?,
        };
        Ok(Loaded { only_rows, ..loaded })
    }

    fn first_column(&self, field: usize) -> Result<Option<Column>> {
        self.source_sections.iter().find_map(|source| self.source_column(source, field).transpose()).transpose()
    }

    /// Whether no row has a value for the field. It saves loading the thousands of unused columns of a wide table.
    pub(crate) fn lacks(&self, field: usize) -> bool {
        let name = &self.fields[field].name;
        let has_it = |source: &SourceSection| source.segment.sections()[source.section].position(name).is_some();
        name != LABEL && self.cells[field].len() == 0 && !self.source_sections.iter().any(has_it)
    }

    pub(crate) fn load_times(&self) -> Result<Vec<i64>> {
        match self.load(self.position(TIME)?)?.keys {
            Keys::Numbers { keys, valid: None }
                if keys.iter().fold(true, |all, &time| all & Interval::ALL.contains(time)) =>
            {
                Ok(keys)
            }
            _ => Err(Error::Input(super::bad_time())),
        }
    }

    fn load_numbers<'a>(
        &self,
        field: usize,
        sources: impl Sources<'a>,
        own_keys: &[i64],
        own_valid: &[bool],
    ) -> Result<Keys> {
        // `valid` ends with the last rows that may be null, so most columns never fill it.
        let (mut keys, mut valid) = (Vec::with_capacity(self.len()), Vec::new());
        let mut buffer = [0; BLOCK];
        let (is_label, mut next_label) = (self.fields[field].name == LABEL, 0);
        for source in sources {
            let (source, column) = source?;
            let (start, end) = (keys.len(), keys.len() + source.rows());
            if let Some(column) = column {
                source.for_each_block(&column, |block, rows| {
                    if block.has_nulls() {
                        let mask = block.valid();
                        valid.resize(keys.len(), true);
                        let flags = std::array::from_fn::<_, BLOCK, _>(|row| mask.contains(row));
                        extend(&mut valid, &flags[..block.rows()], rows);
                    }
                    block.unpack(&mut buffer);
                    extend(&mut keys, &buffer[..block.rows()], rows);
                });
                if column.kind() == Kind::Double {
                    column.unscale(&mut keys[start..]);
                }
            } else if !is_label {
                valid.resize(start, true);
                valid.resize(end, false);
            }
            keys.resize(end, 0);
            if is_label {
                keys[start..].iter_mut().for_each(|label| *label += next_label);
                next_label = keys[start..].iter().copied().fold(next_label, i64::max) + 1;
            }
        }
        self.gaps[field].spread(own_keys, &mut keys);
        keys.resize(self.len(), 0);
        let are_all_valid = |valid: &[bool]| valid.iter().fold(true, |all, it| all & it);
        if own_valid.len() < self.own_rows || !are_all_valid(own_valid) {
            valid.resize(self.source_rows, true);
            self.gaps[field].spread(own_valid, &mut valid);
            valid.resize(self.len(), false);
        }
        if are_all_valid(&valid) {
            return Ok(Keys::Numbers { keys, valid: None });
        }
        valid.resize(self.len(), true);
        Ok(Keys::Numbers { keys, valid: Some(valid) })
    }

    /// Loads the values of a sparse column, and appends their `rows`.
    fn load_sparse_numbers<'a>(
        &self,
        field: usize,
        sources: impl Sources<'a>,
        own_keys: &[i64],
        own_valid: &[bool],
        rows: &mut Vec<u32>,
    ) -> Result<Keys> {
        let (mut keys, mut first_row) = (Vec::new(), 0);
        for source in sources {
            let ((source, column), start) = (source?, keys.len());
            if let Some(column) = column {
                source.push_values(&column, first_row, rows, |values| keys.extend_from_slice(values));
                if column.kind() == Kind::Double {
                    column.unscale(&mut keys[start..]);
                }
            }
            first_row += source.rows();
        }
        self.gaps[field].for_each_cell(own_keys.len(), |cell, row| {
            if own_valid[cell] {
                keys.push(own_keys[cell]);
                rows.push((first_row + row) as u32);
            }
        });
        Ok(Keys::Numbers { keys, valid: None })
    }

    /// With `only_rows`, it leaves out the nulls, and appends the other rows to that.
    fn load_codes<'a, 'b>(
        &self,
        field: usize,
        sources: impl Sources<'b>,
        own_codes: &[u32],
        own_words: &'a Words,
        mut only_rows: Option<&mut Vec<u32>>,
    ) -> Result<Loaded<'a>> {
        let (mut spread, mut own_rows) = (Vec::new(), Vec::new());
        if only_rows.is_some() {
            self.gaps[field].for_each_cell(own_codes.len(), |cell, row| {
                if own_codes[cell] != 0 {
                    spread.push(own_codes[cell]);
                    own_rows.push((self.source_rows + row) as u32);
                }
            });
        } else {
            spread.reserve_exact(self.own_rows);
            self.gaps[field].spread(own_codes, &mut spread);
            spread.resize(self.own_rows, 0);
        }
        let own = Loaded::of_words(Cow::Borrowed(own_words), spread);
        if self.source_sections.is_empty() {
            only_rows.into_iter().for_each(|rows| rows.append(&mut own_rows));
            return Ok(own);
        }
        // Each source's rows first get codes in its own run of values. `parts` has the rows and values up to each one's end.
        let mut codes = Vec::with_capacity(if only_rows.is_some() { 0 } else { self.len() });
        let (mut runs, mut parts, mut first_row) = (SortedRuns::new(), vec![(0, 0)], 0);
        for source in sources {
            let ((source, column), start) = (source?, codes.len());
            match (&column, &mut only_rows) {
                (None, None) => codes.resize(start + source.rows(), 0),
                (None, Some(_)) => {}
                (Some(column), None) => {
                    let mut buffer = [0; BLOCK];
                    source.for_each_block(column, |block, rows| {
                        block.unpack_u32(0, &mut buffer);
                        extend(&mut codes, &buffer[..block.rows()], rows);
                    });
                }
                (Some(column), Some(rows)) => {
                    source.push_values(column, first_row, rows, |it| codes.extend(it.iter().map(|code| *code as u32)));
                }
            }
            if let Some(column) = column {
                self.load_run(source, &column, &mut codes[start..], &mut runs)?;
            }
            parts.push((codes.len(), runs.len()));
            first_row += source.rows();
        }
        only_rows.into_iter().for_each(|rows| rows.append(&mut own_rows));
        let Keys::Codes(own_codes) = &own.keys else { unreachable!("it was made of words") };
        codes.extend_from_slice(own_codes);
        (1..=own.distinct() as u32).for_each(|code| runs.extend(own.word(code), &[own.word(code).len() as i64]));
        runs.end_run();
        parts.push((codes.len(), runs.len()));
        let MergedRuns { bytes, places, mut ranks } = runs.merge();
        for &[(start, before), (end, _)] in parts.array_windows() {
            // The rank before the run has served its own run, and now stands for null.
            let ranks = &mut ranks[before..];
            ranks[0] = 0;
            codes[start..end].iter_mut().for_each(|code| *code = ranks[*code as usize]);
        }
        Ok(Loaded { keys: Keys::Codes(codes), only_rows: None, bytes: bytes.into(), places })
    }

    /// Adds the values that a source's rows have as one run, and makes their `codes` those within that run.
    fn load_run(
        &self,
        source: &SourceSection,
        column: &Column,
        codes: &mut [u32],
        runs: &mut SortedRuns,
    ) -> Result<()> {
        let dictionary = column.dictionary();
        let renumbered = source.selection.as_ref().and_then(|_| renumbering(codes, dictionary.len()));
        let mut used: Vec<i64> = match renumbered {
            None if let Some((bytes, ends)) = dictionary.as_gathered() => {
                self.check_output(runs.value_bytes() + bytes.len())?;
                runs.extend(bytes, &ends);
                Vec::new()
            }
            None => dictionary.codes().map(i64::from).collect(),
            Some(Renumbering { used, numbers }) => {
                codes.iter_mut().for_each(|code| *code = numbers[*code as usize]);
                used.into_iter().map(i64::from).collect()
            }
        };
        let mut bytes = Vec::new();
        for chunk in used.chunks_mut(dictionary.values_per_chunk()) {
            bytes.clear();
            dictionary.gather(chunk, &mut bytes);
            runs.extend(&bytes, chunk);
            self.check_output(runs.value_bytes())?;
        }
        runs.end_run();
        Ok(())
    }

    /// Copies a column of another segment and checks the copy, so that damage never gets a valid checksum in a new
    /// segment.
    fn source_column(&self, source: &SourceSection, field: usize) -> Result<Option<Column>> {
        let super::Field { name, kind } = &self.fields[field];
        match source.segment.sections()[source.section].copy_column(name)? {
            Some(column) if column.kind() != *kind => {
                Err(Error::Input(format!("{name}: a file has {:?} where {kind:?} is expected", column.kind())))
            }
            column => Ok(column),
        }
    }
}

/// Each source, with its column if it has one.
trait Sources<'a>: Iterator<Item = Result<(&'a SourceSection, Option<Column>)>> {}

impl<'a, T: Iterator<Item = Result<(&'a SourceSection, Option<Column>)>>> Sources<'a> for T {}

fn seems_sparse(column: &Column) -> bool {
    let sample =
        || (0..column.blocks()).step_by(column.blocks().div_ceil(SAMPLED_BLOCKS).max(1)).map(|i| column.block(i));
    let values = || sample().map(|block| block.valid().count()).sum::<usize>();
    column.has_nulls() && values() * ROWS_PER_SPARSE_VALUE <= sample().map(|block| block.rows()).sum()
}

/// New codes without gaps, for those that occur.
pub(crate) struct Renumbering {
    /// The old codes that occur, without that of null.
    pub used: Vec<u32>,
    /// The new code of each old one.
    pub numbers: Vec<u32>,
}

/// `None` if each of so many `distinct` values occurs.
pub(crate) fn renumbering<T: Lane>(codes: &[T], distinct: usize) -> Option<Renumbering> {
    let mut occurs = vec![false; distinct + 1];
    for codes in codes.chunks(distinct.max(BLOCK)) {
        codes.iter().for_each(|&code| occurs[code.into() as usize] = true);
        if occurs[1..].iter().fold(true, |all, it| all & it) {
            return None;
        }
    }
    let used: Vec<_> = (1..=distinct as u32).filter(|&code| occurs[code as usize]).collect();
    let mut numbers = vec![0; distinct + 1];
    used.iter().zip(1..).for_each(|(&code, number)| numbers[code as usize] = number);
    Some(Renumbering { used, numbers })
}

impl SourceSection {
    fn rows(&self) -> usize {
        self.selection.as_ref().map_or(self.segment.sections()[self.section].rows(), Vec::len)
    }

    /// Gives `push` the keys that are not null, and appends their rows, which count from `first_row` among the selected ones.
    fn push_values(&self, column: &Column, mut first_row: usize, rows: &mut Vec<u32>, mut push: impl FnMut(&[i64])) {
        let (mut listed, mut keys) = ([0; BLOCK], [0; BLOCK]);
        self.for_each_block(column, |block, selected| {
            let (valid, start) = (block.valid(), rows.len());
            match selected {
                None => rows.extend(valid.list(&mut listed).iter().map(|&row| first_row as u32 + u32::from(row))),
                Some(selected) => {
                    let with_values =
                        selected.iter().zip(first_row..).filter(|(row, _)| valid.contains(**row as usize % BLOCK));
                    for ((row, number), in_block) in with_values.zip(&mut listed) {
                        *in_block = (*row as usize % BLOCK) as u16;
                        rows.push(number as u32);
                    }
                }
            }
            let values = rows.len() - start;
            if values > 0 {
                block.gather(&listed[..values], &mut keys[..values]);
                push(&keys[..values]);
            }
            first_row += selected.map_or(block.rows(), <[u32]>::len);
        });
    }

    /// Visits each block that has selected rows. It passes those rows too, or `None` if the whole section is selected.
    fn for_each_block(&self, column: &Column, mut visit: impl FnMut(Block<'_>, Option<&[u32]>)) {
        match &self.selection {
            None => (0..column.blocks()).for_each(|i| visit(column.block(i), None)),
            Some(rows) => rows
                .chunk_by(|&a, &b| a as usize / BLOCK == b as usize / BLOCK)
                .for_each(|rows| visit(column.block(rows[0] as usize / BLOCK), Some(rows))),
        }
    }
}

fn extend<T: Copy>(to: &mut Vec<T>, block: &[T], rows: Option<&[u32]>) {
    match rows {
        None => to.extend_from_slice(block),
        Some(rows) => to.extend(rows.iter().map(|&row| block[row as usize % BLOCK])),
    }
}

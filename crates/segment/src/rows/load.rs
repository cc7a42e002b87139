//! Brings one column of all the rows into memory, with one sorted dictionary.

use super::{Cells, LABEL, Rows, SourceSection, Words};
use crate::{BLOCK, Block, Column, Error, Kind, Result, double};
use baton_types::{Interval, TIME};
use std::borrow::Cow;

/// One column's value in every row. The rows from other segments come first, and then those that were pushed as events
/// or batches.
pub(crate) struct Loaded<'a> {
    pub keys: Keys,
    words: Cow<'a, Words>,
    /// For each code from 1, its number in `words`.
    sorted: Vec<u32>,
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
        Self { keys: Keys::Codes(codes), words, sorted }
    }

    pub fn of_numbers(keys: impl Iterator<Item = Option<i64>>) -> Self {
        let (keys, valid) = keys.map(|key| (key.unwrap_or(0), key.is_some())).unzip();
        Self { keys: Keys::Numbers { keys, valid: Some(valid) }, words: Cow::default(), sorted: Vec::new() }
    }

    pub fn distinct(&self) -> usize {
        self.sorted.len()
    }

    pub fn word(&self, code: u32) -> &[u8] {
        self.words.get(self.sorted[code as usize - 1])
    }
}

impl Rows {
    pub(crate) fn load(&self, field: usize) -> Result<Loaded<'_>> {
        match &self.cells[field] {
            Cells::Numbers { keys, valid } => {
                let keys = self.load_numbers(field, keys, valid)?;
                Ok(Loaded { keys, words: Cow::Owned(Words::default()), sorted: Vec::new() })
            }
            Cells::Coded { codes, words } => self.load_codes(field, codes, words),
        }
    }

    /// Whether no row has a value for the field. It saves loading the thousands of unused columns of a wide table.
    pub(crate) fn lacks(&self, field: usize) -> bool {
        let name = &self.fields[field].name;
        let has_it = |source: &SourceSection| source.segment.sections()[source.section].position(name).is_some();
        name != LABEL && self.cells[field].len() == 0 && !self.source_sections.iter().any(has_it)
    }

    pub(crate) fn load_times(&self) -> Result<Vec<i64>> {
        match self.load(self.position(TIME)?)?.keys {
            Keys::Numbers { keys, valid: None } if keys.iter().all(|&time| Interval::ALL.contains(time)) => Ok(keys),
            _ => Err(Error::Input(super::bad_time())),
        }
    }

    fn load_numbers(&self, field: usize, own_keys: &[i64], own_valid: &[bool]) -> Result<Keys> {
        let (mut keys, mut valid) = (Vec::with_capacity(self.len()), Vec::with_capacity(self.len()));
        let mut buffer = [0; BLOCK];
        let (is_label, mut next_label) = (self.fields[field].name == LABEL, 0);
        for source in &self.source_sections {
            let (start, end) = (keys.len(), keys.len() + source.rows());
            if let Some(column) = self.source_column(source, field)? {
                source.for_each_block(&column, |block, rows| {
                    block.unpack(&mut buffer);
                    extend(&mut keys, &buffer[..block.rows()], rows);
                    if block.has_nulls() {
                        let mask = block.valid();
                        extend(&mut valid, &std::array::from_fn::<_, BLOCK, _>(|row| mask.contains(row)), rows);
                    }
                    valid.resize(keys.len(), true);
                });
                if column.kind() == Kind::Double {
                    keys[start..].iter_mut().for_each(|key| *key = double::key(column.double(*key)));
                }
            }
            keys.resize(end, 0);
            valid.resize(end, is_label);
            if is_label {
                keys[start..].iter_mut().for_each(|label| *label += next_label);
                next_label = keys[start..].iter().max().unwrap_or(&next_label) + 1;
            }
        }
        self.gaps[field].spread(own_keys, &mut keys);
        self.gaps[field].spread(own_valid, &mut valid);
        keys.resize(self.len(), 0);
        valid.resize(self.len(), false);
        Ok(Keys::Numbers { keys, valid: (!valid.iter().fold(true, |all, it| all & it)).then_some(valid) })
    }

    fn load_codes<'a>(&self, field: usize, own_codes: &[u32], own_words: &'a Words) -> Result<Loaded<'a>> {
        let (mut codes, mut words) = (Vec::with_capacity(self.len()), Cow::Borrowed(own_words));
        let (mut buffer, mut numbers) = ([0; BLOCK], Vec::new());
        for source in &self.source_sections {
            let start = codes.len();
            if let Some(column) = self.source_column(source, field)? {
                source.for_each_block(&column, |block, rows| {
                    block.unpack_u32(0, &mut buffer);
                    extend(&mut codes, &buffer[..block.rows()], rows);
                });
                let (dictionary, words) = (column.dictionary(), words.to_mut());
                let mut used = vec![source.selection.is_none(); dictionary.len() + 1];
                if source.selection.is_some() {
                    codes[start..].iter().for_each(|&code| used[code as usize] = true);
                }
                numbers.clear();
                numbers.push(0);
                words.reserve(dictionary.len().min(source.rows()));
                dictionary.try_for_each_chunk(dictionary.codes(), |first, ends, bytes| {
                    let start = |i: usize| i.checked_sub(1).map_or(0, |previous| ends[previous] as usize);
                    let range = |i: usize| used[first as usize + i].then(|| start(i)..ends[i] as usize);
                    words.intern_all(bytes, ends.len(), range, &mut numbers);
                    self.check_output(words.value_bytes())
                })?;
                codes[start..].iter_mut().for_each(|code| *code = numbers[*code as usize]);
            }
            codes.resize(start + source.rows(), 0);
        }
        self.gaps[field].spread(own_codes, &mut codes);
        codes.resize(self.len(), 0);
        Ok(Loaded::of_words(words, codes))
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

impl SourceSection {
    fn rows(&self) -> usize {
        self.selection.as_ref().map_or(self.segment.sections()[self.section].rows(), Vec::len)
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

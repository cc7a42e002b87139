//! What the catalog is told about a file. It is computed from the rows, so a file cannot lie about them.

use super::{Column, Section, Segment};
use crate::{BLOCK, Error, Kind, Result, format::Holds};
use baton_types::{
    Content, FileId, Interval, Intervals, KeyRange, PartFile, SummarySection, TIME, Value, time::SECOND,
};

/// Longer strings would bloat the catalog.
const MAX_KEY_BYTES: usize = 64;
/// A column's entry in the footer, its name and its [`Column`], rounded up.
const COLUMN_METADATA_BYTES: u64 = 640;

impl Segment {
    pub fn describe(&self, id: FileId) -> Result<PartFile> {
        let (spans, content) = match &self.0.holds {
            Holds::Rows { key } => {
                let section = &self.sections()[0];
                let key = key.as_deref().map(|name| key_range(section, name)).transpose()?.flatten();
                (spans(section.times()?), Content::Rows { rows: section.rows() as u64, key })
            }
            Holds::Summaries { spans } => {
                let describe = |section: &Section| {
                    let (summary, level) = section.summary().expect("checked when opened");
                    SummarySection { summary, level, rows: section.rows() as u64 }
                };
                let spans = spans.iter().map(|&(from, to)| Interval::new(from, to)).collect();
                (spans, Content::Summaries(self.sections().iter().map(describe).collect()))
            }
        };
        let spans = spans.coarsen(PartFile::MAX_SPANS);
        Ok(PartFile { file: self.file_ref(id), decoded_bytes: self.decoded_bytes(), spans, content })
    }

    /// What the file takes in memory when all its columns are open. Columns are read in place, so that is its own bytes
    /// and its metadata. An encoding that has to be expanded before it is read must add its expanded size here.
    pub fn decoded_bytes(&self) -> u64 {
        self.bytes().len() as u64 + self.metadata_bytes()
    }

    /// What describing its open columns takes. In a small file with thousands of columns, that is most of it.
    pub fn metadata_bytes(&self) -> u64 {
        self.sections().iter().map(|section| section.entry.columns.len() as u64 * COLUMN_METADATA_BYTES).sum()
    }
}

impl Section {
    /// The `__time` column, checked to be longs within [`Interval::ALL`], without nulls.
    pub fn times(&self) -> Result<&Column> {
        let in_range = |it: &Column| Interval::ALL.contains(it.min()) && Interval::ALL.contains(it.max());
        let times = self.column(TIME)?.filter(|it| it.kind() == Kind::Long && !it.has_nulls() && in_range(it));
        times.ok_or_else(|| Error::Corrupt("some rows have no valid time".into()))
    }
}

fn key_range(section: &Section, name: &str) -> Result<Option<Box<KeyRange>>> {
    let Some(column) = section.column(name)? else { return Ok(None) };
    let least = if column.kind().is_coded() { column.min().max(1).min(column.max()) } else { column.min() };
    let (min, max) = (column.value(least), column.value(column.max()));
    let fits = |value: &Value| match value {
        Value::String(text) => text.len() <= MAX_KEY_BYTES,
        other => *other != Value::Null,
    };
    Ok((fits(&min) && fits(&max)).then(|| Box::new(KeyRange { column: name.to_owned(), min, max })))
}

/// The seconds that hold rows, but for gaps that are a tiny share of a block's range.
fn spans(times: &Column) -> Intervals {
    const CELLS: usize = 64;
    let (mut spans, mut keys) = (Vec::<Interval>::new(), [0; BLOCK]);
    for block in (0..times.blocks()).map(|i| times.block(i)) {
        if spans.last().is_some_and(|last| last.covers(Interval::new(block.min(), block.max() + 1))) {
            continue;
        }
        block.unpack(&mut keys);
        let shift = (64 - block.max().abs_diff(block.min()).leading_zeros()).saturating_sub(CELLS.ilog2());
        let mut cells = [Interval::new(i64::MAX, i64::MIN); CELLS];
        for &time in &keys[..block.rows()] {
            let cell = &mut cells[(time.abs_diff(block.min()) >> shift) as usize % CELLS];
            *cell = Interval::new(cell.from.min(time), cell.to.max(time + 1));
        }
        let first = spans.len();
        for cell in cells.into_iter().filter(|cell| !cell.is_empty()) {
            let from = cell.from.div_euclid(SECOND) * SECOND;
            let to = (cell.to + SECOND - 1).div_euclid(SECOND) * SECOND;
            match spans[first..].last_mut() {
                Some(last) if from <= last.to => last.to = to,
                _ => spans.push(Interval::new(from, to)),
            }
        }
    }
    let hull = Interval::new(times.min(), times.max() + 1);
    spans.into_iter().map(|span| span.intersect(hull)).collect()
}

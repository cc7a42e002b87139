//! Computes a segment's [`SegmentMeta`], which is what the catalog knows of it. The description of raw rows is computed
//! from the rows themselves, so an uploaded segment cannot lie about them.

use super::{Column, Section, Segment, ZONE};
use crate::{
    BLOCK, Error, Kind, Result,
    format::{ColumnEntry, Holds, SectionEntry},
    rot::{Blocks, Chunks},
};
use baton_types::{
    Content, DRAW, Division, FileId, FileLayout, Interval, Intervals, KeyRange, OFFSET, SegmentMeta, Summary,
    SummarySection, TIME, TableSpec, TenantRange, Value, sample::ValueRanges, time::SECOND,
};

/// A key range with a longer string is left out, since it would bloat the catalog.
const MAX_KEY_BYTES: usize = 64;
/// The memory of a column's entry in the footer, its name and its [`Column`], rounded up.
const COLUMN_METADATA_BYTES: u64 = 640;

impl Segment {
    /// Describes the segment for the catalog, as the file `id`.
    pub fn describe(&self, id: FileId) -> Result<SegmentMeta> {
        let (spans, content) = match &self.0.holds {
            Holds::Rows(layout) => {
                let section = &self.sections()[0];
                let key = layout.sort_by.first().map(|name| key_range(section, name)).transpose()?.flatten();
                // A file from outside may list any number of indexes, and its checks must stay bounded.
                let seekable = layout.seekable_columns().take(TableSpec::MAX_COLUMNS + 1);
                let rows_per_value = seekable.map(|name| rows_per_value(section, name)).collect::<Result<_>>()?;
                let layout = FileLayout { id: layout.id(), rows_per_value, by_tenant: section.entry.by_tenant };
                (spans(section.times()?), Content::Rows { rows: section.rows() as u64, key, layout })
            }
            Holds::Summaries { spans } => {
                let spans = spans.iter().map(|&(from, to)| Interval::new(from, to)).collect();
                (spans, Content::Summaries(self.sections().iter().map(describe_summary).collect::<Result<_>>()?))
            }
        };
        let spans = spans.coarsen(SegmentMeta::MAX_SPANS);
        Ok(SegmentMeta {
            file: self.file_ref(id),
            decoded_bytes: self.decoded_bytes(),
            spans,
            content,
            ranges: None,
            tenants: None,
        })
    }

    /// The shard that has the tenants of all its raw rows, if one does. Rows without a tenant fit any.
    pub fn tenant_range(&self, division: &Division) -> Result<Option<TenantRange>> {
        let (Holds::Rows(_), true) = (&self.0.holds, division.is_sound()) else { return Ok(None) };
        let Some(column) = self.sections()[0].column(&division.key.column.name)? else {
            return Ok(Some(division.range(0)));
        };
        let mut found = None;
        let mut fits = |key: i64| {
            let shard = division.key.bucket_of(&column.value(key)).map(|bucket| division.index_of(bucket));
            shard.is_some_and(|shard| *found.get_or_insert(shard) == shard)
        };
        let all_fit = if column.kind().is_coded() {
            (column.min().max(1)..=column.max()).all(fits)
        } else {
            let mut keys = [0; BLOCK];
            (0..column.blocks()).map(|i| column.block(i)).all(|block| {
                if block.has_nulls() {
                    return (0..block.rows()).filter_map(|row| block.get(row)).all(&mut fits);
                }
                block.unpack(&mut keys);
                keys[..block.rows()].chunk_by(|a, b| a == b).all(|equal| fits(equal[0]))
            })
        };
        Ok(all_fit.then(|| division.range(found.unwrap_or(0))))
    }

    /// Like [`Self::describe`], but also records the range of each numeric column. This is for raw rows that are new to
    /// their table.
    pub fn describe_new(&self, id: FileId) -> Result<SegmentMeta> {
        let mut ranges = ValueRanges::default();
        for section in self.sections() {
            let is_measure = |(name, kind): &(&str, Kind)| {
                matches!(kind, Kind::Long | Kind::Double) && ![TIME, OFFSET, DRAW].contains(name)
            };
            for (name, kind) in section.columns().filter(is_measure) {
                let Some(column) = section.column(name)? else { continue };
                let number = |key: i64| if kind == Kind::Double { column.double(key) } else { key as f64 };
                ranges.widen(name, number(column.min()), number(column.max()));
            }
        }
        Ok(SegmentMeta { ranges: Some(ranges), ..self.describe(id)? })
    }

    /// What the file can take in memory: its own bytes, its metadata, and its compressed dictionaries' values. Queries
    /// read it in place, but merging it with other files expands those values.
    pub fn decoded_bytes(&self) -> u64 {
        self.0.decoded_bytes
    }

    /// The memory for the descriptions of its columns, once all are open. In a small segment with thousands of columns,
    /// that is most of its memory.
    pub fn metadata_bytes(&self) -> u64 {
        self.sections().iter().map(|section| section.entry.metadata_bytes()).sum()
    }

    /// The further memory that a mapped file takes once all its columns are open, for their checksums and their zones' bounds.
    pub fn checksum_bytes(&self) -> u64 {
        let of_column = |column: &ColumnEntry, blocks: usize| {
            let lookups = column.extents().map(|extent| extent.bytes).sum::<u64>() - column.blocks.bytes;
            let blocks = if column.constant.is_some() { 0 } else { blocks };
            let zones = blocks.div_ceil(ZONE) * size_of::<(i64, i64)>();
            (Blocks::memory_bytes(blocks) + zones + <Chunks>::memory_bytes(lookups as usize)) as u64
        };
        let of_section =
            |it: &Section| it.entry.columns.iter().map(|column| of_column(column, it.blocks())).sum::<u64>();
        self.sections().iter().map(of_section).sum()
    }
}

impl SectionEntry {
    pub(crate) fn metadata_bytes(&self) -> u64 {
        self.columns.len() as u64 * COLUMN_METADATA_BYTES
    }
}

impl Section {
    /// See [`SummarySection::has_exact_sums`].
    pub fn has_exact_sums(&self) -> bool {
        self.summary().is_some() && self.columns().any(|(name, _)| name.starts_with(SummarySection::REMAINDER))
    }

    /// The `__time` column, checked to be longs within [`Interval::ALL`], without nulls.
    pub fn times(&self) -> Result<&Column> {
        let in_range = |it: &Column| Interval::ALL.contains(it.min()) && Interval::ALL.contains(it.max());
        let times = self.column(TIME)?.filter(|it| it.kind() == Kind::Long && !it.has_nulls() && in_range(it));
        times.ok_or_else(|| Error::Corrupt("some rows have no valid time".into()))
    }
}

fn describe_summary(section: &Section) -> Result<SummarySection> {
    let ((summary, level), definition) = section.summary().zip(section.definition()).expect("checked when opened");
    let first_key = definition.keys().first().map_or(String::new(), |key| Summary::key_name(0, key));
    let (rows, bytes) = (section.rows() as u64, section.stored_bytes());
    Ok(SummarySection {
        summary,
        level: Some(level),
        rows,
        bytes,
        rows_per_value: rows_per_value(section, &first_key)?,
        rounded_to: None,
        has_exact_sums: section.has_exact_sums(),
    })
}

/// About how many rows share the value of a row that is picked at random, judged by pairs of evenly spaced rows.
fn rows_per_value(section: &Section, name: &str) -> Result<u32> {
    const MOST_SAMPLES: usize = 1_024;
    let rows = section.rows();
    let Some(column) = section.column(name)? else { return Ok(rows as u32) };
    let step = rows.div_ceil(MOST_SAMPLES);
    let mut sample: Vec<_> = (0..rows).step_by(step).map(|row| column.get(row)).collect();
    sample.sort_unstable();
    let pairs: usize = sample.chunk_by(|a, b| a == b).map(|equal| equal.len() * (equal.len() - 1)).sum();
    Ok((pairs * step / sample.len() + 1) as u32)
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

/// The whole seconds that have rows. Gaps that are a tiny share of a block's time range count as having rows.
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

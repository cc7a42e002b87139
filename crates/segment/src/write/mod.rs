//! Sorts rows, splits them into segments, and encodes those a column at a time. The same rows always give the same
//! bytes.

mod block;
mod cluster;
mod copy;
mod encode;
mod index;
pub(crate) mod paths;
mod shards;
pub(crate) mod sort;
mod sparse;
mod split;

pub use split::{Split, bucket_rows};

use crate::{
    Error, Result, Rows, Section, Segment,
    format::{self, ColumnEntry, Extent, Footer, Holds, MAX_SECTION_ROWS, SectionEntry},
    pack::SLACK,
    rows::Keys,
};
use baton_types::{DRAW, Intervals, Layout, Level, Summary, TIME, sample::DrawGenerator};
use bytes::Bytes;
use encode::Indexing;
use sort::Sorter;
use std::{ops::Range, sync::Arc};

/// How hard a writer tries to make a file small.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compression {
    /// Plain dictionaries, and dense or sparse blocks: the fastest to write and to read. For files that are soon
    /// replaced.
    Light,
    Full,
}

impl Rows {
    /// Writes segments of raw rows, sorted by time bucket, then by the table's `sort_by`, then by time. With no rows it
    /// writes no segment.
    pub fn write(&self, split: &Split) -> Result<Vec<Segment>> {
        if self.is_empty() {
            return Ok(Vec::new());
        }
        let times = self.load_times()?;
        // Changes are looked for by their buckets, whatever their time.
        let timeless = Split { most_rows: split.most_rows, time_buckets: false, ..Split::default() };
        let split = if self.changes.is_some() { &timeless } else { split };
        let (buckets, cuts) = match &split.clustering {
            Some(clustering) => (self.cells_by(&clustering.by)?, split.cut(&[(0, self.len())])),
            None => {
                let tenant = self.sort_by.first().filter(|_| self.by_tenant && self.len() > split.most_rows);
                let tenants = tenant.map(|name| self.load(self.position(name)?)).transpose()?;
                self.plan_by_shard(split, &times, tenants.as_ref().map(|it| &it.keys))?
            }
        };
        let mut sorter = Sorter::new(self.len());
        sorter.by_codes(&buckets);
        drop(buckets);
        for name in &self.sort_by {
            sorter.by(&self.load(self.position(name)?)?.keys);
        }
        if !times.is_sorted() {
            sorter.by_numbers(&times, None);
        }
        drop(times);
        let likely_bytes = self.likely_output_bytes() / cuts.len();
        let mut files: Vec<_> = cuts.iter().map(|_| SegmentBuilder::with_capacity(likely_bytes)).collect();
        let time_level = split.clustering.as_ref().and_then(|it| it.time_level);
        self.encode(&sorter.finish(), &cuts, None, time_level, &mut files)?;
        let layout = Layout { sort_by: self.sort_by.clone(), indexes: self.indexes.clone() };
        files.into_iter().map(|file| file.finish(Holds::Rows(layout.clone()))).collect()
    }

    /// Adds one section to each of `files`. The section of `files[i]` has the rows `order[cuts[i]]`. With a
    /// `time_level`, times are rounded down to it.
    fn encode(
        &self,
        order: &[u32],
        cuts: &[Range<usize>],
        summary: Option<(u64, Level, Arc<Summary>)>,
        time_level: Option<Level>,
        files: &mut [SegmentBuilder],
    ) -> Result<()> {
        let mut fields: Vec<_> = self.fields().iter().enumerate().filter(|(i, _)| !self.lacks(*i)).collect();
        fields.sort_by_key(|(_, field)| &field.name);
        let section = |cut: &Range<usize>| SectionEntry {
            summary: summary.clone(),
            rows: cut.len() as u32,
            columns: Vec::new(),
            by_tenant: self.by_tenant,
        };
        let mut sections: Vec<_> = cuts.iter().map(section).collect();
        let mut places = None;
        for (i, field) in fields {
            let mut loaded = self.load_unless_null(i, !self.indexes.contains(&field.name))?;
            if let (Some(level), TIME, Keys::Numbers { keys, .. }) = (time_level, field.name.as_str(), &mut loaded.keys)
            {
                cluster::round_down(keys, level);
            }
            let indexing = match (self.indexes.contains(&field.name), self.by_tenant) {
                (false, _) => Indexing::None,
                (true, false) => Indexing::Index,
                (true, true) => Indexing::ForTenants,
            };
            let sorted = loaded.only_rows.as_ref().map(|rows| {
                sparse::SortedValues::new(&loaded, rows, places.get_or_insert_with(|| sparse::places_in(order)))
            });
            for ((cut, file), section) in cuts.iter().zip(&mut *files).zip(&mut sections) {
                section.columns.extend(match &sorted {
                    Some(sorted) => sorted.write(field, cut, self.compression, file),
                    None => encode::column(field, &loaded, &order[cut.clone()], indexing, self.compression, file),
                });
            }
            self.check_output(files.iter().map(SegmentBuilder::decoded_bytes).sum::<u64>() as usize)?;
        }
        self.encode_paths(order, cuts, files, &mut sections)?;
        sections.iter_mut().for_each(|section| section.columns.sort_by(|a, b| a.name.cmp(&b.name)));
        files.iter_mut().zip(sections).for_each(|(file, section)| file.sections.push(section));
        Ok(())
    }
}

impl Segment {
    /// Copies this segment of raw rows, and adds a draw for each row that follows from the row's position. The other
    /// columns keep their bytes.
    pub fn with_draws(&self, drawer: DrawGenerator) -> Result<Self> {
        let (Footer { holds, sections }, body) = self.footer_and_body();
        let (Holds::Rows(_), Ok([mut section])) = (&holds, <[_; 1]>::try_from(sections)) else {
            return Err(Error::Input("it holds no raw rows".into()));
        };
        let Err(position) = section.columns.binary_search_by(|it| it.name.as_str().cmp(DRAW)) else {
            return Err(Error::Input(format!("it has a column {DRAW}, which only Baton may write")));
        };
        let rows = section.rows as usize;
        // A draw takes less than two bits.
        let mut file = SegmentBuilder::with_capacity(self.bytes().len() + rows / 4);
        file.bytes.extend_from_slice(body);
        section.columns.insert(position, encode::draws(drawer, rows, &mut file));
        file.sections.push(section);
        file.finish(holds)
    }
}

/// Writes a segment of summaries, a section at a time.
#[derive(Default)]
pub struct SummaryWriter(SegmentBuilder);

impl SummaryWriter {
    /// Adds a section sorted by the columns in `order`, nulls first, unless there are no rows.
    /// After an error, drop the writer.
    pub fn push(&mut self, summary: &Summary, level: Level, rows: &Rows, order: &[&str]) -> Result<()> {
        if rows.len() > MAX_SECTION_ROWS {
            return Err(Error::Input(format!("a summary section holds at most {MAX_SECTION_ROWS} rows")));
        }
        if rows.is_empty() {
            return Ok(());
        }
        let mut sorter = Sorter::new(rows.len());
        for name in order {
            sorter.by(&rows.load(rows.position(name)?)?.keys);
        }
        let all = 0..rows.len();
        let summary = (summary.id().0, level, Arc::new(summary.clone()));
        rows.encode(&sorter.finish(), &[all], Some(summary), None, std::slice::from_mut(&mut self.0))
    }

    /// About what [`Segment::decoded_bytes`] will give for the sections so far.
    pub fn decoded_bytes(&self) -> u64 {
        self.0.decoded_bytes()
    }

    /// Adds the other's sections.
    pub fn append(&mut self, other: &Self) {
        let (start, mut sections) = (self.0.bytes.len() as u64, other.0.sections.clone());
        for extent in sections.iter_mut().flat_map(|it| &mut it.columns).flat_map(ColumnEntry::extents_mut) {
            extent.at += start;
        }
        self.0.bytes.extend_from_slice(&other.0.bytes);
        self.0.sections.extend(sections);
        self.0.expanded_bytes += other.0.expanded_bytes;
    }

    /// Adds a section of another file of summaries, byte for byte.
    pub fn push_section(&mut self, section: &Section) -> Result<()> {
        let (entry, bytes) = section.copy_out()?;
        let expanded_bytes = entry.columns.iter().map(|column| column.expanded_bytes).sum();
        self.append(&Self(SegmentBuilder { bytes, sections: vec![entry], expanded_bytes }));
        Ok(())
    }

    /// Ends the segment. `spans` must cover the time of every row that was summarised.
    pub fn finish(self, spans: &Intervals) -> Result<Segment> {
        self.0.finish(Holds::Summaries { spans: spans.iter().map(|span| (span.from, span.to)).collect() })
    }
}

/// A file being written.
#[derive(Default)]
pub(crate) struct SegmentBuilder {
    bytes: Vec<u8>,
    pub sections: Vec<SectionEntry>,
    /// The sum of its columns' [`ColumnEntry::expanded_bytes`].
    expanded_bytes: u64,
}

impl SegmentBuilder {
    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), ..Self::default() }
    }

    fn decoded_bytes(&self) -> u64 {
        self.bytes.len() as u64 + self.expanded_bytes
    }

    /// Calls `write` to append some bytes, and returns their place and checksum.
    pub fn extent(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Extent {
        let at = self.bytes.len();
        write(&mut self.bytes);
        let written = &self.bytes[at..];
        Extent { at: at as u64, bytes: written.len() as u64, checksum: format::checksum(written) }
    }

    pub fn finish(self, holds: Holds) -> Result<Segment> {
        Segment::from_bytes(append_footer(self.bytes, &Footer { holds, sections: self.sections }))
    }
}

/// Appends the padding, the footer and the trailer.
pub(crate) fn append_footer(mut bytes: Vec<u8>, footer: &Footer) -> Bytes {
    let encoded = baton_types::format::encode(footer);
    let (version, footer) = (u32::from(encoded[0]), &encoded[1..]);
    bytes.reserve_exact(SLACK + footer.len() + format::TRAILER_BYTES);
    bytes.extend_from_slice(&[0; SLACK]);
    bytes.extend_from_slice(footer);
    bytes.extend_from_slice(&(footer.len() as u32).to_le_bytes());
    bytes.extend_from_slice(&format::checksum(footer).to_le_bytes());
    bytes.extend_from_slice(&version.to_le_bytes());
    bytes.extend_from_slice(&format::MAGIC);
    bytes.into_boxed_slice().into()
}

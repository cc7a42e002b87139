//! Reads a segment in place. Opening checks the footer, and each column is checked in full when it is first asked for.
//!
//! A mapped file is too large for that, and its bytes can be damaged on disk at any time. So code that writes new segments
//! reads a [`Segment::private_view`], and code that answers queries checks what it has read: see [`Segment::open_mapped`].

mod block;
mod column;
#[cfg(test)]
mod damage_tests;
mod declared;
mod describe;
mod excerpt;
mod index;
mod paging;
mod values;

pub use block::{Block, is_long_run};
pub use column::{Column, ZONE};
pub use excerpt::{Contents, Excerpt, Fetched};
pub use index::{Index, Listing};

use crate::{
    Error, Missing, Result, Urgency, check,
    format::{self, BLOCK, ColumnEntry, Extent, Footer, Holds, Kind, MAX_SECTION_ROWS, SectionEntry},
    pack::SLACK,
    rot::{Chunks, Lookups},
};
use baton_types::{FileId, FileRef, Format, Level, Summary, SummaryId, json::path_column};
use bytes::Bytes;
use paging::Residence;
use std::{
    fmt,
    sync::{Arc, OnceLock},
};

/// The kernel is not asked whether a shorter extent is in memory, since one page fault reads about as much.
const LEAST_FETCHED_BYTES: usize = 64 << 10;

/// The end of a mapped file that is read ahead when it is opened, so that no fault reads the blocks around its footer.
const USUAL_FOOTER_BYTES: usize = 8 << 10;

/// An open segment. Clones are cheap, and share the columns that have been checked.
#[derive(Clone)]
pub struct Segment(Arc<Opened>);

struct Opened {
    bytes: Bytes,
    checksum: u64,
    holds: Holds,
    sections: Vec<Section>,
    /// See [`Segment::decoded_bytes`]. It is kept, since an ingester often adds it up over all its checkpoints.
    decoded_bytes: u64,
}

impl Segment {
    /// Opens `bytes` if they are the file that `file` names.
    pub fn open(bytes: Bytes, file: &FileRef) -> Result<Self> {
        Self::open_as(bytes, file, Access::InPlace)
    }

    /// As [`Self::open`], for the mapping of a file on a disk, whose bytes can rot at any time. What is read from one of its
    /// columns counts only if [`Column::check_blocks`], [`Column::check_entries`] and [`Column::check_lookups`] pass
    /// afterwards.
    pub fn open_mapped(bytes: Bytes, file: &FileRef) -> Result<Self> {
        let end = &bytes[bytes.len().saturating_sub(USUAL_FOOTER_BYTES)..];
        Missing::among(&bytes, [end]).read(Urgency::Dashboard, &|| true);
        Self::open_as(bytes, file, Access::Mapped)
    }

    fn open_as(bytes: Bytes, file: &FileRef, access: Access) -> Result<Self> {
        check!(bytes.len() as u64 == file.bytes, "{} has {} bytes, not {}", file.id, bytes.len(), file.bytes);
        let segment = Self::read(bytes, access)?;
        check!(segment.0.checksum == file.checksum, "{} holds another file", file.id);
        Ok(segment)
    }

    /// Opens a file that the catalog does not know yet.
    pub fn from_bytes(bytes: Bytes) -> Result<Self> {
        Self::read(bytes, Access::InPlace)
    }

    fn read(bytes: Bytes, access: Access) -> Result<Self> {
        let (Footer { holds, sections }, checksum) = read_footer(&bytes, bytes.len() as u64)?;
        let footer_start = bytes.len().saturating_sub(format::TRAILER_BYTES + footer_bytes(&bytes)?);
        check!(footer_start >= SLACK, "the footer is too long");
        let body = Body { bytes: bytes.slice(..footer_start), access };
        let expanded_bytes = sections.iter().flat_map(|entry| &entry.columns).map(|column| column.expanded_bytes);
        let decoded_bytes = sections
            .iter()
            .map(SectionEntry::metadata_bytes)
            .chain(expanded_bytes)
            .fold(bytes.len() as u64, u64::saturating_add);
        let sections = sections.into_iter().map(|entry| Section::unchecked(Arc::new(entry), body.clone())).collect();
        Ok(Self(Arc::new(Opened { bytes, checksum, holds, sections, decoded_bytes })))
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    pub fn file_ref(&self, id: FileId) -> FileRef {
        FileRef { id, bytes: self.0.bytes.len() as u64, checksum: self.0.checksum, packed: None }
    }

    /// The segment's sections. A segment of raw rows has exactly one.
    pub fn sections(&self) -> &[Section] {
        &self.0.sections
    }

    pub(crate) fn holds(&self) -> &Holds {
        &self.0.holds
    }

    /// Its footer, and the bytes that the footer's extents count from.
    pub(crate) fn footer_and_body(&self) -> (Footer, &[u8]) {
        let sections = self.sections().iter().map(|section| (*section.entry).clone()).collect();
        let body = self.sections().first().map_or(&[][..], |it| &it.body.bytes[..it.body.bytes.len() - SLACK]);
        (Footer { holds: self.0.holds.clone(), sections }, body)
    }

    /// The same file, for a reader that must not be misled by bytes that change under it. Each column is copied into
    /// memory when it is first asked for, and the copy is checked. The copies are freed with the view, and shared
    /// with any view of it.
    pub fn private_view(&self) -> Self {
        if self.sections().iter().all(|section| section.body.access == Access::Copied) {
            return self.clone();
        }
        let Opened { bytes, holds, sections, .. } = &*self.0;
        let view = |section: &Section| Section::unchecked(section.entry.clone(), section.body.copying());
        let sections = sections.iter().map(view).collect();
        Self(Arc::new(Opened { bytes: bytes.clone(), holds: holds.clone(), sections, ..*self.0 }))
    }

    /// The same file, in a form whose columns are checked in full when they are opened.
    fn unmapped(&self) -> Result<Self> {
        let is_mapped = self.sections().iter().any(Section::is_mapped);
        if is_mapped { Self::open(self.0.bytes.clone(), &self.file_ref(FileId::default())) } else { Ok(self.clone()) }
    }

    /// Checks the whole file, trusting no earlier check.
    pub fn verify_afresh(&self) -> Result<()> {
        Self::open(self.0.bytes.clone(), &self.file_ref(FileId::default()))?.verify()
    }

    /// Checks that the trailer names the format that a writer gives this footer. No checksum covers that field, and several
    /// formats read most footers alike, so damage there changes no value.
    pub fn verify_format(&self) -> Result<()> {
        let written = Format(baton_types::format::encode(&self.footer_and_body().0)[0]);
        check!(footer_format(self.bytes())? == written, "its trailer names the wrong format");
        Ok(())
    }

    /// Checks that every byte is as it was written. That suffices for a file of the catalog, which has had [`Self::verify`]
    /// where it was written or came in.
    pub fn verify_checksums(&self) -> Result<()> {
        for section in self.unmapped()?.sections() {
            for entry in &section.entry.columns {
                let missing = fetch_ahead(&section.body.bytes, entry.extents(), Urgency::Job);
                section.column(&entry.name)?;
                let is_unread = |extent: &Extent| *extent != entry.blocks && Some(*extent) != entry.dictionary;
                entry.extents().filter(is_unread).try_for_each(|extent| section.body.fetch(extent).map(drop))?;
                missing.release();
            }
        }
        Ok(())
    }

    /// Checks every column, dictionary, index and Bloom filter. Checksums that have passed before may not be computed
    /// again.
    pub fn verify(&self) -> Result<()> {
        for section in self.unmapped()?.sections() {
            for entry in &section.entry.columns {
                let column = section.column(&entry.name)?.expect("it is listed");
                entry.verify_pages(column.blocks_extent(), section.blocks())?;
                column.dictionary().verify(column.kind())?;
                column.bloom_filter()?.map(|filter| filter.verify(column)).transpose()?;
                column.block_filters()?.map(|filters| filters.verify(column)).transpose()?;
                column.index()?.map(|index| index.verify(column)).transpose()?;
            }
        }
        Ok(())
    }
}

/// The length of the footer, as the trailer has it.
fn footer_bytes(end_of_file: &[u8]) -> Result<usize> {
    let is_whole = end_of_file.len() >= format::TRAILER_BYTES && end_of_file.ends_with(&format::MAGIC);
    check!(is_whole, "cut off, or not a segment");
    let trailer = end_of_file.len() - format::TRAILER_BYTES;
    footer_format(end_of_file)?;
    let length = format::word(end_of_file, trailer) as u32 as usize;
    check!(length <= format::MAX_FOOTER_BYTES, "the footer is too long");
    Ok(length)
}

/// Reads the footer's format from the trailer, which the caller has found to be complete.
fn footer_format(end_of_file: &[u8]) -> Result<Format> {
    let version = format::word(end_of_file, end_of_file.len() - size_of::<u64>()) as u32;
    Format(version.try_into().unwrap_or(u8::MAX)).readable().map_err(|error| Error::Corrupt(error.to_string()))
}

/// Decodes and checks the footer, given the end of a file that has `file_bytes` in all. Also returns the footer's
/// checksum.
fn read_footer(end_of_file: &[u8], file_bytes: u64) -> Result<(Footer, u64)> {
    let length = footer_bytes(end_of_file)?;
    let end = end_of_file.len() - format::TRAILER_BYTES;
    check!(length + SLACK <= end, "the footer is too long");
    let checksum = format::word(end_of_file, end + 4);
    // A copy, so that the bytes that are decoded are the bytes that were checked.
    let encoded = &end_of_file[end - length..end].to_vec();
    check!(end_of_file[end - length - SLACK..end - length] == [0; SLACK], "the padding before the footer is damaged");
    check!(format::checksum(encoded) == checksum, "the footer fails its checksum");
    let footer: Footer = baton_types::format::decode_body(footer_format(end_of_file)?, encoded)
        .map_err(|error| Error::Corrupt(format!("the footer: {error}")))?;
    let (raw, sections) = (matches!(footer.holds, Holds::Rows(_)), &footer.sections);
    check!(!raw || sections.len() == 1, "raw rows come in one section");
    check!(sections.iter().all(|it| it.summary.is_none() == raw), "it mixes raw rows and summaries");
    // Without this check, columns could share their bytes, and checking a small file could take any amount of work.
    let extents = sections.iter().flat_map(|section| &section.columns).flat_map(ColumnEntry::extents);
    let claimed = extents.fold(0, |sum, extent| extent.bytes.saturating_add(sum));
    check!(claimed <= file_bytes.saturating_sub(format::TRAILER_BYTES as u64), "its columns are larger than the file");
    for SectionEntry { rows, columns, .. } in sections {
        check!((1..=MAX_SECTION_ROWS).contains(&(*rows as usize)), "a section of {rows} rows");
        check!(columns.is_sorted_by(|a, b| a.name < b.name), "columns are out of order");
    }
    Ok((footer, checksum))
}

impl fmt::Debug for Segment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Segment({} bytes, {:016x})", self.0.bytes.len(), self.0.checksum)
    }
}

/// A sorted table of at least one row: the raw rows, or one summary at one level.
pub struct Section {
    body: Body,
    entry: Arc<SectionEntry>,
    /// The [`name_prefix`] of each column's name.
    name_prefixes: Box<[u128]>,
    /// Each column, once it has been asked for.
    opened: Box<[OnceLock<Result<Box<Column>>>]>,
    /// Set if it is mapped.
    residence: Option<Residence>,
}

impl Section {
    fn unchecked(entry: Arc<SectionEntry>, body: Body) -> Self {
        let name_prefixes = entry.columns.iter().map(|it| name_prefix(&it.name)).collect();
        let residence = (body.access == Access::Mapped).then(|| Residence::new(entry.columns.len()));
        Self { body, name_prefixes, opened: entry.columns.iter().map(|_| OnceLock::new()).collect(), residence, entry }
    }

    pub(crate) fn entry(&self) -> &SectionEntry {
        &self.entry
    }

    #[inline]
    pub fn rows(&self) -> usize {
        self.entry.rows as usize
    }

    #[inline]
    pub fn blocks(&self) -> usize {
        self.rows().div_ceil(BLOCK)
    }

    /// Which summary, and which of its levels, the section holds. `None` for raw rows.
    pub fn summary(&self) -> Option<(SummaryId, Level)> {
        self.entry.summary.as_ref().map(|(id, level, _)| (SummaryId(*id), *level))
    }

    pub fn definition(&self) -> Option<&Summary> {
        self.entry.summary.as_ref().map(|(_, _, definition)| &**definition)
    }

    /// What its columns take in the file.
    pub fn stored_bytes(&self) -> u64 {
        self.entry.columns.iter().flat_map(ColumnEntry::extents).map(|extent| extent.bytes).sum()
    }

    /// Returns the section's entry and a checked copy of its columns' bytes. The entry's extents point into that copy.
    pub(crate) fn copy_out(&self) -> Result<(SectionEntry, Vec<u8>)> {
        let (mut entry, mut bytes, body) = ((*self.entry).clone(), Vec::new(), self.body.copying());
        for extent in entry.columns.iter_mut().flat_map(ColumnEntry::extents_mut) {
            let copied = body.fetch(*extent)?;
            extent.at = bytes.len() as u64;
            bytes.extend_from_slice(&copied[..extent.bytes as usize]);
        }
        Ok((entry, bytes))
    }

    /// The names and kinds of the stored columns. Columns that are all null and [path columns](path_column) are left
    /// out.
    pub fn columns(&self) -> impl Iterator<Item = (&str, Kind)> {
        self.entry.columns.iter().map(|it| (it.name.as_str(), it.kind)).filter(|it| path_column::parse(it.0).is_none())
    }

    pub fn has_column(&self, name: &str) -> bool {
        self.position(name).is_some()
    }

    /// The bytes in the file of a column's blocks, and of its dictionary or Bloom filter.
    pub fn column_bytes(&self, name: &str) -> Option<(u64, u64)> {
        let entry = &self.entry.columns[self.position(name)?];
        Some((entry.blocks.bytes, entry.dictionary.or(entry.bloom_filter).map_or(0, |extent| extent.bytes)))
    }

    /// Opens a column, and checks it if this is its first use. Returns `None` if the column is absent or all null. The
    /// caller must check that its kind is the one expected.
    pub fn column(&self, name: &str) -> Result<Option<&Column>> {
        let Some(i) = self.position(name) else { return Ok(None) };
        let checked = self.opened[i].get_or_init(|| self.check(&self.body, i).map(Box::new));
        checked.as_deref().map(Some).map_err(Clone::clone)
    }

    /// A checked copy of one column, which nothing can change. `None` if it is absent or all null.
    pub(crate) fn copy_column(&self, name: &str) -> Result<Option<Column>> {
        self.position(name).map(|i| self.check(&self.body.copying(), i)).transpose()
    }

    /// Whether [`Self::column`] has nothing left to check, and so returns at once.
    pub fn is_open(&self, name: &str) -> bool {
        self.position(name).is_none_or(|i| self.opened[i].get().is_some())
    }

    /// The column, if it has been opened already.
    pub fn open_column(&self, name: &str) -> Option<&Column> {
        self.opened[self.position(name)?].get()?.as_deref().ok()
    }

    /// See [`Segment::open_mapped`].
    pub fn is_mapped(&self) -> bool {
        self.body.access == Access::Mapped
    }

    /// Finds a column by name. A scan of a tail asks hundreds of sections that are not in the CPU's cache, so short
    /// names are found in one compact array, without following a pointer to each name.
    pub(crate) fn position(&self, name: &str) -> Option<usize> {
        match name.len() {
            ..16 => self.name_prefixes.binary_search(&name_prefix(name)).ok(),
            _ => self.entry.columns.binary_search_by(|it| it.name.as_str().cmp(name)).ok(),
        }
    }

    fn check(&self, body: &Body, position: usize) -> Result<Column> {
        let entry = &self.entry.columns[position];
        Column::open(body, entry, self.rows()).map_err(|error| match error {
            Error::Corrupt(what) => Error::Corrupt(format!("column {:?}: {what}", entry.name)),
            other => other,
        })
    }
}

/// Packs a name's first 15 bytes and its length, capped at 16, into one number. These numbers sort as the names do, and
/// are unique for names of less than 16 bytes.
fn name_prefix(name: &str) -> u128 {
    let mut name_prefix = [0; 16];
    name_prefix[..15].iter_mut().zip(name.bytes()).for_each(|(to, byte)| *to = byte);
    name_prefix[15] = name.len().min(16) as u8;
    u128::from_be_bytes(name_prefix)
}

/// The bytes of a segment before its footer.
#[derive(Clone)]
struct Body {
    bytes: Bytes,
    access: Access,
}

/// How the extents of a segment are read.
#[derive(Clone, Copy, PartialEq)]
enum Access {
    /// They are checked once, and then trusted.
    InPlace,
    /// They are read in place, and can be checked again a chunk at a time.
    Mapped,
    /// They are copied, and the copies are checked.
    Copied,
    /// Only a column's head is there, in the place of its blocks. See [`Excerpt::outline`].
    Outline,
}

impl Body {
    fn copying(&self) -> Self {
        Self { bytes: self.bytes.clone(), access: Access::Copied }
    }

    /// Fetches and opens an extent in which values are looked up.
    fn open_for_lookups<T>(
        &self,
        extent: Extent,
        open: impl FnOnce(Bytes) -> Result<T>,
    ) -> Result<(T, Option<Lookups>)> {
        if self.access != Access::Mapped {
            return Ok((open(self.fetch(extent)?)?, None));
        }
        let missing = fetch_ahead(&self.bytes, [extent], Urgency::Query);
        let bytes = self.fetch(extent)?;
        let opened = open(bytes.clone())?;
        let bytes = bytes.slice(..extent.bytes as usize);
        let lookups = Lookups::new(Chunks::new(bytes.clone()));
        // This vouches for the checksums of the chunks, and for whatever has been taken from the bytes so far.
        extent.verify(&bytes)?;
        // Most of it was read only for its checksum.
        missing.release();
        Ok((opened, Some(lookups)))
    }

    /// As [`Self::fetch`] for a column of so many `blocks`. If it is mapped, only its head is verified.
    fn fetch_blocks(&self, column: &ColumnEntry, blocks: usize) -> Result<Bytes> {
        if self.access != Access::Mapped {
            return self.fetch(column.blocks);
        }
        let head = column.head(blocks);
        check!(head.bytes <= column.blocks.bytes, "its head is cut off");
        fetch_ahead(&self.bytes, [head], Urgency::Query);
        self.fetch(head).and_then(|_| self.unchecked(column.blocks))
    }

    /// Verifies an extent's checksum, and returns its bytes followed by [`SLACK`] more.
    fn fetch(&self, extent: Extent) -> Result<Bytes> {
        let mut bytes = self.unchecked(extent)?;
        match self.access {
            Access::InPlace | Access::Mapped | Access::Outline => {}
            Access::Copied => {
                let missing = fetch_ahead(&self.bytes, [extent], Urgency::Job);
                bytes = Bytes::copy_from_slice(&bytes);
                missing.release();
            }
        }
        extent.verify(&bytes[..extent.bytes as usize])?;
        Ok(bytes)
    }

    /// An extent's bytes, followed by [`SLACK`] more.
    fn unchecked(&self, extent: Extent) -> Result<Bytes> {
        let end = extent.at.saturating_add(extent.bytes);
        check!(end <= (self.bytes.len() - SLACK) as u64, "it lies outside the file");
        Ok(self.bytes.slice(extent.at as usize..end as usize + SLACK))
    }
}

/// Reads from the disk what is missing of some extents that are about to be read whole, if `file` is a mapping.
fn fetch_ahead(file: &Bytes, extents: impl IntoIterator<Item = Extent>, urgency: Urgency) -> Missing {
    let parts = extents.into_iter().filter_map(|it| file.get(it.at as usize..)?.get(..it.bytes as usize));
    let missing = Missing::among(file, parts.filter(|part| part.len() >= LEAST_FETCHED_BYTES));
    missing.read(urgency, &|| true);
    missing
}

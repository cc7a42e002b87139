//! Reads an excerpt of a segment that is in deep storage: some pages of some columns of one section.
//!
//! Each step names the [`Extent`]s that the next one needs, and the caller fetches them:
//!
//! ```text
//! the file's end ──► Contents ──► heads of columns ──► Excerpt::outline ──► pages that may match ──► Excerpt::assemble
//! ```
//!
//! The result is an ordinary, smaller [`Segment`], so no reader ever meets a hole.

use super::{Access, Body, Opened, Section, Segment, read_footer};
use crate::{
    Error, Result, check,
    format::{self, BLOCK, BlockEntry, ColumnEntry, Extent, Footer, PAGE_BLOCKS, SectionEntry},
    pack::SLACK,
    write::{SegmentBuilder, paths},
};
use baton_types::{FileRef, json::path_column};
use bytes::Bytes;
use std::{collections::BTreeMap, ops::Range, sync::Arc};

/// Extents with their bytes, which have passed [`Extent::verify`].
pub type Fetched = BTreeMap<Extent, Bytes>;

/// Stands for a column that was not fetched. No bytes have this checksum, so reading the column fails, whereas an
/// absent column would read as all null.
const NOT_FETCHED: Extent = Extent { at: 0, bytes: 0, checksum: 0 };

/// A file's footer, which says where everything else is.
pub struct Contents(Footer);

impl Contents {
    /// How many of a file's last bytes [`Self::read`] needs, judging by some of them.
    pub fn bytes_needed(end_of_file: &[u8]) -> Result<u64> {
        Ok((super::footer_bytes(end_of_file)? + SLACK + format::TRAILER_BYTES) as u64)
    }

    /// Reads the footer from the last bytes of the file that `file` names.
    pub fn read(end_of_file: &[u8], file: &FileRef) -> Result<Self> {
        let (footer, checksum) = read_footer(end_of_file, file.bytes)?;
        check!(checksum == file.checksum, "{} holds another file", file.id);
        let extents = footer.sections.iter().flat_map(|section| &section.columns).flat_map(ColumnEntry::extents);
        let end = extents.map(|extent| extent.at.saturating_add(extent.bytes)).max().unwrap_or(0);
        check!(end <= file.bytes, "a column lies outside the file");
        Ok(Self(footer))
    }

    /// An extent for the last bytes of a file, under which a cache can keep them.
    pub fn extent_of(end_of_file: &[u8], file: &FileRef) -> Extent {
        let bytes = end_of_file.len() as u64;
        Extent { at: file.bytes - bytes, bytes, checksum: format::checksum(end_of_file) }
    }

    /// The memory that the footer takes.
    pub fn metadata_bytes(&self) -> u64 {
        self.0.sections.iter().map(SectionEntry::metadata_bytes).sum()
    }
}

/// The columns and pages of a section that are to be read. It starts with all of them.
#[derive(Clone)]
pub struct Excerpt {
    contents: Arc<Contents>,
    section: usize,
    /// Positions in the section, ascending.
    columns: Vec<usize>,
    /// Ascending.
    pages: Vec<usize>,
}

impl Excerpt {
    pub fn of_section(contents: Arc<Contents>, section: usize) -> Result<Self> {
        let entry = contents.0.sections.get(section);
        let entry = entry.ok_or_else(|| Error::Corrupt(format!("it has no section {section}")))?;
        let columns = (0..entry.columns.len()).collect();
        let pages = (0..(entry.rows as usize).div_ceil(BLOCK * PAGE_BLOCKS)).collect();
        Ok(Self { contents, section, columns, pages })
    }

    fn entry(&self) -> &SectionEntry {
        &self.contents.0.sections[self.section]
    }

    fn columns(&self) -> impl Iterator<Item = &ColumnEntry> {
        self.columns.iter().map(|&position| &self.entry().columns[position])
    }

    /// The number of blocks in the whole section.
    pub fn blocks(&self) -> usize {
        (self.entry().rows as usize).div_ceil(BLOCK)
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    pub fn retain_columns(&mut self, is_wanted: impl Fn(&str) -> bool) {
        let entries = &self.contents.0.sections[self.section].columns;
        self.columns.retain(|&position| is_wanted(&entries[position].name));
    }

    /// Keeps the pages that have a wanted block.
    pub fn retain_blocks(&mut self, is_wanted: impl Fn(usize) -> bool) {
        let blocks = self.blocks();
        self.pages.retain(|&page| format::blocks_of_page(page, blocks).any(&is_wanted));
    }

    /// The numbers that these blocks of the section have in the assembled segment, as far as their pages are chosen.
    pub fn renumber(&self, blocks: Range<usize>) -> Range<usize> {
        let chosen = || self.pages.iter().flat_map(|&page| format::blocks_of_page(page, self.blocks()));
        let before = |block: usize| chosen().take_while(|it| *it < block).count();
        before(blocks.start)..before(blocks.end)
    }

    /// The extents with the directories of the chosen columns and the checksums of their pages. For a column without
    /// pages, the extent is all its blocks.
    pub fn heads(&self) -> impl Iterator<Item = Extent> {
        self.columns().filter(|column| column.constant.is_none()).map(|column| column.head(self.blocks()))
    }

    /// The dictionaries of those chosen columns that `is_wanted` names.
    pub fn dictionaries(&self, is_wanted: impl Fn(&str) -> bool) -> impl Iterator<Item = Extent> {
        self.columns().filter(move |column| is_wanted(&column.name)).filter_map(|column| column.dictionary)
    }

    /// Likewise their indexes and Bloom filters.
    pub fn indexes(&self, is_wanted: impl Fn(&str) -> bool) -> impl Iterator<Item = Extent> {
        self.columns()
            .filter(move |column| is_wanted(&column.name))
            .flat_map(|it| [it.index, it.bloom_filter])
            .flatten()
    }

    /// A segment with one section, in which a scan can be bound and pruned, but no block can be read. A column can be opened if
    /// its head and dictionary have been fetched, and has its index and filters if those have been.
    pub fn outline(&self, fetched: &Fetched) -> Segment {
        let (mut bytes, mut moved) =
            (Vec::with_capacity(fetched.values().map(Bytes::len).sum::<usize>() + SLACK), BTreeMap::new());
        for (extent, fetched) in fetched {
            moved.insert(extent, Extent { at: bytes.len() as u64, ..*extent });
            bytes.extend_from_slice(fetched);
        }
        bytes.extend_from_slice(&[0; SLACK]);
        let find = |extent: Option<Extent>| moved.get(&extent?).copied();
        let outline = |column: &ColumnEntry| {
            let head = if column.constant.is_some() {
                Some(column.blocks).map(|it| Extent { at: 0, ..it })
            } else {
                find(Some(column.head(self.blocks())))
            };
            ColumnEntry {
                dictionary: column.dictionary.map(|it| find(Some(it)).unwrap_or(NOT_FETCHED)),
                index: find(column.index),
                bloom_filter: find(column.bloom_filter),
                ..column.moved_to(head.unwrap_or(NOT_FETCHED))
            }
        };
        let SectionEntry { summary, rows, columns, by_tenant } = self.entry();
        let entry = SectionEntry {
            summary: summary.clone(),
            rows: *rows,
            columns: columns.iter().map(outline).collect(),
            by_tenant: *by_tenant,
        };
        let body = Body { bytes: bytes.into(), access: Access::Outline };
        let (bytes, holds) = (body.bytes.clone(), self.contents.0.holds.clone());
        let sections = vec![Section::unchecked(Arc::new(entry), body)];
        Segment(Arc::new(Opened { decoded_bytes: bytes.len() as u64, bytes, checksum: 0, holds, sections }))
    }

    /// `None` for a constant column.
    fn directory<'a>(&self, entry: &'a ColumnEntry, fetched: &'a Fetched) -> Result<Option<Directory<'a>>> {
        if entry.constant.is_some() {
            return Ok(None);
        }
        Directory::new(entry, bytes_of(entry.head(self.blocks()), fetched)?, self.blocks()).map(Some)
    }

    /// All the extents that [`Self::assemble`] needs. The [`Self::heads`] must have been fetched.
    pub fn extents(&self, fetched: &Fetched) -> Result<Vec<Extent>> {
        let mut extents: Vec<_> = self.heads().collect();
        for entry in self.columns() {
            extents.extend(entry.dictionary);
            if let Some(directory) = self.directory(entry, fetched)?.filter(|_| entry.head_checksum.is_some()) {
                for &page in &self.pages {
                    extents.push(directory.page(page)?);
                }
            }
        }
        Ok(extents)
    }

    /// Builds a segment with one section, which has the rows of the chosen pages. Asking it for a column that was left
    /// out is an error.
    pub fn assemble(&self, fetched: &Fetched) -> Result<Segment> {
        let section = self.entry();
        let rows_of = |page: &usize| (section.rows as usize - page * BLOCK * PAGE_BLOCKS).min(BLOCK * PAGE_BLOCKS);
        let rows = self.pages.iter().map(rows_of).sum::<usize>() as u32;
        let bytes = fetched.values().map(Bytes::len).sum::<usize>() + section.metadata_bytes() as usize;
        let (mut file, mut columns) = (SegmentBuilder::with_capacity(bytes), Vec::new());
        for (position, entry) in section.columns.iter().enumerate() {
            if self.columns.binary_search(&position).is_ok() {
                // If an all-null path column were simply left out, a scan would fall back to the JSON values, which
                // were not fetched. So a marker takes its place.
                let marker = || path_column::parse(&entry.name).map(|(of, path)| path_column::null_marker(of, path));
                columns.extend(self.copy_column(entry, fetched, &mut file)?.or_else(|| marker().map(paths::marker)));
            } else {
                columns.push(entry.moved_to(NOT_FETCHED));
            }
        }
        columns.sort_by(|a, b| a.name.cmp(&b.name));
        columns.dedup_by(|a, b| a.name == b.name);
        file.sections.push(SectionEntry { summary: section.summary.clone(), rows, columns, by_tenant: false });
        file.finish(self.contents.0.holds.clone())
    }

    /// Appends a column's chosen pages to `file`. Returns `None` if they are all null, since segments leave such
    /// columns out.
    fn copy_column(
        &self,
        entry: &ColumnEntry,
        fetched: &Fetched,
        file: &mut SegmentBuilder,
    ) -> Result<Option<ColumnEntry>> {
        let (mut entries, mut pages) = (Vec::new(), Vec::new());
        if let Some(directory) = self.directory(entry, fetched)? {
            let blocks_of = |page: usize| format::blocks_of_page(page, self.blocks());
            let mut next_at = self.pages.iter().map(|&page| blocks_of(page).len() * BlockEntry::BYTES).sum::<usize>();
            for &page in &self.pages {
                let place = directory.place_of_page(page)?;
                for block in blocks_of(page).map(|i| directory.block(i)) {
                    check!((place.start..=place.end).contains(&(block.at as usize)), "a block lies outside its page");
                    entries.push(BlockEntry { at: (next_at + block.at as usize - place.start) as u32, ..block });
                }
                next_at += place.len();
                pages.push(match entry.head_checksum {
                    Some(_) => bytes_of(directory.page(page)?, fetched)?,
                    None => &directory.head[place],
                });
            }
            let is_null = |block: &BlockEntry| block.min > block.max || entry.kind.is_coded() && block.max == 0;
            if entries.iter().all(is_null) {
                return Ok(None);
            }
        }
        let blocks = file.extent(|to| {
            for block in entries {
                let mut bytes = [0; BlockEntry::BYTES];
                block.write(&mut bytes);
                to.extend_from_slice(&bytes);
            }
            pages.into_iter().for_each(|page| to.extend_from_slice(page));
        });
        let dictionary = entry.dictionary.map(|extent| bytes_of(extent, fetched)).transpose()?;
        let dictionary = dictionary.map(|bytes| file.extent(|to| to.extend_from_slice(bytes)));
        Ok(Some(ColumnEntry { dictionary, ..entry.moved_to(blocks) }))
    }
}

impl ColumnEntry {
    /// The same column with other blocks, and no other extent.
    fn moved_to(&self, blocks: Extent) -> Self {
        Self {
            name: self.name.clone(),
            kind: self.kind,
            decimals: self.decimals,
            constant: self.constant,
            blocks,
            head_checksum: None,
            dictionary: None,
            index: None,
            bloom_filter: None,
            expanded_bytes: self.expanded_bytes,
            block_filters: None,
        }
    }

    /// Verifies the checksums of the head and the pages, which otherwise only an excerpt reads. `bytes` must start with
    /// the extent of the column's blocks.
    pub(super) fn verify_pages(&self, bytes: &[u8], blocks: usize) -> Result<()> {
        if self.head_checksum.is_none() {
            return Ok(());
        }
        let head = self.head(blocks);
        check!(self.constant.is_none() && head.bytes <= self.blocks.bytes, "its head is cut off");
        let directory = Directory::new(self, &bytes[..head.bytes as usize], blocks)?;
        head.verify(directory.head)?;
        (0..blocks.div_ceil(PAGE_BLOCKS))
            .try_for_each(|page| directory.page(page)?.verify(&bytes[directory.place_of_page(page)?]))
    }
}

fn bytes_of(extent: Extent, fetched: &Fetched) -> Result<&[u8]> {
    let bytes = fetched.get(&extent).map(|bytes| &bytes[..]);
    bytes.ok_or_else(|| Error::Corrupt(format!("the bytes at {} were not fetched", extent.at)))
}

/// Where a column's blocks and pages are.
struct Directory<'a> {
    entry: &'a ColumnEntry,
    /// The bytes of [`ColumnEntry::head`].
    head: &'a [u8],
    blocks: usize,
}

impl<'a> Directory<'a> {
    fn new(entry: &'a ColumnEntry, head: &'a [u8], blocks: usize) -> Result<Self> {
        check!(blocks * BlockEntry::BYTES <= head.len(), "its directory is cut off");
        Ok(Self { entry, head, blocks })
    }

    fn block(&self, i: usize) -> BlockEntry {
        BlockEntry::read(&self.head.as_chunks().0[i])
    }

    /// The bytes of a page, counted from the start of the extent of the column's blocks.
    fn place_of_page(&self, page: usize) -> Result<Range<usize>> {
        let (blocks, column_end) = (format::blocks_of_page(page, self.blocks), self.entry.blocks.bytes as usize);
        let start = self.block(blocks.start).at as usize;
        let end = if blocks.end == self.blocks { column_end } else { self.block(blocks.end).at as usize };
        check!(start <= end && end <= column_end, "its pages are out of order");
        Ok(start..end)
    }

    /// A page's extent in the file. The column must have pages.
    fn page(&self, page: usize) -> Result<Extent> {
        let place = self.place_of_page(page)?;
        let checksum = format::word(self.head, format::page_checksum_at(page, self.blocks));
        Ok(Extent { at: self.entry.blocks.at + place.start as u64, bytes: place.len() as u64, checksum })
    }
}

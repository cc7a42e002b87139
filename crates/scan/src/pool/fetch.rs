//! Brings into memory the pages that a scan needs of one mapped input. It waits for the disk, so only a reader thread calls it.
//!
//! Each stage names all its pages at once: the heads of the filter's columns, the blocks that pruning leaves, the heads of the
//! other columns, and their blocks that have a selected row.

use crate::{
    Input,
    error::Result,
    fold::{Aggregator, tables::CodeHashes},
    select::{batch::Picked, columns_read::ColumnsRead, cost::StepBudget},
};
use baton_segment::{BLOCK, Missing, Section, Urgency};
use baton_types::scan::Scan;

/// About what a page fault reads. A dictionary is fetched whole if looking up its values one by one would read as much.
const FAULT_BYTES: usize = 128 << 10;

/// How the inputs of one scan are fetched.
pub(super) struct Fetcher<'a> {
    pub scan: &'a Scan,
    pub urgency: Urgency,
    pub step: StepBudget,
    pub memory_bytes: usize,
    /// Whether the filter may be tried out, which a function that may overrun forbids.
    pub may_rehearse: bool,
    pub is_wanted: &'a dyn Fn() -> bool,
}

impl Fetcher<'_> {
    /// Returns the pages of blocks that it has read. Heads and dictionaries are left out, since the next scan needs them too.
    pub fn fetch(&self, input: &Input) -> Result<Vec<Missing>> {
        let (section, scan) = (input.section()?, input.scan(self.scan)?);
        self.fetch_heads(input, section, &ColumnsRead::to_select(input, &scan.filter));
        let hashes = CodeHashes::default();
        let mut bound_scan = Aggregator::new(self.scan, &hashes, self.step, self.memory_bytes).open(input)?;
        if !bound_scan.needs_rows() {
            return Ok(Vec::new());
        }
        let selector = &mut bound_scan.selector;
        let mut blocks = selector.blocks_to_test();
        if blocks.is_empty() {
            return Ok(Vec::new());
        }
        let compared = ColumnsRead::by_value(&scan.filter);
        self.read(input, compared.names_in(section).map(|name| section.dictionary_bytes(name)));
        let tested = self.read(input, selector.bytes_to_test(&blocks));

        let mut outputs = ColumnsRead::default();
        outputs.extend(selector.columns_of_caller().expect("the section is mapped"));
        let dictionaries = || outputs.names_in(section).map(|name| section.dictionary_bytes(name));
        if outputs.names_in(section).all(|name| section.is_open(name)) {
            self.fetch_heads(input, section, &outputs);
            let all = selector.bytes_of_caller(&blocks).into_iter().chain(dictionaries());
            let missing = Missing::among(input.segment.bytes(), all);
            if missing.is_empty() {
                missing.read(self.urgency, self.is_wanted);
                return Ok(vec![tested]);
            }
        }
        let picked = (self.may_rehearse && selector.is_worth_rehearsing()).then(|| selector.rehearse()).transpose()?;
        let rows = picked.as_ref().map_or(blocks.len() * BLOCK, |it| it.iter().map(|it| it.rows.count()).sum());
        if rows == 0 {
            return Ok(vec![tested]);
        }
        if let Some(picked) = &picked {
            blocks = picked.iter().map(|it| it.block).collect();
        }
        self.fetch_heads(input, section, &outputs);
        outputs.names_in(section).try_for_each(|name| section.column(name).map(drop))?;
        let selected = self.read(input, selector.bytes_of_caller(&blocks));
        let is_read_whole = |dictionary: &[u8]| picked.is_none() || rows * FAULT_BYTES >= dictionary.len();
        self.read(input, dictionaries().filter(|it| is_read_whole(it)));
        for name in outputs.names_in(section).filter(|name| !is_read_whole(section.dictionary_bytes(name))) {
            look_up_values(section, name, picked.as_deref().unwrap_or_default());
        }
        Ok(vec![tested, selected])
    }

    /// Fetches what opening some columns and pruning by them reads.
    fn fetch_heads(&self, input: &Input, section: &Section, columns: &ColumnsRead) {
        let closed = columns.names_in(section).filter(|name| !section.is_open(name));
        let heads = columns.names_in(section).map(|name| section.head_bytes(name));
        self.read(input, heads.chain(closed.map(|name| section.dictionary_bytes(name))));
    }

    fn read<'a>(&self, input: &Input, parts: impl IntoIterator<Item = &'a [u8]>) -> Missing {
        let missing = Missing::among(input.segment.bytes(), parts);
        missing.read(self.urgency, self.is_wanted);
        missing
    }
}

/// Decodes the values of a few rows, whose places in the dictionary cannot be known without reading it.
fn look_up_values(section: &Section, name: &str, picked: &[Picked]) {
    let Some(column) = section.open_column(name) else { return };
    for Picked { block, rows } in picked {
        rows.for_each(|row| _ = column.get(block * BLOCK + row).map(|code| column.dictionary().get(code as u32)));
    }
}

//! Buffers the rows that are to be written as segments. They are unsorted, and come from events, Arrow batches and
//! older segments.

mod arrow;
mod changes;
mod digest;
mod load;
mod runs;
mod values;
mod words;

pub(crate) use load::{Keys, Loaded, Renumbering, renumbering};
pub use values::{RowBuffer, RowValue};
pub use words::Head;
pub(crate) use words::Words;

use crate::{Compression, Error, Kind, Result, Segment};
use baton_types::{ColumnType, DRAW, OFFSET, Partition, TIME, TableSpec, sample::DrawGenerator};

/// A hidden column: see [`Rows::with_labels`].
pub const LABEL: &str = "__label";
/// Row numbers are 32 bits wide.
const MAX_ROWS: usize = 1 << 31;

/// The name and kind of one column of [`Rows`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Field {
    pub name: String,
    pub kind: Kind,
}

/// A buffer of rows with a fixed set of columns. Where pushed data lacks one of those columns the value is null, and
/// any other columns that it has are ignored. A push that fails changes nothing.
pub struct Rows {
    fields: Vec<Field>,
    pub(crate) sort_by: Vec<String>,
    pub(crate) indexes: Vec<String>,
    /// See [`TableSpec::sorts_by_tenant`].
    pub(crate) by_tenant: bool,
    /// The positions of the fields that hold JSON, whose frequent paths get columns of their own.
    pub(crate) json_fields: Vec<usize>,
    pub(crate) compression: Compression,
    /// The rows that were pushed as events or batches, by field.
    cells: Vec<Cells>,
    /// By field: the rows that have no cell.
    gaps: Vec<Gaps>,
    own_rows: usize,
    /// The rows of other files, which are read only when they are written, a column at a time.
    source_sections: Vec<SourceSection>,
    source_rows: usize,
    /// The position of `__offset`, if there is one.
    offset_field: Option<usize>,
    /// The position of `__draw`, if rows that are added one at a time get draws.
    drawn_field: Option<(usize, DrawGenerator)>,
    /// Set if the table has a key.
    pub(crate) changes: Option<changes::ChangeFields>,
    output_limit: usize,
}

/// Rows of another segment: all those of a section, or those in `selection`.
struct SourceSection {
    segment: Segment,
    section: usize,
    selection: Option<Vec<u32>>,
}

/// The runs of rows that lacked a field. They take no cells, so memory follows the values that events really have, and
/// not the number of the table's columns.
#[derive(Clone, Default)]
struct Gaps {
    /// How many cells come before each run, and its length.
    runs: Vec<(u32, u32)>,
    rows: usize,
}

impl Gaps {
    /// Gives `visit` the position of each of so many `cells`, and its row.
    fn for_each_cell(&self, cells: usize, mut visit: impl FnMut(usize, usize)) {
        let (mut first, mut skipped) = (0, 0);
        for (before, rows) in self.runs.iter().copied().chain([(cells as u32, 0)]) {
            (first..before as usize).for_each(|cell| visit(cell, cell + skipped));
            (first, skipped) = (before as usize, skipped + rows as usize);
        }
    }

    /// Appends `cells` to `to`, with nulls for the rows between them.
    fn spread<T: Copy + Default>(&self, cells: &[T], to: &mut Vec<T>) {
        let mut copied = 0;
        for &(before, rows) in &self.runs {
            to.extend_from_slice(&cells[copied..before as usize]);
            to.resize(to.len() + rows as usize, T::default());
            copied = before as usize;
        }
        to.extend_from_slice(&cells[copied..]);
    }
}

/// One column's values, without its [`Gaps`]. A column may be shorter than the others, and is then null in the
/// remaining rows.
enum Cells {
    /// Doubles are held as unscaled keys. A null has the key 0, and is not `valid`.
    Numbers {
        keys: Vec<i64>,
        valid: Vec<bool>,
    },
    Coded {
        codes: Vec<u32>,
        words: Words,
    },
}

impl Rows {
    /// An empty buffer for a table's raw rows, without `__offset`. Rows from other segments keep their draws, and other
    /// rows have none: see [`Segment::with_draws`].
    pub fn new(spec: &TableSpec) -> Self {
        Self::of_table(spec, None)
    }

    /// An empty buffer for a table's raw rows, with `__offset`.
    pub fn with_offsets(spec: &TableSpec) -> Self {
        Self::of_table(spec, Some(Field { name: OFFSET.to_owned(), kind: Kind::Long }))
    }

    /// An empty buffer for the events of one partition. Each row has its offset, and the draw that follows from it.
    pub fn of_partition(spec: &TableSpec, partition: Partition) -> Self {
        let mut rows = Self::with_offsets(spec);
        rows.drawn_field = rows.position(DRAW).ok().zip(Some(DrawGenerator::of_partition(&spec.name, partition)));
        rows
    }

    /// An empty buffer for a table's raw rows from other segments. The column [`LABEL`] has the number of the push that
    /// brought each row.
    /// A segment that has labels itself counts as one push for each of them.
    pub fn with_labels(spec: &TableSpec) -> Self {
        Self::of_table(spec, Some(Field { name: LABEL.to_owned(), kind: Kind::Long }))
    }

    fn of_table(spec: &TableSpec, hidden: Option<Field>) -> Self {
        let fields = spec.columns.iter().map(|it| Field { name: it.name.clone(), kind: it.kind.into() });
        // Only the files of a partition's tail have offsets or labels, and compaction soon replaces those.
        let compression = if hidden.is_some() { Compression::Light } else { Compression::Full };
        let draw = Field { name: DRAW.to_owned(), kind: Kind::Long };
        let mut fields = fields.chain([draw]).chain(hidden).collect();
        let changes = changes::ChangeFields::add(spec, &mut fields);
        let layout = if changes.is_some() { TableSpec::layout_of_changes() } else { spec.layout() };
        let rows = Self::with_fields(fields);
        let json_fields = (0..spec.columns.len()).filter(|&it| spec.columns[it].kind == ColumnType::Json).collect();
        Self {
            sort_by: layout.sort_by,
            indexes: layout.indexes,
            changes,
            by_tenant: spec.sorts_by_tenant,
            json_fields,
            compression,
            ..rows
        }
    }

    /// An empty buffer with any columns, such as a summary's. The names must differ, and `__time` must be among them.
    pub fn with_fields(fields: Vec<Field>) -> Self {
        let cells = |field: &Field| match field.kind.is_coded() {
            true => Cells::Coded { codes: Vec::new(), words: Words::default() },
            false => Cells::Numbers { keys: Vec::new(), valid: Vec::new() },
        };
        Self {
            cells: fields.iter().map(cells).collect(),
            gaps: vec![Gaps::default(); fields.len()],
            output_limit: usize::MAX,
            offset_field: fields.iter().position(|field| field.name == OFFSET),
            drawn_field: None,
            changes: None,
            fields,
            sort_by: Vec::new(),
            indexes: Vec::new(),
            by_tenant: false,
            json_fields: Vec::new(),
            compression: Compression::Full,
            own_rows: 0,
            source_sections: Vec::new(),
            source_rows: 0,
        }
    }

    pub fn sorted_by(self, sort_by: Vec<String>) -> Self {
        Self { sort_by, ..self }
    }

    pub fn fields(&self) -> &[Field] {
        &self.fields
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.own_rows + self.source_rows
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The bytes in use for rows pushed as events or batches.
    pub fn memory(&self) -> usize {
        let bytes = |cells: &Cells| match cells {
            Cells::Numbers { keys, valid } => size_of_val(&keys[..]) + valid.len(),
            Cells::Coded { codes, words } => size_of_val(&codes[..]) + words.memory(),
        };
        let gaps: usize = self.gaps.iter().map(|gaps| size_of_val(&gaps.runs[..])).sum();
        gaps + self.cells.iter().map(bytes).sum::<usize>()
    }

    /// Makes writing fail with [`Error::TooLarge`] once the files pass so many decoded bytes together. Their size
    /// cannot be told beforehand: rows that packed well apart may pack badly when they are sorted together.
    pub fn limit_output(&mut self, bytes: u64) {
        self.output_limit = usize::try_from(bytes).unwrap_or(usize::MAX);
    }

    /// Rows with offsets or labels are compressed lightly unless this says otherwise, and all others fully.
    pub fn set_compression(&mut self, compression: Compression) {
        self.compression = compression;
    }

    /// A guess at the bytes of the files, which saves copying them as they grow.
    pub(crate) fn likely_output_bytes(&self) -> usize {
        /// Larger buffers are mappings, which grow without a copy.
        const MOST_BYTES: usize = 3 << 20;
        let of_sources: usize = self.source_sections.iter().map(|it| it.segment.bytes().len()).sum();
        (of_sources + self.memory() / 3).min(MOST_BYTES).min(self.output_limit)
    }

    pub(crate) fn check_output(&self, bytes: usize) -> Result<()> {
        if bytes > self.output_limit { Err(Error::TooLarge) } else { Ok(()) }
    }

    /// Drops the rows but keeps their buffers, which makes filling it again faster.
    pub fn clear(&mut self) {
        for cells in &mut self.cells {
            match cells {
                Cells::Numbers { keys, valid } => {
                    keys.clear();
                    valid.clear();
                }
                Cells::Coded { codes, words } => {
                    codes.clear();
                    words.clear();
                }
            }
        }
        self.gaps.fill(Gaps::default());
        self.source_sections.clear();
        (self.own_rows, self.source_rows) = (0, 0);
    }

    /// Adds a section's rows: all, or those in `selection`, which must ascend. Its columns are checked on writing.
    pub fn push_section(&mut self, segment: &Segment, section: usize, selection: Option<Vec<u32>>) -> Result<()> {
        let rows = segment.sections().get(section).ok_or_else(|| Error::Input(format!("no section {section}")))?.rows();
        let ascends = |it: &Vec<u32>| it.is_sorted_by(|a, b| a < b) && it.last().is_none_or(|&it| (it as usize) < rows);
        if !selection.as_ref().is_none_or(ascends) {
            return Err(Error::Input("selected rows must ascend within the section".into()));
        }
        let rows = selection.as_ref().map_or(rows, Vec::len);
        self.make_room(rows)?;
        self.source_rows += rows;
        self.source_sections.push(SourceSection { segment: segment.clone(), section, selection });
        Ok(())
    }

    /// Fails if so many more rows would be too many.
    #[inline]
    pub fn make_room(&self, rows: usize) -> Result<()> {
        if self.len() + rows > MAX_ROWS {
            return Err(Error::Input(format!("more than {MAX_ROWS} rows at once")));
        }
        Ok(())
    }

    pub(crate) fn position(&self, name: &str) -> Result<usize> {
        let position = self.fields.iter().position(|field| field.name == name);
        position.ok_or_else(|| Error::Input(format!("there is no column {name:?}")))
    }
}

impl Cells {
    #[inline]
    fn len(&self) -> usize {
        match self {
            Self::Numbers { keys, .. } => keys.len(),
            Self::Coded { codes, .. } => codes.len(),
        }
    }

    /// Prepares for the next value to belong to `row`. Records a gap if rows were skipped, or drops the value that
    /// `row` has already.
    #[inline]
    fn seek(&mut self, gaps: &mut Gaps, row: usize) {
        let next = self.len() + gaps.rows;
        if next < row {
            gaps.runs.push((self.len() as u32, (row - next) as u32));
            gaps.rows += row - next;
        } else if next > row {
            match self {
                Self::Numbers { keys, valid } => {
                    keys.pop();
                    valid.pop();
                }
                Self::Coded { codes, .. } => drop(codes.pop()),
            }
        }
    }

    #[inline]
    fn extend_keys(&mut self, more: impl Iterator<Item = i64>) {
        let Self::Numbers { keys, valid } = self else { unreachable!("its kind was checked") };
        keys.extend(more);
        valid.resize(keys.len(), true);
    }

    #[inline]
    fn push_number(&mut self, key: Option<i64>) {
        let Self::Numbers { keys, valid } = self else { unreachable!("its kind was checked") };
        keys.push(key.unwrap_or(0));
        valid.push(key.is_some());
    }
}

fn bad_time() -> String {
    format!("{TIME}: every row needs a time in the years 1 to 9999")
}

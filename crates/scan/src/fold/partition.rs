//! An aggregator whose groups are [partitioned](crate::partitioned): its table is written out as runs whenever it is full.
//!
//! A large input gets a [packed table](super::packed) of its own. Small inputs, later stages, and scans under a row filter
//! share an ordinary table of values.

use super::{Aggregator, Outputs, packed::PackedTable};
use crate::{
    Partial,
    error::Result,
    partial::Body,
    partitioned::{RunKey, RunWriter},
};
use baton_types::scan::{ChunkForm, Output};

/// An input gets a packed table if about this many of its rows are selected. Codes mean nothing in the next input, so the
/// table must be written out in between, which is not worthwhile for a few rows.
const PACKED_ROWS: usize = 1 << 13;

pub(super) struct Partitioner<'a> {
    writer: RunWriter,
    form: ChunkForm,
    /// A run has about this many groups at most, and the table this many bytes.
    most_groups: usize,
    most_bytes: usize,
    /// If this is set, it has the groups' keys, and the partial has only their totals and the values of computed keys.
    pub packed: Option<PackedTable<'a>>,
    /// An upper bound on the bytes of all the strings of one group.
    longest_keys: usize,
}

impl Partitioner<'_> {
    pub fn heap_bytes(&self) -> usize {
        self.packed.as_ref().map_or(0, PackedTable::heap_bytes)
    }
}

impl<'a> Aggregator<'a> {
    /// Makes the aggregator write its groups out as runs. The scan must be a group-by.
    pub fn partitioned(self, writer: RunWriter, form: ChunkForm, most_groups: usize, most_bytes: usize) -> Self {
        let partitioner = Partitioner { writer, form, most_groups, most_bytes, packed: None, longest_keys: 0 };
        Self { partitioner: Some(partitioner), ..self }
    }

    /// Readies the table for an input to which these outputs have just been bound, and that will give about so many `rows`.
    pub(super) fn prepare_table(&mut self, outputs: &mut Outputs<'a>, rows: usize) -> Result<()> {
        let (Some(partitioner), Outputs::Groups { keys, .. }, Output::Groups { aggregates, .. }) =
            (&self.partitioner, outputs, &self.scan.output)
        else {
            return Ok(());
        };
        if rows >= PACKED_ROWS.min(partitioner.most_groups) && !keys.is_empty() {
            let table = PackedTable::new(keys, aggregates, rows, partitioner.most_bytes / 2);
            self.write_run()?;
            self.partitioner.as_mut().expect("it was there").packed = Some(table);
        }
        Ok(())
    }

    /// Writes the table out, if it is packed. Its strings must be read before the input's bytes are checked.
    pub(super) fn leave_input(&mut self) -> Result<()> {
        if self.partitioner.as_ref().is_some_and(|it| it.packed.is_some()) {
            self.write_run()?;
            self.partitioner.as_mut().expect("it was there").packed = None;
        }
        Ok(())
    }

    /// Notes how long the keys of the rows to come can be. A run repeats a string for each group that has it.
    pub(super) fn expect_keys(&mut self, outputs: &Outputs) {
        if let (Some(partitioner), Outputs::Groups { keys, .. }) = (&mut self.partitioner, outputs) {
            let longest = keys.iter().map(|key| key.longest()).sum();
            let is_empty = self.partial.is_empty();
            partitioner.longest_keys = if is_empty { longest } else { partitioner.longest_keys.max(longest) };
        }
    }

    /// As [`Self::expect_keys`], by the keys that the table has. The longest in a file may be those of hidden rows.
    pub(super) fn measure_keys(&mut self) {
        if let (Some(partitioner), Body::Groups(groups)) = (&mut self.partitioner, &self.partial.0) {
            partitioner.longest_keys = groups.keys.columns.iter().map(|keys| keys.values().longest()).sum();
        }
    }

    pub(super) fn is_table_full(&self) -> bool {
        self.partitioner.as_ref().is_some_and(|partitioner| {
            let (groups, runs) = match &partitioner.packed {
                Some(packed) => (packed.len(), packed.most_runs()),
                None => (self.partial.len(), 1),
            };
            let bytes = self.partial_bytes() + groups * partitioner.longest_keys;
            groups / runs >= partitioner.most_groups || bytes >= partitioner.most_bytes
        })
    }

    /// Writes the table out, and empties it. Bound outputs must then forget the ids that they have cached.
    pub(super) fn write_run(&mut self) -> Result<()> {
        let (Body::Groups(groups), Some(partitioner)) = (&self.partial.0, &mut self.partitioner) else { return Ok(()) };
        let Partitioner { writer, form, packed, most_groups, most_bytes, .. } = partitioner;
        if packed.as_ref().map_or(self.partial.is_empty(), |packed| packed.len() == 0) {
            return Ok(());
        }
        // The next table will be much like this one, so it starts at the same size, unless that would leave too little room.
        let has_room = self.partial.heap_bytes() < *most_bytes / 2;
        let columns = &groups.keys.columns;
        let mut write = |keys: &[RunKey], numbers: &[u32]| writer.write(keys, (groups, numbers), *form);
        match packed {
            Some(packed) => {
                packed.expected_groups = if has_room { packed.len() + packed.len() / 16 } else { 0 };
                packed.drain((columns, self.hashes), *most_groups, write)?;
            }
            None => {
                let keys = columns.iter().zip(groups.keys.ids()).map(|(all, ids)| RunKey::listed(all.values(), ids));
                write(&keys.collect::<Vec<_>>(), &Vec::from_iter(0..groups.keys.len() as u32))?;
            }
        }
        let sizes: Vec<_> = columns.iter().map(|it| if has_room { it.indexed() } else { 0 }).collect();
        self.partial = Partial::empty(self.scan);
        if let Body::Groups(groups) = &mut self.partial.0 {
            groups.keys.columns.iter_mut().zip(sizes).for_each(|(dictionary, size)| dictionary.reserve(size));
        }
        Ok(())
    }

    /// Replaces the table with all the runs, if it is partitioned.
    pub(super) fn end_runs(&mut self) -> Result<()> {
        self.write_run()?;
        if let Some(partitioner) = self.partitioner.take() {
            self.partial = Partial(Body::Runs(partitioner.writer.finish()));
        }
        Ok(())
    }
}

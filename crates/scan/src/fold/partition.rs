//! An aggregator whose groups are [partitioned](crate::partitioned): its table is small, and is written out as a run
//! whenever it is full.
//!
//! In a large input, the table holds the codes of strings in place of the strings. So a string is read from its
//! dictionary once for each run that has it, and is not hashed before then.

use super::{Aggregator, Outputs};
use crate::{
    Partial,
    error::Result,
    partial::{Body, Groups, dictionary::Dictionary},
    partitioned::{RunWriter, keys},
    select::batch::values_of_keys,
    vector::Vector,
};
use baton_segment::Column;
use baton_types::ColumnType;

/// A table holds codes only for an input with at least this many rows. Codes mean nothing in the next input, so the
/// table must be written out in between, which is not worthwhile for a small input.
const CODED_ROWS: usize = 1 << 16;

pub(super) struct Partitioner<'a> {
    writer: RunWriter,
    /// The table is full when it has this many groups, or this many bytes.
    most_groups: usize,
    most_bytes: usize,
    /// For each key, the column whose codes the table holds, if it does. Empty if it holds no codes.
    coded: Vec<Option<&'a Column>>,
    /// An upper bound on the bytes of all the strings of one group.
    longest_keys: usize,
}

impl<'a> Aggregator<'a> {
    /// Makes the aggregator write its groups out as runs. The scan must be a group-by.
    pub fn partitioned(self, writer: RunWriter, most_groups: usize, most_bytes: usize) -> Self {
        let partitioner = Partitioner { writer, most_groups, most_bytes, coded: Vec::new(), longest_keys: 0 };
        Self { partitioner: Some(partitioner), ..self }
    }

    /// Readies the table for an input of `rows` to which these outputs have just been bound.
    pub(super) fn prepare_table(&mut self, outputs: &mut Outputs<'a>, rows: usize) -> Result<()> {
        let (Some(partitioner), Outputs::Groups { keys, .. }) = (&self.partitioner, outputs) else { return Ok(()) };
        let mut coded = Vec::new();
        if rows >= CODED_ROWS.min(partitioner.most_groups) && keys.iter().any(|key| key.coded_column().is_some()) {
            coded.extend(keys.iter_mut().map(|key| key.group_by_codes()));
        }
        let serials = |all: &[Option<&Column>]| all.iter().map(|it| it.map(Column::serial)).collect::<Vec<_>>();
        if serials(&coded) != serials(&partitioner.coded) {
            self.write_run()?;
            self.partitioner.as_mut().expect("it was there").coded = coded;
            self.empty_table();
        }
        Ok(())
    }

    /// Writes the table out, if it holds codes. Their strings must be read before the input's bytes are checked.
    pub(super) fn leave_input(&mut self) -> Result<()> {
        let has_codes = self.partitioner.as_ref().is_some_and(|it| it.coded.iter().any(Option::is_some));
        if has_codes { self.write_run() } else { Ok(()) }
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
            let groups = self.partial.len();
            let bytes = self.partial.heap_bytes() + groups * partitioner.longest_keys;
            groups >= partitioner.most_groups || bytes >= partitioner.most_bytes
        })
    }

    fn empty_table(&mut self) {
        self.partial = Partial::empty(self.scan);
        let (Body::Groups(groups), Some(partitioner)) = (&mut self.partial.0, &self.partitioner) else { return };
        for (dictionary, coded) in groups.keys.columns.iter_mut().zip(&partitioner.coded) {
            if coded.is_some() {
                *dictionary = Dictionary::new(ColumnType::Long);
            }
        }
    }

    /// Writes the table out as a run, and empties it. Bound outputs must then forget the ids that they have cached.
    pub(super) fn write_run(&mut self) -> Result<()> {
        let is_empty = self.partial.is_empty();
        let (Body::Groups(groups), Some(partitioner), false) = (&self.partial.0, &mut self.partitioner, is_empty)
        else {
            return Ok(());
        };
        partitioner.writer.write(packed_keys(groups, &partitioner.coded).as_ref(), groups)?;
        // The next table will be much like this one, so its hash indexes start at the same size, unless that would
        // leave too little room.
        let has_room = self.partial.heap_bytes() < partitioner.most_bytes / 2;
        let sizes: Vec<_> = groups.keys.columns.iter().map(|it| if has_room { it.indexed() } else { 0 }).collect();
        self.empty_table();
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

/// Each group's keys as one value, or `None` if there are no keys.
fn packed_keys(groups: &Groups, coded: &[Option<&Column>]) -> Option<Vector> {
    let values = |position: usize| {
        let held = groups.keys.columns[position].values();
        let Some(column) = coded.get(position).copied().flatten() else { return held.clone() };
        let mut strings = Vector::default();
        values_of_keys(column, held.words.iter().copied(), &mut strings);
        strings
    };
    match groups.keys.columns.len() {
        0 => None,
        1 => Some(values(0)),
        count => {
            let keys: Vec<_> = (0..count).map(values).zip(groups.keys.ids()).collect();
            Some(keys::pack(&keys, groups.keys.len()))
        }
    }
}

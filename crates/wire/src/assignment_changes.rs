//! Sends an ingester only what has changed in its [`Assignments`]. A commit changes a few of its tails, and adds one
//! entry to each, while all its tails together can have tens of thousands.

use crate::{AssignedPartition, AssignedTable, Assignments, WatchTails};
use baton_catalog::Tail;
use baton_types::{Partition, TableId, Version};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// As [`WatchTails`], from an ingester that still has the assignments of the version `after`. It is sent from format 9 on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchTailChanges(pub WatchTails);

/// [`Assignments`], less some of what earlier ones have too. In both, tables and partitions are in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AssignmentChanges {
    version: Version,
    tables: Vec<TableChanges>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum TableChanges {
    Same(TableId),
    /// `table` lacks the partitions that are the `same`. Where one of its tails has a gap, the earlier entries remain.
    Changed {
        table: AssignedTable,
        same: Vec<Partition>,
    },
}

impl Assignments {
    fn table(&self, id: TableId) -> Option<&AssignedTable> {
        Some(&self.tables[self.tables.binary_search_by_key(&id, |table| table.id).ok()?])
    }

    fn tail(&self, table: TableId, partition: Partition) -> Option<&AssignedPartition> {
        let partitions = &self.table(table)?.partitions;
        Some(&partitions[partitions.binary_search_by_key(&partition, |it| it.partition).ok()?])
    }

    /// What a node that has `earlier` needs to know. Only what the two share in memory is left out.
    pub fn changes_since(&self, earlier: &Self) -> AssignmentChanges {
        let changes = |table: &AssignedTable| {
            let (mut partitions, mut same) = (Vec::new(), Vec::new());
            for now in &table.partitions {
                match earlier.tail(table.id, now.partition) {
                    Some(was)
                        if Arc::ptr_eq(&was.tail, &now.tail) && was.leads == now.leads && now.sealers.is_empty() =>
                    {
                        same.push(now.partition);
                    }
                    Some(was) => {
                        partitions.push(AssignedPartition { tail: with_gaps(&now.tail, &was.tail), ..now.clone() })
                    }
                    None => partitions.push(now.clone()),
                }
            }
            let is_same = |was: &AssignedTable| {
                let AssignedTable {
                    id: _,
                    spec,
                    layouts,
                    earlier_definitions,
                    accepted_from,
                    partitions,
                    key_findings,
                    slicing,
                } = was;
                Arc::ptr_eq(spec, &table.spec)
                    && Arc::ptr_eq(layouts, &table.layouts)
                    && earlier_definitions.iter().map(Arc::as_ptr).eq(table.earlier_definitions.iter().map(Arc::as_ptr))
                    && *accepted_from == table.accepted_from
                    && *key_findings == table.key_findings
                    && *slicing == table.slicing
                    && partitions.len() == same.len()
            };
            if partitions.is_empty() && earlier.table(table.id).is_some_and(is_same) {
                return TableChanges::Same(table.id);
            }
            TableChanges::Changed { table: AssignedTable { partitions, ..table.clone() }, same }
        };
        AssignmentChanges { version: self.version, tables: self.tables.iter().map(changes).collect() }
    }

    /// The assignments that `changes` were made from. `None` if they leave out something that these do not have.
    pub fn with_changes(&self, changes: AssignmentChanges) -> Option<Self> {
        // Sealers are no part of a version, so two replies with one version can differ in them.
        let kept = |was: &AssignedPartition| AssignedPartition { sealers: Vec::new(), ..was.clone() };
        let whole = |changes| match changes {
            TableChanges::Same(id) => {
                let was = self.table(id)?;
                Some(AssignedTable { partitions: was.partitions.iter().map(kept).collect(), ..was.clone() })
            }
            TableChanges::Changed { mut table, same } => {
                for now in &mut table.partitions {
                    fill_gaps(Arc::make_mut(&mut now.tail), self.tail(table.id, now.partition).map(|was| &*was.tail))?;
                }
                for partition in same {
                    table.partitions.push(kept(self.tail(table.id, partition)?));
                }
                table.partitions.sort_by_key(|it| it.partition);
                Some(table)
            }
        };
        Some(Self { version: changes.version, tables: changes.tables.into_iter().map(whole).collect::<Option<_>>()? })
    }
}

/// The tail without the entries that `earlier` has too.
fn with_gaps(tail: &Tail, earlier: &Tail) -> Arc<Tail> {
    let (mut tail, mut earlier) = (tail.clone(), earlier.entries.iter().peekable());
    tail.entries.retain(|entry| {
        while earlier.next_if(|was| was.offsets.start < entry.offsets.start).is_some() {}
        earlier.next_if(|was| Arc::ptr_eq(was, entry)).is_none()
    });
    tail.into()
}

/// Undoes [`with_gaps`]. Fails unless entries of `earlier` fill each gap exactly.
fn fill_gaps(tail: &mut Tail, earlier: Option<&Tail>) -> Option<()> {
    for next in std::mem::take(&mut tail.entries).into_iter().map(Some).chain([None]) {
        let from = tail.entries.last().map_or(tail.cut, |last| last.offsets.end);
        let gap = from..next.as_ref().map_or(tail.saved, |next| next.offsets.start);
        if !gap.is_empty() {
            let remaining = earlier?.entries_in(&gap);
            (gap == (remaining.first()?.offsets.start..remaining.last()?.offsets.end)).then_some(())?;
            tail.entries.extend_from_slice(remaining);
        }
        tail.entries.extend(next);
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_catalog::TailEntry;
    use baton_types::{Offset, TableSpec, format};

    fn entry(from: u64, to: u64) -> Arc<TailEntry> {
        let (files, at, cutoffs, digest, dropped, key_formats, key_findings) = Default::default();
        Arc::new(TailEntry {
            offsets: Offset(from)..Offset(to),
            files,
            at,
            cutoffs,
            digest,
            dropped,
            rows_without_id: 0,
            key_formats,
            key_findings,
        })
    }

    fn partition(number: u32, entries: &[&Arc<TailEntry>]) -> AssignedPartition {
        let mut tail = Tail::default();
        (tail.cut, tail.saved) = (entries[0].offsets.start, entries[entries.len() - 1].offsets.end);
        tail.entries.extend(entries.iter().copied().cloned());
        AssignedPartition { partition: Partition(number), leads: true, tail: tail.into(), sealers: Vec::new() }
    }

    #[test]
    fn changes_leave_out_what_is_known_and_give_the_same_assignments() {
        let spec = TableSpec::from_json(r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}]}"#);
        let (layouts, earlier_definitions, accepted_from, partitions, key_findings) = Default::default();
        let empty = AssignedTable {
            slicing: None,
            id: TableId(0),
            spec: spec.unwrap().into(),
            layouts,
            earlier_definitions,
            accepted_from,
            partitions,
            key_findings,
        };
        let table = |id, partitions| AssignedTable { id: TableId(id), partitions, ..empty.clone() };
        let [a, b, c, d, e] = [0, 1, 2, 3, 4].map(|from| entry(from, from + 1));
        let quiet = partition(0, &[&a, &b]);
        let earlier = vec![
            table(1, vec![quiet.clone(), partition(1, &[&a, &b, &c, &d, &e]), partition(2, &[&a])]),
            table(2, vec![AssignedPartition { sealers: vec![7], ..quiet.clone() }]),
            table(3, vec![quiet.clone(), partition(1, &[&a])]),
            table(4, vec![quiet.clone()]),
        ];
        // A handoff, a merge and a checkpoint; partitions and tables that come and go.
        let later = vec![
            table(1, vec![quiet.clone(), partition(1, &[&b, &entry(2, 4), &e, &entry(5, 6)]), partition(3, &[&a])]),
            table(2, vec![quiet.clone()]),
            table(3, vec![quiet.clone()]),
            table(5, vec![quiet.clone()]),
        ];
        let [earlier, later] =
            [(1, earlier), (2, later)].map(|(at, tables)| Assignments { version: Version(at), tables });
        let changes = later.changes_since(&earlier);
        let sent = |changes: &TableChanges| match changes {
            TableChanges::Same(_) => None,
            TableChanges::Changed { table, .. } => Some(table.partitions.iter().map(|it| it.tail.entries.len()).sum()),
        };
        assert!(changes.tables.iter().map(sent).eq([Some(3usize), None, Some(0), Some(2)]));
        assert!(Assignments::default().with_changes(changes.clone()).is_none());
        assert_eq!(format::encode(&earlier.with_changes(changes).unwrap()), format::encode(&later));
    }
}

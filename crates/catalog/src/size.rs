//! The limits on what clients can make the catalog hold. Every coordinator and broker has all of it in memory.
//!
//! Like all [`crate::rules`], only the writer of a commit applies them. They refuse only an op that adds to a part which
//! is full, so a catalog that is over a limit can always be made smaller, and ingestion and upkeep never stop for them.

use crate::{Catalog, Load, Op, Refusal, RelationOp, Table, TableOp, UserOp, commit::require};
use baton_types::{TableId, format::memory_bytes};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

const MIB: usize = 1 << 20;
/// The limit on each [`Part`] of one table. A list of 100,000 ids takes about 3 MiB.
const MAX_PART_BYTES: usize = 64 * MIB;
/// The limit on all parts of all tables, together with the users.
const MAX_BYTES: usize = 256 * MIB;
/// A part may have this much even if the catalog is full, so that no table can stop the changes of another.
const ASSURED_PART_BYTES: usize = 8 * MIB;
/// A deletion without a condition may exceed each limit by this much, so that time can be dropped from a full table.
const DROP_BYTES: usize = 16 * MIB;
/// The limit for new tables and grants. Those are made by the cluster's admins, whom tables' admins must not lock out.
const MAX_ADMIN_BYTES: usize = 384 * MIB;

/// A tombstone counts for this much more than its memory, since every plan and every commit of its table looks at it.
const TOMBSTONE_BYTES: usize = 2 << 10;
/// About what a partition and a staged file take. There are too many of these to measure each at every change.
const ENTRY_BYTES: usize = 512;

/// A part of a table that grows at its clients' request.
#[derive(Clone, Copy)]
enum Part {
    Tombstones,
    Definitions,
    Loads,
    Objects,
}

impl Part {
    const ALL: [Self; 4] = [Self::Tombstones, Self::Definitions, Self::Loads, Self::Objects];

    /// The part that `op` can add to, and by how much it may exceed the limits.
    fn grown_by(op: &TableOp) -> Option<(Self, usize)> {
        use TableOp::*;
        Some(match op {
            Delete { filter, .. } if filter.is_true() => (Self::Tombstones, DROP_BYTES),
            Repeat(crate::AutomaticChange::Expiry(_)) => (Self::Tombstones, DROP_BYTES),
            Delete { .. } | Forget { .. } | FinishLoad { .. } => (Self::Tombstones, 0),
            Update(_) | UpdateIfUnchanged { .. } | Tune { .. } => (Self::Definitions, 0),
            BeginLoad { .. }
            | BeginSampledLoad { .. }
            | BeginInsert { .. }
            | BeginReplace { .. }
            | Stage { .. }
            | StageOnce { .. }
            | StagePart { .. } => (Self::Loads, 0),
            NameObjects { .. } => (Self::Objects, 0),
            _ => return None,
        })
    }

    fn bytes(self, table: &Table) -> usize {
        match self {
            Self::Tombstones => {
                memory_bytes(&(&table.tombstones, &table.sampled)) + TOMBSTONE_BYTES * table.tombstones.len()
            }
            Self::Definitions => {
                let definitions = (&table.spec, &table.earlier_definitions, &table.physical, &table.closing);
                memory_bytes(&definitions) + ENTRY_BYTES * table.tails.len()
            }
            Self::Objects => table.object_bytes(),
            Self::Loads => {
                let bytes = |load: &Load| {
                    size_of_val(&load.fence[..]) + memory_bytes(&load.insert) + ENTRY_BYTES * (1 + load.files.len())
                };
                table.loads.values().map(bytes).sum()
            }
        }
    }

    /// What a refusal calls it, and what makes room in it.
    fn name_and_remedy(self) -> (&'static str, &'static str) {
        match self {
            Self::Tombstones => (
                "deletions and replacements whose rows have not been purged yet",
                "try again when some have left sys.masks, and erase many people with one list",
            ),
            Self::Definitions => (
                "definitions, with the earlier ones that its tail or its rolled-up days still need,",
                "make the table file smaller, or try again when the present chunk has been handed off",
            ),
            Self::Objects => ("names of loaded objects", "delete its oldest time, or give it a retention"),
            Self::Loads => ("open loads", "finish or abort some, and load fewer or larger files at a time"),
        }
    }
}

/// The bytes of each table, and the version of it that was measured. All versions of a catalog share this. An [`Arc`] that has
/// a [`Weak`] moves before it is changed, so the same address means the same table.
#[derive(Clone, Debug, Default)]
pub(crate) struct MeasuredTables(Arc<Mutex<BTreeMap<TableId, Measured>>>);

type Measured = (Weak<Table>, usize);

fn total_bytes(catalog: &Catalog) -> usize {
    let mut measured = catalog.measured_tables.0.lock();
    if measured.len() > 2 * catalog.tables.len() {
        measured.retain(|id, _| catalog.tables.contains_key(id));
    }
    let bytes = |table: &Arc<Table>| {
        let (version, bytes) = measured.entry(table.id).or_default();
        if version.as_ptr() != Arc::as_ptr(table) {
            (*version, *bytes) = (Arc::downgrade(table), Part::ALL.iter().map(|part| part.bytes(table)).sum());
        }
        *bytes
    };
    catalog.tables.values().map(bytes).sum::<usize>() + catalog.user_bytes()
}

/// Refuses `op` if it has taken the catalog past a limit, on the way from `before` to `after`.
pub(crate) fn check(before: &Catalog, after: &Catalog, op: &Op) -> Result<(), Refusal> {
    match op {
        Op::Table(id, op) => Part::grown_by(op).map_or(Ok(()), |grown| check_part(before, after, *id, grown)),
        Op::CreateTable(_)
        | Op::CreateTableAgain(..)
        | Op::Relation(RelationOp::BeginTable { .. })
        | Op::View(crate::ViewOp::Create { .. })
        | Op::User(_, UserOp::Grant(_, Some(_))) => {
            let bytes = total_bytes(after);
            require!(
                bytes <= MAX_ADMIN_BYTES || bytes <= total_bytes(before),
                Stale,
                "tables and grants would take over {} MiB of the catalog; drop some tables, users or row filters",
                MAX_ADMIN_BYTES / MIB
            );
            Ok(())
        }
        _ => Ok(()),
    }
}

fn check_part(before: &Catalog, after: &Catalog, id: TableId, (part, excess): (Part, usize)) -> Result<(), Refusal> {
    let bytes_in = |catalog: &Catalog| catalog.tables.get(&id).map_or(0, |table| part.bytes(table));
    let bytes = bytes_in(after);
    if bytes <= ASSURED_PART_BYTES + excess || bytes <= bytes_in(before) {
        return Ok(());
    }
    let (name, remedy) = part.name_and_remedy();
    require!(
        bytes <= MAX_PART_BYTES + excess,
        Stale,
        "the table's {name} would take over {} MiB of the catalog; {remedy}",
        MAX_PART_BYTES / MIB
    );
    require!(
        total_bytes(after) <= MAX_BYTES + excess,
        Stale,
        "the catalog is full, so the table's {name} may take only {} MiB of it; {remedy}",
        ASSURED_PART_BYTES / MIB
    );
    Ok(())
}

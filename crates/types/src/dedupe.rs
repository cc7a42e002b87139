//! The `dedupe` of a table file, and the ids that it gives rows. See docs/guides/deduplication.md.

use crate::{
    Column, ColumnType, Partition, Span, SpecError, TableSpec,
    shaping::{DeclaredColumn, Origin, PathStep, fold_name},
    table::require,
    time::{DAY, SECOND},
};
use serde::{Deserialize, Serialize};

/// A row is dropped if its partition stored one with the same values at most `within` before it, by the log's time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Dedupe {
    /// Declared names, in the catalog too, since a column that is not stored has no other.
    pub by: Vec<String>,
    pub within: Span,
}

impl Dedupe {
    /// What whoever loads or replays rows into such a table is told.
    pub const NOTE_FOR_LOADS: &str = "loads and replays are not deduplicated; the table's dedupe applies only to \
        events as they are read from its log";
}

/// The secret under which one table's ids are hashed, so that no producer can choose values whose ids collide.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IdKey(pub u64, pub u64);

/// A keyed hash of a row's values in [`TableSpec::id_columns`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EventId {
    pub high: u64,
    pub low: u64,
}

impl EventId {
    pub const BYTES: usize = 16;

    #[inline]
    pub fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        let whole = u128::from_le_bytes(bytes);
        Self { high: (whole >> u64::BITS) as u64, low: whole as u64 }
    }

    #[inline]
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        (u128::from(self.high) << u64::BITS | u128::from(self.low)).to_le_bytes()
    }
}

/// How the built-in log spreads ids over a table's partitions. It is linear hashing: each further partition takes half of
/// the ids of one earlier partition, its *parent*, and no other id moves.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Routing {
    /// How many partitions the table had when it began to deduplicate.
    pub first_partitions: u32,
}

impl Routing {
    /// That of a table on Kafka which has never had `dedupe`.
    pub const UNDECIDED: Self = Self { first_partitions: 0 };

    /// How many partitions there will be when the round of splits that leads to `partitions` is over.
    fn after_round(self, partitions: u32) -> u64 {
        let first = u64::from(self.first_partitions.max(1));
        first * u64::from(partitions).div_ceil(first).next_power_of_two()
    }

    #[inline]
    pub fn partition_of(self, id: EventId, partitions: u32) -> Partition {
        let slots = self.after_round(partitions);
        let slot = id.low % slots;
        Partition(if slot < partitions.into() { slot } else { slot - slots / 2 } as u32)
    }

    /// The parent of a partition that is not among the first.
    pub fn parent_of(self, Partition(number): Partition) -> Partition {
        Partition(number.saturating_sub((self.after_round(number + 1) / 2) as u32))
    }
}

impl TableSpec {
    /// The columns whose values make a row's id: those of `dedupe.by`, and the tenant. Renaming one keeps their order.
    pub fn id_columns(&self) -> Vec<&DeclaredColumn> {
        let Some(Dedupe { by, .. }) = &self.dedupe else { return Vec::new() };
        let is_tenant = |it: &DeclaredColumn| it.stored && self.tenant.as_deref() == Some(it.stored_name());
        let mut columns: Vec<_> =
            self.columns.declared().iter().filter(|it| by.contains(&it.name) || is_tenant(it)).collect();
        columns.sort_by_key(|it| it.stored_name());
        columns
    }

    /// Those of [`Self::id_columns`] by which the built-in log routes. A record cannot be split, so they leave out what
    /// may differ between the rows that it is exploded into.
    pub fn routing_columns(&self) -> Vec<&DeclaredColumn> {
        let mut columns = self.id_columns();
        if let Ok(Some(exploded)) = self.exploded_path() {
            let is_inside = |origin: &Origin| match origin {
                Origin::Value(path) => exploded.first().zip(path.first()).is_none_or(|(one, other)| one == other),
                Origin::Envelope(_) => false,
            };
            let spec = self.storing_all();
            columns.retain(|column| !spec.origins_of(&column.name).0.iter().any(is_inside));
        }
        columns
    }

    /// The definition that reads only what [`Self::routing_columns`] need.
    pub fn for_routing(&self) -> Self {
        let mut reading =
            self.storing_all().reading_only(&self.routing_columns().iter().map(|it| it.name.clone()).collect());
        // A field that the table names stands for no other spelling of it, so those columns must stay. As JSON they reject nothing.
        let needed: Vec<_> = reading.paths_read().map(|(_, path)| path).collect();
        for (column, _) in self.paths_read().filter(|(_, path)| needed.iter().any(|it| differ_in_spelling(it, path))) {
            let json = Column { name: self.field_of(&column.name).into(), kind: ColumnType::Json };
            if reading.columns.declared().iter().all(|it| it.name != json.name) {
                reading.columns.push(DeclaredColumn { from: column.from.clone(), ..json.into() });
            }
        }
        reading
    }

    /// The columns that read a record's value, with their paths in it.
    fn paths_read(&self) -> impl Iterator<Item = (&DeclaredColumn, Vec<PathStep>)> {
        let read = self.columns.declared().iter().filter(|it| self.reads_input_of(it));
        read.filter_map(|it| if let Ok(Origin::Value(path)) = self.origin_of(it) { Some((it, path)) } else { None })
    }

    /// The definition that stores each declared column under its own name.
    fn storing_all(&self) -> Self {
        let stored = |it: &DeclaredColumn| DeclaredColumn { stored: true, ..it.as_written() };
        Self { columns: self.columns.declared().iter().map(stored).collect(), ..self.clone() }
    }

    pub(crate) fn validate_dedupe(&self) -> Result<(), SpecError> {
        let Some(Dedupe { by, within }) = &self.dedupe else { return Ok(()) };
        require!(!by.is_empty(), r#"dedupe.by: name the columns that identify an event, as in ["event_id"]"#);
        for (i, name) in by.iter().enumerate() {
            let is_declared = self.columns.declared().iter().any(|it| it.name == *name);
            require!(is_declared, "dedupe.by: there is no column {name:?}; add it to columns");
            require!(!by[..i].contains(name), "dedupe.by: {name:?} is there twice; remove one");
        }
        require!((SECOND..=366 * DAY).contains(&within.0), "dedupe.within: use 1s to 366d, not {within}");
        Ok(())
    }

    /// Refuses a change after which a repeat would not be recognised.
    pub(crate) fn validate_dedupe_change(&self, next: &Self) -> Result<(), SpecError> {
        fn identities(columns: Vec<&DeclaredColumn>) -> Vec<(&str, ColumnType)> {
            columns.into_iter().map(|it| (it.stored_name(), it.kind)).collect()
        }
        const REMEDY: &str = "so repeats of earlier events would be stored; to accept that, remove dedupe with this \
            change, and add it again in a second update";
        if self.dedupe.is_none() || next.dedupe.is_none() {
            return Ok(());
        }
        require!(
            identities(self.id_columns()) == identities(next.id_columns()),
            "dedupe.by: other columns, other types or another tenant give other ids, {REMEDY}"
        );
        for (ours, theirs) in self.id_columns().into_iter().zip(next.id_columns()) {
            require!(
                self.computes_like(&ours.name, next, &theirs.name),
                "dedupe.by: computing {:?} in another way gives other ids, {REMEDY}",
                theirs.name
            );
        }
        let lacks_a_topic_of = |one: &Self, other: &Self| other.topics().iter().any(|it| !one.topics().contains(it));
        let replaces_a_topic = lacks_a_topic_of(self, next) && lacks_a_topic_of(next, self);
        require!(
            self.source.kafka.is_some() == next.source.kafka.is_some() && !replaces_a_topic,
            "source: the partitions of another log begin without ids, {REMEDY}"
        );
        let Some(partitions) = next.source.builtin_partitions() else { return Ok(()) };
        require!(
            partitions == 1 || identities(self.routing_columns()) == identities(next.routing_columns()),
            "source.explode: appends would be routed by other columns, {REMEDY}"
        );
        require!(
            Some(partitions) == self.source.builtin_partitions() || next.routing_columns() == next.id_columns(),
            "source.partitions: the ids of exploded elements cannot follow their records to new partitions, {REMEDY}"
        );
        Ok(())
    }
}

/// Whether two paths part at members whose names could stand for each other.
fn differ_in_spelling(one: &[PathStep], other: &[PathStep]) -> bool {
    let Some((PathStep::Member(one), PathStep::Member(other))) = one.iter().zip(other).find(|(a, b)| a != b) else {
        return false;
    };
    let [one, other] = [one, other].map(|name| {
        let mut folded = Vec::new();
        fold_name(name.as_bytes(), &mut folded);
        folded
    });
    one == other
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_partition_takes_ids_from_its_parent_and_no_other_id_moves() {
        for first_partitions in 1..8 {
            let routing = Routing { first_partitions };
            for partitions in first_partitions..40 {
                let route = |low, partitions| routing.partition_of(EventId { high: 0, low }, partitions);
                let moves = (0..1_000).map(|low| (route(low, partitions), route(low, partitions + 1)));
                let moves: std::collections::BTreeSet<_> = moves.filter(|(from, to)| from != to).collect();
                assert_eq!(moves, [(routing.parent_of(Partition(partitions)), Partition(partitions))].into());
            }
        }
    }
}

//! Tables with a `key`: what their definition may say, and what a server is told of their rows. See docs/concepts/keys.md.
//!
//! Such a table's rows are *changes*. Its state at a version is what comes of applying them in the order of their saving.
//! A [`Base`] has that state for some of the keys as of one version, and a [`History`] has all that was saved since.

use crate::{
    Column, ColumnType, FileRef, Interval, Intervals, Layout, Millis, NodeId, Offset, Partition, SpecError, TIME,
    TableId, TableSpec, Tombstones, Version,
    dedupe::IdKey,
    scan::{Expr, Filter},
    shaping::Decoding,
    table::require,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range, sync::Arc};

/// The hidden column with a hash of a change's key, below [`ALL_BUCKETS`]' end. Files of changes are sorted by it.
pub const BUCKET: &str = "__bucket";
/// The hidden column that orders the changes of one record, or of one load.
pub const POSITION: &str = "__position";
/// The [`POSITION`] of the row that stands for a Kafka record without a value. That row has only a key.
pub const WITHOUT_VALUE: i64 = -1;
/// The hidden columns of a table with a `version`, in its changes, bases and deletions: the nanoseconds by which a timestamp is beyond
/// its millisecond, and the timestamp and the partition of a Kafka record. They are null before format 10.
pub const RANK_COLUMNS: [&str; 3] = ["__nanos", "__logged_at", "__partition"];

/// The keys whose [`BUCKET`] is in this range.
pub type Buckets = Range<u16>;
pub const ALL_BUCKETS: Buckets = 0..4_096;

/// The columns of a file of deletions, beside [`BUCKET`] and, as `__time`, the table's age when each was folded. It has the ids of the keys
/// and not their values, since those may have been erased.
pub mod deletions {
    pub const ID_HIGH: &str = "__id_high";
    pub const ID_LOW: &str = "__id_low";
    pub const VERSION: &str = "__version";

    pub fn layout() -> crate::Layout {
        crate::Layout { sort_by: vec![ID_HIGH.into(), ID_LOW.into()], indexes: Vec::new() }
    }
}

/// What decides between a key's changes. The names are those of stored columns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyRules {
    pub key: Vec<String>,
    pub version: Option<String>,
    pub deleted: Option<Arc<Filter>>,
    /// Keys are told apart by their hash under this secret.
    pub secret: IdKey,
}

/// The state of some buckets' keys as of one version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Base {
    pub buckets: Buckets,
    pub as_of: Version,
    /// Files with one row for each key that has one. Each is sorted by the key.
    pub rows: Vec<FileRef>,
    /// Files with the versions of the keys that are deleted.
    pub deletions: Vec<FileRef>,
    /// The buckets that those files were written for, which include `buckets`.
    pub written_for: Buckets,
    /// The version that committed the files. For changes after it, the deletions from before `forgets_before` do not count.
    pub committed_at: Version,
    pub forgets_before: Millis,
}

impl Base {
    /// The state before any change.
    pub fn empty(buckets: Buckets) -> Self {
        let (as_of, committed_at, rows, deletions) = Default::default();
        Self {
            written_for: buckets.clone(),
            buckets,
            as_of,
            rows,
            deletions,
            committed_at,
            forgets_before: Millis::MIN,
        }
    }

    pub fn files(&self) -> impl Iterator<Item = FileRef> {
        self.rows.iter().chain(&self.deletions).copied()
    }

    /// The base of those of its buckets that are `wanted`, if there are any.
    pub fn within(&self, wanted: &Buckets) -> Option<Self> {
        let buckets = self.buckets.start.max(wanted.start)..self.buckets.end.min(wanted.end);
        (!buckets.is_empty()).then(|| Self { buckets, ..self.clone() })
    }

    /// Halves its buckets until there are at least so many `parts`, or each has one bucket.
    pub fn divided(&self, parts: u64) -> Vec<Self> {
        let width = self.buckets.len().div_ceil(parts.min(ALL_BUCKETS.len() as u64).next_power_of_two() as usize);
        self.buckets.clone().step_by(width).filter_map(|start| self.within(&(start..start + width as u16))).collect()
    }

    /// About how much of an `amount` in its files is of its own keys.
    pub fn share_of_files(&self, amount: u64) -> u64 {
        amount.saturating_mul(self.buckets.len() as u64).div_ceil(self.written_for.len().max(1) as u64)
    }

    /// The same for an `amount` in files of changes.
    pub fn share_of_changes(&self, amount: u64) -> u64 {
        amount.saturating_mul(self.buckets.len() as u64).div_ceil(ALL_BUCKETS.len() as u64)
    }

    /// Whether its files also have keys of other buckets.
    pub fn shares_files(&self) -> bool {
        self.buckets != self.written_for
    }
}

/// A file of changes: a checkpoint, a seal or a part of a load.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delta {
    pub file: FileRef,
    pub rows: u64,
    /// `None` for a load, whose rows count as having the offset 0.
    pub partition: Option<Partition>,
    /// The rows before this offset have been replaced.
    pub from: Offset,
    /// The versions that saved its rows, in order, each with the offset that it saved them up to. There is at least one.
    pub commits: Vec<(Version, Offset)>,
    /// The nodes that have it in memory, if it is in a tail.
    pub ingesters: Vec<NodeId>,
}

impl Delta {
    pub fn last_saved(&self) -> Version {
        self.commits.last().map_or_else(Version::default, |(version, _)| *version)
    }
}

/// Turns the winners that match into deletions, before any change of the same version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Erasure {
    pub version: Version,
    pub interval: Interval,
    pub filter: Arc<Filter>,
}

/// All that has happened to a table's rows since the oldest of its bases.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct History {
    pub table: TableId,
    pub rules: KeyRules,
    /// The last version that changed rows.
    pub changed_at: Version,
    /// The last version that took earlier changes back, or brought them back. Among histories that agree in this, each
    /// is the beginning of those with a later `changed_at`.
    pub revised_at: Version,
    pub deltas: Vec<Delta>,
    /// Oldest first.
    pub erasures: Vec<Erasure>,
    /// Those of the deltas' ingesters. Without them, servers fetch the files from deep storage.
    pub addresses: BTreeMap<NodeId, String>,
}

impl History {
    /// The files with changes that `base` lacks.
    pub fn deltas_after(&self, base: &Base) -> impl Iterator<Item = &Delta> + use<'_> {
        let as_of = base.as_of;
        self.deltas.iter().filter(move |delta| delta.last_saved() > as_of)
    }

    /// All the files that the state of the base's keys follows from.
    pub fn files_for(&self, base: &Base) -> impl Iterator<Item = FileRef> {
        base.files().chain(self.deltas_after(base).map(|delta| delta.file))
    }

    /// About how many changes of its own keys `base` lacks.
    pub fn changes_after(&self, base: &Base) -> u64 {
        base.share_of_changes(self.deltas_after(base).map(|delta| delta.rows).sum())
    }
}

/// The winners among a base's keys, after the [`History`] that comes with the piece, whose time is in `intervals`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyPiece {
    pub base: Base,
    pub intervals: Intervals,
    /// Ranges that make up [`Self::WHOLE`] have each of those rows once.
    pub share: Range<u32>,
    /// Whether its scan is a dashboard's, so that the server may keep the partial result, and start from a kept one.
    pub is_refresh: bool,
}

impl KeyPiece {
    pub const WHOLE: Range<u32> = 0..1 << 30;
}

impl TableSpec {
    pub fn has_key(&self) -> bool {
        !self.key.is_empty()
    }

    /// Only a table with a key can lack `__time`. Its files have a hidden one, which no interval may select by.
    pub fn has_time(&self) -> bool {
        !self.has_key() || self.column(TIME).is_some()
    }

    /// The layout of the files of changes.
    pub fn layout_of_changes() -> Layout {
        Layout { sort_by: vec![BUCKET.into()], indexes: Vec::new() }
    }

    /// The layout of a base's rows.
    pub fn layout_of_winners(&self) -> Layout {
        Layout { sort_by: self.key.clone(), indexes: self.indexes.clone() }
    }

    /// The same definition for rows that are only appended.
    pub fn without_key(self) -> Self {
        Self { key: Vec::new(), version: None, deleted: None, deleted_filter: None, ..self }
    }

    /// The definition by which a base's rows are written.
    pub fn for_winners(&self) -> Self {
        let mut spec = self.with_layout(self.layout_of_winners()).without_key();
        if spec.column(TIME).is_none() {
            spec.columns.push(Column { name: TIME.into(), kind: ColumnType::Timestamp });
        }
        for name in RANK_COLUMNS.into_iter().filter(|_| self.version.is_some() && self.decoding >= Decoding::V0_4_1) {
            spec.columns.push(Column { name: name.into(), kind: ColumnType::Long });
        }
        spec
    }

    pub(crate) fn validate_key(&self) -> Result<(), SpecError> {
        require!(
            self.source.key_format.is_none() || self.has_key() && self.source.kafka.is_some(),
            "source.key_format: it is for a table with a key that reads from Kafka"
        );
        require!(
            self.source.tombstones.is_checked() || self.has_key() && self.source.kafka.is_some(),
            "source.tombstones: it is for a table with a key that reads from Kafka"
        );
        require!(
            self.source.tombstones != Tombstones::Unchecked || self.source.key_format.is_some(),
            "source.tombstones: unchecked needs a source.key_format to go by"
        );
        if !self.has_key() {
            require!(self.version.is_none(), "version: it goes with a key; add one, or leave this out");
            require!(self.deleted.is_none(), "deleted: it goes with a key; add one, or leave this out");
            return Ok(());
        }
        for (i, name) in self.key.iter().enumerate() {
            let kind = self.known("key", name)?.kind;
            require!(
                kind != ColumnType::Double && !kind.is_nested() && kind.sketch().is_none(),
                "key: {name:?} is a {kind}; use strings, longs, booleans, dates or timestamps"
            );
            require!(!self.key[..i].contains(name), "key: {name:?} is there twice; remove one");
        }
        if let Some(name) = &self.version {
            let kind = self.known("version", name)?.kind;
            require!(
                kind.is_number() || kind.stored() == ColumnType::Timestamp,
                "version: {name:?} is a {kind}; use a long, a double, a date or a timestamp"
            );
            require!(!self.key.contains(name), "version: {name:?} is part of the key, so it cannot change");
        }
        for (option, is_set, why) in [
            ("dedupe", self.dedupe.is_some(), "a repeated row only replaces itself"),
            ("keep", !self.keep.is_everything(), "any of its rows may still change"),
            ("summaries", !self.summaries.is_empty(), "any of its rows may still change"),
            ("samples", !self.samples.is_empty(), "its answers are always exact"),
            ("sort_by", !self.sort_by.is_empty(), "it is sorted by that key, and indexes serve other columns"),
        ] {
            require!(!is_set, "{option}: leave it out of a table with a key, since {why}");
        }
        if self.column(TIME).is_none() {
            require!(self.retention.is_none(), "retention: it goes by __time, which the table does not have");
            require!(self.source.time_field.is_none(), "source.time_field: add the column __time, or leave this out");
        }
        Ok(())
    }

    /// Refuses a `where` that could keep some changes of a key and leave out others.
    pub fn check_where_with_key(&self) -> Result<(), SpecError> {
        let mut of_key: Vec<_> = self.key.iter().filter_map(|it| Some(&*self.columns.owner_of(it)?.name)).collect();
        for formula in self.formulas.iter().filter(|_| self.has_key()) {
            match (&formula.column, formula.operands().into_iter().find(|it| !of_key.contains(it))) {
                (Some(column), None) => of_key.push(column),
                (None, Some(other)) => {
                    return Err(SpecError(format!(
                        "source.where: with a key it may read only the key's columns, since a change that it left out would leave \
                         an outdated row; add {other:?} to the key if it never changes, or else store the column and put the \
                         opposite condition into \"deleted\""
                    )));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Refuses a definition by which the same record would have another key or version, or be left out, and so would miss its saved row.
    pub fn check_same_ranking(&self, next: &Self) -> Result<(), SpecError> {
        let of_deleted = self.deleted_filter.iter().flat_map(|it| it.columns()).map(|it| &it.name);
        for stored in self.key.iter().chain(&self.version).chain(of_deleted) {
            let Some((now, then)) = self.columns.owner_of(stored).zip(next.columns.owner_of(stored)) else { continue };
            require!(
                self.computes_like(&now.name, next, &then.name),
                "columns: {:?} is of the key, the version or \"deleted\", so how it is computed cannot change once the table has rows; make a new table",
                then.name
            );
        }
        require!(
            self.keeps_no_more_than(next),
            "source.where: once a table with a key has rows, it can only be widened or removed, since the rows of the keys that it \
             left out would stay outdated; write a wider one as \"(the present condition) OR ...\", or make a new table"
        );
        Ok(())
    }

    /// Whether the `where` of `next` is sure to keep every row that this one's does.
    fn keeps_no_more_than(&self, next: &Self) -> bool {
        let [ours, theirs] = [self, next].map(|spec| spec.formulas.iter().find(|it| it.column.is_none()));
        let Some((f, g)) = ours.zip(theirs) else { return theirs.is_none() };
        let is_continued = |(ours, theirs): (&str, &str)| {
            let column = self.columns.declared().iter().find(|it| it.name == ours);
            column.and_then(|it| next.columns.successor_of(it)).is_some_and(|it| it.name == theirs)
                && self.computes_like(ours, next, theirs)
        };
        let is_wider =
            f.value.as_condition().zip(g.value.as_condition()).is_some_and(|(f, g)| f.implies_by_patterns(g));
        let texts = self.source.condition.as_deref().zip(next.source.condition.as_deref());
        match is_wider || texts.is_some_and(|(ours, theirs)| is_alternative_in(ours, theirs)) {
            true => f.operands().into_iter().all(|name| is_continued((name, name))),
            false => {
                unnamed(&f.value) == unnamed(&g.value) && f.operands().into_iter().zip(g.operands()).all(is_continued)
            }
        }
    }

    /// Whether a column gets the same values as `theirs` in `other`, whatever the columns and the fields are called.
    pub(crate) fn computes_like(&self, ours: &str, other: &Self, theirs: &str) -> bool {
        let columns = [(self, ours), (other, theirs)]
            .map(|(spec, name)| spec.columns.declared().iter().find(|it| it.name == name));
        let [Some(a), Some(b)] = columns else { return false };
        // The format of a time only says how it is written.
        if a.format != b.format && a.kind.stored() != ColumnType::Timestamp {
            return false;
        }
        let [ours_by, theirs_by] = [(self, ours), (other, theirs)]
            .map(|(spec, name)| spec.formulas.iter().find(|it| it.column.as_deref() == Some(name)));
        let Some((f, g)) = ours_by.zip(theirs_by) else { return ours_by == theirs_by };
        let is_alike =
            |(x, y)| if x == ours || y == theirs { (x, y) == (ours, theirs) } else { self.computes_like(x, other, y) };
        // A later release may compile the same text otherwise.
        match a.sql == b.sql && ours == theirs {
            true => f.operands().into_iter().all(|name| is_alike((name, name))),
            false => unnamed(&f.value) == unnamed(&g.value) && f.operands().into_iter().zip(g.operands()).all(is_alike),
        }
    }

    /// Refuses a change by which saved changes would give other winners.
    pub(crate) fn validate_key_change(&self, next: &Self) -> Result<(), SpecError> {
        for (option, is_same) in [
            ("key", self.key == next.key),
            ("version", self.version == next.version),
            ("deleted", self.deleted_filter == next.deleted_filter),
        ] {
            require!(is_same, "{option}: it cannot be changed, and its columns can only be renamed; make a new table");
        }
        require!(
            self.columns.find(TIME).is_some() == next.columns.find(TIME).is_some(),
            "columns: __time can be neither added nor dropped; make a new table"
        );
        Ok(())
    }
}

/// Whether a condition's text is all of a `wider` one, or what that has before or after an `OR`. This holds however a release compiles them.
fn is_alternative_in(condition: &str, wider: &str) -> bool {
    let is_or = |word: Option<&str>| word.is_some_and(|it| it.eq_ignore_ascii_case("or"));
    let is_at_an_end = |part: &str| {
        let after = wider.trim().strip_prefix(part).filter(|it| it.starts_with(char::is_whitespace));
        let before = wider.trim().strip_suffix(part).filter(|it| it.ends_with(char::is_whitespace));
        // A comment could hide the `OR`.
        after.is_some_and(|it| !part.contains("--") && is_or(it.split_whitespace().next()))
            || before.is_some_and(|it| !it.contains("--") && is_or(it.split_whitespace().next_back()))
    };
    condition == wider || is_at_an_end(condition.trim()) || is_at_an_end(&format!("({})", condition.trim()))
}

/// The expression without the names of its columns.
fn unnamed(value: &Expr) -> Option<Expr> {
    fn in_filter(filter: &Filter) -> Option<Filter> {
        filter.map_children(&mut unnamed, &mut in_filter)
    }
    match value {
        Expr::Column(column) => Some(Expr::Column(Column { name: String::new(), kind: column.kind })),
        _ => value.map_children(&mut unnamed, &mut in_filter),
    }
}

//! Materialized views: tables whose rows are those of a query, as of one version. See journal/materialized-views.md.
//!
//! A *refresh* is a load. The commit that finishes it hides the time that was computed again, and records the version that was
//! read, so no crash can part the two. A view has one open load at most, which is all that keeps brokers from refreshing it at once.

use crate::{
    Catalog, Cause, Insert, Op, Reach, Refusal, RelationOp, Table, TableOp, Tombstone,
    commit::{Step, require},
};
use baton_types::{
    FileRef, Format, Interval, Intervals, LoadId, Millis, Offset, Span, TableId, TableSpec, Version, ViewSpec, Zone,
    format::stable_hash, scan::Filter,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Each change of a name looks at all of them.
const MAX_VIEWS: usize = 1_000;
/// The reason of a failure is cut to this length, since it is in every snapshot.
const MAX_REASON_BYTES: usize = 1_000;

/// What `CREATE MATERIALIZED VIEW` has said.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewDefinition {
    /// It goes by names, as a plain view does. Its own name means nothing.
    pub query: Arc<ViewSpec>,
    pub zone: Option<Zone>,
    pub is_druids: bool,
    /// The pause between two refreshes.
    pub every: Span,
    /// How far from a changed row a refresh first looks for the rows that depend on it.
    pub lookback: Span,
}

/// The version whose answer a view's rows are, with what a later version cannot tell of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Basis {
    pub read_at: Version,
    format: Format,
    /// A hash of the plain views that the query reads.
    views: u64,
    pub sources: BTreeMap<TableId, SourceState>,
}

/// One table that a view reads, in the version of its [`Basis`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SourceState {
    pub fence: Vec<Offset>,
    visible_from: Millis,
}

/// A refresh that has been computed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Refresh {
    pub basis: Basis,
    /// The time that it has computed again, and how many rows it has there.
    pub time: Intervals,
    pub rows: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MaterializedView {
    pub definition: Arc<ViewDefinition>,
    /// `None` while the view is being created.
    pub last_refresh: Option<Arc<Refresh>>,
    /// The leader's clock at the end of that refresh.
    pub refreshed_at: Millis,
    /// When and why the refresh after it has last failed.
    pub failure: Option<(Millis, String)>,
    /// The tables whose rows its files may be made of. One that the query no longer reads has the version since which that is so.
    inputs: BTreeMap<TableId, Option<Version>>,
    /// No file of the view is made of rows that its inputs had lost by this version.
    purged_to: Version,
    /// The next `purged_to`, and the version up to which the view's own tombstones must have gone for it.
    purging: Option<(Version, Version)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ViewOp {
    /// Makes a view whose table has no name until `load`, its first refresh, is finished.
    Create {
        spec: Arc<TableSpec>,
        definition: Arc<ViewDefinition>,
        load: LoadId,
        statement: Arc<Insert>,
    },
    /// Begins a refresh, unless one is under way. Its query must read a version that has this.
    Begin {
        table: TableId,
        load: LoadId,
        statement: Arc<Insert>,
    },
    Finish {
        table: TableId,
        load: LoadId,
        files: u64,
        refresh: Arc<Refresh>,
    },
    Fail {
        table: TableId,
        reason: String,
    },
}

impl MaterializedView {
    pub fn basis(&self) -> Option<&Basis> {
        self.last_refresh.as_ref().map(|refresh| &refresh.basis)
    }

    /// The tables that its query reads now, directly or through plain views.
    pub fn sources(&self) -> impl Iterator<Item = TableId> + Clone {
        self.inputs.iter().filter(|(_, until)| until.is_none()).map(|(id, _)| *id)
    }

    fn advance_purge(&mut self, table: &Table, now: Version) {
        let read_at = self.basis().map(|basis| basis.read_at);
        // The second round is for a refresh that was finished while an earlier one was being purged.
        for _ in 0..2 {
            self.purging = self.purging.or(read_at.filter(|it| *it > self.purged_to).map(|it| (it, now)));
            let is_purged = |(_, until): &mut (_, Version)| table.tombstones.iter().all(|it| it.version > *until);
            self.purged_to = self.purging.take_if(is_purged).map_or(self.purged_to, |(read_at, _)| read_at);
        }
    }
}

/// Which of a table's tombstones stay for the views that are made of it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct KeptForViews {
    after: Version,
    /// Whether the table is itself a view, any of whose refreshes may pass an erasure on.
    is_view: bool,
}

impl Table {
    /// Whether a view may still have a file that is made of the tombstone's rows. It stays until none has, since its end tells an
    /// operator that an erasure is done.
    pub(crate) fn is_kept_for_views(&self, tombstone: &Tombstone) -> bool {
        self.kept_for_views
            .is_some_and(|it| tombstone.version > it.after && (it.is_view || tombstone.cause == Cause::Deleted))
    }

    fn finish_refresh(&mut self, load: LoadId, files: u64, time: &Intervals, step: &mut Step) -> Result<(), Refusal> {
        let has_rows = |interval: &Interval| self.timeline.children(None, *interval).next().is_some();
        let hidden: Vec<_> = time.iter().filter(has_rows).collect();
        self.finish_load(load, files, step)?;
        for interval in hidden {
            self.add_tombstone(Tombstone {
                version: step.version,
                at: step.at,
                interval,
                filter: Arc::new(Filter::TRUE),
                fence: self.fence(),
                cause: Cause::Replaced,
                reach: Reach::whole(interval),
                corrections: None,
                forgetting: None,
            });
        }
        Ok(())
    }
}

impl Catalog {
    pub fn materialized_view(&self, table: TableId) -> Option<&Arc<MaterializedView>> {
        self.relations.materialized.get(&table)
    }

    /// Those that have been created, each with its table.
    pub fn materialized_views(&self) -> impl Iterator<Item = (&Arc<Table>, &Arc<MaterializedView>)> {
        let created = self.relations.materialized.iter().filter(|(id, _)| !self.is_unfinished(**id));
        created.filter_map(|(id, view)| Some((self.tables.get(id)?, view)))
    }

    /// The tables that the view's query reads now.
    pub fn sources_of<'a>(&'a self, view: &'a MaterializedView) -> impl Iterator<Item = &'a Arc<Table>> {
        view.sources().filter_map(|id| self.tables.get(&id))
    }

    fn hash_views_below(&self, view: &MaterializedView) -> u64 {
        let below = self.names_below(&view.definition.query);
        stable_hash(&below.into_iter().filter_map(|name| self.view(name)).collect::<Vec<_>>())
    }

    /// The basis of a refresh that reads this version.
    pub fn basis_for(&self, view: &MaterializedView) -> Basis {
        let state = |table: &Table| SourceState { fence: table.fence(), visible_from: table.expiry.visible_from };
        Basis {
            read_at: self.version,
            format: self.format,
            views: self.hash_views_below(view),
            sources: self.sources_of(view).map(|table| (table.id, state(table))).collect(),
        }
    }

    /// The view's basis, if its query means now what it meant then. A renamed table counts as declared anew.
    fn comparable_basis<'a>(&self, view: &'a MaterializedView) -> Option<&'a Basis> {
        view.basis().filter(|basis| {
            basis.format == self.format
                && view.sources().eq(basis.sources.keys().copied())
                && self.sources_of(view).all(|table| table.declared_at <= basis.read_at)
                && (self.relations.views_changed_at <= basis.read_at || basis.views == self.hash_views_below(view))
        })
    }

    /// Whether the view's rows are its query's answer in this version too.
    pub fn is_level(&self, view: &MaterializedView) -> bool {
        self.comparable_basis(view).is_some_and(|Basis { read_at, sources, .. }| {
            self.sources_of(view).all(|table| {
                !table.changes.has_any_after(*read_at) && table.expiry.visible_from == sources[&table.id].visible_from
            })
        })
    }

    /// By the name of each source, the time in which its rows may differ from those that the view is made of. `None` if more than
    /// rows has changed.
    pub fn changes_below(&self, view: &MaterializedView) -> Option<BTreeMap<String, Intervals>> {
        let basis = self.comparable_basis(view)?;
        let changed = |table: &Arc<Table>| {
            let (then, now) = (basis.sources[&table.id].visible_from, table.expiry.visible_from);
            let expired = Interval::new(then.min(now), then.max(now));
            (table.spec.name.clone(), table.time_changed_after(basis.read_at).union(&expired.into()))
        };
        Some(self.sources_of(view).map(changed).collect())
    }

    /// The tables that the view is made of, through however many other views. Each comes after those that it is made of.
    pub fn tables_below(&self, view: &MaterializedView) -> Vec<TableId> {
        let (mut found, mut seen) = (Vec::new(), BTreeSet::new());
        let mut open: Vec<_> = view.inputs.keys().map(|id| (*id, false)).collect();
        while let Some((id, is_expanded)) = open.pop() {
            if is_expanded {
                found.push(id);
            } else if seen.insert(id) {
                open.push((id, true));
                open.extend(self.materialized_view(id).iter().flat_map(|it| it.inputs.keys()).map(|id| (*id, false)));
            }
        }
        found
    }

    /// Whether a deletion in a table below the view is not done yet.
    pub fn is_erasing_below(&self, view: &MaterializedView) -> bool {
        self.deletions_below(view).next().is_some()
    }

    fn deletions_below(&self, view: &MaterializedView) -> impl Iterator<Item = &Arc<Tombstone>> {
        let below = self.tables_below(view).into_iter().filter_map(|id| self.tables.get(&id));
        below.flat_map(|table| &table.tombstones).filter(|tombstone| tombstone.cause == Cause::Deleted)
    }

    /// The deletions by a condition that have come after the version which the view has read.
    fn new_erasures_below(&self, view: TableId) -> Vec<Arc<Tombstone>> {
        let Some(view) = self.materialized_view(view) else { return Vec::new() };
        let is_new = |it: &&Arc<Tombstone>| view.basis().is_some_and(|basis| it.version > basis.read_at);
        self.deletions_below(view).filter(is_new).filter(|it| !it.filter.is_true()).cloned().collect()
    }

    /// The views whose own text names this table or view.
    pub(crate) fn materialized_readers(&self, name: &str) -> Vec<(TableId, String)> {
        let readers = self.relations.materialized.iter().filter(|(_, it)| it.definition.query.reads.contains(name));
        readers.filter_map(|(id, _)| Some((*id, self.tables.get(id)?.spec.name.clone()))).collect()
    }

    pub(crate) fn change_view(&mut self, op: ViewOp, nonce: u64, retired: &mut Vec<FileRef>) -> Result<(), Refusal> {
        let (version, at) = (self.version, self.at);
        match op {
            ViewOp::Create { spec, definition, load, statement } => {
                self.change_relation(RelationOp::BeginTable { spec, load }, nonce, retired)?;
                let query = self.with_known_columns(definition.query.clone());
                let view = MaterializedView {
                    definition: ViewDefinition { query, ..Arc::unwrap_or_clone(definition) }.into(),
                    last_refresh: None,
                    refreshed_at: at,
                    failure: None,
                    inputs: BTreeMap::new(),
                    purged_to: version,
                    purging: None,
                };
                self.relations.materialized.insert(self.last_table, view.into());
                self.view_mut(self.last_table)?.0.open_load(load)?.insert = Some(statement);
            }
            ViewOp::Begin { table, load, statement } => {
                let step = self.step(retired);
                let (table, _) = self.view_mut(table)?;
                require!(table.loads.is_empty(), Stale, "the view is being refreshed");
                table.begin_insert(load, statement, &step)?;
            }
            ViewOp::Finish { table: id, load, files, refresh } => {
                let (mut step, erasures) = (self.step(retired), self.new_erasures_below(id));
                let (table, view) = self.view_mut(id)?;
                erasures.iter().for_each(|deletion| table.drop_choices_after(deletion, &step));
                let began = table.loads.get(&load).map(|it| it.began);
                table.finish_refresh(load, files, &refresh.time, &mut step)?;
                let read_at = refresh.basis.read_at;
                require!(began <= Some(read_at) && read_at < version, Invalid, "a refresh must read a later version");
                (view.last_refresh, view.refreshed_at, view.failure) = (Some(refresh), at, None);
                self.settle_unfinished(id, nonce, retired)?;
            }
            ViewOp::Fail { table, mut reason } => {
                reason.truncate(reason.floor_char_boundary(MAX_REASON_BYTES));
                self.view_mut(table)?.1.failure = Some((at, reason));
            }
        }
        Ok(())
    }

    fn view_mut(&mut self, id: TableId) -> Result<(&mut Table, &mut MaterializedView), Refusal> {
        let found = self.tables.get_mut(&id).zip(self.relations.materialized.get_mut(&id));
        let (table, view) = found.ok_or_else(|| Refusal::NotFound("the view has been dropped".into()))?;
        Ok((Arc::make_mut(table), Arc::make_mut(view)))
    }

    /// Whether [`Self::settle_views`] must follow `op`, because it may give or take a name, or remove a view's tombstones.
    pub(crate) fn may_unsettle_views(&self, op: &Op) -> bool {
        match op {
            Op::View(ViewOp::Create { .. } | ViewOp::Finish { .. }) => true,
            _ if self.relations.materialized.is_empty() => false,
            Op::Table(id, TableOp::Tidy | TableOp::Tick(_)) => self.materialized_view(*id).is_some(),
            Op::Table(id, _) => self.is_unfinished(*id),
            Op::Relation(_) | Op::CreateTable(_) | Op::CreateTableAgain(..) | Op::DropTable(_) => true,
            _ => false,
        }
    }

    /// Brings each view's inputs up to date, and tells those which tombstones to keep.
    pub(crate) fn settle_views(&mut self) -> Result<(), Refusal> {
        let by_name: BTreeMap<_, _> = self.tables.values().map(|it| (it.spec.name.as_str(), it.id)).collect();
        let mut kept = BTreeMap::<TableId, Version>::new();
        for (id, before) in self.relations.materialized.clone() {
            let Some(table) = self.tables.get(&id) else {
                self.relations.materialized.remove(&id);
                continue;
            };
            let mut view = MaterializedView::clone(&before);
            view.advance_purge(table, self.version);
            view.inputs.values_mut().for_each(|until| _ = until.get_or_insert(self.version));
            let names = self.names_below(&before.definition.query);
            view.inputs.extend(names.into_iter().filter_map(|name| Some((*by_name.get(name)?, None))));
            view.inputs.retain(|id, until| self.tables.contains_key(id) && until.is_none_or(|it| view.purged_to < it));
            for input in view.inputs.keys() {
                kept.entry(*input).and_modify(|it| *it = view.purged_to.min(*it)).or_insert(view.purged_to);
            }
            let has_new_input = view.inputs.keys().any(|id| !before.inputs.contains_key(id));
            if view != *before {
                self.relations.materialized.insert(id, view.into());
            }
            require!(
                !has_new_input || !self.tables_below(&self.relations.materialized[&id]).contains(&id),
                Invalid,
                "the materialized view {} would be made of itself",
                table.spec.name
            );
        }
        for (id, mut table) in self.tables.clone() {
            let is_view = self.materialized_view(id).is_some();
            let kept = kept.get(&id).map(|&after| KeptForViews { after, is_view });
            if table.kept_for_views != kept {
                Arc::make_mut(&mut table).kept_for_views = kept;
                Arc::make_mut(&mut table).changes.keep_forgotten();
                self.tables.insert(id, table);
            }
        }
        Ok(())
    }

    /// The [`crate::rules`] by which nothing but a refresh changes a view's rows, and no view loses a table that it reads.
    pub(crate) fn check_for_views(&self, op: &Op) -> Result<(), Refusal> {
        match op {
            Op::View(ViewOp::Create { spec, definition, .. }) => {
                crate::encode_change(definition)?;
                require!(
                    self.relations.materialized.len() < MAX_VIEWS,
                    Stale,
                    "there are {MAX_VIEWS} materialized views already"
                );
                self.require_room_for_view(&definition.query)?;
                crate::rules::check(self, &Op::CreateTable(spec.clone()))
            }
            Op::DropTable(id) | Op::DropTableIfUnchanged { table: id, .. } => {
                let Some((reader, _)) = self.materialized_views().find(|(_, it)| it.sources().any(|it| it == *id))
                else {
                    return Ok(());
                };
                let reader = &reader.spec.name;
                Err(Refusal::Stale(format!("the materialized view {reader} reads this table; drop that first")))
            }
            Op::Table(id, op) if self.materialized_view(*id).is_some() => check_on_view(&self.tables[id].spec, op),
            _ => Ok(()),
        }
    }

    /// Refuses if the table is a materialized view.
    pub fn require_own_rows(&self, table: &Table) -> Result<(), Refusal> {
        self.materialized_view(table.id).map_or(Ok(()), |_| Err(only_refreshed(&table.spec)))
    }
}

fn only_refreshed(view: &TableSpec) -> Refusal {
    let name = &view.name;
    Refusal::Invalid(format!(
        "{name} is a materialized view, so its rows are its query's; change the tables that it reads"
    ))
}

fn check_on_view(spec: &TableSpec, op: &TableOp) -> Result<(), Refusal> {
    use TableOp::*;
    match op {
        BeginLoad { .. }
        | BeginSampledLoad { .. }
        | BeginInsert { .. }
        | BeginReplace { .. }
        | StageOnce { .. }
        | StagePart { .. }
        | FinishLoad { .. }
        | FinishReplay(_)
        | Delete { .. }
        | Forget { .. } => Err(only_refreshed(spec)),
        Update(next) | UpdateIfUnchanged { spec: next, .. } => {
            let rows = |it: &TableSpec| stable_hash(&(&it.columns, &it.source, &it.dedupe, it.retention, it.keep.raw));
            require!(
                rows(spec) == rows(next),
                Invalid,
                "{} is a materialized view, so its columns, source, dedupe, retention and keep.raw cannot change",
                spec.name
            );
            Ok(())
        }
        _ => Ok(()),
    }
}

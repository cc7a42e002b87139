//! What SQL defines: views, tables that are made of a query's rows, and new names. Tables and views share their names.

use crate::{
    Catalog, Op, Refusal, TableOp,
    commit::{Step, require},
    receipt::LoadEnd,
    rules::invalid,
};
use baton_types::{
    Column, FileRef, Format, LoadId, Offset, TableId, TableSpec, Version, ViewSpec, format::memory_bytes,
};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    sync::Arc,
};

/// The limit on all views together, since they are in every snapshot of the catalog.
const MAX_VIEW_BYTES: usize = 32 << 20;

/// Invariant: no view has a table's name, and none reads itself, through however many others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Relations {
    #[serde(deserialize_with = "crate::codec::map")]
    pub views: OrdMap<String, Arc<ViewSpec>>,
    pub views_changed_at: Version,
    #[serde(deserialize_with = "crate::codec::map")]
    unfinished: OrdMap<TableId, UnfinishedTable>,
    /// The tables that are materialized views.
    #[serde(with = "baton_types::format::Since0_5")]
    pub(crate) materialized: BTreeMap<TableId, Arc<crate::MaterializedView>>,
}

/// A table under a stand-in name. The commit that finishes `load` names it, and one that aborts `load` drops it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct UnfinishedTable {
    name: String,
    load: LoadId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Relation {
    Table(TableId),
    View(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RelationOp {
    CreateView {
        view: Arc<ViewSpec>,
        may_replace: bool,
    },
    /// Makes an [`UnfinishedTable`], and begins its load.
    BeginTable {
        spec: Arc<TableSpec>,
        load: LoadId,
    },
    Rename {
        relation: Relation,
        to: String,
    },
    /// It is refused while views read the relation, unless it `cascades` to them.
    Drop {
        relation: Relation,
        cascades: bool,
    },
}

impl Catalog {
    pub fn view(&self, name: &str) -> Option<&Arc<ViewSpec>> {
        self.relations.views.get(name)
    }

    pub fn relation(&self, name: &str) -> Option<Relation> {
        let view = || self.view(name).map(|_| Relation::View(name.into()));
        self.table(name).map(|table| Relation::Table(table.id)).or_else(view)
    }

    /// Whether the table is still being made of a query's rows, so that no list of tables should show it.
    pub fn is_unfinished(&self, table: TableId) -> bool {
        self.relations.unfinished.contains_key(&table)
    }

    /// The names of all tables and views that `view` reads, directly or not. Some may stand for nothing now.
    pub fn names_below<'a>(&'a self, view: &'a ViewSpec) -> BTreeSet<&'a str> {
        let (mut found, mut open) = (BTreeSet::new(), vec![view]);
        while let Some(view) = open.pop() {
            let new = view.reads.iter().filter(|name| found.insert(name.as_str()));
            open.extend(new.filter_map(|name| self.view(name)).map(Arc::as_ref));
        }
        found
    }

    /// Changes whenever a statement could be resolved or typed in another way: with any table's definition, any view, or the
    /// format. It is for comparisons within one process.
    pub fn definitions_mark(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        (self.format.0, self.relations.views_changed_at).hash(&mut hasher);
        self.tables.values().for_each(|table| (table.id, table.declared_at).hash(&mut hasher));
        hasher.finish()
    }

    pub fn require_free_name(&self, name: &str) -> Result<(), Refusal> {
        require!(self.table(name).is_none(), Stale, "there is a table {name} already");
        require!(self.view(name).is_none(), Stale, "there is a view {name} already");
        Ok(())
    }

    fn name_of(&self, relation: &Relation) -> Result<String, Refusal> {
        let name = match relation {
            Relation::Table(id) => self.tables.get(id).map(|table| &table.spec.name),
            Relation::View(name) => self.view(name).map(|view| &view.name),
        };
        name.cloned().ok_or_else(|| Refusal::NotFound("it has been dropped or renamed meanwhile".into()))
    }

    /// The [`crate::rules`] for these ops.
    pub(crate) fn check_relation_op(&self, op: &RelationOp) -> Result<(), Refusal> {
        match op {
            RelationOp::CreateView { view, .. } => {
                crate::encode_change(view)?;
                self.require_room_for_view(view)?;
                TableSpec::validate_name(&view.name).map_err(invalid)
            }
            RelationOp::BeginTable { spec, .. } => crate::rules::check(self, &Op::CreateTable(spec.clone())),
            RelationOp::Rename { to, .. } => TableSpec::validate_name(to).map_err(invalid),
            RelationOp::Drop { .. } => Ok(()),
        }
    }

    pub(crate) fn require_room_for_view(&self, view: &Arc<ViewSpec>) -> Result<(), Refusal> {
        let view = &self.with_known_columns(view.clone());
        let others = self.relations.views.values().filter(|other| other.name != view.name);
        let materialized = self.relations.materialized.values().map(|it| &it.definition.query);
        let bytes: usize = others.chain(materialized).chain([view]).map(memory_bytes).sum();
        require!(bytes <= MAX_VIEW_BYTES, Stale, "views would take over {} MiB; drop some", MAX_VIEW_BYTES >> 20);
        Ok(())
    }

    pub(crate) fn change_relation(
        &mut self,
        op: RelationOp,
        nonce: u64,
        retired: &mut Vec<FileRef>,
    ) -> Result<(), Refusal> {
        match op {
            RelationOp::CreateView { view, may_replace } => {
                if may_replace {
                    self.remove_view(&view.name);
                }
                self.add_view(self.with_known_columns(view))
            }
            RelationOp::BeginTable { spec, load } => {
                self.require_free_name(&spec.name)?;
                let stand_in = TableSpec { name: format!("unfinished-{load}"), ..TableSpec::clone(&spec) };
                self.perform(Op::CreateTable(stand_in.into()), nonce, retired)?;
                self.relations.unfinished.insert(self.last_table, UnfinishedTable { name: spec.name.clone(), load });
                self.perform(Op::Table(self.last_table, TableOp::BeginLoad { load, replace: None }), nonce, retired)
            }
            RelationOp::Rename { relation, to } => {
                let name = self.name_of(&relation)?;
                if let Relation::Table(id) = relation {
                    return self.rename_table(id, to, &mut self.step(retired));
                }
                let view = self.remove_view(&name).expect("it has a name");
                self.add_view(ViewSpec { name: to, ..Arc::unwrap_or_clone(view) }.into())
            }
            RelationOp::Drop { relation, cascades } => {
                let mut dropped = vec![self.name_of(&relation)?];
                while let Some(name) = dropped.pop() {
                    self.remove_view(&name);
                    let readers = self.relations.views.values().filter(|view| view.reads.contains(&name));
                    for reader in readers.map(|view| view.name.clone()).collect::<Vec<_>>() {
                        require!(cascades, Stale, "the view {reader} reads {name}; drop it first, or add CASCADE");
                        self.remove_view(&reader);
                        dropped.push(reader);
                    }
                    for (id, reader) in self.materialized_readers(&name) {
                        require!(
                            cascades,
                            Stale,
                            "the materialized view {reader} reads {name}; drop it first, or add CASCADE"
                        );
                        self.perform(Op::DropTable(id), nonce, retired)?;
                        dropped.push(reader);
                    }
                }
                match relation {
                    Relation::Table(id) => self.perform(Op::DropTable(id), nonce, retired),
                    Relation::View(_) => Ok(()),
                }
            }
        }
    }

    /// Fills in [`ViewSpec::known_columns`] from the present definitions.
    pub(crate) fn with_known_columns(&self, mut view: Arc<ViewSpec>) -> Arc<ViewSpec> {
        let of_table = |table: &TableSpec| {
            table.columns.queryable().map(|it| Column { name: it.name.clone(), kind: it.kind }).collect()
        };
        let columns = |name: &String| {
            let of_view = || self.view(name).map(|view| view.columns.clone());
            Some((name.clone(), self.table(name).map(|table| of_table(&table.spec)).or_else(of_view)?))
        };
        if self.format >= Format::V0_4_1 {
            Arc::make_mut(&mut view).known_columns = view.reads.iter().filter_map(columns).collect();
        }
        view
    }

    /// Lets the views that were made under an earlier format keep the columns that their tables have now.
    pub(crate) fn upgrade_views(&mut self) {
        for (name, view) in self.relations.views.clone() {
            if view.known_columns.is_empty() {
                self.relations.views.insert(name, self.with_known_columns(view));
            }
        }
    }

    fn add_view(&mut self, view: Arc<ViewSpec>) -> Result<(), Refusal> {
        let name = &view.name;
        self.require_free_name(name)?;
        require!(!self.names_below(&view).contains(name.as_str()), Invalid, "the view {name} would read itself");
        self.relations.views_changed_at = self.version;
        self.relations.views.insert(name.clone(), view);
        Ok(())
    }

    fn remove_view(&mut self, name: &str) -> Option<Arc<ViewSpec>> {
        self.relations.views.remove(name).inspect(|_| self.relations.views_changed_at = self.version)
    }

    fn rename_table(&mut self, id: TableId, name: String, step: &mut Step) -> Result<(), Refusal> {
        self.require_free_name(&name)?;
        let table = Arc::make_mut(&mut self.tables[&id]);
        // The name is the default topic. It also seeds the draws of events, which a lost file must get again.
        require!(
            table.spec.source.kafka.is_none() && table.tails.iter().all(|tail| tail.saved == Offset(0)),
            Invalid,
            "a table that takes events from a log cannot be renamed; give it a view of the new name"
        );
        let before = table.spec.clone();
        table.restart_readers();
        table.perform(TableOp::Update(TableSpec { name: name.clone(), ..TableSpec::clone(&before) }.into()), step)?;
        self.move_grants(&before.name, &name);
        Ok(())
    }

    /// Names or drops an unfinished table once its load has ended. It must follow every op on a table.
    pub(crate) fn settle_unfinished(
        &mut self,
        id: TableId,
        nonce: u64,
        retired: &mut Vec<FileRef>,
    ) -> Result<(), Refusal> {
        let Some(UnfinishedTable { name, load }) = self.relations.unfinished.get(&id).cloned() else { return Ok(()) };
        let table = self.tables.get(&id);
        if table.is_some_and(|table| table.loads.contains_key(&load)) {
            return Ok(());
        }
        self.relations.unfinished.remove(&id);
        match table.map(|table| table.ended_loads.get(&load)) {
            Some(Some(LoadEnd::Finished { .. })) => return self.rename_table(id, name, &mut self.step(retired)),
            Some(_) => self.perform(Op::DropTable(id), nonce, retired)?,
            None => {}
        }
        // In a restored catalog, the log may have the events that this table took after the backup. Its identity stays free for them.
        if self.format >= Format::V0_4_1 {
            self.dropped_logs.remove(&id);
        }
        Ok(())
    }
}

//! Logs between which events each change to a table takes effect. A restore loses that with the catalog, and needs it to repeat them.

use baton_catalog::{AutomaticChange, Catalog, Checkpoint, Draft, Op, Table, TableOp};
use baton_types::{Env, Format, Interval, Millis, Offset, SegmentMeta, Start, TableId, TableSpec, Version};
use std::collections::{BTreeMap, BTreeSet};
use tracing::field::display;

/// The log of one term.
#[derive(Default)]
pub(crate) struct ChangeLog {
    /// By table, the [`AutomaticChange::TooOld`] that is in force by this term's lines.
    too_old_before: BTreeMap<TableId, Millis>,
}

impl ChangeLog {
    /// It comes before the commit, so that no crash leaves a change without its line.
    pub fn note(&mut self, base: &Catalog, draft: &Draft) {
        let next = draft.catalog();
        let changed = BTreeSet::from_iter(draft.ops().iter().filter_map(|op| match op {
            Op::Table(_, TableOp::Checkpoint(_) | TableOp::SaveTick(_)) => None,
            Op::Table(id, _) => Some(*id),
            _ => None,
        }));
        let tables = || changed.iter().filter_map(|id| base.tables.get(id).zip(next.tables.get(id)));
        for (before, after) in tables() {
            for change in after.leading_changes(before, next.format) {
                note_automatic(before, &before.fence(), change, next.version);
            }
        }
        if draft.ops().iter().any(|op| self.has_line(base, op)) {
            self.too_old_before.retain(|table, _| next.tables.contains_key(table));
            note_lost_names(base, next);
            note_creations(base, draft);
            self.note_table_ops(base, draft);
        }
        for (before, after) in tables() {
            for change in after.trailing_changes(before) {
                if let AutomaticChange::TooOld(_) = change {
                    self.too_old_before.remove(&after.id);
                }
                note_automatic(after, &after.fence(), change, next.version);
            }
        }
    }

    fn has_line(&self, base: &Catalog, op: &Op) -> bool {
        match op {
            Op::Table(id, op) => {
                let has_border = |table| {
                    self.border_of_replay(table, op).is_some()
                        || op.checkpoints().iter().any(|it| self.border_of_checkpoint(table, it).is_some())
                };
                name_of(op).is_some() || base.tables.get(id).is_some_and(|table| has_border(table))
            }
            op => matches!(
                op,
                Op::CreateTable(_)
                    | Op::CreateTableAgain(..)
                    | Op::Relation(_)
                    | Op::DropTable(_)
                    | Op::DropTableIfUnchanged { .. }
            ),
        }
    }

    fn note_table_ops(&mut self, base: &Catalog, draft: &Draft) {
        let (version, mut fences) = (draft.catalog().version, BTreeMap::<TableId, Vec<Offset>>::new());
        for op in draft.ops() {
            let Op::Table(id, op) = op else { continue };
            let Some(table) = base.tables.get(id) else { continue };
            let saved = fences.entry(*id).or_insert_with(|| table.fence());
            self.note_border(table, saved, self.border_of_replay(table, op), version);
            for checkpoint in op.checkpoints() {
                self.note_border(table, saved, self.border_of_checkpoint(table, checkpoint), version);
                if let Some(saved) = saved.get_mut(checkpoint.partition.0 as usize) {
                    *saved = checkpoint.offsets.end;
                }
            }
            if matches!(op, TableOp::Update(_) | TableOp::UpdateIfUnchanged { .. }) {
                self.too_old_before.remove(id);
            }
            note_requested(table, draft.catalog().tables.get(id).unwrap_or(table), op, saved, version);
        }
    }

    fn note_border(&mut self, table: &Table, saved: &[Offset], border: Option<Millis>, version: Version) {
        if let Some(border) = border {
            self.too_old_before.insert(table.id, border);
            note_automatic(table, saved, AutomaticChange::TooOld(border), version);
        }
    }

    /// The time before which a checkpoint has left rows out as too old, if that needs a line. One that has aged on its way takes
    /// the border back, since a line may have a later one.
    fn border_of_checkpoint(&self, table: &Table, checkpoint: &Checkpoint) -> Option<Millis> {
        let has_aged = |file: &SegmentMeta| file.spans.hull().from < table.accepts_events_from();
        let has_border = checkpoint.too_old > 0 || checkpoint.file.as_ref().is_some_and(has_aged);
        Some(checkpoint.accepted_from.max(Interval::ALL.from)).filter(|it| has_border && self.is_new(table, *it))
    }

    fn border_of_replay(&self, table: &Table, op: &TableOp) -> Option<Millis> {
        let has_border = matches!(op, TableOp::FinishReplay(replay) if replay.too_old > 0);
        Some(table.accepts_events_from()).filter(|it| has_border && self.is_new(table, *it))
    }

    /// Whether no line has this border yet. With a key, rows that are too old are stored, so there is none.
    fn is_new(&self, table: &Table, border: Millis) -> bool {
        self.too_old_before.get(&table.id) != Some(&border) && table.keyed.is_none()
    }
}

fn note_automatic(table: &Table, fence: &[Offset], repeat: AutomaticChange, version: Version) {
    let offsets = table.describe_fence(fence);
    tracing::info!(table = %table.spec.name, change = %"automatic", %version, %offsets, %repeat, "changing rows");
}

/// Logs `op` if a client must send it again. `table` is from before its commit, but has been `saved` further.
fn note_requested(table: &Table, after: &Table, op: &TableOp, saved: &[Offset], version: Version) {
    let (replacement, spec) = match op {
        TableOp::FinishLoad { load, .. } => (table.loads.get(load).filter(|load| load.replace.is_some()), None),
        TableOp::UpdateIfUnchanged { spec, .. } if *spec == table.spec => return,
        TableOp::UpdateIfUnchanged { spec, .. } => (None, Some(spec)),
        _ => (None, None),
    };
    let Some(change) = replacement.map(|_| "replacement").or(name_of(op)) else { return };
    let offsets = match op {
        TableOp::ForgetRejects(_) => table.describe_fence(&after.before_rejected_records(saved)),
        _ => table.describe_fence(replacement.map_or(saved, |load| &load.fence)),
    };
    let (began, file) = (replacement.map(|load| display(load.began)), spec.map(|spec| display(file_of(spec))));
    let start_offsets = spec.and_then(|spec| new_starts(spec, Some(&table.spec))).map(display);
    // With a key, a load's rows rank as saved at its end.
    let ended = replacement.filter(|load| table.spec.has_key() && load.fence != saved);
    let ended = ended.map(|_| display(table.describe_fence(saved)));
    // The load of a statement ends with the commit that gives its table its name.
    let name = &after.spec.name;
    tracing::info!(table = %name, %change, %version, %offsets, began, ended, start_offsets, file, "changing rows");
}

/// What the guide calls an op that a restore must repeat. The others are an [`AutomaticChange`], happen again by themselves, or
/// stop a partition until they do.
fn name_of(op: &TableOp) -> Option<&'static str> {
    Some(match op {
        TableOp::FinishLoad { .. } => "load",
        TableOp::FinishReplay(_) => "replay",
        TableOp::ForgetRejects(_) => "discard",
        TableOp::Delete { .. } | TableOp::Forget { .. } => "deletion",
        TableOp::Rollback(_) => "rollback",
        TableOp::UpdateIfUnchanged { .. } => "update",
        _ => return None,
    })
}

/// Later lines go by a table's new name, and another table can take its former one.
fn note_lost_names(base: &Catalog, next: &Catalog) {
    let version = next.version;
    for table in base.tables.values().filter(|table| !base.is_unfinished(table.id)) {
        let name = &table.spec.name;
        match next.tables.get(&table.id).map(|it| &it.spec.name) {
            None => tracing::info!(table = %name, change = %"drop", %version, "changing rows"),
            Some(to) if to != name => tracing::info!(table = %name, change = %"rename", %version, %to, "changing rows"),
            Some(_) => {}
        }
    }
}

/// A table that a statement makes counts from the moment at which it gets its name.
fn note_creations(base: &Catalog, draft: &Draft) {
    let next = draft.catalog();
    let has = |catalog: &Catalog, id| catalog.tables.contains_key(&id) && !catalog.is_unfinished(id);
    let created = next.tables.values().filter(|table| !has(base, table.id) && has(next, table.id));
    // A materialized view is made again by its statement, as a plain one is.
    for table in created.filter(|table| next.materialized_view(table.id).is_none()) {
        note_table(table, "creation", next.version, draft.nonce());
    }
}

/// A leader of an earlier release logs no creations. So until the upgrade is finished, each term begins with a line for every table.
pub(crate) fn note_inherited_tables(catalog: &Catalog, env: &dyn Env) {
    if catalog.format < Format::V0_4_1 {
        for table in catalog.tables.values().filter(|table| !catalog.is_unfinished(table.id)) {
            note_table(table, "inherited", table.declared_at, env.random());
        }
    }
}

/// Logs all that is needed to create the table again.
fn note_table(table: &Table, change: &str, version: Version, random: u64) {
    let (spec, identity) = (&table.spec, table.identity(random));
    let (start_offsets, file) = (new_starts(spec, None).map(display), file_of(spec));
    tracing::info!(table = %spec.name, %change, %version, %identity, start_offsets, %file, "changing rows");
}

/// As `baton table show` has it, with its credentials hidden.
fn file_of(spec: &TableSpec) -> String {
    serde_json::to_string(&spec.as_file()).unwrap_or_default()
}

/// Where the topics begin that `spec` adds, as `--start-offsets` takes it.
fn new_starts(spec: &TableSpec, former: Option<&TableSpec>) -> Option<String> {
    spec.source.start().ok().filter(|start| *start != Start::Earliest)?;
    let new =
        spec.start_offsets.iter().filter(|(topic, _)| former.is_none_or(|it| !it.start_offsets.contains_key(*topic)));
    let listed = |offsets: &[Offset]| offsets.iter().map(Offset::to_string).collect::<Vec<_>>().join(",");
    new.map(|(topic, offsets)| format!("{topic}:{}", listed(offsets))).reduce(|all, next| all + "/" + &next)
}

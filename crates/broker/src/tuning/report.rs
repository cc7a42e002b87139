//! `sys.query_log` and `sys.tuning`: what is asked, and what has been chosen for it.

use crate::system::{Columns, TABLE_NAME, per_table};
use arrow_array::RecordBatch;
use baton_catalog::{Catalog, Coverage, Table};
use baton_tuning::log::{CacheUse, LoggedScan};
use baton_types::{
    ChoiceId, Choices, Content, DeclaredSummary, Layout, Millis, SummaryId,
    sample::{self, Method, Sampling},
    scan::{Output, Scan},
};
use std::collections::BTreeMap;

/// Stands for a token in the log. Like the catalog's hash of it, it does not give the token away.
pub fn user_tag(token_hash: &[u8; 32]) -> u64 {
    u64::from_le_bytes(*token_hash.first_chunk().expect("a hash is longer"))
}

fn joined<T: ToString>(items: &[T]) -> Option<String> {
    (!items.is_empty()).then(|| items.iter().map(T::to_string).collect::<Vec<_>>().join(", "))
}

/// The name that queries have for a stored column, which keeps its first name when its column is renamed.
fn present_name(table: &Table, stored: &str) -> String {
    table.spec.columns.owner_of(stored).map_or(stored, |column| &column.name).to_owned()
}

fn present_names(table: &Table, stored: &[String]) -> Vec<String> {
    stored.iter().map(|name| present_name(table, name)).collect()
}

fn keys_and_values(scan: &Scan) -> (Option<String>, Option<String>) {
    match &scan.output {
        Output::Groups { keys, aggregates } => (joined(keys), joined(aggregates)),
        Output::Rows(values) => (None, joined(values)),
    }
}

pub(crate) fn query_log(catalog: &Catalog, log: &[LoggedScan], to_admin: bool) -> RecordBatch {
    let users: BTreeMap<_, _> = catalog.users.iter().map(|(name, user)| (user_tag(&user.token_hash), name)).collect();
    let summaries = |table: &Table, entry: &LoggedScan| {
        let name = |id| {
            table
                .physical
                .summary(id)
                .map_or_else(|| "(dropped)".to_owned(), |it| table.summary_name(&it.definition, to_admin))
        };
        entry.summaries.iter().copied().map(name).reduce(|all, name| all + "; " + &name)
    };
    let cache = |cache| match cache {
        CacheUse::Miss => "miss",
        CacheUse::Partial => "partial",
        CacheUse::Hit => "hit",
    };
    Columns::of(log.iter().filter_map(|entry| Some((&**catalog.tables.get(&entry.table)?, entry))))
        .text(TABLE_NAME, |(table, _)| table.spec.name.clone())
        .time("asked", |(_, entry)| entry.at)
        .text("user_name", |(_, entry)| users.get(&entry.user).map(|name| name.to_string()))
        .double("scans", |(_, entry)| entry.count)
        .text("conditions", |(_, entry)| (!entry.scan.filter.is_true()).then(|| entry.scan.filter.to_string()))
        .text("group_keys", |(_, entry)| keys_and_values(&entry.scan).0)
        .text("outputs", |(_, entry)| keys_and_values(&entry.scan).1)
        .interval(|(_, entry)| entry.window.hull())
        .text("cache", |(_, entry)| cache(entry.cache).to_owned())
        .long("uncached_ms", |(_, entry)| entry.read.iter().map(|interval| interval.length() as u64).sum::<u64>())
        .text("summaries", |(table, entry)| summaries(table, entry))
        .flag("finished", |(_, entry)| entry.cost.is_some())
        .long("cpu_us", |(_, entry)| entry.cost.map(|cost| cost.cpu_us))
        .long("raw_rows", |(_, entry)| entry.cost.map(|cost| cost.raw_rows))
        .long("summary_rows", |(_, entry)| entry.cost.map(|cost| cost.summary_rows))
        .long("selected_rows", |(_, entry)| entry.cost.map(|cost| cost.selected_rows))
        .done()
}

/// What stands for a definition that may show what other users asked.
const HIDDEN: &str = "(hidden)";

/// A row of `sys.tuning`.
#[derive(Default)]
struct Row {
    kind: &'static str,
    definition: String,
    origin: &'static str,
    reason: Option<String>,
    since: Option<Millis>,
    /// Sort keys and indexes are inside the raw files, and have no size of their own.
    built: Option<Coverage>,
    /// `None` for the choices of samples, which are built together, level by level.
    covered_rows: Option<u64>,
    /// The logged scans that read it, or that pick values of its first column.
    uses: f64,
    cpu_us: f64,
    last_used: Option<Millis>,
}

impl Row {
    fn new(table: &Table, id: &ChoiceId, kind: &'static str, definition: String, is_declared: bool) -> Self {
        let note = table.physical.choices.notes.note(id).filter(|_| !is_declared);
        let (reason, since) = note.map(|note| (note.reason.clone(), note.since)).unzip();
        Self {
            kind,
            definition,
            origin: if is_declared { "declared" } else { "chosen" },
            reason,
            since,
            ..Self::default()
        }
    }

    fn used_by<'a>(mut self, entries: impl Iterator<Item = &'a LoggedScan>) -> Self {
        for entry in entries {
            self.uses += entry.count;
            self.cpu_us += entry.count * entry.cost.map_or(0, |cost| cost.cpu_us) as f64;
            self.last_used = self.last_used.max(Some(entry.at));
        }
        self
    }
}

/// The rows of the timeline that are in files with this sort key and these indexes.
fn rows_laid_out(table: &Table, wanted: &Layout) -> u64 {
    let rows = |content: &Content| match content {
        Content::Rows { rows, layout, .. } => table.physical.layout(layout.id)?.satisfies(wanted).then_some(*rows),
        _ => None,
    };
    table.timeline.iter().filter_map(|segment| rows(&segment.file.content)).sum()
}

/// A row for each weight, each column that is sampled by value, and each column that the samples are sorted by or have an index on.
fn sample_rows<'a>(table: &Table, entries: impl Iterator<Item = &'a LoggedScan>) -> Vec<Row> {
    let sampled: Vec<_> =
        entries.filter_map(|entry| Some((entry, Sampling::of(&entry.scan.filter)?.0.method))).collect();
    let (ladder, declared) = (&table.physical.ladder, ChoiceId::of_samples(&table.spec.samples));
    let mut rows = Vec::new();
    let mut add = |id: ChoiceId, kind, definition, is_use: &dyn Fn(&LoggedScan, &Method) -> bool| {
        let uses = sampled.iter().filter(|(entry, method)| is_use(entry, method)).map(|(entry, _)| *entry);
        rows.push(Row::new(table, &id, kind, definition, declared.contains(&id)).used_by(uses));
    };
    for weight in &ladder.weights {
        let mut shown = weight.clone();
        shown.column = present_name(table, &weight.column);
        let (name, definition) = (&weight.column, serde_json::to_string(&shown).expect("plain data"));
        add(
            ChoiceId::SampleWeight(name.clone()),
            "sample weight",
            definition,
            &|_, method| matches!(method, Method::Rows { weights } if weights.iter().any(|it| it.column.name == *name)),
        );
    }
    for name in &ladder.distinct {
        add(
            ChoiceId::SampleValues(name.clone()),
            "sample of values",
            present_name(table, name),
            &|_, method| matches!(method, Method::Values { column } if column.name == *name),
        );
    }
    for order in &ladder.orders {
        let sorted = order
            .sort_by
            .first()
            .zip(joined(&present_names(table, &order.sort_by)))
            .map(|(name, all)| (name, "sample order", all));
        let indexed = order.indexes.iter().map(|name| (name, "sample index", present_name(table, name)));
        for (name, kind, definition) in sorted.into_iter().chain(indexed) {
            let picks = |entry: &LoggedScan, _: &Method| entry.scan.filter.values_of(name).is_some();
            add(ChoiceId::SampleOrder(name.clone()), kind, definition, &picks);
        }
    }
    rows
}

/// All the samples at one level, by every method and in every order. `None` if nothing of them is stored.
fn level_row<'a>(
    table: &Table,
    level: u8,
    coverage: &BTreeMap<SummaryId, Coverage>,
    entries: impl Iterator<Item = &'a LoggedScan>,
) -> Option<Row> {
    let samples = table.physical.samples.iter().filter(|kept| kept.definition.sample_level() == Some(level));
    let each: Vec<_> = samples.map(|kept| coverage.get(&kept.id)).collect();
    let (bytes, rows) = each.iter().flatten().fold((0, 0), |(bytes, rows), it| (bytes + it.bytes, rows + it.rows));
    let row = Row {
        kind: "sample level",
        definition: level.to_string(),
        origin: "derived",
        built: Some(Coverage { bytes, rows, ..Coverage::default() }),
        covered_rows: each.iter().map(|built| built.map_or(0, |it| it.covered_rows)).min(),
        ..Row::default()
    };
    let uses = entries.filter(|entry| Sampling::of(&entry.scan.filter).is_some_and(|(it, _)| it.level == level));
    (bytes > 0).then(|| row.used_by(uses))
}

fn rows_of(table: &Table, log: &[LoggedScan], to_admin: bool) -> Vec<Row> {
    let (physical, mut coverage, mut rows) = (&table.physical, table.coverage(), Vec::new());
    let entries = || log.iter().filter(|entry| entry.table == table.id);
    let mut add_layout = |row: Row, layout: Layout| {
        let column = layout.seekable_columns().next().expect("it has a column");
        let covered_rows = rows_laid_out(table, &layout);
        let since = row.since.unwrap_or(Millis::MIN);
        let uses = entries()
            .filter(|it| covered_rows > 0 && it.at >= since)
            .filter(|it| it.scan.filter.conjuncts().iter().any(|condition| condition.values_of(column).is_some()))
            .filter(|it| it.cost.is_some_and(|it| it.raw_rows > 0));
        rows.push(Row { covered_rows: Some(covered_rows), ..row.used_by(uses) });
    };
    if let Some(tenant) = table.tenant() {
        let is_declared = table.spec.tenant.is_some();
        let row = Row::new(table, &ChoiceId::SortKey, "tenant", present_name(table, tenant), is_declared);
        let reason = (!is_declared).then(|| "all row filters went by it".to_owned());
        add_layout(Row { reason, since: None, ..row }, Layout { sort_by: vec![tenant.clone()], indexes: Vec::new() });
    }
    // The files of a table with a key are sorted by a hidden column, which nobody has chosen.
    if let Some(definition) = joined(&present_names(table, &physical.spec.sort_by)).filter(|_| !table.spec.has_key()) {
        let is_declared = physical.spec.sort_by == Choices::default().fixed_layout(&table.spec).sort_by;
        let row = Row::new(table, &ChoiceId::SortKey, "sort key", definition, is_declared);
        add_layout(row, Layout { sort_by: physical.spec.sort_by.clone(), indexes: Vec::new() });
    }
    for name in &physical.spec.indexes {
        let shown = present_name(table, name);
        let is_declared = table.spec.indexes.contains(name);
        let row = Row::new(table, &ChoiceId::Index(name.clone()), "index", shown, is_declared);
        add_layout(row, Layout { sort_by: Vec::new(), indexes: vec![name.clone()] });
    }
    for kept in &physical.summaries {
        let definition = if to_admin || !table.is_confidential(&kept.definition) {
            serde_json::to_string(&DeclaredSummary::of(&table.as_declared(&kept.definition))).expect("plain data")
        } else {
            HIDDEN.into()
        };
        let kind = if kept.definition.is_copy() { "copy" } else { "summary" };
        let row = Row::new(table, &ChoiceId::Summary(kept.id), kind, definition, kept.is_declared);
        let (row, built) =
            (row.used_by(entries().filter(|it| it.summaries.contains(&kept.id))), coverage.remove(&kept.id));
        let built = built.unwrap_or_default();
        rows.push(Row { covered_rows: Some(built.covered_rows), built: Some(built), ..row });
    }
    rows.extend(sample_rows(table, entries()));
    rows.extend(sample::levels().filter_map(|level| level_row(table, level, &coverage, entries())));
    for rejection in &physical.choices.notes.rejected {
        let kind = if matches!(rejection.id, ChoiceId::Index(_)) { "index" } else { "summary" };
        let definition = if to_admin || kind == "index" { rejection.definition.clone() } else { HIDDEN.into() };
        let reason = Some(rejection.reason.clone());
        rows.push(Row { kind, definition, origin: "dropped", reason, since: Some(rejection.at), ..Row::default() });
    }
    rows
}

pub(crate) fn tuning(catalog: &Catalog, log: &[LoggedScan], to_admin: bool) -> RecordBatch {
    per_table(catalog, |table| rows_of(table, log, to_admin))
        .text("kind", |(_, row)| row.kind.to_owned())
        .text("definition", |(_, row)| row.definition.clone())
        .text("origin", |(_, row)| row.origin.to_owned())
        .text("reason", |(_, row)| row.reason.clone())
        .time("since", |(_, row)| row.since)
        .long("bytes", |(_, row)| row.built.as_ref().map(|built| built.bytes))
        .long("num_rows", |(_, row)| row.built.as_ref().map(|built| built.rows))
        .double("coverage", |(table, row)| {
            row.covered_rows.map(|rows| rows as f64 / table.timeline.rows().max(1) as f64)
        })
        .long("uses", |(_, row)| row.uses.round() as u64)
        .time("last_used", |(_, row)| row.last_used)
        .long("cpu_us_per_use", |(_, row)| (row.uses > 0.0).then(|| (row.cpu_us / row.uses) as u64))
        .done()
}

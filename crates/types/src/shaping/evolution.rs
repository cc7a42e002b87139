//! Renaming, widening and dropping columns without rewriting any file. See docs/guides/changing-tables.md.
//!
//! A table's *stored* columns, which files and scans know, are only ever added to, and keep their names and types. The
//! columns that its owner *declares* are mapped onto them:
//!
//! - A renamed column keeps its stored column.
//! - A widened column gets a further stored column. A row has its value in the one that was the newest when it was written.
//! - A dropped column's stored columns are no longer filled, and no query can name them.
//!
//! In the catalog, `key`, `version`, `tenant`, `sort_by`, `indexes` and `samples` have stored names. SQL text always has declared names.

use super::{Columns, DeclaredColumn, Decoding};
use crate::{
    Column, ColumnType, DeclaredSummary, SpecError, Summary, SummaryShape, TIME, TableSpec, Value,
    scan::{Aggregate, Call, Expr, Filter},
    table::require,
};
use serde::Serialize;
use std::{collections::BTreeSet, ops::Bound, sync::Arc};

/// The changes to columns that cannot be undone, by their declared names.
#[derive(Debug, Default, PartialEq, Serialize)]
pub struct LastingChanges {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub dropped_columns: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub widened_columns: Vec<String>,
    /// The `KEPT_` functions that no summary would call any more, so that days which are rolled up later lack them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub dropped_kept_forms: Vec<String>,
}

impl LastingChanges {
    /// The lasting changes from `current` to `next`, which must come from [`TableSpec::succeeding`].
    pub fn between(current: &TableSpec, next: &TableSpec) -> Self {
        let mut changes = Self::default();
        for column in current.columns.queryable() {
            match next.columns.owner_of(column.stored_name()) {
                None => changes.dropped_columns.push(column.name.clone()),
                Some(successor) if successor.kind != column.kind => changes.widened_columns.push(column.name.clone()),
                Some(_) => {}
            }
        }
        changes.dropped_kept_forms = kept_forms(current).difference(&kept_forms(next)).cloned().collect();
        changes
    }

    /// A sentence for whoever is asked to confirm them. `None` if there are none.
    pub fn describe(&self) -> Option<String> {
        let phrase = |verb, names: &[String]| (!names.is_empty()).then(|| format!("{verb} {}", names.join(", ")));
        let phrases = [
            phrase("drops", &self.dropped_columns),
            phrase("widens", &self.widened_columns),
            phrase("ends the summaries of", &self.dropped_kept_forms),
        ];
        let phrases: Vec<_> = phrases.into_iter().flatten().collect();
        (!phrases.is_empty()).then(|| format!("{}, which cannot be undone", phrases.join(" and ")))
    }
}

/// The names of the functions by which the table's summaries keep what their SQL meant in an earlier release.
fn kept_forms(spec: &TableSpec) -> std::collections::BTreeSet<String> {
    let texts = spec.summaries.iter().flat_map(|it| it.by.iter().chain(&it.aggregates).chain(&it.condition));
    let words = texts
        .flat_map(|text| text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_'))
        .map(str::to_ascii_uppercase);
    words
        .filter(|word| {
            word.strip_prefix("KEPT_").is_some_and(|hash| hash.len() == 16 && u64::from_str_radix(hash, 16).is_ok())
        })
        .collect()
}

impl ColumnType {
    /// Whether a column of this type may become one of the type `wider`.
    pub fn widens_to(self, wider: Self) -> bool {
        match wider {
            Self::Double => self == Self::Long,
            Self::String => matches!(self, Self::Long | Self::Double | Self::Boolean),
            Self::Timestamp => self == Self::Date,
            Self::Json => self.element().is_some(),
            _ => false,
        }
    }
}

impl DeclaredColumn {
    /// The expression that a query reads for this column: the newest of its stored columns that is not null, converted
    /// to its type.
    pub fn value(&self) -> Expr {
        let target = |stored: &Column| if self.cast_in_steps { stored.kind } else { self.kind };
        let mut stored = self.stored_columns().into_iter().rev();
        let oldest = stored.next().expect("a column has a stored column");
        let oldest = converted(Expr::Column(oldest.clone()), target(&oldest));
        stored.fold(oldest, |earlier, later| {
            let (kind, later) = (target(&later), Expr::Column(later));
            Expr::Case(
                vec![(Filter::IsNull(later.clone()), converted(earlier, kind))],
                Box::new(converted(later, kind)),
            )
        })
    }

    /// If the column was widened twice and is cast in steps, the value that releases before 0.3.1 read for it: the text of
    /// each number in the type that it was stored with. The summaries of rolled-up days may have only that.
    fn stored_text(&self) -> Option<Expr> {
        self.cast_in_steps.then(|| Self { cast_in_steps: false, ..self.clone() }.value())
    }
}

/// Stands for the [`DeclaredColumn::stored_text`] of a column where only declared columns can be named. No scan computes it.
fn stored_text_of(column: Expr) -> Expr {
    Expr::Call(Box::new(Call::new("stored_text", vec![column], ColumnType::String, false)))
}

fn converted(value: Expr, wider: ColumnType) -> Expr {
    match wider.stored() {
        kind if kind == value.kind() => value,
        ColumnType::Double => Expr::ToDouble(Box::new(value)),
        kind => Expr::Call(Box::new(Call::new(Call::CAST, vec![value], kind, false))),
    }
}

impl TableSpec {
    /// This table file as the catalog is to keep it, after the definition `current`, or for a new table.
    pub fn succeeding(mut self, current: Option<&Self>) -> Result<Self, SpecError> {
        let no_columns = Columns::default();
        let before = current.map_or(&no_columns, |it| &it.columns);
        let mut taken: BTreeSet<_> = before.iter().map(|it| it.name.clone()).collect();
        let mut columns = Columns::default();
        let mut continued = BTreeSet::new();
        for (i, column) in self.columns.declared().iter().enumerate() {
            let placed = |error| SpecError(format!("columns[{i}]: {error}"));
            let mut column = column.as_written();
            let predecessor = match current {
                Some(_) => predecessor(&column, before, &self.columns).map_err(placed)?,
                None => None,
            };
            predecessor.map_or(Ok(()), |it| require_clear_field(&column, it)).map_err(placed)?;
            if let Some(former) = &column.was
                && column.from.is_none()
            {
                // Producers do not know of the new name, so it goes on reading the field that it has read so far.
                column.from = predecessor.and_then(|it| it.from.clone()).or_else(|| Some(field_path(former)));
            }
            if let Some(name) = predecessor.map(|it| &it.name) {
                require!(continued.insert(name), "columns[{i}]: another column already continues {name:?}");
            }
            if column.stored {
                let inherited = predecessor.filter(|it| it.stored).map(DeclaredColumn::stored_columns);
                column.stored_as = storage(&column, inherited.unwrap_or_default(), &mut taken).map_err(placed)?;
                let is_upgraded = current.is_some_and(|it| it.decoding >= Decoding::V0_3_1);
                let in_steps = |it: &DeclaredColumn| it.cast_in_steps || (is_upgraded && it.kind != column.kind);
                column.cast_in_steps = column.stored_as.len() > 2 && predecessor.is_some_and(in_steps);
            }
            columns.push(column);
        }
        let in_use: BTreeSet<_> = columns.iter().map(|it| it.name.clone()).collect();
        for column in before.iter().filter(|it| !in_use.contains(&it.name)) {
            columns.push(DeclaredColumn { dropped: true, ..column.clone().into() });
        }
        self.columns = columns;
        self.sorts_by_tenant = false;
        let columns = self.columns.clone();
        for (place, name) in self.column_lists() {
            if let Some(column) = columns.find(name) {
                *name = column.only_stored_column().map_err(|error| SpecError(format!("{place}: {error}")))?.name;
            }
        }
        if let Some(current) = current {
            self.keep_summaries_of(current);
        }
        self.conventions = self.conventions_after(current);
        Ok(self)
    }

    /// The column of `current` that one of this definition's continues, perhaps under another name.
    pub fn predecessor<'a>(&self, column: &DeclaredColumn, current: &'a Self) -> Option<&'a DeclaredColumn> {
        predecessor(column, &current.columns, &self.columns).ok()?
    }

    /// Gives each summary what `current` has stored for the same text over the same columns. An earlier release may have
    /// compiled that text otherwise, and rolled-up days may have only that summary.
    fn keep_summaries_of(&mut self, current: &Self) {
        for declared in &mut self.summaries {
            let has_same_text =
                |it: &&DeclaredSummary| DeclaredSummary { compiled: None, ..(*it).clone() } == *declared;
            let Some(stored) = current.summaries.iter().find(has_same_text).and_then(|it| it.compiled.as_ref()) else {
                continue;
            };
            let named = self.columns.declared_summary(stored);
            if named.is_some() && named == current.columns.declared_summary(stored) {
                declared.compiled = Some(stored.clone());
            }
        }
    }

    /// This definition, in which the columns that an earlier release widened twice are cast in steps, if they `may_change`.
    /// `None` if there are no such columns.
    pub fn with_casts_in_steps(&self, may_change: impl Fn(&DeclaredColumn) -> bool) -> Option<Self> {
        let (mut columns, mut changes) = (Vec::from(self.columns.clone()), Vec::new());
        for column in columns.iter_mut().filter(|it| it.stored_as.len() > 2 && !it.cast_in_steps && may_change(it)) {
            let before = column.value();
            column.cast_in_steps = true;
            changes.push((before, column.value()));
        }
        if changes.is_empty() {
            return None;
        }
        let mut next = Self { columns: columns.into(), ..self.clone() };
        for compiled in next.summaries.iter_mut().filter_map(|it| it.compiled.as_mut()) {
            *compiled = Arc::new(Changes(&changes).summary(compiled)?);
        }
        Some(next)
    }

    /// The table file as its owner would write it: the reverse of [`Self::succeeding`].
    pub fn as_file(&self) -> Self {
        let mut file =
            Self { columns: self.columns.declared().iter().map(DeclaredColumn::as_written).collect(), ..self.clone() };
        // Tuning may have added columns that have been dropped or widened since, which a table file cannot list.
        let owner = |name: &String| self.columns.owner_of(name).filter(|it| it.only_stored_column().is_ok());
        let can_be_listed = |name: &String| owner(name).is_some();
        file.sort_by.retain(can_be_listed);
        file.indexes.retain(can_be_listed);
        file.samples.distinct.retain(can_be_listed);
        file.samples.weights.retain(|it| can_be_listed(&it.column));
        file.samples.orders.retain(|it| it.sort_by.iter().chain(&it.indexes).all(can_be_listed));
        for (_, name) in file.column_lists() {
            name.clone_from(&owner(name).expect("the others were left out").name);
        }
        file
    }

    /// Each name of a column that is not in SQL text, with the option that lists it.
    fn column_lists(&mut self) -> impl Iterator<Item = (&'static str, &mut String)> {
        let Self { key, version, tenant, sort_by, indexes, samples, .. } = self;
        let weights = samples.weights.iter_mut().map(|it| &mut it.column);
        let orders = samples.orders.iter_mut().flat_map(|it| it.sort_by.iter_mut().chain(&mut it.indexes));
        let sampled = weights.chain(orders).chain(&mut samples.distinct).map(|name| ("samples", name));
        let sorted = sort_by.iter_mut().map(|name| ("sort_by", name));
        let sorted = tenant.iter_mut().map(|name| ("tenant", name)).chain(sorted);
        let keyed = key.iter_mut().map(|name| ("key", name)).chain(version.iter_mut().map(|name| ("version", name)));
        sorted.chain(indexes.iter_mut().map(|name| ("indexes", name))).chain(sampled).chain(keyed)
    }
}

/// Pairs of an expression and the one that replaces it. The methods never give `None`, for which `map_children` allows.
#[derive(Clone, Copy)]
struct Changes<'a>(&'a [(Expr, Expr)]);

impl Changes<'_> {
    fn summary(self, summary: &Summary) -> Option<Summary> {
        let filter = self.filter(&summary.filter)?;
        let SummaryShape::Groups { keys, aggregates } = summary.shape.clone() else {
            return Some(Summary { filter, shape: summary.shape.clone() });
        };
        map_groups(filter, &keys, aggregates, |it| self.value(it), |it| self.filter(it))
    }

    fn filter(self, filter: &Filter) -> Option<Filter> {
        filter.map_children(&mut |it| self.value(it), &mut |it| self.filter(it))
    }

    fn value(self, value: &Expr) -> Option<Expr> {
        let changed = self.0.iter().find(|(before, _)| before == value).map(|(_, after)| after.clone());
        changed.or_else(|| value.map_children(&mut |it| self.value(it), &mut |it| self.filter(it)))
    }
}

/// A summary of groups, with the expressions and conditions of its keys and aggregates replaced.
fn map_groups(
    filter: Filter,
    keys: &[Expr],
    mut aggregates: Vec<Aggregate>,
    value: impl Fn(&Expr) -> Option<Expr>,
    condition: impl Fn(&Filter) -> Option<Filter>,
) -> Option<Summary> {
    for aggregate in &mut aggregates {
        aggregate.filter = condition(&aggregate.filter)?;
        for argument in aggregate.function.arguments_mut() {
            *argument = value(argument)?;
        }
    }
    Some(Summary::groups(filter, keys.iter().map(value).collect::<Option<_>>()?, aggregates))
}

/// The column of the current definition that `column` continues. Applying a table file twice gives the same answer.
fn predecessor<'a>(
    column: &DeclaredColumn,
    current: &'a Columns,
    next: &Columns,
) -> Result<Option<&'a DeclaredColumn>, SpecError> {
    let named = |name: &str| current.declared().iter().find(|it| it.name == name);
    let name = &column.name;
    let same_name = named(name);
    let Some(former) = &column.was else {
        let takes_it = |other: &DeclaredColumn| other.was.as_ref() == Some(name) && named(&other.name).is_none();
        return Ok(same_name.filter(|_| !next.declared().iter().any(takes_it)));
    };
    require!(name != TIME && former != TIME, "{TIME} cannot be renamed");
    match (same_name, named(former)) {
        (None, None) => Err(SpecError(format!("there is no column {former:?} to rename"))),
        (Some(same_name), Some(_)) if same_name.was != column.was => Err(SpecError(format!(
            "{former:?} cannot be renamed, since there is a column {name:?}; rename or drop that in an update of its own"
        ))),
        (same_name, renamed) => Ok(same_name.or(renamed)),
    }
}

/// A renamed column reads its former field. If a file then has neither its `was` nor a `from`, its owner may have tidied the
/// file, or may mean the field of the new name. A wrong guess would store nulls.
fn require_clear_field(column: &DeclaredColumn, predecessor: &DeclaredColumn) -> Result<(), SpecError> {
    let (Some(_), Some(former)) = (&predecessor.was, &predecessor.from) else { return Ok(()) };
    let own = field_path(&column.name);
    let words =
        |text: &str| format!(" {} ", text.to_lowercase().replace(|c: char| !c.is_alphanumeric() && c != '_', " "));
    let reads_a_field = column.sql.as_ref().is_none_or(|it| words(it).contains(&words(&column.name)));
    require!(
        column.was.is_some() || column.from.is_some() || *former == own || !reads_a_field,
        "it was renamed, and reads the field {former}; give it \"from\": {former:?} to go on so, or \"from\": {own:?}"
    );
    Ok(())
}

/// The [`DeclaredColumn::stored_as`] of a column that has `inherited` these stored columns. It adds a new one to `taken`.
fn storage(
    column: &DeclaredColumn,
    mut inherited: Vec<Column>,
    taken: &mut BTreeSet<String>,
) -> Result<Vec<Column>, SpecError> {
    let DeclaredColumn { name, kind, .. } = column;
    let had = inherited.first().map(|it| it.kind);
    if let Some(had) = had.filter(|had| had != kind) {
        require!(
            had.widens_to(*kind),
            "changing {name:?} from {had} to {kind} would reinterpret its data; add a new column, or drop this one first"
        );
    }
    if had != Some(*kind) {
        let numbered = (2..).map(|number| format!("{name}#{number}"));
        let free = std::iter::once(name.clone()).chain(numbered).find(|it| taken.insert(it.clone()));
        inherited.insert(0, Column { name: free.expect("there is no end to the numbers"), kind: *kind });
    }
    Ok(if inherited == [column.column()] { Vec::new() } else { inherited })
}

/// The `from` that reads a record's field of this name.
fn field_path(name: &str) -> String {
    if name.chars().all(|c| c.is_ascii_alphanumeric() || c == '_') {
        return name.into();
    }
    format!("$[\"{name}\"]")
}

impl Columns {
    /// Whether something that reads these stored columns means what it did when it was compiled. It does not if one of them
    /// has been dropped since, or if it misses the values that a widened column has got since.
    pub fn are_current(&self, read: &[&Column]) -> bool {
        let is_read = |name: &str| read.iter().any(|it| it.name == name);
        let is_dropped = |column: &&Column| self.dropped().contains(column);
        let is_outgrown =
            |it: &DeclaredColumn| it.stored_as.iter().any(|old| is_read(&old.name)) && !is_read(it.stored_name());
        !read.iter().any(is_dropped) && !self.declared().iter().any(is_outgrown)
    }

    /// A filter for rows that are written now. It holds for all that `filter` was meant for, though its columns may have
    /// been dropped or widened since it was compiled. It may hold for others too.
    pub fn may_hold(&self, filter: &Filter) -> Filter {
        let each = |parts: &[Filter]| parts.iter().map(|part| self.may_hold(part)).collect();
        match filter {
            Filter::All(parts) => Filter::All(each(parts)),
            Filter::Any(parts) => Filter::Any(each(parts)),
            _ if self.are_current(&filter.columns()) => filter.clone(),
            _ => self.test_of_widened_number(filter).unwrap_or(Filter::TRUE),
        }
    }

    /// Carries a list or a range over from a column of numbers to the one that it has been widened to.
    fn test_of_widened_number(&self, filter: &Filter) -> Option<Filter> {
        let (Filter::In(Expr::Column(old), _) | Filter::Range(Expr::Column(old), ..)) = filter else { return None };
        let owner = self.owner_of(&old.name).filter(|_| matches!(old.kind, ColumnType::Long | ColumnType::Double))?;
        let mut newest = Expr::Column(owner.stored_columns().swap_remove(0));
        if owner.kind != ColumnType::Double {
            newest = Expr::Call(Box::new(Call::new(Call::TRY_CAST, vec![newest], ColumnType::Double, false)));
        }
        let double = |value: &Value, plus: f64| match value {
            Value::Long(number) => Value::Double(*number as f64 + plus),
            other => other.clone(),
        };
        // Of whole numbers, `>= 100` may have been written as `> 99`.
        let outer = |bound: &Bound<Value>, step| match bound {
            Bound::Included(value) => Bound::Included(double(value, step)),
            Bound::Excluded(value) => Bound::Included(double(value, 0.0)),
            Bound::Unbounded => Bound::Unbounded,
        };
        match filter {
            Filter::In(_, values) => {
                let mut values: Vec<_> = values.iter().map(|it| double(it, 0.0)).collect();
                values.dedup();
                Some(Filter::In(newest, values))
            }
            Filter::Range(_, low, high) => Some(Filter::Range(newest, outer(low, -1.0), outer(high, 1.0))),
            _ => None,
        }
    }

    /// The same summary in terms of the declared columns, if they can express it.
    pub fn declared_summary(&self, summary: &Summary) -> Option<Summary> {
        let filter = self.declared_filter(&summary.filter)?;
        let declared = |name: &String| Some(self.owner_of(name)?.column());
        match &summary.shape {
            SummaryShape::Groups { keys, aggregates } => map_groups(
                filter,
                keys,
                aggregates.clone(),
                |it| self.declared_value(it),
                |it| self.declared_filter(it),
            ),
            SummaryShape::Copy { columns, sort_by } => {
                let columns = columns.iter().map(|it| declared(&it.name)).collect::<Option<_>>()?;
                Some(Summary::copy(filter, columns, sort_by.iter().map(declared).collect::<Option<_>>()?))
            }
            SummaryShape::Clustered { columns, cluster_by, sort_by } => {
                let columns = columns.iter().map(|it| declared(&it.name)).collect::<Option<_>>()?;
                let all = |names: &[String]| names.iter().map(declared).collect::<Option<_>>();
                Some(Summary::clustered(filter, columns, all(cluster_by)?, all(sort_by)?))
            }
            SummaryShape::Sample { .. } => None,
        }
    }

    /// The filter in terms of the columns' present names. `None` if one of them has been dropped.
    pub fn declared_filter(&self, filter: &Filter) -> Option<Filter> {
        filter.map_children(&mut |it| self.declared_value(it), &mut |it| self.declared_filter(it))
    }

    /// Puts the stored columns back wherever [`Self::declared_summary`] has named a column's stored text.
    pub fn with_stored_texts(&self, value: &Expr) -> Option<Expr> {
        let change = |column: &DeclaredColumn| Some((stored_text_of(column.value()), column.stored_text()?));
        Changes(&self.queryable().filter_map(change).collect::<Vec<_>>()).value(value)
    }

    fn declared_value(&self, value: &Expr) -> Option<Expr> {
        if let Some(column) = self.queryable().find(|it| it.stored_text().as_ref() == Some(value)) {
            return Some(stored_text_of(Expr::Column(column.column())));
        }
        match self.queryable().find(|it| it.value() == *value) {
            Some(column) => Some(Expr::Column(column.column())),
            None if value.as_column().is_some() => None,
            None => value.map_children(&mut |it| self.declared_value(it), &mut |it| self.declared_filter(it)),
        }
    }
}

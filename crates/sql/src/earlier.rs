//! Lets a query read the summaries that an earlier release compiled, on days that have no raw rows any more.
//!
//! A summary is found by its expressions, and the same text may compile to others now. The query is still planned as this
//! release plans it. Only in a scan that finds its rows gone are one summary's own expressions exchanged for the stored
//! ones, so nothing else in the query gets an earlier release's meaning.

use crate::{
    Dialect, Engine, Options, Statement,
    functions::{EMPTY_TO_NULL, conversion::TEXT_TO_EQUAL_DOUBLE, kernel},
    rewrite::patterns::has_wildcard,
    summary, template, whole_numbers,
};
use async_trait::async_trait;
use baton_types::{
    ColumnType, DeclaredSummary, EstimateBasis, Format, Intervals, Millis, Missing, QueryError, Snapshot, Summary,
    TableScan, TableSpec, Value,
    functions::{TEXT_TO_LONG, TEXT_TO_NUMBER, WITH_ALL_DIGITS, through_doubles},
    json,
    sample::{Need, Sampling},
    scan::{Call, Expr, Filter, Output, Scan, Top},
};
use datafusion::arrow::{array::RecordBatch, datatypes::SchemaRef};
use std::{cell::RefCell, collections::BTreeSet, sync::Arc};
use tokio::sync::mpsc::Sender;

/// The parts of one summary, each as its text is compiled now and as it is stored.
#[derive(Clone, Default)]
pub struct Translation {
    table: String,
    values: Vec<(Expr, Expr)>,
    conditions: Vec<(Filter, Filter)>,
    /// What the summary's filter tests. A scan's filter may test those more narrowly.
    tested: Vec<(Expr, Expr)>,
    /// The lists of its filter that now have more values, such as `1.0` beside the JSON value `1`. A scan may list fewer.
    lists: Vec<(Filter, Filter)>,
}

impl Translation {
    /// Pairs the parts of the two scans that one text gives.
    fn between(table: &str, now: &Scan, stored: &Scan) -> Option<Self> {
        let (Output::Groups { keys, aggregates }, Output::Groups { keys: old_keys, aggregates: old_aggregates }) =
            (&now.output, &stored.output)
        else {
            return None;
        };
        let mut translation = Self { table: table.into(), ..Self::default() };
        for (now, stored) in pairs(keys, old_keys)? {
            translation.add_value(now, stored);
        }
        for (now, stored) in pairs(aggregates, old_aggregates)? {
            translation.add_condition(&now.filter, &stored.filter);
            if let Some((now, stored)) = now.function.argument().zip(stored.function.argument()) {
                translation.add_value(now, stored);
            }
        }
        translation.add_condition(&now.filter, &stored.filter);
        translation.add_tested(&now.filter, &stored.filter);
        for (now, stored) in pairs(&now.filter.conjuncts(), &stored.filter.conjuncts()).into_iter().flatten() {
            if matches!((now, stored), (Filter::In(it, _), Filter::In(same, _)) if it == same) && now != stored {
                translation.lists.push(((*now).clone(), (*stored).clone()));
            }
        }
        Some(translation)
    }

    /// Pairs each call by which the summary compares a string with a long with the call that keeps all digits, and its
    /// arithmetic on `JSON_VALUE` with the guarded one. This needs no text, and so serves the summaries that
    /// [`texts_of`] cannot write as they were written.
    fn of_digits(table: &str, stored: &Summary) -> Option<Self> {
        let mut translation = Self { table: table.into(), ..Self::default() };
        scan_of(stored).walk(&mut |part| {
            if let Expr::Call(call) = part
                && let Some((_, exact)) = WITH_ALL_DIGITS.iter().find(|it| it.0 == call.name && it.0 != TEXT_TO_LONG)
            {
                translation.add_value(&Expr::Call(Box::new(Call { name: (*exact).into(), ..(**call).clone() })), part);
            }
            if let Some(guarded) = whole_numbers::guarded_form(part) {
                translation.add_value(&guarded, part);
            }
        });
        (!translation.values.is_empty()).then_some(translation)
    }

    fn add_value(&mut self, now: &Expr, stored: &Expr) {
        let value = match (now.kind(), stored.kind()) {
            (kind, old_kind) if kind == old_kind && now != stored => stored.clone(),
            // A number in quotes used to make text of all the results of a `CASE`.
            (kind @ (ColumnType::Long | ColumnType::Double), ColumnType::String)
                if matches!((now, stored), (Expr::Case(..), Expr::Case(..))) =>
            {
                kernel::call(Call::CAST, vec![stored.clone()], kind, None)
            }
            _ => return,
        };
        self.values.push((now.clone(), value));
        // A test for null leaves out the functions that keep a null.
        self.add_condition(&template::is_null(now), &template::is_null(stored));
        if let (Expr::Case(now, _), Expr::Case(stored, _)) = (now, stored) {
            pairs(now, stored).into_iter().flatten().for_each(|(now, stored)| self.add_condition(&now.0, &stored.0));
        }
    }

    fn add_condition(&mut self, now: &Filter, stored: &Filter) {
        let (parts, old_parts) = (now.conjuncts(), stored.conjuncts());
        let parts = pairs(&parts, &old_parts).into_iter().flatten().map(|(now, stored)| (*now, *stored));
        let changed = parts.chain([(now, stored)]).filter(|(now, stored)| now != stored);
        self.conditions.extend(changed.map(|(now, stored)| (now.clone(), stored.clone())));
    }

    fn add_tested(&mut self, now: &Filter, stored: &Filter) {
        match (now, stored) {
            (Filter::All(now), Filter::All(stored)) | (Filter::Any(now), Filter::Any(stored)) => {
                pairs(now, stored).into_iter().flatten().for_each(|(now, stored)| self.add_tested(now, stored));
            }
            (Filter::In(now, _) | Filter::Range(now, ..), Filter::In(stored, _) | Filter::Range(stored, ..))
                if now != stored && now.kind() == stored.kind() =>
            {
                self.tested.push((now.clone(), stored.clone()));
            }
            _ => {}
        }
    }

    fn value(&self, value: &Expr, tested: &[(Expr, Expr)]) -> Option<Expr> {
        match self.values.iter().chain(tested).find(|(now, _)| now == value) {
            Some((_, stored)) => Some(stored.clone()),
            None => value.map_children(&mut |it| self.value(it, &[]), &mut |it| self.filter(it, &[])),
        }
    }

    fn filter(&self, filter: &Filter, tested: &[(Expr, Expr)]) -> Option<Filter> {
        match self.conditions.iter().find(|(now, _)| now == filter) {
            Some((_, stored)) => Some(stored.clone()),
            None => filter.map_children(&mut |it| self.value(it, tested), &mut |it| self.filter(it, tested)),
        }
    }

    /// A condition of a scan that lists some of what the summary's filter lists now, without what the summary lacks.
    fn within_lists(&self, condition: &Filter) -> Option<Filter> {
        let Filter::In(tested, asked) = condition else { return None };
        self.lists.iter().find_map(|lists| {
            let (Filter::In(same, now), Filter::In(_, stored)) = lists else { return None };
            let kept: Vec<_> = asked.iter().filter(|it| stored.contains(it)).cloned().collect();
            let is_within = same == tested && asked.iter().all(|it| now.contains(it));
            (is_within && !kept.is_empty()).then(|| Filter::In(tested.clone(), kept))
        })
    }

    /// Leaves out each part that this release too may have stored, for a text with another meaning. That is for a summary
    /// whose own text is not known.
    fn without_ambiguous(mut self) -> Self {
        self.lists.clear();
        for values in [&mut self.values, &mut self.tested] {
            values.retain(|(now, stored)| {
                ambiguous_parts(|mut visit| now.walk(&mut visit))
                    == ambiguous_parts(|mut visit| stored.walk(&mut visit))
                    && !Constants::of_value(now).respells(&Constants::of_value(stored))
            });
        }
        self.conditions.retain(|(now, stored)| {
            ambiguous_parts(|mut visit| now.walk(&mut visit)) == ambiguous_parts(|mut visit| stored.walk(&mut visit))
                && !Constants::of_filter(now).respells(&Constants::of_filter(stored))
        });
        self
    }

    /// Leaves out each part that the query has in the earlier dialect too, in which its scans are `earlier`. The query then
    /// does not have the summary's text, but another that has always meant what that text means now. Leaves out all if
    /// the query spells a JSON number of some part in another way, since the two now compile alike.
    fn for_query(self, earlier: &[TableScan]) -> Self {
        let none = || Self { table: self.table.clone(), ..Self::default() };
        let asked = Constants::of(|found| _ = earlier.iter().try_for_each(|it| found.in_scan(&it.scan)));
        let of_values = self.values.iter().map(|it| Constants::of_value(&it.1));
        let of_conditions = self.conditions.iter().map(|it| Constants::of_filter(&it.1));
        if of_values.chain(of_conditions).any(|stored| asked.respells(&stored)) {
            return none();
        }
        let is_new = |part: Self| earlier.iter().all(|scan| part.apply(scan).is_none());
        let Self { mut values, mut conditions, mut tested, mut lists, .. } = self;
        values.retain(|it| is_new(Self { values: vec![it.clone()], ..none() }));
        conditions.retain(|it| is_new(Self { conditions: vec![it.clone()], ..none() }));
        tested.retain(|it| is_new(Self { tested: vec![it.clone()], ..none() }));
        lists.retain(|it| is_new(Self { lists: vec![it.clone()], ..none() }));
        Self { values, conditions, tested, lists, ..none() }
    }

    /// Visits every expression in the parts that it replaces.
    pub fn for_each_part<'a>(&'a self, visit: &mut impl FnMut(&'a Expr)) {
        self.values.iter().chain(&self.tested).for_each(|(now, _)| now.walk(visit));
        self.conditions.iter().for_each(|(now, _)| now.walk(visit));
    }

    /// The scan with the summary's stored expressions, if it has any of their texts.
    fn apply(&self, asked: &TableScan) -> Option<TableScan> {
        let scan = asked.scan.map_children(&mut |it| self.value(it, &[]), &mut |it| self.filter(it, &[]))?;
        let narrow = |part: Filter| self.within_lists(&part).unwrap_or(part);
        let filter = match self.filter(&asked.scan.filter, &self.tested)? {
            Filter::All(parts) => Filter::All(parts.into_iter().map(narrow).collect()),
            only => narrow(only),
        };
        let scan = Scan { filter, ..scan };
        (asked.table == self.table && scan != *asked.scan).then(|| TableScan { scan: Arc::new(scan), ..asked.clone() })
    }
}

/// The parts in which two texts of this release differ, where an earlier release compiled the first as this one compiles
/// the second: the keys by which JSON is compared and its text is not, and the pattern of `REGEXP_LIKE` and of `~`.
fn ambiguous_parts<'a>(walk: impl FnOnce(&mut dyn FnMut(&'a Expr))) -> Vec<&'a Expr> {
    let mut parts = Vec::new();
    walk(&mut |part| match part {
        Expr::Call(call) if [json::SORT_KEY_FUNCTION, json::EQUALITY_KEY_FUNCTION].contains(&&*call.name) => {
            parts.push(part)
        }
        Expr::Call(call) if call.name == "regexp_like" => {
            parts.extend(call.arguments.last().filter(|it| operator_may_give(it)))
        }
        _ => {}
    });
    parts
}

/// Whether `~` may compile to this pattern. It puts a flag before any with a wildcard.
fn operator_may_give(pattern: &Expr) -> bool {
    let Expr::Literal(Value::String(text), _) = pattern else { return true };
    !has_wildcard(text) || text.starts_with("(?s)") || text.starts_with("(?is)")
}

/// The strings in some expressions that may be JSON, each with its equality key and the place where it is used.
#[derive(Default)]
struct Constants(RefCell<Vec<(Place, String, String)>>);

#[derive(PartialEq)]
enum Place {
    /// The list for which this value is tested.
    List(Expr),
    /// Anywhere in a computed value.
    Literal,
}

impl Constants {
    fn of(find: impl FnOnce(&Self)) -> Self {
        let found = Self::default();
        find(&found);
        found
    }

    fn of_value(value: &Expr) -> Self {
        Self::of(|found| _ = found.in_value(value))
    }

    fn of_filter(filter: &Filter) -> Self {
        Self::of(|found| _ = found.in_filter(filter))
    }

    fn add(&self, place: Place, constant: &Value) {
        if let Value::String(text) = constant {
            self.0.borrow_mut().push((place, json::equality_key(text), text.to_string()));
        }
    }

    fn in_scan(&self, scan: &Scan) -> Option<()> {
        scan.map_children(&mut |it| self.in_value(it), &mut |it| self.in_filter(it)).map(drop)
    }

    fn in_value(&self, value: &Expr) -> Option<Expr> {
        if let Expr::Literal(constant, _) = value {
            self.add(Place::Literal, constant);
        }
        value.map_children(&mut |it| self.in_value(it), &mut |it| self.in_filter(it))
    }

    fn in_filter(&self, filter: &Filter) -> Option<Filter> {
        if let Filter::In(tested, list) = filter {
            list.iter().for_each(|item| self.add(Place::List(tested.clone()), item));
        }
        filter.map_children(&mut |it| self.in_value(it), &mut |it| self.in_filter(it))
    }

    /// Whether one of these is not among the `others`, but equals one of them as JSON.
    fn respells(&self, others: &Self) -> bool {
        let others = others.0.borrow();
        let is_other_spelling =
            |it: &(_, _, _)| !others.contains(it) && others.iter().any(|other| other.0 == it.0 && other.1 == it.1);
        self.0.borrow().iter().any(is_other_spelling)
    }
}

fn pairs<'a, T>(now: &'a [T], stored: &'a [T]) -> Option<impl Iterator<Item = (&'a T, &'a T)>> {
    (now.len() == stored.len()).then(|| now.iter().zip(stored))
}

fn scan_of(summary: &Summary) -> Scan {
    let output = Output::Groups { keys: summary.keys().to_vec(), aggregates: summary.aggregates().to_vec() };
    Scan { output, ..Scan::count(summary.filter.clone()) }
}

/// The scan with each call of the chosen functions replaced by its first argument.
fn without_calls(scan: &Scan, is_chosen: fn(&str) -> bool) -> Option<Scan> {
    fn value(it: &Expr, is_chosen: fn(&str) -> bool) -> Option<Expr> {
        match it {
            Expr::Call(call) if is_chosen(&call.name) => value(call.arguments.first()?, is_chosen),
            _ => it.map_children(&mut |it| value(it, is_chosen), &mut |it| filter(it, is_chosen)),
        }
    }
    fn filter(it: &Filter, is_chosen: fn(&str) -> bool) -> Option<Filter> {
        it.map_children(&mut |it| value(it, is_chosen), &mut |it| filter(it, is_chosen))
    }
    scan.map_children(&mut |it| value(it, is_chosen), &mut |it| filter(it, is_chosen))
}

/// A scan that needs the same rows or summaries as `scan`, and that nodes at `format` can run. Its values mean nothing: each
/// call that they lack only reads its arguments.
fn with_stand_ins(scan: &Scan, format: Format) -> Option<Scan> {
    fn value(it: &Expr, format: Format) -> Option<Expr> {
        let known = it.map_children(&mut |it| value(it, format), &mut |it| filter(it, format))?;
        let null = Expr::Literal(Value::Null, it.kind());
        Some(match &known {
            Expr::Call(call) if format.check(&known).is_err() => {
                let read = call.arguments.iter().filter(|it| !matches!(it, Expr::Literal(..)));
                Expr::Case(read.map(|it| (Filter::IsNull(it.clone()), null.clone())).collect(), Box::new(null))
            }
            _ => known,
        })
    }
    fn filter(it: &Filter, format: Format) -> Option<Filter> {
        it.map_children(&mut |it| value(it, format), &mut |it| filter(it, format))
    }
    scan.map_children(&mut |it| value(it, format), &mut |it| filter(it, format))
}

/// The texts for a summary that no table file declares. One leaves out the conversions of strings to longs, as queries
/// do, and the other has them, as errors show it.
fn texts_of(stored: &Summary, table: &TableSpec) -> Option<Vec<DeclaredSummary>> {
    let declared = table.columns.declared_summary(stored)?;
    let is_conversion = |name: &str| TEXT_TO_NUMBER.contains(&name) && name != TEXT_TO_EQUAL_DOUBLE;
    let scan = without_calls(&scan_of(&declared), is_conversion)?;
    let Output::Groups { keys, aggregates } = scan.output else { return None };
    let mut texts = [&Summary::groups(scan.filter, keys, aggregates), &declared].map(DeclaredSummary::of).to_vec();
    texts.dedup();
    Some(texts)
}

impl Engine {
    /// A translation for each summary of the table that is stored as only an earlier release compiles its text. `format` is
    /// the one that the query is planned for.
    pub(crate) async fn translations(
        &self,
        table: &str,
        (query, format): (&Statement<'_>, Format),
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<Vec<Translation>, QueryError> {
        let Some(table) = snapshot.table(table) else { return Ok(Vec::new()) };
        let planned = table.summaries.iter().filter(|text| summary::needs_planner(text, &table));
        let declared = planned.filter_map(|text| Some((text.clone(), text.definition(&table).ok()??, true)));
        let undeclared = snapshot.undeclared_summaries(&table.name);
        let of_digits: Vec<_> = undeclared.iter().filter_map(|it| Translation::of_digits(&table.name, it)).collect();
        let undeclared = undeclared.iter().flat_map(|stored| {
            texts_of(stored, &table).into_iter().flatten().map(|text| (text, stored.clone(), false))
        });
        let (mut translations, dialect) = (Vec::new(), query.options.dialect);
        for (text, stored, is_declared) in declared.chain(undeclared).collect::<Vec<_>>() {
            let Some((earlier, old)) = self.dialect_of(&text, &stored, &table).await? else { continue };
            let now = Dialect { heeds_sizes: dialect.heeds_sizes || earlier.heeds_sizes, ..Dialect::BATON };
            if earlier != Dialect::BATON
                && let Some(now) = self.whole_scan_of_summary(&text, &table, now, format).await?
                && let Some(translation) = Translation::between(&table.name, &now, &old)
            {
                let translation = if is_declared { translation } else { translation.without_ambiguous() };
                let heeds_sizes = dialect.heeds_sizes && earlier.heeds_sizes;
                let dialect = Dialect { release: earlier.release, heeds_sizes, ..dialect };
                let options = Options { dialect, estimate: false, ..query.options };
                let scans = self.scans_of(&Statement { options, ..query.to_static() }, snapshot).await;
                let scans = summary::unless_refused(scans)?.filter(|scans| !scans.is_empty());
                translations.extend(scans.map(|scans| translation.for_query(&scans)));
            }
        }
        translations.extend(of_digits);
        Ok(translations)
    }

    /// The latest dialect in which a summary's text compiles to what is `stored`, and the scan that it gives there.
    pub(crate) async fn dialect_of(
        &self,
        text: &DeclaredSummary,
        stored: &Summary,
        table: &Arc<TableSpec>,
    ) -> Result<Option<(Dialect, Arc<Scan>)>, QueryError> {
        for dialect in std::iter::once(Dialect::BATON).chain(Dialect::earlier()) {
            let scan = summary::unless_refused(self.scan_of_summary(text, table, dialect, Format::NEWEST).await)?;
            if let Some(scan) = scan.filter(|it| summary::of_scan(it, text, table).is_ok_and(|it| it == *stored)) {
                return Ok(Some((dialect, scan)));
            }
        }
        Ok(None)
    }

    /// The scan of a summary's text, unless nodes at `format` cannot compute all of it. It would then have the inputs of the
    /// stored expressions in their places, and lack conditions.
    async fn whole_scan_of_summary(
        &self,
        text: &DeclaredSummary,
        table: &Arc<TableSpec>,
        dialect: Dialect,
        format: Format,
    ) -> Result<Option<Arc<Scan>>, QueryError> {
        let newest = summary::unless_refused(self.scan_of_summary(text, table, dialect, Format::NEWEST).await)?;
        if format == Format::NEWEST {
            return Ok(newest);
        }
        // Pushdown writes these functions in other ways for nodes that lack them.
        let has_substitute = |name: &str| name == EMPTY_TO_NULL || through_doubles(name) != name;
        match newest.and_then(|scan| without_calls(&scan, has_substitute)) {
            Some(rest) if format.check(&rest).is_ok() => {
                summary::unless_refused(self.scan_of_summary(text, table, dialect, format).await)
            }
            _ => Ok(None),
        }
    }
}

/// A snapshot that tries each translation on a scan whose rows are gone.
pub struct Translating {
    pub inner: Arc<dyn Snapshot>,
    pub translations: Vec<Translation>,
    /// The format to plan for. What the nodes lack of it may be in just those expressions that are exchanged.
    pub format: Format,
    /// A table, and the summary that must answer each scan of it. For any other scan of it the rows count as gone.
    pub only_summary: Option<(String, Arc<Summary>)>,
}

impl Translating {
    /// Whether a scan that the nodes cannot run yet would get `rows_gone` if they could. If not, it keeps its meaning.
    async fn would_find_rows_gone(&self, asked: &TableScan) -> Result<bool, QueryError> {
        let Some(scan) = with_stand_ins(&asked.scan, self.inner.format()) else { return Ok(false) };
        let scan = Scan { top: Some(Top { order: Vec::new(), limit: Some(1) }), ..scan };
        match self.inner.scan(&TableScan { scan: Arc::new(scan), stages: Vec::new(), ..asked.clone() }).await {
            Err(QueryError::RowsGone(_)) => Ok(true),
            Ok(_) | Err(QueryError::Invalid(_) | QueryError::Unsupported(_) | QueryError::TooLarge(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    async fn read<T, Reading: Future<Output = Result<T, QueryError>>>(
        &self,
        asked: &TableScan,
        read: impl Fn(TableScan) -> Reading,
    ) -> Result<T, QueryError> {
        if let Some((table, summary)) = &self.only_summary
            && asked.table == *table
            && !baton_scan::summary::answers(summary, &asked.scan)
        {
            let missing = |interval| Missing { table: table.clone(), interval, reason: String::new() };
            return Err(QueryError::RowsGone(asked.intervals.iter().map(missing).collect()));
        }
        let is_unanswered = |it: &QueryError| matches!(it, QueryError::RowsGone(_) | QueryError::Unsupported(_));
        let refusal = match read(asked.clone()).await {
            Err(error) if is_unanswered(&error) => error,
            result => return result,
        };
        let all_translated: Vec<_> = self.translations.iter().filter_map(|it| it.apply(asked)).collect();
        let is_gone = matches!(refusal, QueryError::RowsGone(_));
        if all_translated.is_empty() || !is_gone && !self.would_find_rows_gone(asked).await? {
            return Err(refusal);
        }
        for translated in all_translated {
            match read(translated).await {
                Err(error) if is_unanswered(&error) => {}
                result => return result,
            }
        }
        Err(refusal)
    }
}

#[async_trait]
impl Snapshot for Translating {
    fn now(&self) -> Millis {
        self.inner.now()
    }

    fn format(&self) -> Format {
        self.format
    }

    fn is_long(&self) -> bool {
        self.inner.is_long()
    }

    fn tables(&self) -> Vec<Arc<TableSpec>> {
        self.inner.tables()
    }

    fn table(&self, name: &str) -> Option<Arc<TableSpec>> {
        self.inner.table(name)
    }

    fn undeclared_summaries(&self, table: &str) -> Vec<Arc<Summary>> {
        self.inner.undeclared_summaries(table)
    }

    async fn scan(&self, scan: &TableScan) -> Result<RecordBatch, QueryError> {
        self.read(scan, |scan| async move { self.inner.scan(&scan).await }).await
    }

    async fn scan_in_shares(&self, scan: &TableScan, to: Sender<RecordBatch>) -> Result<(), QueryError> {
        let to = &to;
        self.read(scan, |scan| async move { self.inner.scan_in_shares(&scan, to.clone()).await }).await
    }

    async fn sampling(&self, scan: &TableScan, need: &Need, row_budget: u64) -> Result<Option<Sampling>, QueryError> {
        self.inner.sampling(scan, need, row_budget).await
    }

    fn summarised(&self, scan: &TableScan, row_budget: u64) -> Intervals {
        self.inner.summarised(scan, row_budget)
    }

    fn estimate_basis(&self, table: &str) -> Option<EstimateBasis> {
        self.inner.estimate_basis(table)
    }

    fn explain(&self, scan: &TableScan) -> Vec<String> {
        self.inner.explain(scan)
    }

    fn system_tables(&self) -> Vec<(&'static str, SchemaRef)> {
        self.inner.system_tables()
    }

    async fn system_table(&self, name: &str) -> Result<RecordBatch, QueryError> {
        self.inner.system_table(name).await
    }

    async fn system_table_about(&self, name: &str, tables: &BTreeSet<String>) -> Result<RecordBatch, QueryError> {
        self.inner.system_table_about(name, tables).await
    }
}

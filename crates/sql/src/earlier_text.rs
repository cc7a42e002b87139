//! Lets a query read an earlier release's summary whose text is now refused, or now has another type.
//!
//! A [translation](crate::earlier) cannot serve those, since it needs a plan of the query and keeps its types. So the query
//! is planned again, with a marker of the earlier type wherever it has a part of the summary's text. Each part is compiled
//! apart, as its release did, and takes the marker's place once all types are resolved. The rest of the query means what
//! it means now.
//!
//! That meaning must reach nothing that the summary does not answer. So a marker must read the rows of the summary's table,
//! and each scan of that table must lack raw rows and be one that the summary answers. Otherwise the first error stands.

use crate::{
    Dialect, Engine, Options, Rows, Statement,
    catalog::{PlanSource, SourceKind},
    earlier::Translating,
    error::invalid,
    functions, parse, rewrite,
    summary::unless_refused,
};
use baton_types::{
    ColumnType, DeclaredSummary, Format, Missing, QueryError, Snapshot, TIME, TableScan, TableSpec, json,
    scan::{Filter, Output, Scan, Top},
};
use datafusion::{
    common::{
        Column,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{Expr, ExprSchemable, LogicalPlan, expr_rewriter::NamePreserver, lit, utils::merge_schema},
    sql::sqlparser::ast::{self, Visit, VisitMut, Visitor, VisitorMut, visit_expressions, visit_expressions_mut},
};
use serde::{Deserialize, Serialize};
use std::{
    ops::ControlFlow,
    sync::{Arc, LazyLock},
};

/// A declared summary, by its place among those of a snapshot's tables, and the dialect that it was compiled in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EarlierSummary {
    table: usize,
    place: usize,
    release: Format,
    heeds_sizes: bool,
}

/// An expression over one row, whose types are resolved and lowered.
#[derive(PartialEq)]
pub struct Compiled {
    pub value: Expr,
    /// Its type as a client is shown it.
    pub kind: ColumnType,
    pub table: String,
}

impl EarlierSummary {
    /// Puts a marker in the place of each part of the summary's text in `query`, unless that still means the same. Returns
    /// what the markers stand for.
    pub fn mark(
        self,
        query: &mut ast::Query,
        snapshot: &dyn Snapshot,
        compile: impl Fn(ast::Expr, &TableSpec, Dialect) -> Result<Compiled>,
    ) -> Result<Vec<Compiled>> {
        let tables = snapshot.tables();
        let found = tables.get(self.table).and_then(|table| Some((table, table.summaries.get(self.place)?)));
        let (table, summary) = found.ok_or_else(|| invalid("a summary has left its table"))?;
        let dialect = Dialect { release: self.release, heeds_sizes: self.heeds_sizes, ..Dialect::BATON };
        let (mut markers, mut meanings, mut is_needed) =
            (Markers { parts: Vec::new(), table: only_table(query) }, Vec::new(), false);
        for part in parts(summary, table, self.release)? {
            let Ok(earlier) = compile(part.clone(), table, dialect) else { continue };
            let now = crate::syntax::check(&part).and_then(|()| compile(part.clone(), table, Dialect::BATON));
            is_needed |= !now.as_ref().is_ok_and(|now| now.kind == earlier.kind);
            if earlier.value.any_column_refs() && !now.is_ok_and(|now| now == earlier) {
                let marker = marker(&part, earlier.kind, meanings.len())?;
                markers.parts.push((part, marker));
                meanings.push(earlier);
            }
        }
        // A histogram can be refused for its split points. The marker of its value keeps it to the rows of the table.
        for call in calls(summary, table, self.release)? {
            let mut marked = call.clone();
            let Some(value) = rewrite::as_earlier_histogram(&mut marked) else { continue };
            let Ok(earlier) = compile(value.clone(), table, dialect) else { continue };
            *value = marker(value, earlier.kind, meanings.len())?;
            markers.parts.push((call, marked));
            meanings.push(earlier);
            is_needed = true;
        }
        if !is_needed {
            return Err(invalid("a translation serves this summary"));
        }
        spell_alike(query);
        let _ = VisitMut::visit(query, &mut markers);
        Ok(meanings)
    }
}

/// What a summary computes for each row: its keys, its conditions, and the arguments and conditions of its aggregates.
fn parts(summary: &DeclaredSummary, table: &TableSpec, release: Format) -> Result<Vec<ast::Expr>> {
    let parse = |text: &str| parse::expression_of_release(text, release);
    let keys = summary.by.iter().filter(|it| !matches!(DeclaredSummary::plain_key(it, table), Ok(Some(_))));
    let mut parts = keys.map(|it| parse(it)).collect::<Result<Vec<_>>>()?;
    let mut conditions = Vec::from_iter(summary.condition.as_deref().map(parse).transpose()?);
    for term in calls(summary, table, release)? {
        if let ast::Expr::Function(mut call) = term
            && functions::is_aggregate(rewrite::function_behind(&call.name.to_string().to_ascii_lowercase()))
        {
            parts.extend(rewrite::arguments(&mut call).into_iter().map(|it| it.clone()));
            conditions.extend(call.filter.map(|it| *it));
        }
    }
    while let Some(condition) = conditions.pop() {
        match condition {
            ast::Expr::BinaryOp { left, op: ast::BinaryOperator::And, right } => conditions.extend([*left, *right]),
            ast::Expr::Nested(inner) => conditions.push(*inner),
            other => parts.push(other),
        }
    }
    for part in &mut parts {
        while let ast::Expr::Nested(inner) = part {
            *part = (**inner).clone();
        }
        unqualify(part, &table.name);
        spell_alike(part);
    }
    Ok(parts)
}

/// The calls of functions in a summary's aggregates, unless those are plain.
fn calls(summary: &DeclaredSummary, table: &TableSpec, release: Format) -> Result<Vec<ast::Expr>> {
    let mut calls = Vec::new();
    for text in
        summary.aggregates.iter().filter(|it| !matches!(DeclaredSummary::plain_aggregate(it, table), Ok(Some(_))))
    {
        let mut aggregate = parse::expression_of_release(text, release)?;
        unqualify(&mut aggregate, &table.name);
        spell_alike(&mut aggregate);
        let _ = visit_expressions(&aggregate, |term| {
            calls.extend(matches!(term, ast::Expr::Function(_)).then(|| term.clone()));
            ControlFlow::<()>::Continue(())
        });
    }
    Ok(calls)
}

/// Takes away the differences of spelling that change no meaning: the case of a function's name, and a column's quotes.
fn spell_alike(tree: &mut impl VisitMut) {
    let _ = visit_expressions_mut(tree, |term| {
        match term {
            ast::Expr::Identifier(name) => name.quote_style = None,
            ast::Expr::Function(call) => {
                if let [ast::ObjectNamePart::Identifier(name)] = &mut call.name.0[..] {
                    name.value.make_ascii_lowercase();
                }
            }
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
}

/// Takes the name of `table` from before the names of its columns.
fn unqualify(value: &mut ast::Expr, table: &str) {
    let _ = visit_expressions_mut(value, |term| {
        if let ast::Expr::CompoundIdentifier(names) = term
            && let [qualifier, column] = &names[..]
            && qualifier.value == table
        {
            *term = ast::Expr::Identifier(ast::Ident::new(&column.value));
        }
        ControlFlow::<()>::Continue(())
    });
}

/// The name by which a query knows its table, if it reads nothing else. A column is then the same with that name and without.
fn only_table(query: &ast::Query) -> Option<String> {
    struct Names(Vec<Option<String>>);
    impl Visitor for Names {
        type Break = ();

        fn pre_visit_table_factor(&mut self, factor: &ast::TableFactor) -> ControlFlow<()> {
            let name = match factor {
                ast::TableFactor::Table { alias: Some(alias), .. } => Some(&alias.name),
                ast::TableFactor::Table { name, .. } => name.0.last().and_then(|it| it.as_ident()),
                _ => None,
            };
            self.0.push(name.map(|it| it.value.clone()));
            ControlFlow::Continue(())
        }
    }
    let mut names = Names(Vec::new());
    let _ = Visit::visit(query, &mut names);
    names.0.pop().flatten().filter(|_| names.0.is_empty())
}

fn label(number: usize) -> String {
    format!("$.part_of_an_earlier_summary_{number}")
}

/// A call of the type `kind`, whose second argument is a label. That of a `JSON_VALUE` is one too, and so is read as a
/// number where that is.
fn marker(part: &ast::Expr, kind: ColumnType, number: usize) -> Result<ast::Expr> {
    let is_json_value = matches!(part, ast::Expr::Function(it) if it.name.to_string() == json::VALUE_FUNCTION);
    let (function, kind) = match kind {
        ColumnType::String if is_json_value => (json::VALUE_FUNCTION, "JSON"),
        _ => (functions::NAMED, kind.sql_name()),
    };
    parse::expression(&format!("{function}(CAST(NULL AS {kind}), '{}')", label(number)))
}

struct Markers {
    /// Each with its marker.
    parts: Vec<(ast::Expr, ast::Expr)>,
    /// See [`only_table`].
    table: Option<String>,
}

impl VisitorMut for Markers {
    type Break = ();

    fn pre_visit_expr(&mut self, term: &mut ast::Expr) -> ControlFlow<()> {
        let mut plain = term.clone();
        self.table.iter().for_each(|table| unqualify(&mut plain, table));
        if let Some((_, marker)) = self.parts.iter().find(|(part, _)| *part == plain) {
            *term = marker.clone();
        }
        ControlFlow::Continue(())
    }
}

/// Replaces the markers of a lowered plan by what they stand for.
pub fn replace_markers(plan: LogicalPlan, meanings: &[Compiled]) -> Result<LogicalPlan> {
    if meanings.is_empty() {
        return Ok(plan);
    }
    let labels: Vec<_> = (0..meanings.len()).map(|number| lit(label(number))).collect();
    let node = |plan: LogicalPlan| {
        let (schema, names) = (merge_schema(&plan.inputs()), NamePreserver::new(&plan));
        let input = if let [input] = plan.inputs()[..] { Some(input.clone()) } else { None };
        let replace = |term: Expr| match &term {
            Expr::ScalarFunction(call)
                if let Some(number) = labels.iter().position(|it| call.args.get(1) == Some(it)) =>
            {
                let kind = term.get_type(&schema)?;
                meanings[number].over(input.as_ref())?.cast_to(&kind, &schema).map(Transformed::yes)
            }
            _ => Ok(Transformed::no(term)),
        };
        let rewrite = |expr: Expr| {
            let name = names.save(&expr);
            Ok(expr.transform_down(replace)?.update_data(|expr| name.restore(expr)))
        };
        plan.map_expressions(|expr| match expr {
            Expr::GroupingSet(_) => expr.map_children(rewrite),
            _ => rewrite(expr),
        })
    };
    plan.transform_up_with_subqueries(node).data()
}

impl Compiled {
    /// The value for each row of `input`, which must have the table's own columns.
    fn over(&self, input: Option<&LogicalPlan>) -> Result<Expr> {
        let refusal = || invalid("a summary's text is not applied to the rows of its table");
        let input = input.ok_or_else(refusal)?;
        let qualify = |term: Expr| {
            let Expr::Column(column) = &term else { return Ok(Transformed::no(term)) };
            let found = Column::from(input.schema().qualified_field_with_unqualified_name(&column.name)?);
            match is_of_table(input, &column.name, &self.table) {
                true => Ok(Transformed::yes(Expr::Column(found))),
                false => Err(refusal()),
            }
        };
        self.value.clone().transform(qualify).data()
    }
}

/// Whether the plan gives rows of `table`, and the column of this name as it is there.
fn is_of_table(plan: &LogicalPlan, name: &str, table: &str) -> bool {
    match plan {
        LogicalPlan::TableScan(scan) => {
            PlanSource::of(scan).is_some_and(|it| matches!(&it.origin, SourceKind::Table(spec) if spec.name == table))
        }
        LogicalPlan::Filter(it) => is_of_table(&it.input, name, table),
        LogicalPlan::SubqueryAlias(it) => is_of_table(&it.input, name, table),
        LogicalPlan::Projection(it) => {
            let is_passed_on = |value: &Expr| matches!(value.clone().unalias(), Expr::Column(it) if it.name == name);
            let mut columns = it.schema.fields().iter().zip(&it.expr);
            columns.all(|(field, value)| field.name() != name || is_passed_on(value))
                && is_of_table(&it.input, name, table)
        }
        _ => false,
    }
}

/// The text without what [`spell_alike`] takes away, and without spaces.
fn squeezed(text: &str) -> String {
    text.chars().filter(|it| !it.is_whitespace() && *it != '"').flat_map(char::to_lowercase).collect()
}

/// A quick test that spares most failed queries any further planning. The name of a column is never refused.
fn may_have_part(squeezed_query: &str, summary: &DeclaredSummary) -> bool {
    let arguments = summary.aggregates.iter().filter_map(|it| it.split_once('(')?.1.trim_end().strip_suffix(')'));
    let parts = summary.by.iter().chain(&summary.condition).map(String::as_str).chain(arguments);
    let is_name = |text: &str| text.chars().all(|it| it.is_alphanumeric() || it == '_' || it == '*');
    // A query may have the parts of a condition in another order.
    let has_piece = |text: String| text.split("and").any(|it| squeezed_query.contains(it.trim_matches(['(', ')'])));
    parts.filter(|it| !is_name(it)).map(squeezed).any(has_piece)
}

impl Engine {
    /// The answer of a query that has failed with `error`, if an earlier summary gives one by its text.
    pub(crate) async fn run_by_earlier_text(
        &self,
        query: &Statement<'_>,
        error: &QueryError,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<Option<Rows>, QueryError> {
        let text = LazyLock::new(|| squeezed(&query.sql));
        let may_be_read = |table: &TableSpec| {
            table.summaries.iter().any(|it| it.compiled.is_some()) && query.sql.contains(&table.name)
        };
        for (number, table) in snapshot.tables().into_iter().enumerate().filter(|(_, it)| may_be_read(it)) {
            let gone: Vec<_> = match error {
                QueryError::RowsGone(days) => days.iter().filter(|it| it.table == table.name).collect(),
                _ => Vec::new(),
            };
            for (place, summary) in table.summaries.iter().enumerate() {
                let Some(stored) =
                    summary.compiled.as_ref().filter(|_| !gone.is_empty() || may_have_part(&text, summary))
                else {
                    continue;
                };
                let Some((Dialect { release, heeds_sizes, .. }, _)) =
                    self.dialect_of(summary, stored, &table).await?.filter(|(it, _)| *it != Dialect::BATON)
                else {
                    continue;
                };
                // A query that has a plan has failed on some value, and that error is right.
                if matches!(error, QueryError::Invalid(_))
                    && unless_refused(self.scans_of(query, snapshot).await)?.is_some()
                {
                    return Ok(None);
                }
                let earlier_summary = Some(EarlierSummary { table: number, place, release, heeds_sizes });
                let dialect = Dialect { earlier_summary, ..query.options.dialect };
                let options = Options { dialect, plan_cache: false, estimate: false, ..query.options };
                let marked = Statement { options, ..query.borrowed() };
                if !self.lacks_rows(&marked, &table, &gone, snapshot).await? {
                    continue;
                }
                let confined: Arc<dyn Snapshot> = Arc::new(Translating {
                    inner: snapshot.clone(),
                    translations: Vec::new(),
                    format: snapshot.format(),
                    only_summary: Some((table.name.clone(), stored.clone())),
                });
                match self.run_translating(&marked, &confined).await {
                    Err(QueryError::RowsGone(_) | QueryError::Invalid(_) | QueryError::Unsupported(_)) => {}
                    found => return found.map(Some),
                }
            }
        }
        Ok(None)
    }

    /// Whether the query reads `table`, and each scan of it has a time without raw rows. Those that are `gone` are known.
    async fn lacks_rows(
        &self,
        query: &Statement<'_>,
        table: &TableSpec,
        gone: &[&Missing],
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<bool, QueryError> {
        let output = Output::Rows(Vec::from_iter(table.columns.find(TIME).map(|it| it.value())));
        let top = Some(Top { order: Vec::new(), limit: Some(1) });
        let any_row = Arc::new(Scan { output, top, ..Scan::count(Filter::TRUE) });
        let mut scans = unless_refused(self.scans_of(query, snapshot).await)?.unwrap_or_default();
        scans.retain(|it| it.table == table.name);
        for scan in &scans {
            if gone.iter().any(|it| !scan.intervals.intersect(&it.interval.into()).is_empty()) {
                continue;
            }
            match snapshot.scan(&TableScan { scan: any_row.clone(), stages: Vec::new(), ..scan.clone() }).await {
                Err(QueryError::RowsGone(_)) => {}
                other => return other.map(|_| false),
            }
        }
        Ok(!scans.is_empty())
    }
}

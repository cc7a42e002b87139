//! Lets a query read an earlier release's summary whose text is now refused, or now has another type.
//!
//! A [translation](crate::earlier) cannot serve those, since it needs a plan of the query and keeps its types. So the query
//! is planned again, with a marker of the earlier type wherever it has a part of the summary's text. Each part is compiled
//! apart, as its release did, and takes the marker's place once all types are resolved. The rest of the query means what
//! it means now.

use crate::{Dialect, Engine, Options, Rows, Statement, error::invalid, functions, parse, rewrite};
use baton_types::{
    ColumnType, DeclaredSummary, Format, QueryError, Snapshot, TIME, TableScan, TableSpec, json,
    scan::{Filter, Output, Scan, Top},
};
use datafusion::{
    common::{
        Column, DFSchema, DFSchemaRef,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{Expr, ExprSchemable, LogicalPlan, expr_rewriter::NamePreserver, lit, utils::merge_schema},
    sql::sqlparser::ast::{self, VisitMut, VisitorMut, visit_expressions, visit_expressions_mut},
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
    pub row: DFSchemaRef,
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
        let (mut markers, mut meanings, mut is_needed) = (Markers(Vec::new()), Vec::new(), false);
        for part in parts(summary, table)? {
            let Ok(earlier) = compile(part.clone(), table, dialect) else { continue };
            let now = crate::syntax::check(&part).and_then(|()| compile(part.clone(), table, Dialect::BATON));
            is_needed |= !now.as_ref().is_ok_and(|now| now.kind == earlier.kind);
            if earlier.value.any_column_refs() && !now.is_ok_and(|now| now == earlier) {
                let marker = marker(&part, earlier.kind, meanings.len())?;
                markers.0.push((part, marker));
                meanings.push(earlier);
            }
        }
        if !is_needed {
            return Err(invalid("a translation serves this summary"));
        }
        spell_alike(query);
        let _ = query.visit(&mut markers);
        Ok(meanings)
    }
}

/// What a summary computes for each row: its keys, its conditions, and the arguments and conditions of its aggregates.
fn parts(summary: &DeclaredSummary, table: &TableSpec) -> Result<Vec<ast::Expr>> {
    let keys = summary.by.iter().filter(|it| !matches!(DeclaredSummary::plain_key(it, table), Ok(Some(_))));
    let mut parts = keys.map(|it| parse::unchecked_expression(it)).collect::<Result<Vec<_>>>()?;
    let mut conditions = Vec::from_iter(summary.condition.as_deref().map(parse::unchecked_expression).transpose()?);
    for text in
        summary.aggregates.iter().filter(|it| !matches!(DeclaredSummary::plain_aggregate(it, table), Ok(Some(_))))
    {
        let _ = visit_expressions(&parse::unchecked_expression(text)?, |term| {
            if let ast::Expr::Function(call) = term
                && functions::is_aggregate(rewrite::function_behind(&call.name.to_string().to_ascii_lowercase()))
            {
                parts.extend(rewrite::arguments(&mut call.clone()).into_iter().map(|it| it.clone()));
                conditions.extend(call.filter.as_deref().cloned());
            }
            ControlFlow::<()>::Continue(())
        });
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
        spell_alike(part);
    }
    Ok(parts)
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

/// Parts, each with its marker.
struct Markers(Vec<(ast::Expr, ast::Expr)>);

impl VisitorMut for Markers {
    type Break = ();

    fn pre_visit_expr(&mut self, term: &mut ast::Expr) -> ControlFlow<()> {
        if let Some((_, marker)) = self.0.iter().find(|(part, _)| part == term) {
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
        let replace = |term: Expr| match &term {
            Expr::ScalarFunction(call)
                if let Some(number) = labels.iter().position(|it| call.args.get(1) == Some(it)) =>
            {
                let kind = term.get_type(&schema)?;
                meanings[number].over(&schema)?.cast_to(&kind, &schema).map(Transformed::yes)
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
    /// The value, of the columns of `schema` that have its columns' names and types.
    fn over(&self, schema: &DFSchema) -> Result<Expr> {
        let qualify = |term: Expr| {
            let Expr::Column(column) = &term else { return Ok(Transformed::no(term)) };
            let (table, field) = schema.qualified_field_with_unqualified_name(&column.name)?;
            match *field.data_type() == term.get_type(&self.row)? {
                true => Ok(Transformed::yes(Expr::Column(Column::from((table, field))))),
                false => Err(invalid(format!("{column} is not the table's column"))),
            }
        };
        self.value.clone().transform(qualify).data()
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
            let is_gone = matches!(error, QueryError::RowsGone(days) if days.iter().any(|it| it.table == table.name));
            for (place, summary) in table.summaries.iter().enumerate() {
                let Some(stored) = summary.compiled.as_ref().filter(|_| is_gone || may_have_part(&text, summary))
                else {
                    continue;
                };
                let Some((Dialect { release, heeds_sizes, .. }, _)) =
                    self.dialect_of(summary, stored, &table).await?.filter(|(it, _)| *it != Dialect::BATON)
                else {
                    continue;
                };
                let earlier_summary = Some(EarlierSummary { table: number, place, release, heeds_sizes });
                let dialect = Dialect { earlier_summary, ..query.options.dialect };
                let options = Options { dialect, plan_cache: false, estimate: false, ..query.options };
                let marked = Statement { options, ..query.borrowed() };
                if !is_gone && !self.lacks_rows(&marked, &table, snapshot).await? {
                    continue;
                }
                match self.run_translating(&marked, snapshot).await {
                    Err(QueryError::RowsGone(_) | QueryError::Invalid(_) | QueryError::Unsupported(_)) => {}
                    found => return found.map(Some),
                }
            }
        }
        Ok(None)
    }

    /// Whether the query reads a time of `table` that has no raw rows. Where there are some, a refusal stands.
    async fn lacks_rows(
        &self,
        query: &Statement<'_>,
        table: &TableSpec,
        snapshot: &Arc<dyn Snapshot>,
    ) -> Result<bool, QueryError> {
        let output = Output::Rows(Vec::from_iter(table.columns.find(TIME).map(|it| it.value())));
        let top = Some(Top { order: Vec::new(), limit: Some(1) });
        let any_row = Arc::new(Scan { output, top, ..Scan::count(Filter::TRUE) });
        let scans = crate::summary::unless_refused(self.scans_of(query, snapshot).await)?;
        for scan in scans.into_iter().flatten().filter(|it| it.table == table.name) {
            match snapshot.scan(&TableScan { scan: any_row.clone(), stages: Vec::new(), ..scan }).await {
                Err(QueryError::RowsGone(_)) => return Ok(true),
                other => drop(other?),
            }
        }
        Ok(false)
    }
}

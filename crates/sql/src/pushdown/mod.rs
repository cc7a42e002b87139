//! Turns each table access, with as much of the operators above it as can be done exactly, into one scan.
//!
//! What follows a group-by, such as `HAVING` or a second group-by, becomes a later *stage* of that scan. A stage is
//! translated like the first, with the result of the stage before for its table.

mod aggregate;
pub mod buckets;
mod classes;
mod distinct;
mod first_row;
mod joined;
pub mod long_lists;
mod open_times;
mod regroup;
pub mod template;
mod totals;
mod translate;
mod unnest;
mod upgrade;

pub use aggregate::grouping;
pub use distinct::DistinctCount;
pub use open_times::OpenTimesGuard;
pub use translate::Translator;
pub use upgrade::{
    FormatGuard, SummariesGuard, corrects_unusual_values, format_of, has_functions_of_0_4_1, has_functions_of_0_5,
    quantile_precision, zone_rules,
};

use crate::{
    definitions::summary::Kept,
    error::invalid,
    optimizer::{inexact, joins::Sizes},
    pushdown::template::{Condition, Template},
    resolve::catalog::{PlanSource, SourceKind},
};
use baton_types::{
    TIME, TableSpec,
    scan::{self, Filter, Order, Output, Scan, Top},
};
use datafusion::{
    common::{
        Column, DFSchema, TableReference,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Expr, FetchType, LogicalPlan, LogicalPlanBuilder, Projection, SkipType, SortExpr, TableScan, lit,
        utils::{conjunction, split_conjunction_owned},
        when,
    },
};
use std::sync::Arc;

/// Which aggregations that cannot be pushed whole may be split in two steps. See [`regroup`].
#[derive(Clone, Copy)]
pub enum Regrouping<'a> {
    None,
    OverOneTable,
    /// Those over joins too.
    All(&'a Sizes),
}

/// Replaces each table in `plan` with a scan. The returned flag says whether an aggregation was regrouped.
pub fn push_down(plan: LogicalPlan, regrouping: Regrouping) -> Result<(LogicalPlan, bool)> {
    let (mut regrouped, mut scans) = (false, 0);
    let plan = plan.transform_down_with_subqueries(|node| {
        let pushed = match (OperatorChain::of(&node), &node) {
            (Some(chain), _) => Some(chain.finish(node.schema(), scans)?),
            (None, LogicalPlan::Aggregate(aggregate)) => {
                regroup::in_two_steps(aggregate, regrouping, scans)?.inspect(|_| regrouped = true)
            }
            _ => inexact::unpinned(&node)?,
        };
        scans += usize::from(pushed.is_some());
        Ok(pushed.map_or(Transformed::no(node), Transformed::yes))
    })?;
    Ok((plan.data, regrouped))
}

/// Whether the plan becomes one scan.
pub fn is_one_scan(plan: &LogicalPlan) -> bool {
    OperatorChain::of(plan).is_some()
}

/// Whether a filter of `rows` by `condition` becomes a condition on a table's rows in a scan.
pub fn is_checked_by_scan(condition: &Expr, rows: &LogicalPlan) -> bool {
    let _only_holes = OpenTimesGuard::forbidding();
    let chain = OperatorChain::of(rows).filter(|it| it.is_rows() && it.earlier.is_empty());
    chain.and_then(|it| it.condition(&it.inline(condition, rows.schema())?)).is_some()
}

/// A chain of operators over one table, flattened into the clauses of a scan. It is built from the table upwards.
struct OperatorChain {
    /// The table or, in a later stage, the columns of the stage before under the table's name.
    table: Arc<TableSpec>,
    /// The stages before this one, each with its conditions. Only the first stage's conditions may have placeholders.
    earlier: Vec<(Condition, Scan)>,
    conditions: Vec<Condition>,
    /// The conditions that a scan cannot check. If there are any, no later aggregation, sort or limit is pushed down.
    residual: Vec<Expr>,
    /// The arrays that are unnested above the scan, in terms of its columns. See [`unnest`].
    unnested: Vec<Expr>,
    /// The joins above all that, in a chain that is regrouped. See [`joined`].
    joins: Vec<joined::Above>,
    distinct_counts: Vec<DistinctCount>,
    outputs: Outputs,
    grouped: bool,
    top: Option<Top>,
    /// The rows to drop from the start. The limit in `top` includes them.
    skip: usize,
    /// The chain's columns, in terms of the table's or, once grouped, of the scan's.
    columns: Vec<Expr>,
}

/// The columns of a scan, each asked for once.
#[derive(Default)]
struct Outputs {
    values: Vec<scan::Expr>,
    /// Aggregates are numbered after the values, so none may be added before the last value has been.
    aggregates: Vec<scan::Aggregate>,
    /// So many of the first aggregates belong to a [`DistinctCount`], which may put another in their place.
    unshared_aggregates: usize,
}

/// Returns the index of `item` in `list`, appending it first if it is missing.
pub fn place_in<T: PartialEq>(list: &mut Vec<T>, item: T) -> usize {
    list.iter().position(|it| *it == item).unwrap_or_else(|| {
        list.push(item);
        list.len() - 1
    })
}

fn column(name: impl Into<String>) -> Expr {
    Expr::Column(Column::new_unqualified(name))
}

/// A column of the scan's result.
pub fn output(place: usize) -> Expr {
    column(format!("c{place}"))
}

impl Outputs {
    fn value(&mut self, value: scan::Expr) -> Expr {
        output(place_in(&mut self.values, value))
    }

    fn aggregate(&mut self, function: scan::Function, filter: Filter) -> Expr {
        let mut shared = self.aggregates.split_off(self.unshared_aggregates);
        let place = self.unshared_aggregates + place_in(&mut shared, scan::Aggregate { function, filter });
        self.aggregates.append(&mut shared);
        output(self.values.len() + place)
    }

    /// Asks the scan for the columns that `expr` reads, as they are, and refers to those instead.
    fn columns_of(&mut self, expr: Expr, table: Translator) -> Result<Expr> {
        expr.transform_up(|expr| match expr {
            Expr::Column(_) => self.inputs_of(expr, table).map(Transformed::yes),
            other => Ok(Transformed::no(other)),
        })
        .data()
    }

    /// Asks the scan for the inputs of `expr`, and returns `expr` rewritten to read them. Time is read at the coarsest
    /// grain that gives the same result.
    fn inputs_of(&mut self, expr: Expr, table: Translator) -> Result<Expr> {
        expr.transform_down(|expr| {
            let grain = if let Expr::ScalarFunction(call) = &expr { translate::resolution(call) } else { None };
            let replaced = match (grain, &expr) {
                (Some(grain), _) => {
                    let floor = scan::Expr::TimeFloor(grain);
                    let is_floor = table.value(&expr).as_ref() == Some(&floor);
                    let floor = self.value(floor);
                    if is_floor { floor } else { substitute(expr, |_| Ok(floor.clone()))? }
                }
                (None, Expr::Column(column)) if unnest::element_place(column).is_some() => expr,
                (None, Expr::Column(_)) => {
                    self.value(table.value(&expr).ok_or_else(|| invalid("a column is unknown"))?)
                }
                // A summary has the value, but not its inputs.
                (None, _)
                    if Kept::of(&expr).is_some()
                        && let Some(value) = table.value(&expr) =>
                {
                    self.value(value)
                }
                // A file may have this as a column, and the whole JSON value would make a group of nearly every row.
                (None, Expr::ScalarFunction(call))
                    if call.name() == baton_types::json::VALUE_FUNCTION
                        && let Some(value) = table.value(&expr).filter(|value| !value.can_fail()) =>
                {
                    self.value(value)
                }
                // A summary may have the value, but not the column that it is taken from.
                (None, Expr::ScalarFunction(call))
                    if call.name() == baton_types::json::EQUALITY_KEY_FUNCTION
                        && let Some(value) = table.value(&call.args[0]).filter(|value| !value.can_fail()) =>
                {
                    call.func.call(vec![self.value(value)])
                }
                _ => return Ok(Transformed::no(expr)),
            };
            Ok(Transformed::new(replaced, true, datafusion::common::tree_node::TreeNodeRecursion::Jump))
        })
        .data()
    }
}

/// Replaces each column in `expr` with what `with` returns for it, and removes aliases.
pub fn substitute(expr: Expr, with: impl Fn(&Column) -> Result<Expr>) -> Result<Expr> {
    expr.transform_up(|expr| match expr {
        Expr::Column(column) => with(&column).map(Transformed::yes),
        Expr::Alias(alias) => Ok(Transformed::yes(*alias.expr)),
        other => Ok(Transformed::no(other)),
    })
    .data()
}

/// Computes `columns` from `input`, under the names of `schema`.
pub fn project_as(input: LogicalPlan, columns: Vec<Expr>, schema: &DFSchema) -> Result<LogicalPlan> {
    let named = columns
        .into_iter()
        .zip(schema.iter())
        .map(|(it, (table, field))| it.alias_qualified(table.cloned(), field.name()));
    Projection::try_new(named.collect(), Arc::new(input)).map(LogicalPlan::Projection)
}

impl OperatorChain {
    /// Flattens `plan`, or returns `None` if it is not a chain of operators over one table that can be pushed down.
    fn of(plan: &LogicalPlan) -> Option<Self> {
        if inexact::is_pin(plan) {
            return None;
        }
        if let Some((window, rows)) = crate::optimizer::first_rows::chosen_by(plan) {
            return first_row::chain(window, rows);
        }
        let [input] = plan.inputs()[..] else {
            return if let LogicalPlan::TableScan(scan) = plan { Self::table(scan) } else { None };
        };
        let mut chain = Self::of(input)?;
        let inline = |chain: &Self, expr: &Expr| chain.inline(expr, input.schema());
        match plan {
            LogicalPlan::SubqueryAlias(_) => {}
            LogicalPlan::Projection(it) => {
                chain.columns = it.expr.iter().map(|expr| inline(&chain, expr)).collect::<Option<_>>()?;
            }
            LogicalPlan::Filter(it) if chain.top.is_none() => {
                let was_grouped = chain.grouped;
                chain = chain.next_stage_if_grouped();
                for part in split_conjunction_owned(inline(&chain, &it.predicate)?) {
                    match chain.condition(&part) {
                        Some(condition) => chain.conditions.push(condition),
                        None => {
                            chain.conditions.extend(chain.condition_on_array(&part));
                            chain.residual.push(part);
                        }
                    }
                }
                if was_grouped && chain.conditions.is_empty() {
                    return None;
                }
            }
            _ if !chain.residual.is_empty() => return None,
            LogicalPlan::Unnest(it) if chain.is_rows() => chain.unnest(it)?,
            LogicalPlan::Aggregate(it) if chain.top.is_none() && chain.unnested.is_empty() => {
                chain = chain.next_stage_if_grouped();
                aggregate::push(&mut chain, it)?;
            }
            LogicalPlan::Sort(it) if chain.top.is_none() => {
                let orders = |chain: &mut Self| -> Option<Vec<_>> {
                    it.expr.iter().map(|sort| chain.order(sort, input.schema())).collect()
                };
                let order = match orders(&mut chain) {
                    Some(order) => order,
                    // Groups that are ordered by something computed from them need a stage to compute it.
                    None if chain.grouped && it.fetch.is_some() => {
                        chain = chain.next_stage_if_grouped();
                        orders(&mut chain)?
                    }
                    None => return None,
                };
                chain.top = Some(Top { order, limit: it.fetch.map(|rows| rows as u64) });
            }
            LogicalPlan::Limit(it) => {
                let (SkipType::Literal(skip), FetchType::Literal(fetch)) =
                    (it.get_skip_type().ok()?, it.get_fetch_type().ok()?)
                else {
                    return None;
                };
                chain.skip = chain.skip.checked_add(skip)?;
                let top = chain.top.get_or_insert(Top { order: Vec::new(), limit: None });
                top.limit = top.limit.into_iter().chain(fetch.map(|rows| rows.saturating_add(chain.skip) as u64)).min();
            }
            _ => return None,
        }
        Some(chain)
    }

    /// The chain that only reads a table.
    fn table(scan: &TableScan) -> Option<Self> {
        let source = PlanSource::of(scan)?;
        let SourceKind::Table(table) = &source.origin else { return None };
        Some(Self {
            table: table.clone(),
            earlier: Vec::new(),
            conditions: Vec::new(),
            residual: Vec::new(),
            unnested: Vec::new(),
            joins: Vec::new(),
            distinct_counts: Vec::new(),
            outputs: Outputs::default(),
            grouped: false,
            top: None,
            skip: 0,
            columns: scan.projected_schema.fields().iter().map(|field| column(field.name())).collect(),
        })
    }

    /// Whether the current stage still yields plain rows: it has no grouping, sort or limit.
    fn is_rows(&self) -> bool {
        !self.grouped && self.top.is_none()
    }

    /// If the current stage is grouped, ends it and begins a stage whose rows are its groups. The stage must have no
    /// sort or limit.
    fn next_stage_if_grouped(mut self) -> Self {
        if self.grouped {
            let stage = self.end_stage();
            self.table =
                Arc::new(TableSpec { columns: stage.1.result_columns().into(), ..TableSpec::clone(&self.table) });
            self.earlier.push(stage);
        }
        self
    }

    /// Takes the current stage out of the chain, as its condition and a scan that has no filter yet.
    fn end_stage(&mut self) -> (Condition, Scan) {
        let Outputs { values, aggregates, .. } = std::mem::take(&mut self.outputs);
        let grouped = std::mem::take(&mut self.grouped);
        let output = if grouped { Output::Groups { keys: values, aggregates } } else { Output::Rows(values) };
        let top = self.top.take().filter(|top| top.limit.is_some() || !top.order.is_empty());
        let scan = Scan { top, ..Scan::new(Filter::TRUE, output) };
        (Condition::All(std::mem::take(&mut self.conditions)), scan)
    }

    /// Translates an SQL condition on this stage's rows, if a scan can check it.
    fn condition(&self, expr: &Expr) -> Option<Condition> {
        let table = Translator(&self.table);
        if self.earlier.is_empty() { table.condition(expr, true) } else { table.filter(expr).map(Condition::Fixed) }
    }

    /// Rewrites an expression over the chain's columns, which `schema` names, in terms of what those columns are
    /// computed from. Returns `None` if it has a subquery other than an uncorrelated scalar one.
    fn inline(&self, expr: &Expr, schema: &DFSchema) -> Option<Expr> {
        let is_correlated = |expr: &Expr| match expr {
            Expr::ScalarSubquery(subquery) => Ok(!subquery.outer_ref_columns.is_empty()),
            other => Ok(matches!(other, Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_))),
        };
        if expr.exists(is_correlated).ok()? {
            return None;
        }
        substitute(expr.clone(), |column| Ok(self.columns[schema.index_of_column(column)?].clone())).ok()
    }

    fn order(&mut self, sort: &SortExpr, schema: &DFSchema) -> Option<Order> {
        let expr = self.inline(&sort.expr, schema)?;
        let column = if self.grouped {
            (0..self.outputs.values.len() + self.outputs.aggregates.len()).find(|place| output(*place) == expr)?
        } else {
            place_in(&mut self.outputs.values, Translator(&self.table).value(&expr)?)
        };
        Some(Order { column, descending: !sort.asc, nulls_first: sort.nulls_first })
    }

    /// Builds the plan that replaces the chain: its scan, and a projection to the columns of `schema`.
    fn finish(mut self, schema: &DFSchema, number: usize) -> Result<LogicalPlan> {
        let mut columns = std::mem::take(&mut self.columns);
        if !self.grouped {
            columns = columns.into_iter().map(|it| self.row_output(it)).collect::<Result<_>>()?;
            self.read_residual()?;
            if self.outputs.values.is_empty() {
                let columns = &self.table.columns;
                let any = columns.find(TIME).or(columns.queryable().next()).map_or(TIME, |it| &it.name);
                self.inputs_of(if self.earlier.is_empty() { column(any) } else { output(0) })?;
            }
        }
        project_as(self.scan(number)?, columns, schema)
    }

    /// Has the scan compute an output column. If a residual condition, an offset or a limit will drop rows, the scan
    /// returns the column's inputs instead, so that it is computed only for the rows that are kept.
    fn row_output(&mut self, expr: Expr) -> Result<Expr> {
        let keeps_all =
            self.residual.is_empty() && self.skip == 0 && self.top.as_ref().is_none_or(|it| it.limit.is_none());
        match Translator(&self.table).value(&expr) {
            Some(value) if keeps_all && expr.any_column_refs() || self.outputs.values.contains(&value) => {
                Ok(self.outputs.value(value))
            }
            _ => self.inputs_of(expr),
        }
    }

    fn inputs_of(&mut self, expr: Expr) -> Result<Expr> {
        if self.joins.is_empty() { self.outputs.inputs_of(expr, Translator(&self.table)) } else { self.parts_of(expr) }
    }

    /// How many of the chain's rows one of the scan's groups stands for.
    fn rows_in_group(&mut self) -> Result<Expr> {
        let rows = self.outputs.aggregate(scan::Function::Rows, Filter::TRUE);
        if self.may_be_absent() { when(rows.clone().is_null(), lit(1_i64)).otherwise(rows) } else { Ok(rows) }
    }

    /// Makes the residual conditions and the joins refer to the scan's columns.
    fn read_residual(&mut self) -> Result<()> {
        self.residual =
            std::mem::take(&mut self.residual).into_iter().map(|it| self.inputs_of(it)).collect::<Result<_>>()?;
        self.read_joins()
    }

    /// Builds the scan and the operators that stay above it: `UNNEST`, the residual conditions, and the offset and
    /// limit. No other scan of the plan may have the same `number`.
    fn scan(mut self, number: usize) -> Result<LogicalPlan> {
        // Each of the scan's rows gives at least one when it is unnested, so its limit is enough, but must be applied again.
        let limit = self.top.as_ref().and_then(|top| top.limit).filter(|_| !self.unnested.is_empty());
        let fetch = limit.map(|rows| (rows as usize).saturating_sub(self.skip));
        let last = self.end_stage();
        let schema = last.1.schema().into();
        let mut stages = self.earlier.into_iter().chain([last]);
        let (condition, first) = stages.next().expect("there is at least the last");
        let later = |(condition, scan): (Condition, Scan)| Ok(Arc::new(Scan { filter: condition.bind(&[])?, ..scan }));
        let later = stages.map(later).collect::<Result<_>>()?;
        let mut template = Template::new(self.table.name.clone(), condition, first, later);
        template.is_below_joins = !self.joins.is_empty();
        template.distinct_counts = self.distinct_counts;
        let origin = SourceKind::Scan(Box::new(template));
        // DataFusion compares scans by their names and columns alone, and computes subqueries that are equal only once.
        let table = self.table.name.as_str();
        let name = if number == 0 {
            TableReference::bare(table)
        } else {
            TableReference::partial(format!("#{number}"), table)
        };
        let mut plan = LogicalPlanBuilder::scan(name, Arc::new(PlanSource { origin, schema }), None)?;
        plan = unnest::above(plan, self.unnested)?;
        if let Some(residual) = conjunction(self.residual) {
            plan = plan.filter(residual)?;
        }
        if self.skip > 0 || fetch.is_some() {
            plan = plan.limit(self.skip, fetch)?;
        }
        joined::above(plan.build()?, self.joins)
    }
}

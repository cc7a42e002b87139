//! What Druid takes after `FROM` and DataFusion does not: `PIVOT`, `UNPIVOT` and `TABLE(APPEND(...))`.

use crate::{
    error::{invalid, unsupported},
    optimizer::order,
    parse::bounds,
};
use datafusion::{
    common::{
        Column, TableReference,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        Expr, LogicalPlan, LogicalPlanBuilder, case, lit,
        planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning},
        utils::{conjunction, find_aggregate_exprs},
    },
    sql::sqlparser::ast::{
        self, ExprWithAlias, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, NullInclusion, PivotValueSource,
        TableFactor,
    },
};
use std::collections::HashSet;

/// The most columns that a `PIVOT` makes. Each is an aggregate with a filter of its own.
const MAX_PIVOTED_COLUMNS: usize = 1_024;

type Context<'a> = &'a mut dyn RelationPlannerContext;

#[derive(Debug)]
pub struct DruidRelations;

impl RelationPlanner for DruidRelations {
    fn plan_relation(&self, relation: TableFactor, context: Context) -> Result<RelationPlanning> {
        let (plan, alias) = match relation {
            TableFactor::Pivot {
                table,
                aggregate_functions,
                value_column,
                value_source: PivotValueSource::List(values),
                default_on_null: None,
                alias,
            } => (pivot(context.plan(*table)?, aggregate_functions, value_column, values, context)?, alias),
            TableFactor::Unpivot {
                table,
                value: ast::Expr::Identifier(value),
                name,
                columns,
                null_inclusion,
                alias,
            } => {
                let keeps_nulls = null_inclusion == Some(NullInclusion::IncludeNulls);
                (unpivot(context.plan(*table)?, [name, value], columns, keeps_nulls, context)?, alias)
            }
            TableFactor::Pivot { .. } | TableFactor::Unpivot { .. } => {
                return Err(unsupported("PIVOT takes a list of values, and UNPIVOT makes one column of values"));
            }
            TableFactor::TableFunction { expr, alias } => (append(&expr, context)?, alias),
            other => return Ok(RelationPlanning::Original(Box::new(other))),
        };
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, alias))))
    }
}

/// The columns of `input` that none of `used` reads.
fn other_columns<'a>(input: &LogicalPlan, used: impl IntoIterator<Item = &'a Expr>) -> Vec<Expr> {
    let used: HashSet<_> = used.into_iter().flat_map(Expr::column_refs).collect();
    input.schema().columns().into_iter().filter(|column| !used.contains(column)).map(Expr::Column).collect()
}

/// Plans a `PIVOT`. The plan groups by the columns that the clause does not mention, and computes a filtered copy of
/// each aggregate for each of `values`.
fn pivot(
    input: LogicalPlan,
    aggregates: Vec<ExprWithAlias>,
    keys: Vec<ast::Expr>,
    values: Vec<ExprWithAlias>,
    context: Context,
) -> Result<LogicalPlan> {
    bounds::check(aggregates.len() * values.len() <= MAX_PIVOTED_COLUMNS, "makes too many columns with PIVOT")?;
    let mut plan = |expr: ast::Expr| context.sql_to_expr(expr, input.schema());
    let keys = keys.into_iter().map(&mut plan).collect::<Result<Vec<_>>>()?;
    let aggregates = aggregates.into_iter().map(|it| Ok((plan(it.expr)?, it.alias))).collect::<Result<Vec<_>>>()?;
    let groups = other_columns(&input, keys.iter().chain(aggregates.iter().map(|(aggregate, _)| aggregate)));
    let mut cells = Vec::new();
    for ExprWithAlias { expr, alias } in values {
        let parts = if let ast::Expr::Tuple(parts) = expr { parts } else { vec![expr] };
        if parts.len() != keys.len() {
            return Err(invalid("each value of a PIVOT needs a part for each column after FOR"));
        }
        let spelled = || parts.iter().map(ToString::to_string).collect::<Vec<_>>().join("_");
        let label = alias.map_or_else(spelled, |alias| alias.value);
        let tests = keys.iter().zip(parts).map(|(key, part)| Ok(key.clone().eq(plan(part)?)));
        let test = conjunction(tests.collect::<Result<Vec<_>>>()?).unwrap_or(lit(true));
        for (aggregate, alias) in &aggregates {
            let name = alias.as_ref().map_or(label.clone(), |alias| format!("{label}_{}", alias.value));
            cells.push(filtered(aggregate.clone(), &test)?.alias(name));
        }
    }
    let calls = find_aggregate_exprs(&cells);
    let to_column = |term: Expr| {
        Ok(match term {
            Expr::AggregateFunction(_) => Transformed::yes(Column::from_name(term.schema_name().to_string()).into()),
            other => Transformed::no(other),
        })
    };
    let cells = cells.into_iter().map(|cell| cell.transform_down(to_column).data()).collect::<Result<Vec<_>>>()?;
    LogicalPlanBuilder::from(input).aggregate(groups.clone(), calls)?.project(groups.into_iter().chain(cells))?.build()
}

/// Adds the predicate `test` to the filter of every aggregate in `expr`.
fn filtered(expr: Expr, test: &Expr) -> Result<Expr> {
    let add_test = |mut term: Expr| {
        let Expr::AggregateFunction(call) = &mut term else { return Ok(Transformed::no(term)) };
        let own = call.params.filter.take().map(|filter| *filter);
        call.params.filter = conjunction(own.into_iter().chain([test.clone()])).map(Box::new);
        Ok(Transformed::new(term, true, TreeNodeRecursion::Jump))
    };
    expr.transform_down(add_test).data()
}

/// Plans an `UNPIVOT`. Each input row is joined with one label for each of `columns`, so the input is read only once.
fn unpivot(
    input: LogicalPlan,
    [label_name, value_name]: [Ident; 2],
    columns: Vec<ExprWithAlias>,
    keeps_nulls: bool,
    context: Context,
) -> Result<LogicalPlan> {
    let column = |name: &str| Expr::Column(Column::from_name(name));
    let (place_column, label_column) = ("#place", "#label");
    let (mut labels, mut sources, mut value) = (Vec::new(), Vec::new(), case(column(place_column)));
    for (place, ExprWithAlias { expr, alias }) in (0_i64..).zip(columns) {
        let source = context.sql_to_expr(expr, input.schema())?;
        labels.push(vec![lit(place), lit(alias.map_or_else(|| source.qualified_name().1, |alias| alias.value))]);
        value = value.when(lit(place), source.clone());
        sources.push(source);
    }
    let labels = LogicalPlanBuilder::values(labels)?
        .project([column("column1").alias(place_column), column("column2").alias(label_column)])?;
    let mut outputs = other_columns(&input, &sources);
    outputs.extend([column(label_column).alias(label_name.value), value.end()?.alias(&value_name.value)]);
    let (input, position) = order::remember(input, "#position")?;
    let mut rows = LogicalPlanBuilder::from(input).cross_join(labels.build()?)?;
    if let Some(position) = position {
        rows = rows.sort([position, column(place_column).sort(true, true)])?;
    }
    let rows = rows.project(outputs)?;
    if keeps_nulls { rows.build() } else { rows.filter(column(&value_name.value).is_not_null())?.build() }
}

/// The rows of all the tables that a call of `APPEND` names. Columns are matched by name, and are null where a table lacks them.
fn append(call: &ast::Expr, context: Context) -> Result<LogicalPlan> {
    let wrong = || unsupported("the only table function is APPEND, as in TABLE(APPEND('a', 'b'))");
    let ast::Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. }) = call else {
        return Err(wrong());
    };
    if !name.to_string().eq_ignore_ascii_case("append") {
        return Err(wrong());
    }
    bounds::check(list.args.len() <= bounds::MAX_TABLES, "has too many joins and subqueries")?;
    let scan = |argument: &FunctionArg| {
        let FunctionArg::Unnamed(FunctionArgExpr::Expr(ast::Expr::Value(name))) = argument else { return Err(wrong()) };
        let table = TableReference::bare(name.clone().into_string().ok_or_else(wrong)?);
        LogicalPlanBuilder::scan(table.clone(), context.context_provider().get_table_source(table)?, None)
    };
    let mut scans = list.args.iter().map(scan);
    let first = scans.next().ok_or_else(wrong)??;
    scans.try_fold(first, |all, next| all.union_by_name(next?.build()?))?.build()
}

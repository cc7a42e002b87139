//! The rules that rewrite a plan, and those that choose its operators. Both are listed by hand, so a rule that a new
//! release of DataFusion brings does not run until somebody has checked it.
//!
//! DataFusion infers much about a plan, and drops work that seems needless: which columns determine others, how rows
//! are sorted, which columns are constant, and their extremes. Each of these has been wrong, and the scans do the heavy
//! work anyway. So we hide the first from the rules here, and the others from the operators in [`physical`].

pub mod decorrelate;
mod detach;
pub mod exact;
pub mod first_rows;
pub mod guards;
pub mod inexact;
pub mod joins;
pub mod needed;
pub mod order;
mod per_row;
pub mod physical;
pub mod pitfalls;
pub mod round_once;
pub mod series_joins;
pub mod subqueries;
pub mod subqueries_first;
pub mod ties;

pub use order::shows_order;

use crate::{
    functions::{self, NAMED},
    plan::Attempt,
};
use datafusion::{
    arrow::datatypes::DataType,
    common::{
        DFSchema, DFSchemaRef, FunctionalDependencies, NullEquality,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Aggregate, Case, Distinct, Expr, ExprSchemable, Filter, LogicalPlan, Operator, Projection, lit,
        utils::{conjunction, merge_schema, split_binary_owned, split_conjunction},
    },
    optimizer::{
        ApplyOrder, Optimizer, OptimizerConfig, OptimizerRule, eliminate_cross_join::EliminateCrossJoin,
        eliminate_duplicated_expr::EliminateDuplicatedExpr, eliminate_filter::EliminateFilter,
        eliminate_limit::EliminateLimit, eliminate_outer_join::EliminateOuterJoin,
        extract_equijoin_predicate::ExtractEquijoinPredicate, optimize_projections::OptimizeProjections,
        optimize_unions::OptimizeUnions, push_down_filter::PushDownFilter, push_down_limit::PushDownLimit,
        simplify_expressions::SimplifyExpressions,
    },
};
use std::{mem, sync::Arc};

/// The label of a cast that [`mark_casts`] has wrapped.
const MAY_FAIL: &str = "may fail";

/// Rewrites logical plans.
pub struct LogicalOptimizer {
    /// For [`Attempt::Shortcuts`].
    first: Optimizer,
    later: Optimizer,
}

impl LogicalOptimizer {
    pub fn new() -> Self {
        Self { first: Self::rules(push_down_filter), later: Self::rules(push_down_guarded_filter) }
    }

    /// DataFusion's other rules can be wrong, gain nothing here or, like the one that splits `COUNT(DISTINCT)` in two,
    /// hide what could be pushed down.
    // The rules that are left out, and the functional dependencies that we hide, could save work above the scans. That
    // gain was not measured. Add a rule only once it has been checked to give right answers and to hide nothing from
    // pushdown. See journal/pushdown.md and journal/bugs/plan_grouped_cte_joined_and_grouped.md.
    fn rules(push_down_filter: Rewrite) -> Optimizer {
        let rule = |name, order, rewrite| Arc::new(Rule { name, order, rewrite });
        Optimizer::with_rules(vec![
            Arc::new(OptimizeUnions::new()),
            rule("fold_cases", Some(ApplyOrder::BottomUp), fold_cases as Rewrite),
            Arc::new(SimplifyExpressions::new()),
            rule("extract_join_keys", Some(ApplyOrder::BottomUp), extract_join_keys),
            rule("drop_repeated_keys", None, drop_repeated_keys),
            Arc::new(EliminateFilter::new()),
            Arc::new(EliminateCrossJoin::new()),
            Arc::new(EliminateLimit::new()),
            Arc::new(EliminateOuterJoin::new()),
            Arc::new(PushDownLimit::new()),
            rule("push_down_filter", Some(ApplyOrder::TopDown), push_down_filter),
            rule("drop_unused_columns", None, drop_unused_columns),
        ])
    }

    pub fn optimize(&self, plan: LogicalPlan, attempt: Attempt, config: &dyn OptimizerConfig) -> Result<LogicalPlan> {
        inexact::while_pinned(plan, attempt != Attempt::PerOuterRow, |plan| self.apply_rules(plan, attempt, config))
    }

    fn apply_rules(&self, plan: LogicalPlan, attempt: Attempt, config: &dyn OptimizerConfig) -> Result<LogicalPlan> {
        // DataFusion's optimizer begins by refusing the subqueries that its own rules could not turn into joins.
        let plan = order::drop_unseen_sorts(plan, true)?.data.transform_up_with_subqueries(distinct_as_groups)?.data;
        let plan = decorrelate::subqueries_as_joins(plan, attempt == Attempt::PerOuterRow, config)?;
        let rules = if attempt == Attempt::Shortcuts { &self.first } else { &self.later };
        let plan = rules.optimize(plan, config, |_, _| {})?;
        // No condition moves any more, so `IS NOT DISTINCT FROM` can become the key of a join that has no other.
        let null_safe_keys = |node| match &node {
            LogicalPlan::Join(join) if join.on.is_empty() => ExtractEquijoinPredicate::new().rewrite(node, config),
            _ => Ok(Transformed::no(node)),
        };
        plan.transform_up_with_subqueries(null_safe_keys).data()
    }
}

type Rewrite = fn(LogicalPlan, &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>>;

fn fold_cases(plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    crate::optimizer::exact::fold_cases_of_constants(plan)
}

/// A function as one of the optimizer's rules.
#[derive(Debug)]
struct Rule {
    name: &'static str,
    /// The order in which the function is given the plan's nodes. Without one it is given the whole plan.
    order: Option<ApplyOrder>,
    rewrite: Rewrite,
}

impl OptimizerRule for Rule {
    fn name(&self) -> &str {
        self.name
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.order
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        (self.rewrite)(plan, config)
    }
}

/// Removes DataFusion's claims that some columns determine others. After a join it makes claims that are false, and
/// then leaves keys out of a sort or a group-by, or adds keys to one. It makes them anew whenever it rebuilds a node.
pub fn forget_dependencies(plan: LogicalPlan) -> Result<LogicalPlan> {
    let forget = |mut node: LogicalPlan| {
        let schema: &mut DFSchemaRef = match &mut node {
            LogicalPlan::Aggregate(it) => &mut it.schema,
            LogicalPlan::Join(it) => &mut it.schema,
            LogicalPlan::Projection(it) => &mut it.schema,
            LogicalPlan::SubqueryAlias(it) => &mut it.schema,
            LogicalPlan::Union(it) => &mut it.schema,
            LogicalPlan::Unnest(it) => &mut it.schema,
            LogicalPlan::Window(it) => &mut it.schema,
            LogicalPlan::EmptyRelation(it) => &mut it.schema,
            _ => return Ok(Transformed::no(node)),
        };
        if schema.functional_dependencies().is_empty() {
            return Ok(Transformed::no(node));
        }
        *schema = Arc::new((**schema).clone().with_functional_dependencies(FunctionalDependencies::empty())?);
        Ok(Transformed::yes(node))
    };
    plan.transform_up_with_subqueries(forget).data()
}

fn drop_repeated_keys(plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    forget_dependencies(plan)?
        .transform_down_with_subqueries(|node| EliminateDuplicatedExpr::new().rewrite(node, config))
}

fn drop_unused_columns(plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    OptimizeProjections::new().rewrite(forget_dependencies(plan)?, config)
}

/// Puts the columns that only an `ORDER BY` needs in the order of their names. DataFusion adds them to the selected ones in
/// the order of a hash set, but a server that plans the statement again must arrive at its broker's plan.
pub fn order_sort_columns(plan: LogicalPlan) -> Result<LogicalPlan> {
    fn order(plan: LogicalPlan, selected: usize) -> Result<Transformed<LogicalPlan>> {
        match plan {
            LogicalPlan::Sort(_) | LogicalPlan::Distinct(Distinct::All(_)) => {
                plan.map_children(|input| order(input, selected))
            }
            LogicalPlan::Projection(mut it) if !it.expr.iter().skip(selected).is_sorted_by_key(Expr::try_as_col) => {
                it.expr[selected..].sort_by(|a, b| a.try_as_col().cmp(&b.try_as_col()));
                Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(it.expr, it.input)?)))
            }
            _ => Ok(Transformed::no(plan)),
        }
    }
    let below_selection = |node: LogicalPlan| match &node {
        LogicalPlan::Projection(it) if matches!(*it.input, LogicalPlan::Sort(_)) => {
            let selected = it.expr.len();
            node.map_children(|sort| order(sort, selected))
        }
        _ => Ok(Transformed::no(node)),
    };
    plan.transform_up_with_subqueries(below_selection).data()
}

fn distinct_as_groups(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Distinct(Distinct::All(input)) = plan else { return Ok(Transformed::no(plan)) };
    let keys = columns(&input);
    Ok(Transformed::yes(LogicalPlan::Aggregate(Aggregate::try_new(input, keys, Vec::new())?)))
}

fn columns(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().columns().into_iter().map(Expr::Column).collect()
}

/// Makes keys of a join's `=`. Null equals null in all keys of a join or in none, so a join must not get one kind of
/// key while it may still get the other.
fn extract_join_keys(plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let is_null_safe =
        |plan: &LogicalPlan| matches!(plan, LogicalPlan::Join(it) if it.null_equality == NullEquality::NullEqualsNull);
    if !matches!(plan, LogicalPlan::Join(_)) || is_null_safe(&plan) {
        return Ok(Transformed::no(plan));
    }
    let extracted = ExtractEquijoinPredicate::new().rewrite(plan.clone(), config)?;
    Ok(if is_null_safe(&extracted.data) { Transformed::no(plan) } else { extracted })
}

/// DataFusion's filter pushdown, except that a condition is never moved below a grand total or grouping sets. A total
/// has its row even over no input, so a condition that names no column, such as one on a constant label, would make it
/// a total of nothing where it should remove the row.
fn push_down_filter(plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    if let Some(stopped) = inexact::stop_at_fence(&plan)? {
        return Ok(stopped);
    }
    let mut below = &plan;
    while let LogicalPlan::Filter(filter) = below {
        below = &filter.input;
    }
    match below {
        LogicalPlan::Aggregate(it) if matches!(it.group_expr[..], [] | [Expr::GroupingSet(_)]) => {
            Ok(Transformed::no(plan))
        }
        _ if matches!(plan, LogicalPlan::Filter(_)) => {
            let marked = mark_casts(plan)?;
            let pushed = PushDownFilter::new().rewrite(marked.data, config)?;
            if marked.transformed { pushed.map_data(unmark_casts) } else { Ok(pushed) }
        }
        _ => PushDownFilter::new().rewrite(plan, config),
    }
}

fn push_down_guarded_filter(plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    if let Some(stopped) = inexact::stop_at_fence(&plan)? {
        return Ok(stopped);
    }
    guards::stop_above_subquery(&plan, config)?.map_or_else(|| push_down_filter(plan, config), Ok)
}

/// The conditions of a chain of filters, from the innermost on, and the rows below it.
fn chained_conditions(mut plan: &LogicalPlan) -> (Vec<&Expr>, &LogicalPlan) {
    let mut conditions = Vec::new();
    while let LogicalPlan::Filter(filter) = plan {
        conditions.splice(..0, split_conjunction(&filter.predicate));
        plan = &filter.input;
    }
    (conditions, plan)
}

fn filtered(rows: LogicalPlan, conditions: impl IntoIterator<Item = Expr>) -> Result<LogicalPlan> {
    let Some(condition) = conjunction(conditions) else { return Ok(rows) };
    Filter::try_new(condition, rows.into()).map(LogicalPlan::Filter)
}

/// DataFusion moves the conditions that call no function to the front, where a cast could fail on the rows that
/// an earlier condition was to remove. So such casts in a chain of filters are wrapped in a call while it looks at them.
fn mark_casts(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Filter(filter) = &plan else { return Ok(Transformed::no(plan)) };
    let schema = filter.input.schema().clone();
    let mark = |term: Expr| match is_fallible_cast(&term, &schema) {
        true => Ok(Transformed::yes(functions::library_call(NAMED, vec![term, lit(MAY_FAIL)]))),
        false => Ok(Transformed::no(term)),
    };
    plan.map_expressions(|expr| expr.transform_up(mark))?.transform_data(|plan| plan.map_children(mark_casts))
}

fn unmark_casts(plan: LogicalPlan) -> Result<LogicalPlan> {
    let unmark = |term: Expr| match term {
        Expr::ScalarFunction(mut call) if call.name() == NAMED && call.args[1] == lit(MAY_FAIL) => {
            Ok(Transformed::yes(call.args.swap_remove(0)))
        }
        other => Ok(Transformed::no(other)),
    };
    plan.transform_down(|node| node.map_expressions(|expr| expr.transform_up(unmark))).data()
}

/// Whether `term` casts a string, which may spell no value of the type, or a wider number to a long.
fn is_fallible_cast(term: &Expr, schema: &DFSchema) -> bool {
    let Expr::Cast(cast) = term else { return false };
    cast.expr.get_type(schema).is_ok_and(|from| {
        from == DataType::Utf8 || (from.is_floating() || from.is_decimal()) && cast.field.data_type().is_integer()
    })
}

/// Makes the conditions of a finished plan make a cast that may fail only in the rows that those before it leave open, as
/// a scan does. DataFusion computes both sides of `AND` and `OR` for whole batches.
pub fn guard_casts(plan: LogicalPlan) -> Result<LogicalPlan> {
    let guard = |mut node: LogicalPlan| {
        let schema = merge_schema(&node.inputs());
        let Some(condition) = condition_of(&mut node) else { return Ok(Transformed::no(node)) };
        *condition = guarded(mem::take(condition), &schema)?;
        Ok(Transformed::yes(node))
    };
    plan.transform_up_with_subqueries(guard).data()
}

fn condition_of(node: &mut LogicalPlan) -> Option<&mut Expr> {
    match node {
        LogicalPlan::Filter(it) => Some(&mut it.predicate),
        LogicalPlan::Join(it) => it.filter.as_mut(),
        _ => None,
    }
}

/// A condition that is true for the same rows.
fn guarded(condition: Expr, schema: &DFSchema) -> Result<Expr> {
    let casts = |part: &Expr| part.exists(|term| Ok(is_fallible_cast(term, schema)));
    let op = match &condition {
        Expr::BinaryExpr(it) if it.op.is_logic_operator() && casts(&condition)? => it.op,
        _ => return Ok(condition),
    };
    let parts = split_binary_owned(condition, op).into_iter().map(|part| guarded(part, schema));
    let mut parts = parts.collect::<Result<Vec<_>>>()?;
    let (last, is_and) = (parts.pop().unwrap_or_default(), op == Operator::And);
    let decides = |part: Expr| (Box::new(if is_and { part.is_not_true() } else { part }), Box::new(lit(!is_and)));
    Ok(Expr::Case(Case::new(None, parts.into_iter().map(decides).collect(), Some(last.into()))))
}

//! Finds out whether a query can be estimated. If so, an [`Estimable`] with all that the estimate needs is kept with
//! its plan.
//!
//! A query can be estimated if it is one group-by that a scan can compute, with nothing above it but arithmetic, `ORDER
//! BY` and `LIMIT`.

use super::{
    compile,
    formula::{Formula, Translator},
    marks::{self, Mark},
};
use crate::{
    functions::canonical,
    plan::cost::Cost,
    pushdown::{self, output, substitute},
    typing::nested::equality::text_of_row,
};
use baton_types::{
    sample::{Ladder, Need},
    scan::{self, Aggregate, Filter, Function, Output, Scan},
};
use datafusion::{
    arrow::{
        compute::SortOptions,
        datatypes::{Field, Schema, SchemaRef},
    },
    common::{
        DFSchema,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::DataFusionError,
    logical_expr::{
        EmptyRelation, Expr, ExprSchemable, FetchType, LogicalPlan, LogicalPlanBuilder, SkipType, SortExpr,
    },
    physical_expr::PhysicalExpr,
};
use std::{collections::BTreeSet, sync::Arc};

/// Why a query, or one of its aggregates, cannot be estimated.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Obstacle {
    #[error("MIN and MAX cannot be estimated")]
    Extreme,
    #[error("STDDEV, variances, covariances, CORR, EARLIEST and LATEST cannot be estimated")]
    AlwaysExact,
    #[error("COUNT(DISTINCT) is always exact; APPROX_COUNT_DISTINCT of a column can be estimated")]
    ExactDistinct,
    #[error("APPROX_COUNT_DISTINCT can be estimated only for a long or string column")]
    DistinctOfExpression,
    #[error("an aggregate outside ESTIMATE(...) must be exact")]
    Unmarked,
    #[error("nothing bounds the values of a summed expression")]
    UnknownRange,
    #[error("HAVING, or any condition on aggregates, cannot be applied to estimates")]
    Having,
    #[error("joins, windows, subqueries and set operations cannot be applied to estimates")]
    Operator,
    #[error(
        "only a single GROUP BY without grouping sets, of counts, sums, averages and approximate aggregates, can be estimated"
    )]
    Grouping,
    #[error("no bounds can be given for an expression of estimates; keep to arithmetic, rounding and CASE")]
    Expression,
    #[error("ESTIMATE_LOW and ESTIMATE_HIGH cannot be ordered by, or used inside each other")]
    MisplacedEnd,
    #[error("a row filter applies, and a sample's level and bounds would tell of the rows that it hides")]
    RowFilter,
    #[error("a query that names __draw cannot be estimated, since a sample is chosen by that column")]
    Draws,
}

impl From<DataFusionError> for Obstacle {
    fn from(_: DataFusionError) -> Self {
        Self::Expression
    }
}

/// A query that can be estimated. Its *groups* have a column for each key and each aggregate, and then for each of `ends`.
pub struct Estimable {
    pub keys: Vec<scan::Expr>,
    /// Each with the kind of sample that estimates it, or the reason why it must be exact.
    pub aggregates: Vec<(Aggregate, Result<Need, Obstacle>)>,
    /// The indexes of the aggregates that only give the text of a JSON key. Any row of a group has a text for it, so every scan
    /// computes them, from whichever rows it reads.
    pub key_texts: Vec<usize>,
    pub groups: SchemaRef,
    /// The calls of `ESTIMATE_LOW` and `ESTIMATE_HIGH`.
    pub ends: Vec<(Mark, Computed)>,
    pub order: Vec<SortKey>,
    /// The rows to drop from the start. `limit` includes them.
    pub skip: usize,
    pub limit: Option<usize>,
    pub outputs: Vec<Computed>,
    /// The cost of everything that is computed from the groups.
    pub cost: Cost,
}

/// An expression over the groups.
pub struct Computed {
    pub value: Arc<dyn PhysicalExpr>,
    /// Set if it reads an aggregate that may be estimated.
    pub formula: Option<Formula>,
}

pub struct SortKey {
    pub by: Computed,
    pub options: SortOptions,
    /// Set if it is just a column of the groups.
    pub column: Option<usize>,
}

/// The operators from a group-by upwards, flattened. Expressions are in terms of the groups' columns.
struct Chain {
    keys: Vec<scan::Expr>,
    aggregates: Vec<Aggregate>,
    key_texts: Vec<usize>,
    columns: Vec<Expr>,
    order: Vec<SortExpr>,
    skip: usize,
    limit: Option<usize>,
}

impl Chain {
    fn of(plan: &LogicalPlan) -> Result<Self, Obstacle> {
        if let LogicalPlan::Aggregate(aggregate) = plan {
            let (keys, aggregates) = pushdown::grouping(aggregate).ok_or(Obstacle::Grouping)?;
            let columns = (0..keys.len() + aggregates.len()).map(output).collect();
            let gives_text = |place: &usize| text_of_row(&aggregate.aggr_expr[*place]).is_some();
            let key_texts = (0..aggregates.len()).filter(gives_text).collect();
            return Ok(Self { keys, aggregates, key_texts, columns, order: Vec::new(), skip: 0, limit: None });
        }
        let [input] = plan.inputs()[..] else { return Err(Obstacle::Operator) };
        let mut chain = Self::of(input)?;
        let inline = |columns: &[Expr], expr: &Expr| {
            substitute(expr.clone(), |column| Ok(columns[input.schema().index_of_column(column)?].clone()))
        };
        match plan {
            LogicalPlan::SubqueryAlias(_) => {}
            LogicalPlan::Projection(it) => {
                chain.columns = it.expr.iter().map(|expr| inline(&chain.columns, expr)).collect::<Result<_, _>>()?;
            }
            LogicalPlan::Sort(it) if chain.limit.is_none() && chain.skip == 0 => {
                let sort = |sort: &SortExpr| inline(&chain.columns, &sort.expr).map(|expr| sort.with_expr(expr));
                (chain.order, chain.limit) = (it.expr.iter().map(sort).collect::<Result<_, _>>()?, it.fetch);
            }
            LogicalPlan::Limit(it) => {
                let (SkipType::Literal(skip), FetchType::Literal(fetch)) = (it.get_skip_type()?, it.get_fetch_type()?)
                else {
                    return Err(Obstacle::Operator);
                };
                chain.skip = chain.skip.saturating_add(skip);
                chain.limit = chain.limit.into_iter().chain(fetch.map(|rows| rows.saturating_add(chain.skip))).min();
            }
            LogicalPlan::Filter(_) => return Err(Obstacle::Having),
            _ => return Err(Obstacle::Operator),
        }
        Ok(chain)
    }

    /// The columns of the groups that the result shows outside any mark.
    fn unmarked_columns(&self) -> Result<BTreeSet<usize>, Obstacle> {
        let mut found = BTreeSet::new();
        for column in &self.columns {
            column.apply(|term| {
                found.extend(position(term));
                Ok(if marks::of(term).is_some() { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
            })?;
        }
        Ok(found)
    }
}

/// The kind of sample from which an aggregate can be estimated.
fn need(function: &Function) -> Result<Need, Obstacle> {
    match function {
        Function::Min(_) | Function::Max(_) | Function::ApproxQuantile(_, 0 | 1_000_000, _) => Err(Obstacle::Extreme),
        Function::CountDistinct(..) => Err(Obstacle::ExactDistinct),
        Function::Moments(..)
        | Function::Comoments(..)
        | Function::Earliest(_)
        | Function::Latest(_)
        | Function::Funnel(..)
        | Function::Sketch(..)
        | Function::FirstRow(..) => Err(Obstacle::AlwaysExact),
        Function::ApproxDistinct(value) => value
            .as_column()
            .filter(|it| Ladder::can_sample_values_of(it.kind))
            .cloned()
            .map(Need::Values)
            .ok_or(Obstacle::DistinctOfExpression),
        Function::Rows | Function::Count(_) | Function::Sum(_) | Function::Avg(_) | Function::ApproxQuantile(..) => {
            Ok(Need::Rows)
        }
    }
}

/// Which column of the groups `expr` is, if it is no more than one.
fn position(expr: &Expr) -> Option<usize> {
    match expr {
        Expr::ScalarFunction(call) if call.name() == canonical::NAME => position(&call.args[0]),
        _ => Scan::result_position(&expr.try_as_col()?.name),
    }
}

/// Takes the marks out. The argument of each end goes into `ends`, and the column `first_end` or a later one stands for it.
fn without_marks(expr: Expr, first_end: usize, ends: &mut Vec<(Mark, Expr)>) -> Result<Expr, Obstacle> {
    let unmark = |term: Expr| {
        Ok(match marks::of(&term) {
            None => Transformed::no(term),
            Some((Mark::Estimate, value)) => Transformed::yes(value.clone()),
            Some((end, value)) => Transformed::yes(output(first_end + pushdown::place_in(ends, (end, value.clone())))),
        })
    };
    Ok(expr.transform_up(unmark).data()?)
}

impl Estimable {
    /// Analyzes an optimized plan that still has its marks. Unless the request `allows_all`, only marked aggregates may
    /// be estimated, since the client may have no other way to show that a value is an estimate.
    pub fn of(plan: &LogicalPlan, allows_all: bool) -> Result<Self, Obstacle> {
        let chain = Chain::of(plan)?;
        let unmarked = if allows_all { BTreeSet::new() } else { chain.unmarked_columns()? };
        let Chain { keys, aggregates, key_texts, columns, order, skip, limit } = chain;
        let output = Output::Groups { keys: keys.clone(), aggregates: aggregates.clone() };
        let mut fields = Scan::new(Filter::TRUE, output).schema().fields().to_vec();
        let with_need = |(place, aggregate): (usize, Aggregate)| {
            let need = need(&aggregate.function);
            (
                aggregate,
                if need.is_ok() && unmarked.contains(&(keys.len() + place)) { Err(Obstacle::Unmarked) } else { need },
            )
        };
        let aggregates: Vec<_> = aggregates.into_iter().enumerate().map(with_need).collect();

        let (first_end, mut ends) = (fields.len(), Vec::new());
        let mut unmark = |expr| without_marks(expr, first_end, &mut ends);
        let columns = columns.into_iter().map(&mut unmark).collect::<Result<Vec<_>, _>>()?;
        let sorted_by = order.iter().map(|sort| unmark(sort.expr.clone())).collect::<Result<Vec<_>, _>>()?;
        // The ends depend on which rows the order selects.
        let reads_end = |expr: &Expr| expr.exists(|term| Ok(position(term) >= Some(first_end))).unwrap_or(true);
        if sorted_by.iter().chain(ends.iter().map(|(_, value)| value)).any(reads_end) {
            return Err(Obstacle::MisplacedEnd);
        }
        let before_ends = DFSchema::try_from(Schema::new(fields.clone()))?;
        for (_, value) in &ends {
            fields.push(Arc::new(Field::new(format!("c{}", fields.len()), value.get_type(&before_ends)?, true)));
        }
        let groups = Arc::new(Schema::new(fields));
        let schema = Arc::new(DFSchema::try_from(groups.clone())?);

        let estimable = |expr: &Expr| {
            let place = position(expr)?.checked_sub(keys.len())?;
            aggregates.get(place)?.1.is_ok().then_some(place)
        };
        let translator = Translator { schema: &schema, estimable: &estimable };
        let computed = |expr: &Expr| -> Result<Computed, Obstacle> {
            let formula = translator.reads_estimate(expr).then(|| translator.formula(expr).ok_or(Obstacle::Expression));
            Ok(Computed {
                value: compile(expr, &schema).map_err(|_| Obstacle::Operator)?,
                formula: formula.transpose()?,
            })
        };
        let sort_key = |(sort, expr): (&SortExpr, &Expr)| {
            let options = SortOptions { descending: !sort.asc, nulls_first: sort.nulls_first };
            computed(expr).map(|by| SortKey { by, options, column: position(expr) })
        };
        let all = columns.iter().chain(&sorted_by).chain(ends.iter().map(|(_, value)| value));
        let rows = LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: false, schema: schema.clone() });
        let named = all.enumerate().map(|(place, expr)| expr.clone().alias(format!("#{place}")));
        Ok(Self {
            cost: Cost::of(&LogicalPlanBuilder::from(rows).project(named)?.build()?, &[])?,
            ends: ends.iter().map(|(end, value)| computed(value).map(|it| (*end, it))).collect::<Result<_, _>>()?,
            order: order.iter().zip(&sorted_by).map(sort_key).collect::<Result<_, _>>()?,
            outputs: columns.iter().map(computed).collect::<Result<_, _>>()?,
            keys,
            aggregates,
            key_texts,
            groups,
            skip,
            limit,
        })
    }

    /// How many columns all scans have in common: the keys, and then their texts.
    pub fn shared_columns(&self) -> usize {
        self.keys.len() + self.key_texts.len()
    }

    /// The dividend and the divisor of each ratio of two aggregates.
    pub fn ratios(&self) -> BTreeSet<(usize, usize)> {
        let all = self.outputs.iter().chain(self.order.iter().map(|it| &it.by)).chain(self.ends.iter().map(|it| &it.1));
        all.flat_map(|it| &it.formula).flat_map(|formula| &formula.ratios).copied().collect()
    }
}

//! Turns a logical plan into the steps of a [`DirectPlan`].

use super::{DirectPlan, Expression, Operator, Step, aggregate::Aggregate, join::Join, order::Window};
use crate::{plan::cost::RowCost, resolve::catalog::PlanSource};
use datafusion::{
    arrow::datatypes::{Field, Fields, Schema, SchemaRef},
    common::{
        DFSchema, DFSchemaRef,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    logical_expr::{Expr, FetchType, LogicalPlan, SkipType, execution_props::ExecutionProps, ident},
    physical_expr::{create_physical_expr, create_physical_sort_exprs, expressions::Column},
};
use std::sync::Arc;

impl DirectPlan {
    /// Returns `None` if the plan has an operator for which there is no step, or whose cost has no bound.
    pub fn of(plan: &LogicalPlan, sources: &[Arc<PlanSource>]) -> Option<Self> {
        let mut direct = Self { steps: Vec::new() };
        direct.add(plan, sources).map(|_| direct)
    }

    /// Adds the steps of an operator and of all below it, and returns the place of the last.
    fn add(&mut self, node: &LogicalPlan, sources: &[Arc<PlanSource>]) -> Option<usize> {
        let mut inputs = node.inputs().into_iter().map(|it| self.add(it, sources)).collect::<Option<Vec<_>>>()?;
        // This comes first, since compiling an expression without a bound may itself be costly.
        let cost = RowCost::of(node)?;
        let operator = match node {
            LogicalPlan::SubqueryAlias(_) => return inputs.pop(),
            LogicalPlan::TableScan(scan) if scan.filters.is_empty() => {
                let source = PlanSource::of(scan)?;
                let read = Operator::Source(sources.iter().position(|it| Arc::ptr_eq(it, &source))?);
                match &scan.projection {
                    None => read,
                    Some(places) => {
                        inputs.push(self.push(read, Vec::new(), source.schema.fields(), RowCost::default()));
                        Operator::Pick(places.clone())
                    }
                }
            }
            LogicalPlan::EmptyRelation(it) => Operator::Empty(usize::from(it.produce_one_row)),
            LogicalPlan::Projection(it) => {
                let columns = self.with_subqueries(&it.expr, it.input.schema(), &mut inputs[0], sources)?;
                let places = columns.iter().map(|it| it.downcast_ref::<Column>().map(Column::index));
                places.collect::<Option<_>>().map_or(Operator::Project(columns), Operator::Pick)
            }
            LogicalPlan::Filter(it) => {
                let condition = std::slice::from_ref(&it.predicate);
                Operator::Filter(self.with_subqueries(condition, it.input.schema(), &mut inputs[0], sources)?.pop()?)
            }
            LogicalPlan::Aggregate(it) => Operator::Aggregate(Aggregate::of(it)?),
            LogicalPlan::Join(it) => {
                Operator::Join(Join::of(it, [0, 1].map(|side| self.is_rows_of_a_table(inputs[side], sources)))?)
            }
            LogicalPlan::Window(it) => Operator::Window(Window::of(it)?),
            LogicalPlan::Sort(it) => {
                let keys = create_physical_sort_exprs(
                    &it.expr,
                    it.input.schema(),
                    &ExecutionProps::new(),
                    &Default::default(),
                );
                Operator::Sort { keys: keys.ok()?, fetch: it.fetch }
            }
            LogicalPlan::Limit(it) => match (it.get_skip_type().ok()?, it.get_fetch_type().ok()?) {
                (SkipType::Literal(skip), FetchType::Literal(fetch)) => Operator::Limit { skip, fetch },
                _ => return None,
            },
            LogicalPlan::Union(_) => Operator::Union,
            _ => return None,
        };
        Some(self.push(operator, inputs, node.schema().fields(), cost))
    }

    fn push(&mut self, operator: Operator, inputs: Vec<usize>, columns: &Fields, cost: RowCost) -> usize {
        self.steps.push(Step { operator, inputs, schema: nullable(columns), cost });
        self.steps.len() - 1
    }

    /// Compiles expressions over the step at `input`. Each of their scalar subqueries becomes a further column, and `input`
    /// moves to the step that has those.
    fn with_subqueries(
        &mut self,
        expressions: &[Expr],
        schema: &DFSchemaRef,
        input: &mut usize,
        sources: &[Arc<PlanSource>],
    ) -> Option<Vec<Expression>> {
        let (mut subqueries, mut schema) = (Vec::new(), schema.clone());
        let name = |place: usize| format!("#subquery{place}");
        let mut as_column = |term| match term {
            Expr::ScalarSubquery(it) => {
                subqueries.push(it.subquery);
                Ok(Transformed::new(ident(name(subqueries.len() - 1)), true, TreeNodeRecursion::Jump))
            }
            other => Ok(Transformed::no(other)),
        };
        let expressions = expressions.iter().map(|it| Some(it.clone().transform_down(&mut as_column).ok()?.data));
        let expressions = expressions.collect::<Option<Vec<_>>>()?;
        for (place, subquery) in subqueries.iter().enumerate() {
            let column = Field::new(name(place), subquery.schema().field(0).data_type().clone(), true);
            schema = Arc::new(schema.join(&DFSchema::try_from(Schema::new(vec![column])).ok()?).ok()?);
            let value = self.add(subquery, sources)?;
            *input = self.push(Operator::AddScalar, vec![*input, value], schema.fields(), RowCost::default());
        }
        expressions.iter().map(|it| expression(it, &schema)).collect()
    }

    /// Whether a step gives a table's rows, and not groups, in the very arrays that its scan returned.
    fn is_rows_of_a_table(&self, place: usize, sources: &[Arc<PlanSource>]) -> bool {
        match &self.steps[place].operator {
            Operator::Pick(_) => self.is_rows_of_a_table(self.steps[place].inputs[0], sources),
            Operator::Source(place) => sources[*place].is_rows_of_a_table(),
            _ => false,
        }
    }
}

pub fn expression(logical: &Expr, schema: &DFSchema) -> Option<Expression> {
    create_physical_expr(logical, schema, &ExecutionProps::new(), &Default::default()).ok()
}

/// All of a scan's columns are nullable, even those that the operators above were planned not to be.
pub fn nullable(columns: &[Arc<Field>]) -> SchemaRef {
    let column =
        |it: &Arc<Field>| if it.is_nullable() { it.clone() } else { Arc::new((**it).clone().with_nullable(true)) };
    Arc::new(Schema::new(columns.iter().map(column).collect::<Fields>()))
}

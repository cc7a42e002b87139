//! Cuts a fragment out of a plan.

use crate::{
    pushdown::{output, project_as},
    run::partitioned::{
        Cut, Fragment,
        outline::{Numbered, halves},
    },
};
use datafusion::{
    arrow::datatypes::{FieldRef, Schema, SchemaRef},
    common::{
        DFSchema,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    datasource::{TableProvider, provider_as_source},
    error::Result,
    logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Projection},
};
use std::sync::Arc;

/// Gives the table of the fragment's input at a place.
type Tables<'a> = &'a dyn Fn(usize, SchemaRef) -> Arc<dyn TableProvider>;

struct Assembly<'a> {
    numbered: &'a Numbered,
    inputs: &'a [Cut],
    tables: Tables<'a>,
}

pub fn fragment(numbered: &Numbered, fragment: &Fragment, tables: Tables) -> Result<LogicalPlan> {
    let assembly = Assembly { numbered, inputs: &fragment.inputs, tables };
    let number = match fragment.output {
        Cut::Within(number) => return halves::first(assembly.operator(number)?),
        Cut::Above(number) => number,
    };
    let (plan, keys) = (assembly.operator(number)?, &numbered.computed_keys[number]);
    if keys.is_empty() {
        return Ok(plan);
    }
    let columns = plan.schema().columns().into_iter().map(Expr::Column).chain(keys.iter().cloned());
    let columns = columns.enumerate().map(|(place, it)| it.alias(format!("#{place}"))).collect();
    Projection::try_new(columns, Arc::new(plan)).map(LogicalPlan::Projection)
}

impl Assembly<'_> {
    /// The input at `place`, with the types of `schema` and with its columns named as a scan's.
    fn input(&self, place: usize, schema: &DFSchema) -> Result<LogicalPlan> {
        let field =
            |(nth, it): (usize, &FieldRef)| it.as_ref().clone().with_name(format!("c{nth}")).with_nullable(true);
        let schema = Schema::new(schema.fields().iter().enumerate().map(field).collect::<Vec<_>>());
        let table = provider_as_source((self.tables)(place, Arc::new(schema)));
        LogicalPlanBuilder::scan(format!("input{place}"), table, None)?.build()
    }

    /// The operator `number`, above all of the fragment that is below it.
    fn operator(&self, number: usize) -> Result<LogicalPlan> {
        let (plan, node) = (&self.numbered.operators[number], &self.numbered.outline.nodes[number]);
        let place_of = |cut| self.inputs.iter().position(|it| *it == cut);
        if let Some(place) = place_of(Cut::Above(number)) {
            let columns = (0..plan.schema().fields().len()).map(output).collect();
            return project_as(self.input(place, plan.schema())?, columns, plan.schema());
        }
        let mut below = node.subqueries.iter().chain(&node.inputs);
        let mut next = |_| self.operator(*below.next().expect("each was numbered")).map(Transformed::yes);
        let plan = plan.clone().map_subqueries(|subquery| subquery.map_children(&mut next)).data()?;
        match place_of(Cut::Within(number)) {
            Some(place) => halves::second(&plan, self.input(place, halves::first(plan.clone())?.schema())?),
            None => plan.map_children(next).data(),
        }
    }
}

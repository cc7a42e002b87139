//! Finds the columns of an operator's input that the operators above depend on.

use crate::parse::bounds;
use datafusion::{
    common::{
        Column, ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{Distinct, Expr, LogicalPlan, lit},
};
use std::{collections::BTreeSet, sync::Arc};

/// Positions in a plan's schema.
pub type Places = BTreeSet<usize>;

pub fn all_places(plan: &LogicalPlan) -> Places {
    (0..plan.schema().fields().len()).collect()
}

/// The columns of `input` on which the `needed` ones of its `reader` depend.
pub fn needed_of(input: &LogicalPlan, reader: &LogicalPlan, needed: &Places) -> Result<Places> {
    let mut read: Vec<Expr> = match reader {
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Subquery(_) | LogicalPlan::Union(_) | LogicalPlan::Limit(_) => {
            return Ok(needed.clone());
        }
        LogicalPlan::Projection(it) => needed.iter().map(|place| it.expr[*place].clone()).collect(),
        LogicalPlan::Aggregate(_) => reader.expressions(),
        LogicalPlan::Filter(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Window(_)
        | LogicalPlan::Join(_)
        | LogicalPlan::Unnest(_) => {
            needed.iter().map(|place| column_at(reader, *place)).chain(reader.expressions()).collect()
        }
        _ => return Ok(all_places(input)),
    };
    // A subquery, or the right side of a `LATERAL` join, reads these rows through outer references.
    let mut add_outer = |inner: &LogicalPlan| {
        bounds::for_each_term(inner, |term| {
            if let Expr::OuterReferenceColumn(_, column) = term {
                read.push(Expr::Column(column.clone()));
            }
        })
    };
    reader.apply_subqueries(|subquery| add_outer(subquery).map(|()| TreeNodeRecursion::Continue))?;
    if let LogicalPlan::Join(join) = reader {
        add_outer(&join.right)?;
    }
    Ok(read.iter().flat_map(Expr::column_refs).filter_map(|it| input.schema().maybe_index_of_column(it)).collect())
}

pub fn column_at(plan: &LogicalPlan, place: usize) -> Expr {
    Expr::Column(Column::from(plan.schema().qualified_field(place)))
}

/// The expressions that give these columns of `node`, if it computes any of its own from single rows.
pub fn values_at<'a>(node: &'a LogicalPlan, places: &Places) -> Option<Vec<&'a Expr>> {
    let values = match node {
        LogicalPlan::Projection(it) => &it.expr,
        LogicalPlan::Aggregate(it) => &it.group_expr,
        LogicalPlan::Distinct(Distinct::On(it)) => &it.select_expr,
        _ => return None,
    };
    Some(places.iter().filter_map(|place| values.get(*place)).collect())
}

/// The columns of `input` from which these columns of its `reader` are computed row by row.
pub fn sources_in(input: &LogicalPlan, reader: &LogicalPlan, places: &Places) -> Places {
    let place_of = |column: &Column| input.schema().maybe_index_of_column(column);
    match (reader, values_at(reader, places)) {
        (LogicalPlan::Subquery(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_), _) => places.clone(),
        (LogicalPlan::Unnest(it), _) => places.iter().map(|place| it.dependency_indices[*place]).collect(),
        (_, Some(values)) => values.into_iter().flat_map(Expr::column_refs).filter_map(place_of).collect(),
        (_, None) => {
            places.iter().filter_map(|place| place_of(&reader.schema().qualified_field(*place).into())).collect()
        }
    }
}

/// An operator that a plan has several times, as it has those of a `WITH` query that is used twice.
pub struct Copies {
    node: LogicalPlan,
    count: usize,
    /// The columns that matter to any of the copies.
    columns: Places,
}

/// Says which columns matter to an operator, given those of its own that are needed.
type Matter<'a> = &'a dyn Fn(&LogicalPlan, &Places) -> Result<Places>;

/// Finds the wanted operators that have copies.
pub fn of_copies(plan: &LogicalPlan, is_wanted: &dyn Fn(&LogicalPlan) -> bool, columns: Matter) -> Result<Vec<Copies>> {
    let mut found = Vec::<Copies>::new();
    plan.apply_with_subqueries(|node| {
        if is_wanted(node) {
            match found.iter_mut().find(|copies| copies.node == *node) {
                Some(copies) => copies.count += 1,
                None => found.push(Copies { node: node.clone(), count: 1, columns: Places::new() }),
            }
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    found.retain(|copies| copies.count > 1);
    if !found.is_empty() {
        add_columns(plan, &all_places(plan), &mut found, columns)?;
    }
    found.retain(|copies| !copies.columns.is_empty());
    Ok(found)
}

fn add_columns(plan: &LogicalPlan, needed: &Places, found: &mut [Copies], columns: Matter) -> Result<()> {
    if let Some(copies) = found.iter_mut().find(|copies| copies.node == *plan) {
        copies.columns.extend(columns(plan, needed)?);
    }
    plan.apply_subqueries(|subquery| {
        add_columns(subquery, &all_places(subquery), found, columns).map(|()| TreeNodeRecursion::Continue)
    })?;
    plan.inputs().into_iter().try_for_each(|input| add_columns(input, &needed_of(input, plan, needed)?, found, columns))
}

/// Rewrites each of the `found` copies, after its inputs, given the columns that matter to any of them.
pub fn rewrite_copies(
    plan: LogicalPlan,
    found: &[Copies],
    rewrite: &dyn Fn(LogicalPlan, &Places) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    let copies = found.iter().find(|copies| copies.node == plan);
    let below = |part| rewrite_copies(part, found, rewrite).map(Transformed::yes);
    let plan = plan.map_subqueries(below)?.data.map_children(below)?.data;
    if let Some(copies) = copies { rewrite(plan, &copies.columns) } else { Ok(plan) }
}

/// Makes null of the columns below each `UNNEST` that nothing above it reads, since it copies them for each element. After
/// pushdown, the array's own text is one of them.
pub fn blank_below_unnests(plan: LogicalPlan) -> Result<LogicalPlan> {
    fn blank(mut plan: LogicalPlan, needed: &Places) -> Result<Transformed<LogicalPlan>> {
        let reader = plan.clone();
        if let LogicalPlan::Unnest(unnest) = &mut plan
            && let read = needed_of(&unnest.input, &reader, needed)?
            && let LogicalPlan::Projection(below) = Arc::make_mut(&mut unnest.input)
        {
            for (place, (table, field)) in below.schema.iter().enumerate() {
                if !read.contains(&place) && field.is_nullable() {
                    let null = lit(ScalarValue::try_from(field.data_type())?);
                    below.expr[place] = null.alias_qualified(table.cloned(), field.name());
                }
            }
        }
        let plan = plan.map_subqueries(|subquery| blank_below_unnests(subquery).map(Transformed::yes))?.data;
        let reader = plan.clone();
        let inputs = plan.map_children(|input| needed_of(&input, &reader, needed).and_then(|read| blank(input, &read)));
        Ok(Transformed::yes(inputs?.data))
    }
    let find = |node: &LogicalPlan| match node {
        LogicalPlan::Unnest(_) => Ok(TreeNodeRecursion::Stop),
        _ => Ok(TreeNodeRecursion::Continue),
    };
    if plan.apply_with_subqueries(find)? != TreeNodeRecursion::Stop {
        return Ok(plan);
    }
    let needed = all_places(&plan);
    blank(plan, &needed).data()
}

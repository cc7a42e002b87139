//! Corrects what DataFusion makes of the relations after `FROM`, before it plans the rest of a `SELECT` on them.

use crate::{
    error::{invalid, unsupported},
    optimizer::forget_dependencies,
    parse::walk,
    resolve::{ambiguous, implied_time, input_names, scopes::Naming},
    typing::notes,
};
use datafusion::{
    common::{
        Column, TableReference,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Expr, JoinConstraint, JoinType, LogicalPlan, LogicalPlanBuilder,
        planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning},
    },
    sql::sqlparser::ast::{
        self, Ident, JoinOperator, Query, Select, SetExpr, TableAlias, TableFactor, TableWithJoins, VisitorMut,
    },
};
use std::{
    collections::HashMap,
    mem,
    ops::ControlFlow,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

/// The start of the aliases that [`bracket`] gives. No query can write it.
const LABEL: char = '\0';

/// The alias around a use of a subquery's own `WITH` query in a further subquery. No query can write it.
const DISTANT_USE: &str = "\u{1}";

/// The tables' columns that `USING` or `NATURAL` made one, from left to right, or else a single column.
pub type Merged = Vec<Column>;

/// Where [`input_names`] may have work, puts brackets and a label around each item after `FROM`, so that [`Relations`]
/// is given it as one relation and notes its columns. Returns whether there are any.
pub fn bracket(query: &mut Query) -> bool {
    let mut bracketer = Bracketer::default();
    let _ = walk::visit_mut(query, &mut bracketer);
    bracketer.labels > 0
}

#[derive(Default)]
struct Bracketer {
    labels: usize,
    /// How many expressions and `LATERAL` subqueries enclose the place that is being visited.
    depth: usize,
    /// For each enclosing query, its depth and the names of its `WITH` queries.
    with_queries: Vec<(usize, Vec<String>)>,
}

impl Bracketer {
    fn bracket(&mut self, select: &mut Select) {
        select.from.iter_mut().for_each(|from| self.bracket_item(from));
    }

    fn bracket_item(&mut self, from: &mut TableWithJoins) {
        if label(&from.relation).is_none() {
            self.labels += 1;
            put_in_brackets(&mut from.relation, mem::take(&mut from.joins), &format!("{LABEL}{}", self.labels));
        }
    }
}

fn put_in_brackets(relation: &mut TableFactor, joins: Vec<ast::Join>, alias: &str) {
    let table_with_joins = TableWithJoins { relation: relation.clone(), joins }.into();
    let alias = TableAlias { explicit: true, name: Ident::new(alias), columns: Vec::new(), at: None };
    *relation = TableFactor::NestedJoin { table_with_joins, alias: Some(alias) };
}

impl VisitorMut for Bracketer {
    type Break = ();

    fn pre_visit_expr(&mut self, _: &mut ast::Expr) -> ControlFlow<()> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &mut ast::Expr) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, relation: &mut TableFactor) -> ControlFlow<()> {
        self.depth += usize::from(matches!(relation, TableFactor::Derived { lateral: true, .. }));
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, relation: &mut TableFactor) -> ControlFlow<()> {
        self.depth -= usize::from(matches!(relation, TableFactor::Derived { lateral: true, .. }));
        // An alias hides the tables that the join's own `ON` sees, so their columns are noted apart.
        if let TableFactor::NestedJoin { table_with_joins, alias: Some(_) } = relation {
            self.bracket_item(table_with_joins);
        }
        if let TableFactor::Table { name, .. } = relation
            && let Some(name) = name.0.last().and_then(|part| part.as_ident())
            && let Some((depth, _)) = self.with_queries.iter().rfind(|(_, names)| names.contains(&name.value))
            && (1..self.depth).contains(depth)
        {
            put_in_brackets(relation, Vec::new(), DISTANT_USE);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let names = query.with.iter().flat_map(|with| &with.cte_tables).map(|it| it.alias.name.value.clone());
        self.with_queries.push((self.depth, names.collect()));
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        let is_join =
            |from: &TableWithJoins| !from.joins.is_empty() || matches!(from.relation, TableFactor::NestedJoin { .. });
        // In a subquery, an ambiguous name would be looked for in the query around.
        if self.depth > 0 || select.from.len() > 1 || select.from.iter().any(is_join) || implied_time::is_in(select) {
            self.bracket(select);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        self.with_queries.pop();
        let find = |expr: &ast::Expr| match input_names::is_aggregate(expr) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        };
        if let SetExpr::Select(select) = &mut *query.body
            && walk::visit_expressions(&query.order_by, find).is_break()
        {
            self.bracket(select);
        }
        ControlFlow::Continue(())
    }
}

fn label(relation: &TableFactor) -> Option<&String> {
    match relation {
        TableFactor::NestedJoin { alias: Some(alias), .. } => {
            Some(&alias.name.value).filter(|it| it.starts_with(LABEL))
        }
        _ => None,
    }
}

/// What is inside a relation's brackets, unless the query has given them an alias, which hides the names inside.
pub fn in_brackets(relation: &mut TableFactor) -> Option<&mut TableWithJoins> {
    let TableFactor::NestedJoin { table_with_joins, alias } = relation else { return None };
    let is_ours = |alias: &TableAlias| alias.name.value.starts_with(LABEL) || alias.name.value == DISTANT_USE;
    alias.as_ref().is_none_or(is_ours).then_some(table_with_joins)
}

fn constraint(join: &ast::Join) -> Option<&ast::JoinConstraint> {
    use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    match &join.join_operator {
        Join(it) | Inner(it) | Left(it) | LeftOuter(it) | Right(it) | RightOuter(it) | FullOuter(it) => Some(it),
        _ => None,
    }
}

fn merges_columns(from: &TableWithJoins) -> bool {
    let inside = |table: &TableFactor| match table {
        TableFactor::NestedJoin { table_with_joins, .. } => merges_columns(table_with_joins),
        _ => false,
    };
    let merges = |join| matches!(constraint(join), Some(ast::JoinConstraint::Using(_) | ast::JoinConstraint::Natural));
    inside(&from.relation) || from.joins.iter().any(|join| merges(join) || inside(&join.relation))
}

/// Has each relation of one query planned as usual, and then corrects its plan. It must be the first of the planners.
#[derive(Debug, Default)]
pub struct Relations {
    naming: Naming,
    /// A view has been checked when it was made, if at all.
    is_in_view: bool,
    notes_numerics: bool,
    /// Set while a relation is handed back to DataFusion, which first offers it to this planner again.
    is_handing_back: AtomicBool,
    /// The columns and the plan of each relation that has a label.
    seen: Mutex<HashMap<String, (Vec<Merged>, LogicalPlan)>>,
}

impl Relations {
    pub fn new(naming: Naming, is_in_view: bool, notes_numerics: bool) -> Self {
        Self { naming, is_in_view, notes_numerics, ..Self::default() }
    }

    fn plan_as_usual(
        &self,
        mut relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<LogicalPlan> {
        // DataFusion would also look up the table that a `WITH` query hides, which would then count as read.
        if let TableFactor::Table { name, alias, args: None, .. } = &relation
            && let Some(rows) = context.get_cte(&context.object_name_to_table_reference(name.clone())?)
        {
            return alias.iter().try_fold(rows.clone(), with_alias);
        }
        let with_names = match &mut relation {
            TableFactor::Table { alias, .. } | TableFactor::Derived { alias, .. } => {
                alias.take_if(|alias| !alias.columns.is_empty())
            }
            _ => None,
        };
        self.is_handing_back.store(true, Relaxed);
        with_names.iter().try_fold(context.plan(relation)?, with_alias)
    }

    /// The columns of these items after a `FROM`, if they were noted.
    pub fn columns(&self, from: &[TableWithJoins]) -> Option<Vec<Merged>> {
        let seen = self.seen.lock().unwrap();
        let items = from.iter().map(|from| Some(seen.get(label(&from.relation)?)?.0.clone()));
        Some(items.collect::<Option<Vec<_>>>()?.concat())
    }

    /// The plans that have those columns.
    pub fn plans(&self, from: &[TableWithJoins]) -> Vec<LogicalPlan> {
        let seen = self.seen.lock().unwrap();
        from.iter().filter_map(|from| Some(seen.get(label(&from.relation)?)?.1.clone())).collect()
    }
}

impl RelationPlanner for Relations {
    fn plan_relation(
        &self,
        mut relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        if self.is_handing_back.swap(false, Relaxed) {
            return Ok(RelationPlanning::Original(Box::new(relation)));
        }
        let (mut joins, mut is_distant, label) = (None, false, label(&relation).cloned());
        if let TableFactor::NestedJoin { table_with_joins, alias } = &mut relation {
            alias.take_if(|_| label.is_some());
            is_distant = alias.take_if(|alias| alias.name.value == DISTANT_USE).is_some();
            joins = merges_columns(table_with_joins).then(|| table_with_joins.clone());
            if joins.is_some() && alias.is_some() {
                return Err(unsupported("a join with USING or NATURAL cannot have an alias; select from it instead"));
            }
        }
        let plan = self.plan_as_usual(relation, context)?;
        let plan = forget_dependencies(if self.naming == Naming::Strict { ambiguous::mark(plan)? } else { plan })?;
        // Its outer columns would be taken from the nearest query that has their names.
        if is_distant && !plan.all_out_ref_exprs().is_empty() {
            return Err(unsupported("a WITH query that reads the outer row cannot be used in a further subquery"));
        }
        // A join in the query's own brackets may be one side of a further `USING`.
        let is_whole = label.is_some() || joins.is_none();
        if let Some(label) = label {
            let columns = match joins {
                Some(joins) => merged_columns(&joins.relation, &joins.joins, &plan, self.is_in_view)?,
                None => unmerged_columns(&plan),
            };
            self.seen.lock().unwrap().insert(label, (columns, plan.clone()));
        }
        let plan = if is_whole { forget_merged_columns(plan)? } else { plan };
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(notes::note(plan, self.notes_numerics)?, None))))
    }
}

/// Unlike DataFusion, it takes fewer names than columns, and leaves the last ones theirs.
fn with_alias(rows: LogicalPlan, TableAlias { name, columns, .. }: &TableAlias) -> Result<LogicalPlan> {
    let (own, mut rows) = (rows.schema().columns(), LogicalPlanBuilder::from(rows));
    if !columns.is_empty() {
        if columns.len() > own.len() {
            return Err(invalid(format!("{name} has {} columns, but {} names for them", own.len(), columns.len())));
        }
        let named = |(place, own)| match columns.get::<usize>(place) {
            Some(new) => Expr::Column(own).alias(&new.name.value),
            None => Expr::Column(own),
        };
        rows = rows.project(own.into_iter().enumerate().map(named))?;
    }
    rows.alias(TableReference::bare(&*name.value))?.build()
}

/// DataFusion would let a `USING` inside a subquery hide the columns of those outer tables that have the same names.
fn forget_merged_columns(plan: LogicalPlan) -> Result<LogicalPlan> {
    let forget = |mut node| {
        if let LogicalPlan::Join(join) = &mut node {
            join.join_constraint = JoinConstraint::On;
        }
        Ok(Transformed::yes(node))
    };
    plan.transform_up(forget).data()
}

/// The columns of `plan`, which joins `first` with `joins`, in the standard's order: those that a join merges come
/// first.
fn merged_columns(
    first: &TableFactor,
    joins: &[ast::Join],
    plan: &LogicalPlan,
    is_in_view: bool,
) -> Result<Vec<Merged>> {
    let Some((last, earlier)) = joins.split_last() else {
        return match first {
            TableFactor::NestedJoin { table_with_joins: it, alias: None } => {
                merged_columns(&it.relation, &it.joins, plan, is_in_view)
            }
            _ => Ok(unmerged_columns(plan)),
        };
    };
    let LogicalPlan::Join(join) = plan else { return Err(unsupported("this join cannot have USING or NATURAL")) };
    let mut left = merged_columns(first, earlier, &join.left, is_in_view)?;
    let mut right = merged_columns(&last.relation, &[], &join.right, is_in_view)?;
    let place =
        |side: &[Merged], key: &Expr| side.iter().position(|it| it.iter().any(|it| key.try_as_col() == Some(it)));
    let mut keys = if join.join_constraint == JoinConstraint::Using { join.on.clone() } else { Vec::new() };
    if let Some(ast::JoinConstraint::Natural) = constraint(last) {
        // Without a common column DataFusion makes a cross join, which has no row if the right side has none.
        let is_inner = matches!(last.join_operator, JoinOperator::Join(_) | JoinOperator::Inner(_));
        if !is_inner && join.join_type == JoinType::Inner {
            return Err(unsupported("the sides of this NATURAL outer join have no column in common; write ON TRUE"));
        }
        for (own, other) in [(&left, &right), (&right, &left)] {
            let is_shared =
                |name: &&str| other.iter().any(|it| ambiguous::lost_name(&it[0].name).unwrap_or(&it[0].name) == *name);
            if let Some(name) = own.iter().filter_map(|it| ambiguous::lost_name(&it[0].name)).find(is_shared) {
                return Err(ambiguous::error(name));
            }
        }
        let is_fixed = |rows: &LogicalPlan, key: &Expr| {
            implied_time::is_fixed_time(rows, &implied_time::places_in(rows, &Vec::from_iter(key.try_as_col())))
        };
        // The definition does not show whether an `INSERT` has given such a table real times.
        if !is_in_view && keys.iter().any(|(left, right)| is_fixed(&join.left, left) != is_fixed(&join.right, right)) {
            return Err(invalid(
                "this NATURAL JOIN would also go by __time, which one of its tables declares as a constant; write USING (...)",
            ));
        }
        keys.sort_by_key(|(key, _)| place(&left, key));
    }
    let mut merged = Vec::new();
    for (left_key, right_key) in &keys {
        let places = place(&left, left_key).zip(place(&right, right_key));
        let (on_left, on_right) = places.ok_or_else(|| unsupported("USING names a column twice"))?;
        merged.push([left.remove(on_left), right.remove(on_right)].concat());
    }
    Ok([merged, left, right].concat())
}

fn unmerged_columns(plan: &LogicalPlan) -> Vec<Merged> {
    plan.schema().columns().into_iter().map(|column| vec![column]).collect()
}

//! Keeps an `INSERT` from storing a long that was rounded on its way, only because it met a double in `VALUES`, a `UNION` or a `CASE`.
//!
//! Such a long is no fault if another value is chosen in its place, or its row is left out. So a further column takes it along, and it
//! is checked where it would be stored. It is checked earlier where no column can do so: before a grouping, a window or an array.

use super::{element_of, subtypes, whole_numbers};
use crate::{
    functions::{self, conversion::LOSSLESS_DOUBLE},
    optimizer::{
        decorrelate::has_subquery,
        needed::{Places, all_places, column_at, sources_in},
    },
};
use datafusion::{
    arrow::datatypes::{DataType, Field},
    common::{
        Column, DFSchema, ScalarValue,
        alias::AliasGenerator,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Case, Distinct, Expr, ExprSchemable, Join,
        JoinType::{Full, Inner, Left, Right},
        LogicalPlan, Projection, Union, cast,
        expr_rewriter::NamePreserver,
        lit,
        utils::merge_schema,
    },
};
use std::{collections::HashMap, mem, sync::Arc};

/// Makes the plan fail on such a long if it reaches the result with nothing computed from it. Its types must be resolved.
pub fn keep_longs_whole(plan: LogicalPlan) -> Result<LogicalPlan> {
    let stored = all_places(&plan);
    checked(plan, &stored, &AliasGenerator::new())
}

/// For a column of doubles, the column that has the long which it was made from, or null if there was none.
type Originals = HashMap<Column, Column>;

fn no_long() -> Expr {
    lit(ScalarValue::Int64(None))
}

fn first_of(branches: impl IntoIterator<Item = (Expr, Expr)>, otherwise: Expr) -> Expr {
    let branches = branches.into_iter().map(|(when, then)| (when.into(), then.into()));
    Expr::Case(Case::new(None, branches.collect(), Some(otherwise.into())))
}

fn lossless(long: Expr) -> Expr {
    functions::call(LOSSLESS_DOUBLE, None, vec![long])
}

fn project(values: impl Iterator<Item = Expr>, rows: LogicalPlan) -> Result<LogicalPlan> {
    Projection::try_new(values.collect(), rows.into()).map(LogicalPlan::Projection)
}

/// The same rows and columns, but with a failure for a rounded long in one of the `stored` ones.
fn checked(plan: LogicalPlan, stored: &Places, names: &AliasGenerator) -> Result<LogicalPlan> {
    let shown = plan.schema().columns();
    let (plan, originals) = with_originals(plan, stored, names)?;
    if originals.is_empty() {
        return Ok(plan);
    }
    let check = |column: Column| match originals.get(&column).cloned().map(Expr::Column) {
        Some(long) => first_of([(long.clone().is_null(), Expr::Column(column.clone()))], lossless(long))
            .alias_qualified(column.relation, column.name),
        None => Expr::Column(column),
    };
    project(shown.into_iter().map(check), plan)
}

/// Adds the originals of the `stored` columns to the plan, or else checks them within it.
fn with_originals(node: LogicalPlan, stored: &Places, names: &AliasGenerator) -> Result<(LogicalPlan, Originals)> {
    let (reader, mut originals) = (node.clone(), Originals::new());
    let column = |place: usize| Column::from(reader.schema().qualified_field(place));
    let new_column = || Column::from_name(names.next("__long"));
    let node = match node {
        _ if stored.is_empty() => node,
        LogicalPlan::Projection(Projection { expr: mut values, input, .. }) => {
            let (schema, mut read) = (input.schema().clone(), Vec::new());
            let (mut followed, mut early) = (Vec::new(), Vec::new());
            for place in stored {
                match can_follow(&values[*place], &schema, &mut read) {
                    true => followed.push(*place),
                    false => guard_named(&mut values[*place], &reader, &mut early)?,
                }
            }
            let places =
                |columns: &[Column]| columns.iter().filter_map(|it| schema.maybe_index_of_column(it)).collect();
            let (input, below) = match early.is_empty() {
                true => with_originals(Arc::unwrap_or_clone(input), &places(&read), names)?,
                false => {
                    (checked(Arc::unwrap_or_clone(input), &places(&[read, early].concat()), names)?, Originals::new())
                }
            };
            for place in followed {
                if let Some(long) = original(&values[place], &schema, &below) {
                    values.push(long.alias(&originals.entry(column(place)).or_insert_with(new_column).name));
                }
            }
            match originals.is_empty() {
                true => LogicalPlan::Projection(Projection::try_new_with_schema(
                    values,
                    input.into(),
                    reader.schema().clone(),
                )?),
                false => project(values.into_iter(), input)?,
            }
        }
        LogicalPlan::Union(Union { ref inputs, .. }) => {
            let branches = inputs.iter().map(|it| with_originals((**it).clone(), stored, names));
            let branches = branches.collect::<Result<Vec<_>>>()?;
            let long_of = |branch: usize, place: usize| {
                branches[branch].1.get(&inputs[branch].schema().qualified_field(place).into()).cloned()
            };
            let has_long = |place: &usize| (0..inputs.len()).any(|branch| long_of(branch, *place).is_some());
            let added: Vec<_> = stored.iter().copied().filter(has_long).map(|place| (place, new_column())).collect();
            if added.is_empty() {
                let inputs = branches.into_iter().map(|it| it.0.into()).collect();
                return Ok((LogicalPlan::Union(Union { inputs, schema: reader.schema().clone() }), originals));
            }
            let widened = |(branch, (rows, _)): (usize, &(LogicalPlan, Originals))| {
                let own = inputs[branch].schema().columns().into_iter().map(Expr::Column);
                let longs = added
                    .iter()
                    .map(|(place, long)| long_of(branch, *place).map_or_else(no_long, Expr::Column).alias(&long.name));
                project(own.chain(longs), rows.clone()).map(Arc::new)
            };
            let inputs = branches.iter().enumerate().map(widened).collect::<Result<_>>()?;
            let longs = added.iter().map(|it| Field::new(&it.1.name, DataType::Int64, true)).collect();
            let schema = reader.schema().join(&DFSchema::from_unqualified_fields(longs, HashMap::new())?)?.into();
            originals.extend(added.into_iter().map(|(place, long)| (column(place), long)));
            LogicalPlan::Union(Union { inputs, schema })
        }
        LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Join(Join { join_type: Inner | Left | Right | Full, .. }) => {
            let mut node = node
                .map_children(|input| {
                    let stored = sources_in(&input, &reader, stored);
                    let (input, below) = with_originals(input, &stored, names)?;
                    originals.extend(below);
                    Ok(Transformed::yes(input))
                })?
                .data;
            if !originals.is_empty() {
                node = node.recompute_schema()?;
            }
            if let LogicalPlan::SubqueryAlias(it) = &node {
                let outside = |column: Column| Column::new(Some(it.alias.clone()), column.name);
                originals = originals.into_iter().map(|(double, long)| (outside(double), outside(long))).collect();
            }
            node
        }
        other => guard_node(other, stored, names)?,
    };
    Ok((node, originals))
}

/// Whether [`original`] can tell which long a value is. If so, adds the columns that it passes on to `read`.
fn can_follow(value: &Expr, schema: &DFSchema, read: &mut Vec<Column>) -> bool {
    fn follow(value: &Expr, read: &mut Vec<Column>) -> bool {
        let choices = subtypes::choices(value);
        match value {
            Expr::Column(column) => read.push(column.clone()),
            Expr::ScalarSubquery(_) => return false,
            Expr::Alias(it) => return follow(&it.expr, read),
            _ if !choices.is_empty() => return choices.into_iter().all(|it| follow(it, read)),
            _ => return subtypes::passed_on_mut(&mut value.clone()).is_empty(),
        }
        true
    }
    let mut own = Vec::new();
    // The original repeats parts of the value.
    let can = value.get_type(schema).is_ok_and(|kind| kind.is_floating())
        && !value.is_volatile()
        && !has_subquery(value)
        && follow(value, &mut own);
    read.extend(own.into_iter().filter(|_| can));
    can
}

/// The long that a double was made from, or null in the rows in which it was not. `None` if it never is a rounded one.
fn original(value: &Expr, schema: &DFSchema, below: &Originals) -> Option<Expr> {
    let choices = subtypes::choices(value);
    let longs: Vec<_> = choices.iter().map(|it| original(it, schema, below)).collect();
    let has_any = longs.iter().any(Option::is_some);
    let mut longs = longs.into_iter().map(|it| it.unwrap_or_else(no_long));
    match value {
        Expr::Literal(ScalarValue::Int64(Some(long)), _) if long.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS => None,
        _ if is_long(value, schema) => Some(value.clone()),
        Expr::Column(column) => below.get(column).cloned().map(Expr::Column),
        Expr::Alias(it) => original(&it.expr, schema, below),
        // A cast that the query wrote is inside a call, and so is not reached.
        Expr::Cast(it) if is_long(&it.expr, schema) => original(&it.expr, schema, below),
        _ if !has_any => None,
        Expr::Case(case) => {
            let mut case = case.clone();
            case.when_then_expr.iter_mut().for_each(|(_, then)| **then = longs.next().unwrap_or_default());
            case.else_expr = longs.next().map(Box::new);
            Some(Expr::Case(case))
        }
        Expr::ScalarFunction(call) if call.name() == "coalesce" => {
            Some(first_of(choices.into_iter().map(|it| it.clone().is_not_null()).zip(longs), no_long()))
        }
        // Of those that are equal as doubles, a long may be the true choice.
        _ => {
            let is_chosen = |(choice, long): (&Expr, Expr)| {
                let choice = cast(choice.clone(), DataType::Float64);
                (long.clone().is_not_null().and(choice.eq(value.clone())), long)
            };
            Some(first_of(choices.into_iter().zip(longs).filter(|it| it.1 != no_long()).map(is_chosen), no_long()))
        }
    }
}

fn is_long(value: &Expr, schema: &DFSchema) -> bool {
    value.get_type(schema).is_ok_and(|kind| kind == DataType::Int64)
}

/// [`guard`], for a value of `node`, whose column keeps its name.
fn guard_named(value: &mut Expr, node: &LogicalPlan, read: &mut Vec<Column>) -> Result<()> {
    let mut guarded = value.clone();
    guard(&mut guarded, &merge_schema(&node.inputs()), read)?;
    if guarded != *value {
        *value = NamePreserver::new(node).save(value).restore(guarded);
    }
    Ok(())
}

/// Checks the longs of a node that takes no further column along.
fn guard_node(mut node: LogicalPlan, stored: &Places, names: &AliasGenerator) -> Result<LogicalPlan> {
    let (reader, width) = (node.clone(), node.schema().fields().len());
    let mut read: Vec<_> = stored.iter().filter_map(|place| column_at(&node, *place).try_as_col().cloned()).collect();
    if matches!(node, LogicalPlan::Aggregate(_)) {
        read.clear();
    }
    let values: Vec<(usize, &mut Expr)> = match &mut node {
        LogicalPlan::Values(it) => it.values.iter_mut().flat_map(|row| row.iter_mut().enumerate()).collect(),
        LogicalPlan::Aggregate(it) => {
            it.group_expr.iter_mut().enumerate().chain((width - it.aggr_expr.len()..).zip(&mut it.aggr_expr)).collect()
        }
        LogicalPlan::Window(it) => (width - it.window_expr.len()..).zip(&mut it.window_expr).collect(),
        _ => Vec::new(),
    };
    for (_, value) in values.into_iter().filter(|(place, _)| stored.contains(place)) {
        guard_named(value, &reader, &mut read)?;
    }
    let by_place = match &node {
        LogicalPlan::Unnest(it) => Some(stored.iter().map(|place| it.dependency_indices[*place]).collect()),
        LogicalPlan::Subquery(_) | LogicalPlan::Distinct(Distinct::All(_)) => Some(stored.clone()),
        _ => None,
    };
    let guard_input = |input: LogicalPlan| {
        let by_name = || read.iter().filter_map(|it| input.schema().maybe_index_of_column(it)).collect();
        let stored = by_place.clone().unwrap_or_else(by_name);
        checked(input, &stored, names).map(Transformed::yes)
    };
    node.map_children(guard_input).data()
}

/// Guards a value that is stored, and adds the columns that it passes on to `read`.
fn guard(value: &mut Expr, schema: &DFSchema, read: &mut Vec<Column>) -> Result<()> {
    let has_doubles = value.get_type(schema).is_ok_and(|kind| element_of(&kind).unwrap_or(&kind).is_floating());
    match value {
        _ if !has_doubles => {}
        Expr::Column(column) => read.push(column.clone()),
        Expr::Alias(it) => guard(&mut it.expr, schema, read)?,
        Expr::Cast(it) if is_long(&it.expr, schema) => *value = lossless(mem::take(&mut it.expr)),
        Expr::Cast(_) => whole_numbers::guard_long(value, schema),
        Expr::ScalarSubquery(it) => it.subquery = Arc::new(keep_longs_whole((*it.subquery).clone())?),
        _ => {
            for operand in subtypes::passed_on_mut(value) {
                match is_long(operand, schema) {
                    true => *operand = lossless(mem::take(operand)),
                    false => guard(operand, schema, read)?,
                }
            }
        }
    }
    Ok(())
}

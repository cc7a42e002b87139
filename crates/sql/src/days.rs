//! Conversions between dates and strings. To the planner a date is only a time at midnight. So it would write one with a time
//! of day, and read `'2024-02-29 +00'` as an instant, which in New York is on the day before.

use crate::{
    Dialect, bounds,
    day_counts::{self, DayCounter},
    exact,
    functions::{
        self,
        time::{WRITTEN_DAY, WRITTEN_MIDNIGHT},
    },
    inference,
    nested::dates::{self, Dates},
    origins::{self, Origin},
};
use baton_pg_catalog::Type;
use baton_types::{
    ColumnType, Zone,
    time_text::{OffsetDay, day_with_foreign_offset},
};
use datafusion::{
    arrow::datatypes::Field,
    common::{
        DFSchema,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        Cast, Expr, ExprSchemable, Join, LogicalPlan, TryCast, cast,
        expr::{InSubquery, Placeholder, SetComparison},
        expr_rewriter::NamePreserver,
        lit,
        utils::merge_schema,
    },
};
use std::{mem, slice, sync::Arc};

/// How the ids of the placeholders start that stand for a day with an offset.
const OFFSET_DAY: &str = "day ";

/// Whether a string may stand for another day than that of its instant. The plan cache must let the planner see it.
pub fn is_in_doubt(text: &str, zone: Option<Zone>) -> bool {
    day_with_foreign_offset(text, zone).is_some()
}

/// Reads a literal with an offset as its day, where a parameter would be a date. The plan's types must not be resolved yet.
///
/// [`inference`] knows which placeholders meet a date. So it is asked about a copy of the plan, which has placeholders where
/// the strings in doubt were.
pub fn apply(plan: LogicalPlan, zone: Option<Zone>, dialect: Dialect) -> Result<LogicalPlan> {
    let in_doubt = |term: &Expr| day_with_foreign_offset(term.as_literal()?.try_as_str()??, zone);
    let mut has_doubt = false;
    bounds::for_each_term(&plan, |term| has_doubt |= in_doubt(term).is_some())?;
    if !has_doubt || !reads_written_days(dialect) {
        return Ok(plan);
    }
    let mut days = 0;
    let copy = map_terms(plan.clone(), |term| match term {
        _ if in_doubt(term).is_some() => Some(placeholder(next_id(&mut days), ColumnType::String)),
        // `COALESCE` and its like have cast their strings already.
        Expr::Cast(cast) if let Expr::Placeholder(it) = &*cast.expr => {
            let is_marked_time = it.id.starts_with(OFFSET_DAY) && cast.field.data_type().is_temporal();
            is_marked_time.then(|| placeholder(it.id.clone(), ColumnType::Timestamp))
        }
        _ => None,
    })?;
    let (types, mut days) = (inference::finer_types(&copy)?, 0);
    map_terms(plan, |term| {
        let means_day = |written: &OffsetDay| match types.get(&next_id(&mut days)).copied().flatten() {
            Some(Type::DATE) => written.is_midnight,
            Some(Type::TIMESTAMP) => !written.has_clock,
            _ => false,
        };
        in_doubt(term).filter(means_day).map(|written| lit(written.day.to_string()))
    })
}

/// Druid has no dates but rounded instants.
fn reads_written_days(dialect: Dialect) -> bool {
    !dialect.is_druids
}

fn next_id(count: &mut usize) -> String {
    *count += 1;
    format!("{OFFSET_DAY}{count}")
}

fn placeholder(id: String, kind: ColumnType) -> Expr {
    Expr::Placeholder(Placeholder::new_with_field(id, Some(Field::new("", kind.arrow(), true).into())))
}

/// Replaces terms from the leaves up, always in the same order.
fn map_terms(plan: LogicalPlan, mut replace: impl FnMut(&Expr) -> Option<Expr>) -> Result<LogicalPlan> {
    let mut term = |old: Expr| Ok(replace(&old).map_or(Transformed::no(old), Transformed::yes));
    plan.transform_up_with_subqueries(|node| map_keeping_names(node, |expr| expr.transform_up(&mut term))).data()
}

fn map_keeping_names(
    node: LogicalPlan,
    mut map: impl FnMut(Expr) -> Result<Transformed<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    let names = NamePreserver::new(&node);
    let mut rewrite = |expr: Expr| {
        let (name, new) = (names.save(&expr), map(expr)?);
        Ok(if new.transformed { new.update_data(|expr| name.restore(expr)) } else { new })
    };
    node.map_expressions(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(&mut rewrite),
        _ => rewrite(expr),
    })
}

/// Makes the casts between dates and strings go by the day, in a plan whose types are resolved.
pub fn convert(plan: LogicalPlan, zone: Option<Zone>, dialect: Dialect) -> Result<LogicalPlan> {
    let mut has_dates = false;
    bounds::for_each_term(&plan, |term| has_dates |= dates::cast_to_date(term).is_some())?;
    plan.apply_with_subqueries(|node| {
        has_dates |= matches!(node, LogicalPlan::TableScan(_))
            && (0..node.schema().fields().len()).any(|place| dates::is_date(node, place));
        Ok(TreeNodeRecursion::Continue)
    })?;
    if has_dates {
        let plan = match zone.filter(|_| reads_written_days(dialect)) {
            Some(zone) => with_one_kind_of_bucket(plan, zone)?,
            None => plan,
        };
        convert_node(plan, &[], zone, dialect).data()
    } else {
        Ok(plan)
    }
}

/// A query that puts times in buckets may compare those with the buckets of dates, which must then start at the same instants.
fn with_one_kind_of_bucket(plan: LogicalPlan, zone: Zone) -> Result<LogicalPlan> {
    let (mut around, mut has_times) = (Vec::new(), false);
    plan.apply_with_subqueries(|node| {
        // The rows that a subquery can read are met before it.
        if let LogicalPlan::Join(join) = node {
            around.push(LogicalPlan::clone(&join.left));
        }
        node.apply_subqueries(|_| {
            around.extend(node.inputs().into_iter().cloned());
            Ok(TreeNodeRecursion::Continue)
        })?;
        let is_of_time = |term: &Expr| Ok(buckets_date(term, &around, &node.inputs()) == Some(false));
        node.apply_expressions(|expr| {
            has_times |= expr.exists(is_of_time)?;
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    if !has_times {
        return Ok(plan);
    }
    let rewrite = |node: LogicalPlan| {
        let inputs: Vec<_> = node.inputs().into_iter().cloned().collect();
        let inputs = Vec::from_iter(&inputs);
        let term = |mut term: Expr| {
            let is_of_date = buckets_date(&term, &around, &inputs) == Some(true);
            if is_of_date {
                day_counts::bucket_as_time(&mut term, zone);
            }
            Ok(Transformed::new_transformed(term, is_of_date))
        };
        map_keeping_names(node, |expr| expr.transform_up(term))
    };
    plan.transform_up_with_subqueries(rewrite).data()
}

/// Whether `term` puts a date in a bucket, or else a time. `None` if it does neither.
fn buckets_date(term: &Expr, around: &[LogicalPlan], inputs: &[&LogicalPlan]) -> Option<bool> {
    let value = day_counts::bucketed(term)?;
    let rows = Vec::from_iter(around.iter().chain(inputs.iter().copied()));
    Some(Dates { with_casts: true, with_moved: true, rows: &rows }.include(value))
}

/// `outer` has the rows around a subquery.
fn convert_node(
    mut node: LogicalPlan,
    outer: &[&LogicalPlan],
    zone: Option<Zone>,
    dialect: Dialect,
) -> Result<Transformed<LogicalPlan>> {
    let inputs: Vec<_> = node.inputs().into_iter().cloned().collect();
    let (schema, rows) = (merge_schema(&node.inputs()), Vec::from_iter(outer.iter().copied().chain(&inputs)));
    let converter =
        Converter { dates: Dates { with_casts: true, with_moved: false, rows: &rows }, schema: &schema, zone, dialect };
    // The right side of a `LATERAL` join reads the row of the left.
    let below = if matches!(node, LogicalPlan::Join(_)) { &rows[..=outer.len()] } else { outer };
    if reads_written_days(dialect) {
        converter.read_across_inputs(&mut node, outer);
    }
    node.map_subqueries(|subquery| convert_node(subquery, &rows, zone, dialect))?
        .transform_data(|node| map_keeping_names(node, |expr| expr.transform_down(|term| converter.term(term))))?
        .transform_data(|node| node.map_children(|input| convert_node(input, below, zone, dialect)))
}

/// Converts the expressions of one node.
struct Converter<'a> {
    dates: Dates<'a>,
    schema: &'a DFSchema,
    zone: Option<Zone>,
    dialect: Dialect,
}

impl Converter<'_> {
    fn term(&self, mut term: Expr) -> Result<Transformed<Expr>> {
        if let Some(zone) = self.zone.filter(|_| reads_written_days(self.dialect)) {
            let counter = DayCounter { dates: Dates { with_moved: true, ..self.dates }, schema: self.schema, zone };
            if counter.rewrite(&mut term)? {
                return Ok(Transformed::yes(term));
            }
        }
        let (is_cast_to_date, is_among_dates) = (dates::cast_to_date(&term).is_some(), self.is_among_dates(&term)?);
        match &mut term {
            Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field })
                if field.data_type().is_string() && self.dates.include(expr) =>
            {
                let day = dates::day_text(cast(mem::take(&mut **expr), ColumnType::Timestamp.arrow()), self.zone);
                return Ok(Transformed::yes(cast(day, field.data_type().clone())));
            }
            Expr::AggregateFunction(_) | Expr::WindowFunction(_) => exact::join_times_as_millis(&mut term, self.schema),
            _ if !reads_written_days(self.dialect) => return Ok(Transformed::no(term)),
            Expr::ScalarFunction(named) if is_cast_to_date => {
                if let Expr::ScalarFunction(rounded) = &mut named.args[0] {
                    self.read_with(WRITTEN_DAY, &mut rounded.args[1], self.schema);
                }
            }
            Expr::InSubquery(InSubquery { expr, subquery, .. })
            | Expr::SetComparison(SetComparison { expr, subquery, .. }) => {
                let values = match &mut **expr {
                    Expr::ScalarFunction(tuple) if tuple.name() == "struct" => &mut tuple.args[..],
                    value => slice::from_mut(value),
                };
                for (place, value) in values.iter_mut().enumerate().take(subquery.subquery.schema().fields().len()) {
                    if self.dates.are_in(&subquery.subquery, place) {
                        self.read_beside_date(value);
                    } else if self.dates.include(value) {
                        self.read_column(&mut subquery.subquery, place);
                    }
                }
            }
            _ if is_among_dates => {
                return term.map_children(|mut value| {
                    self.read_beside_date(&mut value);
                    Ok(Transformed::yes(value))
                });
            }
            _ => return Ok(Transformed::no(term)),
        }
        Ok(Transformed::yes(term))
    }

    /// Reads the strings that meet dates in no expression: in the keys of `USING`, `NATURAL`, `INTERSECT` and `EXCEPT`, and in
    /// the columns of a `UNION`.
    fn read_across_inputs(&self, node: &mut LogicalPlan, outer: &[&LogicalPlan]) {
        match node {
            // The two sides may have columns of the same name.
            LogicalPlan::Join(Join { left, right, on, .. }) => {
                let rows = [outer, &[&**left, &**right]].concat();
                for (left_key, right_key) in on {
                    if (Dates { rows: &rows[..=outer.len()], ..self.dates }).include(left_key) {
                        self.read_with(WRITTEN_MIDNIGHT, right_key, right.schema());
                    } else if (Dates { rows: &rows, ..self.dates }).include(right_key) {
                        self.read_with(WRITTEN_MIDNIGHT, left_key, left.schema());
                    }
                }
            }
            LogicalPlan::Union(union) => {
                let dates = Dates { rows: outer, ..self.dates };
                let schema = union.schema.clone();
                for place in (0..schema.fields().len()).filter(|it| schema.field(*it).data_type().is_temporal()) {
                    let mut others: Vec<_> = union.inputs.iter().flat_map(|it| branches(it)).collect();
                    others.retain(|it| {
                        !matches!(it, LogicalPlan::Projection(top) if reads_time(&top.expr[place], top.input.schema()))
                            && origins::of_place(it, place, &[]) != Origin::Null
                    });
                    if !others.is_empty() && others.into_iter().all(|it| dates.are_in(it, place)) {
                        union.inputs.iter_mut().for_each(|branch| self.read_column(branch, place));
                    }
                }
            }
            _ => {}
        }
    }

    /// Reads a column of strings that stands beside dates. Its cast is in the plan's projection.
    fn read_column(&self, plan: &mut Arc<LogicalPlan>, place: usize) {
        if let LogicalPlan::Projection(top) = Arc::make_mut(plan) {
            self.read_with(WRITTEN_MIDNIGHT, &mut top.expr[place], top.input.schema());
        }
    }

    /// Whether `term` compares or picks values, some of which are strings that are read as times, and the others dates.
    fn is_among_dates(&self, term: &Expr) -> Result<bool> {
        let has_one_type = match term {
            Expr::ScalarFunction(call) => matches!(call.name(), "coalesce" | "greatest" | "least" | "nullif"),
            other => matches!(other, Expr::BinaryExpr(_) | Expr::Between(_) | Expr::InList(_) | Expr::Case(_)),
        };
        let mut values = Vec::new();
        term.apply_children(|value| {
            values.push(value);
            Ok(TreeNodeRecursion::Continue)
        })?;
        if !has_one_type || !values.iter().any(|it| reads_time(it, self.schema)) {
            return Ok(false);
        }
        values.retain(|it| !reads_time(it, self.schema) && it.get_type(self.schema).is_ok_and(|it| it.is_temporal()));
        Ok(!values.is_empty() && values.into_iter().all(|it| self.dates.include(it)))
    }

    /// A string that is spelled out has been read by [`apply`], and may have a fraction of a millisecond.
    fn read_beside_date(&self, value: &mut Expr) {
        if !matches!(dates::uncast(value), Some(Expr::Literal(..) | Expr::Placeholder(_))) {
            self.read_with(WRITTEN_MIDNIGHT, value, self.schema);
        }
    }

    /// If `value` reads a string as a time, the string first goes through `function`.
    fn read_with(&self, function: &str, value: &mut Expr, schema: &DFSchema) {
        let reads_time = reads_time(value, schema);
        match value {
            Expr::Alias(it) => self.read_with(function, &mut it.expr, schema),
            Expr::Cast(Cast { expr, .. }) | Expr::TryCast(TryCast { expr, .. }) if reads_time => {
                let text = cast(mem::take(&mut **expr), ColumnType::String.arrow());
                **expr = functions::call(function, self.zone, vec![text]);
            }
            _ => {}
        }
    }
}

/// The plans whose rows a chain of `UNION`s joins.
fn branches(plan: &LogicalPlan) -> Vec<&LogicalPlan> {
    match plan {
        LogicalPlan::Union(_) | LogicalPlan::Distinct(_) => plan.inputs().into_iter().flat_map(branches).collect(),
        _ => vec![plan],
    }
}

/// Whether `value` is a cast of a string to a time.
fn reads_time(value: &Expr, schema: &DFSchema) -> bool {
    let value = if let Expr::Alias(it) = value { &it.expr } else { value };
    dates::uncast(value).is_some_and(|text| {
        value.get_type(schema).is_ok_and(|it| it.is_temporal()) && text.get_type(schema).is_ok_and(|it| it.is_string())
    })
}

//! Leaves only the stored types in a plan whose types are resolved. An array or a JSON value becomes its canonical text, and a date
//! the time of its midnight in UTC.

use super::{
    Calendar, JSON, Type, casts::CastKind, comparisons::is_constant, element_of, frames, is_nested, is_retyped,
    lowered_type, map_keeping_names, shown_kind, sketches,
};
use crate::{
    definitions::summary::Kept,
    error::{invalid, unsupported},
    functions::{self, APPROX_DISTINCT, NAMED, json::CHECKED_PATH},
    pushdown::project_as,
    resolve::catalog::{PlanSource, SourceKind},
    typing::nested::{
        calls::{self, TypedFunction},
        equality,
        syntax::PATH_FUNCTIONS,
        typed::{self, Typed},
    },
};
use baton_types::ColumnType;
use datafusion::{
    arrow::datatypes::{DataType, FieldRef, Schema},
    common::{
        DFSchema, DFSchemaRef, ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::{DataFusionError, Result},
    functions_aggregate::first_last::first_value_udaf,
    logical_expr::{
        Between, BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator, SortExpr, Subquery,
        TryCast, Union, WindowFrameBound, expr::SetComparison, expr_rewriter::NamePreserver, lit, utils::merge_schema,
        when,
    },
};
use std::{mem, sync::Arc};

/// Besides those of [`calls`], the functions that take arrays. They count or pick values, and do not look into them.
const OPAQUE_FUNCTIONS: [&str; 13] = [
    APPROX_DISTINCT,
    NAMED,
    "array_agg",
    "coalesce",
    "count",
    "estimate",
    "first_value",
    "grouping",
    "lag",
    "last_value",
    "lead",
    "nth_value",
    "nullif",
];

/// Gives the plan in the stored types alone, and the type as which each column of its result is shown.
pub fn lower(mut plan: LogicalPlan, calendar: Calendar, is_summary: bool) -> Result<(LogicalPlan, Vec<ColumnType>)> {
    let result = plan.schema().clone();
    let kinds = result.fields().iter().map(|field| shown_kind(field.data_type())).collect();
    if !needs_lowering(&plan)? {
        return Ok((plan, kinds));
    }
    let is_wall_time = |field: &FieldRef| matches!(Type::of(field.data_type()), Type::Midnight | Type::Local);
    if calendar.zone.is_some() && result.fields().iter().any(is_wall_time) {
        let shown = |(column, field)| match is_wall_time(field) {
            true => Expr::Cast(Cast::new(Expr::Column(column).into(), Type::Time.arrow())),
            false => Expr::Column(column),
        };
        plan = project_as(plan, result.columns().into_iter().zip(result.fields()).map(shown).collect(), &result)?;
    }
    let by_value = |node| {
        let node = equality::compare(node)?;
        if is_summary { Ok(node) } else { node.transform_data(equality::group) }
    };
    let plan = plan.transform_up_with_subqueries(json_extremes)?.data.transform_up_with_subqueries(by_value)?.data;
    let plan = plan.transform_down_up_with_subqueries(|node| lower_expressions(node, calendar), lower_schema)?;
    Ok((plan.data, kinds))
}

/// Whether only the planner has this type. Intervals are left to [`crate::optimizer::exact`].
fn is_planners(kind: &DataType) -> bool {
    matches!(Type::of(kind), Type::Local | Type::Date | Type::Midnight | Type::DayCount | Type::Sketch(_))
        || is_nested(kind)
}

fn needs_lowering(plan: &LogicalPlan) -> Result<bool> {
    let is_typed = |term: &Expr| {
        Ok(match term {
            Expr::ScalarFunction(call) => TypedFunction::of(call).is_some() || is_retyped(call),
            Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. }) => is_planners(field.data_type()),
            Expr::Placeholder(it) => it.field.as_ref().is_some_and(|field| is_planners(field.data_type())),
            other => matches!(other, Expr::WindowFunction(_)),
        })
    };
    let mut found = false;
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(_) | LogicalPlan::EmptyRelation(_) = node {
            found |= node.schema().fields().iter().any(|field| is_planners(field.data_type()));
        }
        node.apply_expressions(|expr| {
            found = found || expr.exists(is_typed)?;
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(found)
}

/// Makes a cast of a string to a date that the planner added give a whole day, as one that the query wrote does.
fn to_whole_day(value: &mut Expr, schema: &DFSchema) {
    match value {
        Expr::Alias(it) => to_whole_day(&mut it.expr, schema),
        Expr::Cast(it)
            if Type::of(it.field.data_type()) == Type::Date && Type::of_expr(&it.expr, schema) == Type::Text =>
        {
            *value = functions::library_call(NAMED, vec![mem::take(value), lit("")]);
        }
        _ => {}
    }
}

/// Makes `MIN` and `MAX` of JSON those of its sort key, from which the value is taken again above the node.
fn json_extremes(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if !matches!(node, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_)) {
        return Ok(Transformed::no(node));
    }
    let (input, wanted) = (merge_schema(&node.inputs()), node.schema().clone());
    let by_key = |mut term: Expr| {
        let (function, arguments) = match &mut term {
            Expr::AggregateFunction(it) => (it.func.name(), &mut it.params.args[..]),
            Expr::WindowFunction(it) => (it.fun.name(), &mut it.params.args[..]),
            _ => return Ok(Transformed::no(term)),
        };
        match (function, arguments) {
            ("min" | "max", [value]) if value.get_type(&input)? == JSON => {
                *value = calls::typed_call(calls::SORT_KEY, mem::take(value));
                Ok(Transformed::yes(term))
            }
            _ => Ok(Transformed::no(term)),
        }
    };
    let keyed = map_keeping_names(node, &mut |expr| expr.transform_down(by_key))?;
    if !keyed.transformed {
        return Ok(keyed);
    }
    let node = keyed.data.recompute_schema()?;
    let value = |(place, column)| match node.schema().field(place).data_type() == wanted.field(place).data_type() {
        true => Expr::Column(column),
        false => calls::typed_call(calls::OF_SORT_KEY, Expr::Column(column)),
    };
    let columns = node.schema().columns().into_iter().enumerate().map(value).collect();
    project_as(node, columns, &wanted).map(Transformed::yes)
}

/// Lowers a node's expressions. This runs before the node's inputs are lowered, while they still have the planner's types.
fn lower_expressions(mut node: LogicalPlan, calendar: Calendar) -> Result<Transformed<LogicalPlan>> {
    let schema = merge_schema(&node.inputs());
    let lowering = Lowering { schema: &schema, calendar };
    match &mut node {
        // The two sides may have columns of the same name.
        LogicalPlan::Join(join) => {
            for (left, right) in &mut join.on {
                *left = Lowering { schema: join.left.schema(), calendar }.expr(mem::take(left))?;
                *right = Lowering { schema: join.right.schema(), calendar }.expr(mem::take(right))?;
            }
            join.filter = join.filter.take().map(|it| lowering.expr(it)).transpose()?;
        }
        LogicalPlan::Union(union) => {
            for branch in &mut union.inputs {
                if let LogicalPlan::Projection(top) = Arc::make_mut(branch) {
                    top.expr.iter_mut().for_each(|it| to_whole_day(it, top.input.schema()));
                }
            }
        }
        LogicalPlan::Unnest(unnest) => {
            let listed = |column| match unnest.exec_columns.contains(&column) {
                true => calls::typed_call(calls::TO_LIST, Expr::Column(column)),
                false => Expr::Column(column),
            };
            let (input, columns) = (LogicalPlan::clone(&unnest.input), schema.columns().into_iter().map(listed));
            unnest.input = Arc::new(project_as(input, columns.collect(), &schema)?);
        }
        LogicalPlan::Sort(sort) => lowering.order_by(&mut sort.expr)?,
        LogicalPlan::Subquery(subquery) => lowering.outer_columns(subquery)?,
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.iter().try_for_each(|key| lowering.check_key(key))?,
        _ => {}
    }
    let names = NamePreserver::new(&node);
    let lower = |expr: Expr| -> Result<_> {
        let name = names.save(&expr);
        Ok(Transformed::yes(name.restore(lowering.expr(expr)?)))
    };
    match node {
        LogicalPlan::Join(_) | LogicalPlan::Sort(_) | LogicalPlan::Unnest(_) => Ok(Transformed::yes(node)),
        // `map_expressions` would work out a projection's types at once, from an input that is not lowered yet.
        LogicalPlan::Projection(mut projection) => {
            projection.expr = projection.expr.into_iter().map(|it| lower(it).data()).collect::<Result<_>>()?;
            Ok(Transformed::yes(LogicalPlan::Projection(projection)))
        }
        _ => node.map_expressions(|expr| match expr {
            Expr::GroupingSet(_) => expr.map_children(lower),
            _ => lower(expr),
        }),
    }
}

fn lowered_field(field: &FieldRef) -> FieldRef {
    Arc::new(field.as_ref().clone().with_data_type(lowered_type(field.data_type())))
}

fn lowered_schema(schema: &DFSchema) -> Result<DFSchemaRef> {
    let fields = schema.iter().map(|(table, field)| (table.cloned(), lowered_field(field)));
    Ok(Arc::new(DFSchema::new_with_metadata(fields.collect(), schema.metadata().clone())?))
}

/// Updates a node's schema to the lowered types. This runs after the node's inputs are lowered.
fn lower_schema(mut node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match &mut node {
        LogicalPlan::Values(values) => values.schema = lowered_schema(&values.schema)?,
        LogicalPlan::EmptyRelation(empty) => empty.schema = lowered_schema(&empty.schema)?,
        LogicalPlan::Union(union) => *union = Union::try_new_with_loose_types(mem::take(&mut union.inputs))?,
        LogicalPlan::TableScan(scan) if let Some(source) = PlanSource::of(scan) => {
            let origin = match &source.origin {
                SourceKind::Table(table) => SourceKind::Table(table.clone()),
                SourceKind::System(name) => SourceKind::System(name),
                _ => return Ok(Transformed::no(node)),
            };
            let schema = Arc::new(Schema::new(source.schema.fields().iter().map(lowered_field).collect::<Vec<_>>()));
            let rows =
                LogicalPlanBuilder::scan(scan.table_name.clone(), Arc::new(PlanSource { origin, schema }), None)?;
            return rows.build().map(Transformed::yes);
        }
        LogicalPlan::Window(window) if window.window_expr.iter().any(frames::is_by_wall_clock) => {
            return frames::one_window_each(window.clone()).map(Transformed::yes);
        }
        _ => {}
    }
    node.recompute_schema().map(Transformed::yes)
}

/// JSON would be compared as its text, in which 10 is less than 9.
fn unordered_json() -> DataFusionError {
    unsupported("a JSON value is neither less nor greater than another; compare JSON_VALUE(... RETURNING type)")
}

/// Lowers expressions over columns of these types.
#[derive(Clone, Copy)]
struct Lowering<'a> {
    schema: &'a DFSchema,
    calendar: Calendar,
}

impl Lowering<'_> {
    fn typed(self, expr: Expr) -> Result<Typed> {
        let kind = expr.get_type(self.schema)?;
        Ok(Typed::new(self.expr(expr)?, kind))
    }

    fn is_array(self, expr: &Expr) -> bool {
        expr.get_type(self.schema).is_ok_and(|kind| element_of(&kind).is_some())
    }

    fn is_json(self, expr: &Expr) -> bool {
        expr.get_type(self.schema).is_ok_and(|kind| shown_kind(&kind) == ColumnType::Json)
    }

    /// In an array, in JSON and in `STRING_AGG`, a date is the time at which it starts.
    fn day_to_time(self, value: &mut Expr) {
        if matches!(Type::of_expr(value, self.schema), Type::Date | Type::Midnight | Type::Local) {
            *value = Expr::Cast(Cast::new(mem::take(value).into(), Type::Time.arrow()));
        }
    }

    fn collect_days_as_times(self, function: &str, arguments: &mut [Expr]) {
        match (function, arguments) {
            ("array_agg", [value]) => self.day_to_time(value),
            ("string_agg", [Expr::Cast(text), ..]) => self.day_to_time(&mut text.expr),
            _ => {}
        }
    }

    /// A cast between stored types is left to [`crate::optimizer::exact`], which must still tell the query's from the planner's.
    fn cast(self, mut cast: Expr, kind: CastKind) -> Result<Expr> {
        if let Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field }) = &mut cast
            && let (from, to) = (value.get_type(self.schema)?, field.data_type())
            && (is_planners(&from) || is_planners(to))
        {
            return self.calendar.cast(self.expr(mem::take(value))?, &from, to, kind);
        }
        self.children(cast)
    }

    fn children(self, expr: Expr) -> Result<Expr> {
        expr.map_children(|child| self.expr(child).map(Transformed::yes)).data()
    }

    fn expr(self, mut expr: Expr) -> Result<Expr> {
        use Operator::{Gt, GtEq, Lt, LtEq};
        sketches::choose_function(&mut expr, self.schema)?;
        match &mut expr {
            Expr::ScalarFunction(call) if let Some(function) = TypedFunction::of(call) => {
                let arguments = call.args.iter().cloned().map(|mut argument| {
                    self.day_to_time(&mut argument);
                    self.typed(argument)
                });
                let arguments = arguments.collect::<Result<Vec<_>>>()?;
                function.check_types(&arguments)?;
                // The operands of these operators are arrays, so a null is no element, as it is to Druid's functions.
                let is_operator = [calls::HAS_ALL, calls::OVERLAPS].contains(&call.name());
                let scalars = arguments.iter().filter(|it| is_operator && element_of(&it.kind).is_none());
                let nullable = scalars.filter(|it| it.expr.as_literal().is_none_or(ScalarValue::is_null));
                let is_known = nullable.map(|it| it.expr.clone().is_not_null()).reduce(Expr::and);
                let mut lowered = function.lower(arguments)?.expr;
                if let Some(is_known) = is_known {
                    lowered = when(is_known, lowered).end()?;
                }
                let has_path = PATH_FUNCTIONS.contains(&call.name());
                return Ok(if has_path { with_checked_path(lowered) } else { lowered });
            }
            Expr::ScalarFunction(call) if is_retyped(call) => return self.expr(call.args.swap_remove(0)),
            // A cast that the query wrote is wrapped in `named`.
            Expr::ScalarFunction(call) if call.name() == NAMED && matches!(call.args[0], Expr::Cast(_)) => {
                call.args[0] = self.cast(mem::take(&mut call.args[0]), CastKind::Cast)?;
                return Ok(expr);
            }
            Expr::ScalarFunction(call)
                if matches!(call.name(), "greatest" | "least") && call.args.iter().any(|it| self.is_json(it)) =>
            {
                return Err(unordered_json());
            }
            Expr::ScalarFunction(call) if call.name().starts_with(Kept::PREFIX) => {}
            Expr::ScalarFunction(call) => self.check_arguments(call.name(), &call.args)?,
            Expr::Cast(_) => return self.cast(expr, CastKind::Implicit),
            Expr::TryCast(_) => return self.cast(expr, CastKind::TryCast),
            Expr::BinaryExpr(BinaryExpr { left: value, op: Lt | LtEq | Gt | GtEq, .. })
            | Expr::Between(Between { expr: value, .. })
            | Expr::SetComparison(SetComparison { expr: value, op: Lt | LtEq | Gt | GtEq, .. })
                if self.is_json(value) =>
            {
                return Err(unordered_json());
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Lt | LtEq | Gt | GtEq, right }) if self.is_array(left) => {
                return self.by_sort_keys([left, right]).map(|()| expr);
            }
            Expr::Between(it) if self.is_array(&it.expr) => {
                return self.by_sort_keys([&mut it.expr, &mut it.low, &mut it.high]).map(|()| expr);
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right })
                if !op.supports_propagation()
                    && !matches!(op, Operator::IsDistinctFrom | Operator::IsNotDistinctFrom)
                    && (self.is_array(left) || self.is_array(right)) =>
            {
                return Err(unsupported(format!("{op} does not take arrays; use the ARRAY_ functions")));
            }
            Expr::AggregateFunction(call) => {
                if let ("min" | "max", [array]) = (call.func.name(), &call.params.args[..])
                    && self.is_array(array)
                {
                    call.params.order_by = vec![array.clone().sort(call.func.name() == "min", false)];
                    (call.func, call.params.distinct) = (first_value_udaf(), false);
                }
                self.check_arguments(call.func.name(), &call.params.args)?;
                self.collect_days_as_times(call.func.name(), &mut call.params.args);
                self.mark_sort_keys(&mut call.params.order_by);
            }
            Expr::WindowFunction(window) => {
                self.check_arguments(window.fun.name(), &window.params.args)?;
                self.collect_days_as_times(window.fun.name(), &mut window.params.args);
                self.calendar.order_frame(&mut window.params, self.schema)?;
                self.mark_sort_keys(&mut window.params.order_by);
                // DataFusion would convert the default itself, by Arrow's rules.
                if let ("lag" | "lead", [value, _, default]) = (window.fun.name(), &mut window.params.args[..])
                    && let kind = value.get_type(self.schema)?
                    && (is_nested(&kind) || Type::of(&kind).is_day_or_time())
                {
                    *default = Expr::Cast(Cast::new(Box::new(mem::take(default)), kind));
                    to_whole_day(default, self.schema);
                }
                let frame = &mut window.params.window_frame;
                for bound in [&mut frame.start_bound, &mut frame.end_bound] {
                    if let WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset) = bound {
                        lower_constant(offset)?;
                    }
                }
            }
            Expr::SetComparison(it) if self.is_array(&it.expr) => {
                return Err(unsupported("ANY and ALL do not compare arrays with a subquery; use IN or EXISTS"));
            }
            Expr::Literal(value, _) => lower_constant(value)?,
            Expr::Placeholder(it) => it.field = it.field.as_ref().map(lowered_field),
            Expr::OuterReferenceColumn(field, _) => *field = lowered_field(field),
            Expr::ScalarSubquery(subquery) => self.outer_columns(subquery)?,
            Expr::Exists(it) => self.outer_columns(&mut it.subquery)?,
            Expr::InSubquery(it) => self.outer_columns(&mut it.subquery)?,
            Expr::SetComparison(it) => self.outer_columns(&mut it.subquery)?,
            _ => {}
        }
        self.children(expr)
    }

    fn outer_columns(self, subquery: &mut Subquery) -> Result<()> {
        subquery.outer_ref_columns.iter_mut().try_for_each(|column| self.expr(mem::take(column)).map(|it| *column = it))
    }

    /// Lowers `values` and replaces each array and JSON value by its sort key, because its text does not sort as it does.
    fn by_sort_keys<const COUNT: usize>(self, values: [&mut Expr; COUNT]) -> Result<()> {
        values.into_iter().try_for_each(|value| self.typed(mem::take(value)).map(|it| *value = it.sort_key()))
    }

    fn order_by(self, order: &mut [SortExpr]) -> Result<()> {
        order.iter_mut().try_for_each(|sort| self.by_sort_keys([&mut sort.expr]))
    }

    /// Like [`Self::order_by`], for keys that are still to be lowered.
    fn mark_sort_keys(self, order: &mut [SortExpr]) {
        for sort in order.iter_mut().filter(|sort| self.is_array(&sort.expr) || self.is_json(&sort.expr)) {
            sort.expr = calls::typed_call(calls::SORT_KEY, mem::take(&mut sort.expr));
        }
    }

    /// Refuses array arguments unless the function is in [`OPAQUE_FUNCTIONS`]. Any other function would work on the
    /// array's text, which is not what the query means.
    fn check_arguments(self, function: &str, arguments: &[Expr]) -> Result<()> {
        let is_array = |it: &Expr| self.is_array(it) || matches!(it, Expr::Cast(cast) if self.is_array(&cast.expr));
        if OPAQUE_FUNCTIONS.contains(&function) || !arguments.iter().any(is_array) {
            return Ok(());
        }
        let name = function.to_uppercase();
        Err(invalid(format!("{name} does not take an array here; use UNNEST, or one of the ARRAY_ functions")))
    }

    /// Refuses to group by the array that a multi-value (`MV`) function returns. Druid would make a group for each
    /// element of such a key, so a group for each array would be a wrong answer.
    fn check_key(self, key: &Expr) -> Result<()> {
        let is_multi_value = |name: &str| name != calls::TO_ARRAY && (name.starts_with("mv_") || name.ends_with("_mv"));
        match key {
            Expr::Alias(alias) => self.check_key(&alias.expr),
            Expr::ScalarFunction(call) if call.name() == calls::EQUALITY_KEY => self.check_key(&call.args[0]),
            Expr::ScalarFunction(call) if is_multi_value(call.name()) && self.is_array(key) => Err(unsupported(
                "to group by each of several values, write CROSS JOIN UNNEST(...) AS u(x), and group by x",
            )),
            _ => Ok(()),
        }
    }
}

/// Checks the path of a lowered call if it is computed. One that is written out has been checked with the query's text.
fn with_checked_path(mut lowered: Expr) -> Expr {
    if let Expr::ScalarFunction(call) = &mut lowered
        && let [document, path] = &mut call.args[..]
        && path.as_literal().is_none()
    {
        // Without the document, a constant path is still folded to a literal.
        let document = (!is_constant(path)).then(|| document.clone());
        *path = typed::call(CHECKED_PATH, Vec::from_iter([mem::take(path)].into_iter().chain(document)));
    }
    lowered
}

/// No query can write a literal of the planner's types, but DataFusion makes nulls of them, and the offsets of frames.
fn lower_constant(value: &mut ScalarValue) -> Result<()> {
    let kind = lowered_type(&value.data_type());
    if kind != value.data_type() {
        *value = if value.is_null() { ScalarValue::try_from(kind)? } else { value.cast_to(&kind)? };
    }
    Ok(())
}

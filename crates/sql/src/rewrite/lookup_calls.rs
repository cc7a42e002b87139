//! Druid's `LOOKUP(x, 'name')`, which reads a table that has a key and a value.
//!
//! A call is planned as a function that is named after its table, and is then replaced by a left join below its operator. The
//! key is unique, so the join neither adds nor drops a row, and the rewrites of [`crate::optimizer::joins`] apply to it as to any other.

use crate::{
    error::{invalid, unsupported},
    optimizer::order,
    parse::grammar,
    resolve::catalog::{PlanSource, SourceKind},
};
use baton_types::TIME;
use datafusion::{
    arrow::datatypes::DataType,
    common::{
        Column, TableReference,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Aggregate, ColumnarValue, Expr, ExprSchemable, JoinType, LogicalPlan, LogicalPlanBuilder, ScalarFunctionArgs,
        ScalarUDF, ScalarUDFImpl, Signature, Volatility, cast, expr_rewriter::NamePreserver, try_cast, when,
    },
    sql::sqlparser::ast,
};
use std::{
    hash::{Hash, Hasher},
    sync::Arc,
};

/// The function's name is this, followed by the table's.
const PREFIX: &str = "lookup in ";

/// The call that stands for `LOOKUP(key, table)`.
pub fn call(key: ast::Expr, table: &ast::Expr) -> Result<ast::Expr> {
    let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::SingleQuotedString(table), .. }) = table else {
        return Err(invalid("the second argument of LOOKUP must be a table's name in single quotes"));
    };
    let mut call = grammar::call("", [key]);
    if let ast::Expr::Function(function) = &mut call {
        function.name = ast::Ident::with_quote('"', format!("{PREFIX}{table}")).into();
    }
    Ok(call)
}

/// The function of that name, if it is one of these. `find` gives a table.
pub fn function(name: &str, find: impl FnOnce(&str) -> Result<PlanSource>) -> Option<Arc<ScalarUDF>> {
    let pairs = find(name.strip_prefix(PREFIX)?).and_then(Pairs::of).map_err(crate::error::classify);
    let signature = Signature::any(1, Volatility::Stable);
    Some(Arc::new(LookupCall { name: name.into(), pairs, signature }.into()))
}

/// A table, with the positions of its key and its value.
struct Pairs {
    source: Arc<PlanSource>,
    key: usize,
    value: usize,
}

impl Pairs {
    fn of(source: PlanSource) -> Result<Self> {
        let SourceKind::Table(table) = &source.origin else { return Err(invalid("LOOKUP reads only tables")) };
        let columns = || table.columns.queryable().map(|it| it.stored_name()).enumerate();
        let is_key = |name: &str| table.key.iter().any(|it| it == name);
        let keys = Vec::from_iter(columns().filter(|(_, name)| is_key(name)));
        let is_value = |name: &str| !is_key(name) && name != TIME && table.version.as_deref() != Some(name);
        let values = Vec::from_iter(columns().filter(|(_, name)| is_value(name)));
        let (&[(key, _)], &[(value, _)]) = (&keys[..], &values[..]) else {
            return Err(invalid(format!(
                "LOOKUP needs a table of two columns, one of which is its key; {} is none, so join it instead",
                table.name
            )));
        };
        Ok(Self { source: Arc::new(source), key, value })
    }

    /// Joins the table to `rows` under the name `alias`. Also returns its column of values.
    fn join(&self, rows: LogicalPlan, key: Expr, name: &str, alias: String) -> Result<(LogicalPlan, Expr)> {
        let alias = TableReference::bare(alias);
        let column = |at| Expr::Column(Column::new(Some(alias.clone()), self.source.schema.field(at).name()));
        // Druid's keys are strings, and it looks a number up by its digits.
        let key = match (key.get_type(rows.schema())?, self.source.schema.field(self.key).data_type()) {
            (given, wanted) if given == *wanted => key,
            (given, _) if crate::typing::element_of(&given).is_some() => {
                return Err(invalid("LOOKUP takes no array; write CROSS JOIN UNNEST(...) AS u(x), and look x up"));
            }
            (_, DataType::Utf8) => cast(key, DataType::Utf8),
            (DataType::Utf8, DataType::Int64) => try_cast(key, DataType::Int64),
            // As doubles, several large keys would be equal.
            (given, DataType::Int64) if given.is_floating() => {
                let whole = try_cast(key.clone(), DataType::Int64);
                when(whole.clone().eq(key), whole).end()?
            }
            _ => key,
        };
        let table = LogicalPlanBuilder::scan(TableReference::bare(name), self.source.clone(), None)?;
        let table = table.alias(alias.clone())?.build()?;
        let joined = LogicalPlanBuilder::from(rows).join_on(table, JoinType::Left, [key.eq(column(self.key))])?;
        Ok((joined.build()?, column(self.value)))
    }
}

struct LookupCall {
    name: String,
    pairs: Result<Pairs, baton_types::QueryError>,
    signature: Signature,
}

impl LookupCall {
    fn of(expr: &Expr) -> Option<(&Self, &Expr)> {
        let Expr::ScalarFunction(call) = expr else { return None };
        Some((call.func.inner().downcast_ref()?, call.args.first()?))
    }

    fn pairs(&self) -> Result<&Pairs> {
        self.pairs.as_ref().map_err(|error| crate::error::carry(error.clone()))
    }
}

impl ScalarUDFImpl for LookupCall {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        self.pairs().map(|it| it.source.schema.field(it.value).data_type().clone())
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Err(misplaced())
    }
}

impl PartialEq for LookupCall {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for LookupCall {}

impl Hash for LookupCall {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl std::fmt::Debug for LookupCall {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.name)
    }
}

pub fn misplaced() -> datafusion::error::DataFusionError {
    unsupported("LOOKUP works only in a query, and not in its VALUES or in a join's condition")
}

/// Replaces each call by a join. The result says whether there was any.
pub fn plan(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let mut joins = 0;
    plan.transform_up_with_subqueries(|node| {
        let has_call = |expr: &Expr| expr.exists(|it| Ok(LookupCall::of(it).is_some())).unwrap_or(true);
        if !node.expressions().iter().any(has_call) {
            return Ok(Transformed::no(node));
        }
        let [input] = node.inputs()[..] else { return Err(misplaced()) };
        // A join does not keep the order of its rows, which a function must.
        let (mut rows, position) = order::remember(input.clone(), &format!("(position {})", joins_in(input)))?;
        let mut values = Vec::<(Expr, Expr)>::new();
        let mut replace = |expr: Expr| {
            let Some((call, key)) = LookupCall::of(&expr) else { return Ok(Transformed::no(expr)) };
            if let Some((_, value)) = values.iter().find(|(known, _)| *known == expr) {
                return Ok(Transformed::yes(value.clone()));
            }
            joins += 1;
            crate::parse::bounds::check(joins < crate::parse::bounds::MAX_TABLES, "has too many joins and subqueries")?;
            let (name, alias) = (&call.name[PREFIX.len()..], format!("(lookup {})", joins_in(&rows) + 1));
            let (joined, value) = call.pairs()?.join(rows.clone(), key.clone(), name, alias)?;
            rows = joined;
            values.push((expr, value.clone()));
            Ok(Transformed::yes(value))
        };
        // The operators above know each result by its expression's text. An aggregate's results get theirs back by position,
        // since `GROUPING` does not find a key under an alias.
        let (names, is_aggregate) = (NamePreserver::new(&node), matches!(node, LogicalPlan::Aggregate(_)));
        let each = |expr: Expr| {
            let name = names.save(&expr);
            expr.transform_up(&mut replace).data().map(|it| if is_aggregate { it } else { name.restore(it) })
        };
        let expressions = node.expressions().into_iter().map(each).collect::<Result<_>>()?;
        if let Some(position) = position {
            rows = LogicalPlanBuilder::from(rows).sort([position])?.build()?;
        }
        let joined = node.with_new_exprs(expressions, vec![rows])?;
        let own_column = |(own, now): (Column, Column)| match is_aggregate && own != now {
            true => Expr::Column(now).alias_qualified(own.relation, own.name),
            false => Expr::Column(own),
        };
        let columns = node.schema().columns().into_iter().zip(joined.schema().columns());
        let own_columns = columns.filter(|(own, _)| own.name != Aggregate::INTERNAL_GROUPING_ID).map(own_column);
        LogicalPlanBuilder::from(joined).project(own_columns)?.build().map(Transformed::yes)
    })
}

/// How many joins `plan` has. A look-up is numbered by the joins below it, so the copies of a `WITH` query stay equal.
fn joins_in(plan: &LogicalPlan) -> usize {
    usize::from(matches!(plan, LogicalPlan::Join(_))) + plan.inputs().into_iter().map(joins_in).sum::<usize>()
}

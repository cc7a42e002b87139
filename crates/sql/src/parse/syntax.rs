//! The syntax that a query may use. Everything else that the parser reads is refused here, by name.
//!
//! The parser knows the clauses of many dialects, and DataFusion passes over some of them without a word. So every node
//! of the tree is taken apart without `..`: a field that a new parser adds does not compile until it is handled here.

use crate::{
    error::{flow, invalid, unsupported},
    functions,
    parse::walk,
    rewrite,
};
use baton_types::json;
use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        self, BinaryOperator, CeilFloorKind, Cte, Distinct, DuplicateTreatment, Expr, Fetch, Function, FunctionArg,
        FunctionArgExpr, FunctionArgumentClause, FunctionArgumentList, FunctionArguments, GroupByExpr, Interval, Join,
        JoinConstraint, JoinOperator, LimitClause, NamedWindowDefinition, NamedWindowExpr, OrderBy, OrderByExpr,
        OrderByKind, OrderByOptions, OrderBySort, Query, Select, SelectFlavor, SelectItem,
        SelectItemQualifiedWildcardKind, SetExpr, SetOperator, SetQuantifier, TableAlias, TableFactor,
        TableFunctionArgs, TableWithJoins, UnaryOperator, Value, Visit, Visitor, WildcardAdditionalOptions, WindowSpec,
        WindowType, With,
    },
};
use std::{fmt::Display, ops::ControlFlow};

/// The aggregates that heed `DISTINCT`, or whose result does not depend on it.
const TAKE_DISTINCT: &str = "approx_count_distinct array_agg avg bit_and bit_or bit_xor bool_and bool_or count max median \
    min percentile_cont stddev stddev_pop string_agg sum var var_pop";
const TAKE_NULL_TREATMENT: &str = "array_agg first_value lag last_value lead nth_value";
/// The aggregates whose later arguments are left out, since they only size a sketch or a buffer.
const TAKE_SIZES: &str = "array_agg array_concat_agg ds_hll ds_quantiles_sketch ds_theta tdigest_generate_sketch";
const TAKE_WITHIN_GROUP: &str = "approx_percentile_cont mode percentile_cont percentile_disc quantile_cont";

/// The aggregates that choose a row by a rule of their own, whatever the order.
const IGNORE_ORDER: &str = "any_value arg_max arg_min earliest earliest_by latest latest_by max_by min_by";
/// Other dialects' kinds of join, which the parser takes for an alias of the table before them.
const JOIN_MODIFIERS: [&str; 2] = ["ALL", "ANY"];

/// Refuses all syntax in `tree` that is not known to be answered rightly.
pub fn check(tree: &impl Visit) -> Result<()> {
    walk::visit(tree, &mut Checker).break_value().map_or(Ok(()), Err)
}

struct Checker;

impl Visitor for Checker {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, it: &Query) -> ControlFlow<Self::Break> {
        flow(query(it))
    }

    fn pre_visit_select(&mut self, it: &Select) -> ControlFlow<Self::Break> {
        flow(select(it))
    }

    fn pre_visit_table_factor(&mut self, it: &TableFactor) -> ControlFlow<Self::Break> {
        flow(table(it))
    }

    fn pre_visit_expr(&mut self, it: &Expr) -> ControlFlow<Self::Break> {
        flow(expression(it))
    }
}

fn refuse(what: impl Display) -> Result<()> {
    Err(unsupported(format!("{what} is not supported")))
}

/// Refuses the first of these clauses that is present.
fn absent<const COUNT: usize>(clauses: [(bool, &str); COUNT]) -> Result<()> {
    clauses.into_iter().find(|(is_present, _)| *is_present).map_or(Ok(()), |(_, name)| refuse(name))
}

fn query(query: &Query) -> Result<()> {
    let Query { with, body, order_by, limit_clause, fetch, locks, for_clause, settings, format_clause, pipe_operators } =
        query;
    absent([
        (!locks.is_empty(), "FOR UPDATE or FOR SHARE"),
        (for_clause.is_some(), "FOR XML, FOR JSON or FOR BROWSE"),
        (settings.is_some(), "SETTINGS"),
        (format_clause.is_some(), "FORMAT"),
        (!pipe_operators.is_empty(), "the operator |>"),
    ])?;
    if let Some(With { with_token: _, recursive, cte_tables }) = with {
        absent([(*recursive, "WITH RECURSIVE")])?;
        // Whether a query is materialized changes no answer.
        for Cte { alias, query: _, from, materialized: _, closing_paren_token: _ } in cte_tables {
            absent([(from.is_some(), "FROM after a WITH query")])?;
            table_alias(Some(alias))?;
        }
    }
    if let Some(OrderBy { kind, interpolate }) = order_by {
        // DataFusion would let it replace the order that chooses the rows.
        let reorders = matches!(&**body, SetExpr::Query(inner) if is_distinct_on(inner));
        absent([
            (interpolate.is_some(), "INTERPOLATE"),
            (reorders, "ORDER BY after the brackets around a DISTINCT ON"),
        ])?;
        match kind {
            OrderByKind::Expressions(keys) => order(keys)?,
            OrderByKind::All(_) => refuse("ORDER BY ALL")?,
        }
    }
    match limit_clause {
        Some(LimitClause::LimitOffset { limit: _, offset: _, limit_by }) => {
            absent([(!limit_by.is_empty(), "LIMIT BY")])?
        }
        Some(LimitClause::OffsetCommaLimit { offset: _, limit: _ }) | None => {}
    }
    // The rewriter makes a `LIMIT` of it, or refuses it.
    if let Some(Fetch { with_ties: _, percent: _, quantity: _ }) = fetch {}
    set_operations(body)
}

fn is_distinct_on(query: &Query) -> bool {
    match &*query.body {
        SetExpr::Select(select) => matches!(select.distinct, Some(Distinct::On(_))),
        SetExpr::Query(inner) => is_distinct_on(inner),
        _ => false,
    }
}

fn set_operations(body: &SetExpr) -> Result<()> {
    let mut open = vec![body];
    while let Some(body) = open.pop() {
        match body {
            SetExpr::Select(_) | SetExpr::Query(_) | SetExpr::Values(_) => {}
            SetExpr::SetOperation { left, op, set_quantifier, right } => {
                match (op, set_quantifier) {
                    (SetOperator::Minus, _) => refuse("MINUS")?,
                    (SetOperator::Union, _) | (_, SetQuantifier::Distinct | SetQuantifier::None) => {}
                    // DataFusion would keep or drop all copies of a row, where SQL counts them.
                    (_, SetQuantifier::All) => {
                        return Err(unsupported(
                            "EXCEPT ALL and INTERSECT ALL are not supported; leave out ALL, or join counts",
                        ));
                    }
                    _ => refuse(format!("{op} {set_quantifier}"))?,
                }
                open.extend([&**left, right]);
            }
            SetExpr::Insert(_) | SetExpr::Update(_) | SetExpr::Delete(_) | SetExpr::Merge(_) => {
                return Err(crate::parse::only_queries());
            }
            SetExpr::Table(_) => refuse("TABLE in place of SELECT")?,
        }
    }
    Ok(())
}

fn order(keys: &[OrderByExpr]) -> Result<()> {
    keys.iter().try_for_each(|OrderByExpr { expr: _, options: OrderByOptions { sort, nulls_first: _ }, with_fill }| {
        let has_operator = !matches!(sort, None | Some(OrderBySort::Asc | OrderBySort::Desc));
        absent([(has_operator, "ORDER BY with USING"), (with_fill.is_some(), "WITH FILL")])
    })
}

fn select(select: &Select) -> Result<()> {
    let Select {
        select_token: _,
        // Hints are comments, and change no answer.
        optimizer_hints: _,
        distinct,
        select_modifiers,
        top,
        top_before_distinct: _,
        projection,
        exclude,
        into,
        from,
        lateral_views,
        prewhere,
        selection: _,
        connect_by,
        group_by,
        cluster_by,
        distribute_by,
        sort_by,
        having: _,
        named_window,
        qualify: _,
        window_before_qualify: _,
        value_table_mode,
        flavor,
    } = select;
    if into.is_some() {
        return Err(crate::parse::only_queries());
    }
    absent([
        (select_modifiers.is_some(), "a modifier of SELECT"),
        (top.is_some(), "TOP"),
        (exclude.is_some(), "EXCLUDE"),
        (!lateral_views.is_empty(), "LATERAL VIEW"),
        (prewhere.is_some(), "PREWHERE"),
        (!connect_by.is_empty(), "START WITH or CONNECT BY"),
        (!cluster_by.is_empty(), "CLUSTER BY"),
        (!distribute_by.is_empty(), "DISTRIBUTE BY"),
        (!sort_by.is_empty(), "SORT BY"),
        (value_table_mode.is_some(), "SELECT AS"),
        (*flavor != SelectFlavor::Standard, "FROM before SELECT"),
    ])?;
    let (None | Some(Distinct::All | Distinct::Distinct | Distinct::On(_))) = distinct;
    let (GroupByExpr::All(modifiers) | GroupByExpr::Expressions(_, modifiers)) = group_by;
    modifiers.first().map_or(Ok(()), refuse)?;
    for NamedWindowDefinition(_, definition) in named_window {
        match definition {
            NamedWindowExpr::WindowSpec(it) => window(it)?,
            NamedWindowExpr::NamedWindow(_) => {}
        }
    }
    projection.iter().try_for_each(select_item)?;
    from.iter().try_for_each(joins)
}

fn select_item(item: &SelectItem) -> Result<()> {
    let options = match item {
        SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { expr: _, alias: _ } => return Ok(()),
        SelectItem::Wildcard(options)
        | SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(_), options) => options,
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::Expr(_), _) => return refuse("* of a value"),
        SelectItem::ExprWithAliases { expr: _, aliases: _ } => return refuse("a list of aliases"),
    };
    let WildcardAdditionalOptions {
        wildcard_token: _,
        opt_ilike,
        opt_exclude,
        opt_except,
        opt_replace,
        opt_rename,
        opt_alias,
    } = options;
    absent([
        (opt_ilike.is_some(), "* ILIKE"),
        (opt_exclude.is_some(), "* EXCLUDE"),
        (opt_except.is_some(), "* EXCEPT"),
        (opt_replace.is_some(), "* REPLACE"),
        (opt_rename.is_some(), "* RENAME"),
        (opt_alias.is_some(), "an alias of *"),
    ])
}

fn joins(TableWithJoins { relation: _, joins }: &TableWithJoins) -> Result<()> {
    use JoinOperator as Kind;
    joins.iter().try_for_each(|Join { relation: _, global, join_operator }| match join_operator {
        _ if *global => refuse("GLOBAL JOIN"),
        Kind::Join(_) | Kind::Inner(_) | Kind::CrossJoin(JoinConstraint::None) => Ok(()),
        Kind::Left(on) | Kind::LeftOuter(on) | Kind::Right(on) | Kind::RightOuter(on) | Kind::FullOuter(on) => {
            absent([(*on == JoinConstraint::None, "an outer join without ON")])
        }
        Kind::CrossJoin(_) => refuse("CROSS JOIN with a condition"),
        Kind::Semi(_) | Kind::LeftSemi(_) | Kind::RightSemi(_) => refuse("SEMI JOIN"),
        Kind::Anti(_) | Kind::LeftAnti(_) | Kind::RightAnti(_) => refuse("ANTI JOIN"),
        Kind::CrossApply | Kind::OuterApply => refuse("APPLY"),
        Kind::AsOf { match_condition: _, constraint: _ } => refuse("ASOF JOIN"),
        Kind::StraightJoin(_) => refuse("STRAIGHT_JOIN"),
        Kind::ArrayJoin | Kind::LeftArrayJoin | Kind::InnerArrayJoin => refuse("ARRAY JOIN"),
    })
}

fn table(table: &TableFactor) -> Result<()> {
    let alias = match table {
        TableFactor::Table {
            name: _,
            alias,
            args,
            with_hints,
            version,
            with_ordinality,
            partitions,
            json_path,
            sample,
            index_hints,
        } => {
            absent([
                (matches!(args, Some(TableFunctionArgs { args: _, settings: Some(_) })), "SETTINGS"),
                (!with_hints.is_empty(), "WITH after a table"),
                (version.is_some(), "a version of a table"),
                (*with_ordinality, "WITH ORDINALITY"),
                (!partitions.is_empty(), "PARTITION after a table"),
                (json_path.is_some(), "a path after a table"),
                (sample.is_some(), "TABLESAMPLE"),
                (!index_hints.is_empty(), "a hint of an index"),
            ])?;
            alias
        }
        TableFactor::Derived { lateral: _, subquery: _, alias, sample } => {
            absent([(sample.is_some(), "TABLESAMPLE")])?;
            alias
        }
        TableFactor::Function { lateral: _, name, args: _, with_ordinality: false, alias }
            if name.to_string().eq_ignore_ascii_case("generate_series") =>
        {
            alias
        }
        TableFactor::NestedJoin { table_with_joins, alias } => {
            joins(table_with_joins)?;
            alias
        }
        // `crate::rewrite::relations` plans these three, or refuses them.
        TableFactor::TableFunction { expr: _, alias }
        | TableFactor::Unpivot { table: _, value: _, name: _, columns: _, null_inclusion: _, alias }
        | TableFactor::Pivot {
            table: _,
            aggregate_functions: _,
            value_column: _,
            value_source: _,
            default_on_null: _,
            alias,
        } => alias,
        other => return refuse(format!("FROM {}", excerpt(other))),
    };
    table_alias(alias.as_ref())
}

fn table_alias(alias: Option<&TableAlias>) -> Result<()> {
    let Some(TableAlias { explicit, name, columns, at }) = alias else { return Ok(()) };
    if !explicit && name.quote_style.is_none() && JOIN_MODIFIERS.iter().any(|it| name.value.eq_ignore_ascii_case(it)) {
        return refuse(format!("{name} JOIN, or {name} as an alias without AS,"));
    }
    let has_type = columns.iter().any(|ast::TableAliasColumnDef { name: _, data_type }| data_type.is_some());
    absent([(at.is_some(), "AT after an alias"), (has_type, "a type in a table's alias")])
}

fn window(WindowSpec { window_name: _, partition_by: _, order_by, window_frame }: &WindowSpec) -> Result<()> {
    if let Some(ast::WindowFrame { units: _, start_bound: _, end_bound: _ }) = window_frame {}
    order(order_by)
}

/// The start of a node's text, for an error that names it.
fn excerpt(node: &impl Display) -> String {
    const MAX_CHARACTERS: usize = 60;
    node.to_string().chars().take(MAX_CHARACTERS).collect()
}

fn expression(expr: &Expr) -> Result<()> {
    match expr {
        Expr::Identifier(_)
        | Expr::CompoundIdentifier(_)
        | Expr::CompoundFieldAccess { root: _, access_chain: _ }
        | Expr::IsFalse(_)
        | Expr::IsNotFalse(_)
        | Expr::IsTrue(_)
        | Expr::IsNotTrue(_)
        | Expr::IsUnknown(_)
        | Expr::IsNotUnknown(_)
        | Expr::Nested(_)
        | Expr::Extract { field: _, syntax: _, expr: _ }
        | Expr::Ceil { expr: _, field: CeilFloorKind::DateTimeField(_) }
        | Expr::Floor { expr: _, field: CeilFloorKind::DateTimeField(_) }
        | Expr::Substring { expr: _, substring_from: _, substring_for: _, special: _, shorthand: _ }
        | Expr::Trim { trim_where: _, trim_what: _, expr: _, trim_characters: None }
        | Expr::Trim { trim_where: None, trim_what: None, expr: _, trim_characters: _ }
        | Expr::Cast { kind: _, expr: _, data_type: _, format: None }
        | Expr::TypedString(ast::TypedString { data_type: _, value: _, uses_odbc_syntax: _ })
        | Expr::Case { case_token: _, end_token: _, operand: _, conditions: _, else_result: _ }
        | Expr::Exists { subquery: _, negated: _ }
        | Expr::Subquery(_)
        | Expr::GroupingSets(_)
        | Expr::Cube(_)
        | Expr::Rollup(_)
        | Expr::Tuple(_)
        | Expr::Array(ast::Array { elem: _, named: _ })
        // A precision only bounds how many digits the literal may have.
        | Expr::Interval(Interval {
            value: _,
            leading_field: _,
            leading_precision: _,
            last_field: _,
            fractional_seconds_precision: _,
        })
        | Expr::UnaryOp { op: UnaryOperator::Plus | UnaryOperator::Minus | UnaryOperator::Not, expr: _ } => Ok(()),
        Expr::Value(literal) => match literal.value {
            Value::Number(..)
            | Value::SingleQuotedString(_)
            | Value::DollarQuotedString(_)
            | Value::UnicodeStringLiteral(_)
            | Value::Boolean(_)
            | Value::Null
            | Value::Placeholder(_) => Ok(()),
            _ => refuse(format!("the literal {}", excerpt(literal))),
        },
        Expr::BinaryOp { left, op, right } if is_comparison(op) => unchained([left, right]),
        Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right) => unchained([left, right]),
        Expr::IsNull(operand) | Expr::IsNotNull(operand) => unchained([operand]),
        Expr::BinaryOp { left, op, right } => operator(op).and_then(|()| apart_from_concatenation(op, [left, right])),
        Expr::AnyOp { left, compare_op, right: _, is_some: _ } | Expr::AllOp { left, compare_op, right: _ }
            if is_comparison(compare_op) =>
        {
            unchained([left])
        }
        Expr::InList { expr, list: _, negated: _ } | Expr::InSubquery { expr, subquery: _, negated: _ } => {
            unchained([expr])
        }
        Expr::Between { expr, negated: _, low, high } => unchained([expr, low, high]),
        Expr::Like { negated: _, any: false, expr, pattern, escape_char: _ }
        | Expr::ILike { negated: _, any: false, expr, pattern, escape_char: _ } => unchained([expr, pattern]),
        Expr::Function(function) => call(function),
        Expr::AtTimeZone { timestamp: _, time_zone: _ } => Ok(()),
        other => refuse(excerpt(other)),
    }
}

fn is_comparison(operator: &BinaryOperator) -> bool {
    use BinaryOperator::*;
    matches!(operator, Eq | NotEq | Lt | LtEq | Gt | GtEq | Spaceship)
        || matches!(operator, PGRegexMatch | PGRegexIMatch | PGRegexNotMatch | PGRegexNotIMatch)
        || matches!(operator, PGLikeMatch | PGILikeMatch | PGNotLikeMatch | PGNotILikeMatch)
}

fn operator(operator: &BinaryOperator) -> Result<()> {
    use BinaryOperator::*;
    let advice = match operator {
        Plus | Minus | Multiply | Divide | Modulo | StringConcat | And | Or | AtArrow | ArrowAt => return Ok(()),
        BitwiseAnd | BitwiseOr => return Ok(()),
        BitwiseXor => return Err(unsupported("^ means different things in different SQLs; use POWER or BITWISE_XOR")),
        Arrow | LongArrow | HashArrow | HashLongArrow => "; write JSON_VALUE(ext, '$.name'), or JSON_QUERY",
        PGBitwiseShiftLeft | PGBitwiseShiftRight | PGBitwiseXor => "; use the BITWISE_ functions",
        _ => "",
    };
    Err(unsupported(format!("there is no operator {operator}{advice}")))
}

/// Refuses arithmetic on the result of a `||` that is not in brackets. The parser takes `'Q' || n + 1` for that, as Druid
/// does, while PostgreSQL adds first.
fn apart_from_concatenation(operator: &BinaryOperator, operands: [&Expr; 2]) -> Result<()> {
    use BinaryOperator::*;
    let joins = |operand: &&Expr| matches!(operand, Expr::BinaryOp { op: StringConcat, .. });
    if matches!(operator, Plus | Minus | Multiply | Divide | Modulo) && operands.iter().any(joins) {
        return Err(invalid(format!("SQLs differ in whether || or {operator} comes first; write brackets")));
    }
    Ok(())
}

/// Refuses a comparison of the result of another, unless that is in brackets or is compared with `TRUE` or `FALSE`.
/// Nobody who writes `1 < n < 5` means `(1 < n) < 5`.
fn unchained<const COUNT: usize>(operands: [&Expr; COUNT]) -> Result<()> {
    let compares = |operand: &&Expr| match operand {
        Expr::BinaryOp { op, .. } => is_comparison(op),
        Expr::InList { .. } | Expr::InSubquery { .. } | Expr::AnyOp { .. } | Expr::AllOp { .. } => true,
        Expr::IsDistinctFrom(..) | Expr::IsNotDistinctFrom(..) => true,
        other => matches!(other, Expr::Between { .. } | Expr::Like { .. } | Expr::ILike { .. }),
    };
    let is_truth = |operand: &&Expr| matches!(operand, Expr::Value(it) if matches!(it.value, Value::Boolean(_)));
    if operands.iter().any(compares) && !operands.iter().any(is_truth) {
        return Err(invalid(
            "comparisons cannot be chained; join them by AND or OR, not by && or ||, or write BETWEEN",
        ));
    }
    Ok(())
}

/// Whether `expr` is made of literals and operators alone.
fn is_constant(expr: &Expr) -> bool {
    let check = |term: &Expr| match term {
        Expr::Value(_) | Expr::Nested(_) | Expr::UnaryOp { .. } | Expr::BinaryOp { .. } | Expr::Cast { .. } => {
            ControlFlow::Continue(())
        }
        _ => ControlFlow::Break(()),
    };
    walk::visit_expressions(expr, check).is_continue()
}

/// Refuses each clause of a call that its function would not heed.
fn call(function: &Function) -> Result<()> {
    let Function { name, uses_odbc_syntax: _, parameters, args, within_group, filter, null_treatment, over } = function;
    absent([(*parameters != FunctionArguments::None, "a second list of arguments")])?;
    let written = name.to_string().trim_matches('"').to_ascii_lowercase();
    functions::foreign::refuse(&name.to_string())?;
    let meant = rewrite::function_behind(&written);
    let aggregate = functions::aggregate_name(meant);
    let meant = aggregate.unwrap_or(meant);
    let is_listed = |list: &str, name: &str| list.split(' ').any(|it| it == name);
    let needs = |is_present: bool, is_taken: bool, clause: &str| {
        if !is_present || is_taken {
            return Ok(());
        }
        let name = written.to_uppercase();
        Err(invalid(match aggregate {
            None if !functions::is_window(meant) => {
                format!("{name} is not an aggregate, so it takes no {clause}; that belongs to the aggregate inside it")
            }
            _ => format!("{name} takes no {clause}"),
        }))
    };
    let is_aggregate = aggregate.is_some() && (over.is_none() || !functions::is_window(meant));
    let treats_nulls = is_listed(TAKE_NULL_TREATMENT, meant);
    needs(filter.is_some(), is_aggregate, "FILTER")?;
    needs(over.is_some(), is_aggregate || functions::is_window(meant), "OVER")?;
    needs(null_treatment.is_some(), treats_nulls, "IGNORE NULLS or RESPECT NULLS")?;
    needs(!within_group.is_empty(), is_listed(TAKE_WITHIN_GROUP, &written), "WITHIN GROUP")?;
    if written == "percentile_disc" && within_group.is_empty() {
        return Err(invalid("PERCENTILE_DISC is written like PERCENTILE_DISC(0.9) WITHIN GROUP (ORDER BY x)"));
    }
    order(within_group)?;
    match over {
        Some(WindowType::WindowSpec(it)) => window(it)?,
        Some(WindowType::NamedWindow(_)) | None => {}
    }
    let FunctionArgumentList { duplicate_treatment, args, clauses } = match args {
        FunctionArguments::None => return Ok(()),
        FunctionArguments::Subquery(_) => return refuse(format!("{name} of a query")),
        FunctionArguments::List(list) => list,
    };
    let is_distinct = *duplicate_treatment == Some(DuplicateTreatment::Distinct);
    needs(is_distinct, is_listed(TAKE_DISTINCT, meant), "DISTINCT")?;
    let is_sized = is_listed(TAKE_SIZES, &written);
    for (place, argument) in args.iter().enumerate() {
        match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(size)) if is_sized && place > 0 && !is_constant(size) => {
                return Err(invalid(format!("argument {} of {name} must be a constant", place + 1)));
            }
            FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Value(literal)))
                if written == "to_char"
                    && let (1, Value::SingleQuotedString(template)) = (place, &literal.value)
                    && functions::to_char::Template::parse(template).is_ok_and(|it| it.has_odd_modifier) =>
            {
                refuse("in TO_CHAR, TH after a fraction or TZM, or FM before TZM,")?
            }
            FunctionArg::Unnamed(FunctionArgExpr::Expr(_)) => {}
            FunctionArg::Unnamed(FunctionArgExpr::Wildcard)
                if written == "count" && !is_distinct && args.len() == 1 => {}
            FunctionArg::Unnamed(_) if aggregate.is_none() => {
                return Err(invalid(format!("there is no aggregate function {name}; did you mean COUNT(*)?")));
            }
            // DataFusion would take any star for the constant 1.
            FunctionArg::Unnamed(_) => return Err(unsupported("only COUNT(*) takes a star; name a column instead")),
            FunctionArg::Named { .. } | FunctionArg::ExprNamed { .. } => refuse("an argument with a name")?,
        }
    }
    clauses.iter().try_for_each(|clause| match clause {
        FunctionArgumentClause::OrderBy(keys) => {
            needs(true, is_aggregate && !is_listed(IGNORE_ORDER, &written), "ORDER BY").and_then(|()| order(keys))
        }
        FunctionArgumentClause::IgnoreOrRespectNulls(_) => needs(true, treats_nulls, "IGNORE NULLS or RESPECT NULLS"),
        FunctionArgumentClause::JsonReturningClause(_) if meant == json::VALUE_FUNCTION && clauses.len() == 1 => Ok(()),
        other => refuse(format!("{} in a call of {name}", excerpt(other))),
    })
}

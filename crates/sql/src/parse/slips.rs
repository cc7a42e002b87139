//! Refuses forms that have a meaning, but are likelier to be a slip. A stored view is not checked again, since it may mean them.

use crate::{
    error::{flow, invalid, unsupported},
    functions,
    parse::walk,
    rewrite::{self, digits, text},
};
use baton_types::TableSpec;
use datafusion::{
    common::DFSchema,
    error::{DataFusionError, Result},
    sql::sqlparser::{
        ast::{
            BinaryOperator, Expr, Function, GroupByExpr, Interval, Join, JoinConstraint, JoinOperator, Select,
            SelectItem, TableFactor, TableWithJoins, UnaryOperator, Visit, VisitMut, Visitor,
        },
        keywords::Keyword,
        tokenizer::{Location, Token, TokenWithSpan},
    },
};
use std::{collections::BTreeSet, ops::ControlFlow, sync::Arc};

pub fn check(tree: &impl Visit) -> Result<()> {
    walk::visit(tree, &mut Checker).break_value().map_or(Ok(()), Err)
}

/// What is written as for PostgreSQL, but would get Druid's meaning.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum PostgresForm {
    /// `CEIL` or `ROUND` of a field of a time that is divided by a whole number.
    RoundedQuotient { field: String, divisor: String },
    /// A replacement that has `\1` for a group.
    Replacement(String),
}

pub fn postgres_forms(tree: &mut impl VisitMut) -> BTreeSet<PostgresForm> {
    let mut forms = BTreeSet::new();
    _ = walk::visit_expressions_mut(tree, |term| {
        forms.extend(match term {
            Expr::Ceil { expr, .. } => quotient_of_field(expr),
            Expr::Function(call) => match (&*name_of(call), &mut rewrite::arguments(call)[..]) {
                ("round", [value, ..]) => quotient_of_field(value),
                ("regexp_replace", [_, _, replacement]) => {
                    let with_group = |part: &Expr| match text(part).filter(|it| has_only_postgres_groups(it)) {
                        Some(text) => ControlFlow::Break(PostgresForm::Replacement(text.into())),
                        None => ControlFlow::Continue(()),
                    };
                    walk::visit_expressions(&**replacement, with_group).break_value()
                }
                _ => None,
            },
            _ => None,
        });
        ControlFlow::<()>::Continue(())
    });
    forms
}

/// Refuses a query's `forms`, except those that a summary of one of its `tables` has. Rolled-up days may answer to nothing else.
pub fn refuse_postgres_forms(mut forms: BTreeSet<PostgresForm>, tables: &[Arc<TableSpec>]) -> Result<()> {
    if forms.is_empty() {
        return Ok(());
    }
    let summaries = tables.iter().flat_map(|table| &table.summaries);
    let texts = summaries.flat_map(|it| it.by.iter().chain(&it.aggregates).chain(&it.condition));
    // The name of a column need not be an expression.
    for mut declared in texts.filter_map(|text| super::expression(text).ok()) {
        let kept = postgres_forms(&mut declared);
        forms.retain(|it| !kept.contains(it));
    }
    match forms.first() {
        Some(PostgresForm::RoundedQuotient { .. }) => Err(invalid(
            "a field of a time is a BIGINT, so its quotient has no fraction to round; divide by a number like 3.0, or \
             leave out the rounding",
        )),
        Some(PostgresForm::Replacement(_)) => {
            Err(invalid(r"REGEXP_REPLACE would take \1 for a digit; write $1, or add the flag 'g'"))
        }
        None => Ok(()),
    }
}

/// The places of the words that could be meant as the unit of an interval, other than seconds, and follow no `AS`.
pub fn bare_units(tokens: &[TokenWithSpan]) -> Vec<Location> {
    const UNITS: &str = "microsecond millisecond msec min minute hr hour day week mon month quarter yr year decade";
    let is_unit = |word: &str| {
        let singular = word.strip_suffix(['s', 'S']).unwrap_or(word);
        UNITS.split(' ').any(|unit| unit.eq_ignore_ascii_case(singular))
    };
    let is = |it: &TokenWithSpan, keyword| matches!(&it.token, Token::Word(word) if word.keyword == keyword);
    let from_interval = &tokens[tokens.iter().position(|it| is(it, Keyword::INTERVAL)).unwrap_or(tokens.len())..];
    let is_bare_unit = |pair: &&[TokenWithSpan]| {
        !is(&pair[0], Keyword::AS)
            && matches!(&pair[1].token, Token::Word(word) if word.quote_style.is_none() && is_unit(&word.value))
    };
    from_interval.windows(2).filter(is_bare_unit).map(|pair| pair[1].span.start).collect()
}

/// Refuses `SELECT t - INTERVAL 24 * 7 HOUR`, which would subtract seconds in a column called `HOUR`. `places` are the [`bare_units`].
pub fn refuse_units_as_aliases(tree: &impl Visit, places: &[Location]) -> Result<()> {
    struct Finder<'a>(&'a [Location]);

    impl Visitor for Finder<'_> {
        type Break = DataFusionError;

        fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Self::Break> {
            for item in &select.projection {
                if let SelectItem::ExprWithAlias { expr, alias } = item
                    && self.0.contains(&alias.span.start)
                    && ends_in_count_without_unit(expr)
                {
                    return ControlFlow::Break(invalid(format!(
                        "{alias} would be the name of a column, and its INTERVAL would count seconds; write one like \
                         INTERVAL (24 * 7) HOUR, or AS before the name"
                    )));
                }
            }
            ControlFlow::Continue(())
        }
    }

    if places.is_empty() { Ok(()) } else { walk::visit(tree, &mut Finder(places)).break_value().map_or(Ok(()), Err) }
}

/// Whether the last interval outside brackets has no unit.
fn ends_in_count_without_unit(value: &Expr) -> bool {
    let mut operands = vec![value];
    while let Some(last) = operands.pop() {
        match last {
            Expr::BinaryOp { left, right, .. } => operands.extend([&**left, &**right]),
            Expr::Between { high: operand, .. } | Expr::UnaryOp { expr: operand, .. } => operands.push(operand),
            Expr::Interval(Interval { value, leading_field, .. }) => {
                return leading_field.is_none() && may_be_count(value);
            }
            _ => {}
        }
    }
    false
}

fn name_of(call: &Function) -> String {
    call.name.to_string().to_ascii_lowercase()
}

/// In Java's syntax, `$1\1` is a group and a digit.
fn has_only_postgres_groups(replacement: &str) -> bool {
    let is_group = |rest: &str| rest.starts_with(|it| matches!(it, '1'..='9'));
    !replacement.contains('$') && replacement.replace(r"\\", "").split('\\').skip(1).any(is_group)
}

/// The form of rounding it, if it is a field other than `EPOCH`, divided by a whole number.
fn quotient_of_field(quotient: &mut Expr) -> Option<PostgresForm> {
    fn bare(mut value: &mut Expr) -> &mut Expr {
        while let Expr::Nested(inner) = value {
            value = inner;
        }
        value
    }
    let Expr::BinaryOp { left, op: BinaryOperator::Divide, right } = bare(quotient) else { return None };
    let field = match bare(left) {
        Expr::Extract { field, .. } => Some(field.to_string()),
        Expr::Function(call) => match (&*name_of(call), &rewrite::arguments(call)[..]) {
            ("date_part", [field, _]) => text(field).map(String::from),
            _ => None,
        },
        _ => None,
    };
    let (field, divisor) = (field?.trim_matches('\'').to_ascii_lowercase(), bare(right));
    (field != "epoch" && is_whole(divisor))
        .then(|| PostgresForm::RoundedQuotient { field, divisor: divisor.to_string() })
}

/// Whether the text alone shows that it is a `BIGINT`.
fn is_whole(number: &Expr) -> bool {
    match number {
        Expr::Nested(inner) | Expr::UnaryOp { expr: inner, .. } => is_whole(inner),
        Expr::BinaryOp { left, right, .. } => is_whole(left) && is_whole(right),
        Expr::Cast { data_type, .. } => rewrite::nearest_type(data_type) == Some("BIGINT"),
        _ => digits(number).or_else(|| text(number)).is_some_and(|it| it.trim().parse::<i64>().is_ok()),
    }
}

/// Whether a text has an interval such as `INTERVAL -1`, which could also be meant as a difference.
pub fn may_subtract_from_interval(tree: &impl Visit) -> bool {
    let find = |term: &Expr| match term {
        Expr::Interval(Interval { value, leading_field: None, .. }) if matches!(&**value, Expr::UnaryOp { op: UnaryOperator::Minus, expr } if may_be_count(expr)) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    };
    walk::visit_expressions(tree, find).is_break()
}

/// Whether the value of an interval is anything but a string that has units.
fn may_be_count(value: &Expr) -> bool {
    text(value).is_none_or(|it| it.trim().parse::<f64>().is_ok())
}

/// Refuses [such a text](may_subtract_from_interval) if it could mean one of these columns.
pub fn refuse_column_called_interval(columns: &DFSchema) -> Result<()> {
    match columns.fields().iter().map(|it| it.name()).find(|name| name.eq_ignore_ascii_case("interval")) {
        Some(name) => Err(invalid(format!(
            "INTERVAL is a keyword; write \"{name}\" for the column, or an interval like INTERVAL '-1' SECOND"
        ))),
        None => Ok(()),
    }
}

struct Checker;

impl Visitor for Checker {
    type Break = DataFusionError;

    fn pre_visit_select(&mut self, it: &Select) -> ControlFlow<Self::Break> {
        if matches!(it.group_by, GroupByExpr::All(_)) && has_only_constant_keys(&it.projection) {
            let why = "GROUP BY ALL would group only by constants, and so give no row for no input; leave it out";
            return ControlFlow::Break(invalid(why));
        }
        flow(it.from.iter().try_for_each(joins))
    }

    fn pre_visit_table_factor(&mut self, it: &TableFactor) -> ControlFlow<Self::Break> {
        let TableFactor::NestedJoin { table_with_joins, .. } = it else { return ControlFlow::Continue(()) };
        flow(joins(table_with_joins))
    }

    fn pre_visit_expr(&mut self, it: &Expr) -> ControlFlow<Self::Break> {
        if let Expr::BinaryOp { op: BinaryOperator::BitwiseOr, right, .. } = it
            && matches!(**right, Expr::BinaryOp { op: BinaryOperator::BitwiseAnd, .. })
        {
            return ControlFlow::Break(invalid("SQLs differ in whether | or & comes first; write brackets"));
        }
        ControlFlow::Continue(())
    }
}

fn joins(tables: &TableWithJoins) -> Result<()> {
    let lacks_condition = |Join { relation, join_operator, .. }: &Join| {
        matches!(join_operator, JoinOperator::Join(JoinConstraint::None) | JoinOperator::Inner(JoinConstraint::None))
            && matches!(
                relation,
                TableFactor::Table { args: None, .. }
                    | TableFactor::Derived { lateral: false, .. }
                    | TableFactor::NestedJoin { .. }
            )
    };
    let relations = [&tables.relation].into_iter().chain(tables.joins.iter().map(|it| &it.relation));
    for (before, join) in relations.zip(&tables.joins) {
        // The parser takes these kinds of join for an alias of the table before them.
        if let TableFactor::Table { alias: Some(alias), .. } | TableFactor::Derived { alias: Some(alias), .. } = before
            && !alias.explicit
            && ["PASTE", "POSITIONAL"].iter().any(|it| alias.name.value.eq_ignore_ascii_case(it))
            && join.join_operator == JoinOperator::Join(JoinConstraint::None)
        {
            return Err(unsupported(format!("{} JOIN is not supported", alias.name)));
        }
    }
    if tables.joins.iter().any(lacks_condition) {
        return Err(invalid("a JOIN needs ON or USING; to pair each row with every other, write CROSS JOIN"));
    }
    Ok(())
}

/// Whether some of the items have no aggregate, and none of those reads a column.
fn has_only_constant_keys(items: &[SelectItem]) -> bool {
    let has = |item: &SelectItem, is_it: fn(&Expr) -> bool| {
        let check = |term: &Expr| if is_it(term) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
        walk::visit_expressions(item, check).is_break()
    };
    let is_aggregate = |term: &Expr| {
        let Expr::Function(call) = term else { return false };
        functions::aggregate_name(rewrite::function_behind(&call.name.to_string().to_ascii_lowercase())).is_some()
    };
    let is_constant = |item: &SelectItem| {
        matches!(item, SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { .. })
            && !has(item, |term| matches!(term, Expr::Identifier(_) | Expr::CompoundIdentifier(_)))
    };
    let keys: Vec<_> = items.iter().filter(|item| !has(item, is_aggregate)).collect();
    !keys.is_empty() && keys.len() < items.len() && keys.into_iter().all(is_constant)
}

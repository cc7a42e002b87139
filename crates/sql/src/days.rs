//! Strings that stand for a day. To the planner a date is only a time at midnight, so it would read `'2024-02-29 +00'` as
//! an instant, which in New York is on the day before. And it would look for `'2024-02-29'` among the texts of times.
//!
//! [`inference`] knows which placeholders meet a date. So it is asked about a copy of the plan, which has placeholders where
//! the strings in doubt were.

use crate::{Dialect, bounds, error::invalid, functions::NAMED, inference};
use baton_pg_catalog::Type;
use baton_types::{
    ColumnType, Format,
    time_text::{OffsetDay, day_with_foreign_offset},
};
use chrono::NaiveDate;
use chrono_tz::Tz;
use datafusion::{
    arrow::datatypes::Field,
    common::tree_node::{Transformed, TransformedResult, TreeNode},
    error::Result,
    logical_expr::{
        Between, BinaryExpr, Cast, Expr, Like, LogicalPlan, Operator, TryCast,
        expr::{InList, Placeholder},
        expr_rewriter::NamePreserver,
        lit,
    },
};

/// How the ids of the copy's placeholders start: for a day with an offset, and for a day beside the text of a value.
const OFFSET_DAY: &str = "day ";
const BESIDE_TEXT: &str = "text ";

/// Whether a string may stand for another day than that of its instant. The plan cache must let the planner see it.
pub fn is_in_doubt(text: &str, zone: Option<Tz>) -> bool {
    day_with_foreign_offset(text, zone).is_some()
}

/// Reads a day with an offset as that day, where a date is needed. The plan's types must not be resolved yet.
pub fn apply(plan: LogicalPlan, zone: Option<Tz>, dialect: Dialect) -> Result<LogicalPlan> {
    // Druid has no dates but rounded instants.
    let in_doubt = |term: &Expr| day_with_foreign_offset(spelled(term).filter(|_| !dialect.is_druids)?, zone);
    let mut has_doubt = false;
    bounds::for_each_term(&plan, |term| has_doubt |= in_doubt(term).is_some() || text_beside_day(term).is_some())?;
    if !has_doubt || dialect.release < Format::V0_3_1 {
        return Ok(plan);
    }
    let plan = map_terms(plan, |term| {
        let Some(written) = cast_to_date(term).and_then(in_doubt) else { return Ok(None) };
        if !written.is_midnight {
            return Err(invalid(format!(
                "a time on {} is cast to DATE, but is on another day in the query's zone; write the day alone, or cast to TIMESTAMP first",
                written.day
            )));
        }
        term.clone().transform_up(|it| Ok(replaced(in_doubt(&it).map(day_alone), it))).data().map(Some)
    })?;
    let (mut days, mut texts) = (0, 0);
    let copy = map_terms(plan.clone(), |term| {
        Ok(match term {
            _ if in_doubt(term).is_some() => Some(placeholder(next_id(OFFSET_DAY, &mut days), ColumnType::String)),
            // `COALESCE` and its like have cast their strings already.
            Expr::Cast(cast) if let Expr::Placeholder(it) = &*cast.expr => {
                let is_marked_time = it.id.starts_with(OFFSET_DAY) && cast.field.data_type().is_temporal();
                is_marked_time.then(|| placeholder(it.id.clone(), ColumnType::Timestamp))
            }
            _ => text_beside_day(term)
                .map(|value| value.clone().eq(placeholder(next_id(BESIDE_TEXT, &mut texts), ColumnType::String))),
        })
    })?;
    let types = inference::finer_types(&copy)?;
    if types.iter().any(|(id, kind)| id.starts_with(BESIDE_TEXT) && *kind == Some(Type::DATE)) {
        return Err(invalid(
            "the text of a date ends in 00:00:00, so it is never a day's text; compare the date itself, without the cast",
        ));
    }
    let mut days = 0;
    map_terms(plan, |term| {
        let means_day = |written: &OffsetDay| match types.get(&next_id(OFFSET_DAY, &mut days)).copied().flatten() {
            Some(Type::DATE) => written.is_midnight,
            Some(Type::TIMESTAMP) => !written.has_clock,
            _ => false,
        };
        Ok(in_doubt(term).filter(means_day).map(day_alone))
    })
}

fn spelled(term: &Expr) -> Option<&str> {
    term.as_literal()?.try_as_str()?
}

fn day_alone(written: OffsetDay) -> Expr {
    lit(written.day.to_string())
}

fn next_id(start: &str, count: &mut usize) -> String {
    *count += 1;
    format!("{start}{count}")
}

fn placeholder(id: String, kind: ColumnType) -> Expr {
    Expr::Placeholder(Placeholder::new_with_field(id, Some(Field::new("", kind.arrow(), true).into())))
}

/// The value that the query casts to a string here.
fn cast_to_text(term: &Expr) -> Option<&Expr> {
    let Expr::ScalarFunction(call) = term else { return None };
    let (Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field })) = call.args.first()? else {
        return None;
    };
    (call.name() == NAMED && field.data_type().is_string()).then_some(expr)
}

/// The value that the query casts to a date here, less any cast to a string.
fn cast_to_date(term: &Expr) -> Option<&Expr> {
    inference::cast_to_date(term).map(|value| cast_to_text(value).unwrap_or(value))
}

/// The value whose text `term` compares with what may be a day's, if a time of day after that text would change the result.
/// A placeholder may be one, so such a query is planned with its value.
fn text_beside_day(term: &Expr) -> Option<&Expr> {
    use Operator::{Eq, Gt, IsDistinctFrom, IsNotDistinctFrom, LtEq, NotEq};
    fn beside<'a>(text: &'a Expr, day: &Expr) -> Option<&'a Expr> {
        let is_day = || spelled(day).is_some_and(|it| it.parse::<NaiveDate>().is_ok());
        cast_to_text(text).filter(|_| matches!(day, Expr::Placeholder(_)) || is_day())
    }
    let matters = |op| matches!(op, Eq | NotEq | IsDistinctFrom | IsNotDistinctFrom | LtEq | Gt);
    match term {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => beside(left, right)
            .filter(|_| matters(*op))
            .or_else(|| beside(right, left).filter(|_| op.swap().is_some_and(matters))),
        Expr::Between(Between { expr, high: day, .. }) | Expr::Like(Like { expr, pattern: day, .. }) => {
            beside(expr, day)
        }
        Expr::InList(InList { expr, list, .. }) => list.iter().find_map(|day| beside(expr, day)),
        _ => None,
    }
}

fn replaced(new: Option<Expr>, old: Expr) -> Transformed<Expr> {
    new.map_or(Transformed::no(old), Transformed::yes)
}

/// Replaces terms from the leaves up, always in the same order. Columns keep their names.
fn map_terms(plan: LogicalPlan, mut replace: impl FnMut(&Expr) -> Result<Option<Expr>>) -> Result<LogicalPlan> {
    let node = |node: LogicalPlan| {
        let names = NamePreserver::new(&node);
        let mut rewrite = |expr: Expr| {
            let (name, new) = (names.save(&expr), expr.transform_up(|term| Ok(replaced(replace(&term)?, term)))?);
            Ok(if new.transformed { new.update_data(|expr| name.restore(expr)) } else { new })
        };
        node.map_expressions(|expr| match expr {
            Expr::GroupingSet(_) => expr.map_children(&mut rewrite),
            _ => rewrite(expr),
        })
    };
    plan.transform_up_with_subqueries(node).data()
}

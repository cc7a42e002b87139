//! How large a query may be. Planning cannot be interrupted, so what would make it slow or deep is refused first.

use crate::error::too_large;
use datafusion::{
    common::tree_node::{TreeNode, TreeNodeRecursion},
    error::Result,
    logical_expr::{Expr, LogicalPlan},
    sql::sqlparser::{
        keywords::Keyword,
        tokenizer::{Token, TokenWithSpan},
    },
};
use std::collections::HashMap;

const MAX_TEXT_BYTES: usize = 4 << 20;
/// Names, keywords and operators. Literals and commas do not count, so that lists can be long.
const MAX_WORDS: usize = 20_000;
const MAX_TOKENS: usize = 250_000;
/// Joins, set operations and subqueries together.
const MAX_RELATIONS: usize = 256;
/// Of brackets, calls and subqueries.
pub const MAX_NESTING: usize = 64;
/// Of an expression, in which `a + b + c` is two deep. Chains of `AND` and `OR` are balanced first.
pub const MAX_DEPTH: usize = 200;
/// Once every use of a `WITH` query is written out.
const MAX_OPERATORS: usize = 2_000;
const MAX_JOINS: usize = 64;
/// Of an expression's terms, once all that it refers to or repeats is written out.
pub const MAX_TERMS: usize = 500_000;

pub fn check(holds: bool, what: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(too_large(format!("the query {what}; simplify it or split it"))) }
}

pub fn check_text(text: &str) -> Result<()> {
    check(text.len() <= MAX_TEXT_BYTES, "is longer than 4 MiB")
}

pub fn check_tokens(tokens: &[TokenWithSpan]) -> Result<()> {
    let (mut words, mut relations) = (0, 0);
    for token in tokens {
        match &token.token {
            Token::Number(..) | Token::SingleQuotedString(_) | Token::Placeholder(_) | Token::Comma => {}
            Token::Word(word) if matches!(word.keyword, Keyword::SELECT | Keyword::VALUES | Keyword::JOIN) => {
                relations += 1;
            }
            _ => words += 1,
        }
    }
    check(tokens.len() <= MAX_TOKENS && words <= MAX_WORDS, "has too many terms")?;
    check(relations <= MAX_RELATIONS, "has too many joins and subqueries")
}

pub fn check_plan(plan: &LogicalPlan) -> Result<()> {
    let (mut operators, mut joins) = (0, 0);
    plan.apply_with_subqueries(|node| {
        operators += 1;
        joins += usize::from(matches!(node, LogicalPlan::Join(_)));
        check(operators <= MAX_OPERATORS && joins <= MAX_JOINS, "has too many joins and subqueries")?;
        Ok(TreeNodeRecursion::Continue)
    })?;
    column_terms(plan).map(drop)
}

/// For each column that is computed in or below `plan`, the terms that it takes to write it out.
fn column_terms(plan: &LogicalPlan) -> Result<HashMap<String, usize>> {
    let mut known = HashMap::new();
    for input in plan.inputs() {
        for (name, terms) in column_terms(input)? {
            known.entry(name).and_modify(|most: &mut usize| *most = terms.max(*most)).or_insert(terms);
        }
    }
    plan.apply_subqueries(|subquery| column_terms(subquery).map(|_| TreeNodeRecursion::Continue))?;
    let (mut computed, mut total) = (Vec::new(), 0);
    plan.apply_expressions(|expr| {
        let terms = terms(expr, &known)?;
        total += terms;
        computed.push((expr.qualified_name().1, terms));
        Ok(TreeNodeRecursion::Continue)
    })?;
    check(total <= MAX_TERMS, "has too many terms")?;
    known.extend(computed);
    Ok(known)
}

fn terms(expr: &Expr, columns: &HashMap<String, usize>) -> Result<usize> {
    // Planning repeats the tested parts of these.
    let repeated: Vec<&Expr> = match expr {
        Expr::Column(column) => return Ok(columns.get(&column.name).copied().unwrap_or(1)),
        Expr::Between(between) => vec![&between.expr],
        Expr::InList(list) => vec![&list.expr; 2],
        Expr::Case(case) => {
            case.when_then_expr.iter().flat_map(|(when, _)| case.expr.iter().chain([when])).map(|it| &**it).collect()
        }
        Expr::ScalarFunction(call) if matches!(call.name(), "coalesce" | "nullif") => {
            call.args.iter().rev().skip(1).collect()
        }
        _ => Vec::new(),
    };
    let mut total = 1;
    expr.apply_children(|child| {
        let repeats = repeated.iter().filter(|it| std::ptr::eq(**it, child)).count();
        total += (1 + repeats) * terms(child, columns)?;
        check(total <= MAX_TERMS, "has too many terms")?;
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(total)
}

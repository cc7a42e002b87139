//! How large a query may be. Planning cannot be interrupted, so what would make it slow or deep is refused first.

use crate::{
    error::{flow, spend, too_large},
    functions::{GROWING, MAX_STRING_BYTES},
    parse::walk,
};
use datafusion::{
    common::{
        ScalarValue,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    error::{DataFusionError, Result},
    logical_expr::{Expr, LogicalPlan},
    sql::sqlparser::{
        ast::{self, GroupByExpr, ObjectName, Query, Select, Visit, Visitor},
        keywords::Keyword,
        tokenizer::{Token, TokenWithSpan},
    },
};
use std::{collections::HashMap, ops::ControlFlow};

const MAX_TEXT_BYTES: usize = 4 << 20;
/// The most names, keywords and operators in a query. Literals and commas do not count, so that lists can be long.
const MAX_WORDS: usize = 20_000;
const MAX_TOKENS: usize = 250_000;
/// The most joins, set operations and subqueries together.
const MAX_RELATIONS: usize = 256;
/// The deepest nesting of brackets, calls and subqueries.
pub const MAX_NESTING: usize = 64;
/// The greatest depth of an expression, where `a + b + c` is two deep. Chains of `AND` and `OR` are balanced first.
pub const MAX_DEPTH: usize = 200;
/// The most operators in a plan, once every use of a `WITH` query is expanded.
const MAX_OPERATORS: usize = 2_000;
pub const MAX_TABLES: usize = 128;
pub const MAX_GROUPING_SETS: usize = 1_024;
/// The most terms in an expression, once everything that it refers to or repeats is expanded.
pub const MAX_TERMS: usize = 500_000;
/// The greatest depth of an expression once the columns that it refers to are expanded. Each of its levels can become
/// about three levels of a scan.
const MAX_WRITTEN_DEPTH: usize = baton_types::scan::MAX_DEPTH / 3;

/// What planning is charged for each term. A string literal counts as one more term for each so many bytes.
const TERM_STEPS: usize = 64;

/// Refuses the query as too large unless `holds`. `what` completes the sentence "the query ...".
pub fn check(holds: bool, what: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(too_large(format!("the query {what}; simplify it or split it"))) }
}

pub fn check_text(text: &str) -> Result<()> {
    check(text.len() <= MAX_TEXT_BYTES, "is longer than 4 MiB")
}

/// This comes before [chains](super::chains) are condensed.
pub fn check_token_count(tokens: &[TokenWithSpan]) -> Result<()> {
    check(tokens.len() <= MAX_TOKENS, "has too many terms")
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
    check(words <= MAX_WORDS, "has too many terms")?;
    check(relations <= MAX_RELATIONS, "has too many joins and subqueries")
}

/// Counts the tables that a query reads once every use of a `WITH` query is written out, and its grouping sets.
pub fn check_tree(tree: &impl Visit) -> Result<()> {
    walk::visit(tree, &mut Tables::default()).break_value().map_or(Ok(()), Err)
}

#[derive(Default)]
struct Tables {
    /// For each query that is being visited, its tables so far, and the names of its `WITH` queries that are to come.
    open: Vec<(usize, Vec<String>)>,
    named: HashMap<String, usize>,
}

impl Tables {
    fn add(&mut self, tables: usize) -> ControlFlow<DataFusionError> {
        let Some((total, _)) = self.open.last_mut() else { return ControlFlow::Continue(()) };
        *total += tables;
        flow(check(*total <= MAX_TABLES, "has too many joins and subqueries"))
    }
}

impl Visitor for Tables {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Self::Break> {
        let names = query.with.iter().flat_map(|with| &with.cte_tables).rev().map(|it| it.alias.name.value.clone());
        self.open.push((0, names.collect()));
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<Self::Break> {
        let tables = self.open.pop().map_or(1, |(tables, _)| tables.max(1));
        let Some(name) = self.open.last_mut().and_then(|(_, names)| names.pop()) else { return self.add(tables) };
        self.named.entry(name).and_modify(|most| *most = tables.max(*most)).or_insert(tables);
        ControlFlow::Continue(())
    }

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<Self::Break> {
        let named = name.0.last().and_then(|part| self.named.get(&part.as_ident()?.value));
        self.add(named.copied().unwrap_or(1))
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Self::Break> {
        let GroupByExpr::Expressions(groups, _) = &select.group_by else { return ControlFlow::Continue(()) };
        let sets = groups.iter().map(|group| match group {
            ast::Expr::Cube(keys) => 2_usize.saturating_pow(keys.len() as u32),
            ast::Expr::Rollup(keys) | ast::Expr::GroupingSets(keys) => keys.len() + 1,
            _ => 1,
        });
        flow(check(sets.fold(1, usize::saturating_mul) <= MAX_GROUPING_SETS, "has too many grouping sets"))
    }
}

/// The most bytes that the plan's own strings can add to a row. DataFusion's memory pool does not see the batch in
/// flight, so a plan with wide rows must run in small batches.
pub fn row_bytes(plan: &LogicalPlan) -> Result<usize> {
    let mut bytes = 0;
    for_each_term(plan, |term| {
        bytes += match term {
            Expr::Literal(ScalarValue::Utf8(Some(text)), _) => text.len(),
            Expr::ScalarFunction(call) if GROWING.contains(&call.name()) => MAX_STRING_BYTES,
            _ => 0,
        };
    })?;
    Ok(bytes)
}

/// Visits every node of every expression in the plan and its subqueries.
pub fn for_each_term(plan: &LogicalPlan, mut visit: impl FnMut(&Expr)) -> Result<()> {
    let mut term = |term: &Expr| {
        visit(term);
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(|node| node.apply_expressions(|expr| expr.apply(&mut term))).map(drop)
}

/// Refuses a plan with too many operators or too large expressions, and charges the work budget for its terms.
pub fn check_plan(plan: &LogicalPlan) -> Result<()> {
    let mut operators = 0;
    plan.apply_with_subqueries(|_| {
        operators += 1;
        check(operators <= MAX_OPERATORS, "has too many joins and subqueries").map(|()| TreeNodeRecursion::Continue)
    })?;
    column_sizes(plan).map(drop)
}

/// The size of an expression once the columns that it refers to are expanded.
#[derive(Clone, Copy)]
struct Size {
    terms: usize,
    depth: usize,
}

const LEAF: Size = Size { terms: 1, depth: 1 };

/// For each column that is computed in or below `plan`, what it takes to write it out.
fn column_sizes(plan: &LogicalPlan) -> Result<HashMap<String, Size>> {
    let mut known = HashMap::new();
    for input in plan.inputs() {
        for (name, size) in column_sizes(input)? {
            let most = known.entry(name).or_insert(size);
            *most = Size { terms: size.terms.max(most.terms), depth: size.depth.max(most.depth) };
        }
    }
    plan.apply_subqueries(|subquery| column_sizes(subquery).map(|_| TreeNodeRecursion::Continue))?;
    let (mut computed, mut total) = (Vec::new(), 0);
    plan.apply_expressions(|expr| {
        let size = size(expr, &known)?;
        total += size.terms;
        computed.push((expr.qualified_name().1, size));
        Ok(TreeNodeRecursion::Continue)
    })?;
    check(total <= MAX_TERMS, "has too many terms")?;
    spend(total * TERM_STEPS)?;
    known.extend(computed);
    Ok(known)
}

fn size(expr: &Expr, columns: &HashMap<String, Size>) -> Result<Size> {
    // Planning repeats the tested parts of these.
    let repeated: Vec<&Expr> = match expr {
        Expr::Column(column) => return Ok(columns.get(&column.name).copied().unwrap_or(LEAF)),
        Expr::Literal(ScalarValue::Utf8(Some(text)), _) => {
            return Ok(Size { terms: 1 + text.len() / TERM_STEPS, ..LEAF });
        }
        Expr::Between(between) => vec![&between.expr],
        Expr::InList(list) => vec![&list.expr; 2],
        Expr::Case(case) => {
            case.when_then_expr.iter().flat_map(|(when, _)| case.expr.iter().chain([when])).map(|it| &**it).collect()
        }
        Expr::ScalarFunction(call) if matches!(call.name(), "coalesce" | "nullif") => {
            call.args.iter().rev().skip(1).collect()
        }
        Expr::ScalarFunction(call) if matches!(call.name(), "any_equals" | "scalar_in_array") => {
            call.args.iter().flat_map(|argument| [argument; 3]).collect()
        }
        _ => Vec::new(),
    };
    let mut total = LEAF;
    expr.apply_children(|child| {
        let repeats = repeated.iter().filter(|it| std::ptr::eq(**it, child)).count();
        let Size { terms, depth } = size(child, columns)?;
        // A chain of `AND` or of `OR` is one level of a scan.
        let chained = match (expr, child) {
            (Expr::BinaryExpr(outer), Expr::BinaryExpr(inner)) => outer.op == inner.op && outer.op.is_logic_operator(),
            _ => false,
        };
        let depth = total.depth.max(depth + usize::from(!chained));
        total = Size { terms: total.terms + (1 + repeats) * terms, depth };
        check(total.terms <= MAX_TERMS, "has too many terms")?;
        check(total.depth <= MAX_WRITTEN_DEPTH, "is nested too deeply")?;
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(total)
}

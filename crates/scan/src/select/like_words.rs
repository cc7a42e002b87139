//! Binds many `LIKE '%word%'` terms on one column as one search, so that its strings are read once and not for each term.

use super::{
    Columns,
    bound_expr::BoundExpr,
    like::{Case, Pattern},
    like_codes::LikeCodes,
    predicate::{Predicate, keep_binding, searched_text},
};
use crate::error::Result;
use baton_types::scan::{Expr, Filter};
use std::collections::BTreeMap;

/// Fewer terms are faster one by one, since each can then be sought in a dictionary that is still compressed.
pub(super) const LEAST_TERMS: usize = 6;
/// One search has at most so many terms of at most so many bytes, which bounds the time and memory of building it.
const MOST_TERMS: usize = 1_024;
const MOST_TERM_BYTES: usize = 64;

/// The operands of an `OR`, or of an `AND` if they are `negated`. The terms that can share a search come as one operand.
pub(super) fn bind_operands<'a>(
    operands: &'a [Filter],
    negated: bool,
    columns: Columns<'a>,
) -> Result<impl Iterator<Item = Result<Predicate<'a>>>> {
    // For each column and treatment of case: its terms, each with its position.
    let mut by_text = BTreeMap::<(&str, Case), (&Expr, Vec<(usize, &str)>)>::new();
    for (position, operand) in operands.iter().enumerate() {
        let term = match operand {
            Filter::Not(inner) if negated => inner,
            term if !negated => term,
            _ => continue,
        };
        let Filter::Like { value, pattern, ignore_case } = term else { continue };
        if let (text @ Expr::Column(column), case) = searched_text(value, *ignore_case)
            && pattern.len() <= MOST_TERM_BYTES
            && Pattern::new(pattern, case).word().is_some()
        {
            by_text.entry((&column.name, case)).or_insert((text, Vec::new())).1.push((position, pattern));
        }
    }
    let (mut searches, mut is_taken) = (Vec::new(), vec![false; operands.len()]);
    for ((_, case), (text, terms)) in by_text {
        let BoundExpr::Column(column) = BoundExpr::bind(text, columns)? else { continue };
        for terms in terms.chunks(MOST_TERMS).filter(|terms| terms.len() >= LEAST_TERMS && column.kind().is_coded()) {
            keep_binding(terms.len())?;
            terms.iter().for_each(|(position, _)| is_taken[*position] = true);
            let texts: Vec<_> = terms.iter().map(|(_, pattern)| *pattern).collect();
            let (pattern, codes) = (Box::new(Pattern::any_word(&texts, case)), column.dictionary().with_prefix(b""));
            let search = Predicate::Like(Box::new(LikeCodes::new(column, pattern, (texts.into(), case), &codes)));
            searches.push(Ok(if negated { search.not() } else { search }));
        }
    }
    let others = operands.iter().zip(is_taken).filter(|(_, is_taken)| !is_taken);
    Ok(others.map(move |(operand, _)| Predicate::bind(operand, columns)).chain(searches))
}

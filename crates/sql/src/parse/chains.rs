//! Shortens the long conditions that programs write, before the parser sees them.
//!
//! A query builder that adds one term at a time writes `(((a OR b) OR c) OR d)`, which is too deep to parse, and
//! `x = 1 OR x = 2 OR ...`, which takes a hundred times as long to plan as its list. See journal/tools-cliffs.md.

use super::shape::lifted_kind;
use datafusion::sql::sqlparser::{
    keywords::Keyword,
    tokenizer::{Token, TokenWithSpan},
};
use std::mem::discriminant;

/// Brackets are left alone unless some are nested deeper than this, and a chain unless it has so many comparisons.
const DEEP: usize = 16;
const LONG: usize = 64;
/// A column's name may have this many tokens, as `druid.t.x` has.
const NAME_TOKENS: usize = 5;

/// The same condition with fewer tokens.
pub fn condense(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let tokens = without_needless_brackets(tokens);
    // A server of 0.4.1 must arrive at the same plan as its broker.
    if tokens.len() > LONG && crate::pushdown::has_functions_of_0_5() { with_lists(tokens) } else { tokens }
}

/// How a token joins conditions. The order is that of how tightly they bind.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Link {
    Or,
    And,
}

fn keyword(token: &Token) -> Keyword {
    if let Token::Word(word) = token { word.keyword } else { Keyword::NoKeyword }
}

/// The link that each token is, if any. The `AND` of a `BETWEEN` is none.
fn links(tokens: &[TokenWithSpan]) -> Vec<Option<Link>> {
    // For each open bracket and `CASE`, how many a `BETWEEN` in it still waits for.
    let (mut outer, mut awaited) = (Vec::new(), 0_usize);
    let link = |TokenWithSpan { token, .. }: &TokenWithSpan| {
        match (token, keyword(token)) {
            (Token::LParen | Token::LBracket, _) | (_, Keyword::CASE) => outer.push(std::mem::take(&mut awaited)),
            (Token::RParen | Token::RBracket, _) | (_, Keyword::END) => awaited = outer.pop().unwrap_or(awaited),
            (_, Keyword::BETWEEN) => awaited += 1,
            (_, Keyword::AND) if awaited > 0 => awaited -= 1,
            (_, Keyword::AND) => return Some(Link::And),
            (_, Keyword::OR) => return Some(Link::Or),
            _ => {}
        }
        None
    };
    tokens.iter().map(link).collect()
}

/// An open bracket.
struct Group {
    start: usize,
    /// The loosest link directly inside it.
    loosest: Option<Link>,
    /// Whether it is a query or a list, and no single expression.
    is_clause: bool,
}

impl Group {
    fn add(&mut self, link: Option<Link>) {
        self.loosest = self.loosest.into_iter().chain(link).min();
    }
}

/// Drops the brackets around an operand of `AND` or `OR` that would be read in the same way without them.
fn without_needless_brackets(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let depth_after = |depth: &mut usize, it: &TokenWithSpan| {
        *depth =
            (*depth + usize::from(it.token == Token::LParen)).saturating_sub(usize::from(it.token == Token::RParen));
        Some(*depth)
    };
    if tokens.iter().scan(0, depth_after).all(|depth| depth <= DEEP) {
        return tokens;
    }
    let (links, mut open, mut is_kept) = (links(&tokens), Vec::<Group>::new(), vec![true; tokens.len()]);
    for (place, TokenWithSpan { token, .. }) in tokens.iter().enumerate() {
        use Keyword::{EXCEPT, FETCH, INTERSECT, LIMIT, OFFSET, ORDER, SELECT, UNION, VALUES, WITH};
        match (token, open.last_mut()) {
            (Token::LParen, _) => open.push(Group { start: place, loosest: None, is_clause: false }),
            (Token::RParen, Some(&mut Group { start, loosest, is_clause })) => {
                open.pop();
                let neighbours = [(start.wrapping_sub(1), Token::LParen), (place + 1, Token::RParen)];
                let link_at = |place: usize| links.get(place).copied().flatten();
                let is_looser = |(place, bracket): &(usize, Token)| match link_at(*place) {
                    Some(link) => loosest.is_none_or(|own| link <= own),
                    None => tokens.get(*place).is_some_and(|it| it.token == *bracket),
                };
                let is_condition = loosest.is_some() || neighbours.iter().any(|(place, _)| link_at(*place).is_some());
                if is_condition && !is_clause && place > start + 1 && neighbours.iter().all(is_looser) {
                    (is_kept[start], is_kept[place]) = (false, false);
                    open.last_mut().into_iter().for_each(|outer| outer.add(loosest));
                }
            }
            (_, Some(group)) => {
                group.add(links[place]);
                group.is_clause |= *token == Token::Comma
                    || matches!(
                        keyword(token),
                        EXCEPT | FETCH | INTERSECT | LIMIT | OFFSET | ORDER | SELECT | UNION | VALUES | WITH
                    );
            }
            (_, None) => {}
        }
    }
    let mut is_kept = is_kept.into_iter();
    tokens.retain(|_| is_kept.next() == Some(true));
    tokens
}

/// `name = value` or `name <> value`, perhaps in brackets.
#[derive(Clone, Copy)]
struct Term<'a> {
    name: &'a [TokenWithSpan],
    /// The link that makes a list of several such terms.
    link: Link,
    value: &'a TokenWithSpan,
    end: usize,
}

impl<'a> Term<'a> {
    fn at(tokens: &'a [TokenWithSpan], start: usize) -> Option<Self> {
        let brackets = usize::from(tokens.get(start)?.token == Token::LParen);
        let rest = &tokens[start + brackets..];
        let length = rest.iter().take(NAME_TOKENS + 1).position(|it| matches!(it.token, Token::Eq | Token::Neq))?;
        let (name, [operator, value, after @ ..]) = rest.split_at(length) else { return None };
        let is_part = |(place, it): (usize, &TokenWithSpan)| match place % 2 {
            0 => matches!(it.token, Token::Word(_)),
            _ => it.token == Token::Period,
        };
        let is_value = match &value.token {
            Token::SingleQuotedString(_) => true,
            // A client's parameters may have different types.
            Token::Placeholder(tag) => lifted_kind(tag).is_some(),
            Token::Number(digits, _) => digits.bytes().all(|it| it.is_ascii_digit()),
            _ => false,
        };
        let is_closed = brackets == 0 || after.first().is_some_and(|it| it.token == Token::RParen);
        let link = if operator.token == Token::Eq { Link::Or } else { Link::And };
        (length % 2 == 1 && name.iter().enumerate().all(is_part) && is_value && is_closed).then_some(Self {
            name,
            link,
            value,
            end: start + length + 2 + 2 * brackets,
        })
    }

    /// A list of one type means what its comparisons do.
    fn is_like(&self, other: &Self) -> bool {
        let kind = |value: &Token| match value {
            Token::Placeholder(tag) => (discriminant(value), lifted_kind(tag)),
            _ => (discriminant(value), None),
        };
        self.link == other.link
            && self.name.iter().map(|it| &it.token).eq(other.name.iter().map(|it| &it.token))
            && kind(&self.value.token) == kind(&other.value.token)
    }
}

/// Writes each long chain of comparisons of one column as `IN` or `NOT IN`. Only a term between two of the chain's links is surely
/// a whole operand, so its first and last stay as they are.
fn with_lists(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let links = links(&tokens);
    let operand_after = |link: usize| {
        let term = links.get(link).copied().flatten().and_then(|_| Term::at(&tokens, link + 1))?;
        (links[link] == Some(term.link) && links.get(term.end) == Some(&Some(term.link))).then_some(term)
    };
    let (mut condensed, mut place) = (Vec::new(), 0);
    while let Some(token) = tokens.get(place) {
        condensed.push(token.clone());
        let next = |last: &Term| operand_after(last.end).filter(|it| it.is_like(last));
        let terms: Vec<_> = std::iter::successors(operand_after(place), next).collect();
        let Some(last) = terms.last() else {
            place += 1;
            continue;
        };
        if terms.len() < LONG {
            condensed.extend_from_slice(&tokens[place + 1..last.end]);
        } else {
            let wrap = TokenWithSpan::wrap;
            condensed.extend_from_slice(last.name);
            condensed.extend((last.link == Link::And).then(|| wrap(Token::make_keyword("NOT"))));
            condensed.push(wrap(Token::make_keyword("IN")));
            for (number, term) in terms.iter().enumerate() {
                condensed.extend([wrap(if number == 0 { Token::LParen } else { Token::Comma }), term.value.clone()]);
            }
            condensed.push(wrap(Token::RParen));
        }
        place = last.end;
    }
    condensed
}

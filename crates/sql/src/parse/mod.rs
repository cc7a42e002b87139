//! Parses SQL text into a syntax tree. Statements other than queries are refused, and every placeholder is given a
//! number.

pub mod bounds;
mod chains;
pub mod grammar;
pub mod shape;
pub mod slips;
pub mod syntax;
pub mod walk;

use crate::{
    error::{carry, invalid, unsupported},
    optimizer::pitfalls,
    resolve::views::listing,
};
use baton_types::{ColumnType, DRAW, QueryError, comments};
use datafusion::{
    error::Result,
    sql::sqlparser::{
        ast::{Expr, Query, SetExpr, TableFactor, TableWithJoins},
        dialect::{Dialect, Precedence},
        keywords::Keyword,
        parser::{Parser, ParserError},
        tokenizer::{Location, Token, TokenWithSpan, Tokenizer, Whitespace},
    },
};

/// Whether a query is run, explained, or both.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mode {
    Run,
    Explain,
    ExplainAnalyze,
}

/// A parsed query. Its placeholders are numbered from 1: first the client's parameters, then the lifted literals.
#[derive(Clone)]
pub struct Parsed {
    pub mode: Mode,
    pub query: Box<Query>,
    pub parameters: usize,
    pub lifted: Vec<ColumnType>,
    /// Whether one of its names is that of the hidden column of draws.
    pub names_draws: bool,
    /// Whether the statement is a `DESCRIBE`, whose rows are the columns of `query`.
    pub lists_columns: bool,
    /// See [`slips::bare_units`].
    pub bare_units: Vec<Location>,
}

/// Our SQL dialect. It is standard SQL and little more, so that few words are reserved.
#[derive(Debug)]
pub struct Baton;

impl Dialect for Baton {
    fn is_identifier_start(&self, c: char) -> bool {
        c.is_alphabetic() || c == '_'
    }

    fn is_identifier_part(&self, c: char) -> bool {
        c.is_alphanumeric() || c == '_' || c == '$'
    }

    fn is_delimited_identifier_start(&self, c: char) -> bool {
        c == '"'
    }

    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        grammar::prefix(parser)
    }

    fn parse_infix(&self, parser: &mut Parser, left: &Expr, _precedence: u8) -> Option<Result<Expr, ParserError>> {
        grammar::infix(parser, left)
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        grammar::null_test(parser).map(|_| Ok(self.prec_value(Precedence::Is)))
    }

    fn supports_filter_during_aggregation(&self) -> bool {
        true
    }

    fn supports_group_by_expr(&self) -> bool {
        true
    }

    fn supports_unicode_string_literal(&self) -> bool {
        true
    }

    fn supports_string_escape_constant(&self) -> bool {
        true
    }

    fn supports_array_typedef_with_brackets(&self) -> bool {
        true
    }

    fn allow_extract_single_quotes(&self) -> bool {
        true
    }
}

fn tokens(text: &str) -> Result<Vec<TokenWithSpan>> {
    bounds::check_text(text)?;
    let mut tokens = Tokenizer::new(&Baton, text).tokenize_with_location().map_err(ParserError::from)?;
    // The parser would read `x / 1_000` as `x / 1` with the alias `_000`, and `5k` as 5 with the alias `k`.
    for pair in tokens.windows(2) {
        if let (Token::Number(..), Token::Word(word)) = (&pair[0].token, &pair[1].token)
            && word.quote_style.is_none()
            && word.keyword == Keyword::NoKeyword
        {
            let suffix = if word.value.starts_with('_') { "_" } else { &word.value };
            return Err(carry(QueryError::Syntax(format!("write the number{} without {suffix}", pair[0].span.start))));
        }
    }
    check_comments(text, &tokens)?;
    tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
    // Across a line break they are one string in SQL. The parser would take the second for an alias.
    if let Some(pair) = tokens.windows(2).find(|pair| pair.iter().all(|it| is_string(&it.token))) {
        let message = format!("a string follows another{}; join them with ||, or write AS", pair[1].span.start);
        return Err(carry(QueryError::Syntax(message)));
    }
    // The parser would read `INTERVAL(3) '1 day'` as three seconds with an alias.
    for run in tokens.windows(5) {
        if let [Token::Word(word), Token::LParen, _, Token::RParen, last] = [0, 1, 2, 3, 4].map(|at| &run[at].token)
            && word.keyword == Keyword::INTERVAL
            && is_string(last)
        {
            return Err(carry(QueryError::Syntax(format!(
                "write the INTERVAL{} without a precision",
                run[0].span.start
            ))));
        }
    }
    bounds::check_token_count(&tokens)?;
    let mut tokens = chains::condense(tokens);
    bounds::check_tokens(&tokens)?;
    crate::typing::nested::syntax::list_members(&mut tokens);
    Ok(grammar::bracket_grouping_keys(tokens))
}

fn is_string(token: &Token) -> bool {
    use Token::{DollarQuotedString, EscapedStringLiteral, SingleQuotedString, UnicodeStringLiteral};
    matches!(token, SingleQuotedString(_) | EscapedStringLiteral(_) | UnicodeStringLiteral(_) | DollarQuotedString(_))
}

/// Refuses a comment that ends elsewhere in PostgreSQL than for the tokenizer. To end it there would change the meaning of
/// the texts in table files.
fn check_comments(text: &str, tokens: &[TokenWithSpan]) -> Result<()> {
    let mut may_nest = true;
    for TokenWithSpan { token, span } in tokens {
        let advice = match token {
            Token::Whitespace(Whitespace::SingleLineComment { comment, .. }) if comment.trim_end().contains('\r') => {
                "has a carriage return; end its line with a line feed"
            }
            Token::Whitespace(Whitespace::MultiLineComment(inside))
                if may_nest && (inside.contains("/*") || inside.ends_with('/')) =>
            {
                // If it never ends as a nested one, the text has only the tokenizer's reading.
                may_nest = comments::nested_length(text_from(text, span.start)).is_some();
                if !may_nest {
                    continue;
                }
                "has another inside it; remove the inner /*"
            }
            _ => continue,
        };
        return Err(carry(QueryError::Syntax(format!("the comment{} {advice}", span.start))));
    }
    Ok(())
}

/// The text from a token's place on. Lines and characters are counted from 1.
fn text_from(text: &str, Location { line, column }: Location) -> &str {
    let line_start: usize = text.split_inclusive('\n').take(line as usize - 1).map(str::len).sum();
    let before: usize = text[line_start..].chars().take(column as usize - 1).map(char::len_utf8).sum();
    &text[line_start + before..]
}

fn parser(tokens: Vec<TokenWithSpan>) -> Parser<'static> {
    Parser::new(&Baton).with_recursion_limit(bounds::MAX_NESTING).with_tokens_with_locations(tokens)
}

pub fn expression(text: &str) -> Result<Expr> {
    let mut parser = parser(tokens(text)?);
    let expression = parser.parse_expr()?;
    parser.expect_token(&Token::EOF)?;
    bounds::check_tree(&expression)?;
    pitfalls::refuse(&expression)?;
    syntax::check(&expression)?;
    slips::check(&expression)?;
    Ok(expression)
}

/// Parses a query, with or without `EXPLAIN`. `is_shape` says that the text comes from [`shape::of`], not from a
/// client. [`syntax::check`] is left to the caller.
pub fn query(text: &str, is_shape: bool) -> Result<Parsed> {
    let mut tokens = tokens(text)?;
    let lists_columns = rewrite_listing(&mut tokens)?;
    let (parameters, lifted) = number_placeholders(&mut tokens, is_shape)?;
    let names_draws = tokens.iter().any(|it| matches!(&it.token, Token::Word(word) if word.value == DRAW));
    let bare_units = slips::bare_units(&tokens);
    let mut parser = parser(tokens);
    let mode =
        match (parser.parse_keywords(&[Keyword::EXPLAIN, Keyword::ANALYZE]), parser.parse_keyword(Keyword::EXPLAIN)) {
            (true, _) => Mode::ExplainAnalyze,
            (_, true) => Mode::Explain,
            _ => Mode::Run,
        };
    if mode != Mode::Run {
        let _ = parser.parse_keywords(&[Keyword::PLAN, Keyword::FOR]);
    }
    if matches!(&parser.peek_token_ref().token,
        Token::Word(word) if !matches!(word.keyword, Keyword::SELECT | Keyword::WITH | Keyword::VALUES | Keyword::NoKeyword))
    {
        return Err(only_queries());
    }
    let query = parser.parse_query()?;
    while parser.consume_token(&Token::SemiColon) {}
    if parser.peek_token_ref().token != Token::EOF {
        let last = parser.get_current_token();
        if let Some(keyword) = misspelt_keyword(&last.token) {
            parser.expected_ref::<()>(keyword, last)?;
        }
        parser.expected_ref::<()>("the end of the query", parser.peek_token_ref())?;
    }
    bounds::check_tree(&query)?;
    pitfalls::refuse(&query)?;
    Ok(Parsed { mode, query, parameters, lifted, names_draws, lists_columns, bare_units })
}

/// Turns `SHOW TABLES` into its query, and `DESCRIBE` into the query that it describes. Returns whether it was the latter.
fn rewrite_listing(statement: &mut Vec<TokenWithSpan>) -> Result<bool> {
    use Keyword::{DESC, DESCRIBE, SELECT, SHOW, TABLE, TABLES, WITH};
    let keyword = |it: &TokenWithSpan| if let Token::Word(word) = &it.token { Some(word.keyword) } else { None };
    let start: Vec<_> = statement.iter().filter(|it| it.token != Token::SemiColon).take(3).map(keyword).collect();
    let (replaced, by) = match start[..] {
        [Some(SHOW), Some(TABLES)] => {
            return tokens(listing::SHOW_TABLES).map(|query| *statement = query).map(|()| false);
        }
        [Some(DESCRIBE | DESC), Some(SELECT | WITH), _] => (1, ""),
        [Some(DESCRIBE | DESC), Some(TABLE), _] => (2, "SELECT * FROM"),
        [Some(DESCRIBE | DESC), ..] => (1, "SELECT * FROM"),
        _ => return Ok(false),
    };
    statement.splice(..replaced, tokens(by)?);
    Ok(true)
}

/// The keyword that a word is one slip away from. The parser takes such a word for an alias, and stumbles only over the next.
fn misspelt_keyword(token: &Token) -> Option<&'static str> {
    let word = token.to_string().to_uppercase();
    let mut keywords = ["FROM", "WHERE", "GROUP", "ORDER", "HAVING", "LIMIT", "JOIN", "UNION"].into_iter();
    keywords.find(|keyword| word.len() <= keyword.len() + 1 && strsim::osa_distance(&word, keyword) == 1)
}

/// Whether the query is one `SELECT` from one table, without `WITH`, `HAVING`, `QUALIFY` or `DISTINCT`. Everything that such a
/// query computes is needed for its result.
pub fn is_plain(query: &Query) -> bool {
    let SetExpr::Select(select) = &*query.body else { return false };
    let [TableWithJoins { relation: TableFactor::Table { args: None, .. }, joins }] = &select.from[..] else {
        return false;
    };
    query.with.is_none()
        && joins.is_empty()
        && select.having.is_none()
        && select.qualify.is_none()
        && select.distinct.is_none()
}

pub fn only_queries() -> datafusion::error::DataFusionError {
    unsupported("this is not a query; docs/reference/statements.md lists the other statements, and where they work")
}

/// Renames every placeholder to `$n`. Returns the number of the client's parameters and the types of the lifted
/// literals.
fn number_placeholders(tokens: &mut [TokenWithSpan], is_shape: bool) -> Result<(usize, Vec<ColumnType>)> {
    let (mut marks, mut highest, mut lifted) = (0, 0, Vec::new());
    for token in tokens {
        let Token::Placeholder(name) = &mut token.token else { continue };
        if name == "?" {
            marks += 1;
            *name = format!("${marks}");
        } else if let Some(kind) = shape::lifted_kind(name).filter(|_| is_shape) {
            lifted.push((name, kind));
        } else if let Some(number @ 1..) = name.strip_prefix('$').and_then(|digits| digits.parse::<u16>().ok()) {
            highest = highest.max(usize::from(number));
        } else {
            let message = format!("{name} is not a parameter{}; write ? or $1, $2 and so on", token.span.start);
            return Err(carry(QueryError::Syntax(message)));
        }
    }
    if marks > 0 && highest > 0 {
        return Err(invalid("write parameters either as ? or as $1, not both ways"));
    }
    let parameters = marks + highest;
    let number = |(i, (name, kind)): (usize, (&mut String, ColumnType))| {
        *name = format!("${}", parameters + i + 1);
        kind
    };
    Ok((parameters, lifted.into_iter().enumerate().map(number).collect()))
}

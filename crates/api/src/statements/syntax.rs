//! Reads the statements that change something, as far as their query. That is left to the SQL engine.

use crate::{
    ApiError, Code,
    postgres::tokens::{self, Token, Tokens, malformed},
};
use baton_catalog::{Catalog, Relation};
use baton_pg_catalog::DATABASE;
use baton_types::{
    Span, TableSpec,
    time::{MINUTE, SECOND},
};
use std::{borrow::Cow, fmt, ops::Range};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Table,
    View,
    MaterializedView,
}

impl Kind {
    pub fn of(relation: &Relation, catalog: &Catalog) -> Self {
        match relation {
            Relation::View(_) => Self::View,
            Relation::Table(id) => catalog.materialized_view(*id).map_or(Self::Table, |_| Self::MaterializedView),
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Table => "table",
            Self::View => "view",
            Self::MaterializedView => "materialized view",
        })
    }
}

/// See [`baton_catalog::ViewDefinition`].
#[derive(Clone, Debug, PartialEq)]
pub struct ViewOptions {
    pub every: Span,
    pub lookback: Span,
}

/// A statement that changes one table or view.
#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    pub action: Action,
    pub name: String,
    /// The names in brackets after it, for the query's columns in order.
    pub columns: Vec<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    CreateView {
        may_replace: bool,
    },
    CreateTable {
        if_absent: bool,
    },
    CreateMaterializedView {
        if_absent: bool,
        options: ViewOptions,
    },
    Insert,
    /// It has the condition of `OVERWRITE WHERE`, or none for `OVERWRITE ALL`.
    Replace {
        overwritten: Option<String>,
    },
    /// Its query selects the rows to delete.
    Delete,
    Refresh,
    Drop {
        kind: Kind,
        if_exists: bool,
        cascades: bool,
    },
    Rename {
        kind: Kind,
        if_exists: bool,
        to: String,
    },
}

impl Action {
    /// The statement's name, as PostgreSQL reports it.
    pub fn tag(&self) -> &'static str {
        match self {
            Self::CreateView { .. } => "CREATE VIEW",
            Self::CreateTable { .. } => "CREATE TABLE",
            Self::CreateMaterializedView { .. } => "CREATE MATERIALIZED VIEW",
            Self::Insert => "INSERT",
            Self::Replace { .. } => "REPLACE",
            Self::Delete => "DELETE",
            Self::Refresh => "REFRESH MATERIALIZED VIEW",
            Self::Drop { kind: Kind::MaterializedView, .. } => "DROP MATERIALIZED VIEW",
            Self::Rename { kind: Kind::MaterializedView, .. } => "ALTER MATERIALIZED VIEW",
            Self::Drop { kind: Kind::Table, .. } => "DROP TABLE",
            Self::Drop { kind: Kind::View, .. } => "DROP VIEW",
            Self::Rename { kind: Kind::Table, .. } => "ALTER TABLE",
            Self::Rename { kind: Kind::View, .. } => "ALTER VIEW",
        }
    }

    /// What its name must stand for, if that exists. As in PostgreSQL, `ALTER TABLE` renames anything.
    pub fn kind(&self) -> Option<Kind> {
        match self {
            Self::Insert | Self::Replace { .. } | Self::Delete => Some(Kind::Table),
            Self::Refresh => Some(Kind::MaterializedView),
            Self::Rename { kind: Kind::Table, .. } => None,
            Self::Drop { kind, .. } | Self::Rename { kind, .. } => Some(*kind),
            Self::CreateView { .. } | Self::CreateTable { .. } | Self::CreateMaterializedView { .. } => None,
        }
    }
}

/// Whether the text is meant to change something, and so is not safe to repeat.
pub fn is_change(text: &str) -> bool {
    Tokens::new(text).eat_any(&["create", "insert", "drop", "alter", "replace", "delete", "refresh"])
}

fn unsupported() -> ApiError {
    Code::Unsupported.because(
        "SQL can make these changes: CREATE [OR REPLACE] VIEW ... AS, CREATE TABLE ... AS, CREATE MATERIALIZED VIEW ... AS, \
         REFRESH MATERIALIZED VIEW, INSERT INTO, REPLACE INTO, DELETE FROM, DROP and ALTER ... RENAME TO. The baton command makes all others",
    )
}

impl Change {
    /// Reads a text that [`is_change`]. Also gives the statement's query, if it has one.
    pub fn read(text: &str) -> Result<(Self, Option<Cow<'_, str>>), ApiError> {
        let mut tokens = Tokens::new(tokens::only_statement(text)?);
        let action = match () {
            () if tokens.eat("create view") => Action::CreateView { may_replace: false },
            () if tokens.eat("create or replace view") => Action::CreateView { may_replace: true },
            () if tokens.eat("create table") => Action::CreateTable { if_absent: tokens.eat("if not exists") },
            () if tokens.eat("insert into") => Action::Insert,
            () if tokens.eat("create materialized view") => return Self::materialized_view(tokens),
            () if tokens.eat("replace into") => return Self::replace(tokens),
            () if tokens.eat("delete from") => return Self::delete(tokens),
            () if tokens.eat("refresh materialized view") => return Self::refresh(tokens).map(|change| (change, None)),
            () => return Self::drop_or_rename(tokens).map(|change| (change, None)),
        };
        let (name, columns) = (relation(&mut tokens)?, columns(&mut tokens)?);
        if action != Action::Insert && !tokens.eat("as") {
            return Err(unsupported());
        }
        Ok((Self { action, name, columns }, Some(query(&tokens, &[])?.into())))
    }

    fn materialized_view(mut tokens: Tokens<'_>) -> Result<(Self, Option<Cow<'_, str>>), ApiError> {
        let if_absent = tokens.eat("if not exists");
        let (name, columns, options) = (relation(&mut tokens)?, columns(&mut tokens)?, view_options(&mut tokens)?);
        if !tokens.eat("as") {
            return Err(malformed(&tokens));
        }
        let query = query(&tokens, &["with data", "with no data"])?;
        let mut end = Tokens::new(&tokens.rest()[query.len()..]);
        if end.eat("with no data") {
            return Err(Code::Unsupported.because("a materialized view always has its rows; leave out WITH NO DATA"));
        }
        if end.eat("with data") && end.peek().is_some() {
            return Err(malformed(&end));
        }
        Ok((Self { action: Action::CreateMaterializedView { if_absent, options }, name, columns }, Some(query.into())))
    }

    /// No refresh keeps readers waiting, so `CONCURRENTLY` changes nothing.
    fn refresh(mut tokens: Tokens) -> Result<Self, ApiError> {
        tokens.eat("concurrently");
        let name = relation(&mut tokens)?;
        tokens.eat("with data");
        if tokens.peek().is_some() {
            Err(malformed(&tokens))
        } else {
            Ok(Self { action: Action::Refresh, name, columns: Vec::new() })
        }
    }

    fn replace(mut tokens: Tokens<'_>) -> Result<(Self, Option<Cow<'_, str>>), ApiError> {
        let (name, columns) = (relation(&mut tokens)?, columns(&mut tokens)?);
        let overwritten = if tokens.eat("overwrite where") {
            // The `WITH` of `TIMESTAMP WITH TIME ZONE` starts no query.
            let condition =
                until(&mut tokens, |rest| starts_query(rest.clone()) && !rest.clone().eat("with time zone"))?;
            if Tokens::new(condition).any(|token| token.is("?") || token.parameter().is_some()) {
                return Err(Code::Unsupported.because("OVERWRITE WHERE takes no parameters; write its times"));
            }
            Some(condition.to_owned())
        } else if tokens.eat("overwrite all") {
            None
        } else {
            return Err(Code::Syntax.because("REPLACE needs OVERWRITE ALL, or OVERWRITE WHERE and the time to replace"));
        };
        // Druid's statements end with how to lay the rows out. Here the table's definition says that.
        let query = query(&tokens, &["partitioned by", "clustered by"])?;
        Ok((Self { action: Action::Replace { overwritten }, name, columns }, Some(query.into())))
    }

    fn delete(mut tokens: Tokens<'_>) -> Result<(Self, Option<Cow<'_, str>>), ApiError> {
        let name = relation(&mut tokens)?;
        let is_other_clause = |rest: &Tokens| {
            let mut rest = rest.clone();
            // A column may be called `limit`.
            rest.eat_any(&["using", "returning", "order by"])
                || rest.eat("limit")
                    && rest.next().is_some_and(|it| it.text.starts_with(|it: char| it.is_ascii_digit()))
        };
        let has_alias =
            tokens.eat("as") || tokens.peek().is_some_and(|it| !it.is("where")) && !is_other_clause(&tokens);
        let alias = has_alias.then(|| identifier(&mut tokens)).transpose()?;
        let condition = if tokens.eat("where") { until(&mut tokens, is_other_clause)? } else { "TRUE" };
        if is_other_clause(&tokens) {
            return Err(
                Code::Unsupported.because("DELETE takes only a condition, and no USING, ORDER BY, LIMIT or RETURNING")
            );
        }
        if tokens.peek().is_some() {
            return Err(malformed(&tokens));
        }
        if Tokens::new(condition).any(|token| token.is("select")) {
            return Err(Code::Unsupported.because("DELETE takes no subquery; run that first, and list its values"));
        }
        let query = rows_where(&name, alias.as_deref(), condition);
        Ok((Self { action: Action::Delete, name, columns: Vec::new() }, Some(query.into())))
    }

    fn drop_or_rename(mut tokens: Tokens) -> Result<Self, ApiError> {
        let starts = [
            ("drop table", Kind::Table),
            ("drop view", Kind::View),
            ("alter table", Kind::Table),
            ("alter view", Kind::View),
            ("drop materialized view", Kind::MaterializedView),
            ("alter materialized view", Kind::MaterializedView),
        ];
        let (start, kind) = starts.into_iter().find(|(words, _)| tokens.eat(words)).ok_or_else(unsupported)?;
        let (if_exists, name) = (tokens.eat("if exists"), relation(&mut tokens)?);
        let action = match () {
            () if start.starts_with("drop") => {
                Action::Drop { kind, if_exists, cascades: !tokens.eat("restrict") && tokens.eat("cascade") }
            }
            () if tokens.eat("rename to") => Action::Rename { kind, if_exists, to: identifier(&mut tokens)? },
            () => return Err(unsupported()),
        };
        if tokens.peek().is_some() { Err(malformed(&tokens)) } else { Ok(Self { action, name, columns: Vec::new() }) }
    }
}

/// The query that selects the rows of `table` for which `condition` holds. Its brackets must match.
pub fn rows_where(table: &str, alias: Option<&str>, condition: &str) -> String {
    let alias = alias.map(|alias| format!(" AS {}", quoted(alias))).unwrap_or_default();
    format!("SELECT 1 FROM {}{alias} WHERE ({condition}\n)", quoted(table))
}

pub fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Consumes and returns the text up to its end, or to where `is_next` holds after its first token and outside of brackets. Its own brackets match.
fn until<'a>(tokens: &mut Tokens<'a>, is_next: impl Fn(&Tokens) -> bool) -> Result<&'a str, ApiError> {
    let (text, mut depth, mut last) = (tokens.rest(), 0, None::<Token>);
    while let Some(token) = tokens.peek().filter(|_| depth > 0 || last.is_none() || !is_next(tokens)) {
        depth += nesting(token);
        if depth < 0 {
            return Err(malformed(tokens));
        }
        last = tokens.next();
    }
    if depth > 0 || last.is_none() {
        return Err(malformed(tokens));
    }
    Ok(&text[..text.len() - tokens.rest().len()])
}

/// The query that comes next, up to the first of these `clauses`.
fn query<'a>(tokens: &Tokens<'a>, clauses: &[&str]) -> Result<&'a str, ApiError> {
    match clauses {
        _ if !starts_query(tokens.clone()) => Err(malformed(tokens)),
        [] => Ok(tokens.rest()),
        _ => until(&mut tokens.clone(), |rest| rest.clone().eat_any(clauses)),
    }
}

fn view_options(tokens: &mut Tokens) -> Result<ViewOptions, ApiError> {
    let mut options = ViewOptions { every: Span(MINUTE), lookback: Span(0) };
    let mut goes_on = tokens.eat("with (");
    while goes_on {
        let option = match () {
            () if tokens.eat("every =") => &mut options.every,
            () if tokens.eat("lookback =") => &mut options.lookback,
            () => {
                return Err(Code::Syntax
                    .because("a materialized view has two options, as in WITH (every = '1m', lookback = '1h')"));
            }
        };
        let value = tokens.peek().and_then(|token| token.string()).ok_or_else(|| malformed(tokens))?;
        *option = value.parse().map_err(|why| Code::InvalidQuery.because(why))?;
        tokens.next();
        goes_on = tokens.eat(",");
        if !goes_on && !tokens.eat(")") {
            return Err(malformed(tokens));
        }
    }
    if options.every.0 < SECOND {
        return Err(Code::InvalidQuery.because("every must be at least 1s"));
    }
    Ok(options)
}

/// Where the items of a list are in the query, up to the first `*`.
type List = Vec<Range<usize>>;

/// The rows of a query's outermost `VALUES`, and the lists of its outermost `SELECT`s.
fn lists(query: &str) -> Vec<List> {
    let mut tokens = Tokens::new(query);
    // The depth leaves out the brackets around a branch or the whole query.
    let (mut found, mut depth) = (Vec::new(), 0);
    while tokens.eat("(") {}
    while let Some(token) = tokens.next() {
        depth = (depth + nesting(token)).max(0);
        if depth > 0 {
            continue;
        }
        if token.is("select") {
            tokens.eat_any(&["distinct", "all"]);
            found.push(read_list(&mut tokens));
        } else if token.is("values") {
            while tokens.eat_any(&["(", ") , (", "row (", ") , row ("]) {
                found.push(read_list(&mut tokens));
            }
            tokens.eat(")");
        } else if ["union", "intersect", "except", ")"].iter().any(|it| token.is(it)) {
            tokens.eat_any(&["distinct", "all"]);
            if starts_query(tokens.clone()) {
                while tokens.eat("(") {}
            }
        }
    }
    found
}

/// The items of [`lists`] that are one token, but for a sign, brackets or an alias. Each comes with the place of its column.
pub fn plain_values(query: &str) -> Vec<(usize, Token<'_>)> {
    let plain = |(place, item)| {
        let words = Tokens::within(query, item).filter(|it| !it.is("(") && !it.is(")"));
        match words.skip_while(|it| it.is("-") || it.is("+")).take(4).collect::<Vec<_>>()[..] {
            [value] => Some((place, value)),
            [value, word, _] if word.is("as") => Some((place, value)),
            _ => None,
        }
    };
    lists(query).into_iter().flat_map(|list| list.into_iter().enumerate()).filter_map(plain).collect()
}

fn nesting(token: Token) -> i32 {
    i32::from(token.is("(") || token.is("[")) - i32::from(token.is(")") || token.is("]"))
}

/// The next token, unless it ends an item of a list. Some words that start a clause may also be a column's name.
fn next_of_item<'a>(tokens: &Tokens<'a>) -> Option<Token<'a>> {
    let mut ahead = tokens.clone();
    let token = ahead.next()?;
    let is = |words: &[&str]| words.iter().any(|it| token.is(it));
    let is_count = |it: Token| it.text.starts_with(|first: char| first.is_ascii_digit() || "$?(".contains(first));
    let ends = is(&[",", ")", ";", "from", "where", "union", "intersect", "except", "having"])
        || is(&["order", "group"]) && ahead.eat("by")
        || is(&["fetch"]) && ahead.eat_any(&["first", "next"])
        || is(&["limit", "offset"]) && (ahead.eat_any(&["all", "null", "cast"]) || ahead.next().is_some_and(is_count));
    (!ends).then_some(token)
}

/// Consumes a list of values up to its end.
fn read_list(tokens: &mut Tokens) -> List {
    let (mut list, mut had_star) = (List::new(), false);
    loop {
        let (mut depth, mut item, mut last) = (0, None::<Range<usize>>, None::<Token>);
        // No list ends in `IS DISTINCT FROM`, `AS union` or `t.where`.
        let goes_on = |last: Option<Token>| last.is_some_and(|it| it.is("distinct") || it.is("as") || it.is("."));
        while let Some(token) = if depth > 0 || goes_on(last) { tokens.peek() } else { next_of_item(tokens) } {
            tokens.next();
            (depth, last) = (depth + nesting(token), Some(token));
            item = Some(item.map_or(token.start, |it| it.start)..token.end());
        }
        had_star |= last.is_some_and(|it| it.is("*"));
        let item = item.unwrap_or(tokens.offset()..tokens.offset());
        list.extend(Some(item).filter(|_| !had_star));
        if !tokens.eat(",") {
            return list;
        }
    }
}

fn starts_query(mut tokens: Tokens) -> bool {
    while tokens.eat("(") {}
    tokens.eat_any(&["select", "with", "values"])
}

/// As in a query, a name keeps its case with or without quotes.
fn identifier(tokens: &mut Tokens) -> Result<String, ApiError> {
    let name = tokens.peek().and_then(|token| match token.text.as_bytes() {
        [b'"', .., b'"'] => Some(token.name()),
        _ => token.text.starts_with(|it: char| it.is_alphabetic() || it == '_').then(|| token.text.into()),
    });
    name.ok_or_else(|| malformed(tokens)).inspect(|_| _ = tokens.next())
}

/// A name, perhaps after those of the database and the schema.
fn relation(tokens: &mut Tokens) -> Result<String, ApiError> {
    loop {
        let name = identifier(tokens)?;
        if !tokens.eat(".") {
            return Ok(name);
        }
        if name != DATABASE {
            return Err(
                Code::InvalidQuery.because(format!("tables and views are in the schema {DATABASE}, not in {name}"))
            );
        }
    }
}

fn columns(tokens: &mut Tokens) -> Result<Vec<String>, ApiError> {
    let mut names = Vec::new();
    if !starts_query(tokens.clone()) && tokens.eat("(") {
        names.push(identifier(tokens)?);
        while names.len() < TableSpec::MAX_COLUMNS && tokens.eat(",") {
            names.push(identifier(tokens)?);
        }
        // Types or constraints follow the names.
        if !tokens.eat(")") {
            return Err(unsupported());
        }
    }
    Ok(names)
}

#[cfg(test)]
mod tests {
    #[test]
    fn plain_values_have_the_places_of_their_columns() {
        for (query, wanted) in [
            ("VALUES ($1, f($2, 1), ($3)), ($4 + 1, -5, ARRAY[$6, 1])", "0:$1 2:$3 1:5"),
            ("WITH w AS (SELECT $1) SELECT (SELECT $2), $3 AS a FROM w UNION ALL SELECT $4, $5::date", "1:$3 0:$4"),
            ("(SELECT $1, t.*, $2 FROM t)", "0:$1"),
        ] {
            let found = super::plain_values(query).into_iter().map(|(place, it)| format!("{place}:{}", it.text));
            assert_eq!(found.collect::<Vec<_>>().join(" "), wanted);
        }
    }
}

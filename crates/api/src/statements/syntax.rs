//! Reads the statements that change something, as far as their query. That is left to the SQL engine.

use crate::{
    ApiError, Code,
    postgres::tokens::{self, Tokens, malformed},
};
use baton_pg_catalog::DATABASE;
use baton_types::TableSpec;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Table,
    View,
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
    CreateView { may_replace: bool },
    CreateTable { if_absent: bool },
    Insert,
    Drop { kind: Kind, if_exists: bool, cascades: bool },
    Rename { kind: Kind, if_exists: bool, to: String },
}

impl Action {
    /// The statement's name, as PostgreSQL reports it.
    pub fn tag(&self) -> &'static str {
        match self {
            Self::CreateView { .. } => "CREATE VIEW",
            Self::CreateTable { .. } => "CREATE TABLE",
            Self::Insert => "INSERT",
            Self::Drop { kind: Kind::Table, .. } => "DROP TABLE",
            Self::Drop { kind: Kind::View, .. } => "DROP VIEW",
            Self::Rename { kind: Kind::Table, .. } => "ALTER TABLE",
            Self::Rename { kind: Kind::View, .. } => "ALTER VIEW",
        }
    }
}

/// Whether the text is meant to change something, and so is not safe to repeat.
pub fn is_change(text: &str) -> bool {
    Tokens::new(text).next().is_some_and(|first| ["create", "insert", "drop", "alter"].iter().any(|it| first.is(it)))
}

fn unsupported() -> ApiError {
    Code::Unsupported.because(
        "SQL can make these changes: CREATE [OR REPLACE] VIEW ... AS, CREATE TABLE ... AS, INSERT INTO, DROP VIEW, DROP TABLE and \
         ALTER ... RENAME TO. The baton command makes all others",
    )
}

impl Change {
    /// Reads a text that [`is_change`]. Also gives the statement's query, if it has one.
    pub fn read(text: &str) -> Result<(Self, Option<&str>), ApiError> {
        let mut tokens = Tokens::new(tokens::only_statement(text)?);
        let action = match () {
            () if tokens.eat("create view") => Action::CreateView { may_replace: false },
            () if tokens.eat("create or replace view") => Action::CreateView { may_replace: true },
            () if tokens.eat("create table") => Action::CreateTable { if_absent: tokens.eat("if not exists") },
            () if tokens.eat("insert into") => Action::Insert,
            () => return Self::drop_or_rename(tokens).map(|change| (change, None)),
        };
        let (name, columns) = (relation(&mut tokens)?, columns(&mut tokens)?);
        if action != Action::Insert && !tokens.eat("as") {
            return Err(unsupported());
        }
        if !starts_query(tokens.clone()) {
            return Err(malformed(&tokens));
        }
        Ok((Self { action, name, columns }, Some(tokens.rest())))
    }

    fn drop_or_rename(mut tokens: Tokens) -> Result<Self, ApiError> {
        let starts = [
            ("drop table", Kind::Table),
            ("drop view", Kind::View),
            ("alter table", Kind::Table),
            ("alter view", Kind::View),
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

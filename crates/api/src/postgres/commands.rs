//! Classifies a statement as a query or as a session command, which concerns settings, transactions or cursors, and
//! parses the session commands.

use super::{
    copy,
    settings::{DEFAULT, MAX_VALUE_BYTES},
    tokens::{Token, Tokens},
};
use crate::{ApiError, Code};
use baton_pg_catalog::{SettingChange, is_catalog_word};

/// A query's text, with hints from its tokens about how it must be run.
#[derive(Clone, Default)]
pub struct Sql {
    pub text: String,
    pub may_be_for_catalog: bool,
    /// Whether it may have arrays, which are [written out](super::arguments::expand) first.
    pub may_have_arrays: bool,
}

impl Sql {
    pub fn new(text: &str) -> Self {
        let mut sql = Self { text: text.into(), ..Self::default() };
        let mut tokens = Tokens::new(text).peekable();
        while let Some(token) = tokens.next() {
            let is_called = tokens.peek().is_some_and(|next| next.is("("));
            sql.may_be_for_catalog |= is_catalog_word(token.text.trim_matches('"'), is_called);
            sql.may_have_arrays |= token.is("[") || is_called && (token.is("any") || token.is("all"));
        }
        sql
    }
}

#[derive(Clone)]
pub enum Command {
    Empty,
    Query(Sql),
    Copy(Sql, copy::Format),
    Declare {
        cursor: String,
        query: Sql,
        is_binary: bool,
        is_held: bool,
    },
    Fetch {
        cursor: String,
        rows: usize,
    },
    Move {
        cursor: String,
        rows: usize,
    },
    /// Closes the named cursor, or all cursors.
    Close(Option<String>),
    Show(String),
    Set(SettingChange),
    ResetAll,
    /// Each statement sees the newest data, so a transaction only bounds the life of cursors and local settings.
    Begin,
    End(&'static str),
    /// Removes the named prepared statement, or all of them.
    Deallocate(Option<String>),
    Discard,
    /// A statement that has no effect here, such as `SAVEPOINT` in a session that can change nothing. It holds the tag
    /// to reply with.
    Nothing(&'static str),
}

/// The first words of the statements that have no effect here, each with the tag to reply with.
const WITHOUT_EFFECT: [(&str, &str); 11] = [
    ("savepoint", "SAVEPOINT"),
    ("release", "RELEASE"),
    ("rollback to", "ROLLBACK"),
    ("rollback work to", "ROLLBACK"),
    ("rollback transaction to", "ROLLBACK"),
    ("unlisten", "UNLISTEN"),
    ("discard plans", "DISCARD PLANS"),
    ("discard sequences", "DISCARD SEQUENCES"),
    ("discard temp", "DISCARD TEMP"),
    ("set session authorization default", "SET"),
    ("reset session authorization", "RESET"),
];

pub fn malformed(tokens: &Tokens) -> ApiError {
    let near: String = tokens.rest().chars().take(40).collect();
    Code::Syntax.because(if near.is_empty() {
        "the statement ends too soon".into()
    } else {
        format!("unexpected {near:?}")
    })
}

impl Command {
    /// The query that the command's parameters belong to, if it has one.
    pub fn sql(&self) -> Option<&Sql> {
        match self {
            Self::Query(query) | Self::Copy(query, _) | Self::Declare { query, .. } => Some(query),
            _ => None,
        }
    }

    /// Parses `text`, which must be a single statement.
    pub fn read(text: &str) -> Result<Self, ApiError> {
        let text = text.trim_end().trim_end_matches(';');
        let mut tokens = Tokens::new(text);
        let Some(first) = tokens.peek() else { return Ok(Self::Empty) };
        if first.is("select") {
            return Ok(Self::Query(Sql::new(text)));
        }
        if let Some((_, reply)) = WITHOUT_EFFECT.iter().find(|(words, _)| tokens.eat(words)) {
            return Ok(Self::Nothing(reply));
        }
        let mut eat = |choices: &[&str]| tokens.eat_any(choices);
        Ok(match () {
            () if eat(&["begin", "start transaction"]) => refuse_isolation(tokens).map(|()| Self::Begin)?,
            () if eat(&["set transaction", "set session characteristics"]) => {
                refuse_isolation(tokens).map(|()| Self::Nothing("SET"))?
            }
            () if eat(&["commit", "end"]) => refuse_chain(tokens).map(|()| Self::End("COMMIT"))?,
            () if eat(&["rollback", "abort"]) => refuse_chain(tokens).map(|()| Self::End("ROLLBACK"))?,
            () if eat(&["set local"]) => Self::Set(SettingChange { is_local: true, ..assignment(tokens)? }),
            () if eat(&["set session", "set"]) => Self::Set(assignment(tokens)?),
            () if eat(&["reset all"]) => Self::ResetAll,
            () if eat(&["reset"]) => {
                Self::Set(SettingChange { name: setting(&mut tokens)?, value: DEFAULT.into(), is_local: false })
            }
            () if eat(&["show"]) => Self::Show(setting(&mut tokens)?),
            () if eat(&["deallocate prepare", "deallocate"]) => Self::Deallocate(name_or_all(tokens)?),
            () if eat(&["discard all"]) => Self::Discard,
            () if eat(&["declare"]) => declaration(tokens)?,
            () if eat(&["fetch"]) => movement(tokens).map(|(cursor, rows)| Self::Fetch { cursor, rows })?,
            () if eat(&["move"]) => movement(tokens).map(|(cursor, rows)| Self::Move { cursor, rows })?,
            () if eat(&["close"]) => Self::Close(name_or_all(tokens)?),
            () if eat(&["copy"]) => {
                copy::read(text, tokens).map(|(query, format)| Self::Copy(Sql::new(&query), format))?
            }
            () => Self::Query(Sql::new(text)),
        })
    }
}

fn refuse_isolation(mut tokens: Tokens) -> Result<(), ApiError> {
    if tokens.any(|token| token.is("serializable") || token.is("repeatable")) {
        return Err(Code::Unsupported.because("each statement sees the newest data; use READ COMMITTED"));
    }
    Ok(())
}

fn refuse_chain(mut tokens: Tokens) -> Result<(), ApiError> {
    tokens.eat_any(&["work", "transaction"]);
    if tokens.eat("and chain") {
        return Err(Code::Unsupported.because("AND CHAIN is not supported; send BEGIN again"));
    }
    Ok(())
}

fn name(tokens: &mut Tokens) -> Result<String, ApiError> {
    tokens.next().map(|token| token.name()).ok_or_else(|| malformed(tokens))
}

fn last_name(mut tokens: Tokens) -> Result<String, ApiError> {
    let name = name(&mut tokens)?;
    if tokens.peek().is_some() { Err(malformed(&tokens)) } else { Ok(name) }
}

fn name_or_all(mut tokens: Tokens) -> Result<Option<String>, ApiError> {
    if tokens.eat("all") { Ok(None) } else { last_name(tokens).map(Some) }
}

fn setting(tokens: &mut Tokens) -> Result<String, ApiError> {
    const SPELLED_OUT: [(&str, &str); 3] = [
        ("time zone", "TimeZone"),
        ("transaction isolation level", "transaction_isolation"),
        ("names", "client_encoding"),
    ];
    SPELLED_OUT.iter().find(|(words, _)| tokens.eat(words)).map_or_else(|| name(tokens), |(_, it)| Ok((*it).into()))
}

/// Parses what follows `SET`.
fn assignment(mut tokens: Tokens) -> Result<SettingChange, ApiError> {
    let name = setting(&mut tokens)?;
    tokens.eat_any(&["=", "to"]);
    if tokens.peek().is_none() {
        return Err(malformed(&tokens));
    }
    let unquoted = |token: Token| token.string().unwrap_or_else(|| token.text.trim_matches('"').into());
    Ok(SettingChange { name, value: tokens.take(MAX_VALUE_BYTES + 1).map(unquoted).collect(), is_local: false })
}

/// Parses what follows `DECLARE`.
fn declaration(mut tokens: Tokens) -> Result<Command, ApiError> {
    let (cursor, mut is_binary) = (name(&mut tokens)?, false);
    while !tokens.eat("cursor") {
        if tokens.eat("binary") {
            is_binary = true;
        } else if !tokens.eat_any(&["no scroll", "scroll", "insensitive", "asensitive"]) {
            return Err(malformed(&tokens));
        }
    }
    let is_held = tokens.eat("with hold");
    if !tokens.eat_any(&["for", "without hold for"]) {
        return Err(malformed(&tokens));
    }
    Ok(Command::Declare { cursor, query: Sql::new(tokens.rest()), is_binary, is_held })
}

/// Parses the cursor and the number of rows that follow `FETCH` or `MOVE`.
fn movement(mut tokens: Tokens) -> Result<(String, usize), ApiError> {
    if tokens.eat_any(&[
        "prior",
        "first",
        "last",
        "absolute",
        "relative",
        "backward",
        "-",
        "0",
        "forward -",
        "forward 0",
    ]) {
        return Err(Code::Unsupported.because("a cursor can only move forward, by a number of rows or ALL"));
    }
    tokens.eat_any(&["forward", "next"]);
    let count =
        tokens.peek().and_then(|token| if token.is("all") { Some(usize::MAX) } else { token.text.parse().ok() });
    if count.is_some() {
        tokens.next();
    }
    tokens.eat_any(&["from", "in"]);
    Ok((last_name(tokens)?, count.unwrap_or(1)))
}

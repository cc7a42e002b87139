//! Classifies a statement as a query or as a session command, which concerns settings, transactions or cursors, and
//! parses the session commands.

use super::{
    copy,
    settings::{DEFAULT, DEFAULT_READ_ONLY, MAX_VALUE_BYTES, READ_ONLY},
    tokens::{Token, Tokens, malformed},
};
use crate::{
    ApiError, Code,
    statements::{Change, is_change},
};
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
    /// A statement that changes something, and its query if it has one.
    Change(Box<Change>, Option<Sql>),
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
    /// Each statement sees the newest data and takes effect at once, so a transaction only bounds the life of cursors and
    /// local settings. It may be begun as read-only or not.
    Begin(Option<SettingChange>),
    Commit,
    Rollback {
        is_to_savepoint: bool,
    },
    /// Removes the named prepared statement, or all of them.
    Deallocate(Option<String>),
    Discard,
    /// A statement that has no effect here. It holds the tag to reply with.
    Nothing(&'static str),
}

/// The first words of the statements that have no effect here, each with the tag to reply with.
const WITHOUT_EFFECT: [(&str, &str); 8] = [
    ("savepoint", "SAVEPOINT"),
    ("release", "RELEASE"),
    ("unlisten", "UNLISTEN"),
    ("discard plans", "DISCARD PLANS"),
    ("discard sequences", "DISCARD SEQUENCES"),
    ("discard temp", "DISCARD TEMP"),
    ("set session authorization default", "SET"),
    ("reset session authorization", "RESET"),
];

impl Command {
    /// The query that the command's parameters belong to, if it has one.
    pub fn sql(&self) -> Option<&Sql> {
        match self {
            Self::Query(query) | Self::Copy(query, _) | Self::Declare { query, .. } => Some(query),
            Self::Change(_, query) => query.as_ref(),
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
        if is_change(text) {
            return Change::read(text).map(|(change, query)| Self::Change(change.into(), query.map(Sql::new)));
        }
        if let Some((_, reply)) = WITHOUT_EFFECT.iter().find(|(words, _)| tokens.eat(words)) {
            return Ok(Self::Nothing(reply));
        }
        let mut eat = |choices: &[&str]| tokens.eat_any(choices);
        Ok(match () {
            () if eat(&["begin", "start transaction"]) => Self::Begin(modes(tokens, READ_ONLY)?),
            () if eat(&["set transaction"]) => modes(tokens, READ_ONLY)?.map_or(Self::Nothing("SET"), Self::Set),
            () if eat(&["set session characteristics"]) => {
                modes(tokens, DEFAULT_READ_ONLY)?.map_or(Self::Nothing("SET"), Self::Set)
            }
            () if eat(&["rollback to", "rollback work to", "rollback transaction to"]) => {
                Self::Rollback { is_to_savepoint: true }
            }
            () if eat(&["commit", "end"]) => refuse_chain(tokens).map(|()| Self::Commit)?,
            () if eat(&["rollback", "abort"]) => {
                refuse_chain(tokens).map(|()| Self::Rollback { is_to_savepoint: false })?
            }
            () if eat(&["set local"]) => Self::Set(SettingChange { is_local: true, ..assignment(tokens)? }),
            () if eat(&["set session", "set"]) => Self::Set(assignment(tokens)?),
            () if eat(&["reset all"]) => Self::ResetAll,
            () if eat(&["reset"]) => {
                Self::Set(SettingChange { name: setting(&mut tokens)?, value: DEFAULT.into(), is_local: false })
            }
            () if eat(&["show tables"]) => Self::Query(Sql::new(text)),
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

/// Reads a transaction's modes. `READ ONLY` or `READ WRITE` among them gives a change of `setting`.
fn modes(tokens: Tokens, setting: &str) -> Result<Option<SettingChange>, ApiError> {
    if tokens.clone().any(|token| token.is("serializable") || token.is("repeatable")) {
        return Err(Code::Unsupported.because("each statement sees the newest data; use READ COMMITTED"));
    }
    let access = tokens.filter(|token| token.is("only") || token.is("write")).last();
    Ok(access.map(|it| SettingChange { name: setting.into(), value: it.is("only").to_string(), is_local: false }))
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

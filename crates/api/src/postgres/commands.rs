//! Classifies a statement as a query or as a session command, which concerns settings, transactions or cursors, and
//! parses the session commands.

use super::{
    copy,
    settings::{DEFAULT, DEFAULT_READ_ONLY, MAX_VALUE_BYTES, READ_ONLY},
    tokens::{self, Token, Tokens, malformed},
};
use crate::{
    ApiError, Code,
    statements::{Action, Change, is_change},
};
use baton_pg_catalog::{SettingChange, is_catalog_word};

/// A query's text, with hints from its tokens about how it must be run.
#[derive(Clone, Default)]
pub struct Sql {
    pub text: String,
    pub may_be_for_catalog: bool,
    /// Whether it may have arrays or frames of windows, which are [written out](super::arguments::expand) first.
    pub needs_expansion: bool,
    /// Whether it may have `AT TIME ZONE` or `TIMEZONE`.
    pub converts_zones: bool,
    /// The `INSERT` whose rows it gives.
    pub fills: Option<Box<Change>>,
}

impl Sql {
    pub fn new(text: &str) -> Self {
        let mut sql = Self { text: text.into(), ..Self::default() };
        let mut tokens = Tokens::new(text).peekable();
        while let Some(token) = tokens.next() {
            let is_called = tokens.peek().is_some_and(|next| next.is("("));
            sql.may_be_for_catalog |= is_catalog_word(token.text.trim_matches('"'), is_called);
            sql.needs_expansion |= token.is("[") || is_called && (token.is("any") || token.is("all"));
            sql.needs_expansion |= token.is("preceding") || token.is("following");
            sql.converts_zones |= is_called && token.is("timezone")
                || token.is("at") && tokens.peek().is_some_and(|next| next.is("time"));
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
    /// settings, and stops at an error. It may be begun as read-only or not.
    Begin(Option<SettingChange>),
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    /// Removes the named prepared statement, or all of them.
    Deallocate(Option<String>),
    Discard,
    /// A statement that has no effect here. It holds the tag to reply with.
    Nothing(&'static str),
}

/// Longer names of savepoints are cut, as in PostgreSQL.
const MAX_NAME_BYTES: usize = 63;

/// The statements that have no effect here, each with the tag to reply with.
const WITHOUT_EFFECT: [(&str, &str); 6] = [
    ("discard temporary", "DISCARD TEMP"),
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

    /// Whether it may follow an error in a transaction.
    pub fn ends_failure(&self) -> bool {
        matches!(self, Self::Empty | Self::Commit | Self::Rollback | Self::RollbackTo(_))
    }

    /// Parses one statement. Whatever follows it is refused, so that nothing is skipped unnoticed.
    pub fn read(text: &str) -> Result<Self, ApiError> {
        let mut text = text.trim_end().trim_end_matches(';');
        if text.contains(';') {
            text = tokens::only_statement(text)?;
        }
        let mut tokens = Tokens::new(text);
        let Some(first) = tokens.peek() else { return Ok(Self::Empty) };
        if first.is("select") {
            return Ok(Self::Query(Sql::new(text)));
        }
        if is_change(text) {
            let (change, query) = Change::read(text)?;
            let fills = (change.action == Action::Insert
                || matches!(change.action, Action::Replace { .. }) && !change.columns.is_empty())
            .then(|| change.clone().into());
            return Ok(Self::Change(change.into(), query.map(|query| Sql { fills, ..Sql::new(&query) })));
        }
        let mut eat = |choices: &[&str]| tokens.eat_any(choices);
        let command = match () {
            () if let Some((_, reply)) = WITHOUT_EFFECT.iter().find(|(words, _)| eat(&[words])) => Self::Nothing(reply),
            () if eat(&["unlisten"]) => name(&mut tokens).map(|_| Self::Nothing("UNLISTEN"))?,
            () if eat(&["begin work", "begin transaction", "begin", "start transaction"]) => {
                Self::Begin(modes(&mut tokens, READ_ONLY)?)
            }
            () if eat(&["set transaction"]) => modes(&mut tokens, READ_ONLY)?.map_or(Self::Nothing("SET"), Self::Set),
            () if eat(&["set session characteristics as transaction"]) => {
                modes(&mut tokens, DEFAULT_READ_ONLY)?.map_or(Self::Nothing("SET"), Self::Set)
            }
            () if eat(&["savepoint"]) => Self::Savepoint(savepoint(&mut tokens)?),
            () if eat(&["release"]) => Self::Release(savepoint(&mut tokens)?),
            () if eat(&["rollback to", "rollback work to", "rollback transaction to"]) => {
                Self::RollbackTo(savepoint(&mut tokens)?)
            }
            () if eat(&["commit", "end"]) => refuse_chain(&mut tokens).map(|()| Self::Commit)?,
            () if eat(&["rollback", "abort"]) => refuse_chain(&mut tokens).map(|()| Self::Rollback)?,
            () if eat(&["set local"]) => Self::Set(SettingChange { is_local: true, ..assignment(&mut tokens)? }),
            () if eat(&["set session", "set"]) => Self::Set(assignment(&mut tokens)?),
            () if eat(&["reset all"]) => Self::ResetAll,
            () if eat(&["reset"]) => {
                Self::Set(SettingChange { name: setting(&mut tokens)?, value: DEFAULT.into(), is_local: false })
            }
            () if eat(&["show tables"]) => return Ok(Self::Query(Sql::new(text))),
            () if eat(&["show"]) => Self::Show(setting(&mut tokens)?),
            () if eat(&["deallocate prepare", "deallocate"]) => Self::Deallocate(name_or_all(&mut tokens)?),
            () if eat(&["discard all"]) => Self::Discard,
            () if eat(&["declare"]) => return declaration(tokens),
            () if eat(&["fetch"]) => movement(&mut tokens).map(|(cursor, rows)| Self::Fetch { cursor, rows })?,
            () if eat(&["move"]) => movement(&mut tokens).map(|(cursor, rows)| Self::Move { cursor, rows })?,
            () if eat(&["close"]) => Self::Close(name_or_all(&mut tokens)?),
            () if eat(&["copy"]) => {
                return copy::read(text, tokens).map(|(query, format)| Self::Copy(Sql::new(&query), format));
            }
            () => return Ok(Self::Query(Sql::new(text))),
        };
        if tokens.peek().is_some() { Err(malformed(&tokens)) } else { Ok(command) }
    }
}

/// Reads a transaction's modes. `READ ONLY` or `READ WRITE` among them gives a change of `setting`.
fn modes(tokens: &mut Tokens, setting: &str) -> Result<Option<SettingChange>, ApiError> {
    const HARMLESS: [&str; 5] =
        [",", "isolation level read committed", "isolation level read uncommitted", "deferrable", "not deferrable"];
    let mut is_read_only = None;
    loop {
        match () {
            () if tokens.eat("read only") => is_read_only = Some(true),
            () if tokens.eat("read write") => is_read_only = Some(false),
            () if tokens.eat_any(&HARMLESS) => {}
            () if tokens.eat("isolation level") => {
                return Err(Code::Unsupported.because("each statement sees the newest data; use READ COMMITTED"));
            }
            () => break,
        }
    }
    Ok(is_read_only.map(|it| SettingChange { name: setting.into(), value: it.to_string(), is_local: false }))
}

fn refuse_chain(tokens: &mut Tokens) -> Result<(), ApiError> {
    tokens.eat_any(&["work", "transaction"]);
    if !tokens.eat("and no chain") && tokens.eat("and chain") {
        return Err(Code::Unsupported.because("AND CHAIN is not supported; send BEGIN again"));
    }
    Ok(())
}

fn savepoint(tokens: &mut Tokens) -> Result<String, ApiError> {
    if tokens.clone().nth(1).is_some() {
        tokens.eat("savepoint");
    }
    name(tokens).map(|name| name[..name.floor_char_boundary(MAX_NAME_BYTES)].into())
}

fn name(tokens: &mut Tokens) -> Result<String, ApiError> {
    tokens.next().map(|token| token.name()).ok_or_else(|| malformed(tokens))
}

fn name_or_all(tokens: &mut Tokens) -> Result<Option<String>, ApiError> {
    if tokens.eat("all") { Ok(None) } else { name(tokens).map(Some) }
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
fn assignment(tokens: &mut Tokens) -> Result<SettingChange, ApiError> {
    let name = setting(tokens)?;
    tokens.eat_any(&["=", "to"]);
    if tokens.peek().is_none() {
        return Err(malformed(tokens));
    }
    let unquoted = |token: Token| token.string().unwrap_or_else(|| token.text.trim_matches('"').into());
    let (mut value, mut follows_word) = (String::new(), false);
    // A second word can only follow a sign such as a comma. Otherwise it starts a statement whose semicolon is missing.
    while let Some(token) = tokens.peek() {
        let is_word = !matches!(token.text.as_bytes(), [sign] if sign.is_ascii_punctuation());
        if std::mem::replace(&mut follows_word, is_word) && is_word {
            break;
        }
        if value.len() <= MAX_VALUE_BYTES {
            value += &unquoted(token);
        }
        tokens.next();
    }
    Ok(SettingChange { name, value, is_local: false })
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
fn movement(tokens: &mut Tokens) -> Result<(String, usize), ApiError> {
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
    Ok((name(tokens)?, count.unwrap_or(1)))
}

#[cfg(test)]
mod tests {
    use super::Command;

    #[test]
    fn nothing_may_follow_a_command() {
        let commands = "BEGIN|BEGIN WORK READ ONLY, NOT DEFERRABLE|START TRANSACTION ISOLATION LEVEL READ COMMITTED|COMMIT|\
            END AND NO CHAIN|ROLLBACK WORK|SAVEPOINT s|RELEASE SAVEPOINT s|ROLLBACK TO s|SET a = 'b'|SET a TO b, c|\
            SET TIME ZONE -5.5|SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE|RESET ALL|RESET a|SHOW a|UNLISTEN *|\
            DISCARD ALL|DISCARD TEMP|DEALLOCATE ALL|CLOSE ALL|FETCH 1 FROM c|COPY t TO STDOUT";
        for command in commands.split('|') {
            for (rest, is_accepted) in
                [("", true), ("; -- ;", true), ("; DROP TABLE t", false), ("\nDROP TABLE t", false)]
            {
                assert_eq!(Command::read(&format!("{command}{rest}")).is_ok(), is_accepted, "{command}{rest}");
            }
        }
    }
}

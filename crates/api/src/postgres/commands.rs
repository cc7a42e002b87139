//! The statements that drivers send about their session rather than about data.

use super::listings;
use crate::{ApiError, Code};
use baton_types::{Span, Value};
use chrono_tz::Tz;
use regex::Regex;
use std::{num::NonZeroU64, sync::LazyLock, time::Duration};

/// The release whose behaviour we follow. Clients choose features by it.
const VERSION: &str = "14.0";

/// These are reported at the start. None can be changed, but drivers set some to what they are.
const FIXED: [(&str, &str); 9] = [
    ("server_version", VERSION),
    ("server_encoding", "UTF8"),
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO, MDY"),
    ("integer_datetimes", "on"),
    ("standard_conforming_strings", "on"),
    ("default_transaction_read_only", "on"),
    ("transaction_isolation", "read committed"),
    ("search_path", "druid"),
];

/// Setting these changes nothing that a client could see.
const HARMLESS: [&str; 4] = ["application_name", "extra_float_digits", "client_min_messages", "intervalstyle"];

#[derive(Clone, Default)]
pub struct Settings {
    pub zone: Option<Tz>,
    /// Without one, the broker's default holds.
    pub timeout: Option<Duration>,
    /// The row budget of queries with `ESTIMATE(...)`.
    pub estimate_rows: Option<NonZeroU64>,
}

impl Settings {
    /// A parameter of the first message.
    pub fn start_with(&mut self, name: &str, value: &str) -> Result<(), ApiError> {
        match name {
            // We speak UTF-8 whatever is asked, and say so in the reply.
            "user" | "database" | "client_encoding" => Ok(()),
            "options" => value.split("-c").map(str::trim).filter(|it| !it.is_empty()).try_for_each(|option| {
                let (name, value) = option.split_once('=').unwrap_or((option, ""));
                self.set(name, value)
            }),
            _ if name.starts_with("_pq_.") => Ok(()),
            _ => self.set(name, value),
        }
    }

    pub fn set(&mut self, name: &str, value: &str) -> Result<(), ApiError> {
        let (name, is_default) = (name.to_lowercase(), value.eq_ignore_ascii_case("default"));
        let plain = |text: &str| text.to_lowercase().replace(['-', ' '], "");
        match name.as_str() {
            "timezone" => self.zone = if is_default { None } else { baton_sql::parse_zone(value)? },
            "statement_timeout" if is_default => self.timeout = None,
            "statement_timeout" => {
                let span = value.parse().map(Span).or_else(|_| value.replace("min", "m").parse());
                let span = span.map_err(|why| Code::InvalidQuery.because(why))?;
                self.timeout = Some(if span.0 == 0 { Duration::MAX } else { span.duration() });
            }
            "estimate_rows" if is_default => self.estimate_rows = None,
            "estimate_rows" => {
                let refusal = |_| Code::InvalidQuery.because("estimate_rows must be a positive whole number");
                self.estimate_rows = Some(value.parse().map_err(refusal)?);
            }
            _ if HARMLESS.contains(&name.as_str()) => {}
            _ if self.get(&name).is_ok_and(|fixed| is_default || plain(&fixed).starts_with(&plain(value))) => {}
            _ => {
                return Err(Code::Unsupported
                    .because(format!("{name} cannot be set; TimeZone, statement_timeout and estimate_rows can")));
            }
        }
        Ok(())
    }

    pub fn get(&self, name: &str) -> Result<String, ApiError> {
        let found = self.reported().find(|(it, _)| it.eq_ignore_ascii_case(name)).map(|(_, value)| value.to_owned());
        found.ok_or_else(|| Code::Unsupported.because(format!("there is no setting {name} to show")))
    }

    pub fn reported(&self) -> impl Iterator<Item = (&'static str, &'static str)> + use<> {
        FIXED.into_iter().chain([("TimeZone", self.zone.unwrap_or(Tz::UTC).name())])
    }
}

#[derive(Clone)]
pub enum Command {
    Empty,
    Query(String),
    Show(String),
    Set(String, String),
    /// Each statement sees the newest data, so a transaction only changes the state that is reported.
    Begin,
    End(&'static str),
    /// One prepared statement, or all.
    Deallocate(Option<String>),
    Discard,
}

/// A quoted text, a comment, or the end of a statement. One that is never closed runs to the end of the text: otherwise
/// each would be searched to the end and then given up, which takes quadratic time.
static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"(?s)\b[Ee]'(?:[^'\\]|\\.|'')*(?:'|\\?\z)|'[^']*'?|"[^"]*"?|--[^\n]*|/\*.*?(?:\*/|\z)|;"#)
        .expect("a valid pattern")
});

fn past_comments(text: &str) -> &str {
    let mut text = text.trim();
    while let Some(comment) =
        text.starts_with(['-', '/']).then(|| TOKEN.find(text)).flatten().filter(|it| it.start() == 0)
        && (text.starts_with("--") || comment.as_str().ends_with("*/"))
    {
        text = text[comment.end()..].trim();
    }
    text
}

pub fn split(text: &str) -> impl Iterator<Item = &str> {
    let ends = TOKEN.find_iter(text).filter(|token| token.as_str() == ";").map(|it| it.start()).chain([text.len()]);
    let parts = ends.scan(0, |start, end| Some(past_comments(&text[std::mem::replace(start, end + 1)..end])));
    parts.filter(|part| !part.is_empty())
}

/// The value of a `SELECT` of one of the functions by which clients learn where they are.
fn greeting(call: &str) -> Option<String> {
    let name = call.strip_prefix("pg_catalog.").unwrap_or(call).trim_end_matches("()");
    let value = match name {
        "version" => format!("PostgreSQL {VERSION} (Baton {})", env!("CARGO_PKG_VERSION")),
        "current_schema" | "current_database" | "current_catalog" => "druid".into(),
        _ => return None,
    };
    Some(format!("SELECT {} AS {name}", Value::String(value)))
}

impl Command {
    pub fn read(text: &str) -> Result<Self, ApiError> {
        let text = past_comments(text).trim_end_matches(';');
        let start: String = text.chars().take(200).collect::<String>().replace('=', " = ");
        let lower = start.to_lowercase();
        let value =
            |skip: usize| start.split_whitespace().skip(skip).collect::<Vec<_>>().join(" ").replace(['\'', '"'], "");
        let words: Vec<_> = lower.split_whitespace().collect();
        let scope = usize::from(matches!(words[..], ["set", "session" | "local", ..]));
        Ok(match words[..] {
            [] => Self::Empty,
            ["begin", ..]
            | ["start", "transaction", ..]
            | ["set", "transaction", ..]
            | ["set", "session", "characteristics", ..]
                if lower.contains("serializable") || lower.contains("repeatable") =>
            {
                return Err(Code::Unsupported.because("each statement sees the newest data; use READ COMMITTED"));
            }
            ["begin", ..] | ["start", "transaction", ..] => Self::Begin,
            ["commit" | "end", ..] => Self::End("COMMIT"),
            ["rollback" | "abort"] => Self::End("ROLLBACK"),
            ["set", "transaction", ..] | ["set", "session", "characteristics", ..] => {
                Self::Set("transaction_isolation".into(), "default".into())
            }
            ["set", ..] if matches!(words[1 + scope..], ["time", "zone", _]) => {
                Self::Set("timezone".into(), value(3 + scope))
            }
            ["set", ..] if matches!(words[1 + scope..], [_, "=" | "to", _, ..]) => {
                Self::Set(words[1 + scope].into(), value(3 + scope))
            }
            ["reset", name] => Self::Set(name.into(), "default".into()),
            ["show", "time", "zone"] => Self::Show("TimeZone".into()),
            ["show", "transaction", "isolation", "level"] => Self::Show("transaction_isolation".into()),
            ["show", name] => Self::Show(name.into()),
            ["deallocate", "all"] => Self::Deallocate(None),
            ["deallocate", _] => Self::Deallocate(Some(value(1))),
            ["discard", "all"] => Self::Discard,
            ["select", call] if let Some(sql) = greeting(call) => Self::Query(sql),
            _ => Self::Query(listings::translate(text)?.unwrap_or_else(|| text.into())),
        })
    }
}

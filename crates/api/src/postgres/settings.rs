//! A session's settings, which `SET` changes and `SHOW` shows.

use crate::{ApiError, Code};
use baton_pg_catalog::{DATABASE, SettingChange};
use baton_types::{Span, Zone};
use std::{collections::BTreeMap, num::NonZeroU64, time::Duration};

/// The settings that are reported when a session starts. None can be changed, but setting one to its current value
/// succeeds, because drivers do that.
const REPORTED: [(&str, &str); 7] = [
    // The release whose behaviour we follow. Clients choose features by it.
    ("server_version", "14.0"),
    ("server_encoding", "UTF8"),
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO, MDY"),
    ("integer_datetimes", "on"),
    ("standard_conforming_strings", "on"),
    ("search_path", DATABASE),
];

/// The settings that cannot be changed and are shown only on request.
const FIXED: [(&str, &str); 6] = [
    ("server_version_num", "140000"),
    ("transaction_isolation", "read committed"),
    ("default_transaction_isolation", "read committed"),
    ("default_table_access_method", "heap"),
    ("max_identifier_length", "63"),
    ("max_index_keys", "32"),
];

/// The settings that have no effect here. Their values are kept so that a client reads back what it set.
const HARMLESS: [(&str, &str); 8] = [
    ("application_name", ""),
    ("extra_float_digits", "1"),
    ("client_min_messages", "notice"),
    ("intervalstyle", "postgres"),
    ("bytea_output", "hex"),
    ("jit", "off"),
    ("lock_timeout", "0"),
    ("idle_in_transaction_session_timeout", "0"),
];

/// Whether statements may change nothing: in this transaction, and in those that do not say.
pub const READ_ONLY: &str = "transaction_read_only";
pub const DEFAULT_READ_ONLY: &str = "default_transaction_read_only";

/// The value that resets a setting to what the session started with.
pub const DEFAULT: &str = "default";
/// Longer values are refused, so that a session's settings stay small.
pub const MAX_VALUE_BYTES: usize = 256;

#[derive(Clone, Default, PartialEq)]
pub struct Values {
    pub zone: Option<Zone>,
    /// The `statement_timeout`. `None` means the broker's default.
    pub timeout: Option<Duration>,
    /// See [`baton_broker::QueryOptions::max_lag`].
    pub max_lag: Option<Duration>,
    /// See [`baton_broker::QueryOptions::allow_stale`].
    pub allow_stale: bool,
    /// The row budget of queries with `ESTIMATE(...)`.
    pub estimate_rows: Option<NonZeroU64>,
    /// See [`baton_sql::Dialect::counts_approximately`].
    pub approximate_count_distinct: bool,
    read_only: Option<bool>,
    pub default_read_only: bool,
    harmless: BTreeMap<&'static str, String>,
}

impl Values {
    fn set(&mut self, name: &str, value: &str, defaults: &Self) -> Result<(), ApiError> {
        let (name, is_default) = (name.to_lowercase(), value.eq_ignore_ascii_case(DEFAULT));
        let plain = |text: &str| text.to_lowercase().replace(['-', ' '], "");
        match name.as_str() {
            _ if value.len() > MAX_VALUE_BYTES => return Err(Code::TooLarge.because("the setting's value is too long")),
            "timezone" => self.zone = if is_default { defaults.zone } else { session_zone(value)? },
            "statement_timeout" if is_default => self.timeout = defaults.timeout,
            "statement_timeout" => {
                let span = duration(value)?;
                self.timeout = Some(if span.0 == 0 { Duration::MAX } else { span.duration() });
            }
            "max_lag" if is_default => self.max_lag = defaults.max_lag,
            "max_lag" => {
                let millis =
                    duration(value)?.0.try_into().map_err(|_| Code::InvalidQuery.because("max_lag cannot be negative"));
                self.max_lag = Some(Duration::from_millis(millis?));
            }
            "allow_stale" => self.allow_stale = if is_default { defaults.allow_stale } else { boolean(value)? },
            "approximate_count_distinct" if is_default => {
                self.approximate_count_distinct = defaults.approximate_count_distinct
            }
            "approximate_count_distinct" => self.approximate_count_distinct = boolean(value)?,
            READ_ONLY => self.read_only = (!is_default).then(|| boolean(value)).transpose()?,
            DEFAULT_READ_ONLY if is_default => self.default_read_only = defaults.default_read_only,
            DEFAULT_READ_ONLY => self.default_read_only = boolean(value)?,
            "estimate_rows" if is_default => self.estimate_rows = defaults.estimate_rows,
            "estimate_rows" => {
                let refusal = |_| Code::InvalidQuery.because("estimate_rows must be a positive whole number");
                self.estimate_rows = Some(value.parse().map_err(refusal)?);
            }
            // The other schemas that tools put on the path do not exist, and PostgreSQL skips those too.
            "search_path" if value.split(',').any(|schema| schema.trim().trim_matches('"') == DATABASE) => {}
            _ if let Some((name, _)) = HARMLESS.iter().find(|(it, _)| *it == name) => {
                self.harmless.insert(name, if is_default { defaults.get(name)? } else { value.into() });
            }
            _ if self.get(&name).is_ok_and(|fixed| is_default || plain(&fixed).starts_with(&plain(value))) => {}
            _ => {
                return Err(Code::Unsupported.because(format!(
                    "{name} cannot be set; TimeZone, statement_timeout, max_lag, allow_stale, estimate_rows and \
                     approximate_count_distinct can"
                )));
            }
        }
        Ok(())
    }

    pub fn is_read_only(&self) -> bool {
        self.read_only.unwrap_or(self.default_read_only)
    }

    pub fn get(&self, name: &str) -> Result<String, ApiError> {
        let found = self.all().into_iter().find(|(it, _)| it.eq_ignore_ascii_case(name)).map(|(_, value)| value);
        found.ok_or_else(|| Code::Unsupported.because(format!("there is no setting {name} to show")))
    }

    /// The settings that are reported to the client without its asking.
    pub fn reported(&self) -> impl Iterator<Item = (&'static str, &'static str)> + use<> {
        REPORTED.into_iter().chain([
            ("TimeZone", self.zone.unwrap_or(Zone::UTC).name()),
            (DEFAULT_READ_ONLY, on_or_off(self.default_read_only)),
        ])
    }

    pub fn all(&self) -> Vec<(String, String)> {
        let harmless = HARMLESS.map(|(name, default)| (name, self.harmless.get(name).map_or(default, String::as_str)));
        let timeout =
            self.timeout.map(|it| if it == Duration::MAX { "0".into() } else { format!("{}ms", it.as_millis()) });
        let limits = [
            ("statement_timeout", timeout),
            ("max_lag", self.max_lag.map(|it| format!("{}ms", it.as_millis()))),
            ("allow_stale", Some(on_or_off(self.allow_stale).into())),
            ("approximate_count_distinct", Some(on_or_off(self.approximate_count_distinct).into())),
            (READ_ONLY, Some(on_or_off(self.is_read_only()).into())),
            ("estimate_rows", self.estimate_rows.map(|it| it.to_string())),
        ];
        let owned = |(name, value): (&str, &str)| (name.to_owned(), value.to_owned());
        let mut all: Vec<_> = self.reported().chain(FIXED).map(owned).chain(harmless.map(owned)).collect();
        all.extend(limits.map(|(name, value)| (name.into(), value.unwrap_or_else(|| DEFAULT.into()))));
        all
    }
}

fn on_or_off(value: bool) -> &'static str {
    if value { "on" } else { "off" }
}

fn boolean(value: &str) -> Result<bool, ApiError> {
    match value.to_lowercase().as_str() {
        "on" | "true" | "yes" | "1" => Ok(true),
        "off" | "false" | "no" | "0" => Ok(false),
        _ => Err(Code::InvalidQuery.because(format!("{value:?} is neither on nor off"))),
    }
}

/// A number of milliseconds, or a duration with its unit.
fn duration(value: &str) -> Result<Span, ApiError> {
    let span = value.parse().map(Span).or_else(|_| value.replace("min", "m").parse());
    span.map_err(|why| Code::InvalidQuery.because(why))
}

/// PostgreSQL takes `+02` for east of Greenwich, but `+02:00` for west, which few users expect. So the second is refused.
fn session_zone(name: &str) -> Result<Option<Zone>, ApiError> {
    let zone = baton_sql::parse_zone(name)?;
    if zone.is_some() && name.starts_with(['+', '-']) && name.contains(':') {
        return Err(Code::InvalidQuery.because(format!(
            "PostgreSQL and ISO 8601 give the time zone {name:?} opposite signs; use a name such as Europe/Athens, or hours east of UTC such as '+02'"
        )));
    }
    Ok(zone)
}

pub struct Settings {
    pub current: Values,
    /// The values without any `SET LOCAL`, which become current when the transaction ends.
    lasting: Values,
    initial: Values,
    /// What `lasting` was when the transaction began, once a setting has been changed in it.
    before: Option<Values>,
    /// Whether it is too late to make a read-only transaction writable.
    is_access_mode_fixed: bool,
}

/// The settings at a savepoint.
#[derive(PartialEq)]
pub struct SavedSettings {
    current: Values,
    lasting: Values,
}

/// The names and values in a startup message's `options`, as in `-c name=value --name=value`. A backslash escapes a space.
fn options(text: &str) -> Vec<(String, String)> {
    let (mut words, mut characters) = (vec![String::new()], text.chars());
    while let Some(character) = characters.next() {
        let word = words.last_mut().expect("it starts with one");
        match character {
            '\\' => word.extend(characters.next()),
            _ if character.is_ascii_whitespace() => words.push(String::new()),
            _ => word.push(character),
        }
    }
    let option = |word: &String| {
        let option = word.strip_prefix("--").or(word.strip_prefix("-c")).unwrap_or(word);
        let (name, value) = option.split_once('=').unwrap_or((option, ""));
        (!option.is_empty()).then(|| (name.replace('-', "_"), value.into()))
    };
    words.iter().filter_map(option).collect()
}

impl Settings {
    /// Builds the settings from the parameters of the client's startup message.
    pub fn at_start(parameters: &BTreeMap<String, String>) -> Result<Self, ApiError> {
        let mut initial = Values::default();
        let mut set = |name: &str, value: &str| initial.set(name, value, &Values::default());
        for (name, value) in parameters {
            match name.as_str() {
                // We speak UTF-8 whatever is asked, and say so in the reply.
                "user" | "database" | "client_encoding" => {}
                "options" => options(value).iter().try_for_each(|(name, value)| set(name, value))?,
                _ if name.starts_with("_pq_.") => {}
                _ => set(name, value)?,
            }
        }
        Ok(Self {
            current: initial.clone(),
            lasting: initial.clone(),
            initial,
            before: None,
            is_access_mode_fixed: false,
        })
    }

    pub fn change(&mut self, SettingChange { name, value, is_local }: &SettingChange) -> Result<(), ApiError> {
        let (mut changed, is_access_mode) = (self.begin_change(), name.eq_ignore_ascii_case(READ_ONLY));
        changed.set(name, value, &self.initial)?;
        let may_become_writable = !self.is_access_mode_fixed && !value.eq_ignore_ascii_case(DEFAULT);
        if self.current.is_read_only() && !changed.is_read_only() && !may_become_writable {
            return Err(
                Code::Conflict.because("a transaction becomes writable only by READ WRITE before its first query")
            );
        }
        self.current = changed;
        if *is_local || is_access_mode { Ok(()) } else { self.lasting.set(name, value, &self.initial) }
    }

    /// Notes what a rollback restores. Returns the current values, in which no change of a default lifts read-only mode.
    fn begin_change(&mut self) -> Values {
        self.before.get_or_insert_with(|| self.lasting.clone());
        let read_only = self.current.read_only.or(self.current.default_read_only.then_some(true));
        Values { read_only, ..self.current.clone() }
    }

    /// Must be called at each query and savepoint.
    pub fn fix_access_mode(&mut self) {
        self.is_access_mode_fixed = true;
    }

    pub fn save(&self) -> SavedSettings {
        SavedSettings { current: self.current.clone(), lasting: self.lasting.clone() }
    }

    pub fn restore(&mut self, SavedSettings { current, lasting }: &SavedSettings) {
        (self.current, self.lasting) = (current.clone(), lasting.clone());
    }

    /// Has the transaction's end put back the settings that it began with.
    pub fn undo_transaction(&mut self) {
        if let Some(before) = self.before.take() {
            self.lasting = before;
        }
    }

    pub fn end_transaction(&mut self) {
        (self.before, self.is_access_mode_fixed) = (None, false);
        self.current.clone_from(&self.lasting);
    }

    /// Resets all but the transaction's access mode.
    pub fn reset(&mut self) {
        let read_only = self.begin_change().read_only;
        (self.current, self.lasting) = (Values { read_only, ..self.initial.clone() }, self.initial.clone());
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn options_are_split_only_at_spaces() {
        let found = super::options(r" -c application_name=etl-cron\ -c  -cjit=on --statement-timeout=5s");
        let wanted = [("application_name", "etl-cron -c"), ("jit", "on"), ("statement_timeout", "5s")];
        assert_eq!(found, wanted.map(|(name, value)| (name.to_owned(), value.to_owned())));
    }
}

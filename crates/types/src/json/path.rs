//! The part of JSONPath that Druid has: `$`, `.name`, `['name']` and `[index]`.

use super::{elements, members, of_scalar, scalar_text};
use crate::Value;
use std::{fmt, str::FromStr};

/// A path into a JSON value, such as `$.imp[0].id`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Path(pub Vec<Step>);

/// One step of a [`Path`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// The canonical text of a member's name, with its quotes.
    Member(String),
    /// An array's element, counted from 0, or from the end if the index is negative.
    Element(i64),
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{0:?} is not a path; write it like $.site.domain, $.imp[0] or $['http.method']")]
pub struct BadPath(String);

impl Path {
    /// The text of the value at this path, if there is one.
    pub fn find<'a>(&self, text: &'a str) -> Option<&'a str> {
        self.0.iter().try_fold(text, |text, step| match step {
            Step::Member(wanted) => members(text)?.find(|(name, _)| name == wanted).map(|(_, value)| value),
            Step::Element(index @ 0..) => elements(text)?.nth(usize::try_from(*index).ok()?),
            Step::Element(index) => {
                let count = elements(text)?.count();
                elements(text)?.nth(count.checked_add_signed(isize::try_from(*index).ok()?)?)
            }
        })
    }

    /// The canonical way to write the path. `None` if a name in it has so many kinds of quotes that it cannot be
    /// written.
    pub fn spelling(&self) -> Option<String> {
        Some(self.to_string()).filter(|text| Self::parse(text).as_ref() == Some(self))
    }

    /// Whether a name without quotes in `text` looks like a part of JSONPath that we lack: a method, a filter, a wildcard or
    /// an operator. Parsing takes it for a member's name, as stored paths need.
    pub fn has_unsupported_syntax(text: &str) -> bool {
        const METHODS_WITH_ARGUMENTS: [&str; 6] =
            ["datetime", "decimal", "time", "time_tz", "timestamp", "timestamp_tz"];
        const OPERATORS: [&str; 14] =
            ["+", "-", "*", "/", "%", "==", "!=", "<>", "<", "<=", ">", ">=", "like_regex", "starts"];
        let is_unsupported = |name: &str| {
            let dense = name.replace(char::is_whitespace, "");
            dense.ends_with("()")
                || name.split_once('(').is_some_and(|(method, _)| METHODS_WITH_ARGUMENTS.contains(&method))
                || dense.contains("?(")
                || name.starts_with(['*', '\'', '"'])
                || name.trim() != name
                || name.split(' ').skip(1).any(|word| OPERATORS.contains(&word))
        };
        let mut rest = text.strip_prefix('$').unwrap_or_default();
        while let Some((_, after)) = Step::parse(rest) {
            let step = &rest[..rest.len() - after.len()];
            let is_quoted = step.starts_with(".\"") && step.ends_with('"');
            if !is_quoted && !step.starts_with(".[") && step.strip_prefix('.').is_some_and(is_unsupported) {
                return true;
            }
            rest = after;
        }
        false
    }

    fn parse(text: &str) -> Option<Self> {
        let mut rest = text.strip_prefix('$')?;
        let mut steps = Vec::new();
        while !rest.is_empty() {
            let (step, after) = Step::parse(rest)?;
            steps.push(step);
            rest = after;
        }
        Some(Self(steps))
    }
}

impl Step {
    /// The first step of `text`, and what follows it.
    fn parse(text: &str) -> Option<(Self, &str)> {
        let member = |name: &str| Self::Member(of_scalar(&Value::String(name.into())));
        if let Some(inside) = text.strip_prefix(".[").or_else(|| text.strip_prefix('[')) {
            let Some(quote) = inside.chars().next().filter(|first| ['\'', '"'].contains(first)) else {
                let (index, rest) = inside.split_once(']')?;
                return Some((Self::Element(index.parse().ok()?), rest));
            };
            let (name, rest) = inside[1..].split_once(&format!("{quote}]"))?;
            return Some((member(name), rest));
        }
        let text = text.strip_prefix('.')?;
        if let Some((name, rest)) = text.strip_prefix('"').and_then(|quoted| quoted.split_once('"')) {
            return Some((member(name), rest));
        }
        let (name, rest) = text.split_at(text.find(['.', '[']).unwrap_or(text.len()));
        (!name.is_empty() && name != "*").then(|| (member(name), rest))
    }
}

impl FromStr for Path {
    type Err = BadPath;

    fn from_str(text: &str) -> Result<Self, BadPath> {
        Self::parse(text).ok_or_else(|| BadPath(text.chars().take(200).collect()))
    }
}

impl fmt::Display for Path {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("$")?;
        self.0.iter().try_for_each(|step| step.fmt(f))
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = match self {
            Self::Element(index) => return write!(f, "[{index}]"),
            Self::Member(name) => scalar_text(name).unwrap_or_default(),
        };
        if name.contains("']") {
            write!(f, "[\"{name}\"]")
        } else if name.is_empty() || name.contains(['.', '[', ']', '\'', '"', '*']) {
            write!(f, "['{name}']")
        } else {
            write!(f, ".{name}")
        }
    }
}

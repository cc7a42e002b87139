//! PostgreSQL's operators of regular expressions: `~`, `~*`, `!~` and `!~*`.

use super::{Rewriter, string, text};
use crate::{
    error::{invalid, unsupported},
    functions::{
        POSTGRES_CLASSES, POSTGRES_EXTRACT, POSTGRES_REPLACE,
        postgres_match::{has_group, is_as_in_java},
        regexp,
    },
    parse::grammar,
    pushdown::{corrects_unusual_values, has_functions_of_0_4_1},
};
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{BinaryOperator, Expr},
};
use regex_syntax::ast::{AssertionKind, Ast, ClassSetItem, Visitor, parse::Parser, visit};
use std::ops::Range;

/// A longer pattern, or one that spells out more texts, stays a regular expression.
const MAX_PLAIN_BYTES: usize = 1 << 10;
const MAX_TEXTS: usize = 32;
/// So does one with more texts to search for, as in 0.3.0. As a summary's key, one call answers more conditions than `LIKE`s do.
const MAX_SEARCHES: usize = 4;

/// The named classes that go beyond ASCII in PostgreSQL, and not in our regex engine.
const NAMED_CLASSES: [(&str, &str); 10] = [
    ("alnum", r"\p{Alphabetic}\d"),
    ("alpha", r"\p{Alphabetic}"),
    ("cntrl", r"\p{Cc}"),
    ("graph", r"[^\s\p{Cc}\p{Cn}]"),
    ("lower", r"\p{Lowercase}"),
    ("print", r"[^\p{Cc}\p{Cn}\p{Zl}\p{Zp}]"),
    ("punct", r"[^\s\d\p{Cc}\p{Cn}\p{Alphabetic}]"),
    ("space", r"\s"),
    ("upper", r"\p{Uppercase}"),
    ("word", r"\w"),
];

#[derive(Clone, Copy)]
pub struct Operator {
    is_negated: bool,
    ignores_case: bool,
}

impl Operator {
    pub fn of(operator: &BinaryOperator) -> Option<Self> {
        let (is_negated, ignores_case) = match operator {
            BinaryOperator::PGRegexMatch => (false, false),
            BinaryOperator::PGRegexNotMatch => (true, false),
            BinaryOperator::PGRegexIMatch => (false, true),
            BinaryOperator::PGRegexNotIMatch => (true, true),
            _ => return None,
        };
        Some(Self { is_negated, ignores_case })
    }
}

impl Rewriter<'_> {
    /// A search can fail on a long string, and so cannot be the condition of a summary, a deletion or a row filter. `LIKE`
    /// cannot fail, and takes its place where the pattern only spells out texts.
    pub(super) fn search(&mut self, value: Expr, operator: Operator, pattern: Expr) -> Result<Expr> {
        let not = if operator.is_negated { "NOT " } else { "" };
        // A scan's `ILIKE` takes only ASCII.
        if let Some(likes) = text(&pattern).filter(|it| !operator.ignores_case || it.is_ascii()).and_then(as_likes) {
            let like = if operator.ignores_case { "ILIKE" } else { "LIKE" };
            let tests: Vec<_> = (2..likes.len() + 2).map(|place| format!("$1 {like} ${place}")).collect();
            let arguments = [value].into_iter().chain(likes.into_iter().map(string));
            return self.expand(&format!("{not}({})", tests.join(" OR ")), arguments);
        }
        // A dot also matches a line break. Without a dot, that flag would only hide a summary with the same pattern.
        let case = if operator.ignores_case { "i" } else { "" };
        let flags = format!("{case}{}", if text(&pattern).is_none_or(has_wildcard) { "s" } else { "" });
        let flagged = if flags.is_empty() { "$2".into() } else { format!("concat('(?{flags})', $2)") };
        let pattern = with_unicode_classes(pattern);
        self.expand(&format!("{not}regexp_like($1, {flagged})"), [value, pattern])
    }

    /// `SUBSTRING(value FROM 'pattern')`: what the pattern's first group matches, or else the whole pattern.
    pub(super) fn matching_part(&mut self, value: Expr, pattern: &str) -> Result<Expr> {
        // It would be easy to mean a place by it.
        if pattern.trim().parse::<i64>().is_ok() {
            return Err(invalid("SUBSTRING would take this number in quotes for a pattern; leave out the quotes"));
        }
        let group = u8::from(Parser::new().parse(pattern).is_ok_and(|it| has_group(&it)));
        let pattern = with_unicode_classes(string(format!("(?s){pattern}")));
        let function = if needs_postgres_rules(&pattern, "s") { POSTGRES_EXTRACT } else { "regexp_extract" };
        self.expand(&format!("{function}($1, $2, {group})"), [value, pattern])
    }

    /// PostgreSQL's `REGEXP_REPLACE(value, pattern, replacement, 'g')`. `literals` are its last two arguments.
    pub(super) fn replace_by_flags(
        &mut self,
        value: Expr,
        pattern: Expr,
        literals: Option<(&str, &str)>,
    ) -> Result<Expr> {
        let (replacement, flags) = match literals {
            Some((replacement, "g")) => (replacement, "s"),
            Some((replacement, "gi" | "ig")) => (replacement, "is"),
            _ => return Err(unsupported("with flags, REGEXP_REPLACE takes a literal replacement, and 'g' or 'gi'")),
        };
        let (mut given, mut ours) = (replacement.chars().peekable(), String::new());
        while let Some(character) = given.next() {
            match given.next_if(|next| character == '\\' && matches!(next, '1'..='9' | '&' | '\\')) {
                Some('&') => ours += "$0",
                Some(group @ '1'..='9') => ours.extend(['$', group]),
                _ if matches!(character, '\\' | '$') => ours.extend(['\\', character]),
                _ => ours.push(character),
            }
        }
        let pattern = with_unicode_classes(pattern);
        let function = if needs_postgres_rules(&pattern, flags) { POSTGRES_REPLACE } else { "regexp_replace" };
        self.expand(&format!("{function}($1, concat('(?{flags})', $2), $3)"), [value, pattern, string(ours)])
    }
}

fn with_unicode_classes(pattern: Expr) -> Expr {
    if let Some(written) = text(&pattern) {
        let wide = with_classes(written);
        // Until an upgrade is finished, a pattern keeps the classes of ASCII if 0.4.0 would refuse it with the others.
        let is_refused = !has_functions_of_0_4_1() && wide != written && !regexp::compiles_in_0_4(&wide);
        return if is_refused { pattern } else { string(wide) };
    }
    if corrects_unusual_values() { grammar::call(POSTGRES_CLASSES, [pattern]) } else { pattern }
}

/// Java's functions stay wherever they give the same result, since they are faster and summaries are found by them.
fn needs_postgres_rules(pattern: &Expr, flags: &str) -> bool {
    let is_alike = |pattern: String| regexp::is_quick_to_read(&pattern) && is_as_in_java(&pattern);
    corrects_unusual_values() && !text(pattern).is_some_and(|it| is_alike(format!("(?{flags}){it}")))
}

/// Each of [`NAMED_CLASSES`] and its opposite, as it is written and as it is meant.
fn wide_classes() -> impl Iterator<Item = (String, String)> {
    NAMED_CLASSES
        .iter()
        .flat_map(|(name, members)| ["", "^"].map(|not| (format!("[:{not}{name}:]"), format!("[{not}{members}]"))))
}

/// The pattern with each named class replaced by Unicode's.
pub fn with_classes(pattern: &str) -> String {
    struct Found(Vec<Range<usize>>);
    impl Visitor for Found {
        type Output = Vec<Range<usize>>;
        type Err = ();

        fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), ()> {
            if let ClassSetItem::Ascii(class) = item {
                self.0.push(class.span.start.offset..class.span.end.offset);
            }
            Ok(())
        }

        fn finish(self) -> Result<Self::Output, ()> {
            Ok(self.0)
        }
    }
    let parsed = pattern.contains("[:").then(|| Parser::new().parse(pattern).ok()).flatten();
    let found = parsed.and_then(|it| visit(&it, Found(Vec::new())).ok()).unwrap_or_default();
    let (mut written, mut rest) = (String::new(), 0);
    for place in found {
        if let Some((_, wide)) = wide_classes().find(|(named, _)| pattern[place.clone()] == *named) {
            written.extend([&pattern[rest..place.start], &wide]);
            rest = place.end;
        }
    }
    written + &pattern[rest..]
}

/// Whether a pattern has a dot that is not escaped.
pub fn has_wildcard(pattern: &str) -> bool {
    pattern.replace(r"\\", "").replace(r"\.", "").contains('.')
}

#[derive(Clone, Copy, PartialEq)]
enum Part {
    Start,
    Character(char),
    End,
}

/// The patterns of `LIKE` that together match just what the regular expression does.
fn as_likes(pattern: &str) -> Option<Vec<String>> {
    let parsed = (pattern.len() <= MAX_PLAIN_BYTES).then(|| Parser::new().parse(pattern).ok())??;
    let like = |parts: &Vec<Part>| {
        let (before, parts) = parts.strip_prefix(&[Part::Start]).map_or(("%", &parts[..]), |rest| ("", rest));
        let (after, parts) = parts.strip_suffix(&[Part::End]).map_or(("%", parts), |rest| ("", rest));
        let escaped = parts.iter().map(|part| match part {
            Part::Character(it @ ('%' | '_' | '\\')) => Some(format!("\\{it}")),
            Part::Character(it) => Some(it.to_string()),
            Part::Start | Part::End => None,
        });
        Some(format!("{before}{}{after}", escaped.collect::<Option<String>>()?))
    };
    let texts = spelled_out(&parsed)?;
    let is_whole = |parts: &Vec<Part>| matches!(parts[..], [Part::Start, .., Part::End]);
    (texts.len() <= MAX_SEARCHES || texts.iter().all(is_whole)).then(|| texts.iter().map(like).collect())?
}

/// Each way to take one of every choice, if the pattern has nothing but choices, characters and anchors.
fn spelled_out(pattern: &Ast) -> Option<Vec<Vec<Part>>> {
    let bounded = |ways: Vec<Vec<Part>>| (ways.len() <= MAX_TEXTS).then_some(ways);
    match pattern {
        Ast::Empty(_) => Some(vec![Vec::new()]),
        Ast::Literal(it) => Some(vec![vec![Part::Character(it.c)]]),
        Ast::Assertion(it) if it.kind == AssertionKind::StartLine => Some(vec![vec![Part::Start]]),
        Ast::Assertion(it) if it.kind == AssertionKind::EndLine => Some(vec![vec![Part::End]]),
        Ast::Group(it) if it.flags().is_none_or(|flags| flags.items.is_empty()) => spelled_out(&it.ast),
        Ast::Alternation(it) => {
            it.asts.iter().try_fold(Vec::new(), |ways, choice| bounded([ways, spelled_out(choice)?].concat()))
        }
        Ast::Concat(it) => it.asts.iter().try_fold(vec![Vec::new()], |starts, next| {
            let ends = spelled_out(next)?;
            bounded(starts.iter().flat_map(|start| ends.iter().map(|end| [&start[..], end].concat())).collect())
        }),
        _ => None,
    }
}

//! The functions of regular expressions, and what bounds their time and memory.
//!
//! A search takes a few nanoseconds for each byte as a rule. At worst it steps through every state of the pattern for
//! each byte. So each search is charged to the [`baton_types::work_budget`] at that worst case before it starts.

use super::{
    alphabet::Alphabet,
    postgres_match::PostgresMatch,
    scalar::{Call, Definition, check_length, define},
    simple_pattern::SimplePattern,
};
use crate::{
    error::{invalid, spend, too_large},
    rewrite::patterns::with_classes,
};
use baton_types::{
    ColumnType::{Boolean, Long, String as Text},
    Value,
};
use datafusion::error::Result;
use regex_automata::{
    Input, PatternID,
    meta::{Cache, Regex},
    util::{captures::Captures, primitives::NonMaxUsize},
};
use regex_syntax::ast::{
    self, Ast, ClassBracketed, ClassSet, ClassSetItem, Flag, Flags, RepetitionKind, RepetitionRange,
};
use std::{borrow::Cow, cell::RefCell, collections::VecDeque};

const MAX_PROGRAM_BYTES: usize = 1 << 20;
/// A program of the largest size has no more states than this.
const MAX_STATES: usize = MAX_PROGRAM_BYTES / 16;
/// A short pattern can compile to the largest program, so each is charged as if it did.
pub(super) const COMPILE_STEPS: usize = 4 * MAX_PROGRAM_BYTES;
/// A search cannot be stopped halfway, so one that could take more steps than this is refused. A step of a state takes
/// up to ten nanoseconds. It lets a pattern of 60 characters search a string of a mebibyte.
const MAX_SEARCH_STEPS: usize = 64 << 20;
/// The limit on a pattern's states times its capture groups. A search stores both ends of each group for each state,
/// which takes 32 MiB at this limit.
const MAX_GROUP_STATES: usize = 1 << 20;
/// An ordinary search processes one byte for at least this many states in a nanosecond.
const STATES_PER_NANO: usize = 8;
/// A longer pattern is taken to have the most states, so that no time is spent on counting them.
const MAX_COUNTED_BYTES: usize = 16 << 10;
/// The compiler folds the case of a class one character at a time, and cannot be stopped. All of Unicode takes it 9 ms.
const MAX_FOLDED_CHARACTERS: usize = 24 * ALL_CHARACTERS;
const ALL_CHARACTERS: usize = char::MAX as usize + 1;
/// The memory limit of each thread's cache of compiled patterns, not counting the pattern in use.
const KEPT_BYTES: usize = 2 << 20;
const KEPT_PATTERNS: usize = 64;

/// `regexp_replace` reads one digit after a `$`, and stored expressions rely on that. This function reads as many as
/// name a group, as Java does.
pub const REPLACE_ANY_GROUP: &str = "regexp_replace_any_group";
/// Like `regexp_extract` and `regexp_replace`, with [PostgreSQL's choice](super::postgres_match) among the matches.
pub const POSTGRES_EXTRACT: &str = "regexp_postgres_extract";
pub const POSTGRES_REPLACE: &str = "regexp_postgres_replace";
/// Gives a computed pattern PostgreSQL's named classes.
pub const POSTGRES_CLASSES: &str = "postgres_classes";

pub const FUNCTIONS: &[Definition] = &[
    define("regexp_like", &[Text, Text], 2..=2, Boolean, like),
    define("regexp_extract", &[Text, Text, Long], 2..=3, Text, |c| extract(c, Rules::Java)),
    define(POSTGRES_EXTRACT, &[Text, Text, Long], 2..=3, Text, |c| extract(c, Rules::Postgres)),
    define(POSTGRES_REPLACE, &[Text, Text, Text], 3..=3, Text, |c| replace(c, Rules::Postgres, false)),
    define(POSTGRES_CLASSES, &[Text], 1..=1, Text, |c| {
        // A longer pattern is refused when it is compiled.
        let pattern = c.text(0);
        let wide = if pattern.len() > MAX_STATES { pattern.into() } else { with_classes(pattern) };
        Ok(Value::String(wide))
    }),
    define("regexp_replace", &[Text, Text, Text], 3..=3, Text, |c| replace(c, Rules::Java, false)),
    define(REPLACE_ANY_GROUP, &[Text, Text, Text], 3..=3, Text, |c| replace(c, Rules::Java, true)),
    define("regexp_split", &[Text, Text], 2..=2, Text, split),
];

/// Whose rules choose among the ways in which a pattern matches at one place.
#[derive(Clone, Copy, PartialEq)]
enum Rules {
    Java,
    Postgres,
}

struct Compiled {
    pattern: String,
    regex: Regex,
    /// Set if the pattern is too large without one.
    alphabet: Option<Alphabet>,
    states: usize,
    cache: Cache,
    groups: Captures,
    /// With room for the ends of its groups.
    simple: Option<(SimplePattern, Vec<Option<usize>>)>,
    /// Set for [`Rules::Postgres`].
    postgres: Option<PostgresMatch>,
}

thread_local! {
    /// The most recently used comes first. A scan calls a function for each batch of rows, and compiling would take longer than the batch.
    static COMPILED: RefCell<VecDeque<Compiled>> = const { RefCell::new(VecDeque::new()) };
}

/// Escapes the characters that Java's `\Q` and `\E` enclose.
fn without_quotes(pattern: &str) -> String {
    let (mut plain, mut rest) = (String::new(), pattern);
    while let Some((before, escaped)) = rest.split_once('\\') {
        plain += before;
        if let Some(quoted) = escaped.strip_prefix('Q') {
            let (literal, after) = quoted.split_once("\\E").unwrap_or((quoted, ""));
            regex_syntax::escape_into(literal, &mut plain);
            rest = after;
        } else {
            let mut characters = escaped.chars();
            plain.extend(['\\'].into_iter().chain(characters.next()));
            rest = characters.as_str();
        }
    }
    plain + rest
}

/// About how many states can be live at once: the pattern's characters, with counted repetitions written out.
fn count_states(pattern: &str) -> usize {
    fn count(ast: &Ast) -> usize {
        let states = match ast {
            Ast::Repetition(repetition) => {
                use RepetitionRange::{AtLeast, Bounded, Exactly};
                let times = match repetition.op.kind {
                    RepetitionKind::Range(Exactly(times) | AtLeast(times) | Bounded(_, times)) => times.max(1),
                    _ => 1,
                };
                count(&repetition.ast).saturating_mul(times as usize)
            }
            Ast::Group(group) => 1 + count(&group.ast),
            Ast::Alternation(choices) => choices.asts.iter().map(count).sum(),
            Ast::Concat(parts) => parts.asts.iter().map(count).sum(),
            _ => 1,
        };
        states.min(MAX_STATES)
    }
    if pattern.len() > MAX_COUNTED_BYTES {
        return MAX_STATES;
    }
    ast::parse::Parser::new().parse(&without_quotes(pattern)).map_or(1, |ast| count(&ast))
}

/// The most characters whose case the compiler folds for the classes of a pattern.
fn folded_characters(pattern: &str) -> usize {
    /// The most characters of a class, or of a part of one. Adds those that are folded to `folded`.
    fn size(class: &ClassSet, folded: &mut usize) -> usize {
        match class {
            ClassSet::Item(item) => item_size(item, folded),
            ClassSet::BinaryOp(it) => {
                let both = size(&it.lhs, folded) + size(&it.rhs, folded);
                *folded += both;
                both.min(ALL_CHARACTERS)
            }
        }
    }
    fn item_size(item: &ClassSetItem, folded: &mut usize) -> usize {
        match item {
            ClassSetItem::Empty(_) | ClassSetItem::Literal(_) => 1,
            ClassSetItem::Range(range) => (range.end.c as usize).abs_diff(range.start.c as usize) + 1,
            ClassSetItem::Ascii(class) if !class.negated => 128,
            ClassSetItem::Ascii(_) | ClassSetItem::Perl(_) => ALL_CHARACTERS,
            ClassSetItem::Unicode(_) => {
                *folded += ALL_CHARACTERS;
                ALL_CHARACTERS
            }
            ClassSetItem::Bracketed(class) => bracketed_size(class, folded),
            ClassSetItem::Union(it) => {
                it.items.iter().map(|it| item_size(it, folded)).sum::<usize>().min(ALL_CHARACTERS)
            }
        }
    }
    fn bracketed_size(class: &ClassBracketed, folded: &mut usize) -> usize {
        let inside = size(&class.kind, folded);
        *folded += inside;
        if class.negated { ALL_CHARACTERS } else { inside }
    }
    fn visit(ast: &Ast, ignores_case: &mut bool, folded: &mut usize) {
        let turns_on = |flags: &Flags| flags.flag_state(Flag::CaseInsensitive) == Some(true);
        match ast {
            Ast::Flags(it) => *ignores_case |= turns_on(&it.flags),
            Ast::Group(group) => {
                *ignores_case |= group.flags().is_some_and(turns_on);
                visit(&group.ast, ignores_case, folded);
            }
            Ast::Repetition(it) => visit(&it.ast, ignores_case, folded),
            Ast::Alternation(it) => it.asts.iter().for_each(|it| visit(it, ignores_case, folded)),
            Ast::Concat(it) => it.asts.iter().for_each(|it| visit(it, ignores_case, folded)),
            Ast::ClassUnicode(_) if *ignores_case => *folded += ALL_CHARACTERS,
            Ast::ClassBracketed(class) if *ignores_case => _ = bracketed_size(class, folded),
            _ => {}
        }
    }
    let mut folded = 0;
    if let Ok(ast) = ast::parse::Parser::new().parse(pattern) {
        visit(&ast, &mut false, &mut folded);
    }
    folded
}

/// What an ordinary search of so many bytes takes at most. A pattern that is not known may have to be compiled for each row.
pub fn usual_nanos(text_bytes: usize, pattern: Option<&str>) -> usize {
    match pattern {
        Some(pattern) => text_bytes.saturating_mul(count_states(pattern)).min(MAX_SEARCH_STEPS) / STATES_PER_NANO,
        None => COMPILE_STEPS / STATES_PER_NANO,
    }
}

/// Whether its classes can be worked out once more without much time.
pub fn is_quick_to_read(pattern: &str) -> bool {
    pattern.len() <= MAX_COUNTED_BYTES && folded_characters(pattern) <= MAX_FOLDED_CHARACTERS / 2
}

/// Whether the pattern is valid, and within the limits on size that 0.4.0 has.
pub fn compiles_in_0_4(pattern: &str) -> bool {
    Compiled::new(pattern, Rules::Java).is_ok_and(|it| it.alphabet.is_none())
}

impl Compiled {
    fn new(pattern: &str, rules: Rules) -> Result<Self> {
        let too_big = || invalid("the regular expression is too large");
        if pattern.len() > MAX_STATES {
            return Err(too_big());
        }
        let config = Regex::config().nfa_size_limit(Some(MAX_PROGRAM_BYTES));
        let unquoted = without_quotes(pattern);
        if folded_characters(&unquoted) > MAX_FOLDED_CHARACTERS {
            return Err(invalid("the regular expression has too many large classes to ignore their case"));
        }
        let mut builder = Regex::builder();
        let (regex, alphabet) = match builder.configure(config).build(&unquoted) {
            Ok(regex) => (regex, None),
            Err(ref error) if let Some(mistake) = error.syntax_error() => return Err(invalid(mistake.to_string())),
            Err(_) => {
                let (alphabet, narrow) =
                    is_quick_to_read(&unquoted).then(|| Alphabet::of(&unquoted)).flatten().ok_or_else(too_big)?;
                (builder.build_from_hir(&narrow).map_err(|_| too_big())?, Some(alphabet))
            }
        };
        let states = count_states(pattern);
        if states * regex.captures_len() > MAX_GROUP_STATES {
            return Err(too_big());
        }
        let (cache, groups) = (regex.create_cache(), regex.create_captures());
        let simple = SimplePattern::new(&unquoted).map(|simple| (simple, vec![None; groups.slots().len()]));
        let postgres =
            (rules == Rules::Postgres).then(|| PostgresMatch::new(&unquoted, alphabet.as_ref())).transpose()?;
        Ok(Self { pattern: pattern.to_owned(), regex, alphabet, states, cache, groups, simple, postgres })
    }

    /// What to search in place of `text`.
    fn spell<'a>(&self, text: &'a str) -> Cow<'a, str> {
        self.alphabet.as_ref().filter(|_| !text.is_ascii()).map_or(text.into(), |it| it.spell(text).into())
    }

    /// Sets its `groups` to those of the first match at or after the byte `from`. Those after `last_read` may be wrong.
    fn find_groups(&mut self, text: &str, from: usize, last_read: usize) -> Result<()> {
        self.find_as_java(text, from);
        match (&self.postgres, self.groups.get_match()) {
            (Some(postgres), Some(found)) => {
                let count = self.groups.group_len().min(last_read.saturating_add(1));
                postgres.choose(text, found.start(), &mut self.groups.slots_mut()[..2 * count])
            }
            _ => Ok(()),
        }
    }

    fn find_as_java(&mut self, text: &str, from: usize) {
        if let Some((simple, slots)) = &mut self.simple
            && let Ok(is_found) = simple.find(text, from, slots)
        {
            self.groups.set_pattern(is_found.then_some(PatternID::ZERO));
            self.groups.slots_mut().iter_mut().zip(slots).for_each(|(to, at)| *to = at.and_then(NonMaxUsize::new));
            return;
        }
        self.regex.search_captures_with(&mut self.cache, &Input::new(text).range(from..), &mut self.groups);
    }

    fn heap_bytes(&self) -> usize {
        self.regex.memory_usage()
            + self.cache.memory_usage()
            + self.alphabet.as_ref().map_or(0, Alphabet::heap_bytes)
            + self.postgres.as_ref().map_or(0, PostgresMatch::heap_bytes)
    }

    /// Charges a search of `bytes` bytes to the work budget, or refuses it if it could take too long.
    fn spend(&self, bytes: usize) -> Result<()> {
        let steps = bytes.saturating_mul(self.states);
        if steps > MAX_SEARCH_STEPS {
            return Err(too_large("a string is too long for this regular expression; shorten one of them"));
        }
        spend(steps)
    }
}

/// Runs `search` with the pattern that is the call's second argument.
fn with_pattern(call: &Call, rules: Rules, search: impl FnOnce(&mut Compiled) -> Result<Value>) -> Result<Value> {
    let pattern = call.text(1);
    let is_wanted = |it: &Compiled| it.pattern == pattern && it.postgres.is_some() == (rules == Rules::Postgres);
    COMPILED.with_borrow_mut(|kept| {
        if !kept.front().is_some_and(is_wanted) {
            let known = kept.iter().position(is_wanted).and_then(|place| kept.remove(place));
            let compiled = match known {
                Some(compiled) => compiled,
                None => spend(COMPILE_STEPS).and_then(|()| Compiled::new(pattern, rules))?,
            };
            while kept.len() >= KEPT_PATTERNS || kept.iter().map(Compiled::heap_bytes).sum::<usize>() > KEPT_BYTES {
                kept.pop_back();
            }
            kept.push_front(compiled);
        }
        search(&mut kept[0])
    })
}

fn like(call: &Call) -> Result<Value> {
    with_pattern(call, Rules::Java, |compiled| {
        compiled.spend(call.text(0).len())?;
        let searched = compiled.spell(call.text(0));
        let input = Input::new(&*searched).earliest(true);
        Ok(Value::Boolean(compiled.regex.search_half_with(&mut compiled.cache, &input).is_some()))
    })
}

fn extract(call: &Call, rules: Rules) -> Result<Value> {
    with_pattern(call, rules, |compiled| {
        let text = call.text(0);
        compiled.spend(text.len())?;
        let group = usize::try_from(call.long(2)).ok();
        compiled.find_groups(&compiled.spell(text), 0, group.unwrap_or(0))?;
        let group = group.filter(|&group| group < compiled.groups.group_len());
        let span = group.and_then(|group| compiled.groups.get_group(group));
        Ok(span.map_or(Value::Null, |span| Value::String(text[span.range()].into())))
    })
}

/// Replaces every match. With `reads_on`, a group's number may have several digits.
fn replace(call: &Call, rules: Rules, reads_on: bool) -> Result<Value> {
    with_pattern(call, rules, |compiled| {
        let (text, replacement) = (call.text(0), call.text(2));
        let (mut result, mut copied, mut from) = (String::new(), 0, 0);
        let searched = compiled.spell(text);
        let read =
            |rest: &str| rest.get(..1).and_then(|it| it.parse().ok()).filter(|_| !reads_on).unwrap_or(usize::MAX);
        let last_read = replacement.split('$').skip(1).map(read).max().unwrap_or(0);
        while from <= text.len() {
            // Finding the next match may read all the rest of the text.
            compiled.spend(text.len() - copied)?;
            compiled.find_groups(&searched, from, last_read)?;
            let Some(found) = compiled.groups.get_match() else { break };
            // As in Java and PostgreSQL, an empty match may follow one that is not empty.
            let next_character = text[found.end()..].chars().next().map_or(1, char::len_utf8);
            from = found.end() + if found.is_empty() { next_character } else { 0 };
            spend(replacement.len())?;
            result += &text[copied..found.start()];
            copied = found.end();
            write_replacement(replacement, text, &compiled.groups, reads_on, &mut result)?;
        }
        result += &text[copied..];
        if result.len() > text.len() {
            check_length(result.len())?;
        }
        Ok(Value::String(result))
    })
}

/// The canonical text of an array of what is between the matches. As in Druid, empty strings at its end are left out.
fn split(call: &Call) -> Result<Value> {
    with_pattern(call, Rules::Java, |compiled| {
        let text = call.text(0);
        let searched = compiled.spell(text);
        let mut searcher = regex_automata::util::iter::Searcher::new(Input::new(&*searched));
        let (mut parts, mut start) = (Vec::new(), 0);
        loop {
            compiled.spend(text.len() - start)?;
            let found = searcher.advance(|input| Ok(compiled.regex.search_with(&mut compiled.cache, input)));
            let Some(found) = found else { break };
            parts.extend((found.end() > 0).then(|| &text[start..found.start()]));
            start = found.end();
        }
        parts.push(&text[start..]);
        while !text.is_empty() && parts.pop_if(|last| last.is_empty()).is_some() {}
        super::array::array(parts.into_iter().map(super::json::quoted))
    })
}

/// `$1` is the first group, `${name}` the one with that name, and a backslash takes the next character as it is.
fn write_replacement(
    replacement: &str,
    text: &str,
    groups: &Captures,
    reads_on: bool,
    result: &mut String,
) -> Result<()> {
    let mut replacement = replacement.chars().peekable();
    while let Some(c) = replacement.next() {
        match (c, replacement.peek().and_then(|next| next.to_digit(10))) {
            ('$', Some(digit)) => {
                replacement.next();
                let mut group = digit as usize;
                while let Some(longer) =
                    replacement.peek().and_then(|next| Some(10 * group + next.to_digit(10)? as usize))
                    && longer < groups.group_len()
                    && reads_on
                {
                    group = longer;
                    replacement.next();
                }
                *result += groups.get_group(group).map_or("", |span| &text[span.range()]);
            }
            ('$', None) if replacement.next_if_eq(&'{').is_some() => {
                let name: String = replacement.by_ref().take_while(|c| *c != '}').collect();
                if groups.group_info().to_index(PatternID::ZERO, &name).is_none() {
                    return Err(invalid(format!("the regular expression has no group named {name:?}")));
                }
                *result += groups.get_group_by_name(&name).map_or("", |span| &text[span.range()]);
            }
            ('\\', _) => result.extend(replacement.next()),
            _ => result.push(c),
        }
        check_length(result.len())?;
    }
    Ok(())
}

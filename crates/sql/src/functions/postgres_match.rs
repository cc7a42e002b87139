//! Chooses a match and its groups as PostgreSQL does, where a pattern can match at one place in several ways.
//!
//! Java takes the first way that succeeds. PostgreSQL takes the longest match, or the shortest if the pattern's first repetition is
//! lazy. It then divides that text among the pattern's parts, from left to right, by the same rule.

use super::{alphabet::Alphabet, regexp::COMPILE_STEPS};
use crate::error::{invalid, spend};
use datafusion::error::{DataFusionError, Result};
use regex_automata::{
    Anchored, Input, MatchKind,
    meta::{Cache, Regex},
    util::primitives::NonMaxUsize,
};
use regex_syntax::{
    ast::{self, Ast, RepetitionKind, RepetitionRange},
    hir::{Class, ClassUnicode, ClassUnicodeRange, Hir, HirKind},
};
use std::{cell::RefCell, ops::Range};

/// The limits on all the pieces of one pattern. Their number also bounds the depth of a [`Part`].
const MAX_PIECES: usize = 256;
const MAX_PROGRAM_BYTES: usize = 8 << 20;
/// What one piece may remember from search to search.
const CACHE_BYTES: usize = 256 << 10;
/// What a search costs beside its bytes.
const SEARCH_STEPS: usize = 64;

/// Whether PostgreSQL's rules surely give the same matches and groups as Java's. They do if the pattern is greedy, and the next
/// character always tells how to go on.
pub fn is_as_in_java(pattern: &str) -> bool {
    /// The characters with which `part` and what follows it can start, unless one of them leaves a choice.
    fn starts(part: &Hir, next: &ClassUnicode) -> Option<ClassUnicode> {
        let either = |mut left: ClassUnicode, right: &ClassUnicode| {
            let mut both = left.clone();
            both.intersect(right);
            left.union(right);
            both.ranges().is_empty().then_some(left)
        };
        let takes_some = |part: &Hir| part.properties().minimum_len() != Some(0);
        match part.kind() {
            HirKind::Empty | HirKind::Look(_) => Some(next.clone()),
            HirKind::Literal(text) => {
                let first = str::from_utf8(&text.0).ok()?.chars().next()?;
                Some(ClassUnicode::new([ClassUnicodeRange::new(first, first)]))
            }
            HirKind::Class(Class::Unicode(class)) => Some(class.clone()),
            HirKind::Capture(group) => starts(&group.sub, next),
            HirKind::Concat(parts) => parts.iter().try_rfold(next.clone(), |next, part| starts(part, &next)),
            HirKind::Alternation(choices) if choices.iter().all(takes_some) => {
                choices.iter().try_fold(ClassUnicode::empty(), |all, choice| either(all, &starts(choice, next)?))
            }
            HirKind::Repetition(it) if takes_some(&it.sub) => {
                // Anything else would have to be checked against its own start too.
                let is_plain = matches!(it.sub.kind(), HirKind::Class(_) | HirKind::Literal(_));
                let own = starts(&it.sub, next).filter(|_| is_plain || it.max == Some(1))?;
                let all = if it.max == Some(it.min) { own.clone() } else { either(own.clone(), next)? };
                Some(if it.min == 0 { all } else { own })
            }
            _ => None,
        }
    }
    ast::parse::Parser::new().parse(pattern).is_ok_and(|it| !laziness(&[it]).contains(&true))
        && regex_syntax::parse(pattern).is_ok_and(|it| starts(&it, &ClassUnicode::empty()).is_some())
}

pub(super) struct PostgresMatch {
    whole: Piece,
    part: Part,
}

/// A stretch of a pattern, compiled by itself.
struct Piece {
    regex: Regex,
    cache: RefCell<Box<Cache>>,
    is_lazy: bool,
    /// No match is longer.
    most_bytes: usize,
}

/// How a stretch of a pattern divides the text that it has matched.
enum Part {
    WithoutGroups,
    Group(usize, Box<Part>),
    /// The first that matches all of the text takes it.
    Choice(Vec<(Piece, Part)>),
    Sequence(Box<[(Piece, Part); 2]>),
    /// At most so many rounds, of which the last sets the groups. `rounds` matches any number of them.
    Repetition {
        round: Box<(Piece, Part)>,
        rounds: Piece,
        most: usize,
    },
}

impl PostgresMatch {
    /// The pattern must compile.
    pub fn new(pattern: &str, alphabet: Option<&Alphabet>) -> Result<Self> {
        let tree = ast::parse::Parser::new().parse(pattern).map_err(|it| invalid(it.to_string()))?;
        let mut compiler = Compiler { pattern, alphabet, pieces: 0, bytes: 0 };
        let (whole, part) = compiler.compile(&tree, "")?;
        Ok(Self { whole, part })
    }

    pub fn heap_bytes(&self) -> usize {
        self.whole.heap_bytes() + self.part.heap_bytes()
    }

    /// Sets the ends of as many groups as `slots` holds, for the match that starts at this byte, where there must be one.
    pub fn choose(&self, text: &str, start: usize, slots: &mut [Option<NonMaxUsize>]) -> Result<()> {
        let mut end =
            self.whole.search(Input::new(text).range(start..).earliest(self.whole.is_lazy))?.ok_or_else(lost)?;
        while self.whole.is_lazy
            && end > start
            && let Some(earlier) = self.whole.longest(text, start..end - 1)?
        {
            end = earlier;
        }
        slots.fill(None);
        slots[..2].copy_from_slice(&[start, end].map(NonMaxUsize::new));
        self.part.divide(text, start..end, slots)
    }
}

fn lost() -> DataFusionError {
    DataFusionError::Internal("the parts of a regular expression do not match what the whole does".into())
}

impl Piece {
    fn heap_bytes(&self) -> usize {
        self.regex.memory_usage() + self.cache.borrow().memory_usage()
    }

    fn search(&self, input: Input) -> Result<Option<usize>> {
        spend(SEARCH_STEPS + input.get_span().len())?;
        let found = self.regex.search_half_with(&mut self.cache.borrow_mut(), &input.anchored(Anchored::Yes));
        Ok(found.map(|it| it.offset()))
    }

    /// The end of the longest match that starts with `range`, and lies in it.
    fn longest(&self, text: &str, range: Range<usize>) -> Result<Option<usize>> {
        self.search(Input::new(text).range(range.start..range.start + range.len().min(self.most_bytes)))
    }

    fn matches(&self, text: &str, range: Range<usize>) -> Result<bool> {
        Ok(self.longest(text, range.clone())? == Some(range.end))
    }

    /// The one of `places` that it prefers, of those up to which it matches `range`, and from which `rest` does.
    fn cut(&self, rest: &Self, text: &str, range: Range<usize>, mut places: Range<usize>) -> Result<Option<usize>> {
        places.end = places.end.min(self.longest(text, range.clone())?.map_or(0, |last| last + 1));
        while let Some(place) = if self.is_lazy { places.next() } else { places.next_back() } {
            if text.is_char_boundary(place)
                && rest.matches(text, place..range.end)?
                && self.matches(text, range.start..place)?
            {
                return Ok(Some(place));
            }
        }
        Ok(None)
    }

    /// Where its last round starts, if `range` is used up when each round takes all that it can.
    fn last_greedy_round(&self, text: &str, Range { mut start, end }: Range<usize>) -> Result<Option<usize>> {
        while let Some(place) = self.longest(text, start..end)?.filter(|place| *place > start) {
            if place == end {
                return Ok(Some(start));
            }
            start = place;
        }
        Ok(None)
    }

    /// Where its last round starts, if at most `most` rounds that are not empty make up `range`.
    fn last_round(&self, rounds: &Self, most: usize, text: &str, Range { start, end }: Range<usize>) -> Result<usize> {
        if most == usize::MAX
            && !self.is_lazy
            && let Some(last) = self.last_greedy_round(text, start..end)?
        {
            return Ok(last);
        }
        // The start of each round, and the ends that it has not tried. Without a limit, no round needs to try another.
        let mut open = vec![(start, start + 1..end + 1)];
        while let Some((start, places)) = open.pop() {
            let Some(place) = self.cut(rounds, text, start..end, places.clone())? else { continue };
            if place == end {
                return Ok(start);
            }
            if most != usize::MAX {
                open.push((start, if self.is_lazy { place + 1..places.end } else { places.start..place }));
            }
            if open.len() < most {
                open.push((place, place + 1..end + 1));
            }
        }
        Err(lost())
    }
}

impl Part {
    fn heap_bytes(&self) -> usize {
        let of = |(piece, part): &(Piece, Self)| piece.heap_bytes() + part.heap_bytes();
        match self {
            Self::WithoutGroups => 0,
            Self::Group(_, inside) => inside.heap_bytes(),
            Self::Choice(choices) => choices.iter().map(of).sum(),
            Self::Sequence(both) => both.iter().map(of).sum(),
            Self::Repetition { round, rounds, .. } => of(round) + rounds.heap_bytes(),
        }
    }

    /// Whether it sets any of the first `count` groups, of which the whole match is one.
    fn sets_any_of(&self, count: usize) -> bool {
        let of = |(_, part): &(Piece, Self)| part.sets_any_of(count);
        match self {
            Self::WithoutGroups => false,
            Self::Group(number, _) => *number < count,
            Self::Choice(choices) => choices.iter().any(of),
            Self::Sequence(both) => both.iter().any(of),
            Self::Repetition { round, .. } => of(round),
        }
    }

    fn divide(&self, text: &str, range: Range<usize>, slots: &mut [Option<NonMaxUsize>]) -> Result<()> {
        let Range { start, end } = range;
        match self {
            Self::WithoutGroups => Ok(()),
            _ if !self.sets_any_of(slots.len() / 2) => Ok(()),
            Self::Group(number, inside) => {
                slots.iter_mut().skip(2 * number).zip([start, end]).for_each(|(slot, at)| *slot = NonMaxUsize::new(at));
                inside.divide(text, range, slots)
            }
            Self::Choice(choices) => {
                for (piece, part) in choices {
                    if piece.matches(text, start..end)? {
                        return part.divide(text, range, slots);
                    }
                }
                Err(lost())
            }
            Self::Sequence(both) => {
                let [(first, of_first), (rest, of_rest)] = &**both;
                let place = first.cut(rest, text, range, start..end + 1)?.ok_or_else(lost)?;
                of_first.divide(text, start..place, slots)?;
                of_rest.divide(text, place..end, slots)
            }
            Self::Repetition { round, rounds, most } => match &**round {
                (piece, _) if start == end && (piece.is_lazy || !piece.matches(text, start..end)?) => Ok(()),
                (_, part) if start == end => part.divide(text, range, slots),
                (piece, part) => part.divide(text, piece.last_round(rounds, *most, text, range)?..end, slots),
            },
        }
    }
}

pub fn has_group(pattern: &Ast) -> bool {
    match pattern {
        Ast::Group(it) => it.is_capturing() || has_group(&it.ast),
        _ => parts(pattern).iter().any(has_group),
    }
}

fn parts(pattern: &Ast) -> &[Ast] {
    match pattern {
        Ast::Group(it) => std::slice::from_ref(&it.ast),
        Ast::Repetition(it) => std::slice::from_ref(&it.ast),
        Ast::Alternation(it) => &it.asts,
        Ast::Concat(it) => &it.asts,
        _ => &[],
    }
}

/// Whether each repetition and choice in these patterns prefers a short match, from the first and outermost on.
fn laziness(patterns: &[Ast]) -> Vec<bool> {
    let of = |pattern: &Ast| {
        let own = match pattern {
            Ast::Repetition(it) if counts(it).1 == Some(0) => return Vec::new(),
            Ast::Repetition(it) if !matches!(it.op.kind, RepetitionKind::Range(RepetitionRange::Exactly(_))) => {
                Some(!it.greedy)
            }
            Ast::Alternation(_) => Some(false),
            _ => None,
        };
        own.into_iter().chain(laziness(parts(pattern))).collect()
    };
    patterns.iter().flat_map(of).collect()
}

fn is_lazy(patterns: &[Ast]) -> bool {
    laziness(patterns).first() == Some(&true)
}

fn counts(repetition: &ast::Repetition) -> (u32, Option<u32>) {
    match repetition.op.kind {
        RepetitionKind::ZeroOrOne => (0, Some(1)),
        RepetitionKind::ZeroOrMore => (0, None),
        RepetitionKind::OneOrMore => (1, None),
        RepetitionKind::Range(RepetitionRange::Exactly(count)) => (count, Some(count)),
        RepetitionKind::Range(RepetitionRange::AtLeast(least)) => (least, None),
        RepetitionKind::Range(RepetitionRange::Bounded(least, most)) => (least, Some(most)),
    }
}

struct Compiler<'a> {
    pattern: &'a str,
    alphabet: Option<&'a Alphabet>,
    pieces: usize,
    bytes: usize,
}

/// In all its methods, `flags` is a text such as `(?s)(?i)`, which sets the flags that hold at that place.
impl<'a> Compiler<'a> {
    fn written(&self, span: &ast::Span) -> &'a str {
        &self.pattern[span.start.offset..span.end.offset]
    }

    fn piece(&mut self, pattern: String, is_lazy: bool) -> Result<Piece> {
        let config = Regex::config().match_kind(MatchKind::All).auto_prefilter(false).onepass(false);
        let config = config.nfa_size_limit(Some(MAX_PROGRAM_BYTES)).hybrid_cache_capacity(CACHE_BYTES);
        self.pieces += 1;
        let wide = regex_syntax::parse(&pattern).map_err(|it| invalid(it.to_string()))?;
        let most_bytes = wide.properties().maximum_len().unwrap_or(usize::MAX);
        let narrow = self.alphabet.map(|it| it.narrow(&wide));
        match Regex::builder().configure(config).build_from_hir(&narrow.unwrap_or(wide)) {
            Ok(regex) if self.pieces <= MAX_PIECES && self.bytes <= MAX_PROGRAM_BYTES => {
                self.bytes += regex.memory_usage();
                spend(COMPILE_STEPS)?;
                Ok(Piece { cache: RefCell::new(regex.create_cache().into()), regex, is_lazy, most_bytes })
            }
            _ => Err(invalid("the regular expression has too many groups; write (?:...) for those that are not read")),
        }
    }

    fn flags_after(&self, items: &[Ast], flags: &str) -> String {
        let set = items.iter().filter(|it| matches!(it, Ast::Flags(_)));
        [flags].into_iter().chain(set.map(|it| self.written(it.span()))).collect()
    }

    fn compile(&mut self, pattern: &Ast, flags: &str) -> Result<(Piece, Part)> {
        self.compile_items(items(pattern), flags)
    }

    fn compile_items(&mut self, items: &[Ast], flags: &str) -> Result<(Piece, Part)> {
        let written = [flags].into_iter().chain(items.iter().map(|it| self.written(it.span()))).collect();
        Ok((self.piece(written, is_lazy(items))?, self.sequence(items, flags)?))
    }

    fn sequence(&mut self, items: &[Ast], flags: &str) -> Result<Part> {
        let Some(first_group) = items.iter().position(has_group) else { return Ok(Part::WithoutGroups) };
        if let [only] = items {
            return self.item(only, flags);
        }
        // The items before a group count as one, as far as they agree in what they prefer.
        let mut preferred = None;
        let differs = |item| laziness(item).into_iter().any(|own| own != *preferred.get_or_insert(own));
        let (first, rest) =
            items.split_at(items[..first_group].chunks(1).position(differs).unwrap_or(first_group).max(1));
        let both = [self.compile_items(first, flags)?, self.compile_items(rest, &self.flags_after(first, flags))?];
        Ok(Part::Sequence(both.into()))
    }

    fn item(&mut self, item: &Ast, flags: &str) -> Result<Part> {
        Ok(match item {
            Ast::Group(group) => {
                let own = group.flags().filter(|it| !it.items.is_empty());
                let flags = own.map_or(flags.into(), |own| format!("{flags}(?{})", self.written(&own.span)));
                let inside = self.sequence(items(&group.ast), &flags)?;
                match group.capture_index() {
                    Some(number) => Part::Group(number as usize, inside.into()),
                    None => inside,
                }
            }
            Ast::Alternation(it) => {
                let (mut flags, mut choices) = (flags.to_owned(), Vec::new());
                for choice in &it.asts {
                    choices.push(self.compile(choice, &flags)?);
                    flags = self.flags_after(items(choice), &flags);
                }
                Part::Choice(choices)
            }
            Ast::Repetition(it) if counts(it).1 != Some(0) => {
                let (round, written) = (self.compile(&it.ast, flags)?, self.written(it.ast.span()));
                match counts(it) {
                    (0, most) => Part::Repetition {
                        round: round.into(),
                        rounds: self.piece(format!("{flags}(?:{written})*"), false)?,
                        most: most.map_or(usize::MAX, |most| most as usize),
                    },
                    // All rounds but the last count as one item.
                    (least, most) => {
                        let most = most.map_or(String::new(), |most| (most - 1).to_string());
                        let earlier = format!("{flags}(?:{written}){{{},{most}}}", least - 1);
                        Part::Sequence(
                            [(self.piece(earlier, is_lazy(items(item)))?, Part::WithoutGroups), round].into(),
                        )
                    }
                }
            }
            _ => Part::WithoutGroups,
        })
    }
}

fn items(pattern: &Ast) -> &[Ast] {
    if let Ast::Concat(it) = pattern { &it.asts } else { std::slice::from_ref(pattern) }
}

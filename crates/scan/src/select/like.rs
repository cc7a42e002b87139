//! Matches strings against a pattern of SQL's `LIKE`.
//!
//! A pattern is split into the parts between its `%`s. Taking the first match of each part in turn never needs
//! backtracking, so a pattern without `_` takes time linear in the length of the text.

use aho_corasick::{AhoCorasick, AhoCorasickKind};
use baton_segment::LOOKALIKES;
use memchr::memmem::{self, Finder};

/// Folding the case of a string costs about as much as searching it this many times.
const PASSES_TO_FOLD: usize = 16;

/// What is done about case before a text is matched.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Case {
    Kept,
    /// Both the text and the pattern are [folded](fold).
    Ignored,
    /// The text is put in lower case, as by SQL's `LOWER`, and the pattern stays as it is.
    Lowered,
}

impl Case {
    pub fn ignored_if(is_ignored: bool) -> Self {
        if is_ignored { Self::Ignored } else { Self::Kept }
    }
}

pub(crate) struct Pattern {
    /// What the text must start with.
    head: Part,
    /// What must be found after that, in order.
    middle: Vec<Part>,
    /// What the text must end with. Without one the pattern has no `%`, and the head must be the whole text.
    tail: Option<Part>,
    /// If this is set, the text must also contain one of its words.
    words: Option<AhoCorasick>,
    case: Case,
    folded: String,
}

/// A run of a pattern's characters between two `%`s, or between one and an end of the pattern.
enum Part {
    Literal(Box<Finder<'static>>),
    /// `None` stands for `_`.
    WithWildcards(Vec<Option<char>>),
}

/// Maps all cases of a character to one. Mappings to several characters are left out.
pub fn fold(c: char) -> char {
    fn single(mut mapped: impl ExactSizeIterator<Item = char>) -> Option<char> {
        (mapped.len() == 1).then(|| mapped.next()).flatten()
    }
    if c.is_ascii() {
        return c.to_ascii_lowercase();
    }
    let upper = single(c.to_uppercase()).filter(|upper| !upper.is_ascii()).unwrap_or(c);
    single(upper.to_lowercase()).unwrap_or(upper)
}

/// Takes as many characters from `text` as are `wanted`. Returns whether they all matched.
fn take_matching<'a>(mut wanted: impl Iterator<Item = &'a Option<char>>, mut text: impl Iterator<Item = char>) -> bool {
    wanted.all(|wanted| text.next().is_some_and(|c| wanted.is_none_or(|wanted| wanted == c)))
}

impl Part {
    fn new(chars: Vec<Option<char>>) -> Self {
        match chars.iter().copied().collect::<Option<String>>() {
            Some(literal) => Self::Literal(Box::new(Finder::new(&literal).into_owned())),
            None => Self::WithWildcards(chars),
        }
    }

    fn is_empty(&self) -> bool {
        matches!(self, Self::Literal(finder) if finder.needle().is_empty())
    }

    /// The rest of `text`, if it starts with this part.
    fn strip_from_start<'a>(&self, text: &'a str) -> Option<&'a str> {
        match self {
            // Comparing no bytes is slow with AVX-512, since the pointer to an empty list is not mapped.
            _ if self.is_empty() => Some(text),
            Self::Literal(finder) => {
                text.as_bytes().starts_with(finder.needle()).then(|| &text[finder.needle().len()..])
            }
            Self::WithWildcards(wanted) => {
                let mut rest = text.chars();
                take_matching(wanted.iter(), &mut rest).then_some(rest.as_str())
            }
        }
    }

    fn ends(&self, text: &str) -> bool {
        match self {
            _ if self.is_empty() => true,
            Self::Literal(finder) => text.as_bytes().ends_with(finder.needle()),
            Self::WithWildcards(wanted) => take_matching(wanted.iter().rev(), text.chars().rev()),
        }
    }

    /// What follows the first match of this part in `text`.
    fn find_in<'a>(&self, text: &'a str) -> Option<&'a str> {
        match self {
            Self::Literal(finder) => finder.find(text.as_bytes()).map(|start| &text[start + finder.needle().len()..]),
            Self::WithWildcards(_) => text.char_indices().find_map(|(start, _)| self.strip_from_start(&text[start..])),
        }
    }
}

impl Pattern {
    pub fn new(pattern: &str, case: Case) -> Self {
        let exactly = |c| Some(if case == Case::Ignored { fold(c) } else { c });
        let (mut parts, mut current) = (Vec::new(), Vec::new());
        let mut chars = pattern.chars();
        while let Some(c) = chars.next() {
            match c {
                '%' if current.is_empty() && !parts.is_empty() => {}
                '%' => parts.push(Part::new(std::mem::take(&mut current))),
                '_' => current.push(None),
                '\\' => current.push(exactly(chars.next().unwrap_or('\\'))),
                c => current.push(exactly(c)),
            }
        }
        let last = Part::new(current);
        let (head, tail) = if parts.is_empty() { (last, None) } else { (parts.remove(0), Some(last)) };
        Self { head, middle: parts, tail, words: None, case, folded: String::new() }
    }

    /// The pattern that a text matches if it matches any of `patterns`, each of which must have a [word](Self::word).
    pub fn any_word(patterns: &[&str], case: Case) -> Self {
        /// A table of all transitions is several times as fast, but takes up to a kilobyte for each byte of the words.
        const MOST_TABULATED_BYTES: usize = 2 << 10;
        let is_small = patterns.iter().map(|it| it.len()).sum::<usize>() <= MOST_TABULATED_BYTES;
        let kind = if is_small { AhoCorasickKind::DFA } else { AhoCorasickKind::ContiguousNFA };
        let words = patterns.iter().map(|it| Self::new(it, case).word().expect("it is a word").to_vec());
        let words = AhoCorasick::builder().kind(Some(kind)).build(words).expect("its size is bounded");
        Self { words: Some(words), ..Self::new("%", case) }
    }

    /// What a text must contain, if that is all that the pattern asks.
    pub fn word(&self) -> Option<&[u8]> {
        let has_no_ends = self.head.is_empty() && self.tail.as_ref().is_some_and(Part::is_empty);
        match &self.middle[..] {
            [Part::Literal(word)] if has_no_ends => Some(word.needle()),
            _ => None,
        }
    }

    pub fn changes_case(&self) -> bool {
        self.case != Case::Kept
    }

    /// Returns the prefix that every match has, and whether every text with that prefix matches.
    pub fn prefix(&self) -> (String, bool) {
        let is_open_ended =
            self.middle.is_empty() && self.words.is_none() && self.tail.as_ref().is_some_and(Part::is_empty);
        match &self.head {
            head if self.changes_case() => (String::new(), head.is_empty() && is_open_ended),
            Part::Literal(finder) => (String::from_utf8_lossy(finder.needle()).into_owned(), is_open_ended),
            Part::WithWildcards(chars) => (chars.iter().map_while(|c| *c).collect(), false),
        }
    }

    /// The most times that matching goes over each byte of a text.
    pub fn passes(&self) -> usize {
        /// Comparing characters one by one is this many times slower than searching bytes.
        const PASSES_PER_CHAR: usize = 4;
        let passes = |part: &Part| match part {
            Part::Literal(_) => 1,
            Part::WithWildcards(chars) => PASSES_PER_CHAR * chars.len(),
        };
        let folding = if self.changes_case() { PASSES_TO_FOLD } else { 0 };
        /// An automaton takes a step for each byte.
        const PASSES_FOR_WORDS: usize = 16;
        let words = if self.words.is_some() { PASSES_FOR_WORDS } else { 0 };
        self.middle.iter().map(passes).max().unwrap_or(1) + words + folding
    }

    /// Roughly what its parts take in memory, apart from their characters.
    pub fn heap_bytes(&self) -> usize {
        (self.middle.len() + 2) * size_of::<Finder>() + self.words.as_ref().map_or(0, AhoCorasick::memory_usage)
    }

    /// Calls `on_match` with the position of each text that matches. The texts are end to end in `bytes`, whose case it may change.
    pub fn for_each_match(&mut self, bytes: &mut [u8], ends: &[i64], mut on_match: impl FnMut(usize)) {
        if self.changes_case() {
            bytes.make_ascii_lowercase();
        }
        let may_search =
            !self.changes_case() || LOOKALIKES.iter().all(|it| memmem::find(bytes, it.1.as_bytes()).is_none());
        let start_of = |i: usize| i.checked_sub(1).map_or(0, |previous| ends[previous] as usize);
        let is_one_part = self.word().is_some();
        let mut i = 0;
        while i < ends.len() {
            let mut has_the_part = false;
            // One search through all the texts passes over those that lack the literal.
            if let Some(literal) = self.required_literal().filter(|_| may_search) {
                let Some(found) = literal.find(&bytes[start_of(i)..]).map(|at| start_of(i) + at) else { return };
                i += ends[i..].iter().take_while(|&&end| (end as usize) < found + literal.needle().len()).count();
                has_the_part = is_one_part && found >= start_of(i);
            }
            let text = &bytes[start_of(i)..ends[i] as usize];
            if has_the_part || str::from_utf8(text).is_ok_and(|text| self.matches(text)) {
                on_match(i);
            }
            i += 1;
        }
    }

    /// A literal that every match contains. The head is not used for this, since a sorted dictionary finds a prefix by
    /// binary search. If case is changed it is ASCII, and a match may have capitals or [`LOOKALIKES`] for its letters.
    pub fn required_literal(&self) -> Option<&Finder<'static>> {
        match self.middle.first().or(self.tail.as_ref())? {
            Part::Literal(finder) if self.changes_case() && !finder.needle().is_ascii() => None,
            Part::Literal(finder) if !finder.needle().is_empty() => Some(finder),
            _ => None,
        }
    }

    pub fn matches(&mut self, text: &str) -> bool {
        if !self.changes_case() {
            return self.matches_exactly(text);
        }
        self.folded.clear();
        if text.is_ascii() {
            self.folded.push_str(text);
            self.folded.make_ascii_lowercase();
        } else if self.case == Case::Lowered {
            self.folded = text.to_lowercase();
        } else {
            self.folded.extend(text.chars().map(fold));
        }
        self.matches_exactly(&self.folded)
    }

    fn matches_exactly(&self, text: &str) -> bool {
        let rest = self.head.strip_from_start(text);
        let rest = rest.and_then(|rest| self.middle.iter().try_fold(rest, |rest, part| part.find_in(rest)));
        rest.is_some_and(|rest| self.tail.as_ref().map_or(rest.is_empty(), |tail| tail.ends(rest)))
            && self.words.as_ref().is_none_or(|words| words.is_match(text))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_lookalikes_become_ascii_in_another_case() {
        for c in '\u{80}'..=char::MAX {
            for letter in c.to_lowercase().chain([fold(c)]).filter(char::is_ascii) {
                assert!(LOOKALIKES.contains(&(letter as u8, &c.to_string())), "{c:?}");
            }
        }
    }
}

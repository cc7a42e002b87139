//! Makes room for a pattern that repeats a large class, such as `\p{L}{24}`, whose program would have that class 24 times.
//!
//! A pattern tells only a few kinds of characters apart. So its classes keep one character of each kind, and a text is searched
//! with that stand-in in place of the others. A stand-in has the same length in UTF-8, so all places in the text stay.

use regex_syntax::hir::{Capture, Class, ClassUnicode, ClassUnicodeRange, Hir, HirKind, Repetition};
use std::collections::{BTreeMap, BTreeSet};

/// The work grows with the square of their number.
const MAX_CLASSES: usize = 32;
/// Where the length in UTF-8 changes, and where the characters go on after the surrogates.
const EDGES: [char; 4] = ['\u{80}', '\u{800}', '\u{E000}', '\u{10000}'];

pub(super) struct Alphabet {
    /// The first character of each range beyond ASCII, in order, and the range's stand-in.
    ranges: Vec<(char, char)>,
}

/// What a pattern tells apart beyond ASCII.
#[derive(Default)]
struct Distinctions {
    classes: Vec<ClassUnicode>,
    literals: BTreeSet<char>,
}

impl Distinctions {
    fn add(&mut self, pattern: &Hir) -> Option<()> {
        match pattern.kind() {
            HirKind::Literal(text) => self.literals.extend(str::from_utf8(&text.0).ok()?.chars()),
            HirKind::Class(Class::Unicode(class)) if !class.is_ascii() && !self.classes.contains(class) => {
                self.classes.push((self.classes.len() < MAX_CLASSES).then(|| class.clone())?);
            }
            _ => {}
        }
        pattern.kind().subs().iter().try_for_each(|part| self.add(part))
    }
}

fn has(class: &ClassUnicode, character: char) -> bool {
    let ranges = class.ranges();
    ranges.get(ranges.partition_point(|it| it.end() < character)).is_some_and(|it| it.start() <= character)
}

impl Alphabet {
    /// Also gives the pattern with which to search [`Self::spell`]ed texts.
    pub fn of(pattern: &str) -> Option<(Self, Hir)> {
        let (pattern, mut found) = (regex_syntax::parse(pattern).ok()?, Distinctions::default());
        found.add(&pattern)?;
        if pattern.properties().look_set().contains_word() {
            found.add(&regex_syntax::parse(r"\w").ok()?)?;
        }
        let Distinctions { classes, literals } = found;
        let ranges = classes.iter().flat_map(|it| it.iter()).map(|it| (it.start(), it.end()));
        let ranges = ranges.chain(literals.iter().map(|&it| (it, it)));
        let edges = ranges.flat_map(|(first, last)| [Some(first), char::from_u32(u32::from(last) + 1)]).flatten();
        let edges: BTreeSet<_> = edges.chain(EDGES).filter(|it| !it.is_ascii()).collect();
        let mut stand_ins = BTreeMap::new();
        let with_stand_in = |first: char| {
            let is_in: Vec<_> = classes.iter().map(|class| has(class, first)).collect();
            (first, *stand_ins.entry((is_in, literals.get(&first), first.len_utf8())).or_insert(first))
        };
        let alphabet = Self { ranges: edges.into_iter().map(with_stand_in).collect() };
        let narrow = alphabet.narrow(&pattern);
        Some((alphabet, narrow))
    }

    pub fn spell(&self, text: &str) -> String {
        let stand_in =
            |own: char| self.ranges[..self.ranges.partition_point(|it| it.0 <= own)].last().map_or(own, |it| it.1);
        text.chars().map(stand_in).collect()
    }

    /// Leaves only ASCII and the stand-ins in the classes of its pattern, or of a part of that.
    pub fn narrow(&self, pattern: &Hir) -> Hir {
        let stand_ins = self.ranges.iter().filter(|(first, stand_in)| first == stand_in);
        let kept = stand_ins.copied().chain([('\0', '\x7F')]).map(|(first, last)| ClassUnicodeRange::new(first, last));
        narrow(pattern, &ClassUnicode::new(kept))
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.ranges[..])
    }
}

fn narrow(pattern: &Hir, kept: &ClassUnicode) -> Hir {
    let parts = || pattern.kind().subs().iter().map(|part| narrow(part, kept)).collect();
    match pattern.kind() {
        HirKind::Class(Class::Unicode(class)) => {
            let mut class = class.clone();
            class.intersect(kept);
            Hir::class(Class::Unicode(class))
        }
        HirKind::Repetition(it) => Hir::repetition(Repetition { sub: narrow(&it.sub, kept).into(), ..*it }),
        HirKind::Capture(it) => {
            Hir::capture(Capture { index: it.index, name: it.name.clone(), sub: narrow(&it.sub, kept).into() })
        }
        HirKind::Concat(_) => Hir::concat(parts()),
        HirKind::Alternation(_) => Hir::alternation(parts()),
        _ => pattern.clone(),
    }
}

//! Finds the groups of the regular expressions that most queries have, several times faster than the general engine.
//!
//! Such a pattern repeats nothing but classes of characters. So a run of them is passed over in one tight loop, and the
//! search backtracks only between runs. It gives up where that takes long. See journal/string-functions.md.

use regex_syntax::hir::{Class, Hir, HirKind, Look};

/// It also bounds how deep a search recurses.
const MAX_STEPS: usize = 64;
/// A search gives up once it has spent so much for each byte of its text, and for so many bytes more.
const FUEL_PER_BYTE: usize = 8;
const FREE_BYTES: usize = 16;

/// The search did not finish, and says nothing about the text.
#[derive(Debug, PartialEq)]
pub(super) struct GaveUp;

pub(super) struct SimplePattern {
    steps: Vec<Step>,
}

enum Step {
    Literal(Box<[u8]>),
    Run(Box<Run>),
    Start,
    End,
    /// Notes the position in this slot.
    Save(usize),
    /// Tries the next step, and if that fails the one at this position.
    OrElse(usize),
    Jump(usize),
}

/// Between `least` and `most` characters of a class.
struct Run {
    /// The bytes that it takes, each of which counts as a character.
    takes: [bool; 256],
    /// Set if it takes all bytes but this one.
    only_stop: Option<u8>,
    /// Whether it may have to take a character beyond ASCII that `takes` does not have.
    is_unsure: bool,
    least: usize,
    most: usize,
    is_greedy: bool,
}

impl Run {
    fn new(of: &Hir, least: u32, most: Option<u32>, is_greedy: bool) -> Option<Self> {
        let ranges: Vec<_> = match of.kind() {
            HirKind::Class(Class::Unicode(class)) => class.iter().map(|it| it.start()..=it.end()).collect(),
            HirKind::Literal(literal) if let [byte] = *literal.0 => vec![byte.into()..=byte.into()],
            _ => return None,
        };
        let has_all = |first, last| ranges.iter().any(|it| it.contains(&first) && it.contains(&last));
        let counts_no_characters = least <= 1 && most.is_none();
        let takes_others = counts_no_characters && has_all('\u{80}', '\u{d7ff}') && has_all('\u{e000}', char::MAX);
        let takes: [bool; 256] = std::array::from_fn(|byte| match char::from(byte as u8) {
            ascii @ ..'\u{80}' => has_all(ascii, ascii),
            _ => takes_others,
        });
        let mut stops = (0..=u8::MAX).filter(|&byte| !takes[usize::from(byte)]);
        Some(Self {
            only_stop: stops.next().filter(|_| stops.next().is_none()),
            takes,
            is_unsure: !takes_others && ranges.iter().any(|it| !it.end().is_ascii()),
            least: least as usize,
            most: most.map_or(usize::MAX, |most| most as usize),
            is_greedy,
        })
    }

    /// The most bytes that it can take from the start of `text`.
    fn longest(&self, text: &[u8]) -> Result<usize, GaveUp> {
        let text = &text[..text.len().min(self.most)];
        let stop = match self.only_stop {
            Some(stop) => memchr::memchr(stop, text),
            None => text.iter().position(|&byte| !self.takes[usize::from(byte)]),
        };
        match stop {
            Some(stop) if self.is_unsure && !text[stop].is_ascii() => Err(GaveUp),
            _ => Ok(stop.unwrap_or(text.len())),
        }
    }
}

impl SimplePattern {
    pub fn new(pattern: &str) -> Option<Self> {
        // Parsing a longer one a second time could take long.
        let hir = (pattern.len() <= 8 * MAX_STEPS).then(|| regex_syntax::parse(pattern).ok())??;
        let mut simple = Self { steps: Vec::new() };
        simple.add(&hir).map(|()| simple)
    }

    fn add(&mut self, hir: &Hir) -> Option<()> {
        match hir.kind() {
            HirKind::Empty => {}
            HirKind::Literal(literal) => self.steps.push(Step::Literal(literal.0.clone())),
            HirKind::Class(_) => self.steps.push(Step::Run(Run::new(hir, 1, Some(1), true)?.into())),
            HirKind::Look(Look::Start) => self.steps.push(Step::Start),
            HirKind::Look(Look::End) => self.steps.push(Step::End),
            HirKind::Repetition(it) if let Some(run) = Run::new(&it.sub, it.min, it.max, it.greedy) => {
                self.steps.push(Step::Run(run.into()));
            }
            HirKind::Repetition(it) if (it.min, it.max, it.greedy) == (0, Some(1), true) => {
                self.add_choices(&[Hir::clone(&it.sub), Hir::empty()])?;
            }
            HirKind::Capture(group) => {
                self.steps.push(Step::Save(2 * group.index as usize));
                self.add(&group.sub)?;
                self.steps.push(Step::Save(2 * group.index as usize + 1));
            }
            HirKind::Concat(parts) => parts.iter().try_for_each(|part| self.add(part))?,
            HirKind::Alternation(choices) => self.add_choices(choices)?,
            HirKind::Look(_) | HirKind::Repetition(_) => return None,
        }
        (self.steps.len() <= MAX_STEPS).then_some(())
    }

    fn add_choices(&mut self, choices: &[Hir]) -> Option<()> {
        let (first, others) = choices.split_first()?;
        if others.is_empty() {
            return self.add(first);
        }
        let fork = self.steps.len();
        self.steps.push(Step::OrElse(0));
        self.add(first)?;
        let jump = self.steps.len();
        self.steps.push(Step::Jump(0));
        self.add_choices(others)?;
        (self.steps[fork], self.steps[jump]) = (Step::OrElse(jump + 1), Step::Jump(self.steps.len()));
        Some(())
    }

    /// Whether there is a match at or after the byte `from`. If so, `slots` have the start and end of each of its groups.
    pub fn find(&self, text: &str, from: usize, slots: &mut [Option<usize>]) -> Result<bool, GaveUp> {
        slots.fill(None);
        let mut search =
            Search { steps: &self.steps, text, slots, fuel: FUEL_PER_BYTE * (text.len() - from + FREE_BYTES) };
        let first_step = self.steps.iter().find(|step| !matches!(step, Step::Save(_)));
        let may_start = |&start: &usize| match first_step {
            Some(Step::Literal(literal)) => text.as_bytes().get(start) == literal.first(),
            _ => text.is_char_boundary(start),
        };
        let last = if matches!(first_step, Some(Step::Start)) { 0 } else { text.len() };
        for start in (from..last + 1).filter(may_start) {
            if search.matches(0, start)? {
                search.slots[0] = Some(start);
                return Ok(true);
            }
        }
        Ok(false)
    }
}

struct Search<'a> {
    steps: &'a [Step],
    text: &'a str,
    slots: &'a mut [Option<usize>],
    fuel: usize,
}

impl Search<'_> {
    fn spend(&mut self, fuel: usize) -> Result<(), GaveUp> {
        self.fuel.checked_sub(fuel).map(|left| self.fuel = left).ok_or(GaveUp)
    }

    /// Whether the steps from the `next` on match from the byte `at`. If not, the slots are as before.
    fn matches(&mut self, mut next: usize, mut at: usize) -> Result<bool, GaveUp> {
        let Self { steps, text, .. } = *self;
        while let Some(step) = steps.get(next) {
            self.spend(1)?;
            next += 1;
            match step {
                Step::Literal(literal) if text.as_bytes()[at..].starts_with(literal) => at += literal.len(),
                Step::Start if at == 0 => {}
                Step::End if at == text.len() => {}
                Step::Literal(_) | Step::Start | Step::End => return Ok(false),
                Step::OrElse(_) if self.matches(next, at)? => return Ok(true),
                Step::OrElse(other) | Step::Jump(other) => next = *other,
                Step::Save(slot) => {
                    // No step is taken twice on the way to a match, so a slot can be filled on the way back.
                    let matches = self.matches(next, at)?;
                    self.slots[*slot] = matches.then_some(at);
                    return Ok(matches);
                }
                Step::Run(run) => {
                    let longest = run.longest(&text.as_bytes()[at..])?;
                    self.spend(longest)?;
                    for nth in run.least..longest + 1 {
                        let end = at + if run.is_greedy { longest - (nth - run.least) } else { nth };
                        if text.is_char_boundary(end) && self.matches(next, end)? {
                            return Ok(true);
                        }
                    }
                    return Ok(false);
                }
            }
        }
        self.slots[1] = Some(at);
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
    use regex_automata::{Input, nfa::thompson::pikevm::PikeVM};

    fn draw_pattern(random: &mut StdRng, depth: usize) -> String {
        const ATOMS: [&str; 13] = ["a", "b", "/", "ab", "é", ".", "[^/]", "[ab]", "[aé]", "(?s:.)", "(?i:a)", "^", "$"];
        const REPEATS: [&str; 11] = ["", "", "", "*", "+", "?", "*?", "+?", "??", "{2}", "{1,3}"];
        let parts = random.random_range(0..4);
        let mut part = || match random.random_range(if depth == 0 { 3..4 } else { 0..8 }) {
            0 => format!("({})", draw_pattern(random, depth - 1)),
            1 => format!("({})?", draw_pattern(random, depth - 1)),
            2 => format!("({}|{})", draw_pattern(random, depth - 1), draw_pattern(random, depth - 1)),
            _ => [*ATOMS.choose(random).unwrap(), REPEATS.choose(random).unwrap()].concat(),
        };
        (0..parts).map(|_| part()).collect()
    }

    #[test]
    fn it_finds_the_groups_that_the_general_engine_does() {
        let (random, mut matches) = (&mut StdRng::seed_from_u64(1), 0);
        for _ in 0..3_000 {
            let pattern = draw_pattern(random, 2);
            let (Some(simple), Ok(general)) = (SimplePattern::new(&pattern), PikeVM::new(&pattern)) else { continue };
            let (mut cache, mut groups) = (general.create_cache(), general.create_captures());
            for length in 0..30 {
                let text: String = (0..length / 3)
                    .map(|_| ['a', 'a', 'A', 'b', '/', '\n', 'é', '日'].choose(random).unwrap())
                    .collect();
                let (from, mut slots) = (text.floor_char_boundary(length % 3), vec![None; groups.slots().len()]);
                let Ok(is_found) = simple.find(&text, from, &mut slots) else { continue };
                general.search(&mut cache, &Input::new(&text).range(from..), &mut groups);
                let expected: Vec<_> = groups.slots().iter().map(|slot| slot.map(|it| it.get())).collect();
                assert_eq!(
                    is_found.then_some(slots),
                    groups.is_match().then_some(expected),
                    "{pattern} in {text:?} from {from}"
                );
                matches += usize::from(is_found);
            }
        }
        assert!(matches > 20_000, "only {matches} matches were compared");
    }

    #[test]
    fn it_gives_up_before_it_backtracks_for_long() {
        let simple = SimplePattern::new("a*a*a*a*a*a*b").unwrap();
        assert_eq!(simple.find(&"a".repeat(1_000), 0, &mut [None; 2]), Err(GaveUp));
    }
}

//! Looks for a few bytes in values that are stored as symbols, without decoding them. See journal/searching-symbols.md.

use crate::pack::{
    Simd,
    automaton::{Automaton, Step, Steps, WINDOW},
};

/// Bit `n` of a state says that the last `n + 1` bytes are the needle's first. The whole needle needs no bit.
const MOST_BYTES: usize = u8::BITS as usize + 1;

/// The characters beyond ASCII whose lower case has a letter of ASCII, each after that letter.
pub const LOOKALIKES: [(u8, &str); 2] = [(b'i', "\u{130}"), (b'k', "\u{212a}")];

/// An automaton for the first few bytes of a literal, and for the symbols of one dictionary.
pub struct Needle {
    of_bytes: Steps,
    of_symbols: Steps,
    /// What follows this symbol is a plain byte. No text has this byte.
    escape: u8,
}

/// What a needle makes of each prefix of one text, as far as any has been asked for.
#[derive(Default)]
pub(super) struct Prefixes {
    /// The state after each byte.
    states: Vec<[u8; WINDOW]>,
    /// The position of the byte that first completes the needle.
    first_hit: Option<usize>,
}

impl Needle {
    /// The literal must not be empty. To ignore case, it must be ASCII in lower case.
    pub(super) fn new<'a>(literal: &[u8], ignores_case: bool, escape: u8, text_of: impl Fn(u8) -> &'a [u8]) -> Self {
        let wanted = &literal[..literal.len().min(MOST_BYTES)];
        let of_bytes = Steps::new(|byte| {
            let is_lookalike = |(letter, text): &(u8, &str)| text.as_bytes()[0] == byte && wanted.contains(letter);
            let is_hit = ignores_case && LOOKALIKES.iter().any(is_lookalike);
            let byte = if ignores_case { byte.to_ascii_lowercase() } else { byte };
            let goes_on = wanted.iter().rfold(0_u16, |bits, &next| bits << 1 | u16::from(next == byte));
            let completes = goes_on & 1 << (wanted.len() - 1);
            let (hits, always_hits) = ((completes >> 1) as u8, completes == 1 || is_hit);
            Step { shift: 1, keeps: goes_on as u8 & !1, adds: goes_on as u8 & 1, hits, always_hits }
        });
        let followed_by = |first: Step, next: Step| Step {
            shift: first.shift + 1,
            keeps: first.keeps << 1 & next.keeps,
            adds: next.after(first.adds),
            hits: first.hits | (first.keeps & next.hits) >> first.shift,
            always_hits: first.always_hits || next.always_hits || first.adds & next.hits != 0,
        };
        let empty = Step { keeps: u8::MAX, ..Step::default() };
        let of_symbols =
            Steps::new(|symbol| text_of(symbol).iter().map(|&byte| of_bytes.get(byte)).fold(empty, followed_by));
        Self { of_bytes, of_symbols, escape }
    }

    #[inline(always)]
    fn automaton<'a>(&'a self, steps: &'a Steps, state: u8) -> Automaton<'a> {
        Automaton { steps, escaped_steps: &self.of_bytes, escape: self.escape, state, is_escaped: false }
    }

    /// Whether it is in the value that has so many bytes of `head`, whose `prefixes` these are, and then so many of the
    /// `symbols`. Both must go on for a [`WINDOW`] after those.
    #[inline(always)]
    pub(super) fn is_in(
        &self,
        simd: Simd,
        prefixes: &mut Prefixes,
        (head, prefix): (&[u8], usize),
        (symbols, count): (&[u8], usize),
    ) -> bool {
        #[inline(always)]
        fn window(bytes: &[u8], start: usize) -> &[u8; WINDOW] {
            bytes[start..].first_chunk().expect("slack follows every value")
        }
        while prefixes.states.len() * WINDOW < prefix {
            let start = prefixes.states.len() * WINDOW;
            let mut automaton = self.automaton(&self.of_bytes, prefixes.state_after(start));
            let hits = automaton.take(simd, window(head, start), WINDOW, prefixes.states.push_mut([0; WINDOW]));
            prefixes.first_hit = prefixes.first_hit.or((hits != 0).then(|| start + hits.trailing_zeros() as usize));
        }
        let mut automaton = self.automaton(&self.of_symbols, prefixes.state_after(prefix));
        let (mut hits, mut start) = (u64::from(prefixes.first_hit.is_some_and(|at| at < prefix)), 0);
        while start < count {
            hits |= automaton.take(simd, window(symbols, start), count - start, &mut [0; WINDOW]);
            start += WINDOW;
        }
        hits != 0
    }
}

impl Prefixes {
    /// For another text.
    #[inline(always)]
    pub fn clear(&mut self) {
        self.states.clear();
        self.first_hit = None;
    }

    #[inline(always)]
    fn state_after(&self, bytes: usize) -> u8 {
        self.states.as_flattened().get(bytes.wrapping_sub(1)).copied().unwrap_or(0)
    }
}

//! Looks for a few bytes in values that are stored as symbols, without decoding them.

/// A state is how many of the bytes have just been seen, times these bits. A word has the next state for each of ten.
const STATE_BITS: usize = 6;
const MOST_BYTES: usize = u64::BITS as usize / STATE_BITS - 1;

/// An automaton for the first few bytes of a literal, and for the symbols of one dictionary. A step is a single shift.
pub struct Needle {
    /// The next states after each symbol, and then after each plain byte.
    steps: Box<[[u64; 256]; 2]>,
    /// No step leaves this state.
    found: u8,
}

impl Needle {
    pub(super) fn new<'a>(literal: &[u8], text_of: impl Fn(u8) -> &'a [u8]) -> Self {
        let wanted = &literal[..literal.len().min(MOST_BYTES)];
        let mut needle = Self { steps: Box::new([[0; 256]; 2]), found: (wanted.len() * STATE_BITS) as u8 };
        needle.steps[1].fill(u64::from(needle.found) << needle.found);
        for (seen, &byte) in (0..wanted.len()).flat_map(|seen| wanted.iter().map(move |byte| (seen, byte))) {
            let text = [&wanted[..seen], &[byte]].concat();
            let next = (1..=seen + 1).rfind(|&count| text.ends_with(&wanted[..count])).unwrap_or(0);
            needle.steps[1][usize::from(byte)] |= ((next * STATE_BITS) as u64) << (seen * STATE_BITS);
        }
        for symbol in 0..=u8::MAX {
            for state in (0..=needle.found).step_by(STATE_BITS) {
                let next = text_of(symbol).iter().fold(state, |state, &byte| needle.after_byte(state, byte));
                needle.steps[0][usize::from(symbol)] |= u64::from(next) << state;
            }
        }
        needle
    }

    /// The first state is 0.
    #[inline(always)]
    pub(super) fn after_byte(&self, state: u8, byte: u8) -> u8 {
        self.steps[1][usize::from(byte)].wrapping_shr(state.into()) as u8 % 64
    }

    /// Whether it has found its bytes by the end of some symbols. What follows the symbol `escape` is a plain byte.
    #[inline(always)]
    pub(super) fn is_found(&self, state: u8, symbols: &[u8], escape: u8) -> bool {
        // A shift ignores all but the lowest bits of its count, so the others need not be cleared.
        let (mut state, mut is_plain) = (u64::from(state), false);
        for &symbol in symbols {
            state = self.steps[usize::from(is_plain)][usize::from(symbol)].wrapping_shr(state as u32);
            is_plain = (symbol == escape) & !is_plain;
        }
        state % 64 == u64::from(self.found)
    }
}

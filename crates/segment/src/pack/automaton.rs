//! Runs a small automaton over 64 inputs at once.
//!
//! Its state is a set of eight bits, and an input shifts it, drops some bits and adds others, as in the shift-and search.
//! Every bit is soon shifted out, so all 64 states follow from a few rounds in which each looks at the one before it.

use super::{Simd, simd::on};

/// How many inputs one call takes.
pub const WINDOW: usize = 64;

/// In [`Steps`], this bit of a shift says that the input always hits.
const ALWAYS_HITS: u8 = 0x80;

/// What one input does to the state.
#[derive(Clone, Copy, Default)]
pub struct Step {
    /// At most 8.
    pub shift: u8,
    /// The bits that are kept after the shift. None is below `shift`.
    pub keeps: u8,
    pub adds: u8,
    /// The input is a hit if the state before it has any of these bits.
    pub hits: u8,
    pub always_hits: bool,
}

impl Step {
    #[inline(always)]
    pub fn after(self, state: u8) -> u8 {
        state.unbounded_shl(self.shift.into()) & self.keeps | self.adds
    }
}

/// The step of each of 256 inputs, a field at a time.
#[repr(align(64))]
pub struct Steps([[u8; 256]; 4]);

impl Steps {
    pub fn new(step_of: impl Fn(u8) -> Step) -> Self {
        let mut fields = [[0; 256]; 4];
        for input in 0..=u8::MAX {
            let Step { shift, keeps, adds, hits, always_hits } = step_of(input);
            let shift = if always_hits { shift | ALWAYS_HITS } else { shift };
            fields.iter_mut().zip([shift, keeps, adds, hits]).for_each(|(all, own)| all[usize::from(input)] = own);
        }
        Self(fields)
    }

    #[inline(always)]
    pub fn get(&self, input: u8) -> Step {
        let field = |nth: usize| self.0[nth][usize::from(input)];
        let (shift, always_hits) = (field(0) & !ALWAYS_HITS, field(0) & ALWAYS_HITS != 0);
        Step { shift, keeps: field(1), adds: field(2), hits: field(3), always_hits }
    }
}

/// An automaton, and how far it has come.
pub struct Automaton<'a> {
    pub steps: &'a Steps,
    /// The input after an `escape` takes its step from here. It is never an `escape` itself.
    pub escaped_steps: &'a Steps,
    pub escape: u8,
    pub state: u8,
    pub is_escaped: bool,
}

impl Automaton<'_> {
    /// Takes the first `count` of the inputs, writes the state after each, and returns a bit for each hit. It can go on
    /// afterwards only if it has taken them all.
    #[inline(always)]
    pub fn take(&mut self, simd: Simd, inputs: &[u8; WINDOW], count: usize, states: &mut [u8; WINDOW]) -> u64 {
        on!(simd, Avx512 => self.take_in_vectors(inputs, count, states));
        let mut hits = 0;
        for (position, &input) in inputs.iter().enumerate().take(count) {
            let step = if self.is_escaped { self.escaped_steps } else { self.steps }.get(input);
            hits |= u64::from((self.state & step.hits != 0) | step.always_hits) << position;
            (self.state, self.is_escaped) = (step.after(self.state), input == self.escape);
            states[position] = self.state;
        }
        hits
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512vbmi")]
    #[inline]
    fn take_in_vectors(&mut self, inputs: &[u8; WINDOW], count: usize, states: &mut [u8; WINDOW]) -> u64 {
        use std::arch::x86_64::*;
        // SAFETY: the array has 64 bytes.
        let load = |bytes: &[u8; WINDOW]| unsafe { _mm512_loadu_si512(bytes.as_ptr().cast()) };
        let (inputs, live) = (load(inputs), !u64::MAX.unbounded_shl(count.min(WINDOW) as u32));
        let look_up = |steps: &Steps, field: usize| {
            let quarters = steps.0[field].as_chunks().0;
            let low = _mm512_permutex2var_epi8(load(&quarters[0]), inputs, load(&quarters[1]));
            let high = _mm512_permutex2var_epi8(load(&quarters[2]), inputs, load(&quarters[3]));
            _mm512_mask_blend_epi8(_mm512_movepi8_mask(inputs), low, high)
        };
        let escapes = _mm512_mask_cmpeq_epi8_mask(live, inputs, _mm512_set1_epi8(self.escape as i8));
        let escaped = escapes << 1 | u64::from(self.is_escaped);
        let steps = self.steps;
        let mut fields = [look_up(steps, 0), look_up(steps, 1), look_up(steps, 2), look_up(steps, 3)];
        if escaped != 0 {
            for (nth, field) in fields.iter_mut().enumerate() {
                *field = _mm512_mask_blend_epi8(escaped, *field, look_up(self.escaped_steps, nth));
            }
        }
        let [shift, keeps, adds, hits] = fields;

        const LANES_BEFORE: [u8; WINDOW] = {
            let (mut lanes, mut lane) = ([0; WINDOW], 1);
            while lane < WINDOW {
                lanes[lane] = lane as u8 - 1;
                lane += 1;
            }
            lanes
        };
        let first = _mm512_set1_epi8(self.state as i8);
        let before = |after| _mm512_mask_permutexvar_epi8(first, !1, load(&LANES_BEFORE), after);
        // Each byte is shifted by taking eight bits that start below it. What comes in from its neighbour is not kept.
        let starts = _mm512_sub_epi8(_mm512_set1_epi64(0x3830_2820_1810_0800), shift);
        let round =
            |after| _mm512_or_si512(_mm512_and_si512(_mm512_multishift_epi64_epi8(starts, before(after)), keeps), adds);
        let mut after = round(round(adds));
        loop {
            let last = after;
            after = round(last);
            if _mm512_mask_cmpneq_epi8_mask(live, last, after) == 0 {
                break;
            }
        }
        // SAFETY: the array has 64 bytes.
        unsafe { _mm512_storeu_si512(states.as_mut_ptr().cast(), after) };
        (self.state, self.is_escaped) = (states[WINDOW - 1], escapes >> (WINDOW - 1) == 1);
        _mm512_mask_test_epi8_mask(live, before(after), hits) | _mm512_movepi8_mask(shift) & live
    }
}

//! The one source of randomness.

use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::Xoshiro256PlusPlus};
use std::time::Duration;

pub struct Dice(Mutex<Xoshiro256PlusPlus>);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed)))
    }

    pub fn word(&self) -> u64 {
        self.0.lock().next_u64()
    }

    pub fn below(&self, end: u64) -> u64 {
        self.word() % end
    }

    pub fn chance(&self, chance: f64) -> bool {
        chance > 0.0 && (self.word() as f64) < chance * u64::MAX as f64
    }

    pub fn pick<'a, T>(&self, items: &'a [T]) -> &'a T {
        &items[self.below(items.len() as u64) as usize]
    }

    pub fn one_of<T: Copy, const N: usize>(&self, items: [T; N]) -> T {
        *self.pick(&items)
    }

    pub fn any<T>(&self, items: impl IntoIterator<Item = T>) -> Option<T> {
        let mut items: Vec<_> = items.into_iter().collect();
        (!items.is_empty()).then(|| items.swap_remove(self.below(items.len() as u64) as usize))
    }

    /// From `least` to `most`, with each doubling about as likely as any other.
    pub fn spread(&self, least: u64, most: u64) -> u64 {
        let floor = least << self.below(u64::from((most / least).ilog2()) + 1);
        floor + self.below((most - floor).min(floor) + 1)
    }

    pub fn duration(&self, least_ms: u64, most_ms: u64) -> Duration {
        Duration::from_millis(self.spread(least_ms, most_ms))
    }
}

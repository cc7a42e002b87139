//! Takes the parts of a written time off the front of a text. Whatever does not fit is left where it is.

use crate::{
    Millis,
    time::{HOUR, MINUTE},
};

/// A fraction's digits beyond this many are finer than a nanosecond of an hour.
const FRACTION_DIGITS: usize = 13;

/// The text that is still to be read.
#[derive(Clone, Copy)]
pub struct Cursor<'a>(pub &'a str);

impl<'a> Cursor<'a> {
    /// Takes `word`, in either case, and says whether it was there.
    pub fn word(&mut self, word: &str) -> bool {
        match self.0.split_at_checked(word.len()) {
            Some((start, rest)) if start.eq_ignore_ascii_case(word) => {
                self.0 = rest;
                true
            }
            _ => false,
        }
    }

    /// Takes as many digits as there are, from one up to `most`.
    pub fn digits(&mut self, most: usize) -> Option<&'a str> {
        let count = self.0.bytes().take(most).take_while(u8::is_ascii_digit).count();
        let (digits, rest) = self.0.split_at(count);
        self.0 = rest;
        (count > 0).then_some(digits)
    }

    pub fn number(&mut self, most_digits: usize) -> Option<u32> {
        self.digits(most_digits)?.parse().ok()
    }

    /// Takes `separator` and the number after it, or neither.
    pub fn number_after(&mut self, separator: &str, most_digits: usize) -> Option<u32> {
        let mut ahead = *self;
        let number = ahead.word(separator).then(|| ahead.number(most_digits))??;
        *self = ahead;
        Some(number)
    }

    /// Takes the digits after a decimal point, as that share of `unit`. Also says whether part of a millisecond was dropped.
    pub fn fraction(&mut self, most_digits: usize, unit: Millis) -> Option<(Millis, bool)> {
        let digits = self.digits(most_digits)?;
        let (counted, finer) = digits.split_at(digits.len().min(FRACTION_DIGITS));
        let share = counted.parse::<i128>().ok()? * i128::from(unit);
        let whole = 10_i128.pow(counted.len() as u32);
        Some(((share / whole) as Millis, share % whole != 0 || finer.bytes().any(|digit| digit != b'0')))
    }

    /// The nanoseconds that [`Self::fraction`] drops of a second. `None` if the fraction has at most three digits.
    pub fn nanos_of_fraction(mut self, most_digits: usize) -> Option<i64> {
        let digits = self.digits(most_digits).filter(|digits| digits.len() > 3)?;
        let padded = digits.bytes().chain(std::iter::repeat(b'0'));
        Some(padded.skip(3).take(6).fold(0, |nanos, digit| 10 * nanos + i64::from(digit - b'0')))
    }

    /// Takes how far a clock is ahead of UTC: `Z`, `UTC`, `+05`, `+0530` or `+05:30`.
    pub fn offset(&mut self) -> Option<Millis> {
        if self.word("Z") || self.word("UTC") {
            return Some(0);
        }
        let mut ahead = *self;
        let sign = if ahead.word("+") { 1 } else { ahead.word("-").then_some(-1)? };
        let hours = ahead.two_digits().filter(|hours| *hours < 24)?;
        let mut further = ahead;
        further.word(":");
        let (minutes, end) = further.two_digits().map_or((0, ahead), |minutes| (minutes, further));
        if minutes >= 60 {
            return None;
        }
        *self = end;
        Some(sign * (hours * HOUR + minutes * MINUTE))
    }

    fn two_digits(&mut self) -> Option<i64> {
        self.digits(2).filter(|digits| digits.len() == 2)?.parse().ok()
    }
}

//! The longest time in which none of some records is stamped.
//!
//! A record that Kafka has written since is usually stamped later than all that were read. One producer with a clock that is far
//! ahead would hide that, but the new record then lies in the lull before that producer's stamps.

use baton_types::Millis;
use serde::{Deserialize, Serialize};

/// Some records' `earliest` timestamp, and two between which they have none. Their latest is kept beside this.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lull {
    earliest: Millis,
    after: Millis,
    before: Millis,
}

impl Lull {
    pub fn of_one(timestamp: Millis) -> Self {
        Self { earliest: timestamp, after: timestamp, before: timestamp }
    }

    pub fn contains(&self, timestamp: Millis) -> bool {
        self.after < timestamp && timestamp < self.before
    }

    /// The lull of two sets of records together. Each comes with its latest timestamp.
    pub(crate) fn of_both(one: (Self, Millis), other: (Self, Millis)) -> Self {
        let (earliest, latest) = (one.0.earliest.min(other.0.earliest), one.1.max(other.1));
        let empty =
            |(lull, last): (Self, Millis)| [(earliest, lull.earliest), (lull.after, lull.before), (last, latest)];
        let common = empty(one).into_iter().flat_map(|a| empty(other).map(|b| (a.0.max(b.0), a.1.min(b.1))));
        let longest = common.max_by_key(|(after, before)| before.saturating_sub(*after));
        let (after, before) = longest.expect("there are nine");
        Self { earliest, after, before }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lull_has_no_stamp_however_the_records_are_grouped_and_ends_at_those_that_are_far_ahead() {
        let join = |a: (Lull, Millis), b: (Lull, Millis)| (Lull::of_both(a, b), a.1.max(b.1));
        let of = |stamps: &[Millis]| stamps.iter().map(|&it| (Lull::of_one(it), it)).reduce(join).unwrap();
        let choices = [0, 3, 10, 11, 1_000, 1_005];
        for number in 0..6usize.pow(5) {
            let stamps = [0, 1, 2, 3, 4].map(|place| choices[number / 6usize.pow(place) % 6]);
            for split in 1..5 {
                let (lull, _) = join(of(&stamps[..split]), of(&stamps[split..]));
                assert!(!stamps.iter().any(|it| lull.contains(*it)), "{stamps:?}");
                let is_mixed = stamps.iter().any(|it| *it < 500) && stamps.iter().any(|it| *it > 500);
                assert_eq!(lull.contains(12) && lull.contains(999), is_mixed, "{stamps:?}");
            }
        }
    }
}

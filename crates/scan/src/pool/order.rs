//! Decides which work gets the next time slice, by weighted fair queueing.
//!
//! The classes that have work share the threads by weight, so none starves and none waits for another's backlog. Within
//! a class, the work that is due earliest runs first, which keeps few partials in memory at once.

use super::class::Class;
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

pub(super) struct FairQueue<T> {
    /// Each class's work, ordered by when it is due and then by when it was pushed.
    waiting: [BTreeMap<(Instant, u64), T>; Class::COUNT],
    /// The time that each class has had, divided by its weight.
    served: [Duration; Class::COUNT],
    /// The `served` time of the class that ran last. A class that was idle resumes from here, so that it saves up no
    /// credit.
    level: Duration,
    turns: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { waiting: Default::default(), served: Default::default(), level: Duration::ZERO, turns: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn push(&mut self, class: Class, due: Instant, work: T) {
        self.served[class.0] = self.served[class.0].max(self.level);
        self.turns += 1;
        self.waiting[class.0].insert((due, self.turns), work);
    }

    pub fn pop(&mut self) -> Option<(Class, T)> {
        let next = (0..Class::COUNT).filter(|it| !self.waiting[*it].is_empty()).min_by_key(|it| self.served[*it])?;
        self.level = self.served[next];
        self.waiting[next].pop_first().map(|(_, work)| (Class(next), work))
    }

    pub fn charge(&mut self, class: Class, slice: Duration) {
        self.served[class.0] += slice / class.policy().weight;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_types::scan::Priority;

    #[test]
    fn classes_share_by_weight_whatever_their_backlogs_and_save_nothing_up() {
        let (ms, start, mut order) = (Duration::from_millis, Instant::now(), FairQueue::default());
        let [small, medium, large] = [20, 100, 1_000].map(|cost| Class::of(Priority::New, ms(cost)));
        let slices = |order: &mut FairQueue<u64>| {
            let mut slices = [0; Class::COUNT];
            for _ in 0..400 {
                let (class, due) = order.pop().unwrap();
                assert_eq!(due, 0, "the earliest due of its class goes on");
                slices[class.0] += 1;
                order.charge(class, ms(1));
                order.push(class, start, due);
            }
            [small, medium, large].map(|class| slices[class.0])
        };
        (0..500).for_each(|due| order.push(medium, start + ms(due), due));
        assert_eq!(slices(&mut order), [0, 400, 0]);
        order.push(small, start + ms(9_000), 0);
        order.push(large, start + ms(9_000), 0);
        let shares = slices(&mut order);
        assert!(shares.into_iter().zip([200u32, 100, 100]).all(|(got, due)| due.abs_diff(got) <= 1), "{shares:?}");
    }
}

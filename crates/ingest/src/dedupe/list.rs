//! Ids in the order in which their rows were stored, with their times, and the file that holds them.
//!
//! ```text
//! file    length of the times: u32, the times as `baton_types::format` encodes them, 16 bytes for each id
//! ```

use baton_types::{Millis, dedupe::EventId, format};
use bytes::{Buf, Bytes};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_128;

/// The times of consecutive ids, as runs: a time, and how many ids have it.
#[derive(Default)]
pub struct Times(Vec<(Millis, u32)>);

impl Times {
    #[inline]
    pub fn push(&mut self, time: Millis) {
        match self.0.last_mut() {
            Some((last, ids)) if *last == time => *ids += 1,
            _ => self.0.push((time, 1)),
        }
    }

    /// Each id's time.
    pub fn iter(&self) -> impl Iterator<Item = Millis> {
        self.0.iter().flat_map(|(time, ids)| std::iter::repeat_n(*time, *ids as usize))
    }

    /// Encodes each time as its distance from the last, so that a run takes about two bytes.
    pub fn pack(&self) -> Vec<u8> {
        let mut last = 0;
        format::encode(&Vec::from_iter(
            self.0.iter().map(|(time, ids)| (time - std::mem::replace(&mut last, *time), *ids)),
        ))
    }

    pub fn unpack(bytes: &[u8]) -> Option<Self> {
        let (mut runs, mut last): (Vec<(Millis, u32)>, Millis) = (format::decode(bytes).ok()?, 0);
        for (time, _) in &mut runs {
            last = last.checked_add(*time)?;
            *time = last;
        }
        Some(Self(runs))
    }
}

#[derive(Default)]
pub struct IdList {
    times: Times,
    ids: Vec<EventId>,
}

impl IdList {
    #[inline]
    pub fn push(&mut self, id: EventId, time: Millis) {
        self.times.push(time);
        self.ids.push(id);
    }

    pub fn count(&self) -> u64 {
        self.ids.len() as u64
    }

    pub fn iter(&self) -> impl Iterator<Item = (EventId, Millis)> {
        self.ids.iter().copied().zip(self.times.iter())
    }

    /// The lowest and the highest of its times, unless it is empty.
    pub fn span(&self) -> Option<(Millis, Millis)> {
        let times = || self.times.0.iter().map(|(time, _)| *time);
        times().min().zip(times().max())
    }

    /// Swaps the ids with these `numbers` for ones that no row has. The list's own numbers `end` there.
    pub fn blank(&mut self, numbers: &Range<u64>, end: u64) {
        let numbered = self.ids.iter_mut().rev().zip((0..end).rev());
        for (id, number) in numbered.filter(|(_, number)| numbers.contains(number)) {
            *id = EventId::from_bytes(xxh3_128(&number.to_le_bytes()).to_le_bytes());
        }
    }

    pub fn encode(&self) -> Bytes {
        let times = self.times.pack();
        let mut bytes = Vec::with_capacity(size_of::<u32>() + times.len() + self.ids.len() * EventId::BYTES);
        bytes.extend((times.len() as u32).to_le_bytes());
        bytes.extend(times);
        bytes.extend(self.ids.iter().flat_map(|id| id.to_bytes()));
        bytes.into()
    }

    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let length = bytes.try_get_u32_le().ok()? as usize;
        let times = Times::unpack(bytes.split_off(..length)?)?;
        let ids: Vec<_> = bytes.as_chunks().0.iter().map(|id| EventId::from_bytes(*id)).collect();
        (times.0.iter().map(|(_, ids)| *ids as usize).sum::<usize>() == ids.len()).then_some(Self { times, ids })
    }
}

impl Extend<(EventId, Millis)> for IdList {
    fn extend<I: IntoIterator<Item = (EventId, Millis)>>(&mut self, ids: I) {
        ids.into_iter().for_each(|(id, time)| self.push(id, time));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_ids_that_were_given_up_are_blanked_and_times_may_go_back() {
        let ids = [(1, 5), (2, 9), (3, 2), (4, 7)].map(|(low, time)| (EventId { high: 9, low }, time));
        let mut list = IdList::default();
        list.extend(ids);
        list = IdList::decode(&list.encode()).unwrap();
        list.blank(&(97..99), 100);
        assert!(list.iter().zip(ids).map(|(now, before)| now == before).eq([true, false, false, true]));
        assert_eq!(list.span(), Some((2, 9)));
    }

    #[test]
    fn the_bytes_of_a_file_never_change() {
        let ids = [(1, 1_000), (2, 1_000), (3, 1_001)].map(|(low, time)| (EventId { high: 9, low }, time));
        let mut list = IdList::default();
        list.extend(ids);
        let id = |low| [low, 0, 0, 0, 0, 0, 0, 0, 9, 0, 0, 0, 0, 0, 0, 0];
        let bytes = [&[7, 0, 0, 0, 6, 2, 208, 15, 2, 2, 1][..], &id(1), &id(2), &id(3)].concat();
        assert_eq!(list.encode(), bytes);
        assert!(IdList::decode(&bytes).unwrap().iter().eq(ids));
        assert!((0..bytes.len()).all(|length| IdList::decode(&bytes[..length]).is_none()));
    }
}

//! Reads the columns of a large row group from a bucket in few requests, without holding all of it.

use bytes::Bytes;
use std::{collections::VecDeque, io, ops::Range, sync::Mutex};

/// About what all blocks take together.
pub const TOTAL_BYTES: u64 = 32 << 20;
const LEAST_BLOCK_BYTES: u64 = 64 << 10;

pub struct ReadAhead {
    /// No block reaches beyond this.
    end: u64,
    most_blocks: usize,
    /// Each with its start. The one that was used last is at the front.
    blocks: Mutex<VecDeque<(u64, Bytes)>>,
}

impl ReadAhead {
    pub fn new(end: u64, columns: usize) -> Self {
        Self { end, most_blocks: columns.max(1), blocks: Mutex::default() }
    }

    /// `fetch` must give all of the range that it is asked for.
    pub fn read(&self, range: Range<u64>, fetch: impl FnOnce(Range<u64>) -> io::Result<Bytes>) -> io::Result<Bytes> {
        let mut blocks = self.blocks.lock().expect("a panic ends the whole read");
        let end_of = |(start, bytes): &(u64, Bytes)| start + bytes.len() as u64;
        // A column reads forwards, so its next block takes the place of the one that it has used up.
        let own = blocks.iter().position(|block| (block.0..=end_of(block)).contains(&range.start));
        let (start, block) = match own.and_then(|position| blocks.remove(position)).filter(|it| range.end <= end_of(it))
        {
            Some(block) => block,
            None => {
                let ahead = range.start + LEAST_BLOCK_BYTES.max(TOTAL_BYTES / self.most_blocks as u64);
                (range.start, fetch(range.start..ahead.min(self.end).max(range.end))?)
            }
        };
        let wanted = block.slice((range.start - start) as usize..(range.end - start) as usize);
        blocks.push_front((start, block));
        blocks.truncate(self.most_blocks);
        Ok(wanted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_that_are_read_in_turn_keep_their_blocks() {
        const PAGE: u64 = 1_000_003;
        let file = Bytes::from(Vec::from_iter(0..251).repeat(240_000));
        let part = |range: Range<u64>| file.slice(range.start as usize..range.end as usize);
        let (ahead, mut requests) = (ReadAhead::new(60 * PAGE, 3), 0);
        for start in (0..20).flat_map(|page| [page, 20 + page, 40 + page]).map(|page| page * PAGE) {
            let fetch = |range| {
                requests += 1;
                Ok(part(range))
            };
            assert!(ahead.read(start..start + PAGE, fetch).unwrap() == part(start..start + PAGE));
        }
        assert_eq!(requests, 6);
    }
}

//! Writes rows as one segment for each live shard, in one pass over each column.

use super::{SegmentBuilder, sort::Sorter};
use crate::{Error, MAX_SECTION_ROWS, Result, Rows, Segment, format::Holds, rows::Keys};
use baton_types::{Layout, live::Sharding};

impl Rows {
    /// Writes the rows of each shard, if it has any, as one segment, sorted by the table's `sort_by` and then by time. There
    /// are no time buckets, so that a tenant's late rows lie beside its others.
    pub fn write_shards(&self, sharding: &Sharding) -> Result<Vec<Option<Segment>>> {
        if self.len() > MAX_SECTION_ROWS {
            return Err(Error::TooLarge);
        } else if self.is_empty() {
            return Ok(vec![None; sharding.shards.into()]);
        }
        let (shards, mut sizes) = (self.shards(sharding)?, vec![0; sharding.shards.into()]);
        shards.iter().for_each(|shard| sizes[*shard as usize] += 1);
        let cut = |start: &mut usize, size: &usize| Some(std::mem::replace(start, *start + size)..*start);
        let cuts: Vec<_> = sizes.iter().filter(|size| **size > 0).scan(0, cut).collect();
        let mut sorter = Sorter::new(self.len());
        sorter.by_codes(&shards);
        for name in &self.sort_by {
            sorter.by(&self.load(self.position(name)?)?.keys);
        }
        sorter.by_numbers(&self.load_times()?, None);
        let likely_bytes = self.likely_output_bytes() / cuts.len();
        let mut files: Vec<_> = cuts.iter().map(|_| SegmentBuilder::with_capacity(likely_bytes)).collect();
        self.encode(&sorter.finish(), &cuts, None, None, &mut files)?;
        let layout = Layout { sort_by: self.sort_by.clone(), indexes: self.indexes.clone() };
        let mut segments = files.into_iter().map(|file| file.finish(Holds::Rows(layout.clone())));
        sizes.iter().map(|size| if *size > 0 { segments.next().transpose() } else { Ok(None) }).collect()
    }

    /// The number of each row's shard.
    fn shards(&self, sharding: &Sharding) -> Result<Vec<u32>> {
        let Some(key) = &sharding.key else { return Ok(vec![0; self.len()]) };
        let (column, shard_of) =
            (self.load(self.position(&key.name)?)?, |it: &[u8]| sharding.shard_of_bytes(it).0.into());
        Ok(match &column.keys {
            Keys::Codes(codes) => {
                let of_words = (1..=column.distinct() as u32).map(|code| shard_of(column.word(code)));
                let by_code: Vec<u32> = [0].into_iter().chain(of_words).collect();
                codes.iter().map(|code| by_code[*code as usize]).collect()
            }
            Keys::Numbers { keys, valid } => {
                let is_valid = |row: usize| valid.as_ref().is_none_or(|valid| valid[row]);
                let shard = |(row, key): (usize, &i64)| if is_valid(row) { shard_of(&key.to_le_bytes()) } else { 0 };
                keys.iter().enumerate().map(shard).collect()
            }
        })
    }
}

//! Writes rows apart by their tenants' shards, in one pass over each column.

use super::{SegmentBuilder, Split, sort::Sorter};
use crate::{Error, MAX_SECTION_ROWS, Result, Rows, Segment, format::Holds, rows::Keys};
use baton_types::{Division, Interval, Layout, Millis, live::Sharding};
use std::ops::Range;

impl Rows {
    /// Writes the rows of each shard, if it has any, as one segment, sorted by the table's `sort_by` and then by time. There
    /// are no time buckets, so that a tenant's late rows lie beside its others.
    pub fn write_shards(&self, sharding: &Sharding) -> Result<Vec<Option<Segment>>> {
        if self.len() > MAX_SECTION_ROWS {
            return Err(Error::TooLarge);
        } else if self.is_empty() {
            return Ok(vec![None; sharding.shards.into()]);
        }
        let (shards, mut sizes) = (self.shards(sharding.division().as_ref())?, vec![0; sharding.shards.into()]);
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

    /// From the first row's time to just after the last's.
    pub fn time_hull(&self) -> Result<Interval> {
        let times = if self.is_empty() { Vec::new() } else { self.load_times()? };
        Ok(Interval::new(times.iter().min().map_or(0, |first| *first), times.iter().max().map_or(0, |last| last + 1)))
    }

    /// The number of each row's shard. Rows without a tenant are in the first.
    fn shards(&self, division: Option<&Division>) -> Result<Vec<u32>> {
        let Some(division) = division else { return Ok(vec![0; self.len()]) };
        if !division.is_sound() {
            return Err(Error::Input("rows cannot be divided in that way".into()));
        }
        let column = self.load(self.position(&division.key.column.name)?)?;
        let shard_of = |value: &[u8]| division.index_of(division.key.bucket_of_bytes(value)).into();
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

    /// As [`Split::plan`], for one shard after the other.
    pub(super) fn plan_by_shard(
        &self,
        split: &Split,
        times: &[Millis],
        tenants: Option<&Keys>,
    ) -> Result<(Vec<u32>, Vec<Range<usize>>)> {
        let Some(division) = &split.division else { return Ok(split.plan(times, tenants)) };
        let shards = self.shards(Some(division))?;
        let mut by_shard = vec![Vec::new(); division.shards().into()];
        shards.iter().zip(0..).for_each(|(shard, row)| by_shard[*shard as usize].push(row));
        let (mut buckets, mut cuts, mut first_bucket) = (shards, Vec::<Range<usize>>::new(), 0);
        for rows in by_shard.into_iter().filter(|rows| !rows.is_empty()) {
            let tenants = tenants.filter(|_| rows.len() > split.most_rows).map(|keys| match keys {
                Keys::Codes(codes) => Keys::Codes(pick(codes, &rows)),
                Keys::Numbers { keys, valid } => {
                    Keys::Numbers { keys: pick(keys, &rows), valid: valid.as_ref().map(|it| pick(it, &rows)) }
                }
            });
            let (own_buckets, own_cuts) = split.plan(&pick(times, &rows), tenants.as_ref());
            rows.iter().zip(&own_buckets).for_each(|(row, bucket)| buckets[*row as usize] = first_bucket + bucket);
            first_bucket += own_buckets.iter().max().map_or(0, |last| last + 1);
            let start = cuts.last().map_or(0, |last| last.end);
            cuts.extend(own_cuts.into_iter().map(|cut| start + cut.start..start + cut.end));
        }
        Ok((buckets, cuts))
    }
}

fn pick<T: Copy>(values: &[T], rows: &[u32]) -> Vec<T> {
    rows.iter().map(|row| values[*row as usize]).collect()
}

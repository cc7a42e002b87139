//! A table's *digest*: the rows of its latest ticks that its samples keep, held like one more live shard. An estimate then reads
//! its newest rows on one node, and about a fiftieth of them. See journal/sealing-by-shard.md.

use crate::{Live, LiveHolder, LiveRows, Table};
use baton_types::{
    live::{LivePiece, Shard, Slice, TickNumber},
    sample::{FIRST_LEVEL, LEVEL_STEP, Sampling},
    scan::Filter,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The densest level that a digest has. The one before it has an eighth of the stream, which two servers could not take.
const LEVEL: u8 = FIRST_LEVEL + LEVEL_STEP;

/// What a table knows of its digest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LiveDigest {
    /// Ingesters make no digest while there are none.
    pub holders: Vec<LiveHolder>,
    /// Invariant: the digest of each tick from this one on has exactly the tick's rows that pass the filter.
    kept: Option<(TickNumber, Arc<Filter>)>,
}

/// The rows of a tick that pass `filter`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DigestSlice {
    pub filter: Arc<Filter>,
    pub slice: Slice,
}

impl LiveDigest {
    /// Notes what the digest of a new tick has, and returns its slice. Ingesters hear of new samples one after the other, so the
    /// ticks say which rows they have kept.
    pub(crate) fn note_tick(&mut self, number: TickNumber, digest: Option<DigestSlice>) -> Slice {
        let Some(DigestSlice { filter, slice }) = digest else {
            self.kept = None;
            return Slice::default();
        };
        self.kept = self.kept.take().filter(|(_, kept)| *kept == filter).or(Some((number, filter)));
        slice
    }
}

impl Live {
    /// Each shard with its holders, and then the digest.
    pub fn held(&self) -> impl Iterator<Item = (Shard, &[LiveHolder])> {
        self.sharding.all().chain([Shard::DIGEST]).map(|shard| (shard, self.holders_of(shard)))
    }

    pub fn holders_of(&self, shard: Shard) -> &[LiveHolder] {
        let holders =
            if shard == Shard::DIGEST { Some(&self.digest.holders) } else { self.holders.get(usize::from(shard.0)) };
        holders.map_or(&[], Vec::as_slice)
    }
}

impl Table {
    /// The rows that new ticks should have in their digest.
    pub fn digest_filter(&self) -> Filter {
        let methods = self.physical.ladder.methods(&self.spec);
        Filter::Any(methods.into_iter().map(|method| Sampling { method, level: LEVEL }.filter()).collect())
    }

    /// One piece with all of `rows` that pass the filter, if the digest has them. A user with a row filter gets none, so that
    /// nothing which the user wrote chooses a node.
    pub fn digest_piece(&self, rows: &LiveRows, filter: &Filter) -> Option<LivePiece> {
        let (since, kept) = self.live()?.digest.kept.as_ref().filter(|_| Sampling::restricts(filter))?;
        let has_all = *since <= rows.ticks.start && filter.implies(kept);
        rows.piece(Shard::DIGEST).filter(|_| has_all && filter.as_restricted().is_none())
    }
}

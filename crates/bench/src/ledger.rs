//! The ground truth: everything that the table has been given, in a few hundred bytes.

use crate::{
    generate::{History, Mix, Stream},
    portal,
};
use anyhow::Context;
use baton_types::{Interval, Level, Millis, TableSpec};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, path::Path};

/// How far into each partition an answer has read. A partition that is absent has not been read.
pub type Offsets = BTreeMap<usize, u64>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ledger {
    pub table: TableSpec,
    pub partitions: usize,
    pub history: History,
    /// Oldest first. Each holds a partition's offsets from its own first up to the next one's first.
    pub streams: Vec<Stream>,
    /// Whether there is a table of labels, which a third of the panels then join.
    pub has_labels: bool,
    /// What signs the advertisers' tokens, if they are under a row filter.
    pub portal_key: Option<portal::Key>,
    /// That of the tokens. Each table has its own, since no two users may trust the same.
    #[serde(default = "audience_before_0_5")]
    pub audience: String,
}

fn audience_before_0_5() -> String {
    "baton".to_owned()
}

impl Ledger {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read(path)
            .with_context(|| format!("cannot read the ledger {}; run `baton bench load` first", path.display()))?;
        serde_json::from_slice(&text).with_context(|| format!("{} is not a ledger", path.display()))
    }

    pub fn write(&self, path: &Path) -> anyhow::Result<()> {
        std::fs::write(path, serde_json::to_vec(self)?).with_context(|| format!("cannot write {}", path.display()))
    }

    /// The first whole minute after the time that has only a sample, and so no exact answers.
    pub fn complete_from(&self) -> Millis {
        if self.history.is_sampled() {
            Level::Minute.grain().bucket(self.history.to - 1).to
        } else {
            Interval::ALL.from
        }
    }

    /// The time before which the table's raw rows may have been rolled up by `now`.
    pub fn raw_from(&self, now: Millis) -> Millis {
        self.table.keep.raw.map_or(Interval::ALL.from, |raw| Level::Day.grain().floor(now - raw.0))
    }

    pub fn is_production(&self) -> bool {
        self.history.market.mix == Mix::Production
    }

    /// How many events of one of the streams lie below `offsets`, in each partition.
    pub fn counts_below(&self, stream: usize, offsets: &Offsets) -> Vec<u64> {
        let count = |partition: usize| {
            let later = self.streams[stream + 1..].iter().map(|later| later.first_offsets[partition]);
            let end = later.fold(offsets.get(&partition).copied().unwrap_or(0), u64::min);
            end.saturating_sub(self.streams[stream].first_offsets[partition])
        };
        (0..self.partitions).map(count).collect()
    }

    /// When the oldest event beyond `offsets` is or was due, if the last stream has one.
    pub fn oldest_beyond(&self, offsets: &Offsets) -> Option<Millis> {
        let stream = self.streams.last()?;
        let next = |(partition, first): (usize, &u64)| {
            let read = offsets.get(&partition).map_or(0, |offset| offset.saturating_sub(*first));
            stream.due(stream.number(partition, read))
        };
        stream.first_offsets.iter().enumerate().map(next).min().filter(|due| *due < stream.end)
    }
}

//! What sets Kafka apart from the built-in log: holes among its offsets, a start above zero, partitions that appear,
//! retention that does not wait for its readers, compaction, and a tail that is lost and written again.

use super::{Process, ms};
use async_trait::async_trait;
use baton_catalog::{Bookmark, Bookmarks, GroupOffset, LogIdentity};
use baton_log::{
    AppendOptions, Fetched, Log, LogError, Place, Reader, Stream,
    divergence::{self, ReadPosition, Record, Replay},
};
use baton_types::{Epoch, Millis, Offset, Offsets, Partition, Start, TableId, shaping::Envelope};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{collections::BTreeMap, ops::ControlFlow, sync::Arc};
use tokio::time::sleep;

const IDENTITY: LogIdentity = LogIdentity(7);

/// The start of what is stored for a record without a value. Its key follows.
const WITHOUT_VALUE: &[u8] = b"key:";

/// One topic.
pub struct Kafka {
    /// By partition.
    lanes: Mutex<Vec<Lane>>,
    /// Whether its `cleanup.policy` allows compaction.
    pub is_compacted: bool,
    /// A reader's offset in this partition is not accepted within its patience. All others are refused at once.
    pub slow_commits: Mutex<Option<Partition>>,
}

struct Lane {
    kept: Offsets,
    /// With the leader epoch and the timestamp of each.
    records: BTreeMap<Offset, (u32, Millis, Bytes)>,
    leader_epoch: u32,
    /// The highest end that it has had when it lost its tail.
    lost_end: Offset,
    /// Of the last record. Each is one later.
    timestamp: Millis,
    is_compacted: bool,
    /// For each reader of a compacted topic, a bookmark for each record that it was given.
    handed_out: Vec<Vec<Bookmark>>,
}

impl Lane {
    fn records_in(&self, offsets: Offsets) -> impl Iterator<Item = Record<'_>> {
        self.records.range(offsets).map(|(&offset, (epoch, timestamp, payload))| Record {
            offset,
            leader_epoch: Some(*epoch),
            timestamp: *timestamp,
            payload,
        })
    }
}

impl Replay for Lane {
    fn replay(&mut self, offsets: Offsets, visit: &mut dyn FnMut(Record) -> ControlFlow<()>) -> Result<(), LogError> {
        _ = self.records_in(offsets).try_for_each(visit);
        Ok(())
    }

    fn never_had(&mut self, _: Offset) -> Result<bool, LogError> {
        Ok(!self.is_compacted)
    }
}

impl Kafka {
    pub const NAME: &str = "kafka";

    pub fn new(is_compacted: bool) -> Self {
        Self { lanes: Mutex::default(), is_compacted, slow_commits: Mutex::default() }
    }

    pub fn add_partition(&self, start: Offset) {
        self.lanes.lock().push(Lane {
            kept: start..start,
            records: BTreeMap::new(),
            leader_epoch: 0,
            lost_end: start,
            timestamp: 0,
            is_compacted: self.is_compacted,
            handed_out: Vec::new(),
        });
    }

    /// By partition.
    pub fn kept(&self) -> Vec<Offsets> {
        self.lanes.lock().iter().map(|lane| lane.kept.clone()).collect()
    }

    /// Leaves `hole` offsets unused after the record, as transaction markers and aborted records do.
    /// Returns its offset and its fingerprint.
    pub fn append(&self, partition: Partition, record: Bytes, hole: u64) -> (Offset, u64) {
        let lane = &mut self.lanes.lock()[partition.0 as usize];
        let offset = lane.kept.end;
        lane.timestamp += 1;
        lane.records.insert(offset, (lane.leader_epoch, lane.timestamp, record));
        lane.kept.end.0 += 1 + hole;
        let record = lane.records_in(offset..lane.kept.end).next().expect("it has just been added");
        (offset, record.bookmark().fingerprint)
    }

    /// What to append for a record that has this key and no value.
    pub fn without_value(key: &str) -> Bytes {
        [WITHOUT_VALUE, key.as_bytes()].concat().into()
    }

    /// The next record gets this timestamp, as from a producer that sets its own.
    pub fn stamp_next(&self, partition: Partition, timestamp: Millis) {
        self.lanes.lock()[partition.0 as usize].timestamp = timestamp - 1;
    }

    /// Loses up to `offsets` of the newest, which later records get again. Returns the first of them.
    pub fn lose_tail(&self, partition: Partition, offsets: u64, starts_new_epoch: bool) -> Offset {
        let lane = &mut self.lanes.lock()[partition.0 as usize];
        lane.lost_end = lane.lost_end.max(lane.kept.end);
        lane.kept.end = Offset(lane.kept.end.0.saturating_sub(offsets)).max(lane.kept.start);
        lane.records.split_off(&lane.kept.end);
        lane.leader_epoch += u32::from(starts_new_epoch);
        lane.kept.end
    }

    /// Whether an offset has been used before, by a tail that was lost.
    pub fn is_reused(&self, partition: Partition, offset: Offset) -> bool {
        self.lanes.lock().get(partition.0 as usize).is_some_and(|lane| offset < lane.lost_end)
    }

    pub fn compact_away(&self, partition: Partition, offset: Offset) {
        self.lanes.lock()[partition.0 as usize].records.remove(&offset);
    }

    /// The offsets and fingerprints of the records at `offsets` that one reader was given, and whose digest has this hash.
    pub fn handed_out(&self, partition: Partition, offsets: Offsets, hash: u64) -> Option<Vec<(Offset, u64)>> {
        self.lanes.lock()[partition.0 as usize].handed_out.iter().find_map(|all| {
            let read = all.iter().filter(|it| offsets.contains(&it.offset));
            let has_hash = read.clone().fold(0, |sum, it| it.digest.hash.wrapping_add(sum)) == hash;
            has_hash.then(|| read.map(|it| (it.offset, it.fingerprint)).collect())
        })
    }

    pub fn forget(&self, partition: Partition) {
        let lane = &mut self.lanes.lock()[partition.0 as usize];
        lane.kept.start = lane.kept.end;
    }
}

#[derive(Clone)]
pub struct KafkaClient {
    pub kafka: Arc<Kafka>,
    pub process: Arc<Process>,
}

impl KafkaClient {
    async fn reach(&self) -> Result<(), LogError> {
        let world = &self.process.world;
        world.travel(true).await;
        if world.is_cut(self.process.name, Kafka::NAME) || world.happens("lost messages", |weather| weather.lost) {
            sleep(ms(100)).await;
            return Err(LogError::Unavailable("no broker answers".into()));
        }
        Ok(())
    }
}

#[async_trait]
impl Log for KafkaClient {
    async fn describe(&self, _: &Stream) -> Result<(LogIdentity, u32), LogError> {
        self.reach().await.map(|()| (IDENTITY, self.kafka.lanes.lock().len() as u32))
    }

    async fn offsets_at(&self, _: &Stream, start: Start) -> Result<Vec<Offset>, LogError> {
        assert_eq!(start, Start::Earliest, "the simulation's tables read their topic from its start");
        self.reach().await.map(|()| self.kafka.kept().iter().map(|kept| kept.start).collect())
    }

    async fn written_ends(&self, _: &Stream) -> Result<(LogIdentity, Vec<Offset>), LogError> {
        self.reach().await?;
        let ends = self.kafka.kept().iter().map(|kept| kept.end).collect();
        // The reply can be late too.
        self.reach().await.map(|()| (IDENTITY, ends))
    }

    fn reader(&self, stream: &Stream, partition: Partition, from: Place) -> Box<dyn Reader> {
        let with_envelopes = matches!(stream, Stream::Kafka(topic) if topic.with_envelopes);
        let Place { next, start, bookmarks, .. } = from;
        let readers = &mut self.kafka.lanes.lock()[partition.0 as usize].handed_out;
        let number = readers.len();
        readers.push(Vec::new());
        Box::new(KafkaReader { client: self.clone(), partition, number, from: next, start, bookmarks, with_envelopes })
    }

    async fn commit_offset(
        &self,
        _: &Stream,
        partition: Partition,
        _: TableId,
        _: Epoch,
        _: Offset,
        patience: std::time::Duration,
    ) -> Option<GroupOffset> {
        if *self.kafka.slow_commits.lock() == Some(partition) {
            sleep(patience).await;
        }
        None
    }

    async fn append(&self, _: TableId, _: Partition, _: AppendOptions, _: &[Bytes]) -> Result<Offsets, LogError> {
        Err(LogError::Invalid("this table reads from Kafka".into()))
    }

    async fn release(&self, _: &Stream, _: Partition, _: Offset, _: Option<LogIdentity>) -> Result<(), LogError> {
        Ok(())
    }
}

struct KafkaReader {
    client: KafkaClient,
    partition: Partition,
    /// Among the partition's readers.
    number: usize,
    from: Offset,
    start: Offset,
    bookmarks: Bookmarks,
    with_envelopes: bool,
}

#[async_trait]
impl Reader for KafkaReader {
    async fn fetch(&mut self) -> Result<Fetched, LogError> {
        let (KafkaClient { kafka, process }, lane) = (&self.client, self.partition.0 as usize);
        if kafka.lanes.lock()[lane].kept.end == self.from {
            sleep(ms(100)).await;
        }
        let narrow = process.world.narrow_reader.lock().filter(|(node, _)| *node == process.name);
        if let Some((_, time)) = narrow {
            sleep(time).await;
        }
        self.client.reach().await?;
        let log_partitions = kafka.lanes.lock().len() as u32;
        let lane = &mut kafka.lanes.lock()[lane];
        let kept = lane.kept.clone();
        let position = ReadPosition { log: IDENTITY, next: self.from, start: self.start, bookmarks: &self.bookmarks };
        let evidence = divergence::verify(&position, &kept, lane)?;
        // It may end inside a hole. It has the records of one leader epoch.
        let most = if narrow.is_some() { 1 } else { process.world.dice.spread(1, 200) };
        let mut offsets = self.from..kept.end.min(Offset(self.from.0 + most));
        let mut read: Vec<Record> = Vec::new();
        for record in lane.records_in(offsets.clone()) {
            if read.last().is_some_and(|last| last.leader_epoch != record.leader_epoch) {
                offsets.end = record.offset;
                break;
            }
            read.push(record);
        }
        let bookmark = read.iter().fold(None, |earlier, record| Some(record.bookmark_after(earlier)));
        if let Some(bookmark) = bookmark {
            self.bookmarks.push(bookmark);
        }
        self.from = offsets.end;
        let records = read.iter().map(|record| (record.offset, Bytes::copy_from_slice(record.payload))).collect();
        let key_of = |record: &Record| record.payload.strip_prefix(WITHOUT_VALUE).map(Vec::from);
        let valueless: Vec<_> = read.iter().filter(|it| key_of(it).is_some()).map(|record| record.offset).collect();
        // A value serves as its own Kafka key, since it has the key's fields.
        let envelopes =
            read.iter().map(|it| Envelope { key: key_of(it).or(Some(it.payload.into())), ..Envelope::default() });
        let fetched = Fetched {
            log_start: Offset(0),
            log: IDENTITY,
            offsets,
            records,
            times: read.iter().map(|record| (record.offset, record.timestamp)).collect(),
            envelopes: envelopes.take_while(|_| self.with_envelopes).collect(),
            valueless,
            bookmark,
            end: kept.end,
            log_partitions,
            evidence,
        };
        let given: Vec<_> = read.iter().take_while(|_| kafka.is_compacted).map(Record::bookmark).collect();
        lane.handed_out[self.number].extend(given);
        Ok(fetched)
    }
}

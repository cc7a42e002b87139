//! The rows, and their producers.

use crate::{check::Logged, cluster::Cluster, world::ms};
use baton_catalog::{Op, TableOp};
use baton_log::{AppendOptions, Log, LogError};
use baton_types::{
    Millis, Offset, Offsets, Partition,
    time::{DAY, HOUR, MINUTE, SECOND},
};
use bytes::Bytes;
use std::sync::Arc;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

pub const KEYS: u64 = 3;
/// Stray events gather near a few distances from the start, so that their summaries pay and their files overlap.
pub const HAUNTS: [Millis; 7] = [-2 * MINUTE, -40 * MINUTE, -3 * HOUR, -2 * DAY, -45 * DAY, -400 * DAY, 3 * DAY];
pub const HAUNT_LENGTH: Millis = 2 * MINUTE;

#[derive(Clone, Copy, Debug)]
pub struct Row {
    pub time: Millis,
    /// The number of its load, or 0 for the stream. Every query groups by it, which tells versions apart.
    pub origin: i64,
    pub key: i64,
    /// Random, so that no two sets of rows have the same sum.
    pub value: i64,
    /// For a column that the table gains later.
    pub extra: Option<i64>,
    /// It is known only once the row has an offset, or a place in a loaded file.
    pub draw: i64,
    pub id: Option<i64>,
}

impl Row {
    pub fn json(&self) -> Bytes {
        let Self { time, origin, key, value, extra, .. } = self;
        let extra = extra.map_or("null".into(), |extra| extra.to_string());
        let id = self.id.map_or_else(String::new, |id| format!(r#","id":{id}"#));
        format!(r#"{{"__time":{time},"origin":{origin},"key":"{key}","value":{value},"extra":{extra}{id}}}"#).into()
    }
}

/// The field of a shaped table's records that is exploded.
pub const ITEMS: &str = "items";

pub fn exploding_into(events: &[Bytes]) -> Bytes {
    [format!(r#"{{"{ITEMS}":["#).as_bytes(), &events.join(&b","[..]), b"]}"].concat().into()
}

impl Cluster {
    pub fn row(&self, time: Millis, origin: i64) -> Row {
        let (dice, random) = (&self.world.dice, || self.world.dice.below(1 << 40) as i64);
        Row {
            time,
            origin,
            key: dice.below(KEYS) as i64,
            value: random(),
            extra: dice.chance(0.8).then(random),
            draw: 0,
            id: self.any_id(),
        }
    }

    /// One attempt to append to the built-in log, as the API makes it. `None` unless it was acknowledged.
    pub async fn append(
        &self,
        log: &dyn Log,
        partition: Partition,
        sequence: u64,
        records: &[Bytes],
    ) -> Option<Offsets> {
        let attempt = async {
            loop {
                let table = self.table();
                let tail = Some(&table.tails[partition.0 as usize]).filter(|it| !it.has_stopped_for_divergence())?;
                let (once, user, saved) =
                    (Some(("producer".into(), sequence)), Some("user".into()), tail.saved_in_log());
                let options = AppendOptions { once, user, saved, in_saved_run: true, ..Default::default() };
                let op = match log.append(table.id, partition, options, records).await {
                    Err(LogError::NewRun(run)) => Op::Table(table.id, TableOp::RecordRun(run)),
                    appended => return appended.ok(),
                };
                self.on_broker(|broker| async move { broker.propose(op).await.ok() }).await??;
            }
        };
        let appended = timeout(ms(2_000), attempt).await;
        self.note_append(self.table().id);
        appended.ok()?
    }

    pub async fn append_until_acknowledged(
        &self,
        log: &dyn Log,
        partition: Partition,
        sequence: u64,
        records: &[Bytes],
    ) -> Offsets {
        loop {
            match self.append(log, partition, sequence, records).await {
                Some(offsets) => return offsets,
                None => sleep(ms(200)).await,
            }
        }
    }

    /// Adds a record that the log has acknowledged to the history, and returns its position there.
    pub fn note_logged(&self, partition: Partition, record: Logged) -> usize {
        let mut history = self.history.lock();
        let log = history.log.entry(partition).or_default();
        tracing::trace!(%partition, %record.offset, record.timestamp, ?record.rows, "logged");
        log.push(Logged {
            at: self.world.elapsed(),
            previous: log.iter().rposition(|logged| !logged.is_lost),
            reuses_offset: self.kafka.is_reused(partition, record.offset),
            ..record
        });
        log.len() - 1
    }

    /// A record, and all its rows unless it is to be rejected. One that is exploded is rejected whole for one bad item.
    fn record(&self, is_stamped_ahead: bool) -> (Bytes, Option<Vec<Row>>) {
        if !self.scenario.shaped {
            let (record, row) = self.event(is_stamped_ahead);
            return (record, row.map(|row| vec![row]));
        }
        let (items, rows): (Vec<_>, Vec<_>) =
            (0..self.world.dice.below(5)).map(|_| self.event(is_stamped_ahead)).unzip();
        (exploding_into(&items), rows.into_iter().collect())
    }

    /// An event, and its row unless it is to be rejected.
    fn event(&self, is_stamped_ahead: bool) -> (Bytes, Option<Row>) {
        let (world, dice) = (&self.world, &self.world.dice);
        if dice.chance(0.02) {
            return (Bytes::from(dice.one_of(["{", r#"{"value":1}"#, r#"{"__time":1,"value":"many"}"#])), None);
        }
        let time = match dice.chance(self.scenario.stray) {
            true if dice.chance(0.3) => world.now() - dice.below(30 * SECOND as u64) as Millis,
            true => world.origin + dice.one_of(HAUNTS) + dice.below(HAUNT_LENGTH as u64) as Millis,
            false => world.now(),
        };
        let mut row = self.row(time, 0);
        if is_stamped_ahead {
            // How long an id from the future is kept depends on its file, so such ids are never repeated.
            row.id = Some(-row.value);
        }
        (row.json(), Some(row))
    }
}

/// Some of Kafka's records are stamped this far ahead. The last is beyond every wrong clock of a node.
const WRONG_CLOCKS: [Millis; 4] = [5 * SECOND, 20 * SECOND, HOUR, 100 * 366 * DAY];
/// So many other records lie between those. Where wrong stamps are the majority, they can pass for the end of a pause.
const RECORDS_BETWEEN_WRONG_STAMPS: (u64, u64) = (30, 120);
/// How many keys the records have in Kafka. They matter only if the topic is compacted.
const KAFKA_KEYS: u64 = 20;

/// Until `stop`, and then until its last batch is acknowledged.
pub async fn produce(cluster: &Arc<Cluster>, stop: &CancellationToken) {
    let partitions = super::admin::MOST_PARTITIONS.max(cluster.scenario.partitions);
    let lanes = (0..partitions).map(|partition| produce_into(cluster, Partition(partition), stop));
    futures::future::join_all(lanes).await;
}

async fn produce_into(cluster: &Arc<Cluster>, partition: Partition, stop: &CancellationToken) {
    let (world, dice) = (&cluster.world, &cluster.world.dice);
    let (log, longest_gap) = (cluster.log(&world.outside()), dice.one_of([600, 600, 4_000]));
    let mut until_wrong_stamp = dice.below(RECORDS_BETWEEN_WRONG_STAMPS.1);
    for sequence in (1..).take_while(|_| !stop.is_cancelled()) {
        sleep(dice.duration(100, longest_gap)).await;
        let partitions = if cluster.scenario.kafka { cluster.kafka.kept().len() } else { cluster.table().tails.len() };
        // One producer reaches all partitions then, and keeps their histories in the order of their offsets.
        let is_routed = cluster.scenario.dedupes && !cluster.scenario.kafka;
        if partition.0 as usize >= if is_routed { 1 } else { partitions } {
            continue;
        }
        let count = dice.spread(1, if is_routed { 40 } else { 12 });
        if cluster.scenario.kafka {
            for _ in 0..count {
                send_to_kafka(cluster, partition, cluster.scenario.dedupes && until_wrong_stamp == 0);
                let (fewest, most) = RECORDS_BETWEEN_WRONG_STAMPS;
                until_wrong_stamp = until_wrong_stamp.checked_sub(1).unwrap_or_else(|| dice.spread(fewest, most));
            }
            continue;
        }
        let (records, rows): (Vec<_>, Vec<_>) = (0..count).map(|_| cluster.record(false)).unzip();
        let places: Vec<_> = if is_routed {
            cluster.append_routed(&*log, sequence, &records).await
        } else {
            let offsets = cluster.append_until_acknowledged(&*log, partition, sequence, &records).await;
            (offsets.start.0..offsets.end.0).map(|at| (partition, Offset(at), 0)).collect()
        };
        for ((partition, offset, timestamp), rows) in places.into_iter().zip(rows) {
            cluster.note_logged(partition, Logged { offset, timestamp, rows, ..Logged::default() });
        }
    }
}

fn send_to_kafka(cluster: &Cluster, partition: Partition, is_stamped_ahead: bool) {
    let (dice, (record, rows), mut timestamp) = (&cluster.world.dice, cluster.record(is_stamped_ahead), 0);
    if cluster.scenario.dedupes {
        // Only a true clock tells the reader that a stamp is in the future, so among wrong ones it must be beyond them all.
        let ahead = if cluster.scenario.has_true_clocks() { dice.one_of(WRONG_CLOCKS) } else { WRONG_CLOCKS[3] };
        let error = if is_stamped_ahead { ahead } else { -(dice.spread(1, 3_000) as Millis) };
        timestamp = cluster.world.now() + error;
        cluster.kafka.stamp_next(partition, timestamp);
    }
    let (offset, fingerprint) =
        cluster.kafka.append(partition, record, if dice.chance(0.1) { dice.spread(1, 20) } else { 0 });
    let key = fingerprint % KAFKA_KEYS;
    cluster.note_logged(partition, Logged { offset, timestamp, fingerprint, key, rows, ..Logged::default() });
}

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

    /// A record, and all its rows unless it is to be rejected. One that is exploded is rejected whole for one bad item.
    fn record(&self) -> (Bytes, Option<Vec<Row>>) {
        if !self.scenario.shaped {
            let (record, row) = self.event();
            return (record, row.map(|row| vec![row]));
        }
        let (items, rows): (Vec<_>, Vec<_>) = (0..self.world.dice.below(5)).map(|_| self.event()).unzip();
        (exploding_into(&items), rows.into_iter().collect())
    }

    /// An event, and its row unless it is to be rejected.
    fn event(&self) -> (Bytes, Option<Row>) {
        let (world, dice) = (&self.world, &self.world.dice);
        if dice.chance(0.02) {
            return (Bytes::from(dice.one_of(["{", r#"{"value":1}"#, r#"{"__time":1,"value":"many"}"#])), None);
        }
        let time = match dice.chance(self.scenario.stray) {
            true if dice.chance(0.3) => world.now() - dice.below(30 * SECOND as u64) as Millis,
            true => world.origin + dice.one_of(HAUNTS) + dice.below(HAUNT_LENGTH as u64) as Millis,
            false => world.now(),
        };
        let row = self.row(time, 0);
        (row.json(), Some(row))
    }
}

/// Some of Kafka's records are stamped this far ahead, which is beyond every wrong clock of a node.
const FAR_FUTURE: Millis = 100 * 366 * baton_types::time::DAY;

/// Until `stop`, and then until its last batch is acknowledged.
pub async fn produce(cluster: &Arc<Cluster>, stop: &CancellationToken) {
    let partitions = super::admin::MOST_PARTITIONS.max(cluster.scenario.partitions);
    let lanes = (0..partitions).map(|partition| produce_into(cluster, Partition(partition), stop));
    futures::future::join_all(lanes).await;
}

async fn produce_into(cluster: &Arc<Cluster>, partition: Partition, stop: &CancellationToken) {
    let (world, dice) = (&cluster.world, &cluster.world.dice);
    let (log, longest_gap) = (cluster.log(&world.outside()), dice.one_of([600, 600, 4_000]));
    for sequence in (1..).take_while(|_| !stop.is_cancelled()) {
        sleep(dice.duration(100, longest_gap)).await;
        let partitions = if cluster.scenario.kafka { cluster.kafka.kept().len() } else { cluster.table().tails.len() };
        // One producer reaches all partitions then, and keeps their histories in the order of their offsets.
        let is_routed = cluster.scenario.dedupes && !cluster.scenario.kafka;
        if partition.0 as usize >= if is_routed { 1 } else { partitions } {
            continue;
        }
        let (records, rows): (Vec<_>, Vec<_>) =
            (0..dice.spread(1, if is_routed { 40 } else { 12 })).map(|_| cluster.record()).unzip();
        let places: Vec<_> = if cluster.scenario.kafka {
            let hole = || if dice.chance(0.1) { dice.spread(1, 20) } else { 0 };
            let append = |(record, rows): (_, &Option<Vec<Row>>)| {
                let timestamp = cluster.scenario.dedupes.then(|| world.now() - dice.spread(1, 3_000) as Millis);
                // How long an id from the future is kept depends on its file, so only records without rows are stamped so.
                let timestamp = timestamp.map(|it| if rows.is_none() { it + FAR_FUTURE } else { it });
                timestamp.inspect(|timestamp| cluster.kafka.stamp_next(partition, *timestamp));
                let (offset, fingerprint) = cluster.kafka.append(partition, record, hole());
                ((partition, offset, timestamp.unwrap_or(0)), fingerprint)
            };
            records.into_iter().zip(&rows).map(append).collect()
        } else if is_routed {
            cluster.append_routed(&*log, sequence, &records).await.into_iter().map(|place| (place, 0)).collect()
        } else {
            let offsets = loop {
                match cluster.append(&*log, partition, sequence, &records).await {
                    Some(offsets) => break offsets,
                    None => sleep(ms(200)).await,
                }
            };
            (offsets.start.0..offsets.end.0).map(|at| ((partition, Offset(at), 0), 0)).collect()
        };
        let mut history = cluster.history.lock();
        for (((partition, offset, timestamp), fingerprint), rows) in places.into_iter().zip(rows) {
            let log = history.log.entry(partition).or_default();
            let previous = log.iter().rposition(|logged| !logged.is_lost);
            let reuses_offset = cluster.kafka.is_reused(partition, offset);
            log.push(Logged {
                offset,
                fingerprint,
                timestamp,
                rows,
                at: world.elapsed(),
                previous,
                is_lost: false,
                reuses_offset,
            });
        }
    }
}

//! The clients that change a table with a key: producers, and an owner who loads, replaces, deletes and sets the retention.

use super::{
    Clients,
    model::{Record, Row},
    queries::is_in_group,
};
use crate::{
    check::Logged,
    clients::{TABLE, events::KEYS},
    world::{Kafka, ms},
};
use baton_catalog::{Op, TableOp};
use baton_segment::{Rows, Split};
use baton_types::{
    Column, ColumnType, Interval, Millis, Offset, Partition, Span, TableSpec, Value,
    scan::{Expr, Filter},
    time::{DAY, MINUTE, SECOND},
};
use bytes::Bytes;
use futures::future::join_all;
use serde_json::json;
use std::sync::Arc;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

pub const GROUPS: u64 = 5;
/// A key of two columns is its remainder by this, as a string, and its quotient.
const REGIONS: i64 = KEYS as i64;

fn key_json(key: i64) -> serde_json::Value {
    json!({"id": key, "name": format!("n{key}"), "key": (key % REGIONS).to_string(), "number": key / REGIONS})
}

fn row_json(row: &Row) -> Bytes {
    let mut event = key_json(row.key);
    for (name, value) in [("__time", row.time), ("version", row.version), ("origin", row.group), ("value", row.serial)]
    {
        event[name] = value.into();
    }
    event["op"] = json!(row.is_deleted.then_some("d"));
    event.to_string().into()
}

impl Clients {
    pub async fn create_table(&self) {
        let (scenario, dice) = (&self.cluster.scenario, &self.cluster.world.dice);
        let column = |kind| move |name| json!({"name": name, "type": kind});
        let mut columns = ["id", "number", "version", "origin", "value"].map(column("long")).to_vec();
        columns.extend(["name", "key", "op"].map(column("string")));
        columns.extend(self.has_time.then_some("__time").map(column("timestamp")));
        let spec = json!({
            "name": TABLE,
            "columns": columns,
            "key": dice.one_of([&["id"][..], &["name"], &["key", "number"]]),
            "version": self.has_version.then_some("version"),
            "deleted": "op = 'd'",
            "source": if scenario.kafka { json!({"kafka": "kafka"}) } else { json!({"partitions": scenario.partitions}) },
            "chunk": Span(scenario.chunk),
            "retention": dice.one_of([None, Some("1m")]).filter(|_| self.has_time),
            "indexes": dice.chance(0.3).then_some("origin").as_slice(),
        });
        let mut spec = TableSpec::from_json(&spec.to_string()).expect("the table is valid");
        let op = Expr::Column(Column { name: "op".into(), kind: ColumnType::String });
        spec.deleted_filter = Some(Arc::new(Filter::In(op, vec![Value::String("d".into())])));
        let spec = Arc::new(spec);
        while self.cluster.ledger.catalog().tables.is_empty() {
            sleep(ms(200)).await;
            self.cluster.propose(Op::CreateTable(spec.clone())).await;
        }
    }

    /// A few keys are far busier than the rest. Versions mostly rise, but often tie or come late.
    fn row(&self) -> Row {
        let (world, dice) = (&self.cluster.world, &self.cluster.world.dice);
        let (version, age) = (world.elapsed().as_secs() / 4 + dice.spread(1, 8), dice.spread(1, 100_000) as Millis);
        Row {
            key: dice.spread(1, self.keys) as i64,
            version: if self.has_version { version as i64 } else { 0 },
            time: if self.has_time { world.now() - age } else { 0 },
            group: dice.below(GROUPS) as i64,
            serial: dice.below(1 << 40) as i64,
            is_deleted: dice.chance(0.1),
        }
    }

    pub async fn produce(&self, stop: &CancellationToken) {
        let (cluster, dice) = (&self.cluster, &self.cluster.world.dice);
        let log = &cluster.log(&cluster.world.outside());
        let produce = async |partition| {
            for sequence in (1..).take_while(|_| !stop.is_cancelled()) {
                // Many partitions share the load of three, since a server with little memory fetches their files one by one.
                sleep(dice.duration(50, 2_000) * cluster.scenario.partitions.div_ceil(3)).await;
                let rows: Vec<_> = (0..dice.spread(1, 40)).map(|_| self.row()).collect();
                if cluster.scenario.kafka {
                    rows.into_iter().for_each(|row| self.send_to_kafka(partition, row));
                    continue;
                }
                let events: Vec<_> = rows.iter().map(row_json).collect();
                let offsets = cluster.append_until_acknowledged(&**log, partition, sequence, &events).await;
                for (offset, row) in (offsets.start.0..).map(Offset).zip(rows) {
                    self.note_logged(partition, Logged { offset, ..Logged::default() }, Record::Row(row));
                }
            }
        };
        join_all((0..cluster.scenario.partitions).map(Partition).map(produce)).await;
    }

    /// Sends the row or, now and then, only its key.
    fn send_to_kafka(&self, partition: Partition, row: Row) {
        let dice = &self.cluster.world.dice;
        let (record, bytes) = match dice.chance(0.1) {
            true => (Record::WithoutValue { key: row.key }, Kafka::without_value(&key_json(row.key).to_string())),
            false => (Record::Row(row), row_json(&row)),
        };
        let (offset, fingerprint) = self.cluster.kafka.append(partition, bytes, dice.one_of([0, 0, 0, 2]));
        self.note_logged(partition, Logged { offset, fingerprint, key: row.key as u64, ..Logged::default() }, record);
    }

    fn note_logged(&self, partition: Partition, logged: Logged, record: Record) {
        self.sent.lock().log.insert((partition, self.cluster.note_logged(partition, logged)), record);
    }

    /// Runs until it is dropped. The changes overlap.
    pub async fn keep_changing(self: &Arc<Self>) {
        let world = &self.cluster.world;
        let (longest_gap, replaces) = (world.dice.spread(1_000, 16_000), world.dice.chance(0.5));
        loop {
            sleep(world.dice.duration(100, longest_gap)).await;
            let this = self.clone();
            world.start(async move { _ = this.change(replaces).await });
        }
    }

    async fn change(&self, may_replace: bool) -> Option<()> {
        let (world, dice, table) = (&self.cluster.world, &self.cluster.world.dice, self.cluster.table());
        let op = match dice.below(7) {
            0..3 => return self.load(may_replace && dice.chance(0.4)).await,
            3 => TableOp::Rollback(dice.any(table.tombstones.iter().filter(|it| it.is_restorable()))?.version),
            4 | 5 => {
                let from = world.now() - dice.below(60) as Millis * SECOND;
                let interval = dice.one_of([Interval::ALL, Interval::new(from, from + 10 * SECOND)]);
                let filter = if dice.chance(0.85) { is_in_group(dice.below(GROUPS) as i64) } else { Filter::TRUE };
                TableOp::Delete { interval, filter, probe: None }
            }
            _ => {
                let retention = dice.one_of([None, Some(MINUTE), Some(MINUTE), Some(DAY)]).filter(|_| self.has_time);
                let indexes = Vec::from_iter(dice.chance(0.5).then(|| "origin".into()));
                let tenant = dice.one_of([None, Some("key"), Some("origin")]);
                TableOp::Update(Arc::new(TableSpec {
                    retention: retention.map(Span),
                    indexes,
                    tenant: tenant.filter(|_| self.cluster.scenario.has_tenants).map(String::from),
                    ..(*table.spec).clone()
                }))
            }
        };
        self.cluster.propose(Op::Table(table.id, op)).await
    }

    async fn load(&self, replaces: bool) -> Option<()> {
        let (cluster, dice, table) = (&self.cluster, &self.cluster.world.dice, self.cluster.table());
        let (id, load, files) = (table.id, cluster.new_load(), dice.below(3) + u64::from(!replaces));
        cluster.propose(Op::Table(id, TableOp::BeginLoad { load, replace: replaces.then_some(Interval::ALL) })).await?;
        let mut loaded = Vec::new();
        for part in 0..files {
            sleep(dice.duration(10, 3_000)).await;
            let mut file = Rows::new(&table.spec);
            file.begin_part(part as u32);
            for _ in 0..dice.spread(1, 600) {
                // A load with an expired row would be refused.
                let row = Row { time: if self.has_time { cluster.world.now() } else { 0 }, ..self.row() };
                baton_decode::push_json(&mut file, &table.spec, row_json(&row), Offset(0)).expect("the row is valid");
                loaded.push(row);
            }
            let bytes = file.write(&Split::default()).expect("the rows are valid")[0].bytes().clone();
            cluster.on_broker(|broker| async move { broker.stage(id, load, bytes, None).await.ok() }).await??;
        }
        self.sent.lock().loads.insert(load, loaded);
        let end = if dice.chance(0.1) { TableOp::AbortLoad(load) } else { TableOp::FinishLoad { load, files } };
        cluster.propose(Op::Table(id, end)).await
    }
}

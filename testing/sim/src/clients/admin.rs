//! The table's owner and the cluster's operator.

use super::events::{ITEMS, exploding_into};
use super::{
    TABLE,
    events::{HAUNT_LENGTH, HAUNTS, KEYS},
    queries::key_is,
    samples::{KEPT_LEVEL, any_ladder},
};
use crate::{check::Proposal, cluster::Cluster, scenario::Change, world::ms};
use baton_catalog::{Op, Role, SegmentPiece, TableOp};
use baton_scan::{Input, visible_rows};
use baton_segment::{Rows, Segment, Split};
use baton_types::{
    Column, ColumnType, DeclaredSummary, EnvExt, FileId, Interval, Level, LoadId, Millis, Offset, Span, TableSpec,
    sample::DrawGenerator,
    scan::Expr,
    scan::Filter,
    shaping::{DeclaredColumn, Formula},
    time::{DAY, HOUR, MINUTE, SECOND},
};
use baton_wire::{CallError, Ingestion, Status};
use serde_json::json;
use std::sync::Arc;
use tokio::time::sleep;

pub const MOST_PARTITIONS: u32 = 4;
const FIRST_LEFT_OUT_KEY: i64 = 0;
const OTHER_TABLE: &str = "other";

pub async fn create_table(cluster: &Cluster) {
    let (scenario, dice) = (&cluster.scenario, &cluster.world.dice);
    let column = |name, kind| json!({"name": name, "type": kind});
    let mut spec = json!({
        "name": TABLE,
        "columns": [column("__time", "timestamp"), column("origin", "long"), column("key", "string"), column("value", "long")],
        "source": if scenario.kafka { json!({"kafka": "kafka"}) } else { json!({"partitions": scenario.partitions}) },
        "chunk": Span(scenario.chunk),
        "retention": dice.one_of([None, None, Some("30d"), Some("1m")]),
        "keep": {"local": scenario.cold_rows.then_some("3s")},
        "sort_by": dice.chance(0.7).then_some("key").as_slice(),
        "indexes": dice.chance(0.3).then_some("key").as_slice(),
        "summaries": dice.chance(0.8).then(|| summary(&["key", "origin"], "value")).as_slice(),
    });
    if scenario.rolls_up {
        spec["keep"]["raw"] = json!(dice.one_of(["1s", "1d"]));
        spec["retention"] = json!(dice.one_of([None, Some("100d")]));
        spec["summaries"] = json!([summary(&["key", "origin"], "value")]);
    }
    if scenario.samples {
        spec["keep"]["sample"] = json!(1 << KEPT_LEVEL);
    }
    if scenario.samples && dice.chance(0.6) {
        spec["samples"] = json!(any_ladder(dice));
    }
    let mut spec = TableSpec::from_json(&spec.to_string()).expect("the table is valid");
    if scenario.shaped {
        spec.columns = spec.columns.iter().map(|column| cluster.declare(column.clone())).collect();
        spec.source.explode = Some(ITEMS.into());
        leave_out(&mut spec, FIRST_LEFT_OUT_KEY);
    }
    if scenario.dedupes {
        let id = cluster.declare(Column { name: "id".into(), kind: ColumnType::Long });
        spec.columns.push(DeclaredColumn { stored: dice.chance(0.5), ..id });
        spec.dedupe = Some(cluster.any_dedupe());
        spec.tenant = dice.chance(0.3).then(|| "key".into()).or(spec.tenant);
    }
    if scenario.has_many_servers() && !scenario.dedupes && dice.chance(0.6) {
        spec.tenant = Some("key".into());
    }
    let spec = Arc::new(spec);
    while cluster.ledger.catalog().tables.is_empty() {
        sleep(ms(200)).await;
        cluster.propose(Op::CreateTable(spec.clone())).await;
    }
}

/// Gives the table a `where` that the rows with this key do not meet. One without a key does, and is then rejected.
fn leave_out(spec: &mut TableSpec, key: i64) {
    spec.source.condition = Some(format!("key IS DISTINCT FROM '{key}'"));
    spec.formulas = vec![Formula { column: None, value: Expr::condition(Filter::Not(key_is(key).into())) }];
}

/// The key that [`leave_out`] was given.
pub fn left_out_key(spec: &TableSpec) -> Option<i64> {
    spec.source.condition.as_ref()?.split('\'').nth(1)?.parse().ok()
}

/// Removes `keep.local`, so that every file returns to servers.
pub async fn keep_all_local(cluster: &Cluster) {
    while cluster.table().spec.keep.local.is_some() {
        let mut spec = TableSpec::clone(&cluster.table().spec);
        spec.keep.local = None;
        cluster.propose(Op::Table(cluster.table().id, TableOp::Update(spec.into()))).await;
        sleep(ms(200)).await;
    }
}

fn summary(by: &[&str], summed: &str) -> DeclaredSummary {
    let by = by.iter().map(|name| name.to_string()).collect();
    DeclaredSummary { by, aggregates: vec!["COUNT(*)".into(), format!("SUM({summed})")], ..DeclaredSummary::default() }
}

/// Runs until it is dropped. Changes overlap.
pub async fn keep_changing(cluster: &Arc<Cluster>) {
    let world = &cluster.world;
    loop {
        sleep(world.dice.duration(300, 8_000)).await;
        if let Some(change) = world.dice.any(&cluster.scenario.changes) {
            world.start(cluster.clone().change(*change));
        }
    }
}

/// Skips what the log has lost, as `baton` tells an operator to. The operator knows whether Kafka has used a leader
/// epoch twice, and otherwise asks for no event to be read again.
pub async fn keep_skipping(cluster: Arc<Cluster>) {
    loop {
        sleep(ms(1_500)).await;
        for report in cluster.status().await.into_iter().flat_map(|it| it.tables).flat_map(|it| it.partitions) {
            if report.problem.is_some() {
                cluster.world.count("windows reported as spilled");
            }
            if let Ingestion::Stopped { saved, resume, resume_at_most_once, log, .. } = report.state {
                let began_new_epochs = cluster.history.lock().divergences.get(&report.partition).cloned();
                let has_reused_an_epoch = began_new_epochs.is_some_and(|began| began.contains(&false));
                let resume = if has_reused_an_epoch { resume } else { resume_at_most_once };
                let skip = TableOp::Skip { partition: report.partition, saved, resume, log };
                cluster.propose(Op::Table(report.table, skip)).await;
            }
        }
    }
}

impl Cluster {
    pub async fn status(&self) -> Option<Status> {
        self.on_broker(|broker| async move { broker.status().await.ok() }).await?
    }

    /// `None` unless it is known to have been carried out.
    pub async fn propose(&self, op: Op) -> Option<()> {
        let (id, sent) = (self.world.dice.word(), op.clone());
        let reply = self.on_broker(|broker| async move { broker.propose_as(id, sent, None).await }).await;
        let is_refused = matches!(reply, Some(Err(CallError::Refused(_))));
        let acknowledged = reply.and_then(Result::ok).inspect(|version| self.ledger.note_witnessed(*version));
        self.history.lock().proposals.push(Proposal { id, op, is_refused, acknowledged });
        acknowledged.map(drop)
    }

    async fn alter(&self, op: TableOp) -> Option<()> {
        self.propose(Op::Table(self.table().id, op)).await
    }

    async fn change(self: Arc<Self>, change: Change) {
        let (dice, table) = (&self.world.dice, self.table());
        match change {
            Change::Load | Change::Replace => self.load(change == Change::Replace).await,
            Change::Rollback => match dice.any(table.tombstones.iter().filter(|tombstone| tombstone.is_restorable())) {
                Some(tombstone) => self.alter(TableOp::Rollback(tombstone.version)).await,
                None => None,
            },
            Change::Delete => self.delete().await,
            Change::Layout | Change::Settings => {
                let mut spec = TableSpec::clone(&table.spec);
                if change == Change::Layout {
                    self.change_layout(&mut spec)
                } else {
                    self.change_settings(&mut spec)
                }
                self.alter(TableOp::Update(spec.into())).await
            }
            Change::TopicPartition => {
                (self.kafka.kept().len() < MOST_PARTITIONS as usize).then(|| self.kafka.add_partition(Offset(0)))
            }
            Change::Dedupe => {
                let mut spec = TableSpec::clone(&table.spec);
                self.change_dedupe(&mut spec);
                self.alter(TableOp::Update(spec.into())).await
            }
            Change::Condition => {
                let mut spec = TableSpec::clone(&table.spec);
                // No row has the last of these keys.
                leave_out(&mut spec, dice.below(KEYS + 1) as i64);
                self.alter(TableOp::Update(spec.into())).await
            }
            Change::Retention if self.scenario.rolls_up => {
                let mut spec = TableSpec::clone(&table.spec);
                if dice.chance(0.5) {
                    spec.retention = dice.one_of([None, Some(100 * DAY), Some(45 * DAY), Some(11 * DAY)]).map(Span);
                } else {
                    spec.keep.raw = dice.one_of([None, Some(10 * DAY), Some(SECOND), Some(SECOND)]).map(Span);
                }
                self.alter(TableOp::Update(spec.into())).await
            }
            Change::Retention => {
                let retention = dice.one_of([None, Some(30 * DAY), Some(HOUR), Some(MINUTE)]).map(Span);
                self.alter(TableOp::Update(TableSpec { retention, ..TableSpec::clone(&table.spec) }.into())).await
            }
            Change::Drain => self.drain().await,
            Change::RivalCompaction => self.compact().await,
            Change::OtherTable => match self.ledger.catalog().table(OTHER_TABLE) {
                Some(other) => self.propose(Op::DropTable(other.id)).await,
                None => {
                    let spec = TableSpec { name: OTHER_TABLE.into(), ..TableSpec::clone(&table.spec) };
                    self.propose(Op::CreateTable(spec.into())).await
                }
            },
        };
    }

    /// Most deletions are probed first. Some probes then grow old, while rows arrive and files are rewritten.
    async fn delete(&self) -> Option<()> {
        let dice = &self.world.dice;
        let filter = if dice.chance(0.3) { Filter::TRUE } else { key_is(dice.below(KEYS) as i64) };
        let is_everywhere = !filter.is_true() && dice.chance(0.4);
        let interval = if is_everywhere { Interval::ALL } else { self.busy_interval(1) };
        let mut probe = None;
        if dice.chance(0.8) {
            let sought = filter.clone();
            let table = self.table().id;
            probe = self.on_broker(|broker| async move { broker.probe(table, interval, &sought).await }).await?;
        }
        if probe.is_some() && dice.chance(0.5) {
            sleep(ms(dice.spread(100, 15_000))).await;
        }
        self.commit_deletion(TableOp::Delete { interval, filter, probe }).await
    }

    /// Deletes a key's rows straight after their probe, so that cached results can be corrected.
    pub(super) async fn erase(&self, key: i64, interval: Interval) -> Option<()> {
        let table = self.table().id;
        let probe = self.on_broker(|broker| async move { broker.probe(table, interval, &key_is(key)).await }).await?;
        self.commit_deletion(TableOp::Delete { interval, filter: key_is(key), probe }).await
    }

    async fn commit_deletion(&self, deletion: TableOp) -> Option<()> {
        self.alter(deletion).await?;
        let version = self.table().tombstones.last()?.version;
        let table = self.table().id;
        self.on_broker(|broker| async move { broker.finish_probe(table, version).await }).await?.map(drop)
    }

    /// Where there are rows, or soon will be. Its ends are multiples of `step`.
    fn busy_interval(&self, step: Millis) -> Interval {
        let (world, dice) = (&self.world, &self.world.dice);
        // Closed days change only whole.
        if self.scenario.rolls_up && dice.chance(0.5) {
            return Level::Day.grain().bucket(world.origin + dice.one_of(HAUNTS) + MINUTE);
        }
        let from = match dice.chance(0.7) {
            true => world.now() - dice.spread(1, 60 * SECOND as u64) as Millis,
            false => world.origin + dice.one_of(HAUNTS) + dice.below(HAUNT_LENGTH as u64) as Millis - MINUTE,
        };
        let to = from + dice.spread(SECOND as u64, 3 * MINUTE as u64) as Millis;
        Interval::new(from / step * step, (to / step + 1) * step)
    }

    pub fn new_load(&self) -> LoadId {
        let loads = &mut self.history.lock().loads;
        loads.push(Vec::new());
        LoadId(loads.len() as u64)
    }

    async fn load(&self, replaces: bool) -> Option<()> {
        let (dice, spec) = (&self.world.dice, self.table().spec.clone());
        let (interval, load) = (self.busy_interval(spec.chunk.0), self.new_load());
        self.alter(TableOp::BeginLoad { load, replace: replaces.then_some(interval) }).await?;
        let files = dice.below(3) + u64::from(!replaces);
        let mut staged = Vec::new();
        for _ in 0..files {
            sleep(dice.duration(10, 3_000)).await;
            let mut file = Rows::new(&spec);
            for _ in 0..dice.spread(1, 150) {
                let mut row = self.row(interval.from + dice.below(interval.length() as u64) as Millis, load.0 as i64);
                row.extra = row.extra.filter(|_| spec.column("extra").is_some());
                if left_out_key(&spec) == Some(row.key) {
                    row.key = (row.key + 1) % KEYS as i64;
                }
                let record = if self.scenario.shaped { exploding_into(&[row.json()]) } else { row.json() };
                baton_decode::push_json(&mut file, &spec, record, Offset::default()).expect("the row is valid");
                self.history.lock().loads[load.0 as usize - 1].push(row);
            }
            let segment = file.write(&Split::default()).expect("the rows are valid").remove(0);
            let bytes = segment.bytes().clone();
            let table = self.table().id;
            self.on_broker(|broker| async move { broker.stage(table, load, bytes, None).await.ok() }).await??;
            if self.scenario.samples {
                let id = *self.table().loads.get(&load)?.files.keys().find(|id| !staged.contains(*id))?;
                staged.push(id);
                self.note_draws(load, id, &segment);
            }
        }
        self.alter(if dice.chance(0.1) { TableOp::AbortLoad(load) } else { TableOp::FinishLoad { load, files } }).await
    }

    /// Gives the rows of a file that was staged the draws that follow from their positions in it.
    fn note_draws(&self, load: LoadId, id: FileId, uploaded: &Segment) {
        let (section, drawer) = (&uploaded.sections()[0], DrawGenerator::of_upload(load, id.nonce.into()));
        let values = section.column("value").ok().flatten().expect("every row has a value");
        for row in self.history.lock().loads[load.0 as usize - 1].iter_mut().rev().take(section.rows()) {
            let position = (0..section.rows()).position(|it| values.get(it) == Some(row.value));
            row.draw = drawer.draw(position.expect("the row is in the file") as u64);
        }
    }

    async fn compact(&self) -> Option<()> {
        let (catalog, table, outside) = (self.ledger.catalog(), self.table(), self.world.outside());
        let (deep, mut rows, mut inputs) = (self.deep.mount(&outside), Rows::new(&table.spec), Vec::new());
        for _ in 0..2 {
            let raw = table.timeline.iter().filter(|segment| !segment.is_summary() && !inputs.contains(&segment.id()));
            let SegmentPiece { file, intervals, hidden, .. } =
                table.rows_of(self.world.dice.any(raw)?, &table.kept().into())?;
            let opened = Segment::open(deep.get(&file.id.path()).await.ok()?, &file).ok()?;
            let input = Input { intervals, hidden, ..Input::whole(opened, 0) };
            rows.push_section(&input.segment, 0, visible_rows(&input).ok()?).ok()?;
            inputs.push(file.id);
        }
        let (id, output) =
            (outside.new_file(catalog.version, catalog.format), rows.write(&Split::default()).ok()?.pop()?);
        deep.create(&id.path(), output.bytes().clone()).await.ok()?;
        sleep(self.world.dice.duration(10, 5_000)).await;
        self.alter(TableOp::Compact {
            read_at: catalog.version,
            inputs,
            outputs: vec![output.describe(id).ok()?],
            shards: false,
        })
        .await
    }

    fn declare(&self, column: Column) -> DeclaredColumn {
        DeclaredColumn { from: self.scenario.shaped.then(|| format!("{ITEMS}.{}", column.name)), ..column.into() }
    }

    fn change_layout(&self, spec: &mut TableSpec) {
        if spec.column("extra").is_none() {
            spec.columns.push(self.declare(Column { name: "extra".into(), kind: ColumnType::Long }));
        } else {
            spec.sort_by =
                self.world.dice.one_of([None, Some("key"), Some("value")]).map(Into::into).into_iter().collect();
        }
    }

    fn change_settings(&self, spec: &mut TableSpec) {
        let dice = &self.world.dice;
        match dice.below(4) {
            0 => {
                let all = [
                    summary(&["key", "origin"], "value"),
                    summary(&["origin"], "value"),
                    summary(&["origin"], "extra"),
                ];
                let known = all.len() - usize::from(spec.column("extra").is_none());
                spec.summaries = all.into_iter().take(known).filter(|_| dice.chance(0.7)).collect();
                let lasting = summary(&["key", "origin"], "value");
                if self.scenario.rolls_up && !spec.summaries.contains(&lasting) {
                    spec.summaries.push(lasting);
                }
            }
            1 => spec.replicas = dice.one_of([2, 3]).min(self.scenario.servers as u8),
            2 => spec.chunk = Span(dice.one_of([1, 2, 10]) * SECOND),
            _ => match &mut spec.source.partitions {
                Some(partitions) => *partitions = MOST_PARTITIONS.clamp(*partitions, *partitions + 1),
                None if self.kafka.kept().len() < MOST_PARTITIONS as usize => self.kafka.add_partition(Offset(0)),
                None => {}
            },
        }
    }

    async fn drain(&self) -> Option<()> {
        let (catalog, dice) = (self.ledger.catalog(), &self.world.dice);
        let holds_data = |role| matches!(role, Role::Server | Role::Ingester);
        let node = dice.any(catalog.nodes.iter().filter(|(_, node)| holds_data(node.role)).map(|(id, _)| *id))?;
        self.propose(Op::Drain { node, draining: !catalog.draining.contains(&node) }).await
    }

    /// Takes back every drain and drops the other table, also if a request was still on its way.
    pub async fn keep_tidying(self: Arc<Self>) {
        loop {
            for node in self.ledger.catalog().draining.clone() {
                self.propose(Op::Drain { node, draining: false }).await;
            }
            if let Some(other) = self.ledger.catalog().table(OTHER_TABLE) {
                self.propose(Op::DropTable(other.id)).await;
            }
            sleep(ms(500)).await;
        }
    }
}

//! The real catalog, membership and placement, with servers that load at once and time that passes in steps.

use baton_catalog::{Catalog, Draft, Holders, Node, Op, Role, SegmentEntry, TableOp};
use baton_coordinator::{
    Pace,
    members::Members,
    placement::{Move, Placement, SegmentKey},
};
use baton_types::{
    Content, FileId, FileRef, Interval, LoadId, NodeId, SegmentMeta, TableId, TableSpec, Version, time::MINUTE,
};
use baton_wire::{Heartbeat, Report};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::time::Instant;

pub const TABLE: TableId = TableId(1);
pub const STEP: Duration = Duration::from_millis(200);
pub const GRACE: Duration = Duration::from_secs(60);
/// Parts with the same ten minutes.
pub const SEGMENTS_A_CHUNK: usize = 12;

pub struct World {
    pub catalog: Arc<Catalog>,
    pub placement: Placement,
    members: Members,
    pub now: Instant,
    pub down: BTreeSet<NodeId>,
    /// The servers that are up, but can write no file.
    pub failing: BTreeSet<NodeId>,
    /// What servers report. The others have no limit.
    pub capacities: BTreeMap<NodeId, u64>,
    /// Every copy that a move has made, in order.
    pub moved: Vec<Move>,
    /// The copies that each server has been told to delete.
    pub released: BTreeMap<NodeId, Vec<FileId>>,
    segments: u64,
    /// On the real clock.
    pub longest_call: Duration,
}

fn mix(number: u64) -> u64 {
    let mixed = (number + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 31).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

/// Mostly 60 to 240 MB; every eighth is small.
pub fn file(number: u64) -> SegmentMeta {
    let bytes = (60_000_000 + (mix(!number - 1) >> 20) % 180_000_000) / if number.is_multiple_of(8) { 100 } else { 1 };
    let from = (number / SEGMENTS_A_CHUNK as u64) as i64 * 10 * MINUTE;
    let id = FileId { stamp: Version(number / 4), nonce: mix(number), is_spread: false };
    let content = Content::Rows { rows: bytes / 4, key: None, layout: Default::default() };
    SegmentMeta {
        decoded_bytes: bytes,
        file: FileRef { id, bytes, checksum: mix(bytes), packed: None },
        spans: Interval::new(from, from + 10 * MINUTE).into(),
        content,
        ranges: None,
        tenants: None,
    }
}

impl World {
    pub fn new(servers: usize, zones: usize, grace: Duration) -> Self {
        let (catalog, now) = (Arc::<Catalog>::default(), Instant::now());
        let placement = Placement::new(catalog.clone(), &[], Pace::default(), Duration::ZERO, now);
        let members = Members::new(String::new(), grace, now);
        let (down, failing, capacities, moved, released, segments, longest_call) = Default::default();
        let mut world = Self {
            catalog,
            placement,
            members,
            now,
            down,
            failing,
            capacities,
            moved,
            released,
            segments,
            longest_call,
        };
        let spec = TableSpec::from_json(r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}]}"#);
        world.commit(vec![Op::CreateTable(spec.unwrap().into())]);
        world.add_servers(servers, zones);
        world
    }

    pub fn commit(&mut self, ops: Vec<Op>) {
        let mut draft = Draft::new(&self.catalog, 0, 0);
        draft.add(ops).unwrap();
        self.catalog = Arc::new(draft.catalog().clone());
        self.placement.observe(self.catalog.clone(), self.now);
    }

    pub fn add_servers(&mut self, count: usize, zones: usize) {
        let server = |number: usize| {
            let (name, zone) = (format!("server-{number}"), (number % zones).to_string());
            Op::Register(Node { address: name.clone(), name, role: Role::Server, zone })
        };
        self.commit((self.catalog.nodes.len()..).take(count).map(server).collect());
        self.step();
    }

    /// Places new segments the way that handoffs and loads do.
    pub fn append(&mut self, count: usize) {
        self.new_files(count, 1).chunks(1_000).for_each(|files| self.place(files));
    }

    pub fn new_files(&mut self, count: usize, times_smaller: u64) -> Vec<SegmentMeta> {
        let mut files: Vec<_> = (self.segments..).take(count).map(file).collect();
        self.segments += count as u64;
        files.iter_mut().for_each(|it| it.file.bytes /= times_smaller);
        files
    }

    pub fn place(&mut self, files: &[SegmentMeta]) {
        let load = LoadId(self.catalog.version.0);
        let loading = vec![
            TableOp::BeginLoad { load, replace: None },
            TableOp::Stage { load, files: files.to_vec() },
            TableOp::FinishLoad { load, files: files.len() as u64 },
        ];
        self.place_after(loading, files);
    }

    /// Swaps segments for one file, and returns its bytes.
    pub fn merge(&mut self, inputs: &[SegmentMeta]) -> u64 {
        let mut merged = self.new_files(1, 1).remove(0);
        merged.file.bytes = inputs.iter().map(|it| it.file.bytes).sum();
        merged.spans = inputs.iter().flat_map(|it| it.spans.iter()).collect();
        merged.content =
            Content::Rows { rows: inputs.iter().map(SegmentMeta::rows).sum(), key: None, layout: Default::default() };
        let (read_at, inputs) = (self.catalog.version, inputs.iter().map(|it| it.file.id).collect());
        let (bytes, outputs) = (merged.file.bytes, vec![merged.clone()]);
        self.place_after(vec![TableOp::Compact { read_at, inputs, outputs, shards: false }], &[merged]);
        bytes
    }

    fn place_after(&mut self, adding: Vec<TableOp>, files: &[SegmentMeta]) {
        let mut choose = |file| {
            let mut holders = Holders::new();
            for _ in 0..2 {
                holders.extend(self.placement.reserve(TABLE, file, &holders, &holders, self.now));
            }
            holders
        };
        let chosen: Vec<_> = files.iter().map(&mut choose).collect();
        let places =
            files.iter().zip(&chosen).map(|(it, at)| TableOp::Place { segment: it.file.id, holders: at.clone() });
        self.commit(adding.into_iter().chain(places).map(|op| Op::Table(TABLE, op)).collect());
        for (file, holders) in files.iter().zip(chosen) {
            holders
                .iter()
                .for_each(|it| self.placement.unreserve(SegmentKey::of(TABLE, file), file.file.bytes, *it, self.now));
        }
    }

    pub fn step(&mut self) {
        self.now += STEP;
        for (id, node) in self.catalog.nodes.iter().filter(|(id, _)| !self.down.contains(id)) {
            let report = Report { capacity_bytes: self.capacities.get(id).copied().unwrap_or(0), ..Report::default() };
            let beat = Heartbeat {
                node: (**node).clone(),
                incarnation: 0,
                unled: false,
                clock: 0,
                report,
                build: baton_wire::Build::this(),
            };
            self.members.hear(beat, self.now).unwrap();
        }
        let servers = self.members.with_role(&self.catalog, Role::Server);
        self.timed(|placement, _| placement.set_servers(&servers));
        for server in servers.iter().filter(|server| self.placement.holding(server.id).is_empty).collect::<Vec<_>>() {
            self.placement.reconcile(server.id, 0, Vec::new(), &self.catalog, self.now);
        }
        let mut moves = self.timed(Placement::moves);
        while self.placement.is_behind() {
            moves.extend(self.timed(Placement::moves));
        }
        let (done, failed): (Vec<_>, Vec<_>) = moves
            .into_iter()
            .partition(|it| it.to.is_none_or(|to| !self.down.contains(&to) && !self.failing.contains(&to)));
        let place =
            |it: &Move| Some(Op::Table(TABLE, TableOp::Place { segment: it.key.id, holders: it.holders.clone()? }));
        if !done.is_empty() {
            self.commit(done.iter().filter_map(place).collect());
        }
        done.iter().for_each(|step| self.placement.finish(step, true, self.now));
        failed.iter().for_each(|step| self.placement.finish(step, false, self.now));
        self.moved.extend(done.into_iter().filter(|it| it.to.is_some()));
        for (server, files) in self.placement.releases(self.now) {
            self.released.entry(server).or_default().extend(files);
        }
    }

    fn timed<T>(&mut self, call: impl FnOnce(&mut Placement, Instant) -> T) -> T {
        let started = std::time::Instant::now();
        let result = call(&mut self.placement, self.now);
        self.longest_call = self.longest_call.max(started.elapsed());
        result
    }

    pub fn pass(&mut self, time: Duration) {
        (0..time.div_duration_f64(STEP) as usize).for_each(|_| self.step());
    }

    /// Returns how long it took.
    pub fn settle(&mut self) -> Duration {
        let started = self.now;
        self.step();
        while !self.placement.is_settled() {
            assert!(self.now - started < Duration::from_secs(1_000_000), "it does not settle");
            self.step();
        }
        self.now - started
    }

    pub fn segments(&self) -> impl Iterator<Item = &Arc<SegmentEntry>> {
        self.catalog.tables[&TABLE].timeline.iter()
    }

    /// The bytes on each server that is up, by the catalog.
    pub fn disks(&self) -> Vec<u64> {
        let mut disks = vec![0; self.catalog.nodes.len() + 1];
        self.segments()
            .for_each(|segment| segment.holders.iter().for_each(|it| disks[it.0 as usize] += segment.file.file.bytes));
        self.catalog.nodes.keys().filter(|id| !self.down.contains(id)).map(|id| disks[id.0 as usize]).collect()
    }

    /// How far the fullest or emptiest disk is from the mean, as a share of it.
    pub fn imbalance(&self) -> f64 {
        let disks = self.disks();
        let mean = disks.iter().sum::<u64>() as f64 / disks.len() as f64;
        disks.iter().map(|bytes| (*bytes as f64 / mean - 1.0).abs()).fold(0.0, f64::max)
    }

    /// Clears the record of moves.
    pub fn take_moved_bytes(&mut self) -> u64 {
        self.moved.drain(..).map(|it| it.file.bytes).sum()
    }

    /// The segments that do not have two copies, on servers that are up and in different zones.
    pub fn exposed(&self) -> usize {
        let zones = |segment: &SegmentEntry| -> BTreeSet<_> {
            segment.holders.iter().filter(|it| !self.down.contains(it)).map(|it| &self.catalog.nodes[it].zone).collect()
        };
        self.segments().filter(|segment| zones(segment).len() != 2).count()
    }
}

//! Ticks commit whole, and a range of them has exactly the rows that the table says, whatever else happens to it.

use baton_catalog::{
    Catalog, Checkpoint, Draft, Insert, LiveOp, LiveRows, NewTick, Op, Refusal, Replace, ShardSeal, Slices, Table,
    TableOp, decode, encode,
};
use baton_types::{
    Content, Epoch, FileId, FileRef, Interval, Intervals, LoadId, Millis, NodeId, Offset, Partition, SegmentMeta,
    TableId, TableSpec, Version,
    live::{Shard, Sharding, ShardingId, Slice, TickId, TickNumber},
    scan::Filter,
    time::HOUR,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::collections::{BTreeMap, BTreeSet};

const TABLE: TableId = TableId(1);
/// Each row is at the start of one of so many hours. Commits are made in the second.
const HOURS: i64 = 6;

/// A row's time and its id, which is also that of its file.
type Row = (Millis, u64);

#[derive(Default)]
struct World {
    catalog: Catalog,
    rows: BTreeSet<Row>,
    by_version: BTreeMap<Version, BTreeSet<Row>>,
    by_tick: BTreeMap<TickId, Vec<Row>>,
    /// The last replacement, with the rows that it hid and the one that it added.
    replacement: Option<(Version, Vec<Row>, Row)>,
    /// The replacement that is under way, with the rows that it will hide.
    open: Option<(LoadId, Vec<Row>)>,
    /// The row of each seal's file, by the file's id.
    sealed: BTreeMap<u64, Row>,
    /// A seal by shard whose files have been written. It may be committed at any time, and more than once.
    written: Option<ShardSeal>,
    ids: u64,
}

fn hour(number: i64) -> Interval {
    Interval::new(number * HOUR, (number + 1) * HOUR)
}

fn file((time, id): Row) -> SegmentMeta {
    let file = FileRef { id: FileId { nonce: id, ..FileId::default() }, bytes: 1, checksum: 0, packed: None };
    let content = Content::Rows { rows: 1, key: None, layout: Default::default() };
    SegmentMeta {
        file,
        decoded_bytes: 1,
        spans: Interval::new(time, time + 1).into(),
        content,
        ranges: None,
        tenants: None,
    }
}

impl World {
    fn new() -> Self {
        let spec = r#"{"name": "t", "chunk": "1h", "columns": [{"name": "__time", "type": "timestamp"}], "source": {"partitions": 2}}"#;
        let mut draft = Draft::new(&Catalog::default(), 0, 0);
        draft.add([Op::CreateTable(TableSpec::from_json(spec).unwrap().into())]).unwrap();
        let mut world = Self { catalog: draft.catalog().clone(), ..Self::default() };
        world.act(Action::Shard);
        world
    }

    fn table(&self) -> &Table {
        &self.catalog.tables[&TABLE]
    }

    fn commit(&mut self, op: TableOp) -> Result<(), Refusal> {
        let mut draft = Draft::new(&self.catalog, HOUR, 0);
        draft.add([Op::Table(TABLE, op)])?;
        self.catalog = draft.catalog().clone();
        Ok(())
    }

    fn row(&mut self, hour: i64) -> Row {
        self.ids += 1;
        (hour * HOUR, self.ids)
    }

    /// A tick with one row from each of the first partitions.
    fn tick(&mut self, hours: &[i64]) -> (NewTick, Vec<Row>) {
        let rows: Vec<_> = hours.iter().map(|hour| self.row(*hour)).collect();
        let checkpoint = |((partition, tail), row): ((_, &std::sync::Arc<baton_catalog::Tail>), &Row)| Checkpoint {
            partition,
            epoch: tail.epoch,
            offsets: tail.saved..tail.saved.next(),
            file: Some(file(*row)),
            log: Default::default(),
            bookmarks: Default::default(),
            columns: 1,
            rejected: 0,
            rejects: None,
            records: None,
            filtered: 0,
            too_old: 0,
            accepted_from: Interval::ALL.from,
            digest: Default::default(),
            landmarks: None,
            ids: None,
            key_formats: Default::default(),
        };
        let (sharding, by_shard) =
            (self.table().live().unwrap().sharding.id, vec![Slice { checksum: 0, rows: rows.len() as u64 }]);
        let slices = Slices { tick: TickId(self.ids), sharding, by_shard, digest: None };
        self.by_tick.insert(slices.tick, rows.clone());
        (NewTick::new(self.table().partitions().zip(&rows).map(checkpoint).collect(), Some(slices)), rows)
    }

    /// A new file with a row that a tick has saved.
    fn seal_of(&mut self, row: Row) -> SegmentMeta {
        self.ids += 1;
        self.sealed.insert(self.ids, row);
        file((row.0, self.ids))
    }

    fn hide(&mut self, interval: Interval) -> Vec<Row> {
        self.rows.extract_if(.., |row| interval.contains(row.0)).collect()
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Tick(hours, slicing) => {
                let (mut tick, rows) = self.tick(&hours);
                match slicing {
                    0 => tick.slices = None,
                    1 => {
                        // A holder has no such slices.
                        let slices = tick.slices.as_mut().unwrap();
                        slices.sharding = ShardingId(0);
                        self.by_tick.insert(slices.tick, Vec::new());
                    }
                    _ => {}
                }
                self.commit(TableOp::SaveTick(tick)).unwrap();
                self.rows.extend(rows);
            }
            Action::HandOff(partition) => {
                let (tail, partition) = (self.table().tails[partition as usize].clone(), Partition(partition));
                let Some(first) = tail.entries.first() else { return };
                let row = (first.files[0].spans.hull().from, first.files[0].file.id.nonce);
                let (offsets, files) = (first.offsets.clone(), vec![self.seal_of(row)]);
                self.commit(TableOp::Seal { partition, epoch: tail.epoch, offsets: offsets.clone(), files }).unwrap();
                self.commit(TableOp::Handoff { partition, to: offsets.end }).unwrap();
            }
            Action::Load(number, replaces) => {
                let row = self.row(number);
                let load = LoadId(row.1);
                self.commit(TableOp::BeginLoad { load, replace: replaces.then_some(hour(number)) }).unwrap();
                self.commit(TableOp::Stage { load, files: vec![file(row)] }).unwrap();
                self.commit(TableOp::FinishLoad { load, files: 1 }).unwrap();
                self.replacement = replaces.then(|| (self.catalog.version, self.hide(hour(number)), row));
                self.rows.insert(row);
            }
            Action::Rollback => {
                let Some((version, hidden, added)) = self.replacement.take() else { return };
                self.commit(TableOp::Rollback(version)).unwrap();
                self.rows.extend(hidden);
                self.rows.remove(&added);
            }
            Action::Delete(from, to) => {
                let interval = Interval::new(from.min(to) * HOUR, (from.max(to) + 1) * HOUR);
                self.commit(TableOp::Delete { interval, filter: Filter::TRUE, probe: None }).unwrap();
                _ = self.commit(TableOp::Tidy);
                self.hide(interval);
                self.replacement = None;
            }
            Action::Forget(count) => self
                .commit(TableOp::Live(LiveOp::Forget(TickNumber(self.table().remembered_ticks().start.0 + count))))
                .unwrap(),
            Action::Border => {
                self.commit(TableOp::Live(LiveOp::SealToBorder(self.table().live().unwrap().sharding.id))).unwrap()
            }
            Action::Write => {
                let Some(live) = self.table().live_tail(&Intervals::all()) else { return };
                let (ticks, rows, sharding) =
                    (live.ticks.clone(), self.read(&live), self.table().live().unwrap().sharding.id);
                let files = vec![rows.into_iter().map(|row| self.seal_of(row)).collect()];
                self.written = Some(ShardSeal { sharding, ticks, files });
            }
            Action::Seal => _ = self.written.clone().map(|seal| self.commit(TableOp::SealShards(seal))),
            Action::Replace(number) => match self.open.take() {
                None => {
                    let load = LoadId(self.row(number).1);
                    self.commit(TableOp::BeginLoad { load, replace: Some(hour(number)) }).unwrap();
                    let rows = self.rows.iter().filter(|row| hour(number).contains(row.0));
                    self.open = Some((load, rows.copied().collect()));
                }
                Some((load, hidden)) => {
                    self.commit(TableOp::FinishLoad { load, files: 0 }).unwrap();
                    self.rows.retain(|row| !hidden.contains(row));
                }
            },
            Action::Shard => {
                let sharding = Sharding::whole(ShardingId(self.row(0).1));
                self.commit(TableOp::Live(LiveOp::Begin(sharding.into(), vec![vec![NodeId(1)]]))).unwrap();
            }
        }
        self.by_version.insert(self.catalog.version, self.rows.clone());
    }

    /// What a holder answers.
    fn read(&self, live: &LiveRows) -> Vec<Row> {
        let rows = self.table().saved_ticks(&live.ticks).flat_map(|(_, tick)| &self.by_tick[&tick.id]);
        assert_eq!(
            live.rows(),
            self.table().saved_ticks(&live.ticks).map(|(_, it)| it.parts.len() as u64).sum::<u64>()
        );
        rows.filter(|row| live.intervals.contains(row.0)).copied().collect()
    }

    fn in_segments(&self, time: &Intervals) -> Vec<Row> {
        let pieces = self.table().timeline.iter().filter_map(|segment| self.table().rows_of(segment, time));
        let row = |piece: baton_catalog::SegmentPiece| {
            assert!(piece.hidden.is_empty(), "no fence cuts through one row");
            self.sealed[&piece.file.id.nonce]
        };
        pieces.map(row).collect()
    }

    fn check(&self) {
        for time in (0..HOURS).map(|it| Intervals::from(hour(it))).chain([self.table().live_time()]) {
            let within =
                |rows: &BTreeSet<Row>| rows.iter().filter(|row| time.contains(row.0)).copied().collect::<Vec<_>>();
            let is_right = |mut rows: Vec<Row>| (rows.sort_unstable(), rows == within(&self.rows)).1;
            assert!(self.table().live_in(&time).is_none_or(|live| is_right(self.read(&live))), "in {time}");
            let with_segments =
                self.table().live_tail(&time).map(|it| [self.in_segments(&time), self.read(&it)].concat());
            assert!(with_segments.is_none_or(is_right), "in {time}, from segments and the live tail");
            for (version, earlier) in &self.by_version {
                let refreshed =
                    self.table().live_since(*version, &time).map(|it| [within(earlier), self.read(&it)].concat());
                assert!(refreshed.is_none_or(is_right), "in {time} since {version}");
            }
        }
    }
}

enum Action {
    Tick(Vec<i64>, u8),
    HandOff(u32),
    Load(i64, bool),
    Rollback,
    Delete(i64, i64),
    Forget(u64),
    Shard,
    Border,
    Write,
    Seal,
    /// Begins a replacement, or finishes the one that has begun.
    Replace(i64),
}

fn any_action(random: &mut StdRng) -> Action {
    let [one, other] = [(); 2].map(|()| random.random_range(0..HOURS));
    match random.random_range(0..20) {
        0..8 => Action::Tick([one, other][..random.random_range(1..=2)].into(), random.random_range(0..16)),
        8..12 => Action::HandOff(random.random_range(0..2)),
        12..14 => Action::Load(one, random.random()),
        14..16 => Action::Rollback,
        16..18 => Action::Forget(random.random_range(0..3)),
        18 => Action::Delete(one, other),
        _ => Action::Shard,
    }
}

impl World {
    /// The op that begins a `REPLACE` of the first hour, whose query reads this version.
    fn replace(&self) -> TableOp {
        let (query, broker) = (Default::default(), String::new());
        let statement = Insert { query, label: None, user: None, token: 0, started: 0, broker, incarnation: 0 }.into();
        let replace =
            Replace { interval: hour(0), read_at: self.catalog.version, fence: self.table().fence(), statement };
        TableOp::BeginReplace { load: LoadId(0), replace }
    }
}

#[test]
fn a_replace_spares_the_events_after_its_version_or_is_refused() {
    for (seals, is_accepted) in [(vec![], true), (vec![Action::Write, Action::Seal], false)] {
        let mut world = World::new();
        world.act(Action::Border);
        world.act(Action::Tick(vec![0], 2));
        let (begin, fence) = (world.replace(), world.table().fence());
        world.act(Action::Tick(vec![0], 2));
        seals.into_iter().for_each(|action| world.act(action));
        assert_eq!(world.commit(begin).is_ok(), is_accepted);
        if is_accepted {
            world.commit(TableOp::FinishLoad { load: LoadId(0), files: 0 }).unwrap();
            assert_eq!(world.table().tombstones[0].fence, fence);
        }
    }
}

#[test]
fn a_replace_undoes_no_load_however_many_changes_have_followed() {
    for (loaded_hour, later_changes) in [(0, 0), (0, 17_000), (2, 17_000)] {
        let mut world = World::new();
        world.commit(world.replace()).unwrap();
        world.act(Action::Load(loaded_hour, false));
        let read_at = Version(world.catalog.version.0 - 1);
        (0..later_changes).for_each(|_| world.act(Action::Delete(5, 5)));
        let changed = world.table().time_changed_after(read_at);
        assert!(changed.overlaps(hour(loaded_hour)) && !changed.overlaps(hour(1)));
        assert_eq!(world.commit(TableOp::FinishLoad { load: LoadId(0), files: 0 }).is_ok(), loaded_hour != 0);
    }
}

#[test]
fn live_rows_are_the_tables_rows() {
    for seed in 0..1_000 {
        let (mut world, mut random) = (World::new(), StdRng::seed_from_u64(seed));
        for _ in 0..24 {
            world.act(any_action(&mut random));
            world.check();
        }
        let restored: Catalog = decode(&encode(&world.catalog)).unwrap();
        assert_eq!(restored.tables[&TABLE].live(), world.table().live());
    }
}

#[test]
fn segments_and_the_live_tail_are_the_tables_rows() {
    let mut sealed_by_shard = 0;
    for seed in 0..2_000 {
        let (mut world, mut random) = (World::new(), StdRng::seed_from_u64(seed));
        world.act(Action::Border);
        for _ in 0..24 {
            let action = match (random.random_range(0..12), any_action(&mut random)) {
                (0, _) => Action::Border,
                (1 | 2, _) => Action::Write,
                (3..6, _) => Action::Seal,
                (_, Action::Load(hour, _)) => Action::Replace(hour),
                (_, action) => action,
            };
            world.act(action);
            world.by_version.clear();
            world.check();
        }
        sealed_by_shard += world
            .table()
            .timeline
            .iter()
            .filter(|it| matches!(it.origin, baton_catalog::Origin::LiveShard { .. }))
            .count();
        let restored: Catalog = decode(&encode(&world.catalog)).unwrap();
        assert_eq!(
            (restored.tables[&TABLE].live(), &restored.tables[&TABLE].tails),
            (world.table().live(), &world.table().tails)
        );
    }
    assert!(sealed_by_shard > 500, "only {sealed_by_shard} rows were sealed by their shard");
}

/// A world whose two rows have been written by their shard.
fn world_with_written_seal() -> World {
    let mut world = World::new();
    [Action::Border, Action::Tick(vec![2, 3], 2), Action::Write].into_iter().for_each(|it| world.act(it));
    world
}

#[test]
fn a_seal_by_shard_needs_all_rows_and_leaves_later_ticks() {
    let mut world = world_with_written_seal();
    world.act(Action::Tick(vec![4], 2));
    let seal = world.written.clone().unwrap();
    let short = ShardSeal { files: vec![seal.files[0][1..].to_vec()], ..seal.clone() };
    assert!(matches!(world.commit(TableOp::SealShards(short)), Err(Refusal::Invalid(_))));
    world.commit(TableOp::SealShards(seal.clone())).unwrap();
    assert!(matches!(world.commit(TableOp::SealShards(seal)), Err(Refusal::Stale(_))));
    assert_eq!(world.table().tail_ticks(), Some(TickNumber(1)..TickNumber(2)));
    assert!(world.table().tails.iter().map(|it| (it.cut.0, it.sealed.0, it.saved.0)).eq([(1, 1, 2), (1, 1, 1)]));
    world.check();
}

#[test]
fn shards_seal_no_ticks_among_which_a_replacement_has_begun() {
    use Action::*;
    let mut world = World::new();
    [Border, Tick(vec![2], 2), Replace(2), Tick(vec![2], 2), Write].into_iter().for_each(|it| world.act(it));
    assert!(matches!(world.commit(TableOp::SealShards(world.written.clone().unwrap())), Err(Refusal::Stale(_))));
    [Border, HandOff(0), HandOff(0), Tick(vec![2], 2), Write, Seal, Replace(2)]
        .into_iter()
        .for_each(|it| world.act(it));
    assert_eq!(world.table().tails[0].cut, Offset(3), "the ticks after its fence are sealed while it is open");
    assert_eq!(world.in_segments(&Intervals::all()).len(), 2);
    world.check();
}

#[test]
fn a_deletion_in_the_commit_of_a_seal_hides_its_rows() {
    let mut world = world_with_written_seal();
    let seal = Op::Table(TABLE, TableOp::SealShards(world.written.clone().unwrap()));
    let delete = Op::Table(TABLE, TableOp::Delete { interval: hour(2), filter: Filter::TRUE, probe: None });
    let mut draft = Draft::new(&world.catalog, HOUR, 0);
    assert_eq!(draft.add([delete.clone(), seal.clone()]), Err(Refusal::NextCommit));
    draft.add([seal, delete]).unwrap();
    world.catalog = draft.catalog().clone();
    assert_eq!(world.in_segments(&Intervals::all()), [(3 * HOUR, 3)]);
}

#[test]
fn ticks_answer_after_their_handoff_and_after_a_deletion_of_all_time() {
    let mut world = World::new();
    let before = world.catalog.version;
    [Action::Tick(vec![2, 3], 2), Action::HandOff(0)].into_iter().for_each(|it| world.act(it));
    let refresh = world.table().live_since(before, &Intervals::all()).unwrap();
    assert_eq!(world.read(&refresh).len(), 2);
    assert_eq!(world.table().tail_pieces_of(&refresh.piece(Shard(0)).unwrap()), None);
    assert_eq!(world.read(&world.table().live_in(&hour(2).into()).unwrap()).len(), 1);

    [Action::Delete(0, HOURS), Action::Tick(vec![4, 4], 2)].into_iter().for_each(|it| world.act(it));
    assert!(
        world.table().live_since(before, &Intervals::all()).is_none()
            && world.table().live_in(&hour(2).into()).is_none()
    );
    let new_time = world.table().live_in(&hour(4).into()).unwrap();
    assert_eq!(new_time.ticks, TickNumber(1)..TickNumber(2));
    let pieces = world.table().tail_pieces_of(&new_time.piece(Shard(0)).unwrap()).unwrap();
    assert!(pieces.iter().map(|it| it.offsets.clone()).eq([Offset(1)..Offset(2), Offset(1)..Offset(2)]));
}

#[test]
fn a_tick_commits_whole_or_not_at_all() {
    let mut world = World::new();
    let (tick, _) = world.tick(&[1, 1]);
    let mut refusal = |change: fn(&mut NewTick)| {
        let mut changed = tick.clone();
        change(&mut changed);
        world.commit(TableOp::SaveTick(changed)).unwrap_err()
    };
    assert_eq!(refusal(|it| it.checkpoints[1].epoch = Epoch(9)), Refusal::Fenced);
    assert!(matches!(refusal(|it| it.checkpoints[1].partition = Partition(0)), Refusal::Invalid(_)));
    assert!(matches!(refusal(|it| it.checkpoints.clear()), Refusal::Invalid(_)));
    assert!(matches!(refusal(|it| it.slices.as_mut().unwrap().by_shard[0].rows = 1), Refusal::Invalid(_)));
    assert_eq!((world.table().fence(), world.table().next_tick()), (vec![Offset(0); 2], TickNumber(0)));
    world.commit(TableOp::SaveTick(tick.clone())).unwrap();
    assert!(matches!(world.commit(TableOp::SaveTick(tick)), Err(Refusal::Stale(_))), "rule 1");
    assert_eq!((world.table().fence(), world.table().next_tick()), (vec![Offset(1); 2], TickNumber(1)));
}

use super::{
    State, check,
    run::Run,
    shard::{HeldShard, Hole, Lack},
};
use baton_segment::{Rows, Segment, Split};
use baton_types::{
    FileId, Interval, Intervals, Offset, TableId, TableSpec,
    live::{LivePiece, Shard, ShardingId, Slice, TickId, TickNumber},
};
use std::{ops::Range, sync::Arc};
use tokio::time::Instant;

fn spec() -> TableSpec {
    let columns = r#"[{"name": "__time", "type": "timestamp", "format": "epoch_ms"}]"#;
    TableSpec::from_json(&format!(r#"{{"name": "t", "columns": {columns}}}"#)).unwrap()
}

/// One row, whose time is the tick's number.
fn slice(tick: u64) -> Segment {
    let mut rows = Rows::new(&spec());
    baton_decode::push_json(&mut rows, &spec(), format!(r#"{{"__time": {tick}}}"#).as_bytes(), Offset(0)).unwrap();
    rows.write(&Split::default()).unwrap().remove(0)
}

fn list(shard: &mut HeldShard, tick: u64, id: u64) {
    let listed = Slice { checksum: slice(tick).file_ref(FileId::default()).checksum, rows: 1 };
    let spans = Interval::new(tick as i64, tick as i64 + 1).into();
    shard.list(TickNumber(tick), Hole { id: TickId(id), slice: listed, spans, listed_at: Instant::now() });
}

fn merge(shard: &mut HeldShard) {
    while let Some(inputs) = shard.start_merge(u64::MAX) {
        shard.finish_merge(&inputs, Run::merged(&spec(), &inputs, u64::MAX).unwrap());
    }
}

/// Has these ticks, merged, but for the slices of the `holes`.
fn shard_with(ticks: Range<u64>, holes: &[u64]) -> HeldShard {
    let mut shard = HeldShard::default();
    for tick in ticks {
        list(&mut shard, tick, tick);
        assert!(holes.contains(&tick) || shard.fill(TickNumber(tick), slice(tick)));
        merge(&mut shard);
    }
    shard
}

fn piece(Range { start, end }: Range<u64>) -> LivePiece {
    let (ticks, first, last) = (TickNumber(start)..TickNumber(end), TickId(start), TickId(end - 1));
    LivePiece {
        table: TableId(1),
        sharding: ShardingId(1),
        shard: Shard(0),
        ticks,
        first,
        last,
        intervals: Intervals::all(),
    }
}

/// The ticks whose rows a piece gets.
fn read(shard: &HeldShard, piece: &LivePiece) -> Result<Vec<u64>, Lack> {
    let mut rows = Rows::new(&spec());
    for (_, input) in shard.select(piece)? {
        rows.push_section(&input.segment, 0, baton_scan::visible_rows(&input).unwrap()).unwrap();
    }
    let count = |tick: &u64| {
        let at_tick = |segment| baton_scan::Input {
            intervals: Interval::new(*tick as i64, *tick as i64 + 1).into(),
            ..baton_scan::Input::whole(segment, 0)
        };
        let all = rows.write(&Split::default()).unwrap().into_iter().map(at_tick);
        all.map(|input| baton_scan::visible_rows(&input).unwrap().map_or(rows.len(), |it| it.len())).sum()
    };
    Ok((0..shard.next().0).flat_map(|tick| std::iter::repeat_n(tick, count(&tick))).collect())
}

#[test]
fn any_range_of_ticks_is_read_exactly_from_few_runs_though_slices_come_late() {
    let mut shard = shard_with(3..140, &[5, 70]);
    for late in [70, 5] {
        assert!(shard.fill(TickNumber(late), slice(late)));
    }
    for tick in 140..150 {
        list(&mut shard, tick, tick);
        shard.fill(TickNumber(tick), slice(tick));
        merge(&mut shard);
    }
    assert_eq!(shard.runs(), 2 + 2 + 3, "147 is 223 in octal");
    for ticks in [3..150, 5..6, 4..71, 6..70, 66..141, 149..150] {
        assert_eq!(read(&shard, &piece(ticks.clone())), Ok(ticks.collect()));
    }
}

#[test]
fn what_is_lacking_is_named() {
    let mut shard = shard_with(10..30, &[20]);
    assert_eq!(read(&shard, &piece(9..15)), Err(Lack::Dropped(TickNumber(10))));
    assert_eq!(read(&shard, &piece(25..31)), Err(Lack::Unlisted(TickNumber(30))));
    assert!(matches!(read(&shard, &piece(15..25)), Err(Lack::Hole(TickNumber(20), _))));
    let other_time = LivePiece { intervals: Interval::new(21, 99).into(), ..piece(20..23) };
    assert_eq!(read(&shard, &other_time), Ok(vec![21, 22]));
    shard.drop_before(TickNumber(12));
    assert_eq!(read(&shard, &piece(11..14)), Err(Lack::Dropped(TickNumber(12))));
    assert_eq!(read(&shard, &piece(12..14)), Ok(vec![12, 13]));
}

#[test]
fn a_slice_counts_only_with_the_listed_checksum_and_whole_bytes() {
    let mut shard = shard_with(0..2, &[1]);
    assert!(!shard.fill(TickNumber(1), slice(7)) && !shard.fill(TickNumber(0), slice(0)));
    assert!(matches!(read(&shard, &piece(0..2)), Err(Lack::Hole(..))));
    let mut damaged = slice(1).bytes().to_vec();
    damaged[0] ^= 1;
    assert!(check(slice(1).bytes().clone()).is_ok() && check(damaged.into()).is_err());
    let runs = [0, 1].map(|it| Arc::new(Run::of_slice(slice(it), TickNumber(it), Intervals::all(), Instant::now())));
    let labelled = Run::merged(&spec(), &runs, u64::MAX).unwrap().input(&piece(0..2).ticks, &Intervals::all());
    assert!(check(labelled.unwrap().segment.bytes().clone()).is_err());
}

#[test]
fn ticks_of_another_history_are_never_mixed_in() {
    let mut shard = shard_with(0..5, &[]);
    assert_eq!(read(&shard, &LivePiece { first: TickId(99), ..piece(1..4) }), Err(Lack::OtherHistory));
    assert_eq!(read(&shard, &LivePiece { last: TickId(99), ..piece(1..4) }), Err(Lack::OtherHistory));
    list(&mut shard, 3, 3);
    assert_eq!(read(&shard, &piece(0..5)), Ok(vec![0, 1, 2, 3, 4]), "a tick may be listed twice");
    list(&mut shard, 3, 99);
    assert_eq!((read(&shard, &piece(0..3)), shard.runs()), (Err(Lack::Dropped(TickNumber(3))), 0));
}

#[test]
fn the_largest_shard_gives_up_its_oldest_runs_to_fit() {
    let (large, small) = (shard_with(0..7, &[]), shard_with(0..2, &[]));
    let (most_bytes, shards) = (large.bytes(), [(Shard(0), large), (Shard(1), small)].into());
    let (spec, sharding, tick) = (spec().into(), ShardingId(1), TickNumber(0));
    let table = super::HeldTable { spec, sharding, shards, remembered_from: tick, forgettable_before: tick };
    let mut state = State { tables: [(TableId(1), table)].into(), ..State::default() };
    state.fit(most_bytes);
    let shards: Vec<_> = state.shards_mut().collect();
    assert!(shards.iter().map(|it| it.bytes()).sum::<u64>() <= most_bytes);
    assert!(matches!(read(shards[0], &piece(1..7)), Err(Lack::Dropped(_))));
    assert_eq!((read(shards[0], &piece(3..7)), read(shards[1], &piece(0..2))), (Ok(vec![3, 4, 5, 6]), Ok(vec![0, 1])));
}

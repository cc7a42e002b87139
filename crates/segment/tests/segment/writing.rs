//! What goes in comes out: sorted, split, merged and described.

use crate::model::{self, Row, for_seeds, time};
use arrow_array::{ArrayRef, BinaryArray, Float64Array, Int64Array, RecordBatch};
use baton_segment::{Error, Rows, Segment, Split, SummaryWriter};
use baton_types::{
    Content, DRAW, FileId, Interval, Intervals, Level, OFFSET, Offset, Partition, SegmentMeta, Summary, TIME, Value,
    sample::DrawGenerator,
    scan::Filter,
    time::{DAY, SECOND},
};
use rand::{RngExt, seq::IndexedRandom};
use std::sync::Arc;

fn at_times(times: impl Iterator<Item = i64>) -> Vec<Row> {
    times
        .map(|time| [time, time % 5].map(Value::Long))
        .map(|[time, l]| vec![time, Value::Null, Value::Null, l, Value::Null, Value::Null])
        .collect()
}

fn spans(file: &Segment) -> Intervals {
    file.describe(FileId::default()).unwrap().spans
}

#[test]
fn files_hold_the_rows_and_describe_them() {
    for_seeds(120, |random| {
        let spec = model::any_spec(random);
        let rows = model::generate(random, &spec);
        let mut edges: Vec<_> = (0..random.random_range(0..4)).map(|_| time(rows.choose(random).unwrap())).collect();
        edges.sort();
        let most_rows = random.random_range(rows.len().div_ceil(5)..=2 * rows.len());
        let split = Split {
            most_rows,
            edges,
            strays_apart: random.random(),
            time_buckets: random.random(),
            ..Split::default()
        };
        let mut all = Vec::new();
        for written in model::gather(&spec, &rows).write(&split).unwrap() {
            let part = written.describe(FileId::default()).unwrap();
            let file = Segment::open(written.bytes().clone(), &part.file).unwrap();
            file.verify().unwrap();
            let rows = model::read(&spec, &file);
            assert!(rows.len() <= most_rows && rows.iter().all(|row| part.spans.contains(time(row))));
            assert!(part.spans.as_slice().len() <= SegmentMeta::MAX_SPANS && part.rows() == rows.len() as u64);
            let hull = part.spans.hull();
            assert!(split.strays_apart || split.edges.iter().all(|&edge| edge <= hull.from || edge >= hull.to));
            if let Content::Rows { key: Some(key), .. } = part.content {
                let i = spec.columns.iter().position(|column| column.name == spec.sort_by[0]).unwrap();
                let values = || rows.iter().map(|row| &row[i]).filter(|value| **value != Value::Null);
                assert_eq!((values().min(), values().max()), (Some(&key.min), Some(&key.max)));
            }
            all.extend(rows);
        }
        assert!(model::sorted(all) == model::sorted(rows));
    });
}

#[test]
fn a_bucket_is_sorted_stably_by_the_key_and_then_time() {
    for_seeds(80, |random| {
        let spec = model::any_spec(random);
        let mut rows = model::generate(random, &spec);
        rows.iter_mut().for_each(|row| row[0] = Value::Long(time(row).rem_euclid(SECOND)));
        let written = model::read(&spec, &model::write(&spec, &rows));
        let position = |name| spec.columns.iter().position(|column| &column.name == name).unwrap();
        let key: Vec<_> = spec.sort_by.iter().map(position).chain([0]).collect();
        rows.sort_by(|a, b| key.iter().map(|&i| &a[i]).cmp(key.iter().map(|&i| &b[i])));
        assert!(written == rows);
    });
}

#[test]
fn merging_gives_the_same_bytes_as_writing_at_once() {
    for_seeds(60, |random| {
        let spec = model::any_spec(random);
        let (mut merged, mut all) = (Rows::new(&spec), Vec::new());
        for _ in 0..random.random_range(1..4) {
            let mut older = spec.clone();
            older.sort_by.clear();
            older.columns = spec.columns[..random.random_range(4..=6)].to_vec().into();
            let file = model::write(&older, &model::generate(random, &older));
            let (rows, share) = (model::read(&spec, &file), *[0.0, 0.01, 0.7, 1.0, 1.0].choose(random).unwrap());
            let selection: Vec<_> = (0..rows.len() as u32).filter(|_| random.random_bool(share)).collect();
            all.extend(selection.iter().map(|&row| rows[row as usize].clone()));
            merged.push_section(&file, 0, (share < 1.0).then_some(selection)).unwrap();
        }
        let own = model::generate(random, &spec);
        merged.push_batch(&model::batch(&spec, &own)).unwrap();
        all.extend(own);
        assert!(merged.write(&Split::default()).unwrap()[0].bytes() == model::write(&spec, &all).bytes());
    });
}

#[test]
fn strays_share_one_file_and_leave_the_bulk_tight() {
    let now = 20_000 * DAY;
    let times = (0..10_000).map(|i| if i % 100 == 0 { now + (i / 100 - 80) * DAY + DAY / 2 } else { now + i });
    let split = Split { strays_apart: true, ..Split::default() };
    let files = model::gather(&model::spec(&["l"]), &at_times(times)).write(&split).unwrap();
    assert_eq!(files.iter().map(|file| file.sections()[0].rows()).collect::<Vec<_>>(), [9_900, 100]);
    assert_eq!(spans(&files[0]), Interval::new(now + 1, now + 10_000).into());
}

#[test]
fn a_late_row_does_not_stretch_the_spans() {
    let file = model::write(&model::spec(&["l"]), &at_times((DAY..DAY + 1_500).chain([7])));
    assert_eq!(spans(&file).as_slice(), [Interval::new(7, SECOND), Interval::new(DAY, DAY + 1_500)]);
}

#[test]
fn big_outputs_are_cut_at_the_edges_of_buckets() {
    let times = Arc::new(Int64Array::from_iter_values((0..4 * DAY).step_by(100))) as ArrayRef;
    let mut rows = Rows::new(&model::spec(&[]));
    rows.push_batch(&RecordBatch::try_from_iter([(TIME, times)]).unwrap()).unwrap();
    let files = rows.write(&Split { most_rows: 2_000_000, ..Split::default() }).unwrap();
    assert_eq!(files.iter().map(|file| spans(file).hull().from).collect::<Vec<_>>(), [0, 2 * DAY]);
}

#[test]
fn offsets_are_kept_until_they_are_dropped() {
    let spec = model::spec(&[]);
    let mut rows = Rows::with_offsets(&spec);
    baton_decode::push_json(&mut rows, &spec, br#"{"__time": 1, "__offset": 5}"#, Offset(77)).unwrap();
    let file = rows.write(&Split::default()).unwrap().remove(0);
    assert_eq!(file.sections()[0].column(OFFSET).unwrap().unwrap().get(0), Some(77));
    let mut rows = Rows::new(&spec);
    rows.push_section(&file, 0, None).unwrap();
    assert!(rows.write(&Split::default()).unwrap()[0].sections()[0].column(OFFSET).unwrap().is_none());
}

fn draws(file: &Segment) -> Vec<i64> {
    let section = &file.sections()[0];
    (0..section.rows()).map(|row| section.column(DRAW).unwrap().unwrap().get(row).unwrap()).collect()
}

#[test]
fn an_event_draws_by_its_offset_and_keeps_its_draw_when_it_is_rewritten() {
    let spec = model::spec(&[]);
    let mut rows = Rows::of_partition(&spec, Partition(2));
    for time in 0..200 {
        baton_decode::push_json(
            &mut rows,
            &spec,
            format!(r#"{{"__time": {time}, "__draw": 30}}"#).as_bytes(),
            Offset(7 * time),
        )
        .unwrap();
    }
    let mut rewritten = Rows::new(&spec);
    rewritten.push_section(&rows.write(&Split::default()).unwrap()[0], 0, None).unwrap();
    let drawer = DrawGenerator::of_partition(&spec.name, Partition(2));
    let expected: Vec<_> = (0..200).map(|time| drawer.draw(7 * time)).collect();
    assert_eq!(draws(&rewritten.write(&Split::default()).unwrap()[0]), expected);
}

#[test]
fn a_loaded_file_gets_its_draws_once_and_for_less_than_two_bits_a_row() {
    const ROWS: i64 = 100_000;
    let (spec, drawer) = (model::spec(&[]), DrawGenerator::of_seed(5));
    let plain = model::write(&spec, &at_times(0..ROWS));
    let drawn = plain.with_draws(drawer).unwrap();
    drawn.verify().unwrap();
    assert_eq!(model::read(&spec, &drawn), model::read(&spec, &plain));
    assert_eq!(draws(&drawn), (0..ROWS as u64).map(|row| drawer.draw(row)).collect::<Vec<_>>());
    assert!(drawn.bytes().len() - plain.bytes().len() < ROWS as usize / 4);
    assert!(matches!(drawn.with_draws(drawer), Err(Error::Input(_))));
}

#[test]
fn zeros_and_nans_have_one_form() {
    let (spec, mut rows) = (model::spec(&[]), at_times(0..2));
    (rows[0][4], rows[1][4]) = (Value::Double(-0.0), Value::Double(-f64::NAN));
    let read = model::read(&spec, &model::write(&spec, &rows));
    assert_eq!([&read[0][4], &read[1][4]], [&Value::Double(0.0), &Value::Double(f64::NAN)]);
}

#[test]
fn a_batch_that_does_not_fit_changes_nothing() {
    let longs = |values: &[Option<i64>]| Arc::new(Int64Array::from(values.to_vec())) as ArrayRef;
    let mut rows = Rows::new(&model::spec(&[]));
    for columns in [
        vec![("l", longs(&[Some(1)]))],
        vec![(TIME, longs(&[Some(1), None]))],
        vec![(TIME, longs(&[Some(Interval::ALL.to)]))],
        vec![(TIME, longs(&[Some(1)])), ("l", Arc::new(Float64Array::from(vec![1.0])))],
    ] {
        assert!(matches!(rows.push_batch(&RecordBatch::try_from_iter(columns).unwrap()), Err(Error::Input(_))));
    }
    assert!(rows.memory() == 0 && rows.write(&Split::default()).unwrap().is_empty());
}

#[test]
fn summaries_keep_their_sections_order_and_sketches() {
    let sketches = BinaryArray::from_opt_vec(vec![Some(b"\xff\0"), None, Some(b"")]);
    let columns: [(_, ArrayRef); 2] =
        [(TIME, Arc::new(Int64Array::from(vec![2, 1, 0]))), ("HLL(x)", Arc::new(sketches))];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let (mut rows, mut writer) = (Rows::with_schema(&batch.schema()).unwrap(), SummaryWriter::default());
    for level in [Level::Minute, Level::Hour, Level::Day] {
        writer.push(&Summary::groups(Filter::TRUE, Vec::new(), []), level, &rows, &[TIME]).unwrap();
        rows.push_batch(&batch).unwrap();
    }
    let file = writer.finish(&Interval::new(0, 50).into()).unwrap();
    let Content::Summaries(sections) = file.describe(FileId::default()).unwrap().content else { panic!() };
    assert_eq!(
        sections.iter().map(|it| (it.level, it.rows)).collect::<Vec<_>>(),
        [(Some(Level::Hour), 3), (Some(Level::Day), 6)]
    );
    assert_eq!(spans(&file), Interval::new(0, 50).into());
    let column = file.sections()[0].column("HLL(x)").unwrap().unwrap();
    let read = [0, 1, 2].map(|row| column.get(row).map(|code| column.dictionary().get(code as u32)));
    let read = read.each_ref().map(Option::as_deref);
    assert_eq!(read, [Some(&b""[..]), None, Some(b"\xff\0")]);
}

#[test]
fn a_tenants_rows_are_divided_by_their_own_number_alone() {
    const MOST_ROWS: usize = 100;
    for_seeds(40, |random| {
        let spec = baton_types::TableSpec { sorts_by_tenant: true, ..model::spec(&["l"]) };
        let sizes: Vec<usize> = (0..12).map(|_| *[1, 30, 99, 100, 101, 250].choose(random).unwrap()).collect();
        let mut rows = Vec::new();
        for (tenant, &size) in sizes.iter().enumerate() {
            let mut own = at_times(0..size as i64);
            own.iter_mut().for_each(|row| row[3] = Value::Long(tenant as i64));
            rows.extend(own);
        }
        let files = model::gather(&spec, &rows).write(&Split { most_rows: MOST_ROWS, ..Split::default() }).unwrap();
        let files: Vec<_> = files.iter().map(|file| model::read(&spec, file)).collect();
        assert!(files.iter().all(|file| file.len() <= MOST_ROWS));
        for (tenant, size) in sizes.into_iter().enumerate() {
            let own_in = |file: &Vec<Row>| file.iter().filter(|row| row[3] == Value::Long(tenant as i64)).count();
            let pieces: Vec<_> = files.iter().map(own_in).filter(|&count| count > 0).collect();
            let expected = match size {
                101 => vec![50, 51],
                250 => vec![83, 83, 84],
                _ => vec![size],
            };
            assert_eq!(pieces, expected);
        }
    });
}

#[test]
fn dictionaries_are_sorted_and_merged_however_alike_their_values_are() {
    let columns = r#"[{"name": "__time", "type": "timestamp"}, {"name": "s", "type": "string"}]"#;
    let spec = baton_types::TableSpec::from_json(&format!(r#"{{"name": "t", "columns": {columns}}}"#)).unwrap();
    for_seeds(24, |random| {
        // Values end in zeros, are each other's prefixes, and differ just before or after the bytes that are compared as numbers.
        let (shared, parts) = ("p".repeat(random.random_range(0..20)), ["\0", "a", "é", "aaaaaaa", "\0\0\0\0\0\0\0\0"]);
        let count = *[30, 700, 20_000].choose(random).unwrap();
        let text = |_| {
            let ending: String = (0..random.random_range(0..9)).map(|_| *parts.choose(random).unwrap()).collect();
            if random.random_ratio(1, 20) { Value::Null } else { Value::String(format!("{shared}{ending}")) }
        };
        let rows: Vec<Row> = (0..count).map(text).zip(0..).map(|(text, time)| vec![Value::Long(time), text]).collect();
        let write = |rows: Rows| rows.write(&Split::default()).unwrap().remove(0);
        let mut parts = rows.chunks(random.random_range(count / 30..count));
        let mut merged = model::gather(&spec, parts.next_back().unwrap());
        parts.for_each(|part| merged.push_section(&write(model::gather(&spec, part)), 0, None).unwrap());
        let merged = write(merged);
        merged.verify().unwrap();
        assert!(model::read(&spec, &merged) == rows);
    });
}

#[test]
fn rows_are_cut_by_shard_and_each_file_tells_its_own() {
    for_seeds(40, |random| {
        let (name, position) = *[("l", 3), ("s", 1)].choose(random).unwrap();
        let spec = baton_types::TableSpec { sorts_by_tenant: true, ..model::spec(&[name]) };
        let key = baton_types::ShardKey { column: spec.column(name).unwrap().clone(), seed: random.random() };
        let division = baton_types::Division { key, bits: random.random_range(1..5) };
        let mut rows = at_times((0..3_000).map(|it| it * SECOND));
        for row in &mut rows {
            row[position] = match random.random_range(0..200) {
                0 => Value::Null,
                tenant if name == "l" => Value::Long(tenant),
                tenant => Value::String(tenant.to_string()),
            };
        }
        let gathered = model::gather(&spec, &rows);
        assert_eq!(gathered.write(&Split::default()).unwrap()[0].tenant_range(&division).unwrap(), None);
        let split =
            Split { most_rows: 200, edges: vec![900 * SECOND], division: Some(division.clone()), ..Split::default() };
        let mut read = Vec::new();
        for file in gathered.write(&split).unwrap() {
            let (shard, own) = (file.tenant_range(&division).unwrap().unwrap(), model::read(&spec, &file));
            let mut buckets = own.iter().filter_map(|row| division.key.bucket_of(&row[position]));
            assert!(own.len() <= 200 && buckets.all(|bucket| division.index_of(bucket) == shard.index));
            read.extend(own);
        }
        read.sort_by_key(time);
        assert_eq!(read, rows);
    });
}

//! Tenants with whole blocks of their own, whose scans run in place and skip blocks.

use crate::{
    check,
    draw::{Draw, segment},
    for_each_seed, is_visible, lines,
    reference::{self, Row},
    rot,
    row_filters::{column, restricted},
    run_apart, suits, summarise,
};
use baton_scan::{Input, Limits, Pool, Stats, run_here, summary};
use baton_segment::{Compression, Split};
use baton_types::{
    ColumnType, Interval, Level, QueryError, TIME, TableSpec, Value,
    scan::{Filter, Output, Priority, Scan},
    work_budget,
};
use std::{
    pin::pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

fn text(text: &str) -> Value {
    Value::String(text.into())
}

fn is(name: &str, value: &str) -> Filter {
    Filter::In(column(name, ColumnType::String), vec![text(value)])
}

/// The scan of a user from whom a tenth of the rows are hidden.
pub fn without_one_tenant(scan: Scan) -> Scan {
    restricted(&Filter::Not(Box::new(is("tenant", "t0"))), scan)
}

fn table(draw: &mut Draw) -> TableSpec {
    let names = |names: &[&str]| names.iter().map(|&it| it.into()).collect();
    let sort_by = names(draw.pick(&[&["tenant"][..], &["tenant", "name"], &["tenant", "small", "word"]]));
    TableSpec { sort_by, indexes: names(&["name", "large", "word"]), sorts_by_tenant: true, ..draw.table() }
}

fn rows_of(draw: &mut Draw, tenant: &str, count: usize) -> Vec<Row> {
    let spec = draw.table();
    let mut rows: Vec<_> = std::iter::repeat_with(|| draw.file(&spec, count).1).flatten().take(count).collect();
    rows.iter_mut().for_each(|row| _ = row.insert("tenant", text(tenant)));
    rows
}

fn file(spec: &TableSpec, parts: &[&[Row]]) -> Input {
    let file = segment(spec, &parts.concat(), Compression::Full, &Split { time_buckets: false, ..Split::default() });
    file.segment.verify().unwrap();
    file
}

/// A scan that often looks up a value which one of these rows has.
fn scan_for(draw: &mut Draw, rows: &[Row]) -> Scan {
    let mut scan = draw.scan(&[]);
    let (name, kind) = draw.pick(&[("name", ColumnType::String), ("large", ColumnType::Long)]);
    match (&rows[draw.below(rows.len())][name], draw.below(4)) {
        (Value::Null, _) | (_, 0 | 1) => {}
        (_, 2) => scan.filter = Filter::TRUE,
        (value, _) => scan.filter = Filter::In(column(name, kind), vec![value.clone()]),
    }
    scan
}

#[test]
fn a_large_tenants_scans_agree_with_the_reference() {
    for_each_seed(|seed| {
        let mut draw = Draw::new(seed);
        let spec = table(&mut draw);
        let sizes = [("a", 1 + draw.below(3_000)), ("m", if seed % 6 == 0 { 70_000 } else { 4_000 }), ("z", 1_500)];
        let rows = sizes.map(|(tenant, count)| rows_of(&mut draw, tenant, count)).concat();
        let whole = file(&spec, &[&rows]);
        let others = Filter::In(column("tenant", ColumnType::String), vec![text("a"), text("z")]);
        for _ in 0..12 {
            let row_filter = draw.pick(&[is("tenant", "m"), Filter::Not(Box::new(others.clone())), others.clone()]);
            let scan = restricted(&row_filter, scan_for(&mut draw, &rows));
            let input = if draw.below(2) == 0 { draw.part_of(&whole) } else { whole.clone() };
            let visible: Vec<_> = rows.iter().filter(|row| is_visible(&input, row)).collect();
            check(seed, &scan, &visible, run_apart(&mut draw, &scan, &[input]));
        }
    });
}

/// All that a user can learn from a scan: its rows in their order or its error, and the memory at which it would be refused.
fn reply(scan: &Scan, inputs: &[Input]) -> Result<(Vec<Vec<Value>>, usize), QueryError> {
    let (partial, _) = run_here(scan, inputs, Limits::default())?;
    Ok((lines(&partial.finish(scan)?), partial.heap_bytes()))
}

/// The hidden rows differ in their number too, so the tenant's own fall into blocks in other ways.
#[test]
fn nothing_in_a_tenants_reply_depends_on_its_neighbours() {
    let pool = Pool::new(1, 1 << 30);
    for_each_seed(|seed| {
        let (mut draw, runtime) = (Draw::new(seed), tokio::runtime::Builder::new_current_thread().build().unwrap());
        let spec = if seed % 4 == 0 { draw.table() } else { table(&mut draw) };
        let own = [draw.pick(&[5, 300]), 3_500].map(|count| rows_of(&mut draw, "m", count));
        let mut world = |most: usize, longest: usize| {
            own.each_ref().map(|own| {
                let count = 1 + draw.below(most);
                let [mut before, after] = ["a", "z"].map(|tenant| rows_of(&mut draw, tenant, count));
                before[0].insert("name", Value::String("x".repeat(longest)));
                file(&spec, &[&before, own, &after])
            })
        };
        let worlds = [world(1, 1), world(3_000, 1), world(700, 100_000)];
        for _ in 0..25 {
            let scan = Arc::new(restricted(&is("tenant", "m"), scan_for(&mut draw, &own[1])));
            let assert_alike = |what: &str, learn: &dyn Fn(&[Input; 2]) -> Result<_, _>| {
                let [first, others @ ..] = worlds.each_ref().map(learn);
                let sizes =
                    |it: &Result<(Vec<_>, usize), QueryError>| it.clone().map(|(rows, bytes)| (rows.len(), bytes));
                for other in others {
                    assert!(
                        first == other,
                        "seed {seed}, {what}, {:?} or {:?}: {scan:?}",
                        sizes(&first),
                        sizes(&other)
                    );
                }
            };
            assert_alike("raw rows", &|files| reply(&scan, files));
            assert_alike("a pool", &|files| {
                let limits = Limits { priority: Priority::Dashboard, ..Limits::default() };
                let (partial, _) = runtime.block_on(pool.run(scan.clone(), files.to_vec(), limits))?;
                Ok((lines(&partial.finish(&scan)?), 0))
            });
            let Some(definition) = draw.summary_for(&scan).filter(|it| it.validate(&spec).is_ok()) else { continue };
            if summary::answers(&definition, &scan) && suits(&scan, Level::Minute, Interval::ALL) {
                let summaries = |files: &[Input; 2]| files.clone().map(|it| summarise(&definition, Level::Minute, it));
                if worlds.iter().flat_map(summaries).any(|it| it.segment.sections()[0].summary().is_none()) {
                    continue;
                }
                // A summary is built from all rows together, so the last digits of its sums follow from where blocks end.
                assert_alike("summaries", &|files| {
                    reply(&scan, &summaries(files)).map(|(_, bytes)| (Vec::new(), bytes))
                });
            }
        }
    });
}

/// The time that a scan takes follows from the blocks that it examines.
#[test]
fn hidden_values_do_not_decide_which_blocks_are_read() {
    let mut draw = Draw::new(0);
    let [before, own, after] =
        [("a", 1_500), ("m", 36_000), ("z", 1_500)].map(|(it, count)| rows_of(&mut draw, it, count));
    let disguised = [(&before, "a"), (&after, "z")].map(|(rows, tenant)| {
        let mut others = rows_of(&mut draw, tenant, rows.len());
        for (other, row) in others.iter_mut().zip(rows) {
            other.extend([(TIME, row[TIME].clone()), ("name", Value::String(format!("n{}x", draw.below(3))))]);
        }
        others
    });
    for _ in 0..3 {
        let spec = table(&mut draw);
        let worlds = [file(&spec, &[&before, &own, &after]), file(&spec, &[&disguised[0], &own, &disguised[1]])];
        let work = |scan: Scan| -> [Option<Stats>; 2] {
            let scan = restricted(&is("tenant", "m"), scan);
            worlds.clone().map(|file| run_here(&scan, &[file], Limits::default()).ok().map(|(_, stats)| stats))
        };
        for _ in 0..60 {
            let scan = scan_for(&mut draw, &[&before[..9], &disguised[0][..9]].concat());
            let [one, other] = work(scan.clone());
            assert_eq!(one, other, "{scan:?}");
        }
        let [of_nobody, of_others] = work(Scan::count(is("name", "n1x")));
        assert_eq!(of_nobody, of_others);
        assert!(of_others.unwrap().blocks <= 4, "the tenant's own blocks were not skipped: {of_others:?}");
        assert!(disguised[0].iter().any(|row| reference::holds(&is("name", "n1x"), row).unwrap()));
    }
}

/// Steps of the work budget count the values that are measured. A scan whose first poll ends it has run on its caller.
#[test]
fn the_length_of_a_hidden_string_decides_neither_the_work_nor_its_thread() {
    let (mut draw, pool) = (Draw::new(2), Pool::new(1, 1 << 30));
    let (mut hidden, own, spec) = (rows_of(&mut draw, "a", 10), rows_of(&mut draw, "m", 500), table(&mut draw));
    let worlds = [1, 129, 1_025].map(|length| {
        hidden[0].extend(["name", "word"].map(|name| (name, Value::String("~".repeat(length)))));
        file(&spec, &[&hidden, &own])
    });
    let work = |scan: &Scan, input: &Input| {
        let steps = work_budget::within(u64::MAX, || {
            _ = reply(scan, std::slice::from_ref(input));
            u64::MAX - work_budget::left()
        });
        steps.unwrap()
    };
    let keys = vec![column("name", ColumnType::String)];
    let by_name = Scan { output: Output::Groups { keys, aggregates: Vec::new() }, ..Scan::count(Filter::TRUE) };
    let by_name = restricted(&is("tenant", "m"), by_name);
    for world in &worlds {
        assert!(work(&by_name, world) > own.len() as u64, "the tenant's strings were not measured");
        let limits = Limits { priority: Priority::Dashboard, ..Limits::default() };
        let run = pin!(pool.run(Arc::new(by_name.clone()), vec![world.clone()], limits));
        assert!(matches!(run.poll(&mut Context::from_waker(Waker::noop())), Poll::Ready(Ok(_))));
    }
    for _ in 0..200 {
        let scan = restricted(&is("tenant", "m"), scan_for(&mut draw, &own));
        let steps = worlds.each_ref().map(|world| work(&scan, world));
        assert_eq!(steps, [steps[0]; 3], "{scan:?}");
    }
}

#[test]
fn no_look_up_is_misled_by_rot_in_the_filters_of_blocks() {
    let mut draw = Draw::new(1);
    let rows = rows_of(&mut draw, "m", 36_000);
    let sound = file(&TableSpec { sort_by: vec!["tenant".into()], ..table(&mut draw) }, &[&rows]);
    let scan = restricted(&is("tenant", "m"), Scan::count(is("name", "n7")));
    let right = rot::outcome(&scan, &sound).unwrap();
    assert_ne!(right, Ok(vec![vec![Value::Long(0)]]));
    for start in (0..sound.segment.bytes().len()).step_by(4_096) {
        let (input, mut bytes) = rot::mapped(&sound);
        assert!(rot::outcome(&scan, &input).as_ref() == Some(&right));
        bytes[start..].iter_mut().take(4_096).for_each(|byte| *byte = 0);
        assert!(rot::outcome(&scan, &input).is_none_or(|it| it == right), "from byte {start}");
    }
}

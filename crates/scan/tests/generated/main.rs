//! Generated scans over generated files must agree with a row-by-row reference, however they are split, merged and
//! sent. `SEEDS=1000` runs more of them.

mod cells;
mod draw;
mod fingerprints;
mod ordered;
mod packed;
mod paged;
mod partitioned;
mod periods;
mod reference;
mod rot;
mod row_filters;
mod searches;
mod sieve;
mod sums;
mod tenants;
mod thin_rot;

use arrow_array::{Array, RecordBatch, cast::AsArray, types::*};
use arrow_schema::DataType;
use baton_scan::{Input, Limits, Partial, Pool, ScanError, run_here, summary, visible_rows};
use baton_segment::{Compression, Split, SummaryWriter};
use baton_types::{
    Grain, Interval, Intervals, Level, OFFSET, Offset, QueryError, Summary, TIME, TableSpec, Value,
    scan::{Aggregate, Expr, Filter, Function, Order, Output, Precision, Scan, Top},
    time::{self, DAY, HOUR, MINUTE},
};
use draw::Draw;
use reference::{Failure, Row, long, number};
use std::sync::Arc;

fn for_each_seed(test: impl Fn(u64) + Sync) {
    let seeds = std::env::var("SEEDS").map_or(48, |seeds| seeds.parse().unwrap());
    std::thread::scope(|scope| {
        for first in 0..8 {
            let test = &test;
            scope.spawn(move || (first..seeds).step_by(8).for_each(test));
        }
    });
}

/// Runs each seed twice: with any form of sets and chunks, and with those that are used beside nodes of the last release.
fn for_each_seed_and_form(test: impl Fn(u64, Draw) + Sync) {
    for_each_seed(|seed| {
        for has_released_forms in [false, true] {
            let mut draw = Draw::new(seed);
            draw.has_released_forms = has_released_forms;
            test(seed, draw);
        }
    });
}

fn lines(batch: &RecordBatch) -> Vec<Vec<Value>> {
    let value = |array: &dyn Array, row| match array.data_type() {
        _ if array.is_null(row) => Value::Null,
        DataType::Utf8 => Value::String(array.as_string::<i32>().value(row).into()),
        DataType::Int64 => Value::Long(array.as_primitive::<Int64Type>().value(row)),
        DataType::Float64 => Value::Double(array.as_primitive::<Float64Type>().value(row)),
        DataType::Boolean => Value::Boolean(array.as_boolean().value(row)),
        _ => Value::Long(array.as_primitive::<TimestampMillisecondType>().value(row)),
    };
    (0..batch.num_rows()).map(|row| batch.columns().iter().map(|array| value(array, row)).collect()).collect()
}

fn is_visible(input: &Input, row: &Row) -> bool {
    let (time, offset) = (long(row, TIME), Offset(long(row, OFFSET) as u64));
    let mut hiding =
        input.hidden.iter().filter(|it| it.interval.contains(time) && it.below.is_none_or(|it| offset < it));
    input.intervals.contains(time)
        && input.offsets.as_ref().is_none_or(|offsets| offsets.contains(&offset))
        && !hiding.any(|hidden| reference::holds(&hidden.filter, row).unwrap())
}

/// Scans each input by itself, and merges the partials in a random order, some over the wire.
fn run_apart(draw: &mut Draw, scan: &Scan, inputs: &[Input]) -> Result<Partial, QueryError> {
    let mut partials = vec![Partial::empty(scan)];
    for input in inputs {
        partials.push(run_here(scan, std::slice::from_ref(input), Limits::default())?.0);
    }
    loop {
        let mut one = partials.swap_remove(draw.below(partials.len()));
        if draw.below(2) == 0 {
            one = Partial::decode(scan, one.encode()).unwrap();
        }
        let into = draw.below(partials.len().max(1));
        match partials.get_mut(into) {
            None => return Ok(one),
            Some(other) if draw.below(2) == 0 => other.merge(scan, &one),
            Some(other) => other.absorb(scan, one),
        }
    }
}

/// Returns the result before `top`, sorted, if it is of groups and did not fail.
fn check(seed: u64, scan: &Scan, rows: &[&Row], partial: Result<Partial, QueryError>) -> Option<Vec<Vec<Value>>> {
    let context = format!("seed {seed}: {scan:?}");
    let of_rows = matches!(scan.output, Output::Rows(_));
    let outcome = partial.and_then(|it| Ok((it.finish(scan)?, it.finish(&Scan { top: None, ..scan.clone() })?)));
    let (expected, cut, mut all) = match (reference::run(scan, rows), outcome) {
        (Ok(expected), Ok((cut, all))) => (expected, lines(&cut), lines(&all)),
        (Err(_), Err(QueryError::Invalid(_))) | (Err(Failure::Possible), Ok(_)) => return None,
        (Err(_), Ok(_)) if of_rows && scan.top.is_some() => return None,
        (expected, outcome) => panic!("expected {:?}, got {:?}; {context}", expected.err(), outcome.err()),
    };
    all.sort();
    if of_rows && scan.top.is_some() {
        all = expected.iter().map(|line| line.iter().map(|it| it.0.clone()).collect()).collect();
    }
    assert_eq!(all.len(), expected.len(), "{context}");
    for (got, (wanted, slack)) in all.iter().flatten().zip(expected.iter().flatten()) {
        let near = *slack > 0.0 && slack.is_finite() && (number(got) - number(wanted)).abs() <= *slack;
        assert!(got == wanted || near, "{got} is not {wanted}; {context}");
    }
    if let Some(top) = &scan.top {
        let mut sorted = all.clone();
        let rest = (0..scan.kinds().len()).map(|column| Order { column, descending: false, nulls_first: false });
        let top =
            &Top { order: top.order.iter().copied().chain(rest.filter(|_| !top.order.is_empty())).collect(), ..*top };
        sorted.sort_by(|a, b| reference::order(top, a, b));
        sorted.truncate(top.limit.unwrap_or(u64::MAX) as usize);
        assert_eq!(cut.len(), sorted.len(), "{context}");
        for (got, wanted) in cut.iter().zip(&sorted) {
            assert!(reference::order(top, got, wanted).is_eq() && all.binary_search(got).is_ok(), "{got:?}; {context}");
        }
    }
    (!of_rows).then_some(all)
}

/// Estimates may differ from the truth, but not from each other.
fn assert_same_estimates(scan: &Scan, results: [Option<Vec<Vec<Value>>>; 2]) {
    let (Output::Groups { keys, aggregates }, [Some(a), Some(b)]) = (&scan.output, results) else { return };
    for (column, aggregate) in (keys.len()..).zip(aggregates) {
        if aggregate.function.has_large_state() {
            assert!(a.iter().zip(&b).all(|(a, b)| a[column] == b[column]), "{scan:?}");
        }
    }
}

fn files(draw: &mut Draw, spec: &TableSpec) -> Vec<(Input, Vec<Row>)> {
    [3, 200, 2_500, 5_000].map(|most| draw.file(spec, most)).into()
}

#[test]
fn sampled_scans_agree_with_the_reference() {
    for_each_seed(|seed| {
        let mut draw = Draw::new(seed);
        let spec = draw.table();
        let files = files(&mut draw, &spec);
        let inputs: Vec<_> = files.iter().map(|(input, _)| input.clone()).collect();
        let rows: Vec<_> = files.iter().flat_map(|(_, rows)| rows).collect();
        for _ in 0..10 {
            let (sampling, mut scan) = (draw.sampling(), draw.scan_of_plain_columns());
            scan.filter = Filter::All(vec![scan.filter, sampling.filter()]);
            if let Output::Groups { aggregates, .. } = &mut scan.output {
                let function = Function::Sum(sampling.inverse_probability());
                aggregates.push(Aggregate { function, filter: Filter::TRUE });
            }
            check(seed, &scan, &rows, run_apart(&mut draw, &scan, &inputs));
        }
    });
}

#[test]
fn raw_rows_agree_with_the_reference() {
    let pool = Pool::new(3, 1 << 30);
    for_each_seed_and_form(|seed, mut draw| {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let spec = draw.table();
        let files = files(&mut draw, &spec);
        for round in 0..80 {
            let is_plain = round >= 60;
            let scan = Arc::new(if is_plain { draw.scan_of_plain_columns() } else { draw.scan(&[]) });
            let (mut inputs, mut rows) = (Vec::new(), Vec::new());
            for (whole, all) in &files {
                let input = if is_plain && draw.below(2) == 0 { whole.clone() } else { draw.part_of(whole) };
                let before = rows.len();
                rows.extend(all.iter().filter(|row| is_visible(&input, row)));
                assert_eq!(visible_rows(&input).unwrap().map_or(all.len(), |it| it.len()), rows.len() - before);
                inputs.push(input);
            }
            let apart = check(seed, &scan, &rows, run_apart(&mut draw, &scan, &inputs));
            let pooled = runtime.block_on(pool.run(scan.clone(), inputs, Limits::default()));
            assert_same_estimates(&scan, [apart, check(seed, &scan, &rows, pooled.map(|it| it.0).map_err(Into::into))]);
        }
    });
}

/// A scan remembers the last row's bucket, so the rows come in no order of time.
#[test]
fn buckets_agree_with_the_reference_around_changes_of_the_clocks() {
    let changes = [
        ("Europe/Berlin", "2026-03-29T01:00:00Z"),
        ("Europe/Berlin", "2026-10-25T01:00:00Z"),
        ("America/Havana", "2026-03-08T05:00:00Z"),
        ("America/Havana", "2026-11-01T05:00:00Z"),
        ("America/St_Johns", "2010-11-07T02:31:00Z"),
        ("Australia/Lord_Howe", "2026-04-04T15:00:00Z"),
        ("Pacific/Apia", "2011-12-30T10:00:00Z"),
    ];
    for (seed, (zone, change)) in (0..).zip(changes) {
        let mut draw = Draw::new(seed);
        let spec = TableSpec { sort_by: vec!["price".into()], ..draw.table() };
        let first = time::parse(change).unwrap() - 3 * HOUR;
        let mut rows: Vec<_> = (0..3).flat_map(|_| draw.file(&spec, 2_000).1).collect();
        for row in &mut rows {
            row.insert(TIME, Value::Long(first + draw.below(6 * 60) as i64 * MINUTE));
        }
        // With so long a span, the buckets do not fit in a table.
        rows[0].insert(TIME, Value::Long(first + 100_000 * DAY));
        let input = draw::segment(&spec, &rows, Compression::Light, &Split { time_buckets: false, ..Split::default() });
        for length in [15 * MINUTE, 45 * MINUTE, HOUR, 2 * HOUR, 6 * HOUR, DAY] {
            let keys = vec![Expr::TimeFloor(Grain { zone: baton_types::Zone::named(zone), ..Grain::every(length) })];
            let aggregates = vec![Aggregate { function: Function::Rows, filter: Filter::TRUE }];
            let scan = Scan::new(Filter::TRUE, Output::Groups { keys, aggregates });
            let partial = run_apart(&mut draw, &scan, std::slice::from_ref(&input));
            assert!(check(seed, &scan, &rows.iter().collect::<Vec<_>>(), partial).is_some());
        }
    }
}

fn summarise(definition: &Summary, level: Level, input: Input) -> Input {
    summarise_with(definition, level, Precision::Fine, input)
}

/// The input itself if its sums do not fit, or if an expression fails on one of its rows.
fn summarise_with(definition: &Summary, level: Level, precision: Precision, input: Input) -> Input {
    let scan = summary::scan(definition, level).with_precision(precision);
    assert!(summary::answers(definition, &scan));
    let partial = match run_here(&scan, std::slice::from_ref(&input), Limits::default()) {
        Err(ScanError::Invalid(_)) => return input,
        folded => folded.unwrap().0,
    };
    let mut file = SummaryWriter::default();
    match summary::section(&mut file, definition, level, partial).unwrap() {
        true => Input::whole(file.finish(&Intervals::all()).unwrap(), 0),
        false => input,
    }
}

/// Each file stays raw, or is summarised directly, or by way of the finest level. First with fine sketches of quantiles, and
/// then with the coarse ones that earlier releases stored, unless the summary has none.
fn stored_forms(
    draw: &mut Draw,
    definition: &Summary,
    level: Level,
    raw: &[Input],
) -> (Vec<Input>, Option<Vec<Input>>) {
    let skipped: Vec<_> = raw.iter().map(|_| draw.pick(&[0, 0, 1, 1, 2])).collect();
    let build = |precision| {
        let build_one = |(input, &skipped): (&Input, &usize)| {
            let levels = &[Level::Minute, level][skipped..];
            levels.iter().fold(input.clone(), |input, &level| summarise_with(definition, level, precision, input))
        };
        raw.iter().zip(&skipped).map(build_one).collect()
    };
    let has_quantiles = definition.aggregates().iter().any(Aggregate::is_quantile);
    (build(Precision::Fine), has_quantiles.then(|| build(Precision::Coarse)))
}

/// The scan for each of the [`stored_forms`]. Coarse sketches must give what raw rows give to a coarse scan.
fn with_stored_forms<'a>(
    scan: &Scan,
    (fine, coarse): &'a (Vec<Input>, Option<Vec<Input>>),
) -> Vec<(Scan, &'a Vec<Input>)> {
    let coarse = coarse.iter().map(|inputs| (scan.clone().with_precision(Precision::Coarse), inputs));
    [(scan.clone(), fine)].into_iter().chain(coarse).collect()
}

fn suits(scan: &Scan, level: Level, window: Interval) -> bool {
    let mut suits = true;
    scan.for_each_input(&mut |it| suits &= !matches!(it, Expr::TimeFloor(grain) if !grain.is_made_of(level, window)));
    suits
}

#[test]
fn summaries_agree_with_their_rows() {
    for_each_seed_and_form(|seed, mut draw| {
        let (spec, (definition, level)) = (draw.table(), draw.summary());
        let files = files(&mut draw, &spec);
        let rows: Vec<_> = files.iter().flat_map(|file| &file.1).collect();
        let times = || rows.iter().map(|row| long(row, TIME));
        let window = Intervals::from(Interval::new(times().min().unwrap(), times().max().unwrap() + 1));
        let raw: Vec<_> = files.iter().map(|file| file.0.clone()).collect();
        let stored = stored_forms(&mut draw, &definition, level, &raw);
        let measured =
            definition.aggregates().iter().filter_map(|it| it.function.arguments().first()?.as_column().cloned());
        let measured: Vec<_> = measured.collect();
        draw.columns.retain(|column| definition.keys().contains(&Expr::Column(column.clone())));
        let window = window.widen(&level.grain()).hull();
        let scans: Vec<_> = (0..200).map(|_| draw.scan(&measured)).collect();
        for scan in scans.iter().filter(|it| summary::answers(&definition, it) && suits(it, level, window)).take(50) {
            for (scan, mixed) in with_stored_forms(scan, &stored) {
                let results =
                    [&raw, mixed].map(|inputs| check(seed, &scan, &rows, run_apart(&mut draw, &scan, inputs)));
                assert_same_estimates(&scan, results);
            }
        }
    });
}

/// The summary is made of one scan's own expressions. It must answer that scan, and variations on it, as raw rows do.
#[test]
fn computed_and_filtered_summaries_agree_with_their_rows() {
    for_each_seed_and_form(|seed, mut draw| {
        let spec = draw.table();
        let files = files(&mut draw, &spec);
        let rows: Vec<_> = files.iter().flat_map(|file| &file.1).collect();
        let raw: Vec<_> = files.iter().map(|file| file.0.clone()).collect();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let pool = Pool::new(2, 1 << 30);
        for _ in 0..12 {
            let scan = draw.scan(&[]);
            let Some(definition) = draw.summary_for(&scan).filter(|it| it.validate(&spec).is_ok()) else { continue };
            assert!(summary::answers(&definition, &scan), "seed {seed}: {definition:?} does not answer {scan:?}");
            let level = draw.pick(&Level::FINE_TO_COARSE);
            let stored = stored_forms(&mut draw, &definition, level, &raw);
            let mut scans: Vec<_> = (0..10).map(|_| draw.variation_of(&scan, &definition)).collect();
            scans.retain(|it| summary::answers(&definition, it) && suits(it, level, Interval::ALL));
            for (scan, mixed) in [&scan].into_iter().chain(&scans).flat_map(|it| with_stored_forms(it, &stored)) {
                let results =
                    [&raw, mixed].map(|inputs| check(seed, &scan, &rows, run_apart(&mut draw, &scan, inputs)));
                assert_same_estimates(&scan, results);
                let pooled = runtime.block_on(pool.run(scan.clone().into(), mixed.clone(), Limits::default()));
                check(seed, &scan, &rows, pooled.map(|it| it.0).map_err(Into::into));
            }
        }
    });
}

/// Even with its checksum made to fit, a changed partial is refused or is usable, and nothing panics.
#[test]
fn damaged_partials_are_refused() {
    for_each_seed_and_form(|_, mut draw| {
        let spec = draw.table();
        let (input, _) = draw.file(&spec, 20);
        for _ in 0..40 {
            let scan = draw.scan(&[]);
            let Ok((sound, _)) = run_here(&scan, std::slice::from_ref(&input), Limits::default()) else { continue };
            for _ in 0..40 {
                let mut bytes = sound.encode().to_vec();
                let (end, byte) = (bytes.len() - 8, draw.below(bytes.len() - 8));
                bytes[byte] ^= draw.pick(&[1, 2, 0x80, 0xff]);
                assert!(Partial::decode(&scan, bytes.clone().into()).is_err());
                let checksum = xxhash_rust::xxh3::xxh3_64(&bytes[..end]);
                bytes[end..].copy_from_slice(&checksum.to_le_bytes());
                let Ok(mut damaged) = Partial::decode(&scan, bytes.into()) else { continue };
                let _ = damaged.finish(&scan);
                sound.clone().merge(&scan, &damaged);
                damaged.merge(&scan, &sound);
                let _ = damaged.finish(&scan);
            }
        }
    });
}

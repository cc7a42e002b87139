//! Files with many ids of each kind fill packed tables of each kind. Their partitions must give what one table gives.

use crate::{
    draw::{Draw, segment},
    for_each_seed, lines,
    rot::mapped,
};
use baton_scan::{
    Input, Limits, Pool, ScanError,
    partitioned::{ExchangePlan, PARTITIONS},
    run_here,
};
use baton_segment::{Compression, Split};
use baton_types::{
    ColumnType, TableSpec, Value,
    scan::{Aggregate, ChunkForm, Expr, Filter, Function, Grouping, Output, Scan},
};
use std::sync::Arc;

/// These files are large, so only the first seeds get some.
pub const SEEDS: u64 = 9;

pub fn file(draw: &mut Draw, spec: &TableSpec, seed: u64, most_rows: usize) -> Input {
    let mut rows = [(); 3].map(|()| draw.file(spec, most_rows / 3).1).concat();
    for row in rows.iter_mut().filter(|row| row["flag"] != Value::Boolean(false)) {
        let number = (draw.below(30_000) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let name = match seed % 2 {
            0 => format!("{number:016x}-{:08x}", number >> 7 & 0xffff_ffff),
            _ => format!("https://example.com/{}/page", number >> 40),
        };
        row.extend([("name", Value::String(name)), ("large", Value::Long(number as i64))]);
    }
    segment(spec, &rows, Compression::Full, &Split::default())
}

/// It adds no doubles, so its result is the same in any order.
fn scan_of_ids(draw: &mut Draw) -> Scan {
    let columns = draw.columns.clone();
    let named = |name: &str| Expr::Column(columns.iter().find(|it| it.name == name).unwrap().clone());
    let mut keys = draw.several(3, |draw| Expr::Column(draw.pick(&columns)));
    keys.insert(draw.below(keys.len() + 1), named(draw.pick(&["name", "large"])));
    let aggregates = draw.several(2, |draw| {
        let value = Expr::Column(draw.pick(&columns));
        let function = match draw.below(4) {
            0 => Function::Sum(named("small")),
            1 if value.kind() != ColumnType::Boolean => Function::Min(value),
            2 => Function::count_distinct(value),
            _ => Function::Count(value),
        };
        Aggregate { function, filter: Filter::TRUE }
    });
    Scan { output: Output::Groups { keys, aggregates }, ..Scan::count(Filter::TRUE) }
}

fn sorted(mut lines: Vec<Vec<Value>>) -> Vec<Vec<Value>> {
    lines.sort();
    lines
}

#[test]
fn packed_tables_agree_with_one_table_and_are_not_misled_by_rot() {
    let pool = Pool::new(3, 1 << 30);
    for_each_seed(|seed| {
        if seed % 100 >= SEEDS {
            return;
        }
        let (mut draw, runtime) = (Draw::new(seed), tokio::runtime::Builder::new_current_thread().build().unwrap());
        let spec = draw.table();
        let [large, other, small] = [70_000, 30_000, 900].map(|rows| file(&mut draw, &spec, seed, rows));
        for round in 0..6 {
            let (scan, (large, mut bytes)) = (Arc::new(scan_of_ids(&mut draw)), mapped(&large));
            let (inputs, plan) = ([other.clone(), small.clone(), large], ExchangePlan::new(&scan, &[]).unwrap());
            let form = [ChunkForm::Columns, ChunkForm::ColumnsButLast, ChunkForm::Joined][round % 3];
            let grouping = Grouping::Partitioned { table_groups: draw.pick(&[1_000, 10_000, 1 << 17]), form };
            let partitioned = || {
                let (limits, all) = (Limits { grouping, ..Limits::default() }, 0..PARTITIONS);
                let partials = runtime.block_on(plan.run_on(&pool, &inputs, limits, &[all]))?;
                Ok(sorted(lines(&partials[0].finish(&plan.last).unwrap())))
            };
            let whole = sorted(lines(&run_here(&scan, &inputs, Limits::default()).unwrap().0.finish(&scan).unwrap()));
            assert!(partitioned().unwrap() == whole, "seed {seed}, {grouping:?}: {scan:?}");

            let start = draw.below(bytes.len());
            bytes[start..].iter_mut().take(30_000).for_each(|byte| *byte ^= 4);
            match partitioned() {
                Err(ScanError::Corrupt { .. } | ScanError::Panicked(_)) => {}
                rows => assert!(rows.unwrap() == whole, "seed {seed}, rot from {start}, {grouping:?}: {scan:?}"),
            }
        }
    });
}

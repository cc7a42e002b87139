//! A group-by that has fingerprints in place of its strings must give what one table gives.

use crate::{
    draw::Draw,
    for_each_seed, lines,
    packed::{SEEDS, file},
    rot::mapped,
};
use arrow_array::RecordBatch;
use baton_scan::{
    Input, Limits, Partial, Pool, ScanError,
    partitioned::{ExchangePlan, PARTITIONS},
    run_here, run_stage,
};
use baton_types::{
    dedupe::IdKey,
    scan::{Aggregate, ChunkForm, Expr, Filter, Function, Grouping, Order, Output, Scan, Top},
};
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// How often a plan had strings that nothing read, was narrowed to its candidates, and had too many of those.
#[derive(Default)]
pub struct Tally([AtomicUsize; 3]);

impl Tally {
    pub fn counts(self) -> [usize; 3] {
        self.0.map(AtomicUsize::into_inner)
    }
}

/// The plan that a broker would end with. `run` gives the result of a first pass.
pub fn with_fingerprints<E>(
    plan: &ExchangePlan,
    seed: u64,
    tally: &Tally,
    run: impl FnOnce(&ExchangePlan) -> Result<RecordBatch, E>,
) -> Result<ExchangePlan, E> {
    let Some(ranking) = plan.ranking(IdKey(seed, 1)) else {
        let plan = plan.without_unread_strings(IdKey(seed, 1));
        tally.0[0].fetch_add(plan.steps.iter().any(|it| it.fingerprinted.is_some()).into(), Relaxed);
        return Ok(plan);
    };
    let ranked = run(&ranking.plan)?;
    let second = ranking.second_pass(&ranked);
    tally.0[if second.steps[0].scan == plan.steps[0].scan { 2 } else { 1 }].fetch_add(1, Relaxed);
    Ok(second)
}

/// A top-N, perhaps with a `HAVING`; a group-by of a group-by; or a distinct count.
fn report(draw: &mut Draw) -> (Arc<Scan>, Vec<Arc<Scan>>) {
    let columns = draw.columns.clone();
    let named = |name: &str| Expr::Column(columns.iter().find(|it| it.name == name).unwrap().clone());
    let strings: Vec<_> = columns.iter().filter(|it| it.kind == baton_types::ColumnType::String).cloned().collect();
    let mut keys = draw.several(1, |draw| Expr::Column(draw.pick(&strings)));
    keys.insert(draw.below(keys.len() + 1), named("name"));
    let plain = |function| Aggregate { function, filter: Filter::TRUE };
    let groups = |keys, aggregates| Scan::new(Filter::TRUE, Output::Groups { keys, aggregates });
    let functions = [Function::Rows, Function::Sum(named("small")), Function::Count(named("flag"))];
    let (width, scan) = (keys.len(), groups(keys, functions.map(plain).into()));
    let result: Vec<_> = scan.result_columns().into_iter().map(Expr::Column).collect();
    let order =
        |draw: &mut Draw, column| Order { column, descending: draw.below(2) == 0, nulls_first: draw.below(2) == 0 };
    let sorted_by = [width + draw.below(3), draw.below(width + 3)].map(|column| order(draw, column));
    let top = Some(Top { order: sorted_by.into(), limit: Some(draw.pick(&[1, 100, 3_000])) });
    let (scan, stage) = match draw.below(5) {
        0 | 1 => (Scan { top, ..scan }, None),
        2 => {
            let having = Filter::Less(result[width + 2].clone(), result[width].clone());
            (scan, Some(Scan { top, ..Scan::new(having, Output::Rows(result)) }))
        }
        3 => (scan, Some(groups(vec![result[width].clone()], vec![plain(Function::Sum(result[width + 2].clone()))]))),
        _ => {
            let keys = draw.several(1, |draw| Expr::Column(draw.pick(&strings)));
            (groups(keys, vec![plain(Function::count_distinct(named("name")))]), None)
        }
    };
    (Arc::new(scan), Vec::from_iter(stage.map(Arc::new)))
}

#[test]
fn fingerprints_agree_with_one_table_and_are_not_misled_by_rot() {
    let (pool, tally) = (Pool::new(3, 1 << 30), Tally::default());
    for_each_seed(|seed| {
        if seed % 100 >= SEEDS {
            return;
        }
        let (mut draw, runtime) = (Draw::new(seed), tokio::runtime::Builder::new_current_thread().build().unwrap());
        let spec = draw.table();
        let [large, other, small] = [70_000, 30_000, 900].map(|rows| file(&mut draw, &spec, seed, rows));
        for round in 0..10 {
            let ((scan, stages), (large, mut bytes)) = (report(&mut draw), mapped(&large));
            let inputs: Vec<Input> = [&other, &small, &large].map(|it| draw.part_of(it)).into();
            let plan = ExchangePlan::new(&scan, &stages).unwrap();
            let form = [ChunkForm::Columns, ChunkForm::ColumnsButLast][round % 2];
            let grouping = Grouping::Partitioned { table_groups: draw.pick(&[1_000, 1 << 17]), form };
            let run = |plan: &ExchangePlan| {
                let (limits, mut merged) = (Limits { grouping, ..Limits::default() }, Partial::empty(&plan.last));
                let partials = runtime.block_on(plan.run_on(&pool, &inputs, limits, &[0..100, 100..PARTITIONS]))?;
                partials.into_iter().for_each(|partial| merged.absorb(&plan.last, partial));
                Ok(merged.finish(&plan.last).unwrap())
            };
            let comparable = |rows: RecordBatch| {
                let mut lines = lines(&rows);
                if plan.last.top.is_none() {
                    lines.sort();
                }
                lines
            };
            let answer = || run(&with_fingerprints(&plan, seed, &tally, run)?).map(comparable);
            let mut whole = run_here(&scan, &inputs, Limits::default()).unwrap().0.finish(&scan).unwrap();
            if let Some(stage) = stages.first() {
                whole = run_stage(&scan, &whole, stage, usize::MAX, &|_| Ok(())).unwrap().unwrap();
            }
            let (whole, context) = (comparable(whole), format!("seed {seed}, {grouping:?}: {scan:?} then {stages:?}"));

            // Every other time, the tables of fingerprints are made from bytes that have rotted already.
            if round % 4 < 2 {
                assert!(answer().unwrap() == whole, "{context}");
            }
            let start = draw.below(bytes.len());
            bytes[start..].iter_mut().take(30_000).for_each(|byte| *byte ^= 4);
            for _ in 0..2 {
                match answer() {
                    Err(ScanError::Corrupt { .. } | ScanError::Panicked(_)) => {}
                    rows => assert!(rows.unwrap() == whole, "rot from {start}, {context}"),
                }
            }
        }
    });
    let counts = tally.counts();
    assert!(counts.iter().all(|&count| count > 0), "{counts:?}");
}

//! Partitioned group-bys, with and without later stages, must give what one table gives.

use crate::{
    draw::Draw,
    files,
    fingerprints::{Tally, with_fingerprints},
    for_each_seed_and_form, lines,
    reference::number,
    run_apart,
    sieve::{assert_same_winners, sharpen},
};
use baton_scan::{
    Limits, Partial, Pool,
    partitioned::{ExchangePlan, PARTITIONS},
    run_here, run_stage,
};
use baton_types::{
    Value,
    scan::{Aggregate, ChunkForm, Expr, Filter, Function, Grouping, Order, Output, Scan, Top},
};
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// Whether a result depends on the order in which doubles were added, so that it can be neither grouped by nor compared
/// exactly.
fn adds_doubles(scan: &Scan) -> bool {
    let Output::Groups { aggregates, .. } = &scan.output else { return false };
    let adds = |it: &Aggregate| matches!(&it.function, Function::Sum(value) | Function::Avg(value) if value.kind() == baton_types::ColumnType::Double);
    aggregates.iter().any(|it| adds(it) || matches!(it.function, Function::Moments(..) | Function::Comoments(..)))
}

/// A `HAVING` with a top, or a second group-by with a distinct count, over the result of `scan`.
fn stage(draw: &mut Draw, scan: &Scan) -> Scan {
    let columns: Vec<_> = scan.result_columns().into_iter().map(Expr::Column).collect();
    let [first, second, third] = [(); 3].map(|()| columns[draw.below(columns.len())].clone());
    let filter = if draw.below(2) == 0 { Filter::TRUE } else { Filter::Not(Box::new(Filter::IsNull(first))) };
    if draw.below(2) == 0 {
        let order = |_| Order { column: draw.below(columns.len()), descending: draw.below(2) == 0, nulls_first: true };
        let top = Top { order: (0..2).map(order).collect(), limit: Some(draw.pick(&[1, 7, 300])) };
        return Scan { top: Some(top), ..Scan::new(filter, Output::Rows(columns)) };
    }
    let functions = [draw.count_distinct(third.clone()), Function::Rows, Function::Max(third)];
    let aggregates =
        functions.into_iter().take(1 + draw.below(3)).map(|function| Aggregate { function, filter: Filter::TRUE });
    let output = Output::Groups { aggregates: aggregates.collect(), keys: vec![second; draw.below(2)] };
    Scan::new(filter, output)
}

fn form_for(seed: u64, draw: &Draw) -> ChunkForm {
    if draw.has_released_forms {
        return ChunkForm::Joined;
    }
    [ChunkForm::Columns, ChunkForm::ColumnsButLast, ChunkForm::Columns, ChunkForm::Joined][seed as usize % 4]
}

fn is_near(a: &Value, b: &Value) -> bool {
    a == b
        || matches!((a, b), (Value::Double(_), Value::Double(_)) if (number(a) - number(b)).abs() <= 1e-6 * number(a).abs())
}

#[test]
fn partitions_agree_with_one_table() {
    compare_with_one_table(|scan| scan);
}

#[test]
fn partitions_agree_under_a_row_filter() {
    compare_with_one_table(crate::tenants::without_one_tenant);
}

fn compare_with_one_table(as_asked: fn(Scan) -> Scan) {
    let (pools, tally) = ([Pool::inline(), Pool::new(3, 1 << 30)], Tally::default());
    let compared = AtomicUsize::new(0);
    for_each_seed_and_form(|seed, mut draw| {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let spec = draw.table();
        let files = files(&mut draw, &spec);
        for _ in 0..30 {
            let mut scan = as_asked(draw.scan(&[]));
            if matches!(scan.output, Output::Rows(_)) || scan.kinds().is_empty() {
                continue;
            }
            let is_exact = !adds_doubles(&scan);
            let stages = Vec::from_iter((is_exact && draw.below(2) == 0).then(|| Arc::new(stage(&mut draw, &scan))));
            scan.top = scan.top.filter(|top| is_exact && stages.is_empty() && !top.order.is_empty());
            let (scan, inputs) = (Arc::new(scan), files.iter().map(|file| draw.part_of(&file.0)).collect::<Vec<_>>());

            let mut whole = run_apart(&mut draw, &scan, &inputs).and_then(|partial| partial.finish(&scan));
            if let (Ok(rows), Some(stage)) = (&whole, stages.first()) {
                whole = run_stage(&scan, rows, stage, usize::MAX, &|_| Ok(())).map(Option::unwrap);
            }
            let Ok(whole) = whole else { continue };

            let (plan, pool) = (ExchangePlan::new(&scan, &stages).unwrap(), &pools[draw.below(pools.len())]);
            let grouping =
                Grouping::Partitioned { table_groups: draw.pick(&[1, 100, 100_000]), form: form_for(seed, &draw) };
            let (limits, middle) = (Limits { grouping, ..Limits::default() }, 1 + draw.below(PARTITIONS - 1));
            let context = format!("seed {seed}: {scan:?} then {stages:?}");
            let run = |plan: &ExchangePlan| {
                let partials = runtime.block_on(plan.run_on(pool, &inputs, limits, &[0..middle, middle..PARTITIONS]));
                let mut merged = Partial::empty(&plan.last);
                partials.expect(&context).into_iter().for_each(|partial| merged.absorb(&plan.last, partial));
                merged.finish(&plan.last)
            };
            let plan =
                if draw.has_released_forms { plan } else { with_fingerprints(&plan, seed, &tally, run).unwrap() };
            let (mut expected, mut got) = (lines(&whole), lines(&run(&plan).unwrap()));
            if plan.last.top.is_none() {
                expected.sort();
                got.sort();
            }
            assert_eq!(got.len(), expected.len(), "{context}");
            for (got, expected) in got.iter().zip(&expected) {
                // Sums of doubles that cancel can differ by any factor. The other tests bound those.
                let is_same = |column: usize| {
                    is_near(&got[column], &expected[column]) || !is_exact && matches!(got[column], Value::Double(_))
                };
                assert!((0..got.len()).all(is_same), "{got:?} is not {expected:?}; {context}");
            }
            compared.fetch_add(1, Relaxed);
        }
    });
    assert!(compared.into_inner() > 400);
}

/// The other test ranks by no sum of doubles, and does not compare those.
#[test]
fn partitioned_top_ns_have_the_same_winners_and_sums() {
    let compared = AtomicUsize::new(0);
    for_each_seed_and_form(|seed, mut draw| {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let spec = draw.table();
        let inputs: Vec<_> = files(&mut draw, &spec).into_iter().map(|file| file.0).collect();
        for _ in 0..40 {
            let mut scan = draw.scan(&[]);
            sharpen(&mut draw, &mut scan);
            let scan = Arc::new(scan);
            let whole =
                run_here(&scan, &inputs, Limits::default()).map_err(Into::into).and_then(|it| it.0.finish(&scan));
            let (Some(plan), Ok(whole)) = (ExchangePlan::new(&scan, &[]), whole) else { continue };
            let grouping = Grouping::Partitioned { table_groups: 100, form: form_for(seed, &draw) };
            let limits = Limits { grouping, ..Limits::default() };
            let halves = [0..PARTITIONS / 2, PARTITIONS / 2..PARTITIONS];
            let mut merged = Partial::empty(&plan.last);
            for partial in runtime.block_on(plan.run_on(&Pool::inline(), &inputs, limits, &halves)).unwrap() {
                merged.absorb(&plan.last, partial);
            }
            assert_same_winners(&scan, &whole, &merged.finish(&plan.last).unwrap());
            compared.fetch_add(1, Relaxed);
        }
    });
    assert!(compared.into_inner() > 100);
}

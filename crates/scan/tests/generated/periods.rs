//! The partials of a scan's periods add up to what the scan gives.

use crate::{check, draw::Draw, files, for_each_seed, reference::long, run_apart};
use baton_scan::{Input, Partial, Period};
use baton_types::{
    Column, ColumnType, Interval, Intervals, TIME, Value,
    scan::{Expr, Filter, Output, Scan},
};
use std::{
    ops::Bound::{Excluded, Included, Unbounded},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

/// A comparison of the time with one or two of `borders`.
fn comparison(draw: &mut Draw, borders: &[i64]) -> Filter {
    let mut bound = || {
        let time = Value::Long(draw.pick(borders));
        draw.pick(&[Unbounded, Included(time.clone()), Excluded(time)])
    };
    let range =
        Filter::Range(Expr::Column(Column { name: TIME.into(), kind: ColumnType::Timestamp }), bound(), bound());
    if draw.below(4) == 0 { Filter::Not(Box::new(range)) } else { range }
}

fn compare_times_in(scan: &mut Scan, draw: &mut Draw, borders: &[i64]) {
    let Output::Groups { keys, aggregates } = &mut scan.output else { return };
    let perhaps_in_case = |draw: &mut Draw, value: &mut Expr| {
        if draw.below(3) == 0 {
            let null = Box::new(Expr::Literal(Value::Null, value.kind()));
            *value = Expr::Case(vec![(comparison(draw, borders), value.clone())], null);
        }
    };
    keys.iter_mut().for_each(|key| perhaps_in_case(draw, key));
    for aggregate in aggregates {
        let (own, time) = (aggregate.filter.clone(), comparison(draw, borders));
        let both = vec![own.clone(), time.clone()];
        aggregate.filter = draw.pick(&[own, time, Filter::All(both.clone()), Filter::Any(both)]);
        aggregate.function.arguments_mut().iter_mut().for_each(|argument| perhaps_in_case(draw, argument));
    }
}

#[test]
fn periods_agree_with_the_reference() {
    let divided = AtomicUsize::new(0);
    for_each_seed(|seed| {
        let mut draw = Draw::new(seed);
        let spec = draw.table();
        let files = files(&mut draw, &spec);
        let rows: Vec<_> = files.iter().flat_map(|(_, rows)| rows).collect();
        for round in 0..12 {
            let mut scan = if round % 2 == 0 { draw.scan_of_plain_columns() } else { draw.scan(&[]) };
            let mut borders = [(); 3].map(|()| long(draw.pick(&rows), TIME));
            borders.sort();
            compare_times_in(&mut scan, &mut draw, &borders[1..]);
            let gap = Interval::new(borders[0], draw.pick(&borders));
            let intervals = Intervals::all().subtract(&gap.into());
            let Some(periods) = Period::all_of(&scan, &intervals) else { continue };
            let total = periods.iter().try_fold(Partial::empty(&scan), |mut total, period| {
                let within =
                    |it: &Input| Input { intervals: it.intervals.intersect(&period.interval.into()), ..it.clone() };
                let inputs: Vec<_> = files.iter().map(|(input, _)| within(input)).collect();
                period.merge(&run_apart(&mut draw, &period.scan, &inputs)?, &scan, &mut total);
                Ok(total)
            });
            let wanted: Vec<_> = rows.iter().copied().filter(|row| intervals.contains(long(row, TIME))).collect();
            divided.fetch_add(usize::from(check(seed, &scan, &wanted, total).is_some()), Relaxed);
        }
    });
    assert!(divided.into_inner() > 0);
}

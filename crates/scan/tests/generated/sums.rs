//! Counts and sums that are added up together.

use crate::{
    check,
    draw::{Draw, segment},
    for_each_seed,
    row_filters::column,
    tenants::without_one_tenant,
};
use baton_scan::{Limits, run_here};
use baton_segment::{Compression, Split};
use baton_types::{
    ColumnType, Value,
    scan::{Aggregate, Filter, Function, Output, Scan},
};
use std::slice::from_ref;

#[test]
fn many_sums_agree_with_the_reference() {
    for_each_seed(|seed| {
        let mut draw = Draw::new(seed);
        let spec = draw.table();
        let (input, rows) = draw.file(&spec, 8_000);
        for nth in 0..10 {
            let scan = if nth % 4 == 0 { without_one_tenant(draw.scan_of_sums()) } else { draw.scan_of_sums() };
            let partial = run_here(&scan, from_ref(&input), Limits::default());
            check(seed, &scan, &Vec::from_iter(&rows), partial.map(|it| it.0).map_err(Into::into));
        }
    });
}

/// Nearly all rows of a whole step are in one group, and have the widest values that are summed as doubles, or wider ones.
#[test]
fn sums_of_wide_longs_stay_exact() {
    let mut draw = Draw::new(0);
    let spec = baton_types::TableSpec { sort_by: Vec::new(), ..draw.table() };
    let mut rows = vec![draw.file(&spec, 1).1.remove(0); 66_000];
    let sum = Aggregate { function: Function::Sum(column("large", ColumnType::Long)), filter: Filter::TRUE };
    let output = Output::Groups { keys: vec![column("flag", ColumnType::Boolean)], aggregates: vec![sum] };
    let scan = Scan { output, ..Scan::count(Filter::TRUE) };
    for long in [(1 << 36) - 1, -(1 << 36), (1 << 38) + 1] {
        for (nth, row) in rows.iter_mut().enumerate() {
            row.extend([("large", Value::Long(long)), ("flag", Value::Boolean(nth % 501 == 0))]);
        }
        let input = segment(&spec, &rows, Compression::Light, &Split::default());
        let (partial, _) = run_here(&scan, &[input], Limits::default()).unwrap();
        assert!(check(0, &scan, &Vec::from_iter(&rows), Ok(partial)).is_some());
    }
}

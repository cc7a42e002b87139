//! The cells of some time give what the scan itself gives for that time.

use crate::{check, draw::Draw, files, for_each_seed, reference::long, row_filters::restricted, run_apart};
use baton_scan::{Partial, scan_of_cells};
use baton_types::{
    Column, ColumnType, Grain, Interval, TIME, Value,
    scan::{Expr, Filter, Scan},
    time::SECOND,
};
use std::{
    slice::from_ref,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

#[test]
fn cells_agree_with_the_reference() {
    let checked = [(); 3].map(|()| AtomicUsize::new(0));
    for_each_seed(|seed| {
        let mut draw = Draw::new(seed);
        let spec = draw.table();
        let files = files(&mut draw, &spec);
        for round in 0..60 {
            let scan = if round % 2 == 0 { draw.scan_of_plain_columns() } else { draw.scan(&[]) };
            let names = draw.pick(&[&["t0"][..], &["t1", "t2", "t5"], &["nobody"]]);
            let tenant = Expr::Column(Column { name: "tenant".into(), kind: ColumnType::String });
            let tenants = Filter::In(tenant, names.iter().map(|name| Value::String((*name).into())).collect());
            let scan = match round % 3 {
                0 => scan,
                1 => Scan { filter: scan.filter.and(tenants), ..scan },
                _ => restricted(&tenants, scan),
            };
            let step = draw.pick(&[1, SECOND]);
            let mut can_fail = false;
            scan.walk(&mut |expr| can_fail |= expr.as_column().is_none() && expr.can_fail());
            let Some(by_step) = scan_of_cells(&scan, Expr::TimeFloor(Grain::every(step))).filter(|_| !can_fail) else {
                continue;
            };

            let (cached, new) = files.split_at(draw.below(3));
            let inputs: Vec<_> = cached.iter().map(|(input, _)| input.clone()).collect();
            let mut partial = run_apart(&mut draw, &scan, &inputs).unwrap();
            let mut rows: Vec<_> = cached.iter().flat_map(|(_, rows)| rows).collect();
            for (input, its_rows) in new {
                let cells = run_apart(&mut draw, &by_step, from_ref(input)).unwrap();
                let border = long(&draw.pick(its_rows), TIME) / step * step;
                let time = draw.pick(&[Interval::ALL, Interval::new(0, border), Interval::new(border, i64::MAX)]);
                partial.absorb(&scan, Partial::of_cells(&scan, (&cells, &by_step), &cells.cells_in(time)));
                rows.extend(its_rows.iter().filter(|row| time.contains(long(row, TIME))));
            }
            check(seed, &scan, &rows, Ok(partial));
            checked[round % 3].fetch_add(1, Relaxed);
        }
    });
    assert!(checked.iter().all(|count| count.load(Relaxed) > 0), "{checked:?}");
}

//! A panel that adds up its family's cells gets what its own scan gives.

use crate::{check, draw::Draw, files, for_each_seed, reference::long, run_apart};
use baton_scan::{Cells, Panel, Partial};
use baton_types::{
    Column, ColumnType, Interval, TIME, Value,
    scan::{Expr, Filter, Scan},
    time::SECOND,
};
use std::{
    collections::BTreeMap,
    slice::from_ref,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

fn is_one_of(name: &str, values: &[&str]) -> Filter {
    let column = Expr::Column(Column { name: name.into(), kind: ColumnType::String });
    Filter::In(column, values.iter().map(|value| Value::String((*value).into())).collect())
}

#[test]
fn panels_agree_with_the_reference() {
    let checked = [(); 2].map(|()| AtomicUsize::new(0));
    for_each_seed(|seed| {
        let mut draw = Draw::new(seed);
        let spec = draw.table();
        let files = files(&mut draw, &spec);
        for round in 0..60 {
            let mut scan = if round % 2 == 0 { draw.scan_of_plain_columns() } else { draw.scan(&[]) };
            let tenants = is_one_of("tenant", draw.pick(&[&["t0"][..], &["t1", "t2", "t5"], &["nobody"]]));
            scan.filter = match round % 3 {
                0 => scan.filter,
                1 => scan.filter.and(tenants),
                _ => Filter::restricted(tenants, scan.filter),
            };
            let Some((family, panel)) = Panel::of(&scan) else { continue };
            assert!(round % 3 != 2, "a scan under a row filter is in no family: {scan:?}");
            let mut lists = BTreeMap::<_, Vec<_>>::new();
            panel
                .selected_values()
                .for_each(|(selector, value)| lists.entry(selector).or_default().push(value.clone()));
            let shared = family.limited_to(lists.into_iter().filter(|_| draw.below(3) == 0));

            let (cached, new) = files.split_at(draw.below(3));
            let inputs: Vec<_> = cached.iter().map(|(input, _)| input.clone()).collect();
            let mut partial = run_apart(&mut draw, &scan, &inputs).unwrap();
            let mut rows: Vec<_> = cached.iter().flat_map(|(_, rows)| rows).collect();
            for (input, its_rows) in new {
                let cells = Cells::new(&family, &run_apart(&mut draw, &shared, from_ref(input)).unwrap());
                let second = long(&draw.pick(its_rows), TIME) / SECOND * SECOND;
                let seconds = draw.pick(&[Interval::ALL, Interval::new(0, second), Interval::new(second, i64::MAX)]);
                cells.add_to(&mut partial, &panel, &cells.select(&panel, seconds));
                rows.extend(its_rows.iter().filter(|row| seconds.contains(long(row, TIME))));
            }
            check(seed, &scan, &rows, Ok(partial));
            checked[round % 3].fetch_add(1, Relaxed);
        }
    });
    assert!(checked.iter().all(|count| count.load(Relaxed) > 0), "{checked:?}");
}

#[test]
fn a_scan_under_a_row_filter_shares_no_work_with_others() {
    let row_filter = is_one_of("tenant", &["t1"]).and(Filter::Not(Box::new(is_one_of("tag", &["hidden"]))));
    assert!(Panel::watching(&Scan::count(row_filter.clone())).is_some_and(|(_, panel)| panel.only_watches));
    for_each_seed(|seed| {
        let mut draw = Draw::new(seed);
        draw.table();
        let asked = draw.scan(&[]);
        let scan = Scan { filter: Filter::restricted(row_filter.clone(), asked.filter.clone()), ..asked };
        assert!(Panel::of(&scan).is_none() && Panel::watching(&scan).is_none(), "{scan:?}");
    });
}

#[test]
fn a_panel_finds_the_same_zeros_and_nans_as_its_own_scan() {
    for_each_seed(|seed| {
        let mut draw = Draw::new(seed);
        let spec = draw.table();
        let inputs = [draw.file(&spec, 2_000).0];
        let ratio = || Expr::Column(Column { name: "ratio".into(), kind: ColumnType::Double });
        for values in [&[0.0][..], &[-0.0], &[-0.0, 0.0], &[f64::NAN], &[-f64::NAN, f64::NAN]] {
            let scan = Scan::count(Filter::In(ratio(), values.iter().copied().map(Value::Double).collect()));
            let (family, panel) = Panel::of(&scan).unwrap();
            let listed: Vec<_> = panel.selected_values().map(|(_, value)| value.clone()).collect();
            let shared = family.limited_to(family.has_selectors().then_some((0, listed)));
            let (cells, mut partial) =
                (Cells::new(&family, &run_apart(&mut draw, &shared, &inputs).unwrap()), Partial::empty(&scan));
            cells.add_to(&mut partial, &panel, &cells.select(&panel, Interval::ALL));
            assert_eq!(
                partial.finish(&scan).unwrap(),
                run_apart(&mut draw, &scan, &inputs).unwrap().finish(&scan).unwrap(),
                "{values:?}"
            );
        }
    });
}

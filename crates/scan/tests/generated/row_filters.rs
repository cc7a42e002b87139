//! Under a row filter, a scan gives the right rows, and nothing that it gives depends on a hidden row.

use crate::{
    check,
    draw::{Draw, segment},
    files, for_each_seed, for_each_seed_and_form, is_visible, lines,
    reference::{self, Row},
    run_apart, suits, summarise,
};
use arrow_array::ArrayRef;
use baton_scan::{Input, Limits, Pool, run_here, summary};
use baton_segment::{Compression, Split};
use baton_types::{
    Column, ColumnType, Interval, Level, QueryError, Value,
    functions::{self, Kernel, WorstCase},
    scan::{Call, Expr, Filter, Operator, Output, Scan},
};
use std::{cell::Cell, ops::Bound, sync::Arc};

pub fn column(name: &str, kind: ColumnType) -> Expr {
    Expr::Column(Column { name: name.into(), kind })
}

pub fn restricted(row_filter: &Filter, scan: Scan) -> Scan {
    Scan { filter: Filter::restricted(row_filter.clone(), scan.filter), ..scan }
}

fn row_filter(draw: &mut Draw) -> Filter {
    let (tenant, name) = (column("tenant", ColumnType::String), Value::String(draw.pick(&["t0", "t1", "t3"]).into()));
    match draw.below(2) {
        0 => Filter::In(tenant, vec![name]),
        _ => Filter::Range(tenant, Bound::Included(name), Bound::Unbounded),
    }
}

#[test]
fn restricted_scans_agree_with_the_reference() {
    let pool = Pool::new(3, 1 << 30);
    for_each_seed_and_form(|seed, mut draw| {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let spec = draw.table();
        let files = files(&mut draw, &spec);
        let all: Vec<_> = files.iter().flat_map(|file| &file.1).collect();
        for _ in 0..15 {
            let scan = Arc::new(restricted(&row_filter(&mut draw), draw.scan(&[])));
            let inputs: Vec<_> = files.iter().map(|(whole, _)| draw.part_of(whole)).collect();
            let visible = inputs.iter().zip(&files);
            let rows: Vec<_> =
                visible.flat_map(|(input, (_, rows))| rows.iter().filter(|row| is_visible(input, row))).collect();
            check(seed, &scan, &rows, run_apart(&mut draw, &scan, &inputs));
            let pooled = runtime.block_on(pool.run(scan.clone(), inputs, Limits::default()));
            check(seed, &scan, &rows, pooled.map(|it| it.0).map_err(Into::into));

            let Some(definition) = draw.summary_for(&scan).filter(|it| it.validate(&spec).is_ok()) else { continue };
            if summary::answers(&definition, &scan) && suits(&scan, Level::Minute, Interval::ALL) {
                let summaries = files.iter().map(|file| summarise(&definition, Level::Minute, file.0.clone()));
                check(seed, &scan, &all, run_apart(&mut draw, &scan, &summaries.collect::<Vec<_>>()));
            }
        }
    });
}

/// Long values and little memory make each copy, and each step, take only some of the rows.
#[test]
fn rows_that_take_many_steps_count_once() {
    for_each_seed(|seed| {
        let mut draw = Draw::new(seed);
        let spec = draw.table();
        let (_, mut rows) = draw.file(&spec, 400);
        for (position, row) in rows.iter_mut().enumerate().step_by(20) {
            row.insert("name", Value::String(format!("{position}{}", "é".repeat(draw.pick(&[10, 100_000])))));
        }
        let input = segment(&spec, &rows, Compression::Light, &Split::default());
        for _ in 0..3 {
            let mut scan = draw.scan_of_plain_columns();
            let name = column("name", ColumnType::String);
            scan.filter = draw.pick(&[Filter::TRUE, Filter::Less(name, column("word", ColumnType::String))]);
            let scan = restricted(&row_filter(&mut draw), scan);
            match run_here(&scan, std::slice::from_ref(&input), Limits::of(8 << 20)).map_err(QueryError::from) {
                Err(QueryError::TooLarge(_)) => {}
                outcome => _ = check(seed, &scan, &Vec::from_iter(&rows), outcome.map(|it| it.0)),
            }
        }
    });
}

thread_local! {
    static BINDINGS: Cell<usize> = const { Cell::new(0) };
}

/// A function whose worst case allows a step one row.
struct Costly;

impl Kernel for Costly {
    fn worst_case(&self, _: &[usize]) -> WorstCase {
        WorstCase { nanos: 15_000_000, longest: 0 }
    }

    fn may_overrun(&self) -> bool {
        false
    }

    fn apply(&self, _: Vec<ArrayRef>, _: usize) -> Result<ArrayRef, QueryError> {
        unreachable!("no row takes its branch")
    }
}

#[test]
fn a_costly_branch_that_no_row_takes_does_not_have_each_row_copied_alone() {
    functions::install(|_| {
        BINDINGS.set(BINDINGS.get() + 1);
        Ok(Box::new(Costly))
    });
    for_each_seed(|seed| {
        let (mut draw, kind) = (Draw::new(seed), ColumnType::Long);
        let spec = draw.table();
        let rows: Vec<_> = std::iter::repeat_with(|| draw.file(&spec, 500).1).flatten().take(2_000).collect();
        let input = segment(&spec, &rows, Compression::Light, &Split::default());
        let (small, large) = (column("small", kind), column("large", kind));
        let arguments = vec![small.clone(), large.clone()];
        let costly = Expr::Call(Box::new(Call::new("costly", arguments, kind, true)));
        let is_less = Filter::Less(small.clone(), large.clone());
        let is_not_less = Filter::Not(Box::new(is_less.clone()));
        let spared = Filter::Any(vec![is_less.clone(), is_not_less.clone(), Filter::IsNull(costly.clone())]);
        let branches = vec![(is_less, small), (is_not_less, large)];
        let filter =
            Filter::Range(Expr::Case(branches, Box::new(costly)), Bound::Included(Value::Long(2)), Bound::Unbounded);
        for filter in [&filter, &filter, &spared] {
            let scan = Scan { filter: filter.clone(), ..draw.scan_of_plain_columns() };
            let scan = restricted(&row_filter(&mut draw), scan);
            let outcome = run_here(&scan, std::slice::from_ref(&input), Limits::default());
            check(seed, &scan, &Vec::from_iter(&rows), outcome.map(|it| it.0).map_err(Into::into));
            assert!(BINDINGS.take() < 50, "seed {seed}: {scan:?}");
        }
    });
}

/// All that a user learns from a scan: its rows in their order, or its error.
fn reply(scan: &Scan, input: &Input, memory_bytes: usize) -> Result<Vec<Vec<Value>>, QueryError> {
    let (partial, _) = run_here(scan, std::slice::from_ref(input), Limits::of(memory_bytes))?;
    Ok(lines(&partial.finish(scan)?))
}

/// A condition that fails on any row that has a `small`.
fn failing() -> Filter {
    let zero = Box::new(Expr::Literal(Value::Long(0), ColumnType::Long));
    Filter::IsNull(Expr::Arithmetic(Box::new(column("small", ColumnType::Long)), Operator::Divide, zero))
}

/// A guess whose effect shows only if it decides whether a condition beside it fails, or is too costly.
fn probe(draw: &mut Draw, guess: Filter) -> Filter {
    let name = || column("name", ColumnType::String);
    match draw.below(3) {
        0 => Filter::All(vec![guess, Filter::Any(vec![Filter::Less(name(), name()); draw.pick(&[3, 400])])]),
        1 => Filter::All(vec![failing(), Filter::Any(vec![Filter::All(vec![guess, failing()]); 2])]),
        _ => guess,
    }
}

#[test]
fn files_that_differ_only_in_hidden_rows_give_the_same_replies() {
    for_each_seed_and_form(|seed, mut draw| {
        let (spec, row_filter) = (draw.table(), row_filter(&mut draw));
        let is_own = |row: &Row| reference::holds(&row_filter, row).unwrap();
        let most = draw.pick(&[3, 60, 1_500]);
        let own: Vec<_> = draw.file(&spec, most).1.into_iter().filter(is_own).collect();
        let mut with_hidden = |most: usize, longest: usize| {
            let mut hidden = draw.file(&spec, most).1;
            for row in &mut hidden {
                row.insert("tenant", Value::String("rival".into()));
            }
            hidden[0].insert("name", Value::String("x".repeat(longest)));
            // The length of time buckets, and with it the order of the rows, would follow from their number.
            let split = Split { time_buckets: false, ..Split::default() };
            segment(&spec, &[own.clone(), hidden].concat(), Compression::Full, &split)
        };
        let (one, others) = (with_hidden(1, 1), [with_hidden(5_000, 1), with_hidden(50, 2 << 20)]);
        for _ in 0..20 {
            let mut scan = draw.scan(&[]);
            scan.filter = probe(&mut draw, scan.filter);
            if let (Output::Rows(values), 0) = (&mut scan.output, draw.below(3)) {
                values.push(column("name", ColumnType::String));
            }
            let scan = restricted(&row_filter, scan);
            // The least memory with which it is not too large is the edge of every limit on memory.
            let is_too_large = |bytes| matches!(reply(&scan, &one, bytes), Err(QueryError::TooLarge(_)));
            let (mut short, mut enough) = (0, 1 << 22);
            while enough - short > 1 {
                let middle = usize::midpoint(short, enough);
                (short, enough) = if is_too_large(middle) { (middle, enough) } else { (short, middle) };
            }
            for bytes in [short, enough, 1 << 30] {
                let expected = reply(&scan, &one, bytes);
                for other in &others {
                    assert!(reply(&scan, other, bytes) == expected, "seed {seed}, {bytes} bytes: {scan:?}");
                }
            }
        }
    });
}

/// A few rows far apart, so that it takes several steps to find those of one copy.
#[test]
fn it_does_not_show_how_many_hidden_rows_lie_between_a_users_own() {
    let mut draw = Draw::new(0);
    let spec = baton_types::TableSpec { sort_by: vec!["word".into()], ..draw.table() };
    let text = |text: &str| Value::String(text.into());
    let own: Vec<_> = std::iter::repeat_with(|| draw.file(&spec, 500).1).flatten().take(1_500).collect();
    let own = own.into_iter().enumerate().map(|(position, mut row)| {
        row.extend([("tenant", text("t0")), ("word", text(["b", "y"][position % 2]))]);
        row
    });
    let own: Vec<_> = own.collect();
    let [between, after] = ["m", "z"].map(|word| {
        let mut hidden = own[0].clone();
        hidden.extend([("tenant", text("rival")), ("word", text(word))]);
        let rows = [own.clone(), vec![hidden; 140_000]].concat();
        segment(&spec, &rows, Compression::Light, &Split { time_buckets: false, ..Split::default() })
    });
    let word = |word| Filter::In(column("word", ColumnType::String), vec![text(word)]);
    let row_filter = Filter::In(column("tenant", ColumnType::String), vec![text("t0")]);
    for _ in 0..300 {
        let mut scan = draw.scan(&[]);
        let failing_late = Filter::Any(vec![word("b"), failing()]);
        scan.filter = draw.pick(&[scan.filter, failing_late]);
        let scan = restricted(&row_filter, scan);
        assert!(reply(&scan, &between, 1 << 30) == reply(&scan, &after, 1 << 30), "{scan:?}");
    }
}

#[test]
fn a_clustered_copy_answers_no_scan_under_a_row_filter_and_no_exact_time_that_it_lacks() {
    let [name, time] = [("name", ColumnType::String), ("__time", ColumnType::Timestamp)];
    let stored = |(name, kind): (&str, ColumnType)| Column { name: name.into(), kind };
    let copy = |columns| baton_types::Summary::clustered(Filter::TRUE, columns, vec![stored(name)], Vec::new());
    let (rounded, exact) = (copy(Vec::new()), copy(vec![stored(time)]));
    let named = Filter::In(column(name.0, name.1), vec![Value::String("a".into())]);
    let times = Scan::new(named.clone(), Output::Rows(vec![column(time.0, time.1)]));
    let answering = |scan: &Scan| [&rounded, &exact].map(|copy| summary::answers(copy, scan));
    assert_eq!(answering(&Scan::count(named.clone())), [true, true]);
    assert_eq!(answering(&times), [false, true]);
    assert_eq!(answering(&Scan::count(Filter::restricted(named, Filter::TRUE))), [false, false]);
}

//! Whichever bit of a mapped file rots after its check, a scan gives the right rows or says that the file is damaged.

use crate::{
    draw::{Draw, segment},
    for_each_seed_and_form, lines,
};
use baton_scan::{Input, Limits, ScanError, run_here};
use baton_segment::{Compression, Segment, Split};
use baton_types::{
    Column, ColumnType, FileId, Grain, Interval, TIME, TableSpec, Value,
    scan::{Aggregate, Expr, Filter, Function, Output, Scan},
};
use bytes::Bytes;
use memmap2::{Mmap, MmapMut};
use std::io::Write;

/// The same file through a mapping, and another mapping through which it can rot.
pub fn mapped(input: &Input) -> (Input, MmapMut) {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(input.segment.bytes()).unwrap();
    // SAFETY: changing the file under its readers is the point.
    let (read, write) = unsafe { (Mmap::map(&file).unwrap(), MmapMut::map_mut(&file).unwrap()) };
    let segment = Segment::open_mapped(Bytes::from_owner(read), &input.segment.file_ref(FileId::default())).unwrap();
    (Input { segment, ..input.clone() }, write)
}

/// `None` if the scan found damage or panicked, either of which makes a server check the file and decline it.
pub fn outcome(scan: &Scan, input: &Input) -> Option<Result<Vec<Vec<Value>>, String>> {
    let run = || run_here(scan, std::slice::from_ref(input), Limits::default());
    match baton_types::panics::contain(run).ok()? {
        Err(ScanError::Corrupt { .. }) => None,
        Err(error) => Some(Err(error.to_string())),
        Ok((partial, _)) => Some(partial.finish(scan).map(|it| lines(&it)).map_err(|error| error.to_string())),
    }
}

#[test]
fn no_scan_is_misled_by_rot() {
    for_each_seed_and_form(|seed, mut draw| {
        let spec = draw.table();
        // With so many rows there are indexes and Bloom filters, and these names make each kind of dictionary.
        let (_, mut rows) = draw.file(&spec, if seed % 4 == 0 { 70_000 } else { 5_000 });
        for (position, row) in rows.iter_mut().enumerate() {
            let number = (position as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let name = match seed / 4 % 4 {
                0 => format!("{number:016x}-{:08x}", number >> 7 & 0xffff_ffff),
                1 => format!("https://example.com/{}/page", number >> 40),
                2 => format!("{}{}", number % 500, "a long and often repeated phrase. ".repeat(40)),
                _ => continue,
            };
            row.extend([("name", Value::String(name)), ("large", Value::Long(number as i64 >> 2))]);
        }
        let sound = segment(
            &spec,
            &rows,
            if seed % 3 == 2 { Compression::Light } else { Compression::Full },
            &Split::default(),
        );
        for round in 0..8 {
            let scan = if round % 2 == 0 {
                draw.scan(&[])
            } else {
                let (name, kind) = draw.pick(&[("name", ColumnType::String), ("large", ColumnType::Long)]);
                let column = |name: &str, kind| Expr::Column(Column { name: name.into(), kind });
                let wanted = Some(draw.pick(&rows)[name].clone()).filter(|it| *it != Value::Null);
                let values = vec![column("name", ColumnType::String), column(TIME, ColumnType::Timestamp)];
                Scan {
                    output: Output::Rows(values),
                    ..Scan::count(Filter::In(column(name, kind), Vec::from_iter(wanted)))
                }
            };
            let scan = match draw.below(4) {
                0 => Scan { filter: Filter::restricted(Filter::TRUE, scan.filter), ..scan },
                _ => scan,
            };
            let part = draw.part_of(&sound);
            let (mut input, mut bytes) = mapped(&part);
            let right = outcome(&scan, &input).expect("nothing has rotted yet");
            for _ in 0..12 {
                // A whole run of bytes rots, so that a check which leaves some out is likely to show.
                let (start, bit) = (draw.below(bytes.len()), 1 << draw.below(8));
                let place = start..bytes.len().min(start + draw.pick(&[1, 3_000]));
                bytes[place.clone()].iter_mut().for_each(|byte| *byte ^= bit);
                let found = outcome(&scan, &input);
                bytes[place.clone()].iter_mut().for_each(|byte| *byte ^= bit);
                assert!(found.as_ref().is_none_or(|it| *it == right), "seed {seed}, bytes {place:?}: {scan:?}");
                if found.is_none() {
                    (input, bytes) = mapped(&part);
                    assert!(outcome(&scan, &input).as_ref() == Some(&right));
                }
            }
        }
    });
}

/// A block's times are neither read nor checked where its bounds settle both the window and the bucket.
#[test]
fn no_series_is_misled_by_rot_in_its_times() {
    let mut draw = Draw::new(0);
    let spec = TableSpec { sort_by: Vec::new(), indexes: vec!["small".into()], ..draw.table() };
    let mut rows = vec![draw.file(&spec, 1).1.remove(0); 12_000];
    for (row, nth) in rows.iter_mut().zip(0..) {
        row.extend([
            (TIME, Value::Long(1_800_000_000_000 + nth * 20 + nth * nth % 19)),
            ("small", Value::Long(nth % 300)),
        ]);
    }
    let whole = segment(&spec, &rows, Compression::Full, &Split::default());
    let sound = Input { intervals: Interval::new(1_800_000_030_000, 1_800_000_200_000).into(), ..whole };
    let (minute, small) =
        (Expr::TimeFloor(Grain::every(60_000)), crate::row_filters::column("small", ColumnType::Long));
    let counts = vec![Aggregate { function: Function::Rows, filter: Filter::TRUE }];
    for output in [Output::Groups { keys: vec![minute.clone()], aggregates: counts }, Output::Rows(vec![minute])] {
        for values in [1, 12, 200] {
            let scan = Scan {
                output: output.clone(),
                ..Scan::count(Filter::In(small.clone(), (0..values).map(Value::Long).collect()))
            };
            for start in (0..sound.segment.bytes().len()).step_by(600) {
                let (input, mut bytes) = mapped(&sound);
                let right = outcome(&scan, &input).unwrap();
                bytes[start..].iter_mut().take(600).for_each(|byte| *byte = !*byte);
                assert!(outcome(&scan, &input).is_none_or(|it| it == right), "from byte {start}: {scan:?}");
            }
        }
    }
}

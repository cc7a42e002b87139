//! Where a block has few selected rows, only their lines are checked for rot. No rot may change what is read of those rows.

use crate::{
    check,
    draw::{Draw, segment},
    for_each_seed,
    reference::Row,
    rot::mapped,
    row_filters::column,
};
use baton_scan::{Input, Limits, Pool, ScanError};
use baton_segment::{BLOCK, Column, Compression, Split};
use baton_types::{
    ColumnType, TIME, TableSpec, Value,
    scan::{Expr, Filter, Output, Scan},
};
use std::sync::{Arc, atomic::AtomicU32};

/// These tests are slow, so only the first seeds get them.
const SEEDS: u64 = 6;

/// Its blocks have all forms: besides those of any file, with runs, along a line, and through a table. Every `gap`th row has
/// the name `rare`.
fn file(draw: &mut Draw, count: usize, gap: usize) -> (Input, Vec<Row>) {
    let spec = TableSpec { sort_by: Vec::new(), ..draw.table() };
    let some = [(); 3].map(|()| draw.file(&spec, 2_000).1).concat();
    let mut rows: Vec<_> = some.into_iter().cycle().take(count).collect();
    for (row, nth) in rows.iter_mut().zip(0..) {
        let name = if (nth as usize).is_multiple_of(gap) { "rare".into() } else { format!("n{}", draw.below(3_000)) };
        row.extend([
            (TIME, Value::Long(1_800_000_000_000 + nth * 5_000 + nth * nth % 4_093)),
            ("name", Value::String(name)),
            (
                "small",
                Value::Long(if nth / 1_024 % 2 == 0 { nth / 5 * 7_919 % 100_003 } else { (nth * nth % 23) << 30 }),
            ),
        ]);
    }
    (segment(&spec, &rows, Compression::Full, &Split::default()), rows)
}

/// What each kernel makes of some rows of a block.
fn read_in_every_way(column: &Column, number: usize, rows: &[u16], wanted: i64) -> Vec<Option<([i64; 3], bool)>> {
    let (block, [mut all, mut gathered, mut spread]) = (column.block(number), [[0; BLOCK]; 3]);
    block.unpack(&mut all);
    block.gather(rows, &mut gathered);
    let numbers: Vec<_> = rows.iter().map(|&row| (number * BLOCK) as u32 + u32::from(row)).collect();
    column.gather_spread(&numbers, |_| true, &mut spread);
    let (valid, equal) = (block.valid(), block.between(&(wanted..=wanted)));
    let each = rows.iter().map(|&row| usize::from(row)).enumerate();
    each.map(|(nth, row)| valid.contains(row).then(|| ([all[row], gathered[nth], spread[nth]], equal.contains(row))))
        .collect()
}

#[test]
fn rot_in_any_byte_that_changes_a_row_fails_the_check_of_that_row() {
    for_each_seed(|seed| {
        if seed % 100 >= SEEDS {
            return;
        }
        let mut draw = Draw::new(seed);
        let (input, mut bytes) = mapped(&file(&mut draw, 2_500, 100).0);
        let (section, mut spared) = (&input.segment.sections()[0], 0);
        for column in section.columns().map(|(name, _)| section.column(name).unwrap().unwrap()) {
            let checksums: Vec<_> = (0..column.lines()).map(|_| AtomicU32::new(0)).collect();
            for block in 0..column.blocks() {
                let last = column.block(block).rows() - 1;
                let rows = [draw.below(last / 2), last - draw.below(2) * draw.below(last / 2)].map(|it| it as u16);
                let wanted = column.block(block).get(rows[0].into()).unwrap_or(0);
                let read = || baton_types::panics::contain(|| read_in_every_way(column, block, &rows, wanted)).ok();
                let passes = || column.check_rows([(block, &rows[..])].into_iter(), &checksums).is_ok();
                let right = read();
                // The first check finds the lines without checksums, and must not learn those of rotten bytes.
                bytes.iter_mut().for_each(|byte| *byte ^= 1);
                _ = baton_types::panics::contain(passes);
                bytes.iter_mut().for_each(|byte| *byte ^= 1);
                assert!(passes());
                for place in 0..bytes.len() {
                    let bits = draw.pick(&[u8::MAX, 1 << (place % 8)]);
                    bytes[place] ^= bits;
                    if column.check_blocks([block].into_iter()).is_err()
                        && column.check_entries(block..block + 1).is_ok()
                        && passes()
                    {
                        assert_eq!(read(), right, "seed {seed}, byte {place}");
                        spared += 1;
                    }
                    bytes[place] ^= bits;
                }
            }
        }
        assert!(spared > bytes.len() / 8, "seed {seed}: only {spared} bytes were not checked");
    });
}

#[test]
fn no_scan_of_few_rows_is_misled_by_rot() {
    let pool = Pool::new(2, 1 << 30);
    for_each_seed(|seed| {
        if seed % 100 >= SEEDS {
            return;
        }
        let (mut draw, runtime) = (Draw::new(seed), tokio::runtime::Builder::new_current_thread().build().unwrap());
        let (sound, rows) = file(&mut draw, 70_000, [97, 401, 1_501][seed as usize % 3]);
        let is_rare = Filter::In(column("name", ColumnType::String), vec![Value::String("rare".into())]);
        let rare: Vec<_> = rows.iter().filter(|row| row["name"] == Value::String("rare".into())).collect();
        let (input, bytes) = &mut mapped(&sound);
        let mut spared = 0;
        for round in 0..6 {
            let mut scan = Scan { top: None, ..draw.scan_of_plain_columns() };
            if round % 2 == 0 {
                scan.output = Output::Rows(draw.columns.iter().cloned().map(Expr::Column).collect());
            }
            scan.filter = if round == 0 { is_rare.clone() } else { Filter::All(vec![is_rare.clone(), scan.filter]) };
            let scan = Arc::new(scan);
            let run = |input: &Input| runtime.block_on(pool.run(scan.clone(), vec![input.clone()], Limits::default()));
            for _ in 0..40 {
                let right = run(input).map(|it| it.0);
                let (start, bit) = (draw.below(bytes.len()), 1 << draw.below(8));
                let place = start..bytes.len().min(start + draw.pick(&[40, 200]));
                bytes[place.clone()].iter_mut().for_each(|byte| *byte ^= bit);
                let (found, of_whole_blocks) = (run(input), (round == 0).then(|| crate::rot::outcome(&scan, input)));
                bytes[place].iter_mut().for_each(|byte| *byte ^= bit);
                match found {
                    Err(ScanError::Corrupt { .. } | ScanError::Panicked(_)) => (*input, *bytes) = mapped(&sound),
                    found => {
                        check(seed, &scan, &rare, found.map(|it| it.0).map_err(Into::into));
                        spared += usize::from(of_whole_blocks == Some(None));
                    }
                }
                check(seed, &scan, &rare, right.map_err(Into::into));
            }
        }
        assert!(spared > 0 || seed % 3 == 0, "seed {seed}: every block was checked whole");
    });
}

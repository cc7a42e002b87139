use super::*;
use crate::partitioned::Slice;
use arrow_array::{
    Array, ArrayRef, BooleanArray, Float64Array, Int64Array, StringArray, cast::AsArray, types::Int64Type,
};
use arrow_select::{concat::concat, take::take};
use baton_types::shuffle::{KeyQuestion, Split};
use std::{collections::BTreeMap, sync::Arc};

const ROWS: i64 = 30_000;

/// Each row's number, and columns with nulls. Half of the rows have one key.
fn table() -> Vec<ArrayRef> {
    let rows = |null_every| (0..ROWS).map(move |row| (row % null_every != 1).then_some(row));
    vec![
        Arc::new(Int64Array::from_iter_values(0..ROWS)),
        Arc::new(rows(1_001).map(|it| it.map(|row| row % 2 * (row % 999))).collect::<Int64Array>()),
        Arc::new(rows(7).map(|it| it.map(|row| format!("{row}é").repeat(row as usize % 5))).collect::<StringArray>()),
        Arc::new(rows(5).map(|it| it.map(|row| 9.5 - row as f64)).collect::<Float64Array>()),
        Arc::new(rows(3).map(|it| it.map(|row| row % 2 == 0)).collect::<BooleanArray>()),
    ]
}

fn buffer(arrays: &[ArrayRef]) -> RowBuffer {
    let (mut buffer, rows) = (RowBuffer::default(), arrays[0].len());
    for (start, length) in [(0, rows / 3), (rows / 3, rows - rows / 3)] {
        buffer.append(&arrays.iter().map(|it| it.slice(start, length)).collect::<Vec<_>>(), length);
    }
    buffer
}

fn read(page: &[u8], like: &[ArrayRef]) -> Vec<ArrayRef> {
    let kinds: Vec<_> = like.iter().map(|it| it.data_type().clone()).collect();
    let (mut reader, mut all) = (PageReader::new(page), like.iter().map(|it| it.slice(0, 0)).collect::<Vec<_>>());
    while let Some(rows) = reader.next_rows().unwrap() {
        all = all.iter().zip(rows.into_arrays(&kinds).unwrap()).map(|(a, b)| concat(&[a, &b]).unwrap()).collect();
    }
    all
}

fn partitions(arrays: &[ArrayRef], split: Split) -> Vec<Vec<ArrayRef>> {
    let Slice { chunk_bytes, mut chunks } = buffer(arrays).take_run(split).unwrap();
    let partition = |bytes: u32| {
        let mut page = Vec::new();
        append_to_page(&mut page, &Slice { chunk_bytes: vec![bytes], chunks: chunks.split_to(bytes as usize) })
            .unwrap();
        read(&page, arrays)
    };
    chunk_bytes.into_iter().map(partition).collect()
}

#[test]
fn each_row_arrives_whole_in_the_one_partition_of_its_key() {
    let (table, mut homes, mut numbers) = (table(), BTreeMap::new(), Vec::new());
    for (partition, columns) in partitions(&table, Split::by(&[1])).iter().enumerate() {
        for (column, whole) in columns.iter().zip(&table) {
            assert_eq!(column, &take(whole, &columns[0], None).unwrap());
        }
        for key in columns[1].as_primitive::<Int64Type>() {
            assert_eq!(*homes.entry(key).or_insert(partition), partition);
        }
        numbers.extend_from_slice(columns[0].as_primitive::<Int64Type>().values());
    }
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq(0..ROWS));
}

#[test]
fn rows_without_keys_keep_their_order_and_damage_is_noticed() {
    let mut page = buffer(&table()).take_page().unwrap();
    assert_eq!(read(&page, &table()), table());
    page[40] ^= 1;
    assert!(PageReader::new(&page).next_rows().is_err());
}

#[test]
fn every_partition_learns_of_a_null_key() {
    let split = Split::by(&[1]).with_witnesses();
    assert!(partitions(&table(), split).iter().all(|columns| columns[1].null_count() > 0));
    let without_nulls: Vec<_> = table().iter().map(|it| it.slice(2, 9)).collect();
    assert!(partitions(&without_nulls, split).iter().all(|it| !it[1].is_empty() && it[1].null_count() == 0));
}

#[test]
fn a_summary_has_every_key_and_few_others() {
    let question = KeyQuestion { keys: vec![0], bloom_words: 4_096, ranged: vec![0, 1] };
    let parts = [2, 5_002].map(|start| {
        let mut part = KeySummariser::new(question.clone());
        let rows: Vec<_> = table().iter().map(|it| it.slice(start, 5_000)).collect();
        part.add_page(&buffer(&rows).take_page().unwrap()).unwrap();
        part.finish_with(&[]).unwrap()
    });
    let (summary, mut hashes) = (KeySummariser::new(question).finish_with(&parts).unwrap(), vec![0; ROWS as usize]);
    keys::add_to_hashes(&buffer(&table()).columns[0], &mut hashes);
    let found =
        |hashes: &[u64]| hashes.iter().filter(|&&it| keys::may_contain(summary.bloom.as_chunks().0, it)).count();
    assert_eq!(found(&hashes[2..10_002]), 10_000);
    assert!(found(&hashes[10_002..]) < 200);
    assert_eq!(summary.ranges, [(2, 10_001), (0, 998)]);
}

/// Nodes of two releases must put a key into the same partition.
#[test]
fn hashes_never_change() {
    let mut hashes = vec![0; ROWS as usize];
    buffer(&table()).columns.iter().for_each(|key| keys::add_to_hashes(key, &mut hashes));
    assert_eq!(hashes[1..3], [0xccfb_e4fc_2636_8dcd, 0x4d73_ad73_ab0a_5a84]);
}

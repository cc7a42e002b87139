//! Filters, kernels, bounds and indexes give what looking at every row gives.

use crate::model::{self, for_seeds};
use baton_segment::{BLOCK, Column, Kind, Mask, ZONE};
use baton_types::Value;
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use std::ops::{Bound, RangeBounds};

/// Calls `test` with each column of a generated file, its values, and other values of their type.
fn for_columns(test: impl Fn(&mut StdRng, &Column, &[Value], &[Value])) {
    for_seeds(100, |random| {
        let spec = model::any_spec(random);
        let file = model::write(&spec, &model::generate(random, &spec));
        let rows = model::read(&spec, &file);
        for (i, declared) in spec.columns.iter().enumerate() {
            let Some(column) = file.sections()[0].column(&declared.name).unwrap() else { continue };
            let values: Vec<_> = rows.iter().map(|row| row[i].clone()).collect();
            let mut probes = [0, 3, 8, 33, 64].map(|bits| model::value(random, declared.kind, bits)).to_vec();
            probes.extend(values.sample(random, 8).filter(|value| **value != Value::Null).cloned());
            test(random, column, &values, &probes);
        }
    });
}

#[test]
fn ranges_and_sets_select_the_right_rows() {
    for_columns(|random, column, values, probes| {
        for _ in 0..6 {
            let [low, high] = [(); 2].map(|()| {
                let probe = probes.choose(random).unwrap();
                *[Bound::Included(probe), Bound::Excluded(probe), Bound::Unbounded].choose(random).unwrap()
            });
            let set: Vec<_> = probes.sample(random, 3).collect();
            let mut listed: Vec<_> = set.iter().filter_map(|value| column.key_of(value)).collect();
            listed.sort();
            let keys = column.keys_between(low, high);
            for (i, values) in values.chunks(BLOCK).enumerate() {
                let (block, values) = (column.block(i), values.iter().collect::<Vec<_>>());
                let expected =
                    Mask::of(&values, |it| *it != Value::Null && RangeBounds::<Value>::contains(&(low, high), it));
                assert_eq!(block.between(&keys), expected, "{low:?} to {high:?}");
                assert_eq!(block.any_of(&listed), Mask::of(&values, |it| set.contains(&it)));
                for (min, max) in [column.block_bounds(i), column.zone_bounds(i / ZONE)] {
                    assert!(expected.is_empty() || min <= *keys.end() && *keys.start() <= max);
                }
            }
        }
    });
}

#[test]
fn unpacking_and_gathering_agree() {
    for_columns(|random, column, values, _| {
        for (i, values) in values.chunks(BLOCK).enumerate() {
            let (block, mut keys, mut some) = (column.block(i), [0; BLOCK], [0; BLOCK]);
            let valid = Mask::of(&values.iter().collect::<Vec<_>>(), |value| *value != Value::Null);
            assert_eq!((block.valid(), block.has_nulls()), (valid, valid.count() < values.len()));
            block.unpack(&mut keys);
            valid.for_each(|row| assert_eq!(column.value(keys[row]), values[row]));
            let share = *[0.01, 0.5, 1.0].choose(random).unwrap();
            let mask = Mask::of(&values.iter().map(|_| random.random_bool(share)).collect::<Vec<_>>(), |it| it);
            let rows = mask.list(&mut [0; BLOCK]).to_vec();
            let expected = || rows.iter().map(|&row| keys[usize::from(row)]);
            block.gather(&rows, &mut some);
            assert!(expected().eq(some[..rows.len()].iter().copied()));
            if block.max().abs_diff(block.min()) < 1 << 32 {
                let (mut narrow, less_five) = ([0; BLOCK], |key: i64| key.wrapping_sub(5) as u32);
                block.unpack_u32(5, &mut narrow);
                assert_eq!(narrow[..values.len()], keys.map(less_five)[..values.len()]);
                block.gather_u32(5, &rows, &mut narrow);
                assert!(expected().map(less_five).eq(narrow[..rows.len()].iter().copied()));
            }
        }
    });
}

#[test]
fn indexes_list_the_rows_of_a_key() {
    for_columns(|random, column, values, probes| {
        let Some(index) = column.index().unwrap() else { return };
        for (probe, key) in probes.iter().filter_map(|probe| Some((probe, column.key_of(probe)?))) {
            let all: Vec<_> = (0..values.len() as u32).filter(|&row| values[row as usize] == *probe).collect();
            let listing = index.list(key);
            assert_eq!(listing.as_ref().map(|it| it.count()), (all.len() * 32 <= values.len()).then_some(all.len()));
            let Some(mut listing) = listing else { continue };
            // One listing for all, so that it both reads on and goes back.
            let edge = all.choose(random).map_or(0, |&row| row as usize);
            let steps = (0..values.len()).step_by(5_000).map(|start| start..start + 5_000);
            for rows in steps.chain([0..usize::MAX, 0..edge, edge..edge + 9_000, edge + 1..values.len(), 0..edge]) {
                let mut listed = Vec::new();
                listing.rows(rows.clone(), &mut listed);
                assert!(all.iter().filter(|&&row| rows.contains(&(row as usize))).eq(&listed));
            }
        }
    });
}

#[test]
fn prefixes_are_ranges_of_codes() {
    for_columns(|_, column, _, _| {
        for prefix in ["", "a", "a\0", "é1", "z"].iter().filter(|_| column.kind() == Kind::String) {
            let dictionary = column.dictionary();
            let codes = (1..=dictionary.len() as i64)
                .filter(|&code| dictionary.get(code as u32).starts_with(prefix.as_bytes()));
            assert!(codes.eq(dictionary.with_prefix(prefix.as_bytes())));
        }
    });
}

use super::*;
use Precision::{Coarse, Fine, Full};
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use std::collections::BTreeMap;

fn sketch_of(values: &[f64], precision: Precision) -> Quantiles {
    let mut sketch = Quantiles::default();
    for key in values.iter().map(|&value| key(value)) {
        if !sketch.count_in_window(key, 2, precision) {
            sketch.count(key, 2, precision);
        }
    }
    sketch
}

fn samples() -> Vec<Vec<f64>> {
    let random = &mut SmallRng::seed_from_u64(1);
    let mut samples = Vec::new();
    for values in [1, 10, 100, 256, 300, 2_048, 2_049, 20_000] {
        for powers_of_two in [1e-9, 0.2, 3.0, 30.0, 900.0f64] {
            let odd = [-1.0, 0.0, -0.0, 1e100, f64::NAN, f64::MAX, f64::NEG_INFINITY, -5e-324];
            for factors in [&[1.0][..], &[[1.0; 8], odd].concat()] {
                let mut draw =
                    || factors[random.random_range(0..factors.len())] * random.random_range(0.0..powers_of_two).exp2();
                samples.push((0..values).map(|_| draw()).collect());
            }
        }
        samples.push((0..values).map(|_| random.random_range(-3_000..3_000).into()).collect());
    }
    samples.push(vec![f64::MIN, -2.0, 0.0, 2.0, f64::MAX]);
    samples
}

/// The bucket that 0.2 and 0.3.0 give a value.
fn released_bucket(value: f64) -> i64 {
    let (nearest, infinite) = ((value.abs().to_bits() + (1 << 45)) >> 46, INFINITE >> 46);
    let magnitude = if value.is_finite() { nearest.min(infinite - 1) } else { infinite + u64::from(value.is_nan()) };
    to_word(f64::from_bits(magnitude << 46).copysign(value)) >> 46
}

#[test]
fn a_coarse_sketch_has_the_bytes_of_earlier_releases() {
    for values in samples() {
        let mut counts = BTreeMap::<_, u64>::new();
        values.iter().for_each(|&value| *counts.entry(released_bucket(value)).or_default() += 2);
        let (mut released, mut before) = (Writer::default(), BEFORE_FIRST);
        released.number(counts.len() as u64);
        for (bucket, times) in counts {
            released.number(bucket.abs_diff(std::mem::replace(&mut before, bucket)));
            released.number(times);
        }
        assert_eq!(sketch_of(&values, Coarse).encode(), released.0);
        let mut fine = sketch_of(&values, Fine);
        fine.limit_to(Coarse);
        assert_eq!(fine.encode(), released.0);
        assert_eq!(Quantiles::read(&mut Reader(&released.0)).unwrap().encode(), released.0);
    }
}

#[test]
fn neither_order_nor_window_shows_in_the_bytes() {
    let random = &mut SmallRng::seed_from_u64(2);
    for mut values in samples() {
        let expected = sketch_of(&values, Fine).encode();
        for part_len in [3, 300, 7_000] {
            values.shuffle(random);
            let mut merged = Quantiles::default();
            for part in values.chunks(part_len).chain([&[][..]]).map(|part| sketch_of(part, Fine)) {
                if random.random() { merged.merge(&part) } else { merged.merge_encoded(&part.encode()).unwrap() }
            }
            assert_eq!(merged.encode(), expected);
            assert!(merged.heap_bytes() <= 1_000 + 80 * merged.buckets().len());
        }
    }
}

#[test]
fn an_answer_lies_between_the_exact_one_and_that_of_earlier_releases() {
    for mut values in samples() {
        let (fine, coarse) = (sketch_of(&values, Fine), sketch_of(&values, Coarse));
        let (earlier, later) = values.split_at(values.len() / 2);
        let mut mixed = sketch_of(later, Fine);
        mixed.merge(&sketch_of(earlier, Coarse));
        values.sort_by_key(|&value| key(value));
        let is_exact = values.len() <= MAX_BUCKETS && coarse.len as usize <= MAX_SPREAD;
        for millionths in (0..=1_000_000).step_by(20_000) {
            let exact = key(values[(values.len() * millionths as usize).div_ceil(1_000_000).max(1) - 1]);
            let [fine, mixed, coarse] = [&fine, &mixed, &coarse].map(|it| key(it.estimate(millionths).unwrap()));
            assert!((exact.min(coarse)..=exact.max(coarse)).contains(&fine));
            assert!((exact.min(coarse)..=exact.max(coarse)).contains(&mixed));
            assert!((key(values[0])..=key(values[values.len() - 1])).contains(&fine));
            assert!(fine == exact || (!is_exact && millionths % 1_000_000 != 0));
        }
    }
}

/// Exact, they would take 24,000 bytes of memory and over 10,000 in a file. In 0.3.0 they took some 3,200 of memory.
#[test]
fn widely_spread_values_take_a_fraction_of_what_exact_ones_would() {
    let random = &mut SmallRng::seed_from_u64(4);
    let bell = |_| (4.0 + 0.7 * (0..12).map(|_| random.random_range(-0.5..0.5)).sum::<f64>()).exp();
    let values: Vec<_> = (0..1_500).map(bell).collect();
    let fine = sketch_of(&values, Fine);
    assert!(fine.heap_bytes() <= 6_284);
    assert!(fine.encode().len() <= 1_925);
}

#[test]
fn buckets_that_wait_count_in_bytes_and_in_merges() {
    let random = &mut SmallRng::seed_from_u64(5);
    let values: Vec<_> = (0..700).map(|_| random.random_range(0.0..30.0_f64).exp2()).collect();
    let mut once = Quantiles::default();
    values.iter().for_each(|&value| once.add(value, Fine));
    assert!(!once.waiting().is_empty());
    let (mut merged, mut added) = (once.clone(), once.clone());
    merged.merge(&once);
    values.iter().for_each(|&value| added.add(value, Fine));
    let twice = sketch_of(&values, Fine).encode();
    assert!(merged.encode() == twice && added.encode() == twice);
}

/// Each value is counted as often as its density says, which gives the thin tails of very many rows.
#[test]
fn a_quantile_of_any_bell_is_near_its_rank() {
    let shapes: [fn(f64, f64) -> f64; 2] = [|z, width| 1.0 + z * width, |z, width| (z * width).exp()];
    for (shape, middle) in shapes.into_iter().flat_map(|it| [-1.0, 100.0, 130.0, 150.0].map(|middle| (it, middle))) {
        for width in [0.01, 0.1, 0.15, 0.17, 0.2, 0.25, 0.3, 0.5, 1.0, 3.0] {
            let counted = |z: f64| (middle * shape(z, width), (1e6 * (-z * z / 2.0).exp()).ceil() as u64);
            let mut values: Vec<_> = (-60_000..60_000).map(|it| counted(f64::from(it) / 1e4)).collect();
            let mut sketch = Quantiles::default();
            values.iter().for_each(|&(value, times)| sketch.count(key(value), times, Fine));
            values.sort_by_key(|it| key(it.0));
            let mut total = 0;
            values.iter_mut().for_each(|it| (it.1, total) = (total, total + it.1));
            for millionths in (5_000..1_000_000).step_by(5_000) {
                let answer = sketch.estimate(millionths).unwrap();
                let rank = values[values.partition_point(|it| it.0 < answer)].1 as f64 / total as f64;
                let error = (rank - f64::from(millionths) / 1e6).abs();
                assert!(error < 0.006, "{error} at {millionths} for {middle} and {width}");
            }
        }
    }
}

/// Its rank has no bound: see journal/quantile-sketches.md.
#[test]
fn a_quantile_of_a_narrow_peak_among_spread_values_is_near_its_value() {
    let random = &mut SmallRng::seed_from_u64(6);
    for (peak, spread) in
        [(48.84..48.88, -55.0..70.0), (1.8e12..1.800_004e12, 1.6e12..1.8e12), (-1.004..-1.0, -1e9..0.0)]
    {
        let draw = |n| random.random_range(if n % 20 == 0 { spread.clone() } else { peak.clone() });
        let mut values: Vec<f64> = (0..100_000).map(draw).collect();
        let sketch = sketch_of(&values, Fine);
        values.sort_by(f64::total_cmp);
        for millionths in (5_000..=1_000_000).step_by(5_000) {
            let (answer, exact) = (sketch.estimate(millionths).unwrap(), values[millionths as usize / 10 - 1]);
            assert!((answer / exact - 1.0).abs() < 0.002, "{answer} for {exact}");
        }
    }
}

#[test]
fn counts_beyond_a_counter_of_the_window_are_kept() {
    let random = &mut SmallRng::seed_from_u64(5);
    for most in [3, 40_000, 70_000, 1 << 40, u64::MAX] {
        let (mut merged, mut counts) = (Quantiles::default(), BTreeMap::<_, u64>::new());
        for _ in 0..20 {
            let mut part = Quantiles::default();
            for _ in 0..random.random_range(0..1_000) {
                let (key, times) = (key(random.random_range(256..500).into()), random.random_range(1..=most));
                if !part.count_in_window(key, times, Fine) {
                    part.count(key, times, Fine);
                }
                counts.entry(key).and_modify(|it| *it = it.saturating_add(times)).or_insert(times);
            }
            if random.random() {
                merged.merge(&part)
            } else {
                merged.merge_encoded(&part.encode()).unwrap()
            }
            assert_eq!(merged.buckets(), Vec::from_iter(counts.clone()));
            assert_eq!(merged.len as usize, counts.len());
        }
    }
}

/// Rolled-up days keep these bytes for good.
#[test]
fn the_bytes_of_a_fine_sketch_never_change() {
    let few = sketch_of(&[2018.0, 2020.0, 2020.0, 2023.0], Fine).encode();
    assert_eq!(few, [1, 0, 0, 42, 3, 196, 159, 129, 1, 2, 2, 4, 3, 2]);
    let steps = |count: u32, first: f64, step: f64| (0..count).map(move |it| first + f64::from(it) * step);
    let odd = vec![f64::NEG_INFINITY, -1.5, -0.0, 0.0, 5e-324, f64::MAX, f64::NAN];
    let samples = [odd, steps(5_000, 48.8, 1e-5).collect(), steps(5_000, -70.1, 0.037).collect()];
    let written = samples.map(|values| sketch_of(&values, Fine).encode());
    for bytes in written.iter().chain([&few]) {
        assert_eq!(Quantiles::read(&mut Reader(bytes)).unwrap().encode(), *bytes);
    }
    // The dropped bits, the length and a hash of each.
    let expected = [(0, 57, 787179937712808087), (32, 3298, 9139127966605188974), (43, 5917, 18100319044362722072)];
    assert_eq!(written.map(|it| (it[2], it.len(), xxhash_rust::xxh3::xxh3_64(&it))), expected);
}

#[test]
fn values_that_lie_close_together_are_told_apart() {
    let random = &mut SmallRng::seed_from_u64(3);
    for (middle, spread) in [(1.8e12, 1e9), (1.8e12, 1e3), (36.8, 0.3), (-33.87, 0.01), (2048.0, 1e-6)] {
        let bell = |_| middle + spread * (0..12).map(|_| random.random_range(-0.5..0.5)).sum::<f64>();
        let mut values: Vec<_> = (0..100_000).map(bell).chain([0.0, 1e300]).collect();
        let sketch = sketch_of(&values, Fine);
        values.sort_by(f64::total_cmp);
        for millionths in (0..=1_000_000).step_by(5_000) {
            let answer = sketch.estimate(millionths).unwrap();
            let rank = values.partition_point(|&it| it < answer) as f64 / values.len() as f64;
            assert!((rank - f64::from(millionths) / 1e6).abs() < 0.004, "{answer} at {rank} for {millionths}");
        }
    }
}

#[test]
fn subnormal_values_keep_their_leading_bits_however_they_are_merged() {
    let random = &mut SmallRng::seed_from_u64(7);
    for exponents in [-1074.0..-1060.0, -1045.0..-1044.0, -1074.0..-1000.0_f64] {
        let draw = |n: i32| f64::from(n % 5 - 1).signum() * random.random_range(exponents.clone()).exp2();
        let mut values: Vec<_> = (0..20_000).map(draw).collect();
        let whole = sketch_of(&values, Full);
        // One that 0.4.0 has stored can be merged with them.
        let (mut merged, mut mixed) = (Quantiles::default(), sketch_of(&values, Fine));
        values.sort_by(f64::total_cmp);
        for part in values.chunks(700).map(|part| sketch_of(part, Full).encode()) {
            merged.merge_encoded(&part).unwrap();
            mixed.merge_encoded(&part).unwrap();
            assert_eq!(Quantiles::read(&mut Reader(&mixed.encode())).unwrap().encode(), mixed.encode());
        }
        assert_eq!(merged.encode(), whole.encode());
        for millionths in (5_000..=1_000_000).step_by(5_000) {
            let (answer, exact) = (whole.estimate(millionths).unwrap(), values[millionths as usize / 50 - 1]);
            assert!((answer / exact - 1.0).abs() < 0.002, "{answer:e} for {exact:e}");
        }
    }
}

#[test]
fn without_subnormal_values_a_full_sketch_has_the_bytes_of_a_fine_one() {
    for mut values in samples() {
        values.retain(|it| !it.is_subnormal());
        assert_eq!(sketch_of(&values, Full).encode(), sketch_of(&values, Fine).encode());
    }
}

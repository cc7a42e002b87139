//! Every kernel, at every width and at every level that this processor has, against plain arrays.

use super::{simd::Level, *};
use rand::{RngExt, SeedableRng, rngs::StdRng};

fn levels() -> [Simd; 3] {
    [Level::Portable, Level::Avx2, Level::Avx512].map(Simd::up_to)
}

fn random_mask(random: &mut StdRng, rows: usize) -> Mask {
    let share = [0.0, 0.01, 0.5, 1.0][random.random_range(0..4)];
    Mask::of(&(0..rows).map(|_| random.random_bool(share)).collect::<Vec<_>>(), |it| it)
}

fn check_reads<T: Lane + PartialEq + std::fmt::Debug>(
    simd: Simd,
    packed: Packed<'_>,
    base: T,
    values: &[u64],
    rows: &[u16],
) {
    let mut to = [base; BLOCK];
    packed.unpack(simd, base, &mut to);
    assert_eq!(to[..values.len()], values.iter().map(|&value| base.plus(value)).collect::<Vec<_>>());
    if let [first, .., last] = rows.iter().map(|&row| usize::from(row)).collect::<Vec<_>>()[..] {
        let mut part = vec![base; last - first];
        packed.unpack_from(simd, base, first, &mut part);
        assert_eq!(part, to[first..last]);
    }
    let (mut mask, mut picked) = (Mask::NONE, vec![base; rows.len()]);
    rows.iter().for_each(|&row| mask.insert(row.into()));
    if packed.unpack_rows(simd, base, &mask, &mut picked) {
        assert!(rows.iter().map(|&row| to[usize::from(row)]).eq(picked));
    }
    to.fill(base);
    packed.gather(simd, base, rows, &mut to[..rows.len()]);
    assert_eq!(to[..rows.len()], rows.iter().map(|&row| base.plus(values[usize::from(row)])).collect::<Vec<_>>());
    assert!(to[rows.len()..].iter().all(|&it| it == base));
}

#[test]
fn kernels_agree_with_arrays() {
    let random = &mut StdRng::seed_from_u64(1);
    for (bits, count) in (0..=64).flat_map(|bits| [1, 7, 65, 500, 1_023, BLOCK, BLOCK, BLOCK].map(|it| (bits, it))) {
        let most = u64::MAX.unbounded_shr(64 - bits);
        let least = if random.random_bool(0.3) { most } else { 0 };
        let values: Vec<u64> = (0..count).map(|_| random.random_range(least..=most)).collect();
        let mut bytes = Vec::new();
        pack(values.iter().copied(), width_for(most), &mut bytes);
        bytes.extend([0xff; SLACK]);
        let packed = Packed::new(&bytes, count, width_for(most)).unwrap();
        for simd in levels() {
            let (mask, listed) = (random_mask(random, count), &mut [0; BLOCK]);
            let length = list(simd, &mask, listed);
            let rows = &listed[..length];
            assert!(rows.iter().map(|&row| usize::from(row)).eq((0..count).filter(|&row| mask.contains(row))));
            check_reads(simd, packed, random.random::<i64>(), &values, rows);
            if bits <= 32 {
                check_reads(simd, packed, random.random::<u32>(), &values, rows);
            }
            let [a, b] = [(); 2].map(|()| values[random.random_range(0..count)]);
            for (low, high) in [(a.min(b), a.max(b)), (a, a), (0, a), (a, most)] {
                let expected = Mask::of(&values, |value| (low..=high).contains(&value));
                assert_eq!(packed.between(simd, low, high), expected, "{simd:?}, {bits} bits");
            }
        }
    }
}

#[test]
fn sparse_kernels_agree_at_all_levels() {
    let random = &mut StdRng::seed_from_u64(2);
    for _ in 0..100 {
        let (mask, ranks) = (random_mask(random, BLOCK), random_mask(random, BLOCK));
        let longs: [i64; BLOCK] = std::array::from_fn(|_| random.random());
        let [portable, avx2, avx512] = levels().map(|simd| {
            let (mut wide, mut narrow) = ([0; BLOCK], [0; BLOCK]);
            expand(simd, &longs, &mask, -7, &mut wide);
            expand(simd, &longs.map(|long| long as u32), &mask, 7, &mut narrow);
            (wide, narrow, deposit(simd, &ranks, &mask))
        });
        assert!(portable == avx2 && portable == avx512);
    }
}

#[test]
fn runs_and_tables_are_spread_alike_at_all_levels() {
    fn check<T: Lane + PartialEq>(random: &mut StdRng, values: &[T; BLOCK]) {
        let (mut starts, mut bytes) = (random_mask(random, BLOCK), Vec::new());
        starts.insert(0);
        starts.write(&mut bytes);
        let entries = random.random_range(1..200);
        let places: Vec<_> = (0..random.random_range(1..=BLOCK)).map(|_| random.random_range(0..entries)).collect();
        for simd in levels() {
            let (mut to, mut started) = (*values, 0);
            repeat(simd, values, bytes.first_chunk().unwrap(), &mut to);
            for (row, key) in to.iter().enumerate() {
                started += usize::from(starts.contains(row));
                assert!(*key == values[started - 1]);
            }
            look_up(simd, values, entries as usize, &places, &mut to);
            assert!(places.iter().zip(to).all(|(&place, key)| key == values[place as usize]));
        }
        assert_eq!(starts.edges().fill_between_edges(), starts);
    }
    let random = &mut StdRng::seed_from_u64(3);
    for _ in 0..100 {
        let longs: [i64; BLOCK] = std::array::from_fn(|_| random.random());
        check(random, &longs);
        check(random, &longs.map(|long| long as u32));
    }
}

#[test]
fn rows_are_picked_alike_at_all_levels() {
    let random = &mut StdRng::seed_from_u64(4);
    for _ in 0..300 {
        let count = random.random_range(0..=BLOCK);
        let (mask, rows) = (random_mask(random, count), random_mask(random, BLOCK));
        let listed: Vec<_> = (0..count).filter(|&row| mask.contains(row)).collect();
        let first = random.random_range(0..=BLOCK - listed.len());
        let (longs, codes): (Vec<_>, Vec<_>) = (0..count).map(|row| (!(row as i64), row as u32)).unzip();
        for simd in levels() {
            let (mut picked_longs, mut picked_codes) = (vec![0; listed.len()], vec![0; listed.len()]);
            compress(simd, &longs, &mask, &mut picked_longs);
            compress(simd, &codes, &mask, &mut picked_codes);
            assert!(listed.iter().map(|&row| longs[row]).eq(picked_longs));
            assert!(listed.iter().map(|&row| codes[row]).eq(picked_codes));

            let (mut ranks, mut expected) = (Mask::NONE, Mask::NONE);
            extract(simd, &rows, &mask, first, &mut ranks);
            (first..).zip(&listed).filter(|it| rows.contains(*it.1)).for_each(|(rank, _)| expected.insert(rank));
            assert_eq!(ranks, expected);
        }
    }
}

#[test]
fn bits_are_tested_alike_at_all_levels() {
    let random = &mut StdRng::seed_from_u64(5);
    for words in 0..100 {
        let bitmap: Vec<u32> = (0..words).map(|_| random.random()).collect();
        let mut places: Vec<_> = (0..random.random_range(0..BLOCK)).map(|_| random.random_range(0..4_000)).collect();
        places.push(u32::MAX);
        let expected = Mask::of(&places, |it| it < 32 * words && bitmap[it as usize / 32] & 1 << (it % 32) != 0);
        for simd in levels() {
            assert_eq!(test_bits(simd, &bitmap, &places), expected);
        }
    }
}

#[test]
fn quads_are_added_up_alike_at_all_levels() {
    let random = &mut StdRng::seed_from_u64(6);
    for (width, rows) in (1..=4).flat_map(|width| [0, 3, 64, 1_021].map(|rows| (width, rows))) {
        let places: Vec<u32> = (0..rows).map(|_| random.random_range(0..20)).collect();
        let mut column = |_| (0..rows).map(|_| random.random::<f64>().to_bits() as i64).collect();
        let (columns, mut expected): (Vec<Vec<_>>, _) = ((0..width).map(&mut column).collect(), [Quad::default(); 8]);
        for (lane, column) in columns.iter().enumerate() {
            for (&place, &bits) in places.iter().zip(column) {
                expected[place as usize % 8].0[lane] += f64::from_bits(bits as u64);
            }
        }
        for simd in levels() {
            let mut totals = [Quad::default(); 8];
            quads::add(simd, &mut totals, &places, &columns);
            assert_eq!(totals, expected);
        }
    }
}

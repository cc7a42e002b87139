//! Every encoding gives back what it was given, and stays within its bounds whatever its bytes are.

use super::*;
use crate::pack::Level;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

fn distinct(count: usize, mut value: impl FnMut(usize) -> String) -> Vec<String> {
    let mut values: Vec<_> = (0..count).map(&mut value).collect();
    values.sort();
    values.dedup();
    values
}

/// Columns, each with the encoding that it should get.
fn columns(random: &mut StdRng) -> Vec<(u8, Vec<String>)> {
    let uuid = |id: u128| {
        let digits = format!("{id:032x}");
        [0..8, 8..12, 12..16, 16..20, 20..32].map(|part| &digits[part]).join("-")
    };
    let phrases = distinct(60, |_| format!("&{:x}=é{:x}", random.random::<u64>(), random.random::<u64>()));
    let text =
        |random: &mut StdRng, length: usize| (0..length).map(|_| random.random_range('\0'..'ā')).collect::<String>();
    vec![
        (plain::TAG, distinct(100, |i| "x".repeat(i))),
        (ids::TAG, distinct(2_049, |_| format!("{:016x}", random.random::<u64>()))),
        (ids::TAG, distinct(2_000, |i| format!("{:016x}", [i as u64, !(i as u64)][i % 2]))),
        (ids::TAG, distinct(1_000, |_| uuid(random.random()))),
        (
            ids::TAG,
            distinct(500, |_| format!("sha256:{:032x}{:032x}", random.random::<u128>(), random.random::<u128>())),
        ),
        (ids::TAG, distinct(900, |_| format!("a long prefix, é, {:019X}.json", random.random::<u128>() >> 52))),
        (ids::TAG, distinct(3_000, |i| format!("order-{}", 1_000_000 + 7 * i))),
        (
            symbols::TAG,
            distinct(3_000, |i| if i == 0 { String::new() } else { format!("{:016x}", random.random::<u64>()) }),
        ),
        (symbols::TAG, distinct(3_000, |i| format!("https://host-{}.example/{i}{}", i % 9, text(random, i % 7 / 5)))),
        (symbols::TAG, distinct(700, |i| "shared ".repeat(i % 20) + &text(random, i % 30))),
        (pages::TAG, distinct(300, |i| phrases.sample(random, i % 50).map(String::as_str).collect())),
        (pages::TAG, distinct(3, |i| "long".repeat(i * symbols::MAX_VALUE_BYTES / 4))),
    ]
}

/// The extent with its slack, and its expanded bytes.
fn encode(values: &[String]) -> (Vec<u8>, u64) {
    let (values, mut bytes) = (values.iter().map(String::as_bytes).collect::<Vec<_>>(), Vec::new());
    let expanded_bytes = write(&values, Kind::String, values.len(), Compression::Full, &mut bytes);
    bytes.extend([0xff; SLACK]);
    (bytes, expanded_bytes)
}

#[test]
fn values_are_gathered_walked_and_found() {
    let random = &mut StdRng::seed_from_u64(1);
    for (tag, values) in columns(random) {
        let (bytes, expanded_bytes) = encode(&values);
        assert_eq!(bytes[HEADER_BYTES - 1], tag, "{:.100}", values[1]);
        let dictionary = Dictionary::open(bytes.into(), expanded_bytes).unwrap();
        dictionary.verify(Kind::String).unwrap();
        assert_eq!(Some(dictionary.longest()), values.iter().map(String::len).max());
        let expected = |code: usize| code.checked_sub(1).map_or(&[][..], |index| values[index].as_bytes());

        let mut next = 0;
        dictionary.for_each(0..values.len() as u32 + 1, |code, value| {
            assert!(code == next && value == expected(code as usize));
            next += 1;
        });
        assert_eq!(next as usize, values.len() + 1);

        let codes: Vec<_> = (0..2 * values.len()).map(|_| random.random_range(0..=values.len() as i64)).collect();
        let (mut ends, mut gathered) = (codes.clone(), b"earlier".to_vec());
        dictionary.gather(&mut ends, &mut gathered);
        ends.insert(0, "earlier".len() as i64);
        assert!(split_at_ends(&gathered, &ends).skip(1).eq(codes.iter().map(|&code| expected(code as usize))));

        for (index, value) in values.iter().enumerate().step_by(values.len().div_ceil(50)) {
            assert_eq!(dictionary.code(value.as_bytes()), Some(index as u32 + 1));
            assert_eq!(dictionary.code(&[value.as_bytes(), b"\xfe"].concat()), None);
            let is_longer = |limit| dictionary.has_longer(&mut [index as u32 + 1, 0], limit);
            assert!(!is_longer(value.len()) && value.len().checked_sub(1).is_none_or(is_longer));
            let prefix = &value.as_bytes()[..value.len() / 2];
            let starting = (1..=values.len() as i64).filter(|&code| expected(code as usize).starts_with(prefix));
            assert!(dictionary.with_prefix(prefix).eq(starting));
        }
    }
}

#[test]
fn a_needle_finds_the_values_that_contain_its_first_bytes() {
    let random = &mut StdRng::seed_from_u64(4);
    for (_, values) in columns(random).into_iter().filter(|(tag, _)| *tag == symbols::TAG) {
        let (bytes, expanded_bytes) = encode(&values);
        let dictionary = Dictionary::open(bytes.into(), expanded_bytes).unwrap();
        let mut codes: Vec<_> = (1..=values.len() as i64).collect();
        codes[..200].reverse();
        for _ in 0..60 {
            let value = values[random.random_range(1..values.len())].as_bytes();
            let part = &value[random.random_range(0..value.len())..];
            let (literal, mut found) = (&part[..part.len().min(random.random_range(1..12))], Vec::new());
            dictionary
                .search(&dictionary.needle(literal, false).unwrap(), &codes, |position| found.push(codes[position]));
            let first = &literal[..literal.len().min(9)];
            let has_them =
                |code: &&i64| values[**code as usize - 1].as_bytes().windows(first.len()).any(|it| it == first);
            assert!(codes.iter().filter(has_them).eq(&found), "{literal:?}");
        }
    }
}

#[test]
fn every_kernel_finds_a_needle_in_any_case_and_across_windows() {
    let random = &mut StdRng::seed_from_u64(5);
    // Rare characters are escaped, and values span several windows both in their prefixes and in their symbols.
    let character = |random: &mut StdRng| match random.random_range(0..300) {
        0 => random.random_range(' '..'ÿ'),
        _ => *['a', 'a', 'A', 'b', 'c', 'D', '/', 'é'].choose(random).unwrap(),
    };
    let text =
        |random: &mut StdRng, most| (0..random.random_range(1..most)).map(|_| character(random)).collect::<String>();
    let starts = distinct(20, |_| text(random, 200));
    let values = distinct(600, |_| starts.choose(random).unwrap().clone() + &text(random, 500));
    let (bytes, expanded_bytes) = encode(&values);
    let dictionary = Dictionary::open(bytes.into(), expanded_bytes).unwrap();
    let Encoding::Symbols(symbols) = &dictionary.encoding else { panic!("it has another encoding") };
    let codes: Vec<_> = (1..=values.len() as i64).chain((1..50).map(|nth| nth * 37 % 500 + 1)).collect();
    for ignores_case in [false, true].repeat(60) {
        let value = |code: i64| match values[code as usize - 1].as_bytes() {
            bytes if ignores_case => bytes.to_ascii_lowercase(),
            bytes => bytes.to_vec(),
        };
        let source = value(*codes.choose(random).unwrap());
        let part = &source[random.random_range(0..source.len())..];
        let literal = &part[..part.len().min(*[1, 2, 5, 7, 8, 9, 9].choose(random).unwrap())];
        let expected: Vec<_> =
            codes.iter().filter(|&&it| value(it).windows(literal.len()).any(|it| it == literal)).collect();
        for level in [Level::Portable, Level::Avx512] {
            let (needle, mut found) = (symbols.needle(literal, ignores_case), Vec::new());
            symbols.search(Simd::up_to(level), &needle, &codes, |position| found.push(&codes[position]));
            assert_eq!(found, expected, "{literal:?} with {level:?}");
        }
    }
}

#[test]
fn forged_dictionaries_are_refused_or_harmless() {
    let random = &mut StdRng::seed_from_u64(2);
    for (_, values) in columns(random).into_iter().filter(|(_, values)| values.len() >= 100) {
        let (sound, expanded_bytes) = encode(&values);
        for _ in 0..300 {
            let mut bytes = sound.clone();
            // Headers and directories come first.
            let reach = sound.len().min(*[16, 200, 4_000, usize::MAX].choose(random).unwrap());
            for _ in 0..random.random_range(1..4) {
                bytes[random.random_range(0..reach)] = *[0, 0xff, random.random()].choose(random).unwrap();
            }
            let Ok(dictionary) = Dictionary::open(bytes.into(), expanded_bytes) else { continue };
            let mut read = Vec::new();
            dictionary.for_each(1..dictionary.codes().end.min(5_000), |_, value| read.push(value.to_vec()));
            assert!(read.iter().all(|value| value.len() <= dictionary.longest()));
            _ = dictionary.code(values[50].as_bytes());
            if dictionary.verify(Kind::String).is_ok() {
                assert!(read.is_sorted_by(|a, b| a < b) && read.iter().all(|value| str::from_utf8(value).is_ok()));
                assert!(read.iter().zip(1..).step_by(37).all(|(value, code)| dictionary.code(value) == Some(code)));
            }
        }
    }
}

#[test]
fn a_dictionary_cannot_understate_its_size() {
    for (_, values) in columns(&mut StdRng::seed_from_u64(3)).into_iter().filter(|(tag, _)| *tag != plain::TAG) {
        let (bytes, expanded_bytes) = encode(&values);
        assert!(Dictionary::open(bytes.into(), expanded_bytes - 1).and_then(|it| it.verify(Kind::String)).is_err());
    }
}

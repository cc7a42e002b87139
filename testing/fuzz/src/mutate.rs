//! One random change to bytes or to text. `other` is a sound input to borrow from.

use rand::{RngExt, rngs::SmallRng, seq::IndexedRandom};
use regex::bytes::Regex;
use std::{ops::Range, sync::LazyLock};

/// Repeating and nesting stop at this length.
const MOST_BYTES: usize = 1 << 20;

/// Separated by spaces. Those in single quotes get double quotes in JSON.
const EXTREMES: &str = r"0 1 -1 2 64 65536 2147483647 -2147483648 4294967296 9223372036854775807 -9223372036854775808
    18446744073709551616 253402300799999 -62135596800000 1e308 -1e308 1e-320 1e999 0.5 -0.0 null true [] {} '' 'é' '🦀%_'
    '\' '\u0000' '\ud800' '\ud83e\udd80' 'NaN' '-1' '9223372036854775807' '0s' '1ms' '106751991167d' 'P2147483647Y'
    'PT0S' 'PT0.001S' 'PT1e300S' 'P-1D' '0001-01-01' '9999-12-31T23:59:60.999-23:59' '0001-01-01/9999-12-31'
    '2024-03-01/P999999999Y' 'Pacific/Apia' '+23:59' '%Q%' '(a*)*{9999}' '__time' '__offset'";

pub fn pick<'a, T>(random: &mut SmallRng, from: &'a [T]) -> &'a T {
    from.choose(random).expect("there is a choice")
}

/// Mostly short.
fn entry(random: &mut SmallRng, len: usize) -> Range<usize> {
    let (start, longest) = (random.random_range(0..=len), *pick(random, &[1, 2, 8, 64]));
    start..len.min(start + random.random_range(1..=longest))
}

/// Mostly few.
fn times(random: &mut SmallRng, bytes_each: usize) -> usize {
    let most = if random.random_ratio(1, 30) { 18 } else { 5 };
    (1 << random.random_range(1..most)).min(MOST_BYTES / bytes_each.max(1))
}

/// Near a power of two, or near the negative of one.
fn edge(random: &mut SmallRng) -> u64 {
    let power = if random.random() { *pick(random, &[0, 1, 31, 32, 63]) } else { random.random_range(0..64) };
    let near = (1u64 << power).wrapping_add_signed(random.random_range(-1..=1));
    if random.random_ratio(1, 4) { near.wrapping_neg() } else { near }
}

/// Keeps the length.
pub fn in_place(bytes: &mut [u8], random: &mut SmallRng) {
    let at = random.random_range(0..=bytes.len());
    let rest = &mut bytes[at..];
    let Some(&byte) = rest.first() else { return };
    match random.random_range(0..5) {
        0 => rest[0] ^= 1 << random.random_range(0..8),
        1 => rest[0] = byte.wrapping_add_signed(random.random_range(-4..=4)),
        2 => rest[0] = *pick(random, &[0, 1, 2, 31, 32, 57, 64, 65, 0x7f, 0x80, 0xff]),
        3 => rest[0] = random.random(),
        _ => {
            let width = *pick(random, &[2, 4, 8]);
            rest.iter_mut().zip(edge(random).to_le_bytes()).take(width).for_each(|(to, byte)| *to = byte);
        }
    }
}

pub fn binary(mut bytes: Vec<u8>, other: &[u8], random: &mut SmallRng) -> Vec<u8> {
    let mut place = entry(random, bytes.len());
    let new = match random.random_range(0..12) {
        0 => Vec::new(),
        1 => other[entry(random, other.len())].to_vec(),
        2 => bytes[place.clone()].repeat(times(random, place.len())),
        // A run of one tag nests a recursive type.
        3 if random.random_ratio(1, 10) => vec![random.random_range(0..4); 1 << 17],
        // One varint for another, which leaves what follows readable.
        3..8 => {
            let start = bytes[..place.start].iter().rposition(|byte| *byte < 0x80).map_or(0, |at| at + 1);
            let varint = |from: &[u8]| from.iter().position(|byte| *byte < 0x80).map_or(0, |at| at + 1);
            place = start..start + varint(&bytes[start..]);
            let value = if random.random() { edge(random) } else { random.random_range(0..24) };
            postcard::to_stdvec(&value).expect("a number")
        }
        _ => {
            in_place(&mut bytes, random);
            return bytes;
        }
    };
    bytes.splice(place, new);
    bytes
}

/// The words, literals and signs of SQL or JSON, and each pair of brackets with the name before it.
fn phrases(text: &[u8]) -> Vec<Range<usize>> {
    static TOKEN: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r#"(?-u)'[^']*'|"[^"]*"|\w*\(|-?[\w.]+|[<>=|:]+|\S"#).expect("it is valid"));
    let (mut found, mut open) = (vec![0..text.len(), 0..0], Vec::new());
    for token in TOKEN.find_iter(text) {
        match text[token.end() - 1] {
            b'(' | b'[' | b'{' => open.push(token.start()),
            b')' | b']' | b'}' => found.extend(open.pop().map(|start| start..token.end())),
            b',' | b':' => continue,
            _ => {}
        }
        found.push(token.range());
    }
    found
}

/// `quote` is what the language puts around a string.
pub fn text(mut text: Vec<u8>, other: &[u8], quote: &str, random: &mut SmallRng) -> Vec<u8> {
    let (ours, theirs) = (phrases(&text), phrases(other));
    let is_key = |it: &Range<usize>| text.get(it.end) == Some(&b':');
    let is_value = |it: &&Range<usize>| {
        text.get(it.start).is_some_and(|first| b"'\"-0123456789".contains(first) || first.is_ascii_lowercase())
            && !is_key(it)
    };
    let values: Vec<_> = ours.iter().filter(is_value).cloned().collect();
    let mut place = pick(random, &ours).clone();
    let new = match random.random_range(0..16) {
        0 => return binary(text, other, random),
        1 => Vec::new(),
        2 => text[pick(random, &ours).clone()].to_vec(),
        3 | 4 => other[pick(random, &theirs).clone()].to_vec(),
        // What follows the same bytes elsewhere is likely to fit here.
        5..8 => {
            let before = |text: &[u8], at: usize| text[at.saturating_sub(5)..at].to_vec();
            let fits = theirs.iter().filter(|it| before(other, it.start) == before(&text, place.start));
            other[(*fits.collect::<Vec<_>>().choose(random).unwrap_or(&&theirs[0])).clone()].to_vec()
        }
        8 => {
            let end = pick(random, &ours).start;
            place = place.start.min(end)..place.start.max(end);
            text[place.clone()].repeat(times(random, place.len()))
        }
        // A phrase takes the place of one within it, again and again.
        9 => {
            let within = |it: &&Range<usize>| place.start <= it.start && it.end <= place.end;
            let inner = (*pick(random, &ours.iter().filter(within).collect::<Vec<_>>())).clone();
            let (left, right) = (&text[place.start..inner.start], &text[inner.end..place.end]);
            let depth = times(random, left.len() + right.len());
            [left.repeat(depth), text[inner].to_vec(), right.repeat(depth)].concat()
        }
        kind => {
            place = values.choose(random).cloned().unwrap_or(place);
            match kind {
                10 => (edge(random) as i64).to_string().into(),
                11 => {
                    // A value from elsewhere, or a call that makes one.
                    let calls: Vec<_> = theirs.iter().filter(|it| other[(*it).clone()].ends_with(b")")).collect();
                    other[calls.choose(random).copied().unwrap_or(pick(random, &theirs)).clone()].to_vec()
                }
                _ => pick(random, &EXTREMES.split_whitespace().collect::<Vec<_>>()).replace('\'', quote).into(),
            }
        }
    };
    text.splice(place, new);
    text
}

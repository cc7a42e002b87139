//! String functions. Lengths and places count characters, from 1.

use super::scalar::{Call, Definition, check_length, define};
use crate::error::invalid;
use base64::{
    Engine, alphabet,
    engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig},
};
use baton_scan::fold_case;
use baton_types::{
    ColumnType::{Boolean, Long, String as Text},
    Value,
};
use datafusion::{
    arrow::{
        array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array},
        compute::nullif,
    },
    error::Result,
};
use md5::Md5;
use sha2::{Digest, Sha256};
use std::sync::Arc;

/// The functions whose result can be much longer than any argument.
pub const GROWING: [&str; 19] = [
    "concat",
    "concat_ws",
    "url_encode",
    super::series::OF_LONGS,
    super::series::OF_TIMES,
    "string_format",
    "lpad",
    "rpad",
    "repeat",
    "replace",
    "regexp_replace",
    super::REPLACE_ANY_GROUP,
    super::POSTGRES_REPLACE,
    super::POSTGRES_CLASSES,
    "like_escape",
    "java_pattern",
    "array_slice",
    "array_to_string",
    "json_paths",
];

/// Druid's `SUBSTRING` gives null where DataFusion's gives the empty string. Stored summaries and deletions rely on the
/// latter, so the difference is made by a function of its own.
pub const EMPTY_TO_NULL: &str = "empty_to_null";
/// Maps all cases of each character to one, as a scan's `ILIKE` does.
pub const FOLD_CASE: &str = "fold_case";

pub const FUNCTIONS: &[Definition] = &[
    define("concat textcat", &[Text], 1..=1000, Text, concat),
    define("concat_ws", &[Text], 2..=1000, Text, concat_with_separator).taking_nulls(),
    define("md5", &[Text], 1..=1, Text, |c| Ok(Value::String(hex::encode(Md5::digest(c.text(0)))))),
    define("sha256", &[Text], 1..=1, Text, |c| Ok(Value::String(hex::encode(Sha256::digest(c.text(0)))))),
    define("to_hex", &[Long], 1..=1, Text, |c| Ok(Value::String(format!("{:x}", c.long(0))))),
    define("octet_length", &[Text], 1..=1, Long, |c| Ok(Value::Long(c.text(0).len() as i64))),
    define("ascii", &[Text], 1..=1, Long, |c| Ok(Value::Long(c.text(0).chars().next().map_or(0, |it| it as i64)))),
    define("chr", &[Long], 1..=1, Text, |c| {
        let character = u32::try_from(c.long(0)).ok().and_then(char::from_u32).filter(|it| *it != '\0');
        Ok(Value::String(character.ok_or_else(|| invalid(format!("no character has the code {}", c.long(0))))?.into()))
    }),
    define("length strlen char_length character_length", &[Text], 1..=1, Long, |c| {
        Ok(Value::Long(c.text(0).chars().count() as i64))
    })
    .with_array_form(lengths),
    define("strpos", &[Text, Text], 2..=2, Long, |c| {
        Ok(Value::Long(c.text(0).find(c.text(1)).map_or(0, |at| c.text(0)[..at].chars().count() as i64 + 1)))
    }),
    define("strpos_from", &[Text, Text, Long], 2..=3, Long, position_from),
    define("decode_base64_utf8", &[Text], 1..=1, Text, decode_base64),
    define("contains_string contains", &[Text, Text], 2..=2, Boolean, |c| {
        Ok(Value::Boolean(c.text(0).contains(c.text(1))))
    }),
    define("icontains_string", &[Text, Text], 2..=2, Boolean, |c| {
        Ok(Value::Boolean(c.text(0).to_lowercase().contains(&c.text(1).to_lowercase())))
    }),
    define(FOLD_CASE, &[Text], 1..=1, Text, |c| Ok(Value::String(c.text(0).chars().map(fold_case).collect()))),
    define("lpad", &[Text, Long, Text], 2..=3, Text, |c| pad(c, |text, padding| padding + text)),
    define("rpad", &[Text, Long, Text], 2..=3, Text, |c| pad(c, |text, padding| text.to_owned() + &padding)),
    define("repeat", &[Text, Long], 2..=2, Text, |c| {
        let times = c.long(1).max(0) as usize;
        check_length(c.text(0).len().saturating_mul(times))?;
        Ok(Value::String(c.text(0).repeat(times)))
    }),
    define("replace", &[Text, Text, Text], 3..=3, Text, |c| {
        let (text, old, new) = (c.text(0), c.text(1), c.text(2));
        if old.is_empty() {
            return Ok(Value::String(text.into()));
        }
        check_length(text.len() + text.matches(old).count() * new.len().saturating_sub(old.len()))?;
        Ok(Value::String(text.replace(old, new)))
    }),
    define("parse_long", &[Text, Long], 1..=2, Long, |c| {
        let radix @ 2..=36 = c.optional_long(1).unwrap_or(10) else { return Err(invalid("the radix must be 2 to 36")) };
        let digits = c.text(0).strip_prefix("0x").filter(|_| radix == 16).unwrap_or(c.text(0));
        Ok(i64::from_str_radix(digits, radix as u32).map_or(Value::Null, Value::Long))
    }),
    define("like_escape", &[Text, Text], 2..=2, Text, like_escape),
    define(EMPTY_TO_NULL, &[Text], 1..=1, Text, |c| {
        Ok(if c.text(0).is_empty() { Value::Null } else { Value::String(c.text(0).into()) })
    })
    .with_array_form(empty_to_null),
];

fn empty_to_null(texts: &ArrayRef) -> ArrayRef {
    let is_empty = BooleanArray::from_unary(texts.as_string::<i32>(), str::is_empty);
    nullif(texts, &is_empty).expect("there is a boolean for each string")
}

fn lengths(texts: &ArrayRef) -> ArrayRef {
    let texts = texts.as_string::<i32>();
    let offsets = texts.value_offsets();
    let (first, end) = (offsets[0] as usize, offsets[texts.len()] as usize);
    // A string has one character for each byte that is not a UTF-8 continuation byte. Continuation bytes are rare, so
    // they are found in one pass over the whole buffer. A loop over each string would cost a branch misprediction at
    // each end.
    let mut continued = Vec::with_capacity((end - first) / 64 + 1);
    let mut total = 0;
    for chunk in texts.value_data()[first..end].chunks(64) {
        let add = |bits: u64, &byte: &u8| bits << 1 | u64::from(byte & 0xc0 == 0x80);
        let bits = if chunk.is_ascii() { 0 } else { chunk.iter().rev().fold(0, add) };
        continued.push((total, bits));
        total += bits.count_ones();
    }
    continued.push((total, 0));
    let characters_before = |offset: i32| {
        let bytes = offset as usize - first;
        let (earlier, bits) = continued[bytes / 64];
        bytes as i64 - i64::from(earlier + (bits & ((1 << (bytes % 64)) - 1)).count_ones())
    };
    let lengths = offsets.windows(2).map(|ends| characters_before(ends[1]) - characters_before(ends[0]));
    Arc::new(Int64Array::new(lengths.collect(), texts.nulls().cloned()))
}

fn concat(call: &Call) -> Result<Value> {
    let Some(parts) = (0..call.count()).map(|place| call.optional_text(place)).collect::<Option<Vec<_>>>() else {
        return Ok(Value::Null);
    };
    check_length(parts.iter().map(|part| part.len()).sum())?;
    Ok(Value::String(parts.concat()))
}

/// Unlike `CONCAT`, it leaves out the parts that are null.
fn concat_with_separator(call: &Call) -> Result<Value> {
    let Some(separator) = call.optional_text(0) else { return Ok(Value::Null) };
    let parts: Vec<_> = (1..call.count()).filter_map(|place| call.optional_text(place)).collect();
    check_length(parts.iter().map(|part| part.len()).sum::<usize>() + parts.len().saturating_sub(1) * separator.len())?;
    Ok(Value::String(parts.join(separator)))
}

/// As in Druid, a place outside the text, or a null, counts as the nearest end.
fn position_from(call: &Call) -> Result<Value> {
    let text = call.text(0);
    let skipped = call.long(2).max(1) as usize - 1;
    let start = text.char_indices().nth(skipped).map_or(text.len(), |(at, _)| at);
    Ok(Value::Long(text[start..].find(call.text(1)).map_or(0, |at| text[..start + at].chars().count() as i64 + 1)))
}

/// Bytes that are not UTF-8 become the replacement character.
fn decode_base64(call: &Call) -> Result<Value> {
    const LENIENT: GeneralPurposeConfig = GeneralPurposeConfig::new()
        .with_decode_padding_mode(DecodePaddingMode::Indifferent)
        .with_decode_allow_trailing_bits(true);
    const BASE64: GeneralPurpose = GeneralPurpose::new(&alphabet::STANDARD, LENIENT);
    let bytes = BASE64.decode(call.text(0)).map_err(|error| invalid(format!("a string is not Base64: {error}")))?;
    Ok(Value::String(String::from_utf8_lossy(&bytes).into_owned()))
}

fn pad(call: &Call, join: fn(&str, String) -> String) -> Result<Value> {
    if call.count() == 3 && call.optional_text(2).is_none() {
        return Ok(Value::Null);
    }
    let length = call.long(1).max(0) as usize;
    check_length(length)?;
    let text: String = call.text(0).chars().take(length).collect();
    let padding = call.optional_text(2).unwrap_or(" ").chars().cycle().take(length - text.chars().count());
    Ok(Value::String(join(&text, padding.collect())))
}

/// Rewrites a `LIKE` pattern that has its own escape character into one that escapes with a backslash.
fn like_escape(call: &Call) -> Result<Value> {
    let escape: char = call.text(1).parse().map_err(|_| invalid("ESCAPE takes one character"))?;
    let (mut given, mut pattern) = (call.text(0).chars(), String::new());
    while let Some(c) = given.next() {
        match c {
            _ if c == escape => {
                let escaped = given.next().ok_or_else(|| invalid("the LIKE pattern ends in its escape character"))?;
                pattern.extend("%_\\".contains(escaped).then_some('\\').into_iter().chain([escaped]));
            }
            '\\' => pattern += "\\\\",
            _ => pattern.push(c),
        }
    }
    check_length(pattern.len())?;
    Ok(Value::String(pattern))
}

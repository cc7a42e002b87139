//! The parts of a URL.
//!
//! A URL is only split, as in appendix B of RFC 3986, which any string survives. A parser would refuse the relative and damaged
//! URLs that logs have, and its normal forms could change under stored expressions.

use super::scalar::{Call, Definition, check_length, define};
use baton_types::{
    ColumnType::{Long, String as Text},
    Value,
};
use datafusion::error::Result;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

pub const FUNCTIONS: &[Definition] = &[
    define("url_extract_protocol", &[Text], 1..=1, Text, |c| text(Parts::of(c).scheme)),
    define("url_extract_host", &[Text], 1..=1, Text, |c| text(Parts::of(c).host)),
    define("url_extract_port", &[Text], 1..=1, Long, |c| {
        Ok(Parts::of(c).port.and_then(|it| it.parse::<u16>().ok()).map_or(Value::Null, |it| Value::Long(it.into())))
    }),
    define("url_extract_path", &[Text], 1..=1, Text, |c| text(Some(Parts::of(c).path))),
    define("url_extract_query", &[Text], 1..=1, Text, |c| text(Parts::of(c).query)),
    define("url_extract_fragment", &[Text], 1..=1, Text, |c| text(Parts::of(c).fragment)),
    define("url_extract_parameter", &[Text, Text], 2..=2, Text, |c| {
        let pairs = Parts::of(c).query.into_iter().flat_map(|query| query.split('&'));
        let mut pairs = pairs.map(|pair| pair.split_once('=').unwrap_or((pair, "")));
        let is_wanted =
            |name: &str| if name.contains(['%', '+']) { decode(name) == c.text(1) } else { name == c.text(1) };
        Ok(pairs.find(|(name, _)| is_wanted(name)).map_or(Value::Null, |(_, value)| Value::String(decode(value))))
    }),
    define("url_decode", &[Text], 1..=1, Text, |c| Ok(Value::String(decode(c.text(0))))),
    define("url_encode", &[Text], 1..=1, Text, |c| {
        let encoded = utf8_percent_encode(c.text(0), RESERVED).to_string();
        check_length(encoded.len()).map(|()| Value::String(encoded))
    }),
];

fn text(part: Option<&str>) -> Result<Value> {
    Ok(part.map_or(Value::Null, |it| Value::String(it.into())))
}

/// The result is never longer, since a replacement character has three bytes, as an escape has.
fn decode(text: &str) -> String {
    percent_decode_str(&text.replace('+', " ")).decode_utf8_lossy().into_owned()
}

struct Parts<'a> {
    scheme: Option<&'a str>,
    host: Option<&'a str>,
    port: Option<&'a str>,
    path: &'a str,
    query: Option<&'a str>,
    fragment: Option<&'a str>,
}

impl<'a> Parts<'a> {
    fn of(call: &'a Call) -> Self {
        let cut =
            |text: &'a str, at: char| text.split_once(at).map_or((text, None), |(before, after)| (before, Some(after)));
        let (rest, fragment) = cut(call.text(0), '#');
        let (rest, query) = cut(rest, '?');
        let (scheme, rest) = match cut(rest, ':') {
            (scheme, Some(rest)) if !scheme.is_empty() && !scheme.contains('/') => (Some(scheme), rest),
            _ => (None, rest),
        };
        let Some(rest) = rest.strip_prefix("//") else {
            return Self { scheme, host: None, port: None, path: rest, query, fragment };
        };
        let (authority, path) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
        let address = authority.rsplit('@').next().unwrap_or_default();
        let (host, port) = match address.rsplit_once(':') {
            Some((host, port)) if !port.contains(']') => (host, Some(port)),
            _ => (address, None),
        };
        Self { scheme, host: Some(host), port, path, query, fragment }
    }
}

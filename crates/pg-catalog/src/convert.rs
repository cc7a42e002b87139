//! Casts, and the written forms of names and patterns.

use crate::{Category, Result, Type, Value, arrays, contents::Catalog, invalid};

/// Casts a value from the type `from` to the type `to`. A string may stand for a value of any type.
pub fn cast(catalog: &Catalog, value: &Value, from: Type, to: Type) -> Result<Value> {
    let converted = match (value, to.category()) {
        (Value::Null, _) => Some(Value::Null),
        (_, Category::Text) => Some(text(catalog, value, from).into()),
        (Value::Array(elements), Category::Array) => {
            let element = |it| cast(catalog, it, from.element(), to.element());
            Some(elements.iter().map(element).collect::<Result<_>>()?)
        }
        (Value::String(written), Category::Array) => {
            let elements = arrays::parse(written, usize::MAX).map(Value::from);
            elements.map(|it| cast(catalog, &it, Type::TEXT_ARRAY, to)).transpose()?
        }
        (Value::String(written), Category::Boolean) => match written.trim().to_ascii_lowercase().as_str() {
            "t" | "true" | "y" | "yes" | "on" | "1" => Some(true.into()),
            "f" | "false" | "n" | "no" | "off" | "0" => Some(false.into()),
            _ => None,
        },
        (Value::String(written), Category::Integer) => written.trim().parse::<i64>().ok().map(Value::from),
        (Value::String(written), Category::Float) => written.trim().parse::<f64>().ok().map(Value::from),
        (Value::String(name), Category::Reference) => match name.parse().ok().or_else(|| catalog.find(to, name)) {
            None => return invalid(format!("the {to} {name:?} does not exist")),
            found => found.map(Value::from),
        },
        (Value::Bool(_), Category::Boolean) => Some(value.clone()),
        (Value::Bool(it), Category::Integer) => Some(i64::from(*it).into()),
        (Value::Number(it), Category::Boolean) => Some((it.as_f64() != Some(0.0)).into()),
        (Value::Number(it), Category::Integer | Category::Reference) => {
            it.as_i64().or_else(|| Some(it.as_f64()?.round() as i64)).map(Value::from)
        }
        (Value::Number(it), Category::Float) => it.as_f64().map(Value::from),
        _ => None,
    };
    converted.map_or_else(|| invalid(format!("{value} cannot be read as {to}")), Ok)
}

/// A value that is not null, as a cast to `text` gives it.
pub fn text(catalog: &Catalog, value: &Value, kind: Type) -> String {
    match value {
        Value::String(text) => text.clone(),
        Value::Array(elements) => {
            arrays::format(elements.iter().map(|it| (!it.is_null()).then(|| text(catalog, it, kind.element()))))
        }
        _ if kind.category() == Category::Reference => match id(value) {
            Some(0) => "-".into(),
            id => id.and_then(|id| catalog.name(kind, id)).unwrap_or_else(|| value.to_string()),
        },
        _ => value.to_string(),
    }
}

pub fn id(value: &Value) -> Option<u32> {
    value.as_u64()?.try_into().ok()
}

/// The words that PostgreSQL reserves and that somebody might give to a table or a column.
const RESERVED: &str = "all and any array as asc between both case cast check collate column constraint create cross \
    default desc distinct do else end except false fetch for foreign from full grant group having in inner intersect \
    interval into is join leading left like limit natural not null offset on only or order outer position primary \
    references right row select table then time timestamp to true union unique user using values when where window with";

pub fn quote_identifier(name: &str) -> String {
    let is_plain = name.starts_with(|c: char| c.is_ascii_lowercase() || c == '_')
        && name.chars().all(|c| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '_')
        && !RESERVED.split(' ').any(|word| word == name);
    if is_plain { name.into() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

pub fn quote_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// The parts of a name such as `druid."Page views"`. Those without quotes are put in lower case.
pub fn parse_identifiers(written: &str) -> Option<Vec<String>> {
    let mut parser =
        sqlparser::parser::Parser::new(&sqlparser::dialect::PostgreSqlDialect {}).try_with_sql(written).ok()?;
    Some(parser.parse_multipart_identifier().ok()?.iter().map(crate::translate::folded).collect())
}

/// The regular expression that matches what a pattern of `LIKE` does.
pub fn like_as_regex(pattern: &str, escape: Option<char>) -> String {
    let (mut regex, mut characters) = (String::from("(?s)^"), pattern.chars());
    while let Some(character) = characters.next() {
        match character {
            _ if Some(character) == escape => regex += &regex::escape(&String::from_iter(characters.next())),
            '%' => regex += ".*",
            '_' => regex += ".",
            _ => regex += &regex::escape(&character.to_string()),
        }
    }
    regex + "$"
}

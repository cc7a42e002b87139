//! `COPY ... TO STDOUT`: its syntax, and its three formats.

use super::{
    arguments::Argument,
    commands::Sql,
    link::{COPY_DATA, Failure, Link},
    portal::bytes_to_send,
    runner::{Output, Runner},
    tokens::{Tokens, malformed},
    values::{BINARY, Cells},
};
use crate::{ApiError, Code};
use arrow_schema::Schema;
use baton_types::in_flight::Reservation;
use pgwire::messages::copy::{CopyData, CopyDone, CopyOutResponse};

/// The header of the binary format: the signature, no flags, and a header extension of length zero.
const BINARY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const BINARY_TRAILER: &[u8] = b"\xff\xff";
/// The size limit of the `NULL` option. Its text is repeated for every null, and that memory is not counted as part of
/// the result.
const MAX_NULL_BYTES: usize = 64;

#[derive(Clone, Copy, PartialEq)]
enum Style {
    Text,
    Csv,
    Binary,
}

#[derive(Clone)]
pub struct Format {
    style: Style,
    has_header: bool,
    delimiter: u8,
    null: String,
    quote: u8,
    escape: u8,
}

/// Parses a `COPY` statement into its query and its format. `tokens` start after the word `COPY`.
pub fn read(statement: &str, mut tokens: Tokens) -> Result<(String, Format), ApiError> {
    let query = match bracketed(statement, &mut tokens) {
        Some(query) => query.to_owned(),
        None => {
            let start = tokens.offset();
            while tokens.next().is_some() && tokens.eat(".") {}
            let table = &statement[start..tokens.offset()];
            format!("SELECT {} FROM {table}", bracketed(statement, &mut tokens).unwrap_or("*"))
        }
    };
    if !tokens.eat("to stdout") {
        return Err(Code::Unsupported.because("only COPY ... TO STDOUT is supported; load rows with `baton load`"));
    }
    Ok((query, options(tokens)?))
}

/// The text inside the brackets that come next, if any do.
fn bracketed<'a>(statement: &'a str, tokens: &mut Tokens) -> Option<&'a str> {
    let (start, mut depth) = (tokens.eat("(").then(|| tokens.offset())?, 1);
    let closing = tokens.find(|token| {
        depth += i32::from(token.is("(")) - i32::from(token.is(")"));
        depth == 0
    })?;
    Some(&statement[start..closing.start])
}

/// Parses the options in either syntax: `(FORMAT csv, HEADER true)`, or the older `CSV HEADER`.
fn options(mut tokens: Tokens) -> Result<Format, ApiError> {
    let (mut style, mut has_header) = (Style::Text, false);
    let (mut delimiter, mut null, mut quote, mut escape) = (None, None, None, None);
    while let Some(token) = tokens.next() {
        let word = token.string().unwrap_or_else(|| token.name()).to_ascii_lowercase();
        let mut string = || {
            tokens.eat("as");
            tokens.next().and_then(|it| it.string()).ok_or_else(|| malformed(&tokens))
        };
        match word.as_str() {
            "with" | "(" | ")" | "," | "format" => {}
            "text" => style = Style::Text,
            "csv" => style = Style::Csv,
            "binary" => style = Style::Binary,
            "delimiter" => delimiter = Some(one_byte(&string()?)?),
            "quote" => quote = Some(one_byte(&string()?)?),
            "escape" => escape = Some(one_byte(&string()?)?),
            "null" => null = Some(string()?).filter(|it| it.len() <= MAX_NULL_BYTES).map(Some).ok_or_else(too_long)?,
            "encoding" if string()?.replace('-', "").eq_ignore_ascii_case("utf8") => {}
            "header" => {
                has_header = !tokens.eat_any(&["false", "off", "0", "'false'"]);
                tokens.eat_any(&["true", "on", "1", "'true'"]);
            }
            _ => return Err(Code::Unsupported.because(format!("COPY does not take the option {word}"))),
        }
    }
    let (usual_delimiter, usual_null) = if style == Style::Csv { (b',', "") } else { (b'\t', "\\N") };
    let (delimiter, quote) = (delimiter.unwrap_or(usual_delimiter), quote.unwrap_or(b'"'));
    // A reader could not tell these delimiters from quotes, escapes or the end of a line.
    if delimiter == quote || delimiter.is_ascii_alphanumeric() || b"\\.\r\n".contains(&delimiter) {
        return Err(Code::InvalidQuery.because(format!("{:?} cannot be the delimiter", char::from(delimiter))));
    }
    let null = null.unwrap_or_else(|| usual_null.into());
    Ok(Format { style, has_header, delimiter, null, quote, escape: escape.unwrap_or(quote) })
}

fn too_long() -> ApiError {
    Code::TooLarge.because("the text for a null is too long")
}

fn one_byte(text: &str) -> Result<u8, ApiError> {
    let &[byte] = text.as_bytes() else {
        return Err(Code::InvalidQuery.because(format!("{text:?} is not one character")));
    };
    Ok(byte)
}

/// Runs the query and sends its rows. Returns how many there were.
pub async fn send(
    runner: &mut Runner,
    sql: &Sql,
    arguments: &[Argument],
    format: &Format,
    link: &mut Link,
) -> Result<usize, Failure> {
    let Output { mut rows, mut rest, rights } = link.unless_disconnected(runner.run(sql, arguments)).await??;
    runner.send_notices(link)?;
    let mut held = Reservation::new(bytes_to_send(&rows)).map_err(ApiError::from)?;
    let (code, width) = (if format.is_binary() { BINARY } else { 0 }, rows.schema.fields().len());
    link.send(CopyOutResponse::new(code as i8, width as i16, vec![code; width]))?;
    if let Some(header) = format.header_line(&rows.schema) {
        link.send(CopyData::new(header.into()))?;
    }
    // Drivers expect each row as a message of its own, and the binary header in the first of those.
    let (mut header, mut sent) = (if format.is_binary() { BINARY_HEADER } else { b"" }, 0);
    loop {
        for batch in &rows.batches {
            rights.into_iter().try_for_each(|rights| runner.require_unchanged(rights))?;
            let cells = Cells::new(&rows.schema, batch, &[code], runner.zone());
            let write = |row, out: &mut Vec<u8>| {
                out.extend_from_slice(std::mem::take(&mut header));
                format.row(&cells, row, out)
            };
            link.send_rows(COPY_DATA, batch.num_rows(), write).await?;
            sent += batch.num_rows();
        }
        let Some(next) = link.unless_disconnected(runner.next_batch(&mut rest)).await?? else { break };
        runner.send_notices(link)?;
        rows.batches = vec![next];
        held.grow(bytes_to_send(&rows).saturating_sub(held.bytes())).map_err(ApiError::from)?;
    }
    if format.is_binary() {
        link.send(CopyData::new([header, BINARY_TRAILER].concat().into()))?;
    }
    link.send(CopyDone::new())?;
    Ok(sent)
}

impl Format {
    fn is_binary(&self) -> bool {
        self.style == Style::Binary
    }

    fn header_line(&self, schema: &Schema) -> Option<Vec<u8>> {
        (self.has_header && !self.is_binary()).then(|| {
            let mut out = Vec::new();
            self.line(schema.fields(), &mut out, |field, out| {
                out.extend_from_slice(field.name().as_bytes());
                true
            });
            out
        })
    }

    fn row(&self, cells: &Cells, row: usize, out: &mut Vec<u8>) -> Result<(), ApiError> {
        if self.is_binary() {
            return cells.write_row(row, out);
        }
        self.line(cells.columns(), out, |column, out| column.write(row, out));
        Ok(())
    }

    /// `write` appends a column's value as it is, or returns false for a null.
    fn line<C>(&self, columns: &[C], out: &mut Vec<u8>, write: impl Fn(&C, &mut Vec<u8>) -> bool) {
        for (place, column) in columns.iter().enumerate() {
            if place > 0 {
                out.push(self.delimiter);
            }
            let start = out.len();
            if !write(column, out) {
                out.extend_from_slice(self.null.as_bytes());
            } else if !self.is_plain(&out[start..]) {
                let value = out[start..].to_vec();
                out.truncate(start);
                if self.style == Style::Csv { self.quoted(&value, out) } else { self.escaped(&value, out) }
            }
        }
        out.push(b'\n');
    }

    /// Whether the value needs neither quotes nor escapes.
    fn is_plain(&self, value: &[u8]) -> bool {
        let is_csv = self.style == Style::Csv;
        let mark = if is_csv { self.quote } else { b'\\' };
        let is_special = |&byte: &u8| {
            byte == self.delimiter || byte == mark || byte == b'\n' || byte == b'\r' || byte == b'\t' && !is_csv
        };
        // PostgreSQL reads a line of just `\.` as the end of the data.
        !(value.iter().any(is_special) || is_csv && (value == self.null.as_bytes() || value == b"\\."))
    }

    fn escaped(&self, value: &[u8], out: &mut Vec<u8>) {
        for &byte in value {
            match byte {
                b'\n' => out.extend_from_slice(b"\\n"),
                b'\r' => out.extend_from_slice(b"\\r"),
                b'\t' => out.extend_from_slice(b"\\t"),
                _ if byte == b'\\' || byte == self.delimiter => out.extend_from_slice(&[b'\\', byte]),
                _ => out.push(byte),
            }
        }
    }

    fn quoted(&self, value: &[u8], out: &mut Vec<u8>) {
        out.push(self.quote);
        for &byte in value {
            if byte == self.quote || byte == self.escape {
                out.push(self.escape);
            }
            out.push(byte);
        }
        out.push(self.quote);
    }
}

//! `COPY ... TO STDOUT`: its syntax, and its three formats.

use super::{
    arguments::Argument,
    commands::{Sql, malformed},
    link::{Failure, Link},
    portal::ROW_COPIES,
    runner::Runner,
    tokens::Tokens,
    values::{BINARY, Cells},
};
use crate::{ApiError, Code};
use arrow_schema::Schema;
use baton_sql::Rows;
use baton_types::{Zone, in_flight::Reservation};
use bytes::{BufMut, BytesMut};
use pgwire::messages::copy::{CopyData, CopyDone, CopyOutResponse};
use std::io;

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
    let (rows, rights) = link.unless_disconnected(runner.run(sql, arguments)).await??;
    let mut sender = Sender { format, zone: runner.zone(), link, pending: None, rows: 0 };
    sender.send(&rows, || runner.require_unchanged(rights)).await?;
    Ok(sender.finish()?)
}

struct Sender<'a> {
    format: &'a Format,
    zone: Option<Zone>,
    link: &'a mut Link,
    /// The bytes of the next `CopyData` message. `None` until `CopyOutResponse` has been sent.
    pending: Option<BytesMut>,
    rows: usize,
}

impl Sender<'_> {
    /// Sends each row as a message of its own, as drivers expect.
    async fn send(&mut self, rows: &Rows, require_rights: impl Fn() -> Result<(), ApiError>) -> Result<(), Failure> {
        let _held = Reservation::new(rows.bytes() + rows.widest_row() * ROW_COPIES).map_err(ApiError::from)?;
        let code = if self.format.is_binary() { BINARY } else { 0 };
        if self.pending.is_none() {
            let width = rows.schema.fields().len();
            self.link.send(CopyOutResponse::new(code as i8, width as i16, vec![code; width]))?;
            self.pending = Some(self.format.header(&rows.schema));
            if !self.format.is_binary() {
                self.send_pending()?;
            }
        }
        for batch in &rows.batches {
            require_rights()?;
            let cells = Cells::new(&rows.schema, batch, &[code], self.zone);
            for row in 0..batch.num_rows() {
                self.format.row(&cells, row, self.pending.get_or_insert_default());
                self.send_pending()?;
                self.link.flush_if_full().await?;
            }
            self.rows += batch.num_rows();
        }
        Ok(())
    }

    fn send_pending(&mut self) -> io::Result<()> {
        let message = self.pending.get_or_insert_default().split();
        if message.is_empty() { Ok(()) } else { self.link.send(CopyData::new(message.freeze())) }
    }

    fn finish(mut self) -> io::Result<usize> {
        if self.format.is_binary() {
            self.pending.get_or_insert_default().put_slice(BINARY_TRAILER);
            self.send_pending()?;
        }
        self.link.send(CopyDone::new()).map(|()| self.rows)
    }
}

impl Format {
    fn is_binary(&self) -> bool {
        self.style == Style::Binary
    }

    /// The bytes that come before the first row. In the binary format, clients expect them in the same message as that
    /// row.
    fn header(&self, schema: &Schema) -> BytesMut {
        let mut out = BytesMut::new();
        if self.is_binary() {
            out.put_slice(BINARY_HEADER);
        } else if self.has_header {
            self.line(schema.fields().iter().map(|field| Some(field.name().clone().into())), &mut out);
        }
        out
    }

    fn row(&self, cells: &Cells, row: usize, out: &mut BytesMut) {
        if self.is_binary() {
            out.put_i16(cells.width() as i16);
            cells.write_with_lengths(row, out);
        } else {
            self.line(cells.of_row(row), out);
        }
    }

    fn line(&self, values: impl Iterator<Item = Option<Vec<u8>>>, out: &mut BytesMut) {
        for (place, value) in values.enumerate() {
            if place > 0 {
                out.put_u8(self.delimiter);
            }
            match value {
                None => out.put_slice(self.null.as_bytes()),
                Some(value) if self.style == Style::Csv => self.quoted(&value, out),
                Some(value) => self.escaped(&value, out),
            }
        }
        out.put_u8(b'\n');
    }

    fn escaped(&self, value: &[u8], out: &mut BytesMut) {
        for &byte in value {
            match byte {
                b'\n' => out.put_slice(b"\\n"),
                b'\r' => out.put_slice(b"\\r"),
                b'\t' => out.put_slice(b"\\t"),
                _ if byte == b'\\' || byte == self.delimiter => out.put_slice(&[b'\\', byte]),
                _ => out.put_u8(byte),
            }
        }
    }

    fn quoted(&self, value: &[u8], out: &mut BytesMut) {
        let is_special = |byte: &u8| [self.delimiter, self.quote, b'\n', b'\r'].contains(byte);
        // PostgreSQL reads a line of just `\.` as the end of the data.
        if !value.iter().any(is_special) && value != self.null.as_bytes() && value != b"\\." {
            return out.put_slice(value);
        }
        out.put_u8(self.quote);
        for &byte in value {
            if byte == self.quote || byte == self.escape {
                out.put_u8(self.escape);
            }
            out.put_u8(byte);
        }
        out.put_u8(self.quote);
    }
}

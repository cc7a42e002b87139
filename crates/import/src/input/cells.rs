//! Splits CSV into records and cells, strictly: a quote that is out of place could swallow the records after it.

use anyhow::{Context, bail, ensure};
use baton_decode::MAX_RECORD_BYTES;
use std::io::BufRead;

const WITHOUT_QUOTING: &str = "if quotes are ordinary characters in this file, add --quoting off";

/// Whether a cell that starts with a double quote is quoted.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Quoting {
    /// It reaches to the closing quote, even over lines that look like records
    On,
    /// Quotes are ordinary characters, and each line is a record
    Off,
}

#[derive(Clone, Copy)]
pub struct Cell<'a> {
    pub text: &'a str,
    pub is_quoted: bool,
}

/// The cells of one record. A blank line has one, which is empty.
#[derive(Default)]
pub struct Cells {
    text: String,
    /// Where each cell ends in `text`, and whether it was quoted.
    ends: Vec<(usize, bool)>,
}

impl Cells {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn is_blank(&self) -> bool {
        self.ends == [(0, false)]
    }

    pub fn iter(&self) -> impl Iterator<Item = Cell<'_>> {
        let mut start = 0;
        self.ends.iter().map(move |&(end, is_quoted)| {
            let text = &self.text[std::mem::replace(&mut start, end)..end];
            Cell { text, is_quoted }
        })
    }
}

pub struct Splitter<'a> {
    text: &'a mut dyn BufRead,
    delimiter: u8,
    /// Without it, cells are quoted, but a record is refused if each of its lines could be a record too.
    quoting: Option<Quoting>,
    lines: u64,
    /// The lines of the present record.
    raw: Vec<u8>,
}

impl<'a> Splitter<'a> {
    pub fn new(text: &'a mut dyn BufRead, delimiter: u8, quoting: Option<Quoting>) -> Self {
        Self { text, delimiter, quoting, lines: 0, raw: Vec::new() }
    }

    /// Reads the first record that is not blank. Quotes count there in any case.
    pub fn header(&mut self) -> anyhow::Result<Cells> {
        let (quoting, mut header) = (self.quoting.replace(Quoting::On), Cells::default());
        while self.next(&mut header)?.is_some() && header.is_blank() {}
        self.quoting = quoting;
        Ok(header)
    }

    /// Reads a record, and returns the number of its first line. `None` at the end of the text.
    pub fn next(&mut self, record: &mut Cells) -> anyhow::Result<Option<u64>> {
        let line = self.lines + 1;
        let has_read = self.split(record).with_context(|| format!("line {line}"))?;
        if self.quoting.is_none() && self.lines > line && self.has_a_record_a_line(record.len()) {
            bail!(
                "lines {line} to {} are one record by their quotes, but each looks like a record of its own; add \
                 --quoting on if they are one, or --quoting off if quotes are ordinary characters in this file",
                self.lines
            );
        }
        Ok(has_read.then_some(line))
    }

    fn has_a_record_a_line(&self, cells: usize) -> bool {
        let mut lines = self.raw.split(|byte| matches!(byte, b'\n' | b'\r')).filter(|line| !line.is_empty());
        lines.all(|line| line.split(|byte| *byte == self.delimiter).count() == cells)
    }

    fn split(&mut self, record: &mut Cells) -> anyhow::Result<bool> {
        let mut text = std::mem::take(&mut record.text).into_bytes();
        text.clear();
        record.ends.clear();
        self.raw.clear();
        if !self.add_line()? {
            return Ok(false);
        }
        let mark = super::json::BYTE_ORDER_MARK;
        let mut at = if self.lines == 1 && self.raw.starts_with(mark) { mark.len() } else { 0 };
        let delimiter = self.delimiter;
        let ends_cell = |byte: &u8| *byte == delimiter || matches!(byte, b'\n' | b'\r');
        loop {
            let is_quoted = self.raw.get(at) == Some(&b'"') && self.quoting != Some(Quoting::Off);
            if is_quoted {
                at = self.unquote(at + 1, &mut text)?;
                ensure!(
                    self.raw.get(at).is_none_or(ends_cell),
                    "a quoted cell goes on after its closing quote, in line {}; double the quotes within it, or, {WITHOUT_QUOTING}",
                    self.lines
                );
            } else {
                let rest = &self.raw[at..];
                let cell = &rest[..rest.iter().position(ends_cell).unwrap_or(rest.len())];
                text.extend_from_slice(cell);
                at += cell.len();
            }
            record.ends.push((text.len(), is_quoted));
            if self.raw.get(at) != Some(&delimiter) {
                break;
            }
            at += 1;
        }
        // The cells are joined without their delimiters, so the halves of a character could meet there.
        let is_whole = |text: &String| record.ends.iter().all(|(end, _)| text.is_char_boundary(*end));
        record.text = String::from_utf8(text).ok().filter(is_whole).context("it is not UTF-8; convert the file")?;
        Ok(true)
    }

    /// Appends the content of the quoted cell that starts at `at`, and returns the position after its closing quote.
    fn unquote(&mut self, mut at: usize, text: &mut Vec<u8>) -> anyhow::Result<usize> {
        loop {
            let rest = &self.raw[at..];
            let Some(length) = memchr::memchr(b'"', rest) else {
                text.extend_from_slice(rest);
                at = self.raw.len();
                let unclosed = || format!("a quote is not closed; close it, or, {WITHOUT_QUOTING}");
                ensure!(self.add_line().with_context(unclosed)?, unclosed());
                continue;
            };
            text.extend_from_slice(&rest[..length]);
            at += length + 1;
            if self.raw.get(at) != Some(&b'"') {
                return Ok(at);
            }
            text.push(b'"');
            at += 1;
        }
    }

    /// Appends a line to `raw`, with the LF, CR LF or CR that ends it. Returns whether there was one.
    fn add_line(&mut self) -> anyhow::Result<bool> {
        let start = self.raw.len();
        loop {
            let block = self.text.fill_buf()?;
            let end = memchr::memchr2(b'\n', b'\r', block);
            let length = end.map_or(block.len(), |end| end + 1);
            self.raw.extend_from_slice(&block[..length]);
            self.text.consume(length);
            ensure!(
                self.raw.len() <= MAX_RECORD_BYTES,
                "it is over the limit of {MAX_RECORD_BYTES} bytes for an event"
            );
            if end.is_some() || length == 0 {
                break;
            }
        }
        if self.raw[start..].ends_with(b"\r") && self.text.fill_buf()?.starts_with(b"\n") {
            self.text.consume(1);
            self.raw.push(b'\n');
        }
        self.lines += 1;
        Ok(self.raw.len() > start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The records with `;` between them and `|` between their cells, or the error.
    fn split(text: &[u8], quoting: Option<Quoting>) -> String {
        let mut text = std::io::BufReader::with_capacity(1, text);
        let (mut splitter, mut record, mut all) =
            (Splitter::new(&mut text, b',', quoting), Cells::default(), Vec::new());
        loop {
            match splitter.next(&mut record) {
                Ok(Some(_)) => all.push(record.iter().map(|cell| cell.text).collect::<Vec<_>>().join("|")),
                Ok(None) => return all.join(";"),
                Err(error) => return format!("{error:#}"),
            }
        }
    }

    #[test]
    fn sound_text_is_split_however_its_lines_end() {
        assert_eq!(split(b"a,\"b\"\r\n\"\"\"\",\"x\r\ny\"\r12\",\n,\"\"", None), "a|b;\"|x\r\ny;12\"|;|");
    }

    #[test]
    fn a_quote_never_swallows_records() {
        assert!(split(b"1,a\n2,\"b\n3,c\n", None).starts_with("line 2: a quote is not closed"));
        assert!(split(b"1,\"a\n2,\"b\" c\n", None).starts_with("line 1: a quoted cell goes on"));
        let closed_by_chance = b"1,\"a\n2,b\n3,12\"\n";
        assert!(split(closed_by_chance, None).starts_with("lines 1 to 3 are one record"));
        assert_eq!(split(closed_by_chance, Some(Quoting::On)), "1|a\n2,b\n3,12");
        assert_eq!(split(closed_by_chance, Some(Quoting::Off)), "1|\"a;2|b;3|12\"");
        assert!(split(b"\xc3,\xa9", None).contains("not UTF-8"));
    }
}

//! Splits CSV into records and cells, strictly: a quote that is out of place could swallow the records after it.

use super::csv::USUAL_MARKERS;
use anyhow::{Context, bail, ensure};
use baton_decode::MAX_RECORD_BYTES;
use std::io::BufRead;

const OTHER_QUOTING: &str = "if quotes are ordinary characters in this file, add --quoting off. If it has \\\" for them, add --quoting backslash";
/// A record may be longer than an event, since the cells that the table ignores are left out of that.
const MAX_TEXT_BYTES: usize = 16 * MAX_RECORD_BYTES;

/// Whether a cell that starts with a double quote is quoted.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, serde::Serialize, serde::Deserialize)]
pub enum Quoting {
    /// It reaches to the closing quote, even over lines that look like records
    On,
    /// Quotes are ordinary characters, and each line is a record
    Off,
    /// As `on`, but within quotes \" is a quote and \\ a backslash, as Spark writes them
    Backslash,
}

/// Which spaces only lay a file out, and belong to no cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Padding {
    #[default]
    None,
    /// Those around a quoted cell.
    AroundQuotes,
    /// Those at both ends of every cell.
    AroundCells,
}

impl Padding {
    /// Cells are padded if the header has a space after each of its delimiters, as in `id, city`. Otherwise quoted ones are, if
    /// it has a space before a quoted name.
    pub fn of_header(start: &[u8], delimiter: u8) -> Self {
        let split = |padding| {
            let mut text = start;
            let mut splitter = Splitter { padding, ..Splitter::new(&mut text, delimiter, Some(Quoting::On)) };
            let names = splitter.header().map_or(0, |it| it.len());
            (names, splitter.has_tight_delimiter, splitter.has_padded_quote)
        };
        match (split(Self::AroundCells), split(Self::AroundQuotes)) {
            ((2.., false, _), _) => Self::AroundCells,
            (_, (1.., _, true)) => Self::AroundQuotes,
            _ => Self::None,
        }
    }
}

/// How a file writes a quote within a quoted cell.
#[derive(Clone, Copy, PartialEq)]
enum Escape {
    Doubled,
    Backslash,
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

    /// Whether its cells have only white space, as in a blank line or a spreadsheet's empty row.
    pub fn is_empty(&self) -> bool {
        self.text.trim_start().is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Cell<'_>> + Clone {
        let mut start = 0;
        self.ends.iter().map(move |&(end, is_quoted)| {
            let text = &self.text[std::mem::replace(&mut start, end)..end];
            Cell { text, is_quoted }
        })
    }

    /// Whether its lines would be records of their own, if the quotes round its line breaks were stray. One is enough if it
    /// has a time of its own at `time_place`. Otherwise most of them must look like records.
    fn has_records_for_lines(&self, delimiter: char, time_place: Option<usize>) -> bool {
        // The cells of each line, with their places in the record unless they are pieces of a cell.
        let (mut lines, mut line) = (Vec::new(), Vec::new());
        for (place, Cell { text, .. }) in self.iter().enumerate() {
            if !text.contains(LINE_BREAKS) {
                line.push((text, Some(place)));
                continue;
            }
            for (number, piece) in text.split(LINE_BREAKS).enumerate() {
                if number > 0 {
                    lines.push(std::mem::take(&mut line));
                }
                line.extend(piece.split(delimiter).map(|cell| (cell, None)));
            }
        }
        lines.push(line);
        lines.retain(|line| line[..] != [("", None)]);
        let is_time = |text: &str| !text.contains(LINE_BREAKS) && digits(text) >= FEWEST_DIGITS_OF_A_TIME;
        let times: Vec<_> = self.iter().map(|cell| cell.text).enumerate().filter(|(_, text)| is_time(text)).collect();
        let known_time = times.iter().copied().find(|(place, _)| Some(*place) == time_place);
        let has_own_time = |line: &Vec<(&str, Option<usize>)>| {
            let is_own =
                |(place, time): (usize, &str)| line[place].1 != Some(place) && is_written_like(line[place].0, time);
            line.len() == self.len() && known_time.is_some_and(is_own)
        };
        if lines.iter().any(has_own_time) {
            return true;
        }
        let times = known_time.map_or(times, |time| vec![time]);
        // A day and a month may each be a digit shorter. A number, or one of several such cells, may be no time at all.
        let resembles = |cell: &str, time: &str| {
            let is_no_text = !cell.contains(char::is_alphabetic) || USUAL_MARKERS.contains(&cell.trim());
            let may_be_no_time = times.len() > 1 || (known_time.is_none() && digits(time) == time.len());
            // A word before the digits, as in `Order 12345678`, makes it prose, unless the time has one too.
            let is_prose = known_time.is_some() && starts_with_a_word(cell) && !starts_with_a_word(time);
            (digits(cell) >= FEWEST_DIGITS_OF_A_TIME.min(digits(time) - 2) && !is_prose)
                || (may_be_no_time && is_no_text)
        };
        // Prose may happen to have the right number of commas, but it has no time where the record has one.
        let is_record = |line: &&Vec<(&str, Option<usize>)>| {
            let others = || times.iter().filter(|(place, _)| line[*place].1 != Some(*place));
            line.len() == self.len()
                && (others().next().is_none() || others().any(|(place, time)| resembles(line[*place].0, time)))
        };
        let records = lines.iter().filter(is_record).count();
        records > 1 && 2 * records > lines.len()
    }
}

const LINE_BREAKS: [char; 2] = ['\n', '\r'];
/// As in `1/2/2027`.
const FEWEST_DIGITS_OF_A_TIME: usize = 6;

fn digits(text: &str) -> usize {
    text.bytes().filter(u8::is_ascii_digit).count()
}

fn starts_with_a_word(text: &str) -> bool {
    text.trim_start().starts_with(char::is_alphabetic)
}

/// Whether `cell` has about as many digits as `time`, with the same signs between them. Two numbers must be equally long.
fn is_written_like(cell: &str, time: &str) -> bool {
    let (cell, time) = (cell.trim().trim_matches('"'), time.trim());
    let signs = |text: &str| text.replace(char::is_alphanumeric, "");
    let has_letters = |text: &str| text.contains(char::is_alphabetic);
    let leeway = if signs(time).is_empty() { 0 } else { 2 };
    signs(cell) == signs(time)
        && has_letters(cell) == has_letters(time)
        && digits(cell).abs_diff(digits(time)) <= leeway
}

pub struct Splitter<'a> {
    text: &'a mut dyn BufRead,
    delimiter: u8,
    /// Without it, cells are quoted, but a record is refused if its lines could be records too.
    quoting: Option<Quoting>,
    /// The first cell that the two ways read differently settles this. Quotes are doubled unless that cell rules it out.
    escape: Option<Escape>,
    /// Which cell of a record has its time, if that is known.
    pub time_place: Option<usize>,
    pub padding: Padding,
    /// Whether an opening quote has had a space before it.
    has_padded_quote: bool,
    /// Whether a delimiter has had no space after it.
    has_tight_delimiter: bool,
    lines: u64,
    /// The lines of the present record.
    raw: Vec<u8>,
}

impl<'a> Splitter<'a> {
    pub fn new(text: &'a mut dyn BufRead, delimiter: u8, quoting: Option<Quoting>) -> Self {
        let escape = (quoting == Some(Quoting::Backslash)).then_some(Escape::Backslash);
        Self {
            text,
            delimiter,
            quoting,
            escape,
            time_place: None,
            padding: Padding::None,
            has_padded_quote: false,
            has_tight_delimiter: false,
            lines: 0,
            raw: Vec::new(),
        }
    }

    /// Reads the first record that is not empty. Quotes count there in any case.
    pub fn header(&mut self) -> anyhow::Result<Cells> {
        let (quoting, mut header) = (self.quoting, Cells::default());
        self.quoting.take_if(|it| *it == Quoting::Off);
        while self.next(&mut header)?.is_some() && header.is_empty() {}
        self.quoting = quoting;
        Ok(header)
    }

    /// Reads a record, and returns the number of its first line. `None` at the end of the text.
    pub fn next(&mut self, record: &mut Cells) -> anyhow::Result<Option<u64>> {
        let line = self.lines + 1;
        let has_read = self.split(record).with_context(|| format!("line {line}"))?;
        if self.quoting.is_none()
            && self.lines > line
            && record.has_records_for_lines(self.delimiter.into(), self.time_place)
        {
            bail!(
                "lines {line} to {} are one record by their quotes, but they look like records of their own; add \
                 --quoting on if they are one, or --quoting off if quotes are ordinary characters in this file",
                self.lines
            );
        }
        Ok(has_read.then_some(line))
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
        let pads_cells = self.padding == Padding::AroundCells;
        loop {
            let spaces = self.spaces_at(at);
            let is_quoted = self.raw.get(at + spaces) == Some(&b'"') && self.quoting != Some(Quoting::Off);
            if is_quoted {
                self.has_padded_quote |= spaces > 0;
                at = self.unquote(at + spaces + 1, &mut text)?;
                at += self.spaces_at(at);
                ensure!(
                    self.raw.get(at).is_none_or(ends_cell),
                    "a quoted cell goes on after its closing quote, in line {}; double the quotes within it, or, {OTHER_QUOTING}",
                    self.lines
                );
            } else {
                at += if pads_cells { spaces } else { 0 };
                let rest = &self.raw[at..];
                let cell = &rest[..rest.iter().position(ends_cell).unwrap_or(rest.len())];
                let spaces = cell.iter().rev().take_while(|it| pads_cells && **it == b' ').count();
                text.extend_from_slice(&cell[..cell.len() - spaces]);
                at += cell.len();
            }
            record.ends.push((text.len(), is_quoted));
            ensure!(record.len() <= MAX_RECORD_BYTES, "it is over the limit of {MAX_RECORD_BYTES} cells for a record");
            if self.raw.get(at) != Some(&delimiter) {
                break;
            }
            at += 1;
            self.has_tight_delimiter |=
                pads_cells && self.spaces_at(at) == 0 && !self.raw[at..].trim_ascii_start().is_empty();
        }
        // The cells are joined without their delimiters, so the halves of a character could meet there.
        let is_whole = |text: &String| record.ends.iter().all(|(end, _)| text.is_char_boundary(*end));
        record.text = String::from_utf8(text).ok().filter(is_whole).context("it is not UTF-8; convert the file")?;
        Ok(true)
    }

    /// How many spaces that may be padding start at `at`.
    fn spaces_at(&self, at: usize) -> usize {
        self.raw[at..].iter().take_while(|it| self.padding != Padding::None && **it == b' ').count()
    }

    /// Appends the content of the quoted cell that starts at `at`, and returns the position after its closing quote.
    fn unquote(&mut self, mut at: usize, text: &mut Vec<u8>) -> anyhow::Result<usize> {
        loop {
            let rest = &self.raw[at..];
            let Some(length) = memchr::memchr2(b'"', b'\\', rest) else {
                text.extend_from_slice(rest);
                at = self.raw.len();
                let unclosed = || format!("a quote is not closed; close it, or, {OTHER_QUOTING}");
                ensure!(self.add_line().with_context(unclosed)?, unclosed());
                continue;
            };
            text.extend_from_slice(&rest[..length]);
            let shown = match rest[length..] {
                [b'\\', b'"', next, ..] if ![b'"', b'\n', b'\r', self.delimiter].contains(&next) => {
                    Some(Escape::Backslash)
                }
                [b'\\', b'"' | b'\\', ..] | [b'"', b'"', ..] => Some(Escape::Doubled),
                _ => None,
            };
            self.escape = self.escape.or(shown);
            let (meant, written_bytes) = match (&rest[length..], self.escape) {
                (&[b'"', b'"', ..], Some(Escape::Doubled)) => (b'"', 2),
                (&[b'\\', escaped @ (b'"' | b'\\'), ..], Some(Escape::Backslash)) => (escaped, 2),
                (&[b'\\', ..], _) => (b'\\', 1),
                _ => return Ok(at + length + 1),
            };
            text.push(meant);
            at += length + written_bytes;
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
            ensure!(self.raw.len() <= MAX_TEXT_BYTES, "it is over the limit of {MAX_TEXT_BYTES} bytes for a record");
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
    fn a_backslash_escapes_only_in_a_file_that_cannot_double_its_quotes() {
        assert_eq!(split(br#""say \"hi\"",c:\\,"a,\\","\d\"""#, None), r#"say "hi"|c:\\|a,\|\d""#);
        assert_eq!(split(br#""c:\","\\host","\""a\""""#, None), r#"c:\|\\host|\"a\""#);
        for open_at_first in [&br#""\\","\"a""#[..], br#""12\"",b"#] {
            assert!(split(open_at_first, None).contains("--quoting backslash"));
        }
        assert_eq!(split(br#""12\"","\\""#, Some(Quoting::Backslash)), r#"12"|\"#);
        assert!(split(br#""\"a","b""c""#, None).contains("goes on after its closing quote"));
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

    fn is_doubted(text: &str) -> bool {
        split(text.replace('@', "2027-01-04").as_bytes(), None).contains("are one record")
    }

    #[test]
    fn stray_quotes_are_noticed_beside_short_lines_and_quoted_delimiters() {
        for text in [
            "@,\"x,1\n@,y\n@,12\",3\n",
            "@,\"a,b\",\"x\n@,c,12\"\n",
            "Jan 15 2027,\"x\r\n\r\nJan 5 2027,12\"\r\n",
            "1234567,\"x,Jan 3 2027\n5,12\",Jan 7 2027\n",
            "555-123456,\"x,@\nNA,12\",@\n",
        ] {
            assert!(is_doubted(text), "{text}");
        }
        assert!(Splitter::new(&mut &b"at,\"a\n1,x\n2,12\"\n"[..], b',', None).header().is_err());
    }

    #[test]
    fn the_time_column_tells_records_from_prose() {
        for (time_place, text, is_doubted) in [
            (1, "\"Hi Bob,\nthanks,\nAnn\",1704067200000\n", false),
            (1, "\"Call Bob,4915112345\nor\nelse\nAnn\",1704067200000\n", false),
            (0, "2027-01-04,\"Paid:\nOrder 12345678, twice\nmany\nthanks\"\n", false),
            (0, "2027-01-04,\"Paid:\nOrder 12345678, twice\"\n", false),
            (0, "2027-01-04,\"Hi Bob\nthanks, Ann,\",12345678\n", false),
            (0, "2027-01-04,\"x\n2027-01-05,y\nshort\n2027-01-06,a,b\nc,d,12\"\n", true),
            (0, "Jan 15 2027,\"x\n\n?\n?\nFeb 5 2027,12\"\n", true),
            (1, "\"x\n?\ny,1704067200001\n?\n12\",1704067200000\n", true),
        ] {
            let mut bytes = text.as_bytes();
            let mut splitter = Splitter { time_place: Some(time_place), ..Splitter::new(&mut bytes, b',', None) };
            assert_eq!(splitter.next(&mut Cells::default()).is_err(), is_doubted, "{text}");
        }
    }

    #[test]
    fn prose_of_several_lines_is_one_cell_whatever_its_commas() {
        for text in [
            "@,\"12 Main St\nSpringfield, IL\"\n",
            "@,\"12 Main St, Apt 4\r\n10115 Berlin, DE\",3\n",
            "@,\"a\n, b\"\n",
            "\"Dear Ann, hello\nBob\",@\n",
            "\"@\",\"a\nb, c\nd, e\"\n",
        ] {
            assert!(!is_doubted(text), "{text}");
        }
    }
}

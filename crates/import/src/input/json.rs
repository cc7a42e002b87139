//! Cuts JSON text into records, without parsing them.

use anyhow::{Context, ensure};
use std::{
    io::{BufRead, Read},
    ops::{ControlFlow, Range},
};

/// Takes a record, and says whether more are wanted.
pub type OnRecord<'a> = &'a mut dyn FnMut(&[u8]) -> anyhow::Result<ControlFlow<()>>;

/// Some editors start a UTF-8 file with these bytes.
pub const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Whether text that starts like this has a record on each line, and not an array of them, indented ones or several.
pub fn has_a_record_a_line(start: &[u8]) -> bool {
    let first_line = start.trim_ascii_start().split(|byte| *byte == b'\n').next().unwrap_or_default().trim_ascii_end();
    let has_several = |line: &[u8]| {
        let mut values = serde_json::Deserializer::from_slice(line).into_iter::<serde::de::IgnoredAny>();
        values.next().is_some_and(|it| it.is_ok()) && line[values.byte_offset()..].trim_ascii_start().starts_with(b"{")
    };
    if has_several(first_line) {
        return false;
    }
    let is_cut_off = !start.trim_ascii_start().contains(&b'\n');
    !first_line.starts_with(b"[") && (is_cut_off || first_line.ends_with(b"}") || !first_line.starts_with(b"{"))
}

/// Reads the lines that start within `range`. `text` starts a byte before that, if there is one.
/// After an error, `at` is the offset of the line that caused it.
pub fn read_lines(
    text: &mut dyn BufRead,
    range: Range<u64>,
    longest: usize,
    at: &mut u64,
    each: OnRecord,
) -> anyhow::Result<()> {
    // The line that the byte before the range is in belongs to an earlier range.
    *at = if range.start > 0 { range.start - 1 + text.skip_until(b'\n')? as u64 } else { 0 };
    let mut line = Vec::new();
    while *at < range.end {
        line.clear();
        if text.take(longest as u64 + 2).read_until(b'\n', &mut line)? == 0 {
            break;
        }
        let record = line.strip_suffix(b"\n").unwrap_or(&line);
        let record = record.strip_prefix(BYTE_ORDER_MARK).filter(|_| *at == 0).unwrap_or(record);
        ensure!(record.len() <= longest, "it is over the limit of {longest} bytes for an event");
        if !record.trim_ascii().is_empty() && each(record)?.is_break() {
            break;
        }
        *at += line.len() as u64;
    }
    Ok(())
}

/// Reads objects that follow each other or are the elements of arrays, however they are laid out in lines.
pub fn read_objects(text: &mut dyn BufRead, longest: usize, each: OnRecord) -> anyhow::Result<()> {
    if text.fill_buf()?.starts_with(BYTE_ORDER_MARK) {
        text.consume(BYTE_ORDER_MARK.len());
    }
    let (mut record, mut line, mut first_line) = (Vec::new(), 1u64, 1);
    let (mut in_array, mut depth, mut in_string, mut is_escaped) = (false, 0, false, false);
    loop {
        let block = text.fill_buf().with_context(|| format!("line {line}"))?;
        if block.is_empty() {
            ensure!(!in_array && depth == 0, "line {line}: the file ends before its brackets are closed");
            return Ok(());
        }
        for &byte in block {
            line += u64::from(byte == b'\n');
            if depth == 0 {
                match (byte, in_array) {
                    (b'{', _) => (first_line, depth, record) = (line, 1, vec![byte]),
                    (b'[', false) | (b']', true) => in_array = !in_array,
                    (b',', true) => {}
                    _ => ensure!(byte.is_ascii_whitespace(), "line {line}: each record must be a JSON object"),
                }
                continue;
            }
            record.push(byte);
            match byte {
                _ if is_escaped => is_escaped = false,
                b'\\' if in_string => is_escaped = true,
                b'"' => in_string = !in_string,
                b'{' if !in_string => depth += 1,
                b'}' if !in_string => depth -= 1,
                _ => {}
            }
            ensure!(record.len() <= longest, "line {first_line}: it is over the limit of {longest} bytes for an event");
            if depth == 0 && each(&record).with_context(|| format!("line {first_line}"))?.is_break() {
                return Ok(());
            }
        }
        let read = block.len();
        text.consume(read);
    }
}

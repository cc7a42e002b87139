//! What kind of file each input is, and the text formats.

use super::{columnar, gather::Gatherer, plan::Slice};
use anyhow::{Context, anyhow, bail, ensure};
use baton_decode::MAX_RECORD_BYTES;
use baton_types::{Column, ColumnType, TIME, TableSpec, time};
use serde_json::Value;
use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read, Seek, SeekFrom},
    path::{Path, PathBuf},
};

/// A plain NDJSON file is shared among workers in slices of this size.
const SLICE_BYTES: u64 = 32 << 20;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Format {
    Parquet,
    Ndjson,
    Csv,
}

#[derive(Clone, Copy, PartialEq)]
enum Compression {
    Gzip,
    Zstd,
}

pub struct Input {
    pub path: PathBuf,
    format: Format,
    compression: Option<Compression>,
    bytes: u64,
}

impl Input {
    pub fn new(path: &Path, format: Option<Format>) -> anyhow::Result<Self> {
        let about = path.metadata().context("cannot read it; check the path")?;
        ensure!(about.is_file(), "it is not a file; name the files themselves, such as DIR/*.parquet");
        let name = path.to_string_lossy().to_lowercase();
        let (name, compression) = match name.rsplit_once('.') {
            Some((rest, "gz")) => (rest, Some(Compression::Gzip)),
            Some((rest, "zst" | "zstd")) => (rest, Some(Compression::Zstd)),
            _ => (name.as_str(), None),
        };
        let format = match (format, name.rsplit('.').next()) {
            (Some(format), _) => format,
            (_, Some("parquet" | "pq")) => Format::Parquet,
            (_, Some("ndjson" | "jsonl" | "json")) => Format::Ndjson,
            (_, Some("csv")) => Format::Csv,
            _ => bail!("its name does not tell its format; add --format parquet, ndjson or csv"),
        };
        ensure!(format != Format::Parquet || compression.is_none(), "Parquet must not be wrapped; decompress it first");
        Ok(Self { path: path.into(), format, compression, bytes: about.len() })
    }

    /// Its slices, and the names of its columns if it lists them.
    pub fn survey(&self, input: usize, spec: &TableSpec) -> anyhow::Result<(Vec<Slice>, Option<Vec<String>>)> {
        let line_bytes = spec.columns.iter().map(|column| column.name.len() as u64 + 12).sum::<u64>();
        let (row_bytes, names) = match self.format {
            Format::Parquet => return columnar::survey(&self.path, input, spec).map(|(it, names)| (it, Some(names))),
            Format::Ndjson => (line_bytes, None),
            Format::Csv => (spec.columns.len() as u64 * 8, Some(self.csv(spec)?.1)),
        };
        let (step, expansion) = match (self.format, self.compression) {
            (Format::Ndjson, None) => (SLICE_BYTES, 1),
            (_, compression) => (u64::MAX, if compression.is_some() { 6 } else { 1 }),
        };
        let slice = |from: u64| {
            let (to, bytes) = (from.saturating_add(step), step.min(self.bytes - from));
            Slice { input, range: from..to, rows: bytes * expansion / row_bytes, bytes, month: None }
        };
        Ok(((0..self.bytes).step_by(step as usize).map(slice).collect(), names))
    }

    pub fn read(&self, slice: &Slice, into: &mut Gatherer) -> anyhow::Result<()> {
        match self.format {
            Format::Parquet => columnar::read(&self.path, slice, into),
            Format::Ndjson => self.read_ndjson(slice, into),
            Format::Csv => self.read_csv(into),
        }
    }

    fn text(&self, from: u64) -> io::Result<BufReader<Box<dyn Read>>> {
        let mut file = File::open(&self.path)?;
        file.seek(SeekFrom::Start(from))?;
        let text: Box<dyn Read> = match self.compression {
            None => Box::new(file),
            Some(Compression::Gzip) => Box::new(flate2::read::MultiGzDecoder::new(file)),
            Some(Compression::Zstd) => Box::new(zstd::Decoder::new(file)?),
        };
        Ok(BufReader::with_capacity(1 << 20, text))
    }

    fn read_ndjson(&self, slice: &Slice, into: &mut Gatherer) -> anyhow::Result<()> {
        // The line that the byte before this slice is in belongs to an earlier slice.
        let mut at = slice.range.start.saturating_sub(1);
        let (mut text, mut line) = (self.text(at)?, Vec::new());
        if slice.range.start > 0 {
            at += text.skip_until(b'\n')? as u64;
        }
        while at < slice.range.end {
            line.clear();
            let read = (&mut text).take(MAX_RECORD_BYTES as u64 + 2).read_until(b'\n', &mut line);
            if read.with_context(|| self.line_at(at))? == 0 {
                break;
            }
            let event = line.strip_suffix(b"\n").unwrap_or(&line);
            if event.len() > MAX_RECORD_BYTES || !event.trim_ascii().is_empty() {
                into.push_json(event).with_context(|| self.line_at(at))?;
                into.write_if_full()?;
            }
            at += line.len() as u64;
        }
        Ok(())
    }

    /// Reads the text again up to there, which is fine for the one error that ends a load.
    fn line_at(&self, offset: u64) -> String {
        let before = self.text(0).map(|text| text.take(offset).split(b'\n').map_while(Result::ok).count());
        format!("line {}", before.unwrap_or(0) + 1)
    }

    fn csv(&self, spec: &TableSpec) -> anyhow::Result<(csv::Reader<impl Read + use<>>, Vec<String>)> {
        let mut reader = csv::Reader::from_reader(self.text(0)?);
        let names: Vec<_> = reader.headers().context("line 1")?.iter().map(str::to_owned).collect();
        let time = spec.field_of(TIME);
        ensure!(
            spec.is_shaped() || names.iter().any(|name| name == time),
            "line 1 must name the columns, {time} among them"
        );
        let twice = names.iter().enumerate().find(|(i, name)| names[..*i].contains(name));
        twice.map_or(Ok(()), |(_, name)| Err(anyhow!("line 1 names {name:?} twice; rename one")))?;
        Ok((reader, names))
    }

    /// Each record becomes an event, so that CSV is held to the same rules.
    fn read_csv(&self, into: &mut Gatherer) -> anyhow::Result<()> {
        let (mut reader, names) = self.csv(into.spec())?;
        // A table that shapes its records gets every field as a string, which it converts itself.
        let column = |name: &String| match into.spec().is_shaped() {
            true => Some(Column { name: name.clone(), kind: ColumnType::String }),
            false => into.spec().column_of(name).cloned(),
        };
        let columns: Vec<_> = names.iter().map(column).collect();
        let (mut record, mut event) = (csv::StringRecord::new(), Vec::new());
        while reader.read_record(&mut record)? {
            let line = || format!("line {}", record.position().map_or(0, csv::Position::line));
            event.clear();
            for ((column, name), text) in columns.iter().zip(&names).zip(&record) {
                let Some(column) = column.as_ref().filter(|_| !text.is_empty()) else { continue };
                event.push(if event.is_empty() { b'{' } else { b',' });
                serde_json::to_writer(&mut event, name)?;
                event.push(b':');
                serde_json::to_writer(&mut event, &csv_value(column, text).with_context(line)?)?;
            }
            event.extend_from_slice(if event.is_empty() { b"{}" } else { b"}" });
            into.push_json(&event).with_context(line)?;
            into.write_if_full()?;
        }
        Ok(())
    }
}

fn csv_value(Column { name, kind }: &Column, text: &str) -> anyhow::Result<Value> {
    let value = match kind {
        ColumnType::String => Some(text.into()),
        ColumnType::Long => text.parse::<i64>().ok().map(Value::from),
        ColumnType::Double => text.parse().ok().and_then(serde_json::Number::from_f64).map(Value::from),
        ColumnType::Boolean => text.to_ascii_lowercase().parse::<bool>().ok().map(Value::from),
        ColumnType::Timestamp | ColumnType::Date => text.parse().ok().or_else(|| time::parse(text)).map(Value::from),
        _ => serde_json::from_str(text).ok(),
    };
    value.with_context(|| format!("{name}: {text:?} is not a {kind}; correct it, or leave it empty for null"))
}

//! Times the writer and the reader on one thread, and the kernels on each column.
//!
//! `cargo run --release -p baton-segment --example measure -- TABLE.json FILE.parquet...`, or `-- --lines FILE`
//!
//! `NO_INGESTION=1` leaves out checkpoints and seals, and `LIGHT=1` compresses the file as lightly as those.

use arrow_array::{Array, ArrayRef, Int64Array, RecordBatch, StringArray, cast::AsArray, types::Int64Type};
use baton_decode::{Record, Shaper};
use baton_segment::{BLOCK, Column, Compression, Dictionary, Rows, Section, Segment, Split};
use baton_types::{FileId, Offset, TableSpec};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{error::Error, fs, hint::black_box, sync::Arc, time::Instant};

const CHECKPOINT_ROWS: usize = 12_000;
const CHECKPOINTS_A_SEAL: usize = 64;

/// The result, and the least nanoseconds that it took for each of `items`.
fn time<R>(items: usize, mut work: impl FnMut() -> R) -> (R, f64) {
    let run = |_| {
        let start = Instant::now();
        (black_box(work()), start.elapsed().as_nanos() as f64 / items as f64)
    };
    (0..3).map(run).min_by(|a, b| a.1.total_cmp(&b.1)).expect("three runs")
}

fn report<R>(what: &str, rows: usize, work: impl FnMut() -> R) -> R {
    let (result, nanos) = time(rows, work);
    println!("{what:<44}{nanos:>9.1} ns");
    result
}

fn write(rows: &Rows) -> Segment {
    rows.write(&Split::default()).unwrap().remove(0)
}

fn merge(spec: &TableSpec, files: &[Segment]) -> Segment {
    let mut rows = Rows::with_offsets(spec);
    files.iter().for_each(|file| rows.push_section(file, 0, None).unwrap());
    write(&rows)
}

/// Events with the batch's strings and longs, as if 12,000 came in a second.
fn events(batch: &RecordBatch, second: usize) -> Vec<String> {
    let event = |row| {
        let mut event = serde_json::json!({"__time": 1_799_064_000_000 + second * 1_000 + row / 12});
        for (field, array) in batch.schema().fields().iter().zip(batch.columns()).filter(|it| it.1.is_valid(row)) {
            let text = array.as_string_opt::<i32>().map(|it| it.value(row).into());
            let value = text.or(array.as_primitive_opt::<Int64Type>().map(|it| it.value(row).into()));
            value.map(|value| event.as_object_mut().unwrap().entry(field.name()).or_insert(value));
        }
        event.to_string()
    };
    (0..batch.num_rows()).map(event).collect()
}

fn ingest(spec: &TableSpec, batches: &[RecordBatch]) {
    let events: Vec<_> = batches.iter().take(CHECKPOINTS_A_SEAL).zip(0..).map(|(it, i)| events(it, i)).collect();
    let (count, mut rows) = (events.iter().map(Vec::len).sum(), Rows::with_offsets(spec));
    let parse = |rows: &mut Rows, i: usize| {
        rows.clear();
        let offsets = ((i * CHECKPOINT_ROWS) as u64..).map(Offset);
        let mut shaper = Shaper::for_files(spec, rows).unwrap();
        for (event, offset) in events[i].iter().zip(offsets) {
            shaper.push(rows, Record { offset, ..Record::of(event.as_bytes()) }).into_result().unwrap();
        }
    };
    report("parse JSON, an event", count, || (0..events.len()).for_each(|i| parse(&mut rows, i)));
    let checkpoints: Vec<_> = report("parse and write checkpoints, an event", count, || {
        let checkpoint = |i| {
            parse(&mut rows, i);
            write(&rows)
        };
        (0..events.len()).map(checkpoint).collect()
    });
    let merged: Vec<_> = report("merge eight checkpoints, a row", count, || {
        checkpoints.chunks(8).map(|files| merge(spec, files)).collect()
    });
    let seal = report("merge eight of those, a row", count, || merge(spec, &merged));
    let bytes = |files: &[Segment]| files.iter().map(|it| it.bytes().len()).sum::<usize>() as f64 / count as f64;
    println!(
        "bytes a row: checkpoints {:.1}, merged {:.1}, seal {:.1}",
        bytes(&checkpoints),
        bytes(&merged),
        bytes(&[seal])
    );
}

/// Prints the nanoseconds for each value that is gathered at random or walked in order, and for each look-up.
fn read_dictionary(dictionary: &Dictionary) {
    let mut random = StdRng::seed_from_u64(1);
    let count = dictionary.len().clamp(BLOCK, (100 << 20) / dictionary.longest().max(100));
    let codes: Vec<_> = (0..count).map(|_| i64::from(random.random_range(dictionary.codes()))).collect();
    let (mut ends, mut bytes) = (Vec::new(), Vec::new());
    let mut gather = |codes: &[i64]| {
        codes.clone_into(&mut ends);
        bytes.clear();
        dictionary.gather(&mut ends, &mut bytes);
    };
    let gather = time(count, || codes.chunks(BLOCK).for_each(&mut gather)).1;
    let walk = time(dictionary.len(), || dictionary.for_each(dictionary.codes(), |_, value| _ = black_box(value))).1;
    let values: Vec<_> = codes[..BLOCK].iter().map(|&code| dictionary.get(code as u32)).collect();
    let look_up = time(BLOCK, || values.iter().for_each(|value| assert!(dictionary.code(value).is_some()))).1;
    print!(" |{:>9}{gather:>8.1}{walk:>8.1}{look_up:>8.0}", dictionary.len());
}

fn read(section: &Section, name: &str) {
    let column: &Column = section.column(name).unwrap().unwrap();
    let blocks = || (0..column.blocks()).map(|i| column.block(i));
    let (mut keys, mut codes, key) = ([0; BLOCK], [0; BLOCK], column.block(column.blocks() / 2).max());
    let some: Vec<_> = (0..BLOCK as u16).step_by(20).collect();
    let wide = !column.kind().is_coded();
    let kernels: [&mut dyn FnMut(_); 3] = [
        &mut |block: baton_segment::Block<'_>| {
            if wide { block.unpack(&mut keys) } else { block.unpack_u32(0, &mut codes) }
        },
        &mut |block| _ = black_box(block.between(&(block.max()..=block.max()))),
        &mut |block| block.gather(&some[..block.rows() / 20], black_box(&mut [0; BLOCK / 20])),
    ];
    let (block_bytes, dictionary_bytes) = section.column_bytes(name).unwrap();
    let [block_bytes, dictionary_bytes] = [block_bytes, dictionary_bytes].map(|it| it as f64 / section.rows() as f64);
    print!("{name:<16}{block_bytes:>7.2}{dictionary_bytes:>8.2} |");
    kernels
        .into_iter()
        .for_each(|kernel| print!("{:>9.0}", time(column.blocks(), || blocks().for_each(&mut *kernel)).1));
    if column.kind().is_coded() {
        read_dictionary(column.dictionary());
    }
    if let Some(index) = column.index().unwrap() {
        print!(
            "{:>9.0} for {:?} rows",
            time(1, || index.list(key).map(|mut it| it.rows(0..usize::MAX, &mut Vec::new()))).1,
            index.list(key).map(|it| it.count())
        );
    }
    println!();
}

/// A table with a row for each line of a text file.
fn read_lines(path: &str) -> Result<(TableSpec, Vec<RecordBatch>), Box<dyn Error>> {
    let columns = r#"[{"name": "__time", "type": "timestamp"}, {"name": "line", "type": "string"}]"#;
    let spec = TableSpec::from_json(&format!(r#"{{"name": "lines", "columns": {columns}}}"#))?;
    let lines = StringArray::from_iter_values(fs::read_to_string(path)?.lines());
    let times = Int64Array::from_iter_values(0..lines.len() as i64);
    let batch = RecordBatch::try_from_iter([("__time", Arc::new(times) as ArrayRef), ("line", Arc::new(lines))])?;
    Ok((spec, vec![batch]))
}

fn read_parquet(table: &str, paths: &[String]) -> Result<(TableSpec, Vec<RecordBatch>), Box<dyn Error>> {
    let spec = TableSpec::from_json(&fs::read_to_string(table)?)?;
    let mut batches = Vec::new();
    for path in paths {
        let reader = ParquetRecordBatchReaderBuilder::try_new(fs::File::open(path)?)?;
        for batch in reader.with_batch_size(CHECKPOINT_ROWS).build()? {
            let batch = batch?;
            let cast = |it: &baton_types::Column| {
                Some((it.name.clone(), arrow_cast::cast(batch.column_by_name(&it.name)?, &it.kind.arrow()).ok()?))
            };
            batches.push(RecordBatch::try_from_iter(spec.columns.iter().filter_map(cast))?);
        }
    }
    Ok((spec, batches))
}

fn main() -> Result<(), Box<dyn Error>> {
    let (spec, batches) = match &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        [flag, path] if flag == "--lines" => read_lines(path)?,
        [table, paths @ ..] if !paths.is_empty() => read_parquet(table, paths)?,
        _ => return Err("give TABLE.json FILE.parquet..., or --lines FILE".into()),
    };
    // This shortens the run, by an amount that was not measured. It is off so that checkpoints and seals are timed too.
    // Set it when only the file matters. No journal entry covers it.
    if std::env::var_os("NO_INGESTION").is_none() {
        ingest(&spec, &batches);
    }

    let count = batches.iter().map(RecordBatch::num_rows).sum();
    let rows = report("gather Arrow batches, a row", count, || {
        let mut rows = Rows::new(&spec);
        // This gives the figures to compare full compression with. It is off because it gains no space: `traces` took
        // 76.2 bytes a row before full compression, and 34.0 with it. Set it to repeat that comparison. See
        // journal/compression.md.
        if std::env::var_os("LIGHT").is_some() {
            rows.set_compression(Compression::Light);
        }
        batches.iter().for_each(|batch| rows.push_batch(batch).unwrap());
        rows
    });
    let file = report("write them, a row", count, || write(&rows));
    let open = || Segment::from_bytes(file.bytes().clone()).unwrap();
    report("open", 100, || (0..100).for_each(|_| drop(open())));
    report("describe, a row", count, || open().describe(FileId::default()).unwrap());
    report("verify, a row", count, || open().verify().unwrap());
    println!("{count} rows, {:.2} bytes a row", file.bytes().len() as f64 / count as f64);

    println!("                  bytes a row   |         ns a block        |             ns a value");
    println!(
        "                 blocks   dict. |   unpack  compare gather 5% |  values  random    walk look up | index (ns)"
    );
    let section = &file.sections()[0];
    section.columns().for_each(|(name, _)| read(section, name));
    Ok(())
}

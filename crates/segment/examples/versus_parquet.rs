//! The same sorted rows as a segment and as Parquet: bytes, scans and selective reads, in memory, on one thread.
//!
//! `cargo run --release -p baton-segment --example versus_parquet -- TABLE.json SUM GROUP KEY=V OTHER=V FILE.parquet...`
//! `KEY` is the first sort column, and `OTHER` an indexed one.

use arrow_array::{
    Array, ArrayRef, BooleanArray, Int64Array, RecordBatch, StringArray, cast::AsArray, types::Int32Type,
    types::Int64Type,
};
use arrow_schema::{DataType, Field, Schema};
use baton_segment::{BLOCK, Mask, Rows, Section, Split};
use baton_types::{TableSpec, Value};
use bytes::Bytes;
use parquet::{
    arrow::{
        ArrowWriter, ProjectionMask,
        arrow_reader::{
            ArrowPredicateFn, ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder as Builder,
            RowFilter, RowSelection, statistics::StatisticsConverter,
        },
    },
    basic::{Compression, Encoding},
    file::{metadata::PageIndexPolicy, properties::WriterProperties},
};
use std::{fs, hint::black_box, sync::Arc, time::Instant};

fn time(what: &str, mut work: impl FnMut() -> i64) {
    let run = |_| {
        let start = Instant::now();
        let answer = black_box(work());
        (start.elapsed(), answer)
    };
    let (least, answer) = (0..9).map(run).min().unwrap();
    println!("  {what:<24}{:>11.1} µs   = {answer}", least.as_secs_f64() * 1e6);
}

struct Questions<'a> {
    sum: &'a str,
    group: &'a str,
    key: (&'a str, &'a str),
    other: (&'a str, &'a str),
}

fn ask_segment(section: &Section, ask: &Questions) {
    let column = |name| section.column(name).unwrap().unwrap();
    let (sum, group) = (column(ask.sum), column(ask.group));
    time("sum", || (0..sum.blocks()).map(|i| sum.block(i).sum(&Mask::first(BLOCK)) as i64).sum());
    time("sum by group", || {
        let (mut sums, mut codes, mut keys) = (vec![0; group.dictionary().len() + 1], [0; BLOCK], [0; BLOCK]);
        for i in 0..sum.blocks() {
            group.block(i).unpack_u32(0, &mut codes);
            sum.block(i).unpack(&mut keys);
            codes[..sum.block(i).rows()].iter().zip(&keys).for_each(|(&code, key)| sums[code as usize] += key);
        }
        sums.iter().sum()
    });
    for (what, (name, value)) in [("sum where key", ask.key), ("sum where other", ask.other)] {
        time(what, || {
            let (column, mut total) = (column(name), 0);
            let key = column.key_of(&Value::String(value.into())).unwrap();
            column.prune(&(key..=key), 0..usize::MAX, |i| {
                let rows = column.block(i).between(&(key..=key));
                rows.for_each(|row| total += sum.block(i).get(row).unwrap());
            });
            total
        });
    }
    time("the same by index", || {
        let (column, mut rows) = (column(ask.other.0), Vec::new());
        let key = column.key_of(&Value::String(ask.other.1.into())).unwrap();
        column.index().unwrap().unwrap().rows(key, 0..usize::MAX, &mut rows);
        rows.iter().map(|&row| sum.get(row as usize).unwrap()).sum()
    });
}

fn ask_parquet(file: Bytes, plain: &Schema, ask: &Questions) {
    let coded = DataType::Dictionary(DataType::Int32.into(), DataType::Utf8.into());
    let field = |it: &Arc<Field>| match it.data_type() {
        DataType::Utf8 => Field::new(it.name(), coded.clone(), it.is_nullable()),
        _ => Field::clone(it),
    };
    let schema = Arc::new(Schema::new(plain.fields().iter().map(field).collect::<Vec<_>>()));
    let options = ArrowReaderOptions::new().with_page_index_policy(PageIndexPolicy::Required).with_schema(schema);
    let meta = ArrowReaderMetadata::load(&file, options).unwrap();
    let only = |names: &[&str]| ProjectionMask::columns(meta.parquet_schema(), names.iter().copied());
    let read = |names| {
        Builder::new_with_metadata(file.clone(), meta.clone()).with_batch_size(8_192).with_projection(only(names))
    };
    let add = |batch: Result<RecordBatch, _>| {
        batch.unwrap().column(0).as_primitive::<Int64Type>().values().iter().sum::<i64>()
    };
    let (one, two) = ([ask.sum], [ask.sum, ask.group]);
    time("sum", || read(&one).build().unwrap().map(add).sum());
    time("sum by group", || {
        let mut sums = Vec::new();
        for batch in read(&two).build().unwrap().map(Result::unwrap) {
            // In Parquet's favour, the dictionaries of different row groups are not reconciled.
            let groups = batch[ask.group].as_dictionary::<Int32Type>();
            sums.resize(sums.len().max(groups.values().len()), 0);
            let values = batch[ask.sum].as_primitive::<Int64Type>().values();
            groups.keys().values().iter().zip(values).for_each(|(&code, value)| sums[code as usize] += value);
        }
        sums.iter().sum()
    });
    let metadata = meta.metadata();
    let groups: Vec<_> = (0..metadata.num_row_groups()).collect();
    for (what, (name, value)) in [("sum where key", ask.key), ("sum where other", ask.other)] {
        // In Parquet's favour, the page statistics are decoded beforehand.
        let statistics = StatisticsConverter::try_new(name, plain, meta.parquet_schema()).unwrap();
        let index = metadata.page_index().unwrap();
        let mins = statistics.data_page_mins(index.as_ref(), &groups).unwrap();
        let maxes = statistics.data_page_maxes(index.as_ref(), &groups).unwrap();
        let counts = statistics.data_page_row_counts(index.as_ref(), metadata.row_groups(), &groups).unwrap().unwrap();
        time(what, || {
            let (mins, maxes, mut at) = (mins.as_string::<i32>(), maxes.as_string::<i32>(), 0);
            let pages = counts.values().iter().enumerate().filter_map(|(i, &count)| {
                at += count as usize;
                (mins.value(i) <= value && value <= maxes.value(i)).then_some(at - count as usize..at)
            });
            let selection = RowSelection::from_consecutive_ranges(pages, metadata.file_metadata().num_rows() as usize);
            let (value, mut known) = (value.to_owned(), None::<(ArrayRef, i32)>);
            let filter = ArrowPredicateFn::new(only(&[name]), move |batch| {
                let column = batch.column(0).as_dictionary::<Int32Type>();
                let words = column.values().as_string::<i32>();
                if !known
                    .as_ref()
                    .is_some_and(|it| it.0.as_string::<i32>().value_data().as_ptr() == words.value_data().as_ptr())
                {
                    let code = words.iter().position(|it| it == Some(&value)).map_or(-1, |it| it as i32);
                    known = Some((column.values().clone(), code));
                }
                let code = known.as_ref().unwrap().1;
                Ok(BooleanArray::from_unary(column.keys(), |it| it == code))
            });
            let reader =
                read(&one).with_row_selection(selection).with_row_filter(RowFilter::new(vec![Box::new(filter)]));
            reader.build().unwrap().map(add).sum()
        });
    }
}

fn main() {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let spec = TableSpec::from_json(&fs::read_to_string(&args[0]).unwrap()).unwrap();
    let (key, other) = (args[3].split_once('=').unwrap(), args[4].split_once('=').unwrap());
    let ask = Questions { sum: &args[1], group: &args[2], key, other };
    let mut rows = Rows::new(&spec);
    for path in &args[5..] {
        for batch in Builder::try_new(fs::File::open(path).unwrap()).unwrap().build().unwrap().map(Result::unwrap) {
            let cast = |it: &baton_types::Column| {
                (it.name.clone(), arrow_cast::cast(&batch[&it.name], &it.kind.arrow()).unwrap())
            };
            rows.push_batch(&RecordBatch::try_from_iter(spec.columns.iter().map(cast)).unwrap()).unwrap();
        }
    }
    let file = rows.write(&Split::default()).unwrap().remove(0);
    let section = &file.sections()[0];
    println!("segment: {:.2} bytes a row", file.bytes().len() as f64 / section.rows() as f64);
    ask_segment(section, &ask);

    let array = |(name, kind): (&str, baton_segment::Kind)| -> (String, ArrayRef) {
        let column = section.column(name).unwrap().unwrap();
        let keys = (0..section.rows()).map(|row| column.get(row).unwrap());
        match kind.is_coded() {
            true => (
                name.into(),
                Arc::new(StringArray::from_iter_values(keys.map(|it| column.dictionary().text(it as u32)))),
            ),
            false => (name.into(), Arc::new(Int64Array::from_iter_values(keys))),
        }
    };
    let sorted = RecordBatch::try_from_iter(section.columns().map(array)).unwrap();
    let zstd = Compression::ZSTD(Default::default());
    for (name, delta, compression, page) in [
        ("plain longs", false, Compression::UNCOMPRESSED, 8_192),
        ("delta longs", true, Compression::UNCOMPRESSED, 8_192),
        ("delta longs, small pages", true, Compression::UNCOMPRESSED, 1_024),
        ("delta longs, zstd", true, zstd, 8_192),
    ] {
        let mut properties = WriterProperties::builder()
            .set_compression(compression)
            .set_max_row_group_row_count(Some(section.rows()))
            .set_dictionary_page_size_limit(64 << 20)
            .set_data_page_row_count_limit(page);
        for (column, _) in section.columns().filter(|it| !it.1.is_coded()) {
            let encoding = if delta { Encoding::DELTA_BINARY_PACKED } else { Encoding::PLAIN };
            properties = properties
                .set_column_dictionary_enabled(column.into(), false)
                .set_column_encoding(column.into(), encoding);
        }
        let mut writer = ArrowWriter::try_new(Vec::new(), sorted.schema(), Some(properties.build())).unwrap();
        writer.write(&sorted).unwrap();
        let bytes = writer.into_inner().unwrap();
        println!("Parquet, {name}: {:.2} bytes a row", bytes.len() as f64 / section.rows() as f64);
        ask_parquet(bytes.into(), &sorted.schema(), &ask);
    }
}

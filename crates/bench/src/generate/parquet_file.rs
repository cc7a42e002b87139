//! Writes a stretch of the history as an ordinary Parquet file, with one row group.
//!
//! Events have their strings as codes already. Spelling each one out, for the library to find its code again, took
//! most of the time of a large load. So the pages of the string columns are put together here.

use super::{Event, Field, History, ID, MICROS, Mix};
use baton_types::TIME;
use bytes::Bytes;
use parquet::{
    basic::{Encoding, PageType},
    column::{
        page::{CompressedPage, Page, PageWriter},
        writer::ColumnCloseResult,
    },
    data_type::{DataType, DoubleType, Int64Type},
    errors::Result,
    file::{
        metadata::{ColumnChunkMetaData, PageEncodingStats},
        properties::{EnabledStatistics, WriterProperties},
        writer::{SerializedFileWriter, SerializedPageWriter, SerializedRowGroupWriter, TrackedWrite},
    },
    schema::{parser::parse_message_type, types::ColumnDescPtr},
};
use std::{fs::File, ops::Range, path::Path, sync::OnceLock};

/// Bit-packed indexes come in groups of eight. So many groups can be counted in a header of two bytes.
const PAGE_ROWS: usize = 8 * 4_096;

impl History {
    pub fn write_parquet(&self, numbers: Range<u64>, path: &Path) -> anyhow::Result<()> {
        let declare = |field: &Field| match field {
            _ if field.is_string() => format!("required binary {} (STRING);", field.name()),
            _ if field.is_double() => format!("required double {};", field.name()),
            _ => format!("required int64 {};", field.name()),
        };
        let fields = self.market.fields();
        let id = (self.market.mix == Mix::Production).then(|| format!("required int64 {ID};"));
        let columns: String = fields.iter().map(declare).chain(id.clone()).collect();
        let schema = format!("message event {{ required int64 {TIME} (TIMESTAMP(MILLIS, false)); {columns} }}");
        let properties = WriterProperties::builder()
            .set_statistics_enabled(EnabledStatistics::None)
            .set_dictionary_enabled(false)
            .set_encoding(Encoding::DELTA_BINARY_PACKED);
        let doubles = fields.iter().filter(|field| field.is_double());
        let properties =
            doubles.fold(properties, |it, field| it.set_column_encoding(field.name().into(), Encoding::PLAIN));
        let (schema, properties) = (parse_message_type(&schema)?.into(), properties.build().into());
        let mut file = SerializedFileWriter::new(File::create(path)?, schema, properties)?;
        let columns = file.schema_descr().columns().to_vec();

        let events: Vec<_> = numbers.clone().map(|number| self.event(number)).collect();
        let mut group = file.next_row_group()?;
        write::<Int64Type>(&mut group, numbers.map(|number| self.time(number)))?;
        for (&field, column) in fields.iter().zip(&columns[1..]) {
            let values = events.iter().map(|event| event.get(field));
            match field.codes(self.market.advertisers) {
                Some(codes) => {
                    let (bytes, chunk) = string_chunk(column.clone(), field, codes, &events)?;
                    group.append_column(&bytes, chunk)?;
                }
                None if field.is_double() => write::<DoubleType>(&mut group, values.map(|it| f64::from(it) / MICROS))?,
                None => write::<Int64Type>(&mut group, values.map(i64::from))?,
            }
        }
        if id.is_some() {
            write::<Int64Type>(&mut group, events.iter().map(|event| event.id()))?;
        }
        group.close()?;
        file.close()?;
        Ok(())
    }
}

fn write<T: DataType>(group: &mut SerializedRowGroupWriter<File>, values: impl Iterator<Item = T::T>) -> Result<()> {
    let mut column = group.next_column()?.expect("the schema has a column for each field");
    column.typed::<T>().write_batch(&Vec::from_iter(values), None, None)?;
    column.close()
}

/// The text of every code, in Parquet's plain encoding. A process writes one history, so a field's codes never change.
fn dictionary(field: Field, codes: Range<u32>) -> Bytes {
    static DICTIONARIES: [OnceLock<Bytes>; Field::ALL.len()] = [const { OnceLock::new() }; _];
    let plain = |text: String| (text.len() as u32).to_le_bytes().into_iter().chain(text.into_bytes());
    DICTIONARIES[field as usize].get_or_init(|| codes.flat_map(|code| plain(field.text(code))).collect()).clone()
}

/// One run of bit-packed indexes. Their width is whole bytes, so packing them only leaves out their high bytes.
fn indexes(field: Field, codes: &Range<u32>, events: &[Event]) -> Bytes {
    let (width, groups) = (codes.end.next_power_of_two().ilog2().div_ceil(8) as usize, events.len().div_ceil(8));
    let run_header = groups << 1 | 1;
    let mut page = vec![8 * width as u8, run_header as u8 | 0x80, (run_header >> 7) as u8];
    let end = page.len() + 8 * groups * width;
    for event in events {
        page.extend((event.get(field) - codes.start).to_le_bytes());
        page.truncate(page.len() - size_of::<u32>() + width);
    }
    page.resize(end, 0);
    page.into()
}

fn string_chunk(
    column: ColumnDescPtr,
    field: Field,
    codes: Range<u32>,
    events: &[Event],
) -> Result<(Bytes, ColumnCloseResult)> {
    let mut sink = TrackedWrite::new(Vec::new());
    let mut pages = SerializedPageWriter::new(&mut sink);
    let mut write = |page: Page| {
        let bytes = page.buffer().len();
        pages.write_page(CompressedPage::new(page, bytes))
    };
    let (buf, num_values) = (dictionary(field, codes.clone()), codes.len() as u32);
    let dictionary = write(Page::DictionaryPage { buf, num_values, encoding: Encoding::PLAIN, is_sorted: false })?;
    let encoding = Encoding::RLE_DICTIONARY;
    for events in events.chunks(PAGE_ROWS) {
        write(Page::DataPage {
            buf: indexes(field, &codes, events),
            num_values: events.len() as u32,
            encoding,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        })?;
    }

    let (bytes, count) = (Bytes::from(sink.into_inner()?), events.len().div_ceil(PAGE_ROWS) as i32);
    let metadata = ColumnChunkMetaData::builder(column)
        .set_encodings(vec![Encoding::PLAIN, encoding])
        .set_page_encoding_stats(vec![PageEncodingStats { page_type: PageType::DATA_PAGE, encoding, count }])
        .set_num_values(events.len() as i64)
        .set_total_compressed_size(bytes.len() as i64)
        .set_total_uncompressed_size(bytes.len() as i64)
        .set_dictionary_page_offset(Some(0))
        .set_data_page_offset(dictionary.bytes_written as i64)
        .build()?;
    let (bytes_written, rows_written) = (bytes.len() as u64, events.len() as u64);
    let (bloom_filter, column_index, offset_index) = (None, None, None);
    Ok((bytes, ColumnCloseResult { bytes_written, rows_written, metadata, bloom_filter, column_index, offset_index }))
}

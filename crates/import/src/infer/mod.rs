//! Infers a table from records.

mod kafka_keys;
pub(crate) mod points;
mod profile;
mod propose;
mod time_numbers;
mod times;

pub(crate) use kafka_keys::KeyedRecords;
pub use profile::Profile;
pub(crate) use propose::is_named_like_a_time;
pub use propose::{Hints, InferError, Proposal, propose};

use crate::input::{Input, Layout, NullMarkers};
use anyhow::Context;
use arrow_array::RecordBatch;
use parquet::{arrow::arrow_reader::ParquetRecordBatchReaderBuilder, basic::SortOrder, file::statistics::Statistics};
use std::ops::{ControlFlow, Range};

/// Parquet declares its types. So many of a file's first rows are read, to see which strings and numbers are times.
const PARQUET_ROWS: usize = 1_000;

impl Input {
    /// Adds the records of one of its [ranges](Self::ranges). After an error, the profile has those before the bad one.
    pub fn add_to(&self, profile: &mut Profile, range: Range<u64>, nulls: &NullMarkers) -> anyhow::Result<()> {
        let earlier = profile.records();
        let read = match &self.layout {
            Layout::Parquet => self.add_parquet_to(profile),
            Layout::JsonLines | Layout::JsonObjects => self.read_json(range, &mut |record| {
                profile.add_json(record)?;
                Ok(ControlFlow::Continue(()))
            }),
            Layout::Csv(csv) => self.with_text(|text| {
                let mut own = Profile::default();
                let read = csv.read(text, None, |record| {
                    let cells = record.iter().map(|cell| Some(cell.text).filter(|cell| !nulls.is_null(cell)));
                    if !record.is_empty() {
                        own.add_cells(csv.names.iter().map(String::as_str).zip(cells));
                    }
                    Ok(ControlFlow::Continue(()))
                });
                own.end_file(csv.delimiter);
                profile.merge(&own);
                read
            }),
        };
        for (name, value) in &self.folder_fields {
            profile.add_repeated(name, value.as_deref(), profile.records() - earlier);
        }
        read
    }

    fn add_parquet_to(&self, profile: &mut Profile) -> anyhow::Result<()> {
        self.refuse_values_in_metadata(|_| true)?;
        let rows = self.first_rows(PARQUET_ROWS)?;
        profile.add_batch(&rows)?;
        if let Some(iceberg) = &self.iceberg {
            profile.add_batch(&iceberg.later_columns(rows.schema_ref()))?;
        }
        let footer = self.parquet_footer()?;
        for column in footer.metadata().row_groups().iter().flat_map(|it| it.columns()) {
            if let Some(Statistics::Int64(statistics)) = column.statistics() {
                let mut path = column.column_path().parts().to_vec();
                let Some(name) = self.present_name(footer.schema().field_with_name(&path[0])?) else { continue };
                path[0] = name.into();
                let is_unsigned = column.column_descr().sort_order() == SortOrder::UNSIGNED;
                for &bits in [statistics.min_opt(), statistics.max_opt()].into_iter().flatten() {
                    let bound = if is_unsigned { bits.cast_unsigned().into() } else { bits.into() };
                    profile.add_bound(&path, bound);
                }
            }
        }
        Ok(())
    }

    /// Reads the first `rows` rows of a Parquet file.
    pub fn first_rows(&self, rows: usize) -> anyhow::Result<RecordBatch> {
        let footer = self.parquet_footer()?;
        let (schema, all) = (footer.schema().clone(), footer.metadata().file_metadata().num_rows() as u64);
        self.parquet_schema(&footer)?;
        let reader = ParquetRecordBatchReaderBuilder::new_with_metadata(self.source.clone(), footer);
        let reader = self.live_rows(0..all).into_iter().fold(reader, |reader, it| reader.with_row_selection(it));
        let batch = reader.with_batch_size(rows).build()?.next().transpose();
        self.with_present_columns(
            batch.context("it is damaged; write it again")?.unwrap_or_else(|| RecordBatch::new_empty(schema)),
        )
    }
}

/// A table's name from that of a topic, or from that of a file without its folders and endings.
pub fn table_name(from: &str, is_file: bool) -> String {
    let stem =
        if is_file { from.rsplit('/').next().and_then(|it| it.split('.').find(|it| !it.is_empty())) } else { None };
    let fit = |letter: char| if letter.is_ascii_alphanumeric() { letter } else { '_' };
    stem.unwrap_or(from).chars().map(fit).take(128).collect()
}

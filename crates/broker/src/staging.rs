//! Writes a query's rows as the files of a load.

use crate::{Broker, replay::write_within};
use arrow_array::RecordBatch;
use baton_catalog::{Refusal, Table};
use baton_segment::Rows;
use baton_types::{EnvExt, LoadId};
use baton_wire::CallError;
use futures::future::try_join_all;

/// About the most bytes of rows in one file. Compaction makes larger files of them.
const FILE_BYTES: u64 = 32 << 20;
/// Rows are in memory as they are gathered, as they are sorted, as a file, and as that file with its draws.
const WRITING_COPIES: u64 = 4;
/// Writing one file takes at most this fraction of the memory for uploads, which appends need too.
const SHARE_OF_UPLOADS: u64 = 8;

impl Broker {
    /// How many bytes of rows to give [`Self::stage_rows`] at a time.
    pub fn staged_row_bytes(&self) -> u64 {
        FILE_BYTES.min(self.max_upload_bytes() / 2).min(self.uploads.total() / SHARE_OF_UPLOADS / WRITING_COPIES)
    }

    /// Adds rows to a load, and returns how many files they made. Their columns have the names of stored columns.
    /// In a table with a key, they count as saved after those of a lower `part`.
    pub async fn stage_rows(
        &self,
        table: &Table,
        load: LoadId,
        part: u32,
        batches: Vec<RecordBatch>,
    ) -> Result<u64, CallError> {
        let memory = self.uploads.reserve(WRITING_COPIES * self.staged_row_bytes()).await;
        let (spec, max_bytes) = (table.physical.spec.clone(), self.max_upload_bytes());
        let write = move || {
            let mut rows = Rows::new(&spec);
            rows.begin_part(part);
            batches.into_iter().try_for_each(|batch| rows.push_batch(&batch))?;
            write_within(rows, max_bytes).map(|files| (files, memory))
        };
        let (files, _memory) = self.env.compute(write).await.map_err(|error| Refusal::Invalid(error.to_string()))?;
        try_join_all(files.iter().map(|file| self.stage(table.id, load, file.bytes().clone(), None))).await?;
        Ok(files.len() as u64)
    }
}

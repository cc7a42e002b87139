//! Reads a scan that has too many groups to be held at once. The scan arrives in *shares*, each a disjoint subset of
//! its groups, and DataFusion reads those as a streaming table.
//!
//! Only what the operators keep must then fit in memory: the groups that pass `HAVING`, the first rows of an order, or
//! coarser groups. The table also ends normally when its scan fails, so the caller must discard the result unless the
//! scan succeeded.

use crate::{error, run::execute};
use baton_types::QueryError;
use datafusion::{
    arrow::{
        array::{RecordBatch, UInt64Array},
        compute::take_record_batch,
        datatypes::SchemaRef,
    },
    catalog::streaming::StreamingTable,
    error::Result,
    execution::{SendableRecordBatchStream, TaskContext},
    physical_plan::{stream::RecordBatchStreamAdapter, streaming::PartitionStream},
};
use futures::{StreamExt, stream};
use std::sync::{Arc, Mutex};
use tokio::sync::mpsc::Receiver;

#[derive(Debug)]
struct Shares {
    schema: SchemaRef,
    /// Taken by the one operator that reads them.
    arriving: Mutex<Option<Receiver<RecordBatch>>>,
    widest_row: usize,
}

/// A table of the shares that arrive. Reading it fails at a share whose strings may take more than `widest_row` bytes
/// in a row.
pub fn table(schema: &SchemaRef, arriving: Receiver<RecordBatch>, widest_row: usize) -> Result<StreamingTable> {
    let shares = Shares { schema: schema.clone(), arriving: Mutex::new(Some(arriving)), widest_row };
    StreamingTable::try_new(schema.clone(), vec![Arc::new(shares)])
}

impl PartitionStream for Shares {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, context: Arc<TaskContext>) -> SendableRecordBatchStream {
        let (widest_row, batch_rows) = (self.widest_row, context.session_config().batch_size());
        let refuse = |error| stream::iter([Err(error::carry(error))]).boxed();
        let in_batches = move |share: RecordBatch| {
            if execute::widest_row(&share) > widest_row {
                return refuse(error::out_of_memory());
            }
            // Each batch is a copy, since an operator that kept a slice would keep its whole share in memory.
            let starts = (0..share.num_rows()).step_by(batch_rows);
            let copy = move |start: usize| {
                let rows = start as u64..share.num_rows().min(start + batch_rows) as u64;
                Ok(take_record_batch(&share, &UInt64Array::from_iter_values(rows))?)
            };
            stream::iter(starts.map(copy)).boxed()
        };
        let batches = match self.arriving.lock().ok().and_then(|mut it| it.take()) {
            Some(mut arriving) => stream::poll_fn(move |waker| arriving.poll_recv(waker)).flat_map(in_batches).boxed(),
            None => refuse(QueryError::TooLarge("the query has too many groups to read them twice".into())),
        };
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), batches))
    }
}

//! Merges the small files of rejected records, of which each checkpoint of a rejecting table adds one.

use crate::term::Term;
use baton_catalog::{RecordFile, RejectFile, RejectedRecord, Table, TableOp};
use baton_storage::{Store, StoreError};
use baton_types::EnvExt;
use baton_wire::CallError;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use metrics::counter;
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// The pause between two rounds over the tables.
const PAUSE: Duration = Duration::from_secs(2);
/// One table's merge is given up after this long, so that a request that hangs does not hold up the others.
const MERGE_TIMEOUT: Duration = Duration::from_secs(30);
/// So many merges of a thousand files keep up with a table all of whose 4,096 partitions reject events each second.
const MERGES_AT_ONCE: usize = 16;
/// How many of the small files are fetched at a time, to hide the latency of deep storage.
const READS_AT_ONCE: usize = 32;

/// Merges each table's files whenever the catalog says that enough of them are small.
pub(crate) async fn merge_small_files(term: Arc<Term>) {
    loop {
        sleep(PAUSE).await;
        for table in term.catalog().tables.values() {
            let batches = table.record_files_to_merge().into_iter().take(MERGES_AT_ONCE);
            let merges: Vec<_> = batches.map(|inputs| timeout(MERGE_TIMEOUT, merge(&term, table, inputs))).collect();
            for outcome in join_all(merges).await {
                if let Ok(Err(error)) = outcome {
                    tracing::debug!(table = %table.id, %error, "cannot merge files of rejected events");
                }
            }
        }
    }
}

async fn merge(term: &Term, table: &Table, inputs: Vec<&RecordFile>) -> Result<(), CallError> {
    let failed = |error: StoreError| CallError::Failed(error.to_string());
    let reads: Vec<_> = inputs.iter().map(|input| read(&*term.deep, input)).collect();
    let files: Vec<_> = stream::iter(reads).buffered(READS_AT_ONCE).try_collect().await.map_err(failed)?;
    // A file that cannot be read is left as it is, since deep storage may yet get it back.
    let readable = inputs.iter().zip(files).filter_map(|(input, records)| Some((input.records.file.id, records?)));
    let (inputs, records): (Vec<_>, Vec<_>) = readable.unzip();
    if inputs.len() < 2 {
        return Ok(());
    }
    let catalog = term.catalog();
    let (output, bytes) = RejectFile::encode(&records.concat(), term.env.new_file(catalog.version, catalog.format));
    term.deep.create(&output.file.id.path(), bytes).await.map_err(failed)?;
    let count = inputs.len() as u64;
    term.commit(table.id, vec![TableOp::MergeRecordFiles { inputs, output }]).await?;
    counter!("baton_rejected_files_merged_total").increment(count);
    Ok(())
}

/// Reads a file's records. Returns `None` if the file is lost or damaged.
async fn read(deep: &dyn Store, input: &RecordFile) -> Result<Option<Vec<RejectedRecord>>, StoreError> {
    let file = input.records.file;
    match deep.get_range(&file.object().path(), file.range()).await {
        Ok(bytes) => Ok(RejectFile::decode(&bytes, &file).map(|records| input.stamp(records))),
        Err(StoreError::NotFound(_)) => Ok(None),
        Err(error) => Err(error),
    }
}

//! Brings the rows of the last stage to the broker.

use super::{Driver, Result, damaged, spool::Spool};
use crate::{
    Rows, error,
    run::{execute, room::wait_for_room},
};
use baton_scan::shuffle::PageReader;
use baton_types::{
    QueryError,
    in_flight::Reservation,
    shuffle::{StageRows, Streamed, result_too_large},
};
use datafusion::arrow::{
    array::RecordBatch,
    datatypes::{Schema, SchemaRef},
};
use futures::TryStreamExt;
use std::{path::Path, sync::Arc};
use tokio::sync::mpsc::Sender;

#[derive(Clone, Copy)]
pub enum Delivery<'a> {
    /// The rows are returned, and may take so many bytes.
    Whole(usize),
    /// They are sent, after an empty batch, and none are returned. They go through a [`Spool`] in this folder.
    Stream(&'a Sender<RecordBatch>, &'a Path),
}

impl Delivery<'_> {
    pub fn most_bytes(self) -> u64 {
        if let Self::Whole(bytes) = self { bytes as u64 } else { u64::MAX }
    }
}

fn next_batch(page: &mut PageReader, schema: &SchemaRef) -> Result<Option<RecordBatch>> {
    let Some(rows) = page.next_rows().map_err(damaged)? else { return Ok(None) };
    let kinds: Vec<_> = schema.fields().iter().map(|field| field.data_type().clone()).collect();
    let (count, columns) = (rows.len(), rows.into_arrays(&kinds).map_err(damaged)?);
    execute::batch(schema, columns, count).map(Some).map_err(error::classify)
}

impl Driver<'_> {
    pub(super) async fn deliver(&self, result: &StageRows, delivery: Delivery<'_>) -> Result<Rows> {
        let fields: Vec<_> = self.outline.columns.iter().map(|(name, kind)| kind.field(name)).collect();
        let schema = Arc::new(Schema::new(fields));
        let batches = match delivery {
            _ if result.bytes > delivery.most_bytes() => return Err(result_too_large()),
            Delivery::Whole(bytes) => self.fetch(result, &schema, bytes).await?,
            Delivery::Stream(to, folder) => self.stream(result, &schema, to, folder).await.map(|()| Vec::new())?,
        };
        Ok(Rows::exact(schema, batches))
    }

    async fn fetch(&self, result: &StageRows, schema: &SchemaRef, most_bytes: usize) -> Result<Vec<RecordBatch>> {
        // One reservation has the pages and their rows, so that neither is taken for another request's.
        let refusal = |error| if matches!(error, QueryError::TooLarge(_)) { result_too_large() } else { error };
        let (mut batches, mut decoded, mut held) =
            (Vec::new(), 0, Reservation::new(result.bytes as usize).map_err(refusal)?);
        for encoded in self.stages.fetch(result).await? {
            let mut page = PageReader::new(&encoded);
            while let Some(batch) = next_batch(&mut page, schema)? {
                decoded += execute::bytes(&batch);
                if decoded > most_bytes {
                    return Err(result_too_large());
                }
                held.grow(execute::bytes(&batch)).map_err(refusal)?;
                batches.push(batch);
                tokio::task::yield_now().await;
            }
            held.shrink_to(held.bytes().saturating_sub(encoded.len()));
        }
        Ok(batches)
    }

    async fn stream(
        &self,
        result: &StageRows,
        schema: &SchemaRef,
        to: &Sender<RecordBatch>,
        folder: &Path,
    ) -> Result<()> {
        to.send(RecordBatch::new_empty(schema.clone())).await.map_err(|_| QueryError::Cancelled)?;
        // Once the disk takes no more, the rest is sent as it comes.
        let (mut pages, mut unsent) = (self.stages.stream(result), Spool::new(folder.into()).await.ok());
        while let Some(next) = pages.try_next().await? {
            match next {
                Streamed::StartOver(error) => unsent.as_mut().ok_or(error)?.clear(),
                Streamed::Page(page) => {
                    if let Some(spool) = &mut unsent
                        && spool.push(page.clone()).await.is_ok()
                    {
                        continue;
                    }
                    send_spooled(unsent.take(), schema, to).await?;
                    send_page(&page, schema, to).await?;
                }
            }
        }
        send_spooled(unsent, schema, to).await
    }
}

async fn send_spooled(spool: Option<Spool>, schema: &SchemaRef, to: &Sender<RecordBatch>) -> Result<()> {
    let Some(mut spool) = spool else { return Ok(()) };
    while let Some(page) = spool.pop().await? {
        send_page(&page, schema, to).await?;
    }
    Ok(())
}

async fn send_page(page: &[u8], schema: &SchemaRef, to: &Sender<RecordBatch>) -> Result<()> {
    let (_held, mut page) = (wait_for_room(2 * page.len()).await?, PageReader::new(page));
    while let Some(batch) = next_batch(&mut page, schema)? {
        to.send(batch).await.map_err(|_| QueryError::Cancelled)?;
    }
    Ok(())
}

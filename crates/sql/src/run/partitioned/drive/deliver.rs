//! Brings the rows of the last stage to the broker.

use super::{Driver, Result, damaged};
use crate::{Rows, error, run::execute};
use baton_scan::shuffle::PageReader;
use baton_types::{
    QueryError,
    in_flight::Reservation,
    shuffle::{StageRows, result_too_large},
};
use datafusion::arrow::{
    array::RecordBatch,
    datatypes::{Schema, SchemaRef},
};
use futures::TryStreamExt;
use std::sync::Arc;
use tokio::sync::mpsc::Sender;

#[derive(Clone, Copy)]
pub enum Delivery<'a> {
    /// The rows are returned, and may take so many bytes.
    Whole(usize),
    /// They are sent, after an empty batch, and none are returned.
    Stream(&'a Sender<RecordBatch>),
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
            Delivery::Stream(to) => self.stream(result, &schema, to).await.map(|()| Vec::new())?,
        };
        Ok(Rows::exact(schema, batches))
    }

    async fn fetch(&self, result: &StageRows, schema: &SchemaRef, most_bytes: usize) -> Result<Vec<RecordBatch>> {
        let _encoded = Reservation::new(result.bytes as usize)?;
        let (mut batches, mut decoded) = (Vec::new(), Reservation::default());
        for page in self.stages.fetch(result).await? {
            let mut page = PageReader::new(&page);
            while let Some(batch) = next_batch(&mut page, schema)? {
                decoded.grow(execute::bytes(&batch))?;
                if decoded.bytes() > most_bytes {
                    return Err(result_too_large());
                }
                batches.push(batch);
                tokio::task::yield_now().await;
            }
        }
        Ok(batches)
    }

    async fn stream(&self, result: &StageRows, schema: &SchemaRef, to: &Sender<RecordBatch>) -> Result<()> {
        let send = async |batch| to.send(batch).await.map_err(|_| QueryError::Cancelled);
        send(RecordBatch::new_empty(schema.clone())).await?;
        let mut pages = self.stages.stream(result);
        while let Some(page) = pages.try_next().await? {
            let (_held, mut page) = (Reservation::new(2 * page.len())?, PageReader::new(&page));
            while let Some(batch) = next_batch(&mut page, schema)? {
                send(batch).await?;
            }
        }
        Ok(())
    }
}

//! An input of a fragment, as a table whose pages are asked of the server when an operator wants them.

use super::{Server, columns};
use crate::run::execute;
use async_trait::async_trait;
use baton_scan::shuffle::PageReader;
use datafusion::{
    arrow::{array::RecordBatch, datatypes::SchemaRef},
    catalog::Session,
    common::tree_node::TreeNodeRecursion,
    datasource::{TableProvider, TableType},
    error::{DataFusionError, Result},
    execution::{SendableRecordBatchStream, TaskContext},
    logical_expr::Expr,
    physical_expr::{EquivalenceProperties, PhysicalExpr},
    physical_plan::{
        DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties,
        execution_plan::{Boundedness, EmissionType},
        stream::RecordBatchStreamAdapter,
    },
};
use futures::{TryStreamExt, stream};
use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

type Node = Arc<dyn ExecutionPlan>;

/// An operator may read its input more than once.
static READERS_SO_FAR: AtomicU64 = AtomicU64::new(0);

#[derive(Clone)]
pub struct Input {
    server: Arc<dyn Server>,
    place: usize,
    /// An estimate.
    pub rows: u64,
    properties: Arc<PlanProperties>,
}

pub fn table(server: Arc<dyn Server>, place: usize, rows: u64, schema: SchemaRef) -> Arc<dyn TableProvider> {
    let (known, partitioning) = (EquivalenceProperties::new(schema), Partitioning::UnknownPartitioning(1));
    let properties = PlanProperties::new(known, partitioning, EmissionType::Incremental, Boundedness::Bounded);
    Arc::new(Input { server, place, rows, properties: Arc::new(properties) })
}

fn batches(page: &[u8], schema: &SchemaRef) -> Result<Vec<RecordBatch>> {
    let damaged = |_| DataFusionError::IoError(std::io::Error::other("some of the query's rows were damaged"));
    let kinds: Vec<_> = schema.fields().iter().map(|field| columns::plain_type(field.data_type())).collect();
    let (mut reader, mut batches) = (PageReader::new(page), Vec::new());
    while let Some(rows) = reader.next_rows().map_err(damaged)? {
        let (count, plain) = (rows.len(), rows.into_arrays(&kinds).map_err(damaged)?);
        let columns =
            plain.into_iter().zip(schema.fields()).map(|(it, field)| columns::from_plain(it, field.data_type()));
        batches.push(execute::batch(schema, columns.collect::<Result<_>>()?, count)?);
    }
    Ok(batches)
}

pub fn slices(batch: RecordBatch, most_rows: usize) -> impl Iterator<Item = Result<RecordBatch>> {
    let rows = batch.num_rows();
    (0..rows).step_by(most_rows).map(move |start| Ok(batch.slice(start, most_rows.min(rows - start))))
}

impl fmt::Debug for Input {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        write!(to, "input {}", self.place)
    }
}

#[async_trait]
impl TableProvider for Input {
    fn schema(&self) -> SchemaRef {
        ExecutionPlan::schema(self)
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    async fn scan(&self, _: &dyn Session, _: Option<&[usize]>, _: &[Expr], _: Option<usize>) -> Result<Node> {
        Ok(Arc::new(self.clone()))
    }
}

impl DisplayAs for Input {
    fn fmt_as(&self, _: DisplayFormatType, to: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(self, to)
    }
}

impl ExecutionPlan for Input {
    fn name(&self) -> &str {
        "Input"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Node> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Node>) -> Result<Node> {
        Ok(self)
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let (server, place, reader) = (self.server.clone(), self.place, READERS_SO_FAR.fetch_add(1, Relaxed));
        let (schema, most_rows) = (ExecutionPlan::schema(self), context.session_config().batch_size());
        let cut = move |batch| slices(batch, most_rows);
        let pages = std::iter::from_fn(move || server.read(place, reader)).fuse();
        let batches = stream::iter(pages.map(move |page| batches(&page, &schema)));
        let batches = batches.map_ok(move |it| stream::iter(it.into_iter().flat_map(cut))).try_flatten();
        Ok(Box::pin(RecordBatchStreamAdapter::new(ExecutionPlan::schema(self), batches)))
    }
}

//! Computes a query's rows from the results of its scans.

use crate::{
    optimizer::physical::MaxJoinRows,
    plan::{Planner, QueryPlan},
    resolve::catalog::PlanSource,
    run::{shares, windows},
};
use datafusion::{
    arrow::{
        array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions},
        datatypes::SchemaRef,
    },
    common::tree_node::{Transformed, TransformedResult, TreeNode},
    datasource::{MemTable, TableProvider, provider_as_source},
    error::Result,
    execution::{
        TaskContext,
        disk_manager::{DiskManagerBuilder, DiskManagerMode},
        memory_pool::{GreedyMemoryPool, MemoryConsumer, MemoryPool},
        runtime_env::RuntimeEnvBuilder,
    },
    logical_expr::LogicalPlan,
    physical_plan::execute_stream,
    physical_planner::{DefaultPhysicalPlanner, PhysicalPlanner},
};
use futures::TryStreamExt;
use std::sync::Arc;
use tokio::sync::mpsc::Receiver;

/// Batches are sized before any share has been seen: for rows so wide that this many fill a query's memory.
const WIDEST_ROWS_IN_MEMORY: usize = 4_096;

/// The rows of one of a plan's sources.
pub enum Input {
    Whole(RecordBatch),
    /// See [`shares`].
    Shares(Receiver<RecordBatch>),
}

pub fn batch(schema: &SchemaRef, columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    Ok(RecordBatch::try_new_with_options(
        schema.clone(),
        columns,
        &RecordBatchOptions::new().with_row_count(Some(rows)),
    )?)
}

/// The bytes that the rows take, not counting what else their buffers hold.
pub fn bytes(rows: &RecordBatch) -> usize {
    rows.columns().iter().map(column_bytes).sum()
}

pub fn column_bytes(column: &ArrayRef) -> usize {
    // Every result is measured, so the usual types are measured without an allocation.
    match (column.as_string_opt::<i32>(), column.data_type().primitive_width()) {
        (Some(strings), _) => {
            let offsets = strings.value_offsets();
            size_of_val(offsets) + (offsets[column.len()] - offsets[0]) as usize
        }
        (None, Some(width)) => column.len() * width,
        (None, None) => column.to_data().get_slice_memory_size().unwrap_or(column.get_buffer_memory_size()),
    }
}

/// The bytes of a column's longest string, or 0 if it has another type.
pub fn longest_string(column: &ArrayRef) -> usize {
    column.as_string_opt::<i32>().and_then(|it| it.offsets().lengths().max()).unwrap_or(0)
}

/// An upper bound on the bytes of one row's strings: the sum of each column's longest string.
pub fn widest_row(rows: &RecordBatch) -> usize {
    rows.columns().iter().map(longest_string).sum()
}

/// Runs the plan on DataFusion, in at most `memory` bytes and with no disk. `inputs` go with `plan.sources`.
pub async fn operators(
    planner: &Planner,
    plan: &QueryPlan,
    inputs: Vec<Input>,
    memory: usize,
    join_rows: Option<MaxJoinRows>,
) -> Result<Vec<RecordBatch>> {
    let pool: Arc<dyn MemoryPool> = Arc::new(GreedyMemoryPool::new(memory));
    let held = MemoryConsumer::new("rows").register(&pool);
    let (mut tables, mut widest) = (Vec::<Arc<dyn TableProvider>>::new(), plan.row_bytes);
    for (PlanSource { schema, .. }, input) in plan.sources.iter().map(Arc::as_ref).zip(inputs) {
        tables.push(match input {
            Input::Whole(rows) => {
                held.try_grow(bytes(&rows))?;
                widest += widest_row(&rows);
                let rows = batch(schema, rows.columns().to_vec(), rows.num_rows())?;
                Arc::new(MemTable::try_new(schema.clone(), vec![vec![rows]])?)
            }
            Input::Shares(arriving) => {
                widest += memory / WIDEST_ROWS_IN_MEMORY;
                Arc::new(shares::table(schema, arriving, memory / WIDEST_ROWS_IN_MEMORY)?)
            }
        });
    }

    let fill = |node: LogicalPlan| {
        let LogicalPlan::TableScan(mut scan) = node else { return Ok(Transformed::no(node)) };
        let place =
            PlanSource::of(&scan).and_then(|source| plan.sources.iter().position(|it| Arc::ptr_eq(it, &source)));
        if let Some(place) = place {
            scan.source = provider_as_source(tables[place].clone());
        }
        Ok(Transformed::yes(LogicalPlan::TableScan(scan)))
    };
    let logical = plan.logical.clone().transform_up_with_subqueries(fill).data()?;
    let physical = DefaultPhysicalPlanner::default().create_physical_plan(&logical, &planner.state).await?;
    let physical = physical.transform_up(|node| windows::bound(node, memory))?.data;

    // A disk would let operators spill instead of failing at their memory limit. The gain was not measured. No reason
    // for turning it off is recorded, nor a case for turning it on, and no journal entry covers it.
    let no_disk = DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled);
    let runtime = RuntimeEnvBuilder::new().with_memory_pool(pool).with_disk_manager_builder(no_disk).build_arc()?;
    let batch_rows = (memory / 4 / widest.max(1)).clamp(1, planner.state.config().batch_size());
    let mut config = planner.state.config().clone().with_batch_size(batch_rows);
    if let Some(most) = join_rows {
        config = config.with_batch_size(batch_rows.min(most.0)).with_extension(Arc::new(most));
    }
    let context = TaskContext::from(&planner.state).with_session_config(config).with_runtime(runtime);
    let mut stream = execute_stream(physical, Arc::new(context))?;
    let mut batches = Vec::new();
    while let Some(rows) = stream.try_next().await? {
        held.try_grow(bytes(&rows))?;
        batches.push(batch(&plan.schema, rows.columns().to_vec(), rows.num_rows())?);
    }
    Ok(batches)
}

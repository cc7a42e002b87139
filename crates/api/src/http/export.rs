//! `/v1/export`: a result of any size, sent while it is read. [`crate::export`] has the format.

use super::{
    guard::Known,
    loads, long_queries,
    message::{self, MAX_JSON_BYTES},
    sql::{QUERY_COPIES, Request},
};
use crate::{ApiError, Code, buffer, export::Frame, leases};
use axum::{
    body::Body,
    http::header,
    response::{IntoResponse, Response},
};
use baton_broker::Lease;
use baton_catalog::{Export, Op, QueryOp, Right, TableOp};
use baton_sql::Parameter;
use baton_types::{Format, Intervals, QueryError};
use bytes::Bytes;
use futures::{future::try_join, stream};
use serde_json::json;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::{
    sync::{mpsc, oneshot},
    time::{MissedTickBehavior, interval, timeout},
};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
/// An export is cancelled if its client reads nothing for this long, which frees its lease and its memory.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn export(mut by: Known, body: Body) -> Result<Response, ApiError> {
    let body = message::read(body, MAX_JSON_BYTES).await?;
    let (to_client, mut frames) = mpsc::channel(1);
    let (to_handler, started) = oneshot::channel();
    // The export runs in a task of its own, so that its lease is renewed while the client is slow, and released when
    // the client disconnects.
    tokio::spawn(async move {
        let prepare = async {
            let (request, held) = message::parse::<Request>(&body, QUERY_COPIES)?;
            if request.estimate {
                return Err(Code::BadRequest
                    .because("an export has no place for bounds; write ESTIMATE(...) in the query instead"));
            }
            let parameters = request.parameters()?;
            let lease = long_queries::begin(&mut by, &request, &parameters).await?;
            Ok::<_, ApiError>((request, held, parameters, lease))
        };
        let (request, _held, parameters, lease) = match prepare.await {
            Ok(prepared) => prepared,
            Err(error) => return drop(to_handler.send(Err(error))),
        };
        _ = to_handler.send(Ok(()));
        let last = match send_rows(&by, &request, &parameters, &lease, &to_client).await {
            Ok(end) => end,
            Err(error) => Frame::Error(json!({"code": error.code.name(), "message": error.message})),
        };
        let end = async move { _ = send(&to_client, last).await };
        tokio::join!(end, leases::commit(&by.service, lease.id, QueryOp::Forget));
    });
    started.await.map_err(|_| Code::Internal.because("a bug; the node's log says where"))??;
    let body = Body::from_stream(stream::poll_fn(move |waker| frames.poll_recv(waker)));
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], body).into_response())
}

type ToClient = mpsc::Sender<Result<Bytes, Infallible>>;

/// Runs the query and sends its rows and progress as frames. Returns the last frame.
async fn send_rows(
    by: &Known,
    request: &Request<'_>,
    parameters: &[Parameter],
    lease: &Arc<Lease>,
    to_client: &ToClient,
) -> Result<Frame, ApiError> {
    let (batches, mut computed) = mpsc::channel(1);
    let query = request.long_query(&by.credential, lease.clone());
    let forward = async {
        let (mut rows, rights, mut ticks) = (0, by.caller.rights_tag(), interval(PROGRESS_INTERVAL));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (progress, mut stale_sent) = (|| f64::from(lease.progress()) / 1e3, 0);
        loop {
            let frame = tokio::select! {
                batch = computed.recv() => {
                    let Some(batch): Option<arrow_array::RecordBatch> = batch else { return Ok(rows) };
                    rows += batch.num_rows();
                    Frame::Rows(batch)
                }
                _ = ticks.tick() => Frame::Progress(json!({"progress": progress()})),
            };
            // An export can take hours, and must not outlive the rights that it began with.
            if by.service.authenticator.identify(&by.credential, by.service.broker.newest())?.rights_tag() != rights {
                return Err(Code::Forbidden.because("your rights have changed since the export began"));
            }
            let stale = lease.stale_after(stale_sent);
            if !stale.is_empty() {
                stale_sent += stale.len();
                send(to_client, Frame::Progress(json!({"progress": progress(), "stale": message::stale(&stale)})))
                    .await?;
            }
            send(to_client, frame).await?;
        }
    };
    let forward = baton_types::cpu_usage::charged_to(by.credential.account(), forward);
    let (stale, rows) = try_join(by.service.stream_sql(&query, parameters, batches), forward).await?;
    note_in_tables(by, lease, super::listed_name(&format!("{:?} {parameters:?}", query.text)), rows).await?;
    let mut end = json!({"rows": rows, "version": lease.catalog.version.0, "stale": message::stale(&stale)});
    if let at_grain @ [_, ..] = &lease.read_at_grain()[..] {
        end["rolled_up"] = message::rolled_up(at_grain);
    }
    Ok(Frame::End(end))
}

/// Has each table that the user could replace watch the time that was read, so that loading the export back hides no later rows.
async fn note_in_tables(by: &Known, lease: &Lease, query: u64, rows: usize) -> Result<(), ApiError> {
    let head = by.service.broker.newest();
    for (id, time) in lease.scanned().into_iter().filter(|_| head.format >= Format::V0_5) {
        if let Some(table) = head.tables.get(&id).filter(|it| by.caller.rows(&it.spec.name, Right::Admin).is_ok()) {
            // With a key, a later row of any time can take the place of an exported one.
            let watched = if table.spec.has_key() { Intervals::all() } else { time.clone() };
            let is_whole = lease.is_whole(rows as u64) && watched == time;
            let export =
                Export { user: loads::user_of(by), query, read_at: lease.catalog.version, time: watched, is_whole };
            leases::propose_with_retries(&by.service, Op::Table(id, TableOp::NoteExport(export))).await?;
        }
    }
    Ok(())
}

async fn send(to_client: &ToClient, frame: Frame) -> Result<(), ApiError> {
    let size = if let Frame::Rows(rows) = &frame { rows.get_array_memory_size() } else { 0 };
    let encoded = buffer::off_network_thread(size, || frame.encode())?;
    let held = buffer::wait_for_room(encoded.len()).await?;
    match timeout(STALL_TIMEOUT, to_client.send(Ok(buffer::counted(encoded, held)))).await {
        Ok(Ok(())) => Ok(()),
        _ => Err(QueryError::Cancelled.into()),
    }
}

//! Replays a table's rejected events, a batch for each request, or discards them.

use super::{
    changes::Mode,
    guard::TableAdmin,
    message::{Json, Options, Reply},
};
use baton_broker::StagedReplay;
use baton_catalog::TableOp;
use baton_types::{Millis, Version};
use serde::Deserialize;
use serde_json::json;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    /// The version from the first batch's reply. Events that were rejected after it, or rejected again, are not
    /// replayed.
    up_to: Option<Version>,
}

pub async fn replay(access: TableAdmin, Json(Batch { up_to }): Json<Batch>) -> Reply {
    let (broker, up_to) = (&access.service.broker, up_to.unwrap_or(access.caller.catalog.version));
    let Some(StagedReplay { replay, rows, lost, reason }) = broker.stage_replay(&access.table, up_to).await? else {
        return Ok(json!({"done": true, "up_to": up_to}).into());
    };
    let reply = json!({
        "done": false,
        "up_to": up_to,
        "accepted": replay.accepted,
        "rows": rows,
        "filtered": replay.filtered,
        "too_old": replay.too_old,
        "rejected": replay.rest.as_ref().map_or(0, |rest| rest.events),
        "reason": reason,
        "lost": lost,
    });
    let load = replay.load;
    let committed = access.change_with_reply("a replay", TableOp::FinishReplay(replay), reply).await;
    if committed.is_err() {
        broker.abandon_load(&access.table, load).await;
    }
    committed
}

pub async fn discard(access: TableAdmin, Options(mode): Options<Mode>) -> Reply {
    let reply = json!({"events": access.table.replayable()});
    if mode.dry_run {
        return Ok(reply.into());
    }
    access.change_with_reply("discarding the rejected events", TableOp::ForgetRejects(Millis::MAX), reply).await
}

//! Replays a table's rejected events, a batch for each request, or discards them.

use super::{
    guard::TableAdmin,
    message::{Json, Options, Reply},
};
use crate::Code;
use baton_broker::StagedReplay;
use baton_catalog::TableOp;
use baton_types::{Millis, Version};
use serde::Deserialize;
use serde_json::json;
use std::time::Duration;
use tokio::time::Instant;

/// For how long a batch is proposed again, while deletions of other rows keep overtaking it.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    /// The version from the first batch's reply. Events that were rejected after it, or rejected again, are not
    /// replayed.
    up_to: Option<Version>,
    // This lets events from before format 8 be replayed. The gain was not measured. It is off because they may bring
    // back rows that were erased or replaced. Turn it on when you know that no deletion or replacement covered them.
    // See journal/bugs/life_replay_after_upgrade_brings_erased_back.md.
    /// Allows replaying events from before format 8 although they may bring back rows that were removed.
    #[serde(default)]
    confirm: bool,
}

pub async fn replay(access: TableAdmin, Json(Batch { up_to, confirm }): Json<Batch>) -> Reply {
    let (broker, up_to) = (&access.service.broker, up_to.unwrap_or(access.caller.catalog.version));
    if access.table.keyed.is_some() {
        return Err(Code::BadRequest.because(format!("a table with a key {}", baton_catalog::Table::NO_REPLAY)));
    }
    if !confirm && access.table.may_replay_removed_rows(up_to) {
        return Err(Code::Conflict.because(
            "some of these events were rejected before the upgrade to 0.3.1 was finished, and a replay cannot apply the \
             deletions and replacements of that time; if there were none, or you will repeat them, go ahead with \
             `baton table replay --yes` (\"confirm\": true)",
        ));
    }
    let Some(mut staged) = broker.stage_replay(&access.table, up_to).await? else {
        return Ok(json!({"done": true, "up_to": up_to}).into());
    };
    let StagedReplay { replay, rows, deleted, lost, reason, .. } = &staged;
    let mut reply = json!({
        "done": false,
        "up_to": up_to,
        "accepted": replay.accepted,
        "rows": rows,
        "deleted": deleted,
        "filtered": replay.filtered,
        "too_old": replay.too_old,
        "rejected": replay.rest.as_ref().map_or(0, |rest| rest.events),
        "reason": reason,
        "lost": lost,
    });
    super::loads::note_if_deduplicated(&access.table.spec, &mut reply);
    let started = Instant::now();
    loop {
        let finish = TableOp::FinishReplay(staged.replay.clone());
        let error = match access.change_with_reply("a replay", finish, reply.clone()).await {
            Ok(reply) => return Ok(reply),
            Err(error) => error,
        };
        let may_try_again = error.code == Code::Conflict && started.elapsed() < CATCH_UP_TIMEOUT;
        if !may_try_again || !broker.catch_replay_up(&access.table, &mut staged).await {
            broker.abandon_load(&access.table, staged.replay.load).await;
            return Err(error);
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Discard {
    // This switch is explained at `Mode::dry_run` in crates/api/src/http/changes.rs.
    #[serde(default)]
    dry_run: bool,
    // With `events`, this spares the events that were rejected after the dry run. The gain was not measured. It is off
    // because its value comes from a dry run. Send both after one. See journal/bugs/front_confirmation_covers_more.md.
    /// The value from a dry run's reply. Events that were rejected after that dry run are then kept.
    before: Option<Millis>,
    /// The count from that reply. It keeps those of the later events that got an earlier time from a slower clock.
    events: Option<u64>,
}

pub async fn discard(access: TableAdmin, Options(Discard { dry_run, before, events }): Options<Discard>) -> Reply {
    let uncounted = events.and_then(|events| access.table.earliest_record_after(events));
    let before = before.into_iter().chain(uncounted).min().unwrap_or(Millis::MAX);
    let files = access.table.record_files.iter().take_while(|file| file.at < before);
    let mut reply = json!({"events": files.clone().map(|file| u64::from(file.records.events)).sum::<u64>()});
    if dry_run {
        // `sys.rejected` goes on showing events that have been replayed, and those are discarded too.
        let shown = access.table.rejects.iter().map(|kept| kept.at).take_while(|at| *at < before);
        reply["before"] = files.map(|file| file.at).chain(shown).max().map_or(0, |newest| newest + 1).into();
        return Ok(reply.into());
    }
    // A dry run's bound comes directly after the time of a file that it counted, and files are in the order of their
    // commits. Any file behind that one may have been committed since, by a slower clock.
    let is_unsure = before != Millis::MAX && files.last().is_some_and(|last| last.at + 1 != before);
    if events.is_none() && is_unsure {
        return Err(Code::Conflict
            .because("`before` alone does not tell which of these events the dry run counted; send its `events` too"));
    }
    access.change_with_reply("discarding the rejected events", TableOp::ForgetRejects(before), reply).await
}

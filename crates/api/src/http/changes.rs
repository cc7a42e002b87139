//! The routes that destroy or skip data. With `?dry_run=true`, each reports what it would affect and changes nothing.

use super::{
    guard::TableAdmin,
    message::{self, IfMatch, Json, Options, Reply},
};
use crate::{ApiError, Code, deletion};
use baton_catalog::{Cause, Forget, ForgetOutcome, Op, Table, TableOp, Tail};
use baton_types::{Column, Env, Interval, Intervals, Offset, Partition, SystemEnv, Version, scan::Filter, time};
use baton_wire::{CallError, Ingestion, PartitionReport};
use serde::Deserialize;
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::timeout;

/// How long the dry run of a drop tries to count exactly.
const DROP_COUNT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mode {
    // This says what a request would do, and changes nothing. The gain was not measured. It is off because a request is
    // meant to take effect. Turn it on before one that destroys data. See journal/bugs/promise_dry_run_is_ignored.md.
    #[serde(default)]
    pub dry_run: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Delete {
    interval: Option<String>,
    #[serde(rename = "where")]
    condition: Option<String>,
    // This erases a person from rolled-up days, whose rows cannot be deleted. The gain was not measured. It is off
    // because those rows go on counting, and only the caller knows which columns name the person. Give it to erase
    // somebody from a table with `keep.raw`. See journal/roll-up.md.
    /// The columns that become null in rolled-up rows, which cannot be deleted.
    forget: Option<Vec<String>>,
    // This lets an erasure go through although a rolled-up summary cannot forget the value. The gain was not measured.
    // It is off because one routine request could otherwise destroy months of answers for good. Turn it on after a
    // refusal has named a summary that you can do without. See journal/roll-up.md and
    // journal/bugs/life_tuned_leaf_keeps_erased_value.md.
    #[serde(default)]
    drop_summaries: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rollback {
    version: Version,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OnePartition {
    partition: Partition,
}

/// Counts the stored rows in `time` that match `filter`, for a dry run.
pub(super) async fn count(
    TableAdmin { by, table, .. }: &TableAdmin,
    time: impl Into<Intervals>,
    filter: Filter,
) -> Result<i64, ApiError> {
    by.service.count_stored((&by.credential, "the count for a dry run"), table, time.into(), filter).await
}

/// The `rows` of a dry run, which are null if some cannot be read. Removing those is the way to recover from their loss.
pub(super) fn unless_missing<T: Into<Value>>(counted: Result<T, ApiError>) -> Result<Value, ApiError> {
    match counted {
        Err(error) if error.code == Code::MissingData => Ok(Value::Null),
        counted => counted.map(Into::into),
    }
}

/// Adds to a dry run's reply the views that read the table, if there are any. Those that do not exist for the caller get no name.
pub(super) fn with_views(access: &TableAdmin, mut reply: Value) -> Value {
    let (caller, catalog) = (&access.caller, &access.caller.catalog);
    let may_read = |name: &&str| catalog.view(name).is_some() || caller.rows(name, baton_catalog::Right::Read).is_ok();
    let views = catalog.relations.views.values().map(|view| (view.name.as_str(), catalog.names_below(view)));
    let readers = views.filter(|(_, read)| read.contains(access.table.spec.name.as_str()));
    let names: Vec<_> = readers.map(|(name, read)| if read.iter().all(may_read) { name } else { "(hidden)" }).collect();
    if !names.is_empty() {
        reply["views"] = names.into();
    }
    reply
}

pub async fn drop(access: TableAdmin, revision: IfMatch, Options(mode): Options<Mode>) -> Reply {
    revision.require(&access.table)?;
    if mode.dry_run {
        let rows = match timeout(DROP_COUNT_TIMEOUT, count(&access, Interval::ALL, Filter::TRUE)).await {
            Ok(Ok(rows)) => json!(rows),
            // A table whose files are lost must still be droppable, so this falls back on the catalog's count, which
            // includes hidden rows.
            _ => json!(access.table.stored_rows()),
        };
        return Ok(with_views(&access, json!({"rows": rows})).into());
    }
    let op = match revision.0 {
        Some(declared_at) => Op::DropTableIfUnchanged { table: access.table.id, declared_at },
        None => Op::DropTable(access.table.id),
    };
    access.commit(&format!("the drop of table {}", access.table.spec.name), op).await
}

pub async fn delete(access: TableAdmin, Options(mode): Options<Mode>, Json(what): Json<Delete>) -> Reply {
    if what.interval.is_none() && what.condition.is_none() {
        return Err(Code::BadRequest.because("say which rows to delete, with an interval, a condition or both"));
    }
    if what.drop_summaries && what.forget.is_none() {
        return Err(Code::BadRequest.because("drop_summaries goes with forget"));
    }
    let interval = what.interval.as_deref().map_or(Ok(Interval::ALL), message::interval)?;
    let filter = match &what.condition {
        Some(text) => access.service.engine.untrusted_filter(text, &access.table.spec).await?,
        None => Filter::TRUE,
    };
    deletion::check_any(&access.caller.catalog, &access.table, interval, &filter)?;
    if let Some(names) = what.forget {
        let mut columns = Vec::new();
        for name in names {
            columns.extend(stored_as(&access.table, &name)?);
        }
        return forget(
            access,
            mode,
            interval,
            filter,
            Forget { columns, may_drop_summaries: what.drop_summaries, expected: None },
        )
        .await;
    }
    deletion::check_rolled_up_days(&access.table, interval, &filter)?;
    if mode.dry_run {
        return Ok(json!({"rows": unless_missing(count(&access, interval, filter).await)?}).into());
    }
    let probe = access.service.broker.probe(access.table.id, interval, &filter).await;
    commit_deletion(&access, TableOp::Delete { interval, filter, probe }, json!({})).await
}

/// The stored columns in which the values of `name` are to be forgotten. Files may still have dropped columns of that name.
fn stored_as(table: &Table, name: &str) -> Result<Vec<String>, ApiError> {
    let columns = &table.spec.columns;
    let current = columns.find(name).into_iter().flat_map(|it| it.stored_columns());
    // Later columns of one name are stored as `name#2` and so on.
    let is_number = |suffix: &str| suffix.strip_prefix('#').is_some_and(|it| it.parse::<u32>().is_ok());
    let has_name = |column: &&Column| column.name.strip_prefix(name).is_some_and(|it| it.is_empty() || is_number(it));
    let stored: Vec<_> = current.chain(columns.dropped().iter().filter(has_name).cloned()).map(|it| it.name).collect();
    if stored.is_empty() {
        let dropped: Vec<_> = columns.dropped().iter().map(|it| it.name.as_str()).collect();
        let hint =
            if dropped.is_empty() { String::new() } else { format!("; the dropped ones are {}", dropped.join(", ")) };
        return Err(Code::BadRequest.because(format!("{name:?} is no column that can be forgotten{hint}")));
    }
    Ok(stored)
}

async fn commit_deletion(access: &TableAdmin, deletion: TableOp, reply: Value) -> Reply {
    let reply = access.change_with_reply("a deletion", deletion, reply).await?;
    if let Some(version) = reply["version"].as_u64() {
        access.service.finish_probe_in_background(access.table.id, Version(version));
    }
    Ok(reply)
}

/// Handles a deletion that names columns to forget. The reply says in which interval rolled-up rows are still counted.
async fn forget(access: TableAdmin, mode: Mode, interval: Interval, filter: Filter, forget: Forget) -> Reply {
    let judge = |table: &Table| table.judge_forgetting(interval, &filter, &forget).map_err(CallError::from);
    let describe = |ForgetOutcome { still_counted_in, dropped }: &ForgetOutcome| {
        let to_admin = access.caller.is_admin();
        let dropped: Vec<_> = dropped.iter().map(|it| access.table.summary_name(&it.definition, to_admin)).collect();
        json!({"still_counted_in": still_counted_in.map(|it| it.to_string()), "dropped_summaries": dropped})
    };
    let mut reply = describe(&judge(&access.table)?);
    access.caller.catalog.check_forgetting(&access.table, interval, &forget.columns).map_err(CallError::from)?;
    if mode.dry_run {
        let rolled_up =
            if forget.columns.is_empty() { Intervals::default() } else { access.table.rolled_up_days(interval) };
        // A query cannot tell the raw rows of a rolled-up day, which go, from those that stay.
        reply["rows"] = if rolled_up.iter().any(|days| access.table.may_have_raw_rows_in(days)) {
            Value::Null
        } else {
            unless_missing(count(&access, Intervals::from(interval).subtract(&rolled_up), filter).await)?
        };
        return Ok(reply.into());
    }
    let probe = access.service.broker.probe(access.table.id, interval, &filter).await;
    // Days may have been rolled up during the probe. If more are before the commit, that is refused.
    let head = access.service.broker.head().await.map_err(CallError::from)?;
    let outcome = judge(head.tables.get(&access.table.id).unwrap_or(&access.table))?;
    let reply = describe(&outcome);
    let forget = Forget { expected: Some(outcome.into()), ..forget };
    commit_deletion(&access, TableOp::Forget { interval, filter, forget, probe }, reply).await
}

pub async fn rollback(
    access: TableAdmin,
    Options(mode): Options<Mode>,
    Json(Rollback { version }): Json<Rollback>,
) -> Reply {
    if !mode.dry_run {
        return access.change("a rollback", TableOp::Rollback(version)).await;
    }
    let tombstone = access.table.tombstones.iter().find(|tombstone| tombstone.version == version);
    let Some((Cause::Restorable { added }, interval)) =
        tombstone.map(|tombstone| (&tombstone.cause, tombstone.interval))
    else {
        let why = format!("version {version} is no replacement that can still be undone; `baton status` lists those");
        return Err(Code::NotFound.because(why));
    };
    let counted = match &access.table.keyed {
        // Each of them is taken back, whether it has won or not.
        Some(_) => Ok(added.iter().filter_map(|id| access.table.timeline.get(*id)).map(|it| it.rows() as i64).sum()),
        None => access.service.broker.count_visible(&access.caller.catalog, &access.table, added).await,
    };
    let rows = unless_missing(counted.map_err(ApiError::from))?;
    Ok(json!({"rows": rows, "interval": interval.to_string()}).into())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetClock {
    now: String,
}

pub async fn set_clock(
    access: TableAdmin,
    Options(mode): Options<Mode>,
    Json(SetClock { now }): Json<SetClock>,
) -> Reply {
    let malformed = || Code::BadRequest.because("now: give the true time, like 2030-01-31T12:00:00Z");
    let now = time::parse(&now).ok_or_else(malformed)?;
    let clock = SystemEnv.now();
    if now > clock + time::HOUR {
        let why = format!("now: that is in the future, since this broker's clock says {}", time::format(clock));
        return Err(Code::BadRequest.because(why));
    }
    if !mode.dry_run {
        return access.change("setting the clock", TableOp::SetClock(now.min(clock))).await;
    }
    let expiring = Interval::new(Interval::ALL.from, access.table.retained_from(&access.table.spec, now));
    Ok(json!({"rows": unless_missing(count(&access, expiring, Filter::TRUE).await)?}).into())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hold {
    /// Null ends the hold. It cannot be left out, since what has been read cannot be unread.
    #[serde(deserialize_with = "Option::deserialize")]
    offsets: Option<HeldAt>,
    /// That of an `automatic` line in the coordinator's log.
    repeat: Option<String>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "a list of offsets, or their text from the coordinator's log")]
enum HeldAt {
    ByPartition(Vec<Offset>),
    Logged(String),
}

pub async fn hold(access: TableAdmin, Json(Hold { offsets, repeat }): Json<Hold>) -> Reply {
    let repeat = repeat.as_deref().map(str::parse).transpose().map_err(CallError::from)?;
    let offsets = match offsets {
        None if repeat.is_some() => return Err(Code::BadRequest.because("repeat: it needs the offsets of its line")),
        None => return access.change("the end of a hold", TableOp::Hold(None)).await,
        Some(HeldAt::ByPartition(offsets)) => offsets,
        Some(HeldAt::Logged(text)) => access.table.read_fence(&text).map_err(baton_wire::CallError::from)?,
    };
    let mut reply = json!({"offsets": offsets});
    let Some(change) = repeat else {
        return access.change_with_reply("a hold", TableOp::Hold(Some(offsets)), reply).await;
    };
    let is_there = access.table.has_reached_hold_at(&offsets);
    reply["repeated"] = is_there.into();
    if is_there {
        access.change_with_reply("the repeat of an automatic change", TableOp::Repeat(change), reply).await
    } else {
        access.change_with_reply("a hold", TableOp::HoldBefore(offsets, change), reply).await
    }
}

/// Returns the leading coordinator's report on a partition, and the partition's tail.
async fn partition(access: &TableAdmin, partition: Partition) -> Result<(PartitionReport, &Tail), ApiError> {
    let status = super::cluster::leader_status(&access.service).await?;
    let tables = status.tables.into_iter().filter(|table| table.id == access.table.id);
    let report = tables.flat_map(|table| table.partitions).find(|report| report.partition == partition);
    let found = report.zip(access.table.tails.get(partition.0 as usize).map(|tail| &**tail));
    found.ok_or_else(|| Code::NotFound.because(format!("there is no partition {partition}")))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SkipRequest {
    partition: Partition,
    // This keeps the events in doubt from counting twice. How many that spares was not measured. It is off because a
    // replacement can remove a duplicate, but nothing brings back a missed event. Turn it on after an election or a
    // restart in which Kafka kept its metadata, and not after its disks were restored. See journal/diverged-logs.md.
    /// Passes over the events that may or may not have been counted, instead of reading them again.
    #[serde(default)]
    at_most_once: bool,
}

/// The options of a skip and of a give-up.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LossMode {
    // This switch is explained at `Mode::dry_run` above.
    #[serde(default)]
    dry_run: bool,
    // This keeps a loss that has grown since the dry run from being accepted unseen. The gain was not measured. It is
    // off because its value comes from a dry run. Send it after one. No journal entry covers it.
    /// The offset that the dry run gave, so that no other loss is accepted than the one that was shown.
    to: Option<Offset>,
}

impl LossMode {
    fn require_shown(&self, to: Offset) -> Result<(), ApiError> {
        let Some(shown) = self.to.filter(|shown| *shown != to) else { return Ok(()) };
        Err(Code::Conflict
            .because(format!("this would now go on from offset {to}, not {shown}; look again, and repeat it")))
    }
}

pub async fn skip(access: TableAdmin, Options(mode): Options<LossMode>, Json(which): Json<SkipRequest>) -> Reply {
    let (PartitionReport { partition, state, .. }, tail) = partition(&access, which.partition).await?;
    let Ingestion::Stopped { reason, saved, resume, resume_at_most_once, log } = state else {
        return Err(Code::Conflict.because(format!("partition {partition} has not stopped; see `baton status`")));
    };
    let resume = if which.at_most_once { resume_at_most_once } else { resume };
    mode.require_shown(resume)?;
    if mode.dry_run {
        return Ok(json!({"from": tail.log_offset(saved), "to": resume, "reason": reason}).into());
    }
    access.change("a skip", TableOp::Skip { partition, saved, resume, log }).await
}

pub async fn give_up(access: TableAdmin, Options(mode): Options<LossMode>, Json(which): Json<OnePartition>) -> Reply {
    let (PartitionReport { partition, lost, .. }, tail) = partition(&access, which.partition).await?;
    let blocked = tail.blocked_by(&lost);
    let Some(last) = blocked.last() else {
        let why = match lost.len() {
            0 => format!("partition {partition} has lost no file; see `baton status`"),
            _ => format!("partition {partition} is still handing off what comes before its lost files; ask again"),
        };
        return Err(Code::Conflict.because(why));
    };
    let files: Vec<_> = blocked.iter().flat_map(|it| &it.files).filter(|it| lost.contains(&it.file.id)).collect();
    let rows: u64 = files.iter().map(|file| file.rows()).sum();
    let interval = files.iter().flat_map(|file| file.spans.iter()).collect::<Intervals>().hull().to_string();
    let (from, to) = (tail.read_at(tail.cut), tail.read_until(last.offsets.end));
    mode.require_shown(to)?;
    let reply = json!({"rows": rows, "interval": interval, "from": from, "to": to});
    if !mode.dry_run {
        let what = format!("the loss of {rows} rows in {interval}, at offsets {from} to {to} of partition {partition}");
        let lost = files.iter().map(|it| it.file.id).collect();
        return access.change_with_reply(&what, TableOp::GiveUp { partition, lost }, reply).await;
    }
    Ok(reply.into())
}

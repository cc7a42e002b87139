//! The routes that create, show and update table definitions, and that show a table's offsets and tuning advice.

use super::{
    backlog::{wait_for_removed_topics, wait_until_saved_or_held},
    changes,
    guard::{Admin, Known, TableAdmin, TableViewer},
    message::{IfMatch, Json, Options, Reply},
    restored::{self, StartOffsets},
    table_file,
};
use crate::{ApiError, Code};
use axum::{http::header, response::IntoResponse};
use base64::prelude::{BASE64_STANDARD, Engine};
use baton_catalog::{Op, Right, TableIdentity, TableOp, Tail, raw_from};
use baton_types::{Env, Interval, SystemEnv, TIME, TableSpec, format, scan::Filter, shaping::LastingChanges};
use baton_wire::CallError;
use serde_json::{Value, json};

pub async fn list(Known { caller, .. }: Known) -> Reply {
    let known = caller
        .catalog
        .tables
        .values()
        .filter(|table| caller.knows(&table.spec.name) && !caller.catalog.is_unfinished(table.id));
    Ok(known.map(|table| json!(table.spec.as_file())).collect::<Value>().into())
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShowMode {
    /// With the sort columns and indexes that tuning has added: how new files are to be written. Columns have
    /// their stored names too.
    #[serde(default)]
    tuned_layout: bool,
    /// In place of the file, its `as` and `where` as ingesters evaluate them. Another release may compile their text otherwise.
    #[serde(default)]
    formulas: bool,
}

pub async fn show(access: TableViewer, Options(mode): Options<ShowMode>) -> Result<impl IntoResponse, ApiError> {
    // Tuning goes by everybody's queries. It is shown to those who write files, or who can read it in `sys` anyway.
    if mode.tuned_layout && !access.caller.reads_whole(&access.table.spec.name) {
        access.caller.rows(&access.table.spec.name, Right::Write)?;
    }
    let spec = match mode {
        ShowMode { formulas: true, .. } => {
            let TableSpec { formulas, conventions, .. } = &*access.table.physical.spec;
            json!({"formulas": BASE64_STANDARD.encode(format::encode(formulas)), "conventions": conventions})
        }
        ShowMode { tuned_layout: true, .. } => json!(access.table.physical.spec),
        _ => json!(access.table.spec.as_file()),
    };
    Ok(([(header::ETAG, format!("\"{}\"", access.table.declared_at))], axum::Json(spec)))
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CreateMode {
    #[serde(default)]
    start_offsets: StartOffsets,
    /// That of a table which a restore has lost.
    identity: Option<TableIdentity>,
}

pub async fn create(Admin(by): Admin, Options(mode): Options<CreateMode>, Json(spec): Json<TableSpec>) -> Reply {
    let mut spec = table_file::compile(&by, spec, None).await?;
    if by.caller.catalog.table(&spec.name).is_some() {
        return Err(Code::Conflict.because(format!("table {} exists; change it with `baton table update`", spec.name)));
    }
    table_file::fix_start(&by, &mut spec, None, mode.start_offsets, mode.identity.is_some()).await?;
    let name = spec.name.clone();
    let op = match mode.identity {
        Some(identity) => Op::CreateTableAgain(spec.into(), identity),
        None => Op::CreateTable(spec.into()),
    };
    let reply = by.commit(&format!("the creation of table {name}"), op).await?;
    super::events::prepare(&by.service, &name).await;
    Ok(reply)
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UpdateMode {
    // This switch is explained at `Mode::dry_run` in crates/api/src/http/changes.rs.
    /// Only answers how many rows would expire or be rolled up, and which columns would be dropped or widened.
    #[serde(default)]
    dry_run: bool,
    // This lets an update through that removes rows or changes columns. The gain was not measured. It is off so that a
    // mistake in a table file destroys nothing. Turn it on once a dry run has shown what would go.
    // journal/bugs/input_update_confirms_unasked.md covers what it confirms.
    /// Allows a shorter retention or `keep.raw`, and dropping and widening columns. In an update that does none of these,
    /// it stands for `leave_unread`.
    #[serde(default)]
    confirm: bool,
    // This lets a topic be removed without waiting for its end. The gain was not measured. It is off because the unread
    // events are then never counted. Turn it on when they are not wanted. See
    // journal/bugs/input_update_confirms_unasked.md.
    /// Allows removing a topic that has not been read to its end.
    #[serde(default)]
    leave_unread: bool,
    #[serde(default)]
    start_offsets: StartOffsets,
}

pub async fn update(
    access: TableAdmin,
    revision: IfMatch,
    Options(mode): Options<UpdateMode>,
    Json(mut spec): Json<TableSpec>,
) -> Reply {
    // A restored table gets its built-in partitions back at once, so a file from before they were added has too few.
    if access.table.is_held() {
        spec.source.keep_partitions_of(&access.table.spec.source);
    }
    if mode.dry_run {
        revision.require(&access.table)?;
    }
    // Without If-Match, the update still depends on the definition that the checks below have seen.
    let declared_at = revision.0.unwrap_or(access.table.declared_at);
    if table_file::connects_differently(&access.table.spec, &spec) {
        access.caller.require_admin()?;
    }
    let mut spec = table_file::compile(&access, spec, Some(&access.table.spec)).await?;
    access.caller.catalog.check_update(&access.table, &spec).map_err(CallError::from)?;
    let lasting = LastingChanges::between(&access.table.spec, &spec);
    if mode.dry_run {
        let now = SystemEnv.now();
        let expiring = Interval::new(Interval::ALL.from, access.table.retained_from(&spec, now));
        let mut reply = json!(lasting);
        if access.table.spec.columns.queryable().any(|column| spec.columns.find(&column.name).is_none()) {
            reply = changes::with_views(&access, reply);
        }
        // Rows that the present retention has expired by the true time are no consequence of the update.
        let retained = Interval::new(access.table.retained_from(&access.table.spec, now), expiring.to);
        reply["rows"] = count_unless_hidden(&access, expiring, retained).await?;
        if spec.keep_raw_if_shorter_than(&access.table.spec).is_some() {
            let closing = Interval::new(expiring.to.max(access.table.closing.due_before), raw_from(&spec, now));
            reply["rolled_up_rows"] = count_unless_hidden(&access, closing, closing).await?;
        }
        return Ok(reply.into());
    }
    if let Some(what) = lasting.describe()
        && !mode.confirm
    {
        return Err(Code::Conflict.because(format!(
            "this {what}; add ?confirm=true (--yes) to go ahead, or to rename a column give it \"was\": its old name"
        )));
    }
    if let Some(retention) = spec.retention_if_shorter_than(&access.table.spec)
        && !mode.confirm
    {
        return Err(Code::Conflict.because(format!(
            "this shortens the retention, which expires all rows older than {retention}; add ?dry_run=true to count \
             them, or ?confirm=true to go ahead"
        )));
    }
    if let Some(raw) = spec.keep_raw_if_shorter_than(&access.table.spec)
        && !mode.confirm
    {
        return Err(Code::Conflict.because(format!(
            "this shortens keep.raw, which deletes the raw rows older than {raw} and leaves only the table file's \
             summaries of them; add ?dry_run=true to count them, or ?confirm=true to go ahead"
        )));
    }
    if spec.reads_elsewhere(TIME, &access.table.spec) {
        let consequence =
            "this change would reject them; nothing was changed. Try again when `baton status` shows no lag";
        wait_until_saved_or_held(&access.service, &access.table, consequence).await?;
    }
    let confirms_something_else = lasting.describe().is_some()
        || spec.retention_if_shorter_than(&access.table.spec).is_some()
        || spec.keep_raw_if_shorter_than(&access.table.spec).is_some();
    // An update that may leave events unread waits too, so that it leaves as few as it can.
    let consequence = "this change removes their topic; nothing was changed. Try again when `baton status` shows no \
        lag, or add ?leave_unread=true (--yes) to leave them unread";
    let drained = wait_for_removed_topics(&access.service, &access.table, &spec, consequence).await;
    if !mode.leave_unread && (!mode.confirm || confirms_something_else) {
        drained?;
    }
    restored::allow_update(&access.service, &access.table, &spec).await?;
    table_file::fix_start(&access, &mut spec, Some(&access.table), mode.start_offsets, access.table.is_held()).await?;
    let reply = access.change("an update", TableOp::UpdateIfUnchanged { declared_at, spec: spec.into() }).await?;
    super::events::prepare(&access.service, &access.table.spec.name).await;
    Ok(reply)
}

/// A dry run's count of the rows in `time`. It is null if `at_stake` has hidden rows that could come back, which no query counts.
async fn count_unless_hidden(access: &TableAdmin, time: Interval, at_stake: Interval) -> Result<Value, ApiError> {
    if access.table.may_have_hidden_rows_in(at_stake) {
        return Ok(Value::Null);
    }
    changes::unless_missing(changes::count(access, time, Filter::TRUE).await)
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Budget {
    budget: Option<f64>,
}

pub async fn advice(TableAdmin { by, table, .. }: TableAdmin, Options(Budget { budget }): Options<Budget>) -> Reply {
    if budget.is_some_and(|budget| !(0.0..=100.0).contains(&budget)) {
        return Err(Code::BadRequest.because("budget: give a share of the raw bytes, like 0.5"));
    }
    let mut advice = by.service.broker.advise(&table.spec.name, budget, by.caller.is_admin()).await?;
    by.service.engine.drop_unreadable_summaries(&mut advice).await?;
    Ok(json!(advice).into())
}

/// Describes a partition's progress in the log's own offsets, which are the ones that producers know.
pub fn progress(tail: &Tail) -> Value {
    let [cut, sealed, saved] = [tail.cut, tail.sealed, tail.saved].map(|offset| tail.log_offset(offset));
    json!({"cut": cut, "sealed": sealed, "saved": saved})
}

pub async fn offsets(access: TableViewer) -> Reply {
    if let Ok(Some(_)) = access.caller.rows(&access.table.spec.name, Right::Read) {
        return Err(Code::Forbidden.because("a table's offsets count everybody's events, so a row filter hides them"));
    }
    Ok(access.table.partitions().map(|(id, tail)| (id.to_string(), progress(tail))).collect::<Value>().into())
}

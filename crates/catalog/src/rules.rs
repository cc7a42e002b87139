//! The rules about what may be committed that a release is free to change.
//!
//! Only the writer of a commit applies them. A replica replays commits that an earlier or a later release accepted, so the checks
//! that replay makes (`perform` and `sound`) must never become stricter within a format. New limits go here.

use crate::{Catalog, Grant, Op, Refusal, Role, Table, TableOp, UserOp, commit::require, decode, encode};
use baton_types::{Choices, Content, Format, SpecError, TableSpec, format::RELEASE, scan::Filter};
use bytes::Bytes;
use serde::Serialize;

/// Users are limited, since all of them are in every snapshot and in every node's memory.
const MOST_USERS: usize = 100_000;
/// So are the users who trust an issuer, and the size of what each trusts. An RSA key takes about 500 bytes.
const MOST_TRUSTS: usize = 1_000;
const MOST_TRUST_BYTES: usize = 32 << 10;
/// So are a table's open loads, each of which keeps an offset for every partition.
const MOST_OPEN_LOADS: usize = 1_000;
/// The largest single change. A commit must stay below what etcd takes in one request.
pub(crate) const MAX_CHANGE_BYTES: usize = 1 << 20;

/// Encodes a change or a part of one, unless that is too large to be committed.
pub fn encode_change(change: &impl Serialize) -> Result<Bytes, Refusal> {
    let encoded = encode(change);
    let bytes = encoded.len();
    require!(bytes <= MAX_CHANGE_BYTES, Invalid, "a change of {bytes} bytes is too large; send it in parts");
    Ok(encoded)
}

pub(crate) fn invalid(error: SpecError) -> Refusal {
    Refusal::Invalid(error.0)
}

/// Whether `op` may be added to a draft that has made `catalog` so far. `perform` refuses ops on what does not exist.
pub(crate) fn check(catalog: &Catalog, op: &Op) -> Result<(), Refusal> {
    catalog.format.check(op).map_err(|error| Refusal::Invalid(error.to_string()))?;
    catalog.check_for_views(op)?;
    if let Op::CreateTable(spec)
    | Op::CreateTableAgain(spec, _)
    | Op::Table(_, TableOp::Update(spec) | TableOp::UpdateIfUnchanged { spec, .. }) = op
    {
        require!(
            catalog.format >= Format::V0_4
                || !spec.columns.mapped().any(|it| it.kind.is_number() && it.format.is_some()),
            Invalid,
            "a long or a double can have a format only after `baton upgrade finish`"
        );
        require!(
            catalog.format >= Format::V0_4
                || !spec.source.credentials.reveal().keys().any(|name| name.starts_with("sasl.oauthbearer.")),
            Invalid,
            "credentials can use OAuth only after `baton upgrade finish`"
        );
        // A table of an earlier release may have such a column, and can keep it.
        let is_known = |name| catalog.table(&spec.name).is_some_and(|it| it.spec.columns.find(name).is_some());
        require!(
            spec.columns.queryable().all(|it| !it.name.trim().is_empty() || is_known(&it.name)),
            Invalid,
            "columns: a name needs more than spaces"
        );
        // The same goes for such a condition.
        if catalog.table(&spec.name).is_none_or(|it| it.spec.check_where_with_key().is_ok()) {
            spec.check_where_with_key().map_err(invalid)?;
        }
    }
    match op {
        Op::FinishUpgrade(format) => {
            require!(
                *format <= Format::NEWEST,
                Stale,
                "the leading coordinator still runs {RELEASE}; upgrade it first"
            );
            Ok(())
        }
        Op::Drain { node, draining: true } => {
            require!(
                catalog.nodes.get(node).is_none_or(|it| it.role != Role::Log),
                Invalid,
                "the log cannot be drained, since it has the only copy of the newest events; to move it, stop it and start \
                 it elsewhere with its --dir (docs/guides/log.md)"
            );
            Ok(())
        }
        Op::Relation(op) => catalog.check_relation_op(op),
        Op::CreateTable(spec) | Op::CreateTableAgain(spec, _) => {
            require!(spec.deleted.is_some() == spec.deleted_filter.is_some(), Invalid, "deleted: it was not compiled");
            let placed = |refusal| Refusal::Invalid(format!("deleted: {refusal}"));
            spec.deleted_filter.as_deref().map_or(Ok(()), check_stored_filter).map_err(placed)?;
            spec.validate().map_err(invalid)
        }
        Op::Table(id, op) => catalog.tables.get(id).map_or(Ok(()), |table| check_table_op(catalog, table, op)),
        Op::User(_, UserOp::Create(_)) => {
            require!(catalog.users.len() < MOST_USERS, Invalid, "there are {MOST_USERS} users already");
            Ok(())
        }
        Op::User(name, UserOp::Trust(Some(trust))) => {
            let mut others = catalog.trusts.iter().filter(|(user, _)| *user != name);
            require!(others.clone().count() < MOST_TRUSTS, Invalid, "{MOST_TRUSTS} users trust an issuer already");
            match others.find(|(_, other)| other.issuer == trust.issuer && other.audience == trust.audience) {
                Some((user, _)) => {
                    Err(Refusal::Stale(format!("tokens of this issuer and audience act as {user} already")))
                }
                None => check_trust_size(trust),
            }
        }
        Op::User(_, UserOp::RenewKeys { keys, .. }) => check_trust_size(keys),
        Op::User(_, UserOp::Grant(table, Some(Grant { rows: Some((_, filter)), .. }))) => {
            table.and_then(|id| catalog.tables.get(&id)).map_or(Ok(()), |table| table.require_current(filter))?;
            check_stored_filter(filter)
        }
        _ => Ok(()),
    }
}

fn check_trust_size(trusted: &impl Serialize) -> Result<(), Refusal> {
    require!(encode(trusted).len() <= MOST_TRUST_BYTES, Invalid, "the keys take over {} KiB", MOST_TRUST_BYTES >> 10);
    Ok(())
}

/// The rules about what an op may do to days that are rolled up, or are about to be.
fn check_rolled_up_days(table: &Table, op: &TableOp) -> Result<(), Refusal> {
    match op {
        TableOp::Delete { interval, filter, .. } => {
            table.choices_lost_to(*interval, filter, false)?;
        }
        TableOp::RollUp { inputs, outputs, .. } => {
            let has_raw_rows = inputs.iter().filter_map(|id| table.timeline.get(*id)).any(|it| !it.is_rolled_up());
            let mut leaves = outputs.iter().filter(|file| matches!(file.content, Content::Summaries(_)));
            let days = table.partly_expired_days();
            require!(!has_raw_rows || !leaves.any(|it| it.spans.meets(&days)), Stale, "a part of that day has expired");
        }
        _ => {}
    }
    Ok(())
}

fn check_table_op(catalog: &Catalog, table: &Table, op: &TableOp) -> Result<(), Refusal> {
    check_rolled_up_days(table, op)?;
    if let TableOp::Forget { interval, forget, .. } = op {
        catalog.check_forgetting(table, *interval, &forget.columns)?;
    }
    match op {
        // The new definition is based on one that has been replaced, so `perform` has the better reason to refuse it.
        TableOp::UpdateIfUnchanged { declared_at, .. } if *declared_at != table.declared_at => Ok(()),
        TableOp::Update(spec) | TableOp::UpdateIfUnchanged { spec, .. } => catalog.check_update(table, spec),
        TableOp::Tune { choices, .. } => {
            let mut new = choices.summaries.iter().filter(|it| table.physical.summary(it.id()).is_none());
            require!(
                !new.any(|it| table.is_erasing_value_of(it)),
                Stale,
                "a summary lists a value that is being erased"
            );
            check_choices(&table.spec, choices)
        }
        TableOp::Delete { interval, filter, .. } | TableOp::Forget { interval, filter, .. } => {
            table.require_time_for(*interval)?;
            table.require_current(filter)?;
            check_stored_filter(filter)
        }
        TableOp::BeginLoad { .. }
        | TableOp::BeginSampledLoad { .. }
        | TableOp::BeginInsert { .. }
        | TableOp::BeginReplace { .. } => {
            require!(
                table.loads.len() < MOST_OPEN_LOADS,
                Stale,
                "the table has {MOST_OPEN_LOADS} open loads; finish or abort some, or wait for --load-timeout"
            );
            Ok(())
        }
        _ if op.checkpoints().iter().any(|it| it.records.is_some()) && table.covers_records_of(catalog.version) => {
            Err(Refusal::NextCommit)
        }
        TableOp::FinishLoad { load, .. } => table.loads.get(load).map_or(Ok(()), |it| table.require_new_objects(it)),
        TableOp::Rollback(version) => table.require_no_reloaded_objects(*version),
        TableOp::FinishReplay(replay) => table.check_replay(replay),
        _ => Ok(()),
    }
}

impl Catalog {
    /// Whether `table` may get the definition `next`.
    pub fn check_update(&self, table: &Table, next: &TableSpec) -> Result<(), Refusal> {
        require!(next.name == table.spec.name, Invalid, "name: a table cannot be renamed");
        table.spec.validate_change(next).map_err(invalid)?;
        table.check_update_with_key(next)?;
        self.check_row_filters(next)?;
        table.check_widened_keys(next)?;
        table.check_widening(next)
    }
}

fn check_choices(declared: &TableSpec, choices: &Choices) -> Result<(), Refusal> {
    require!(choices.summaries.len() <= TableSpec::MAX_SUMMARIES, Invalid, "too many summaries were chosen");
    declared.validate_dimensions("sort_by", &choices.layout.sort_by).map_err(invalid)?;
    declared.validate_dimensions("indexes", &choices.layout.indexes).map_err(invalid)?;
    choices.samples.validate(declared).map_err(invalid)?;
    choices.summaries.iter().try_for_each(|summary| summary.validate(declared)).map_err(invalid)
}

/// Checks a filter that is to be stored, and so applied to queries that did not ask for it: a deletion's or a grant's.
pub fn check_stored_filter(filter: &Filter) -> Result<(), Refusal> {
    // A filter that could be committed but not read back would stop every replica.
    require!(decode::<Filter>(&encode_change(filter)?).is_ok(), Invalid, "the filter is nested too deeply");
    // A filter that fails on a single row would fail every query that reads the row, and the job that purges it.
    require!(
        !filter.can_fail(),
        Invalid,
        "the condition could fail on some row, since arithmetic on longs can overflow or divide by zero, and many functions \
         refuse some arguments; cast operands to DOUBLE, as in CAST(cost AS DOUBLE) / NULLIF(clicks, 0) > 100, and keep to \
         functions such as LOWER, LENGTH and TRY_CAST"
    );
    Ok(())
}

//! Runs the SQL that changes tables and views, for every protocol. docs/reference/statements.md is its reference.
//!
//! Each statement takes effect in one commit, which is the last thing that it does. So no error follows a change, other
//! than [`Code::OutcomeUnknown`].

mod columns;
mod correct;
mod fine_times;
mod materialized;
mod syntax;
mod write;

pub use columns::{Mapping, destinations};
pub use syntax::{Action, Change, is_change, quoted};
pub(crate) use write::OpenLoad;

use crate::{
    ApiError, Caller, Code, MAY_YET_HAPPEN, Query, Service,
    cancellation::Cancellation,
    commit::Target,
    http::{wait_until_saved, was_just_restored},
};
use baton_broker::{QueryOptions, Stale};
use baton_catalog::{Op, QueryOp, Receipt, RelationOp, Right, TableOp};
use baton_sql::Parameter;
use baton_types::{Format, Version, ViewDialect, ViewSpec};
use std::{pin::pin, sync::Arc, time::Duration};
use syntax::Kind;
use tokio::time::{Instant, timeout};

/// How long a statement that is stopped during its commit waits to learn whether that was made.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(3);

/// What a statement has done.
#[derive(Default)]
pub struct Changed {
    /// How many rows it has added, or has found to delete.
    pub rows: u64,
    /// Whether `IF EXISTS` or `IF NOT EXISTS` left nothing to do.
    pub has_no_effect: bool,
    /// The commit of its effect, once that has been made.
    pub version: Option<Version>,
    pub stale: Vec<Stale>,
    pub note: Option<String>,
}

/// A statement that is to be run.
pub struct Statement<'a> {
    pub service: &'a Arc<Service>,
    pub change: &'a Change,
    /// Who sends it, with which options, and the text of its query.
    pub query: Query<'a>,
    pub parameters: &'a [Parameter],
    /// Makes the receipt of a request that has an idempotency key.
    pub receipt: &'a (dyn Fn(&Changed) -> Option<Receipt> + Sync),
    pub cancellation: &'a Cancellation,
    /// When its timeout began to count.
    pub started: Instant,
}

/// A statement that has done all but its commit.
struct Prepared {
    /// `None` if there is nothing to do.
    op: Option<Op>,
    changed: Changed,
    /// The load that `op` finishes.
    load: Option<OpenLoad>,
}

impl From<RelationOp> for Prepared {
    fn from(op: RelationOp) -> Self {
        Self { op: Some(Op::Relation(op)), changed: Changed::default(), load: None }
    }
}

impl Statement<'_> {
    /// `caller` must have been authenticated after the statement arrived. Dropping the future before the commit cancels it.
    pub async fn run(&self, caller: &Caller) -> Result<Changed, ApiError> {
        let _watch = self.service.registry.watch(&self.query, self.cancellation);
        let time_limit = self.query.own_timeout.unwrap_or(Duration::MAX).min(QueryOptions::LONGEST_LEASED);
        let deadline = Some(self.started + time_limit);
        let outcome = async {
            let Prepared { op, changed, load } = self.cancellation.limit(deadline, self.prepare(caller)).await??;
            self.cancellation.check()?;
            load.iter().for_each(OpenLoad::note_finishing);
            let mut commit = pin!(self.commit(caller, op, changed));
            let why = match self.cancellation.limit(deadline, &mut commit).await {
                Ok(outcome) => return outcome.inspect(|_| load.into_iter().for_each(OpenLoad::note_finished)),
                Err(why) => why,
            };
            // The commit may be on its way. The catalog takes either it or the load's abortion, and its reply tells which.
            drop(load);
            match timeout(OUTCOME_TIMEOUT, commit).await {
                Ok(Err(refusal)) if refusal.code != Code::OutcomeUnknown => Err(why),
                Ok(outcome) => outcome,
                Err(_) => Err(Code::OutcomeUnknown.because(format!(
                    "a timeout or a cancellation came while the statement was being committed{MAY_YET_HAPPEN}"
                ))),
            }
        };
        // The catalog's refusals are worded for the routes of tables.
        outcome.await.map_err(|error| match error.code {
            Code::BadRequest => ApiError { code: Code::InvalidQuery, ..error },
            Code::NotFound => ApiError { code: Code::Conflict, ..error },
            _ => error,
        })
    }

    async fn prepare(&self, caller: &Caller) -> Result<Prepared, ApiError> {
        let Change { action, name, .. } = self.change;
        match action {
            Action::Insert => drop(caller.rows(name, Right::Write)?),
            Action::Replace { .. } | Action::Delete | Action::Refresh => drop(caller.rows(name, Right::Admin)?),
            _ => caller.require_admin()?,
        }
        let table = || &**caller.catalog.table(name).expect("its kind has been checked");
        match (action, caller.catalog.relation(name)) {
            (&Action::CreateView { may_replace }, _) => {
                Ok(RelationOp::CreateView { view: self.view(caller.catalog.format).await?, may_replace }.into())
            }
            (
                Action::CreateTable { if_absent: true } | Action::CreateMaterializedView { if_absent: true, .. },
                Some(_),
            ) => Ok(nothing_done(format!("{name} exists"))),
            (Action::CreateMaterializedView { options, .. }, _) => self.create_materialized_view(caller, options).await,
            (Action::CreateTable { .. }, _) => self.create_table(caller).await,
            (Action::Drop { if_exists: true, .. } | Action::Rename { if_exists: true, .. }, None) => {
                Ok(nothing_done(format!("there is no {name}")))
            }
            (_, None) => Err(invalid(format!("there is no table or view {name}; SHOW TABLES lists them"))),
            (_, Some(relation))
                if let Some(wanted) = action.kind()
                    && let found = Kind::of(&relation, &caller.catalog)
                    && found != wanted =>
            {
                let advice = match action {
                    Action::Insert | Action::Replace { .. } | Action::Delete if found == Kind::MaterializedView => {
                        "; change the tables that it reads"
                    }
                    _ => "",
                };
                Err(invalid(format!("{name} is a {found}, not a {wanted}{advice}")))
            }
            (Action::Insert, _) => self.insert(caller, table()).await,
            (Action::Replace { overwritten }, _) => self.replace(caller, table(), overwritten.as_deref()).await,
            (Action::Delete, _) => self.delete(caller, table()).await,
            (Action::Refresh, _) => self.refresh(caller, table()).await,
            (&Action::Drop { cascades, .. }, Some(relation)) => Ok(RelationOp::Drop { relation, cascades }.into()),
            (Action::Rename { to, .. }, Some(relation)) => {
                // The catalog refuses a table that has taken an append, but learns of one only when it is saved. Under a hold, a
                // restore repeats a rename that came before the appends which the log has.
                if let Some(table) = caller.catalog.table(name)
                    && table.spec.source.kafka.is_none()
                    && table.tails.iter().any(|tail| !tail.is_unidentified())
                    && !(table.is_held() && (table.has_earlier_life || was_just_restored(self.service).await?))
                {
                    wait_until_saved(self.service, table, "such a table cannot be renamed").await?;
                }
                Ok(RelationOp::Rename { relation, to: to.clone() }.into())
            }
        }
    }

    /// The statement's query as a view.
    async fn view(&self, format: Format) -> Result<Arc<ViewSpec>, ApiError> {
        let Self { service, change: Change { name, columns: names, .. }, query, .. } = self;
        let sql = if names.is_empty() {
            query.text.to_owned()
        } else {
            let own = service
                .run(query, |snapshot| service.engine.describe(query.text, &[], query.dialect, snapshot))
                .await?
                .value;
            let columns = columns::of_result(&own.schema, names)?;
            let quoted: Vec<_> = columns.iter().map(|it| quoted(&it.name)).collect();
            format!("SELECT * FROM (\n{}\n) AS renamed ({})", query.text, quoted.join(", "))
        };
        let description =
            service.run(query, |snapshot| service.engine.describe(&sql, &[], query.dialect, snapshot)).await?.value;
        if !description.parameters.is_empty() {
            return Err(invalid("a view cannot have parameters; write their values"));
        }
        let columns = columns::of_result(&description.schema, &[])?;
        Ok(Arc::new(ViewSpec {
            name: name.clone(),
            sql,
            columns,
            reads: description.reads,
            known_columns: Default::default(),
            dialect: match query.dialect.is_postgres {
                _ if format < Format::V0_5 => ViewDialect::Of0_4,
                true => ViewDialect::Postgres,
                false => ViewDialect::Baton,
            },
        }))
    }

    async fn commit(&self, caller: &Caller, op: Option<Op>, changed: Changed) -> Result<Changed, ApiError> {
        let Change { action, name, .. } = self.change;
        let (what, receipt) = (format!("{} {name}", action.tag()), (self.receipt)(&changed));
        let Some(op) = op else {
            // A late copy of the request could find something to do, so its key is recorded, with an op that has no effect.
            if receipt.is_some() {
                let nothing = Op::Query(self.query.options.id, QueryOp::Forget);
                self.service.commit(caller, Target::Cluster, &format!("no effect of {what}"), nothing, receipt).await?;
            }
            return Ok(changed);
        };
        let target = match (action, &op) {
            (Action::Insert | Action::Replace { .. }, Op::Table(table, _)) => Target::Filled(*table),
            (Action::CreateTable { .. } | Action::CreateView { .. } | Action::CreateMaterializedView { .. }, _) => {
                Target::Cluster
            }
            _ => Target::Named(name),
        };
        let probed = if let Op::Table(table, TableOp::Delete { .. }) = op { Some(table) } else { None };
        let version = self.service.commit(caller, target, &what, op, receipt).await?;
        probed.into_iter().for_each(|table| self.service.finish_probe_in_background(table, version));
        Ok(Changed { version: Some(version), ..changed })
    }
}

fn nothing_done(why: String) -> Prepared {
    let note = Some(format!("{why}, so nothing was done"));
    Prepared { op: None, changed: Changed { note, has_no_effect: true, ..Changed::default() }, load: None }
}

fn invalid(why: impl ToString) -> ApiError {
    Code::InvalidQuery.because(why)
}

//! Runs the SQL that changes tables and views, for every protocol. docs/reference/statements.md is its reference.
//!
//! Each statement takes effect in one commit, which is the last thing that it does. So no error follows a change, other
//! than [`Code::OutcomeUnknown`].

mod columns;
mod syntax;
mod write;

pub use syntax::{Action, Change, is_change};

use crate::{ApiError, Caller, Code, Query, Service};
use baton_broker::Stale;
use baton_catalog::{Op, Receipt, Relation, RelationOp, Right};
use baton_sql::Parameter;
use baton_types::{Version, ViewSpec};
use std::sync::Arc;
use syntax::Kind;

/// What a statement has done.
#[derive(Default)]
pub struct Changed {
    /// How many rows it has added.
    pub rows: u64,
    /// Its commit, unless `IF EXISTS` or `IF NOT EXISTS` left nothing to do.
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
}

impl Statement<'_> {
    /// `caller` must have been authenticated after the statement arrived. Dropping the future before the commit cancels it.
    pub async fn run(&self, caller: &Caller) -> Result<Changed, ApiError> {
        let Change { action, name, .. } = self.change;
        match action {
            Action::Insert => drop(caller.rows(name, Right::Write)?),
            _ => caller.require_admin()?,
        }
        let outcome = match (action, caller.catalog.relation(name)) {
            (&Action::CreateView { may_replace }, _) => self.create_view(caller, may_replace).await,
            (Action::CreateTable { if_absent: true }, Some(_)) => Ok(nothing_done(format!("{name} exists"))),
            (Action::CreateTable { .. }, _) => self.create_table(caller).await,
            (Action::Drop { if_exists: true, .. } | Action::Rename { if_exists: true, .. }, None) => {
                Ok(nothing_done(format!("there is no {name}")))
            }
            (_, None) => Err(invalid(format!("there is no table or view {name}; SHOW TABLES lists them"))),
            (Action::Insert | Action::Drop { kind: Kind::Table, .. }, Some(Relation::View(_))) => {
                Err(invalid(format!("{name} is a view, not a table")))
            }
            (
                Action::Drop { kind: Kind::View, .. } | Action::Rename { kind: Kind::View, .. },
                Some(Relation::Table(_)),
            ) => Err(invalid(format!("{name} is a table, not a view"))),
            (Action::Insert, Some(Relation::Table(id))) => self.insert(caller, &caller.catalog.tables[&id]).await,
            (&Action::Drop { cascades, .. }, Some(relation)) => {
                self.define(caller, RelationOp::Drop { relation, cascades }).await
            }
            (Action::Rename { to, .. }, Some(relation)) => {
                self.define(caller, RelationOp::Rename { relation, to: to.clone() }).await
            }
        };
        // The catalog's refusals are worded for the routes of tables.
        outcome.map_err(|error| match error.code {
            Code::BadRequest => ApiError { code: Code::InvalidQuery, ..error },
            Code::NotFound => ApiError { code: Code::Conflict, ..error },
            _ => error,
        })
    }

    async fn create_view(&self, caller: &Caller, may_replace: bool) -> Result<Changed, ApiError> {
        let Self { service, change: Change { name, columns: names, .. }, query, .. } = self;
        let quoted: Vec<_> = names.iter().map(|name| format!("\"{}\"", name.replace('"', "\"\""))).collect();
        let sql = match &quoted[..] {
            [] => query.text.to_owned(),
            quoted => {
                // An error names its place in the user's own text.
                service.run(query, |snapshot| service.engine.describe(query.text, &[], snapshot)).await?;
                format!("SELECT * FROM (\n{}\n) AS renamed ({})", query.text, quoted.join(", "))
            }
        };
        let description = service.run(query, |snapshot| service.engine.describe(&sql, &[], snapshot)).await?.value;
        if !description.parameters.is_empty() {
            return Err(invalid("a view cannot have parameters; write their values"));
        }
        let columns = columns::of_result(&description.schema, &[])?;
        let view = Arc::new(ViewSpec { name: name.clone(), sql, columns, reads: description.reads });
        self.define(caller, RelationOp::CreateView { view, may_replace }).await
    }

    async fn define(&self, caller: &Caller, op: RelationOp) -> Result<Changed, ApiError> {
        self.commit(caller, Op::Relation(op), Changed::default()).await
    }

    /// Commits the op that makes the change, if the caller still has the rights that the statement began with.
    async fn commit(&self, caller: &Caller, op: Op, changed: Changed) -> Result<Changed, ApiError> {
        if self.service.identify(self.query.by).await?.rights_tag() != caller.rights_tag() {
            return Err(Code::Forbidden.because("your rights have changed since the statement began"));
        }
        let version = self.service.broker.propose_with(op, (self.receipt)(&changed)).await?;
        let (Change { action, name, .. }, subject) = (self.change, self.query.by.subject().map(tracing::field::debug));
        tracing::info!(user = caller.name.as_deref(), subject, %version, "{} {name}", action.tag());
        Ok(Changed { version: Some(version), ..changed })
    }
}

fn nothing_done(why: String) -> Changed {
    Changed { note: Some(format!("{why}, so nothing was done")), ..Changed::default() }
}

fn invalid(why: impl ToString) -> ApiError {
    Code::InvalidQuery.because(why)
}

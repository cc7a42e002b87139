//! The one way in which a client's change enters the catalog.
//!
//! Clients and their rights go by names, and ops by ids. So a change is judged again just before its commit, and the commit is
//! refused unless the name and the user are still as they were then.

use crate::{ApiError, Caller, Code, Service};
use baton_catalog::{Op, Premises, Receipt, Right};
use baton_types::{Env, SystemEnv, TableId, Version};
use baton_wire::CallError;

/// What a change is made to.
#[derive(Clone, Copy)]
pub enum Target<'a> {
    /// No table or view that exists.
    Cluster,
    /// What this name stood for when the request was let in. It must still do so.
    Named(&'a str),
    /// A table that gets a query's rows, under whichever name it has by then.
    Filled(TableId),
}

impl Service {
    /// Commits `op` if `by` may still make the change, and logs `what` it was.
    pub(crate) async fn commit(
        &self,
        by: &Caller,
        target: Target<'_>,
        what: &str,
        op: Op,
        receipt: Option<Receipt>,
    ) -> Result<Version, ApiError> {
        let mut premises = self.allow(by, target).await?;
        loop {
            let proposal =
                self.broker.propose_if(SystemEnv.random(), op.clone(), receipt.clone(), Some(premises.clone()));
            let outcome = proposal.await;
            if let Err(CallError::Refused(_)) = outcome {
                // Not every change of a user takes a right away.
                let present = self.allow(by, target).await?;
                if present != premises {
                    premises = present;
                    continue;
                }
            }
            let (version, subject) = (outcome?, by.credential.subject().map(tracing::field::debug));
            tracing::info!(user = by.name.as_deref(), subject, %version, "{what}");
            // A long query changes nothing that a recovery must keep, and an export must work without deep storage.
            if !matches!(op, Op::Query(..)) {
                self.broker.require_unfenced().await?;
            }
            return Ok(version);
        }
    }

    /// Fails unless the request that let `earlier` in would still be allowed, and mean the same. Returns what that rests on.
    pub(crate) async fn allow(&self, earlier: &Caller, target: Target<'_>) -> Result<Premises, ApiError> {
        let now = self.identify(&earlier.credential).await?;
        let name = match target {
            Target::Cluster => None,
            Target::Named(name) if now.catalog.relation_tag(name) == earlier.catalog.relation_tag(name) => Some(name),
            Target::Named(name) => {
                return Err(Code::NotFound.because(format!("{name} has been dropped, replaced or renamed meanwhile")));
            }
            Target::Filled(id) => {
                let table = now.catalog.tables.get(&id);
                let name = &table.ok_or_else(|| Code::NotFound.because("the table has been dropped"))?.spec.name;
                // The rows were read with the earlier rights.
                if now.rights_tag() != earlier.rights_tag() || now.rows(name, Right::Write).is_err() {
                    return Err(Code::Forbidden.because("your rights have changed since the statement began"));
                }
                Some(name.as_str())
            }
        };
        now.require_rights_of(earlier, name)?;
        Ok(now.catalog.premises(name, now.name.as_deref()))
    }
}

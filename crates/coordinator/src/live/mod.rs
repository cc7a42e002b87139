//! Gives tables their live shards, tells the holders of each tick, and has them seal. See journal/ticks.md.

mod listing;
mod policy;
mod sealing;

pub use policy::LivePolicy;

use crate::term::Term;
use baton_catalog::{Catalog, Op, Role, Table, TableOp};
use baton_types::{Format, live::ShardingId};
use baton_wire::Slicing;
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

pub(crate) use listing::keep_listing;
pub(crate) use sealing::keep_sealing;

/// How often the shards are reviewed. Until a lost holder is replaced, its partner answers.
const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// The most changes in one commit, which keeps the commit small.
const CHANGES_AT_ONCE: usize = 1_024;

/// Keeps each table's live shards as the policy wants them. `policy` decides; this only listens and commits.
pub(crate) async fn keep_sharding(term: Arc<Term>) {
    loop {
        let catalog = term.catalog();
        if catalog.format >= Format::V0_5 {
            let (servers, new_id) = (term.members(Role::Server), || ShardingId(term.env.random()));
            let file_rows = term.config.policy.fitted_to(&servers).file.rows;
            let changes = policy::changes(&term.config.live, &catalog, &servers, (term.env.now(), file_rows), new_id);
            let op = |(table, change)| Op::Table(table, TableOp::Live(change));
            let ops: Vec<_> = changes.into_iter().take(CHANGES_AT_ONCE).map(op).collect();
            if !ops.is_empty() {
                _ = term.committer.commit(ops).await;
            }
        }
        sleep(REVIEW_EVERY).await;
    }
}

/// What the table's ingesters are told of its live shards.
pub(crate) fn slicing(catalog: &Catalog, table: &Table) -> Option<Arc<Slicing>> {
    let live = table.live()?;
    let address = |holder: &baton_catalog::LiveHolder| Some(catalog.nodes.get(&holder.node)?.address.clone());
    let addresses = |holders: &Vec<_>| holders.iter().filter_map(address).collect();
    let digest =
        (!live.digest.holders.is_empty()).then(|| (table.digest_filter().into(), addresses(&live.digest.holders)));
    Some(
        Slicing { sharding: live.sharding.clone(), holders: live.holders.iter().map(addresses).collect(), digest }
            .into(),
    )
}

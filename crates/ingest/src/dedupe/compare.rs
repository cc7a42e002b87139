//! Compares a checkpoint's ids with those of the table's other partitions, during a [`baton_catalog::Rerouting`].
//!
//! A leader first *claims* the ids, and then asks all other leaders whether they have stored or claimed any. So of two
//! partitions that read the same id, at least one hears of the other, and the later waits until the earlier has saved it.
//! Claims are only in memory. So each answer names its partition's token, and the checkpoint commits only if none has changed.

use super::{claims::Claim, gate::StoredElsewhere};
use crate::partition::PartitionState;
use baton_catalog::Comparison;
use baton_types::TableId;
use baton_wire::{CallError, CompareIds, ComparedIds, Ingestion, Leader, ListLeaders, Transport, TransportExt};
use futures::future::try_join_all;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// The timeout of a first question. It doubles with each that fails, since a leader with spilled ids may need long.
const FIRST_TIMEOUT: Duration = Duration::from_secs(2);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(120);
/// The pause before asking again doubles from the first to the second.
const SHORTEST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(80);
/// A partition that has waited this long says so.
const SLOW_AFTER: Duration = Duration::from_secs(3);
/// While a question is open, the coordinator is asked this often whether it has gone to the right ingesters.
const LEADERS_CHECKED_EVERY: Duration = Duration::from_secs(1);

/// How many partitions a table has, and the addresses of their leaders.
type TableLeaders = (u32, Vec<String>);

/// Asks other leaders for all the partitions that this node leads.
pub struct IdComparer {
    coordinator: Arc<Leader>,
    transport: Arc<dyn Transport>,
    /// They are asked for again whenever they do not answer for all partitions.
    leaders: Mutex<BTreeMap<TableId, TableLeaders>>,
}

impl IdComparer {
    pub fn new(coordinator: Arc<Leader>, transport: Arc<dyn Transport>) -> Self {
        Self { coordinator, transport, leaders: Mutex::default() }
    }

    /// Waits until the claim stands, and returns those of its ids that other partitions have stored.
    pub async fn compare(&self, state: &PartitionState, claim: Claim) -> StoredElsewhere {
        let ids = claim.ids.iter().flat_map(|id| id.to_bytes()).collect();
        let mut question = CompareIds { table: state.table, rank: claim.rank, from: 0, ids };
        let (began, mut pause, mut timeout) = (Instant::now(), SHORTEST_PAUSE, FIRST_TIMEOUT);
        loop {
            if let Some(own) = make_claim(state, &claim) {
                question.from = own.from;
                match self.ask_all(&question, timeout).await {
                    Ok(Some(ComparedIds::Stored { tokens, mut ids })) if state.claims.lock().confirm(&claim) => {
                        let tokens = tokens.iter().fold(own.tokens, |all, (_, token)| all ^ token);
                        ids.sort_unstable();
                        return StoredElsewhere { comparison: Comparison { tokens, ..own }, ids };
                    }
                    // The claim stays, and so keeps its place before later ones.
                    Ok(Some(_)) => {}
                    Ok(None) => state.claims.lock().withdraw(&claim),
                    Err(_) => {
                        state.claims.lock().withdraw(&claim);
                        timeout = LONGEST_TIMEOUT.min(2 * timeout);
                    }
                }
            }
            if began.elapsed() > SLOW_AFTER {
                let why =
                    "the table has gained partitions, so it waits to compare its ids with those of all the others";
                state.status.lock().reading = Some(Ingestion::Full(why.into()));
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    /// All leaders' answers as one, unless some partition has given none.
    async fn ask_all(&self, question: &CompareIds, timeout: Duration) -> Result<Option<ComparedIds>, CallError> {
        let known = self.leaders.lock().get(&question.table).cloned();
        let leaders = match known {
            Some(leaders) => leaders,
            None => self.find_leaders(question.table).await?,
        };
        let have_changed = async {
            sleep(LEADERS_CHECKED_EVERY).await;
            while self.find_leaders(question.table).await.ok().is_none_or(|now| now == leaders) {
                sleep(LEADERS_CHECKED_EVERY).await;
            }
        };
        let (partitions, addresses) = &leaders;
        let asking = try_join_all(addresses.iter().map(|it| self.transport.call(it, question.clone(), timeout)));
        let answer = tokio::select! {
            biased;
            answers = asking => answers.map(|answers| joined(answers, *partitions)),
            () = have_changed => return Ok(None),
        };
        if !matches!(answer, Ok(Some(_))) {
            self.forget_leaders(question.table);
        }
        answer
    }

    async fn find_leaders(&self, table: TableId) -> Result<TableLeaders, CallError> {
        let leaders = self.coordinator.call(ListLeaders(table), FIRST_TIMEOUT).await?;
        self.leaders.lock().insert(table, leaders.clone());
        Ok(leaders)
    }

    pub fn forget_leaders(&self, table: TableId) {
        self.leaders.lock().remove(&table);
    }
}

/// Claims the ids, and returns the partition's own part of the comparison. `None` while its token is not committed.
fn make_claim(state: &PartitionState, claim: &Claim) -> Option<Comparison> {
    let tail = state.held.borrow().tail.clone();
    let (shared, mut claims) = (tail.ids.as_ref()?.shared?, state.claims.lock());
    let token = shared.token.filter(|_| claims.token == shared.token)?;
    claims.settle(tail.saved);
    claims.withdraw(claim);
    claims.list.push(claim.clone());
    Some(Comparison { from: shared.from, tokens: token })
}

fn joined(answers: Vec<ComparedIds>, partitions: u32) -> Option<ComparedIds> {
    let (mut all_tokens, mut all_ids) = (Vec::new(), Vec::new());
    for answer in answers {
        match answer {
            ComparedIds::Claimed => return Some(answer),
            ComparedIds::Stored { tokens, ids } => {
                all_tokens.extend(tokens);
                all_ids.extend(ids);
            }
        }
    }
    all_tokens.sort_unstable();
    let has_each_once =
        all_tokens.is_sorted_by(|one, next| one.0 < next.0) && all_tokens.len() + 1 == partitions as usize;
    has_each_once.then_some(ComparedIds::Stored { tokens: all_tokens, ids: all_ids })
}

//! Tells other partitions' leaders which of their ids this node's partitions have stored or claimed. See `compare.rs`.

use super::{claims::Claim, list::IdList, reader::IdReader};
use crate::partition::PartitionState;
use baton_catalog::IdWindow;
use baton_types::{EnvExt, Millis, dedupe::EventId};
use baton_wire::{ClaimRank, CompareIds, ComparedIds};
use std::sync::Arc;

impl IdReader {
    /// Answers for those of the table's partitions that this node leads and has the ids of.
    pub async fn answer(&self, question: CompareIds) -> ComparedIds {
        let CompareIds { table, partition, from, ids } = question;
        let sought: Arc<[_]> = ids.as_chunks().0.iter().map(|id| EventId::from_bytes(*id)).collect();
        let is_asked = |it: &&Arc<PartitionState>| it.table == table && it.partition != partition;
        let asked: Vec<_> = self.context.partitions.read().values().filter(is_asked).cloned().collect();
        // Claims are looked at before windows, so an id that goes from the one to the other meanwhile is not missed.
        let (mut led, mut claimed) = (Vec::new(), Vec::new());
        for state in asked.iter().filter(|it| it.held.borrow().epoch_led().is_some()) {
            let saved = state.held.borrow().tail.saved;
            let mut claims = state.claims.lock();
            claims.settle(saved);
            claimed.extend(claims.list.iter().map(|claim| (state.clone(), claim.clone())));
            led.extend(claims.token.map(|token| (state, token)));
        }
        let ids = sought.clone();
        let rank_of_rival = move || {
            let rank = |(state, claim): &(Arc<PartitionState>, Claim)| {
                state.claims.lock().is_in_the_way |= claim.abandoned_at.is_some();
                // Its partition must be let through to save those ids anew.
                if claim.abandoned_at.is_some() { ClaimRank::default() } else { claim.rank }
            };
            claimed.iter().filter(|(_, claim)| claim.has_any(&ids)).map(rank).min()
        };
        if let Some(rank) = self.context.env.compute(rank_of_rival).await {
            return ComparedIds::Claimed(rank);
        }
        let (mut tokens, mut ids) = (Vec::new(), Vec::new());
        for (state, token) in led {
            let may_answer =
                |window: &IdWindow| window.shared.is_some_and(|it| it.token == Some(token) && it.from <= from);
            let Some(found) = self.find_saved(state, &sought, may_answer).await else { break };
            tokens.push((state.partition, token));
            ids.extend(found.into_iter().filter(|(_, time)| *time >= from));
        }
        ComparedIds::Stored { tokens, ids }
    }

    /// Each time at which the partition's window has one of the `sought` ids.
    async fn find_saved(
        &self,
        state: &PartitionState,
        sought: &Arc<[EventId]>,
        may_answer: impl Fn(&IdWindow) -> bool,
    ) -> Option<Vec<(EventId, Millis)>> {
        let (held, window) = self.lock(state).await.filter(|(_, window)| may_answer(window))?;
        let (spilled, end, sought) = (held.spilled_files(&window), window.end.ids, sought.clone());
        let in_memory = self.context.env.compute(move || (held.queue.find_all(&sought, end), sought)).await;
        let search = |(found, sought): &mut (Vec<_>, Arc<[EventId]>), list: &IdList| {
            found.extend(list.iter().filter(|(id, _)| sought.binary_search(id).is_ok()));
        };
        let (mut found, _) = self.fold(state, window.key, spilled, in_memory, search).await.ok()?;
        found.retain(|(_, time)| *time >= window.kept_from);
        Some(found)
    }
}

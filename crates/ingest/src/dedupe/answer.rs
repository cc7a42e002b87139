//! Tells other partitions' leaders which of their ids this node's partitions have stored or claimed. See `compare.rs`.

use super::{list::IdList, reader::IdReader};
use crate::partition::PartitionState;
use baton_catalog::IdWindow;
use baton_types::{EnvExt, Millis, dedupe::EventId};
use baton_wire::{ClaimRank, CompareIds, ComparedIds};
use futures::{StreamExt, stream};
use std::sync::Arc;

/// How many partitions are searched at a time, since each may be busy with a checkpoint or have spilled ids.
const SEARCHES_AT_ONCE: usize = 8;

impl IdReader {
    /// Answers for those of the table's partitions that this node leads and has the ids of.
    pub async fn answer(&self, question: CompareIds) -> ComparedIds {
        let CompareIds { table, rank: rank @ ClaimRank(_, partition), from, ids } = question;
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
        let shared = self
            .context
            .env
            .compute(move || Vec::from_iter(claimed.into_iter().filter(|(_, claim)| claim.has_any(&ids))));
        if shared.await.iter().any(|(state, claim)| state.claims.lock().holds_up(claim, rank)) {
            return ComparedIds::Claimed;
        }
        let search = |&(state, token)| {
            let may_answer =
                move |window: &IdWindow| window.shared.is_some_and(|it| it.token == Some(token) && it.from <= from);
            self.find_saved(Arc::as_ref(state), &sought, from, may_answer)
        };
        let searches: Vec<_> = led.iter().map(search).collect();
        let found: Vec<_> = stream::iter(searches).buffered(SEARCHES_AT_ONCE).collect().await;
        let tokens = led.iter().zip(&found).filter(|(_, found)| found.is_some());
        let tokens = tokens.map(|((state, token), _)| (state.partition, *token)).collect();
        ComparedIds::Stored { tokens, ids: found.into_iter().flatten().flatten().collect() }
    }

    /// Each time at which the partition's window has one of the `sought` ids, but for those that the asker takes to have
    /// expired before `from`.
    async fn find_saved(
        &self,
        state: &PartitionState,
        sought: &Arc<[EventId]>,
        from: Millis,
        may_answer: impl Fn(&IdWindow) -> bool,
    ) -> Option<Vec<(EventId, Millis)>> {
        let (held, window) = self.lock(state).await.filter(|(_, window)| may_answer(window))?;
        let (spilled, end, sought) = (held.spilled_files(&window), window.end.ids, sought.clone());
        let in_memory = self.context.env.compute(move || (held.queue.find_all(&sought, end), sought)).await;
        let search = |(found, sought): &mut (Vec<_>, Arc<[EventId]>), list: &IdList| {
            found.extend(list.iter().filter(|(id, _)| sought.binary_search(id).is_ok()));
        };
        let (mut found, _) = self.fold(state, window.key, spilled, in_memory, search).await.ok()?;
        found.retain(|(_, time)| window.expiry.is_some() || *time >= window.kept_from.max(from));
        Some(found)
    }
}

//! Keeps the batches of the tails in bundles, which [`baton_holder::tail`] explains.

use crate::{Ingester, held::Held, slot::Slot};
use baton_holder::tail::{self, Batch, Bundle, BundlePolicy, Bundling, Member, Place};
use baton_segment::Error;
use baton_types::{EnvExt, Millis};
use futures::{StreamExt, stream};
use std::{collections::BTreeMap, sync::Arc};
use tokio::time::sleep;

const LOOKS_A_CHECKPOINT: u32 = 10;
const BUNDLED_AT_ONCE: usize = 2;
/// So that writing a bundle takes about half of the memory that it shares with checkpoints, at most.
const BUDGET_PER_BUNDLE_BYTE: u64 = 16;

impl Ingester {
    /// Partitions are bundled with those that have the same leader, since queries ask for those together.
    pub(crate) async fn bundle(self: Arc<Self>) {
        loop {
            sleep(self.config.checkpoint_interval / LOOKS_A_CHECKPOINT).await;
            let mut groups = BTreeMap::<_, Vec<Arc<Slot>>>::new();
            for slot in self.slots.read().values() {
                let held = slot.held.borrow();
                let group = (held.epoch_led().is_none(), slot.table, held.tail.leader);
                groups.entry(group).or_default().push(slot.clone());
            }
            stream::iter(groups.into_values()).for_each_concurrent(BUNDLED_AT_ONCE, |it| self.tidy(it)).await;
        }
    }

    async fn tidy(&self, slots: Vec<Arc<Slot>>) {
        let mut members = Vec::new();
        for slot in &slots {
            let held = slot.held.borrow();
            let member = |batch: &Arc<Batch>| Member {
                batch: batch.clone(),
                sealed: batch.offsets.start < held.tail.sealed,
                owner: slot.clone(),
            };
            members.extend(held.batches().iter().map(member));
        }
        let now: Millis = self.clock().steady;
        let budget = &self.budgets.checkpoints;
        let most_bytes = budget.total() / BUDGET_PER_BUNDLE_BYTE;
        let (checkpoint_interval, merge_after) = (self.config.checkpoint_interval, self.config.merge_after);
        let policy = BundlePolicy { checkpoint_interval, merge_after, most_bytes };
        let Bundling { dissolve, mut gather } = policy.next_step(slots.len(), members, now);
        // Nobody waits for a change of place, so none is announced.
        let settle = |slot: &Slot, batch: &Batch, place| {
            slot.held.send_if_modified(|held: &mut Held| {
                held.place(&batch.offsets, place);
                false
            });
        };
        dissolve.iter().for_each(|member| settle(&member.owner, &member.batch, None));
        if gather.is_empty() || !self.usage().has_room_for_copies() {
            return;
        }
        let bundle = loop {
            let spec = slots[0].held.borrow().spec.clone();
            let batches: Vec<_> = gather.iter().map(|it| it.batch.clone()).collect();
            let limit = tail::output_limit(&batches);
            let memory = budget.reserve(limit.writing_memory()).await;
            // Not in the background: if queries could starve it, each of them would cost more, and starve it further.
            match self.env.compute(move || (Bundle::write(&spec, &batches), memory).0).await {
                Ok(bundle) => break Arc::new(bundle),
                Err(Error::TooLarge) => drop(gather.drain(..gather.len() / 2)),
                Err(_) => return,
            }
        };
        for (label, member) in gather.iter().enumerate() {
            settle(&member.owner, &member.batch, Some(Place { bundle: bundle.clone(), label }));
        }
        metrics::counter!("baton_ingest_bundles_total").increment(1);
    }
}

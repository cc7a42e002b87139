//! Keeps the batches of the tails in bundles, which [`baton_holder::tail`] explains.

use crate::{Ingester, held::Held, slot::Slot};
use baton_holder::tail::{BundleMember, BundlePolicy, TailBatch};
use baton_types::Millis;
use futures::{StreamExt, stream};
use std::{collections::BTreeMap, sync::Arc};
use tokio::time::sleep;

const LOOKS_A_CHECKPOINT: u32 = 10;
const BUNDLED_AT_ONCE: usize = 2;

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
            let member = |batch: &Arc<TailBatch>| BundleMember {
                batch: batch.clone(),
                sealed: batch.offsets.start < held.tail.sealed,
                owner: slot.clone(),
            };
            members.extend(held.batches().iter().map(member));
        }
        let now: Millis = self.clock().steady;
        let budget = &self.budgets.checkpoints;
        let policy = BundlePolicy::new(self.config.checkpoint_interval, self.config.merge_after, budget);
        let mut bundling = policy.next_step(slots.len(), members, now);
        if !bundling.gather.is_empty() && !self.usage().has_room_for_copies() {
            bundling.gather.clear();
        }
        // Nobody waits for a change of place, so none is announced.
        let place = |member: &BundleMember<Arc<Slot>>, place| {
            member.owner.held.send_if_modified(|held: &mut Held| {
                held.place(&member.batch.offsets, place);
                false
            });
        };
        let spec = slots[0].held.borrow().spec.clone();
        bundling.carry_out(&*self.env, &spec, budget, place).await;
    }
}

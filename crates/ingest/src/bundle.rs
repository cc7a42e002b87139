//! Keeps the batches of the tails in bundles, which [`baton_holder::tail`] explains.

use crate::{context::Context, held::HeldTail, partition::PartitionState};
use baton_holder::tail::{BundleMember, BundlePolicy, TailBatch};
use baton_types::Millis;
use futures::{StreamExt, stream};
use std::{collections::BTreeMap, sync::Arc};
use tokio::time::sleep;

/// How many times in each checkpoint interval the policy is asked, so that new batches are bundled soon after they come.
const POLLS_PER_CHECKPOINT: u32 = 10;
/// How many groups of partitions are bundled at once. Each takes a thread from queries.
const BUNDLED_AT_ONCE: usize = 2;

/// Bundles batches for as long as the node runs. A partition is grouped with those of its table that have the same
/// leader, since queries ask for those together.
pub async fn run(context: Arc<Context>) {
    loop {
        sleep(context.config.checkpoint_interval / POLLS_PER_CHECKPOINT).await;
        let mut groups = BTreeMap::<_, Vec<Arc<PartitionState>>>::new();
        for state in context.partitions.read().values() {
            let held = state.held.borrow();
            let group = (held.epoch_led().is_none(), state.table, held.tail.leader);
            groups.entry(group).or_default().push(state.clone());
        }
        stream::iter(groups.into_values()).for_each_concurrent(BUNDLED_AT_ONCE, |it| bundle_group(&context, it)).await;
    }
}

/// Takes the policy's next step for one group of partitions.
async fn bundle_group(context: &Context, partitions: Vec<Arc<PartitionState>>) {
    let mut members = Vec::new();
    for state in &partitions {
        let held = state.held.borrow();
        let member = |batch: &Arc<TailBatch>| BundleMember {
            batch: batch.clone(),
            sealed: batch.offsets.start < held.tail.sealed,
            owner: state.clone(),
        };
        members.extend(held.batches().iter().map(member));
    }
    let now: Millis = context.clock().steady;
    let budget = &context.memory.budgets.checkpoints;
    let policy = BundlePolicy::new(context.config.checkpoint_interval, context.config.merge_after, budget);
    let mut bundling = policy.next_step(partitions.len(), members, now);
    if !bundling.gather.is_empty() && !context.memory.usage().has_room_for_copies() {
        bundling.gather.clear();
    }
    // No task waits for a batch to change its bundle, so none is woken.
    let place = |member: &BundleMember<Arc<PartitionState>>, place| {
        member.owner.held.send_if_modified(|held: &mut HeldTail| {
            held.place(&member.batch.offsets, place);
            false
        });
    };
    let spec = partitions[0].held.borrow().spec.clone();
    bundling.carry_out(&*context.env, &spec, budget, place).await;
}

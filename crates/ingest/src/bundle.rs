//! Keeps the batches of the tails in bundles, which [`baton_holder::tail`] explains.
//!
//! A bundle encodes its rows once more, so it is made only while scans pay for that, and never of a tail that is left to live
//! shards. See journal/ingestion-costs.md.

use crate::{context::Context, held::HeldTail, partition::PartitionState};
use baton_catalog::TailPiece;
use baton_holder::tail::{BundleMember, BundlePolicy};
use futures::{StreamExt, stream};
use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};
use tokio::time::sleep;

/// How many times in each checkpoint interval new batches are looked for, so that they are bundled soon after they come.
const POLLS_PER_CHECKPOINT: u32 = 10;
/// At every so many polls, bundles are also merged and given up. That takes a look at every batch.
const POLLS_PER_REVIEW: u32 = 5;
/// How many groups of partitions are bundled at once. Each takes a thread from queries.
const BUNDLED_AT_ONCE: usize = 2;
/// Opening a batch that is in no bundle costs a scan about as much as bundling so many rows.
const ROWS_PER_OPENING: usize = 40;
/// A group may bundle so many rows more than its scans have paid for, and they pay for at most so many in advance.
const MOST_CREDIT_ROWS: i64 = 1_000_000;

/// Partitions whose batches may share a bundle: those of a table that have the same leader, since queries ask for those together.
type Group = Vec<Arc<PartitionState>>;
type Member = BundleMember<Arc<PartitionState>>;

/// Bundles batches for as long as the node runs.
pub async fn run(context: Arc<Context>) {
    for poll in (0..POLLS_PER_REVIEW).cycle() {
        sleep(context.config.checkpoint_interval / POLLS_PER_CHECKPOINT).await;
        let (is_review, mut groups) = (poll == 0, groups(&context));
        let has_work = |group: &Group| group.iter().any(|state| state.held.borrow().has_unbundled_checkpoint());
        groups.retain(|group| is_review || has_work(group) && has_credit(group));
        stream::iter(groups).for_each_concurrent(BUNDLED_AT_ONCE, |it| take_step(&context, it)).await;
    }
}

/// Credits what bundles spare a scan of these `pieces` of one table, whether or not they are in any. The first stands for all.
pub fn note_scan(context: &Context, first: &TailPiece, pieces: usize) {
    if let Some(state) = context.partitions.read().get(&(first.table, first.partition)) {
        let batches = state.held.borrow().select(&first.offsets).map_or(0, <[_]>::len);
        state.bundling_credit.fetch_add((pieces * batches * ROWS_PER_OPENING) as i64, Relaxed);
    }
}

/// Whether the group may make another bundle. This gathers its credit in its first partition.
fn has_credit(group: &Group) -> bool {
    let credit: i64 = group.iter().map(|state| state.bundling_credit.swap(0, Relaxed)).sum();
    group[0].bundling_credit.fetch_add(credit.min(MOST_CREDIT_ROWS), Relaxed);
    credit > -MOST_CREDIT_ROWS
}

fn groups(context: &Context) -> Vec<Group> {
    let mut groups = BTreeMap::<_, Group>::new();
    for state in context.partitions.read().values() {
        let held = state.held.borrow();
        // No query reads the tail of a table with a key from an ingester.
        if held.spec.has_key() || held.tail.is_left_to_shards() {
            continue;
        }
        groups.entry((held.epoch_led().is_none(), state.table, held.tail.leader)).or_default().push(state.clone());
    }
    groups.into_values().collect()
}

/// Takes the policy's next step for the batches of a group.
async fn take_step(context: &Context, group: Group) {
    let mut members = Vec::new();
    for state in &group {
        let held = state.held.borrow();
        members.extend(held.batches().iter().map(|batch| Member {
            batch: batch.clone(),
            sealed: batch.offsets.start < held.tail.sealed,
            owner: state.clone(),
        }));
    }
    let budget = &context.memory.budgets.checkpoints;
    let policy = BundlePolicy::new(context.config.checkpoint_interval, context.config.merge_after, budget);
    let mut bundling = policy.next_step(group.len(), members, context.clock().steady);
    if !has_credit(&group) || !bundling.gather.is_empty() && !context.memory.usage().has_room_for_copies() {
        bundling.gather.clear();
    }
    group[0].bundling_credit.fetch_sub(bundling.gather.iter().map(|it| it.batch.rows as i64).sum(), Relaxed);
    // No task waits for a batch to change its bundle, so none is woken.
    let place = |member: &Member, place| {
        member.owner.held.send_if_modified(|held: &mut HeldTail| {
            held.place(&member.batch, place);
            false
        });
    };
    let spec = group[0].held.borrow().spec.clone();
    bundling.carry_out(&*context.env, &spec, budget, place).await;
}

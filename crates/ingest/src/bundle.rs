//! Keeps the batches of the tails in bundles, which [`baton_holder::tail`] explains, and keeps an index of those.
//!
//! A bundle encodes its rows once more, so it is made only while scans pay for that. A follower is seldom asked, and nor is a
//! leader while live shards have the same rows. See journal/ingestion-costs.md.

use crate::{context::Context, held::HeldTail, pack::Packer, partition::PartitionState};
use baton_catalog::TailPiece;
use baton_holder::tail::{BundleIndex, BundleMember, BundlePolicy, TailBatch};
use baton_types::Millis;
use futures::{StreamExt, stream};
use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};
use tokio::{sync::Mutex, time::sleep};

/// How many times in each checkpoint interval new batches are looked for, so that they are bundled soon after they come.
const POLLS_PER_CHECKPOINT: u32 = 10;
/// At every so many polls, bundles are also merged, given up and indexed. That takes a look at every batch.
const POLLS_PER_REVIEW: u32 = 5;
/// A merged checkpoint is bundled anew once it is so many times `seal_lag` old. Until then cached results may want only
/// its last few seconds, and without its parts' bundles they would open a file of each partition for those.
const PARTS_KEPT_LAGS: u32 = 2;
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
///
/// A leader bundles each round of checkpoints while it is being saved. Otherwise the queries that come right after the
/// commit would each open a checkpoint of every partition.
pub async fn run(context: Arc<Context>, packer: Arc<Packer>) {
    let (context, bundling_unsaved) = (&*context, Mutex::new(()));
    let unsaved = async {
        loop {
            packer.round_encoded.notified().await;
            let _until_done = bundling_unsaved.lock().await;
            stream::iter(groups(context)).for_each_concurrent(BUNDLED_AT_ONCE, |it| bundle_unsaved(context, it)).await;
        }
    };
    let saved = async {
        for poll in (0..POLLS_PER_REVIEW).cycle() {
            sleep(context.config.checkpoint_interval / POLLS_PER_CHECKPOINT).await;
            // A round that is committed before its bundle is ready would otherwise be bundled twice.
            drop(bundling_unsaved.lock().await);
            let (is_review, mut groups) = (poll == 0, groups(context));
            let has_work = |group: &Group| group.iter().any(|state| state.held.borrow().has_unbundled_checkpoint());
            groups.retain(|group| is_review || has_work(group) && has_credit(group));
            stream::iter(groups).for_each_concurrent(BUNDLED_AT_ONCE, |it| bundle_saved(context, it)).await;
            if is_review {
                index_bundles(context);
            }
        }
    };
    tokio::join!(biased; unsaved, saved);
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
    // No query reads the tail of a table with a key from an ingester.
    for state in context.partitions.read().values().filter(|state| !state.held.borrow().spec.has_key()) {
        let held = state.held.borrow();
        groups.entry((held.epoch_led().is_none(), state.table, held.tail.leader)).or_default().push(state.clone());
    }
    groups.into_values().collect()
}

async fn bundle_unsaved(context: &Context, group: Group) {
    let member = |state: &Arc<PartitionState>| {
        Some(Member { batch: state.held.borrow().unsaved_batch()?.into(), sealed: false, owner: state.clone() })
    };
    let members: Vec<_> = group.iter().filter_map(member).collect();
    take_step(context, &group, members.len(), members).await;
}

async fn bundle_saved(context: &Context, group: Group) {
    let parts_kept_from = context.clock().steady - (context.config.seal_lag * PARTS_KEPT_LAGS).as_millis() as Millis;
    let mut members = Vec::new();
    for state in &group {
        let held = state.held.borrow();
        let member = |batch: &Arc<TailBatch>, sealed| Member { batch: batch.clone(), sealed, owner: state.clone() };
        for batch in held.batches() {
            members.extend(batch.parts.iter().map(|part| member(part, true)));
            if batch.parts.is_empty() || batch.saved_at <= parts_kept_from {
                members.push(member(batch, batch.offsets.start < held.tail.sealed));
            }
        }
    }
    take_step(context, &group, group.len(), members).await;
}

/// Takes the policy's next step for these batches of a group, in which a whole round has `round_size` checkpoints.
async fn take_step(context: &Context, group: &Group, round_size: usize, members: Vec<Member>) {
    let budget = &context.memory.budgets.checkpoints;
    let policy = BundlePolicy::new(context.config.checkpoint_interval, context.config.merge_after, budget);
    let mut bundling = policy.next_step(round_size, members, context.clock().steady);
    if !has_credit(group) || !bundling.gather.is_empty() && !context.memory.usage().has_room_for_copies() {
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

fn index_bundles(context: &Context) {
    let partitions: Vec<_> = context.partitions.read().values().cloned().collect();
    let index = |of_table: &[Arc<PartitionState>]| {
        let index =
            BundleIndex::new(|add| of_table.iter().for_each(|it| add(it.partition, it.held.borrow().batches())));
        (of_table[0].table, Arc::new(index))
    };
    let indexes = partitions.chunk_by(|one, other| one.table == other.table).map(index).collect();
    *context.bundles.write() = indexes;
}

//! Writes the checkpoints of one tick, of all the partitions that this node leads, to deep storage as one pack.
//!
//! A checkpoint is committed only after the whole pack has been written. Rejected events and ids are
//! kept longer than checkpoints, so each go into a pack of their own, where they keep no rows from being deleted.

use crate::{context::Context, policy::Packing};
use baton_holder::Pack;
use baton_storage::StoreError;
use baton_types::{EnvExt, FileId, FileRef};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::{Notify, oneshot, watch},
    time::{sleep, timeout},
};

/// A file larger than this is an object of its own, since its request costs little beside its bytes.
const MAX_PACKED_BYTES: usize = 1 << 20;
/// A pack takes no more files once it has this many bytes.
const FULL_PACK_BYTES: usize = 16 << 20;
/// The time for the partitions that one tick wakes to begin encoding, in percent of the checkpoint interval.
const SETTLING_PERCENT: u32 = 1;
/// The longest that a checkpoint waits for those that are still being encoded, in percent of the checkpoint interval.
const STRAGGLERS_PERCENT: u32 = 25;
/// The longest that a merge waits for a checkpoint to share a pack with, in percent of the checkpoint interval.
const MERGE_WAIT_PERCENT: u32 = 150;

/// A file that has not been written, and so has no id yet.
#[derive(Clone)]
pub struct UnwrittenFile {
    pub bytes: Bytes,
    pub checksum: u64,
}

impl UnwrittenFile {
    fn named(&self, id: FileId) -> FileRef {
        FileRef { id, bytes: self.bytes.len() as u64, checksum: self.checksum, packed: None }
    }
}

/// What the files of one pack hold.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Contents {
    Rows,
    Rejects,
    Ids,
}

/// A file that waits for its pack.
struct Queued {
    file: UnwrittenFile,
    contents: Contents,
    written: oneshot::Sender<Result<FileRef, StoreError>>,
}

/// What decides when the next pack is written.
#[derive(Default)]
struct Demand {
    has_files: bool,
    is_urgent: bool,
    /// How many checkpoints are being encoded.
    encoding: usize,
}

/// Writes files to deep storage, and gathers the small ones into packs.
pub struct Packer {
    context: Arc<Context>,
    /// The queue is bounded: a partition has at most one checkpoint, its rejected events and ids, and two merges here.
    queue: Mutex<Vec<Queued>>,
    demand: watch::Sender<Demand>,
    /// Notified when the checkpoints of a tick have been encoded, and are about to be written.
    pub round_closed: Notify,
}

/// While this guard lives, the next pack waits a little for one more checkpoint.
pub struct Expected<'a>(&'a Packer);

impl Packer {
    pub fn new(context: Arc<Context>) -> Self {
        let (queue, demand, round_closed) = Default::default();
        Self { context, queue, demand, round_closed }
    }

    /// Announces a checkpoint that is about to be encoded.
    pub fn expect(&self) -> Expected<'_> {
        self.demand.send_modify(|demand| demand.encoding += 1);
        Expected(self)
    }

    async fn wait_for(&self, longest: Duration, is_met: impl Fn(&Demand) -> bool) {
        _ = timeout(longest, self.demand.subscribe().wait_for(is_met)).await;
    }

    /// Writes a file to deep storage under a new id.
    pub async fn write_file(&self, file: &UnwrittenFile, packing: Packing) -> Result<FileRef, StoreError> {
        if packing == Packing::Alone || file.bytes.len() > MAX_PACKED_BYTES {
            return self.write_alone(file).await;
        }
        let contents = match packing {
            Packing::WithRejects => Contents::Rejects,
            Packing::WithIds | Packing::WithNextIds => Contents::Ids,
            _ => Contents::Rows,
        };
        let (written, outcome) = oneshot::channel();
        self.queue.lock().push(Queued { file: file.clone(), contents, written });
        self.demand.send_modify(|demand| {
            demand.has_files = true;
            demand.is_urgent |= !matches!(packing, Packing::NextPack | Packing::WithNextIds);
        });
        outcome.await.unwrap_or_else(|_| Err(StoreError::Failed("this node is stopping".into())))
    }

    async fn write_alone(&self, file: &UnwrittenFile) -> Result<FileRef, StoreError> {
        let id = self.context.new_file();
        self.context.deep.put_object(id, file.bytes.clone()).await.map(|()| file.named(id))
    }

    /// Writes the queued files in packs, for as long as the node runs.
    pub async fn run(self: Arc<Self>) {
        let hundredth = self.context.config.checkpoint_interval / 100;
        loop {
            self.wait_for(Duration::MAX, |demand| demand.has_files).await;
            self.wait_for(hundredth * MERGE_WAIT_PERCENT, |demand| demand.is_urgent).await;
            sleep(hundredth * SETTLING_PERCENT).await;
            self.wait_for(hundredth * STRAGGLERS_PERCENT, |demand| demand.encoding == 0).await;
            // The last checkpoint to be encoded is still on its way to the queue.
            sleep(hundredth * SETTLING_PERCENT).await;
            self.round_closed.notify_one();
            self.demand.send_modify(|demand| {
                demand.has_files = false;
                demand.is_urgent = false;
            });
            let mut queued = std::mem::take(&mut *self.queue.lock());
            queued.retain(|file| !file.written.is_closed());
            queued.sort_by_key(|file| file.contents);
            while !queued.is_empty() {
                let mut bytes = 0;
                let fitting = queued.iter().take_while(|next| {
                    bytes += next.file.bytes.len();
                    bytes <= FULL_PACK_BYTES && next.contents == queued[0].contents
                });
                let rest = queued.split_off(fitting.count());
                // A write that hangs must not hold up the next tick's.
                self.context.env.start(self.clone().write_pack(std::mem::replace(&mut queued, rest)));
            }
        }
    }

    async fn write_pack(self: Arc<Self>, files: Vec<Queued>) {
        let files = match <[_; 1]>::try_from(files) {
            Ok([only]) => {
                _ = only.written.send(self.write_alone(&only.file).await);
                return;
            }
            Err(files) => files,
        };
        let mut pack = Pack::new(self.context.new_file());
        let place = |Queued { file, written, .. }| {
            let id = FileId { nonce: self.context.env.random(), ..pack.id() };
            (FileRef { packed: Some(pack.add(&file.bytes)), ..file.named(id) }, written)
        };
        let placed: Vec<_> = files.into_iter().map(place).collect();
        let outcome = self.context.deep.put_pack(pack).await;
        metrics::counter!("baton_ingest_packs_total").increment(u64::from(outcome.is_ok()));
        for (file, written) in placed {
            _ = written.send(outcome.clone().map(|()| file));
        }
    }
}

impl Drop for Expected<'_> {
    fn drop(&mut self) {
        self.0.demand.send_modify(|demand| demand.encoding -= 1);
    }
}

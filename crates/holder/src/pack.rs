//! Packs: several small files end to end in one object, so that they cost one request to write and about one to read.
//!
//! A pack has no header. The catalog says where each file starts, and each file has its own checksums.

use crate::timeout::with_timeout;
use baton_storage::{Store, StoreError};
use baton_types::{Env, EnvExt, FileId, FileRef, PackSlot};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};
use tokio::{sync::oneshot, time::sleep};

/// A read waits this long for other reads of the same pack. One commit makes a follower want all its files in that pack.
const GATHER_TIME: Duration = Duration::from_millis(3);
/// Up to this many unwanted bytes between two files are fetched, to save a request.
const LARGEST_GAP_BYTES: usize = 256 << 10;

/// A pack that is being filled.
pub struct Pack {
    id: FileId,
    bytes: Vec<u8>,
}

impl Pack {
    pub fn new(id: FileId) -> Self {
        Self { id, bytes: Vec::new() }
    }

    pub fn id(&self) -> FileId {
        self.id
    }

    /// Appends a file, and returns where it is. The file's id must have the same stamp as the pack's.
    pub fn add(&mut self, file: &[u8]) -> PackSlot {
        let start = self.bytes.len().try_into().expect("packs are far smaller than 4 GiB");
        self.bytes.extend_from_slice(file);
        PackSlot { pack: self.id.nonce, start }
    }

    pub fn into_bytes(self) -> Bytes {
        self.bytes.into()
    }
}

/// One caller's wait for a range of a pack.
struct Read {
    range: Range<usize>,
    reply: oneshot::Sender<Result<Bytes, StoreError>>,
}

/// Joins the reads of one pack that arrive together. It keeps nothing, so a read always sees what deep storage has.
pub(crate) struct PackReader {
    env: Arc<dyn Env>,
    store: Arc<dyn Store>,
    waiting: Mutex<BTreeMap<FileId, Vec<Read>>>,
}

impl PackReader {
    pub fn new(env: Arc<dyn Env>, store: Arc<dyn Store>) -> Arc<Self> {
        Arc::new(Self { env, store, waiting: Mutex::default() })
    }

    /// Reads as much of the file as its pack has. The bytes are not checked.
    pub async fn read(self: &Arc<Self>, file: FileRef) -> Result<Bytes, StoreError> {
        let pack = file.object();
        let (reply, bytes) = oneshot::channel();
        let is_first = {
            let mut waiting = self.waiting.lock();
            let reads = waiting.entry(pack).or_default();
            reads.push(Read { range: file.range(), reply });
            reads.len() == 1
        };
        if is_first {
            self.env.start(self.clone().serve(pack));
        }
        bytes.await.unwrap_or_else(|_| Err(StoreError::Failed("this node is stopping".into())))
    }

    /// Waits for more reads of the pack, and then serves them all with as few requests as possible.
    async fn serve(self: Arc<Self>, pack: FileId) {
        sleep(GATHER_TIME).await;
        let reads = self.waiting.lock().remove(&pack).unwrap_or_default();
        join_all(neighbours(reads).into_iter().map(|(span, reads)| self.fetch(pack, span, reads))).await;
    }

    async fn fetch(&self, pack: FileId, span: Range<usize>, reads: Vec<Read>) {
        let fetched = with_timeout(span.len() as u64, self.store.get_range(&pack.path(), span.clone())).await;
        for Read { range, reply } in reads {
            // Each file is copied, or one that stays in memory would keep all its neighbours there.
            let copy = |bytes: Bytes| {
                let [start, end] = [range.start, range.end].map(|at| (at - span.start).min(bytes.len()));
                Bytes::copy_from_slice(&bytes[start..end])
            };
            _ = reply.send(fetched.clone().map(copy));
        }
    }
}

/// Groups the reads that lie close enough for one request to serve them, and gives each group's range.
fn neighbours(mut reads: Vec<Read>) -> Vec<(Range<usize>, Vec<Read>)> {
    reads.sort_by_key(|read| read.range.start);
    let mut groups = Vec::<(Range<usize>, Vec<Read>)>::new();
    for read in reads {
        match groups.last_mut() {
            Some((span, group)) if read.range.start <= span.end + LARGEST_GAP_BYTES => {
                span.end = span.end.max(read.range.end);
                group.push(read);
            }
            _ => groups.push((read.range.clone(), vec![read])),
        }
    }
    groups
}

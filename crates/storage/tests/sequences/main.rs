//! What every sequence promises, and then what each must do on its own.

mod etcd;
mod files;

use baton_storage::*;
use baton_types::Version;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

/// Asks again after an error, as the catalog does.
async fn insist<T>(call: impl AsyncFn() -> Result<T, StoreError>) -> T {
    let start = Instant::now();
    loop {
        match call().await {
            Ok(value) => return value,
            Err(error) => assert!(start.elapsed() < Duration::from_secs(120), "{error}"),
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

fn commit(position: u64) -> Bytes {
    format!("commit {position}").into()
}

fn at_head(commits: impl IntoIterator<Item = Bytes>) -> Read {
    Read::Commits { commits: commits.into_iter().collect(), head: true }
}

/// `open` gives what a process that has just started would have.
async fn common_promises(open: impl AsyncFn() -> Arc<dyn Sequence>) {
    let (writer, paused) = (open().await, open().await);
    let append = async |through: &Arc<dyn Sequence>, at, bytes: Bytes| {
        insist(async || through.append(Version(at), bytes.clone()).await).await
    };
    let read = async |through: &Arc<dyn Sequence>, from| insist(async || through.read(Version(from)).await).await;
    assert_eq!(read(&paused, 1).await, at_head([]));

    let mut all = vec![Bytes::new(), (0..5_000_000u32).map(|at| (at % 251) as u8).collect()];
    all.extend((3..=300).map(commit));
    for (position, bytes) in (1..).zip(&all) {
        append(&writer, position, bytes.clone()).await;
    }
    assert_eq!(append(&open().await, 300, "other".into()).await, Appended::Taken);
    let (reader, mut seen) = (open().await, Vec::new());
    while let Read::Commits { commits, head } = read(&reader, seen.len() as u64 + 1).await {
        seen.extend(commits);
        if head {
            break;
        }
    }
    assert!(seen == all);

    // A writer and a reader wake after a trim. Neither is fooled, and they fool nobody.
    for through in [290, 300, 200] {
        insist(async || writer.trim(Version(through)).await).await;
    }
    for position in [1, 2, 289, 299, 300] {
        assert_eq!(read(&paused, position).await, Read::Trimmed);
        assert_eq!(append(&paused, position, "ghost".into()).await, Appended::Taken);
        assert_eq!(read(&open().await, position).await, Read::Trimmed);
    }
    assert_eq!(read(&open().await, 301).await, at_head([]));
    append(&open().await, 301, commit(301)).await;
    assert_eq!(read(&paused, 301).await, at_head([commit(301)]));

    // Whoever has read more than there is must not hear "nothing new".
    assert!(reader.read(Version(305)).await.is_err());

    let history = History::after(301);
    history.run(join_all((0..4).map(|_| open())).await, history.grows_by(200)).await;
}

/// What racing writers and readers have been told, checked as they go.
#[derive(Default)]
struct History {
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    commits: BTreeMap<u64, Bytes>,
    /// The highest position that anybody has been told of.
    head: u64,
    trimmed: u64,
    slowest_read: Duration,
    slowest_append: Duration,
}

impl History {
    fn after(head: u64) -> Self {
        Self { known: Mutex::new(Known { head, trimmed: head, ..Known::default() }) }
    }

    fn learn(&self, position: u64, commit: Bytes) {
        let mut known = self.known.lock();
        assert_eq!(*known.commits.entry(position).or_insert(commit.clone()), commit, "two commits at {position}");
        known.head = known.head.max(position);
    }

    async fn grows_by(&self, count: u64) {
        let goal = self.known.lock().head + count;
        insist(async || (self.known.lock().head >= goal).then_some(()).ok_or(StoreError::Failed("stuck".into()))).await
    }

    /// Every process reads all the time, and also appends and trims.
    async fn run(&self, processes: Vec<Arc<dyn Sequence>>, until: impl Future<Output = ()>) {
        let both = processes.iter().flat_map(|sequence| [false, true].map(|writes| self.client(&**sequence, writes)));
        tokio::select! {
            _ = join_all(both) => {}
            () = until => {}
        }
    }

    async fn client(&self, sequence: &dyn Sequence, writes: bool) {
        let mut next = self.known.lock().trimmed + 1;
        loop {
            tokio::task::yield_now().await;
            let (told, start) = (self.known.lock().head, Instant::now());
            let read = insist(async || sequence.read(Version(next)).await).await;
            self.note(start, |known| &mut known.slowest_read);
            let Read::Commits { commits, head } = read else {
                let trimmed = self.known.lock().trimmed;
                assert!(next <= trimmed, "{next} was never trimmed");
                next = trimmed + 1;
                continue;
            };
            for commit in commits {
                self.learn(next, commit);
                next += 1;
            }
            assert!(!head || next > told, "{next} was taken for the head after {told} was known");
            if head && writes {
                self.append(sequence, next).await;
            }
        }
    }

    async fn append(&self, sequence: &dyn Sequence, position: u64) {
        let (ours, start) = (commit(rand::random()), Instant::now());
        let appended = insist(async || sequence.append(Version(position), ours.clone()).await).await;
        self.note(start, |known| &mut known.slowest_append);
        if appended == Appended::Yes {
            self.learn(position, ours);
            if position.is_multiple_of(7) {
                let through = self.known.lock().trimmed.max(position - position % 2);
                self.known.lock().trimmed = through;
                insist(async || sequence.trim(Version(through)).await).await;
            }
        }
    }

    fn note(&self, start: Instant, slowest: impl Fn(&mut Known) -> &mut Duration) {
        let mut known = self.known.lock();
        *slowest(&mut known) = start.elapsed().max(*slowest(&mut known));
    }
}

#[tokio::test]
async fn memory() {
    let sequence: Arc<dyn Sequence> = Arc::new(MemorySequence::default());
    common_promises(async || sequence.clone()).await;
}

use super::*;
use async_trait::async_trait;
use baton_testkit::{ConditionalPuts, S3, S3Fault};
use futures::{FutureExt, future::BoxFuture};
use std::{fs, path::Path};
use tempfile::tempdir;

async fn in_dir(dir: &Path) -> Arc<dyn Sequence> {
    Location::Dir(dir.into()).open_sequence().await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_the_common_promises_in_a_directory() {
    let dir = tempdir().unwrap();
    common_promises(async || in_dir(dir.path()).await).await;
    in_dir(dir.path()).await.trim(Version(500)).await.unwrap();
    assert!(fs::read_dir(dir.path().join("sequence/commits")).unwrap().count() < 100);
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_the_common_promises_in_s3() {
    let s3 = S3::start(ConditionalPuts::Atomic);
    let store = Arc::new(BucketStore::open(Provider::S3, S3::BUCKET, "p", s3.variables()).await.unwrap());
    common_promises(async || Arc::new(insist(async || FileSequence::in_store(store.clone()).await).await) as _).await;
}

#[tokio::test]
async fn a_passing_404_is_not_taken_for_the_head() {
    let s3 = S3::start(ConditionalPuts::Atomic);
    let store = Arc::new(BucketStore::open(Provider::S3, S3::BUCKET, "p", s3.variables()).await.unwrap());
    let open = async || FileSequence::in_store(store.clone()).await.unwrap();
    let (reader, writer) = (open().await, open().await);
    writer.append(Version(1), commit(1)).await.unwrap();
    s3.set_fault(Some(S3Fault::HidesObjects));
    assert!(reader.read(Version(1)).await.is_err());
    s3.set_fault(None);
    assert_eq!(reader.read(Version(1)).await, Ok(at_head([commit(1)])));
}

#[test]
fn a_read_of_nothing_new_is_one_request_and_a_long_way_takes_few_round_trips() {
    let store = Arc::new(MemoryStore::default());
    let open = || finish(FileSequence::in_store(Arc::new(Stepped(store.clone()))));
    let (reader, writer) = (open(), open());
    (1..=20).for_each(|at| assert_eq!(finish(writer.append(Version(at), commit(at))), Appended::Yes));
    // Requests that are made together share a step, and the last step has none.
    let within = |round_trips: usize, from| advance(&mut reader.read(Version(from)), round_trips + 1);
    assert_eq!(within(3, 1), Some(Ok(at_head((1..=20).map(commit)))));
    assert_eq!(within(1, 21), Some(Ok(at_head([]))));
}

#[tokio::test]
async fn a_ghost_in_place_of_the_commit_that_a_reader_saw_last_does_not_fool_it() {
    let dir = tempdir().unwrap();
    let (reader, writer) = (in_dir(dir.path()).await, in_dir(dir.path()).await);
    writer.append(Version(1), commit(1)).await.unwrap();
    let path = dir.path().join(format!("sequence/commits/{:016}.commit", 1));
    let ghost = fs::read(&path).unwrap();
    for _ in 0..2 {
        assert_eq!(reader.read(Version(2)).await, Ok(at_head([])));
    }
    for position in 2..=6 {
        writer.append(Version(position), commit(position)).await.unwrap();
    }
    writer.trim(Version(5)).await.unwrap();
    fs::write(path, ghost).unwrap();
    for _ in 0..2 {
        assert_eq!(reader.read(Version(2)).await, Ok(Read::Trimmed));
    }
}

/// Yields before every operation, so that a test can stop a call between any two.
struct Stepped(Arc<MemoryStore>);

#[async_trait]
impl Store for Stepped {
    async fn create(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        futures::pending!();
        self.0.create(path, bytes).await
    }

    async fn restore(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.0.restore(path, bytes).await
    }

    async fn get(&self, path: &str) -> Result<Bytes, StoreError> {
        futures::pending!();
        self.0.get(path).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        futures::pending!();
        self.0.list(folder).await
    }

    async fn delete(&self, path: &str) -> Result<(), StoreError> {
        futures::pending!();
        self.0.delete(path).await
    }
}

fn advance<T>(call: &mut BoxFuture<T>, steps: usize) -> Option<T> {
    (0..steps).find_map(|_| call.now_or_never())
}

fn finish<T>(call: impl Future<Output = Result<T, StoreError>> + Send) -> T {
    advance(&mut call.boxed(), usize::MAX).unwrap().unwrap()
}

/// A writer and a reader stop after any step. Others then append and begin a trim, which stops after any step too.
#[test]
fn pauses_at_every_step_across_a_trim_fool_nobody() {
    for steps in 0..9 * 14 * 14 {
        let (writer_steps, reader_steps, trim_steps) = (steps % 9, steps / 9 % 14, steps / 9 / 14);
        let store = Arc::new(MemoryStore::default());
        let open = || finish(FileSequence::in_store(Arc::new(Stepped(store.clone()))));
        let (writer, reader, other) = (open(), open(), open());
        finish(other.append(Version(1), commit(1)));

        let (mut append, mut read) = (writer.append(Version(2), "paused".into()), reader.read(Version(2)));
        let (appended, early) = (advance(&mut append, writer_steps), advance(&mut read, reader_steps));
        let other_won = finish(other.append(Version(2), commit(2))) == Appended::Yes;
        let truth = [if other_won { commit(2) } else { "paused".into() }, commit(3), commit(4), commit(5)];
        (3..=5).for_each(|at| assert_eq!(finish(other.append(Version(at), commit(at))), Appended::Yes));
        assert_eq!(finish(open().read(Version(2))), at_head(truth.clone()));
        advance(&mut other.trim(Version(4)), trim_steps);

        let appended = appended.map_or_else(|| finish(append), Result::unwrap);
        assert!(appended == Appended::Taken || !other_won);
        if let Read::Commits { commits, .. } = early.map_or_else(|| finish(read), Result::unwrap) {
            assert!(truth.starts_with(&commits) && (reader_steps > 1 || commits == truth));
        }
        for late in [&writer, &reader, &open()] {
            assert!([Read::Trimmed, at_head(truth.clone())].contains(&finish(late.read(Version(2)))));
        }
    }
}

#[tokio::test(start_paused = true)] // A read that has taken long returns what it has, and a repair waits for the disk.
async fn damage_is_repaired_or_reported_and_never_taken_for_the_head() {
    let damages: [fn(&Path); 4] = [
        |file| fs::remove_file(file).unwrap(),
        |file| fs::write(file, "").unwrap(),
        |file| fs::write(file, &fs::read(file).unwrap()[..9]).unwrap(),
        |file| fs::write(file, [b"b", &fs::read(file).unwrap()[1..]].concat()).unwrap(),
    ];
    for (damage, copies) in
        damages.iter().flat_map(|d| [&["claim"][..], &["commit"], &["claim", "commit"]].map(|c| (d, c)))
    {
        let dir = tempdir().unwrap();
        let (running, writer) = (in_dir(dir.path()).await, in_dir(dir.path()).await);
        for position in 1..=3 {
            writer.append(Version(position), commit(position)).await.unwrap();
        }
        copies.iter().for_each(|copy| damage(&dir.path().join(format!("sequence/commits/{:016}.{copy}", 2))));
        for sequence in [running, in_dir(dir.path()).await] {
            let expected = (copies.len() == 1).then(|| at_head([2, 3].map(commit)));
            assert_eq!(sequence.read(Version(2)).await.ok(), expected);
            assert_ne!(sequence.append(Version(2), "other".into()).await, Ok(Appended::Yes));
        }
    }
}

/// As after a loss of power, which may take the second copy of an acknowledged commit.
#[tokio::test]
async fn a_process_that_starts_completes_the_last_claim() {
    let dir = tempdir().unwrap();
    let running = in_dir(dir.path()).await;
    in_dir(dir.path()).await.append(Version(1), commit(1)).await.unwrap();
    fs::remove_file(dir.path().join(format!("sequence/commits/{:016}.commit", 1))).unwrap();
    for sequence in [in_dir(dir.path()).await, running] {
        assert_eq!(sequence.read(Version(1)).await, Ok(at_head([commit(1)])));
    }
}

/// Found by the black-box check: a broker answered from the version before, and a deletion came undone.
#[tokio::test]
async fn a_running_reader_finds_a_head_whose_second_copy_is_gone() {
    let dir = tempdir().unwrap();
    let (writer, reader) = (in_dir(dir.path()).await, in_dir(dir.path()).await);
    writer.append(Version(1), commit(1)).await.unwrap();
    assert_eq!(reader.read(Version(2)).await, Ok(at_head([])));
    writer.append(Version(2), commit(2)).await.unwrap();
    fs::remove_file(dir.path().join(format!("sequence/commits/{:016}.commit", 2))).unwrap();
    assert_eq!(reader.read(Version(2)).await, Ok(at_head([commit(2)])));
}

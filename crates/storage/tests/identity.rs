//! Founding, joining and taking over, with real etcd and S3. The commands' tests do the same with whole clusters.

use baton_storage::*;
use baton_testkit::{ConditionalPuts, Etcd, S3, S3Fault};
use baton_types::{Format, Version};
use bytes::Bytes;
use futures::future::join_all;
use std::sync::Arc;

/// As a coordinator with an empty folder does.
async fn join(deep: &dyn Store, home: &CatalogHome, name: &str) -> Result<Identity, JoinError> {
    JoiningNode { folder: &MemoryStore::default(), deep, location: "deep", catalog: Some(home), founder: Some(name) }
        .join()
        .await
}

/// Asks again after a failure that may pass, as a node does.
async fn join_with_retries(deep: &dyn Store, home: &CatalogHome, name: &str) -> Result<Identity, Mismatch> {
    for _ in 0..1_000 {
        match join(deep, home, name).await {
            Ok(identity) => return Ok(identity),
            Err(JoinError::Mismatch(mismatch)) => return Err(mismatch),
            Err(_) => tokio::time::sleep(std::time::Duration::from_millis(20)).await,
        }
    }
    panic!("{name} never joined");
}

async fn in_etcd(etcd: &Etcd) -> CatalogHome {
    CatalogHome::Etcd(Arc::new(EtcdSequence::connect(&etcd.endpoints(), "baton").await.unwrap()))
}

async fn open(s3: &S3, prefix: &str) -> Arc<dyn Store> {
    Arc::new(BucketStore::open(Provider::S3, S3::BUCKET, prefix, s3.variables()).await.unwrap())
}

#[tokio::test]
async fn a_cluster_from_before_the_first_release_is_refused() {
    let record =
        r#"{"membership":{"cluster":1,"token":2},"generation":1,"catalog":"files","snapshots":"s","made_by":"c"}"#;
    let checksum = xxhash_rust::xxh3::xxh3_64(record.as_bytes());
    let deep = MemoryStore::default();
    deep.create("cluster/owners/0000000001", format!("{record}\n{checksum:016x}\n").into()).await.unwrap();
    assert_eq!(join(&deep, &CatalogHome::Files, "c").await, Err(Mismatch::BeforeFirstRelease("--deep-storage").into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn racing_coordinators_found_one_cluster() {
    let (etcd, atomic, racy) = (Etcd::start(), S3::start(ConditionalPuts::Atomic), S3::start(ConditionalPuts::Racy));
    for (deep, home) in [(open(&atomic, "").await, CatalogHome::Files), (open(&racy, "").await, in_etcd(&etcd).await)] {
        let joined = join_all(["a", "b", "c"].map(|name| join_with_retries(&*deep, &home, name))).await;
        assert!(joined[0].is_ok() && joined.iter().all(|identity| *identity == joined[0]), "{joined:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_catalog_in_the_store_needs_conditional_writes() {
    let (etcd, s3) = (Etcd::start(), S3::start(ConditionalPuts::Atomic));
    s3.set_fault(Some(S3Fault::LacksConditionalPuts));
    let refusal = join(&*open(&s3, "files").await, &CatalogHome::Files, "a").await.unwrap_err().to_string();
    assert!(refusal.contains("no conditional ones") && refusal.contains("--etcd"), "{refusal}");

    let store = open(&s3, "etcd").await;
    let deep = GuardedStore::new(store.clone(), join_with_retries(&*store, &in_etcd(&etcd).await, "a").await.unwrap());
    deep.create("segments/1", "x".into()).await.unwrap();
}

#[tokio::test]
async fn a_put_that_is_sent_twice_does_not_collide_with_itself() {
    let s3 = S3::start(ConditionalPuts::Atomic);
    let store = open(&s3, "").await;
    let deep = GuardedStore::new(store.clone(), join(&*store, &CatalogHome::Files, "a").await.unwrap());
    s3.set_fault(Some(S3Fault::FailsAfterNextPut));
    deep.create("segments/1", "x".into()).await.unwrap();
}

#[tokio::test]
async fn a_store_that_does_not_read_its_own_writes_is_refused() {
    let s3 = S3::start(ConditionalPuts::Atomic);
    s3.set_fault(Some(S3Fault::HidesObjects));
    let refusal = join(&*open(&s3, "").await, &CatalogHome::Files, "a").await.unwrap_err();
    assert!(refusal.to_string().contains("could not be read back"), "{refusal}");
}

#[tokio::test]
async fn a_former_owner_that_wakes_from_a_pause_deletes_and_replaces_nothing() {
    let (store, home) = (Arc::new(MemoryStore::default()), CatalogHome::Files);
    // Nothing drives this guard's own watch, as in a process that is paused.
    let paused = GuardedStore::new(store.clone(), join(&*store, &home, "a").await.unwrap());
    for path in ["segments/1", "segments/2"] {
        paused.create(path, "x".into()).await.unwrap();
    }
    paused.delete("segments/1").await.unwrap();
    Takeover::plan(&*store, &home).await.unwrap().commit(&*store, &home).await.unwrap();
    assert!(paused.delete("segments/2").await.is_err() && paused.restore("segments/2", "y".into()).await.is_err());
    assert!(paused.create("segments/3", "x".into()).await.is_err());
    assert_eq!(store.get("segments/2").await.unwrap(), "x");
}

#[tokio::test]
async fn a_lost_or_damaged_record_stops_deletions_only_until_a_catalog_in_files_writes_it_again() {
    let (store, home) = (Arc::new(MemoryStore::default()), CatalogHome::Files);
    let identity = join(&*store, &home, "a").await.unwrap();
    let (deep, record) = (GuardedStore::new(store.clone(), identity.clone()), "cluster/owners/0000000001");
    store.delete(record).await.unwrap();
    assert!(deep.delete("segments/1").await.is_err());
    assert_eq!(join(&*store, &home, "b").await, Ok(identity.clone()));
    store.restore(record, "rot".into()).await.unwrap();
    deep.delete("segments/1").await.unwrap();
    assert_eq!(join(&*store, &home, "b").await, Ok(identity));
}

#[tokio::test]
async fn once_an_exact_copy_of_etcd_is_in_use_the_original_deletes_nothing_and_cannot_start() {
    let (etcd, store) = (Etcd::start(), Arc::new(MemoryStore::default()));
    let home = in_etcd(&etcd).await;
    let CatalogHome::Etcd(sequence) = &home else { unreachable!() };
    let identity = join(&*store, &home, "a").await.unwrap();
    let folder = format!("cluster/pulses/{:016x}", identity.membership.token);
    let guard = || GuardedStore::with_etcd(store.clone(), identity.clone(), Some(sequence.clone()));
    let (paused, original) = (guard(), etcd.backup());
    paused.create("segments/1", "x".into()).await.unwrap();

    // One etcd plays both parts, so that they have the same id.
    let copy = tokio::spawn(guard().keep_pulsing("deep".into(), || Format::NEWEST));
    while store.list(&folder).await.unwrap().is_empty() {
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    }
    copy.abort();
    etcd.restore(&original);
    assert!(paused.delete("segments/1").await.is_err() && store.get("segments/1").await.is_ok());
    assert_eq!(paused.taken_over().await, Mismatch::OldCopy);
    assert_eq!(join(&*store, &home, "a").await, Err(Mismatch::OldCopy.into()));
}

/// Acknowledges no deletion of a segment, and carries none out. The test lets them arrive later.
struct StallsDeletions(Arc<MemoryStore>);

#[async_trait::async_trait]
impl Store for StallsDeletions {
    async fn create(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.0.create(path, bytes).await
    }

    async fn get(&self, path: &str) -> Result<Bytes, StoreError> {
        self.0.get(path).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.0.list(folder).await
    }

    async fn delete(&self, path: &str) -> Result<(), StoreError> {
        if path.starts_with("segments/") {
            Err(StoreError::Failed("timed out".into()))
        } else {
            self.0.delete(path).await
        }
    }

    async fn restore(&self, path: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.0.restore(path, bytes).await
    }
}

#[tokio::test]
async fn a_deletion_that_arrives_after_takeovers_takes_no_file_from_the_new_owner() {
    for takeovers in 1..=2 {
        let (store, home) = (Arc::new(MemoryStore::default()), CatalogHome::Files);
        let former =
            GuardedStore::new(Arc::new(StallsDeletions(store.clone())), join(&*store, &home, "a").await.unwrap());
        former.create("segments/1", "rows".into()).await.unwrap();
        assert!(former.delete("segments/1").await.is_err());
        for _ in 0..takeovers {
            Takeover::plan(&*store, &home).await.unwrap().commit(&*store, &home).await.unwrap();
            store.delete("segments/1").await.unwrap();
        }

        let owner = GuardedStore::new(store.clone(), join(&*store, &home, "b").await.unwrap());
        assert_eq!(owner.get("segments/1").await.unwrap(), "rows");
        assert_eq!(owner.get_range("segments/1", 1..3).await.unwrap(), "ow");
        assert_eq!(owner.list("segments").await.unwrap(), ["segments/1"]);
        // Erased rows must not live on in a spare copy.
        owner.delete("segments/1").await.unwrap();
        assert!(Takeover::plan(&*store, &home).await.unwrap().segments(&*store).await.unwrap().is_empty());
        assert_eq!(store.list("cluster/deleting").await.unwrap().len(), 1, "only the unanswered one stays");
    }
}

#[tokio::test]
async fn a_deletion_that_is_carried_out_after_its_repeat_takes_no_restored_file() {
    let (s3, home) = (S3::start(ConditionalPuts::Atomic), CatalogHome::Files);
    let store = open(&s3, "").await;
    let former = GuardedStore::new(store.clone(), join(&*store, &home, "a").await.unwrap());
    former.create("segments/1", "rows".into()).await.unwrap();
    s3.set_fault(Some(S3Fault::TimesOutNextDeletion));
    former.delete("segments/1").await.unwrap();
    assert!(store.list("segments").await.unwrap().is_empty());

    store.restore("segments/1", "rows".into()).await.unwrap();
    Takeover::plan(&*store, &home).await.unwrap().commit(&*store, &home).await.unwrap();
    store.delete("segments/1").await.unwrap();
    let owner = GuardedStore::new(store.clone(), join(&*store, &home, "b").await.unwrap());
    assert_eq!(owner.get("segments/1").await.unwrap(), "rows");
}

#[tokio::test]
async fn a_full_store_is_relieved_and_one_that_forbids_deletions_gathers_no_announcements() {
    let s3 = S3::start(ConditionalPuts::Atomic);
    let store = open(&s3, "").await;
    let deep = GuardedStore::new(store.clone(), join(&*store, &CatalogHome::Files, "a").await.unwrap());
    deep.create("segments/1", "x".into()).await.unwrap();
    s3.set_fault(Some(S3Fault::ForbidsDeletions));
    for _ in 0..3 {
        assert!(deep.delete("segments/1").await.is_err());
    }
    assert_eq!(store.list("cluster/deleting").await.unwrap().len(), 1);
    s3.set_fault(Some(S3Fault::IsFull));
    deep.delete("segments/1").await.unwrap();
    assert!(store.list("segments").await.unwrap().is_empty());
}

#[tokio::test]
async fn a_directory_that_is_not_the_anchored_one_is_neither_written_nor_taken_for_empty() {
    let parent = tempfile::tempdir().unwrap();
    let (root, aside) = (parent.path().join("deep"), parent.path().join("aside"));
    let store = DirStore::shared(&root).unwrap();
    join(&store, &CatalogHome::Files, "a").await.unwrap();
    store.anchor(OWNERS).await.unwrap();
    store.create("segments/1", "x".into()).await.unwrap();

    std::fs::rename(&root, &aside).unwrap();
    // First an empty mount point, and then one with an old copy in it.
    for folder in ["", OWNERS] {
        std::fs::create_dir_all(root.join(folder)).unwrap();
        assert!(store.create("segments/2", "x".into()).await.is_err());
        assert!(store.restore("segments/1", "x".into()).await.is_err());
        assert!(matches!(store.get("segments/1").await, Err(StoreError::Failed(_))));
        assert!(store.list("segments").await.is_err() && store.delete("segments/1").await.is_err());
        assert!(!root.join("segments").exists() && !store.problems().is_empty());
    }
    std::fs::remove_dir_all(&root).unwrap();
    std::fs::rename(&aside, &root).unwrap();
    store.create("segments/2", "x".into()).await.unwrap();
    assert!(store.problems().is_empty());
}

#[tokio::test]
async fn a_catalog_that_lacks_a_confirmed_commit_is_refused_until_a_takeover() {
    for is_noted_in_deep_storage in [true, false] {
        let (deep, own, home) =
            (Arc::new(MemoryStore::default()), Arc::new(MemoryStore::default()), CatalogHome::Files);
        let identity = join(&*deep, &home, "a").await.unwrap();
        let files = Arc::new(FileSequence::in_store(deep.clone()).await.unwrap());
        let elsewhere = Arc::new(MemoryStore::default());
        let places = if is_noted_in_deep_storage { [deep.clone(), elsewhere] } else { [elsewhere, own.clone()] };
        let [in_deep, in_folder] = places;
        let sequence =
            ConfirmingSequence::new(files, &identity, GuardedStore::new(in_deep, identity.clone()), in_folder);
        for position in [1, 2].map(Version) {
            sequence.append(position, "change".into()).await.unwrap();
            sequence.confirm(position).await.unwrap();
        }
        let node = JoiningNode { folder: &*own, deep: &*deep, location: "deep", catalog: Some(&home), founder: None };
        node.join().await.unwrap();

        deep.delete_many(&deep.list("sequence/commits").await.unwrap()[2..]).await.unwrap();
        assert_eq!(node.join().await, Err(Mismatch::LostCommits { head: Version(1), confirmed: Version(2) }.into()));
        assert!(sequence.append(Version(3), "after a gap".into()).await.is_err());
        Takeover::plan(&*deep, &home).await.unwrap().commit(&*deep, &home).await.unwrap();
        node.join().await.unwrap();
    }
}

#[tokio::test]
async fn even_a_fresh_copy_of_deep_storage_cannot_join_the_etcd_of_a_running_cluster() {
    let (etcd, store, copy) = (Etcd::start(), Arc::new(MemoryStore::default()), MemoryStore::default());
    let home = in_etcd(&etcd).await;
    let CatalogHome::Etcd(sequence) = &home else { unreachable!() };
    let identity = join(&*store, &home, "a").await.unwrap();
    let pulses = format!("cluster/pulses/{:016x}", identity.membership.token);
    let record = async || store.get(store.list(&pulses).await.unwrap().first()?).await.ok();
    let next_pulse = async || {
        let before = record().await;
        while record().await == before {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    };
    let original = GuardedStore::with_etcd(store.clone(), identity, Some(sequence.clone()));
    let pulsing = tokio::spawn(original.clone().keep_pulsing("deep".into(), || Format::NEWEST));
    // The first pulse has been recorded in etcd once the second is in deep storage.
    next_pulse().await;
    next_pulse().await;
    for folder in [OWNERS, &pulses] {
        for path in store.list(folder).await.unwrap() {
            copy.create(&path, store.get(&path).await.unwrap()).await.unwrap();
        }
    }
    let folder = MemoryStore::default();
    let node = JoiningNode { folder: &folder, deep: &copy, location: "copy", catalog: Some(&home), founder: Some("a") };
    assert_eq!(node.join().await, Err(Mismatch::OldDeepStorage.into()));
    pulsing.abort();
    assert_eq!(node.join().await, Err(Mismatch::OldDeepStorage.into()));
    assert!(join(&*store, &home, "a").await.is_ok() && original.problems().is_empty());
}

/// A deep storage with the first commits of this cluster, each of them confirmed by a node with the folder `own`.
async fn confirm_up_to(last: u64, deep: Arc<MemoryStore>, identity: &Identity, own: Arc<MemoryStore>) {
    let files = Arc::new(FileSequence::in_store(deep.clone()).await.unwrap());
    let sequence = ConfirmingSequence::new(files, identity, GuardedStore::new(deep, identity.clone()), own);
    for position in (1..=last).map(Version) {
        sequence.append(position, "change".into()).await.unwrap();
        sequence.confirm(position).await.unwrap();
    }
}

#[tokio::test]
async fn a_node_that_knows_deep_storage_for_an_old_copy_stops_those_that_do_not() {
    let ([deep, copy, own], home) = ([(); 3].map(|()| Arc::new(MemoryStore::default())), CatalogHome::Files);
    let identity = join(&*deep, &home, "a").await.unwrap();
    let owner = &deep.list(OWNERS).await.unwrap()[0];
    copy.create(owner, deep.get(owner).await.unwrap()).await.unwrap();
    confirm_up_to(1, copy.clone(), &identity, Arc::default()).await;
    confirm_up_to(2, deep.clone(), &identity, own.clone()).await;

    join(&*copy, &home, "with an empty folder").await.unwrap();
    let (guard, files) =
        (GuardedStore::new(copy.clone(), identity.clone()), FileSequence::in_store(copy.clone()).await);
    let running = Arc::new(ConfirmingSequence::new(
        Arc::new(files.unwrap()),
        &identity,
        guard.clone(),
        Arc::new(MemoryStore::default()),
    ));
    tokio::spawn(ConfirmingSequence::keep_copying_notes(
        Arc::downgrade(&running),
        std::time::Duration::from_millis(10),
    ));

    let knowing = JoiningNode { folder: &*own, deep: &*copy, location: "deep", catalog: Some(&home), founder: None };
    assert!(knowing.join().await.is_err());
    let old_copy = Mismatch::OtherHistory { confirmed: Version(2) };
    assert_eq!(join(&*copy, &home, "with an empty folder").await, Err(old_copy.clone().into()));
    assert_eq!(guard.taken_over().await, old_copy);
    join(&*deep, &home, "on the original").await.unwrap();
    Takeover::plan(&*copy, &home).await.unwrap().commit(&*copy, &home).await.unwrap();
    knowing.join().await.unwrap();
}

#[tokio::test]
async fn a_node_marks_a_copy_of_the_deep_storage_that_it_ran_on_but_not_the_original_of_that() {
    for has_run_on_the_copy in [false, true] {
        let ([original, copy, own], home) = ([(); 3].map(|()| Arc::new(MemoryStore::default())), CatalogHome::Files);
        let join_at = async |(deep, location): (&Arc<MemoryStore>, &str), folder: &MemoryStore| {
            JoiningNode { folder, deep: &**deep, location, catalog: Some(&home), founder: Some("a") }.join().await
        };
        let identity = join_at((&original, "original"), &MemoryStore::default()).await.unwrap();
        for path in [original.list(OWNERS).await.unwrap(), original.list("cluster/locations").await.unwrap()].concat() {
            copy.create(&path, original.get(&path).await.unwrap()).await.unwrap();
        }
        let mut places = [(&original, "original"), (&copy, "copy")];
        places.rotate_left(has_run_on_the_copy.into());
        let [ahead, behind] = places;
        join_at(ahead, &own).await.unwrap();
        confirm_up_to(2, ahead.0.clone(), &identity, own.clone()).await;
        confirm_up_to(1, behind.0.clone(), &identity, Arc::default()).await;

        assert!(join_at(behind, &own).await.is_err());
        assert_eq!(join_at(behind, &MemoryStore::default()).await.is_ok(), has_run_on_the_copy);
    }
}

#[tokio::test]
async fn an_empty_catalog_is_refused_though_no_change_was_confirmed() {
    let (deep, home) = (MemoryStore::default(), CatalogHome::Files);
    join(&deep, &home, "a").await.unwrap();
    deep.create(&format!("{FIRST_SNAPSHOTS}/1"), "a snapshot".into()).await.unwrap();
    assert_eq!(join(&deep, &home, "a").await, Err(Mismatch::EmptyCatalog.into()));
}

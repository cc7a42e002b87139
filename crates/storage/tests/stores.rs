//! What every store promises, and then what each must do on its own.

use baton_storage::*;
use baton_testkit::{ConditionalPuts, S3, S3Fault, S3Router};
use baton_types::{Env, SystemEnv, time::HOUR};
use bytes::Bytes;
use std::{fs, time::SystemTime};
use tempfile::tempdir;

async fn common_promises(store: &dyn Store) {
    let large: Bytes = (0..20_000_000u32).map(|at| (at % 251) as u8).collect();
    for (path, bytes) in [("a/2", large), ("a/1", Bytes::new()), ("a/b/3", "x".into()), ("ab/4", "y".into())] {
        assert_eq!(store.get(path).await, Err(StoreError::NotFound(path.into())));
        store.create(path, bytes.clone()).await.unwrap();
        assert_eq!(store.create(path, "other".into()).await, Err(StoreError::Exists(path.into())));
        assert!(store.get(path).await.unwrap() == bytes);
    }
    assert_eq!(store.get_range("a/2", 250..253).await.unwrap(), [250, 0, 1][..]);
    assert_eq!(store.get_range("ab/4", 0..9).await.unwrap(), "y");
    assert_eq!(store.get_range("ab/4", 5..9).await.unwrap(), "");
    assert_eq!(store.get_range("none", 0..1).await, Err(StoreError::NotFound("none".into())));
    assert_eq!(store.list("a").await.unwrap(), ["a/1", "a/2"]);
    assert_eq!(store.list_after("ab", "ab/3").await.unwrap(), ["ab/4"]);
    assert!(store.list_after("ab", "ab/4").await.unwrap().is_empty());
    assert!(store.list("none").await.unwrap().is_empty());

    let held = store.get("a/b/3").await.unwrap();
    for path in ["a/b/3", "a/b/3", "none/1"] {
        store.delete(path).await.unwrap();
    }
    assert!(held == "x" && store.list("a/b").await.unwrap().is_empty());
    store.create("ab/5", "z".into()).await.unwrap();
    store.delete_many(&["ab/4", "ab/none", "ab/5"].map(String::from)).await.unwrap();
    assert!(store.list("ab").await.unwrap().is_empty());

    for path in ["a/1", "missing/1"] {
        store.restore(path, "mended".into()).await.unwrap();
        assert_eq!(store.get(path).await.unwrap(), "mended");
    }

    require_atomic_create(store).await.unwrap();
    assert_eq!(store.list("probe").await.unwrap(), ["probe/passed"]);

    let error = store.now().await.unwrap().map_or(0, |now| now - SystemEnv.now());
    assert!(error.abs() < HOUR, "its clock is {error} ms ahead");
}

#[tokio::test]
async fn memory() {
    common_promises(&MemoryStore::default()).await;
}

#[tokio::test]
async fn directories() {
    let dir = tempdir().unwrap();
    common_promises(&DirStore::shared(dir.path().join("new/shared")).unwrap()).await;
    common_promises(&DirStore::mapped(dir.path().join("own")).unwrap()).await;
    assert_eq!(fs::read_dir(dir.path().join("own/.tmp")).unwrap().count(), 0);
}

#[tokio::test]
async fn s3() {
    let s3 = S3::start(ConditionalPuts::Atomic);
    promises_of_s3(s3.variables()).await;
}

#[tokio::test]
async fn several_s3_servers_behind_a_router() {
    let servers = [(); 2].map(|()| S3::start(ConditionalPuts::Atomic));
    let router =
        S3Router::start(([127, 0, 0, 1], 0).into(), servers.iter().map(|it| it.address().to_string()).collect());
    promises_of_s3(S3::variables_for(router.address())).await;
}

async fn promises_of_s3(variables: Vec<(String, String)>) {
    let store = BucketStore::open(Provider::S3, S3::BUCKET, "some/prefix", variables.clone()).await.unwrap();
    common_promises(&store).await;

    // More than one page of a listing, also from each of two servers.
    let paths: Vec<_> = (0..2_001).map(|n| format!("many/{n:04}")).collect();
    for some in paths.chunks(50) {
        futures::future::try_join_all(some.iter().map(|path| store.create(path, Bytes::new()))).await.unwrap();
    }
    assert!(store.list("many").await.unwrap() == paths);
    store.delete_many(&paths[1..]).await.unwrap();
    assert!(store.list("many").await.unwrap() == paths[..1]);

    let refusal = BucketStore::open(Provider::S3, "absent", "", variables).await.err().unwrap();
    assert!(refusal.to_string().contains("check that the bucket exists"));
}

#[tokio::test]
async fn a_prefix_keeps_its_name_unless_a_cluster_lies_under_its_encoded_form() {
    let s3 = S3::start(ConditionalPuts::Atomic);
    let open = async |prefix| BucketStore::open(Provider::S3, S3::BUCKET, prefix, s3.variables()).await.unwrap();
    let owner = format!("{}/1", baton_storage::OWNERS);
    open("zürich~1").await.create(&owner, "new".into()).await.unwrap();
    // A path within a store is percent-encoded, as prefixes were.
    let root = open("").await;
    assert!(matches!(root.get(&format!("zürich~1/{owner}")).await, Err(StoreError::NotFound(_))));
    root.create(&format!("köln~1/{owner}"), "old".into()).await.unwrap();
    assert_eq!(open("köln~1").await.get(&owner).await.unwrap(), "old");
    let reopened = open("zürich~1").await;
    assert_eq!(reopened.list_after(baton_storage::OWNERS, &owner.replace('1', "0")).await.unwrap(), [owner]);
}

/// For a real bucket or an emulator. docs/concepts/deep-storage.md has the commands.
#[tokio::test]
#[ignore = "it needs an empty place, named by BATON_TEST_STORE"]
async fn the_store_that_the_environment_names() {
    let location: Location = std::env::var("BATON_TEST_STORE").unwrap().parse().unwrap();
    common_promises(&*location.open_store().await.unwrap()).await;
}

#[tokio::test]
async fn a_bucket_that_asks_to_slow_down_is_told_from_one_that_fails_and_is_asked_nothing_else() {
    let s3 = S3::start(ConditionalPuts::Atomic);
    let store = BucketStore::open(Provider::S3, S3::BUCKET, "", s3.variables()).await.unwrap();
    store.create("a/1", "bytes".into()).await.unwrap();
    s3.set_fault(Some(S3Fault::SlowsDown));
    assert!(matches!(store.get_range("a/1", 0..2).await, Err(StoreError::SlowDown(_))));
    assert!(!s3.requests().keys().any(|kind| kind.starts_with("HEAD")), "{:?}", s3.requests());
}

#[tokio::test]
async fn a_store_where_racing_writers_both_win_is_refused_for_the_catalog() {
    let s3 = S3::start(ConditionalPuts::Racy);
    let store = BucketStore::open(Provider::S3, S3::BUCKET, "", s3.variables()).await.unwrap();
    assert!(require_atomic_create(&store).await.unwrap_err().to_string().contains("--etcd"));
    assert!(store.list("probe").await.unwrap().is_empty());
}

#[tokio::test]
async fn deep_storage_that_is_gone_fails_and_is_not_taken_for_empty() {
    let dir = tempdir().unwrap();
    let (root, away) = (dir.path().join("deep"), dir.path().join("away"));
    let store = DirStore::shared(&root).unwrap();
    store.create("a/1", "x".into()).await.unwrap();
    fs::rename(&root, &away).unwrap();
    assert!(matches!(store.get("a/1").await, Err(StoreError::Failed(_))));
    assert!(store.list("a").await.is_err() && store.create("a/2", "x".into()).await.is_err());
    fs::rename(&away, &root).unwrap();
    store.create("a/2", "x".into()).await.unwrap();
    assert!(store.create("../outside", "x".into()).await.is_err());
}

#[test]
fn only_stale_temporary_files_are_swept_from_a_shared_directory() {
    let dir = tempdir().unwrap();
    let [stale, fresh] = ["stale", "fresh"].map(|name| dir.path().join(".tmp").join(name));
    fs::create_dir(dir.path().join(".tmp")).unwrap();
    fs::File::create(&stale).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    fs::File::create(&fresh).unwrap();
    DirStore::shared(&dir).unwrap();
    assert!(!stale.exists() && fresh.exists());
    DirStore::mapped(&dir).unwrap();
    assert!(!fresh.exists());
}

#[test]
fn locations() {
    for (scheme, provider) in [("s3", Provider::S3), ("gs", Provider::Google), ("az", Provider::Azure)] {
        let location = Location::Bucket { provider, bucket: "b".into(), prefix: "p/q".into() };
        assert_eq!(location.to_string(), format!("{scheme}://b/p/q"));
        assert_eq!(format!("{location}/").parse(), Ok(location));
    }
    assert_eq!("data/deep".parse(), Ok(Location::Dir("data/deep".into())));
    assert!(["", "s3://", "ftp://b"].iter().all(|text| text.parse::<Location>().is_err()));
}

//! Alone in its process, because it limits the size of every file that the process writes.

use baton_storage::*;
use baton_types::Version;
use std::fs;

fn limit_files_to(bytes: libc::rlim_t) {
    // SAFETY: both take plain values. Without the signal, a write beyond the limit fails as on a full disk.
    unsafe {
        libc::signal(libc::SIGXFSZ, libc::SIG_IGN);
        libc::setrlimit(libc::RLIMIT_FSIZE, &libc::rlimit { rlim_cur: bytes, rlim_max: libc::RLIM_INFINITY });
    }
}

#[tokio::test]
async fn a_full_disk_fails_writes_cleanly_and_the_catalog_can_still_be_read() {
    let dir = tempfile::tempdir().unwrap();
    let location = Location::Dir(dir.path().into());
    let (store, writer) = (location.open_store().await.unwrap(), location.open_sequence().await.unwrap());
    writer.append(Version(1), "one".into()).await.unwrap();
    // The disk filled between the claim and its copy.
    fs::remove_file(dir.path().join(format!("sequence/commits/{:016}.commit", 1))).unwrap();

    limit_files_to(4);
    let created = store.create("a/1", "too long".into()).await;
    let appended = writer.append(Version(2), "two".into()).await;
    let read = async { location.open_sequence().await?.read(Version(1)).await }.await;
    limit_files_to(libc::RLIM_INFINITY);

    assert!(matches!(created, Err(StoreError::Failed(_))) && appended.is_err());
    assert_eq!(read, Ok(Read::Commits { commits: vec!["one".into()], head: true }));
    assert!(store.list("a").await.unwrap().is_empty() && store.list(".tmp").await.unwrap().is_empty());
    assert_eq!(writer.append(Version(2), "two".into()).await, Ok(Appended::Yes));
}

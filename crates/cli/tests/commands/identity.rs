//! Settings that name another cluster's storage, and restores beside a cluster that still runs.

use crate::*;
use baton_testkit::{Etcd, Process, free_port};
use std::{collections::BTreeSet, fs, path::Path};

/// One pulse of each of two coordinators may have been on its way, and a change may be seen half done.
const PULSES_TO_WAIT_FOR: usize = 6;

fn text(path: &Path) -> String {
    path.display().to_string()
}

fn files_in(dir: &Path) -> BTreeSet<String> {
    let entries = walkdir::WalkDir::new(dir).into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(|entry| text(entry.path())).collect()
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-rT").args([from, to]).status().unwrap().success());
}

/// `baton up` in a new directory must fail, and say all of `told`.
#[track_caller]
fn up_is_refused(flags: &[&str], told: &[&str]) {
    let dir = tempfile::tempdir().unwrap();
    refused(Command::new(BATON), &[&["up", "--port", "0", "--dir", &text(dir.path())], flags].concat(), told);
}

#[test]
fn a_second_cluster_changes_nothing_in_the_first_ones_deep_storage_or_catalog() {
    let (etcd, empty) = (Etcd::start(), tempfile::tempdir().unwrap());
    let members = etcd.endpoints().join(",");
    let mut first = cluster(&["--etcd", &members, "--etcd-prefix", "one"]);
    baton(&first, &["load", "t", &file(&first, "a.ndjson", events(0..100))]);
    first.stop();
    let deep = first.dir().join("deep");
    let (files, keys) = (files_in(&deep), etcd.backup());

    let told = ["--deep-storage belongs to cluster", "--etcd-prefix one"];
    up_is_refused(&["--deep-storage", &text(&deep), "--etcd", &members, "--etcd-prefix", "two"], &told);
    up_is_refused(&["--deep-storage", &text(&deep)], &told);
    let flags = ["--deep-storage", &text(empty.path()), "--etcd", &members, "--etcd-prefix", "one"];
    up_is_refused(&flags, &["--etcd-prefix is in use"]);
    assert!(files_in(&deep) == files && files_in(empty.path()).is_empty() && etcd.backup() == keys);

    first.restart();
    wait_for_count(|| first.command(), 100);
}

#[test]
fn a_node_with_another_clusters_folder_or_an_empty_deep_storage_writes_nothing() {
    let (mut ours, theirs) = (cluster(&["--no-restart"]), cluster(&[]));
    let (their_deep, empty) = (text(&theirs.dir().join("deep")), tempfile::tempdir().unwrap());
    for name in ["log-0", "server-0", "ingester-0", "coordinator-0"] {
        ours.signal(name, libc::SIGKILL);
        let with_deep = |deep: &str| ours.node_command(name, &[("--deep-storage", deep)]);
        refused(with_deep(&their_deep), &[], &["--dir belongs to cluster", "but --deep-storage to cluster"]);
        refused(with_deep(&text(empty.path())), &[], &["--deep-storage holds no cluster"]);
        ours.start_node(name);
    }

    // A new node cannot tell an empty folder from a cluster that is yet to be founded, so it waits.
    let (dir, log) = (text(&ours.dir().join("new")), ours.dir().join("new.log"));
    let [listen, http] = [0; 2].map(|_| format!("127.0.0.1:{}", free_port()));
    let new_node = |flag, value: &str| {
        let changes = [("--name", "new"), ("--dir", &dir), ("--listen", &listen), ("--http", &http), (flag, value)];
        Process::start(ours.node_command("ingester-1", &changes), &log)
    };
    let has_said = |words| fs::read_to_string(&log).unwrap().contains(words);
    new_node("--deep-storage", &text(empty.path())).wait_until(|| has_said("holds no cluster yet"));
    assert!(files_in(empty.path()).is_empty());

    let their_coordinator = theirs.node("coordinator-0")["address"].take();
    new_node("--coordinators", their_coordinator.as_str().unwrap()).wait_until(|| has_said("check --coordinators"));
    assert!(!theirs.get("/v1/status").1["nodes"].as_array().unwrap().iter().any(|node| node["name"] == "new"));
}

#[test]
fn a_restored_catalog_changes_nothing_until_it_takes_over_and_then_the_original_stops() {
    let (etcd, restored_etcd, backup) = (Etcd::start(), Etcd::start(), tempfile::tempdir().unwrap());
    let members = etcd.endpoints().join(",");
    let mut original = cluster(&["--etcd", &members, "--etcd-prefix", "p", "--snapshot-every", "3", "--no-restart"]);
    let deep = original.dir().join("deep");
    baton(&original, &["load", "t", &file(&original, "a.ndjson", events(0..100))]);
    wait_for("a snapshot", || files_in(&deep.join("catalog")).pop_first());
    original.stop();
    copy(&deep, backup.path());
    let keys = etcd.backup();
    restored_etcd.restore(&keys);
    original.restart();
    baton(&original, &["load", "t", &file(&original, "b.ndjson", events(100..150))]);
    let snapshots = |dir: &Path| fs::read_dir(dir.join("catalog/snapshots")).unwrap().map(|it| it.unwrap().file_name());
    let old: BTreeSet<_> = snapshots(backup.path()).collect();
    wait_for("a snapshot that the copy must not use", || snapshots(&deep).find(|path| !old.contains(path)));

    // A rehearsal, on a copy of deep storage, leaves the original alone.
    let (restored_members, rehearsal) = (restored_etcd.endpoints().join(","), tempfile::tempdir().unwrap());
    copy(backup.path(), rehearsal.path());
    let take_over = |flags: &[&str]| run(Command::new(BATON), &[&["catalog", "take-over"], flags].concat(), "");
    let flags = ["--etcd", &restored_members, "--etcd-prefix", "p", "--deep-storage", &text(rehearsal.path())];
    take_over(&[&flags[..], &["--yes"]].concat()).unwrap();
    let rehearsed = Cluster::start(BATON, &flags);
    wait_for_count(|| rehearsed.command(), 100);
    drop(rehearsed);
    wait_for_count(|| original.command(), 150);

    restored_etcd.restore(&keys);
    let flags = ["--etcd", &restored_members, "--etcd-prefix", "p", "--deep-storage", &text(&deep)];
    up_is_refused(&flags, &["is a copy", "baton catalog take-over"]);
    original.signal("coordinator-0", libc::SIGSTOP);
    copy(&backup.path().join("catalog"), &deep.join("catalog"));
    assert!(take_over(&flags).unwrap_err().1.contains("nothing was changed"));
    take_over(&[&flags[..], &["--yes"]].concat()).unwrap();
    original.signal("coordinator-0", libc::SIGCONT);
    wait_for("the original to stop", || original.nodes().iter().all(|node| node["running"] == false).then_some(()));
    refused(original.node_command("coordinator-0", &[]), &[], &["former catalog"]);
    let restored = Cluster::start(BATON, &flags);
    wait_for_count(|| restored.command(), 100);
}

#[test]
fn an_old_copy_of_the_catalog_is_told_from_the_original_even_in_an_etcd_with_the_same_id() {
    let etcd = Etcd::start();
    let members = etcd.endpoints().join(",");
    let mut cluster = cluster(&["--etcd", &members, "--etcd-prefix", "p"]);
    let (keys, deep) = (etcd.backup(), cluster.dir().join("deep"));
    // The cluster stays idle, so the copy is not behind in its commits.
    let pulses = || files_in(&deep.join("cluster/pulses")).into_iter().filter_map(|path| fs::read(path).ok()).collect();
    let mut seen = BTreeSet::<Vec<Vec<u8>>>::new();
    wait_for("a pulse that began after the copy", || {
        seen.insert(pulses());
        (seen.len() > PULSES_TO_WAIT_FOR).then_some(())
    });
    cluster.stop();
    etcd.restore(&keys);
    up_is_refused(&["--etcd", &members, "--etcd-prefix", "p", "--deep-storage", &text(&deep)], &["is an old copy"]);
}

#[test]
fn a_node_on_a_copy_of_deep_storage_or_with_its_files_in_one_is_refused() {
    let (mut cluster, other) = (cluster(&["--no-restart"]), tempfile::tempdir().unwrap());
    cluster.stop();
    copy(&cluster.dir().join("deep"), &other.path().join("data"));
    cluster.restart();
    for name in ["server-0", "ingester-0"] {
        cluster.signal(name, libc::SIGKILL);
        let on_copy = cluster.node_command(name, &[("--deep-storage", &text(&other.path().join("data")))]);
        refused(on_copy, &[], &["not the one that the coordinators use"]);
        refused(cluster.node_command(name, &[("--dir", &text(other.path()))]), &[], &["it holds a deep storage"]);
    }
}

#[test]
fn a_directory_that_was_moved_resumes() {
    let mut cluster = cluster(&[]);
    run(cluster.command(), &["produce", "t"], &events(0..100)).unwrap();
    cluster.stop();
    let mut moved = Cluster::start(BATON, &[]);
    moved.stop();
    fs::remove_dir_all(moved.dir()).unwrap();
    fs::rename(cluster.dir(), moved.dir()).unwrap();
    moved.restart();
    wait_for_count(|| moved.command(), 100);
}

#[test]
fn a_backup_with_a_gap_among_its_last_commits_is_taken_over() {
    let mut cluster = cluster(&[]);
    baton(&cluster, &["load", "t", &file(&cluster, "a.ndjson", events(0..100))]);
    cluster.stop();
    let deep = cluster.dir().join("deep");
    let last = files_in(&deep.join("sequence/commits")).pop_last().unwrap();
    let head: u64 = Path::new(&last).file_stem().unwrap().to_str().unwrap().parse().unwrap();
    fs::copy(&last, deep.join(format!("sequence/commits/{:016}.claim", head + 2))).unwrap();
    let take_over = ["catalog", "take-over", "--deep-storage", &text(&deep)];
    refused(Command::new(BATON), &take_over, &["nothing was changed"]);
    let (confirmed, commits) = ([&take_over[..], &["--yes"]].concat(), files_in(&deep.join("sequence/commits")));
    fs::rename(deep.join("segments"), deep.join("elsewhere")).unwrap();
    fs::create_dir(deep.join("segments")).unwrap();
    refused(Command::new(BATON), &confirmed, &["Nothing was changed"]);
    assert_eq!(files_in(&deep.join("sequence/commits")), commits);
    fs::rename(deep.join("elsewhere"), deep.join("segments")).unwrap();
    run(Command::new(BATON), &confirmed, "").unwrap();
    cluster.restart();
    wait_for_count(|| cluster.command(), 100);
}

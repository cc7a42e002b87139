//! When storage refuses or a node was started wrongly, `baton status` names the cause and what ends it.

use crate::*;
use baton_testkit::{ConditionalPuts, Etcd, Process, S3, S3Fault, free_port};

/// Waits until `baton status` says all of `told`, whether or not it succeeds.
#[track_caller]
fn wait_for_status(cluster: &Cluster, told: &[&str]) {
    wait_for(&format!("status to say {told:?}"), || {
        let said = run(cluster.command(), &["status"], "").unwrap_or_else(|(_, error)| error);
        told.iter().all(|words| said.contains(words)).then_some(())
    });
}

fn wait_for_no_problem(cluster: &Cluster) {
    wait_for("the problems to end", || (cluster.get("/v1/status").1["problems"] == json!([])).then_some(()));
}

fn cluster_on(s3: &S3, flags: &[&str]) -> Cluster {
    let cluster = Cluster::start_with(BATON, &[&["--deep-storage", "s3://baton/p"], flags].concat(), s3.variables());
    run(cluster.command(), &["table", "create", "-"], &table("t").to_string()).unwrap();
    cluster
}

#[test]
fn a_full_etcd() {
    let etcd = Etcd::start();
    let cluster = cluster(&["--etcd", &etcd.endpoints().join(",")]);
    etcd.set_full(true);
    run(cluster.command(), &["produce", "t"], &events(0..100)).unwrap();
    wait_for_status(&cluster, &["database space exceeded", "etcdctl alarm disarm"]);
    etcd.set_full(false);
    wait_for_count(|| cluster.command(), 100);
    wait_for_no_problem(&cluster);
}

#[test]
fn forbidden_deletions_and_full_deep_storage_beside_etcd() {
    let (etcd, s3) = (Etcd::start(), S3::start(ConditionalPuts::Atomic));
    let cluster = cluster_on(&s3, &["--etcd", &etcd.endpoints().join(","), "--garbage-grace", "5s"]);
    s3.set_fault(Some(S3Fault::ForbidsDeletions));
    run(cluster.command(), &["produce", "t"], &events(0..100)).unwrap();
    wait_for_status(&cluster, &["AccessDenied", "s3:DeleteObject"]);
    s3.set_fault(None);
    wait_for_no_problem(&cluster);

    s3.set_fault(Some(S3Fault::IsFull));
    run(cluster.command(), &["produce", "t"], &events(100..200)).unwrap();
    wait_for_status(&cluster, &["StorageFull", "free some space"]);
    s3.set_fault(None);
    wait_for_count(|| cluster.command(), 200);
}

#[test]
fn forbidden_listings() {
    let (etcd, s3) = (Etcd::start(), S3::start(ConditionalPuts::Atomic));
    let cluster = cluster_on(&s3, &["--etcd", &etcd.endpoints().join(","), "--garbage-grace", "5s"]);
    s3.set_fault(Some(S3Fault::ForbidsListings));
    wait_for_status(&cluster, &["cannot list deep storage", "AccessDenied"]);
    s3.set_fault(None);
    wait_for_no_problem(&cluster);
}

#[test]
fn full_deep_storage_in_which_no_coordinator_can_begin_to_lead() {
    let s3 = S3::start(ConditionalPuts::Atomic);
    let mut cluster = cluster_on(&s3, &["--no-restart"]);
    s3.set_fault(Some(S3Fault::IsFull));
    cluster.signal("coordinator-0", libc::SIGKILL);
    let _coordinator = Process::start(cluster.node_command("coordinator-0", &[]), &cluster.dir().join("again.log"));
    cluster.signal("broker-0", libc::SIGKILL);
    cluster.start_node("broker-0");
    wait_for_status(&cluster, &["no leading coordinator", "StorageFull", "free some space"]);
    s3.set_fault(None);
    wait_for_no_problem(&cluster);
}

#[test]
fn two_nodes_with_one_name_and_a_node_with_an_empty_deep_storage() {
    let cluster = cluster(&[]);
    let [dir, empty] = ["new", "empty"].map(|name| cluster.dir().join(name).display().to_string());
    let [listen, http] = [0; 2].map(|_| format!("127.0.0.1:{}", free_port()));
    let start = |more: &[(&str, &str)]| {
        let changes = [&[("--dir", &*dir), ("--listen", &listen), ("--http", &http)], more].concat();
        Process::start(cluster.node_command("server-0", &changes), &cluster.dir().join("new.log"))
    };
    let twin = start(&[]);
    wait_for_status(&cluster, &["two nodes are called server-0", &listen, "another --name"]);
    drop(twin);
    wait_for_no_problem(&cluster);

    let _astray = start(&[("--name", "astray"), ("--deep-storage", &empty)]);
    wait_for_status(&cluster, &["astray", "--deep-storage holds no cluster"]);
}

//! A real Kafka that loses, damages or replaces its log, or loses its brokers: what an operator sees, and can do.

use super::*;
use baton_testkit::Kafka;
use baton_types::{Env, SystemEnv};
use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
};

const INGESTERS: [&str; 2] = ["ingester-0", "ingester-1"];

fn spec(address: &str) -> String {
    let mut spec = table_of_millis();
    spec["source"] = json!({"kafka": address});
    spec.to_string()
}

/// With a table `t` that reads the topic `t`.
fn reading(kafka: &Kafka) -> Cluster {
    let cluster = Cluster::start(BATON, &[]);
    run(cluster.command(), &["table", "create", "-"], &spec(&kafka.address())).unwrap();
    cluster
}

fn send(kafka: &Kafka, partition: u32, numbers: Range<u64>) {
    kafka.producer(&[]).send("t", partition, events(numbers).lines());
}

/// Waits until the table has this many events, which must all differ.
#[track_caller]
fn wait_for_events(cluster: &Cluster, count: u64) {
    let counts = || rows(cluster.command(), "SELECT COUNT(*), COUNT(DISTINCT n) FROM t");
    let found = wait_for("the events", || Some(counts()).filter(|found| found[0][0].as_u64() >= Some(count)));
    assert_eq!(found, json!([[count, count]]));
}

fn status(cluster: &Cluster) -> Value {
    cluster.get("/v1/status").1["tables"][0].clone()
}

fn wait_for_state(cluster: &Cluster, partition: usize, state: &str, reason: &str) {
    wait_for(&format!("partition {partition} to be {state}: {reason}"), || {
        let now = &status(cluster)["partitions"][partition];
        (now["state"] == state && now["reason"].as_str().unwrap_or_default().contains(reason)).then_some(())
    });
}

/// Runs the command that the status names.
fn skip(cluster: &Cluster, partition: usize) {
    let command = format!("baton table skip t {partition}");
    assert!(baton(cluster, &["status"]).contains(&command));
    baton(cluster, &["table", "skip", "t", &partition.to_string(), "--yes"]);
}

fn signal_ingesters(cluster: &mut Cluster, signal: i32) {
    INGESTERS.into_iter().for_each(|node| cluster.signal(node, signal));
}

fn first_segment(kafka: &Kafka, partition: u32) -> PathBuf {
    kafka.disk().join(format!("t-{partition}/{:020}.log", 0))
}

#[test]
fn an_unclean_election_stops_a_partition_until_it_is_skipped_and_then_no_event_is_missed() {
    let mut kafka = Kafka::start_brokers(3);
    kafka.create_topic_on("t", &[&[1, 2], &[1, 2]], &[("unclean.leader.election.enable", "true")]);
    send(&kafka, 0, 0..1_000);
    send(&kafka, 1, 1_000..2_000);
    kafka.kill_broker(2);
    kafka.wait_for_in_sync("t", 1);
    send(&kafka, 0, 2_000..4_000);
    send(&kafka, 1, 4_000..6_000);
    // It reads each partition at once, so no checkpoint ends where the logs will part.
    let mut cluster = reading(&kafka);
    wait_for_events(&cluster, 6_000);

    // Partition 0 has passed the saved offset by the time that the ingesters wake, and partition 1 has not.
    signal_ingesters(&mut cluster, libc::SIGSTOP);
    kafka.kill_broker(1);
    kafka.restart_broker(2);
    send(&kafka, 0, 6_000..11_000);
    signal_ingesters(&mut cluster, libc::SIGCONT);
    for partition in 0..2 {
        wait_for_state(&cluster, partition, "stopped", "from offset 1000 to 3000");
    }

    send(&kafka, 1, 11_000..16_000);
    cluster.restart();
    for partition in 0..2 {
        wait_for_state(&cluster, partition, "stopped", "from offset 1000 to 3000");
    }
    assert_eq!((&status(&cluster)["lag"], &cluster.get("/v1/status").1["settled"]), (&Value::Null, &json!(false)));
    wait_for_events(&cluster, 6_000);
    // No bookmark is intact, so only the operator can know that the first thousand events are those that were read.
    wait_for_state(&cluster, 0, "stopped", "--at-most-once");
    assert_eq!(cluster.post("/v1/tables/t/skip?dry_run=true", r#"{"partition": 0}"#).1["to"], 0);
    for partition in ["0", "1"] {
        baton(&cluster, &["table", "skip", "t", partition, "--at-most-once", "--yes"]);
    }
    wait_for_events(&cluster, 16_000);
    assert_eq!(cluster.get("/v1/tables/t/offsets").1["0"]["saved"], 6_000);
}

#[test]
fn a_tail_that_is_lost_and_filled_again_is_noticed_even_in_the_same_leader_epoch() {
    let mut kafka = Kafka::start();
    kafka.create_topic("t", 1);
    let mut cluster = reading(&kafka);
    send(&kafka, 0, 0..1_000);
    let synced = fs::metadata(first_segment(&kafka, 0)).unwrap().len();
    send(&kafka, 0, 1_000..2_000);
    wait_for_events(&cluster, 2_000);

    // All lose power, and Kafka and its producers are back first.
    cluster.kill_all();
    kafka.kill();
    fs::File::options().write(true).open(first_segment(&kafka, 0)).unwrap().set_len(synced).unwrap();
    kafka.restart();
    send(&kafka, 0, 2_000..5_000);
    cluster.restart();
    wait_for_state(&cluster, 0, "stopped", "diverged");
    // Kafka has kept its metadata, so the new events are in a new epoch.
    baton(&cluster, &["table", "skip", "t", "0", "--at-most-once", "--yes"]);
    wait_for_events(&cluster, 5_000);

    // Kafka starts twice from the same disk, and so begins the same epoch twice. The ingesters only see it reconnect.
    kafka.kill();
    let backup = tempfile::tempdir().unwrap();
    assert!(Command::new("cp").arg("-aT").args([&kafka.disk(), backup.path()]).status().unwrap().success());
    kafka.restart();
    send(&kafka, 0, 5_000..6_000);
    wait_for_events(&cluster, 6_000);
    signal_ingesters(&mut cluster, libc::SIGSTOP);
    kafka.kill();
    fs::remove_dir_all(kafka.disk()).unwrap();
    fs::rename(backup.path(), kafka.disk()).unwrap();
    kafka.restart();
    send(&kafka, 0, 6_000..9_000);
    signal_ingesters(&mut cluster, libc::SIGCONT);
    wait_for_state(&cluster, 0, "stopped", "diverged");
    skip(&cluster, 0);
    wait_for_events(&cluster, 9_000);
}

#[test]
fn other_events_are_noticed_although_the_last_one_that_was_read_is_written_again_exactly() {
    let mut kafka = Kafka::start();
    kafka.create_topic("t", 1);
    kafka.kill();
    let (backup, now) = (tempfile::tempdir().unwrap(), SystemEnv.now());
    let copy =
        |from: &Path, to: &Path| assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
    let send_with_one_time = |kafka: &Kafka, numbers| {
        kafka.producer(&[]).with_timestamp(now).send("t", 0, (events(numbers) + &events(99..100)).lines())
    };
    copy(&kafka.disk(), backup.path());
    kafka.restart();
    send_with_one_time(&kafka, 0..99);
    let mut cluster = reading(&kafka);
    wait_for_events(&cluster, 100);

    cluster.kill_all();
    kafka.kill();
    fs::remove_dir_all(kafka.disk()).unwrap();
    copy(backup.path(), &kafka.disk());
    kafka.restart();
    send_with_one_time(&kafka, 100..199);
    cluster.restart();
    wait_for_state(&cluster, 0, "stopped", "from offset 0 to 100 are not those that were read");
    skip(&cluster, 0);
    let distinct = || rows(cluster.command(), "SELECT COUNT(DISTINCT n) FROM t");
    wait_for("the other events", || (distinct() == json!([[199]])).then_some(()));
}

#[test]
fn a_new_leader_epoch_with_nothing_left_to_compare_is_noted_and_stops_nothing() {
    let mut kafka = Kafka::start();
    kafka.create_topic("t", 2);
    let mut cluster = reading(&kafka);
    (0..2).for_each(|partition| send(&kafka, partition, u64::from(partition) * 10..u64::from(partition + 1) * 10));
    wait_for_events(&cluster, 20);
    cluster.kill_all();
    kafka.restart();
    kafka.delete_records_before("t", 0, 10);
    kafka.delete_records_before("t", 1, 9);
    send(&kafka, 0, 20..30);
    send(&kafka, 1, 30..40);
    cluster.restart();
    wait_for_events(&cluster, 40);
    let table = status(&cluster);
    assert_eq!([0, 1].map(|partition| table["partitions"][partition]["unverified_at"].is_string()), [true, false]);
    assert!(table["problem"].is_null() && baton(&cluster, &["status"]).contains("unverified_at"));
}

#[test]
fn a_trimmed_or_compacted_topic_raises_no_alarm() {
    let mut kafka = Kafka::start();
    let compacted = [("cleanup.policy", "compact,delete"), ("segment.ms", "100"), ("min.cleanable.dirty.ratio", "0")];
    kafka.create_topic_on("t", &[&[1], &[1]], &compacted);
    let mut cluster = reading(&kafka);
    let send_keyed = |kafka: &Kafka, partition, key: &str, numbers: Range<u64>| {
        let events = numbers.map(|n| format!(r#"{{"s":"{key}","__time":{n},"n":{n}}}"#));
        kafka.producer(&[]).with_keys(r#"{"s":"key""#.len()).send("t", partition, events);
    };
    // The topic's compaction may keep some of these from being read, but never the last.
    send_keyed(&kafka, 0, "one", 0..1);
    send_keyed(&kafka, 0, "old", 1..2);
    send_keyed(&kafka, 1, "one", 2..3);
    wait_for_events(&cluster, 3);

    cluster.kill_all();
    kafka.restart();
    kafka.delete_records_before("t", 1, 1);
    send_keyed(&kafka, 1, "two", 3..4);
    send_keyed(&kafka, 0, "old", 4..5);
    let mut next = 5;
    wait_for("the last record that was read to be compacted away", || {
        send_keyed(&kafka, 0, &format!("{next:03}"), next..next + 1);
        next += 1;
        let segments = fs::read_dir(kafka.disk().join("t-0")).unwrap().flatten().map(|entry| entry.path());
        let logs = segments.filter(|path| path.extension().is_some_and(|it| it == "log"));
        let bytes = logs.map(fs::read).collect::<Result<Vec<_>, _>>().ok()?.concat();
        (!String::from_utf8_lossy(&bytes).contains(r#""n":1}"#)).then_some(())
    });
    cluster.restart();
    wait_for_events(&cluster, next);
}

#[test]
fn ingestion_goes_on_with_any_one_broker_dead_and_an_unknown_lag_is_not_zero() {
    let mut kafka = Kafka::start_brokers(3);
    kafka.create_topic_on("t", &[&[1, 2], &[2, 1]], &[]);
    let (cluster, mut sent) = (reading(&kafka), 0);
    let mut send_and_see = |kafka: &Kafka| {
        for partition in 0..2 {
            send(kafka, partition, sent..sent + 100);
            sent += 100;
        }
        wait_for_events(&cluster, sent);
    };
    send_and_see(&kafka);
    for broker in [3, 1, 2] {
        kafka.kill_broker(broker);
        send_and_see(&kafka);
        kafka.restart_broker(broker);
        kafka.wait_for_in_sync("t", 2);
    }
    send_and_see(&kafka);
    wait_for("no lag", || (status(&cluster)["lag"] == 0).then_some(()));

    // Broker 3 still describes the topic, but nobody can say where its partitions end.
    kafka.kill_broker(1);
    kafka.kill_broker(2);
    wait_for_state(&cluster, 0, "slowed", "");
    wait_for("an unknown lag", || status(&cluster)["lag"].is_null().then_some(()));
    assert!(baton(&cluster, &["status"]).contains("unknown"));
    let metrics = cluster.request("GET", "/metrics", &[], b"").1;
    assert!(metrics.contains("baton_table_lag_unknown{table=\"t\"} 1") && !metrics.contains("baton_table_lag{"));
}

#[test]
fn a_skip_passes_a_damaged_batch_and_the_partitions_that_a_new_topic_lacks() {
    let kafka = Kafka::start();
    kafka.create_topic("t", 2);
    let in_batches = kafka.producer(&[("batch.num.messages", "100"), ("linger.ms", "20000")]);
    in_batches.send("t", 0, events(0..1_000).lines());
    send(&kafka, 1, 1_000..1_100);
    let mut segment = fs::read(first_segment(&kafka, 0)).unwrap();
    let at = segment.windows(8).position(|bytes| bytes == br#""n":350}"# || bytes == br#""n":350,"#).unwrap();
    segment[at] ^= 1;
    fs::File::options().write(true).open(first_segment(&kafka, 0)).unwrap().write_all(&segment).unwrap();
    let mut cluster = reading(&kafka);
    wait_for_state(&cluster, 0, "stopped", "offsets 300 to 400 is damaged");
    skip(&cluster, 0);
    wait_for_events(&cluster, 1_000);

    cluster.kill_all();
    kafka.delete_topic("t");
    kafka.create_topic("t", 1);
    send(&kafka, 0, 2_000..2_010);
    cluster.restart();
    wait_for_state(&cluster, 0, "stopped", "created again");
    wait_for_state(&cluster, 1, "stopped", "does not have this partition");
    (0..2).for_each(|partition| skip(&cluster, partition));
    wait_for_events(&cluster, 1_010);
    wait_for_state(&cluster, 1, "reading", "");
    wait_for("a clean status", || Some(status(&cluster)).filter(|it| it["lag"] == 0 && it["problem"].is_null()));
}

#[test]
fn a_new_address_is_followed_and_one_of_another_cluster_stops_the_table() {
    let (kafka, other) = (Kafka::start(), Kafka::start());
    for (kafka, numbers) in [(&kafka, 0..100), (&other, 1_000..1_200)] {
        kafka.create_topic("t", 1);
        send(kafka, 0, numbers);
    }
    let cluster = reading(&kafka);
    let move_to = |kafka: &Kafka| run(cluster.command(), &["table", "update", "-"], &spec(&kafka.address())).unwrap();
    wait_for_events(&cluster, 100);

    // A mistake can be taken back.
    move_to(&other);
    wait_for_state(&cluster, 0, "stopped", "another Kafka cluster");
    move_to(&kafka);
    wait_for_state(&cluster, 0, "stopped", "loses nothing");
    skip(&cluster, 0);
    send(&kafka, 0, 100..110);
    wait_for_events(&cluster, 110);

    move_to(&other);
    wait_for_state(&cluster, 0, "stopped", "another Kafka cluster");
    skip(&cluster, 0);
    wait_for_events(&cluster, 310);

    // So can a skip: the first cluster is read on from where it was left.
    send(&kafka, 0, 110..120);
    move_to(&kafka);
    wait_for_state(&cluster, 0, "stopped", "reads on from offset 110");
    skip(&cluster, 0);
    wait_for_events(&cluster, 320);
}

#[test]
fn a_wrong_password_is_named_and_so_is_its_remedy() {
    let dir = tempfile::tempdir().unwrap();
    let (certs, properties) = (dir.path().join("certs"), dir.path().join("kafka").display().to_string());
    run(Command::new(BATON), &["certs", &certs.display().to_string()], "").unwrap();
    let kafka = Kafka::start_secured(&certs, "baton", "right");
    kafka.create_topic("t", 2);
    send(&kafka, 0, 0..10);
    let set_password = |password: &str| {
        let login = format!("sasl.mechanism=PLAIN\nsasl.username=baton\nsasl.password={password}");
        let trust = format!("ssl.ca.location={}", certs.join("ca.pem").display());
        fs::write(&properties, format!("security.protocol=SASL_SSL\n{login}\n{trust}")).unwrap();
    };
    set_password("wrong");
    let mut cluster = Cluster::start(BATON, &["--kafka-properties", &properties]);
    run(cluster.command(), &["table", "create", "-"], &spec(&kafka.secured_address())).unwrap();
    let is_named =
        |status: &str| status.contains("Invalid username or password") && status.contains("--kafka-properties");
    wait_for("the cause", || is_named(&baton(&cluster, &["status"])).then_some(()));
    set_password("right");
    cluster.restart();
    wait_for_events(&cluster, 10);
}

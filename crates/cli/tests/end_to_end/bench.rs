//! `baton bench` itself: its check passes on a sound run, and fails if one event is lost.

use crate::support::start_cluster;
use baton_testkit::{Cluster, Kafka};
use serde_json::Value;
use std::{thread, time::Duration};

/// Its exit code, and the JSON in its last line.
fn bench(cluster: &Cluster, words: &str) -> (Option<i32>, Value) {
    let output = cluster.command().current_dir(cluster.dir()).arg("bench").args(words.split(' ')).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    let last = serde_json::from_str(printed.lines().last().unwrap_or("")).unwrap_or_else(|_| panic!("{output:?}"));
    (output.status.code(), last)
}

#[test]
fn estimates_over_a_sampled_history_hold_what_its_distributions_give() {
    let cluster = start_cluster(&[]);
    let load =
        "load --rows 200e6 --sampled-one-in 4096 --days 400 --end 2026-01-01T00:00:00Z --chunk 2s --partitions 3";
    assert_eq!(bench(&cluster, load).0, Some(0));
    // The windows must reach back to the history, whatever the date is.
    let (code, summary) =
        bench(&cluster, "run --events-per-s 1000 --viewers 20 --span 36500d --qps 200 --seconds 4 --warmup 1");
    assert_eq!((code, &summary["wrong"], &summary["steps"][0]["errors"]), (Some(0), &0.into(), &0.into()), "{summary}");
    assert!(summary["estimated_cells"].as_u64() > Some(0), "{summary}");
}

#[test]
fn the_benchmark_tells_right_from_wrong() {
    let cluster = start_cluster(&[]);
    let bench = |words: &str| bench(&cluster, words);
    assert_eq!(bench("load --rows 20000 --days 30 --chunk 2s --partitions 3").0, Some(0));
    let run = "run --events-per-s 1000 --late 0.05 --burst 3 --viewers 20 --turnover 1 --qps 40 --seconds 5 --warmup 1";

    let (code, summary) = bench(run);
    assert_eq!((code, &summary["wrong"], &summary["steps"][0]["errors"]), (Some(0), &0.into(), &0.into()), "{summary}");
    assert!(summary["checked"].as_u64() > Some(20), "{summary}");

    let (code, summary) = bench(&format!("{run} --spoil"));
    assert!(code == Some(1) && summary["wrong"].as_u64() > Some(0), "{summary}");
}

#[test]
fn every_event_lands_once_although_kafka_is_killed_with_batches_under_way() {
    let (mut kafka, cluster) = (Kafka::start(), start_cluster(&[]));
    let bench = |words: &str| bench(&cluster, words);
    assert_eq!(bench(&format!("load --rows 1000 --partitions 3 --dedupe 10m --kafka {}", kafka.address())).0, Some(0));
    let (code, summary) = thread::scope(|threads| {
        let run = threads.spawn(|| bench("run --events-per-s 2000 --qps 10 --viewers 2 --seconds 12 --warmup 0"));
        thread::sleep(Duration::from_secs(4));
        kafka.signal_broker(1, libc::SIGSTOP);
        thread::sleep(Duration::from_secs(1));
        kafka.kill();
        kafka.restart();
        run.join().unwrap()
    });
    // The line `all` is the count of every event.
    assert_eq!(
        (code, &summary["wrong"], &summary["checked_by_line"]["all"]),
        (Some(0), &0.into(), &1.into()),
        "{summary}"
    );
}

#[test]
fn drivers_are_merged_and_judged_once_the_cluster_is_gone_and_nodes_have_timed_each_phase() {
    let mut cluster = start_cluster(&[]);
    assert_eq!(bench(&cluster, "load --rows 20000 --days 30 --partitions 3").0, Some(0));
    let ask = "--viewers 10 --qps 40 --seconds 5 --warmup 0";
    assert_eq!(bench(&cluster, &format!("run --events-per-s 1000 --spoil --save spoilt {ask}")).0, Some(0));
    // These windows end before the event that was spoilt.
    let ask = |shard| bench(&cluster, &format!("ask {ask} --behind 1h --shard {shard}/2 --save {shard}"));
    let apart =
        thread::scope(|threads| [0, 1].map(|shard| threads.spawn(move || ask(shard))).map(|it| it.join().unwrap().1));

    let scrape = |node: &Value| {
        cluster.get(&format!("{}/metrics", node["url"].as_str().unwrap())).1.as_str().unwrap().to_owned()
    };
    let metrics: String = cluster.nodes().iter().map(scrape).collect();
    let of_queries =
        "all door pin planning scans finishing half_answered most_answered last_answered last_cpu last_waiting merging";
    let of_events = "log reading encoding queued writing commit learning";
    for (kind, phases) in [("query", of_queries), ("event", of_events), ("scan", "all cpu queued")] {
        for phase in phases.split(' ') {
            let name = format!("baton_{kind}_phase_seconds_count{{phase=\"{phase}\"");
            assert!(metrics.lines().any(|line| line.starts_with(&name) && !line.ends_with(" 0")), "{name}");
        }
    }

    cluster.stop();
    let (code, merged) = bench(&cluster, "judge 0 1");
    let count = |summary: &Value| summary["steps"][0]["latency_ms"]["all"]["count"].as_u64().unwrap();
    assert_eq!((code, &merged["wrong"], &merged["steps"][0]["qps"]), (Some(0), &0.into(), &40.into()), "{merged}");
    assert_eq!(count(&merged), apart.iter().map(count).sum::<u64>());
    assert!(merged["checked"].as_u64() > Some(20), "{merged}");
    assert_eq!(bench(&cluster, "judge spoilt").0, Some(1));
}

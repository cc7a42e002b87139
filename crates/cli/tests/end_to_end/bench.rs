//! `baton bench` itself: its check passes on a sound run, and fails if one event is lost.

use crate::support::start_cluster;
use baton_testkit::Cluster;
use serde_json::Value;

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

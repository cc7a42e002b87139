//! `baton bench` itself: its check passes on a sound run, and fails if one event is lost.

use crate::support::start_cluster;
use serde_json::Value;

#[test]
fn the_benchmark_tells_right_from_wrong() {
    let cluster = start_cluster(&[]);
    let bench = |words: &str| {
        let output = cluster.command().current_dir(cluster.dir()).arg("bench").args(words.split(' ')).output().unwrap();
        let printed = String::from_utf8_lossy(&output.stdout);
        let last: Value =
            serde_json::from_str(printed.lines().last().unwrap_or("")).unwrap_or_else(|_| panic!("{output:?}"));
        (output.status.code(), last)
    };
    assert_eq!(bench("load --rows 20000 --days 30 --chunk 2s --partitions 3").0, Some(0));
    let run = "run --events-per-s 1000 --late 0.05 --burst 3 --viewers 20 --turnover 1 --qps 40 --seconds 5 --warmup 1";

    let (code, summary) = bench(run);
    assert_eq!((code, &summary["wrong"], &summary["steps"][0]["errors"]), (Some(0), &0.into(), &0.into()), "{summary}");
    assert!(summary["checked"].as_u64() > Some(20), "{summary}");

    let (code, summary) = bench(&format!("{run} --spoil"));
    assert!(code == Some(1) && summary["wrong"].as_u64() > Some(0), "{summary}");
}

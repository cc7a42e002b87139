//! From the log, through checkpoints, seals and handoffs, to answers.

use crate::support::{CENSUS, Mode, Site, TOTALS, eventually, ndjson, rows::now};
use baton_testkit::Kafka;
use serde_json::{Value, json};

/// Feeds and asks in turns until `cut` has moved that often. Every answer must equal the log up to its own offsets.
fn ask_across_handoffs(site: &mut Site, handoffs: usize, mut feed: impl FnMut(&mut Site, usize)) {
    let (mut cuts, mut seen) = (json!({}), 0);
    eventually("enough handoffs have happened", || {
        feed(site, seen);
        let recent =
            format!("SELECT COUNT(*), SUM(id) FROM t WHERE __time >= @{}@ AND __time < @{}@", now() - 6_000, now());
        let any = site.dice.panel().replace("{window}", "TRUE");
        [CENSUS, TOTALS, &recent, &any].into_iter().for_each(|sql| site.check(sql));
        for (partition, tail) in site.cluster.get("/v1/tables/t/offsets").1.as_object().unwrap() {
            seen += usize::from(tail["cut"].as_u64() > cuts[partition].as_u64().or(Some(0)));
            cuts[partition] = tail["cut"].clone();
        }
        seen >= handoffs
    });
}

#[test]
fn answers_equal_the_builtin_log_across_handoffs() {
    let mut site = Site::start(json!({}), &[]);
    ask_across_handoffs(&mut site, 50, |site, _| site.trickle(40));
    site.settle();
}

#[test]
fn answers_equal_kafka_across_handoffs() {
    let kafka = Kafka::start();
    kafka.create_topic("events", 4);
    let mut site = Site::start(json!({"source": {"kafka": kafka.address(), "topic": "events"}}), &[]);
    let plain = ["none", "gzip", "snappy", "lz4", "zstd"].map(|codec| kafka.producer(&[("compression.type", codec)]));
    let transactional = kafka.producer(&[("transactional.id", "test"), ("compression.type", "lz4")]);
    let records = |rows: &[Value]| rows.iter().map(Value::to_string).collect::<Vec<_>>();

    // A transaction stays open over several turns, with plain records and answers in between.
    let mut uncommitted: Vec<(u32, Vec<u64>, Vec<Value>)> = Vec::new();
    let (mut partitions, mut newcomer, mut transactions) = (4, None, 0);
    ask_across_handoffs(&mut site, 50, |site, handoffs| {
        if handoffs >= 15 && newcomer.is_none() {
            kafka.grow_topic("events", 6);
            newcomer = Some(kafka.producer(&[]));
            partitions = 6;
        }
        let (partition, rows) = (site.dice.below(partitions) as u32, site.dice.fresh_rows(30));
        let producer = newcomer.as_ref().filter(|_| partition >= 4).unwrap_or(&plain[site.dice.below(5) as usize]);
        site.logged(partition, producer.send("events", partition, records(&rows)), &rows);

        if uncommitted.is_empty() {
            transactional.begin();
        }
        let (partition, rows) = (site.dice.below(4) as u32, site.dice.fresh_rows(10));
        uncommitted.push((partition, transactional.send("events", partition, records(&rows)), rows));
        if uncommitted.len() == 3 {
            transactions += 1;
            if transactions % 3 == 1 {
                transactional.abort();
                uncommitted.clear();
            } else {
                transactional.commit();
                uncommitted.drain(..).for_each(|(partition, offsets, rows)| site.logged(partition, offsets, &rows));
            }
        }
    });
    if !uncommitted.is_empty() {
        transactional.abort();
    }
    for partition in 4..6 {
        let rows = site.dice.fresh_rows(5);
        site.logged(partition, newcomer.as_ref().unwrap().send("events", partition, records(&rows)), &rows);
    }
    assert!(transactions >= 2);
    site.settle();
}

#[test]
fn killing_every_process_loses_nothing_and_repeats_nothing() {
    let mut site = Site::start(json!({}), &[]);
    let history = site.dice.rows(2_000, |dice| dice.time());
    site.load(&history);
    for _ in 0..3 {
        ask_across_handoffs(&mut site, 8, |site, _| site.trickle(40));
        // The log has acknowledged these, but they cannot all be saved yet.
        (0..8).for_each(|_| site.trickle(100));
        site.cluster.kill_all();
        site.cluster.restart();
        eventually("the cluster answers again", || site.ask(CENSUS, Mode::ALL[3]).0 == 200);
        site.check(CENSUS);
    }
    site.settle();
}

#[test]
fn bad_events_are_kept_and_skipped() {
    let mut site = Site::start(json!({}), &[]);
    let oversized = json!({"__time": 0, "label": "x".repeat(2 << 20)}).to_string();
    let bad = [
        ("{\"__time\": 0, \"id\": 5", "malformed"),
        ("[1, 2]", "object"),
        ("{\"id\": 1}", "__time"),
        ("{\"__time\": \"yesterday\"}", "__time"),
        ("{\"__time\": 0, \"small\": \"7.5\"}", "small"),
        ("{\"__time\": 0, \"big\": 9223372036854775808}", "big"),
        ("{\"__time\": 0, \"tenant\": \"ghost\", \"flag\": 2}", "flag"),
        (&oversized, "limit"),
    ];
    let mut offsets = Vec::new();
    for (line, _) in bad {
        let good = site.dice.fresh_rows(2);
        let first = site.append_lines(1, &format!("{}{line}\n{}", ndjson(&good[..1]), ndjson(&good[1..])));
        site.logged(1, [first, first + 2], &good);
        offsets.push(first + 1);
    }
    // A checkpoint of nothing but rejects must move on too.
    site.append_lines(2, "rubbish");
    site.settle();

    assert_eq!(site.cluster.get("/v1/status").1["tables"][0]["rejected"], bad.len() + 1);
    let kept = site.rows("SELECT log_offset, reason, event FROM sys.rejected WHERE log_partition = 1 ORDER BY 1");
    assert_eq!(kept.len(), bad.len());
    for ((row, offset), (line, reason)) in kept.iter().zip(offsets).zip(bad) {
        assert_eq!(row[0], offset);
        assert!(row[1].as_str().unwrap().contains(reason), "{row:?}");
        assert!(row[2].as_str().unwrap().starts_with(&line[..6]), "{row:?}");
    }
}

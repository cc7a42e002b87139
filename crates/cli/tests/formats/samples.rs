//! This build on what each release's own binary has written, which is in the folder of that release's name.

use baton_catalog::{Catalog, decode, encode};
use baton_scan::{Input, Limits, Partial, run_here};
use baton_segment::Segment;
use baton_storage::{FIRST_SNAPSHOTS, FileSequence, Read, Sequence};
use baton_testkit::{Cluster, wait_for};
use baton_types::{
    Column, ColumnType, Format,
    scan::{Aggregate, Expr, Filter, Function, Order, Output, Scan, Top},
};
use serde_json::{Value, json};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    process::Command,
};

const RELEASES: [&str; 5] = ["0.2", "0.3", "0.3.1", "0.4", "0.4.1"];
/// These rounded every quantile.
const WITH_COARSE_SKETCHES: [&str; 2] = ["0.2", "0.3"];
/// As in `scripts/make-release-sample`.
const ADMIN_TOKEN: &str = "the-admin-token-of-every-release-sample";

fn sample(release: &str, name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats").join(release).join(name)
}

fn unpack_cluster(release: &str, dir: &Path) {
    let archive = sample(release, "cluster.tar.gz");
    assert!(Command::new("tar").arg("-xzf").arg(archive).arg("-C").arg(dir).status().unwrap().success());
}

/// A cluster of this build, on the disks of one that the release left.
fn resume(release: &str) -> Cluster {
    let mut cluster = Cluster::start(env!("CARGO_BIN_EXE_baton"), &["--servers", "1", "--ingesters", "1"]);
    cluster.stop();
    for entry in fs::read_dir(cluster.dir()).unwrap().map(|entry| entry.unwrap().path()).filter(|it| it.is_dir()) {
        fs::remove_dir_all(entry).unwrap();
    }
    fs::remove_file(cluster.dir().join("cluster")).unwrap();
    unpack_cluster(release, cluster.dir());
    let token_file = cluster.dir().join("admin.token");
    fs::write(&token_file, ADMIN_TOKEN).unwrap();
    cluster.restart_with(&[("BATON_ADMIN_TOKEN_FILE", token_file.to_str().unwrap())]);
    cluster
}

fn send_as(token: &str, cluster: &Cluster, method: &str, path: &str, body: &str) -> (u16, Value) {
    let (code, reply) =
        cluster.request(method, path, &[("Authorization", &format!("Bearer {token}"))], body.as_bytes());
    (code, serde_json::from_str(&reply).unwrap())
}

fn post(cluster: &Cluster, path: &str, body: &str) -> (u16, Value) {
    send_as(ADMIN_TOKEN, cluster, "POST", path, body)
}

fn status(cluster: &Cluster) -> Value {
    send_as(ADMIN_TOKEN, cluster, "GET", "/v1/status", "").1
}

fn exact_median_score(cluster: &Cluster, country: &Value) -> f64 {
    let (_, reply) = post(cluster, "/v1/sql", r#"{"query": "SELECT country, score FROM bids"}"#);
    let rows = reply["rows"].as_array().unwrap().iter().filter(|row| row[0] == *country);
    let mut scores: Vec<_> = rows.filter_map(|row| row[1].as_f64()).collect();
    scores.sort_by(f64::total_cmp);
    scores[(scores.len() - 1) / 2]
}

/// A median is the exact one where raw rows remain, which releases before 0.3.1 had rounded.
fn require_answers(cluster: &Cluster, release: &str) {
    let answers = fs::read_to_string(sample(release, "answers.jsonl")).unwrap();
    for mut answer in answers.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()) {
        let is_median = answer["question"]["query"].as_str().unwrap().contains("APPROX_QUANTILE(score, 0.5) FROM bids");
        if is_median && WITH_COARSE_SKETCHES.contains(&release) {
            for row in answer["rows"].as_array_mut().unwrap() {
                let (rounded, exact) = (row[5].as_f64().unwrap(), exact_median_score(cluster, &row[0]));
                assert!((exact - rounded).abs() <= 0.008 * exact.abs(), "{exact} is far from {rounded}");
                row[5] = json!(exact);
            }
        }
        let token = answer["token"].as_str().unwrap_or(ADMIN_TOKEN);
        let (_, reply) = send_as(token, cluster, "POST", "/v1/sql", &answer["question"].to_string());
        assert_eq!(reply["rows"], answer["rows"], "{}: {reply}", answer["question"]);
    }
}

#[test]
fn a_released_cluster_gives_the_same_answers_before_and_after_its_upgrade_is_finished() {
    for release in RELEASES {
        let mut cluster = resume(release);
        let has_read_log =
            |status: &Value| status["tables"].as_array().is_some_and(|it| it.iter().all(|it| it["lag"] == 0));
        assert_eq!(
            wait_for("the log to be read", || Some(status(&cluster)).filter(has_read_log))["format"],
            json!(match release {
                "0.4.1" => Format::V0_4_1,
                "0.4" => Format::V0_4,
                _ => Format::PREVIOUS,
            })
        );
        require_answers(&cluster, release);

        assert_eq!(post(&cluster, "/v1/upgrade/finish", "").0, 200);
        cluster.restart();
        require_answers(&cluster, release);
        assert_eq!(status(&cluster)["format"], json!(Format::NEWEST));
    }
}

#[test]
fn a_new_option_is_refused_until_the_upgrade_is_finished() {
    let cluster = resume("0.3.1");
    let columns =
        json!([{"name": "__time", "type": "timestamp"}, {"name": "ends", "type": "long", "format": "epoch_ms"}]);
    let create = || post(&cluster, "/v1/tables", &json!({"name": "new", "columns": columns}).to_string());
    let (code, reply) = create();
    assert!(code == 400 && reply["message"].to_string().contains("baton upgrade finish"), "{reply}");
    wait_for("every node to report its release", || (post(&cluster, "/v1/upgrade/finish", "").0 == 200).then_some(()));
    assert_eq!(create().0, 200);
}

#[test]
fn a_backup_from_before_the_upgrade_was_finished_gets_added_partitions_back() {
    let mut cluster = resume("0.3");
    let (deep, backup) = (cluster.dir().join("deep"), cluster.dir().join("backup"));
    let columns = json!([{"name": "__time", "type": "timestamp"}]);
    let table = |count: u32| json!({"name": "grown", "columns": columns, "source": {"partitions": count}}).to_string();
    assert_eq!(post(&cluster, "/v1/tables", &table(1)).0, 200);
    cluster.stop();
    assert!(Command::new("cp").arg("-r").args([&deep, &backup]).status().unwrap().success());
    cluster.restart();
    wait_for("every node to report its release", || (post(&cluster, "/v1/upgrade/finish", "").0 == 200).then_some(()));
    assert_eq!(send_as(ADMIN_TOKEN, &cluster, "PUT", "/v1/tables/grown", &table(2)).0, 200);
    assert_eq!(post(&cluster, "/v1/tables/grown/events?partition=1", r#"{"__time": "2026-01-01T00:00:00Z"}"#).0, 200);

    cluster.stop();
    fs::remove_dir_all(&deep).unwrap();
    fs::rename(&backup, &deep).unwrap();
    let mut take_over = Command::new(env!("CARGO_BIN_EXE_baton"));
    assert!(take_over.args(["catalog", "take-over", "--yes", "--deep-storage"]).arg(&deep).status().unwrap().success());
    cluster.restart();
    let count = || post(&cluster, "/v1/sql", r#"{"query": "SELECT COUNT(*) FROM grown"}"#).1["rows"].clone();
    wait_for("the added partition to be read", || (count() == json!([[1]])).then_some(()));
    assert_eq!(status(&cluster)["format"], json!(Format::PREVIOUS));
}

/// So replicas of two releases agree, and the older can read the snapshots of the newer. It also makes sure that each sample
/// has what is hardest to migrate: commits after its last snapshot, and an unsealed tail.
#[tokio::test]
async fn released_commits_lead_to_the_released_snapshot_byte_for_byte() {
    for release in RELEASES {
        let dir = tempfile::tempdir().unwrap();
        unpack_cluster(release, dir.path());
        let snapshots = fs::read_dir(dir.path().join("deep").join(FIRST_SNAPSHOTS)).unwrap();
        let snapshots: BTreeSet<_> = snapshots.map(|entry| entry.unwrap().path()).collect();
        let [oldest, newest] = [snapshots.first(), snapshots.last()].map(|path| fs::read(path.unwrap()).unwrap());
        let (mut catalog, version) = (decode::<Catalog>(&oldest).unwrap(), decode::<Catalog>(&newest).unwrap().version);
        assert!(version.0 > catalog.version.0 + 20, "the sample has too few commits");
        let sequence = FileSequence::in_dir(dir.path().join("deep")).await.unwrap();
        loop {
            let Read::Commits { commits, .. } = sequence.read(catalog.version.next()).await.unwrap() else {
                panic!("the sample has been trimmed")
            };
            let Some(commit) = commits.first() else { break };
            catalog = catalog.apply(decode(commit).unwrap()).unwrap();
            assert!(catalog.version != version || encode(&catalog) == newest, "the replay of {release} differs");
        }
        assert!(catalog.version > version, "{release} has no commit after its last snapshot");
        let mut tails = catalog.tables.values().flat_map(|table| &table.tails);
        assert!(tails.any(|tail| tail.sealed < tail.saved), "{release} has no unsealed tail");
    }
}

/// One of groups with every aggregate, and one of rows with every type.
fn scans() -> [Scan; 2] {
    use ColumnType::{Boolean, Double, Long, String, Timestamp};
    let columns = [("__time", Timestamp), ("t", String), ("l", Long), ("d", Double), ("b", Boolean)];
    let columns = columns.map(|(name, kind)| Expr::Column(Column { name: name.into(), kind }));
    let [_, text, long, double, boolean] = columns.clone();
    let distinct = |value| Function::CountDistinct(value, Default::default());
    let of_any = [Function::Count, Function::Min, Function::Max, distinct, Function::ApproxDistinct];
    let of_numbers =
        [Function::Sum, Function::Avg, |value| Function::ApproxQuantile(value, 500_000, Default::default())];
    let mut functions = vec![Function::Rows];
    functions.extend([&text, &long, &double].into_iter().flat_map(|value| of_any.map(|of| of(value.clone()))));
    functions.extend([&long, &double].into_iter().flat_map(|value| of_numbers.map(|of| of(value.clone()))));
    let aggregates = functions.into_iter().map(|function| Aggregate { function, filter: Filter::TRUE }).collect();
    let groups = Output::Groups { keys: vec![boolean, text], aggregates };
    let earliest = Top { order: vec![Order { column: 0, descending: false, nulls_first: true }], limit: Some(100) };
    [(groups, None), (Output::Rows(columns.into()), Some(earliest))]
        .map(|(output, top)| Scan { top, ..Scan::new(Filter::TRUE, output) })
}

/// The last digits of such a column follow from the order of the additions, which no format fixes.
fn adds_doubles(scan: &Scan, column: usize) -> bool {
    let Output::Groups { keys, aggregates } = &scan.output else { return false };
    let function = column.checked_sub(keys.len()).map(|nth| &aggregates[nth].function);
    matches!(function, Some(Function::Sum(value) | Function::Avg(value)) if value.kind() == ColumnType::Double)
}

/// `BATON_WRITE_SAMPLE=1` writes those of the last release.
#[test]
fn a_released_partial_merges_with_ours_as_one_of_ours_does() {
    let file = fs::read(Path::new(env!("CARGO_MANIFEST_DIR")).join("../segment/tests/samples/v2.seg")).unwrap();
    let inputs = [Input::whole(Segment::from_bytes(file.into()).unwrap(), 0)];
    for (scan, name) in scans().iter().zip(["groups.partial", "rows.partial"]) {
        let ours = run_here(scan, &inputs, Limits::default()).unwrap().0.encode();
        // This writes the sample files. The gain was not measured. It is off because the test must read what an earlier
        // build wrote. Set it once for a new release or format version. journal/upgrades.md says what the files guard.
        if std::env::var_os("BATON_WRITE_SAMPLE").is_some() {
            fs::write(sample(RELEASES[RELEASES.len() - 1], name), &ours).unwrap();
        }
        let merged_with = |other| {
            let mut partial = Partial::decode(scan, ours.clone()).unwrap();
            partial.merge(scan, &Partial::decode(scan, other).unwrap());
            partial.finish(scan).unwrap()
        };
        for release in RELEASES {
            let (theirs, ours) =
                (merged_with(fs::read(sample(release, name)).unwrap().into()), merged_with(ours.clone()));
            assert_eq!((theirs.schema(), theirs.num_rows()), (ours.schema(), ours.num_rows()));
            for (position, (theirs, ours)) in theirs.columns().iter().zip(ours.columns()).enumerate() {
                if !adds_doubles(scan, position) {
                    assert_eq!(theirs, ours);
                    continue;
                }
                let [theirs, ours] = [theirs, ours].map(|it| baton_scan::values_of(it, ColumnType::Double));
                for pair in theirs.into_iter().zip(ours) {
                    use baton_types::Value::Double;
                    let is_near =
                        matches!(pair, (Double(a), Double(b)) if (a - b).abs() <= 1e-14 * a.abs().min(b.abs()));
                    assert!(pair.0 == pair.1 || is_near, "{pair:?}");
                }
            }
        }
    }
}

/// The test above cannot compare the last digits of sums that two builds have added up. But reading a released sum, and
/// adding it to ours, has only one right result.
#[test]
fn released_sums_of_doubles_keep_every_bit() {
    let file = fs::read(Path::new(env!("CARGO_MANIFEST_DIR")).join("../segment/tests/samples/v2.seg")).unwrap();
    let (inputs, [scan, _]) = ([Input::whole(Segment::from_bytes(file.into()).unwrap(), 0)], scans());
    let Output::Groups { keys, aggregates } = &scan.output else { unreachable!() };
    let counts_doubles =
        |it: &Aggregate| matches!(&it.function, Function::Count(of) if of.kind() == ColumnType::Double);
    let count = keys.len() + aggregates.iter().position(counts_doubles).unwrap();
    let sum = (0..).find(|column| adds_doubles(&scan, *column)).unwrap();
    // Each group's count, sum and average, by its keys.
    let totals = |partial: &Partial| {
        use baton_types::Value::{Double, Long};
        let batch = partial.finish(&scan).unwrap();
        let [flags, texts, counts, sums, averages] =
            [0, 1, count, sum, sum + 1].map(|at| baton_scan::values_of(batch.column(at), scan.kinds()[at]));
        let of_row = |row: usize| match (&counts[row], &sums[row], &averages[row]) {
            (Long(0), ..) => None,
            (&Long(count), &Double(sum), &Double(average)) => {
                Some(((flags[row].clone(), texts[row].clone()), (count, sum, average)))
            }
            other => panic!("{other:?}"),
        };
        (0..batch.num_rows()).filter_map(of_row).collect::<BTreeMap<_, _>>().into_values().collect::<Vec<_>>()
    };
    let ours = run_here(&scan, &inputs, Limits::default()).unwrap().0;
    for release in RELEASES {
        let mut partial = Partial::decode(&scan, fs::read(sample(release, "groups.partial")).unwrap().into()).unwrap();
        let theirs = totals(&partial);
        let bits: Vec<_> = theirs.iter().flat_map(|(_, sum, _)| sum.to_le_bytes()).collect();
        // From 0.4 on, the rows are added up in another order.
        let written = if release >= "0.4" { 0xd470_2386_e306_213c } else { 0xf82a_de46_3653_f302 };
        assert_eq!((theirs.len(), xxhash_rust::xxh3::xxh3_64(&bits)), (72, written), "{release}");
        partial.merge(&scan, &ours);
        for ((theirs, ours), merged) in theirs.into_iter().zip(totals(&ours)).zip(totals(&partial)) {
            let (count, sum) = (theirs.0 + ours.0, theirs.1 + ours.1);
            // The text tells all doubles apart, and lets a NaN equal a NaN.
            assert_eq!(format!("{merged:?}"), format!("{:?}", (count, sum, sum / count as f64)), "{release}");
        }
    }
}

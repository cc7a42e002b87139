//! `load`, and the commands that destroy data.

use crate::*;
use arrow_array::*;
use std::sync::Arc;

pub fn parquet(columns: Vec<(&str, ArrayRef)>) -> Vec<u8> {
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let mut writer = parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

pub fn gzip(text: &str) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn every_format_gives_the_same_rows() {
    let cluster = cluster(&[]);
    let csv = "\u{feff}n,__time,s,x,b,other\r\n-7,-1,\"a,\"\"é\"\"\n\",1.5,TRUE,?\r\n,2020-02-01 00:00:00,,,,\r\n";
    let ndjson = r#"{"n": -7, "__time": -1, "s": "a,\"é\"\n", "x": 1.5, "b": true}

                    {"__time": "2020-02-01T01:00:00+01:00", "n": null}"#;
    let columnar = parquet(vec![
        ("n", Arc::new(Int8Array::from(vec![Some(-7), None]))),
        ("__time", Arc::new(TimestampMicrosecondArray::from(vec![-1, 1_580_515_200_000_999]))),
        ("s", Arc::new(DictionaryArray::<types::Int32Type>::from_iter([Some("a,\"é\"\n"), None]))),
        ("x", Arc::new(Float32Array::from(vec![Some(1.5), None]))),
        ("b", Arc::new(BooleanArray::from(vec![Some(true), None]))),
    ]);
    let files = [
        file(&cluster, "a.csv", csv),
        file(&cluster, "a.csv.gz", gzip(csv)),
        file(&cluster, "a.ndjson", ndjson),
        file(&cluster, "a.json.zst", zstd::encode_all(ndjson.as_bytes(), 1).unwrap()),
        file(&cluster, "a.parquet", columnar),
        file(&cluster, "empty.ndjson", ""),
    ];
    baton(&cluster, &[&["load", "t"], &files.each_ref().map(String::as_str)[..]].concat());
    let sql = "SELECT __time, s, n, x, b, COUNT(*) AS c FROM t GROUP BY 1, 2, 3, 4, 5 ORDER BY 1";
    assert_eq!(
        baton(&cluster, &["sql", "--format", "csv", sql]),
        "__time,s,n,x,b,c\n1969-12-31T23:59:59.999Z,\"a,\"\"é\"\"\n\",-7,1.5,true,5\n2020-02-01T00:00:00.000Z,,,,,5\n"
    );
}

/// These files take the shortcut that converts whole columns, which `crates/import` does not test.
#[test]
fn plain_parquet_in_hives_folders_is_converted_as_records_are() {
    let cluster = cluster(&[]);
    let longs = |long: i64| Arc::new(Int64Array::from(vec![long])) as ArrayRef;
    std::fs::create_dir_all(cluster.dir().join("lake/s=a%2Fb/n=07")).unwrap();
    let price = parquet(vec![("__TIME", longs(0)), (" X", Arc::new(Float32Array::from(vec![19.99])))]);
    file(&cluster, "lake/s=a%2Fb/n=07/0.parquet", price);
    file(&cluster, "lake/_SUCCESS", "done");
    baton(&cluster, &["load", "t", cluster.dir().join("lake").to_str().unwrap()]);
    for (columns, told) in [
        (vec![("__time", longs(45_356))], "from 1979 to 2199"),
        (vec![("__time", longs(0)), ("x", longs((1 << 53) + 1))], "would round"),
        (vec![("__time", longs(0)), ("n", Arc::new(TimestampMicrosecondArray::from(vec![1])))], "epoch_us"),
    ] {
        refused(cluster.command(), &["load", "t", &file(&cluster, "a.parquet", parquet(columns))], &["row 1", told]);
    }
    assert_eq!(rows(cluster.command(), "SELECT s, n, x >= 19.99 FROM t"), json!([["a/b", 7, true]]));
}

#[test]
fn files_fill_columns_that_have_been_renamed_widened_or_added_again() {
    let (cluster, mut spec) = (cluster(&[]), table("t"));
    let update = |spec: &Value| run(cluster.command(), &["table", "update", "-", "--yes"], &spec.to_string()).unwrap();
    spec["columns"][1] = json!({"name": "name", "type": "string", "was": "s"});
    spec["columns"][2]["type"] = "double".into();
    spec["columns"].as_array_mut().unwrap().truncate(3);
    update(&spec);
    spec["columns"].as_array_mut().unwrap().push(json!({"name": "x", "type": "string"}));
    update(&spec);
    let columnar = parquet(vec![
        ("__time", Arc::new(Int64Array::from(vec![0]))),
        ("s", Arc::new(StringArray::from(vec!["a"]))),
        ("n", Arc::new(Float64Array::from(vec![1.5]))),
        ("x", Arc::new(StringArray::from(vec!["b"]))),
        ("b", Arc::new(BooleanArray::from(vec![true]))),
    ]);
    let files = [file(&cluster, "a.parquet", columnar), file(&cluster, "a.csv", "__time,s,n,x,b\n0,a,1.5,b,true\n")];
    baton(&cluster, &["load", "t", &files[0], &files[1]]);
    let row = json!(["1970-01-01T00:00:00.000Z", "a", 1.5, "b"]);
    assert_eq!(rows(cluster.command(), "SELECT * FROM t"), json!([row, row]));
}

#[test]
fn a_file_that_is_cut_into_slices_and_written_in_parts_keeps_each_line_once() {
    let cluster = cluster(&[]);
    let line =
        |n: u64| format!("{{\"__time\": 1700000{n:06}, \"n\": {n}, \"ignored\": \"{:1$}\"}}\n", "", n as usize % 997);
    let text: String = (0..140_000).map(line).collect();
    baton(&cluster, &["load", "t", "--memory", "4MiB", &file(&cluster, "big.ndjson", &text)]);
    assert_eq!(rows(cluster.command(), "SELECT COUNT(*), COUNT(DISTINCT n) FROM t"), json!([[140_000, 140_000]]));
    refused(cluster.command(), &["load", "t", &file(&cluster, "big.ndjson", text + "{}")], &["line 140001"]);
}

#[test]
fn a_bad_file_is_named_with_its_place_and_nothing_is_loaded() {
    let cluster = cluster(&[]);
    let times = || ("__time", Arc::new(Int64Array::from(vec![-1, 0])) as ArrayRef);
    let (zipped, whole) = (gzip(&events(0..999)), parquet(vec![times()]));
    let cases: [(&str, Vec<u8>, &[&str]); 12] = [
        ("type.ndjson", (events(0..2) + r#"{"__time": 0, "n": "x"}"#).into(), &["line 3", "n:"]),
        ("long.ndjson", " ".repeat(3 << 20).into(), &["line 1", "limit"]),
        ("cut.ndjson.gz", zipped[..zipped.len() - 9].into(), &["line"]),
        ("type.csv", "__time,n\n0,2\n0,2.5\n".into(), &["line 3", "n:", "whole number"]),
        ("short.csv", "__time,n\n1\n".into(), &["line 2", "2 cells"]),
        ("headless.csv", "1,2\n".into(), &["line 1", "__time"]),
        ("cut.parquet", whole[..whole.len() - 1].into(), &["not a whole Parquet"]),
        ("type.parquet", parquet(vec![times(), ("n", Arc::new(Float64Array::from(vec![1., 2.5])))]), &["row 2: n:"]),
        ("wide.parquet", parquet(vec![times(), ("n", Arc::new(UInt64Array::from(vec![1, !0])))]), &["row 2: n:"]),
        (
            "null.parquet",
            parquet(vec![("__time", Arc::new(Int64Array::from(vec![Some(0), None])))]),
            &["row 2: __time"],
        ),
        ("timeless.parquet", parquet(vec![("n", times().1)]), &["no column __time"]),
        ("what.txt", Vec::new(), &["--format"]),
    ];
    let good = file(&cluster, "good.ndjson", events(0..5_000));
    for (name, bytes, told) in cases {
        let words = ["load", "t", "--memory", "64KiB", &good, &file(&cluster, name, bytes)];
        refused(cluster.command(), &words, &[&[name], told].concat());
    }
    refused(cluster.command(), &["load", "t", "absent.csv"], &["absent.csv", "check the path"]);
    refused(cluster.command(), &["load", "u", &good, "--replace", "0/1000"], &["no table"]);
    refused(cluster.command(), &["load", "t", &good, "--replace", "0/1000"], &["outside", "nothing was loaded"]);
    refused(cluster.command(), &["load", "t", &good, "--replace", "0/1970-01-01T00:00:09.999Z"], &["whole chunks"]);
    refused(cluster.command(), &["load", "t", &good, "--replace", "yesterday"], &["FROM/TO"]);
    assert_eq!(rows(cluster.command(), "SELECT COUNT(*) FROM t"), json!([[0]]));
    assert_eq!(cluster.get("/v1/status").1["tables"][0]["loads"], 0);
}

#[test]
fn no_decimal_loses_digits_unasked() {
    let cluster = cluster(&[]);
    let decimals = |values: Vec<i128>, scale| {
        let times = Arc::new(TimestampMillisecondArray::from(vec![0; values.len()]));
        let values = Decimal128Array::from(values).with_precision_and_scale(38, scale).unwrap();
        file(&cluster, "a.parquet", parquet(vec![("__time", times), ("x", Arc::new(values))]))
    };
    let (long, text) = (12_345_678_901_234_567_891, "123456789012345678.91");
    let far_down = decimals([vec![1_999; 5_000], vec![long]].concat(), 2);
    for table in ["t", "inferred"] {
        refused(cluster.command(), &["load", table, &far_down], &["row 5001", "would round", "string"]);
    }
    for path in [
        decimals(vec![long], 2),
        file(&cluster, "a.csv", format!("__time,x\n2024-03-01,{text}\n")),
        file(&cluster, "a.json", format!(r#"{{"__time": "2024-03-01", "x": {text}}}"#)),
    ] {
        refused(cluster.command(), &["load", "exact", &path], &["more digits", "string"]);
        let table = baton(&cluster, &["infer", "--name", "exact", &path]);
        baton(&cluster, &["table", "create", &file(&cluster, "table.json", table)]);
        baton(&cluster, &["load", "exact", &path]);
        assert_eq!(rows(cluster.command(), "SELECT x FROM exact"), json!([[text]]));
        baton(&cluster, &["table", "drop", "exact", "--yes"]);
    }
    baton(&cluster, &["load", "money", &decimals(vec![123_456_789_990_000_000], 9)]);
    assert_eq!(rows(cluster.command(), "SELECT x FROM money"), json!([[123_456_789.99]]));
}

#[test]
fn long_numbers_keep_their_digits_with_separators_and_in_json() {
    let cluster = cluster(&[]);
    let grouped = file(&cluster, "a.csv", "__time,x\n2024-03-01,\"123,456,789,012,345,678.91\"\n");
    refused(cluster.command(), &["load", "grouped", &grouped], &["more digits", "string"]);

    let table = r#"{"name": "nested", "columns": [{"name": "__time", "type": "timestamp"},
        {"name": "j", "type": "json"}, {"name": "a", "type": "double[]"}]}"#;
    baton(&cluster, &["table", "create", &file(&cluster, "table.json", table)]);
    let numbers =
        "123456789012345678.91, 340282366920938463463374607431768211455, 18446744073709551615, 0.10000000000000001";
    let csv = format!("__time,j,a\n2024-03-01,\"[{numbers}]\",\"[1.2345678901234568e-05, 0.10000000000000001]\"\n");
    baton(&cluster, &["load", "nested", &file(&cluster, "b.csv", csv)]);
    let sql = "SELECT JSON_VALUE(j, '$[0]'), JSON_VALUE(j, '$[1]'), JSON_VALUE(j, '$[2]'), JSON_VALUE(j, '$[3]'), a[1] FROM nested";
    let digits = "340282366920938463463374607431768211455";
    let expected = json!([["123456789012345678.91", digits, "18446744073709551615", "0.1", 1.2345678901234568e-05]]);
    assert_eq!(rows(cluster.command(), sql), expected);
    let sql = "SELECT SUM(JSON_VALUE(j, '$[0]')), MAX(JSON_VALUE(j, '$[0]' RETURNING DOUBLE)) FROM nested WHERE JSON_VALUE(j, '$[0]') > 5";
    assert_eq!(rows(cluster.command(), sql), json!([[1.2345678901234568e17, 1.2345678901234568e17]]));
}

#[test]
fn only_a_file_that_says_it_has_no_rows_replaces_with_nothing() {
    let cluster = cluster(&[]);
    let count = |count: u64| assert_eq!(rows(cluster.command(), "SELECT COUNT(*) FROM t"), json!([[count]]));
    let good = file(&cluster, "good.ndjson", events(0..10));
    baton(&cluster, &["load", "t", &good]);
    let blank = [
        file(&cluster, "a.ndjson", ""),
        file(&cluster, "b.json", "\u{feff} \r\n\t\n"),
        file(&cluster, "c.ndjson.gz", gzip("")),
    ];
    for interval in ["all", "0/1000"] {
        for path in &blank {
            refused(cluster.command(), &["load", "t", path, "--replace", interval], &[path, "is empty"]);
        }
        refused(cluster.command(), &["load", "t", &blank[0], &blank[1], "--replace", interval], &["all 2 files"]);
    }
    count(10);
    for (name, text) in [("none.json", "[]"), ("none.csv", "__time,n\n")] {
        baton(&cluster, &["load", "t", &blank[0], &good, "--replace", "all"]);
        count(10);
        baton(&cluster, &["load", "t", &file(&cluster, name, text), "--replace", "all"]);
        count(0);
    }
}

#[test]
fn destroying_data_says_how_much_and_takes_a_yes() {
    let cluster = cluster(&[]);
    let count = |count: u64| assert_eq!(rows(cluster.command(), "SELECT COUNT(*) FROM t"), json!([[count]]));
    let asks = |words: &[&str], told: &str| {
        refused(cluster.command(), &[&["table"], words].concat(), &[told, "--yes"]);
        baton(&cluster, &[&["table"], words, &["--yes"]].concat());
    };
    baton(&cluster, &["load", "t", &file(&cluster, "a.ndjson", events(0..3_000))]);
    let said = baton(&cluster, &["load", "t", &file(&cluster, "b.ndjson", events(0..10)), "--replace", "0/1000"]);
    count(2_010);
    assert!(baton(&cluster, &["status"]).contains("replace"));
    asks(&["delete", "t", "--where", "__time = TIMESTAMP '1970-01-01 00:00:00.005'"], "1 row");
    refused(cluster.command(), &["table", "drop", "t"], &["2,009 rows"]);
    asks(&["rollback", "t", said.split_whitespace().last().unwrap()], "9 rows");
    count(2_999);
    baton(&cluster, &["load", "t", &file(&cluster, "c.ndjson", events(5..6))]);
    for mode in ["", "?dry_run=true"] {
        let fallible = cluster.post(&format!("/v1/tables/t/delete{mode}"), r#"{"where": "100 / n > 5"}"#);
        assert!(fallible.0 == 400 && fallible.1.to_string().contains("DOUBLE"), "{fallible:?}");
    }
    count(3_000);
    asks(&["delete", "t", "--where", "s = 'k0'", "--interval", "0/300"], "100 rows");
    count(2_900);
    refused(cluster.command(), &["table", "delete", "t", "--yes"], &["--interval", "--where"]);
    refused(cluster.command(), &["table", "delete", "t", "--yes", "--where", "z = 1"], &["z"]);
    refused(cluster.command(), &["table", "skip", "t", "0", "--yes"], &["has not stopped"]);

    let mut spec: Value = serde_json::from_str(&baton(&cluster, &["table", "show", "t"])).unwrap();
    spec["retention"] = "30d".into();
    asks(&["update", &file(&cluster, "t.json", spec.to_string())], "2,900 rows");
    spec["columns"][2]["type"] = "boolean".into();
    refused(cluster.command(), &["table", "update", &file(&cluster, "t.json", spec.to_string())], &["reinterpret"]);
    refused(
        cluster.command(),
        &["table", "create", &file(&cluster, "u.json", "{\n\"nam\": 1}")],
        &["u.json", "line 2"],
    );
    asks(&["drop", "t"], "for good");
    assert_eq!(baton(&cluster, &["table", "list"]), "");
}

#[test]
fn events_and_files_may_have_their_own_name_for_the_time() {
    let (cluster, mut spec) = (cluster(&[]), table_of_millis());
    let update = |spec: &Value| run(cluster.command(), &["table", "update", "-"], &spec.to_string());
    spec["source"] = json!({"time_field": "n"});
    assert!(update(&spec).unwrap_err().1.contains("leave it out of columns"));
    spec["source"] = json!({"time_field": "ts"});
    update(&spec).unwrap();
    run(cluster.command(), &["produce", "t"], "{\"ts\": 1, \"__time\": 9}\n{\"__time\": 9}\n").unwrap();
    let column = |time| Arc::new(Int64Array::from(vec![time])) as _;
    let files = [
        file(&cluster, "a.ndjson", r#"{"ts": 2}"#),
        file(&cluster, "a.csv", "__time,ts\n9,3\n"),
        file(&cluster, "a.parquet", parquet(vec![("__time", column(9)), ("ts", column(4))])),
    ];
    files.iter().for_each(|file| _ = baton(&cluster, &["load", "t", file]));
    wait_for_count(|| cluster.command(), 4);
    let times = rows(cluster.command(), "SELECT CAST(__time AS BIGINT) FROM t ORDER BY 1");
    assert_eq!(times, json!([[1], [2], [3], [4]]));
    assert_eq!(rows(cluster.command(), "SELECT reason FROM sys.rejected"), json!([["ts: missing"]]));
    let status = baton(&cluster, &["status"]);
    assert!(status.contains("is rejecting events: 1 event so far") && status.contains("sys.rejected"), "{status}");
    let rejecting = "SELECT rejected FROM sys.ingestion WHERE last_rejected IS NOT NULL";
    assert_eq!(rows(cluster.command(), rejecting), json!([[1]]));
}

#[test]
fn a_new_time_field_spares_the_events_that_were_acknowledged_before() {
    let (mut cluster, mut spec) = (cluster(&[]), table("t"));
    spec["source"] = json!({"time_field": "ts"});
    let update = |cluster: &Cluster| run(cluster.command(), &["table", "update", "-"], &spec.to_string());
    ["ingester-0", "ingester-1"].into_iter().for_each(|node| cluster.signal(node, libc::SIGSTOP));
    run(cluster.command(), &["produce", "t"], &events(0..50)).unwrap();
    assert!(update(&cluster).unwrap_err().1.contains("not saved yet"));
    ["ingester-0", "ingester-1"].into_iter().for_each(|node| cluster.signal(node, libc::SIGCONT));
    wait_for("the update to be accepted", || update(&cluster).ok());
    run(cluster.command(), &["produce", "t"], "{\"ts\": 0}\n").unwrap();
    wait_for_count(|| cluster.command(), 51);
}

#[test]
fn a_partition_stops_when_the_log_is_lost_and_goes_on_after_a_skip() {
    let mut cluster = cluster(&["--no-restart"]);
    run(cluster.command(), &["produce", "t", "--partition", "1"], &events(0..50)).unwrap();
    wait_for_count(|| cluster.command(), 50);
    cluster.signal("log-0", libc::SIGKILL);
    std::fs::remove_dir_all(cluster.dir().join("log-0")).unwrap();
    cluster.start_node("log-0");
    // The old disk may yet come back, so the new one acknowledges nothing until the loss has been accepted.
    let append = || cluster.post("/v1/tables/t/events?partition=1", &events(50..60));
    wait_for("the log to refuse", || {
        let (status, reply) = append();
        assert_eq!(status, 503);
        reply.to_string().contains("baton table skip").then_some(())
    });
    let state = || cluster.get("/v1/status").1["tables"][0]["partitions"][1]["state"].take();
    wait_for("the partition to stop", || (state() == "stopped").then_some(()));
    assert_eq!(cluster.post("/v1/tables/t/skip?to=50", r#"{"partition": 1}"#).0, 409, "it would go on from 0");
    baton(&cluster, &["table", "skip", "t", "1", "--yes"]);
    assert_eq!(append().0, 200);
    wait_for_count(|| cluster.command(), 60);
    assert_eq!(cluster.get("/v1/tables/t/offsets").1["1"]["saved"], 10);
}

#[test]
fn a_lost_file_of_a_tail_is_rebuilt_in_the_layout_that_it_had() {
    let (mut cluster, mut spec) = (Cluster::start(BATON, &[]), table("t"));
    spec["chunk"] = "1d".into(); // Nothing is sealed by itself.
    run(cluster.command(), &["table", "create", "-"], &spec.to_string()).unwrap();
    run(cluster.command(), &["produce", "t"], &events(0..50)).unwrap();
    wait_for_count(|| cluster.command(), 50);
    spec["sort_by"] = json!(["s"]);
    run(cluster.command(), &["table", "update", "-"], &spec.to_string()).unwrap();
    cluster.stop();
    let files = std::fs::read_dir(cluster.dir().join("deep/segments")).unwrap();
    files.for_each(|file| std::fs::remove_file(file.unwrap().path()).unwrap());
    cluster.restart();
    let sum = || run(cluster.command(), &["sql", "SELECT SUM(n) FROM t"], "").ok();
    assert!(wait_for("the files to be rebuilt", sum).contains("1225"));
}

#[test]
fn lost_files_of_a_tail_are_never_left_out_until_they_are_given_up() {
    let mut cluster = Cluster::start(BATON, &["--checkpoint-interval", "100ms"]);
    let mut spec = table("t");
    spec["chunk"] = "1d".into(); // Nothing is sealed by itself.
    run(cluster.command(), &["table", "create", "-"], &spec.to_string()).unwrap();
    let folder = cluster.dir().join("deep/segments");
    let files = || std::fs::read_dir(&folder).into_iter().flatten().map(|it| it.unwrap().path()).collect::<Vec<_>>();
    // A checkpoint for each ten events. More are lost in a row than an ingester fetches at once.
    let (is_lost, mut lost) = (|ten: u64| ten == 1 || (3..13).contains(&ten), Vec::new());
    for ten in 0..14 {
        let before = files();
        assert_eq!(cluster.post("/v1/tables/t/events?partition=1", &events(10 * ten..10 * ten + 10)).0, 200);
        wait_for_count(|| cluster.command(), 10 * ten + 10);
        lost.extend(files().into_iter().filter(|file| is_lost(ten) && !before.contains(file)));
    }
    refused(cluster.command(), &["table", "give-up", "t", "1", "--yes"], &["has lost no file"]);
    cluster.stop();
    // Without the log, the files cannot be rebuilt.
    std::fs::remove_dir_all(cluster.dir().join("log-0")).unwrap();
    lost.iter().for_each(|file| std::fs::remove_file(file).unwrap());
    cluster.restart();

    for (told, from, to) in [("10 rows", 10, 20), ("100 rows", 30, 130)] {
        wait_for("the lost files to be next", || {
            let (_, loss) = cluster.post("/v1/tables/t/give-up?dry_run=true", r#"{"partition": 1}"#);
            (loss["from"] == from && loss["to"] == to).then_some(())
        });
        assert!(baton(&cluster, &["status"]).contains("a file of its tail is lost"));
        refused(cluster.command(), &["sql", "SELECT SUM(n) FROM t"], &["unavailable"]);
        refused(cluster.command(), &["table", "give-up", "t", "1"], &[told, "--yes"]);
        assert!(baton(&cluster, &["table", "give-up", "t", "1", "--yes"]).contains(told));
    }
    let kept: u64 = (0..140).filter(|n| !is_lost(n / 10)).sum();
    assert_eq!(rows(cluster.command(), "SELECT COUNT(*), SUM(n) FROM t"), json!([[30, kept]]));
    let recorded = rows(cluster.command(), "SELECT from_offset, to_offset FROM sys.skips ORDER BY 1");
    assert_eq!(recorded, json!([[10, 20], [30, 130]]));
    spec["chunk"] = "1s".into();
    run(cluster.command(), &["table", "update", "-"], &spec.to_string()).unwrap();
    wait_for("handoffs to go on", || (cluster.get("/v1/tables/t/offsets").1["1"]["cut"] == 140).then_some(()));
    assert_eq!(rows(cluster.command(), "SELECT COUNT(*), SUM(n) FROM t"), json!([[30, kept]]));
}

//! From files or a topic to a table in one step. The rules of inference are tested in `crates/import`.

use crate::{
    files::{gzip, parquet},
    *,
};
use arrow_array::{types::Int32Type, *};
use base64::prelude::{BASE64_STANDARD, Engine};
use baton_testkit::{ConditionalPuts, Kafka, S3, SchemaRegistry};
use std::{fs, sync::Arc};

const FLIGHTS: &str = "departed,tail,delay\n2013-01-01 05:00:00,N1,2\n2013-01-02 06:00:00,NA,NA\n";

/// Like `__time timestamp, n long`.
fn columns(table: &Value) -> String {
    let column = |it: &Value| format!("{} {}", it["name"].as_str().unwrap(), it["type"].as_str().unwrap());
    table["columns"].as_array().unwrap().iter().map(column).collect::<Vec<_>>().join(", ")
}

#[test]
fn a_load_creates_the_table_that_infer_prints() {
    let cluster = Cluster::start(BATON, &[]);
    // Only the second file shows that the delays are not whole numbers.
    let files = [
        file(&cluster, "flights.csv.gz", gzip(FLIGHTS)),
        file(&cluster, "more.json", r#"[{"departed": "2013-01-03T07:00:00Z", "delay": 0.5}]"#),
    ];
    let printed = run(Command::new(BATON), &["infer", &files[0], &files[1]], "").unwrap();
    let printed: Value = serde_json::from_str(&printed).unwrap();
    assert_eq!(columns(&printed), "__time timestamp, tail string, delay double");
    baton(&cluster, &["load", printed["name"].as_str().unwrap(), &files[0], &files[1], "--null", "NA"]);
    assert_eq!(cluster.get("/v1/tables/flights").1["columns"], printed["columns"]);
    let sql = "SELECT COUNT(*), COUNT(tail), SUM(delay), MAX(__time) FROM flights";
    assert_eq!(rows(cluster.command(), sql), json!([[3, 1, 2.5, "2013-01-03T07:00:00.000Z"]]));
}

#[test]
fn no_table_is_created_that_would_store_amounts_as_text() {
    let cluster = Cluster::start(BATON, &[]);
    let prices = file(&cluster, "a.csv", "day,price\n2027-01-04,9.5\n2027-01-04,19.99\n2027-01-04,-\n");
    refused(cluster.command(), &["load", "t", &prices], &["price would be stored as text", "--null"]);
    baton(&cluster, &["load", "t", &prices, "--null", "-"]);
    assert_eq!(rows(cluster.command(), "SELECT MAX(price) FROM t"), json!([[19.99]]));
}

#[test]
fn a_table_is_created_only_if_its_rows_have_times() {
    let cluster = Cluster::start(BATON, &[]);
    let (timeless, days) = (file(&cluster, "a.csv", "s,n\na,1\n"), file(&cluster, "b.csv", "day,n\n1/13/2027,1\n"));
    refused(cluster.command(), &["load", "t", &timeless], &["no field holds times", "--fixed-time"]);
    refused(cluster.command(), &["load", "t", &days, "--time-format", "d/M/yyyy"], &["b.csv", "day: expected"]);
    refused(
        cluster.command(),
        &["load", "t", &file(&cluster, "c.csv", "day,n\n2027-01-04,1\n,2\n")],
        &["needs a time"],
    );
    assert_eq!(baton(&cluster, &["table", "list"]), "");
    baton(&cluster, &["load", "t", &timeless, "--fixed-time", "2027-01-04"]);
    assert_eq!(rows(cluster.command(), "SELECT * FROM t"), json!([["2027-01-04T00:00:00.000Z", "a", 1]]));
}

#[test]
fn files_are_read_from_a_bucket_by_key_folder_or_wildcard() {
    let (cluster, dir) = (Cluster::start(BATON, &[]), tempfile::tempdir().unwrap());
    let s3 = S3::start_at(dir.path(), ([127, 0, 0, 1], 0).into(), ConditionalPuts::Atomic);
    let trips = |day: i32| {
        parquet(vec![
            ("day", Arc::new(Date32Array::from(vec![day]))),
            ("fare", Arc::new(Decimal128Array::from(vec![1_250]).with_precision_and_scale(9, 2).unwrap())),
            ("stops", Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>([Some([Some(day)])]))),
        ])
    };
    let objects = [
        ("trips/1.parquet", trips(1)),
        ("trips/2.parquet", trips(2)),
        ("trips/_SUCCESS", "done".into()),
        ("f.csv.gz", gzip(FLIGHTS)),
        ("hive/city=K%C3%B6ln/1.parquet", trips(1)),
        ("delta/city=Bonn/1.parquet", trips(1)),
        ("delta/_delta_log/0.json", "{}".into()),
        ("iceberg/data/1.parquet", trips(1)),
        ("iceberg/metadata/v1.metadata.json", "{}".into()),
    ];
    for (key, bytes) in objects {
        let path = dir.path().join("baton").join(key);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    let load = |table: &str, key: &str| {
        let mut command = cluster.command();
        command.envs(s3.variables());
        run(command, &["load", table, &format!("s3://baton/{key}")], "")
    };
    for (table, key) in
        [("trips", "trips/"), ("trips", "trips/2*.parquet"), ("matched", "trips/2*.parquet"), ("flights", "f.csv.gz")]
    {
        load(table, key).unwrap();
    }
    assert_eq!(columns(&cluster.get("/v1/tables/trips").1), "__time timestamp, fare double, stops long[]");
    assert_eq!(rows(cluster.command(), "SELECT COUNT(*), SUM(fare) FROM trips"), json!([[2, 25.0]]));
    assert_eq!(rows(cluster.command(), "SELECT COUNT(*), SUM(fare) FROM matched"), json!([[1, 12.5]]));
    assert_eq!(rows(cluster.command(), "SELECT COUNT(*), SUM(delay) FROM flights"), json!([[2, 2]]));
    assert!(load("trips", "absent").unwrap_err().1.contains("s3://baton/absent"));
    assert!(load("trips", "iceberg/").unwrap_err().1.contains("it is not a table's metadata"));
    load("hive", "hive/").unwrap();
    assert_eq!(rows(cluster.command(), "SELECT city FROM hive"), json!([["Köln"]]));
    for key in ["delta/", "delta/city=Bonn/", "delta/*/*.parquet", "iceberg/data/", "iceberg/data/1.parquet"] {
        assert!(load("trips", key).unwrap_err().1.contains("deleted and replaced rows"), "{key}");
    }
}

#[test]
fn a_topic_gives_a_table_that_reads_it() {
    let (certs, registry) = (tempfile::tempdir().unwrap(), SchemaRegistry::start());
    run(Command::new(BATON), &["certs", certs.path().to_str().unwrap()], "").unwrap();
    let (kafka, cluster) = (Kafka::start_secured(certs.path(), "baton", "sesame"), Cluster::start(BATON, &[]));
    let create = |topic: &str, records: &[&[u8]], flags: &[&str], expected: &str| {
        kafka.create_topic(topic, 1);
        kafka.producer(&[]).send(topic, 0, records);
        // A busy Kafka may not answer in time.
        let infer = || run(cluster.command(), &[&["infer", "--topic", topic], flags].concat(), "").ok();
        let table = wait_for("a table file", infer);
        assert_eq!(columns(&serde_json::from_str(&table).unwrap()), expected);
        run(cluster.command(), &["table", "create", "-"], &table).unwrap();
    };
    let wait_for_rows = |sql, expected| wait_for(sql, || (rows(cluster.command(), sql) == expected).then_some(()));

    // These records have no time of their own, so they get Kafka's.
    let request = br#"{"site": {"domain": "a"}, "imp": [{"bid": 1}, {"bid": 0.5}]}"#;
    let flags = ["--kafka", &kafka.address(), "--explode", "imp"];
    create("bids", &[request, b"junk"], &flags, "__time timestamp, site_domain string, imp_bid double");
    create("lines", &[b"\0\0\0\0\xc8{\"n\": 1}\n{\"n\": 2.5}\n"], &flags[..2], "__time timestamp, n double");
    wait_for_rows("SELECT COUNT(*), SUM(n) FROM lines", json!([[2, 3.5]]));
    wait_for_rows("SELECT site_domain, SUM(imp_bid) FROM bids GROUP BY 1", json!([["a", 1.5]]));

    let time = json!({"type": "long", "logicalType": "timestamp-millis"});
    let fields = json!([{"name": "id", "type": "bytes"}, {"name": "at", "type": time}]);
    let id = registry.add("clicks", "AVRO", &json!({"type": "record", "name": "C", "fields": fields}).to_string(), &[]);
    let credentials = json!({
        "security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN", "sasl.username": "baton", "sasl.password": "sesame",
        "ssl.ca.pem": fs::read_to_string(certs.path().join("ca.pem")).unwrap(),
    });
    let (address, credentials) = (kafka.secured_address(), file(&cluster, "credentials", credentials.to_string()));
    let flags = ["--kafka", &address, "--credentials-file", &credentials, "--avro", "--registry", &registry.url()];
    create("clicks", &[&[0, 0, 0, 0, id as u8, 2, 0xff, 2]], &flags, "__time timestamp, id string");
    wait_for_rows("SELECT * FROM clicks", json!([["1970-01-01T00:00:00.001Z", "ff"]]));
}

fn infer_over_http(cluster: &Cluster, name: &str, bytes: &[u8], table: Value) -> (u16, Value) {
    let file = json!({"name": name, "base64": BASE64_STANDARD.encode(bytes)});
    cluster.post("/v1/infer", &json!({"file": file, "table": table}).to_string())
}

/// A Parquet file without rows, whose one column lies in 200,000 nested groups. Its footer is in Thrift's compact encoding.
fn deeply_nested_parquet() -> Vec<u8> {
    let (group, column) = (b"\x35\x00\x18\x01a\x15\x02\x00", b"\x15\x02\x25\x00\x18\x01a\x00");
    let (list_of_200_001, no_rows) = (b"\x15\x02\x19\xfc\xc1\x9a\x0c", b"\x16\x00\x19\x0c\x00");
    let footer = [&list_of_200_001[..], &group.repeat(200_000), column, no_rows].concat();
    [b"PAR1", &footer[..], &(footer.len() as u32).to_le_bytes(), b"PAR1"].concat()
}

#[test]
fn a_broker_previews_a_file_and_outlives_crafted_ones() {
    let cluster = Cluster::start(BATON, &["--query-memory=64MiB", "--no-restart"]);
    let megabyte = "x".repeat(1 << 20);
    let repeated =
        DictionaryArray::new(Int32Array::from(vec![0; 1_000]), Arc::new(StringArray::from(vec![&*megabyte])));
    let times = Arc::new(TimestampMillisecondArray::from(vec![1; 1_000]));
    let crafted = [
        ("deep.parquet", deeply_nested_parquet()),
        ("repeated.parquet", parquet(vec![("at", times), ("text", Arc::new(repeated))])),
        ("one-line.csv.gz", gzip(&megabyte).repeat(1_000)),
    ];
    for (name, bytes) in crafted {
        let (status, reply) = infer_over_http(&cluster, name, &bytes, Value::Null);
        assert_eq!(status, 400, "{name}: {reply}");
    }

    let (_, reply) = infer_over_http(&cluster, "flights.csv.gz", &gzip(FLIGHTS), Value::Null);
    assert_eq!(columns(&reply["table"]), "__time timestamp, tail string, delay long");
    assert_eq!((&reply["tried"]["stored_rows"], &reply["rows"][0][1]), (&json!(2), &json!("N1")));

    // The largest file that is allowed, by a table with a function and an array.
    let mut table = reply["table"].clone();
    table["columns"][1] =
        json!({"name": "tail", "type": "string[]", "from": "none", "as": "ARRAY[LOWER('N') || delay]"});
    let largest = FLIGHTS.to_owned() + &"2013-01-01 05:00:00,N1,2\n".repeat(670_000);
    let (_, reply) = infer_over_http(&cluster, "flights.csv", largest.as_bytes(), table);
    assert_eq!((&reply["tried"]["records"], &reply["rows"][0][1]), (&json!(1_000), &json!(["n2"])), "{reply}");
    assert!(reply.get("table").is_none());
}

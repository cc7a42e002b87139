//! Other people's clients, unmodified, against a cluster of real processes. The checks are in their own languages.

use baton_testkit::{Cluster, ConditionalPuts, S3, free_port, install};
use serde_json::json;
use std::{ffi::OsStr, process::Command};

const BATON: &str = env!("CARGO_BIN_EXE_baton");

fn run(command: &mut Command) {
    let output = command.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/clients")).output().unwrap();
    let text = [output.stdout, output.stderr].concat();
    assert!(output.status.success(), "{command:?} failed:\n{}", String::from_utf8_lossy(&text));
}

/// With the table `visits`, and its PostgreSQL port.
fn start() -> (Cluster, String) {
    let port = free_port().to_string();
    let cluster = Cluster::start(BATON, &["--pg-port", &port, "--threads", "2"]);
    run(cluster.command().args(["table", "create", "table.json"]));
    run(cluster.command().args(["load", "visits", "visits.ndjson"]));
    (cluster, port)
}

#[test]
fn answers_are_those_that_druid_gave() {
    let (cluster, _) = start();
    for table in ["edges", "arrays"] {
        run(cluster.command().args(["table", "create", &format!("druid/{table}.json")]));
        run(cluster.command().args(["load", table, &format!("druid/{table}.ndjson")]));
    }
    run(Command::new("python3").args(["druid/compare.py", "check", cluster.url()]));
}

#[test]
fn a_native_query_with_no_intervals_matches_nothing() {
    let (cluster, _) = start();
    for intervals in [json!([]), json!({"type": "intervals", "intervals": []})] {
        for kind in ["scan", "groupBy", "timeBoundary", "segmentMetadata"] {
            let mut query = json!({"queryType": kind, "dataSource": "visits", "intervals": intervals});
            if kind == "groupBy" {
                query["dimensions"] = json!(["country"]);
            }
            assert_eq!(cluster.post("/druid/v2", &query.to_string()), (200, json!([])), "{query}");
        }
    }
}

#[test]
fn mangled_native_queries_get_an_answer_or_a_reason() {
    run(Command::new("python3").args(["-B", "druid/mangle.py", start().0.url(), "10"]));
}

#[test]
fn pydruid_psycopg_and_psql_work() {
    let (mut python, (cluster, port)) =
        (Command::new(install::python("clients", include_str!("requirements.txt"))), start());
    run(python.arg("clients.py").env("URL", cluster.url()).env("PG", format!("host=127.0.0.1 port={port}")));
}

#[test]
fn postgres_drivers_and_data_frames_work() {
    let python = install::python("postgres-clients", include_str!("postgres/requirements.txt"));
    let (_cluster, port) = start();
    run(Command::new(python).arg("postgres/tools.py").env("PG", format!("postgresql://anyone@127.0.0.1:{port}/druid")));
}

/// Runs a script that makes its own table.
fn run_on_empty_cluster(script: &str) {
    run_with_setting(script, ["--summary-rows", "100"]);
}

fn run_with_setting(script: &str, [name, value]: [&str; 2]) {
    let python = install::python("postgres-clients", include_str!("postgres/requirements.txt"));
    let port = free_port().to_string();
    let cluster = Cluster::start(BATON, &["--pg-port", &port, "--threads", "2", name, value]);
    let address = format!("postgresql://anyone@127.0.0.1:{port}/druid");
    run(Command::new(python).arg(script).envs([("PG", &*address), ("BATON", BATON), ("BATON_URL", cluster.url())]));
}

#[test]
fn the_buckets_and_windows_of_dashboards_use_summaries_and_the_cache() {
    run_on_empty_cluster("postgres/dashboards.py");
}

#[test]
fn postgres_drivers_read_and_send_arrays_json_and_dates() {
    run_on_empty_cluster("postgres/column_types.py");
}

#[test]
fn views_and_statements_that_write_work_on_every_protocol() {
    run_on_empty_cluster("postgres/statements.py");
}

#[test]
fn large_results_stream_to_postgres_clients() {
    run_with_setting("postgres/streams.py", ["--node-memory", "8MiB"]);
}

#[test]
fn a_dbt_project_runs_again() {
    let (python, (cluster, port)) = (install::python("dbt", include_str!("dbt/requirements.txt")), start());
    let (output, dbt) = (tempfile::tempdir().unwrap(), python.with_file_name("dbt"));
    let ask = |sql| cluster.post("/v1/sql", &json!({"query": sql}).to_string()).1["rows"].as_array().cloned().unwrap();
    for flags in [&[][..], &[], &["--full-refresh"]] {
        run(cluster.command().args(["load", "visits", "visits.ndjson"]));
        let mut build = Command::new(&dbt);
        build.args(["build", "--project-dir", "dbt", "--profiles-dir", "dbt"]).args(flags).env("PGPORT", &port);
        run(build.envs(["DBT_TARGET_PATH", "DBT_LOG_PATH"].map(|name| (name, output.path()))));
        assert_eq!(ask("SELECT visits FROM total"), ask("SELECT COUNT(country) FROM visits"));
        assert_eq!(ask("SELECT SUM(visits) FROM daily"), ask("SELECT visits FROM total"));
    }
    let relations = json!([
        ["countries", "TABLE"],
        ["daily", "TABLE"],
        ["known_visits", "VIEW"],
        ["total", "VIEW"],
        ["visits", "TABLE"]
    ]);
    assert_eq!(json!(ask("SHOW TABLES")), relations);
}

#[test]
fn parameters_and_prepared_results_keep_their_types() {
    run_on_empty_cluster("postgres/prepared.py");
}

#[test]
fn the_jdbc_driver_reads_prepared_results_rightly_when_their_types_change() {
    let (jars, (cluster, port)) = (install::jars("jdbc", include_str!("jdbc.pom.xml")), start());
    let url = format!("jdbc:postgresql://127.0.0.1:{port}/druid?user=anyone");
    let mut java = Command::new("java");
    run(java.args([OsStr::new("-cp"), jars.join("*").as_ref()]).args(["JdbcPrepared.java", &url, cluster.url()]));
}

#[test]
fn the_jdbc_driver_works() {
    let (jars, (_cluster, port)) = (install::jars("jdbc", include_str!("jdbc.pom.xml")), start());
    let url = format!("jdbc:postgresql://127.0.0.1:{port}/druid?user=anyone");
    run(Command::new("java").args([OsStr::new("-cp"), jars.join("*").as_ref()]).args(["Jdbc.java", &url]));
}

#[test]
fn tables_that_pyiceberg_wrote_load_with_the_rows_that_it_reads() {
    let python = install::python("iceberg", include_str!("iceberg/requirements.txt"));
    let (cluster, dir) = (Cluster::start(BATON, &["--threads", "2"]), tempfile::tempdir().unwrap());
    let s3 = S3::start_at(dir.path(), ([127, 0, 0, 1], 0).into(), ConditionalPuts::Atomic);
    let mut script = Command::new(python);
    script.args(["-B", "iceberg/tables.py"]).arg(dir.path().join(S3::BUCKET));
    run(script.envs(s3.variables()).envs([("BATON", BATON), ("BATON_URL", cluster.url())]));
}

#[test]
fn generated_queries_give_the_answers_of_duckdb() {
    let mut python = Command::new(install::python("duckdb", "duckdb==2.0.1\npsycopg[binary]==3.3.9\n"));
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/check-queries");
    // The family `joins` has a step of its own in CI.
    run(python.args([
        script,
        BATON,
        "--queries",
        "1000",
        "--families",
        "aggregates,dates,nested,relational,subqueries",
    ]));
}

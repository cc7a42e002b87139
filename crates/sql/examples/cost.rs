//! What SQL costs a query, with scans that cost nothing: `cargo run --release --workspace --example cost`.

use async_trait::async_trait;
use baton_sql::{Engine, Limits, Options};
use baton_types::{Millis, QueryError, Snapshot, TableScan, TableSpec, scan::Scan, time};
use datafusion::arrow::{
    array::{RecordBatch, new_null_array},
    datatypes::SchemaRef,
};
use parking_lot::Mutex;
use std::{sync::Arc, time::Instant};

const WINDOW: &str = "__time >= TIMESTAMP '2026-01-01 00:00:00' AND __time < TIMESTAMP '{to}' AND tenant = '{tenant}'";

const QUERIES: [(&str, &str); 7] = [
    (
        "top-N",
        "SELECT item, COUNT(*) AS n, SUM(cost) AS s FROM events WHERE {window} GROUP BY 1 ORDER BY s DESC, item LIMIT 10",
    ),
    (
        "series",
        "SELECT DATE_TRUNC('hour', __time) AS t, COUNT(*), SUM(cost) FROM events WHERE {window} GROUP BY 1 ORDER BY 1",
    ),
    (
        "totals",
        "SELECT COUNT(*) FILTER (WHERE item = 'a'), COUNT(*) FILTER (WHERE item = 'b'), \
         COUNT(*) FILTER (WHERE item = 'c'), SUM(cost), MAX(cost) FROM events WHERE {window}",
    ),
    (
        "ratio, NOW()",
        "SELECT item, 1.0 * SUM(cost) / COUNT(*) FROM events \
         WHERE __time > NOW() - INTERVAL '1' HOUR AND tenant = '{tenant}' GROUP BY 1 ORDER BY 1",
    ),
    (
        "TIME_PARSE",
        "SELECT TIME_FLOOR(CAST(__time AS TIMESTAMP), 'PT5M'), SUM(cost) FROM druid.events \
         WHERE __time >= TIME_PARSE('2026-01-01T00:00:00') AND __time < TIME_PARSE('{to}') GROUP BY 1",
    ),
    (
        "HAVING",
        "SELECT item, SUM(cost) AS s FROM events WHERE {window} GROUP BY 1 HAVING COUNT(*) > 5 ORDER BY s LIMIT 10",
    ),
    ("regrouped", "SELECT UPPER(item), COUNT(*), SUM(cost) FROM events WHERE {window} GROUP BY 1"),
];

/// Answers every scan with the same ten rows of nulls.
struct Nothing {
    table: Arc<TableSpec>,
    answer: Mutex<Option<RecordBatch>>,
}

fn nulls(scan: &Scan) -> RecordBatch {
    let columns = scan.kinds().into_iter().map(|kind| new_null_array(&kind.arrow(), 10)).collect();
    RecordBatch::try_new(scan.schema().into(), columns).unwrap()
}

#[async_trait]
impl Snapshot for Nothing {
    fn now(&self) -> Millis {
        0
    }

    fn tables(&self) -> Vec<Arc<TableSpec>> {
        vec![self.table.clone()]
    }

    fn table(&self, _: &str) -> Option<Arc<TableSpec>> {
        Some(self.table.clone())
    }

    async fn scan(&self, scan: &TableScan) -> Result<RecordBatch, QueryError> {
        Ok(self.answer.lock().get_or_insert_with(|| nulls(scan.last())).clone())
    }

    fn explain(&self, _: &TableScan) -> Vec<String> {
        Vec::new()
    }

    fn system_tables(&self) -> Vec<(&'static str, SchemaRef)> {
        Vec::new()
    }

    async fn system_table(&self, name: &str) -> Result<RecordBatch, QueryError> {
        Err(QueryError::Invalid(name.into()))
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let spec = r#"{"name": "events", "columns": [{"name": "__time", "type": "timestamp"},
        {"name": "tenant", "type": "string"}, {"name": "item", "type": "string"}, {"name": "cost", "type": "long"}]}"#;
    let table = Arc::new(TableSpec::from_json(spec).unwrap());
    let engine = Engine::new(Limits { threads: 0, ..Limits::default() });
    println!("{:<14}{:>12}{:>12}   (median µs; no text is asked twice)", "", "cached", "uncached");
    for (name, query) in QUERIES {
        let snapshot = Arc::new(Nothing { table: table.clone(), answer: Mutex::default() });
        print!("{name:<14}");
        for (plan_cache, count) in [(true, 5_000), (false, 500)] {
            let mut times = Vec::new();
            for i in 0..count {
                let to = time::format(1_800_000_000_000 + i * 1_000)[..19].replace('T', " ");
                let sql = query.replace("{window}", WINDOW).replace("{to}", &to).replace("{tenant}", &format!("t{i}"));
                let start = Instant::now();
                engine
                    .run(&sql, &[], Options { time_zone: None, plan_cache, ..Options::default() }, snapshot.clone())
                    .await
                    .unwrap();
                times.push(start.elapsed());
            }
            times.sort();
            print!("{:>12.1}", times[times.len() / 2].as_secs_f64() * 1e6);
        }
        println!();
    }
}

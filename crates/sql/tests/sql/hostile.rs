//! Queries made to be deep, large, slow or nonsense get an answer or an error, and leave the engine working.

use crate::{
    fixture::{Fixture, lines},
    generated,
};
use baton_sql::{Engine, Limits, Options};
use baton_types::QueryError;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::time::Duration;

fn list(count: usize, separator: &str, item: impl Fn(usize) -> String) -> String {
    (0..count).map(item).collect::<Vec<_>>().join(separator)
}

fn nest(depth: usize, form: &str, core: &str) -> String {
    (0..depth).fold(core.into(), |inner: String, _| form.replace('@', &inner))
}

/// `count` queries, each made from the one before by `form`, and then `last`.
fn chain(count: usize, form: &str, last: &str) -> String {
    let step = |i| format!("t{} AS ({})", i + 1, form.replace('@', &format!("t{i}")));
    format!(
        "WITH t0 AS (SELECT cost AS a FROM events), {} {}",
        list(count, ", ", step),
        last.replace('@', &format!("t{count}"))
    )
}

fn count(condition: String) -> String {
    format!("SELECT COUNT(*) FROM events WHERE {condition}")
}

#[tokio::test]
async fn what_is_merely_long_is_answered() {
    for (sql, expected) in [
        (count(format!("cost IN ({})", list(50_000, ",", |i| i.to_string()))), "4"),
        (count(format!("domain IN ('a.com', {})", list(5_000, ",", |i| format!("'{i}'")))), "2"),
        (count(list(1_000, " OR ", |i| format!("(cost = {i} AND won)"))), "1"),
        (count(list(4_500, " OR ", |i| format!("cost * 2 > {i}"))), "3"),
        (format!("SELECT COUNT(*) FROM events HAVING {}", list(400, " AND ", |i| format!("MAX(big) > {i}"))), "6"),
        (count(list(1_000, " AND ", |i| format!("cost <> {i}"))), "1"),
        (format!("SELECT COUNT(*) FROM ({})", list(100, " UNION ALL ", |i| format!("SELECT {i}"))), "100"),
        (format!("SELECT MAX({}) FROM events", list(100, " + ", |_| "cost".into())), "3000"),
        (format!("SELECT MAX(CASE {} END) FROM events", list(500, " ", |i| format!("WHEN cost = {i} THEN {i}"))), "30"),
    ] {
        let rows = Fixture::sample().run(&sql, &[], Options::default()).await;
        assert_eq!(rows.map(|rows| lines(&rows).join("")).as_deref(), Ok(expected), "{}", &sql[..60]);
    }
}

#[tokio::test]
async fn what_would_explode_is_refused() {
    let wide = list(9, ", ", |i| format!("events t{i}"));
    for sql in [
        "SELECT 1".to_owned() + &" ".repeat(5 << 20),
        count(nest(5_000, "(@)", "won")),
        count(nest(5_000, "NOT @", "won")),
        count("won".to_owned() + &" IS NULL".repeat(5_000)),
        count("cost".to_owned() + &"::BIGINT".repeat(5_000) + " = 1"),
        count(list(9_000, " + ", |_| "cost".into()) + " = 1"),
        count(list(200_000, " + ", |_| "1".into()) + " = 1"),
        list(5_000, " UNION ", |_| "SELECT 1".into()),
        format!("SELECT 1 FROM {}", list(3_000, ", ", |i| format!("events t{i}"))),
        count(nest(25, "SAFE_DIVIDE(1, @)", "cost") + " = 1"),
        count(nest(25, "COALESCE(@, cost)", "cost") + " = 1"),
        count(nest(25, "(@) BETWEEN won AND won", "won")),
        count(nest(25, "CASE WHEN @ <> 1 THEN cost END", "cost") + " = 1"),
        chain(40, "SELECT a FROM @ UNION ALL SELECT a FROM @", "SELECT COUNT(*) FROM @"),
        chain(40, "SELECT (SELECT MAX(a) FROM @) AS a FROM @", "SELECT COUNT(*) FROM @"),
        chain(40, "SELECT a + a AS a FROM @", "SELECT COUNT(*) FROM @ WHERE a > 0"),
        chain(7, &format!("SELECT a{} AS a FROM @", " + 1".repeat(190)), "SELECT SUM(a) FROM @"),
        chain(40, "SELECT x.a FROM @ x, @ y", "SELECT COUNT(*) FROM @"),
        chain(16, "SELECT * FROM @ x, @ y", "SELECT COUNT(*) FROM @"),
        format!("SELECT COUNT(*) FROM events GROUP BY CUBE ({})", list(40, ", ", |i| format!("cost + {i}"))),
        format!(
            "SELECT COUNT(*) FROM events GROUP BY {}",
            list(4, ", ", |_| format!("CUBE ({})", list(8, ", ", |i| format!("cost + {i}"))))
        ),
        format!("SELECT {} FROM events", nest(20, "REPLACE(@, 'a', 'aaaaaaaaaa')", "domain")),
        format!("SELECT REPEAT(t0.domain, 100000) FROM {wide}"),
        format!("SELECT REPEAT('x', 1000000) FROM {wide}"),
        format!("SELECT * FROM {wide}"),
        format!("SELECT t0.cost FROM {wide} ORDER BY t1.cost"),
        format!("SELECT MAX(x) FROM (SELECT t0.cost - SUM(t1.cost) OVER () AS x FROM {wide})"),
        format!("SELECT STRING_AGG(t0.domain, REPEAT('x', 1000)) FROM {wide}"),
    ] {
        let result = Fixture::sample().run(&sql, &[], Options::default()).await.map(drop);
        assert!(matches!(result, Err(QueryError::TooLarge(_) | QueryError::Syntax(_))), "{result:?}: {sql:.200}");
    }
}

#[tokio::test]
async fn a_dropped_query_frees_its_thread() {
    let engine = Engine::new(Limits { threads: 1, ..Limits::default() });
    let tables = list(16, ", ", |i| format!("events t{i}"));
    let run = async |sql: &str| engine.run(sql, &[], Options::default(), Fixture::sample()).await;
    let endless = format!("SELECT MAX({}) FROM {tables}", list(16, " + ", |i| format!("t{i}.cost")));
    assert!(tokio::time::timeout(Duration::from_millis(500), run(&endless)).await.is_err());
    assert_eq!(lines(&run("SELECT 1 UNION ALL SELECT 1").await.unwrap()), ["1", "1"]);
}

/// Valid queries with some words swapped for others. A panic that the engine caught counts as a failure too.
#[tokio::test]
async fn mangled_queries_do_not_panic() {
    let files =
        [include_str!("cases/queries.txt"), include_str!("cases/time.txt"), include_str!("cases/functions.txt")];
    let queries: Vec<_> =
        files.iter().flat_map(|file| file.lines()).filter(|line| line.starts_with("SELECT")).collect();
    let word = regex::Regex::new(r"'[^']*'|[\w.]+|[<>=|:]+|\S").unwrap();
    let words = |sql| word.find_iter(sql).map(|it| it.as_str()).collect::<Vec<_>>();
    let extremes = [
        "9223372036854775807",
        "-9223372036854775808",
        "-1",
        "0",
        "1e308",
        "NULL",
        "''",
        "'é'",
        "'P2147483647Y'",
        "'PT1e300S'",
        "'9999-12-31'",
        "MILLIS_TO_TIMESTAMP(-9223372036854775808)",
        "big",
        "__time",
        "INTERVAL '2147483647' MONTH",
    ];
    let all: Vec<_> = queries.iter().flat_map(|sql| words(sql)).collect();
    let fixture = Fixture::sample();
    let mut failures = Vec::new();
    for seed in generated::seeds(3_000) {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut sql = words(queries.choose(random).unwrap());
        let is_value =
            |word: &str| word.starts_with(|c: char| c == '\'' || c.is_ascii_digit()) || ["cost", "t"].contains(&word);
        let values: Vec<_> = (0..sql.len()).filter(|place| is_value(sql[*place])).collect();
        for _ in 0..random.random_range(1..3) {
            let anywhere = random.random_range(0..sql.len());
            match values.choose(random).filter(|_| random.random_bool(0.7)) {
                Some(place) => sql[*place] = extremes.choose(random).unwrap(),
                None => sql[anywhere] = all.choose(random).unwrap(),
            }
        }
        let sql = sql.join(" ");
        if let Err(QueryError::Internal(message)) = fixture.run(&sql, &[], Options::default()).await {
            failures.push(format!("seed {seed}: {message}: {sql}"));
        }
        fixture.scans.lock().clear();
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

//! Functions in scans, over enough rows for full batches, and for what is remembered of each value to outgrow its room.

use crate::fixture::{Fixture, lines};
use baton_sql::Options;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::json;

const ROWS: i64 = 15_000;

fn event(row: i64, random: &mut StdRng) -> String {
    let mut event = json!({
        "domain": format!("Ünï-{}.Example", random.random_range(0..4_000)),
        "Country": (["de", "DE", "日本", ""][random.random_range(0..4)]),
        "cost": random.random_range(-5..900),
        "big": random.random_range(0..1_i64 << 40),
        "price": f64::from(random.random_range(0..90_000)) / 100.0,
    });
    event.as_object_mut().unwrap().retain(|_, _| random.random_bool(0.8));
    // From before 1970 until after it.
    event["__time"] = json!((row - ROWS / 2) * 37_001);
    event.to_string()
}

#[tokio::test]
async fn many_rows_give_the_same_in_a_scan_as_above_it() {
    let mut random = StdRng::seed_from_u64(0);
    let fixture = Fixture::new(&(0..ROWS).map(|row| event(row, &mut random)).collect::<Vec<_>>());
    let values = [
        "LOWER(domain)",
        "COALESCE(UPPER(Country), domain, 'none')",
        "REGEXP_EXTRACT(domain, '-(\\d)', 1)",
        "LENGTH(domain)",
        "RIGHT(REPEAT(domain, 100) || COALESCE(Country, ''), 12)",
        "FLOOR(4 * LOG10(price + 1))",
        "big % 50",
        "(big + cost) % 5000",
        "cost * 3",
        "CASE WHEN price < 10 THEN 0 WHEN big > 99999999999 THEN cost END",
        "CASE WHEN cost >= 5 OR cost IS NULL THEN SQRT(cost - 5) END",
        "EXTRACT(HOUR FROM __time)",
        "TIMESTAMP_TO_MILLIS(__time) / 3600000",
        "FLOOR(EXTRACT(EPOCH FROM __time) / 3600)",
    ];
    let forms = [
        "SELECT @, COUNT(*), SUM(cost) FROM events GROUP BY 1 ORDER BY 1",
        "SELECT @, COUNT(*) FROM events WHERE __time >= TIMESTAMP '1970-01-01' AND price > 100 GROUP BY 1 ORDER BY 1",
        "SELECT Country, MIN(@), COUNT(DISTINCT @) FROM events GROUP BY 1 ORDER BY 1",
        "SELECT COUNT(*), SUM(cost) FROM events WHERE CAST(@ AS VARCHAR) LIKE '%1%'",
    ];
    for value in values {
        for sql in forms.map(|form| form.replace('@', value)) {
            let answer = async |sql: &str| lines(&fixture.run(sql, &[], Options::default()).await.unwrap());
            assert!(answer(&sql).await == answer(&sql.replace("events", "sys.plain")).await, "{sql}");
            let scan = fixture.scans.lock().pop().unwrap().scan;
            assert!(scan.top.is_some() || !scan.filter.is_true(), "{sql} was not pushed down");
        }
    }
}

#[tokio::test]
async fn a_series_limits_and_groups_the_table_that_it_is_joined_to() {
    use baton_types::{
        scan::{Expr, Output},
        time::DAY,
    };
    for on in
        ["__time >= d AND __time < d + INTERVAL '1' DAY", "DATE_TRUNC('day', __time) = d", "d::date = __time::date"]
    {
        let (fixture, time_zone) = (Fixture::sample(), baton_types::Zone::named("Asia/Kolkata"));
        let sql = format!(
            "SELECT d, SUM(cost) FROM generate_series(CURRENT_DATE - 6, CURRENT_DATE, '1 day') d LEFT JOIN events ON {on} GROUP BY 1"
        );
        fixture.run(&sql, &[], Options { time_zone, ..Options::default() }).await.unwrap();
        let read = fixture.scans.lock().pop().unwrap();
        assert_eq!(read.intervals.length(), 7 * DAY, "{on}");
        assert!(matches!(read.scan.output, Output::Groups { .. }), "{on}");
        read.scan.for_each_input(&mut |input| assert!(!Expr::is_time(input), "{on}"));
    }
}

/// Strings of up to 15 bytes are kept in the row. The longer ones of rows that lose are dropped after a mebibyte.
#[tokio::test]
async fn first_rows_keep_strings_of_any_length() {
    let mut random = StdRng::seed_from_u64(1);
    let fixture = Fixture::new(&(0..ROWS).map(|row| event(row, &mut random)).collect::<Vec<_>>());
    for (key, order) in [("Country", "__time DESC"), ("cost", "long DESC, __time"), ("cost", "domain, __time DESC")] {
        let rows = "SELECT *, REPEAT(domain, 20) AS long FROM events";
        let sql = format!("SELECT DISTINCT ON ({key}) * FROM ({rows}) ORDER BY {key}, {order}");
        let answer = async |sql: &str| lines(&fixture.run(sql, &[], Options::default()).await.unwrap());
        assert!(answer(&sql).await == answer(&sql.replace("events", "sys.plain")).await, "{sql}");
        assert!(fixture.scans.lock().pop().unwrap().scan.top.is_some(), "{sql} was not pushed down");
    }
}

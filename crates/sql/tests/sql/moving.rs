//! Aggregates over a moving frame, against the same over a join that spells each frame out.

use crate::fixture::{Fixture, lines};
use baton_sql::Options;
use serde_json::json;

#[tokio::test]
async fn a_frame_gives_what_its_rows_alone_give() {
    // With gaps and ties in the order, nulls, and a value that swamps its neighbours.
    let event = |row: u32| {
        let price = (row % 11 > 2).then_some(if row == 5 { 1e17 } else { f64::from(row * row % 97) / 7.0 });
        json!({"__time": row, "big": row / 2 + row / 40 * 9, "cost": row * 31 % 17, "price": price}).to_string()
    };
    let fixture = Fixture::new(&(0..300).map(event).collect::<Vec<_>>());
    let ask = async |sql: String| {
        let rows = lines(&fixture.run(&sql, &[], Options::default()).await.unwrap());
        let by_datafusion =
            fixture.run(&sql, &[], Options { join_rewrites: false, ..Options::default() }).await.unwrap();
        assert!(!sql.contains(" OVER ") || lines(&by_datafusion) == rows, "{sql}");
        rows.iter().flat_map(|row| row.split(" | ")).map(|it| it.parse::<f64>().ok()).collect::<Vec<_>>()
    };
    let calls = [
        "SUM(b.price)",
        "SUM(b.price) FILTER (WHERE b.cost > 8)",
        "AVG(b.price)",
        "STDDEV(b.price)",
        "VAR_POP(b.cost)",
        "COVAR_POP(b.price, b.cost)",
        "CORR(b.price, b.cost)",
    ];
    for (frame, from, to) in [
        ("3 PRECEDING AND CURRENT ROW", -3, 0),
        ("2 FOLLOWING AND 5 FOLLOWING", 2, 5),
        ("CURRENT ROW AND UNBOUNDED FOLLOWING", 0, 10_000),
    ] {
        let over = calls.map(|call| format!("{call} OVER (ORDER BY big RANGE BETWEEN {frame})")).join(", ");
        let moving = ask(format!("SELECT {over} FROM events b ORDER BY __time")).await;
        let join = format!("events a LEFT JOIN events b ON b.big - a.big BETWEEN {from} AND {to}");
        let spelt = ask(format!("SELECT {} FROM {join} GROUP BY a.__time ORDER BY a.__time", calls.join(", "))).await;
        assert_eq!(moving.len(), spelt.len());
        for (position, pair) in moving.into_iter().zip(spelt).enumerate() {
            let alike = match pair {
                (Some(moving), Some(spelt)) => (moving - spelt).abs() <= 1e-6 * spelt.abs().max(1.0),
                (moving, spelt) => moving == spelt,
            };
            assert!(alike, "{} over {frame}, row {}: {pair:?}", calls[position % calls.len()], position / calls.len());
        }
    }
}

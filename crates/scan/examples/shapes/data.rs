//! An ad exchange's events, with skewed keys.

use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use baton_segment::{Rows, Segment, Split};
use baton_types::{Interval, TableSpec, sample::DrawGenerator};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use std::sync::Arc;

const STRINGS: [&str; 9] =
    ["event_type", "advertiser", "campaign", "publisher", "domain", "country", "device", "os", "ad_size"];
const LONGS: [&str; 4] = ["user_id", "bid", "cost", "latency"];

pub fn table() -> TableSpec {
    let column = |kind: &'static str| move |name| format!(r#"{{"name": "{name}", "type": "{kind}"}}"#);
    let columns = [STRINGS.map(column("string")).join(","), LONGS.map(column("long")).join(",")].join(",");
    let sort_by = std::env::var("SORT_BY").unwrap_or("advertiser".into());
    let sort_by: Vec<_> = sort_by.split(',').collect();
    let text = format!(
        r#"{{"name": "events", "columns": [{{"name": "__time", "type": "timestamp"}}, {columns}],
            "sort_by": {sort_by:?}, "indexes": ["publisher", "advertiser"],
            "summaries": [{{"by": ["advertiser", "country"], "aggregates": ["SUM(cost)"]}}]}}"#
    );
    TableSpec::from_json(&text).unwrap()
}

/// A rank from 1 to `n` whose frequency falls as rank^-1.1.
fn zipf(rng: &mut SmallRng, n: i64) -> i64 {
    n.min((1.0 - rng.random::<f64>() * (1.0 - (n as f64 + 1.0).powf(-0.1))).powi(-10) as i64)
}

pub fn file(rows: usize, interval: Interval) -> Segment {
    let rng = &mut SmallRng::seed_from_u64(interval.from as u64);
    let mut writer = Rows::new(&table());
    for first in (0..rows).step_by(1 << 16) {
        let mut columns = vec![Vec::new(); 14];
        for row in first..rows.min(first + (1 << 16)) {
            let kind = [0.90, 0.99].partition_point({
                let draw = rng.random::<f64>();
                move |&edge| edge < draw
            });
            let (advertiser, publisher) = (zipf(rng, 5_000), zipf(rng, 10_000));
            let bid = 100.0 * (6.0 * rng.random::<f64>()).exp();
            let event = [
                kind as i64,
                advertiser,
                advertiser * 10 - 10 + zipf(rng, 10),
                publisher,
                publisher * 50 - 50 + zipf(rng, 50),
                zipf(rng, 200),
                zipf(rng, 5),
                zipf(rng, 12),
                zipf(rng, 20),
                rng.random_range(0..50_000_000),
                bid as i64,
                if kind == 0 { 0 } else { (bid * rng.random_range(0.5..1.0)) as i64 },
                (5.0 - 30.0 * (1.0 - rng.random::<f64>()).ln()) as i64,
                interval.from + row as i64 * interval.length() / rows as i64,
            ];
            columns.iter_mut().zip(event).for_each(|(column, value)| column.push(value));
        }
        let array = |(name, values): (&'static str, Vec<i64>)| -> (_, ArrayRef) {
            match STRINGS.contains(&name) {
                true => (name, Arc::new(StringArray::from_iter_values(values.iter().map(|it| format!("{name}-{it}"))))),
                false => (name, Arc::new(Int64Array::from(values))),
            }
        };
        let arrays = STRINGS.into_iter().chain(LONGS).chain(["__time"]).zip(columns).map(array);
        writer.push_batch(&RecordBatch::try_from_iter(arrays).unwrap()).unwrap();
    }
    writer.write(&Split::default()).unwrap()[0].with_draws(DrawGenerator::of_seed(interval.from as u64)).unwrap()
}

//! What the events of a sampled history add up to. They are too many to be replayed, so it follows from their distributions.
//!
//! Real events would differ from these expectations by chance, but a sample of one in 4,096 differs 64 times as much.

use super::query::{Aggregate, Key, Query, Test};
use crate::generate::{Field, History, Market};
use baton_types::Interval;

/// The expected number of a group's events, and the expected total of each of the query's aggregates.
/// `key` has the start of the group's time bucket, or the code of a field, for each of the query's keys.
pub fn totals(history: &History, query: &Query, key: [i64; 2]) -> (f64, Vec<f64>) {
    let (mut time, mut tests) = (query.window.intersect(Interval::new(history.from, history.to)), query.tests.clone());
    for (key, code) in query.panel.keys.iter().zip(key) {
        match *key {
            Key::Time | Key::Hour | Key::Epoch => time = time.intersect(Interval::new(code, code + query.grain())),
            Key::Of(field) => tests.push(Test::Is(field, code as u32)),
            Key::Label => unreachable!("only dashboards join, and they ask nothing of sampled time"),
        }
    }
    let events = history.events_per_ms() * time.length().max(0) as f64;
    let count = |more: &[Test]| events * chance(&[&tests, more].concat(), history.market);
    let total = |aggregate: &Aggregate| match *aggregate {
        Aggregate::Count => count(&[]),
        Aggregate::CountWhere(test) => count(&[test]),
        Aggregate::Sum(Field::CostMicros) => count(&[Test::Above(Field::EventType, 0)]) * Field::mean_cost_if_won(),
        Aggregate::Sum(Field::BidMicros) | Aggregate::Avg(Field::BidMicros) => count(&[]) * Field::mean_bid(),
        other => unreachable!("{other:?} is not asked of sampled time"),
    };
    (count(&[]), query.panel.aggregates.iter().map(total).collect())
}

/// That an event passes all the tests. Fields are independent, but for a campaign and a domain, whose codes hold their owners'.
fn chance(tests: &[Test], market: Market) -> f64 {
    let mut tests = tests.to_vec();
    let owners = tests.iter().filter_map(|test| match *test {
        Test::Is(field, code) => field.owner_of(code).map(|(owner, code)| Test::Is(owner, code)),
        _ => None,
    });
    tests.extend(owners.collect::<Vec<_>>());
    let of_field = |field: Field| {
        let own: Vec<_> = tests.iter().filter(|test| test.field() == field).collect();
        let candidates = match own[..] {
            [] => return 1.0,
            [&Test::Is(_, code), ..] => code..=code,
            _ => 0..=field.greatest_code(),
        };
        candidates
            .filter(|code| own.iter().all(|test| test.holds_for(*code)))
            .map(|code| field.chance_of(code, market))
            .sum()
    };
    Field::ALL.into_iter().map(of_field).product()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        ask::query::Class,
        generate::{Event, Field::*, Mix},
    };

    #[test]
    fn expectations_agree_with_generated_events() {
        agree(Market::simple(20));
        agree(Market { mix: Mix::Production, ..Market::simple(20) });
    }

    fn agree(market: Market) {
        const EVENTS: u64 = 2_000_000;
        let history = History { seed: 1, market, rows: EVENTS / 8, one_in: 8, from: 0, to: 1_000 };
        let [domains, _, markets, ..] = Class::Analyst.panels();
        let (won, slow) = (Test::Is(EventType, 1), Test::Above(LatencyMs, 50));
        for (panel, key, tests) in [
            (domains, [65, 0], vec![]),
            (domains, [65, 0], vec![Test::Is(Publisher, 1), Test::Either(Os, 1, 1), won]),
            (domains, [130, 0], vec![Test::Is(Device, 1), slow]),
            (markets, [17, 1], vec![Test::Is(Advertiser, 1), Test::Either(Os, 1, 2)]),
            (markets, [17, 1], vec![Test::Is(Advertiser, 2)]),
            (markets, [161, 1], vec![]),
        ] {
            let query = Query::new(panel, tests, Interval::new(0, 2_000));
            let (count, expected) = totals(&history, &query, key);
            let has_key = |event: &Event| {
                let mut keys = panel.keys.iter().zip(key);
                keys.all(|(key, code)| matches!(key, Key::Of(field) if i64::from(event.get(*field)) == code))
            };
            let all = (0..EVENTS).map(|number| history.event(number));
            let found: Vec<_> =
                all.filter(has_key).filter(|it| query.tests.iter().all(|test| test.passes(*it))).collect();
            for (aggregate, expected) in panel.aggregates.iter().zip(expected) {
                let value =
                    |event: &Event| if let Aggregate::Sum(it) = *aggregate { event.get(it).into() } else { 1.0 };
                let (sum, variance) = (found.iter().map(value).sum::<f64>(), found.iter().map(|it| value(it).powi(2)));
                let deviation = variance.sum::<f64>().sqrt();
                assert!((sum - expected).abs() <= 4.0 * deviation, "{query:?}: {sum}, not {expected} of {count}");
            }
        }
    }
}

//! The judge against a plain replay of the records, and against planted wrong answers. And what the production mix is.

use super::{
    audience::{Audience, AudienceArgs},
    oracle::{self, Allowed, Coverage},
    panels::{CENSUS, PAGES},
    query::{Class, Key, Panel, Query},
    question::{Occasion, Question},
    sample::{Checked, Sample},
    sightings::Sightings,
    totals::{Groups, Totals},
};
use crate::{
    Shard,
    client::{Bounds, Reply},
    generate::{self, ADVERTISERS, Cycle, Event, Field, History, Market, Mix, Stream, labels},
    ledger::{Ledger, Offsets},
    report::Line,
};
use baton_types::{
    Interval, Millis,
    time::{DAY, HOUR, MINUTE, SECOND},
};
use clap::Parser;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};

type Rows = Vec<Vec<Value>>;

fn ledger() -> Ledger {
    let first = Stream { late_share: 0.3, late_by: DAY, ..Stream::steady(2, 9 * DAY, 100, 2) };
    let second = Stream { first_offsets: vec![40, 39], ..Stream::steady(3, 10 * DAY, 100, 2) };
    let history =
        History { seed: 1, market: Market::simple(ADVERTISERS), rows: 5_000, one_in: 1, from: 0, to: 9 * DAY };
    let table = generate::table(Mix::Simple);
    Ledger {
        table,
        partitions: 2,
        history,
        streams: vec![first, second],
        has_labels: true,
        portal_key: None,
        audience: String::new(),
    }
}

/// Its history and its stream each go round their cycle several times.
fn production() -> Ledger {
    let market = Market { advertisers: 50, mix: Mix::Production, cycle: Some(Cycle { round: 1_009, rounds: 3 }) };
    let steady = Stream::steady(2, 400 * DAY, 20, 3);
    let stream = Stream { market, late_share: 0.05, late_by: 2 * HOUR, repeat_share: Some(0.05), ..steady };
    let history = History { seed: 1, market, rows: 30_000, one_in: 1, from: 360 * DAY, to: 400 * DAY };
    let table = generate::table(Mix::Production);
    Ledger {
        table,
        partitions: 3,
        history,
        streams: vec![stream],
        has_labels: true,
        portal_key: Some([7; 32]),
        audience: String::new(),
    }
}

fn audience(ledger: &Ledger, flags: &str) -> Audience {
    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        args: AudienceArgs,
    }
    let args = Flags::parse_from(["bench"].into_iter().chain(flags.split_whitespace())).args;
    Audience::new(args, ledger.clone(), true, Shard::WHOLE).unwrap()
}

/// What is asked in `seconds`, ten minutes into the stream, once every page is open.
fn questions(ledger: &Ledger, qps: f64, seconds: i64) -> Vec<Question> {
    let mut audience = audience(ledger, "");
    audience.seat_for(qps);
    let start = ledger.streams[0].start + 10 * MINUTE;
    let asked = Vec::from_iter((-30..seconds).map(|second| audience.second(start + second * SECOND, qps)));
    asked.into_iter().skip(30).flatten().map(|(_, question)| question).collect()
}

/// A question for each panel of each line.
fn of_each_kind(ledger: &Ledger) -> Vec<(Line, Query)> {
    let kind = |it: Question| ((it.narrowest_line(Mix::Production, None), format!("{:?}", it.query.panel)), it.query);
    let kinds = BTreeMap::from_iter(questions(ledger, 1_000.0, 10).into_iter().map(kind));
    kinds.into_iter().map(|((line, _), query)| (line, query)).collect()
}

/// Goes through every record, and drops those whose id it has seen. It knows nothing of cycles.
fn replay(ledger: &Ledger, query: &Query, offsets: &Offsets, revision: u64) -> Groups {
    let history = &ledger.history;
    let mut events: Vec<(Millis, Event)> = (0..history.rows).map(|it| (history.time(it), history.event(it))).collect();
    let (stream, mut ids) = (&ledger.streams[0], BTreeSet::new());
    for number in offsets.iter().flat_map(|(partition, end)| (0..*end).map(|index| stream.number(*partition, index))) {
        let number = stream.repeated(number).unwrap_or(number);
        events.extend(ids.insert(stream.event(number).id()).then(|| (stream.time(number), stream.event(number))));
    }
    let (panel, mut groups) = (query.panel, Groups::default());
    groups.extend(panel.keys.is_empty().then(Default::default));
    for (time, event) in events {
        let label = panel.joined.map(|field| labels::label(field, event.get(field), revision));
        let is_excluded = label.is_some() && label == panel.excluded_label();
        if query.window.contains(time) && query.tests.iter().all(|test| test.passes(event)) && !is_excluded {
            let codes = [0, 1].map(|i| match panel.keys.get(i) {
                None => 0,
                Some(Key::Of(field)) => event.get(*field).into(),
                Some(Key::Label) => label.unwrap().into(),
                Some(_) => time / query.grain() * query.grain(),
            });
            groups.entry(codes).or_default().add(panel.aggregates, event);
        }
    }
    groups
}

fn rows_of(panel: &Panel, groups: &Groups) -> Rows {
    let mut groups_in_order = Vec::from_iter(groups);
    if let Some(limit) = panel.series {
        let mut series = Vec::from_iter(oracle::places_of_series(panel, groups));
        series.sort_by(|a, b| a.1.cmp(&b.1));
        groups_in_order.retain(|(codes, _)| series.iter().take(limit).any(|(code, _)| *code == codes[1]));
    }
    groups_in_order.sort_by_cached_key(|(codes, group)| oracle::place(panel, **codes, group.values[0]));
    let rows = groups_in_order.into_iter().take(panel.top.unwrap_or(usize::MAX)).map(|(codes, group)| {
        let keys = panel.keys.iter().zip(codes).map(|(key, code)| oracle::spell(*key, *code));
        keys.chain((0..panel.aggregates.len()).map(|i| Allowed::between(panel, i, group, group).middle())).collect()
    });
    rows.collect()
}

fn groups(ledger: &Ledger, query: &Query, offset: u64, revision: u64) -> Groups {
    Totals { ledger, query, revision }.below(&Offsets::from([(0, offset)]))
}

#[test]
fn one_pass_over_a_cycle_gives_what_a_replay_of_every_record_does() {
    let (ledger, early, late) = (production(), [3_900, 3_500, 3_899], [4_000, 3_950, 3_899]);
    let offsets = [early, late].map(|it| Offsets::from_iter(it.into_iter().enumerate()));
    let all = |panel: &Panel, groups: &Groups| {
        let group =
            |(codes, group): (&[i64; 2], &super::totals::Group)| (*codes, (group.rows, group.values, group.distinct()));
        (panel.name, BTreeMap::from_iter(groups.iter().map(group)))
    };
    for (_, query) in of_each_kind(&ledger) {
        let totals = Totals { ledger: &ledger, query: &query, revision: 3 };
        let early = totals.below(&offsets[0]);
        assert_eq!(all(query.panel, &early), all(query.panel, &replay(&ledger, &query, &offsets[0], 3)));
        let late = totals.advance(early, &offsets);
        assert_eq!(all(query.panel, &late), all(query.panel, &replay(&ledger, &query, &offsets[1], 3)));
    }
}

#[test]
fn a_planted_wrong_answer_is_caught_in_every_class() {
    let (ledger, offsets) = (production(), Offsets::from([(0, 3_900), (1, 3_500), (2, 3_899)]));
    let mut seen = Sightings::default();
    seen.add_offsets(9, &offsets);
    seen.add_revision(9, 3);
    let mut caught = BTreeSet::new();
    for (line, query) in of_each_kind(&ledger) {
        // Each answer is saved and read again, as it is between a driver and the judge.
        let judge = |rows: &[Vec<Value>]| {
            let own = if query.token.is_some() { json!({}) } else { json!({"events": offsets}) };
            let body = json!({"rows": rows, "as_of": {"version": 9, "offsets": own}}).to_string().into();
            let sample = Sample::new(line, query.clone(), false, 9, &Reply { body, is_exact: true, is_empty: false });
            let sample: Sample = serde_json::from_str(&json!(sample.placed(&seen)).to_string()).unwrap();
            sample.judge(&ledger, &mut Coverage::default()).ok()
        };
        let right = rows_of(query.panel, &replay(&ledger, &query, &offsets, 3));
        assert_eq!(judge(&right), Some(Checked::Fully), "{query:?}");
        let Some(last) = right.last() else { continue };
        let mut planted =
            vec![right[1..].to_vec(), right[..right.len() - 1].to_vec(), [&right[..], &right[..1]].concat()];
        planted.extend((right.len() > 1).then(|| right.iter().rev().cloned().collect()));
        for (column, cell) in last.iter().enumerate().skip(query.panel.keys.len()) {
            let more = match cell.as_u64() {
                Some(sketched) if query.panel.name == "reach" => json!(sketched + sketched / 10 + 3),
                Some(whole) => json!(whole + 1),
                None => json!(cell.as_f64().unwrap_or(0.0) + 1e-6),
            };
            planted.push(right.clone());
            planted.last_mut().unwrap().last_mut().unwrap()[column] = more;
        }
        planted.iter().for_each(|wrong| assert_eq!(judge(wrong), None, "{query:?}: {wrong:?}"));
        caught.insert(line);
    }
    use Line::*;
    let lines =
        [Advertiser, Publisher, Exchange, TenLargest, FirstOpening, TenLargestOpening, AdHoc, TenLargestAdHoc, Analyst];
    assert_eq!(caught, lines.into());
}

#[test]
fn a_series_limit_must_keep_the_largest_series() {
    let ledger = production();
    let panel = PAGES.as_flattened().iter().find(|panel| panel.name == "leading countries").unwrap();
    let groups = groups(&ledger, &Query::new(panel, Vec::new(), Interval::new(0, 401 * DAY)), 0, 0);
    let without_first = Groups::from_iter(groups.clone().into_iter().filter(|(codes, _)| codes[1] != 1));
    assert_eq!(oracle::mistake(panel, [&groups; 2], &rows_of(panel, &groups)), None);
    assert!(oracle::mistake(panel, [&groups; 2], &rows_of(panel, &without_first)).is_some());
    assert!(oracle::mistake(panel, [&groups; 2], &rows_of(&Panel { series: Some(6), ..*panel }, &groups)).is_some());
}

#[test]
fn the_production_mix_has_its_shares() {
    let mut ledger = production();
    ledger.history.market = Market { advertisers: 100_000, mix: Mix::Production, cycle: Some(Cycle::LONG) };
    let (analysts, asked): (Vec<_>, Vec<_>) =
        questions(&ledger, 5_000.0, 60).into_iter().partition(|it| it.class == Class::Analyst);
    let is_near = |value: f64, aim: f64| assert!((value / aim - 1.0).abs() < 0.06, "{value} is not about {aim}");
    let share = |is_it: fn(&Question) -> bool| asked.iter().filter(|it| is_it(it)).count() as f64 / asked.len() as f64;
    is_near(analysts.len() as f64 / 60.0, 75.0);
    is_near(asked.len() as f64 / 60.0, 5_000.0);
    is_near(share(|it| it.occasion == Occasion::FirstOpening), 0.1);
    is_near(share(|it| it.occasion == Occasion::AdHoc), 0.02);
    is_near(share(|it| it.query.panel.joined.is_some()), 1.0 / 3.0);
    is_near(share(|it| it.query.window.from % MINUTE != 0), 0.5);
    assert!(asked.iter().all(|it| it.tenant().is_some() == it.query.token.is_some()));

    let largest = (0..200_000).filter(|number| ledger.history.event(*number).get(Field::Advertiser) == 1);
    is_near(largest.count() as f64 / 200_000.0, 0.1);
    let shape = |panel: &Panel| format!("{:?}", Panel { name: "", is_rounded: true, ..*panel });
    assert_eq!(BTreeSet::from_iter(PAGES.as_flattened().iter().map(shape)).len(), 48);
    let table = &ledger.table;
    assert_eq!((table.columns.len(), table.sort_by.len(), table.summaries.len()), (25, 0, 0));
}

#[test]
fn an_answer_without_offsets_is_wrong_outside_the_states_around_it() {
    let ledger = ledger();
    let joined = [1, 3].into_iter().filter_map(|place| Class::Exchange.joined_panel(1, place));
    for panel in Class::Exchange.panels().iter().chain(joined) {
        let query = Query::new(panel, Vec::new(), Interval::new(0, 11 * DAY));
        let [early, late] = [3_000, 3_100].map(|offset| groups(&ledger, &query, offset, 0));
        let is_wrong = |rows: &[Vec<Value>]| oracle::mistake(panel, [&early, &late], rows).is_some();
        let of = |offset, revision| rows_of(panel, &groups(&ledger, &query, offset, revision));
        assert_eq!([0, 3_000, 3_050, 3_100, 6_000].map(|it| is_wrong(&of(it, 0))), [true, false, false, false, true]);
        let right = of(3_050, 0);
        assert!(is_wrong(&right[1..]) && is_wrong(&[&right[..1], &right].concat()), "{}", panel.name);
        assert_eq!(is_wrong(&of(3_050, 10)), panel.joined.is_some());
    }
}

#[test]
fn every_state_between_two_is_right_in_every_panel() {
    let ledger = production();
    for (_, query) in of_each_kind(&ledger) {
        let [early, between, late] = [0, 2_000, 4_000].map(|offset| groups(&ledger, &query, offset, 0));
        for state in [&early, &between, &late] {
            assert_eq!(oracle::mistake(query.panel, [&early, &late], &rows_of(query.panel, state)), None, "{query:?}");
        }
    }
}

#[test]
fn windows_that_tile_the_time_count_every_event_once() {
    let (ledger, offsets) = (ledger(), Offsets::from([(0, 70), (1, 20)]));
    let edges = [0, DAY + 1, 8 * DAY + DAY / 2, 9 * DAY + 77, 10 * DAY + 100, 11 * DAY];
    let count = |window: &[Millis]| {
        let query = Query::new(&CENSUS, Vec::new(), Interval::new(window[0], window[1]));
        Totals { ledger: &ledger, query: &query, revision: 0 }.below(&offsets).values().map(|it| it.rows).sum::<u64>()
    };
    assert_eq!(edges.windows(2).map(count).sum::<u64>(), 5_000 + 70 + 20);
}

#[test]
fn an_answer_that_is_one_event_off_is_wrong() {
    let ledger = ledger();
    for panel in [&CENSUS, &Class::Exchange.panels()[0], &Class::Analyst.panels()[4]] {
        let query = Query::new(panel, Vec::new(), Interval::new(0, 11 * DAY));
        let [claimed, read] = [70, 69].map(|offset| groups(&ledger, &query, offset, 0));
        let rows = rows_of(panel, &read);
        assert_eq!(oracle::mistake(panel, [&read; 2], &rows), None);
        assert!(oracle::mistake(panel, [&claimed; 2], &rows).is_some());
        assert!(oracle::mistake(panel, [&read; 2], &rows[1..]).is_some());
    }
}

#[test]
fn an_estimate_is_wrong_if_it_is_far_outside_its_bounds_or_has_a_group_that_does_not_exist() {
    let ledger = ledger();
    let query = Query::new(&Class::Analyst.panels()[4], Vec::new(), Interval::new(0, 11 * DAY));
    let groups = groups(&ledger, &query, 0, 0);
    let right = rows_of(query.panel, &groups).swap_remove(0);
    let count = right[1].as_f64().unwrap();
    let judge = |column: usize, value: Value, bounds: Option<Bounds>| {
        let (mut row, mut all_bounds) = (right.clone(), vec![None; right.len()]);
        (row[column], all_bounds[column]) = (value, bounds);
        oracle::misestimate(&ledger, &query, &groups, &[row], &[all_bounds], &mut Coverage::default())
    };
    let off_by = |error: f64| judge(1, (count + error).into(), Some([-5.0, 5.0].map(|it| count + error + it)));
    assert_eq!(off_by(7.0), None);
    assert!(off_by(30.0).is_some() && off_by(-30.0).is_some());
    assert!(judge(0, "no such system".into(), None).is_some());
    assert!(judge(3, 1.into(), None).is_some(), "a cell without bounds must be exact");
}

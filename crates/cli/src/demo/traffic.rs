//! Generates the demo's ad-exchange events. They follow each country's daily and weekly rhythm, and contain two
//! incidents to find.
//! `baton bench` has a generator of its own, whose events are made for checking answers.

use super::names::{AD_SIZES, ADVERTISERS, COUNTRIES, PLATFORMS, PUBLISHERS, SUBDOMAINS, THEMES};
use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use baton_types::{
    Interval, Millis, TIME,
    time::{DAY, HOUR, MINUTE, SECOND},
};
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use std::sync::Arc;

/// How busy each hour of a country's day is, in percent of the busiest.
const HOURLY_PERCENT: [u8; 24] =
    [34, 22, 15, 12, 12, 17, 30, 50, 66, 74, 78, 82, 86, 84, 80, 80, 83, 88, 95, 100, 98, 88, 70, 50];
/// The same for the days of its week, from Thursday, the weekday of 1 January 1970.
const DAILY_PERCENT: [u8; 7] = [98, 90, 68, 74, 96, 100, 100];

const USERS: i64 = 400_000;
/// During their incident, the bots send this share of the mean traffic.
const BOT_SHARE: f64 = 0.9;
const BOT_USERS: i64 = 40;
const BOT_PUBLISHER: (&str, &str) = ("Puzzle Parlour", "puzzleparlour");
const SLOW_DATA_CENTER: &str = "frankfurt";

#[derive(Clone, Copy)]
pub struct Traffic {
    mean_events_per_s: f64,
    /// Bots click on one publisher's ads.
    click_fraud: Interval,
    /// One data center bids so slowly that it wins few auctions.
    slowdown: Interval,
}

struct Event {
    time: Millis,
    kind: &'static str,
    advertiser: &'static str,
    theme: &'static str,
    publisher: (&'static str, &'static str),
    subdomain: &'static str,
    country: &'static str,
    data_center: &'static str,
    device: &'static str,
    os: &'static str,
    ad_size: &'static str,
    user_id: i64,
    bid_micros: i64,
    cost_micros: i64,
    latency_ms: i64,
}

impl Traffic {
    /// Both incidents lie in the week before `now`.
    pub fn new(mean_events_per_s: f64, now: Millis) -> Self {
        let today = now - now.rem_euclid(DAY);
        let lasting = |from: Millis, length: Millis| Interval::new(from, from + length);
        Self {
            mean_events_per_s,
            click_fraud: lasting(today - 2 * DAY + 2 * HOUR + 10 * MINUTE, 4 * HOUR),
            slowdown: lasting(today - 4 * DAY + 15 * HOUR + 40 * MINUTE, 5 * HOUR),
        }
    }

    /// The events of an interval, in order of time, with the columns of table.json.
    pub fn batch(&self, interval: Interval) -> RecordBatch {
        let events = self.events(interval);
        let text =
            |of: fn(&Event) -> &str| -> ArrayRef { Arc::new(StringArray::from_iter_values(events.iter().map(of))) };
        let composed =
            |of: fn(&Event) -> String| -> ArrayRef { Arc::new(StringArray::from_iter_values(events.iter().map(of))) };
        let long =
            |of: fn(&Event) -> i64| -> ArrayRef { Arc::new(Int64Array::from_iter_values(events.iter().map(of))) };
        RecordBatch::try_from_iter([
            (TIME, long(|it| it.time)),
            ("event_type", text(|it| it.kind)),
            ("advertiser", text(|it| it.advertiser)),
            ("campaign", composed(|it| [it.advertiser, ": ", it.theme].concat())),
            ("publisher", text(|it| it.publisher.0)),
            ("domain", composed(|it| [it.subdomain, ".", it.publisher.1, ".example"].concat())),
            ("country", text(|it| it.country)),
            ("data_center", text(|it| it.data_center)),
            ("device", text(|it| it.device)),
            ("os", text(|it| it.os)),
            ("ad_size", text(|it| it.ad_size)),
            ("user_id", long(|it| it.user_id)),
            ("bid_micros", long(|it| it.bid_micros)),
            ("cost_micros", long(|it| it.cost_micros)),
            ("latency_ms", long(|it| it.latency_ms)),
        ])
        .expect("the columns are equally long")
    }

    /// Generates visits at the peak rate, and keeps each with a probability equal to its country's activity at that
    /// time.
    fn events(&self, interval: Interval) -> Vec<Event> {
        let random = &mut SmallRng::seed_from_u64(interval.from as u64);
        let mean =
            |percents: &[u8]| percents.iter().map(|it| f64::from(*it) / 100.0).sum::<f64>() / percents.len() as f64;
        let peak_events_per_s = self.mean_events_per_s / (mean(&HOURLY_PERCENT) * mean(&DAILY_PERCENT));
        let mut events = Vec::new();
        for time in arrivals(interval, peak_events_per_s, random) {
            let country = COUNTRIES.choose_weighted(random, |it| it.share).expect("the shares are positive");
            if random.random_bool(activity(time + country.hours_from_utc * HOUR)) {
                events.push(self.visit(time, country.code, country.data_center, random));
            }
        }
        let fraud =
            Interval { from: interval.from.max(self.click_fraud.from), to: interval.to.min(self.click_fraud.to) };
        for time in arrivals(fraud, BOT_SHARE * self.mean_events_per_s, random) {
            events.push(self.bot_click(time, random));
        }
        events.sort_by_key(|event| event.time);
        events
    }

    fn visit(&self, time: Millis, country: &'static str, data_center: &'static str, random: &mut SmallRng) -> Event {
        let is_slow = data_center == SLOW_DATA_CENTER && self.slowdown.contains(time);
        let (kind, latency_factor) = match (is_slow, random.random_range(0..1_000)) {
            (false, 0..8) => ("click", 1.0),
            (false, 8..300) => ("impression", 1.0),
            (false, _) => ("bid", 1.0),
            (true, 0..30) => ("impression", 3.0),
            (true, _) => ("bid", 9.0),
        };
        let &(device, os, _) = PLATFORMS.choose_weighted(random, |it| it.2).expect("the shares are positive");
        let floor_micros = if device == "television" { 6_000.0 } else { 600.0 };
        let bid_micros = (floor_micros * (1.0 + 2.0 * exponential(random))) as i64;
        Event {
            time,
            kind,
            advertiser: popular(ADVERTISERS, random),
            theme: popular(THEMES, random),
            publisher: popular(PUBLISHERS, random),
            subdomain: popular(SUBDOMAINS, random),
            country,
            data_center,
            device,
            os,
            ad_size: popular(AD_SIZES, random),
            user_id: random.random_range(0..USERS),
            bid_micros,
            cost_micros: if kind == "bid" { 0 } else { bid_micros * random.random_range(55..100) / 100 },
            latency_ms: (latency_factor * (18.0 + 16.0 * exponential(random))) as i64,
        }
    }

    fn bot_click(&self, time: Millis, random: &mut SmallRng) -> Event {
        let usual = self.visit(time, "NL", "frankfurt", random);
        Event {
            kind: "click",
            publisher: BOT_PUBLISHER,
            subdomain: "app",
            device: "desktop",
            os: "Linux",
            user_id: USERS + random.random_range(0..BOT_USERS),
            cost_micros: usual.bid_micros,
            ..usual
        }
    }
}

/// The share of its peak traffic that a country has at a local time.
fn activity(local_time: Millis) -> f64 {
    let hourly = |time: Millis| f64::from(HOURLY_PERCENT[(time.rem_euclid(DAY) / HOUR) as usize]);
    let into_hour = local_time.rem_euclid(HOUR) as f64 / HOUR as f64;
    let percent = hourly(local_time) * (1.0 - into_hour) + hourly(local_time + HOUR) * into_hour;
    percent * f64::from(DAILY_PERCENT[local_time.div_euclid(DAY).rem_euclid(7) as usize]) / 10_000.0
}

/// The times of a Poisson process. An interval that ends before it starts has none.
fn arrivals(interval: Interval, per_s: f64, random: &mut SmallRng) -> Vec<Millis> {
    let mut elapsed_ms = 0.0;
    let next = || {
        elapsed_ms += exponential(random) * SECOND as f64 / per_s;
        (elapsed_ms < (interval.to - interval.from) as f64).then(|| interval.from + elapsed_ms as Millis)
    };
    std::iter::from_fn(next).collect()
}

/// Exponentially distributed, with a mean of 1.
fn exponential(random: &mut SmallRng) -> f64 {
    -(1.0 - random.random::<f64>()).ln()
}

/// Picks the nth item about 1/n as often as the first.
fn popular<T: Copy>(items: &[T], random: &mut SmallRng) -> T {
    let rank = (items.len() as f64 + 1.0).powf(random.random()) as usize;
    items[rank.clamp(1, items.len()) - 1]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A Tuesday, at midnight.
    const NOW: Millis = 20_823 * DAY;

    #[test]
    fn traffic_has_its_mean_rate_and_a_daily_and_a_weekly_rhythm() {
        let traffic = Traffic::new(0.2, NOW);
        let count = |from: Millis, length: Millis| traffic.events(Interval::new(from, from + length)).len() as f64;
        assert!((count(NOW, 7 * DAY) / (0.2 * 7.0 * 86_400.0) - 1.0).abs() < 0.02);
        assert!(count(NOW + 18 * HOUR, HOUR) > 1.8 * count(NOW + 5 * HOUR, HOUR));
        assert!(count(NOW + DAY, DAY) > 1.2 * count(NOW + 4 * DAY, DAY));
    }

    #[test]
    fn both_incidents_stand_out() {
        let traffic = Traffic::new(0.2, NOW);
        let mean = |interval: Interval, shift: Millis, of: fn(&Event) -> f64| {
            let events = traffic.events(Interval::new(interval.from + shift, interval.to + shift));
            events.iter().map(of).sum::<f64>() / events.len() as f64
        };
        let (clicks, latency) = (|it: &Event| f64::from(it.kind == "click"), |it: &Event| it.latency_ms as f64);
        assert!(mean(traffic.click_fraud, 0, clicks) > 20.0 * mean(traffic.click_fraud, -DAY, clicks));
        assert!(mean(traffic.slowdown, 0, latency) > 2.0 * mean(traffic.slowdown, -DAY, latency));
    }
}

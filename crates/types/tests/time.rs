//! Sets of intervals against sets of instants, and the calendar against the zone tables.

use baton_types::{
    Grain, Interval, Intervals, Level, Millis, Zone,
    time::{self, DAY, HOUR, MINUTE, Period},
};
use chrono::{DateTime, Datelike};
use proptest::prelude::*;
use std::collections::BTreeSet;

fn intervals() -> impl Strategy<Value = Intervals> {
    prop::collection::vec((-20..20_i64, -20..20_i64), 0..5)
        .prop_map(|ends| ends.into_iter().map(|(from, to)| Interval::new(from, (from + to / 2).min(20))).collect())
}

fn instants(set: &Intervals) -> BTreeSet<Millis> {
    let sound = set.iter().all(|it| !it.is_empty()) && set.as_slice().windows(2).all(|pair| pair[0].to < pair[1].from);
    assert!(sound, "{set:?} breaks the invariant");
    set.iter().flat_map(|it| it.from..it.to).collect()
}

proptest! {
    #[test]
    fn intervals_are_sets_of_instants(a in intervals(), b in intervals(), from in -22..22_i64, length in -1..6_i64) {
        let (mine, theirs, probe) = (instants(&a), instants(&b), Interval::new(from, from + length));
        prop_assert_eq!(instants(&a.union(&b)), &mine | &theirs);
        prop_assert_eq!(instants(&a.intersect(&b)), &mine & &theirs);
        prop_assert_eq!(instants(&a.subtract(&b)), &mine - &theirs);
        prop_assert_eq!(a.meets(&b), !mine.is_disjoint(&theirs));
        prop_assert_eq!(a.length(), mine.len() as i64);
        prop_assert_eq!(a.contains(from), mine.contains(&from));
        prop_assert_eq!(a.covers(probe), (probe.from..probe.to).all(|it| mine.contains(&it)));
        prop_assert_eq!(a.overlaps(probe), (probe.from..probe.to).any(|it| mine.contains(&it)));
        prop_assert!(mine.iter().all(|it| a.hull().contains(*it)));
        let touched = (-30..30_i64).filter(|it| mine.iter().any(|own| own.div_euclid(4) == it.div_euclid(4)));
        prop_assert_eq!(instants(&a.widen(&Grain::every(4))), touched.collect());
        prop_assert!(a.coarsen(2).as_slice().len() <= 2 && instants(&a.coarsen(2)).is_superset(&mine));
    }
}

fn fixed(length: Millis, origin: Millis) -> Period {
    Period::Fixed { length, origin }
}

fn at(text: &str) -> Millis {
    time::parse(text).unwrap()
}

#[test]
fn buckets_follow_the_wall_clock() {
    let cases = [
        // A day of 23 hours, one of 25, and both passes through the repeated hour.
        ("America/New_York", fixed(DAY, 0), "2026-03-08T12:00", "2026-03-08T05:00", "2026-03-09T04:00"),
        ("America/New_York", fixed(DAY, 0), "2026-11-01T12:00", "2026-11-01T04:00", "2026-11-02T05:00"),
        ("America/New_York", fixed(HOUR, 0), "2026-11-01T05:30", "2026-11-01T05:00", "2026-11-01T06:00"),
        ("America/New_York", fixed(HOUR, 0), "2026-11-01T06:30", "2026-11-01T06:00", "2026-11-01T07:00"),
        ("America/New_York", Period::Months(12), "2026-07-01", "2026-01-01T05:00", "2027-01-01T05:00"),
        // Midnight is skipped, midnight comes twice, and a whole day is skipped.
        ("America/Sao_Paulo", fixed(DAY, 0), "2018-11-04T12:00", "2018-11-04T03:00", "2018-11-05T02:00"),
        ("America/Havana", fixed(DAY, 0), "2025-11-02T12:00", "2025-11-02T04:00", "2025-11-03T05:00"),
        ("Pacific/Apia", fixed(DAY, 0), "2011-12-30T09:00", "2011-12-29T10:00", "2011-12-30T10:00"),
        ("Asia/Kathmandu", fixed(HOUR, 0), "2026-01-01T00:00", "2025-12-31T23:15", "2026-01-01T00:15"),
    ];
    for (zone, period, time, from, to) in cases {
        let grain = Grain { period, zone: Zone::named(zone) };
        assert_eq!(grain.bucket(at(time)), Interval::new(at(from), at(to)), "{zone} {time}");
    }
}

/// Which period the clock shows, worked out without `Grain`.
fn shown(period: Period, zone: Zone, time: Millis) -> i64 {
    let date = DateTime::from_timestamp_millis(zone.wall(time)).unwrap();
    match period {
        Period::Fixed { length, origin } => (zone.wall(time) - origin).div_euclid(length),
        Period::Months(count) => (i64::from(date.year()) * 12 + i64::from(date.month0())) / i64::from(count),
    }
}

#[test]
fn buckets_tile_the_days_around_changes_of_offset_in_every_zone() {
    let periods = [fixed(HOUR, 0), fixed(90 * MINUTE, 0), fixed(DAY, 0), fixed(7 * DAY, 4 * DAY), Period::Months(1)];
    let mut seen = BTreeSet::new();
    for zone in tzdb_2026f::available().filter_map(Zone::named) {
        for day in (at("1900-01-01")..at("2030-01-01")).step_by(DAY as usize) {
            let (before, after) = (zone.wall(day) - day, zone.wall(day + DAY) - day - DAY);
            if before == after {
                continue;
            }
            assert_eq!(zone.wall(day + 3 * DAY) - day - 3 * DAY, after, "{zone} changes twice near {day}");
            // One of each kind of change will do.
            let hour = (0..=24).find(|hour| zone.wall(day + hour * HOUR) - day - hour * HOUR != before);
            if seen.insert((
                before,
                after,
                hour,
                shown(periods[4], zone, day - DAY) == shown(periods[4], zone, day + 2 * DAY),
            )) {
                periods
                    .into_iter()
                    .for_each(|period| check_tiling(period, zone, Interval::new(day - DAY, day + 2 * DAY)));
            }
        }
    }
}

fn check_tiling(period: Period, zone: Zone, window: Interval) {
    let grain = Grain { period, zone: Some(zone) };
    let levels: Vec<_> = Level::FINE_TO_COARSE.into_iter().filter(|level| grain.is_made_of(*level, window)).collect();
    let mut bucket = grain.bucket(window.from);
    while bucket.from < window.to {
        let inside = bucket.intersect(window);
        for time in (inside.from..inside.to).step_by(20 * MINUTE as usize).chain([bucket.from, bucket.to - 1]) {
            assert_eq!(grain.bucket(time), bucket, "{grain:?} at {time}");
            assert_eq!(shown(period, zone, time), shown(period, zone, bucket.from), "{grain:?} at {time}");
        }
        let restarts =
            matches!(period, Period::Fixed { length, .. } if length < DAY && zone.wall(bucket.to) % length == 0);
        assert!(restarts || shown(period, zone, bucket.to) != shown(period, zone, bucket.from), "{grain:?} {bucket}");
        let on_levels = levels.iter().all(|level| level.grain().floor(bucket.to) == bucket.to);
        assert!(on_levels || !window.contains(bucket.to), "{grain:?} {bucket}");
        assert_eq!(grain.bucket(bucket.to).from, bucket.to, "{grain:?} {bucket}");
        bucket = grain.bucket(bucket.to);
    }
}

#[test]
fn a_zone_decides_which_levels_make_its_days() {
    let levels = |zone: &str| {
        let days = Grain { period: fixed(DAY, 0), zone: Zone::named(zone) };
        Level::FINE_TO_COARSE.map(|level| days.is_made_of(level, Interval::new(at("2026-01-01"), Interval::ALL.to)))
    };
    assert_eq!(levels("Atlantic/Reykjavik"), [true, true, true, false]);
    assert_eq!(levels("Europe/London"), [true, true, false, false]);
    assert_eq!(levels("Asia/Kolkata"), [true, false, false, false]);
}

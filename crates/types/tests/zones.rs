//! Zones against a second library, and how they are stored.

use baton_types::{
    Format, Millis, Zone, ZoneRules, format,
    time::{self, DAY, HOUR, MINUTE},
};
use chrono::{DateTime, TimeZone};
use chrono_tz::TZ_VARIANTS;

fn at(text: &str) -> Millis {
    time::parse(text).unwrap()
}

#[test]
fn the_rules_are_those_that_they_are_named_after() {
    assert_eq!(ZoneRules::ALL.map(ZoneRules::name), [tzdb_2025b::VERSION.unwrap(), tzdb_2026f::VERSION]);
    assert_eq!(ZoneRules::of(Format::NEWEST), ZoneRules::NEWEST);
}

/// Nodes up to format 8 go by `chrono-tz`, and so do the expressions that they stored.
#[test]
fn the_oldest_rules_agree_with_chrono_tz() {
    assert_eq!(chrono_tz::IANA_TZDB_VERSION, ZoneRules::V2025b.name());
    let (from, to) = (at("1800-01-01"), at("2099-12-31"));
    for theirs in TZ_VARIANTS {
        let zone: Zone = format::decode(&format::encode(&theirs)).unwrap();
        assert_eq!(format::encode(&zone), format::encode(&theirs));
        let changes: Vec<_> = zone.transitions_after(from).map(|it| it.at).take_while(|it| *it < to).collect();
        for time in changes.iter().flat_map(|it| [it - 1, *it]).chain((from..to).step_by(47 * DAY as usize)) {
            let shown = theirs.timestamp_millis_opt(time).unwrap();
            assert_eq!(zone.local(time).unwrap().naive_local(), shown.naive_local(), "{zone} at {time}");
            assert_eq!(zone.abbreviation(time), shown.offset().to_string(), "{zone} at {time}");
        }
        let around = |edge: Millis| [-HOUR, -1, 0, 20 * MINUTE, 23 * HOUR].map(|by| edge + by);
        for wall in changes.iter().flat_map(|it| [zone.wall(it - 1) + 1, zone.wall(*it)]).flat_map(around) {
            let first =
                |wall| theirs.from_local_datetime(&DateTime::from_timestamp_millis(wall)?.naive_utc()).earliest();
            let skipped = || first(wall - DAY).unwrap().timestamp_millis() + DAY;
            assert_eq!(
                zone.instant(wall),
                first(wall).map_or_else(skipped, |it| it.timestamp_millis()),
                "{zone} {wall}"
            );
        }
    }
}

#[test]
fn a_zone_is_another_only_under_rules_that_changed_it() {
    let both = |name| ZoneRules::ALL.map(|rules| Zone::named_under(name, rules).unwrap());
    for name in ["UTC", "Europe/Berlin", "America/New_York", "America/Los_Angeles", "Asia/Kolkata", "Australia/Sydney"]
    {
        assert_eq!(both(name)[0], both(name)[1]);
    }
    let [old, new] = both("America/Vancouver");
    assert_eq!([old, new].map(|it| it.wall(at("2027-01-05T07:30"))), [at("2027-01-04T23:30"), at("2027-01-05T00:30")]);
    assert_ne!(format::stable_hash(&old), format::stable_hash(&new));
    assert_eq!([old, new].map(|it| format::decode(&format::encode(&it))), [Ok(old), Ok(new)]);
    assert_eq!([old, new].map(|it| Format::V0_3_1.check(&it).is_ok()), [true, false]);
    assert!(format::decode::<Zone>(&format::encode(&"America/Vancouver@2099a")).is_err());
}

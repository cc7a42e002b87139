//! Time zones, by the rules that are compiled into the program. The machine's own are never read.
//!
//! Governments change the rules, and a stored expression must keep its meaning. So a [`Zone`] is a name *and* what its clocks
//! do. One whose clocks differ between two [`ZoneRules`] is two zones, and no summary or cached result of the one is taken for
//! the other's. See journal/time-zones.md.

use crate::{
    Format, Millis, format,
    time::{DAY, SECOND},
};
use chrono::{DateTime, FixedOffset};
use jiff::{Timestamp, tz::TimeZone};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::{
    collections::HashMap,
    fmt,
    hash::{Hash, Hasher},
    sync::{LazyLock, OnceLock},
};

/// The year 2100. From then on, each zone only repeats a yearly rule.
pub const LAST_NEW_RULE: Millis = 4_102_444_800_000;

/// A release of IANA's time zone database. docs/development/formats.md says how to add one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ZoneRules {
    #[default]
    V2025b,
    V2026f,
}

impl ZoneRules {
    pub const ALL: [Self; 2] = [Self::V2025b, Self::V2026f];
    pub const NEWEST: Self = Self::V2026f;

    /// The rules that all nodes of a cluster with this format go by.
    pub fn of(format: Format) -> Self {
        if format >= Format::V0_4 { Self::V2026f } else { Self::V2025b }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::V2025b => "2025b",
            Self::V2026f => "2026f",
        }
    }

    fn clocks(self, name: &str) -> Option<TimeZone> {
        let (name, data) = match self {
            Self::V2025b => tzdb_2025b::get(name),
            Self::V2026f => tzdb_2026f::get(name),
        }?;
        Some(TimeZone::tzif(name, data).expect("the bundled zones are valid"))
    }
}

/// A time zone under one set of rules. The default is UTC.
#[derive(Clone, Copy)]
pub struct Zone(&'static Definition);

/// Invariant: there is only one for each `name` and `since`, so zones are compared by address.
struct Definition {
    name: &'static str,
    /// The rules that last changed it.
    since: ZoneRules,
    clocks: TimeZone,
}

static UTC: Definition = Definition { name: "UTC", since: ZoneRules::V2025b, clocks: TimeZone::UTC };

/// For each of [`ZoneRules::ALL`], a zone's definition if those rules added or changed it. It is read when first used.
type Revisions = [OnceLock<Option<Definition>>; ZoneRules::ALL.len()];

/// `Factory` is the database's name for a machine whose zone has not been set.
static ZONES: LazyLock<HashMap<&str, Revisions>> = LazyLock::new(|| {
    tzdb_2026f::available().filter(|it| *it != "Factory").map(|it| (it, Default::default())).collect()
});

/// A moment at which a zone's clocks are set to another offset.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Transition {
    pub at: Millis,
    pub offset: Millis,
}

impl Zone {
    pub const UTC: Self = Self(&UTC);

    /// The zone with exactly this name, by the newest rules.
    pub fn named(name: &str) -> Option<Self> {
        Self::named_under(name, ZoneRules::NEWEST)
    }

    pub fn named_under(name: &str, rules: ZoneRules) -> Option<Self> {
        if name == UTC.name {
            return Some(Self::UTC);
        }
        let (name, revisions) = ZONES.get_key_value(name)?;
        let mut last: Option<&Definition> = None;
        for (since, revision) in ZoneRules::ALL.into_iter().zip(revisions).take_while(|(since, _)| *since <= rules) {
            let is_new = |clocks: &TimeZone| last.is_none_or(|last| history(&last.clocks).ne(history(clocks)));
            let read = || Some(Definition { name, since, clocks: since.clocks(name).filter(is_new)? });
            last = revision.get_or_init(read).as_ref().or(last);
        }
        last.map(Self)
    }

    /// The zone of the same name by other rules. A zone that those lack stays as it is.
    pub fn under(self, rules: ZoneRules) -> Self {
        Self::named_under(self.name(), rules).unwrap_or(self)
    }

    pub fn name(self) -> &'static str {
        self.0.name
    }

    /// `None` for the usual names of UTC, as expressions have it.
    pub fn unless_utc(self) -> Option<Self> {
        (!matches!(self.name(), "UTC" | "Etc/UTC" | "GMT" | "Etc/GMT" | "Etc/GMT+0")).then_some(self)
    }

    /// The oldest rules that have this very zone.
    pub fn since(self) -> ZoneRules {
        self.0.since
    }

    /// How far the clocks are ahead of UTC.
    pub fn offset(self, at: Millis) -> Millis {
        Millis::from(self.0.clocks.to_offset(timestamp(at)).seconds()) * SECOND
    }

    /// Such as `CEST`, or `+04` where the offset has no name.
    pub fn abbreviation(self, at: Millis) -> String {
        self.0.clocks.to_offset_info(timestamp(at)).abbreviation().into()
    }

    /// What the clocks show, counted as if that were a time in UTC.
    pub fn wall(self, at: Millis) -> Millis {
        at.saturating_add(self.offset(at))
    }

    /// The date and the time of day, or `None` for a year beyond 262,000.
    pub fn local(self, at: Millis) -> Option<DateTime<FixedOffset>> {
        let offset = FixedOffset::east_opt((self.offset(at) / SECOND) as i32)?;
        Some(DateTime::from_timestamp_millis(at)?.with_timezone(&offset))
    }

    /// When the clocks first show `wall`. A time that they skipped is read with the offset from before the skip.
    pub fn instant(self, wall: Millis) -> Millis {
        // No offset is a whole day, and no zone has changed twice in two days.
        let before = self.offset(wall - DAY);
        let after = self.offset(wall - before);
        if after != before && self.offset(wall - after) == after { wall - after } else { wall - before }
    }

    /// Moves a time by months, and then by days, of the calendar. A day that the month lacks becomes its last.
    pub fn add(self, at: Millis, months: i64, days: i64) -> Option<Millis> {
        if (months, days) == (0, 0) {
            return Some(at);
        }
        crate::time::add_to_date(self.wall(at), months, days).map(|wall| self.instant(wall))
    }

    /// The changes of offset after `at`, in order.
    pub fn transitions_after(self, at: Millis) -> impl Iterator<Item = Transition> {
        let mut offset = self.offset(at);
        let all = self.0.clocks.following(timestamp(at)).map(|it| Transition {
            at: it.timestamp().as_millisecond(),
            offset: Millis::from(it.offset().seconds()) * SECOND,
        });
        all.filter(move |it| std::mem::replace(&mut offset, it.offset) != it.offset)
    }
}

/// The second that holds `at`, or the nearest that the library can express.
fn timestamp(at: Millis) -> Timestamp {
    Timestamp::from_second(at.div_euclid(SECOND)).unwrap_or(if at < 0 { Timestamp::MIN } else { Timestamp::MAX })
}

/// Each offset and abbreviation that the clocks have had or are to have, and since when.
fn history(clocks: &TimeZone) -> impl Iterator<Item = (Timestamp, (i32, String))> {
    let changes = clocks.following(Timestamp::MIN).map(|it| it.timestamp());
    let moments = [Timestamp::MIN].into_iter().chain(changes.take_while(|at| at.as_millisecond() < LAST_NEW_RULE));
    let mut last = None;
    moments.filter_map(move |at| {
        let info = clocks.to_offset_info(at);
        let state = (info.offset().seconds(), info.abbreviation().to_owned());
        (last.replace(state.clone()).as_ref() != Some(&state)).then_some((at, state))
    })
}

impl Default for Zone {
    fn default() -> Self {
        Self::UTC
    }
}

impl PartialEq for Zone {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self.0, other.0)
    }
}

impl Eq for Zone {}

impl Hash for Zone {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.name(), self.since()).hash(state);
    }
}

impl fmt::Display for Zone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// As it is stored: the name alone for the zone as it was in 2025b, and otherwise like `America/Vancouver@2026f`.
impl fmt::Debug for Zone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.since() {
            ZoneRules::V2025b => f.write_str(self.name()),
            since => write!(f, "{self}@{}", since.name()),
        }
    }
}

impl Serialize for Zone {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if !to.is_human_readable() && self.since() > ZoneRules::of(format::current()) {
            return Err(serde::ser::Error::custom(format!("the time zone {self:?}")));
        }
        to.collect_str(&format_args!("{self:?}"))
    }
}

impl<'de> Deserialize<'de> for Zone {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let text = String::deserialize(from)?;
        let (name, rules) = text.split_once('@').unwrap_or((&text, ZoneRules::V2025b.name()));
        let rules = ZoneRules::ALL.into_iter().find(|it| it.name() == rules);
        let zone = rules.and_then(|rules| Self::named_under(name, rules));
        zone.ok_or_else(|| de::Error::custom(format!("there is no time zone {text:?}")))
    }
}

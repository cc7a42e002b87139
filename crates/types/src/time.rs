//! Event time: half-open intervals, sets of them, and the calendar.

use crate::{Zone, zone::LAST_NEW_RULE};
use chrono::{DateTime, Datelike, Months, NaiveDate, NaiveTime, SecondsFormat, TimeDelta};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::fmt;

/// Milliseconds since 1970, UTC.
pub type Millis = i64;

pub const SECOND: Millis = 1_000;
pub const MINUTE: Millis = 60 * SECOND;
pub const HOUR: Millis = 60 * MINUTE;
pub const DAY: Millis = 24 * HOUR;

/// Writes a time as `2027-01-04T08:00:00.000Z`.
pub fn format(time: Millis) -> String {
    DateTime::from_timestamp_millis(time)
        .map_or_else(|| time.to_string(), |time| time.to_rfc3339_opts(SecondsFormat::Millis, true))
}

/// Reads RFC 3339. A missing zone means UTC, and a missing time of day midnight.
pub fn parse(text: &str) -> Option<Millis> {
    [text.to_owned(), format!("{text}Z"), format!("{text}:00Z"), format!("{text}T00:00:00Z")]
        .iter()
        .find_map(|text| DateTime::parse_from_rfc3339(text).ok())
        .map(|time| time.timestamp_millis())
}

/// Whether a `date` column can hold it: it is a midnight in UTC, in the years 1 to 9999.
pub fn is_date(time: Millis) -> bool {
    time % DAY == 0 && Interval::ALL.contains(time)
}

/// Moves a time in UTC by months, and then by days. A day that the month lacks becomes its last.
pub fn add_to_date(time: Millis, months: i64, days: i64) -> Option<Millis> {
    let (time, step) =
        (DateTime::from_timestamp_millis(time)?.naive_utc(), Months::new(months.unsigned_abs().try_into().ok()?));
    let time = if months < 0 { time.checked_sub_months(step)? } else { time.checked_add_months(step)? };
    Some(time.checked_add_signed(TimeDelta::try_days(days)?)?.and_utc().timestamp_millis())
}

/// The half-open interval of time `[from, to)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Interval {
    pub from: Millis,
    pub to: Millis,
}

impl Interval {
    /// The years 1 to 9999. Events outside are rejected, so calendar arithmetic cannot overflow.
    pub const ALL: Self = Self { from: -62_135_596_800_000, to: 253_402_300_800_000 };

    pub fn new(from: Millis, to: Millis) -> Self {
        Self { from, to }
    }

    pub fn is_empty(self) -> bool {
        self.from >= self.to
    }

    pub fn length(self) -> Millis {
        self.to.saturating_sub(self.from).max(0)
    }

    pub fn contains(self, time: Millis) -> bool {
        self.from <= time && time < self.to
    }

    pub fn covers(self, other: Self) -> bool {
        self.from <= other.from && other.to <= self.to
    }

    pub fn intersect(self, other: Self) -> Self {
        Self::new(self.from.max(other.from), self.to.min(other.to))
    }

    pub fn overlaps(self, other: Self) -> bool {
        !self.intersect(other).is_empty()
    }
}

impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", format(self.from), format(self.to))
    }
}

/// A set of instants. Invariant: its intervals are sorted, not empty, within [`Interval::ALL`], and do not touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "SmallVec<[Interval; 1]>")]
pub struct Intervals(SmallVec<[Interval; 1]>);

impl Intervals {
    pub fn all() -> Self {
        Interval::ALL.into()
    }

    pub fn as_slice(&self) -> &[Interval] {
        &self.0
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Interval> + '_ {
        self.0.iter().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The smallest interval around them all; an empty one for the empty set.
    pub fn hull(&self) -> Interval {
        match (self.0.first(), self.0.last()) {
            (Some(first), Some(last)) => Interval::new(first.from, last.to),
            _ => Interval::new(0, 0),
        }
    }

    pub fn length(&self) -> Millis {
        self.iter().map(Interval::length).sum()
    }

    fn ending_after(&self, time: Millis) -> &[Interval] {
        &self.0[self.0.partition_point(|interval| interval.to <= time)..]
    }

    pub fn contains(&self, time: Millis) -> bool {
        self.ending_after(time).first().is_some_and(|interval| interval.from <= time)
    }

    pub fn covers(&self, other: Interval) -> bool {
        other.is_empty() || self.ending_after(other.from).first().is_some_and(|interval| interval.covers(other))
    }

    pub fn overlaps(&self, other: Interval) -> bool {
        self.ending_after(other.from).first().is_some_and(|interval| interval.overlaps(other))
    }

    /// Whether the two sets have an instant in common.
    pub fn meets(&self, other: &Self) -> bool {
        self.iter().any(|interval| other.overlaps(interval))
    }

    /// Those of its intervals that have an instant in common with `other`, whole.
    pub fn touching(&self, other: &Self) -> Self {
        let near = |theirs: Interval| self.ending_after(theirs.from).iter().take_while(move |it| it.from < theirs.to);
        other.iter().flat_map(near).copied().collect()
    }

    pub fn union(&self, other: &Self) -> Self {
        self.iter().chain(other.iter()).collect()
    }

    pub fn intersect(&self, other: &Self) -> Self {
        let mut common = SmallVec::new();
        for mine in self.iter() {
            let near = other.ending_after(mine.from).iter().take_while(|theirs| theirs.from < mine.to);
            common.extend(near.map(|theirs| theirs.intersect(mine)));
        }
        Self(common)
    }

    pub fn subtract(&self, other: &Self) -> Self {
        let mut rest = SmallVec::new();
        for Interval { mut from, to } in self.iter() {
            for hole in other.ending_after(from).iter().take_while(|hole| hole.from < to) {
                if from < hole.from {
                    rest.push(Interval::new(from, hole.from));
                }
                from = hole.to;
            }
            if from < to {
                rest.push(Interval::new(from, to));
            }
        }
        Self(rest)
    }

    /// The whole buckets that this set touches.
    pub fn widen(&self, grain: &Grain) -> Self {
        self.iter().map(|it| Interval::new(grain.bucket(it.from).from, grain.bucket(it.to - 1).to)).collect()
    }

    /// A superset with at most `most` intervals, made by closing the narrowest gaps.
    pub fn coarsen(&self, most: usize) -> Self {
        let mut gaps: Vec<_> = self.0.windows(2).map(|pair| Interval::new(pair[0].to, pair[1].from)).collect();
        gaps.sort_by_key(|gap| gap.length());
        gaps.truncate(self.0.len().saturating_sub(most));
        self.iter().chain(gaps).collect()
    }
}

impl From<Interval> for Intervals {
    fn from(interval: Interval) -> Self {
        std::iter::once(interval).collect()
    }
}

impl From<SmallVec<[Interval; 1]>> for Intervals {
    fn from(intervals: SmallVec<[Interval; 1]>) -> Self {
        intervals.into_iter().collect()
    }
}

impl FromIterator<Interval> for Intervals {
    fn from_iter<I: IntoIterator<Item = Interval>>(intervals: I) -> Self {
        let mut sorted: SmallVec<[Interval; 1]> =
            intervals.into_iter().map(|it| it.intersect(Interval::ALL)).filter(|it| !it.is_empty()).collect();
        sorted.sort_unstable();
        sorted.dedup_by(|next, kept| {
            let touches = next.from <= kept.to;
            if touches {
                kept.to = kept.to.max(next.to);
            }
            touches
        });
        Self(sorted)
    }
}

impl fmt::Display for Intervals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.iter().map(|interval| interval.to_string()).collect::<Vec<_>>().join(", "))
    }
}

/// The resolutions at which summaries are kept, in UTC. They are ordered by their length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Level {
    Minute,
    Hour,
    Day,
    Month,
    /// Only rolled-up days have this one and the following, and only by a table's `keep.grain`.
    FiveMinutes,
    TenMinutes,
    QuarterHour,
    HalfHour,
}

impl Ord for Level {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        let length = |level: &Self| level.length().unwrap_or(Millis::MAX);
        length(self).cmp(&length(other))
    }
}

impl PartialOrd for Level {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl Level {
    /// The levels of summaries above raw rows. Each bucket is made of whole buckets of the level before.
    pub const FINE_TO_COARSE: [Self; 4] = [Self::Minute, Self::Hour, Self::Day, Self::Month];
    /// The levels that can be the finest of a rolled-up day.
    pub const GRAINS: [Self; 7] =
        [Self::Minute, Self::FiveMinutes, Self::TenMinutes, Self::QuarterHour, Self::HalfHour, Self::Hour, Self::Day];

    /// `None` for months.
    pub fn length(self) -> Option<Millis> {
        Some(match self {
            Self::Minute => MINUTE,
            Self::FiveMinutes => 5 * MINUTE,
            Self::TenMinutes => 10 * MINUTE,
            Self::QuarterHour => 15 * MINUTE,
            Self::HalfHour => 30 * MINUTE,
            Self::Hour => HOUR,
            Self::Day => DAY,
            Self::Month => return None,
        })
    }

    /// The levels of a rolled-up leaf in which this one is the finest, finest first. Hours serve the days of most time zones.
    pub fn and_coarser_in_leaves(self) -> impl DoubleEndedIterator<Item = Self> + Clone {
        std::iter::once(self).chain([Self::Hour, Self::Day].into_iter().filter(move |it| *it > self))
    }

    pub fn grain(self) -> Grain {
        self.length().map_or(Grain { period: Period::Months(1), zone: None }, Grain::every)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Minute => "minute",
            Self::Hour => "hour",
            Self::Day => "day",
            Self::Month => "month",
            Self::FiveMinutes => "5 minutes",
            Self::TenMinutes => "10 minutes",
            Self::QuarterHour => "15 minutes",
            Self::HalfHour => "30 minutes",
        }
    }
}

/// A way to cut time into buckets. Druid calls this a granularity.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grain {
    pub period: Period,
    /// The time zone whose wall clock the period is counted on. `None` is UTC.
    pub zone: Option<Zone>,
}

/// The length of a [`Grain`]'s buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Period {
    /// Buckets start at `origin + n * length`. Invariant: `0 <= origin < length <= Interval::ALL.length()`.
    Fixed { length: Millis, origin: Millis },
    /// Counted from January of the year 0. Invariant: 1 to 12,000.
    Months(u16),
}

impl Grain {
    pub fn every(length: Millis) -> Self {
        Self { period: Period::Fixed { length, origin: 0 }, zone: None }
    }

    /// The start of the bucket that holds `time`: what `DATE_TRUNC` gives.
    pub fn floor(&self, time: Millis) -> Millis {
        self.bucket(time).from
    }

    /// The bucket that holds `time`. Buckets neither overlap nor leave gaps, in any zone.
    ///
    /// A bucket lasts for as long as the wall clock stays in one period. So a day may have 23 or 25 hours, and starts
    /// at 01:00 if midnight was skipped. A period shorter than a day also ends when the clock shows its start again.
    pub fn bucket(&self, time: Millis) -> Interval {
        let Some(zone) = self.zone else { return self.period.bucket(time) };
        let here = zone.offset(time);
        let wall = self.period.bucket(time + here);
        let changes = [wall.from, wall.to].map(|edge| Change::near(zone, edge));
        if changes.iter().all(|change| change.before == change.after) {
            return Interval::new(wall.from - changes[0].after, wall.to - changes[1].after);
        }
        let is_short = matches!(self.period, Period::Fixed { length, .. } if length < DAY);
        let is_edge = |at: &Millis| {
            let (shown, shown_before) = (zone.wall(*at), zone.wall(at - 1));
            let period = self.period.bucket(shown);
            !period.contains(shown_before) || (is_short && shown == period.from)
        };
        // At an edge the clock either shows one of the period's ends, or jumps over it.
        let near = |edge: Millis, change: &Change| [edge - change.before, edge - change.after, change.at];
        let edges = near(wall.from, &changes[0]).into_iter().chain(near(wall.to, &changes[1])).filter(is_edge);
        let from = edges.clone().filter(|edge| *edge <= time).max();
        Interval::new(
            from.unwrap_or(wall.from - here),
            edges.filter(|edge| *edge > time).min().unwrap_or(wall.to - here),
        )
    }

    /// Whether, within `window`, no bucket of `level` straddles two of these buckets.
    pub fn is_made_of(&self, level: Level, window: Interval) -> bool {
        let unit = match (level.grain().period, self.period) {
            (Period::Months(_), period) => return matches!(period, Period::Months(_)) && self.zone.is_none(),
            (Period::Fixed { length: unit, .. }, _) => unit,
        };
        let on_wall = match self.period {
            Period::Fixed { length, origin } => length % unit == 0 && origin % unit == 0,
            Period::Months(_) => true,
        };
        let Some(zone) = self.zone.filter(|_| on_wall) else { return on_wall };
        // The zone's offsets, and the instants at which they change, must be whole units too.
        let (from, to) = (window.from - DAY, window.to.min(window.from.max(LAST_NEW_RULE) + 366 * DAY) + DAY);
        let mut changes = zone.transitions_after(from).take_while(|it| it.at <= to);
        zone.offset(from) % unit == 0 && changes.all(|it| it.offset % unit == 0 && it.at % unit == 0)
    }
}

/// A zone's change of offset, or with equal offsets the lack of one.
struct Change {
    before: Millis,
    after: Millis,
    at: Millis,
}

impl Change {
    /// Finds the change within a day of `time`. No zone has changed twice in two days.
    fn near(zone: Zone, time: Millis) -> Self {
        let (before, after) = (zone.offset(time - DAY), zone.offset(time + DAY));
        let change = if before == after { None } else { zone.transitions_after(time - DAY).next() };
        Self { before, after, at: change.map_or(time + DAY, |it| it.at) }
    }
}

impl Period {
    fn bucket(self, time: Millis) -> Interval {
        match self {
            Self::Fixed { length, origin } => {
                let from = time - (time - origin).rem_euclid(length);
                Interval::new(from, from + length)
            }
            Self::Months(count) => {
                let date = DateTime::from_timestamp_millis(time).unwrap_or_default();
                let month = date.year() * 12 + date.month0() as i32;
                let first = month - month.rem_euclid(count.into());
                let start = |month: i32| {
                    let day = NaiveDate::from_ymd_opt(month.div_euclid(12), month.rem_euclid(12) as u32 + 1, 1);
                    day.unwrap_or_default().and_time(NaiveTime::MIN).and_utc().timestamp_millis()
                };
                Interval::new(start(first), start(first + i32::from(count)))
            }
        }
    }
}

//! The queries, as data that can be both written as SQL and evaluated.

use crate::generate::{
    Event,
    Field::{self, *},
};
use Aggregate::*;
use baton_types::{
    Interval, Millis,
    time::{self, DAY, HOUR, MINUTE},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Class {
    Advertiser,
    Publisher,
    Exchange,
    Analyst,
}

#[derive(Clone, Copy, Debug)]
pub enum Test {
    Is(Field, u32),
    Either(Field, u32, u32),
    Above(Field, u32),
}

#[derive(Clone, Copy, Debug)]
pub enum Key {
    /// In buckets that suit the window.
    Time,
    Hour,
    Of(Field),
}

#[derive(Clone, Copy, Debug)]
pub enum Aggregate {
    Count,
    CountWhere(Test),
    Sum(Field),
    Min(Field),
    Max(Field),
    Avg(Field),
    ApproxDistinct(Field),
}

/// A query without its filters and its window.
#[derive(Debug)]
pub struct Panel {
    pub name: &'static str,
    /// At most two.
    pub keys: &'static [Key],
    pub aggregates: &'static [Aggregate],
    /// Keep this many rows, those with the largest first aggregate. Ties, and all rows otherwise, are ordered by key.
    pub top: Option<usize>,
}

impl Panel {
    pub fn is_estimable(&self) -> bool {
        !self.aggregates.iter().any(|aggregate| matches!(aggregate, Min(_) | Max(_)))
    }
}

const fn panel(name: &'static str, keys: &'static [Key], aggregates: &'static [Aggregate]) -> Panel {
    Panel { name, keys, aggregates, top: None }
}

const fn top(rows: usize, name: &'static str, keys: &'static [Key], aggregates: &'static [Aggregate]) -> Panel {
    Panel { name, keys, aggregates, top: Some(rows) }
}

pub const PANELS: usize = 5;

const fn of_type(code: u32) -> Aggregate {
    CountWhere(Test::Is(EventType, code))
}

const BY_SPEND: &[Aggregate] = &[Sum(CostMicros), Count];
const BY_COUNT: &[Aggregate] = &[Count, Sum(CostMicros)];
const DELAY: &[Aggregate] = &[Count, Sum(LatencyMs)];
const TOTALS: Panel = panel("totals", &[], &[of_type(0), of_type(1), of_type(2), Sum(CostMicros), Max(BidMicros)]);
const SERIES: Panel = panel("series", &[Key::Time], BY_COUNT);
const COUNTRIES: Panel = top(10, "countries", &[Key::Of(Country)], BY_COUNT);
const CAMPAIGNS: Panel = top(10, "campaigns", &[Key::Of(Campaign)], BY_SPEND);

static ADVERTISER: [Panel; PANELS] =
    [TOTALS, SERIES, COUNTRIES, CAMPAIGNS, panel("formats", &[Key::Of(Device), Key::Of(AdSize)], DELAY)];
static PUBLISHER: [Panel; PANELS] = [
    TOTALS,
    SERIES,
    COUNTRIES,
    top(10, "domains", &[Key::Of(Domain)], BY_SPEND),
    panel("platforms", &[Key::Of(Device), Key::Of(Os)], DELAY),
];
static EXCHANGE: [Panel; PANELS] =
    [TOTALS, SERIES, COUNTRIES, CAMPAIGNS, panel("funnel", &[Key::Of(EventType), Key::Of(Device)], DELAY)];
static ANALYST: [Panel; PANELS] = [
    top(100, "domains", &[Key::Of(Domain)], BY_COUNT),
    panel("reach", &[], &[ApproxDistinct(UserId)]),
    top(100, "markets", &[Key::Of(Campaign), Key::Of(Country)], &[Sum(BidMicros), Count]),
    panel("prices", &[Key::Time, Key::Of(EventType)], &[Count, Avg(BidMicros)]),
    panel("delays", &[Key::Of(Os)], &[Count, Min(LatencyMs), Max(LatencyMs), CountWhere(Test::Above(LatencyMs, 100))]),
];

/// A sample of rows bounds neither a count of users nor an extreme, so over sampled time analysts ask totals instead.
pub static ANALYST_OF_SAMPLES: [&Panel; PANELS] = [
    &ANALYST[0],
    &panel("spend", &[], BY_SPEND),
    &ANALYST[2],
    &ANALYST[3],
    &panel("delays", &[Key::Of(Os)], &[Count, CountWhere(Test::Above(LatencyMs, 100))]),
];

/// The sum of a near-unique column tells a lost and a doubled event from none.
pub static CENSUS: Panel = panel("census", &[Key::Time], &[Count, Sum(UserId)]);
/// For a table whose raw rows may be gone. Its dashboards' summaries can answer this.
pub static CENSUS_OF_SUMMARIES: Panel = panel("census", &[Key::Hour], BY_COUNT);

/// A filter that makes any query cheap.
pub const RARE: Test = Test::Is(Advertiser, 4_000);

impl Class {
    pub fn panels(self) -> &'static [Panel; PANELS] {
        match self {
            Self::Advertiser => &ADVERTISER,
            Self::Publisher => &PUBLISHER,
            Self::Exchange => &EXCHANGE,
            Self::Analyst => &ANALYST,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Query {
    pub panel: &'static Panel,
    pub tests: Vec<Test>,
    pub window: Interval,
}

impl Query {
    /// The unit of `Key::Time`, which gives a chart a few hundred points at most.
    pub fn grain(&self) -> (&'static str, Millis) {
        match self.window.length() {
            length if length <= 6 * HOUR => ("minute", MINUTE),
            length if length <= 14 * DAY => ("hour", HOUR),
            _ => ("day", DAY),
        }
    }

    pub fn sql(&self, table: &str) -> String {
        let Panel { keys, aggregates, top, .. } = self.panel;
        let key = |key: &Key| match key {
            Key::Time => format!("DATE_TRUNC('{}', __time) AS t", self.grain().0),
            Key::Hour => "DATE_TRUNC('hour', __time) AS t".to_owned(),
            Key::Of(field) => field.name().to_owned(),
        };
        let values = aggregates.iter().enumerate().map(|(i, aggregate)| format!("{} AS v{i}", aggregate.sql()));
        let mut sql = format!(
            r#"SELECT {} FROM "{table}" WHERE __time >= {} AND __time < {}"#,
            keys.iter().map(key).chain(values).collect::<Vec<_>>().join(", "),
            timestamp(self.window.from),
            timestamp(self.window.to),
        );
        for test in &self.tests {
            sql.extend([" AND ", &test.sql()]);
        }
        let positions = ["", "1", "1, 2"][keys.len()];
        match top {
            Some(rows) => sql + &format!(" GROUP BY {positions} ORDER BY v0 DESC, {positions} LIMIT {rows}"),
            None if keys.is_empty() => sql,
            None => sql + &format!(" GROUP BY {positions} ORDER BY {positions}"),
        }
    }
}

fn timestamp(time: Millis) -> String {
    format!("TIMESTAMP '{}'", time::format(time).replace('T', " ").trim_end_matches('Z').trim_end_matches(".000"))
}

impl Test {
    pub fn passes(self, event: Event) -> bool {
        self.holds_for(event.get(self.field()))
    }

    pub fn field(self) -> Field {
        let (Self::Is(field, _) | Self::Either(field, ..) | Self::Above(field, _)) = self;
        field
    }

    pub fn holds_for(self, value: u32) -> bool {
        match self {
            Self::Is(_, code) => value == code,
            Self::Either(_, one, other) => [one, other].contains(&value),
            Self::Above(_, bound) => value > bound,
        }
    }

    fn sql(self) -> String {
        match self {
            Self::Is(field, code) => format!("{} = '{}'", field.name(), field.text(code)),
            Self::Either(field, a, b) => format!("{} IN ('{}', '{}')", field.name(), field.text(a), field.text(b)),
            Self::Above(field, bound) => format!("{} > {bound}", field.name()),
        }
    }
}

impl Aggregate {
    fn sql(self) -> String {
        let (function, field) = match self {
            Count => return "COUNT(*)".to_owned(),
            CountWhere(test) => return format!("COUNT(*) FILTER (WHERE {})", test.sql()),
            Sum(field) => ("SUM", field),
            Min(field) => ("MIN", field),
            Max(field) => ("MAX", field),
            Avg(field) => ("AVG", field),
            ApproxDistinct(field) => ("APPROX_COUNT_DISTINCT", field),
        };
        format!("{function}({})", field.name())
    }
}

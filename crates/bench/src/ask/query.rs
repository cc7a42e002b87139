//! The queries, as data that can be both written as SQL and evaluated.

use crate::{
    dimension,
    generate::{
        Event,
        Field::{self, *},
        labels,
    },
};
use Aggregate::*;
use baton_types::{
    Interval, Millis,
    time::{self, DAY, HOUR, MINUTE},
};
use std::sync::Arc;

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
    /// That of the [`Panel::joined`] field.
    Label,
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
    /// The field by which it joins the labels.
    pub joined: Option<Field>,
}

impl Panel {
    /// The label whose events are left out. A panel that joins the labels either groups by them or does this.
    pub fn excluded_label(&self) -> Option<u32> {
        (self.joined.is_some() && !self.keys.iter().any(|key| matches!(key, Key::Label))).then_some(0)
    }

    pub fn is_estimable(&self) -> bool {
        !self.aggregates.iter().any(|aggregate| matches!(aggregate, Min(_) | Max(_)))
    }
}

const fn panel(name: &'static str, keys: &'static [Key], aggregates: &'static [Aggregate]) -> Panel {
    Panel { name, keys, aggregates, top: None, joined: None }
}

const fn top(rows: usize, name: &'static str, keys: &'static [Key], aggregates: &'static [Aggregate]) -> Panel {
    Panel { name, keys, aggregates, top: Some(rows), joined: None }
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

const fn joined_by(field: Field) -> [Panel; 2] {
    let joined = Some(field);
    [Panel { name: "labelled series", joined, ..SERIES }, Panel { joined, ..top(5, "labels", &[Key::Label], BY_SPEND) }]
}

/// For each class of dashboards: the panels that take the places of its second and its fourth, if there are labels.
static JOINED: [[Panel; 2]; 3] = [joined_by(Campaign), joined_by(Domain), joined_by(Advertiser)];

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
    /// The panel that joins the labels in this place of the dashboard in this seat. Five of three seats' 15 panels do.
    pub fn joined_panel(self, seat: usize, place: usize) -> Option<&'static Panel> {
        let [series, labels] = JOINED.get(self as usize)?;
        match place {
            1 if !seat.is_multiple_of(3) => Some(series),
            3 => Some(labels),
            _ => None,
        }
    }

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
    /// A tenant's. Its row filter stands for the first of the `tests`, which the SQL then leaves out.
    pub token: Option<Arc<str>>,
}

impl Query {
    pub fn new(panel: &'static Panel, tests: Vec<Test>, window: Interval) -> Self {
        Self { panel, tests, window, token: None }
    }

    /// The unit of `Key::Time`, which gives a chart a few hundred points at most.
    pub fn grain(&self) -> (&'static str, Millis) {
        match self.window.length() {
            length if length <= 6 * HOUR => ("minute", MINUTE),
            length if length <= 14 * DAY => ("hour", HOUR),
            _ => ("day", DAY),
        }
    }

    pub fn sql(&self, table: &str) -> String {
        let Panel { keys, aggregates, top, joined, .. } = self.panel;
        let time = if joined.is_some() { "e.__time" } else { "__time" };
        let key = |key: &Key| match key {
            Key::Time => format!("DATE_TRUNC('{}', {time}) AS t", self.grain().0),
            Key::Hour => format!("DATE_TRUNC('hour', {time}) AS t"),
            Key::Of(field) => field.name().to_owned(),
            Key::Label => "label".to_owned(),
        };
        let values = aggregates.iter().enumerate().map(|(i, aggregate)| format!("{} AS v{i}", aggregate.sql()));
        let join = joined.map(|field| format!(r#" e JOIN "{}" l ON {} = item"#, dimension::name(table), field.name()));
        let mut sql = format!(
            r#"SELECT {} FROM "{table}"{} WHERE {time} >= {} AND {time} < {}"#,
            keys.iter().map(key).chain(values).collect::<Vec<_>>().join(", "),
            join.unwrap_or_default(),
            timestamp(self.window.from),
            timestamp(self.window.to),
        );
        for test in &self.tests[usize::from(self.token.is_some())..] {
            sql.extend([" AND ", &test.sql()]);
        }
        if joined.is_some() && self.token.is_none() {
            let owner = if let [Test::Is(field, code)] = self.tests[..] { &field.text(code) } else { labels::EXCHANGE };
            sql.extend([" AND owner = '", owner, "'"]);
        }
        sql.extend(self.panel.excluded_label().map(|label| format!(" AND label <> '{}'", labels::text(label))));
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

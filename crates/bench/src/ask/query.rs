//! The queries, as data that can be both written as SQL and evaluated.

use super::panels;
use crate::{
    dimension,
    generate::{Event, Field, labels},
};
use Aggregate::*;
use baton_types::{
    Interval, Millis,
    time::{self, DAY, HOUR, MINUTE, SECOND},
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Class {
    Advertiser,
    Publisher,
    Exchange,
    Analyst,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Test {
    Is(Field, u32),
    Either(Field, u32, u32),
    Above(Field, u32),
    /// A list of those codes from the first number up to the second whose last six bits name a set bit of the third.
    In(Field, u32, u32, u64),
}

#[derive(Clone, Copy, Debug)]
pub enum Key {
    /// In buckets that suit the window.
    Time,
    Hour,
    /// As Grafana writes it: in seconds since 1970, and in finer buckets.
    Epoch,
    Of(Field),
    /// That of the [`Panel::joined`] field.
    Label,
}

#[derive(Clone, Copy, Debug)]
pub enum Aggregate {
    Count,
    CountWhere(Test),
    /// The share of rows that pass, such as a click rate.
    Share(Test),
    Sum(Field),
    Min(Field),
    Max(Field),
    Avg(Field),
    Distinct(Field),
    ApproxDistinct(Field),
}

/// A query without its filters and its window.
#[derive(Debug)]
pub struct Panel {
    pub name: &'static str,
    /// At most two. Only the first may be of time.
    pub keys: &'static [Key],
    /// At most five. Only a panel without keys counts distinct values, and of one field.
    pub aggregates: &'static [Aggregate],
    /// Keep this many rows, those with the largest first aggregate. Ties, and all rows otherwise, are ordered by key.
    pub top: Option<usize>,
    /// The field by which it joins the labels.
    pub joined: Option<Field>,
    /// Superset's series limit: keep this many values of the second key, those with the largest first aggregate in all.
    pub series: Option<usize>,
    /// A filter that every viewer has.
    pub test: Option<Test>,
    /// Each viewer has a list of this field's values as a filter.
    pub listed: Option<Field>,
    /// Its window starts on a minute. Otherwise both ends are wherever the clock is.
    pub is_rounded: bool,
}

impl Panel {
    /// The label whose events are left out. A panel that joins the labels either groups by them or does this.
    pub fn excluded_label(&self) -> Option<u32> {
        (self.joined.is_some() && !self.keys.iter().any(|key| matches!(key, Key::Label))).then_some(0)
    }

    pub fn is_estimable(&self) -> bool {
        !self.aggregates.iter().any(|aggregate| matches!(aggregate, Min(_) | Max(_) | Distinct(_)))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    #[serde(with = "panels::by_description")]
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
    fn unit(&self) -> (&'static str, Millis) {
        match self.window.length() {
            length if length <= 6 * HOUR => ("minute", MINUTE),
            length if length <= 14 * DAY => ("hour", HOUR),
            _ => ("day", DAY),
        }
    }

    /// The length of its buckets of time, or of those that `Key::Time` would have.
    pub fn grain(&self) -> Millis {
        const MOST_POINTS: Millis = 400;
        let steps = [20 * SECOND, MINUTE, 5 * MINUTE, 30 * MINUTE, 2 * HOUR];
        match self.panel.keys.first() {
            Some(Key::Hour) => HOUR,
            Some(Key::Epoch) => {
                steps.into_iter().find(|step| self.window.length() <= MOST_POINTS * step).unwrap_or(DAY)
            }
            _ => self.unit().1,
        }
    }

    pub fn sql(&self, table: &str) -> String {
        let Panel { keys, aggregates, top, joined, series, .. } = self.panel;
        let time = if joined.is_some() { "e.__time" } else { "__time" };
        let key = |key: &Key| match key {
            Key::Time => format!("DATE_TRUNC('{}', {time}) AS t", self.unit().0),
            Key::Hour => format!("DATE_TRUNC('hour', {time}) AS t"),
            Key::Epoch => format!("floor(extract(epoch from {time})/{0})*{0} AS t", self.grain() / SECOND),
            Key::Of(field) => field.name().to_owned(),
            Key::Label => "label".to_owned(),
        };
        let mut filter =
            format!("{time} >= {} AND {time} < {}", timestamp(self.window.from), timestamp(self.window.to));
        for test in &self.tests[usize::from(self.token.is_some())..] {
            filter.extend([" AND ", &test.sql()]);
        }
        let mut from = format!(r#""{table}""#);
        if let Some(field) = joined {
            from += &format!(r#" e JOIN "{}" l ON {} = item"#, dimension::name(table), field.name());
        }
        if let Some(series) = series {
            let (key, rank) = (key(&keys[1]), aggregates[0].sql());
            from += &format!(
                " JOIN (SELECT {key} AS series, {rank} AS ranked FROM {from} WHERE {filter} GROUP BY 1 \
                 ORDER BY 2 DESC, 1 LIMIT {series}) AS series_limit ON {key} = series"
            );
        }
        if joined.is_some() && self.token.is_none() {
            let owner =
                if let [Test::Is(field, code), ..] = self.tests[..] { &field.text(code) } else { labels::EXCHANGE };
            filter.extend([" AND owner = '", owner, "'"]);
        }
        filter.extend(self.panel.excluded_label().map(|label| format!(" AND label <> '{}'", labels::text(label))));
        let values = aggregates.iter().enumerate().map(|(i, aggregate)| format!("{} AS v{i}", aggregate.sql()));
        let columns = keys.iter().map(key).chain(values).collect::<Vec<_>>().join(", ");
        let (sql, positions) = (format!("SELECT {columns} FROM {from} WHERE {filter}"), ["", "1", "1, 2"][keys.len()]);
        match top {
            Some(rows) => sql + &format!(" GROUP BY {positions} ORDER BY v0 DESC, {positions} LIMIT {rows}"),
            None if keys.is_empty() => sql,
            None => sql + &format!(" GROUP BY {positions} ORDER BY {positions}"),
        }
    }
}

impl Key {
    pub fn is_time(self) -> bool {
        matches!(self, Self::Time | Self::Hour | Self::Epoch)
    }
}

fn timestamp(time: Millis) -> String {
    format!("TIMESTAMP '{}'", time::format(time).replace('T', " ").trim_end_matches('Z').trim_end_matches(".000"))
}

impl Test {
    #[inline]
    pub fn passes(self, event: Event) -> bool {
        self.holds_for(event.get(self.field()))
    }

    pub fn field(self) -> Field {
        let (Self::Is(field, _) | Self::Either(field, ..) | Self::Above(field, _) | Self::In(field, ..)) = self;
        field
    }

    pub fn holds_for(self, value: u32) -> bool {
        match self {
            Self::Is(_, code) => value == code,
            Self::Either(_, one, other) => [one, other].contains(&value),
            Self::Above(_, bound) => value > bound,
            Self::In(_, from, to, bits) => (from..to).contains(&value) && bits >> (value % 64) & 1 == 1,
        }
    }

    fn sql(self) -> String {
        match self {
            Self::Is(field, code) => format!("{} = '{}'", field.name(), field.text(code)),
            Self::Either(field, a, b) => format!("{} IN ('{}', '{}')", field.name(), field.text(a), field.text(b)),
            Self::Above(field, bound) => format!("{} > {bound}", field.name()),
            Self::In(field, from, to, _) => {
                let texts =
                    Vec::from_iter((from..to).filter(|code| self.holds_for(*code)).map(|code| field.text(code)));
                format!("{} IN ('{}')", field.name(), texts.join("', '"))
            }
        }
    }
}

impl Aggregate {
    fn sql(self) -> String {
        let (function, field) = match self {
            Count => return "COUNT(*)".to_owned(),
            CountWhere(test) => return format!("COUNT(*) FILTER (WHERE {})", test.sql()),
            Share(test) => {
                return format!("SUM(CASE WHEN {} THEN 1 ELSE 0 END) * 1.0 / NULLIF(COUNT(*), 0)", test.sql());
            }
            Distinct(field) => return format!("COUNT(DISTINCT {})", field.name()),
            Sum(field) => ("SUM", field),
            Min(field) => ("MIN", field),
            Max(field) => ("MAX", field),
            Avg(field) => ("AVG", field),
            ApproxDistinct(field) => ("APPROX_COUNT_DISTINCT", field),
        };
        format!("{function}({})", field.name())
    }
}

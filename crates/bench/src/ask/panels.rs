//! Every panel that is ever asked.

use super::query::{
    Aggregate::{self, *},
    Class,
    Key::{self, Epoch, Label, Of, Time},
    Panel, Test,
};
use crate::generate::Field::{self, *};

const fn panel(name: &'static str, keys: &'static [Key], aggregates: &'static [Aggregate]) -> Panel {
    Panel { name, keys, aggregates, top: None, joined: None, series: None, test: None, listed: None, is_rounded: true }
}

impl Panel {
    const fn top(self, rows: usize) -> Self {
        Self { top: Some(rows), ..self }
    }

    const fn joined_by(self, field: Field) -> Self {
        Self { joined: Some(field), ..self }
    }

    const fn joined(self) -> Self {
        self.joined_by(Campaign)
    }

    const fn series(self, series: usize) -> Self {
        Self { series: Some(series), ..self }
    }

    const fn only(self, test: Test) -> Self {
        Self { test: Some(test), ..self }
    }

    const fn listing(self, field: Field) -> Self {
        Self { listed: Some(field), ..self }
    }

    const fn unrounded(self) -> Self {
        Self { is_rounded: false, ..self }
    }
}

/// Of a dashboard of the simple mix.
pub const PANELS: usize = 5;
/// Of a tenant's page in the production mix.
pub const PAGE_PANELS: usize = 8;

const fn of_type(code: u32) -> Aggregate {
    CountWhere(Test::Is(EventType, code))
}

const SHOWN: Test = Test::Is(EventType, 1);
const CLICKED: Test = Test::Is(EventType, 2);
const WON: Test = Test::Above(CostMicros, 0);
const SLOW: Test = Test::Above(LatencyMs, 100);
const BY_SPEND: &[Aggregate] = &[Sum(CostMicros), Count];
const BY_COUNT: &[Aggregate] = &[Count, Sum(CostMicros)];
const DELAY: &[Aggregate] = &[Count, Sum(LatencyMs)];
const RETURN: &[Aggregate] = &[Sum(CostMicros), Sum(RevenueUsd)];
const CLICK_RATE: &[Aggregate] = &[Count, Share(CLICKED)];
const TOTALS: Panel = panel("totals", &[], &[of_type(0), of_type(1), of_type(2), Sum(CostMicros), Max(BidMicros)]);
const SERIES: Panel = panel("series", &[Time], BY_COUNT);
const COUNTRIES: Panel = panel("countries", &[Of(Country)], BY_COUNT).top(10);
const CAMPAIGNS: Panel = panel("campaigns", &[Of(Campaign)], BY_SPEND).top(10);

static ADVERTISER: [Panel; PANELS] =
    [TOTALS, SERIES, COUNTRIES, CAMPAIGNS, panel("formats", &[Of(Device), Of(AdSize)], DELAY)];
static PUBLISHER: [Panel; PANELS] = [
    TOTALS,
    SERIES,
    COUNTRIES,
    panel("domains", &[Of(Domain)], BY_SPEND).top(10),
    panel("platforms", &[Of(Device), Of(Os)], DELAY),
];
static EXCHANGE: [Panel; PANELS] =
    [TOTALS, SERIES, COUNTRIES, CAMPAIGNS, panel("funnel", &[Of(EventType), Of(Device)], DELAY)];
static ANALYST: [Panel; PANELS] = [
    panel("domains", &[Of(Domain)], BY_COUNT).top(100),
    panel("reach", &[], &[ApproxDistinct(UserId)]),
    panel("markets", &[Of(Campaign), Of(Country)], &[Sum(BidMicros), Count]).top(100),
    panel("prices", &[Time, Of(EventType)], &[Count, Avg(BidMicros)]),
    panel("delays", &[Of(Os)], &[Count, Min(LatencyMs), Max(LatencyMs), CountWhere(SLOW)]),
];

/// The pages of a tenant's portal. Half of the panels have unrounded windows, and a third join the labels.
pub static PAGES: [[Panel; PAGE_PANELS]; 6] = [
    [
        TOTALS,
        SERIES,
        COUNTRIES,
        panel("spend by label", &[Label], BY_SPEND).top(5).joined(),
        panel("return", &[], RETURN).unrounded(),
        panel("traffic", &[Epoch], &[Count]).unrounded(),
        panel("spend of active campaigns", &[Time], &[Sum(CostMicros)]).joined().unrounded(),
        panel("devices of active campaigns", &[Of(Device)], BY_COUNT).joined().unrounded(),
    ],
    [
        CAMPAIGNS,
        panel("labels over time", &[Time, Label], &[Sum(CostMicros)]).joined(),
        panel("active campaigns", &[Of(Campaign)], CLICK_RATE).top(20).joined(),
        panel("campaigns that ran", &[], &[Distinct(Campaign), Count]),
        panel("leading campaigns", &[Time, Of(Campaign)], &[Sum(CostMicros)]).series(5).unrounded(),
        panel("chosen campaigns", &[Epoch], BY_COUNT).listing(Campaign).unrounded(),
        panel("creatives", &[Of(CreativeId)], &[Count, of_type(2)]).top(25).unrounded(),
        panel("return by label", &[Label], RETURN).joined().unrounded(),
    ],
    [
        panel("cities", &[Of(City)], BY_SPEND).top(20),
        panel("leading countries", &[Time, Of(Country)], &[Count]).series(5),
        panel("countries by label", &[Of(Country), Label], BY_COUNT).top(50).joined(),
        panel("languages of active campaigns", &[Of(Language)], &[Count]).top(10).joined(),
        panel("chosen countries", &[Time], BY_SPEND).listing(Country).unrounded(),
        panel("reach", &[], &[ApproxDistinct(UserId)]).only(SHOWN).unrounded(),
        panel("countries and systems", &[Of(Country), Of(Os)], &[Count, Avg(BidMicros)]).top(100).unrounded(),
        panel("labels in chosen countries", &[Label], BY_COUNT).listing(Country).joined().unrounded(),
    ],
    [
        panel("domains", &[Of(Domain)], BY_SPEND).top(10).only(WON),
        panel("marketplaces", &[Of(Marketplace)], &[Count, Share(WON), Sum(CostMicros)]),
        panel("slots by label", &[Of(Slot), Label], &[Count]).joined(),
        panel("chosen publishers", &[Of(Publisher)], BY_COUNT).top(50).listing(Publisher),
        panel("publishers", &[Of(Publisher)], CLICK_RATE).top(10).unrounded(),
        panel("leading marketplaces", &[Time, Of(Marketplace)], &[Sum(CostMicros)]).series(3).unrounded(),
        panel("marketplaces of active campaigns", &[Of(Marketplace)], BY_SPEND).joined().unrounded(),
        panel("traffic of active campaigns", &[Epoch], &[Count]).joined().unrounded(),
    ],
    [
        panel("formats", &[Of(Device), Of(AdSize)], DELAY),
        panel("viewing", &[Time], &[Count, Avg(ViewMs)]).only(SHOWN),
        panel("sizes of active campaigns", &[Of(AdSize)], CLICK_RATE).joined(),
        panel("funnel by label", &[Label, Of(EventType)], &[Count]).joined(),
        panel("delays", &[Epoch], &[Avg(LatencyMs), Max(LatencyMs)]).unrounded(),
        panel("browsers", &[Of(Browser)], &[Count, CountWhere(SLOW)]).listing(Os).unrounded(),
        panel("devices over time", &[Time, Of(Device)], &[Count]).unrounded(),
        panel("totals of active campaigns", &[], &[Count, of_type(2), Sum(CostMicros)]).joined().unrounded(),
    ],
    [
        panel("revenue", &[Time], &[Sum(RevenueUsd)]),
        panel("bids", &[], &[Avg(BidMicros), Min(BidMicros), Max(BidMicros), Share(WON)]),
        panel("bids by label", &[Label], &[Sum(BidMicros), Count]).joined(),
        panel("clicks of active campaigns", &[Time], &[Count]).only(CLICKED).joined(),
        panel("floors", &[Of(Marketplace)], &[Count, Avg(FloorUsd)]).unrounded(),
        panel("events over time", &[Epoch, Of(EventType)], &[Count]).unrounded(),
        panel("click rate", &[Time], CLICK_RATE).listing(Device).unrounded(),
        panel("large bids", &[Of(Campaign)], BY_COUNT).top(10).only(Test::Above(BidMicros, 10_000)).unrounded(),
    ],
];

const fn joined_by(field: Field) -> [Panel; 2] {
    [
        Panel { name: "labelled series", ..SERIES }.joined_by(field),
        panel("labels", &[Label], BY_SPEND).top(5).joined_by(field),
    ]
}

/// For each class of dashboards: the panels that take the places of its second and its fourth, if there are labels.
static JOINED: [[Panel; 2]; 3] = [joined_by(Campaign), joined_by(Domain), joined_by(Advertiser)];

/// A sample of rows bounds neither a count of users nor an extreme, so over sampled time analysts ask totals instead.
pub static ANALYST_OF_SAMPLES: [&Panel; PANELS] = [
    &ANALYST[0],
    &panel("spend", &[], BY_SPEND),
    &ANALYST[2],
    &ANALYST[3],
    &panel("delays", &[Of(Os)], &[Count, CountWhere(SLOW)]),
];

/// The sum of a near-unique column tells a lost and a doubled event from none.
pub static CENSUS: Panel = panel("census", &[Time], &[Count, Sum(UserId)]);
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

/// A saved panel is its whole description, so that a build with other panels refuses it and does not misjudge it.
pub mod by_description {
    use super::*;
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(panel: &Panel, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(&format_args!("{panel:?}"))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<&'static Panel, D::Error> {
        let description = String::deserialize(from)?;
        let dashboards = [&ADVERTISER, &PUBLISHER, &EXCHANGE, &ANALYST].into_iter().flatten();
        let others = ANALYST_OF_SAMPLES.into_iter().chain([&CENSUS, &CENSUS_OF_SUMMARIES]);
        let mut all = dashboards.chain(PAGES.as_flattened()).chain(JOINED.as_flattened()).chain(others);
        let unknown = || D::Error::custom(format!("another release saved it, with the panel {description}"));
        all.find(|panel| format!("{panel:?}") == description).ok_or_else(unknown)
    }
}

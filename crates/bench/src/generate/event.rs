//! What one event holds.

use super::{ADVERTISERS, Market, Mix};
use baton_types::Millis;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A column other than the time and the id. A string column's value is a code, which [`Field::push_text`] spells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Field {
    EventType,
    Advertiser,
    Campaign,
    Publisher,
    Domain,
    Country,
    Device,
    Os,
    AdSize,
    UserId,
    BidMicros,
    CostMicros,
    LatencyMs,
    // Only the production mix has the rest.
    City,
    Browser,
    Language,
    Marketplace,
    Slot,
    CreativeId,
    SessionId,
    ViewMs,
    FloorUsd,
    RevenueUsd,
}

use Field::*;

/// The column whose value no two events share.
pub const ID: &str = "event_id";
/// The value of a double is its code divided by this.
pub const MICROS: f64 = 1e6;
/// In the production mix, the largest advertiser has one in so many events.
pub const LARGEST_ONE_IN: u64 = 10;
const EVENT_TYPES: [&str; 3] = ["bid", "impression", "click"];
const DEVICES: [&str; 7] = ["phone", "laptop", "tablet", "television", "console", "watch", "car"];
const USERS: u64 = 50_000_000;
const IS_LARGEST: u64 = 99;

impl Field {
    #[rustfmt::skip]
    pub const ALL: [Self; 23] = [
        EventType, Advertiser, Campaign, Publisher, Domain, Country, Device, Os, AdSize, UserId, BidMicros, CostMicros,
        LatencyMs, City, Browser, Language, Marketplace, Slot, CreativeId, SessionId, ViewMs, FloorUsd, RevenueUsd,
    ];

    #[inline]
    pub fn name(self) -> &'static str {
        match self {
            EventType => "event_type",
            Advertiser => "advertiser",
            Campaign => "campaign",
            Publisher => "publisher",
            Domain => "domain",
            Country => "country",
            Device => "device",
            Os => "os",
            AdSize => "ad_size",
            UserId => "user_id",
            BidMicros => "bid_micros",
            CostMicros => "cost_micros",
            LatencyMs => "latency_ms",
            City => "city",
            Browser => "browser",
            Language => "lang",
            Marketplace => "marketplace",
            Slot => "slot",
            CreativeId => "creative_id",
            SessionId => "session_id",
            ViewMs => "view_ms",
            FloorUsd => "floor_usd",
            RevenueUsd => "revenue_usd",
        }
    }

    #[inline]
    pub fn is_string(self) -> bool {
        self.codes(ADVERTISERS).is_some()
    }

    #[inline]
    pub fn is_double(self) -> bool {
        matches!(self, FloorUsd | RevenueUsd)
    }

    /// For a field whose value is a rank, or ends in one: how many octaves that has, if that is fixed.
    #[inline]
    pub(super) fn octaves(self) -> Option<u32> {
        match self {
            Publisher => Some(13),
            Country => Some(8),
            Domain | City | Language => Some(6),
            Campaign | Os | AdSize | Browser | Marketplace => Some(4),
            Device | Slot | CreativeId => Some(3),
            Advertiser | EventType | UserId | BidMicros | CostMicros | LatencyMs => None,
            SessionId | ViewMs | FloorUsd | RevenueUsd => None,
        }
    }

    /// The field whose code makes up the high bits of this one's.
    #[inline]
    pub(super) fn owner(self) -> Option<Self> {
        match self {
            Campaign => Some(Advertiser),
            Domain => Some(Publisher),
            City => Some(Country),
            CreativeId => Some(Campaign),
            _ => None,
        }
    }

    /// All the codes that a string column can have, and perhaps a few more. `None` for numbers.
    #[inline]
    pub fn codes(self, advertisers: u32) -> Option<Range<u32>> {
        match self {
            EventType => Some(0..EVENT_TYPES.len() as u32),
            Advertiser => Some(1..advertisers + 1),
            Campaign => Some(1..(advertisers + 1) * 16),
            CreativeId => None,
            _ => Some(1..1 << (self.octaves()? + self.owner().and_then(Self::octaves).unwrap_or(0))),
        }
    }

    /// Appends the value as text, which never needs escaping in JSON or SQL.
    #[inline(always)]
    pub fn push_text(self, value: u32, to: &mut String) {
        let (before, after) = match self {
            EventType => return to.push_str(EVENT_TYPES[value as usize]),
            Device => return to.push_str(DEVICES[value as usize - 1]),
            FloorUsd | RevenueUsd => {
                to.extend([itoa::Buffer::new().format(value / 1_000_000), "."]);
                return to.push_str(&itoa::Buffer::new().format(1_000_000 + value % 1_000_000)[1..]);
            }
            Advertiser => ("adv-", ""),
            Campaign => ("campaign-", ""),
            Publisher => ("pub-", ""),
            Domain => ("site-", ".example"),
            Country => ("c", ""),
            Os => ("os-", ""),
            AdSize => ("", "00x250"),
            City => ("city-", ""),
            Browser => ("browser-", ""),
            Language => ("l", ""),
            Marketplace => ("ssp-", ""),
            Slot => ("slot-", ""),
            UserId | BidMicros | CostMicros | LatencyMs | CreativeId | SessionId | ViewMs => ("", ""),
        };
        to.push_str(before);
        to.push_str(itoa::Buffer::new().format(value));
        to.push_str(after);
    }

    pub fn text(self, value: u32) -> String {
        let mut text = String::new();
        self.push_text(value, &mut text);
        text
    }
}

/// All of an event but its time. Fields are worked out on demand, so a checker pays only for those it reads.
#[derive(Clone, Copy, Debug)]
pub struct Event {
    /// What the seed adds to a number.
    origin: u64,
    number: u64,
    /// Decides all but the id and the advertiser.
    bits: u64,
    market: Market,
}

impl Event {
    #[inline]
    pub(super) fn new(seed: u64, number: u64, market: Market) -> Self {
        let origin = mix(seed);
        Self { origin, number, bits: mix(origin.wrapping_add(place(number, market.cycle().events()))), market }
    }

    /// No two events of one seed have the same.
    pub fn id(self) -> i64 {
        mix(self.origin.wrapping_add(self.number)).cast_signed()
    }

    /// Independent random bits for each `label`. The fields' own labels are their positions.
    #[inline]
    pub(super) fn draw(self, label: u64) -> u64 {
        draw(self.bits, label)
    }

    /// Code 1 is the commonest value of every ranked field: of 4,095 advertisers, the first has a twelfth of all events.
    #[inline(always)]
    pub fn get(self, field: Field) -> u32 {
        let bits = self.draw(field as u64);
        let ranked = |field: Field| rank(self.draw(field as u64), field.octaves().unwrap_or(1).into());
        let bid = || {
            let bits = self.draw(BidMicros as u64);
            100 + rank(bits, 9) * 80 + (bits >> 20) as u32 % 80
        };
        let event_type = || match self.draw(EventType as u64) % 100 {
            0..90 => 0,
            90..99 => 1,
            _ => 2,
        };
        match field {
            EventType => event_type(),
            Advertiser => self.advertiser(),
            Campaign => self.advertiser() * 16 + ranked(Campaign),
            CreativeId => (self.advertiser() * 16 + ranked(Campaign)) * 8 + ranked(CreativeId),
            Domain => ranked(Publisher) * 64 + ranked(Domain),
            City => ranked(Country) * 64 + ranked(City),
            Publisher | Country | Device | Os | AdSize | Browser | Language | Marketplace | Slot => ranked(field),
            UserId => (bits % USERS) as u32,
            SessionId => bits as u32,
            BidMicros => bid(),
            CostMicros | RevenueUsd | ViewMs if event_type() == 0 => 0,
            CostMicros => bid() * (50 + (bits % 50) as u32) / 100,
            RevenueUsd => bid() * (80 + (bits % 120) as u32) / 100,
            ViewMs => rank(bits, 15),
            FloorUsd => bid() * (10 + (bits % 40) as u32) / 100,
            LatencyMs => 5 + bits.leading_zeros() * 20 + (bits as u32) % 20,
        }
    }

    #[inline]
    fn advertiser(self) -> u32 {
        let Market { advertisers, mix: kind, .. } = self.market;
        let own = mix(self.origin.wrapping_add(place(self.number, self.market.cycle().round)));
        let (bits, octaves) = (draw(own, Advertiser as u64), u64::from(advertisers.ilog2()));
        let rank = match kind {
            Mix::Simple => rank(bits, octaves + 1),
            Mix::Production if draw(own, IS_LARGEST) < u64::MAX / LARGEST_ONE_IN => 1,
            Mix::Production => 2 * rank(bits, octaves) + (bits >> 31 & 1) as u32,
        };
        if rank > advertisers { rank / 2 } else { rank }
    }

    /// Appends the event as one JSON object.
    pub fn push_json(self, time: Millis, with_id: bool, to: &mut String) {
        to.push_str(r#"{"__time":"#);
        to.push_str(itoa::Buffer::new().format(time));
        // Unrolled, each name is a constant and each field's `match` is gone.
        macro_rules! push_fields {
            ($($position:literal)*) => {
                const { assert!([$($position),*].len() == Field::ALL.len()) };
                $(self.push_field(Field::ALL[$position], to);)*
            };
        }
        push_fields!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22);
        if with_id {
            to.extend([",\"", ID, "\":"]);
            to.push_str(itoa::Buffer::new().format(self.id()));
        }
        to.push('}');
    }

    #[inline(always)]
    fn push_field(self, field: Field, to: &mut String) {
        if (field as usize) < self.market.fields().len() {
            let quote = if field.is_string() { "\"" } else { "" };
            to.push_str(",\"");
            to.push_str(field.name());
            to.push_str("\":");
            to.push_str(quote);
            field.push_text(self.get(field), to);
            to.push_str(quote);
        }
    }
}

/// `number % period`, without the division where that is not needed.
#[inline]
fn place(number: u64, period: u64) -> u64 {
    if number < period { number } else { number % period }
}

#[inline]
fn draw(bits: u64, label: u64) -> u64 {
    mix(bits ^ label.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// A rank in `1..2^octaves`. Every octave is equally likely, so frequency falls as 1/rank, in steps.
#[inline]
fn rank(bits: u64, octaves: u64) -> u32 {
    let first = 1u32 << (((bits >> 32) * octaves) >> 32);
    first + (bits as u32 & (first - 1))
}

/// The finaliser of SplitMix64.
#[inline]
fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

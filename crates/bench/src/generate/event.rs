//! What one event holds.

use baton_types::Millis;
use std::ops::Range;

/// A column other than the time. A string column's value is a code, which [`Field::push_text`] spells.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
}

use Field::*;

const EVENT_TYPES: [&str; 3] = ["bid", "impression", "click"];
const DEVICES: [&str; 7] = ["phone", "laptop", "tablet", "television", "console", "watch", "car"];
/// How many there are, unless a run asks for another number.
pub const ADVERTISERS: u32 = 4_095;
const USERS: u64 = 50_000_000;

impl Field {
    pub const ALL: [Self; 13] = [
        EventType, Advertiser, Campaign, Publisher, Domain, Country, Device, Os, AdSize, UserId, BidMicros, CostMicros,
        LatencyMs,
    ];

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
        }
    }

    pub fn is_string(self) -> bool {
        self.codes(ADVERTISERS).is_some()
    }

    /// All the codes that a string column can have, and perhaps a few more. `None` for numbers.
    pub fn codes(self, advertisers: u32) -> Option<Range<u32>> {
        let octaves = match self {
            EventType => return Some(0..EVENT_TYPES.len() as u32),
            Advertiser => return Some(1..advertisers + 1),
            Campaign => return Some(1..(advertisers + 1) * 16),
            Publisher => 13,
            Domain => 19,
            Country => 8,
            Device => 3,
            Os | AdSize => 4,
            UserId | BidMicros | CostMicros | LatencyMs => return None,
        };
        Some(1..1 << octaves)
    }

    /// Appends the value as text, which never needs escaping in JSON or SQL.
    pub fn push_text(self, value: u32, to: &mut String) {
        let (before, after) = match self {
            EventType => return to.push_str(EVENT_TYPES[value as usize]),
            Device => return to.push_str(DEVICES[value as usize - 1]),
            Advertiser => ("adv-", ""),
            Campaign => ("campaign-", ""),
            Publisher => ("pub-", ""),
            Domain => ("site-", ".example"),
            Country => ("c", ""),
            Os => ("os-", ""),
            AdSize => ("", "00x250"),
            UserId | BidMicros | CostMicros | LatencyMs => ("", ""),
        };
        to.extend([before, itoa::Buffer::new().format(value), after]);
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
    /// No two events of one seed have the same.
    id: u64,
    advertisers: u32,
}

impl Event {
    pub fn new(seed: u64, number: u64, advertisers: u32) -> Self {
        Self { id: mix(mix(seed).wrapping_add(number)), advertisers }
    }

    /// Independent random bits for each `label`. The fields' own labels are their positions.
    pub(super) fn draw(self, label: u64) -> u64 {
        mix(self.id ^ label.wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    /// Code 1 is the commonest value of every ranked field: of 4,095 advertisers, the first has a twelfth of all events.
    pub fn get(self, field: Field) -> u32 {
        let bits = self.draw(field as u64);
        match field {
            EventType => match bits % 100 {
                0..90 => 0,
                90..99 => 1,
                _ => 2,
            },
            Advertiser => match rank(bits, u64::from(self.advertisers.ilog2()) + 1) {
                beyond if beyond > self.advertisers => beyond / 2,
                rank => rank,
            },
            Campaign => self.get(Advertiser) * 16 + rank(bits, 4),
            Publisher => rank(bits, 13),
            Domain => self.get(Publisher) * 64 + rank(bits, 6),
            Country => rank(bits, 8),
            Device => rank(bits, 3),
            Os | AdSize => rank(bits, 4),
            UserId => (bits % USERS) as u32,
            BidMicros => 100 + rank(bits, 9) * 80 + (bits >> 20) as u32 % 80,
            CostMicros if self.get(EventType) == 0 => 0,
            CostMicros => self.get(BidMicros) * (50 + (bits % 50) as u32) / 100,
            LatencyMs => 5 + bits.leading_zeros() * 20 + (bits as u32) % 20,
        }
    }

    /// Appends the event as one JSON object.
    pub fn push_json(self, time: Millis, with_id: bool, to: &mut String) {
        to.extend([r#"{"__time":"#, itoa::Buffer::new().format(time)]);
        for field in Field::ALL {
            let quote = if field.is_string() { "\"" } else { "" };
            to.extend([",\"", field.name(), "\":", quote]);
            field.push_text(self.get(field), to);
            to.push_str(quote);
        }
        if with_id {
            to.extend([r#","event_id":"#, itoa::Buffer::new().format(self.id.cast_signed())]);
        }
        to.push('}');
    }
}

/// A rank in `1..2^octaves`. Every octave is equally likely, so frequency falls as 1/rank, in steps.
fn rank(bits: u64, octaves: u64) -> u32 {
    let first = 1u32 << (((bits >> 32) * octaves) >> 32);
    first + (bits as u32 & (first - 1))
}

/// The finaliser of SplitMix64.
fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

//! The dimension that dashboards join: a label for each campaign, domain and advertiser, which its owner changes now and then.

use super::{Field, Market};
use std::io::{self, Write};

/// The owner of the advertisers' own rows.
pub const EXCHANGE: &str = "exchange";
const LABELS: u64 = 8;
/// An item draws a new label once in so many revisions.
const REVISIONS_A_LABEL: u64 = 10;

/// The label of the item with this code.
pub fn label(field: Field, code: u32, revision: u64) -> u32 {
    let item = Market::simple(1).event(field as u64, code.into());
    (item.draw(1 + (revision + item.draw(0) % REVISIONS_A_LABEL) / REVISIONS_A_LABEL) % LABELS) as u32
}

pub fn text(label: u32) -> String {
    format!("label-{label}")
}

pub fn code(text: &str) -> Option<u32> {
    (0..LABELS as u32).find(|label| self::text(*label) == text)
}

/// Writes the whole table at one revision, as CSV. All its rows have the time 0.
pub fn write(advertisers: u32, revision: u64, mut to: impl Write) -> io::Result<()> {
    writeln!(to, "__time,owner,item,label,revision")?;
    for field in [Field::Advertiser, Field::Campaign, Field::Domain] {
        for code in field.codes(advertisers).into_iter().flatten() {
            let owner = field.owner_of(code).map_or_else(|| EXCHANGE.to_owned(), |(owner, code)| owner.text(code));
            writeln!(to, "0,{owner},{},{},{revision}", field.text(code), text(label(field, code, revision)))?;
        }
    }
    to.flush()
}

//! Reads the members that are as they were in the record before, and whose values need no converting.

use super::cursor::Cursor;
use crate::{
    cell::{Cell, as_it_is},
    selection::Place,
    unread::UnreadFields,
    value::{Text, Value},
};
use baton_segment::Head;
use baton_types::ColumnType;

/// The bytes that led up to a member's value in an earlier record, such as `,"name":`, and the place that they name.
pub struct Lead {
    /// The bytes to compare. They match nothing if `len` is 0, as it is for a name that is too long to cache.
    pub bytes: Head,
    pub len: usize,
    pub place: Place,
}

impl Lead {
    #[inline(always)]
    pub fn starts(&self, rest: &[u8]) -> bool {
        (1..=rest.len()).contains(&self.len) && self.bytes.equals(Head::of(rest, self.len))
    }
}

/// A copy of a record, followed by zeros, so that many bytes can be compared at once wherever the record has one.
#[derive(Default)]
pub struct PaddedRecord(Vec<u8>);

impl PaddedRecord {
    /// A longer record is not copied, and has no plain members.
    const MOST_BYTES: usize = 64 << 10;

    pub fn set(&mut self, record: &[u8]) {
        self.0.clear();
        if record.len() <= Self::MOST_BYTES {
            self.0.extend_from_slice(record);
            self.0.extend_from_slice(&[0; Head::BYTES]);
        }
    }

    /// Reads members from `at` on, for as long as they match their leads and are *plain*: short numbers or strings without
    /// escapes, which are unwanted or become one cell as they are. Returns how many there were, and where the last ends.
    ///
    /// It is apart from the parser's other cases, so that all its state stays in registers.
    #[inline(never)]
    pub fn read_plain(
        &self,
        leads: &[Lead],
        mut at: usize,
        cells: &mut Vec<(usize, Cell)>,
        unread: &UnreadFields,
    ) -> (usize, usize) {
        for (count, lead) in leads.iter().enumerate() {
            let Some(end) = plain_member(&self.0, lead, at, cells, unread) else { return (count, at) };
            at = end;
        }
        (leads.len(), at)
    }
}

#[inline(always)]
fn plain_member(
    record: &[u8],
    lead: &Lead,
    at: usize,
    cells: &mut Vec<(usize, Cell)>,
    unread: &UnreadFields,
) -> Option<usize> {
    let head = record.get(at..)?.first_chunk::<{ Head::BYTES }>()?;
    if !lead.starts(head) || lead.place.keeps_all || lead.place.withdraws {
        return None;
    }
    let mut cursor = Cursor { record, at: at + lead.len };
    match (cursor.peek(), lead.place.only_input) {
        (b'"', Some((input, ColumnType::String))) => {
            cells.push((input.into(), Cell::Text(Text::in_record(cursor.plain_string()?))));
        }
        (b'-' | b'0'..=b'9', Some((input, kind @ (ColumnType::Long | ColumnType::Timestamp)))) => {
            cells.push((input.into(), as_it_is(kind, Value::Long(cursor.number().ok()??))?));
        }
        (b'-' | b'0'..=b'9', Some((input, ColumnType::Double))) => {
            cells.push((input.into(), Cell::Double(cursor.short_fraction()?)));
        }
        (b'"', None) if !lead.place.is_wanted() => {
            cursor.plain_string()?;
            unread.count(lead.place.counter);
        }
        _ => return None,
    }
    Some(cursor.at)
}

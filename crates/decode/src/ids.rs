//! The ids by which a table with `dedupe` recognises repeats. Ids are stored, so the way to compute them never changes.

use crate::cell::Cell;
use baton_types::{
    Offset,
    dedupe::{EventId, IdKey},
};
use siphasher::sip128::{Hash128, Hasher128, SipHasher13};
use std::hash::Hasher;

/// Has the last word on each row that is otherwise to be stored.
pub trait RowGate {
    /// Announces the ids of the next rows, so that the cache misses of looking them up can overlap.
    fn prefetch(&self, _ids: &[Option<EventId>]) {}

    /// Whether the next row is stored. It has no id if one of its id's values is null, or if the shaper computes none.
    fn admits(&mut self, offset: Offset, id: Option<EventId>) -> bool;
}

/// The id of a row with these cells. Each column has one type and texts come with their lengths, so no two rows give the
/// same input to the hash.
#[inline]
pub(crate) fn id_of(key: IdKey, cells: impl Iterator<Item = Cell>, record: &[u8], scratch: &[u8]) -> Option<EventId> {
    let mut hasher = SipHasher13::new_with_keys(key.0, key.1);
    for cell in cells {
        match cell {
            Cell::Null | Cell::Fault(_) => return None,
            Cell::Long(long) => hasher.write(&long.to_le_bytes()),
            // Files have one NaN, and no negative zero.
            Cell::Double(double) if double.is_nan() => hasher.write(&[u8::MAX; 8]),
            Cell::Double(double) => hasher.write(&(double + 0.0).to_le_bytes()),
            Cell::Text(text) => {
                hasher.write(&(text.len() as u64).to_le_bytes());
                hasher.write(text.get(record, scratch));
            }
        }
    }
    let Hash128 { h1: low, h2: high } = hasher.finish128();
    Some(EventId { high, low })
}

/// Stands in for the id of a record that has none, so that such records are spread evenly too.
pub(crate) fn id_of_bytes(key: IdKey, record: &[u8]) -> EventId {
    let Hash128 { h1: low, h2: high } = SipHasher13::new_with_keys(key.0, key.1).hash(record);
    EventId { high, low }
}

/// A gate that stores no row, and tells a function of each id.
pub struct EachId<F>(pub F);

impl<F: FnMut(Offset, EventId)> RowGate for EachId<F> {
    fn admits(&mut self, offset: Offset, id: Option<EventId>) -> bool {
        if let Some(id) = id {
            self.0(offset, id);
        }
        false
    }
}

//! What a file declares about a column beyond its Arrow type. It travels in the metadata of the column's field.

use arrow_schema::Field;
use std::collections::HashMap;

const KEY: &str = "baton.annotation";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Annotation {
    Uuid,
    /// Times before [`Self::FIRST_GREGORIAN_DAY`] were written by the Julian calendar.
    Julian,
    /// The bytes are an encoding that Baton does not read, such as BSON.
    Encoded,
    /// The struct that has this member is such an encoding, as a variant is.
    PartOfEncoded,
}

impl Annotation {
    /// 15 October 1582, in days since 1970.
    pub const FIRST_GREGORIAN_DAY: i64 = -141_427;

    pub fn of(field: &Field) -> Option<Self> {
        let name = field.metadata().get(KEY)?;
        [Self::Uuid, Self::Julian, Self::Encoded, Self::PartOfEncoded].into_iter().find(|it| format!("{it:?}") == *name)
    }

    pub fn on(self, field: Field) -> Field {
        let own = field.metadata().iter().map(|(key, value)| (key.to_string(), value.to_string()));
        let metadata: HashMap<_, _> = own.chain([(KEY.to_owned(), format!("{self:?}"))]).collect();
        field.with_metadata(metadata)
    }
}

/// The days to add to a day since 1970, so that its Gregorian date is the one that its writer's calendar showed.
pub(crate) fn julian_shift(day: i64) -> i64 {
    /// From 1 March 4801 BC, which starts a cycle of 400 years, to 1970.
    const DAYS_TO_EPOCH: i64 = 2_472_670;
    let years = (4 * (day + DAYS_TO_EPOCH) + 3) / 1_461;
    if day < Annotation::FIRST_GREGORIAN_DAY { 38 - years / 100 + years / 400 } else { 0 }
}

//! Notes when deep storage was last taken over. For a while afterwards, a change to a table may be the repeat of an undone one.

use crate::{Store, StoreError};
use baton_types::{Millis, time::DAY};

const FILE: &str = "restored/at";

pub async fn note_restore(deep: &dyn Store, now: Millis) -> Result<(), StoreError> {
    deep.restore(FILE, now.to_string().into()).await
}

/// Whether there has been a takeover within a day.
pub async fn was_just_restored(deep: &dyn Store, now: Millis) -> Result<bool, StoreError> {
    let at = deep.get_if_exists(FILE).await?.and_then(|text| str::from_utf8(&text).ok()?.parse::<Millis>().ok());
    Ok(at.is_some_and(|at| now.abs_diff(at) < DAY as u64))
}

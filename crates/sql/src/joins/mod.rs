//! What keeps a join's large side where it is. See journal/joins.md.
//!
//! [`Sizes`] says which side that is. [`crate::pushdown`] aggregates it below the join, and a [`KeyFilter`] keeps a scan from
//! reading rows without a partner. No scan names the other table, so summaries, caches and row filters know nothing of joins.

mod key_filters;
mod sizes;

pub use key_filters::{KeyFilter, Use, choose_key_filters};
pub use sizes::Sizes;

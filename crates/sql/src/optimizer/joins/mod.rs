//! What keeps a join's large side where it is. See journal/joins.md and journal/lookups.md.
//!
//! [`Sizes`] says which side that is. [`crate::pushdown`] aggregates it below the join, a [`KeyFilter`] keeps a scan from reading
//! rows without a partner, and [`Lookups`] make fewer groups of it. [`Reading`] applies the last two. No scan names the other
//! table, so summaries, caches and row filters know nothing of joins.

mod blanks;
mod key_filters;
mod lookups;
mod one_tenant;
mod reading;
mod sizes;
mod times;

pub use key_filters::{KeyFilter, Unmatched, Use, choose_key_filters};
pub use lookups::Lookups;
pub use reading::{Reading, Rewritten};
pub use sizes::{KnownSizes, Sizes};

use crate::{
    pushdown::template::Template,
    resolve::catalog::{PlanSource, SourceKind},
};
use std::sync::Arc;

/// The place of `source` among a plan's `sources` and its template, if it is a scan.
fn template_of<'a>(source: &Arc<PlanSource>, sources: &'a [Arc<PlanSource>]) -> Option<(usize, &'a Template)> {
    let place = sources.iter().position(|it| Arc::ptr_eq(it, source))?;
    if let SourceKind::Scan(template) = &sources[place].origin { Some((place, template)) } else { None }
}

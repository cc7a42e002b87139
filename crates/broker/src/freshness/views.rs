//! How fresh a materialized view is: up to which moment it counts all that its tables and their logs had.
//!
//! A broker notes now and then how fresh a view *would* be if it had read the current version. The note that a refresh has
//! overtaken then speaks for it. So here too no clock is compared with another.

use super::{Check, Freshness, StaleReason, progress::Moment};
use crate::Broker;
use baton_catalog::{Catalog, MaterializedView, Table};
use baton_types::{QueryError, TableId, Version};
use std::collections::{BTreeMap, VecDeque};
use tokio::time::Instant;

/// A view keeps so many notes on either side of its own version: earlier ones for queries that have pinned those, and later ones
/// for the refresh that is under way.
const NOTES_KEPT: usize = 8;

/// By view, oldest first: a refresh that has read this version, or a later one, has all that there was at that moment.
pub(super) type ViewNotes = BTreeMap<TableId, VecDeque<(Version, Moment)>>;

impl Freshness {
    /// The latest moment for which the table or view is known to count everything, in this version.
    pub(super) fn fresh_to(&self, catalog: &Catalog, table: &Table) -> Option<Moment> {
        let Some(view) = catalog.materialized_view(table.id) else {
            return self.progress(table, |progress| progress.fresh_to(catalog.version)).flatten();
        };
        let read_at = view.basis()?.read_at;
        self.views.read().get(&table.id)?.iter().rfind(|(version, _)| *version <= read_at).map(|(_, at)| *at)
    }

    /// `catalog` must have been current at the moment `now`.
    fn note_view(&self, catalog: &Catalog, table: &Table, view: &MaterializedView, now: Moment) -> Option<()> {
        let earlier = |one: Moment, other: Moment| if other.instant < one.instant { other } else { one };
        let at = catalog.sources_of(view).try_fold(now, |at, it| Some(earlier(at, self.fresh_to(catalog, it)?)))?;
        let read_at = view.basis()?.read_at;
        let mut views = self.views.write();
        let notes = views.entry(table.id).or_default();
        let mut reached = notes.partition_point(|(version, _)| *version <= read_at);
        if catalog.is_level(view) {
            notes.retain(|(version, _)| *version < read_at);
            reached = notes.len();
            notes.push_back((read_at, at));
        } else if table.loads.is_empty() {
            // The next refresh will overtake all later notes, and the last is the best.
            notes.truncate(reached);
            notes.push_back((catalog.version, at));
        } else if notes.len() - reached < NOTES_KEPT {
            notes.push_back((catalog.version, at));
        }
        notes.drain(..reached.saturating_sub(NOTES_KEPT));
        Some(())
    }
}

impl Broker {
    /// Must be called several times a second, or views seem older than they are.
    pub async fn note_ages_of_views(&self) {
        let newest = self.newest();
        self.freshness.views.write().retain(|id, _| newest.tables.contains_key(id));
        let now = Moment { instant: Instant::now(), wall: self.env.now() };
        if newest.materialized_views().next().is_some()
            && let Ok(catalog) = self.current().await
        {
            for (table, view) in catalog.materialized_views() {
                self.freshness.note_view(&catalog, table, view, now);
            }
        }
    }
}

impl Check {
    /// As [`Self::resolve`], for a view. One that is level is as fresh as its tables.
    pub(super) async fn resolve_view(
        &self,
        broker: &Broker,
        pinned: &Catalog,
        (table, view): (&Table, &MaterializedView),
        needed: Instant,
    ) -> Result<Option<StaleReason>, QueryError> {
        if broker.freshness.reaches(pinned, table, needed).is_ok() {
            return Ok(None);
        }
        if !pinned.is_level(view) {
            return Ok(Some(if view.failure.is_some() {
                StaleReason::RefreshFailed
            } else {
                StaleReason::NotRefreshed
            }));
        }
        for source in pinned.sources_of(view) {
            if let Some(reason) = Box::pin(self.resolve(broker, pinned, source, needed)).await? {
                return Ok(Some(reason));
            }
        }
        Ok(None)
    }
}

//! Which time of a table has lately been exported, and where it has got rows since.
//!
//! An export may be corrected by any tool and loaded back in the place of its rows, which would hide those that came in between.
//! No file can be relied on to say that it is an export, so the table remembers. See journal/exports-and-replacements.md.

use crate::Table;
use baton_types::{Grain, Interval, Intervals, Millis, Version, time::DAY};
use imbl::Vector;
use serde::{Deserialize, Serialize};

/// A correction that takes longer than this is not protected.
const REMEMBERED_FOR: Millis = 7 * DAY;
/// Each checkpoint of the table looks at all its exports, so the oldest beyond these are forgotten.
const MAX_EXPORTS: usize = 256;
/// An export's time is kept as at most this many intervals. Joining some can only refuse more.
const MAX_SPANS: usize = 32;

/// An export that has ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Export {
    /// A hash of its user's name.
    pub user: u64,
    /// A hash of its text and its parameters.
    pub query: u64,
    /// The version that it read.
    pub read_at: Version,
    /// The time that it read.
    pub time: Intervals,
    /// Whether it has every row of that time, with all columns.
    pub is_whole: bool,
}

impl Export {
    /// Whether it has all that `earlier` had of its time, as that is now. One that was read before another may end after it.
    fn supersedes(&self, earlier: &Self) -> bool {
        self.user == earlier.user && self.read_at >= earlier.read_at && (self.is_whole || self.query == earlier.query)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct RememberedExport {
    /// Its time is widened to chunks, which is what a replacement covers, and is without that of exports that supersede it.
    export: Export,
    at: Millis,
    /// The part of its time that has got rows since.
    added: Intervals,
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Exports(Vector<RememberedExport>);

impl Exports {
    pub fn note_added_rows(&mut self, spans: &Intervals) {
        for position in 0..self.0.len() {
            if self.0[position].export.time.meets(spans) {
                let RememberedExport { export, added, .. } = &mut self.0[position];
                *added = added.union(&export.time.intersect(spans)).coarsen(MAX_SPANS);
            }
        }
    }
}

impl Table {
    pub(crate) fn remember_export(&mut self, mut export: Export, at: Millis) {
        let changed = match self.changes.after(export.read_at) {
            Some(changes) => changes.filter(|it| !it.only_removes).flat_map(|it| it.spans.iter()).collect(),
            None => Intervals::all(),
        };
        let exports = &mut self.changes.exports.0;
        for earlier in exports.iter_mut().filter(|it| export.supersedes(&it.export)) {
            earlier.export.time = earlier.export.time.subtract(&export.time).coarsen(MAX_SPANS);
            earlier.added = earlier.added.subtract(&export.time).coarsen(MAX_SPANS);
        }
        exports.retain(|it| !it.export.time.is_empty() && at - it.at < REMEMBERED_FOR);
        if exports.len() == MAX_EXPORTS {
            exports.pop_front();
        }
        let chunks = export.time.widen(&Grain::every(self.spec.chunk.0)).intersect(&Intervals::all());
        let added = chunks.intersect(&changed).coarsen(MAX_SPANS);
        export.time = chunks.coarsen(MAX_SPANS);
        exports.push_back(RememberedExport { export, at, added });
    }

    /// The version of an export of the user's after which rows were added to `interval`, and where those lie.
    pub fn added_since_export(&self, user: u64, interval: Interval, now: Millis) -> Option<(Version, Interval)> {
        let mut own = self.changes.exports.0.iter().filter(|it| it.export.user == user && now - it.at < REMEMBERED_FOR);
        let outdated = own.find(|it| it.added.overlaps(interval))?;
        Some((outdated.export.read_at, outdated.added.intersect(&interval.into()).hull()))
    }
}

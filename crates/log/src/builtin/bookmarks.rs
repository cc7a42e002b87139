//! Bookmarks in the built-in log, and how they show where the log has diverged from what was read.
//!
//! Each start of the log node is a *run*. A run gives an offset to one record only, and no two runs have the same identity.
//! So a run and an offset identify a record together with all those before it, and neither a hash nor a clock is needed.

use crate::divergence::{CommonPrefix, ReadPosition};
use baton_catalog::{Bookmark, Bookmarks, LogIdentity};
use baton_types::Offset;

/// The bookmark for records up to `offset` that were all appended by the run `writer`.
pub fn written_by(writer: LogIdentity, offset: Offset) -> Bookmark {
    Bookmark { offset, fingerprint: writer.0, leader_epoch: Some(writer.0 as u32), ..Bookmark::default() }
}

/// What a reader has in common with a log that begins at `start`, and whose `writers` stopped at these offsets.
pub fn common_prefix(position: &ReadPosition, start: Offset, writers: &[(LogIdentity, Offset)]) -> CommonPrefix {
    let read = position.bookmarks.as_slice();
    for bookmark in read.iter().rev() {
        if let Some(&(_, stopped)) = writers.iter().find(|(writer, _)| writer.0 == bookmark.fingerprint) {
            let end = stopped.min(bookmark.offset.next());
            return CommonPrefix { end: end.max(start), bookmarks: ending_at(end, *bookmark, position.bookmarks) };
        }
    }
    // Only the oldest bookmark can stand for several runs, and it names the last of them. The log may have the others.
    let Some(oldest) = read.first().filter(|oldest| oldest.leader_epoch.is_none()) else {
        return CommonPrefix { end: start, bookmarks: Bookmarks::default() };
    };
    let mut in_doubt = Bookmarks::default();
    if let Some(&(writer, stopped)) = writers.iter().rfind(|(writer, _)| *writer != position.log) {
        let several = Bookmark { leader_epoch: None, ..written_by(writer, stopped) };
        in_doubt = ending_at(stopped.min(oldest.offset), several, &in_doubt);
    }
    CommonPrefix { end: start, bookmarks: in_doubt }
}

/// The `earlier` bookmarks up to `end`, with `last` moved to the record before it.
fn ending_at(end: Offset, last: Bookmark, earlier: &Bookmarks) -> Bookmarks {
    let mut bookmarks = earlier.before(end);
    if bookmarks.end() < end {
        bookmarks.push(Bookmark { offset: Offset(end.0 - 1), ..last });
    }
    bookmarks
}

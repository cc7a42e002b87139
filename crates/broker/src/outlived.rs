//! Starts a query again on the newest version, once its own version has lost a file.
//!
//! Only a lease keeps a version's files beyond `--garbage-grace`. A query without one has sent no rows yet, and any later version
//! keeps rule 2 as well.

use crate::{gather::Reader, route::SubRequest};
use baton_types::keyed::History;
use baton_wire::Piece;
use std::collections::BTreeSet;
use tokio::sync::SetOnce;

/// Set when one run of a query has outlived its version.
#[derive(Default)]
pub(crate) struct Outlived(SetOnce<()>);

impl Outlived {
    /// The run's outcome, or `None` if it must start again. It is cut short, since a server that is cut off from deep storage
    /// would look for the file until the deadline.
    pub async fn unless_so<T, E>(&self, run: impl Future<Output = Result<T, E>>) -> Option<Result<T, E>> {
        tokio::select! {
            biased;
            outcome = run => (outcome.is_ok() || !self.0.initialized()).then_some(outcome),
            _ = self.0.wait() => None,
        }
    }
}

impl Reader<'_> {
    /// Takes note of pieces that a server could not read from deep storage.
    pub fn note_unreadable(&self, pieces: &[SubRequest], history: Option<&History>) {
        let (Some(outlived), newest) = (self.outlived, self.broker.newest()) else { return };
        let mut needed = BTreeSet::new();
        for sub_request in pieces {
            match &sub_request.piece {
                Piece::File(piece) => _ = needed.insert(piece.file.id),
                Piece::Keys(piece) => {
                    needed.extend(history.iter().flat_map(|it| it.files_for(&piece.base)).map(|it| it.id))
                }
                Piece::Tail(_) | Piece::Live(_) => {}
            }
        }
        newest.files_among(&needed).iter().for_each(|file| _ = needed.remove(&file.id));
        if !needed.is_empty() && newest.version > self.catalog.version && self.broker.may_answer_from(&newest) {
            tracing::debug!(query = %self.query(), "a query has outlived its version");
            _ = outlived.0.set(());
        }
    }
}

//! Answers for whole files from the partials that the server [keeps](baton_holder::KeptPartials) of them.

use crate::{Server, answer::RequestedPiece, source::OpenSegment};
use baton_catalog::SegmentPiece;
use baton_holder::ScanAnswer;
use baton_scan::SharedScan;
use baton_types::Intervals;
use baton_wire::CallError;

type Open<'a> = (RequestedPiece<'a>, OpenSegment);

/// Whether the piece is all the raw rows of a file on this server's disk, and those are at least so many.
fn is_whole_file(((_, piece), source): &Open, least_rows: u64) -> bool {
    let SegmentPiece { file: _, section: 0, intervals, offsets: None, hidden, blocks: None, at_grain: false } = piece
    else {
        return false;
    };
    let section = source.on_disk().and_then(|mapped| mapped.segment.sections().first());
    hidden.is_empty()
        && *intervals == Intervals::all()
        && section.is_some_and(|it| it.definition().is_none() && it.rows() as u64 >= least_rows)
}

impl Server {
    /// Adds to the answer the pieces whose partials are kept, or are to be. Returns the others.
    pub(crate) async fn scan_repeated<'a>(
        &self,
        answer: &mut ScanAnswer,
        open: Vec<Open<'a>>,
    ) -> Result<Vec<Open<'a>>, CallError> {
        let (kept, may_serve) = (&self.file_partials, self.file_partials.may_serve(answer));
        let whole = open.iter().enumerate().filter(|(_, it)| may_serve && is_whole_file(it, kept.least_rows));
        let inputs =
            Vec::from_iter(whole.map(|(position, ((_, piece), source))| (position, piece.file, source.input(piece))));
        if inputs.is_empty() {
            return Ok(open);
        }
        let (shared, is_intact) =
            (SharedScan::of(answer.asked().0), |position: usize| self.is_intact(&open[position].1));
        let added = kept.add_repeated(answer, (&self.pool, shared), inputs, &is_intact).await?;
        let others = open.into_iter().enumerate().filter(|(position, _)| added.binary_search(position).is_err());
        Ok(others.map(|(_, piece)| piece).collect())
    }
}

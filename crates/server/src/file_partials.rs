//! Answers for whole files from the partials that the server [keeps](baton_holder::KeptPartials) of them.

use crate::{Server, answer::RequestedPiece, source::OpenSegment};
use baton_catalog::SegmentPiece;
use baton_holder::ScanAnswer;
use baton_scan::SharedScan;
use baton_types::{
    FileRef, Interval, Intervals, Offset, Value,
    scan::{Expr, Filter},
};
use baton_wire::CallError;
use std::sync::Arc;

type Open<'a> = (RequestedPiece<'a>, OpenSegment);

/// A short list has at most so many values, and so many bytes of strings.
const SHORT_LIST: (usize, usize) = (8, 256);

/// A file's rows, less those that tombstones hide. So the panels that a deletion has changed share their new reading too.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct FileRows(FileRef, Vec<(Interval, Option<Offset>, Arc<Filter>)>);

/// Whether a tombstone's filter takes little memory in a name. One that lists people can have millions.
fn is_short(filter: &Filter) -> bool {
    let is_short_list = |filter: &Filter| match filter {
        Filter::In(Expr::Column(_), values) => {
            values.len() <= SHORT_LIST.0 && values.iter().map(Value::text_bytes).sum::<usize>() <= SHORT_LIST.1
        }
        _ => false,
    };
    is_short_list(filter) || matches!(filter, Filter::All(parts) if parts.len() <= 2 && parts.iter().all(is_short_list))
}

/// `None` unless the piece is all the time of a raw file on this server's disk, and that has at least so many rows.
fn whole_file(((_, piece), source): &Open, least_rows: u64) -> Option<FileRows> {
    let SegmentPiece { file, section: 0, intervals, offsets: None, hidden, blocks: None, at_grain: false } = piece
    else {
        return None;
    };
    let section = source.on_disk()?.segment.sections().first()?;
    let is_whole = *intervals == Intervals::all() && section.definition().is_none();
    let can_be_named = hidden.len() <= 2 && hidden.iter().all(|it| it.blank.is_empty() && is_short(&it.filter));
    (is_whole && can_be_named && section.rows() as u64 >= least_rows)
        .then(|| FileRows(*file, hidden.iter().map(|it| (it.interval, it.below, it.filter.clone())).collect()))
}

impl Server {
    /// Adds to the answer the pieces whose partials are kept, or are to be. Returns the others.
    pub(crate) async fn scan_repeated<'a>(
        &self,
        answer: &mut ScanAnswer,
        open: Vec<Open<'a>>,
    ) -> Result<Vec<Open<'a>>, CallError> {
        let kept = &self.file_partials;
        if !kept.may_serve(answer) {
            return Ok(open);
        }
        let named =
            |(position, it): (usize, &Open)| Some((position, whole_file(it, kept.least_rows)?, it.1.input(it.0.1)));
        let inputs = Vec::from_iter(open.iter().enumerate().filter_map(named));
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

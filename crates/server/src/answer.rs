//! Answers a scan: merges the pieces that this server can read intact into one partial, and declines the others.

use crate::{Server, source::OpenSegment};
use baton_catalog::SegmentPiece;
use baton_holder::{ScanAnswer, refusal};
use baton_scan::ScanError;
use baton_types::{EnvExt, Reservation};
use baton_wire::{CallError, Piece, RunScan};
use bytes::Bytes;
use futures::future::join_all;
use std::collections::VecDeque;

/// How many files one scan opens concurrently, on its disk and in deep storage.
const OPENS_AT_ONCE: usize = 32;
const FETCHES_AT_ONCE: usize = 256;
/// Open files take memory for their metadata. A scan's first round may use the budget for that divided by this, without
/// a reservation. That is enough for nearly all scans.
const FREE_ROUND_SHARE: u64 = 32;
/// Each further round of a scan reserves that budget divided by this.
const ROUND_SHARE: u64 = 8;

/// A piece, and its position in the request.
pub type RequestedPiece<'a> = (usize, &'a SegmentPiece);
/// Pieces that could not be read, each with the reason.
pub type Declined<'a> = Vec<(RequestedPiece<'a>, String)>;

/// Whether the result of a scan may be used.
#[derive(Debug, PartialEq)]
enum Verdict<T> {
    Valid(T),
    /// These inputs, in ascending order, are to be declined, and the others scanned again.
    Damaged(Vec<usize>),
}

/// Decides whether a scan's result counts. An input that `changed` under the scan can have caused any result, any error
/// and any panic, so that is looked at first.
fn judge<T>(scanned: Result<T, ScanError>, changed: Vec<usize>) -> Result<Verdict<T>, CallError> {
    match scanned {
        _ if !changed.is_empty() => Ok(Verdict::Damaged(changed)),
        Err(ScanError::Corrupt { input, .. }) => Ok(Verdict::Damaged(vec![input])),
        scanned => scanned.map(Verdict::Valid).map_err(refusal),
    }
}

impl Server {
    pub(crate) async fn run_scan(&self, request: RunScan) -> Result<Bytes, CallError> {
        let mut answer = ScanAnswer::new(&request, &self.exchange)?;
        let (mut asked, mut keys, mut live) = (Vec::with_capacity(request.pieces.len()), Vec::new(), Vec::new());
        for (position, piece) in request.pieces.iter().enumerate() {
            match piece {
                Piece::File(piece) => asked.push((position, piece)),
                Piece::Keys(piece) => keys.push((position, &**piece)),
                Piece::Live(piece) => live.push((position, piece)),
                Piece::Tail(_) => answer.decline(position, "a server holds no tails".into()),
            }
        }
        self.live.scan(&mut answer, &self.pool, &live, request.live_patience).await?;
        for keys in keys.chunk_by(|(_, a), (_, b)| a.intervals == b.intervals).collect::<Vec<_>>() {
            let history =
                request.history.as_ref().ok_or_else(|| CallError::Failed("keys came without a history".into()))?;
            Box::pin(self.scan_keys(&mut answer, history, keys)).await?;
        }
        let mut left = self.scan_pieces(&mut answer, asked, None).await?;
        if let Some(striping) = request.striping {
            self.segment_cache.extra.lock().note_striping(striping);
            for ((_, piece), _) in &left {
                // The copy is for later scans, so this one does not wait for it.
                drop(self.segment_cache.start_extra_copy(piece.file));
            }
        }
        if request.read_through {
            let not_held = left.into_iter().map(|(asked, _)| asked).collect();
            left = self.read_through(&mut answer, &request.scan, not_held).await?;
        }
        for ((position, _), why) in left {
            answer.decline(position, why);
        }
        answer.finish(&self.exchange).await
    }

    /// Adds to the answer the pieces that can be read. Returns the others. With `memory` for their files, it reads through.
    ///
    /// A scan keeps its files open, though the segment cache may have let go of them, and a file of thousands of columns has a
    /// megabyte of metadata. So many files are read in rounds.
    pub(crate) async fn scan_pieces<'a>(
        &self,
        answer: &mut ScanAnswer,
        asked: Vec<RequestedPiece<'a>>,
        mut memory: Option<Reservation>,
    ) -> Result<Declined<'a>, CallError> {
        let (mut rest, read_through) = (VecDeque::from(asked), memory.is_some());
        let mut left = Vec::new();
        let free_bytes = self.scanned_metadata.total() / FREE_ROUND_SHARE;
        let open = self.open_round(&mut rest, free_bytes, read_through, &mut left).await;
        let open = self.scan_repeated(answer, open).await?;
        left.extend(self.scan_open(answer, open, memory.take_if(|_| rest.is_empty())).await?);
        while !rest.is_empty() {
            let bytes = self.scanned_metadata.total() / ROUND_SHARE;
            let _metadata = self.scanned_metadata.reserve(bytes).await;
            let open = self.open_round(&mut rest, bytes, read_through, &mut left).await;
            let open = self.scan_repeated(answer, open).await?;
            left.extend(self.scan_open(answer, open, memory.take_if(|_| rest.is_empty())).await?);
        }
        Ok(left)
    }

    /// Scans open pieces and adds the result to the answer. If a file turns out to be damaged, the result is thrown
    /// away and the others are scanned again. Returns the damaged pieces. Their `memory` is free before the result is merged.
    pub(crate) async fn scan_open<'a>(
        &self,
        answer: &mut ScanAnswer,
        mut open: Vec<(RequestedPiece<'a>, OpenSegment)>,
        memory: Option<Reservation>,
    ) -> Result<Declined<'a>, CallError> {
        let mut left = Vec::new();
        while !open.is_empty() {
            let inputs = open.iter().map(|((_, piece), source)| source.input(piece)).collect();
            let scanned = answer.scan(&self.pool, inputs).await;
            let mut changed = Vec::new();
            for (input, (_, source)) in open.iter().enumerate() {
                // A scan checks what it has read, unless a panic cuts it short.
                let has_panicked = matches!(scanned, Err(ScanError::Panicked(_)));
                if !self.is_intact(source) || has_panicked && self.is_corrupt(source).await {
                    changed.push(input);
                }
            }
            let damaged = match judge(scanned, changed)? {
                Verdict::Valid(scanned) => {
                    drop((open, memory));
                    answer.add(&*self.env, &self.pool, scanned).await?;
                    break;
                }
                Verdict::Damaged(inputs) => inputs,
            };
            for (asked @ (_, piece), source) in damaged.into_iter().rev().map(|input| open.remove(input)) {
                if source.on_disk().is_some() && self.is_intact(&source) {
                    tracing::error!(file = %piece.file.id, "a copy is damaged, although nothing has written to it");
                    metrics::counter!("baton_server_rotten_files_total").increment(1);
                }
                self.segment_cache.suspect(piece.file);
                left.push((asked, format!("its copy of {} is damaged or gone", piece.file.id)));
            }
        }
        Ok(left)
    }

    /// Whether any of the file fails its checksums on this server's disk, although nothing has written to it.
    pub(crate) async fn is_corrupt(&self, source: &OpenSegment) -> bool {
        let Some(mapped) = source.on_disk() else { return false };
        let segment = mapped.segment.clone();
        self.env.background(move || segment.verify_afresh().is_err()).await
    }

    /// Opens pieces from the front of `rest`, at least one, until their files have about `most_bytes` of metadata.
    async fn open_round<'a>(
        &self,
        rest: &mut VecDeque<RequestedPiece<'a>>,
        most_bytes: u64,
        read_through: bool,
        failed: &mut Declined<'a>,
    ) -> Vec<(RequestedPiece<'a>, OpenSegment)> {
        let (mut open, mut bytes) = (Vec::with_capacity(rest.len()), 0);
        let at_once = if read_through { FETCHES_AT_ONCE } else { OPENS_AT_ONCE };
        while let Some(&asked) = rest.front().filter(|_| bytes <= most_bytes) {
            if let Some(mapped) = self.segment_cache.opened(&asked.1.file) {
                bytes += mapped.memory_bytes();
                open.push((asked, OpenSegment::Disk(mapped)));
                rest.pop_front();
                continue;
            }
            // A file's metadata is known only once it is open, so the next are taken to be like those before.
            // The first are taken to be nothing but metadata.
            let fitting =
                (most_bytes - bytes).saturating_mul(open.len() as u64).checked_div(bytes).unwrap_or_else(|| {
                    let largest = rest.iter().take(at_once).map(|(_, piece)| piece.file.bytes).fold(1, u64::max);
                    most_bytes / largest
                });
            let next: Vec<_> = rest.drain(..(fitting as usize).clamp(1, at_once).min(rest.len())).collect();
            let sources = join_all(next.iter().map(|(_, piece)| self.open(piece.file, read_through))).await;
            for (asked, source) in next.into_iter().zip(sources) {
                match source {
                    Ok(source) => {
                        bytes += source.on_disk().map_or(source.segment().metadata_bytes(), |it| it.memory_bytes());
                        open.push((asked, source));
                    }
                    Err(error) => failed.push((asked, error.to_string())),
                }
            }
        }
        open
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn panicked() -> Result<(), ScanError> {
        Err(ScanError::Panicked("panicked at a bounds check".into()))
    }

    #[test]
    fn a_changed_file_is_declined_whether_its_scan_panicked_or_not() {
        for scanned in [panicked(), Ok(())] {
            assert_eq!(judge(scanned, vec![1]), Ok(Verdict::Damaged(vec![1])));
        }
    }

    #[test]
    #[should_panic(expected = "a scan panicked at a bounds check")]
    fn a_panic_on_intact_files_is_raised_again() {
        _ = judge(panicked(), Vec::new());
    }
}

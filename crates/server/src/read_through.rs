//! Answers for pieces that this server does not hold: cold rows, and files whose holders are away.
//!
//! It reads a round of pieces at a time, so that memory is bounded however much is asked for.

use crate::{
    Server,
    answer::{Declined, RequestedPiece},
    ranges::ReadPlan,
    source::OpenSegment,
};
use baton_holder::{FetchError, ScanAnswer};
use baton_types::{Reservation, scan::Scan};
use baton_wire::CallError;
use futures::future::{join_all, try_join};
use std::sync::Arc;

/// So many files have their footers and directories fetched together, which hides the latency of deep storage.
const PLANS_AT_ONCE: usize = 512;

/// A round of pieces that have been fetched, or have failed to be.
struct Round<'a> {
    open: Vec<(RequestedPiece<'a>, OpenSegment)>,
    failed: Declined<'a>,
    memory: Reservation,
}

impl Server {
    /// Adds to the answer the pieces that can be read. Returns the others.
    pub(crate) async fn read_through<'a>(
        &self,
        answer: &mut ScanAnswer,
        scan: &Arc<Scan>,
        asked: Vec<RequestedPiece<'a>>,
    ) -> Result<Declined<'a>, CallError> {
        let small_bytes = self.read_through_cache.small_file_bytes();
        // A packed file is small, and only a fetch of all of it knows where to find it.
        let (small, large): (Vec<_>, Vec<_>) =
            asked.into_iter().partition(|(_, piece)| piece.file.bytes <= small_bytes || piece.file.packed.is_some());
        let mut declined = Vec::new();
        for (round, bytes) in rounds(small, |(_, piece)| piece.file.bytes, self.read_through_cache.round_bytes()) {
            let memory = self.read_through_cache.reserve(bytes).await;
            declined.extend(self.scan_pieces(answer, round, Some(memory)).await?);
        }
        for batch in large.chunks(PLANS_AT_ONCE) {
            declined.extend(self.scan_ranges(answer, scan, batch).await?);
        }
        Ok(declined)
    }

    async fn scan_ranges<'a>(
        &self,
        answer: &mut ScanAnswer,
        scan: &Arc<Scan>,
        asked: &[RequestedPiece<'a>],
    ) -> Result<Declined<'a>, CallError> {
        let planning: Vec<_> = asked.iter().map(|(_, piece)| self.ranges.plan(scan, piece)).collect();
        let (mut plans, mut declined) = (Vec::new(), Vec::new());
        for (&asked, plan) in asked.iter().zip(join_all(planning).await) {
            match plan {
                Ok(Some(plan)) => plans.push((asked, plan)),
                // None of its rows can match, so it is answered already.
                Ok(None) => {}
                Err(error) => declined.push((asked, reason(&error))),
            }
        }
        let mut rounds =
            rounds(plans, |(_, plan)| plan.memory_bytes(), self.read_through_cache.round_bytes()).into_iter();
        let mut fetched = self.fetch_round(rounds.next()).await;
        // The next round is fetched during the scan. It may wait for this round's memory, which the scan frees by itself.
        while let Some(round) = fetched {
            let fetching = self.fetch_round(rounds.next());
            let (failed, next) = try_join(self.scan_round(answer, round), async { Ok(fetching.await) }).await?;
            declined.extend(failed);
            fetched = next;
        }
        Ok(declined)
    }

    async fn fetch_round<'a>(&self, round: Option<(Vec<(RequestedPiece<'a>, ReadPlan)>, u64)>) -> Option<Round<'a>> {
        let (plans, bytes) = round?;
        let mut round =
            Round { open: Vec::new(), failed: Vec::new(), memory: self.read_through_cache.reserve(bytes).await };
        let (asked, reads): (Vec<_>, Vec<_>) =
            plans.into_iter().map(|(asked, plan)| (asked, self.ranges.read(plan))).unzip();
        for (asked, read) in asked.into_iter().zip(join_all(reads).await) {
            match read {
                Ok(excerpt) => round.open.push((asked, excerpt)),
                Err(error) => round.failed.push((asked, reason(&error))),
            }
        }
        round.memory.shrink_to(round.open.iter().map(|(_, excerpt)| excerpt.segment().bytes().len() as u64).sum());
        Some(round)
    }

    async fn scan_round<'a>(&self, answer: &mut ScanAnswer, round: Round<'a>) -> Result<Declined<'a>, CallError> {
        let Round { open, mut failed, memory } = round;
        failed.extend(self.scan_open(answer, open, Some(memory)).await?);
        Ok(failed)
    }
}

fn reason(error: &FetchError) -> String {
    format!("deep storage: {error}")
}

/// Groups items, in order, into rounds of at most `most_bytes`, each with its bytes. A larger item is a round by itself.
fn rounds<T>(items: Vec<T>, bytes_of: impl Fn(&T) -> u64, most_bytes: u64) -> Vec<(Vec<T>, u64)> {
    let mut rounds = Vec::<(Vec<T>, u64)>::new();
    for item in items {
        let bytes = bytes_of(&item);
        match rounds.last_mut() {
            Some((round, total)) if total.saturating_add(bytes) <= most_bytes => {
                round.push(item);
                *total += bytes;
            }
            _ => rounds.push((vec![item], bytes)),
        }
    }
    rounds
}

//! Reads a long query's scan a bounded round of pieces at a time.
//!
//! The rounds together hold each row of the plan once. A round counts only when it has been answered whole, and one that
//! fails is asked again, so the loss of a server or a spell of overload costs one round. Each round is a new read, which
//! nodes refuse before they refuse any other. Only a scan whose total keeps a larger one from its memory starts again.

use crate::{
    Broker, Lease, QueryOptions,
    gather::Reader,
    memory::{OwnedReservation, Reservation, Wait, Waiter},
    strategy::Strategy,
    trace::Trace,
};
use arrow_array::RecordBatch;
use baton_catalog::{PlannedSegment, Role, ScanPlan, Table, TailPiece};
use baton_scan::Partial;
use baton_segment::BLOCK;
use baton_types::{
    Format, Interval, Intervals, QueryError,
    keyed::{History, KeyPiece},
    scan::Scan,
};
use parking_lot::Mutex;
use std::{ops::Range, sync::Arc, time::Duration};
use tokio::{
    sync::mpsc::Sender,
    time::{Instant, sleep},
};

/// The most pieces in a round, for each server. Cold files are fetched from deep storage, so a round of many small ones
/// is slow too.
const MAX_ROUND_PIECES: usize = 64;
/// The rounds of an export of rows are sized to give about the memory for merging divided by this, so that all the exports
/// that may run fit side by side, within these bounds on their bytes.
const ROUNDS_IN_MEMORY: u64 = 64;
const ROUND_BYTES: Range<u64> = 4 << 20..32 << 20;
/// The first round of an export reads the most rows divided by this, since the size of a row is not yet known.
const FIRST_ROUND_SHARE: u64 = 256;
/// Fewer rows of a file are cut by time, which can narrow them further than to a block.
const MIN_ROWS_CUT_BY_BLOCKS: usize = 1 << 15;
/// How long data may be out of reach before the query fails. That is enough for servers to restart.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a scan that has given up its memory leaves it to the other, which may be pausing for its user's CPU limit.
const GIVE_WAY_TIMEOUT: Duration = Duration::from_secs(30);
const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(5);

/// Repeats `attempt` for as long as the cluster is overloaded, and for a while if data is out of reach.
pub(crate) async fn with_retries<T, F>(mut attempt: impl FnMut() -> F) -> Result<T, QueryError>
where
    F: Future<Output = Result<T, QueryError>>,
{
    let (mut backoff, mut outage_began) = (FIRST_BACKOFF, None);
    loop {
        match attempt().await {
            Err(QueryError::Overloaded(_)) => {}
            Err(QueryError::Missing(_) | QueryError::Unavailable(_))
                if outage_began.get_or_insert_with(Instant::now).elapsed() < OUTAGE_TIMEOUT => {}
            outcome => return outcome,
        }
        sleep(backoff).await;
        backoff = MAX_BACKOFF.min(backoff * 2);
    }
}

#[derive(Clone)]
enum SlicePiece<'a> {
    Segment(PlannedSegment<'a>),
    Tail(TailPiece),
    Keys(KeyPiece),
}

/// A piece of the plan, possibly limited to some of its time.
#[derive(Clone)]
struct Slice<'a> {
    source: SlicePiece<'a>,
    /// The time that its files have rows in. It only guides where the slice is cut.
    spans: Intervals,
    /// An estimate. It is at least 1, so that halving the rows of a round makes it smaller.
    rows: u64,
    /// The blocks of a file that it reads. They are none if it cannot be cut by blocks.
    blocks: Range<u32>,
}

impl<'a> Slice<'a> {
    fn of_segment(planned: PlannedSegment<'a>, format: Format) -> Self {
        let rows = planned.summary().map_or(planned.segment.rows(), |section| section.rows).max(1);
        let has_blocks = format >= Format::V0_4 && planned.summary().is_none();
        let blocks = 0..if has_blocks { rows.div_ceil(BLOCK as u64) as u32 } else { 0 };
        Self { spans: planned.segment.file.spans.clone(), rows, blocks, source: SlicePiece::Segment(planned) }
    }

    fn of_tail(tail: TailPiece, table: &Table) -> Self {
        let spans = table.tail_files(&tail).flat_map(|(_, spans)| spans.iter()).collect();
        let rows = table.tails[tail.partition.0 as usize].rows_in(&tail.offsets).max(1);
        Self { spans, rows, blocks: 0..0, source: SlicePiece::Tail(tail) }
    }

    fn of_keys(keys: KeyPiece, table: &Table, history: &History) -> Self {
        let rows = (table.rows_of_base(&keys.base) + history.changes_after(&keys.base)).max(1);
        Self { spans: Intervals::all(), rows, blocks: 0..0, source: SlicePiece::Keys(keys) }
    }

    fn intervals(&mut self) -> &mut Intervals {
        match &mut self.source {
            SlicePiece::Segment(planned) => &mut planned.piece.intervals,
            SlicePiece::Tail(tail) => &mut tail.intervals,
            SlicePiece::Keys(keys) => &mut keys.intervals,
        }
    }

    fn keep_blocks(&mut self, blocks: Range<u32>) {
        let SlicePiece::Segment(planned) = &mut self.source else { unreachable!("only a segment has blocks") };
        (planned.piece.blocks, self.blocks) = (Some((blocks.start, blocks.end)), blocks);
    }

    /// Keeps the earlier half of its time and returns the later, unless it has just one millisecond. Keys are
    /// halved by their share instead, and a large file or one millisecond of a file by its blocks.
    /// Only for a scan of rows: a summary's buckets cannot be cut.
    fn split_off_later(&mut self) -> Option<Self> {
        if let SlicePiece::Keys(keys) = &mut self.source {
            let middle = Some(keys.share.start.midpoint(keys.share.end)).filter(|_| keys.share.len() > 1)?;
            let later = SlicePiece::Keys(KeyPiece { share: middle..keys.share.end, ..keys.clone() });
            keys.share.end = middle;
            let later = Self { source: later, spans: self.spans.clone(), rows: self.rows.div_ceil(2), blocks: 0..0 };
            self.rows = (self.rows / 2).max(1);
            return Some(later);
        }
        let wanted = self.intervals().clone();
        let filled = wanted.intersect(&self.spans).hull();
        if self.blocks.len() * BLOCK >= MIN_ROWS_CUT_BY_BLOCKS || self.blocks.len() > 1 && filled.length() < 2 {
            let Range { start, end } = self.blocks;
            self.rows = self.rows.div_ceil(2);
            let mut later = self.clone();
            later.keep_blocks(start.midpoint(end)..end);
            self.keep_blocks(start..start.midpoint(end));
            return Some(later);
        }
        if filled.length() < 2 {
            return None;
        }
        let before_middle = Intervals::from(Interval::new(Interval::ALL.from, filled.from + filled.length() / 2));
        let mut later = Self { rows: self.rows.div_ceil(2), ..self.clone() };
        *later.intervals() = wanted.subtract(&before_middle);
        *self.intervals() = wanted.intersect(&before_middle);
        self.rows = (self.rows / 2).max(1);
        Some(later)
    }
}

fn rows(slices: &[Slice]) -> u64 {
    slices.iter().map(|slice| slice.rows).sum()
}

/// Takes the next round from the end of `pending`. It has at least one slice, if there is any.
fn take_round<'a>(pending: &mut Vec<Slice<'a>>, max_rows: u64, max_pieces: usize, may_split: bool) -> Vec<Slice<'a>> {
    let mut round = Vec::new();
    while let Some(mut next) = pending.pop() {
        while may_split
            && next.rows > max_rows
            && let Some(later) = next.split_off_later()
        {
            pending.push(later);
        }
        if !round.is_empty() && (round.len() == max_pieces || rows(&round) + next.rows > max_rows) {
            pending.push(next);
            break;
        }
        round.push(next);
    }
    round
}

/// Why a scan's total was dropped before it was whole.
enum Interruption {
    /// Its memory is needed by this other scan, which has more to lose.
    GaveWay(Waiter),
    Failed(QueryError),
}

impl From<QueryError> for Interruption {
    fn from(error: QueryError) -> Self {
        Self::Failed(error)
    }
}

/// One scan of a long query.
pub(crate) struct Rounds<'a> {
    broker: &'a Broker,
    table: &'a Arc<Table>,
    scan: &'a Arc<Scan>,
    options: QueryOptions,
    lease: &'a Lease,
    /// The plan without its pieces.
    empty_plan: ScanPlan<'a>,
    /// The slices that are still to be read, as a stack: the next one is at the end.
    pending: Vec<Slice<'a>>,
    pub trace: Mutex<Trace>,
}

impl<'a> Rounds<'a> {
    pub fn new(reader: &Reader<'a>, intervals: &Intervals, options: QueryOptions, lease: &'a Lease) -> Self {
        let Reader { broker, table, scan, .. } = *reader;
        let mut empty_plan = reader.plan(intervals);
        let mut pending: Vec<_> = std::mem::take(&mut empty_plan.segments)
            .into_iter()
            .map(|it| Slice::of_segment(it, reader.catalog.format))
            .collect();
        pending.extend(std::mem::take(&mut empty_plan.tails).into_iter().map(|tail| Slice::of_tail(tail, table)));
        if let Some(history) = &empty_plan.history {
            pending.extend(empty_plan.keys.drain(..).map(|keys| Slice::of_keys(keys, table, history)));
        }
        pending.reverse();
        lease.note_planned(rows(&pending));
        Self { broker, table, scan, options, lease, empty_plan, pending, trace: Mutex::default() }
    }

    /// The scan's whole result.
    pub async fn answer(&mut self) -> Result<RecordBatch, QueryError> {
        let all = self.pending.clone();
        loop {
            match self.add_up().await {
                Ok(rows) => return Ok(rows),
                Err(Interruption::Failed(error)) => return Err(error),
                Err(Interruption::GaveWay(to)) => {
                    self.lease.note_planned(rows(&all) - rows(&self.pending));
                    self.pending = all.clone();
                    let give_up = Instant::now() + GIVE_WAY_TIMEOUT;
                    while self.broker.merging.is_waiting(to) && Instant::now() < give_up {
                        sleep(FIRST_BACKOFF).await;
                    }
                }
            }
        }
    }

    /// Reads the pending slices, and merges them into one total.
    async fn add_up(&mut self) -> Result<RecordBatch, Interruption> {
        let (mut total, mut held_bytes) = (None::<Partial>, 0);
        let held = OwnedReservation::new(&self.broker.merging);
        loop {
            // A round of a fixed size would keep only a few servers busy, however many there are.
            let servers = self.broker.newest().nodes.values().filter(|node| node.role == Role::Server).count().max(1);
            let max_rows = self.broker.round_rows.saturating_mul(servers as u64);
            let round = take_round(&mut self.pending, max_rows, MAX_ROUND_PIECES * servers, false);
            let (partial, its_memory) = self.step(&held, |memory| self.read(&round, memory)).await?;
            let (scan, bytes) = (self.scan.clone(), held_bytes + partial.heap_bytes());
            let absorb = move || match total {
                Some(mut total) => {
                    total.absorb(&scan, partial);
                    total
                }
                None => partial,
            };
            let merged = self.broker.work(bytes, absorb).await;
            let growth = merged.heap_bytes().saturating_sub(held_bytes);
            drop(its_memory);
            self.step(&held, |_| async { held.0.grow(growth) }).await?;
            held_bytes += growth;
            self.lease.note_read(rows(&round));
            if self.pending.is_empty() {
                let (this, merged) = (&*self, &Arc::new(merged));
                let finish =
                    |memory: OwnedReservation| async move { this.finish(merged.clone(), memory.0.clone()).await };
                return this.step(&held, finish).await;
            }
            total = Some(merged);
        }
    }

    /// As [`with_retries`], for a scan that holds its `total` meanwhile. Each attempt gets an empty reservation.
    async fn step<T, F>(
        &self,
        total: &OwnedReservation,
        attempt: impl Fn(OwnedReservation) -> F,
    ) -> Result<T, Interruption>
    where
        F: Future<Output = Result<T, QueryError>>,
    {
        let wait = Wait::new(&total.0);
        with_retries(|| async {
            let memory = OwnedReservation::new(&self.broker.merging);
            let reserved = memory.0.clone();
            match attempt(memory).await {
                Err(refusal @ QueryError::Overloaded(_)) => {
                    wait.after_refusal(&reserved)?.map(|to| Err(Interruption::GaveWay(to))).ok_or(refusal)
                }
                outcome => outcome.map(Ok),
            }
        })
        .await?
    }

    /// Sends the result of a scan of rows without a top, until all is sent or the receiver has gone.
    /// Gives the number of rows, unless the receiver has left before the last.
    pub async fn stream(&mut self, to: &Sender<RecordBatch>) -> Result<Option<u64>, QueryError> {
        let mut sent = 0;
        let mut max_rows = (self.broker.round_rows / FIRST_ROUND_SHARE).max(1);
        let round_bytes = (self.broker.merging.limit() / ROUNDS_IN_MEMORY).clamp(ROUND_BYTES.start, ROUND_BYTES.end);
        loop {
            // The receiver may stay idle for minutes, so no memory for merging is taken before it has room.
            let Ok(room) = to.reserve().await else { return Ok(None) };
            let mut round = take_round(&mut self.pending, max_rows, MAX_ROUND_PIECES, true);
            let read = with_retries(|| async {
                let (partial, memory) = self.read(&round, OwnedReservation::new(&self.broker.merging)).await?;
                self.finish(Arc::new(partial), memory.0.clone()).await.map(|batch| (batch, memory))
            });
            match read.await {
                Ok((batch, _its_memory)) => {
                    let fitting = rows(&round).saturating_mul(round_bytes) / (batch.get_array_memory_size() as u64 + 1);
                    max_rows = fitting.clamp(1, self.broker.round_rows.min(max_rows * 2));
                    if batch.num_rows() > 0 {
                        sent += batch.num_rows() as u64;
                        room.send(batch);
                    }
                    self.lease.note_read(rows(&round));
                }
                Err(QueryError::TooLarge(why)) => {
                    max_rows = (rows(&round) / 2).max(1);
                    if let [only] = &mut round[..] {
                        let advice = || format!("one millisecond of a file has too many bytes to read at once ({why})");
                        self.pending.push(only.split_off_later().ok_or_else(|| QueryError::TooLarge(advice()))?);
                    }
                    self.pending.extend(round.into_iter().rev());
                }
                Err(error) => return Err(error),
            }
            if self.pending.is_empty() {
                return Ok(Some(sent));
            }
        }
    }

    /// The partial of one round, and `memory` with what was reserved for it.
    async fn read(
        &self,
        round: &[Slice<'a>],
        memory: OwnedReservation,
    ) -> Result<(Partial, OwnedReservation), QueryError> {
        let mut plan = self.empty_plan.clone();
        for slice in round {
            match slice.source.clone() {
                SlicePiece::Segment(planned) => plan.segments.push(planned),
                SlicePiece::Tail(tail) => plan.tails.push(tail),
                SlicePiece::Keys(keys) => plan.keys.push(keys),
            }
        }
        // The rows are those of the pinned version, but the nodes to ask may have joined or moved since.
        let nodes = self.broker.newest();
        let reader = Reader::new(self.broker, &nodes, self.table, self.scan, self.options).with_reservation(memory);
        *reader.trace.lock() = std::mem::take(&mut *self.trace.lock());
        let replies = reader.read(plan, &Strategy::whole(self.scan)).await;
        *self.trace.lock() = std::mem::take(&mut *reader.trace.lock());
        let (replies, scan, reserved) = (replies?, self.scan.clone(), reader.reservation());
        let partial = reader.work(replies.bytes(), move || replies.merge_into(None, &scan, &reserved)).await?;
        Ok((partial, reader.into_reservation()))
    }

    async fn finish(&self, partial: Arc<Partial>, reserved: Arc<Reservation>) -> Result<RecordBatch, QueryError> {
        let (scan, bytes) = (self.scan.clone(), partial.heap_bytes());
        self.broker.work(bytes, move || partial.finish_within(&scan, &|bytes| reserved.grow(bytes))).await
    }
}

//! Reads a partition's events from the log, and encodes them as checkpoints that are ready to be saved.
//!
//! Each checkpoint is gathered, parsed and encoded. A partition with a backlog does those steps for three checkpoints at once.

use crate::{
    config::RETRY_PAUSE,
    context::Context,
    dedupe::{
        gate::Deduplicator,
        reader::{IdError, IdReader},
        times::PartitionClock,
    },
    held::WriteKind,
    landmarks::LandmarkKeeper,
    memory::{Charge, Headroom},
    pace::{self, Pace, STEPS_PER_INTERVAL},
    pack::{Expected, Packer},
    partition::PartitionState,
    phases::{Phase, Stopwatch},
    policy,
    source::{Cursor, FETCH_TIMEOUT, LogSource},
    write::{self, ENCODING_COPIES, Parser, UnstoredRecords},
};
use baton_catalog::{
    Bookmarks, CheckpointIds, Cutoff, KeyFormatChange, LandmarkChange, LogIdentity, LogPartition, RowDigest, Tail,
};
use baton_decode::{EachId, KeyEvidence, RowGate, Schemas, UnclearKey};
use baton_log::{FETCH_BYTES, FETCH_RECORDS, Fetched, LogError, Stream};
use baton_segment::{Rows, Segment};
use baton_types::{
    EnvExt, FileId, KeyFindings, KeysShown, Millis, Offset, Offsets, Partition, Reservation, SegmentMeta, TableSpec,
    Tombstones,
    dedupe::{EventId, IdKey},
    shaping::{Conventions, Decoding},
};
use baton_wire::Ingestion;
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture},
};
use std::{collections::VecDeque, convert::Infallible, pin::pin, sync::Arc, time::Duration};
use tokio::{
    sync::{Mutex, Semaphore, mpsc, oneshot},
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

/// How many checkpoints are encoded at once. Each takes a thread, and one tick wakes every partition.
const PARSERS: usize = 16;
/// A table's `as` and `where` can take any time, so its checkpoints are parsed in turns of about this length. Between
/// turns, other partitions get the thread and the memory, and work that is no longer wanted ends.
const TURN: Duration = Duration::from_millis(250);
/// The pause after a schema registry has failed. It is longer than other pauses, since every partition asks the same registry.
const REGISTRY_RETRY_PAUSE: Duration = Duration::from_secs(1);
/// A partition that has waited this long for schemas says so. One unknown id takes a second, since it is asked for twice.
const SLOW_SCHEMAS_AFTER: Duration = Duration::from_secs(3);
/// A reader that was at the log's end within this time can have little to fetch, so it reserves no memory for it.
const CAUGHT_UP_WITHIN: Duration = Duration::from_millis(500);
/// Each routed append brings a few records to every partition. After a fetch of fewer than so many, a reader pauses for up
/// to this long, or it would make a request for each append.
const TRICKLE_RECORDS: usize = 1_000;
const LONGEST_TRICKLE_PAUSE: Duration = Duration::from_millis(100);
/// A partition that rests between fetches makes one so long before the tick, in percent of the checkpoint interval.
const LAST_FETCH_PERCENT: u32 = 15;
/// It rests for no longer than this, so that its lag stays known.
const LONGEST_REST: Duration = Duration::from_secs(2);
/// A log that has not been heard from for this long may have been restored meanwhile, so its history is checked again.
const UNWATCHED_AFTER: Duration = Duration::from_secs(5);
/// Memory is set aside for shaped or binary records to give rows of this many times their size. Their checkpoint ends
/// with the fetch that takes it beyond that.
const EXPECTED_GROWTH: usize = 2;
/// A record in Kafka is charged for one row, but may hold many. With up to this many columns, [`ENCODING_COPIES`] covers them.
const NARROW_COLUMNS: usize = 64;
/// While memory is full, the first partition in line looks for room this often. A handoff frees some every few tens of milliseconds.
const ROOM_PAUSE: Duration = Duration::from_millis(20);

/// So many of a topic's latest values are looked at for their Kafka keys. If none is found in this time, it is taken to have none.
const SAMPLED_VALUES: usize = 100;
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(18);

/// A checkpoint that has been encoded, and not yet written or committed.
pub struct UnsavedCheckpoint<'a> {
    pub offsets: Offsets,
    pub log: LogIdentity,
    pub bookmarks: Bookmarks,
    /// How many columns the table had when the rows were encoded.
    pub columns: u32,
    pub accepted_from: Millis,
    /// The rows, unless none of the events gave any.
    pub file: Option<(SegmentMeta, Segment)>,
    pub digest: RowDigest,
    pub landmarks: Option<Box<LandmarkChange>>,
    /// For a table with `dedupe`, with the bytes of the file of ids.
    pub ids: Option<(Box<CheckpointIds>, Bytes)>,
    pub key_formats: KeyFormatChange,
    pub unstored: UnstoredRecords,
    pub charge: Charge<'a>,
}

/// Why reading cannot go on from where it is.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Log(#[from] LogError),
    #[error(transparent)]
    Ids(#[from] IdError),
    #[error(transparent)]
    Key(#[from] UnclearKey),
    #[error(transparent)]
    Encoding(#[from] baton_segment::Error),
    #[error("it is held at this offset, until `baton table hold --end`")]
    Held,
    #[error("its records have shown how they are to be read, and that must be committed first")]
    Unsettled(Conventions),
}

/// When the events that have been gathered become a checkpoint.
enum Due {
    Now,
    /// At the next step of a partition that is catching up.
    Paced,
}

/// The fetches for the next checkpoint, and where the cursor was after them.
struct Gathered<'a> {
    fetches: VecDeque<Fetched>,
    charge: Charge<'a>,
    due: Result<Due, LogError>,
    began: Instant,
    log_end: Offset,
    is_at_limit: bool,
    /// Whether they are as many as a checkpoint takes, and the log has more.
    is_backlog: bool,
    stopwatch: Stopwatch,
}

/// What a turn gives: the checkpoint's file and the digest of its rows, if it was the last.
type Encoded = Result<Option<(Option<(SegmentMeta, Segment)>, RowDigest)>, baton_segment::Error>;

/// A checkpoint that has been parsed, and whose rows a thread is encoding.
struct Parsed<'a> {
    /// It lacks its file and its digest.
    unsaved: UnsavedCheckpoint<'a>,
    encoding: BoxFuture<'static, Encoded>,
}

/// A checkpoint on its way to the saver.
struct InLine<'a> {
    parsed: Parsed<'a>,
    stopwatch: Stopwatch,
    expected: Option<Expected<'a>>,
    /// It is dropped once the saver has the checkpoint.
    _until_handed_over: oneshot::Sender<()>,
}

/// Makes the checkpoints of all the partitions that this node leads.
pub struct Checkpointer {
    context: Arc<Context>,
    source: Arc<LogSource>,
    packer: Arc<Packer>,
    id_reader: Arc<IdReader>,
    parsers: Arc<Semaphore>,
    /// Partitions get room in the order in which they asked. Otherwise it would go to whichever has just freed some.
    line_for_room: Mutex<()>,
}

impl Checkpointer {
    pub fn new(context: Arc<Context>, source: Arc<LogSource>, packer: Arc<Packer>, id_reader: Arc<IdReader>) -> Self {
        Self {
            context,
            source,
            packer,
            id_reader,
            parsers: Arc::new(Semaphore::new(PARSERS)),
            line_for_room: Mutex::default(),
        }
    }

    /// Sends checkpoints from `tail.saved` on to `made`, until reading cannot go on from where it is.
    pub async fn read<'a>(
        &'a self,
        state: &PartitionState,
        tail: &Tail,
        made: &mpsc::Sender<UnsavedCheckpoint<'a>>,
    ) -> Result<Infallible, ReadError> {
        let (line, mut in_line) = mpsc::channel(1);
        let handing_over = async {
            while let Some(next) = in_line.recv().await {
                let InLine { parsed, mut stopwatch, expected, _until_handed_over } = next;
                let unsaved = parsed.finish().await?;
                drop(expected);
                stopwatch.lap(Phase::Encoding);
                _ = made.send(unsaved).await;
            }
            Ok::<_, ReadError>(())
        };
        let parsing = async { Ok(self.parse_all(state, tail, line, || made.capacity() > 0).await) };
        tokio::try_join!(biased; parsing, handing_over)?.0
    }

    /// Gathers and parses checkpoints, and puts them in `line`. `ready` says whether the saver could take one.
    async fn parse_all<'a>(
        &'a self,
        state: &PartitionState,
        tail: &Tail,
        line: mpsc::Sender<InLine<'a>>,
        ready: impl Fn() -> bool + Copy + Send + Sync,
    ) -> Result<Infallible, ReadError> {
        self.id_reader.hold(state, tail.ids.as_deref()).await?;
        let spec = state.held.borrow().spec.clone();
        let mut cursor = self.source.cursor_until(state, tail, tail.saved, &spec, tail.held_at);
        let log = tail.log_partition(&spec, state.partition);
        let mut clock = tail.ids.as_ref().map(|window| PartitionClock::new(window, &log, spec.decoding));
        let mut landmarks = LandmarkKeeper::new(state, tail, &spec);
        let mut keys_shown = tail.keys_shown();
        let mut valueless_to = tail.saved;
        let mut sampled_findings = None;
        let mut pace = Pace::HeldUp;
        let mut ahead = None;
        loop {
            let Gathered { mut fetches, mut charge, due, began, log_end, is_at_limit, is_backlog, mut stopwatch } =
                match ahead.take() {
                    Some(gathered) => gathered,
                    None => self.gather(state, &mut cursor, &mut pace, ready).await,
                };
            if let Some(clock) = clock.as_mut().filter(|_| !fetches.is_empty()) {
                clock.note_end(log_end, began);
            }
            let is_paced = matches!(due, Ok(Due::Paced));
            if is_paced {
                sleep_until(self.next_step(STEPS_PER_INTERVAL)).await;
            }
            stopwatch.lap(Phase::Reading);
            // If the saver is behind, or many partitions are, overlapping would only take memory.
            let overlaps = is_backlog && ready() && self.parsers.available_permits() > PARSERS / 2;
            let parsing = async {
                landmarks.add(&*self.source.log, fetches.make_contiguous()).await;
                if spec.has_key()
                    && keys_shown == KeysShown::default()
                    && fetches.iter().any(|it| !it.valueless.is_empty())
                {
                    keys_shown = self.first_shown(state, tail, &log, fetches.clone(), &mut valueless_to).await;
                }
                if sampled_findings.is_none()
                    && let Some(deleting) = fetches.iter().find(|it| !it.valueless.is_empty())
                    && keys_shown.findings.is_none_or(|it| it.fit_all.is_none())
                {
                    sampled_findings = Some(self.sample_key_findings(state, &log, deleting).await?);
                }
                let schemas = self.wait_for_schemas(state, &spec, &log, fetches.make_contiguous(), keys_shown).await;
                while !fetches.is_empty() {
                    let mut gate = None;
                    if let Some(clock) = &mut clock {
                        let times = clock.times_of(&fetches, self.context.env.now());
                        let their_ids =
                            |key| self.parse_ahead(state, &log, &schemas, fetches.clone(), Some(key)).map(|it| it.0);
                        gate = Some((self.id_reader.deduplicator(state, times, &fetches, their_ids).await?, clock));
                    }
                    // Packs would always wait for a partition that has another checkpoint under way.
                    let expected = (!overlaps).then(|| self.packer.expect());
                    keys_shown.of_topic = sampled_findings.unwrap_or_default();
                    let mut parsed =
                        self.checkpoint(state, &log, (&schemas, keys_shown), gate, &mut fetches, &mut charge).await?;
                    keys_shown = parsed.unsaved.key_formats.shown_after();
                    state.status.lock().unclear_key = None;
                    parsed.unsaved.landmarks = landmarks.change_before(parsed.unsaved.offsets.end);
                    let (_until_handed_over, handed_over) = oneshot::channel();
                    let stopwatch = std::mem::replace(&mut stopwatch, Stopwatch::start());
                    _ = line.send(InLine { parsed, stopwatch, expected, _until_handed_over }).await;
                    if !overlaps {
                        _ = handed_over.await;
                    }
                }
                Ok::<_, ReadError>(())
            };
            let mut next_pace = Pace::Free;
            let next = overlaps.then(|| self.gather(state, &mut cursor, &mut next_pace, ready).boxed());
            ((), ahead) = tokio::try_join!(biased; parsing, async { Ok(OptionFuture::from(next).await) })?;
            pace = if overlaps { next_pace } else { pace.after_checkpoint(is_paced, Instant::now()) };
            due?;
            if is_at_limit {
                return Err(ReadError::Held);
            }
        }
    }

    /// What the partition's first record with a value shows, which the deletions before it go by. It is looked for in `fetches`, and
    /// then in the log from `searched_to` on, since a compacted topic can begin with any number of deletions.
    async fn first_shown(
        &self,
        state: &PartitionState,
        tail: &Tail,
        log: &LogPartition,
        mut fetches: VecDeque<Fetched>,
        searched_to: &mut Offset,
    ) -> KeysShown {
        let (spec, nothing, mut cursor) = (state.held.borrow().spec.clone(), KeysShown::default(), None);
        while let Some(last) = fetches.back().filter(|_| spec.source.tombstones != Tombstones::Ignored) {
            *searched_to = last.offsets.end.max(*searched_to);
            if fetches.iter().any(|it| it.valueless.len() < it.records.len()) {
                let schemas = self.wait_for_schemas(state, &spec, log, fetches.make_contiguous(), nothing).await;
                let shown = self.parse_ahead(state, log, &schemas, fetches, None).await.1.first;
                if shown != nothing {
                    return KeysShown { formats: shown.formats.filter(|formats| !formats.is_empty()), ..shown };
                }
            }
            let cursor = cursor.get_or_insert_with(|| self.source.cursor(state, tail, *searched_to, &spec));
            let has_more = state.status.lock().log_end.is_some_and(|(end, _)| cursor.position < end);
            if !has_more || cursor.caught_up.is_some() || spec.decoding < Decoding::V0_4_1 {
                break;
            }
            // The partition's own cursor will meet a failure too. Without a value, only deletions that leave no doubt go ahead.
            fetches = cursor.fetch().await.into_iter().collect();
        }
        nothing
    }

    /// What the topic's latest values show of its Kafka keys, if no saved record has shown anything. They may be in a partition that is
    /// behind, or from before the table's `start`.
    async fn sample_key_findings(
        &self,
        state: &PartitionState,
        log: &LogPartition,
        like: &Fetched,
    ) -> Result<KeyFindings, LogError> {
        let (spec, nothing) = (state.held.borrow().spec.clone(), KeyFindings::default());
        let LogPartition::Kafka { topic, .. } = log else { return Ok(nothing) };
        let is_checked = spec.has_key() && spec.source.tombstones.is_checked() && spec.decoding >= Decoding::V0_4_1;
        if !is_checked || state.held.borrow().key_findings_of(topic).fit_all.is_some() {
            return Ok(nothing);
        }
        let sample = match timeout(
            SAMPLE_TIMEOUT,
            self.source.log.sample(&Stream::of_topic(&spec, topic), SAMPLED_VALUES),
        )
        .await
        {
            Err(_) | Ok(Err(LogError::Invalid(_))) => return Ok(nothing),
            // What is lost in another partition must not stop this one.
            Ok(sample) => sample.map_err(|error| LogError::Unavailable(error.to_string()))?,
        };
        let (values, envelopes): (Vec<_>, _) = sample.into_iter().unzip();
        let sampled = [Fetched {
            offsets: Offset(0)..Offset(values.len() as u64),
            records: (0..).map(Offset).zip(values).collect(),
            envelopes,
            valueless: Vec::new(),
            ..like.clone()
        }];
        let schemas = self.wait_for_schemas(state, &spec, log, &sampled, KeysShown::default()).await;
        Ok(self.parse_ahead(state, log, &schemas, sampled.into(), None).await.1.last.findings.unwrap_or_default())
    }

    /// The ids of all the rows that the fetched records give, each once, and what their Kafka keys show.
    async fn parse_ahead(
        &self,
        state: &PartitionState,
        log: &LogPartition,
        schemas: &Schemas,
        fetches: VecDeque<Fetched>,
        key: Option<IdKey>,
    ) -> (Vec<EventId>, KeyEvidence) {
        let (spec, partition, log, schemas) =
            (state.held.borrow().spec.clone(), state.partition, log.clone(), schemas.clone());
        let thread = self.parsers.clone().acquire_owned().await;
        let parse = move || {
            let (_until_done, mut rows, mut ids) = (thread, Rows::of_partition(&spec, partition), Vec::new());
            let mut evidence = KeyEvidence::default();
            // If the definition gives no parser, the checkpoint fails for the same reason.
            if let Ok(mut parser) = Parser::new(&spec, &rows, &schemas, (partition, &log), Vec::new(), key) {
                let mut note = EachId(|_, id| ids.push(id));
                for fetched in &fetches {
                    parser.parse(&mut rows, fetched, &fetched.offsets, None, Some(&mut note), |_, _| {});
                }
                evidence = parser.shaper.key_evidence();
            }
            ids.sort_unstable();
            ids.dedup();
            (ids, evidence)
        };
        self.context.env.compute(parse).await
    }

    async fn gather(
        &self,
        state: &PartitionState,
        cursor: &mut Cursor,
        pace: &mut Pace,
        ready: impl Fn() -> bool,
    ) -> Gathered<'_> {
        let (mut fetches, mut charge, began) = (VecDeque::new(), self.context.memory.charge(), Instant::now());
        let due = self.fetch_until_due(state, cursor, &mut fetches, &mut charge, pace, ready).await;
        let is_full = matches!(due, Ok(Due::Now)) && charge.bytes() >= self.context.config.checkpoint_bytes;
        let (log_end, is_at_limit, stopwatch) =
            (cursor.end, cursor.is_at_limit(), std::mem::take(&mut cursor.stopwatch));
        let is_backlog = is_full && cursor.position < log_end && !is_at_limit;
        Gathered { fetches, charge, due, began, log_end, is_at_limit, is_backlog, stopwatch }
    }

    /// Adds to `fetches` until a checkpoint is due: it is large, memory is full, or a tick has come and the saver is `ready`.
    async fn fetch_until_due(
        &self,
        state: &PartitionState,
        cursor: &mut Cursor,
        fetches: &mut VecDeque<Fetched>,
        charge: &mut Charge<'_>,
        pace: &mut Pace,
        ready: impl Fn() -> bool,
    ) -> Result<Due, LogError> {
        let (start, usual) = (cursor.position, pace::usual_events(&state.held.borrow().tail));
        let mut tick = self.next_tick();
        let spec = state.held.borrow().spec.clone();
        let is_routed = spec.dedupe.is_some() && spec.source.kafka.is_none();
        while charge.bytes() < self.context.config.checkpoint_bytes && !cursor.is_at_limit() {
            let has_some = cursor.position > start;
            let backlog = cursor.end.0.saturating_sub(start.0);
            let most = pace.most_events(usual, backlog, self.context.config.checkpoint_interval, Instant::now());
            if most.is_some_and(|most| cursor.position.0 - start.0 >= most) {
                return Ok(Due::Paced);
            }
            if Instant::now() >= tick {
                // A tick does not end the catching up.
                if has_some && ready() && most.is_some_and(|most| most < backlog) {
                    return Ok(Due::Paced);
                } else if has_some && ready() {
                    break;
                }
                if has_some && *pace == Pace::Free {
                    *pace = Pace::HeldUp;
                }
                tick = self.next_tick();
            }
            if !has_some {
                self.wait_for_room(state).await;
            } else if !self.context.make_room() && !self.keeps_its_turn(&spec, cursor, charge) {
                break;
            }
            if let Some(end) = self.end_of_rest(state, cursor, tick).filter(|end| Instant::now() < *end) {
                sleep_until(end).await;
                continue;
            }
            let deadline = if has_some { tick } else { Instant::now() + 2 * FETCH_TIMEOUT };
            let Ok(turn) = timeout_at(deadline, self.turn_to_fetch(state, cursor)).await else { continue };
            if turn.is_some() && !self.context.make_room() {
                continue;
            }
            let fetched = timeout_at(deadline, cursor.fetch()).await;
            drop(turn);
            if !has_some && Instant::now() >= tick {
                // The tick passed during the fetch. A checkpoint now would be too late for that tick's pack.
                tick = self.next_tick();
            }
            let is_trickle = matches!(&fetched, Ok(Ok(more)) if (1..TRICKLE_RECORDS).contains(&more.records.len()));
            match fetched {
                // The deadline has passed. The next turn of the loop decides whether a checkpoint is due.
                Err(_) => {}
                Ok(Ok(more)) => {
                    charge.set(charge.bytes() + charged_bytes(&more, &state.held.borrow().spec));
                    if !more.offsets.is_empty() {
                        cursor.stopwatch.note_fetch(&more, self.context.env.now());
                        fetches.push_back(more);
                    }
                    let mut status = state.status.lock();
                    if status.log_end.is_none_or(|(_, heard)| heard.elapsed() > UNWATCHED_AFTER) {
                        state.log_unwatched.notify_one();
                    }
                    status.log_end = Some((cursor.end, Instant::now()));
                    status.reading = None;
                }
                Ok(Err(LogError::Unavailable(why))) => {
                    state.status.lock().cannot_read(format!("the log cannot be read: {why}"));
                    sleep(RETRY_PAUSE).await;
                }
                // Another leader would share the quota, and would spend more of it on verifying the log.
                Ok(Err(why @ LogError::Throttled)) => {
                    state.status.lock().reading = Some(Ingestion::Full(why.to_string()))
                }
                Ok(Err(error)) => return Err(error),
            }
            if is_routed && is_trickle && cursor.caught_up.is_some() {
                // The pauses shrink towards the tick, so they delay no event.
                sleep((tick.saturating_duration_since(Instant::now()) / 2).min(LONGEST_TRICKLE_PAUSE)).await;
            }
        }
        Ok(Due::Now)
    }

    /// Whether a partition fetches again although memory is full. Kafka may hand out a backlog in small batches, each checkpoint
    /// costs three commits until its memory is free, and among many partitions the next turn is far away.
    fn keeps_its_turn(&self, spec: &TableSpec, cursor: &Cursor, charge: &Charge) -> bool {
        const LEAST_BYTES_A_TURN: usize = 64 << 10;
        spec.source.kafka.is_some()
            && cursor.position < cursor.end
            && charge.bytes() < LEAST_BYTES_A_TURN
            && self.context.partitions.read().len() > self.context.config.many_partitions
    }

    /// Returns when there is memory to read into, and every partition that waited for it before this one has gone on.
    async fn wait_for_room(&self, state: &PartitionState) {
        if !self.context.make_room() {
            let why = "the ingester's memory is full, until what it holds is sealed and handed to servers";
            state.status.lock().reading = Some(Ingestion::Full(why.into()));
        }
        let _first_in_line = self.line_for_room.lock().await;
        while !self.context.make_room() {
            sleep(ROOM_PAUSE).await;
        }
    }

    /// When a thin partition that has caught up fetches again, if this node has many. The built-in log would answer each of
    /// them ten times a second, and those requests would cost more than the events do.
    fn end_of_rest(&self, state: &PartitionState, cursor: &Cursor, tick: Instant) -> Option<Instant> {
        let config = &self.context.config;
        let caught_up = cursor.caught_up.filter(|_| self.context.partitions.read().len() > config.many_partitions)?;
        let held = state.held.borrow();
        let is_thin =
            held.tail.entries.last().is_none_or(|it| it.offsets.end.0 - it.offsets.start.0 <= policy::THIN.rows);
        let last_fetch = tick - config.checkpoint_interval * LAST_FETCH_PERCENT / 100;
        let end = if caught_up < last_fetch { last_fetch } else { tick };
        (is_thin && held.spec.source.kafka.is_none()).then_some(end.min(caught_up + LONGEST_REST))
    }

    /// Reserves the memory for a fetch, if the partition is behind the built-in log. Otherwise hundreds of partitions would
    /// fetch into the same free memory. One that has caught up gets little, and Kafka's readers bound their own buffers.
    async fn turn_to_fetch(&self, state: &PartitionState, cursor: &mut Cursor) -> Option<Reservation> {
        let spec = state.held.borrow().spec.clone();
        if spec.source.kafka.is_some() || cursor.caught_up.is_some_and(|at| at.elapsed() < CAUGHT_UP_WITHIN) {
            return None;
        }
        let bytes = FETCH_BYTES + FETCH_RECORDS * policy::sparse_bytes(spec.columns.len());
        Some(self.context.memory.budgets.fetches.reserve(bytes as u64).await)
    }

    /// Ticks fall on the wall clock's multiples of the interval, so that all partitions' checkpoints share packs and commits.
    fn next_tick(&self) -> Instant {
        self.next_step(1)
    }

    /// The next tick of a clock that has so many `steps` to the interval.
    fn next_step(&self, steps: u32) -> Instant {
        let interval = ((self.context.config.checkpoint_interval / steps).as_millis() as Millis).max(1);
        let wait = interval - self.context.env.now().rem_euclid(interval);
        // A timer that fired a little early by the wall clock must not tick twice.
        Instant::now() + Duration::from_millis(if wait * 20 < interval { wait + interval } else { wait } as u64)
    }

    /// The schemas that the fetched records name. This waits for as long as the registry fails.
    async fn wait_for_schemas(
        &self,
        state: &PartitionState,
        spec: &TableSpec,
        log: &LogPartition,
        fetches: &[Fetched],
        keys_shown: KeysShown,
    ) -> Schemas {
        let mut has_failed = false;
        loop {
            let mut fetching = pin!(self.source.schemas(spec, log, fetches, keys_shown));
            let fetched = match timeout(SLOW_SCHEMAS_AFTER, &mut fetching).await {
                Ok(fetched) => fetched,
                Err(_) => {
                    let why = "it waits for the schema registry, which is slow or is asked for many schemas; records \
                        that lack the registry's prefix can each seem to name another";
                    // Another leader would have to begin again, so this is no fault while the registry answers.
                    let reading = if has_failed { Ingestion::Slowed } else { Ingestion::Full };
                    {
                        let mut status = state.status.lock();
                        (status.reading, status.log_end) = (Some(reading(why.into())), None);
                    }
                    fetching.await
                }
            };
            match fetched {
                Ok(schemas) => return schemas,
                Err(error) => state.status.lock().cannot_read(error.to_string()),
            }
            has_failed = true;
            sleep(REGISTRY_RETRY_PAUSE).await;
        }
    }

    /// Parses a checkpoint of the first of the `fetches`, and of as many more as fit. The others stay in `fetches`, and
    /// `charge` is reduced to their size.
    async fn checkpoint<'a>(
        &'a self,
        state: &PartitionState,
        log: &LogPartition,
        (schemas, mut keys_shown): (&Schemas, KeysShown),
        gate: Option<(Deduplicator, &mut PartitionClock)>,
        fetches: &mut VecDeque<Fetched>,
        charge: &mut Charge<'a>,
    ) -> Result<Parsed<'a>, ReadError> {
        let partition = state.partition;
        let spec = state.held.borrow().spec.clone();
        let accepted_from = state.held.borrow().accepted_from;
        let saved_of_topic = match log {
            LogPartition::Kafka { topic, .. } => state.held.borrow().key_findings_of(topic),
            LogPartition::Builtin => KeyFindings::default(),
        };
        keys_shown.of_topic = keys_shown.of_topic.and(saved_of_topic);
        let columns = spec.columns.len() as u32;
        let is_wide_topic = spec.source.kafka.is_some() && spec.columns.len() > NARROW_COLUMNS;
        let may_grow = spec.is_shaped() || !spec.source.format.is_json() || is_wide_topic;
        let expected_bytes = charge.bytes() * if may_grow { EXPECTED_GROWTH } else { 1 };
        let reserved_bytes = ENCODING_COPIES * expected_bytes as u64;
        let budgets = self.context.memory.budgets.clone();
        let most_bytes = if may_grow { expected_bytes.max(self.context.config.checkpoint_bytes) } else { usize::MAX };
        let (gate, clock) = gate.unzip();
        let (fetched_bytes, mut draft) = (charge.bytes(), Draft::new(&spec, partition, std::mem::take(fetches), gate));
        let (encoding, ids, left_bytes) = loop {
            let asked = Instant::now();
            let memory = budgets.checkpoints.reserve(reserved_bytes).await;
            let thread = self.parsers.clone().acquire_owned().await;
            let (spec, log, schemas, budgets) = (spec.clone(), log.clone(), schemas.clone(), budgets.clone());
            let (parsed, until_parsed) = oneshot::channel();
            let turn = self.context.env.compute(move || -> Encoded {
                Phase::Queued.record(asked.elapsed());
                let _until_the_turn_ends = (memory, thread);
                let mut headroom = Headroom::new(&budgets, reserved_bytes);
                if draft.parser.is_none() {
                    let cutoffs = vec![Cutoff { offsets: draft.unparsed.clone(), accepted_from }];
                    let key = draft.gate.as_ref().map(|gate| gate.key);
                    let parser = Parser::new(&spec, &draft.rows, &schemas, (partition, &log), cutoffs, key)?;
                    draft.parser.insert(parser).shaper.go_on_from(keys_shown);
                }
                let turn_ends = spec.has_sql().then(|| Instant::now() + TURN);
                let is_whole = draft.parse(most_bytes, turn_ends, |rows, step_bytes| {
                    if may_grow {
                        headroom.cover(ENCODING_COPIES * rows.memory() as u64 + step_bytes as u64);
                    }
                });
                if !is_whole {
                    _ = parsed.send((draft, None));
                    return Ok(None);
                }
                let rows = std::mem::replace(&mut draft.rows, Rows::with_fields(Vec::new()));
                let left_bytes: usize = draft.left.iter().map(|fetched| charged_bytes(fetched, &spec)).sum();
                let ids = draft.gate.take().map(Deduplicator::finish);
                _ = parsed.send((draft, Some((ids, left_bytes))));
                let described = |segment: Segment| {
                    Ok::<_, baton_segment::Error>((segment.describe_new(FileId::default())?, segment))
                };
                let mut segments = write::encode(&spec, &rows, WriteKind::Checkpoint)?;
                assert!(segments.len() <= 1, "a checkpoint's events outgrew one file");
                let file = segments.pop().map(described).transpose()?;
                Ok(Some((file, RowDigest(rows.digest()))))
            });
            let Ok((returned, whole)) = until_parsed.await else {
                return Err(turn.await.expect_err("only a failure keeps the draft").into());
            };
            draft = returned;
            match whole {
                Some((ids, left_bytes)) => break (turn, ids, left_bytes),
                None => charge.set(fetched_bytes + draft.rows.memory()),
            }
        };
        let Draft { taken: CheckpointRange { offsets, log, bookmarks }, parser, left, .. } = draft;
        let conventions = parser.as_ref().map(|parser| parser.shaper.new_conventions(&spec)).unwrap_or_default();
        if conventions != Conventions::default() {
            return Err(ReadError::Unsettled(conventions));
        }
        let evidence = parser.as_ref().map(|parser| parser.shaper.key_evidence()).unwrap_or_default();
        evidence.unclear.map_or(Ok(()), Err)?;
        parser.iter().for_each(|parser| state.status.lock().unread_fields.add(&spec, &parser.shaper));
        let key_formats = KeyFormatChange {
            before: keys_shown.formats,
            after: evidence.last.formats,
            findings_before: evidence.first.findings,
            findings_after: evidence.last.findings,
            findings_of_topic: evidence.relies_on_topic.then_some(saved_of_topic),
        };
        let unstored = parser.map(|parser| parser.unstored).unwrap_or_default();
        *fetches = left;
        let mut own_charge = self.context.memory.charge();
        own_charge.set(charge.bytes().saturating_sub(left_bytes));
        charge.set(left_bytes);
        let unsaved = UnsavedCheckpoint {
            ids: ids.zip(clock).map(|(ids, clock)| ids.timed_by(clock, offsets.end)),
            offsets,
            log,
            bookmarks,
            columns,
            accepted_from,
            file: None,
            digest: RowDigest::default(),
            landmarks: None,
            key_formats,
            unstored,
            charge: own_charge,
        };
        Ok(Parsed { unsaved, encoding })
    }
}

impl<'a> Parsed<'a> {
    async fn finish(self) -> Result<UnsavedCheckpoint<'a>, baton_segment::Error> {
        let Self { mut unsaved, encoding } = self;
        (unsaved.file, unsaved.digest) = encoding.await?.expect("the last turn encodes the rows");
        let file_bytes = unsaved.file.as_ref().map_or(0, |(file, _)| file.decoded_bytes as usize);
        let id_bytes = unsaved.ids.as_ref().map_or(0, |(_, bytes)| bytes.len());
        unsaved.charge.set(file_bytes + id_bytes + unsaved.unstored.memory());
        Ok(unsaved)
    }
}

/// A checkpoint whose records are being parsed.
struct Draft {
    rows: Rows,
    /// It is made in the first turn, off the network's threads.
    parser: Option<Parser>,
    gate: Option<Deduplicator>,
    /// The fetches that have been parsed whole, and the others.
    taken: CheckpointRange,
    left: VecDeque<Fetched>,
    unparsed: Offsets,
}

impl Draft {
    fn new(spec: &TableSpec, partition: Partition, left: VecDeque<Fetched>, gate: Option<Deduplicator>) -> Self {
        let unparsed = left[0].offsets.start..left[left.len() - 1].offsets.end;
        let taken = CheckpointRange { offsets: unparsed.start..unparsed.start, ..CheckpointRange::default() };
        Self { rows: Rows::of_partition(spec, partition), parser: None, gate, taken, left, unparsed }
    }

    /// Parses whole fetches until the rows have `most_bytes`. Returns `false` if the turn has ended before that.
    fn parse(
        &mut self,
        most_bytes: usize,
        turn_ends: Option<Instant>,
        mut make_room: impl FnMut(&Rows, usize),
    ) -> bool {
        let parser = self.parser.as_mut().expect("the first turn has made it");
        while let Some(fetched) = self.left.front() {
            let is_begun = self.unparsed.start > fetched.offsets.start;
            let is_full = self.rows.memory() >= most_bytes || self.gate.as_ref().is_some_and(Deduplicator::is_full);
            if !is_begun && !self.taken.offsets.is_empty() && is_full {
                break;
            }
            let gate = self.gate.as_mut().map(|gate| gate as &mut dyn RowGate);
            if let Some(next) = parser.parse(&mut self.rows, fetched, &self.unparsed, turn_ends, gate, &mut make_room) {
                self.unparsed.start = next;
                return false;
            }
            self.unparsed.start = fetched.offsets.end;
            self.taken.add(fetched);
            self.left.pop_front();
        }
        true
    }
}

/// What a checkpoint records about the fetches that went into it.
#[derive(Default)]
struct CheckpointRange {
    offsets: Offsets,
    log: LogIdentity,
    bookmarks: Bookmarks,
}

impl CheckpointRange {
    fn add(&mut self, fetched: &Fetched) {
        // A gap would lose events, and an overlap would count them twice.
        debug_assert_eq!(self.offsets.end, fetched.offsets.start, "a checkpoint's fetches must follow each other");
        self.offsets.end = fetched.offsets.end;
        self.log = fetched.log;
        if let Some(bookmark) = fetched.bookmark {
            self.bookmarks.advance(bookmark);
        }
    }
}

/// The bytes that fetched records count for in the node's memory, until they are in a checkpoint.
fn charged_bytes(fetched: &Fetched, spec: &TableSpec) -> usize {
    let sparse = policy::sparse_bytes(spec.columns.len());
    let records = fetched.records.iter().map(|record| size_of_val(record) + record.1.len() + sparse);
    records.chain(fetched.envelopes.iter().map(|it| size_of_val(it) + it.heap_bytes())).sum()
}

//! The duties that the passing of time brings: expiry, the end of rollback windows, tidying, and snapshots of the catalog.
//!
//! Every irreversible deletion of rows goes by the monotonic clock. A new leader goes on from the time that its
//! predecessors committed, so a change of leader can delay a deletion, and never hastens one.

use crate::{
    members::{HEARTBEAT_FRESH_FOR, Liveness},
    term::{TICK, Term},
};
use baton_catalog::{Op, PacedClock, Role, Table, TableOp, Tick, WallEvidence, shortens_ages};
use baton_types::{
    EnvExt, Format, Interval, Millis, TableId, TableSpec, Version,
    time::{DAY, MINUTE, SECOND},
};
use baton_wire::CallError;
use futures::future::join_all;
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};

/// The pause between two rounds, if a round is quick.
const PAUSE: Duration = Duration::from_millis(500);
/// After a slow round the pause is four times as long as the round, up to this. It is less than the next constant.
const MAX_PAUSE: Duration = Duration::from_secs(10);
/// No more than this is counted between two looks at a table, in case the monotonic clock leaps, as it may in a virtual
/// machine that was suspended or moved.
const MAX_MEASUREMENT: Duration = Duration::from_secs(15);
/// All tables' clocks are committed together this often, which bounds the measured time that a change of leader loses.
const RECORD_CLOCKS_EVERY: Millis = MINUTE;
/// A table's clock is also committed so many times in a short rollback window.
const RECORDS_PER_WINDOW: Millis = 8;
/// Status names a table whose expiry is this far behind the wall clock. Elections alone never leave it so.
const NOTABLE_LAG: Millis = 5 * MINUTE;
/// A new row confirms the wall clock if its time is this close to the reading.
const CONFIRMS_WITHIN: Millis = 2 * MINUTE;
/// Status names a table whose deletions are this far behind. They fall behind by every outage, and take a hundred times
/// as long to catch up. Beyond the undo period, only an operator can make them.
const NOTABLE_DELETION_LAG: Millis = DAY;
/// How long deep storage may take to tell whether it has just been restored.
const RESTORE_LOOK_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout of encoding and storing one snapshot, which may describe millions of segments, and of one trim.
pub(crate) const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(120);
/// The tombstones of erasures name what was erased, and stay in old commits and snapshots until two newer snapshots are stored.
/// So even an idle cluster stores one this often.
const MAX_SNAPSHOT_INTERVAL: Duration = Duration::from_secs(3_600);
/// How often in a grace period the catalog is trimmed. Each time costs a listing of the snapshots.
const TRIMS_PER_GRACE: u32 = 10;
/// Each this many segments add `snapshot_every` commits between snapshots.
const SEGMENTS_PER_STEP: u64 = 500_000;
/// A snapshot is also due when replaying would touch this many segments, and a twentieth of all.
const REPLAY_SEGMENTS: u64 = 20_000;

/// What this leader has measured for one table.
#[derive(Default)]
struct Timers {
    clock: Option<RunningClock>,
    /// The table's time by [`crate::measured_time`] at the last look.
    measured: Option<Millis>,
    /// The catalog's format has no place for what the slow hand gains, so it must gain nothing.
    forbids_gain: bool,
    /// A restore may yet repeat a rollback or a longer retention, so nothing is deleted as time passes.
    awaits_repeats: bool,
    /// When this leader first saw each replacement that can be undone.
    replacements: BTreeMap<Version, Instant>,
}

#[derive(Clone, Copy)]
struct RunningClock {
    /// The table's clock in the catalog, which `current` has run on from.
    committed: PacedClock,
    current: PacedClock,
    read_at: Instant,
    /// The catalog's version at that time.
    version: Version,
    /// The table's revision at that time.
    declared_at: Version,
    /// How late it is at least for the table. Unlike [`Timers::measured`], it does not go back with the wall clock.
    measured: Reading,
    confirmation: Option<Confirmation>,
    doubt: Doubt,
}

/// A time from which the wall clock's leaps are measured.
#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    time: Millis,
}

impl Reading {
    fn time_at(self, now: Instant) -> Millis {
        self.time.saturating_add((now - self.at).as_millis() as Millis)
    }
}

/// New rows have been dated at the wall clock's reading.
#[derive(Clone, Copy)]
struct Confirmation {
    since: Instant,
    last: Reading,
}

impl Confirmation {
    /// It holds for as long again as rows have been bearing it out, up to a bound. So a stray row does next to nothing.
    fn holds_at(self, now: Instant) -> bool {
        now - self.last.at <= (self.last.at - self.since).min(EVIDENCE_LIFETIME)
    }
}

/// The rows that a wall clock which has leapt would hide early. If the producers' clocks have leapt too, only measured time
/// tells when these are due. Later rows are dated by the wall clock itself, and so age rightly by it even if it is wrong.
#[derive(Clone, Copy)]
struct Doubt {
    /// The wall clock has run steadily since this reading.
    steady: Reading,
    /// Rows before this time may have been dated by another clock.
    before: Millis,
}

impl Doubt {
    /// For a leader that has not watched the wall clock, and finds it at `wall` in the catalog. `present` is the latest time
    /// that is known to have come.
    fn new(wall: Reading, present: Millis) -> Self {
        Self { steady: wall, before: around(wall.time.max(present)).to }
    }

    /// The doubt after another reading of the wall clock, and after the rows that the table has got since `version`.
    fn after(self, wall: Reading, present: Millis, table: &Table, version: Version) -> Self {
        let expected = around(self.steady.time_at(wall.at));
        let recent = Interval::new(self.before, around(present).to);
        if !expected.contains(wall.time) {
            Self { steady: wall, before: self.before.max(recent.to).max(around(expected.to).to) }
        } else if !recent.is_empty() && table.has_gained_rows(version, recent) {
            Self { before: recent.to, ..self }
        } else {
            self
        }
    }

    /// Whether all these rows have expired at the time `now`. A table without a retention may yet get any.
    fn is_over(self, spec: &TableSpec, now: Millis) -> bool {
        spec.retention.is_some_and(|age| now.saturating_sub(age.0) >= self.before)
    }
}

/// For how long a row speaks for the wall clock, at most.
const EVIDENCE_LIFETIME: Duration = Duration::from_millis(CONFIRMS_WITHIN as u64);

/// The times of the rows that agree with a clock which reads `time`.
fn around(time: Millis) -> Interval {
    Interval::new(time.saturating_sub(CONFIRMS_WITHIN), time.saturating_add(CONFIRMS_WITHIN))
}

impl RunningClock {
    /// The confirmation of `wall` after the rows that the table has got since the last look. Only a clock that has been far
    /// behind needs one, until it has caught up.
    fn confirmation_at(&self, table: &Table, now: Instant, wall: Millis) -> Option<Confirmation> {
        let least_lag = if self.confirmation.is_some() { SECOND } else { NOTABLE_LAG };
        if wall.saturating_sub(self.current.reversible_now()) < least_lag {
            return None;
        }
        if table.has_gained_rows(self.version, around(wall)) {
            Some(Confirmation {
                since: self.confirmation.map_or(now, |it| it.since),
                last: Reading { at: now, time: wall },
            })
        } else {
            self.confirmation
        }
    }
}

/// The clock, turned back if rows that have arrived since `version` show that its hands are ahead. Those rows are dated by
/// their producers' clocks, which do not jump with the cluster's.
fn judged_by_new_rows(clock: PacedClock, table: &Table, version: Version) -> PacedClock {
    let retained = table.spec.retention.max(table.spec.keep.raw).map_or(DAY, |span| span.0);
    let is_ahead = clock.disputed_time(retained).is_some_and(|time| table.has_gained_rows(version, time));
    if is_ahead { clock.turned_back() } else { clock }
}

impl Timers {
    /// Advances the table's clock to `now`, and returns the tick that would commit it.
    fn tick(&mut self, table: &Table, version: Version, now: Instant, wall: Millis, undo: Duration) -> Option<Tick> {
        let committed = table.expiry.clock?;
        // Clocks count whole milliseconds, so the rest is left for the next look.
        let now =
            self.clock.map_or(now, |it| it.read_at + Duration::from_millis((now - it.read_at).as_millis() as u64));
        let reading = |time| Reading { at: now, time };
        let measured = self.measured.unwrap_or(committed.reversible_now());
        let measured = reading(self.clock.map_or(measured, |running| running.measured.time_at(now).max(measured)));
        let hand = self.clock.map_or(committed, |running| running.current).reversible_now();
        let present = hand.max(measured.time);
        let (doubt, judged_at) = match self.clock {
            Some(running) => (running.doubt, running.version),
            None => (Doubt::new(reading(committed.wall()), present), version),
        };
        let doubt = doubt.after(reading(wall), present, table, judged_at);
        let confirmation = self.clock.and_then(|running| running.confirmation_at(table, now, wall));
        let confirmed = confirmation.filter(|it| it.holds_at(now)).map(|it| it.last);
        let believed = confirmed.filter(|_| doubt.is_over(&table.spec, hand)).unwrap_or(measured);
        let leap = wall.saturating_sub(believed.time_at(now));
        let evidence = WallEvidence { leap, is_confirmed: confirmed.is_some() };
        let current = self.clock.map_or(committed.advanced(0, wall), |running| {
            let elapsed = (now - running.read_at).min(MAX_MEASUREMENT);
            // The wall clock may have jumped since the last look, so both of its readings are held against the rows.
            let judged = |clock| judged_by_new_rows(clock, table, running.version);
            let before = judged(running.current);
            let advanced = before.advanced_with(evidence, elapsed.as_millis() as Millis, wall);
            let advanced = judged(if self.forbids_gain {
                advanced.with_gain_up_to(0)
            } else if advanced.has_hardly_gained() {
                advanced
            } else {
                advanced.gaining_within(undo.as_millis() as Millis, before)
            });
            // A clock that has never ticked can be restarted with the very same readings.
            let may_be_restarted = committed.measured() == 0 && table.declared_at != running.declared_at;
            // The time during which our own last tick was being committed counts too.
            let is_ours = !may_be_restarted && [running.committed, running.current].contains(&committed);
            if is_ours {
                advanced
            } else if committed.is_far_behind(running.committed) {
                committed.advanced(0, wall)
            } else {
                committed.with_time_of(advanced).advanced(0, wall)
            }
        });
        let is_turned_back = self.clock.is_some_and(|running| current.is_far_behind(running.current));
        self.clock = Some(RunningClock {
            committed,
            current,
            read_at: now,
            version,
            declared_at: table.declared_at,
            // What was measured from a wrong start is void.
            measured: if is_turned_back { Reading { at: now, time: current.reversible_now() } } else { measured },
            confirmation,
            doubt,
        });
        Some(
            table
                .expiry
                .tick(current, if self.awaits_repeats { Tick::ENDLESS_UNDO } else { undo.as_millis() as Millis }),
        )
    }

    /// The measured time that a change of leader would lose.
    fn unrecorded(&self) -> Millis {
        self.clock.map_or(0, |it| it.current.measured() - it.committed.measured())
    }

    fn has_time_to_record(&self) -> bool {
        self.unrecorded() >= RECORD_CLOCKS_EVERY
    }

    /// Whether a rollback window is open, of which the next leader would have to wait out too much again.
    fn has_window_to_record(&self, window: Duration) -> bool {
        let every = (window.as_millis() as Millis / RECORDS_PER_WINDOW).clamp(SECOND, RECORD_CLOCKS_EVERY);
        !self.replacements.is_empty() && self.unrecorded() >= every
    }

    /// Whether the clock has been turned back, which the next leader must not miss.
    fn has_turned_back(&self) -> bool {
        self.clock.is_some_and(|it| it.current.is_far_behind(it.committed))
    }

    /// The ops that end the rollback windows which have run out.
    fn finalise(&mut self, table: &Table, now: Instant, window: Duration) -> Vec<TableOp> {
        let restorable = table.tombstones.iter().filter(|tombstone| tombstone.is_restorable());
        let first_seen = |version| self.replacements.get(&version).copied().unwrap_or(now);
        self.replacements = restorable.map(|tombstone| (tombstone.version, first_seen(tombstone.version))).collect();
        let recorded = |version| table.replacement_ages.get(version).map_or(0, |age| age.millis() as u64);
        let watched = |version, seen: Instant| (now - seen).max(Duration::from_millis(recorded(version)));
        let ended = self
            .replacements
            .iter()
            .filter(|(version, seen)| !self.awaits_repeats && watched(*version, **seen) >= window);
        ended.map(|(version, _)| TableOp::Finalise(*version)).collect()
    }

    /// What operators are told if the table's clock is far behind the wall clock.
    fn problem(&self, spec: &TableSpec) -> Option<String> {
        let clock = self.clock?.current;
        let deletes_rows = spec.retention.or(spec.keep.raw).is_some();
        let (what, lag) = if spec.needs_clock() && clock.lag() >= NOTABLE_LAG {
            ("expiry", clock.lag())
        } else if deletes_rows && clock.irreversible_lag() >= NOTABLE_DELETION_LAG {
            ("the deletion of old rows", clock.irreversible_lag())
        } else {
            return None;
        };
        Some(format!(
            "{what} is {} s behind the wall clock, after an outage or a jump of the clocks; check the \
             clocks, and to end the wait run `baton table set-clock {} TIME` with the true time",
            lag / SECOND,
            spec.name
        ))
    }
}

/// The latest time from which an update may restart the table's clock. A wall clock that is ahead of it may have leapt.
pub(crate) fn latest_restart(term: &Term, table: TableId) -> Option<Millis> {
    let committed = term.catalog().tables.get(&table)?.expiry.clock?.latest_restart(0);
    let running = term.clocks.lock().get(&table).copied();
    let running = running
        .map(|(clock, read_at)| clock.latest_restart(read_at.elapsed().min(MAX_MEASUREMENT).as_millis() as Millis));
    running.max(Some(committed))
}

/// Precedes an update that lets rows go sooner. Its sender has judged `spec` by its own clock, so a slow hand that is far
/// ahead of that clock, or of the time that the nodes agree on, must not apply it. The table's clock may not show the dispute
/// yet, since it has only the wall clock's reading of the last tick. Refuses the update if it would show expired rows.
pub(crate) async fn turn_back_for_update(
    term: &Term,
    table: TableId,
    spec: &TableSpec,
    earliest: Millis,
) -> Result<(), CallError> {
    let disputed = || {
        let table = term.catalog().tables.get(&table)?.clone();
        let clock = table.expiry.clock.filter(|clock| clock.is_disputed_by(earliest))?;
        shortens_ages(&table.spec, spec).then_some((table, clock))
    };
    if disputed().is_some() {
        // The heartbeats that count now may have been sent before the clocks were put right.
        sleep(HEARTBEAT_FRESH_FOR).await;
    }
    while let Some((table, clock)) = disputed() {
        let majority = term.members.lock().majority_time(term.env.now(), Instant::now());
        if let Some(majority) = majority {
            let tick = table.expiry.tick(clock.yielding_to(earliest, majority), Tick::ENDLESS_UNDO);
            match term.committer.commit(vec![Op::Table(table.id, TableOp::Tick(tick))]).await {
                // Another tick came first, or the table has been dropped.
                Err(CallError::Refused(_)) => {}
                Ok(catalog) => {
                    return Ok(catalog.tables.get(&table.id).map_or(Ok(()), |it| it.check_new_ages(spec))?);
                }
                Err(unknown) => return Err(unknown),
            }
        }
        sleep(TICK).await;
    }
    Ok(())
}

/// Whether expiry or `keep.raw` has something to commit about stored rows that needs no more time to pass.
pub(crate) fn is_expiry_due(table: &Table, undo: Duration) -> bool {
    let Some(clock) = table.expiry.clock.filter(|_| !table.is_held()) else { return false };
    let tick = table.expiry.tick(clock, undo.as_millis() as Millis);
    let has_segments = |from, to| table.timeline.children(None, Interval::new(from, to)).next().is_some();
    table.is_changed_by(tick) && has_segments(table.expiry.kept_from, table.expiry.visible_from)
        || table.is_closing_changed_by(tick) && has_segments(table.closing.due_before, table.closing.closed_before)
}

/// Whether a restore is at the steps that come before its holds, which end with the start of the ingesters.
pub(crate) async fn is_before_holds(term: &Term) -> bool {
    if !term.replica.has_taken_over() || term.members(Role::Ingester).iter().any(|it| it.liveness == Liveness::Up) {
        return false;
    }
    let looked = timeout(RESTORE_LOOK_TIMEOUT, baton_storage::was_just_restored(&*term.deep, term.env.now())).await;
    !matches!(looked, Ok(Ok(false)))
}

/// Advances every table's clock, and commits whatever has become due by it.
pub(crate) async fn expire(term: Arc<Term>) {
    let mut timers = BTreeMap::<TableId, Timers>::new();
    let mut last_version = term.catalog().version;
    let mut is_restoring = true;
    loop {
        is_restoring = is_restoring && is_before_holds(&term).await;
        let started = Instant::now();
        let catalog = term.catalog();
        timers.retain(|table, _| catalog.tables.contains_key(table));
        let (mut changes, mut ticks) = (Vec::new(), Vec::new());
        for table in catalog.tables.values() {
            let timers = timers.entry(table.id).or_default();
            let (looked_at, format) = (table.clone(), catalog.format);
            let is_untidy = term.env.compute(move || looked_at.is_untidy(format)).await;
            let now = Instant::now();
            timers.awaits_repeats = is_restoring || table.is_held();
            let mut ops = timers.finalise(table, now, term.config.rollback_window);
            if is_untidy {
                ops.push(TableOp::Tidy);
            }
            if !ops.is_empty() {
                changes.push((table.id, ops));
            }
            timers.forbids_gain = catalog.format < Format::V0_4_1;
            timers.measured = term.measured_time.lock().read(table, now, term.env.now());
            let wall = term.members.lock().majority_time(term.env.now(), now);
            let tick = wall.and_then(|wall| timers.tick(table, catalog.version, now, wall, term.config.expiry_undo));
            // Before format 10, any tick makes events too old. The time is committed once the restore has finished the upgrade.
            if let Some(tick) = tick.filter(|_| !is_restoring || catalog.format >= Format::V0_4_1) {
                ticks.push((table, tick));
            }
            term.report(table.id, "expiry", timers.problem(&table.spec));
        }
        let running = timers.iter().filter_map(|(table, it)| it.clock.map(|it| (*table, (it.current, it.read_at))));
        *term.clocks.lock() = running.collect();
        // An idle cluster in which no rows age commits nothing. Time that is lost by that can only delay a later deletion.
        let is_idle = std::mem::replace(&mut last_version, catalog.version) == catalog.version;
        let has_ageing_rows =
            catalog.tables.values().any(|table| table.spec.needs_clock() || table.has_rejects_before(Millis::MAX));
        let is_recording = (has_ageing_rows || !is_idle) && timers.values().any(Timers::has_time_to_record);
        let is_urgent =
            |timers: &Timers| timers.has_turned_back() || timers.has_window_to_record(term.config.rollback_window);
        ticks.retain(|(table, tick)| is_recording || table.is_changed_by(*tick) || is_urgent(&timers[&table.id]));
        changes.extend(ticks.into_iter().map(|(table, tick)| (table.id, vec![TableOp::Tick(tick)])));
        let pause = (4 * started.elapsed()).clamp(PAUSE, MAX_PAUSE);
        // A change that is refused is looked at again in the next round.
        join_all(changes.into_iter().map(|(table, ops)| term.commit(table, ops))).await;
        sleep(pause).await;
    }
}

/// Trims the commits and snapshots that nobody needs. As with files, that waits for the grace period: a backup copies the
/// snapshots first, and needs the commits after them until it has ended.
pub(crate) async fn trim(term: Arc<Term>) {
    let mut trimmed = Version::default();
    loop {
        sleep((term.config.garbage_grace / TRIMS_PER_GRACE).max(PAUSE)).await;
        let Some(old_head) = term.garbage.lock().head_a_grace_ago(Instant::now()) else { continue };
        match timeout(SNAPSHOT_TIMEOUT, term.replica.trim(trimmed..old_head)).await {
            Ok(Ok(through)) => trimmed = through,
            failed => tracing::warn!(?failed, "cannot trim the catalog"),
        }
    }
}

/// Stores snapshots of the catalog, so that replicas start quickly and old commits can be trimmed. This is harmless after
/// the term has ended: a snapshot is of a committed version, and only what snapshots cover is trimmed.
/// `unsnapshotted` is the work of replaying the commits since the last snapshot, in segments touched.
pub(crate) async fn snapshot(term: Arc<Term>, unsnapshotted: Arc<AtomicU64>) {
    let mut last = term.replica.snapshots().await.ok().and_then(|mut it| it.pop()).unwrap_or(Version(0));
    let mut stored_at = Instant::now();
    loop {
        sleep(PAUSE).await;
        let catalog = term.catalog();
        let replay = unsnapshotted.load(Ordering::Relaxed);
        let version = catalog.version;
        let segments: u64 = catalog.tables.values().map(|it| it.timeline.len() as u64).sum();
        let commits = term.config.snapshot_every.max(1).saturating_mul(1 + segments / SEGMENTS_PER_STEP);
        // The first snapshot is made at once. If the commits are lost later, it keeps the cluster from starting again with
        // an empty catalog, which would take all its files for garbage.
        let is_due = last == Version(0)
            || version.0.saturating_sub(last.0) >= commits
            || replay >= REPLAY_SEGMENTS + segments / 20
            || stored_at.elapsed() >= MAX_SNAPSHOT_INTERVAL
            || term.garbage.lock().soon_deletes_files_of(last, Instant::now());
        if !is_due {
            continue;
        }
        if last == version && last > Version(0) {
            // A version has only one snapshot, so this makes another version, and changes nothing.
            _ = term.committer.commit(vec![Op::RaiseFloor(catalog.floor)]).await;
            continue;
        }
        match timeout(SNAPSHOT_TIMEOUT, term.replica.snapshot(catalog)).await {
            Ok(Ok(bytes)) => {
                last = version;
                stored_at = Instant::now();
                unsnapshotted.fetch_sub(replay, Ordering::Relaxed);
                metrics::gauge!("baton_catalog_snapshot_bytes").set(bytes as f64);
            }
            failed => {
                tracing::warn!(%version, ?failed, "cannot store a snapshot of the catalog");
                sleep(10 * PAUSE).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_catalog::{Catalog, Draft};
    use baton_types::{Content, FileId, FileRef, LoadId, SegmentMeta, Span, time::HOUR};

    const START: Millis = 20_000 * DAY;

    /// A table whose clock has started at [`START`], and which has then got a row of this `time`.
    fn table_with_row_at(time: Millis) -> Arc<Table> {
        let (table, load) = (TableId(1), LoadId(1));
        let spec = TableSpec::from_json(r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}]}"#);
        let file = SegmentMeta {
            file: FileRef { id: FileId::default(), bytes: 1, checksum: 0, packed: None },
            decoded_bytes: 1,
            spans: Interval::new(time, time + 1).into(),
            content: Content::Rows { rows: 1, key: None, layout: Default::default() },
            ranges: None,
            tenants: None,
        };
        let mut draft = Draft::new(&Catalog::default(), START, 0);
        draft.add([Op::CreateTable(spec.unwrap().into()), Op::StartClocks(START)]).unwrap();
        let loading = [
            TableOp::BeginLoad { load, replace: None },
            TableOp::Stage { load, files: vec![file] },
            TableOp::FinishLoad { load, files: 1 },
        ];
        draft.add(loading.map(|op| Op::Table(table, op))).unwrap();
        draft.catalog().tables[&table].clone()
    }

    #[test]
    fn rows_of_the_present_let_hiding_make_up_for_a_long_outage_or_a_suspension() {
        let (wall, started) = (START + 3 * DAY, Instant::now());
        for first_reading in [wall, START] {
            for (time, gained) in [(wall, 20 * SECOND), (START, 10_100), (wall + DAY, 10_100)] {
                let (table, mut timers) = (table_with_row_at(time), Timers::default());
                timers.measured = Some(first_reading);
                timers.tick(&table, Version(0), started, first_reading, Duration::ZERO);
                timers.measured = Some(wall);
                timers.tick(&table, Version(1), started + Duration::from_secs(10), wall, Duration::ZERO);
                let clock = timers.clock.unwrap().current;
                assert_eq!((clock.reversible_now(), clock.irreversible_now()), (START + gained, START + 10_100));
            }
        }
    }

    /// Runs a table with a retention of an hour for three. `ahead` says by how much the wall clock and the newest row are
    /// ahead of the measured time at each moment. Returns when hiding first hurries.
    fn hurries_after(ahead: impl Fn(Millis) -> [Millis; 2]) -> Option<Millis> {
        let (started, mut timers) = (Instant::now(), Timers::default());
        (0..3 * HOUR).step_by(10_000).find(|&elapsed| {
            let [wall, row] = ahead(elapsed).map(|ahead| START + elapsed + ahead);
            let mut table = Table::clone(&table_with_row_at(row));
            table.spec = TableSpec { retention: Some(Span(HOUR)), ..TableSpec::clone(&table.spec) }.into();
            timers.tick(&table, Version(0), started + Duration::from_millis(elapsed as u64), wall, Duration::ZERO);
            timers.clock.unwrap().current.reversible_now() > START + elapsed + elapsed / 100
        })
    }

    #[test]
    fn time_that_nobody_measured_is_made_up_for_once_the_rows_from_before_it_have_expired() {
        for gap in [HOUR, 3 * DAY, 365 * DAY] {
            for at in [0, 30 * MINUTE] {
                let hurries = hurries_after(|elapsed| if elapsed < at { [0, 0] } else { [gap, gap] }).unwrap();
                assert!((HOUR..HOUR + 5 * MINUTE).contains(&(hurries - at)), "{hurries}");
            }
        }
    }

    #[test]
    fn rows_that_have_only_gone_cold_are_still_in_doubt() {
        let doubt = Doubt::new(Reading { at: Instant::now(), time: START }, START);
        let mut spec = TableSpec::clone(&table_with_row_at(START).spec);
        (spec.retention, spec.keep.local, spec.keep.raw) = (None, Some(Span(HOUR)), Some(Span(HOUR)));
        assert!(!doubt.is_over(&spec, START + DAY));
        spec.retention = Some(Span(2 * HOUR));
        assert!(doubt.is_over(&spec, START + DAY));
    }

    #[test]
    fn rare_rows_of_the_measured_time_or_a_second_leap_keep_hiding_from_hurrying() {
        assert_eq!(hurries_after(|elapsed| [DAY, if elapsed % (50 * MINUTE) == 0 { 0 } else { DAY }]), None);
        assert_eq!(hurries_after(|elapsed| if elapsed < 50 * MINUTE { [DAY; 2] } else { [2 * DAY; 2] }), None);
    }

    #[test]
    fn a_clock_that_is_restarted_with_the_same_readings_measures_anew() {
        let (started, mut timers) = (Instant::now(), Timers::default());
        let table = table_with_row_at(START);
        let mut updated = Table::clone(&table);
        updated.declared_at = Version(2);
        for (second, table, version, measured) in
            [(0, &*table, 1, 0), (5, &*table, 1, 5), (6, &updated, 2, 0), (7, &updated, 2, 1)]
        {
            let (now, wall) = (started + Duration::from_secs(second), START + second as Millis * SECOND);
            timers.tick(table, Version(version), now, wall, Duration::ZERO);
            assert_eq!(timers.clock.unwrap().current.measured(), measured * SECOND);
        }
    }

    #[test]
    fn a_running_clock_does_not_give_a_slow_hand_back_the_time_that_an_update_took() {
        let (started, mut timers, earliest) = (Instant::now(), Timers::default(), START - DAY);
        let mut table = Table::clone(&table_with_row_at(START));
        timers.tick(&table, Version(1), started, START, Duration::ZERO);
        table.expiry.clock = table.expiry.clock.map(|clock| clock.yielding_to(earliest, START));
        timers.tick(&table, Version(2), started + Duration::from_secs(1), START + SECOND, Duration::ZERO);
        let clock = timers.clock.unwrap().current;
        assert_eq!((clock.reversible_now(), clock.irreversible_now()), (START, earliest));
    }

    #[test]
    fn fractions_of_a_millisecond_add_up() {
        let (table, started, mut timers) = (table_with_row_at(START), Instant::now(), Timers::default());
        for look in 0..=1_000 {
            let elapsed = Duration::from_micros(500_500) * look;
            timers.tick(&table, Version(1), started + elapsed, START + elapsed.as_millis() as Millis, Duration::ZERO);
        }
        assert_eq!(timers.clock.unwrap().current.measured(), 500_500);
    }

    #[test]
    fn one_row_does_not_keep_a_leap_confirmed() {
        let (wall, started) = (START + 365 * DAY, Instant::now());
        let (table, mut timers) = (table_with_row_at(wall), Timers::default());
        timers.tick(&table, Version(0), started, wall, Duration::ZERO);
        for second in 1..=100 {
            let now = started + Duration::from_secs(second);
            timers.tick(&table, Version(9), now, wall + second as Millis * SECOND, Duration::ZERO);
        }
        assert!(timers.clock.unwrap().current.reversible_now() <= START + 102 * SECOND);
    }

    #[test]
    fn rows_of_its_own_time_show_that_a_wall_clock_which_went_back_is_right() {
        let wall = START - 365 * DAY;
        for (time, is_turned_back) in [(wall, true), (START, false), (0, false)] {
            let behind = PacedClock::starting_at(START).advanced(SECOND, wall);
            let judged = judged_by_new_rows(behind, &table_with_row_at(time), Version(0));
            assert_eq!(judged.advanced(SECOND, START).irreversible_now() < START - DAY, is_turned_back);
        }
    }
}

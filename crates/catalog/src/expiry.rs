//! Retention: which of a table's time has expired, and which of that can still be brought back.
//!
//! ```text
//! ── deleted ── kept_from ── hidden, and can be brought back ── visible_from ── visible ──►
//!                                └─ accepted_from: an older event is counted as too old, and not stored
//! ```
//!
//! Queries start at `visible_from`. Jobs and garbage collection start at `kept_from`, so no job leaves out rows that may
//! come back. All three follow a [`PacedClock`], and move back when it does or when the retention is lengthened.
//! But a wall clock that goes back does not by itself show rows that have expired by measured time.

use crate::{
    Cause, PacedClock, Reach, Refusal, Table, Tombstone,
    closing::{day_of, midnight_before},
    commit::{Step, require},
};
use baton_types::{
    Format, Interval, Intervals, Millis, SegmentMeta, Span, TableSpec, Version, format::Since0_3_1, scan::Filter,
    shaping::Decoding, time,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The undo period is timed in this many steps, so rows may be kept longer than it by one of them.
const UNDO_STEPS: Millis = 32;

/// A table's clock and its retention horizons. Invariant: `kept_from <= accepted_from <= visible_from`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Expiry {
    /// The clock runs even while no rows age, so that a later retention need not believe the wall clock. It is absent
    /// only within a commit, until [`crate::Op::StartClocks`].
    pub clock: Option<PacedClock>,
    /// The clock that is to be restarted, while `clock` is absent.
    stopped_clock: Option<PacedClock>,
    /// Counts the changes of this state, so that a [`Tick`] is never applied to another than it was made from.
    revision: u64,
    /// Queries do not see rows before this time.
    pub visible_from: Millis,
    /// Ingesters do not store events before this time.
    pub accepted_from: Millis,
    /// Rows before this time are deleted for good.
    pub kept_from: Millis,
    /// Raw rows before this are cold: see [`Table::is_cold`]. It is independent of the other horizons.
    pub local_from: Millis,
    /// `accepted_from` as of the last change of the retention. Older rows were judged by another retention. Younger ones
    /// that `accepted_from` has passed since merely aged on their way to a commit: they are stored, and then expire.
    accepted_when_declared: Millis,
    /// Oldest first. Invariant: each `before` is above `kept_from`, and at most `accepted_from`.
    hidden: Vec<HiddenSince>,
    /// `accepted_from` and `visible_from` as of the last change of how they are rounded. No horizon is rounded down past
    /// them, unless their day has a leaf.
    #[serde(with = "Since0_3_1")]
    reached: Option<[Millis; 2]>,
}

/// All rows before `before` have been hidden, and too old by [`PacedClock::irreversible_now`], without a break since the
/// clock had `measured` this much.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct HiddenSince {
    before: Millis,
    measured: Millis,
}

/// A coordinator's report that time has passed for a table.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tick {
    revision: u64,
    clock: PacedClock,
    /// How long rows stay hidden before they are deleted.
    undo: Millis,
}

impl Default for Expiry {
    fn default() -> Self {
        let never = Interval::ALL.from;
        Self {
            clock: None,
            stopped_clock: None,
            revision: 0,
            visible_from: never,
            accepted_from: never,
            kept_from: never,
            local_from: never,
            accepted_when_declared: never,
            hidden: Vec::new(),
            reached: None,
        }
    }
}

/// Where the retained time starts in a table that is created at the time `now`.
pub fn first_retained(spec: &TableSpec, now: Millis) -> Millis {
    Rules { spec, closed_end: Interval::ALL.from, reached: None }.retained_from(now)
}

impl Tick {
    /// The undo period of a tick that must delete nothing, and from format 10 on make no event too old.
    pub const ENDLESS_UNDO: Millis = Millis::MAX;
}

/// Whether rows, or raw rows, go sooner under `next`.
pub fn shortens_ages(before: &TableSpec, next: &TableSpec) -> bool {
    let is_shorter = |old: Option<Span>, new: Option<Span>| new.is_some_and(|new| old.is_none_or(|old| new < old));
    is_shorter(before.retention, next.retention) || is_shorter(before.keep.raw, next.keep.raw)
}

/// The settings from which a table's horizons are computed.
#[derive(Clone, Copy)]
struct Rules<'a> {
    spec: &'a TableSpec,
    /// The end of the last closed day.
    closed_end: Millis,
    reached: Option<[Millis; 2]>,
}

impl Rules<'_> {
    /// Where the retained time starts at the time `now`. Whole chunks expire.
    fn retained_from(self, now: Millis) -> Millis {
        let has_expired = |border: &Millis| self.spec.retention.is_some_and(|age| *border <= now.saturating_sub(age.0));
        let reached = self.reached.into_iter().flatten().filter(has_expired);
        reached.fold(self.sparing_closed_days(self.horizon_of(self.spec.retention, now)), Millis::max)
    }

    /// The start of the chunk that has the time `age` before `now`.
    fn horizon_of(self, age: Option<Span>, now: Millis) -> Millis {
        let Some(age) = age else { return Interval::ALL.from };
        let oldest = now.saturating_sub(age.0).clamp(Interval::ALL.from, Interval::ALL.to);
        (oldest - oldest.rem_euclid(self.spec.chunk.0)).max(Interval::ALL.from)
    }

    /// A day that is closed, or that may yet close, expires whole, since its summaries cannot lose a part of it.
    fn sparing_closed_days(self, horizon: Millis) -> Millis {
        if self.spec.keep.raw.is_some() || horizon < self.closed_end { midnight_before(horizon) } else { horizon }
    }
}

impl Expiry {
    /// Makes a tick. `clock` must be this state's own, advanced by time that was measured after the state was read.
    pub fn tick(&self, clock: PacedClock, undo: Millis) -> Tick {
        Tick { revision: self.revision, clock, undo }
    }

    /// The state after a tick.
    fn after(&self, Tick { clock, undo, .. }: Tick, rules: Rules) -> Self {
        let mut next = self.clone();
        let measured = clock.measured();
        // What this very tick hides is timed from the next one, since its commit is later than its clock.
        let timed_before = self.hidden.last().map_or(self.kept_from, |last| last.before);
        let is_new_step = self.hidden.last().is_none_or(|it| measured.saturating_sub(it.measured) >= undo / UNDO_STEPS);
        if is_new_step && timed_before < self.accepted_from {
            next.hidden.push(HiddenSince { before: self.accepted_from, measured });
        }
        next.follow(Some(clock), rules);
        let due = next.hidden.iter().take_while(|it| measured.saturating_sub(it.measured) >= undo).count();
        if let Some(newest_due) = next.hidden.drain(..due).next_back() {
            next.kept_from = newest_due.before;
        }
        next
    }

    /// Puts the horizons where this clock and retention have them.
    fn follow(&mut self, clock: Option<PacedClock>, rules: Rules) {
        self.revision = self.revision.wrapping_add(1);
        self.stopped_clock = self.clock.or(self.stopped_clock).filter(|_| clock.is_none());
        self.clock = clock;
        self.reached = rules.reached;
        let local_from = |clock: PacedClock| rules.horizon_of(rules.spec.keep.local, clock.reversible_now());
        self.local_from = self.clock.map_or(Interval::ALL.from, local_from);
        let horizon = |now: Option<Millis>| now.map_or(Interval::ALL.from, |now| rules.retained_from(now));
        self.visible_from = horizon(self.clock.map(PacedClock::reversible_now));
        self.accepted_from = horizon(self.clock.map(PacedClock::irreversible_now));
        self.accepted_when_declared = self.accepted_when_declared.min(self.accepted_from);
        if self.accepted_from < self.kept_from {
            self.kept_from = Interval::ALL.from;
        }
        // Rows that come back get a whole undo period when they are next hidden.
        for hidden in &mut self.hidden {
            hidden.before = rules.sparing_closed_days(hidden.before.min(self.accepted_from));
        }
        self.hidden.dedup_by_key(|it| it.before);
        self.hidden.retain(|it| it.before > self.kept_from);
    }

    /// Whether the file has rows that were let in under a longer retention than the table has now.
    pub(crate) fn was_outdated_by_retention(&self, file: &SegmentMeta) -> bool {
        file.spans.hull().from < self.accepted_when_declared
    }
}

impl Table {
    /// The time that has not expired, which is what queries see.
    pub fn retained(&self) -> Interval {
        Interval::new(self.expiry.visible_from, Interval::ALL.to)
    }

    /// The time whose rows are visible or can be brought back, which is what jobs must carry over.
    pub fn kept(&self) -> Interval {
        Interval::new(self.expiry.kept_from, Interval::ALL.to)
    }

    /// Whether a file touches the part of `time` that has expired, and can be brought back.
    pub fn may_have_hidden_rows_in(&self, time: Interval) -> bool {
        self.may_have_rows_between(time.from.max(self.expiry.kept_from), time.to.min(self.expiry.visible_from))
    }

    /// Whether a file of raw rows touches `time`.
    pub fn may_have_raw_rows_in(&self, time: Interval) -> bool {
        let raw = self.timeline.descendants(None, time).into_iter().filter(|it| !it.is_summary()).map(|it| &it.file);
        raw.chain(self.files_in_tails()).any(|file| file.spans.overlaps(time))
    }

    fn files_in_tails(&self) -> impl Iterator<Item = &SegmentMeta> {
        self.tails.iter().flat_map(|tail| &tail.entries).flat_map(|entry| &entry.files)
    }

    fn may_have_rows_between(&self, from: Millis, to: Millis) -> bool {
        if to <= from {
            return false;
        }
        let time = Interval::new(from, to);
        self.timeline
            .children(None, time)
            .map(|it| &it.file)
            .chain(self.files_in_tails())
            .any(|file| file.spans.overlaps(time))
    }

    fn expiry_after(&self, tick: Tick) -> Expiry {
        let mut next = self.expiry.after(tick, self.expiry_rules());
        // Events do not become too old while a restore keeps them waiting. Earlier releases replay a tick without that.
        if self.is_held() || tick.undo == Tick::ENDLESS_UNDO && self.spec.decoding >= Decoding::V0_4_1 {
            next.accepted_from = next.accepted_from.min(self.expiry.accepted_from);
        }
        self.keeping_expired_rows_hidden(next)
    }

    /// Keeps `visible_from` from moving back over rows that have expired by the clock's start and measured time. If rows
    /// would come back that were too old at that start already, it may be the start that was wrong, so all come back.
    /// Rows in the wall clock's future do not count for that, since they do not bear it out.
    fn keeping_expired_rows_hidden(&self, next: Expiry) -> Expiry {
        let Some(clock) = next.clock.filter(|_| self.spec.decoding >= Decoding::V0_4_1) else { return next };
        let (rules, measured) = (self.expiry_rules(), clock.measured_time());
        let held = rules.retained_from(measured.end).min(self.expiry.visible_from);
        let retained_at_start = rules.retained_from(measured.start);
        let shows_expired_rows = self.may_have_rows_between(next.visible_from, held);
        let is_borne_out = || self.may_have_rows_between(next.visible_from, retained_at_start.min(clock.wall()));
        if shows_expired_rows && !is_borne_out() {
            return Expiry { visible_from: held, ..next };
        }
        next
    }

    fn expiry_rules(&self) -> Rules<'_> {
        // A leaf cannot lose a part of a day.
        let for_leaves = |border| {
            if self.rolled_up_days(day_of(border)).contains(border) { midnight_before(border) } else { border }
        };
        Rules {
            spec: &self.spec,
            closed_end: self.closing.end(),
            reached: self.expiry.reached.map(|it| it.map(for_leaves)),
        }
    }

    /// The days in which a horizon has stopped since before the table had `keep.raw`. They stay raw until they have expired.
    pub fn partly_expired_days(&self) -> Intervals {
        let horizons = [self.expiry.kept_from, self.expiry.accepted_from, self.expiry.visible_from];
        horizons.into_iter().filter(|it| *it > midnight_before(*it).max(Interval::ALL.from)).map(day_of).collect()
    }

    /// Where the retained time would start at the time `now`, if the table were declared as `spec`.
    pub fn retained_from(&self, spec: &TableSpec, now: Millis) -> Millis {
        let mut rules = Rules { spec, ..self.expiry_rules() };
        // Taking `keep.raw` out reopens the days that have no leaf, and those no longer expire whole.
        if self.spec.keep.raw.is_some() && spec.keep.raw.is_none() {
            let rolled_up = self.rolled_up_days(Interval::ALL);
            rules.closed_end = rolled_up.iter().map(|days| days.to).max().unwrap_or(Interval::ALL.from);
        }
        rules.retained_from(now)
    }

    /// Whether the tick would do more than record the time.
    pub fn is_changed_by(&self, tick: Tick) -> bool {
        let Expiry { clock, revision, .. } = self.expiry;
        Expiry { clock, revision, ..self.expiry_after(tick) } != self.expiry || self.is_closing_changed_by(tick)
    }

    pub fn is_closing_changed_by(&self, tick: Tick) -> bool {
        self.closing_after_tick(tick.clock, tick.undo, Version::default()) != *self.closing
    }

    pub(crate) fn start_clock(&mut self, wall: Millis, step: &mut Step) -> Result<(), Refusal> {
        let clock = self.expiry.stopped_clock.map_or(PacedClock::starting_at(wall), |it| it.restarted_at(wall));
        self.replace_clock(clock, step).map(|()| self.note_changed_keys(step.version))
    }

    /// An operator says that it is `now` or later. A slip of theirs cannot take the clock beyond the leader's own.
    pub(crate) fn set_clock(&mut self, now: Millis, step: &mut Step) -> Result<(), Refusal> {
        let clock = self.expiry.clock.ok_or_else(|| Refusal::Stale("the table's clock has not started".into()))?;
        let Expiry { accepted_from, accepted_when_declared, .. } = self.expiry;
        self.replace_clock(clock.set_forward(now.min(step.at)), step)?;
        // As with a tick. The retention may be one that a repeated update is about to lengthen.
        if self.is_held() {
            self.expiry.accepted_from = self.expiry.accepted_from.min(accepted_from);
            self.expiry.accepted_when_declared = self.expiry.accepted_when_declared.min(accepted_when_declared);
        }
        Ok(())
    }

    fn replace_clock(&mut self, clock: PacedClock, step: &mut Step) -> Result<(), Refusal> {
        self.closing = Arc::new(self.closing_at(Some(clock), false, step.version));
        self.apply_retention(Some(clock), step)
    }

    /// Moves the horizons after the retention, or the chunk that rounds it, has changed.
    pub(crate) fn apply_retention(&mut self, clock: Option<PacedClock>, step: &mut Step) -> Result<(), Refusal> {
        let mut next = self.expiry.clone();
        next.follow(clock, self.expiry_rules());
        next.accepted_when_declared = next.accepted_from;
        self.set_expiry(self.keeping_expired_rows_hidden(next), step)
    }

    /// Shorter ages turn a disputed clock back. That is refused if it would show expired rows, none of which bears the wall
    /// clock out: either clock may be the wrong one.
    pub fn check_new_ages(&self, next: &TableSpec) -> Result<(), Refusal> {
        let disputed = self.expiry.clock.filter(|clock| clock.is_disputed() && shortens_ages(&self.spec, next));
        let Some(wall) = disputed.map(PacedClock::wall) else { return Ok(()) };
        let shown_from = self.retained_from(next, wall).max(self.retained_from(&self.spec, wall));
        require!(
            !self.may_have_rows_between(shown_from, self.expiry.visible_from),
            Stale,
            "the nodes' clocks say {}, which is far behind the table's, so expired rows would show again; put the clocks right, \
             or if they are, try again once the table has got a row of the present",
            time::format(wall)
        );
        Ok(())
    }

    /// Updates closing and expiry after the table has been declared anew, in place of `before`. See
    /// [`Self::closing_at`] for `has_new_list`.
    pub(crate) fn apply_ages(
        &mut self,
        before: &TableSpec,
        has_new_list: bool,
        step: &mut Step,
    ) -> Result<(), Refusal> {
        // A grain changes which rolled-up rows a window has.
        if before.keep.grain.is_some() != self.spec.keep.grain.is_some() && !self.closing.closed.is_empty() {
            self.changes.rewritten(step.version, Interval::new(Interval::ALL.from, self.closing.end()).into());
        }
        // When a table first gets a retention, its clock restarts from the time that the leader has run it on to, since an
        // idle cluster commits none. A clock that has been closing days runs on instead, since it is timing their undo period.
        let was_closing = before.keep.raw.is_some() && self.spec.keep.raw.is_some();
        let begins_to_age = self.spec.needs_clock() && !before.needs_clock();
        let restarts_clock =
            begins_to_age || before.retention.is_some() != self.spec.retention.is_some() && !was_closing;
        let mut clock = self.expiry.clock.filter(|_| !restarts_clock);
        // The sender has judged the new ages by the wall clock, so a slow hand that is far ahead of it must not apply them.
        let ages = |spec: &TableSpec| (spec.retention, spec.keep.raw);
        let may_delete_more = if step.format >= Format::V0_4_1 {
            shortens_ages(before, &self.spec)
        } else {
            ages(before) != ages(&self.spec)
        };
        if may_delete_more && step.format >= Format::V0_3_1 {
            clock = clock.map(|it| if it.is_disputed() { it.turned_back() } else { it });
        }
        self.closing = Arc::new(self.closing_at(clock, has_new_list, step.version));
        let rounding = |spec: &TableSpec| (spec.chunk, spec.keep.raw.is_some());
        if rounding(before) != rounding(&self.spec) && step.format >= Format::V0_3_1 {
            self.expiry.reached = Some([self.expiry.accepted_from, self.expiry.visible_from]);
        }
        if (before.retention, before.chunk) != (self.spec.retention, self.spec.chunk) {
            self.apply_retention(clock, step)
        } else if before.keep != self.spec.keep {
            let mut next = self.expiry.clone();
            next.follow(clock, self.expiry_rules());
            self.set_expiry(self.keeping_expired_rows_hidden(next), step)
        } else {
            Ok(())
        }
    }

    pub(crate) fn tick(&mut self, tick: Tick, step: &mut Step) -> Result<(), Refusal> {
        let is_current = self.expiry.clock.is_some() && self.expiry.revision == tick.revision;
        require!(is_current, Stale, "the table's retention or clock has changed meanwhile");
        let elapsed = tick.clock.measured().saturating_sub(self.expiry.clock.map_or(0, PacedClock::measured));
        if step.format >= Format::V0_3_1 {
            self.age_rejects(elapsed, step);
        }
        if step.format >= Format::V0_4_1 {
            let before = std::mem::take(&mut self.replacement_ages);
            for replacement in self.tombstones.iter().filter(|it| it.is_restorable()) {
                let mut age = before.get(&replacement.version).copied().unwrap_or_default();
                age.add(elapsed);
                self.replacement_ages.insert(replacement.version, age);
            }
        }
        self.closing = Arc::new(self.closing_after_tick(tick.clock, tick.undo, step.version));
        self.set_expiry(self.expiry_after(tick), step)
    }

    fn set_expiry(&mut self, next: Expiry, step: &mut Step) -> Result<(), Refusal> {
        let before = std::mem::replace(&mut self.expiry, next);
        if self.expiry.kept_from < before.kept_from {
            self.delete_expired(before.kept_from, step)?;
        }
        // Hiding rows is not among the `changes`, since every query leaves out the expired time before it looks at a
        // cache. Bringing them back is, so that nothing which was computed without them is used for their time.
        if self.expiry.visible_from < before.visible_from {
            self.changes.rewritten(step.version, Interval::new(self.expiry.visible_from, before.visible_from).into());
        }
        if self.expiry.kept_from > before.kept_from { self.tidy(step) } else { Ok(()) }
    }

    /// For deleted time that the retention covers again. Some of its rows are gone and others are still in files. None may come
    /// back, so a tombstone takes over from the horizon. It spares the rows that arrive from now on.
    pub(crate) fn delete_expired(&mut self, border: Millis, step: &Step) -> Result<(), Refusal> {
        self.require_own_version(step)?;
        let interval = Interval::new(Interval::ALL.from, border);
        let filter = Arc::new(Filter::TRUE);
        self.note_removal(step.version, step.version, interval, filter.clone(), step.format);
        self.add_tombstone(Tombstone {
            version: step.version,
            at: step.at,
            interval,
            filter,
            fence: self.fence(),
            cause: Cause::Expired,
            reach: Reach::whole(interval),
            corrections: None,
            forgetting: None,
        });
        Ok(())
    }

    /// The refusal of a load's file whose oldest rows have expired.
    pub(crate) fn too_old_to_load(&self, file: &SegmentMeta) -> Refusal {
        let (oldest, horizon) = (time::format(file.spans.hull().from), time::format(self.expiry.visible_from));
        Refusal::Invalid(format!(
            "the load has rows from {oldest}, and the table's retention keeps none before {horizon}; leave those out or \
             lengthen the retention, and check that times are in milliseconds, not seconds"
        ))
    }
}

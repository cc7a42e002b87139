//! Holds the horizons of expiry against the true time, which no node knows.

use super::{Violation, ensure};
use crate::{clients::TABLE, scenario::EXPIRY_UNDO};
use baton_catalog::{Catalog, Commit, Op, Table, TableOp};
use baton_types::{Interval, Intervals, Level, Millis};

pub const CLOCKS: &str = "no clock destroys rows";

/// What has become of one table's horizons. All times of the checker's own are true ones.
#[derive(Default)]
pub struct Horizons {
    /// When the table was created, and what the cluster's clocks said then.
    created: Option<(Millis, Millis)>,
    /// While the table needs its clock: when that was started, and what the cluster's clocks said then.
    started: Option<(Millis, Millis)>,
    /// When the start of the visible time moved, and where to.
    visible_from: Vec<(Millis, Millis)>,
    kept_from: Option<Millis>,
    /// When the end of the closed days moved, and where to.
    closed_before: Vec<(Millis, Millis)>,
    due_before: Option<Millis>,
    /// The days in which a horizon has stood while the table had no `keep.raw`.
    cut_without_keep_raw: Intervals,
}

fn days_cut_by_horizons(table: &Table) -> impl Iterator<Item = Interval> {
    let horizons = [table.expiry.kept_from, table.expiry.accepted_from, table.expiry.visible_from];
    horizons.into_iter().filter_map(|horizon| Some(Level::Day.grain().bucket(horizon)).filter(|day| day.from < horizon))
}

/// Whether a horizon, which moved at these times to these places, has been at least `floor` for the whole undo period.
fn has_stayed_at_or_above(moves: &[(Millis, Millis)], floor: Millis, now: Millis) -> bool {
    let undo_began = now - EXPIRY_UNDO.as_millis() as Millis;
    let in_force_then = moves.partition_point(|(at, _)| *at <= undo_began).saturating_sub(1);
    moves[in_force_then..].iter().all(|(_, horizon)| floor <= *horizon)
}

pub fn kept_from(catalog: &Catalog) -> Option<Millis> {
    catalog.table(TABLE).map(|table| table.kept().from)
}

/// How far rows have expired for good before any of a commit's updates. One commit can make an expiry final and then lengthen the
/// retention, which no version shows.
pub fn furthest_kept_from(before: &Catalog, commit: &Commit) -> Option<Millis> {
    let is_update = |op: &Op| matches!(op, Op::Table(_, TableOp::Update(_) | TableOp::UpdateIfUnchanged { .. }));
    let before_updates = (1..commit.ops.len()).filter(|at| is_update(&commit.ops[*at])).map(|at| {
        let start = Commit { ops: commit.ops[..at].to_vec(), ..commit.clone() };
        kept_from(&before.apply(start).expect("the start of a commit applies too"))
    });
    before_updates.fold(kept_from(before), Ord::max)
}

impl Horizons {
    /// Takes the table after a commit during which it had no `keep.raw`, if only between two of its operations.
    pub fn note_without_keep_raw(&mut self, table: &Table) {
        self.cut_without_keep_raw = self.cut_without_keep_raw.iter().chain(days_cut_by_horizons(table)).collect();
    }

    /// The days that may stay raw: a horizon stood in them before the table got `keep.raw`, and one still does.
    pub fn partly_expired_days(&self, table: &Table) -> Intervals {
        days_cut_by_horizons(table).collect::<Intervals>().intersect(&self.cut_without_keep_raw)
    }

    /// Takes each version of the table in turn, as soon as any node knows it.
    pub fn check(&mut self, table: &Table, now: Millis) -> Result<(), Violation> {
        let expiry = &table.expiry;
        if self.visible_from.last().is_none_or(|(_, from)| *from != expiry.visible_from) {
            self.visible_from.push((now, expiry.visible_from));
        }
        self.check_kept_from(expiry.kept_from, now)?;
        self.check_closing(table, now)?;

        let clock = expiry.clock.ok_or(Violation { checker: CLOCKS, what: "the table has no clock".into() })?;
        // No later start may believe the wall clock for what cannot be undone.
        let (created_at, first_wall) = *self.created.get_or_insert((now, clock.irreversible_now()));
        let (aged, age) = (clock.irreversible_now() - first_wall, now - created_at);
        ensure!(aged <= age + age / 100, CLOCKS, "rows have aged by {aged} ms in the table's {age} ms");
        if !table.spec.needs_clock() {
            self.started = None;
            return Ok(());
        }
        if clock.measured() == 0 && self.started.is_none_or(|(_, wall)| wall < clock.reversible_now()) {
            self.started = Some((now, clock.reversible_now()));
        }
        let (started_at, wall) = self.started.expect("a clock starts with nothing measured");
        if let Some(raw) = table.spec.keep.raw {
            let (closed, elapsed) = (table.closing.closed_before - (wall - raw.0), now - started_at);
            ensure!(closed <= elapsed + elapsed / 100, CLOCKS, "{closed} ms have been closed in {elapsed} ms");
        }
        let Some(retention) = table.spec.retention else { return Ok(()) };
        let (first_horizon, elapsed) = (wall - retention.0, now - started_at);
        let (hidden, refused) = (expiry.visible_from - first_horizon, expiry.accepted_from - first_horizon);
        ensure!(hidden <= 2 * elapsed, CLOCKS, "expiry has hidden {hidden} ms of rows in {elapsed} ms");
        ensure!(refused <= elapsed + elapsed / 100, CLOCKS, "{refused} ms have become too old in {elapsed} ms");
        Ok(())
    }

    pub fn check_kept_from(&mut self, kept_from: Millis, now: Millis) -> Result<(), Violation> {
        if self.kept_from.replace(kept_from).is_some_and(|before| before < kept_from) {
            let was_hidden = has_stayed_at_or_above(&self.visible_from, kept_from, now);
            ensure!(was_hidden, CLOCKS, "rows before {} go, and have not been hidden for long", kept_from);
        }
        Ok(())
    }

    fn check_closing(&mut self, table: &Table, now: Millis) -> Result<(), Violation> {
        let (closed_before, due_before) = (table.closing.closed_before, table.closing.due_before);
        if self.closed_before.last().is_none_or(|(_, before)| *before != closed_before) {
            self.closed_before.push((now, closed_before));
        }
        if self.due_before.replace(due_before).is_some_and(|earlier| earlier < due_before) {
            let was_closed = has_stayed_at_or_above(&self.closed_before, due_before, now);
            ensure!(was_closed, CLOCKS, "raw rows before {due_before} go, and have not been closed for long");
        }
        Ok(())
    }
}

//! Holds the horizons of expiry against the true time, which no node knows.

use super::{Violation, ensure};
use crate::scenario::EXPIRY_UNDO;
use baton_catalog::Table;
use baton_types::Millis;

pub const CLOCKS: &str = "no clock destroys rows";

/// What has become of one table's horizons. All times of the checker's own are true ones.
#[derive(Default)]
pub struct Horizons {
    /// While the table has a retention: when it was set, and what the cluster's clocks said then.
    started: Option<(Millis, Millis)>,
    /// When the start of the visible time moved, and where to.
    visible_from: Vec<(Millis, Millis)>,
    kept_from: Option<Millis>,
}

impl Horizons {
    /// Takes each version of the table in turn, as soon as any node knows it.
    pub fn check(&mut self, table: &Table, now: Millis) -> Result<(), Violation> {
        let expiry = &table.expiry;
        if self.visible_from.last().is_none_or(|(_, from)| *from != expiry.visible_from) {
            self.visible_from.push((now, expiry.visible_from));
        }
        if self.kept_from.replace(expiry.kept_from).is_some_and(|before| before < expiry.kept_from) {
            let undo_began = now - EXPIRY_UNDO.as_millis() as Millis;
            let in_force_then = self.visible_from.partition_point(|(at, _)| *at <= undo_began).saturating_sub(1);
            let was_hidden = self.visible_from[in_force_then..].iter().all(|(_, from)| expiry.kept_from <= *from);
            ensure!(was_hidden, CLOCKS, "rows before {} go, and have not been hidden for long", expiry.kept_from);
        }

        let (Some(retention), Some(clock)) = (table.spec.retention, expiry.clock) else {
            self.started = None;
            ensure!(table.spec.retention.is_none(), CLOCKS, "a retention is not in force");
            return Ok(());
        };
        if clock.measured() == 0 && self.started.is_none_or(|(_, wall)| wall < clock.reversible_now()) {
            self.started = Some((now, clock.reversible_now()));
        }
        let (started_at, wall) = self.started.expect("a clock starts with nothing measured");
        let (first_horizon, elapsed) = (wall - retention.0, now - started_at);
        let (hidden, refused) = (expiry.visible_from - first_horizon, expiry.accepted_from - first_horizon);
        ensure!(hidden <= 2 * elapsed, CLOCKS, "expiry has hidden {hidden} ms of rows in {elapsed} ms");
        ensure!(refused <= elapsed + elapsed / 100, CLOCKS, "{refused} ms have become too old in {elapsed} ms");
        Ok(())
    }
}

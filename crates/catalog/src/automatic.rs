//! The changes that come to a table by themselves, and decide what its later events and changes do. A restored table would make
//! them at other events, or never. So they are logged, and repeated under a [hold](crate::hold). See docs/guides/catalog.md.

use crate::{
    Refusal, Table,
    closing::{day_of, midnight_before},
    commit::{Step, require},
};
use baton_types::{
    Format, Interval, Millis, Offset, Version,
    dedupe::{IdKey, Routing},
    time,
};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

/// Each says what held from its place on, so repeating it twice there does no harm.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum AutomaticChange {
    /// The retention covers time again whose rows it had deleted: that before this border.
    Expiry(Millis),
    /// Events before this time have been too old, from here to the table's next update or the next such change.
    TooOld(Millis),
    /// Rollback windows have ended, oldest first, and left so many open. Unlike versions, that count is the same after a restore.
    Undoable(usize),
    /// A [`crate::Rerouting`] has begun, where there was none.
    Rerouting,
    /// It has ended, in a table of so many partitions.
    Rerouted(usize),
    /// A table from before format 10 routes its ids thus. Neither its creation's line nor a backup of that time says so.
    Routing { secret: u64, routing: Routing },
}

/// What a held table remembers for the sake of those changes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Repeating {
    /// See [`AutomaticChange::TooOld`].
    pub too_old_before: Option<Millis>,
    /// A rerouting has been ended although some partitions were added later. If no line says when, one begins with the hold's end.
    is_rerouting_due: bool,
    #[serde(with = "baton_types::format::Since0_5")]
    pub delayed: Option<crate::delayed_rerouting::DelayedRerouting>,
}

impl fmt::Display for AutomaticChange {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::Expiry(border) => write!(out, "expiry:{}", time::format(border)),
            Self::TooOld(border) => write!(out, "too-old:{}", time::format(border)),
            Self::Undoable(replacements) => write!(out, "undoable:{replacements}"),
            Self::Rerouting => write!(out, "rerouting"),
            Self::Rerouted(partitions) => write!(out, "rerouted:{partitions}"),
            Self::Routing { secret, routing } => write!(out, "routing:{secret:x}-{}", routing.first_partitions),
        }
    }
}

impl FromStr for AutomaticChange {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        let border = |text| time::parse(text).filter(|it| Interval::ALL.contains(*it));
        let read = |(kind, value)| match kind {
            "expiry" => border(value).map(Self::Expiry),
            "too-old" => border(value).map(Self::TooOld),
            "undoable" => value.parse().ok().map(Self::Undoable),
            "rerouted" => value.parse().ok().map(Self::Rerouted),
            "routing" => {
                let (secret, partitions) = value.split_once('-')?;
                let routing = Routing { first_partitions: partitions.parse().ok().filter(|it| *it > 0)? };
                Some(Self::Routing { secret: u64::from_str_radix(secret, 16).ok()?, routing })
            }
            _ => None,
        };
        let change = if text == "rerouting" { Some(Self::Rerouting) } else { text.split_once(':').and_then(read) };
        change.ok_or_else(|| Refusal::Invalid("repeat: write it as the coordinator has logged it".into()))
    }
}

impl Table {
    /// The automatic changes of the commit that made this table of `before`, which must be repeated ahead of its other changes.
    pub fn leading_changes(&self, before: &Self, format: Format) -> impl Iterator<Item = AutomaticChange> + use<> {
        let deleted_before = before.expiry.kept_from;
        let expiry = (self.expiry.kept_from < deleted_before).then_some(AutomaticChange::Expiry(deleted_before));
        let is_from_earlier_format = format < Format::V0_4_1 || self.late_summers_from > Version::default();
        let begins_to_route =
            before.spec.dedupe.is_none() && self.spec.dedupe.is_some() && self.spec.source.kafka.is_none();
        let routing = self.id_routing.filter(|_| is_from_earlier_format && begins_to_route);
        expiry.into_iter().chain(routing.map(|(key, routing)| AutomaticChange::Routing { secret: key.0, routing }))
    }

    /// Those that must be repeated after its other changes.
    pub fn trailing_changes(&self, before: &Self) -> impl Iterator<Item = AutomaticChange> + use<> {
        // The end of a rollback window matters only to a replay.
        let has_become_final = |version| self.removes_from_replays(version) && !self.undoable().any(|it| it == version);
        let undoable = before.undoable().any(has_become_final).then(|| self.undoable().count());
        let rerouting = match (before.rerouting, self.rerouting) {
            (None, Some(_)) => Some(AutomaticChange::Rerouting),
            (Some(_), None) => Some(AutomaticChange::Rerouted(self.tails.len())),
            _ => None,
        };
        // The clock has been turned back, so the last such change no longer holds.
        let accepted_from = self.expiry.accepted_from;
        let accepts_more = accepted_from < before.expiry.accepted_from && self.declared_at == before.declared_at;
        let too_old = accepts_more.then_some(AutomaticChange::TooOld(accepted_from));
        [undoable.map(AutomaticChange::Undoable), rerouting, too_old].into_iter().flatten()
    }

    /// The replacements that can be undone, oldest first.
    fn undoable(&self) -> impl Iterator<Item = Version> {
        self.tombstones.iter().filter(|it| it.is_restorable()).map(|it| it.version)
    }

    /// Ingesters and replays store no row before this time.
    pub fn accepts_events_from(&self) -> Millis {
        self.repeating.too_old_before.map_or(self.expiry.accepted_from, |it| it.max(self.expiry.accepted_from))
    }

    /// Precedes the end of a hold.
    pub(crate) fn end_repeating(&mut self, step: &Step) {
        let repeating = std::mem::take(&mut self.repeating);
        if repeating.is_rerouting_due || repeating.delayed.is_some() {
            self.begin_rerouting(step);
        }
    }

    /// See [`crate::TableOp::HoldBefore`].
    pub(crate) fn hold_before(
        &mut self,
        offsets: Vec<Offset>,
        change: AutomaticChange,
        step: &mut Step,
    ) -> Result<(), Refusal> {
        self.hold(Some(offsets), step)?;
        // A restored table has found the later partitions at once, and so has begun too early.
        if change == AutomaticChange::Rerouting && self.rerouting.is_some() {
            self.repeating.is_rerouting_due = true;
            self.end_rerouting(step)?;
        }
        Ok(())
    }

    /// See [`crate::TableOp::Repeat`].
    pub(crate) fn repeat(&mut self, change: AutomaticChange, step: &mut Step) -> Result<(), Refusal> {
        require!(self.is_held(), Stale, "the table is not held");
        self.require_saved_to_hold()?;
        match change {
            AutomaticChange::Expiry(border) | AutomaticChange::TooOld(border) if border > step.at => {
                Err(Refusal::Invalid("repeat: that time is in the future, so nothing has expired there".into()))
            }
            AutomaticChange::Expiry(border) => {
                let splits_leaf =
                    border > midnight_before(border) && self.rolled_up_days(day_of(border)).contains(border);
                require!(!splits_leaf, Invalid, "repeat: that day is rolled up, and expires only whole");
                self.delete_expired(border, step)
            }
            AutomaticChange::TooOld(border) => {
                self.repeating.too_old_before = Some(border);
                self.restart_readers();
                Ok(())
            }
            AutomaticChange::Undoable(left) => {
                let undoable: Vec<_> = self.undoable().collect();
                undoable.into_iter().rev().skip(left).try_for_each(|version| self.finalise(version))
            }
            AutomaticChange::Rerouting => {
                require!(self.spec.source.kafka.is_some(), Invalid, "repeat: the table does not read from Kafka");
                require!(self.spec.dedupe.is_some(), Stale, "repeat: the table has no dedupe; repeat its update first");
                self.repeating.is_rerouting_due = false;
                self.begin_rerouting(step);
                Ok(())
            }
            AutomaticChange::Rerouted(partitions) => {
                self.repeating.is_rerouting_due = self.tails.len() > partitions && self.spec.source.kafka.is_some();
                self.end_rerouting(step)
            }
            AutomaticChange::Routing { secret, routing } => {
                let logged = Some((IdKey(secret, self.id.0), routing));
                require!(
                    self.spec.dedupe.is_none() || self.id_routing == logged,
                    Stale,
                    "repeat: the table has its dedupe already; remove that, repeat this line, and then the update"
                );
                self.id_routing = logged;
                Ok(())
            }
        }
    }

    pub(crate) fn end_rerouting(&mut self, step: &mut Step) -> Result<(), Refusal> {
        self.rerouting.map_or(Ok(()), |it| self.advance_rerouting(it.since, it.lasted, None, step))
    }
}

//! Checks each choice against what has happened since it was made.

use crate::{
    Inputs,
    cost::PER_SCAN,
    options::DesignOption,
    select::{Design, Gain},
    workload::Workload,
};
use baton_catalog::Table;
use baton_types::{ChoiceId, ChoiceNote, Interval, Millis, SummaryId, time::DAY};

/// A choice may go unused for this many times as long as it has been in use, so that a dashboard which is open every
/// day keeps its summary over a weekend. The bounds are a number of [`crate::Policy::settling_time`], and a time.
const IDLE_PER_USE: Millis = 3;
const MIN_IDLE_SETTLING_TIMES: Millis = 15;
pub(crate) const MAX_IDLE: Millis = 4 * DAY;
/// Nothing is concluded from fewer entries of the log.
const MIN_EVIDENCE: usize = 40;
/// Only scans that a choice should make at least this much cheaper can show that it does not.
const EXPECTED_COST_SHARE: f64 = 0.5;
/// A choice is not worthwhile if those scans still take this share of the time that they would take without it.
const USELESS_COST_SHARE: f64 = 0.9;

pub(crate) enum Verdict {
    Keep,
    Unused,
    /// The choice is used, but saves too little. The text is the reason that `sys.tuning` shows.
    NotWorthwhile(String),
}

/// The CPU time that some demands took, and what the model says of them before their gains, in nanoseconds.
struct Evidence {
    entries: usize,
    measured: f64,
    modelled: f64,
}

impl Evidence {
    fn of(gains: impl Iterator<Item = Gain>, workload: &Workload) -> Self {
        let mut evidence = Self { entries: 0, measured: 0.0, modelled: 0.0 };
        for gain in gains {
            let demand = &workload.demands[gain.demand];
            if let Some(cost) = demand.entry.cost.filter(|_| demand.was_read) {
                evidence.entries += 1;
                evidence.measured += demand.entry.count * cost.cpu_us as f64 * 1e3;
                evidence.modelled += demand.entry.count * (gain.before + PER_SCAN);
            }
        }
        evidence
    }
}

/// Whether servers have tried the summary on nearly all rows, and kept nothing of it.
fn was_built_in_vain(table: &Table, id: SummaryId) -> bool {
    /// The newest rows have never been tried.
    const NEARLY_ALL: f64 = 0.8;
    let roots = table.timeline.children(None, Interval::ALL);
    let tried: u64 = roots.filter(|segment| table.has_tried(segment, id)).map(|segment| segment.rows()).sum();
    let is_kept = || table.timeline.iter().flat_map(|segment| segment.sections()).any(|section| section.summary == id);
    tried as f64 > NEARLY_ALL * table.timeline.rows() as f64 && !is_kept()
}

/// Whether the expected gain is large enough for a measurement to confirm or refute it.
fn is_informative(gain: &Gain) -> bool {
    gain.after + PER_SCAN <= EXPECTED_COST_SHARE * (gain.before + PER_SCAN)
}

/// The measured CPU time of the scans that `option` would serve, as a percentage of what the model says. It goes into
/// [`ChoiceNote::measured_percent`]. `current` is the design that the logged scans ran on.
pub(crate) fn measured_percent(option: &DesignOption, current: &Design, workload: &Workload) -> u32 {
    let evidence = Evidence::of(current.gains(option).filter(is_informative), workload);
    if evidence.entries == 0 { 100 } else { (100.0 * evidence.measured / evidence.modelled) as u32 }
}

/// Decides whether to keep an earlier choice. `others` is the table's design without `option`.
pub(crate) fn review(
    option: &DesignOption,
    note: &ChoiceNote,
    others: &Design,
    workload: &Workload,
    inputs: &Inputs,
) -> Verdict {
    let asked_at = |gain: &Gain| workload.demands[gain.demand].entry.at;
    let last_use = others.gains(option).map(|gain| asked_at(&gain)).fold(note.since, Millis::max);
    let least_idle = MIN_IDLE_SETTLING_TIMES * inputs.policy.settling_time;
    let allowed_idle = (IDLE_PER_USE * (last_use - note.since)).min(MAX_IDLE).max(least_idle);
    // While nobody asks anything, nothing is learned about what is needed.
    let asked_since = inputs.log.iter().filter(|entry| entry.at > last_use + allowed_idle).count();
    if asked_since >= MIN_EVIDENCE {
        return Verdict::Unused;
    }

    if let ChoiceId::Summary(id) = note.id
        && was_built_in_vain(inputs.table, id)
    {
        return Verdict::NotWorthwhile("none of its levels had few enough rows to be kept".into());
    }
    let Some(built_at) = inputs.built_at else { return Verdict::Keep };
    let evidence =
        Evidence::of(others.gains(option).filter(|it| asked_at(it) > built_at && is_informative(it)), workload);
    let without = evidence.modelled * f64::from(note.measured_percent) / 100.0;
    if evidence.entries < MIN_EVIDENCE || evidence.measured < USELESS_COST_SHARE * without {
        return Verdict::Keep;
    }
    let percent = 100.0 * evidence.measured / without.max(1.0);
    Verdict::NotWorthwhile(format!(
        "once it was built, its scans took {percent:.0}% of the CPU time that they took before"
    ))
}

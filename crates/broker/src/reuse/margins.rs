//! Spares a window that slides the reading of old time in each refresh.
//!
//! `__time > NOW() - INTERVAL '1' DAY` has another start in every refresh. So the window's first minutes are a part of their own,
//! its *margin*, which is read once with the time as a further key. The following refreshes take their first rows from those cells,
//! and late events are added to them as to any part. Where milliseconds would make too many cells, those are seconds or minutes,
//! and each refresh reads the *head*: the time before the first whole cell. Where even those are too many, the margin is a plain
//! partial, so that a refresh reads minutes again and not up to a day.
//!
//! Last week's period also has another end in every refresh, and reads the cells beyond that ahead.

use super::{
    read::read_all,
    reason::Reason,
    update::{Cached, Derived, Update},
    window::{EDGE, RECENT, Window},
};
use crate::gather::Reader;
use baton_scan::{Partial, scan_of_cells};
use baton_types::{
    Grain, Interval, Millis,
    scan::{Expr, Priority, Scan},
    time::{HOUR, MINUTE, SECOND},
};
use std::{borrow::Cow, sync::Arc};
use tokio::time::timeout;

/// A margin of this length serves ten refreshes of a usual dashboard.
const USUAL_MARGIN: Millis = 5 * MINUTE;
/// Few dashboards stay open for longer, and a longer margin could not be read from summaries by the hour.
const LONGEST_MARGIN: Millis = HOUR;
/// A margin is made only if it is likely to serve so many refreshes, and to last this long.
const FEWEST_SERVED: Millis = 3;
const SHORTEST_MARGIN: Millis = MINUTE;
/// A margin is longer than usual while it would have this share of the most cells, and shorter if it would have more than those.
const FEW_CELLS_SHARE: f64 = 0.125;
/// The steps of cells that are coarser than the window's start, finest first.
const COARSE_STEPS: [Millis; 3] = [SECOND, 10 * SECOND, MINUTE];
/// A row adds at most about so many bytes to a cell, even to one of sketches.
const BYTES_PER_ROW: f64 = 32.0;
/// Cells that take more than this many bytes all the same are not kept.
const MAX_BYTES: usize = 512 << 10;
/// Reading ahead may take the query's timeout divided by this. The query may not need the files that hold it up.
const TIMEOUT_SHARE: u32 = 16;

/// A scan with the time as a further key, in buckets of `step`.
#[derive(Clone)]
pub(super) struct Steps {
    pub scan: Arc<Scan>,
    step: Millis,
    /// Whether finer cells would be too many, so that these serve a start between two steps too.
    is_coarse: bool,
}

impl Steps {
    fn new(scan: &Scan, step: Millis) -> Option<Self> {
        Some(Self { scan: scan_of_cells(scan, Expr::TimeFloor(Grain::every(step)))?.into(), step, is_coarse: false })
    }

    /// The part of `time` before its first whole cell.
    pub fn head(&self, time: Interval) -> Interval {
        Interval::new(time.from, time.to.min(time.from + (-time.from).rem_euclid(self.step)))
    }
}

/// The rows of some minutes. With `steps` they are cells, and the interval starts at a multiple of the step.
#[derive(Clone)]
pub(super) struct Margin {
    pub rows: Cached<Partial>,
    pub steps: Option<Steps>,
}

impl Margin {
    pub fn bytes(&self) -> usize {
        self.rows.value.heap_bytes()
    }

    pub fn is_too_large(&self) -> bool {
        self.steps.is_some() && self.rows.value.decoded_bytes() > MAX_BYTES
    }

    /// Its rows within `time` as a partial of `scan`, with how many of its groups that took. `None` if there are none.
    pub fn rows_in(&self, time: Interval, scan: &Scan) -> Option<(Cow<'_, Partial>, usize)> {
        let rows = Some(&self.rows.value).filter(|it| !it.is_empty())?;
        let Some(steps) = &self.steps else { return Some((Cow::Borrowed(rows), rows.len())) };
        let selected = Some(rows.cells_in(time)).filter(|it| !it.is_empty())?;
        Some((Cow::Owned(Partial::of_cells(scan, (rows, &steps.scan), &selected)), selected.len()))
    }
}

/// How many rows some time has, by which the cells of the next margin are foreseen.
#[derive(Clone, Copy)]
pub(super) struct Density {
    rows_per_ms: f64,
    groups_per_step: f64,
    bytes_per_group: f64,
}

impl Density {
    /// `None` if the time is too short to tell. `steps` says that the rows are cells.
    pub fn of(Cached { interval, value, .. }: &Cached<Partial>, steps: Option<&Steps>) -> Option<Self> {
        let length = Some(interval.length()).filter(|it| *it >= SECOND)? as f64;
        // A few seconds without a row do not show that the next hour has none.
        let (rows, groups) = (value.rows().max(1) as f64, value.len().max(1) as f64);
        let groups_per_step = groups * steps.map_or(1.0, |it| (it.step as f64 / length).min(1.0));
        let bytes_per_group = value.decoded_bytes() as f64 / groups;
        Some(Self { rows_per_ms: rows / length, groups_per_step, bytes_per_group })
    }

    /// The length of a margin of cells.
    fn margin(self, step: Millis, reader: &Reader) -> Millis {
        let cells_per_ms = self.rows_per_ms.min(self.groups_per_step / step as f64);
        let bytes_per_ms = (self.rows_per_ms * BYTES_PER_ROW).min(cells_per_ms * self.bytes_per_group);
        let most =
            (reader.broker.windows.margin_cells as f64 / cells_per_ms).min(MAX_BYTES as f64 / 2.0 / bytes_per_ms);
        ((most * FEW_CELLS_SHARE) as Millis).clamp((most as Millis).min(USUAL_MARGIN), LONGEST_MARGIN)
    }

    /// The end of a margin of cells, and their step. That is the start's own if possible, since a head costs a request.
    fn cells_for(self, creep: Creep, reader: &Reader) -> Option<(Millis, Steps)> {
        if let Some(end) = creep.margin_end(self.margin(creep.step(), reader)) {
            return Some((end, Steps::new(reader.scan, creep.step())?));
        }
        // Each new margin has the edge read again, so a longer head is better than a shorter margin.
        let lasts = |step: &Millis| *step == MINUTE || self.margin(*step, reader) >= USUAL_MARGIN;
        let step = COARSE_STEPS.into_iter().filter(|step| *step > creep.step()).find(lasts)?;
        let end = creep.margin_end(self.margin(step, reader).min(USUAL_MARGIN))?;
        Some((end, Steps { is_coarse: true, ..Steps::new(reader.scan, step)? }))
    }
}

/// How one end of a window has moved since the last query.
#[derive(Clone, Copy)]
struct Creep(Interval);

impl Creep {
    /// `None` if it has not moved forwards.
    fn new(from: Millis, to: Millis) -> Option<Self> {
        (from < to).then_some(Self(Interval { from, to }))
    }

    fn step(self) -> Millis {
        [MINUTE, SECOND].into_iter().find(|step| self.0.from % step == 0 && self.0.to % step == 0).unwrap_or(1)
    }

    /// Where a margin of about this length ends, on a border of the summaries' buckets. `None` if it would serve too few refreshes.
    fn margin_end(self, length: Millis) -> Option<Millis> {
        let is_worthwhile = length >= SHORTEST_MARGIN && length / FEWEST_SERVED >= self.0.length();
        is_worthwhile.then(|| (self.0.to + length + MINUTE / 2).div_euclid(MINUTE) * MINUTE)
    }
}

impl Window {
    /// The update of the margin at the start, if the window is to have one, and how it is divided.
    pub fn plan_margin<'a>(&mut self, reader: &Reader<'a>, from: Millis) -> Option<(Update<'a>, Option<Steps>)> {
        let anew = |end: Millis, steps: Option<Steps>, reason| match &steps {
            Some(it) => {
                let cells = Interval::new(it.head(Interval::new(from, end)).to, end);
                (Update::anew_in_cells(cells, it.scan.clone(), reader, reason), steps)
            }
            None => (Update::anew(Interval::new(from, end), reader, reason), steps),
        };
        // Only summaries may be left of closed days, and cells need others than the scan does.
        if from >= self.key.anchor || from < reader.table.closing.end() {
            return None;
        }
        let is_fine = |it: &Steps| it.is_coarse || from % it.step == 0;
        let fits = |it: &&Margin| from < it.rows.interval.to && it.steps.as_ref().is_none_or(is_fine);
        if let Some(Margin { rows, steps }) = self.margin.as_ref().filter(fits) {
            let first = steps.as_ref().map_or(from, |it| it.head(Interval::new(from, rows.interval.to)).to);
            let has_cells = steps.is_some() && (reader.table.retained().from..=first).contains(&rows.interval.from);
            let extended = match steps {
                Some(_) if has_cells => Update::extending(rows, rows.interval, reader),
                Some(_) if rows.interval.from <= first => {
                    // Time that has expired must not be caught up with, and its cells are never selected again.
                    let rows = &mut self.margin.as_mut()?.rows;
                    rows.interval.from = first;
                    return self.plan_margin(reader, from);
                }
                Some(_) => Err(Reason::Start),
                None => Update::extending(rows, Interval::new(from, rows.interval.to), reader),
            };
            reader.trace.lock().is_start_read_ahead = has_cells && extended.is_ok() && rows.interval.from < from;
            return Some(match extended {
                Ok(update) => (Update { cells: steps.as_ref().map(|it| it.scan.clone()), ..update }, steps.clone()),
                Err(reason) => anew(rows.interval.to, steps.clone(), reason),
            });
        }
        let creep = Creep::new(self.last_start?, from)?;
        let in_cells = || {
            let density = self.density.filter(|_| !self.are_cells_unfit && self.strategy.can_be_whole())?;
            density.cells_for(creep, reader).map(|(end, steps)| (end, Some(steps)))
        };
        let plain = || Some((creep.margin_end(USUAL_MARGIN).filter(|end| *end < self.key.anchor)?, None));
        let (end, steps) = in_cells().or_else(plain)?;
        Some(anew(end.min(self.key.anchor), steps, Reason::Margin))
    }

    /// Notes how dense the time at the start is, after it has been read anew.
    pub fn note_density(&mut self) {
        let of_margin = self.margin.as_ref().and_then(|it| Density::of(&it.rows, it.steps.as_ref()));
        self.density = of_margin.or_else(|| Density::of(self.part(EDGE)?, None)).or(self.density);
    }

    /// Moves the end of the recent part through old time towards `to`, if cells can do that. It may read those ahead.
    pub async fn creep_to(&mut self, reader: &Reader<'_>, to: Millis, now: Millis) -> Option<()> {
        // Newer time is still getting events.
        let is_old = to.saturating_add(2 * USUAL_MARGIN) < now;
        let recent = self.part(RECENT).filter(|_| is_old && !self.is_end_unfit && self.strategy.can_be_whole())?;
        let creep @ Creep(gained) = Creep::new(recent.interval.to, to)?;
        if self.ahead.as_ref().is_some_and(|it| *it.rows.versions.start() > reader.catalog.version) {
            return None;
        }
        let has_gained = |it: &Margin| {
            let is_whole = it.steps.as_ref().is_some_and(|it| gained.from % it.step == 0 && to % it.step == 0);
            is_whole && it.rows.interval.covers(gained)
        };
        if !self.ahead.as_deref().is_some_and(has_gained) {
            let end = creep.margin_end(Density::of(recent, None)?.margin(creep.step(), reader).min(USUAL_MARGIN))?;
            self.ahead = Box::pin(read_ahead(reader, Interval::new(gained.from, end), creep.step())).await;
        }
        // Once that has failed, or late events have changed the cells, no others are read.
        self.ahead.take_if(|it| !it.rows.is_current(reader));
        self.is_end_unfit = self.ahead.is_none();
        let recent = self.part(RECENT).filter(|recent| recent.is_current(reader))?;
        let grown = (Interval::new(recent.interval.from, to), reader.catalog.version);
        let rows = self.ahead.as_deref().filter(|it| has_gained(it))?.rows_in(gained, reader.scan);
        self.grow_recent(grown, rows.map(|(rows, _)| rows.into_owned()));
        reader.trace.lock().is_end_read_ahead = true;
        Some(())
    }
}

/// Reads cells on behalf of a query that does without if this fails.
async fn read_ahead(query: &Reader<'_>, interval: Interval, step: Millis) -> Option<Box<Margin>> {
    let steps = Steps::new(query.scan, step)?;
    *query.priority.lock() = Priority::Refresh;
    let update = Update::anew_in_cells(interval, steps.scan.clone(), query, Reason::Margin);
    let whole = crate::strategy::Strategy::whole(&steps.scan);
    let step =
        timeout(query.timeout() / TIMEOUT_SHARE, read_all(vec![update], query, &whole)).await.ok()?.ok()??.pop()?;
    let (effort, reserved) = (step.effort(), query.reservation());
    let merge = move || {
        let rows = step.apply(None, &mut Derived::default(), &steps.scan, &reserved).ok()??;
        Some(Box::new(Margin { rows: rows.lean(), steps: Some(steps) })).filter(|it| !it.is_too_large())
    };
    query.work(effort, merge).await
}

//! Reads ahead where a window's start or end creeps through old time.
//!
//! `__time > NOW() - INTERVAL '1' DAY` has another start in every refresh, and last week's period also another end. Each would
//! cost a request to a server. So a refresh reads the next few minutes there as a *margin*, with the time as a further key, and
//! the following ones take their rows from that. Where a margin would be too large, the edge beyond it is still kept, so that a
//! refresh reads minutes and not up to a day.
//!
//! A window whose start is rounded to minutes is [prefetched](super::prefetch) instead, unless its table has live shards.

use super::{
    Locked, WindowCache,
    edge::PrefetchedEdge,
    feed::Feed,
    update::{Cached, Sources},
    window::{EDGE, RECENT, Window},
};
use crate::{gather::Reader, strategy::Strategy};
use baton_catalog::Live;
use baton_scan::{Cells, Panel, Partial};
use baton_types::{
    Interval, Millis,
    scan::Priority,
    time::{MINUTE, SECOND},
};
use tokio::time::timeout;

/// The longest margin. It serves ten refreshes of a usual dashboard.
const MARGIN: Millis = 5 * MINUTE;
/// A margin is read only if it is likely to serve so many refreshes.
const FEWEST_SERVED: Millis = 3;
/// A margin is made short enough to have about so many cells at most, and is dropped if it takes more than so many bytes.
const EXPECTED_CELLS: f64 = 512.0;
const MAX_BYTES: usize = 64 << 10;
/// Reading ahead may take the query's timeout divided by this. The query may not need the files that hold it up.
const TIMEOUT_SHARE: u32 = 16;

/// The rows of some minutes, by their time.
struct Margin {
    cells: Cached<Cells>,
    panel: Panel,
    /// The length of the cells' buckets of time.
    step: Millis,
}

impl Margin {
    /// `None` if it fails or is too large. The ends of `interval` must be multiples of `step`.
    async fn read(reader: &Reader<'_>, interval: Interval, step: Millis) -> Option<Self> {
        let (by_step, panel) = Panel::in_steps(reader.scan, step)?;
        let Cached { versions, value, .. } = read(reader, Strategy::whole(&by_step.scan), interval).await?.partial;
        let value = (value.decoded_bytes() <= MAX_BYTES).then(|| Cells::new(&by_step, &value))?;
        Some(Self { cells: Cached { interval, versions, value }, panel, step })
    }

    /// The cells that have exactly the rows of `time`, if it has those.
    fn select(&self, time: Interval) -> Option<Vec<u32>> {
        let is_whole = time.from % self.step == 0 && time.to % self.step == 0;
        (is_whole && self.cells.interval.covers(time)).then(|| self.cells.value.select(&self.panel, time))
    }
}

/// Reads on behalf of the `query`'s reader, which does without if this fails.
async fn read(query: &Reader<'_>, strategy: Strategy, interval: Interval) -> Option<PrefetchedEdge> {
    let scan = strategy.scan.clone();
    let reader = query.for_part(&scan);
    *reader.priority.lock() = Priority::Refresh;
    let read = timeout(query.timeout() / TIMEOUT_SHARE, PrefetchedEdge::read(&reader, interval, strategy)).await;
    query.trace.lock().add_reads(&reader.trace.lock());
    read.ok()?.ok()?
}

/// What has been read ahead for one window.
#[derive(Default)]
pub(super) struct Margins {
    /// It ends where `rest` starts.
    start: Option<Box<Margin>>,
    /// The edge, but for its first minutes.
    rest: Option<Box<PrefetchedEdge>>,
    end: Option<Box<Margin>>,
    /// Set once a margin has failed, has been too large, or has been changed by late events. No other is then read.
    is_unfit: bool,
    /// Set once late events have changed the margin at the end, in a table with live shards.
    is_end_unfit: bool,
}

impl Margins {
    pub fn bytes(&self) -> usize {
        let margins = self.start.iter().chain(&self.end).map(|it| size_of::<Margin>() + it.cells.value.heap_bytes());
        margins.chain(self.rest.iter().map(|it| size_of::<PrefetchedEdge>() + it.bytes())).sum()
    }

    /// Whether all their rows are the same at the pinned version.
    fn are_current(&self, sources: &Sources) -> bool {
        self.start.iter().chain(&self.end).all(|it| it.cells.is_current(sources))
            && self.rest.iter().all(|it| it.partial.is_current(sources))
    }

    /// Drops those that are of no use at the pinned version, in a table with live shards. Late events do the start no harm,
    /// since an edge that is made from it catches up like any partial.
    fn drop_outdated(&mut self, sources: &Sources, live: &Live) {
        self.is_end_unfit |= self.end.take_if(|it| !it.cells.is_current(sources)).is_some();
        let Some(rest) = &self.rest else { return };
        let Cached { interval, versions, .. } = &rest.partial;
        let from = self.start.as_ref().map_or(interval.from, |it| it.cells.interval.from);
        let edge = Cached { interval: Interval::new(from, interval.to), versions: versions.clone(), value: () };
        let has_ticks = || sources.reader.table.ticks_since(*versions.end(), &edge.interval.into()).is_some();
        if !edge.lag(sources.reader, live).is_some_and(|lag| !lag.has_erasures && (!lag.has_appends || has_ticks())) {
            (self.start, self.rest) = (None, None);
        }
    }

    fn are_newer_than(&self, reader: &Reader) -> bool {
        let margins = self.start.iter().chain(&self.end).map(|it| &it.cells.versions);
        margins.chain(self.rest.iter().map(|it| &it.partial.versions)).any(|it| *it.start() > reader.catalog.version)
    }
}

/// How one end of a window has moved since the last query.
#[derive(Clone, Copy)]
struct Creep(Interval);

impl Creep {
    /// `None` if it has not moved forwards, or too far for a margin to be of use.
    fn new(from: Millis, to: Millis) -> Option<Self> {
        (from < to && to - from <= MARGIN / FEWEST_SERVED).then_some(Self(Interval { from, to }))
    }

    fn step(self) -> Millis {
        [MINUTE, SECOND].into_iter().find(|step| self.0.from % step == 0 && self.0.to % step == 0).unwrap_or(1)
    }

    /// Where a margin should end whose rows are as dense as those of `like`. `None` if it would serve too few refreshes.
    fn margin_end(self, like: &Cached<Partial>) -> Option<Millis> {
        let rows_per_step = like.value.rows() as f64 * self.step() as f64 / like.interval.length().max(1) as f64;
        let steps = EXPECTED_CELLS / rows_per_step.min(like.value.len() as f64);
        let length = (steps as Millis).min(MARGIN / self.step()) * self.step();
        (length >= FEWEST_SERVED * self.0.length()).then_some(self.0.to + length)
    }
}

impl WindowCache {
    /// Moves the ends of the window's parts towards `wanted`, where margins can do that. It may read new margins.
    pub(super) async fn creep(
        &self,
        reader: &Reader<'_>,
        feed: &Feed,
        window: &mut Locked,
        (wanted, now): (Interval, Millis),
    ) {
        let start = window.part(EDGE).and_then(|edge| Creep::new(edge.interval.from, wanted.from));
        let is_rounded = |it: &Creep| it.0.from % self.least_step == 0 && it.0.to % self.least_step == 0;
        let start = start.filter(|it| reader.table.live().is_some() || !is_rounded(it));
        let end = window.part(RECENT).and_then(|recent| Creep::new(recent.interval.to, wanted.to));
        // Newer time is still getting events.
        let end = end.filter(|_| wanted.to + 2 * MARGIN < now);
        if start.or(end).is_none() || !self.background.reads_margins || !window.strategy.can_be_whole() {
            return;
        }
        if window.margins.are_newer_than(reader) {
            return;
        }
        if let Some(live) = reader.table.live() {
            window.margins.drop_outdated(&Sources { reader, history: &feed.history.read(), member: None }, live);
        } else if !window.margins.are_current(&window.sources(reader, &feed.history.read())) {
            window.margins = Margins { is_unfit: true, ..Margins::default() };
        }
        if window.margins.is_unfit {
            return;
        }
        if let Some(creep) = start {
            let is_of_use = |rest: &PrefetchedEdge| {
                rest.interval().from >= wanted.from && rest.strategy.reads_like(&window.strategy)
            };
            if !window.margins.rest.as_deref().is_some_and(is_of_use) {
                Box::pin(read_start(reader, window, creep)).await;
            }
            move_start(window, &Sources { reader, history: &feed.history.read(), member: None }, creep);
        }
        if let Some(creep) = end.filter(|_| !window.margins.is_end_unfit) {
            if !window.margins.end.as_ref().is_some_and(|it| it.cells.interval.covers(creep.0))
                && let Some(to) = window.part(RECENT).and_then(|recent| creep.margin_end(recent))
            {
                let margin = Box::pin(Margin::read(reader, Interval::new(creep.0.from, to), creep.step())).await;
                window.margins.is_unfit |= margin.is_none();
                window.margins.end = margin.map(Box::new);
            }
            move_end(window, &Sources { reader, history: &feed.history.read(), member: None }, creep);
        }
    }
}

/// Reads the window's next edge in two parts: a margin, and the rest.
async fn read_start(reader: &Reader<'_>, window: &mut Window, creep: Creep) {
    let Some(edge) = window.part(EDGE) else { return };
    let (anchor, margin_end) = (edge.interval.to, creep.margin_end(edge));
    let first = Interval::new(creep.0.to, margin_end.unwrap_or(creep.0.to + MARGIN).min(anchor));
    let is_wanted = margin_end.is_some() && first.to % creep.step() == 0;
    let margin = async { if is_wanted { Margin::read(reader, first, creep.step()).await } else { None } };
    let rest = read(reader, window.strategy.clone(), Interval::new(first.to, anchor));
    let (margin, rest) = futures::future::join(margin, rest).await;
    window.margins.is_unfit |= rest.is_none();
    (window.margins.start, window.margins.rest) = (margin.map(Box::new), rest.map(Box::new));
}

/// Gives the edge its new start. Without a margin it gets a later one, and the refresh reads what it then lacks.
fn move_start(window: &mut Window, sources: &Sources, Creep(left): Creep) -> Option<()> {
    let (Margins { start, rest, .. }, edge) = (&window.margins, window.part(EDGE)?);
    let (interval, version) = (Interval::new(left.to, edge.interval.to), sources.reader.catalog.version);
    let has_no_rows =
        |it: &Margin| it.select(left).is_some_and(|cells| cells.is_empty()) && it.cells.is_current(sources);
    if start.as_deref().is_some_and(has_no_rows) && edge.is_current(sources) {
        window.resize(EDGE, (interval, version), None);
    } else {
        // The margin was read at the same version as the rest.
        let mut edge = rest.as_ref()?.partial.clone();
        let first = Interval::new(left.to, edge.interval.from);
        if let Some((margin, cells)) = start.as_ref().and_then(|it| Some((it, it.select(first)?))) {
            margin.cells.value.add_to(&mut edge.value, &margin.panel, &cells);
            edge.interval = interval;
        }
        if edge.is_current(sources) {
            edge.versions = version..=version;
        }
        window.replace(EDGE, edge);
    }
    sources.reader.trace.lock().is_start_read_ahead = true;
    Some(())
}

/// Adds the gained time to the recent part. The margins must be current.
fn move_end(window: &mut Window, sources: &Sources, Creep(gained): Creep) -> Option<()> {
    let recent = window.part(RECENT).filter(|recent| recent.is_current(sources))?;
    let grown = (Interval::new(recent.interval.from, gained.to), sources.reader.catalog.version);
    let cells = window.margins.end.as_ref()?.select(gained)?;
    let margin = window.margins.end.take()?;
    let add = |partial: &mut Partial| margin.cells.value.add_to(partial, &margin.panel, &cells);
    window.resize(RECENT, grown, if cells.is_empty() { None } else { Some(&add) });
    window.margins.end = Some(margin);
    sources.reader.trace.lock().is_end_read_ahead = true;
    Some(())
}

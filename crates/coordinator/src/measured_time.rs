//! How late it is at least for each table, without a look at any wall clock: what its clock read in the catalog, plus the
//! time that this machine has measured since. This is how a new leader tells an outage from a leap of all clocks.
//!
//! Every coordinator measures, whether or not it leads. It keeps its readings in its own folder, so they outlast the
//! process, but not the machine's monotonic clock. Losing them can only delay expiry.

use crate::context::Context;
use baton_catalog::Table;
use baton_storage::Store;
use baton_types::{Millis, TableId, Uptime, time::SECOND};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

const FILE: &str = "measured-time";
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A coordinator whose folder takes longer than this starts without the readings.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// The file is written again once a reading differs from it by this much.
const PRECISION: Millis = SECOND;

/// For each table, its time when the uptime was zero.
type Origins = BTreeMap<TableId, Millis>;

pub(crate) struct MeasuredTime {
    started: Instant,
    /// The machine's uptime at `started`, if it can tell.
    uptime: Option<Uptime>,
    origins: Origins,
}

impl MeasuredTime {
    pub fn new(started: Instant, uptime: Option<Uptime>) -> Self {
        Self { started, uptime, origins: Origins::new() }
    }

    /// Takes in a new reading of the uptime, which unlike `now` has run on while the machine was suspended.
    fn catch_up(&mut self, now: Instant, uptime: Option<Uptime>) {
        if self.uptime.is_some() && uptime.is_some() {
            (self.started, self.uptime) = (now, uptime);
        }
    }

    /// Takes in the table's committed clock, and returns its measured time. That is never ahead of the `wall` clock, so a
    /// table's clock that has been turned back leaves no trace.
    pub fn read(&mut self, table: &Table, now: Instant, wall: Millis) -> Option<Millis> {
        let committed = table.expiry.clock?.reversible_now();
        let uptime = self.uptime.as_ref().map_or(Duration::ZERO, |it| it.length) + (now - self.started);
        let uptime = uptime.as_millis() as Millis;
        let origin = self.origins.entry(table.id).or_insert(Millis::MIN);
        let time = origin.saturating_add(uptime).max(committed).min(wall);
        *origin = time.saturating_sub(uptime);
        Some(time)
    }

    fn differs_from(&self, saved: &Origins) -> bool {
        let is_close = |(table, origin): (&TableId, &Millis)| {
            saved.get(table).is_some_and(|it| it.abs_diff(*origin) < PRECISION as u64)
        };
        !self.origins.iter().all(is_close)
    }

    /// A line that names the machine's boot, and one for each table. `None` if there is no telling boots apart.
    fn encode(&self) -> Option<String> {
        let lines: String = self.origins.iter().map(|(table, origin)| format!("{} {origin}\n", table.0)).collect();
        Some(format!("{}\n{lines}", self.uptime.as_ref()?.boot))
    }

    /// `None` if the text is damaged, or from another boot.
    fn decode(&self, text: &[u8]) -> Option<Origins> {
        let (boot, lines) = str::from_utf8(text).ok()?.split_once('\n')?;
        let origin = |line: &str| {
            let (table, origin) = line.split_once(' ')?;
            Some((TableId(table.parse().ok()?), origin.parse().ok()?))
        };
        if boot == self.uptime.as_ref()?.boot { lines.lines().map(origin).collect() } else { None }
    }
}

/// Takes over the readings that an earlier process has left in the node's `folder`.
pub(crate) async fn restore(context: &Context, folder: &dyn Store) {
    if context.measured_time.lock().uptime.is_some()
        && let Ok(Ok(text)) = timeout(READ_TIMEOUT, folder.get(FILE)).await
    {
        let mut measured = context.measured_time.lock();
        measured.origins = measured.decode(&text).unwrap_or_default();
    }
}

/// Follows the tables' clocks, and keeps the readings in the node's `folder`.
pub(crate) async fn follow(context: Arc<Context>, folder: Arc<dyn Store>) {
    let mut saved = Origins::new();
    loop {
        sleep(LOOK_EVERY).await;
        let catalog = context.replica.newest();
        // A replica that has not yet read the catalog has no tables either.
        if catalog.tables.is_empty() {
            continue;
        }
        let unsaved = {
            let mut measured = context.measured_time.lock();
            measured.catch_up(Instant::now(), context.env.uptime());
            measured.origins.retain(|table, _| catalog.tables.contains_key(table));
            for table in catalog.tables.values() {
                measured.read(table, Instant::now(), context.env.now());
            }
            measured.differs_from(&saved).then(|| (measured.encode(), measured.origins.clone()))
        };
        // After a failure, the next look tries again.
        if let Some((Some(text), origins)) = unsaved
            && folder.restore(FILE, text.into()).await.is_ok()
        {
            saved = origins;
        }
    }
}

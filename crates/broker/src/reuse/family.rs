//! Reads each commit's new rows once for all the panels of a family. [`baton_scan::Panel`] says which scans those are.
//!
//! The rows that a commit appended never change, and no tombstone is applied to their cells. So they serve any later version, exactly
//! as reading the same offsets from the tail would, and they go on doing so after a handoff.

use super::history::{Commit, Rates};
use crate::{Broker, QueryOptions, gather::Reader, route::stable_hash, strategy::Strategy};
use baton_catalog::ScanPlan;
use baton_scan::{Cells, FamilyScan, Panel};
use baton_types::{
    Intervals, QueryError, QueryId, TableId, Value, Version,
    scan::{Priority, Scan},
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::{SetOnce, mpsc::UnboundedSender},
    time::{Instant, timeout},
};

/// A panel that reads a second's events by itself costs about as much as folding so many events for a family does,
/// and so many more for each checkpoint.
const EVENTS_PER_PANEL: f64 = 2_000.0;
const EVENTS_PER_CHECKPOINT: f64 = 50.0;
/// After this the panels that wait for a fold read its rows by themselves.
const FOLD_TIMEOUT: Duration = Duration::from_secs(5);
/// The most commits that a family is folding at a time. A panel that needs further ones reads them by itself.
const MAX_PENDING_FOLDS: usize = 64;
/// The same for the commits of a backlog, which wait for their turns.
const MAX_BACKLOG_FOLDS: usize = 1_024;

/// If the members want more values of a selector than this, a fold takes all its values.
const MAX_LISTED_VALUES: usize = 16_384;

/// What a family has made of one commit's appends.
pub(super) struct Delta {
    /// It has the cells of the values that were wanted after so many [`State::admissions`].
    admissions: u64,
    /// `None` if the fold has failed.
    pub cells: SetOnce<Option<Cells>>,
}

impl Delta {
    fn has_failed(&self) -> bool {
        matches!(self.cells.get(), Some(None))
    }
}

pub(super) struct Family {
    table: TableId,
    pub scan: FamilyScan,
    folds: UnboundedSender<Fold>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    members: usize,
    /// How many members have ever joined.
    admissions: u64,
    /// The values that members want, each with the position of its selector.
    wanted: BTreeMap<(usize, Value), Demand>,
    /// The family's scan for only those values, once a fold has needed it.
    limited_scan: Option<Arc<Scan>>,
    /// Whether it has enough members for folding to pay.
    is_worthwhile: bool,
    /// When a fold last had too many cells, or failed in another way that would recur.
    unfit_at: Option<Instant>,
    deltas: BTreeMap<Version, Arc<Delta>>,
    /// How many folds have not ended: of commits that are no backlog, and of those that are.
    pending: [usize; 2],
    /// The commits up to this one are too old to be folded.
    dropped_to: Version,
}

struct Demand {
    members: usize,
    /// The value has been wanted without a break since this admission.
    since: u64,
}

impl State {
    fn limited_scan(&mut self, family: &FamilyScan) -> Arc<Scan> {
        let make = || {
            let mut lists = BTreeMap::<usize, Vec<Value>>::new();
            self.wanted.keys().for_each(|(selector, value)| lists.entry(*selector).or_default().push(value.clone()));
            Arc::new(family.limited_to(lists.into_iter().filter(|(_, values)| values.len() <= MAX_LISTED_VALUES)))
        };
        self.limited_scan.get_or_insert_with(make).clone()
    }
}

/// A cached window's place in its family, which it leaves when this is dropped.
pub(super) struct Member {
    family: Arc<Family>,
    pub panel: Panel,
    /// The cells that were asked for before this admission may lack its values.
    since: u64,
}

impl Member {
    /// The cells of a commit's appends, which may still be on their way. `None` if it must read those rows by itself.
    pub fn delta(&self, commit: &Arc<Commit>) -> Option<Arc<Delta>> {
        let mut state = self.family.state.lock();
        let delta = match state.deltas.get(&commit.version) {
            Some(delta) => (delta.admissions >= self.since && !delta.has_failed()).then(|| delta.clone()),
            None => self.family.start_fold(&mut state, commit),
        };
        delta.filter(|delta| !commit.is_backlog || delta.cells.initialized())
    }

    pub fn has_backlog(&self) -> bool {
        self.family.has_backlog()
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let state = &mut *self.family.state.lock();
        state.members -= 1;
        for (selector, value) in self.panel.selected_values() {
            let Entry::Occupied(mut demand) = state.wanted.entry((selector, value.clone())) else { continue };
            demand.get_mut().members -= 1;
            if demand.get().members == 0 {
                demand.remove();
                state.limited_scan = None;
            }
        }
    }
}

impl Family {
    pub fn new(table: TableId, scan: FamilyScan, folds: UnboundedSender<Fold>) -> Arc<Self> {
        Arc::new(Self { table, scan, folds, state: Mutex::default() })
    }

    pub fn admit(self: &Arc<Self>, panel: Panel) -> Arc<Member> {
        let (state, mut since) = (&mut *self.state.lock(), 0);
        state.members += 1;
        state.admissions += 1;
        for (selector, value) in panel.selected_values() {
            let demand = state.wanted.entry((selector, value.clone())).or_insert_with(|| {
                state.limited_scan = None;
                Demand { members: 0, since: state.admissions }
            });
            demand.members += 1;
            since = demand.since.max(since);
        }
        // Older cells would tell a tenant that somebody else has been asking for the same values.
        let since = if panel.only_watches { state.admissions } else { since };
        Arc::new(Member { family: self.clone(), panel, since })
    }

    /// Has a commit folded, unless that has been done already.
    pub fn fold(self: &Arc<Self>, commit: &Arc<Commit>) {
        let mut state = self.state.lock();
        if !state.deltas.contains_key(&commit.version) {
            self.start_fold(&mut state, commit);
        }
    }

    fn start_fold(self: &Arc<Self>, state: &mut State, commit: &Arc<Commit>) -> Option<Arc<Delta>> {
        let lane = usize::from(commit.is_backlog);
        let has_room = state.pending[lane] < [MAX_PENDING_FOLDS, MAX_BACKLOG_FOLDS][lane];
        let may_fold = state.is_worthwhile && state.unfit_at.is_none() && has_room;
        if !may_fold || commit.version <= state.dropped_to {
            return None;
        }
        let delta = Arc::new(Delta { admissions: state.admissions, cells: SetOnce::new() });
        let scan = state.limited_scan(&self.scan);
        self.folds.send(Fold { family: self.clone(), scan, commit: commit.clone(), delta: delta.clone() }).ok()?;
        state.deltas.insert(commit.version, delta.clone());
        state.pending[lane] += 1;
        Some(delta)
    }

    pub fn has_backlog(&self) -> bool {
        self.state.lock().pending[usize::from(true)] > 0
    }

    pub fn has_members(&self) -> bool {
        self.state.lock().members > 0
    }

    /// Decides whether to fold, and returns that. Failed folds may then be tried again, and an unfit family's after `rest`.
    pub fn review(&self, rates: Rates, fewest_members: usize, rest: Duration) -> bool {
        let mut state = self.state.lock();
        let members = state.members;
        let saved = members as f64 * (EVENTS_PER_PANEL + EVENTS_PER_CHECKPOINT * rates.checkpoints);
        // Without selectors, each panel would read all the rows that the family does.
        state.is_worthwhile = members >= fewest_members && (saved >= rates.events || !self.scan.has_selectors());
        state.unfit_at.take_if(|at| at.elapsed() > rest);
        state.deltas.retain(|_, delta| !delta.has_failed());
        state.is_worthwhile
    }

    /// Adds the memory of each commit's cells to `bytes`.
    pub fn count_bytes(&self, bytes: &mut BTreeMap<Version, usize>) {
        for (version, delta) in &self.state.lock().deltas {
            *bytes.entry(*version).or_default() +=
                delta.cells.get().and_then(Option::as_ref).map_or(0, Cells::heap_bytes);
        }
    }

    pub fn drop_up_to(&self, version: Version) {
        let mut state = self.state.lock();
        state.dropped_to = version.max(state.dropped_to);
        let kept = state.deltas.split_off(&version.next());
        let dropped = std::mem::replace(&mut state.deltas, kept);
        drop((state, dropped));
    }
}

/// The job of making one commit's cells for one family. It belongs to no query, so none can cancel it or is charged for it.
pub(super) struct Fold {
    family: Arc<Family>,
    scan: Arc<Scan>,
    commit: Arc<Commit>,
    delta: Arc<Delta>,
}

impl Fold {
    pub fn is_backlog(&self) -> bool {
        self.commit.is_backlog
    }

    pub async fn run(self, broker: Arc<Broker>, most_bytes: usize) {
        let cells = timeout(FOLD_TIMEOUT, self.read(&broker)).await.unwrap_or(Err(QueryError::Deadline));
        let is_unfit = match &cells {
            Ok(cells) => cells.heap_bytes() > most_bytes,
            Err(error) => matches!(error, QueryError::TooLarge(_) | QueryError::Invalid(_)),
        };
        let cells = cells.ok().filter(|_| !is_unfit);
        let outcome = if cells.is_some() { "done" } else { "failed" };
        metrics::counter!("baton_broker_family_folds_total", "outcome" => outcome).increment(1);
        let mut state = self.family.state.lock();
        state.pending[usize::from(self.is_backlog())] -= 1;
        state.unfit_at = is_unfit.then(Instant::now).or(state.unfit_at);
        drop(state);
        _ = self.delta.cells.set(cells);
    }

    async fn read(&self, broker: &Broker) -> Result<Cells, QueryError> {
        let (catalog, family) = (broker.newest(), self.family.clone());
        let too_late = || QueryError::Unavailable("the rows have left the tail".into());
        let table = catalog.tables.get(&family.table).ok_or_else(too_late)?;
        let catch_up = table.plan_catch_up(self.commit.appends.iter(), &Intervals::all(), None).ok_or_else(too_late)?;
        let (scan, options) = (&self.scan, QueryOptions::new(QueryId(broker.env.random())));
        let mut reader = Reader::new(broker, &catalog, table, scan, options);
        // A scan that has killed nodes must stay in quarantine when the members change.
        reader.affinity = stable_hash(&family.scan);
        *reader.priority.lock() = Priority::Refresh;
        let plan = ScanPlan { tails: catch_up.appended, ..ScanPlan::default() };
        let replies = reader.read_pieces(plan, &Strategy::whole(scan)).await?;
        let (bytes, reserved) = (replies.bytes(), reader.reservation());
        let merge = move || Ok(Cells::new(&family.scan, &replies.merge_into(None, &family.scan.scan, &reserved)?));
        reader.work(bytes, merge).await
    }
}

/// A fold that panics must not leave its panels waiting.
impl Drop for Fold {
    fn drop(&mut self) {
        _ = self.delta.cells.set(None);
    }
}

//! The plan cache. Plans are kept by a statement's [`Shape`], which is its text with literals replaced by placeholders,
//! so statements that differ only in such values share a plan. Binding fills the placeholders in.

use crate::{
    Parameter, Statement,
    optimizer::joins::{KnownSizes, Rewritten, Sizes},
    parse::{
        Mode,
        shape::{self, Argument, CutOff, Further, Lift, Shape},
    },
    plan::{Attempt, Planner, QueryPlan, parts::BoundParts},
    pushdown::template::Template,
    resolve::catalog::SourceKind,
};
use baton_types::{Format, Snapshot, TableScan, TableSpec, Value, ViewSpec, work_budget};
use datafusion::{arrow::array::RecordBatch, error::Result};
use quick_cache::{Weighter, sync::Cache};
use std::sync::Arc;

/// The number of entries that the cache sizes its tables for. Its capacity is set in bytes.
const EXPECTED_PLANS: usize = 4_096;

/// A plan whose placeholders have been given values, so that it is ready to run.
pub struct BoundPlan {
    pub plan: Arc<QueryPlan>,
    /// For each of the plan's sources, its scan, or `None` if the source is not a user's table.
    pub scans: Vec<Option<TableScan>>,
    /// How each source is read, once that is known. It is empty if the plan has neither key filters nor look-ups.
    pub rewritten: Vec<Rewritten>,
    /// See [`QueryPlan::parts`].
    pub parts: Option<Box<BoundParts>>,
    /// The rows of each [`SourceKind::Subquery`], by its place.
    pub subquery_rows: Vec<RecordBatch>,
    /// The steps of the work budget that making this value took. That is about the bytes that it holds outside the
    /// cache.
    pub steps: u64,
}

impl BoundPlan {
    pub(super) fn new(plan: Arc<QueryPlan>, slots: &[Value], cut_off: &[CutOff]) -> Result<Self> {
        let before = work_budget::left();
        let parts = plan.parts.clone().map(|it| BoundParts::new(it, slots, cut_off).map(Box::new)).transpose()?;
        let bound = Self::with(plan, parts, |template| template.bind(slots, cut_off))?;
        Ok(Self { steps: before - work_budget::left(), ..bound })
    }

    pub(super) fn with(
        plan: Arc<QueryPlan>,
        parts: Option<Box<BoundParts>>,
        bind: impl Fn(&Template) -> Result<TableScan>,
    ) -> Result<Self> {
        let scans = plan.sources.iter().map(|source| match &source.origin {
            SourceKind::Scan(template) => bind(template).map(Some),
            _ => Ok(None),
        });
        let scans = scans.collect::<Result<_>>()?;
        let places = if plan.key_filters.is_empty() && plan.lookups.is_empty() { 0 } else { plan.sources.len() };
        let rewritten = (0..places).map(|_| Rewritten::default()).collect();
        Ok(Self { plan, scans, rewritten, parts, subquery_rows: Vec::new(), steps: 0 })
    }

    /// The scan of the source at `place`, as it is read. `None` if the operators do not get that scan's result.
    pub fn scan(&self, place: usize) -> Option<&TableScan> {
        match self.rewritten.get(place) {
            Some(Rewritten { classes, .. }) if classes.get().is_some() => None,
            Some(Rewritten { scan, .. }) if let Some((scan, _)) = scan.get() => Some(scan),
            _ => self.scans[place].as_ref(),
        }
    }

    /// The scans that running the plan is certain to read: none for a plain `EXPLAIN`, or if the answer may be
    /// estimated.
    pub fn scans_to_run(&self) -> Vec<TableScan> {
        let is_sure = self.plan.mode != Mode::Explain && self.plan.estimable.is_none();
        if let Some(parts) = self.parts.as_ref().filter(|_| is_sure) {
            return parts.subqueries.iter().flat_map(Self::scans_to_run).collect();
        }
        let is_known = |place: &usize| {
            is_sure && self.plan.key_filters.iter().all(|it| it.to != *place) && !self.plan.lookups.may_change(*place)
        };
        (0..self.scans.len()).filter(is_known).filter_map(|place| self.scans[place].clone()).collect()
    }
}

/// Users who may know their tables' sizes get other plans than those who may not. If both had one entry, each would evict the other's.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Key {
    shape: Shape,
    known_sizes: KnownSizes,
}

#[derive(Clone)]
struct Entry {
    /// `None` records that the shape cannot be planned without the values of its placeholders.
    plan: Option<Arc<QueryPlan>>,
    /// What planning spent of its budget. A plan can be far larger than its text, but not than this.
    steps: u64,
    /// The cluster's format when the plan was made. It decides what can be pushed down, so another format needs a new
    /// plan.
    format: Format,
}

/// Weighs a cache entry by a rough estimate of its size in memory.
#[derive(Clone)]
struct EstimatedBytes;

impl Weighter<Key, Entry> for EstimatedBytes {
    fn weight(&self, Key { shape, .. }: &Key, Entry { plan, steps, .. }: &Entry) -> u64 {
        let known = |it: &Argument| {
            if let Argument::Known(parameter) = it { parameter.text_bytes() } else { 0 }
        };
        let text = shape.text.len() + shape.parameters.iter().map(known).sum::<usize>();
        let columns = plan.iter().flat_map(|plan| &plan.sources).map(|it| it.schema.fields().len()).sum::<usize>();
        (1024 + 16 * text + 512 * columns) as u64 + steps
    }
}

/// How [`PlanCache::bind_shape`] gets the plan of a shape.
#[derive(Clone, Copy, PartialEq)]
enum Lookup {
    CachedOnly,
    PlanIfMissing,
    AlwaysPlan,
}

/// A planner, and the plans that it has made for shapes.
pub struct PlanCache {
    pub planner: Planner,
    entries: Cache<Key, Entry, EstimatedBytes>,
}

impl PlanCache {
    pub fn new(bytes: usize) -> Self {
        Self { planner: Planner::new(), entries: Cache::with_weighter(EXPECTED_PLANS, bytes as u64, EstimatedBytes) }
    }

    pub fn forget(&self) {
        self.entries.clear();
    }

    /// Binds the statement's cached plan, if there is a valid one. This function never plans.
    pub fn cached(&self, statement: &Statement, snapshot: &dyn Snapshot) -> Option<BoundPlan> {
        self.bind_shape(statement, Lookup::CachedOnly, snapshot)
    }

    pub fn cached_or_planned(&self, statement: &Statement, snapshot: &dyn Snapshot) -> Result<BoundPlan> {
        let bound = self.bind_shape(statement, Lookup::PlanIfMissing, snapshot);
        bound.map_or_else(|| self.plan_uncached(statement, Attempt::Shortcuts, snapshot), Ok)
    }

    /// Does all that [`Self::cached_or_planned`] would do with an empty cache.
    pub fn planned(&self, statement: &Statement, snapshot: &dyn Snapshot) -> Result<BoundPlan> {
        let bound = self.bind_shape(statement, Lookup::AlwaysPlan, snapshot);
        bound.map_or_else(|| self.plan_uncached(statement, Attempt::Shortcuts, snapshot), Ok)
    }

    /// Plans the client's own text with all its values known, and neither reads nor fills the cache.
    pub fn plan_uncached(&self, statement: &Statement, attempt: Attempt, snapshot: &dyn Snapshot) -> Result<BoundPlan> {
        let parameters = statement.parameters.iter().cloned().map(Argument::Known).collect();
        let crate::Options { time_zone: zone, estimate: allows_estimate, row_limit, dialect, .. } = statement.options;
        let query = Shape {
            text: statement.sql.to_string(),
            parameters,
            zone,
            allows_estimate,
            row_limit,
            dialect,
            join_rewrites: statement.options.join_rewrites,
        };
        let _summaries = crate::pushdown::SummariesGuard::new(dialect);
        let is_skipped = attempt == Attempt::Shortcuts && statement.options.starts_guarded;
        let attempt = if is_skipped { Attempt::Guarded } else { attempt };
        let before = work_budget::left();
        let mut bound = BoundPlan::new(Arc::new(self.planner.plan(&query, attempt, snapshot)?), &[], &[])?;
        if statement.options.narrows_joined_times {
            bound.narrow_joined_times()?;
        }
        Ok(BoundPlan { steps: before - work_budget::left(), ..bound })
    }

    /// Binds the plan of the statement's shape. Errors become `None`: the caller then plans the client's own text,
    /// which gives a better error message.
    fn bind_shape(&self, statement: &Statement, lookup: Lookup, snapshot: &dyn Snapshot) -> Option<BoundPlan> {
        let Statement { sql, parameters, options } = statement;
        if !options.plan_cache || options.starts_guarded {
            return None;
        }
        let is_current = |table: &Arc<TableSpec>| {
            snapshot.table(&table.name).is_some_and(|it| Arc::ptr_eq(&it, table) || it == *table)
        };
        let is_current_view =
            |view: &Arc<ViewSpec>| snapshot.view(&view.name).is_some_and(|it| Arc::ptr_eq(&it, view) || it == *view);
        let is_usable = |entry: &Entry| {
            lookup != Lookup::AlwaysPlan
                && entry.format == snapshot.format()
                && entry.plan.iter().flat_map(|plan| &plan.tables).all(is_current)
                && entry.plan.iter().flat_map(|plan| &plan.views).all(is_current_view)
                && entry.plan.iter().all(|plan| plan.sizes == Sizes::of(&plan.tables, snapshot))
        };
        let mut has_lifted_further = false;
        for lift in [Lift::Lists, Lift::Values, Lift::Times] {
            if lift == Lift::Values && !has_lifted_further {
                continue;
            }
            let mut slots = Vec::with_capacity(parameters.len() + 8);
            slots.extend(parameters.iter().map(Parameter::value));
            let (shape, Further { cut_off, has_times_outside_where }) =
                shape::with_cut_lists(sql, parameters, *options, lift, &mut slots)?;
            let is_further = !cut_off.is_empty() || has_times_outside_where;
            has_lifted_further |= is_further;
            slots.push(Value::Long(snapshot.now()));
            let mut key = Key { shape, known_sizes: KnownSizes::None };
            let found = [KnownSizes::None, KnownSizes::All, KnownSizes::Some].into_iter().find_map(|known_sizes| {
                key.known_sizes = known_sizes;
                self.entries.get(&key).filter(is_usable)
            });
            let entry = match found {
                Some(entry) => entry,
                None if lookup == Lookup::CachedOnly => return None,
                None => self.plan_and_keep(key.shape, has_times_outside_where, snapshot)?,
            };
            match entry.plan.map(|plan| BoundPlan::new(plan, &slots, &cut_off)) {
                Some(bound) if bound.is_ok() || !is_further => return bound.ok(),
                _ => {}
            }
        }
        None
    }

    /// `may_be_invalid` says that the shape may fail although its statement does not. An expression that is both selected and
    /// grouped by, for one, gets other placeholders each time.
    fn plan_and_keep(&self, shape: Shape, may_be_invalid: bool, snapshot: &dyn Snapshot) -> Option<Entry> {
        let before = work_budget::left();
        let plan = self.planner.plan_shape(&shape, snapshot).ok().or(may_be_invalid.then_some(None))?.map(Arc::new);
        // DataFusion swallows the errors of constants that it folds, so a plan made without a budget left is unfinished.
        work_budget::spend(0).ok()?;
        let entry = Entry { plan, steps: before - work_budget::left(), format: snapshot.format() };
        let known_sizes = entry.plan.as_ref().map_or(KnownSizes::None, |it| it.sizes.known());
        self.entries.insert(Key { shape, known_sizes }, entry.clone());
        Some(entry)
    }
}

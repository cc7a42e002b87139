//! Finds the time of a view that some changes below it can reach, and computes the view's rows there.
//!
//! It guesses a time, and has the planner prove the guess: it plans the view's query for all *other* time, and if no scan of that
//! plan touches a changed row, the answer there is what it was. So no list of the queries that qualify has to be kept right.

use super::{options, require_repeatable};
use crate::{ApiError, Service, statements::quoted};
use arrow_array::RecordBatch;
use baton_broker::{Lease, QueryOptions};
use baton_catalog::ViewDefinition;
use baton_sql::{Inspection, Options, Parameter};
use baton_types::{
    ColumnType, Grain, Interval, Intervals, Millis, QueryError, Snapshot, Span, TIME, ViewSpec,
    time::{DAY, HOUR, Period},
};
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::mpsc::Sender;

/// A refresh computes at most so many intervals, since each leaves a tombstone. Beyond that the narrowest gaps are closed.
const MAX_INTERVALS: usize = 32;
/// How far from a row the guesses reach, for buckets that none of their [`Grain`]s has, and for joins beyond `lookback`. A month that
/// ends summer time is an hour longer.
const BUCKET_LENGTHS: [Millis; 6] =
    [HOUR, DAY + HOUR, 7 * DAY + HOUR, 31 * DAY + HOUR, 92 * DAY + HOUR, 366 * DAY + HOUR];

/// A view's query, on the version of a lease.
pub struct ViewQuery {
    pub service: Arc<Service>,
    pub lease: Arc<Lease>,
    /// The name by which the lease's queries read it.
    pub spec: Arc<ViewSpec>,
    pub definition: Arc<ViewDefinition>,
    pub limits: QueryOptions,
}

impl ViewQuery {
    async fn run<T, F: Future<Output = Result<T, QueryError>>>(
        &self,
        work: impl Fn(Arc<dyn Snapshot>) -> F,
    ) -> Result<T, ApiError> {
        let broker = &self.service.broker;
        Ok(broker
            .query_with_catalog(self.limits, Some(&self.lease), |_| None, |snapshot, _| work(snapshot))
            .await?
            .value)
    }

    /// The query for the view's rows in `time`, and for those without a time if `or_null`. No table can store those, so they must
    /// make a refresh fail, and not be passed over.
    fn text(&self, time: &Intervals, or_null: bool) -> (String, Vec<Parameter>) {
        let whole = format!("SELECT * FROM {}", quoted(&self.spec.name));
        if time.covers(Interval::ALL) {
            return (whole, Vec::new());
        }
        let (mut conditions, mut parameters) = (Vec::new(), Vec::new());
        for Interval { from, to } in time.iter() {
            let ends = [(">=", from, Interval::ALL.from), ("<", to, Interval::ALL.to)].into_iter();
            let ends = ends.filter(|(_, end, open)| end != open);
            parameters.extend(ends.clone().map(|(_, end, _)| Parameter::Timestamp(end)));
            conditions.push(ends.map(|(sign, ..)| format!("{TIME} {sign} ?")).collect::<Vec<_>>().join(" AND "));
        }
        conditions.extend(or_null.then(|| format!("{TIME} IS NULL")));
        (format!("{whole} WHERE {}", conditions.join(" OR ")), parameters)
    }

    /// The time whose rows may differ from those that the view has, after these `changes` to its sources. `None` has changed all.
    pub async fn time_to_compute(
        &self,
        changes: Option<BTreeMap<String, Intervals>>,
        chunk: Span,
    ) -> Result<Intervals, ApiError> {
        // Rewritten joins only read less than this plan says.
        let options = Options { join_rewrites: false, ..options(&self.definition) };
        let inspect = async |time: Intervals| {
            let (text, parameters) = self.text(&time, true);
            self.run(|snapshot| self.service.engine.inspect(&text, &parameters, options, snapshot)).await
        };
        let whole = inspect(Intervals::all()).await?;
        // A plain view below may have been replaced.
        require_repeatable(&whole)?;
        let Some(changes) = changes else { return Ok(Intervals::all()) };
        let changed_in = |Inspection { scans, .. }: &Inspection| -> Intervals {
            let changed =
                scans.iter().map(|it| changes.get(&it.table).map_or(Intervals::all(), |c| c.intersect(&it.intervals)));
            changed.fold(Intervals::default(), |all, time| all.union(&time))
        };
        let changed = changed_in(&whole);
        if changed.is_empty() {
            return Ok(changed);
        }
        if self.spec.columns.iter().any(|column| column.name == TIME && column.kind == ColumnType::Timestamp) {
            for guess in guesses(&changed, &self.definition, chunk) {
                if changed_in(&inspect(Intervals::all().subtract(&guess)).await?).is_empty() {
                    return Ok(guess);
                }
            }
        }
        Ok(Intervals::all())
    }

    pub async fn stream(&self, time: &Intervals, to: Sender<RecordBatch>) -> Result<(), ApiError> {
        let ((text, parameters), options) = (self.text(time, false), options(&self.definition));
        self.run(|snapshot| self.service.engine.stream(&text, &parameters, options, snapshot, &to)).await
    }
}

/// The times that may hold all rows of the view that depend on the `changed` time, smallest first. Each is made of whole chunks.
fn guesses(changed: &Intervals, definition: &ViewDefinition, chunk: Span) -> Vec<Intervals> {
    let stretched = |time: &Intervals, before: Millis, after: Millis| -> Intervals {
        time.iter().map(|it| Interval::new(it.from - before, it.to + after).intersect(Interval::ALL)).collect()
    };
    let lookback = definition.lookback.0.min(Interval::ALL.length());
    let near = stretched(changed, lookback, lookback);
    let grains = [Grain::every(HOUR).period, Grain::every(DAY).period, Period::Months(1)];
    let buckets = grains.map(|period| near.widen(&Grain { period, zone: definition.zone }));
    let earlier = BUCKET_LENGTHS.map(|length| stretched(&near, length, 0));
    let around = BUCKET_LENGTHS.map(|length| stretched(&near, length, length));
    let in_chunks =
        |time: Intervals| time.widen(&Grain::every(chunk.0)).intersect(&Intervals::all()).coarsen(MAX_INTERVALS);
    let mut guesses: Vec<_> = [near].into_iter().chain(buckets).chain(earlier).chain(around).map(in_chunks).collect();
    guesses.retain(|guess| !guess.covers(Interval::ALL));
    guesses.sort_by_key(Intervals::length);
    guesses.dedup();
    guesses
}

//! The queries that this broker is running, so that they can be seen and cancelled, and the last few that ended.

use crate::{Caller, Code, Credential};
use arrow_array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray, TimestampMillisecondArray};
use baton_types::{Millis, QueryId};
use futures::future::{AbortHandle, AbortRegistration};
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

const ENDED_KEPT: usize = 1_000;
const TEXT_KEPT: usize = 2_000;

#[derive(Clone)]
pub struct Record {
    pub id: QueryId,
    /// The client's own name for it.
    pub label: Option<Arc<str>>,
    pub user: Credential,
    pub text: Arc<str>,
    pub at: Millis,
    pub started: Instant,
    /// `None` while it runs.
    pub end: Option<End>,
}

#[derive(Clone, Copy)]
pub struct End {
    pub took: Duration,
    /// The rows that it read, unless a row filter hides their number.
    pub outcome: Result<Option<u64>, Code>,
}

impl Record {
    pub fn shorten(text: &str) -> Arc<str> {
        text[..text.floor_char_boundary(TEXT_KEPT)].into()
    }
}

/// Bounded by the broker's limit on running queries.
#[derive(Default)]
pub struct Registry(Mutex<Queries>);

#[derive(Default)]
struct Queries {
    running: foldhash::HashMap<QueryId, (Record, AbortHandle)>,
    ended: VecDeque<Record>,
}

/// A query's place in the registry. Dropped without an outcome, it counts as cancelled.
pub struct Entry<'a> {
    registry: &'a Registry,
    id: QueryId,
    pub outcome: Result<Option<u64>, Code>,
}

impl Registry {
    pub fn enter(&self, record: Record) -> (Entry<'_>, AbortRegistration) {
        let (id, (cancel, cancelled)) = (record.id, AbortHandle::new_pair());
        self.0.lock().running.insert(id, (record, cancel));
        (Entry { registry: self, id, outcome: Err(Code::Cancelled) }, cancelled)
    }

    /// Cancels the running queries with this id or label that it `may`, and says whether there were any.
    pub fn cancel(&self, name: &str, may: impl Fn(&Record) -> bool) -> bool {
        let (id, queries) = (name.parse().ok().map(QueryId), self.0.lock());
        let named = |record: &Record| Some(record.id) == id || record.label.as_deref() == Some(name);
        let found = queries.running.values().filter(|(record, _)| named(record) && may(record));
        found.map(|(_, cancel)| cancel.abort()).count() > 0
    }

    pub fn is_running(&self, id: QueryId) -> bool {
        self.0.lock().running.contains_key(&id)
    }

    pub fn records(&self, by: &Caller) -> Vec<Record> {
        let queries = self.0.lock();
        let all = queries.running.values().map(|(record, _)| record).chain(&queries.ended);
        all.filter(|record| by.oversees(&record.user)).cloned().collect()
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        let mut queries = self.registry.0.lock();
        let Some((mut record, _)) = queries.running.remove(&self.id) else { return };
        record.end = Some(End { took: record.started.elapsed(), outcome: self.outcome });
        queries.ended.push_front(record);
        queries.ended.truncate(ENDED_KEPT);
    }
}

/// The table `sys.queries`.
pub fn table(records: &[Record]) -> RecordBatch {
    fn column<A: FromIterator<Option<T>> + arrow_array::Array + 'static, T>(
        records: &[Record],
        value: impl Fn(&Record) -> Option<T>,
    ) -> ArrayRef {
        Arc::new(records.iter().map(value).collect::<A>())
    }
    let state = |it: &Record| it.end.map_or("running", |end| end.outcome.map_or_else(Code::name, |_| "done"));
    let took = |it: &Record| it.end.map_or_else(|| it.started.elapsed(), |end| end.took);
    let columns = [
        ("query_id", column::<StringArray, _>(records, |it| Some(it.id.to_string()))),
        ("label", column::<StringArray, _>(records, |it| it.label.clone())),
        ("user_name", column::<StringArray, _>(records, |it| it.user.name().cloned())),
        ("state", column::<StringArray, _>(records, |it| Some(state(it)))),
        ("started", column::<TimestampMillisecondArray, _>(records, |it| Some(it.at))),
        ("duration_ms", column::<Float64Array, _>(records, |it| Some(took(it).as_micros() as f64 / 1e3))),
        ("rows_read", column::<Int64Array, _>(records, |it| Some(it.end?.outcome.ok()?? as i64))),
        ("query", column::<StringArray, _>(records, |it| Some(it.text.clone()))),
    ];
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, array)| (name, array, true))).expect("equally long")
}

//! The queries that brokers are running, so that they can be seen and cancelled, and the last few that ended.
//!
//! Each broker has a registry of its own, and asks the others when a client wants to see or cancel queries.
//! An `INSERT` can still commit after its broker has died, so it is also listed from the catalog until its load has ended.

use crate::{ApiError, Code, Credential, Query, cancellation::Cancellation};
use arrow_array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray, TimestampMillisecondArray};
use baton_broker::Broker;
use baton_catalog::{Catalog, Insert, Op, TableOp};
use baton_types::{Env, Format, LoadId, Millis, QueryError, QueryId, SystemEnv, TableId, in_flight::Reservation};
use baton_wire::{CallError, CancelQueries, ListQueries, ListedQuery, Owners};
use futures::{
    StreamExt,
    future::{AbortHandle, AbortRegistration},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

/// How many finished queries each broker keeps for `sys.queries`.
const MAX_ENDED_QUERIES: usize = 1_000;
/// A query's text and label are truncated to this many bytes, which bounds the registry's memory.
const MAX_TEXT_BYTES: usize = 2_000;
/// What a row of `sys.queries` takes beside its texts, in bytes.
const ROW_BYTES: usize = 200;
/// The `state` of the one row that stands for all queries of a broker that gave no answer.
const UNREACHABLE: &str = "broker_unreachable";
const RUNNING: &str = "running";

/// What the registry knows about one query.
pub struct QueryRecord {
    pub id: QueryId,
    /// The client's own name for the query.
    pub label: Option<Arc<str>>,
    pub user: Credential,
    pub text: Arc<str>,
    pub at: Millis,
    pub started: Instant,
    /// How the query ended, or `None` while it runs.
    pub end: Option<End>,
}

#[derive(Clone, Copy)]
pub struct End {
    pub took: Duration,
    /// The error's code, or the number of rows that the query read. The number is `None` if a row filter hides it.
    pub outcome: Result<Option<u64>, Code>,
}

impl QueryRecord {
    /// The record of a query that starts now.
    pub fn of(query: &Query) -> Self {
        let (label, text) = (query.label.map(Self::shorten), Self::shorten(query.text));
        Self {
            id: query.options.id,
            label,
            user: query.by.clone(),
            text,
            at: SystemEnv.now(),
            started: Instant::now(),
            end: None,
        }
    }

    pub fn shorten(text: &str) -> Arc<str> {
        text[..text.floor_char_boundary(MAX_TEXT_BYTES)].into()
    }

    fn listed(&self) -> ListedQuery {
        ListedQuery {
            id: self.id,
            label: self.label.clone(),
            user: self.user.name().cloned(),
            state: self.end.map_or(RUNNING, |end| end.outcome.map_or_else(Code::name, |_| "done")).into(),
            started: self.at,
            took: self.end.map_or_else(|| self.started.elapsed(), |end| end.took),
            rows_read: self.end.and_then(|end| end.outcome.ok().flatten()),
            text: self.text.clone(),
            subject: self.user.subject().cloned(),
        }
    }
}

/// One broker's running and recently finished queries. The broker's limit on running queries bounds its size.
pub struct Registry {
    broker: Arc<Broker>,
    queries: Mutex<Queries>,
}

#[derive(Default)]
struct Queries {
    running: foldhash::HashMap<QueryId, (QueryRecord, AbortHandle)>,
    ended: VecDeque<QueryRecord>,
    watchers: foldhash::HashMap<QueryId, Watcher>,
}

/// Work that a cancellation reaches even while none of its queries runs.
struct Watcher {
    label: Option<Arc<str>>,
    user: Credential,
    cancellation: Cancellation,
}

/// A [`Watcher`]'s place in the registry.
pub struct Watch {
    registry: Arc<Registry>,
    id: QueryId,
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.registry.queries.lock().watchers.remove(&self.id);
    }
}

/// A query's place in the registry. Dropped without an outcome, it counts as cancelled.
pub struct Entry<'a> {
    registry: &'a Registry,
    id: QueryId,
    pub outcome: Result<Option<u64>, Code>,
}

impl Registry {
    pub fn new(broker: Arc<Broker>) -> Self {
        Self { broker, queries: Mutex::default() }
    }

    pub fn enter(&self, record: QueryRecord) -> (Entry<'_>, AbortRegistration) {
        let (id, (cancel, cancelled)) = (record.id, AbortHandle::new_pair());
        self.queries.lock().running.insert(id, (record, cancel));
        (Entry { registry: self, id, outcome: Err(Code::Cancelled) }, cancelled)
    }

    /// Passes each cancellation that names `query` on to `cancellation`, until the result is dropped.
    pub fn watch(self: &Arc<Self>, query: &Query, cancellation: &Cancellation) -> Watch {
        let (id, label) = (query.options.id, query.label.map(QueryRecord::shorten));
        let watcher = Watcher { label, user: query.by.clone(), cancellation: cancellation.clone() };
        self.queries.lock().watchers.insert(id, watcher);
        Watch { registry: self.clone(), id }
    }

    /// The op that begins the load of an `INSERT`, and keeps that listed for as long as the load is open.
    pub fn begin_insert(&self, table: TableId, load: LoadId, query: &Query) -> Op {
        if self.broker.newest().format < Format::V0_4_1 {
            return Op::Table(table, TableOp::BeginLoad { load, replace: None });
        }
        Op::Table(table, TableOp::BeginInsert { load, insert: self.insert_of(query) })
    }

    /// What the load of a statement keeps of it.
    pub fn insert_of(&self, query: &Query) -> Arc<Insert> {
        Arc::new(Insert {
            query: query.options.id,
            label: query.label.map(QueryRecord::shorten),
            user: query.by.name().map(|name| QueryRecord::shorten(name)),
            token: query.by.log_tag(),
            started: SystemEnv.now(),
            broker: self.broker.name().into(),
            incarnation: self.broker.incarnation(),
        })
    }

    pub fn is_running(&self, id: QueryId) -> bool {
        self.queries.lock().running.contains_key(&id)
    }

    /// Cancels the matching queries on this broker, and returns whether there were any.
    pub fn cancel_here(&self, CancelQueries { name, owners }: &CancelQueries) -> bool {
        let (id, queries) = (name.parse().ok().map(QueryId), self.queries.lock());
        let is_meant = |its_id: QueryId, label: &Option<Arc<str>>, user: &Credential| {
            (Some(its_id) == id || label.as_deref() == Some(name)) && user.is_among(owners)
        };
        let watchers = queries.watchers.iter().filter(|(id, it)| is_meant(**id, &it.label, &it.user));
        let found = queries.running.values().filter(|(it, _)| is_meant(it.id, &it.label, &it.user));
        watchers.map(|(_, it)| it.cancellation.request()).count() + found.map(|(_, cancel)| cancel.abort()).count() > 0
    }

    /// Queries on several brokers can have one label, so all are asked even if this one had such a query.
    pub async fn cancel_everywhere(&self, name: &str, owners: Owners) -> Result<(), ApiError> {
        let request = CancelQueries { name: QueryRecord::shorten(name).to_string(), owners };
        let mut was_found = self.cancel_here(&request);
        let mut silent = None;
        let catalog = self.broker.newest();
        let mut replies: FuturesUnordered<_> = self.broker.ask_other_brokers(&catalog, request).collect();
        while let Some((broker, reply)) = replies.next().await {
            match reply {
                Ok(had_one) => was_found |= had_one,
                Err(_) => silent = Some(broker),
            }
        }
        match (was_found, silent) {
            (true, _) => Ok(()),
            (false, None) => Err(Code::NotFound.because(format!("no query {name:?} is running; see sys.queries"))),
            (false, Some(broker)) => {
                Err(Code::Unavailable.because(format!("{broker} does not answer, and no other is running {name:?}")))
            }
        }
    }

    /// Drops the queries that ended longer ago than the query log may keep their literals.
    pub fn forget_old(&self) {
        let (retention, mut queries) = (self.broker.query_log_retention(), self.queries.lock());
        let is_old =
            |it: &mut QueryRecord| it.end.is_some_and(|end| it.started.elapsed().saturating_sub(end.took) >= retention);
        while queries.ended.pop_back_if(is_old).is_some() {}
    }

    pub fn list_here(&self, ListQueries { owners }: &ListQueries) -> Vec<ListedQuery> {
        self.forget_old();
        let queries = self.queries.lock();
        let all = queries.running.values().map(|(record, _)| record).chain(&queries.ended);
        all.filter(|record| record.user.is_among(owners)).map(QueryRecord::listed).collect()
    }

    /// Builds the table `sys.queries` by asking every broker.
    pub async fn list_everywhere(&self, catalog: &Catalog, owners: Owners) -> Result<RecordBatch, QueryError> {
        let request = ListQueries { owners };
        let mut lists = vec![(self.broker.name(), Ok(self.list_here(&request)))];
        let mut replies: FuturesUnordered<_> = self.broker.ask_other_brokers(catalog, request).collect();
        let mut memory = Reservation::default();
        while let Some((broker, reply)) = replies.next().await {
            let bytes = |query: &ListedQuery| ROW_BYTES + query.text.len() + query.label.as_deref().map_or(0, str::len);
            // The bytes count twice: once for the reply, and once for the table that is built from it.
            memory.grow(2 * reply.iter().flatten().map(bytes).sum::<usize>())?;
            lists.push((broker, reply));
        }
        let listed = lists.iter().flat_map(|(_, list)| list.iter().flatten());
        let running: foldhash::HashSet<_> = listed.filter(|it| it.state == RUNNING).map(|it| it.id).collect();
        let unlisted = open_inserts(catalog, owners).filter(|(_, insert)| !running.contains(&insert.id));
        lists.extend(unlisted.map(|(broker, insert)| (broker, Ok(vec![insert]))));
        Ok(table(&lists))
    }
}

/// The `INSERT`s of these owners whose loads are open, each with its broker's name.
fn open_inserts(catalog: &Catalog, owners: Owners) -> impl Iterator<Item = (&str, ListedQuery)> {
    let is_shown = move |insert: &&Insert| match owners {
        Owners::All => true,
        Owners::Token(hash) => insert.token == baton_broker::user_tag(&hash),
    };
    catalog.tables.values().flat_map(move |table| {
        table.loads.values().filter_map(move |load| {
            let insert = load.insert.as_deref().filter(is_shown)?;
            let statement = match catalog.materialized_view(table.id) {
                Some(_) => "REFRESH MATERIALIZED VIEW",
                None if load.is_replace_statement() => "REPLACE INTO",
                None => "INSERT INTO",
            };
            let listed = ListedQuery {
                id: insert.query,
                label: insert.label.clone(),
                user: insert.user.clone(),
                state: RUNNING.into(),
                started: insert.started,
                took: Duration::from_millis(SystemEnv.now().saturating_sub(insert.started).max(0) as u64),
                rows_read: None,
                text: format!("{statement} {}", table.spec.name).into(),
                subject: None,
            };
            Some((insert.broker.as_str(), listed))
        })
    })
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        let mut queries = self.registry.queries.lock();
        let Some((mut record, _)) = queries.running.remove(&self.id) else { return };
        record.end = Some(End { took: record.started.elapsed(), outcome: self.outcome });
        queries.ended.push_front(record);
        queries.ended.truncate(MAX_ENDED_QUERIES);
    }
}

/// The table `sys.queries`, from each broker's name and reply.
pub fn table(lists: &[(&str, Result<Vec<ListedQuery>, CallError>)]) -> RecordBatch {
    type Row<'a> = (&'a str, Option<&'a ListedQuery>);

    fn column<A: FromIterator<Option<T>> + arrow_array::Array + 'static, T>(
        rows: &[Row],
        value: impl Fn(&ListedQuery) -> Option<T>,
    ) -> ArrayRef {
        Arc::new(rows.iter().map(|(_, query)| query.and_then(&value)).collect::<A>())
    }

    let mut rows: Vec<Row> = Vec::new();
    for (broker, list) in lists {
        match list {
            Ok(queries) => rows.extend(queries.iter().map(|query| (*broker, Some(query)))),
            Err(_) => rows.push((broker, None)),
        }
    }
    let states = rows.iter().map(|(_, query)| query.map_or(UNREACHABLE, |query| &query.state));
    let columns = [
        ("query_id", column::<StringArray, _>(&rows, |it| Some(it.id.to_string()))),
        ("label", column::<StringArray, _>(&rows, |it| it.label.clone())),
        ("user_name", column::<StringArray, _>(&rows, |it| it.user.clone())),
        ("state", Arc::new(StringArray::from_iter_values(states))),
        ("started", column::<TimestampMillisecondArray, _>(&rows, |it| Some(it.started))),
        ("duration_ms", column::<Float64Array, _>(&rows, |it| Some(it.took.as_micros() as f64 / 1e3))),
        ("rows_read", column::<Int64Array, _>(&rows, |it| Some(it.rows_read? as i64))),
        ("query", column::<StringArray, _>(&rows, |it| Some(it.text.clone()))),
        ("broker", Arc::new(StringArray::from_iter_values(rows.iter().map(|(broker, _)| broker)))),
        ("subject", column::<StringArray, _>(&rows, |it| it.subject.clone())),
    ];
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, array)| (name, array, true))).expect("equally long")
}

//! The queries that brokers are running, so that they can be seen and cancelled, and the last few that ended.
//! Those that failed or were slow also go into the [history](crate::usage).
//!
//! Each broker has a registry of its own, and asks the others when a client wants to see or cancel queries.
//! An `INSERT` can still commit after its broker has died, so it is also listed from the catalog until its load has ended.

use crate::{
    ApiError, Caller, Code, Credential, Query,
    cancellation::Cancellation,
    usage::{self, Bill, Usage},
};
use arrow_array::RecordBatch;
use baton_broker::{Broker, Columns};
use baton_catalog::{Catalog, Insert, Op, Role, TableOp};
use baton_types::{
    Env, Format, LoadId, Millis, NodeId, QueryError, QueryId, SystemEnv, TableId, cpu_usage::Meter,
    in_flight::Reservation,
};
use baton_wire::{
    CancelQueries, GetUnreportedCpu, ListQueries, ListedQuery, Owners, QueryCost, QueryRun, TransportExt,
};
use futures::{
    StreamExt,
    future::{AbortHandle, AbortRegistration},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

/// How many finished queries each broker keeps for `sys.queries`.
const MAX_ENDED_QUERIES: usize = 1_000;
/// A query's text and label are truncated to this many bytes, which bounds the registry's memory.
const MAX_TEXT_BYTES: usize = 2_000;
/// The `state` of the one row that stands for all queries of a broker that gave no answer.
const UNREACHABLE: &str = "broker_unreachable";
/// The `state` of the one row that stands for the history, while deep storage gives no answer.
const NO_HISTORY: &str = "history_unreachable";
const RUNNING: &str = "running";
pub const DONE: &str = "done";
/// Nodes are asked for their unreported CPU time only if a query has failed, or has taken this much time or CPU time.
const LEAST_TIME_AWAITED: Duration = Duration::from_millis(50);
const LEAST_CPU_AWAITED: Duration = Duration::from_millis(5);
/// Such a query waits so many collections for that time. Its work on the nodes ends a moment after it.
const COLLECTIONS_AWAITED: usize = 3;
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(2);

/// What the registry knows about one query.
pub struct QueryRecord {
    pub id: QueryId,
    /// The client's own name for the query.
    pub label: Option<Arc<str>>,
    pub user: Credential,
    pub text: Arc<str>,
    pub at: Millis,
    pub started: Instant,
    pub bill: Option<Arc<Bill>>,
    /// How the query ended, or `None` while it runs.
    pub end: Option<End>,
}

pub struct End {
    pub run: QueryRun,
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
            bill: None,
            end: None,
        }
    }

    pub fn shorten(text: &str) -> Arc<str> {
        text[..text.floor_char_boundary(MAX_TEXT_BYTES)].into()
    }

    pub fn listed(&self) -> ListedQuery {
        let end = self.end.as_ref();
        ListedQuery {
            id: self.id,
            label: self.label.clone(),
            user: self.user.name().cloned(),
            state: end.map_or(RUNNING, |end| end.outcome.map_or_else(Code::name, |_| DONE)).into(),
            started: self.at,
            took: end.map_or_else(|| self.started.elapsed(), |end| end.took),
            rows_read: end.and_then(|end| end.outcome.ok().flatten()),
            text: self.text.clone(),
            subject: self.user.subject().cloned(),
            cost: self.bill.as_ref().map(|bill| QueryCost {
                cpu_us: bill.cpu().as_micros() as u64,
                fingerprint: bill.fingerprint,
                is_filtered: bill.is_filtered(),
                run: end.map(|end| end.run.clone()).unwrap_or_default(),
            }),
        }
    }
}

/// One broker's running and recently finished queries. The broker's limit on running queries bounds its size.
pub struct Registry {
    broker: Arc<Broker>,
    queries: Mutex<Queries>,
    pub usage: Arc<Usage>,
}

#[derive(Default)]
struct Queries {
    running: foldhash::HashMap<QueryId, (QueryRecord, AbortHandle)>,
    ended: VecDeque<QueryRecord>,
    watchers: foldhash::HashMap<QueryId, Watcher>,
    /// The bills of the queries that have ended since each of the last collections, and for which nodes may have more CPU time.
    awaiting: [foldhash::HashMap<QueryId, Arc<Bill>>; COLLECTIONS_AWAITED],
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
    pub run: QueryRun,
    /// Whether it only prepared a statement that is counted by itself.
    pub is_preparation: bool,
    /// Whether its text may be stored.
    pub is_logged: bool,
}

impl Registry {
    pub fn new(broker: Arc<Broker>) -> Self {
        Self { usage: Usage::new(broker.clone()).into(), broker, queries: Mutex::default() }
    }

    pub fn enter(&self, record: QueryRecord) -> (Entry<'_>, AbortRegistration) {
        let (id, (cancel, cancelled)) = (record.id, AbortHandle::new_pair());
        self.queries.lock().running.insert(id, (record, cancel));
        let (outcome, run) = (Err(Code::Cancelled), QueryRun::default());
        (Entry { registry: self, id, outcome, run, is_preparation: false, is_logged: true }, cancelled)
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
        let is_old = |it: &mut QueryRecord| {
            it.end.as_ref().is_some_and(|end| it.started.elapsed().saturating_sub(end.took) >= retention)
        };
        while queries.ended.pop_back_if(is_old).is_some() {}
    }

    /// Adds to the bills what data nodes have spent without reporting it in a reply. `cursors` has what each last gave.
    pub async fn collect_unreported_cpu(&self, cursors: &mut BTreeMap<NodeId, u64>) {
        let is_needed = {
            let queries = self.queries.lock();
            let is_long = |it: &QueryRecord| it.bill.is_some() && it.started.elapsed() >= LEAST_TIME_AWAITED;
            queries.awaiting.iter().any(|it| !it.is_empty()) || queries.running.values().any(|(it, _)| is_long(it))
        };
        let catalog = self.broker.newest();
        let nodes =
            catalog.nodes.iter().filter(|(_, it)| is_needed && matches!(it.role, Role::Server | Role::Ingester));
        let ask = |(&id, node): (&NodeId, &Arc<baton_catalog::Node>)| {
            let (request, address) = (GetUnreportedCpu { cursor: cursors.get(&id).copied() }, node.address.clone());
            async move { (id, self.broker.transport().call(&address, request, COLLECTION_TIMEOUT).await) }
        };
        let mut replies: FuturesUnordered<_> = nodes.map(ask).collect();
        while let Some((node, reply)) = replies.next().await {
            let Ok(reply) = reply else { continue };
            cursors.insert(node, reply.cursor);
            let queries = self.queries.lock();
            for (id, cpu) in reply.queries {
                let running = queries.running.get(&id).and_then(|(record, _)| record.bill.as_ref());
                running.or_else(|| queries.awaiting.iter().find_map(|it| it.get(&id))).inspect(|bill| bill.add(cpu));
            }
        }
        cursors.retain(|id, _| catalog.nodes.contains_key(id));
        let _dropped_without_the_lock = {
            let awaiting = &mut self.queries.lock().awaiting;
            awaiting.rotate_right(1);
            std::mem::take(&mut awaiting[0])
        };
    }

    pub fn list_here(&self, ListQueries { owners }: &ListQueries) -> Vec<ListedQuery> {
        self.forget_old();
        let mut listed: Vec<_> = {
            let queries = self.queries.lock();
            let all = queries.running.values().map(|(record, _)| record).chain(&queries.ended);
            all.filter(|record| record.user.is_among(owners)).map(QueryRecord::listed).collect()
        };
        let known: foldhash::HashSet<_> = listed.iter().map(run_of).collect();
        let past = self.usage.unsaved_history().into_iter().filter(|it| is_among(it.token, *owners));
        listed.extend(past.map(|it| it.query).filter(|it| !known.contains(&run_of(it))));
        listed
    }

    /// Builds the table `sys.queries` by asking every broker, and reading the history.
    pub async fn list_everywhere(&self, caller: &Caller) -> Result<RecordBatch, QueryError> {
        let (catalog, owners) = (&*caller.catalog, caller.oversees());
        let request = ListQueries { owners };
        let mut lists = vec![(self.broker.name(), Ok(self.list_here(&request)))];
        let mut memory = Reservation::default();
        let ask_brokers = async {
            let mut replies: FuturesUnordered<_> = self.broker.ask_other_brokers(catalog, request).collect();
            while let Some((broker, reply)) = replies.next().await {
                // The bytes count twice: once for the reply, and once for the table that is built from it.
                memory.grow(2 * reply.iter().flatten().map(usage::bytes_of_row).sum::<usize>())?;
                lists.push((broker, reply));
            }
            Ok::<_, QueryError>(())
        };
        let (asked, history) = tokio::join!(ask_brokers, self.usage.saved_history());
        asked?;
        let mut rows: Vec<Row> = Vec::new();
        for (broker, list) in &lists {
            match list {
                Ok(queries) => rows.extend(queries.iter().map(|query| (*broker, Ok(query)))),
                Err(_) => rows.push((broker, Err(UNREACHABLE))),
            }
        }
        let listed = || rows.iter().filter_map(|(_, query)| query.ok());
        let running: foldhash::HashSet<_> = listed().filter(|it| it.state == RUNNING).map(|it| it.id).collect();
        let known: foldhash::HashSet<_> = listed().map(run_of).collect();
        let inserts: Vec<_> = open_inserts(catalog, owners).filter(|(_, it)| !running.contains(&it.id)).collect();
        rows.extend(inserts.iter().map(|(broker, insert)| (*broker, Ok(insert))));
        let past = history.iter().flat_map(|(queries, _)| queries);
        let past = past.filter(|it| is_among(it.token, owners) && !known.contains(&run_of(&it.query)));
        rows.extend(past.map(|it| (&*it.broker, Ok(&it.query))));
        rows.extend(history.is_none().then_some((self.broker.name(), Err(NO_HISTORY))));
        Ok(table(rows, usage::shows_costs(caller)))
    }
}

/// Tells one run from another. The runs of an asynchronous query, and the steps of a statement, have one id.
fn run_of(query: &ListedQuery) -> (QueryId, Millis) {
    (query.id, query.started)
}

/// Whether `owners` covers the queries that came with this [`Credential::log_tag`].
fn is_among(token: u64, owners: Owners) -> bool {
    match owners {
        Owners::All => true,
        Owners::Token(hash) => token == baton_broker::user_tag(&hash),
    }
}

/// The `INSERT`s of these owners whose loads are open, each with its broker's name.
fn open_inserts(catalog: &Catalog, owners: Owners) -> impl Iterator<Item = (&str, ListedQuery)> {
    let is_shown = move |insert: &&Insert| is_among(insert.token, owners);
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
                cost: None,
            };
            Some((insert.broker.as_str(), listed))
        })
    })
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        let mut queries = self.registry.queries.lock();
        let Some((mut record, _)) = queries.running.remove(&self.id) else { return };
        let (took, has_failed) = (record.started.elapsed(), self.outcome.is_err());
        record.end = Some(End { took, outcome: self.outcome, run: std::mem::take(&mut self.run) });
        if let Some(bill) = &record.bill {
            if !self.is_preparation {
                bill.count(has_failed);
            }
            if has_failed || took >= LEAST_TIME_AWAITED || bill.cpu() >= LEAST_CPU_AWAITED {
                queries.awaiting[0].insert(self.id, bill.clone());
            }
            if self.is_logged && (has_failed || took > QueryRun::SLOW) {
                self.registry.usage.remember(&record);
            }
        }
        queries.ended.push_front(record);
        queries.ended.truncate(MAX_ENDED_QUERIES);
    }
}

/// A broker's name, with a query or else the `state` of a row that stands for those that cannot be listed.
type Row<'a> = (&'a str, Result<&'a ListedQuery, &'static str>);

/// The table `sys.queries`. For `shows_costs`, see [`usage::shows_costs`].
pub fn table(rows: Vec<Row>, shows_costs: impl Fn(bool) -> bool) -> RecordBatch {
    static PHASE_COLUMNS: std::sync::LazyLock<[String; QueryRun::PHASES.len()]> =
        std::sync::LazyLock::new(|| QueryRun::PHASES.map(|phase| format!("{phase}_ms")));
    let with_cost = |(broker, query): Row<'_>| {
        let cost = query.ok().and_then(|it| it.cost.as_ref()).filter(|cost| shows_costs(cost.is_filtered));
        (broker.to_owned(), query.map_or_else(String::from, |it| it.state.clone()), cost.cloned())
    };
    let text = |text: &Option<Arc<str>>| text.as_deref().map(String::from);
    let mut columns = Columns::of(rows.into_iter().map(|row| (row.1.ok(), with_cost(row))))
        .text("query_id", |(it, _)| Some(it.as_ref()?.id.to_string()))
        .text("label", |(it, _)| text(&it.as_ref()?.label))
        .text("user_name", |(it, _)| text(&it.as_ref()?.user))
        .text("state", |(_, (_, state, _))| state.clone())
        .time("started", |(it, _)| it.map(|it| it.started))
        .double("duration_ms", |(it, _)| it.map(|it| it.took.as_micros() as f64 / 1e3))
        .long("rows_read", |(it, _)| it.as_ref()?.rows_read)
        .text("query", |(it, _)| it.map(|it| it.text.to_string()))
        .text("broker", |(_, (broker, ..))| broker.clone())
        .text("subject", |(it, _)| text(&it.as_ref()?.subject))
        .text("fingerprint", |(it, _)| Some(usage::fingerprint_text(it.as_ref()?.cost.as_ref()?.fingerprint)))
        .long("cpu_us", |(_, (.., cost))| Some(cost.as_ref()?.cpu_us))
        .text("cache", |(_, (.., cost))| Some(cost.as_ref()?.run.cache?.name().to_owned()))
        .long("requests", |(_, (.., cost))| cost.as_ref()?.run.requests);
    for (nth, name) in PHASE_COLUMNS.iter().enumerate() {
        columns = columns.double(name, |(_, (.., cost))| Some(cost.as_ref()?.run.phases_us[nth]? as f64 / 1e3));
    }
    columns.text("plan", |(_, (.., cost))| text(&cost.as_ref()?.run.plan)).done()
}

//! Runs the queries of every protocol. Each query reads one pinned catalog version, is listed in `sys.queries`, is
//! counted in the metrics, and can be cancelled.

use crate::{
    ApiError, Authenticator, Caller, Code, Credential,
    http::{ServerLoads, UploadShares},
    postgres::tokens::{Tokens, without_values},
    running::{QueryRecord, Registry},
    signed::{BadToken, renewal::Renewals},
    view::RestrictedSnapshot,
};
use arrow_array::RecordBatch;
use baton_broker::{Answer, AsOf, Broker, Lease, QueryOptions, Stale, phases};
use baton_catalog::Catalog;
use baton_log::Log;
use baton_sql::{Engine, Parameter, Rows};
use baton_types::{Env, QueryError, QueryId, Snapshot, SystemEnv, Zone, cpu_usage::Payer};
use baton_wire::{CallError, CancelQueries, Handler, ListQueries, Owners, Request, Span, TraceContext, answer};
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{Abortable, Either, OptionFuture},
};
use std::{
    collections::BTreeSet,
    num::NonZeroU64,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};
use tokio::sync::mpsc::Sender;

/// A query that takes at least this long is logged as slow.
const SLOW_QUERY_THRESHOLD: Duration = Duration::from_secs(2);
/// How long a scrape of the metrics waits to learn the caller's current rights. Prometheus allows 10 s for all of it.
const SCRAPE_CATALOG_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a broker looks whether it is time to save usage, and the longest between two collections of unreported CPU time.
const USAGE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const COLLECTION_INTERVAL: Duration = Duration::from_secs(5);
/// How long a broker that is stopping tries to save what it has counted.
const LAST_SAVE_TIMEOUT: Duration = Duration::from_secs(2);
const ASYNC_ADVICE: &str = ". It may take hours as an asynchronous query: POST /v1/queries, or `baton sql --async`";

tokio::task_local! {
    /// The client's span, for the time of an HTTP request that came with a `traceparent` header.
    pub(crate) static CLIENT_SPAN: Option<TraceContext>;
}

/// The state that all protocols of one broker share, and the entry point for running a query.
pub struct Service {
    pub broker: Arc<Broker>,
    pub engine: Engine,
    pub log: Arc<dyn Log>,
    pub(crate) authenticator: Authenticator,
    renewals: Renewals,
    pub(crate) upload_shares: UploadShares,
    /// The same for PostgreSQL's long messages, which take from the memory for requests.
    pub(crate) message_shares: UploadShares,
    /// The same for its prepared statements.
    pub(crate) statement_shares: UploadShares,
    pub(crate) server_loads: ServerLoads,
    pub(crate) registry: Arc<Registry>,
    /// The handles of the metrics that most queries update, kept so that no query has to look them up.
    seconds: metrics::Histogram,
    complete: metrics::Counter,
    overloaded: metrics::Counter,
}

/// A client's query and its options, independent of the protocol that it arrived by.
pub struct Query<'a> {
    pub by: &'a Credential,
    /// The query's text, as `sys.queries` shows it.
    pub text: &'a str,
    /// The client's own name for the query, by which the query can be cancelled.
    pub label: Option<&'a str>,
    pub time_zone: Option<Zone>,
    // This switch is explained at `estimate` in crates/sql/src/lib.rs.
    /// See [`baton_sql::Options`] for these two.
    pub estimate: bool,
    pub estimate_rows: Option<NonZeroU64>,
    /// See [`baton_sql::Options::row_limit`].
    pub row_limit: Option<u32>,
    pub dialect: baton_sql::Dialect,
    /// See [`baton_sql::Options::join_rewrites`].
    pub join_rewrites: bool,
    /// See [`baton_sql::Options::partitioned`].
    pub partitioned: Option<bool>,
    pub options: QueryOptions,
    /// The timeout that the client has set, if any. See [`Self::set_timeout`].
    pub own_timeout: Option<Duration>,
    /// Set for an asynchronous query or an export.
    pub lease: Option<Arc<Lease>>,
}

impl<'a> Query<'a> {
    pub fn new(by: &'a Credential, text: &'a str) -> Self {
        Self {
            by,
            text,
            label: None,
            time_zone: None,
            estimate: false,
            estimate_rows: None,
            row_limit: None,
            dialect: baton_sql::Dialect::BATON,
            join_rewrites: true,
            partitioned: None,
            lease: None,
            own_timeout: None,
            options: QueryOptions::new(QueryId(SystemEnv.random())),
        }
    }

    /// Without one, a query has the default of [`QueryOptions`], and a statement that writes rows may take hours.
    pub fn set_timeout(&mut self, timeout: Option<Duration>) {
        self.own_timeout = timeout;
        self.options.timeout = timeout.unwrap_or(self.options.timeout);
    }

    pub(crate) fn sql_options(&self) -> baton_sql::Options {
        let (estimate, estimate_rows) = (self.estimate, self.estimate_rows.map(NonZeroU64::get));
        let row_limit = self.row_limit.map(|rows| rows as usize);
        baton_sql::Options {
            time_zone: self.time_zone,
            plan_cache: self.options.cache,
            estimate,
            estimate_rows,
            row_limit,
            dialect: self.dialect,
            join_rewrites: self.join_rewrites,
            may_stream: false,
            starts_guarded: false,
            narrows_joined_times: false,
            partitioned: self.partitioned,
        }
    }

    /// Adds to an error what else its client could try. For a query that is too large the engine does that, by its plan.
    fn advise(&self, error: QueryError) -> ApiError {
        let mut error = ApiError::from(error);
        let is_interactive = self.lease.is_none();
        let advice = [
            (baton_sql::ESTIMATE_ADVICE, !self.estimate && matches!(error.code, Code::Deadline | Code::RowsGone)),
            (ASYNC_ADVICE, is_interactive && error.code == Code::Deadline),
        ];
        error.message.extend(advice.into_iter().filter(|(_, applies)| *applies).map(|(text, _)| text));
        error
    }
}

impl Service {
    pub fn new(broker: Arc<Broker>, engine: Engine, log: Arc<dyn Log>, authenticator: Authenticator) -> Arc<Self> {
        let seconds = metrics::histogram!("baton_query_seconds");
        let complete = metrics::counter!("baton_queries_total", "outcome" => "complete");
        // The alerts read these. A series that first appears with its final value has no rate.
        for outcome in ["partial", Code::MissingData.name(), Code::Unavailable.name(), Code::Deadline.name()] {
            metrics::counter!("baton_queries_total", "outcome" => outcome).increment(0);
        }
        let registry = Arc::new(Registry::new(broker.clone()));
        let renewals = Renewals::default();
        tokio::spawn(renewals.clone().keep_renewing(broker.clone()));
        tokio::spawn(phases::keep_timing_commits(broker.clone()));
        let service = Arc::new(Self {
            renewals,
            broker,
            engine,
            log,
            authenticator,
            upload_shares: UploadShares::default(),
            message_shares: UploadShares::default(),
            statement_shares: UploadShares::default(),
            server_loads: ServerLoads::default(),
            registry,
            seconds,
            complete,
            overloaded: metrics::counter!("baton_queries_total", "outcome" => Code::Overloaded.name()),
        });
        tokio::spawn(Self::keep_forgetting(Arc::downgrade(&service)));
        tokio::spawn(crate::refresh::keep_refreshing(Arc::downgrade(&service)));
        tokio::spawn(Self::keep_saving_usage(Arc::downgrade(&service)));
        tokio::spawn(Self::keep_collecting_cpu(Arc::downgrade(&service)));
        service
    }

    async fn keep_saving_usage(service: std::sync::Weak<Self>) {
        let mut saved_at = Instant::now();
        loop {
            tokio::time::sleep(USAGE_CHECK_INTERVAL).await;
            let Some(service) = service.upgrade() else { return };
            if saved_at.elapsed() >= service.broker.usage.interval || service.registry.usage.is_full() {
                saved_at = Instant::now();
                service.registry.usage.save(true).await;
            }
        }
    }

    async fn keep_collecting_cpu(service: std::sync::Weak<Self>) {
        let mut cursors = Default::default();
        while let Some(service) = service.upgrade() {
            service.registry.collect_unreported_cpu(&mut cursors).await;
            let pause = service.broker.usage.interval.clamp(USAGE_CHECK_INTERVAL, COLLECTION_INTERVAL);
            drop(service);
            tokio::time::sleep(pause).await;
        }
    }

    /// Saves what has been counted since the last save, for a broker that is stopping.
    pub async fn save_usage(&self) {
        _ = tokio::time::timeout(LAST_SAVE_TIMEOUT, self.registry.usage.save(false)).await;
    }

    /// Ages out what is kept of past queries, since they may have named or read a value that has been erased.
    async fn keep_forgetting(service: std::sync::Weak<Self>) {
        const LOOKS_PER_AGE: u32 = 24 * 60;
        for look in (1..=LOOKS_PER_AGE).cycle() {
            tokio::time::sleep(Broker::MAX_CACHE_AGE / LOOKS_PER_AGE).await;
            let Some(service) = service.upgrade() else { return };
            service.registry.forget_old();
            if look == LOOKS_PER_AGE {
                service.engine.forget();
            }
        }
    }

    /// The credential of a client that has sent `token`, and perhaps a user's name. A signed token is refused only by
    /// a current version, and if its key is unknown, only once its issuer has been asked.
    pub async fn credential(&self, name: Option<&str>, token: &str) -> Result<Credential, ApiError> {
        let read = |catalog: Arc<Catalog>| self.authenticator.read(name, token, &catalog);
        let read_again = async || match read(self.broker.current().await?) {
            Err(BadToken::UnknownKey { renewable_for: Some(user) }) => {
                self.renewals.renew(&self.broker, &user).await;
                let is_uncommitted = self.renewals.has_uncommitted_keys(&user);
                let why = "the issuer has new keys, which the catalog cannot record now; try again";
                read(self.broker.current().await?)
                    .map_err(|it| if is_uncommitted { Code::Unavailable.because(why) } else { it.into() })
            }
            other => Ok(other?),
        };
        match read(self.last_known_users().await?) {
            Err(refusal) if refusal.depends_on_catalog() => Box::pin(read_again()).await,
            Ok(ref credential)
                if self.renewals.is_starting()
                    && let Some(user) = self.renewable_user(credential) =>
            {
                Box::pin(self.renewals.renew(&self.broker, user)).await;
                if self.renewals.has_uncommitted_keys(user) {
                    return Err(Code::Unavailable
                        .because("the issuer's keys have changed, which the catalog cannot record now; try again"));
                }
                Box::pin(read_again()).await
            }
            other => Ok(other?),
        }
    }

    /// The user of a signed token whose issuer publishes its keys.
    fn renewable_user<'a>(&self, credential: &'a Credential) -> Option<&'a Arc<str>> {
        let has_url = |user: &&Arc<str>| self.broker.newest().trusts.get(&***user).is_some_and(|it| it.url.is_some());
        credential.name().filter(|_| credential.is_signed()).filter(has_url)
    }

    /// The newest version that the broker has read. The empty one that it starts with says nothing about the users, and
    /// would pass for that of a cluster without any.
    async fn last_known_users(&self) -> Result<Arc<Catalog>, ApiError> {
        let newest = self.broker.newest();
        Ok(if newest.version > Default::default() { newest } else { Box::pin(self.broker.current()).await? })
    }

    /// Authenticates `credential` against a current version, so that every acknowledged revocation is seen.
    pub async fn identify(&self, credential: &Credential) -> Result<Caller, ApiError> {
        self.authenticator.identify(credential, self.broker.current().await?)
    }

    /// Rejects an unknown credential early. A credential that the broker's newest version accepts costs no read of the
    /// catalog's head, so this may accept a user who has just been dropped. [`Self::run`] checks again.
    pub async fn recognise(&self, credential: &Credential) -> Result<(), ApiError> {
        match self.authenticator.identify(credential, self.last_known_users().await?) {
            Ok(_) => Ok(()),
            Err(_) => self.identify(credential).await.map(drop),
        }
    }

    /// Fails unless the caller may read all of every table, because metrics name every table, and some count what
    /// queries found in segments.
    ///
    /// While the catalog is unreachable, rights come from the newest version that the broker has, since an outage is
    /// when metrics are needed most.
    pub(crate) async fn require_metrics_right(&self, credential: &Credential) -> Result<(), ApiError> {
        let catalog = match tokio::time::timeout(SCRAPE_CATALOG_TIMEOUT, self.broker.current()).await {
            Ok(Ok(head)) => head,
            _ if self.authenticator.is_open(&self.broker.newest()) => self.last_known_users().await?,
            _ => self.broker.newest(),
        };
        if self.authenticator.identify(credential, catalog)?.reads_everything() {
            return Ok(());
        }
        Err(Code::Forbidden.because("a broker's metrics are for users who may read all of every table"))
    }

    /// See [`Broker::require_room_for`].
    pub(crate) async fn require_room_for(&self, credential: &Credential) -> Result<(), ApiError> {
        let count = |_: &QueryError| {
            self.overloaded.increment(1);
            if let Ok(caller) = self.authenticator.identify(credential, self.broker.newest()) {
                self.registry.usage.count_refusal(&caller);
            }
        };
        Ok(self.broker.require_room_for(credential.log_tag()).await.inspect_err(count)?)
    }

    /// Runs a SQL query and returns its whole result.
    pub async fn sql(&self, query: &Query<'_>, parameters: &[Parameter]) -> Result<Answer<Rows>, ApiError> {
        self.run(query, |snapshot| self.engine.run(query.text, parameters, query.sql_options(), snapshot)).await
    }

    /// Streams the result of a query that has a lease into `to`, and returns the stale tables that it read. After an error,
    /// the batches already sent must be discarded.
    pub async fn stream_sql(
        &self,
        query: &Query<'_>,
        parameters: &[Parameter],
        to: Sender<RecordBatch>,
    ) -> Result<Vec<Stale>, ApiError> {
        let stream = |snapshot| self.engine.stream(query.text, parameters, query.sql_options(), snapshot, &to);
        self.run(query, stream).await.map(|answer| answer.stale)
    }

    /// Runs `work` on a snapshot that shows only what the caller may read, and records the query in the registry, the
    /// metrics, the trace and the log.
    ///
    /// `work` may be called again, for a partial answer. Dropping the future cancels the query on every node.
    pub fn run<T, F: Future<Output = Result<T, QueryError>>>(
        &self,
        query: &Query<'_>,
        work: impl Fn(Arc<dyn Snapshot>) -> F,
    ) -> impl Future<Output = Result<Answer<T>, ApiError>> {
        self.run_step(query, |_| false, work)
    }

    /// As [`Self::run`], for work that may only prepare a client's query. If its result `is_preparation`, `sys.usage` has its CPU
    /// time but does not count it.
    pub async fn run_step<T, F: Future<Output = Result<T, QueryError>>>(
        &self,
        query: &Query<'_>,
        is_preparation: fn(&T) -> bool,
        work: impl Fn(Arc<dyn Snapshot>) -> F,
    ) -> Result<Answer<T>, ApiError> {
        if query.lease.is_none() {
            self.require_room_for(query.by).await?;
        }
        let (id, started, text) = (query.options.id, Instant::now(), QueryRecord::shorten(query.text));
        let (label, user, at) = (query.label.map(QueryRecord::shorten), query.by.clone(), SystemEnv.now());
        let last_known = self.authenticator.identify(query.by, self.broker.newest()).ok();
        let bill = last_known.as_ref().and_then(|it| self.registry.usage.open_bill(it, query.text, &text, at));
        let is_admin = last_known.is_some_and(|caller| caller.is_admin());
        let record = QueryRecord { id, label, user, text: text.clone(), at, started, bill: bill.clone(), end: None };
        let (mut entry, cancelled) = self.registry.enter(record);
        entry.is_logged = query.options.is_logged;
        let is_timed = query.lease.is_none();
        let mut report = Report { service: self, id, text: &text, started, is_timed, rows_read: None, outcome: None };
        // Rights come from the pinned version. In a newer one, a table's name may stand for another table.
        let identify = |catalog| self.authenticator.identify(query.by, catalog);
        let filtered = Arc::new(AtomicBool::new(false));
        let filtered_caller = parking_lot::Mutex::new(None);
        let work = |pinned, catalog| match identify(catalog) {
            Ok(caller) => {
                // An earlier run may have been on a version with other rights.
                filtered.store(false, Ordering::Relaxed);
                *filtered_caller.lock() = caller.has_row_filter().then(|| caller.clone());
                if let Some(bill) = bill.as_ref().filter(|_| caller.has_row_filter()) {
                    bill.note_row_filter();
                }
                let (registry, filtered, memory) = (self.registry.clone(), filtered.clone(), Default::default());
                Either::Left(work(Arc::new(RestrictedSnapshot { pinned, caller, registry, filtered, memory })))
            }
            Err(error) => Either::Right(std::future::ready(Err(QueryError::Forbidden(error.message)))),
        };
        let mut span = Span::of_query(CLIENT_SPAN.try_with(|span| *span).ok().flatten(), id);
        span.set("db.system.name", || "baton");
        span.set("db.query.text", || text.clone());
        span.set("baton.query_id", || id.to_string());
        let quota_in = |catalog| identify(catalog).ok()?.quota();
        let (user, is_metered) = (query.by.log_tag(), bill.is_some());
        let options = QueryOptions { user, is_admin, is_metered, trace: span.context(), ..query.options };
        let dropped = query.lease.as_ref().and_then(|lease| identify(lease.catalog.clone()).ok());
        let dropped = OptionFuture::from(dropped.map(|caller| Box::pin(self.until_dropped(caller))));
        let answer = {
            let answering = std::pin::pin!(phases::timed(
                is_timed,
                Abortable::new(
                    self.broker.query_with_catalog(options, query.lease.as_ref(), quota_in, work),
                    cancelled
                )
                .map(|answer| answer.unwrap_or(Err(QueryError::Cancelled)))
            ));
            let payer = Payer { account: None, meter: bill.clone().map(|bill| bill as _) };
            tokio::select! {
                biased;
                (answer, run) = payer.pay_for(answering) => {
                    entry.run = run;
                    answer
                }
                Some(error) = dropped => Err(error),
            }
        };
        entry.is_preparation = answer.as_ref().is_ok_and(|answer| is_preparation(&answer.value));
        let mut answer = answer.map_err(|error| match error {
            QueryError::Forbidden(_) => identify(self.broker.newest()).err().unwrap_or_else(|| error.into()),
            other => query.advise(other),
        });
        let rows_read = answer.as_ref().ok().and_then(|answer| answer.stats).map(|stats| stats.rows_read);
        if let Ok(answer) = &mut answer
            && filtered.load(Ordering::Relaxed)
        {
            answer.stats = None;
        }
        if let Ok(Answer { as_of: AsOf { catalog, tables, filtered_tables, .. }, .. }) = &mut answer
            && let Some(caller) = filtered_caller.into_inner()
        {
            filtered_tables.extend(tables.iter().filter(|id| !caller.reads_whole(&catalog.tables[*id].spec.name)));
        }
        entry.outcome =
            answer.as_ref().map(|answer| answer.stats.map(|stats| stats.rows_read)).map_err(|error| error.code);
        span.set("baton.rows_read", || rows_read.unwrap_or(0) as i64);
        span.end(&answer);

        report.outcome = Some(answer.as_ref().map(|answer| answer.missing.is_empty()).map_err(ApiError::clone));
        report.rows_read = rows_read;
        answer
    }

    pub(crate) fn is_running(&self, id: QueryId) -> bool {
        self.registry.is_running(id)
    }

    /// Cancels the query whose id or label is `name`, on whichever broker it runs, if `by` may cancel it.
    pub async fn cancel(&self, name: &str, by: &Caller) -> Result<(), ApiError> {
        self.registry.cancel_everywhere(name, by.oversees()).await
    }

    /// The zone as this cluster has it. Until an upgrade is finished, that is by the previous release's rules.
    pub(crate) fn by_present_rules(&self, zone: Option<Zone>) -> Option<Zone> {
        zone.map(|zone| zone.under(baton_types::ZoneRules::of(self.broker.newest().format)))
    }

    /// Cancels the queries with this label, whoever owns them. The label must be unguessable, since knowing it is the
    /// only authorization.
    pub(crate) async fn cancel_by_secret(&self, label: &str) {
        _ = self.registry.cancel_everywhere(label, Owners::All).await;
    }
}

/// Counts and logs a query when it is dropped, so also if its client has left.
struct Report<'a> {
    service: &'a Service,
    id: QueryId,
    text: &'a str,
    started: Instant,
    is_timed: bool,
    rows_read: Option<u64>,
    /// Whether its answer was complete, once it has one.
    outcome: Option<Result<bool, ApiError>>,
}

impl Drop for Report<'_> {
    fn drop(&mut self) {
        let (service, text, rows_read, took) = (self.service, self.text, self.rows_read, self.started.elapsed());
        if self.is_timed {
            service.seconds.record(took);
        }
        let count = |outcome| metrics::counter!("baton_queries_total", "outcome" => outcome).increment(1);
        match &self.outcome {
            Some(Ok(true)) => service.complete.increment(1),
            Some(Ok(false)) => count("partial"),
            Some(Err(error)) => count(error.code.name()),
            None => count(Code::Cancelled.name()),
        }
        let (query, ms) = (tracing::field::display(self.id), took.as_millis() as u64);
        match &self.outcome {
            Some(Err(error)) if error.code.http_status() >= 500 => tracing::warn!(query, ms, %error, "a query failed"),
            _ if took >= SLOW_QUERY_THRESHOLD => {
                let text = without_values(text, &declared_names(&service.broker.newest(), text));
                tracing::info!(query, ms, rows_read, text, "a slow query")
            }
            _ => tracing::debug!(query, ms, rows_read, text, "a query"),
        }
    }
}

#[async_trait::async_trait]
impl Handler for Service {
    async fn handle(&self, request: Request) -> Result<Bytes, CallError> {
        match request {
            Request::ListQueries(request) => answer::<ListQueries>(self.registry.list_here(&request)),
            Request::CancelQueries(request) => answer::<CancelQueries>(self.registry.cancel_here(&request)),
            Request::WatchLoads(request) => answer::<baton_wire::WatchLoads>(self.server_loads.watch_here(&request)),
            other => self.broker.handle(other).await,
        }
    }
}

/// The names of the tables that a query's text mentions, and of their columns, in lower case.
pub(crate) fn declared_names(catalog: &Catalog, text: &str) -> BTreeSet<String> {
    let mentioned: BTreeSet<_> = Tokens::new(text).map(|token| token.name().to_lowercase()).collect();
    let tables =
        catalog.tables.values().map(|table| &table.spec).filter(|it| mentioned.contains(&it.name.to_lowercase()));
    let names = tables.flat_map(|table| table.columns.declared().iter().map(|it| &it.name).chain([&table.name]));
    names.map(|name| name.to_lowercase()).collect()
}

//! What each tenant and each shape of query costs, and the history of slow and failed queries. See journal/usage.md.
//!
//! ```text
//! a query's CPU time ─► its bill ─► this minute's tallies ─► rows ─► an archive in deep storage ─► sys.usage
//! ```

mod archive;
mod fingerprint;
mod history;
mod rows;
mod tallies;
#[cfg(test)]
mod tests;

pub use history::{PastQuery, bytes_of_row};
pub use tallies::Bill;

use crate::{Caller, postgres::tokens::without_values, running::QueryRecord, service::declared_names};
use archive::{Appender, Archive, Entry, bytes_of};
use arrow_array::RecordBatch;
use arrow_schema::SchemaRef;
use baton_broker::Broker;
use baton_storage::Store;
use baton_types::{Env, EnvExt, Format, Millis, QueryError, SystemEnv, in_flight::Reservation, time::MINUTE};
use parking_lot::Mutex;
use rows::Row;
use std::{sync::Arc, time::Duration};
use tallies::{Tallies, Tally};

/// For how long `sys.usage` has a month's rows after its end. It covers a year's bills.
const USAGE_RETENTION: Duration = Duration::from_secs(400 * 24 * 3_600);
/// The history and the shapes may each take `--usage-memory` divided by this.
const LESSER_SHARE: usize = 8;
/// What a tenant's tally takes in memory, and a shape's at most. They are saved early once they take a quarter of their archive's bytes.
const TENANT_TALLY_BYTES: usize = 160;
const SHAPE_TALLY_BYTES: usize = 2_200;
/// `sys.queries` is needed most during an outage, so it waits only this long for the history.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(2);
const TENANTS: &str = "usage";
const SHAPES: &str = "usage_by_shape";

/// One broker's part in that.
pub struct Usage {
    broker: Arc<Broker>,
    tenants: Tallies,
    shapes: Tallies,
    past: Mutex<Past>,
    appenders: tokio::sync::Mutex<Appenders>,
}

/// The slow and failed queries that a reader of the archive may not find there yet.
#[derive(Default)]
struct Past {
    fresh: Vec<PastQuery>,
    fresh_bytes: usize,
    /// Those that have been given to the appender since its last success, or just before that.
    saving: Vec<PastQuery>,
    is_saved: bool,
}

struct Appenders {
    tenants: Appender<Row>,
    shapes: Appender<Row>,
    history: Appender<PastQuery>,
}

/// The archives of tenants, shapes and the history.
fn archives(broker: &Broker) -> [Archive; 3] {
    let (bytes, retention) = (broker.usage.bytes / LESSER_SHARE, broker.query_log_retention());
    [
        Archive { folder: "usage/tenants", bytes: broker.usage.bytes, retention: USAGE_RETENTION, is_exact: true },
        Archive { folder: "usage/shapes", bytes, retention, is_exact: false },
        Archive { folder: "usage/queries", bytes, retention, is_exact: false },
    ]
}

/// Stands for a user, or a subject of its signed tokens. It outlasts a token, but no later user of the name has it.
fn owner(caller: &Caller) -> u64 {
    if caller.credential.is_signed() {
        return caller.credential.log_tag();
    }
    let name = caller.name.as_deref().unwrap_or_default();
    let generation = caller.catalog.users.get(name).map_or(0, |user| user.generation);
    xxhash_rust::xxh3::xxh3_64_with_seed(name.as_bytes(), generation)
}

pub fn fingerprint_text(fingerprint: u64) -> String {
    format!("{fingerprint:016x}")
}

/// Whether the caller may see the costs of its own work. They would tell of the rows that a row filter hides.
pub fn shows_costs(caller: &Caller) -> impl Fn(bool) -> bool + use<> {
    let (is_admin, has_row_filter) = (caller.is_admin(), caller.has_row_filter());
    move |was_filtered| is_admin || !has_row_filter && !was_filtered
}

pub fn schemas() -> [(&'static str, SchemaRef); 2] {
    [(TENANTS, rows::by_tenant(&[], |_| true).schema()), (SHAPES, rows::by_shape(&[]).schema())]
}

impl Usage {
    pub fn new(broker: Arc<Broker>) -> Self {
        let [tenants, shapes, history] = archives(&broker);
        let appenders = Appenders {
            tenants: Appender::new(tenants),
            shapes: Appender::new(shapes),
            history: Appender::new(history),
        };
        let (tenants, shapes, past) = Default::default();
        Self { broker, tenants, shapes, past, appenders: appenders.into() }
    }

    fn tenant(&self, caller: &Caller, at: Millis) -> Arc<Tally> {
        let new = || Tally::new(caller.name.clone(), caller.credential.subject().cloned());
        self.tenants.get((at - at.rem_euclid(MINUTE), owner(caller)), new)
    }

    /// The bill of a query that begins `at` this time. `None` during an upgrade, when some brokers may count nothing.
    pub fn open_bill(&self, caller: &Caller, text: &str, shortened: &Arc<str>, at: Millis) -> Option<Arc<Bill>> {
        let fingerprint = (caller.catalog.format >= Format::V0_5).then(|| fingerprint::fingerprint(text))?;
        let new = || Tally::new(None, Some(shortened.clone()));
        let shape = self.shapes.get((at - at.rem_euclid(MINUTE), fingerprint), new);
        Some(Bill::new(fingerprint, self.tenant(caller, at), shape).into())
    }

    /// Counts a query that is shed before it has been read.
    pub fn count_refusal(&self, caller: &Caller) {
        if caller.catalog.format >= Format::V0_5 {
            self.tenant(caller, SystemEnv.now()).count(true);
        }
    }

    /// Adds a query that has ended to the history.
    pub fn remember(&self, record: &QueryRecord) {
        let query =
            PastQuery { broker: self.broker.name().into(), token: record.user.log_tag(), query: record.listed() };
        let (most, mut past) = (self.broker.usage.bytes / LESSER_SHARE / 4, self.past.lock());
        past.fresh_bytes += query.bytes();
        past.fresh.push(query);
        if past.fresh_bytes > most {
            past.fresh = PastQuery::condense(std::mem::take(&mut past.fresh), most / 2);
            past.fresh_bytes = bytes_of(&past.fresh);
        }
    }

    fn is_within_retention(&self) -> impl Fn(&PastQuery) -> bool + use<> {
        let oldest = SystemEnv.now().saturating_sub(self.broker.query_log_retention().as_millis() as Millis);
        move |it| it.time() > oldest
    }

    /// The part of the history that deep storage may lack.
    pub fn unsaved_history(&self) -> Vec<PastQuery> {
        let (is_kept, past) = (self.is_within_retention(), self.past.lock());
        past.fresh.iter().chain(&past.saving).filter(|it| is_kept(it)).cloned().collect()
    }

    /// The part that it has, with the reservation of its memory. `None` if that cannot be read now.
    pub async fn saved_history(&self) -> Option<(Vec<PastQuery>, Reservation)> {
        let [.., archive] = archives(&self.broker);
        let (mut queries, memory) =
            tokio::time::timeout(HISTORY_TIMEOUT, archive.read(self.broker.deep())).await.ok()?.ok()?;
        queries.retain(self.is_within_retention());
        Some((queries, memory))
    }

    /// Whether so much has been counted that it should be saved before its time.
    pub fn is_full(&self) -> bool {
        let [tenants, shapes, _] = archives(&self.broker).map(|it| it.bytes / 4);
        self.tenants.len() * TENANT_TALLY_BYTES > tenants || self.shapes.len() * SHAPE_TALLY_BYTES > shapes
    }

    /// Writes what has been counted to deep storage, and with `may_tidy` merges the archives if that is due. What cannot be written
    /// is kept for the next call.
    pub async fn save(self: &Arc<Self>, may_tidy: bool) {
        let catalog = self.broker.newest();
        if catalog.format < Format::V0_5 {
            return;
        }
        let (mut appenders, this) = (self.appenders.lock().await, self.clone());
        let take = move || {
            let mut shapes = this.shapes.take();
            for text in shapes.iter_mut().filter_map(|row| row.detail.as_mut()) {
                *text = without_values(text, &declared_names(&catalog, text)).into();
            }
            (this.tenants.take(), shapes, this.take_history())
        };
        let (tenants, shapes, history) = SystemEnv.compute(take).await;
        let (deep, Appenders { tenants: of_tenants, shapes: of_shapes, history: of_history }) =
            (self.broker.deep(), &mut *appenders);
        let (.., is_saved) = tokio::join!(
            save_to(of_tenants, deep, tenants, may_tidy),
            save_to(of_shapes, deep, shapes, may_tidy),
            save_to(of_history, deep, history, may_tidy)
        );
        self.past.lock().is_saved = is_saved;
    }

    fn take_history(&self) -> Vec<PastQuery> {
        let mut past = self.past.lock();
        let Past { fresh, mut saving, is_saved, .. } = std::mem::take(&mut *past);
        saving.retain(|_| !is_saved);
        saving.retain(self.is_within_retention());
        saving.extend_from_slice(&fresh);
        past.saving = PastQuery::condense(saving, self.broker.usage.bytes / LESSER_SHARE / 4);
        fresh
    }

    /// Builds one of the tables of [`schemas`], or returns `None` for another name.
    pub async fn table(&self, name: &str, caller: &Caller) -> Result<Option<(RecordBatch, Reservation)>, QueryError> {
        let archive = match (name, archives(&self.broker)) {
            (TENANTS, [tenants, ..]) => tenants,
            (SHAPES, [_, shapes, _]) if caller.is_admin() => shapes,
            (SHAPES, _) => {
                return Err(QueryError::Forbidden(format!("only an admin of the cluster may read sys.{name}")));
            }
            _ => return Ok(None),
        };
        if caller.catalog.format < Format::V0_5 {
            let why = format!("sys.{name} begins once every broker counts for it; run `baton upgrade finish`");
            return Err(QueryError::Unsupported(why));
        }
        let (mut rows, mut memory) = archive.read::<Row>(self.broker.deep()).await?;
        let (only, shows_costs, is_by_tenant) =
            ((!caller.is_admin()).then(|| owner(caller)), shows_costs(caller), name == TENANTS);
        let build = move || {
            rows.retain(|row| only.is_none_or(|owner| row.owner == owner));
            rows::add_up(&mut rows);
            memory.grow(bytes_of(&rows))?;
            let table = if is_by_tenant {
                rows::by_tenant(&rows, |row| shows_costs(row.is_filtered))
            } else {
                rows::by_shape(&rows)
            };
            memory.shrink_to(table.get_array_memory_size());
            Ok(Some((table, memory)))
        };
        SystemEnv.compute(build).await
    }
}

/// Returns whether the entries have been written.
async fn save_to<T: Entry>(appender: &mut Appender<T>, deep: &dyn Store, entries: Vec<T>, may_tidy: bool) -> bool {
    match appender.append(deep, entries).await {
        Ok(has_grown) if may_tidy => {
            _ = appender
                .tidy(deep, has_grown)
                .await
                .inspect_err(|error| tracing::warn!(%error, "cannot merge the files of usage"));
            true
        }
        appended => appended.inspect_err(|error| tracing::warn!(%error, "cannot save usage yet")).is_ok(),
    }
}

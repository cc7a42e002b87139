//! The routes of a load that runs on the servers. A client begins it like any load, and then gives a broker its parts.
//!
//! ```text
//! client ─► parts ─► driver, on a broker ─► servers' workers ─► deep storage
//!                       └─► stages each part once, and finishes the load
//! ```
//!
//! The client's keys are only ever in memory, so a driver ends with its broker. The client then sends the same parts to any
//! broker, which runs those that the catalog does not have yet.

mod driver;
mod servers;

use super::{
    guard::TableWriter,
    loads,
    message::{self, Json, Name, Reply},
};
use crate::Code;
use axum::body::Body;
use baton_storage::{S3Access, S3Keys};
use baton_types::{Format, LoadId};
use baton_wire::{LentSecret, LoadProgress, WatchLoads};
use driver::Driver;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

/// The size limit of a load's parts, which is enough for about 200,000 objects.
pub const MAX_PARTS_BYTES: usize = 64 << 20;
const MAX_COMMAND_CHARS: usize = 256;
/// How long a broker remembers how a load ended, for the client that is watching it.
const REMEMBERED_FOR: Duration = Duration::from_secs(600);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RunLoad {
    command: String,
    access: S3Access,
    /// Whether the files hold the table's own rows, which are not shaped again.
    #[serde(default)]
    holds_rows: bool,
    parts: Vec<PartOfLoad>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PartOfLoad {
    /// Its share of the progress.
    bytes: u64,
    work: Arc<str>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FreshKeys {
    keys: Option<S3Keys>,
}

/// What a broker keeps of a load that it drives, or has lately driven.
struct Watched {
    table: baton_types::TableId,
    owner: crate::Credential,
    /// `None` once the load has ended.
    access: Mutex<Option<S3Access>>,
    progress: Mutex<LoadProgress>,
}

#[derive(Default)]
pub struct ServerLoads(Mutex<BTreeMap<LoadId, Arc<Watched>>>);

impl ServerLoads {
    pub fn watch_here(&self, WatchLoads { table, owners, keys }: &WatchLoads) -> Vec<(LoadId, LoadProgress)> {
        let loads = self.0.lock();
        let visible = || loads.iter().filter(|(_, load)| load.table == *table && load.owner.is_among(owners));
        if let Some((id, keys)) = keys
            && let Some((_, load)) = visible().find(|(it, _)| *it == id)
            && let Some(access) = &mut *load.access.lock()
        {
            access.keys = serde_json::from_str(&keys.0).ok();
        }
        visible().map(|(id, load)| (*id, load.progress.lock().clone())).collect()
    }
}

/// Even an admin asks only about its own loads, since whoever follows a load lends it keys.
fn question(access: &TableWriter, keys: Option<(LoadId, LentSecret)>) -> WatchLoads {
    WatchLoads { table: access.table.id, owners: access.credential.as_sole_owner(), keys }
}

async fn watch_elsewhere(access: &TableWriter, question: WatchLoads) -> Vec<(LoadId, LoadProgress)> {
    let replies = join_all(access.service.broker.ask_other_brokers(&access.caller.catalog, question)).await;
    replies.into_iter().flat_map(|(_, reply)| reply.unwrap_or_default()).collect()
}

/// Lists the caller's loads that are running on the servers, and says how many cores those have.
pub async fn list(access: TableWriter) -> Reply {
    let mut loads = access.service.server_loads.watch_here(&question(&access, None));
    if !access.table.loads.is_empty() {
        loads.extend(watch_elsewhere(&access, question(&access, None)).await);
    }
    loads.retain(|(id, it)| it.error.is_none() && access.table.loads.contains_key(id));
    let show = |(id, it): (LoadId, LoadProgress)| json!({"load": id.to_string(), "command": it.command, "progress": it.progress, "rows": it.rows});
    let status = access.service.broker.status().await.map_err(|error| Code::Unavailable.because(error))?;
    let loads: Value = BTreeMap::from_iter(loads).into_iter().map(show).collect();
    Ok(json!({"loads": loads, "cores": status.server_threads}).into())
}

/// Has the servers run the parts of a load that has begun, and then finishes it. Sending the same parts again is safe.
pub async fn run(access: TableWriter, load: Name, body: Body) -> Reply {
    let id = loads::id(&access, load)?;
    let (body, _memory) = message::read_upload(&access, 1, body, MAX_PARTS_BYTES).await?;
    let (RunLoad { command, access: lent, holds_rows, parts }, held) = message::parse(&body, 1)?;
    if access.caller.catalog.format < Format::V0_4 {
        return Err(Code::Conflict.because("loads run on the servers only after `baton upgrade finish`"));
    }
    if !access.caller.is_admin() && !lent.has_usual_endpoint() {
        let why =
            "only the cluster's admins may send its servers to an endpoint other than Amazon's or the cluster's own";
        return Err(Code::Forbidden.because(why));
    }
    if !access.table.loads.contains_key(&id) && access.table.finished_load(id).is_none() {
        return Err(Code::NotFound.because(driver::ABANDONED));
    }
    let service = access.service.clone();
    let watched = Arc::new(Watched {
        table: access.table.id,
        owner: access.credential.clone(),
        access: Some(lent).into(),
        progress: LoadProgress {
            command: command.chars().take(MAX_COMMAND_CHARS).collect(),
            ..LoadProgress::default()
        }
        .into(),
    });
    match service.server_loads.0.lock().entry(id) {
        Entry::Vacant(entry) if access.table.loads.contains_key(&id) => entry.insert(watched.clone()),
        Entry::Occupied(entry) if !entry.get().owner.is_among(&access.credential.as_sole_owner()) => {
            return Err(Code::Conflict.because("this load is being run with another token"));
        }
        _ => return Ok(json!({}).into()),
    };
    tokio::spawn(async move {
        Driver::new(access, id, holds_rows, parts, &watched).run().await;
        drop((held, watched.access.lock().take()));
        tokio::time::sleep(REMEMBERED_FOR).await;
        service.server_loads.0.lock().remove(&id);
    });
    Ok(json!({}).into())
}

/// Says how far a load has come, and passes fresh keys on to its driver.
pub async fn watch(access: TableWriter, load: Name, Json(FreshKeys { keys }): Json<FreshKeys>) -> Reply {
    let id = loads::id(&access, load)?;
    let question = match keys {
        Some(keys) => question(&access, Some((id, LentSecret(json!(keys).to_string())))),
        None => WatchLoads { owners: access.caller.oversees(), ..question(&access, None) },
    };
    let this_one = |loads: Vec<_>| loads.into_iter().find_map(|(it, progress)| (it == id).then_some(progress));
    let driven = match this_one(access.service.server_loads.watch_here(&question)) {
        None => this_one(watch_elsewhere(&access, question).await),
        here => here,
    };
    let reply = match (access.table.finished_load(id), driven) {
        (Some((version, files)), Some(LoadProgress { is_staged: true, rows, filtered, is_resumed, .. })) => json!({
            "state": "finished", "version": version.0, "files": files, "rows": rows, "filtered": (!is_resumed).then_some(filtered),
        }),
        (Some((version, files)), _) => json!({"state": "finished", "version": version.0, "files": files}),
        (None, Some(LoadProgress { error: Some(error), .. })) => json!({"state": "failed", "error": error}),
        _ if !access.table.loads.contains_key(&id) => json!({"state": "failed", "error": driver::ABANDONED}),
        (None, Some(it)) => {
            json!({"state": "running", "progress": it.progress, "rows": it.rows, "problem": it.problem})
        }
        (None, None) => json!({"state": "idle"}),
    };
    Ok(reply.into())
}

//! HTTP: the probes of every node, and the routes of a broker.

mod changes;
mod cluster;
mod druid;
mod events;
mod listen;
mod loads;
mod message;
mod sql;
mod tables;

pub use listen::serve;

use crate::{ApiError, Code, Service};
use axum::{
    Router,
    http::{Method, Uri},
    routing::{MethodRouter, delete, get, post, put},
};
use std::sync::Arc;

type Shared = axum::extract::State<Arc<Service>>;

/// `/health`, `/ready` and `/metrics`, and an error for all else.
pub fn probes(
    ready: impl Fn() -> bool + Clone + Send + Sync + 'static,
    metrics: impl Fn() -> String + Clone + Send + Sync + 'static,
    others: Router,
) -> Router {
    let starting = || Code::Unavailable.because("this node is starting or catching up");
    others
        .route("/health", get(async || "ok\n"))
        .route("/ready", get(async move || if ready() { Ok("ready\n") } else { Err(starting()) }))
        .route("/metrics", get(async move || metrics()))
        .fallback(async |uri: Uri| -> ApiError {
            Code::NotFound.because(format!("this node has no route {}; brokers have those of docs/api.md", uri.path()))
        })
        .method_not_allowed_fallback(async |method: Method, uri: Uri| -> ApiError {
            Code::WrongMethod.because(format!("{} does not take {method}; see docs/api.md", uri.path()))
        })
}

fn routes() -> Vec<(&'static str, MethodRouter<Arc<Service>>)> {
    vec![
        ("/v1/sql", post(sql::query)),
        ("/v1/queries/{id}", delete(sql::cancel)),
        ("/v1/status", get(cluster::status)),
        ("/v1/nodes/{node}", delete(cluster::forget)),
        ("/v1/nodes/{node}/drain", post(cluster::drain).delete(cluster::drain)),
        ("/v1/tables", get(tables::list).post(tables::create)),
        ("/v1/tables/{table}", get(tables::show).merge(put(tables::update)).delete(changes::drop)),
        ("/v1/tables/{table}/offsets", get(tables::offsets)),
        ("/v1/tables/{table}/advice", get(tables::advice)),
        ("/v1/tables/{table}/events", post(events::append)),
        ("/v1/tables/{table}/loads", post(loads::begin)),
        ("/v1/tables/{table}/loads/{load}", delete(loads::abort)),
        ("/v1/tables/{table}/loads/{load}/files", post(loads::upload)),
        ("/v1/tables/{table}/loads/{load}/finish", post(loads::finish)),
        ("/v1/tables/{table}/delete", post(changes::delete)),
        ("/v1/tables/{table}/rollback", post(changes::rollback)),
        ("/v1/tables/{table}/skip", post(changes::skip)),
        ("/druid/v2/sql", post(druid::query)),
        ("/druid/v2/sql/", post(druid::query)),
        ("/druid/v2/sql/{id}", delete(sql::cancel)),
        ("/status", get(druid::status)),
        ("/status/health", get(async || axum::Json(true))),
    ]
}

pub fn broker(service: Arc<Service>) -> Router {
    routes().into_iter().fold(Router::new(), |router, (path, route)| router.route(path, route)).with_state(service)
}

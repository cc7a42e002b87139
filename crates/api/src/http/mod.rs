//! HTTP: the probes of every node, and the routes of a broker.

mod backlog;
mod changes;
mod cluster;
mod console;
mod druid;
mod events;
mod export;
mod guard;
mod idempotency;
mod infer;
mod listen;
mod loaded_objects;
mod loads;
mod long_queries;
mod message;
mod replay;
mod restored;
mod sample;
mod server_loads;
mod sql;
mod statements;
mod strict;
mod table_file;
mod tables;
mod takeover;
mod timeline;
mod users;
mod worker;

pub(crate) use backlog::wait_until_saved;
pub use cluster::gauges;
pub(crate) use druid::lenient;
pub use idempotency::IDEMPOTENCY_KEY;
pub use listen::{Site, serve};
pub use loaded_objects::{ListedFolders, listed_name};
pub use loads::{EXPECTED_ROWS, SHARD_BITS};
pub use message::interval;
pub(crate) use message::{UploadShare, UploadShares};
pub(crate) use restored::was_just_restored;
pub use server_loads::MAX_PARTS_BYTES;
pub(crate) use server_loads::ServerLoads;
pub use takeover::keep_taking_over;
pub use worker::perform_in_worker;

use crate::{ApiError, Code, Service};
use axum::{
    Router,
    http::{HeaderMap, Method, Uri},
    middleware::{from_fn_with_state, map_response},
    routing,
};
use std::sync::Arc;
use strict::{Route, delete, get, post, put};

const START_QUERY: &str = "/v1/queries";

pub fn health() -> routing::MethodRouter {
    routing::get(async || "ok\n")
}

/// Adds `/health`, `/ready` and `/metrics` to `others`, and an error for unknown routes. A broker passes its `service`,
/// which checks the right to read its metrics, and tells only its users which routes there are.
pub fn probes<F: Future<Output = String> + Send + 'static>(
    ready: impl Fn() -> bool + Clone + Send + Sync + 'static,
    metrics: impl Fn() -> F + Clone + Send + Sync + 'static,
    service: Option<Arc<Service>>,
    others: Router,
) -> Router {
    let starting = || Code::Unavailable.because("this node is starting, catching up or stopping");
    let unknown_path = {
        let service = service.clone();
        move |headers: HeaderMap, uri: Uri| unknown_path(service, headers, uri)
    };
    let wrong_method = {
        let service = service.clone();
        move |headers: HeaderMap, method: Method, uri: Uri| wrong_method(service, headers, method, uri)
    };
    let metrics = async move |headers: HeaderMap| {
        if let Some(service) = &service {
            service.require_metrics_right(&guard::credential(&headers, service).await?).await?;
        }
        Ok::<_, ApiError>(metrics().await)
    };
    others
        .route("/health", health())
        .route("/ready", routing::get(async move || if ready() { Ok("ready\n") } else { Err(starting()) }))
        .route("/metrics", routing::get(metrics))
        .fallback(unknown_path)
        .method_not_allowed_fallback(wrong_method)
}

async fn unknown_path(service: Option<Arc<Service>>, headers: HeaderMap, uri: Uri) -> Result<(), ApiError> {
    require_user_on_broker(service, &headers).await?;
    Err(Code::NotFound
        .because(format!("this node has no route {}; brokers have those of docs/reference/api.md", uri.path())))
}

async fn wrong_method(
    service: Option<Arc<Service>>,
    headers: HeaderMap,
    method: Method,
    uri: Uri,
) -> Result<(), ApiError> {
    require_user_on_broker(service, &headers).await?;
    Err(Code::WrongMethod.because(format!("{} does not take {method}; see docs/reference/api.md", uri.path())))
}

async fn require_user_on_broker(service: Option<Arc<Service>>, headers: &HeaderMap) -> Result<(), ApiError> {
    let Some(service) = service else { return Ok(()) };
    service.recognise(&guard::credential(headers, &service).await?).await
}

/// All routes of a broker. The type of each handler's first argument (see `guard`) says who may call it. A test calls
/// every route without rights. Methods are joined by `merge`, so that each goes through [`strict`].
fn routes() -> Vec<(&'static str, Route)> {
    let mut routes = vec![
        ("/v1/sql", post(sql::query)),
        ("/v1/export", post(export::export)),
        (START_QUERY, post(long_queries::start)),
        ("/v1/queries/{id}", get(long_queries::show).merge(delete(long_queries::cancel))),
        ("/v1/queries/{id}/result", get(long_queries::result)),
        ("/v1/status", get(cluster::status)),
        ("/v1/nodes/{node}", delete(cluster::forget)),
        ("/v1/nodes/{node}/drain", post(cluster::drain).merge(delete(cluster::drain))),
        ("/v1/upgrade/finish", post(cluster::finish_upgrade)),
        ("/v1/sample", post(sample::sample)),
        ("/v1/infer", post(infer::infer)),
        ("/v1/tables", get(tables::list).merge(post(tables::create))),
        ("/v1/tables/{table}", get(tables::show).merge(put(tables::update)).merge(delete(changes::drop))),
        ("/v1/tables/{table}/offsets", get(tables::offsets)),
        ("/v1/tables/{table}/timeline", get(timeline::show)),
        ("/v1/tables/{table}/advice", get(tables::advice)),
        ("/v1/tables/{table}/events", post(events::append)),
        ("/v1/tables/{table}/loads", post(loads::begin).merge(get(server_loads::list))),
        ("/v1/tables/{table}/loads/{load}", delete(loads::abort)),
        ("/v1/tables/{table}/loads/{load}/files", post(loads::upload)),
        ("/v1/tables/{table}/loads/{load}/finish", post(loads::finish)),
        ("/v1/tables/{table}/loads/{load}/run", post(server_loads::run)),
        ("/v1/tables/{table}/loads/{load}/watch", post(server_loads::watch)),
        ("/v1/tables/{table}/loads/{load}/objects", post(loaded_objects::name)),
        ("/v1/tables/{table}/loads/{load}/folders", post(loaded_objects::check_folders)),
        ("/v1/tables/{table}/loads/look-up", post(loaded_objects::look_up)),
        ("/v1/tables/{table}/delete", post(changes::delete)),
        ("/v1/tables/{table}/rollback", post(changes::rollback)),
        ("/v1/tables/{table}/skip", post(changes::skip)),
        ("/v1/tables/{table}/hold", post(changes::hold)),
        ("/v1/tables/{table}/set-clock", post(changes::set_clock)),
        ("/v1/tables/{table}/give-up", post(changes::give_up)),
        ("/v1/tables/{table}/replay", post(replay::replay)),
        ("/v1/tables/{table}/rejected", delete(replay::discard)),
        ("/v1/users", get(users::list).merge(post(users::create))),
        ("/v1/users/{user}", delete(users::drop)),
        ("/v1/users/{user}/token", post(users::new_token)),
        ("/v1/users/{user}/grants", post(users::grant)),
        ("/v1/users/{user}/limits", post(users::limit)),
        ("/v1/users/{user}/trust", post(users::trust).merge(delete(users::distrust))),
        ("/druid/v2", post(druid::native)),
        ("/druid/v2/", post(druid::native)),
        ("/druid/v2/{id}", delete(sql::cancel)),
        ("/druid/v2/sql", post(druid::query)),
        ("/druid/v2/sql/", post(druid::query)),
        ("/druid/v2/sql/{id}", delete(sql::cancel)),
        ("/status", get(druid::status)),
        ("/status/health", routing::get(async || axum::Json(true))),
    ];
    routes.extend(console::routes());
    routes
}

/// Whether the middleware [`idempotency::replay`] wraps a route, which is the default under `/v1`. Queries, exports,
/// samples and inference are exempt because they change nothing. The handlers of appends, of uploads and of
/// SQL's [`statements`] look at the key themselves. Running a load on the servers, and asking about one, is safe to repeat.
fn is_replayed(path: &str) -> bool {
    path.starts_with("/v1/")
        && !["/sql", "/export", "/sample", "/infer", "/events", "/files", "/run", "/watch", "/look-up"]
            .iter()
            .any(|end| path.ends_with(end))
}

/// Builds the router of a broker's HTTP API.
pub fn broker(service: Arc<Service>) -> Router {
    let mut router = Router::new();
    for (path, mut route) in routes() {
        if is_replayed(path) {
            route = route.route_layer(from_fn_with_state(service.clone(), idempotency::replay));
        }
        if path == START_QUERY {
            route = route.route_layer(map_response(long_queries::mark_accepted));
        }
        router = router.route(path, route);
    }
    router.with_state(service)
}

/// The paths of [`broker`]'s routes, with their variables in braces.
pub fn paths() -> Vec<&'static str> {
    routes().into_iter().map(|(path, _)| path).collect()
}

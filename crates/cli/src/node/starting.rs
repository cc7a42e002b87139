//! Answers probes, and turns clients away, while a node waits for what it needs to start.

use axum::{Router, routing::any};
use baton_api::{
    ApiError, Code,
    http::{self, Site},
};
use baton_catalog::Role;
use futures::future::OptionFuture;
use std::{future::ready, io, os::fd::AsFd, time::Duration};
use tokio::{net::TcpListener, time::sleep};
use tokio_util::sync::{CancellationToken, DropGuard};

/// A usual start takes less than this, and its first clients would rather wait than be refused.
const QUIET_START: Duration = Duration::from_secs(1);

/// A broker serves no metrics yet, since it cannot tell who may read them.
pub fn routes(role: Role, metrics: impl Fn() -> String + Clone + Send + Sync + 'static) -> Router {
    let refuse = any(async || -> ApiError {
        Code::Unavailable.because("this node is starting, and waits for deep storage or the catalog")
    });
    let refusals = Router::new().route("/", refuse.clone()).route("/{*path}", refuse);
    if role == Role::Broker {
        return refusals.route("/health", http::health());
    }
    http::probes(|| false, move || ready(metrics()), None, refusals)
}

/// Serves `site` to `clients`, and closes connections to `postgres`, until the result is dropped.
pub fn turn_clients_away(
    clients: &TcpListener,
    postgres: Option<&TcpListener>,
    site: Site,
    memory_bytes: usize,
) -> io::Result<DropGuard> {
    let duplicate = |listener: &TcpListener| TcpListener::from_std(listener.as_fd().try_clone_to_owned()?.into());
    let (clients, postgres) = (duplicate(clients)?, postgres.map(duplicate).transpose()?);
    let started = CancellationToken::new();
    let guard = started.clone().drop_guard();
    tokio::spawn(async move {
        started.run_until_cancelled(sleep(QUIET_START)).await?;
        let hang_up = OptionFuture::from(postgres.map(async |port| while port.accept().await.is_ok() {}));
        tokio::join!(http::serve(clients, site, memory_bytes, started.clone()), started.run_until_cancelled(hang_up)).1
    });
    Ok(guard)
}

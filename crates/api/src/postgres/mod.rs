//! PostgreSQL's wire protocol, carrying our SQL. Its clients cannot show that an answer is partial, so missing data is
//! an error.
//!
//! The crate `pgwire` encodes and decodes the messages. The protocol's state machine is our own, so that its buffers
//! and waits are bounded.

mod arguments;
mod commands;
mod copy;
mod fractions;
mod idle;
mod link;
mod portal;
mod runner;
mod session;
mod settings;
mod shares;
pub(crate) mod tokens;
mod values;

use crate::{ApiError, Code, Credential, Service, connections};
use baton_types::{Env, SystemEnv, in_flight};
use link::Link;
use pgwire::messages::{
    PgWireFrontendMessage as Front, SslNegotiationMetaMessage as Encryption,
    startup::{Authentication, BackendKeyData, NegotiateProtocolVersion, SecretKey, Startup},
};
use runner::{Client, Runner};
use session::Session;
use settings::Settings;
use shares::{Counted, SessionShares};
use std::{io, sync::Arc};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

const CAPACITY: connections::Capacity = connections::Capacity { uncounted: 100, most: 2_000 };

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// Serves PostgreSQL's clients. If `tls` is given, they must use it. Returns after `stop`, once the statements then
/// running have been answered.
pub async fn serve(listener: TcpListener, service: Arc<Service>, tls: Option<TlsAcceptor>, stop: CancellationToken) {
    let shares = Arc::new(SessionShares::new(CAPACITY.within(in_flight::limit())));
    connections::accept(listener, CAPACITY, stop, |stream, place| {
        let (service, shares, tls) = (service.clone(), shares.clone(), tls.clone());
        async move {
            let opened = tokio::time::timeout(connections::HANDSHAKE_TIMEOUT, handshake(stream, service, &shares, tls));
            if let Some(Ok(Ok(Some((session, link, _counted))))) = place.evicted.run_until_cancelled(opened).await {
                // A session has state, so it is never evicted.
                place.set_idle(false);
                _ = session.serve_messages(link, place.stop.clone()).await;
            }
        }
    })
    .await;
}

/// The label of a session's queries, by which a `CancelRequest` finds them. Only the session's client is told the two
/// random numbers.
fn label(process: i32, secret: i32) -> String {
    format!("pg-{process:08x}{secret:08x}")
}

/// Negotiates TLS and authenticates the client. Returns `None` if no session results, as for a `CancelRequest`.
async fn handshake(
    stream: TcpStream,
    service: Arc<Service>,
    shares: &SessionShares,
    tls: Option<TlsAcceptor>,
) -> io::Result<Option<(Session, Link, Option<Counted<'_>>)>> {
    let (mut link, mut tls) = (Link::new(Box::new(stream)), tls);
    let startup = loop {
        match link.receive().await? {
            Front::SslNegotiation(Encryption::PostgresSsl(_)) if tls.is_some() => {
                // Plaintext that was buffered before the TLS handshake is discarded with the old link, so it cannot be
                // injected into the session.
                let mut stream = link.into_stream();
                stream.write_all(b"S").await?;
                link = Link::new(Box::new(tls.take().expect("just checked").accept(stream).await?));
            }
            Front::SslNegotiation(Encryption::None) => link.context.awaiting_frontend_ssl = false,
            Front::SslNegotiation(_) => link.write(b"N").await?,
            Front::CancelRequest(request) => {
                if let SecretKey::I32(secret) = request.secret_key {
                    service.cancel_by_secret(&label(request.pid, secret)).await;
                }
                return Ok(None);
            }
            Front::Startup(startup) => break startup,
            _ => return Ok(None),
        }
    };
    link.context.awaiting_frontend_startup = false;
    let admitted = match tls {
        Some(_) => Err(Code::Unauthenticated.because("this node needs TLS; connect with sslmode=require or stricter")),
        None => admit(&mut link, &startup, service, shares).await?,
    };
    if let Err(refusal) = &admitted {
        link.fail(refusal, "FATAL")?;
    }
    link.flush().await?;
    Ok(admitted.ok().map(|(session, counted)| (session, link, counted)))
}

/// How long a login waits to learn that the cluster no longer has users, before it asks for a password.
const OPEN_CLUSTER_TIMEOUT: std::time::Duration = std::time::Duration::from_millis(250);

async fn admit<'a>(
    link: &mut Link,
    startup: &Startup,
    service: Arc<Service>,
    shares: &'a SessionShares,
) -> io::Result<Result<(Session, Option<Counted<'a>>), ApiError>> {
    let extensions: Vec<_> = startup.parameters.keys().filter(|name| name.starts_with("_pq_.")).cloned().collect();
    if startup.protocol_number_minor > 0 || !extensions.is_empty() {
        link.send(NegotiateProtocolVersion::new(3 << 16, extensions))?;
    }
    let mut credential = Credential::default();
    if !matches!(tokio::time::timeout(OPEN_CLUSTER_TIMEOUT, service.recognise(&credential)).await, Ok(Ok(()))) {
        // The password is asked for in clear text because only a hash of each token is stored, and it is not the hash
        // that SCRAM needs.
        link.send(Authentication::CleartextPassword)?;
        link.flush().await?;
        let token = link.receive_password().await?;
        credential = match service.credential(startup.parameters.get("user").map(String::as_str), &token).await {
            Ok(credential) => credential,
            Err(refusal) => return Ok(Err(refusal)),
        };
        if let Err(refusal) = service.recognise(&credential).await {
            return Ok(Err(refusal));
        }
    }
    let quota = service.authenticator.identify(&credential, service.broker.newest()).map(|caller| caller.quota());
    let counted = match quota.and_then(|quota| quota.map(|it| shares.take(it.account)).transpose()) {
        Ok(counted) => counted,
        Err(refusal) => return Ok(Err(refusal)),
    };
    let (process, secret) = (SystemEnv.random() as i32 & i32::MAX, SystemEnv.random() as i32);
    let settings = match Settings::at_start(&startup.parameters) {
        Ok(settings) => settings,
        Err(refusal) => return Ok(Err(refusal)),
    };
    let user = startup.parameters.get("user").cloned().unwrap_or_default();
    let cuts_fractions = fractions::are_cut_by(&startup.parameters);
    link.mark_authenticated(&service, &credential);
    let client = Client { credential, user, process_id: process, label: label(process, secret), cuts_fractions };
    let mut session = Session::new(Runner {
        service,
        client,
        settings,
        stale: Vec::new(),
        at_grain: Vec::new(),
        cancellation: Default::default(),
        started: tokio::time::Instant::now(),
    });
    link.send(Authentication::Ok)?;
    link.send(BackendKeyData::new(process, SecretKey::I32(secret)))?;
    session.ready(link)?;
    Ok(Ok((session, counted)))
}

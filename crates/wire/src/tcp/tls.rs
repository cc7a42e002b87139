//! Mutual TLS. A peer is a node of this cluster if the cluster's authority has signed its certificate.

use parking_lot::Mutex;
use std::{io, sync::Arc};
use tokio::net::TcpStream;
use tokio_rustls::{
    TlsAcceptor, TlsConnector, TlsStream,
    rustls::{
        CertificateError, ClientConfig, Error, RootCertStore, ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime},
        server::WebPkiClientVerifier,
    },
};

/// The name in every node's certificate. Addresses are not checked: they change, and may be those of proxies.
pub const NODE_NAME: &str = "baton-node";

/// A node's TLS settings, for the connections that it opens and for those that it accepts.
#[derive(Clone)]
pub struct Tls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    /// Whether this node's own authority refused its certificate when it started, as other nodes then will.
    is_refused: bool,
    /// Whether any node that this one has called had a certificate that it trusts. `None` until one has shown its own.
    has_trusted: Arc<Mutex<Option<bool>>>,
}

impl Tls {
    pub fn new(
        authorities: Vec<CertificateDer<'static>>,
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> io::Result<Self> {
        let build = || -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
            let mut roots = RootCertStore::empty();
            authorities.into_iter().try_for_each(|authority| roots.add(authority))?;
            let provider = Arc::new(aws_lc_rs::default_provider());
            let client = ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions()?;
            let client =
                client.with_root_certificates(roots.clone()).with_client_auth_cert(chain.clone(), key.clone_key())?;
            let callers = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone()).build()?;
            let (own, others) = chain.split_first().ok_or("there is no certificate")?;
            let is_refused = callers.verify_client_cert(own, others, UnixTime::now()).is_err_and(|error| {
                // A certificate that is not yet valid only shows a wrong clock, which may be put right.
                !matches!(error, Error::InvalidCertificate(CertificateError::NotValidYetContext { .. }))
            });
            let server = ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
            let server = server.with_client_cert_verifier(callers).with_single_cert(chain, key)?;
            let (connector, acceptor) = (Arc::new(client).into(), Arc::new(server).into());
            Ok(Self { connector, acceptor, is_refused, has_trusted: Arc::default() })
        };
        build().map_err(io::Error::other)
    }

    /// The client's settings, for other services that know this node by its certificate, such as etcd.
    pub fn client_config(&self) -> ClientConfig {
        ClientConfig::clone(self.connector.config())
    }

    /// Whether the certificates are known to keep this node out of its cluster. That is not so merely because no other
    /// node answers.
    pub fn is_stranger(&self) -> bool {
        self.is_refused || *self.has_trusted.lock() == Some(false)
    }

    pub(super) async fn secure(&self, stream: TcpStream, dialled: bool) -> io::Result<TlsStream<TcpStream>> {
        let name = ServerName::try_from(NODE_NAME).expect("a valid name");
        let secured = if dialled {
            let connected = self.connector.connect(name, stream).await;
            match connected.as_ref().map_err(|error| error.get_ref()?.downcast_ref()) {
                Ok(_) => *self.has_trusted.lock() = Some(true),
                Err(Some(Error::InvalidCertificate(_))) => _ = self.has_trusted.lock().get_or_insert(false),
                Err(_) => {}
            }
            connected.map(TlsStream::from)
        } else {
            self.acceptor.accept(stream).await.map(TlsStream::from)
        };
        let advise =
            |error| format!("TLS: {error}; give both nodes unexpired certificates from one `baton certs` directory");
        secured.map_err(|error| io::Error::new(error.kind(), advise(error)))
    }
}

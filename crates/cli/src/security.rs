//! Certificates and secrets: making them, reading them, and refusing to face a network without them.

use crate::{certificate::Certificate, terminal};
use anyhow::{Context, bail, ensure};
use baton_catalog::Role;
use baton_types::{Env, SystemEnv};
use baton_wire::{NODE_NAME, Tls};
use rcgen::{BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair};
use std::{
    fs,
    io::Write,
    net::SocketAddr,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ClientConfig, ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

const MIN_TOKEN_BYTES: usize = 32;
const AUTHORITY_YEARS: u32 = 20;
const NODE_YEARS: u32 = 2;
const DAY: Duration = Duration::from_secs(86_400);

/// Secrets are named by their files, so that none is in a command line.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Security")]
pub struct Security {
    // This encrypts traffic, and lets only holders of the cluster's certificate talk to nodes. Neither gain nor cost
    // was measured. It is off because it needs certificates, and a node listens on loopback by default. Turn it on
    // before a node listens beyond loopback. See journal/access-control.md.
    /// Made by `baton certs`. Turns on HTTPS, and TLS between nodes with a certificate on both sides
    #[arg(long, value_name = "DIR")]
    pub tls: Option<PathBuf>,
    // This keeps out clients without a token, from a cluster's first moment. The gain was not measured. It is off
    // because it needs a secret, and a broker listens on loopback by default. Turn it on before others can reach a
    // broker. See journal/access-control.md.
    /// Makes brokers ask for a token; this one is the admin's
    #[arg(long, value_name = "FILE")]
    pub admin_token_file: Option<PathBuf>,
    // This saves making certificates and a token. The gain was not measured. It is off because whoever reaches a node
    // could then destroy all data. Turn it on only where no stranger can reach the ports, as in a container whose ports
    // are published on loopback. See journal/bugs/upgrade_compose_open_to_rebinding.md.
    /// Listen beyond loopback without those two, so that whoever reaches a node can read and destroy all data
    #[arg(long, value_name = "true|false", num_args = 0..=1, require_equals = true)]
    #[arg(default_value_t = false, default_missing_value = "true", action = clap::ArgAction::Set)]
    allow_unauthenticated_network: bool,
    // This lets clients call a node without TLS or a token by further names. The gain was not measured. It is off
    // because refusing unknown names stops DNS rebinding. List a name when a client, such as Prometheus, calls such a
    // node by it. See journal/bugs/upgrade_compose_open_to_rebinding.md.
    /// Without those two, the names by which clients may call a node, beside localhost, its addresses and its advertised name
    #[arg(long, value_name = "HOST,...")]
    host_names: Option<String>,
    // This gives connections to Kafka TLS or SASL. The gain was not measured. It is off because only the operator has
    // the credentials, and they go to every Kafka whose table has none of its own. Turn it on when Kafka asks for
    // either. No journal entry covers it.
    /// `key=value` lines for librdkafka, such as security.protocol and sasl.password
    #[arg(long, value_name = "FILE")]
    kafka_properties: Option<PathBuf>,
    // This encrypts the connection to etcd, and tells etcd who the client is. The gain was not measured. It is off
    // because it needs a certificate that etcd accepts. Turn it on when etcd serves TLS. No journal entry covers it.
    /// Holds ca.pem, and node.pem and node.key with which etcd knows this client
    #[arg(long, value_name = "DIR")]
    etcd_tls: Option<PathBuf>,
}

fn read(path: &Path) -> anyhow::Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn certificates(path: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let all = CertificateDer::pem_slice_iter(read(path)?.as_bytes()).collect::<Result<Vec<_>, _>>();
    all.ok().filter(|all| !all.is_empty()).with_context(|| format!("{} holds no PEM certificate", path.display()))
}

/// The names and dates of the certificates in a file. It is never empty.
fn parsed(path: &Path) -> anyhow::Result<Vec<Certificate>> {
    let all: Result<_, _> = certificates(path)?.iter().map(|der| Certificate::parse(der)).collect();
    all.with_context(|| format!("{} holds a malformed certificate", path.display()))
}

/// The certificates whose expiry would cut a node off, each with the name of its file.
#[derive(Clone, Default)]
pub struct Expiries(Vec<(String, Certificate)>);

impl Expiries {
    /// Adds the chain in `file`, and the authority in the `ca.pem` beside it that has signed the chain.
    fn add(&mut self, file: &Path) -> anyhow::Result<()> {
        let (chain, authorities) = (parsed(file)?, file.with_file_name("ca.pem"));
        let signers = parsed(&authorities)?.into_iter().filter(|it| chain.iter().any(|link| link.issuer == it.subject));
        let signer = signers.max_by_key(|it| it.expires);
        for (path, certificate) in [(file, chain.into_iter().min_by_key(|it| it.expires)), (&authorities, signer)] {
            self.0.extend(certificate.map(|it| (path.display().to_string(), it)));
        }
        self.0.sort_by_key(|(_, certificate)| certificate.expires);
        Ok(())
    }

    /// The warning for the first to expire, if it is due.
    pub fn problem(&self) -> Option<String> {
        self.0.iter().find_map(|(file, certificate)| certificate.warning(file, SystemEnv.now()))
    }

    /// Puts the dates in the metrics, and logs the warning once a day while there is one.
    pub async fn announce(self) {
        for (file, certificate) in self.0.iter().rev() {
            let seconds = (certificate.expires / 1_000) as f64;
            metrics::gauge!("baton_certificate_expiry_timestamp_seconds", "file" => file.clone()).set(seconds);
        }
        loop {
            self.problem().inspect(|problem| tracing::warn!("{problem}"));
            tokio::time::sleep(DAY).await;
        }
    }
}

fn identity(dir: &Path, name: &str) -> anyhow::Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
    let path = dir.join(name).with_extension("key");
    let key = PrivateKeyDer::from_pem_slice(read(&path)?.as_bytes()).ok();
    let key = key.with_context(|| format!("{} holds no PEM key", path.display()))?;
    Ok((certificates(&path.with_extension("pem"))?, key))
}

fn mutual(dir: &Path) -> anyhow::Result<Tls> {
    let (chain, key) = identity(dir, "node")?;
    Ok(Tls::new(certificates(&dir.join("ca.pem"))?, chain, key)?)
}

pub fn token(path: &Path) -> anyhow::Result<String> {
    Ok(read(path)?.trim().to_owned())
}

impl Security {
    /// Refuses to listen beyond loopback without protection. The port for nodes needs TLS. The HTTP port needs an
    /// admin's token on a broker, and TLS on other roles, although they serve only probes there.
    pub fn check_exposure(&self, role: Role, listen: SocketAddr, http: SocketAddr) -> anyhow::Result<()> {
        let tls = (self.tls.is_some(), "--tls");
        let clients = if role == Role::Broker { (self.admin_token_file.is_some(), "--admin-token-file") } else { tls };
        for (address, (guarded, flag)) in [(listen, tls), (http, clients)] {
            ensure!(
                address.ip().is_loopback() || guarded || self.allow_unauthenticated_network,
                "anyone who reaches {address} could use this node; run `baton certs` and add {flag}, \
                 or add --allow-unauthenticated-network"
            );
        }
        if role == Role::Broker && !http.ip().is_loopback() && self.tls.is_none() {
            tracing::warn!("without --tls, tokens and answers cross the network in the clear");
        }
        Ok(())
    }

    /// The names that a node answers to, if it must refuse others: those that it was told of, and the one that it
    /// advertises. With a token a page of another site can do nothing, and with TLS its browser refuses the certificate.
    pub fn host_names(&self, advertised: Option<&str>) -> Option<Arc<[String]>> {
        let advertised = advertised.and_then(|it| Some(it.rsplit_once(':')?.0.to_owned()));
        let is_open = self.tls.is_none() && self.admin_token_file.is_none();
        let listed = self.host_names.iter().flat_map(|names| names.split(',')).map(|name| name.trim().to_owned());
        is_open.then(|| listed.chain(advertised).collect())
    }

    pub fn between_nodes(&self) -> anyhow::Result<Option<Tls>> {
        self.tls.as_deref().map(mutual).transpose().context("--tls: give a directory that `baton certs` made")
    }

    /// The TLS configuration for clients. It uses `https.pem` and `https.key` if they exist, so that clients can be
    /// shown a public authority's certificate, and otherwise the node's own.
    pub fn for_clients(&self) -> anyhow::Result<Option<TlsAcceptor>> {
        let load = |dir: &PathBuf| {
            let (chain, key) = identity(dir, if dir.join("https.pem").exists() { "https" } else { "node" })?;
            let config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into());
            anyhow::Ok(
                Arc::new(
                    config.with_safe_default_protocol_versions()?.with_no_client_auth().with_single_cert(chain, key)?,
                )
                .into(),
            )
        };
        self.tls.as_ref().map(load).transpose().context("--tls: give a directory that `baton certs` made")
    }

    pub fn expiries(&self) -> anyhow::Result<Expiries> {
        let own = self.tls.iter().chain(&self.etcd_tls).map(|dir| dir.join("node.pem"));
        let mut files = own.chain(self.tls.iter().map(|dir| dir.join("https.pem"))).filter(|file| file.exists());
        let mut expiries = Expiries::default();
        files.try_for_each(|file| expiries.add(&file))?;
        Ok(expiries)
    }

    pub fn admin_token(&self) -> anyhow::Result<Option<String>> {
        let token = self.admin_token_file.as_deref().map(token).transpose()?;
        ensure!(
            token.as_ref().is_none_or(|token| token.len() >= MIN_TOKEN_BYTES),
            "--admin-token-file: a token needs at least {MIN_TOKEN_BYTES} random characters; `baton certs` makes one"
        );
        Ok(token)
    }

    pub fn kafka(&self) -> anyhow::Result<Vec<(String, String)>> {
        let Some(path) = &self.kafka_properties else { return Ok(Vec::new()) };
        let property = |(line, number): (&str, usize)| match line.split_once('=') {
            Some((key, value)) => Ok((key.trim().into(), value.trim().into())),
            None => bail!("{}: line {number} is not key=value", path.display()),
        };
        let text = read(path)?;
        let lines = text.lines().map(str::trim).zip(1..);
        lines.filter(|(line, _)| !line.is_empty() && !line.starts_with('#')).map(property).collect()
    }

    pub fn etcd(&self) -> anyhow::Result<Option<ClientConfig>> {
        Ok(self.etcd_tls.as_deref().map(mutual).transpose().context("--etcd-tls")?.map(|tls| tls.client_config()))
    }
}

#[derive(clap::Args)]
pub struct CertsArgs {
    /// If it has an authority already, that stays, and only the nodes' certificate is made anew
    dir: PathBuf,
    /// The names and addresses by which clients call brokers, beside localhost [default: those of the last certificate]
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    hosts: Vec<String>,
}

pub fn make_certs(CertsArgs { dir, mut hosts }: CertsArgs) -> anyhow::Result<()> {
    let write = |name: &str, mode, text: String| {
        let mut options = fs::File::options();
        let file = options.write(true).create(true).truncate(true).mode(mode).open(dir.join(name));
        file.and_then(|mut file| file.write_all(text.as_bytes())).with_context(|| format!("cannot write {name}"))
    };
    fs::create_dir_all(&dir).with_context(|| format!("cannot create {}", dir.display()))?;
    let mut authority = subject("Baton authority", Vec::new(), AUTHORITY_YEARS)?;
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![rcgen::KeyUsagePurpose::KeyCertSign];
    if !dir.join("ca.pem").exists() {
        let key = KeyPair::generate()?;
        write("ca.key", 0o600, key.serialize_pem())?;
        write("ca.pem", 0o644, authority.self_signed(&key)?.pem())?;
    }
    if !dir.join("admin.token").exists() {
        write("admin.token", 0o600, baton_api::new_token(baton_api::ADMIN) + "\n")?;
    }
    let mut names = Vec::from([NODE_NAME, "localhost", "127.0.0.1", "::1"].map(String::from));
    if hosts.is_empty() && dir.join("node.pem").exists() {
        hosts = parsed(&dir.join("node.pem")).context("name the hosts with --hosts")?.swap_remove(0).hosts;
    }
    hosts.retain(|host| !names.contains(host));
    names.extend(hosts);
    let (mut node, key) = (subject(NODE_NAME, names, NODE_YEARS)?, KeyPair::generate()?);
    let authority_key = KeyPair::from_pem(&read(&dir.join("ca.key"))?)?;
    // With the same name and key, the renewed authority and the former one accept the same certificates.
    let renewed = authority.self_signed(&authority_key)?;
    if let [former] = &parsed(&dir.join("ca.pem"))?[..]
        && former.expires / 1_000 < node.not_after.unix_timestamp()
        && former.subject == Certificate::parse(renewed.der())?.subject
    {
        write("ca.pem", 0o644, renewed.pem())?;
        terminal::report(
            "The authority was near its end, and has been renewed. Give nodes and clients the new ca.pem.\n",
        );
    }
    let issuer = Issuer::new(authority, authority_key);
    node.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    node.use_authority_key_identifier_extension = true;
    write("node.key", 0o600, key.serialize_pem())?;
    write("node.pem", 0o644, node.signed_by(&key, &issuer)?.pem())?;
    let dir = dir.display();
    terminal::report(&format!(
        "Nodes need ca.pem, node.pem and node.key, and brokers admin.token. Keep ca.key off them. Run this again \
         within {NODE_YEARS} years.\n\n  \
         nodes:    --tls {dir} --admin-token-file {dir}/admin.token\n  \
         clients:  --url https://HOST:8888 --ca {dir}/ca.pem --token-file {dir}/admin.token\n"
    ));
    Ok(())
}

fn subject(name: &str, hosts: Vec<String>, years: u32) -> anyhow::Result<CertificateParams> {
    let mut params = CertificateParams::new(hosts).context("--hosts: give names or addresses")?;
    params.distinguished_name.push(DnType::CommonName, name);
    let today = Duration::from_millis(SystemEnv.now() as u64);
    let today = rcgen::date_time_ymd(1970, 1, 1) + today;
    (params.not_before, params.not_after) = (today - DAY, today + DAY * 365 * years);
    Ok(params)
}

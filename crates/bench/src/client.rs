//! The cluster's HTTP interface.

use crate::ledger::Offsets;
use anyhow::{Context, bail, ensure};
use baton_types::TableSpec;
use bytes::Bytes;
use reqwest::{RequestBuilder, StatusCode, header::CONTENT_TYPE};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Value, value::RawValue};
use std::{
    collections::BTreeMap,
    ffi::OsStr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

/// How long any request may take.
pub const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    urls: Arc<[String]>,
    turn: Arc<AtomicUsize>,
    /// An admin's, if the cluster has users.
    token: Option<Arc<str>>,
}

#[derive(Default, Serialize)]
pub struct Request {
    pub query: String,
    pub cache: bool,
    pub summaries: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub estimate: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub estimate_rows: Option<u64>,
    /// Picks the broker. Without it they take turns.
    #[serde(skip)]
    pub session: Option<u32>,
    /// Is sent in place of the admin's token.
    #[serde(skip)]
    pub token: Option<Arc<str>>,
}

/// A complete answer. It is left unparsed, since most are only timed.
pub struct Reply {
    pub body: Bytes,
    pub is_exact: bool,
    /// It has no rows, or only zeros and nulls.
    pub is_empty: bool,
}

/// The low and the high end around an estimated cell.
pub type Bounds = [f64; 2];

#[derive(Deserialize)]
pub struct Answer {
    pub rows: Vec<Vec<Value>>,
    /// Only an estimate has them. They have the shape of `rows`.
    pub bounds: Option<Vec<Vec<Option<Bounds>>>>,
    as_of: AsOf,
}

#[derive(Deserialize)]
struct AsOf {
    version: u64,
    offsets: BTreeMap<String, Offsets>,
}

impl Answer {
    pub fn version(&self) -> u64 {
        self.as_of.version
    }

    pub fn offsets(&self, table: &str) -> Offsets {
        self.as_of.offsets.get(table).cloned().unwrap_or_default()
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("refused: {0}")]
    Refused(String),
    #[error("a partial answer")]
    Partial,
    /// Sending it again will not help.
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    Other(String),
}

impl Client {
    pub fn new(urls: Vec<String>, token: Option<&str>) -> anyhow::Result<Self> {
        let http = reqwest::Client::builder().no_proxy().tcp_nodelay(true).timeout(TIMEOUT).build()?;
        let urls = urls.iter().map(|url| url.trim_end_matches('/').to_owned()).collect();
        Ok(Self { http, urls, turn: Arc::default(), token: token.map(Arc::from) })
    }

    /// Runs one of this program's own commands, as any user would, and returns what it printed.
    pub async fn baton(&self, words: impl IntoIterator<Item: AsRef<OsStr>>) -> anyhow::Result<String> {
        let mut command = tokio::process::Command::new(std::env::current_exe()?);
        command.args(words).env("BATON_URL", self.url()).envs(self.token.as_deref().map(|it| ("BATON_TOKEN", it)));
        let output = command.kill_on_drop(true).output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(String::from_utf8_lossy(&output.stdout).into_owned())
    }

    pub async fn create_table(&self, spec: &TableSpec) -> anyhow::Result<()> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, serde_json::to_vec(spec)?)?;
        self.baton(["table".as_ref(), "create".as_ref(), file.path()]).await.map(drop)
    }

    /// The broker whose turn it is.
    fn url(&self) -> &str {
        &self.urls[self.turn.fetch_add(1, Ordering::Relaxed) % self.urls.len()]
    }

    pub async fn sql(&self, request: &Request) -> Result<Reply, Failure> {
        #[derive(Deserialize)]
        struct Outline<'a> {
            complete: bool,
            exact: bool,
            #[serde(borrow)]
            rows: &'a RawValue,
        }
        let post = |url: &str| self.http.post(format!("{url}/v1/sql")).json(request);
        let body = self.send(request.session, request.token.as_deref(), post).await?;
        let Outline { complete, exact, rows } = parse(&body)?;
        let is_empty = !rows.get().bytes().any(|byte| matches!(byte, b'1'..=b'9' | b'"'));
        complete.then_some(Reply { body, is_exact: exact, is_empty }).ok_or(Failure::Partial)
    }

    /// Appends to the built-in log, and returns the offset of the first event.
    pub async fn append(&self, path: &str, events: Bytes) -> Result<u64, Failure> {
        #[derive(Deserialize)]
        struct Appended {
            from: u64,
        }
        let post = |url: &str| {
            self.http.post(format!("{url}{path}")).header(CONTENT_TYPE, "application/x-ndjson").body(events.clone())
        };
        Ok(parse::<Appended>(&self.send(None, None, post).await?)?.from)
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Failure> {
        parse(&self.send(None, None, |url| self.http.get(format!("{url}{path}"))).await?)
    }

    /// The plain numbers in the table's part of the cluster's status.
    pub async fn table_status(&self, name: &str) -> Value {
        let status: Value = self.get("/v1/status").await.unwrap_or_default();
        let tables = status["tables"].as_array().into_iter().flatten();
        let fields = tables.filter(|table| table["name"] == name).filter_map(Value::as_object).flatten();
        fields.filter(|(_, value)| value.is_number()).map(|(name, value)| (name, value.clone())).collect()
    }

    /// The table's saved offsets, once they stand still.
    pub async fn resting_offsets(&self, table: &str) -> anyhow::Result<Offsets> {
        #[derive(Deserialize)]
        struct Progress {
            saved: u64,
        }
        let mut before = None;
        for _ in 0..20 {
            let progress: BTreeMap<usize, Progress> =
                self.get(&format!("/v1/tables/{table}/offsets")).await.context("cannot read the table's offsets")?;
            let saved: Offsets = progress.into_iter().map(|(partition, at)| (partition, at.saved)).collect();
            if before.replace(saved.clone()).as_ref() == Some(&saved) {
                return Ok(saved);
            }
            tokio::time::sleep(Duration::from_secs(3)).await;
        }
        bail!("events are still entering {table}; stop whatever feeds it")
    }

    /// Passes over brokers that refuse the connection, as a load balancer would. Nothing is ever sent twice.
    async fn send(
        &self,
        session: Option<u32>,
        token: Option<&str>,
        request: impl Fn(&str) -> RequestBuilder,
    ) -> Result<Bytes, Failure> {
        let lost = |error: reqwest::Error| Failure::Other(format!("{:#}", anyhow::Error::new(error)));
        let first = session.map_or_else(|| self.turn.fetch_add(1, Ordering::Relaxed), |session| session as usize);
        let mut passed = 0;
        let response = loop {
            let request = request(&self.urls[(first + passed) % self.urls.len()]);
            match token.or(self.token.as_deref()).into_iter().fold(request, RequestBuilder::bearer_auth).send().await {
                Err(error) if error.is_connect() && passed + 1 < self.urls.len() => passed += 1,
                sent => break sent.map_err(lost)?,
            }
        };
        let status = response.status();
        let body = response.bytes().await.map_err(lost)?;
        let reason = || format!("{status}: {}", String::from_utf8_lossy(&body));
        match status {
            StatusCode::OK => Ok(body),
            StatusCode::TOO_MANY_REQUESTS => Err(Failure::Refused(reason())),
            _ if status.is_client_error() => Err(Failure::Invalid(reason())),
            _ => Err(Failure::Other(reason())),
        }
    }
}

pub fn parse<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, Failure> {
    serde_json::from_slice(body).map_err(|error| Failure::Other(format!("an unreadable reply: {error}")))
}

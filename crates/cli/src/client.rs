//! The HTTP client with which commands call a broker: authentication, classification of errors, and retries.

use crate::{security, terminal};
use anyhow::Context;
use baton_api::Code;
use reqwest::{Method, RequestBuilder, Response, StatusCode, Url, header::ETAG};
use serde_json::Value;
use std::{path::PathBuf, time::Duration};

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Connection {
    /// Any broker
    #[arg(long, env = "BATON_URL", default_value = "http://127.0.0.1:8888", value_parser = parse_url, global = true)]
    pub url: Url,
    /// Holds the token to send; the variable BATON_TOKEN may hold it instead
    #[arg(long, env = "BATON_TOKEN_FILE", value_name = "FILE", global = true)]
    pub token_file: Option<PathBuf>,
    /// The authority to trust for https, in place of the system's
    #[arg(long, env = "BATON_CA", value_name = "FILE", global = true)]
    pub ca: Option<PathBuf>,
}

fn parse_url(text: &str) -> Result<Url, String> {
    let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.ok_or_else(|| "write it like http://127.0.0.1:8888".into())
}

/// Why a request failed, sorted by what its sender may conclude.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// Nothing happened, and asking again will not help.
    #[error("{0}")]
    Refused(String),
    /// This copy of the request was not allowed, or was stopped. That says nothing of an earlier copy.
    #[error("{0}")]
    Denied(String),
    /// Nothing happened; ask again.
    #[error("{0}")]
    Busy(String),
    /// The request may or may not have been carried out.
    #[error("{0}")]
    Unknown(String),
}

impl Failure {
    /// Only a broker's own error, which has one of its codes with that code's status, says that nothing happened. A gateway
    /// that has given up on a request cannot know.
    fn of_reply(status: StatusCode, body: &Value) -> Self {
        let message = body["message"].as_str().unwrap_or(status.as_str()).to_owned();
        match body["code"].as_str().and_then(Code::named).filter(|code| code.http_status() == status.as_u16()) {
            Some(Code::Overloaded | Code::Unavailable) => Self::Busy(message),
            Some(Code::OutcomeUnknown | Code::Internal) | None => Self::Unknown(message),
            Some(Code::Unauthenticated) => Self::Denied("give a valid token, by --token-file or BATON_TOKEN".into()),
            Some(Code::Forbidden | Code::Deadline | Code::Cancelled | Code::MissingData | Code::Stale) => {
                Self::Denied(message)
            }
            Some(_) => Self::Refused(message),
        }
    }
}

/// Ends the message of a change whose outcome stayed unknown. The command would draw a new key if it were run again.
pub use baton_api::LOOK_FIRST;

/// The timeout of one request. It is longer than a broker's own timeouts, so that the broker's error arrives first.
const TIMEOUT: Duration = Duration::from_secs(900);

/// How long a change is sent again after its reply was lost. That is enough for a broker or a coordinator to restart.
pub const CHANGE_RETRY_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    url: Url,
    token: Option<String>,
}

impl Client {
    pub fn new(connection: &Connection) -> anyhow::Result<Self> {
        let http = reqwest::Client::builder().no_proxy().connect_timeout(Duration::from_secs(10));
        let mut http = http.pool_idle_timeout(Duration::from_secs(20));
        // The system's authorities are read only when they are needed: that is slow, and some systems have none.
        if connection.ca.is_some() || connection.url.scheme() == "http" {
            let trusted = connection.ca.as_deref().map(security::certificates).transpose()?.unwrap_or_default();
            let trusted = trusted.iter().map(|der| reqwest::Certificate::from_der(der));
            http = http.tls_certs_only(trusted.collect::<Result<Vec<_>, _>>()?);
        }
        let token = connection.token_file.as_deref().map(security::token).transpose()?;
        let token = token.or_else(|| std::env::var("BATON_TOKEN").ok());
        Ok(Self { http: http.build().context("cannot set up HTTP")?, url: connection.url.clone(), token })
    }

    /// A request to `/v1/` and `path`, each part of which is escaped.
    pub fn request(&self, method: Method, path: &[&str]) -> RequestBuilder {
        let mut url = self.url.clone();
        url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().push("v1").extend(path);
        self.token.iter().fold(self.http.request(method, url).timeout(TIMEOUT), RequestBuilder::bearer_auth)
    }

    pub async fn get(&self, path: &[&str]) -> Result<Value, Failure> {
        self.send(self.request(Method::GET, path)).await
    }

    pub async fn post(&self, path: &[&str], body: &Value) -> Result<Value, Failure> {
        self.send(self.request(Method::POST, path).json(body)).await
    }

    /// [`Self::change`] for a POST with a JSON body.
    pub async fn post_change(&self, path: &[&str], body: &Value) -> Result<Value, Failure> {
        self.change(self.request(Method::POST, path).json(body)).await
    }

    /// Sends a request that changes something. The request gets an idempotency key, so that it can be repeated safely
    /// while its outcome is unknown.
    pub async fn change(&self, request: RequestBuilder) -> Result<Value, Failure> {
        let request = request.header(baton_api::http::IDEMPOTENCY_KEY, format!("{:032x}", rand::random::<u128>()));
        let copy = || request.try_clone().expect("its body is in memory");
        match self.send(copy()).await {
            Err(Failure::Unknown(_)) => terminal::note("note: a request got no clear reply, and is being sent again"),
            known => return known,
        }
        self.send_with_retries(CHANGE_RETRY_TIMEOUT, copy).await.map_err(|failure| match failure {
            Failure::Refused(_) => failure,
            // Even if no repeat reached a broker, the first copy may have.
            Failure::Denied(why) | Failure::Busy(why) | Failure::Unknown(why) => {
                Failure::Unknown(why.replace(baton_api::MAY_YET_HAPPEN, "") + LOOK_FIRST)
            }
        })
    }

    pub async fn send(&self, request: RequestBuilder) -> Result<Value, Failure> {
        self.send_for_etag(request).await.map(|(body, _)| body)
    }

    /// Also gives the reply's `ETag`, without its quotes.
    pub async fn send_for_etag(&self, request: RequestBuilder) -> Result<(Value, Option<String>), Failure> {
        let response = self.open(request).await?;
        let etag = response.headers().get(ETAG).and_then(|tag| Some(tag.to_str().ok()?.trim_matches('"').to_owned()));
        Ok((self.json(response).await?, etag))
    }

    /// Gives a successful reply with its body unread.
    pub async fn open(&self, request: RequestBuilder) -> Result<Response, Failure> {
        let response = request.send().await.map_err(|error| self.broken(error))?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        Err(Failure::of_reply(status, &self.json(response).await?))
    }

    async fn json(&self, response: Response) -> Result<Value, Failure> {
        let (broker, status) = (self.url.origin().ascii_serialization(), response.status());
        serde_json::from_slice(&response.bytes().await.map_err(|error| self.broken(error))?)
            .map_err(|_| Failure::Unknown(format!("{broker} answered {status}, but not as a broker; check --url")))
    }

    fn broken(&self, error: reqwest::Error) -> Failure {
        let broker = self.url.origin().ascii_serialization();
        let (unsent, error) = (error.is_connect(), anyhow::Error::from(error));
        let cause = error.root_cause();
        match unsent {
            true if cause.to_string().contains("certificate") => {
                let advice = "name the cluster's ca.pem with --ca, or renew its certificates if they have expired";
                Failure::Denied(format!("cannot trust {broker} ({cause}); {advice}"))
            }
            true => Failure::Busy(format!(
                "cannot reach a broker at {broker} ({cause}); start one with `baton up`, or name another with --url"
            )),
            false => Failure::Unknown(format!("the connection to {broker} broke before it answered ({cause})")),
        }
    }

    /// Sends a request that is safe to repeat, until it is answered or `time_limit` ends.
    pub async fn send_with_retries(
        &self,
        time_limit: Duration,
        request: impl Fn() -> RequestBuilder,
    ) -> Result<Value, Failure> {
        self.retry(time_limit, request, Failure::Refused).await
    }

    /// [`Self::send_with_retries`] for an append. The log may have forgotten its first copy, so no refusal speaks for that.
    pub async fn append_with_retries(
        &self,
        time_limit: Duration,
        request: impl Fn() -> RequestBuilder,
    ) -> Result<Value, Failure> {
        self.retry(time_limit, request, Failure::Unknown).await
    }

    /// `late_refusal` is what a refusal means after a copy whose outcome is unknown.
    async fn retry(
        &self,
        time_limit: Duration,
        request: impl Fn() -> RequestBuilder,
        late_refusal: fn(String) -> Failure,
    ) -> Result<Value, Failure> {
        let (started, mut pause) = (tokio::time::Instant::now(), Duration::from_millis(50));
        let mut uncertain = false;
        loop {
            match self.send(request()).await {
                Err(failure @ (Failure::Busy(_) | Failure::Unknown(_))) => {
                    uncertain |= matches!(failure, Failure::Unknown(_));
                    if started.elapsed() >= time_limit {
                        return Err(if uncertain { Failure::Unknown(failure.to_string()) } else { failure });
                    }
                }
                Err(Failure::Denied(why)) if uncertain => return Err(Failure::Unknown(why)),
                Err(Failure::Refused(why)) if uncertain => return Err(late_refusal(why)),
                answered => return answered,
            }
            tokio::time::sleep(pause).await;
            pause = (pause * 2).min(Duration::from_secs(1));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_brokers_own_error_is_a_refusal() {
        let failure = |status, code| Failure::of_reply(status, &serde_json::json!({"code": code}));
        assert!(matches!(failure(StatusCode::CONFLICT, "conflict"), Failure::Refused(_)));
        for code in ["GatewayTimeout", "unavailable", "conflict"] {
            assert!(matches!(failure(StatusCode::GATEWAY_TIMEOUT, code), Failure::Unknown(_)), "{code}");
        }
    }
}

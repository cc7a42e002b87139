//! Kafka's OAuth login: tokens from an issuer, by the client-credentials grant.
//!
//! The properties are librdkafka's own. It fetches tokens only if it is built with libcurl, so it gets them from here.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use parking_lot::Mutex;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use rdkafka::{ClientConfig, bindings::*, types::RDKafkaRespErr};
use reqwest::{Certificate, blocking::Client, header::CONTENT_TYPE, redirect};
use serde_json::Value;
use std::{
    error::Error,
    ffi::{CStr, CString, c_char},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A token is taken to last this long if neither it nor its issuer says.
const DEFAULT_LIFETIME: Duration = Duration::from_secs(300);
const MAX_LIFETIME: Duration = Duration::from_secs(24 * 3_600);
/// How long a failure answers all clients. librdkafka itself asks again after 10 s.
const FAILURE_KEPT_FOR: Duration = Duration::from_secs(5);

#[derive(Clone)]
struct Token {
    value: CString,
    expires: SystemTime,
}

/// The latest token of one cluster's clients, or why there is none, and until when they share that.
#[derive(Default)]
pub struct SharedToken(Mutex<Option<(Instant, Result<Token, String>)>>);

pub struct Login {
    url: Option<String>,
    client_id: String,
    client_secret: Option<String>,
    scope: Option<String>,
    /// Like `logicalCluster=a,identityPoolId=b`.
    extensions: String,
    authority: Option<String>,
    shared: Arc<SharedToken>,
}

impl Login {
    /// Takes its properties out of the configuration. `None` if that has another mechanism.
    pub fn take_from(config: &mut ClientConfig, shared: Arc<SharedToken>) -> Option<Self> {
        let mut take = |name: &str| {
            let value = config.get(name).map(String::from);
            config.remove(name);
            value
        };
        // Its one value besides the default is `oidc`, which is what this does.
        take("sasl.oauthbearer.method");
        let login = Self {
            url: take("sasl.oauthbearer.token.endpoint.url"),
            client_id: take("sasl.oauthbearer.client.id").unwrap_or_default(),
            client_secret: take("sasl.oauthbearer.client.secret"),
            scope: take("sasl.oauthbearer.scope"),
            extensions: take("sasl.oauthbearer.extensions").unwrap_or_default(),
            authority: take("https.ca.pem"),
            shared,
        };
        let mechanism = config.get("sasl.mechanism")?;
        mechanism.eq_ignore_ascii_case("OAUTHBEARER").then_some(login)
    }

    /// Gives the client a token. It blocks while one is fetched.
    ///
    /// # Safety
    /// The client must be alive.
    pub unsafe fn refresh(&self, client: *mut rd_kafka_t) {
        // SAFETY: the caller promises that.
        if let Err(why) = self.token().and_then(|token| unsafe { self.set_token(client, &token) }) {
            let why = CString::new(why).unwrap_or_else(|_| c"the issuer gives no token".into());
            // SAFETY: the client and the text are alive.
            unsafe { rd_kafka_oauthbearer_set_token_failure(client, why.as_ptr()) };
        }
    }

    unsafe fn set_token(&self, client: *mut rd_kafka_t, token: &Token) -> Result<(), String> {
        let words = self.extensions.split(',').filter(|it| !it.is_empty()).flat_map(|pair| pair.splitn(2, '='));
        let words: Vec<_> = words.map(|word| CString::new(word.trim()).unwrap_or_default()).collect();
        let mut extensions: Vec<_> = words.iter().map(|word| word.as_ptr()).collect();
        let expires = token.expires.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as i64;
        let mut why: [c_char; 256] = [0; _];
        // SAFETY: all is alive, each length is that of its array, and librdkafka ends the reason with a zero.
        unsafe {
            let (value, list, user) = (token.value.as_ptr(), extensions.as_mut_ptr(), c"baton".as_ptr());
            match rd_kafka_oauthbearer_set_token(
                client,
                value,
                expires,
                user,
                list,
                words.len(),
                why.as_mut_ptr(),
                why.len(),
            ) {
                RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR => Ok(()),
                _ => Err(CStr::from_ptr(why.as_ptr()).to_string_lossy().into()),
            }
        }
    }

    /// A token is shared for half of its life. A client asks for the next one when a fifth is left, and so gets a new one.
    fn token(&self) -> Result<Token, String> {
        let mut shared = self.shared.0.lock();
        if let Some((_, token)) = shared.as_ref().filter(|(until, _)| Instant::now() < *until) {
            return token.clone();
        }
        let fetched = self.fetch().map_err(|error| {
            let cause = std::iter::successors(Some(&*error), |&it| it.source()).last().unwrap_or(&*error);
            format!("the OAuth issuer gives no token: {cause}")
        });
        let kept_for = fetched.as_ref().map_or(FAILURE_KEPT_FOR, |(_, lifetime)| *lifetime / 2);
        let token = fetched.map(|(value, lifetime)| Token { value, expires: SystemTime::now() + lifetime });
        shared.insert((Instant::now() + kept_for, token)).1.clone()
    }

    fn fetch(&self) -> Result<(CString, Duration), Box<dyn Error>> {
        let url = self.url.as_deref().ok_or("sasl.oauthbearer.token.endpoint.url is not set")?;
        let mut client = Client::builder().timeout(REQUEST_TIMEOUT).redirect(redirect::Policy::none()).no_proxy();
        // Plain HTTP must work on a machine that has no certificates at all.
        if let Some(roots) = self.authority.as_deref().or(url.starts_with("http:").then_some("")) {
            client = client.tls_certs_only(Certificate::from_pem_bundle(roots.as_bytes())?);
        }
        let scope = self.scope.as_ref().map(|scope| format!("&scope={}", utf8_percent_encode(scope, NON_ALPHANUMERIC)));
        let request = client.build()?.post(url).basic_auth(&self.client_id, self.client_secret.as_ref());
        let request = request.header(CONTENT_TYPE, "application/x-www-form-urlencoded");
        let reply = request.body(format!("grant_type=client_credentials{}", scope.unwrap_or_default())).send();
        let reply: Value = reply.and_then(|it| it.error_for_status()?.json()).map_err(reqwest::Error::without_url)?;
        // Some issuers write the number as a string.
        let seconds = reply["expires_in"].as_u64().or_else(|| reply["expires_in"].as_str()?.parse().ok());
        let token = reply["access_token"].as_str().ok_or("its reply has no access_token")?;
        let seconds = seconds.into_iter().chain(seconds_left(token)).min();
        Ok((CString::new(token)?, seconds.map_or(DEFAULT_LIFETIME, Duration::from_secs).min(MAX_LIFETIME)))
    }
}

/// How long a JSON Web Token lasts by its own `exp`, which is what Kafka goes by.
fn seconds_left(token: &str) -> Option<u64> {
    let claims = BASE64_URL_SAFE_NO_PAD.decode(token.split('.').nth(1)?.trim_end_matches('=')).ok()?;
    let claims: Value = serde_json::from_slice(&claims).ok()?;
    let (expires, now) = (claims["exp"].as_f64()?, SystemTime::UNIX_EPOCH.elapsed().ok()?.as_secs_f64());
    // A new token that seems to have expired shows that this machine's clock is ahead.
    let from = if now + 1.0 < expires { now } else { claims["iat"].as_f64()? };
    Some((expires - from) as u64).filter(|seconds| *seconds > 0)
}

//! An OAuth issuer for the client-credentials grant, whose tokens [`crate::Kafka::start_with_oauth`] takes.

use axum::{
    Router,
    http::{HeaderMap, StatusCode, header::AUTHORIZATION},
    routing::post,
};
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD, Engine};
use serde_json::json;
use std::{
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::SystemTime,
};
use tokio::{net::TcpListener, runtime::Runtime};

/// It is short, so that a test sees tokens expire.
const LIFETIME_SECONDS: u64 = 10;

pub struct OAuthIssuer {
    address: SocketAddr,
    /// When each token that it has given expires.
    expiries: Arc<Mutex<Vec<u64>>>,
    _runtime: Runtime,
}

fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

impl OAuthIssuer {
    /// It knows one client, and one scope, whose only special characters may be spaces.
    pub fn start(client: &str, secret: &str, scope: &str) -> Self {
        let login = format!("Basic {}", BASE64_STANDARD.encode(format!("{client}:{secret}")));
        let grant = format!("grant_type=client_credentials&scope={}", scope.replace(' ', "%20"));
        let expiries = Arc::<Mutex<Vec<_>>>::default();
        let given = expiries.clone();
        let give = async move |headers: HeaderMap, body: String| {
            if headers.get(AUTHORIZATION).is_none_or(|it| *it != login) || body != grant {
                return Err(StatusCode::UNAUTHORIZED);
            }
            let expiry = now() + 1 + LIFETIME_SECONDS;
            given.lock().unwrap().push(expiry);
            let parts = [json!({"alg": "none"}), json!({"sub": "test", "exp": expiry})];
            let [header, claims] = parts.map(|part| BASE64_URL_SAFE_NO_PAD.encode(part.to_string()));
            Ok(json!({"access_token": format!("{header}.{claims}."), "expires_in": LIFETIME_SECONDS}).to_string())
        };
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap();
        runtime.spawn(axum::serve(listener, Router::new().route("/token", post(give))).into_future());
        Self { address, expiries, _runtime: runtime }
    }

    pub fn url(&self) -> String {
        format!("http://{}/token", self.address)
    }

    pub fn tokens_given(&self) -> usize {
        self.expiries.lock().unwrap().len()
    }

    pub fn tokens_expired(&self) -> usize {
        self.expiries.lock().unwrap().iter().filter(|expiry| **expiry < now()).count()
    }
}

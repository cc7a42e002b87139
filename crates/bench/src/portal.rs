//! The advertisers' portal: a user whose row filter takes the advertiser from a signed token, and the issuer of those tokens.

use crate::{client::Client, dimension, generate::Field, ledger::Ledger, now};
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use baton_types::{
    Millis,
    time::{DAY, SECOND},
};
use serde_json::{Value, json};
use std::sync::Arc;

/// The private key of Ed25519.
pub type Key = [u8; 32];

const ISSUER: &str = "https://portal.example";
/// A token is never renewed, so this is the longest run.
const TOKEN_LIFETIME: Millis = 7 * DAY;
/// What each viewer may use: far more than a dashboard needs, and far less than a flood wants.
const LIMITS: [&str; 4] = ["--queries", "20", "--cores", "0.25"];

pub struct Issuer {
    key: Ed25519KeyPair,
    audience: String,
    expiry: Millis,
}

impl Issuer {
    pub fn new(ledger: &Ledger, key: &Key) -> Self {
        let key = Ed25519KeyPair::from_seed_unchecked(key).expect("any 32 bytes are a key");
        Self { key, audience: ledger.audience.clone(), expiry: now() + TOKEN_LIFETIME }
    }

    /// A JWT for one of an advertiser's people.
    pub fn token(&self, advertiser: u32, person: u64) -> Arc<str> {
        let claims = json!({
            "iss": ISSUER, "aud": self.audience, "exp": self.expiry / SECOND, "sub": format!("{person:x}"),
            "advertiser": Field::Advertiser.text(advertiser),
        });
        let signed = [json!({"alg": "EdDSA", "kid": "1"}), claims].map(|it| BASE64.encode(it.to_string())).join(".");
        format!("{signed}.{}", BASE64.encode(self.key.sign(signed.as_bytes()))).into()
    }

    fn public_keys(&self) -> Value {
        json!({"keys": [{"kty": "OKP", "crv": "Ed25519", "kid": "1", "x": BASE64.encode(self.key.public_key())}]})
    }
}

pub async fn create(client: &Client, ledger: &Ledger, key: &Key) -> anyhow::Result<()> {
    let (events, keys) = (&ledger.table.name, tempfile::NamedTempFile::new()?);
    std::fs::write(&keys, Issuer::new(ledger, key).public_keys().to_string())?;
    let name = format!("{events}_portal");
    let user = async |verb, rest: &[&str]| client.baton(["user", verb, &name].iter().chain(rest)).await;
    user("create", &[]).await?;
    user("trust", &["--jwks", &keys.path().to_string_lossy(), "--issuer", ISSUER, "--audience", &ledger.audience])
        .await?;
    user("grant", &[events, "read", "--where", "advertiser = CLAIM('advertiser')"]).await?;
    if ledger.has_labels {
        user("grant", &[&dimension::name(events), "read", "--where", "owner = CLAIM('advertiser')"]).await?;
    }
    user("limit", &LIMITS).await.map(drop)
}

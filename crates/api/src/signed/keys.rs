//! Reads an issuer's public keys from a JSON Web Key Set. The catalog keeps each usable key as the text of its JWK.

use anyhow::{Context, ensure};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use jsonwebtoken::{
    Algorithm, DecodingKey,
    jwk::{AlgorithmParameters, EllipticCurve, Jwk, PublicKeyUse},
};
use reqwest::{Client, Url, redirect};
use serde_json::Value;
use std::{sync::Arc, time::Duration};

pub const ALGORITHMS: [Algorithm; 3] = [Algorithm::RS256, Algorithm::ES256, Algorithm::EdDSA];
/// A request whose token has a new key waits for the fetch, so it must be short.
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_SET_BYTES: usize = 1 << 20;
const NO_USABLE_KEY: &str = "it has no public key for RS256 (of 2,048 bits or more), ES256 or EdDSA";
/// The lengths of the RSA moduli that the library verifies: 2,048 to 8,192 bits.
const MODULUS_BYTES: std::ops::RangeInclusive<usize> = 256..=1_024;

/// The algorithm whose signatures this key checks. The key decides that, and never a token.
fn algorithm_of(key: &Jwk) -> Option<Algorithm> {
    let algorithm = match &key.algorithm {
        AlgorithmParameters::RSA(_) => Algorithm::RS256,
        AlgorithmParameters::EllipticCurve(it) if it.curve == EllipticCurve::P256 => Algorithm::ES256,
        AlgorithmParameters::OctetKeyPair(it) if it.curve == EllipticCurve::Ed25519 => Algorithm::EdDSA,
        _ => return None,
    };
    let signs = key.common.public_key_use.as_ref().is_none_or(|it| *it == PublicKeyUse::Signature);
    let is_for_it = key.common.key_algorithm.is_none_or(|it| it == algorithm.into());
    (signs && is_for_it).then_some(algorithm)
}

/// A stored key, if a token with this key id and algorithm may have been signed by it, and whether both name it.
pub fn decoding_key(stored: &str, id: Option<&str>, algorithm: Algorithm) -> Option<(DecodingKey, bool)> {
    let key: Jwk = serde_json::from_str(stored).ok()?;
    let ids = id.zip(key.common.key_id.as_deref());
    let fits = algorithm_of(&key) == Some(algorithm) && ids.is_none_or(|(asked, own)| asked == own);
    fits.then(|| DecodingKey::from_jwk(&key).ok()).flatten().map(|key| (key, ids.is_some()))
}

/// Some issuers write a modulus with a sign byte, or with padding. The library takes neither.
fn usable_modulus(written: &str) -> Option<String> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(written.trim_end_matches('=')).ok()?;
    let modulus = bytes.strip_prefix(&[0]).unwrap_or(&bytes);
    MODULUS_BYTES.contains(&modulus.len()).then(|| BASE64_URL_SAFE_NO_PAD.encode(modulus))
}

/// Whether `key` is among the `stored` keys, whatever labels it has there.
pub fn is_among(key: &Arc<str>, stored: &[Arc<str>]) -> bool {
    let numbers = |text: &str| serde_json::from_str::<Jwk>(text).ok().map(|key| key.algorithm);
    stored.contains(key) || numbers(key).is_some_and(|own| stored.iter().any(|it| numbers(it).as_ref() == Some(&own)))
}

/// The keys that a user starts to trust. `jwks` is a set, or its address.
pub async fn to_trust(jwks: &Value) -> anyhow::Result<Vec<Arc<str>>> {
    let keys = match jwks {
        Value::String(url) => fetch(url).await?,
        set => usable(set)?,
    };
    ensure!(!keys.is_empty(), NO_USABLE_KEY);
    Ok(keys)
}

/// The keys of a set that are for one of the [`ALGORITHMS`], in order. There may be none. Any private members are left out.
fn usable(set: &Value) -> anyhow::Result<Vec<Arc<str>>> {
    let listed = set["keys"].as_array().context(r#"it is not a JSON Web Key Set, which is {"keys": [...]}"#)?;
    // An issuer that works signs with some key, so an empty set is an outage.
    ensure!(!listed.is_empty(), NO_USABLE_KEY);
    let mut keys = Vec::new();
    for mut key in listed.iter().filter_map(|key| serde_json::from_value::<Jwk>(key.clone()).ok()) {
        key.common.x509_chain = None;
        if let AlgorithmParameters::RSA(rsa) = &mut key.algorithm {
            let Some(modulus) = usable_modulus(&rsa.n) else { continue };
            rsa.n = modulus;
        }
        if algorithm_of(&key).is_some() && DecodingKey::from_jwk(&key).is_ok() {
            keys.push(serde_json::to_string(&key)?.into());
        }
    }
    keys.sort();
    Ok(keys)
}

/// Fetches the [`usable`] keys that an issuer publishes.
pub async fn fetch(url: &str) -> anyhow::Result<Vec<Arc<str>>> {
    let url = Url::parse(url)?;
    ensure!(url.username().is_empty() && url.password().is_none(), "its address must hold no credentials");
    let mut client = Client::builder().timeout(FETCH_TIMEOUT).redirect(redirect::Policy::none()).no_proxy();
    if url.scheme() == "http" {
        // Plain HTTP must work on a machine that has no certificates at all.
        client = client.tls_certs_only([]);
    }
    // Building it reads the machine's certificates.
    let client = tokio::task::spawn_blocking(|| client.build()).await??;
    let mut response = client.get(url).send().await?;
    ensure!(response.status().is_success(), "its address answers {}", response.status());
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        body.extend(chunk);
        ensure!(body.len() <= MAX_SET_BYTES, "it is over {} MiB", MAX_SET_BYTES >> 20);
    }
    usable(&serde_json::from_slice(&body).context("it is not JSON")?)
}

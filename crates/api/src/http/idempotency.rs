//! `Idempotency-Key`: a change that is sent again gets its first reply, and has no second effect.
//!
//! The commit that makes the change also records a [`Receipt`], so every broker knows of it, also after a restart.
//! A reply can hold a user's new token, which the catalog must never show. So the receipt is encrypted under the key
//! and the sender's own token, neither of which is stored, and it opens only for a request that is the same as the first.

use super::{
    guard::{self, Known},
    message::{self, MAX_JSON_BYTES},
};
use crate::{ApiError, Code, Credential, Service, buffer::UNCOUNTED_BYTES};
use aws_lc_rs::{
    aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey},
    digest,
};
use axum::{
    body::Body,
    extract::{FromRequestParts, Request, State},
    http::{HeaderMap, Method, request::Parts},
    middleware::Next,
    response::{IntoResponse, Response},
};
use baton_catalog::{Catalog, Receipt, RequestKey};
use serde_json::Value;
use std::sync::Arc;

pub const IDEMPOTENCY_KEY: &str = "idempotency-key";
const MAX_KEY_BYTES: usize = 255;

/// A request that came with a key. [`replay`] leaves it in the request's extensions, for [`Known::commit`].
#[derive(Clone)]
pub struct KeyedRequest {
    key: RequestKey,
    /// Encrypts the reply. It depends on the whole request, so another request with the same key cannot read that.
    secret: [u8; 32],
}

/// Hashes a list of byte strings. Each is preceded by its length, so that no two lists give the same input.
fn hash(parts: &[&[u8]]) -> [u8; 32] {
    let mut context = digest::Context::new(&digest::SHA256);
    for part in parts {
        context.update(&(part.len() as u64).to_le_bytes());
        context.update(part);
    }
    context.finish().as_ref().try_into().expect("32 bytes")
}

/// The request's idempotency key, if it has one. It is hashed with the user's name, so that users' keys cannot collide.
pub fn request_key(headers: &HeaderMap, by: &Known) -> Result<Option<RequestKey>, ApiError> {
    key_of(headers, &by.credential)
}

fn key_of(headers: &HeaderMap, sender: &Credential) -> Result<Option<RequestKey>, ApiError> {
    let Some(key) = headers.get(IDEMPOTENCY_KEY) else { return Ok(None) };
    if !(1..=MAX_KEY_BYTES).contains(&key.len()) {
        return Err(Code::BadRequest.because(format!("Idempotency-Key: give 1 to {MAX_KEY_BYTES} bytes, like a UUID")));
    }
    let user = sender.name().map_or("", |name| name);
    let hashed = hash(&[user.as_bytes(), key.as_bytes()]);
    Ok(Some(RequestKey(*hashed.first_chunk().expect("a key is shorter than a hash"))))
}

impl KeyedRequest {
    /// The request must have the header.
    fn new(parts: &Parts, body: &[u8], sender: &Credential) -> Result<Self, ApiError> {
        let token = guard::login(&parts.headers).map(|login| login.token).unwrap_or_default();
        let secret = hash(&[
            token.as_bytes(),
            parts.headers[IDEMPOTENCY_KEY].as_bytes(),
            parts.method.as_str().as_bytes(),
            parts.uri.path_and_query().map_or("", |target| target.as_str()).as_bytes(),
            body,
        ]);
        Ok(Self { key: key_of(&parts.headers, sender)?.expect("the header is there"), secret })
    }

    fn cipher(&self) -> RandomizedNonceKey {
        RandomizedNonceKey::new(&AES_256_GCM, &self.secret).expect("the secret has 256 bits")
    }

    /// Encrypts `reply`, which is what the client is told beside the version, into the receipt that the commit records.
    pub fn receipt(&self, reply: &Value) -> Receipt {
        let mut reply = reply.to_string().into_bytes();
        let nonce = self.cipher().seal_in_place_append_tag(Aad::empty(), &mut reply).expect("a reply is short");
        reply.extend(nonce.as_ref());
        Receipt { key: self.key, reply }
    }

    fn decrypt(&self, stored: &[u8]) -> Option<Value> {
        let (encrypted, nonce) = stored.split_last_chunk::<NONCE_LEN>()?;
        let mut buffer = encrypted.to_vec();
        let plain = self.cipher().open_in_place(Nonce::from(nonce), Aad::empty(), &mut buffer).ok()?;
        serde_json::from_slice(plain).ok()
    }

    /// The response to a repeated request, or `None` if the catalog has no receipt for this key.
    fn earlier_reply(&self, catalog: &Catalog) -> Option<Response> {
        let (version, stored) = catalog.receipt(self.key)?;
        let Some(mut reply) = self.decrypt(stored) else {
            let why = format!(
                "this Idempotency-Key made a change at version {version}, for another request or with another token; \
                 give each request a key of its own"
            );
            return Some(Code::Conflict.because(why).into_response());
        };
        reply["version"] = version.0.into();
        Some(axum::Json(reply).into_response())
    }
}

/// The first reply to a request that has ended its sender's own token, by replacing it or by dropping its user. Only the
/// same token, key and request open the receipt. A token that has ended gets no other reply again.
async fn reply_to_ended_token(service: &Service, parts: &Parts, body: Body) -> Option<Response> {
    let sender = guard::credential(&parts.headers)?;
    let user = parts.uri.path().strip_prefix("/v1/users/")?.replace("%40", "@");
    sender.name().filter(|name| ***name == *user.strip_suffix("/token").unwrap_or(&user))?;
    let keyed = KeyedRequest::new(parts, &message::read(body, UNCOUNTED_BYTES).await.ok()?, &sender).ok()?;
    keyed.earlier_reply(&*service.broker.head().await.ok()?).filter(|reply| reply.status().is_success())
}

/// The middleware that answers a repeated request with its first reply. It runs before the handlers' own checks, since
/// the first copy of a request may have removed what they look for.
pub async fn replay(State(service): State<Arc<Service>>, request: Request, next: Next) -> Result<Response, ApiError> {
    if request.method() == Method::GET || !request.headers().contains_key(IDEMPOTENCY_KEY) {
        return Ok(next.run(request).await);
    }
    let (mut parts, body) = request.into_parts();
    let by = match Known::from_request_parts(&mut parts, &service).await {
        Err(refusal) if refusal.code == Code::Unauthenticated => {
            return reply_to_ended_token(&service, &parts, body).await.ok_or(refusal);
        }
        known => known?,
    };
    let body = message::read(body, MAX_JSON_BYTES).await?;
    let keyed = KeyedRequest::new(&parts, &body, &by.credential)?;
    if let Some(reply) = keyed.earlier_reply(&by.caller.catalog) {
        return Ok(reply);
    }

    parts.extensions.insert(keyed.clone());
    let response = next.run(Request::from_parts(parts, body.into())).await;
    if !response.status().is_client_error() {
        return Ok(response);
    }
    // Another copy of the request may have been committed since we looked, and be the reason for this refusal.
    let head = service.broker.head().await?;
    Ok(keyed.earlier_reply(&head).unwrap_or(response))
}

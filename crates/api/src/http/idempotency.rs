//! `Idempotency-Key`: a change that is sent again gets its first reply, and has no second effect.
//!
//! The commit that makes the change also records a [`Receipt`], so every broker knows of it, also after a restart.
//! A reply can hold a user's new token, which the catalog must never show. So the receipt is encrypted under the key
//! and the sender's own token, neither of which is stored, and it opens only for a request that is the same as the first.

use super::{
    guard::{self, Known},
    message::{self, MAX_JSON_BYTES},
};
use crate::{ApiError, Caller, Code, Credential, Service, buffer::UNCOUNTED_BYTES};
use aws_lc_rs::{
    aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey},
    digest,
};
use axum::{
    body::Body,
    extract::{Request, State},
    http::{HeaderMap, Method, request::Parts},
    middleware::Next,
    response::{IntoResponse, Response},
};
use baton_catalog::{Catalog, Receipt, RequestKey};
use baton_types::{Env, Format, Millis, SystemEnv, time::MINUTE};
use serde_json::Value;
use std::sync::Arc;

// This makes a change safe to repeat after a lost reply. Neither gain nor cost was measured. It is off because only the
// client can tell a repeat from a new request. Send it with any change that may be repeated, as the commands do. See
// journal/idempotency.md.
pub const IDEMPOTENCY_KEY: &str = "idempotency-key";
const MAX_KEY_BYTES: usize = 255;
/// A token may be replaced because it has leaked. Then only the key keeps its holder from the new one, so the key must be
/// too long to guess, and it opens the reply only for a while, in case it leaks too.
const MIN_SECRET_KEY_BYTES: usize = 16;
const ENDED_TOKEN_GRACE: Millis = 10 * MINUTE;
/// The field of a stored reply that says until when it is given. The client does not see it.
const GIVEN_UNTIL: &str = "given_until";

/// A request that came with a key. [`replay`] leaves it in the request's extensions, for [`Known::commit`].
#[derive(Clone)]
pub struct KeyedRequest {
    key: RequestKey,
    /// Encrypts the reply. It depends on the whole request, so another request with the same key cannot read that.
    secret: [u8; 32],
    /// Whether the request asks for a new token in place of its own.
    replaces_own_token: bool,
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
    key_of(headers, by.credential.owner().as_ref())
}

/// As [`request_key`], but the same whatever name the client claims. It is for those who keep users apart by themselves.
pub fn bare_key(headers: &HeaderMap) -> Result<Option<RequestKey>, ApiError> {
    key_of(headers, None)
}

fn key_of(headers: &HeaderMap, user: Option<&Arc<str>>) -> Result<Option<RequestKey>, ApiError> {
    let Some(key) = headers.get(IDEMPOTENCY_KEY) else { return Ok(None) };
    if !(1..=MAX_KEY_BYTES).contains(&key.len()) {
        return Err(Code::BadRequest.because(format!("Idempotency-Key: give 1 to {MAX_KEY_BYTES} bytes, like a UUID")));
    }
    let user = user.map_or("", |name| name);
    let hashed = hash(&[user.as_bytes(), key.as_bytes()]);
    Ok(Some(RequestKey(*hashed.first_chunk().expect("a key is shorter than a hash"))))
}

impl KeyedRequest {
    /// The request must have the header. With a `subject`, any token of that subject opens the reply.
    fn new(parts: &Parts, body: &[u8], sender: &Credential, subject: Option<Arc<str>>) -> Result<Self, ApiError> {
        let token = guard::login(&parts.headers).map(|login| login.token).unwrap_or_default();
        let secret = hash(&[
            subject.as_deref().unwrap_or(&token).as_bytes(),
            parts.headers[IDEMPOTENCY_KEY].as_bytes(),
            parts.method.as_str().as_bytes(),
            parts.uri.path_and_query().map_or("", |target| target.as_str()).as_bytes(),
            body,
        ]);
        let replaces_own_token = own_user_route(parts, sender).is_some_and(|rest| rest == "/token");
        if replaces_own_token && parts.headers[IDEMPOTENCY_KEY].len() < MIN_SECRET_KEY_BYTES {
            return Err(Code::BadRequest.because(format!(
                "Idempotency-Key: give at least {MIN_SECRET_KEY_BYTES} random bytes, like a UUID, since this key and the \
                 old token can fetch the new one"
            )));
        }
        Ok(Self {
            key: key_of(&parts.headers, sender.owner().as_ref())?.expect("the header is there"),
            secret,
            replaces_own_token,
        })
    }

    /// `None` if the request has no key.
    pub fn of(parts: &Parts, body: &[u8], by: &Known) -> Result<Option<Self>, ApiError> {
        // A signed token may be renewed between two tries. But a subject is no secret, and an admin's reply can hold a token.
        let subject = by.caller.subject_owner().filter(|_| !by.caller.is_admin());
        parts.headers.contains_key(IDEMPOTENCY_KEY).then(|| Self::new(parts, body, &by.credential, subject)).transpose()
    }

    fn cipher(&self) -> RandomizedNonceKey {
        RandomizedNonceKey::new(&AES_256_GCM, &self.secret).expect("the secret has 256 bits")
    }

    /// What the commit records. `reply` is what the client is told beside the version.
    pub fn receipt(&self, reply: &Value, by: &Caller) -> Receipt {
        let tag = |name: &str| u64::from_le_bytes(*hash(&[name.as_bytes()]).first_chunk().expect("32 bytes"));
        let user = tag(by.name.as_deref().unwrap_or_default());
        // Before format 10, each sender has a share of the keys, so subjects must not be senders.
        let knows_users = by.catalog.format >= Format::V0_4_1;
        let sender = by.subject_owner().filter(|_| knows_users).map_or(user, |subject| tag(&subject));
        Receipt { key: self.key, reply: self.encrypt(reply), sender: Some(sender), user: knows_users.then_some(user) }
    }

    fn encrypt(&self, reply: &Value) -> Vec<u8> {
        let mut reply = reply.clone();
        if self.replaces_own_token {
            reply[GIVEN_UNTIL] = (SystemEnv.now() + ENDED_TOKEN_GRACE).into();
        }
        let mut reply = reply.to_string().into_bytes();
        let nonce = self.cipher().seal_in_place_append_tag(Aad::empty(), &mut reply).expect("a reply is short");
        reply.extend(nonce.as_ref());
        reply
    }

    fn decrypt(&self, stored: &[u8]) -> Option<Value> {
        let (encrypted, nonce) = stored.split_last_chunk::<NONCE_LEN>()?;
        let mut buffer = encrypted.to_vec();
        let plain = self.cipher().open_in_place(Nonce::from(nonce), Aad::empty(), &mut buffer).ok()?;
        serde_json::from_slice(plain).ok()
    }

    /// The response to a repeated request, or `None` if the catalog has no receipt for this key.
    async fn earlier_reply(&self, service: &Service, catalog: &Arc<Catalog>) -> Option<Result<Response, ApiError>> {
        Some(self.stored_reply(service, catalog).await?.map(|reply| axum::Json(reply).into_response()))
    }

    /// What [`Self::receipt`] has stored, with the version of its commit.
    pub async fn stored_reply(&self, service: &Service, catalog: &Arc<Catalog>) -> Option<Result<Value, ApiError>> {
        let (version, stored) = catalog.receipt(self.key)?;
        if let Err(error) = service.broker.until_known(catalog).await {
            return Some(Err(error.into()));
        }
        let Some(mut reply) = self.decrypt(stored) else {
            let why = format!(
                "this Idempotency-Key made a change at version {version}, for another request or with another token; \
                 give each request a key of its own"
            );
            return Some(Err(Code::Conflict.because(why)));
        };
        if self.replaces_own_token && !take_grace(&mut reply, SystemEnv.now()) {
            return None;
        }
        reply["version"] = version.0.into();
        // The first copy may have been committed by a leader that did not live to note it. The catalog's version covers
        // the change's, which may be so old that a note of it alone would look like another history.
        let noted = service.broker.confirm(catalog.version).await;
        Some(noted.map(|()| reply).map_err(ApiError::from))
    }
}

/// Takes the time limit out of a stored reply, and returns whether it has one that has not passed.
fn take_grace(reply: &mut Value, now: Millis) -> bool {
    let until = reply.as_object_mut().and_then(|fields| fields.remove(GIVEN_UNTIL)?.as_i64());
    until.is_some_and(|until| now <= until)
}

/// What follows `/v1/users/NAME` in the request's path, if that name is the sender's.
fn own_user_route(parts: &Parts, sender: &Credential) -> Option<String> {
    let path = parts.uri.path().strip_prefix("/v1/users/")?.replace("%40", "@");
    let rest = path.strip_prefix(&**sender.name()?)?;
    (rest.is_empty() || rest.starts_with('/')).then(|| rest.into())
}

/// The first reply to a request that has ended its sender's own token, by replacing it or by dropping its user. Only the
/// same token, key and request open the receipt. A token that has ended gets no other reply again.
async fn reply_to_ended_token(service: &Service, parts: &Parts, body: Body) -> Option<Result<Response, ApiError>> {
    let sender = guard::login(&parts.headers).map(|login| Credential::new(login.name.as_deref(), &login.token))?;
    own_user_route(parts, &sender).filter(|rest| rest.is_empty() || rest == "/token")?;
    let keyed = KeyedRequest::new(parts, &message::read(body, UNCOUNTED_BYTES).await.ok()?, &sender, None).ok()?;
    let reply = keyed.earlier_reply(service, &service.broker.head().await.ok()?).await;
    reply.filter(|reply| !reply.as_ref().is_err_and(|error| error.code == Code::Conflict))
}

/// The middleware that answers a repeated request with its first reply. It runs before the handlers' own checks, since
/// the first copy of a request may have removed what they look for.
pub async fn replay(State(service): State<Arc<Service>>, request: Request, next: Next) -> Result<Response, ApiError> {
    if request.method() == Method::GET || !request.headers().contains_key(IDEMPOTENCY_KEY) {
        return Ok(next.run(request).await);
    }
    let (mut parts, body) = request.into_parts();
    let by = match Known::on_any_broker(&parts, &service).await {
        Err(refusal) if refusal.code == Code::Unauthenticated => {
            return reply_to_ended_token(&service, &parts, body).await.unwrap_or(Err(refusal));
        }
        known => known?,
    };
    let body = message::read(body, MAX_JSON_BYTES).await?;
    let keyed = KeyedRequest::of(&parts, &body, &by)?.expect("the header is there");
    if let Some(reply) = keyed.earlier_reply(&service, &by.caller.catalog).await {
        return reply;
    }

    parts.extensions.insert(keyed.clone());
    let response = next.run(Request::from_parts(parts, body.into())).await;
    if !response.status().is_client_error() {
        return Ok(response);
    }
    // Another copy of the request may have been committed since we looked, and be the reason for this refusal.
    let head = service.broker.head().await?;
    keyed.earlier_reply(&service, &head).await.unwrap_or(Ok(response))
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn a_replaced_token_opens_its_reply_only_for_a_while() {
        let keyed = KeyedRequest { key: RequestKey([0; 16]), secret: [1; 32], replaces_own_token: true };
        let mut stored = keyed.decrypt(&keyed.encrypt(&json!({"token": "new"}))).unwrap();
        assert!(!take_grace(&mut stored.clone(), SystemEnv.now() + ENDED_TOKEN_GRACE + 1));
        assert!(take_grace(&mut stored, SystemEnv.now()));
        assert_eq!(stored, json!({"token": "new"}));
        // Earlier versions stored no limit.
        assert!(!take_grace(&mut stored, 0));
    }
}

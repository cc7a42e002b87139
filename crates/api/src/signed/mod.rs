//! Signed tokens (JWTs). A user can trust an issuer, whose tokens then act as that user, each with its own claims.
//!
//! The issuer's keys are in the catalog. So every broker accepts the same tokens, also while the issuer is down, and after
//! a restart. A signature is verified once, and each later request only checks the expiry, and that the key is still trusted.

pub mod keys;
pub mod renewal;

use crate::{ApiError, Code};
use baton_catalog::{Catalog, Trust};
use baton_types::{Millis, time};
use jsonwebtoken::{Algorithm, Validation, dangerous::insecure_decode};
use serde::{Deserialize, Serialize};
use serde_json::{Value, value::RawValue};
use std::sync::Arc;

/// A token is accepted this long before its `nbf`, since its issuer's clock may be ahead.
const CLOCK_SKEW: Millis = 5 * time::SECOND;
/// OpenID Connect's limit.
const MAX_SUBJECT_BYTES: usize = 255;

/// Why a signed token is refused.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum BadToken {
    #[error("the token is not a JWT that is signed with RS256, ES256 or EdDSA")]
    Malformed,
    #[error("the token's {0}")]
    Claim(&'static str),
    #[error("no user trusts the token's issuer and audience; an admin can `baton user trust` them")]
    Untrusted,
    #[error("the token's audiences belong to several users; send it as the password of one of them")]
    Ambiguous,
    #[error("the token is for another user; log in as the user who trusts its issuer")]
    OtherUser,
    #[error("the token's key is not among its issuer's trusted keys")]
    UnknownKey { renewable_for: Option<String> },
    #[error("the token's signature is wrong")]
    Signature,
    #[error("the token expired at {}; get a new one", time::format(*.0))]
    Expired(Millis),
    #[error("the token is not valid before {}", time::format(*.0))]
    Early(Millis),
}

impl BadToken {
    /// Whether a newer version of the catalog might accept the token.
    pub fn depends_on_catalog(&self) -> bool {
        !matches!(self, Self::Malformed | Self::Claim(_) | Self::Expired(_) | Self::Early(_))
    }
}

impl From<BadToken> for ApiError {
    fn from(why: BadToken) -> Self {
        Code::Unauthenticated.because(why)
    }
}

/// A token whose signature has been verified. It does not hold the signature, so the token cannot be made from it.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedToken {
    /// The user whom it acts as, and that user's [`baton_catalog::User::mark`].
    pub user: Arc<str>,
    user_mark: u32,
    issuer: Arc<str>,
    audience: Arc<str>,
    key: Arc<str>,
    pub subject: Arc<str>,
    expires: Millis,
    /// The text of a JSON object.
    pub claims: Box<str>,
}

/// Whether `token` has the form of a JWT. A stored token may have as many dots, but ends in 64 digits.
pub fn is_signed(token: &str) -> bool {
    token.rsplit_once('.').is_some_and(|(signed, signature)| signature.len() != 64 && signed.contains('.'))
}

fn millis(seconds: &Value) -> Option<Millis> {
    Some(((seconds.as_f64()? * 1e3) as Millis).clamp(0, baton_types::Interval::ALL.to - 1))
}

/// The user who trusts the issuer and an audience that `claims` name. `name` is the one that the client gave, if any.
fn find_user<'a>(claims: &Value, name: Option<&str>, catalog: &'a Catalog) -> Result<(&'a str, &'a Trust), BadToken> {
    let audiences = claims["aud"].as_array().map_or(std::slice::from_ref(&claims["aud"]), Vec::as_slice);
    let fits = |trust: &Trust| claims["iss"] == *trust.issuer && audiences.iter().any(|it| *it == *trust.audience);
    let mut users: Vec<_> = catalog.trusts.iter().filter(|(_, trust)| fits(trust)).collect();
    let when_none = if users.is_empty() { BadToken::Untrusted } else { BadToken::OtherUser };
    users.retain(|(user, _)| name.is_none_or(|name| name == *user));
    match users[..] {
        [] => Err(when_none),
        [(user, trust)] => Ok((user, trust)),
        _ => Err(BadToken::Ambiguous),
    }
}

/// The trusted key that has signed `token`.
fn find_key(
    token: &str,
    id: Option<&str>,
    algorithm: Algorithm,
    user: &str,
    trust: &Trust,
) -> Result<Arc<str>, BadToken> {
    // Only the signature is left to the library, since a token's times are also checked when it is not verified again.
    let (validate_exp, validate_aud, required_spec_claims) = Default::default();
    let validation = Validation { validate_exp, validate_aud, required_spec_claims, ..Validation::new(algorithm) };
    let mut refusal = BadToken::UnknownKey { renewable_for: trust.url.as_ref().map(|_| user.into()) };
    for stored in &trust.keys {
        let Some((key, is_named)) = keys::decoding_key(stored, id, algorithm) else { continue };
        if jsonwebtoken::decode::<serde::de::IgnoredAny>(token, &key, &validation).is_ok() {
            return Ok(stored.clone());
        }
        if is_named {
            refusal = BadToken::Signature;
        }
    }
    Err(refusal)
}

impl SignedToken {
    pub fn verify(token: &str, name: Option<&str>, catalog: &Catalog, now: Millis) -> Result<Self, BadToken> {
        let parts = insecure_decode::<Box<RawValue>>(token).map_err(|_| BadToken::Malformed)?;
        let claims: Value = serde_json::from_str(parts.claims.get()).map_err(|_| BadToken::Malformed)?;
        if !keys::ALGORITHMS.contains(&parts.header.alg) {
            return Err(BadToken::Malformed);
        }
        if parts.header.crit.is_some() {
            return Err(BadToken::Claim("header has crit, but no extension is supported"));
        }
        let subject = claims["sub"].as_str().filter(|it| (1..=MAX_SUBJECT_BYTES).contains(&it.len()));
        let subject = subject.ok_or(BadToken::Claim("sub must be a string of 1 to 255 bytes"))?;
        let expires = millis(&claims["exp"]).ok_or(BadToken::Claim("exp must be a number of seconds since 1970"))?;
        let starts = claims.get("nbf").map_or(Some(0), millis).ok_or(BadToken::Claim("nbf must be a number"))?;
        if starts > now + CLOCK_SKEW {
            return Err(BadToken::Early(starts));
        }
        let (user, trust) = find_user(&claims, name, catalog)?;
        let verified = Self {
            key: find_key(token, parts.header.kid.as_deref(), parts.header.alg, user, trust)?,
            user: user.into(),
            user_mark: catalog.users.get(user).ok_or(BadToken::Untrusted)?.mark(),
            issuer: trust.issuer.clone(),
            audience: trust.audience.clone(),
            subject: subject.into(),
            expires,
            claims: parts.claims.into(),
        };
        verified.require_unexpired(now).map(|()| verified)
    }

    pub fn require_unexpired(&self, now: Millis) -> Result<(), BadToken> {
        if now < self.expires { Ok(()) } else { Err(BadToken::Expired(self.expires)) }
    }

    /// Fails unless the same user still trusts the token's issuer, audience and key.
    pub fn require_trusted(&self, catalog: &Catalog) -> Result<(), BadToken> {
        let is_same_user = catalog.users.get(&*self.user).is_some_and(|user| user.mark() == self.user_mark);
        let trust = catalog.trusts.get(&*self.user).filter(|_| is_same_user);
        let trust = trust.filter(|it| it.issuer == self.issuer && it.audience == self.audience);
        let has_key = keys::is_among(&self.key, &trust.ok_or(BadToken::Untrusted)?.keys);
        has_key.then_some(()).ok_or(BadToken::UnknownKey { renewable_for: None })
    }

    /// What is the same in all tokens of one subject, and differs for every other subject, issuer and user.
    pub fn identity(&self) -> Vec<u8> {
        postcard::to_stdvec(&(&self.user, self.user_mark, &self.issuer, &self.subject)).expect("it is plain data")
    }
}

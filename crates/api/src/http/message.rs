//! Reads request bodies within limits of size, time and memory, and writes replies. Failures are [`ApiError`]s, not
//! axum's own rejections.

use crate::{ApiError, Code, buffer};
use axum::{
    body::{Body, HttpBody},
    extract::{FromRequest, FromRequestParts, Query, RawPathParams, Request},
    http::{HeaderValue, StatusCode, header, request::Parts},
    response::{IntoResponse, Response},
};
use baton_catalog::Table;
use baton_types::{Budget, Interval, Millis, Missing, QueryError, Version, in_flight::Reservation, time};
use bytes::Bytes;
use http_body_util::BodyExt;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

pub const MAX_JSON_BYTES: usize = 2 << 20;
/// A body may take this long to arrive, and one second more for each `MIN_BYTES_PER_SECOND` that have arrived.
const BODY_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_BYTES_PER_SECOND: usize = 256 << 10;
/// The memory that a request takes in addition to its body: its connection's buffers and its task.
const REQUEST_BYTES: u64 = 256 << 10;
/// What a parsed JSON tree takes for each item, and more for each list or object, with their spare capacity.
const JSON_ITEM_BYTES: usize = 160;
const JSON_CONTAINER_BYTES: usize = 480;

pub type Reply = Result<axum::Json<Value>, ApiError>;

/// Reads a body of at most `limit` bytes, which counts against the broker's memory until it is dropped.
pub async fn read(body: Body, limit: usize) -> Result<Bytes, ApiError> {
    if body.size_hint().upper().is_some_and(|bytes| bytes < buffer::UNCOUNTED_BYTES as u64) {
        return receive(body, limit, |_| Ok(())).await;
    }
    let announced = body.size_hint().lower() as usize;
    let is_large = (buffer::INLINE_BYTES..=limit).contains(&announced);
    let mut held = if is_large { buffer::wait_for_room(announced).await? } else { Reservation::default() };
    let bytes = receive(body, limit, |total| held.grow(total.saturating_sub(held.bytes()))).await?;
    Ok(buffer::counted(bytes, held))
}

/// Collects a body. Before it keeps each chunk, it calls `make_room` with the body's length including that chunk.
async fn receive(
    mut body: Body,
    limit: usize,
    mut make_room: impl FnMut(usize) -> Result<(), QueryError>,
) -> Result<Bytes, ApiError> {
    let too_large = || Code::TooLarge.because(format!("the body is over {} MiB; send less at once", limit >> 20));
    if body.size_hint().lower() > limit as u64 {
        return Err(too_large());
    }
    let (started, mut all) = (Instant::now(), Vec::new());
    loop {
        let deadline = started + BODY_TIMEOUT + Duration::from_secs((all.len() / MIN_BYTES_PER_SECOND) as u64);
        let frame = timeout_at(deadline, body.frame()).await;
        let Some(frame) = frame.map_err(|_| Code::BadRequest.because("the body came too slowly"))? else {
            return Ok(all.into());
        };
        let frame = frame.map_err(|error| Code::BadRequest.because(format!("the body broke off: {error}")))?;
        let data = frame.into_data().unwrap_or_default();
        if all.len() + data.len() > limit {
            return Err(too_large());
        }
        make_room(all.len() + data.len())?;
        if all.is_empty() && body.is_end_stream() {
            return Ok(data);
        }
        all.extend_from_slice(&data);
    }
}

/// Reads a body once `budget` has room for `copies` copies of it.
pub async fn read_within(
    budget: &Budget,
    copies: u64,
    body: Body,
    limit: usize,
) -> Result<(Bytes, baton_types::Reservation), ApiError> {
    let expected = body.size_hint().upper().unwrap_or(u64::MAX).min(limit as u64);
    let mut memory = budget.reserve(copies * expected + REQUEST_BYTES).await;
    let body = receive(body, limit, |_| Ok(())).await?;
    memory.shrink_to(copies * body.len() as u64 + REQUEST_BYTES);
    Ok((body, memory))
}

/// An upper bound on the memory that `json` takes once it is parsed. A list of zeros takes eighty times its text.
fn parsed_bytes(json: &[u8]) -> usize {
    let (mut bytes, mut in_string, mut is_escaped) = (json.len(), false, false);
    for &byte in json {
        match byte {
            _ if is_escaped => is_escaped = false,
            b'\\' => is_escaped = true,
            b'"' => in_string = !in_string,
            b',' | b':' if !in_string => bytes += JSON_ITEM_BYTES,
            b'[' | b'{' if !in_string => bytes += JSON_CONTAINER_BYTES,
            _ => {}
        }
    }
    bytes
}

/// Parses a JSON body, and reserves memory for `copies` copies of the result. The caller must keep the reservation for
/// as long as those copies live.
pub fn parse<'a, T: Deserialize<'a>>(body: &'a [u8], copies: usize) -> Result<(T, Reservation), ApiError> {
    buffer::off_network_thread(body.len(), || {
        let held = Reservation::new(parsed_bytes(body) * copies)?;
        let parsed = serde_json::from_slice(if body.is_empty() { b"{}" } else { body });
        Ok((parsed.map_err(|error| Code::BadRequest.because(format!("the body will not do: {error}")))?, held))
    })
}

/// A JSON body, whatever its declared type.
pub struct Json<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for Json<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> Result<Self, ApiError> {
        parse(&read(request.into_body(), MAX_JSON_BYTES).await?, 1).map(|(parsed, _)| Self(parsed))
    }
}

/// The parameters of the URL's query string.
pub struct Options<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Options<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        Query::try_from_uri(&parts.uri).map(|it| Self(it.0)).map_err(|it| Code::BadRequest.because(it.body_text()))
    }
}

/// The revision of a table that `If-Match` names. `None` without that header, or for `*`.
pub struct IfMatch(pub Option<Version>);

impl<S: Sync> FromRequestParts<S> for IfMatch {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let Some(tag) = parts.headers.get(header::IF_MATCH).filter(|tag| *tag != "*") else { return Ok(Self(None)) };
        let revision = tag.to_str().ok().and_then(|tag| tag.trim_matches('"').parse().ok());
        let malformed = || Code::BadRequest.because("If-Match: give the one ETag that reading the table returned");
        Ok(Self(Some(Version(revision.ok_or_else(malformed)?))))
    }
}

impl IfMatch {
    pub fn require(&self, table: &Table) -> Result<(), ApiError> {
        let Some(expected) = self.0.filter(|expected| *expected != table.declared_at) else { return Ok(()) };
        let name = &table.spec.name;
        Err(Code::Conflict.because(format!("table {name} has been changed since revision {expected}; read it again")))
    }
}

/// The last variable of the path.
pub struct Name(pub String);

pub async fn variables(parts: &mut Parts) -> Result<Vec<String>, ApiError> {
    let variables = RawPathParams::from_request_parts(parts, &()).await;
    let variables = variables.map_err(|error| Code::BadRequest.because(error.body_text()))?;
    Ok(variables.iter().map(|(_, value)| value.to_owned()).collect())
}

impl<S: Sync> FromRequestParts<S> for Name {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        Ok(Self(variables(parts).await?.pop().expect("the route has a variable")))
    }
}

/// Reads `FROM/TO`.
pub fn interval(text: &str) -> Result<Interval, ApiError> {
    let instant = |text: &str| time::parse(text).or_else(|| text.parse::<Millis>().ok());
    let interval = text.split_once('/').and_then(|(from, to)| Some(Interval::new(instant(from)?, instant(to)?)));
    interval.filter(|interval| !interval.is_empty()).ok_or_else(|| {
        Code::BadRequest.because(format!(
            "{text:?} is not an interval; write FROM/TO, the earlier first, like 2027-01-04/2027-01-04T12:00:00Z"
        ))
    })
}

pub fn missing(missing: &[Missing]) -> Value {
    let one = |Missing { table, interval, reason }: &Missing| json!({"from": time::format(interval.from), "to": time::format(interval.to), "reason": reason, "table": table});
    missing.iter().map(one).collect()
}

pub fn respond(content_type: &'static str, body: bytes::Bytes) -> Response {
    let mut response = Response::new(body.into());
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

impl ApiError {
    /// Builds the error's HTTP response, with `fields` added to the error's own JSON fields.
    pub(super) fn respond_with(self, mut fields: Value) -> Response {
        (fields["code"], fields["message"]) = (self.code.name().into(), self.message.into());
        if !self.missing.is_empty() {
            fields["missing"] = missing(&self.missing);
        }
        let challenge = (header::WWW_AUTHENTICATE, r#"Basic realm="baton""#);
        let challenge = (self.code == Code::Unauthenticated).then_some([challenge]);
        let status = StatusCode::from_u16(self.code.http_status()).expect("a status");
        (status, challenge, axum::Json(fields)).into_response()
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        self.respond_with(json!({}))
    }
}

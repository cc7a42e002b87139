//! Reads request bodies within limits of size, time and memory, and writes replies. Failures are [`ApiError`]s, not
//! axum's own rejections.

use super::guard::Known;
use crate::{ApiError, Code, buffer};
use axum::{
    body::{Body, HttpBody},
    extract::{FromRequest, FromRequestParts, Query, RawPathParams, Request},
    http::{HeaderValue, StatusCode, header, request::Parts},
    response::{IntoResponse, Response},
};
use baton_broker::Stale;
use baton_catalog::Table;
use baton_types::{
    Budget, Interval, Millis, Missing, QueryError, Version, convert::LIKELY_TIMES, in_flight::Reservation, time,
};
use bytes::Bytes;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock, Weak},
};
use tokio::time::{Instant, timeout_at};

pub const MAX_JSON_BYTES: usize = 2 << 20;
/// The memory that a request takes in addition to its body: its connection's buffers and its task.
const REQUEST_BYTES: u64 = 256 << 10;
/// The part of the memory for uploads that one user's unfinished bodies may take. The rest lets others' appends through.
const USER_UPLOAD_PERCENT: u64 = 75;
/// The same for all users together. The rest lets through the appends that have arrived whole.
const ARRIVING_UPLOAD_PERCENT: u64 = 90;
/// What a parsed JSON tree takes for each item, and more for each list or object, with their spare capacity.
const JSON_ITEM_BYTES: usize = 160;
const JSON_CONTAINER_BYTES: usize = 480;

pub type Reply = Result<axum::Json<Value>, ApiError>;

/// Reads a body of at most `limit` bytes, which counts against the broker's memory until it is dropped.
pub async fn read(body: Body, limit: usize) -> Result<Bytes, ApiError> {
    let (announced, started) = (announced_bytes(&body, limit)?, Instant::now());
    if announced.is_some_and(|bytes| bytes < buffer::UNCOUNTED_BYTES) {
        return receive(started, None, body, limit, |_| Ok(())).await;
    }
    let mut held = match announced.filter(|bytes| *bytes >= buffer::INLINE_BYTES) {
        Some(bytes) => buffer::wait_for_room(bytes).await?,
        None => Reservation::default(),
    };
    let bytes = receive(started, None, body, limit, |total| held.grow(total.saturating_sub(held.bytes()))).await?;
    Ok(buffer::counted(bytes, held))
}

fn too_large(limit: usize) -> ApiError {
    Code::TooLarge.because(format!("the body is over {} MiB; send less at once", limit >> 20))
}

fn announced_bytes(body: &Body, limit: usize) -> Result<Option<usize>, ApiError> {
    let size = body.size_hint();
    if size.lower() > limit as u64 { Err(too_large(limit)) } else { Ok(size.exact().map(|bytes| bytes as usize)) }
}

async fn next_chunk(body: &mut Body, deadline: Instant) -> Result<Option<Bytes>, ApiError> {
    let frame = timeout_at(deadline, body.frame()).await;
    // The cluster may have held the body up, by a pause or a backlog, so the status is one that clients retry.
    let frame = frame
        .map_err(|_| Code::Unavailable.because("the body came too slowly, and nothing was done; send it again"))?
        .transpose();
    let frame = frame.map_err(|error| Code::BadRequest.because(format!("the body broke off: {error}")))?;
    Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
}

/// Collects a body that began at `started`, and whose `first` chunk may have been taken already. Before it keeps each
/// chunk, it calls `make_room` with the body's length including that chunk.
async fn receive(
    started: Instant,
    mut first: Option<Bytes>,
    mut body: Body,
    limit: usize,
    mut make_room: impl FnMut(usize) -> Result<(), QueryError>,
) -> Result<Bytes, ApiError> {
    let (mut arrival, mut all) = (buffer::Arrival::after_wait(started), Vec::new());
    loop {
        let chunk = match first.take() {
            None => next_chunk(&mut body, arrival.deadline(all.len())).await?,
            first => first,
        };
        let Some(data) = chunk else { return Ok(all.into()) };
        if all.len() + data.len() > limit {
            return Err(too_large(limit));
        }
        make_room(all.len() + data.len())?;
        if all.is_empty() && body.is_end_stream() {
            return Ok(data);
        }
        all.extend_from_slice(&data);
    }
}

/// Each user's share of the memory for uploads, which its bodies take while they are arriving. It keeps a user who sends
/// slowly from holding, or waiting for, all of that memory.
#[derive(Default)]
pub struct UploadShares {
    each: Mutex<BTreeMap<Option<Arc<str>>, Weak<Budget>>>,
    together: OnceLock<Arc<Budget>>,
}

impl UploadShares {
    /// The user's share of `whole` bytes, which must be the same in each call.
    pub fn of(&self, user: Option<&Arc<str>>, whole: u64) -> UploadShare {
        let part = |percent| Arc::new(Budget::new(whole / 100 * percent));
        let mut shares = self.each.lock();
        let own = shares.get(&user.cloned()).and_then(Weak::upgrade).unwrap_or_else(|| {
            let share = part(USER_UPLOAD_PERCENT);
            shares.retain(|_, other| other.strong_count() > 0);
            shares.insert(user.cloned(), Arc::downgrade(&share));
            share
        });
        UploadShare { own, together: self.together.get_or_init(|| part(ARRIVING_UPLOAD_PERCENT)).clone() }
    }
}

/// What one user's bodies may take while they are arriving.
pub struct UploadShare {
    own: Arc<Budget>,
    together: Arc<Budget>,
}

impl UploadShare {
    fn total(&self) -> u64 {
        self.own.total()
    }

    /// `None` unless the share has so many bytes left.
    pub fn try_reserve(&self, bytes: u64) -> Option<[baton_types::Reservation; 2]> {
        Some([self.own.try_reserve(bytes)?, self.together.try_reserve(bytes)?])
    }

    /// Waits until a body of this size may arrive. One that is larger than the share takes all of it.
    pub async fn reserve(&self, bytes: u64) -> [baton_types::Reservation; 2] {
        let bytes = bytes.min(self.total());
        [self.own.reserve(bytes).await, self.together.reserve(bytes).await]
    }
}

/// Reads the body of an append or an upload, once it has begun to arrive and there is room for `copies` copies of it.
/// It fails if the sender has lost its rights meanwhile.
pub async fn read_upload(
    by: &Known,
    copies: u64,
    body: Body,
    limit: usize,
) -> Result<(Bytes, baton_types::Reservation), ApiError> {
    let upload = receive_upload(by, copies, body, limit).await?;
    by.confirm_rights().await?;
    Ok(upload)
}

async fn receive_upload(
    by: &Known,
    copies: u64,
    mut body: Body,
    limit: usize,
) -> Result<(Bytes, baton_types::Reservation), ApiError> {
    let (announced, started, mut start) = (announced_bytes(&body, limit)?, Instant::now(), Bytes::new());
    // The start is read first, so that a body which never comes holds nothing, and a short one has a known length.
    let mut has_ended = false;
    while start.len() < buffer::UNCOUNTED_BYTES && !has_ended {
        let chunk = next_chunk(&mut body, buffer::arrival_deadline(started, 0)).await?;
        has_ended = chunk.is_none() || body.is_end_stream();
        let chunk = chunk.unwrap_or_default();
        start = if start.is_empty() { chunk } else { [start, chunk].concat().into() };
    }
    let (budget, needed) = (&by.service.broker.uploads, |bytes: usize| copies * bytes as u64 + REQUEST_BYTES);
    if has_ended {
        let memory = budget.reserve(needed(start.len())).await;
        return Ok((start, memory));
    }
    let share = by.service.upload_shares.of(by.credential.owner().as_ref(), budget.total());
    let expected = needed(announced.unwrap_or(limit)).min(share.total());
    let arriving = share.reserve(expected).await;
    let mut memory = budget.reserve(expected).await;
    let body = receive(started, Some(start), body, limit, |_| Ok(())).await?;
    if needed(body.len()) > share.total() {
        // Its copies need more than a share. Whoever waits may hold nothing, so the share alone covers it meanwhile.
        drop(memory);
        memory = budget.reserve(needed(body.len())).await;
    }
    drop(arriving);
    memory.shrink_to(needed(body.len()));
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
        Ok((parsed.map_err(|error| unfit_body(&error))?, held))
    })
}

/// A message that quotes the bad value needs no position, which would mean nothing to somebody who filled in a form.
fn unfit_body(error: &serde_json::Error) -> ApiError {
    let (text, position) = (error.to_string(), format!(" at line {} column {}", error.line(), error.column()));
    match text.strip_suffix(&position).filter(|_| error.is_data() && text.starts_with('"')) {
        Some(about_value) => Code::BadRequest.because(about_value),
        None => Code::BadRequest.because(format!("the body will not do: {text}")),
    }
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

// This keeps a change from hitting a table that somebody has updated meanwhile. The gain was not measured. It is off
// because only the client knows which revision it has read. Send it whenever a change rests on an earlier read.
// journal/bugs/front_confirmation_covers_more.md covers its use in a drop.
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
    if let Some(end) = text.split('/').find(|end| is_easily_misread(end)) {
        let why =
            format!("{end} would count the milliseconds since 1970; write that end of the interval as in 2027-01-04");
        return Err(Code::BadRequest.because(why));
    }
    let instant = |text: &str| time::parse(text).or_else(|| text.parse::<Millis>().ok());
    let interval = text.split_once('/').and_then(|(from, to)| Some(Interval::new(instant(from)?, instant(to)?)));
    interval.filter(|interval| !interval.is_empty()).ok_or_else(|| {
        Code::BadRequest.because(format!(
            "{text:?} is not an interval; write FROM/TO, the earlier first, like 2027-01-04/2027-01-04T12:00:00Z"
        ))
    })
}

/// Whether this is a number that could mean anything but milliseconds: a year, a date without hyphens, or a count of another unit.
fn is_easily_misread(text: &str) -> bool {
    let Ok(number) = text.parse::<Millis>() else { return false };
    let to = Interval::ALL.to;
    // Druid's eternity is half of all longs.
    let is_open_end = [Millis::MIN / 2, Millis::MAX / 2].contains(&number);
    let size = number.saturating_abs();
    let is_in_finer_unit =
        (to + 1..LIKELY_TIMES.end * 1000).contains(&size) || LIKELY_TIMES.contains(&(size / 1_000_000));
    // A date with a time of day has 14 digits, or 17 with milliseconds.
    let is_date = [10_000_000_000, 10_000_000_000_000].iter().any(|it| (1900..2200).contains(&(number / it)));
    // From 1990 on, and until 1961. Seconds and shorter dates lie between.
    let is_epoch = !((-to / time::SECOND..LIKELY_TIMES.start).contains(&number) || is_in_finer_unit || is_date);
    // For tables whose times are counters.
    let is_small = (-1900..1900).contains(&number) || (0..1_000_000_000).contains(&number) && number % time::HOUR == 0;
    !(is_open_end || is_small || is_epoch)
}

pub fn missing(missing: &[Missing]) -> Value {
    let one = |Missing { table, interval, reason }: &Missing| json!({"from": time::format(interval.from), "to": time::format(interval.to), "reason": reason, "table": table});
    missing.iter().map(one).collect()
}

pub fn rolled_up(read: &[baton_broker::AtGrain]) -> Value {
    let one = |baton_broker::AtGrain { table, interval, grain }: &_| json!({"table": table, "from": time::format(interval.from), "to": time::format(interval.to), "grain": grain});
    read.iter().map(one).collect()
}

pub fn stale(stale: &[Stale]) -> Value {
    let one = |Stale { table, fresh_to, lag, reason }: &Stale| {
        let lag_ms = lag.map(|lag| lag.as_millis() as u64);
        json!({"table": table, "fresh_to": time::format(*fresh_to), "lag_ms": lag_ms, "reason": reason.to_string()})
    };
    stale.iter().map(one).collect()
}

pub fn respond(content_type: &'static str, body: bytes::Bytes) -> Response {
    let mut response = Response::new(body.into());
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

/// The shortest pause that the header can ask for. A broker stops refusing within as long once the overload has ended.
const RETRY_AFTER_SECONDS: &str = "1";

impl ApiError {
    /// Builds the error's HTTP response, with `fields` added to the error's own JSON fields.
    pub(super) fn respond_with(self, mut fields: Value) -> Response {
        (fields["code"], fields["message"]) = (self.code.name().into(), self.message.into());
        if !self.missing.is_empty() {
            fields["missing"] = missing(&self.missing);
        }
        let challenge = (header::WWW_AUTHENTICATE, r#"Basic realm="baton""#);
        let challenge = (self.code == Code::Unauthenticated).then_some([challenge]);
        let pause = (self.code == Code::Overloaded).then_some([(header::RETRY_AFTER, RETRY_AFTER_SECONDS)]);
        let status = StatusCode::from_u16(self.code.http_status()).expect("a status");
        (status, challenge, pause, axum::Json(fields)).into_response()
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        self.respond_with(json!({}))
    }
}

//! Refuses the parts of a request that its handler does not read, so that no `?dry_run=true` is ever passed over.
//!
//! What a handler reads follows from the types of its arguments. A handler with an argument that does not implement
//! [`Reads`] cannot become a route.

use super::{
    guard::{Admin, Known, Operator, QueryCaller, TableAccess},
    message::{self, IfMatch, Json, Name, Options},
};
use crate::{ApiError, Code, Service, buffer::UNCOUNTED_BYTES};
use axum::{
    body::Body,
    extract::Request,
    handler::Handler,
    http::{HeaderMap, Method, header},
    middleware::{Next, from_fn},
    response::Response,
    routing::{MethodFilter, MethodRouter, on},
};
use std::sync::Arc;

/// Which parts of a request an extractor reads, or any of a handler's extractors. It must refuse what it does not know
/// in those parts.
pub trait Reads {
    const QUERY: bool = false;
    const BODY: bool = false;
    const IF_MATCH: bool = false;
}

impl<T> Reads for Options<T> {
    const QUERY: bool = true;
}

impl<T> Reads for Json<T> {
    const BODY: bool = true;
}

impl Reads for Body {
    const BODY: bool = true;
}

impl Reads for Request {
    const BODY: bool = true;
}

impl Reads for IfMatch {
    const IF_MATCH: bool = true;
}

impl<T: Reads> Reads for Result<T, ApiError> {
    const QUERY: bool = T::QUERY;
    const BODY: bool = T::BODY;
    const IF_MATCH: bool = T::IF_MATCH;
}

impl Reads for Admin {}
impl Reads for Operator {}
impl Reads for HeaderMap {}
impl Reads for Known {}
impl Reads for Method {}
impl Reads for Name {}
impl Reads for QueryCaller {}
impl<N> Reads for TableAccess<N> {}

/// axum describes a handler's arguments as a tuple that starts with a marker of its own.
macro_rules! arguments {
    ($(($($argument:ident)*))*) => {$(
        impl<Marker, $($argument: Reads),*> Reads for (Marker, $($argument),*) {
            const QUERY: bool = $($argument::QUERY)||*;
            const BODY: bool = $($argument::BODY)||*;
            const IF_MATCH: bool = $($argument::IF_MATCH)||*;
        }
    )*};
}

arguments!((A) (A B) (A B C) (A B C D) (A B C D E));

pub type Route = MethodRouter<Arc<Service>>;

macro_rules! methods {
    ($($name:ident $method:ident)*) => {$(
        pub fn $name<T: Reads + 'static>(handler: impl Handler<T, Arc<Service>>) -> Route {
            on(MethodFilter::$method, handler).route_layer(from_fn(refuse_unread::<T>))
        }
    )*};
}

methods!(get GET post POST put PUT delete DELETE);

async fn refuse_unread<T: Reads>(request: Request, next: Next) -> Result<Response, ApiError> {
    let (parts, mut body) = request.into_parts();
    let (method, path) = (&parts.method, parts.uri.path());
    let refusal = |what: &str| Code::BadRequest.because(format!("{method} {path} takes no {what}; nothing was done"));
    // Druid's documents add `?pretty` to every request, and it asks only for white space.
    let matters = |name: &&str| !(name.is_empty() || *name == "pretty" && !path.starts_with("/v1/"));
    let mut names = parts.uri.query().unwrap_or_default().split('&').filter_map(|pair| pair.split('=').next());
    if !T::QUERY
        && let Some(name) = names.find(matters)
    {
        return Err(refusal(&format!("parameter {name:?}")));
    }
    if !T::IF_MATCH && !method.is_safe() && parts.headers.contains_key(header::IF_MATCH) {
        return Err(refusal("If-Match"));
    }
    if !T::BODY {
        let given = message::read(std::mem::take(&mut body), UNCOUNTED_BYTES).await;
        if !given.is_ok_and(|given| matches!(given.trim_ascii(), b"" | b"{}" | b"null")) {
            return Err(refusal("body"));
        }
    }
    Ok(next.run(Request::from_parts(parts, body)).await)
}

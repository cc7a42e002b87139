//! Spreads one bucket's objects over several S3 servers, by their names. Each machine of a large run has its own router.
//!
//! Requests pass unchanged, so their signatures hold. Listings and deletions of several objects go to every server.

use bytes::Bytes;
use futures::future::try_join_all;
use http_body_util::{BodyExt, Full};
use hyper::{
    Method, Request, Response, StatusCode, Uri, body::Incoming, header::CONTENT_LENGTH, server::conn::http1,
    service::service_fn,
};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::{TokioExecutor, TokioIo},
};
use s3s::Body;
use std::{
    collections::BTreeMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    net::SocketAddr,
    sync::Arc,
};
use tokio::{net::TcpListener, runtime::Runtime};

type Error = Box<dyn std::error::Error + Send + Sync>;

pub struct S3Router {
    runtime: Option<Runtime>,
    address: SocketAddr,
}

impl S3Router {
    /// `stores` are addresses such as `host:9000`.
    pub fn start(address: SocketAddr, stores: Vec<String>) -> Self {
        let listener = std::net::TcpListener::bind(address).unwrap();
        listener.set_nonblocking(true).unwrap();
        let (address, runtime) = (listener.local_addr().unwrap(), Runtime::new().unwrap());
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let routes = Arc::new(Routes { stores, client: Client::builder(TokioExecutor::new()).build(connector) });
        runtime.spawn(async move { routes.serve(TcpListener::from_std(listener).unwrap()).await });
        Self { runtime: Some(runtime), address }
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

impl Drop for S3Router {
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}

struct Routes {
    stores: Vec<String>,
    client: Client<HttpConnector, Body>,
}

impl Routes {
    async fn serve(self: Arc<Self>, listener: TcpListener) {
        loop {
            let Ok((socket, _)) = listener.accept().await else { continue };
            let _ = socket.set_nodelay(true);
            let routes = self.clone();
            let service = service_fn(move |request| routes.clone().answer(request));
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), service));
        }
    }

    async fn answer(self: Arc<Self>, request: Request<Incoming>) -> Result<Response<Body>, Error> {
        let path = request.uri().path();
        let names_an_object = path.trim_matches('/').contains('/');
        if names_an_object {
            let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(path);
            let store = &self.stores[hash as usize % self.stores.len()];
            return Ok(self.send(store, request.map(Body::from)).await?.map(Body::from));
        }

        let (head, body) = request.into_parts();
        let body = body.collect().await?.to_bytes();
        let ask = async |store: &String| {
            let request = Request::from_parts(head.clone(), Body::http_body(Full::new(body.clone())));
            let (head, body) = self.send(store, request).await?.into_parts();
            Ok::<_, Error>(Response::from_parts(head, body.collect().await?.to_bytes()))
        };
        let mut replies = try_join_all(self.stores.iter().map(ask)).await?;
        let failure = replies.iter().position(|reply| reply.status() != StatusCode::OK);
        if failure.is_some() || head.method != Method::GET {
            return Ok(replies.swap_remove(failure.unwrap_or(0)).map(Body::from));
        }
        let listing = merge_listings(replies.iter().map(Response::body))?;
        Ok(Response::builder().header(CONTENT_LENGTH, listing.len()).body(listing.into())?)
    }

    async fn send(&self, store: &str, mut request: Request<Body>) -> Result<Response<Incoming>, Error> {
        let target = request.uri().path_and_query().map_or("/", |it| it.as_str());
        *request.uri_mut() = format!("http://{store}{target}").parse::<Uri>()?;
        Ok(self.client.request(request).await?)
    }
}

/// The test server and MinIO go on from a token that another of their kind gave. So the merged page ends where the shortest
/// of theirs does, and has that one's token.
fn merge_listings<'a>(pages: impl Iterator<Item = &'a Bytes>) -> Result<String, Error> {
    let pages = pages.map(|page| str::from_utf8(page)).collect::<Result<Vec<_>, _>>()?;
    let end_of = |page: &&'a str| {
        let last = elements(page, "Key").into_iter().chain(elements(page, "Prefix")).max();
        last.zip(elements(page, "NextContinuationToken").pop())
    };
    let (last, token) = pages.iter().filter_map(end_of).min().unzip();
    let mut merged = format!("<ListBucketResult><IsTruncated>{}</IsTruncated>", last.is_some());
    merged.extend(token.map(|token| format!("<NextContinuationToken>{token}</NextContinuationToken>")));
    for (tag, name_tag) in [("Contents", "Key"), ("CommonPrefixes", "Prefix")] {
        let entries = pages.iter().flat_map(|page| elements(page, tag));
        let by_name: BTreeMap<_, _> = entries.map(|entry| (elements(entry, name_tag).pop(), entry)).collect();
        let on_page = by_name.into_iter().filter(|(name, _)| last.is_none() || *name <= last);
        merged.extend(on_page.map(|(_, entry)| format!("<{tag}>{entry}</{tag}>")));
    }
    Ok(merged + "</ListBucketResult>")
}

/// What is within each element with this tag. The servers write no attributes there, and nest no such elements.
fn elements<'a>(xml: &'a str, tag: &str) -> Vec<&'a str> {
    let (open, close) = (format!("<{tag}>"), format!("</{tag}>"));
    xml.split(&open).skip(1).filter_map(|rest| Some(rest.split_once(&close)?.0)).collect()
}

//! S3 over HTTP: `s3s-fs`, on threads of this process.

use futures::TryStreamExt;
use http_body_util::StreamBody;
use hyper::{
    HeaderMap, Method, Request, Response, StatusCode,
    body::{Frame, Incoming},
    header::{CONTENT_LENGTH, CONTENT_RANGE},
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
};
use s3s::{Body, HttpError, HttpResponse, auth::SimpleAuth, service::S3Service, service::S3ServiceBuilder};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    hash::{BuildHasher, RandomState},
    io::SeekFrom,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncSeekExt},
    net::TcpListener,
    runtime::Runtime,
    sync::RwLock,
};
use tokio_util::io::ReaderStream;

const KEY: &str = "baton-test";
const SECRET: &str = "not-a-secret";
const LOCKS: usize = 1024;
/// How much of a large object is read at a time.
const READ_BYTES: u64 = 1 << 20;
/// A body of up to this size is left to `s3s-fs`.
const SMALL_BODY_BYTES: u64 = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ConditionalPuts {
    /// As in Amazon's S3: of racing writers one wins, and an object is synced before it is acknowledged or read.
    Atomic,
    /// As `s3s-fs` comes: it checks first and writes later, so racing writers can all win.
    Racy,
}

/// A way in which real object stores misbehave.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum S3Fault {
    /// Every GET and HEAD of an object gets 404. Listings are right.
    HidesObjects,
    /// A PUT with `If-None-Match` gets 501.
    LacksConditionalPuts,
    /// The next PUT is carried out, and gets 500.
    FailsAfterNextPut,
    /// The next deletion gets 504, as from a gateway that has passed it on.
    TimesOutNextDeletion,
    ForbidsDeletions,
    ForbidsListings,
    /// Every PUT gets 507.
    IsFull,
    /// Every request waits this long first, as it would for a store far away.
    Delays(Duration),
    /// Requests wait as [`cloud_wait`] says, one in 500 gets 503 SlowDown, and each is answered at 90 MB/s.
    IsLikeCloud,
    /// Every GET of an object gets 503 SlowDown.
    SlowsDown,
}

/// A wait of 30 ms at the median and 200 ms at p99, and of 2 s for one request in 1,000.
fn cloud_wait() -> Duration {
    const NORMAL_P99: f64 = 2.326;
    let normal =
        (-2.0 * (1.0 - rand::random::<f64>()).ln()).sqrt() * (std::f64::consts::TAU * rand::random::<f64>()).cos();
    let millis =
        if rand::random_ratio(1, 1_000) { 2_000.0 } else { 30.0 * (200.0f64 / 30.0).powf(normal / NORMAL_P99) };
    Duration::from_secs_f64(millis / 1e3)
}

/// By what a provider would charge for and the folder, such as `PUT p/segments`.
type RequestCounts = BTreeMap<String, u64>;

pub struct S3 {
    requests: Arc<Mutex<RequestCounts>>,
    fault: Arc<Mutex<Option<S3Fault>>>,
    runtime: Option<Runtime>,
    address: SocketAddr,
    _dir: Option<TempDir>,
}

impl S3 {
    /// The bucket that exists from the start.
    pub const BUCKET: &str = "baton";

    pub fn start(puts: ConditionalPuts) -> Self {
        let dir = TempDir::with_prefix("baton-s3-").unwrap();
        let mut s3 = Self::start_at(dir.path(), ([127, 0, 0, 1], 0).into(), puts);
        s3._dir = Some(dir);
        s3
    }

    pub fn start_at(dir: &Path, address: SocketAddr, puts: ConditionalPuts) -> Self {
        fs::create_dir_all(dir.join(Self::BUCKET)).unwrap();
        // `s3s-fs` syncs none of its notes about objects. It does without one, but fails on one that lost power emptied.
        for note in fs::read_dir(dir).unwrap().flatten() {
            if note.metadata().is_ok_and(|it| it.is_file() && it.len() == 0) {
                fs::remove_file(note.path()).unwrap();
            }
        }
        let mut builder = S3ServiceBuilder::new(s3s_fs::FileSystem::new(dir).unwrap());
        builder.set_auth(SimpleAuth::from_single(KEY, SECRET));
        let locks = (0..LOCKS).map(|_| RwLock::default()).collect();
        let (fault, requests, hasher) = (Arc::<Mutex<_>>::default(), Arc::<Mutex<_>>::default(), RandomState::new());
        let server = Arc::new(Server {
            s3: builder.build(),
            dir: dir.into(),
            puts,
            locks,
            hasher,
            fault: fault.clone(),
            requests: requests.clone(),
        });
        let listener = std::net::TcpListener::bind(address).unwrap();
        listener.set_nonblocking(true).unwrap();
        let (address, runtime) = (listener.local_addr().unwrap(), Runtime::new().unwrap());
        runtime.spawn(async move { server.serve(TcpListener::from_std(listener).unwrap()).await });
        Self { requests, fault, runtime: Some(runtime), address, _dir: None }
    }

    pub fn set_fault(&self, fault: Option<S3Fault>) {
        *self.fault.lock().unwrap() = fault;
    }

    /// How many requests it has had.
    pub fn requests(&self) -> RequestCounts {
        self.requests.lock().unwrap().clone()
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The environment variables that lead a client here.
    pub fn variables(&self) -> Vec<(String, String)> {
        Self::variables_for(self.address)
    }

    /// Likewise for a test server or a router at this address.
    pub fn variables_for(address: SocketAddr) -> Vec<(String, String)> {
        let endpoint = format!("http://{address}");
        [("AWS_ENDPOINT_URL", &*endpoint), ("AWS_ACCESS_KEY_ID", KEY), ("AWS_SECRET_ACCESS_KEY", SECRET)]
            .map(|(name, value)| (name.into(), value.into()))
            .into()
    }
}

impl Drop for S3 {
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}

struct Server {
    requests: Arc<Mutex<RequestCounts>>,
    s3: S3Service,
    dir: PathBuf,
    puts: ConditionalPuts,
    fault: Arc<Mutex<Option<S3Fault>>>,
    /// By the hash of the object's name.
    locks: Vec<RwLock<()>>,
    hasher: RandomState,
}

fn kind_of(request: &Request<Incoming>) -> String {
    let (path, query) = (request.uri().path(), request.uri().query().unwrap_or_default());
    match query.split('&').find_map(|pair| pair.strip_prefix("prefix=")) {
        Some(prefix) => format!("LIST {}", prefix.replace("%2F", "/").trim_end_matches('/')),
        None if request.method() == Method::POST => "DELETE".into(),
        None => {
            let folder = path.rsplit_once('/').map_or(path, |(folder, _)| folder);
            format!("{} {}", request.method(), folder.splitn(3, '/').nth(2).unwrap_or_default())
        }
    }
}

impl Server {
    async fn serve(self: Arc<Self>, listener: TcpListener) {
        loop {
            let Ok((socket, _)) = listener.accept().await else { continue };
            let _ = socket.set_nodelay(true);
            let server = self.clone();
            // A task for each request, so that a client that hangs up cannot release a lock in the middle of a write.
            let service = service_fn(move |request| {
                let answer = tokio::spawn(server.clone().answer_with_fault(request));
                async { answer.await.unwrap_or_else(|error| Err(HttpError::new(error.into()))) }
            });
            tokio::spawn(async move {
                auto::Builder::new(TokioExecutor::new()).serve_connection(TokioIo::new(socket), service).await
            });
        }
    }

    async fn answer_with_fault(self: Arc<Self>, request: Request<Incoming>) -> Result<HttpResponse, HttpError> {
        let (fault, query) = (*self.fault.lock().unwrap(), request.uri().query().unwrap_or_default());
        *self.requests.lock().unwrap().entry(kind_of(&request)).or_default() += 1;
        let is_conditional = request.headers().contains_key("if-none-match");
        let (status, reason) = match (fault, request.method().clone()) {
            (Some(S3Fault::HidesObjects), Method::GET | Method::HEAD) if query.is_empty() => {
                (StatusCode::NOT_FOUND, "NoSuchKey")
            }
            (Some(S3Fault::LacksConditionalPuts), Method::PUT) if is_conditional => {
                (StatusCode::NOT_IMPLEMENTED, "NotImplemented")
            }
            (Some(S3Fault::FailsAfterNextPut), Method::PUT) => {
                *self.fault.lock().unwrap() = None;
                self.answer(request).await?;
                (StatusCode::INTERNAL_SERVER_ERROR, "InternalError")
            }
            // A deletion of several objects is a POST.
            (Some(S3Fault::ForbidsDeletions), Method::DELETE | Method::POST) => (StatusCode::FORBIDDEN, "AccessDenied"),
            (Some(S3Fault::TimesOutNextDeletion), Method::DELETE | Method::POST) => {
                *self.fault.lock().unwrap() = None;
                (StatusCode::GATEWAY_TIMEOUT, "GatewayTimeout")
            }
            (Some(S3Fault::ForbidsListings), Method::GET) if !query.is_empty() => {
                (StatusCode::FORBIDDEN, "AccessDenied")
            }
            (Some(S3Fault::IsFull), Method::PUT) => (StatusCode::INSUFFICIENT_STORAGE, "StorageFull"),
            (Some(S3Fault::SlowsDown), Method::GET) if query.is_empty() => {
                (StatusCode::SERVICE_UNAVAILABLE, "SlowDown")
            }
            (Some(S3Fault::IsLikeCloud), _) if rand::random_ratio(1, 500) => {
                (StatusCode::SERVICE_UNAVAILABLE, "SlowDown")
            }
            (Some(S3Fault::IsLikeCloud), _) => {
                const BYTES_PER_MICRO: u64 = 90;
                let length = |headers: &HeaderMap| headers.get(CONTENT_LENGTH)?.to_str().ok()?.parse::<u64>().ok();
                tokio::time::sleep(cloud_wait()).await;
                let (sent, response) = (length(request.headers()), self.answer(request).await?);
                let bytes = sent.unwrap_or(0) + length(response.headers()).unwrap_or(0);
                tokio::time::sleep(Duration::from_micros(bytes / BYTES_PER_MICRO)).await;
                return Ok(response);
            }
            (Some(S3Fault::Delays(delay)), _) => {
                tokio::time::sleep(delay).await;
                return self.answer(request).await;
            }
            _ => return self.answer(request).await,
        };
        Ok(Response::builder()
            .status(status)
            .body(Body::from(format!("<Error><Code>{reason}</Code></Error>")))
            .unwrap())
    }

    /// `s3s-fs` reads an object 4 KiB at a time, each on another thread. So all but small bodies are read here instead.
    async fn call(&self, request: Request<Incoming>, object: &Path) -> Result<HttpResponse, HttpError> {
        let is_get = request.method() == Method::GET && request.uri().query().is_none();
        let mut response = Service::call(&self.s3, request).await?;
        let header = |name| response.headers().get(name).and_then(|value| value.to_str().ok());
        let length = header(CONTENT_LENGTH).and_then(|length| length.parse().ok()).unwrap_or(0);
        let start = header(CONTENT_RANGE).and_then(|range| range.split([' ', '-']).nth(1)?.parse().ok()).unwrap_or(0);
        if is_get
            && response.status().is_success()
            && length > SMALL_BODY_BYTES
            && let Ok(mut file) = tokio::fs::File::open(object).await
            && file.seek(SeekFrom::Start(start)).await.is_ok()
        {
            let frames = ReaderStream::with_capacity(file.take(length), length.min(READ_BYTES) as usize);
            *response.body_mut() = Body::http_body(StreamBody::new(frames.map_ok(Frame::data)));
        }
        Ok(response)
    }

    async fn answer(self: Arc<Self>, request: Request<Incoming>) -> Result<HttpResponse, HttpError> {
        let object = self.dir.join(request.uri().path().trim_start_matches('/'));
        if self.puts == ConditionalPuts::Racy {
            return self.call(request, &object).await;
        }
        let lock = &self.locks[self.hasher.hash_one(&object) as usize % LOCKS];
        if matches!(*request.method(), Method::GET | Method::HEAD) {
            let _shared = lock.read().await;
            return self.call(request, &object).await;
        }
        let _alone = lock.write().await;
        let response = Service::call(&self.s3, request).await?;
        if response.status().is_success() {
            tokio::task::block_in_place(|| {
                let written = object.ancestors().take_while(|path| path.starts_with(&self.dir));
                written.flat_map(File::open).try_for_each(|file| file.sync_all())
            })
            .map_err(|error| HttpError::new(error.into()))?;
        }
        Ok(response)
    }
}

//! Fetches schemas from a registry with Confluent's API. A schema should never change once it has an id. But a registry can
//! be mended, restored or set up anew, so each answer is checked again whenever records need it.
//!
//! A record is rejected only on the registry's or the operator's word. The registry has no such schema, gives one that cannot be
//! used, or refuses it while it gives others. Any other failure is an error, on which the partition waits, since the records are
//! most likely sound. So is a 403: nothing tells a stray record from a sound one whose schema the credentials do not cover yet.

use crate::{
    SchemaText, Schemas,
    references::{Imports, Reference, References, TOO_MANY},
    schema::{Compiled, MAX_IMPORTS, Schema, schema_id},
};
use baton_types::{Credentials, EnvExt, MAX_SCHEMA_BYTES, RecordFormat, Source, SystemEnv};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use reqwest::{Certificate, Client, StatusCode, Url, redirect};
use serde::Deserialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    error::Error,
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};
use tokio::time::{Instant, timeout};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const REQUESTS_AT_ONCE: usize = 16;
/// An id that the registry does not know within this long of its record's arrival is asked for again, since a replica may lag.
const REPLICA_LAG: Duration = Duration::from_secs(1);
/// A node asks for a schema that it has at most this often. The partitions that need it meanwhile share the next answer.
const CHECK_INTERVAL: Duration = Duration::from_millis(125);
/// The `error_code`s with which a registry says that it has no such subject, version or schema. A proxy's or a wrong path's
/// 404 lacks them.
const NOT_FOUND_CODES: RangeInclusive<u32> = 40401..=40403;
/// The API's ids are signed, so a registry takes a higher one for a wrong path.
const MAX_ID: u32 = i32::MAX as u32;
/// The statuses that may be meant for one schema alone, and that repeating the request does not change.
const REFUSALS: [StatusCode; 5] = [
    StatusCode::BAD_REQUEST,
    StatusCode::FORBIDDEN,
    StatusCode::NOT_FOUND,
    StatusCode::GONE,
    StatusCode::UNPROCESSABLE_ENTITY,
];
/// The size limit of a registry's reply. It exceeds a schema's, since the reply has the schema as an escaped JSON
/// string.
const MAX_REPLY_BYTES: usize = 4 * MAX_SCHEMA_BYTES;
/// How many versions of each import the references of one schema may lead to, on average.
const VERSIONS_PER_IMPORT: usize = 4;
/// The cache is emptied when it holds this many entries, which bounds its memory. A registry's schema takes two: one by its
/// id, and one by its text.
const MAX_CACHED_SCHEMAS: usize = 2_000;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("cannot get schema {id} from the registry at {url}: {why}")]
pub struct RegistryError {
    url: String,
    id: u32,
    why: String,
}

/// A cache of the compiled schemas of any number of registries and table files.
#[derive(Default)]
pub struct Registry {
    /// Each schema, and when it was last given.
    cache: Mutex<BTreeMap<CacheKey, (Compiled, Instant)>>,
    /// Held while a schema is compiled, which can take hundreds of megabytes. All partitions meet a new one together.
    compiling: tokio::sync::Mutex<()>,
    /// When the last finished check of each schema began. Each lock is held during a check.
    checked: Mutex<BTreeMap<CacheKey, Arc<tokio::sync::Mutex<Option<Instant>>>>>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum CacheKey {
    /// A schema from a registry. The credentials are part of the key, so that a table cannot get a schema that was
    /// fetched with another table's.
    Registered {
        url: String,
        credentials: Credentials,
        id: u32,
    },
    Text(RecordFormat, SchemaText),
}

#[derive(Deserialize)]
struct Reply {
    schema: String,
    /// The schema's format. A registry leaves it out for Avro.
    #[serde(rename = "schemaType")]
    schema_type: Option<String>,
    references: Option<Vec<Reference>>,
}

#[derive(Deserialize)]
struct Refusal {
    error_code: u32,
}

/// Why a request gave no schema.
enum Failure {
    /// The registry answered with one of the [`REFUSALS`].
    Refused(StatusCode),
    Other(String),
}

impl From<String> for Failure {
    fn from(why: String) -> Self {
        Self::Other(why)
    }
}

impl Failure {
    fn of_status(status: StatusCode) -> Self {
        if REFUSALS.contains(&status) { Self::Refused(status) } else { Self::Other(explain_status(status)) }
    }

    /// The same failure for a reference of a schema that the registry has given, and which so is no stray record's.
    fn of_reference(self) -> Self {
        match self {
            Self::Refused(status @ StatusCode::FORBIDDEN) => Self::Other(explain_status(status)),
            other => other,
        }
    }
}

fn explain_status(status: StatusCode) -> String {
    match status {
        StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => {
            format!("it answers {status}; correct the table's source.credentials")
        }
        _ => format!("it answers {status}"),
    }
}

impl Registry {
    /// Returns the compiled schemas that the records need, and fetches those that are not cached. JSON needs none.
    pub async fn schemas<'a>(
        &self,
        source: &Source,
        records: impl Iterator<Item = &'a [u8]>,
    ) -> Result<Schemas, RegistryError> {
        let mut schemas = Schemas::default();
        if let Some(text) = SchemaText::of(source) {
            schemas.of_source = Some(self.compile_once(source.format, text).await);
        }
        let Some(url) = &source.registry else { return Ok(schemas) };
        let key = |id| CacheKey::Registered { url: url.clone(), credentials: source.credentials.clone(), id };
        let named = records.filter_map(schema_id).filter(|id| *id <= MAX_ID);
        let mut ids = BTreeSet::new();
        ids.extend(named);
        for stray in source.stray_schemas.iter().filter(|id| ids.remove(id)) {
            schemas.by_id.insert(*stray, Some(Err("it is among the table's source.stray_schemas".into())));
        }
        // A producer has its id before it writes, so only an answer from after the records were read is surely theirs.
        let due: Vec<_> = ids.iter().map(|id| (*id, key(*id))).filter(|(_, key)| self.cached(key).is_some()).collect();
        if !due.is_empty()
            && let Ok(connection) = Connection::new(url, &source.credentials)
        {
            self.check_again(&connection, due).await;
        }
        schemas.by_id.extend(ids.iter().map(|&id| (id, self.cached(&key(id)))));
        // An answer is final if it was asked for when every replica must have had the id.
        let (began, mut open) = (Instant::now(), ids);
        open.retain(|id| schemas.by_id[id].is_none());
        let final_from = began + REPLICA_LAG;
        for not_before in [began, final_from] {
            let missing = std::mem::take(&mut open);
            let Some(&first) = missing.first() else { break };
            tokio::time::sleep_until(not_before).await;
            let failed = |id, why| RegistryError { url: url.clone(), id, why };
            let connection = &Connection::new(url, &source.credentials).map_err(|why| failed(first, why))?;
            let fetch = |id| async move {
                let is_final = Instant::now() >= final_from;
                match self.fetch(connection, id).await {
                    Ok(schema) => Ok((id, is_final, Ok(schema))),
                    Err(Failure::Refused(status)) => Ok((id, is_final, Err(status))),
                    Err(Failure::Other(why)) => Err(failed(id, why)),
                }
            };
            let mut fetched = stream::iter(missing).map(fetch).buffer_unordered(REQUESTS_AT_ONCE);
            let mut refused = Vec::new();
            while let Some((id, is_final, schema)) = fetched.try_next().await? {
                if !is_final && !matches!(schema, Ok(Some(_))) {
                    open.insert(id);
                }
                match schema {
                    Ok(None) => {}
                    Ok(Some(schema)) => {
                        self.remember(key(id), schema.clone());
                        schemas.by_id.insert(id, Some(schema));
                    }
                    Err(status) => refused.push((id, status)),
                }
            }
            // No schema has the id 0, which any record names that starts with five zeros.
            if let Some(&(id, status)) = refused.iter().filter(|it| it.0 > 0 && it.1 == StatusCode::FORBIDDEN).min() {
                let otherwise = format!("or, if its records are stray ones, add {id} to source.stray_schemas");
                return Err(failed(id, format!("{}, {otherwise}", explain_status(status))));
            }
            if let Some(&(id, status)) = refused.first()
                && !self.gives_another(connection, key(0)..=key(MAX_ID)).await
            {
                return Err(failed(id, explain_status(status)));
            }
            refused.retain(|(id, _)| !open.contains(id));
            let why = |status| format!("the registry gives others, but for this one {}", explain_status(status));
            schemas.by_id.extend(refused.into_iter().map(|(id, status)| (id, Some(Err(why(status))))));
        }
        Ok(schemas)
    }

    async fn compile_once(&self, format: RecordFormat, text: SchemaText) -> Compiled {
        let key = CacheKey::Text(format, text.clone());
        if let Some(schema) = self.cached(&key) {
            return schema;
        }
        let _turn = self.compiling.lock().await;
        if let Some(schema) = self.cached(&key) {
            return schema;
        }
        let schema = SystemEnv.compute(move || Schema::parse(format, &text)).await;
        self.remember(key, schema.clone());
        schema
    }

    async fn compile_with(&self, format: RecordFormat, main: &str, imports: Imports) -> Compiled {
        self.compile_once(format, SchemaText { main: main.into(), imports: imports? }).await
    }

    async fn compile_registered(&self, format: RecordFormat, main: &str, references: &References) -> Compiled {
        let earlier = self.compile_with(format, main, references.earlier_imports()).await;
        let chosen = match format {
            RecordFormat::Protobuf => self.compile_all_versions(main, references).await,
            _ => self.compile_with(format, main, references.imports(format)).await,
        };
        match [earlier, chosen] {
            [Err(_), Err(why)] => Err(why),
            both => Ok(Schema::ByDecoding(both.into())),
        }
    }

    /// A producer has one version of each Protobuf file, and nothing says which. So the schema gets the fields of all.
    async fn compile_all_versions(&self, main: &str, references: &References) -> Compiled {
        let format = RecordFormat::Protobuf;
        let mut imports = references.imports(format);
        let mut compiled = self.compile_with(format, main, imports.clone()).await;
        // The newest versions may have removed a message that another file still uses.
        for other in [references.nearest_imports(&references.own), references.earlier_imports()] {
            if compiled.is_err()
                && let usable @ Ok(_) = self.compile_with(format, main, other.clone()).await
            {
                (imports, compiled) = (other, usable);
            }
        }
        if let (Ok(Schema::Protobuf(schema)), Ok(imports)) = (&mut compiled, &imports) {
            for (text, is_outdated) in references.other_versions(imports) {
                // No producer has a version that does not compile.
                if let Ok(Schema::Protobuf(version)) = self.compile_once(format, text).await {
                    Arc::make_mut(schema).add_version(&version, is_outdated);
                }
            }
        }
        compiled
    }

    /// Fetches and compiles a schema. Returns `None` if the registry has no such id.
    async fn fetch(&self, connection: &Connection<'_>, id: u32) -> Result<Option<Compiled>, Failure> {
        Ok(match connection.schema(id).await? {
            Some(Ok((format, main, references))) => Some(self.compile_registered(format, &main, &references).await),
            Some(Err(why)) => Some(Err(why)),
            None => None,
        })
    }

    /// Whether the registry still gives the schema that it last gave of those with these `keys`. If so, it takes the
    /// credentials, and a refusal is meant for its own id.
    async fn gives_another(&self, connection: &Connection<'_>, keys: RangeInclusive<CacheKey>) -> bool {
        let last = match self.cache.lock().range(keys).max_by_key(|(_, (_, asked))| *asked) {
            Some((CacheKey::Registered { id, .. }, _)) => *id,
            _ => return false,
        };
        matches!(connection.schema(last).await, Ok(Some(_)))
    }

    fn cached(&self, key: &CacheKey) -> Option<Compiled> {
        Some(self.cache.lock().get(key)?.0.clone())
    }

    /// Asks again for schemas that are cached. Ingestion must outlast a registry that is down or has lost them, so one
    /// is replaced only by another that can be used, and all this takes no longer than one request may.
    async fn check_again(&self, connection: &Connection<'_>, due: Vec<(u32, CacheKey)>) {
        let asked = Instant::now();
        let check = |(id, key): (u32, CacheKey)| async move {
            let checked = self.checked.lock().entry(key.clone()).or_default().clone();
            // Waiting for another's slow request would leave too little time for this one.
            let turn = timeout(REQUEST_TIMEOUT / 10, checked.lock()).await.ok();
            match turn.as_deref() {
                Some(Some(last)) if *last > asked => return,
                Some(Some(last)) => tokio::time::sleep_until(*last + CHECK_INTERVAL).await,
                _ => {}
            }
            let began = Instant::now();
            if let Ok(Some(schema @ Ok(_))) = self.fetch(connection, id).await {
                self.remember(key, schema);
            }
            if let Some(mut last) = turn {
                *last = Some(began);
            }
        };
        _ = timeout(REQUEST_TIMEOUT, stream::iter(due).for_each_concurrent(REQUESTS_AT_ONCE, check)).await;
    }

    fn remember(&self, key: CacheKey, schema: Compiled) {
        let mut cache = self.cache.lock();
        if cache.len() >= MAX_CACHED_SCHEMAS {
            cache.clear();
            self.checked.lock().clear();
        }
        cache.insert(key, (schema, Instant::now()));
    }
}

/// A schema as the registry has it, or why records that name it are rejected.
type Registered = Result<(RecordFormat, String, References), String>;

struct Connection<'a> {
    client: Client,
    url: Url,
    credentials: &'a BTreeMap<String, String>,
}

/// Formats an error with its causes, since the outermost error says only that a request failed.
fn explain(error: impl Error) -> String {
    let causes = std::iter::successors(error.source(), |cause| (*cause).source());
    causes.fold(error.to_string(), |text, cause| format!("{text}: {cause}"))
}

impl<'a> Connection<'a> {
    fn new(url: &str, credentials: &'a Credentials) -> Result<Self, String> {
        let (url, credentials) = (Url::parse(url).map_err(explain)?, credentials.reveal());
        let mut builder = Client::builder().timeout(REQUEST_TIMEOUT).redirect(redirect::Policy::none()).no_proxy();
        // Plain HTTP must work on a machine that has no certificates at all.
        let roots = credentials.get(Credentials::REGISTRY_CA).map(String::as_str);
        if let Some(roots) = roots.or((url.scheme() == "http").then_some("")) {
            builder = builder.tls_certs_only(Certificate::from_pem_bundle(roots.as_bytes()).map_err(explain)?);
        }
        Ok(Self { client: builder.build().map_err(explain)?, url, credentials })
    }

    /// `None` if the registry says that it has no such schema.
    async fn get(&self, path: &[&str], query: Option<&str>) -> Result<Option<Reply>, Failure> {
        let mut url = self.url.clone();
        url.path_segments_mut().map_err(|()| "that is not a URL".to_owned())?.pop_if_empty().extend(path);
        url.set_query(query.or(self.url.query()));
        let mut request = self.client.get(url);
        if let Some(user) = self.credentials.get(Credentials::REGISTRY_USERNAME) {
            request = request.basic_auth(user, self.credentials.get(Credentials::REGISTRY_PASSWORD));
        } else if let Some(token) = self.credentials.get(Credentials::REGISTRY_TOKEN) {
            request = request.bearer_auth(token);
        }
        let (mut response, mut body) = (request.send().await.map_err(|it| explain(it.without_url()))?, Vec::new());
        while let Some(chunk) = response.chunk().await.map_err(explain)? {
            body.extend_from_slice(&chunk);
            if body.len() > MAX_REPLY_BYTES {
                return Err(format!("its reply has over {MAX_REPLY_BYTES} bytes").into());
            }
        }
        let is_unknown =
            || serde_json::from_slice::<Refusal>(&body).is_ok_and(|it| NOT_FOUND_CODES.contains(&it.error_code));
        match response.status() {
            StatusCode::OK => {
                serde_json::from_slice(&body).map(Some).map_err(|_| Failure::Other("its reply is not a schema".into()))
            }
            StatusCode::NOT_FOUND if is_unknown() => Ok(None),
            status => Err(Failure::of_status(status)),
        }
    }

    /// Fetches a schema with all that it refers to. Returns `None` if the registry has no such id.
    async fn schema(&self, id: u32) -> Result<Option<Registered>, Failure> {
        let Some(reply) = self.get(&["schemas", "ids", &id.to_string()], None).await? else { return Ok(None) };
        let format = match reply.schema_type.as_deref() {
            None | Some("AVRO") => RecordFormat::Avro,
            Some("PROTOBUF") => RecordFormat::Protobuf,
            Some(_) => return Ok(Some(Err("it is neither Avro nor Protobuf".into()))),
        };
        let mut references = References { own: reply.references.unwrap_or_default(), fetched: BTreeMap::new() };
        let (mut wanted, mut asked, mut bytes) = (references.own.clone(), BTreeSet::new(), 0);
        while let Some(reference) = wanted.pop() {
            if !asked.insert(reference.clone()) {
                continue;
            }
            if asked.len() > VERSIONS_PER_IMPORT * MAX_IMPORTS || bytes > VERSIONS_PER_IMPORT * MAX_SCHEMA_BYTES {
                return Ok(Some(Err(TOO_MANY.into())));
            }
            let path = ["subjects", &reference.subject, "versions", &reference.version.to_string()];
            let mut reply = self.get(&path, None).await.map_err(Failure::of_reference)?;
            if reply.is_none() {
                // A registry keeps a deleted version until it is deleted for good.
                reply = self.get(&path, Some("deleted=true")).await.map_err(Failure::of_reference)?;
            }
            if let Some(Reply { schema, references: further, .. }) = reply {
                bytes += schema.len();
                wanted.extend(further.iter().flatten().cloned());
                references.fetched.insert(reference, (schema, further.unwrap_or_default()));
            }
        }
        Ok(Some(Ok((format, reply.schema, references))))
    }
}

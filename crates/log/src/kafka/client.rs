//! A librdkafka client that reports what the library would otherwise hide: that it has connected anew, or was refused.

use super::{
    large_batches::LargeBatches,
    native::text,
    oauth::{Login, SharedToken},
    quota::Quota,
};
use parking_lot::Mutex;
use rdkafka::{
    ClientConfig, ClientContext,
    bindings::*,
    error::{KafkaError, KafkaResult},
    types::{RDKafkaRespErr, RDKafkaType},
};
use std::{
    cell::Cell,
    ffi::{CStr, c_char, c_int, c_void},
    fmt::Display,
    ptr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

const INTERCEPTOR: &CStr = c"baton";
const NO_ERROR: RDKafkaRespErr = RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR;

/// The number of Kafka's request for records.
const FETCH_API: i16 = 1;
/// A reply to a fetch of one partition is smaller than this if it has no batch, even with the longest name of a topic.
const EMPTY_FETCH_BYTES: usize = 512;

/// The sizes of every client's requests and replies. librdkafka refuses a `message.max.bytes` above `fetch.max.bytes`, so the
/// operator sets neither. They do not limit a record's size, since Kafka always sends at least one whole batch. Replies are
/// small because a broker never sends one that is larger than about ten seconds of the client's quota.
const SIZE_SETTINGS: &[(&str, &str)] = &[("message.max.bytes", "1000000"), ("fetch.max.bytes", "1048576")];

pub type Client = rdkafka::client::Client<Connections>;

/// The results of a client's attempts to connect. librdkafka's callbacks keep them up to date.
#[derive(Default)]
pub struct Connections {
    established: AtomicU64,
    fetched_bytes: AtomicU64,
    pub large_batches: Arc<LargeBatches>,
    quota: Arc<Quota>,
    login: Option<Login>,
    /// Why the last attempt failed, unless one has succeeded since.
    failure: Mutex<Option<ConnectFailure>>,
}

#[derive(Clone)]
enum ConnectFailure {
    /// SASL or TLS failed, which waiting will not put right.
    Credentials(String),
    Other(String),
}

impl ClientContext for Connections {}

impl Connections {
    /// How many connections the client has made. The count rises before anything is received on a new connection.
    pub fn established(&self) -> u64 {
        self.established.load(SeqCst)
    }

    /// The bytes of the batches that the client has received, as Kafka sent them.
    /// It also counts aborted batches, which give no item.
    pub fn fetched_bytes(&self) -> u64 {
        self.fetched_bytes.load(SeqCst)
    }
}

/// Makes clients of one cluster.
#[derive(Clone)]
pub struct Connector {
    pub servers: String,
    /// The properties for librdkafka: first the operator's, and then the table's own.
    pub properties: Vec<(String, String)>,
    pub quota: Arc<Quota>,
    pub token: Arc<SharedToken>,
}

impl Connector {
    pub fn may_read_replicas(&self) -> bool {
        self.properties.iter().any(|(name, _)| name == "client.rack")
    }

    /// Makes a client. `settings` override the operator's properties, and later settings override earlier ones.
    pub fn connect(&self, settings: &[(&str, &str)]) -> Result<Client, String> {
        let mut config = ClientConfig::new();
        config.set("bootstrap.servers", &self.servers).set("client.id", "baton");
        config.set("reconnect.backoff.max.ms", "500").set("socket.timeout.ms", "5000");
        config.set("socket.connection.setup.timeout.ms", "3000").set("enable.metrics.push", "false");
        for (name, value) in &self.properties {
            // With both names of one property in the configuration, chance would decide between them.
            config.set(if name == "sasl.mechanisms" { "sasl.mechanism" } else { name }, value);
        }
        config.extend(SIZE_SETTINGS.iter().chain(settings).map(|&(key, value)| (key.into(), value.into())));
        let login = Login::take_from(&mut config, self.token.clone());
        connect(&config, self.quota.clone(), login).map_err(|error| match error {
            // The error's own text has the property's value, which may be a password.
            KafkaError::ClientConfig(_, _, key, _) => format!("the property {key} will not do"),
            other => other.to_string(),
        })
    }
}

fn connect(config: &ClientConfig, quota: Arc<Quota>, login: Option<Login>) -> KafkaResult<Client> {
    let (native, has_login) = (config.create_native_config()?, login.is_some());
    // SAFETY: the configuration is alive, and the callbacks have the signatures that librdkafka declares.
    unsafe {
        rd_kafka_conf_set_log_cb(native.ptr(), Some(on_log));
        rd_kafka_conf_set_error_cb(native.ptr(), Some(on_error));
        rd_kafka_conf_set_throttle_cb(native.ptr(), Some(on_throttle));
        rd_kafka_conf_interceptor_add_on_new(native.ptr(), INTERCEPTOR.as_ptr(), Some(on_new), ptr::null_mut());
        if has_login {
            rd_kafka_conf_set_oauthbearer_token_refresh_cb(native.ptr(), Some(on_token_due));
            rd_kafka_conf_enable_sasl_queue(native.ptr(), 1);
        }
    }
    let client = Client::new(
        config,
        native,
        RDKafkaType::RD_KAFKA_CONSUMER,
        Connections { quota, login, ..Connections::default() },
    )?;
    // Tokens are fetched on a thread of the client's own, since nobody polls it while a request waits for a connection.
    // SAFETY: the client is alive, and the error is ours to destroy.
    unsafe {
        if has_login && let Some(error) = rd_kafka_sasl_background_callbacks_enable(client.native_ptr()).as_mut() {
            rd_kafka_error_destroy(error);
            return Err(KafkaError::ClientCreation("cannot start a thread for OAuth".into()));
        }
    }
    Ok(client)
}

/// Runs the callbacks for the client's errors, pauses and log lines, which would otherwise pile up.
pub fn poll(client: &Client) {
    // SAFETY: the client is alive.
    unsafe { rd_kafka_poll(client.native_ptr(), 0) };
}

/// Words a failed request for an operator. librdkafka only ever reports a timeout, so this adds why the client last
/// failed to connect.
pub fn explain(client: &Client, error: impl Display) -> String {
    poll(client);
    match client.context().failure.lock().clone() {
        Some(ConnectFailure::Credentials(why)) => format!(
            "the credentials or certificates are refused ({why}); correct the table's source.credentials, or \
             the file that --kafka-properties names and then restart the nodes"
        ),
        Some(ConnectFailure::Other(why)) => format!("{error} ({why})"),
        None => error.to_string(),
    }
}

/// # Safety
/// `client` was made by [`connect`]. Its opaque pointer is then its context, which outlives it.
unsafe fn connections<'a>(client: *mut rd_kafka_t) -> &'a Connections {
    // SAFETY: as above.
    unsafe { &*rd_kafka_opaque(client).cast() }
}

unsafe extern "C" fn on_new(
    client: *mut rd_kafka_t,
    _: *const rd_kafka_conf_t,
    _: *mut c_void,
    _: *mut c_char,
    _: usize,
) -> RDKafkaRespErr {
    // SAFETY: this is the moment at which librdkafka lets interceptors be added.
    unsafe {
        rd_kafka_interceptor_add_on_response_received(client, INTERCEPTOR.as_ptr(), Some(on_reply), ptr::null_mut());
        rd_kafka_interceptor_add_on_broker_state_change(client, INTERCEPTOR.as_ptr(), Some(on_state), ptr::null_mut())
    }
}

unsafe extern "C" fn on_reply(
    client: *mut rd_kafka_t,
    _socket: c_int,
    _name: *const c_char,
    _broker: i32,
    api: i16,
    _version: i16,
    _request: i32,
    bytes: usize,
    _round_trip: i64,
    _error: RDKafkaRespErr,
    _: *mut c_void,
) -> RDKafkaRespErr {
    let has_records = api == FETCH_API && bytes > EMPTY_FETCH_BYTES;
    // SAFETY: the client is one of ours.
    let connections = unsafe { connections(client) };
    #[cfg(target_os = "linux")]
    super::inflation::begin_reply(if has_records { bytes } else { 0 }, connections.large_batches.clone());
    if has_records {
        connections.fetched_bytes.fetch_add(bytes as u64, SeqCst);
    }
    NO_ERROR
}

unsafe extern "C" fn on_state(
    client: *mut rd_kafka_t,
    _broker: i32,
    _protocol: *const c_char,
    _host: *const c_char,
    _port: c_int,
    state: *const c_char,
    _: *mut c_void,
) -> RDKafkaRespErr {
    // SAFETY: the client is one of ours, and librdkafka passes the name of the state as a live C string.
    let (connections, state) = unsafe { (connections(client), CStr::from_ptr(state)) };
    thread_local! {
        /// Whether the connection is only renewing its login. Each broker has a thread of its own in each client.
        static IS_RENEWING: Cell<bool> = const { Cell::new(false) };
    }
    let is_renewal = IS_RENEWING.get();
    IS_RENEWING.set(state == c"REAUTH" || is_renewal && state.to_bytes().starts_with(b"AUTH"));
    if state == c"UP" {
        connections.established.fetch_add(u64::from(!is_renewal), SeqCst);
        *connections.failure.lock() = None;
    }
    NO_ERROR
}

unsafe extern "C" fn on_error(client: *mut rd_kafka_t, code: c_int, reason: *const c_char, _: *mut c_void) {
    use RDKafkaRespErr::*;
    // SAFETY: the client is one of ours, and the reason is a live C string.
    let (connections, reason) = unsafe { (connections(client), text(reason)) };
    tracing::warn!(reason, "Kafka's client reports an error");
    *connections.failure.lock() = Some(match RDKafkaRespErr::try_from(code) {
        Ok(RD_KAFKA_RESP_ERR__AUTHENTICATION | RD_KAFKA_RESP_ERR__SSL) => ConnectFailure::Credentials(reason),
        Ok(RD_KAFKA_RESP_ERR__TRANSPORT | RD_KAFKA_RESP_ERR__RESOLVE) => ConnectFailure::Other(reason),
        // Other errors, such as "all brokers are down", follow the one that says why, and must not replace it.
        _ => return,
    });
}

unsafe extern "C" fn on_token_due(client: *mut rd_kafka_t, _config: *const c_char, _: *mut c_void) {
    // SAFETY: the client is one of ours, and is alive.
    unsafe { connections(client).login.iter().for_each(|login| login.refresh(client)) }
}

unsafe extern "C" fn on_throttle(
    client: *mut rd_kafka_t,
    _name: *const c_char,
    broker: i32,
    millis: c_int,
    _: *mut c_void,
) {
    if let Ok(millis @ 1..) = u64::try_from(millis) {
        // SAFETY: the client is one of ours.
        unsafe { connections(client) }.quota.note_pause(broker, Duration::from_millis(millis));
    }
}

unsafe extern "C" fn on_log(_: *const rd_kafka_t, _level: c_int, _facility: *const c_char, line: *const c_char) {
    // SAFETY: the line is a live C string.
    let line = unsafe { text(line) };
    tracing::debug!(target: "librdkafka", "{line}");
}

//! A stand-in for Confluent's schema registry, with the two requests that a consumer makes.

use serde_json::{Value, json};
use std::{
    io::{BufRead, BufReader, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread::JoinHandle,
};

#[derive(Default)]
struct State {
    /// Each with its subject, of which it is version 1. A schema's id is its position, from 1.
    schemas: Vec<(String, Value)>,
    failure: Option<u16>,
    /// The paths that get a status of their own.
    refusals: Vec<(String, u16)>,
    authorization: Option<String>,
    is_stopped: bool,
}

pub struct SchemaRegistry {
    state: Arc<Mutex<State>>,
    address: SocketAddr,
    thread: Option<JoinHandle<()>>,
}

impl SchemaRegistry {
    pub fn start() -> Self {
        let (listener, state) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Mutex<State>>::default());
        let (address, shared) = (listener.local_addr().unwrap(), state.clone());
        let thread = std::thread::spawn(move || {
            let connections = listener.incoming().flatten().take_while(|_| !shared.lock().unwrap().is_stopped);
            connections.for_each(|connection| answer(connection, &shared));
        });
        Self { state, address, thread: Some(thread) }
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }

    /// Returns the schema's id. `format` is `AVRO` or `PROTOBUF`, and `references` are subjects that were added before.
    pub fn add(&self, subject: &str, format: &str, schema: &str, references: &[&str]) -> u32 {
        let references: Value = references.iter().map(|it| json!({"name": it, "subject": it, "version": 1})).collect();
        let schemas = &mut self.state.lock().unwrap().schemas;
        schemas.push((subject.into(), json!({"schema": schema, "schemaType": format, "references": references})));
        schemas.len() as u32
    }

    /// Every request gets this status, as from a proxy in front of the registry.
    pub fn fail_with(&self, status: Option<u16>) {
        self.state.lock().unwrap().failure = status;
    }

    /// Each request for this id gets this status.
    pub fn refuse(&self, id: u32, status: u16) {
        self.refuse_path(&format!("/schemas/ids/{id}"), status);
    }

    pub fn refuse_path(&self, path: &str, status: u16) {
        self.state.lock().unwrap().refusals.push((path.into(), status));
    }

    /// A request without this value in its `Authorization` header gets a 401.
    pub fn require(&self, authorization: &str) {
        self.state.lock().unwrap().authorization = Some(authorization.into());
    }
}

fn answer(mut connection: TcpStream, state: &Mutex<State>) {
    let head: Vec<_> =
        BufReader::new(&connection).lines().map_while(Result::ok).take_while(|it| !it.is_empty()).collect();
    let (state, path) = (state.lock().unwrap(), head.first().and_then(|line| line.split(' ').nth(1)).unwrap_or(""));
    let is_named = |((subject, _), id): &(&(String, Value), u32)| {
        [format!("/schemas/ids/{id}"), format!("/subjects/{}/versions/1", subject.replace('/', "%2F"))]
            .contains(&path.into())
    };
    let is_let_in = state.authorization.iter().all(|value| head.iter().any(|line| line.ends_with(value)));
    let refusal = state.refusals.iter().find(|(refused, _)| refused == path).map(|(_, status)| *status);
    let (status, body) = match (state.failure.or(refusal), state.schemas.iter().zip(1..).find(is_named)) {
        (Some(status), _) => (status, json!("failed")),
        _ if !is_let_in => (401, json!({"error_code": 401})),
        (_, Some(((_, schema), _))) => (200, schema.clone()),
        (_, None) => (404, json!({"error_code": 40403, "message": "Schema not found"})),
    };
    let body = body.to_string();
    _ = write!(connection, "HTTP/1.1 {status} -\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{body}", body.len());
}

impl Drop for SchemaRegistry {
    fn drop(&mut self) {
        self.state.lock().unwrap().is_stopped = true;
        // A connection wakes the thread.
        _ = TcpStream::connect(self.address);
        _ = self.thread.take().map(JoinHandle::join);
    }
}

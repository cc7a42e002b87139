//! Sends and receives PostgreSQL's messages on one connection, with bounded buffers.

use super::Stream;
use crate::{ApiError, Code, Credential, Service, buffer, http::UploadShare};
use baton_types::in_flight::{self, Reservation};
use bytes::BytesMut;
use pgwire::messages::{
    DecodeContext, Message, PgWireFrontendMessage as Front, ProtocolVersion,
    response::{ErrorResponse, NoticeResponse},
    startup::ParameterStatus,
};
use std::{io, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{Instant, sleep_until, timeout, timeout_at},
};

const MAX_MESSAGE_BYTES: usize = 8 << 20;
/// The size limit of a message from a client that has not been authenticated yet.
const MAX_UNAUTHENTICATED_BYTES: usize = 16 << 10;
/// The output is flushed once this many bytes are buffered.
const FLUSH_BYTES: usize = 64 << 10;
/// The most that is read at once. It bounds what follows a long message in the buffer, for which nothing is reserved.
const READ_BYTES: u64 = 16 << 10;
/// An output buffer that has held more than this is given back, so that an idle session takes little.
const KEPT_OUTPUT_BYTES: usize = 4 << 10;
/// The memory reserved for a long message, as a multiple of its length. The message is in the input buffer, which may
/// have doubled, in its decoded form, and in copies of that.
const INPUT_COPIES: usize = 4;
/// After a fatal error, how long the client's further input is read and discarded before the connection is closed.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
/// How often we check whether a client has disconnected, while its further messages wait unread.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// A client that takes nothing of a result for this long loses it, which frees its memory and its lease.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(600);
/// The kinds of the messages that hold one row each.
pub const DATA_ROW: u8 = b'D';
pub const COPY_DATA: u8 = b'd';

/// Why a client's message could not be handled.
pub enum Failure {
    /// A statement failed. The client is told, and the session goes on.
    Statement(ApiError),
    /// There is no portal or cursor of this name. The session goes on. Drivers recognise this error by its own
    /// SQLSTATE.
    NoPortal(String),
    /// A result does not have the columns that the client was told, or its parameters were read as types that no longer
    /// fit. The session goes on.
    ChangedColumns,
    /// A statement of this name would change something in a read-only transaction. The session goes on.
    ReadOnly(&'static str),
    /// An earlier statement of the transaction has failed. The session goes on.
    InFailedTransaction,
    Connection(io::Error),
}

impl From<ApiError> for Failure {
    fn from(error: ApiError) -> Self {
        Self::Statement(error)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Connection(error)
    }
}

/// A client's connection, with its input and output buffers.
pub struct Link {
    pub context: DecodeContext,
    stream: Box<dyn Stream>,
    input: BytesMut,
    output: BytesMut,
    max_input_bytes: usize,
    /// The memory reserved for the input buffer, and for the message that was last decoded from it.
    held: Reservation,
    /// What the user's long messages may take while they are arriving, and the part of it that this connection's has.
    share: Option<UploadShare>,
    arriving: Option<[baton_types::Reservation; 2]>,
    /// The writing of rows is charged to this.
    account: Option<baton_types::AccountId>,
    /// When we last checked whether the client had disconnected.
    probed: Instant,
    /// The text of the last message was not UTF-8, so pgwire has replaced some of its bytes.
    is_garbled: bool,
}

/// Whether `input` starts with a whole message whose query, or whose name of a statement or a portal, is not UTF-8.
fn starts_with_garbled_text(input: &[u8]) -> bool {
    let [kind, a, b, c, d, ..] = *input else { return false };
    let strings = match kind {
        b'Q' => 1,
        b'P' | b'B' => 2,
        _ => 0,
    };
    let body = input[1..].get(4..u32::from_be_bytes([a, b, c, d]) as usize).unwrap_or_default();
    body.split(|byte| *byte == 0).take(strings).any(|text| str::from_utf8(text).is_err())
}

impl Link {
    pub fn new(stream: Box<dyn Stream>) -> Self {
        let context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
        Self {
            context,
            stream,
            input: BytesMut::new(),
            output: BytesMut::new(),
            max_input_bytes: MAX_UNAUTHENTICATED_BYTES,
            held: Reservation::default(),
            share: None,
            account: None,
            arriving: None,
            probed: Instant::now(),
            is_garbled: false,
        }
    }

    pub fn into_stream(self) -> Box<dyn Stream> {
        self.stream
    }

    /// Raises the size limit of messages, once the client has been authenticated. Messages that have not arrived
    /// whole take at most half of the memory for requests, so that queries go on however many of them stall.
    pub fn mark_authenticated(&mut self, service: &Service, credential: &Credential) {
        self.max_input_bytes = MAX_MESSAGE_BYTES;
        self.account = credential.account();
        self.share =
            in_flight::limit().map(|limit| service.message_shares.of(credential.owner().as_ref(), limit as u64 / 2));
    }

    async fn read_more(&mut self) -> io::Result<()> {
        self.input.reserve(4 << 10);
        match (&mut self.stream).take(READ_BYTES).read_buf(&mut self.input).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }

    /// Reserves memory for the message that has begun to arrive, if it is long and has outgrown what needs no
    /// reservation. Returns whether it did. A message's length follows its type byte.
    async fn make_room(&mut self) -> Result<bool, ApiError> {
        let announced =
            self.input.get(1..).and_then(<[u8]>::first_chunk).map_or(0, |length| u32::from_be_bytes(*length));
        let bytes = (announced as usize).min(self.max_input_bytes) * INPUT_COPIES;
        let needs_more = self.input.len() * INPUT_COPIES > FLUSH_BYTES && bytes > self.held.bytes().max(FLUSH_BYTES);
        if needs_more {
            self.held.shrink_to(0);
            self.arriving = None;
            if let Some(share) = &self.share {
                let crowded = |_| Code::Overloaded.because("other long messages are still arriving; try again");
                self.arriving =
                    Some(timeout(buffer::ROOM_TIMEOUT, share.reserve(bytes as u64)).await.map_err(crowded)?);
            }
            self.held = buffer::wait_for_room(bytes).await?;
        }
        Ok(needs_more)
    }

    pub async fn hang_up<T>(&mut self, why: &ApiError) -> io::Result<T> {
        self.fail(why, "FATAL")?;
        self.flush().await?;
        // The remaining input is discarded first. Closing with input unread would reset the connection, and the client
        // would never see the error.
        self.input = BytesMut::new();
        self.held.shrink_to(0);
        self.arriving = None;
        self.stream.shutdown().await?;
        _ = timeout(DRAIN_TIMEOUT, tokio::io::copy(&mut self.stream, &mut tokio::io::sink())).await;
        Err(io::ErrorKind::InvalidData.into())
    }

    /// Receives a password. `pgwire` would take only 10,000 bytes, which a signed token may exceed.
    pub async fn receive_password(&mut self) -> io::Result<String> {
        loop {
            if let Some(&[kind, a, b, c, d]) = self.input.first_chunk() {
                let bytes = 1 + u32::from_be_bytes([a, b, c, d]) as usize;
                if kind == b'p' && bytes > MAX_UNAUTHENTICATED_BYTES {
                    let why = format!("the token is over {} KiB", MAX_UNAUTHENTICATED_BYTES >> 10);
                    return self.hang_up(&Code::Unauthenticated.because(why)).await;
                }
                if kind != b'p' || self.input.len() >= bytes {
                    return match &self.input.split_to(bytes.min(self.input.len()))[..] {
                        [b'p', _, _, _, _, password @ .., 0] => Ok(String::from_utf8_lossy(password).into()),
                        _ => Err(io::ErrorKind::InvalidData.into()),
                    };
                }
            }
            self.read_more().await?;
        }
    }

    pub async fn receive(&mut self) -> io::Result<Front> {
        // The last message has been dealt with. If it was long, the buffer that it grew is given back, so that the next
        // one needs a share of its own.
        if self.held.bytes() > 0 {
            self.input = BytesMut::from(&self.input[..]);
            self.held.shrink_to(0);
        }
        let mut started = Instant::now();
        loop {
            self.is_garbled = starts_with_garbled_text(&self.input);
            if let Some(message) = Front::decode(&mut self.input, &self.context).map_err(io::Error::other)? {
                self.arriving = None;
                return Ok(message);
            }
            if self.input.len() > self.max_input_bytes {
                return self.hang_up(&Code::TooLarge.because("the message is too long")).await;
            }
            match self.make_room().await {
                Ok(true) => started = Instant::now(),
                Ok(false) => {}
                Err(refusal) => return self.hang_up(&refusal).await,
            }
            // Only a message that holds memory has a deadline, since a driver may keep back the end of a short one.
            if self.held.bytes() == 0 {
                self.read_more().await?;
                continue;
            }
            match timeout_at(buffer::arrival_deadline(started, self.input.len()), self.read_more()).await {
                Ok(read) => read?,
                Err(_) => return self.hang_up(&Code::BadRequest.because("the message came too slowly")).await,
            }
        }
    }

    /// Refuses the message that was last received if it does not say what the client wrote.
    pub fn require_utf8(&self) -> Result<(), ApiError> {
        let why = "the statement is not UTF-8, which is the only encoding here; convert it, or set the client to UTF-8";
        if self.is_garbled { Err(Code::InvalidQuery.because(why)) } else { Ok(()) }
    }

    /// Runs `work` while watching the connection. If the client disconnects first, `work` is dropped, which cancels its
    /// query.
    pub async fn unless_disconnected<T>(&mut self, work: impl Future<Output = T>) -> io::Result<T> {
        let gone = async {
            // What the client sends meanwhile is not counted, so only a little of it is read.
            while self.input.len() <= FLUSH_BYTES {
                self.read_more().await?;
            }
            // The end of the stream would now be hidden behind unread input, so only a write can detect it.
            // `ParameterStatus` is used because a client must accept it at any time.
            loop {
                sleep_until(self.probed + PROBE_INTERVAL).await;
                self.probed = Instant::now();
                self.send(ParameterStatus::new("server_encoding".into(), "UTF8".into()))?;
                self.flush().await?;
            }
        };
        tokio::select! {
            biased;
            done = work => Ok(done),
            gone = gone => gone,
        }
    }

    pub fn send(&mut self, message: impl Message) -> io::Result<()> {
        message.encode(&mut self.output).map_err(io::Error::other)
    }

    /// Sends a message of this `kind` for each row. `write` appends its content.
    pub async fn send_rows(
        &mut self,
        kind: u8,
        rows: usize,
        mut write: impl FnMut(usize, &mut Vec<u8>) -> Result<(), ApiError>,
    ) -> Result<(), Failure> {
        let (account, mut messages) = (self.account, Vec::new());
        let send = async {
            for row in 0..rows {
                messages.extend_from_slice(&[kind, 0, 0, 0, 0]);
                let start = messages.len() - size_of::<u32>();
                write(row, &mut messages)?;
                let length = (messages.len() - start) as u32;
                messages[start..][..size_of::<u32>()].copy_from_slice(&length.to_be_bytes());
                if messages.len() >= FLUSH_BYTES || row + 1 == rows {
                    self.output.extend_from_slice(&messages);
                    messages.clear();
                    self.flush_if_full().await?;
                }
            }
            Ok(())
        };
        baton_types::cpu_usage::charged_to(account, send).await
    }

    pub fn fail(&mut self, error: &ApiError, severity: &str) -> io::Result<()> {
        let state = match error.code {
            Code::Syntax => "42601",
            Code::InvalidQuery => "42000",
            Code::BadRequest | Code::WrongMethod => "08P01",
            Code::NotFound => "26000",
            Code::Unsupported => "0A000",
            Code::TooLarge => "54000",
            Code::RowsGone | Code::Conflict => "55000",
            Code::Cancelled | Code::Deadline => "57014",
            Code::Unauthenticated => "28P01",
            Code::Forbidden => "42501",
            Code::Overloaded => "53000",
            Code::MissingData | Code::Stale | Code::Unavailable => "58000",
            Code::OutcomeUnknown => "08007",
            _ => "XX000",
        };
        self.send_error(severity, state, &error.message, [])
    }

    pub fn fail_for_lack_of_portal(&mut self, name: &str) -> io::Result<()> {
        self.send_error("ERROR", "34000", &format!("there is no cursor or portal {name:?}"), [])
    }

    pub fn fail_in_failed_transaction(&mut self) -> io::Result<()> {
        self.send_error(
            "ERROR",
            "25P02",
            "current transaction is aborted, so nothing runs until it ends; send ROLLBACK",
            [],
        )
    }

    pub fn fail_as_read_only(&mut self, statement: &str) -> io::Result<()> {
        self.send_error("ERROR", "25006", &format!("a read-only transaction cannot run {statement}"), [])
    }

    /// Drivers recognise this error by the name of PostgreSQL's routine, and then prepare the statement again.
    pub fn fail_for_changed_columns(&mut self, hint: Option<&str>) -> io::Result<()> {
        let message = "cached plan must not change result type; prepare the statement again";
        self.send_error(
            "ERROR",
            "0A000",
            message,
            hint.map(|hint| (b'H', hint)).into_iter().chain([(b'R', "RevalidateCachedQuery")]),
        )
    }

    pub fn notice(&mut self, message: &str) -> io::Result<()> {
        let fields = [(b'S', "NOTICE"), (b'V', "NOTICE"), (b'C', "01000"), (b'M', message)];
        self.send(NoticeResponse::new(fields.map(|(tag, text)| (tag, text.to_owned())).into()))
    }

    fn send_error<'a>(
        &mut self,
        severity: &str,
        state: &str,
        message: &str,
        more_fields: impl IntoIterator<Item = (u8, &'a str)>,
    ) -> io::Result<()> {
        let message: String = message.chars().filter(|c| *c != '\0').take(4_000).collect();
        let fields = [(b'S', severity), (b'V', severity), (b'C', state), (b'M', &message)];
        let owned = |(tag, text): (u8, &str)| (tag, text.to_owned());
        let fields = fields.into_iter().map(owned).chain(more_fields.into_iter().map(owned));
        self.send(ErrorResponse::new(fields.collect()))
    }

    pub async fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.output.extend_from_slice(bytes);
        self.flush().await
    }

    pub async fn flush_if_full(&mut self) -> io::Result<()> {
        if self.output.len() >= FLUSH_BYTES {
            self.flush().await?;
            // Without this yield, a client that reads as fast as we write would starve the thread's other tasks.
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        let has_grown = self.output.len() > KEPT_OUTPUT_BYTES;
        let write = async {
            self.stream.write_all_buf(&mut self.output).await?;
            self.stream.flush().await
        };
        timeout(STALL_TIMEOUT, write).await??;
        if has_grown {
            self.output = BytesMut::new();
        }
        Ok(())
    }
}

//! Cuts messages into frames, and puts them together again. A long message is many frames, between which other messages
//! can pass.
//!
//! ```text
//! length: u32   kind: u8   call: u64   `length` bytes   checksum: u64          (little-endian)
//! ```
//!
//! The checksum is XXH3 of all before it, seeded with the frame's number on its connection, so that a frame which is
//! lost whole is noticed too.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use std::{
    collections::{HashMap, VecDeque},
    io,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The largest request or reply.
pub const MAX_MESSAGE_BYTES: usize = 1 << 30;
/// What a connection may hold of unsent messages, and of half-received ones. Beyond that it is closed.
pub const BACKLOG_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// The largest payload of a frame, which bounds how long a short message waits behind a long one.
const FRAME_BYTES: usize = 64 << 10;
const HEADER_BYTES: usize = 13;
const CHECKSUM_BYTES: usize = 8;

// The kinds of frames.
/// A frame of a message that has more frames to come.
const MORE: u8 = 0;
/// The last, or only, frame of a message.
const LAST: u8 = 1;
/// Cancels a call, and discards what has arrived of its message.
const CANCEL: u8 = 2;
/// Says only that the sender is alive.
const ALIVE: u8 = 3;
const OFFER: u8 = 4;
const PULL: u8 = 5;

/// What the frames so far have delivered. Each variant starts with the number of its call.
pub enum Received {
    Message(u64, Bytes),
    Cancel(u64),
    /// The call's reply has this many bytes, and waits to be pulled.
    Offer(u64, usize),
    /// Asks for the next fragment of an offered reply, as a message.
    Pull(u64),
}

/// The frames that wait to be written to a connection.
#[derive(Default)]
pub struct Outbox {
    framed: BytesMut,
    /// What is left of the long messages. They take turns.
    long: VecDeque<(u64, Bytes)>,
    long_bytes: usize,
    /// How many frames have been made. The next frame's checksum is seeded with this.
    pub frames: u64,
}

impl Outbox {
    pub fn message(&mut self, call: u64, message: Bytes) -> io::Result<()> {
        if self.framed.len() + self.long_bytes + message.len() > BACKLOG_BYTES {
            return Err(io::Error::other("it does not take what it is sent"));
        }
        if message.len() <= FRAME_BYTES {
            self.frame(LAST, call, &message);
        } else {
            self.long_bytes += message.len();
            self.long.push_back((call, message));
        }
        Ok(())
    }

    /// Drops what is unsent of the call's message, and says whether there was any.
    pub fn withdraw(&mut self, call: u64) -> bool {
        let position = self.long.iter().position(|(other, _)| *other == call);
        let Some((_, rest)) = position.and_then(|at| self.long.remove(at)) else { return false };
        self.long_bytes -= rest.len();
        true
    }

    pub fn cancel(&mut self, call: u64) {
        self.frame(CANCEL, call, &[]);
    }

    pub fn offer(&mut self, call: u64, bytes: usize) {
        self.frame(OFFER, call, &(bytes as u32).to_le_bytes());
    }

    pub fn pull(&mut self, call: u64) {
        self.frame(PULL, call, &[]);
    }

    pub fn alive(&mut self) {
        self.frame(ALIVE, 0, &[]);
    }

    /// The bytes to write next. The caller removes those that it has written.
    pub fn ready(&mut self) -> &mut BytesMut {
        while self.framed.len() < 2 * FRAME_BYTES
            && let Some((call, mut rest)) = self.long.pop_front()
        {
            let payload = rest.split_to(rest.len().min(FRAME_BYTES));
            self.long_bytes -= payload.len();
            self.frame(if rest.is_empty() { LAST } else { MORE }, call, &payload);
            if !rest.is_empty() {
                self.long.push_back((call, rest));
            }
        }
        &mut self.framed
    }

    fn frame(&mut self, kind: u8, call: u64, payload: &[u8]) {
        debug_assert!(payload.len() <= FRAME_BYTES, "the peer would close the connection");
        let start = self.framed.len();
        self.framed.reserve(HEADER_BYTES + payload.len() + CHECKSUM_BYTES);
        self.framed.put_u32_le(payload.len() as u32);
        self.framed.put_u8(kind);
        self.framed.put_u64_le(call);
        self.framed.put_slice(payload);
        self.framed.put_u64_le(xxh3_64_with_seed(&self.framed[start..], self.frames));
        self.frames += 1;
    }
}

/// The bytes that have been read from a connection, and the messages that are half received.
#[derive(Default)]
pub struct Inbox {
    unparsed: BytesMut,
    /// The beginnings of long messages.
    long: HashMap<u64, Vec<u8>>,
    long_bytes: usize,
    frames: u64,
}

impl Inbox {
    /// The buffer that the next read from the connection appends to.
    pub fn space(&mut self) -> &mut BytesMut {
        self.unparsed.reserve(if self.long.is_empty() { 16 << 10 } else { 4 * FRAME_BYTES });
        &mut self.unparsed
    }

    /// The next thing that has arrived whole, if there is one. After an error the connection is of no more use.
    pub fn next(&mut self) -> io::Result<Option<Received>> {
        while let Some(mut header) = self.unparsed.get(..HEADER_BYTES) {
            let (length, kind, call) = (header.get_u32_le() as usize, header.get_u8(), header.get_u64_le());
            if length > FRAME_BYTES {
                return Err(invalid("a frame is too long"));
            }
            let Some(whole) = self.unparsed.get(..HEADER_BYTES + length + CHECKSUM_BYTES) else { break };
            let (frame, mut checksum) = whole.split_at(HEADER_BYTES + length);
            if checksum.get_u64_le() != xxh3_64_with_seed(frame, self.frames) {
                return Err(invalid("a frame is damaged or missing"));
            }
            let payload = &frame[HEADER_BYTES..];
            let received = match kind {
                MORE if self.long_bytes >= BACKLOG_BYTES || self.long.len() > 2 * super::MAX_CALLS => {
                    return Err(invalid("too much is half sent"));
                }
                MORE => {
                    self.long.entry(call).or_default().extend_from_slice(payload);
                    self.long_bytes += length;
                    None
                }
                LAST | CANCEL => {
                    let mut message = self.long.remove(&call).unwrap_or_default();
                    self.long_bytes -= message.len();
                    message.extend_from_slice(payload);
                    Some(if kind == LAST { Received::Message(call, message.into()) } else { Received::Cancel(call) })
                }
                ALIVE => None,
                OFFER => match payload.try_into().map(|bytes| u32::from_le_bytes(bytes) as usize) {
                    Ok(bytes @ 1..=MAX_MESSAGE_BYTES) => Some(Received::Offer(call, bytes)),
                    _ => return Err(invalid("an offer has no possible length")),
                },
                PULL => Some(Received::Pull(call)),
                _ => return Err(invalid("a frame is of an unknown kind")),
            };
            self.frames += 1;
            self.unparsed.advance(HEADER_BYTES + length + CHECKSUM_BYTES);
            if received.is_some() {
                return Ok(received);
            }
        }
        Ok(None)
    }
}

pub fn invalid(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sent(outbox: &mut Outbox) -> Vec<u8> {
        std::iter::from_fn(|| Some(outbox.ready().split()).filter(|bytes| !bytes.is_empty())).flatten().collect()
    }

    fn delivered(bytes: &[u8]) -> Vec<(u64, Bytes)> {
        let mut inbox = Inbox::default();
        inbox.space().extend_from_slice(bytes);
        let received = std::iter::from_fn(|| inbox.next().ok().flatten());
        received
            .filter_map(|it| if let Received::Message(call, bytes) = it { Some((call, bytes)) } else { None })
            .collect()
    }

    #[test]
    fn short_messages_pass_long_ones() {
        let (mut outbox, sizes) = (Outbox::default(), [20 * FRAME_BYTES, 2 * FRAME_BYTES + 1, 0]);
        for (call, size) in (0..).zip(sizes) {
            outbox.message(call, vec![call as u8; size].into()).unwrap();
            outbox.ready();
        }
        let expected = [2, 1, 0].map(|call| (call as u64, Bytes::from(vec![call as u8; sizes[call]])));
        assert!(delivered(&sent(&mut outbox)) == expected);
    }

    #[test]
    fn nothing_is_delivered_of_a_message_that_is_cut_off_damaged_or_lacks_a_frame() {
        let mut outbox = Outbox::default();
        outbox.message(7, vec![1; 2 * FRAME_BYTES + 10].into()).unwrap();
        let (bytes, frame) = (sent(&mut outbox), HEADER_BYTES + FRAME_BYTES + CHECKSUM_BYTES);
        assert_eq!(delivered(&bytes).len(), 1);
        for at in (0..20).chain(frame - 20..frame + 20).chain(bytes.len() - 40..bytes.len()) {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1;
            assert!(delivered(&flipped).is_empty() && delivered(&bytes[..at]).is_empty());
        }
        assert!(delivered(&bytes[frame..]).is_empty());
    }
}

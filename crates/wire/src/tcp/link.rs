//! Moves frames over one connection, and notices when the other end has fallen silent.

use super::{
    frames::{Inbox, Outbox},
    socket::Stream,
};
use bytes::Buf;
use std::{
    future::poll_fn,
    io,
    pin::{Pin, pin},
    task::{Context, Poll},
    time::Duration,
};
use tokio::{
    io::AsyncReadExt,
    time::{Interval, MissedTickBehavior, interval},
};

/// While there are calls, each end sends something at least every other tick.
const TICK: Duration = Duration::from_millis(250);
/// A peer that is silent for this many ticks is given up. Ticks are counted instead of reading a clock, so that a
/// process which wakes from a pause does not blame its peer.
const SILENT_TICKS: u32 = 20;
/// How many writes the task makes before it looks for other work, such as a short message that should pass a long one.
const WRITES_A_TURN: usize = 2;

/// One end of an established connection.
pub struct Link<S> {
    stream: S,
    pub inbox: Inbox,
    pub outbox: Outbox,
    ticks: Interval,
    /// There has been a call since the last tick.
    used: bool,
    frames_at_last_tick: u64,
    silent_ticks: u32,
}

impl<S: Stream> Link<S> {
    pub fn new(stream: S) -> Self {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            stream,
            inbox: Inbox::default(),
            outbox: Outbox::default(),
            ticks,
            used: false,
            frames_at_last_tick: 0,
            silent_ticks: 0,
        }
    }

    /// Sends from the outbox until something arrives in the inbox. It may be dropped at any time. All that was put in
    /// the outbox since the last turn goes out in one write.
    pub async fn turn(&mut self, calls_in_flight: bool) -> io::Result<()> {
        self.used |= calls_in_flight;
        poll_fn(|cx| {
            while self.ticks.poll_tick(cx).is_ready() {
                self.tick(calls_in_flight)?;
            }
            let more_to_write = self.write(cx)?;
            match pin!(self.stream.read_buf(self.inbox.space())).poll(cx)? {
                Poll::Ready(0) => return Poll::Ready(Err(io::Error::other("the connection was closed"))),
                Poll::Ready(_) => self.silent_ticks = 0,
                Poll::Pending if more_to_write => {}
                Poll::Pending => return Poll::Pending,
            }
            Poll::Ready(Ok(()))
        })
        .await
    }

    /// Marks the link as used, for a call that may end before the next turn.
    pub fn note_call(&mut self) {
        self.used = true;
    }

    /// Writes from the outbox without blocking. Returns whether it stopped only to let other work go first.
    fn write(&mut self, cx: &mut Context) -> io::Result<bool> {
        for _ in 0..WRITES_A_TURN {
            let bytes = self.outbox.ready();
            if bytes.is_empty() {
                let _ = Pin::new(&mut self.stream).poll_flush(cx)?;
                return Ok(false);
            }
            match Pin::new(&mut self.stream).poll_write(cx, bytes)? {
                Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
                Poll::Ready(written) => bytes.advance(written),
                Poll::Pending => return Ok(false),
            }
        }
        Ok(true)
    }

    fn tick(&mut self, calls_in_flight: bool) -> io::Result<()> {
        if std::mem::replace(&mut self.used, calls_in_flight) {
            self.silent_ticks += 1;
            if self.outbox.frames == self.frames_at_last_tick {
                self.outbox.alive();
            }
        }
        self.frames_at_last_tick = self.outbox.frames;
        if self.silent_ticks > SILENT_TICKS {
            return Err(io::Error::other(format!("it has been silent for {:?}", TICK * SILENT_TICKS)));
        }
        Ok(())
    }
}

//! Flow control for large replies. The listening end only offers them, and the caller pulls them a fragment at a time.
//!
//! When a hundred nodes send megabytes to one broker at once, those queue in the network in front of every small reply.
//! Pulled, they wait on their nodes instead, and the queue is never longer than [`IN_FLIGHT_BYTES`].

use super::frames::{BACKLOG_BYTES, Outbox, invalid};
use crate::CallError;
use bytes::Bytes;
use std::{collections::HashMap, io, pin::pin, time::Duration};
use tokio::{sync::Semaphore, time::timeout};

/// Smaller replies are sent at once, which saves them a round trip.
const SMALL_BYTES: usize = 128 << 10;
/// The size of one pull. It is a quarter of [`IN_FLIGHT_BYTES`], so several peers can send at a time.
const FRAGMENT_BYTES: usize = 1 << 20;
/// The limit on the fragments in flight from all peers together. This much takes 3 ms at 10 Gbit/s.
const IN_FLIGHT_BYTES: usize = 4 << 20;
/// A fragment that takes longer no longer counts as in flight, so a node that has stopped holds up no other's replies.
const FRAGMENT_TIMEOUT: Duration = Duration::from_millis(50);
/// The memory for replies of several fragments that are half received. No reply counts for more than a quarter of it.
const ROOM_BYTES: usize = 256 << 20;

/// The calling end's limits on pulled replies, which all its connections share.
pub struct PullLimiter {
    in_flight: Semaphore,
    room: Semaphore,
}

impl Default for PullLimiter {
    fn default() -> Self {
        Self { in_flight: Semaphore::new(IN_FLIGHT_BYTES), room: Semaphore::new(ROOM_BYTES) }
    }
}

impl PullLimiter {
    /// Puts together a reply of `bytes`. `pull` gives its next fragment, which has as many bytes as it is told, or fails.
    pub async fn fetch<F>(&self, bytes: usize, pull: impl Fn(usize) -> F) -> Result<Bytes, CallError>
    where
        F: Future<Output = Result<Bytes, CallError>>,
    {
        if bytes <= FRAGMENT_BYTES {
            return self.fragment(bytes, &pull).await;
        }
        let _room = self.room.acquire_many(bytes.min(ROOM_BYTES / 4) as u32).await;
        let mut reply = Vec::with_capacity(bytes);
        while reply.len() < bytes {
            reply.extend_from_slice(&self.fragment(FRAGMENT_BYTES.min(bytes - reply.len()), &pull).await?);
        }
        Ok(reply.into())
    }

    async fn fragment<F: Future>(&self, bytes: usize, pull: &impl Fn(usize) -> F) -> F::Output {
        let turn = self.in_flight.acquire_many(bytes as u32).await;
        let mut fragment = pin!(pull(bytes));
        if let Ok(fragment) = timeout(FRAGMENT_TIMEOUT, &mut fragment).await {
            return fragment;
        }
        drop(turn);
        fragment.await
    }
}

/// The listening end of one connection: what is left of the replies that it has offered.
#[derive(Default)]
pub struct Offered {
    rests: HashMap<u64, Bytes>,
    bytes: usize,
}

impl Offered {
    pub fn len(&self) -> usize {
        self.rests.len()
    }

    /// Sends a small reply at once, and offers a large one.
    pub fn reply(&mut self, call: u64, reply: Bytes, outbox: &mut Outbox) -> io::Result<()> {
        if reply.len() <= SMALL_BYTES {
            return outbox.message(call, reply);
        }
        if self.bytes + reply.len() > BACKLOG_BYTES {
            return Err(io::Error::other("it does not take what it is offered"));
        }
        outbox.offer(call, reply.len());
        self.keep(call, reply);
        Ok(())
    }

    pub fn send_fragment(&mut self, call: u64, outbox: &mut Outbox) -> io::Result<()> {
        let mut rest = self.take(call).ok_or_else(|| invalid("it pulls what was not offered"))?;
        let fragment = rest.split_to(rest.len().min(FRAGMENT_BYTES));
        if !rest.is_empty() {
            self.keep(call, rest);
        }
        outbox.message(call, fragment)
    }

    fn keep(&mut self, call: u64, rest: Bytes) {
        self.bytes += rest.len();
        self.rests.insert(call, rest);
    }

    pub fn take(&mut self, call: u64) -> Option<Bytes> {
        self.rests.remove(&call).inspect(|rest| self.bytes -= rest.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::{join_all, pending};
    use std::cell::Cell;
    use tokio::time::sleep;

    #[tokio::test(start_paused = true)]
    async fn few_bytes_are_in_flight_and_a_stopped_node_holds_up_no_other() {
        let (pulls, in_flight) = (PullLimiter::default(), &Cell::new(0));
        let pull = |bytes| async move {
            in_flight.set(in_flight.get() + bytes);
            assert!(in_flight.get() <= IN_FLIGHT_BYTES);
            sleep(FRAGMENT_TIMEOUT / 10).await;
            in_flight.set(in_flight.get() - bytes);
            Ok(vec![0; bytes].into())
        };
        let sizes = (1..40).map(|it| it * 200_000);
        tokio::select! {
            biased;
            _ = join_all((0..20).map(|_| pulls.fetch(2 * FRAGMENT_BYTES, |_| pending()))) => unreachable!(),
            replies = join_all(sizes.clone().map(|bytes| pulls.fetch(bytes, pull))) => {
                assert!(replies.into_iter().map(|reply| reply.unwrap().len()).eq(sizes));
            }
        }
    }
}

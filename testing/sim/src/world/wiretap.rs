//! A record of what nodes ask of each other, for scripts that count requests and bytes.

use async_trait::async_trait;
use baton_wire::{CallError, Request, Transport, decode_request};
use bytes::Bytes;
use parking_lot::Mutex;
use std::sync::Arc;

/// A request as it was sent, whatever became of it.
pub struct Sent {
    pub to: String,
    pub request: Request,
    pub bytes: usize,
    /// Zero until the reply has come.
    pub reply_bytes: usize,
}

#[derive(Default)]
pub struct Wiretap {
    sent: Mutex<Option<Vec<Arc<Mutex<Sent>>>>>,
    /// Requests to commit a tick wait while a script holds this.
    pub ticks_wait: tokio::sync::Mutex<()>,
    /// Slices take so much longer to reach their holders, whether they are pushed or fetched.
    pub slices_delay: Mutex<Option<std::time::Duration>>,
}

impl Wiretap {
    /// The requests that are sent during `work`, in order.
    pub async fn record(&self, work: impl Future<Output = ()>) -> Vec<Sent> {
        *self.sent.lock() = Some(Vec::new());
        work.await;
        let copy = |sent: Arc<Mutex<Sent>>| {
            let sent = sent.lock();
            Sent { to: sent.to.clone(), request: sent.request.clone(), ..*sent }
        };
        self.sent.lock().take().into_iter().flatten().map(copy).collect()
    }

    pub fn on(self: &Arc<Self>, transport: Arc<dyn Transport>) -> Arc<dyn Transport> {
        Arc::new(Tapped { tap: self.clone(), transport })
    }
}

struct Tapped {
    tap: Arc<Wiretap>,
    transport: Arc<dyn Transport>,
}

#[async_trait]
impl Transport for Tapped {
    async fn exchange(&self, address: &str, bytes: Bytes) -> Result<Bytes, CallError> {
        let noted = self.tap.sent.lock().as_mut().map(|record| {
            let request = decode_request(&bytes).expect("a node has encoded it");
            record.push(Mutex::new(Sent { to: address.into(), request, bytes: bytes.len(), reply_bytes: 0 }).into());
            record[record.len() - 1].clone()
        });
        if noted.as_ref().is_some_and(|sent| matches!(sent.lock().request, Request::CommitTick(_))) {
            drop(self.tap.ticks_wait.lock().await);
        }
        let delay = *self.tap.slices_delay.lock();
        if let Some(delay) = delay
            && matches!(decode_request(&bytes), Ok(Request::PushSlice(_) | Request::FetchSlice(_)))
        {
            tokio::time::sleep(delay).await;
        }
        let reply = self.transport.exchange(address, bytes).await?;
        noted.inspect(|sent| sent.lock().reply_bytes = reply.len());
        Ok(reply)
    }
}

//! Typed calls over a transport that carries bytes.

use crate::{Request, Span};
use async_trait::async_trait;
use baton_catalog::Refusal;
use baton_types::{QueryError, cpu_usage, format, scan::LookupId};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::time::Duration;

/// Why a call to another node gave no result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum CallError {
    /// No reply came. The request may have been carried out, or may yet be.
    #[error("{0}")]
    Unreachable(String),
    /// The coordinator is a standby, so the caller should ask another.
    #[error("this coordinator does not lead")]
    NotLeader,
    /// The catalog refused the change, and nothing happened.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The query is at fault or over a limit; another node would say the same, unless it is `Overloaded`.
    #[error(transparent)]
    Query(#[from] QueryError),
    /// The node could not carry the request out. Trying again, there or elsewhere, may help.
    #[error("{0}")]
    Failed(String),
    /// The node of this name or address runs a release before the previous one.
    #[error(
        "{0} runs a release before 0.3.1, which cannot share a cluster with this one; stop every node, and then start them \
         all with the new binary (docs/guides/upgrading.md)"
    )]
    Outdated(String),
    /// The scan names a table that the node must first be sent, with [`crate::KeepLookup`].
    #[error("the node lacks a look-up table")]
    LacksLookup(LookupId),
}

impl CallError {
    /// The error for a change whose loss would go unnoticed, so that its client must not rely on it yet.
    pub fn unnoted(cause: impl std::fmt::Display) -> Self {
        Self::Failed(format!("the change is committed, but that cannot be noted: {cause}"))
    }
}

/// A callback that is told the size of a large reply before any of it is received, and may refuse it.
pub type AdmitReply<'a> = &'a (dyn Fn(usize) -> Result<(), CallError> + Sync);

/// Carries encoded requests to other nodes: over TCP, or in memory in the simulation.
#[async_trait]
pub trait Transport: Send + Sync + 'static {
    /// Sends a request, and returns its reply whole or not at all. It has no timeout of its own. Dropping the call
    /// cancels the work on the other side.
    async fn exchange(&self, address: &str, request: Bytes) -> Result<Bytes, CallError>;

    /// Like [`Self::exchange`], for a caller that must count the memory of replies. A transport within one process
    /// has nothing to receive, so it need not ask.
    async fn exchange_admitting(&self, address: &str, request: Bytes, _: AdmitReply<'_>) -> Result<Bytes, CallError> {
        self.exchange(address, request).await
    }

    /// What threatens this node's connections, such as a certificate that is about to expire, worded for an operator.
    fn problem(&self) -> Option<String> {
        None
    }
}

/// The listening side of a node. Its future may be dropped at any await, when the caller leaves.
#[async_trait]
pub trait Handler: Send + Sync + 'static {
    /// Returns the reply as [`answer`] encodes it. An `Err` reaches the caller as it is.
    async fn handle(&self, request: Request) -> Result<Bytes, CallError>;
}

impl dyn Handler {
    /// Decodes a request that has arrived, handles it, and returns the encoded reply or error.
    pub async fn respond(&self, request: &[u8]) -> Bytes {
        let reply = match decode_request(request) {
            Ok(request) => {
                let origin = request.origin();
                let span = Span::response(origin.trace, request.name());
                let meter = origin.metered.map(|it| std::sync::Arc::new(crate::unreported::RequestMeter::new(it)) as _);
                let reply = cpu_usage::Payer { account: origin.account, meter }.pay_for(self.handle(request)).await;
                span.end(&reply);
                reply
            }
            Err(error) => Err(error),
        };
        reply.unwrap_or_else(|error| encode(&Err::<(), _>(error)))
    }
}

/// A request, and the type of its reply.
pub trait Call: Into<Request> + Send {
    type Reply: Serialize + DeserializeOwned + Send;
}

/// Encodes the reply to a call of type `C`.
pub fn answer<C: Call>(reply: C::Reply) -> Result<Bytes, CallError> {
    Ok(encode(&Ok::<_, CallError>(reply)))
}

pub fn decode_request(bytes: &[u8]) -> Result<Request, CallError> {
    let mut request =
        format::decode(bytes).map_err(|error| CallError::Failed(format!("an unreadable request: {error}")))?;
    crate::shared_filters::restore(&mut request)?;
    Ok(request)
}

pub(crate) fn encode(message: &impl Serialize) -> Bytes {
    format::encode(message).into()
}

/// Typed calls with a timeout, for every [`Transport`].
pub trait TransportExt: Transport {
    /// Sends a request and decodes its reply. After `time_limit` it gives up with [`CallError::Unreachable`].
    fn call<C: Call>(
        &self,
        address: &str,
        call: C,
        time_limit: Duration,
    ) -> impl Future<Output = Result<C::Reply, CallError>> + Send {
        self.call_admitting(address, call, time_limit, &|_| Ok(()))
    }

    /// As [`Self::call`], but `admit` may refuse a large reply. While it is decoded, a reply takes twice the bytes that
    /// `admit` was told.
    fn call_admitting<C: Call>(
        &self,
        address: &str,
        call: C,
        time_limit: Duration,
        admit: AdmitReply<'_>,
    ) -> impl Future<Output = Result<C::Reply, CallError>> + Send {
        async move {
            let exchange = self.exchange_admitting(address, encode(&call.into()), admit);
            let reply = tokio::time::timeout(time_limit, exchange).await;
            let reply = reply.map_err(|_| CallError::Unreachable(format!("{address} did not answer in time")))??;
            format::decode(&reply)
                .map_err(|error| CallError::Unreachable(format!("{address} gave an unreadable reply: {error}")))?
        }
    }
}

impl<T: Transport + ?Sized> TransportExt for T {}

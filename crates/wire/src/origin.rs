//! For whom a node works, as it travels with a query's requests: the account to charge, and the trace to continue.

use baton_types::AccountId;
use opentelemetry::{
    Context, KeyValue, Value,
    global::{self, BoxedSpan},
    trace::{Span as _, SpanContext, SpanId, SpanKind, Status, TraceContextExt, TraceFlags, TraceId, Tracer},
};
use serde::{Deserialize, Serialize};
use std::{
    fmt::Display,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

/// For whom a request's work is done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// Set unless the query's user is an admin, or there is none. See [`baton_types::cpu_usage`].
    pub account: Option<AccountId>,
    /// Set if the query is traced: the span that the receiver's work belongs to.
    pub trace: Option<TraceContext>,
    /// Set if the query's broker will ask for the CPU time that no reply has told it of. See [`crate::GetUnreportedCpu`].
    #[serde(with = "baton_types::format::Since0_5")]
    pub metered: Option<baton_types::QueryId>,
}

/// Names a span of a trace that is being recorded, as in the W3C's Trace Context.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TraceContext {
    trace_id: [u8; 16],
    span_id: [u8; 8],
}

impl TraceContext {
    /// Parses a `traceparent` header. `None` if that is malformed, or says that the trace is not recorded.
    pub fn from_traceparent(header: &str) -> Option<Self> {
        let fields: Vec<&str> = header.splitn(5, '-').collect();
        let [_version, trace_id, span_id, flags, ..] = fields[..] else { return None };
        let flags = TraceFlags::new(u8::from_str_radix(flags, 16).ok()?);
        let trace_id = TraceId::from_hex(trace_id).ok()?;
        let span_id = SpanId::from_hex(span_id).ok()?;
        Self::of(&SpanContext::new(trace_id, span_id, flags, true, Default::default()))
    }

    fn of(span: &SpanContext) -> Option<Self> {
        let context = Self { trace_id: span.trace_id().to_bytes(), span_id: span.span_id().to_bytes() };
        (span.is_valid() && span.is_sampled()).then_some(context)
    }

    fn as_parent(self) -> Context {
        let (trace_id, span_id) = (TraceId::from_bytes(self.trace_id), SpanId::from_bytes(self.span_id));
        let span = SpanContext::new(trace_id, span_id, TraceFlags::SAMPLED, true, Default::default());
        Context::new().with_remote_span_context(span)
    }
}

/// A query is traced of the broker's own accord if its random id is below this.
static TRACED_BELOW: AtomicU64 = AtomicU64::new(0);

/// Sets the share of queries, from 0 to 1, that are traced although their client did not ask for it.
pub fn set_traced_share(share: f64) {
    TRACED_BELOW.store((share * u64::MAX as f64) as u64, Relaxed);
}

/// A step of a query, which ends when this is dropped. For a query that is not traced it is empty, and costs nothing.
#[derive(Default)]
pub struct Span(Option<BoxedSpan>);

impl Span {
    /// The span of a whole query. It continues the client's trace, or else begins one for a share of all queries.
    pub fn of_query(client: Option<TraceContext>, id: baton_types::QueryId) -> Self {
        match client {
            Some(parent) => Self::start("query", SpanKind::Server, &parent.as_parent()),
            None if id.0 < TRACED_BELOW.load(Relaxed) => Self::start("query", SpanKind::Server, &Context::new()),
            None => Self::default(),
        }
    }

    /// The span of a step that runs on the same node as its `parent`.
    pub fn step(parent: Option<TraceContext>, name: &'static str) -> Self {
        Self::child(parent, name, SpanKind::Internal)
    }

    /// The span of a wait for another node.
    pub fn request(parent: Option<TraceContext>, name: &'static str) -> Self {
        Self::child(parent, name, SpanKind::Client)
    }

    /// The span of the work on another node's request.
    pub(crate) fn response(parent: Option<TraceContext>, name: &'static str) -> Self {
        Self::child(parent, name, SpanKind::Server)
    }

    fn child(parent: Option<TraceContext>, name: &'static str, kind: SpanKind) -> Self {
        parent.map_or_else(Self::default, |parent| Self::start(name, kind, &parent.as_parent()))
    }

    fn start(name: &'static str, kind: SpanKind, parent: &Context) -> Self {
        let tracer = global::tracer("baton");
        let span = tracer.span_builder(name).with_kind(kind).start_with_context(&tracer, parent);
        // The span does not record on a node that exports no traces.
        Self(span.is_recording().then_some(span))
    }

    /// The context that this span's children take as their parent.
    pub fn context(&self) -> Option<TraceContext> {
        TraceContext::of(self.0.as_ref()?.span_context())
    }

    /// Sets an attribute. `value` is called only if the query is traced.
    pub fn set<V: Into<Value>>(&mut self, key: &'static str, value: impl FnOnce() -> V) {
        if let Some(span) = &mut self.0 {
            span.set_attribute(KeyValue::new(key, value()));
        }
    }

    /// Ends the span with a status. A span that is dropped instead, as the loser of a hedge is, has no status.
    pub fn end<T>(self, outcome: &Result<T, impl Display>) {
        if let Some(mut span) = self.0 {
            span.set_status(outcome.as_ref().map_or_else(|error| Status::error(error.to_string()), |_| Status::Ok));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_valid_traceparent_of_a_recorded_trace_is_continued() {
        let header = |flags| format!("00-{}-{}-{flags}", "ab".repeat(16), "cd".repeat(8));
        let expected = TraceContext { trace_id: [0xab; 16], span_id: [0xcd; 8] };
        assert_eq!(TraceContext::from_traceparent(&header("01")), Some(expected));
        for refused in [header("00"), header("zz"), "00-0-0-01".into(), "00-é".into(), String::new()] {
            assert_eq!(TraceContext::from_traceparent(&refused), None, "{refused}");
        }
    }
}

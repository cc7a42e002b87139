//! The part of etcd's v3 API that we use, with the field numbers of its `rpc.proto`. Written out, it needs no `protoc`.

use bytes::Bytes;
use prost::{Message, Oneof};

/// A request of the `etcdserverpb.KV` service.
pub trait Call: Message + Clone + 'static {
    const PATH: &str;
    type Response: Message + Default + 'static;

    fn header(response: &Self::Response) -> Option<Header>;
}

macro_rules! calls {
    ($($request:ident -> $response:ident;)*) => {$(
        impl Call for $request {
            const PATH: &str = concat!("/etcdserverpb.KV/", stringify!($request));
            type Response = $response;

            fn header(response: &$response) -> Option<Header> {
                response.header
            }
        }
    )*};
}

calls! {
    Range -> RangeResponse;
    Put -> Done;
    DeleteRange -> Done;
    Txn -> TxnResponse;
    Compact -> Done;
}

#[derive(Clone, Copy, Message)]
pub struct Header {
    #[prost(uint64, tag = 1)]
    pub cluster_id: u64,
    #[prost(int64, tag = 3)]
    pub revision: i64,
}

#[derive(Clone, Message)]
pub struct Done {
    #[prost(message, tag = 1)]
    pub header: Option<Header>,
}

/// A linearizable read of the keys from `key` up to `end`. If `end` is empty, it reads only `key`.
#[derive(Clone, Message)]
pub struct Range {
    #[prost(string, tag = 1)]
    pub key: String,
    #[prost(string, tag = 2)]
    pub end: String,
}

#[derive(Clone, Message)]
pub struct RangeResponse {
    #[prost(message, tag = 1)]
    pub header: Option<Header>,
    #[prost(message, repeated, tag = 2)]
    pub entries: Vec<Entry>,
}

#[derive(Clone, Message)]
pub struct Entry {
    #[prost(string, tag = 1)]
    pub key: String,
    #[prost(bytes = "bytes", tag = 5)]
    pub value: Bytes,
}

#[derive(Clone, Message)]
pub struct Put {
    #[prost(string, tag = 1)]
    pub key: String,
    #[prost(bytes = "bytes", tag = 2)]
    pub value: Bytes,
}

#[derive(Clone, Message)]
pub struct DeleteRange {
    #[prost(string, tag = 1)]
    pub key: String,
    #[prost(string, tag = 2)]
    pub end: String,
}

#[derive(Clone, Message)]
pub struct Compact {
    #[prost(int64, tag = 1)]
    pub revision: i64,
}

/// A transaction. One that only reads is linearizable too, and sees a single revision.
#[derive(Clone, Message)]
pub struct Txn {
    #[prost(message, tag = 1)]
    pub condition: Option<Equals>,
    #[prost(message, repeated, tag = 2)]
    pub then: Vec<Operation>,
}

#[derive(Clone, Message)]
pub struct TxnResponse {
    #[prost(message, tag = 1)]
    pub header: Option<Header>,
    #[prost(bool, tag = 2)]
    pub succeeded: bool,
    #[prost(message, repeated, tag = 3)]
    pub outcomes: Vec<Outcome>,
}

/// etcd's `ResponseOp`.
#[derive(Clone, Message)]
pub struct Outcome {
    #[prost(message, tag = 1)]
    pub range: Option<RangeResponse>,
}

/// etcd's `Compare`, whose default is to test for equality.
#[derive(Clone, Message)]
pub struct Equals {
    #[prost(int32, tag = 2)]
    target: i32,
    #[prost(string, tag = 3)]
    key: String,
    #[prost(oneof = "Expected", tags = "4, 7")]
    expected: Option<Expected>,
}

#[derive(Clone, Oneof)]
enum Expected {
    #[prost(int64, tag = 4)]
    Version(i64),
    #[prost(bytes = "bytes", tag = 7)]
    Value(Bytes),
}

impl Equals {
    pub fn absent(key: String) -> Self {
        Self { target: 0, key, expected: Some(Expected::Version(0)) }
    }

    pub fn value(key: String, value: Bytes) -> Self {
        Self { target: 3, key, expected: Some(Expected::Value(value)) }
    }
}

#[derive(Clone, Message)]
pub struct Operation {
    #[prost(message, tag = 1)]
    range: Option<Range>,
    #[prost(message, tag = 2)]
    put: Option<Put>,
}

impl Operation {
    pub fn range(range: Range) -> Self {
        Self { range: Some(range), put: None }
    }

    pub fn put(key: String, value: Bytes) -> Self {
        Self { range: None, put: Some(Put { key, value }) }
    }
}

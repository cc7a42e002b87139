//! What a call costs, at both ends together: `cargo run --release -p baton-wire --example round_trip`.

use async_trait::async_trait;
use baton_testkit::cpu_time;
use baton_types::{Offset, Partition, TableId};
use baton_wire::*;
use bytes::Bytes;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{net::TcpListener, runtime, task::JoinSet};

static FILLER: [u8; 16 << 20] = [7; 16 << 20];
const REQUEST_BYTES: usize = 300;

/// Replies with as many bytes as the table's number says.
struct Node;

#[async_trait]
impl Handler for Node {
    async fn handle(&self, request: Request) -> Result<Bytes, CallError> {
        let Request::AppendLog(call) = request else { return Err(request.misdirected()) };
        let batches = vec![Bytes::from_static(&FILLER[..call.table.0 as usize])];
        answer::<FetchLog>(LogReply::Batches {
            routed_over: 0,
            times: Vec::new(),
            log: Default::default(),
            writer: Default::default(),
            first: Offset(0),
            batches,
            end: Offset(0),
        })
    }
}

/// Returns the time that each call took.
async fn keep_calling(transport: Arc<dyn Transport>, address: String, reply_bytes: u32) -> Vec<Duration> {
    let (until, mut times) = (Instant::now() + Duration::from_secs(2), Vec::new());
    while let start = Instant::now()
        && start < until
    {
        let records = Bytes::from_static(&FILLER[..REQUEST_BYTES]);
        let request = Request::from(AppendLog {
            user: None,
            user_mark: 0,
            own_producer: None,
            refusal: None,
            sender: None,
            saved: None,
            table: TableId(reply_bytes.into()),
            partition: Partition(0),
            once: None,
            records,
        });
        transport.exchange(&address, baton_types::format::encode(&request).into()).await.unwrap();
        times.push(start.elapsed());
    }
    times
}

async fn measure(transport: Arc<dyn Transport>, address: &str) {
    for (callers, reply_bytes, beside_bulk) in
        [(1, 2_000, false), (8, 2_000, false), (64, 2_000, false), (2, 16 << 20, false), (1, 2_000, true)]
    {
        let call = |bytes| keep_calling(transport.clone(), address.into(), bytes);
        let (cpu, bulk) = (cpu_time(), JoinSet::from_iter((0..2).filter(|_| beside_bulk).map(|_| call(16 << 20))));
        let mut times = JoinSet::from_iter((0..callers).map(|_| call(reply_bytes))).join_all().await.concat();
        bulk.join_all().await;
        times.sort();
        let (calls, cpu) = (times.len(), (cpu_time() - cpu) / times.len() as u32);
        let cost = if beside_bulk { "beside 16 MiB replies".into() } else { format!("{cpu:.1?} of CPU each") };
        let (median, p99) = (times[calls / 2], times[calls * 99 / 100]);
        println!(
            "{callers} callers, {reply_bytes} B: {} calls/s, {cost}, median {median:.1?}, p99 {p99:.1?}",
            calls / 2
        );
    }
}

fn main() {
    let [server, client] =
        [(); 2].map(|()| runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap());
    let listener = server.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    server.spawn(serve(listener, Arc::new(Node)));
    client.block_on(measure(Arc::new(TcpTransport::default()), &address));
}

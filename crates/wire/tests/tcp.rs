//! The TCP transport over real sockets.

use async_trait::async_trait;
use baton_catalog::LogIdentity;
use baton_types::{ClusterId, Membership, Offset, Partition, TableId};
use baton_wire::*;
use bytes::Bytes;
use futures::future::join_all;
use std::{sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinHandle,
};

const TIMEOUT: Duration = Duration::from_secs(120);

/// Answers a fetch with as many bytes as its offset says, never answers `GetStatus`, and panics on a release.
#[derive(Default)]
struct Node {
    stuck: watch::Sender<usize>,
}

struct Stuck<'a>(&'a Node);

impl Drop for Stuck<'_> {
    fn drop(&mut self) {
        self.0.stuck.send_modify(|stuck| *stuck -= 1);
    }
}

#[async_trait]
impl Handler for Node {
    async fn handle(&self, request: Request) -> Result<Bytes, CallError> {
        match request {
            Request::Ping(_) => answer::<Ping>(()),
            Request::AppendLog(call) => answer::<AppendLog>(Ok(Offset(0)..Offset(call.records.len() as u64))),
            Request::FetchLog(FetchLog { from, .. }) => {
                let batches = vec![filler(from.0)];
                answer::<FetchLog>(LogReply::Batches {
                    routed_over: 0,
                    times: Vec::new(),
                    log: LogIdentity(0),
                    writer: LogIdentity(0),
                    first: from,
                    batches,
                    end: from,
                })
            }
            Request::GetStatus(_) => {
                self.stuck.send_modify(|stuck| *stuck += 1);
                let _stuck = Stuck(self);
                std::future::pending().await
            }
            Request::ReleaseLog(_) => panic!("on purpose"),
            other => Err(other.misdirected()),
        }
    }
}

impl Node {
    async fn until_stuck(&self, count: usize) {
        self.stuck.subscribe().wait_for(|stuck| *stuck == count).await.unwrap();
    }
}

fn filler(size: u64) -> Bytes {
    (0..size).map(|at| (at % 251 + size) as u8).collect()
}

fn fetch(size: u64) -> FetchLog {
    FetchLog { table: TableId(0), partition: Partition(0), from: Offset(size), expected: None }
}

async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

async fn start() -> (Arc<Node>, String, JoinHandle<()>) {
    let (node, (listener, address)) = (Arc::new(Node::default()), listen().await);
    (node.clone(), address, tokio::spawn(serve(listener, node)))
}

fn unreachable<T>(outcome: Result<T, CallError>) -> String {
    let Err(CallError::Unreachable(why)) = outcome else { panic!("the call did not fail as unreachable") };
    why
}

#[tokio::test(flavor = "multi_thread")]
async fn every_caller_gets_its_own_reply_while_others_leave() {
    let ((_, address, _), transport) = (start().await, TcpTransport::default());
    let (address, transport) = (&address, &transport);
    join_all((0..10_000).map(|call| async move {
        let size = if call % 251 == 0 { call * 300 } else { call % 700 };
        let time_limit = if call % 3 == 0 { Duration::from_millis(call % 40) } else { TIMEOUT };
        let append = AppendLog {
            table: TableId(0),
            partition: Partition(0),
            once: None,
            records: filler(size),
            user: None,
            user_mark: 0,
            own_producer: None,
            refusal: None,
            sender: None,
            saved: None,
        };
        match tokio::join!(
            transport.call(address, fetch(size), time_limit),
            transport.call(address, append, time_limit)
        ) {
            (Ok(LogReply::Batches { batches, .. }), Ok(Ok(sent))) => {
                assert!(batches == [filler(size)] && sent.end.0 == size)
            }
            _ => assert_ne!(time_limit, TIMEOUT),
        }
    }))
    .await;
}

#[tokio::test]
async fn a_large_reply_is_received_only_if_its_caller_admits_its_size() {
    let ((_, address, _), transport) = (start().await, TcpTransport::default());
    let refusal = CallError::Failed("no room".into());
    let admit = |bytes| if bytes > 2_000_000 { Err(refusal.clone()) } else { Ok(()) };
    assert_eq!(
        transport.call_admitting(&address, fetch(3_000_000), TIMEOUT, &admit).await.err(),
        Some(refusal.clone())
    );
    assert!(transport.call_admitting(&address, fetch(1_500_000), TIMEOUT, &admit).await.is_ok());
}

#[tokio::test]
async fn work_is_cancelled_when_its_caller_leaves() {
    let ((node, address, _), transport) = (start().await, TcpTransport::default());
    tokio::select! {
        _ = transport.call(&address, GetStatus, TIMEOUT) => unreachable!(),
        () = node.until_stuck(1) => {}
    }
    node.until_stuck(0).await;
    transport.call(&address, Ping, TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn a_panic_fails_only_its_own_call() {
    let ((_, address, _), transport) = (start().await, TcpTransport::default());
    let release = ReleaseLog { table: TableId(0), partition: Partition(0), before: Offset(0), expected: None };
    let outcomes = tokio::join!(transport.call(&address, release, TIMEOUT), transport.call(&address, Ping, TIMEOUT));
    assert!(matches!(outcomes, (Err(CallError::Failed(_)), Ok(()))));
}

#[tokio::test]
async fn calls_fail_while_a_node_is_down_and_work_when_it_is_back() {
    let ((node, address, server), transport) = (start().await, TcpTransport::default());
    let stop = async {
        node.until_stuck(1).await;
        server.abort();
        server.await.unwrap_err();
    };
    unreachable(tokio::join!(transport.call(&address, GetStatus, TIMEOUT), stop).0);
    assert!(unreachable(transport.call(&address, Ping, TIMEOUT).await).contains("refused"));
    tokio::spawn(serve(TcpListener::bind(&address).await.unwrap(), node));
    transport.call(&address, Ping, TIMEOUT).await.unwrap();
}

/// Passes on all requests and `reply_bytes` of the replies. Then it hangs up, or keeps both ends waiting.
async fn proxy(to: String, reply_bytes: u64, hang_up: bool) -> String {
    let (listener, address) = listen().await;
    tokio::spawn(async move {
        loop {
            let (mut near, mut far) = (listener.accept().await.unwrap().0, TcpStream::connect(&to).await.unwrap());
            tokio::spawn(async move {
                let ((mut requests, mut to_near), (replies, mut to_far)) = (near.split(), far.split());
                let mut replies = replies.take(reply_bytes);
                tokio::select! {
                    _ = copy(&mut requests, &mut to_far) => {}
                    _ = copy(&mut replies, &mut to_near) => {}
                }
                if !hang_up {
                    std::future::pending::<()>().await;
                }
            });
        }
    });
    address
}

#[tokio::test]
async fn a_reply_that_breaks_off_is_an_error() {
    let (address, transport) = (proxy(start().await.1, 500_000, true).await, TcpTransport::default());
    unreachable(transport.call(&address, fetch(1_000_000), TIMEOUT).await);
    transport.call(&address, fetch(400_000), TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn both_ends_give_up_a_silent_connection_but_not_a_slow_call() {
    let ((slow, slow_address, _), (node, direct, _)) = (start().await, start().await);
    let (address, transport) = (proxy(direct, 9, false).await, TcpTransport::default());
    let silent = async {
        assert!(unreachable(transport.call(&address, GetStatus, TIMEOUT).await).contains("silent"));
        node.until_stuck(0).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(*slow.stuck.borrow(), 1);
    };
    tokio::select! {
        _ = transport.call(&slow_address, GetStatus, TIMEOUT) => panic!("a slow call was given up"),
        () = silent => {}
    }
}

#[tokio::test]
async fn strangers_and_other_versions_are_refused_with_the_reason() {
    for (greeting, reason) in [(b"BATON\n\xff\x00", "a release that is too new"), (b"HTTP/1.1", "not a Baton node")] {
        let ((listener, address), transport) = (listen().await, TcpTransport::default());
        let stranger = async {
            let mut stream = listener.accept().await.unwrap().0;
            stream.write_all(greeting).await.unwrap();
            stream
        };
        assert!(unreachable(tokio::join!(transport.call(&address, Ping, TIMEOUT), stranger).0).contains(reason));
    }
}

#[tokio::test]
async fn nodes_of_another_cluster_or_of_a_restored_copy_are_refused() {
    let member = |cluster, token| Credentials {
        membership: Some(Membership { cluster: ClusterId(cluster), token }),
        ..Credentials::default()
    };
    let (listener, address) = listen().await;
    tokio::spawn(serve_with(listener, member(1, 1), Arc::new(Node::default())));
    assert_eq!(TcpTransport::new(member(1, 1)).call(&address, Ping, TIMEOUT).await, Ok(()));
    for (stranger, reason) in [(member(2, 1), "belongs to cluster 0000000000000001"), (member(1, 2), "another copy")] {
        let told = unreachable(TcpTransport::new(stranger).call(&address, Ping, TIMEOUT).await);
        assert!(told.contains(reason) && told.contains("--coordinators"), "{told}");
    }
}

//! What both logs promise, and then what each must do on its own.

mod builtin;
mod kafka;

use async_trait::async_trait;
use baton_catalog::LogIdentity;
use baton_log::{Fetched, Log, LogError, Place, Reader, Stream};
use baton_types::{Offset, Partition};
use bytes::Bytes;
use std::{ops::Range, time::Duration};
use tokio::time::{sleep, timeout};

const TIMEOUT: Duration = Duration::from_secs(180);

type Records = Vec<(Offset, Bytes)>;

/// A log with one stream of at least three partitions.
#[async_trait]
trait Subject: Send + Sync {
    fn log(&self) -> &dyn Log;
    fn stream(&self) -> Stream;
    async fn produce(&self, partition: u32, records: Vec<Bytes>) -> Records;
    async fn drop_before(&self, partition: u32, offset: Offset);
    async fn crash_and_restart(&mut self);
    async fn start_over(&mut self);

    fn reader(&self, partition: u32, from: u64, expected: Option<LogIdentity>) -> Box<dyn Reader> {
        self.log().reader(&self.stream(), Partition(partition), Place::at(Offset(from), expected))
    }
}

fn events(numbers: Range<u64>) -> Vec<Bytes> {
    numbers.map(|n| format!("{{\"n\":{n},\"pad\":\"{}\"}}", "x".repeat(n as usize % 400)).into()).collect()
}

/// The next outcome other than "try again".
async fn fetch(reader: &mut dyn Reader) -> Result<Fetched, LogError> {
    let attempts = async {
        loop {
            match reader.fetch().await {
                Err(LogError::Unavailable(_) | LogError::Throttled) => sleep(Duration::from_millis(20)).await,
                outcome => return outcome,
            }
        }
    };
    timeout(TIMEOUT, attempts).await.expect("the log stayed unavailable")
}

/// Reads exactly `offsets`, and checks that the fetches join up.
async fn read(reader: &mut dyn Reader, offsets: Range<u64>) -> (Records, LogIdentity) {
    let (mut records, mut at) = (Vec::new(), Offset(offsets.start));
    let fetches = async {
        loop {
            let fetched = fetch(reader).await.unwrap();
            assert!(fetched.offsets.start == at && fetched.offsets.end <= fetched.end);
            assert!(fetched.records.iter().all(|(offset, _)| fetched.offsets.contains(offset)));
            at = fetched.offsets.end;
            records.extend(fetched.records);
            if at.0 >= offsets.end {
                return fetched.log;
            }
        }
    };
    let log = timeout(TIMEOUT, fetches).await.expect("the reader did not reach the end");
    assert_eq!(at.0, offsets.end);
    (records, log)
}

/// Expects a loss before any record, and that it is said again. Returns where to resume.
async fn lost(reader: &mut dyn Reader) -> (u64, LogIdentity) {
    let fetches = async {
        loop {
            match fetch(reader).await {
                Err(LogError::Lost { resume, log, .. }) => return (resume.0, log),
                outcome => assert!(outcome.unwrap().offsets.is_empty(), "the reader went on past a loss"),
            }
        }
    };
    let loss = timeout(TIMEOUT, fetches).await.expect("no loss was reported");
    assert!(matches!(fetch(reader).await, Err(LogError::Lost { .. })));
    loss
}

async fn common_promises(subject: &mut dyn Subject) {
    // Partitions are apart, and replay from any offset.
    let mut sent = subject.produce(0, events(0..30_000)).await;
    let other = subject.produce(1, vec![Bytes::new(), vec![0xff; 700_000].into()]).await;
    assert!(read(&mut *subject.reader(1, 0, None), 0..2).await.0 == other);
    assert!(read(&mut *subject.reader(0, 12_345, None), 12_345..30_000).await.0 == sent[12_345..]);
    assert!(fetch(&mut *subject.reader(2, 0, None)).await.unwrap().offsets.is_empty());

    // A fetch that is dropped consumes nothing.
    let (mut live, mut seen) = (subject.reader(0, 0, None), Vec::new());
    for time_limit in (0..).map(|attempt| Duration::from_micros(attempt * 50)) {
        if let Ok(fetched) = timeout(time_limit, fetch(&mut *live)).await {
            seen.extend(fetched.unwrap().records);
        }
        if seen.len() >= sent.len() {
            break;
        }
    }
    assert!(seen == sent);

    // A crash loses nothing, for a reader that lives through it or one that starts after it.
    let log = fetch(&mut *live).await.unwrap().log;
    sent.extend(subject.produce(0, events(0..10)).await);
    subject.crash_and_restart().await;
    sent.extend(subject.produce(0, events(10..20)).await);
    assert!(read(&mut *live, 30_000..30_020).await.0 == sent[30_000..]);
    let (again, log) = read(&mut *subject.reader(0, 30_000, Some(log)), 30_000..30_020).await;
    assert!(again == sent[30_000..]);

    // Offsets outside the log are lost, never reset.
    subject.drop_before(0, Offset(30_000)).await;
    assert_eq!(lost(&mut *subject.reader(0, 5, Some(log))).await.0, 30_000);
    // Without bookmarks no record is known to have been read, so none is passed over.
    assert_eq!(lost(&mut *subject.reader(0, 40_000, None)).await.0, 30_000);

    // So are those of a log that started over, even when it has grown past them.
    subject.start_over().await;
    let fresh = subject.produce(0, events(1..30_101)).await;
    let (resume, new_log) = lost(&mut *live).await;
    assert_eq!(lost(&mut *subject.reader(0, 30_020, Some(log))).await, (0, new_log));
    assert!(read(&mut *subject.reader(0, resume, Some(new_log)), 0..30_100).await.0 == fresh);
}

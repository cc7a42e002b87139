use super::*;
use baton_log::Logs;
use baton_testkit::Kafka;
use baton_types::{Env, SystemEnv};
use baton_wire::TcpTransport;
use std::sync::Arc;
use tokio::task::block_in_place;

struct Broker {
    kafka: Kafka,
    logs: Logs,
    topic: &'static str,
}

impl Broker {
    fn start(topic: &'static str) -> Self {
        let kafka = Kafka::start();
        kafka.create_topic(topic, 3);
        Self { kafka, logs: Logs::new(Arc::new(TcpTransport::default()), None), topic }
    }

    fn send(&self, producer: &baton_testkit::Producer, partition: u32, records: Vec<Bytes>) -> Records {
        producer.send(self.topic, partition, &records).into_iter().map(Offset).zip(records).collect()
    }
}

#[async_trait]
impl Subject for Broker {
    fn log(&self) -> &dyn Log {
        &self.logs
    }

    fn stream(&self) -> Stream {
        Stream::kafka(self.kafka.address(), self.topic)
    }

    async fn produce(&self, partition: u32, records: Vec<Bytes>) -> Records {
        block_in_place(|| self.send(&self.kafka.producer(&[]), partition, records))
    }

    async fn drop_before(&self, partition: u32, offset: Offset) {
        self.kafka.delete_records_before(self.topic, partition, offset.0);
    }

    async fn crash_and_restart(&mut self) {
        self.kafka.restart();
    }

    async fn start_over(&mut self) {
        self.kafka.delete_topic(self.topic);
        self.kafka.create_topic(self.topic, 3);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keeps_the_common_promises() {
    common_promises(&mut Broker::start("common")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_every_kind_of_producer_and_new_partitions() {
    let broker = Broker::start("kinds");

    let mut sent = Vec::new();
    for codec in ["none", "gzip", "snappy", "lz4", "zstd"] {
        sent.extend(broker.send(&broker.kafka.producer(&[("compression.type", codec)]), 0, events(0..2_000)));
    }
    assert!(read(&mut *broker.reader(0, 1_001, None), 1_001..10_000).await.0 == sent[1_001..]);

    // Each transaction ends with a marker, which takes an offset.
    let (producer, mut reader) = (broker.kafka.producer(&[("transactional.id", "t")]), broker.reader(1, 0, None));
    let transaction = |numbers| {
        producer.begin();
        broker.send(&producer, 1, events(numbers))
    };
    let first = transaction(0..5);
    producer.commit();
    assert!(read(&mut *reader, 0..6).await.0 == first);
    transaction(5..10);
    producer.abort();
    assert!(read(&mut *reader, 6..12).await.0.is_empty());
    let open = transaction(10..15);
    let behind = broker.produce(1, events(15..16)).await;
    for _ in 0..10 {
        assert!(fetch(&mut *reader).await.unwrap().offsets.is_empty());
    }
    producer.commit();
    let last = [open, behind].concat();
    assert!(read(&mut *reader, 12..19).await.0 == last);
    assert!(read(&mut *broker.reader(1, 0, None), 0..19).await.0 == [first, last.clone()].concat());
    assert!(read(&mut *broker.reader(1, 8, None), 8..19).await.0 == last);

    assert_eq!(broker.logs.describe(&broker.stream()).await.map(|(_, count)| count), Ok(3));
    let mut early = broker.reader(4, 0, None);
    assert!(fetch(&mut *early).await.unwrap().offsets.is_empty());
    broker.kafka.grow_topic(broker.topic, 5);
    assert_eq!(broker.logs.describe(&broker.stream()).await.map(|(_, count)| count), Ok(5));
    let added = broker.produce(4, events(0..3)).await;
    assert!(read(&mut *early, 0..3).await.0 == added);

    let absent = Stream::kafka(broker.kafka.address(), "absent");
    assert!(broker.logs.describe(&absent).await.unwrap_err().to_string().contains("Unknown topic"));
}

#[tokio::test(flavor = "multi_thread")]
async fn partitions_take_turns_when_there_is_memory_for_only_one() {
    let mut broker = Broker::start("turns");
    broker.logs = Logs::new(Arc::new(TcpTransport::default()), None).with_kafka_memory(1 << 20);
    let long = || (0..1_500).map(|i| Bytes::from(format!("{i:010}").repeat(1_000))).collect();
    let sent = [broker.produce(0, long()).await, broker.produce(1, long()).await];
    let (mut first, mut second) = (broker.reader(0, 0, None), broker.reader(1, 0, None));

    // The first takes the only turn and is then left alone, so it must give the turn up, and later go on where it was.
    let mut begun = Vec::new();
    while begun.is_empty() {
        begun = fetch(&mut *first).await.unwrap().records;
    }
    assert!(read(&mut *second, 0..1_500).await.0 == sent[1]);
    begun.extend(read(&mut *first, begun.len() as u64..1_500).await.0);
    assert!(begun == sent[0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fetch_is_bounded_in_bytes_however_well_its_records_compress() {
    const RECORD_BYTES: usize = 900_000;
    let broker = Broker::start("compressed");
    let records = vec![Bytes::from(vec![b'x'; RECORD_BYTES]); 40];
    let sent = broker.send(&broker.kafka.producer(&[("compression.type", "gzip")]), 0, records);
    let (mut reader, mut seen) = (broker.reader(0, 0, None), Vec::new());
    while seen.len() < sent.len() {
        let fetched = fetch(&mut *reader).await.unwrap();
        assert!(fetched.records.len() <= baton_log::FETCH_BYTES.div_ceil(RECORD_BYTES));
        seen.extend(fetched.records);
    }
    assert!(seen == sent);
}

#[tokio::test(flavor = "multi_thread")]
async fn replies_that_are_inflated_in_part_lose_nothing_and_an_oversized_record_is_cut() {
    let broker = Broker::start("inflated");
    for (codec, partition) in ["gzip", "lz4", "zstd"].into_iter().zip(0..) {
        let producer = broker.kafka.producer(&[("compression.type", codec)]);
        let mut sent = broker.send(&producer, partition, (0..60).map(|byte| vec![byte; 500_000].into()).collect());
        let producer = broker.kafka.producer(&[("compression.type", codec), ("message.max.bytes", "1000000000")]);
        sent.extend(broker.send(&producer, partition, vec![vec![b'x'; 110_000_000].into(), "last".into()]));
        sent[60].1.truncate((1 << 20) + 1);
        assert!(read(&mut *broker.reader(partition, 0, None), 0..62).await.0 == sent, "{codec}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sample_steps_back_over_aborted_transactions_whatever_sizes_the_operator_has_set() {
    let broker = Broker::start("sampled");
    broker.kafka.grow_topic(broker.topic, 6);
    let large = broker.kafka.producer(&[("compression.type", "lz4"), ("message.max.bytes", "10485760")]);
    broker.send(&large, 5, vec![vec![b'x'; 8 << 20].into()]);
    let committed = broker.produce(5, events(0..300)).await;
    let producer = broker.kafka.producer(&[("transactional.id", "t")]);
    producer.begin();
    for partition in 0..6 {
        broker.send(&producer, partition, events(0..5_000));
    }
    producer.abort();
    read(&mut *broker.reader(5, 301, None), 301..5_302).await;

    for (key, value) in [("client.id", "baton"), ("message.max.bytes", "10485760"), ("fetch.max.bytes", "100000")] {
        let logs = Logs::new(Arc::new(TcpTransport::default()), None).with_kafka(vec![(key.into(), value.into())]);
        let sample = logs.sample(&broker.stream(), 100).await.unwrap();
        assert!(sample.iter().map(|(record, _)| record).eq(committed[200..].iter().map(|(_, record)| record)), "{key}");
        assert_eq!(logs.sample(&broker.stream(), 1_000).await.unwrap()[0].0.len(), 8 << 20);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_resume_under_a_quota_that_is_smaller_than_what_they_verify() {
    const PARTITIONS: u32 = 4;
    const RECORDS: u64 = 4_000;
    let broker = Broker::start("quota");
    broker.kafka.grow_topic(broker.topic, PARTITIONS);
    broker.kafka.set_quota("limited", 1 << 20);
    let client = vec![("client.id".into(), "limited".into())];
    let limited = Logs::new(Arc::new(TcpTransport::default()), None).with_kafka(client);
    let mut readers = Vec::new();
    for partition in 0..PARTITIONS {
        broker.produce(partition, vec![vec![b'x'; 1_000].into(); RECORDS as usize]).await;
        let (mut reader, mut place) = (broker.reader(partition, 0, None), Place::at(Offset(0), None));
        while place.next < Offset(RECORDS) {
            let fetched = fetch(&mut *reader).await.unwrap();
            fetched.bookmark.into_iter().for_each(|bookmark| place.bookmarks.push(bookmark));
            place.next = fetched.offsets.end;
        }
        let new = broker.produce(partition, events(0..1)).await;
        readers.push((limited.reader(&broker.stream(), Partition(partition), place), new));
    }

    // Any other error would mean that a reader has given up, and verifies the log all over again.
    let resume = async |(mut reader, new): (Box<dyn Reader>, Records)| {
        let mut was_throttled = false;
        loop {
            match reader.fetch().await.map(|fetched| fetched.records) {
                Err(LogError::Throttled) => was_throttled = true,
                Ok(records) if records.is_empty() => {}
                records => {
                    assert_eq!(records, Ok(new));
                    return was_throttled;
                }
            }
        }
    };
    let resumed = timeout(TIMEOUT, futures::future::join_all(readers.into_iter().map(resume))).await;
    assert!(resumed.expect("they never resumed").contains(&true));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gap_in_place_of_the_last_record_is_a_loss_unless_the_topic_is_compacted() {
    let mut broker = Broker::start("plain");
    broker.kafka.create_topic_on("compacted", &[&[1], &[1]], &[("cleanup.policy", "compact")]);
    let producer = broker.kafka.producer(&[("transactional.id", "t")]).with_keys(100).with_timestamp(SystemEnv.now());
    for topic in ["plain", "compacted"] {
        broker.topic = topic;
        // Partition 1 stands for partition 0 after a restore: one other record, and then only a marker and aborted ones.
        producer.begin();
        broker.send(&producer, 0, events(0..4));
        broker.send(&producer, 1, events(4..5));
        producer.commit();
        producer.begin();
        broker.send(&producer, 1, events(5..10));
        producer.abort();
        read(&mut *broker.reader(1, 0, None), 0..8).await;

        let (mut reader, mut place) = (broker.reader(0, 0, None), Place::default());
        while place.next < Offset(5) {
            let Ok(fetched) = reader.fetch().await else { continue };
            place.next = fetched.offsets.end;
            fetched.bookmark.into_iter().for_each(|bookmark| place.bookmarks.push(bookmark));
        }
        let mut reader = broker.logs.reader(&broker.stream(), Partition(1), place);
        let resume = loop {
            match reader.fetch().await {
                Err(LogError::Unavailable(_)) => {}
                Err(LogError::Lost { resume, .. }) => break Some(resume),
                other => break other.map(|_| None).unwrap(),
            }
        };
        assert_eq!(resume, (topic == "plain").then_some(Offset(0)), "{topic}");
    }
}

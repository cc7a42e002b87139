//! Producing to Kafka.
//!
//! librdkafka creates the topic and finds its leaders. It spends microseconds on each record that it is given, several
//! times what making the record takes. So whole batches are encoded in [`batch`] and sent here, by two of Kafka's requests.

mod batch;

pub use batch::Batch;

use crate::client::{Failure, TIMEOUT};
use anyhow::{Context, bail};
use bytes::{Buf, BufMut, Bytes};
use rdkafka::{
    ClientConfig,
    admin::{AdminClient, AdminOptions, NewTopic, TopicReplication},
    client::DefaultClientContext,
    error::RDKafkaErrorCode::{self, *},
    types::RDKafkaRespErr,
};
use std::sync::Arc;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

/// The key and the version of each request. These versions are read by Kafka 0.11 and all later ones.
const PRODUCE: [i16; 2] = [0, 3];
const INIT_PRODUCER_ID: [i16; 2] = [22, 0];
const NULL: i16 = -1;
const ALL_REPLICAS: i16 = -1;
/// Far more than a reply for one partition takes. What is longer comes from something else than Kafka.
const LONGEST_REPLY: u32 = 1 << 16;

pub struct Topic {
    admin: AdminClient<DefaultClientContext>,
    servers: String,
    name: String,
}

impl Topic {
    pub fn new(servers: &str, name: &str) -> anyhow::Result<Arc<Self>> {
        let admin = ClientConfig::new().set("bootstrap.servers", servers).create()?;
        Ok(Arc::new(Self { admin, servers: servers.to_owned(), name: name.to_owned() }))
    }

    pub async fn create(&self, partitions: u32) -> anyhow::Result<()> {
        let Self { admin, servers, name } = self;
        let broker_default = TopicReplication::Fixed(-1);
        let topics = [NewTopic::new(name, partitions as i32, broker_default)];
        let created = admin.create_topics(&topics, &AdminOptions::new()).await;
        for result in created.with_context(|| format!("cannot reach Kafka at {servers}"))? {
            if let Err((_, code)) = result {
                bail!("cannot create the topic {name}: {code}; choose a new one with --table");
            }
        }
        Ok(())
    }

    fn leader(&self, partition: i32) -> anyhow::Result<(String, u16)> {
        let cluster = self.admin.inner().fetch_metadata(Some(&self.name), TIMEOUT)?;
        let own = cluster.topics().iter().flat_map(|topic| topic.partitions()).find(|it| it.id() == partition);
        let leader = cluster.brokers().iter().find(|broker| own.is_some_and(|own| own.leader() == broker.id()));
        let leader = leader.context("it has no leader")?;
        Ok((leader.host().to_owned(), leader.port().try_into()?))
    }
}

/// An idempotent producer for one partition, with one batch under way at a time.
pub struct Producer {
    topic: Arc<Topic>,
    partition: i32,
    leader: Option<TcpStream>,
    /// The id and the epoch that Kafka gave it.
    identity: Option<(i64, i16)>,
}

impl Producer {
    pub fn new(topic: Arc<Topic>, partition: usize) -> Self {
        Self { topic, partition: partition as i32, leader: None, identity: None }
    }

    /// Returns the offset of the batch's first record. After a failure, the same batch may be sent again, and lands once.
    /// `sent` is the number of records in all earlier batches.
    pub async fn send(&mut self, batch: &Batch, sent: u64) -> Result<u64, Failure> {
        let landed = tokio::time::timeout(TIMEOUT, self.produce(batch, sent)).await;
        landed.map_err(anyhow::Error::new).flatten().map_err(|error| {
            self.leader = None;
            let is_hopeless = matches!(
                error.downcast_ref(),
                Some(
                    InvalidMessage
                        | MessageSizeTooLarge
                        | InvalidRecord
                        | InvalidTimestamp
                        | OutOfOrderSequenceNumber
                        | TopicAuthorizationFailed
                        | ClusterAuthorizationFailed
                )
            );
            if is_hopeless { Failure::Invalid(format!("{error:#}")) } else { Failure::Other(format!("{error:#}")) }
        })
    }

    async fn produce(&mut self, batch: &Batch, sent: u64) -> anyhow::Result<u64> {
        let (topic, partition) = (&self.topic, self.partition);
        let leader = match &mut self.leader {
            Some(leader) => leader,
            vacant => {
                let topic = topic.clone();
                let leader =
                    TcpStream::connect(tokio::task::spawn_blocking(move || topic.leader(partition)).await??).await?;
                leader.set_nodelay(true)?;
                vacant.insert(leader)
            }
        };
        let identity = match self.identity {
            Some(identity) => identity,
            None => *self.identity.insert(identify(leader).await?),
        };
        let (header, mut head) = (batch.header(identity, sent), Vec::new());
        head.put_i16(NULL); // No transaction.
        head.put_i16(ALL_REPLICAS);
        head.put_i32(TIMEOUT.as_millis() as i32);
        head.put_i32(1);
        head.put_i16(topic.name.len() as i16);
        head.put_slice(topic.name.as_bytes());
        head.put_i32(1);
        head.put_i32(partition);
        head.put_i32((header.len() + batch.records().len()) as i32);
        head.put_slice(&header);
        let mut reply = call(leader, PRODUCE, &head, batch.records()).await?;
        // It repeats the one topic and the one partition, each after a count.
        reply.try_copy_to_slice(&mut vec![0; 4 + 2 + topic.name.len() + 4 + 4])?;
        check(reply.try_get_i16()?)?;
        Ok(reply.try_get_u64()?)
    }
}

async fn identify(broker: &mut TcpStream) -> anyhow::Result<(i64, i16)> {
    let no_transaction = [&NULL.to_be_bytes()[..], &0i32.to_be_bytes()].concat();
    let mut reply = call(broker, INIT_PRODUCER_ID, &no_transaction, &[]).await?;
    let _throttled_ms = reply.try_get_i32()?;
    check(reply.try_get_i16()?)?;
    Ok((reply.try_get_i64()?, reply.try_get_i16()?))
}

/// Sends a request whose body is `head` and then `rest`, and returns the reply's body.
async fn call(broker: &mut TcpStream, [key, version]: [i16; 2], head: &[u8], rest: &[u8]) -> anyhow::Result<Bytes> {
    let (mut header, correlation) = (Vec::new(), 0);
    header.put_i16(key);
    header.put_i16(version);
    header.put_i32(correlation);
    header.put_i16(NULL); // No name of a client.
    let length = ((header.len() + head.len() + rest.len()) as u32).to_be_bytes();
    broker.write_all_buf(&mut Buf::chain(&[&length[..], &header, head].concat()[..], rest)).await?;
    let length = broker.read_u32().await?;
    anyhow::ensure!(length <= LONGEST_REPLY, "its leader does not answer as Kafka does");
    let mut reply = vec![0; length as usize];
    broker.read_exact(&mut reply).await?;
    let mut reply = Bytes::from(reply);
    let _correlation = reply.try_get_i32()?;
    Ok(reply)
}

fn check(code: i16) -> Result<(), RDKafkaErrorCode> {
    match RDKafkaRespErr::try_from(i32::from(code)).map_or(Unknown, RDKafkaErrorCode::from) {
        NoError => Ok(()),
        error => Err(error),
    }
}

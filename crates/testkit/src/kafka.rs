//! One Kafka broker that is its own controller, from jars that Maven fetches once.

use crate::{
    install,
    process::{PATIENCE, Process, free_port, wait_for},
};
use futures::executor::block_on;
use rdkafka::{
    ClientConfig, ClientContext, Message, Offset, TopicPartitionList,
    admin::{AdminClient, AdminOptions, NewPartitions, NewTopic, TopicReplication},
    client::DefaultClientContext,
    error::{KafkaError, RDKafkaErrorCode},
    producer::{BaseRecord, DeliveryResult, Producer as _, ProducerContext, ThreadedProducer},
};
use std::{fs, net::TcpStream, path::Path, process::Command, sync::mpsc, time::Duration};
use tempfile::TempDir;

const POM: &str = include_str!("../kafka.pom.xml");
const ASK: Duration = Duration::from_secs(2);

pub struct Kafka {
    process: Option<Process>,
    port: u16,
    secured_port: Option<u16>,
    dir: TempDir,
}

impl Kafka {
    pub fn start() -> Self {
        Self::start_with(None, "")
    }

    /// Also listens at [`Self::secured_address`], with TLS and for one user. `certs` is from `baton certs`.
    pub fn start_secured(certs: &Path, user: &str, password: &str) -> Self {
        let [key, chain] =
            ["node.key", "node.pem"].map(|it| fs::read_to_string(certs.join(it)).unwrap().replace('\n', " "));
        let settings = format!(
            "listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL
            ssl.keystore.type=PEM
            ssl.keystore.key={key}
            ssl.keystore.certificate.chain={chain}
            sasl.enabled.mechanisms=PLAIN
            listener.name.sasl_ssl.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule \
            required user_{user}=\"{password}\";"
        );
        Self::start_with(Some(free_port()), &settings)
    }

    pub fn secured_address(&self) -> String {
        format!("127.0.0.1:{}", self.secured_port.unwrap())
    }

    fn start_with(secured_port: Option<u16>, more: &str) -> Self {
        let (port, controller) = (free_port(), free_port());
        let secured = secured_port.map_or(String::new(), |port| format!(",SASL_SSL://127.0.0.1:{port}"));
        let mut kafka = Self { process: None, port, secured_port, dir: TempDir::with_prefix("baton-kafka-").unwrap() };
        let settings = format!(
            "node.id=1
            process.roles=broker,controller
            controller.quorum.voters=1@127.0.0.1:{controller}
            controller.listener.names=CONTROLLER
            listeners=CONTROLLER://127.0.0.1:{controller},PLAINTEXT://127.0.0.1:{port}{secured}
            {more}
            log.dirs=topics
            auto.create.topics.enable=false
            log.cleaner.dedupe.buffer.size=4194304
            broker.heartbeat.interval.ms=500
            broker.session.timeout.ms=4000
            offsets.topic.num.partitions=1
            offsets.topic.replication.factor=1
            transaction.state.log.num.partitions=1
            transaction.state.log.min.isr=1
            transaction.state.log.replication.factor=1"
        );
        fs::write(kafka.dir.path().join("settings"), settings).unwrap();
        let id = format!("{:021x}A", rand::random::<u64>());
        kafka.java(&["kafka.tools.StorageTool", "format", "--config", "settings", "--cluster-id", &id]).run_to_end();
        kafka.restart();
        kafka
    }

    /// `HOST:PORT`, for a table's `source`.
    pub fn address(&self) -> String {
        format!("127.0.0.1:{}", self.port)
    }

    pub fn pid(&self) -> u32 {
        self.process.as_ref().expect("Kafka was killed").pid()
    }

    pub fn kill(&mut self) {
        self.process = None;
    }

    /// Kills the broker if it runs, and starts it on its old disk.
    pub fn restart(&mut self) {
        self.kill();
        let mut process = self.java(&["kafka.Kafka", "settings"]);
        process.wait_until(|| TcpStream::connect(self.address()).is_ok());
        let admin = self.admin();
        process.wait_until(|| admin.inner().fetch_metadata(None, ASK).is_ok_and(|all| !all.brokers().is_empty()));
        self.process = Some(process);
    }

    pub fn create_topic(&self, topic: &str, partitions: u32) {
        let (admin, new) = (self.admin(), NewTopic::new(topic, partitions as i32, TopicReplication::Fixed(1)));
        block_on(admin.create_topics([&new], &AdminOptions::new())).unwrap().remove(0).unwrap();
        self.wait_for_partitions(topic, partitions);
    }

    /// Adds partitions until there are `total`.
    pub fn grow_topic(&self, topic: &str, total: u32) {
        let (admin, new) = (self.admin(), NewPartitions::new(topic, total as usize));
        block_on(admin.create_partitions([&new], &AdminOptions::new())).unwrap().remove(0).unwrap();
        self.wait_for_partitions(topic, total);
    }

    pub fn delete_topic(&self, topic: &str) {
        let admin = self.admin();
        block_on(admin.delete_topics(&[topic], &AdminOptions::new())).unwrap().remove(0).unwrap();
        wait_for("a topic to go", || {
            let all = admin.inner().fetch_metadata(None, ASK).ok()?;
            all.topics().iter().all(|other| other.name() != topic).then_some(())
        });
    }

    /// Does what retention would.
    pub fn delete_records_before(&self, topic: &str, partition: u32, offset: u64) {
        let (admin, mut cuts) = (self.admin(), TopicPartitionList::new());
        cuts.add_partition_offset(topic, partition as i32, Offset::Offset(offset as i64)).unwrap();
        block_on(admin.delete_records(&cuts, &AdminOptions::new())).unwrap().elements()[0].error().unwrap();
    }

    /// `settings` are librdkafka's, such as `compression.type` and `transactional.id`.
    pub fn producer(&self, settings: &[(&str, &str)]) -> Producer {
        let mut config = self.config();
        config.set("enable.idempotence", "true");
        config.extend(settings.iter().map(|&(key, value)| (key.into(), value.into())));
        let producer: ThreadedProducer<_> = config.create_with_context(Deliveries).unwrap();
        if config.get("transactional.id").is_some() {
            producer.init_transactions(PATIENCE).unwrap();
        }
        Producer(producer)
    }

    fn wait_for_partitions(&self, topic: &str, count: u32) {
        let admin = self.admin();
        for partition in 0..count {
            wait_for("a partition's leader", || admin.inner().fetch_watermarks(topic, partition as i32, ASK).ok());
        }
    }

    fn config(&self) -> ClientConfig {
        ClientConfig::from_iter([("bootstrap.servers".to_string(), self.address())])
    }

    fn admin(&self) -> AdminClient<DefaultClientContext> {
        self.config().create().unwrap()
    }

    fn java(&self, arguments: &[&str]) -> Process {
        let mut command = Command::new("java");
        command.current_dir(&self.dir).args(["-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp"]);
        command.arg(install::jars("kafka", POM).join("*")).args(arguments);
        Process::start(command, &self.dir.path().join("kafka.log"))
    }
}

pub struct Producer(ThreadedProducer<Deliveries>);

impl Producer {
    /// Returns each record's offset, once Kafka has acknowledged them all.
    pub fn send(&self, topic: &str, partition: u32, records: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<u64> {
        let (deliver, delivered) = mpsc::channel();
        for record in records {
            let mut record = BaseRecord::<(), _, _>::with_opaque_to(topic, Box::new(deliver.clone()))
                .partition(partition as i32)
                .payload(record.as_ref());
            while let Err((error, back)) = self.0.send(record) {
                assert_eq!(error.rdkafka_error_code(), Some(RDKafkaErrorCode::QueueFull), "{error}");
                std::thread::sleep(Duration::from_millis(5));
                record = back;
            }
        }
        drop(deliver);
        delivered.into_iter().map(Result::unwrap).collect()
    }

    pub fn begin(&self) {
        self.0.begin_transaction().unwrap();
    }

    pub fn commit(&self) {
        self.0.commit_transaction(PATIENCE).unwrap();
    }

    pub fn abort(&self) {
        self.0.abort_transaction(PATIENCE).unwrap();
    }
}

struct Deliveries;

impl ClientContext for Deliveries {}

impl ProducerContext for Deliveries {
    type DeliveryOpaque = Box<mpsc::Sender<Result<u64, KafkaError>>>;

    fn delivery(&self, result: &DeliveryResult<'_>, deliver: Self::DeliveryOpaque) {
        let _ =
            deliver.send(result.as_ref().map(|message| message.offset() as u64).map_err(|(error, _)| error.clone()));
    }
}

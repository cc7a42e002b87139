//! Kafka, as one broker that is its own controller or as several with a separate one, from jars that Maven fetches once.

use crate::{
    install,
    process::{Process, TIMEOUT, free_port, wait_for},
};
use futures::executor::block_on;
use rdkafka::{
    ClientConfig, ClientContext, Message, Offset, TopicPartitionList,
    admin::{AdminClient, AdminOptions, NewPartitions, NewTopic, TopicReplication},
    client::DefaultClientContext,
    error::{KafkaError, RDKafkaErrorCode},
    metadata::Metadata,
    producer::{BaseRecord, DeliveryResult, Producer as _, ProducerContext, ThreadedProducer},
};
use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    path::{Path, PathBuf},
    process::Command,
    sync::mpsc,
    time::Duration,
};
use tempfile::TempDir;

const POM: &str = include_str!("../kafka.pom.xml");
const ASK: Duration = Duration::from_secs(2);

/// For every broker and controller.
const SETTINGS: &str = "
    controller.listener.names=CONTROLLER
    log.dirs=topics
    auto.create.topics.enable=false
    log.cleaner.dedupe.buffer.size=4194304
    log.cleaner.backoff.ms=200
    broker.heartbeat.interval.ms=500
    broker.session.timeout.ms=4000
    unclean.leader.election.interval.ms=500
    offsets.topic.num.partitions=1
    offsets.topic.replication.factor=1
    transaction.state.log.num.partitions=1
    transaction.state.log.min.isr=1
    transaction.state.log.replication.factor=1";

pub struct Kafka {
    /// Broker 1 comes first.
    brokers: Vec<Server>,
    /// Unless the only broker is its own controller.
    _controller: Option<Server>,
    secured_port: Option<u16>,
}

/// One Kafka process, and its disk.
struct Server {
    process: Option<Process>,
    port: u16,
    dir: TempDir,
}

impl Server {
    fn start(cluster_id: &str, port: u16, settings: &str) -> Self {
        let mut server = Self { process: None, port, dir: TempDir::with_prefix("baton-kafka-").unwrap() };
        fs::write(server.dir.path().join("settings"), format!("{settings}{SETTINGS}")).unwrap();
        let format = ["kafka.tools.StorageTool", "format", "--config", "settings", "--cluster-id", cluster_id];
        server.java(&format).run_to_end();
        server.launch();
        server
    }

    fn launch(&mut self) {
        self.process = None;
        self.process = Some(self.java(&["kafka.Kafka", "settings"]));
    }

    fn address(&self) -> String {
        format!("127.0.0.1:{}", self.port)
    }

    fn wait_until_serving(&mut self, broker: usize) {
        let address = self.address();
        let process = self.process.as_mut().expect("it has been launched");
        process.wait_until(|| TcpStream::connect(&address).is_ok());
        let admin: AdminClient<_> = config_for(address).create().unwrap();
        let lists_it = |all: Metadata| all.brokers().iter().any(|it| it.id() == broker as i32);
        process.wait_until(|| admin.inner().fetch_metadata(None, ASK).is_ok_and(lists_it));
    }

    fn java(&self, arguments: &[&str]) -> Process {
        let mut command = Command::new("java");
        command.current_dir(&self.dir).args(["-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp"]);
        command.arg(install::jars("kafka", POM).join("*")).args(arguments);
        Process::start(command, &self.dir.path().join("kafka.log"))
    }
}

fn config_for(address: String) -> ClientConfig {
    ClientConfig::from_iter([("bootstrap.servers".to_string(), address)])
}

fn new_cluster_id() -> String {
    format!("{:021x}A", rand::random::<u64>())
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
        Self::start_with(Some("SASL_SSL"), &settings)
    }

    /// Also listens at [`Self::secured_address`] for unsigned OAuth tokens, and ends a session when its token expires.
    pub fn start_with_oauth() -> Self {
        let settings =
            "listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT
            sasl.enabled.mechanisms=OAUTHBEARER
            connections.max.reauth.ms=3600000
            listener.name.sasl_plaintext.oauthbearer.sasl.jaas.config=\
            org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required;";
        Self::start_with(Some("SASL_PLAINTEXT"), settings)
    }

    pub fn secured_address(&self) -> String {
        format!("127.0.0.1:{}", self.secured_port.unwrap())
    }

    fn start_with(secured_protocol: Option<&str>, more: &str) -> Self {
        let (port, controller) = (free_port(), free_port());
        let secured_port = secured_protocol.map(|_| free_port());
        let secured =
            secured_protocol.zip(secured_port).map_or(String::new(), |(it, port)| format!(",{it}://127.0.0.1:{port}"));
        let settings = format!(
            "node.id=1
            process.roles=broker,controller
            controller.quorum.voters=1@127.0.0.1:{controller}
            listeners=CONTROLLER://127.0.0.1:{controller},PLAINTEXT://127.0.0.1:{port}{secured}
            {more}"
        );
        let mut broker = Server::start(&new_cluster_id(), port, &settings);
        broker.wait_until_serving(1);
        Self { brokers: vec![broker], _controller: None, secured_port }
    }

    /// Brokers with the ids 1 to `count`. Their controller is a process of its own, so any of them may be killed.
    pub fn start_brokers(count: usize) -> Self {
        let (cluster_id, controller_port) = (new_cluster_id(), free_port());
        let start = |id: usize| {
            let (role, listener, port) = if id == 0 {
                ("controller", "CONTROLLER", controller_port)
            } else {
                ("broker", "PLAINTEXT", free_port())
            };
            let settings = format!(
                "node.id={id}
                process.roles={role}
                controller.quorum.voters=0@127.0.0.1:{controller_port}
                listeners={listener}://127.0.0.1:{port}"
            );
            Server::start(&cluster_id, port, &settings)
        };
        let mut brokers: Vec<_> = std::thread::scope(|scope| {
            let starting: Vec<_> = (0..=count).map(|id| scope.spawn(move || start(id))).collect();
            starting.into_iter().map(|thread| thread.join().unwrap()).collect()
        });
        let controller = brokers.remove(0);
        brokers.iter_mut().zip(1..).for_each(|(broker, id)| broker.wait_until_serving(id));
        Self { brokers, _controller: Some(controller), secured_port: None }
    }

    /// `HOST:PORT` of every broker, for a table's `source`.
    pub fn address(&self) -> String {
        self.brokers.iter().map(Server::address).collect::<Vec<_>>().join(",")
    }

    /// Of broker 1, as are the next three.
    pub fn pid(&self) -> u32 {
        self.brokers[0].process.as_ref().expect("Kafka was killed").pid()
    }

    /// The folder with its topics and its metadata.
    pub fn disk(&self) -> PathBuf {
        self.brokers[0].dir.path().join("topics")
    }

    pub fn kill(&mut self) {
        self.kill_broker(1);
    }

    pub fn restart(&mut self) {
        self.restart_broker(1);
    }

    pub fn kill_broker(&mut self, broker: usize) {
        self.brokers[broker - 1].process = None;
    }

    /// After SIGTERM it hands its partitions over, and this returns when it has ended.
    pub fn signal_broker(&mut self, broker: usize, signal: i32) {
        let process = &mut self.brokers[broker - 1].process;
        process.as_ref().expect("the broker was killed").signal(signal);
        if let Some(process) = process.take_if(|_| signal == libc::SIGTERM) {
            process.wait();
        }
    }

    /// Kills the broker if it runs, and starts it on its old disk.
    pub fn restart_broker(&mut self, broker: usize) {
        self.brokers[broker - 1].launch();
        self.brokers[broker - 1].wait_until_serving(broker);
    }

    /// Waits until every partition of the topic has this many replicas in sync.
    pub fn wait_for_in_sync(&self, topic: &str, replicas: usize) {
        wait_for("replicas to be in sync", || {
            let all = self.admin().inner().fetch_metadata(Some(topic), ASK).ok()?;
            let partitions = all.topics().first()?.partitions();
            (!partitions.is_empty() && partitions.iter().all(|it| it.isr().len() == replicas)).then_some(())
        });
    }

    pub fn create_topic(&self, topic: &str, partitions: u32) {
        self.create_topic_on(topic, &vec![&[1][..]; partitions as usize], &[]);
    }

    /// `replicas` has each partition's brokers, its leader first. `settings` are Kafka's for a topic.
    pub fn create_topic_on(&self, topic: &str, replicas: &[&[i32]], settings: &[(&str, &str)]) {
        let mut new = NewTopic::new(topic, replicas.len() as i32, TopicReplication::Variable(replicas));
        new.config.extend(settings);
        block_on(self.admin().create_topics([&new], &AdminOptions::new())).unwrap().remove(0).unwrap();
        self.wait_for_partitions(topic, replicas.len() as u32);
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

    /// Limits what the clients with this id may fetch from each broker.
    pub fn set_quota(&self, client: &str, bytes_per_second: u32) {
        // librdkafka has no call for it, so this is Kafka's request AlterClientQuotas, version 0, written out.
        let text = |text: &str| [&(text.len() as u16).to_be_bytes(), text.as_bytes()].concat();
        let one = 1u32.to_be_bytes().to_vec();
        let header = [vec![0, 49, 0, 0], one.clone(), text("admin")].concat();
        let entity = [one.clone(), text("client-id"), text(client)].concat();
        let rate = f64::from(bytes_per_second).to_be_bytes().to_vec();
        let request = [header, one.clone(), entity, one, text("consumer_byte_rate"), rate, vec![0, 0]].concat();
        let mut connection = TcpStream::connect(self.brokers[0].address()).unwrap();
        connection.write_all(&[&(request.len() as u32).to_be_bytes(), &request[..]].concat()).unwrap();
        let mut reply = [0; 18];
        connection.read_exact(&mut reply).unwrap();
        assert_eq!(reply[16..], [0, 0], "Kafka's error code");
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
            producer.init_transactions(TIMEOUT).unwrap();
        }
        Producer { client: producer, key_bytes: 0, timestamp: None }
    }

    fn wait_for_partitions(&self, topic: &str, count: u32) {
        let admin = self.admin();
        for partition in 0..count {
            wait_for("a partition's leader", || admin.inner().fetch_watermarks(topic, partition as i32, ASK).ok());
        }
    }

    fn config(&self) -> ClientConfig {
        config_for(self.address())
    }

    fn admin(&self) -> AdminClient<DefaultClientContext> {
        self.config().create().unwrap()
    }
}

pub struct Producer {
    client: ThreadedProducer<Deliveries>,
    key_bytes: usize,
    timestamp: Option<i64>,
}

impl Producer {
    /// Gives each record its first `key_bytes` as its key.
    pub fn with_keys(self, key_bytes: usize) -> Self {
        Self { key_bytes, ..self }
    }

    /// Gives each record this timestamp, in place of the time at which it is sent.
    pub fn with_timestamp(self, timestamp: i64) -> Self {
        Self { timestamp: Some(timestamp), ..self }
    }

    /// Returns each record's offset, once Kafka has acknowledged them all.
    pub fn send(&self, topic: &str, partition: u32, records: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<u64> {
        let (deliver, delivered) = mpsc::channel();
        for record in records {
            let mut record = BaseRecord::with_opaque_to(topic, Box::new(deliver.clone()))
                .key(&record.as_ref()[..record.as_ref().len().min(self.key_bytes)])
                .partition(partition as i32)
                .payload(record.as_ref());
            record.timestamp = self.timestamp;
            while let Err((error, back)) = self.client.send(record) {
                assert_eq!(error.rdkafka_error_code(), Some(RDKafkaErrorCode::QueueFull), "{error}");
                std::thread::sleep(Duration::from_millis(5));
                record = back;
            }
        }
        drop(deliver);
        delivered.into_iter().map(Result::unwrap).collect()
    }

    /// Sends a record that has only a key, and waits until Kafka has acknowledged it.
    pub fn send_without_value(&self, topic: &str, partition: u32, key: &[u8]) {
        self.send_with_key(topic, partition, key, None);
    }

    pub fn send_with_key(&self, topic: &str, partition: u32, key: &[u8], value: Option<&[u8]>) {
        let (deliver, delivered) = mpsc::channel();
        let record = BaseRecord { payload: value, ..BaseRecord::with_opaque_to(topic, Box::new(deliver)) };
        self.client.send(record.key(key).partition(partition as i32)).map_err(|(error, _)| error).unwrap();
        delivered.recv().unwrap().unwrap();
    }

    pub fn begin(&self) {
        self.client.begin_transaction().unwrap();
    }

    pub fn commit(&self) {
        self.client.commit_transaction(TIMEOUT).unwrap();
    }

    pub fn abort(&self) {
        self.client.abort_transaction(TIMEOUT).unwrap();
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

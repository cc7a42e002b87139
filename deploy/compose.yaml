# A small cluster with Kafka, etcd and an S3 store, for trying Baton on one machine:
#
#   docker compose --file deploy/compose.yaml up --build
#
# The console is then at http://127.0.0.1:8888, and Kafka at 127.0.0.1:9092; a table names it as kafka:19092.
# Nothing asks for a password, so every port is published on loopback only.
name: baton

x-node: &node
  image: baton
  build: ..
  restart: unless-stopped
  stop_grace_period: 20s # Keep it above --stop-delay and 10 s.
  depends_on: [etcd, s3]
  ulimits: {nofile: 65536}
  environment:
    BATON_DIR: /var/lib/baton
    BATON_LISTEN: 0.0.0.0:7700
    BATON_HTTP: 0.0.0.0:8888
    BATON_PG_PORT: "5432"
    BATON_COORDINATORS: coordinator:7700
    BATON_ETCD: etcd:2379
    BATON_DEEP_STORAGE: s3://baton/cluster
    BATON_MEMORY: 2GiB
    BATON_ALLOW_UNAUTHENTICATED_NETWORK: "true"
    AWS_ENDPOINT_URL: http://s3:7070
    AWS_REGION: us-east-1
    AWS_ACCESS_KEY_ID: baton
    AWS_SECRET_ACCESS_KEY: only-for-trying

services:
  coordinator:
    <<: *node
    command: node coordinator --name coordinator --advertise coordinator:7700
  ingester-0:
    <<: *node
    command: node ingester --name ingester-0 --advertise ingester-0:7700
  ingester-1:
    <<: *node
    command: node ingester --name ingester-1 --advertise ingester-1:7700
  server-0:
    <<: *node
    command: node server --name server-0 --advertise server-0:7700
    volumes: ["server-0:/var/lib/baton"]
  server-1:
    <<: *node
    command: node server --name server-1 --advertise server-1:7700
    volumes: ["server-1:/var/lib/baton"]
  broker:
    <<: *node
    command: node broker --name broker --advertise broker:7700
    ports: ["127.0.0.1:8888:8888", "127.0.0.1:5432:5432"]

  kafka:
    image: apache/kafka:4.4.0
    restart: unless-stopped
    ports: ["127.0.0.1:9092:9092"]
    volumes: ["kafka:/var/lib/kafka/data"]
    environment:
      KAFKA_NODE_ID: "1"
      KAFKA_PROCESS_ROLES: broker,controller
      KAFKA_LISTENERS: HOST://:9092,INSIDE://:19092,CONTROLLER://:9093
      KAFKA_ADVERTISED_LISTENERS: HOST://127.0.0.1:9092,INSIDE://kafka:19092
      KAFKA_LISTENER_SECURITY_PROTOCOL_MAP: HOST:PLAINTEXT,INSIDE:PLAINTEXT,CONTROLLER:PLAINTEXT
      KAFKA_INTER_BROKER_LISTENER_NAME: INSIDE
      KAFKA_CONTROLLER_LISTENER_NAMES: CONTROLLER
      KAFKA_CONTROLLER_QUORUM_VOTERS: 1@localhost:9093
      KAFKA_LOG_DIRS: /var/lib/kafka/data
      KAFKA_OFFSETS_TOPIC_REPLICATION_FACTOR: "1"
      KAFKA_TRANSACTION_STATE_LOG_REPLICATION_FACTOR: "1"
      KAFKA_TRANSACTION_STATE_LOG_MIN_ISR: "1"
  etcd:
    # Debian's etcd, which is the one that the tests run.
    build:
      dockerfile_inline: |
        FROM debian:bookworm-slim
        RUN apt-get update && apt-get install --yes --no-install-recommends etcd-server
    restart: unless-stopped
    command: etcd --data-dir /data --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls http://etcd:2379
    volumes: ["etcd:/data"]
  s3:
    image: versity/versitygw:v1.8.0
    restart: unless-stopped
    # Each directory in /data is a bucket.
    volumes: ["s3:/data/baton"]
    command: --port :7070 --access baton --secret only-for-trying posix /data

volumes:
  etcd:
  kafka:
  s3:
  server-0:
  server-1:

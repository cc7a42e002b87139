//! Real Kafka, etcd and S3 servers for tests.

apiVersion: v2
name: baton
description: A distributed real-time column store. It needs Kafka, etcd and a bucket, which this chart does not install.
type: application
version: 0.5.0-dev

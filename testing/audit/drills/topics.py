"""What the drills need of Kafka beyond `audit.kafka`: topics that grow, and transactions."""

import time

from confluent_kafka import KafkaException, Producer, admin

from ..waiting import wait


class Topics:
    def __init__(self, cluster):
        client = {"bootstrap.servers": cluster.addresses("kafka"), "log_level": 0, "reconnect.backoff.max.ms": 500}
        self.admin = admin.AdminClient(client)
        self.producer = Producer(client | {"transactional.id": "audit", "transaction.timeout.ms": 600_000})
        self.producer.init_transactions()

    def create(self, topic, partitions):
        def attempt():
            error = self.admin.create_topics([admin.NewTopic(topic, partitions, 1)])[topic].exception()
            return not error or "already exists" in str(error)

        wait("a topic is created", attempt)

    def grow(self, topic, partitions):
        """Whether the topic is known to have that many partitions now."""
        error = self.admin.create_partitions([admin.NewPartitions(topic, partitions)])[topic].exception()
        return not error or "already has" in str(error)

    def write_transaction(self, topic, lines, commit):
        """Writes to partition 0. Returns the first offset, or None if the transaction was aborted."""
        reports = []
        self.producer.begin_transaction()
        for line in lines:
            self.producer.produce(topic, line, partition=0, on_delivery=lambda *report: reports.append(report))
        while len(reports) < len(lines):
            self.producer.poll(.02)
        if errors := [error for error, _ in reports if error]:
            raise RuntimeError(f"Kafka did not take a batch: {errors[0]}")
        while True:
            try:
                if commit:
                    self.producer.commit_transaction()
                    return min(message.offset() for _, message in reports)
                self.producer.abort_transaction()
                return None
            except KafkaException as failure:
                commit = commit and not failure.args[0].txn_requires_abort()
                time.sleep(.2)

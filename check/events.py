"""Producers: one for each partition, which sends a batch until it is acknowledged. So `seq` must be the offset."""

import json
import time

from cluster import local
from record import call
from workload import TABLE

BATCH_SECONDS, BATCH_EVENTS = 0.2, 30
MALFORMED = ['{"__time": 17', "not json", '{"src": "no time"}', '{"__time": 1000, "w": "text"}', '{"__time": "soon"}']


class BuiltinLog:
    def __init__(self, workload):
        self.workload = workload

    def source(self, partitions):
        return {"partitions": partitions}

    def grow(self, partitions):
        return True

    def stream(self, table, life):
        return table, self.source(1)

    def commit(self, rng, table, sent, lines):
        return self.append(rng, 0, sent, lines, table)[0]

    def append(self, rng, partition, first, lines, table=TABLE):
        """Returns the first offset of every acknowledgement. Some batches are sent again although they got one."""
        path = f"/v1/tables/{table}/events?partition={partition}&producer=check&sequence={first}"
        offsets, wanted = [], 2 if rng.random() < 0.05 else 1
        while len(offsets) < wanted:
            broker, start = rng.choice(self.workload.cluster.of("broker")), self.workload.record.now()
            code, reply = call(broker.http, "POST", path, "\n".join(lines), timeout=2)
            if code == 200:
                offsets.append(reply["from"] if reply["to"] - reply["from"] == len(lines) else None)
            else:
                self.workload.record.add("retry", start, path=path, broker=broker.name, code=code, reply=reply)
                self.workload.last_doubt = self.workload.record.now()
                time.sleep(0.1)
        return offsets


class KafkaLog:
    def __init__(self, workload):
        from confluent_kafka import KafkaException, Producer, admin

        self.address = local(workload.cluster.of("kafka")[0].ports[0])
        client = {"bootstrap.servers": self.address, "log_level": 0, "reconnect.backoff.max.ms": 500}
        self.producer = Producer(client | {"enable.idempotence": True, "message.timeout.ms": 0})
        self.transactions = Producer(client | {"transactional.id": "check", "transaction.timeout.ms": 600_000})
        self.api, self.admin, self.failure = admin, admin.AdminClient(client), KafkaException
        self.create(TABLE)
        self.transactions.init_transactions()

    def create(self, topic):
        while error := self.admin.create_topics([self.api.NewTopic(topic, 1, 1)])[topic].exception():
            if "already exists" in str(error):
                return
            time.sleep(0.2)

    def source(self, partitions, topic=TABLE):
        return {"kafka": self.address, "topic": topic}

    def stream(self, table, life):
        self.create(f"{table}-{life}")
        return f"{table}-{life}", self.source(1, f"{table}-{life}")

    def commit(self, rng, topic, sent, lines):
        """Writes a transaction. Returns its first offset, or None if it was aborted."""
        self.transactions.begin_transaction()
        offsets = self.deliver(self.transactions, topic, 0, lines)
        keep = rng.random() < 0.7
        while True:
            try:
                self.transactions.commit_transaction() if keep else self.transactions.abort_transaction()
                return offsets[0] if keep else None
            except self.failure as failure:
                keep = keep and not failure.args[0].txn_requires_abort()
                time.sleep(0.2)

    def grow(self, partitions):
        error = self.admin.create_partitions([self.api.NewPartitions(TABLE, partitions)])[TABLE].exception()
        return error is None or "already has" in str(error)

    def append(self, rng, partition, first, lines):
        while first == 0 and partition not in self.producer.list_topics(TABLE).topics[TABLE].partitions:
            time.sleep(0.1)
        return self.deliver(self.producer, TABLE, partition, lines)

    def deliver(self, producer, topic, partition, lines):
        reports = []
        for line in lines:
            producer.produce(topic, line, partition=partition, on_delivery=lambda *report: reports.append(report))
        while len(reports) < len(lines):
            producer.poll(0.02)
        if errors := [error for error, _ in reports if error]:
            raise RuntimeError(f"Kafka did not take a batch: {errors[0]}")
        return [min(message.offset() for _, message in reports)]


def produce(workload, log, partition):
    rng, first = workload.random(f"partition {partition}"), 0
    while not workload.stopping.wait(BATCH_SECONDS / workload.pace):
        events = [
            rng.choice(MALFORMED) if rng.random() < 0.01 else workload.row(rng, workload.event_time(rng), f"p{partition}", seq)
            for seq in range(first, first + rng.randint(1, BATCH_EVENTS))
        ]  # fmt: skip
        lines = [event if isinstance(event, str) else json.dumps(event) for event in events]
        sent = workload.record.add("send", workload.record.now(), partition=partition, first=first, events=events)
        offsets = log.append(rng, partition, first, lines)
        workload.record.add("ack", sent["start"], partition=partition, first=first, count=len(lines), offsets=offsets)
        first += len(lines)

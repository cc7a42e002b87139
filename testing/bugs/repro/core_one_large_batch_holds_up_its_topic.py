"""One batch of 15 MB in one partition keeps the ordinary events of the topic's other partitions from showing for over 15 s.

Promise: B3: events show within 15 s. docs/concepts/memory.md says only that partitions with such batches are read one at a time.
Cause: `ReaderTask::advance` in crates/log/src/kafka/reader.rs closes the consumers of all the topic's partitions, and each then queues for a large turn, for about 0.7 s a partition.
Right: they show within 15 s, as in 0.4.0.
"""
import threading

from _known import Kafka, table_status
from confluent_kafka import Producer
from harness import Cluster, json, need, now_ms, promised, run, time, until

PARTITIONS = 40


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2", "--memory", "4GiB") as c:
        kafka, done = Kafka(c), threading.Event()
        kafka.create("t", PARTITIONS)
        c.create("t", {"p": "long"}, replicas=1, source={"kafka": kafka.address})
        config = {"bootstrap.servers": kafka.address, "log_level": 0, "compression.type": "zstd"}

        def record(partition, size):
            return json.dumps({"__time": now_ms(), "p": partition, "pad": "x" * size})

        def trickle():
            producer = Producer(config)
            while not done.wait(0.2):
                for partition in range(PARTITIONS):
                    producer.produce("t", record(partition, 100), partition=partition)

        def lags():
            return [(now_ms() - newest) / 1000 for newest, in c.rows("SELECT TIMESTAMP_TO_MILLIS(MAX(__time)) FROM t GROUP BY p")]

        def worst_lags(seconds):
            return max((time.sleep(1) or lags() for _ in range(seconds)), key=max)

        threading.Thread(target=trickle, daemon=True).start()
        need(until(lambda: len(lags()) == PARTITIONS), "the topic is not read")
        before = max(worst_lags(8))
        need(before < 10, "the control, without a large batch, was slow too")
        producer = Producer({**config, "linger.ms": 30_000, "batch.size": 20_000_000, "message.max.bytes": 20_000_000})
        producer.list_topics("t")
        for _ in range(30):
            producer.produce("t", record(0, 500_000), partition=0)
        need(producer.flush(60) == 0, "Kafka did not take the batch")
        after = worst_lags(25)
        done.set()
        print(before, sorted(after)[::-4], table_status(c, "t")["problem"])
        promised(max(after) <= 15, f"{sum(it > 15 for it in after)} partitions were up to {max(after)} s behind, and {before} s before the batch")


run(main)

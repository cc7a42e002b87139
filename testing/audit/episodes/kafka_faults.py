"""A Kafka of three brokers: one is dead, all restart in turn, or a partition loses events that Baton has saved."""

import contextlib
import os
import signal
import time
import uuid

from .. import faults, kafka
from ..waiting import wait
from .side_table import SideTable, definite, require

OUTAGE_SECONDS = 30  # Twice the time within which events must be visible.
WATCH_SECONDS = 8  # How long a stopped partition is watched for going on by itself.


def await_in_sync(nemesis):
    hosts = nemesis.cluster.kafka_hosts()
    topics = [table.name for table in nemesis.tables if table.on_kafka]
    wait("every Kafka broker has caught up", lambda: all(kafka.fully_replicated(hosts, topic) for topic in topics))


def dead_broker(nemesis, index):
    await_in_sync(nemesis)
    start, fault = nemesis.record.now(), nemesis.rng.choice([faults.kill, faults.terminate, faults.pause])
    nemesis.begin(fault, [nemesis.cluster.of("kafka")[index]], OUTAGE_SECONDS).join()
    nemesis.recover()
    nemesis.record.add("period", start, state="one Kafka broker is down", fresh=True)


def rolling_restart(nemesis):
    await_in_sync(nemesis)
    start = nemesis.record.now()
    for broker in nemesis.cluster.of("kafka"):
        nemesis.begin(faults.terminate, [broker], 2).join()
        await_in_sync(nemesis)
    time.sleep(OUTAGE_SECONDS / 2)
    nemesis.recover()
    nemesis.record.add("period", start, state="Kafka's brokers restart in turn", fresh=True)


class Divergence:
    """Kafka loses a batch that Baton has saved, and gives its offsets to new events. Baton must keep the batch, stop the
    partition until a skip, and then count every new event."""

    def __init__(self, nemesis, table, replicas):
        self.nemesis, self.cluster, self.rng, self.table = nemesis, nemesis.cluster, nemesis.rng, table
        self.replicas, self.hosts = replicas, nemesis.cluster.kafka_hosts()
        self.sizes = {}  # Of the batches that Kafka has acknowledged.
        self.end = 0  # Of the partition, as Kafka has it now.

    def write(self, size):
        """Each batch has a producer of its own, since Kafka forgets a producer's sequence together with its events."""
        number, lines = self.table.batch(size)
        (producer,) = wait("Kafka is up", lambda: kafka.register(self.hosts, self.table.name))
        wait("Kafka takes a batch", lambda: kafka.append(self.hosts, self.table.name, 0, producer, 0, lines) == self.end)
        self.sizes[number], self.end = size, self.end + size

    def write_and_save(self, size):
        self.write(size)
        self.table.await_saved(self.end)

    def unclean_election(self):
        leader, follower = self.replicas
        follower.stop(signal.SIGTERM)
        try:
            self.write_and_save(1000)
            yield
            leader.stop()
        finally:
            follower.start()
        try:
            wait("the stale replica leads", lambda: kafka.elect_uncleanly(self.hosts, self.table.name, follower.host))
        finally:
            leader.start()

    def lost_tail(self):
        """As after a loss of power, the log's file ends where it did before the last batch."""
        (broker,) = self.replicas
        (file,) = (broker.dir / "topics" / f"{self.table.name}-0").glob("*.log")
        synced = file.stat().st_size
        self.write_and_save(1000)
        yield
        for _ in faults.kill(self.cluster, None, [broker]):
            os.truncate(file, synced)

    def stopped(self):
        return self.table.status()["partitions"][0]["state"] == "stopped"

    def run(self, loss, absence):
        """`absence` is the fault that keeps the ingesters from seeing the loss as it happens, or None."""
        table, start = self.table, self.nemesis.record.now()
        self.write_and_save(500)
        kept = self.end
        wait("the replicas have the first batch", lambda: kafka.fully_replicated(self.hosts, table.name))
        with contextlib.ExitStack() as mend:
            for _ in loss(self):
                if absence:
                    mend.enter_context(contextlib.contextmanager(absence)(self.cluster, None, self.cluster.of("ingester")))
            saved, self.end = dict(self.sizes), kept
            self.write(self.rng.choice([1000, 1500] if absence else [300, 1000, 1500]))
        self.nemesis.record.add("fault", start, what=loss.__name__.replace("_", " "), nodes=[node.name for node in self.replicas])

        def noticed():
            counts = table.counts()
            require(counts == saved, "diverged-log", f"{saved} were saved before the loss, {self.sizes} were sent, and {counts} are counted")
            return self.stopped()

        try:
            wait("the partition has stopped", noticed, 120)
        except TimeoutError as error:
            require(False, "diverged-log", f"{error}: {table.status()['partitions']}")
        self.write(2000)
        list(faults.kill(self.cluster, None, self.cluster.of(self.rng.choice(["ingester", "coordinator"]))))
        for _ in range(WATCH_SECONDS):
            time.sleep(1)
            noticed()
        require(wait("the partition is still stopped", noticed), "diverged-log", "the stop did not last")
        self.skip()

    def skip(self):
        table, how = self.table, dict(headers={"Idempotency-Key": str(uuid.uuid4())})
        reason = table.status()["partitions"][0]["reason"]
        first = definite(self.cluster, f"{table.path}/skip", dict(partition=0), **how)
        require(first[0] == 200, "diverged-log", f"the skip got {first}")
        self.write(10)
        last = len(self.sizes) - 1
        counts = wait("what came after the skip is counted", lambda: last in (counts := table.counts()) and counts)
        require(counts == self.sizes, "diverged-log", f"{self.sizes} were sent, and after the skip {counts} are counted ({reason})")
        again = definite(self.cluster, f"{table.path}/skip", dict(partition=0), **how)
        require(again == first, "repeat-once", f"a skip got {first}, and its repeat {again}")
        self.nemesis.record.add("count", counts={"diverged logs that were read on": 1})


def diverge(nemesis, loss, absence):
    cluster = nemesis.cluster
    await_in_sync(nemesis)
    replicas = nemesis.rng.sample(cluster.of("kafka"), 2 if loss is Divergence.unclean_election else 1)
    with SideTable(nemesis, "diverged") as table:
        table.file["source"] = dict(kafka=cluster.addresses("kafka"), topic=table.name)
        ids = [cluster.kafka_id(broker) for broker in replicas]
        wait("the topic is made", lambda: kafka.create_topic(cluster.kafka_hosts(), table.name, ids))
        table.create()
        Divergence(nemesis, table, replicas).run(loss, absence)
    nemesis.recover()


KINDS = [(dead_broker, 0), (dead_broker, 1), (dead_broker, 2), (rolling_restart,),
         (diverge, Divergence.unclean_election, None), (diverge, Divergence.unclean_election, faults.pause),
         (diverge, Divergence.lost_tail, None), (diverge, Divergence.lost_tail, faults.kill)]

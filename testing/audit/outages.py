"""Nodes that cannot reach deep storage, while they talk to everyone else. Users must not notice."""

import collections
import itertools
import time

from . import faults
from .waiting import wait

# Who is cut off, and which other kind of node is paused or killed meanwhile.
KINDS = list(itertools.product(["ingester", "server", "third"], [None, "ingester", "server"]))
BLACKOUTS = [("everybody", None), ("everybody", "ingester"), ("everybody", "ingester")]


def busiest(nemesis, nodes, count):
    """Those that lead the most partitions, since an ingester may be left with none by its last fault. Of other roles, any."""
    tables = wait("the status is known", nemesis.status)["tables"]
    led = collections.Counter(partition["leader"] for table in tables for partition in table["partitions"])
    return sorted(nodes, key=lambda node: -led[node.name] - nemesis.rng.uniform(0, led.total() / 4))[:count]


def outage(nemesis, who, meanwhile):
    """At least one ingester and one server stay healthy, unless `who` is everybody. Then events may wait, but no query may fail."""
    cluster, record, rng = nemesis.cluster, nemesis.record, nemesis.rng
    cuts, state = nemesis.deep_cuts, f"one {who} has no deep storage"
    if who == "everybody":
        nodes, cuts, state = cluster.of("s3"), [faults.kill, faults.isolate], "nobody has deep storage"
    elif who == "third":  # Without etcd, brokers and coordinators need deep storage for the catalog.
        roles = [cluster.of(role) for role in ["ingester", "server"] + ["broker", "coordinator"] * cluster.options.etcd]
        nodes = [node for peers in roles for node in busiest(nemesis, peers, round(len(peers) / 3))]
    else:
        nodes = busiest(nemesis, cluster.of(who), 1)
    others = [node for node in cluster.of(meanwhile) if node not in nodes]
    start, seconds = record.now(), rng.uniform(10, 60)
    running = [nemesis.begin(rng.choice(cuts), nodes, seconds)]
    if len(others) > 1:
        time.sleep(delay := rng.uniform(0, rng.choice([.1, .6]) * seconds))
        running.append(nemesis.begin(rng.choice([faults.kill, faults.pause]), busiest(nemesis, others, 1), rng.uniform(3, seconds - delay)))
        state += f" and one {meanwhile} is down"
    for thread in running:
        thread.join()
    nemesis.recover()
    record.add("period", start, state=state, fresh=who != "everybody")

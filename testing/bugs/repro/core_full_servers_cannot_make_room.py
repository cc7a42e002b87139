"""Once the servers are at their --disk-capacity, no day is rolled up and no deleted row is erased, although either would empty them.

So servers that were full for a moment stay full, and erased values stay on their disks and in deep storage. The table's `problem` says so.
Promise: docs/guides/erasure.md, "Rewriting starts within 5 minutes"; docs/guides/roll-up.md, which lists why a day can stay raw.
It is arguable, since failures.md says to add servers if all are full.
Cause: crates/coordinator/src/copies.rs must place a job's output on a server that is not full before the commit, even if it replaces far
larger files there.
Right: a full server takes the output of a job that frees room. By default its disk has a fifth to spare.
"""
import random

from _life import QUICK, TODAY, delete, settled, status, update
from harness import DAY, Cluster, need, promised, run, until

MIB = 1 << 20


def fill(cluster):
    """Appends a day at a time, until the server holds over 20 MiB."""
    for day in range(3, 30):
        rows = [{"__time": TODAY - day * DAY + n, "k": n % 10, "s": random.randbytes(100).hex()} for n in range(12_000)]
        cluster.append("t", rows)
        handed_off = 12_000 * (day - 2)
        need(until(lambda end=handed_off: status(cluster)["partitions"][0]["offsets"]["cut"] == end), "a day was not handed off")
        if status(cluster)["local_bytes"] > 20 * MIB:
            return
    need(False, "the server did not fill up")


def left_after(capacity, action):
    with Cluster(*QUICK, "--servers", "1", "--ingesters", "1", "--disk-capacity", capacity) as cluster:
        settings = {"replicas": 1, "tuning": "off", "chunk": "1d", "summaries": [{"by": ["k"], "aggregates": ["COUNT(*)"]}]}
        table = cluster.create("t", {"k": "long", "s": "string"}, source={"partitions": 1}, **settings)
        fill(cluster)
        if action == "roll-up":
            update(cluster, table, keep={"raw": "1d"})
        else:
            need(delete(cluster, where="k > 0")[0] == 200, "the deletion was refused")
        until(lambda: status(cluster)["local_bytes"] < 10 * MIB and settled(cluster, seconds=1), 60, 0.5)
        return status(cluster)


def main():
    for action in ("roll-up", "deletion of nine rows in ten"):
        left = left_after("1GiB", action)
        need(left["local_bytes"] < 10 * MIB, f"the control still holds {left['local_bytes']} bytes")
        left = left_after("20MiB", action)
        promised(left["local_bytes"] < 10 * MIB, f"a minute after the {action} was due, the server holds {left['local_bytes']} bytes: {left['problem']}")


run(main)

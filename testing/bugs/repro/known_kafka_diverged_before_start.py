#!/usr/bin/env python3
"""If Kafka's disk is restored to before a table's `start` and filled again, a skip misses the new events before that offset.

Promise: docs/guides/log.md, after a skip "No new event is missed". Its "What cannot be seen" admits this, and the status warns of it.
Cause: no record before `start` was read, so within one leader epoch nothing tells the new ones from those that the table
was told to leave out (log/src/divergence.rs, `verify`).
Right: a skip reads the new events.
"""
from _restored import *


def main():
    with Cluster(*HASTY) as c:
        kafka = Kafka(c)
        kafka.create("t")

        def lost():
            kafka.produce("t", events("unwanted", 100))
            c.create("t", {"kind": "string"}, source={"kafka": kafka.address, "start": "latest"})
            kafka.produce("t", events("lost", 10))
            need(until(lambda: count(c, "lost") == 10, 60), "the events were not saved")

        restored(c, kafka, lost, lambda: kafka.produce("t", events("new", 200) + events("last", 1)))
        need(until(lambda: is_stopped(c), 90), "the partition did not stop")
        c.cli("table", "skip", "t", 0, "--yes")
        need(until(lambda: count(c, "last") == 1, 60), "the partition did not read on")
        promised(count(c, "new") == 200, f"after the skip, {count(c, 'new')} of 200 new events are counted")


run(main)

#!/usr/bin/env python3
"""In a Kafka backlog, one timestamp that is ahead of the others and only seconds old makes `dedupe` drop a true event.

Promise: docs/guides/deduplication.md: a backlog gives the same rows as live events, and a wrong timestamp affects no other record.
Cause: a stamp that is under 10 s old when it is read passes for a live record's (crates/catalog/src/log_clock.rs), so the ids after it are kept from it on.
Right: an id that recurs after `within` counts again, as it does when the wrong stamp lies an hour in the future.
"""
import time

from _keys_kit import SMALL, Kafka, has_saved, send
from harness import HOUR, Cluster, need, now_ms, promised, run

SECOND = 1_000


def copies(c, kafka, name, ahead):
    """A record comes each second for five minutes. An id recurs after 73 s."""
    kafka.create(name)
    c.create(name, {"id": "string"}, dedupe={"by": ["id"], "within": "1m"}, source={"kafka": kafka.address, "topic": name})
    send(kafka, name, [("first", {"__time": now_ms(), "id": "first"}, {"timestamp": now_ms() - HOUR})])
    need(has_saved(c, name, 1), "the first record was not read")
    now = now_ms()

    def record(id, second):
        return id, {"__time": now, "id": id}, {"timestamp": now + second * SECOND}

    def others(first, end):
        return [record(f"other {second}", second) for second in range(first, end)]

    backlog, live = [*others(-300, -58), record("wrong", ahead), record("twice", -58), *others(-58, 0)], [*others(0, 15), record("twice", 15)]
    send(kafka, name, backlog)
    need(has_saved(c, name, 1 + len(backlog)), "the backlog was not read")
    time.sleep(max(0, now + 16 * SECOND - now_ms()) / SECOND)
    send(kafka, name, live)
    need(has_saved(c, name, 1 + len(backlog) + len(live)), "the later records were not read")
    return c.rows(f"SELECT COUNT(*) FROM {name} WHERE id = 'twice'")[0][0]


def main():
    with Cluster(*SMALL) as c:
        kafka = Kafka(c)
        need(copies(c, kafka, "control", 3_600) == 2, "the control dropped the event")
        count = copies(c, kafka, "t", 0)
        promised(count == 2, f"of two events that are 73 s apart, {count} counts")


run(main)
